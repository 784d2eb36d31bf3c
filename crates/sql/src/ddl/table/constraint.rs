//! Adding and validating CHECK, PRIMARY KEY, UNIQUE and FOREIGN KEY constraints.

use std::collections::BTreeSet;

use ledgerline_catalog::{
    Check, ColumnId, ForeignKey, Index, IndexMethod, Privileges, ReferentialAction, Relation,
};
use ledgerline_engine::LockMode;
use ledgerline_planner::bind::bind_stored;
use ledgerline_value::{Category, Result, SqlError, Type, bail, error};
use pg_query::protobuf::{ConstrType, Constraint, Node};

use super::rewrite::{self, Rule};
use crate::Context;
use crate::ddl::access::{refuse_system_relation, table_mut, table_of};
use crate::ddl::definition::stored_sql;
use crate::ddl::index;
use crate::ddl::syntax::{Name, refuse, required, strings};
use crate::exec::modify::validate_foreign_key;
use crate::statement::scalar::Scalar;

/// Whether a table may have rows that a new constraint must be checked against.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::ddl) enum Contents {
    Empty,
    Unknown,
}

/// Adds constraints to a table, and saves it.
pub(in crate::ddl) async fn add_all(
    cx: &mut Context,
    table: &mut Relation,
    mut constraints: Vec<Constraint>,
    contents: Contents,
) -> Result<()> {
    use ConstrType::*;
    // A foreign key may refer to a key that is declared after it.
    constraints.sort_by_key(|constraint| constraint.contype());
    for constraint in &merge_like_keys(constraints) {
        let name = &constraint.conname;
        if matches!(constraint.contype(), ConstrPrimary | ConstrUnique)
            && constraint.indexname.is_empty()
        {
            cx.require_free(table.schema, name)?;
        }
        if table_of(table)?.constraint_names().any(|taken| taken == name) {
            return Err(duplicate(table, name));
        }
        match constraint.contype() {
            ConstrCheck => add_check(cx, table, constraint, contents).await?,
            ConstrPrimary | ConstrUnique => add_key(cx, table, constraint, contents).await?,
            ConstrForeign => add_foreign_key(cx, table, constraint, contents).await?,
            ConstrExclusion => return Err(SqlError::unsupported("an exclusion constraint")),
            _ => return Err(SqlError::unsupported("this kind of table constraint")),
        }
        cx.save(table.clone()).await?;
    }
    Ok(())
}

/// PostgreSQL makes one index for a key that one definition declares twice, under the first name that
/// it is given. The primary key must come before the others.
fn merge_like_keys(constraints: Vec<Constraint>) -> Vec<Constraint> {
    use ConstrType::*;
    let is_key = |it: &Constraint| matches!(it.contype(), ConstrPrimary | ConstrUnique);
    let traits = |it: &Constraint| (it.nulls_not_distinct, it.deferrable, it.without_overlaps);
    let mut merged: Vec<Constraint> = Vec::new();
    for constraint in constraints {
        let is_repeated = |earlier: &&mut Constraint| {
            constraint.contype() == ConstrUnique
                && is_key(earlier)
                && strings(&earlier.keys) == strings(&constraint.keys)
                && strings(&earlier.including) == strings(&constraint.including)
                && traits(earlier) == traits(&constraint)
        };
        match merged.iter_mut().find(is_repeated) {
            Some(earlier) if earlier.conname.is_empty() => earlier.conname = constraint.conname,
            Some(_) => {}
            None => merged.push(constraint),
        }
    }
    merged
}

pub(in crate::ddl) fn name_or(
    cx: &Context,
    given: &str,
    table: &Relation,
    columns: &[ColumnId],
    label: &str,
) -> String {
    if !given.is_empty() {
        return given.to_owned();
    }
    let columns: Vec<&str> = columns.iter().map(|id| table.columns[*id].name.as_str()).collect();
    cx.choose_name(table, &columns, label)
}

async fn add_check(
    cx: &mut Context,
    table: &mut Relation,
    constraint: &Constraint,
    contents: Contents,
) -> Result<()> {
    refuse(constraint.is_no_inherit, "NO INHERIT")?;
    refuse(!constraint.is_enforced, "NOT ENFORCED")?;
    let node = required(&constraint.raw_expr)?;
    let (scalar, mut expression) =
        stored_sql::condition(cx, node, table, "check constraint", "CHECK")?;
    // A check is dropped with any of its columns, but a whole row outlives each of them.
    expression.columns.retain(|id| scalar.names_column(*id));
    let sole_column = if expression.columns.len() == 1 { &expression.columns[..] } else { &[] };
    let check = Check {
        oid: cx.new_oids(1)?,
        name: name_or(cx, &constraint.conname, table, sole_column, "check"),
        expression,
        validated: contents == Contents::Empty || !constraint.skip_validation,
        comment: None,
    };
    if contents == Contents::Unknown && check.validated {
        validate_check(cx, table, &check).await?;
    }
    let checks = &mut table_mut(table)?.checks;
    checks.push(check);
    checks.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(())
}

pub(in crate::ddl) async fn validate_check(
    cx: &mut Context,
    table: &Relation,
    check: &Check,
) -> Result<()> {
    let scalar =
        Scalar::new(cx, &bind_stored(cx.plan_env(), table, &check.expression)?, Vec::new());
    let violation = error!(
        CHECK_VIOLATION,
        "check constraint \"{}\" of relation \"{}\" is violated by some row",
        check.name,
        table.name
    );
    let violation = violation.with_constraint(&check.name);
    rewrite::verify(cx, table, Rule::NotFalse(Box::new(scalar)), violation).await
}

async fn add_key(
    cx: &mut Context,
    table: &mut Relation,
    constraint: &Constraint,
    contents: Contents,
) -> Result<()> {
    refuse(constraint.deferrable, "a deferrable unique constraint")?;
    refuse(constraint.without_overlaps, "WITHOUT OVERLAPS")?;
    let options =
        index::storage_options(IndexMethod::BTree, &constraint.indexspace, &constraint.options)?;
    let primary = constraint.contype() == ConstrType::ConstrPrimary;
    if !constraint.indexname.is_empty() {
        return adopt_index(cx, table, constraint, primary).await;
    }
    cx.require_create_in(table.schema)?;
    let columns = column_ids(table, &constraint.keys, "named in key")?;
    require_distinct_columns(table, &columns, primary)?;
    let keys = columns.iter().map(|id| index::column_key(table, *id)).collect();
    let index = Index {
        include: column_ids(table, &constraint.including, "named in key")?,
        unique: true,
        nulls_not_distinct: constraint.nulls_not_distinct,
        constraint: Some(0),
        options,
        ..index::unbuilt(&constraint.conname, keys)
    };
    index::add(cx, table, index, primary, contents).await
}

/// Runs `ADD CONSTRAINT … USING INDEX`.
async fn adopt_index(
    cx: &mut Context,
    table: &mut Relation,
    constraint: &Constraint,
    primary: bool,
) -> Result<()> {
    let name = &constraint.indexname;
    let Some(at) = table_of(table)?.indexes.iter().position(|index| index.name == *name) else {
        bail!(UNDEFINED_OBJECT, "index \"{name}\" does not exist");
    };
    let mut index = table_of(table)?.indexes[at].clone();
    if index.constraint.is_some() {
        let message = "is already associated with a constraint";
        bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "index \"{name}\" {message}");
    }
    let ascending = index.keys.iter().all(|key| !key.descending && !key.nulls_first);
    if !(is_key(&index) && ascending) {
        bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a valid, unique index on plain columns");
    }
    require_distinct_columns(table, &index.key_columns().unwrap_or_default(), primary)?;
    if !constraint.conname.is_empty() && constraint.conname != *name {
        cx.require_free(table.schema, &constraint.conname)?;
        index.name = constraint.conname.clone();
    }
    index.constraint = Some(cx.new_oids(1)?);
    if !primary {
        table_mut(table)?.indexes[at] = index;
        return Ok(());
    }
    let old = table.clone();
    table_mut(table)?.indexes.remove(at);
    index::set_primary_key(table, index)?;
    rewrite::rewrite(cx, &old, table, &[]).await
}

fn repeated_column(columns: &[ColumnId]) -> Option<ColumnId> {
    (1..columns.len()).find(|at| columns[..*at].contains(&columns[*at])).map(|at| columns[at])
}

fn require_distinct_columns(table: &Relation, columns: &[ColumnId], primary: bool) -> Result<()> {
    let Some(id) = repeated_column(columns) else { return Ok(()) };
    let (name, kind) = (&table.columns[id].name, if primary { "primary key" } else { "unique" });
    bail!(DUPLICATE_COLUMN, "column \"{name}\" appears twice in {kind} constraint")
}

/// Names each constraint that is disabled or could not be created as it stands, with its fault and the remedy.
pub(in crate::ddl) fn faults(cx: &Context, relation: &Relation) -> Vec<(String, String)> {
    let repeats =
        |index: &Index| index.key_columns().is_some_and(|it| repeated_column(&it).is_some());
    let keys = relation.indexes().filter(|it| it.constraint.is_some() && repeats(it));
    let foreign_keys = relation.table().into_iter().flat_map(|table| &table.foreign_keys);
    let foreign_keys = foreign_keys
        .filter(|key| cx.catalog.index(key.parent_index).is_some_and(|it| repeats(it.1)));
    let names = keys.map(|it| &*it.name).chain(foreign_keys.map(|it| &*it.name));
    let with_repeats =
        names.map(|name| (name, "its index has a column twice; drop both, and add it again"));
    let namesakes = repeated_names(relation).into_iter();
    let own = relation.table().into_iter().flat_map(|table| &table.foreign_keys);
    let incoming =
        cx.catalog.keys_into(relation.oid).into_iter().filter(|it| it.child != relation.oid);
    let disabled = own.chain(incoming).filter(|key| !relation.enforces(key));
    with_repeats
        .chain(disabled.map(|key| (&*key.name, "it is not enforced there; run ENABLE TRIGGER ALL")))
        .chain(namesakes.map(|name| (name, "another constraint has its name; rename one")))
        .map(|(name, fault)| {
            (format!("constraint {name} on table {}", relation.name), fault.into())
        })
        .collect()
}

/// The names of a relation's constraints, of which its constraint triggers are some.
pub(in crate::ddl) fn names(relation: &Relation) -> impl Iterator<Item = &str> {
    let triggers = relation.triggers().iter().filter(|it| it.constraint.is_some());
    let others = relation.table().into_iter().flat_map(|table| table.constraint_names());
    others.chain(triggers.map(|it| &*it.name))
}

fn repeated_names(relation: &Relation) -> Vec<&str> {
    let mut seen = BTreeSet::new();
    names(relation).filter(|name| !seen.insert(*name)).collect()
}

/// Whether no two rows can agree on this index's columns.
pub(in crate::ddl) fn is_key(index: &Index) -> bool {
    index.unique && index.valid && index.predicate.is_none() && index.key_columns().is_some()
}

fn column_ids(table: &Relation, names: &[Node], role: &str) -> Result<Vec<ColumnId>> {
    let id = |name| {
        let id = table.column_id(name);
        id.ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{name}\" {role} does not exist"))
    };
    strings(names).into_iter().map(id).collect()
}

async fn add_foreign_key(
    cx: &mut Context,
    table: &mut Relation,
    constraint: &Constraint,
    contents: Contents,
) -> Result<()> {
    refuse(constraint.fk_with_period || constraint.pk_with_period, "PERIOD")?;
    refuse(!constraint.fk_del_set_cols.is_empty(), "ON DELETE SET with a column list")?;
    refuse(!constraint.is_enforced, "NOT ENFORCED")?;
    // Find the parent table, and check that this table may refer to it.
    let parent = cx.find_relation(Name::of(cx, required(&constraint.pktable)?)?)?;
    refuse_system_relation(&parent)?;
    if parent.table().is_none() || parent.materialized().is_some() {
        bail!(WRONG_OBJECT_TYPE, "referenced relation \"{}\" is not a table", parent.name);
    }

    if cx.catalog.is_temporary(parent.schema) != cx.catalog.is_temporary(table.schema) {
        bail!(
            INVALID_TABLE_DEFINITION,
            "a foreign key cannot join a temporary and a permanent table"
        );
    }
    super::unlogged::check_foreign_key(table, &parent)?;
    // Find the columns on both sides, and the parent's index that covers them.
    let role = "referenced in foreign key constraint";
    let columns = column_ids(table, &constraint.fk_attrs, role)?;
    let (parent_index, parent_columns) =
        referenced_key(&parent, column_ids(&parent, &constraint.pk_attrs, role)?)?;
    cx.catalog.require_on_columns(
        cx.path.role,
        &parent,
        Privileges::REFERENCES,
        parent_columns.iter().copied(),
    )?;
    cx.lock_object(parent.oid, LockMode::ShareRowExclusive).await?;
    // A running write to a partition does not look for keys that are newer than its plan.
    for partition in cx.catalog.partition_tree(parent.oid) {
        if partition.partition_of().is_some() {
            cx.require_unused(partition, "ALTER TABLE")?;
        }
    }
    if columns.len() != parent_columns.len() {
        let message = "number of referencing and referenced columns for foreign key disagree";
        bail!(INVALID_FOREIGN_KEY, "{message}");
    }
    // Define the key, and check the existing rows against it unless it is `NOT VALID`.
    let key = ForeignKey {
        oid: cx.new_oids(1)?,
        name: name_or(cx, &constraint.conname, table, &columns, "fkey"),
        child: table.oid,
        columns,
        parent: parent.oid,
        parent_columns,
        parent_index: parent_index.oid,
        on_delete: action(&constraint.fk_del_action),
        on_update: action(&constraint.fk_upd_action),
        match_full: constraint.fk_matchtype == "f",
        deferrable: constraint.deferrable,
        initially_deferred: constraint.initdeferred,
        inherits: None,
        validated: contents == Contents::Empty || !constraint.skip_validation,
        comment: None,
    };
    check_actions(&key, table)?;
    check_key_types(&key, table, &parent)?;
    if contents == Contents::Unknown && key.validated {
        validate_foreign_key(cx, table, &parent, &key).await?;
    }
    table_mut(table)?.foreign_keys.push(key);
    Ok(())
}

/// Checks a foreign key's actions. An action that assigns to the child's columns could never run if
/// one of them is generated.
fn check_actions(key: &ForeignKey, child: &Relation) -> Result<()> {
    use ReferentialAction::*;
    let event = match (key.on_update, key.on_delete) {
        _ if !key.columns.iter().any(|id| child.columns[*id].generated) => return Ok(()),
        (Cascade | SetNull | SetDefault, _) => "UPDATE",
        (_, SetNull | SetDefault) => "DELETE",
        _ => return Ok(()),
    };
    bail!(
        SYNTAX_ERROR,
        "invalid ON {event} action for foreign key constraint containing generated column"
    )
}

/// Returns the parent's key on `columns`, or its primary key if there are none.
fn referenced_key(parent: &Relation, columns: Vec<ColumnId>) -> Result<(&Index, Vec<ColumnId>)> {
    let name = &parent.name;
    if columns.is_empty() {
        let Some(key) = table_of(parent)?.primary_key.as_ref().filter(|key| key.valid) else {
            bail!(UNDEFINED_OBJECT, "there is no primary key for referenced table \"{name}\"");
        };
        return Ok((key, key.key_columns().unwrap_or_default()));
    }
    if repeated_column(&columns).is_some() {
        bail!(
            INVALID_FOREIGN_KEY,
            "foreign key referenced-columns list must not contain duplicates"
        );
    }
    let covers = |index: &&Index| {
        let keys = index.key_columns().unwrap_or_default();
        is_key(index) && keys.len() == columns.len() && columns.iter().all(|id| keys.contains(id))
    };
    let Some(index) = parent.indexes().find(covers) else {
        bail!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced table \"{name}\""
        );
    };
    Ok((index, columns))
}

/// Checks the types of a foreign key's columns. A child's values are looked up in the parent's
/// index as they are, so the two types must have the same key encoding.
pub(in crate::ddl) fn check_key_types(
    key: &ForeignKey,
    child: &Relation,
    parent: &Relation,
) -> Result<()> {
    let is_text = |ty: &Type| matches!(ty, Type::Text | Type::Varchar | Type::Name);
    for (column, referenced) in key.columns.iter().zip(&key.parent_columns) {
        let column = &child.columns[*column];
        let referenced = &parent.columns[*referenced];
        let a = column.ty.base();
        let b = referenced.ty.base();
        if a == b || a.is_integer() && b.is_integer() || is_text(a) && is_text(b) {
            continue;
        }
        if a.category() == b.category() && !matches!(a.category(), Category::Enum | Category::User)
            || *a == Type::Char && is_text(b)
        {
            return Err(SqlError::unsupported(format_args!("a foreign key from {a} to {b}")));
        }
        let error = error!(
            DATATYPE_MISMATCH,
            "foreign key constraint \"{}\" cannot be implemented", key.name
        );
        return Err(error.with_detail(format!(
            "Key columns \"{}\" and \"{}\" are of incompatible types: {a} and {b}.",
            column.name, referenced.name
        )));
    }
    Ok(())
}

fn action(code: &str) -> ReferentialAction {
    match code {
        "r" => ReferentialAction::Restrict,
        "c" => ReferentialAction::Cascade,
        "n" => ReferentialAction::SetNull,
        "d" => ReferentialAction::SetDefault,
        _ => ReferentialAction::NoAction,
    }
}

/// Fails if saving `new` would give two of its constraints one name. A pair that `old` has passes, so
/// that the table can be mended.
pub(in crate::ddl) fn require_distinct_names(old: Option<&Relation>, new: &Relation) -> Result<()> {
    let is_new = |name: &&str| old.is_none_or(|old| !repeated_names(old).contains(name));
    repeated_names(new).into_iter().find(is_new).map_or(Ok(()), |name| Err(duplicate(new, name)))
}

fn duplicate(table: &Relation, name: &str) -> SqlError {
    error!(DUPLICATE_OBJECT, "constraint \"{name}\" for relation \"{}\" already exists", table.name)
}

pub(in crate::ddl) fn undefined(table: &Relation, name: &str) -> SqlError {
    error!(UNDEFINED_OBJECT, "constraint \"{name}\" of relation \"{}\" does not exist", table.name)
}

/// Runs `VALIDATE CONSTRAINT`. Writes may go on meanwhile, since they are checked already.
pub(in crate::ddl) async fn validate(
    cx: &mut Context,
    relation: &mut Relation,
    name: &str,
) -> Result<()> {
    let before = relation.clone();
    let table = table_mut(relation)?;
    if let Some(check) = table.checks.iter_mut().find(|check| check.name == name) {
        if !std::mem::replace(&mut check.validated, true) {
            // The owner may have written the check, for a more powerful role to validate.
            cx.as_owner_of_rules(&before, async |cx| validate_check(cx, &before, check).await)
                .await?;
        }
    } else if let Some(key) = table.foreign_keys.iter_mut().find(|key| key.name == name) {
        if !std::mem::replace(&mut key.validated, true) {
            cx.lock_object(key.parent, LockMode::RowShare).await?;
            let parent = cx.draft(key.parent)?;
            validate_foreign_key(cx, &before, &parent, key).await?;
        }
    } else if table.constraint_names().any(|known| known == name) {
        bail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a foreign key or check constraint");
    } else {
        return Err(undefined(&before, name));
    }
    Ok(())
}
