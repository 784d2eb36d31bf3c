//! Whether the replies that recovery has from a group are enough to cut on (R9).

use std::collections::BTreeSet;
use std::time::Duration;

use super::doubt::{OLD_DISKS, Trust, replies_needed};
use super::generation::voters;
use crate::fleet::roster::Roster;
use crate::layout::{COPIES, Members, READ_QUORUM};
use crate::message::Report;
use crate::recovery::cut::Reports;
use crate::status::Doubt;
use crate::{Layout, NodeId};

/// How long to wait for further reports when one of a group's comes from a doubtful disk (R9).
const DOUBT_GRACE: Duration = Duration::from_millis(200);
/// The same when several do. Their machines have started together, and the rest may be a little slower.
const LONG_DOUBT_GRACE: Duration = Duration::from_secs(3);

/// Why a group holds recovery up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// Fewer than three of its voters have reported.
    Unreachable,
    /// Three have, but some of those restarted unseen, so more are needed.
    Doubtful,
    /// Too few have, once those are left out that are known to be old.
    Old,
    /// Enough have, but none of them has all that the claimant has applied, or knows to be durable.
    BelowApplied,
}

/// One group's reports. Newcomers are not counted: they have no vote (R8).
#[derive(Default)]
pub(crate) struct Tally {
    whole: usize,
    restarted: usize,
    doubtful: usize,
    old: usize,
    /// The voters that have not reported, though their disks may still exist.
    silent: usize,
}

impl FromIterator<Trust> for Tally {
    fn from_iter<T: IntoIterator<Item = Trust>>(replies: T) -> Self {
        let mut tally = Self::default();
        for trust in replies {
            match trust {
                Trust::Whole => tally.whole += 1,
                Trust::Restarted => tally.restarted += 1,
                Trust::Doubtful => tally.doubtful += 1,
                Trust::Old => tally.old += 1,
            }
        }
        tally
    }
}

impl Tally {
    pub fn of(members: &Members, reports: &Reports, roster: &Roster) -> Self {
        let voters = members.map(|member| member.voter.node);
        Self::by(&voters, roster, |node| Some(trust(node, reports.get(&node)?, roster)))
    }

    /// `trust` gives nothing for a node that has not replied.
    pub fn by(
        voters: &[NodeId; COPIES],
        roster: &Roster,
        trust: impl Fn(NodeId) -> Option<Trust>,
    ) -> Self {
        let replies = voters.map(|node| (node, trust(node)));
        let silent = replies.iter().filter(|&&(node, it)| it.is_none() && !roster.is_lost(node));
        Self { silent: silent.count(), ..replies.iter().filter_map(|&(_, it)| it).collect() }
    }

    pub fn votes(&self) -> usize {
        self.whole + self.restarted + self.doubtful
    }

    fn needed(&self) -> usize {
        // One of the restarted disks may have been written off while it was stopped, beside any that is old.
        let least = replies_needed(self.doubtful + self.restarted.min(1));
        if self.may_hide_a_commit() { least.max(self.votes() + self.silent) } else { least }
    }

    /// Whether a commit may be on a silent node alone, as three doubtful disks have lost it. A disk that
    /// is known to be lost is not waited for: no wait would bring such a commit back.
    fn may_hide_a_commit(&self) -> bool {
        self.doubtful > OLD_DISKS && self.silent > 0
    }

    pub fn shortfall(&self) -> Option<Shortfall> {
        if self.votes() >= self.needed() {
            None
        } else if self.votes() + self.old < READ_QUORUM {
            Some(Shortfall::Unreachable)
        } else {
            Some(if self.votes() < READ_QUORUM { Shortfall::Old } else { Shortfall::Doubtful })
        }
    }

    /// How long to wait for the rest of the group, although these replies are enough.
    pub fn grace(&self) -> Duration {
        match self.doubtful {
            _ if self.votes() + self.old == COPIES => Duration::ZERO,
            0 => Duration::ZERO,
            1 => DOUBT_GRACE,
            _ => LONG_DOUBT_GRACE,
        }
    }
}

pub(super) fn trust(node: NodeId, report: &Report, roster: &Roster) -> Trust {
    roster.trust(node, report.boot.number, report.continuity)
}

/// What would end the wait of the groups that have three replies and need more.
pub(crate) fn doubt(layout: &Layout, reports: &Reports, roster: &Roster) -> Option<Doubt> {
    doubt_by(layout, &voters(layout), roster, |node| Some(trust(node, reports.get(&node)?, roster)))
}

/// `trust` is as for [`Tally::by`].
pub(crate) fn doubt_by<'a>(
    layout: &Layout,
    groups: impl IntoIterator<Item = &'a [NodeId; COPIES]>,
    roster: &Roster,
    trust: impl Fn(NodeId) -> Option<Trust>,
) -> Option<Doubt> {
    let (mut worst, mut doubtful, mut old) = (None, BTreeSet::new(), BTreeSet::new());
    let mut emptied = BTreeSet::new();
    for group in groups {
        let tally = Tally::by(group, roster, &trust);
        if !matches!(tally.shortfall(), Some(Shortfall::Doubtful | Shortfall::Old)) {
            continue;
        }
        let needed = tally.needed();
        worst = worst.max(Some((needed - tally.votes(), needed)));
        for &node in group {
            let name = || layout.nodes[&node].name.clone();
            let Some(trust) = trust(node) else {
                if roster.get(node).is_some_and(|contact| contact.superseded && !contact.condemned)
                {
                    emptied.insert(name());
                }
                continue;
            };
            match trust {
                Trust::Restarted if tally.votes() <= READ_QUORUM => _ = doubtful.insert(name()),
                Trust::Whole | Trust::Restarted => {}
                Trust::Doubtful => _ = doubtful.insert(name()),
                Trust::Old if tally.votes() < READ_QUORUM => _ = old.insert(name()),
                // A word for the doubtful ones is enough, and may be true.
                Trust::Old => {}
            }
        }
    }
    let (doubtful, old) = (Vec::from_iter(doubtful), Vec::from_iter(old));
    worst.map(|(lacking, needed)| Doubt {
        replies: needed - lacking,
        needed,
        doubtful,
        old,
        emptied: Vec::from_iter(emptied),
    })
}
