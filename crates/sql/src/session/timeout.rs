//! `statement_timeout`, and waits that a cancel can end.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use ledgerline_value::Result;
use tokio::time::{Instant, Sleep, sleep_until};

use super::Backend;
use crate::Context;

/// The running statement's `statement_timeout`, which is armed for as long as this lives. A session
/// has one at a time. It costs nothing without a timeout, and takes a timer only if the statement
/// has to wait.
pub(super) struct Deadline(Option<(Instant, Arc<Backend>)>);

impl Deadline {
    #[inline]
    pub fn of(cx: &Context) -> Deadline {
        let Some(limit) = cx.session.settings.statement_timeout else { return Deadline(None) };
        let at = Instant::now() + limit;
        let backend = cx.session.backend.clone();
        *backend.deadline.lock() = Some(at.into_std());
        *backend.last_deadline.lock() = Some(at.into_std());
        Deadline(Some((at, backend)))
    }

    /// Runs `work`, and interrupts the session if the deadline passes first. The work is never
    /// dropped half-way, since it may be a commit: it is left to notice the interrupt.
    pub fn bound<F: Future>(mut self, mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
        let mut timer: Option<Pin<Box<Sleep>>> = None;
        poll_fn(move |task| {
            let polled = work.as_mut().poll(task);
            if let (Poll::Pending, Some((at, backend))) = (&polled, &self.0)
                && (Instant::now() >= *at
                    || timer
                        .get_or_insert_with(|| Box::pin(sleep_until(*at)))
                        .as_mut()
                        .poll(task)
                        .is_ready())
            {
                backend.time_out_if_due(at.into_std());
                self.0 = None;
            }
            if polled.is_ready() {
                self.disarm();
            }
            polled
        })
    }

    #[inline]
    fn disarm(&mut self) {
        if let Some((_, backend)) = self.0.take() {
            *backend.deadline.lock() = None;
        }
    }
}

impl Drop for Deadline {
    #[inline]
    fn drop(&mut self) {
        self.disarm();
    }
}

impl Backend {
    /// Awaits `wait`, or drops it and fails if the session is interrupted. This is for waits
    /// outside the engine, which ends its own.
    pub async fn interruptible<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = pin!(wait);
        poll_fn(|task| {
            self.watch(task.waker());
            self.check_interrupt()?;
            wait.as_mut().poll(task).map(Ok)
        })
        .await
    }
}
