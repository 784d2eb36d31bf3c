//! Makes key filters for many leaves at once, and keeps them on the disk (R14).
//!
//! Filters start empty after a restart, or when a group's probes move to this copy. Under random keys each
//! leaf would then cost a random read of every layer that has some of its records. So this task restores the
//! filters that were saved (`filters/saved.rs`). While probes still keep finding none, it goes once round each
//! of their segments, reading its layers in large steps, and makes filters for the leaves of every tree that has
//! been probed.

mod saved;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn, PageId};
use rustc_hash::FxHashMap;

use self::saved::SavedFiles;
use crate::layer::{ALL_PAGES, BadBlock, Cursor, PageInput};
use crate::segment::bloom::Filter;
use crate::segment::key_filter::Trees;
use crate::segment::{Contents, Segment};
use crate::store::{Store, UnfilteredLeaf};

/// A walk ends after this many pages, so that the segments take turns and old layers are let go.
const MAX_WALK_PAGES: usize = 2048;
/// A segment that has been gone round is left alone for this long, unless another tree is probed. What
/// still lacks a filter is new, or has had to give it up.
const REST: Duration = Duration::from_secs(60);
/// How often, within [`crate::Limits::flush_age`], the task looks for filters that are due to be saved.
const LOOKS_PER_FLUSH_AGE: u32 = 8;

/// How far a segment has been gone round.
#[derive(Clone, Copy)]
enum Lap {
    At(PageId),
    EndedAt(Instant),
}

/// What a walk knows before it reads any layer.
#[derive(Default)]
struct Earlier {
    /// Each of the filters has every key that its page had as of this slice.
    upto: Lsn,
    /// In the order of their pages.
    filters: VecDeque<(PageId, Filter)>,
}

/// Runs one of the tasks. Commits are slow until the filters are there, so several share the segments.
pub async fn run(store: Arc<Store>, task: usize) {
    let (mut trees, mut laps) = (Trees::default(), FxHashMap::<GroupId, Lap>::default());
    let mut files = SavedFiles::find(&store, task).await;
    for segment in store.segments().values() {
        files.restore(segment).await;
    }
    let look_every = store.limits.flush_age / LOOKS_PER_FLUSH_AGE;
    let mut looked = store.host.now();
    while !store.is_stopped() {
        if store.host.now().since(looked) >= look_every {
            files.bring_up_to_date().await;
            looked = store.host.now();
        }
        let next = store.host.timeout(look_every, store.unfiltered.leaves[task].pop()).await;
        let Some(UnfilteredLeaf { group, tree }) = next.flatten() else { continue };
        let Some(segment) = store.segment(group).filter(|it| files.is_for(it.id)) else { continue };
        if files.restore(&segment).await {
            continue;
        }
        let had_room = !trees.is_full();
        if trees.add(tree) && had_room {
            laps.retain(|_, lap| matches!(lap, Lap::At(_)));
        }
        let from = match laps.get(&group) {
            // No filter that is in use should give way to one that may never be.
            _ if store.filter_room.is_full() => continue,
            Some(&Lap::At(page)) => page,
            Some(&Lap::EndedAt(ended)) if store.host.now().since(ended) < REST => continue,
            Some(Lap::EndedAt(_)) | None => *ALL_PAGES.start(),
        };
        let (pages, mut nothing) = (from..=*ALL_PAGES.end(), Earlier::default());
        let next = walk(&store, &segment, pages, &trees, &mut nothing).await.ok().flatten();
        laps.insert(group, next.map_or(Lap::EndedAt(store.host.now()), Lap::At));
        store.check_for_damage(&segment);
    }
}

/// Gives filters to some of `pages`, from the first on: to those that have an earlier one, and to the leaves
/// of `trees` that have a base in the layers after that. Returns the page to go on from, unless none is left.
async fn walk(
    store: &Store,
    segment: &Segment,
    pages: RangeInclusive<PageId>,
    trees: &Trees,
    earlier: &mut Earlier,
) -> Result<Option<PageId>, BadBlock> {
    let stack = segment.stack();
    let (access, step_bytes) = (store.background_access(), store.limits.step_bytes);
    let later = stack.layers().iter().filter(|layer| layer.info.upto > earlier.upto);
    let opening = later.map(|it| Cursor::open(it, access, step_bytes, pages.clone()));
    let mut cursors = try_join_all(opening.collect::<Vec<_>>()).await?;
    let next_page = |cursors: &[Cursor<'_>], earlier: &Earlier| {
        let first_saved = earlier.filters.front().map(|&(page, _)| page);
        cursors.iter().filter_map(Cursor::page).chain(first_saved).min()
    };

    let mut input = PageInput::default();
    for _ in 0..MAX_WALK_PAGES {
        let Some(id) = next_page(&cursors, earlier) else { break };
        let after = id.0.checked_add(1).map(PageId).filter(|after| pages.contains(after));
        let old = earlier.filters.pop_front_if(|(page, _)| *page == id).map(|(_, filter)| filter);
        input.clear();
        for cursor in cursors.iter_mut().filter(|cursor| cursor.page() == Some(id)) {
            cursor.take(id, &mut input, step_bytes).await?;
        }
        // A page with a long history may not fit in memory. Its filter is left to its first probe.
        if input.bytes() >= step_bytes {
            return Ok(after);
        }
        if segment.contents.lock().filters.has(id) {
            continue;
        }
        // An image stands for records that are gone, so an old filter cannot be brought past one.
        let is_folded = input.images.iter().any(|image| image.lsn > earlier.upto);
        let (filter, count) = match old.filter(|_| !is_folded) {
            Some(old) => {
                let filter = brought_forward(old, &input, earlier.upto..=stack.upto());
                (Some(filter), &store.metrics.filters_loaded)
            }
            None => (of_newest_version(&input, trees), &store.metrics.filters_made_ahead),
        };
        if let Some(filter) = filter {
            let Contents { tail, filters, .. } = &mut *segment.contents.lock();
            if !filters.keep_unasked((&store.filter_room, tail), id, filter, stack.upto()) {
                return Ok(after);
            }
            count.inc();
        }
    }
    Ok(next_page(&cursors, earlier))
}

/// Takes a filter from the first of `slices` to the last, given its page's records in between.
fn brought_forward(mut filter: Filter, input: &PageInput, slices: RangeInclusive<Lsn>) -> Filter {
    for at in input.changes.count_upto(*slices.start())..input.changes.len() {
        filter.add_record(input.changes.get(at).1);
    }
    // A layer may have dropped the records before one that formats the page.
    filter.since = *slices.end();
    filter
}

/// Makes the filter of a page after all that some top layers have for it, if it is a sound leaf of `trees`.
fn of_newest_version(input: &PageInput, trees: &Trees) -> Option<Filter> {
    trees.filter_of(&input.advance(None, Lsn::MAX).ok()??.page)
}
