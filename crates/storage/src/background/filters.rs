//! Makes key filters for many leaves at once, while probes keep finding none (R14).
//!
//! Filters start empty after a restart, or when a writer in another zone takes over. Under random keys each
//! leaf would then cost a random read of every layer that has some of its records. So once such probes come
//! fast, this task goes on from one of their leaves through the segment's later pages, reading its layers
//! in large steps, and makes filters for the leaves of the same tree.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_log::{Lsn, Page, PageId};

use crate::layer::{ALL_PAGES, BadBlock, Cursor, PageInput};
use crate::segment::key_filter::Filter;
use crate::segment::{Contents, Segment};
use crate::store::{Store, UnfilteredLeaf};

/// A walk ends after this many pages, so that it soon goes on from where the probes are.
const MAX_WALK_PAGES: usize = 2048;
/// A page in a walk costs about this fraction of a probe's own read. So a walk ends when it has passed
/// that many pages for each filter that it has made lately, beyond a start of so many filters.
const PAGES_PER_FILTER: usize = 8;
const MOST_FILTERS_OWED: usize = 8;
/// Opening the layers costs about as much as this many probes. A walk that makes fewer filters is followed
/// by a rest, which bounds the waste where a tree's leaves are few or far apart.
const LEAST_FILTERS: usize = 16;
const REST: Duration = Duration::from_millis(100);

pub async fn run(store: Arc<Store>) {
    while let Some(leaf) = store.unfiltered.leaves.pop().await {
        let Some(segment) = store.segment(leaf.group) else { continue };
        let made = walk(&store, &segment, leaf).await.unwrap_or_default();
        store.check_for_damage(&segment);
        if made < LEAST_FILTERS {
            store.host.sleep(REST).await;
        }
    }
}

/// Returns how many filters it made. It stops when their room is full, since no filter that is in use
/// should give way to one that may never be.
async fn walk(store: &Store, segment: &Segment, from: UnfilteredLeaf) -> Result<usize, BadBlock> {
    if store.filter_room.is_full() {
        return Ok(0);
    }
    let stack = segment.stack();
    let (access, step_bytes) = (store.background_access(), store.limits.step_bytes);
    let pages = PageId(from.page.0.saturating_add(1))..=*ALL_PAGES.end();
    let opening =
        stack.layers().iter().map(|it| Cursor::open(it, access, step_bytes, pages.clone()));
    let mut cursors = try_join_all(opening.collect::<Vec<_>>()).await?;

    let most_patience = MOST_FILTERS_OWED * PAGES_PER_FILTER;
    let (mut made, mut patience) = (0, most_patience);
    for _ in 0..MAX_WALK_PAGES {
        let Some(id) = cursors.iter().filter_map(Cursor::page).min() else { break };
        let mut input = PageInput::default();
        for cursor in cursors.iter_mut().filter(|cursor| cursor.page() == Some(id)) {
            cursor.take(id, &mut input, step_bytes).await?;
        }
        // A page with a long history may not fit in memory. Its filter is left to its first probe.
        if input.bytes() >= step_bytes {
            break;
        }
        patience -= 1;
        let is_wanted = |page: &Page| (page.tree(), page.level()) == (from.tree, 0);
        let has_filter = segment.contents.lock().filters.has(id);
        if !has_filter && let Some(leaf) = newest_version(&input).filter(is_wanted) {
            let filter = Filter::of(&leaf);
            let Contents { tail, filters, .. } = &mut *segment.contents.lock();
            if !filters.keep_unasked((&store.filter_room, tail), id, filter, stack.upto()) {
                break;
            }
            store.metrics.filters_made_ahead.inc();
            made += 1;
            patience = most_patience.min(patience + PAGES_PER_FILTER);
        }
        if patience == 0 {
            break;
        }
    }
    Ok(made)
}

/// Returns the page after all that a segment's layers have for it, if that is sound.
fn newest_version(input: &PageInput) -> Option<Page> {
    let version = input.advance(None, Lsn::MAX).ok()??;
    version.page.check().is_ok().then_some(version.page)
}
