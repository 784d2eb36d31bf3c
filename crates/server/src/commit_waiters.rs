//! The connections of one event loop whose commits are not yet durable.
//!
//! A durable batch wakes one task on each loop, which wakes that loop's connections. The thread that
//! counts acknowledgments then does no work for each commit, and takes no connection's memory from
//! its loop's core. Nothing here lets a reply leave: a woken connection checks its own ticket (R2).

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use ledgerline_engine::Ticket;
use parking_lot::Mutex;

#[derive(Default)]
#[repr(align(128))]
pub struct CommitWaiters(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each ticket is of a commit in flight, and R3 bounds those.
    waiting: Vec<(Ticket, Waker)>,
    /// The waker of [`CommitWaiters::run`], if nothing else will wake it. `waiting` is then empty.
    idle: Option<Waker>,
}

impl CommitWaiters {
    /// Has `connection` woken once the ticket is settled.
    pub fn add(&self, ticket: &Ticket, connection: &Waker) {
        let mut state = self.0.lock();
        state.waiting.push((ticket.clone(), connection.clone()));
        if let Some(runner) = state.idle.take() {
            ticket.wake_on_progress(&runner);
            if ticket.is_settled() {
                runner.wake();
            }
        }
    }

    /// Wakes the connections whose tickets are settled, for as long as the loop lasts.
    pub async fn run(self: Arc<Self>) {
        poll_fn(|task| {
            let mut state = self.0.lock();
            // The engine is asked before the tickets are looked at, so no batch falls in between.
            // An unsettled ticket is of the newest term, since a term's end settles all of its own.
            if let Some((ticket, _)) = state.waiting.iter().rfind(|(it, _)| !it.is_settled()) {
                ticket.wake_on_progress(task.waker());
            }
            for (_, connection) in state.waiting.extract_if(.., |(it, _)| it.is_settled()) {
                connection.wake();
            }
            state.idle = state.waiting.is_empty().then(|| task.waker().clone());
            Poll::Pending
        })
        .await
    }
}
