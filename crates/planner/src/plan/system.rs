//! Reading a system relation.

use std::sync::Arc;

use ledgerline_catalog::Relation;
use ledgerline_value::{Result, Type};

use super::{Need, Op, PlanNode, Planner, StoredQuery};
use crate::expr::{ColId, Expr, Kind};
use crate::logical::Logical;

/// The columns of `pg_class` that take reads of a table's pages, and the functions of its oid that give them.
const MEASURED_COLUMNS: [(&str, &str); 2] =
    [("reltuples", "ledgerline_reltuples"), ("relpages", "ledgerline_relpages")];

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
            let node = self.system(relation, columns);
            return self.filter(node, &need.filters);
        }
        let input = Logical::System { relation: relation.clone(), columns: stored };
        self.plan_compute(&input, &measured, need)
    }

    /// Plans the read of a system relation. Inside a subquery, its rows are computed only once for
    /// the statement.
    fn system(&mut self, relation: &Arc<Relation>, columns: &[ColId]) -> PlanNode {
        const ROWS: f64 = 1000.0;
        let node = PlanNode::leaf(Op::System(relation.clone()), columns, ROWS);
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
