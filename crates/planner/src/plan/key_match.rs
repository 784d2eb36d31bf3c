//! Reading a table's filters as conditions on the keys of one index.
//!
//! A filter that says exactly what a range of keys says is *taken*, and is not tested again. One that
//! only narrows the range stays among the filters.

use std::sync::Arc;

use ledgerline_value::key::Order;
use ledgerline_value::{Comparison, Type, Value};

use super::estimate::is_membership;
use super::{KeyBound, KeyTerm};
use crate::expr::{ColumnSet, Expr, Kind, rejects_null};
use crate::logical::{Subquery, SubqueryTest};

/// A table's filters, as they bear on one index.
pub(super) struct Matcher<'a> {
    filters: &'a [Expr],
    /// For each filter, whether the index's range has taken it.
    taken: Vec<bool>,
    /// The position of an `OR` that has given the range its rows of values, but says more than those do.
    wider_list: Option<usize>,
    /// The table's columns. A key can be compared only with a value that reads none of them.
    own: &'a ColumnSet,
}

/// One end of a range, in the order of values.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Low,
    High,
}

impl End {
    /// Tells whether `value` itself is within the range, if `key comparison value` bounds this end.
    fn includes_value(self, comparison: Comparison) -> Option<bool> {
        match (comparison, self) {
            (Comparison::Le, End::High) | (Comparison::Ge, End::Low) => Some(true),
            (Comparison::Lt, End::High) | (Comparison::Gt, End::Low) => Some(false),
            _ => None,
        }
    }
}

impl<'a> Matcher<'a> {
    pub fn new(filters: &'a [Expr], own: &'a ColumnSet) -> Matcher<'a> {
        Matcher { filters, taken: vec![false; filters.len()], wider_list: None, own }
    }

    /// A range leaves out only rows that a trial's own condition would not pass.
    fn conditions(&self) -> impl Iterator<Item = &'a Expr> + use<'a> {
        self.filters.iter().map(Expr::untried)
    }

    /// Returns the filters that the range has not taken, and that each row must therefore still
    /// pass.
    pub fn remaining(&self) -> Vec<Expr> {
        // Of `(a, b) IN (subquery)` a range may take only some columns.
        let compares_rows =
            |it: &Expr| matches!(&it.kind, Kind::Subquery(query) if query.body.columns.len() > 1);
        let untaken = self
            .filters
            .iter()
            .zip(&self.taken)
            .filter(|(it, taken)| !**taken || compares_rows(it));
        untaken.map(|(filter, _)| filter.clone()).collect()
    }

    /// Returns the filters that bear on a range: those that it has taken, and those that only narrow it
    /// by its `next` key.
    pub fn bounding(&self, next: &[(Expr, Order)]) -> Vec<&'a Expr> {
        let narrows = |filter: &Expr| {
            let alone = || Matcher::new(std::slice::from_ref(filter), self.own);
            [End::Low, End::High].into_iter().any(|end| alone().bound(next, end).is_some())
        };
        let bears = |&(at, filter): &(usize, &Expr)| {
            self.taken[at] || self.wider_list == Some(at) || narrows(filter)
        };
        self.filters.iter().enumerate().filter(bears).map(|it| it.1).collect()
    }

    /// Takes a filter that gives the key one value.
    pub fn take_equality(&mut self, key: &Expr) -> Option<KeyTerm> {
        self.take(|matcher, filter| matcher.equality(filter, key))
    }

    /// Takes a filter that gives the key a list of values, if that list `fits`. `id` is for a new subquery.
    pub fn take_list(
        &mut self,
        key: &Expr,
        id: usize,
        fits: impl Fn(&Expr) -> bool,
    ) -> Option<KeyTerm> {
        self.take(|matcher, filter| matcher.list(filter, key, id).filter(&fits)).map(KeyTerm::Any)
    }

    /// Returns terms for the first of `keys` from a filter such as `a = 1 AND b = 2 OR a = 3 AND b = 4`, and takes
    /// that filter if they say all that it does. If they say less, it must have over `most_split` arms, since a
    /// shorter one is better served by a scan for each arm.
    pub fn take_rows(&mut self, keys: &[(Expr, Order)], most_split: usize) -> Option<Vec<KeyTerm>> {
        let (at, width, is_whole) = self.conditions().enumerate().find_map(|(at, filter)| {
            let has_rows = matches!(filter.kind, Kind::Or)
                && filter.args.iter().all(|arm| matches!(arm.kind, Kind::And));
            if !has_rows || self.column_of_rows(filter, &keys[0].0).is_none() {
                return None;
            }
            let (mut width, mut listed) = (0, Vec::new());
            for (key, _) in keys {
                if !self.is_fixed(key) {
                    if listed.contains(&key) || self.column_of_rows(filter, key).is_none() {
                        break;
                    }
                    listed.push(key);
                }
                width += 1;
            }
            let is_whole = filter.args.iter().all(|arm| arm.args.len() == listed.len());
            (is_whole || filter.args.len() > most_split).then_some((at, width, is_whole))
        })?;
        let filter = self.filters[at].untried();
        let mut terms = Vec::new();
        for (key, _) in &keys[..width] {
            let term = self.take_equality(key).or_else(|| {
                let values = self.column_of_rows(filter, key)?.into_iter().cloned().collect();
                let array = Expr::new(Kind::Array, values, key.ty.clone().array());
                Some(if terms.is_empty() { KeyTerm::Any(array) } else { KeyTerm::Beside(array) })
            });
            terms.push(term.expect("each of these keys is fixed or listed"));
        }
        self.taken[at] |= is_whole;
        self.wider_list = (!is_whole).then_some(at);
        Some(terms)
    }

    /// Does the same for `(a, b) IN (subquery)`, if the subquery runs once. Its columns' arrays are all taken from
    /// that one run's rows.
    pub fn take_members(&mut self, keys: &[(Expr, Order)]) -> Option<Vec<KeyTerm>> {
        let field = |filter: &Expr, key: &Expr| {
            filter.args.iter().position(|it| it == key).filter(|_| key.ty.element().is_none())
        };
        let (filter, query) = self.take(|_, filter| {
            let Kind::Subquery(query) = &filter.kind else { return None };
            let has_rows =
                is_membership(filter) && query.params.is_empty() && filter.args.len() > 1;
            (has_rows && field(filter, &keys[0].0).is_some()).then_some((filter, query))
        })?;
        let mut terms = Vec::new();
        for (key, _) in keys {
            let term = self.take_equality(key).or_else(|| {
                let test = SubqueryTest::Members(field(filter, key)?);
                let query =
                    Subquery { body: query.body.clone(), test, params: Vec::new(), ..**query };
                let array =
                    Expr::new(Kind::Subquery(Arc::new(query)), Vec::new(), key.ty.clone().array());
                Some(if terms.is_empty() { KeyTerm::Any(array) } else { KeyTerm::Beside(array) })
            });
            let Some(term) = term else { break };
            terms.push(term);
        }
        Some(terms)
    }

    /// Returns the value that each arm of an `OR` gives a key, if all give it one.
    fn column_of_rows(&self, filter: &'a Expr, key: &Expr) -> Option<Vec<&'a Expr>> {
        let value_in = |term| match self.comparison(term, key)? {
            (Comparison::Eq, value) => Some(value),
            _ => None,
        };
        let values = filter.args.iter().map(|arm| arm.args.iter().find_map(value_in));
        key.ty.element().is_none().then(|| values.collect())?
    }

    /// Whether all rows that pass the filters have the same value of this key.
    pub fn is_fixed(&self, key: &Expr) -> bool {
        self.conditions().any(|filter| self.equality(filter, key).is_some())
    }

    /// Whether a value can be computed before the scan.
    pub fn is_known(&self, value: &Expr) -> bool {
        !value.columns().intersects(self.own) && !value.is_volatile()
    }

    /// Reads a filter as `key comparison value`.
    fn comparison(&self, filter: &'a Expr, key: &Expr) -> Option<(Comparison, &'a Expr)> {
        self.comparison_in(false, filter, key)
    }

    /// The same, for a comparison in the order of the locale, or else of bytes. An equality counts as the latter.
    fn comparison_in(
        &self,
        is_in_locale: bool,
        filter: &'a Expr,
        key: &Expr,
    ) -> Option<(Comparison, &'a Expr)> {
        let comparison = match filter.kind {
            Kind::Compare(comparison) if !is_in_locale => comparison,
            Kind::Call(operator) if is_in_locale => operator.locale_comparison?,
            _ => return None,
        };
        let [left, right] = &filter.args[..] else { return None };
        let sides = [(left, comparison, right), (right, comparison.commuted(), left)];
        let found = sides.into_iter().find(|(side, _, value)| *side == key && self.is_known(value));
        found.map(|(_, comparison, value)| (comparison, value))
    }

    /// Takes the first filter of which `test` makes something.
    fn take<T>(&mut self, mut test: impl FnMut(&Self, &'a Expr) -> Option<T>) -> Option<T> {
        let mut filters = self.conditions().enumerate();
        let (at, found) = filters.find_map(|(at, filter)| Some((at, test(self, filter)?)))?;
        self.taken[at] = true;
        Some(found)
    }

    /// Reads a filter as `key = value`. A Boolean key alone, its negation and `IS NULL` count too.
    fn equality(&self, filter: &'a Expr, key: &Expr) -> Option<KeyTerm> {
        match (&filter.kind, &filter.args[..]) {
            _ if filter == key => Some(KeyTerm::Value(Expr::constant(true, Type::Bool))),
            (Kind::Not, [arg]) if arg == key => {
                Some(KeyTerm::Value(Expr::constant(false, Type::Bool)))
            }
            (Kind::Is(None), [arg]) if arg == key => Some(KeyTerm::Null),
            _ => match self.comparison(filter, key)? {
                (Comparison::Eq, value) => Some(KeyTerm::Value(value.clone())),
                _ => None,
            },
        }
    }

    /// Returns an array of the values that a filter allows: `key = ANY (array)`, `key = a OR key =
    /// b`, or `key IN (subquery)`. An array cannot hold arrays, so a key that is one has no list.
    fn list(&self, filter: &'a Expr, key: &Expr, id: usize) -> Option<Expr> {
        if key.ty.element().is_some() {
            return None;
        }
        let ty = key.ty.clone().array();
        let is_equality =
            |operator: &ledgerline_value::Builtin| operator.comparison == Some(Comparison::Eq);
        match (&filter.kind, &filter.args[..]) {
            (Kind::Quantified { operator, all: false }, [left, array]) => {
                (is_equality(operator) && left == key && self.is_known(array))
                    .then(|| array.clone())
            }
            (Kind::Or, terms) => {
                let values = terms.iter().map(|term| match self.comparison(term, key)? {
                    (Comparison::Eq, value) => Some(value.clone()),
                    _ => None,
                });
                Some(Expr::new(Kind::Array, values.collect::<Option<_>>()?, ty))
            }
            (Kind::Subquery(query), [left, rest @ ..]) => {
                let (others, outer) = rest.split_at(rest.len().saturating_sub(query.params.len()));
                let SubqueryTest::Quantified { operator, all: false } = query.test else {
                    return None;
                };
                let usable = is_equality(operator)
                    && (others.is_empty() || outer.is_empty())
                    && left == key
                    && outer.iter().all(|value| self.is_known(value));
                usable.then(|| {
                    let body = query.body.clone();
                    let params = query.params.clone();
                    // A volatile one must give every copy of the filter the same answer.
                    let (id, test) = match query.volatile || !others.is_empty() {
                        true => (query.id, SubqueryTest::Members(0)),
                        false => (id, SubqueryTest::Array),
                    };
                    let query = Subquery { id, body, test, params, ..**query };
                    Expr::new(Kind::Subquery(Arc::new(query)), outer.to_vec(), ty)
                })
            }
            _ => None,
        }
    }

    /// Returns a bound on the first of `keys`, and perhaps on more. Of the four kinds, only a plain
    /// comparison is taken.
    pub fn bound(&mut self, keys: &[(Expr, Order)], end: End) -> Option<KeyBound> {
        let (key, order) = keys.first()?;
        self.row_bound(keys, end)
            .or_else(|| self.pattern_bound(key, end).filter(|_| !order.is_in_locale))
            .or_else(|| self.take_comparison(key, *order, end))
            .or_else(|| self.converted_time_bound(key, end))
    }

    /// Derives a bound from `(a, b) > (x, y)`, for as many of its fields as are the index's keys in
    /// one direction.
    fn row_bound(&self, keys: &[(Expr, Order)], end: End) -> Option<KeyBound> {
        let descending = keys.first()?.1.descending;
        self.conditions().find_map(|filter| {
            let Kind::CompareRows(comparison, in_locale) = filter.kind else { return None };
            let (left, right) = filter.args.split_at(filter.args.len() / 2);
            let is_in_own_order =
                |(at, key): &(usize, &(Expr, Order))| key.1.is_in_locale == in_locale.contains(*at);
            let keys = keys.iter().enumerate().take_while(is_in_own_order).map(|(_, key)| key);
            let usable = left.iter().zip(right).zip(keys).take_while(|((left, right), key)| {
                **left == key.0 && key.1.descending == descending && self.is_known(right)
            });
            let values: Vec<_> = usable.map(|((_, right), _)| right.clone()).collect();
            // If fields were left out, a row that ties on the others may still pass.
            let inclusive = end.includes_value(comparison)? || values.len() < left.len();
            (!values.is_empty()).then_some(KeyBound { values, inclusive, local: None })
        })
    }

    /// Derives a bound from `key LIKE 'abc%'`, all of whose matches lie from `abc` to just before
    /// `abd`.
    fn pattern_bound(&self, key: &Expr, end: End) -> Option<KeyBound> {
        let prefix = self.conditions().find_map(|filter| like_prefix(filter, key))?;
        let text = match end {
            End::Low => prefix.to_owned(),
            End::High => successor(prefix)?,
        };
        let values = vec![Expr::constant(text, Type::Text)];
        Some(KeyBound { values, inclusive: end == End::Low, local: None })
    }

    fn take_comparison(&mut self, key: &Expr, order: Order, end: End) -> Option<KeyBound> {
        self.take(|matcher, filter| {
            let (comparison, value) = matcher.comparison_in(order.is_in_locale, filter, key)?;
            let inclusive = end.includes_value(comparison)?;
            Some(KeyBound { values: vec![value.clone()], inclusive, local: None })
        })
    }

    /// Derives a bound from a filter such as `created > now()`, which converts the column if that
    /// has no time zone. The scan converts the value instead, which may give a slightly wider
    /// range.
    fn converted_time_bound(&self, key: &Expr, end: End) -> Option<KeyBound> {
        self.conditions().find_map(|filter| {
            let converted = filter.args.iter().find(|arg| {
                matches!((&arg.kind, &arg.args[..]), (Kind::Cast(_), [inner]) if inner == key)
                    && matches!(key.ty, Type::Date | Type::Timestamp)
                    && matches!(arg.ty, Type::Timestamp | Type::TimestampTz)
            })?;
            let (comparison, value) = self.comparison(filter, converted)?;
            let bounds = comparison == Comparison::Eq || end.includes_value(comparison).is_some();
            bounds.then(|| KeyBound {
                values: vec![value.clone()],
                inclusive: true,
                local: Some(key.ty.clone()),
            })
        })
    }

    /// Whether no row in which this value is null passes the filters.
    pub fn rejects_null(&self, value: &Expr) -> bool {
        self.conditions().any(|filter| rejects_null(filter, &|arg| arg == value))
    }
}

/// Returns what every text that is `LIKE` a constant pattern begins with.
fn like_prefix<'a>(filter: &'a Expr, key: &Expr) -> Option<&'a str> {
    let (Kind::Call(operator), [text, pattern]) = (&filter.kind, &filter.args[..]) else {
        return None;
    };
    let Value::Text(pattern) = pattern.as_constant()? else { return None };
    let prefix = pattern.split(['%', '_', '\\']).next()?;
    let usable = operator.name == "~~" && text == key && key.ty != Type::BpChar;
    (usable && !prefix.is_empty()).then_some(prefix)
}

/// Returns the least text above all that begin with this one.
fn successor(prefix: &str) -> Option<String> {
    let mut text = prefix.to_owned();
    let last = text.pop()?;
    text.push((last..=char::MAX).nth(1)?);
    Some(text)
}
