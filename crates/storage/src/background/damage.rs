//! Keeps true what the node says of layers that parity could not mend.
//!
//! An operator relies on it before replacing another disk, so a restart must not make the node forget
//! any. And a marked layer is given to no peer, so the mark must not outlast a fault that has passed.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::format::damage_note::DamageNote;
use crate::layer::{ALL_PAGES, BadBlock, Cursor, Layer, PageInput, ReadFrom};
use crate::store::Store;

const RECORD_RETRY: Duration = Duration::from_secs(1);
/// Layers that stay bad are read again and again, so each round is followed by a rest this many
/// times as long.
const REST_PER_ROUND: u32 = 16;

/// Marks the layers that an earlier boot could list only in its note.
pub async fn recall(store: &Store) {
    let Ok(note) = DamageNote::open(&*store.disk, &store.identity).await else { return };
    let listed = note.read().await;
    for segment in store.segments().values() {
        for layer in segment.stack().layers().iter().filter(|it| listed.contains(&it.id())) {
            layer.mark_damaged();
        }
    }
}

/// Has the manifest say which layers are marked, or the note for as long as the manifest cannot.
pub async fn record(store: Arc<Store>) {
    while !store.is_stopped() {
        store.damage_changed.notified().await;
        while store.record_damage().await.is_err() {
            let marked = marked_layers(&store);
            let ids = Vec::from_iter(marked.iter().filter_map(|it| Some(it.upgrade()?.id())));
            write_note(&store, &ids).await.ok();
            store.host.sleep(RECORD_RETRY).await;
        }
        write_note(&store, &[]).await.ok();
    }
}

async fn write_note(store: &Store, layers: &[(u64, u64)]) -> io::Result<()> {
    let note = DamageNote::open(&*store.disk, &store.identity).await?;
    if note.read().await == layers.iter().copied().collect() {
        return Ok(());
    }
    note.write(&store.host, layers).await
}

/// Takes the mark off layers that pass every check again.
pub async fn review(store: Arc<Store>) {
    let host = &store.host;
    while !store.is_stopped() {
        let began = host.now();
        for layer in marked_layers(&store) {
            if let Some(layer) = layer.upgrade()
                && examine(&store, &layer).await.is_ok()
            {
                tracing::warn!(file = layer.file.number, "a bad layer reads well again");
                layer.mark_sound();
                store.count_damaged_segments();
                store.damage_changed.notify_one();
            }
        }
        host.sleep(store.limits.scrub_pause.max(host.now().since(began) * REST_PER_ROUND)).await;
    }
}

/// They do not keep the files of those that are replaced meanwhile on the disk.
fn marked_layers(store: &Store) -> Vec<Weak<Layer>> {
    let stacks = Vec::from_iter(store.segments().values().map(|segment| segment.stack()));
    let layers = stacks.iter().flat_map(|stack| stack.layers());
    layers.filter(|layer| layer.is_damaged()).map(Arc::downgrade).collect()
}

/// Checks all of the layer's bytes on the medium, and then that they decode.
async fn examine(store: &Store, layer: &Layer) -> Result<(), BadBlock> {
    let (file, end) = (&layer.file, layer.offset.saturating_add(layer.info.bytes));
    if end > file.bytes {
        return Err(BadBlock);
    }
    for number in store.identity.stripe.stripes_of(layer.offset..end) {
        let stripe = file.stripe(number);
        let data = match file.check(stripe, ReadFrom::Medium).await {
            Ok(data) => data,
            // What is wrong may be the parity, or another layer.
            Err(_) => match file.read_stripe(stripe, ReadFrom::Medium).await {
                (data, unreadable) if unreadable.is_empty() => data,
                _ => return Err(BadBlock),
            },
        };
        layer.check_bytes(stripe.offset(), &data).await?;
    }
    let (step_bytes, mut input) = (store.limits.step_bytes, PageInput::default());
    let mut cursor = Cursor::open(layer, store.background_access(), step_bytes, ALL_PAGES).await?;
    while let Some(page) = cursor.page() {
        input.clear();
        cursor.take(page, &mut input, step_bytes).await?;
        if input.images.iter().any(|image| image.version().is_err()) {
            return Err(BadBlock);
        }
    }
    Ok(())
}
