//! A restored volume is a cluster of its own.

use ledgerline_testbed::{Cluster, connect, ledgerline, query, run, until};
use tokio_postgres::error::SqlState;

use crate::backups::{archived, until_archived};

const SMALL: &str = "--storage-nodes 6 --replicas 0";

#[tokio::test(flavor = "multi_thread")]
async fn commands_do_not_take_the_old_clusters_writer_for_the_restored_ones() {
    let (old, url, _) = archived(&format!("{SMALL} --groups 4 --no-tls")).await;
    let client = old.writer().await;
    query(&client, "CREATE TABLE t ()").await.unwrap();
    until_archived(&client, &format!("--from {url}")).await;
    let new = old.annex(1).restore_from(&format!("--from {url} {SMALL} --no-tls")).await;

    // The old cluster's writer moves to the address of the new one's.
    let file = |cluster: &Cluster| cluster.dir.join("cluster.toml");
    let read = |cluster| std::fs::read_to_string(file(cluster)).unwrap();
    let address = |cluster| {
        let text = read(cluster);
        let node = text.split("[[node]]").find(|it| it.contains("\"db-1\"")).unwrap();
        node.lines().find(|line| line.starts_with("listen")).unwrap().to_owned()
    };
    old.kill(&["db-1"]).await;
    new.kill(&["db-1"]).await;
    std::fs::write(file(&old), read(&old).replace(&address(&old), &address(&new))).unwrap();
    old.start(&["db-1"]).await;
    old.until_healthy().await;

    // A copy of the file names no folder by which the nodes could be told apart.
    let elsewhere = new.dir.join("fleet.toml");
    std::fs::copy(file(&new), &elsewhere).unwrap();
    let call = async |what: &str| run(ledgerline(what).arg("--config").arg(&elsewhere)).await;
    until("status names the stranger, and psql does not go to it", async || {
        let (status, psql) = (call("status").await.stdout, call("psql").await.stderr);
        let (status, psql) = (String::from_utf8_lossy(&status), String::from_utf8_lossy(&psql));
        (status.contains("belongs to another cluster") && psql.contains("no database node"))
            .then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn disks_with_both_new_keys_and_a_new_address_leave_the_originals_slot_alone() {
    let (cluster, ..) = archived(&format!("{SMALL} --groups 4")).await;
    let elsewhere = cluster.annex(1);
    let ask = async |sql: &str| {
        query(&connect(&cluster.until_healthy().await.dsn).await.unwrap(), sql).await
    };
    let is_restored =
        async || ask("SELECT restored FROM pg_stat_subscription_stats").await.unwrap();
    let last_error = async || {
        ask("SELECT coalesce(last_error, '') FROM pg_stat_subscription_stats").await.unwrap()
    };
    ask("CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)").await.unwrap();
    let own_port = cluster.site.first_port;
    ask(&format!("ALTER SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={own_port} user=nobody'"))
        .await
        .unwrap();
    ask("ALTER SUBSCRIPTION s ENABLE").await.unwrap();

    // A move alone is no copy.
    cluster.run("down").await;
    cluster.run(&format!("up --detach --port {}", elsewhere.site.first_port)).await;
    until("the worker has run", async || last_error().await.find(':')).await;
    assert_eq!(is_restored().await, "f");

    cluster.run("down").await;
    for entry in std::fs::read_dir(cluster.dir.join("secrets")).unwrap().map(Result::unwrap) {
        if ["ca.", "node."].iter().any(|it| entry.file_name().to_string_lossy().starts_with(it)) {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    cluster.run(&format!("up --detach --port {own_port}")).await;
    until("the subscription stops", async || last_error().await.find("copied with the disks"))
        .await;
    assert_eq!(is_restored().await, "t");
    let refusal = ask("DROP SUBSCRIPTION s").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
    ask("ALTER SUBSCRIPTION s ENABLE").await.unwrap();
    assert_eq!(is_restored().await, "f");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_superusers_new_password_does_not_end_with_the_old_one() {
    let (original, url, _) = archived(&format!("{SMALL} --groups 4")).await;
    let client = original.writer().await;
    query(&client, "CREATE ROLE vault SUPERUSER LOGIN PASSWORD 'sealed'").await.unwrap();
    query(&client, "ALTER ROLE ledgerline VALID UNTIL '2001-01-01'").await.unwrap();
    until_archived(&client, &format!("--from {url}")).await;
    for (annex, kind) in [(1, SMALL), (2, "--read-only")] {
        let restored = original.annex(annex).restore_from(&format!("--from {url} {kind}")).await;
        assert_eq!(query(&connect(&restored.dsn).await.unwrap(), "SELECT 1").await.unwrap(), "1");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_that_were_added_and_never_written_to_are_restored() {
    let (original, url, _) = archived(&format!("{SMALL} --groups 4 --group-mb 1")).await;
    let client = original.writer().await;
    query(&client, "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 200000) n")
        .await
        .unwrap();
    let grown = original.until_status("it has grown ahead", |it| it.groups.total >= 28).await;
    query(&client, "INSERT INTO t VALUES (0, '')").await.unwrap();
    until_archived(&client, &format!("--from {url}")).await;
    let restored = original.annex(1).restore_from(&format!("--from {url} {SMALL}")).await;
    assert!(restored.until_healthy().await.groups.total >= grown.groups.total);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_only_restore_shows_the_originals_slots_as_lost() {
    let (original, url, _) = archived(&format!("{SMALL} --groups 4")).await;
    let client = original.writer().await;
    query(&client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await.unwrap();
    query(&client, "CREATE TABLE later ()").await.unwrap();
    until_archived(&client, &format!("--from {url}")).await;
    let past = original.annex(1).restore_from(&format!("--from {url} --read-only")).await;
    let state = query(&past.writer().await, "SELECT wal_status FROM pg_replication_slots").await;
    assert_eq!(state.unwrap(), "lost");
}
