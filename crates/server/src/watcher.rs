//! Waiting for commits to become durable, once for a whole event loop.
//!
//! A batch settles hundreds of commits at once. If each connection waited on its own ticket, the
//! thread that learns of the batch would wake them all, one by one, across cores.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_engine::Ticket;
use ledgerline_sql::session::Backend;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The term, the commit, and the connection.
type Rank = (u64, u64, i32);

#[derive(Default)]
pub struct Watcher {
    /// In the order in which they will be settled.
    waiting: Mutex<BTreeMap<Rank, (Ticket, Arc<Backend>)>>,
    has_new_first: Notify,
}

impl Watcher {
    /// Wakes the backend's task once the ticket is settled. False if it is not a commit's.
    pub fn watch(&self, ticket: &Ticket, backend: &Arc<Backend>) -> bool {
        let Some((term, commit)) = ticket.commit_rank() else { return false };
        let rank = (term, commit, backend.pid);
        let mut waiting = self.waiting.lock();
        if waiting.first_key_value().is_none_or(|(first, _)| rank < *first) {
            self.has_new_first.notify_one();
        }
        waiting.insert(rank, (ticket.clone(), backend.clone()));
        true
    }

    pub async fn run(&self) {
        loop {
            let Some(first) = self.wake_settled() else {
                self.has_new_first.notified().await;
                continue;
            };
            tokio::select! {
                biased;
                _ = first.wait() => {}
                () = self.has_new_first.notified() => {}
            }
        }
    }

    /// Gives the first ticket that is not settled.
    fn wake_settled(&self) -> Option<Ticket> {
        let mut waiting = self.waiting.lock();
        loop {
            let first = waiting.first_entry()?;
            if first.get().0.check().is_none() {
                return Some(first.get().0.clone());
            }
            first.remove().1.wake();
        }
    }
}
