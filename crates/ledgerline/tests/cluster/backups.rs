//! Continuous backup, and restores from it, to a folder and to a real S3 server.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use ledgerline_testbed::{
    Cluster, Etcd, S3, Signal, Site, complaint, connect, ledgerline, query, run, succeed, until,
    workload,
};
use serde_json::Value;
use tokio::process::Command;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

const SMALL: &str = "--storage-nodes 6 --replicas 0";

/// Starts a cluster that is archived to a folder, and returns that folder too.
pub(crate) async fn archived(flags: &str) -> (Cluster, String, PathBuf) {
    let site = Site::reserve().await;
    let folder = site.path("archive");
    let url = format!("file://{}", folder.display());
    (Cluster::up_at(site, &format!("--archive {url} {flags}")).await, url, folder)
}

async fn ask(client: &Client, sql: &str) -> String {
    query(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

/// The time as PostgreSQL prints it, but in one word.
async fn now(client: &Client) -> String {
    ask(client, "SELECT clock_timestamp()").await.replace(' ', "T")
}

async fn volumes(flags: &str) -> Vec<Value> {
    let output = run(&mut ledgerline(&format!("backups --json {flags}"))).await;
    let listing: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    listing["volumes"].as_array().cloned().unwrap_or_default()
}

/// Waits until a volume's archive has all that the client's server has committed, and returns its id.
pub(crate) async fn until_archived(client: &Client, flags: &str) -> String {
    let numbers = |lsn: &str| lsn.split('/').map(|it| it.parse().unwrap()).collect::<Vec<u64>>();
    let wanted = numbers(&ask(client, "SHOW ledgerline.lsn").await);
    let has_it = |volume: &Value| {
        let last = volume["windows"].as_array().and_then(|windows| windows.last());
        last.is_some_and(|window| numbers(window["last"]["lsn"].as_str().unwrap()) >= wanted)
    };
    let found = async || volumes(flags).await.into_iter().find(has_it);
    until("the archive has caught up", found).await["volume"].as_str().unwrap().to_owned()
}

/// Checks that Farepath's ledger adds up, and returns how many payments it has.
async fn payments(cluster: &Cluster) -> u64 {
    let check = std::fs::read_to_string(workload("check.sql")).unwrap();
    let row = ask(&cluster.writer().await, &check).await;
    row.strip_suffix("|0|0|0").unwrap_or_else(|| panic!("{row}")).parse().unwrap()
}

async fn dump(cluster: &Cluster) -> String {
    let text = succeed(Command::new("pg_dump").arg(&cluster.dsn)).await;
    // Newer versions fence a dump with a random key. Sequences skip ahead, as after a failover.
    let is_steady = |line: &&str| !line.contains("restrict ") && !line.contains("setval");
    text.lines().filter(is_steady).collect::<Vec<_>>().join("\n")
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    entries.flat_map(|it| if it.is_dir() { files_under(&it) } else { vec![it] }).collect()
}

fn write_key(path: PathBuf, digit: &str) -> String {
    std::fs::write(&path, digit.repeat(64)).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
    path.display().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_delete_is_undone_with_nothing_left_but_the_archive() {
    let (cluster, url, _) = archived("--groups 40 --cache-mb 8 --spill-bytes 1000000").await;
    let client = cluster.writer().await;
    let set_up = "
        CREATE TABLE riders (id bigserial PRIMARY KEY, name text UNIQUE, note text);
        INSERT INTO riders (name, note)
        SELECT 'rider ' || g, repeat(md5(g::text), 1 + g % 7) FROM generate_series(1, 60000) g;
        CREATE ROLE clerk LOGIN PASSWORD 'ink'; GRANT SELECT ON riders TO clerk;
        CREATE TABLE dropped AS SELECT g FROM generate_series(1, 9000) g";
    ask(&client, set_up).await;
    ask(&client, "DROP TABLE dropped; CREATE INDEX ON riders (note)").await;

    // The moment has a temporary table and a half-built one, and lies between two failovers.
    let fail_over = async || {
        let writer = cluster.until_healthy().await.writer().name.clone();
        cluster.kill(&[&writer]).await;
        cluster.start(&[&writer]).await;
        cluster.writer().await
    };
    let (client, loader) = (fail_over().await, cluster.writer().await);
    ask(&client, "UPDATE riders SET note = repeat('long ', 500) WHERE id % 999 = 0").await;
    let before = dump(&cluster).await;
    ask(&loader, "CREATE TEMP TABLE scratch AS SELECT g FROM generate_series(1, 9000) g").await;
    ask(&loader, "BEGIN; CREATE TABLE half AS SELECT * FROM riders").await;
    let moment = now(&client).await;
    ask(&client, "DELETE FROM riders WHERE id > 10").await;
    ask(&loader, "COMMIT").await;
    let client = fail_over().await;
    ask(&client, "INSERT INTO riders (name) VALUES ('late')").await;
    let after = dump(&cluster).await;
    until_archived(&client, &format!("--from {url}")).await;
    cluster.run("down").await;
    std::fs::remove_dir_all(cluster.dir.join("data")).unwrap();

    let flags = format!("--from {url} --to-time {moment}");
    let looked_at = cluster.annex(1).restore_from(&format!("{flags} --read-only")).await;
    assert!(dump(&looked_at).await == before);
    let refusal = query(&looked_at.writer().await, "DELETE FROM riders").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
    assert!(looked_at.status().await.is_healthy());

    let restored = cluster.annex(2).restore_from(&flags).await;
    assert!(dump(&restored).await == before);
    let client = restored.writer().await;
    let id = ask(&client, "INSERT INTO riders (name) VALUES ('new') RETURNING id").await;
    assert!(id.parse::<u64>().unwrap() > 60_000);
    restored.run("verify").await;
    let port = restored.site.first_port;
    let clerk = connect(&format!("postgresql://clerk:ink@127.0.0.1:{port}/ledgerline")).await;
    assert_eq!(ask(&clerk.unwrap(), "SELECT count(*) FROM riders").await, "60001");
    assert_ne!(restored.secret("password"), cluster.secret("password"));

    // It is an ordinary cluster: it rebuilds a lost disk, and restarts.
    restored.kill(&["store-a1"]).await;
    std::fs::remove_dir_all(restored.dir.join("data/store-a1")).unwrap();
    restored.start(&["store-a1"]).await;
    restored.until_healthy().await;
    restored.run("down").await;
    restored.run("up --detach").await;
    assert_eq!(ask(&restored.writer().await, "SELECT count(*) FROM riders").await, "60001");

    let latest = cluster.annex(3).restore_from(&format!("--from {url} {SMALL}")).await;
    assert!(dump(&latest).await == after);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_gives_the_moment_before_a_wrong_delete() {
    let (cluster, url, _) = archived(&format!("{SMALL} --groups 8")).await;
    let client = cluster.writer().await;
    ask(&client, "CREATE TABLE t AS SELECT generate_series(1, 5000) AS n").await;
    ask(&client, "CREATE FUNCTION tidy() RETURNS void LANGUAGE sql AS 'DELETE FROM t'").await;
    ask(&client, "INSERT INTO t VALUES (0)").await;
    ask(&client, "SELECT tidy()").await;
    until_archived(&client, &format!("--from {url}")).await;

    let logged = async || {
        let log = cluster.log("db-1");
        let line = log.lines().find(|line| line.contains("deleted many rows"))?;
        assert!(line.ends_with("rows_changed=5001 statement=\"SELECT tidy()\""), "{line}");
        Some(line.split_once("started=\"")?.1.split_once('"')?.0.replace(' ', "T"))
    };
    let moment = until("the delete is logged", logged).await;
    let flags = format!("--from {url} --to-time {moment} --read-only");
    let before = cluster.annex(1).restore_from(&flags).await;
    assert_eq!(ask(&before.writer().await, "SELECT count(*) FROM t").await, "5001");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_lsn_and_each_moment_gives_exactly_the_commits_up_to_it() {
    // The groups are so small that the volume gains more of them on the way.
    let (cluster, url, _) = archived(&format!("{SMALL} --groups 3 --group-mb 1")).await;
    let client = cluster.writer().await;
    ask(&client, "CREATE TABLE t (step int, n int, filler text, PRIMARY KEY (step, n))").await;
    let mut targets = Vec::new();
    for step in 1..=4 {
        let rows = "repeat('x', 500) FROM generate_series(1, 4000) g";
        ask(&client, &format!("INSERT INTO t SELECT {step}, g, {rows}")).await;
        targets.push(match step % 2 {
            0 => format!("--to-time {}", now(&client).await),
            _ => format!("--to-lsn {}", ask(&client, "SHOW ledgerline.lsn").await),
        });
    }
    // The last moment is so recent that the command has to wait for the archive.
    for (step, target) in (1..5).zip(&targets).rev() {
        let kind = if step > 2 { SMALL } else { "--read-only" };
        let restored =
            cluster.annex(1).restore_from(&format!("--from {url} {target} {kind}")).await;
        let found = ask(&restored.writer().await, "SELECT max(step), count(*) FROM t").await;
        assert_eq!(found, format!("{step}|{}", 4000 * step));
        if step == 4 {
            assert!(restored.status().await.groups.total > 3);
            ask(&restored.writer().await, "INSERT INTO t SELECT step + 4, n, filler FROM t").await;
        }
    }

    let elsewhere = cluster.annex(1);
    for (flags, why) in [
        (format!("--from {url} --to-time 2001-01-01T00:00:00Z"), "before all"),
        (format!("--from {url} --to-time 2999-01-01T00:00:00Z"), "after the archive's end"),
        (format!("--from {url} --to-time noon"), "write it as"),
        (format!("--from {url}/typo"), "no archive"),
    ] {
        let said = complaint(&mut elsewhere.restore_command(&flags)).await;
        assert!(said.contains(why), "{said}");
        assert!(!elsewhere.dir.exists());
    }
    let said = complaint(&mut cluster.restore_command(&format!("--from {url}"))).await;
    assert!(said.contains("already holds a cluster"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_and_a_restore_after_an_orderly_stop_have_every_acknowledged_commit() {
    let (cluster, url, folder) = archived(&format!("{SMALL} --groups 12")).await;
    let count_in_archive = async |flags: &str| {
        let flags = format!("--from {url} --read-only {flags}");
        let looked_at = cluster.annex(1).restore_from(&flags).await;
        ask(&looked_at.writer().await, "SELECT count(*) FROM t").await
    };
    let insert = async || {
        let client = cluster.writer().await;
        ask(&client, "CREATE TABLE IF NOT EXISTS t (n int); INSERT INTO t VALUES (0)").await;
        now(&client).await
    };
    until_archived(&cluster.writer().await, &format!("--from {url}")).await;
    insert().await;
    assert_eq!(count_in_archive("").await, "1");

    let moment = insert().await;
    cluster.run("down").await;
    assert_eq!(count_in_archive(&format!("--to-time {moment}")).await, "2");

    // A writer that is told to stop has no replica here to carry on for it.
    cluster.run("up --detach").await;
    insert().await;
    cluster.signal("db-1", Signal::TERM);
    until("the writer has stopped", async || {
        let log = cluster.log("db-1");
        log.trim_end().ends_with("stopped").then_some(())
    })
    .await;
    let stopped = run(&mut cluster.command("down")).await;
    assert!(String::from_utf8_lossy(&stopped.stderr).contains("there is no writer"));
    assert_eq!(count_in_archive("").await, "3");

    // A store that is away holds a stop up only for so long, and the operator is told.
    cluster.run("up --detach").await;
    std::fs::rename(&folder, folder.with_extension("away")).unwrap();
    std::fs::write(&folder, "").unwrap();
    insert().await;
    let stopped = run(&mut cluster.command("down")).await;
    let said = String::from_utf8_lossy(&stopped.stderr);
    assert!(stopped.status.success() && said.contains("may lack the last commits"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_that_is_put_back_says_what_its_archive_has_and_opens_only_on_an_operators_word() {
    let (cluster, url, _) = archived(SMALL).await;
    let names = cluster.names(|_| true).await;
    let with_data = Vec::from_iter(names.iter().filter(|name| !name.starts_with("db-")));
    ask(&cluster.writer().await, "CREATE TABLE t AS SELECT 1 AS n").await;
    let make_slot = async |name: &str| {
        let make =
            format!("SELECT 1 FROM pg_create_logical_replication_slot('{name}', 'test_decoding')");
        ask(&cluster.writer().await, &make).await
    };
    make_slot("early").await;
    assert!(complaint(&mut cluster.command("overrule-archive 1/1")).await.contains("not waiting"));
    cluster.kill(&names).await;
    for name in &with_data {
        cluster.back_up(name).await;
    }
    cluster.run("up --detach").await;
    let client = cluster.writer().await;
    ask(&client, "UPDATE t SET n = 2").await;
    let volume = until_archived(&client, &format!("--from {url}")).await;
    cluster.kill(&names).await;
    for name in &with_data {
        cluster.restore(name).await;
    }

    // The machines remember newer disks, and the operator says that these are meant.
    cluster.start(&names).await;
    let offered = async |command: &str| {
        let offer = format!("`ledgerline {command} ");
        let status = cluster.until_status(command, |it| it.complaints().contains(&offer)).await;
        assert!(!status.writable);
        let complaints = status.complaints();
        let rest = complaints.split_once(&offer).unwrap().1;
        format!("{command} {}", rest.split_once('`').unwrap().0)
    };
    offered("vouch").await;
    let storage = cluster.names(|node| node.name.starts_with("store-")).await;
    cluster.run(&format!("vouch {}", storage.join(" "))).await;
    let overrule = offered("overrule-archive").await;
    assert!(cluster.status().await.complaints().contains("The archive has commits up to"));
    cluster.run(&overrule).await;
    assert_eq!(ask(&cluster.writer().await, "TABLE t").await, "1");

    // The consumer of a slot from before may have the commit that was undone.
    make_slot("late").await;
    cluster.run("down").await;
    cluster.run("up --detach").await;
    let lost =
        "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots WHERE wal_status = 'lost'";
    assert_eq!(ask(&cluster.writer().await, lost).await, "early");

    let restored = cluster.annex(1).restore_from(&format!("--from {url} --volume {volume}")).await;
    assert_eq!(ask(&restored.writer().await, "TABLE t").await, "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_writer_does_not_make_an_absent_store_look_healthy() {
    let site = Site::reserve().await;
    let s3 = S3::start(&site).await;
    let cluster = Cluster::up_at(site, &format!("--groups 12 --archive {}", s3.url)).await;
    cluster.until_healthy().await;
    s3.signal(Signal::STOP);
    ask(&cluster.writer().await, "CREATE TABLE unarchived AS SELECT 1 AS one").await;
    cluster.run("switchover").await;
    until("the archive is seen to be behind", async || {
        let said = cluster.run("status").await;
        assert!(!said.starts_with("HEALTHY"), "{said}");
        said.contains("The archive is at least").then_some(())
    })
    .await;
    s3.signal(Signal::CONT);
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_go_on_while_s3_is_paused_or_gone_and_none_is_missed_afterwards() {
    let site = Site::reserve().await;
    let mut s3 = S3::start(&site).await;
    let key = write_key(site.path("key"), "a");
    let flags = format!("--groups 40 --archive {} --archive-key {key}", s3.url);
    let cluster = Cluster::up_at(site, &flags).await;
    let load = cluster.pay("").await;
    let secret = "CREATE TABLE secrets AS SELECT 'the combination is 8675309' AS secret";
    ask(&cluster.writer().await, secret).await;

    s3.signal(Signal::STOP);
    load.until_more(2000).await;
    let (least, moment, most) = {
        let client = cluster.writer().await;
        let count = "SELECT count(*) FROM payments";
        (ask(&client, count).await, now(&client).await, ask(&client, count).await)
    };
    s3.kill().await;
    let writer = cluster.status().await.writer().name.clone();
    cluster.kill(&[&writer, "store-b1"]).await;
    load.until_more(2000).await;
    s3.revive().await;
    load.finish().await;
    let source = format!("--from {} --key {key}", s3.url);
    until_archived(&cluster.writer().await, &source).await;
    assert_eq!(volumes(&format!("{source} --verify")).await[0]["verified"], true);
    assert!(!cluster.run("backups").await.contains("GAP"));

    let latest = cluster.annex(1).restore_from(&format!("{source} {SMALL}")).await;
    assert_eq!(payments(&latest).await, payments(&cluster).await);
    let flags = format!("{source} --read-only --to-time {moment}");
    let in_outage = payments(&cluster.annex(2).restore_from(&flags).await).await;
    assert!((least.parse().unwrap()..=most.parse().unwrap()).contains(&in_outage));

    for file in files_under(&s3.folder) {
        let bytes = std::fs::read(file).unwrap_or_default();
        assert!(!bytes.windows(7).any(|window| window == b"8675309"));
    }
    let (elsewhere, other) = (cluster.annex(2), write_key(cluster.site.path("other"), "b"));
    let restore = |key: &str| elsewhere.restore_command(&format!("--from {} {key}", s3.url));
    assert!(complaint(&mut restore("")).await.contains("no key was given"));
    assert!(complaint(&mut restore(&format!("--key {other}"))).await.contains("another key"));
    let said = complaint(restore("").env("AWS_SECRET_ACCESS_KEY", "wrong")).await;
    assert!(said.contains("refuses"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_of_s3_goes_on_past_its_first_page() {
    let site = Site::reserve().await;
    let s3 = S3::start(&site).await;
    // These sort before any volume's name.
    std::fs::create_dir_all(s3.folder.join("volumes")).unwrap();
    for number in 0..1100 {
        std::fs::write(s3.folder.join(format!("volumes/-{number}")), "").unwrap();
    }
    let cluster = Cluster::up_at(site, &format!("--archive {} {SMALL}", s3.url)).await;
    let client = cluster.writer().await;
    ask(&client, "CREATE TABLE t ()").await;
    until_archived(&client, &format!("--from {}", s3.url)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_missing_object_is_named_and_never_gives_a_wrong_row() {
    for _ in 0..10 {
        if check_damage_to_a_new_archive().await {
            return;
        }
    }
    panic!("no restore got under way");
}

/// Returns false if the first restore rightly named the damage before it had made a cluster, which leaves
/// nothing half done to check. Which objects it reads first depends on how the archive was merged.
async fn check_damage_to_a_new_archive() -> bool {
    let (cluster, url, folder) = archived(&format!("{SMALL} --groups 4")).await;
    let client = cluster.writer().await;
    let fill = "CREATE TABLE t AS SELECT g, md5(g::text) FROM generate_series(1, 200000) g";
    let sum = "SELECT count(*), sum(g), max(md5) FROM t";
    ask(&client, fill).await;
    let right = ask(&client, sum).await;
    let source = format!("--from {url}");
    until_archived(&client, &source).await;
    // The last batch is put in an object of its own, so that a restore finds it and gets under way.
    ask(&client, "CREATE TABLE later ()").await;
    until_archived(&client, &source).await;
    cluster.run("down").await;

    // Objects that have just been merged are spare. The largest of the others has the table's pages.
    let mut objects = files_under(&folder);
    objects.sort_by_key(|path| path.metadata().unwrap().len());
    let (object, sound) = loop {
        let object = objects.pop().unwrap();
        let sound = std::fs::read(&object).unwrap();
        std::fs::write(&object, &sound[..1]).unwrap();
        // A spare one stays cut short, so the last restore fails if it was needed after all.
        if !run(&mut cluster.command("backups --verify")).await.status.success() {
            break (object, sound);
        }
    };
    let name = object.file_name().unwrap().to_str().unwrap();
    let flip: fn(&[u8]) -> Option<Vec<u8>> = |sound| {
        let mut flipped = sound.to_vec();
        flipped[sound.len() / 4..sound.len() / 2].iter_mut().step_by(9000).for_each(|it| *it ^= 4);
        Some(flipped)
    };
    let expect_named = async |into: &Cluster| {
        let failed = run(&mut into.restore_command(&format!("{source} {SMALL}"))).await;
        let said = String::from_utf8_lossy(&failed.stderr);
        assert!(!failed.status.success() && said.contains(name), "{}: {said}", failed.status);
    };
    // Each kind of damage gets a new restore. One that goes on keeps the groups that it has, and so
    // may rightly never read the damaged part.
    let mut half_done = None;
    for damage in [flip, |sound| Some(sound[..sound.len() / 2].to_vec()), |_| None] {
        match damage(&sound) {
            Some(bytes) => std::fs::write(&object, bytes).unwrap(),
            None => std::fs::remove_file(&object).unwrap(),
        }
        let verified = run(&mut cluster.command("backups --verify")).await;
        let said = String::from_utf8_lossy(&verified.stdout);
        assert!(!verified.status.success() && said.contains(name), "{said}");

        let restored = cluster.annex(1);
        expect_named(&restored).await;
        half_done.get_or_insert((restored.dir.join("cluster.toml").exists(), restored));

        let mut looked_at = cluster.annex(2);
        let opened = run(&mut looked_at.restore_command(&format!("{source} --read-only"))).await;
        if opened.status.success() {
            looked_at.dsn = looked_at.status().await.dsn;
            let scan = async { query(&connect(&looked_at.dsn).await?, sum).await };
            assert_eq!(scan.await.unwrap_err().code(), Some(&SqlState::DATA_CORRUPTED));
            assert!(looked_at.log("db-1").contains(name));
        }
    }

    // What was left half done is no cluster, but goes on once the object is back.
    let (got_under_way, restored) = half_done.unwrap();
    expect_named(&restored).await;
    if got_under_way {
        let said = complaint(&mut restored.command("up --detach")).await;
        assert!(said.contains("has not finished"), "{said}");
    } else {
        assert!(!restored.dir.join("data").exists(), "a restore has lost its cluster's file");
    }
    std::fs::write(&object, sound).unwrap();
    cluster.run("backups --verify").await;
    let restored = restored.restore_from(&format!("{source} {SMALL}")).await;
    assert_eq!(ask(&restored.writer().await, sum).await, right);
    got_under_way
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_volume_serves_no_consumer_of_its_original() {
    let (original, url, _) = archived(&format!("{SMALL} --groups 12")).await;
    let (client, source) = (original.writer().await, format!("--from {url}"));
    let create = "SELECT pg_create_logical_replication_slot('s', 'test_decoding')";
    let read = "SELECT count(*) FROM pg_logical_slot_get_changes('s', NULL, NULL)";
    ask(&client, create).await;
    ask(&client, "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)").await;
    ask(&client, "ALTER SUBSCRIPTION s ENABLE").await;
    ask(&client, "CREATE TABLE t (n int)").await;
    until_archived(&client, &source).await;

    let restored = original.annex(1).restore_from(&format!("{source} {SMALL}")).await;
    let other = restored.writer().await;
    let refusal = query(&other, read).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
    // Nor does it read or drop the slot from which its original subscribes.
    let error = async || ask(&other, "SELECT last_error FROM pg_stat_subscription_stats").await;
    until("the subscription stops", async || error().await.find("restored from a backup")).await;
    ask(&other, "ALTER SUBSCRIPTION s DISABLE").await;
    let refusal = query(&other, "DROP SUBSCRIPTION s").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE));
    ask(&other, "SELECT pg_drop_replication_slot('s')").await;
    ask(&other, create).await;
    for client in [client, other] {
        ask(&client, "INSERT INTO t VALUES (1)").await;
        assert_eq!(ask(&client, read).await, "3");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_of_a_clone_shares_the_url_and_disturbs_nobody() {
    let (first, url, _) = archived(&format!("{SMALL} --groups 12")).await;
    let source = format!("--from {url}");
    let note = async |cluster: &Cluster, text: &str| {
        let client = cluster.writer().await;
        let create = "CREATE TABLE IF NOT EXISTS notes (id serial PRIMARY KEY, note text)";
        ask(&client, &format!("{create}; INSERT INTO notes (note) VALUES ('{text}')")).await;
        client
    };
    let first_id = until_archived(&note(&first, "first").await, &source).await;
    let second = first.annex(1).restore_from(&format!("{source} {SMALL} --archive {url}")).await;
    note(&first, "first again").await;
    let second_id = until_archived(&note(&second, "second").await, &source).await;
    assert_ne!(first_id, second_id);

    let third = first.annex(2);
    let said = complaint(&mut third.restore_command(&source)).await;
    assert!(said.contains(&first_id) && said.contains(&second_id), "{said}");
    let key = write_key(first.site.path("key"), "c");
    let flags =
        format!("{source} {SMALL} --volume {second_id} --archive {url}-2 --archive-key {key}");
    assert!(complaint(&mut third.restore_command(&flags)).await.contains("not encrypted"));
    let third = third.restore_from(&format!("{flags} --no-key")).await;
    let notes = "SELECT string_agg(note, ', ' ORDER BY id) FROM notes";
    assert_eq!(ask(&note(&third, "third").await, notes).await, "first, second, third");

    let original = format!("{source} --volume {first_id}");
    until_archived(&note(&first, "last").await, &original).await;
    let again = first.annex(3).restore_from(&format!("{original} --read-only")).await;
    assert_eq!(ask(&again.writer().await, notes).await, "first, first again, last");
    first.run("backups --verify").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_is_killed_goes_on_to_the_batch_that_it_began_with() {
    let (cluster, url, _) = archived(&format!("{SMALL} --groups 40")).await;
    let (client, source) = (cluster.writer().await, format!("--from {url}"));
    let fill = "CREATE TABLE t AS SELECT g, md5(g::text) FROM generate_series(1, 2000000) g";
    ask(&client, fill).await;
    until_archived(&client, &source).await;

    // It is killed before it has started a node, while they fetch, and as the volume opens.
    let restored = cluster.annex(1);
    let has_layers = || {
        let files = files_under(&restored.dir.join("data/store-a1"));
        files.iter().any(|file| file.to_string_lossy().contains("-layers-"))
    };
    let stages: [&dyn Fn() -> bool; 3] =
        [&|| restored.dir.join("cluster.toml").exists(), &has_layers, &|| {
            restored.dir.join("run/db-1.pid").exists()
        }];
    for (number, is_reached) in stages.into_iter().enumerate() {
        let mut command = restored.restore_command(&source);
        let mut child = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        until("the restore has come so far", async || is_reached().then_some(())).await;
        child.kill().await.unwrap();
        if number == 1 {
            restored.kill(&["store-a1", "store-b1", "meta"]).await;
            std::fs::remove_dir_all(restored.dir.join("data/store-b1")).unwrap();
            ask(&client, "DELETE FROM t WHERE g < 10").await;
            until_archived(&client, &source).await;
            let other = format!("{source} --to-time {}", now(&client).await);
            assert!(complaint(&mut restored.restore_command(&other)).await.contains("was begun"));
        }
    }
    let unfinished = std::fs::read_to_string(restored.dir.join("cluster.toml")).unwrap();
    let rest = if unfinished.contains("[origin]") { "restore" } else { "up --detach" };
    restored.run(&format!("{rest} {}", if rest == "restore" { &source } else { "" })).await;
    let status = restored.until_healthy().await;
    let found = ask(&connect(&status.dsn).await.unwrap(), "SELECT count(*), sum(g) FROM t").await;
    assert_eq!(found, "2000000|2000001000000");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_started_by_hand_fetch_their_own_segments_and_meet_in_etcd() {
    let site = Site::reserve().await;
    let (s3, etcd) = (S3::start(&site).await, Etcd::start(&site, None));
    let cluster = Cluster::up_at(site, &format!("{SMALL} --groups 40 --archive {}", s3.url)).await;
    let load = cluster.pay("").await;
    load.until_more(1000).await;
    load.finish().await;
    let source = format!("--from {}", s3.url);
    until_archived(&cluster.writer().await, &source).await;

    // This cluster has only a configuration file and secrets, as one on other machines would.
    let fleet = cluster.annex(1);
    let (file, port) = (fleet.dir.join("cluster.toml"), fleet.site.first_port);
    succeed(ledgerline("certs --out").arg(fleet.dir.join("secrets"))).await;
    let mut text = "secrets = 'secrets'\njournal_mb = 64\ncache_mb = 64\nthreads = 2\n".to_owned();
    text += &format!("etcd = {:?}\n", etcd.urls.split(',').collect::<Vec<_>>());
    let names = ["db", "a1", "a2", "b1", "b2", "c1", "c2"];
    for (name, listen) in names.into_iter().zip((port + 1..).step_by(2)) {
        text += &format!("[[node]]\nname = '{name}'\nlisten = '127.0.0.1:{listen}'\n");
        text += &match name {
            "db" => format!("role = 'db'\nzone = 'a'\nsql = '127.0.0.1:{port}'\n"),
            _ => format!("role = 'storage'\nzone = '{}'\ndata = 'data/{name}'\n", &name[..1]),
        };
    }
    std::fs::write(&file, text).unwrap();

    // The database node starts first, and must not make an empty volume.
    fleet.start(&names[..1]).await;
    let restore = || ledgerline(&format!("restore {source} --config {}", file.display()));
    let mut child = restore().stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines =
        tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(child.stdout.take().unwrap()));
    while !lines.next_line().await.unwrap().unwrap().starts_with("Start the") {}
    fleet.start_together(&names[1..]).await;
    assert!(child.wait().await.unwrap().success());

    let mut fleet = fleet;
    fleet.dsn = fleet.until_healthy().await.dsn;
    assert_eq!(payments(&fleet).await, payments(&cluster).await);
    assert!(complaint(&mut restore()).await.contains("already has a volume"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_that_turns_backups_on_can_wait_after_its_first_node() {
    let cluster =
        Cluster::up_at(Site::reserve().await, "--storage-nodes 9 --replicas 0 --groups 12").await;
    let (file, folder) = (cluster.dir.join("cluster.toml"), cluster.site.path("archive"));
    let settings = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, format!("archive = 'file://{}'\n{settings}", folder.display())).unwrap();
    cluster.run("init-archive --new").await;
    cluster.kill(&["store-a1"]).await;
    cluster.start(&["store-a1"]).await;
    cluster
        .until_status("the lack shows", |it| it.complaints().contains("Nothing is being backed up"))
        .await;
    assert!(cluster.run("status --wait 120").await.starts_with("HEALTHY"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_cannot_go_on_once_a_new_archive_that_does_not_work_is_in_use() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 4").await;
    let (file, folder) = (cluster.dir.join("cluster.toml"), cluster.site.path("archive"));
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("volumes"), "not a folder").unwrap();
    let settings = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, format!("archive = 'file://{}'\n{settings}", folder.display())).unwrap();
    cluster.run("init-archive --new").await;
    cluster.kill(&["store-a1"]).await;
    cluster.start(&["store-a1"]).await;
    let is_all_that_is_wrong = |it: &ledgerline_testbed::Status| {
        it.problems.len() == 1 && it.complaints().contains("The archive is at least")
    };
    let status = cluster.until_status("the lag shows", is_all_that_is_wrong).await;
    assert_ne!(status.health, "healthy");
}

#[tokio::test(flavor = "multi_thread")]
async fn up_waits_for_the_archives_first_round_though_there_is_no_replica() {
    /// After so long `up` returns regardless, and a busy machine shows nothing.
    const GRACE: std::time::Duration = std::time::Duration::from_secs(5);
    let site = Site::reserve().await;
    let flags = format!(
        "--storage-nodes 6 --replicas 0 --groups 2 --archive file://{}",
        site.path("archive").display()
    );
    let began = std::time::Instant::now();
    let cluster = Cluster::up_at(site, &flags).await;
    let status = cluster.status().await;
    let is_awaited =
        ["yet to add", "not yet known", "lacks a base"].map(|it| status.complaints().contains(it));
    assert!(
        is_awaited == [false; 3] || status.epoch > 1 || began.elapsed() > GRACE,
        "{}",
        status.complaints()
    );
}
