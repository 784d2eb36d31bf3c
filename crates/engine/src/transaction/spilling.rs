//! Moving a transaction's writes and row locks to disk once they have outgrown their share of memory,
//! and committing from there.
//!
//! It happens only as an operation on a row begins, when no lock is half taken. Each step leaves the
//! transaction whole, so the future may be dropped between any two.

use std::sync::Arc;

use super::Transaction;
use super::trees::is_left_to_applier;
use crate::commit::{Commit, CommitNumber, Gate, Need, PageSupply};
use crate::lock::{LockFiles, SpilledLocks};
use crate::spill::{FileWriter, Spill};
use crate::tree::{Shadow, Shadower};
use crate::{Error, Result};

/// A transaction first spills at this fraction of the node's memory for clients, if that is below the
/// configured threshold, so that several can run at once.
const BUDGET_SHARE: usize = 16;
/// After its first spill a transaction spills at this size at the latest, as it gains little from a
/// large buffer.
const LATER_SPILL_BYTES: usize = 8 << 20;
/// However low the configured threshold, a spill waits for this fraction of all the transaction's writes.
/// So a long transaction does not make a file for each row.
const GROWTH_SHARE: usize = 64;
/// Above this, a transaction also spills whenever the node is short of memory.
const MIN_PRESSED_BYTES: usize = 1 << 20;
/// Bounds the time for which sorting and writing one file keeps a thread.
const LOCKS_PER_FILE: usize = 64 << 10;
/// A pass that had to make no more pages than this leaves so little that the next can be the last.
const FEW_PAGES: usize = 64;
/// Later passes seek from leaf to leaf in every file. With this many to visit, they may keep up with the
/// other writers only if the files are merged first.
const MANY_LEAVES: usize = 512;

/// What a transaction that has spilled keeps in memory about it. The writes' files are in its `writes`.
pub(super) struct Spilling {
    pub locks: Arc<SpilledLocks>,
    /// How many of its row locks are in those files. They are older than all in `row_locks`.
    listed_locks: usize,
    /// What the last spill left in memory.
    kept_bytes: usize,
    /// The files' indexes and filters.
    pub index_bytes: usize,
}

impl Transaction {
    /// Charges for `bytes` of buffered writes and row locks, and notes whether it is time to spill.
    pub(super) fn charge_for_many_rows(&mut self, bytes: usize) -> Result<()> {
        let threshold = self.first_spill_bytes();
        let (threshold, new_bytes, index_bytes) = match &self.spilling {
            Some(Spilling { kept_bytes, index_bytes, .. }) => {
                let grown = (self.buffered_bytes() / GROWTH_SHARE).min(self.share_of_budget());
                // Each spill copies what stays, so it must be worth that.
                let threshold = threshold.max(grown).min(LATER_SPILL_BYTES).max(kept_bytes / 8);
                (threshold, bytes.saturating_sub(*kept_bytes), *index_bytes)
            }
            None => (threshold, bytes, 0),
        };
        // The lists of `Update` locks are bounded and cannot spill, so they are charged only until their locks do.
        let update_locks = if self.spilling.is_some() { 0 } else { self.update_locks.run_bytes() };
        let notes = size_of_val(&self.departed[..]) + update_locks;
        let charged = (bytes + index_bytes + notes + self.increments.bytes)
            .saturating_sub(super::UNCHARGED_BYTES);
        self.is_spill_due = new_bytes > threshold
            || new_bytes > MIN_PRESSED_BYTES && !self.row_memory.cover_if_plenty(charged);
        self.row_memory.cover(charged).map_err(Error::OutOfMemory)
    }

    fn first_spill_bytes(&self) -> usize {
        self.client.engine().spill_bytes().min(self.share_of_budget())
    }

    fn share_of_budget(&self) -> usize {
        self.client.engine().memory().limit() / BUDGET_SHARE
    }

    #[cold]
    pub(super) async fn spill_to_disk(&mut self) -> Result<()> {
        let (term, locks) = (self.writer()?.term, &self.client.engine().locks);
        tracing::debug!("spilling a transaction to disk");
        self.spilling.get_or_insert_with(|| Spilling {
            locks: locks.start_spilling(self.client.owner(), term),
            listed_locks: 0,
            kept_bytes: 0,
            index_bytes: 0,
        });
        self.spill_writes(self.first_spill_bytes() / 2).await?;
        self.spill_runs().await?;
        self.spill_listed_locks().await?;

        let kept_bytes = self.writes.memory();
        let of_writes = self.writes.spill_memory();
        let spilling = self.spilling_mut();
        let LockFiles { listed, from_runs, .. } = spilling.locks.files();
        spilling.kept_bytes = kept_bytes;
        spilling.index_bytes = of_writes + listed.memory() + from_runs.memory();
        self.row_memory.shrink_to(0);
        self.charge_for_many_rows(kept_bytes)
    }

    /// Moves the writes to disk. Those of trees that are being loaded stay, if they take less than
    /// `load_bytes`: they are on their way to the trees' pages, where no limit applies.
    async fn spill_writes(&mut self, load_bytes: usize) -> Result<()> {
        // A row on disk would hide a later one that went straight to the pages.
        if let Some(trees) = self.trees.as_mut().filter(|it| it.loaded_bytes() >= load_bytes) {
            trees.stop_spilling();
        }
        let trees = self.trees.as_deref();
        self.writes.spill(&self.client, |tree| is_left_to_applier(trees, tree)).await
    }

    async fn spill_runs(&mut self) -> Result<()> {
        let runs = self.runs_in_order();
        let mut files = self.lock_files();
        if !runs.is_empty() {
            let keys = runs.iter().map(|run| run.len()).sum();
            let mut file = FileWriter::new(self.client.engine().host(), keys)?;
            for run in runs {
                files.trees.add(run.tree());
                let mut block = 0;
                while run.copy_block(block, &mut file)? {
                    block += 1;
                    self.client.pause().await?;
                }
            }
            files.from_runs.add(file)?;
            files.from_runs.compact(&self.client).await?;
            self.publish_lock_files(files);
        }
        self.end_runs();
        Ok(())
    }

    async fn spill_listed_locks(&mut self) -> Result<()> {
        while !self.row_locks.is_empty() {
            let count = self.row_locks.len().min(LOCKS_PER_FILE);
            let mut files = self.lock_files();
            let first = self.spilling_mut().listed_locks;
            if first + count >= u32::MAX as usize {
                let what = "the number of this transaction's row locks";
                return Err(Error::TooLarge { what, limit: u32::MAX as usize });
            }
            let file = FileWriter::for_hashes(self.client.engine().host(), count)?;
            files.add_listed(file, first as u32, &self.row_locks[..count])?;
            files.listed.compact(&self.client).await?;
            self.publish_lock_files(files);

            let locks = &self.client.engine().locks;
            let owner = self.client.owner();
            self.row_locks.drain(..count).for_each(|row| locks.unlock_row(owner, row));
            self.spilling_mut().listed_locks += count;
            self.client.pause().await?;
        }
        self.row_locks.shrink_to_fit();
        Ok(())
    }

    fn spilling_mut(&mut self) -> &mut Spilling {
        self.spilling.as_mut().expect("it has begun to spill")
    }

    fn lock_files(&mut self) -> LockFiles {
        let mut files = self.spilling_mut().locks.files();
        files.trees.add_all(self.locked_trees);
        files
    }

    fn publish_lock_files(&mut self, files: LockFiles) {
        let spilled = self.spilling_mut().locks.clone();
        self.client.engine().locks.publish_spilled(&spilled, files);
    }

    /// Counts the transaction's row locks outside runs, in memory and on disk. Unlike a position in
    /// `row_locks`, this count keeps its meaning across a spill.
    #[inline]
    pub(super) fn count_row_locks(&self) -> usize {
        self.spilling.as_ref().map_or(0, |it| it.listed_locks) + self.row_locks.len()
    }

    /// Releases all row locks but the first `count` outside runs, and the keys that runs took
    /// before `stamp`.
    pub(super) fn unlock_rows_since(&mut self, count: usize, stamp: u32) {
        let mut on_disk = 0;
        if let Some(Spilling { locks, listed_locks, .. }) = &mut self.spilling {
            on_disk = count.min(*listed_locks);
            *listed_locks = on_disk;
            self.client.engine().locks.truncate_spilled(locks, on_disk as u32, stamp);
        }
        self.unlock_rows(count - on_disk);
        self.truncate_runs(stamp);
    }

    #[inline]
    pub(super) fn end_spilling(&mut self) {
        if let Some(Spilling { locks, .. }) = self.spilling.take() {
            self.client.engine().locks.end_spilling(&locks);
        }
        (self.is_spill_due, self.locked_trees) = Default::default();
    }

    /// Moves the last of the rows to disk, orders the commit from there, and returns once it is in the pages.
    pub(super) async fn order_spilled(&mut self) -> Result<CommitNumber> {
        self.spill_writes(0).await?;
        let spill = self.writes.spilled().expect("it has rows on disk").clone();
        let (handle, for_rows) = (self.writer()?.clone(), Need::of_rows_on_disk(&spill));
        handle.make_room(for_rows, &self.client).await?;
        if !handle.has_room_for(for_rows) {
            return Err(Error::DiskFull);
        }
        // The rows of the built-in trees are still in memory. Their turn would keep other large commits
        // waiting for as long as the leaves take, so it is given up.
        let mut commit = Commit::new(std::mem::take(&mut self.writes));
        commit.changes = self.recording.finish()?;
        let mut need = Need::Upkeep(0);
        if !commit.writes.all().is_empty() {
            need = self.prepare(&mut commit).await?.0;
        }
        let (shadow, gate) = self.shadow_leaves(spill, for_rows).await?;

        need = need.and(for_rows.for_bytes(shadow.log_bytes()));
        let admission = self.admit(&commit, &mut need).await?;
        let mut validate = || self.fixed.as_mut().map_or(Ok(()), |fixed| fixed.validate());
        validate()?;
        let number = handle.within_room(need, || gate.order(commit, shadow, validate))?;
        admission.fill(number);
        // If the term ends first, the commit's ticket tells the client.
        _ = handle.progress.applied(number).await;
        Ok(number)
    }

    /// Makes new leaves for all of the rows. Others go on changing the old leaves, so each pass makes
    /// again what they have changed since the one before. The last pass is behind the gate.
    async fn shadow_leaves(&mut self, mut spill: Spill, need: Need) -> Result<(Shadow, Gate)> {
        tracing::debug!("building leaves for a spilled commit");
        let handle = self.writer()?.clone();
        let supply = PageSupply::new(self.steps(need)?);
        let mut shadower = Shadower::start(supply).await?;
        let mut made = shadower.pass(&spill).await?;
        if shadower.count_outdated() >= MANY_LEAVES {
            spill.compact_fully(&self.client).await?;
        }
        // The second pass need not be shorter than the first, during which every leaf may have changed.
        let mut made_before = usize::MAX;
        while made > FEW_PAGES {
            made = shadower.pass(&spill).await?;
            tracing::debug!(pages = made, "made again the leaves that others had changed");
            if made > std::mem::replace(&mut made_before, made) / 10 * 9 {
                break;
            }
        }
        shadower.fetch_parents().await?;
        let gate = Gate::close(&handle.writer, spill.trees(), &self.client).await?;
        shadower.hurry();
        shadower.pass(&spill).await?;
        Ok((shadower.finish().await?, gate))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::Unbounded;

    use super::*;
    use crate::{Direction, Engine, Isolation, RowLock, TreeId, Wait, testing};

    const UNREADABLE: Option<Error> = Some(Error::TemporaryFile(std::io::ErrorKind::UnexpectedEof));

    fn begin(engine: &Arc<Engine>) -> Transaction {
        engine.connect(0).begin(Isolation::ReadCommitted)
    }

    /// A new tree, and an open transaction whose write and lock of its key "a" are on disk.
    async fn spilled_write(engine: &Arc<Engine>) -> (TreeId, Transaction) {
        let mut creator = begin(engine);
        let tree = creator.create_tree().await.unwrap();
        creator.commit().await.unwrap();
        let mut writer = begin(engine);
        writer.put(tree, b"a", b"1").await.unwrap();
        writer.spill_to_disk().await.unwrap();
        (tree, writer)
    }

    #[tokio::test]
    async fn writes_that_cannot_be_read_back_fail_only_their_transaction() {
        let engine = testing::writer();
        let (tree, mut writer) = spilled_write(&engine).await;
        writer.writes.spilled().unwrap().lose_contents();

        let snapshot = writer.statement().unwrap();
        assert_eq!(writer.get(&snapshot, tree, b"a").await.err(), UNREADABLE);
        assert_eq!(writer.insert(tree, b"a", b"2").await.err(), UNREADABLE);
        let mut cursor = writer.scan(&snapshot, tree, Unbounded, Unbounded, Direction::Backward);
        assert_eq!(cursor.next(&mut writer).await.err(), UNREADABLE);
        assert_eq!(writer.commit().await.err(), UNREADABLE);

        let mut other = begin(&engine);
        assert_eq!(other.insert(tree, b"a", b"3").await, Ok(None));
        other.commit().await.unwrap().wait().await.unwrap();
    }

    #[tokio::test]
    async fn an_old_snapshot_does_not_keep_the_files_of_every_later_commit() {
        let engine = testing::writer();
        let mut idler = engine.connect(0).begin(Isolation::RepeatableRead);
        idler.statement().unwrap();
        let mut first = None;
        for (commits, is_kept) in [(256, true), (264, false)] {
            for _ in 0..commits {
                let (_, writer) = spilled_write(&engine).await;
                first.get_or_insert_with(|| writer.writes.spilled().unwrap().clone());
                writer.commit().await.unwrap();
            }
            assert_eq!(first.as_ref().unwrap().is_shared(), is_kept);
        }
    }

    #[tokio::test]
    async fn one_who_does_not_wait_brings_no_lock_back_from_disk() {
        let engine = testing::writer();
        let (tree, writer) = spilled_write(&engine).await;
        let mut rival = begin(&engine);
        let refusal = rival.lock_row(tree, b"a", RowLock::Update, Wait::No).await.err();
        assert_eq!(refusal, Some(Error::LockNotAvailable));
        assert_eq!(writer.spilling.as_ref().unwrap().locks.count_revealed(), 0);
    }

    #[tokio::test]
    async fn a_lock_that_cannot_be_read_back_is_granted_to_nobody_else() {
        let engine = testing::writer();
        let (tree, mut writer) = spilled_write(&engine).await;
        writer.lock_files().listed.lose_contents();

        let mut rivals = [begin(&engine), begin(&engine)];
        for rival in &mut rivals {
            assert_eq!(
                rival.lock_row(tree, b"a", RowLock::Update, Wait::No).await.err(),
                UNREADABLE
            );
        }
        writer.commit().await.unwrap();
        let locked = rivals[0].lock_row(tree, b"a", RowLock::Update, Wait::No).await;
        assert_eq!(locked.unwrap().as_deref(), Some(&b"1"[..]));
    }
}
