//! Confirming the epoch for reads that wait, in one round trip and with no fsync (R10, R11).
//!
//! The leader's thread names a [`Panel`]: the voters of one group, on the boots that it trusts. Any thread
//! may then send them an [`Echo`], and each answers from its network's thread. A successor fences three
//! of every group before it opens, so four answers show that none had opened when the echoes were sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use serde::{Deserialize, Serialize};

use crate::demand::{Demand, Turn};
use crate::layout::{COPIES, WRITE_QUORUM};
use crate::message::{Request, RequestBody};
use crate::{BootNumber, JournalPosition, NodeId, View};

/// Bounds the replicas' questions that wait. Their regular probes do the work of any that are dropped.
const MAX_QUESTIONS: usize = 1024;
/// A replica counts as busy for this long after a question.
const BUSY_FOR: Duration = Duration::from_millis(4);
/// So many busy replicas are answered as fast as they ask.
const UNPACED_REPLICAS: usize = 2;

/// Asks a storage node whether it still serves the sender's claim. One that does not stays silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Echo {
    /// By the leader's clock. The node only repeats it.
    pub sent: Instant,
    /// The boot that the leader has checked. Any other may be an old disk that has forgotten a fence (R9).
    pub boot: BootNumber,
    /// What that boot has acknowledged.
    pub position: JournalPosition,
}

impl Echo {
    /// Whether a node may answer the leader of view `theirs`. The other arguments describe the node, and
    /// must have been read after the echo came.
    pub fn is_answered_by(
        &self,
        theirs: View,
        ours: View,
        boot: BootNumber,
        position: JournalPosition,
    ) -> bool {
        let is_served = ours == View { generation: ours.generation, ..theirs };
        let is_checked = boot == self.boot && position >= self.position;
        is_served && !ours.generation.refuses(theirs) && is_checked
    }
}

/// A voter that the leader trusts, with its mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Panelist {
    pub node: NodeId,
    pub boot: BootNumber,
    pub position: JournalPosition,
}

/// The nodes whose echoes confirm the epoch. The default confirms nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Panel {
    pub view: View,
    /// One group's voters, and during a change its new ones too. Four of each set must answer (R8).
    pub sets: Vec<[NodeId; COPIES]>,
    /// Those of them that are asked and counted.
    pub panelists: Vec<Panelist>,
}

/// A replica's question, which is answered once the epoch has been confirmed after it came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub reader: u64,
    /// By the replica's clock.
    pub sent: Instant,
    /// The writer's durable point, as read after the question came.
    pub durable: Lsn,
}

/// The writer's rounds of echoes, and the replicas' questions that wait for them.
#[derive(Clone, Debug, Default)]
pub struct Confirmations {
    panel: Panel,
    demand: Demand,
    /// The latest echo that each panelist has answered.
    echoed: BTreeMap<NodeId, Instant>,
    /// With when each came, oldest first.
    questions: VecDeque<(Instant, Question)>,
    /// When each busy replica last asked.
    busy: BTreeMap<u64, Instant>,
    /// No round is begun for replicas alone before this time.
    rest_until: Instant,
    fastest: Vec<NodeId>,
    all_at: Instant,
}

impl Confirmations {
    /// A panel that counts a change of voters must be set before that change is sent to the metadata store.
    pub fn set_panel(&mut self, panel: Panel) {
        self.echoed.retain(|node, _| panel.panelists.iter().any(|it| it.node == *node));
        self.panel = panel;
    }

    /// A reply on the writer waits for a confirmation that is asked for after `read_at`.
    pub fn handle_read(&mut self, read_at: Instant) {
        self.demand.handle_read(read_at);
    }

    pub fn handle_question(&mut self, now: Instant, question: Question) {
        if self.questions.len() < MAX_QUESTIONS {
            self.questions.push_back((now, question));
            self.busy.insert(question.reader, now);
        }
    }

    /// Says whether to send [`Self::echoes`] now.
    pub fn poll(&mut self, now: Instant) -> Turn {
        let newest = self.questions.back().map(|&(came, _)| came);
        let unasked = newest.filter(|&came| came >= self.demand.asked());
        if let Some(came) = unasked.filter(|_| now >= self.rest_until) {
            self.demand.handle_read(came);
        }
        if self.demand.answered() < self.demand.asked() {
            self.fastest.clear();
        }
        match self.demand.poll(now, now, crate::knob!("K_WOVER", 1000)) {
            Turn::Idle if unasked.is_some() && now < self.rest_until => Turn::Wait(self.rest_until),
            Turn::Ask => {
                self.rest_until =
                    now + Duration::from_micros(crate::knob!("K_REST", 0)) * self.crowd();
                if now.since(self.all_at) > Duration::from_millis(5)
                    || crate::knob!("K_FOUR", 0) == 0
                {
                    self.all_at = now;
                    self.fastest.clear();
                }
                Turn::Ask
            }
            turn => turn,
        }
    }

    /// The requests of the round that [`Self::poll`] has just begun.
    pub fn echoes(&self) -> impl Iterator<Item = Request> {
        let (view, sent) = (self.panel.view, self.demand.asked());
        self.panel
            .panelists
            .iter()
            .filter(|it| self.fastest.is_empty() || self.fastest.contains(&it.node))
            .map(move |&Panelist { node, boot, position }| Request {
                to: node,
                view,
                body: RequestBody::Echo(Echo { sent, boot, position }),
            })
    }

    /// Takes a node's answer. Returns a later time as of which the epoch is confirmed, if there is one now.
    pub fn handle_echoed(&mut self, from: NodeId, sent: Instant) -> Option<Instant> {
        let is_panelist = self.panel.panelists.iter().any(|it| it.node == from);
        if !is_panelist || sent > self.demand.asked() || sent <= self.demand.answered() {
            return None;
        }
        let latest = self.echoed.entry(from).or_default();
        *latest = sent.max(*latest);
        let agreed = |set: &[NodeId; COPIES]| {
            let mut times = set.map(|node| self.echoed.get(&node).copied().unwrap_or_default());
            times.sort_unstable();
            times[COPIES - WRITE_QUORUM]
        };
        let as_of = self.panel.sets.iter().map(agreed).min()?;
        if as_of > self.demand.answered() {
            self.fastest = self.echoed.iter().filter(|it| *it.1 >= as_of).map(|it| *it.0).collect();
        }
        self.demand.handle_answer(as_of).then_some(as_of)
    }

    /// Takes a confirmation that came of a heartbeat or a batch, which was sent at `as_of`.
    pub fn handle_confirmed(&mut self, as_of: Instant) {
        self.demand.handle_answer(as_of);
    }

    /// Takes the questions that may be answered now.
    pub fn poll_answerable(&mut self, now: Instant) -> Vec<Question> {
        let as_of = self.demand.answered();
        let is_confirmed = |(came, _): &mut (Instant, Question)| *came < as_of;
        let confirmed = std::iter::from_fn(|| self.questions.pop_front_if(is_confirmed));
        let answerable: Vec<_> = confirmed.map(|(_, question)| question).collect();
        if !answerable.is_empty() {
            self.busy.retain(|_, asked| now.since(*asked) < BUSY_FOR);
        }
        answerable
    }

    /// How long a replica is to let requests gather between one question and the next.
    pub fn pace(&self) -> Duration {
        Duration::from_micros(crate::knob!("K_PACE", 80)) * self.crowd()
    }

    fn crowd(&self) -> u32 {
        self.busy.len().saturating_sub(UNPACED_REPLICAS) as u32
    }
}
