//! A leader counts a voter that has restarted without proof only once it knows that it is not deposed (R9).
//!
//! A deposed leader is refused by the nodes that its successor fenced, unless some have been put back, and
//! have read the epoch from an old copy of the metadata. Such a disk passes the leader's check, as it has
//! all that this leader knows of.
//!
//! So the voters must echo a round that began after that boot was heard. A successor has fenced three of
//! every group, so four of any group that are not in doubt rule one out. One that has opened the volume
//! is known to four of some group, so the votes that a recovery would need of every group do too.
//! Neither argument needs a clock, or anything of the metadata store.

use std::collections::BTreeMap;

use super::doubt::Trust;
use super::generation::{Voters, voters};
use super::votes::Tally;
use crate::fleet::roster::Roster;
use crate::layout::{COPIES, WRITE_QUORUM};
use crate::{Layout, NodeId};

#[derive(Clone, Debug, Default)]
pub struct Restarts {
    doubted: BTreeMap<NodeId, Trust>,
    /// The latest round when the last of those boots was first heard.
    round: u64,
}

impl Restarts {
    /// Takes a new boot, with what its machine says of the disk since the last boot that we knew.
    pub fn handle_boot(&mut self, node: NodeId, trust: Trust, latest_round: u64) {
        let doubted = self.doubted.entry(node).or_insert(trust);
        // A machine that remembers a doubted boot clears no doubt of that one.
        if trust != Trust::Restarted {
            *doubted = trust;
        }
        self.round = latest_round;
    }

    /// Ends the doubt of the disks that are vouched for, and of all if the echoes suffice. A rival may
    /// have begun from the `former` voters of a change that is not yet witnessed, so theirs must too.
    pub fn advance(&mut self, layout: &Layout, former: &Voters, roster: &Roster) {
        self.doubted.retain(|&node, _| {
            roster.get(node).is_some_and(|it| it.vouched_boot != Some(it.mark.boot))
        });
        if !self.is_in_doubt() {
            return;
        }
        let trust = |node| self.trust(node, roster);
        let has_four = |group: &[NodeId; COPIES]| {
            group.iter().filter(|&&node| trust(node) == Some(Trust::Whole)).count() >= WRITE_QUORUM
        };
        let has_votes = |group: &_| Tally::by(group, roster, trust).shortfall().is_none();
        let suffice = |groups: &Voters| groups.iter().any(has_four) || groups.iter().all(has_votes);
        if suffice(&voters(layout)) && suffice(former) {
            self.doubted.clear();
        }
    }

    /// What the node's echo counts for, if it has given one since the last doubted boot was heard.
    pub fn trust(&self, node: NodeId, roster: &Roster) -> Option<Trust> {
        roster.get(node).filter(|it| it.round > self.round && !it.condemned)?;
        Some(self.doubted.get(&node).copied().unwrap_or(Trust::Whole))
    }

    /// If so, the node counts for no commit, confirmation or change of voters.
    pub fn doubts(&self, node: NodeId) -> bool {
        self.doubted.contains_key(&node)
    }

    pub fn is_in_doubt(&self) -> bool {
        !self.doubted.is_empty()
    }
}
