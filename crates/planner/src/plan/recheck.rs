//! What becomes of a query's row when a row that it locks has changed since the snapshot.
//!
//! As in PostgreSQL, the query is run again on the new version, with the same rows of the other
//! tables: conditions are tested again, expressions are computed again, and an outer join that no
//! longer matches gives nulls. A subquery that groups, limits or calls a volatile function counts
//! as a table, and keeps its row. PostgreSQL also runs a lateral `UNION ALL` or a simple SQL function
//! again, which could give any number of rows. Here the statement fails if what those read has changed.

use ledgerline_value::{Result, Volatility};

use super::guards::split_at_wait;
use super::{PlanNode, Planner};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{Branch, JoinKind, Logical, SetCall, SubqueryTest};
use ledgerline_catalog::Language;
use ledgerline_value::stack::with_stack;

/// One step, over the row as the earlier ones have left it. Once planned, a column is a position.
pub enum Recheck<Column = usize> {
    Test(Expr),
    Compute(Column, Expr),
    /// The nullable side of an outer join. If a test among the steps fails, the columns become null.
    Nullable(Vec<Recheck<Column>>, Vec<Column>),
    /// Fails the statement unless the columns `read` are as they were, since `made` came from them.
    Unchanged {
        read: Vec<Column>,
        made: Vec<Column>,
    },
}

type Steps = Vec<Recheck<ColId>>;

impl Planner<'_> {
    /// The steps that follow a change to the columns `changing`, to which it adds those that they
    /// change in turn.
    pub(super) fn rechecks(&mut self, query: &Logical, changing: &mut ColumnSet) -> Steps {
        let mut of = |input| with_stack(|| self.rechecks(input, changing));
        match query {
            Logical::Values { rows, columns } if rows.len() == 1 => {
                computes(columns.iter().copied().zip(&rows[0]), changing)
            }
            Logical::Append { .. } => unchanged(query, changing),
            Logical::Expand { calls, ordinality: None, .. } if is_inlined(calls) => {
                unchanged(query, changing)
            }
            Logical::Sort { input, .. } | Logical::Barrier { input } => of(input),
            Logical::Filter { input, terms } => {
                let mut steps = of(input);
                steps.extend(tests(terms, changing));
                steps
            }
            Logical::Compute { input, exprs } => {
                let mut steps = of(input);
                steps.extend(computes(exprs.iter().map(|(id, expr)| (*id, expr)), changing));
                steps
            }
            Logical::Join { kind: JoinKind::Inner, left, right, on, .. } => {
                let mut steps = of(left);
                steps.extend(of(right));
                steps.extend(tests(on, changing));
                steps
            }
            Logical::Join { kind: JoinKind::Left, left, right, on, .. } => {
                let (mut steps, mut side) = (of(left), of(right));
                side.extend(tests(on, changing));
                if side.iter().any(|step| matches!(step, Recheck::Unchanged { .. })) {
                    // Even a side that had no row might have one now.
                    steps.extend(unchanged(right, changing));
                }
                if !side.is_empty() {
                    if let Some(whole) = from_scratch(right) {
                        side = whole;
                        side.extend(on.iter().cloned().map(Recheck::Test));
                    } else {
                        // A side that had no row has none to compute from.
                        side.splice(0..0, presence(right).map(Recheck::Test));
                    }
                    let made = right.made();
                    changing.extend(made.iter());
                    steps.push(Recheck::Nullable(side, made.iter().collect()));
                }
                steps
            }
            Logical::Join {
                kind: kind @ (JoinKind::Semi | JoinKind::Anti),
                left,
                right,
                on,
                ..
            } => {
                let mut steps = of(left);
                let exists = self.exists(Logical::clone(right).filter(on.clone()));
                let term = if *kind == JoinKind::Semi { exists } else { exists.negated() };
                steps.extend(tests(&[term], changing));
                steps
            }
            _ => Vec::new(),
        }
    }

    /// The condition that the binder made a semi-join of.
    fn exists(&mut self, query: Logical) -> Expr {
        self.test_of(Branch { query, columns: Vec::new() }, SubqueryTest::Exists, Vec::new())
    }

    /// `node` has the columns that [`keep_needed`] has asked for.
    pub(super) fn lower_rechecks(
        &mut self,
        steps: &[Recheck<ColId>],
        node: &PlanNode,
    ) -> Result<Vec<Recheck>> {
        let lower = |step: &Recheck<ColId>| {
            Ok(match step {
                Recheck::Test(term) => Recheck::Test(self.lower(term, &node.layout)?),
                Recheck::Compute(id, expr) => {
                    Recheck::Compute(node.slot(*id), self.lower(expr, &node.layout)?)
                }
                Recheck::Nullable(side, ids) => {
                    let slots = (0..node.layout.len()).filter(|&at| ids.contains(&node.layout[at]));
                    Recheck::Nullable(self.lower_rechecks(side, node)?, slots.collect())
                }
                Recheck::Unchanged { read, .. } => {
                    Recheck::Unchanged { read: node.slots(read), made: Vec::new() }
                }
            })
        };
        steps.iter().map(lower).collect()
    }
}

pub(super) fn tests(terms: &[Expr], changing: &ColumnSet) -> Steps {
    let terms = terms.iter().filter(|it| it.columns().intersects(changing));
    split_at_wait(terms.cloned().collect()).into_iter().flatten().map(Recheck::Test).collect()
}

fn computes<'e>(exprs: impl Iterator<Item = (ColId, &'e Expr)>, changing: &mut ColumnSet) -> Steps {
    let mut steps = Vec::new();
    for (id, expr) in exprs {
        if expr.columns().intersects(changing) && !expr.is_volatile() {
            changing.insert(id);
            steps.push(Recheck::Compute(id, expr.clone()));
        }
    }
    steps
}

fn unchanged(source: &Logical, changing: &ColumnSet) -> Steps {
    let read: Vec<_> = source.free().iter().filter(|id| changing.contains(*id)).collect();
    if read.is_empty() {
        return Vec::new();
    }
    vec![Recheck::Unchanged { read, made: source.made().iter().collect() }]
}

/// Whether PostgreSQL may put the function's query in the place of this item of `FROM`.
fn is_inlined(calls: &[SetCall]) -> bool {
    let [SetCall { call, on_demand: false, .. }] = calls else { return false };
    matches!(&call.kind, Kind::Routine(function)
        if function.language == Language::Sql
            && function.returns_set
            && function.volatility != Volatility::Volatile
            && !(function.strict || function.security_definer)
            && function.settings.is_empty())
}

/// All the steps that make the one row of a query that reads no table, and so needs no earlier row.
fn from_scratch(query: &Logical) -> Option<Steps> {
    let compute = |id: &ColId, expr: &Expr| Recheck::Compute(*id, expr.clone());
    let (input, own): (_, Steps) = match query {
        _ if query.has_volatile_columns() => return None,
        Logical::Values { rows, columns } if rows.len() == 1 => {
            return Some(columns.iter().zip(&rows[0]).map(|(id, it)| compute(id, it)).collect());
        }
        Logical::Filter { input, terms } => {
            (input, terms.iter().cloned().map(Recheck::Test).collect())
        }
        Logical::Compute { input, exprs } => {
            (input, exprs.iter().map(|(id, it)| compute(id, it)).collect())
        }
        _ => return None,
    };
    let mut steps = with_stack(|| from_scratch(input))?;
    steps.extend(own);
    Some(steps)
}

/// Moves each test ahead of the expressions that it does not read, as the query's own plan does.
/// Otherwise `total / shares` would be computed for a row that `shares <> 0` is there to keep out.
pub(super) fn test_early(steps: &mut Steps) {
    for at in 0..steps.len() {
        let read = match &mut steps[at] {
            Recheck::Test(term) => term.columns(),
            Recheck::Nullable(side, _) => {
                test_early(side);
                continue;
            }
            Recheck::Compute(..) | Recheck::Unchanged { .. } => continue,
        };
        let last_input = steps[..at].iter().rposition(|step| match step {
            Recheck::Test(_) => false,
            Recheck::Compute(id, _) => read.contains(*id),
            Recheck::Nullable(_, ids) | Recheck::Unchanged { made: ids, .. } => {
                ids.iter().any(|id| read.contains(*id))
            }
        });
        let first = last_input.map_or(0, |input| input + 1);
        let tests = steps[first..at].iter().take_while(|it| matches!(it, Recheck::Test(_))).count();
        steps[first + tests..=at].rotate_right(1);
    }
}

/// The column that the binder adds to a nullable side, which is true unless the side has no row.
pub(super) fn presence(side: &Logical) -> Option<Expr> {
    let Logical::Compute { exprs, .. } = side else { return None };
    exprs.first().map(|(id, value)| value.stored_in(*id))
}

/// Drops the steps that only change columns which are not `needed`, and adds those that the rest read.
pub(super) fn keep_needed(steps: &mut Steps, needed: &mut ColumnSet) {
    steps.reverse();
    steps.retain_mut(|step| match step {
        Recheck::Compute(id, _) if !needed.contains(*id) => false,
        Recheck::Nullable(_, ids) if !ids.iter().any(|id| needed.contains(*id)) => false,
        Recheck::Unchanged { read, .. } => {
            needed.extend(read.iter().copied());
            true
        }
        Recheck::Test(expr) | Recheck::Compute(_, expr) => {
            expr.add_columns_to(needed);
            true
        }
        Recheck::Nullable(side, _) => {
            keep_needed(side, needed);
            true
        }
    });
    steps.reverse();
}
