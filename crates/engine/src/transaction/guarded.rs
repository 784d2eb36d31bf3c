//! What a SERIALIZABLE transaction has learnt under a lock, and not from its snapshot.
//!
//! A foreign key's check reads the newest rows, an insert finds its key free, and an increment finds that
//! its row allows it. None counts as a read, because a lock keeps the answer true until the commit. A
//! rollback to a savepoint frees that lock, but the client keeps the answer, so from then on it counts.

use super::Transaction;
use crate::commit::RowKey;
use crate::spill::Spill;
use crate::tree::KeyRange;
use crate::{LockMode, LockName, Result, Snapshot, TreeId};

/// Bounds their memory. Further ones count as reads at once.
const MAX_GUARDED_READS: usize = 1 << 16;

pub(super) enum GuardedRead {
    Row(TreeId, u64),
    Range(TreeId, Box<KeyRange>),
}

impl Transaction {
    /// Returns a snapshot with the same own writes as `snapshot`, for reads that no lock guards. Under
    /// SERIALIZABLE that is the transaction's own, since only reads of that one are checked at the commit.
    pub fn for_unguarded_reads(&mut self, snapshot: &Snapshot) -> Result<Snapshot> {
        if snapshot.fixed || self.isolation != super::Isolation::Serializable {
            return Ok(snapshot.clone());
        }
        Ok(Snapshot { stamp: snapshot.stamp, ..self.statement()? })
    }

    #[inline]
    pub(super) fn note_guarded_row(&mut self, row: RowKey<'_>) {
        if self.guarded.is_some() && self.notes_reads_of(row.tree) {
            self.note_guarded(GuardedRead::Row(row.tree, row.hash));
        }
    }

    pub(super) fn note_guarded_range(&mut self, tree: TreeId, range: &KeyRange) {
        if self.guarded.is_some() && self.notes_reads_of(tree) {
            self.note_guarded(GuardedRead::Range(tree, Box::new(range.clone())));
        }
    }

    fn note_guarded(&mut self, read: GuardedRead) {
        match self.guarded.as_mut().filter(|reads| reads.len() < MAX_GUARDED_READS) {
            Some(reads) => reads.push(read),
            None => self.count_as_read(read),
        }
    }

    /// Before a rollback undoes the writes from `stamp` on, and frees the locks behind all but the
    /// first `kept` guarded reads.
    pub(super) fn count_unguarded_reads(&mut self, stamp: u32, kept: usize) {
        if self.isolation != super::Isolation::Serializable {
            return;
        }
        let freed = self.guarded.as_mut().map(|reads| reads.split_off(kept.min(reads.len())));
        for read in freed.unwrap_or_default() {
            self.count_as_read(read);
        }
        let first = self.writes.all().partition_point(|write| write.stamp < stamp);
        for at in first..self.writes.all().len() {
            let write = &self.writes.all()[at];
            self.note_read_of(write.tree, write.hash);
        }
        if let Some(undone) = self.writes.spilled().map(|spill| spill.since(stamp))
            && (undone.records() > MAX_GUARDED_READS
                || self.count_writes_on_disk(&undone, stamp).is_err())
        {
            for tree in undone.trees() {
                self.note_range(tree, KeyRange::ALL, &mut None);
            }
        }
    }

    /// Before a rollback frees all but the first `kept` named locks.
    pub(super) fn note_unguarded_tables(&mut self, kept: usize) {
        let is_serializable = self.isolation == super::Isolation::Serializable;
        let Some(fixed) = self.fixed.as_mut().filter(|_| is_serializable) else { return };
        for (name, mode) in self.client.engine().locks.names_after(self.client.owner(), kept) {
            if let LockName::Object(table) = name {
                let strongest = fixed.unguarded_tables.entry(table).or_insert(mode);
                *strongest = mode.max(*strongest);
            }
        }
    }

    /// Returns the tables whose locks a rollback has freed under SERIALIZABLE, each with its strongest
    /// mode. Reads of the catalog are not noted, so the caller must check their definitions at the commit.
    pub fn take_unguarded_tables(&mut self) -> Vec<(u64, LockMode)> {
        self.fixed.iter_mut().flat_map(|fixed| fixed.unguarded_tables.drain()).collect()
    }

    fn count_writes_on_disk(&mut self, spill: &Spill, since: u32) -> Result<()> {
        spill.for_each(|record| {
            if record.stamp >= since {
                self.note_read(RowKey::new(record.tree, record.key));
            }
        })
    }

    fn count_as_read(&mut self, read: GuardedRead) {
        let (GuardedRead::Row(tree, _) | GuardedRead::Range(tree, _)) = read;
        self.note_read_beyond_snapshot(tree);
        match read {
            GuardedRead::Row(tree, hash) => self.note_read_of(tree, hash),
            GuardedRead::Range(tree, range) => self.note_range(tree, *range, &mut None),
        }
    }
}
