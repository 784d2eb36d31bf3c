//! An empty directory answers for no disk, and begins no archive.

use std::fs;

use ledgerline_testbed::{Cluster, Site, Status, complaint, query};

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_dies_in_a_power_cut_is_waited_for_until_it_is_declared_lost() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 2 --replicas 0").await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    let names = cluster.names(|_| true).await;
    let names = Vec::from_iter(names.iter().map(String::as_str));
    cluster.run("down").await;
    cluster.wipe("store-b2").await;
    lose_local_marks(&cluster);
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

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_does_not_see_the_archives_directory_is_named_though_others_back_up() {
    let site = Site::reserve().await;
    let (archive, away) = (site.path("archive"), site.path("unseen"));
    let flags =
        format!("--storage-nodes 6 --groups 2 --replicas 0 --archive file://{}", archive.display());
    let cluster = Cluster::up_at(site, &flags).await;
    cluster.until_healthy().await;
    // A node that is archiving has looked for this already, and one that starts now does not find it.
    fs::rename(archive.join("identities"), &away).unwrap();
    cluster.kill(&["store-c2"]).await;
    cluster.start(&["store-c2"]).await;
    let is_named =
        |said: String| said.contains("do not see the directory") || said.contains("init-archive");
    cluster.until_status("the lack shows", |status| is_named(status.complaints())).await;
    fs::rename(&away, archive.join("identities")).unwrap();
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_cluster_adopts_the_archive_of_an_earlier_release_with_no_new_command() {
    let site = Site::reserve().await;
    let archive = site.path("archive");
    let flags =
        format!("--storage-nodes 6 --groups 2 --replicas 0 --archive file://{}", archive.display());
    let cluster = Cluster::up_at(site, &flags).await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    let names = cluster.names(|_| true).await;
    for is_node_by_node in [false, true] {
        cluster.until_healthy().await;
        cluster.run("down").await;
        fs::remove_dir_all(archive.join("identities")).unwrap();
        fs::remove_file(cluster.dir.join("archive-initialized")).unwrap();
        if is_node_by_node {
            start_each(&cluster, &names).await;
        } else {
            cluster.run("up --detach").await;
        }
        assert!(archive.join("identities").exists());
    }
    cluster.until_healthy().await;
    cluster.run("backups --verify").await;
    assert_eq!(fs::read_dir(archive.join("volumes")).unwrap().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_that_waits_for_an_unknown_directory_names_init_archive() {
    let site = Site::reserve().await;
    let archive = site.path("archive");
    let flags =
        format!("--storage-nodes 6 --groups 2 --replicas 0 --archive file://{}", archive.display());
    let cluster = Cluster::up_at(site, &flags).await;
    let names = cluster.names(|_| true).await;
    cluster.until_healthy().await;
    cluster.run("down").await;
    fs::remove_dir_all(archive.join("identities")).unwrap();
    lose_local_marks(&cluster);
    start_each(&cluster, &names).await;

    let is_advised = |status: &Status| {
        let complaints = status.complaints();
        complaints.contains("overrule-archive") && complaints.contains("`ledgerline init-archive`")
    };
    cluster.until_status("the wait shows", is_advised).await;
    cluster.run("init-archive").await;
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_archive_refuses_a_directory_that_holds_only_another_clusters_backups() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 2 --replicas 0").await;
    let (file, archive) = (cluster.dir.join("cluster.toml"), cluster.site.path("archive"));
    fs::create_dir_all(archive.join("volumes")).unwrap();
    fs::write(archive.join("volumes/0000000000000007-1"), "").unwrap();
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("archive = 'file://{}'\n{settings}", archive.display())).unwrap();

    assert!(complaint(&mut cluster.command("init-archive")).await.contains("add --new"));
    assert!(!archive.join("identities").exists());
    for _ in 0..2 {
        cluster.run("init-archive --new").await;
        assert_eq!(fs::read_dir(archive.join("identities")).unwrap().count(), 1);
    }
}

/// Starts the metadata store first, so that no other node waits for it.
async fn start_each(cluster: &Cluster, names: &[String]) {
    cluster.start(&["meta"]).await;
    let others = names.iter().map(String::as_str).filter(|name| *name != "meta");
    cluster.start_together(&Vec::from_iter(others)).await;
}

/// A directory under a new path has no local marks, as after a reboot.
fn lose_local_marks(cluster: &Cluster) {
    let (data, moved) = (cluster.dir.join("data"), cluster.dir.join("moved"));
    fs::rename(&data, &moved).unwrap();
    std::os::unix::fs::symlink(&moved, &data).unwrap();
}
