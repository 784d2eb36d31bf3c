//! Claiming a new row's keys when `ON CONFLICT` names a secondary index.
//!
//! The arbiters come first, since a conflict there excuses a duplicate anywhere else. A plain insert takes
//! the same keys in another order, so an upsert that waited for one while it held another could deadlock
//! with it. It therefore gives them all back before each wait, and starts again after.

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::long_key::refuse_if_compressible;
use ledgerline_engine::{Error, Isolation, TreeId, Wait};
use ledgerline_planner::write_rules::{IndexRule, Target};
use ledgerline_value::{Result, Value};

use super::index::old_entry::remove_leftover;
use super::row::{Conflict, Entry, Writing, add_entry, index_entry};
use crate::exec::Run;

/// See [`super::row::insert_row`].
pub(super) struct Upsert<'a> {
    pub target: &'a Target,
    pub row: &'a [Value],
    pub arbiters: &'a [TreeId],
    pub skips: bool,
}

enum Obstacle {
    Row(Box<Conflict>),
    /// Another transaction holds this key.
    Lock(TreeId, Vec<u8>),
}

impl Upsert<'_> {
    /// Stores the row and its entries in the arbiters, or leaves nothing behind and gives the row that has
    /// one of those keys.
    pub async fn claim_keys(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
    ) -> Result<Option<Box<Conflict>>> {
        let (start, mut awaited) = (run.cx.txn.savepoint(), None);
        while let Some(obstacle) = self.try_keys(run, writing, awaited).await? {
            run.cx.txn.rollback_to(start);
            match obstacle {
                Obstacle::Row(conflict) => return Ok(Some(conflict)),
                // The lock is kept for the next try, or two waiters could pass it to and fro for good.
                Obstacle::Lock(tree, key) => {
                    run.cx.txn.lock_key(tree, &key, Wait::Block).await.sql()?;
                    awaited = Some(tree);
                }
            }
        }
        Ok(None)
    }

    /// Claims the keys without waiting. The one in `awaited` is locked already.
    async fn try_keys(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
        awaited: Option<TreeId>,
    ) -> Result<Option<Obstacle>> {
        if let Some(obstacle) = self.try_arbiters(run, writing, awaited).await? {
            return Ok(Some(obstacle));
        }
        let Writing { key: row_key, value, new_entry: key, .. } = writing;
        let (tree, first) = (self.target.layout.tree, run.cx.txn.next_stamp());
        let found = match run.cx.txn.insert_with(tree, row_key, value, Wait::No).await {
            Err(Error::LockNotAvailable) => return Ok(Some(Obstacle::Lock(tree, row_key.clone()))),
            found => found.sql()?,
        };
        if let Some(value) = found {
            return Ok(Some(Obstacle::Row(Conflict::by_primary_key(tree, row_key, value))));
        }
        run.note_own_writes(first);
        // A plain insert also takes the other unique keys that come before an arbiter. So may a statement
        // whose plan is from before a rebuild made one of those the spare.
        let earlier =
            self.target.indexes.iter().rev().skip_while(|it| it.complete && !self.is_arbiter(it));
        for index in earlier.filter(|it| it.unique && it.takes_entries && !self.is_arbiter(it)) {
            if index_entry(index, run, self.row, row_key, key).await? == Entry::Unique {
                match run.cx.txn.lock_key(index.tree, key, Wait::No).await {
                    Err(Error::LockNotAvailable) => {
                        return Ok(Some(Obstacle::Lock(index.tree, key.clone())));
                    }
                    locked => locked.sql()?,
                }
            }
        }
        Ok(None)
    }

    /// Enters the row in those arbiters that are secondary indexes.
    ///
    /// Above READ COMMITTED it matters which of two rows is found in the way, since that one must not
    /// have changed. PostgreSQL tries the oldest index first, so the primary key gets a look in its turn.
    async fn try_arbiters(
        &self,
        run: &mut Run<'_>,
        writing: &mut Writing,
        awaited: Option<TreeId>,
    ) -> Result<Option<Obstacle>> {
        let Writing { key: row_key, new_entry: key, .. } = writing;
        let table = self.target.layout.tree;
        let mut is_key_untried = self.skips
            && self.arbiters.contains(&table)
            && run.cx.txn.isolation() != Isolation::ReadCommitted;
        for index in self.target.indexes.iter().filter(|it| self.is_arbiter(it)) {
            if index.follows_primary_key && std::mem::take(&mut is_key_untried) {
                if awaited != Some(table) && run.cx.txn.has_writer_to_wait_for(table, row_key) {
                    return Ok(Some(Obstacle::Lock(table, row_key.clone())));
                }
                if let Some(value) = run.cx.txn.find_duplicate(table, row_key).await.sql()? {
                    return Ok(Some(Obstacle::Row(Conflict::by_primary_key(
                        table, row_key, value,
                    ))));
                }
            }
            let entry = index_entry(index, run, self.row, row_key, key).await?;
            let (tree, first) = (index.tree, run.cx.txn.next_stamp());
            let found = if entry == Entry::Unique && index.takes_entries {
                refuse_if_compressible(key)?;
                if index.may_have_leftovers {
                    match run.cx.txn.lock_key(tree, key, Wait::No).await {
                        Err(Error::LockNotAvailable) => {
                            return Ok(Some(Obstacle::Lock(tree, key.clone())));
                        }
                        locked => locked.sql()?,
                    }
                    Box::pin(remove_leftover((index, &self.target.layout), run, key, None)).await?;
                }
                match run.cx.txn.insert_with(tree, key, row_key, Wait::No).await {
                    Err(Error::LockNotAvailable) => {
                        return Ok(Some(Obstacle::Lock(tree, key.clone())));
                    }
                    found => found.sql()?,
                }
            } else {
                add_entry(index, run, entry, key, row_key).await?
            };
            if let Some(value) = found {
                let conflict = Conflict { row_key: value.to_vec(), tree, key: key.clone(), value };
                return Ok(Some(Obstacle::Row(Box::new(conflict))));
            }
            run.note_own_writes(first);
        }
        Ok(None)
    }

    fn is_arbiter(&self, index: &IndexRule) -> bool {
        self.arbiters.contains(&index.tree)
    }
}
