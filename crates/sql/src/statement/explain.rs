//! `EXPLAIN`.

use std::time::Instant;

use ledgerline_planner::bind::{Binder, Found};
use ledgerline_planner::plan::{Actual, Explain, Step, Subject};
use ledgerline_planner::{Command, ResultColumn};
use ledgerline_value::{NO_TYPMOD, Result, SqlError, Type, Value, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{DefElem, ExplainStmt};

use super::{Plan, compile_finding};
use crate::Context;
use crate::exec::{Run, Spool};

pub(super) struct Request {
    analyze: bool,
    verbose: bool,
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
    let mut analyze = false;
    let mut verbose = false;
    let mut costs = true;
    let mut timing = true;
    let mut summary = None;
    let mut as_json = false;
    for option in &statement.options {
        let Some(NodeEnum::DefElem(option)) = &option.node else { continue };
        let name = option.defname.as_str();
        let value = setting(option);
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
            "verbose" => verbose = on,
            "buffers" | "wal" | "settings" if !on => {}
            "buffers" | "wal" | "settings" => {
                return Err(SqlError::unsupported(format!("EXPLAIN option \"{name}\"")));
            }
            _ => bail!(SYNTAX_ERROR, "unrecognized EXPLAIN option \"{name}\""),
        }
    }
    let subject = statement.query.as_ref().and_then(|query| query.node.as_ref());
    let Some(subject) = subject.filter(|subject| Plan::accepts(subject)) else {
        return Err(SqlError::unsupported("EXPLAIN of this kind of statement"));
    };
    let (plan, names) = compile_finding(cx, binder, subject, |found: Found| found.names)?;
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
            verbose,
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
        let mut text =
            Explain::new(run.cx.plan_env(), self.names.clone(), run.state.actuals.as_deref());
        for (_, write) in &plan.writes {
            text.add(Subject::Write(write));
        }
        text.add(plan.body.subject());
        let steps = text.into_steps();
        let took = (self.summary && self.analyze).then_some(elapsed.as_secs_f64() * 1e3);
        if self.as_json {
            return out.push(&[Value::Json(self.json(&steps, took).into())]);
        }
        let lines = steps.iter().flat_map(|step| self.lines(step));
        let mut lines = lines.chain(took.map(|ms| format!("Execution Time: {ms:.3} ms")));
        lines.try_for_each(|line| out.push(&[Value::text(line)]))
    }

    fn lines(&self, step: &Step) -> Vec<String> {
        let indent = |columns: usize| " ".repeat(columns);
        let margin = (step.depth * 6).checked_sub(4).map(indent);
        let mut heading = margin.as_ref().map(|margin| format!("{margin}->  ")).unwrap_or_default();
        heading += &match step.schema.as_ref().filter(|_| self.verbose) {
            Some(schema) => step.title.replacen(" on ", &format!(" on {schema}."), 1),
            None => step.title.clone(),
        };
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
        let output = self.output(step).map(|output| ("Output", output.join(", ")));
        let details = (output.iter().chain(self.details(step)))
            .map(|(label, text)| format!("{}{label}: {text}", indent(step.depth * 6 + 2)));
        subplan.into_iter().chain([heading]).chain(details).collect()
    }

    fn output<'s>(&self, step: &'s Step) -> Option<&'s [String]> {
        (self.verbose && !step.output.is_empty()).then_some(&step.output)
    }

    /// A step that runs subqueries has its output among its details, which `VERBOSE` must not repeat.
    fn details<'s>(&self, step: &'s Step) -> impl Iterator<Item = &'s (&'static str, String)> {
        let verbose = self.verbose;
        step.details.iter().filter(move |(label, _)| !verbose || *label != "Output")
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
        if let Some(schema) = step.schema.as_deref().filter(|_| self.verbose) {
            members.push(("Schema", schema.into()));
        }
        if let Some((cost, rows, width)) = step.estimate.filter(|_| self.costs) {
            members.extend([("Startup Cost", 0.into()), ("Total Cost", cost.round().into())]);
            members.extend([("Plan Rows", (rows as u64).into()), ("Plan Width", width.into())]);
        }
        if let Some(actual) = step.actual {
            let (ms, rows) = each_loop(actual).unwrap_or_default();
            members.extend(self.timing.then(|| ("Actual Total Time", ms.into())));
            members.extend([("Actual Rows", rows.into()), ("Actual Loops", actual.loops.into())]);
        }
        members.extend(self.output(step).map(|output| ("Output", output.into())));
        members.extend(self.details(step).map(|(label, text)| (*label, text.as_str().into())));
        members
    }
}

/// The milliseconds and the rows of an average loop; `None` if there was none.
fn each_loop(Actual { loops, rows, time, .. }: Actual) -> Option<(f64, u64)> {
    Some((time.as_secs_f64() * 1e3 / loops as f64, rows.checked_div(loops)?))
}
