//! What the equalities of an inner join imply: from `a = $1` and `a = b`, that `b = $1`.

use ledgerline_value::{Comparison, Type};
use rustc_hash::FxHashMap;

use super::MAX_COPIED_NODES;
use crate::expr::{ColId, ColumnSet, Expr, Kind};

/// Returns conditions that give a column of the join one value, and that hold wherever all of `terms`
/// do. `joined` has the columns of all the join's sides. No term may be volatile.
pub(super) fn implied_values(terms: &[Expr], joined: &ColumnSet) -> Vec<Expr> {
    let column = |expr: &Expr| expr.as_column().filter(|id| joined.contains(*id));
    let mut fixed: FxHashMap<ColId, Expr> = FxHashMap::default();
    for (term, key, value) in equalities(terms) {
        let is_plain = !value.waits && value.size() < MAX_COPIED_NODES;
        if let Some(id) = column(key).filter(|_| is_plain && !value.columns().intersects(joined)) {
            fixed.insert(id, term.clone());
        }
    }
    // Between two types an equality need not be transitive, as a conversion may round.
    let mut implied = Vec::new();
    for (_, known, other) in equalities(terms) {
        if let (Some(known_id), Some(other_id)) = (column(known), column(other))
            && known.ty == other.ty
            && known.ty != Type::Unknown
            && !fixed.contains_key(&other_id)
            && let Some(term) = fixed.get(&known_id)
        {
            let term = term.substitute(&|id| (id == known_id).then(|| other.clone()));
            fixed.insert(other_id, term.clone());
            implied.push(term);
        }
    }
    implied
}

/// Returns the equalities `a = c` that follow from `a = b` and `b = c`, and that `terms` lack. They let a
/// join take two sides together without the one between them.
pub(super) fn implied_links(terms: &[Expr]) -> Vec<Expr> {
    /// More would slow the search for an order more than they could help it.
    const MAX_LINKS: usize = 8;
    const MAX_TERMS: usize = 64;
    let terms = &terms[..terms.len().min(MAX_TERMS)];
    let is_link = |(_, a, b): &(&Expr, &Expr, &Expr)| {
        a.as_column().and(b.as_column()).is_some() && a.ty == b.ty && a.ty != Type::Unknown
    };
    let mut implied = Vec::new();
    for (term, a, b) in equalities(terms).filter(is_link) {
        for (_, _, c) in
            equalities(terms).filter(is_link).filter(|it| it.1 == b && it.1.ty == b.ty && it.2 != a)
        {
            if implied.len() < MAX_LINKS
                && !equalities(terms).chain(equalities(&implied)).any(|it| (it.1, it.2) == (a, c))
            {
                implied.push(term.with_kind(term.kind.clone(), vec![a.clone(), c.clone()]));
            }
        }
    }
    implied
}

/// Returns the columns whose values leave only one value of `key` that passes `terms`, if any do.
pub(super) fn fixed_by(key: &[ColId], terms: &[Expr]) -> Option<ColumnSet> {
    let is_integer = |it: &Expr| matches!(it.ty, Type::Int2 | Type::Int4 | Type::Int8);
    key.iter().try_fold(ColumnSet::default(), |all, id| {
        let (_, _, value) = equalities(terms).find(|(_, column, value)| {
            let is_exact = column.ty == value.ty || is_integer(column) && is_integer(value);
            column.as_column() == Some(*id) && is_exact && !value.is_volatile()
        })?;
        Some(all.and_read_by([value]))
    })
}

/// Gives each term that is an equality, with its operands in both orders.
fn equalities(terms: &[Expr]) -> impl Iterator<Item = (&Expr, &Expr, &Expr)> {
    let both_ways = terms.iter().filter_map(|term| match (&term.kind, &term.args[..]) {
        (Kind::Compare(Comparison::Eq), [a, b]) => Some([(term, a, b), (term, b, a)]),
        _ => None,
    });
    both_ways.flatten()
}
