//! Giving partitions whatever their parents have and they lack.

use ledgerline_catalog::{
    Check, ForeignKey, Index, IndexKey, KeySource, Oid, Relation, StoredSql, Trigger,
    TriggerConstraint,
};
use ledgerline_engine::LockMode;
use ledgerline_planner::bind::deparse_stored;
use ledgerline_value::{Result, bail};

use super::attach::{change_index, copy_of_column};
use crate::Context;
use crate::ddl::access::{table_mut, table_of};
use crate::ddl::definition::stored_sql;
use crate::ddl::index;
use crate::ddl::syntax::{refuse, required};
use crate::ddl::table::column;
use crate::ddl::table::constraint;
use crate::ddl::table::constraint::Contents;
use crate::exec::modify::validate_foreign_key;

/// Brings a table's partitions in line with it. The caller has locked them all.
pub(in crate::ddl) async fn pass_down(cx: &mut Context, table: Oid) -> Result<()> {
    inherit(cx, &cx.catalog.descendants(table), None).await
}

/// Brings a new partition, and its own partitions, in line with its parent.
pub(super) async fn adopt(cx: &mut Context, partition: Oid) -> Result<()> {
    inherit(cx, &[vec![partition], cx.catalog.descendants(partition)].concat(), Some(partition))
        .await
}

/// Each of `partitions` comes after its parent.
async fn inherit(cx: &mut Context, partitions: &[Oid], new: Option<Oid>) -> Result<()> {
    for &oid in partitions {
        let (mut table, model) = with_model(cx, oid)?;
        Box::pin(columns(cx, &mut table, &model)).await?;
        Box::pin(checks(cx, &mut table, &model)).await?;
        triggers(cx, &mut table, &model)?;
        save_if_changed(cx, table).await?;
        // An index that was made `ON ONLY` its table waits for those of the old partitions to be attached.
        for index in model.indexes().filter(|it| it.valid || new == Some(oid)).collect::<Vec<_>>() {
            Box::pin(inherit_index(cx, oid, &model, index)).await?;
        }
        cx.maybe_yield().await?;
    }
    // A foreign key may refer to these very partitions, and then needs all their indexes.
    for &oid in partitions {
        let (mut table, model) = with_model(cx, oid)?;
        Box::pin(foreign_keys(cx, &mut table, &model)).await?;
        save_if_changed(cx, table).await?;
    }
    Ok(())
}

/// Returns a partition, and its parent with the partition's column ids. The parent's columns that
/// the partition lacks come last.
fn with_model(cx: &Context, oid: Oid) -> Result<(Relation, Relation)> {
    let table = cx.draft(oid)?;
    let parent = *required(&cx.catalog.parent_of(&table))?;
    let mut whole = table.clone();
    let lacking = parent.live_columns().filter(|(_, it)| table.column_id(&it.name).is_none());
    whole.columns.extend(lacking.map(|(_, column)| column.clone()));
    Ok((table, parent.numbered_like(&whole)))
}

async fn save_if_changed(cx: &mut Context, table: Relation) -> Result<()> {
    if cx.catalog.relation(table.oid).is_some_and(|saved| **saved == table) {
        return Ok(());
    }
    cx.save(table).await
}

/// Whether two expressions over a table's row mean the same, however they are spelt.
pub(super) fn is_same_sql(cx: &Context, table: &Relation, a: &StoredSql, b: &StoredSql) -> bool {
    let spelt = |stored| deparse_stored(cx.plan_env(), table, stored);
    (&a.sql, &a.uses) == (&b.sql, &b.uses) || spelt(a).is_some_and(|a| Some(a) == spelt(b))
}

/// Whether a partition's index can be its part of the parent's. Both have the same column ids.
pub(super) fn is_same_index(
    cx: &Context,
    (model, wanted): (&Relation, &Index),
    (table, own): (&Relation, &Index),
) -> bool {
    is_primary(model, wanted) == is_primary(table, own)
        && can_serve_as(cx, (model, wanted), (table, own))
}

fn is_primary(table: &Relation, index: &Index) -> bool {
    table.table().is_some_and(|table| table.tree == index.tree)
}

/// The same, but a partition's primary key can also be its part of a unique index.
pub(super) fn can_serve_as(
    cx: &Context,
    (model, wanted): (&Relation, &Index),
    (table, own): (&Relation, &Index),
) -> bool {
    let traits =
        |it: &Index| (it.unique, it.nulls_not_distinct, it.keys.len(), it.predicate.is_some());
    let is_same_key = |(a, b): (&IndexKey, &IndexKey)| {
        a.order() == b.order()
            && a.operator_class == b.operator_class
            && match (&a.source, &b.source) {
                (KeySource::Expression(a), KeySource::Expression(b)) => {
                    is_same_sql(cx, table, a, b)
                }
                (a, b) => a == b,
            }
    };
    traits(wanted) == traits(own)
        && (!is_primary(model, wanted) || is_primary(table, own))
        && wanted.method == own.method
        && wanted.include == own.include
        && (wanted.constraint.is_none() || own.constraint.is_some())
        && wanted.keys.iter().zip(&own.keys).all(is_same_key)
        && wanted.predicate.iter().zip(&own.predicate).all(|(a, b)| is_same_sql(cx, table, a, b))
}

/// A whole row is named after its table, and has that table's type.
fn refuse_whole_row(cx: &Context, model: &Relation, stored: &StoredSql) -> Result<()> {
    let takes_whole_row = stored_sql::takes_whole_row(cx, model, stored)?;
    refuse(takes_whole_row, "a check or an index on the whole row of a partitioned table")
}

async fn columns(cx: &mut Context, table: &mut Relation, model: &Relation) -> Result<()> {
    for (id, wanted) in model.live_columns().collect::<Vec<_>>() {
        if id == table.columns.len() {
            index::refuse_if_on_whole_row(cx, table, None)?;
            refuse(
                wanted.identity.is_some(),
                "adding an identity column to a table with partitions",
            )?;
            let old = table.clone();
            table.columns.push(copy_of_column(wanted));
            cx.save(table.clone()).await?;
            column::fill_new_column(cx, &old, table, id).await?;
        } else if wanted.not_null && !table.columns[id].not_null {
            cx.require_owner(table)?;
            column::set_not_null(cx, table, &wanted.name).await?;
        }
    }
    Ok(())
}

async fn checks(cx: &mut Context, table: &mut Relation, model: &Relation) -> Result<()> {
    for wanted in &table_of(model)?.checks {
        let (name, child) = (&wanted.name, &table.name);
        let own = table_of(table)?.checks.iter().find(|it| it.name == *name);
        match own.filter(|own| is_same_sql(cx, table, &own.expression, &wanted.expression)) {
            Some(own) if wanted.validated && !own.validated => bail!(
                INVALID_OBJECT_DEFINITION,
                "constraint \"{name}\" conflicts with NOT VALID constraint on relation \"{child}\""
            ),
            Some(_) => continue,
            None if table_of(table)?.constraint_names().any(|taken| taken == name) => {
                bail!(
                    DUPLICATE_OBJECT,
                    "constraint \"{name}\" for relation \"{child}\" already exists"
                )
            }
            None => refuse_whole_row(cx, model, &wanted.expression)?,
        }
        let check = Check { oid: cx.new_oids(1)?, comment: None, ..wanted.clone() };
        if check.validated {
            constraint::validate_check(cx, table, &check).await?;
        }
        let checks = &mut table_mut(table)?.checks;
        checks.insert(checks.partition_point(|it| it.name < *name), check);
    }
    Ok(())
}

fn triggers(cx: &mut Context, table: &mut Relation, model: &Relation) -> Result<()> {
    let (child, originals) = (table.name.clone(), &table_of(model)?.triggers);
    let triggers = &mut table_mut(table)?.triggers;
    // The original of a copy may have been replaced.
    let earlier: Vec<_> = triggers.extract_if(.., |it| it.inherits.is_some()).collect();
    for original in originals.iter().filter(|it| it.for_each_row) {
        let (name, inherits) = (&original.name, Some(original.oid));
        let Err(at) = triggers.binary_search_by(|other| other.name.cmp(name)) else {
            bail!(DUPLICATE_OBJECT, "trigger \"{name}\" for relation \"{child}\" already exists");
        };
        let (oid, enabled, comment) = match earlier.iter().find(|it| it.inherits == inherits) {
            Some(copy) => (copy.oid, copy.enabled, copy.comment.clone()),
            None => (cx.new_oids(2)?, original.enabled, None),
        };
        let constraint = original.constraint.map(|it| TriggerConstraint { oid: oid + 1, ..it });
        triggers.insert(
            at,
            Trigger { oid, enabled, comment, constraint, inherits, ..original.clone() },
        );
    }
    Ok(())
}

/// Attaches an index that the partition has, or else builds one.
async fn inherit_index(cx: &mut Context, oid: Oid, model: &Relation, wanted: &Index) -> Result<()> {
    let (mut table, inherits) = (cx.draft(oid)?, Some(wanted.oid));
    if table.indexes().any(|it| it.inherits == inherits) {
        return Ok(());
    }
    cx.require_idle(&table, "CREATE INDEX")?;
    let fits = |it: &&Index| {
        it.valid && it.inherits.is_none() && is_same_index(cx, (model, wanted), (&table, it))
    };
    let found = table.indexes().find(fits).map(|it| it.oid);
    if let Some(own) = found {
        return change_index(cx, own, |index| index.inherits = inherits).await;
    }
    wanted.expressions().try_for_each(|stored| refuse_whole_row(cx, model, stored))?;
    let (name, comment, constraint_comment) = Default::default();
    let copy = Index { name, comment, constraint_comment, inherits, valid: true, ..wanted.clone() };
    index::add(cx, &mut table, copy, wanted.tree == table_of(model)?.tree, Contents::Unknown).await
}

async fn foreign_keys(cx: &mut Context, table: &mut Relation, model: &Relation) -> Result<()> {
    for wanted in &table_of(model)?.foreign_keys {
        let (child, inherits) = (table.oid, Some(wanted.oid));
        let copy = |oid, name, comment| ForeignKey {
            oid,
            name,
            comment,
            child,
            inherits,
            ..wanted.clone()
        };
        let keys = &mut table_mut(table)?.foreign_keys;
        if let Some(own) = keys.iter_mut().find(|it| it.inherits == inherits) {
            (own.deferrable, own.initially_deferred) =
                (wanted.deferrable, wanted.initially_deferred);
            continue;
        }
        let fits = |own: &&mut ForeignKey| {
            **own
                == ForeignKey {
                    inherits: None,
                    ..copy(own.oid, own.name.clone(), own.comment.clone())
                }
        };
        if let Some(own) = keys.iter_mut().find(fits) {
            own.inherits = inherits;
            continue;
        }
        let is_taken = constraint::names(table).any(|it| it == wanted.name);
        let name = if is_taken { "" } else { &wanted.name };
        let name = constraint::name_or(cx, name, table, &wanted.columns, "fkey");
        let key = copy(cx.new_oids(1)?, name, None);
        cx.lock_object(key.parent, LockMode::ShareRowExclusive).await?;
        validate_foreign_key(cx, table, &cx.draft(key.parent)?, &key).await?;
        table_mut(table)?.foreign_keys.push(key);
    }
    Ok(())
}
