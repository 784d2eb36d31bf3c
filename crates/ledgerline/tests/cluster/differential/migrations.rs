//! Chains of generated schema changes. After each change, every view, default, check and index must do what it
//! does in PostgreSQL. So it must after the chain's dump has been restored, on either server.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::process::Command;
use tokio_postgres::Client;

use super::Servers;
use super::client::{Answer, Failure, Format, connect, restore, run, run_simply};
use super::migration::{Migrations, Relation, SCHEMAS, first_schema};
use ledgerline_testbed::succeed;

const CHAINS: u64 = 40;
const STEPS: usize = 60;
/// Refusing with 0A000 is allowed, but must not become a way to pass.
const MAX_REFUSED_PERCENT: usize = 5;

/// `DIFFERENTIAL_SEED` picks other chains than the usual ones.
#[tokio::test(flavor = "multi_thread")]
async fn stored_sql_keeps_its_meaning_through_schema_changes_and_a_dump() {
    let servers = Servers::start().await;
    let seed: u64 =
        std::env::var("DIFFERENTIAL_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let (mut done, mut refused, mut differences) = (0, 0, Vec::new());
    for seed in seed * CHAINS..(seed + 1) * CHAINS {
        let mut chain = Chain::start(&servers).await;
        if let Err(difference) = chain.run(&servers, seed).await {
            differences.push(format!("Chain {seed}:\n{};\n{difference}\n", chain.done.join(";\n")));
        }
        done += chain.done.len();
        refused += chain.refused;
    }
    println!("{done} changes were made, and {refused} were refused");
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    assert!(refused * 100 <= done * MAX_REFUSED_PERCENT, "too many were refused");
}

struct Chain {
    ours: Client,
    theirs: Client,
    /// The statements that both servers accepted.
    done: Vec<String>,
    refused: usize,
}

impl Chain {
    async fn start(servers: &Servers) -> Chain {
        let (ours, theirs) = (connect(&servers.ours()).await, connect(&servers.theirs()).await);
        for client in [&ours, &theirs] {
            clear(client).await;
            client.batch_execute(&first_schema()).await.expect("the first schema");
            client.batch_execute("SET search_path = live").await.expect("a path");
        }
        Chain { ours, theirs, done: Vec::new(), refused: 0 }
    }

    async fn run(&mut self, servers: &Servers, seed: u64) -> Result<(), String> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut relations = relations_of(&self.theirs).await;
        for _ in 0..STEPS {
            if self.change(Migrations { rng, relations: &relations }.statement()).await? {
                relations = relations_of(&self.theirs).await;
                let (ours, theirs) = tokio::join!(
                    observe(&self.ours, &relations),
                    observe(&self.theirs, &relations)
                );
                compare("Ledgerline", &ours, &theirs)?;
            }
        }

        // A restore computes generated columns again, so PostgreSQL's own is the one to match.
        let [our_dump, their_dump] =
            ["ours.sql", "theirs.sql"].map(|it| servers.cluster.site.path(it));
        for (dump, dsn) in [(&our_dump, servers.ours()), (&their_dump, servers.theirs())] {
            succeed(Command::new("pg_dump").arg("-Of").arg(dump).arg(dsn)).await;
        }
        clear(&self.theirs).await;
        restore(&servers.theirs(), &their_dump).await?;
        let expected = observe(&self.theirs, &relations).await;
        for (name, client, dsn) in [
            ("Restored in Ledgerline", &self.ours, servers.ours()),
            ("Restored in PostgreSQL", &self.theirs, servers.theirs()),
        ] {
            clear(client).await;
            restore(&dsn, &our_dump).await.map_err(|error| format!("{name}: {error}"))?;
            compare(name, &observe(client, &relations).await, &expected)?;
        }
        Ok(())
    }

    /// Says whether the statement was accepted. PostgreSQL is not sent what Ledgerline refuses.
    async fn change(&mut self, sql: String) -> Result<bool, String> {
        let ours = run_simply(&self.ours, &sql).await;
        if ours.as_ref().is_err_and(|failure| failure.state == "0A000") {
            self.theirs.batch_execute("BEGIN").await.expect("a transaction");
            self.refused += usize::from(run_simply(&self.theirs, &sql).await.is_ok());
            self.theirs.batch_execute("ROLLBACK").await.expect("a rollback");
            return Ok(false);
        }
        // A drawn statement often has several faults, and either server may name any of them.
        match (ours, run_simply(&self.theirs, &sql).await) {
            (Ok(_), Ok(_)) => self.done.push(sql),
            (Err(_), Err(_)) => return Ok(false),
            (ours, theirs) => {
                return Err(format!("{sql}\n  Ledgerline: {ours:?}\n  PostgreSQL: {theirs:?}"));
            }
        }
        Ok(true)
    }
}

async fn clear(client: &Client) {
    let drop = format!("DROP SCHEMA IF EXISTS {} CASCADE", SCHEMAS.join(", "));
    client.batch_execute(&drop).await.expect("an empty database");
}

async fn relations_of(client: &Client) -> Vec<Relation> {
    let columns = |which: &str| {
        format!(
            "ARRAY(SELECT quote_ident(attname) FROM pg_attribute
                   WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped {which} ORDER BY attnum)"
        )
    };
    let sql = format!(
        "SELECT nspname::text, quote_ident(relname), relkind = 'r', {}, {}
         FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
         WHERE relkind IN ('r', 'v') AND nspname = ANY($1) ORDER BY 1, 2",
        columns(""),
        columns("AND attgenerated = ''"),
    );
    let rows = client.query(&sql, &[&&SCHEMAS[..]]).await.expect("the relations");
    let relation = |row: &tokio_postgres::Row| Relation {
        schema: row.get(0),
        name: row.get(1),
        is_table: row.get(2),
        columns: row.get(3),
        writable: row.get(4),
    };
    rows.iter().map(relation).collect()
}

type Observation = (String, Result<Answer, Failure>);

/// Reads each relation, and tries rows in each table without keeping them.
async fn observe(client: &Client, relations: &[Relation]) -> Vec<Observation> {
    let mut seen = Vec::new();
    for relation in relations {
        let name = relation.full_name();
        let select = format!("SELECT * FROM {name}");
        let mut answer = run(client, &select, Format::Text).await;
        if let Ok(answer) = &mut answer {
            answer.rows.sort();
        }
        seen.push((select, answer));
        if !relation.is_table {
            continue;
        }
        let row = |first: usize| {
            let values: Vec<_> =
                (first..).take(relation.writable.len()).map(|n| n.to_string()).collect();
            format!("({}) VALUES ({})", relation.writable.join(", "), values.join(", "))
        };
        for row in ["DEFAULT VALUES".into(), row(1), row(8), row(35)] {
            let insert = format!("BEGIN; INSERT INTO {name} {row} RETURNING *");
            let answer = run_simply(client, &insert).await;
            client.batch_execute("ROLLBACK").await.expect("a rollback");
            seen.push((insert, answer));
        }
    }
    seen
}

fn compare(name: &str, actual: &[Observation], expected: &[Observation]) -> Result<(), String> {
    match actual.iter().zip(expected).find(|(actual, expected)| actual != expected) {
        Some(((sql, actual), (_, expected))) => {
            Err(format!("{sql}\n  {name}: {actual:?}\n  PostgreSQL: {expected:?}"))
        }
        None => Ok(()),
    }
}
