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

use ledgerline_value::builtin::quote_ident;
use ledgerline_value::{Result, SqlError, error};
use pg_query::NodeEnum;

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
