//! Giving an older volume what a new one has: the secret behind the salts of roles that do not exist,
//! and the standard databases.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Database, DatabaseId, PUBLIC, Privileges};
use ledgerline_value::Result;

use crate::Context;
use crate::ddl::attempt;
use crate::session::{Session, SharedState};

/// It runs as DDL, so that it neither undoes nor is undone by another change.
pub(super) async fn add(node: &Arc<SharedState>) -> Result<()> {
    let cx = &mut Session::in_background(node, DatabaseId::FIRST).cx;
    cx.begin();
    attempt::run(cx, &(), |cx, ()| Box::pin(add_missing(cx))).await?;
    cx.commit().await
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
