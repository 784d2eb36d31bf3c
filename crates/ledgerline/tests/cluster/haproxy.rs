//! `deploy/haproxy.cfg`, with nothing changed but its addresses.

use std::process::Stdio;
use std::time::Duration;

use ledgerline_testbed::{Cluster, Signal, Status, connect, ledgerline, query, until};
use tokio::process::{Child, Command};
use tokio_postgres::Client;

const CONFIGURATION: &str = include_str!("../../../../deploy/haproxy.cfg");
const EXAMPLE_HOSTS: [&str; 3] = ["192.0.2.60", "192.0.2.110", "192.0.2.160"];

struct Proxy {
    writes: String,
    reads: String,
    process: Child,
}

fn port_of(dsn: &str) -> u16 {
    dsn.parse::<tokio_postgres::Config>().unwrap().get_ports()[0]
}

impl Proxy {
    fn start(cluster: &Cluster, status: &Status) -> Proxy {
        let (writes, reads) = (cluster.site.spare_port(7), cluster.site.spare_port(8));
        let mut text = CONFIGURATION
            .replace("bind :5432", &format!("bind 127.0.0.1:{writes}"))
            .replace("bind :5433", &format!("bind 127.0.0.1:{reads}"))
            .replace("/etc/haproxy", cluster.dir.join("secrets").to_str().unwrap());
        let nodes = status.nodes.iter().filter_map(|node| Some((node, node.dsn.as_ref()?)));
        for ((node, dsn), host) in nodes.zip(EXAMPLE_HOSTS) {
            let (_, http) = node.http.trim_end_matches('/').rsplit_once(':').unwrap();
            // A node whose checks are on loopback alone serves them without TLS.
            let tls = if node.http.starts_with("https") { "" } else { " no-check-ssl" };
            let address = format!("127.0.0.1:{} port {http}{tls}", port_of(dsn));
            text = text.replace(&format!("{host}:5432"), &address);
        }
        assert!(!text.contains("192.0.2."), "{text}");
        let path = cluster.site.path("haproxy.cfg");
        std::fs::write(&path, text).unwrap();
        let mut haproxy = Command::new("/usr/sbin/haproxy");
        haproxy.args(["-q", "-db", "-f"]).arg(path).kill_on_drop(true);
        let process = haproxy.spawn().expect("HAProxy is not installed; run scripts/setup.sh test");
        let (login, _) = cluster.dsn.split_once('@').unwrap();
        let dsn = |port| format!("{login}@127.0.0.1:{port}/ledgerline?connect_timeout=2");
        Proxy { writes: dsn(writes), reads: dsn(reads), process }
    }
}

/// Connects again and again, as a pool would, until `sql` gives `expected`.
async fn session_where(dsn: &str, sql: &str, expected: &str) -> Client {
    let attempt = async || {
        let client = tokio::time::timeout(ledgerline_testbed::PATIENCE, connect(dsn)).await;
        let client = client.expect("the proxy closes a connection to a dead node").ok()?;
        query(&client, sql).await.is_ok_and(|answer| answer == expected).then_some(client)
    };
    until(sql, attempt).await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_address_leads_to_the_writer_through_switchovers_a_crash_and_a_pause() {
    let cluster = Cluster::up("--replicas 1 --storage-nodes 6 --groups 8").await;
    // The third database node serves its checks over TLS, as those of a real cluster do.
    let (meta, port) =
        (cluster.status().await.node("meta").address.clone(), cluster.site.spare_port(2));
    let mut third = ledgerline(&format!(
        "db --name third --zone c --meta {meta} --listen 127.0.0.1:{port} --http 0.0.0.0:{} --sql 127.0.0.1:{}",
        port + 1,
        port + 2
    ));
    third.arg("--secrets").arg(cluster.dir.join("secrets")).stderr(Stdio::null());
    let _third = third.kill_on_drop(true).spawn().unwrap();
    let has_joined = |it: &Status| it.is_healthy() && it.with_role("replica").len() == 2;
    let status = cluster.until_status("the third node has joined", has_joined).await;
    assert!(status.node("third").http.starts_with("https"));
    let first = &status.writer().name;
    let proxy = Proxy::start(&cluster, &status);

    query(&cluster.writer().await, "CREATE TABLE rounds (n int PRIMARY KEY)").await.unwrap();
    let switch_to = async |name: &str| {
        cluster.until_healthy().await;
        cluster.run(&format!("switchover --to {name}")).await;
    };
    for round in 1.. {
        let write = format!(
            "INSERT INTO rounds VALUES ({round}) ON CONFLICT DO NOTHING; SELECT count(*) FROM rounds"
        );
        let client = session_where(&proxy.writes, &write, &round.to_string()).await;
        let read = "SELECT pg_is_in_recovery(), count(*) FROM rounds";
        session_where(&proxy.reads, read, &format!("t|{round}")).await;
        match round {
            1 => switch_to("third").await,
            2 | 4 => switch_to(first).await,
            3 => {
                cluster.kill(&[first]).await;
                cluster.until_status("another is the writer", |it| it.writable).await;
                cluster.start(&[first]).await;
            }
            5 => cluster.signal(first, Signal::STOP),
            _ => break,
        }
        // Otherwise the client would be left on a replica, or waiting for ever.
        until("the proxy lets the client go", async || client.is_closed().then_some(())).await;
    }
    cluster.signal(first, Signal::CONT);
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_stay_together_when_a_replica_returns_and_leave_a_proxy_that_is_replaced() {
    let cluster = Cluster::up("--replicas 2 --storage-nodes 6 --groups 8").await;
    let status = cluster.until_healthy().await;
    let proxy = Proxy::start(&cluster, &status);
    let (on_replica, started) = ("SELECT pg_is_in_recovery()", "SELECT pg_postmaster_start_time()");
    let first = query(&session_where(&proxy.reads, on_replica, "t").await, started).await.ok();
    let mut replicas = status.with_role("replica");
    if query(&cluster.session(replicas[0]).await, started).await.ok() != first {
        replicas.reverse();
    }
    let second = query(&cluster.session(replicas[1]).await, started).await.unwrap();
    cluster.kill(&[&replicas[0].name]).await;
    let report = session_where(&proxy.reads, started, &second).await;
    cluster.start(&[&replicas[0].name]).await;
    cluster.until_healthy().await;
    // Long enough for the proxy's next check.
    _ = query(&report, "SELECT pg_sleep(0.5)").await;
    let worker = session_where(&proxy.reads, on_replica, "t").await;
    if query(&worker, started).await.is_ok_and(|it| it != second) {
        until("a client moves only with all its connections", async || {
            report.is_closed().then_some(())
        })
        .await;
    }

    // This is how a reload tells the old process, which then checks no node.
    let pid = rustix::process::Pid::from_raw(proxy.process.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::USR1).unwrap();
    until("the proxy lets the client go", async || worker.is_closed().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_fails_its_checks_and_is_not_replaced_keeps_its_sessions() {
    let cluster = Cluster::up("--replicas 2 --storage-nodes 6 --groups 8").await;
    let status = cluster.until_healthy().await;
    let proxy = Proxy::start(&cluster, &status);
    let (writer, replicas) = (&status.writer().name, status.with_role("replica"));
    cluster.kill(&[&replicas[0].name, &replicas[1].name]).await;
    // Readers reach the writer only once the proxy has checked both replicas.
    let reader = session_where(&proxy.reads, "SELECT pg_is_in_recovery()", "f").await;
    let client = session_where(&proxy.writes, "SELECT pg_is_in_recovery()", "f").await;

    cluster.signal(writer, Signal::STOP);
    let is_turned_away = async || {
        let attempt = tokio::time::timeout(Duration::from_millis(500), connect(&proxy.writes));
        attempt.await.ok()?.err()
    };
    until("the proxy takes the writer out", is_turned_away).await;
    cluster.signal(writer, Signal::CONT);
    session_where(&proxy.writes, "SELECT 1", "1").await;
    for session in [client, reader] {
        assert_eq!(query(&session, "SELECT 1").await.unwrap(), "1");
    }
}
