//! Applying another server's changes to one table.

use std::ops::Bound::Unbounded;
use std::sync::Arc;

use ledgerline_catalog::{ColumnId, EngineResult, Relation};
use ledgerline_engine::{Direction, Purpose, RowLock, Wait};
use ledgerline_planner::expr::{Expr, identical, lower_over_table};
use ledgerline_planner::write_rules::Target;
use ledgerline_planner::{Command, bind};
use ledgerline_source::pgoutput::{self, Change, Field, Tuple};
use ledgerline_value::{Result, Value, apply_typmod, bail, error, panics, wire};

use super::row::{
    Entry, Writing, delete_row, index_entry, insert_row, prepare_row, route, update_row,
};
use crate::Context;
use crate::exec::scan::foresight::foresee_insert;
use crate::exec::{Run, RunState};

/// A table's rules, compiled for the columns that the source sends. The caller holds the table's lock.
pub struct ReplicatedTable {
    columns: Columns,
    /// For the columns that the source lacks.
    defaults: Vec<(ColumnId, Expr)>,
    domain_tests: Vec<Expr>,
    insert: Target,
    /// These are compiled at their first use, since a table that is published in turn may refuse them.
    update: Option<Target>,
    delete: Option<Target>,
    writing: Writing,
    state: RunState,
    /// The identity that the source names, the row that has it, and the row to be written.
    sought: Vec<Value>,
    old: Vec<Value>,
    new: Vec<Value>,
}

struct Columns {
    table: Arc<Relation>,
    /// Ours, in the order of the source's.
    sent: Vec<ColumnId>,
    identity: Vec<ColumnId>,
    /// How a row is found in each leaf, or in the table if it has none. `None` if it cannot be.
    searches: Vec<Option<Search>>,
}

#[derive(Clone, Copy)]
enum Search {
    PrimaryKey,
    /// A position in [`Target::indexes`].
    UniqueIndex(usize),
    Scan,
}

impl ReplicatedTable {
    pub fn new(cx: &Context, table: &Arc<Relation>, theirs: &pgoutput::Relation) -> Result<Self> {
        let (mut sent, mut identity) = (Vec::new(), Vec::new());
        for column in &theirs.columns {
            let Some(id) = table.column_id(&column.name).filter(|&id| !table.columns[id].generated)
            else {
                return Err(error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "logical replication target relation \"{}.{}\" is missing replicated column: \"{}\"",
                    theirs.schema, theirs.name, column.name
                )
                .with_hint("Add or rename the column, and the subscription will go on. Drop one only once the source's last change to it has come."));
            };
            sent.push(id);
            identity.extend(column.is_in_identity.then_some(id));
        }
        let mut defaults = Vec::new();
        for (id, _) in table.live_columns().filter(|(id, _)| !sent.contains(id)) {
            let default = bind::bind_default(cx.plan_env(), table, id)?;
            defaults.push((id, lower_over_table(cx.plan_env(), &default)));
        }
        let domain_tests =
            bind::input_domain_tests(cx.plan_env(), table, &sent, &cx.session.excused_checks)?;
        let mut columns = Columns { table: table.clone(), sent, identity, searches: Vec::new() };
        let insert = columns.compile(cx, Command::Insert)?;
        let scan = theirs.is_full.then_some(Search::Scan);
        columns.searches = stores(&insert)
            .iter()
            .map(|it| search_by_key(it, &columns.identity).or(scan))
            .collect();
        let [sought, old, new] = [(); 3].map(|()| vec![Value::Null; table.columns.len()]);
        let (update, delete, writing, state) = Default::default();
        Ok(ReplicatedTable {
            columns,
            defaults,
            domain_tests,
            insert,
            update,
            delete,
            writing,
            state,
            sought,
            old,
            new,
        })
    }

    /// Tells the engine of the keys of a change that will soon be applied.
    pub fn foresee(&mut self, cx: &mut Context, change: Change<'_>) {
        let Some(tuple) = change.old.or(change.new) else { return };
        self.sought.fill(Value::Null);
        if self.columns.parse(cx, tuple, &mut self.sought, |_| true).is_err() {
            return;
        }
        let run = &mut Run::new(cx, &[], &mut self.state);
        if change.old.is_none() {
            foresee_insert(run, &self.insert, &self.sought);
        } else if let Ok(store) = route(&self.insert, run, &self.sought)
            && let Some(Search::PrimaryKey) = self.columns.searches[store.leaf.unwrap_or(0)]
        {
            store.layout.encode_key(&self.sought, &mut self.writing.key);
            run.cx.txn.foresee(Purpose::Read, store.layout.tree, &self.writing.key);
        }
    }

    pub async fn apply(&mut self, cx: &mut Context, change: Change<'_>) -> Result<()> {
        let ReplicatedTable { columns, insert, writing, sought, old, new, .. } = self;
        let run = &mut Run::new(cx, &[], &mut self.state);
        run.cx.take_role_for(insert)?;
        // First find the row that goes, if one does.
        let mut from = None;
        if let Some(tuple) = change.old {
            sought.fill(Value::Null);
            columns.parse(run.cx, tuple, sought, |id| columns.identity.contains(&id))?;
            from = columns.find(insert, run, sought, &mut writing.key, old).await?;
            // A delete of a missing row leaves the table as the source has it, and an update cannot.
            if from.is_none() && change.new.is_some() {
                return columns.report_missing(run.cx, sought);
            }
        }
        // Then make the row that comes.
        let mut to = None;
        if let Some(tuple) = change.new {
            if from.is_some() {
                new.clone_from(old);
            } else if tuple.fields().any(|field| field == Field::Unchanged) {
                bail!(PROTOCOL_VIOLATION, "the source sent a new row without one of its values");
            } else {
                for (id, default) in &self.defaults {
                    new[*id] = run.eval(default, &[]).await?;
                }
            }
            columns.parse(run.cx, tuple, new, |_| true)?;
            for test in &self.domain_tests {
                run.eval(test, new).await?;
            }
            to = Some(route(insert, run, new)?);
        }

        if let Some(store) = from.filter(|from| to.is_some_and(|to| to.leaf == from.leaf)) {
            let target = columns.compiled(run.cx, &mut self.update, Command::Update)?.beside(store);
            run.cx.take_role_for(target)?;
            prepare_row(target, run, Some(old), new).await?;
            return update_row(target, run, writing, old, new, ledgerline_engine::Columns::ALL)
                .await;
        }
        if let Some(store) = from {
            let target = columns.compiled(run.cx, &mut self.delete, Command::Delete)?.beside(store);
            run.cx.take_role_for(target)?;
            delete_row(target, run, writing, old).await?;
        }
        if let Some(target) = to {
            run.cx.take_role_for(target)?;
            prepare_row(target, run, None, new).await?;
            insert_row(target, run, writing, new, &[], false).await?;
        }
        Ok(())
    }
}

/// The rules of the tables that hold the rows.
fn stores(target: &Target) -> &[Target] {
    if target.routes.is_some() { target.leaves() } else { std::slice::from_ref(target) }
}

fn search_by_key(store: &Target, identity: &[ColumnId]) -> Option<Search> {
    let (table, primary) = (&store.relation, &store.layout.key);
    if !primary.is_empty() && primary.iter().all(|id| identity.contains(id)) {
        return Some(Search::PrimaryKey);
    }
    let is_known = |id: &ColumnId| identity.contains(id) && table.columns[*id].not_null;
    let index = (table.indexes().filter(|index| index.valid))
        .find(|index| index.candidate_key().is_some_and(|key| key.iter().all(is_known)))?;
    store.indexes.iter().position(|rule| rule.tree == index.tree).map(Search::UniqueIndex)
}

impl Columns {
    fn compile(&self, cx: &Context, event: Command) -> Result<Target> {
        let assigned = if event == Command::Update { &self.sent[..] } else { &[] };
        let mut target = Target::with_partitions(cx.plan_env(), &self.table, event, assigned)?;
        target.drop_triggers_and_foreign_keys();
        target.excuse_checks(&cx.session.excused_checks);
        Ok(target)
    }

    fn compiled<'t>(
        &self,
        cx: &Context,
        kept: &'t mut Option<Target>,
        event: Command,
    ) -> Result<&'t Target> {
        match kept {
            Some(target) => Ok(target),
            None => Ok(kept.insert(self.compile(cx, event)?)),
        }
    }

    /// Puts the wanted fields in their places, and leaves the rest of `row` as it is.
    fn parse(
        &self,
        cx: &Context,
        tuple: Tuple<'_>,
        row: &mut [Value],
        is_wanted: impl Fn(ColumnId) -> bool,
    ) -> Result<()> {
        let (width, described) = (tuple.width, self.sent.len());
        if width != described {
            bail!(PROTOCOL_VIOLATION, "the source sent {width} columns, and described {described}");
        }
        panics::pure(|| {
            for (field, &id) in tuple.fields().zip(&self.sent).filter(|(_, id)| is_wanted(**id)) {
                let column = &self.table.columns[id];
                row[id] = match field {
                    Field::Unchanged => continue,
                    Field::Null => Value::Null,
                    Field::Text(bytes) => {
                        let text = wire::check_text(bytes)?;
                        let value = wire::parse_field(&cx.env, &column.ty, column.typmod, text)?;
                        apply_typmod(value, &column.ty, column.typmod, false)?
                    }
                };
            }
            Ok(())
        })
    }

    /// Locks a row that has the identity of `sought`, leaves it in `key` and `row`, and gives its store.
    async fn find<'t>(
        &self,
        insert: &'t Target,
        run: &mut Run<'_>,
        sought: &[Value],
        key: &mut Vec<u8>,
        row: &mut [Value],
    ) -> Result<Option<&'t Target>> {
        let mut routing = insert.routes.iter().flat_map(|routes| &routes.partitions.columns);
        let candidates = match routing.all(|id| self.identity.contains(id)) {
            true => std::slice::from_ref(route(insert, run, sought)?),
            false => stores(insert),
        };
        for store in candidates {
            match self.searches[store.leaf.unwrap_or(0)] {
                Some(Search::PrimaryKey) => store.layout.encode_key(sought, key),
                other if Box::pin(self.find_key(store, other, run, sought, key, row)).await? => {}
                _ => continue,
            }
            let lock =
                run.cx.txn.lock_row(store.layout.tree, key, RowLock::NoKeyUpdate, Wait::Block);
            let Some(value) = lock.await.sql()? else { continue };
            store.layout.decode(key, &value, row)?;
            return Ok(Some(store));
        }
        Ok(None)
    }

    /// Finds a row's key from other columns, and locks the row. False if there is none.
    async fn find_key(
        &self,
        store: &Target,
        search: Option<Search>,
        run: &mut Run<'_>,
        sought: &[Value],
        key: &mut Vec<u8>,
        row: &mut [Value],
    ) -> Result<bool> {
        let (layout, latest) = (&store.layout, run.cx.txn.latest().sql()?);
        match search {
            Some(Search::UniqueIndex(at)) => {
                let index = &store.indexes[at];
                let entry = index_entry(index, run, sought, &[], key).await?;
                let found = run.cx.txn.get(&latest, index.tree, key).await.sql()?;
                let Some(found) = found.filter(|_| entry == Entry::Unique) else {
                    return Ok(false);
                };
                *key = found.to_vec();
            }
            Some(_) => {
                let mut cursor =
                    run.cx.txn.scan(&latest, layout.tree, Unbounded, Unbounded, Direction::Forward);
                *key = loop {
                    run.cx.spend(1).await?;
                    let next = cursor.next(&mut run.cx.txn).await.sql()?;
                    let Some((found, value)) = next else { return Ok(false) };
                    layout.decode(found, value, row)?;
                    if self.identity.iter().all(|&id| identical(&row[id], &sought[id])) {
                        break found.to_vec();
                    }
                };
            }
            None => bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "table \"{}\" has no unique key within the source's replica identity, which is not FULL",
                self.table.name
            ),
        }
        // Another transaction may have given the row another identity since.
        let seen = run.cx.txn.get(&latest, layout.tree, key).await.sql()?;
        let lock = run.cx.txn.lock_row(layout.tree, key, RowLock::NoKeyUpdate, Wait::Block);
        match lock.await.sql()? == seen {
            true => Ok(true),
            false => Err(ledgerline_engine::Error::ConcurrentUpdate).sql(),
        }
    }

    fn report_missing(&self, cx: &Context, sought: &[Value]) -> Result<()> {
        /// A full identity may have values of any size.
        const SHOWN_BYTES: usize = 64;
        let part = |&id: &ColumnId| {
            let text = wire::excerpt(&cx.env, &sought[id], SHOWN_BYTES);
            format!("{} = {text}", self.table.columns[id].name)
        };
        let parts: Vec<_> = self.identity.iter().map(part).collect();
        let name = &self.table.name;
        Err(error!(NO_DATA_FOUND, "table \"{name}\" lacks a row that the source has updated")
            .with_detail(format!("The row has {}.", parts.join(", ")))
            .with_hint(
                "Insert the row, or leave the transaction out with ALTER SUBSCRIPTION ... SKIP.",
            ))
    }
}
