//! `EXPLAIN`.

use std::time::Instant;

use ledgerline_value::{NO_TYPMOD, Result, SqlError, Type, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{DefElem, ExplainStmt};

use super::{Body, Command, Plan, ResultColumn, compile_with};
use crate::Context;
use crate::bind::{Binder, Found};
use crate::exec::{Actual, Run, Spool};
use crate::plan::{Explain, Step, Subject};

pub(super) struct Request {
    analyze: bool,
    costs: bool,
    timing: bool,
    summary: bool,
    as_json: bool,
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
    let mut as_json = false;
    for option in &statement.options {
        let Some(NodeEnum::DefElem(option)) = &option.node else { continue };
        let (name, value) = (option.defname.as_str(), setting(option));
        let on = match value.as_str() {
            "text" | "json" if name == "format" => {
                as_json = value == "json";
                continue;
            }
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
        ty: if as_json { Type::Json } else { Type::Text },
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
            as_json,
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

            actuals: run.state.actuals.as_deref(),
            steps: Vec::new(),
            subplans: Vec::new(),
        };
        plan.writes.iter().for_each(|(_, write)| text.add(Subject::Write(write)));
        text.add(match &plan.body {
            Body::Query(node) => Subject::Query(node),
            Body::Write(write) => Subject::Write(write),
        });
        let took = (self.summary && self.analyze).then_some(elapsed.as_secs_f64() * 1e3);
        if self.as_json {
            return out.push(&[Value::Json(self.json(&text.steps, took).into())]);
        }
        let lines = text.steps.iter().flat_map(|step| self.lines(step));
        let mut lines = lines.chain(took.map(|ms| format!("Execution Time: {ms:.3} ms")));
        lines.try_for_each(|line| out.push(&[Value::text(line)]))
    }

    fn lines(&self, step: &Step) -> Vec<String> {
        let indent = |columns: usize| " ".repeat(columns);
        let margin = (step.depth * 6).checked_sub(4).map(indent);
        let mut heading =
            margin.as_ref().map(|margin| format!("{margin}->  ")).unwrap_or_default() + &step.title;
        if let Some((cost, rows, width)) = step.estimate.filter(|_| self.costs) {
            heading += &format!("  (cost=0.00..{cost:.2} rows={rows:.0} width={width})");
        }
        heading.extend(step.actual.map(|actual| match each_loop(actual) {
            None => " (never executed)".into(),
            Some((ms, rows)) if self.timing => {
                format!(" (actual time=0.000..{ms:.3} rows={rows} loops={})", actual.loops)
            }
            Some((_, rows)) => format!(" (actual rows={rows} loops={})", actual.loops),
        }));
        let subplan = step.subplan.map(|id| format!("{}SubPlan {id}", margin.unwrap_or_default()));
        let details = step
            .details
            .iter()
            .map(|(label, text)| format!("{}{label}: {text}", indent(step.depth * 6 + 2)));
        subplan.into_iter().chain([heading]).chain(details).collect()
    }

    /// It is written flat, since a plan may be deeper than a recursive writer could go.
    fn json(&self, steps: &[Step], took: Option<f64>) -> String {
        let mut out = String::from("[{\"Plan\": ");
        // The writes in `WITH` come first in the outline. Here they are the main step's inputs.
        let main = steps.iter().rposition(|step| step.depth == 0).unwrap_or(0);
        let writes = steps[..main].iter().map(|step| (step, step.depth + 1));
        let mut steps =
            steps[main..].iter().map(|step| (step, step.depth)).chain(writes).peekable();
        while let Some((step, depth)) = steps.next() {
            let members =
                self.members(step).into_iter().map(|(key, value)| format!("\"{key}\": {value}"));
            out += &format!("{{{}", members.collect::<Vec<_>>().join(", "));
            out += &match steps.peek() {
                Some((_, next)) if *next > depth => ", \"Plans\": [".into(),
                Some((_, next)) => format!("}}{}, ", "]}".repeat(depth - next)),
                None => format!("}}{}", "]}".repeat(depth)),
            };
        }
        out.extend(took.map(|ms| format!(", \"Execution Time\": {ms:.3}")));
        out + "}]"
    }

    fn members(&self, step: &Step) -> Vec<(&'static str, serde_json::Value)> {
        let (rest, table) = step.title.split_once(" on ").unzip();
        let rest = rest.unwrap_or(&step.title);
        let (kind, index) = rest.split_once(" using ").unzip();
        let mut members = vec![("Node Type", kind.unwrap_or(rest).into())];
        members.extend(step.subplan.map(|id| ("Subplan Name", format!("SubPlan {id}").into())));
        members.extend(index.map(|name| ("Index Name", name.into())));
        members.extend(table.map(|names| ("Relation Name", names.split(' ').next().into())));
        if let Some((cost, rows, width)) = step.estimate.filter(|_| self.costs) {
            members.extend([("Startup Cost", 0.into()), ("Total Cost", cost.round().into())]);
            members.extend([("Plan Rows", (rows as u64).into()), ("Plan Width", width.into())]);
        }
        if let Some(actual) = step.actual {
            let (ms, rows) = each_loop(actual).unwrap_or_default();
            members.extend(self.timing.then(|| ("Actual Total Time", ms.into())));
            members.extend([("Actual Rows", rows.into()), ("Actual Loops", actual.loops.into())]);
        }
        members.extend(step.details.iter().map(|(label, text)| (*label, text.as_str().into())));
        members
    }
}

/// The milliseconds and the rows of an average loop; `None` if there was none.
fn each_loop(Actual { loops, rows, time }: Actual) -> Option<(f64, u64)> {
    Some((time.as_secs_f64() * 1e3 / loops as f64, rows.checked_div(loops)?))
}
