//! Holding the disks against the accounts from which the metadata was rebuilt.
//!
//! An account may be a file of any age, and a rebuild's high numbers hide that from R13. So until the
//! first cut is recorded, a disk starts only if its account is true, and recovery goes on only when
//! the disks that have started cannot all lack a commit.

use std::collections::BTreeMap;

use ledgerline_log::Epoch;
use serde::{Deserialize, Serialize};

use super::most_seats;
use crate::layout::WRITE_QUORUM;
use crate::message::AssignmentId;
use crate::trust::doubt::OLD_DISKS;
use crate::{JournalPosition, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    /// That of the rebuilt state. Every claim on it has a later one.
    pub epoch: Epoch,
    pub accounts: BTreeMap<NodeId, Account>,
    /// The zone of each node that was declared lost, by name.
    pub lost: BTreeMap<String, String>,
}

/// How far a disk had come when it was inspected.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub name: String,
    pub zone: String,
    /// That of its assignment, if it had one.
    pub layout_version: Option<u64>,
    pub position: JournalPosition,
}

impl Evidence {
    /// Whether the disk has changed since its account, other than under the rebuilt metadata.
    pub fn misdescribes(
        &self,
        disk: NodeId,
        assignment: Option<AssignmentId>,
        position: JournalPosition,
    ) -> bool {
        let is_admitted = assignment.is_some_and(|id| id.epoch > self.epoch);
        let now = (assignment.map(|id| id.layout_version), position);
        let differs = |it: &Account| (it.layout_version, it.position) != now;
        !is_admitted && self.accounts.get(&disk).is_some_and(differs)
    }

    /// The nodes that have not reported, unless recovery can do without them all. `doubtful` of those
    /// that have reported have nobody's word for their disks.
    pub fn awaited(&self, has_reported: impl Fn(NodeId) -> bool, doubtful: usize) -> Vec<&str> {
        let silent = self.accounts.iter().filter(|(id, _)| !has_reported(**id));
        let silent = silent.map(|(_, account)| (&*account.name, &*account.zone));
        let lost = self.lost.iter().map(|(name, zone)| (&**name, &**zone));
        // No mark vouches for those that have reported, so some of them may be old disks (R9).
        if most_seats(silent.clone().chain(lost)) + doubtful.clamp(1, OLD_DISKS) >= WRITE_QUORUM {
            silent.map(|(name, _)| name).collect()
        } else {
            Vec::new()
        }
    }
}
