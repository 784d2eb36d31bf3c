//! `EXPLAIN`.

use std::time::Instant;

use ledgerline_value::{NO_TYPMOD, Result, SqlError, Type, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{DefElem, ExplainStmt};

use super::{Body, Command, Plan, ResultColumn, compile_with};
use crate::Context;
use crate::bind::{Binder, Found};
use crate::exec::{Run, Spool};
use crate::plan::{Explain, Subject};

pub(super) struct Request {
    analyze: bool,
    costs: bool,
    timing: bool,
    summary: bool,
    names: Vec<String>,
}

fn setting(option: &DefElem) -> String {
    match option.arg.as_ref().and_then(|arg| arg.node.as_ref()) {
        Some(NodeEnum::String(word)) => word.sval.to_lowercase(),
        Some(NodeEnum::Integer(number)) => number.ival.to_string(),
        Some(NodeEnum::Boolean(truth)) => truth.boolval.to_string(),
        _ => "true".into(),
    }
}

pub(super) fn compile(cx: &Context, binder: Binder<'_>, statement: &ExplainStmt) -> Result<Plan> {
    let (mut analyze, mut costs, mut timing, mut summary) = (false, true, true, None);
    for option in &statement.options {
        let Some(NodeEnum::DefElem(option)) = &option.node else { continue };
        let (name, value) = (option.defname.as_str(), setting(option));
        let on = match value.as_str() {
            "text" if name == "format" => continue,
            _ if name == "format" => {
                return Err(SqlError::unsupported(format!("EXPLAIN in format {value}")));
            }
            "true" | "on" | "1" => true,
            "false" | "off" | "0" => false,
            _ => bail!(SYNTAX_ERROR, "{name} requires a Boolean value"),
        };
        match name {
            "analyze" => analyze = on,
            "costs" => costs = on,
            "timing" => timing = on,
            "summary" => summary = Some(on),
            "verbose" | "buffers" | "wal" | "settings" if !on => {}
            "verbose" | "buffers" | "wal" | "settings" => {
                return Err(SqlError::unsupported(format!("EXPLAIN option \"{name}\"")));
            }
            _ => bail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{name}\""),
        }
    }
    let subject = statement.query.as_ref().and_then(|query| query.node.as_ref());
    let Some(subject) = subject.filter(|subject| Plan::accepts(subject)) else {
        return Err(SqlError::unsupported("EXPLAIN of this kind of statement"));
    };
    let (plan, Found { names, .. }) = compile_with(cx, binder, subject)?;
    let column = ResultColumn {
        name: "QUERY PLAN".into(),
        ty: Type::Text,
        typmod: NO_TYPMOD,
        origin: (0, 0),
    };
    Ok(Plan {
        command: Command::Explain,
        columns: Some(vec![column]),
        modifies: plan.modifies.filter(|_| analyze),
        explain: Some(Request {
            analyze,
            costs,
            timing,
            summary: summary.unwrap_or(analyze),
            names,
        }),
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
        let began = Instant::now();
        if self.analyze {
            run.state.actuals = Some(Box::default());
            plan.run_to_end(run, None).await?;
        }
        let elapsed = began.elapsed();
        let mut text = Explain {
            cx: run.cx,
            names: self.names.clone(),
            costs: self.costs,
            timing: self.timing,
            actuals: run.state.actuals.as_deref(),
            lines: Vec::new(),
            subplans: Vec::new(),
        };
        plan.writes.iter().for_each(|(_, write)| text.add(Subject::Write(write)));
        text.add(match &plan.body {
            Body::Query(node) => Subject::Query(node),
            Body::Write(write) => Subject::Write(write),
        });
        if self.summary && self.analyze {
            text.lines.push(format!("Execution Time: {:.3} ms", elapsed.as_secs_f64() * 1e3));
        }
        text.lines.iter().try_for_each(|line| out.push(&[Value::text(line)]))
    }
}
