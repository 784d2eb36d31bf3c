//! Drawn publications of a partitioned table, with roots and column lists, must send what PostgreSQL's send.

use std::collections::BTreeMap;

use ledgerline_testbed::{query, succeed};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::process::Command;
use tokio_postgres::Client;

use super::{assert_same_rows, servers, subscribe, until_caught_up};

/// The levels have their columns in different orders, and one has a dropped column.
const SCHEMA: &str = "CREATE SCHEMA old;
    CREATE TABLE root (id int PRIMARY KEY, card text, cents int) PARTITION BY RANGE (id);
    CREATE TABLE middle (cents int, id int NOT NULL, card text) PARTITION BY RANGE (id);
    CREATE TABLE old.low (gone int, card text, cents int, id int NOT NULL); ALTER TABLE old.low DROP gone;
    ALTER TABLE middle ATTACH PARTITION old.low FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF middle FOR VALUES FROM (10) TO (20);
    ALTER TABLE root ATTACH PARTITION middle FOR VALUES FROM (0) TO (20);
    CREATE TABLE rest PARTITION OF root DEFAULT;
    CREATE TABLE plain (id int PRIMARY KEY, card text, cents int)";
const TABLES: [&str; 6] = ["root", "middle", "old.low", "high", "rest", "plain"];
const CATALOGS: &str =
    "SELECT pubname, schemaname, tablename, attnames FROM pg_publication_tables ORDER BY 1, 2, 3;
    SELECT pubname, pubviaroot, prrelid::regclass::text, prattrs FROM pg_publication p
        LEFT JOIN pg_publication_rel ON prpubid = p.oid ORDER BY 1, 3";

fn member(random: &mut StdRng) -> String {
    let lists =
        ["", "", "", " (id, cents)", " (cents, id)", " (cents)", " (id, card, cents)", " (id, id)"];
    format!("{}{}", TABLES.choose(random).unwrap(), lists.choose(random).unwrap())
}

fn definition(random: &mut StdRng) -> String {
    let (name, via_root) = (["a", "b"].choose(random).unwrap(), random.random_bool(0.7));
    let option = format!("(publish_via_partition_root = {via_root})");
    let (first, second) = (member(random), member(random));
    match random.random_range(0..11) {
        0..3 => format!("ALTER PUBLICATION {name} SET TABLE {first}"),
        3 => format!("ALTER PUBLICATION {name} SET TABLE {first}, {second}"),
        4 => format!("ALTER PUBLICATION {name} ADD TABLE {first}"),
        5 => format!("ALTER PUBLICATION {name} DROP TABLE {first}"),
        6 => format!(
            "ALTER PUBLICATION {name} ADD TABLES IN SCHEMA {}",
            ["old", "public"].choose(random).unwrap()
        ),
        7 | 8 => format!("ALTER PUBLICATION {name} SET {option}"),
        9 => format!("ALTER PUBLICATION whole SET {option}"),
        _ => format!(
            "ALTER TABLE {} REPLICA IDENTITY {}",
            TABLES.choose(random).unwrap(),
            ["FULL", "DEFAULT", "DEFAULT"].choose(random).unwrap()
        ),
    }
}

/// It names a row that exists, since PostgreSQL also refuses to update a partition in which it finds none.
async fn write(random: &mut StdRng, client: &Client) -> String {
    let table = ["root", "root", "root", "plain", "high"].choose(random).unwrap();
    let [id, other] = [(); 2].map(|()| random.random_range(0..30));
    let row =
        query(client, &format!("SELECT min(id) FROM {table} WHERE id >= {id}")).await.unwrap();
    match random.random_range(if row.is_empty() { 5 } else { 0 }..12) {
        0 => format!("TRUNCATE {}", TABLES.choose(random).unwrap()),
        1 | 2 => format!("UPDATE {table} SET cents = {other} WHERE id = {row}"),
        // The new key is free, since the servers report different ones of two faults.
        3 if *table != "high" => {
            let free = format!(
                "SELECT min(g) FROM generate_series({other}, 999) g WHERE g NOT IN (SELECT id FROM {table})"
            );
            format!(
                "UPDATE {table} SET id = {} WHERE id = {row}",
                query(client, &free).await.unwrap()
            )
        }
        4 => format!("DELETE FROM {table} WHERE id = {row}"),
        _ => format!("INSERT INTO {table} (id, card, cents) VALUES ({id}, '4111', {other})"),
    }
}

/// Returns each change with its table's description in place of that table's oid, or else the error's code.
async fn changes(client: &Client, publications: &str) -> Result<Vec<String>, String> {
    let sql = format!(
        "SELECT data FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL,
             'proto_version', '1', 'publication_names', '{publications}')"
    );
    let rows = client.query(&sql, &[]).await.map_err(|it| it.code().unwrap().code().to_owned())?;
    let (mut tables, mut changes) = (BTreeMap::new(), Vec::new());
    for message in rows.iter().map(|row| row.get::<_, Vec<u8>>(0)) {
        let shown = |from: usize| message[from..].escape_ascii().to_string();
        match message[0] {
            b'R' => _ = tables.insert(message[1..5].to_vec(), shown(5)),
            kind @ (b'I' | b'U' | b'D') => {
                changes.push(format!("{} {} {}", kind as char, tables[&message[1..5]], shown(5)))
            }
            b'T' => {
                let mut emptied = Vec::from_iter(message[6..].chunks(4).map(|oid| &*tables[oid]));
                emptied.sort_unstable();
                changes.push(format!("T {emptied:?}"));
            }
            _ => {}
        }
    }
    Ok(changes)
}

#[tokio::test(flavor = "multi_thread")]
async fn drawn_roots_and_column_lists_send_what_postgresql_sends() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let agree = async |sql: &str| {
        let state = |error: tokio_postgres::Error| error.code().expect(sql).code().to_owned();
        let (answer, expected) = (query(&ours, sql).await, query(&theirs, sql).await);
        assert_eq!(answer.map_err(state), expected.map_err(state), "{sql}");
    };
    agree(SCHEMA).await;
    agree("CREATE PUBLICATION a; CREATE PUBLICATION b; CREATE PUBLICATION whole FOR ALL TABLES")
        .await;
    let (random, mut compared) = (&mut StdRng::seed_from_u64(1), 0);
    for _ in 0..120 {
        let change = definition(random);
        println!("{change}");
        agree("SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')").await;
        agree(&write(random, &theirs).await).await;
        agree(&change).await;
        agree(CATALOGS).await;
        for _ in 0..8 {
            agree(&write(random, &theirs).await).await;
        }
        for publications in ["a", "a,b", "b,whole"] {
            let expected = changes(&theirs, publications).await;
            compared += expected.as_ref().map_or(0, Vec::len);
            assert_eq!(changes(&ours, publications).await, expected, "{publications}");
        }
        agree("SELECT FROM pg_drop_replication_slot('s')").await;
    }
    assert!(compared > 500, "only {compared} changes were compared");

    agree("ALTER PUBLICATION a SET (publish_via_partition_root); ALTER PUBLICATION a SET TABLE root (id, cents)").await;
    agree("ALTER TABLE root DROP cents").await;
    let mut dumps = Vec::new();
    for dsn in [&cluster.dsn, &postgres.dsn] {
        let dump = succeed(Command::new("pg_dump").args(["--schema-only", dsn])).await;
        dumps.push(Vec::from_iter(dump.lines().filter(|it| it.contains("PUBLICATION"))).join("\n"));
    }
    assert_eq!(dumps[0], dumps[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_table_without_the_card_numbers_follows_a_partitioned_one() {
    let (cluster, _postgres, [ours, theirs]) = servers().await;
    let publish = "INSERT INTO root SELECT g, '4111', g FROM generate_series(0, 29, 2) g;
        CREATE PUBLICATION p FOR TABLE root (id, cents) WITH (publish_via_partition_root);
        CREATE VIEW shown AS SELECT id, cents FROM root";
    query(&ours, &format!("{SCHEMA}; {publish}")).await.unwrap();
    query(
        &theirs,
        "CREATE TABLE root (id int PRIMARY KEY, cents int); CREATE VIEW shown AS TABLE root",
    )
    .await
    .unwrap();
    subscribe(&theirs, &cluster, "").await;
    let writes = "UPDATE root SET id = id + 11 WHERE id < 12; UPDATE high SET cents = cents + 1;
        DELETE FROM root WHERE id = 28; INSERT INTO old.low VALUES ('4111', 7, 3)";
    query(&ours, writes).await.unwrap();
    until_caught_up(&ours).await;
    assert_same_rows(&ours, &theirs, &["shown"]).await;
}

/// PostgreSQL goes on sending the former name here.
#[tokio::test(flavor = "multi_thread")]
async fn a_partitions_change_has_the_name_that_its_root_had_then() {
    let (_cluster, _postgres, [ours, _]) = servers().await;
    let write = "INSERT INTO high VALUES (0, 19); DELETE FROM high";
    for sql in [
        SCHEMA,
        "CREATE PUBLICATION p FOR TABLE root WITH (publish_via_partition_root, publish = 'insert')",
        "SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput')",
        write,
        "ALTER TABLE root RENAME TO other",
        write,
    ] {
        query(&ours, sql).await.unwrap();
    }
    let sent = changes(&ours, "p").await.unwrap();
    assert!(
        matches!(&sent[..], [first, second] if first.contains("root") && second.contains("other")),
        "{sent:?}"
    );
}
