//! Confirming the epoch for reads that wait, in one round trip and with no fsync (R10, R11).
//!
//! The leader's thread names a [`Panel`]: the voters of one group, on the boots that it trusts. Any thread
//! may then send them an [`Echo`], and each answers from its network's thread. A successor fences three
//! of every group before it opens, so four answers show that none had opened when the echoes were sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use super::demand::{Demand, Turn};
use super::distance::Distance;
use crate::layout::{COPIES, WRITE_QUORUM};
use crate::message::{Reply, ReplyBody, Request, RequestBody};
use crate::{BootNumber, JournalPosition, NodeId, View};

/// Bounds the replicas' questions that wait. Their regular probes do the work of any that are dropped.
const MAX_QUESTIONS: usize = 1024;
/// A replica counts as busy for this long after a question that followed its last as closely.
const BUSY_FOR: Duration = Duration::from_millis(4);
/// So many busy replicas may send echoes of their own. More share the writer's, which takes a second round
/// trip but far fewer messages, unless storage is far (see [`Distance`]).
const MAX_ECHOING_REPLICAS: usize = 2;
/// A round that waits to serve more reads begins no later than this after the last one did.
const LONGEST_GATHERING: Duration = Duration::from_millis(1);

/// Asks a storage node whether it still serves the claim in the request's view. One that does not stays silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Echo {
    /// By the sender's clock. The node only repeats it.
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panelist {
    pub node: NodeId,
    pub boot: BootNumber,
    pub position: JournalPosition,
}

/// The nodes whose echoes confirm the epoch. The default confirms nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panel {
    pub view: View,
    /// One group's voters, and during a change its new ones too. Four of each set must answer (R8).
    pub sets: Vec<[NodeId; COPIES]>,
    /// Those of them that are asked and counted.
    pub panelists: Vec<Panelist>,
}

impl Panel {
    /// The requests of a round. `sent` must have been read before any of them is sent.
    pub fn echoes(&self, sent: Instant) -> impl Iterator<Item = Request> {
        self.panelists.iter().map(move |&Panelist { node, boot, position }| Request {
            to: node,
            view: self.view,
            body: RequestBody::Echo(Echo { sent, boot, position }),
        })
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.panelists.iter().map(|it| it.node)
    }

    /// Whether it has voters, and every one is asked. A new group has none until it is witnessed (R13).
    fn is_complete(&self) -> bool {
        let is_asked = |&voter| self.nodes().any(|node| node == voter);
        !self.sets.is_empty() && self.sets.iter().flatten().all(is_asked)
    }
}

/// The latest echo that each node has answered.
#[derive(Clone, Debug, Default)]
pub struct Echoed(BTreeMap<NodeId, (Instant, Voice)>);

/// The boot that answered, and the epoch and claim that it served.
type Voice = (BootNumber, Epoch, u32);

impl Echoed {
    /// Takes a storage node's reply. No echo has been sent after `latest`.
    pub fn handle_reply(&mut self, Reply { from, view, body }: &Reply, latest: Instant) {
        if let &ReplyBody::Echoed { sent, boot } = body
            && sent <= latest
            && self.0.get(from).is_none_or(|&(known, _)| known < sent)
        {
            self.0.insert(*from, (sent, (boot, view.epoch, view.claim)));
        }
    }

    /// The latest time at which, by these answers, no successor to the panel's leader had opened.
    pub fn confirmed_as_of(&self, panel: &Panel) -> Option<Instant> {
        let counted = |node: NodeId| {
            let panelist = panel.panelists.iter().find(|it| it.node == node)?;
            let &(sent, voice) = self.0.get(&node)?;
            (voice == (panelist.boot, panel.view.epoch, panel.view.claim)).then_some(sent)
        };
        let agreed = |set: &[NodeId; COPIES]| {
            let mut times = set.map(counted);
            times.sort_unstable();
            times[COPIES - WRITE_QUORUM]
        };
        panel.sets.iter().map(agreed).min()?
    }
}

/// A replica's question, as the writer has received it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub reader: u64,
    /// By the replica's clock.
    pub sent: Instant,
    /// The writer's durable point, as read after the question came.
    pub durable: Lsn,
    /// The replica has sent echoes too.
    pub has_echoed: bool,
}

/// The writer's rounds of echoes, and the replicas' questions that wait for them.
#[derive(Clone, Debug, Default)]
pub struct Confirmations {
    panel: Panel,
    /// Further panels for replicas, so that six nodes do not answer them all. They are as new as `panel`.
    others: Vec<Panel>,
    demand: Demand,
    echoed: Echoed,
    /// With when each came, oldest first.
    questions: VecDeque<(Instant, Question)>,
    /// The replicas that have asked lately: when each last did, and whether it is busy.
    askers: BTreeMap<u64, (Instant, bool)>,
    /// The writer's own latest read.
    latest_read: Instant,
    /// How many questions and reads have come since the last round began.
    gathered: usize,
    distance: Distance,
}

impl Confirmations {
    pub fn panel(&self) -> &Panel {
        &self.panel
    }

    /// A panel that counts a change of voters must be set before that change is sent to the metadata store.
    /// That goes for the `others` too, which are made only while storage is far.
    pub fn set_panel(&mut self, panel: Panel, others: impl FnOnce() -> Vec<Panel>) {
        self.panel = panel;
        self.others = if self.distance.is_far() { others() } else { Vec::new() };
    }

    /// A reply on the writer waits for a confirmation that is asked for after `read_at`.
    pub fn handle_read(&mut self, read_at: Instant) {
        self.gathered += usize::from(read_at > self.latest_read);
        self.latest_read = self.latest_read.max(read_at);
        self.demand.handle_read(read_at);
    }

    /// Returns the answer at once if the replica is to rely on its own echoes.
    pub fn handle_question(&mut self, now: Instant, question: Question) -> Option<Answer> {
        self.askers.retain(|_, (asked, _)| now.since(*asked) < BUSY_FOR);
        let is_busy = self.askers.contains_key(&question.reader);
        self.askers.insert(question.reader, (now, is_busy));
        if question.has_echoed && self.replicas_may_echo() {
            if self.distance.is_timing_due(now, self.demand.asked()) {
                self.demand.handle_read(now);
            }
            return Some(Answer { needs_echoes: true, ..self.answer(question) });
        }
        if self.questions.len() < MAX_QUESTIONS {
            self.questions.push_back((now, question));
            self.gathered += 1;
            self.demand.handle_read(now);
        }
        None
    }

    /// Says whether to send the panel its echoes now.
    ///
    /// Many busy replicas would keep rounds going without a pause, each for a few questions, on the threads
    /// of storage that also receive the log. So a round waits to serve a third as many as are busy.
    pub fn poll(&mut self, now: Instant) -> Turn {
        let is_enough = 3 * self.gathered >= self.busy_replicas(now);
        let earliest = if is_enough { now } else { self.demand.asked() + LONGEST_GATHERING };
        let turn = self.demand.poll(now, earliest);
        if turn == Turn::Ask {
            self.gathered = 0;
        }
        turn
    }

    /// No round is begun before this time, unless the one under way is answered.
    pub fn under_way_until(&self) -> Instant {
        self.demand.under_way_until()
    }

    /// Takes a node's reply. Returns a later time as of which the epoch is confirmed, if there is one now.
    pub fn handle_reply(&mut self, now: Instant, reply: &Reply) -> Option<Instant> {
        self.echoed.handle_reply(reply, self.demand.asked());
        let as_of = self.echoed.confirmed_as_of(&self.panel)?;
        if !self.demand.handle_answer(as_of) {
            return None;
        }
        self.distance.handle_round(now.since(as_of));
        Some(as_of)
    }

    /// Takes a confirmation that came of a heartbeat or a batch, which was sent at `as_of`.
    pub fn handle_confirmed(&mut self, as_of: Instant) {
        self.demand.handle_answer(as_of);
    }

    /// Answers the questions that came before the latest confirmation was asked for.
    pub fn poll_answers(&mut self) -> Vec<Answer> {
        let (as_of, mut answers) = (self.demand.answered(), Vec::new());
        while let Some((_, question)) = self.questions.pop_front_if(|(came, _)| *came < as_of) {
            answers.push(self.answer(question));
        }
        answers
    }

    fn busy_replicas(&self, now: Instant) -> usize {
        let still_asking = self.askers.values().filter(|(asked, _)| now.since(*asked) < BUSY_FOR);
        still_asking.filter(|(_, is_busy)| *is_busy).count()
    }

    fn replicas_may_echo(&self) -> bool {
        let busy = self.askers.values().filter(|(_, is_busy)| *is_busy);
        self.distance.is_far() || busy.count() <= MAX_ECHOING_REPLICAS
    }

    /// A replica keeps its panel while all of that are well, since another needs new connections.
    fn panel_for(&self, reader: u64) -> &Panel {
        let choice = reader % (self.others.len() as u64 + 1);
        self.others.get(choice as usize).filter(|panel| panel.is_complete()).unwrap_or(&self.panel)
    }

    fn answer(&self, Question { reader, sent, durable, .. }: Question) -> Answer {
        let panel = self.replicas_may_echo().then(|| self.panel_for(reader).clone());
        Answer { reader, sent, durable, needs_echoes: false, panel }
    }
}

/// The writer's answer to a [`Question`]. Having applied `durable`, the replica is fresh as of `sent`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub reader: u64,
    pub sent: Instant,
    pub durable: Lsn,
    /// The writer has not confirmed its epoch, so the answer holds only if `panel` has answered echoes
    /// that the replica sent no earlier than its question.
    pub needs_echoes: bool,
    /// As read after the question came. Without one, the replica is to send no echoes of its own.
    pub panel: Option<Panel>,
}
