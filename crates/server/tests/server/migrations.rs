//! The migrations, crossed with crashes, failovers, replicas, restores, templates and DDL.
//!
//! Each seed makes a volume of format 9 whose indexes are stale, sound or beyond repair. Clients then work on
//! it while its migration is held up, cut short and taken over. A model has each table's rows: every search
//! must agree with it, and no unique index may admit a duplicate.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::encoding::CATALOG_VERSION;
use ledgerline_catalog::migrations::{MIGRATIONS, SHUTS_OUT_LAST_RELEASE};
use ledgerline_catalog::{Catalog, CatalogCache, Oid};
use ledgerline_engine::{Isolation, LockMode, LockName, Transaction, TreeId, Wait};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use crate::earlier_builds::{problems, unserved};
use crate::node::{Node, ask, code, connect, until};

const SEEDS: u64 = 16;
const TABLES: usize = 5;
const ROUNDS: usize = 5;
const STEPS: usize = 12;

/// The upgrade turns each 1000 in a key into 0, behind the index's back.
const STALE: &str = "f(n + 1000)";
const SOUND: &str = "f(n + 0 * 1000)";
const UNAFFECTED: &str = "(n + 0 * 1000)";
/// All rows then have the same key, so a unique index cannot be rebuilt.
const COLLIDING: &str = "f(n * 1000)";

#[derive(Clone)]
struct Table {
    name: String,
    key: &'static str,
    is_unique: bool,
    /// What statements name, which is the table's parent if it is a partition.
    target: String,
    rows: BTreeSet<i32>,
}

impl Table {
    fn draw(number: usize, rng: &mut StdRng) -> (Table, String) {
        let name = format!("t{number}");
        let key = *[STALE, STALE, STALE, SOUND, UNAFFECTED, COLLIDING].choose(rng).unwrap();
        let is_unique = key == COLLIDING || rng.random_bool(0.6);
        let (target, creation) = if rng.random_bool(0.3) {
            let parent = format!("CREATE TABLE p{number} (n int) PARTITION BY LIST (n)");
            (
                format!("p{number}"),
                format!("{parent}; CREATE TABLE {name} PARTITION OF p{number} DEFAULT"),
            )
        } else {
            (name.clone(), format!("CREATE TABLE {name} (n int)"))
        };
        let unique = if is_unique { "UNIQUE" } else { "" };
        let sql = format!(
            "{creation}; INSERT INTO {name} VALUES (1), (2), (3); CREATE {unique} INDEX {name}_key ON {name} ({key});"
        );
        (Table { name, key, is_unique, target, rows: [1, 2, 3].into() }, sql)
    }

    /// Only a search of a partition itself can read its own index.
    fn search(&self, n: i32) -> String {
        let table = if n == 2 { &self.target } else { &self.name };
        format!("SELECT count(*) FROM {table} WHERE {} = {n}", self.key.replace("1000", "0"))
    }

    async fn check_searches(&self, client: &Client) {
        for n in 0..6 {
            let expected = match self.key {
                COLLIDING if n == 0 => self.rows.len(),
                COLLIDING => 0,
                _ => usize::from(self.rows.contains(&n)),
            };
            assert_eq!(
                ask(client, &self.search(n)).await,
                expected.to_string(),
                "{}",
                self.search(n)
            );
        }
    }

    /// Runs a statement, which may be refused for a while unless the migration `is_over`.
    async fn change(&mut self, client: &Client, rng: &mut StdRng, is_over: bool) {
        let Table { name, target, .. } = &*self;
        let (n, mut rows, mut refusals) = (rng.random_range(1..6), self.rows.clone(), Vec::new());
        let sql = match rng.random_range(0..14) {
            _ if self.key == COLLIDING => {
                refusals.push("55000");
                format!("INSERT INTO {target} VALUES ({n})")
            }
            0..7 if self.is_unique || !rows.contains(&n) => {
                if !rows.insert(n) {
                    refusals.push("23505");
                }
                format!("INSERT INTO {target} VALUES ({n})")
            }
            0..9 => {
                rows.remove(&n);
                format!("DELETE FROM {target} WHERE n = {n}")
            }
            9 => format!("REINDEX INDEX {name}_key"),
            10 => format!("VACUUM FULL {name}"),
            11 => format!("ALTER TABLE {target} ADD c{} int DEFAULT 7", rng.random::<u32>()),
            12 => format!("ALTER TABLE {name} RENAME TO away; ALTER TABLE away RENAME TO {name}"),
            _ => format!("BEGIN; REINDEX INDEX {name}_key; ROLLBACK"),
        };
        let outcome = client.batch_execute(&sql).await;
        if outcome.is_ok() {
            assert_eq!(refusals, [""; 0], "{sql} was not refused");
            self.rows = rows;
            return;
        }
        if !is_over {
            refusals.extend(["55P03", "40001"]);
        }
        let state = code(outcome);
        assert!(refusals.contains(&state.as_str()), "{sql}: {state}");
        ask(client, "ROLLBACK").await;
    }
}

fn begin(node: &Node) -> Transaction {
    node.engine.connect(0).begin(Isolation::ReadCommitted)
}

async fn catalog(node: &Node) -> Arc<Catalog> {
    CatalogCache::new(ledgerline_sql::system_catalog()).newest(&mut begin(node)).await.unwrap()
}

/// Locks some tables as a slow writer would, so that the migration stops at the first that it must rebuild.
async fn hold_up(writer: &Node, tables: &[Oid], rng: &mut StdRng) -> Transaction {
    let mut holder = begin(writer);
    for &oid in tables.iter().filter(|_| rng.random_bool(0.75)) {
        let name = LockName::Object(oid.into());
        holder.lock(name, LockMode::RowExclusive, Wait::Block).await.unwrap();
    }
    holder
}

/// Makes a replica the writer for a few batches, and then loses what it has in flight.
async fn lead_briefly(node: &Node, batches: usize) {
    node.volume.stall_after(batches);
    node.volume.promote(&node.engine);
    let is_cut_short = async || node.volume.is_stalled() && node.volume.batches_in_flight() > 0;
    // The migration may have no batches left, or be held up.
    _ = tokio::time::timeout(Duration::from_millis(120), until(is_cut_short)).await;
}

/// Returns how many rounds ended with the migration under way.
async fn run(seed: u64) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (mut tables, definitions): (Vec<_>, String) =
        (0..TABLES).map(|number| Table::draw(number, rng)).unzip();
    let schema = format!(
        "CREATE FUNCTION f(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN n; END'; {definitions}"
    );
    let (_earlier_writer, volume) = unserved(("1000", "0"), &schema, |_| {}).await;
    let mut replica = Node::start(volume.replica(), volume, |_| {});
    let mut writer = replica.replica();
    let oids = Vec::from_iter(catalog(&replica).await.user_relations().map(|table| table.oid));
    let (mut copies, mut unfinished, mut holder) = (Vec::new(), 0, None);

    for round in 0..ROUNDS {
        let reader = replica.client().await;
        for table in &tables {
            table.check_searches(&reader).await;
        }
        drop(reader);
        // The next writer is on a restored copy, or a restarted node, or the replica.
        let doomed = replica.replica();
        lead_briefly(&doomed, rng.random_range(1..5)).await;
        drop(holder.take());
        match rng.random_range(0..3) {
            0 => {
                let copy = writer.volume.copy_on(writer.engine.host().clone());
                replica = Node::start(copy.replica(), copy, |_| {});
                writer = replica.replica();
            }
            1 => writer = replica.replica(),
            _ => std::mem::swap(&mut writer, &mut replica),
        }
        writer.volume.promote(&writer.engine);
        writer.volume.stall_after(usize::MAX);
        writer.volume.set_stalled(false);
        drop(doomed);

        holder = Some(hold_up(&writer, &oids, rng).await);
        let (client, reader) = (writer.client().await, replica.client().await);
        ask(&client, "SET lock_timeout = '10ms'").await;
        for _ in 0..STEPS {
            let table = &mut tables[rng.random_range(0..TABLES)];
            table.change(&client, rng, false).await;
            table.check_searches(if rng.random() { &client } else { &reader }).await;
        }
        unfinished += usize::from(catalog(&writer).await.migrations() < MIGRATIONS);
        drop((client, reader));
        if rng.random_bool(0.4) {
            // The copy waits for the migration's step, and may inherit the later ones.
            drop(holder.take());
            let outside = connect(&format!("{} dbname=postgres", writer.dsn())).await.unwrap();
            ask(&outside, &format!("CREATE DATABASE copy{round} TEMPLATE ledgerline")).await;
            copies.push((format!("copy{round}"), tables.clone()));
        }
    }

    drop(holder);
    until(async || catalog(&writer).await.migrations() == MIGRATIONS).await;
    let mut reader = begin(&writer);
    let snapshot = reader.latest().unwrap();
    let header = reader.get(&snapshot, TreeId::CATALOG, &[0]).await.unwrap().unwrap();
    assert_eq!(header[0], CATALOG_VERSION);
    for table in tables.iter().filter(|table| table.key != COLLIDING) {
        assert_eq!(problems(&writer, &table.name).await, [""; 0]);
    }
    for (database, tables) in copies.into_iter().chain([("ledgerline".to_owned(), tables)]) {
        let client = connect(&format!("{} dbname={database}", writer.dsn())).await.unwrap();
        for mut table in tables {
            let plan = ask(&client, &format!("EXPLAIN {}", table.search(1))).await;
            assert_eq!(plan.contains("_key"), table.key != COLLIDING, "{database}: {plan}");
            table.change(&client, rng, true).await;
            table.check_searches(&client).await;
        }
    }
    unfinished
}

/// The cluster moves to new messages and change-log blocks on this word, so it must not come before the format does.
#[tokio::test]
async fn a_node_says_that_it_has_migrated_only_once_earlier_releases_are_shut_out() {
    let (_earlier_writer, volume) = unserved(("", ""), "CREATE TABLE t (n int)", |_| {}).await;
    let node = Node::start(volume.replica(), volume, |_| {});
    node.volume.set_stalled(true);
    node.volume.promote(&node.engine);
    until(async || node.volume.batches_in_flight() > 0).await;
    assert!(!node.server.has_migrated());
    node.volume.set_stalled(false);
    until(async || node.server.has_migrated()).await;
    assert!(catalog(&node).await.has_migration(SHUTS_OUT_LAST_RELEASE - 1));
}

#[tokio::test]
async fn an_interrupted_migration_gives_no_wrong_answer_and_finishes() {
    let mut unfinished = 0;
    for seed in 0..SEEDS {
        eprintln!("seed {seed}");
        unfinished += run(seed).await;
    }
    eprintln!("{unfinished} rounds ended with the migration under way");
    assert!(unfinished > 0, "no client met a migration");
}
