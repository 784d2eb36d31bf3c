//! A transaction that is many times the writer's memory for clients, on real processes.

use ledgerline_testbed::{Cluster, Status, metric, query, until};

const FLAGS: &str = "--replicas 1 --cache-mb 16 --client-memory-mb 16";
const LOAD: &str = "INSERT INTO big SELECT 2 * i + 1, i % 100, repeat('x', 1000)
    FROM generate_series(1, 150000) i";
const PAGES_TAKEN: &str = "engine_pages_taken_total";

#[tokio::test(flavor = "multi_thread")]
async fn a_spilled_commit_is_absent_if_its_writer_is_killed_and_whole_otherwise() {
    let cluster = Cluster::up(FLAGS).await;
    let (loader, before) = (cluster.writer().await, cluster.status().await);
    let setup = "CREATE TABLE big (id int PRIMARY KEY, n int, pad text); CREATE INDEX ON big (n);
        INSERT INTO big SELECT 2 * i, 0, '' FROM generate_series(1, 20000) i";
    query(&loader, setup).await.unwrap();
    query(&loader, &format!("BEGIN; {LOAD}")).await.unwrap();

    // The kill comes once the commit has logged some of its 21,000 new pages.
    let taken = metric(before.writer(), PAGES_TAKEN).await;
    let commit = tokio::spawn(async move { query(&loader, "COMMIT").await });
    let has_begun =
        async || (metric(before.writer(), PAGES_TAKEN).await > taken + 500.0).then_some(());
    until("the commit logs pages", has_begun).await;
    cluster.kill(&[&before.writer().name]).await;
    assert!(commit.await.unwrap().is_err(), "the kill came too late");
    let replaced = |it: &Status| it.writable && it.writer().name != before.writer().name;
    cluster.until_status("another node is the writer", replaced).await;

    let (loader, payer) = (cluster.writer().await, cluster.writer().await);
    assert_eq!(query(&payer, "SELECT count(*) FROM big").await.unwrap(), "20000");
    // Small commits keep changing the very leaves that the load replaces.
    let load = tokio::spawn(async move { query(&loader, LOAD).await });
    let mut updates = 0;
    while !load.is_finished() {
        updates += 1;
        let id = 2 + updates * 7919 % 20000 * 2;
        query(&payer, &format!("UPDATE big SET n = n + 1 WHERE id = {id}")).await.unwrap();
    }
    load.await.unwrap().unwrap();
    let totals = "SELECT count(*) || ' ' || sum(n) FILTER (WHERE id % 2 = 0) FROM big";
    assert_eq!(query(&payer, totals).await.unwrap(), format!("170000 {updates}"));
    assert_eq!(query(&payer, "SELECT count(*) FROM ledgerline_verify('big')").await.unwrap(), "0");
}
