//! Binding `TABLESAMPLE`.
//!
//! A row is in the sample if a hash of its key and a seed is low enough. So a join that reads the table twice gets the same
//! rows, and so does a later query with the same `REPEATABLE`. `SYSTEM` samples as `BERNOULLI` does, and both read every row.

use ledgerline_catalog::parse::parse_expression;
use ledgerline_value::{Result, SqlError, Type, bail};
use pg_query::protobuf::{Node, RangeTableSample};

use super::{Binder, ExprContext, strings};
use crate::expr::Expr;
use crate::logical::{Logical, Table};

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
            Some(seed) => self.sample_argument(seed, &Type::Float8)?,
            // Such a subquery runs once for the statement.
            None => self.sample_argument(
                &parse_expression("(SELECT pg_catalog.random())")?,
                &Type::Float8,
            )?,
        };
        let args = vec![Expr::column(table.key, Type::Bytea), percent, seed];
        Ok(rows.filter(vec![self.plain_call("pg_catalog", "ledgerline_is_sampled", args, &[])?]))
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
