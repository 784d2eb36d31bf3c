//! Disks that are old, torn, corrupt, full, failing or slow, under payments.
//!
//! With six nodes each holds a copy of every group. So once two others are killed, every commit
//! needs the node that was hurt: that is how these tests show that it has really recovered.

use std::os::unix::fs::FileExt;
use std::path::Path;

use ledgerline_testbed::{Cluster, Load, Signal, metric, query, succeed, until};

use ledgerline_testbed::Status;

const SIX_NODES: &str = "--storage-nodes 6 --replicas 0 --groups 40";
const VICTIM: &str = "store-a1";
const JOURNAL_BLOCK: usize = 4096;

async fn victims(cluster: &Cluster, name: &str) -> f64 {
    metric(cluster.status().await.node(VICTIM), name).await
}

async fn commits_can_rest_on_the_victim(cluster: &Cluster, load: Load) {
    cluster.until_healthy().await;
    cluster.kill(&["store-b1", "store-c1"]).await;
    load.until_more(500).await;
    load.finish().await;
}

fn flip_bit(file: &Path, offset: u64) {
    let file = std::fs::OpenOptions::new().read(true).write(true).open(file).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_restored_from_an_old_copy_is_condemned_and_rebuilt() {
    let cluster = Cluster::up(SIX_NODES).await;
    let load = cluster.pay("").await;
    cluster.kill(&[VICTIM]).await;
    cluster.back_up(VICTIM).await;
    cluster.start(&[VICTIM]).await;
    cluster.until_healthy().await;
    load.until_more(500).await;

    cluster.kill(&[VICTIM]).await;
    cluster.restore(VICTIM).await;
    cluster.start(&[VICTIM]).await;
    until("the disk is condemned", async || cluster.log(VICTIM).find("is condemned")).await;
    cluster.until_status("it has segments again", |it| it.node(VICTIM).segments == Some(40)).await;
    commits_can_rest_on_the_victim(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_torn_tail_is_dropped_and_the_disk_keeps_its_vote() {
    let cluster = Cluster::up_on_faulty_disks(SIX_NODES).await;
    let load = cluster.pay("").await;
    let tearing = cluster.inject_disk_fault(VICTIM, "tearing");
    cluster.until_gone(VICTIM).await;
    drop(tearing);
    load.until_more(500).await;

    cluster.start(&[VICTIM]).await;
    cluster.until_healthy().await;
    assert_eq!(victims(&cluster, "storage_torn_tails_total").await, 1.0);
    assert_eq!(victims(&cluster, "storage_condemned_total").await, 0.0);
    commits_can_rest_on_the_victim(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_journal_corrupt_in_the_middle_is_not_taken_for_a_torn_one() {
    let cluster = Cluster::up(SIX_NODES).await;
    let load = cluster.pay("").await;
    load.until_more(500).await;
    cluster.kill(&[VICTIM]).await;
    // A frame starts a block, with its checksum and then its position.
    let last = cluster.inspect(VICTIM).await.unwrap()["journal_position"].as_u64().unwrap();
    let journal = &cluster.files(VICTIM, "journal")[0];
    let is_last_but_one = |block: &[u8]| block[8..16] == (last - 1).to_le_bytes();
    let block = std::fs::read(journal).unwrap().chunks(JOURNAL_BLOCK).position(is_last_but_one);
    flip_bit(journal, (block.unwrap() * JOURNAL_BLOCK) as u64);
    assert!(cluster.inspect(VICTIM).await.is_none());

    cluster.start(&[VICTIM]).await;
    until("the disk is condemned", async || cluster.log(VICTIM).find("is condemned")).await;
    assert_eq!(victims(&cluster, "storage_torn_tails_total").await, 0.0);
    commits_can_rest_on_the_victim(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_set_aside_is_reported_as_a_possible_loss_until_its_files_are_gone() {
    let cluster = Cluster::up(SIX_NODES).await;
    succeed(cluster.psql().args(["-c", "CREATE TABLE t AS SELECT 1"])).await;
    cluster.until_healthy().await;
    cluster.kill(&[VICTIM]).await;
    let unreadable = [cluster.files(VICTIM, "manifest"), cluster.files(VICTIM, "journal")].concat();
    unreadable.iter().for_each(|file| std::fs::write(file, "other").unwrap());

    cluster.start(&[VICTIM]).await;
    until("it says so", async || cluster.run("status").await.find("1 former disk set aside")).await;
    let is_all = |status: &Status| status.only_alarms_of_former_disk(VICTIM);
    cluster.until_status("the alarm is all that is left", is_all).await;
    assert!(unreadable.iter().all(|file| file.exists()));

    let name = unreadable[0].file_name().unwrap().to_str().unwrap();
    let former = cluster.files(VICTIM, name.split('-').next().unwrap());
    former.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scrubber_mends_a_bit_that_flips_under_a_running_node() {
    damage_is_repaired_under_a_running_node(&[0], "block was mended").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_layer_that_parity_cannot_mend_is_replaced_under_a_running_node() {
    // Parity rebuilds one bad block in each column of a stripe, and these are in the same column.
    const ROW: u64 = 64 << 10;
    damage_is_repaired_under_a_running_node(&[0, ROW, 2 * ROW], "has been replaced").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_tells_of_damaged_layers_until_they_are_replaced() {
    const PEERS: [&str; 5] = ["store-a2", "store-b1", "store-b2", "store-c1", "store-c2"];
    let cluster = Cluster::up(&format!("{SIX_NODES} --journal-mb 8")).await;
    let sql = "CREATE TABLE t AS SELECT g, sha512(g::text::bytea) FROM generate_series(1, 50000) g";
    succeed(cluster.psql().args(["-c", sql])).await;
    let has_layers = async || (victims(&cluster, "storage_layers").await >= 40.0).then_some(());
    until("the victim has layers", has_layers).await;
    cluster.kill(&[VICTIM]).await;
    // So the repair cannot end before `status` has been asked.
    cluster.kill(&PEERS).await;
    for file in cluster.files(VICTIM, "layers") {
        std::fs::write(file, []).unwrap();
    }
    cluster.start(&[VICTIM]).await;
    until("the damage is found", async || cluster.log(VICTIM).find("cannot be mended")).await;
    let complaints = cluster.until_status("it answers", |it| it.node(VICTIM).up).await.complaints();
    assert!(complaints.contains("Damaged copies await repair"), "{complaints}");

    cluster.start(&PEERS).await;
    cluster.until_healthy().await;
    assert_eq!(victims(&cluster, "storage_damaged_segments").await, 0.0);
}

/// Flips a bit at each of `distances` before the middle of the victim's largest layer file.
async fn damage_is_repaired_under_a_running_node(distances: &[u64], logged_repair: &str) {
    let cluster = Cluster::up(&format!("{SIX_NODES} --journal-mb 8")).await;
    let mut psql = cluster.psql();
    let cold =
        "CREATE TABLE cold AS SELECT g, sha512(g::text::bytea) FROM generate_series(1, 50000) g";
    succeed(psql.args(["-c", cold])).await;
    let flushed = async || (victims(&cluster, "storage_layers").await >= 40.0).then_some(());
    until("the table is in layers", flushed).await;
    let layers = cluster.files(VICTIM, "layers");
    let file = layers.iter().max_by_key(|file| file.metadata().map_or(0, |it| it.len())).unwrap();
    let middle = file.metadata().unwrap().len() / 2;
    distances.iter().for_each(|distance| flip_bit(file, middle - distance));
    let load = cluster.pay("--rate 200").await;

    until("the damage is repaired", async || cluster.log(VICTIM).find(logged_repair)).await;
    assert_eq!(victims(&cluster, "storage_condemned_total").await, 0.0);
    commits_can_rest_on_the_victim(&cluster, load).await;
    cluster.kill(&[VICTIM]).await;
    assert!(cluster.inspect(VICTIM).await.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn full_disks_acknowledge_nothing_and_carry_on_when_there_is_room() {
    let cluster = Cluster::up_on_faulty_disks(SIX_NODES).await;
    let load = cluster.pay("").await;
    let full = [VICTIM, "store-a2", "store-b2"].map(|name| cluster.inject_disk_fault(name, "full"));
    let reported = |text: String| text.contains("Disk full") && text.contains("Commits wait for 4");
    cluster.until_status("status says why", |status| reported(status.complaints())).await;
    load.stands_still().await;
    drop(full);
    commits_can_rest_on_the_victim(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_fsync_ends_the_node_without_an_acknowledgment() {
    let cluster = Cluster::up_on_faulty_disks(SIX_NODES).await;
    let load = cluster.pay("").await;
    let names = [VICTIM, "store-a2", "store-b2"];
    let failing = names.map(|name| cluster.inject_disk_fault(name, "failing"));
    for name in names {
        cluster.until_gone(name).await;
    }
    cluster.until_status("commits wait", |status| !status.writable).await;
    load.stands_still().await;
    drop(failing);
    cluster.start(&names).await;
    commits_can_rest_on_the_victim(&cluster, load).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_reads_are_hedged_past_nodes_that_say_nothing() {
    const SCAN: &str = "SELECT count(*), sum(balance) FROM accounts";
    let cluster = Cluster::up("--storage-nodes 6 --replicas 1 --groups 40 --cache-mb 2").await;
    // The table has 3,100 pages. They pack so well that even this cache holds 1,100 of them.
    let load = cluster.pay("--riders 800000 --rate 200").await;
    let status = cluster.until_healthy().await;
    let replica = status.with_role("replica")[0];
    let client = cluster.session(replica).await;
    let scan = async || until("it reads", async || query(&client, SCAN).await.ok()).await;
    let expected = scan().await;

    // It asks these first. Their kernels still take its requests, so only lateness tells.
    let nearest = cluster.storage_in(replica.zone.as_ref().unwrap()).await;
    let counts = async || {
        (
            metric(replica, "page_read_hedges_total").await,
            metric(replica, "cache_misses_total").await,
        )
    };
    nearest.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    let before = counts().await;
    assert_eq!(scan().await, expected);
    let after = counts().await;
    assert!(after.1 > before.1 + 500.0, "{before:?} and then {after:?}");
    // Nodes that were already late are passed over for a while, and a scan then needs no hedge.
    for scans in 0.. {
        if counts().await.0 > before.0 {
            break;
        }
        assert!(scans < 100, "no read was hedged");
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        assert_eq!(scan().await, expected);
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stays_slow_is_drained_and_used_again_once_it_is_quick() {
    let cluster = Cluster::up_on_faulty_disks("--replicas 0 --groups 40 --slow-grace-s 3").await;
    let load = cluster.pay("").await;
    let slow = cluster.inject_disk_fault(VICTIM, "slow");
    let reported = format!("Slow disk: {VICTIM}");
    cluster.until_status("it is reported", |it| it.complaints().contains(&reported)).await;
    cluster.until_status("it is empty", |it| it.node(VICTIM).segments == Some(0)).await;
    load.until_more(500).await;
    drop(slow);
    cluster.until_status("it is used again", |it| it.node(VICTIM).segments > Some(0)).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_stops_when_its_path_comes_to_name_another_folder() {
    let cluster = Cluster::up(SIX_NODES).await;
    let load = cluster.pay("").await;
    let path = cluster.data(VICTIM);
    let aside = path.with_extension("aside");
    std::fs::rename(&path, &aside).unwrap();
    std::fs::create_dir(&path).unwrap();
    cluster.until_gone(VICTIM).await;
    assert!(cluster.log(VICTIM).contains("no longer the data folder"));

    // This fails unless the other folder is still empty.
    std::fs::rename(&aside, &path).unwrap();
    cluster.start(&[VICTIM]).await;
    cluster.until_healthy().await;
    assert_eq!(victims(&cluster, "storage_condemned_total").await, 0.0);
    commits_can_rest_on_the_victim(&cluster, load).await;
}
