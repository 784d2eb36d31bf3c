//! Finds the storage nodes that are slow to acknowledge, whether their disk, CPU or link is the cause.
//!
//! Commits are ordered, so one group without four prompt voters delays them all. For example, while a zone
//! is out, one disk that takes 100 ms to sync makes every commit take that long.
//!
//! The writer times a sample of its slices, from sending each to its acknowledgment. A node is *late* if
//! three in four of the last half second's took far longer than is usual. What is usual is measured too, so
//! load on all nodes, or on all of one group, makes none late. A wrong verdict costs only a copy (`relief.rs`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::commit::quorum::Quorum;
use crate::layout::{COPIES_PER_ZONE, Member, Members, Segment, WRITE_QUORUM};
use crate::status::Lateness;
use crate::{Layout, NodeId};

/// At most one batch is timed in this interval, so that the cost does not grow with the rate of commits.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A verdict rests on at least this much time and this many samples, so that one stall makes no node late.
const WINDOW: Duration = Duration::from_millis(500);
const LEAST_SAMPLES: usize = 3;
/// A node whose last sample is older than this is not judged, and a slice is timed for no longer.
const FRESH: Duration = Duration::from_secs(3);
/// A late node takes this many times the usual time, and at least `LEAST_EXCESS` more.
const LATE_FACTOR: u32 = 3;
const LEAST_EXCESS: Duration = Duration::from_millis(8);
const KEPT_ECHOES: usize = 10;
/// Commits are expected to need a group for this long after it was last written.
const ACTIVE_FOR: Duration = Duration::from_secs(60);

/// A slice whose acknowledgment is being timed.
#[derive(Clone, Copy, Debug)]
struct Timed {
    group: GroupId,
    segment: Segment,
    lsn: Lsn,
    sent: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    sent: Instant,
    took: Duration,
    /// What was usual then. When a load ends, the node that recovers last is not held to the others' new speed.
    usual: Duration,
}

#[derive(Clone, Debug, Default)]
struct Timings {
    pending: Option<Timed>,
    /// The oldest is first, and no more are kept than fill the window.
    samples: VecDeque<Sample>,
    /// The time that the node was held to at the last review.
    usual: Duration,
    /// The round trips of the last echoes since the node began to lag.
    echoes: VecDeque<Duration>,
}

/// What one node's window of samples shows.
#[derive(Clone, Copy, Debug)]
struct Speed {
    median: Duration,
    /// The lower quartile, or zero until the samples fill the window.
    mostly_over: Duration,
    /// The least of the last few samples.
    lately_over: Duration,
    /// The median, or that of the last few samples if it is more. When a load begins, the window still has
    /// many quick samples, and the node that slows first must not be held to those.
    of_late: Duration,
}

impl Timings {
    fn push(&mut self, now: Instant, sent: Instant) {
        self.samples.push_back(Sample { sent, took: now.since(sent), usual: self.usual });
        while self.samples.len() > LEAST_SAMPLES && now.since(self.samples[1].sent) >= WINDOW {
            self.samples.pop_front();
        }
    }

    fn last_acknowledged(&self) -> Option<Instant> {
        self.samples.back().map(|sample| sample.sent + sample.took)
    }

    fn speed(&self) -> Option<Speed> {
        let is_full = self.last_acknowledged()?.since(self.samples[0].sent) >= WINDOW;
        let mut times = Vec::from_iter(self.samples.iter().map(|sample| sample.took));
        let mut last = *times.last_chunk::<LEAST_SAMPLES>()?;
        last.sort_unstable();
        times.sort_unstable();
        let mostly_over = if is_full { times[(times.len() - 1) / 4] } else { Duration::ZERO };
        let median = times[times.len() / 2];
        let of_late = median.max(last[LEAST_SAMPLES / 2]);
        Some(Speed { median, mostly_over, lately_over: last[0], of_late })
    }

    /// Takes what is usual now, and returns the most that has been usual during the window.
    fn hold_to(&mut self, usual: Duration) -> Duration {
        self.usual = usual;
        self.samples.iter().map(|sample| sample.usual).fold(usual, Duration::max)
    }

    fn mean_echo(&self) -> Option<Duration> {
        self.echoes.iter().sum::<Duration>().checked_div(self.echoes.len() as u32)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Promptness {
    timings: FxHashMap<NodeId, Timings>,
    next_sample: Instant,
    /// Each group's last durable slice, and when that was last seen to change.
    written: Vec<(Lsn, Option<Instant>)>,
    late: BTreeMap<NodeId, Lateness>,
    late_since: BTreeMap<NodeId, Instant>,
    prompt: FxHashSet<NodeId>,
    /// The nodes whose last few samples were late, which is known sooner than a verdict.
    lagging: BTreeSet<NodeId>,
    /// The zones in which some node keeps up. Any other zone may just be far away.
    prompt_zones: BTreeSet<String>,
}

impl Promptness {
    /// Says whether the next batch is to be timed, and if so sets when the one after it is.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_sample;
        if is_due {
            self.next_sample = now + SAMPLE_INTERVAL;
        }
        is_due
    }

    /// Begins to time a slice that is being sent, unless its node has one being timed already.
    pub fn handle_sent(&mut self, now: Instant, group: GroupId, segment: Segment, lsn: Lsn) {
        let timings = self.timings.entry(segment.node).or_default();
        timings.pending.get_or_insert(Timed { group, segment, lsn, sent: now });
    }

    /// Takes note of an acknowledgment that `quorum` has already been given.
    pub fn handle_acknowledged(&mut self, now: Instant, node: NodeId, quorum: &Quorum) {
        let Some(timings) = self.timings.get_mut(&node) else { return };
        let is_held = |timed: &mut Timed| quorum.complete(timed.segment.id) >= timed.lsn;
        if let Some(timed) = timings.pending.take_if(is_held) {
            timings.push(now, timed.sent);
        }
    }

    /// Takes the round trip of an echo, which a node answers without its disk.
    pub fn handle_echo(&mut self, node: NodeId, round_trip: Duration) {
        if let Some(timings) = self.timings.get_mut(&node) {
            timings.echoes.truncate(KEPT_ECHOES - 1);
            timings.echoes.push_front(round_trip);
        }
    }

    /// Judges every node anew. `is_up` says which nodes commits can use at all.
    pub fn judge(
        &mut self,
        now: Instant,
        layout: &Layout,
        durable: &Tails,
        is_up: impl Fn(NodeId) -> bool,
    ) {
        self.note_writes(now, layout, durable);
        self.forget_stale(now, layout);
        let timed = self.timings.iter().filter(|&(&node, _)| is_up(node));
        let speeds = FxHashMap::from_iter(
            timed.filter_map(|(&node, timings)| Some((node, timings.speed()?))),
        );
        let usual_times = self.usual_times(now, layout, &speeds);

        (self.late, self.prompt, self.lagging, self.prompt_zones) = Default::default();
        for (&node, speed) in &speeds {
            let timings = self.timings.get_mut(&node).expect("it has a speed");
            let usual = timings.hold_to(usual_times[&node]);
            let limit = (usual * LATE_FACTOR).max(usual + LEAST_EXCESS);
            if speed.lately_over > limit {
                self.lagging.insert(node);
            } else if speed.median <= limit {
                timings.echoes.clear();
            }
            if speed.mostly_over > limit {
                let echo = timings.mean_echo();
                let lateness = Lateness { takes: speed.median, usual, echo, delays_commits: false };
                self.late.insert(node, lateness);
                self.late_since.entry(node).or_insert(now);
            } else if speed.median <= limit && speed.mostly_over > Duration::ZERO {
                self.prompt.insert(node);
                let zone = &layout.nodes[&node].zone;
                if !self.prompt_zones.contains(zone) {
                    self.prompt_zones.insert(zone.clone());
                }
            }
        }

        self.late_since.retain(|node, _| self.late.contains_key(node));

        if self.late.is_empty() {
            return;
        }
        for (group, members) in layout.iter() {
            if self.waits_for_late_voters(now, group, members, &is_up) {
                for member in members {
                    if let Some(lateness) = self.late.get_mut(&member.voter.node) {
                        lateness.delays_commits = true;
                    }
                }
            }
        }
    }

    fn note_writes(&mut self, now: Instant, layout: &Layout, durable: &Tails) {
        for (group, _) in layout.iter() {
            let tail = durable.of(group);
            match self.written.get_mut(group.index()) {
                Some(written) if written.0 != tail => *written = (tail, Some(now)),
                Some(_) => {}
                None => self.written.push((tail, None)),
            }
        }
    }

    fn forget_stale(&mut self, now: Instant, layout: &Layout) {
        self.timings.retain(|node, timings| {
            timings.pending.take_if(|timed| {
                let members = layout.groups.get(timed.group.index()).into_iter().flatten();
                let mut segments = members.flat_map(Member::segments);
                now.since(timed.sent) > FRESH || !segments.any(|segment| segment == timed.segment)
            });
            if timings.last_acknowledged().is_some_and(|at| now.since(at) > FRESH) {
                timings.samples.clear();
            }
            layout.nodes.contains_key(node)
        });
    }

    /// Returns the time that each node is held to: the median of the timed nodes, or more if one of its
    /// groups is slow on all copies but one. That is the group's own load, which would follow it to any node.
    fn usual_times(
        &self,
        now: Instant,
        layout: &Layout,
        speeds: &FxHashMap<NodeId, Speed>,
    ) -> FxHashMap<NodeId, Duration> {
        let mut medians = Vec::from_iter(speeds.values().map(|speed| speed.of_late));
        medians.sort_unstable();
        let of_fleet =
            medians.get(medians.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let mut usual = FxHashMap::from_iter(speeds.keys().map(|&node| (node, of_fleet)));
        let mut times = Vec::new();
        for (_, members) in layout.iter().filter(|&(group, _)| self.was_written(now, group, FRESH))
        {
            let voters = members.iter().filter_map(|member| speeds.get(&member.voter.node));
            times.clear();
            times.extend(voters.map(|speed| speed.of_late));
            if times.len() < WRITE_QUORUM {
                continue;
            }
            times.sort_unstable();
            for segment in members.iter().flat_map(Member::segments) {
                if let Some(time) = usual.get_mut(&segment.node) {
                    *time = times[COPIES_PER_ZONE - 1].max(*time);
                }
            }
        }
        usual
    }

    fn was_written(&self, now: Instant, group: GroupId, within: Duration) -> bool {
        let written = self.written.get(group.index()).and_then(|&(_, at)| at);
        written.is_some_and(|at| now.since(at) < within)
    }

    /// Whether the group is in use and can commit, but only with a late voter.
    pub fn waits_for_late_voters(
        &self,
        now: Instant,
        group: GroupId,
        members: &Members,
        is_up: impl Fn(NodeId) -> bool,
    ) -> bool {
        let up = || members.iter().map(|member| member.voter.node).filter(|&node| is_up(node));
        self.was_written(now, group, ACTIVE_FOR)
            && up().count() >= WRITE_QUORUM
            && up().filter(|node| !self.late.contains_key(node)).count() < WRITE_QUORUM
    }

    pub fn lateness(&self, node: NodeId) -> Option<Lateness> {
        self.late.get(&node).copied()
    }

    /// The nodes that are late, and then those that may soon be.
    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        let lagging = self.lagging.iter().filter(|node| !self.late.contains_key(node));
        self.late.keys().chain(lagging).copied()
    }

    pub fn late_for(&self, now: Instant, node: NodeId) -> Duration {
        self.late_since.get(&node).map_or(Duration::ZERO, |&since| now.since(since))
    }

    /// Whether the node has been timed, and keeps up. A node that gets no slices is neither prompt nor late.
    pub fn is_prompt(&self, node: NodeId) -> bool {
        self.prompt.contains(&node)
    }

    pub fn are_commits_delayed(&self) -> bool {
        self.late.values().any(|lateness| lateness.delays_commits)
    }

    /// Whether another node of this one's zone could be expected to do better.
    pub fn has_prompt_neighbour(&self, layout: &Layout, node: NodeId) -> bool {
        layout.nodes.get(&node).is_some_and(|node| self.prompt_zones.contains(&node.zone))
    }

    /// Whether the node's last few acknowledgments were late. As a relay, it may be delaying others' too.
    pub fn is_lagging(&self, node: NodeId) -> bool {
        self.lagging.contains(&node)
    }
}
