//! The thread that sends page reads.
//!
//! System calls and wake-ups are most of what a read costs, at both ends. So while many reads are
//! pending this thread works in rounds of a fraction of a millisecond. Each round takes the answers that
//! have come on the busy links and then sends the requests that have gathered, with one system call for
//! each link and no wake-up of any other thread on the way. With few reads pending there are no rounds,
//! and nothing waits.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Instant, Link};
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::ProbeDepth;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{ReadPage, RequestBody};
use ledgerline_protocol::reads::feed::Map;
use ledgerline_protocol::reads::{Actions, Reads};

use super::rounds::{self, LONGEST_POLLED_ROUND};
use super::{Reader, encode_request};

/// Rounds end once this long has passed without a request to send, as when storage is stalled.
const MOST_IDLE_TIME: Duration = Duration::from_millis(1);
/// A link is polled from when it owes this many answers until it owes none. With fewer, as in a large
/// fleet, the polls that find nothing would cost more than the wake-ups that they save.
const ANSWERS_FOR_POLLING: usize = 4;

pub(super) struct Sender {
    reader: Reader,
    actions: Actions,
    /// The links whose answers may wait for this thread. It is empty unless there are short rounds.
    polled: Vec<(NodeId, Link)>,
    last_send: Instant,
    /// A buffer that is reused for sending and for receiving, and is empty in between.
    frames: Vec<Bytes>,
}

impl Sender {
    pub fn new(reader: Reader) -> Self {
        let (actions, polled, last_send, frames) = Default::default();
        Self { reader, actions, polled, last_send, frames }
    }

    pub async fn run(mut self) {
        let shared = self.reader.0.clone();
        loop {
            let began = shared.host.now();
            self.receive();
            // Ask the state machine which requests to send and which reads have ended. The sending
            // is done outside its lock.
            let (map, next_poll, round) = {
                let mut state = shared.state.lock();
                let next_poll = state.reads.poll(shared.host.now(), &mut self.actions);
                self.actions.sends.sort_by_key(|&(node, ..)| node);
                let round = self.round_length(began, &state.reads);
                state.sender_is_idle = round.is_none();
                (state.reads.map().cloned(), next_poll, round)
            };
            if let Some(map) = map {
                self.send(&map);
                self.choose_polled_links(&map, round.is_some_and(|it| it <= LONGEST_POLLED_ROUND));
            }
            self.actions.sends.clear();
            shared.hedges.inc_by(std::mem::take(&mut self.actions.hedges));
            for finished in self.actions.finished.drain(..) {
                self.reader.deliver(finished);
            }

            // Sleep until the next round or, without rounds, until a request or a deadline comes.
            let host = &shared.host;
            let woken = shared.wake_sender.notified();
            match (round, next_poll) {
                (Some(length), _) => host.runtime.sleep_until(began + length).await,
                (None, Some(at)) => _ = host.timeout(at.since(host.now()), woken).await,
                (None, None) => woken.await,
            }
        }
    }

    /// How long the present round lasts, or `None` if there is too little to do for rounds.
    fn round_length(&mut self, now: Instant, reads: &Reads) -> Option<Duration> {
        if !self.actions.sends.is_empty() {
            self.last_send = now;
        }
        if now.since(self.last_send) >= MOST_IDLE_TIME {
            return None;
        }
        let nodes = self.actions.sends.chunk_by(is_for_same_node).count() as u32;
        rounds::length(reads.pending(), nodes, reads.usual_latency())
    }

    fn receive(&mut self) {
        for (_, link) in &self.polled {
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

    /// Starts polling the links that owe many answers, and gives those that owe none back to the
    /// network's threads.
    fn choose_polled_links(&mut self, map: &Map, is_in_rounds: bool) {
        if !is_in_rounds && self.polled.is_empty() {
            return;
        }
        let state = self.reader.0.state.lock();
        let owed = |node| if is_in_rounds { state.reads.expected_from(node) } else { 0 };
        let quiet: Vec<_> = self.polled.extract_if(.., |(node, _)| owed(*node) == 0).collect();
        let asked = self.actions.sends.chunk_by(is_for_same_node).map(|reads| reads[0].0);
        let is_polled = |node| self.polled.iter().any(|&(polled, _)| polled == node);
        let busy: Vec<_> =
            asked.filter(|&node| owed(node) >= ANSWERS_FOR_POLLING && !is_polled(node)).collect();
        drop(state);

        for (_, link) in quiet {
            link.stop_polling();
        }
        let with_link = |node| Some((node, self.reader.link(map, node)?));
        self.polled.extend(busy.into_iter().filter_map(with_link));
    }
}

type Outgoing = (NodeId, ReadPage, Option<(KeyHash, ProbeDepth)>);

fn is_for_same_node(a: &Outgoing, b: &Outgoing) -> bool {
    a.0 == b.0
}
