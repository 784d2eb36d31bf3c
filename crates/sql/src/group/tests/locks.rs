//! What other transactions can see of a group's locks.

use super::*;

const SCHEMA: &str = "
    CREATE TABLE fees (id int PRIMARY KEY, cents int); INSERT INTO fees VALUES (1, 0), (2, 0);
    CREATE TABLE refunds (id int PRIMARY KEY);
    CREATE FUNCTION pay(amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        IF amount < 0 THEN INSERT INTO refunds VALUES (amount); RETURN; END IF;
        UPDATE fees SET cents = cents + amount WHERE id = 1;
    END $$";

async fn clients() -> (Arc<SharedState>, [Client; 3]) {
    let node = start(ledgerline_engine::testing::writer()).await;
    let log_in = async || Client::log_in(&node, "admin").await;
    let mut clients = [log_in().await, log_in().await, log_in().await];
    clients[0].query(SCHEMA).await;
    (node, clients)
}

#[tokio::test]
async fn a_table_is_locked_only_while_a_call_that_has_come_to_it_is_open() {
    let (node, [mut holder, mut payer, mut migration]) = clients().await;
    let call = payer.prepare_call("SELECT pay($1)").await;
    // The refund commits, and the two payments are parked until the fee account is free.
    holder.query("BEGIN; UPDATE fees SET cents = 1 WHERE id = 1").await;
    let mut runner = GroupRunner::new(&node);
    let numbers = [-1, 5, 5].map(|amount| payer.add(&mut runner, &call, &params(&[&amount])));
    runner.run().await;
    assert!(runner.has_parked() && payer.take(&runner, &call, numbers[0]).is_some());
    migration.query("BEGIN; LOCK refunds NOWAIT").await;
    holder.query("COMMIT").await;
    while runner.has_parked() {
        runner.resume().await;
    }
    assert!(payer.call_in_group(&call, &params(&[&5])).await.is_some());
    assert_eq!(payer.call_in_group(&call, &params(&[&-2])).await, None);
}

#[tokio::test]
async fn a_call_leaves_if_its_table_has_been_locked_since_the_groups_snapshot() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut holder = Client::log_in(&node, "admin").await;
    holder.query(SCHEMA).await;
    let oid = holder.query("SELECT 'fees'::regclass::oid").await[0].parse().unwrap();
    let (name, mode) =
        (ledgerline_engine::LockName::Object(oid), ledgerline_engine::LockMode::AccessShare);
    let mut reader = Client::log_in(&node, "admin").await;
    let (txn, mut group) = (&mut reader.0.cx.txn, ledgerline_engine::Group::default());
    holder.query("BEGIN; LOCK fees; UPDATE fees SET cents = 1").await;
    group.begin(txn, true).unwrap();
    assert!(!group.lock_table(txn, name, mode));
    holder.query("COMMIT").await;
    assert!(!group.lock_table(txn, name, mode));
    group.begin(txn, true).unwrap();
    assert!(group.lock_table(txn, name, mode));
}

#[tokio::test]
async fn a_call_that_must_not_wait_for_a_row_is_not_parked() {
    let (node, [mut holder, mut caller, _]) = clients().await;
    holder.query("BEGIN; UPDATE fees SET cents = 1 WHERE id = 1").await;
    for (clause, is_parked) in [("", true), ("NOWAIT", false), ("SKIP LOCKED", false)] {
        let text = format!("SELECT cents FROM fees WHERE id = 1 FOR UPDATE {clause}");
        let (call, mut runner) = (caller.prepare_call(&text).await, GroupRunner::new(&node));
        (0..2).for_each(|_| _ = caller.add(&mut runner, &call, &Vec::new()));
        runner.run().await;
        assert_eq!(runner.has_parked(), is_parked, "{clause}");
        runner.clear();
    }
}

#[tokio::test]
async fn a_call_leaves_rather_than_lock_rows_past_its_limit() {
    let (_node, [mut caller, ..]) = clients().await;
    let call =
        caller.prepare_call("SELECT id FROM fees WHERE id IN (1, $1) LIMIT $2 FOR UPDATE").await;
    for (other, limit, is_grouped) in [(2, 1, false), (2, 2, true), (3, 1, true)] {
        let answer = caller.call_in_group(&call, &params(&[&other, &limit])).await;
        assert_eq!(answer.is_some(), is_grouped);
    }
}

#[tokio::test]
async fn an_id_that_is_drawn_under_any_lock_follows_those_of_the_earlier_holders() {
    let exclusive = "SELECT FROM fees WHERE id = 1 FOR UPDATE";
    let passing = "INSERT INTO refunds VALUES (1); DELETE FROM refunds WHERE id = 1";
    let claim = "INSERT INTO refunds VALUES (2)";
    for (lock, rival) in [
        (exclusive, exclusive),
        ("SELECT FROM fees WHERE id = 1 FOR SHARE", exclusive),
        ("SELECT FROM fees WHERE id = 1 FOR KEY SHARE", exclusive),
        ("INSERT INTO children VALUES (1, 1)", exclusive),
        ("INSERT INTO refunds VALUES (1)", passing),
        (passing, passing),
        (claim, "DELETE FROM refunds WHERE id = 2; INSERT INTO refunds VALUES (2)"),
        (claim, "SELECT FROM refunds WHERE id = 2 FOR KEY SHARE"),
    ] {
        let (node, [mut holder, mut caller, _]) = clients().await;
        holder
            .query(&format!(
                "CREATE TABLE children (id int PRIMARY KEY, fee int REFERENCES fees); {claim};
                CREATE SEQUENCE ids; SELECT nextval('ids');
                CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$ {lock}; SELECT nextval('ids') $$"
            ))
            .await;
        let free = caller.prepare_call("DELETE FROM refunds WHERE id = 2").await;
        let (draw, mut runner) =
            (caller.prepare_call("SELECT draw()").await, GroupRunner::new(&node));
        let [_, number] = [&free, &draw].map(|call| caller.add(&mut runner, call, &Vec::new()));
        let rival = format!("{rival}; SELECT nextval('ids')");
        let replies = overtake(&node, &mut runner, holder.query(&rival)).await;
        let own = caller.take(&runner, &draw, number).unwrap();
        let [own, rivals] =
            [&own[0], &replies[replies.len() - 2]].map(|id| id.parse::<i64>().unwrap());
        assert!(own > rivals, "{lock} beside {rival}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_that_only_a_rehearsal_comes_to_is_never_locked() {
    let (node, [mut asker, mut caller, _]) = clients().await;
    // Most calls pass the test, so rehearsals guess that the one for the second row does too.
    asker
        .query(
            "CREATE FUNCTION stamp(k int) RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN
                IF EXISTS (SELECT FROM refunds WHERE id = k) THEN RETURN NULL; END IF;
                UPDATE fees SET cents = cents + 1 WHERE id = k;
                RETURN clock_timestamp();
            END $$; INSERT INTO refunds VALUES (2)",
        )
        .await;
    let groups = tokio::spawn(async move {
        let (call, mut runner) =
            (caller.prepare_call("SELECT stamp($1)").await, GroupRunner::new(&node));
        for _ in 0..200 {
            runner.clear();
            for key in [2, 1, 1, 1] {
                caller.add(&mut runner, &call, &params(&[&key]));
            }
            run_to_end(&mut runner).await;
            assert!(caller.take(&runner, &call, 3).is_some());
        }
    });
    while !groups.is_finished() {
        asker.query("SELECT FROM fees WHERE id = 2 FOR UPDATE NOWAIT").await;
    }
    groups.await.unwrap();
}
