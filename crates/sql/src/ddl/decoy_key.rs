//! Giving a volume that lacks it the secret behind the salts of roles that do not exist.

use ledgerline_value::Result;

use super::attempt;
use crate::Context;
use crate::catalog::Database;

/// It runs as DDL, so that it neither undoes nor is undone by another change to the database.
pub(crate) async fn add(cx: &mut Context) -> Result<()> {
    attempt::run(cx, &(), |cx, ()| Box::pin(add_if_missing(cx))).await
}

async fn add_if_missing(cx: &mut Context) -> Result<()> {
    let mut database = Database::clone(cx.catalog.database());
    if database.decoy_key.is_some() {
        return Ok(());
    }
    database.decoy_key = Some(rand::random());
    cx.save(database).await
}
