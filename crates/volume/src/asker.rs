//! A replica's questions to the writer, on behalf of requests that wait (R10).
//!
//! The thread that received the request sends the question. If the replica has applied all that the answer
//! names, the network's thread releases the requests. Otherwise the follower does, once it has.

use std::sync::Arc;

use ledgerline_host::{Host, Instant, Link};
use ledgerline_log::Lsn;
use ledgerline_log::port::Compute;
use ledgerline_protocol::codec;
use ledgerline_protocol::demand::{Demand, Turn};
use ledgerline_protocol::feed::{Call, Confirmed};
use parking_lot::{Mutex, MutexGuard};

use crate::alarm::Alarm;

/// The writer that this node follows, and the id under which it has subscribed.
#[derive(Clone)]
pub struct Subscription {
    pub link: Link,
    pub claim: u64,
    pub reader: u64,
}

pub struct Asker {
    host: Host,
    state: Mutex<State>,
    /// The engine and a point that it shows, while it is a replica.
    applied: Mutex<Option<(Arc<dyn Compute>, Lsn)>>,
    alarm: Alarm,
}

#[derive(Default)]
struct State {
    subscription: Option<Subscription>,
    demand: Demand,
    /// The writer wants no question before this time.
    earliest: Instant,
}

impl Asker {
    pub fn new(host: Host) -> Self {
        Self { host, state: Mutex::default(), applied: Mutex::default(), alarm: Alarm::default() }
    }

    /// Asks the questions that had to wait for their time. The future may be dropped at any point.
    pub async fn run(&self) -> ! {
        loop {
            self.alarm.rung(&self.host).await;
            self.ask_if_due(self.state.lock());
        }
    }

    pub fn subscribe(&self, subscription: Option<Subscription>) {
        self.state.lock().subscription = subscription;
    }

    /// To be called after the engine has moved to a point, and with `None` before it stops following.
    pub fn set_applied(&self, applied: Option<(Arc<dyn Compute>, Lsn)>) {
        *self.applied.lock() = applied;
    }

    pub fn handle_request(&self, arrived: Instant) {
        let mut state = self.state.lock();
        state.demand.handle_read(arrived);
        self.ask_if_due(state);
    }

    /// Takes note that a regular probe has been answered, which makes up for any earlier question.
    pub fn handle_probe_answer(&self, sent: Instant) {
        let mut state = self.state.lock();
        state.demand.handle_answer(sent);
        self.ask_if_due(state);
    }

    /// Takes an answer that the replica believes. Returns false if it must wait for batches to be applied.
    pub fn handle_confirmed(&self, answer: &Confirmed) -> bool {
        let sent = answer.sent.min(self.host.now());
        let applied = self.applied.lock();
        let reached = applied.as_ref().filter(|(_, point)| *point >= answer.durable);
        let is_fresh = reached.map(|(compute, _)| compute.fresh(sent)).is_some();
        drop(applied);
        let mut state = self.state.lock();
        state.demand.handle_answer(sent);
        state.earliest = sent + answer.pace;
        self.ask_if_due(state);
        is_fresh
    }

    fn ask_if_due(&self, mut state: MutexGuard<'_, State>) {
        let (sent, earliest) = (self.host.now(), state.earliest);
        match state.demand.poll(sent, earliest, ledgerline_protocol::knob!("K_ROVER", 3000)) {
            Turn::Idle => {}
            Turn::Wait(until) => self.alarm.set(until),
            Turn::Ask => {
                let subscription = state.subscription.clone();
                drop(state);
                if let Some(Subscription { link, claim, reader }) = subscription {
                    link.send(codec::encode(&Call::Confirm { claim, reader, sent }));
                }
            }
        }
    }
}
