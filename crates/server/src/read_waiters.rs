//! The replies of one event loop that wait only for the writer's epoch to be confirmed (R11).
//!
//! One task waits in the engine on behalf of them all, so that a read takes no lock that other loops
//! share. Nothing here lets a reply leave: each is decided by its own ticket.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{Error, Ticket};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

/// If a confirmation takes longer, each reply goes on to wait, and to time out, by itself.
const PATIENCE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct ReadWaiters {
    /// A connection has one entry at a time, and is woken by dropping its sender.
    waiting: Mutex<Vec<(Ticket, oneshot::Sender<()>)>>,
    joined: Notify,
}

impl ReadWaiters {
    /// Does what [`Ticket::wait`] does.
    pub fn wait(&self, ticket: Ticket) -> impl Future<Output = Result<(), Error>> + use<> {
        // A ticket that also waits for a commit would hold up those behind it.
        let woken = ticket.is_durable().then(|| {
            let (sender, woken) = oneshot::channel();
            self.waiting.lock().push((ticket.clone(), sender));
            self.joined.notify_one();
            woken
        });
        async move {
            if let Some(woken) = woken {
                _ = woken.await;
            }
            match ticket.check() {
                Some(outcome) => outcome,
                None => Box::pin(ticket.wait()).await,
            }
        }
    }

    /// Wakes the replies whose tickets are decided, for as long as the loop lasts.
    pub async fn run(self: Arc<Self>) {
        loop {
            let oldest = self.waiting.lock().first().map(|(ticket, _)| ticket.clone());
            let Some(oldest) = oldest else {
                self.joined.notified().await;
                continue;
            };
            let is_prompt = timeout(PATIENCE, oldest.wait()).await.is_ok();
            self.waiting.lock().retain(|(ticket, _)| is_prompt && ticket.check().is_none());
        }
    }
}
