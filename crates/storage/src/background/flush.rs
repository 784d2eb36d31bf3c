//! Sorts the durable part of every segment's tail into a layer, all in one file, which frees the
//! journal and the memory.

use std::io;
use std::sync::Arc;

use ledgerline_log::{Lsn, PageId};
use rustc_hash::FxHashMap;

use super::finish_file;
use super::fold::PageFolder;
use crate::layer::{Draft, Flushed, Output, PageInput};
use crate::segment::stack::Stack;
use crate::segment::tail::Tail;
use crate::segment::Segment;
use crate::store::{Store, WRITE_RETRY};

/// A flush writes this many bytes for each that is journaled meanwhile, so the journal and the tails
/// grow by no more than that fraction while it runs.
const BYTES_PER_RECORD_BYTE: u64 = 3;
/// A busy segment's tail is far larger than the processor's caches, so records are prefetched this far ahead.
const RECORDS_AHEAD: usize = 16;

pub async fn run(store: Arc<Store>) {
    let host = &store.host;
    while !store.is_stopped() {
        let age = store.limits.flush_age.mul_f64(0.75 + (host.random() % 256) as f64 / 512.0);
        host.timeout(age, store.flush_wanted.notified()).await;
        while let Err(error) = flush(&store).await {
            store.write_refused(&error);
            host.sleep(WRITE_RETRY).await;
        }
    }
}

async fn flush(store: &Store) -> io::Result<()> {
    // In this order: every slice of these frames is then within a complete point read below.
    let known = store.known();
    let (replay_from, frees_journal) = {
        let ring = store.ring.lock();
        let place = ring.first_unsettled(|lsn| known.is_settled(lsn));
        (place, ring.needs_before(place))
    };
    if store.is_stopped() {
        return Ok(());
    }
    let crowded = || store.ring.lock().used() > store.identity.journal_bytes / 2;
    let mut output = store
        .new_output(&store.metrics.flush_written, crowded)
        .metered(|| store.room.journaled() * BYTES_PER_RECORD_BYTE);
    let drafts = write_layers(store, &mut output, known.durable).await;
    let additions = finish_file(output, drafts).await?;
    if frees_journal || !additions.is_empty() {
        store.install(additions, Some(replay_from)).await?;
    }
    // Requests for a flush that came while this flush ran have been met by it.
    futures::FutureExt::now_or_never(store.flush_wanted.notified());
    Ok(())
}

async fn write_layers(
    store: &Store,
    output: &mut Output<'_>,
    durable: Lsn,
) -> io::Result<Vec<(Arc<Segment>, Draft)>> {
    let mut drafts = Vec::new();
    let mut flushed = FxHashMap::default();
    let mut slices = Tail::default();
    for segment in store.segments().values() {
        let stack = segment.copy_tail(Lsn::ZERO, durable, &mut slices);
        if slices.end() > slices.base() {
            assert!(slices.end() <= durable, "a layer holds only durable slices (R4)");
            let (draft, pages) = write_layer(store, output, &stack, &slices).await?;
            drafts.push((segment.clone(), draft));
            flushed
                .insert(segment.group, Flushed { after: slices.base(), upto: slices.end(), pages });
            store.check_for_damage(segment);
        }
    }
    store.cache.pass_over(&flushed);
    Ok(drafts)
}

/// Sorts one segment's slices by page into a new layer. Also gives those pages, in order.
async fn write_layer(
    store: &Store,
    output: &mut Output<'_>,
    stack: &Stack,
    slices: &Tail,
) -> io::Result<(Draft, Vec<PageId>)> {
    if crate::knob('o') && std::env::args().any(|it| it.starts_with("store-") && it.ends_with('1')) { return Box::pin(old_write_layer(store, output, stack, slices)).await; } // KNOB
    let order = slices.sort_by_page();
    let mut ahead = order.iter().skip(RECORDS_AHEAD);
    let mut folder =
        PageFolder::new(store, output, stack, stack.layers().len(), store.limits.fold_bytes);
    let mut input = PageInput::default();
    let mut pages = Vec::new();
    for of_page in order.chunk_by(|one, next| one.page == next.page) {
        for &record in of_page {
            if let Some(&later) = ahead.next() {
                slices.prefetch(later);
            }
            let (lsn, change) = slices.get(record);
            input.changes.push(lsn, change);
        }
        let page = of_page[0].page;
        pages.push(page);
        store.cache.extend_delta(page, (slices.base(), slices.end()), &input.changes);
        folder.add(page, &mut input).await?;
    }
    Ok((folder.finish(slices.base(), slices.end()).await?.flushed(), pages))
}
// KNOBS FOLLOW
async fn old_write_layer(
    store: &Store,
    output: &mut Output<'_>,
    stack: &Stack,
    slices: &Tail,
) -> io::Result<(Draft, Vec<PageId>)> {
    let mut records: Vec<(Lsn, &[u8])> = Vec::new();
    let mut order: Vec<(PageId, usize)> = Vec::new();
    for (lsn, encoded) in slices.between(Lsn::ZERO, Lsn::MAX) {
        for record in crate::segment::tail::records(encoded) {
            order.push((record.page, records.len()));
            records.push((lsn, record.change));
        }
    }
    order.sort_by_key(|&(page, _)| page);

    let mut folder =
        PageFolder::new(store, output, stack, stack.layers().len(), store.limits.fold_bytes);
    let mut input = PageInput::default();
    let mut pages = Vec::new();
    for of_page in order.chunk_by(|one, next| one.0 == next.0) {
        for &(_, at) in of_page {
            input.changes.push(records[at].0, records[at].1);
        }
        let page = of_page[0].0;
        pages.push(page);
        store.cache.extend_delta(page, (slices.base(), slices.end()), &input.changes);
        folder.add(page, &mut input).await?;
    }
    Ok((folder.finish(slices.base(), slices.end()).await?.flushed(), pages))
}
