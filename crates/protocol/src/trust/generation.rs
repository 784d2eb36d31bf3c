//! Storage nodes remember each change of voters, so that old or cloned metadata is refused (R13).
//!
//! A change is recorded with a new [`Generation`] and the voters from before it. Nothing may rest on
//! the new ones alone until those have witnessed it: four of some group, and three of every group.
//!
//! Whoever goes on from the older voters must fence three of every group, so the four stop it. Whoever
//! has already done so, or has made another change, is known to four of some group, so the three stop
//! this change. Neither argument needs a clock, or anything of the metadata store.
//!
//! A writer needs only the four, if all have stored its change. Its own recovery has ruled out earlier rivals,
//! and a later one has fenced three of every group, and so one of those four.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::doubt::OLD_DISKS;
use crate::layout::{COPIES, READ_QUORUM, WRITE_QUORUM};
use crate::{BootNumber, Layout, NodeId, View};

/// Names one arrangement of voters. The default is that of a volume whose voters have never changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    pub number: u64,
    /// The claim that made the change, as in a [`View`]. Two copies of the metadata count alike.
    pub claim: u32,
}

impl Generation {
    /// Whether metadata of this generation has missed a change that `seen` stands for.
    pub fn misses(self, seen: Self) -> bool {
        self != seen && self.number <= seen.number
    }

    /// Whether a node that has stored this generation refuses a leader with that view. The messages of the
    /// leader that made the change may overtake each other, and its older ones are not refused.
    pub fn refuses(self, leader: View) -> bool {
        leader.generation.misses(self) && leader.claim != self.claim
    }
}

/// The nodes that vote in each group. Groups on the same six nodes are listed once.
pub type Voters = BTreeSet<[NodeId; COPIES]>;

pub fn voters(layout: &Layout) -> Voters {
    let mut groups =
        Vec::from_iter(layout.groups.iter().map(|it| it.map(|member| member.voter.node)));
    groups.iter_mut().for_each(|nodes| nodes.sort_unstable());
    Voters::from_iter(groups)
}

/// Whether a voter has been replaced, or a group has been added. A recovery on the layout from
/// `before` would not fence the nodes that a commit may then be on.
pub fn changes_voters(before: &Layout, after: &Layout) -> bool {
    let placed =
        |layout: &Layout| Vec::from_iter(layout.groups.iter().flatten().map(|member| member.voter));
    placed(before) != placed(after)
}

/// What a former voter counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Testimony {
    /// It has stored the generation, and its disk has lost nothing.
    Proven,
    /// It has stored the generation, but its disk may be an old copy that has forgotten a rival (R9).
    Doubtful,
    /// Its disk is not coming back, so it will never answer older metadata. It cannot tell of a rival.
    Gone,
    Silent,
}

fn count(
    group: &[NodeId; COPIES],
    testimony: impl Fn(NodeId) -> Testimony,
    kind: Testimony,
) -> usize {
    group.iter().filter(|&&node| testimony(node) == kind).count()
}

/// Whether the group has its three witnesses.
pub fn would_know_a_rival(
    group: &[NodeId; COPIES],
    testimony: impl Fn(NodeId) -> Testimony,
) -> bool {
    let proven = count(group, &testimony, Testimony::Proven);
    proven >= READ_QUORUM
        || proven + count(group, &testimony, Testimony::Doubtful) >= READ_QUORUM + OLD_DISKS
        || count(group, &testimony, Testimony::Silent) == 0
}

/// Whether one group's witnesses are enough for a leader that has opened the volume.
pub fn suffice_for_writer(former: &Voters, testimony: impl Fn(NodeId) -> Testimony) -> bool {
    former.iter().any(|group| count(group, &testimony, Testimony::Proven) >= WRITE_QUORUM)
}

/// The former voters that any leader's change waits for, or `None` if it is witnessed.
pub fn missing_witnesses(
    former: &Voters,
    testimony: impl Fn(NodeId) -> Testimony,
) -> Option<BTreeSet<NodeId>> {
    let stops_older_metadata =
        |group| COPIES - count(group, &testimony, Testimony::Silent) >= WRITE_QUORUM;
    let has_four = former.iter().any(stops_older_metadata);
    let short = former.iter().filter(|&group| !has_four || !would_know_a_rival(group, &testimony));
    let silent = short.flatten().copied().filter(|&node| testimony(node) == Testimony::Silent);
    Some(BTreeSet::from_iter(silent)).filter(|nodes| !nodes.is_empty())
}

/// One leader's count of the witnesses to its recorded generation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witnesses {
    generation: Generation,
    /// The voters from before the change. Empty once they have witnessed it.
    former: Voters,
    /// The nodes that have shown the generation in this epoch, each with the boot that did.
    stored: BTreeMap<NodeId, BootNumber>,
}

impl Witnesses {
    /// `generation` and `former` are as recorded.
    pub fn new(generation: Generation, former: Voters) -> Self {
        Self { generation, former, stored: BTreeMap::new() }
    }

    /// Until then nothing may rest on the new voters alone, and no other change may begin.
    pub fn is_settled(&self) -> bool {
        self.former.is_empty()
    }

    /// The voters from before the change, until they have witnessed it.
    pub fn former(&self) -> &Voters {
        &self.former
    }

    /// The caller has checked that the reply is of this epoch and history, and of a sound boot.
    pub fn handle_reply(&mut self, from: NodeId, boot: BootNumber, stored: Generation) {
        if !self.is_settled() && stored == self.generation {
            self.stored.insert(from, boot);
        }
    }

    /// The node's boot that has shown the generation, if any has.
    pub fn stored_by(&self, node: NodeId) -> Option<BootNumber> {
        self.stored.get(&node).copied()
    }

    /// `judge` is given each former voter, and its boot that has shown the generation, if any has.
    pub fn missing(
        &self,
        is_writer: bool,
        judge: impl Fn(NodeId, Option<BootNumber>) -> Testimony,
    ) -> Option<BTreeSet<NodeId>> {
        let testimony = |node| judge(node, self.stored_by(node));
        missing_witnesses(&self.former, testimony)
            .filter(|_| !(is_writer && suffice_for_writer(&self.former, testimony)))
    }

    /// The caller has found no witness [missing](Self::missing).
    pub fn settle(&mut self) {
        *self = Self::new(self.generation, Voters::new());
    }

    /// The generation and former voters that `claim` is to record with `next`, in place of `recorded`.
    pub fn propose(&self, claim: u32, recorded: &Layout, next: &Layout) -> (Generation, Voters) {
        if !changes_voters(recorded, next) {
            return (self.generation, self.former.clone());
        }
        assert!(self.is_settled(), "the last change of voters has its witnesses");
        (Generation { number: self.generation.number + 1, claim }, voters(recorded))
    }
}
