//! `LISTEN` and `NOTIFY` while the writer changes (R2).

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::future::join_all;
use ledgerline_testbed::{Cluster, PATIENCE, Signal, connect, query, until};
use tokio_postgres::{AsyncMessage, NoTls};

const SENDERS: usize = 8;
/// The writer is lost once the listener has heard this many.
const HEARD_BEFORE_FAULT: usize = 300;
const SCHEMA: &str = "
    CREATE TABLE counter (id int PRIMARY KEY, n int);
    INSERT INTO counter VALUES (1, 0);
    CREATE TABLE events (n int PRIMARY KEY, token uuid DEFAULT gen_random_uuid());
    CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM pg_notify('events', NEW.n || '|' || NEW.token); RETURN NULL; END $$;
    CREATE TRIGGER announce AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION announce()";
const SEND: &str =
    "WITH u AS (UPDATE counter SET n = n + 1 RETURNING n) INSERT INTO events SELECT n FROM u";

/// Listens under load until the server ends the connection, which `fault` must bring about. What
/// was heard must be on the next writer, in that order and without a gap.
async fn listen_through(cluster: &Cluster, fault: impl AsyncFnOnce(&str)) {
    let before = cluster.until_healthy().await;
    let (name, dsn) = (&before.writer().name, before.writer().dsn.as_ref().unwrap());
    let (listener, mut connection) = tokio_postgres::connect(dsn, NoTls).await.unwrap();
    let count = AtomicUsize::new(0);
    let hear = async {
        let mut heard = Vec::new();
        let mut messages = futures::stream::poll_fn(|task| connection.poll_message(task));
        while let Some(Ok(message)) = messages.next().await {
            if let AsyncMessage::Notification(notification) = message {
                heard.push(notification.payload().to_owned());
                count.fetch_add(1, Relaxed);
            }
        }
        heard
    };
    let send = async || {
        let Ok(sender) = connect(dsn).await else { return };
        while query(&sender, SEND).await.is_ok() {}
    };
    let strike = async {
        let is_time = async || (count.load(Relaxed) >= HEARD_BEFORE_FAULT).then_some(());
        until("the listener has heard enough", is_time).await;
        fault(name).await;
    };
    let drive = async {
        let start = query(&listener, "LISTEN events; SELECT n FROM counter").await.unwrap();
        tokio::join!(join_all((0..SENDERS).map(|_| send())), strike);
        start
    };
    let both = tokio::time::timeout(2 * PATIENCE, async { tokio::join!(hear, drive) });
    let (heard, start) = both.await.expect("the listener was left in silence");

    let after = cluster
        .until_status("another node is the writer", |it| it.writable && it.writer().name != *name);
    let writer = cluster.session(after.await.writer()).await;
    let kept =
        format!("SELECT n, token FROM events WHERE n > {start} ORDER BY n LIMIT {}", heard.len());
    assert_eq!(query(&writer, &kept).await.unwrap(), heard.join("\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listener_hears_only_what_survives_and_learns_that_its_writer_is_gone() {
    let cluster = Cluster::up("--replicas 1").await;
    query(&cluster.writer().await, SCHEMA).await.unwrap();
    listen_through(&cluster, async |_| _ = cluster.run("switchover").await).await;
    listen_through(&cluster, async |writer| {
        cluster.signal(writer, Signal::STOP);
        cluster
            .until_status("it is replaced", |it| it.writable && it.writer().name != writer)
            .await;
        cluster.signal(writer, Signal::CONT);
    })
    .await;
    listen_through(&cluster, async |writer| cluster.kill(&[writer]).await).await;
}
