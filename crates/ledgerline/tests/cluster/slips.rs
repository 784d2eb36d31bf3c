//! An operator's honest slips, which the tools must refuse or point out.

use std::path::PathBuf;

use rustix::process::Signal;
use tokio::process::Command;

use ledgerline_testbed::{
    Cluster, Status, Store, complaint, http, ledgerline, query, run, succeed, until,
};

const SMALL: &str = "--storage-nodes 6 --replicas 0 --groups 8";

/// Of the folder, but for its data.
async fn copy_of(cluster: &Cluster) -> PathBuf {
    let copy = cluster.site.path("copy");
    std::fs::create_dir(&copy).unwrap();
    let parts = ["cluster.toml", "secrets", "run"].map(|part| cluster.dir.join(part));
    succeed(Command::new("cp").arg("-a").args(parts).arg(&copy)).await;
    copy
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_on_a_copied_folder_leave_the_original_alone() {
    let cluster = Cluster::up(SMALL).await;
    query(&cluster.writer().await, "CREATE TABLE t (n int)").await.unwrap();
    let before = cluster.until_healthy().await;
    let copy = copy_of(&cluster).await;
    let on_copy = |arguments: &str| {
        let mut command = ledgerline(arguments);
        command.arg("--dir").arg(&copy);
        command
    };

    assert!(complaint(&mut on_copy("up --detach")).await.contains("Copying a cluster"));
    let dropped = run(on_copy("psql").args(["--", "-c", "DROP TABLE t"])).await;
    assert!(!dropped.status.success());
    // On a busy machine, a tool may not hear any node in time.
    for arguments in ["status", "drain store-a1 --cancel"] {
        until("the tool names the original", async || {
            let output = run(&mut on_copy(arguments)).await;
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            said.contains("runs at the").then_some(())
        })
        .await;
    }
    succeed(&mut on_copy("down")).await;

    for node in cluster.status().await.nodes {
        assert_eq!(node.pid, before.node(&node.name).pid);
    }
    assert_eq!(query(&cluster.writer().await, "SELECT count(*) FROM t").await.unwrap(), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_folder_is_known_for_one_while_the_original_is_silent() {
    let cluster = Cluster::up(SMALL).await;
    let nodes = cluster.until_healthy().await.nodes;
    let copy = copy_of(&cluster).await;
    nodes.iter().for_each(|node| cluster.signal(&node.name, Signal::STOP));
    let output = run(ledgerline("vouch store-a1 --dir").arg(&copy)).await;
    nodes.iter().for_each(|node| cluster.signal(&node.name, Signal::CONT));
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("runs at the addresses"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_file_of_a_copied_folder_does_not_lead_to_the_original() {
    let cluster = Cluster::up(SMALL).await;
    let file = copy_of(&cluster).await.join("cluster.toml");
    for arguments in ["drain store-a1 --cancel", "switchover", "status"] {
        let said = complaint(ledgerline(arguments).arg("--config").arg(&file)).await;
        assert!(said.contains("runs at the addresses"), "{arguments}: {said}");
    }
    succeed(ledgerline("status --config").arg(cluster.dir.join("cluster.toml"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_file_of_a_backup_without_process_records_does_not_lead_to_the_original() {
    let cluster = Cluster::up(SMALL).await;
    cluster.until_healthy().await;
    let copy = copy_of(&cluster).await;
    std::fs::remove_dir_all(copy.join("run")).unwrap();
    // With only the secrets beside it, the file is for managing the cluster from elsewhere.
    succeed(ledgerline("status --config").arg(copy.join("cluster.toml"))).await;

    std::fs::create_dir(copy.join("data")).unwrap();
    let mut drain = ledgerline("drain store-a1 --cancel --config");
    let said = complaint(drain.arg(copy.join("cluster.toml"))).await;
    assert!(said.contains("runs at the addresses"), "{said}");
}

/// Replaces the first `old` that follows `after` in the cluster's file.
fn edit_file(cluster: &Cluster, after: &str, old: &str, new: &str) {
    let path = cluster.dir.join("cluster.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    let (head, tail) = text.split_at(text.find(after).unwrap());
    std::fs::write(path, head.to_owned() + &tail.replacen(old, new, 1)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_dead_node_does_not_stop_the_one_that_has_its_address() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 1 --groups 8").await;
    let dead = cluster.until_healthy().await.with_role("replica")[0].name.clone();
    cluster.kill(&[&dead]).await;
    edit_file(&cluster, &dead, &dead, "db-new");
    cluster.start(&["db-new"]).await;
    cluster.until_status("it answers", |status| status.node("db-new").up).await;

    let config = cluster.dir.join("cluster.toml");
    succeed(ledgerline(&format!("remove {dead} --config")).arg(&config)).await;
    cluster.until_healthy().await;
    assert!(cluster.status().await.node("db-new").pid.is_some(), "{}", cluster.log("db-new"));
    succeed(ledgerline("remove db-new --config").arg(&config)).await;
    cluster.until_gone("db-new").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_the_zone_that_placement_uses_and_says_that_the_file_differs() {
    let cluster = Cluster::up("--storage-nodes 9 --replicas 0 --groups 8").await;
    cluster.until_healthy().await;
    edit_file(&cluster, "store-b3", "zone = \"b\"", "zone = \"a\"");
    let has_records = |it: &Status| it.writable && !it.complaints().contains("metadata store");
    let status = cluster.until_status("the store answers", has_records).await;
    assert_eq!(status.node("store-b3").zone.as_deref(), Some("b"));
    assert!(status.complaints().contains("store-b3 is in zone b, not a"), "{status:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_demo_that_refuses_to_run_leaves_the_cluster_in_its_folder_running() {
    let cluster = Cluster::up(SMALL).await;
    let demo = format!("demo --console-port {}", cluster.site.spare_port(0));
    assert!(complaint(&mut cluster.command(&demo)).await.contains("running with other settings"));
    assert!(cluster.status().await.nodes.iter().all(|node| node.pid.is_some()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_storage_node_in_a_fourth_zone_does_not_start() {
    let cluster = Cluster::up(SMALL).await;
    let (meta, port) =
        (cluster.status().await.node("meta").address.clone(), cluster.site.spare_port(1));
    let mut node = ledgerline(&format!(
        "storage --name store-a3 --zone A --journal-mb 64 --listen 127.0.0.1:{port} --meta {meta}"
    ));
    node.arg("--data").arg(cluster.site.path("extra"));
    let output = run(node.arg("--secrets").arg(cluster.dir.join("secrets"))).await;
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("its zones are a, b, c"), "{said}");
    assert_eq!(cluster.until_healthy().await.with_role("storage").len(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_drains_do_not_count_on_each_other_for_room() {
    let cluster = Cluster::up("--storage-nodes 9 --replicas 0 --groups 8").await;
    cluster.until_healthy().await;
    // With no writer, no segment moves, and `status` shows no drain.
    cluster.kill(&["db-1"]).await;
    let mut first = cluster.command("drain store-a1 --no-wait");
    until("it is accepted", async || run(&mut first).await.status.success().then_some(())).await;
    let refusal = complaint(&mut cluster.command("drain store-a2 --no-wait")).await;
    assert!(refusal.contains("add one first"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_writer_that_is_short_of_copies_fails_its_health_check() {
    let cluster = Cluster::up("--storage-nodes 9 --replicas 0 --groups 32").await;
    let url = cluster.until_healthy().await.writer().http.clone() + "writer";
    // Only groups that have pages count, and the first need not be on store-b1.
    let fill = "CREATE TABLE t AS SELECT repeat(md5(i::text), 30) FROM generate_series(1, 20000) i";
    query(&cluster.writer().await, fill).await.unwrap();
    // Without the store there is no repair. Groups that are not on store-b1 still confirm the lease.
    cluster.kill(&["meta", "store-a1", "store-a2", "store-a3", "store-b1"]).await;
    until("the check fails", async || (http(&url, &[]).await.0 == 503).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn up_makes_new_keys_but_no_new_password_for_a_volume_that_exists() {
    let cluster = Cluster::up(SMALL).await;
    query(&cluster.writer().await, "CREATE TABLE t (n int)").await.unwrap();
    cluster.run("down").await;
    let (secrets, kept) = (cluster.dir.join("secrets"), cluster.site.path("kept"));
    std::fs::rename(&secrets, &kept).unwrap();
    assert!(complaint(&mut cluster.command("up --detach")).await.contains("password"));

    std::fs::create_dir(&secrets).unwrap();
    std::fs::rename(kept.join("password"), secrets.join("password")).unwrap();
    cluster.run("up --detach").await;
    assert_eq!(query(&cluster.writer().await, "SELECT count(*) FROM t").await.unwrap(), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_data_folder_starts_at_a_new_address_only_on_an_operators_word() {
    start_a_copy_at_a_new_address(Cluster::up_on(Store::Etcd, SMALL).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_data_folder_needs_that_word_with_the_originals_embedded_store_too() {
    start_a_copy_at_a_new_address(Cluster::up_on(Store::Embedded, SMALL).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_storage_node_starts_on_another_machine_only_once_it_is_adopted() {
    const NAME: &str = "store-a1";
    let cluster = Cluster::up_on(Store::Etcd, SMALL).await;
    let start_on = async |machine| {
        cluster.kill(&[NAME]).await;
        run(cluster.command(&format!("start {NAME}")).env("LEDGERLINE_MACHINE_ID", machine)).await;
    };
    start_on("old").await;
    cluster.until_healthy().await;
    let refusal = complaint(&mut cluster.command(&format!("adopt {NAME}"))).await;
    assert!(refusal.contains("no node waits for the name"), "{refusal}");

    start_on("new").await;
    let advice = format!("`ledgerline adopt {NAME}`");
    cluster.until_status("it asks", |status| status.complaints().contains(&advice)).await;
    assert!(cluster.log(NAME).contains(&advice));
    assert!(cluster.run(&format!("adopt {NAME}")).await.contains("now belongs to the machine at"));
    cluster.until_healthy().await;
    start_on("new").await;
    cluster.until_healthy().await;
}

async fn start_a_copy_at_a_new_address(cluster: Cluster) {
    let (status, [copied, moved]) = (cluster.until_healthy().await, ["store-a1", "store-a2"]);
    cluster.kill(&[copied, moved]).await;
    cluster.back_up(copied).await;
    cluster.restore(copied).await;
    for (name, other) in [(copied, moved), (moved, copied)] {
        edit_file(&cluster, name, &status.node(name).address, &status.node(other).address);
    }

    run(&mut cluster.command(&format!("start {copied}"))).await;
    until("it refuses", async || cluster.log(copied).find("remove the file `origin`")).await;
    cluster.until_gone(copied).await;
    std::fs::remove_file(cluster.data(copied).join("origin")).unwrap();
    cluster.start(&[copied, moved]).await;
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_node_is_removed_only_once_it_has_stopped() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 1 --groups 8").await;
    let name = cluster.until_healthy().await.with_role("replica")[0].name.clone();
    cluster.signal(&name, Signal::STOP);
    let mut remove = ledgerline(&format!("remove {name} --config"));
    let mut removal = std::pin::pin!(succeed(remove.arg(cluster.dir.join("cluster.toml"))));
    let early = tokio::time::timeout(std::time::Duration::from_secs(5), &mut removal).await;
    cluster.signal(&name, Signal::CONT);
    assert!(early.is_err(), "{early:?}");
    removal.await;
    cluster.until_gone(&name).await;
}
