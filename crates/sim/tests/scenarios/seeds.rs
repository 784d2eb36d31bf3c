//! The random seeds that every build runs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::Builder;

use ledgerline_sim::plan::{
    CHANGE_LOG_SEEDS, COLUMN_SEEDS, EDITION, FIRST_ARCHIVE_SEED, GROUP_SEEDS, Plan, STAND_IN_SEEDS,
};
use ledgerline_sim::rebuilding::run_and_rebuild;
use ledgerline_sim::{run_plan, run_seed};
use parking_lot::Mutex;

const THREADS: usize = 4;

/// Every seed that has ever failed; see `journal/bugs-found.md`.
const ONCE_FAILED: &str = include_str!("../../seeds-that-failed.txt");

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        // On another thread, so that no thread-local state or address can be the same by luck.
        let elsewhere = std::thread::spawn(move || run_seed(seed, None));
        assert_eq!(run_seed(seed, None), elsewhere.join().unwrap(), "seed {seed}");
    }
    assert_ne!(run_seed(0, None).fingerprint, run_seed(1, None).fingerprint);
}

#[test]
fn every_seed_that_once_failed_passes() {
    let (mut edition, mut plans) = (EDITION, Vec::new());
    for line in ONCE_FAILED.lines().filter(|line| !line.starts_with('#')) {
        match line.strip_prefix("edition ") {
            Some(number) => edition = number.parse().unwrap(),
            None => {
                plans.extend(line.split_whitespace().map(|it| plan(it.parse().unwrap(), edition)))
            }
        }
    }
    run_side_by_side(plans.into_iter());
}

#[test]
fn the_first_two_hundred_seeds_pass() {
    run_side_by_side((0..200).map(Plan::draw));
}

#[test]
fn the_first_forty_seeds_with_an_archive_pass() {
    run_side_by_side((FIRST_ARCHIVE_SEED..FIRST_ARCHIVE_SEED + 40).map(Plan::draw));
}

#[test]
fn no_message_is_sent_before_every_node_reads_it() {
    let seeds = (0..8).chain(FIRST_ARCHIVE_SEED..FIRST_ARCHIVE_SEED + 8);
    run_side_by_side(seeds.map(|seed| Plan { is_mixed: true, ..Plan::draw(seed) }));
}

#[test]
fn the_first_thirty_seeds_with_a_change_log_pass() {
    run_side_by_side(CHANGE_LOG_SEEDS.take(30).map(Plan::draw));
}

#[test]
fn the_first_twenty_seeds_with_columns_pass() {
    run_side_by_side(COLUMN_SEEDS.take(20).map(Plan::draw));
}

#[test]
fn the_first_thirty_seeds_with_groups_pass() {
    run_side_by_side(GROUP_SEEDS.take(30).map(Plan::draw));
}

#[test]
fn the_first_twenty_seeds_with_stand_ins_pass() {
    run_side_by_side(STAND_IN_SEEDS.take(20).map(Plan::draw));
}

/// `REBUILD_SEEDS` asks for more.
#[test]
fn the_metadata_is_rebuilt_at_the_end_of_a_seed_from_any_disks_that_are_promised_to_suffice() {
    let count = std::env::var("REBUILD_SEEDS").map_or(20, |count| count.parse().unwrap());
    run_each((0..count).map(Plan::draw), |plan| run_and_rebuild(plan, None));
}

/// These seeds found V7, which is open. Any change of timing may lead them past it, so the test that
/// must show it is in the protocol's `rules/rebuilding.rs`. Nothing else may go wrong in them.
#[test]
fn the_seeds_that_found_a_needless_refusal_to_rebuild_fail_in_no_other_way() {
    for seed in [8_900_158, 8_900_927, 8_901_160] {
        allow_only("no rebuild without", plan(seed, 1), |plan| run_and_rebuild(plan, None));
    }
}

fn allow_only(failure: &str, plan: Plan, story: fn(Plan)) {
    let seed = plan.seed;
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| story(plan))) {
        let is_known = panic.downcast_ref::<String>().is_some_and(|it| it.contains(failure));
        assert!(is_known, "seed {seed} failed");
    }
}

fn plan(seed: u64, edition: u32) -> Plan {
    Plan::draw_in(edition, seed)
}

fn run_side_by_side(plans: impl Iterator<Item = Plan> + Send) {
    run_each(plans, |plan| _ = run_plan(plan, None));
}

/// A seed that fails is named by its thread.
fn run_each(plans: impl Iterator<Item = Plan> + Send, story: fn(Plan)) {
    let plans = Mutex::new(plans);
    let work = || {
        while let Some(plan) = { plans.lock().next() } {
            let name = format!("seed {} of edition {}", plan.seed, plan.edition);
            let run = Builder::new().name(name.clone()).spawn(move || story(plan));
            assert!(run.unwrap().join().is_ok(), "{name} failed");
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| _ = scope.spawn(work)));
}
