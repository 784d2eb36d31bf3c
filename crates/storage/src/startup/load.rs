//! Reads what a node starts from, without changing it: hard state, manifest and journal, but no layer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use ledgerline_host::Disk;
use ledgerline_log::{BatchHeader, Lsn, Malformed};
use ledgerline_protocol::{DurablePoint, History, SegmentId};
use rustc_hash::FxHashMap;

use crate::format::files::{Identity, LoadError, read_small};
use crate::format::hard_state::{HardState, HardStateFiles};
use crate::format::manifest::{Manifest, StoredLayer};
use crate::journal;
use crate::journal::{Linked, Replayed};
use crate::layer::{Layer, LayerFile};
use crate::segment::stack::Stack;
use crate::segment::{Segment, tail};

pub struct Loaded {
    pub hard_state: HardState,
    pub hard_state_files: HardStateFiles,
    pub manifest: Manifest,
    pub replayed: Replayed,
    pub segments: Vec<Arc<Segment>>,
    /// The headers of the batches above `durable`, which recovery may need (R4).
    pub headers: BTreeMap<Lsn, BatchHeader>,
    pub durable: Lsn,
    pub digest: u64,
    pub floor: Lsn,
    /// The history as the disk has it, and the durable point that it was told under that history. If
    /// the volume's history contradicts these, the rest must not be served from (R13).
    pub own_history: History,
    pub told_durable: Lsn,
}

/// Slices that the longer of `history` and the disk's own annuls are left out.
pub async fn load(
    disk: &dyn Disk,
    identity: &Identity,
    history: &History,
) -> Result<Loaded, LoadError> {
    // Read the hard state and the manifest. Adopt the given history if it extends the disk's.
    let (hard_state_files, mut hard_state) = HardStateFiles::open(disk, identity).await?;
    let manifest: Manifest = read_small(disk, &identity.manifest_file()).await?;
    if manifest.hard_state > hard_state.generation {
        return Err(LoadError::Damaged("the manifest is newer than the orders beside it".into()));
    }
    let own_history = hard_state.history.clone();
    hard_state.history.catch_up(history);

    // Open the layers of each assigned segment.
    let stored: BTreeMap<_, _> = manifest.segments.iter().map(|(id, it)| (*id, it)).collect();
    let mut files = BTreeMap::new();
    let mut segments = Vec::new();
    for assigned in hard_state.assignment.iter().flat_map(|assign| &assign.segments) {
        let layers = stored.get(&assigned.segment).map_or(&[][..], |layers| layers);
        let stack = load_stack(disk, identity, layers, &mut files).await?;
        segments.push(Segment::new(assigned.segment, assigned.group, stack));
    }

    // Replay the journal into the segments, leaving out the slices that a cut has annulled.
    let by_id: FxHashMap<SegmentId, &Segment> = segments.iter().map(|it| (it.id, &**it)).collect();
    let mut headers = BTreeMap::new();
    let replayed =
        journal::replay(disk, identity, manifest.replay_from, |id, slice| match by_id.get(&id) {
            Some(segment) if !hard_state.history.is_annulled(slice.lsn) => {
                if let Some(header) = slice.header {
                    headers.entry(slice.lsn).or_insert(header);
                }
                relink(segment, &slice)
            }
            _ => Ok(()),
        })
        .await?;

    // Check that neither the journal nor the files beside it are an old copy.
    let position = replayed.ring.position();
    let stamp = replayed.stamp;
    if position < manifest.position {
        let reached = manifest.position;
        return Err(LoadError::Damaged(format!(
            "the journal ends at frame {position}, but once reached {reached}"
        )));
    }
    if stamp.hard_state > hard_state.generation || stamp.manifest > manifest.generation {
        return Err(LoadError::Damaged("the journal is newer than the files beside it".into()));
    }
    // The durable point and the floor are the highest that any of the sources recorded.
    let told = DurablePoint { lsn: manifest.durable, digest: manifest.digest }
        .max(DurablePoint { lsn: stamp.durable, digest: stamp.digest })
        .max(own_history.durable_point());
    let DurablePoint { lsn: durable, digest } = told.max(hard_state.history.durable_point());
    let floor = manifest.floor.max(stamp.floor);
    headers.retain(|&lsn, _| lsn > durable);
    segments.iter().for_each(|segment| segment.set_complete(segment.end()));
    Ok(Loaded {
        hard_state,
        hard_state_files,
        manifest,
        replayed,
        segments,
        headers,
        durable,
        digest,
        floor,
        own_history,
        told_durable: told.lsn,
    })
}

fn relink(segment: &Segment, slice: &Linked<'_>) -> Result<(), Malformed> {
    let tail = &mut segment.contents.lock().tail;
    if slice.lsn <= tail.end() {
        return Ok(());
    }
    if slice.previous != tail.end() || !tail::well_formed(slice.records) {
        return Err(Malformed("slice, or one that does not link"));
    }
    tail.push(slice.lsn, slice.records);
    Ok(())
}

async fn load_stack(
    disk: &dyn Disk,
    identity: &Identity,
    stored: &[StoredLayer],
    files: &mut BTreeMap<u64, Arc<LayerFile>>,
) -> Result<Stack, LoadError> {
    let mut layers = Vec::new();
    for &StoredLayer { file: number, offset, ref info, damaged } in stored {
        let file = match files.entry(number) {
            Entry::Occupied(open) => open.get().clone(),
            Entry::Vacant(slot) => {
                slot.insert(LayerFile::open(disk, identity, number).await?).clone()
            }
        };
        let layer = Layer::open(file, offset, info.clone());
        // The scrubber reads only as much as the file has.
        if damaged || offset.saturating_add(info.bytes) > layer.file.bytes {
            layer.mark_damaged();
        }
        layers.push(Arc::new(layer));
    }
    Stack::default().with(&layers).ok_or(LoadError::Damaged("the manifest has a gap".into()))
}
