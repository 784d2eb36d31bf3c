//! What `EXPLAIN` says of a plan's steps, as lines of text or as a document.

use std::time::Duration;

use ledgerline_log::page::PAGE_SIZE;
use ledgerline_planner::plan::{Actual, Step};

use super::Options;
use super::document::{Document, Format};

pub(super) struct Report<'a> {
    pub options: &'a Options,
    pub steps: &'a [Step],
    pub settings: Vec<(&'static str, String)>,
    pub planning_time: Duration,
    pub execution_time: Option<Duration>,
}

/// What an average loop of a step took, in milliseconds, and gave.
#[derive(Default)]
struct Loop {
    startup: f64,
    total: f64,
    rows: u64,
}

impl Report<'_> {
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let settings = self.settings.iter().map(|(name, value)| format!("{name} = '{value}'"));
        let settings = Some(Vec::from_iter(settings).join(", ")).filter(|all| !all.is_empty());
        (self.steps.iter().flat_map(|step| self.lines_of(step)))
            .chain(settings.map(|all| format!("Settings: {all}")))
            .chain(self.summary().map(|(label, ms)| format!("{label}: {ms:.3} ms")))
    }

    fn lines_of(&self, step: &Step) -> Vec<String> {
        let indent = |columns: usize| " ".repeat(columns);
        let margin = (step.depth * 6).checked_sub(4).map(indent);
        let mut heading = margin.as_ref().map(|margin| format!("{margin}->  ")).unwrap_or_default();
        heading += &match step.schema.as_ref().filter(|_| self.options.verbose) {
            Some(schema) => step.title.replacen(" on ", &format!(" on {schema}."), 1),
            None => step.title.clone(),
        };
        if let Some((cost, rows, width)) = step.estimate.filter(|_| self.options.costs) {
            heading += &format!("  (cost=0.00..{cost:.2} rows={rows:.0} width={width})");
        }
        heading.extend(step.actual.map(|actual @ Actual { loops, .. }| match each_loop(actual) {
            None => " (never executed)".into(),
            Some(Loop { startup, total, rows }) if self.options.timing => {
                format!(" (actual time={startup:.3}..{total:.3} rows={rows} loops={loops})")
            }
            Some(Loop { rows, .. }) => format!(" (actual rows={rows} loops={loops})"),
        }));
        let subplan = step.subplan.map(|id| format!("{}SubPlan {id}", margin.unwrap_or_default()));
        let output = self.output(step).map(|output| ("Output", output.join(", ")));
        let buffers = step.actual.filter(|_| self.options.buffers).and_then(buffers);
        let buffers = buffers.map(|text| ("Buffers", text));
        let details = (output.iter().chain(self.details(step)).chain(&buffers))
            .map(|(label, text)| format!("{}{label}: {text}", indent(step.depth * 6 + 2)));
        subplan.into_iter().chain([heading]).chain(details).collect()
    }

    fn output<'s>(&self, step: &'s Step) -> Option<&'s [String]> {
        (self.options.verbose && !step.output.is_empty()).then_some(&step.output)
    }

    /// A step that runs subqueries has its output among its details, which `VERBOSE` must not repeat.
    fn details<'s>(&self, step: &'s Step) -> impl Iterator<Item = &'s (&'static str, String)> {
        let verbose = self.options.verbose;
        step.details.iter().filter(move |(label, _)| !verbose || *label != "Output")
    }

    fn summary(&self) -> impl Iterator<Item = (&'static str, f64)> {
        [("Planning Time", Some(self.planning_time)), ("Execution Time", self.execution_time)]
            .into_iter()
            .filter(|_| self.options.summary)
            .filter_map(|(label, time)| Some((label, milliseconds(time?))))
    }

    pub fn document(&self, format: Format) -> String {
        let mut document = Document::new(format);
        // The writes in `WITH` come first in the outline. Here they are the main step's inputs.
        let main = self.steps.iter().rposition(|step| step.depth == 0).unwrap_or(0);
        let writes = self.steps[..main].iter().map(|step| (step, step.depth + 1));
        let mut steps =
            self.steps[main..].iter().map(|step| (step, step.depth)).chain(writes).peekable();
        while let Some((step, depth)) = steps.next() {
            document.open_object("Plan");
            self.describe(step, &mut document);
            match depth.checked_sub(steps.peek().map_or(0, |(_, next)| *next)) {
                None => document.open_list("Plans"),
                // Each level that ends is a list and the step that it is in.
                Some(levels) => (0..=2 * levels).for_each(|_| document.close()),
            }
        }
        if self.options.settings {
            document.open_object("Settings");
            for (name, value) in &self.settings {
                document.member(name, &**value);
            }
            document.close();
        }
        for (label, ms) in self.summary() {
            document.member(label, ms);
        }
        document.finish()
    }

    fn describe(&self, step: &Step, document: &mut Document) {
        let (rest, table) = step.title.split_once(" on ").unzip();
        let rest = rest.unwrap_or(&step.title);
        let (kind, index) = rest.split_once(" using ").unzip();
        document.member("Node Type", kind.unwrap_or(rest));
        if let Some(id) = step.subplan {
            document.member("Subplan Name", format!("SubPlan {id}"));
        }
        if let Some(name) = index {
            document.member("Index Name", name);
        }
        if let Some(names) = table {
            document.member("Relation Name", names.split(' ').next());
        }
        if let Some(schema) = step.schema.as_deref().filter(|_| self.options.verbose) {
            document.member("Schema", schema);
        }
        if let Some((cost, rows, width)) = step.estimate.filter(|_| self.options.costs) {
            document.member("Startup Cost", 0);
            document.member("Total Cost", cost.round());
            document.member("Plan Rows", rows as u64);
            document.member("Plan Width", width);
        }
        if let Some(actual) = step.actual {
            self.describe_actual(actual, document);
        }
        if let Some(output) = self.output(step) {
            document.member("Output", output);
        }
        for (label, text) in self.details(step) {
            document.member(label, &**text);
        }
    }

    /// A statement keeps its writes in its transaction, so until the commit it changes no page and
    /// logs nothing.
    fn describe_actual(&self, actual: Actual, document: &mut Document) {
        let Loop { startup, total, rows } = each_loop(actual).unwrap_or_default();
        if self.options.timing {
            document.member("Actual Startup Time", startup);
            document.member("Actual Total Time", total);
        }
        document.member("Actual Rows", rows);
        document.member("Actual Loops", actual.loops);
        if self.options.buffers {
            document.member("Shared Hit Blocks", actual.page_hits());
            document.member("Shared Read Blocks", actual.page_reads);
            document.member("Shared Dirtied Blocks", 0);
            document.member("Shared Written Blocks", 0);
            document.member("Temp Written Blocks", temporary_blocks(actual));
        }
        if self.options.wal {
            for name in ["WAL Records", "WAL FPI", "WAL Bytes"] {
                document.member(name, 0);
            }
        }
    }
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

fn each_loop(Actual { loops, rows, startup_time, time, .. }: Actual) -> Option<Loop> {
    let rows = rows.checked_div(loops)?;
    let average = |time: Duration| milliseconds(time.div_f64(loops as f64));
    Some(Loop { startup: average(startup_time), total: average(time), rows })
}

fn temporary_blocks(actual: Actual) -> u64 {
    actual.temporary_bytes.div_ceil(PAGE_SIZE as u64)
}

/// As in `shared hit=3 read=1, temp written=8`, without the counts that are zero.
fn buffers(actual: Actual) -> Option<String> {
    let group = |name: &str, counts: &[(&str, u64)]| {
        let counts = counts.iter().filter(|(_, count)| *count > 0);
        let counts = String::from_iter(counts.map(|(label, count)| format!(" {label}={count}")));
        (!counts.is_empty()).then(|| format!("{name}{counts}"))
    };
    let shared = group("shared", &[("hit", actual.page_hits()), ("read", actual.page_reads)]);
    let temporary = group("temp", &[("written", temporary_blocks(actual))]);
    shared.into_iter().chain(temporary).reduce(|first, second| format!("{first}, {second}"))
}
