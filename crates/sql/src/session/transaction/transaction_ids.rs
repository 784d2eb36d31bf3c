//! Transactions' ids and outcomes (R25).
//!
//! A transaction has no id until it asks for one. One that has asked writes a *mark*, a row named by its
//! id, with its commit. So an id committed if and only if its mark exists, whatever a failover has cut off.
//! An id without a mark is in progress if the writer's memory says so, and otherwise never will commit.
//! For snapshots and replicas, which cannot ask that memory, the writer stores it as an [`IdHorizon`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use ledgerline_catalog::encoding::{decode, encode};
use ledgerline_catalog::{EngineResult, IdHorizon};
use ledgerline_engine::{Counter, Direction, Isolation, Snapshot, Ticket, Transaction, TreeId};
use ledgerline_log::Epoch;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{Result, Value, XidSnapshot, bail, error};
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::Context;
use crate::session::SharedState;
use crate::system_object::{Function, builtins};

/// The engine's counter. It is beyond the OIDs, and beside the one for rows' keys.
pub(crate) const COUNTER: u64 = (1 << 32) + 1;
/// The marks follow it in its tree, with this and their ids as their keys.
const HORIZON_KEY: [u8; 1] = [2];
/// The outcomes of so many ids are kept. That is half an hour's at 60,000 a second, in some 1.5 GB.
const KEPT_IDS: i64 = 100_000_000;
/// One pass deletes at most so many marks.
const TRIMMED_MARKS: usize = 100_000;
/// No skip goes further, so the ids never run out.
const MAX_SKIP: i64 = 1 << 62;

#[derive(Default)]
pub(crate) struct OpenIds {
    /// Each with its term, since an id of an earlier one can no longer commit.
    ids: Mutex<BTreeSet<(Option<Epoch>, i64)>>,
    /// The id of each session that has one, by its pid.
    holders: Mutex<BTreeMap<i32, i64>>,
    /// It is shared from before an id is drawn until that is in `ids`, so whoever has it alone misses none.
    /// It holds the term in which [`prepare`] has last succeeded.
    drawing: RwLock<Option<Epoch>>,
    /// It is held from reading the horizon until the next one is ordered, and is taken before `drawing`.
    storing: tokio::sync::Mutex<()>,
    /// Whether an id has ended since the horizon was written.
    has_news: AtomicBool,
}

/// An id that is in progress until this is dropped, which must be after its commit is ordered.
pub(crate) struct OpenId {
    node: Arc<SharedState>,
    epoch: Option<Epoch>,
    id: i64,
    pid: i32,
}

impl OpenIds {
    /// Returns the id of a session's transaction, as an `xid`.
    pub(crate) fn xid_of(&self, pid: i32) -> Option<u32> {
        self.holders.lock().get(&pid).map(|&id| id as u32)
    }
}

impl Drop for OpenId {
    fn drop(&mut self) {
        self.node.open_ids.holders.lock().remove(&self.pid);
        self.node.open_ids.ids.lock().remove(&(self.epoch, self.id));
        self.node.open_ids.has_news.store(true, SeqCst);
    }
}

impl OpenId {
    pub(crate) async fn mark(&self, txn: &mut Transaction) -> Result<()> {
        txn.write_unlocked(TreeId::SLOTS, &mark_key(self.id), Some(&[])).await.sql()
    }

    /// For a transaction that has only read. A write of its own would have SERIALIZABLE validate those reads.
    pub(in crate::session) async fn mark_aside(&self, mut reads: Ticket) -> Result<Ticket> {
        let mut txn = begin_aside(&self.node);
        // A later term may already have called it aborted.
        if txn.epoch() != self.epoch {
            return Err(ledgerline_engine::Error::Deposed).sql();
        }
        self.mark(&mut txn).await?;
        reads.merge(txn.commit().await.sql()?);
        Ok(reads)
    }
}

fn mark_key(id: i64) -> Vec<u8> {
    [&HORIZON_KEY[..], &id.to_be_bytes()].concat()
}

fn begin_aside(node: &SharedState) -> Transaction {
    node.engine.connect(0).begin(Isolation::ReadCommitted)
}

async fn next_id(txn: &mut Transaction) -> Result<i64> {
    Ok(txn.read_counter(COUNTER).await.sql()?.map_or(1, |counter| counter.last + 1))
}

async fn stored_horizon(txn: &mut Transaction, snapshot: &Snapshot) -> Result<Option<IdHorizon>> {
    txn.get(snapshot, TreeId::SLOTS, &HORIZON_KEY).await.sql()?.as_deref().map(decode).transpose()
}

async fn marks(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    ids: Range<i64>,
    limit: usize,
) -> Result<Vec<i64>> {
    let (first, end, mut found) = (mark_key(ids.start), mark_key(ids.end), Vec::new());
    let mut cursor =
        txn.scan(snapshot, TreeId::SLOTS, Included(&first), Excluded(&end), Direction::Forward);
    while found.len() < limit
        && let Some((key, _)) = cursor.next(txn).await.sql()?
    {
        let id = key
            .last_chunk()
            .ok_or_else(|| error!(DATA_CORRUPTED, "a transaction's mark is damaged"))?;
        found.push(i64::from_be_bytes(*id));
    }
    Ok(found)
}

impl OpenIds {
    /// Returns the first id that has not been drawn, and those in progress. Only the writer knows.
    async fn now(&self, txn: &mut Transaction) -> Result<(i64, Vec<i64>)> {
        let _alone = self.drawing.write().await;
        Ok((next_id(txn).await?, self.of_term(txn.epoch())))
    }

    fn of_term(&self, epoch: Option<Epoch>) -> Vec<i64> {
        self.ids.lock().range((epoch, 0)..(epoch, i64::MAX)).map(|(_, id)| *id).collect()
    }
}

impl Context {
    /// The transaction's id, which is drawn at the first call. No other transaction has it, and one that
    /// asks later gets a higher one.
    pub(crate) async fn transaction_id(&mut self) -> Result<i64> {
        if let Some(id) = self.assigned_id() {
            return Ok(id);
        }
        self.txn.check_writable().sql()?;
        let (node, epoch) = (self.session.node.clone(), self.txn.epoch());
        let mut drawing = node.open_ids.drawing.read().await;
        if *drawing != epoch {
            drop(drawing);
            (drawing, _) = Box::pin(prepare(&node, &mut self.txn, 0)).await?;
        }
        let step = |last: Option<Counter>| Some(last.map_or(1, |counter| counter.last + 1));
        let id = self.txn.next_counter(COUNTER, step).await.sql()?.unwrap_or_default();
        node.open_ids.ids.lock().insert((epoch, id));
        drop(drawing);
        let pid = self.session.backend.pid;
        node.open_ids.holders.lock().insert(pid, id);
        self.transaction.transaction_id = Some(OpenId { node, epoch, id, pid });
        Ok(id)
    }

    /// Makes all later ids at least `first`, so that they come after those in rows from another server.
    async fn skip_ids(&mut self, first: &Value) -> Result<Value> {
        let (first, node) = (first.as_int().unwrap_or_default(), self.session.node.clone());
        if !self.catalog.is_superuser(self.path.role) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to skip transaction IDs");
        } else if self.transaction.modes.read_only {
            bail!(
                READ_ONLY_SQL_TRANSACTION,
                "cannot skip transaction IDs in a read-only transaction"
            );
        } else if first > MAX_SKIP {
            bail!(NUMERIC_VALUE_OUT_OF_RANGE, "cannot skip transaction IDs beyond {MAX_SKIP}");
        }
        self.txn.check_writable().sql()?;
        self.session.backend.begin_commit()?;
        let prepared = prepare(&node, &mut self.txn, first).await.map(|(_, ticket)| ticket);
        self.end_commit_aside(prepared)?;
        Ok(Value::VOID)
    }

    fn assigned_id(&mut self) -> Option<i64> {
        // An earlier statement may have drawn it, and then not have waited for the counter (R2).
        self.txn.recall_deferred_reads();
        self.transaction.transaction_id.as_ref().map(|open| open.id)
    }

    /// Returns once what `aside` has read is durable, and this node is known to have no successor (R2, R11).
    async fn clear(&mut self, aside: Transaction) -> Result<()> {
        self.session.backend.interruptible(aside.rollback().wait()).await?.sql()
    }

    /// Like PostgreSQL's, the answer is as of now, whatever the transaction's snapshot.
    async fn status_of(&mut self, id: &Value) -> Result<Option<&'static str>> {
        let (id, node) = (id.as_int().unwrap_or_default(), self.session.node.clone());
        let mut txn = begin_aside(&node);
        // This comes before the snapshot, which therefore has the mark of any id that has ended.
        let live = match txn.check_writable() {
            Ok(()) => Some(node.open_ids.now(&mut txn).await?),
            Err(_) => None,
        };
        let latest = txn.latest().sql()?;
        let horizon = stored_horizon(&mut txn, &latest).await?;
        let mark = txn.get(&latest, TreeId::SLOTS, &mark_key(id)).await.sql()?;
        let is_drawn = id < next_id(&mut txn).await?;
        self.clear(txn).await?;
        if !is_drawn {
            bail!(INVALID_PARAMETER_VALUE, "transaction ID {id} is in the future");
        }
        let Some(horizon) = horizon else { return Ok(None) };
        let (next, open) = live.unwrap_or((horizon.next, horizon.open));
        Ok(match mark {
            Some(_) => Some("committed"),
            None if open.contains(&id) => Some("in progress"),
            None if id < horizon.oldest => None,
            None if id >= next => Some("in progress"),
            None => Some("aborted"),
        })
    }

    /// A poller's condition calls this for every row, and reading it takes a round trip to storage.
    async fn id_snapshot(&mut self) -> Result<Value> {
        let snapshot = self.calls.pinned.clone().map_or_else(|| self.txn.statement().sql(), Ok)?;
        let identity = snapshot.identity();
        if let Some((of, ids)) = self.transaction.id_snapshot.as_deref()
            && identity == Some(*of)
        {
            return Ok(ids.clone());
        }
        let ids = Value::from(Box::pin(self.read_id_snapshot(snapshot)).await?);
        self.transaction.id_snapshot = identity.map(|of| Box::new((of, ids.clone())));
        Ok(ids)
    }

    /// A committed id has ended in the result exactly if the calling statement sees its rows. An aborted one
    /// counts as open until the next horizon.
    async fn read_id_snapshot(&mut self, snapshot: Snapshot) -> Result<XidSnapshot> {
        // Another transaction reads it, so that no later mark can fail this one under SERIALIZABLE.
        let mut txn = self.session.node.engine.connect(0).begin(Isolation::RepeatableRead);
        if !txn.adopt_snapshot(snapshot).sql()? {
            return Err(ledgerline_engine::Error::Deposed).sql();
        }
        let snapshot = txn.statement().sql()?;
        let Some(horizon) = stored_horizon(&mut txn, &snapshot).await? else {
            // The first horizon is later than the snapshot, and so is every id from its oldest on.
            let (next, latest) = (next_id(&mut txn).await?, txn.latest().sql()?);
            let xmax = stored_horizon(&mut txn, &latest).await?.map_or(next, |it| it.oldest);
            return self.clear(txn).await.map(|()| XidSnapshot {
                xmin: xmax,
                xmax,
                open: Vec::new(),
            });
        };
        let mut open = Vec::new();
        for id in horizon.open {
            let mark = txn.get(&snapshot, TreeId::SLOTS, &mark_key(id)).await.sql()?;
            open.extend(mark.is_none().then_some(id));
        }
        let mut xmax = horizon.next;
        for id in marks(&mut txn, &snapshot, horizon.next..i64::MAX, usize::MAX).await? {
            open.extend(xmax..id);
            xmax = id + 1;
        }
        self.clear(txn).await?;
        Ok(XidSnapshot { xmin: open.first().copied().unwrap_or(xmax), xmax, open })
    }
}

/// Makes sure that the volume has a horizon, and that no id below `first` or that horizon will be drawn.
/// Ids from before the first horizon have no marks, nor have another server's, so their outcomes are unknown.
async fn prepare<'n>(
    node: &'n SharedState,
    caller: &mut Transaction,
    first: i64,
) -> Result<(RwLockReadGuard<'n, Option<Epoch>>, Ticket)> {
    let (ids, epoch) = (&node.open_ids, caller.epoch());
    let _storing = ids.storing.lock().await;
    let mut prepared_in = ids.drawing.write().await;
    let mut txn = begin_aside(node);
    if txn.epoch() != epoch {
        return Err(ledgerline_engine::Error::Deposed).sql();
    }
    *prepared_in = None;
    let (undrawn, latest) = (next_id(&mut txn).await?, txn.latest().sql()?);
    let stored = stored_horizon(&mut txn, &latest).await?;
    let mut next = stored.as_ref().map_or(undrawn, |it| it.next.max(undrawn));
    if stored.is_none() || next < first {
        next = next.max(first);
        let horizon = IdHorizon { oldest: next, next, open: ids.of_term(epoch) };
        txn.put(TreeId::SLOTS, &HORIZON_KEY, &encode(&horizon)).await.sql()?;
    }
    // It is ordered before the counter's commit, for which every id waits. If only the horizon lasts,
    // the next call moves the counter.
    let ticket = txn.commit().await.sql()?;
    if undrawn < next {
        caller.set_counter(COUNTER, Counter { last: next - 1, called: true }).await.sql()?;
    }
    *prepared_in = epoch;
    Ok((prepared_in.downgrade(), ticket))
}

/// Keeps the stored horizon up to date, and deletes old marks.
pub struct HorizonUpkeep {
    node: Arc<SharedState>,
    /// The term of the last pass that succeeded. A new term has ended the ids that the last one left open.
    written_in: Option<Epoch>,
}

impl HorizonUpkeep {
    pub fn new(node: Arc<SharedState>) -> HorizonUpkeep {
        HorizonUpkeep { node, written_in: None }
    }

    /// Makes one pass. Call it several times a second.
    pub async fn run(&mut self) -> Result<()> {
        self.keep(KEPT_IDS).await
    }

    async fn keep(&mut self, kept_ids: i64) -> Result<()> {
        let (mut txn, ids) = (begin_aside(&self.node), &self.node.open_ids);
        let epoch = txn.epoch();
        if txn.check_writable().is_err()
            || !ids.has_news.swap(false, SeqCst) && self.written_in == epoch
        {
            return Ok(());
        }
        self.written_in = None;
        let _storing = ids.storing.lock().await;
        let ((next, open), latest) = (ids.now(&mut txn).await?, txn.latest().sql()?);
        if let Some(stored) = stored_horizon(&mut txn, &latest).await? {
            let next = next.max(stored.next);
            let first_open = open.first().copied().unwrap_or(next);
            let oldest = (next - kept_ids).min(first_open).max(stored.oldest);
            for id in marks(&mut txn, &latest, 0..oldest.min(first_open), TRIMMED_MARKS).await? {
                txn.write_unlocked(TreeId::SLOTS, &mark_key(id), None).await.sql()?;
            }
            txn.put(TreeId::SLOTS, &HORIZON_KEY, &encode(&IdHorizon { oldest, next, open }))
                .await
                .sql()?;
            txn.commit().await.sql()?;
        }
        self.written_in = epoch;
        Ok(())
    }
}

pub(crate) fn functions() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Stable "pg_current_xact_id" [()] -> Xid8 = cx.transaction_id().await?;
        Stable "txid_current" [()] -> Int8 = cx.transaction_id().await?;
        Stable "pg_current_xact_id_if_assigned" [()] -> Xid8 = cx.assigned_id();
        Stable "txid_current_if_assigned" [()] -> Int8 = cx.assigned_id();
        Volatile "pg_xact_status" [(Xid8)] -> Text = cx.status_of(&args[0]).await?;
        Volatile "ledgerline_skip_xact_ids" [(Xid8)] -> Void = cx.skip_ids(&args[0]).await?;
        Volatile "txid_status" [(Int8)] -> Text = cx.status_of(&args[0]).await?;
    };
    let snapshots = builtins! { |cx, args|
        Stable "pg_current_snapshot" [()] -> PgSnapshot = cx.id_snapshot().await?;
        Stable "txid_current_snapshot" [()] -> TxidSnapshot = cx.id_snapshot().await?;
    };
    all.extend(snapshots.into_iter().map(Function::taking_snapshot));
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::session::Session;

    #[tokio::test]
    async fn an_outcome_that_is_not_recorded_is_unknown_and_never_aborted() {
        let node = SharedState::new(ledgerline_engine::testing::writer(), 10);
        let [cx, slow] = &mut [(); 2].map(|()| Session::new(&node, None));
        let (cx, slow) = (&mut cx.cx, &mut slow.cx);
        cx.begin();
        cx.txn.set_counter(COUNTER, Counter { last: 1, called: true }).await.unwrap();
        for id in 2..=5 {
            let session = if id == 3 { &mut *slow } else { &mut *cx };
            session.begin();
            assert_eq!(session.transaction_id().await, Ok(id));
            if id != 3 {
                session.commit().await.unwrap();
            }
        }
        assert_eq!(cx.status_of(&1.into()).await, Ok(None));
        assert_eq!(cx.status_of(&2.into()).await, Ok(Some("committed")));

        HorizonUpkeep::new(node.clone()).keep(1).await.unwrap();
        assert_eq!(cx.status_of(&2.into()).await, Ok(None));
        assert_eq!(cx.status_of(&3.into()).await, Ok(Some("in progress")));
        let mut txn = begin_aside(&node);
        let latest = txn.latest().unwrap();
        assert_eq!(marks(&mut txn, &latest, 0..i64::MAX, usize::MAX).await, Ok(vec![4, 5]));
    }

    #[tokio::test]
    async fn a_skip_holds_even_if_a_failover_has_left_only_its_horizon() {
        let node = SharedState::new(ledgerline_engine::testing::writer(), 10);
        let mut txn = begin_aside(&node);
        let horizon = IdHorizon { oldest: 500, next: 500, open: Vec::new() };
        txn.put(TreeId::SLOTS, &HORIZON_KEY, &encode(&horizon)).await.unwrap();
        txn.commit().await.unwrap();
        HorizonUpkeep::new(node.clone()).run().await.unwrap();
        let cx = &mut Session::new(&node, None).cx;
        cx.begin();
        assert_eq!(cx.transaction_id().await, Ok(500));
    }

    #[tokio::test]
    async fn one_snapshots_ids_are_read_only_once() {
        let node = SharedState::new(ledgerline_engine::testing::writer(), 10);
        let cx = &mut Session::new(&node, None).cx;
        cx.begin();
        cx.calls.pinned = Some(cx.txn.statement().unwrap());
        let first = cx.id_snapshot().await.unwrap();
        // A second reading would show this, since the volume has no horizon.
        cx.txn.set_counter(COUNTER, Counter { last: 9, called: true }).await.unwrap();
        assert_eq!(cx.id_snapshot().await.unwrap(), first);
        cx.calls.pinned = None;
        assert_ne!(cx.id_snapshot().await.unwrap(), first);
    }
}
