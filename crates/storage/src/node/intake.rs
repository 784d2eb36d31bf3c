//! The append path: slices are linked to their segments and put in the journal's next frame, and
//! complete points move when that frame has been synced (R1).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline_log::{BatchHeader, GroupId, Lsn, Slice, prefetch};
use ledgerline_protocol::History;
use ledgerline_protocol::message::{Progress, SegmentReport};
use rustc_hash::FxHashMap;

use crate::journal::{ENTRY_OVERHEAD, Journal, Linked, NotSaved, Stamp};
use crate::segment::{Contents, Segment, tail};
use crate::store::Store;

/// A flush copies a tail under its lock, so one may not take all the memory.
const TAIL_SHARE_OF_FLUSH: u64 = 8;
/// A slice that is not yet durable pins its frame and all later ones in the ring, and may be waiting
/// for this very node. So slices that are durable, which can come by a copy instead, may fill only
/// this fraction of the ring behind it. The rest is well above the writer's window.
const BACKFILL_SHARE_OF_JOURNAL: u64 = 2;

/// The journal task's side of the node's segments: what each has been sent, and what of that is on
/// disk.
pub struct Intake {
    store: Arc<Store>,
    pub journal: Journal,
    /// One for each of the store's segments. `by_group` and `touched` hold indexes into it.
    slots: Vec<Slot>,
    by_group: FxHashMap<GroupId, usize>,
    /// The slots to acknowledge after the next fsync.
    touched: Vec<usize>,
    /// The header of every batch above the durable point that some segment has a slice of (R4).
    pub headers: BTreeMap<Lsn, BatchHeader>,
    last_header: Lsn,
    /// This says whether the frame has to be saved before the next acknowledgment.
    pub unsaved: bool,
    /// The most that the frame may hold.
    room: usize,
    /// The same for a durable slice, and the durable point, as of the last [`Self::measure_room`].
    backfill_room: usize,
    durable: Lsn,
    held_bytes: usize,
    slices: u64,
    record_bytes: u64,
    tail_too_long: bool,
}

struct Slot {
    segment: Arc<Segment>,
    /// This is what the complete point will be once the frame is saved.
    linked: Lsn,
    touched: bool,
    ends: tail::Ends,
    /// Slices behind a hole, in order. They are not journaled until they link.
    held: VecDeque<Held>,
}

struct Held {
    lsn: Lsn,
    previous: Lsn,
    header: Option<BatchHeader>,
    records: Box<[u8]>,
}

impl Held {
    fn weight(&self) -> usize {
        size_of::<Self>() + self.records.len()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Taken {
    /// Linked, had already, or of no use to this node.
    Done,
    /// The segment should fetch what it lacks, up to this slice.
    Behind,
}

impl Intake {
    pub fn new(store: Arc<Store>, journal: Journal, headers: BTreeMap<Lsn, BatchHeader>) -> Self {
        let mut intake = Self {
            store,
            journal,
            slots: Vec::new(),
            by_group: FxHashMap::default(),
            touched: Vec::new(),
            headers,
            last_header: Lsn::ZERO,
            unsaved: false,
            room: 0,
            backfill_room: 0,
            durable: Lsn::ZERO,
            held_bytes: 0,
            slices: 0,
            record_bytes: 0,
            tail_too_long: false,
        };
        intake.follow_segments();
        intake
    }

    /// Takes up the store's set of segments.
    pub fn follow_segments(&mut self) {
        let mut old: BTreeMap<_, _> = self.slots.drain(..).map(|it| (it.segment.id, it)).collect();
        for segment in self.store.segments().values() {
            let kept = old.remove(&segment.id).filter(|it| Arc::ptr_eq(&it.segment, segment));
            self.slots.push(kept.unwrap_or_else(|| Slot {
                segment: segment.clone(),
                linked: segment.complete(),
                touched: false,
                ends: tail::Ends::default(),
                held: VecDeque::new(),
            }));
        }
        let slots = || self.slots.iter().enumerate();
        self.by_group = slots().map(|(at, slot)| (slot.segment.group, at)).collect();
        self.touched = slots().filter(|(_, slot)| slot.touched).map(|(at, _)| at).collect();
        self.held_bytes = self.slots.iter().flat_map(|slot| &slot.held).map(Held::weight).sum();
    }

    /// Returns how much more the frame can take. Room only grows until the frame is saved.
    pub fn measure_room(&mut self) -> usize {
        let known = self.store.known();
        let ring = self.store.ring.lock();
        let share = self.store.identity.journal_bytes / BACKFILL_SHARE_OF_JOURNAL;
        // Finding what is pinned goes through the frames, so it is left until it could matter.
        let pinned = match ring.used() {
            used if used <= share * 7 / 8 => used,
            _ => ring.pinned(|lsn| known.is_settled(lsn)),
        };
        self.room = ring.room() as usize;
        (self.backfill_room, self.durable) = (share.saturating_sub(pinned) as usize, known.durable);
        self.room.saturating_sub(self.journal.frame.len())
    }

    /// Whether the slice is durable, and would take room that those which are not may need.
    pub fn must_leave_room(&self, slice: &Linked<'_>) -> bool {
        slice.lsn <= self.durable && self.frame_bytes_with(slice) > self.backfill_room
    }

    fn frame_bytes_with(&self, slice: &Linked<'_>) -> usize {
        self.journal.frame.len() + slice.records.len() + ENTRY_OVERHEAD
    }

    /// Prefetches the memory that taking the slice will touch. A batch has a few bytes for each of
    /// hundreds of tails, and each would otherwise be waited for in turn, under its lock.
    #[inline]
    pub fn prefetch(&self, slice: &Slice<'_>) {
        if let Some(&at) = self.by_group.get(&slice.group) {
            prefetch::whole(&*self.slots[at].segment);
            self.slots[at].ends.prefetch(slice.records);
        }
    }

    /// Adds a slice to its segment and to the journal's next frame. If slices before it are
    /// missing, or the journal has no room, it is held in memory until it can be added.
    ///
    /// The slice must not be annulled, and must have its header if it is above the durable point.
    #[inline]
    pub fn take(&mut self, group: GroupId, slice: &Linked<'_>) -> Taken {
        let Some(&at) = self.by_group.get(&group) else { return Taken::Done };
        if !tail::well_formed(slice.records) {
            return Taken::Done;
        }
        let taken = self.link(at, slice);
        if taken == Taken::Behind {
            self.hold(at, slice);
        } else if !self.slots[at].held.is_empty() {
            self.link_held(at);
        }
        taken
    }

    /// Appends the slice if it follows the segment's last one. One that the segment already has is
    /// only acknowledged again.
    #[inline]
    fn link(&mut self, at: usize, slice: &Linked<'_>) -> Taken {
        let fits = self.frame_bytes_with(slice) <= self.room && !self.must_leave_room(slice);
        let slot = &mut self.slots[at];
        let mut contents = slot.segment.contents.lock();
        let end = contents.tail.end();
        if slice.previous > end {
            return Taken::Behind;
        }
        if slice.previous == end {
            if !fits {
                self.store.metrics.dropped.inc();
                return Taken::Behind;
            }
            contents.tail.push(slice.lsn, slice.records);
            slot.ends = contents.tail.ends();
            self.tail_too_long |=
                contents.tail.bytes() as u64 * TAIL_SHARE_OF_FLUSH > self.store.limits.flush_bytes;
            self.journal.frame.add(slot.segment.id, slice);
            slot.linked = slice.lsn;
            self.unsaved = true;
            self.slices += 1;
            self.record_bytes += slice.records.len() as u64;
            if let Some(header) = slice.header.filter(|it| it.lsn != self.last_header) {
                self.headers.insert(header.lsn, header);
                self.last_header = header.lsn;
            }
        }
        if !std::mem::replace(&mut slot.touched, true) {
            self.touched.push(at);
        }
        Taken::Done
    }

    fn hold(&mut self, at: usize, slice: &Linked<'_>) {
        let held = &mut self.slots[at].held;
        let Err(place) = held.binary_search_by_key(&slice.lsn, |held| held.lsn) else { return };
        let Linked { lsn, previous, header, records } = *slice;
        let new = Held { lsn, previous, header, records: records.into() };
        self.held_bytes += new.weight();
        held.insert(place, new);
        // The oldest go first: a peer will have those, but perhaps not yet the newest.
        while self.held_bytes > self.store.limits.held_bytes {
            let Some(oldest) = held.pop_front() else { break };
            self.held_bytes -= oldest.weight();
        }
    }

    fn link_held(&mut self, at: usize) {
        while let Some(held) = self.slots[at].held.pop_front() {
            let Held { lsn, previous, header, .. } = held;
            if self.link(at, &Linked { lsn, previous, header, records: &held.records })
                != Taken::Done
            {
                return self.slots[at].held.push_front(held);
            }
            self.held_bytes -= held.weight();
        }
        self.slots[at].held = VecDeque::new();
    }

    /// Links what a copy of layers, or new room in the journal, has made linkable.
    pub fn resume(&mut self, group: GroupId) {
        let Some(&at) = self.by_group.get(&group) else { return };
        self.link_held(at);
        let slot = &mut self.slots[at];
        let end = slot.segment.end();
        if end > slot.linked {
            // The layers are on disk, but the position has yet to rise past them.
            (slot.linked, self.unsaved) = (end, true);
            if !std::mem::replace(&mut slot.touched, true) {
                self.touched.push(at);
            }
        }
    }

    /// Drops what a longer history annuls (R5). The journal keeps it, and replay drops it again.
    pub fn annul(&mut self, history: &History) {
        for slot in &mut self.slots {
            let Contents { tail, filters, .. } = &mut *slot.segment.contents.lock();
            if tail.annul(|lsn| history.is_annulled(lsn)) {
                filters.after_cut(tail);
                slot.linked = slot.linked.min(tail.end());
                slot.segment.set_complete(slot.segment.complete().min(tail.end()));
                self.store.metrics.annulled.inc();
            }
            slot.held = VecDeque::new();
        }
        self.headers.retain(|&lsn, _| !history.is_annulled(lsn));
        self.held_bytes = 0;
        self.last_header = Lsn::ZERO;
    }

    /// Journals the frame; only then do the complete points move.
    pub async fn save(&mut self, stamp: Stamp) -> Result<(), NotSaved> {
        let slots = &self.slots;
        let touched = &self.touched;
        for &at in touched {
            let Slot { segment, linked, .. } = &slots[at];
            assert!(segment.complete() <= *linked, "only a cut may move a complete point back");
        }
        let advance = || {
            for &at in touched {
                slots[at].segment.set_complete(slots[at].linked);
            }
        };
        self.journal.save(&self.store, stamp, advance).await?;
        // This looks at every segment, which is too much for each fsync of a release build.
        debug_assert!(
            slots.iter().all(|slot| slot.linked == slot.segment.complete()),
            "the fsync must complete every slice that was linked before it"
        );
        self.unsaved = false;
        while self.headers.first_key_value().is_some_and(|(&lsn, _)| lsn <= stamp.durable) {
            self.headers.pop_first();
        }
        self.store.metrics.slices.inc_by(std::mem::take(&mut self.slices));
        let record_bytes = std::mem::take(&mut self.record_bytes);
        self.store.metrics.record_bytes.inc_by(record_bytes);
        self.store.room.note_journal(record_bytes, self.journal.file_bytes());
        if std::mem::take(&mut self.tail_too_long) {
            self.store.flush_wanted.notify_one();
        }
        Ok(())
    }

    /// Returns the complete points to acknowledge: those of every segment if `all`, and otherwise
    /// those of the segments that were sent slices, once their frame has been saved.
    pub fn take_progress(&mut self, all: bool) -> Vec<Progress> {
        let of =
            |slot: &Slot| Progress { segment: slot.segment.id, complete: slot.segment.complete() };
        let progress = match (all, self.unsaved) {
            (true, _) => self.slots.iter().map(of).collect(),
            (false, true) => Vec::new(),
            (false, false) => self.touched.iter().map(|&at| of(&self.slots[at])).collect(),
        };
        if !self.unsaved {
            self.touched.drain(..).for_each(|at| self.slots[at].touched = false);
        }
        progress
    }

    /// Reports, for recovery, each segment's slices above `durable` that are on disk, and their
    /// headers.
    pub fn report(&self, durable: Lsn) -> (Vec<SegmentReport>, Vec<BatchHeader>) {
        let mut batches = BTreeMap::new();
        let report = |Slot { segment, .. }: &Slot| {
            let (complete, tail) = (segment.complete(), &segment.contents.lock().tail);
            let above: Vec<Lsn> = tail.between(durable, complete).map(|(lsn, _)| lsn).collect();
            batches.extend(above.iter().filter_map(|lsn| self.headers.get_key_value(lsn)));
            let settled = tail.last_upto(durable).min(complete);
            SegmentReport { segment: segment.id, settled, above }
        };
        let segments = self.slots.iter().map(report).collect();
        (segments, batches.into_values().copied().collect())
    }
}
