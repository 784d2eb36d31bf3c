//! The bounds on time and memory that a call meets in a group, as it would by itself.

use std::time::{Duration, Instant};

use super::*;

async fn reason(client: &mut Client) -> String {
    let sql = "SELECT max(last_left_because) FROM ledgerline_grouped_statements";
    client.query(sql).await.remove(0)
}

#[tokio::test]
async fn a_parameter_that_is_slow_to_read_or_grows_large_makes_its_call_leave() {
    let node = start(ledgerline_engine::testing::writer()).await;
    start_watchdog(&node);
    let mut client = Client::log_in(&node, "admin").await;
    let call = client.prepare_call("SELECT cardinality($1::numeric[])").await;
    let mut runner = GroupRunner::new(&node);
    // Reading either of the first two in full would take minutes.
    let slow = params(&[&format!("{{{}1}}", "1e131071,".repeat(3000))]);
    let began = Instant::now();
    for params in [&slow, &slow, &params(&[&"{1e131071}"])] {
        client.add(&mut runner, &call, params);
    }
    assert!(began.elapsed() < Duration::from_secs(20));
    run_to_end(&mut runner).await;
    assert!((0..3).all(|number| matches!(runner.fate(number), Fate::Left(_))));
    assert_eq!(client.call_in_group(&call, &params(&[&"{1e131071}"])).await, None);
    assert_eq!(reason(&mut client).await, "a parameter was bad or long");
}

#[tokio::test]
async fn a_connection_gets_no_more_replies_from_a_group_than_its_outbox_would_take() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let (mut greedy, mut modest) =
        (Client::log_in(&node, "admin").await, Client::log_in(&node, "admin").await);
    // Such a number takes a few bytes in memory, and 16 kB as text.
    let (text, wide) = ("SELECT $1::numeric", params(&[&"0e-16000"]));
    let (call, mut runner) = (greedy.prepare_call(text).await, GroupRunner::new(&node));
    (0..64).for_each(|_| _ = greedy.add(&mut runner, &call, &wide));
    let last = modest.add(&mut runner, &call, &wide);
    run_to_end(&mut runner).await;
    let answered = (0..64).filter(|&number| greedy.take(&runner, &call, number).is_some());
    assert_eq!(answered.count(), 8);
    assert!(modest.take(&runner, &call, last).is_some());
}

#[tokio::test]
async fn a_call_leaves_while_its_timeout_can_still_fire_in_time() {
    let node = start(ledgerline_engine::testing::writer()).await;
    let (mut hurried, mut patient) =
        (Client::log_in(&node, "admin").await, Client::log_in(&node, "admin").await);
    let (call, mut runner) = (hurried.prepare_call("SELECT 1").await, GroupRunner::new(&node));
    let text = Formats::default();
    runner.take_calls(|intake| {
        for (client, left) in [(&hurried, 100), (&patient, 3_600_000)] {
            let deadline = Instant::now() + Duration::from_millis(left);
            intake.begin_connection(client.0.backend(), &Ticket::default(), Some(deadline));
            intake.add(&call, &[], [&text, &text], false);
        }
    });
    run_to_end(&mut runner).await;
    assert!(hurried.take(&runner, &call, 0).is_none() && patient.take(&runner, &call, 1).is_some());
    assert_eq!(reason(&mut hurried).await, "its statement_timeout was about to run out");
}
