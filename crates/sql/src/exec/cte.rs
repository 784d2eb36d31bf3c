//! `WITH` queries that are not inlined.
//!
//! Such a query runs once, and only as far as its readers have asked. The reader that is furthest on
//! pulls the query and keeps the rows in a spool, where the others find them.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::lock::Mutex;
use ledgerline_value::{Result, Value};

use super::spool::{Position, Spool};
use super::stored::StoredRows;
use super::{Operator, Run, RunState, Source};
use crate::Rows;
use crate::expr::{ColId, identical};
use crate::plan::StoredQuery;

self_cell::self_cell!(
    /// A query's plan, and the operators that borrow from it.
    struct Operators {
        owner: Arc<StoredQuery>,
        #[not_covariant]
        dependent: Source,
    }
);

/// One run of a query, which lasts as long as the outer values that it reads stay the same.
pub(super) struct Started {
    query: Arc<StoredQuery>,
    params: Vec<Value>,
    /// The lock is never contended: readers take turns in one task, and a query cannot read itself.
    progress: Arc<Mutex<Progress>>,
}

struct Progress {
    /// `None` once the query has given its last row.
    operators: Option<Operators>,
    rows: Spool,
}

impl RunState {
    /// Call when a new outer row gives this column its value. The queries that read it then run
    /// again, even if the value is the same, because they may be volatile.
    pub(super) fn restart_ctes_over(&mut self, column: ColId) {
        self.ctes.retain(|started| !started.query.params.contains(&column));
    }
}

impl Run<'_> {
    /// The run of `query` for the current outer values, which is started if no reader has yet.
    fn progress_of(&mut self, query: &Arc<StoredQuery>) -> Arc<Mutex<Progress>> {
        let params: Vec<_> = query.params.iter().map(|id| self.state.outer[id.0].clone()).collect();
        let ctes = &mut self.state.ctes;
        if let Some(at) = ctes.iter().position(|started| started.query.id == query.id) {
            if ctes[at].params.iter().zip(&params).all(|(a, b)| identical(a, b)) {
                return ctes[at].progress.clone();
            }
            ctes.swap_remove(at);
        }
        let operators = Operators::new(query.clone(), |query| {
            Source::open(query.node.as_ref().expect("a write is read from its stored rows"))
        });
        let progress = Progress { operators: Some(operators), rows: Spool::new(self.cx) };
        let progress = Arc::new(Mutex::new(progress));
        ctes.push(Started { query: query.clone(), params, progress: progress.clone() });
        progress
    }
}

pub(super) fn open(query: &Arc<StoredQuery>) -> Source<'_> {
    match query.node {
        Some(_) => Source::of(CteRows { query, progress: None, position: Position::default() }),
        None => Source::of(StoredRows::new(query.id)),
    }
}

struct CteRows<'p> {
    query: &'p Arc<StoredQuery>,
    /// `None` until the first row is asked for.
    progress: Option<Arc<Mutex<Progress>>>,
    position: Position,
}

impl Operator for CteRows<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let progress = self.progress.get_or_insert_with(|| run.progress_of(self.query));
        let Progress { operators, rows } = &mut *progress.lock().await;
        rows.read_so_far(&mut self.position, out, want)?;
        if out.is_empty()
            && let Some(running) = operators
        {
            let pull = running.with_dependent_mut(|_, source| -> BoxFuture<'_, _> {
                Box::pin(source.pull(run, out, want))
            });
            if !pull.await? {
                *operators = None;
            }
            for row in out.iter() {
                rows.push(row)?;
            }
            self.position = rows.end();
        }
        run.cx.spend(out.len()).await
    }
}
