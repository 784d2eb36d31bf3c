//! Losing the writer, under payments (P3, P5).

use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::PAGE_SIZE;
use ledgerline_testbed::{
    Cluster, Etcd, PATIENCE, Signal, Site, Status, Store, connect, metric, query, until, workload,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::RwLock;
use tokio_postgres::error::SqlState;

/// Makes two tests of each of these: one with the embedded store, and one with etcd.
macro_rules! on_both_stores {
    ($($test:ident,)*) => {$(
        mod $test {
            #[tokio::test(flavor = "multi_thread")]
            async fn embedded() {
                super::$test(super::Store::Embedded).await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn etcd() {
                super::$test(super::Store::Etcd).await;
            }
        }
    )*};
}

on_both_stores! {
    rivals_end_with_one_writer_and_its_cache_is_warm,
    a_woken_writer_acknowledges_nothing_serves_nothing_stale_and_rejoins,
    a_writer_that_storage_hears_is_not_deposed_by_replicas_that_cannot,
    recovery_names_what_it_waits_for_on_two_copies_and_goes_on_with_three,
    a_switchover_finishes_although_some_groups_have_three_copies,
    a_writer_and_a_replica_that_are_cut_off_together_refuse_and_later_rejoin,
}

async fn until_replaced(cluster: &Cluster, before: &Status) -> Status {
    let replaced = |it: &Status| it.writable && it.writer().name != before.writer().name;
    cluster.until_status("another node is the writer", replaced).await
}

/// How often a node reads pages that payments change depends on its pace: a slow scan reads them twice,
/// once for its snapshot, and a takeover drops those of the batches that it missed. So this counts
/// reads of another table, whose last change every rival has seen. Nothing else would bring it back.
async fn rivals_end_with_one_writer_and_its_cache_is_warm(store: Store) {
    const SCAN: &str = "SELECT sum(version) FROM settled";
    const FILL: &str = "CREATE TABLE settled (id bigint PRIMARY KEY, version int, filler text); \
        INSERT INTO settled SELECT id, 1, repeat('x', 200) FROM generate_series(1, 20000) id";
    const PAGES: f64 = (20_000 * 200 / PAGE_SIZE) as f64;
    let misses = async |node| metric(node, "cache_misses_total").await;
    let mut cluster = Cluster::up_on(store, "--replicas 0").await;
    // Replicas that saw the load would have every page without reading one, so they come after it.
    cluster.run("bench --riders 200000 --seconds 0").await;
    query(&cluster.writer().await, FILL).await.unwrap();
    cluster.run("up --detach --replicas 4").await;
    cluster.dsn = cluster.status().await.dsn;
    let load = cluster.pay("--riders 200000").await;
    let before = cluster.until_healthy().await;
    let until_all_read = async |sum: &str| {
        for replica in before.with_role("replica") {
            let client = cluster.session(replica).await;
            let read = async || query(&client, SCAN).await.ok().filter(|it| it == sum);
            until("it has read every row", read).await;
            assert!(misses(replica).await > PAGES, "a cold scan's reads are counted");
        }
    };
    until_all_read("20000").await;
    // A page that has changed since it was cached must be kept too.
    query(&cluster.writer().await, "UPDATE settled SET version = 2 WHERE id % 10 = 0")
        .await
        .unwrap();
    until_all_read("22000").await;

    cluster.kill(&[&before.writer().name]).await;
    let after = until_replaced(&cluster, &before).await;
    assert_eq!(after.with_role("writer").len(), 1);
    load.until_more(500).await;
    // The counter is the whole node's, so payments end before it is read.
    load.finish().await;
    let earlier = misses(after.writer()).await;
    assert_eq!(query(&cluster.session(after.writer()).await, SCAN).await.unwrap(), "22000");
    let read = misses(after.writer()).await - earlier;
    assert!(read < PAGES / 20.0, "it read {read} pages, for a table of over {PAGES}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_nobody_reads_from_still_gathers_the_pages_that_the_writer_changes() {
    let cluster = Cluster::up("--replicas 0 --groups 40").await;
    let load = cluster.pay("--riders 200000").await;
    cluster.run("add replica").await;
    let status = cluster.until_healthy().await;
    let (writer, replica) = (status.writer(), status.with_role("replica")[0]);
    let share = async || metric(replica, "cache_bytes").await / metric(writer, "cache_bytes").await;
    until("it has most of the writer's pages", async || (share().await > 0.8).then_some(())).await;
    load.finish().await;
}

async fn a_woken_writer_acknowledges_nothing_serves_nothing_stale_and_rejoins(store: Store) {
    let cluster = Cluster::up_on(store, "").await;
    let load = cluster.pay("").await;
    let before = cluster.until_healthy().await;
    let old = before.writer();
    let (in_transaction, inserter, reader) =
        tokio::join!(cluster.session(old), cluster.session(old), cluster.session(old));
    query(&reader, "CREATE TABLE t (said text); INSERT INTO t VALUES ('old')").await.unwrap();
    query(&in_transaction, "BEGIN; INSERT INTO t VALUES ('late')").await.unwrap();

    cluster.signal(&old.name, Signal::STOP);
    let new = cluster.session(until_replaced(&cluster, &before).await.writer()).await;
    query(&new, "UPDATE t SET said = 'new'").await.unwrap();
    // All three are waiting in their sockets when it wakes.
    let (commit, insert, read, ()) = tokio::join!(
        query(&in_transaction, "COMMIT"),
        query(&inserter, "INSERT INTO t VALUES ('later')"),
        query(&reader, "SELECT said FROM t"),
        async {
            load.until_more(200).await;
            cluster.signal(&old.name, Signal::CONT);
        }
    );
    assert!(commit.is_err() && insert.is_err(), "{commit:?} {insert:?}");
    assert!(read.as_ref().map_or(true, |said| said == "new"), "{read:?}");

    assert_eq!(cluster.until_healthy().await.node(&old.name).role, "replica");
    let rejoined = cluster.session(old).await;
    let rows = until("it reads", async || query(&rejoined, "SELECT said FROM t").await.ok()).await;
    assert_eq!(rows, "new");
    load.finish().await;
}

/// Their zone's storage nodes are on their side, and go on taking what the old writer sends.
async fn a_writer_and_a_replica_that_are_cut_off_together_refuse_and_later_rejoin(store: Store) {
    const READ: &str = "SELECT said FROM t";
    let cluster = Cluster::up_on(store, "--groups 40").await;
    let proxies = cluster.behind_proxies().await;
    let load = cluster.pay("").await;
    let before = cluster.until_healthy().await;
    let (old, replicas) = (before.writer(), before.with_role("replica"));
    let (committer, reader) = tokio::join!(cluster.session(old), cluster.session(replicas[0]));
    query(&committer, "CREATE TABLE t (said text); INSERT INTO t VALUES ('old')").await.unwrap();
    until("the replica has it", async || query(&reader, READ).await.ok()).await;
    query(&committer, "BEGIN; INSERT INTO t VALUES ('late')").await.unwrap();

    let mut side = cluster.storage_in("a").await;
    side.extend([old.name.clone(), replicas[0].name.clone()]);
    proxies.cut_off(&side);
    let take_over = async {
        let new = cluster.session(replicas[1]).await;
        let update = async || query(&new, "UPDATE t SET said = 'new'").await.ok();
        until("the other replica takes writes", update).await;
    };
    // Nobody can tell the old writer that it is deposed, and yet its client is not left waiting.
    let commit = tokio::time::timeout(PATIENCE, query(&committer, "COMMIT"));
    let (commit, ()) = tokio::join!(commit, take_over);
    let unknown = commit.expect("the client was kept waiting").unwrap_err();
    assert_eq!(unknown.code(), Some(&SqlState::TRANSACTION_RESOLUTION_UNKNOWN), "{unknown:?}");
    assert!(connect(old.dsn.as_ref().unwrap()).await.is_err());
    for _ in 0..5 {
        let refusal = query(&reader, READ).await.unwrap_err();
        assert_eq!(refusal.code(), Some(&SqlState::CANNOT_CONNECT_NOW), "{refusal:?}");
        load.until_more(200).await;
    }

    proxies.heal();
    assert_eq!(cluster.until_healthy().await.writer().name, replicas[1].name);
    for client in [reader, cluster.session(old).await] {
        assert_eq!(until("it reads", async || query(&client, READ).await.ok()).await, "new");
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_hands_over_keeps_its_cache_and_follows_from_there() {
    let check = std::fs::read_to_string(workload("check.sql")).unwrap();
    let cluster = Cluster::up("--replicas 1 --groups 40").await;
    let load = cluster.pay("--riders 200000").await;
    let before = cluster.until_healthy().await;
    let first = before.writer();
    query(&cluster.session(first).await, &check).await.unwrap();
    let pages = metric(first, "cache_bytes").await / PAGE_SIZE as f64;
    let misses = metric(first, "cache_misses_total").await;
    for _ in 0..4 {
        cluster.run("switchover").await;
        load.until_more(500).await;
        cluster.until_healthy().await;
        let client = cluster.session(first).await;
        let totals = until("it reads", async || query(&client, &check).await.ok()).await;
        assert!(totals.ends_with("|0|0|0"), "{totals}");
    }
    let read = metric(first, "cache_misses_total").await - misses;
    assert!(read < pages / 2.0, "it read {read} pages, and had {pages}");
    load.finish().await;
}

/// Passes connections on to `target`, except while someone holds the lock for writing.
async fn relay(listener: TcpListener, target: String, open: Arc<RwLock<()>>) {
    while let Ok((mut near, _)) = listener.accept().await {
        let (Ok(mut far), open) = (TcpStream::connect(&target).await, open.clone()) else {
            continue;
        };
        tokio::spawn(async move {
            let mut copying = std::pin::pin!(tokio::io::copy_bidirectional(&mut near, &mut far));
            loop {
                let _passing = open.read().await;
                if tokio::time::timeout(Duration::from_millis(20), &mut copying).await.is_ok() {
                    return;
                }
            }
        });
    }
}

async fn a_writer_that_storage_hears_is_not_deposed_by_replicas_that_cannot(store: Store) {
    let cluster = Cluster::up_on(store, "--groups 40").await;
    // Replicas dial the address that the writer advertises. Storage nodes never do.
    let real = cluster.status().await.node("db-1").address.clone();
    let detour = format!("127.0.0.1:{}", cluster.site.spare_port(6));
    let open = Arc::new(RwLock::new(()));
    tokio::spawn(relay(TcpListener::bind(&detour).await.unwrap(), real.clone(), open.clone()));
    cluster.run("down").await;
    let file = cluster.dir.join("cluster.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    let listen = format!("listen = \"{real}\"");
    std::fs::write(file, text.replace(&listen, &format!("{listen}\nadvertise = \"{detour}\"")))
        .unwrap();
    cluster.run("up --detach").await;
    if cluster.until_healthy().await.writer().name != "db-1" {
        cluster.run("switchover --to db-1").await;
    }
    let load = cluster.pay("").await;
    let before = cluster.until_healthy().await;
    let replica = cluster.session(before.with_role("replica")[0]).await;

    let cut = open.write().await;
    let refusal = async || query(&replica, "SELECT count(*) FROM fares").await.err();
    let refusal = until("the replica refuses", refusal).await;
    assert_eq!(refusal.code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    // At this rate, several times as long as a takeover takes.
    load.until_more(5000).await;
    drop(cut);
    assert_eq!(cluster.until_healthy().await.epoch, before.epoch);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failover_needs_two_of_three_etcd_members_and_commits_and_reads_need_none() {
    let site = Site::reserve().await;
    let mut etcd = Etcd::start(&site, None);
    let cluster = Cluster::up_at(site, &format!("--etcd {}", etcd.urls)).await;
    let load = cluster.pay("").await;

    // Each member dies together with a writer, so one of them is etcd's leader at the time.
    for (member, signal) in [Signal::KILL, Signal::STOP, Signal::KILL].into_iter().enumerate() {
        let before = cluster.until_healthy().await;
        let old = &before.writer().name;
        etcd.kill(member).await;
        cluster.signal(old, signal);
        until_replaced(&cluster, &before).await;
        load.until_more(200).await;
        etcd.revive(member);
        match signal {
            Signal::STOP => cluster.signal(old, Signal::CONT),
            _ => cluster.start(&[old]).await,
        }
    }

    let before = cluster.until_healthy().await;
    let replica = cluster.session(before.with_role("replica")[0]).await;
    for member in 0..3 {
        etcd.kill(member).await;
    }
    load.until_more(3000).await;
    let paid = load.acknowledged();
    let shown = async || query(&replica, "SELECT count(*) FROM payments").await.ok()?.parse().ok();
    until("the replica shows them", async || shown().await.filter(|&it: &u64| it >= paid)).await;

    cluster.kill(&[&before.writer().name]).await;
    cluster.until_status("there is no writer", |status| !status.writable).await;
    load.stands_still().await;
    (0..2).for_each(|member| etcd.revive(member));
    load.until_more(200).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_member_of_etcd_is_reported_until_it_is_back() {
    let site = Site::reserve().await;
    let mut etcd = Etcd::start(&site, None);
    let flags = format!("--storage-nodes 6 --replicas 0 --groups 8 --etcd {}", etcd.urls);
    let cluster = Cluster::up_at(site, &flags).await;
    etcd.kill(2).await;
    let report = format!("{}, asked by", etcd.urls.rsplit(',').next().unwrap());
    cluster
        .until_status("it is named", |it| !it.is_healthy() && it.complaints().contains(&report))
        .await;
    etcd.revive(2);
    cluster.until_healthy().await;
}

async fn recovery_names_what_it_waits_for_on_two_copies_and_goes_on_with_three(store: Store) {
    let cluster = Cluster::up_on(store, "--replicas 1 --groups 40").await;
    let load = cluster.pay("").await;
    let before = cluster.until_healthy().await;
    let successor = &before.with_role("replica")[0].name;
    let away = [cluster.storage_in("a").await, cluster.storage_in("b").await].concat();
    away.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    cluster.kill(&[&before.writer().name]).await;

    let explains = |text: String| {
        let names_all = away.iter().all(|name| text.contains(name));
        names_all && text.contains("waits for 3 of 6 copies in 40 groups (0, 1, ")
    };
    cluster.until_status("status explains", |status| explains(status.complaints())).await;
    until("the log explains", async || explains(cluster.log(successor)).then_some(())).await;
    load.stands_still().await;

    // A third of the groups have a fourth copy on these two. Repair must make one for the rest.
    away[..2].iter().for_each(|name| cluster.signal(name, Signal::CONT));
    load.until_more(500).await;
    load.finish().await;
}

async fn a_switchover_finishes_although_some_groups_have_three_copies(store: Store) {
    let cluster = Cluster::up_on(store, "--groups 40").await;
    let load = cluster.pay("").await;
    cluster.until_healthy().await;
    cluster.kill(&cluster.storage_in("c").await).await;
    cluster.signal("store-a1", Signal::STOP);
    cluster.run("switchover").await;
    load.until_more(500).await;
    let serving = |status: &Status| !status.complaints().contains("Refusing reads");
    cluster.until_status("both replicas serve", |it| it.writable && serving(it)).await;
    load.finish().await;
}
