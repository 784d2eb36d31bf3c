//! `INSERT`, `UPDATE` and `DELETE`: finding their rows, and computing the new ones.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_catalog::row_format::Rows;
use ledgerline_engine::{GroupRow, Purpose, RowLock};
use ledgerline_planner::expr::{Expr, Scope};
use ledgerline_planner::logical::{Assignments, ConflictUpdate};
use ledgerline_planner::plan::{
    Change, Insert, KeyRange, KeyTerm, Victims, WriteAction, WritePlan,
};
use ledgerline_planner::write_rules::{Target, TriggerRule};
use ledgerline_value::Value;
use smallvec::SmallVec;

use super::queries::encode_key;
use super::{FAILS, Found, Halt, Machine, Mode, Outcome, Site};
use crate::exec::Run;
use crate::exec::modify::{computed_columns, encode_hidden_key, prepare_row_at_once, route};
use crate::group::Reason;
use crate::group::clock::may_be_as_late;
use crate::group::compile::{Compiled, Sql};
use crate::session::TreeEvent;

/// One run of a statement that writes.
pub(super) struct Writing<'c, 'p> {
    sql: &'c Sql,
    plan: &'c WritePlan,
    pub site: Site<'c, 'p>,
    count: u64,
    /// The rows that an upsert has written, which it may not meet again.
    upserted: SmallVec<[GroupRow; 2]>,
    /// The `AFTER` triggers that are due at its end.
    pub after: Vec<(&'c Arc<TriggerRule>, OldAndNew)>,
}

type OldAndNew = [Option<Vec<Value>>; 2];

/// What an `UPDATE`, a `DELETE` or an upsert does to a row that it has found.
#[derive(Clone, Copy)]
struct Edit<'c> {
    target: &'c Target,
    condition: Option<&'c Expr>,
    /// `None` for a delete.
    assignments: Option<&'c Assignments>,
}

/// An update that can be made again if another transaction changes its row.
pub(super) struct Amendment<'c> {
    compiled: &'c Compiled,
    /// When its transaction and its statement began.
    times: (i64, i64),
    edit: Edit<'c>,
    slots: &'c [usize],
    /// Its place in [`super::Effects::kept`], which has the values of `slots` and then an upsert's proposed row.
    kept: Range<usize>,
}

impl<'c> Machine<'c> {
    pub(super) fn write(
        &mut self,
        (sql, plan): (&'c Sql, &'c WritePlan),
        site: Site<'c, '_>,
        out: &mut Rows,
    ) -> Outcome<u64> {
        let (upserted, after) = Default::default();
        let mut writing = Writing { sql, plan, site, count: 0, upserted, after };
        match &plan.action {
            WriteAction::Insert(insert) => {
                let mut new = self.take_values(plan.target.layout.width);
                if let Some(source) = &insert.source {
                    let mut inputs = self.take_rows();
                    self.query(source, site, &mut inputs)?;
                    for input in inputs.iter() {
                        self.insert(&mut writing, (insert, &insert.rows[0], input), &mut new, out)?;
                    }
                    self.put_rows(inputs);
                } else {
                    for exprs in &insert.rows {
                        self.insert(&mut writing, (insert, exprs, &[]), &mut new, out)?;
                    }
                }
                self.put_values(new);
            }
            WriteAction::Change(change) => self.change(&mut writing, change, out)?,
            WriteAction::Merge(_) => unreachable!("it is not compiled"),
        }
        for (rule, [old, new]) in &writing.after {
            self.fire(rule, site, [old.as_deref(), new.as_deref()])?;
        }
        Ok(writing.count)
    }

    fn insert(
        &mut self,
        writing: &mut Writing<'c, '_>,
        (insert, exprs, input): (&'c Insert, &'c [Expr], &[Value]),
        new: &mut [Value],
        out: &mut Rows,
    ) -> Outcome<()> {
        self.require_free_space()?;
        let (named, site) = (&writing.plan.target, writing.site);
        let is_rehearsal = self.mode == Mode::Rehearsal;
        let needs_only_key = is_rehearsal
            && named.writes_one_tree()
            && named.generated.is_empty()
            && writing.plan.returning.is_none();
        for &id in if needs_only_key { &named.layout.key } else { &insert.order } {
            self.eval_into(&exprs[id], site, input, &mut new[id])?;
        }
        let target = route(named, &self.run(site.params), new)?;
        if !is_rehearsal && !self.fire_before(target, site, None, Some(new))? {
            return Ok(());
        }
        if !is_rehearsal || !target.generated.is_empty() {
            let prepared = prepare_row_at_once(target, &self.run(site.params), new);
            // A guess may have left a null in it, and its keys are wanted all the same.
            if !self.has_guessed {
                prepared?;
            }
        }
        let mut key = std::mem::take(&mut self.spare.key);
        match target.layout.key.is_empty() {
            true => encode_hidden_key(self.draw(None)?.into(), &mut key),
            false => target.layout.encode_key(new, &mut key),
        }
        let found = self.find(target.layout.tree, &key, Purpose::Insert)?;
        let obstacle = self.row_in_the_way(target, insert, (found, &key), new)?;
        if obstacle.is_none() {
            // An upsert may well meet its row, and then wants none of the other keys.
            let row = if let Found::Absent(row) = found { Some(row) } else { None };
            if row.is_some() || insert.update.is_none() {
                self.store_new(writing, target, (row, &key), new)?;
            }
            writing.upserted.extend(row.filter(|_| insert.update.is_some()));
        }
        self.spare.key = key;
        match (obstacle, &insert.update) {
            (None, _) => self.wrote(writing, new, out),
            // The ordinary path waits for whoever is changing that row, so the call leaves if anyone is.
            (Some(key), None) => {
                let row = self.group.row(target.layout.tree, &key, Purpose::Read);
                Ok(self.group.await_writers(row)?)
            }
            (Some(key), Some(update)) => self.upsert(writing, (target, update), (&key, new), out),
        }
    }

    /// Updates the row at `key`, which is in the way of the `proposed` one.
    fn upsert(
        &mut self,
        writing: &mut Writing<'c, '_>,
        (inserted, update): (&Target, &'c ConflictUpdate),
        (key, proposed): (&[u8], &[Value]),
        out: &mut Rows,
    ) -> Outcome<()> {
        let target = update.target.beside(inserted);
        let Some(row) = self.find_again(target, key)? else { return Ok(()) };
        if writing.upserted.contains(&row) {
            return Err(FAILS);
        }
        writing.upserted.push(row);
        self.lock_row(row, if target.assigns_key { RowLock::Update } else { target.lock })?;
        let (condition, assignments) = (update.condition.as_ref(), Some(&update.assignments));
        self.edit(writing, Edit { target, condition, assignments }, (row, key), proposed, out)
    }

    fn change(
        &mut self,
        writing: &mut Writing<'c, '_>,
        change: &'c Change,
        out: &mut Rows,
    ) -> Outcome<()> {
        let (named, site) = (&writing.plan.target, writing.site);
        let assignments = change.assignments.as_ref();
        let found = match &change.victims {
            Victims::Found(found) => found,
            Victims::One(range) => {
                let Some(target) = self.leaf_with_key(named, range, site)? else { return Ok(()) };
                let (tree, mut key) = (target.layout.tree, std::mem::take(&mut self.spare.key));
                if encode_key(range, &self.scope(site.params, &[]), &mut key)? {
                    self.count(tree, TreeEvent::IndexScan);
                    self.rehearsed_lock = Some(target.lock);
                    let found = self.find(tree, &key, Purpose::Read);
                    self.rehearsed_lock = None;
                    if let Found::Present(row) = found? {
                        self.count(tree, TreeEvent::IndexRow);
                        let edit = Edit { target, condition: change.recheck.as_ref(), assignments };
                        self.edit(writing, edit, (row, &key), &[], out)?;
                    }
                }
                self.spare.key = key;
                return Ok(());
            }
        };
        let mut rows = self.take_rows();
        self.query(&found.source, site, &mut rows)?;
        let mut met = SmallVec::<[GroupRow; 4]>::new();
        for victim in rows.iter() {
            let Value::Bytea(key) = &victim[0] else { return Err(FAILS) };
            let (target, key) = named.of_row(key);
            // A join may find a row twice, and only the first finding counts.
            if let Some(row) = self.find_again(target, key)?
                && !met.contains(&row)
            {
                met.push(row);
                let edit = Edit { target, condition: None, assignments };
                self.edit(writing, edit, (row, key), &victim[1 + found.tested.len()..], out)?;
            }
        }
        self.put_rows(rows);
        Ok(())
    }

    /// Finds a row that an index or a query has given. `None` if it is cold.
    fn find_again(&mut self, target: &Target, key: &[u8]) -> Outcome<Option<GroupRow>> {
        match self.find(target.layout.tree, key, Purpose::Read)? {
            Found::Present(row) => Ok(Some(row)),
            Found::Absent(_) => Err(FAILS),
            Found::Unknown => Ok(None),
        }
    }

    /// Returns the rules of the table, or of its leaf that would hold the row with this primary key.
    #[inline]
    fn leaf_with_key(
        &mut self,
        named: &'c Target,
        key: &'c KeyRange,
        site: Site<'c, '_>,
    ) -> Outcome<Option<&'c Target>> {
        let Some(routes) = &named.routes else { return Ok(Some(named)) };
        let mut row = self.take_values(named.layout.width);
        for (&id, term) in named.layout.key.iter().zip(&key.equal) {
            if let KeyTerm::Value(value) = term {
                row[id] = self.eval(value, site, &[])?;
            }
        }
        let leaf = routes.partitions.route(&self.scope(site.params, &row))?.ok();
        self.put_values(row);
        Ok(leaf.map(|leaf| &routes.leaves[leaf]))
    }

    /// Updates or deletes a row that exists, if it passes the condition. `others` follow its columns.
    fn edit(
        &mut self,
        writing: &mut Writing<'c, '_>,
        edit: Edit<'c>,
        (row, key): (GroupRow, &[u8]),
        others: &[Value],
        out: &mut Rows,
    ) -> Outcome<()> {
        let (target, site, width) = (edit.target, writing.site, edit.target.layout.width);
        let slots = writing.sql.amendment_params.as_deref();
        let mut old = self.take_values(width);
        let stored =
            if slots.is_some() { self.group.get_to_amend(row) } else { self.group.get(row) };
        target.layout.decode(key, stored?.ok_or(FAILS)?.1, &mut old)?;
        old.extend_from_slice(others);
        if let Some(condition) = edit.condition
            && !self.passes(condition, site, &old)?
        {
            self.group.get(row)?;
            self.put_values(old);
            return Ok(());
        }
        // The row is locked even if a trigger then skips it.
        self.lock_row(row, target.lock)?;
        if let Some(assignments) = edit.assignments {
            self.require_free_space()?;
            let mut new = self.take_values(0);
            new.extend_from_slice(&old[..width]);
            for (id, expr) in assignments {
                self.eval_into(expr, site, &old, &mut new[*id])?;
            }
            if self.fire_before(target, site, Some(&old[..width]), Some(&mut new))? {
                prepare_row_at_once(target, &self.run(site.params), &mut new)?;
                match slots {
                    Some(slots) => self.amend((edit, slots), (row, &new), site.params, others)?,
                    None => {
                        let computed = computed_columns(target, assignments);
                        self.store_changed(
                            writing,
                            target,
                            (row, key),
                            [&old[..width], &new],
                            computed,
                        )?
                    }
                }
                self.count(target.layout.tree, TreeEvent::Update);
                new.extend_from_slice(others);
                self.wrote(writing, &new, out)?;
            }
            self.put_values(new);
        } else if self.fire_before(target, site, Some(&old[..width]), None)? {
            self.remove(writing, target, (row, key), &old[..width])?;
            self.wrote(writing, &old, out)?;
        }
        self.put_values(old);
        Ok(())
    }

    #[inline]
    fn amend(
        &mut self,
        (edit, slots): (Edit<'c>, &'c [usize]),
        (row, new): (GroupRow, &[Value]),
        params: &[Value],
        proposed: &[Value],
    ) -> Outcome<()> {
        let (target, effects) = (edit.target, &mut self.effects);
        let (note, start) = (effects.amendments.len() as u64, effects.kept.len());
        effects.kept.extend(slots.iter().map(|&slot| params[slot].clone()));
        effects.kept.extend_from_slice(proposed);
        let times = (self.cx.env.transaction_time, self.cx.env.statement_time);
        let compiled = self.compiled.ok_or(FAILS)?;
        let kept = start..effects.kept.len();
        effects.amendments.push(Amendment { compiled, times, edit, slots, kept });

        target.layout.encode_value(new, &mut self.spare.value)?;
        let value =
            (&self.spare.value[..], computed_columns(target, edit.assignments.ok_or(FAILS)?));
        let capture = target.capture.as_ref().map(|capture| (&capture.description, false));
        let amended = self.group.amend(row, note, value, capture);
        self.tolerate_cold(amended)
    }

    /// Makes the amendments of the rows that others have changed again. False if one does not go as it did.
    pub fn repair(&mut self) -> bool {
        let (mut params, mut old, mut new) = (Vec::new(), Vec::new(), Vec::new());
        let Machine { cx, group, state, effects, compiled: current, spare, .. } = self;
        group.repair(|note, (key, value), out| {
            let Amendment { compiled, times, edit, slots, kept } =
                &effects.amendments[note as usize];
            if current.replace(compiled).is_none_or(|last| last.scope != compiled.scope) {
                cx.env.take_settings_of(&compiled.env);
            }
            (cx.env.transaction_time, cx.env.statement_time) = *times;
            let (values, proposed) = effects.kept[kept.clone()].split_at(slots.len());
            for (&slot, value) in slots.iter().zip(values) {
                params.resize(params.len().max(slot + 1), Value::Null);
                params[slot] = value.clone();
            }
            let mut redo = || {
                let layout = &edit.target.layout;
                old.clear();
                old.resize(layout.width, Value::Null);
                layout.decode(key, value, &mut old)?;
                // The calls that follow this one keep their times, and must not be seen to precede it.
                let is_late = |time| old.iter().any(|value| may_be_as_late(value, time));
                if effects.first_later_time.is_some_and(is_late) {
                    return Err(Halt::Cold);
                }
                new.clone_from(&old);
                old.extend_from_slice(proposed);
                let scope = Scope { row: &old, params: &params, ..Scope::empty(&cx.env) };
                if edit.condition.map(|condition| condition.holds(&scope)).transpose()?
                    == Some(false)
                {
                    return Err(Halt::Cold);
                }
                for (id, expr) in edit.assignments.into_iter().flatten() {
                    new[*id] = expr.eval(&scope)?;
                }
                prepare_row_at_once(edit.target, &Run::new(cx, &params, state), &mut new)?;
                Ok(layout.encode_value(&new, out)?)
            };
            redo().is_ok() & !spare.names.take_was_asked()
        })
    }

    /// The ordinary path refuses every insert and update while storage is nearly full, even one that would store nothing.
    #[inline]
    fn require_free_space(&self) -> Outcome<()> {
        if self.has_free_space { Ok(()) } else { Err(Halt::Leave(Reason::Space)) }
    }

    /// Counts a written row, and computes its `RETURNING` list.
    #[inline]
    fn wrote(
        &mut self,
        writing: &mut Writing<'c, '_>,
        row: &[Value],
        out: &mut Rows,
    ) -> Outcome<()> {
        writing.count += 1;
        match &writing.plan.returning {
            Some(exprs) => self.project(exprs, writing.site, row, out),
            None => Ok(()),
        }
    }
}
