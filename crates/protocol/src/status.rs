//! What a database node says of itself and of the fleet, for operators.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use ledgerline_log::{Epoch, GroupId, Lsn};
use serde::{Deserialize, Serialize};

use crate::archiving::Survey;
use crate::archiving::veto::ArchiveEnd;
use crate::layout::Segment;
use crate::message::Health;
use crate::recovery::cut::Tear;
use crate::sickness::{Sickness, Vitals};
use crate::trust::rollback::OldMetadata;
use crate::{BootNumber, Layout, NodeId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Follows the writer, or is looking for one.
    #[default]
    Replica,
    /// Has claimed the epoch.
    Recovering,
    Writer,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    /// The highest epoch that the node knows of.
    pub epoch: Epoch,
    /// Whether the node is a writer that holds its lease and whose commits are not stalled, or a
    /// replica that is fresh and reaches storage.
    pub serving: bool,
    /// On a replica: how long ago the writer was where the replica is now.
    pub lag: Option<Duration>,
    /// The replicas that follow this node, if it is the writer.
    pub replicas: Vec<ReplicaStatus>,
    /// The state of the storage fleet, if this node is the epoch's leader.
    pub fleet: Option<FleetStatus>,
    /// What keeps this replica from taking over, if it would but cannot.
    pub blockage: Option<Blockage>,
    /// While this is set, the node neither writes to the metadata store nor claims an epoch (R13).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub old_metadata: Option<OldMetadata>,
    #[serde(default)]
    pub metadata_unreachable: bool,
    /// The metadata store answers reads, but has for some seconds failed this node's writes so.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub metadata_write_error: Option<String>,
    /// The metadata store answers, but has been emptied since this node first read it.
    #[serde(default)]
    pub metadata_lost: bool,
    /// No copy of the first group answers, so a page that is not in the cache cannot be read.
    #[serde(default)]
    pub storage_unreachable: bool,
    #[serde(default)]
    pub last_resort: bool,
    /// The oldest snapshot of any database node, if this node is the writer.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub oldest_snapshot: Option<OldestSnapshot>,
    /// What the node has measured of its own machine.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub vitals: Option<Vitals>,
    /// Set while another database node's machine is clearly better.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub sickness: Option<Sickness>,
}

impl NodeStatus {
    /// Whether the metadata store is an old copy, or has been emptied.
    pub fn has_unsound_store(&self) -> bool {
        self.old_metadata.is_some() || self.metadata_lost
    }

    /// Whether this node can record nothing in the metadata store. One slow write, or an election in
    /// the store, does not count.
    pub fn cannot_record(&self) -> bool {
        self.metadata_unreachable || self.metadata_write_error.is_some() || self.has_unsound_store()
    }
}

/// The oldest open snapshot, which is the first to be ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldestSnapshot {
    /// The database node that has it.
    pub node: String,
    pub age: Duration,
    /// The log that has followed it, for one copy.
    pub log_bytes: u64,
    /// What it counts against the limit: the disk that old versions take, for one copy.
    #[serde(default)]
    pub held_bytes: u64,
    /// The snapshot is ended when it holds more than this.
    pub limit_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub name: String,
    /// The age of the oldest durable batch that the replica had not applied when it last probed.
    pub lag: Duration,
    #[serde(default)]
    pub last_resort: bool,
    /// See [`crate::reads::feed::Probe::unfit`].
    #[serde(default)]
    pub unfit: bool,
    /// See [`crate::reads::feed::Probe::is_cold`].
    #[serde(default)]
    pub is_cold: bool,
    /// See [`crate::reads::feed::Probe::is_sick`].
    #[serde(default)]
    pub is_sick: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FleetStatus {
    /// The step that recovery is at, or `None` once the volume is open.
    pub recovery_step: Option<String>,
    pub durable: Lsn,
    pub floor: Lsn,
    pub relays: bool,
    /// Recovery has only just begun, so a node that has not been heard may well be up.
    #[serde(default)]
    pub early: bool,
    /// Each group's reachable voting segments.
    pub copies: Vec<u8>,
    /// The places in `copies` of the groups that hold no page yet, in order.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub empty_groups: Vec<usize>,
    /// The storage nodes, sorted by name. A name appears twice while a lost disk's segments are
    /// being replaced.
    pub storage: Vec<StorageStatus>,
    pub blockage: Option<Blockage>,
    /// How far the volume can grow without the metadata store, beyond this epoch's highest page.
    /// At zero, writes that could grow it are refused until the store answers.
    #[serde(default)]
    pub headroom_bytes: u64,
    /// Some group could commit only by filling a disk that is nearly full, so nothing may grow the
    /// volume.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub short_of_room: bool,
    /// The state of continuous backup, if any storage node has an archive.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub archive: Option<ArchiveStatus>,
}

impl FleetStatus {
    /// Whether every group that is in use has a write quorum, given each group's `copies`.
    pub fn can_commit_with(&self, copies: &[u8]) -> bool {
        copies.iter().enumerate().all(|(group, &copies)| {
            usize::from(copies) >= crate::layout::WRITE_QUORUM
                || self.empty_groups.binary_search(&group).is_ok()
        })
    }

    /// What one copy of the volume keeps for old read points, going by the nodes that are up (R6).
    pub fn held_bytes(&self) -> u64 {
        let up = || {
            self.storage
                .iter()
                .filter(|node| matches!(node.state, StorageState::Up | StorageState::DiskFull))
        };
        let bytes: u128 = up().map(|node| u128::from(node.health.held_bytes)).sum();
        let segments: u32 = up().map(|node| node.segments + node.learners + node.standbys).sum();
        let each = bytes * self.copies.len() as u128 / u128::from(segments.max(1));
        each.try_into().unwrap_or(u64::MAX)
    }

    /// Whether some copy of the volume is on a disk that refuses writes for lack of room.
    pub fn has_full_disk(&self) -> bool {
        self.storage.iter().any(|node| node.segments > 0 && node.is_out_of_room())
    }

    pub fn standbys(&self) -> StandbyCount {
        let ready = |node: &StorageStatus| node.standbys.saturating_sub(node.standbys_behind);
        StandbyCount {
            total: self.storage.iter().map(|node| node.standbys).sum(),
            ready: self.storage.iter().map(ready).sum(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StandbyCount {
    pub total: u32,
    /// Those that have caught up, on nodes that answer.
    pub ready: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// The durable point of the newest manifest.
    pub archived: Lsn,
    /// Commits that were acknowledged within this time may not be in the archive.
    pub lag: Duration,
    /// When the last round that this leader published began, in microseconds since 1970 by its clock.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub published_as_of: Option<i64>,
    /// Some group's log has a gap, so `archived` cannot be restored until it has a new base.
    pub has_open_gap: bool,
    pub survey: Option<Survey>,
    /// Why archiving is held up, if it is.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StorageStatus {
    pub id: NodeId,
    pub name: String,
    pub zone: String,
    pub address: String,
    pub state: StorageState,
    /// Its disk syncs far more slowly than the others do.
    pub slow: bool,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub lateness: Option<Lateness>,
    pub draining: bool,
    /// Voting segments, and how many of those are filling holes.
    pub segments: u32,
    pub segments_behind: u32,
    /// It has been behind ever since it was last away or restarted. Otherwise, segments that are
    /// behind lack only a moment's slices.
    #[serde(default)]
    pub catching_up: bool,
    /// The last boot that was heard, as its registration numbers it.
    #[serde(default)]
    pub boot: Option<BootNumber>,
    /// Segments being built here.
    #[serde(rename = "newcomers")]
    pub learners: u32,
    /// Standbys that are kept here, and how many of those have yet to catch up.
    #[serde(default)]
    pub standbys: u32,
    #[serde(default)]
    pub standbys_behind: u32,
    /// The segments here, of any kind, that have pages.
    #[serde(default)]
    pub filled: u32,
    /// Those of them that vote, and whose seats no standby is ready to take.
    #[serde(default)]
    pub without_standby: u32,
    pub health: Health,
}

/// How far a node's acknowledgments lag behind the others'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness {
    /// The median time from sending it a slice to its acknowledgment, and what the others take.
    pub takes: Duration,
    pub usual: Duration,
    /// The mean round trip of a message that it answers without its disk, once one has been timed.
    pub echo: Option<Duration>,
    /// One of its groups is in use, and has no four voters that are prompt.
    pub delays_commits: bool,
}

impl StorageStatus {
    pub fn delays_commits(&self) -> bool {
        self.lateness.is_some_and(|lateness| lateness.delays_commits)
    }

    /// Whether its disk is why it is slow, and not its link or its CPU. A slice waits for up to two syncs, and
    /// their mean takes a while to rise. A starved process also sees its syncs as slow, but then its echoes are too.
    pub fn is_disk_slow(&self) -> bool {
        let Some(Lateness { takes, usual, echo, .. }) = self.lateness else { return self.slow };
        let sync = Duration::from_micros(self.health.fsync_micros.into());
        let excess = takes.saturating_sub(usual);
        (self.slow || 8 * sync >= excess) && echo.is_none_or(|echo| echo < usual + excess / 5)
    }

    pub fn is_out_of_room(&self) -> bool {
        self.state == StorageState::DiskFull && self.health.short_of_room
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageState {
    Up,
    Away {
        silent_for: Duration,
    },
    /// The disk refuses writes, for whatever reason.
    DiskFull,
    /// The disk was found empty, old or damaged.
    DiskLost,
}

/// Groups that are short of copies, and the nodes whose return would help.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blockage {
    pub reason: Reason,
    pub groups: Vec<GroupId>,
    pub nodes: Vec<String>,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub doubt: Option<Doubt>,
    /// Work that may end the wait is under way, so an operator should do nothing that cannot be undone.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_progressing: bool,
}

/// Why three replies are not enough (R9).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The replies that count, and those needed, in the group that lacks the most.
    pub replies: usize,
    pub needed: usize,
    /// The nodes that answer for the waiting groups, and restarted unseen.
    pub doubtful: Vec<String>,
    /// Those whose disks are below their local marks.
    pub old: Vec<String>,
    /// The nodes that have started on an empty directory, and whose former disks are waited for.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub emptied: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    TooFewReplies,
    DoubtfulDisks,
    /// Too few voters answer to witness a change of voters (R13).
    FormerVotersMissing,
    CutShortOfCopies,
    CommitShortOfCopies,
    GrowthNotRecorded,
    AppliedCommitsMissing,
    WitnessesMissing,
    OldDisks,
    /// No disk is left that could have the missing slices of this durable point (R17).
    Torn(Tear),
    /// The archive has commits, up to this end, that the disks which answer lack (R22).
    ArchiveAhead(ArchiveEnd),
    /// Storage has restarted, and the archive has yet to say where it ends.
    ArchiveSilent,
    /// It still has not, and nothing else shows that the disks, which end at this cut, are not old copies.
    ArchiveUnknown(Lsn),
    /// Release 0.1.0 wrote the metadata, and a node that has not reported, or that nothing names, may know that it is an old copy (R13).
    UnwitnessedMetadata,
}

impl Reason {
    pub fn tear(self) -> Option<Tear> {
        match self {
            Self::Torn(tear) => Some(tear),
            _ => None,
        }
    }
}

impl Blockage {
    /// Describes what `groups` are waiting for, or returns `None` if there are none.
    pub fn new(
        reason: Reason,
        layout: &Layout,
        groups: Vec<GroupId>,
        missing: impl Fn(GroupId, Segment) -> bool,
    ) -> Option<Self> {
        let mut nodes = BTreeSet::new();
        for &group in &groups {
            let voters =
                layout.groups.get(group.index()).into_iter().flatten().map(|member| member.voter);
            nodes.extend(
                voters
                    .filter(|&voter| missing(group, voter))
                    .map(|voter| &layout.nodes[&voter.node].name),
            );
        }
        (!groups.is_empty()).then(|| Self {
            reason,
            groups,
            nodes: nodes.into_iter().cloned().collect(),
            doubt: None,
            is_progressing: false,
        })
    }
}

impl fmt::Display for Blockage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let waiting = match self.reason {
            Reason::Torn(Tear { at, .. }) => {
                return write!(
                    f,
                    "the disks hold only part of the log that was durable up to {at}, so some are old \
                     copies, and recovery waits for an operator"
                );
            }
            Reason::ArchiveAhead(ArchiveEnd { lsn, .. }) => {
                write!(
                    f,
                    "the archive has commits up to {lsn} that the disks lack, so those are old copies, \
                     and recovery waits for an operator"
                )?;
                if !self.nodes.is_empty() {
                    write!(
                        f,
                        "; these nodes may have them: {}",
                        abridge(self.nodes.iter().cloned())
                    )?;
                }
                return Ok(());
            }
            Reason::ArchiveSilent => {
                return write!(f, "recovery waits to learn where the archive ends");
            }
            Reason::ArchiveUnknown(cut) => {
                return write!(
                    f,
                    "the archive cannot be read, and only it can show that the disks, which end at \
                     {cut}, are not old copies, so recovery waits"
                );
            }
            Reason::UnwitnessedMetadata => {
                let names = self.nodes.join(" ");
                return write!(
                    f,
                    "release 0.1.0 wrote the metadata, and nothing shows that it is current; if \
                     neither it nor any disk was restored from a copy, `ledgerline vouch {names}`"
                );
            }
            Reason::TooFewReplies => "recovery waits for 3 of 6 copies",
            Reason::DoubtfulDisks => match self.doubt.as_ref().map(|it| (it.replies, it.needed)) {
                Some((3, 5)) => {
                    "recovery waits for a fourth copy and a fifth, as several of the three restarted \
                     unseen,"
                }
                Some((4, 5)) => {
                    "recovery waits for a fifth copy, as several of the four restarted unseen,"
                }
                Some((_, 6)) => {
                    "recovery waits for every silent node, as three or more of the others restarted \
                     unseen,"
                }
                _ => "recovery waits for a fourth copy, as one of the three restarted unseen,",
            },
            Reason::OldDisks => {
                "recovery waits for more copies, as some disks have lost what they had synced,"
            }
            Reason::AppliedCommitsMissing => {
                "the disks that answer are old, and recovery waits for a copy of commits that were \
                 durable,"
            }
            Reason::WitnessesMissing => {
                "recovery waits for the disks from which the metadata was rebuilt"
            }
            Reason::CutShortOfCopies => "recovery waits for the cut to reach 4 of 6 copies",
            Reason::FormerVotersMissing if self.is_progressing => {
                "new copies are being made and seated, and commits wait for 4 of 6 copies"
            }
            Reason::FormerVotersMissing => {
                "new copies cannot vote until more of the old ones answer, so commits wait for 4 of 6 \
                 copies"
            }
            Reason::CommitShortOfCopies => "commits wait for 4 of 6 copies",
            Reason::GrowthNotRecorded => {
                "the volume is full, and commits wait for the metadata store to record its growth"
            }
        };
        let groups = abridge(self.groups.iter().map(|group| group.0.to_string()));
        let plural = if self.groups.len() == 1 { "" } else { "s" };
        write!(f, "{waiting} in {} group{plural} ({groups})", self.groups.len())?;
        if !self.nodes.is_empty() {
            write!(f, "; these nodes would help: {}", abridge(self.nodes.iter().cloned()))?;
        }
        if let Some(Doubt { doubtful, old, emptied, .. }) = &self.doubt {
            if !emptied.is_empty() {
                write!(
                    f,
                    "; {} started on an empty directory, so mount the former disk and restart, or, if \
                     it will never run again, `ledgerline declare-lost {}`",
                    abridge(emptied.iter().cloned()),
                    emptied.join(" ")
                )?;
            }
            // Not abridged, since the command is there to be run.
            let names = [&doubtful[..], old].concat().join(" ");
            if old.is_empty() {
                write!(
                    f,
                    "; if too few can return, and none of the following disks was put back to a \
                     copy, "
                )?;
            } else {
                let old = abridge(old.iter().cloned());
                write!(
                    f,
                    "; put the right disks back in {old}, or, to go on without the commits "
                )?;
                write!(f, "that they may lack, ")?;
            }
            write!(f, "`ledgerline vouch {names}`")?;
        }
        if self.reason == Reason::AppliedCommitsMissing {
            write!(
                f,
                "; restarting this node before such a copy answers could lose those commits"
            )?;
        }
        if self.reason == Reason::FormerVotersMissing && !self.is_progressing {
            write!(
                f,
                "; start one, on an empty folder if need be, or, if its disk will never run "
            )?;
            write!(f, "again, `ledgerline declare-lost NAME`")?;
        }
        Ok(())
    }
}

fn abridge(items: impl ExactSizeIterator<Item = String>) -> String {
    const SHOWN: usize = 8;
    let more = items.len().saturating_sub(SHOWN);
    let shown = items.take(SHOWN).collect::<Vec<_>>().join(", ");
    if more == 0 { shown } else { format!("{shown} and {more} more") }
}
