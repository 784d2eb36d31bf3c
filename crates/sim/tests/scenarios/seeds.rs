//! The random seeds that every build runs.

use std::thread::Builder;

use ledgerline_sim::rebuilding::run_seed_and_rebuild;
use ledgerline_sim::run_seed;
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
    let lines = ONCE_FAILED.lines().filter(|line| !line.starts_with('#'));
    run_side_by_side(lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap()));
}

#[test]
fn the_first_two_hundred_seeds_pass() {
    run_side_by_side(0..200);
}

/// `REBUILD_SEEDS` asks for more.
#[test]
fn the_metadata_is_rebuilt_at_the_end_of_a_seed_from_any_disks_that_are_promised_to_suffice() {
    let count = std::env::var("REBUILD_SEEDS").map_or(20, |count| count.parse().unwrap());
    run_each(0..count, |seed| run_seed_and_rebuild(seed, None));
}

fn run_side_by_side(seeds: impl Iterator<Item = u64> + Send) {
    run_each(seeds, |seed| _ = run_seed(seed, None));
}

/// A seed that fails is named by its thread.
fn run_each(seeds: impl Iterator<Item = u64> + Send, story: fn(u64)) {
    let seeds = Mutex::new(seeds);
    let run = |seed| Builder::new().name(format!("seed {seed}")).spawn(move || story(seed));
    let work = || {
        while let Some(seed) = { seeds.lock().next() } {
            assert!(run(seed).unwrap().join().is_ok(), "seed {seed} failed");
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| _ = scope.spawn(work)));
}
