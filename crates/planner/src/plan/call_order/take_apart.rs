//! Taking a join apart into tables, conditions and steps, and finding for which rows each step is done.

use ledgerline_value::stack::with_stack;

use super::{Item, Pending, Step, Work, with_sources};
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::{JoinKind, Logical};
use crate::plan::{Planner, fence};

impl Planner<'_> {
    /// `lateral` are the columns of earlier items that the enclosing subquery reads.
    pub(super) fn take_apart(
        &mut self,
        query: &Logical,
        lateral: &ColumnSet,
        pending: &mut Pending,
    ) {
        let own = query.free();
        // A subquery that reads no earlier item is not lateral, though it stands in one that is.
        let is_apart = own.is_empty() && !matches!(query, Logical::Join { .. });
        let lateral = &if is_apart { own } else { own.union(lateral) };
        let has_calls = query.has_calls();
        let opens = has_calls && !self.runs_again_unchanged(query);
        // An `EXISTS` acts as a join, so its outer rows share the outputs of a subquery inside it.
        let is_lasting = has_calls
            && !opens
            && self.stores_batches
            && matches!(query, Logical::Compute { input, .. } if input.is_repeatable());
        with_stack(|| match query {
            Logical::Join { kind: JoinKind::Inner, left, right, on, .. } if opens || !has_calls => {
                self.take_apart(left, lateral, pending);
                self.take_apart(right, lateral, pending);
                self.add_terms(on, query, lateral, pending);
            }
            Logical::Join { kind, left, right, on, .. } if opens && *kind != JoinKind::Full => {
                self.take_apart(left, lateral, pending);
                if *kind == JoinKind::Left {
                    pending.origins.push((right.made(), sought_for(left, right, on)));
                }
                pending.add_item(Item::new(*kind, Logical::clone(right), on.clone()), lateral);
            }
            Logical::Filter { input, terms } if opens => {
                self.take_apart(input, lateral, pending);
                self.add_terms(terms, query, lateral, pending);
            }
            // A subquery that has no `FROM` is a condition, and has no column to be known by.
            Logical::Filter { input, terms }
                if input.is_unit() && !has_calls && query.is_repeatable() =>
            {
                pending.terms.extend_from_slice(terms)
            }
            Logical::Compute { input, exprs }
                if (opens || is_lasting) && !fence::is_limited(query) =>
            {
                let earlier = pending.steps.len();
                self.take_apart(input, lateral, pending);
                let beneath = pending.steps[earlier..].iter().map(Step::made);
                let rows = beneath.fold(input.made(), |a, b| a.union(&b));
                for (id, value) in exprs {
                    let (mut once_for, perhaps_for) = output_rows(value, &rows);
                    let mut also_for = ColumnSet::default();
                    if value.is_volatile() || value.has_calls() {
                        (once_for, also_for) =
                            (once_for.union(&query.free()), pending.rows_of(lateral));
                    }
                    let step = Step::new(Work::Value(*id, value.clone()), once_for, also_for);
                    pending.origins.push((step.made(), step.rows().union(&perhaps_for)));
                    pending.steps.push(Step { is_lasting, ..step });
                }
            }
            _ if query.is_unit() => {}
            _ => pending.add_item(Item::new(JoinKind::Inner, query.clone(), Vec::new()), lateral),
        });
        if ends_subquery(query) {
            pending.subqueries.push(made_and_read(query));
        }
    }

    /// A volatile condition on the rows of `query` becomes a step, and a plain condition on its value.
    pub(super) fn add_terms(
        &mut self,
        terms: &[Expr],
        query: &Logical,
        lateral: &ColumnSet,
        pending: &mut Pending,
    ) {
        let mut is_guarded = false;
        for term in terms {
            if !term.is_volatile() && !term.has_calls() {
                let trial = match is_guarded {
                    true if pending.is_of_one_table(term) => self.trial_unless_safe(term),
                    true => self.trial_of(term),
                    false => None,
                };
                pending.tried.extend(trial.is_some().then(|| term.clone()));
                pending.terms.push(trial.unwrap_or_else(|| term.clone()));
                continue;
            }
            is_guarded = true;
            let (id, made, read) = (ColId(self.fresh_id()), query.made(), term.columns());
            let once_for = if read.intersects(&made) { read } else { made.union(&query.free()) };
            let once_for = once_for.and_read_by([term]);
            let step = Step::new(Work::Value(id, term.clone()), once_for, pending.rows_of(lateral));
            pending.steps.push(Step { is_test: true, ..step });
            pending.terms.push(term.stored_in(id));
        }
    }
}

impl Pending {
    /// Whether a term reads a single table, and so is no join's key.
    fn is_of_one_table(&self, term: &Expr) -> bool {
        let read = term.columns();
        self.items
            .iter()
            .any(|it| it.query.as_table().is_some() && read.without(&it.made).is_empty())
    }

    fn add_item(&mut self, item: Item, lateral: &ColumnSet) {
        let once_for = item.query.free();
        let also_for = match once_for.is_empty() {
            true => ColumnSet::default(),
            false => self.rows_of(&once_for.union(lateral)),
        };
        add_subqueries(&item.query, &mut self.subqueries);
        let earlier = self.items.iter().map(|it| it.made.clone());
        let is_lateral =
            earlier.chain(self.steps.iter().map(Step::made)).any(|it| it.intersects(&once_for));
        let gives_rows = matches!(item.kind, JoinKind::Inner | JoinKind::Left);
        if gives_rows && (item.query.has_calls() || is_lateral && !item.query.is_repeatable()) {
            self.steps.push(Step::new(Work::Rows { item, inside: Vec::new() }, once_for, also_for));
        } else {
            self.items.push(item);
        }
    }

    /// The columns of the rows for which a lateral item that reads these runs. To it a subquery is one
    /// table, however many that joins (PostgreSQL's manual, 7.2.1.5).
    fn rows_of(&self, lateral: &ColumnSet) -> ColumnSet {
        let items = self.items.iter().map(|it| (it.made.clone(), it.query.free()));
        let steps = self.steps.iter().map(|it| (it.made(), it.rows()));
        let subqueries = self.subqueries.iter().cloned();
        with_sources(lateral, &Vec::from_iter(items.chain(steps).chain(subqueries)))
    }
}

/// The rows that a subquery's output is surely made for, and those that it is perhaps made for. One
/// that reads nothing of the subquery's `rows` could be a single value, or a copy in each of them.
pub fn output_rows(value: &Expr, rows: &ColumnSet) -> (ColumnSet, ColumnSet) {
    let read = value.columns();
    let surely = if value.is_volatile() || value.has_calls() { read.union(rows) } else { read };
    let perhaps = if surely.intersects(rows) { ColumnSet::default() } else { rows.clone() };
    (surely, perhaps)
}

/// The columns of the rows that decide whether a left join finds a partner, and that each have their
/// own nulls if it does not.
pub fn sought_for(left: &Logical, right: &Logical, on: &[Expr]) -> ColumnSet {
    let (read, left) = (right.free().and_read_by(on).without(&right.made()), left.made());
    let is_decided = read.intersects(&left) && !on.iter().any(Expr::is_volatile);
    if is_decided { read } else { read.union(&left) }
}

/// Whether a part of `FROM` is a whole subquery, view or function, and not a table or a mere join.
fn ends_subquery(mut query: &Logical) -> bool {
    loop {
        query = match query {
            // Outputs that read an earlier item make it a lateral subquery, even of one table.
            Logical::Compute { input, .. } if query.free().without(&input.free()).is_empty() => {
                input
            }
            Logical::Join { is_subquery, .. } => return *is_subquery,
            other => return other.as_table().is_none(),
        }
    }
}

fn made_and_read(query: &Logical) -> (ColumnSet, ColumnSet) {
    (query.made(), query.made().union(&query.free()))
}

fn add_subqueries(item: &Logical, found: &mut Vec<(ColumnSet, ColumnSet)>) {
    let mut parts = vec![item];
    while let Some(part) = parts.pop() {
        match ends_subquery(part) {
            true => found.push(made_and_read(part)),
            false => parts.extend(part.inputs()),
        }
    }
}
