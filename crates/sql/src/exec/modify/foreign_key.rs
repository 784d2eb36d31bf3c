//! Foreign keys.
//!
//! A child holds `KEY SHARE` on its parent's key, which updates of the parent's other columns do not
//! conflict with. Whoever removes that key must wait for those locks, and then looks for children in
//! the newest state of the table. So one of the two always sees the other.
//!
//! What cannot be settled at once becomes an [`Obligation`]. It names key values and not rows, and is
//! tested against the tables as they are by then, so one that a later write made needless is harmless.

use std::sync::Arc;

use ledgerline_catalog::row_format::row_bytes;
use ledgerline_catalog::{
    Catalog, ColumnId, EngineResult, ForeignKey, Oid, ReferentialAction, Relation, parse,
};
use ledgerline_engine::{
    Blob, Error, Followed, Isolation, LockMode, LockName, RowLock, Snapshot, Transaction, TreeId,
    Wait,
};
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Result, SqlError, Type, Value, key};
use rustc_hash::FxHashMap;

use super::{AfterQueue, violation};
use crate::Context;
use crate::exec::{Packer, Unpacker};
use crate::statement::{Plan, compile_trusted, execute_on_latest};

/// A foreign key's check or action that is still to be carried out, for one set of key values.
#[derive(Clone)]
pub struct Obligation {
    pub(super) child: Oid,
    pub(super) constraint: Oid,
    /// In the order of [`ForeignKey::columns`]. Some are null only in a child that breaks `MATCH FULL`.
    values: Vec<Value>,
    cause: Cause,
}

#[derive(Clone)]
enum Cause {
    ChildWritten,
    ParentDeleted,
    ParentUpdated(Vec<Value>),
    /// The key's action was taken, and left a child with the old key.
    ChildLeftBehind,
}

/// One connection's statements that act on children, by their text.
pub type ActionPlans = FxHashMap<String, Arc<Plan>>;

/// A buffer of this size holds most encoded keys without growing.
const USUAL_KEY_BYTES: usize = 48;
/// More cached statements than this are left over from tables that no longer exist.
const MAX_PLANS: usize = 256;

fn pick(row: &[Value], columns: &[ColumnId]) -> Vec<Value> {
    columns.iter().map(|&id| row[id].clone()).collect()
}

impl Obligation {
    pub(super) fn heap_bytes(&self) -> usize {
        let new_key =
            if let Cause::ParentUpdated(values) = &self.cause { &values[..] } else { &[] };
        row_bytes(&self.values) + row_bytes(new_key)
    }

    pub(super) fn pack(&self, row: &mut Packer) {
        row.number(self.child.into());
        row.number(self.constraint.into());
        row.list(Some(&self.values));
        match &self.cause {
            Cause::ChildWritten => row.number(0),
            Cause::ChildLeftBehind => row.number(1),
            Cause::ParentDeleted => row.number(2),
            Cause::ParentUpdated(values) => {
                row.number(3);
                row.list(Some(values));
            }
        }
    }

    pub(super) fn unpack(row: &mut Unpacker) -> Result<Self> {
        let child = row.number()? as Oid;
        let constraint = row.number()? as Oid;
        let values = row.list()?.unwrap_or_default();
        let cause = match row.number()? {
            0 => Cause::ChildWritten,
            1 => Cause::ChildLeftBehind,
            2 => Cause::ParentDeleted,
            _ => Cause::ParentUpdated(row.list()?.unwrap_or_default()),
        };
        Ok(Obligation { child, constraint, values, cause })
    }

    /// Whether it is only a check, and one that waits for the commit.
    pub(super) fn is_deferred(&self, cx: &Context) -> bool {
        find_key(&cx.catalog, self.child, self.constraint).is_some_and(|key| {
            self.action(key) == ReferentialAction::NoAction
                && cx.transaction.deferred.defers_key(key)
        })
    }

    fn action(&self, key: &ForeignKey) -> ReferentialAction {
        match self.cause {
            Cause::ChildWritten | Cause::ChildLeftBehind => ReferentialAction::NoAction,
            Cause::ParentDeleted => key.on_delete,
            Cause::ParentUpdated(_) => key.on_update,
        }
    }

    /// What a parent row's change obliges its children to, where `new` is `None` for a delete.
    /// There is nothing if the old key has a null, since no child can refer to that.
    pub fn to_children(key: &ForeignKey, old: &[Value], new: Option<&[Value]>) -> Option<Self> {
        let values = pick(old, &key.parent_columns);
        let cause = match new {
            Some(new) => Cause::ParentUpdated(pick(new, &key.parent_columns)),
            None => Cause::ParentDeleted,
        };
        let referable = !values.iter().any(Value::is_null);
        referable.then_some(Obligation { child: key.child, constraint: key.oid, values, cause })
    }
}

/// Returns `None` if the constraint has been dropped.
pub(super) fn find_key(catalog: &Catalog, child: Oid, key: Oid) -> Option<&ForeignKey> {
    catalog.relation(child)?.table()?.foreign_keys.iter().find(|it| it.oid == key)
}

/// Whether nulls spare a child row from having a parent.
fn is_exempt(key: &ForeignKey, row: &[Value]) -> bool {
    let mut values = key.columns.iter().map(|&id| &row[id]);
    if key.match_full { values.all(Value::is_null) } else { values.any(Value::is_null) }
}

/// The values by which a child row refers to a parent, unless a null exempts it.
pub fn reference(
    cx: &Context,
    child: &Relation,
    key: &ForeignKey,
    row: &[Value],
) -> Result<Option<Vec<Value>>> {
    if is_exempt(key, row) {
        Ok(None)
    } else if key.columns.iter().any(|&id| row[id].is_null()) {
        Err(violation::partly_null(cx, child, key))
    } else {
        Ok(Some(pick(row, &key.columns)))
    }
}

/// Locks a new child row's parent, if it is there and free. If not, the check is left to the
/// statement's end, where PostgreSQL makes it. So it is if the parent `may_go` before then, since the
/// key's action would take the new child with it, unchecked.
pub async fn find_parent(
    cx: &mut Context,
    key: &ForeignKey,
    row: &[Value],
    may_go: bool,
) -> Result<Option<Obligation>> {
    if is_exempt(key, row) {
        return Ok(None);
    }
    let values = pick(row, &key.columns);
    let waits =
        may_go || cx.transaction.deferred.defers_key(key) || values.iter().any(Value::is_null);
    if !waits && lock_parent(cx, key, &values, Wait::No).await? {
        return Ok(None);
    }
    let cause = Cause::ChildWritten;
    Ok(Some(Obligation { child: key.child, constraint: key.oid, values, cause }))
}

/// The trees of the table and of the index in which a parent with these values would be, and its key
/// in that index. A key joins only types that are encoded alike, so nothing is cast, which would cut a
/// long text down to a `name`.
pub fn locate_parent(
    catalog: &Catalog,
    parent: &Relation,
    key: &ForeignKey,
    values: &[Value],
) -> Result<([TreeId; 2], Vec<u8>)> {
    let broken = || SqlError::internal(format!("foreign key \"{}\" has no index", key.name));
    let index = parent.indexes().find(|index| index.oid == key.parent_index).ok_or_else(broken)?;
    let mut bytes = Vec::with_capacity(USUAL_KEY_BYTES);
    for part in &index.keys {
        let at = key.parent_columns.iter().position(|&id| Some(id) == part.column());
        let at = at.ok_or_else(broken)?;
        key::encode(&mut bytes, &values[at], part.order());
    }
    let home = catalog.home_of_parent(parent, key, values)?;
    let index = match parent.is_partitioned() {
        true => catalog.attached_index(home, index.oid).ok_or_else(broken)?,
        false => index,
    };
    Ok(([home.table().ok_or_else(broken)?.tree, index.tree], bytes))
}

/// Takes `KEY SHARE` on the parent row with these values, and says whether it did. Only a parent
/// that the transaction can see counts: one that another is still inserting is not waited for.
async fn lock_parent(
    cx: &mut Context,
    key: &ForeignKey,
    values: &[Value],
    wait: Wait,
) -> Result<bool> {
    let Some(parent) = cx.catalog.relation(key.parent) else { return Ok(false) };
    let ([rows, tree], bytes) = locate_parent(&cx.catalog, parent, key, values)?;
    let snapshot = cx.txn.statement().sql()?;
    let txn = &mut cx.txn;
    let found = match tree == rows {
        true => txn.lock_row_of(Some(&snapshot), tree, &bytes, RowLock::KeyShare, wait).await,
        false => Box::pin(lock_row_and_entry(txn, &snapshot, [rows, tree], &bytes, wait)).await,
    };
    let locked = match found {
        Ok(None) if txn.may_have_moved_rows(&snapshot, tree) => {
            Box::pin(lock_returned_parent(txn, &snapshot, [rows, tree], &bytes, wait)).await
        }
        Ok(Some(entry)) if txn.isolation() != Isolation::ReadCommitted => {
            let row_key = if tree == rows { &bytes[..] } else { &entry[..] };
            Box::pin(txn.confirm_parent(&snapshot, rows, row_key)).await.map(|()| true)
        }
        locked => locked.map(|value| value.is_some()),
    };
    match locked {
        Err(Error::LockNotAvailable) => Ok(false),
        locked => locked.sql(),
    }
}

/// Gives the entry at `key` of a unique index. Its row is locked too, since `FOR UPDATE` locks only
/// that, and is locked first, since writers take the two in that order.
async fn lock_row_and_entry(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    [rows, index]: [TreeId; 2],
    key: &[u8],
    wait: Wait,
) -> Result<Option<Blob>, Error> {
    let mut row_key = txn.get(snapshot, index, key).await?.map(|entry| entry.to_vec());
    if let Some(row_key) = &mut row_key {
        txn.follow_and_lock(snapshot, rows, row_key, RowLock::KeyShare, wait).await?;
    }
    let entry = txn.lock_row_of(Some(snapshot), index, key, RowLock::KeyShare, wait).await?;
    // At READ COMMITTED this may be a parent that has been committed since the snapshot.
    if let Some(holder) = entry.as_deref().filter(|&holder| Some(holder) != row_key.as_deref()) {
        txn.lock_row(rows, holder, RowLock::KeyShare, wait).await?;
    }
    Ok(entry)
}

/// The parent that `snapshot` has at `key` of `index` has lost that key since. It still counts if it
/// has the key again, though another row that has taken the key does not.
async fn lock_returned_parent(
    txn: &mut Transaction,
    snapshot: &Snapshot,
    [rows, index]: [TreeId; 2],
    key: &[u8],
    wait: Wait,
) -> Result<bool, Error> {
    let Some(entry) = txn.get(snapshot, index, key).await? else { return Ok(false) };
    let mut row_key = if index == rows { key.to_vec() } else { entry.to_vec() };
    let parent = txn.follow_and_lock(snapshot, rows, &mut row_key, RowLock::KeyShare, wait).await?;
    if !matches!(parent, Followed::Locked(_)) {
        return Ok(false);
    } else if index == rows {
        return Ok(row_key == key);
    }
    let entry = txn.lock_row(index, key, RowLock::KeyShare, wait).await?;
    Ok(entry.is_some_and(|holder| *holder == *row_key))
}

/// Meets an obligation, or if `may_defer` and its constraint is deferred, keeps it for the commit.
/// What must follow its action is left in `after`.
pub async fn meet(
    cx: &mut Context,
    obligation: Obligation,
    may_defer: bool,
    after: &mut AfterQueue,
) -> Result<()> {
    cx.maybe_yield().await?;
    // A parent's writer has not locked the child yet, which may be renamed or altered until it does.
    if !matches!(obligation.cause, Cause::ChildWritten) {
        let lock = LockName::Object(obligation.child.into());
        cx.txn.lock(lock, LockMode::RowShare, Wait::Block).await.sql()?;
    }
    cx.refresh_catalog().await?;
    let Some(child) = cx.catalog.relation(obligation.child).cloned() else { return Ok(()) };
    let mut keys = child.table().into_iter().flat_map(|table| &table.foreign_keys);
    let Some(key) = keys.find(|key| key.oid == obligation.constraint) else { return Ok(()) };
    let Some(parent) = cx.catalog.relation(key.parent).cloned() else { return Ok(()) };
    let tables = [&*child, &*parent];
    let (action, from_child) =
        (obligation.action(key), matches!(obligation.cause, Cause::ChildWritten));
    if action == ReferentialAction::NoAction && may_defer && cx.transaction.deferred.defers_key(key)
    {
        cx.require_unrestricted("fire deferred trigger")?;
        let changed = if from_child { key.child } else { key.parent };
        return cx.defer_key(changed, obligation);
    }

    // Carry out the referential action, if there is one, as a SQL statement on the child table.
    let values = &obligation.values;
    let (owner, columns) =
        if from_child { (&child, &key.columns) } else { (&parent, &key.parent_columns) };
    let types: Vec<Type> = columns.iter().map(|&id| owner.columns[id].ty.clone()).collect();
    let names: Vec<_> =
        key.columns.iter().map(|&id| quote_ident(&child.columns[id].name)).collect();
    let each = |separator: &str, term: &dyn Fn(usize) -> String| {
        let terms = names.iter().enumerate().map(|(at, name)| format!("{name} {}", term(at + 1)));
        terms.collect::<Vec<_>>().join(separator)
    };
    let matching = each(" AND ", &|number| match values[number - 1].is_null() {
        true => "IS NULL".into(),
        false => format!("= ${number}"),
    });
    let update = |set: String| ("UPDATE", format!("SET {set} WHERE {matching}"));

    let mut params = values.clone();
    let change = match (action, &obligation.cause) {
        (ReferentialAction::Cascade, Cause::ParentUpdated(new)) => {
            params.extend(new.iter().cloned());
            Some(update(each(", ", &|number| format!("= ${}", number + new.len()))))
        }
        (ReferentialAction::Cascade, _) => Some(("DELETE FROM", format!("WHERE {matching}"))),
        (ReferentialAction::SetNull, _) => Some(update(each(", ", &|_| "= NULL".into()))),
        (ReferentialAction::SetDefault, _) => Some(update(each(", ", &|_| "= DEFAULT".into()))),
        _ => None,
    };
    if let Some(sql) = change {
        // The child's defaults, checks and BEFORE triggers are its owner's code, which whoever
        // changed the parent never chose to run. AFTER triggers fire later, as in PostgreSQL 15.
        let outer = cx.begin_key_action(child.owner);
        let changed = run(cx, &child, sql, &types, &params, after).await;
        cx.end_key_action(outer);
        changed?;
        if !may_keep_old_key(tables, key, action, &obligation.cause) {
            return Ok(());
        }
    }

    let is_partly_null = values.iter().any(Value::is_null);
    let may_have_parent = action != ReferentialAction::Restrict && !is_partly_null;
    // Then check. All is well if a parent has the key, which does not count for `RESTRICT`, or if
    // no child refers to it.

    if may_have_parent && lock_parent(cx, key, values, Wait::Block).await? {
        return Ok(());
    }
    let sql = ("SELECT FROM", format!("WHERE {matching} LIMIT 1 FOR KEY SHARE"));
    match run(cx, &child, sql, &types, values, after).await? {
        0 => Ok(()),
        _ if is_partly_null => Err(violation::partly_null(cx, &child, key)),
        _ if from_child => Err(violation::no_parent(cx, tables, key, values)),
        // An `AFTER` trigger may yet mend it, or any later statement if the key is deferred.
        _ if matches!(action, ReferentialAction::Cascade | ReferentialAction::SetNull) => {
            after.push_key(Some(Obligation { cause: Cause::ChildLeftBehind, ..obligation }));
            after.charge(cx)
        }
        _ => Err(violation::still_referenced(cx, tables, key, values)),
    }
}

/// Whether a child may still refer to the key that is gone, once `action` has been taken.
fn may_keep_old_key(
    tables @ [child, _]: [&Relation; 2],
    key: &ForeignKey,
    action: ReferentialAction,
    cause: &Cause,
) -> bool {
    let mut triggers = child.table().into_iter().flat_map(|table| &table.triggers);
    // A partition may have triggers of its own.
    let may_be_overruled =
        child.is_partitioned() || triggers.any(|it| it.before && it.for_each_row && it.on_update);
    match (action, cause) {
        (ReferentialAction::Cascade, Cause::ParentUpdated(_)) => {
            may_be_overruled || may_cut_short(tables, key)
        }
        // As in PostgreSQL, a trigger that skips the deletion answers for the row.
        (ReferentialAction::Cascade, _) => false,
        (ReferentialAction::SetNull, _) => may_be_overruled,
        // A default may be that very key.
        _ => true,
    }
}

/// Whether a parent's key may be rounded or cut as it is stored in the child.
fn may_cut_short([child, parent]: [&Relation; 2], key: &ForeignKey) -> bool {
    key.columns.iter().zip(&key.parent_columns).any(|(&to, &from)| {
        let (to, from) = (&child.columns[to], &parent.columns[from]);
        let (ty, typmod) = to.ty.base_with(to.typmod);
        (ty, typmod) != from.ty.base_with(from.typmod) && (typmod >= 0 || *ty == Type::Name)
    })
}

/// Runs the statement `verb child clauses` on the newest committed rows, from a cached plan, and
/// gives its row count. `types` is repeated if there are twice as many `params`, as for a cascading
/// update.
async fn run(
    cx: &mut Context,
    child: &Relation,
    (verb, clauses): (&str, String),
    types: &[Type],
    params: &[Value],
    after: &mut AfterQueue,
) -> Result<u64> {
    let types = || types.iter().cycle().take(params.len());
    loop {
        // The table's lock does not keep its schema from being renamed.
        let schema = quote_ident(cx.catalog.schema_name(child.schema));
        let sql = format!("{verb} {schema}.{} {clauses}", quote_ident(&child.name));
        let cached = (cx.exec.action_plans.get(&sql))
            .filter(|plan| plan.is_current(cx) && plan.param_types.iter().eq(types()));
        let plan = match cached {
            Some(plan) => plan.clone(),
            None => {
                let types: Vec<_> = types().cloned().map(Some).collect();
                let plan = Arc::new(compile_trusted(cx, &parse::parse(&sql)?[0].node, &types)?);
                if cx.exec.action_plans.len() >= MAX_PLANS {
                    cx.exec.action_plans.clear();
                }
                cx.exec.action_plans.insert(sql.clone(), plan.clone());
                plan
            }
        };
        // In PostgreSQL this is a trigger's work.
        cx.calls.trigger_depth += 1;
        let count = execute_on_latest(cx, &plan, params, after).await;
        cx.calls.trigger_depth -= 1;
        if let Some(count) = count? {
            return Ok(count);
        }
    }
}
