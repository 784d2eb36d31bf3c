//! Giving an older volume what a new one has: the secret behind the salts of roles that do not exist,
//! and the standard databases.

use ledgerline_catalog::{Catalog, Database, DatabaseId, PUBLIC, Privileges};
use ledgerline_value::Result;

use crate::Context;
use crate::ddl::attempt;

pub(crate) fn is_needed(catalog: &Catalog) -> bool {
    catalog.first_database().decoy_key.is_none() || !has_standard_databases(catalog)
}

/// It runs as DDL, so that it neither undoes nor is undone by another change.
pub(crate) async fn run(cx: &mut Context) -> Result<()> {
    attempt::run(cx, &(), |cx, ()| Box::pin(add_missing(cx))).await
}

fn has_standard_databases(catalog: &Catalog) -> bool {
    catalog.database_with(DatabaseId::TEMPLATE0).is_some()
}

async fn add_missing(cx: &mut Context) -> Result<()> {
    let first = cx.catalog.first_database().clone();
    if first.decoy_key.is_none() {
        cx.save(Database { decoy_key: Some(rand::random()), ..Database::clone(&first) }).await?;
    }
    if !has_standard_databases(&cx.catalog) {
        // A role that was kept out of the only database must not gain a way in.
        let usual = Privileges::CONNECT.with(Privileges::TEMPORARY);
        let open = cx.catalog.privileges(PUBLIC, &*first).contains(usual);
        for database in Database::furnish_standard(&mut cx.txn, open).await? {
            cx.save(database).await?;
        }
    }
    Ok(())
}
