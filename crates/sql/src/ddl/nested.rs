//! DDL in a function that other DDL has called.
//!
//! `ALTER TABLE`, `CREATE INDEX` and their kin work on a copy of a definition, run users' functions
//! over the rows, and then save the copy. If such a function dropped a type, a function or an index
//! that the copy names, saving the copy would leave a definition whose parts are gone.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Column, Object, Oid, Relation};
use ledgerline_value::{Result, Type, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::ObjectType;

use super::syntax::refuse;
use crate::Context;

/// The outermost running DDL statement whose functions must leave existing objects alone.
#[derive(Clone)]
pub(crate) struct OuterDdl {
    /// The session's `call_depth` as it began. Anything deeper is one of its functions.
    call_depth: usize,
    /// As it began.
    catalog: Arc<Catalog>,
}

/// Whether the functions that a statement calls may change existing objects. `TRUNCATE` holds no copy
/// while its triggers run, and `CREATE TABLE AS` calls [`Context::settle_new_table`] afterwards.
pub(super) fn allows_nested_ddl(statement: &NodeEnum) -> bool {
    match statement {
        NodeEnum::TruncateStmt(_) | NodeEnum::SelectStmt(_) => true,
        NodeEnum::CreateTableAsStmt(create) => create.objtype() != ObjectType::ObjectMatview,
        _ => false,
    }
}

impl Context {
    /// Runs `work`, during which no function that it calls may change an existing object.
    pub(super) async fn without_nested_ddl<T>(
        &mut self,
        work: impl AsyncFnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        let outer = self.session.request.outer_ddl.clone();
        let this =
            OuterDdl { call_depth: self.session.request.call_depth, catalog: self.catalog.clone() };
        self.session.request.outer_ddl.get_or_insert(this);
        let result = work(self).await;
        self.session.request.outer_ddl = outer;
        result
    }

    /// Call before saving or erasing an object.
    ///
    /// A function that the statement itself names may make objects of its own. One that runs in an
    /// index build or a rewrite may not: the index's name is not taken yet, and a `DROP` has already
    /// listed what depends on its target.
    pub(super) fn refuse_nested_ddl(&self, object: Oid) -> Result<()> {
        let Some(outer) = &self.session.request.outer_ddl else { return Ok(()) };
        let is_nested = self.session.request.call_depth > outer.call_depth;
        let is_harmless = outer.catalog.object(object).is_none() && !self.is_restricted();
        refuse(is_nested && !is_harmless, "this DDL in a function that other DDL has called")
    }

    /// Brings a table that is not saved yet up to date with any DDL that its query has run since
    /// `before`. Such DDL has neither rewritten nor tested its rows.
    pub(super) fn settle_new_table(&self, table: &mut Relation, before: &Catalog) -> Result<()> {
        let catalog = &self.catalog;
        let has_types = table.columns.iter().all(|it| catalog.type_by_oid(it.ty.oid()).is_some());
        if !has_types
            || catalog.schema(table.schema).is_none()
            || catalog.role(table.owner).is_none()
        {
            bail!(
                OBJECT_IN_USE,
                "the schema, the owner or a type of \"{}\" was dropped while it was being filled",
                table.name
            );
        }
        let mut has_changed =
            |ty: &Type| match [before, catalog].map(|it| it.type_definition(ty.oid())) {
                [Some(Object::Relation(old)), Some(Object::Relation(new))] => {
                    let field = |it: &Column| (it.dropped, it.full_type());
                    !old.columns.iter().map(field).eq(new.columns.iter().map(field))
                }
                [Some(Object::Domain(old)), Some(Object::Domain(new))] => {
                    (old.not_null, &old.checks) != (new.not_null, &new.checks)
                }
                _ => false,
            };
        let has_new_type = table.columns.iter().any(|it| it.ty.any_part(&mut has_changed));
        refuse(has_new_type, "altering a type of a new table while it is being filled")?;
        table.acl = catalog.initial_acl(table.owner, table.schema, table.kind.object_class());
        self.require_free(table.schema, &table.name)
    }
}
