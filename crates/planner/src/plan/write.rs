//! Planning `INSERT`, `UPDATE`, `DELETE` and `MERGE`.

use ledgerline_catalog::{ColumnId, TreeId};
use ledgerline_value::Result;
use ledgerline_value::key::Order;

use super::{Increments, KeyRange, KeyTerm, Need, Op, PlanNode, Planner, late, passed_on};
use crate::WriteEffects;
use crate::expr::{ColId, ColumnSet, Expr};
use crate::logical::{
    Action, Assignments, ConflictUpdate, Logical, Merge, MergeClause, MergeStep, Table, ViewCheck,
    Write,
};
use crate::write_rules::Target;

/// The plan of an `INSERT`, `UPDATE`, `DELETE` or `MERGE`. Except in [`Insert::rows`], its
/// expressions are over the table's row, followed by the other tables' columns or by the proposed
/// row.
pub struct WritePlan {
    pub target: Target,
    pub action: WriteAction,
    pub returning: Option<Vec<Expr>>,
    /// Whether `returning` reads `xmax`, which then follows the table's columns.
    pub returns_xmax: bool,
    pub view_checks: Vec<ViewCheck>,
    /// Those of the rules of all its targets. The statement's own expressions do not count.
    pub effects: WriteEffects,
}

impl WritePlan {
    pub fn has_statement_triggers(&self) -> bool {
        let has = |target: &Target| target.has_statement_triggers;
        has(&self.target) || self.other_targets().iter().any(has)
    }

    /// Whether anything is computed from a row once that has been written.
    #[inline]
    pub fn reads_written_rows(&self) -> bool {
        self.returning.is_some() || !self.view_checks.is_empty()
    }

    /// Whether it writes at most one row.
    pub fn is_single(&self) -> bool {
        let has_several = matches!(&self.action, WriteAction::Insert(it) if it.rows.len() > 1);
        !self.reads_in_bulk() && !has_several
    }

    /// Whether it scans, rather than only reading single keys.
    pub fn reads_in_bulk(&self) -> bool {
        self.source().is_some()
    }

    /// The query that gives the rows to write, if there is one.
    pub fn source(&self) -> Option<&PlanNode> {
        match &self.action {
            WriteAction::Insert(insert) => insert.source.as_ref(),
            WriteAction::Change(change) => match &change.victims {
                Victims::Found(found) => Some(&found.source),
                _ => None,
            },
            WriteAction::Merge(merge) => Some(&merge.source.source),
        }
    }

    /// Returns the targets of the other kinds of write that it may make.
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
    /// The query that gives the rows, or `None` for `VALUES`.
    pub source: Option<PlanNode>,
    /// The rows to insert, each with an expression for every column of the table. With a `source`
    /// there is just one, which is evaluated over each of its rows.
    pub rows: Vec<Vec<Expr>>,
    /// All of the columns, in the order in which their values are computed.
    pub order: Vec<ColumnId>,
    /// The unique indexes whose conflicts `ON CONFLICT` handles.
    pub arbiters: Vec<TreeId>,
    /// The same for each of [`Target::leaves`].
    pub leaf_arbiters: Vec<Vec<TreeId>>,
    pub update: Option<ConflictUpdate>,
    /// Whether nothing in the statement can read the table.
    pub is_plain_load: bool,
}

impl Insert {
    #[inline]
    pub fn arbiters_in(&self, target: &Target) -> &[TreeId] {
        target.leaf.map_or(&self.arbiters, |leaf| &self.leaf_arbiters[leaf])
    }
}

/// An `UPDATE` or a `DELETE`.
pub struct Change {
    pub victims: Victims,
    /// The condition to test again if a row has changed by the time that it is locked.
    pub recheck: Option<Expr>,
    /// What an `UPDATE` sets, or `None` for a `DELETE`.
    pub assignments: Option<Assignments>,
    /// The assignments as increments, if they only add to commutative columns.
    pub increments: Option<Increments>,
    /// The same for each of [`Target::leaves`], or for none.
    pub leaf_increments: Vec<Option<Increments>>,
    /// Whether nothing else in the statement reads the snapshot. A row that is named by its key may
    /// then be newer than that, as if the statement had begun later.
    pub is_alone: bool,
}

impl Change {
    #[inline]
    pub fn increments_in(&self, target: &Target) -> Option<&Increments> {
        match target.leaf {
            Some(leaf) => self.leaf_increments.get(leaf)?.as_ref(),
            None => self.increments.as_ref(),
        }
    }
}

/// How the rows to update or delete are found.
pub enum Victims {
    /// The condition gives the whole primary key. [`Change::recheck`] is then the rest of the
    /// condition.
    One(KeyRange),
    Found(Found),
}

/// The rows to change, as a query finds them. Each row of `source` is a row's key, its `tested`
/// columns, and the other tables' columns. Unless [`Target::stores_rows`], it has no key.
pub struct Found {
    pub source: PlanNode,
    /// The table's columns that the conditions read.
    pub tested: Vec<ColumnId>,
    /// Whether a function may write for a row before that is locked.
    pub follows_calls: bool,
}

/// What else is in a write's statement, and so might touch the same rows.
#[derive(Clone, Copy)]
pub struct Company {
    pub other_writes: bool,
    pub routines: bool,
    /// Of any table.
    pub other_reads: bool,
    /// Whether the statement mentions the written table anywhere else, or one above or below it.
    pub other_mentions: bool,
}

impl Write {
    /// Whether it inserts a list of values, or changes a row that it names by its primary key.
    pub(crate) fn is_by_key(&self) -> bool {
        match &self.action {
            Action::Insert { source, .. } => source.is_unit(),
            Action::Change { source: Logical::Filter { input, terms }, .. }
                if matches!(**input, Logical::Scan(_)) =>
            {
                let primary = self.table.indexes.first().filter(|index| index.primary);
                primary.is_some_and(|index| {
                    let key: Vec<_> = index.keys.iter().filter_map(|it| it.0.as_column()).collect();
                    super::equalities::fixed_by(&key, terms).is_some()
                })
            }
            _ => false,
        }
    }
}

impl Planner<'_> {
    pub(crate) fn plan_write(&mut self, write: Write, company: Company) -> Result<WritePlan> {
        let Write { table, mut target, action, mut returning, xmax, mut view_checks } = write;
        self.lower_policy_checks(&table, &mut target)?;
        let others = match &action {
            Action::Insert { on_conflict, .. } => {
                let update = on_conflict.as_ref().and_then(|it| it.update.as_ref());
                update.map_or(&[][..], |update| std::slice::from_ref(&update.target))
            }
            Action::Change { .. } => &[],
            Action::Merge(merge) => &merge.targets,
        };
        let effects: WriteEffects =
            others.iter().chain([&target]).map(|it| it.effects(self.env.catalog)).collect();
        // The row that expressions will be evaluated over. Other tables may add their columns to it.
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
                let (arbiters, takes_any, mut update) = on_conflict
                    .map(|on| (on.arbiters, on.takes_any, on.update))
                    .unwrap_or_default();
                let leaf_arbiters = self.leaf_arbiters(&target, &arbiters, takes_any)?;
                if let Some(update) = &mut update {
                    self.lower_policy_checks(&table, &mut update.target)?;
                    let both = [&layout[..], &update.excluded].concat();
                    self.lower_assignments(&mut update.assignments, &both)?;
                    update.condition = self.lower_condition_once(update.condition.take(), &both)?;
                }
                let is_plain_load =
                    !(company.other_mentions || company.other_writes || company.routines)
                        && arbiters.is_empty()
                        && target.routes.is_none()
                        && target.before_row.is_empty()
                        && !effects.reads_snapshot;
                WriteAction::Insert(Box::new(Insert {
                    source,
                    rows,
                    order,
                    arbiters,
                    leaf_arbiters,
                    update,
                    is_plain_load,
                }))
            }
            Action::Change { source, mut recheck, mut assignments } => {
                let policies = if target.stores_rows { source.policies_of_victims() } else { &[] };
                // A whole primary key leads straight to the row. Otherwise a query finds the rows, and
                // must also give whatever the assignments and `RETURNING` read.
                let key = if target.stores_rows { self.by_key(&table, &source)? } else { None };
                let victims = match key {
                    Some((key, rest)) => {
                        recheck = rest;
                        Victims::One(key)
                    }
                    None => {
                        let values = assignments.iter_mut().flatten().map(|(_, value)| value);
                        // A view's computed columns are returned as its triggers leave them.
                        let returned =
                            returning.iter_mut().flatten().filter(|_| target.stores_rows);
                        for value in values.chain(returned) {
                            *value = late::within_branches(value, &source);
                        }
                        let values = assignments.iter().flatten().map(|(_, value)| value);
                        let later = ColumnSet::read_by(values.chain(returning.iter().flatten()));
                        Victims::Found(if target.stores_rows {
                            self.find_victims(
                                &table,
                                &source,
                                &[policies, &recheck].concat(),
                                &later,
                                &mut layout,
                            )?
                        } else {
                            recheck.clear();
                            self.find_whole_rows(&source, &later, &mut layout)?
                        })
                    }
                };
                if let Some(assignments) = &mut assignments {
                    self.lower_assignments(assignments, &layout)?;
                }
                let recheck = self.lower_guarded(policies, &recheck, &layout)?;
                let is_alone = !(company.other_reads
                    || company.routines
                    || effects.reads_snapshot
                    || target.has_statement_triggers);
                let mut change = Change {
                    victims,
                    recheck,
                    assignments,
                    increments: None,
                    leaf_increments: Vec::new(),
                    is_alone,
                };
                // An increment does not learn its row's new value, so it cannot serve `RETURNING` or a check.
                if returning.is_none() && view_checks.is_empty() && target.stores_rows {
                    change.increments = Increments::of(&target, &change);
                    let leaves = target.leaves().iter();
                    change.leaf_increments =
                        leaves.map(|leaf| Increments::of(leaf, &change)).collect();
                }
                WriteAction::Change(Box::new(change))
            }
            Action::Merge(merge) => {
                WriteAction::Merge(Box::new(self.plan_merge(&table, *merge, &mut layout)?))
            }
        };
        for check in &mut view_checks {
            check.condition = self.lower(&check.condition, &table.columns)?;
        }
        layout.extend(xmax);
        let returning = returning.map(|exprs| self.lower_once(&exprs, &layout)).transpose()?;
        Ok(WritePlan {
            target,
            action,
            returning,
            returns_xmax: xmax.is_some(),
            view_checks,
            effects,
        })
    }

    fn plan_merge(
        &mut self,
        table: &Table,
        merge: Merge<Logical>,
        layout: &mut Vec<ColId>,
    ) -> Result<Merge<Found>> {
        let Merge { source, on, mut clauses, mut targets } = merge;
        for target in &mut targets {
            self.lower_policy_checks(table, target)?;
        }
        // These are tested in turn on a row that has changed, which may be hidden by now.
        let policies = match &source {
            Logical::Join { right: rows, .. } | Logical::Filter { input: rows, .. } => {
                rows.policies_of_victims()
            }
            rows => rows.policies_of_victims(),
        };
        let on = [policies, &on].concat();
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

    /// Returns the key and the rest of the condition, if that fixes the whole primary key.
    fn by_key(&mut self, table: &Table, source: &Logical) -> Result<Option<(KeyRange, Vec<Expr>)>> {
        let Logical::Filter { input, terms } = source else { return Ok(None) };
        let Some((_, policies)) = input.as_table() else { return Ok(None) };
        if policies.iter().chain(terms).any(Expr::has_calls) {
            return Ok(None);
        }
        // With `ONLY`, the key must not lead to a partition.
        if table.relation.is_partitioned() && table.partitions.is_none() {
            return Ok(None);
        }
        let own = input.made();
        let mut filters = self.conditions(terms, &own)?;
        if !super::gate::take(&mut filters, &[input]).is_empty() {
            return Ok(None);
        }
        // A policy may give a part of the key. All of them are tested apart from the rest.
        let policies = self.conditions(policies, &own)?;
        filters.extend_from_slice(&policies);
        let mut access = self.choose_access(table, &Need { filters, ..Need::default() });
        access.rest.retain(|it| !policies.contains(it));
        let one = access.index.is_some_and(|index| index.primary)
            && access.range.exact
            && access.range.equal.iter().all(|term| matches!(term, KeyTerm::Value(_)));
        Ok(if one { Some((self.lower_range(access.range)?, access.rest)) } else { None })
    }

    /// [`Planner::find_victims`] for rows that cannot be fetched by a key.
    fn find_whole_rows(
        &mut self,
        source: &Logical,
        later: &ColumnSet,
        layout: &mut Vec<ColId>,
    ) -> Result<Found> {
        let tested = (0..layout.len()).collect();
        layout.extend(later.without(&layout.iter().copied().collect()).iter());
        let node = self.plan(source, Need::columns(layout.iter().copied().collect()))?;
        let source = self.project(node, layout.iter().copied().map(passed_on).collect())?;
        Ok(Found { source, tested, follows_calls: false })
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
            source = source.wrap(|input| Op::Sort { input, keys, presorted: 0, bound: None });
        }
        Ok(Found { source, tested, follows_calls })
    }
}
