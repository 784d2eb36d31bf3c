//! Taking the volume over: fence, cut, copy, record, open, in that order (R7).
//!
//! The claim comes before all this, in the metadata store. Copying is done by [`crate::fleet::repair`],
//! which is told the cut as its target; this file decides when there is enough of it.

pub mod cut;
pub mod failover;
pub(crate) mod lateness;
pub mod rebuild;
pub(crate) mod stall;
pub mod succession;
mod unwitnessed;

use std::collections::BTreeMap;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};

use self::cut::{Finding, Reports, Tear, extend_cut, find_cut};
use self::rebuild::Evidence;
use self::stall::Stall;
use self::unwitnessed::RollCall;
use crate::archiving::veto::{Veto, has_proven_quorums};
use crate::commit::quorum::Quorum;
use crate::fleet::roster::{Condition, Roster};
use crate::layout::{Members, WRITE_QUORUM};
use crate::message::Report;
use crate::status::Doubt;
use crate::trust::votes::{self, Shortfall, Tally};
use crate::{DurablePoint, History, Layout, NodeId};

/// What recovery reads of its leader.
#[derive(Clone, Copy)]
pub struct Facts<'a> {
    pub layout: &'a Layout,
    pub history: &'a History,
    pub roster: &'a Roster,
    pub quorum: &'a Quorum,
}

#[derive(Clone, Debug)]
enum Step {
    /// Waiting for three voting segments of every group (P5).
    Fencing {
        reports: Reports,
        enough_since: Option<Instant>,
        /// The groups in which the cut from these reports would leave out what is known to be durable.
        lacking: Vec<GroupId>,
        /// A durable point that lacks slices, when there is no disk left to ask for them.
        tear: Option<Tear>,
    },
    /// A kept batch may have one copy, so it is spread before the cut is recorded (R7).
    Copying {
        cut: Tails,
        /// Only these nodes' copies count. One of the first three repliers may have been put back
        /// unseen, and the fourth copy then has a commit that they lack (R9).
        reports: Reports,
        /// Some report has come since the cut was last held against them.
        has_news: bool,
    },
    /// The cut has gone to the metadata store, and can no longer be taken back.
    Recording { cut: Tails },
    /// The volume may open at once, since no round that the old writer begins now can be confirmed (R11).
    Recorded { cut: Tails },
}

/// One epoch's attempt to take the volume over.
#[derive(Clone, Debug)]
pub struct Recovery {
    step: Step,
    attempt: u32,
    stall: Stall,
    /// What the claimant has applied as a replica. It was durable, so only old disks can lack it (R9).
    applied: Tails,
    /// The highest durable point that any node has named, even one whose report came too late.
    told_durable: Lsn,
    /// The durable point that the claim read from the metadata store.
    recorded: DurablePoint,
    /// The durable point from which an operator lets the cut start, though it lacks slices.
    accepted_tear: Option<Tear>,
    /// What the archive has to say of a cut (R22).
    pub veto: Veto,
    /// The last cut that was found starts from that point.
    is_torn: bool,
    /// The last cut that was found rests on disks that may be old copies.
    is_unproven: bool,
    /// The last cut that was found lacks commits that the archive has.
    undoes_commits: bool,
    /// Set if the layout was rebuilt. Three of its voters may then all lack a commit.
    evidence: Option<Evidence>,
    /// Set if release 0.1.0 wrote the metadata (R13).
    roll_call: Option<RollCall>,
}

impl Recovery {
    /// Begins a recovery. `is_orderly` is for a new volume, and for a writer that has just handed over.
    pub fn new(now: Instant, is_orderly: bool) -> Self {
        Self {
            step: Step::fencing(),
            attempt: 0,
            stall: Stall::default(),
            applied: Tails::default(),
            told_durable: Lsn::ZERO,
            recorded: DurablePoint::default(),
            accepted_tear: None,
            veto: Veto::new(is_orderly.then_some(now)),
            is_torn: false,
            is_unproven: false,
            undoes_commits: false,
            evidence: None,
            roll_call: None,
        }
    }

    /// No cut is made below this durable point.
    pub fn set_applied(&mut self, applied: Tails) {
        self.applied = applied;
    }

    /// No cut is made below this one either.
    pub fn set_recorded(&mut self, durable: DurablePoint) {
        self.recorded = durable;
    }

    /// No cut is made until an operator has vouched for the storage nodes, or all of a closed roll call have answered.
    pub fn start_roll_call(&mut self) {
        self.roll_call = Some(RollCall::default());
    }

    /// Adds storage nodes to the roll call, if there is one. The layout need not have them.
    pub fn expect_nodes<'a>(&mut self, names: impl IntoIterator<Item = &'a String>) {
        if let Some(roll_call) = &mut self.roll_call {
            roll_call.names.extend(names.into_iter().cloned());
        }
    }

    /// Takes note that the roll call names every storage node that the cluster can have had.
    pub fn close_roll_call(&mut self) {
        if let Some(roll_call) = &mut self.roll_call {
            roll_call.is_closed = true;
        }
    }

    /// The disks that answer, and that need an operator's word while the roll call misses a node.
    pub fn unvouched(&self, facts: Facts<'_>) -> Vec<NodeId> {
        match (&self.step, &self.roll_call) {
            (Step::Fencing { reports, .. }, Some(roll_call)) => roll_call.unvouched(reports, facts),
            _ => Vec::new(),
        }
    }

    pub fn set_accepted_tear(&mut self, tear: Option<Tear>) {
        self.accepted_tear = tear;
    }

    /// The torn durable point that fencing is held up by, if only an operator can end that.
    pub fn tear(&self) -> Option<Tear> {
        match self.step {
            Step::Fencing { tear, .. } => tear,
            _ => None,
        }
    }

    /// A node has been told that `durable` is durable. Sound disks always yield a cut at or above it.
    pub fn handle_durable(&mut self, durable: Lsn) {
        self.told_durable = self.told_durable.max(durable);
    }

    pub fn set_evidence(&mut self, evidence: Option<Evidence>) {
        self.evidence = evidence;
    }

    /// The node's report in this attempt, until the cut goes to the metadata store.
    pub fn report(&self, node: NodeId) -> Option<&Report> {
        match &self.step {
            Step::Fencing { reports, .. } | Step::Copying { reports, .. } => reports.get(&node),
            _ => None,
        }
    }

    /// The nodes that fencing is waiting for because the metadata was rebuilt from their accounts.
    pub fn awaited_witnesses(&self, roster: &Roster) -> Vec<&str> {
        match &self.step {
            Step::Fencing { reports, .. } => awaited(self.evidence.as_ref(), reports, roster),
            _ => Vec::new(),
        }
    }

    /// The attempt number to send in a fence, if this node's report is still wanted.
    pub fn wants_report(&self, node: NodeId) -> Option<u32> {
        matches!(&self.step, Step::Fencing { reports, .. } | Step::Copying { reports, .. } if !reports.contains_key(&node))
            .then_some(self.attempt)
            .filter(|_| !self.stall.leaves_out(node))
    }

    /// Takes in a node's answer to the fence. The caller has checked that the report is of this
    /// view and of a sound boot.
    pub fn handle_report(&mut self, from: NodeId, report: Report) {
        if let Step::Copying { has_news, .. } = &mut self.step {
            *has_news = true;
        }
        if let Step::Fencing { reports, .. } | Step::Copying { reports, .. } = &mut self.step
            && report.attempt == self.attempt
            && !self.stall.leaves_out(from)
        {
            reports.entry(from).or_insert(report);
        }
    }

    /// What four segments of every group must reach. It is no durable point until it is recorded.
    pub fn cut(&self) -> Option<&Tails> {
        match &self.step {
            Step::Fencing { .. } => None,
            Step::Copying { cut, .. } | Step::Recording { cut } | Step::Recorded { cut } => {
                Some(cut)
            }
        }
    }

    /// Whether [`Self::cut`] lacks slices that were durable.
    pub fn is_torn(&self) -> bool {
        self.is_torn
    }

    /// Whether [`Self::cut`] rests on disks that may be old copies.
    pub fn is_unproven(&self) -> bool {
        self.is_unproven
    }

    /// Whether [`Self::cut`] is known to lack commits, which an operator has given up.
    pub fn undoes_commits(&self) -> bool {
        self.undoes_commits
    }

    /// Makes the cut once there are reports enough, or starts over if it is too low or cannot be copied.
    pub fn advance(&mut self, now: Instant, facts: Facts<'_>) {
        self.stall.advance(now);
        match &mut self.step {
            Step::Fencing { reports, enough_since, lacking, tear } => {
                *tear = None;
                self.veto.forget_objection();
                // A node that has started again is asked again: only its latest boot can be vouched for.
                reports.retain(|&node, report| facts.roster.is_current(node, report.boot.number));
                let tallies = || {
                    facts
                        .layout
                        .groups
                        .iter()
                        .map(|members| Tally::of(members, reports, facts.roster))
                };
                if tallies().any(|tally| tally.shortfall().is_some())
                    || !awaited(self.evidence.as_ref(), reports, facts.roster).is_empty()
                    || self.roll_call.iter().any(|call| !call.unvouched(reports, facts).is_empty())
                {
                    *enough_since = None;
                    return;
                }
                self.veto.handle_fenced(now);
                let waited = now.since(*enough_since.get_or_insert(now));
                if tallies().any(|tally| waited < tally.grace()) {
                    return;
                }
                let Finding { cut, torn_at } =
                    find_cut(facts.layout, facts.history, self.recorded, reports);
                if self.veto.objects(now, (&cut, reports), facts) {
                    return;
                }
                // A disk that came back with the missing slices would disagree with its group for good.
                let is_final = torn_at.is_some() && has_heard_every_disk(now, reports, facts);
                let found = torn_at.map(|at| Tear { at, digest: DurablePoint::of(&cut).digest });
                let is_accepted = is_final && found == self.accepted_tear;
                if torn_at.is_some() && !is_accepted || cut.lsn < self.told_durable {
                    *tear = found.filter(|_| is_final && !is_accepted);
                    *lacking = facts.layout.iter().map(|(group, _)| group).collect();
                    return;
                }
                *lacking = groups_below(&cut, &self.applied, facts.layout);
                if !lacking.is_empty() {
                    return;
                }
                if let Some(at) = torn_at {
                    tracing::error!(%at, "cutting from a torn durable point, on an operator's word");
                }
                self.undoes_commits = self.veto.is_ahead_of(&cut, facts.history);
                self.is_torn = torn_at.is_some();
                self.is_unproven = !has_proven_quorums(reports, facts);
                tracing::debug!(cut = %cut.lsn, reports = reports.len(), "found the cut");
                self.step =
                    Step::Copying { cut, reports: std::mem::take(reports), has_news: false };
            }
            Step::Copying { cut, .. }
                if cut.lsn < self.told_durable
                    || self.veto.end_beyond(cut, facts.history).is_some() =>
            {
                let durable = self.told_durable;
                tracing::warn!(cut = %cut.lsn, %durable, "an old disk gave too low a cut; fencing afresh");
                self.fence_afresh();
            }
            Step::Copying { cut, reports, has_news } => {
                if std::mem::take(has_news) {
                    *cut = extend_cut(facts.layout, facts.history, cut, reports);
                }
                if short_groups(cut, facts)
                    .any(|group| !has_source(now, group, cut.of(group), facts))
                {
                    tracing::info!(cut = %cut.lsn, "the last copy of a kept batch is gone; fencing afresh");
                    self.fence_afresh();
                } else if self.stall.gives_up(now, cut, self.told_durable, facts) {
                    tracing::warn!(cut = %cut.lsn, "a kept batch does not get copied; fencing afresh");
                    self.fence_afresh();
                }
            }
            Step::Recording { .. } | Step::Recorded { .. } => {}
        }
    }

    /// Forgets the cut and the reports. The cut must not have gone to the metadata store.
    pub fn fence_afresh(&mut self) {
        self.attempt += 1;
        self.step = Step::fencing();
    }

    /// Whether the nodes have shown that they cannot copy the cut from each other.
    pub fn needs_ferry(&self) -> bool {
        matches!(self.step, Step::Copying { .. }) && self.stall.has_happened()
    }

    /// The groups that keep the cut from being recorded.
    pub fn uncopied(&self, facts: Facts<'_>) -> Vec<GroupId> {
        let Step::Copying { cut, reports, .. } = &self.step else { return Vec::new() };
        let is_short = |&(group, members): &(GroupId, &Members)| {
            let copies = members.iter().map(|member| member.voter).filter(|voter| {
                reports.contains_key(&voter.node)
                    && facts.quorum.complete(voter.id) >= cut.of(group)
            });
            copies.count() < WRITE_QUORUM || !facts.quorum.holds(group, cut.of(group))
        };
        facts.layout.iter().filter(is_short).map(|(group, _)| group).collect()
    }

    /// The cut to record, once four segments of every group have reported, and are complete up to it.
    pub fn poll_record(&mut self, facts: Facts<'_>) -> Option<Lsn> {
        if !self.uncopied(facts).is_empty() {
            return None;
        }
        let Step::Copying { cut, has_news: false, .. } = &mut self.step else { return None };
        let lsn = cut.lsn;
        self.step = Step::Recording { cut: std::mem::take(cut) };
        Some(lsn)
    }

    pub fn handle_recorded(&mut self) {
        let Step::Recording { cut } = &mut self.step else {
            unreachable!("only a proposed cut is recorded")
        };
        self.step = Step::Recorded { cut: std::mem::take(cut) };
    }

    /// The cut, once the volume may open on it.
    pub fn poll_open(&self) -> Option<&Tails> {
        match &self.step {
            Step::Recorded { cut } => Some(cut),
            _ => None,
        }
    }

    pub fn step_name(&self) -> &'static str {
        match self.step {
            Step::Fencing { .. } => "fencing",
            Step::Copying { .. } => "copying",
            Step::Recording { .. } => "recording the cut",
            Step::Recorded { .. } => "opening",
        }
    }

    /// The groups that fencing is waiting for.
    pub fn unfenced(&self, facts: Facts<'_>) -> BTreeMap<GroupId, Shortfall> {
        let Step::Fencing { reports, lacking, .. } = &self.step else { return BTreeMap::new() };
        let judge = |(group, members)| {
            Some((group, Tally::of(members, reports, facts.roster).shortfall()?))
        };
        let lacking = lacking.iter().map(|&group| (group, Shortfall::BelowApplied));
        lacking.chain(facts.layout.iter().filter_map(judge)).collect()
    }

    /// What would end the wait of the groups that have three replies and need more.
    pub fn doubt(&self, facts: Facts<'_>) -> Option<Doubt> {
        let Step::Fencing { reports, .. } = &self.step else { return None };
        votes::doubt(facts.layout, reports, facts.roster)
    }
}

impl Step {
    fn fencing() -> Self {
        Self::Fencing {
            reports: Reports::new(),
            enough_since: None,
            lacking: Vec::new(),
            tear: None,
        }
    }
}

fn has_heard_every_disk(now: Instant, reports: &Reports, facts: Facts<'_>) -> bool {
    let mut voters = facts.layout.groups.iter().flatten().map(|member| member.voter.node);
    voters.all(|node| {
        reports.contains_key(&node) || facts.roster.condition(now, node) == Condition::Gone
    })
}

fn awaited<'a>(evidence: Option<&'a Evidence>, reports: &Reports, roster: &Roster) -> Vec<&'a str> {
    let Some(evidence) = evidence else { return Vec::new() };
    let doubtful = reports.iter().filter(|&(&node, it)| roster.is_doubtful(node, it.boot.number));
    evidence.awaited(|node| reports.contains_key(&node), doubtful.count())
}

/// The groups in which `cut` ends before `point`. If it does so in none, but is the earlier all the
/// same, any group might show the way on.
fn groups_below(cut: &Tails, point: &Tails, layout: &Layout) -> Vec<GroupId> {
    let all = || layout.iter().map(|(group, _)| group);
    let below: Vec<_> = all().filter(|&group| cut.of(group) < point.of(group)).collect();
    if below.is_empty() && cut.lsn < point.lsn { all().collect() } else { below }
}

/// The groups in which fewer than four segments have reached the cut.
pub fn short_groups<'a>(cut: &'a Tails, facts: Facts<'a>) -> impl Iterator<Item = GroupId> + 'a {
    facts
        .layout
        .iter()
        .map(|(group, _)| group)
        .filter(move |&group| !facts.quorum.holds(group, cut.of(group)))
}

fn has_source(now: Instant, group: GroupId, upto: Lsn, facts: Facts<'_>) -> bool {
    let mut segments =
        facts.layout.groups[group.index()].iter().flat_map(|member| member.segments());
    segments.any(|segment| {
        facts.quorum.complete(segment.id) >= upto && facts.roster.answers(now, segment.node)
    })
}
