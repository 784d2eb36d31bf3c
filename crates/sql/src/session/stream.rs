//! A started statement's rows, one at a time.

use std::sync::Arc;

use ledgerline_catalog::row_format::Rows;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_planner::{Command, ResultColumn};
use ledgerline_value::{Result, Value, error};

use crate::Context;
use crate::exec::modify::InUse;
use crate::replication::Delivery;
use crate::statement::{Outcome, Plan, Portal, execute, execute_failing_late};

/// Bounds a result that must be held whole: a set-returning function's, or a held cursor's.
const MAX_HELD_BYTES: usize = 256 << 20;
/// An idle connection keeps a buffer of no more rows than this.
const MAX_IDLE_ROWS: usize = 32;

/// A cursor over a statement's result, which holds one batch of rows and fetches the next on
/// demand. It is reused from statement to statement, so that a short one allocates nothing here.
#[derive(Default)]
pub struct Stream {
    plan: Option<Arc<Plan>>,
    rows: Rows,
    /// The current row, counted from 1; one past the last once they have run out.
    position: usize,
    /// The suspended statement, while it may have rows beyond `rows`.
    rest: Option<Portal>,
    count: u64,
    /// Set for a cursor or a loop, whose tables stay in use after its last row has been read.
    in_use: Option<InUse>,
    /// Set once the statement has moved a replication slot, until its reader is done with it.
    delivery: Option<Delivery>,
    /// Whether a write is started by [`execute_failing_late`].
    pub fails_late: bool,
}

pub fn check_held_bytes(bytes: usize) -> Result<()> {
    if bytes <= MAX_HELD_BYTES {
        return Ok(());
    }
    Err(error!(
        OUT_OF_MEMORY,
        "a result that must be held whole exceeds {} MB",
        MAX_HELD_BYTES >> 20
    )
    .with_hint("Read it with a plain query, or with a forward cursor inside a transaction."))
}

impl Stream {
    /// Starts the plan, and reads up to `first` rows ahead. Returns false, with nothing run, if the
    /// plan is stale and must be compiled again.
    pub async fn start(
        &mut self,
        cx: &mut Context,
        plan: &Arc<Plan>,
        params: &[Value],
        first: usize,
    ) -> Result<bool> {
        cx.session.backend.note_work();
        self.position = 0;
        self.rest = None;
        self.count = 0;
        self.end_delivery();
        let moves = cx.session.replication.moves.mark();
        let outcome = match self.fails_late && !plan.is_lazy() {
            true => Box::pin(execute_failing_late(cx, plan, params, &mut self.rows)).await?,
            false => execute(cx, plan, params, &mut self.rows, first).await?,
        };
        match outcome {
            Outcome::Done(count) => self.count = count,
            Outcome::More(portal) => self.rest = Some(portal),
            Outcome::Stale => return Ok(false),
        }
        if plan.columns.is_some() {
            cx.session.replication.moves.entrust(moves, &mut self.delivery);
        }
        self.plan = Some(plan.clone());
        Ok(true)
    }

    /// A statement that runs when its first row is asked for.
    pub fn unstarted(plan: Arc<Plan>, params: Vec<Value>) -> Stream {
        let rest = Some(Portal::unstarted(plan.clone(), params));
        Stream { plan: Some(plan), rest, ..Stream::default() }
    }

    /// Runs such a statement now, without moving to a row.
    pub async fn ensure_started(&mut self, cx: &mut Context) -> Result<()> {
        if self.rest.as_ref().is_some_and(Portal::is_unstarted) {
            Box::pin(self.refill(cx, 1)).await?;
        }
        Ok(())
    }

    /// A stream of rows that are already at hand, such as those of `SHOW`.
    pub fn of(rows: Rows) -> Stream {
        Stream { rows, ..Stream::default() }
    }

    /// An empty stream for a utility statement that stored `count` rows in a table.
    pub fn stored(count: u64) -> Stream {
        Stream { count, ..Stream::default() }
    }

    pub fn add_working_set(&self, set: &mut WorkingSet) {
        self.rows.add_working_set(set);
    }

    pub fn close(&mut self) {
        if self.rows.len() > MAX_IDLE_ROWS || self.count > MAX_IDLE_ROWS as u64 {
            self.rows = Rows::default();
        }
        self.rows.clear();
        self.release_tables();
        self.end_delivery();
        self.plan = None;
        self.position = 0;
        self.rest = None;
        self.count = 0;
    }

    /// Keeps the session's DDL off the query's tables until the stream is closed. A write has done
    /// with them once it has started.
    pub fn keep_tables(&mut self, cx: &mut Context) {
        self.in_use =
            self.plan.as_ref().filter(|plan| plan.is_lazy()).map(|plan| plan.hold_tables(cx));
    }

    /// Lets DDL at the query's tables again, as when a materialized stream outlives its
    /// transaction.
    pub fn release_tables(&mut self) {
        self.in_use = None;
    }

    /// Ends the statement without reading its other rows, so that its tables are no longer in use.
    pub fn abandon(&mut self) {
        self.rest = None;
        self.end_delivery();
    }

    /// Whether a slot's move waits for the rest of its rows to be read.
    #[inline]
    pub fn is_delivering(&self) -> bool {
        self.delivery.is_some()
    }

    #[inline]
    pub fn end_delivery(&mut self) {
        self.delivery = None;
    }

    /// Reads a row ahead, since a client that has all the rows it expects never asks for another.
    pub async fn end_delivery_at_last_row(&mut self, cx: &mut Context) -> Result<()> {
        self.keep_up_to(cx, self.position + 1).await?;
        if self.position >= self.rows.len() {
            self.end_delivery();
        }
        Ok(())
    }

    pub fn plan(&self) -> Option<&Arc<Plan>> {
        self.plan.as_ref()
    }

    /// Whether its query may have more rows to give, and so needs its transaction.
    pub fn is_running(&self) -> bool {
        self.rest.is_some()
    }

    pub fn command(&self) -> Option<Command> {
        self.plan.as_ref().map(|plan| plan.command)
    }

    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.plan.as_ref()?.columns.as_deref()
    }

    /// The number of rows returned or written, which is known once the stream has run out.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Moves to the next row, reading up to `ahead` if none is at hand. False at the end.
    #[inline]
    pub async fn advance(&mut self, cx: &mut Context, ahead: usize) -> Result<bool> {
        while self.position >= self.rows.len() && self.rest.is_some() {
            Box::pin(self.refill(cx, ahead)).await?;
        }
        self.position = self.position.min(self.rows.len()) + 1;
        if self.position > self.rows.len() {
            self.end_delivery();
        }
        Ok(self.position <= self.rows.len())
    }

    async fn refill(&mut self, cx: &mut Context, ahead: usize) -> Result<()> {
        self.position = 0;
        let mut rows = std::mem::take(&mut self.rows);
        self.resume(cx, &mut rows, ahead).await?;
        self.rows = rows;
        Ok(())
    }

    /// Runs the suspended statement for up to `most` rows, which replace those in `out`.
    async fn resume(&mut self, cx: &mut Context, out: &mut Rows, most: usize) -> Result<()> {
        let Some(mut portal) = self.rest.take() else { return Ok(()) };
        let moves = cx.session.replication.moves.mark();
        match portal.fetch(cx, out, most).await? {
            Some(count) => self.count = count,
            None => self.rest = Some(portal),
        }
        cx.session.replication.moves.entrust(moves, &mut self.delivery);
        Ok(())
    }

    /// The columns, and the current row unless the stream is before its first or past its last.
    #[inline]
    pub fn current(&mut self) -> (&[ResultColumn], Option<&mut [Value]>) {
        let columns = self.plan.as_ref().and_then(|plan| plan.columns.as_deref());
        let on_row = (1..=self.rows.len()).contains(&self.position);
        (columns.unwrap_or_default(), on_row.then(|| self.rows.row_mut(self.position - 1)))
    }

    /// Runs to the end, and gives the count.
    pub async fn finish(&mut self, cx: &mut Context) -> Result<u64> {
        while self.rest.is_some() {
            self.refill(cx, usize::MAX).await?;
        }
        self.end_delivery();
        Ok(self.count)
    }

    /// Reads all the remaining rows, after which the stream needs no transaction.
    pub async fn materialize(&mut self, cx: &mut Context) -> Result<()> {
        self.keep_up_to(cx, usize::MAX).await
    }

    /// Reads until it holds `rows` rows or the query ends, and drops none that it has.
    pub async fn keep_up_to(&mut self, cx: &mut Context, rows: usize) -> Result<()> {
        let mut batch = Rows::default();
        while self.rows.len() < rows && self.rest.is_some() {
            self.resume(cx, &mut batch, rows - self.rows.len()).await?;
            self.rows.append(&mut batch);
            check_held_bytes(self.rows.bytes())?;
        }
        Ok(())
    }

    /// Gives the current row's number, and how many rows the stream holds. These count from the
    /// query's first row only if it has been read by [`Stream::keep_up_to`] alone.
    pub fn place(&self) -> (usize, usize) {
        (self.position, self.rows.len())
    }

    /// Moves to a row that [`Stream::keep_up_to`] has read, counting from 1. Returns false if there
    /// is no such row.
    pub fn seek(&mut self, position: i64) -> bool {
        self.position = position.clamp(0, self.rows.len() as i64 + 1) as usize;
        (1..=self.rows.len()).contains(&self.position)
    }
}
