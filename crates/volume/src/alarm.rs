//! A deadline that any thread may set, and that one dedicated task waits for. Only such a task can sleep
//! for less than a millisecond.

use ledgerline_host::{Host, Instant};
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Alarm {
    due: Mutex<Option<Instant>>,
    moved: Notify,
}

impl Alarm {
    /// Has the alarm ring at `at`, unless it is to ring sooner.
    pub fn set(&self, at: Instant) {
        let mut due = self.due.lock();
        if due.is_none_or(|due| at < due) {
            *due = Some(at);
            drop(due);
            self.moved.notify_one();
        }
    }

    /// Waits for the alarm, and unsets it. The future may be dropped at any point.
    pub async fn rung(&self, host: &Host) {
        loop {
            let Some(due) = *self.due.lock() else {
                self.moved.notified().await;
                continue;
            };
            tokio::select! {
                biased;
                () = host.runtime.sleep_until(due) => break,
                () = self.moved.notified() => {}
            }
        }
        *self.due.lock() = None;
    }
}
