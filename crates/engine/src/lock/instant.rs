//! Row locks that a group holds only for the instant in which it is ordered, without entries in the lock table.
//!
//! An entry costs two writes to a cache line that another core had last, and nearly every row of a group is
//! wanted by nobody else. So a group only *looks* at the table. As with runs, two owners never both get a
//! row, because each announces itself before it looks for the other:
//!
//! - A group begins its instant, and then finds that nobody holds or wants the row.
//! - Anyone else takes the lock or a reservation in the table, or starts a run, and then waits until the
//!   present instant has ended. So it finds the group's commit in any view that it takes next.
//!
//! An instant has no wait for a row, a page or a client in it, and lasts some microseconds.

use std::sync::atomic::Ordering::{Acquire, SeqCst};
use std::sync::atomic::fence;

use parking_lot::{Mutex, MutexGuard};

use super::runs::Keyspace;
use super::{HeldRow, Locks, Owner};
use crate::spin::LockSpinning;

#[derive(Default)]
pub(super) struct Instants {
    /// Locked for as long as an instant lasts.
    present: Mutex<()>,
}

impl Instants {
    /// Must follow the announcement of a lock, and a fence.
    #[inline]
    pub fn outwait(&self) {
        if self.present.is_locked() {
            self.present.wait_spinning();
        }
        fence(Acquire);
    }
}

impl Locks {
    /// Until the guard is dropped, the caller has the lock of each row that it then finds [`Locks::is_free`].
    pub fn begin_instant(&self) -> MutexGuard<'_, ()> {
        let guard = self.instants.present.lock_spinning();
        fence(SeqCst);
        guard
    }

    /// Whether it is certain that the owner could have the lock at once. Outside an instant that is only a hint.
    #[inline]
    pub fn is_free(&self, owner: &Owner, space: Keyspace, row: HeldRow) -> bool {
        // A lock that moves to disk is published there before it leaves the table.
        self.table.is_free(owner.id, row.request())
            && !self.may_have_run(space)
            && !self.may_be_spilled(space)
    }

    /// Prefetches the memory that [`Locks::is_free`] reads for this [`HeldRow::key`].
    #[inline]
    pub fn prefetch_look(&self, key: u64) {
        self.table.prefetch_look(key);
    }
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "only real threads can race with an instant")]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;
    use crate::{RowLock, TreeId, Wait, testing};

    const SPACE: Keyspace = (1, TreeId(100));
    const ROW: HeldRow = HeldRow { key: 7, lock: RowLock::NoKeyUpdate };

    /// Runs `take` on another thread, in an instant that has found the row free. It must not return within that.
    fn assert_outwaits(take: impl FnOnce(&Locks, &Arc<Owner>) + Send) {
        let engine = testing::writer();
        let locks = &engine.locks;
        let [group, other] = [0, 1].map(|label| locks.add_owner(label));
        std::thread::scope(|scope| {
            let _instant = locks.begin_instant();
            assert!(locks.is_free(&group, SPACE, ROW));
            let taker = scope.spawn(|| take(locks, &other));
            while locks.is_free(&group, SPACE, ROW) && !taker.is_finished() {
                std::thread::yield_now();
            }
            // The pause only gives a taker that does not wait the time to return.
            std::thread::sleep(Duration::from_millis(100));
            assert!(!taker.is_finished(), "it could read the row before the group's commit");
        });
    }

    #[tokio::test]
    async fn a_row_lock_outwaits_the_instant() {
        assert_outwaits(|locks, owner| {
            assert_eq!(locks.try_lock_row(owner, ROW, Wait::No), Some(true));
            assert_eq!(locks.confirm_row(owner, SPACE, b"key", ROW, Wait::No), Ok(true));
        });
    }

    #[tokio::test]
    async fn a_run_outwaits_the_instant() {
        for lock in [RowLock::NoKeyUpdate, RowLock::Update] {
            assert_outwaits(|locks, owner| {
                assert!(locks.start_run(owner, SPACE, b"key", lock).is_some());
            });
        }
    }

    #[tokio::test]
    async fn a_reservation_outwaits_the_instant() {
        assert_outwaits(|locks, owner| {
            assert_eq!(locks.reserve(owner, SPACE.0, ROW).now_or_never(), Some(Ok(())));
        });
    }
}
