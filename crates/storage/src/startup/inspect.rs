//! What a node's folder holds, read without a node and without changing it.

use std::fmt;

use ledgerline_host::Disk;
use ledgerline_log::{Epoch, GroupId, Lsn};
use ledgerline_protocol::message::{Assign, Description};
use ledgerline_protocol::{DurablePoint, Generation, History, JournalPosition, NodeId, SegmentId};
use serde::Serialize;

use crate::Limits;
use crate::format::files::{IDENTITY, Identity, LoadError, read_small};
use crate::segment::Segment;
use crate::startup::load::load;

#[derive(Clone, Debug, Serialize)]
pub struct Inspection {
    pub cluster: u64,
    pub name: String,
    pub zone: String,
    pub id: NodeId,
    pub epoch: Epoch,
    pub history: History,
    pub generation: Generation,
    pub assignment: Option<Assign>,
    pub durable: Lsn,
    /// That of `durable`, as in [`DurablePoint`].
    pub digest: u64,
    pub floor: Lsn,
    pub journal_position: JournalPosition,
    pub journal_used_bytes: u64,
    /// The last frame was cut short by a crash, which is no damage.
    pub torn_tail: bool,
    pub segments: Vec<SegmentInspection>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SegmentInspection {
    pub group: GroupId,
    pub segment: SegmentId,
    pub complete: Lsn,
    /// Slices up to here are in layers, and later ones in the journal.
    pub flushed: Lsn,
    pub folded: Lsn,
    pub layers: usize,
    pub bad_layers: usize,
    pub images: usize,
    pub bytes: u64,
}

/// Describes what a node's disk holds. With `verify`, every block is checked. A running node's
/// files may change under the reader, and then look damaged.
pub async fn inspect(disk: &dyn Disk, verify: bool) -> Result<Inspection, LoadError> {
    let identity: Identity = read_small(disk, IDENTITY).await?;
    if !identity.is_sane() {
        return Err(LoadError::Damaged(format!("{IDENTITY} describes no journal")));
    }
    let loaded = load(disk, &identity, &History::default()).await?;
    let mut segments = Vec::new();
    for segment in &loaded.segments {
        segments.push(inspect_segment(segment, verify).await);
    }
    Ok(Inspection {
        cluster: identity.cluster,
        name: identity.name,
        zone: identity.zone,
        id: identity.id,
        epoch: loaded.hard_state.epoch,
        history: loaded.hard_state.history,
        generation: loaded.hard_state.voters,
        assignment: loaded.hard_state.assignment,
        durable: loaded.durable,
        digest: loaded.digest,
        floor: loaded.floor,
        journal_position: loaded.replayed.ring.position(),
        journal_used_bytes: loaded.replayed.ring.used(),
        torn_tail: loaded.replayed.torn,
        segments,
    })
}

async fn inspect_segment(segment: &Segment, verify: bool) -> SegmentInspection {
    let stack = segment.stack();
    let layers = stack.layers();
    for layer in if verify { layers } else { &[] } {
        layer.verify(Limits::default().step_bytes, |_| async {}).await.ok();
    }
    let mut images = 0;
    for layer in layers {
        images += layer.count_images().await.unwrap_or(0) as usize;
    }
    SegmentInspection {
        group: segment.group,
        segment: segment.id,
        complete: segment.complete(),
        flushed: stack.upto(),
        folded: stack.folded(),
        layers: layers.len(),
        bad_layers: layers.iter().filter(|layer| layer.is_damaged()).count(),
        images,
        bytes: layers.iter().map(|layer| layer.info.bytes).sum(),
    }
}

impl Inspection {
    pub fn bad_layers(&self) -> usize {
        self.segments.iter().map(|segment| segment.bad_layers).sum()
    }

    pub fn durable_point(&self) -> DurablePoint {
        DurablePoint { lsn: self.durable, digest: self.digest }
    }

    /// Returns what the node would answer to `Describe`.
    pub fn description(&self) -> Description {
        let Self { cluster, name, zone, history, generation, assignment, .. } = self.clone();
        Description { cluster, name, zone, history, generation, assignment, segments: Vec::new() }
    }
}

impl fmt::Display for Inspection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Print the node's summary.
        let Self { name, zone, cluster, durable, floor, journal_position, .. } = self;
        writeln!(f, "{name} in zone {zone}: disk {:x} of cluster {cluster:x}", self.id.0)?;
        let cuts = self.history.length();
        writeln!(f, "epoch {}, {cuts} cuts, durable point {durable}, floor {floor}", self.epoch.0)?;
        let torn = if self.torn_tail { ", and a torn frame after it" } else { "" };
        let used = self.journal_used_bytes;
        writeln!(f, "journal: {used} bytes in use, up to frame {journal_position}{torn}")?;
        writeln!(f, "{} segments, {} bad layers", self.segments.len(), self.bad_layers())?;
        // Print a table with one row for each segment.
        let mut row = |cells: [&dyn fmt::Display; 9]| {
            let widths = [6, 8, 14, 14, 14, 7, 4, 9, 13];
            for (cell, width) in cells.iter().zip(widths) {
                write!(f, "{:>width$}", cell.to_string())?;
            }
            writeln!(f)
        };
        row([
            &"group",
            &"segment",
            &"complete",
            &"flushed",
            &"folded",
            &"layers",
            &"bad",
            &"images",
            &"bytes",
        ])?;
        self.segments.iter().try_for_each(|it| {
            let SegmentInspection {
                complete,
                flushed,
                folded,
                layers,
                bad_layers,
                images,
                bytes,
                ..
            } = it;
            row([
                &it.group.0,
                &it.segment.0,
                complete,
                flushed,
                folded,
                layers,
                bad_layers,
                images,
                bytes,
            ])
        })
    }
}
