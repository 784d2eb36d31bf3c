//! What the metadata store holds.
//!
//! Epoch, history, membership and marks are one value under one key. So a claim reads them all in
//! the step that takes the epoch, and a write that is conditional on the value's version is
//! conditional on the epoch too.

use std::collections::BTreeMap;

use ledgerline_log::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::archiving::veto::ArchiveEnd;
use crate::codec::decode_only_if_sound;
use crate::recovery::cut::Tear;
use crate::recovery::rebuild::Evidence;
use crate::trust::generation::{Voters, changes_voters};
use crate::trust::name::{Applicant, MachineId};
use crate::trust::rollback::{LostCommits, OldMetadata};
use crate::{BootNumber, DurablePoint, Generation, History, JournalPosition, Layout, NodeId};

pub const VOLUME_KEY: &str = "volume";
/// The key of the cluster's id, a `u64`, drawn by the first storage node. A disk that bears another
/// is refused.
pub const CLUSTER_KEY: &str = "cluster";
/// The key of the wire version that every node reads, a `u16`. It is absent until an upgrade raises it.
pub const WIRE_VERSION_KEY: &str = "wire-version";
/// The serial numbers of the certificates that any node has seen revoked, as a list of hexadecimal strings.
pub const REVOKED_KEY: &str = "revoked";
/// The key of the timeline that the volume has in an archive is this and the archive's fingerprint, in 16
/// hex digits. The value is a `u32`, which only rises. It is written before any log goes to that timeline.
pub const TIMELINE_PREFIX: &str = "timeline/";
/// The key of how far an archive in a folder has come is this and the same digits. The value is an
/// [`ArchiveProgress`](crate::archiving::ArchiveProgress).
pub const ARCHIVE_PROGRESS_PREFIX: &str = "archive-progress/";
/// The key of the time since which commits have waited for the archive, an `i64` of microseconds since 1970.
/// It is there only while the archive is behind, and serves only to report the lag.
pub const ARCHIVE_BEHIND_KEY: &str = "archive-behind";
/// A storage node's key is this and its name. The value is a [`Registration`].
pub const STORAGE_PREFIX: &str = "storage/";
/// A database node's key is this and its name. The value is a [`DatabaseNode`].
pub const DATABASE_PREFIX: &str = "database/";

/// The volume's epoch, history, layout and marks. It is changed only by a claim, or by the epoch's
/// leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct VolumeState {
    pub epoch: Epoch,
    #[serde(rename = "holder")]
    pub leader: Claimant,
    pub history: History,
    pub layout: Layout,
    pub marks: BTreeMap<NodeId, Mark>,
    /// The durable point when the marks were recorded. No cut is made below it, whatever the disks say.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub durable: DurablePoint,
    /// A copy of the value under [`CLUSTER_KEY`], so that whoever has the volume's value can put that
    /// one back. A volume that was made without it gains it with the next claim.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub cluster: Option<u64>,
    /// From a claim until the next cut: the layout's last version in the epoch of the last cut.
    /// Recoveries count the layout's own version up, which must not hide an old copy (R13).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub inherited_layout: Option<u64>,
    /// Set by a rebuild, and cleared with the first cut after it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub rebuilt_from: Option<Evidence>,
    /// Rises with each change of voters, and whenever groups are added (R13).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub generation: Generation,
    /// The voters from before that change, until they have witnessed it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub former_voters: Voters,
    /// Only release 0.1.0 set this, so it marks metadata after which voters may have changed without
    /// witnesses (R13). Recovery then holds a roll call, and its cut clears the field.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub store_mark: Option<u64>,
    /// Earlier builds set this while commits were stalled. It is ignored, as it may be from an old copy.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub sealed: bool,
}

decode_only_if_sound!(VolumeState);

impl VolumeState {
    /// Says what would fall, if this value took the place of `before` in the metadata store.
    pub fn check_follows(&self, before: &Self) -> Result<(), &'static str> {
        let is_new_generation = self.generation != before.generation;
        let is_new_holder = self.leader != before.leader;
        let faults = [
            (self.epoch < before.epoch, "the epoch falls"),
            (is_new_holder && self.epoch == before.epoch, "the epoch gets a second holder"),
            (!self.history.extends(&before.history), "a cut is taken back"),
            (self.layout.version < before.layout.version, "the layout's version falls"),
            (self.generation.misses(before.generation), "the generation falls"),
            (
                changes_voters(&before.layout, &self.layout) && !is_new_generation,
                "the voters change within a generation",
            ),
        ];
        faults.into_iter().find(|(is_found, _)| *is_found).map_or(Ok(()), |(_, fault)| Err(fault))
    }

    /// Whether the next epoch can be claimed, and its cut recorded.
    fn is_sound(&self) -> bool {
        self.epoch < Lsn::MAX.epoch()
            && self.durable.lsn.epoch() <= self.epoch
            && self.history.cuts().last().is_none_or(|cut| cut.epoch <= self.epoch)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claimant {
    pub name: String,
    /// Where replicas subscribe.
    pub address: String,
    /// A random number that is drawn for each claim, so that a claimant can learn whether a write
    /// of unknown outcome won.
    pub nonce: u64,
}

/// A node's highest acknowledged journal position (R9).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mark {
    pub position: JournalPosition,
    /// The boot that acknowledged it.
    pub boot: BootNumber,
    /// Whether that boot is known to have lost nothing that still matters.
    pub checked: bool,
    /// The boot that wrote the frame at `position`: `boot`, or an earlier one.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub author: BootNumber,
    /// The first boot that was counted on for that frame, if its author was not.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub found_by: BootNumber,
    /// If `boot` is not checked, the last one that was.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub last_checked: Option<BootNumber>,
}

impl Mark {
    pub fn latest_checked(self) -> Option<BootNumber> {
        if self.checked { Some(self.boot) } else { self.last_checked }
    }

    /// Whether a disk whose journal ends at `position`, in a frame that `author` wrote, has the marked
    /// frame. Two copies of one disk count their frames alike, so the position alone cannot say.
    ///
    /// A boot writes only once a leader has admitted it. So each boot since the frame was first counted on
    /// has been held against it or a later one, and any other author may have written on another copy.
    pub fn is_reached(self, author: BootNumber, position: JournalPosition) -> bool {
        let is_same_life = author == self.author || author >= self.author.max(self.found_by);
        self.position == JournalPosition::ZERO || is_same_life && position >= self.position
    }
}

/// A storage node's entry in the metadata store. It is written by a storage node at each start,
/// before it listens, and by operators' commands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registration {
    /// The disk that the node last started on.
    pub id: NodeId,
    pub zone: String,
    pub address: String,
    /// Where the node serves metrics, if it does.
    pub http_address: Option<String>,
    /// The number of the node's latest start. It rises with each start under this name, whatever
    /// the disk. See [`boots_before`].
    pub boot: BootNumber,
    /// Disks found older than their mark, or damaged below it. The verdict is for good (R9).
    pub condemned: Vec<NodeId>,
    /// An operator wants the node emptied. Kept across starts.
    pub draining: bool,
    /// An operator vouches that this boot's disk lost nothing.
    pub vouched_boot: Option<BootNumber>,
    /// Ignored. Stored values may have it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub vouched_store: Option<u64>,
    /// The node's report of lost commits. It is kept across starts, whatever the disk, until it is
    /// acknowledged (R13).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub lost_commits: Option<LostCommits>,
    /// Why the node last refused to start. Cleared when it does start.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub old_metadata: Option<OldMetadata>,
    /// An operator lets the volume open on this durable point, though it lacks slices (R17). Kept
    /// across starts and for good, since the tables may be torn from then on.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub accepted_tear: Option<Lsn>,
    /// The digest of what the disks had of it then. The word is for no other tear at that point.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub accepted_digest: u64,
    /// The only machine on which a node may start under this name, unless it is the default (R16).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub machine: MachineId,
    /// The last node that was kept waiting on another machine. Cleared when any node starts.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub applicant: Option<Applicant>,
    /// A fingerprint of the URL and the key of the archive that the node can write to, if any.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub archive: Option<u64>,
    /// An operator lets the volume open without all that its archive has up to this end (R22). Kept
    /// across starts.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub overruled_archive: Option<ArchiveEnd>,
    /// The disk's room for segments, if the node last started before there was a volume. It decides the
    /// size of the groups.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub room_bytes: u64,
}

impl Registration {
    /// The latest that any of the entries has.
    pub fn accepted_tear<'a>(entries: impl IntoIterator<Item = &'a Self>) -> Option<Tear> {
        let tear = |it: &Self| Some(Tear { at: it.accepted_tear?, digest: it.accepted_digest });
        entries.into_iter().filter_map(tear).max()
    }

    pub fn unacknowledged_loss(&self) -> Option<LostCommits> {
        self.lost_commits.filter(|lost| !lost.acknowledged)
    }

    /// Turns the node's word against a cut into a report of a loss, once the volume has committed after
    /// that cut. The node does so itself, unless it has stopped. How far its log went is then unknown.
    pub fn settle_objection(&mut self, volume: &VolumeState) {
        let Some(OldMetadata { stored, seen }) = self.old_metadata else { return };
        let place = stored.cuts.saturating_add(1);
        let Some(&cut) = volume.history.since(stored.cuts).first() else { return };
        // A refusal of old metadata names the layout that the disk has seen, and an objection does not.
        let is_objected_to = seen.layout_version == 0
            && !volume.history.has_outrun(place)
            && place <= seen.cuts
            && cut.epoch <= stored.epoch
            && cut.epoch < seen.epoch;
        let has_served = cut.epoch <= volume.durable.lsn.epoch();
        if is_objected_to && has_served && self.lost_commits.is_none() {
            let lost = LostCommits { disk: self.id, durable: Lsn::ZERO, cut, acknowledged: false };
            (self.lost_commits, self.old_metadata) = (Some(lost), None);
        }
    }

    /// A loss that may yet prove to be old metadata. Its disk is kept until that is settled.
    pub fn disputed_loss(&self) -> Option<LostCommits> {
        // The report of a disk that has been given up may stand beside its successor's refusal to start.
        self.lost_commits.filter(|lost| lost.disk == self.id && self.old_metadata.is_some())
    }
}

/// Where a name's boots start counting if it has no registration. A name that was removed may come
/// back while the leader still remembers its last boot, and would take lower ones for late messages.
pub fn boots_before(layout: &Layout) -> BootNumber {
    BootNumber(layout.version << 32)
}

/// A database node's entry in the metadata store. It is written by a database node at each start,
/// so that tools can find it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DatabaseNode {
    pub zone: String,
    /// The address for other nodes, and for status and admin calls.
    pub address: String,
    /// The address for PostgreSQL clients.
    pub sql_address: String,
    pub http_address: Option<String>,
}
