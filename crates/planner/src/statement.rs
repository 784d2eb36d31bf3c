//! Binding and planning a whole statement.

use std::sync::Arc;

use ledgerline_catalog::Oid;
use ledgerline_value::{Result, Type};
use pg_query::NodeEnum;

use crate::Command;
use crate::bind::{Binder, Found};
use crate::expr::Expr;
use crate::logical::{Branch, Write};
use crate::plan::{Company, PlanNode, Planner, Subject, WritePlan};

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
}

/// The main part of a statement, which gives its result.
pub enum Body {
    Query(Box<PlanNode>),
    Write(Box<WritePlan>),
}

impl Body {
    pub fn subject(&self) -> Subject<'_> {
        match self {
            Body::Query(node) => Subject::Query(node),
            Body::Write(write) => Subject::Write(write),
        }
    }
}

/// The main part before it is planned.
enum BoundBody {
    Query(Box<Branch>),
    Write(Box<Write>),
}

/// A column of a result, as it is described to a client.
#[derive(Clone, Debug, PartialEq)]
pub struct ResultColumn {
    pub name: String,
    pub ty: Type,
    pub typmod: i32,
    /// The table and `attnum` that it comes straight from, or zeros.
    pub origin: (Oid, i16),
}

/// Takes a `SELECT`, `INSERT`, `UPDATE`, `DELETE` or `MERGE`. The binder's settings decide whose
/// privileges count and what the parameters and variables are.
pub fn plan_statement(mut binder: Binder<'_>, node: &NodeEnum) -> Result<PlannedStatement> {
    // Bind all of it first, because how one write is planned depends on what the other parts do.
    let (bound, outputs) = match node {
        NodeEnum::SelectStmt(select) => {
            let query = binder.select(select)?;
            let (branch, outputs) = binder.branch(query)?;
            (BoundBody::Query(Box::new(branch)), Some(outputs))
        }
        statement => {
            let (write, outputs) = binder.write(statement)?;
            (BoundBody::Write(Box::new(write)), outputs)
        }
    };
    let mut planner = Planner::new(binder.env, binder.found.names.len());
    let mut found = binder.found;
    let param_types = found.param_types()?;
    let columns =
        outputs.map(|all| all.into_iter().map(|output| describe(&found, output)).collect());

    // Plan the writes in `WITH`, and then the main part.
    let side_writes = std::mem::take(&mut found.writes);
    let other_writes = !side_writes.is_empty();
    let routines = found.calls_routines;
    let plan_write = |planner: &mut Planner<'_>, write: Write| {
        let mentions =
            found.tables.iter().filter(|table| table.relation.oid == write.table.relation.oid);
        let other_mentions = mentions.count() > 1;
        let other_reads = found.tables.len() > 1;
        planner.plan_write(write, Company { other_writes, routines, other_reads, other_mentions })
    };
    let mut writes = Vec::new();
    for (id, write) in side_writes {
        writes.push((id, Arc::new(plan_write(&mut planner, write)?)));
    }
    let mut spares_its_table = false;
    let (command, body) = match bound {
        BoundBody::Query(query) => {
            let mut node = Box::new(planner.plan_branch(&query)?);
            spares_its_table = found.tables.len() == 1 && !other_writes && node.drop_futile_scan();
            (Command::Select, Body::Query(node))
        }
        BoundBody::Write(write) => {
            (write.target.event, Body::Write(Box::new(plan_write(&mut planner, *write)?)))
        }
    };

    let main_write = match &body {
        Body::Write(write) => Some(&**write),
        Body::Query(_) => None,
    };
    let mut all_writes = writes.iter().map(|(_, write)| &**write).chain(main_write);
    let runs_routines = routines || all_writes.any(WritePlan::may_fire_triggers);
    Ok(PlannedStatement {
        command,
        param_types,
        columns,
        writes,
        body,
        runs_routines,
        spares_its_table,
        found,
    })
}

fn describe(found: &Found, (name, expr): (String, Expr)) -> ResultColumn {
    let origin = found.tables.iter().find_map(|table| {
        let at = table.columns.iter().position(|id| Some(*id) == expr.as_column())?;
        (table.relation.columns[at].ty == expr.ty).then_some((table.relation.oid, at as i16 + 1))
    });
    ResultColumn { name, ty: expr.ty, typmod: expr.typmod, origin: origin.unwrap_or_default() }
}
