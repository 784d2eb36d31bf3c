//! A statement that groups serve badly is not grouped for a while.

use std::cell::Cell;
use std::time::Duration;

use ledgerline_value::datetime;

use super::*;
use crate::group::turns::TurnHistory;

const SECOND: i64 = 1_000_000;
/// So many more bad groups than good ones are borne.
const BORNE: usize = 32;
/// How long a group of ten calls waited for its turn, and then held it.
type Turn = [Duration; 2];
const CROWDED: Turn = [Duration::from_millis(5), Duration::from_millis(1)];

thread_local!(static NOW: Cell<i64> = const { Cell::new(0) });

fn rests_at(call: &GroupCall, time: i64) -> bool {
    NOW.set(time);
    call.compiled.rests.is_resting(|| NOW.get())
}

async fn bumper() -> (Client, GroupCall) {
    let node = start(ledgerline_engine::testing::writer()).await;
    let mut client = Client::log_in(&node, "admin").await;
    client.query(COUNTER).await;
    client.prepare(BUMP).await;
    let call = client.group_call(BUMP).unwrap();
    (client, call)
}

/// Runs a group of one call, and says whether the statement then rests.
async fn run(client: &mut Client, call: &GroupCall, key: &str, turn: Option<Turn>) -> bool {
    let (mut runner, before) = (GroupRunner::new(&client.0.cx.session.node), datetime::now());
    if let Some([waited, held]) = turn {
        runner.turns.note_run_in_turn(waited, held, 10);
    }
    client.add(&mut runner, call, &params(&[&key]));
    runner.run().await;
    while runner.has_parked() {
        runner.resume().await;
    }
    rests_at(call, before)
}

#[test]
fn only_long_calls_that_queue_for_the_turn_are_congested() {
    let is_congested = |[waited, held]: Turn, calls| {
        let mut turns = TurnHistory::default();
        turns.note_run_in_turn(waited, held, calls);
        (turns.take_congestion(), turns.take_congestion())
    };
    assert_eq!(is_congested(CROWDED, 10), (true, false));
    assert_eq!(is_congested(CROWDED, 100), (false, false));
    assert_eq!(is_congested([CROWDED[1]; 2], 10), (true, false));
    assert_eq!(is_congested([CROWDED[1] / 4, CROWDED[1]], 10), (false, false));
}

#[tokio::test]
async fn a_statement_rests_once_its_bad_groups_outnumber_the_good() {
    for (key, turn) in [("1", Some(CROWDED)), ("no number", None)] {
        let (mut client, call) = bumper().await;
        // A good group makes up for only one bad one.
        for _ in 0..BORNE {
            assert!(!run(&mut client, &call, key, turn).await);
        }
        for _ in 0..BORNE {
            assert!(!run(&mut client, &call, "1", None).await);
            assert!(!run(&mut client, &call, key, turn).await);
        }
        assert!(run(&mut client, &call, key, turn).await);
        assert!(!rests_at(&call, datetime::now() + SECOND));
    }
}

#[tokio::test]
async fn a_rest_that_does_not_help_is_followed_by_a_longer_one() {
    let (mut client, call) = bumper().await;
    let spoil = |now| (0..=BORNE).for_each(|_| call.compiled.rests.note_group(true, now));
    let mut now = datetime::now() - 63 * SECOND;
    for seconds in [1, 2, 4, 8, 16, 32, 32] {
        spoil(now);
        now += seconds * SECOND;
        assert!(rests_at(&call, now - 1) && !rests_at(&call, now), "{seconds}");
    }
    // The last rest began about now.
    assert!(client.group_call(BUMP).is_some());
    client.query("SET ledgerline.group_calls = under_load").await;
    assert!(client.group_call(BUMP).is_none());

    spoil(now + SECOND);
    assert!(rests_at(&call, now + SECOND) && !rests_at(&call, now + 2 * SECOND));
}
