//! DDL on one partition waits for an older transaction without holding up the writers of the others.

use std::time::Duration;

use futures::future::join_all;

use crate::node::{Node, ask};

const SCHEMA: &str = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
    CREATE TABLE entries (month int, id int, account int REFERENCES accounts, PRIMARY KEY (month, id))
        PARTITION BY RANGE (month);
    CREATE TABLE this_year PARTITION OF entries FOR VALUES FROM (0) TO (12) PARTITION BY LIST (month);
    CREATE TABLE january PARTITION OF this_year FOR VALUES IN (0);
    CREATE TABLE february PARTITION OF this_year FOR VALUES IN (1);
    CREATE TABLE loose (month int NOT NULL, id int NOT NULL, account int)";

const STATEMENTS: [&str; 7] = [
    "ALTER TABLE this_year ATTACH PARTITION loose FOR VALUES IN (2)",
    "ALTER TABLE entries ATTACH PARTITION loose FOR VALUES FROM (12) TO (24)",
    "CREATE TABLE march PARTITION OF this_year FOR VALUES IN (2)",
    "CREATE INDEX ON january (account)",
    "ALTER TABLE january ADD CHECK (id > 0)",
    "REINDEX TABLE january",
    "TRUNCATE january",
];

const OLDER: [&str; 3] = [
    "BEGIN; INSERT INTO entries VALUES (1, 1, 1)",
    "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO entries VALUES (1, 1, 1)",
    "BEGIN; SAVEPOINT s; INSERT INTO entries VALUES (1, 1, 1); SELECT FROM entries FOR UPDATE",
];

#[tokio::test]
async fn payments_go_on_while_a_partitions_ddl_waits_for_an_older_writer() {
    let cases = STATEMENTS.into_iter().flat_map(|ddl| OLDER.map(|older| (ddl, older)));
    join_all(cases.map(async |(ddl, older)| {
        let node = Node::writer();
        let (admin, batch, payer) = (node.client().await, node.client().await, node.client().await);
        ask(&admin, SCHEMA).await;
        ask(&batch, older).await;
        let payments = async {
            let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
            while payer.query_one(waiting, &[]).await.unwrap().get::<_, i64>(0) == 0 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            let pay = "SET lock_timeout = '20s'; INSERT INTO entries VALUES (1, 2, 1);
                INSERT INTO this_year VALUES (1, 3, 1); INSERT INTO february VALUES (1, 4, 1)";
            let paid = payer.batch_execute(pay).await;
            ask(&batch, "COMMIT").await;
            paid
        };
        let (changed, paid) = tokio::join!(admin.batch_execute(ddl), payments);
        assert!(changed.is_ok() && paid.is_ok(), "{ddl} behind {older}: {changed:?}, {paid:?}");
        let rows = payer.query_one("SELECT count(*) FROM entries", &[]).await.unwrap();
        assert_eq!(rows.get::<_, i64>(0), 4, "{ddl}");
    }))
    .await;
}
