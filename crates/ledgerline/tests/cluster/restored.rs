//! A restored volume is a cluster of its own.

use std::process::Stdio;
use std::time::{Duration, Instant};

use ledgerline_testbed::{
    Cluster, Etcd, complaint, connect, ledgerline, query, run, succeed, until,
};
use tokio::io::{AsyncBufReadExt, BufReader};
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
    let status: serde_json::Value =
        serde_json::from_slice(&call("status --json").await.stdout).unwrap();
    assert_eq!(status["dsn"], serde_json::Value::Null);

    let before = old.status().await.nodes.into_iter().find(|it| it.name == "db-1").unwrap().pid;
    assert!(call("remove db-1").await.status.success());
    let after = old.status().await.nodes.into_iter().find(|it| it.name == "db-1").unwrap();
    assert!(after.up && after.pid == before, "the other cluster's node was stopped");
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
async fn a_copy_of_the_files_that_keeps_the_keys_leaves_the_originals_slot_alone() {
    let cluster = ledgerline_testbed::Cluster::up(&format!("{SMALL} --groups 4")).await;
    let ask = async |sql: &str| {
        query(&connect(&cluster.until_healthy().await.dsn).await.unwrap(), sql).await.unwrap()
    };
    let is_restored = "SELECT restored FROM pg_stat_subscription_stats";
    ask("CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)").await;
    cluster.run("down").await;
    // The copy even has the original's path and addresses.
    let mut copy = tokio::process::Command::new("sh");
    copy.args(["-c", "mv data original && cp -a original data"]).current_dir(&cluster.dir);
    ledgerline_testbed::succeed(&mut copy).await;
    cluster.run("up --detach").await;
    assert_eq!(ask(is_restored).await, "t");
    ask("ALTER SUBSCRIPTION s ENABLE").await;
    assert_eq!(ask(is_restored).await, "f");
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

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_that_a_killed_command_left_does_not_hide_the_volume() {
    let (original, url, _) = archived(&format!("{SMALL} --groups 4")).await;
    let client = original.writer().await;
    query(&client, "CREATE TABLE t ()").await.unwrap();
    until_archived(&client, &format!("--from {url}")).await;

    let (fleet, etcd) = (original.annex(1), Etcd::start(&original.site, None));
    let (file, port) = (fleet.dir.join("cluster.toml"), fleet.site.first_port);
    succeed(ledgerline("certs --out").arg(fleet.dir.join("secrets"))).await;
    let mut text = "secrets = 'secrets'\njournal_mb = 64\ncache_mb = 64\nthreads = 2\n".to_owned();
    text += &format!("etcd = {:?}\n", Vec::from_iter(etcd.urls.split(',')));
    let names = ["a1", "a2", "b1", "b2", "c1", "c2", "db"];
    for (name, listen) in names.into_iter().zip((port + 1..).step_by(2)) {
        text += &format!("[[node]]\nname = '{name}'\nlisten = '127.0.0.1:{listen}'\n");
        text += &match name {
            "db" => format!("role = 'db'\nzone = 'a'\nsql = '127.0.0.1:{port}'\n"),
            _ => format!("role = 'storage'\nzone = '{}'\ndata = 'data/{name}'\n", &name[..1]),
        };
    }
    std::fs::write(&file, text).unwrap();
    let restore = || ledgerline(&format!("restore --from {url} --config {}", file.display()));
    let mut first = restore().stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(first.stdout.take().unwrap()).lines();
    while !lines.next_line().await.unwrap().unwrap().starts_with("Start the") {}
    fleet.start_together(&names[..6]).await;
    fleet.until_status("the volume is recorded", |it| it.epoch > 0).await;
    first.kill().await.unwrap();
    fleet.start(&["db"]).await;
    fleet.until_healthy().await;

    let refusal = complaint(restore().arg("--to-lsn=1/1")).await;
    assert!(refusal.contains("already has a volume"), "{refusal}");
    let same = run(&mut restore()).await;
    assert!(same.status.success() && String::from_utf8_lossy(&same.stderr).contains("not undone"));
}

#[tokio::test(flavor = "multi_thread")]
async fn up_gives_the_archives_first_survey_as_long_as_it_gives_a_late_node() {
    let (cluster, ..) = archived(&format!("{SMALL} --groups 4")).await;
    cluster.run("down").await;
    let began = Instant::now();
    cluster.run("up --detach").await;
    let (took, status) = (began.elapsed(), cluster.run("status").await);
    assert!(!status.contains("not yet known") || took > Duration::from_secs(5), "{status}");
}
