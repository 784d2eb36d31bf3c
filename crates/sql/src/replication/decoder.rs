//! Reading the change log for one slot, a bounded batch of messages at a time.
//!
//! Each batch is read in a snapshot of its own, in which the slot is first found to be whole. So
//! nothing that it needs has been trimmed there, and a slow consumer keeps no snapshot open.

use std::sync::Arc;

use ledgerline_catalog::{DatabaseId, EngineResult, Oid, Slot};
use ledgerline_engine::{ChangedCommit, Isolation, Run, Snapshot, Transaction};
use ledgerline_log::Lsn;
use ledgerline_value::panics::pure;
use ledgerline_value::{Result, bail, datetime};

use super::plugin::{CommitInfo, Messages, Options, Plugin, Tables};
use super::slots::{self, Hold};
use super::{plugin, require_right};
use crate::Context;
use crate::session::SharedState;

/// A batch ends once its messages have this size, even inside a transaction.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct Decoder {
    node: Arc<SharedState>,
    database: DatabaseId,
    role: Oid,
    hold: Arc<Hold>,
    txn: Transaction,
    plugin: Box<dyn Plugin>,
    tables: Tables,
    /// Every commit that this includes has been decoded, and no other has been to its end.
    pub position: u64,
    /// The end of the last commit among those.
    pub last_commit: u64,
    /// The newest batch that the last read could see.
    pub batch: Lsn,
    /// Set while the next commit has been begun.
    partial: Option<Partial>,
    /// No commit is begun that this position does not include, or after so many messages.
    pub stop_at: u64,
    pub messages_left: usize,
}

#[derive(Clone, Copy)]
struct Partial {
    run: u32,
    /// The positions of that run's first change, and of the next change to decode.
    run_start: u64,
    next: u64,
}

impl Decoder {
    pub async fn new(
        cx: &mut Context,
        (hold, slot): (Arc<Hold>, &Slot),
        options: &Options,
    ) -> Result<Decoder> {
        slots::require_whole(slot)?;
        if slot.database != cx.catalogs.database() {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "replication slot \"{}\" was not created in this database",
                slot.name
            );
        }
        let node = cx.session.node.clone();
        let mut txn = slots::begin_aside(&node);
        let catalog = cx.catalogs.newest(&mut txn).await?;
        Ok(Decoder {
            plugin: plugin::start(slot.plugin, options, &catalog, cx.env.clone())?,
            database: slot.database,
            role: cx.session.role(),
            tables: Tables::default(),
            position: slot.confirmed,
            last_commit: 0,
            batch: Lsn::default(),
            partial: None,
            stop_at: u64::MAX,
            messages_left: usize::MAX,
            node,
            hold,
            txn,
        })
    }

    /// Replaces `out` with the next messages, all of them durable (R2). False if there is nothing
    /// more to read for now. After an error, or if this is dropped, the decoder is of no further use.
    pub async fn next(&mut self, out: &mut Messages) -> Result<bool> {
        out.clear();
        self.txn.restart(Isolation::ReadCommitted);
        let has_more = self.read(out).await;
        self.messages_left = self.messages_left.saturating_sub(out.count());
        self.txn.rollback_in_place().for_durability().wait().await.sql()?;
        has_more
    }

    async fn read(&mut self, out: &mut Messages) -> Result<bool> {
        let snapshot = self.checked_snapshot().await?;
        self.batch = snapshot.batch();
        let (blocks, has_more) = self.txn.read_changes(&snapshot, self.position).await.sql()?;
        for block in &blocks {
            let time = datetime::from_unix_micros(block.wall_micros);
            for commit in block.commits().sql()? {
                let end = commit.end;
                if end <= self.position {
                    continue;
                }
                if self.partial.is_none()
                    && (end > self.stop_at || out.count() >= self.messages_left)
                {
                    return Ok(false);
                }
                if !self.decode_commit(&snapshot, commit, time, out).await? {
                    return Ok(true);
                }
                (self.position, self.last_commit) = (end, end);
            }
        }
        if !has_more {
            let newest = self.txn.change_position(&snapshot).await.sql()?;
            self.position = self.position.max(newest.min(self.stop_at));
        }
        Ok(has_more)
    }

    async fn checked_snapshot(&mut self) -> Result<Snapshot> {
        self.txn.check_writable().sql()?;
        require_right(&*self.node.catalogs.newest(&mut self.txn).await?, self.role)?;
        let snapshot = self.txn.latest().sql()?;
        let mut slots = slots::read(&self.node, &mut self.txn, &snapshot).await?;
        let slot = self.hold.find_in(&mut slots)?;
        slots::require_whole(slot)?;
        if slot.confirmed > self.position {
            bail!(OBJECT_IN_USE, "replication slot \"{}\" was used on another writer", slot.name);
        }
        Ok(snapshot)
    }

    /// Decodes more of a commit, and at most one run of its overflow. True if that was all of it.
    async fn decode_commit(
        &mut self,
        snapshot: &Snapshot,
        commit: ChangedCommit<'_>,
        time: i64,
        out: &mut Messages,
    ) -> Result<bool> {
        let ChangedCommit { start, end, overflow, run } = commit;
        let info = CommitInfo { start, end, time };
        out.next_xid = info.xid();
        let mut at =
            self.partial.take().unwrap_or(Partial { run: 0, run_start: start, next: start });
        if let Some(overflow) = overflow.filter(|overflow| at.run < overflow.runs) {
            let stored = self.txn.read_overflow(snapshot, overflow, at.run).await.sql()?;
            self.decode_run(&info, Run::of_overflow(&stored).sql()?, &mut at, out)?;
        } else if self.decode_run(&info, run, &mut at, out)? {
            self.plugin.commit(&info, out);
            return Ok(true);
        }
        self.partial = Some(at);
        Ok(false)
    }

    /// Decodes a run's changes from `at` on, while the batch has room. True if it reached the end.
    fn decode_run(
        &mut self,
        commit: &CommitInfo,
        mut run: Run<'_>,
        at: &mut Partial,
        out: &mut Messages,
    ) -> Result<bool> {
        let tables = run.descriptions.iter().map(|description| self.tables.get(description));
        let tables = tables.collect::<Result<smallvec::SmallVec<[_; 4]>>>()?;
        let mut after = at.run_start;
        while let Some((table, change)) = run.take(&mut after).sql()? {
            if after <= at.next {
                continue;
            }
            if out.bytes() >= BATCH_BYTES {
                return Ok(false);
            }
            if tables[table].description.database == self.database {
                pure(|| self.plugin.change(commit, at.next, &tables[table], change, out))?;
                out.charge();
            }
            at.next = after;
        }
        *at = Partial { run: at.run + 1, run_start: after, next: after };
        Ok(true)
    }
}
