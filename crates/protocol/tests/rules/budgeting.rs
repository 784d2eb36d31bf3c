//! The speed of copying that no commit waits for.

use std::time::Duration;

use ledgerline_protocol::fleet::catch_up::Budget;

/// The megabytes a second after many periods, in which commits wait as `millis` says for that speed.
fn settle(budget: &mut Budget, copying: bool, millis: impl Fn(u64) -> u64) -> u64 {
    (0..500).fold(0, |speed, _| budget.adjust(Duration::from_millis(millis(speed)), copying) >> 20)
}

#[test]
fn copying_stays_near_the_speed_at_which_commits_begin_to_suffer() {
    let mut budget = Budget::default();
    settle(&mut budget, false, |_| 10);
    let speed = settle(&mut budget, true, |speed| if speed > 100 { 30 } else { 10 });
    assert!((70..=102).contains(&speed), "{speed}");
}

#[test]
fn a_leader_that_never_saw_a_quiet_period_still_finds_that_speed() {
    let speed = settle(&mut Budget::default(), true, |speed| if speed > 100 { 30 } else { 10 });
    assert!((70..=102).contains(&speed), "{speed}");
}

#[test]
fn a_stall_is_not_taken_for_the_usual_wait() {
    let mut budget = Budget::default();
    settle(&mut budget, false, |_| 5000);
    assert!(settle(&mut budget, true, |speed| if speed > 100 { 500 } else { 10 }) <= 102);
}

#[test]
fn a_bad_moment_before_copying_does_not_excuse_bad_waits_all_through_it() {
    let mut budget = Budget::default();
    settle(&mut budget, false, |_| 40);
    let speed = settle(&mut budget, true, |speed| if speed > 100 { 30 } else { 10 });
    assert!((70..=102).contains(&speed), "{speed}");
}
