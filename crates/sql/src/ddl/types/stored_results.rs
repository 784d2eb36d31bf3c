//! Keeping what a table has computed and stored true, when the fields of a row type change.
//!
//! An expression may pass through a row type that no column stores. An index on `(ROW(fare)::amount).value`
//! has entries that were rounded to that field's scale. Once the scale changes, look-ups compute other
//! keys, so they miss rows and admit duplicates.
//!
//! So each index that such a change can reach is built again. If a field has another type, modifier or
//! collation, the rows are also tested against the checks and generated columns that it reaches, and a
//! partition key that it reaches refuses the change. `composite.rs` rewrites the tables that store the type.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_catalog::{
    Catalog, Check, ColumnId, Domain, Index, KeySource, Oid, Relation, StoredSql,
};
use ledgerline_engine::LockMode;
use ledgerline_planner::bind::bind_generated;
use ledgerline_value::{Result, SqlError, error};

use super::domain::{columns_of, over_column};
use crate::Context;
use crate::ddl::definition::{meaning, stored_sql};
use crate::ddl::dependency::Item;
use crate::ddl::table::constraint::validate_check;
use crate::ddl::table::rewrite::{self, Rule};
use crate::ddl::{index, maintenance};
use crate::statement::scalar::Scalar;

/// The relations whose row types a statement has changed.
#[derive(Default)]
struct Changes {
    /// Those that have a field of another type, modifier or collation.
    retyped: BTreeSet<Oid>,
    /// Those that have gained or lost a field.
    resized: BTreeSet<Oid>,
}

impl Changes {
    fn between(before: &Catalog, after: &Catalog) -> Changes {
        let mut changes = Changes::default();
        for old in before.user_relations() {
            let Some(new) = after.relation(old.oid).filter(|new| !Arc::ptr_eq(old, new)) else {
                continue;
            };
            let versions = || old.columns.iter().zip(&new.columns);
            if versions().any(|(old, new)| !new.dropped && old.full_type() != new.full_type()) {
                changes.retyped.insert(old.oid);
            }
            if old.columns.len() != new.columns.len()
                || versions().any(|(old, new)| old.dropped != new.dropped)
            {
                changes.resized.insert(old.oid);
            }
        }
        changes
    }

    fn retypes(&self, catalog: &Catalog, expression: &StoredSql) -> bool {
        !catalog.relations_behind(&expression.uses).is_disjoint(&self.retyped)
    }

    /// Whether an index may have other entries now. A table that stores a resized type has been rewritten.
    fn outdates(&self, catalog: &Catalog, table: &Relation, index: &Index) -> bool {
        let is_stored = |oid: &Oid| {
            let row_type = catalog.relation(*oid).map(|relation| relation.row_type().oid());
            table.stores(|ty| Some(ty.oid()) == row_type)
        };
        let mut reached = index.expressions().flat_map(|part| catalog.relations_behind(&part.uses));
        reached.any(|oid| {
            self.retyped.contains(&oid) || self.resized.contains(&oid) && !is_stored(&oid)
        })
    }
}

/// What a table's rows met before the change, and must still meet.
#[derive(Clone, Copy)]
enum Test<'c> {
    Check(&'c Check),
    Generated(ColumnId, &'c StoredSql),
    /// A check of a column's domain.
    Domain(ColumnId, &'c Domain, &'c Check),
}

impl Test<'_> {
    fn item(self, table: Oid) -> Item {
        match self {
            Test::Check(check) => Item::Check(table, check.oid),
            Test::Generated(id, _) | Test::Domain(id, ..) => Item::Column(table, id),
        }
    }

    async fn run(self, cx: &mut Context, table: &Relation) -> Result<()> {
        let (rule, violation) = match self {
            Test::Check(check) => return validate_check(cx, table, check).await,
            Test::Generated(id, expression) => {
                let value = bind_generated(cx.plan_env(), table, id, expression)?;
                let value = Scalar::new(cx, &value, Vec::new());
                index::require_immutable(&value, "expression")?;
                (Rule::Holds(id, Box::new(value)), "some row would compute another value")
            }
            Test::Domain(id, domain, check) => (
                Rule::NotFalse(Box::new(over_column(cx, domain, check, id)?)),
                "some value would violate a check of its domain",
            ),
        };
        rewrite::verify(cx, table, rule, error!(CHECK_VIOLATION, "{violation}")).await
    }
}

/// Call once stored SQL is known to bind after all that was done since `before`.
pub(in crate::ddl) async fn renew(cx: &mut Context, before: &Catalog) -> Result<()> {
    let changes = Changes::between(before, &cx.catalog);
    if changes.retyped.is_empty() && changes.resized.is_empty() {
        return Ok(());
    }
    // Find what is affected, and refuse what cannot be renewed before any table is locked.
    let (catalog, mut affected) = (cx.catalog.clone(), Vec::new());
    let is_retyped = |expression: &StoredSql| changes.retypes(&catalog, expression);
    let needs_test = |check: &&Check| check.validated && is_retyped(&check.expression);
    let mut domain_tests: BTreeMap<Oid, Vec<Test>> = BTreeMap::new();
    for domain in catalog.domains() {
        for check in domain.checks.iter().filter(needs_test) {
            // A value that lies inside an array or a row is never tested again.
            let columns = columns_of(cx, domain)
                .map_err(|_| in_the_way(format!("a check of domain {}", domain.name)))?;
            for (table, id) in columns {
                domain_tests.entry(table.oid).or_default().push(Test::Domain(id, domain, check));
            }
        }
    }
    for relation in catalog.user_relations() {
        let Some(table) = relation.table() else { continue };
        if relation.partition_key().is_some_and(|key| key.expressions().any(is_retyped)) {
            return Err(in_the_way(format!("the partition key of table {}", relation.name)));
        }
        let mut tests = domain_tests.remove(&relation.oid).unwrap_or_default();
        tests.extend(table.checks.iter().filter(needs_test).map(Test::Check));
        for (id, column) in relation.live_columns().filter(|(_, column)| column.generated) {
            if let Some(expression) = &column.default
                && is_retyped(expression)
            {
                tests.push(Test::Generated(id, expression));
            }
        }
        let indexes: Vec<&Index> = table
            .indexes
            .iter()
            .filter(|index| changes.outdates(&catalog, relation, index))
            .collect();
        if !indexes.is_empty() || !tests.is_empty() {
            affected.push((relation, indexes, tests));
        }
    }
    if affected.is_empty() {
        return Ok(());
    }

    let tables: Vec<Oid> = affected.iter().map(|(table, ..)| table.oid).collect();
    cx.lock_when_free(&tables, LockMode::AccessExclusive).await?;
    for (table, indexes, tests) in affected {
        for test in tests.into_iter().filter(|_| !table.is_partitioned()) {
            let tested = cx.as_owner_of_rules(table, async |cx| test.run(cx, table).await).await;
            tested.map_err(|cause| failed(cx, table, test.item(table.oid), cause))?;
        }
        for index in indexes {
            let rebuilt = rebuild(cx, table, index).await;
            rebuilt.map_err(|cause| failed(cx, table, Item::Index(table.oid, index.oid), cause))?;
        }
    }
    Ok(())
}

async fn rebuild(cx: &mut Context, table: &Relation, index: &Index) -> Result<()> {
    for expression in index.expressions() {
        let scalar = stored_sql::rebind(cx, expression, (Some(table), None))?;
        index::require_immutable(&scalar, "expression")?;
    }
    for key in &index.keys {
        if let KeySource::Expression(expression) = &key.source
            && stored_sql::rebind(cx, expression, (Some(table), None))?.ty.oid() != key.ty.oid()
        {
            return Err(error!(DATATYPE_MISMATCH, "its key would no longer be of type {}", key.ty));
        }
    }
    // Each partition has its own copy of the index.
    if table.is_partitioned() {
        return Ok(());
    }
    if !index.valid {
        return Err(error!(INVALID_OBJECT_DEFINITION, "its concurrent build has not finished"));
    }
    maintenance::rebuild(cx, Item::Index(table.oid, index.oid)).await
}

fn in_the_way(what: String) -> SqlError {
    SqlError::unsupported(format_args!(
        "changing the fields of a row type that {what} computes with"
    ))
    .with_hint("Drop that first, and create it again afterwards, in one transaction.")
}

/// The cause may quote a row, and the type's owner need not be allowed to read the table.
fn failed(cx: &Context, table: &Relation, part: Item, cause: SqlError) -> SqlError {
    if meaning::is_passing(&cause) {
        return cause;
    }
    let error = in_the_way(part.describe(&cx.namer()));
    if cx.catalog.acts_as(cx.path.role, table.owner) {
        return error.with_detail(format!("It would fail: {}.", cause.message));
    }
    error
}
