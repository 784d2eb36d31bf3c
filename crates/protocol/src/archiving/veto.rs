//! The archive's veto: recovery makes no cut that leaves out a commit which the archive has (R22).
//!
//! Disks and metadata that were all put back to one moment agree with each other, so only something
//! outside the site can know better. A claimant therefore asks storage nodes where the archive ends.
//! The archive has only durable log (R18), so sound disks always yield a cut that holds that end.
//!
//! The store may be away, so the wait for an answer is bounded if the nodes can show by themselves that
//! their disks were not put back. If they cannot, only an answer or an operator ends it. After restarts
//! every node is asked, since some machine may lack the archive's mount.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, GroupId, Lsn};
use serde::{Deserialize, Serialize};

use super::{ArchiveOrder, ArchiveOutcome, ArchiveTask, Manifest};
use crate::layout::{Members, READ_QUORUM};
use crate::message::Report;
use crate::metadata::Mark;
use crate::recovery::Facts;
use crate::recovery::cut::Reports;
use crate::status::Reason;
use crate::{BootNumber, History, NodeId};

/// The archive is given this long after restarts. Then recovery goes on, or asks for an operator.
const PATIENCE_AFTER_RESTARTS: Duration = Duration::from_secs(10);
/// Otherwise it is given this long from when the old writer is fenced.
const PATIENCE: Duration = Duration::from_millis(400);
/// Until there is an answer, another node is asked this often, as one may have no route to the store.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(150);
/// Bounds the requests to a store that is slow.
const MOST_ASKED: usize = 3;
/// A node that has been silent on the question for this long no longer counts towards that bound.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(3);

/// Where an archive ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveEnd {
    pub timeline: u32,
    pub lsn: Lsn,
}

impl ArchiveEnd {
    /// Stands for an end that cannot be learnt, in an operator's word to open at `cut` without it. The word
    /// is for one epoch's recovery, since a later one may be of disks that have been put back meanwhile.
    /// The epoch takes the timeline's place, counted down from the top, where no timeline is.
    pub fn unknown(epoch: Epoch, cut: Lsn) -> Self {
        Self { timeline: u32::MAX - epoch.0, lsn: cut }
    }
}

/// Why the archive holds a cut up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Objection {
    Unanswered,
    /// It has long been unanswered, and nothing else shows that this cut is not of old disks.
    Unknown(Lsn),
    Ahead(ArchiveEnd),
}

#[derive(Clone, Debug, Default)]
pub struct Veto {
    /// The nodes that can read the archive. There are none if the volume has no archive.
    nodes: BTreeSet<NodeId>,
    /// The start as of which each node's settings are known.
    pub listed_boots: BTreeMap<NodeId, BootNumber>,
    /// Since when some node's report has been of a later start than that.
    unlisted_since: Option<Instant>,
    /// When each node was last asked.
    asked: BTreeMap<NodeId, Instant>,
    calls: u64,
    next_call_at: Instant,
    /// The nodes that have said where the archive ends, and those that have failed to find out.
    answered: BTreeSet<NodeId>,
    failed: BTreeSet<NodeId>,
    /// Storage has restarted, so one node's answer is not enough.
    asks_all: bool,
    /// The newest manifest, with its timeline. Once known it stands, whatever becomes of the store.
    newest: Option<(u32, Manifest)>,
    /// The ends without which an operator lets the volume open.
    overruled: Vec<ArchiveEnd>,
    /// The epoch that this recovery is to open.
    epoch: Epoch,
    /// When the wait for an answer ends, if no disk may have been put back.
    deadline: Option<Instant>,
    /// When a cut was first found.
    waiting_since: Option<Instant>,
    /// What was held against the last cut that was found.
    objection: Option<Objection>,
}

impl Veto {
    pub fn new(deadline: Option<Instant>) -> Self {
        Self { deadline, ..Self::default() }
    }

    /// Takes note that every group has replies enough for a cut.
    pub fn handle_fenced(&mut self, now: Instant) {
        self.deadline.get_or_insert(now + PATIENCE);
    }

    pub fn configure(&mut self, epoch: Epoch, nodes: BTreeSet<NodeId>, overruled: Vec<ArchiveEnd>) {
        (self.epoch, self.nodes, self.overruled) = (epoch, nodes, overruled);
    }

    /// Returns the question to send now, if any. The node that was asked longest ago is next.
    pub fn poll(
        &mut self,
        now: Instant,
        answers: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, ArchiveOrder)> {
        let asked_at = |node: &NodeId| self.asked.get(node).copied();
        let is_at_work =
            |node: &NodeId| asked_at(node).is_some_and(|at| now.since(at) < GIVEN_UP_AFTER);
        let has_asked_enough = !self.answered.is_empty()
            || now < self.next_call_at
            || self.asked.keys().filter(|node| is_at_work(node)).count() >= MOST_ASKED;
        if has_asked_enough && !self.asks_all {
            return None;
        }
        let able = self
            .nodes
            .difference(&self.answered)
            .filter(|node| answers(**node) && !is_at_work(node));
        let node = *able.min_by_key(|node| asked_at(node))?;
        self.calls += 1;
        self.next_call_at = now + ASK_ANOTHER_AFTER;
        self.asked.insert(node, now);
        Some((node, ArchiveOrder { round: 0, call: self.calls, task: ArchiveTask::FindEnd }))
    }

    pub fn handle_outcome(&mut self, from: NodeId, outcome: ArchiveOutcome) {
        let ArchiveOutcome::End(newest) = outcome else {
            self.failed.insert(from);
            return;
        };
        let position = |it: &(u32, Manifest)| (it.0, it.1.id);
        self.answered.insert(from);
        self.newest = self.newest.take().into_iter().chain(newest).max_by_key(position);
    }

    /// Says whether `cut`, which comes of `reports`, may not be made now.
    pub fn objects(
        &mut self,
        now: Instant,
        (cut, reports): (&Tails, &Reports),
        facts: Facts<'_>,
    ) -> bool {
        self.objection = self.judge(now, (cut, reports), facts);
        self.objection.is_some()
    }

    /// Takes note that the reports may no longer give the cut that was last judged.
    pub fn forget_objection(&mut self) {
        self.objection = None;
    }

    /// Returns what to tell an operator, if the archive is what holds recovery up. An ordinary
    /// failover's wait for it is too short to be worth a word.
    pub fn reason(&self, now: Instant) -> Option<Reason> {
        let has_waited = self.waiting_since.is_some_and(|since| now.since(since) > PATIENCE);
        match self.objection? {
            Objection::Ahead(end) => Some(Reason::ArchiveAhead(end)),
            Objection::Unknown(cut) => Some(Reason::ArchiveUnknown(cut)),
            Objection::Unanswered => has_waited.then_some(Reason::ArchiveSilent),
        }
    }

    fn judge(
        &mut self,
        now: Instant,
        (cut, reports): (&Tails, &Reports),
        facts: Facts<'_>,
    ) -> Option<Objection> {
        let ahead = self.end_beyond(cut, facts.history);
        if ahead.is_none() && self.awaits_listing(now, reports, facts) {
            return Some(Objection::Unanswered);
        }
        if ahead.is_some() || self.nodes.is_empty() {
            return ahead.map(Objection::Ahead);
        }
        let waited = now.since(*self.waiting_since.get_or_insert(now));
        if has_quorums(reports, facts, |mark, _| mark.checked) {
            let is_awaited = self.answered.is_empty() && self.deadline.is_some_and(|it| now < it);
            return is_awaited.then_some(Objection::Unanswered);
        }
        self.asks_all = true;
        let others =
            || self.nodes.difference(&self.answered).filter(|it| facts.roster.answers(now, **it));
        // A node that finds nothing may lack the mount, so that is believed only if all say so.
        let is_known = self.newest.is_some() || !self.answered.is_empty() && others().count() == 0;
        if waited < PATIENCE_AFTER_RESTARTS {
            let is_settled = is_known && others().all(|node| self.failed.contains(node));
            return (!is_settled).then_some(Objection::Unanswered);
        }
        let may_go_on = is_known
            || has_proven_quorums(reports, facts)
            || self.overruled.contains(&ArchiveEnd::unknown(self.epoch, cut.lsn));
        (!may_go_on).then_some(Objection::Unknown(cut.lsn))
    }

    /// Says whether a node that has just started may have an archive of which the leader has yet to read. The
    /// wait is bounded, since metadata that has been put back may never list that start.
    fn awaits_listing(&mut self, now: Instant, reports: &Reports, facts: Facts<'_>) -> bool {
        let is_unlisted = |(node, report): (&NodeId, &Report)| {
            !self.nodes.contains(node)
                && self.listed_boots.get(node).is_some_and(|&boot| boot < report.boot.number)
        };
        if !reports.iter().any(is_unlisted) || has_quorums(reports, facts, |mark, _| mark.checked) {
            self.unlisted_since = None;
            return false;
        }
        now.since(*self.unlisted_since.get_or_insert(now)) < PATIENCE_AFTER_RESTARTS
    }

    /// Whether the log up to `cut` lacks some of the archive's, whatever an operator has said.
    pub fn is_ahead_of(&self, cut: &Tails, history: &History) -> bool {
        self.newest.as_ref().is_some_and(|(_, manifest)| !holds(cut, history, manifest))
    }

    /// Returns the archive's end, if the log up to `cut` lacks some of it and no operator accepts that.
    pub fn end_beyond(&self, cut: &Tails, history: &History) -> Option<ArchiveEnd> {
        let (timeline, manifest) = self.newest.as_ref()?;
        let end = ArchiveEnd { timeline: *timeline, lsn: manifest.id.lsn };
        (!holds(cut, history, manifest) && !self.overruled.contains(&end)).then_some(end)
    }
}

/// Says whether the log that `history` and `cut` describe has all that the manifest stands for.
fn holds(cut: &Tails, history: &History, manifest: &Manifest) -> bool {
    let lsn = manifest.id.lsn;
    let mut tails = (0..).map(GroupId).zip(&manifest.tails);
    manifest.is_in_log_of(history)
        && lsn <= cut.lsn
        && tails.all(|(group, &tail)| tail <= cut.of(group))
}

/// Says whether every group has three replies from boots that a writer has checked, or whose local marks
/// reach back to such a boot.
pub(crate) fn has_proven_quorums(reports: &Reports, facts: Facts<'_>) -> bool {
    has_quorums(reports, facts, |mark, report| {
        let spans = |checked| report.continuity.spans(checked, report.boot.number);
        mark.checked || mark.latest_checked().is_some_and(spans)
    })
}

/// Says whether every group has three replies from disks that `is_current` shows not to have been put back.
/// An operator's word for a disk does not count, since it is such a word that the archive can prove wrong.
fn has_quorums(
    reports: &Reports,
    facts: Facts<'_>,
    is_current: impl Fn(Mark, &Report) -> bool,
) -> bool {
    let counts = |node: NodeId| {
        let heard = facts.roster.get(node).zip(reports.get(&node));
        heard.is_some_and(|(contact, report)| is_current(contact.mark, report))
    };
    let has_quorum = |members: &Members| {
        members.iter().filter(|member| counts(member.voter.node)).count() >= READ_QUORUM
    };
    facts.history.cuts().is_empty() || facts.layout.groups.iter().all(has_quorum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archiving::ManifestId;
    use crate::history::Cut;

    fn lsn(text: &str) -> Lsn {
        text.parse().unwrap()
    }

    /// Each cut is an epoch, its point and its claim's nonce. The first epoch's is implied.
    fn history(cuts: &[(u32, &str, u64)]) -> History {
        let mut history = History::default();
        history.push(Cut { epoch: Epoch(1), ..Cut::default() });
        for &(epoch, at, nonce) in cuts {
            history.push(Cut { epoch: Epoch(epoch as _), at: lsn(at), nonce, ..Cut::default() });
        }
        history
    }

    #[test]
    fn a_cut_is_vetoed_just_if_its_log_lacks_something_that_was_archived() {
        let (first, second, rival) = (&[][..], &[(2, "1/9", 7)][..], &[(2, "1/9", 8)][..]);
        for (case, archived, end, own, tails, is_vetoed) in [
            ("the same point", first, "1/9", first, ["1/9", "1/9"], false),
            ("a later point", first, "1/9", second, ["2/3", "1/9"], false),
            ("an earlier point", first, "1/9", first, ["1/8", "1/8"], true),
            ("one group lacks a slice", first, "1/9", first, ["1/9", "1/8"], true),
            ("a forgotten epoch that wrote", second, "2/1", first, ["1/9", "1/9"], true),
            ("a forgotten epoch that did not", second, "1/9", first, ["1/9", "1/9"], false),
            ("nor in its rival's history", second, "1/9", rival, ["2/5", "2/5"], false),
            ("an LSN that was used twice", second, "2/1", rival, ["2/5", "2/5"], true),
            ("an earlier cut lost it", first, "1/12", second, ["2/5", "2/5"], true),
        ] {
            let manifest = Manifest {
                id: ManifestId { lsn: lsn(end), epoch: Epoch(2), round: 1 },
                previous: None,
                history: history(archived),
                time: 0,
                tails: vec![lsn(end); 2],
                parts: Vec::new(),
                skipped: Vec::new(),
            };
            let cut = Tails { lsn: lsn(tails[0]), groups: tails.map(lsn).to_vec() };
            let mut veto = Veto::default();
            veto.handle_outcome(NodeId(0), ArchiveOutcome::End(Some((1, manifest))));
            let end = ArchiveEnd { timeline: 1, lsn: lsn(end) };
            assert_eq!(veto.end_beyond(&cut, &history(own)), is_vetoed.then_some(end), "{case}");

            // An operator's word is for one end, and for no other.
            let others =
                vec![ArchiveEnd { timeline: 2, ..end }, ArchiveEnd { lsn: lsn("1/1"), ..end }];
            veto.configure(Epoch(3), BTreeSet::new(), others);
            assert_eq!(veto.end_beyond(&cut, &history(own)).is_some(), is_vetoed, "{case}");
            veto.configure(Epoch(3), BTreeSet::new(), vec![end]);
            assert_eq!(veto.end_beyond(&cut, &history(own)), None, "{case}");
        }
    }
}
