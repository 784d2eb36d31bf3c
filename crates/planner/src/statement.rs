//! Binding and planning a whole statement.

use std::sync::Arc;

use ledgerline_catalog::Oid;
use ledgerline_value::{FullType, Result, Type, Value};
use pg_query::NodeEnum;

use crate::bind::{Binder, Found};
use crate::expr::Expr;
use crate::logical::{Branch, Table, Write};
use crate::plan::{Company, Informed, PlanNode, Planner, Subject, WritePlan};
use crate::{Command, PlanEnv, TableStatistics, ValueProbes, Visibility};

pub struct PlannedStatement {
    pub command: Command,
    pub param_types: Vec<Type>,
    /// The columns of the result. They are `None` for a write without `RETURNING`.
    pub columns: Option<Vec<ResultColumn>>,
    /// The writes in `WITH`, each with its CTE's id, and each after those that it reads.
    pub writes: Vec<(usize, Arc<WritePlan>)>,
    pub body: Body,
    /// Whether a function or a trigger, and so DDL, may run while it does.
    pub runs_routines: bool,
    /// Whether it names one table, and never looks at that. The session's DDL may then change it.
    pub spares_its_table: bool,
    pub found: Found,
    /// Set if statistics might lead to a better plan.
    pub bound: Option<BoundStatement>,
}

/// The main part of a statement, which gives its result.
pub enum Body {
    Query(Box<PlanNode>),
    Write(Box<WritePlan>),
}

impl Body {
    /// Returns its query, or the one that finds the rows to write.
    pub fn source(&self) -> Option<&PlanNode> {
        match self {
            Body::Query(node) => Some(node),
            Body::Write(write) => write.source(),
        }
    }

    pub fn subject(&self) -> Subject<'_> {
        match self {
            Body::Query(node) => Subject::Query(node),
            Body::Write(write) => Subject::Write(write),
        }
    }
}

/// The main part before it is planned.
#[derive(Clone)]
enum BoundBody {
    Query(Arc<Branch>),
    Write(Box<Write>),
}

/// A statement whose names, types and privileges are settled. All its plans mean the same.
#[derive(Clone)]
pub struct BoundStatement {
    writes: Vec<(usize, Write)>,
    body: BoundBody,
    /// Each mention of a table.
    pub tables: Vec<Arc<Table>>,
    /// The positions in `tables` of those whose policies hide rows. A plan must be given the statistics
    /// of their visible rows.
    pub secured: Vec<(usize, Visibility)>,
    informed: Informed,
    calls_routines: bool,
    next_id: usize,
}

/// The part of a [`PlannedStatement`] that differs between its plans.
pub struct Operators {
    pub writes: Vec<(usize, Arc<WritePlan>)>,
    pub body: Body,
    /// Set if the parameters' values might lead to a better plan.
    pub wants_values: Option<ValueProbes>,
    /// See [`crate::plan::outline`]. A write by its key has subqueries that are beneath no operator.
    pub outline_of_subqueries: u64,
}

impl BoundStatement {
    /// Plans it with the statistics of each of its `tables`. Unless `values` is empty, the plan is
    /// right only for those values of the parameters.
    pub fn plan(
        &self,
        env: PlanEnv<'_>,
        statistics: &[Arc<TableStatistics>],
        values: &[Value],
    ) -> Result<Operators> {
        let tables: Vec<_> = self.tables.iter().cloned().zip(statistics.iter().cloned()).collect();
        let mut planner = Planner::new(env, self.next_id).informed(self.informed, &tables, values);
        let operators = self.clone().plan_with(&mut planner)?;
        Ok(Operators { outline_of_subqueries: planner.outline_of_subqueries(), ..operators })
    }

    /// Plans the writes in `WITH`, and then the main part.
    fn plan_with(self, planner: &mut Planner<'_>) -> Result<Operators> {
        let (other_writes, routines) = (!self.writes.is_empty(), self.calls_routines);
        let plan_write = |planner: &mut Planner<'_>, write: Write| {
            let (catalog, written) = (planner.env.catalog, write.table.relation.oid);
            let mentions =
                self.tables.iter().filter(|table| catalog.share_rows(table.relation.oid, written));
            let other_mentions = mentions.count() > 1;
            let other_reads = self.tables.len() > 1;
            planner
                .plan_write(write, Company { other_writes, routines, other_reads, other_mentions })
        };
        let mut writes = Vec::new();
        for (id, write) in self.writes {
            writes.push((id, Arc::new(plan_write(planner, write)?)));
        }
        let body = match self.body {
            BoundBody::Query(query) => Body::Query(Box::new(planner.plan_branch(&query)?)),
            BoundBody::Write(write) => Body::Write(Box::new(plan_write(planner, *write)?)),
        };
        Ok(Operators {
            writes,
            body,
            wants_values: planner.wants_values(),
            outline_of_subqueries: 0,
        })
    }
}

/// A column of a result, as it is described to a client.
#[derive(Clone, Debug, PartialEq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: Type,
    pub typmod: i32,
    /// The table and `attnum` that it comes straight from, or zeros.
    pub origin: (Oid, i16),
    /// Its collation, if that is not its type's.
    pub collation: Option<ledgerline_catalog::Collation>,
}

impl ResultColumn {
    pub fn full_type(&self) -> FullType {
        FullType { ty: self.ty.clone(), typmod: self.typmod, collation: self.collation }
    }
}

/// Takes a `SELECT`, `INSERT`, `UPDATE`, `DELETE` or `MERGE`. The binder's settings decide whose
/// privileges count and what the parameters and variables are.
pub fn plan_statement(mut binder: Binder<'_>, node: &NodeEnum) -> Result<PlannedStatement> {
    // Bind all of it first, because how one write is planned depends on what the other parts do.
    let (body, outputs) = match node {
        NodeEnum::SelectStmt(select) => {
            let query = binder.select(select)?;
            let (branch, outputs) = binder.branch(query)?;
            (BoundBody::Query(Arc::new(branch)), Some(outputs))
        }
        statement => {
            let (write, outputs) = binder.write(statement)?;
            (BoundBody::Write(Box::new(write)), outputs)
        }
    };
    let mut planner = Planner::new(binder.env, binder.found.names.len());
    let columns =
        outputs.map(|all| all.into_iter().map(|output| describe(&binder, output)).collect());
    let mut found = binder.found;
    let param_types = found.param_types()?;

    let (command, is_by_key) = match &body {
        BoundBody::Query(_) => (Command::Select, false),
        BoundBody::Write(write) => (write.target.event, write.is_by_key()),
    };
    let bound = BoundStatement {
        writes: std::mem::take(&mut found.writes),
        body,
        tables: found.tables.clone(),
        secured: Vec::new(),
        informed: Informed::Everywhere,
        calls_routines: found.calls_routines,
        next_id: found.names.len(),
    };
    // Planning consumes a write, and the commonest ones leave no choice that is worth a copy.
    let copy = (found.tables.len() > usize::from(is_by_key)).then(|| bound.clone());
    let Operators { writes, mut body, .. } = bound.plan_with(&mut planner)?;
    let spares_its_table = match &mut body {
        Body::Query(node) => {
            found.tables.len() == 1 && writes.is_empty() && node.drop_futile_scan()
        }
        Body::Write(_) => false,
    };

    let main_write = match &body {
        Body::Write(write) => Some(&**write),
        Body::Query(_) => None,
    };
    let mut all_writes = writes.iter().map(|(_, write)| &**write).chain(main_write);
    let runs_routines = found.calls_routines || all_writes.any(|it| it.effects.runs_routines);
    Ok(PlannedStatement {
        command,
        param_types,
        columns,
        writes,
        body,
        runs_routines,
        spares_its_table,
        found,
        bound: copy.and_then(|copy| {
            let informed = planner.wants_statistics()?;
            Some(BoundStatement { informed, secured: planner.visibilities(&copy.tables)?, ..copy })
        }),
    })
}

fn describe(binder: &Binder<'_>, (name, expr): (String, Expr)) -> ResultColumn {
    let (found, collation) = (&binder.found, binder.collation_to_declare(&expr));
    let origin = expr.as_column().and_then(|id| {
        let views = found.views.iter().rev();
        let views = views.map(|(view, ids)| (view, ids.iter().position(|it| *it == Some(id))));
        let tables = found.tables.iter();
        let tables = tables.map(|it| (&it.relation, it.columns.iter().position(|it| *it == id)));
        let (relation, at) = views.chain(tables).find_map(|(it, at)| Some((it, at?)))?;
        (relation.columns.get(at)?.ty == expr.ty).then_some((relation.oid, at as i16 + 1))
    });
    ResultColumn {
        name,
        ty: expr.ty,
        typmod: expr.typmod,
        origin: origin.unwrap_or_default(),
        collation,
    }
}
