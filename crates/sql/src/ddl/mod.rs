//! Statements that change the catalog.

use ledgerline_value::{Result, SqlError};
use pg_query::NodeEnum;

use crate::Context;

/// Runs any statement that is not a query or the session's own, and returns its command tag.
pub async fn execute(_cx: &mut Context, _statement: &NodeEnum) -> Result<String> {
    Err(SqlError::unsupported("this statement"))
}
