//! `EXPLAIN`.

mod document;
mod options;
mod report;

use std::time::{Duration, Instant};

use ledgerline_engine::usage::Usage;
use ledgerline_planner::bind::{Binder, Found};
use ledgerline_planner::plan::{Actual, Explain, Subject};
use ledgerline_planner::{Body, Command};
use ledgerline_value::interrupt::checkpoint;
use ledgerline_value::panics::metered;
use ledgerline_value::{Result, SqlError, Value};
use pg_query::NodeEnum;
use pg_query::protobuf::{ExecuteStmt, ExplainStmt, Node};

use self::document::Format;
pub(crate) use self::options::Options;
use self::report::Report;
use super::{Plan, compile_finding};
use crate::Context;
use crate::exec::{Run, Spool, add_cost};
use crate::settings::table::DEFINITIONS;

pub(super) struct Request {
    options: Options,
    names: Vec<String>,
    planning_time: Duration,
}

fn inner(query: &Option<Box<Node>>) -> Option<&NodeEnum> {
    query.as_ref()?.node.as_ref()
}

/// The subject of an `EXPLAIN EXECUTE`. Its plan is one session's, so it is made when it runs.
pub(crate) fn executed(statement: &ExplainStmt) -> Option<&ExecuteStmt> {
    match inner(&statement.query)? {
        NodeEnum::ExecuteStmt(execute) => Some(execute),
        _ => None,
    }
}

pub(super) fn compile(cx: &Context, binder: Binder<'_>, statement: &ExplainStmt) -> Result<Plan> {
    let options = Options::of(statement)?;
    let subject = match inner(&statement.query) {
        Some(NodeEnum::DeclareCursorStmt(cursor)) => inner(&cursor.query),
        Some(NodeEnum::CreateTableAsStmt(create)) if !options.analyze => inner(&create.query),
        subject => subject,
    };
    let Some(subject) = subject.filter(|subject| Plan::accepts(subject)) else {
        return Err(SqlError::unsupported("EXPLAIN of this kind of statement"));
    };
    let began = Instant::now();
    let (plan, names) = compile_finding(cx, binder, subject, |found: Found| found.names)?;
    Ok(Plan {
        command: Command::Explain,
        columns: Some(vec![options.column()]),
        modifies: plan.modifies.filter(|_| options.analyze),
        explain: Some(Request { options, names, planning_time: began.elapsed() }),
        ..plan
    })
}

impl Request {
    pub(super) async fn answer(
        &self,
        plan: &Plan,
        run: &mut Run<'_>,
        out: &mut Spool,
    ) -> Result<()> {
        let mut whole = None;
        if self.options.analyze {
            run.state.actuals = Some(Box::default());
            let began = (Instant::now(), Usage::now());
            let count = plan.run_to_end(run, None).await?;
            let is_silent = matches!(&plan.body, Body::Write(write) if write.returning.is_none());
            let actual = whole.insert(Actual::default());
            add_cost(actual, began, true, if is_silent { 0 } else { count });
        }
        let (rows, _memory) = metered(|| Ok(self.rows(plan, run, whole)))?;
        for row in rows {
            out.push(&[row])?;
            run.cx.spend(1).await?;
        }
        Ok(())
    }

    /// `whole` is what the statement took, if it was run.
    fn rows(&self, plan: &Plan, run: &Run<'_>, whole: Option<Actual>) -> Vec<Value> {
        let (options, actuals) = (&self.options, run.state.actuals.as_deref());
        let mut outline =
            Explain::new(run.cx.plan_env(), self.names.clone(), actuals, options.verbose);
        for (_, write) in &plan.writes {
            outline.add(Subject::Write(write));
        }
        outline.add(plan.body.subject());
        let mut steps = outline.into_steps();
        // A write is no operator, so it is shown with the cost of the whole statement.
        if let Some(main) = steps.iter_mut().rfind(|step| step.depth == 0) {
            main.actual = main.actual.or(whole);
        }
        let report = Report {
            options,
            steps: &steps,
            settings: if options.settings { planner_settings(run.cx) } else { Vec::new() },
            planning_time: self.planning_time,
            execution_time: whole.map(|whole| whole.time),
        };
        match options.format {
            None => report.lines().inspect(|_| checkpoint()).map(Value::text).collect(),
            Some(Format::Json) => vec![Value::Json(report.document(Format::Json).into())],
            Some(format) => vec![Value::text(report.document(format))],
        }
    }
}

/// The settings that bear on plans in PostgreSQL, and that differ from their defaults.
fn planner_settings(cx: &Context) -> Vec<(&'static str, String)> {
    const PREFIXES: [&str; 7] =
        ["enable_", "effective_", "jit", "max_parallel_", "plan_", "search_path", "work_mem"];
    let known = DEFINITIONS.iter().filter(|it| PREFIXES.iter().any(|p| it.name.starts_with(p)));
    let changed = known.filter_map(|it| {
        let value = cx.session.settings.get(it.name).filter(|value| *value != it.default)?;
        Some((it.name, value.to_owned()))
    });
    changed.collect()
}
