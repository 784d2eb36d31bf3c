//! When a replica should claim the next epoch.
//!
//! No promise rests on this: a wrong claim costs a failover, never a commit. What it must get right
//! is not to depose a writer that works, and not to claim what it could not then recover. So it asks
//! the storage nodes whether they still hear the holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;

use crate::layout::{COPIES, READ_QUORUM, Seats, WRITE_QUORUM};
use crate::status::{Blockage, Reason};
use crate::{Layout, NodeId};

/// Silence that we put up with from a holder whose process seems to be there: enough for a busy
/// machine, and, with the lease, within the three seconds promised for a pause.
const SILENCE: Duration = Duration::from_millis(1200);
/// The same when its port is closed, or it says that it holds nothing: a few heartbeats.
const SILENCE_WHEN_ABSENT: Duration = Duration::from_millis(200);
/// A holder that has been stalled or recovering this long may be cut off from nodes that we reach.
const STUCK: Duration = Duration::from_secs(2);
/// How long the evidence against a holder that still answers must last. Nodes that have just woken
/// have not heard it either.
const STUCK_EVIDENCE: Duration = Duration::from_secs(1);
const INQUIRE_EVERY: Duration = Duration::from_millis(100);
/// All of a large fleet is asked only as often as keeps its answers alive, or they would swamp us.
const SURVEY_EVERY: Duration = Duration::from_millis(400);
/// An answer older than this says nothing of the present.
const ANSWER_LIFE: Duration = Duration::from_millis(600);

/// The start that a replica of last resort gives the others.
const DEFERENCE: Duration = Duration::from_millis(500);
/// It gives that start anew while the metadata store is in trouble, since the others cannot use it
/// then; but a store that is merely slow must not leave the volume without a writer.
const MOST_DEFERENCE: Duration = Duration::from_secs(30);
/// In a fleet larger than this many groups' worth of nodes, only those groups are asked at first.
const SAMPLE_GROUPS: usize = 6;

/// One replica's opinion of one epoch's holder.
#[derive(Clone, Debug)]
pub struct Suspicion {
    /// When the holder last showed that it is one, or we first learnt of it.
    heard: Instant,
    absent: bool,
    stuck_since: Option<Instant>,
    inquired: Option<Instant>,
    surveyed: Option<Instant>,
    /// For each node: when we asked, and how long it had not heard the holder.
    answers: BTreeMap<NodeId, (Instant, Duration)>,
    guilty_since: Option<Instant>,
    store_trouble: Option<Instant>,
    last_resort: bool,
}

impl Suspicion {
    pub fn new(now: Instant, last_resort: bool) -> Self {
        Self {
            heard: now,
            absent: false,
            stuck_since: None,
            inquired: None,
            surveyed: None,
            answers: BTreeMap::new(),
            guilty_since: None,
            store_trouble: None,
            last_resort,
        }
    }

    /// The holder has answered a probe, or said that it is recovering.
    pub fn handle_alive(&mut self, now: Instant, making_progress: bool) {
        (self.heard, self.absent) = (now, false);
        self.stuck_since = (!making_progress).then(|| self.stuck_since.unwrap_or(now));
    }

    /// The metadata store has failed us, or is keeping us waiting.
    pub fn handle_store_trouble(&mut self, now: Instant) {
        self.store_trouble = Some(now);
    }

    /// The holder's port is closed, or the process there holds no epoch.
    pub fn handle_absent(&mut self) {
        self.absent = true;
    }

    pub fn handle_hearing(&mut self, node: NodeId, asked: Instant, silent_for: Duration) {
        let answer = self.answers.entry(node).or_insert((asked, silent_for));
        if asked > answer.0 {
            *answer = (asked, silent_for);
        }
    }

    /// Whether another holder may have appeared, so that the metadata store is worth a look.
    pub fn is_uneasy(&self, now: Instant) -> bool {
        self.absent || now.since(self.heard) > SILENCE_WHEN_ABSENT || self.is_stuck(now)
    }

    /// The storage nodes to ask now.
    pub fn poll_inquiry(&mut self, now: Instant, layout: &Layout) -> BTreeSet<NodeId> {
        if !self.is_suspect(now) || self.inquired.is_some_and(|at| now.since(at) < INQUIRE_EVERY) {
            return BTreeSet::new();
        }
        self.inquired = Some(now);
        let mut groups = self.witnesses(now, layout);
        if groups.len() > SAMPLE_GROUPS && layout.nodes.len() > SAMPLE_GROUPS * COPIES {
            if self.surveyed.is_some_and(|at| now.since(at) < SURVEY_EVERY) {
                groups = &groups[..SAMPLE_GROUPS];
            } else {
                self.surveyed = Some(now);
            }
        }
        groups.iter().flatten().map(|seat| seat.voter.node).collect()
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.is_silent(now) || self.is_stuck(now)
    }

    fn witnesses<'a>(&self, now: Instant, layout: &'a Layout) -> &'a [Seats] {
        let hurried = !self.is_stuck(now) && now.since(self.heard) < SILENCE + STUCK;
        // If no answer comes in time we are cut off or swamped, and asking more would keep us so.
        let unanswered = || self.answers.keys().all(|&node| self.answer(now, node).is_none());
        let convicts = |sample: &[Seats]| {
            let tallies = || sample.iter().map(|seats| self.tally(now, seats));
            !self.is_stuck(now)
                && tallies().all(|(answering, _)| answering >= READ_QUORUM)
                && tallies().any(|(_, deaf)| deaf >= READ_QUORUM)
        };
        let large = layout.nodes.len() > SAMPLE_GROUPS * COPIES;
        let suffices = |sample: &&[Seats]| large && (hurried || unanswered() || convicts(sample));
        layout.groups.get(..SAMPLE_GROUPS).filter(suffices).unwrap_or(&layout.groups)
    }

    /// Whether the holder cannot commit, and we could recover.
    pub fn should_claim(&mut self, now: Instant, layout: &Layout) -> bool {
        let (silent, stuck) = (self.is_silent(now), self.is_stuck(now));
        let tallies = || self.witnesses(now, layout).iter().map(|seats| self.tally(now, seats));
        let lost_to_holder = |(answering, deaf): (usize, usize)| {
            deaf >= READ_QUORUM || answering >= WRITE_QUORUM && answering - deaf < WRITE_QUORUM
        };
        let guilty = (silent || stuck)
            && tallies().all(|(answering, _)| answering >= READ_QUORUM)
            && tallies().any(if silent && !stuck {
                |(_, deaf)| deaf >= READ_QUORUM
            } else {
                lost_to_holder
            });
        self.guilty_since = guilty.then(|| self.guilty_since.unwrap_or(now));
        let evidence = if silent { Duration::ZERO } else { STUCK_EVIDENCE };
        let deference = match self.store_trouble {
            _ if !self.last_resort => Duration::ZERO,
            Some(at) if now.since(at) < DEFERENCE => MOST_DEFERENCE,
            _ => DEFERENCE,
        };
        self.guilty_since.is_some_and(|since| now.since(since) >= evidence + deference)
    }

    /// The groups that keep us from claiming, when the holder is gone (P5).
    pub fn blockage(&self, now: Instant, layout: &Layout) -> Option<Blockage> {
        if now.since(self.heard) < SILENCE + ANSWER_LIFE {
            return None;
        }
        let witnesses = layout.iter().take(self.witnesses(now, layout).len());
        let short = witnesses.filter(|(_, seats)| self.tally(now, seats).0 < READ_QUORUM);
        Blockage::new(
            Reason::TooFewReplies,
            layout,
            short.map(|(group, _)| group).collect(),
            |_, voter| self.answer(now, voter.node).is_none(),
        )
    }

    fn patience(&self) -> Duration {
        if self.absent { SILENCE_WHEN_ABSENT } else { SILENCE }
    }

    fn is_silent(&self, now: Instant) -> bool {
        now.since(self.heard) > self.patience()
    }

    fn is_stuck(&self, now: Instant) -> bool {
        self.stuck_since.is_some_and(|since| now.since(since) > STUCK)
    }

    fn answer(&self, now: Instant, node: NodeId) -> Option<Duration> {
        self.answers
            .get(&node)
            .filter(|(asked, _)| now.since(*asked) < ANSWER_LIFE)
            .map(|&(_, silent)| silent)
    }

    /// How many of a group's voters answer us, and how many of those do not hear the holder.
    fn tally(&self, now: Instant, seats: &Seats) -> (usize, usize) {
        let answers = || seats.iter().filter_map(|seat| self.answer(now, seat.voter.node));
        (answers().count(), answers().filter(|&silent_for| silent_for >= self.patience()).count())
    }
}
