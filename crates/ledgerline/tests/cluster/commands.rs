//! Commands whose surroundings fail them.

use std::process::Stdio;
use std::time::Duration;

use ledgerline_testbed::{
    Cluster, Signal, Site, complaint, ledgerline, query, succeed, until, workload,
};

const SMALL: &str = "--storage-nodes 6 --replicas 0 --groups 8";

#[tokio::test]
async fn commands_finish_although_nobody_reads_their_output() {
    let cluster = Cluster::up(SMALL).await;
    for command in ["up --detach", "bench --riders 100 -T 1 -c 1", "verify", "status", "down"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut child = cluster.command(command);
        child.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).stderr(writer);
        let status = child.status().await.unwrap();
        assert!(status.success(), "{command}: {status}");
    }
}

#[tokio::test]
async fn a_sequence_goes_on_from_where_it_was_after_down_and_up() {
    let cluster = Cluster::up(SMALL).await;
    let ask = async |sql: &str| query(&cluster.writer().await, sql).await.unwrap();
    ask("CREATE SEQUENCE s").await;
    // The writer does not wait long for storage as it stops, so a busy machine can leave a gap.
    for _ in 0..5 {
        let expected = ask("SELECT nextval('s') + 1").await;
        cluster.run("down").await;
        cluster.run("up --detach").await;
        if ask("SELECT nextval('s')").await == expected {
            return;
        }
    }
    panic!("every stop left a gap");
}

#[tokio::test]
async fn a_cluster_whose_nodes_cannot_be_listed_is_not_called_stopped() {
    let site = Site::reserve().await;
    let status = format!("status --etcd http://127.0.0.1:{} --insecure", site.spare_port(0));
    let said = succeed(&mut ledgerline(&status)).await;
    assert!(said.contains("commits may be going on"), "{said}");
    assert!(!said.contains("stopped") && !said.contains("no writer"), "{said}");
}

#[tokio::test]
async fn status_says_whether_it_knows_that_commits_would_fail() {
    let verdict = |said: String| {
        let status: serde_json::Value = serde_json::from_str(&said).unwrap();
        (status["writable"].as_bool(), status["writable_is_known"].as_bool())
    };
    let cluster = Cluster::up(SMALL).await;
    let port = cluster.site.spare_port(0);
    let blind = format!("status --json --etcd http://127.0.0.1:{port} --insecure");
    assert_eq!(verdict(succeed(&mut ledgerline(&blind)).await), (Some(false), Some(false)));
    cluster.run("down").await;
    assert_eq!(verdict(cluster.run("status --json").await), (Some(false), Some(true)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_waits_for_a_metadata_store_that_is_slow_to_answer() {
    let cluster = Cluster::up(SMALL).await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    cluster.kill(&cluster.names(|node| node.name != "meta").await).await;
    cluster.wipe("meta").await;
    cluster.start(&["meta"]).await;
    cluster.signal("meta", Signal::STOP);
    let wake = async {
        // This is longer than the command's look at the cluster and its first call together.
        tokio::time::sleep(Duration::from_secs(4)).await;
        cluster.signal("meta", Signal::CONT);
    };
    tokio::join!(cluster.run("rebuild-metadata"), wake);
    cluster.run("up --detach").await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_load_generator_leaves_a_replica_that_falls_silent() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 2 --groups 8").await;
    let silent = cluster.until_healthy().await.with_role("replica")[0].name.clone();
    // Pipelined, or look-ups that a slow machine had no time to send would count as unanswered.
    let lookups = "--lookup-rate 100 --lookup-clients 2 --lookup-pipeline 1024";
    let load = cluster.pay(&format!("--riders 1000 --rate 50 {lookups}")).await;
    cluster.signal(&silent, Signal::STOP);
    load.until_more(100).await;
    let lookups = load.finish().await.overall.lookups.unwrap();
    assert_eq!(lookups.unanswered, 0);
}

/// A command that is killed between starting a node and recording it leaves the same state.
#[tokio::test]
async fn a_node_whose_process_could_not_be_recorded_does_not_run() {
    let cluster = Cluster::up(SMALL).await;
    cluster.kill(&["db-1"]).await;
    let (record, old_log) = (cluster.dir.join("run/db-1.pid"), cluster.log("db-1").len());
    std::fs::remove_file(&record).unwrap();
    std::fs::create_dir(&record).unwrap();
    complaint(&mut cluster.command("start db-1")).await;
    let first_line = async || Some(cluster.log("db-1")[old_log..].split_once('\n')?.0.to_owned());
    let said = until("the node says something", first_line).await;
    assert!(said.contains("did not record it"), "{said}");

    std::fs::remove_dir(&record).unwrap();
    cluster.run("up --detach").await;
}

/// The load generator meets the same when it repeats an attempt whose reply a failover lost.
#[tokio::test]
async fn the_load_generator_goes_on_if_its_tables_appear_after_it_has_looked() {
    let cluster = Cluster::up(SMALL).await;
    let (creator, watcher) = (cluster.writer().await, cluster.writer().await);
    let schema = std::fs::read_to_string(workload("schema.sql")).unwrap();
    query(&creator, &format!("BEGIN; {schema}")).await.unwrap();
    let commit = async {
        let waiters = "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
        let waits = async || query(&watcher, waiters).await.ok().filter(|rows| !rows.is_empty());
        until("it tries to create them too", waits).await;
        query(&creator, "COMMIT").await.unwrap();
    };
    tokio::join!(cluster.run("bench --riders 100 --seconds 0"), commit);
    let riders = query(&watcher, "SELECT count(*) FROM accounts WHERE kind = 'rider'").await;
    assert_eq!(riders.unwrap(), "100");
}

#[tokio::test]
async fn the_version_names_the_release_the_commit_and_the_formats_of_the_changelog() {
    let text = succeed(&mut ledgerline("--version")).await;
    let [release, commit, formats] = text.lines().collect::<Vec<_>>()[..] else { panic!("{text}") };
    assert_eq!(release, concat!("ledgerline ", env!("CARGO_PKG_VERSION")));
    assert_eq!(commit, concat!("commit ", env!("BUILT_FROM_COMMIT")));
    let changelog = concat!(env!("CARGO_MANIFEST_DIR"), "/../../CHANGELOG.md");
    let changelog = std::fs::read_to_string(changelog).unwrap().to_lowercase();
    let newest = changelog.split("\n## ").nth(1).unwrap();
    let formats = Vec::from_iter(formats.strip_prefix("formats: ").unwrap().split(", "));
    assert_eq!(formats.iter().filter(|format| newest.contains(**format)).count(), 5, "{formats:?}");
}
