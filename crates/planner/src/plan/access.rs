//! Choosing an index, and the part of it to read.
//!
//! The guesses below serve a plan that is made without statistics. Their sizes matter only against
//! each other.

use std::sync::Arc;

use ledgerline_catalog::Direction;
use ledgerline_catalog::row_format::Layout;
use ledgerline_value::{Result, Type, Volatility};

use super::cost::{SEEK_COST, SORT_COST};
use super::estimate::{BOUND_SHARE, LEAST_ESTIMATED_ROWS, LEAST_GUESSED_ROWS, is_membership};
use super::key_lists::Lists;
use super::key_match::Matcher;
use super::{KeyRange, KeyTerm, Need, Op, PlanNode, Planner, Scan};
use crate::expr::{ColId, ColumnSet, Expr, Kind, implies};
use crate::logical::{BoundIndex, SortKey, Table};

/// Every table is taken to be large, because its plans may still be in use when it is.
pub(super) const TABLE_ROWS: f64 = 1e6;

/// The cost of a row that a secondary index gives alone. The table's own tree wins a tie with it.
const INDEX_ONLY_ROW_COST: f64 = 1.1;
/// Breaks a tie in favour of a scan that gives an order which would help, though none is required.
const UNORDERED_PENALTY: f64 = 1.01;
/// The most that a range is taken to cost, as a share of the cost of a wider one that contains it.
const NARROWER_RANGE_SHARE: f64 = 0.5;

// The shares of a table that an index's range is taken to hold. They are low, because using an index
// in vain costs a bounded factor, and not using one does not.
/// The estimated share of a table's rows that match an equality on the first key.
const FIRST_EQUALITY_SHARE: f64 = 1e-4;
/// The estimated share of the remaining rows that match each further equality.
const FURTHER_EQUALITY_SHARE: f64 = 0.3;

/// One way to read a table. Its expressions are not yet lowered.
pub(super) struct Access<'t> {
    /// The index to read, or `None` to scan the whole table.
    pub index: Option<&'t BoundIndex>,
    pub range: KeyRange,
    /// The filters that the range does not imply.
    pub rest: Vec<Expr>,
    /// Set if it gives the order that was asked for.
    pub direction: Option<Direction>,
    pub rows: f64,
    pub cost: f64,
    /// The share of `cost` that is expected to come before the first row.
    pub start_share: f64,
    /// The filters by which an index could seek, if there are statistics. Those may choose another
    /// way as the table grows, and a cast that these filters guarded must not begin to fail then.
    pub guards: Vec<Expr>,
}

impl Access<'_> {
    /// Estimates what this access costs a parent with this need. A parent that has to sort reads
    /// every row, whereas one that gets its order stops at its limit.
    pub fn score(&self, need: &Need) -> f64 {
        match (self.direction, need.insists) {
            (None, true) if !need.order.is_empty() => self.cost + self.rows * SORT_COST,
            (None, _) if !need.order.is_empty() => self.cost * UNORDERED_PENALTY,
            _ => {
                self.cost
                    * need
                        .limit
                        .map_or(1.0, |limit| (self.start_share + limit / self.rows).min(1.0))
            }
        }
    }

    fn is_primary(&self) -> bool {
        self.index.is_some_and(|index| index.primary)
    }

    /// Whether no statistics could show another access to be much better: it reads whole keys, or
    /// only rows that are wanted, and those either from the table's own tree or up to a limit.
    fn is_surely_good(&self, need: &Need) -> bool {
        let is_in_order = self.direction.is_some();
        let is_cheap = if need.limit.is_some() { is_in_order } else { self.is_primary() };
        self.range.exact || self.rest.is_empty() && is_cheap
    }

    /// Whether this access seeks by every condition that `wider` seeks by, and by more. It then
    /// costs at worst a look-up for each row that the other reads, whereas nothing bounds how many
    /// rows the other reads in vain, unless it has a whole unique key or stops at a limit.
    fn is_within(&self, wider: &Self, need: &Need) -> bool {
        let stops_early = |access: &Self| need.limit.is_some() && access.direction.is_some();
        // Both lists are in the order of the table's filters.
        let mut theirs = wider.rest.iter();
        self.rest.len() < wider.rest.len()
            && self.rest.iter().all(|filter| theirs.any(|it| it == filter))
            && !wider.range.exact
            && !wider.range.is_gin()
            && (stops_early(self) || !stops_early(wider))
    }
}

impl Planner<'_> {
    /// Returns the cheapest way to read a table.
    pub(super) fn choose_access<'t>(&mut self, table: &'t Table, need: &Need) -> Access<'t> {
        let own: ColumnSet = table.columns.iter().copied().chain([table.key]).collect();
        let size = self.estimator.table_rows(table);
        let rows = self.estimator.after_filters(size.unwrap_or(TABLE_ROWS), &need.filters);
        let mut best = Access {
            index: None,
            range: KeyRange::default(),
            rest: need.filters.clone(),
            direction: None,
            rows,
            cost: size
                .map_or(TABLE_ROWS, |size| SEEK_COST + size * self.unpruned_share(table, need)),
            start_share: self.start_share(table, need, &need.filters, Some(Direction::Forward)),
            guards: Vec::new(),
        };
        let indexes = || table.indexes.iter().filter(|index| !index.withheld);
        let mut accesses: Vec<_> = indexes()
            .filter_map(|index| self.index_access(table, index, &own, need, false))
            .collect();
        // Skipping pays only if the first key has few values, which it takes statistics of all rows to tell.
        if !table.has_row_security && !accesses.iter().any(|it| it.is_surely_good(need)) {
            for index in indexes().filter(|index| index.keys.len() > 1) {
                let skipping = self.index_access(table, index, &own, need, true);
                self.met_choice |= skipping.is_some();
                accesses.extend(skipping.filter(|_| size.is_some()));
            }
        }
        // One row for certain is better than any guess.
        if accesses.iter().any(|access| access.range.is_single_key()) {
            accesses.retain(|access| access.range.is_single_key());
        }
        // All ways give the same rows, so the most certain guess holds for each.
        best.rows = accesses.iter().map(|access| access.rows).fold(rows, f64::min);
        let is_useful = |it: &&Access| {
            let is_partial = it.index.is_some_and(|index| !index.predicate.is_empty());
            it.range.narrows() || is_partial || it.direction.is_some() && !need.order.is_empty()
        };
        let useful: Vec<_> = accesses.iter().filter(is_useful).collect();
        self.met_choice |= !useful.iter().any(|it| it.is_surely_good(need))
            && (useful.len() > 1
                || useful.iter().any(|it| !it.is_primary())
                || need
                    .filters
                    .iter()
                    .any(|it| has_variable_pattern(it) || it.has_optional_operand()));
        let cost_within_wider = |access: &Access| {
            let wider = accesses.iter().filter(|it| size.is_none() && access.is_within(it, need));
            wider.map(|other| other.cost * NARROWER_RANGE_SHARE).fold(access.cost, f64::min)
        };
        let costs: Vec<_> = accesses.iter().map(cost_within_wider).collect();
        let mut guards = Vec::new();
        for (mut access, cost) in accesses.into_iter().zip(costs) {
            guards.append(&mut access.guards);
            (access.rows, access.cost) = (best.rows, cost);
            if access.score(need) < best.score(need) {
                best = access;
            }
        }
        Access { guards, ..best }
    }

    /// Returns how this index would read the table. `None` if it is partial and may lack some of
    /// the rows, or if it is to skip its first key and cannot.
    fn index_access<'t>(
        &mut self,
        table: &Table,
        index: &'t BoundIndex,
        own: &ColumnSet,
        need: &Need,
        skips: bool,
    ) -> Option<Access<'t>> {
        // The filters have been simplified, unless one of them is volatile.
        let follows = |terms: &[Expr]| terms.iter().all(|it| implies(self.env, &need.filters, it));
        if !follows(&index.predicate) && !follows(&self.simplified(&index.predicate)) {
            return None;
        }
        let mut matcher = Matcher::new(&need.filters, own);
        let range = if skips {
            self.skipping_range(index, &mut matcher)?
        } else if index.gin_keys.is_empty() {
            self.key_range(index, &mut matcher)
        } else {
            return self.gin_access(table, index, &matcher, need);
        };
        let rest =
            if index.may_have_leftovers { need.filters.clone() } else { matcher.remaining() };

        let bounding = || matcher.bounding(&index.keys[range.equal.len()..]);
        let is_list = |it: &&Expr| is_membership(it) || matches!(it.kind, Kind::Or);
        let lists = range.has_list().then(bounding).into_iter().flatten().map(Expr::untried);
        let lengths = lists.filter(is_list).map(|list| self.estimator.list_length(list));
        // Guessed lengths are not multiplied, since a further list makes a range no wider.
        let mut seeks = match self.estimator.has_statistics() {
            true => lengths.product(),
            false => lengths.fold(1.0, f64::max),
        };
        if skips {
            let values = self.estimator.distinct_values(index.keys[0].0.as_column()?);
            seeks = (seeks + 1.0) * values.unwrap_or(TABLE_ROWS);
        }
        let (entries, rows) = match self.estimator.table_rows(table) {
            Some(size) if !range.is_single_key() => {
                let share =
                    self.estimator.share_read(bounding().into_iter().chain(&index.predicate));
                let entries = size * share.min(self.unpruned_share(table, need));
                let entries = if range.exact { entries.min(seeks) } else { entries };
                (entries, entries.max(LEAST_ESTIMATED_ROWS))
            }
            _ => {
                let entries = seeks * entries_in_range(index, &range);
                (entries, self.estimator.after_filters(entries, &rest))
            }
        };
        let row_cost = if index.primary {
            1.0
        } else if covers(table, index, own, &need.columns.and_read_by(&rest)) {
            INDEX_ONLY_ROW_COST
        } else {
            SEEK_COST
        };
        // A single row is in every order.
        let direction = if range.is_single_key() {
            Some(Direction::Forward)
        } else {
            direction_for(table, index, &matcher, &need.order)
        };
        let is_whole_table = index.primary && !range.narrows();
        // A partial index's key may itself fail for the rows that it lacks.
        let may_guard = self.estimator.has_statistics() && index.predicate.is_empty();
        Some(Access {
            guards: may_guard.then(bounding).into_iter().flatten().cloned().collect(),
            index: Some(index),
            range,
            rows,
            start_share: self.start_share(table, need, &rest, direction.filter(|_| is_whole_table)),
            cost: seeks * SEEK_COST + entries * row_cost,
            rest,
            direction,
        })
    }

    /// Returns the share of a scan with a limit that comes before the first row that passes `filters`.
    /// `whole` is its direction, if it reads all of the table's own tree. The sample then shows, for
    /// example, that a search for recent rows from the start is long.
    fn start_share(
        &self,
        table: &Table,
        need: &Need,
        filters: &[Expr],
        whole: Option<Direction>,
    ) -> f64 {
        /// The scan reads everything if no row passes, which is taken to happen this often.
        const FUTILE_CHANCE: f64 = 0.01;
        if need.limit.is_none() || filters.is_empty() || !self.estimator.has_statistics() {
            return 0.0;
        }
        let before = |direction| {
            self.estimator.share_before_first(table, filters, direction == Direction::Backward)
        };
        FUTILE_CHANCE + whole.map_or(0.0, before)
    }

    /// Returns the share of a table's rows that are in the partitions which will be read.
    pub(super) fn unpruned_share(&self, table: &Table, need: &Need) -> f64 {
        let Some(partitions) = &table.partitions else { return 1.0 };
        let keys: ColumnSet = partitions.columns.iter().map(|&it| table.columns[it]).collect();
        let is_key = |it: &Expr| it.as_column().is_some_and(|id| keys.contains(id));
        let on_keys =
            need.filters.iter().map(Expr::untried).filter(|it| it.args.iter().any(is_key));
        self.estimator.share_read(on_keys).max(1.0 / partitions.leaves.len().max(1) as f64)
    }

    fn key_range(&mut self, index: &BoundIndex, matcher: &mut Matcher<'_>) -> KeyRange {
        let range = self.range_over(&index.keys, matcher, Lists::Combined);
        // A unique index may hold any number of nulls, unless it was declared otherwise.
        let has_null = range.equal.iter().any(|term| matches!(term, KeyTerm::Null));
        let exact = index.unique
            && range.equal.len() == index.keys.len()
            && (index.nulls_not_distinct || !has_null);
        KeyRange { exact, ..range }
    }

    pub(super) fn lower_range(&mut self, mut range: KeyRange) -> Result<KeyRange> {
        let terms = range.equal.iter_mut().filter_map(|term| match term {
            KeyTerm::Value(expr) | KeyTerm::Any(expr) | KeyTerm::Beside(expr) => Some(expr),
            KeyTerm::Null | KeyTerm::Every => None,
        });
        let bounds =
            range.low.iter_mut().chain(&mut range.high).flat_map(|bound| &mut bound.values);
        let operands = range.gin.iter_mut().map(|condition| &mut condition.operand);
        for expr in terms.chain(bounds).chain(operands) {
            *expr = self.lower(expr, &[])?;
        }
        Ok(range)
    }

    pub(super) fn plan_scan(&mut self, table: &Arc<Table>, need: &Need) -> Result<PlanNode> {
        let access = self.choose_access(table, need);
        self.plan_access(table, access, need)
    }

    pub(super) fn plan_access(
        &mut self,
        table: &Arc<Table>,
        access: Access<'_>,
        need: &Need,
    ) -> Result<PlanNode> {
        let Access { index, range, mut rest, direction, rows, cost, guards, .. } = access;

        // Decode only the columns that the parent or a remaining filter reads.
        let mut wanted = need.columns.and_read_by(&rest);
        // The rows of several partitions are in order only once they have been merged.
        let is_merged = table.partitions.is_some() && direction.is_some();
        let merged_by = if is_merged { &need.order[..] } else { &[] };
        wanted.extend(merged_by.iter().map(|(id, _)| *id));
        let may_have_leftovers = index.is_some_and(|index| index.may_have_leftovers);
        let position = |key: &Expr| {
            let column = key.as_column().filter(|_| !may_have_leftovers)?;
            table.columns.iter().position(|id| *id == column)
        };
        let secondary = index.filter(|index| !index.primary && !range.is_gin()).map(|index| {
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

        rest.sort_by_cached_key(|filter| !guards.contains(filter));
        // A filter that may wait, for a subquery or a function, goes in an operator above the scan.
        let [mut quick, waiting] = self.in_order(rest);

        // An operand that cannot change during the statement is computed once, and not for each row.
        let mut invariants = Vec::new();
        let comparisons = quick.iter_mut().filter(|filter| match filter.kind {
            Kind::Call(operator) => operator.name == "@@",
            _ => matches!(filter.kind, Kind::Compare(_)),
        });
        for operand in comparisons.flat_map(|filter| &mut filter.args).filter(|_| !range.exact) {
            let is_worth_keeping = match operand.volatility() {
                Volatility::Immutable => {
                    operand.ty == Type::TsQuery && operand.has_params() && !operand.args.is_empty()
                }
                volatility => volatility == Volatility::Stable,
            };
            if is_worth_keeping && operand.columns().is_empty() {
                let id = ColId(self.fresh_id());
                invariants.push((id, self.lower(operand, &[])?));
                *operand = operand.stored_in(id);
            }
        }

        let mut scan = Scan {
            table: table.clone(),
            index: index.map(|index| index.name.clone()),
            tree: index.map_or(decoder.table, |index| index.tree),
            range: Arc::new(self.lower_range(range)?),
            direction: direction.unwrap_or(Direction::Forward),
            decoder,
            may_have_leftovers,
            invariants: invariants.into(),
            filter: self.lower_in_turn(&quick, &layout)?.map(Arc::new),
            partitions: None,
        };
        scan.partitions = self.scan_partitions(&scan, need, merged_by, &given, &layout)?;
        let scanned = match self.estimator.has_statistics() && rows > 1.0 {
            true => (rows / self.estimator.share(waiting.iter().filter(|it| it.waits)))
                .min(cost)
                .max(rows),
            false => rows,
        };
        let node =
            PlanNode::new(Op::Scan(Box::new(scan)), layout, scanned, cost, direction.is_some());
        let node = match self.lower_in_turn(&waiting, &node.layout)? {
            Some(condition) => self.tested(node, condition),
            None => node,
        };
        Ok(PlanNode { rows, ..node })
    }
}

/// Whether a filter is `LIKE` a parameter, whose value may have a prefix that an index can find.
fn has_variable_pattern(filter: &Expr) -> bool {
    matches!(filter.kind, Kind::Call(operator) if operator.name == "~~") && filter.has_params()
}

/// Returns how many entries a range is taken to hold, for each value of its list if it has one.
fn entries_in_range(index: &BoundIndex, range: &KeyRange) -> f64 {
    if range.exact {
        return 1.0;
    }
    let equalities = range.equal.len();
    let bounds = i32::from(range.low.is_some())
        + i32::from(range.high.is_some())
        + i32::from(!index.predicate.is_empty());
    let share = FIRST_EQUALITY_SHARE.powi(equalities.min(1) as i32)
        * FURTHER_EQUALITY_SHARE.powi(equalities.saturating_sub(1) as i32)
        * BOUND_SHARE.powi(bounds);
    (TABLE_ROWS * share).max(LEAST_GUESSED_ROWS)
}

/// Whether a secondary index holds all of the table's `own` columns that are `wanted`. Each of its
/// entries has the row's primary key too.
fn covers(table: &Table, index: &BoundIndex, own: &ColumnSet, wanted: &ColumnSet) -> bool {
    let primary = table.indexes.first().filter(|first| first.primary);
    let keys = index.keys.iter().chain(primary.iter().flat_map(|primary| &primary.keys));
    let held = keys.filter_map(|(key, _)| key.as_column()).chain([table.key]).collect();
    !wanted.without(&held).intersects(own)
}

/// Returns the direction in which an index gives an order, if one does.
pub(super) fn direction_for(
    table: &Table,
    index: &BoundIndex,
    matcher: &Matcher<'_>,
    order: &[SortKey],
) -> Option<Direction> {
    let never_null = |key: &Expr| {
        let column = table.columns.iter().position(|id| Some(*id) == key.as_column());
        column.is_some_and(|at| table.relation.columns[at].not_null) || matcher.rejects_null(key)
    };
    // Entries with equal keys lie in the order of the primary key.
    let primary = table.indexes.first().filter(|first| first.primary);
    let tail = primary.iter().flat_map(|primary| &primary.keys);
    let mut keys =
        index.keys.iter().chain(tail.filter(|key| !index.keys.iter().any(|k| k.0 == key.0)));
    // Each wanted key must be the index's next one, and all must need the same direction. A key
    // that has one value in every row, on either side, bears on no order and is skipped.
    let mut backward = None;
    let mut passed = Vec::new();
    for (id, wanted) in order {
        let column = Expr::column(*id, Type::Unknown);
        if passed.contains(id) || matcher.is_fixed(&column) {
            continue;
        }
        // Once the whole primary key is passed there are no ties left to break.
        let Some((key, given)) = keys.find(|(key, _)| !matcher.is_fixed(key)) else {
            primary?;
            break;
        };
        let reversed = wanted.descending != given.descending;
        let nulls_fit = (wanted.nulls_first != given.nulls_first) == reversed || never_null(key);
        let is_same_key = *key == column && wanted.is_in_locale == given.is_in_locale;
        if !is_same_key || !nulls_fit || *backward.get_or_insert(reversed) != reversed {
            return None;
        }
        passed.push(*id);
    }
    Some(if backward == Some(true) { Direction::Backward } else { Direction::Forward })
}
