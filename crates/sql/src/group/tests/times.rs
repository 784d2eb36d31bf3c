//! The times that grouped calls are given.

use super::*;
use crate::group::clock::Clock;

const HOLDS: &str =
    "CREATE TABLE holds (id int PRIMARY KEY, since timestamptz DEFAULT clock_timestamp())";

#[test]
fn times_rise_and_are_never_ahead_of_the_clock() {
    let (mut clock, mut last) = (Clock::new(), i64::MIN);
    for _ in 0..20_000 {
        let time = clock.next();
        assert!(last < time && time <= value::datetime::now());
        last = time;
    }
}

#[tokio::test]
async fn a_call_begins_after_any_time_that_its_connection_has_seen() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let (mut placer, mut taker) =
        (Client::log_in(&node, "admin").await, Client::log_in(&node, "admin").await);
    placer.query(HOLDS).await;
    let place = placer.prepare_call("INSERT INTO holds (id) VALUES ($1)").await;
    let find = taker.prepare_call("SELECT id FROM holds WHERE id = $1").await;
    let take = taker.prepare_call("DELETE FROM holds WHERE id = $1 AND since < now()").await;
    // One hold is placed in the group, and the other after the group's calls have arrived.
    let mut runner = GroupRunner::new(&node);
    placer.add(&mut runner, &place, &params(&[&1]));
    let takes = [1, 2].map(|id| {
        taker.add(&mut runner, &find, &params(&[&id]));
        taker.add(&mut runner, &take, &params(&[&id]))
    });
    placer.query("INSERT INTO holds VALUES (2, now())").await;
    run_to_end(&mut runner).await;
    for number in takes {
        assert_eq!(taker.take(&runner, &take, number).unwrap(), ["DELETE 1"]);
    }
}

#[tokio::test]
async fn a_call_begins_after_any_time_in_a_row_that_the_last_has_updated() {
    for ty in ["timestamptz", "timestamp"] {
        for first in ["mark = 1", "mark = mark + 1"] {
            let node = start(ledgerline_engine::testing::writer()).await;
            let (mut driver, mut dispatcher) =
                (Client::log_in(&node, "admin").await, Client::log_in(&node, "admin").await);
            let table = format!(
                "CREATE TABLE rides (id int PRIMARY KEY, mark int, beat {ty}, closed {ty});
                INSERT INTO rides VALUES (1, 0)"
            );
            driver.query(&table).await;
            let mut runner = GroupRunner::new(&node);
            for set in [first, "closed = now()"] {
                let sql = format!("UPDATE rides SET {set} WHERE id = 1");
                let call = dispatcher.prepare_call(&sql).await;
                dispatcher.add(&mut runner, &call, &Vec::new());
            }
            let beat = driver.query("UPDATE rides SET mark = 0, beat = clock_timestamp()");
            overtake(&node, &mut runner, beat).await;
            let found = driver.query("SELECT mark, beat < closed FROM rides").await;
            assert_eq!(found[0], "1|t", "{ty}, {first}");
        }
    }
}

#[tokio::test]
async fn a_call_whose_parameter_names_the_present_leaves() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut client = Client::log_in(&node, "admin").await;
    let call = client.prepare_call("SELECT now() = ANY ($1)").await;
    for (times, is_grouped) in [("{2024-01-01}", true), ("{NOW}", false), (r"{no\w}", false)] {
        assert_eq!(client.call_in_group(&call, &params(&[&times])).await.is_some(), is_grouped);
    }
}

#[tokio::test]
async fn a_call_begins_after_a_time_that_the_last_has_copied_from_a_busy_row() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let (mut driver, mut dispatcher) =
        (Client::log_in(&node, "admin").await, Client::log_in(&node, "admin").await);
    driver
        .query(
            "CREATE TABLE rides (id int PRIMARY KEY, beat timestamptz, seen timestamptz, closed timestamptz);
            INSERT INTO rides VALUES (1, now())",
        )
        .await;
    let mut runner = GroupRunner::new(&node);
    for set in ["seen = beat", "closed = now()"] {
        let call = dispatcher.prepare_call(&format!("UPDATE rides SET {set} WHERE id = 1")).await;
        dispatcher.add(&mut runner, &call, &Vec::new());
    }
    overtake(&node, &mut runner, driver.query("UPDATE rides SET beat = clock_timestamp()")).await;
    assert_eq!(driver.query("SELECT seen = beat, seen < closed FROM rides").await[0], "t|t");
}
