//! The random seeds that every build runs.

use ledgerline_sim::run_seed;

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
    for seed in lines.flat_map(str::split_whitespace) {
        println!("seed {seed}");
        run_seed(seed.parse().unwrap(), None);
    }
}
