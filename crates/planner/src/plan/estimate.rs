//! Estimating how many rows pass some conditions, and how many groups they make.
//!
//! A condition on one table is tested on that table's sample. An equality with a value that is not
//! known yet goes by the number of distinct values. Anything else, and everything in a plan that is
//! made without statistics, is a fixed guess.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use ledgerline_catalog::ColumnId;
use ledgerline_value::Comparison;
use ledgerline_value::stack::with_stack;
use rustc_hash::FxHashMap;

use crate::expr::{ColId, Expr, Kind, Scope, lower_over_table};
use crate::logical::{SubqueryTest, Table};
use crate::value_probes::Probe;
use crate::{PlanEnv, TableStatistics, ValueProbes};

/// An estimate of one row stands for a certainty, on which a join relies. So a guess is never lower
/// than the first of these, and an estimate from statistics never lower than the second.
pub(super) const LEAST_GUESSED_ROWS: f64 = 2.0;
pub(super) const LEAST_ESTIMATED_ROWS: f64 = 1.01;
/// How many values a list such as `= ANY ($1)` is taken to have.
const LIST_LENGTH: f64 = 10.0;
/// How many distinct values a column is taken to have if it comes from no table.
const UNKNOWN_DISTINCT: f64 = 200.0;
/// Fewer matches in a sample than this say only that a condition is rare.
const LEAST_TELLING_MATCHES: usize = 4;
/// A value in this share of a sample is common, and not just one that fills a few sampled leaves.
const COMMON_SHARE: f64 = 0.02;

/// The later arms of a longer `OR` are taken to be like these.
const MAX_ESTIMATED_ARMS: usize = 16;

// The shares of their rows that filters are guessed to pass.
const EQUALITY_FILTER_SHARE: f64 = 0.01;
/// The guess for an `IN` or an `IS NULL`.
const LIST_FILTER_SHARE: f64 = 0.05;
/// The guess for a search within documents or arrays.
const SEARCH_SHARE: f64 = 0.002;
const OTHER_FILTER_SHARE: f64 = 0.4;
/// The guess for each end of an index's range, or for a partial index's predicate. It is low, because
/// using an index in vain costs a bounded factor, and not using one does not.
pub(super) const BOUND_SHARE: f64 = 0.04;

/// The functions that are quick enough to call for every row of a sample.
const QUICK_FUNCTIONS: [&str; 30] = [
    "~~",
    "!~~",
    "~~*",
    "!~~*",
    "->",
    "->>",
    "#>",
    "#>>",
    "@>",
    "<@",
    "?",
    "?|",
    "?&",
    "&&",
    "+",
    "-",
    "*",
    "/",
    "%",
    "lower",
    "upper",
    "length",
    "left",
    "substr",
    "substring",
    "starts_with",
    "abs",
    "date_trunc",
    "date_part",
    "extract",
];

/// What to make of a condition that no row of the sample passes.
#[derive(Clone, Copy, PartialEq)]
enum Unseen {
    /// It passes nearly as many rows as could have been missed. An index then wins only if it is
    /// surely good.
    Many,
    /// It passes few. A join recovers from too low an estimate as it runs, but not from too high a one.
    Few,
}

/// For each row of a table's sample, whether it passes a condition.
type Matches = Rc<[bool]>;

pub(super) struct Estimator<'c> {
    env: PlanEnv<'c>,
    /// Each mention of a table. The list is empty in a plan that is made without statistics.
    tables: &'c [(Arc<Table>, Arc<TableStatistics>)],
    /// The place in `tables` and the column from which a column's values come.
    origins: FxHashMap<ColId, (usize, ColumnId)>,
    tested: RefCell<Vec<(Expr, Matches)>>,
    /// The rows of the subqueries under `IN` that have been planned, by their ids.
    pub subquery_rows: FxHashMap<usize, f64>,
    /// Set once something was guessed that the parameters' values would tell.
    pub missed_values: RefCell<Option<ValueProbes>>,
}

impl<'c> Estimator<'c> {
    pub fn new(env: PlanEnv<'c>, tables: &'c [(Arc<Table>, Arc<TableStatistics>)]) -> Self {
        let origins = tables.iter().enumerate().flat_map(|(at, (table, _))| {
            table.columns.iter().enumerate().map(move |(column, id)| (*id, (at, column)))
        });
        let (tested, subquery_rows, missed_values) = Default::default();
        Estimator { env, tables, origins: origins.collect(), tested, subquery_rows, missed_values }
    }

    pub fn has_statistics(&self) -> bool {
        !self.tables.is_empty()
    }

    pub fn table_rows(&self, table: &Table) -> Option<f64> {
        let (_, statistics) = self.tables.iter().find(|(it, _)| it.key == table.key)?;
        Some(statistics.rows.max(LEAST_GUESSED_ROWS))
    }

    /// Notes that the column `copy` has the values of `original`.
    pub fn note_copy(&mut self, copy: ColId, original: ColId) {
        if let Some(&origin) = self.origins.get(&original) {
            self.origins.insert(copy, origin);
        }
    }

    /// Returns how many of so many rows pass these filters.
    pub fn after_filters(&self, rows: f64, terms: &[Expr]) -> f64 {
        let (share, least) = match self.has_statistics() {
            true => (self.share(terms), LEAST_ESTIMATED_ROWS),
            false => {
                (terms.iter().map(Expr::untried).map(guessed_share).product(), LEAST_GUESSED_ROWS)
            }
        };
        (rows * share).max(rows.min(least))
    }

    /// Returns the share of rows, or of pairs of rows, that pass all the terms.
    pub fn share<'e>(&self, terms: impl IntoIterator<Item = &'e Expr>) -> f64 {
        self.joint_share(&mut terms.into_iter(), Unseen::Few)
    }

    /// The same for the terms that bound what a scan reads.
    pub fn share_read<'e>(&self, terms: impl IntoIterator<Item = &'e Expr>) -> f64 {
        self.joint_share(&mut terms.into_iter(), Unseen::Many)
    }

    /// Returns the share of a table's own tree that lies before the first row that passes the terms.
    pub fn share_before_first(&self, table: &Table, terms: &[Expr], is_backward: bool) -> f64 {
        let tested = terms.iter().filter_map(|term| self.test(term));
        let own: Vec<_> = tested.filter(|(at, _)| self.tables[*at].0.key == table.key).collect();
        let Some(size) = own.first().map(|(_, matches)| matches.len()) else { return 0.0 };
        let rows = (0..size).map(|row| if is_backward { size - 1 - row } else { row });
        rows.take_while(|&row| !own.iter().all(|(_, it)| it[row])).count() as f64 / size as f64
    }

    /// Returns how many groups so many rows make.
    pub fn groups(&self, rows: f64, keys: &[ColId]) -> f64 {
        if !self.has_statistics() {
            return (rows / 10.0).max(LEAST_GUESSED_ROWS);
        }
        let mut by_table: BTreeMap<usize, Vec<ColumnId>> = BTreeMap::new();
        let mut groups = 1.0;
        for key in keys {
            match self.origins.get(key) {
                Some(&(table, column)) => by_table.entry(table).or_default().push(column),
                None => groups *= UNKNOWN_DISTINCT,
            }
        }
        for (table, columns) in by_table {
            groups *= self.tables[table].1.distinct(columns);
        }
        groups.min(rows).max(LEAST_ESTIMATED_ROWS)
    }

    /// Returns how many values a filter such as `IN` allows.
    pub fn list_length(&self, term: &Expr) -> f64 {
        let length = match (&term.kind, &term.args[..]) {
            _ if !self.has_statistics() => None,
            (Kind::Or, arms) => Some(arms.len() as f64),
            (Kind::Subquery(query), _) => self.subquery_rows.get(&query.id).copied(),
            (_, [_, list]) if matches!(list.kind, Kind::Array) => Some(list.args.len() as f64),
            (_, [_, list]) if !list.waits => {
                self.note_guess(list);
                let list = lower_over_table(self.env, list);
                list.as_constant().and_then(|it| it.as_array()).map(|it| it.items().len() as f64)
            }
            _ => None,
        };
        length.unwrap_or(LIST_LENGTH)
    }

    /// Call with an expression whose value had to be guessed.
    pub fn note_guess(&self, expr: &Expr) {
        if !expr.has_params() {
            return;
        }
        let mut missed = self.missed_values.borrow_mut();
        let probes = missed.get_or_insert_default();
        let is_equality = matches!(expr.kind, Kind::Compare(Comparison::Eq)) || is_membership(expr);
        let [left, right] = &expr.args[..] else { return };
        for (column, values) in [(left, right), (right, left)] {
            let origin = column.as_column().and_then(|id| self.origins.get(&id));
            let is_compared = is_equality || matches!(expr.kind, Kind::Compare(_));
            let Some(&(table, at)) = origin.filter(|_| is_compared) else { continue };
            let is_list = matches!(values.kind, Kind::Array);
            for value in if is_list { &values.args } else { std::slice::from_ref(values) } {
                let ty = value.ty.element().unwrap_or(&value.ty);
                if let Kind::Param(param) = value.kind
                    && (*ty == column.ty || ty.is_integer() && column.ty.is_integer())
                {
                    probes.add(Probe { table, column: at, param, is_equality });
                }
            }
        }
    }

    pub fn knows_only_visible_rows(&self, table: &Table) -> bool {
        self.tables.iter().any(|(it, known)| it.key == table.key && known.policy_columns.is_some())
    }

    /// Returns how many values a column has, if it comes from a table.
    pub fn distinct_values(&self, column: ColId) -> Option<f64> {
        let &(table, column) = self.origins.get(&column)?;
        Some(self.tables[table].1.column(column).distinct)
    }

    /// Returns the table whose policies read a column that this term reads, if the term reads no other table.
    /// Such a term is taken to be one of those policies.
    fn secured_table(&self, term: &Expr) -> Option<usize> {
        if self.tables.iter().all(|(_, it)| it.policy_columns.is_none()) {
            return None;
        }
        let columns = term.columns();
        let origins: Vec<_> =
            columns.iter().map(|id| self.origins.get(&id)).collect::<Option<_>>()?;
        let table = origins.first()?.0;
        let read = self.tables[table].1.policy_columns.as_ref()?;
        (origins.iter().all(|it| it.0 == table) && origins.iter().any(|it| read.contains(&it.1)))
            .then_some(table)
    }

    fn joint_share(&self, terms: &mut dyn Iterator<Item = &Expr>, unseen: Unseen) -> f64 {
        let mut tested: BTreeMap<usize, Vec<(&Expr, Matches)>> = BTreeMap::new();
        let mut joined: BTreeMap<[usize; 2], [Vec<ColumnId>; 2]> = BTreeMap::new();
        let (mut share, mut linked) = (1.0, Vec::new());
        let mut secured = Vec::new();
        for term in terms.map(Expr::untried) {
            // Every row that the statistics have passes the policies, so the hidden ones are counted apart.
            if let Some(table) = self.secured_table(term) {
                if !secured.contains(&table) {
                    secured.push(table);
                    share *= self.tables[table].1.visible_share();
                }
                if term.waits {
                    continue;
                }
            }
            if !self.picks_rare_value(term)
                && let Some((table, matches)) = self.test(term)
            {
                tested.entry(table).or_default().push((term, matches));
            } else if let Some([a, b]) = self.joined_columns(term) {
                // A column that equals two others most likely does so because those are equal already.
                if linked.contains(&a) || linked.contains(&b) {
                    continue;
                }
                linked.extend([a, b]);
                let [of_a, of_b] = joined.entry([a.0, b.0]).or_default();
                of_a.push(a.1);
                of_b.push(b.1);
            } else {
                share *= with_stack(|| self.untested_share(term, unseen));
            }
        }
        for (table, terms) in tested {
            share *= self.sampled_share(&self.tables[table].1, &terms, unseen);
        }
        // Each key of the side that has fewer is taken to be among the other side's.
        for ([a, b], [of_a, of_b]) in joined {
            share /= self.tables[a].1.distinct(of_a).max(self.tables[b].1.distinct(of_b));
        }
        share
    }

    fn sampled_share(
        &self,
        table: &TableStatistics,
        terms: &[(&Expr, Matches)],
        unseen: Unseen,
    ) -> f64 {
        let size = table.sample_size() as f64;
        let passes = |row: &usize| terms.iter().all(|(_, matches)| matches[*row]);
        let matches = (0..table.sample_size()).filter(passes).count();
        if matches >= LEAST_TELLING_MATCHES || size >= table.rows * table.visible_share() {
            return (matches as f64).max(0.5) / size;
        }
        let most = (matches as f64).max(0.5) / size;
        let rare = match unseen {
            // This is the geometric mean of one row and the most that could have been missed.
            Unseen::Few if matches == 0 => (most / table.rows).sqrt(),
            _ => most,
        };
        match terms {
            [(term, _)] => self.equality_share(term).map_or(rare, |share| share.min(most)),
            _ => {
                let each = terms.chunks(1).map(|term| self.sampled_share(table, term, unseen));
                let has_equality =
                    terms.iter().any(|(it, _)| self.equality_share(it).is_some_and(|it| it < most));
                each.product::<f64>().min(if has_equality { most } else { rare })
            }
        }
    }

    /// Whether a term gives one value to a column that has no common ones. The sample could then say
    /// no more than the number of distinct values does, and testing it would be most of a look-up's planning.
    fn picks_rare_value(&self, term: &Expr) -> bool {
        let is_rare = |&(table, column): &(usize, ColumnId)| {
            let table = &self.tables[table].1;
            table.column(column).commonest_share * (table.sample_size() as f64)
                < LEAST_TELLING_MATCHES as f64
        };
        matches!((&term.kind, &term.args[..]), (Kind::Compare(Comparison::Eq), [column, value])
            if value.as_constant().is_some()
                && column.as_column().and_then(|id| self.origins.get(&id)).is_some_and(is_rare))
    }

    /// Returns the share of rows that an `=` or an `IN` passes, if its values are average ones.
    fn equality_share(&self, term: &Expr) -> Option<f64> {
        let (origin, values) = match &term.kind {
            Kind::Compare(Comparison::Eq) => {
                (term.args.iter().find_map(|it| self.origin(it))?, 1.0)
            }
            _ if is_membership(term) => (self.origin(&term.args[0])?, self.list_length(term)),
            _ => return None,
        };
        let column = self.tables[origin.0].1.column(origin.1);
        if column.commonest_share > COMMON_SHARE || term.has_optional_operand() {
            self.note_guess(term);
        }
        Some((1.0 - column.null_share).max(COMMON_SHARE) * (values / column.distinct).min(1.0))
    }

    fn untested_share(&self, term: &Expr, unseen: Unseen) -> f64 {
        if let Some(share) = self.equality_share(term) {
            // The value may be a rare one, even in a column that has few.
            return if unseen == Unseen::Many && !term.waits {
                share.min(BOUND_SHARE)
            } else {
                share
            };
        }
        let of = |terms: &[Expr]| self.joint_share(&mut terms.iter(), unseen);
        match term.kind {
            Kind::And => of(&term.args),
            Kind::Or => {
                let arms = term.args.chunks(1).take(MAX_ESTIMATED_ARMS);
                let weight = term.args.len() as f64 / arms.len() as f64;
                1.0 - arms.map(|arm| 1.0 - of(arm)).product::<f64>().powf(weight)
            }
            Kind::Not => (1.0 - of(&term.args)).max(LIST_FILTER_SHARE),
            Kind::Compare(Comparison::Ne) => 1.0 - EQUALITY_FILTER_SHARE,
            _ => {
                self.note_guess(term);
                guessed_share(term).min(if unseen == Unseen::Many { BOUND_SHARE } else { 1.0 })
            }
        }
    }

    /// An expression of one column is taken to have as many values as that column.
    fn origin(&self, expr: &Expr) -> Option<(usize, ColumnId)> {
        let columns = expr.columns();
        let mut columns = columns.iter();
        let only = columns.next().filter(|_| !expr.waits && columns.next().is_none())?;
        self.origins.get(&only).copied()
    }

    /// Reads a term as an equality between columns of two tables, the earlier table first.
    fn joined_columns(&self, term: &Expr) -> Option<[(usize, ColumnId); 2]> {
        let Kind::Compare(Comparison::Eq) = term.kind else { return None };
        let (a, b) = (self.origin(&term.args[0])?, self.origin(&term.args[1])?);
        (a.0 != b.0).then_some([a.min(b), a.max(b)])
    }

    /// Tests a term on the sample of the one table that it reads, if it needs nothing else. A row
    /// for which it fails does not pass, since the query itself may never reach that row.
    fn test(&self, term: &Expr) -> Option<(usize, Matches)> {
        /// Bounds the time that a statement with very many conditions takes to plan.
        const MAX_TESTED_TERMS: usize = 256;
        const MAX_TESTED_NODES: usize = 200;
        let columns = term.columns();
        let (table, _) = *self.origins.get(&columns.iter().next()?)?;
        let mut tested = self.tested.borrow_mut();
        if let Some((_, matches)) = tested.iter().find(|(known, _)| known == term) {
            return Some((table, matches.clone()));
        }
        let statistics = &self.tables[table].1;
        let is_own = |id| self.origins.get(&id).is_some_and(|origin| origin.0 == table);
        if term.waits
            || statistics.sample_size() == 0
            || tested.len() == MAX_TESTED_TERMS
            || !columns.iter().all(is_own)
            || term.has_params()
            || term.is_volatile()
        {
            return None;
        }
        // The parts that read no column, such as `now() - interval '1 day'`, are computed once.
        let scope = Scope::empty(self.env.eval);
        let is_variable = |it: &Expr| matches!(it.kind, Kind::Column(_) | Kind::Operand);
        let over_row = term.rewrite(&mut |node| match node.as_column() {
            Some(id) => Ok(Some(node.stored_in(ColId(self.origins[&id].1)))),
            None if node.find(&is_variable).is_some() => Ok(None),
            None => node.eval(&scope).map(|it| Some(node.with_kind(Kind::Const(it), Vec::new()))),
        });
        let test = lower_over_table(self.env, &over_row.ok()?);
        if test.size() > MAX_TESTED_NODES || test.find(&is_slow).is_some() {
            return None;
        }
        let passes = |row| test.holds(&Scope { row, ..scope }).unwrap_or(false);
        let matches: Matches = statistics.sampled_rows().map(passes).collect();
        tested.push((term.clone(), matches.clone()));
        Some((table, matches))
    }
}

/// Whether this node may take too long to compute for every row of a sample, when the query itself may
/// read only one row.
pub(crate) fn is_slow(node: &Expr) -> bool {
    /// A pattern or a list takes time in proportion to its size, for each byte of a row's value.
    const MAX_OPERAND_BYTES: usize = 256;
    /// A longer list is still tested if it has become a binary search.
    const MAX_COMPARED_ITEMS: usize = 64;
    let mut constants = node.args.iter().filter_map(Expr::as_constant);
    match node.kind {
        Kind::Quantified { operator, .. } if operator.comparison.is_some() => {
            constants.filter_map(|it| it.as_array()).any(|it| it.items().len() > MAX_COMPARED_ITEMS)
        }
        Kind::Call(function) | Kind::Quantified { operator: function, .. } => {
            !QUICK_FUNCTIONS.contains(&function.name)
                || constants.any(|it| it.heap_bytes() > MAX_OPERAND_BYTES)
        }
        _ => false,
    }
}

/// Whether a term is `IN` or `= ANY`, of a list or of a subquery.
pub(super) fn is_membership(term: &Expr) -> bool {
    let operator = match &term.kind {
        Kind::Quantified { operator, all: false } => operator,
        Kind::Subquery(query) => match &query.test {
            SubqueryTest::Quantified { operator, all: false } => operator,
            _ => return false,
        },
        _ => return false,
    };
    operator.comparison == Some(Comparison::Eq)
}

fn guessed_share(term: &Expr) -> f64 {
    match term.kind {
        Kind::Compare(Comparison::Eq) => EQUALITY_FILTER_SHARE,
        Kind::Call(operator) | Kind::Quantified { operator, all: false }
            if matches!(operator.name, "@>" | "<@" | "&&" | "?" | "?|" | "?&" | "@@") =>
        {
            SEARCH_SHARE
        }
        Kind::Quantified { all: false, .. } | Kind::Is(None) => LIST_FILTER_SHARE,
        _ => OTHER_FILTER_SHARE,
    }
}
