//! The one write to a system table that `pg_dump` makes. Before it drops a template, it sends
//! `UPDATE pg_catalog.pg_database SET datistemplate = false WHERE datname = '…'`, which unlike
//! `ALTER DATABASE` passes if there is no such database.

use ledgerline_value::{Result, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::a_const::Val;
use pg_query::protobuf::{AExprKind, Node, UpdateStmt};

use crate::Context;
use crate::ddl::syntax::strings;

pub(crate) struct TemplateUpdate<'a> {
    database: &'a str,
    is_template: bool,
}

fn inner(node: &Option<Box<Node>>) -> Option<&NodeEnum> {
    node.as_ref()?.node.as_ref()
}

fn constant(node: &Option<Box<Node>>) -> Option<&Val> {
    if let NodeEnum::AConst(constant) = inner(node)? { constant.val.as_ref() } else { None }
}

impl<'a> TemplateUpdate<'a> {
    /// Returns `None` unless the statement has just that form.
    pub fn of(update: &'a UpdateStmt) -> Option<Self> {
        let table = update.relation.as_ref()?;
        if table.relname != "pg_database" || table.schemaname != "pg_catalog" {
            return None;
        }
        let [Node { node: Some(NodeEnum::ResTarget(set)) }] = &update.target_list[..] else {
            return None;
        };
        let NodeEnum::AExpr(test) = inner(&update.where_clause)? else { return None };
        let (NodeEnum::ColumnRef(column), Val::Sval(name), Val::Boolval(value)) =
            (inner(&test.lexpr)?, constant(&test.rexpr)?, constant(&set.val)?)
        else {
            return None;
        };
        let fits = table.catalogname.is_empty()
            && update.with_clause.is_none()
            && update.from_clause.is_empty()
            && update.returning_clause.is_none()
            && set.name == "datistemplate"
            && set.indirection.is_empty()
            && test.kind() == AExprKind::AexprOp
            && strings(&test.name) == ["="]
            && column.fields.len() == 1
            && strings(&column.fields) == ["datname"];
        fits.then_some(TemplateUpdate { database: &name.sval, is_template: value.boolval })
    }

    /// Returns the number of rows that it changed.
    pub async fn run(self, cx: &mut Context) -> Result<u64> {
        if !cx.catalog.is_superuser(cx.path.role) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied for table pg_database");
        }
        if cx.catalog.find_database(self.database).is_err() {
            return Ok(0);
        }
        let mut database = super::draft(cx, self.database)?;
        database.is_template = self.is_template;
        cx.save(database).await.map(|()| 1)
    }
}
