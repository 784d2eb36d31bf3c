//! Choosing an index, and the part of it to read.

use std::sync::Arc;

use ledgerline_engine::Direction;
use ledgerline_value::{Comparison, Result, Type, Value, Volatility};

use super::implication::implies;
use super::{KeyBound, KeyRange, KeyTerm, Need, Node, Op, Planner, SORT_COST, Scan};
use crate::expr::{ColId, ColumnSet, Expr, Kind};
use crate::logical::{BoundIndex, SortKey, Subquery, SubqueryTest, Table};
use crate::table::Layout;

const TABLE_ROWS: f64 = 1e6;
/// The cost of finding a key, in rows scanned.
const SEEK_COST: f64 = 16.0;
/// The shares of its rows that an index is taken to give. They are low, because using an index in
/// vain costs a bounded factor, and not using one does not.
const EQUAL_SHARE: f64 = 1e-4;
const BOUND_SHARE: f64 = 0.04;
const LIST_LENGTH: f64 = 10.0;

/// Never as few as one row, which stands for a certainty.
pub(super) fn after_filters<'a>(rows: f64, terms: impl IntoIterator<Item = &'a Expr>) -> f64 {
    let share = |term: &Expr| match term.kind {
        Kind::Compare(Comparison::Eq) => 0.01,
        Kind::Quantified { all: false, .. } | Kind::Is(None) => 0.05,
        _ => 0.4,
    };
    (rows * terms.into_iter().map(share).product::<f64>()).max(rows.min(2.0))
}

/// One way to read a table. Its expressions are not yet lowered.
pub(super) struct Access<'t> {
    pub index: Option<&'t BoundIndex>,
    pub range: KeyRange,
    /// The filters that the range does not imply.
    pub rest: Vec<Expr>,
    /// Set if it gives the order that was asked for.
    direction: Option<Direction>,
    pub rows: f64,
    cost: f64,
}

impl Access<'_> {
    /// Its cost to a parent with this need.
    pub fn score(&self, need: &Need) -> f64 {
        match (self.direction, need.insists) {
            (None, true) if !need.order.is_empty() => self.cost + self.rows * SORT_COST,
            (None, _) if !need.order.is_empty() => self.cost * 1.01,
            _ => self.cost * need.limit.map_or(1.0, |limit| (limit / self.rows).min(1.0)),
        }
    }
}

/// A table's filters, as they bear on one index.
struct Matcher<'a> {
    filters: &'a [Expr],
    used: Vec<bool>,
    own: &'a ColumnSet,
}

impl<'a> Matcher<'a> {
    /// Whether a value can be computed before the scan.
    fn is_known(&self, value: &Expr) -> bool {
        !value.columns().intersects(self.own) && !value.is_volatile()
    }

    /// A filter, read as `key comparison value`.
    fn comparison(&self, filter: &'a Expr, key: &Expr) -> Option<(Comparison, &'a Expr)> {
        let (Kind::Compare(comparison), [left, right]) = (&filter.kind, &filter.args[..]) else {
            return None;
        };
        let sides = [(left, *comparison, right), (right, comparison.commuted(), left)];
        let found = sides.into_iter().find(|(side, _, value)| *side == key && self.is_known(value));
        found.map(|(_, comparison, value)| (comparison, value))
    }

    fn take<T>(&mut self, mut test: impl FnMut(&Self, &'a Expr) -> Option<T>) -> Option<T> {
        let mut filters = self.filters.iter().enumerate();
        let (at, found) = filters.find_map(|(at, filter)| Some((at, test(self, filter)?)))?;
        self.used[at] = true;
        Some(found)
    }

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

    /// An array of the values that a filter allows. `id` is for a new subquery.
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
            (Kind::Subquery(query), [left, outer @ ..]) => {
                let SubqueryTest::Quantified { operator, all: false } = query.test else {
                    return None;
                };
                let usable = is_equality(operator)
                    && query.body.columns.len() == 1
                    && left == key
                    && outer.iter().all(|value| self.is_known(value));
                usable.then(|| {
                    let (body, params) = (query.body.clone(), query.params.clone());
                    // A volatile one must give every copy of the filter the same answer.
                    let (id, test) = match query.volatile {
                        true => (query.id, SubqueryTest::Members),
                        false => (id, SubqueryTest::Array),
                    };
                    let query = Subquery { id, body, test, params, ..**query };
                    Expr::new(Kind::Subquery(Arc::new(query)), outer.to_vec(), ty)
                })
            }
            _ => None,
        }
    }

    /// A bound on the first of `keys`, and perhaps on more.
    fn bound(
        &mut self,
        keys: &[(Expr, ledgerline_value::key::Order)],
        high: bool,
    ) -> Option<KeyBound> {
        let inclusive = |comparison| match (comparison, high) {
            (Comparison::Le, true) | (Comparison::Ge, false) => Some(true),
            (Comparison::Lt, true) | (Comparison::Gt, false) => Some(false),
            _ => None,
        };
        let (key, order) = keys.first()?;
        // These two only narrow the scan, and stay among the filters.
        let of_rows = self.filters.iter().find_map(|filter| {
            let Kind::CompareRows(comparison) = filter.kind else { return None };
            let (left, right) = filter.args.split_at(filter.args.len() / 2);
            let usable = left.iter().zip(right).zip(keys).take_while(|((left, right), key)| {
                **left == key.0 && key.1.descending == order.descending && self.is_known(right)
            });
            let values: Vec<_> = usable.map(|((_, right), _)| right.clone()).collect();
            let inclusive = inclusive(comparison)? || values.len() < left.len();
            (!values.is_empty()).then_some(KeyBound { values, inclusive, local: None })
        });
        let of_pattern = || {
            let prefix = self.filters.iter().find_map(|filter| like_prefix(filter, key))?;
            let text = if high { successor(prefix)? } else { prefix.to_owned() };
            let values = vec![Expr::constant(text, Type::Text)];
            Some(KeyBound { values, inclusive: !high, local: None })
        };
        let exact = of_rows.or_else(of_pattern).or_else(|| {
            self.take(|matcher, filter| {
                let (comparison, value) = matcher.comparison(filter, key)?;
                let (values, inclusive) = (vec![value.clone()], inclusive(comparison)?);
                Some(KeyBound { values, inclusive, local: None })
            })
        });
        // `created > now()` converts the column, if that has no time zone. This too only narrows.
        exact.or_else(|| {
            self.filters.iter().find_map(|filter| {
                let converted = filter.args.iter().find(|arg| {
                    matches!((&arg.kind, &arg.args[..]), (Kind::Cast(_), [inner]) if inner == key)
                        && matches!(key.ty, Type::Date | Type::Timestamp)
                        && matches!(arg.ty, Type::Timestamp | Type::TimestampTz)
                })?;
                let (comparison, value) = self.comparison(filter, converted)?;
                let (values, local) = (vec![value.clone()], Some(key.ty.clone()));
                let bounds = comparison == Comparison::Eq || inclusive(comparison).is_some();
                bounds.then_some(KeyBound { values, inclusive: true, local })
            })
        })
    }

    fn rejects_null(&self, value: &Expr) -> bool {
        self.filters.iter().any(|filter| rejects_null(filter, &|arg| arg == value))
    }
}

/// Whether a filter cannot be true when one of the chosen expressions is null.
pub(super) fn rejects_null(filter: &Expr, chosen: &dyn Fn(&Expr) -> bool) -> bool {
    match (&filter.kind, &filter.args[..]) {
        (Kind::Compare(_), args) => args.iter().any(chosen),
        (Kind::Not, [test]) => matches!(test.kind, Kind::Is(None)) && chosen(&test.args[0]),
        (Kind::Quantified { operator, all: false }, [left, _]) => operator.strict && chosen(left),
        _ => chosen(filter),
    }
}

/// What every text that is `LIKE` a constant pattern begins with.
fn like_prefix<'a>(filter: &'a Expr, key: &Expr) -> Option<&'a str> {
    let (Kind::Call(operator), [text, pattern]) = (&filter.kind, &filter.args[..]) else {
        return None;
    };
    let Value::Text(pattern) = pattern.as_constant()? else { return None };
    let prefix = pattern.split(['%', '_', '\\']).next()?;
    let usable = operator.name == "~~" && text == key && key.ty != Type::BpChar;
    (usable && !prefix.is_empty()).then_some(prefix)
}

/// The least text above all that begin with this one.
fn successor(prefix: &str) -> Option<String> {
    let mut text = prefix.to_owned();
    let last = text.pop()?;
    text.push((last..=char::MAX).nth(1)?);
    Some(text)
}

impl Planner<'_> {
    /// The cheapest way to read a table.
    pub(super) fn choose_access<'t>(&mut self, table: &'t Table, need: &Need) -> Access<'t> {
        let own: ColumnSet = table.columns.iter().copied().chain([table.key]).collect();
        let rows = after_filters(TABLE_ROWS, &need.filters);
        let (range, rest) = (KeyRange::default(), need.filters.clone());
        let mut best = Access { index: None, range, rest, direction: None, rows, cost: TABLE_ROWS };
        let mut accesses: Vec<_> = table
            .indexes
            .iter()
            .filter(|index| !index.withheld)
            .filter_map(|index| self.through(table, index, &own, need))
            .collect();
        // All ways give the same rows, so the most certain guess holds for each.
        best.rows = accesses.iter().map(|access| access.rows).fold(rows, f64::min);
        for mut access in accesses.drain(..) {
            access.rows = best.rows;
            if access.score(need) < best.score(need) {
                best = access;
            }
        }
        best
    }

    fn through<'t>(
        &mut self,
        table: &Table,
        index: &'t BoundIndex,
        own: &ColumnSet,
        need: &Need,
    ) -> Option<Access<'t>> {
        let mut matcher =
            Matcher { filters: &need.filters, used: vec![false; need.filters.len()], own };
        if !index.predicate.iter().all(|term| implies(self.cx, &need.filters, term)) {
            return None;
        }
        let (mut equal, mut seeks) = (Vec::new(), 1.0);
        for (key, _) in &index.keys {
            if let Some(term) = matcher.take(|matcher, filter| matcher.equality(filter, key)) {
                equal.push(term);
            } else if seeks == 1.0
                && let Some(list) =
                    matcher.take(|matcher, filter| matcher.list(filter, key, self.next_id))
            {
                self.next_id += 1;
                equal.push(KeyTerm::Any(list));
                seeks = LIST_LENGTH;
            } else {
                break;
            }
        }
        let exact = index.unique
            && equal.len() == index.keys.len()
            && (index.nulls_not_distinct
                || !equal.iter().any(|term| matches!(term, KeyTerm::Null)));
        let later = &index.keys[equal.len()..];
        let (low, high) = (matcher.bound(later, false), matcher.bound(later, true));
        let bounds = i32::from(low.is_some()) + i32::from(high.is_some());
        let share = EQUAL_SHARE.powi(equal.len().min(1) as i32)
            * 0.3f64.powi(equal.len().saturating_sub(1) as i32)
            * BOUND_SHARE.powi(bounds + i32::from(!index.predicate.is_empty()));
        let read = seeks * if exact { 1.0 } else { (TABLE_ROWS * share).max(2.0) };

        let unused = need.filters.iter().zip(&matcher.used).filter(|(_, used)| !**used);
        let rest: Vec<_> = unused.map(|(filter, _)| filter.clone()).collect();
        let primary = table.indexes.first().filter(|first| first.primary);
        let keys = || index.keys.iter().chain(primary.iter().flat_map(|primary| &primary.keys));
        let held = keys().filter_map(|(key, _)| key.as_column()).chain([table.key]).collect();
        let covers = !need.columns.and_read_by(&rest).without(&held).intersects(own);
        let row_cost = match index.primary {
            true => 1.0,
            false if covers => 1.1,
            false => SEEK_COST,
        };
        let direction = match exact && seeks == 1.0 {
            true => Some(Direction::Forward),
            false => direction_for(table, index, &matcher, &need.order),
        };
        let orders = index.keys.iter().map(|(_, order)| *order).collect();
        Some(Access {
            index: Some(index),
            range: KeyRange { orders, equal, low, high, exact },
            rows: after_filters(read, &rest),
            cost: seeks * SEEK_COST + read * row_cost,
            rest,
            direction,
        })
    }

    pub(super) fn lower_range(&mut self, mut range: KeyRange) -> Result<KeyRange> {
        let terms = range.equal.iter_mut().filter_map(|term| match term {
            KeyTerm::Value(expr) | KeyTerm::Any(expr) => Some(expr),
            KeyTerm::Null => None,
        });
        let bounds =
            range.low.iter_mut().chain(&mut range.high).flat_map(|bound| &mut bound.values);
        for expr in terms.chain(bounds) {
            *expr = self.lower(expr, &[])?;
        }
        Ok(range)
    }

    pub(super) fn plan_scan(&mut self, table: &Arc<Table>, need: &Need) -> Result<Node> {
        let Access { index, range, rest, direction, rows, cost } = self.choose_access(table, need);
        let wanted = need.columns.and_read_by(&rest);
        let position =
            |key: &Expr| table.columns.iter().position(|id| Some(*id) == key.as_column());
        let secondary = index.filter(|index| !index.primary).map(|index| {
            index.keys.iter().map(|(key, order)| (position(key), *order)).collect::<Vec<_>>()
        });
        let with_key = wanted.contains(table.key);
        let (decoder, given) = Layout::of(&table.relation)?.decoder(
            &|column| wanted.contains(table.columns[column]),
            secondary.as_deref(),
            with_key,
        );
        let mut layout: Vec<ColId> = given.iter().map(|&column| table.columns[column]).collect();
        layout.extend(with_key.then_some(table.key));

        let (waiting, mut quick): (Vec<_>, Vec<_>) =
            rest.into_iter().partition(|filter| filter.waits);
        let mut invariants = Vec::new();
        let comparisons = quick.iter_mut().filter(|filter| matches!(filter.kind, Kind::Compare(_)));
        for operand in comparisons.flat_map(|filter| &mut filter.args).filter(|_| !range.exact) {
            if operand.volatility() == Volatility::Stable && operand.columns().is_empty() {
                let id = ColId(self.fresh_id());
                invariants.push((id, self.lower(operand, &[])?));
                *operand = operand.stored_in(id);
            }
        }
        let scan = Scan {
            table: table.clone(),
            index: index.map(|index| index.name.clone()),
            tree: index.map_or(decoder.table, |index| index.tree),
            range: self.lower_range(range)?,
            direction: direction.unwrap_or(Direction::Forward),
            decoder,
            invariants,
            filter: self.lower_condition(&quick, &layout)?,
        };
        let node = Node::new(Op::Scan(Box::new(scan)), layout, rows, cost, direction.is_some());
        Ok(Node { rows, ..self.filter(node, &waiting)? })
    }
}

/// The direction in which an index gives an order, if one does.
fn direction_for(
    table: &Table,
    index: &BoundIndex,
    matcher: &Matcher<'_>,
    order: &[SortKey],
) -> Option<Direction> {
    let is_fixed = |key: &Expr| matcher.filters.iter().any(|f| matcher.equality(f, key).is_some());
    let never_null = |key: &Expr| {
        let column = table.columns.iter().position(|id| Some(*id) == key.as_column());
        column.is_some_and(|at| table.relation.columns[at].not_null) || matcher.rejects_null(key)
    };
    // Entries with equal keys lie in the order of the primary key.
    let primary = table.indexes.first().filter(|first| first.primary);
    let tail = primary.iter().flat_map(|primary| &primary.keys);
    let mut keys =
        index.keys.iter().chain(tail.filter(|key| !index.keys.iter().any(|k| k.0 == key.0)));
    let (mut backward, mut passed) = (None, Vec::new());
    for (id, wanted) in order {
        let column = Expr::column(*id, Type::Unknown);
        if passed.contains(id) || is_fixed(&column) {
            continue;
        }
        // Once the whole primary key is passed there are no ties left to break.
        let Some((key, given)) = keys.find(|(key, _)| !is_fixed(key)) else {
            primary?;
            break;
        };
        let reversed = wanted.descending != given.descending;
        let nulls_fit = (wanted.nulls_first != given.nulls_first) == reversed || never_null(key);
        if *key != column || !nulls_fit || *backward.get_or_insert(reversed) != reversed {
            return None;
        }
        passed.push(*id);
    }
    Some(if backward == Some(true) { Direction::Backward } else { Direction::Forward })
}
