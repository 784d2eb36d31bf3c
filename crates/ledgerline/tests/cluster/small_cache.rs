//! Tables that are many times the size of the cache, so that rows are logged without their leaves (R14).

use ledgerline_testbed::{Cluster, ledgerline, metric, query, succeed, until};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

const ACCOUNTS: u32 = 300;
/// Each round gives every account one row. The first so many are loaded at once.
const LOADED_ROUNDS: u32 = 200;
const ROUNDS_PER_WRITER: u32 = 20;
const CLIENTS: u32 = 6;

/// Rounds rise, but not strictly, as the ids from concurrent clients do.
const ROUND_ORDER: [u32; 4] = [2, 0, 3, 1];

/// Every column but `pad` is made from the account and the round, so a row can be made again.
const SCHEMA: &str = "
    CREATE TABLE entries (
        account int, round bigint, name text, token uuid, at timestamptz, amount numeric, pad text,
        PRIMARY KEY (account, round));
    CREATE UNIQUE INDEX by_name ON entries (name, at);
    CREATE UNIQUE INDEX by_token ON entries (token, amount DESC);
    CREATE UNIQUE INDEX by_name_descending ON entries (name DESC, amount);
    CREATE INDEX by_time ON entries (account DESC, at DESC);
    CREATE INDEX by_pad ON entries (token, left(pad, 20));
    CREATE FUNCTION entry(account int, round int) RETURNS entries LANGUAGE sql AS $$
        SELECT account, round::bigint, 'rider ' || account, md5(account::text)::uuid,
            timestamptz '2020-01-01 00:00+00' + round * interval '1 second', round / 4.0,
            md5(account || ' ' || round) || md5(round || ' ' || account) $$";

/// For each unique index, a new row that has only that index's key in common with the row `e`.
const DUPLICATES: [(&str, &str); 4] = [
    ("entries_pkey", "(account, round) SELECT e.account, e.round"),
    ("by_name", "(account, round, name, at) SELECT -1, 0, e.name, e.at"),
    ("by_token", "(account, round, token, amount) SELECT -1, 0, e.token, e.amount"),
    ("by_name_descending", "(account, round, name, amount) SELECT -1, 0, e.name, e.amount"),
];

async fn assert_taken(client: &Client, account: u32, round: u32) {
    let (index, row) = DUPLICATES[((account + round) % 4) as usize];
    let sql = format!("INSERT INTO entries {row} FROM entry({account}, {round}) e");
    let error = query(client, &sql).await.expect_err(&sql);
    assert_eq!(error.code(), Some(&SqlState::UNIQUE_VIOLATION), "{sql}: {error:?}");
    assert_eq!(error.as_db_error().unwrap().constraint(), Some(index), "{sql}");
}

/// Adds one row, in one of the ways that also remove or replace keys.
async fn add_row(client: &Client, account: u32, round: u32) {
    let insert = format!("INSERT INTO entries SELECT * FROM entry({account}, {round})");
    let row = format!("account = {account} AND round = {round}");
    let sql = match (account / CLIENTS + round) % 16 {
        0 => format!("BEGIN; SAVEPOINT s; {insert}; ROLLBACK TO s; {insert}; COMMIT"),
        1 => format!("{insert}; COMMIT; DELETE FROM entries WHERE {row}; COMMIT; {insert}"),
        2 => format!("{insert}; COMMIT; UPDATE entries SET pad = repeat(md5(pad), 9) WHERE {row}"),
        _ => insert,
    };
    query(client, &sql).await.expect(&sql);
}

/// Adds the rounds from `first` on, and tries to add some of the rows a second time.
async fn add_rounds(cluster: &Cluster, first: u32) {
    let clients = (0..CLIENTS).map(async |number| {
        let client = cluster.writer().await;
        let mut previous = first - 1;
        for step in 0..ROUNDS_PER_WRITER {
            let round = first + step / 4 * 4 + ROUND_ORDER[step as usize % 4];
            for account in (number..ACCOUNTS).step_by(CLIENTS as usize) {
                // A refusal reads the leaf, so it is tried only once the leaf has had time to leave
                // the cache, and seldom enough that most rows still go blind.
                if (account / CLIENTS + step).is_multiple_of(5) {
                    assert_taken(&client, account, previous).await;
                }
                add_row(&client, account, round).await;
            }
            previous = round;
        }
    });
    futures::future::join_all(clients).await;
    let blind = metric(cluster.status().await.writer(), "engine_blind_writes_total").await;
    assert!(blind > f64::from(ACCOUNTS * ROUNDS_PER_WRITER), "only {blind} keys went blind");
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_are_logged_blind_stay_unique_and_whole_across_a_failover() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1 --cache-mb 1").await;
    let load = format!(
        "INSERT INTO entries SELECT e.* FROM generate_series(0, {ACCOUNTS} - 1) account,
            generate_series(0, {LOADED_ROUNDS} - 1) round, entry(account, round) e"
    );
    let writer = cluster.writer().await;
    query(&writer, SCHEMA).await.unwrap();
    query(&writer, &load).await.unwrap();
    add_rounds(&cluster, LOADED_ROUNDS).await;

    let old = cluster.until_healthy().await.writer().name.clone();
    cluster.kill(&[&old]).await;
    cluster
        .until_status("the replica takes over", |it| it.writable && it.writer().name != old)
        .await;
    cluster.start(&[&old]).await;
    add_rounds(&cluster, LOADED_ROUNDS + ROUNDS_PER_WRITER).await;

    let status = cluster.until_healthy().await;
    let rows = (ACCOUNTS * (LOADED_ROUNDS + 2 * ROUNDS_PER_WRITER)).to_string();
    let count = "SELECT count(*) FROM entries";
    assert_eq!(query(&cluster.writer().await, count).await.unwrap(), rows);
    let replica = cluster.session(status.with_role("replica")[0]).await;
    let has_all = async || query(&replica, count).await.ok().filter(|found| *found == rows);
    until("the replica has every row", has_all).await;
    for node in [status.writer(), status.with_role("replica")[0]] {
        let verify = format!("verify --dsn {}", node.dsn.as_ref().unwrap());
        let said = succeed(&mut ledgerline(&verify)).await;
        assert!(said.starts_with("No problems"), "{said}");
    }
}
