//! What single sessions meet: neighbours that are stuck, state that cannot move, and machines that vanish.

use std::time::Duration;

use ledgerline_audit::client::{self as audit, Target};
use ledgerline_testbed::{Cluster, Signal, connect, ledgerline, metric, query, succeed, until};
use socket2::{SockFilter, SockRef};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, Config, NoTls};

use super::{Connection, SMALL, gateway_metric};

/// This is far less than the keepalive's 75 s, and leaves room for a crowded machine.
const SOON: Duration = Duration::from_secs(20);

/// libpq's own calls show what the Rust driver cannot.
const WITH_LIBPQ: &str = r#"
import psycopg, subprocess, sys
dsn, switchover = sys.argv[1], sys.argv[2:]
session = psycopg.connect(dsn, autocommit=True)
session.execute("CREATE TABLE t (n int, word text); SET TIME ZONE 'Asia/Tokyo'")
with session.cursor().copy("COPY t FROM STDIN") as copy:
    for n in range(50000):
        copy.write_row((n, "x" * 40))
session.pgconn.prepare(b"", b"SELECT count(*) + $1, '2020-01-01'::timestamptz FROM t")
# After several of one form, this statement is made from a template.
other, dated = psycopg.connect(dsn, autocommit=True), "SELECT 1 FROM t WHERE n = 1 AND now() > '2020-01-0%d 10:00'"
for day in range(1, 7):
    other.pgconn.prepare(b"", (dated % day).encode())
subprocess.run(switchover, check=True, stdout=subprocess.DEVNULL)
assert other.pgconn.exec_prepared(b"", []).ntuples == 1
row = session.pgconn.exec_prepared(b"", [b"1"])
with session.cursor().copy("COPY t TO STDOUT") as copy:
    print(row.get_value(0, 0).decode(), row.get_value(0, 1).decode(), len(list(copy.rows())))
print(session.info.parameter_status("in_hot_standby"))
listener = psycopg.connect(dsn, autocommit=True)
listener.execute("LISTEN news")
session.execute("NOTIFY news, 'heard'")
print(next(listener.notifies(timeout=60)).payload)
"#;

#[tokio::test(flavor = "multi_thread")]
async fn libpq_binds_its_login_to_the_gateway_copies_listens_and_keeps_its_unnamed_statement() {
    let cluster = Cluster::up(SMALL).await;
    let authority = cluster.dir.join("secrets/ca.pem");
    let dsn = format!(
        "{}?sslmode=verify-full&channel_binding=require&sslrootcert={}",
        cluster.dsn,
        authority.display()
    );
    let switchover = cluster.command("switchover");
    let mut python =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/python/bin/python"));
    python.args(["-c", WITH_LIBPQ, &dsn]).arg(switchover.as_std().get_program());
    let said = succeed(python.args(switchover.as_std().get_args())).await;
    assert_eq!(
        Vec::from_iter(said.lines()),
        ["50001 2020-01-01 00:00:00+09 50000", "off", "heard"]
    );
    assert_eq!(gateway_metric(&cluster, "moves_total").await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_cannot_move_is_told_why() {
    let cluster = Cluster::up(SMALL).await;
    let admin = cluster.writer().await;
    query(&admin, "CREATE TABLE t (n int); CREATE ROLE other").await.unwrap();
    query(&admin, "REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC").await.unwrap();
    let large = format!("PREPARE large AS SELECT '{}'", "x".repeat(9 << 20));
    // Each has a role, what its session does, what then happens to the role, and a word of the reason.
    let cases = [
        ("CREATE TEMP TABLE own (n int)", "", "temporary"),
        ("DECLARE kept CURSOR WITH HOLD FOR SELECT 1", "", "cursor"),
        ("SELECT pg_advisory_lock(1)", "", "advisory"),
        ("LISTEN news", "", "listens"),
        ("SELECT setseed(0.5)", "", "setseed"),
        (&large, "", "8 MB"),
        ("PREPARE p AS SELECT 'now'::timestamptz", "", "\"p\" would change its meaning"),
        (
            "PREPARE p AS SELECT '2020-01-01'::timestamptz; SET TIME ZONE 'Asia/Tokyo'",
            "",
            "\"p\" would",
        ),
        ("PREPARE p AS SELECT * FROM t", "ALTER TABLE t ADD m int", "\"p\" would"),
        ("", "ALTER ROLE # PASSWORD 'secret'", "its password"),
        ("", "ALTER ROLE # NOLOGIN", "its role"),
        (
            "",
            "REVOKE ALL ON DATABASE ledgerline FROM #; DROP ROLE #; CREATE ROLE # LOGIN PASSWORD 'secret'",
            "its role",
        ),
        ("", "REVOKE CONNECT ON DATABASE ledgerline FROM #", "may no longer connect"),
        ("SET ROLE other", "REVOKE other FROM #", "its role"),
    ];
    for is_crash in [false, true] {
        let mut sessions = Vec::new();
        query(&admin, "DROP TABLE t; CREATE TABLE t (n int); GRANT ALL ON t TO PUBLIC")
            .await
            .unwrap();
        for (number, (work, change, _)) in cases.iter().enumerate() {
            let role = format!("role_{number}_{is_crash}");
            query(&admin, &format!("CREATE ROLE {role} LOGIN PASSWORD 'secret' IN ROLE other"))
                .await
                .unwrap();
            query(&admin, &format!("GRANT CONNECT ON DATABASE ledgerline TO {role}"))
                .await
                .unwrap();
            let mut config: Config = cluster.dsn.parse().unwrap();
            let session = Connection::open(config.user(&role).password("secret")).await.unwrap();
            query(&session.client, work).await.unwrap();
            query(&admin, &change.replace('#', &role)).await.unwrap();
            // A new ticket must not make up for the change.
            query(&session.client, "SET application_name = 'later'").await.unwrap();
            sessions.push(session);
        }
        if is_crash {
            cluster.kill(&[&cluster.until_healthy().await.writer().name]).await;
        } else {
            cluster.run("switchover").await;
        }
        for (session, (_, _, reason)) in sessions.into_iter().zip(cases) {
            let error = query(&session.client, "SELECT 1").await.expect_err(reason);
            let said = session.last_words(error).await.expect(reason);
            assert!(
                said.severity() == "FATAL" && said.to_string().contains(reason),
                "{reason}: {said}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_was_ended_on_purpose_does_not_come_back() {
    let cluster = Cluster::up(SMALL).await;
    let (admin, session) = (cluster.writer().await, cluster.writer().await);
    let pid = query(&session, "SELECT pg_backend_pid()").await.unwrap();
    query(&admin, &format!("SELECT pg_terminate_backend({pid})")).await.unwrap();
    until("the connection is closed", async || session.is_closed().then_some(())).await;
    assert_eq!(gateway_metric(&cluster, "moves_total").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_a_stopping_writer_gives_up_on_gets_08007_and_its_connection_ends() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 0")).await;
    let (target, admin) = (Target::parse(&cluster.dsn, None).unwrap(), cluster.writer().await);
    let mut session = audit::Connection::open(&target, &target.addresses[0]).await.unwrap();
    query(&admin, "CREATE TABLE t (n int); INSERT INTO t VALUES (0)").await.unwrap();
    let status = cluster.status().await;
    for node in status.with_role("storage") {
        cluster.signal(&node.name, Signal::STOP);
    }
    session.queue_query("INSERT INTO t VALUES (1)").unwrap();
    session.flush().await.unwrap();
    until("the commit waits", async || {
        (metric(status.writer(), "commits_in_flight").await > 0.0).then_some(())
    })
    .await;
    cluster.signal("db-1", Signal::TERM);
    while session.receive().await.is_ok() {}
    let (kind, body) = session.take_message().unwrap().unwrap();
    assert_eq!((kind, &*audit::ServerError::parse(&body).code), (b'E', "08007"));
    // If the gateway had had to wait for the node's process to end, it would have added an error of its own.
    assert_eq!(session.take_message().unwrap(), None);
}

/// Has the kernel drop every packet that comes for this socket, as if its machine were gone.
fn vanish(socket: &std::net::TcpStream) {
    const RETURN: u16 = 0x06;
    SockRef::from(socket).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

/// Gives a second handle on a socket.
fn split(socket: TcpStream) -> (TcpStream, std::net::TcpStream) {
    let socket = socket.into_std().unwrap();
    (TcpStream::from_std(socket.try_clone().unwrap()).unwrap(), socket)
}

async fn log_in(
    cluster: &Cluster,
    port: u16,
) -> (Client, std::net::TcpStream, tokio::task::AbortHandle) {
    let socket =
        until("the gateway listens", async || TcpStream::connect(("127.0.0.1", port)).await.ok())
            .await;
    let (socket, handle) = split(socket);
    let config: Config = cluster.dsn.parse().unwrap();
    let (client, connection) = config.connect_raw(socket, NoTls).await.unwrap();
    (client, handle, tokio::spawn(connection).abort_handle())
}

/// Logs in, and then sends `bytes` behind the driver's back, by the handle that it returns.
async fn having_sent(cluster: &Cluster, bytes: &[u8]) -> (Connection, TcpStream) {
    let config: Config = cluster.dsn.parse().unwrap();
    let (socket, handle) =
        split(TcpStream::connect(("127.0.0.1", config.get_ports()[0])).await.unwrap());
    let connection = Connection::log_in(&config, socket).await.unwrap();
    let mut handle = TcpStream::from_std(handle).unwrap();
    handle.write_all(bytes).await.unwrap();
    (connection, handle)
}

#[tokio::test(flavor = "multi_thread")]
async fn what_trails_a_failed_copy_or_a_sync_leaves_the_session_free_to_move() {
    let cluster = Cluster::up(SMALL).await;
    let mut sessions = Vec::new();
    for bytes in [&b"d\0\0\0\x061\nc\0\0\0\x04"[..], b"f\0\0\0\x05\0", b"H\0\0\0\x04"] {
        sessions.push(having_sent(&cluster, bytes).await.0);
    }
    cluster.run("switchover").await;
    for session in sessions {
        assert_eq!(query(&session.client, "SELECT pg_is_in_recovery()").await.unwrap(), "f");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_sent_request_that_is_too_long_to_move_is_known_not_to_have_run() {
    let cluster = Cluster::up(SMALL).await;
    // The sockets and the window hold far less than this, so the node has read over 8 MB.
    let half = [&b"Q"[..], &(80u32 << 20).to_be_bytes(), &vec![b' '; 40 << 20]].concat();
    let (session, mut socket) = having_sent(&cluster, &half).await;
    cluster.run("switchover").await;
    // The node finds that it is the wrong one when it next reads, which may have been already.
    socket.write_all(b" ").await.ok();
    let error = timeout(SOON, session.ending).await.unwrap().unwrap().unwrap_err();
    let said = error.as_db_error().unwrap();
    assert!(said.code().code() == "57P01" && said.to_string().contains("over 8 MB"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn on_one_link_stuck_sessions_hold_up_no_other_and_vanished_machines_lose_their_locks() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let direct = cluster.writer().await;
    query(&direct, "CREATE TABLE t AS SELECT g AS id, 0 AS n FROM generate_series(1, 3) g")
        .await
        .unwrap();
    let secrets = cluster.dir.join("secrets");
    succeed(ledgerline("certs --gateway app --out").arg(&secrets)).await;

    // The link passes through this test, so that the gateway's machine can seem to vanish.
    let (relay, port) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.site.spare_port(3));
    let flags = format!(
        "gateway --threads 1 --listen 127.0.0.1:{port} --nodes {} --secrets",
        relay.local_addr().unwrap()
    );
    let _gateway =
        ledgerline(&flags).arg(secrets.join("gateways/app")).kill_on_drop(true).spawn().unwrap();
    let node = cluster.dsn.parse::<Config>().unwrap().get_ports()[0];
    let (mut to_node, link) = split(TcpStream::connect(("127.0.0.1", node)).await.unwrap());
    let mut to_gateway = timeout(SOON, relay.accept()).await.unwrap().unwrap().0;
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut to_gateway, &mut to_node).await });

    // One client does not read a huge result, and another sends megabytes behind a wait for a lock.
    let (holder, socket, _) = log_in(&cluster, port).await;
    query(&holder, "BEGIN; UPDATE t SET n = 1 WHERE id = 1").await.unwrap();
    let (deaf, ..) = log_in(&cluster, port).await;
    let _unread = deaf
        .copy_out("COPY (SELECT repeat('x', 9999) FROM generate_series(1, 1e6)) TO STDOUT")
        .await
        .unwrap();
    let (waiter, ..) = log_in(&cluster, port).await;
    let waiter = tokio::spawn(async move {
        let long = format!("SELECT length('{}')", "x".repeat(20 << 20));
        tokio::try_join!(
            query(&waiter, "UPDATE t SET n = n + 10 WHERE id = 1 RETURNING n"),
            query(&waiter, &long)
        )
    });
    // The holder is alive, so it keeps its lock for longer than a vanished one would.
    let (neighbour, ..) = log_in(&cluster, port).await;
    for _ in 0..40 {
        assert_eq!(timeout(SOON, query(&neighbour, "SELECT 1")).await.unwrap().unwrap(), "1");
        sleep(Duration::from_millis(100)).await;
    }
    assert!(!waiter.is_finished());
    vanish(&socket);
    let answers = timeout(SOON, waiter).await.expect("the client has vanished").unwrap().unwrap();
    assert_eq!(answers, ("10".to_owned(), (20 << 20).to_string()));

    query(&neighbour, "BEGIN; UPDATE t SET n = 1 WHERE id = 2").await.unwrap();
    sleep(Duration::from_millis(100)).await;
    vanish(&link);
    let update = query(&direct, "UPDATE t SET n = n + 10 WHERE id = 2 RETURNING n");
    assert_eq!(timeout(SOON, update).await.expect("the gateway has vanished").unwrap(), "10");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_falls_back_to_the_writer_and_returns_and_its_cancels_follow_it() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 1")).await;
    let status = cluster.until_healthy().await;
    let reader = connect(&status.gateway.as_ref().unwrap().replicas_dsn).await.unwrap();
    let replica = &status.with_role("replica")[0].name;
    let cancel_on = async |is_replica: &str| {
        let is_there = async || {
            Some(query(&reader, "SELECT pg_is_in_recovery()").await.unwrap())
                .filter(|it| it == is_replica)
        };
        until("the reader has moved", is_there).await;
        let cancel = async {
            sleep(Duration::from_secs(1)).await;
            reader.cancel_token().cancel_query(NoTls).await.unwrap();
        };
        let (slept, ()) = tokio::join!(query(&reader, "SELECT pg_sleep(20)"), cancel);
        assert_eq!(slept.unwrap_err().code().unwrap().code(), "57014");
    };
    cancel_on("t").await;
    cluster.kill(&[replica]).await;
    until("the gateway has noticed", async || {
        (gateway_metric(&cluster, "links").await <= gateway_metric(&cluster, "threads").await)
            .then_some(())
    })
    .await;
    cancel_on("f").await;
    cluster.start(&[replica]).await;
    cancel_on("t").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_replica_soon_fails_its_busy_readers_and_keeps_no_idle_one() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 1")).await;
    let status = cluster.until_healthy().await;
    let on_the_replica = async || {
        let reader = connect(&status.gateway.as_ref().unwrap().replicas_dsn).await.unwrap();
        (query(&reader, "SELECT pg_is_in_recovery()").await.unwrap() == "t").then_some(reader)
    };
    let busy = until("a reader is on the replica", on_the_replica).await;
    let idle = until("another is", on_the_replica).await;
    let fall_silent = async {
        sleep(Duration::from_secs(1)).await;
        cluster.signal(&status.with_role("replica")[0].name, Signal::STOP);
        std::time::Instant::now()
    };
    let (slept, since) = tokio::join!(query(&busy, "SELECT pg_sleep(60)"), fall_silent);
    assert!(slept.is_err() && since.elapsed() < Duration::from_secs(9));
    assert_eq!(query(&idle, "SELECT pg_is_in_recovery()").await.unwrap(), "f");
    cluster.signal(&status.with_role("replica")[0].name, Signal::CONT);
}
