//! Binding `TABLESAMPLE`.
//!
//! A row is in the sample if a hash of its key and a seed is low enough. So a join that reads the table twice gets the same
//! rows, and so does a later query with the same `REPEATABLE`. `SYSTEM` samples as `BERNOULLI` does, and both read every row.
//!
//! Whoever knows the seed learns a bit of each key from each sample. So only a role that may read the key chooses one.

use ledgerline_catalog::parse::parse_expression;
use ledgerline_catalog::{Privileges, Relation};
use ledgerline_value::{Result, SqlError, Type, bail};
use pg_query::protobuf::{Node, RangeTableSample};

use super::{Binder, ExprContext, strings};
use crate::expr::Expr;
use crate::logical::{Logical, Table};

/// Such a subquery runs once for the statement. A client could foretell `random()`.
const SECRET_SEED: &str =
    "(SELECT pg_catalog.hashtextextended(pg_catalog.gen_random_uuid()::pg_catalog.text, 0))";

impl Binder<'_> {
    /// `table` is what `rows` reads, unless that is no table.
    pub(super) fn sampled(
        &mut self,
        rows: Logical,
        table: Option<&Table>,
        sample: &RangeTableSample,
    ) -> Result<Logical> {
        let Some(table) = table else {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "TABLESAMPLE clause can only be applied to tables and materialized views"
            );
        };
        if self.choices().is_some() {
            return Err(SqlError::unsupported("TABLESAMPLE in a stored definition"));
        }
        let method = strings(&sample.method).join(".");
        if !matches!(method.trim_start_matches("pg_catalog."), "system" | "bernoulli") {
            bail!(UNDEFINED_OBJECT, "tablesample method {method} does not exist");
        }
        let [percent] = &sample.args[..] else {
            bail!(INVALID_TABLESAMPLE_ARGUMENT, "tablesample method {method} requires 1 argument");
        };
        let percent = self.sample_argument(percent, &Type::Float4)?;
        let seed = match &sample.repeatable {
            Some(_) if !self.may_read_key(&table.relation) => {
                let what = "TABLESAMPLE with REPEATABLE on a table whose key the role may not read";
                return Err(SqlError::unsupported(what).with_hint("Leave REPEATABLE out."));
            }
            Some(seed) => self.sample_argument(seed, &Type::Float8)?,
            None => self.sample_argument(&parse_expression(SECRET_SEED)?, &Type::Float8)?,
        };
        let args = vec![Expr::column(table.key, Type::Bytea), percent, seed];
        Ok(rows.filter(vec![self.plain_call("pg_catalog", "ledgerline_is_sampled", args, &[])?]))
    }

    /// A partitioned table's key names the row's partition, whose own key may have any columns.
    fn may_read_key(&self, table: &Relation) -> bool {
        let (catalog, Some(role)) = (self.env.catalog, self.reader) else { return true };
        let may_read = |id| catalog.column_privileges(role, table, id).contains(Privileges::SELECT);
        let key = table.table().and_then(|table| table.primary_key.as_ref());
        let is_in_key = |id| table.is_partitioned() || key.is_some_and(|key| key.reads(id));
        table.live_columns().all(|(id, _)| may_read(id) || !is_in_key(id))
    }

    fn sample_argument(&mut self, node: &Node, ty: &Type) -> Result<Expr> {
        let value = self.expr_in(ExprContext::plain("TABLESAMPLE"), node)?;
        if value.is_volatile() || !value.columns().is_empty() {
            return Err(SqlError::unsupported(
                "an argument of TABLESAMPLE that is volatile or reads a column",
            ));
        }
        self.argument_of("TABLESAMPLE", value, ty)
    }
}
