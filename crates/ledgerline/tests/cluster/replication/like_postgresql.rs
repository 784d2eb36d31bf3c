//! The same statements on Ledgerline and on PostgreSQL must give the same changes, catalogs and errors.

use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed};
use tokio::process::Command;

#[tokio::test(flavor = "multi_thread")]
async fn changes_publications_and_their_dump_are_as_in_postgresql() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    let (ours, theirs) = (cluster.writer().await, connect(&postgres.dsn).await.unwrap());
    let mut differences = Vec::new();
    for sql in include_str!("like_postgresql.sql").lines() {
        let state = |error: tokio_postgres::Error| error.code().expect(sql).code().to_owned();
        let expected = query(&theirs, sql).await.map_err(state);
        assert_eq!(expected.is_err(), sql.ends_with("-- fails"), "{sql}: {expected:?}");
        let answer = query(&ours, sql).await;
        let shown = format!("{sql}\n  {answer:?}\n  {expected:?}");
        differences.extend((answer.map_err(state) != expected).then_some(shown));
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));

    let mut dumps = Vec::new();
    for dsn in [&cluster.dsn, &postgres.dsn] {
        let dump = succeed(Command::new("pg_dump").args(["--schema-only", dsn])).await;
        let is_wanted = |line: &&str| line.contains("PUBLICATION") || line.contains("REPLICA");
        dumps.push(dump.lines().filter(is_wanted).collect::<Vec<_>>().join("\n"));
    }
    assert!(dumps[0].contains("ADD TABLES IN SCHEMA"));
    assert_eq!(dumps[0], dumps[1]);
}
