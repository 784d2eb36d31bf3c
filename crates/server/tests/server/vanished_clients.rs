//! Clients whose machines fall silent, with and without others waiting for their locks.

use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;
use socket2::{SockFilter, SockRef};
use tokio::time::{sleep, timeout};

use crate::node::{Node, ask, until_answer};
use crate::raw::{Raw, query};

/// This is longer than a client in another's way may be silent for.
const LONG: Duration = Duration::from_secs(5);
/// This is far less than the keepalive's 75 s, and leaves room for a crowded machine.
const SOON: Duration = Duration::from_secs(20);

/// Has the client's kernel drop every packet that comes for it, as if its machine were gone.
fn vanish(client: &Raw) {
    const RETURN: u16 = 0x06;
    SockRef::from(&client.stream).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
}

fn come_back(client: &Raw) {
    SockRef::from(&client.stream).detach_filter().unwrap();
}

/// Each way for a transaction to hold a lock, and a statement that waits for it. `#` stands for the
/// case's number.
const LOCKS: [(&str, &str); 6] = [
    ("BEGIN; UPDATE t# SET n = n + 1", "UPDATE t# SET n = 100"),
    ("BEGIN; SELECT n FROM t# FOR SHARE", "DELETE FROM t#"),
    ("BEGIN; SELECT n FROM t#", "ALTER TABLE t# ADD m int"),
    ("BEGIN; SELECT pg_advisory_xact_lock(#)", "SELECT pg_advisory_xact_lock(#)"),
    ("BEGIN; SELECT pg_advisory_xact_lock(#)", "SELECT pg_advisory_lock(#)"),
    ("SELECT pg_advisory_lock(#); BEGIN; UPDATE t# SET n = n + 1", "UPDATE t# SET n = 100"),
];

/// The same for a lock that is the session's.
const SESSION_LOCKS: [(&str, &str); 4] = [
    ("SELECT pg_advisory_lock(#)", "SELECT pg_advisory_lock(#)"),
    ("SELECT pg_advisory_lock(#)", "SELECT pg_advisory_xact_lock(#)"),
    ("SELECT pg_advisory_lock_shared(#)", "SELECT pg_advisory_lock(#)"),
    ("BEGIN; SELECT pg_advisory_lock(#); UPDATE t# SET n = n + 1", "SELECT pg_advisory_lock(#)"),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Idle,
    /// It leaves a large result unread, so that its window closes.
    NotReading,
    BriefOutages,
    VanishesIdle,
    VanishesBeforeReply,
    VanishesInStatement,
}

/// The model: a holder is ended if and only if it has vanished and somebody waits for its transaction.
async fn check(node: &Node, case: usize, lock: (&str, &str), conduct: Conduct, has_waiter: bool) {
    let what = format!("{lock:?}, {conduct:?}, with a waiter: {has_waiter}");
    let [hold, wait] = [lock.0, lock.1].map(|sql| sql.replace('#', &case.to_string()));
    let (mut holder, other) = (node.raw().await, node.client().await);
    ask(&other, &format!("CREATE TABLE t{case} AS SELECT 0 AS n")).await;
    holder.query(&hold).await;
    let (has_vanished, request) = match conduct {
        Conduct::Idle | Conduct::BriefOutages => (false, None),
        Conduct::NotReading => {
            (false, Some("SELECT repeat('x', 9999) FROM generate_series(1, 999)"))
        }
        Conduct::VanishesIdle => (true, None),
        Conduct::VanishesBeforeReply => (true, Some("SELECT pg_sleep(0.3)")),
        Conduct::VanishesInStatement => (true, Some("SELECT pg_sleep(4)")),
    };
    if let Some(request) = request {
        holder.send(&query(request)).await;
    }
    if has_vanished {
        // The client's kernel would go on sending whatever it had not seen acknowledged.
        sleep(Duration::from_millis(100)).await;
        vanish(&holder);
    }
    let waiter = tokio::spawn(async move {
        if has_waiter {
            ask(&other, &wait).await;
        }
    });
    if has_vanished && has_waiter && !SESSION_LOCKS.contains(&lock) {
        return timeout(SOON, waiter).await.expect(&what).unwrap();
    }
    if conduct == Conduct::BriefOutages {
        let mut random = StdRng::seed_from_u64(case as u64);
        for _ in 0..3 {
            vanish(&holder);
            sleep(Duration::from_millis(random.random_range(100..600))).await;
            come_back(&holder);
            sleep(Duration::from_millis(1500)).await;
        }
    } else {
        sleep(LONG).await;
    }
    if has_vanished {
        come_back(&holder);
    }
    assert!(!has_waiter || !waiter.is_finished(), "{what}");
    holder.send(&query("COMMIT; SELECT pg_advisory_unlock_all()")).await;
    for _ in 0..=usize::from(request.is_some()) {
        let replies = holder.replies().await;
        assert!(!replies.contains("FATAL") && !replies.ends_with("closed"), "{what}");
    }
    waiter.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_is_ended_only_if_it_has_vanished_and_another_waits_for_it() {
    use Conduct::*;
    let (node, mut cases) = (Node::writer(), Vec::new());
    for lock in LOCKS.into_iter().chain(SESSION_LOCKS) {
        for conduct in
            [Idle, NotReading, BriefOutages, VanishesIdle, VanishesBeforeReply, VanishesInStatement]
        {
            for has_waiter in [false, true] {
                cases.push(check(&node, cases.len(), lock, conduct, has_waiter));
            }
        }
    }
    join_all(cases).await;
}

#[tokio::test]
async fn a_leader_and_its_candidates_keep_their_places_through_an_outage() {
    let node = Node::writer();
    let live = node.client().await;
    let mut candidates = Vec::new();
    for count in 1..=3 {
        let mut candidate = node.raw().await;
        candidate.send(&query("SELECT pg_advisory_lock(1)")).await;
        let asked = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'";
        until_answer(&live, asked, &count.to_string()).await;
        candidates.push(candidate);
    }
    sleep(Duration::from_millis(300)).await;
    candidates.iter().for_each(vanish);
    sleep(LONG).await;
    candidates.iter().for_each(come_back);
    for candidate in &mut candidates {
        candidate.send(&query("SELECT pg_advisory_unlock(1)")).await;
        for _ in 0..2 {
            let replies = candidate.replies().await;
            assert!(!replies.contains("FATAL") && !replies.ends_with("closed"), "{replies}");
        }
    }
}

#[tokio::test]
async fn a_dead_machines_connections_in_one_queue_are_found_together_and_rolled_back() {
    const CONNECTIONS: usize = 30;
    let node = Node::writer();
    let live = node.client().await;
    ask(&live, "CREATE TABLE t AS SELECT 0 AS n").await;
    let mut dead = join_all((0..CONNECTIONS).map(|_| node.raw())).await;
    for client in &mut dead {
        client.send(&query("BEGIN; SELECT FROM t FOR UPDATE; UPDATE t SET n = n + 100")).await;
    }
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    until_answer(&live, waiting, &(CONNECTIONS - 1).to_string()).await;
    sleep(Duration::from_millis(300)).await;
    dead.iter().for_each(vanish);
    let paid = timeout(SOON, ask(&live, "UPDATE t SET n = n + 1 RETURNING n")).await;
    assert_eq!(paid.unwrap(), "1");
}
