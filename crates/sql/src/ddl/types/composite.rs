//! Changing the fields of a row type, and the tables whose columns hold it.
//!
//! A stored record has a value for each field that its type has now, in rows and in keys alike. So
//! when a type gains or loses a field, the tables that store it are rewritten.

use std::sync::Arc;

use futures::future::BoxFuture;
use ledgerline_catalog::{Column, Object, Oid, Relation};
use ledgerline_engine::LockMode;
use ledgerline_planner::Command;
use ledgerline_planner::bind::bind_default;
use ledgerline_planner::expr::{ColId, Expr, Kind};
use ledgerline_planner::write_rules::Target;
use ledgerline_value::{Cast, Result, SqlError, bail};
use pg_query::protobuf::{AlterTableCmd, AlterTableType, DropBehavior};

use super::domain::used_by_column;
use crate::Context;
use crate::ddl::access::column_of;
use crate::ddl::definition::meaning;
use crate::ddl::dependency::{Item, dependents};
use crate::ddl::syntax::{refuse, required};
use crate::ddl::table::column::definition_of;
use crate::ddl::table::rewrite;
use crate::ddl::{drop, table, target};
use crate::statement::scalar::Scalar;

/// Runs one `ADD`, `DROP` or `ALTER ATTRIBUTE`.
pub(in crate::ddl) async fn alter(
    cx: &mut Context,
    mut ty: Relation,
    command: &AlterTableCmd,
) -> Result<()> {
    match command.subtype() {
        AlterTableType::AtAddColumn => table::declare_field(cx, &mut ty, definition_of(command)?)?,
        AlterTableType::AtDropColumn => {
            let found = cx.or_skip(command.missing_ok, target::column(&ty, &command.name))?;
            let cascades = command.behavior() == DropBehavior::DropCascade;
            return drop::items(cx, found.into_iter().collect(), cascades).await;
        }
        AlterTableType::AtAlterColumnType => {
            let (id, definition) = (column_of(&ty, &command.name)?, definition_of(command)?);
            let is_read = !dependents(&cx.catalog, Item::Column(ty.oid, id)).is_empty();
            refuse(is_read, "changing the type of a field that a view reads")?;
            let (new, typmod) =
                cx.catalog.resolve_type(&cx.path, required(&definition.type_name)?)?;
            table::check_storable(&command.name, &new)?;
            let collation = table::collation_of(definition, &new)?;
            let field = Column { ty: new, typmod, collation, ..ty.columns[id].clone() };
            let has_new_letters = !cx.catalog.have_same_letters(&ty.columns[id], &field);
            refuse(has_new_letters, "changing the collation of a field")?;
            ty.columns[id] = field;
        }
        _ => bail!(WRONG_OBJECT_TYPE, "\"{}\" is a composite type", ty.name),
    }
    cx.save(ty).await
}

/// A change to the fields of a row type that other relations are made of.
pub(in crate::ddl) struct Reshaping {
    row_type: Oid,
    /// Those relations, as they were before it.
    holders: Vec<Arc<Relation>>,
}

impl Reshaping {
    /// Call before `object` is saved. Returns `None` unless saving it is such a change.
    pub fn prepare(cx: &Context, object: &Object) -> Result<Option<Reshaping>> {
        let Object::Relation(new) = object else { return Ok(None) };
        let is_retyped = |(old, new): (&Column, &Column)| !cx.catalog.have_same_type(old, new);
        let old = cx.catalog.relation(new.oid);
        if old.is_some_and(|old| {
            old.columns.len() == new.columns.len()
                && !old.columns.iter().zip(&new.columns).any(is_retyped)
        }) {
            return Ok(None);
        }
        let row_type = new.row_type();
        row_type.check_nesting()?;
        let row_type = row_type.oid();
        let Some(old) = old else { return Ok(None) };
        if new.stores(|ty| ty.oid() == row_type) {
            bail!(
                INVALID_TABLE_DEFINITION,
                "composite type {} cannot be made a member of itself",
                new.name
            );
        }
        let holders = cx.catalog.user_relations().filter(|it| it.stores(|ty| ty.oid() == row_type));
        let holders: Vec<_> = holders.cloned().collect();
        let mut versions = old.columns.iter().zip(&new.columns);
        let retypes = versions.any(|(old, new)| !new.dropped && is_retyped((old, new)));
        for table in holders.iter().filter(|it| retypes && it.table().is_some()) {
            if let Some(column) = table.columns.iter().find(|it| it.ty.holds(row_type)) {
                return Err(used_by_column(&new.name, table, column));
            }
        }
        let mut others = cx.catalog.user_relations().filter(|it| it.oid != new.oid);
        if let Some(table) = others.find(|it| has_lasting_keys(it, row_type)) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot alter type \"{}\" because a key of table \"{}\" uses it",
                new.name,
                table.name
            );
        }
        Ok((!holders.is_empty()).then_some(Reshaping { row_type, holders }))
    }

    /// Call once the type has been saved. It is boxed, because it saves tables in turn.
    pub fn finish(self, cx: &mut Context) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            for holder in &self.holders {
                cx.draft(holder.oid)?.row_type().check_nesting()?;
            }
            let tables: Vec<_> = self.holders.iter().filter(|it| it.table().is_some()).collect();
            let oids: Vec<_> = tables.iter().map(|it| it.oid).collect();
            cx.lock_when_free(&oids, LockMode::AccessExclusive).await?;
            for old in tables {
                cx.require_idle(old, "ALTER TYPE")?;
                let mut new = cx.draft(old.oid)?;
                cx.as_owner_of_rules(&new, async |cx| confirm_expressions_fit(cx, &new)).await?;
                let mut conversions = Vec::new();
                for (id, column) in old.live_columns().filter(|(_, it)| it.ty.holds(self.row_type))
                {
                    let (from, to) = (&column.ty, &new.columns[id].ty);
                    let value = Expr::column(ColId(id), from.clone());
                    let value = Expr::new(
                        Kind::Cast(Cast::between_versions(from, to)),
                        vec![value],
                        to.clone(),
                    );
                    conversions.push((id, Scalar::new(cx, &value, Vec::new())));
                }
                // PostgreSQL leaves the rows alone, so it tests no check, and completes no index.
                let copying = rewrite::Copying { computed: &conversions, ..Default::default() };
                rewrite::copy_rows(cx, old, &mut new, copying).await?;
                cx.save(new).await?;
            }
            Ok(())
        })
    }
}

/// A table's expressions are stored as text, which may name a field or list them all.
fn confirm_expressions_fit(cx: &Context, table: &Relation) -> Result<()> {
    // What stands in for a column in older rows has the old fields, until the rewrite removes it.
    let mut table = table.clone();
    for column in &mut table.columns {
        column.missing = None;
    }
    let table = &table;
    let rules = Target::compile(cx.plan_env(), &Arc::new(table.clone()), Command::Insert, &[]);
    let mut defaults = table.live_columns().map(|(id, _)| bind_default(cx.plan_env(), table, id));
    match rules.err().or_else(|| defaults.find_map(Result::err)) {
        None => Ok(()),
        Some(error) if meaning::is_passing(&error) => Err(error),
        Some(error) => {
            let what =
                format!("changing the fields that an expression on table {} uses", table.name);
            Err(SqlError::unsupported(what)
                .with_detail(format!("It would fail: {}.", error.message))
                .with_hint("Drop that default, check or index first, and add it again afterwards."))
        }
    }
}

/// Whether a table has keys of this type that no rewrite would renew: its partitions' bounds, or
/// an index's entries if no column holds the type.
fn has_lasting_keys(table: &Relation, row_type: Oid) -> bool {
    let is_partitioned_by_it = table.partition_key().is_some_and(|key| {
        key.parts.iter().any(|part| part.ty.holds(row_type))
            || key.columns().any(|id| table.columns[id].ty.holds(row_type))
    });
    let mut keys = table.indexes().flat_map(|index| &index.keys);
    is_partitioned_by_it
        || keys.any(|key| key.ty.holds(row_type)) && !table.stores(|ty| ty.oid() == row_type)
}
