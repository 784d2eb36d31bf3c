//! The thread that sends page reads.
//!
//! System calls and wake-ups are most of what a read costs, at both ends. So while many reads are
//! pending this thread works in rounds of a fraction of a millisecond. Each round takes the answers that
//! have come on the busy links and then sends the requests that have gathered, with one system call for
//! each link and no wake-up of any other thread on the way. With few reads pending there are no rounds,
//! and nothing waits.
//!
//! While probes gather for a longer round of their own, and no answer is due, the thread sleeps until then.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::slack::ROUND_PER_MESSAGE;
use ledgerline_host::{Instant, Link};
use ledgerline_log::port::ProbeDepth;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{ReadPage, RequestBody};
use ledgerline_protocol::reads::feed::Map;
use ledgerline_protocol::reads::{Actions, ProbedKey, Reads};

use super::{Reader, encode_request, rounds};

/// Rounds end once this long has passed without a request to send, as when storage is stalled.
const MOST_IDLE_TIME: Duration = Duration::from_millis(1);
/// A link is polled from when it owes this many answers until it owes none. With fewer, as in a large
/// fleet, the polls that find nothing would cost more than the wake-ups that they save.
const ANSWERS_FOR_POLLING: usize = 4;
/// While probes gather, a link that owes nothing stays polled for this long, since their round will need it.
const POLLED_BETWEEN_ROUNDS: Duration = Duration::from_millis(4);

pub(super) struct Sender {
    reader: Reader,
    actions: Actions,
    /// The links whose answers may wait for this thread. It is empty unless there are rounds.
    polled: Vec<Polled>,
    /// The changes to `polled` that are to be made once the state's lock is released.
    to_poll: Vec<NodeId>,
    to_release: Vec<Polled>,
    last_send: Instant,
    /// A buffer that is reused for sending and for receiving, and is empty in between.
    frames: Vec<Bytes>,
}

struct Polled {
    node: NodeId,
    link: Link,
    /// When the node was last seen to owe an answer.
    owed_at: Instant,
}

impl Sender {
    pub fn new(reader: Reader) -> Self {
        let (actions, polled, to_poll, to_release, last_send, frames) = Default::default();
        Self { reader, actions, polled, to_poll, to_release, last_send, frames }
    }

    pub async fn run(mut self) {
        let shared = self.reader.0.clone();
        let host = &shared.host;
        loop {
            let began = host.now();
            self.receive();
            // Ask the state machine which requests to send and which reads have ended. The sending
            // is done outside its lock.
            let (map, next_poll, round) = {
                let mut state = shared.state.lock();
                let next_poll = state.reads.poll(host.now(), host.slack.get(), &mut self.actions);
                self.actions.sends.sort_by_key(|&(node, ..)| node);
                let round = self.plan_round(began, &state.reads);
                state.sender_is_idle = round.is_none();
                (state.reads.map().cloned(), next_poll, round)
            };
            if let Some(map) = map {
                self.send(&map);
                self.change_polled_links(began, &map);
            }
            self.actions.sends.clear();
            shared.hedges.inc_by(std::mem::take(&mut self.actions.hedges));
            for finished in self.actions.finished.drain(..) {
                self.reader.deliver(finished);
            }

            // Sleep until the next round or, without rounds, until a request or a deadline comes.
            let woken = shared.wake_sender.notified();
            match (round.map(|length| began + length), next_poll) {
                (Some(end), at) => host.runtime.sleep_until(end.min(at.unwrap_or(end))).await,
                (None, Some(at)) => _ = host.timeout(at.since(host.now()), woken).await,
                (None, None) => woken.await,
            }
        }
    }

    /// Chooses the links to poll. Says how long the present round lasts, or `None` if the thread may sleep
    /// until it is woken or the state machine's time comes.
    fn plan_round(&mut self, now: Instant, reads: &Reads) -> Option<Duration> {
        if !self.actions.sends.is_empty() {
            self.last_send = now;
        }
        let asked = self.actions.sends.chunk_by(is_for_same_node).map(|reads| reads[0].0);
        let nodes = asked.clone().count().max(self.polled.len());
        let is_active = reads.is_gathering() || now.since(self.last_send) < MOST_IDLE_TIME;
        let round = rounds::length(reads.under_way(), nodes, reads.usual_latency());
        let round = round.filter(|_| is_active);

        let may_poll = round.is_some() || reads.is_gathering();
        let owed = |node| if may_poll { reads.expected_from(node) } else { 0 };
        let is_polled = |node| self.polled.iter().any(|polled| polled.node == node);
        let is_busy = |&node: &NodeId| owed(node) >= ANSWERS_FOR_POLLING && !is_polled(node);
        self.to_poll.extend(asked.filter(is_busy));
        let mut awaits_answers = !self.to_poll.is_empty();
        self.to_release.extend(self.polled.extract_if(.., |polled| {
            if owed(polled.node) > 0 {
                (polled.owed_at, awaits_answers) = (now, true);
                return false;
            }
            !reads.is_gathering() || now.since(polled.owed_at) >= POLLED_BETWEEN_ROUNDS
        }));
        round.or(awaits_answers.then_some(ROUND_PER_MESSAGE))
    }

    fn receive(&mut self) {
        for Polled { link, .. } in &self.polled {
            link.poll(&mut self.frames);
            for frame in self.frames.drain(..) {
                self.reader.handle_frame(link, &frame);
            }
        }
    }

    fn send(&mut self, map: &Map) {
        for reads in self.actions.sends.chunk_by(is_for_same_node) {
            let node = reads[0].0;
            let Some(link) = self.reader.link(map, node).filter(|link| !link.is_broken()) else {
                self.reader.handle_loss(node);
                continue;
            };
            // All of a node's probes of one depth share one message.
            let (mut probes, mut filter_probes) = (Vec::new(), Vec::new());
            for &(_, read, key) in reads {
                match key {
                    Some((key, ProbeDepth::Leaf)) => probes.push((read, key)),
                    Some((key, ProbeDepth::Filter)) => filter_probes.push((read, key)),
                    None => {
                        self.frames.push(encode_request(map, node, RequestBody::ReadPage(read)))
                    }
                }
            }
            if !probes.is_empty() {
                self.frames.push(encode_request(map, node, RequestBody::Probes(probes)));
            }
            if !filter_probes.is_empty() {
                self.frames.push(encode_request(
                    map,
                    node,
                    RequestBody::FilterProbes(filter_probes),
                ));
            }
            link.send_all(&mut self.frames);
        }
    }

    /// Takes the busy links over from the network's threads, and gives the quiet ones back.
    fn change_polled_links(&mut self, now: Instant, map: &Map) {
        for quiet in self.to_release.drain(..) {
            quiet.link.stop_polling();
        }
        let polled = |node| Some(Polled { node, link: self.reader.link(map, node)?, owed_at: now });
        self.polled.extend(self.to_poll.drain(..).filter_map(polled));
    }
}

type Outgoing = (NodeId, ReadPage, Option<ProbedKey>);

fn is_for_same_node(a: &Outgoing, b: &Outgoing) -> bool {
    a.0 == b.0
}
