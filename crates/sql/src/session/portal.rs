//! Portals: statements with their parameters, and how far each has run. Cursors are portals too.

use std::sync::Arc;

use ledgerline_catalog::row_format::row_bytes;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::Charge;
use ledgerline_planner::ResultColumn;
use ledgerline_value::{Result, Value, bail, error};
use rustc_hash::FxHashMap;

use super::{Formats, Scope, Statement, Stream};
use crate::Context;
use crate::statement::plan_cache::statement::Kind;

/// Bounds a connection's named portals, each of which may hold a snapshot and a query's memory.
const MAX_PORTALS: usize = 1000;

#[derive(Default)]
pub(crate) struct Portal {
    /// `None` once closed.
    pub statement: Option<Arc<Statement>>,
    pub params: Vec<Value>,
    pub formats: Formats,
    pub progress: Progress,
    pub stream: Stream,
    /// The columns, if the statement does not know them.
    pub columns: Option<Vec<ResultColumn>>,
    pub cursor: Cursor,
    /// Whether its statement is an unnamed one that this transaction parsed.
    pub is_fresh: bool,
    /// Whether its query has started for its Bind alone, and has not been executed.
    pub is_only_bound: bool,
    /// The scope of its Bind, if it had one.
    pub bound_in: Option<Scope>,
    /// Its place in the order of opening, which tells whether a rollback to a savepoint closes it.
    number: u64,
    /// Whether it is a `WITH HOLD` cursor whose transaction has committed, so that no rollback
    /// closes it.
    lasting: bool,
    /// `None` for the unnamed portal, unless its parameters are large.
    memory: Option<Charge>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Progress {
    #[default]
    Ready,
    /// Its rows are in the stream.
    Started,
    Done,
    /// A `FETCH` from it has failed, so it can only be closed.
    Failed,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor {
    pub hold: bool,
    pub scroll: bool,
    pub no_scroll: bool,
    pub binary: bool,
    /// Whether a routine opened it and left it to the session.
    pub adopted: bool,
    /// Rows passed so far, if it cannot scroll.
    pub passed: i64,
    pub created: i64,
}

/// A session's portals. One is taken out while it runs, so that it can borrow the session, and is
/// put back after.
#[derive(Default)]
pub(crate) struct Portals {
    /// Stays allocated when closed, with its buffers.
    unnamed: Option<Box<Portal>>,
    named: FxHashMap<String, Box<Portal>>,
    opened: u64,
    /// Counts closings, so that a portal that ended its own transaction is not put back.
    pub closings: u64,
}

impl Portal {
    /// Charges for its statement, which it may be the last to keep, and for its parameters.
    pub fn charge(&mut self, cx: &Context, name: &str) -> Result<()> {
        let statement = self.statement.as_ref().map_or(0, |statement| statement.uncharged_bytes());
        self.memory =
            Some(cx.account().charge_for(name.len() + statement + row_bytes(&self.params))?);
        Ok(())
    }

    pub fn close(&mut self) {
        self.statement = None;
        self.columns = None;
        self.progress = Progress::Ready;
        (self.is_fresh, self.is_only_bound, self.bound_in) = (false, false, None);
        self.params.clear();
        self.memory = None;
        self.stream.close();
    }

    /// Frees its query, and keeps its name taken.
    pub fn fail(&mut self) {
        (self.progress, self.is_only_bound) = (Progress::Failed, false);
        self.stream = Stream::default();
        // No commit is to keep it, unless one already has.
        self.cursor.hold &= self.lasting;
    }

    /// Whether it is a query that must read as of its Bind, and has not started.
    pub fn lacks_snapshot(&self) -> bool {
        let is_lazy = |it: &Statement| matches!(&it.kind, Kind::Plan(plan) if plan.is_lazy());
        self.progress == Progress::Ready && self.statement.as_deref().is_some_and(is_lazy)
    }

    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.columns.as_deref().or_else(|| self.statement.as_ref()?.columns())
    }
}

impl Portals {
    pub fn add_working_set(&self, set: &mut WorkingSet) {
        if let Some(portal) = self.unnamed.as_deref() {
            set.add(portal);
            set.add_buffer(&portal.params, portal.params.capacity());
            portal.stream.add_working_set(set);
        }
    }

    #[inline]
    pub fn has_named(&self) -> bool {
        !self.named.is_empty()
    }

    pub fn next_number(&self) -> u64 {
        self.opened
    }

    /// Makes a portal for `statement`. The caller fills it in, and then stores it with
    /// [`Portals::put`].
    pub fn open(&mut self, name: &str, statement: Arc<Statement>) -> Result<Box<Portal>> {
        let mut portal = if name.is_empty() {
            self.unnamed.take().unwrap_or_default()
        } else if self.named.contains_key(name) {
            bail!(DUPLICATE_CURSOR, "cursor \"{name}\" already exists");
        } else if self.named.len() >= MAX_PORTALS {
            bail!(PROGRAM_LIMIT_EXCEEDED, "a connection can have {MAX_PORTALS} open cursors");
        } else {
            Box::default()
        };
        portal.close();
        portal.statement = Some(statement);
        portal.number = self.opened;
        portal.cursor = Cursor::default();
        self.opened += 1;
        Ok(portal)
    }

    /// Finds an open portal. `noun` is "portal" or "cursor", whichever the error should say.
    pub fn get(&self, noun: &str, name: &str) -> Result<&Portal> {
        let portal = if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) };
        let portal = portal.map(Box::as_ref).filter(|portal| portal.statement.is_some());
        portal.ok_or_else(|| missing(noun, name))
    }

    pub fn take(&mut self, noun: &str, name: &str) -> Result<Box<Portal>> {
        let portal = if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) };
        portal.filter(|portal| portal.statement.is_some()).ok_or_else(|| missing(noun, name))
    }

    pub fn put(&mut self, name: &str, portal: Box<Portal>) {
        if name.is_empty() {
            self.unnamed = Some(portal);
        } else if portal.statement.is_some() {
            self.named.insert(name.to_owned(), portal);
        }
    }

    #[inline]
    pub fn unnamed_lacks_snapshot(&self) -> bool {
        self.unnamed.as_deref().is_some_and(Portal::lacks_snapshot)
    }

    pub fn named(&self) -> impl Iterator<Item = (&String, &Portal)> {
        self.named.iter().map(|(name, portal)| (name, &**portal))
    }

    fn close_if(&mut self, closes: impl Fn(&Portal) -> bool) {
        self.closings += 1;
        if let Some(portal) = self.unnamed.as_mut().filter(|portal| closes(portal)) {
            portal.close();
        }
        if !self.named.is_empty() {
            self.named.retain(|_, portal| !closes(portal));
        }
    }

    pub fn close_all(&mut self) {
        self.close_if(|_| true);
    }

    /// Closes those that a rollback undoes.
    pub fn close_since(&mut self, number: u64) {
        self.close_if(|portal| portal.number >= number && !portal.lasting);
    }

    /// Closes the cursors that routines have left open, from `number` on. The portal that is
    /// running cannot be among them, so this does not count in `closings`.
    pub fn close_adopted_since(&mut self, number: u64) {
        self.named.retain(|_, portal| !portal.cursor.adopted || portal.number < number);
    }

    /// Closes those that are bound and have not been executed. It counts no closing either.
    pub fn close_unstarted(&mut self) {
        let is_unstarted = |it: &Portal| {
            it.is_only_bound || it.bound_in.is_some() && it.progress == Progress::Ready
        };
        if let Some(portal) = self.unnamed.as_mut().filter(|portal| is_unstarted(portal)) {
            portal.close();
        }
        self.named.retain(|_, portal| !is_unstarted(portal));
    }

    pub fn close_unheld(&mut self) {
        self.close_if(|portal| !portal.cursor.hold);
    }

    /// The name of the oldest `WITH HOLD` cursor whose query has not run to its end.
    #[inline]
    pub fn first_unread_held(&self) -> Option<String> {
        let unread = self.named().filter(|(_, it)| it.cursor.hold && it.stream.is_running());
        unread.min_by_key(|(_, portal)| portal.number).map(|(name, _)| name.clone())
    }

    /// For a commit, after which no portal's query can fail.
    pub fn end_deliveries(&mut self) {
        for portal in self.named.values_mut() {
            portal.stream.end_delivery();
        }
    }

    /// Whether any has a query that was executed and is under way, other than a `WITH HOLD` cursor.
    pub fn any_needs_transaction(&self) -> bool {
        let mut all = self.named.values().chain(&self.unnamed);
        all.any(|it| it.stream.is_running() && !it.is_only_bound && !it.cursor.hold)
    }

    /// Makes the named portals that are still open outlive the transaction that has just committed.
    pub fn keep_held(&mut self) {
        for portal in self.named.values_mut().filter(|portal| portal.cursor.hold) {
            portal.lasting = true;
            portal.stream.release_tables();
        }
    }

    /// Closes the `WITH HOLD` cursors that no commit has kept. It counts no closing.
    pub fn close_newly_held(&mut self) {
        self.named.retain(|_, portal| !portal.cursor.hold || portal.lasting);
    }
}

fn missing(noun: &str, name: &str) -> ledgerline_value::SqlError {
    error!(INVALID_CURSOR_NAME, "{noun} \"{name}\" does not exist")
}
