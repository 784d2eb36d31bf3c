//! Visiting every entry of some trees, for DDL and for checks.

use std::sync::Arc;

use ledgerline_catalog::{EngineResult, Relation};
use ledgerline_engine::{LockMode, LockName, Snapshot, TreeId};
use ledgerline_log::PAGE_SIZE;
use ledgerline_planner::expr::Expr;
use ledgerline_value::{Result, SqlError, Value};

use super::{Done, PIECE_BYTES, Span, Splitter, Work};
use crate::Context;
use crate::exec::modify::InUse;
use crate::exec::{Run, RunState};
use crate::monitor::progress;

/// What a [`Pass`] does with each entry.
pub trait Visitor: Send + Sync + 'static {
    /// What the entries of one piece add up to.
    type Output: Default + Send + 'static;

    /// Whether it evaluates something that no worker may.
    fn needs_session(&self) -> bool {
        false
    }

    /// Returns how many bytes `out` now takes.
    fn visit(
        &self,
        visit: &mut Visit<'_>,
        key: &[u8],
        value: &[u8],
        out: &mut Self::Output,
    ) -> impl Future<Output = Result<usize>> + Send;
}

/// What a [`Visitor`] has for the length of one piece.
pub struct Visit<'a> {
    pub run: Run<'a>,
    pub snapshot: &'a Snapshot,
    pub tree: TreeId,
    /// Buffers.
    pub row: Vec<Value>,
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

/// Whether an expression over a table's row can be evaluated only in its session.
pub fn needs_session(expr: &Expr) -> bool {
    expr.waits || expr.is_volatile()
}

/// Whether a tree is worth dividing.
pub async fn is_large(cx: &mut Context, tree: TreeId) -> bool {
    // A tree that cannot be read fails its scan.
    let pages = cx.txn.tree_size(tree).await.map_or(0, |size| size.pages);
    pages.saturating_mul(PAGE_SIZE as u64) >= cx.session.settings.parallel.least_bytes
}

struct Visiting<V>(Arc<V>);

impl<V: Visitor> Work for Visiting<V> {
    /// With the number of entries.
    type Output = (V::Output, u64);

    async fn run(
        &self,
        cx: &mut Context,
        snapshot: &Snapshot,
        span: &Span,
    ) -> Result<Done<Self::Output>> {
        let mut cursor = span.scan(cx, snapshot);
        let mut state = RunState::default();
        let (row, key, value) = Default::default();
        let run = Run::new(cx, &[], &mut state);
        let mut visit = Visit { run, snapshot, tree: span.tree, row, key, value };
        let mut done = Done { output: (V::Output::default(), 0), bytes: 0, stopped_at: None };
        while let Some((key, value)) = cursor.next(&mut visit.run.cx.txn).await.sql()? {
            if done.bytes > PIECE_BYTES {
                done.stopped_at = Some(key.to_vec());
                break;
            }
            done.bytes = self.0.visit(&mut visit, key, value, &mut done.output.0).await?;
            done.output.1 += 1;
            visit.run.cx.spend(4).await?;
        }
        Ok(done)
    }
}

pub struct Pass<V: Visitor> {
    splitter: Splitter<Visiting<V>>,
    work: Arc<Visiting<V>>,
    snapshot: Snapshot,
    /// Whether each piece reads the newest commits, so that no amount of log can end the pass (R6).
    renews: bool,
    /// How many entries the outputs so far have come from.
    pub visited: u64,
    _in_use: Option<InUse>,
}

impl<V: Visitor> Pass<V> {
    pub async fn new(
        cx: &mut Context,
        spans: Vec<Span>,
        snapshot: Snapshot,
        visitor: Arc<V>,
    ) -> Self {
        let mut workers = 0;
        for span in spans.iter().filter(|_| !visitor.needs_session()) {
            if is_large(cx, span.tree).await {
                workers = cx.session.settings.parallel.for_maintenance;
            }
        }
        let (splitter, work) = (Splitter::new(cx, spans, workers), Arc::new(Visiting(visitor)));
        Pass { splitter, work, snapshot, renews: false, visited: 0, _in_use: None }
    }

    /// Visits the newest version of all of a table's rows, for DDL that holds its lock.
    pub async fn over_table(cx: &mut Context, table: &Relation, visitor: Arc<V>) -> Result<Self> {
        cx.catalog.confirm_same_labels(table)?;
        let tree = table.table().ok_or_else(|| SqlError::internal("only a table has rows"))?.tree;
        let snapshot = cx.txn.latest().sql()?;
        Ok(Pass {
            // `VALIDATE CONSTRAINT` lets writers in, and one could move a row behind a pass that moves on.
            renews: cx.txn.keeps_out(LockName::Object(table.oid.into()), LockMode::RowExclusive),
            _in_use: Some(cx.exec.tables_in_use.hold(&[table.oid])),
            ..Pass::new(cx, vec![Span::all(tree)], snapshot, visitor).await
        })
    }

    /// For a caller that can do with each piece as of another moment.
    pub fn renewing(self) -> Self {
        Pass { renews: true, ..self }
    }

    /// Returns the output of the next piece, or `None` at the end.
    pub async fn next(&mut self, cx: &mut Context) -> Result<Option<V::Output>> {
        if self.renews {
            self.snapshot = cx.txn.renew(&self.snapshot).sql()?;
        }
        let next = self.splitter.next_output(cx, &self.snapshot, &self.work).await?;
        Ok(next.map(|(output, entries)| {
            self.visited += entries;
            progress::advance(cx, entries);
            output
        }))
    }

    pub async fn finish(mut self, cx: &mut Context) -> Result<()> {
        while self.next(cx).await?.is_some() {}
        Ok(())
    }

    /// See [`Splitter::wind_down`].
    pub fn wind_down(&mut self) -> impl Iterator<Item = Span> {
        self.splitter.wind_down()
    }
}
