//! Logical replication, with PostgreSQL's own programs at the other end.

mod debezium;
mod farepath;
mod first_copy;
mod forks;
mod gaps;
mod generated;
mod import;
mod import_definitions;
mod import_drift;
mod import_edges;
mod import_finish;
mod import_generated;
mod import_locale;
mod import_managed;
mod import_proof;
mod import_return;
mod import_return_generated;
mod import_rights;
mod import_steps;
mod like_postgresql;
mod published_forms;
mod put_back;

use ledgerline_testbed::{Cluster, Postgres, connect, query, until};
use tokio_postgres::Client;

/// A cluster, a PostgreSQL that can publish, and a client of each.
async fn servers() -> (Cluster, Postgres, [Client; 2]) {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    let clients = [cluster.writer().await, connect(&postgres.dsn).await.unwrap()];
    (cluster, postgres, clients)
}

/// Returns once the subscriber has copied every table, and follows the stream.
async fn subscribe(subscriber: &Client, cluster: &Cluster, options: &str) {
    // PostgreSQL would wait five seconds before it starts a worker again.
    for sql in ["ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'", "SELECT pg_reload_conf()"]
    {
        query(subscriber, sql).await.unwrap();
    }
    let dsn = &cluster.dsn;
    let create = format!("CREATE SUBSCRIPTION s CONNECTION '{dsn}' PUBLICATION p {options}");
    query(subscriber, &create).await.unwrap();
    until_true(subscriber, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel").await;
}

async fn until_true(client: &Client, sql: &str) {
    until(sql, async || (query(client, sql).await.unwrap() == "t").then_some(())).await;
}

/// Returns once every slot's consumer has confirmed all commits so far.
async fn until_caught_up(writer: &Client) {
    let end = query(writer, "SELECT pg_current_wal_lsn()").await.unwrap();
    let sql = format!("SELECT bool_and(confirmed_flush_lsn >= '{end}') FROM pg_replication_slots");
    until_true(writer, &sql).await;
}

async fn assert_same_rows(writer: &Client, subscriber: &Client, tables: &[&str]) {
    for table in tables {
        let sql = format!(
            "SELECT count(*), md5(string_agg(t::text, '' ORDER BY t::text)) FROM {table} t"
        );
        let (ours, theirs) = (query(writer, &sql).await, query(subscriber, &sql).await);
        assert_eq!(ours.unwrap(), theirs.unwrap(), "{table}");
    }
}
