//! Telling whether a row is still at its key, and following it if that was changed.
//!
//! At READ COMMITTED a statement goes on with the newest version of each row that it found in its
//! snapshot. The notes that lead to that version are in `commit/departures.rs`.

use super::rows::{Newest, Source};
use super::{Isolation, Transaction};
use crate::commit::{CommitNumber, Departures, Fate, RowKey};
use crate::{Blob, Error, Result, RowLock, Snapshot, TreeId, Wait};

/// What a statement finds when it comes to lock a row of its snapshot.
pub enum Followed {
    Locked(Blob),
    /// Another transaction has deleted it.
    Gone,
    /// This transaction has written or deleted it since the snapshot.
    Rewritten,
}

/// How far a transaction's row locks had got just before it locked a row.
#[derive(Clone, Copy)]
pub(super) struct LockMark {
    row_locks: usize,
    stamp: u32,
}

impl Snapshot {
    /// What first became of the row that had this key after `commit`, which is no older than the snapshot.
    /// Where the notes have been forgotten, the commits themselves may still show that it stayed.
    fn fate(&self, departures: &Departures, commit: CommitNumber, row: RowKey<'_>) -> Fate {
        let has_stayed =
            || self.view.chunks.last().is_some_and(|it| it.keeps_key_after(row, commit));
        match departures.fate_after(commit, row) {
            Fate::StayedOrDeleted | Fate::Unknown if has_stayed() => Fate::Stayed,
            fate => fate,
        }
    }
}

impl Transaction {
    #[inline]
    pub(super) fn lock_mark(&self) -> LockMark {
        LockMark { row_locks: self.count_row_locks(), stamp: self.writes.stamp() }
    }

    /// Releases the row locks that were taken since `mark`.
    pub(super) fn unlock_since(&mut self, mark: LockMark) {
        self.unlock_rows_since(mark.row_locks, mark.stamp);
    }

    /// Locks the newest version of the row that `snapshot` has at `key`, and leaves that version's
    /// key in `key`. Above READ COMMITTED, it fails if another transaction has changed the row.
    pub async fn follow_and_lock(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &mut Vec<u8>,
        mode: RowLock,
        wait: Wait,
    ) -> Result<Followed> {
        let found = self.lock_in_place(snapshot, true, (tree, key), mode, wait).await?;
        if matches!(found, Followed::Locked(_)) || !self.may_have_moved_rows(snapshot, tree) {
            return Ok(found);
        }
        Box::pin(self.follow(snapshot, tree, key, mode, wait)).await
    }

    /// Whether a row of `tree` that is missing from its key is worth following.
    #[inline]
    pub fn may_have_moved_rows(&self, snapshot: &Snapshot, tree: TreeId) -> bool {
        self.isolation == Isolation::ReadCommitted
            && self.writer.as_ref().is_some_and(|writer| {
                writer.departures.may_have_any_after(snapshot.overlay().last_commit(), tree)
            })
    }

    /// Follows a row from key to key, until it is found or is known to be deleted. Each key is
    /// locked before its notes are read, since its holder may be about to add one.
    async fn follow(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &mut Vec<u8>,
        mode: RowLock,
        wait: Wait,
    ) -> Result<Followed> {
        let mark = self.lock_mark();
        let mut arrived = snapshot.overlay().last_commit();
        if self.read_committed(snapshot, RowKey::new(tree, key)).await?.is_none()
            && !self.wrote_since(snapshot, tree, key)?
        {
            return Ok(Followed::Gone);
        }
        loop {
            let found = self.lock_in_place(snapshot, false, (tree, key), mode, wait).await?;
            let fate = snapshot.fate(&self.writer()?.departures, arrived, RowKey::new(tree, key));
            match (fate, found) {
                (Fate::Stayed, found) => return Ok(found),
                (Fate::StayedOrDeleted, found @ (Followed::Gone | Followed::Rewritten)) => {
                    return Ok(found);
                }
                (Fate::StayedOrDeleted | Fate::Unknown, _) => return Err(Error::ConcurrentUpdate),
                (Fate::Deleted, _) => {
                    self.unlock_since(mark);
                    return Ok(Followed::Gone);
                }
                (Fate::Moved { commit, to }, _) => {
                    self.unlock_since(mark);
                    arrived = commit;
                    *key = to.into();
                }
            }
        }
    }

    /// Locks whatever has the key now or, if `only_if_same`, just the row that `snapshot` has there.
    #[inline]
    async fn lock_in_place(
        &mut self,
        snapshot: &Snapshot,
        only_if_same: bool,
        (tree, key): (TreeId, &[u8]),
        mode: RowLock,
        wait: Wait,
    ) -> Result<Followed> {
        if self.wrote_since(snapshot, tree, key)? {
            return Ok(Followed::Rewritten);
        }
        let locked = self.lock_row_of(only_if_same.then_some(snapshot), tree, key, mode, wait);
        Ok(locked.await?.map_or(Followed::Gone, Followed::Locked))
    }

    /// Whether the row that has a locked key is another than the one that `snapshot` has there.
    #[inline]
    pub(super) fn was_replaced(
        &self,
        snapshot: Option<&Snapshot>,
        row: RowKey<'_>,
        newest: &Newest,
    ) -> Result<bool> {
        let (Some(snapshot), Some(writer)) = (snapshot, &self.writer) else { return Ok(false) };
        let last_commit = snapshot.overlay().last_commit();
        let may_be_newer = || match newest.source {
            Source::Own => false,
            Source::Commit(commit) => commit > last_commit,
            Source::Pages(lsn) => lsn > snapshot.view.base.lsn(),
        };
        if !writer.departures.may_have_any_after(last_commit, row.tree)
            || newest.value.is_none()
            || !may_be_newer()
        {
            return Ok(false);
        }
        match snapshot.fate(&writer.departures, last_commit, row) {
            Fate::Stayed => Ok(false),
            Fate::Deleted | Fate::Moved { .. } => Ok(true),
            Fate::StayedOrDeleted | Fate::Unknown => Err(Error::ConcurrentUpdate),
        }
    }
}
