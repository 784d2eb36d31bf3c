//! `CREATE SCHEMA`.

use ledgerline_catalog::{Privileges, Schema};
use ledgerline_value::{Result, bail};
use pg_query::protobuf::CreateSchemaStmt;

use super::syntax::refuse;
use crate::Context;

pub(super) fn check_new_name(cx: &Context, name: &str) -> Result<()> {
    if name.starts_with("pg_") {
        bail!(RESERVED_NAME, "unacceptable schema name \"{name}\"");
    }
    if cx.catalog.schema_named(name).is_some() {
        bail!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists");
    }
    Ok(())
}

pub(super) async fn create(cx: &mut Context, statement: &CreateSchemaStmt) -> Result<()> {
    refuse(!statement.schema_elts.is_empty(), "CREATE SCHEMA with objects inside it")?;
    let owner =
        statement.authrole.as_ref().map_or(Ok(cx.path.role), |spec| cx.specified_role(spec))?;
    let owner_name = cx.catalog.role_name(owner).to_owned();
    cx.catalog.require(cx.path.role, &**cx.catalog.database(), Privileges::CREATE)?;
    if !cx.catalog.is_member_of(cx.path.role, owner) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{owner_name}\"");
    }
    let name =
        if statement.schemaname.is_empty() { owner_name } else { statement.schemaname.clone() };
    if !cx.should_create(statement.if_not_exists, |cx| check_new_name(cx, &name))? {
        return Ok(());
    }
    let oid = cx.new_oids(1)?;
    cx.save(Schema { oid, name, owner, acl: None, comment: None }).await
}
