//! Who holds each lock and who waits for it.
//!
//! A lock is known by a 64-bit hash alone, so a million locks take little room; a collision would
//! only make someone wait. A released lock is not handed to a waiter. The waiter is woken to try
//! again, and meanwhile a running task may take the lock, as a busy row would otherwise stand idle
//! for one wake-up per update. A waiter that *insists* cannot be overtaken.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};

use hashbrown::HashTable;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::mode::{Modes, TRANSACTION_MODES};
use super::queue::Queue;
use super::waiters::{BACK, FRONT, Waiter};
use super::{LockMode, Owner};
use crate::Padded;
use crate::spin::LockSpinning;

const SHARDS: usize = 4096;
const WATCHES: usize = 512;
/// A shard that a large transaction blew up beyond this is shrunk when it empties.
const MAX_IDLE_CAPACITY: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub key: u64,
    pub mode: LockMode,
    pub session: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Granted,
    AlreadyHeld,
    /// Only holders are in the way, and they may be gone in a moment.
    Busy,
    /// A waiter is in the way.
    Behind,
}

/// What a request does if it cannot be granted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stance {
    Leave,
    Queue,
    InsistIfFirst,
    Insist,
    /// Insists, and passes other waiters, as they are waiting for this owner.
    Jump,
}

enum Lock {
    Sole(u32, Modes),
    Shared(Box<Queue>),
}

/// Most shards have at most one lock, which then shares a cache line with the shard's mutex.
#[derive(Default)]
struct Shard {
    first: Option<(u64, Lock)>,
    /// The shard's other locks. They are boxed, so that the rest fits in that line. It is kept when
    /// it empties, unless it is large.
    others: Option<Box<HashTable<(u64, Lock)>>>,
    /// The length of `others`, which can then be skipped without a read of another line.
    other_count: usize,
}

impl Shard {
    #[inline]
    fn get(&mut self, key: u64) -> Option<&mut Lock> {
        match &mut self.first {
            Some((first, lock)) if *first == key => Some(lock),
            _ if self.other_count == 0 => None,
            _ => {
                let entry = self.others.as_mut()?.find_mut(key, |entry| entry.0 == key)?;
                Some(&mut entry.1)
            }
        }
    }

    #[inline]
    fn insert(&mut self, key: u64, lock: Lock) {
        match self.first {
            None => self.first = Some((key, lock)),
            Some(_) => {
                let others = self.others.get_or_insert_default();
                others.insert_unique(key, (key, lock), |entry| entry.0);
                self.other_count += 1;
            }
        }
    }

    #[inline]
    fn remove(&mut self, key: u64) {
        if self.first.take_if(|entry| entry.0 == key).is_none()
            && let Some(others) = &mut self.others
            && let Ok(entry) = others.find_entry(key, |entry| entry.0 == key)
        {
            entry.remove();
            self.other_count -= 1;
            if others.is_empty() && others.capacity() > MAX_IDLE_CAPACITY {
                self.others = None;
            }
        }
    }
}

#[derive(Default)]
struct Guarded {
    shard: Mutex<Shard>,
    /// Counts releases. Those who spin watch this, and leave the mutex to the holder.
    releases: AtomicU32,
    /// One more than `releases` was when somebody last spun here in vain.
    stalled_before: AtomicU32,
    /// Whether the shard has any lock. Written under the mutex, and read without it by loads, which
    /// would otherwise take each shard's cache line from one another for every row.
    occupied: AtomicBool,
}

const _: () = assert!(size_of::<Padded<Guarded>>() == 64, "a lock costs one cache line");

pub(super) struct Table {
    shards: Box<[Padded<Guarded>]>,
    /// Set while a thread has the [`Watch`] of the shards with that remainder.
    watches: Box<[Padded<AtomicBool>]>,
}

/// The turn to spin on a shard's own cache line. If all who want a busy row did that, each release
/// would set off an attempt by every one of them, and the next release would wait behind those.
pub(super) struct Watch<'a>(&'a AtomicBool);

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

impl Table {
    pub fn new() -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Padded::default()).collect(),
            watches: (0..WATCHES).map(|_| Padded::default()).collect(),
        }
    }

    /// Grants a request if it can, and otherwise does what `stance` says. `queued` says that an
    /// earlier attempt joined the queue, which a grant then leaves.
    #[inline]
    pub fn attempt(
        &self,
        owner: &Arc<Owner>,
        request: Request,
        stance: Stance,
        queued: bool,
    ) -> Outcome {
        let Request { key, mode, session } = request;
        let bit = mode.bit(session);
        let mut shard = self.shard(key).lock_spinning();
        let Some(lock) = shard.get(key) else {
            shard.insert(key, Lock::Sole(owner.id, bit));
            self.guarded(key).occupied.store(true, Relaxed);
            return Outcome::Granted;
        };
        match lock {
            Lock::Sole(holder, modes) if *holder == owner.id => add_mode(modes, bit),
            Lock::Sole(_, modes) if stance == Stance::Leave && mode.conflicts_with(*modes) => {
                Outcome::Busy
            }
            _ => lock.queue().attempt(owner, request, stance, queued),
        }
    }

    /// Grants a request if all that is in its way is waits that give way, as those for a row's reservation do.
    pub fn pass_yielders(&self, owner: u32, request: Request, is_row: bool) -> Option<Outcome> {
        let yields =
            |it: &Waiter| if is_row { it.session } else { it.owner.gives_way.load(Relaxed) };
        let mut shard = self.shard(request.key).lock();
        let Some(Lock::Shared(queue)) = shard.get(request.key) else { return None };
        let (mode, place) = (request.mode, queue.waiters.place(owner));
        if queue.holders_in_the_way(owner, mode).next().is_some()
            || queue.waiters.in_the_way(mode, place.unwrap_or(BACK)).any(|waiter| !yields(waiter))
        {
            return None;
        }
        if let Some(place) = place {
            queue.waiters.remove(place);
        }
        Some(queue.grant(owner, mode.bit(request.session)))
    }

    /// Records a lock that its owner already has, by the fast path for weak locks or in a run.
    pub fn adopt(&self, owner: u32, key: u64, mode: LockMode) {
        let mut shard = self.shard(key).lock_spinning();
        match shard.get(key) {
            Some(lock) => _ = lock.queue().grant(owner, mode.bit(false)),
            None => shard.insert(key, Lock::Sole(owner, mode.bit(false))),
        }
        self.guarded(key).occupied.store(true, Relaxed);
    }

    #[inline]
    pub fn release(&self, owner: u32, request: Request) {
        self.remove_modes(owner, request.key, request.mode.bit(request.session));
    }

    /// Takes the owner's reservations off a row.
    pub fn revoke(&self, owner: u32, key: u64) {
        self.remove_modes(owner, key, !TRANSACTION_MODES);
    }

    /// The other owners whose reservations conflict with a request for a row.
    pub fn reservers(&self, owner: u32, request: Request) -> SmallVec<[u32; 2]> {
        self.rivals(owner, request, !TRANSACTION_MODES)
    }

    /// Whether reservations are in the way of a request for a row, and no lock is.
    pub fn is_only_reserved(&self, owner: u32, request: Request) -> bool {
        self.rivals(owner, request, TRANSACTION_MODES).is_empty()
            && !self.reservers(owner, request).is_empty()
    }

    /// The other owners that hold a row's lock, in any mode.
    pub fn other_holders(&self, owner: u32, key: u64) -> SmallVec<[u32; 2]> {
        let request = Request { key, mode: LockMode::AccessExclusive, session: false };
        self.rivals(owner, request, TRANSACTION_MODES)
    }

    /// The other holders that have one of `among` in a mode that conflicts with the request.
    fn rivals(&self, owner: u32, request: Request, among: Modes) -> SmallVec<[u32; 2]> {
        let rival = |&(holder, modes): &(u32, Modes)| {
            (holder != owner && request.mode.conflicts_with(modes & among)).then_some(holder)
        };
        match self.shard(request.key).lock().get(request.key) {
            None => SmallVec::new(),
            Some(Lock::Sole(holder, modes)) => rival(&(*holder, *modes)).into_iter().collect(),
            Some(Lock::Shared(queue)) => queue.holders.iter().filter_map(rival).collect(),
        }
    }

    #[inline]
    fn remove_modes(&self, owner: u32, key: u64, bits: Modes) {
        self.change(key, |lock| match lock {
            Lock::Sole(holder, modes) if *holder == owner => *modes &= !bits,
            // The owner had a reservation, which was revoked.
            Lock::Sole(..) => {}
            Lock::Shared(queue) => queue.holders.retain(|(holder, modes)| {
                if *holder == owner {
                    *modes &= !bits;
                }
                *modes != 0
            }),
        });
    }

    pub fn leave_queue(&self, owner: u32, key: u64) {
        self.change(key, |lock| {
            let queue = lock.queue();
            if let Some(place) = queue.waiters.place(owner) {
                queue.waiters.remove(place);
            }
        });
    }

    /// The owners that a waiter waits for: holders and, if asked, waiters that it may not pass.
    pub fn blockers(&self, owner: u32, request: Request, with_waiters: bool) -> Vec<u32> {
        let mut shard = self.shard(request.key).lock();
        let Some(Lock::Shared(queue)) = shard.get(request.key) else { return Vec::new() };
        let Some(place) = queue.waiters.place(owner) else { return Vec::new() };
        let waiters =
            queue.waiters.in_the_way(request.mode, if with_waiters { place } else { FRONT });
        queue.holders_in_the_way(owner, request.mode).chain(waiters.map(|it| it.id)).collect()
    }

    /// The first of [`Table::blockers`], found without a walk through the whole queue.
    pub fn first_blocker(&self, owner: u32, request: Request) -> Option<u32> {
        let mut shard = self.shard(request.key).lock();
        let Some(Lock::Shared(queue)) = shard.get(request.key) else { return None };
        queue.holders_in_the_way(owner, request.mode).next().or_else(|| {
            let place = queue.waiters.place(owner).unwrap_or(BACK);
            Some(queue.waiters.first_in_the_way(request.mode, place)?.id)
        })
    }

    /// Looks at a lock's queue, if it has one.
    pub fn with_queue<T>(&self, key: u64, look: impl FnOnce(&mut Queue) -> T) -> Option<T> {
        match self.shard(key).lock().get(key)? {
            Lock::Shared(queue) => Some(look(queue)),
            Lock::Sole(..) => None,
        }
    }

    /// Whether anybody waits for the lock in a strong mode.
    pub fn has_strong_waiter(&self, key: u64) -> bool {
        self.with_queue(key, |queue| queue.waiters.modes().any(LockMode::is_strong)) == Some(true)
    }

    /// The owners whose transactions hold a lock, each with its strongest mode.
    pub fn holders(&self, key: u64) -> Vec<(u32, LockMode)> {
        let strongest =
            |&(holder, modes): &(u32, Modes)| Some((holder, LockMode::strongest(modes)?));
        match self.shard(key).lock().get(key) {
            None => Vec::new(),
            Some(Lock::Sole(holder, modes)) => Vec::from_iter(strongest(&(*holder, *modes))),
            Some(Lock::Shared(queue)) => queue.holders.iter().filter_map(strongest).collect(),
        }
    }

    #[inline]
    fn change(&self, key: u64, change: impl FnOnce(&mut Lock)) {
        let Guarded { shard, releases, occupied, .. } = self.guarded(key);
        let mut shard = shard.lock_spinning();
        let Some(lock) = shard.get(key) else { return };
        change(lock);
        let (unused, woken) = match lock {
            Lock::Sole(_, modes) => (*modes == 0, SmallVec::new()),
            Lock::Shared(queue) => {
                (queue.holders.is_empty() && queue.waiters.is_empty(), queue.wake())
            }
        };
        if unused {
            shard.remove(key);
            occupied.store(shard.first.is_some() || shard.other_count > 0, Release);
        }
        releases.store(releases.load(Relaxed).wrapping_add(1), Relaxed);
        drop(shard);
        woken.iter().for_each(|owner| owner.wake.notify_one());
    }

    #[inline]
    pub fn prefetch(&self, key: u64) {
        ledgerline_log::prefetch::for_writing(self.guarded(key));
    }

    /// Whether anybody holds the lock or waits for it.
    #[inline]
    pub fn has_entry(&self, key: u64) -> bool {
        let Guarded { shard, occupied, .. } = self.guarded(key);
        occupied.load(Acquire) && shard.lock().get(key).is_some()
    }

    #[inline]
    pub fn prefetch_look(&self, key: u64) {
        ledgerline_log::prefetch::for_reading(self.guarded(key));
    }

    /// Whether no other holder is in the way of the request, and nobody waits for the lock.
    #[inline]
    pub fn is_free(&self, owner: u32, Request { key, mode, .. }: Request) -> bool {
        let Guarded { shard, occupied, .. } = self.guarded(key);
        !occupied.load(Acquire)
            || match shard.lock_spinning().get(key) {
                None => true,
                Some(Lock::Sole(holder, modes)) => *holder == owner || !mode.conflicts_with(*modes),
                Some(Lock::Shared(queue)) => {
                    queue.waiters.is_empty()
                        && queue.holders_in_the_way(owner, mode).next().is_none()
                }
            }
    }

    pub fn count_waiters(&self, key: u64) -> usize {
        match self.shard(key).lock_spinning().get(key) {
            Some(Lock::Shared(queue)) => queue.waiters.len(),
            _ => 0,
        }
    }

    /// Returns a count that changes whenever the lock is released, and now and then for another
    /// lock.
    #[inline]
    pub fn releases(&self, key: u64) -> u32 {
        self.guarded(key).releases.load(Relaxed)
    }

    /// Takes the turn to spin for the lock, unless another thread has it.
    #[inline]
    pub fn try_watch(&self, key: u64) -> Option<Watch<'_>> {
        let is_taken = &*self.watches[(key >> 32) as usize % WATCHES];
        (!is_taken.load(Relaxed) && !is_taken.swap(true, Relaxed)).then(|| Watch(is_taken))
    }

    /// Notes that a whole spin has passed with the count of releases at this figure.
    pub fn note_stall(&self, key: u64, releases: u32) {
        self.guarded(key).stalled_before.store(releases.wrapping_add(1), Relaxed);
    }

    /// Says whether a stall was noted at this count of releases. Like the count, it may be about
    /// another lock.
    #[inline]
    pub fn is_stalled(&self, key: u64, releases: u32) -> bool {
        self.guarded(key).stalled_before.load(Relaxed) == releases.wrapping_add(1)
    }

    #[inline]
    fn shard(&self, key: u64) -> &Mutex<Shard> {
        &self.guarded(key).shard
    }

    #[inline]
    fn guarded(&self, key: u64) -> &Guarded {
        // The table itself uses the lowest and the highest bits.
        &self.shards[(key >> 32) as usize % SHARDS]
    }
}

#[inline]
pub(super) fn add_mode(modes: &mut Modes, bit: Modes) -> Outcome {
    let held = *modes & bit != 0;
    *modes |= bit;
    if held { Outcome::AlreadyHeld } else { Outcome::Granted }
}

impl Lock {
    fn queue(&mut self) -> &mut Queue {
        if let Self::Sole(holder, modes) = *self {
            *self = Self::Shared(Box::new(Queue::held_by(holder, modes)));
        }
        match self {
            Self::Shared(queue) => queue,
            Self::Sole(..) => unreachable!("just made shared"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_thread_at_a_time_watches_a_lock() {
        let table = Table::new();
        let watch = table.try_watch(7).unwrap();
        assert!(table.try_watch(7).is_none());
        assert!(table.try_watch(7 << 32).is_some());
        drop(watch);
        assert!(table.try_watch(7).is_some());
    }
}
