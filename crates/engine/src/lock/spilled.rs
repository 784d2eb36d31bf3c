//! Row locks that a large transaction has moved out of the lock table and its runs, to disk.
//!
//! They are implicit locks, as those of runs are (`runs.rs`). Whoever is granted a row by the table
//! then looks here, and if another owner has a conflicting lock, enters that in the table on the
//! owner's behalf, gives the grant back, and waits as usual.
//!
//! No lock is ever missed, because an owner publishes it here *before* it leaves the table or a run,
//! and everyone else looks here *after* looking there.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::{Mutex, RwLock};

use super::runs::Keyspace;
use super::{HeldRow, Locks, Owner, RowLock, Wait};
use crate::commit::RowKey;
use crate::spill::{FileWriter, Record, Spill, Value};
use crate::{Result, TreeId};

/// The table knows a row only by its hash, so its locks are filed under that, in no real tree.
const BY_HASH: TreeId = TreeId(0);
/// Every row lock mode, in the order of their discriminants.
const MODES: [RowLock; 5] =
    [RowLock::KeyShare, RowLock::Increment, RowLock::Share, RowLock::NoKeyUpdate, RowLock::Update];

/// A superset of some trees, in one word. Trees that were made one after another share no bit.
#[derive(Clone, Copy, Default)]
pub(crate) struct TreeMask(u64);

impl TreeMask {
    #[inline]
    pub fn add(&mut self, tree: TreeId) {
        self.0 |= 1 << (tree.serial() % 64);
    }

    pub fn add_all(&mut self, other: TreeMask) {
        self.0 |= other.0;
    }

    #[inline]
    fn may_have(self, tree: TreeId) -> bool {
        self.0 & 1 << (tree.serial() % 64) != 0
    }
}

/// All the transactions that have spilled locks.
#[derive(Default)]
pub(super) struct Spillers {
    /// The union of those transactions' tree masks. A lock in any other tree costs nothing more.
    trees: AtomicU64,
    /// Each such transaction's locks. This is locked after a run's keys and before any one's state,
    /// which is locked before the table.
    all: RwLock<Vec<Arc<SpilledLocks>>>,
}

/// The row locks that one transaction has on disk.
pub(crate) struct SpilledLocks {
    owner: u32,
    term: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    files: LockFiles,
    /// The locks that others have entered in the table for this owner.
    explicit: Vec<(Origin, HeldRow)>,
}

#[derive(Clone, Default)]
pub(crate) struct LockFiles {
    /// Locks from the table. A record's stamp is the lock's position among the transaction's.
    pub listed: Spill,
    /// Keys from runs, with the stamps that they had there.
    pub from_runs: Spill,
    pub trees: TreeMask,
}

/// What decides whether a rollback to a savepoint frees a lock.
#[derive(Clone, Copy)]
enum Origin {
    Listed { position: u32 },
    Run { stamp: u32 },
}

impl LockFiles {
    /// Adds locks that the transaction took one after another, from its `first` on.
    pub fn add_listed(&mut self, mut file: FileWriter, first: u32, rows: &[HeldRow]) -> Result<()> {
        let mut sorted: Vec<_> = rows.iter().zip(first..).collect();
        sorted.sort_unstable_by_key(|&(row, position)| (row.key, std::cmp::Reverse(position)));
        for (row, stamp) in sorted {
            let key = &row.key.to_be_bytes();
            let mode = [row.lock as u8];
            file.push(Record {
                tree: BY_HASH,
                key,
                stamp,
                value: Some(Value::InMemory(&mode)),
                is_checked: false,
            })?;
        }
        self.listed.add(file)
    }

    /// Finds a lock on the row, whose [`HeldRow::key`] is `hash`, in a mode that passes `matters`.
    fn find(
        &self,
        (tree, key, hash): (TreeId, &[u8], u64),
        matters: impl Fn(RowLock) -> bool,
    ) -> Result<Option<(Origin, RowLock)>> {
        if !self.trees.may_have(tree) {
            return Ok(None);
        }
        if let Some(listed) = self.find_listed(hash, &matters)? {
            return Ok(Some(listed));
        }
        self.from_runs.find(RowKey::new(tree, key), u32::MAX, |record| {
            let lock = mode_of(&record);
            matters(lock).then_some((Origin::Run { stamp: record.stamp }, lock))
        })
    }

    fn find_listed(
        &self,
        hash: u64,
        matters: impl Fn(RowLock) -> bool,
    ) -> Result<Option<(Origin, RowLock)>> {
        self.listed.find(RowKey::new(BY_HASH, &hash.to_be_bytes()), u32::MAX, |record| {
            let lock = mode_of(&record);
            matters(lock).then_some((Origin::Listed { position: record.stamp }, lock))
        })
    }
}

impl SpilledLocks {
    /// Returns a copy of the list of files. Only the owner changes that, so it can work on the copy
    /// and then publish it.
    pub fn files(&self) -> LockFiles {
        self.state.lock().files.clone()
    }

    #[cfg(test)]
    pub fn count_revealed(&self) -> usize {
        self.state.lock().explicit.len()
    }

    /// Whether its owner has no need of `wanted`.
    pub fn covers(&self, tree: TreeId, key: &[u8], wanted: HeldRow) -> Result<bool> {
        let covers = |held: RowLock| held.covers(wanted.lock);
        Ok(self.state.lock().files.find((tree, key, wanted.key), covers)?.is_some())
    }
}

fn mode_of(record: &Record<'_>) -> RowLock {
    let Some(Value::InMemory(&[mode])) = record.value else {
        unreachable!("a lock's value is its mode")
    };
    MODES[usize::from(mode)]
}

fn conflict(held: RowLock, wanted: RowLock) -> bool {
    wanted.mode().conflicts_with(held.mode().bit(false))
}

impl Locks {
    pub fn start_spilling(&self, owner: &Owner, term: u64) -> Arc<SpilledLocks> {
        let spilled = Arc::new(SpilledLocks { owner: owner.id, term, state: Mutex::default() });
        self.spillers.all.write().push(spilled.clone());
        spilled
    }

    /// Makes `files` visible to other owners. Only afterwards may the locks that it adds leave the
    /// table or their runs.
    pub fn publish_spilled(&self, spilled: &SpilledLocks, files: LockFiles) {
        // The lock keeps `end_spilling` from storing a union that lacks these trees.
        let _all = self.spillers.all.read();
        self.spillers.trees.fetch_or(files.trees.0, SeqCst);
        let _closed_after_unlocking = std::mem::replace(&mut spilled.state.lock().files, files);
    }

    /// Releases the listed locks from `position` on, and those that runs took from `stamp` on.
    pub fn truncate_spilled(&self, spilled: &SpilledLocks, position: u32, stamp: u32) {
        let State { files, explicit } = &mut *spilled.state.lock();
        files.listed.truncate(position);
        files.from_runs.truncate(stamp);
        let is_later = |(origin, _): &mut (Origin, HeldRow)| match *origin {
            Origin::Listed { position: own } => own >= position,
            Origin::Run { stamp: own } => own >= stamp,
        };
        for (_, row) in explicit.extract_if(.., is_later) {
            self.table.release(spilled.owner, row.request());
        }
    }

    pub fn end_spilling(&self, spilled: &Arc<SpilledLocks>) {
        self.truncate_spilled(spilled, 0, 0);
        let mut all = self.spillers.all.write();
        all.retain(|other| !Arc::ptr_eq(other, spilled));
        let trees = all.iter().fold(0, |trees, other| trees | other.state.lock().files.trees.0);
        self.spillers.trees.store(trees, SeqCst);
    }

    #[inline]
    pub(super) fn may_be_spilled(&self, (_, tree): Keyspace) -> bool {
        TreeMask(self.spillers.trees.load(SeqCst)).may_have(tree)
    }

    /// Says whether another owner has spilled a lock that conflicts with `wanted`, and enters that in the
    /// table for one who will wait. A scan that skips locked rows would bring them all back into memory.
    pub(super) fn reveal_spilled(
        &self,
        owner: u32,
        (term, tree): Keyspace,
        key: &[u8],
        wanted: HeldRow,
        wait: Wait,
    ) -> Result<bool> {
        let conflicts = |held| conflict(held, wanted.lock);
        self.reveal((owner, term), wanted, wait, |files| {
            files.find((tree, key, wanted.key), conflicts)
        })
    }

    /// Does what `reveal_spilled` does for a reservation, which knows only its row's hash and so
    /// cannot see the keys of runs.
    pub(super) fn reveal_listed(&self, owner: u32, term: u64, wanted: HeldRow) -> Result<bool> {
        let conflicts = |held| conflict(held, wanted.lock);
        self.reveal((owner, term), wanted, Wait::Block, |files| {
            files.find_listed(wanted.key, conflicts)
        })
    }

    fn reveal(
        &self,
        (owner, term): (u32, u64),
        wanted: HeldRow,
        wait: Wait,
        find: impl Fn(&LockFiles) -> Result<Option<(Origin, RowLock)>>,
    ) -> Result<bool> {
        let all = self.spillers.all.read();
        for other in all.iter().filter(|other| other.owner != owner && other.term == term) {
            let mut state = other.state.lock();
            if let Some((origin, lock)) = find(&state.files)? {
                if wait != Wait::No {
                    state.explicit.push((origin, HeldRow { key: wanted.key, lock }));
                    self.table.adopt(other.owner, wanted.key, lock.mode());
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lists the other owners that have spilled any lock on the row whose [`HeldRow::key`] is `hash`,
    /// and those whose files cannot be read.
    pub(super) fn holders_on_disk(
        &self,
        asker: u32,
        (term, tree): Keyspace,
        key: &[u8],
        hash: u64,
    ) -> Vec<u32> {
        if !self.may_be_spilled((term, tree)) {
            return Vec::new();
        }
        let all = self.spillers.all.read();
        let others = all.iter().filter(|other| other.owner != asker && other.term == term);
        let may_hold = |other: &&Arc<SpilledLocks>| {
            !matches!(other.state.lock().files.find((tree, key, hash), |_| true), Ok(None))
        };
        others.filter(may_hold).map(|other| other.owner).collect()
    }

    /// Says whether another owner has spilled a lock that conflicts with `wanted`. If a file cannot
    /// be read, the answer is yes.
    pub(super) fn is_spilled(
        &self,
        owner: u32,
        (term, tree): Keyspace,
        key: &[u8],
        wanted: HeldRow,
    ) -> bool {
        let all = self.spillers.all.read();
        all.iter().filter(|other| other.owner != owner && other.term == term).any(|other| {
            let state = other.state.lock();
            let found = state.files.find((tree, key, wanted.key), |it| conflict(it, wanted.lock));
            !matches!(found, Ok(None))
        })
    }
}
