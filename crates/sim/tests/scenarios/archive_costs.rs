//! What an archive asks of its store, which bills by the request.

use std::time::Duration;

use ledgerline_archive::Target;
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::plan::{ArchivePlan, Plan};
use ledgerline_simhost::BucketConditions;
use ledgerline_storage::Limits;

use crate::archive::archived;
use crate::stage::{SECOND, Stage, play_times};

const MINUTE: Duration = Duration::from_secs(60);
/// Each second's commit has so many groups, in turn. So every group has log for each of its merges.
const GROUPS_PER_COMMIT: u64 = 8;

fn fleet(nodes_in_a_zone: usize, groups: u32) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.nodes_by_zone, plan.groups) = ([nodes_in_a_zone; 3], groups);
        plan.archive = Some(ArchivePlan { is_full_size: true, ..ArchivePlan::LASTING });
        // Flushing and scrubbing thousands of tiny layers would take most of the test's time.
        plan.limits = Limits {
            journal_bytes: 32 << 20,
            flush_bytes: 16 << 20,
            flush_age: 60 * MINUTE,
            scrub_pause: 60 * MINUTE,
            ..plan.limits
        };
        plan.databases = 1;
    }
}

impl Stage {
    /// Returns the requests a second over `time`, with a commit in each second or with none.
    async fn request_rate(&self, time: Duration, is_busy: bool) -> f64 {
        let (before, groups) = (self.site().bucket.requests(), u64::from(self.plan.groups));
        for _ in 0..time.as_secs() {
            if is_busy {
                let first = self.sim.now().as_secs() * GROUPS_PER_COMMIT;
                self.append((first..first + GROUPS_PER_COMMIT).map(|page| page % groups));
            }
            self.wait(SECOND).await;
            let status = self.archive_status().unwrap();
            assert!(status.lag < 2 * SECOND && status.problem.is_none(), "{status:?}");
        }
        (self.site().bucket.requests() - before) as f64 / time.as_secs_f64()
    }

    /// Returns the rates under load and at rest.
    async fn request_rates(&self) -> (f64, f64) {
        self.request_rate(MINUTE, true).await;
        let busy = self.request_rate(8 * MINUTE, true).await;
        // The last parts are merged, and what they replace is collected.
        self.request_rate(8 * MINUTE, false).await;
        // Collection comes in bursts about five minutes apart, so the mean must span several.
        let idle = self.request_rate(32 * MINUTE, false).await;
        println!("{busy:.1} requests a second, and {idle:.2} when idle");
        (busy, idle)
    }
}

#[test]
fn nine_nodes_with_400_groups_make_under_30_requests_a_second_and_under_one_when_idle() {
    /// The run ends before any eight runs are merged. That reads and deletes each, every sixteen minutes.
    const MERGES_OF_RUNS: f64 = 400.0 * (8.0 + 8.0 + 1.0) / 960.0;
    play_times(1, fleet(3, 400), async |stage| {
        let (busy, idle) = stage.request_rates().await;
        assert!(busy + MERGES_OF_RUNS < 30.0 && idle < 1.0);
    });
}

#[test]
fn thirty_nodes_keep_to_the_same_rates() {
    play_times(1, fleet(10, 40), async |stage| {
        let (busy, idle) = stage.request_rates().await;
        assert!(busy < 30.0 && idle < 1.0);
    });
}

/// The seed picks how long the store is silent, and whether the writer dies as it returns.
#[test]
fn a_pause_of_the_store_does_not_make_every_copy_repeat_the_merges() {
    play_times(6, archived, async |stage| {
        let seed = stage.plan.seed as u32;
        // The nodes that were asked while the archive was being begun have lost their duties by then.
        stage.longest_commit(25 * SECOND).await;
        let before = stage.counts_by_process("archive_merges");

        let bucket = &stage.site().bucket;
        bucket.set_conditions(BucketConditions { loss_chance: 1.0, ..FAIR_WEATHER });
        stage.longest_commit((9 + 3 * (seed / 2)) * SECOND).await;
        bucket.set_conditions(FAIR_WEATHER);
        if seed % 2 == 1 {
            stage.writer().unwrap().kill();
        }
        stage.longest_commit(40 * SECOND).await;

        let after = stage.counts_by_process("archive_merges");
        let mergers = before.iter().zip(&after).filter(|(before, after)| after > before).count();
        assert!((1..=2).contains(&mergers), "merges went from {before:?} to {after:?}");
        let last = stage.commit().await;
        stage.until_archived(last).await;
        assert_eq!(stage.restore(Target::Lsn(last)).await, Ok(last));
    });
}
