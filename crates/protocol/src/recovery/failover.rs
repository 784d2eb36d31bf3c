//! When a replica should claim the next epoch.
//!
//! No promise rests on this: a wrong claim costs a failover, never a commit. What it must get right
//! is not to depose a writer that works, and not to claim what it could not then recover. So it asks
//! the storage nodes whether they still hear the leader, and whether it says that it is stalled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::{Backoff, Instant};
use ledgerline_log::Epoch;
use serde::{Deserialize, Serialize};

use super::lateness::{LONGEST_ROUND_TRIP, Lateness};
use crate::fleet::placement::Placer;
use crate::layout::{COPIES, Members, READ_QUORUM, WRITE_QUORUM};
use crate::metadata::{Registration, VolumeState};
use crate::status::{Blockage, Reason};
use crate::trust::doubt::replies_needed;
use crate::trust::generation::{self, Testimony, Voters, missing_witnesses};
use crate::{History, Layout, NodeId};

/// Silence that we put up with from a leader whose process seems to be there: enough for a busy
/// machine, and within the three seconds promised for a pause.
const SILENCE: Duration = Duration::from_millis(1200);
/// The silence that we put up with from a leader that has been punctual for [`PUNCTUAL_FOR`]. A busy
/// machine shows itself by many short delays before it makes a long one.
const SILENCE_WHEN_PUNCTUAL: Duration = Duration::from_millis(750);
const PUNCTUAL_FOR: Duration = Duration::from_secs(60);
/// A leader is not punctual if this long passes between two of its answers. Two heartbeats are usual.
const LATE: Duration = Duration::from_millis(200);
/// The silence that we put up with when the leader's port is closed, or it says that it holds
/// nothing: a few heartbeats.
const SILENCE_WHEN_ABSENT: Duration = Duration::from_millis(200);
/// A leader that has been stalled or recovering this long may be cut off from nodes that we reach.
const STUCK: Duration = Duration::from_secs(2);
/// A stalled leader tells the storage nodes so this often, and they pass that on for this long.
pub const STALL_NOTICE_EVERY: Duration = Duration::from_millis(250);
pub const STALL_NOTICE_LIFE: Duration = Duration::from_millis(800);
/// Bounds how often [`allowance`] doubles its limit.
const MOST_DOUBLINGS: u32 = 4;
/// How long the evidence against a leader that still answers must last. Nodes that have just woken
/// have not heard it either.
const STUCK_EVIDENCE: Duration = Duration::from_secs(1);
const INQUIRE_EVERY: Duration = Duration::from_millis(100);
/// While the evidence against the leader mounts, all of a large fleet is asked just often enough to
/// keep its answers alive.
const SURVEY_EVERY: Duration = Duration::from_millis(400);
/// Surveys that find nothing against it become rarer: fifteen replicas' would swamp the fleet.
const FRUITLESS_SURVEYS: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// An answer older than this says nothing of the present.
const ANSWER_LIFE: Duration = Duration::from_millis(600);

/// The start that a replica of last resort gives the others.
const DEFERENCE: Duration = Duration::from_millis(500);
/// Bounds that start. A replica of last resort gives it anew while the metadata store is in
/// trouble, since the others cannot use it then; but a store that is merely slow must not leave the
/// volume without a writer.
const MOST_DEFERENCE: Duration = Duration::from_secs(30);
/// The start that a replica with a cold cache gives the others. It covers one more inquiry of theirs.
const COLD_DEFERENCE: Duration = Duration::from_millis(200);
/// The start that a sick replica gives the others. It is still to be preferred to one of last resort.
const SICK_DEFERENCE: Duration = Duration::from_millis(350);
/// The start that a node with only three copies gives the others against a leader that is stuck, as it
/// would probably be stuck itself. It must cover [`DEFERENCE`].
const SHORT_DEFERENCE: Duration = Duration::from_millis(1500);
/// In a fleet larger than this many groups' worth of nodes, only those groups are asked at first.
const SAMPLE_GROUPS: usize = 6;

/// What a leader that cannot commit tells the storage nodes, for them to pass on to replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StallNotice {
    pub stalled_for: Duration,
    /// It does not reach the metadata store, so it can seat nobody.
    pub lacks_store: bool,
    /// Its link to this node has too long a delay for it to keep a lease.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_link_late: bool,
}

/// A limit on the recovery of `epoch`: `usual`, doubled for each recovery just before it that was cut
/// short. Otherwise, where every recovery takes longer than usual, none would ever be let finish.
pub fn allowance(usual: Duration, epoch: Epoch, history: &History) -> Duration {
    let opened = history.cuts().last().map_or(0, |cut| cut.epoch.0);
    usual * (1 << epoch.0.saturating_sub(opened + 1).min(MOST_DOUBLINGS))
}

/// Whether a successor that these nodes answer would have a fourth copy to make, and need no operator for it.
/// It doubts a boot whose check the leader has not recorded (R9), after a rebuild awaits its witnesses,
/// and seats nobody without a fourth voter of some group (R13).
pub fn could_repair_unaided(
    state: &VolumeState,
    registrations: &BTreeMap<String, Registration>,
    answering: &BTreeSet<NodeId>,
) -> bool {
    let layout = &state.layout;
    let voters = |members: &Members| {
        members.map(|member| member.voter.node).into_iter().filter(|node| answering.contains(node))
    };
    let is_believed = |node: &NodeId| {
        let Some(entry) = registrations.get(&layout.nodes[node].name) else { return false };
        let is_checked =
            state.marks.get(node).is_some_and(|it| it.checked && it.boot == entry.boot);
        entry.id == *node && (is_checked || entry.vouched_boot == Some(entry.boot))
    };
    let spares = Placer::new(layout, |node| answering.contains(&node));
    // A leader without the metadata store cannot have added it to the layout.
    let has_new_disk = registrations.values().any(|entry| !layout.nodes.contains_key(&entry.id));
    let has_spare = |members: &Members| {
        let mut vacant = (0..COPIES).filter(|&at| !answering.contains(&members[at].voter.node));
        has_new_disk || vacant.any(|at| spares.successor(layout, members, at).is_some())
    };
    let doubtful = answering.iter().filter(|it| !layout.nodes.contains_key(it) || !is_believed(it));
    let has_witnesses = (state.rebuilt_from.as_ref())
        .is_none_or(|it| it.awaited(|node| answering.contains(&node), doubtful.count()).is_empty());
    let is_gone = |node| {
        let entry = layout.nodes.get(&node).map(|it| registrations.get(&it.name));
        // A disk that is not yet in the layout has not been asked.
        let may_answer = |new| answering.contains(&new) || !layout.nodes.contains_key(&new);
        entry.is_none_or(|it| it.is_some_and(|it| it.has_lost(node, may_answer)))
    };
    let testimony = |node| match answering.contains(&node) {
        true => Testimony::Proven,
        false if is_gone(node) => Testimony::Gone,
        false => Testimony::Silent,
    };
    has_witnesses
        && missing_witnesses(&state.former_voters, testimony).is_none()
        && missing_witnesses(&generation::voters(layout), testimony).is_none()
        && layout
            .groups
            .iter()
            .all(|members| voters(members).filter(is_believed).count() >= READ_QUORUM)
        && layout
            .groups
            .iter()
            .any(|members| voters(members).count() < WRITE_QUORUM && has_spare(members))
}

/// One replica's opinion of one epoch's leader.
#[derive(Clone, Debug)]
pub struct Suspicion {
    /// When the leader last showed that it is one, or we first learnt of it.
    heard: Instant,
    /// From then until `heard`, no answer has been [`LATE`], and the leader has made progress.
    punctual_since: Instant,
    absent: bool,
    /// Its port has been closed since it was last heard.
    refused: bool,
    stuck_since: Option<Instant>,
    stuck_after: Duration,
    /// A recovery of ours was cut short by a later claim, and no epoch has opened since.
    ousted: bool,
    /// The leader has yet to record its cut, so it may be waiting for a fifth reply or a sixth (R9).
    recovering: bool,
    /// When we last asked a node that had just been told by the leader that it is stuck.
    said_stuck: Option<Instant>,
    /// The same, if it also said that it lacks the metadata store.
    said_storeless: Option<Instant>,
    inquired: Option<Instant>,
    /// The last survey of all of a large fleet, and the one before it.
    surveyed: Option<Instant>,
    surveyed_before: Option<Instant>,
    next_survey: Instant,
    survey_backoff: Backoff,
    /// For each node: when we asked, and how long it had not heard the leader.
    answers: BTreeMap<NodeId, (Instant, Duration)>,
    /// When we last asked each node that said that the leader had closed its connection.
    hang_ups: BTreeMap<NodeId, Instant>,
    /// The run of late answers of each node, and whether its last answer was far from late.
    links: BTreeMap<NodeId, (Lateness, bool)>,
    /// When we last asked each node that answers us promptly, and the leader too late.
    nearer: BTreeMap<NodeId, Instant>,
    guilty_since: Option<Instant>,
    is_only_for_repair: bool,
    /// Those that the leader's last change of voters is waiting for, by the metadata store (R13).
    former_voters: Voters,
    store_trouble: Option<Instant>,
    last_resort: bool,
    is_cold: bool,
    is_sick: bool,
}

impl Suspicion {
    pub fn new(now: Instant, last_resort: bool) -> Self {
        Self {
            heard: now,
            punctual_since: now,
            absent: false,
            refused: false,
            stuck_since: None,
            stuck_after: STUCK,
            ousted: false,
            recovering: false,
            said_stuck: None,
            said_storeless: None,
            inquired: None,
            surveyed: None,
            surveyed_before: None,
            next_survey: now,
            survey_backoff: FRUITLESS_SURVEYS,
            answers: BTreeMap::new(),
            hang_ups: BTreeMap::new(),
            links: BTreeMap::new(),
            nearer: BTreeMap::new(),
            guilty_since: None,
            is_only_for_repair: false,
            former_voters: Voters::new(),
            store_trouble: None,
            last_resort,
            is_cold: false,
            is_sick: false,
        }
    }

    pub fn set_cold(&mut self, is_cold: bool) {
        self.is_cold = is_cold;
    }

    pub fn set_sick(&mut self, is_sick: bool) {
        self.is_sick = is_sick;
    }

    /// The leader has answered a probe, or said that it is recovering.
    pub fn handle_alive(&mut self, now: Instant, making_progress: bool) {
        if now.since(self.heard) > LATE || !making_progress {
            self.punctual_since = now;
        }
        self.heard = now;
        (self.absent, self.refused) = (false, false);
        self.stuck_since = (!making_progress).then(|| self.stuck_since.unwrap_or(now));
        if making_progress {
            self.surveyed = None;
            self.surveyed_before = None;
            self.next_survey = now;
            self.survey_backoff.reset();
            self.said_stuck = None;
            self.links.clear();
        }
    }

    /// `epoch` is the leader's, and `own` the last that this process held.
    pub fn handle_history(&mut self, epoch: Epoch, own: Epoch, history: &History) {
        self.stuck_after = allowance(STUCK, epoch, history);
        self.ousted = own < epoch && history.cuts().last().is_some_and(|cut| cut.epoch < own);
        self.recovering = history.cuts().last().is_some_and(|cut| cut.epoch < epoch);
    }

    pub fn handle_former_voters(&mut self, former_voters: Voters) {
        self.former_voters = former_voters;
    }

    /// Notes that the metadata store has failed us, or is keeping us waiting.
    pub fn handle_store_trouble(&mut self, now: Instant) {
        self.store_trouble = Some(now);
    }

    /// Notes that the leader's port is closed. A firewall can make it seem so to us alone.
    pub fn handle_refused(&mut self) {
        (self.absent, self.refused) = (true, true);
    }

    /// Notes that the leader has closed its connection to `node`. A process that is merely slow closes
    /// neither that nor its port, so the two together need no wait.
    pub fn handle_hang_up(&mut self, node: NodeId, asked: Instant) {
        let latest = self.hang_ups.entry(node).or_insert(asked);
        *latest = asked.max(*latest);
    }

    /// Notes that the process at the leader's address holds no epoch.
    pub fn handle_absent(&mut self) {
        self.absent = true;
    }

    /// Corrects `asked` and `silent_for` of an answer that has just come. On a link that is always late, no
    /// newer answer can be had, so it counts as new. The leader's link may be as late, which excuses that much silence.
    pub fn allow_for_delay(
        &mut self,
        now: Instant,
        node: NodeId,
        asked: Instant,
        silent_for: Duration,
    ) -> (Instant, Duration) {
        let (lateness, is_prompt) = self.links.entry(node).or_default();
        *is_prompt = now.since(asked) < LONGEST_ROUND_TRIP / 2;
        match lateness.handle_answer(now, asked) {
            Some(_) => (now, silent_for.saturating_sub(now.since(asked))),
            None => (asked, silent_for),
        }
    }

    /// The leader has told `node` that their link is late. That is as bad as none, unless ours is no better.
    pub fn handle_late_link(&mut self, node: NodeId, asked: Instant) {
        if self.links.get(&node).is_some_and(|&(_, is_prompt)| is_prompt) {
            self.nearer.insert(node, asked);
            self.said_stuck = self.said_stuck.max(Some(asked));
        }
    }

    pub fn handle_hearing(&mut self, node: NodeId, asked: Instant, silent_for: Duration) {
        let answer = self.answers.entry(node).or_insert((asked, silent_for));
        if asked > answer.0 {
            *answer = (asked, silent_for);
        }
    }

    /// A node has passed on the leader's word that it has been stalled for this long.
    ///
    /// A writer without four copies answers no probe. Nor can we tell its state from which nodes hear
    /// it: one that does not answer us may be dead, or may be its fourth copy.
    pub fn handle_stall_notice(&mut self, asked: Instant, notice: StallNotice) {
        if notice.stalled_for > self.stuck_after {
            self.said_stuck = self.said_stuck.max(Some(asked));
            self.said_storeless = self.said_storeless.max(notice.lacks_store.then_some(asked));
        }
    }

    /// Whether another leader may have appeared, so that the metadata store is worth a look.
    pub fn is_uneasy(&self, now: Instant) -> bool {
        self.absent || now.since(self.heard) > SILENCE_WHEN_ABSENT || self.is_stuck(now)
    }

    /// Returns the storage nodes to ask now.
    pub fn poll_inquiry(&mut self, now: Instant, layout: &Layout, random: u64) -> BTreeSet<NodeId> {
        if !self.is_suspect(now) || self.inquired.is_some_and(|at| now.since(at) < INQUIRE_EVERY) {
            return BTreeSet::new();
        }
        self.inquired = Some(now);
        let mut groups = self.witnesses(now, layout);
        if groups.len() > SAMPLE_GROUPS && is_large(layout) {
            let confirming = self.guilty_since.is_some()
                && self.surveyed.is_none_or(|at| now.since(at) >= SURVEY_EVERY);
            if confirming || now >= self.next_survey {
                self.surveyed_before = self.surveyed.replace(now);
                self.next_survey = now + self.survey_backoff.pause(random);
            } else {
                groups = &groups[..SAMPLE_GROUPS];
            }
        }
        if self.is_stuck(now) && groups.len() == layout.groups.len() {
            return layout.nodes.keys().copied().collect();
        }
        groups.iter().flatten().map(|member| member.voter.node).collect()
    }

    pub fn is_suspect(&self, now: Instant) -> bool {
        self.is_silent(now) || self.is_stuck(now)
    }

    /// The groups to judge by: in a large fleet a sample, unless the rest could change the verdict.
    fn witnesses<'a>(&self, now: Instant, layout: &'a Layout) -> &'a [Members] {
        let Some(sample) = sample(layout) else {
            return &layout.groups;
        };
        let tallies = || sample.iter().map(|members| self.tally(now, members));
        // We could not recover, whatever the rest say. If that is because we or they are swamped,
        // asking more of them would keep it so.
        let is_short = tallies().any(|(answering, _)| answering < READ_QUORUM);
        let hurried = now.since(self.heard) < SILENCE + STUCK;
        let convicts = tallies().any(|(_, deaf)| deaf >= READ_QUORUM);
        let suffices = is_short || !self.is_stuck(now) && (hurried || convicts);
        if suffices { sample } else { &layout.groups }
    }

    /// Whether the leader cannot commit, and we could recover.
    pub fn should_claim(&mut self, now: Instant, layout: &Layout) -> bool {
        let silent = self.is_silent(now);
        let stuck = self.is_stuck(now);
        let tallies = || self.witnesses(now, layout).iter().map(|members| self.tally(now, members));
        let lost_to_leader = |(answering, deaf): (usize, usize)| {
            let only_we_reach = |copies| answering >= copies && answering - deaf < copies;
            deaf >= READ_QUORUM
                || only_we_reach(WRITE_QUORUM)
                || self.recovering && (replies_needed(COPIES)..=COPIES).any(only_we_reach)
        };
        // Two nodes that each reach their own three copies would oust each other for ever, always
        // before a third, which reaches four and hears both, has found either stuck.
        let is_short = || tallies().any(|(answering, _)| answering < WRITE_QUORUM);
        let gives_way = self.ousted
            && now.since(self.heard) < SILENCE + self.stuck_after + STUCK_EVIDENCE
            && is_short();
        let gone = silent && !gives_way && tallies().any(|(_, deaf)| deaf >= READ_QUORUM);
        let reaches_more_witnesses = |former: &[NodeId; COPIES]| {
            let (answering, deaf) = self.tally_nodes(now, *former);
            deaf > 0 && answering >= READ_QUORUM && answering - deaf < WRITE_QUORUM
        };
        let is_outdone = gone
            || stuck && tallies().any(lost_to_leader)
            || stuck && self.former_voters.iter().any(reaches_more_witnesses);
        // With two copies the leader may seat nobody (R8). It may have a third that we lack, so we try once.
        let has_two = |(answering, deaf): (usize, usize)| answering - deaf < READ_QUORUM;
        let is_only_for_repair = !is_outdone
            && stuck
            && (self.only_we_could_repair(now, layout)
                || self.only_we_reach_the_store(now) && is_short()
                || !self.ousted && tallies().any(has_two));
        let guilty = (is_outdone || is_only_for_repair)
            && tallies().all(|(answering, _)| answering >= READ_QUORUM);
        let evidence = match gone {
            true => Duration::ZERO,
            false if guilty && is_short() => STUCK_EVIDENCE + SHORT_DEFERENCE,
            false => STUCK_EVIDENCE,
        };
        self.is_only_for_repair = is_only_for_repair;
        self.guilty_since = guilty.then(|| self.guilty_since.unwrap_or(now));
        let deference = match self.store_trouble {
            _ if !self.last_resort && self.is_sick => SICK_DEFERENCE,
            _ if !self.last_resort && self.is_cold => COLD_DEFERENCE,
            _ if !self.last_resort => Duration::ZERO,
            Some(at) if now.since(at) < DEFERENCE => MOST_DEFERENCE,
            _ => DEFERENCE,
        };
        self.guilty_since.is_some_and(|since| now.since(since) >= evidence + deference)
    }

    /// Whether the last verdict found nothing against the leader but that it does not reach a spare node, a
    /// third copy, or the metadata store.
    pub fn is_only_for_repair(&self) -> bool {
        self.is_only_for_repair
    }

    /// A store that has failed us too may just have come back, and the leader is about to notice.
    fn only_we_reach_the_store(&self, now: Instant) -> bool {
        self.said_storeless.is_some_and(|asked| now.since(asked) < ANSWER_LIFE)
            && self.store_trouble.is_none_or(|at| now.since(at) > STUCK)
    }

    /// Whether a group lacks its fourth copy, and a node that could take it answers us and does not hear
    /// the leader. A leader that has begun any such copy is left to finish it: two nodes that each
    /// reach a spare of their own would otherwise interrupt each other for ever.
    fn only_we_could_repair(&self, now: Instant, layout: &Layout) -> bool {
        let is_deaf = |node| self.is_deaf(now, node);
        let short = || {
            layout.groups.iter().filter(|members| {
                let (answering, deaf) = self.tally(now, members);
                answering - deaf < WRITE_QUORUM
            })
        };
        if short().flatten().filter_map(|member| member.learner).any(|it| !is_deaf(it.node)) {
            return false;
        }
        let spares = Placer::new(layout, is_deaf);
        short().any(|members| {
            let mut vacant =
                (0..COPIES).filter(|&at| self.answer(now, members[at].voter.node).is_none());
            vacant.any(|at| spares.successor(layout, members, at).is_some())
        })
    }

    /// The groups that keep us from claiming, when the leader is gone (P5).
    pub fn blockage(&self, now: Instant, layout: &Layout) -> Option<Blockage> {
        if now.since(self.heard) < SILENCE + ANSWER_LIFE {
            return None;
        }
        let asked = self.witnesses(now, layout).len();
        // Surveys may be far apart, and the last one's answers may still be on their way.
        let since = match asked > SAMPLE_GROUPS && is_large(layout) {
            true => self.surveyed_before?,
            false => now,
        };
        let is_silent = |node| self.answer(since, node).is_none();
        let short = layout.iter().take(asked).filter(|(_, members)| {
            members.iter().filter(|member| !is_silent(member.voter.node)).count() < READ_QUORUM
        });
        let short = short.map(|(group, _)| group).collect();
        Blockage::new(Reason::TooFewReplies, layout, short, |_, voter| is_silent(voter.node))
    }

    fn patience(&self) -> Duration {
        match self.heard.since(self.punctual_since) >= PUNCTUAL_FOR {
            _ if self.absent => SILENCE_WHEN_ABSENT,
            true => SILENCE_WHEN_PUNCTUAL,
            false => SILENCE,
        }
    }

    fn is_silent(&self, now: Instant) -> bool {
        self.refused || now.since(self.heard) > self.patience()
    }

    /// Whether the leader has long been unable to commit, by its own word.
    pub fn is_stuck(&self, now: Instant) -> bool {
        self.stuck_since.is_some_and(|since| now.since(since) > self.stuck_after)
            || self.said_stuck.is_some_and(|asked| now.since(asked) < ANSWER_LIFE)
    }

    fn answer(&self, now: Instant, node: NodeId) -> Option<Duration> {
        self.answers
            .get(&node)
            .filter(|(asked, _)| now.since(*asked) < ANSWER_LIFE)
            .map(|&(_, silent)| silent)
    }

    /// Whether the node answers us, and does not hear the leader.
    fn is_deaf(&self, now: Instant, node: NodeId) -> bool {
        let has_hung_up = || self.hang_ups.get(&node) == self.answers.get(&node).map(|it| &it.0);
        // A survey reaches idle nodes, which get fewer heartbeats than the sample does.
        let least = self.surveyed.map_or(Duration::ZERO, |_| SILENCE_WHEN_PUNCTUAL);
        let is_nearer = self.nearer.get(&node).is_some_and(|&at| now.since(at) < ANSWER_LIFE);
        self.answer(now, node).is_some_and(|it| {
            it >= self.patience().max(least) || self.refused && has_hung_up() || is_nearer
        })
    }

    /// How many of a group's voters answer us, and how many of those do not hear the leader.
    fn tally(&self, now: Instant, members: &Members) -> (usize, usize) {
        self.tally_nodes(now, members.map(|member| member.voter.node))
    }

    fn tally_nodes(&self, now: Instant, nodes: [NodeId; COPIES]) -> (usize, usize) {
        let answering = nodes.iter().filter(|&&node| self.answer(now, node).is_some());
        (answering.count(), nodes.iter().filter(|&&node| self.is_deaf(now, node)).count())
    }
}

/// The groups whose voters a replica asks first about the leader, if the fleet is large.
pub(crate) fn sample(layout: &Layout) -> Option<&[Members]> {
    layout.groups.get(..SAMPLE_GROUPS).filter(|_| is_large(layout))
}

fn is_large(layout: &Layout) -> bool {
    layout.nodes.len() > SAMPLE_GROUPS * COPIES
}
