//! A small volume, as the folders of six storage nodes and of the metadata store, with its archive.
//! It pins what is not a struct: journal frames, layers, log records, pages, trees, rows and keys.
//!
//! The sample also holds the versions and scripts that it was made with. One is made again when
//! those change. Each release has another, which is never replaced.

use std::fs;
use std::path::Path;

use ledgerline_archive::ARCHIVE_VERSION;
use ledgerline_catalog::encoding::CATALOG_VERSION;
use ledgerline_host::WIRE_VERSION;
use ledgerline_protocol::codec::METADATA_VERSION;
use ledgerline_storage::formats::DISK_VERSION;
use ledgerline_testbed::{
    Cluster, PATIENCE, Site, connect, ledgerline, metric, query, run, succeed, until,
};
use serde_json::Value;
use tokio::process::Command;
use tokio::time::timeout;

use super::{is_pinning, pinned_file};

const SAMPLE: &str = "volume.tar.gz";
const RELEASE_PREFIX: &str = "volume-";
/// The first script's changes are flushed to layers, and the second's stay in the journals.
const SCRIPTS: [&str; 2] = ["flushed.sql", "journaled.sql"];
const CHECKS: &str = "checks.txt";
const VERSIONS: &str = "versions.txt";
const FLAGS: &str = "--storage-nodes 6 --replicas 0 --cache-mb 64";
/// The groups are so small that the volume fills its first stripe, and goes on in the next.
const GEOMETRY: &str = "--groups 4 --stripe-groups 2 --group-mb 1";
/// The samples of 0.1.0, which had no backups, lack this folder.
const ARCHIVE: &str = "archive";
/// The superuser's, in this volume only. The sample holds no key or certificate.
const PASSWORD: &str = "not-a-secret";

#[tokio::test]
async fn the_pinned_volume_opens_and_behaves_as_it_did() {
    let old = tempfile::tempdir().unwrap();
    unpack(SAMPLE, old.path()).await;
    let made_with = |name: &str| fs::read_to_string(old.path().join(name)).unwrap();
    let current = |name: &str| fs::read_to_string(pinned_file(name)).unwrap();
    let pinned = versions_in(old.path());
    assert!(versions().iter().zip(&pinned).all(|(now, then)| now >= then), "a version has fallen");

    let same_versions = pinned == versions();
    if same_versions && SCRIPTS.iter().all(|name| made_with(name) == current(name)) {
        return check(old.path(), &current(CHECKS)).await;
    }
    assert!(is_pinning(), "Run `make pin-formats`: a version or a script has changed");
    if same_versions {
        // Editing a script must not hide a break. The old volume lacks what the edit adds, so it
        // has to pass the checks of its own time.
        check(old.path(), &made_with(CHECKS)).await;
    }
    pin(SAMPLE).await;
}

/// The other volume lacks whatever builds have begun to store since its scripts last changed.
#[tokio::test]
async fn the_volume_of_each_release_opens_and_behaves_as_it_did() {
    let own = format!("{RELEASE_PREFIX}{}.tar.gz", env!("CARGO_PKG_VERSION"));
    if !pinned_file(&own).exists() {
        assert!(is_pinning(), "Run `make pin-formats`: {own} is missing");
        pin(&own).await;
    }
    let files = pinned_file("").read_dir().unwrap();
    let names = Vec::from_iter(files.map(|it| it.unwrap().file_name().into_string().unwrap()));
    for sample in names.iter().filter(|name| name.starts_with(RELEASE_PREFIX)) {
        let old = tempfile::tempdir().unwrap();
        unpack(sample, old.path()).await;
        // Whatever its versions, it must open: as it is, or through a migration.
        check(old.path(), &fs::read_to_string(old.path().join(CHECKS)).unwrap()).await;
    }
}

async fn pin(sample: &str) {
    let new = tempfile::tempdir().unwrap();
    make(new.path()).await;
    check(new.path(), &fs::read_to_string(pinned_file(CHECKS)).unwrap()).await;
    pack(sample, new.path()).await;
}

fn versions() -> [u8; 4] {
    [DISK_VERSION, METADATA_VERSION, CATALOG_VERSION, ARCHIVE_VERSION]
}

fn versions_in(folder: &Path) -> Vec<u8> {
    let text = fs::read_to_string(folder.join(VERSIONS)).unwrap();
    text.split_whitespace().flat_map(str::parse).collect()
}

async fn unpack(sample: &str, folder: &Path) {
    succeed(Command::new("tar").arg("-xzf").arg(pinned_file(sample)).current_dir(folder)).await;
}

async fn pack(sample: &str, folder: &Path) {
    let mut tar = Command::new("tar");
    tar.args(["--owner=0", "--group=0", "--numeric-owner", "-czf"]).arg(pinned_file(sample));
    succeed(tar.arg(".").current_dir(folder)).await;
}

async fn copy(from: &Path, to: &Path) {
    succeed(Command::new("cp").arg("-r").args([from, to])).await;
}

/// A cluster with ports and certificates of its own, on a copy of `data` or else on empty disks.
async fn start(data: Option<&Path>, flags: &str) -> Cluster {
    let mut cluster = Cluster::up(&format!("{FLAGS} {GEOMETRY}")).await;
    cluster.run("down").await;
    fs::write(cluster.dir.join("secrets/password"), PASSWORD).unwrap();
    fs::remove_dir_all(cluster.dir.join("data")).unwrap();
    if let Some(data) = data {
        copy(data, &cluster.dir.join("data")).await;
    }
    cluster.run(&format!("up --detach {flags}")).await;
    cluster.dsn = cluster.until_healthy().await.dsn;
    cluster
}

fn archive_url(folder: &Path) -> String {
    format!("file://{}", folder.join(ARCHIVE).display())
}

async fn make(folder: &Path) {
    let cluster = start(None, &format!("--archive {}", archive_url(folder))).await;
    let [mut flushed, mut journaled] = SCRIPTS.map(|script| {
        let mut psql = cluster.psql();
        psql.arg(format!("--set=source={}", cluster.dsn)).arg("-f").arg(pinned_file(script));
        psql
    });
    succeed(&mut flushed).await;
    for node in cluster.names(|node| node.role == "storage").await {
        until("the journal is flushed for its age", async || {
            is_flushed(&cluster.data(&node)).await.then_some(())
        })
        .await;
    }
    succeed(&mut journaled).await;
    cluster.until_healthy().await;
    cluster.run("down").await;

    copy(&cluster.dir.join("data"), &folder.join("data")).await;
    for name in SCRIPTS.into_iter().chain([CHECKS]) {
        fs::copy(pinned_file(name), folder.join(name)).unwrap();
    }
    let [disk, metadata, catalog, archive] = versions();
    let text = format!("disk {disk}\nmetadata {metadata}\ncatalog {catalog}\narchive {archive}\n");
    fs::write(folder.join(VERSIONS), text).unwrap();
}

/// Whether a node has layers in more than one stripe, and some page has been folded into an image.
async fn is_flushed(folder: &Path) -> bool {
    // A running node may change its files under the reader, so a failure only means "not yet".
    let output = run(ledgerline("inspect --json").arg(folder)).await;
    let inspection: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    inspection["segments"].as_array().is_some_and(|segments| {
        segments.iter().filter(|it| it["layers"] != 0).count() > 2
            && segments.iter().any(|it| it["images"] != 0)
    })
}

/// Opens the sample's volume, and restores its archive. Both must pass `checks`.
async fn check(folder: &Path, checks: &str) {
    eprintln!(
        "If this fails, the build misreads a pinned volume. To break a format on purpose, raise \
         its version, and run `make pin-formats`."
    );
    tokio::join!(check_volume(folder, checks), check_archive(folder, checks));
}

async fn check_archive(folder: &Path, checks: &str) {
    if !folder.join(ARCHIVE).exists() {
        return assert!(versions_in(folder).len() < versions().len(), "the archive is missing");
    }
    let site = Site::reserve().await;
    let flags = format!("{FLAGS} --from {}", archive_url(folder));
    let cluster = Cluster::adopt(site.path("cluster"), site).restore_from(&flags).await;
    check_answers(&cluster, checks, "-- Not after a restore").await;
}

/// Each paragraph of `checks` is some SQL, a line `----`, and the rows or the error's code. As in
/// psql, `\connect` changes the database. Paragraphs that begin with `skipped` are left out.
async fn check_answers(cluster: &Cluster, checks: &str, skipped: &str) {
    // It computes every index's entries anew, so it notices a key whose encoding has changed.
    cluster.run("verify").await;
    let mut client = cluster.writer().await;
    let mut wrong = Vec::new();
    for paragraph in checks.split("\n\n").filter(|it| !it.starts_with(skipped)) {
        if let Some(database) = paragraph.strip_prefix("\\connect ") {
            let dsn = cluster.dsn.replace("/ledgerline?", &format!("/{database}?"));
            client = connect(&dsn).await.unwrap();
            continue;
        }
        let (sql, expected) = paragraph.split_once("\n----").expect(paragraph);
        let sql = sql.replace(":'source'", &format!("'{}'", cluster.dsn));
        let found = match timeout(PATIENCE, query(&client, &sql)).await.expect(paragraph) {
            Ok(rows) => rows,
            Err(error) => format!("ERROR {}", error.code().expect("the session lives").code()),
        };
        if found.trim() != expected.trim() {
            wrong.push(format!("{paragraph}\n---- but this build gives\n{found}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n\n"));
}

async fn check_volume(folder: &Path, checks: &str) {
    let data = folder.join("data");
    let cluster = start(Some(&data), "").await;
    check_answers(&cluster, checks, "-- Only after a restore").await;

    let client = cluster.writer().await;
    let has_all = async || {
        let names = query(&client, "SELECT datname FROM pg_database").await.unwrap();
        ["postgres", "template0", "template1"].iter().all(|it| names.contains(it)).then_some(())
    };
    until("the volume has the standard databases", has_all).await;

    for node in &cluster.status().await.nodes {
        let is_upgraded = async || metric(node, "wire_version").await == f64::from(WIRE_VERSION);
        until("the node knows that all are upgraded", async || is_upgraded().await.then_some(()))
            .await;
    }

    // A node that cannot read its disk may start afresh and be repaired, which no query would show.
    for node in cluster.names(|node| node.role == "storage").await {
        let identity = |folder: &Path| fs::read(folder.join("identity")).unwrap();
        assert_eq!(identity(&cluster.data(&node)), identity(&data.join(&node)), "{node}");
        succeed(ledgerline("inspect --verify").arg(data.join(&node))).await;
    }
}
