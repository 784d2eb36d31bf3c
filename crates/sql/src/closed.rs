//! Closing a database to writes, as `import --return` does before it hands over to PostgreSQL.
//!
//! `default_transaction_read_only` is not enough for that. It is read at login, a client can override it with
//! `BEGIN READ WRITE`, and a session on a replica keeps its old value when that replica becomes the writer.
//!
//! ```sql
//! ALTER DATABASE shop SET ledgerline.closed_by = 'import --return';
//! ```
//!
//! After this, each statement that would change a row, a sequence or a definition of `shop` fails, for every role.
//! The rule is read from the statement's own catalog, so it holds through failovers. A transaction that is open
//! already may still commit, and whoever closes the database must end those.

use ledgerline_catalog::Database;
use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Result, SqlError, error};
use pg_query::NodeEnum;
use pg_query::protobuf::ObjectType;

use crate::Context;
use crate::settings::table::CLOSED_BY;

impl Context {
    /// Call before a write, once the catalog is that of the statement.
    #[inline]
    pub(crate) fn require_open(&self) -> Result<()> {
        let database = self.catalog.database();
        match database.settings.iter().find(|(name, _)| name == CLOSED_BY) {
            Some((_, closer)) if !closer.is_empty() => Err(refusal(&database.name, closer)),
            _ => Ok(()),
        }
    }
}

/// Call when a database's settings have changed. A dump stores them before its first table, so the restore of a closed
/// database would close the new one, and fail from there on. A closing that ends with `in database CLUSTER/OID` is
/// therefore not taken by any other database. One that stands already stays, as on a restored volume.
pub(crate) fn drop_foreign_closing(
    cx: &Context,
    before: &[(String, String)],
    database: &mut Database,
) {
    let Some(cluster) = cx.txn.cluster() else { return };
    let own = format!("{cluster}/{}", database.id.0);
    database.settings.retain(|setting @ (name, closer)| {
        let is_foreign = closer.rsplit_once(" in database ").is_some_and(|(_, of)| of != own);
        name != CLOSED_BY || !is_foreign || before.contains(setting)
    });
}

#[cold]
fn refusal(database: &str, closer: &str) -> SqlError {
    error!(READ_ONLY_SQL_TRANSACTION, "database \"{database}\" was closed to writes by {closer}")
        .with_hint(format!(
            "Write to the server that has taken over. If none has, a superuser can run ALTER DATABASE {} RESET {CLOSED_BY}.",
            quote_ident(database)
        ))
}

/// Whether a closed database still takes this DDL. Roles and databases belong to the whole volume, and an index
/// that is rebuilt has the same rows.
pub(crate) fn permits(statement: &NodeEnum) -> bool {
    use NodeEnum::*;
    let is_shared = |kind| matches!(kind, ObjectType::ObjectRole | ObjectType::ObjectDatabase);
    match statement {
        RenameStmt(it) => return is_shared(it.rename_type()),
        AlterOwnerStmt(it) => return is_shared(it.object_type()),
        GrantStmt(it) => return is_shared(it.objtype()),
        CommentStmt(it) => return is_shared(it.objtype()),
        _ => {}
    }
    matches!(
        statement,
        AlterDatabaseSetStmt(_)
            | AlterDatabaseStmt(_)
            | CreatedbStmt(_)
            | DropdbStmt(_)
            | CreateRoleStmt(_)
            | AlterRoleStmt(_)
            | AlterRoleSetStmt(_)
            | GrantRoleStmt(_)
            | DropRoleStmt(_)
            | ReindexStmt(_)
    )
}
