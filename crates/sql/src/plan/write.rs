//! Planning `INSERT`, `UPDATE`, `DELETE` and `MERGE`.

use ledgerline_engine::TreeId;
use ledgerline_value::key::Order;
use ledgerline_value::{Result, Volatility};

use super::{Increments, KeyRange, KeyTerm, Need, Node, Op, Planner, late, passed_on};
use crate::catalog::{ColumnId, FIRST_USER_OID, Relation};
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::{
    Action, Assignments, ConflictUpdate, Logical, Merge, MergeClause, MergeStep, Table, Write,
};
use crate::table::Target;

/// Except in [`Insert::rows`], expressions are over the table's row, followed by the other tables'
/// columns or by the proposed row.
pub struct WritePlan {
    pub target: Target,
    pub action: WriteAction,
    pub returning: Option<Vec<Expr>>,
    /// Whether `returning` reads `xmax`, which then follows the table's columns.
    pub returns_xmax: bool,
}

impl WritePlan {
    /// Whether it writes at most one row.
    pub fn is_single(&self) -> bool {
        let has_several = matches!(&self.action, WriteAction::Insert(it) if it.rows.len() > 1);
        !self.reads_in_bulk() && !has_several
    }

    /// Whether it scans, rather than only reading single keys.
    pub fn reads_in_bulk(&self) -> bool {
        match &self.action {
            WriteAction::Insert(insert) => insert.source.is_some(),
            WriteAction::Change(change) => matches!(change.victims, Victims::Found(_)),
            WriteAction::Merge(_) => true,
        }
    }

    /// The targets of the other kinds of write that it may make.
    #[inline]
    pub fn other_targets(&self) -> &[Target] {
        match &self.action {
            WriteAction::Insert(insert) => {
                insert.update.as_ref().map_or(&[], |update| std::slice::from_ref(&update.target))
            }
            WriteAction::Change(_) => &[],
            WriteAction::Merge(merge) => &merge.targets,
        }
    }
}

pub enum WriteAction {
    Insert(Box<Insert>),
    Change(Box<Change>),
    Merge(Box<Merge<Found>>),
}

pub struct Insert {
    /// `None` for `VALUES`.
    pub source: Option<Node>,
    /// Each has all of the table's columns. With a source there is one, over the source's row.
    pub rows: Vec<Vec<Expr>>,
    /// All of the columns, in the order in which their values are computed.
    pub order: Vec<ColumnId>,
    pub arbiters: Vec<TreeId>,
    pub update: Option<ConflictUpdate>,
    /// Whether nothing in the statement can read the table.
    pub is_plain_load: bool,
}

pub struct Change {
    pub victims: Victims,
    pub recheck: Option<Expr>,
    /// `None` deletes.
    pub assignments: Option<Assignments>,
    /// The same assignments, if they only add to commutative columns.
    pub increments: Option<Increments>,
    /// Whether nothing else in the statement reads the snapshot. A row that is named by its key may
    /// then be newer than that, as if the statement had begun later.
    pub is_alone: bool,
}

pub enum Victims {
    /// The whole primary key. [`Change::recheck`] is then the rest of the condition.
    One(KeyRange),
    Found(Found),
}

/// Each row of `source` is a row's key, its `tested` columns, and the other tables' columns.
pub struct Found {
    pub source: Node,
    /// The table's columns that the conditions read.
    pub tested: Vec<ColumnId>,
    /// Whether a function may write for a row before that is locked.
    pub follows_calls: bool,
}

/// What else a statement has beside a write.
#[derive(Clone, Copy)]
pub struct Company {
    pub other_writes: bool,
    pub routines: bool,
    /// Of any table.
    pub other_reads: bool,
    /// Of the same table.
    pub other_mentions: bool,
}

impl Planner<'_> {
    /// Whether a check, an index, a generated column, a trigger or its condition calls a function that
    /// would read with the statement's snapshot. A volatile one takes its own.
    fn rules_may_read(&self, relation: &Relation) -> bool {
        let Some(table) = relation.table() else { return false };
        let generated = relation.columns.iter().filter(|column| column.generated);
        let rules = (table.checks.iter().map(|check| &check.expression))
            .chain(relation.indexes().flat_map(|index| index.expressions()))
            .chain(generated.flat_map(|column| &column.default))
            .chain(table.triggers.iter().flat_map(|trigger| &trigger.when));
        let triggers = table.triggers.iter().filter(|trigger| trigger.on_insert);
        let mut functions = (rules.flat_map(|rule| &rule.uses))
            .chain(triggers.map(|trigger| &trigger.function))
            .filter_map(|&oid| self.cx.catalog.function(oid));
        functions.any(|it| it.oid >= FIRST_USER_OID && it.volatility != Volatility::Volatile)
    }

    pub fn plan_write(&mut self, write: Write, company: Company) -> Result<WritePlan> {
        let Write { table, target, action, mut returning, xmax } = write;
        let mut layout = table.columns.clone();
        let action = match action {
            Action::Insert { source, rows, order, on_conflict } => {
                let source = match source.is_unit() {
                    true => None,
                    false => Some(self.plan(&source, Need::columns(ColumnSet::read_by(&rows[0])))?),
                };
                let input = source.as_ref().map_or(&[][..], |source| &source.layout);
                let rows =
                    rows.iter().map(|row| self.lower_once(row, input)).collect::<Result<_>>()?;
                let (arbiters, mut update) =
                    on_conflict.map(|on| (on.arbiters, on.update)).unwrap_or_default();
                if let Some(update) = &mut update {
                    let both = [&layout[..], &update.excluded].concat();
                    self.lower_assignments(&mut update.assignments, &both)?;
                    update.condition = self.lower_condition_once(update.condition.take(), &both)?;
                }
                let is_plain_load =
                    !(company.other_mentions || company.other_writes || company.routines)
                        && arbiters.is_empty()
                        && target.before_row.is_empty()
                        && !self.rules_may_read(&table.relation);
                WriteAction::Insert(Box::new(Insert {
                    source,
                    rows,
                    order,
                    arbiters,
                    update,
                    is_plain_load,
                }))
            }
            Action::Change { source, mut recheck, mut assignments } => {
                let victims = match self.by_key(&table, &source)? {
                    Some((key, rest)) => {
                        recheck = rest;
                        Victims::One(key)
                    }
                    None => {
                        let values = assignments.iter_mut().flatten().map(|(_, value)| value);
                        for value in values.chain(returning.iter_mut().flatten()) {
                            *value = late::within_branches(value, &source);
                        }
                        let values = assignments.iter().flatten().map(|(_, value)| value);
                        let later = ColumnSet::read_by(values.chain(returning.iter().flatten()));
                        Victims::Found(self.find_victims(
                            &table,
                            &source,
                            &recheck,
                            &later,
                            &mut layout,
                        )?)
                    }
                };
                if let Some(assignments) = &mut assignments {
                    self.lower_assignments(assignments, &layout)?;
                }
                let recheck = self.lower_condition(&recheck, &layout)?;
                let is_alone =
                    !(company.other_reads || company.routines || target.has_statement_triggers);
                let mut change =
                    Change { victims, recheck, assignments, increments: None, is_alone };
                if returning.is_none() {
                    change.increments = Increments::of(&target, &change);
                }
                WriteAction::Change(Box::new(change))
            }
            Action::Merge(merge) => {
                WriteAction::Merge(Box::new(self.plan_merge(&table, *merge, &mut layout)?))
            }
        };
        layout.extend(xmax);
        let returning = returning.map(|exprs| self.lower_once(&exprs, &layout)).transpose()?;
        Ok(WritePlan { target, action, returning, returns_xmax: xmax.is_some() })
    }

    fn plan_merge(
        &mut self,
        table: &Table,
        merge: Merge<Logical>,
        layout: &mut Vec<ColId>,
    ) -> Result<Merge<Found>> {
        let Merge { source, on, mut clauses, targets } = merge;
        // Each clause guards its own expressions, and those of the clauses after it.
        for MergeClause { condition, step, .. } in &mut clauses {
            let values: Vec<_> = match step {
                MergeStep::Insert(row) => row.iter_mut().collect(),
                MergeStep::Update(all) => all.iter_mut().map(|(_, value)| value).collect(),
                MergeStep::Delete | MergeStep::Nothing => Vec::new(),
            };
            for value in values.into_iter().chain(condition) {
                *value = late::within(value, &source);
            }
        }
        let conditions: Vec<_> =
            on.iter().chain(clauses.iter().flat_map(|it| &it.condition)).cloned().collect();
        let later = ColumnSet::read_by(clauses.iter().flat_map(MergeClause::exprs));
        let source = self.find_victims(table, &source, &conditions, &later, layout)?;
        for MergeClause { condition, step, .. } in &mut clauses {
            *condition = self.lower_condition_once(condition.take(), layout)?;
            match step {
                MergeStep::Insert(row) => *row = self.lower_once(row, layout)?,
                MergeStep::Update(assignments) => self.lower_assignments(assignments, layout)?,
                MergeStep::Delete | MergeStep::Nothing => {}
            }
        }
        Ok(Merge { source, on: self.lower_all(&on, layout)?, clauses, targets })
    }

    fn lower_assignments(&mut self, assignments: &mut Assignments, layout: &[ColId]) -> Result<()> {
        for (_, value) in assignments {
            *value = self.lower_once(std::slice::from_ref(value), layout)?.remove(0);
        }
        Ok(())
    }

    /// The key and the rest of the condition, if that fixes the whole primary key.
    fn by_key(&mut self, table: &Table, source: &Logical) -> Result<Option<(KeyRange, Vec<Expr>)>> {
        let Logical::Filter { input, terms } = source else { return Ok(None) };
        if !matches!(**input, Logical::Scan(_)) || terms.iter().any(Expr::has_calls) {
            return Ok(None);
        }
        let mut filters = terms.clone();
        if !super::gate::take(&mut filters, &[input]).is_empty() {
            return Ok(None);
        }
        let access = self.choose_access(table, &Need { filters, ..Need::default() });
        let one = access.index.is_some_and(|index| index.primary)
            && access.range.exact
            && access.range.equal.iter().all(|term| matches!(term, KeyTerm::Value(_)));
        Ok(if one { Some((self.lower_range(access.range)?, access.rest)) } else { None })
    }

    /// Adds to `layout` the other tables' columns that the condition or `later` reads.
    fn find_victims(
        &mut self,
        table: &Table,
        source: &Logical,
        condition: &[Expr],
        later: &ColumnSet,
        layout: &mut Vec<ColId>,
    ) -> Result<Found> {
        let read = ColumnSet::read_by(condition);
        let tested: Vec<_> = (0..layout.len()).filter(|&at| read.contains(layout[at])).collect();
        let others = read.union(later).without(&layout.iter().copied().collect());
        let columns: Vec<_> = [table.key]
            .into_iter()
            .chain(tested.iter().map(|&at| layout[at]))
            .chain(others.iter())
            .collect();
        layout.extend(others.iter());
        let follows_calls = source.has_calls() || condition.iter().any(Expr::has_calls);
        self.written = Some(table.key);
        let node = self.plan(source, Need::columns(columns.iter().copied().collect()))?;
        self.written = None;
        let mut source = self.project(node, columns.into_iter().map(passed_on).collect())?;
        if std::mem::take(&mut self.repeats_batch) {
            // A sort finds all the rows before any is written, so each run picks the same batch.
            let keys = source.slot_orders(&[(table.key, Order::ASC)]);
            source = source.wrap(|input| Op::Sort { input, keys, bound: None });
        }
        Ok(Found { source, tested, follows_calls })
    }
}
