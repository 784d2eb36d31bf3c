//! Loops and cursors.

use std::sync::Arc;

use ledgerline_catalog::Catalog;
use ledgerline_value::{Array, Result, SqlError, Type, Value, bail, error};

use super::interpreter::Frame;
use super::program::{Iteration, Query, Source, Target};
use super::queries::Dynamic;
use crate::Context;
use crate::session::Stream;
use crate::statement::Plan;

/// The loops and cursors of the routines that wait for a `CALL` which may commit, outermost first.
/// They are lent to it, since only a commit may read them ahead or close them.
#[derive(Default)]
pub struct Callers(pub(super) Vec<Vec<Option<Iterating>>>);

pub struct Iterating {
    items: Items,
    /// How many items it has given.
    pub passed: i64,
    /// The name under which the session gets this cursor if the routine leaves it open.
    portal: Option<String>,
    /// [`Frame::started`] as it was before this one.
    pub number: u64,
    /// Whether a `FOR` is going through it, so that it must outlast a commit.
    is_loop: bool,
}

pub enum Items {
    Range {
        next: i64,
        last: i64,
        step: i64,
    },
    Array {
        array: Arc<Array>,
        element: Type,
        next: usize,
    },
    /// `ahead` is how many rows to read when none is at hand.
    Rows {
        stream: Stream,
        ahead: usize,
        /// See [`Frame::planned_in`]. The rows may outlast a commit, and the DDL that follows it.
        planned_in: Option<Arc<Catalog>>,
    },
    /// A cursor whose statement writes, which it does only at the first fetch.
    Unstarted(Arc<Plan>, Pending),
    /// A cursor whose query has failed. It can only be closed.
    Failed,
}

pub enum Pending {
    /// With the variables as they were at the `OPEN`.
    Static(Arc<Query>, Vec<Value>),
    Dynamic(Dynamic),
}

/// PostgreSQL's `FOR` over a query reads this many rows at first, and then this many at a time. A
/// volatile function or a row lock in the query can tell, so the numbers here are the same.
const FIRST_PREFETCH: usize = 10;
const LATER_PREFETCH: usize = 50;

impl Items {
    pub fn of_range([next, last, step]: [i64; 3], reverse: bool) -> Result<Items> {
        if step <= 0 {
            bail!(INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
        }
        Ok(Items::Range { next, last, step: if reverse { -step } else { step } })
    }

    pub fn of_array(typed: (Value, Type)) -> Result<Items> {
        match typed {
            (Value::Array(array), Type::Array(element)) => {
                Ok(Items::Array { array, element: (*element).clone(), next: 0 })
            }
            (Value::Null, _) => {
                bail!(NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null")
            }
            (_, ty) => {
                bail!(DATATYPE_MISMATCH, "FOREACH expression must yield an array, not type {ty}")
            }
        }
    }
}

impl Iterating {
    /// For a loop over integers, gives the next one, and whether it is still within the range.
    #[inline]
    pub fn next_number(&mut self) -> Option<(i64, bool)> {
        let Items::Range { next, last, step } = &mut self.items else { return None };
        let found = if *step > 0 { next <= last } else { next >= last };
        self.is_loop = true;
        self.passed += i64::from(found);
        Some((std::mem::replace(next, *next + *step), found))
    }
}

impl Frame<'_> {
    pub async fn start_iteration(
        &mut self,
        cx: &mut Context,
        at: Iteration,
        source: &Source,
    ) -> Result<()> {
        let portal = self.claim_cursor(cx, at, source)?;
        let items = self.start(cx, source).await?;
        self.begin_items(at, items, portal);
        if matches!(source, Source::Cursor { .. }) && !self.named.contains(&at) {
            self.named.push(at);
        }
        Ok(())
    }

    pub fn begin_items(&mut self, at: Iteration, items: Items, portal: Option<String>) {
        self.iterations[at] =
            Some(Iterating { items, passed: 0, portal, number: self.started, is_loop: false });
        self.started += 1;
    }

    /// Checks that a cursor may be opened, and gives its portal's name if it has one.
    fn claim_cursor(&self, cx: &Context, at: Iteration, source: &Source) -> Result<Option<String>> {
        let Source::Cursor { variable, portal, .. } = source else { return Ok(None) };
        let portal = portal.and_then(|slot| self.values[slot].as_str());
        let is_taken = portal.is_some_and(|name| {
            let mut open = self.iterations.iter().flatten();
            cx.has_cursor(name) || open.any(|other| other.portal.as_deref() == Some(name))
        });
        if is_taken || self.iterations[at].is_some() {
            bail!(DUPLICATE_CURSOR, "cursor \"{}\" already in use", portal.unwrap_or(variable));
        }
        Ok(portal.map(str::to_owned))
    }

    /// Lets the client fetch from the named cursors that are still open.
    pub fn hand_over_cursors(&mut self, cx: &mut Context) -> Result<()> {
        for iterating in self.iterations.drain(..).flatten() {
            match (iterating.portal, iterating.items) {
                (Some(name), Items::Rows { stream, .. }) => {
                    cx.adopt_cursor(&name, stream, iterating.passed)?
                }
                (Some(name), Items::Unstarted(plan, pending)) => {
                    let (Pending::Static(_, params) | Pending::Dynamic(Dynamic { params, .. })) =
                        pending;
                    cx.adopt_cursor(&name, Stream::unstarted(plan, params), 0)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn start(&mut self, cx: &mut Context, source: &Source) -> Result<Items> {
        match source {
            Source::Range { from, to, by, reverse } => {
                let mut numbers = [1; 3];
                let parts = [
                    (Some(from), "lower bound"),
                    (Some(to), "upper bound"),
                    (by.as_ref(), "BY value"),
                ];
                for (number, (fragment, name)) in numbers.iter_mut().zip(parts) {
                    let Some(fragment) = fragment else { continue };
                    let value = self.evaluate_as(cx, fragment, &Type::Int4).await?.as_int();
                    *number = value.ok_or_else(|| {
                        error!(NULL_VALUE_NOT_ALLOWED, "{name} of FOR loop cannot be null")
                    })?;
                }
                Items::of_range(numbers, *reverse)
            }
            Source::Array(array) => Items::of_array(self.evaluate(cx, array).await?),
            // As in PostgreSQL, neither a cursor nor a routine that may commit reads ahead.
            Source::Query(query) if self.callers.is_some() => {
                self.open(cx, query, 0).await?;
                self.take_rows(cx, 1)
            }
            Source::Query(query) => {
                self.open(cx, query, FIRST_PREFETCH).await?;
                self.take_rows(cx, LATER_PREFETCH)
            }
            Source::Cursor { query, .. } => self.open_cursor(cx, query).await,
        }
    }

    async fn open_cursor(&mut self, cx: &mut Context, query: &Arc<Query>) -> Result<Items> {
        // A function that must not write is refused at once, and so cannot leave a write to others.
        let may_write = cx.calls.pinned.is_none();
        let waits = |plan: &Plan| may_write && !plan.is_lazy() && plan.columns.is_some();
        match &**query {
            Query::Static(fragment) => {
                if let Some(plan) = self.static_plan(cx, fragment).await?
                    && waits(&plan)
                {
                    let pending = Pending::Static(query.clone(), self.values.clone());
                    return Ok(Items::Unstarted(plan, pending));
                }
                self.open(cx, query, 0).await?;
            }
            Query::Dynamic { text, using } => {
                let dynamic = self.evaluate_dynamic(cx, text, using).await?;
                if let Some(plan) = dynamic.lone_plan(cx).await?
                    && waits(&plan)
                    && plan.param_types.len() <= dynamic.params.len()
                {
                    return Ok(Items::Unstarted(plan.into(), Pending::Dynamic(dynamic)));
                }
                self.start_dynamic(cx, &dynamic, 0).await?;
            }
        }
        self.take_rows(cx, 1)
    }

    async fn start_pending(&mut self, cx: &mut Context, pending: &mut Pending) -> Result<Items> {
        match pending {
            Pending::Static(query, values) => {
                std::mem::swap(&mut self.values, values);
                let opened = self.open(cx, query, 0).await;
                std::mem::swap(&mut self.values, values);
                opened?
            }
            Pending::Dynamic(dynamic) => self.start_dynamic(cx, dynamic, 0).await?,
        }
        self.take_rows(cx, 1)
    }

    /// Those of the statement that has just been opened.
    fn take_rows(&mut self, cx: &mut Context, ahead: usize) -> Result<Items> {
        if self.stream.columns().is_none() {
            bail!(
                INVALID_CURSOR_DEFINITION,
                "cannot open a query that returns no rows as a cursor"
            );
        }
        self.stream.keep_tables(cx);
        let (stream, planned_in) = (std::mem::take(&mut self.stream), self.planned_in.take());
        Ok(Items::Rows { stream, ahead, planned_in })
    }

    /// Assigns the next item, and says whether there was one.
    pub async fn advance(
        &mut self,
        cx: &mut Context,
        at: Iteration,
        targets: &[Target],
        fetch: bool,
    ) -> Result<bool> {
        let mut iterating = self.take_open(cx, at)?;
        iterating.is_loop |= !fetch;
        self.may_have_waited |=
            matches!(iterating.items, Items::Rows { .. } | Items::Unstarted(..));
        let found = self.next_item(cx, &mut iterating, targets, fetch).await;
        // A cursor stays open for the handler of an error.
        self.iterations[at] = Some(iterating);
        found
    }

    async fn next_item(
        &mut self,
        cx: &mut Context,
        iterating: &mut Iterating,
        targets: &[Target],
        fetch: bool,
    ) -> Result<bool> {
        if let Items::Unstarted(_, pending) = &mut iterating.items {
            let started = Box::pin(self.start_pending(cx, pending)).await;
            iterating.items = Items::Failed;
            iterating.items = started?;
        }
        let found = match &mut iterating.items {
            Items::Range { .. } => unreachable!("`next_number` gives these"),
            Items::Array { array, element, next } => {
                let item = array.items().get(*next);
                *next += 1;
                match (item, targets) {
                    (None, _) => {}
                    (Some(item), [target]) => self.assign(cx, target, item.clone(), element)?,
                    _ => return Err(SqlError::unsupported("FOREACH with several variables")),
                }
                item.is_some()
            }
            Items::Rows { stream, ahead, planned_in } => {
                let found = match stream.advance(cx, *ahead).await {
                    Ok(found) => found,
                    Err(error) => {
                        iterating.items = Items::Failed;
                        return Err(error);
                    }
                };
                // The row has been passed even if it does not fit the variables.
                iterating.passed += i64::from(found);
                // A loop that ran leaves its last row in the variables.
                if found || fetch || iterating.passed == 0 {
                    let (columns, row) = stream.current();
                    self.assign_row(cx, targets, columns, row, planned_in.as_deref())?;
                }
                return Ok(found);
            }
            Items::Unstarted(..) | Items::Failed => {
                bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "a cursor that has failed cannot be run")
            }
        };
        iterating.passed += i64::from(found);
        Ok(found)
    }

    pub fn finish_loop(&mut self, at: Iteration) {
        let ended = self.iterations[at].take();
        self.set_found(ended.is_some_and(|it| it.passed > 0));
    }

    /// Before the transaction ends, closes the cursors of this routine and its callers, and reads
    /// their loops to the end.
    pub async fn detach_iterations(&mut self, cx: &mut Context) -> Result<()> {
        let callers = self.callers.iter_mut().flat_map(|callers| callers.0.iter_mut().flatten());
        for place in callers.chain(&mut self.iterations) {
            place.take_if(|open| !open.is_loop);
            let Some(Iterating { items: Items::Rows { stream, .. }, .. }) = place else {
                continue;
            };
            // Its rows would tell of writes that a rollback had undone.
            if stream.plan().is_some_and(|plan| !plan.is_lazy()) {
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot perform transaction commands inside a cursor loop that is not read-only"
                );
            }
            stream.materialize(cx).await?;
            stream.release_tables();
        }
        Ok(())
    }

    pub fn take_open(&mut self, cx: &Context, at: Iteration) -> Result<Iterating> {
        self.iterations[at].take().ok_or_else(|| self.not_open(cx, at))
    }

    /// The error for using a cursor variable that is not open. PostgreSQL would look its name up among
    /// all of the session's cursors.
    #[cold]
    fn not_open(&self, cx: &Context, at: Iteration) -> SqlError {
        let namespace = &self.routine.program.namespace;
        let cursor = namespace.cursors.iter().find(|cursor| cursor.iteration == at);
        let name = cursor.and_then(|cursor| match cursor.is_bound {
            true => Some(namespace.variables[cursor.slot].name.as_str()),
            false => self.values[cursor.slot].as_str(),
        });
        let was_opened = self.named.contains(&at);
        let Some(name) = name else {
            return match was_opened {
                true => error!(INVALID_CURSOR_NAME, "cursor does not exist"),
                false => error!(NULL_VALUE_NOT_ALLOWED, "cursor variable is null"),
            };
        };
        // The cursors of calling routines are in their frames, which cannot be seen from here.
        let may_be_a_callers = cx.session.request.call_depth > 1 && !was_opened;
        let mut open = self.iterations.iter().flatten();
        if may_be_a_callers
            || cx.has_cursor(name)
            || open.any(|other| other.portal.as_deref() == Some(name))
        {
            return SqlError::unsupported("using a cursor that this variable did not open");
        }
        error!(INVALID_CURSOR_NAME, "cursor \"{name}\" does not exist")
    }
}
