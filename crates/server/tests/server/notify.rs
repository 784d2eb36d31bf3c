//! `LISTEN` and `NOTIFY` between sessions. The script `listen.sql` has what one session can show.

use futures::future::join_all;

use crate::node::{Node, until};
use crate::raw::{Raw, message, query, run, sync};

async fn listener(node: &Node) -> Raw {
    let mut raw = node.raw().await;
    assert_eq!(raw.query("LISTEN c").await, "LISTEN, ready I");
    raw
}

#[tokio::test]
async fn an_idle_listener_is_told_the_sender_the_channel_and_the_payload() {
    let node = Node::writer();
    let (mut listener, mut sender) = (listener(&node).await, node.raw().await);
    sender.query("NOTIFY other, 'no'; NOTIFY c, 'yes'").await;
    let (kind, body) = listener.next().await.unwrap();
    assert_eq!((kind, &body[..]), (b'A', &[&sender.key[..4], b"c\0yes\0"].concat()[..]));
}

#[tokio::test]
async fn notifications_come_only_between_transactions() {
    let node = Node::writer();
    let (mut listener, mut sender) = (listener(&node).await, node.raw().await);
    listener.query("BEGIN").await;
    sender.query("NOTIFY c, '1'").await;
    assert_eq!(listener.query("SELECT 1 / 0").await, "ERROR 22012, ready E");
    assert_eq!(listener.query("ROLLBACK").await, "ROLLBACK, c:1, ready I");

    listener.send(&[run("NOTIFY c, '3'"), message(b'H', &[])].concat()).await;
    for expected in ["1", "2", "NOTIFY"] {
        assert_eq!(listener.reply().await, expected);
    }
    sender.query("NOTIFY c, '2'").await;
    assert_eq!(listener.exchange(&[sync()]).await, "c:2, c:3, ready I");

    listener.query("BEGIN; UNLISTEN c; LISTEN d").await;
    sender.query("NOTIFY c, '4'").await;
    assert_eq!(listener.query("COMMIT").await, "COMMIT, ready I");
}

#[tokio::test]
async fn notifications_come_in_commit_order() {
    const SENDERS: usize = 8;
    const EACH: usize = 200;
    let node = Node::writer_with(|config| config.threads = 4);
    let mut listener = listener(&node).await;
    listener.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)").await;
    let count =
        "WITH u AS (UPDATE t SET n = n + 1 RETURNING n) SELECT pg_notify('c', n::text) FROM u";
    let send = async || {
        let mut sender = node.raw().await;
        for _ in 0..EACH {
            assert_eq!(sender.query(count).await, "T, (), SELECT 1, ready I");
        }
    };
    let hear = async {
        for n in 1..=SENDERS * EACH {
            assert_eq!(listener.reply().await, format!("c:{n}"));
        }
    };
    tokio::join!(join_all((0..SENDERS).map(|_| send())), hear);
}

/// Stalls storage under a commit that inserts a row, and then runs `text` in another session.
async fn notify_while_stalled(node: &Node, text: &str) -> [Raw; 3] {
    let (mut listener, mut inserter, mut sender) =
        (listener(node).await, node.raw().await, node.raw().await);
    inserter.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    // Once it has been shown the catalog, nothing but a notification could hold its replies.
    listener.query("SELECT 1").await;
    node.volume.set_stalled(true);
    inserter.send(&query("INSERT INTO t VALUES (1)")).await;
    until(async || node.engine.stats().commits_in_flight == 1).await;
    sender.send(&query(text)).await;
    let is_queued = "SELECT pg_notification_queue_usage() > 0";
    until(async || match &*listener.query(is_queued).await {
        "T, (t), SELECT 1, ready I" => true,
        "T, (f), SELECT 1, ready I" => false,
        early => panic!("{text}: {early}"),
    })
    .await;
    assert!(listener.is_silent() && sender.is_silent());
    [listener, sender, inserter]
}

/// One that writes, one that only reads what is not durable, and one that does neither.
const NOTIFIERS: [&str; 3] = [
    "INSERT INTO t VALUES (2); NOTIFY c, '1'",
    "SELECT pg_notify('c', id::text) FROM t",
    "NOTIFY c, '1'",
];

#[tokio::test]
async fn a_notification_waits_until_it_is_durable_and_holds_back_no_reply() {
    for text in NOTIFIERS {
        let node = Node::writer();
        let [mut listener, _sender, _inserter] = notify_while_stalled(&node, text).await;
        node.volume.set_stalled(false);
        assert_eq!(listener.reply().await, "c:1");
    }
}

#[tokio::test]
async fn a_deposed_writer_delivers_nothing_that_was_cut() {
    use ledgerline_log::port::Compute;
    for text in NOTIFIERS {
        let node = Node::writer();
        let [mut listener, mut sender, _inserter] = notify_while_stalled(&node, text).await;
        node.engine.depose();
        assert_eq!(listener.replies().await, "FATAL 57P01, closed");
        assert_eq!(sender.replies().await, "FATAL 08007, closed");
    }
}

#[tokio::test]
async fn a_failover_ends_listeners_and_a_replica_takes_none() {
    let first = Node::writer();
    let (mut idle, mut busy, mut former) =
        (listener(&first).await, listener(&first).await, listener(&first).await);
    busy.query("BEGIN").await;
    former.query("UNLISTEN *").await;
    let second = first.replica();
    let mut promoted = second.raw().await;
    for text in ["LISTEN c", "NOTIFY c", "SELECT pg_notify('c', '')"] {
        assert!(promoted.query(text).await.ends_with("ERROR 25006, ready I"), "{text}");
    }
    assert_eq!(promoted.query("UNLISTEN *").await, "UNLISTEN, ready I");
    let mut late = first.raw().await;
    late.query("BEGIN; LISTEN c").await;

    first.volume.promote(&second.engine);
    assert_eq!(idle.replies().await, "FATAL 57P01, closed");
    assert_eq!(busy.replies().await, "FATAL 57P01, closed");
    assert!(!late.query("COMMIT").await.starts_with("COMMIT"));
    assert!(former.query("SELECT 1").await.ends_with("ready I"));
    assert_eq!(
        promoted.query("LISTEN c; NOTIFY c").await,
        "LISTEN, NOTIFY, c:, in_hot_standby=off, ready I"
    );
}

#[tokio::test]
async fn a_listener_that_falls_behind_is_ended_and_nobody_else_suffers() {
    const BUDGET: usize = 64 << 20;
    const ROUNDS: usize = 80;
    let node = Node::writer();
    node.engine.memory().set_limit(BUDGET);
    let (mut deaf, mut stuck, mut reader) =
        (listener(&node).await, listener(&node).await, listener(&node).await);
    stuck.query("BEGIN").await;
    let mut sender = node.raw().await;
    let burst = |count: usize| {
        format!(
            "SELECT count(pg_notify('c', lpad(i::text, 7999))) FROM generate_series(1, {count}) i"
        )
    };
    let mut most_used = 0;
    for _ in 0..ROUNDS {
        assert_eq!(sender.query(&burst(100)).await, "T, (100), SELECT 1, ready I");
        most_used = most_used.max(node.engine.memory().used());
        for n in 1..=100 {
            assert_eq!(reader.reply().await, format!("c:{n:>7999}"));
        }
    }
    assert!((BUDGET / 16..BUDGET / 4).contains(&most_used), "{most_used}");
    assert_eq!(stuck.replies().await, "FATAL 54000, closed");
    let usage = "SELECT pg_notification_queue_usage()";
    assert_eq!(reader.query(usage).await, "T, (0), SELECT 1, ready I");
    // What it is sent before its end has no gap.
    let mut heard = 0;
    while let Some((b'A', body)) = deaf.next().await {
        assert!(body.ends_with(format!(" {}\0", heard % 100 + 1).as_bytes()));
        heard += 1;
    }
    assert!(heard < ROUNDS * 100);
    assert!(sender.query(&burst(1000)).await.ends_with("ERROR 54000, ready I"));
}

#[tokio::test]
async fn a_stuck_listener_fails_no_payment_however_its_role_may_write() {
    let node = Node::writer();
    node.engine.memory().set_limit(64 << 20);
    let mut payer = node.raw().await;
    let schema = "CREATE TABLE t (cents int); INSERT INTO t VALUES (0); CREATE VIEW v AS TABLE t;
        CREATE FUNCTION pay() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'UPDATE t SET cents = 1';
        CREATE ROLE app; GRANT UPDATE (cents) ON t TO app; GRANT UPDATE ON v TO app; SET ROLE app";
    payer.query(schema).await;
    let burst = "SELECT count(pg_notify('c', lpad(i::text, 7999))) FROM generate_series(1, 100) i";
    for payment in ["UPDATE t SET cents = 1", "UPDATE v SET cents = 1", "SELECT pay()"] {
        let mut stuck = listener(&node).await;
        stuck.query("BEGIN").await;
        for _ in 0..20 {
            let answer = payer.query(&format!("{payment}; {burst}")).await;
            assert!(answer.ends_with("T, (100), SELECT 1, ready I"), "{payment}: {answer}");
        }
    }
}

#[tokio::test]
async fn a_session_hears_all_of_its_own_large_commit_before_it_is_ready() {
    let node = Node::writer();
    let mut listener = listener(&node).await;
    let text = "SELECT count(pg_notify('c', (i % 50000)::text)) FROM generate_series(1, 100000) i";
    let replies = listener.exchange_verbatim(&[query(text)]).await;
    assert_eq!(replies.iter().filter(|(kind, _)| *kind == b'A').count(), 50_000);
}
