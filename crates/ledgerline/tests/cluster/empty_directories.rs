//! An empty directory answers for no disk, and begins no archive.

use std::fs;

use ledgerline_testbed::{Cluster, Site, complaint, query};

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_dies_in_a_power_cut_is_waited_for_until_it_is_declared_lost() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 2 --replicas 0").await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    let names = cluster.names(|_| true).await;
    let names = Vec::from_iter(names.iter().map(String::as_str));
    cluster.run("down").await;
    cluster.wipe("store-b2").await;
    // A directory under a new path has no local marks, as after a reboot.
    let (data, moved) = (cluster.dir.join("data"), cluster.dir.join("moved"));
    fs::rename(&data, &moved).unwrap();
    std::os::unix::fs::symlink(&moved, &data).unwrap();
    cluster.start(&names).await;

    let advice = "`ledgerline declare-lost store-b2`";
    cluster.until_status("the wait shows", |status| status.complaints().contains(advice)).await;
    assert!(complaint(&mut cluster.command("declare-lost store-a1")).await.contains("is running"));
    assert!(cluster.run("declare-lost store-b2").await.contains("former disk"));
    cluster.until_healthy().await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap().trim(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_of_an_earlier_release_goes_on_once_initialized_and_its_mount_point_never_does()
{
    let site = Site::reserve().await;
    let (archive, away) = (site.path("archive"), site.path("unmounted"));
    let flag = format!("--archive file://{}", archive.display());
    let cluster =
        Cluster::up_at(site, &format!("--storage-nodes 6 --groups 2 --replicas 0 {flag}")).await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    cluster.until_healthy().await;
    cluster.run("down").await;
    fs::remove_dir_all(archive.join("identities")).unwrap();

    fs::rename(&archive, &away).unwrap();
    fs::create_dir(&archive).unwrap();
    assert!(complaint(&mut cluster.command("init-archive")).await.contains("holds no backups"));
    cluster.run(&format!("up --detach {flag}")).await;
    let advice = "`ledgerline init-archive`";
    cluster.until_status("the lack shows", |status| status.complaints().contains(advice)).await;

    // This fails unless the mount point is still empty.
    fs::rename(&away, &archive).unwrap();
    cluster.run("init-archive").await;
    cluster.until_healthy().await;
    cluster.run("backups --verify").await;
    assert_eq!(fs::read_dir(archive.join("volumes")).unwrap().count(), 1);
}
