//! Requests that no node has begun, and whose clients give them up.

use std::time::Duration;

use ledgerline_link::{Opening, Position, Purpose, Signal};
use ledgerline_testbed::{Cluster, ledgerline, query, succeed, until};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Config, NoTls};

use super::access::{converse, exchange, identity, link};
use super::{Connection, SMALL, gateway_metric};

/// Sends `sql`, and cancels until that is answered.
async fn cancel(session: &Connection, sql: &str) -> Option<SqlState> {
    let cancels = async {
        loop {
            sleep(Duration::from_millis(20)).await;
            session.cancel().await;
        }
    };
    tokio::select! {
        outcome = query(&session.client, sql) => outcome.unwrap_err().code().cloned(),
        () = cancels => unreachable!(),
    }
}

fn message(sql: &str) -> Vec<u8> {
    [&b"Q"[..], &(sql.len() as u32 + 5).to_be_bytes(), sql.as_bytes(), b"\0"].concat()
}

/// Logs in, and gives the bare socket.
async fn bare(config: &Config) -> TcpStream {
    let mut socket = TcpStream::connect(("127.0.0.1", config.get_ports()[0])).await.unwrap();
    drop(config.connect_raw(&mut socket, NoTls).await.unwrap());
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_request_never_runs_once_its_client_has_cancelled_it_or_left() {
    let cluster = Cluster::up(&format!("{SMALL} --replicas 0")).await;
    let config: Config = cluster.dsn.parse().unwrap();
    let open = async || Connection::open(&config).await.unwrap();
    let (patient, cancelling, beginning) = (open().await, open().await, open().await);
    query(&cancelling.client, "CREATE TABLE t (why text); SET application_name = 'kept'")
        .await
        .unwrap();
    // The end of the stream comes at once, behind unread bytes, and not at all before the rest has been read.
    let mut leaving = Vec::new();
    for padding in [0, 50 << 10, 1 << 20] {
        leaving.push((bare(&config).await, padding));
    }
    cluster.kill(&["db-1"]).await;
    let until_metric = async |name: &str, value: f64| {
        until(name, async || (gateway_metric(&cluster, name).await == value).then_some(())).await;
    };
    until_metric("links", 0.0).await;

    for (session, sql) in
        [(&cancelling, "INSERT INTO t VALUES ('cancelled')"), (&beginning, "BEGIN")]
    {
        assert_eq!(cancel(session, sql).await, Some(SqlState::QUERY_CANCELED));
    }
    for (mut socket, padding) in leaving {
        let message = message(&format!("INSERT INTO t VALUES ('left'){}", " ".repeat(padding)));
        _ = timeout(Duration::from_secs(1), socket.write_all(&message)).await;
    }
    until_metric("sessions", 3.0).await;
    assert_eq!(gateway_metric(&cluster, "lost_sessions_total").await, 0.0);

    let held = query(&patient.client, "INSERT INTO t VALUES ('held')");
    tokio::join!(held, cluster.start(&["db-1"])).0.unwrap();
    // This client may have sent the rest of its transaction without waiting for the answer to its BEGIN.
    assert!(query(&beginning.client, "INSERT INTO t VALUES ('half')").await.is_err());
    let all = "SELECT string_agg(why, ' '), current_setting('application_name') FROM t";
    assert_eq!(query(&cancelling.client, all).await.unwrap(), "held|kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancel_that_overtakes_its_request_strikes_that_and_no_later_one() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let (admin, secrets) = (cluster.writer().await, cluster.dir.join("secrets"));
    query(&admin, "CREATE TABLE t (why text)").await.unwrap();
    succeed(ledgerline("certs --gateway one --out").arg(&secrets)).await;
    let config: Config = cluster.dsn.parse().unwrap();
    let tls = identity(&secrets, &secrets.join("gateways/one/gateway"));
    let link = link(config.get_ports()[0], &tls).await.unwrap();
    let (client, purpose) = ("192.0.2.7:51234".parse().unwrap(), Purpose::Writes);
    let opening =
        Opening { session: 7, client, is_secure: false, purpose, resumes: false, attempt: 0 };
    let (channel, mut conversation) = converse(&link, &opening, config).await;
    for why in ["cancelled", "later"] {
        let before = conversation.note_cancel();
        conversation.requests.extend(message(&format!("INSERT INTO t VALUES ('{why}')")));
        let bytes = if why == "later" { before } else { conversation.note_cancel() };
        link.signal(channel.id(), Signal::Cancel(conversation.key.unwrap(), bytes));
        exchange(&channel, &mut conversation).await;
        while conversation.position() != Position::Free {
            exchange(&channel, &mut conversation).await;
        }
    }
    assert_eq!(query(&admin, "TABLE t").await.unwrap(), "later");
}
