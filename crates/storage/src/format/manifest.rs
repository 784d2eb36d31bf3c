//! The manifest, whose atomic replacement is the one way in which a node's set of layers changes.

use std::ops::Range;

use ledgerline_log::Lsn;
use ledgerline_protocol::codec::is_default;
use ledgerline_protocol::{JournalPosition, PointSet, SegmentId};
use serde::{Deserialize, Serialize};

/// The manifest says which layers each segment has, and where the journal takes over from them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub generation: u64,
    /// No layer holds anything later.
    pub durable: Lsn,
    #[serde(default, skip_serializing_if = "is_default")]
    pub digest: u64,
    pub floor: Lsn,
    /// The first frame that is still needed.
    pub replay_from: FramePlace,
    /// A journal that ends before this position has lost frames.
    pub position: JournalPosition,
    /// Orders older than this generation may lack some of these segments.
    #[serde(default, skip_serializing_if = "is_default")]
    #[serde(rename = "orders")]
    pub hard_state: u64,
    pub segments: Vec<(SegmentId, Vec<StoredLayer>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredLayer {
    pub file: u64,
    pub offset: u64,
    pub info: LayerInfo,
    /// It was found to have a block that parity could not mend.
    #[serde(default, skip_serializing_if = "is_default")]
    pub damaged: bool,
}

/// Describes a layer. It says nothing of where the layer lies, so it means the same to a peer that
/// copies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LayerInfo {
    /// Covers the slices in `after < lsn <= upto`.
    pub after: Lsn,
    pub upto: Lsn,
    /// The layer has every record after this slice. Pages cannot be rebuilt as they were before it...
    pub folded: Lsn,
    /// ...except at these points, which are in order.
    #[serde(default, skip_serializing_if = "is_default")]
    pub kept: Vec<Range<Lsn>>,
    /// The bytes of superseded versions that it keeps, by the latest point that needed them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub pinned: Vec<(Lsn, u64)>,
    /// The blocks, and then the index.
    pub bytes: u64,
    /// These two are of the index's directory, which ends the layer.
    pub index_bytes: u32,
    pub index_checksum: u32,
    /// Bytes of records that would have been folded, had the horizon allowed it.
    pub backlog: u64,
    /// Pages that this layer frees, while it or the layers below may still hold their contents.
    #[serde(default, skip_serializing_if = "is_default")]
    pub freed_pages: u64,
    /// This is true if the layer has never been merged. Much of such a layer is records that its
    /// first merge will fold.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_flushed: bool,
    /// In a merged layer, this many bytes are for pages beyond any in the layers below. They
    /// supersede nothing.
    #[serde(default, skip_serializing_if = "is_default")]
    pub new_bytes: u64,
}

impl LayerInfo {
    /// The points at which the layer cannot be read (R6).
    pub fn gaps(&self) -> impl Iterator<Item = Range<Lsn>> {
        let starts = [Lsn::ZERO].into_iter().chain(self.kept.iter().map(|kept| kept.end));
        let ends = self.kept.iter().map(|kept| kept.start).chain([self.folded]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
    }

    /// The bytes that it has only for old read points, whether or not those are still needed.
    pub fn history_bytes(&self) -> u64 {
        self.pinned.iter().map(|&(_, bytes)| bytes).fold(self.backlog, u64::saturating_add)
    }

    /// Those of [`Self::history_bytes`] that a merge would now drop.
    pub fn released_bytes(&self, needed: &PointSet) -> u64 {
        let backlog = if self.upto <= needed.horizon() { self.backlog } else { 0 };
        let released = self.pinned.iter().filter(|&&(point, _)| !needed.contains(point));
        released.map(|&(_, bytes)| bytes).fold(backlog, u64::saturating_add)
    }
}

/// A journal frame's position, and where in the file to look for it first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FramePlace {
    pub position: JournalPosition,
    pub offset: u64,
}

impl Default for FramePlace {
    fn default() -> Self {
        Self { position: JournalPosition(1), offset: 0 }
    }
}
