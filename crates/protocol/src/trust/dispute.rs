//! Telling a cut that was abandoned from one on which the volume has gone on without commits (R13).
//!
//! A deposed claimant's cut may be on its way when the store is put back to a copy that still names that
//! claimant. The copy's history then forks from the volume's, just as after a loss, and the store cannot
//! show which it is. The voters can: a cut serves only once four of some group have stored it.

use std::collections::{BTreeMap, BTreeSet};

use super::rollback::{OldMetadata, Revision};
use crate::layout::{Members, READ_QUORUM, WRITE_QUORUM};
use crate::metadata::{Registration, VolumeState};
use crate::{History, NodeId};

/// A node has a cut of a later epoch in the place of the store's last one, after which the store records
/// no commit. Any other fork is a loss.
#[derive(Clone, Copy, Debug)]
pub struct Dispute<'a> {
    own: &'a History,
    volume: &'a VolumeState,
}

/// What has become of the store's last cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// The volume has opened on it, so the node's later commits are lost.
    Served,
    /// It can get four voters in no group, and the other history has them. The store is an old copy.
    Abandoned,
    /// Too few voters have been heard. The loss is reported, but no disk is erased for it.
    Unknown,
}

/// The disks that have answered, by whether they have the store's last cut, or another in its place.
#[derive(Clone, Debug, Default)]
pub struct Sides {
    pub with: BTreeSet<NodeId>,
    pub against: BTreeSet<NodeId>,
}

impl<'a> Dispute<'a> {
    pub fn find(own: &'a History, volume: &'a VolumeState) -> Option<Self> {
        let cut = volume.history.last_cut_superseded_by(own)?;
        (volume.durable.lsn.epoch() < cut.epoch).then_some(Self { own, volume })
    }

    /// Describes the store as it was before the cut landed. In a registration this is the node's word
    /// against the cut, which counts while the node does not listen.
    pub fn objection(self) -> OldMetadata {
        let stored = Revision::of(self.volume);
        let epoch = self.own.cuts().last().expect("it has the later cut").epoch;
        OldMetadata {
            stored: Revision { cuts: stored.cuts - 1, ..stored },
            seen: Revision { epoch, cuts: self.own.length(), ..Revision::default() },
        }
    }

    pub fn rule(self, sides: &Sides, registrations: &BTreeMap<String, Registration>) -> Ruling {
        let place = self.volume.history.length();
        let objects = |old: OldMetadata| old.stored.cuts < place && place <= old.seen.cuts;
        let objectors = registrations.values().filter(|it| it.old_metadata.is_some_and(objects));
        let against = objectors.map(|it| it.id).chain(sides.against.iter().copied()).collect();
        let votes = |members: &Members, side: &BTreeSet<NodeId>| {
            members.iter().filter(|member| side.contains(&member.voter.node)).count()
        };
        let groups = || self.volume.layout.groups.iter();
        if groups().any(|it| votes(it, &sides.with) >= WRITE_QUORUM) {
            Ruling::Served
        } else if groups().any(|it| votes(it, &against) >= WRITE_QUORUM)
            && groups().all(|it| votes(it, &against) >= READ_QUORUM)
        {
            Ruling::Abandoned
        } else {
            Ruling::Unknown
        }
    }
}
