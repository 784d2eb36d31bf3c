//! Merges layers, folding pages as it goes, and removes files that nothing needs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use ledgerline_protocol::SegmentId;

use super::finish_file;
use super::fold::Folder;
use super::plan::{Merge, merge_bytes_for, plan};
use crate::changes::Changes;
use crate::files;
use crate::layer::{Cursor, Draft, Output};
use crate::segment::Segment;
use crate::store::{Store, WRITE_RETRY};

/// Merges may write this many bytes for each that is journaled. It is more than a segment needs in
/// its first thousand flushes; one that needs more falls behind, and is then hurried.
const BYTES_PER_RECORD_BYTE: u64 = 3;

pub async fn run(store: Arc<Store>) {
    let mut predecessors_removed = false;
    let mut installed_ids = segment_ids(&store);
    while !store.is_stopped() {
        let ids = segment_ids(&store);
        if !predecessors_removed && !ids.is_empty() {
            predecessors_removed = remove_other_disks(&store).await.is_ok();
        }
        let removed = !installed_ids.is_subset(&ids);
        let outcome = match removed {
            true => store.install(Vec::new(), None).await.map(|()| true),
            false => merge_some(&store).await,
        };
        match outcome {
            Ok(busy) => {
                installed_ids = ids;
                if !busy {
                    // The floor rises unannounced.
                    let changed = store.stacks_changed.notified();
                    store.host.timeout(store.limits.flush_age, changed).await;
                }
            }
            Err(error) => {
                installed_ids.extend(ids);
                store.write_refused(&error);
                store.host.sleep(5 * WRITE_RETRY).await;
            }
        }
    }
}

fn segment_ids(store: &Store) -> BTreeSet<SegmentId> {
    store.segments().values().map(|segment| segment.id).collect()
}

/// A condemned disk's files are kept for an operator until its successor has work of its own.
async fn remove_other_disks(store: &Store) -> io::Result<()> {
    for name in store.disk.list().await? {
        let foreign = files::owner(&name).is_some_and(|owner| owner != store.identity.id);
        // Once this disk is condemned in its turn, the other files are its successor's.
        if foreign && !store.is_stopped() {
            store.disk.remove(&name).await?;
        }
    }
    Ok(())
}

/// Fills one file. False if there was nothing to merge.
async fn merge_some(store: &Store) -> io::Result<bool> {
    let segments: Vec<_> = store.segments().values().cloned().collect();
    let merges = plan(&segments, store.known().floor, store.identity.id.0, &store.limits);
    let Some(deepest) = merges.first().map(|it| it.segment.clone()) else { return Ok(false) };
    let (metrics, limits) = (&store.metrics, &store.limits);
    // One large merge may last for many flushes.
    let behind = || deepest.stack().layers().len() > 2 * limits.layers;
    let earned = || {
        metrics.record_bytes.get() * BYTES_PER_RECORD_BYTE
            + merge_bytes_for(metrics.blocks_read.get(), limits)
    };
    let mut output = Output::new(store, &metrics.merge_written, behind).metered(earned);
    let drafts = write_layers(store, &mut output, merges).await;
    let additions = finish_file(output, drafts).await?;
    if !additions.is_empty() {
        store.install(additions, None).await?;
    }
    Ok(true)
}

async fn write_layers(
    store: &Store,
    output: &mut Output<'_>,
    merges: Vec<Merge>,
) -> io::Result<Vec<(Arc<Segment>, Draft)>> {
    let mut drafts = Vec::new();
    for merge in merges {
        if output.position() >= store.limits.merge_bytes || store.is_stopped() {
            break;
        }
        let draft = write_layer(store, output, &merge).await?;
        store.check_for_damage(&merge.segment);
        drafts.extend(draft.map(|draft| (merge.segment, draft)));
    }
    Ok(drafts)
}

/// `None` if an input has a bad block.
async fn write_layer(
    store: &Store,
    output: &mut Output<'_>,
    merge: &Merge,
) -> io::Result<Option<Draft>> {
    let inputs = &merge.stack.layers()[merge.from..];
    let mut cursors: Vec<_> =
        inputs.iter().map(|layer| Cursor::new(layer, store.limits.step_bytes)).collect();
    let mut folder = Folder::new(store, output, &merge.stack, merge.from, merge.fold_bytes);
    let (mut images, mut changes) = (Vec::new(), Changes::default());
    while let Some(page) = cursors.iter().filter_map(Cursor::page).min() {
        images.clear();
        changes.clear();
        for cursor in cursors.iter_mut().filter(|cursor| cursor.page() == Some(page)) {
            if cursor.take(page, &mut images, &mut changes).await.is_err() {
                return Ok(None);
            }
        }
        folder.add(page, &images, &changes).await?;
    }
    Ok(Some(folder.finish(inputs[0].info.after, merge.stack.upto())))
}
