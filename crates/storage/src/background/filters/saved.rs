//! Saves each segment's key filters in a file, and restores them (R14).
//!
//! A file is true as of one slice of the layers, and stays so whatever is flushed, merged or copied later. To
//! restore it, the layers that end after that slice are read beside it. It is saved again when those have become
//! much larger than itself. So saving writes a fraction of what the segment's flushes and merges do, and only on
//! the copy that is probed. Nothing relies on a file: without it, the filters are made from all the layers.
//!
//! A filter that a split has just renewed says nothing of earlier slices. So a file is written as of the newest slice
//! that the filters have taken in, and stays a draft until a flush has put that slice in the layers.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use ledgerline_host::File;
use ledgerline_log::{Lsn, PageId, varint};
use ledgerline_protocol::SegmentId;

use super::{Earlier, walk};
use crate::format::files::{DRAFT_SUFFIX, seal, synced};
use crate::format::filter_file::FilterChunk;
use crate::layer::{ALL_PAGES, MAX_REMOVED_FILES};
use crate::segment::bloom::Filter;
use crate::segment::key_filter::Trees;
use crate::segment::{Contents, Segment};
use crate::store::Store;

/// Filters are saved again once the later layers are this many times their size...
const LATER_PER_SAVED: u64 = 4;
/// ...and this fraction of the segment.
const LATER_SHARE: u64 = 16;
/// They are also saved again once they have grown by this fraction, as they do while they are made in bulk.
const GROWTH_SHARE: u64 = 4;
/// Filters that take less than this fraction of their segment are few enough to be made again by their probes.
const LEAST_SHARE: u64 = 128;
/// A segment with less than this fraction of the probes that the node's busiest has is asked only while another
/// copy is late.
const LEAST_PROBE_SHARE: usize = 16;
/// A file takes no more than this fraction of the disk's spare room.
const SPARE_SHARE: u64 = 8;
/// The journal's task waits for a segment's lock, so no more filters than this are visited under it.
const FILTERS_PER_LOCK: usize = 256;

/// The files of one task's segments.
pub struct SavedFiles<'a> {
    store: &'a Store,
    task: usize,
    files: BTreeMap<SegmentId, Saved>,
    /// These are ahead of their segments' layers. A start removes them.
    drafts: BTreeMap<SegmentId, Saved>,
}

#[derive(Clone, Copy, Default)]
struct Saved {
    upto: Lsn,
    /// What its filters took in memory, when they were saved or restored.
    bytes: u64,
}

impl<'a> SavedFiles<'a> {
    /// The start has removed the files that are ahead of their segments' layers.
    pub async fn find(store: &'a Store, task: usize) -> Self {
        let mut found = Self { store, task, files: BTreeMap::new(), drafts: BTreeMap::new() };
        for name in store.disk.list().await.unwrap_or_default() {
            // The names are sorted, so a segment's newest file comes last.
            if let Some((segment, upto)) = store.identity.filter_file_of(&name)
                && found.is_for(segment)
            {
                found.replace(segment, Some(Saved { upto, bytes: 0 })).await;
            }
        }
        found
    }

    pub fn is_for(&self, segment: SegmentId) -> bool {
        self.store.unfiltered.task_of(segment) == self.task
    }

    /// Restores the segment's filters, unless it has no file or they are restored already. Says whether it tried.
    pub async fn restore(&mut self, segment: &Segment) -> bool {
        let store = self.store;
        let Some(saved) = self.files.get_mut(&segment.id) else { return false };
        {
            let Contents { tail, filters, .. } = &mut *segment.contents.lock();
            if filters.mark_restored(&store.filter_room, tail) {
                return false;
            }
        }
        let is_whole = load(store, segment, saved.upto).await.is_some();
        saved.bytes = segment.contents.lock().filters.bytes() as u64;
        if !is_whole {
            self.replace(segment.id, None).await;
        }
        store.check_for_damage(segment);
        true
    }

    /// Saves the filters that are due, and removes the files that are no longer worth their room.
    pub async fn bring_up_to_date(&mut self) {
        let (store, segments) = (self.store, self.store.segments());
        for id in Vec::from_iter(self.files.keys().copied()) {
            if store.is_short_of_room() || segments.values().all(|segment| segment.id != id) {
                self.replace(id, None).await;
            }
        }
        let weight = |segment: &Segment| segment.contents.lock().filters.weight();
        let most_weight = segments.values().map(|segment| weight(segment)).max().unwrap_or(0);
        for segment in segments.values() {
            if !self.is_for(segment.id) || self.drafts.contains_key(&segment.id) {
                continue;
            }
            let saved = self.files.get(&segment.id).copied();
            let (stack, bytes, is_restored, covered) = {
                let Contents { stack, filters, .. } = &*segment.contents.lock();
                (stack.clone(), filters.bytes() as u64, filters.is_restored(), filters.covered())
            };
            let Saved { upto, bytes: saved_bytes } = saved.unwrap_or_default();
            let later = stack.layers().iter().filter(|layer| layer.info.upto > upto);
            let later_bytes: u64 = later.map(|layer| layer.info.bytes).sum();
            let is_minor = bytes <= stack.bytes() / LEAST_SHARE
                || weight(segment) < most_weight / LEAST_PROBE_SHARE;
            // The few filters that probes have made since the others were given up must not replace the file.
            if saved.is_some() && !is_restored || is_minor {
                if later_bytes > stack.bytes() / 2 {
                    self.replace(segment.id, None).await;
                }
                continue;
            }
            let is_old = later_bytes > (LATER_PER_SAVED * bytes).max(stack.bytes() / LATER_SHARE);
            let has_grown = bytes > saved_bytes + saved_bytes / GROWTH_SHARE;
            let fits = !store.is_short_of_room() && bytes < store.room.spare_bytes() / SPARE_SHARE;
            if (is_old || has_grown) && fits && stack.upto() > Lsn::ZERO {
                drop(stack);
                if write_draft(store, segment, covered).await.is_err() {
                    break;
                }
                self.drafts.insert(segment.id, Saved { upto: covered, bytes });
                let Contents { tail, filters, .. } = &mut *segment.contents.lock();
                filters.mark_restored(&store.filter_room, tail);
            }
        }
        self.settle_drafts().await;
    }

    /// Puts in use the drafts whose slices have reached the layers, and removes those that are no longer wanted.
    async fn settle_drafts(&mut self) {
        let (store, segments) = (self.store, self.store.segments());
        for (id, new) in std::mem::take(&mut self.drafts) {
            let segment = segments.values().find(|it| it.id == id && !store.is_short_of_room());
            if segment.is_some_and(|it| it.stack().upto() < new.upto) {
                self.drafts.insert(id, new);
                continue;
            }
            let draft = draft_name(store, id, new.upto);
            let name = store.identity.filter_file(id, new.upto);
            let is_wanted = segment.is_some() && !store.known().history.is_annulled(new.upto);
            if !is_wanted || store.disk.rename(&draft, &name).await.is_err() {
                store.disk.remove(&draft).await.ok();
                continue;
            }
            synced(&store.host, store.disk.sync_names().await).await;
            // An old file of the same name has just been replaced.
            self.files.retain(|&other, old| (other, old.upto) != (id, new.upto));
            self.replace(id, Some(new)).await;
        }
    }

    /// Notes the segment's new file, or that it is to have none, and removes its old one.
    async fn replace(&mut self, segment: SegmentId, new: Option<Saved>) {
        let old = match new {
            Some(new) => self.files.insert(segment, new),
            None => self.files.remove(&segment),
        };
        if let Some(old) = old {
            let Store { disk, identity, removed_files, .. } = self.store;
            let name = identity.filter_file(segment, old.upto);
            let file = disk.open(&name).await;
            // One that stays is still true, and the next start finds it.
            if disk.remove(&name).await.is_ok()
                && let Ok(file) = file
                && self.store.room.can_wait_for(old.bytes)
            {
                removed_files.offer(file, 1, MAX_REMOVED_FILES).ok();
            }
        }
    }
}

fn draft_name(store: &Store, segment: SegmentId, upto: Lsn) -> String {
    format!("{}{DRAFT_SUFFIX}", store.identity.filter_file(segment, upto))
}

/// Writes and syncs the segment's filters as of the durable slice `upto`.
async fn write_draft(store: &Store, segment: &Segment, upto: Lsn) -> io::Result<()> {
    let draft = draft_name(store, segment.id, upto);
    let file = store.disk.create(&draft).await?;
    let outcome = write_chunks(store, segment, upto, &*file).await;
    if outcome.is_err() {
        store.disk.remove(&draft).await.ok();
    }
    outcome
}

async fn write_chunks(
    store: &Store,
    segment: &Segment,
    upto: Lsn,
    file: &dyn File,
) -> io::Result<()> {
    let mut pages = Vec::new();
    while segment.contents.lock().filters.list_more(&mut pages, FILTERS_PER_LOCK) {}
    pages.sort_unstable();
    pages.dedup();
    let trees = segment.contents.lock().filters.trees();
    let (mut rest, mut offset) = (&pages[..], 0);
    while !rest.is_empty() {
        let (mut encoded, mut last_page, mut last_written) = (Vec::new(), PageId(0), PageId(0));
        while encoded.len() < store.limits.step_bytes && !rest.is_empty() {
            let filters = &mut segment.contents.lock().filters;
            for &page in rest.split_off(..rest.len().min(FILTERS_PER_LOCK)).expect("so many") {
                if let Some(filter) = filters.true_at(page, upto) {
                    varint::put(&mut encoded, page.0 - last_written.0);
                    varint::put(&mut encoded, filter.bytes() as u64);
                    filter.write_bits(&mut encoded);
                    last_written = page;
                }
                last_page = page;
            }
        }
        let sealed = seal(&FilterChunk {
            disk: store.identity.id,
            segment: segment.id,
            upto,
            trees: trees.clone(),
            last_page: if rest.is_empty() { *ALL_PAGES.end() } else { last_page },
            filters: encoded.into(),
        });
        // As with a layer, the disk is left to the journal for as long as each step took.
        let began = store.host.now();
        file.write_at(offset, &sealed).await?;
        synced(&store.host, file.sync().await).await;
        store.host.sleep(store.host.now().since(began)).await;
        offset += sealed.len() as u64;
        store.metrics.filter_written.inc_by(sealed.len() as u64);
    }
    Ok(())
}

/// Brings the filters of a file up to the layers' end, and keeps them while there is room. `None` if the file or
/// a layer is bad.
async fn load(store: &Store, segment: &Segment, upto: Lsn) -> Option<()> {
    let file = store.disk.open(&store.identity.filter_file(segment.id, upto)).await.ok()?;
    let (mut offset, mut first_page) = (0, *ALL_PAGES.start());
    loop {
        let (chunk, end) = FilterChunk::read(&*file, offset).await?;
        let pages = first_page..=chunk.last_page;
        let filters = decode(&chunk.filters, upto)?;
        let is_ours =
            (chunk.disk, chunk.segment, chunk.upto) == (store.identity.id, segment.id, upto);
        // The layers are read only for these pages, so the filter of any other would miss its later keys.
        if !is_ours || !filters.iter().all(|(page, _)| pages.contains(page)) {
            return None;
        }
        let mut trees = Trees::default();
        for &tree in &chunk.trees {
            trees.add(tree);
            segment.contents.lock().filters.follow_splits_of(tree);
        }
        let (mut earlier, mut next) = (Earlier { upto, filters }, Some(first_page));
        while let Some(from) = next {
            // A copy of a peer's layers has the segment give up all its filters.
            if store.filter_room.is_full() || !segment.contents.lock().filters.is_restored() {
                return Some(());
            }
            next = walk(store, segment, from..=chunk.last_page, &trees, &mut earlier).await.ok()?;
        }
        let Some(after) = chunk.last_page.0.checked_add(1) else { return Some(()) };
        (offset, first_page) = (end, PageId(after));
    }
}

fn decode(mut encoded: &[u8], since: Lsn) -> Option<VecDeque<(PageId, Filter)>> {
    let mut filters = VecDeque::<(PageId, Filter)>::new();
    while !encoded.is_empty() {
        let distance = varint::take(&mut encoded).ok()?;
        let page = match filters.back() {
            Some((last, _)) => last.0.checked_add(distance).filter(|_| distance > 0)?,
            None => distance,
        };
        let bits = varint::take_bytes(&mut encoded).ok()?;
        filters.push_back((PageId(page), Filter::from_bits(bits, since)?));
    }
    Some(filters)
}
