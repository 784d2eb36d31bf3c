//! Copying the rows that tables had before they were subscribed to.
//!
//! A temporary slot gives a snapshot together with its position in the stream. Several workers copy a
//! table each from that snapshot, and each commits its rows with that position. The stream then brings
//! a table only the transactions from there on.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use futures::StreamExt;
use futures::channel::mpsc;
use ledgerline_catalog::{EngineResult, Oid, SourceHistory, SourcePosition, altered_concurrently};
use ledgerline_planner::ResultColumn;
use ledgerline_source::{Connection, Copied, Mode};
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::panics::Mutex;
use ledgerline_value::{self as value, PgLsn, Result, Value};

use super::continuity::SourceLog;
use super::publisher::{self, Published};
use super::worker::{self, Worker};
use crate::session::{Block, Clearance, Formats, Notice, Output, Tag};

/// Each worker takes one of the source's connections, and up to a sixteenth of the memory for clients.
const MAX_WORKERS: usize = 8;

struct Copies {
    snapshot: String,
    position: SourcePosition,
    /// The tables that no worker has taken yet.
    waiting: Mutex<Vec<Oid>>,
}

/// Returns the position of the copies. Those that succeed are kept even if another fails.
/// Nothing is copied if that position is past `stop_lsn`, as no earlier snapshot can be had.
pub(super) async fn copy_all(
    leader: &mut Worker,
    system: &str,
    history: &SourceHistory,
    tables: Vec<Oid>,
) -> Result<Option<u64>> {
    let run = leader.run.clone();
    // The slot and its snapshot last for as long as this connection.
    let mut exporter =
        leader.wait(publisher::connect(&run.subscription, Mode::Replication)).await?;
    let create = format!(
        "CREATE_REPLICATION_SLOT ledgerline_copy_{:x} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT",
        rand::random::<u64>()
    );
    // The next command would end the snapshot, so this comes first.
    let log = leader.wait(SourceLog::ask(&mut exporter)).await?;
    let [_, position, snapshot, _] = leader.wait(exporter.query_one(&create)).await?;
    let position = SourcePosition { system: system.into(), position: PgLsn::parse(&position)?.0 };
    // A failover may have brought this connection to another server than the leader's.
    log.require_same(&position, Some(history))?;
    if run.subscription.stop.is_some_and(|stop| position.position > stop) {
        return Ok(None);
    }

    let workers = tables.len().min(MAX_WORKERS);
    let copies = Arc::new(Copies { snapshot, position, waiting: Mutex::new(tables) });
    let (sender, outcomes) = mpsc::unbounded();
    for sender in vec![sender; workers] {
        let (own_run, copies) = (run.clone(), copies.clone());
        (run.spawn)(Box::pin(async move {
            let copied = worker::work(&own_run, |worker| Box::pin(copy_some(worker, copies))).await;
            sender.unbounded_send(copied).ok();
        }));
    }
    let all = async { outcomes.collect::<Vec<_>>().await.into_iter().collect::<Result<()>>() };
    leader.wait(all).await.map(|()| Some(copies.position.position))
}

async fn copy_some(worker: &mut Worker, copies: Arc<Copies>) -> Result<()> {
    let run = worker.run.clone();
    let mut source = worker.wait(publisher::connect(&run.subscription, Mode::Sql)).await?;
    let begin = format!(
        "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT {}",
        quote_literal(&copies.snapshot)
    );
    worker.wait(source.execute(&begin)).await?;
    worker.session.cx.session.excused_checks =
        worker.wait(publisher::unvalidated_checks(&mut source)).await?;
    loop {
        let Some(table) = copies.waiting.lock().pop() else { return Ok(()) };
        worker.show(|status| status.table = Some(table));
        worker.begin().await?;
        copy_table(worker, &mut source, table).await?;
        let ticket = worker.commit(Some(table), None, &copies.position).await?;
        worker.wait(async { ticket.wait().await.sql() }).await?;
    }
}

async fn copy_table(worker: &mut Worker, source: &mut Connection, oid: Oid) -> Result<()> {
    let (cx, run) = (&mut worker.session.cx, worker.run.clone());
    cx.refresh_catalog().await?;
    // The lock keeps the name from passing to another table.
    cx.lock_for_writes(oid).await?;
    cx.refresh_catalog().await?;
    let table = cx.catalog.relation(oid).ok_or_else(altered_concurrently)?.clone();
    let schema = cx.catalog.schema_name(table.schema).to_owned();
    let asked =
        publisher::published(source, &run.subscription.publications, [&schema, &table.name]);
    let Published { columns, query } = worker.wait(asked).await?;
    worker.wait(source.start_copy(&format!("COPY ({query}) TO STDOUT"))).await?;

    worker.act_as(table.owner)?;
    let list = if columns.is_empty() { columns } else { format!("({columns})") };
    let load = format!("COPY {} {list} FROM STDIN", publisher::qualified(&schema, &table.name));
    let mut feed = Feed { source: Some(source), rows: Arc::default() };
    worker.show(|status| status.copied_rows = feed.rows.clone());
    worker.session.set_block(Block::Open);
    worker.session.query(&load, &mut feed).await?;
    worker.session.set_block(Block::None);
    Ok(())
}

/// Stands in for a client. It sends `COPY` the source's rows until those end, and drops every reply.
#[derive(Default)]
pub(super) struct Feed<'a> {
    source: Option<&'a mut Connection>,
    rows: Arc<AtomicI64>,
}

impl Output for Feed<'_> {
    async fn copy_in(&mut self, data: &mut Vec<u8>) -> Result<bool> {
        let mut rows = 0;
        while let Some(source) = &mut self.source {
            match source.take_copied()? {
                Copied::Data(row) => {
                    data.extend_from_slice(&row);
                    rows += 1;
                }
                Copied::Pending if rows > 0 => break,
                Copied::Pending => source.receive().await?,
                Copied::End => self.source = None,
            }
        }
        self.rows.fetch_add(rows, Relaxed);
        Ok(rows > 0)
    }

    fn describe(&mut self, _: &[ResultColumn], _: &Formats) {}
    fn row(
        &mut self,
        _: &value::Context,
        _: &[ResultColumn],
        _: &Formats,
        _: &[Value],
    ) -> Result<()> {
        Ok(())
    }
    fn complete(&mut self, _: &Tag) {}
    fn notice(&mut self, _: &Notice) {}
    fn notification(&mut self, _: i32, _: &str, _: &str) {}
    fn is_full(&self) -> bool {
        false
    }
    async fn release(&mut self, _: Clearance) -> Result<()> {
        Ok(())
    }
    fn start_copy(&mut self, _: bool, _: bool, _: usize) {}
    fn start_copy_both(&mut self) {}
    fn copy_out(&mut self, _: &[u8]) -> Result<()> {
        Ok(())
    }
    fn end_copy_out(&mut self) {}
}
