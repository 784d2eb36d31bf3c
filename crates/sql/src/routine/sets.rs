//! The result of a set-returning function.
//!
//! It is usually computed whole. But PostgreSQL runs the last query of a SQL function in a select list
//! only as far as its rows are read, so a query that locks rows or calls functions is paused here too.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use ledgerline_value::{Result, SqlError, Value};

use crate::Context;
use crate::session::Stream;

#[derive(Default)]
pub struct ReturnedSet {
    /// Values of the function's result type.
    pub items: Vec<Value>,
    /// Whether the caller will ask again for the rows that a paused query has yet to give.
    pub(super) may_pause: bool,
    paused: Option<Paused>,
}

struct Paused {
    query: Stream,
    /// Set if the transaction has rolled back to before the query began.
    is_undone: Arc<AtomicBool>,
}

impl ReturnedSet {
    pub fn new(may_pause: bool) -> ReturnedSet {
        ReturnedSet { may_pause, ..ReturnedSet::default() }
    }

    /// Whether calling the function again with this set may add a row.
    pub fn is_paused(&self) -> bool {
        self.paused.is_some()
    }

    pub(super) fn pause(&mut self, cx: &mut Context, query: Stream) {
        self.paused = Some(Paused { query, is_undone: cx.exec.paused_queries.add() });
    }

    /// Moves the paused query to its next row, and lends it out. `None` if it has ended.
    pub(super) async fn advance(&mut self, cx: &mut Context) -> Result<Option<&mut Stream>> {
        let Some(Paused { query, is_undone }) = &mut self.paused else { return Ok(None) };
        if is_undone.load(Relaxed) {
            return Err(SqlError::unsupported(
                "fetching from a function that was called since a savepoint that has been rolled back",
            ));
        }
        if !query.advance(cx, 1).await? {
            self.paused = None;
        }
        Ok(self.paused.as_mut().map(|paused| &mut paused.query))
    }
}

/// The transaction's paused queries, so that a rollback can stop them. A cursor outlives a rollback
/// to a later savepoint, but a query that was begun for it in between must not go on: it has lost
/// its locks, and the writes that its snapshot includes.
#[derive(Default)]
pub struct PausedQueries {
    /// Each query's number in the order of pausing, and its `is_undone` flag.
    flags: Vec<(u64, Weak<AtomicBool>)>,
    added: u64,
}

impl PausedQueries {
    fn add(&mut self) -> Arc<AtomicBool> {
        let flag = Arc::default();
        self.flags.retain(|(_, flag)| flag.strong_count() > 0);
        self.flags.push((self.added, Arc::downgrade(&flag)));
        self.added += 1;
        flag
    }

    pub fn mark(&self) -> u64 {
        self.added
    }

    pub fn undo_since(&mut self, mark: u64) {
        for (number, flag) in &self.flags {
            if let Some(flag) = flag.upgrade().filter(|_| *number >= mark) {
                flag.store(true, Relaxed);
            }
        }
    }
}
