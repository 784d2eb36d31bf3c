//! Which parts of the journal's file are in use. The journal's task adds frames at one end, and the
//! installation of layers releases them at the other.

use std::collections::VecDeque;
use std::ops::Range;

use ledgerline_log::Lsn;
use ledgerline_protocol::JournalPosition;

use crate::format::manifest::FramePlace;

#[derive(Clone)]
pub struct Ring {
    capacity: u64,
    /// The synced frames that are still needed, each with its highest LSN.
    frames: VecDeque<(FramePlace, Lsn)>,
    /// This is where the next frame goes, unless it has to start the file again.
    next: FramePlace,
}

impl Ring {
    /// Returns a ring with no frames, whose first will be at `next`.
    pub fn new(capacity: u64, next: FramePlace) -> Self {
        Self { capacity, frames: VecDeque::new(), next }
    }

    pub fn next(&self) -> FramePlace {
        self.next
    }

    /// Returns the bytes of the file that the last synced frame takes, if it is still needed.
    pub fn last_frame(&self) -> Option<Range<u64>> {
        self.frames.back().map(|(place, _)| place.offset..self.next.offset)
    }

    /// Returns the position of the last synced frame.
    pub fn position(&self) -> JournalPosition {
        self.next.position.previous()
    }

    fn oldest(&self) -> Option<u64> {
        self.frames.front().map(|(place, _)| place.offset)
    }

    /// Returns the size of the largest frame that fits.
    pub fn room(&self) -> u64 {
        match self.oldest() {
            None => self.capacity,
            Some(oldest) if oldest < self.next.offset => {
                oldest.max(self.capacity - self.next.offset)
            }
            Some(oldest) => oldest - self.next.offset,
        }
    }

    pub fn used(&self) -> u64 {
        match self.oldest() {
            None => 0,
            Some(oldest) if oldest < self.next.offset => self.next.offset - oldest,
            Some(oldest) => self.capacity - oldest + self.next.offset,
        }
    }

    /// Returns where a frame of this size can be written, if there is room for it.
    pub fn place(&self, bytes: u64) -> Option<FramePlace> {
        let offset = if self.next.offset + bytes <= self.capacity { self.next.offset } else { 0 };
        if bytes > self.room() {
            return None;
        }
        let taken = offset..offset + bytes;
        assert!(taken.end <= self.capacity, "a frame must fit in the journal's file");
        assert!(
            self.oldest().is_none_or(|oldest| !taken.contains(&oldest)),
            "a frame must not overwrite one that is still needed"
        );
        Some(FramePlace { position: self.next.position, offset })
    }

    pub fn push(&mut self, place: FramePlace, bytes: u64, highest: Lsn) {
        self.frames.push_back((place, highest));
        self.next = FramePlace { position: place.position.next(), offset: place.offset + bytes };
    }

    /// Returns the first frame whose highest LSN is not `settled`.
    pub fn first_unsettled(&self, settled: impl Fn(Lsn) -> bool) -> FramePlace {
        let first = self.frames.iter().find(|&&(_, highest)| !settled(highest));
        first.map_or(self.next, |&(place, _)| place)
    }

    /// The bytes that no flush can free: those from the first frame that is not `settled` on.
    pub fn pinned(&self, settled: impl Fn(Lsn) -> bool) -> u64 {
        match self.first_unsettled(settled) {
            first if first == self.next => 0,
            first if first.offset < self.next.offset => self.next.offset - first.offset,
            first => self.capacity - first.offset + self.next.offset,
        }
    }

    /// The highest LSN of each frame that is still needed.
    pub fn highest_lsns(&self) -> impl Iterator<Item = Lsn> {
        self.frames.iter().map(|&(_, highest)| highest)
    }

    pub fn needs_before(&self, place: FramePlace) -> bool {
        self.frames.front().is_some_and(|(oldest, _)| oldest.position < place.position)
    }

    /// Releases the frames before `place`. Call this only once the manifest says that replay starts
    /// at `place`.
    pub fn release_before(&mut self, place: FramePlace) {
        while self.needs_before(place) {
            self.frames.pop_front();
        }
    }
}
