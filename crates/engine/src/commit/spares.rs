//! Using the memory of applied commits again.
//!
//! A commit's memory is allocated by a client's thread and freed by the applier. The allocator would
//! pass it back in linked lists, which cost the client's thread a cache miss for each block. Here it
//! goes back in arrays, so a thread knows the next addresses and prefetches them.

use std::cell::RefCell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_log::prefetch;
use parking_lot::Mutex;

use super::Commit;
use super::writes::Buffers;

/// Threads take this many spares at a time.
const SPARES_PER_BUNDLE: usize = 32;
/// Bounds the pool at 16 MB, which is about as many small commits as may be in flight.
const MAX_BUNDLES: usize = 512;

thread_local! {
    /// What is left of the last bundle that this thread took.
    static AT_HAND: RefCell<Vec<Spare>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Spare {
    /// An old commit, which is kept only so that its allocation can be used again.
    pub commit: Box<Commit>,
    pub buffers: Buffers,
}

#[derive(Default)]
pub(crate) struct Spares {
    /// The spares that no thread has taken. No bundle is empty.
    bundles: Mutex<Vec<Vec<Spare>>>,
    /// Whether there is a bundle, so that an empty pool costs no lock.
    has_any: AtomicBool,
}

impl Spares {
    /// Takes a spare, and prefetches the one that this thread will take next.
    #[inline]
    pub fn take(&self) -> Option<Spare> {
        AT_HAND.with_borrow_mut(|at_hand| {
            let spare = at_hand.pop();
            if at_hand.is_empty() && self.has_any.load(Relaxed) {
                *at_hand = self.take_bundle();
            }
            if let Some(next) = at_hand.last() {
                prefetch::whole(&*next.commit);
                next.buffers.prefetch();
            }
            spare
        })
    }

    fn take_bundle(&self) -> Vec<Spare> {
        let mut bundles = self.bundles.lock();
        self.has_any.store(bundles.len() > 1, Relaxed);
        bundles.pop().unwrap_or_default()
    }

    /// Keeps those of the commits that are small, as far as there is room.
    pub(super) fn recycle(&self, commits: impl Iterator<Item = Box<Commit>>) {
        // Every worker has read them, so each must first be taken back from other cores' caches.
        let commits: Vec<_> = commits.inspect(|commit| prefetch::whole(&**commit)).collect();
        let small = commits.into_iter().filter(|commit| commit.large.is_none());
        let mut spares = small.filter_map(|mut commit| {
            let buffers = std::mem::take(&mut commit.writes).into_buffers()?;
            (commit.changes, commit.group) = (None, None);
            Some(Spare { commit, buffers })
        });
        loop {
            let bundle: Vec<_> = spares.by_ref().take(SPARES_PER_BUNDLE).collect();
            let mut bundles = self.bundles.lock();
            if bundle.is_empty() || bundles.len() == MAX_BUNDLES {
                return;
            }
            bundles.push(bundle);
            self.has_any.store(true, Relaxed);
        }
    }
}
