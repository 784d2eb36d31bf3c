//! What `import --finish` must prove before it lets the source go, and what it must leave alone.

use ledgerline_testbed::{connect, query, succeed};

use super::import::{failure, import};
use super::{servers, until_true};

#[tokio::test(flavor = "multi_thread")]
async fn finish_refuses_an_empty_table_whose_changes_would_not_arrive() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let create = "CREATE TABLE t (id int PRIMARY KEY, n int)";
    query(&theirs, create).await.unwrap();
    // This publishes the table, and cannot subscribe to it.
    failure(import(&cluster, &postgres, "")).await;
    let alter = query(&theirs, "SELECT 'ALTER PUBLICATION ' || pubname FROM pg_publication");
    let alter = alter.await.unwrap();
    for (side, spoil) in [
        (&ours, create.to_owned()),
        (&ours, format!("DROP TABLE t; {create}")),
        (&ours, format!("ALTER TABLE t RENAME TO former; {create}")),
        (&theirs, format!("{alter} SET TABLE t WHERE (id < 0)")),
        (&theirs, format!("{alter} SET TABLE t (id)")),
        (&theirs, format!("{alter} SET (publish = 'insert')")),
    ] {
        query(side, &spoil).await.unwrap();
        let printed = failure(import(&cluster, &postgres, "--finish")).await;
        assert!(printed.contains("the import lacks public.t"), "{spoil}: {printed}");
        succeed(&mut import(&cluster, &postgres, "")).await;
    }
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_refuses_a_table_that_has_bypassed_the_stream_since_the_comparison() {
    let (cluster, postgres, [ours, _]) = servers().await;
    // The pause ends every session of the source.
    let on_source =
        async |sql: &str| query(&connect(&postgres.dsn).await.unwrap(), sql).await.unwrap();
    on_source(
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1);
         CREATE VIEW plain AS SELECT 1 AS n; CREATE MATERIALIZED VIEW one AS TABLE plain",
    )
    .await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let alter = on_source("SELECT 'ALTER PUBLICATION ' || pubname FROM pg_publication").await;
    let holder = cluster.writer().await;
    for bypass in [
        "ALTER TABLE t ALTER n TYPE int USING n + 1".to_owned(),
        format!("{alter} DROP TABLE t; UPDATE t SET n = n + 1; {alter} ADD TABLE t"),
    ] {
        // The views are refreshed between the comparison and the pause.
        query(&holder, "BEGIN; DROP MATERIALIZED VIEW one").await.unwrap();
        let meddle = async {
            let is_held = "SELECT count(*) > 0 FROM pg_stat_activity
                WHERE wait_event_type = 'Lock' AND query LIKE '%REFRESH%'";
            until_true(&ours, is_held).await;
            for sql in bypass.split(';') {
                on_source(sql).await;
            }
            query(&holder, "ROLLBACK").await.unwrap();
        };
        let (printed, ()) = tokio::join!(failure(import(&cluster, &postgres, "--finish")), meddle);
        assert!(printed.contains("takes writes again: public.t or its publication"), "{printed}");
        query(&ours, "UPDATE t SET n = n + 1").await.unwrap();
    }
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_import_takes_the_way_back_of_another() {
    let (cluster, postgres, [ours, _]) = servers().await;
    let begin = async |source: &str, target: &str| {
        let from = postgres.create_database(source).await;
        let table = format!("CREATE TABLE {source} (id int PRIMARY KEY)");
        query(&connect(&from).await.unwrap(), &table).await.unwrap();
        let call = format!("import --from {from} --database {target}");
        cluster.run(&call).await;
        cluster.command(&format!("{call} --finish --way-back"))
    };
    succeed(&mut begin("first", "ledgerline").await).await;
    query(&ours, "INSERT INTO first VALUES (1)").await.unwrap();

    query(&ours, "CREATE DATABASE second").await.unwrap();
    let printed = succeed(&mut begin("second", "second").await).await;
    let slots = "SELECT database FROM pg_replication_slots ORDER BY slot_name";
    assert_eq!(query(&ours, slots).await.unwrap(), "ledgerline\nsecond");
    let slot = query(&ours, "SELECT max(slot_name::text) FROM pg_replication_slots").await.unwrap();
    assert!(printed.contains(&format!("slot_name = {slot})")), "{printed}");

    let printed = failure(begin("third", "ledgerline").await).await;
    assert!(printed.contains("already has a way back"), "{printed}");
    let inserts = "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('way_back', NULL, NULL,
        'proto_version', '1', 'publication_names', 'way_back') WHERE get_byte(data, 0) = ascii('I')";
    assert_eq!(query(&ours, inserts).await.unwrap(), "1");
}
