//! `WITH` queries that are not inlined, and writes in `WITH`.
//!
//! Each runs once, and only as far as its readers have asked. The reader that is furthest on pulls its
//! operators and keeps the rows in a spool, where the others find them.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::lock::Mutex;
use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::expr::{ColId, identical};
use ledgerline_planner::plan::{StoredQuery, WritePlan};
use ledgerline_value::{Result, SqlError, Value};

use super::spill::spool::{Position, Spool};
use super::write::write_parts::WriteRows;
use super::{BATCH_ROWS, Operator, Run, RunState, Source};

enum Body {
    /// A query, which always has a [`StoredQuery::node`].
    Query(Arc<StoredQuery>),
    Write(Arc<WritePlan>),
}

self_cell::self_cell!(
    /// A plan, and the operators that borrow from it.
    struct Operators {
        owner: Body,
        #[not_covariant]
        dependent: Source,
    }
);

/// One run of a query, which lasts as long as the outer values that it reads stay the same.
pub(super) struct Started {
    id: usize,
    /// The outer columns that it reads, with their values for this run.
    params: Vec<(ColId, Value)>,
    progress: SharedProgress,
}

/// A query's progress, as all its readers share it. The lock is never contended: they take turns in
/// one task, and a query cannot read itself.
type SharedProgress = Arc<Mutex<Progress>>;

struct Progress {
    /// The query's operators, or `None` once they have given their last row.
    operators: Option<Operators>,
    /// All the rows that the query has given so far.
    rows: Spool,
}

impl Progress {
    /// Runs the query further. Its new rows replace those in `out`, and are kept for the other
    /// readers. Returns false at the end.
    async fn pull(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<bool> {
        let Some(operators) = &mut self.operators else { return Ok(false) };
        let pull = operators.with_dependent_mut(|_, source| -> BoxFuture<'_, _> {
            Box::pin(source.pull(run, out, want))
        });
        if !pull.await? {
            self.operators = None;
        }
        for row in out.iter() {
            self.rows.push(row)?;
        }
        Ok(!out.is_empty())
    }
}

impl RunState {
    /// Call when a new outer row gives this column its value. The queries that read it then run
    /// again, even if the value is the same, because they may be volatile. Those with ids below `first_id`
    /// belong to a query further out, whose row is still the same.
    pub(super) fn restart_ctes_over(&mut self, column: ColId, first_id: usize) {
        self.ctes.retain(|it| it.id < first_id || it.params.iter().all(|(id, _)| *id != column));
    }
}

impl Run<'_> {
    /// Makes all the writes in a statement's `WITH` ready to be read. None runs yet.
    pub fn open_writes(&mut self, writes: &[(usize, Arc<WritePlan>)]) {
        for (id, write) in writes {
            self.start_cte(*id, Vec::new(), Body::Write(write.clone()));
        }
    }

    /// Runs a write in `WITH` to its end, however many of its rows were read.
    pub async fn finish_write(&mut self, id: usize) -> Result<()> {
        let progress = self.started_cte(id).ok_or_else(not_opened)?.progress.clone();
        let (mut progress, mut unread) = (progress.lock().await, Rows::default());
        while progress.pull(self, &mut unread, BATCH_ROWS).await? {}
        Ok(())
    }

    fn started_cte(&self, id: usize) -> Option<&Started> {
        self.state.ctes.iter().find(|started| started.id == id)
    }

    /// The run of `query` for the current outer values, which is started if no reader has yet.
    fn progress_of(&mut self, query: &Arc<StoredQuery>) -> Result<SharedProgress> {
        let outer = &self.state.outer;
        let is_current = |(id, value): &(ColId, Value)| identical(&outer[id.0], value);
        match self.started_cte(query.id) {
            Some(started) if started.params.iter().all(is_current) => Ok(started.progress.clone()),
            _ if query.node.is_none() => Err(not_opened()),
            _ => {
                let params = query.params.iter().map(|&id| (id, outer[id.0].clone())).collect();
                Ok(self.start_cte(query.id, params, Body::Query(query.clone())))
            }
        }
    }

    fn start_cte(&mut self, id: usize, params: Vec<(ColId, Value)>, body: Body) -> SharedProgress {
        let operators = Operators::new(body, |body| match body {
            Body::Query(query) => Source::open(query.node.as_ref().expect("it is not a write")),
            Body::Write(write) => Source::of(WriteRows::new(write)),
        });
        let progress = Progress { operators: Some(operators), rows: Spool::new(self.cx) };
        let progress = Arc::new(Mutex::new(progress));
        self.state.ctes.retain(|earlier| earlier.id != id);
        self.state.ctes.push(Started { id, params, progress: progress.clone() });
        progress
    }
}

fn not_opened() -> SqlError {
    SqlError::internal("a write in WITH was read before it was opened")
}

/// One mention of a query in `WITH`.
pub(super) struct CteRows<'p> {
    query: &'p Arc<StoredQuery>,
    /// `None` until the first row is asked for.
    progress: Option<SharedProgress>,
    position: Position,
}

impl<'p> CteRows<'p> {
    pub fn new(query: &'p Arc<StoredQuery>) -> Self {
        CteRows { query, progress: None, position: Position::default() }
    }
}

impl Operator for CteRows<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let progress = match &self.progress {
            Some(progress) => progress,
            None => self.progress.insert(run.progress_of(self.query)?),
        };
        let mut progress = progress.lock().await;
        progress.rows.read_so_far(&mut self.position, out, want)?;
        if out.is_empty() && progress.pull(run, out, want).await? {
            self.position = progress.rows.end();
        }
        run.cx.spend(out.len()).await
    }
}
