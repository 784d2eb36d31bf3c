//! Domains, composite columns, bit strings and unlogged tables, where they meet drivers, dumps,
//! failovers and subscriptions. The scripts of those names compare their SQL with PostgreSQL's.

use std::error::Error;

use bytes::BytesMut;
use ledgerline_server::engine_config;
use tokio::process::Command;
use tokio_postgres::types::{FromSql, IsNull, Kind, ToSql, Type, to_sql_checked};

use crate::node::{Node, ask, code, psql, until_answer};

/// Each type's name sorts before those that it needs, so a dump must follow their dependencies.
const SCHEMA: &str = "
    CREATE FUNCTION is_positive(bigint) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 > 0';
    CREATE DOMAIN cents AS bigint DEFAULT 1 CHECK (is_positive(VALUE));
    CREATE DOMAIN code AS varchar(3) COLLATE \"C\" NOT NULL DEFAULT 'EUR';
    ALTER DOMAIN code ADD CONSTRAINT known CHECK (VALUE <> 'XXX') NOT VALID;
    COMMENT ON CONSTRAINT cents_check ON DOMAIN cents IS 'no debts';
    CREATE TYPE cash AS (amount cents, unit code);
    CREATE TYPE basket AS (items cash[], flags varbit);
    CREATE TABLE t (id cents PRIMARY KEY, b basket, mask bit(3) DEFAULT '101');
    CREATE UNLOGGED TABLE scratch (id serial PRIMARY KEY)";
const ROWS: &str = "
    INSERT INTO scratch DEFAULT VALUES;
    INSERT INTO t (b) VALUES (ROW(ARRAY[(5, 'USD')::cash], '01'))";
const READ: &str = "SELECT concat_ws(' ', id, (b).items[1], (b).flags, mask) FROM t";
const WRITTEN: &str = "1 (5,USD) 01 101";

/// A value of any type, in its binary form.
#[derive(Debug, PartialEq)]
struct Binary(Vec<u8>);

impl ToSql for Binary {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend(&self.0);
        Ok(IsNull::No)
    }
    fn accepts(_: &Type) -> bool {
        true
    }
    to_sql_checked!();
}

impl FromSql<'_> for Binary {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Binary, Box<dyn Error + Sync + Send>> {
        Ok(Binary(bytes.to_vec()))
    }
    fn accepts(_: &Type) -> bool {
        true
    }
}

async fn filled() -> Node {
    let node = Node::writer();
    ask(&node.client().await, &format!("{SCHEMA}; {ROWS}")).await;
    node
}

#[tokio::test]
async fn a_driver_sends_a_domain_and_is_sent_its_base_type() {
    let node = filled().await;
    let client = node.client().await;
    let insert = client.prepare("INSERT INTO t VALUES ($1, $2, $3) RETURNING *").await.unwrap();
    assert_eq!(*insert.params()[0].kind(), Kind::Domain(Type::INT8));
    let stored = client.query_one("SELECT b, mask FROM t", &[]).await.unwrap();
    let (basket, mask): (Binary, Binary) = (stored.get(0), stored.get(1));
    assert_eq!(mask.0, [0, 0, 0, 3, 0b1010_0000]);

    let id = |id: i64| Binary(id.to_be_bytes().into());
    let row = client.query_one(&insert, &[&id(2), &basket, &mask]).await.unwrap();
    assert_eq!((row.get::<_, i64>(0), &row.get::<_, Binary>(1)), (2, &basket));
    let error = client.query(&insert, &[&id(-2), &basket, &mask]).await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!((error.datatype(), error.constraint()), (Some("cents"), Some("cents_check")));

    let mut negative = Binary(basket.0.clone());
    negative.0[basket.0.windows(8).position(|it| it == 5i64.to_be_bytes()).unwrap()] = 0xff;
    assert_eq!(code(client.query(&insert, &[&id(3), &negative, &mask]).await), "23514");
    let cut_short = Binary(vec![0, 0, 0, 9, 0]);
    assert_eq!(code(client.query(&insert, &[&id(3), &basket, &cut_short]).await), "22P03");
}

async fn dump(node: &Node) -> String {
    let dumped =
        Command::new("pg_dump").args(["--no-password", &node.dsn()]).output().await.unwrap();
    assert!(dumped.status.success(), "{}", String::from_utf8_lossy(&dumped.stderr));
    // The lines that restrict psql have a random key.
    let text = String::from_utf8(dumped.stdout).unwrap();
    text.split_inclusive('\n').filter(|line| !line.contains("restrict ")).collect()
}

/// A new node that has loaded a dump of `node`.
pub async fn restored(node: &Node) -> Node {
    let (file, restored) = (tempfile::NamedTempFile::new().unwrap(), Node::writer());
    std::fs::write(&file, dump(node).await).unwrap();
    let restore = psql(&restored.dsn())
        .args(["--set=ON_ERROR_STOP=1", "-f"])
        .arg(file.path())
        .output()
        .await
        .unwrap();
    assert!(restore.status.success(), "{}", String::from_utf8_lossy(&restore.stderr));
    restored
}

#[tokio::test]
async fn a_restored_dump_dumps_the_same() {
    let node = filled().await;
    let dumped = dump(&node).await;
    for part in
        ["CREATE UNLOGGED TABLE", "CREATE UNLOGGED SEQUENCE", "NOT VALID", "no debts", "COLLATE"]
    {
        assert!(dumped.contains(part), "{part} is not in {dumped}");
    }
    let restored = restored(&node).await;
    assert_eq!(dump(&restored).await, dumped);
    assert_eq!(ask(&restored.client().await, READ).await, WRITTEN);
}

#[tokio::test]
async fn a_new_writer_and_a_copy_of_a_template_have_the_same_types() {
    let first = filled().await;
    let node = first.successor(engine_config(1 << 24));
    let client = node.client().await;
    ask(&client, "CREATE DATABASE copy TEMPLATE ledgerline").await;
    let copy = crate::node::connect(&format!("{} dbname=copy", node.dsn())).await.unwrap();
    for client in [client, copy] {
        assert_eq!(ask(&client, READ).await, WRITTEN);
        assert_eq!(
            code(client.simple_query("UPDATE t SET b.items[1].unit = 'XXX'").await),
            "23514"
        );
        ask(&client, "ALTER TYPE cash DROP ATTRIBUTE amount").await;
        assert_eq!(ask(&client, READ).await, "1 (USD) 01 101");
    }
}

#[tokio::test]
async fn a_subscriber_tests_its_own_domains_and_gets_no_unlogged_rows() {
    let [source, node] = [Node::writer(), Node::writer()];
    let [theirs, ours] = [source.client().await, node.client().await];
    ask(&theirs, &format!("{SCHEMA}; CREATE PUBLICATION p FOR ALL TABLES")).await;
    ask(&ours, SCHEMA).await;
    ask(&ours, &format!("CREATE SUBSCRIPTION s CONNECTION $${}$$ PUBLICATION p", source.dsn()))
        .await;
    until_answer(&ours, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel", "t").await;
    ask(&theirs, ROWS).await;
    until_answer(&ours, "SELECT count(*) FROM t", "1").await;
    assert_eq!(ask(&ours, READ).await, WRITTEN);
    assert_eq!(ask(&ours, "SELECT count(*) FROM scratch").await, "0");

    ask(&theirs, "ALTER DOMAIN cents DROP CONSTRAINT cents_check; INSERT INTO t VALUES (-1)").await;
    let is_refused =
        "SELECT count(*) FROM pg_stat_subscription_stats WHERE last_error ~ 'cents_check'";
    until_answer(&ours, is_refused, "1").await;
}

#[tokio::test]
async fn a_label_is_not_renamed_while_a_writer_may_still_stream_its_old_name() {
    let node = Node::writer();
    let [writer, owner] = [node.client().await, node.client().await];
    ask(&owner, "CREATE TYPE state AS ENUM ('done'); CREATE TABLE rides (s state)").await;
    ask(&writer, "BEGIN; INSERT INTO rides VALUES ('done')").await;
    let rename = "ALTER TYPE state RENAME VALUE 'done' TO 'paid'";
    let impatient = format!("SET lock_timeout = 1; {rename}");
    assert_eq!(crate::node::code(owner.batch_execute(&impatient).await), "55P03");
    ask(&writer, "COMMIT").await;
    ask(&owner, rename).await;
}

#[tokio::test]
async fn an_old_snapshot_does_not_stream_a_label_by_its_old_name() {
    let node = Node::writer();
    let [writer, owner] = [node.client().await, node.client().await];
    let schema = "CREATE TYPE state AS ENUM ('done');
        CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1);
        CREATE TABLE rides (id int PRIMARY KEY REFERENCES riders ON UPDATE CASCADE, s state, tip int);
        CREATE TABLE legs (id int, s state[]) PARTITION BY LIST (id);
        CREATE TABLE leg PARTITION OF legs DEFAULT;
        CREATE UNLOGGED TABLE drafts (s state);
        INSERT INTO rides VALUES (1, 'done', 0)";
    owner.batch_execute(schema).await.unwrap();
    let slot = "SELECT pg_create_logical_replication_slot('audit', 'test_decoding')";
    owner.batch_execute(slot).await.unwrap();
    ask(&writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT s").await;
    ask(&owner, "ALTER TYPE state RENAME VALUE 'done' TO 'paid'").await;
    for write in [
        "UPDATE rides SET tip = 5",
        "UPDATE rides SET tip = tip + 1 WHERE id = 1",
        "UPDATE riders SET id = 2",
        "INSERT INTO legs SELECT id, ARRAY[s] FROM rides",
    ] {
        assert_eq!(crate::node::code(writer.batch_execute(write).await), "40001", "{write}");
        ask(&writer, "ROLLBACK TO s").await;
    }
    // No slot sees this table.
    writer.batch_execute("INSERT INTO drafts SELECT s FROM rides; COMMIT").await.unwrap();
    ask(&writer, "UPDATE rides SET tip = 5").await;
    let changes =
        "SELECT string_agg(data, ' ') FROM pg_logical_slot_get_changes('audit', NULL, NULL)";
    let streamed = ask(&owner, changes).await;
    assert!(streamed.contains("'paid'") && !streamed.contains("done"), "{streamed}");
}
