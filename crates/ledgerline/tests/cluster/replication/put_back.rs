//! Consumers of a site whose disks and metadata are all put back, so that it uses an epoch again.

use ledgerline_testbed::{Cluster, query, run};
use tokio::process::Command;

#[tokio::test(flavor = "multi_thread")]
async fn an_epoch_that_is_used_again_does_not_repeat_its_positions() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let run_to_position = async |sql: &str| {
        let writer = cluster.writer().await;
        query(&writer, sql).await.unwrap();
        query(&writer, "SELECT pg_current_wal_lsn()").await.unwrap()
    };
    let create = "SELECT pg_create_logical_replication_slot(name, 'test_decoding')";
    run_to_position(&format!("{create} FROM unnest('{{s,skips}}'::text[]) name")).await;
    let kept = run_to_position("CREATE TABLE t (id int); INSERT INTO t VALUES (1)").await;
    let storage = cluster.names(|node| node.role == "storage").await;
    let disks = || storage.iter().map(String::as_str).chain(["meta"]);
    cluster.run("down").await;
    for name in disks() {
        cluster.back_up(name).await;
    }
    cluster.run("up --detach").await;
    let undone = run_to_position("INSERT INTO t SELECT generate_series(2, 9)").await;
    cluster.run("down").await;
    for name in disks() {
        cluster.restore(name).await;
    }
    cluster.start(&disks().rev().chain(["db-1"]).collect::<Vec<_>>()).await;
    let settled = cluster.until_status("it opens or asks for an operator", |status| {
        let is_asked = status.complaints().contains("ledgerline vouch");
        status.writable || is_asked && storage.iter().all(|it| status.node(it).up)
    });
    if !settled.await.writable {
        cluster.run(&format!("vouch {}", storage.join(" "))).await;
    }
    // This stands for an undone position that the new term has reached by chance.
    let repeated = run_to_position("INSERT INTO t VALUES (50)").await;
    let end = run_to_position("INSERT INTO t SELECT generate_series(100, 199)").await;

    let stream = async |slot: &str, start: &str, end: &str| {
        let mut command = Command::new("pg_recvlogical");
        command.args(["-d", &cluster.dsn, "-S", slot, "--start", "-n", "-f", "-"]);
        let output = run(command.args(["-I", start, "-E", end])).await;
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let printed = stream("s", &undone, &end).await;
    assert!(printed.contains("has followed another volume"), "{printed}");
    for slot in ["s", "s", "skips"] {
        let printed = stream(slot, &repeated, &end).await;
        assert!(printed.contains("was never sent from replication slot"), "{printed}");
    }
    let printed = stream("s", &kept, &end).await;
    assert!(printed.contains("id[integer]:50") && printed.contains(":199"), "{printed}");

    // A slot that has sent this term's positions takes any of them, and so does one that was advanced.
    let passed = run_to_position("INSERT INTO t VALUES (200)").await;
    let end = run_to_position("INSERT INTO t VALUES (201)").await;
    run_to_position(&format!("SELECT pg_replication_slot_advance('skips', '{passed}')")).await;
    for slot in ["s", "skips"] {
        let printed = stream(slot, &passed, &end).await;
        assert!(printed.contains("id[integer]:201") && !printed.contains(":200"), "{printed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_can_start_at_an_epochs_first_change_or_just_past_its_first_commit() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    let writer = cluster.writer().await;
    query(&writer, "CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    for slot in ["s", "t"] {
        let create =
            format!("SELECT pg_create_logical_replication_slot('{slot}', 'test_decoding')");
        query(&writer, &create).await.unwrap();
    }
    cluster.run("switchover").await;
    let writer = cluster.writer().await;
    for id in [1, 2] {
        query(&writer, &format!("INSERT INTO t VALUES ({id})")).await.unwrap();
    }
    let ends = "SELECT min(lsn), max(lsn) FROM pg_logical_slot_peek_changes('s', NULL, NULL)";
    let ends = query(&writer, ends).await.unwrap();
    let (start, end) = ends.split_once('|').unwrap();
    // Some consumers add the length of a commit's message to its position.
    let past = "SELECT min(lsn) + 26 FROM pg_logical_slot_peek_changes('t', NULL, NULL) WHERE data ~ '^COMMIT'";
    for (slot, start) in [("s", start), ("t", &query(&writer, past).await.unwrap())] {
        let mut command = Command::new("pg_recvlogical");
        command.args(["-d", &cluster.dsn, "-S", slot, "--start", "-n", "-f", "-"]);
        let output = run(command.args(["-I", start, "-E", end])).await;
        assert!(String::from_utf8_lossy(&output.stdout).contains("id[integer]:2"), "{output:?}");
    }
}
