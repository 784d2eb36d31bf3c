//! What is said to a storage node, and what it answers, on the link that the request came on.
//!
//! New variants go last, because the positional messages name theirs by its place. A new field of a
//! tagged message needs a default; any other change raises `WIRE_VERSION` (`docs/internals/formats.md`).

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::Instant;
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::Doubt;
use ledgerline_log::{BatchHeader, Epoch, GroupId, Lsn, PageId};
use serde::{Deserialize, Serialize};

use crate::archiving::{ArchiveOrder, ArchiveOutcome};
use crate::codec::{Encoding, Message};
use crate::reads::confirmation::Echo;
use crate::recovery::failover::StallNotice;
use crate::trust::doubt::Continuity;
use crate::trust::rollback::Revision;
use crate::{
    BootNumber, DurablePoint, Generation, Geometry, History, JournalPosition, NodeId, SegmentId,
    View,
};

/// Before it looks at `body`, a node that is not `to` answers [`ReplyBody::WrongNode`]; one with an
/// older epoch stores the new one; and one with a shorter history takes the one in the body, if
/// there is one, or else answers [`ReplyBody::Behind`] (R5). Only `Relay` and `Describe` skip all that.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    pub to: NodeId,
    pub view: View,
    pub body: RequestBody,
}

impl RequestBody {
    pub fn inquire(id: u64) -> Self {
        Self::Inquire { id, padding: Bytes::new() }
    }
}

impl Message for Request {
    fn encoding(&self) -> Encoding {
        match self.body {
            RequestBody::Append(_)
            | RequestBody::ReadPage(_)
            | RequestBody::Probes(_)
            | RequestBody::FilterProbes(_)
            | RequestBody::Relay(_)
            | RequestBody::Echo(_)
            | RequestBody::Peer(_) => Encoding::Positional,
            _ => Encoding::Tagged,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RequestBody {
    // From the epoch's leader. From an older epoch or generation, or from a second claim of the node's
    // epoch, these do nothing, and get `ReplyBody::Fenced`.
    Append(Append),
    Fence(Fence),
    /// Answered by an [`Ack`] of every segment.
    Assign(Assign),
    CatchUp(CatchUp),
    /// This boot of the disk lacks something that it acknowledged. The node records the verdict
    /// and starts again as a new, empty node (R9).
    Condemn {
        boot: BootNumber,
    },

    // From any database node, of any epoch.
    /// Has no answer.
    Learn(History),
    ReadPage(ReadPage),
    ListChanges(ListChanges),
    /// Do you still hear the epoch's leader?
    Inquire {
        id: u64,
        /// This is ignored. A replica sends it to try its link ([`crate::sickness::Trial`]).
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        padding: Bytes,
    },
    Describe,

    /// Pass each frame on, unread, and pass back what returns in [`ReplyBody::Relayed`].
    Relay(Vec<Branch>),
    /// Between storage nodes, in an encoding of their own.
    Peer(Bytes),

    /// The epoch's leader has been unable to commit for this long. Repeated while that lasts, and
    /// passed on in [`ReplyBody::Hearing`], since a replica may not hear the leader itself. Has no answer.
    Stalled(StallNotice),

    // From the epoch's leader, for a node that cannot reach its peers.
    /// What would you give `asker` if it asked for each group's slices after these?
    Fetch {
        asker: NodeId,
        groups: Vec<(GroupId, Lsn)>,
    },

    /// What `source` gave in an [`ReplyBody::Fetched`] of this view. Acknowledged like any filled hole.
    Deliver {
        source: NodeId,
        slices: Bytes,
    },

    /// Never sent. It keeps the numbers of the positional variants after it.
    Unused,

    /// From the epoch's leader, and answered by [`ReplyBody::Archived`] once it has been carried out.
    Archive(Box<ArchiveOrder>),

    /// From the epoch's leader, or from a replica under the leader's view. It is answered by
    /// [`ReplyBody::Echoed`] or not at all, and teaches the node nothing.
    Echo(Echo),

    /// From any database node: reads that are wanted only if their page has the key (R14). Each is answered
    /// by [`ReplyBody::Absent`], or else as a [`RequestBody::ReadPage`] is.
    Probes(Vec<(ReadPage, KeyHash)>),

    /// From any database node of a clone, when a read has failed: apply the page's records to `start`,
    /// which is as `Page::pack` writes it (R29). It is answered by [`ReplyBody::PageFrom`], and nothing is kept.
    ReadPageFrom {
        read: ReadPage,
        start: Bytes,
    },

    /// From any database node, since wire version 13: probes that need not wait for a disk. Each is answered in a
    /// [`ReplyBody::Filtered`], or else as one of [`RequestBody::Probes`] is.
    FilterProbes(Vec<(ReadPage, KeyHash)>),
}

impl RequestBody {
    /// Whether only the epoch's leader may ask this.
    pub fn is_leaders(&self) -> bool {
        matches!(
            self,
            Self::Append(_)
                | Self::Fence(_)
                | Self::Assign(_)
                | Self::CatchUp(_)
                | Self::Condemn { .. }
                | Self::Fetch { .. }
                | Self::Deliver { .. }
                | Self::Archive(_)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    pub from: NodeId,
    /// The node's view when it made the reply. A leader counts nothing from another view (R1).
    pub view: View,
    pub body: ReplyBody,
}

impl Message for Reply {
    fn encoding(&self) -> Encoding {
        match self.body {
            ReplyBody::Ack(_)
            | ReplyBody::Page { .. }
            | ReplyBody::Absent(_)
            | ReplyBody::Filtered { .. }
            | ReplyBody::Relayed(_)
            | ReplyBody::Echoed { .. }
            | ReplyBody::Peer(_) => Encoding::Positional,
            _ => Encoding::Tagged,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplyBody {
    Ack(Ack),
    Report(Report),
    Fenced,
    /// The request was dropped; send the history first.
    Behind,
    /// The request was for another disk than the one now at this address.
    WrongNode {
        wanted: NodeId,
    },
    Page {
        id: u64,
        /// As `Page::pack` writes it.
        page: Result<Bytes, Refusal>,
    },
    /// For each group asked about, the pages changed, or `None` if the segment cannot say.
    Changes {
        id: u64,
        groups: Vec<(GroupId, Option<Vec<PageId>>)>,
    },
    /// Time since the last of: this boot, a rise of the epoch, and an [`Append`] of this epoch
    /// with `hears_you` set.
    Hearing {
        id: u64,
        silent_for: Duration,
        /// Keeps the asker from claiming an epoch on an old copy of the metadata (R13).
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        seen: Revision,
        /// What the leader said in an [`RequestBody::Stalled`] just now, or else the default.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        stall: StallNotice,
        /// The connection on which this epoch's leader last spoke has been closed.
        #[serde(default, skip_serializing_if = "crate::codec::is_default")]
        has_hung_up: bool,
    },
    Description(Box<Description>),
    /// Encoded replies of other nodes, none of them itself `Relayed`.
    Relayed(Vec<Bytes>),
    Peer(Bytes),
    /// For the leader to pass on to `asker`, unread.
    Fetched {
        asker: NodeId,
        slices: Bytes,
    },
    /// Never sent. It keeps the numbers of the positional variants after it.
    Unused,
    Archived {
        call: u64,
        outcome: Box<ArchiveOutcome>,
    },
    /// The node still served the leader after the [`Echo`] that was `sent` then had come.
    Echoed {
        sent: Instant,
        boot: BootNumber,
    },
    /// The ids of probes whose page has no key with their hash.
    Absent(Vec<u64>),
    PageFrom {
        id: u64,
        page: Result<Bytes, Refusal>,
    },
    /// The ids of probes whose keys filters show to be absent, and of those that only the page could settle.
    Filtered {
        absent: Vec<u64>,
        doubts: Vec<(u64, Doubt)>,
    },
}

/// Slices to journal; with none, a heartbeat, which is sent during recovery too.
/// Always answered by an [`Ack`], though one may answer
/// several. Slices may repeat, and may come out of order: one that does not link to the complete
/// point is held until the hole before it is filled.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    /// Echoed, to confirm the epoch (R10, R11).
    pub round: u64,
    pub durable: Lsn,
    /// That of `durable`, as in [`DurablePoint`].
    pub digest: u64,
    /// No reader needs a state before this. It never falls: a lower one says nothing.
    pub floor: Lsn,
    /// Nor does any need a state at these points. Only some appends name them, and they add up.
    pub gaps: Vec<Range<Lsn>>,
    /// The leader has had a reply from this node lately.
    pub hears_you: bool,
    /// Acknowledge every segment, since an earlier acknowledgment may have been lost.
    pub ack_all: bool,
    pub batches: Vec<Shipment>,
}

/// Some of one batch's slices, as [`ledgerline_log::Slices`] reads them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shipment {
    pub header: BatchHeader,
    pub slices: Bytes,
}

/// One start of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Boot {
    /// As in the node's registration.
    pub number: BootNumber,
    /// The journal position that the disk held.
    pub position: JournalPosition,
    /// The boot that wrote the frame at `position`, or zero if its build did not say.
    pub author: BootNumber,
}

impl Boot {
    /// The boot that wrote the last frame, when this one has come to `position`.
    pub fn author_at(self, position: JournalPosition) -> BootNumber {
        if position > self.position { self.number } else { self.author }
    }
}

/// Sent after each fsync that moves a complete point, whether by an append or by filling a hole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ack {
    pub boot: Boot,
    /// Rises with all that the node saves. A disk that still has this position has everything that
    /// was acknowledged with it.
    pub position: JournalPosition,
    /// The highest round of this epoch that the node has received.
    pub round: u64,
    /// The highest durable point that the node has been told.
    pub durable: Lsn,
    /// The assignment in force, or `None` if this boot has not been given one.
    pub assignment: Option<AssignmentId>,
    /// Complete points, on disk (R1): those that moved, and those of segments sent a slice again.
    pub segments: Vec<Progress>,
    pub health: Health,
    pub continuity: Continuity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    pub segment: SegmentId,
    pub complete: Lsn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Health {
    /// A moving average of the journal's fsync.
    pub fsync_micros: u32,
    /// The disk refuses writes. If that is for lack of room, `short_of_room` is set too.
    pub disk_full: bool,
    /// What is not yet durable cannot leave the journal, so this bounds what may be sent.
    pub journal_bytes: u64,
    pub stored_bytes: u64,
    /// Received from peers since this boot.
    pub copied_bytes: u64,
    /// The size of its segments' layers, which is what other nodes would copy in its place.
    pub live_bytes: u64,
    /// How much of that is kept only for old read points (R6).
    #[serde(default)]
    pub held_bytes: u64,
    /// How fast it can take a copy that commits wait for, or zero if it cannot tell yet.
    pub copy_bytes_per_second: u64,
    /// The disk has no more free space than it needs in order to give some back.
    pub short_of_room: bool,
    /// How much more log it can take and still give room back. It is short below a journal's worth.
    #[serde(default)]
    pub usable_bytes: u64,
}

/// Step 2 of recovery: store the epoch, and only then answer with a [`Report`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    /// Echoed, so that a recovery that starts over takes only fresh reports.
    pub attempt: u32,
    pub history: History,
    /// A node that has seen a later layout does not report: the claim was made on an old copy of
    /// the metadata, and would count voters that have given their segments up.
    pub layout_version: u64,
}

/// Covers every slice that the node acknowledged, or ever will, in an earlier epoch; and no slice
/// that is annulled, or not yet on disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub attempt: u32,
    pub boot: Boot,
    pub position: JournalPosition,
    /// The highest durable point that the node has been told.
    pub durable: Lsn,
    /// That of `durable`, as in [`DurablePoint`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub digest: u64,
    /// The assignment on its disk (R13).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub assignment: Option<AssignmentId>,
    /// The header of each batch named in some segment's `above`.
    pub batches: Vec<BatchHeader>,
    pub segments: Vec<SegmentReport>,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub continuity: Continuity,
}

impl Report {
    pub fn durable_point(&self) -> DurablePoint {
        DurablePoint { lsn: self.durable, digest: self.digest }
    }

    /// The latest batch that it names.
    pub fn highest(&self) -> Lsn {
        let slices = self.segments.iter().flat_map(|it| it.above.iter().chain([&it.settled]));
        slices.chain(self.batches.iter().map(|it| &it.lsn)).fold(self.durable, |a, &b| a.max(b))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentReport {
    pub segment: SegmentId,
    /// The last slice that is within the complete point and at or below [`Report::durable`].
    pub settled: Lsn,
    /// The slices after that, in order, up to the complete point.
    pub above: Vec<Lsn>,
}

/// Later assignments compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AssignmentId {
    pub epoch: Epoch,
    pub layout_version: u64,
}

/// All the segments that a node should hold. It makes those that it lacks, empty, and deletes the
/// rest. A learner is just a segment whose hole starts at the beginning.
///
/// This also admits a boot. Until then the node's journal position does not move, so that a disk
/// that was rolled back cannot grow past what it lost before the leader has looked at it (R9).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assign {
    pub id: AssignmentId,
    /// Any other boot ignores the assignment, but still answers.
    pub boot: BootNumber,
    pub history: History,
    pub geometry: Geometry,
    pub segments: Vec<Assigned>,
    pub addresses: Vec<(NodeId, String)>,
    /// The same peers' names, only so that a rebuild can tell whose disk is missing.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub names: Vec<(NodeId, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Assigned {
    pub group: GroupId,
    pub segment: SegmentId,
    /// Only so that lost metadata can be rebuilt from the fleet.
    pub voting: bool,
    /// Its copy takes only spare room, unless commits wait for it.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_standby: bool,
    /// The group's other nodes, nearest first.
    pub peers: Vec<NodeId>,
}

/// Segments that are behind, most endangered first. Repeated while they stay so. A segment cannot
/// see by itself that it missed the *last* slice of an idle group, or of a dead writer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CatchUp {
    /// Limits this node's copying of files for wants that are not urgent.
    pub bytes_per_second: u64,
    pub wants: Vec<Want>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Want {
    pub group: GroupId,
    /// In recovery this may be above every durable point.
    pub upto: Lsn,
    /// Commits are waiting for this copy: go ahead of all others, at full speed.
    pub urgent: bool,
    /// Peers known to be complete up to there, best first.
    pub sources: Vec<NodeId>,
}

/// Answered only by a segment that is complete up to `upto`, with nothing later applied (R6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadPage {
    pub id: u64,
    pub group: GroupId,
    pub page: PageId,
    /// The group's last slice at the reader's read point, which is durable.
    pub upto: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// Versions of the time of `upto` have been folded away.
    TooOld,
    /// No such segment, a hole, a bad block or a full queue: ask another copy.
    TryAnother,
    /// The page's records are sound, and one does not fit the page. Before wire 13 that is `TryAnother`.
    Unbuildable,
}

/// Which pages do the slices in `after < lsn <= upto` change? Lets a replica that missed those
/// batches keep the rest of its cache.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListChanges {
    pub id: u64,
    pub after: Lsn,
    /// Each group with its `upto`.
    pub groups: Vec<(GroupId, Lsn)>,
}

/// What a node's disk says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Description {
    /// The value of [`crate::metadata::CLUSTER_KEY`] when the disk was formatted.
    pub cluster: u64,
    pub name: String,
    pub zone: String,
    pub history: History,
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub generation: Generation,
    /// The last one stored.
    pub assignment: Option<Assign>,
    /// If a running node was asked, how far each segment is complete and has no known damage.
    pub segments: Vec<Progress>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Branch {
    pub address: String,
    /// An encoded [`Request`], perhaps itself a `Relay`.
    pub frame: Bytes,
}
