//! Mistakes get a clear answer, lose no data and stop no node.

use ledgerline_testbed::{Cluster, PATIENCE, Site, complaint, ledgerline, query, succeed};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::error::ErrorPosition;

#[tokio::test(flavor = "multi_thread")]
async fn bad_sql_gets_its_sqlstate_and_a_position() {
    let cluster = Cluster::up("--replicas 0").await;
    let client = cluster.writer().await;
    for (sql, code, position) in [
        ("SELEC 1", "42601", Some(1)),
        ("SELECT * FROM nowhere", "42P01", Some(15)),
        ("SELECT nothing_here", "42703", Some(8)),
        ("SELECT 1 / 0", "22012", None),
        ("CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (two_phase)", "0A000", None),
    ] {
        let error = query(&client, sql).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code().code(), code, "{sql}");
        if let Some(position) = position {
            assert_eq!(error.position(), Some(&ErrorPosition::Original(position)), "{sql}");
        }
    }
    assert_eq!(query(&client, "SELECT 1").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_or_oversized_frame_closes_only_its_connection() {
    let cluster = Cluster::up("--no-tls").await;
    let load = cluster.pay("").await;
    let before = cluster.status().await;
    let greeting = [&b"LDGRL"[..], &ledgerline_host::WIRE_VERSION.to_le_bytes(), &[0]].concat();
    let noise: Vec<u8> =
        (0..4096_u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
    let attacks = [
        vec![0xff; 64],
        vec![0; 64],
        noise,
        [&greeting[..], &[0xff; 8]].concat(),
        [&greeting[..], &[0; 64]].concat(),
    ];

    // Three ports for each of three database nodes, and two for each of the other ten.
    let ports = cluster.site.first_port..cluster.site.first_port + 29;
    let attacks = ports.flat_map(|port| attacks.iter().map(move |bytes| (port, bytes)));
    futures::future::join_all(attacks.map(|(port, bytes)| async move {
        let mut socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
        socket.write_all(bytes).await.ok();
        let closed = tokio::time::timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await;
        assert!(closed.is_ok(), "port {port} kept the connection");
    }))
    .await;

    load.until_more(100).await;
    let pids = |status: &ledgerline_testbed::Status| {
        status.nodes.iter().map(|node| node.pid).collect::<Vec<_>>()
    };
    assert_eq!(pids(&cluster.until_healthy().await), pids(&before));
    load.finish().await;
}

#[tokio::test]
async fn a_wrong_flag_or_a_busy_port_gets_one_line() {
    let site = Site::reserve().await;
    let (dir, port) = (site.path("cluster").display().to_string(), site.first_port);
    let _busy = std::net::TcpListener::bind(("127.0.0.1", port + 4)).unwrap();
    for (arguments, expected) in [
        (format!("up --dir {dir} --replica 2"), "did you mean --replicas?"),
        (format!("up --dir {dir} --replicas 16"), "16 is not in"),
        (format!("up --dir {dir} --storage-nodes 5"), "5 is not in"),
        ("up".to_owned(), "--dir"),
        (format!("up --dir {dir} --port {port}"), "already in use"),
        (format!("status --dir {dir}"), "there is no cluster in"),
        (format!("meta --data {dir}/m --listen 127.0.0.1:{}", port + 4), "already in use"),
        (format!("storage --name s --zone a --data {dir}/s"), "--etcd or --meta"),
        (format!("inspect {dir}"), "cannot read a storage node's data"),
    ] {
        let line = complaint(&mut ledgerline(&arguments)).await;
        assert!(line.contains(expected), "{arguments}: {line}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_data_folder_that_is_in_use_or_belongs_elsewhere_gets_one_line() {
    let cluster = Cluster::up("--replicas 0 --groups 8").await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 42 AS id").await.unwrap();
    let storage = |name: &str, meta: &str| {
        let mut command = ledgerline(&format!("storage --name {name} --zone a --meta {meta}"));
        command.args(["--listen", &format!("127.0.0.1:{}", cluster.site.spare_port(1))]);
        command
            .arg("--data")
            .arg(cluster.data("store-a1"))
            .arg("--secrets")
            .arg(cluster.dir.join("secrets"));
        command
    };
    let ours = cluster.status().await.node("meta").address.clone();
    assert!(complaint(&mut storage("store-a1", &ours)).await.contains("is in use"));
    assert!(complaint(&mut cluster.command("start store-a1")).await.contains("already running"));

    cluster.kill(&["store-a1"]).await;
    let theirs = format!("127.0.0.1:{}", cluster.site.spare_port(3));
    let mut meta = ledgerline(&format!("meta --listen {theirs}"));
    meta.arg("--data")
        .arg(cluster.site.path("other"))
        .arg("--secrets")
        .arg(cluster.dir.join("secrets"));
    let _meta = meta.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap();
    assert!(complaint(&mut storage("store-a1", &theirs)).await.contains("another cluster"));
    assert!(complaint(&mut storage("store-a9", &ours)).await.contains("belongs to node store-a1"));

    let inspection = succeed(ledgerline("inspect --verify").arg(cluster.data("store-a1"))).await;
    assert!(inspection.starts_with("store-a1 in zone a"), "{inspection}");
    cluster.start(&["store-a1"]).await;
    cluster.until_healthy().await;
    assert_eq!(query(&cluster.writer().await, "SELECT id FROM t").await.unwrap(), "42");
}
