//! Writers and replicas, as clients tell them apart, also when they change places.

use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Compute;
use tokio::time::sleep;

use crate::node::{Node, PASSWORD, USER, code, connect, psql, until};
use crate::raw::query;

async fn writer_and_replica() -> (Node, Node) {
    let writer = Node::writer();
    writer.raw().await.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let replica = writer.replica();
    (writer, replica)
}

#[tokio::test]
async fn a_replica_reads_and_refuses_every_write() {
    let (_writer, replica) = writer_and_replica().await;
    let mut raw = replica.raw().await;
    assert_eq!(raw.query("SELECT id FROM t").await, "T, (1), SELECT 1, ready I");
    assert_eq!(raw.query("SHOW transaction_read_only").await, "T, (on), SHOW, ready I");
    for write in [
        "INSERT INTO t VALUES (2)",
        "DELETE FROM t WHERE false",
        "SELECT * FROM t FOR UPDATE",
        "DROP TABLE t",
        "COPY t FROM STDIN",
    ] {
        assert_eq!(raw.query(write).await, "ERROR 25006, ready I", "{write}");
    }
}

#[tokio::test]
async fn libpq_finds_the_writer_before_and_after_a_failover() {
    let (first, second) = writer_and_replica().await;
    let hosts = format!("host=127.0.0.1,127.0.0.1 port={},{}", first.port(), second.port());
    let port_of = async |wanted: &str| {
        let dsn = format!(
            "{hosts} user={USER} password='{PASSWORD}' dbname=ledgerline target_session_attrs={wanted}"
        );
        let output = psql(&dsn).args(["-c", "\\echo :PORT"]).output().await.unwrap();
        String::from_utf8(output.stdout).unwrap().trim().parse::<u16>().unwrap()
    };
    for (writer, replica) in [(&first, &second), (&second, &first)] {
        if writer.port() == second.port() {
            first.volume.promote(&second.engine);
        }
        assert_eq!([port_of("read-write").await, port_of("primary").await], [writer.port(); 2]);
        assert_eq!([port_of("read-only").await, port_of("standby").await], [replica.port(); 2]);
    }
}

#[tokio::test]
async fn open_connections_learn_that_the_roles_have_changed() {
    let (first, second) = writer_and_replica().await;
    let (mut demoted, mut promoted) = (first.raw().await, second.raw().await);
    first.volume.promote(&second.engine);
    assert_eq!(
        promoted.query("INSERT INTO t VALUES (2)").await,
        "INSERT 0 1, in_hot_standby=off, ready I"
    );
    assert_eq!(
        demoted.query("SELECT pg_is_in_recovery()").await,
        "T, (t), SELECT 1, in_hot_standby=on, ready I"
    );
    assert_eq!(demoted.query("SELECT max(id) FROM t").await, "T, (2), SELECT 1, ready I");
    assert_eq!(demoted.query("INSERT INTO t VALUES (3)").await, "FATAL 25006, closed");
}

#[tokio::test]
async fn a_connection_that_began_on_a_replica_and_found_it_the_writer_is_closed_too() {
    let (first, second) = writer_and_replica().await;
    let (mut pooled, mut reader) = (second.raw().await, second.raw().await);
    first.volume.promote(&second.engine);
    assert_eq!(
        pooled.query("SHOW transaction_read_only").await,
        "T, (off), SHOW, in_hot_standby=off, ready I"
    );
    first.volume.promote(&first.engine);
    assert_eq!(pooled.query("INSERT INTO t VALUES (2)").await, "FATAL 25006, closed");
    assert_eq!(reader.query("INSERT INTO t VALUES (2)").await, "ERROR 25006, ready I");
}

#[tokio::test]
async fn a_position_can_be_carried_to_a_replica() {
    let (writer, replica) = writer_and_replica().await;
    let (client, reader) = (writer.client().await, replica.client().await);
    let lsn: String = client.query_one("SHOW ledgerline.lsn", &[]).await.unwrap().get(0);
    reader.batch_execute(&format!("SET ledgerline.min_lsn = '{lsn}'")).await.unwrap();
    assert_eq!(code(reader.batch_execute("SET ledgerline.min_lsn = '99/1'").await), "57P03");
    assert_eq!(code(reader.batch_execute("SET ledgerline.min_lsn = 'soon'").await), "22023");
}

#[tokio::test]
async fn a_node_that_is_not_fresh_refuses_statements_and_logins_with_a_retryable_error() {
    let (writer, _replica) = writer_and_replica().await;
    let client = writer.client().await;
    writer.engine.depose();
    assert_eq!(code(client.batch_execute("SELECT * FROM t").await), "57P03");
    assert_eq!(code(connect(&writer.dsn()).await), "57P03");
}

#[tokio::test]
async fn a_replica_takes_no_password_that_the_writer_may_have_changed() {
    let (writer, replica) = writer_and_replica().await;
    replica.client().await;
    writer.volume.leave_unanswered(&replica.engine);
    assert_eq!(code(connect(&replica.dsn()).await), "57P03");
}

#[tokio::test]
async fn a_login_waits_for_a_lease_that_has_only_just_run_out() {
    const LEASE_WAIT: Duration = Duration::from_secs(2);
    let writer = Node::writer();
    writer.client().await;
    let (host, dsn) = (writer.engine.host(), writer.dsn());
    let lapsed = host.now();
    writer.engine.leased(lapsed);
    assert_eq!(code(connect(&dsn).await), "57P03");
    assert!(host.now().since(lapsed) >= LEASE_WAIT, "it did not wait");

    let lapsed = host.now();
    writer.engine.leased(lapsed);
    let renew = async {
        sleep(Duration::from_millis(200)).await;
        writer.engine.leased(Instant::from_nanos(u64::MAX));
        host.now().since(lapsed)
    };
    let (login, renewed_after) = tokio::join!(connect(&dsn), renew);
    // On a starved machine the renewal itself can come too late, and a refusal is then right.
    if renewed_after < LEASE_WAIT {
        login.unwrap();
    }
}

#[tokio::test]
async fn a_session_that_loses_an_advisory_lock_in_a_failover_is_ended() {
    let (first, second) = writer_and_replica().await;
    let (mut leader, mut bystander) = (first.raw().await, first.raw().await);
    let (lock, granted) = ("SELECT pg_try_advisory_lock(1)", "T, (t), SELECT 1, ready I");
    assert_eq!(bystander.query(lock).await, granted);
    assert_eq!(bystander.query("SELECT pg_advisory_unlock(1)").await, granted);
    assert_eq!(leader.query(lock).await, granted);

    first.volume.promote(&second.engine);
    assert_eq!(second.raw().await.query(lock).await, granted);
    assert_eq!(leader.query("SELECT 1").await, "FATAL 57P01, closed");
    assert_eq!(bystander.query("SELECT 1").await, "T, (1), SELECT 1, in_hot_standby=on, ready I");
}

#[tokio::test]
async fn a_session_that_has_seen_the_writer_gets_no_advisory_lock_from_a_replica() {
    for lock in [
        "SELECT pg_try_advisory_lock(1)",
        "SELECT pg_advisory_lock(1)",
        "SELECT pg_try_advisory_xact_lock(1)",
        "SELECT pg_advisory_xact_lock_shared(1, 1)",
    ] {
        let (first, second) = writer_and_replica().await;
        let mut earlier = first.raw().await;
        first.volume.promote(&second.engine);
        assert!(second.raw().await.query(lock).await.ends_with("SELECT 1, ready I"));
        assert_eq!(earlier.query(lock).await, "FATAL 57P01, closed", "{lock}");
        // A client that has only ever met a replica here knows whose locks it takes.
        assert!(first.raw().await.query(lock).await.ends_with("SELECT 1, ready I"));
    }
}

#[tokio::test]
async fn a_session_with_temporary_tables_is_ended_whatever_it_sends_after_a_failover() {
    for opener in ["LOCK TABLE t", "SET LOCAL ROLE admin", "SET CONSTRAINTS ALL DEFERRED"] {
        let first = Node::writer();
        let mut idle = first.raw().await;
        idle.query("CREATE TABLE t AS SELECT 1 AS id").await;
        idle.query("CREATE TEMP TABLE t (id int)").await;
        let second = first.replica();
        first.volume.promote(&second.engine);
        let other = second.client().await;
        other.batch_execute("CREATE TEMP TABLE anybodys (id int)").await.unwrap();
        let schemas = "SELECT FROM pg_class WHERE relname = 't'";
        until(async || other.query(schemas, &[]).await.unwrap().len() == 1).await;
        first.volume.promote(&first.engine);

        let sql = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {opener}; DELETE FROM t; COMMIT");
        let replies = idle.query(&sql).await;
        assert!(replies.ends_with("FATAL 57P01, closed"), "{opener}: {replies}");
        assert_eq!(first.raw().await.query("TABLE t").await, "T, (1), SELECT 1, ready I");
    }
}

#[tokio::test]
async fn a_procedure_does_not_go_on_after_its_commit_was_lost() {
    let first = Node::writer();
    let (mut caller, second) = (first.raw().await, first.replica());
    caller.query("CREATE TABLE entry (amount int PRIMARY KEY); CREATE TABLE signal ()").await;
    first.volume.set_stalled(true);
    let transfer = "DO $$ BEGIN
        INSERT INTO entry VALUES (-100);
        LOOP
            COMMIT;
            BEGIN
                PERFORM pg_sleep(0.001);
                EXIT WHEN EXISTS (TABLE signal);
            EXCEPTION WHEN OTHERS THEN
            END;
        END LOOP;
        INSERT INTO entry VALUES (100);
    END $$";
    caller.send(&query(transfer)).await;
    until(async || first.engine.stats().commits_in_flight == 1).await;
    first.volume.promote(&second.engine);
    first.volume.set_stalled(false);
    first.volume.promote(&first.engine);

    let mut other = first.raw().await;
    assert_eq!(other.query("INSERT INTO signal DEFAULT VALUES").await, "INSERT 0 1, ready I");
    assert_eq!(caller.replies().await, "FATAL 08007, closed");
    assert_eq!(other.query("TABLE entry").await, "T, SELECT 0, ready I");
}

#[tokio::test]
async fn a_former_writer_that_stays_unable_to_serve_sends_its_clients_to_connect_again() {
    let (writer, replica) = writer_and_replica().await;
    let (mut payer, mut reader) = (writer.raw().await, replica.raw().await);
    writer.engine.depose();
    writer.volume.leave_unanswered(&replica.engine);
    for node in [&writer, &replica] {
        node.server.set_stranded(true);
    }
    assert_eq!(payer.query("INSERT INTO t VALUES (2)").await, "FATAL 57P01, closed");
    assert_eq!(reader.query("TABLE t").await, "ERROR 57P03, ready I");
}

#[tokio::test]
async fn a_snapshot_on_a_late_replica_waits_for_the_writer_and_reads_nothing_meanwhile() {
    let (writer, replica) = writer_and_replica().await;
    let (mut report, mut hasty) = (replica.raw().await, replica.raw().await);
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t";
    report.query(begin).await;
    hasty.query(begin).await;
    hasty.query("SET LOCAL statement_timeout = 1500").await;
    writer.raw().await.query("INSERT INTO t VALUES (2)").await;
    writer.volume.leave_unanswered(&replica.engine);
    let fail_over = async {
        assert_eq!(hasty.query("TABLE t").await, "ERROR 57014, ready E");
        writer.volume.promote(&replica.engine);
    };
    let (answer, ()) = tokio::join!(report.query("TABLE t"), fail_over);
    assert!(answer.starts_with("T, (1), SELECT 1"), "{answer}");
}

#[tokio::test]
async fn a_routine_that_keeps_a_snapshot_on_a_late_replica_waits_for_the_writer_between_its_queries()
 {
    let (writer, replica) = writer_and_replica().await;
    let stable = "CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql
                  AS 'BEGIN RETURN (SELECT count(*) FROM t); END'";
    writer.raw().await.query(stable).await;
    let (mut holder, watcher) = (replica.raw().await, replica.client().await);
    holder.query("SELECT pg_advisory_lock(1)").await;
    let mut reports = Vec::new();
    for step in ["PERFORM count(*) FROM t", "n := total()", "EXECUTE 'TABLE t'"] {
        let mut report = replica.raw().await;
        report.query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; TABLE t").await;
        let body = format!("DECLARE n int; BEGIN PERFORM pg_advisory_lock_shared(1); {step}; END");
        report.send(&crate::raw::query(&format!("DO $${body}$$"))).await;
        reports.push(report);
    }
    let waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    crate::node::until_answer(&watcher, waiting, "3").await;
    writer.volume.leave_unanswered(&replica.engine);
    until(async || replica.engine.lag().is_some_and(|lag| lag.as_millis() > 1000)).await;
    drop(holder);
    until(async || replica.engine.lock_waits().is_empty()).await;
    writer.volume.promote(&replica.engine);
    for mut report in reports {
        let answer = report.replies().await;
        assert!(answer.starts_with("DO, ") && answer.ends_with("ready T"), "{answer}");
    }
}

#[tokio::test]
async fn a_writer_in_doubt_ends_only_the_sessions_that_rely_on_it_while_idle() {
    let writer = Node::writer();
    let mut bystander = writer.raw().await;
    bystander.query("CREATE TABLE t (id int); BEGIN; LOCK t").await;
    for sql in
        ["SELECT pg_advisory_lock(1)", "BEGIN; SELECT pg_advisory_xact_lock(2)", "LISTEN news"]
    {
        let client = writer.client().await;
        client.batch_execute(sql).await.unwrap();
        writer.server.send_dependants_away();
        until(async || client.is_closed()).await;
    }
    assert_eq!(bystander.query("COMMIT").await, "COMMIT, ready I");
}

#[tokio::test]
async fn a_replicas_snapshot_outlives_its_term_as_the_writer() {
    let (first, second) = writer_and_replica().await;
    let mut report = second.engine.connect(0).begin(ledgerline_engine::Isolation::RepeatableRead);
    report.statement().unwrap();
    first.volume.promote(&second.engine);
    report.release_old_view();
    first.volume.promote(&first.engine);
    report.statement().unwrap();
}
