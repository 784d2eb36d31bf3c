//! Generated histories in which the features meet: partitions with reordered columns, domains, composite types,
//! writable views, policies, triggers and `COPY`, by several roles and with DDL between the writes. Each answer and
//! all the rows must be PostgreSQL's, also after a restore of the dump. `crossed.txt` has the statements.

use std::collections::BTreeMap;

use ledgerline_testbed::succeed;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::process::Command;
use tokio_postgres::Client;

use super::Servers;
use super::client::{connect, restore, run_unordered};

const HISTORIES: u64 = 24;
/// The statements before the dump, and again after it.
const STEPS: usize = 60;
/// Refusing with 0A000 is allowed, but must not become a way to pass.
const MAX_REFUSED_PERCENT: usize = 5;
const CLEAR: &str = "DROP SCHEMA IF EXISTS s CASCADE";

/// `DIFFERENTIAL_SEED` picks other histories than the usual ones.
#[tokio::test(flavor = "multi_thread")]
async fn features_that_meet_give_postgresqls_rows() {
    let servers = Servers::start().await;
    let clients = [connect(&servers.ours()).await, connect(&servers.theirs()).await];
    for client in &clients {
        client
            .batch_execute("CREATE ROLE ann; CREATE ROLE bob; SET search_path = s")
            .await
            .unwrap();
    }
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/differential/crossed.txt");
    let rules = std::fs::read_to_string(path).unwrap();
    let first: u64 =
        std::env::var("DIFFERENTIAL_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let (mut done, mut refused, mut differences) = (0, 0, Vec::new());
    for seed in first * HISTORIES..(first + 1) * HISTORIES {
        let (rng, names) = (SmallRng::seed_from_u64(seed), BTreeMap::new());
        let grammar = Grammar { rules: &rules, rng, names, renamed: Vec::new() };
        let mut history = History { clients: &clients, grammar, done: Vec::new(), refused: 0 };
        if let Err(difference) = history.play(&servers).await {
            differences.push(format!(
                "History {seed}:\n{};\nDiffers: {difference}\n",
                history.done.join(";\n")
            ));
        }
        done += history.done.len();
        refused += history.refused;
    }
    println!("{done} statements succeeded, and {refused} were refused");
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(done > HISTORIES as usize * STEPS && refused * 100 <= done * MAX_REFUSED_PERCENT);
}

struct History<'a> {
    /// Ledgerline's, and then PostgreSQL's.
    clients: &'a [Client; 2],
    grammar: Grammar<'a>,
    /// The statements that both servers accepted.
    done: Vec<String>,
    refused: usize,
}

impl History<'_> {
    async fn play(&mut self, servers: &Servers) -> Result<(), String> {
        for client in self.clients {
            client.batch_execute(CLEAR).await.unwrap();
        }
        for template in self.grammar.choices("schema") {
            assert!(self.step(template).await?, "both refused {template}");
        }
        self.steps().await?;
        for (client, dsn) in self.clients.iter().zip([servers.ours(), servers.theirs()]) {
            let dump = servers.cluster.site.path("dump.sql");
            succeed(Command::new("pg_dump").arg("-f").arg(&dump).arg(&dsn)).await;
            client.batch_execute(CLEAR).await.unwrap();
            restore(&dsn, &dump).await?;
        }
        self.done.push("-- The dump is restored".into());
        self.steps().await
    }

    async fn steps(&mut self) -> Result<(), String> {
        let [ours, theirs] = self.clients;
        for _ in 0..STEPS {
            self.step("<step>").await?;
            let sql = self.grammar.expand("<rows>");
            let (ours, theirs) =
                tokio::join!(run_unordered(ours, &sql), run_unordered(theirs, &sql));
            if ours != theirs || theirs.is_err() {
                return Err(format!("{sql}\nLedgerline: {ours:?}\nPostgreSQL: {theirs:?}"));
            }
        }
        match run_unordered(ours, &self.grammar.expand("<problems>")).await {
            Ok(problems) if problems.rows.is_empty() => Ok(()),
            problems => Err(format!("ledgerline_verify: {problems:?}")),
        }
    }

    /// Says whether the statement was accepted. PostgreSQL keeps nothing of one that Ledgerline refuses.
    async fn step(&mut self, template: &str) -> Result<bool, String> {
        let ([our_client, their_client], sql) = (self.clients, self.grammar.expand(template));
        let renamed = std::mem::take(&mut self.grammar.renamed);
        let ours = run_unordered(our_client, &sql).await;
        if ours.as_ref().is_err_and(|failure| failure.state == "0A000") {
            their_client.batch_execute("BEGIN").await.unwrap();
            self.refused += usize::from(run_unordered(their_client, &sql).await.is_ok());
            their_client.batch_execute("ROLLBACK").await.unwrap();
            return Ok(false);
        }
        match (ours, run_unordered(their_client, &sql).await) {
            (Ok(ours), Ok(theirs)) if ours == theirs => self.done.push(sql),
            // A statement often has several faults, and either server may name any of them.
            (Err(ours), Err(_)) if !ours.state.starts_with("XX") => return Ok(false),
            (ours, theirs) => {
                return Err(format!("{sql}\nLedgerline: {ours:?}\nPostgreSQL: {theirs:?}"));
            }
        }
        self.grammar.names.extend(renamed);
        Ok(true)
    }
}

/// Expands the templates of `crossed.txt`, whose head has their syntax.
struct Grammar<'a> {
    rules: &'a str,
    rng: SmallRng,
    /// What is called otherwise by now than it was at first.
    names: BTreeMap<String, String>,
    /// What the newest statement would add to those.
    renamed: Vec<(String, String)>,
}

impl<'a> Grammar<'a> {
    fn choices(&self, rule: &str) -> Vec<&'a str> {
        let lines =
            self.rules.lines().filter_map(|line| line.strip_prefix(rule)?.strip_prefix(": "));
        lines.flat_map(|line| line.split(" | ")).collect()
    }

    fn expand(&mut self, mut rest: &str) -> String {
        let mut sql = String::new();
        while let Some((text, marked)) = rest.split_once('<') {
            let mark;
            (mark, rest) = marked.split_once('>').expect("a closed mark");
            sql += text;
            sql += &self.expand_mark(mark);
        }
        sql + &rest.replace("\\n", "\n")
    }

    fn expand_mark(&mut self, mark: &str) -> String {
        if let Some((name, rule)) = mark.split_once('=') {
            let new = self.expand_mark(rule);
            self.renamed.push((name.into(), new.clone()));
            new
        } else if let Some(rule) = mark.strip_suffix('*') {
            let mut all = self.choices(rule);
            all.shuffle(&mut self.rng);
            self.expand(&all.join(", "))
        } else if let Some(choice) = self.choices(mark).choose(&mut self.rng) {
            self.expand(choice)
        } else {
            self.names.get(mark).map_or(mark, String::as_str).to_owned()
        }
    }
}
