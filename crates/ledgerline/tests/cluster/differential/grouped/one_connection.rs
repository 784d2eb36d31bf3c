//! One connection pipelines its calls, so their order is known. Grouped and ungrouped, they must give the same replies
//! byte for byte, the same tables and the same stream. PostgreSQL must give the same rows, tags and tables.

use std::fmt::Write;

use futures::future::join_all;

use super::replies::{DrawnValues, shortened};
use super::routines::{Prepared, Routine, SETTINGS};
use super::schema::Schema;
use super::values::Dice;
use super::wire::{Call, Reply, Request, Style};
use super::{
    Servers, Way, connect, contents, create_database, damage, grouped_calls, histories, stream,
};

const HISTORIES: u64 = 48;
const STEPS: usize = 300;
const WORKERS: usize = 4;
/// Calls that fail or are unusual leave their group, but a test in which most did would show little.
const MIN_GROUPED_PERCENT: usize = 20;
const MAX_SHRINKING_RUNS: usize = 80;

#[tokio::test(flavor = "multi_thread")]
async fn one_connection_cannot_tell_that_its_calls_are_grouped() {
    // A node refuses pipelined requests only once half as many connections as it has threads are behind.
    let servers = super::start(&format!("--replicas 0 --threads {}", 2 * WORKERS + 2)).await;
    let work = async |worker: usize| {
        let bench = Bench::new(&servers, worker).await;
        let mut failed = Vec::new();
        for seed in histories(HISTORIES).skip(worker).step_by(WORKERS) {
            let history = History::new(seed);
            if let Err(difference) = bench.compare(&history, &history.steps).await {
                println!("History {seed} differs {}", shortened(&difference));
                if histories(HISTORIES).count() == 1 {
                    println!("Shrunk, it differs {}", bench.shrink(&history, difference).await);
                }
                failed.push(seed);
            }
        }
        failed
    };
    let failed = join_all((0..WORKERS).map(work)).await.concat();
    let sent = histories(HISTORIES).count() * STEPS;
    let grouped = grouped_calls(servers.cluster.status().await.writer()).await;
    super::print_obstacles(&servers).await;
    println!("{grouped} calls were grouped, of {sent} requests");
    assert!(failed.is_empty(), "these differ, and GROUPED_HISTORY=n shrinks one: {failed:?}");
    assert!(histories(HISTORIES).count() == 1 || grouped * 100 >= sent * MIN_GROUPED_PERCENT);
}

#[derive(Clone)]
enum Step {
    Send(Request),
    /// Another session runs this, once the requests before it have been answered.
    Beside(String),
}

struct History {
    schema: Schema,
    routines: Vec<Routine>,
    /// PostgreSQL is not sent these.
    options: Vec<String>,
    publication: Option<String>,
    steps: Vec<Step>,
}

impl History {
    fn new(seed: u64) -> History {
        let dice = &mut Dice::new(seed);
        let schema = Schema::new(dice);
        let routines: Vec<Routine> = (0..3 + dice.below(4))
            .map(|at| Routine::new(format!("r{at}"), "", &schema, dice))
            .collect();
        let mut prepared: Vec<Prepared> = routines.iter().map(|it| it.prepared.clone()).collect();
        prepared.push(Prepared::lone_read(&schema, dice));
        prepared.extend((0..3).map(|_| Prepared::lone_write(&schema, dice)));
        let options = schema.commutative_columns(dice);
        let publication = dice.chance(0.5).then(|| schema.publication(&[], dice));
        let mut history = History { schema, routines, options, publication, steps: Vec::new() };
        let usual = dice.pick(&[
            Style::Named,
            Style::Named,
            Style::Described,
            Style::Described,
            Style::Unnamed,
        ]);
        let mut current = dice.pick(&prepared);
        while history.steps.len() < STEPS {
            // Runs of one statement make larger groups than a mixture may.
            if dice.chance(0.5) {
                current = dice.pick(&prepared);
            }
            let tag = history.steps.len();
            let style = if dice.chance(0.1) {
                dice.pick(&[Style::OneRow, Style::Unnamed, Style::Simple])
            } else {
                usual
            };
            let step =
                match dice.below(100) {
                    0 | 1 => history.change(dice),
                    2..=4 => Step::Send(vec![Call::simple(dice.pick(&SETTINGS))]),
                    8 if dice.chance(0.3) => {
                        history.steps.push(Step::Send(vec![Call::simple(
                            "SET default_transaction_read_only = on",
                        )]));
                        history.steps.extend((0..4).map(|_| {
                            Step::Send(vec![dice.pick(&prepared).call(tag, usual, dice)])
                        }));
                        Step::Send(vec![Call::simple("RESET default_transaction_read_only")])
                    }
                    9 | 10 => Step::Send(vec![Call::simple("SELECT lastval()")]),
                    5 | 6 => Step::Send(
                        (0..3).map(|_| dice.pick(&prepared).call(tag, usual, dice)).collect(),
                    ),
                    7 => {
                        history.steps.push(Step::Send(vec![Call::simple("BEGIN")]));
                        history.steps.extend(
                            (0..3).map(|_| Step::Send(vec![current.call(tag, usual, dice)])),
                        );
                        Step::Send(vec![Call::simple(dice.pick(&["COMMIT", "ROLLBACK"]))])
                    }
                    _ => Step::Send(vec![current.call(tag, style, dice)]),
                };
            history.steps.push(step);
        }
        history
    }

    fn change(&self, dice: &mut Dice) -> Step {
        let routine = &self.routines[dice.below(self.routines.len())];
        let sql = match dice.below(10) {
            0 | 1 => routine.replacement(&self.schema, dice),
            2 => format!("REVOKE EXECUTE ON ROUTINE s.{} FROM PUBLIC", routine.name),
            3 => format!(
                "CREATE OR REPLACE FUNCTION s.fee(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT $1 / {}'",
                2 + dice.below(5)
            ),
            _ => self.schema.change(dice),
        };
        if dice.chance(0.6) { Step::Beside(sql) } else { Step::Send(vec![Call::simple(sql)]) }
    }
}

/// All that one way of running a history showed.
struct Outcome {
    replies: Vec<Reply>,
    tables: Vec<String>,
    stream: Vec<String>,
    damage: Vec<String>,
}

impl Outcome {
    /// A line for each reply and each row, and for each change if `with_stream`.
    fn lines(&self, show: impl Fn(&Reply) -> Vec<String>, with_stream: bool) -> Vec<String> {
        let replies = self
            .replies
            .iter()
            .enumerate()
            .map(|(at, reply)| format!("step {at}: {}", show(reply).join(" / ")));
        let stream = self.stream.iter().filter(|_| with_stream);
        let lines = replies.chain(self.tables.iter().chain(stream).cloned());
        let mut drawn = DrawnValues::default();
        lines.map(|line| drawn.rename(&line)).chain(["the end".to_owned()]).collect()
    }
}

/// A database for each way, in which one history after another is run.
struct Bench<'a> {
    servers: &'a Servers,
    worker: usize,
}

impl Bench<'_> {
    async fn new(servers: &Servers, worker: usize) -> Bench<'_> {
        let bench = Bench { servers, worker };
        for way in [Way::Grouped, Way::Ungrouped, Way::Postgres] {
            create_database(servers, way, &bench.database(way)).await;
        }
        bench
    }

    fn database(&self, way: Way) -> String {
        format!("{way:?}_{}", self.worker).to_lowercase()
    }

    async fn run(&self, way: Way, history: &History, steps: &[Step]) -> Outcome {
        let (database, is_ours) = (self.database(way), way != Way::Postgres);
        let mut owner =
            connect(self.servers, if is_ours { Way::Ungrouped } else { way }, &database).await;
        let routines = history.routines.iter().map(|routine| &routine.definition);
        let definitions =
            history.schema.definitions.iter().chain(routines).chain(&history.publication);
        super::define(&mut owner, definitions).await;
        for option in history.options.iter().filter(|_| is_ours) {
            // Some columns cannot have it.
            owner.ask(option).await;
        }
        let has_slot = is_ours && history.publication.is_some();
        if has_slot {
            stream::create_slot(&mut owner, &database).await;
        }

        if way == Way::Grouped {
            super::chill(self.servers).await;
        }
        let mut client = connect(self.servers, way, &database).await;
        let (mut replies, mut waiting) = (Vec::new(), Vec::new());
        for step in steps {
            match step {
                Step::Send(request) => waiting.push(request.clone()),
                Step::Beside(sql) => {
                    replies.extend(client.pipeline(&std::mem::take(&mut waiting)).await);
                    // Shrinking may have left a block open, whose locks the other session would wait for.
                    if replies
                        .last()
                        .and_then(|it| it.messages.last())
                        .is_some_and(|(_, status)| status[..] != *b"I")
                    {
                        client.ask("ROLLBACK").await;
                    }
                    replies.push(owner.ask(sql).await);
                }
            }
        }
        replies.extend(client.pipeline(&waiting).await);
        client.ask("ROLLBACK").await;

        let changes =
            if has_slot { stream::drain(&mut owner, &database).await } else { Vec::new() };
        let describe = |transaction: &[stream::Change]| match history.options.is_empty() {
            true => transaction.iter().map(|change| format!("{change:?}")).collect(),
            false => stream::without_increments(transaction),
        };
        Outcome {
            replies,
            tables: contents(&mut owner, &history.schema).await,
            stream: changes
                .split_inclusive(|change| change.kind == 'C')
                .flat_map(describe)
                .collect(),
            damage: if is_ours { damage(&mut owner).await } else { Vec::new() },
        }
    }

    async fn compare(&self, history: &History, steps: &[Step]) -> Result<(), String> {
        let run = |way| self.run(way, history, steps);
        let ours = async { (run(Way::Grouped).await, run(Way::Ungrouped).await) };
        let ((grouped, ungrouped), postgres) = tokio::join!(ours, run(Way::Postgres));
        let first_difference = |ours: Vec<String>, theirs: Vec<String>| {
            ours.into_iter().zip(theirs).find(|(ours, theirs)| ours != theirs)
        };
        if let Some((ours, theirs)) = first_difference(
            grouped.lines(Reply::exactly, true),
            ungrouped.lines(Reply::exactly, true),
        ) {
            return Err(format!("by grouping\n  grouped:   {ours}\n  ungrouped: {theirs}"));
        }
        if !grouped.damage.is_empty() {
            return Err(format!("from its own rules\n  {:?}", grouped.damage));
        }
        match first_difference(
            grouped.lines(Reply::portably, false),
            postgres.lines(Reply::portably, false),
        ) {
            None => Ok(()),
            Some((ours, theirs)) => {
                let step = ours
                    .strip_prefix("step ")
                    .and_then(|rest| rest.split(':').next()?.parse::<usize>().ok());
                let errors =
                    step.map(|at| [&grouped, &postgres].map(|it| it.replies[at].error_field('M')));
                Err(format!(
                    "from PostgreSQL\n  Ledgerline: {ours}\n  PostgreSQL: {theirs}\n  {errors:?}"
                ))
            }
        }
    }

    /// Leaves out ever shorter runs of steps, for as long as a difference remains.
    async fn shrink(&self, history: &History, mut difference: String) -> String {
        let (mut steps, mut length, mut runs) = (history.steps.clone(), STEPS / 2, 0);
        while length > 0 && runs < MAX_SHRINKING_RUNS {
            let mut end = steps.len();
            while end > 0 && runs < MAX_SHRINKING_RUNS {
                let start = end.saturating_sub(length);
                let fewer = [&steps[..start], &steps[end..]].concat();
                if let Err(found) = self.compare(history, &fewer).await {
                    (steps, difference) = (fewer, found);
                }
                (end, runs) = (start, runs + 1);
            }
            length = (length / 2).min(steps.len().div_ceil(2));
        }

        let mut script = String::new();
        for (at, step) in steps.iter().enumerate() {
            match step {
                Step::Send(request) => {
                    request.iter().for_each(|call| writeln!(script, "{at}: {call}").unwrap())
                }
                Step::Beside(sql) => {
                    writeln!(script, "{at}: {sql}; -- in another session").unwrap()
                }
            }
        }
        let routines =
            history.routines.iter().filter(|it| script.contains(&format!(" {}(", it.name)));
        let definitions =
            history.schema.definitions[1..].iter().chain(routines.map(|it| &it.definition));
        let definitions: Vec<String> =
            definitions.chain(&history.publication).chain(&history.options).cloned().collect();
        format!("{}\n{};\n{script}", shortened(&difference), definitions.join(";\n"))
    }
}
