//! The writer's side of a hand-over: offer, drain, release.
//!
//! A writer that has stopped cannot start again without the metadata store. So it gives nothing up
//! until the successor has claimed the next epoch, and an offer that is not taken costs nothing. The
//! successor in turn fences nobody until the writer has drained.

use std::time::Duration;

use ledgerline_host::{Instant, Link};
use ledgerline_protocol::codec;
use ledgerline_protocol::reads::feed::{Notice, Probe};
use ledgerline_protocol::reads::lease::LEASE;
use tokio::sync::oneshot;

use super::{Flow, Input, LeaderDriver};
use crate::HandOverError;
use crate::publisher::{self, Publisher};

/// Long enough for the metadata store to choose a leader of its own.
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a handover waits for the commits under way; the outcome of the rest is unknown.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it then waits for its last reads to be confirmed.
const LAST_ROUND_TIMEOUT: Duration = Duration::from_millis(250);

pub type HandOverReply = oneshot::Sender<Result<String, HandOverError>>;

pub struct HandOver {
    /// The successor. Its process may be replaced while the offer stands, so it is known by name.
    name: String,
    /// Otherwise any replica will do, and the offer may pass to another.
    is_named: bool,
    /// The id in its latest probe.
    reader: u64,
    done: HandOverReply,
    step: Step,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// Commits go on.
    Offered { until: Instant },
    /// The next epoch has been claimed, and there is no way back.
    Draining,
}

/// From when the engine stops being the writer until the successor is told so.
pub struct Retirement {
    pub publisher: Publisher,
    at: Instant,
    give_up: Instant,
}

impl HandOver {
    /// The epoch is over. A successor that finds the writer stalled fences it without waiting.
    pub fn finish(self) {
        let _ = self.done.send(Ok(self.name));
    }
}

impl LeaderDriver<'_> {
    pub(super) fn begin_hand_over(
        &mut self,
        now: Instant,
        to: Option<String>,
        done: HandOverReply,
    ) {
        let is_named = to.is_some();
        match self.choose_successor(to) {
            Ok((reader, name)) => {
                let step = Step::Offered { until: now + OFFER_TIMEOUT };
                self.hand_over = Some(HandOver { name, is_named, reader, done, step });
            }
            Err(error) => drop(done.send(Err(error))),
        }
    }

    fn choose_successor(&self, to: Option<String>) -> Result<(u64, String), HandOverError> {
        let publisher = self.publisher.as_ref().ok_or(HandOverError::NotWriter)?;
        if self.hand_over.is_some() {
            return Err(HandOverError::UnderWay);
        }
        if self.node.status().has_unsound_store() {
            return Err(HandOverError::StoreUnsound);
        }
        let replicas = publisher.subscribers.lock().replicas.clone();
        let mut named = replicas.into_iter().map(|(reader, replica)| (reader, replica.name));
        let chosen = named.find(|(_, name)| to.as_ref().is_none_or(|to| to == name));
        chosen.ok_or(to.map_or(HandOverError::NoReplica, HandOverError::NotFollowing))
    }

    /// Repeats the offer with each of the successor's probes, until one says that it has claimed.
    pub(super) fn advance_hand_over(&mut self, link: &Link, probe: &Probe) {
        if probe.has_claimed && self.publisher.is_some() {
            // The claim counts even if it comes of an offer that we had given up, or passed on.
            let hand_over = self.hand_over.get_or_insert_with(|| HandOver {
                name: String::new(),
                is_named: false,
                reader: probe.reader,
                done: oneshot::channel().0,
                step: Step::Offered { until: Instant::default() },
            });
            (hand_over.name, hand_over.reader) = (probe.name.clone(), probe.reader);
            self.drain();
        } else if let Some(hand_over) = &mut self.hand_over
            && hand_over.step != Step::Draining
            && hand_over.name == probe.name
        {
            hand_over.reader = probe.reader;
            link.send(codec::encode(&Notice::Offer { sent: probe.sent }));
        }
    }

    /// Gives up an offer that has not been taken in time, or passes it on from a replica that has
    /// gone or become unfit.
    pub(super) fn review_offer(&mut self, now: Instant) {
        let (Some(hand_over), Some(publisher)) = (&mut self.hand_over, &self.publisher) else {
            return;
        };
        let Step::Offered { until } = hand_over.step else { return };
        let replicas = publisher.subscribers.lock().replicas.clone();
        let mut fit = replicas.into_iter().filter(|(_, replica)| !replica.unfit);
        if !hand_over.is_named
            && fit.clone().all(|(_, replica)| replica.name != hand_over.name)
            && let Some((reader, replica)) = fit.next()
        {
            (hand_over.name, hand_over.reader) = (replica.name, reader);
        }
        if let Some(HandOver { name, done, .. }) = self.hand_over.take_if(|_| now >= until) {
            let error = HandOverError::NotClaimed(name);
            tracing::warn!("{error}");
            let _ = done.send(Err(error));
        }
    }

    /// The next epoch has been claimed, as the successor's probe or the metadata store shows.
    pub(super) fn drain(&mut self) {
        let Some(hand_over) = &mut self.hand_over else { return };
        if std::mem::replace(&mut hand_over.step, Step::Draining) == Step::Draining {
            return;
        }
        let (host, inputs) = (self.node.host.clone(), self.inputs.clone());
        let drained = self.replica.compute.drain();
        self.node.host.spawn(async move {
            host.timeout(DRAIN_TIMEOUT, drained).await;
            let _ = inputs.send(Input::Drained).await;
        });
    }

    /// The engine stops being the writer. The reads that it has made need one more confirmation
    /// (R11), or their connections would end.
    pub(super) fn retire(&mut self) {
        let publisher = self.publisher.take().expect("only a writer drains");
        let inputs = self.inputs.clone();
        publisher.confirmer.set_listener(move |until| drop(inputs.try_send(Input::Leased(until))));
        let is_drained = self.replica.retire();
        let at = self.node.host.now();
        publisher.confirmer.handle_read(at);
        let give_up = if is_drained { at + LAST_ROUND_TIMEOUT } else { at };
        self.retirement = Some(Retirement { publisher, at, give_up });
    }

    pub(super) fn end_if_retired(&self) -> Flow {
        match &self.retirement {
            Some(it) if self.has_confirmed(it) || self.node.host.now() >= it.give_up => {
                Flow::Break("it handed over")
            }
            _ => Flow::Continue(()),
        }
    }

    fn has_confirmed(&self, retirement: &Retirement) -> bool {
        self.lease_end > retirement.at + LEASE
    }

    /// Answers the last reads, and tells the successor that it may fence.
    pub(super) fn release(&self, retirement: &Retirement) {
        let reader = self.hand_over.as_ref().expect("only a hand-over drains").reader;
        self.replica.compute.settle_last_reads(self.has_confirmed(retirement));
        let epoch = self.leader.state().epoch;
        retirement.publisher.send(publisher::Input::HandOver { reader, epoch });
    }
}
