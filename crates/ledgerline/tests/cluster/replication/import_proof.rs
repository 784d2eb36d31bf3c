//! What `import --finish` must prove before it lets the source go, and what it must leave alone.

use ledgerline_testbed::{Postgres, connect, query, succeed};

use super::import::{failure, import};
use super::{servers, until_true};
use crate::backups::{archived, until_archived};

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

#[tokio::test(flavor = "multi_thread")]
async fn finish_refuses_a_parent_whose_partitions_differ() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let create = "CREATE TABLE bills (month int PRIMARY KEY) PARTITION BY LIST (month);
        CREATE TABLE jan PARTITION OF bills FOR VALUES IN (1);
        CREATE TABLE feb PARTITION OF bills FOR VALUES IN (2);
        CREATE TABLE mar (month int PRIMARY KEY);
        INSERT INTO bills VALUES (1), (2); INSERT INTO mar VALUES (3)";
    query(&theirs, create).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    for (change, child) in [
        ("DROP TABLE jan", "jan"),
        ("ALTER TABLE bills DETACH PARTITION feb", "feb"),
        ("ALTER TABLE bills ATTACH PARTITION mar FOR VALUES IN (3)", "mar"),
    ] {
        query(&theirs, change).await.unwrap();
        let printed = failure(import(&cluster, &postgres, "--finish")).await;
        let refusal = format!("public.{child} is a partition of public.bills only");
        assert!(printed.contains(&refusal), "{printed}");
        query(&ours, change).await.unwrap();
    }
    let harmless = "CREATE TABLE apr PARTITION OF bills FOR VALUES IN (4);
        CREATE TABLE own (n int) PARTITION BY LIST (n); CREATE TABLE rest PARTITION OF own DEFAULT;
        INSERT INTO own VALUES (1)";
    query(&ours, harmless).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_copy_leaves_an_import_alone_until_it_is_told_to_take_it_over() {
    let size = "--storage-nodes 6 --replicas 0";
    let (original, url, _) = archived(&format!("{size} --groups 12")).await;
    let postgres = Postgres::start_with(&original.site, &["wal_level=logical"]).await;
    let (ours, theirs) = (original.writer().await, connect(&postgres.dsn).await.unwrap());
    query(&theirs, "CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    succeed(&mut import(&original, &postgres, "")).await;
    until_archived(&ours, &format!("--from {url}")).await;
    let clone = original.annex(1).restore_from(&format!("--from {url} {size}")).await;
    let other = clone.writer().await;
    let alter = "ALTER SUBSCRIPTION ledgerline_import";
    // Without a slot the subscription can be dropped, and the publication would go with it.
    for change in ["SET (stop_lsn = NONE)", "DISABLE", "SET (slot_name = NONE)"] {
        query(&other, &format!("{alter} {change}")).await.unwrap();
        for step in ["", "--finish", "--abort"] {
            let printed = failure(import(&clone, &postgres, step)).await;
            assert!(printed.contains("the import belongs to the cluster"), "{step}: {printed}");
        }
    }
    query(&theirs, "INSERT INTO t VALUES (1)").await.unwrap();
    until_true(&ours, "SELECT count(*) = 1 FROM t").await;

    query(&ours, &format!("{alter} DISABLE")).await.unwrap();
    let slots = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary";
    let slot = query(&theirs, slots).await.unwrap();
    query(&other, &format!("{alter} SET (slot_name = {slot}); {alter} ENABLE")).await.unwrap();
    succeed(&mut import(&clone, &postgres, "--abort")).await;
    assert_eq!(query(&theirs, slots).await.unwrap(), "");
}
