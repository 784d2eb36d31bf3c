//! The ledger of a disk's room. It decides how much more log the disk can take, and which job may
//! write now. It does no I/O: callers bring it what the file system says is free.
//!
//! Room is given back only by a job that first has to write, so a disk that is quite full could
//! never free itself. The journal and its flush therefore have a standing reserve. Every other job
//! reserves room for a [`Purpose`], uses it, and releases it by dropping its [`Reservation`].

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::format::parity::StripeShape;

/// More than the manifest takes for a layer, or a copy's plan for one.
const MANIFEST_BYTES_PER_LAYER: u64 = 192;
/// With none spare, small merges must still keep the stacks low. Each may use this fraction of what
/// is left.
pub const USABLE_SHARE_FOR_MERGES: u64 = 8;
/// Removed files are freed at once if they take this fraction of the spare room.
const SPARE_SHARE_FOR_REMOVED: u64 = 8;
/// The journal does not grow into the last blocks of the disk, which needs them to free itself.
const BLOCKS_LEFT_FREE: u64 = 16;

#[derive(Clone)]
pub struct Room {
    journal_bytes: u64,
    stripe: StripeShape,
    ledger: Arc<Mutex<Ledger>>,
}

#[derive(Default)]
struct Ledger {
    /// The bytes of records that this boot has journaled.
    journaled: u64,
    journal_file_bytes: u64,
    /// The size of the last manifest that this boot wrote. The next is written before that one goes.
    manifest_bytes: u64,
    layers: LayerSizes,
    /// This is `None` until the disk's free space is known.
    estimate: Option<Estimate>,
    /// There is one for each [`Reservation`].
    entries: BTreeMap<u64, Entry>,
    next_entry: u64,
}

/// What the installed layers take.
#[derive(Clone, Copy, Default)]
pub struct LayerSizes {
    pub count: u64,
    pub live_bytes: u64,
    /// A file goes only with its last layer, so this includes dead ones.
    pub file_bytes: u64,
}

/// The log that the disk could take at the last look, beyond what it needs to rewrite its segments.
#[derive(Clone, Copy)]
struct Estimate {
    bytes: u64,
    /// The count of journaled bytes, from just before.
    journaled: u64,
    /// Whether there was room for the longest merge itself, if not for all that goes with it.
    fits_merge: bool,
}

struct Entry {
    promise: Promise,
    /// What the job has written in place of other layers. That is not lost to the disk.
    rewritten: u64,
    /// Its file may be no larger.
    most_bytes: u64,
}

/// A promise is not lowered as its job writes. So those bytes count twice, which errs towards waiting.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Promise {
    Copy(u64),
    Rewrite(u64),
    /// A merge that may not fit. No other begins meanwhile.
    LoneMerge,
}

#[derive(Clone, Copy)]
pub enum Purpose {
    /// A copy gives back the layers that it replaces only when it is whole, so copies that do not fit
    /// together would all start again for ever. Commits may be waiting, so none waits for a merge.
    /// The manifest that names it may have `new_layers` more than the last.
    Copy { bytes: u64, new_layers: u64 },
    /// A standby's copy must leave the room that the log and the merges need.
    Standby { bytes: u64, new_layers: u64 },
    /// A merge takes what the journal, the copies and the other merges leave. One that does not fit
    /// even alone is tried alone within a bound, since it may write far less than it reads.
    Merge(MergeSizes),
    /// Moving layers as they are may be what lets a merge fit, so it waits only for copies.
    Move { bytes: u64 },
}

#[derive(Clone, Copy)]
pub struct MergeSizes {
    pub input_bytes: u64,
    /// The inputs that have files of their own, and so go at once.
    pub given_back: u64,
    /// The most that other layers take of an input's file. Those must move before the file can go.
    pub to_move: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// It may fit once other jobs have ended.
    Reserved,
    Full,
}

/// The state of the ledger just before the file system was asked. Whatever changes meanwhile is then
/// counted against the disk, and never for it.
#[derive(Clone, Copy)]
pub struct Look {
    journaled: u64,
    unflushed: u64,
    /// What the journal may yet take with no more log: for its flush, and for its own file.
    owed_to_journal: u64,
    rewritten: u64,
    had_copies: bool,
}

#[derive(Clone, Copy)]
pub struct Space {
    look: Look,
    free_bytes: u64,
}

/// What it takes to merge every segment in turn.
#[derive(Clone, Copy)]
pub struct Upkeep {
    /// How many segments grow along with the largest, which is one of them.
    pub segments: u64,
    pub largest_segment: u64,
    /// The live bytes of the fullest file that segments share.
    pub to_move: u64,
    /// The segments that have no file of their own. Each may get one, with a row of parity.
    pub new_files: u64,
}

/// A job's entry in the ledger, which goes when this is dropped.
pub struct Reservation {
    room: Room,
    entry: u64,
}

impl Look {
    pub fn found(self, free_bytes: u64) -> Space {
        Space { look: self, free_bytes }
    }
}

impl Ledger {
    fn usable_bytes(&self) -> u64 {
        let Some(Estimate { bytes, journaled, .. }) = self.estimate else { return u64::MAX };
        bytes.saturating_sub(self.journaled - journaled)
    }

    fn promised(&self, bytes_of: impl Fn(Promise) -> u64) -> u64 {
        self.entries.values().map(|it| bytes_of(it.promise)).fold(0, u64::saturating_add)
    }

    fn for_copies(&self) -> u64 {
        self.promised(|it| if let Promise::Copy(bytes) = it { bytes } else { 0 })
    }

    fn for_rewrites(&self) -> u64 {
        self.promised(|it| match it {
            Promise::Copy(_) => 0,
            Promise::Rewrite(bytes) => bytes,
            Promise::LoneMerge => u64::MAX,
        })
    }

    fn rewritten(&self) -> u64 {
        self.entries.values().map(|it| it.rewritten).sum()
    }
}

impl Room {
    pub fn new(journal_bytes: u64, stripe: StripeShape) -> Self {
        Self { journal_bytes, stripe, ledger: Arc::default() }
    }

    pub fn note_journal(&self, record_bytes: u64, file_bytes: u64) {
        let mut ledger = self.ledger.lock();
        ledger.journaled += record_bytes;
        ledger.journal_file_bytes = file_bytes;
    }

    pub fn note_manifest(&self, bytes: u64) {
        self.ledger.lock().manifest_bytes = bytes;
    }

    pub fn note_layers(&self, layers: LayerSizes) {
        self.ledger.lock().layers = layers;
    }

    pub fn journaled(&self) -> u64 {
        self.ledger.lock().journaled
    }

    pub fn layers(&self) -> LayerSizes {
        self.ledger.lock().layers
    }

    /// How much more log the disk can take, and still flush its journal, merge its largest segment and
    /// give back what that has replaced. All that was journaled since the last look is taken off, so a
    /// load cannot outrun this.
    pub fn usable_bytes(&self) -> u64 {
        self.ledger.lock().usable_bytes()
    }

    /// The last journal's worth is kept for what shrinks the volume.
    pub fn spare_bytes(&self) -> u64 {
        self.usable_bytes().saturating_sub(self.journal_bytes)
    }

    /// Says whether the disk has so much to spare that these bytes of removed files may come back late.
    pub fn can_wait_for(&self, bytes: u64) -> bool {
        bytes < self.spare_bytes() / SPARE_SHARE_FOR_REMOVED
    }

    pub fn is_short(&self) -> bool {
        self.spare_bytes() == 0
    }

    pub fn fits_longest_merge(&self) -> bool {
        self.ledger.lock().estimate.is_none_or(|it| it.fits_merge)
    }

    /// To be called just before asking what is free. `unflushed` is the journal that is in use.
    pub fn look(&self, unflushed: u64) -> Look {
        let ledger = self.ledger.lock();
        let unwritten = self.journal_bytes.saturating_sub(ledger.journal_file_bytes);
        Look {
            journaled: ledger.journaled,
            unflushed,
            owed_to_journal: unflushed + unwritten,
            rewritten: ledger.rewritten(),
            had_copies: ledger.for_copies() > 0,
        }
    }

    /// Estimates [`Self::usable_bytes`] anew. Returns the free space below which the disk is short.
    pub fn estimate(&self, Space { look, free_bytes }: Space, upkeep: Upkeep) -> u64 {
        let mut ledger = self.ledger.lock();
        let for_merge = self.stripe.with_parity(upkeep.largest_segment);
        // Merges under way are using that room as it was meant to be used.
        let merged = look.rewritten.min(ledger.rewritten());
        let fits_merge = free_bytes > for_merge.saturating_sub(merged) + look.owed_to_journal;

        let around_merges = self.stripe.with_parity(upkeep.to_move)
            + upkeep.new_files * self.stripe.row_bytes() as u64
            + ledger.manifest_bytes;
        // Pages are spread over the segments, so the largest grows by its share of all log that is
        // not yet in layers, and its merge then needs that room a second time.
        let count = upkeep.segments.max(1);
        let for_rewriting = for_merge + look.unflushed / count + around_merges;
        let needed = for_rewriting.saturating_sub(merged) + look.owed_to_journal;
        let bytes = free_bytes.saturating_sub(needed) / (count + 1) * count;
        ledger.estimate = Some(Estimate { bytes, journaled: look.journaled, fits_merge });
        needed + self.journal_bytes + self.journal_bytes / count
    }

    pub fn lets_journal_grow(space: Space, growth: u64, block_bytes: u64) -> bool {
        space.free_bytes >= growth + BLOCKS_LEFT_FREE * block_bytes
    }

    pub fn fits(&self, purpose: Purpose, space: Space) -> bool {
        self.judge(&self.ledger.lock(), purpose, space).is_ok()
    }

    pub fn reserve(&self, purpose: Purpose, space: Space) -> Result<Reservation, Shortage> {
        let mut ledger = self.ledger.lock();
        let (promise, most_bytes) = self.judge(&ledger, purpose, space)?;
        let entry = ledger.next_entry;
        ledger.next_entry += 1;
        ledger.entries.insert(entry, Entry { promise, rewritten: 0, most_bytes });
        Ok(Reservation { room: self.clone(), entry })
    }

    /// Returns what the job is promised, and the bound on its file.
    fn judge(
        &self,
        ledger: &Ledger,
        purpose: Purpose,
        space: Space,
    ) -> Result<(Promise, u64), Shortage> {
        let (free_bytes, for_copies) = (space.free_bytes, ledger.for_copies());
        // A file that is whole is still thrown away if the manifest that would name it does not fit.
        let beside_copies = |bytes: u64, manifest_bytes: u64| {
            let bytes = self.stripe.with_parity(bytes);
            match for_copies.saturating_add(bytes) <= free_bytes.saturating_sub(manifest_bytes) {
                true => Ok(bytes),
                false if for_copies > 0 || space.look.had_copies => Err(Shortage::Reserved),
                false => Err(Shortage::Full),
            }
        };
        match purpose {
            Purpose::Standby { bytes, .. }
                if for_copies.saturating_add(self.stripe.with_parity(bytes))
                    > ledger.usable_bytes().saturating_sub(self.journal_bytes) =>
            {
                Err(Shortage::Full)
            }
            Purpose::Copy { bytes, new_layers } | Purpose::Standby { bytes, new_layers } => {
                let manifest_bytes = (ledger.layers.count + new_layers) * MANIFEST_BYTES_PER_LAYER;
                Ok((Promise::Copy(beside_copies(bytes, manifest_bytes)?), u64::MAX))
            }
            Purpose::Move { bytes } => {
                Ok((Promise::Rewrite(beside_copies(bytes, ledger.manifest_bytes)?), u64::MAX))
            }
            Purpose::Merge(sizes) => {
                if let Some(promise) = self.judge_beside_others(ledger, sizes, space) {
                    return Ok((promise, u64::MAX));
                }
                let takes_from_copies =
                    for_copies > 0 && for_copies.saturating_add(sizes.input_bytes) > free_bytes;
                if takes_from_copies || ledger.for_rewrites() > 0 {
                    return Err(Shortage::Reserved);
                }
                // The bound leaves room for the flush that a drop would need. Parity is on top of it.
                let left = self.left_for_merge(sizes, space);
                let bound = left.saturating_sub(self.stripe.with_parity(left) - left);
                Ok((Promise::LoneMerge, bound.max(free_bytes / USABLE_SHARE_FOR_MERGES)))
            }
        }
    }

    fn judge_beside_others(
        &self,
        ledger: &Ledger,
        sizes: MergeSizes,
        space: Space,
    ) -> Option<Promise> {
        let bytes = self.stripe.with_parity(sizes.input_bytes);
        let left = self.left_for_merge(sizes, space).saturating_sub(ledger.for_copies());
        let all = ledger.for_rewrites().checked_add(bytes)?;
        (all <= left).then_some(Promise::Rewrite(bytes))
    }

    /// Inputs that share their files stay on the disk until the other layers have been moved out. So
    /// a merge must leave room for that, or nothing would be given back.
    fn left_for_merge(&self, sizes: MergeSizes, Space { look, free_bytes }: Space) -> u64 {
        let to_move = self.stripe.with_parity(sizes.to_move).saturating_sub(sizes.given_back);
        // At most half, so that the small merges which follow a drop fit a disk that is fuller than this.
        free_bytes.saturating_sub(look.owed_to_journal + to_move.min(free_bytes / 2))
    }
}

impl Reservation {
    fn with_entry<T>(&self, act: impl FnOnce(&mut Entry) -> T) -> T {
        act(self.room.ledger.lock().entries.get_mut(&self.entry).expect("it goes only with this"))
    }

    /// Fails with `FileTooLarge` if a file of this size would be beyond the reservation's bound.
    pub fn check_size(&self, file_bytes: u64) -> io::Result<()> {
        match file_bytes <= self.with_entry(|it| it.most_bytes) {
            true => Ok(()),
            false => Err(io::ErrorKind::FileTooLarge.into()),
        }
    }

    /// Notes that the job has written a file of this size in place of other layers.
    pub fn note_rewritten(&self, file_bytes: u64) {
        self.with_entry(|it| it.rewritten = file_bytes);
    }

    /// Ends the promise to a merge that is done. What it wrote is no longer free, and so needs none.
    pub fn fulfil(&self) {
        self.with_entry(|it| it.promise = Promise::Rewrite(0));
    }

    /// Reserves room for a further merge into the same file, if that fits beside the other jobs.
    pub fn renew(&self, sizes: MergeSizes, space: Space) -> bool {
        let mut ledger = self.room.ledger.lock();
        let Some(promise) = self.room.judge_beside_others(&ledger, sizes, space) else {
            return false;
        };
        ledger.entries.entry(self.entry).and_modify(|it| it.promise = promise);
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.room.ledger.lock().entries.remove(&self.entry);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    /// Its journal of 10 MB has its whole file, and nothing to flush.
    fn room() -> Room {
        let room = Room::new(10 * MB, StripeShape::default());
        room.note_journal(0, 10 * MB);
        room
    }

    fn copy(bytes: u64) -> Purpose {
        Purpose::Copy { bytes, new_layers: 1 }
    }

    fn merge(input_bytes: u64) -> Purpose {
        Purpose::Merge(MergeSizes { input_bytes, given_back: input_bytes, to_move: 0 })
    }

    #[test]
    fn a_job_waits_only_for_those_that_matter_as_much() {
        let (large, moving) = (60 * MB, Purpose::Move { bytes: 60 * MB });
        for (first, second, waits) in [
            (copy(large), copy(large), true),
            (copy(large), merge(large), true),
            (copy(large), moving, true),
            (merge(large), copy(large), false),
            (merge(large), merge(large), true),
            (merge(large), moving, false),
            (moving, copy(large), false),
            (moving, merge(large), true),
        ] {
            let room = room();
            let reserve = |purpose| room.reserve(purpose, room.look(0).found(100 * MB));
            let held = reserve(first).unwrap();
            assert_eq!(reserve(second).err(), waits.then_some(Shortage::Reserved));
            drop(held);
            assert!(reserve(second).is_ok());
        }
    }

    #[test]
    fn a_copy_is_refused_for_good_only_if_no_other_could_have_given_room_back() {
        let room = room();
        let other = room.reserve(copy(MB), room.look(0).found(100 * MB)).unwrap();
        let look = room.look(0);
        drop(other);
        assert_eq!(room.reserve(copy(MB), look.found(MB)).err(), Some(Shortage::Reserved));
        assert_eq!(room.reserve(copy(MB), room.look(0).found(MB)).err(), Some(Shortage::Full));
    }

    #[test]
    fn a_move_leaves_room_for_the_manifest_that_would_name_it() {
        let room = room();
        let (moving, space) = (Purpose::Move { bytes: 10 * MB }, room.look(0).found(11 * MB));
        assert!(room.fits(moving, space));
        room.note_manifest(MB);
        assert!(!room.fits(moving, space));
    }

    #[test]
    fn a_merge_that_may_not_fit_runs_alone_and_leaves_room_for_the_flush() {
        let room = room();
        let space = room.look(8 * MB).found(50 * MB);
        let lone = room.reserve(merge(60 * MB), space).unwrap();
        assert!(lone.check_size(40 * MB).is_ok() && lone.check_size(42 * MB).is_err());
        assert!(!room.fits(merge(1), space));
        lone.fulfil();
        assert!(room.fits(merge(1), space));
    }

    #[test]
    fn log_counts_at_once_and_a_merge_that_is_under_way_costs_nothing() {
        let room = room();
        let upkeep = Upkeep { segments: 4, largest_segment: 30 * MB, to_move: 0, new_files: 0 };
        room.estimate(room.look(0).found(100 * MB), upkeep);
        let usable = room.usable_bytes();
        assert!((50 * MB..56 * MB).contains(&usable), "{usable}");

        let merging = room.reserve(merge(30 * MB), room.look(0).found(100 * MB)).unwrap();
        merging.note_rewritten(20 * MB);
        room.estimate(room.look(0).found(80 * MB), upkeep);
        assert_eq!(room.usable_bytes(), usable);

        room.note_journal(usable - 10 * MB, 10 * MB);
        assert!(room.is_short() && room.usable_bytes() == 10 * MB);
    }
}
