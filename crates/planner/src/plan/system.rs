//! Reading a system relation.

use std::sync::Arc;

use ledgerline_catalog::{ColumnId, Relation, RelationKind};
use ledgerline_value::{Result, Type};

use super::cost::SEEK_COST;
use super::key_match::Matcher;
use super::{KeyTerm, Need, Op, PlanNode, Planner, StoredQuery, SystemScan};
use crate::expr::{ColId, Expr, Kind};
use crate::logical::Logical;

/// The columns of `pg_class` that take reads of a table's pages, and the functions of its oid that give them.
const MEASURED_COLUMNS: [(&str, &str); 2] =
    [("reltuples", "ledgerline_reltuples"), ("relpages", "ledgerline_relpages")];

/// The catalogs that can compute the rows of one object alone, and the columns by which they find it.
const KEYS: [(&str, &[&str]); 10] = [
    ("columns", &["table_name"]),
    ("pg_attribute", &["attrelid"]),
    ("pg_class", &["oid", "relname"]),
    ("pg_constraint", &["conrelid"]),
    ("pg_index", &["indexrelid", "indrelid"]),
    ("pg_indexes", &["tablename", "indexname"]),
    ("pg_proc", &["oid", "proname"]),
    ("pg_tables", &["tablename"]),
    ("pg_type", &["oid", "typname"]),
    ("tables", &["table_name"]),
];
/// How many rows a system relation is taken to have.
const ROWS: f64 = 1000.0;

/// Returns a column by which a system relation finds an object, and the value that a filter gives it.
pub(super) fn system_key(
    relation: &Relation,
    columns: &[ColId],
    filters: &[Expr],
) -> Option<(ColumnId, Expr)> {
    let (_, keys) = KEYS.iter().find(|it| it.0 == relation.name)?;
    // A sequence is read as a system relation is, and may have any name.
    let RelationKind::System = relation.kind else { return None };
    let own = columns.iter().copied().collect();
    // The filter stays, so its value is computed once more. That must not show.
    let may_show = |it: &Expr| matches!(it.kind, Kind::Routine(_) | Kind::Subquery(_));
    keys.iter().find_map(|name| {
        let column = relation.column_id(name)?;
        let key = Expr::column(columns[column], Type::Unknown);
        // A name may stand for an object in each schema. To find those anew for each outer row would be
        // quadratic, where a hash table of the catalog is made once, and takes the schema as a key too.
        let is_name = relation.columns[column].ty != Type::Oid;
        let is_outer = |it: &Expr| matches!(it.kind, Kind::Column(_) | Kind::Outer(_));
        let is_unfit = |it: &Expr| may_show(it) || is_name && is_outer(it);
        match Matcher::new(filters, &own).take_equality(&key)? {
            KeyTerm::Value(value) if value.find(&is_unfit).is_none() => Some((column, value)),
            _ => None,
        }
    })
}

impl Planner<'_> {
    /// A column that has to be measured is computed only if it is read, and only for the rows that pass.
    pub(super) fn plan_system(
        &mut self,
        relation: &Arc<Relation>,
        columns: &[ColId],
        need: Need,
    ) -> Result<PlanNode> {
        let read = need.columns.and_read_by(&need.filters);
        let (mut stored, mut measured) = (columns.to_vec(), Vec::new());
        for (column, id) in
            relation.columns.iter().zip(&mut stored).filter(|(_, id)| read.contains(**id))
        {
            if let Some((_, name)) = MEASURED_COLUMNS.iter().find(|it| it.0 == column.name)
                && let [function] = (self.env.system_functions)(name)
            {
                let oid = vec![Expr::column(columns[0], Type::Oid)];
                measured.push((*id, Expr::new(Kind::System(function), oid, column.ty.clone())));
                *id = ColId(self.fresh_id());
            }
        }
        if measured.is_empty() {
            if let Some((column, value)) = system_key(relation, columns, &need.filters) {
                let key = Some((column, self.lower(&value, &[])?));
                let op = Op::System(Box::new(SystemScan { relation: relation.clone(), key }));
                let node = self.filter(PlanNode::leaf(op, columns, ROWS), &need.filters)?;
                return Ok(PlanNode { cost: SEEK_COST + node.rows, ..node });
            }
            let node = self.system(relation, columns);
            return self.filter(node, &need.filters);
        }
        let input = Logical::System { relation: relation.clone(), columns: stored };
        self.plan_compute(&input, &measured, need)
    }

    /// Plans the read of a system relation. Inside a subquery, its rows are computed only once for
    /// the statement.
    fn system(&mut self, relation: &Arc<Relation>, columns: &[ColId]) -> PlanNode {
        let scan = SystemScan { relation: relation.clone(), key: None };
        let node = PlanNode::leaf(Op::System(Box::new(scan)), columns, ROWS);
        if self.depth == 0 {
            return node;
        }
        let id = self.fresh_id();
        let name = relation.name.clone();
        let query = StoredQuery { id, name, node: Some(node), params: Vec::new() };
        let query = self.system.entry(relation.oid).or_insert(Arc::new(query));
        PlanNode::leaf(Op::Cte(query.clone()), columns, ROWS)
    }
}
