//! Clones and named snapshots, on real processes.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use ledgerline_testbed::{Cluster, Site, complaint, ledgerline, query, succeed, until, workload};
use serde_json::Value;
use tokio_postgres::error::SqlState;

use crate::backups::archived;

const SHAPE: &str = "--storage-nodes 6 --replicas 1";
const PARENT: &str = "--storage-nodes 6 --replicas 0 --groups 4";
const DIGEST: &str = "SELECT count(*), md5(string_agg(k::text, ',' ORDER BY id)) FROM keys k";
const KEYS: &str = "CREATE TABLE keys (id uuid PRIMARY KEY, n int UNIQUE, pad text);
    INSERT INTO keys SELECT md5(n::text)::uuid, n, repeat(md5(n::text), 8) FROM generate_series(1, 60000) n";

async fn ask(cluster: &Cluster, sql: &str) -> String {
    query(&cluster.writer().await, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

async fn refusal(cluster: &Cluster, sql: &str) -> SqlState {
    query(&cluster.writer().await, sql).await.unwrap_err().code().unwrap().clone()
}

async fn snapshots(flags: &str) -> Vec<String> {
    let text = succeed(&mut ledgerline(&format!("snapshot list --json {flags}"))).await;
    let listed: Value = serde_json::from_str(&text).unwrap();
    let name = |snapshot: &Value| snapshot["name"].as_str().unwrap().to_owned();
    listed["snapshots"].as_array().unwrap().iter().map(name).collect()
}

/// Looks at an archive's only marker, which is never encrypted, and is too short to be compressed.
fn is_marked_as_clone(archive: &Path) -> bool {
    let marker = std::fs::read_dir(archive.join("volumes")).unwrap().next().unwrap().unwrap();
    std::fs::read(marker.path()).unwrap().windows(8).any(|bytes| bytes == b"is_clone")
}

async fn payments(cluster: &Cluster) -> u64 {
    let row = ask(cluster, &std::fs::read_to_string(workload("check.sql")).unwrap()).await;
    row.strip_suffix("|0|0|0").unwrap_or_else(|| panic!("{row}")).parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_under_load_has_every_payment_and_keeps_its_parents_keys_unique() {
    let (parent, url, _) = archived(&format!("{PARENT} --group-mb 4")).await;
    ask(&parent, KEYS).await;
    let (load, digest) = (parent.pay("").await, ask(&parent, DIGEST).await);
    load.until_more(200).await;
    let acknowledged = load.acknowledged();
    // The table is larger than this cache, so that inserts would probe.
    let clone = parent.annex(1).clone_from(&format!("--from {url} {SHAPE} --cache-mb 8")).await;
    load.until_more(200).await;
    load.finish().await;
    let inherited = payments(&clone).await;
    assert!(acknowledged <= inherited && inherited < payments(&parent).await);

    for round in 0..3 {
        let first = 100_000 * (round + 1);
        let client = clone.writer().await;
        for n in 1..200 {
            let insert = |id, n| format!("INSERT INTO keys VALUES (md5('{id}')::uuid, {n}, '')");
            query(&client, &insert(first + n, first + n)).await.unwrap();
            let twice = query(&client, &insert(n * 300 + round, -1)).await.unwrap_err();
            assert_eq!(twice.code(), Some(&SqlState::UNIQUE_VIOLATION));
        }
        let writer = clone.until_healthy().await.writer().name.clone();
        clone.kill(&[&writer]).await;
        clone.start(&[&writer]).await;
        clone.until_healthy().await;
    }
    let load = clone.pay("").await;
    ask(&clone, "UPDATE keys SET pad = overlay(pad PLACING 'x' FROM 1) WHERE n % 7 = 0").await;
    ask(&clone, "CREATE INDEX ON keys (pad); DELETE FROM keys WHERE n % 5 = 0").await;
    load.until_more(200).await;
    load.finish().await;
    let changed = ask(&clone, DIGEST).await;
    clone.run("down").await;
    clone.run("up --detach").await;
    assert_eq!(ask(&clone, DIGEST).await, changed);
    clone.run("verify").await;
    ask(&clone, "DROP TABLE keys").await;
    ask(&clone, KEYS).await;
    assert_eq!(ask(&clone, DIGEST).await, digest);
    assert_eq!(ask(&parent, DIGEST).await, digest);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_leaves_its_parents_slots_and_sources_alone() {
    let (parent, url, _) = archived(PARENT).await;
    let source = Cluster::up("--storage-nodes 6 --replicas 0").await;
    let table = "CREATE TABLE fed (n int PRIMARY KEY)";
    ask(&source, &format!("{table}; CREATE PUBLICATION p FOR TABLE fed")).await;
    ask(&parent, table).await;
    ask(&parent, &format!("CREATE SUBSCRIPTION s CONNECTION '{}' PUBLICATION p", source.dsn)).await;
    ask(&parent, "SELECT pg_create_logical_replication_slot('out', 'pgoutput')").await;
    let feed = async |n: u32| {
        ask(&source, &format!("INSERT INTO fed VALUES ({n})")).await;
        let has_it = async || ask(&parent, "SELECT count(*) FROM fed").await == n.to_string();
        until("the parent has the row", async || has_it().await.then_some(())).await;
    };
    feed(1).await;

    let clone = parent.annex(1).clone_from(&format!("--from {url} {SHAPE}")).await;
    let slot = "SELECT wal_status <> 'lost' FROM pg_replication_slots";
    assert_eq!(ask(&clone, slot).await, "f");
    ask(&clone, "SELECT pg_drop_replication_slot('out')").await;
    assert_eq!(ask(&clone, "SELECT restored FROM pg_stat_subscription_stats").await, "t");
    let dropping = refusal(&clone, "DROP SUBSCRIPTION s").await;
    assert_eq!(dropping, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);
    feed(2).await;
    assert_eq!(ask(&clone, "SELECT count(*) FROM fed").await, "1");
    assert_eq!(ask(&parent, slot).await, "t");
    assert!(complaint(&mut clone.command("promote")).await.contains("not a standby"));
    feed(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_of_an_encrypted_archive_are_cloned_restored_listed_and_dropped() {
    let site = Site::reserve().await;
    let (key, folder) = (site.path("key"), site.path("archive"));
    std::fs::write(&key, "ab".repeat(32)).unwrap();
    std::fs::set_permissions(&key, PermissionsExt::from_mode(0o600)).unwrap();
    let (url, key) = (format!("file://{}", folder.display()), key.display());
    let flags = format!("--archive {url} --archive-key {key} {PARENT}");
    let (parent, from) = (Cluster::up_at(site, &flags).await, format!("--from {url} --key {key}"));
    ask(&parent, KEYS).await;
    let digest = ask(&parent, DIGEST).await;
    parent.run("snapshot create year-end").await;
    ask(&parent, "TRUNCATE keys").await;
    for (words, why) in [
        ("snapshot create year-end", "has a snapshot named"),
        ("snapshot create clone-1", "are for clones"),
        ("snapshot create ../up", "begins with a letter"),
        ("snapshot drop nothing", "no snapshot named"),
    ] {
        assert!(complaint(&mut parent.command(words)).await.contains(why), "{words}");
    }
    let keyless = complaint(&mut parent.annex(1).command(&format!("clone --from {url}"))).await;
    assert!(keyless.contains("is encrypted"), "{keyless}");

    // The clone has an archive of its own, without a key.
    let clone = parent.annex(1);
    let own = format!("file://{}", clone.site.path("archive").display());
    let flags = format!("{from} --snapshot year-end --archive {own} {SHAPE}");
    let clone = clone.clone_from(&flags).await;
    parent.run("snapshot drop year-end").await;
    assert_eq!(ask(&clone, DIGEST).await, digest);
    let status: Value = serde_json::from_str(&clone.run("status --json").await).unwrap();
    let name = status["parent"]["snapshot"].as_str().unwrap();
    assert_eq!(snapshots(&from).await, [name]);
    ask(&clone, "DELETE FROM keys WHERE n < 100").await;
    let changed = ask(&clone, DIGEST).await;
    let end = ask(&clone, "SHOW ledgerline.lsn").await;
    clone.run("down").await;
    // An earlier release refuses a marker with this field, and must still read the parent's.
    assert!(is_marked_as_clone(&clone.site.path("archive")) && !is_marked_as_clone(&folder));

    for kind in ["--read-only", SHAPE] {
        let restored = parent.annex(2).restore_from(&format!("--from {own} {kind}")).await;
        assert_eq!(ask(&restored, DIGEST).await, changed);
        assert!(!restored.run("status --json").await.contains("\"parent\""));
        restored.run("down").await;
    }
    let second = parent.annex(3).clone_from(&format!("--from {own} --to-lsn {end} {SHAPE}")).await;
    let dropping = format!("snapshot drop {name}");
    assert!(complaint(&mut parent.command(&dropping)).await.contains("--force"));
    parent.run(&format!("{dropping} --force")).await;
    assert_eq!(snapshots(&from).await, snapshots(&format!("--from {own}")).await);
    assert_eq!(ask(&second, DIGEST).await, changed);
    parent.run("backups --verify").await;

    // Without its parent's archive, a clone says so.
    parent.run("down").await;
    std::fs::rename(&folder, folder.with_extension("away")).unwrap();
    second.run("down").await;
    second.run("up --detach").await;
    assert_eq!(refusal(&second, DIGEST).await, SqlState::IO_ERROR);
    assert!(second.run("status").await.contains("could not read from the clone's parent"));
    std::fs::rename(folder.with_extension("away"), &folder).unwrap();
    // No statement has to read from it for the problem to end.
    second.until_healthy().await;
    assert_eq!(ask(&second, DIGEST).await, changed);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshots_name_means_the_named_clusters_and_todays() {
    let (production, url, _) = archived(PARENT).await;
    ask(&production, "CREATE TABLE nights AS SELECT 'monday' AS night").await;
    production.run("snapshot create nightly").await;
    let flags = format!("--from {url} --snapshot nightly");
    let past = production.annex(1).restore_from(&format!("{flags} --read-only")).await;
    past.run("down").await;
    let staging = format!("{flags} --archive {url} --storage-nodes 6 --replicas 0");
    let staging = production.annex(2).clone_from(&staging).await;
    staging.until_healthy().await;

    let refusal = complaint(&mut staging.command("snapshot drop nightly")).await;
    assert!(refusal.contains("this cluster has no snapshot named nightly"), "{refusal}");
    staging.run("down").await;
    assert!(complaint(&mut staging.command("snapshot drop nightly")).await.contains("--volume"));
    ask(&production, "UPDATE nights SET night = 'tuesday'").await;
    production.run("snapshot drop nightly").await;
    production.run("snapshot create nightly").await;

    let listed: Value =
        serde_json::from_str(&production.run("snapshot list --json").await).unwrap();
    let volume = listed["snapshots"][0]["volume"].as_str().unwrap();
    let again = format!("restore {flags} --volume {volume} --read-only");
    let refusal = complaint(&mut past.command(&again)).await;
    assert!(refusal.contains("has been dropped since"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_restore_takes_the_end_of_a_silent_archive_for_the_present_and_it_warns() {
    let (parent, url, _) = archived(PARENT).await;
    ask(&parent, "CREATE TABLE t AS SELECT 1 AS n").await;
    parent.run("down").await;
    let (clone, past) = (parent.annex(1), parent.annex(2));
    let mut cloning = clone.command(&format!("clone --from {url} {SHAPE}"));
    let mut keeping = ledgerline(&format!("snapshot create now --from {url}"));
    let mut restoring = past.command(&format!("restore --from {url} --read-only"));
    let (cloned, kept, restored) =
        tokio::join!(complaint(&mut cloning), complaint(&mut keeping), restoring.output());
    let restored = restored.unwrap();
    assert!(restored.status.success());
    for said in [&cloned, &kept, &String::from_utf8(restored.stderr).unwrap()] {
        assert!(said.contains("may lack the last commits"), "{said}");
    }
    succeed(&mut past.command("down")).await;

    let end = kept.split_once("--to-lsn ").unwrap().1.split(' ').next().unwrap();
    succeed(&mut ledgerline(&format!("snapshot create now --from {url} --to-lsn {end}"))).await;
}
