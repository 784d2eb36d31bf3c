//! Generated transactions from several sessions. A subscriber that replays them must get the same tables.

use futures::future::join_all;
use ledgerline_testbed::{Cluster, Postgres, connect, query};
use rand::prelude::*;
use tokio_postgres::Client;

use super::{assert_same_rows, subscribe, until_caught_up};

const SESSIONS: u64 = 4;
const ROUNDS: u64 = 6;
const TRANSACTIONS_PER_ROUND: usize = 30;
const TABLES: [&str; 5] = ["parent", "child", "purse", "bare", "coded"];
const SCHEMA: &str = "
    CREATE TYPE mood AS ENUM ('low', 'high');
    CREATE TABLE parent (id int PRIMARY KEY, mood mood, note text, at timestamptz DEFAULT now());
    CREATE TABLE child (id numeric PRIMARY KEY, twice numeric GENERATED ALWAYS AS (id * 2) STORED,
        parent int);
    CREATE TABLE purse (id int PRIMARY KEY, coins bigint NOT NULL CHECK (coins >= 0));
    CREATE TABLE bare (a int, b jsonb);
    ALTER TABLE bare REPLICA IDENTITY FULL;
    CREATE TABLE coded (id int PRIMARY KEY, code int NOT NULL UNIQUE, tags int[]);
    ALTER TABLE coded REPLICA IDENTITY USING INDEX coded_code_key";

const FOREIGN_KEY: &str = "ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES parent
    ON UPDATE CASCADE ON DELETE CASCADE";

/// Each `#` becomes a small number.
const STATEMENTS: &[&str] = &[
    "INSERT INTO parent VALUES (#, 'low') ON CONFLICT (id) DO UPDATE SET mood = 'high'",
    "INSERT INTO parent SELECT g, 'low', repeat('#', 400) FROM generate_series(100, 900) g
        ON CONFLICT (id) DO UPDATE SET note = excluded.note",
    "UPDATE parent SET id = # WHERE id = #",
    "UPDATE parent SET note = repeat('#', 300000) WHERE id = #",
    "DELETE FROM parent WHERE id % 8 = #",
    "INSERT INTO child (id, parent) SELECT #.#0, id FROM parent WHERE id = # ON CONFLICT DO NOTHING",
    "INSERT INTO purse SELECT g, 5 FROM generate_series(0, 7) g ON CONFLICT DO NOTHING",
    "UPDATE purse SET coins = coins + # WHERE id = #",
    "UPDATE purse SET coins = coins + # WHERE id = #",
    "UPDATE purse SET coins = coins - 1 WHERE id < #",
    "UPDATE purse SET coins = coins / 2 WHERE id = #",
    "DELETE FROM purse WHERE id = #",
    "UPDATE purse SET coins = coins + 1; REINDEX TABLE purse; UPDATE purse SET coins = # WHERE id < #",
    "UPDATE purse SET coins = coins + 1; TRUNCATE purse; INSERT INTO purse VALUES (#, 100)",
    "TRUNCATE parent CASCADE",
    "INSERT INTO bare VALUES (#, '[#]'), (#, NULL)",
    "UPDATE bare SET a = # WHERE a = #",
    "DELETE FROM bare WHERE a = #",
    "INSERT INTO coded VALUES (#, #, '{#}') ON CONFLICT DO NOTHING",
    "UPDATE coded SET code = # WHERE id = #",
    "UPDATE coded SET id = # WHERE code = #",
    "MERGE INTO coded USING (VALUES (#)) v (n) ON id = n
        WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (n, 1#)",
    "SAVEPOINT s",
    "ROLLBACK TO s",
];

async fn run_transactions(client: &Client, seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..TRANSACTIONS_PER_ROUND {
        let level = ["READ COMMITTED", "REPEATABLE READ"].choose(&mut rng).unwrap();
        query(client, &format!("BEGIN ISOLATION LEVEL {level}; SAVEPOINT s")).await.unwrap();
        for _ in 0..rng.random_range(1..8) {
            let template = STATEMENTS.choose(&mut rng).unwrap().chars();
            let sql: String =
                template.map(|c| if c == '#' { rng.random_range('0'..'8') } else { c }).collect();
            if let Err(error) = query(client, &sql).await {
                let class = &error.code().expect(&sql).code()[..2];
                assert!(matches!(class, "23" | "40"), "{sql}: {error:?}");
                query(client, "ROLLBACK TO s").await.unwrap();
            }
        }
        query(client, if rng.random_bool(0.9) { "COMMIT" } else { "ROLLBACK" }).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replaying_generated_transactions_gives_the_same_tables() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start(&cluster.site).await;
    let (writer, subscriber) = (cluster.writer().await, connect(&postgres.dsn).await.unwrap());
    for client in [&writer, &subscriber] {
        query(client, SCHEMA).await.unwrap();
    }
    query(&writer, "ALTER TABLE purse ALTER coins SET (commutative = true)").await.unwrap();
    query(&writer, "CREATE PUBLICATION p FOR TABLES IN SCHEMA public").await.unwrap();
    query(&writer, FOREIGN_KEY).await.unwrap();
    let sessions = join_all((0..SESSIONS).map(|_| cluster.writer())).await;
    let run_round = |round: u64| {
        join_all((round * SESSIONS..).zip(&sessions).map(|(seed, it)| run_transactions(it, seed)))
    };

    tokio::join!(run_round(0), subscribe(&subscriber, &cluster, "WITH (streaming = on)"));
    // While PostgreSQL copies tables it truncates each by itself, which a foreign key would forbid.
    until_caught_up(&writer).await;
    assert_same_rows(&writer, &subscriber, &TABLES).await;
    query(&subscriber, FOREIGN_KEY).await.unwrap();
    for round in 1..ROUNDS {
        if round == ROUNDS / 2 {
            query(&subscriber, "ALTER SUBSCRIPTION s SET (binary = true)").await.unwrap();
        }
        run_round(round).await;
        until_caught_up(&writer).await;
        assert_same_rows(&writer, &subscriber, &TABLES).await;
    }
    query(&subscriber, "DROP SUBSCRIPTION s").await.unwrap();
    assert_eq!(query(&writer, "SELECT count(*) FROM pg_replication_slots").await.unwrap(), "0");
}

/// The subscriber's tables have rules and shapes that the source's lack, and its workers keep being ended.
#[tokio::test(flavor = "multi_thread")]
async fn subscribing_to_generated_transactions_gives_the_same_tables() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    let (subscriber, source) = (cluster.writer().await, connect(&postgres.dsn).await.unwrap());
    for client in [&subscriber, &source] {
        query(client, &format!("{SCHEMA}; {FOREIGN_KEY}")).await.unwrap();
    }
    let theirs = "ALTER TABLE parent ALTER note SET STORAGE EXTERNAL;
        CREATE TABLE part (id int PRIMARY KEY, hidden int);
        INSERT INTO part VALUES (1, 1), (2, 2);
        CREATE PUBLICATION p FOR TABLE parent, child, purse, bare, coded, part (id) WHERE (id % 2 = 0)";
    query(&source, theirs).await.unwrap();
    let ours = "CREATE TABLE part (id int PRIMARY KEY);
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END';
        CREATE TRIGGER each BEFORE INSERT OR UPDATE OR DELETE ON parent FOR EACH ROW EXECUTE FUNCTION refuse();
        CREATE TRIGGER once AFTER INSERT OR TRUNCATE ON parent EXECUTE FUNCTION refuse();
        CREATE INDEX ON parent (mood, length(note));
        ALTER TABLE purse ALTER coins SET (commutative = true);
        DROP TABLE bare;
        CREATE TABLE bare (a int, b jsonb) PARTITION BY RANGE (a);
        CREATE TABLE low PARTITION OF bare FOR VALUES FROM (0) TO (4);
        CREATE TABLE high (b jsonb, a int);
        ALTER TABLE bare ATTACH PARTITION high DEFAULT";
    query(&subscriber, ours).await.unwrap();
    let sessions =
        join_all((0..SESSIONS).map(|_| async { connect(&postgres.dsn).await.unwrap() })).await;
    let create = format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION p", postgres.dsn);
    for round in 0..ROUNDS {
        let disturbance = match round {
            0 => "",
            1 => &create,
            _ => "SELECT pg_terminate_backend(pid) FROM pg_stat_subscription",
        };
        let work = (round * SESSIONS..).zip(&sessions).map(|(seed, it)| run_transactions(it, seed));
        tokio::join!(join_all(work), query(&subscriber, disturbance)).1.unwrap();
        if round > 0 {
            query(&source, &format!("INSERT INTO part VALUES ({round} + 2)")).await.unwrap();
            until_caught_up(&source).await;
            assert_same_rows(&source, &subscriber, &TABLES).await;
        }
    }
    assert_eq!(query(&subscriber, "TABLE part").await.unwrap(), "2\n4\n6");
    cluster.run("verify").await;
    query(&subscriber, "DROP SUBSCRIPTION s").await.unwrap();
    super::until_true(&source, "SELECT count(*) = 0 FROM pg_replication_slots").await;
}
