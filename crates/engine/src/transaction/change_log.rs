//! Reading and trimming the change log (`crate::changes`).
//!
//! The applier alone appends to it, so a snapshot has the commits of its pages, and not those of its
//! overlay. What is read here may not be durable yet, and the transaction's ticket covers it (R2).

use std::ops::Bound::{Excluded, Included, Unbounded};

use ledgerline_log::{Epoch, Lsn, Malformed};

use super::Transaction;
use crate::changes::{ChangeBlock, Overflow, block_key, decode_length};
use crate::{Blob, Cursor, Direction, Result, Snapshot, TreeId};

/// One read gives whole blocks of about this size together.
const READ_BYTES: usize = 256 << 10;
/// One commit trims so many rows, which keeps it a small one.
const TRIMMED_ROWS: usize = 120;

impl Transaction {
    /// The position that includes exactly the commits in the snapshot's pages.
    pub async fn change_position(&mut self, snapshot: &Snapshot) -> Result<u64> {
        let batch = snapshot.view.base.lsn();
        self.seen.add_lsn(batch);
        Ok(batch.0 + self.changes_length(snapshot).await?)
    }

    /// On the writer, the id of the cluster whose positions these are.
    pub fn cluster(&self) -> Option<u64> {
        self.writer.as_ref()?.log.cluster()
    }

    /// On the writer, the last term that is known to have opened without commits that a consumer may have.
    pub fn last_undoing(&self) -> Option<ledgerline_log::Epoch> {
        self.writer.as_ref()?.log.last_undoing()
    }

    /// How much more the change log may grow before [`Transaction::check_room`] refuses writes.
    pub fn room_for_growth(&self) -> u64 {
        self.writer.as_ref().map_or(u64::MAX, |writer| writer.log.room().for_growth)
    }

    async fn changes_length(&mut self, snapshot: &Snapshot) -> Result<u64> {
        decode_length(self.get(snapshot, TreeId::CHANGES_LENGTH, &[0]).await?.as_deref())
    }

    /// Returns a snapshot that has every commit so far, and no commit that its pages lack. So it shows
    /// the tables exactly as of its [`Transaction::change_position`].
    pub async fn snapshot_at_batch(&mut self) -> Result<Snapshot> {
        let mut latest = self.latest()?;
        let Some(handle) = self.writer.clone() else { return Ok(latest.without_own_writes()) };
        let mut awaited = handle.last_commit();
        loop {
            handle.progress.applied(awaited).await?;
            latest = self.latest()?;
            match latest.without_overlay() {
                Some(snapshot) => return Ok(snapshot),
                None => awaited = latest.view.catalog_commit,
            }
        }
    }

    /// The writer's time at the newest batch that this node has, in microseconds since 1970.
    pub async fn time_of_last_batch(&mut self) -> Result<Option<i64>> {
        use ledgerline_log::clock::{CLOCK_PAGE, time_of};
        let latest = self.latest()?;
        latest.view.base.read(CLOCK_PAGE, time_of).await
    }

    /// Reads the next blocks that have a commit which `after` does not include. The first may also
    /// have earlier commits. Says too whether more follow. The caller must know that they have not
    /// been trimmed in `snapshot`.
    pub async fn read_changes(
        &mut self,
        snapshot: &Snapshot,
        after: u64,
    ) -> Result<(Vec<ChangeBlock>, bool)> {
        let mut cursor = self.scan_changes(snapshot, after);
        let (mut blocks, mut bytes) = (Vec::<ChangeBlock>::new(), 0);
        while let Some((key, piece)) = cursor.next(self).await? {
            if !is_first_piece(key) {
                let block = blocks.last_mut().ok_or(Malformed("block of changes"))?;
                block.runs.extend_from_slice(piece);
            } else if bytes < READ_BYTES {
                blocks.push(ChangeBlock::decode(piece)?);
            } else {
                return Ok((blocks, true));
            }
            bytes += piece.len();
        }
        Ok((blocks, false))
    }

    /// Reads one run of a large commit, under the same condition.
    pub async fn read_overflow(
        &mut self,
        snapshot: &Snapshot,
        overflow: Overflow,
        run: u32,
    ) -> Result<Blob> {
        let stored = self.get(snapshot, overflow.tree, &run.to_be_bytes()).await?;
        Ok(stored.ok_or(Malformed("overflow of changes"))?)
    }

    /// The size of the changes in the blocks that a reader at `after` still needs.
    pub async fn change_bytes_after(&mut self, snapshot: &Snapshot, after: u64) -> Result<u64> {
        let Some(first) = self.first_block_after(snapshot, after).await? else { return Ok(0) };
        Ok(self.changes_length(snapshot).await?.saturating_sub(first.offset))
    }

    /// Whether `position` lies between the end of one term and the start of the next. Consumers are sent only
    /// what is durable, so one that stands there has commits that were lost, as when every disk is put back.
    /// No later change may have been trimmed.
    pub async fn is_annulled(&mut self, snapshot: &Snapshot, position: u64) -> Result<bool> {
        let batch = self.batch_at(snapshot, position).await?;
        Ok(self.writer()?.log.is_annulled(batch))
    }

    /// Whether the disks may have been put back after the term `since`, and before `position` was reached.
    /// No later change may have been trimmed.
    pub async fn may_have_gone_back(
        &mut self,
        snapshot: &Snapshot,
        since: Epoch,
        position: u64,
    ) -> Result<bool> {
        let batch = self.batch_at(snapshot, position).await?;
        Ok(self.writer()?.log.may_have_gone_back(since, batch.epoch()))
    }

    async fn batch_at(&mut self, snapshot: &Snapshot, position: u64) -> Result<Lsn> {
        Ok(Lsn(match self.first_block_after(snapshot, position).await? {
            Some(next) => next.after.0.min(position.saturating_sub(next.offset)),
            None => position.saturating_sub(self.changes_length(snapshot).await?),
        }))
    }

    /// Gives only that block's first piece.
    async fn first_block_after(
        &mut self,
        snapshot: &Snapshot,
        after: u64,
    ) -> Result<Option<ChangeBlock>> {
        let mut cursor = self.scan_changes(snapshot, after);
        // A trim may have stopped inside a block.
        while let Some((key, piece)) = cursor.next(self).await? {
            if is_first_piece(key) {
                return ChangeBlock::decode(piece).map(Some);
            }
        }
        Ok(None)
    }

    /// Deletes some of the oldest blocks whose commits `position` includes. False if there are none.
    /// Only one transaction may do so at a time.
    pub async fn trim_changes(&mut self, position: u64) -> Result<bool> {
        let (latest, last) = (self.latest()?, block_key(position, u16::MAX));
        let mut cursor =
            self.scan(&latest, TreeId::CHANGES, Unbounded, Included(&last), Direction::Forward);
        for trimmed in 0..TRIMMED_ROWS {
            let Some((key, piece)) = cursor.next(self).await? else { return Ok(trimmed > 0) };
            if is_first_piece(key)
                && let Some(overflow) = ChangeBlock::decode(piece)?.overflow
            {
                self.drop_tree(overflow.tree).await?;
            }
            self.write_unlocked(TreeId::CHANGES, key, None).await?;
        }
        Ok(true)
    }

    fn scan_changes(&mut self, snapshot: &Snapshot, after: u64) -> Cursor {
        let low = block_key(after, u16::MAX);
        self.scan(snapshot, TreeId::CHANGES, Excluded(&low), Unbounded, Direction::Forward)
    }
}

fn is_first_piece(key: &[u8]) -> bool {
    key.ends_with(&[0, 0])
}
