//! A standby region on real processes: following under load, planned moves, and disasters.

use ledgerline_testbed::{
    Cluster, Signal, complaint, connect, http, metric, query, until, workload,
};
use serde_json::Value;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::backups::{archived, until_archived};

const SHAPE: &str = "--storage-nodes 6 --replicas 1";

async fn ask(client: &Client, sql: &str) -> String {
    query(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

/// Makes a standby that has an archive of its own, and returns that archive's URL too.
async fn standby_of(source: &Cluster, url: &str) -> (Cluster, String) {
    until_archived(&source.writer().await, &format!("--from {url}")).await;
    let standby = source.annex(1);
    let own = format!("file://{}", standby.site.path("archive").display());
    let flags = format!("--from {url} --follow --archive {own} {SHAPE}");
    (standby.restore_from(&flags).await, own)
}

async fn region(cluster: &Cluster) -> Value {
    serde_json::from_str::<Value>(&cluster.run("status --json").await).unwrap()["region"].take()
}

/// Asks whichever node answers, through failovers and changes of role.
async fn read(cluster: &Cluster, sql: &str) -> String {
    let dsn = cluster.dsn.replace("=read-write", "=any");
    until(sql, async || query(&connect(&dsn).await.ok()?, sql).await.ok()).await
}

async fn until_shows(cluster: &Cluster, sql: &str, wanted: &str) {
    until(sql, async || (read(cluster, sql).await == wanted).then_some(())).await;
}

/// Checks that the ledger adds up in one snapshot, and returns how many payments it has.
async fn payments(cluster: &Cluster) -> u64 {
    let row = read(cluster, &std::fs::read_to_string(workload("check.sql")).unwrap()).await;
    row.strip_suffix("|0|0|0").unwrap_or_else(|| panic!("{row}")).parse().unwrap()
}

async fn kill_leader(cluster: &Cluster) {
    let leader = cluster.until_healthy().await.writer().name.clone();
    cluster.kill(&[&leader]).await;
    let is_replaced = |it: &ledgerline_testbed::Status| !it.with_role("writer").is_empty();
    cluster.until_status("another node leads", is_replaced).await;
    cluster.start(&[&leader]).await;
}

async fn assert_read_only(cluster: &Cluster) {
    let status = cluster.status().await;
    assert!(!status.writable);
    for node in status.nodes.iter().filter(|node| node.dsn.is_some()) {
        let refusal = query(&cluster.session(node).await, "CREATE TABLE no ()").await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION), "{refusal:?}");
    }
}

/// Pays one at a time until the region stops, and returns the ids that were acknowledged. Each payment is
/// numbered in the order of the commits, so a prefix of the history has no hole.
async fn pay_until_stopped(dsn: String, first: u64) -> Vec<u64> {
    let (mut acknowledged, dsn) = (Vec::new(), dsn.replace("=any", "=read-write"));
    let client = connect(&dsn).await.unwrap();
    for id in first.. {
        let sql = format!("INSERT INTO receipts SELECT {id}, count(*) + 1 FROM receipts");
        match query(&client, &sql).await {
            Ok(_) => acknowledged.push(id),
            Err(_) => break,
        }
    }
    acknowledged
}

const RECEIPTS: &str = "CREATE TABLE receipts (id bigint PRIMARY KEY, place bigint UNIQUE)";

async fn receipts(cluster: &Cluster) -> u64 {
    let row = read(cluster, "SELECT count(*), coalesce(max(place), 0) FROM receipts").await;
    let (count, last) = row.split_once('|').unwrap();
    assert_eq!(count, last, "the receipts are no prefix of the history");
    count.parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_shows_prefixes_under_load_and_planned_moves_lose_no_payment() {
    let (old, old_url, _) = archived(&format!("{SHAPE} --groups 4 --group-mb 2")).await;
    let load = old.pay("").await;
    let client = old.writer().await;
    ask(&client, RECEIPTS).await;
    ask(&client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await;
    let (new, new_url) = standby_of(&old, &old_url).await;
    assert_read_only(&new).await;
    assert_eq!(read(&new, "SELECT wal_status FROM pg_replication_slots").await, "lost");

    let position =
        format!("SET ledgerline.min_lsn = '{}'", ask(&client, "SHOW ledgerline.lsn").await);
    let refusal = query(&new.writer().await, &position).await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));

    // Three failovers take the source's epoch past the standby's first.
    for (round, victim) in [&old, &new, &old, &old].into_iter().enumerate() {
        let table = format!(
            "CREATE TABLE t{round} AS SELECT n, md5(n::text) FROM generate_series(1, 50000) n"
        );
        ask(&old.writer().await, &table).await;
        kill_leader(victim).await;
        load.until_more(200).await;
        let wanted = load.acknowledged();
        until("the standby catches up", async || (payments(&new).await >= wanted).then_some(()))
            .await;
        assert_eq!(read(&new, &format!("SELECT count(*) FROM t{round}")).await, "50000");
    }
    new.run("switchover").await;
    new.run("down").await;
    load.until_more(200).await;
    new.run("up --detach").await;
    let status = new.until_healthy().await;
    assert!(status.epoch > old.status().await.epoch);
    assert_eq!(metric(status.writer(), "region_follows").await, 1.0);
    assert!(region(&new).await["lag_ms"].is_u64());

    // The first move is made while payments flow, and the second takes the work back.
    let mut acknowledged = Vec::new();
    let digest = "SELECT md5(string_agg(p::text, ',' ORDER BY id)) FROM payments p";
    for (from, to, url) in [(&old, &new, &new_url), (&new, &old, &old_url)] {
        let payer =
            tokio::spawn(pay_until_stopped(from.dsn.clone(), acknowledged.len() as u64 * 2));
        let before = acknowledged.len() as u64;
        until("receipts arrive", async || (receipts(to).await > before + 20).then_some(())).await;
        let moved_at = read(to, "SELECT clock_timestamp()").await;
        assert!(to.run("promote --planned").await.contains("with every commit"));
        assert!(to.run("promote --planned").await.contains("with every commit"));
        acknowledged.extend(payer.await.unwrap());
        assert_read_only(from).await;
        assert!(to.status().await.writable);

        let ids = Vec::from_iter(acknowledged.iter().map(u64::to_string)).join(",");
        let found = format!("SELECT count(*) FROM receipts WHERE id = ANY ('{{{ids}}}'::bigint[])");
        assert_eq!(read(to, &found).await, acknowledged.len().to_string());
        // The load knows only the old region's nodes. So it waits while the work is away, and pays again
        // as soon as that is back. A payment that was lost and made again would have a later time.
        if to.dir == new.dir {
            assert!(payments(to).await >= load.acknowledged());
            assert_eq!(read(to, digest).await, read(from, digest).await);
        } else {
            let earlier = format!("{digest} WHERE paid_at < '{moved_at}'");
            assert_eq!(read(to, &earlier).await, read(from, digest).await);
        }

        from.run(&format!("rejoin --from {url}")).await;
        from.run(&format!("rejoin --from {url}")).await;
        from.until_healthy().await;
    }
    load.until_more(200).await;
    load.finish().await;
    ask(&old.writer().await, "CREATE TABLE back AS SELECT 1 AS n").await;
    until_shows(&new, "SELECT n FROM back", "1").await;
    assert_eq!(read(&new, digest).await, read(&old, digest).await);
    new.run("verify").await;
    old.run("verify").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_disaster_sequences_skip_and_the_old_region_stops_and_says_what_only_it_has() {
    let (old, url, _) = archived(&format!("{SHAPE} --groups 4")).await;
    let client = old.writer().await;
    ask(&client, RECEIPTS).await;
    let sequences = "CREATE SEQUENCE used; SELECT nextval('used'); CREATE SEQUENCE unused;
        CREATE SEQUENCE down INCREMENT -2; CREATE SEQUENCE narrow AS smallint";
    ask(&client, sequences).await;
    ask(&client, "CREATE DATABASE other").await;
    let in_other = |dsn: &str| dsn.replace("/ledgerline?", "/other?");
    ask(&connect(&in_other(&old.dsn)).await.unwrap(), "CREATE SEQUENCE s").await;
    let (new, new_url) = standby_of(&old, &url).await;
    assert!(complaint(&mut old.command("promote")).await.contains("not a standby"));

    // The old region commits without pause, so it dies with commits that its archive lacks.
    let payer = tokio::spawn(pay_until_stopped(old.dsn.clone(), 0));
    until("receipts arrive", async || (receipts(&new).await > 20).then_some(())).await;
    old.kill(&old.names(|_| true).await).await;
    let acknowledged = payer.await.unwrap().len() as u64;
    assert!(complaint(&mut new.command("promote")).await.contains("--accept-loss"));
    let said = new.run("promote --accept-loss").await;
    assert!(
        said.contains("with the source's commits up to 20") && said.contains("skipped"),
        "{said}"
    );
    let kept = receipts(&new).await;
    assert!(kept < acknowledged);

    let writer = connect(&new.status().await.dsn).await.unwrap();
    let drawn =
        "SELECT nextval('used') > 10000000, nextval('unused'), nextval('down'), nextval('narrow')";
    assert_eq!(ask(&writer, drawn).await, "t|10000001|-20000001|3277");
    assert_eq!(
        ask(&connect(&in_other(&new.dsn)).await.unwrap(), "SELECT nextval('s')").await,
        "10000001"
    );
    assert_eq!(ask(&writer, "SELECT txid_current() > 10000000").await, "t");
    ask(&writer, "CREATE TABLE later AS SELECT 1 AS n").await;

    old.run("up --detach").await;
    assert_read_only(&old).await;
    assert!(receipts(&old).await >= acknowledged);
    let only_here = until("the old region reports", async || {
        Some(region(&old).await["only_here"].take()).filter(Value::is_object)
    })
    .await;
    assert_eq!(only_here["after_lsn"], region(&new).await["source_lsn"]);
    let refusal = complaint(&mut old.command(&format!("rejoin --from {new_url}"))).await;
    assert!(refusal.contains("the histories have parted"), "{refusal}");
    assert!(complaint(&mut old.command("promote")).await.contains("has stopped for cluster"));

    // What is restored from either archive is an ordinary cluster, with that region's history alone.
    until_archived(&writer, &format!("--from {new_url}")).await;
    let small = "--storage-nodes 6 --replicas 0";
    let copy = old.annex(2).restore_from(&format!("--from {new_url} {small}")).await;
    assert_eq!(
        (receipts(&copy).await, read(&copy, "SELECT n FROM later").await),
        (kept, "1".into())
    );
    assert!(region(&copy).await.is_null());
    drop(copy);
    let copy = old.annex(3).restore_from(&format!("--from {url} {small}")).await;
    assert!(receipts(&copy).await >= acknowledged);
    ask(&copy.writer().await, "CREATE TABLE later ()").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_whose_move_was_called_off_can_still_stop_its_source() {
    let (old, url, _) = archived(&format!("{SHAPE} --groups 4")).await;
    let (new, new_url) = standby_of(&old, &url).await;

    // The standby is lost after its claim, and before the source, which is paused, can stop.
    let (source, standby) = (old.names(|_| true).await, new.names(|it| it.dsn.is_some()).await);
    source.iter().for_each(|name| old.signal(name, Signal::STOP));
    let said = complaint(&mut new.command("promote --planned --wait 1")).await;
    assert!(said.contains("has been asked to stop"), "{said}");
    new.kill(&standby).await;
    source.iter().for_each(|name| old.signal(name, Signal::CONT));
    until("the source stops", async || (region(&old).await["role"] == "stopped").then_some(()))
        .await;
    old.run("promote --force").await;
    let client = old.writer().await;
    ask(&client, "CREATE TABLE later AS SELECT 1 AS n").await;
    until_archived(&client, &format!("--from {url}")).await;

    new.run("up --detach").await;
    until_shows(&new, "SELECT n FROM later", "1").await;
    assert_eq!(region(&new).await["role"], "standby");
    assert!(new.run("promote --planned").await.contains("with every commit"));
    assert_read_only(&old).await;
    old.run(&format!("rejoin --from {new_url}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_of_a_standby_makes_no_claim_until_its_source_takes_commits() {
    let (first, url, _) = archived(&format!("{SHAPE} --groups 4")).await;
    let (second, second_url) = standby_of(&first, &url).await;
    ask(&first.writer().await, "CREATE TABLE t AS SELECT 1 AS n").await;
    until_shows(&second, "SELECT n FROM t", "1").await;
    until_archived(&second.writer().await, &format!("--from {second_url}")).await;
    let third = first.annex(2).restore_from(&format!("--from {second_url} --follow {SHAPE}")).await;

    for order in ["promote", "promote --planned"] {
        let refusal = complaint(&mut third.command(order)).await;
        assert!(refusal.contains("the source is a standby itself"), "{refusal}");
    }
    assert!(second.run("promote --planned").await.contains("with every commit"));
    let writer = connect(&second.status().await.dsn).await.unwrap();
    ask(&writer, "INSERT INTO t VALUES (2)").await;
    until_shows(&third, "SELECT sum(n) FROM t", "3").await;
    assert!(third.run("promote --planned").await.contains("with every commit"));
    assert_read_only(&second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_sends_no_reader_to_a_region_that_has_stopped() {
    let (old, url, _) = archived(&format!("{SHAPE} --groups 4 --gateway")).await;
    // The promotion changes the first superuser's password, so a session of that role could not move.
    ask(&old.writer().await, "CREATE ROLE reader SUPERUSER LOGIN PASSWORD 'reads'").await;
    let (new, new_url) = standby_of(&old, &url).await;
    let dsn = old.status().await.gateway.unwrap().replicas_dsn;
    let readers = format!("postgresql://reader:reads@{}", dsn.split_once('@').unwrap().1);
    let reader = connect(&readers).await.unwrap();
    ask(&reader, "SELECT 1").await;

    new.run("promote --planned").await;
    ask(&connect(&new.status().await.dsn).await.unwrap(), "CREATE TABLE later ()").await;
    let wait = std::time::Duration::from_secs(3);
    until("the gateway holds logins", async || {
        tokio::time::timeout(wait, connect(&readers)).await.err()
    })
    .await;

    // A node that starts knows that the region has stopped before it is offered a reader.
    let waiting = readers.clone();
    let held = tokio::spawn(async move { while connect(&waiting).await.is_err() {} });
    let replica = old.status().await.with_role("replica")[0].name.clone();
    for _ in 0..6 {
        old.kill(&[&replica]).await;
        old.start(&[&replica]).await;
        old.until_status("the replica is back", |it| it.with_role("replica").len() == 1).await;
    }
    assert!(!held.is_finished(), "a reader was let in");
    held.abort();

    old.run(&format!("rejoin --from {new_url}")).await;
    until("the session reads again", async || query(&reader, "TABLE later").await.ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promote_leaves_a_leader_that_hangs_for_its_successor() {
    let (old, url, archive) = archived(&format!("{SHAPE} --groups 4")).await;
    let (new, _) = standby_of(&old, &url).await;
    let leader = new.until_healthy().await.writer().name.clone();
    let is_claimed = async || {
        let volumes = std::fs::read_dir(&archive).unwrap().flatten();
        let terms = volumes.filter_map(|it| std::fs::read_dir(it.path().join("terms")).ok());
        terms.flatten().flatten().find(|it| it.file_name().to_string_lossy().contains("successor"))
    };

    // The source is paused, so the command is still calling the leader when that hangs. It would give
    // up before one call's limit of 15 s has passed.
    let source = old.names(|_| true).await;
    source.iter().for_each(|name| old.signal(name, Signal::STOP));
    let hang = async {
        until("the claim is made", is_claimed).await;
        new.signal(&leader, Signal::STOP);
        source.iter().for_each(|name| old.signal(name, Signal::CONT));
    };
    let (said, ()) = tokio::join!(new.run("promote --planned --wait 14"), hang);
    new.signal(&leader, Signal::CONT);
    assert!(said.contains("with every commit"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_region_whose_metadata_was_rebuilt_takes_no_commit() {
    let (old, url, _) = archived(&format!("{SHAPE} --groups 4")).await;
    ask(&old.writer().await, RECEIPTS).await;
    let (new, new_url) = standby_of(&old, &url).await;
    old.kill(&old.names(|_| true).await).await;
    new.run("promote --accept-loss").await;
    std::fs::remove_dir_all(old.dir.join("data/meta")).unwrap();
    old.run("rebuild-metadata").await;

    let dsn = old.dsn.clone();
    let payer = tokio::spawn(async move {
        let pay = async || {
            query(&connect(&dsn).await.ok()?, "INSERT INTO receipts VALUES (1, 1)").await.ok()
        };
        while pay().await.is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    });
    old.run("up --detach").await;
    until("the old region stops", async || (region(&old).await["role"] == "stopped").then_some(()))
        .await;
    assert!(!payer.is_finished(), "the old region took a commit");
    payer.abort();
    old.run(&format!("rejoin --from {new_url}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotated_password_holds_through_a_move_there_and_back() {
    let (old, url, _) = archived(&format!("{SHAPE} --groups 4")).await;
    let (new, new_url) = standby_of(&old, &url).await;
    let file = old.dir.join("secrets/password");
    let former = std::fs::read_to_string(&file).unwrap();
    ask(&old.writer().await, "ALTER ROLE ledgerline PASSWORD 'rotated'").await;
    std::fs::write(&file, "rotated").unwrap();

    let dsn = old.dsn.replace("=read-write", "=any");
    for (from, to, url) in [(&old, &new, &new_url), (&new, &old, &url)] {
        to.run("promote").await;
        from.run(&format!("rejoin --from {url}")).await;
        let rotated = dsn.replace(former.trim(), "rotated");
        until("the new password works", async || connect(&rotated).await.ok()).await;
        assert!(connect(&dsn).await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_waits_after_a_move_back_to_the_region_that_made_it() {
    let (old, url, _) = archived(&format!("{SHAPE} --groups 4")).await;
    let subscribe = "CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port=1' PUBLICATION p WITH (connect = false)";
    let waits = "SELECT restored FROM pg_stat_subscription_stats";
    ask(&old.writer().await, subscribe).await;
    assert_eq!(read(&old, waits).await, "f");
    let (new, new_url) = standby_of(&old, &url).await;
    for (from, to, url) in [(&old, &new, &new_url), (&new, &old, &url)] {
        to.run("promote").await;
        from.run(&format!("rejoin --from {url}")).await;
        assert_eq!(read(to, waits).await, "t");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_refuses_readers_once_its_source_has_long_been_silent() {
    let (old, url, _) = archived(&format!("{SHAPE} --groups 4")).await;
    ask(&old.writer().await, RECEIPTS).await;
    let (new, _) = standby_of(&old, &url).await;
    assert_eq!(receipts(&new).await, 0);
    let status = new.until_healthy().await;
    old.kill(&old.names(|_| true).await).await;
    for node in status.nodes.iter().filter(|node| node.dsn.is_some()) {
        let client = new.session(node).await;
        let is_refused = async || {
            let refusal = query(&client, "TABLE receipts").await.err()?;
            refusal.as_db_error()?.message().contains("this standby region is").then_some(())
        };
        until("reads are refused", is_refused).await;
        assert_eq!(http(&format!("{}replica", node.http), &[]).await.0, 503);
        ask(&client, "SET ledgerline.max_region_lag = 0").await;
        assert_eq!(ask(&client, "SELECT count(*) FROM receipts").await, "0");
    }
}
