//! How fast a large commit logs its pages, in simulated time.

use std::time::Duration;

use ledgerline_simhost::Sim;
use rand::prelude::*;

use crate::*;

/// Storage takes this long over a batch that has a step, and a tick over any other.
const ROUND_TRIP: Duration = Duration::from_millis(2);
const TICK: Duration = Duration::from_micros(50);
const ROWS: u32 = 20_000;
/// A step has 24 pages, which random values keep from being compressed.
const STEP_BYTES: u64 = 24 * 7200;

/// One of storage's round trips.
#[derive(Debug)]
struct Trip {
    steps: u64,
    /// How long storage had had no step before it.
    rest: Duration,
}

/// Commits many rows while another client commits at this interval, if at all.
fn trips_of_large_commit(spill_bytes: usize, interval: Option<Duration>) -> Vec<Trip> {
    let sim = Sim::new(1);
    let host = sim.machine("writer").start().host();
    let volume = MemoryVolume::on(host.clone());
    sim.run(async {
        let writer = volume.writer();
        writer.set_spill_bytes(spill_bytes);
        let (tree, other_tree) = (tree_with(&writer, &[]).await, tree_with(&writer, &[]).await);
        let (mut large, mut value) = (begin(&writer), [0; 1000]);
        for number in 0..ROWS {
            StdRng::seed_from_u64(number.into()).fill_bytes(&mut value);
            large.insert(tree, &number.to_be_bytes(), &value).await.unwrap();
        }
        let small_commits = async {
            let Some(interval) = interval else { return std::future::pending().await };
            loop {
                let mut small = begin(&writer);
                small.put(other_tree, b"small", b"").await.unwrap();
                drop(small.commit().await.unwrap());
                host.sleep(interval).await;
            }
        };
        let mut trips = Vec::new();
        let storage = async {
            let mut idle_since = host.now();
            loop {
                let before = writer.stats().log_bytes;
                let steps = || (writer.stats().log_bytes - before + STEP_BYTES / 2) / STEP_BYTES;
                volume.set_stalled(true);
                host.sleep(TICK).await;
                if steps() > 0 {
                    let rest = host.now().since(idle_since);
                    host.sleep(ROUND_TRIP).await;
                    trips.push(Trip { steps: steps(), rest });
                    idle_since = host.now();
                }
                volume.set_stalled(false);
            }
        };
        tokio::select! {
            biased;
            () = storage => {}
            () = small_commits => {}
            () = commit(large) => {}
        }
        assert_eq!(all_rows(&mut begin(&writer), tree).await.unwrap().len(), ROWS as usize);
        trips
    })
}

#[test]
fn a_large_commit_gives_way_on_a_busy_writer_and_to_nobody_on_an_idle_one() {
    for spill_bytes in [1 << 20, 1 << 30] {
        let alone = trips_of_large_commit(spill_bytes, None);
        assert!(alone.iter().any(|trip| trip.steps > 8), "{alone:?}");
        assert!(alone[1..].iter().all(|trip| trip.rest < ROUND_TRIP), "{alone:?}");

        // The first steps go out before it can know that the writer is busy, and a spilled commit
        // makes its last ones while others wait for it.
        let busy = trips_of_large_commit(spill_bytes, Some(Duration::from_micros(100)));
        let paced = &busy[2..busy.len() - 2];
        assert!(paced.len() > 100, "{busy:?}");
        assert!(paced.iter().all(|trip| trip.steps == 1 && trip.rest >= ROUND_TRIP), "{busy:?}");
    }
}
