//! Building a range of keys from a table's filters, where those may give lists of values.
//!
//! | Filter, with an index on `(a, b)` | The scan seeks |
//! |---|---|
//! | `(a, b) IN ((1, 2), (3, 4))`, or `IN (SELECT …)` | Once for each pair |
//! | `a IN (1, 3) AND b IN (2, 4)` | Once for each of the four combinations |
//! | `b = 2` | Once to find each value of `a`, and once for its rows |

use ledgerline_value::key::Order;

use super::alternatives::MAX_ALTERNATIVES;
use super::key_match::{End, Matcher};
use super::{KeyRange, KeyTerm, Planner};
use crate::expr::{Expr, Kind};
use crate::logical::BoundIndex;

/// Further lists may multiply the seeks of a range's longest list by at most this.
const MAX_LIST_FACTOR: usize = 32;

/// How a range may use lists.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lists {
    /// One list, which may be of rows.
    One,
    /// Several, with a seek for each combination of their values.
    Combined,
}

/// Returns how many items an array has, if that is known before the statement runs.
fn length_of(array: &Expr) -> Option<usize> {
    match &array.kind {
        Kind::Array if array.args.iter().all(|it| it.ty.element().is_none()) => {
            Some(array.args.len())
        }
        _ => Some(array.as_constant()?.as_array()?.items().len()),
    }
}

/// Whether all these lists but the longest have few combinations. One of unknown length counts as the longest.
fn has_few_combinations(earlier: &[KeyTerm], list: &Expr) -> bool {
    let earlier = earlier.iter().filter(|term| matches!(term, KeyTerm::Any(_)));
    let lists = earlier.filter_map(KeyTerm::expr).chain([list]);
    let mut lengths: Vec<_> = lists.map(|it| length_of(it).unwrap_or(usize::MAX)).collect();
    lengths.sort_unstable();
    lengths.pop();
    lengths.into_iter().fold(1, usize::saturating_mul) <= MAX_LIST_FACTOR
}

impl Planner<'_> {
    /// Builds a range of keys from equalities for as many leading keys as have them, and then
    /// bounds on the next.
    pub(super) fn range_over(
        &mut self,
        keys: &[(Expr, Order)],
        matcher: &mut Matcher<'_>,
        lists: Lists,
    ) -> KeyRange {
        let mut equal = Vec::new();
        while let rest @ [(key, _), ..] = &keys[equal.len()..] {
            let is_first_list = !equal.iter().any(|term| matches!(term, KeyTerm::Any(_)));
            let fits = |list: &Expr| {
                is_first_list || lists == Lists::Combined && has_few_combinations(&equal, list)
            };
            if let Some(term) = matcher.take_equality(key) {
                equal.push(term);
            } else if is_first_list
                && let Some(mut terms) =
                    matcher.take_rows(rest, MAX_ALTERNATIVES).or_else(|| matcher.take_members(rest))
            {
                equal.append(&mut terms);
            } else if let Some(list) = matcher.take_list(key, self.next_id, fits) {
                self.next_id += 1;
                equal.push(list);
            } else {
                break;
            }
        }
        let later = &keys[equal.len()..];
        KeyRange {
            orders: keys.iter().map(|(_, order)| *order).collect(),
            low: matcher.bound(later, End::Low),
            high: matcher.bound(later, End::High),
            equal,
            exact: false,
            gin: Vec::new(),
        }
    }

    /// Builds a range that takes each value of an index's first key in turn, if no filter fixes that key
    /// and some narrow the second.
    pub(super) fn skipping_range(
        &mut self,
        index: &BoundIndex,
        matcher: &mut Matcher<'_>,
    ) -> Option<KeyRange> {
        let [(first, order), rest @ ..] = &index.keys[..] else { return None };
        if rest.is_empty() || !index.gin_keys.is_empty() || matcher.is_fixed(first) {
            return None;
        }
        let mut range = self.range_over(rest, matcher, Lists::Combined);
        range.narrows().then(|| {
            range.orders.insert(0, *order);
            range.equal.insert(0, KeyTerm::Every);
            range
        })
    }
}
