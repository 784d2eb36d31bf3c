//! Makes key filters for many leaves at once, while probes keep finding none (R14).
//!
//! Filters start empty after a restart, or when a group's probes move to this copy. Under random keys each
//! leaf would then cost a random read of every layer that has some of its records. So while such probes come
//! fast, this task goes once round each of their segments, reading its layers in large steps, and makes
//! filters for the leaves of every tree that has been probed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn, Page, PageId};
use rustc_hash::FxHashMap;

use crate::layer::{ALL_PAGES, BadBlock, Cursor, PageInput};
use crate::segment::key_filter::Filter;
use crate::segment::{Contents, Segment};
use crate::store::Store;

/// A walk ends after this many pages, so that the segments take turns and old layers are let go.
const MAX_WALK_PAGES: usize = 2048;
/// Bounds the trees whose leaves get filters in bulk. The one that came first makes way.
const MAX_TREES: usize = 64;
/// A segment that has been gone round is left alone for this long, unless another tree is probed. What
/// still lacks a filter is new, or has had to give it up.
const REST: Duration = Duration::from_secs(60);

/// How far a segment has been gone round.
#[derive(Clone, Copy)]
enum Lap {
    At(PageId),
    EndedAt(Instant),
}

pub async fn run(store: Arc<Store>) {
    let (mut trees, mut laps) = (VecDeque::new(), FxHashMap::<GroupId, Lap>::default());
    while let Some(leaf) = store.unfiltered.leaves.pop().await {
        let Some(segment) = store.segment(leaf.group) else { continue };
        if !trees.contains(&leaf.tree) {
            if trees.len() == MAX_TREES {
                trees.pop_front();
            } else {
                laps.retain(|_, lap| matches!(lap, Lap::At(_)));
            }
            trees.push_back(leaf.tree);
        }
        let from = match laps.get(&leaf.group) {
            // No filter that is in use should give way to one that may never be.
            _ if store.filter_room.is_full() => continue,
            Some(&Lap::At(page)) => page,
            Some(&Lap::EndedAt(ended)) if store.host.now().since(ended) < REST => continue,
            Some(Lap::EndedAt(_)) | None => *ALL_PAGES.start(),
        };
        let next = walk(&store, &segment, from, &trees).await.ok().flatten();
        laps.insert(leaf.group, next.map_or(Lap::EndedAt(store.host.now()), Lap::At));
        store.check_for_damage(&segment);
    }
}

/// Makes filters for the leaves of `trees`, from the page `from` on. Returns the page to go on from, unless
/// the segment has ended.
async fn walk(
    store: &Store,
    segment: &Segment,
    from: PageId,
    trees: &VecDeque<u64>,
) -> Result<Option<PageId>, BadBlock> {
    let stack = segment.stack();
    let (access, step_bytes) = (store.background_access(), store.limits.step_bytes);
    let pages = from..=*ALL_PAGES.end();
    let opening =
        stack.layers().iter().map(|it| Cursor::open(it, access, step_bytes, pages.clone()));
    let mut cursors = try_join_all(opening.collect::<Vec<_>>()).await?;

    for _ in 0..MAX_WALK_PAGES {
        let Some(id) = cursors.iter().filter_map(Cursor::page).min() else { break };
        let after = id.0.checked_add(1).map(PageId);
        let mut input = PageInput::default();
        for cursor in cursors.iter_mut().filter(|cursor| cursor.page() == Some(id)) {
            cursor.take(id, &mut input, step_bytes).await?;
        }
        // A page with a long history may not fit in memory. Its filter is left to its first probe.
        if input.bytes() >= step_bytes {
            return Ok(after);
        }
        let is_wanted = |page: &Page| page.level() == 0 && trees.contains(&page.tree());
        let has_filter = segment.contents.lock().filters.has(id);
        if !has_filter && let Some(leaf) = newest_version(&input).filter(is_wanted) {
            let filter = Filter::of(&leaf);
            let Contents { tail, filters, .. } = &mut *segment.contents.lock();
            if !filters.keep_unasked((&store.filter_room, tail), id, filter, stack.upto()) {
                return Ok(after);
            }
            store.metrics.filters_made_ahead.inc();
        }
    }
    Ok(cursors.iter().filter_map(Cursor::page).min())
}

/// Returns the page after all that a segment's layers have for it, if that is sound.
fn newest_version(input: &PageInput) -> Option<Page> {
    let version = input.advance(None, Lsn::MAX).ok()??;
    version.page.check().is_ok().then_some(version.page)
}
