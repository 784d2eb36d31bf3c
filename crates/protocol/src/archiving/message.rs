//! What the leader asks of the storage nodes that archive, what they answer, and the manifest that
//! records each round in the archive.

use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, GroupId, Lsn};
use serde::{Deserialize, Serialize};

use super::Successor;
use crate::{DurablePoint, History};

/// An order is repeated until it is answered. A node carries out each call once, and gives up the
/// calls of earlier rounds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchiveOrder {
    pub round: u64,
    pub call: u64,
    pub task: ArchiveTask,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArchiveTask {
    /// Find where the archive ends, and change nothing. This comes before the cut (R22).
    FindEnd,
    /// Begin a term in the archive, and find where that ends. If it holds a log that the history
    /// contradicts, begin a new timeline (R13, R18).
    Resume,
    /// Put these slices in the archive. A node that packs a group twice running also sees to its
    /// maintenance. `durable` is a durable point, and each stretch ends with its group's last slice there (R18).
    Pack {
        timeline: u32,
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        term: Option<u64>,
        durable: DurablePoint,
        stretches: Vec<Stretch>,
        /// Some group cannot be restored, so upkeep must look at idle ones too.
        has_gap: bool,
    },
    /// Put the manifest in the archive, and see to collection.
    Publish {
        timeline: u32,
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        term: Option<u64>,
        manifest: Manifest,
        /// The time of the last manifest, if nothing has been archived for long since then (R20).
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        paused_since: Option<i64>,
    },
}

/// A group's slices in `after < lsn <= upto`. Both ends are slices of the group, or zero, so
/// stretches link up as slices do. An idle group's is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stretch {
    pub group: GroupId,
    pub after: Lsn,
    pub upto: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ArchiveOutcome {
    /// The newest manifest without its parts, and its timeline, if the volume has any.
    End(Option<(u32, Manifest)>),
    Resumed {
        timeline: u32,
        /// The nonce of the leader's term, which later orders repeat. Only release 0.2.0 began none.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        term: Option<u64>,
        /// The newest manifest, without its parts.
        newest: Option<Manifest>,
    },
    /// A stretch that is not empty, and is in neither list, has to be asked of another copy.
    Packed {
        parts: Vec<Part>,
        /// Some of these groups' records have been folded away, which leaves a gap.
        folded: Vec<GroupId>,
    },
    Published {
        survey: Option<Survey>,
        /// The standby regions that have claimed the volume (R27).
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        successors: Vec<Successor>,
        /// A standby region reads the archive, so rounds are to be more frequent.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        is_followed: bool,
    },
    Failed(String),
    /// The node does not find the order's term to be the timeline's last, so the leader must resume
    /// again. An order without a term is never answered so.
    Displaced(String),
    /// As [`Self::End`], for a volume that some standby region has claimed (R27).
    ClaimedEnd {
        newest: Option<(u32, Manifest)>,
        successors: Vec<Successor>,
    },
    /// The node has found these claims while it packs a long round (R27). The call goes on, and this is safe to lose.
    ClaimsSoFar(Vec<Successor>),
}

/// Names a manifest. Later ones compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManifestId {
    /// A durable point.
    pub lsn: Lsn,
    /// The epoch of the leader, and its round.
    pub epoch: Epoch,
    pub round: u64,
}

/// The record of one round. It is written only after all the parts that it names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub id: ManifestId,
    /// The manifest at whose tails the parts begin.
    pub previous: Option<ManifestId>,
    /// The leader's history, by which a later one can tell whether it goes on from this log (R13).
    pub history: History,
    /// Every commit that had been acknowledged by this time is at or before `id.lsn`. It is in
    /// microseconds since 1970, by the leader's clock.
    pub time: i64,
    /// Each group's last slice at `id.lsn`. This is what tells an idle group from a lost part (R19).
    pub tails: Vec<Lsn>,
    pub parts: Vec<Part>,
    /// The groups that have a gap in place of a part, since their records had been folded away.
    pub skipped: Vec<GroupId>,
}

impl Manifest {
    pub fn tail_of(&self, group: GroupId) -> Lsn {
        self.tails.get(group.index()).copied().unwrap_or_default()
    }

    /// Says whether its LSN means the same batch under `history`. After old copies have been put back, an
    /// LSN can be used twice, and only the cuts before it tell which is meant. A manifest whose cuts have
    /// all been forgotten cannot be compared, and passes.
    pub fn is_in_log_of(&self, history: &History) -> bool {
        let is_same_log = history.has_outrun(self.history.length())
            || history.agrees_until(&self.history, self.id.lsn.epoch());
        is_same_log && !history.is_annulled(self.id.lsn)
    }

    pub fn to_tails(&self) -> Tails {
        Tails { lsn: self.id.lsn, groups: self.tails.clone() }
    }
}

/// Says where in a pack one stretch's records are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    pub stretch: Stretch,
    /// These two name the pack, together with the manifest's LSN.
    pub nonce: u64,
    pub pack: u32,
    pub offset: u64,
    pub length: u64,
}

/// What a node found when it last listed the whole archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Survey {
    /// The LSN of the newest manifest.
    pub upto: Lsn,
    /// The groups that cannot be restored as of `upto`, because they wait for a base.
    pub groups_without_base: u32,
    /// The number of restorable windows. Between each two there is a gap.
    pub windows: u32,
    /// When the newest window begins, in microseconds since 1970.
    pub window_start: Option<i64>,
    pub stored_bytes: u64,
    /// The named snapshots that lack an object, or need one that is noted as damaged.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub broken_snapshots: u32,
}
