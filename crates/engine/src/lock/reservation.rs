//! Reservations: locks that a client did not ask for, which the retry of a transaction takes so that
//! it does not lose the same race again (`transaction/seniority.rs`).
//!
//! A reservation lies in the lock table like a row lock, under the bits that a row never needs for a
//! session. No answer rests on one, so it gives way whenever it could cause more than a delay:
//!
//! - It lapses after a lease, and is then revoked by whoever waits for it. A request that may not
//!   wait, or whose `lock_timeout` is up, revokes it at once.
//! - The wait for one is given up when the lock stops changing hands, and after a bound in any case.
//! - An owner drops its reservations before it waits for any other lock. So a cycle of waits that
//!   passes through a reservation has a member that waits for one, and that member is the victim.
//!
//! A range of keys is reserved as one lock. Commits look for the ranges that they write in, and wait
//! for those locks.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicUsize, fence};
use std::time::Duration;

use parking_lot::RwLock;
use smallvec::SmallVec;

use super::table::{Outcome, Request};
use super::{HeldRow, Locks, Owner, Wait, Wanted};
use crate::tree::KeyRange;
use crate::{Result, TreeId};

/// Bounds the work that reserved ranges add to each commit.
const MAX_RANGES: usize = 64;

/// The ranges that are reserved, or about to be.
#[derive(Default)]
pub(crate) struct ReservedRanges {
    /// The length of `ranges`. While it is zero, a commit does no more than read it.
    count: AtomicUsize,
    ranges: RwLock<Vec<ReservedRange>>,
}

struct ReservedRange {
    /// The key of the range's lock in the lock table.
    key: u64,
    tree: TreeId,
    range: KeyRange,
    /// How many transactions have announced it. Never zero.
    announcers: usize,
}

impl ReservedRanges {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count.load(Relaxed) == 0
    }

    /// Makes a range known to commits. Returns false if there are too many already; otherwise
    /// [`ReservedRanges::withdraw`] must follow.
    pub fn announce(&self, key: u64, tree: TreeId, range: &KeyRange) -> bool {
        let mut ranges = self.ranges.write();
        if let Some(known) = ranges.iter_mut().find(|known| known.key == key) {
            known.announcers += 1;
        } else if ranges.len() < MAX_RANGES {
            ranges.push(ReservedRange { key, tree, range: range.clone(), announcers: 1 });
            self.count.store(ranges.len(), Relaxed);
        } else {
            return false;
        }
        true
    }

    pub fn withdraw(&self, key: u64) {
        let mut ranges = self.ranges.write();
        ranges.retain_mut(|known| {
            known.announcers -= usize::from(known.key == key);
            known.announcers > 0
        });
        self.count.store(ranges.len(), Relaxed);
    }

    /// The locks of the ranges for which `is_written` holds.
    pub fn locks_of(&self, is_written: impl Fn(TreeId, &KeyRange) -> bool) -> SmallVec<[u64; 4]> {
        let ranges = self.ranges.read();
        ranges.iter().filter(|it| is_written(it.tree, &it.range)).map(|it| it.key).collect()
    }
}

impl Locks {
    /// Waits for a reservation, until the owner's lease ends at the latest. `Deadlock` and
    /// `LockTimeout` mean only that it was not had; after the first, drop the others.
    pub async fn reserve(&self, owner: &Arc<Owner>, term: u64, row: HeldRow) -> Result<()> {
        let request = Request { session: true, ..row.request() };
        loop {
            let is_new = match self.try_acquire(owner, request, Wait::Block) {
                Some(is_new) => is_new,
                None => self.wait(owner, request, Wanted::Reservation).await? == Outcome::Granted,
            };
            if !is_new {
                return Ok(());
            }
            // A group that has already found the row free must commit before the retry takes its snapshot.
            fence(SeqCst);
            self.instants.outwait();
            // No answer rests on a reservation, so it stands if another's files cannot be read.
            if self.reveal_listed(owner.id, term, row) != Ok(true) {
                owner.state.lock().reservations.push(request);
                return Ok(());
            }
            self.table.release(owner.id, request);
        }
    }

    /// All of the owner's reservations, and its waits for more, now last for this long.
    pub fn set_lease(&self, owner: &Owner, lease: Duration) {
        owner.lease_end.store((self.host.now() + lease).as_nanos(), Relaxed);
    }

    pub fn drop_reservations(&self, owner: &Owner) {
        let reservations = std::mem::take(&mut owner.state.lock().reservations);
        for request in reservations {
            self.table.release(owner.id, request);
        }
    }

    /// Takes away the reservations that keep a row's lock from `owner`. Returns false if there were
    /// none.
    pub(super) fn revoke_all(&self, owner: &Owner, request: Request) -> bool {
        let reservers = self.table.reservers(owner.id, request);
        for &reserver in &reservers {
            self.table.revoke(reserver, request.key);
        }
        !reservers.is_empty()
    }

    /// Takes away those reservations in the way of `owner` whose leases have ended.
    pub(super) fn revoke_lapsed(&self, owner: &Owner, request: Request) {
        for reserver in self.table.reservers(owner.id, request) {
            let lease_end = self.owners.lock().get(&reserver).map(|it| it.lease_end.load(Relaxed));
            if lease_end.is_some_and(|end| end <= self.host.now().as_nanos()) {
                self.table.revoke(reserver, request.key);
            }
        }
    }
}
