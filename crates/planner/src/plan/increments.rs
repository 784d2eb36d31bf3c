//! Recognising an `UPDATE` that only adds to commutative columns, and needs no exact value.
//!
//! Such an update reads no commutative column, except to add to it, and nothing follows from the new
//! value but checks that bound it. The row's other columns may be read freely, as the lock for
//! increments keeps them from changing.

use std::sync::Arc;

use ledgerline_catalog::row_format::{CommutativeColumn, CommutativeFormat};
use ledgerline_catalog::{ColumnId, Relation, RowFormat};
use ledgerline_value::{Comparison, Type};

use super::Change;
use crate::expr::{Expr, Kind};
use crate::write_rules::Target;

/// Expressions are over the table's row, followed by the other tables' columns.
pub struct Increments {
    pub format: Arc<dyn RowFormat>,
    pub sums: Vec<Sum>,
    /// The checks that an update must test though they read no commutative column.
    pub other_checks: Vec<Expr>,
    /// Whether the row must be read first: for a condition, an operand or a bound, or because an
    /// operand has a subquery or a call, which must not run if there is no row.
    pub reads_row: bool,
}

/// `column = column ± operand ± operand …`
pub struct Sum {
    pub column: CommutativeColumn,
    /// The terms, in the order in which they are added.
    pub terms: Vec<Term>,
    pub bounds: Vec<Bound>,
}

pub struct Term {
    pub operand: Expr,
    pub is_subtracted: bool,
    /// The type of the partial sum, which must not overflow either.
    pub ty: Type,
}

/// A check of the form `column >= limit OR exemption OR …`.
pub struct Bound {
    /// The comparison, which is never `<>`.
    pub comparison: Comparison,
    pub limit: Expr,
    pub exemptions: Vec<Expr>,
}

impl Increments {
    /// Recognises an update that only adds to commutative columns, or returns `None` if the update
    /// must lock its rows. The update has no `RETURNING`.
    pub fn of(target: &Target, change: &Change) -> Option<Increments> {
        let relation = &*target.relation;
        let assignments = change.assignments.as_ref()?;
        let assigned: Vec<ColumnId> = assignments.iter().map(|(id, _)| *id).collect();
        if !assigned.iter().all(|&id| relation.columns[id].commutative == Some(true))
            || needs_new_row(target, &assigned)
            || !change.recheck.iter().all(|condition| is_independent(relation, condition))
        {
            return None;
        }
        let format = CommutativeFormat::of(relation, &target.layout);
        let mut sums = Vec::new();
        for (id, value) in assignments {
            let mut terms = Vec::new();
            collect_terms(before_storing(value), *id, &mut terms)?;
            sums.push(Sum { column: format.column(*id)?.clone(), terms, bounds: Vec::new() });
        }
        let mut other_checks = Vec::new();
        for check in target.policies.iter().flat_map(|it| &it.new_row) {
            other_checks
                .push(Some(check.condition.clone()).filter(|it| is_independent(relation, it))?);
        }
        for conjunct in target.checks.iter().flat_map(|(_, it)| it.clone().into_conjuncts()) {
            if is_independent(relation, &conjunct) {
                other_checks.push(conjunct);
            } else {
                add_bounds(relation, &conjunct, &[], &mut sums)?;
            }
        }

        let operands = || sums.iter().flat_map(|sum| &sum.terms).map(|term| &term.operand);
        if !operands().all(|operand| is_independent(relation, operand)) {
            return None;
        }
        let bounds = || sums.iter().flat_map(|sum| &sum.bounds);
        let limits = || bounds().flat_map(|bound| bound.exemptions.iter().chain([&bound.limit]));
        let needs_row = |expr: &Expr| expr.waits || expr.find(&|it| slot(it).is_some()).is_some();
        let reads_row = change.recheck.is_some()
            || !other_checks.is_empty()
            || operands().chain(limits()).any(needs_row);
        Some(Increments { format: Arc::new(format), sums, other_checks, reads_row })
    }
}

/// Whether a trigger, an index, a generated column, a foreign key or a full replica identity must be
/// given the exact values.
fn needs_new_row(target: &Target, assigned: &[ColumnId]) -> bool {
    let any_assigned = |columns: &[ColumnId]| columns.iter().any(|id| assigned.contains(id));
    let generated = target.relation.live_columns().filter(|(_, column)| column.generated);
    !target.before_row.is_empty()
        || target.moves.is_some()
        || target.refusal.is_some()
        || !target.after_row.is_empty()
        || target.capture.as_ref().is_some_and(|capture| capture.is_full)
        || target.relation.indexes().any(|index| assigned.iter().any(|&id| index.reads(id)))
        || generated.flat_map(|(_, column)| &column.default).any(|it| any_assigned(&it.columns))
        || target.parents.iter().any(|key| any_assigned(&key.columns))
}

/// Whether an expression reads no commutative column of the row, and can be evaluated again, should
/// the row have to be locked after all.
fn is_independent(relation: &Relation, expr: &Expr) -> bool {
    let is_commutative = |node: &Expr| {
        let column = slot(node).and_then(|at| relation.columns.get(at));
        column.is_some_and(|column| column.commutative == Some(true))
    };
    !expr.is_volatile() && expr.find(&is_commutative).is_none()
}

fn slot(expr: &Expr) -> Option<usize> {
    if let Kind::Slot(at) = expr.kind { Some(at) } else { None }
}

fn is_exact_number(ty: &Type) -> bool {
    ty.is_integer() || *ty == Type::Numeric
}

/// Returns an assigned value without the rounding and the test of range that fit it to its column.
fn before_storing(mut value: &Expr) -> &Expr {
    if matches!(value.kind, Kind::Fit { explicit: false }) {
        value = &value.args[0];
    }
    if matches!(value.kind, Kind::Cast(_)) && is_exact_number(&value.args[0].ty) {
        value = &value.args[0];
    }
    value
}

/// Returns an expression without the casts that can neither fail nor change its value.
fn unwidened(expr: &Expr) -> &Expr {
    match &expr.kind {
        Kind::Cast(cast)
            if is_exact_number(&expr.args[0].ty)
                && (expr.ty == Type::Numeric || expr.ty.is_integer() && cast.is_identity()) =>
        {
            unwidened(&expr.args[0])
        }
        _ => expr,
    }
}

/// Collects the operands that `value` adds to the column or subtracts from it. Returns `None` if
/// `value` has any other form.
fn collect_terms(value: &Expr, column: ColumnId, terms: &mut Vec<Term>) -> Option<()> {
    let mut rest = unwidened(value);
    while slot(rest) != Some(column) {
        let (Kind::Int(_, operator) | Kind::Call(operator), [left, right]) =
            (&rest.kind, &rest.args[..])
        else {
            return None;
        };
        let has_column = |expr: &Expr| expr.find(&|node| slot(node) == Some(column)).is_some();
        let (inner, operand) = match operator.name {
            "+" if has_column(right) => (right, left),
            "+" | "-" => (left, right),
            _ => return None,
        };
        if ![&rest.ty, &operand.ty].into_iter().all(is_exact_number) {
            return None;
        }
        let is_subtracted = operator.name == "-";
        terms.push(Term { operand: operand.clone(), is_subtracted, ty: rest.ty.clone() });
        rest = unwidened(inner);
    }
    terms.reverse();
    // `SET balance = balance` is written to take the row's lock.
    (!terms.is_empty()).then_some(())
}

/// Gives a check's bounds to the sums that they limit. `None` if it is more than bounds.
fn add_bounds(
    relation: &Relation,
    check: &Expr,
    exemptions: &[Expr],
    sums: &mut [Sum],
) -> Option<()> {
    match &check.kind {
        Kind::And => {
            check.args.iter().try_for_each(|it| add_bounds(relation, it, exemptions, sums))
        }
        Kind::Or => {
            let (mut independent, dependent): (Vec<_>, Vec<_>) =
                check.args.iter().cloned().partition(|arm| is_independent(relation, arm));
            let [dependent] = &dependent[..] else { return None };
            independent.extend_from_slice(exemptions);
            add_bounds(relation, dependent, &independent, sums)
        }
        Kind::Compare(comparison) if *comparison != Comparison::Ne => {
            let (column, comparison, limit) = match &check.args[..] {
                [left, right] if is_independent(relation, right) => (left, *comparison, right),
                [left, right] if is_independent(relation, left) => {
                    (right, mirrored(*comparison), left)
                }
                _ => return None,
            };
            let column = slot(unwidened(column)).filter(|_| is_exact_number(&limit.ty))?;
            let bound = Bound { comparison, limit: limit.clone(), exemptions: exemptions.to_vec() };
            match sums.iter_mut().find(|sum| sum.column.id == column) {
                Some(sum) => sum.bounds.push(bound),
                // One check may bound several columns. It holds for those that stay as they are,
                // unless it was added as NOT VALID.
                None if relation.table()?.checks.iter().all(|check| check.validated) => {}
                None => return None,
            }
            Some(())
        }
        _ => None,
    }
}

fn mirrored(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Lt => Comparison::Gt,
        Comparison::Le => Comparison::Ge,
        Comparison::Gt => Comparison::Lt,
        Comparison::Ge => Comparison::Le,
        symmetric => symmetric,
    }
}
