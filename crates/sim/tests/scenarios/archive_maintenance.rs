//! Whichever copies pack a group, some node merges its parts and gives it a base after a gap.
//!
//! A part that is never merged ends as a gap, since readers follow only so many manifests.

use std::time::Duration;

use ledgerline_archive::Target;
use ledgerline_protocol::archiving::ArchiveTask;
use ledgerline_protocol::message::RequestBody;
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::plan::{ArchivePlan, Plan};
use ledgerline_simhost::BucketConditions;

use crate::archive::{DOWN, archived};
use crate::stage::{SECOND, Stage, play_times};

impl Stage {
    /// Makes each copy miss the order to publish the round that it has packed. The leader then
    /// passes it over, so no copy packs twice running.
    fn rotate_archivers(&self) {
        let mut packer = None;
        self.lose(move |sent| {
            let Some(RequestBody::Archive(order)) = sent.ask() else { return false };
            if matches!(order.task, ArchiveTask::Pack { .. }) {
                packer = Some(sent.to);
            }
            matches!(order.task, ArchiveTask::Publish { .. }) && packer == Some(sent.to)
        });
    }

    /// Runs `trouble` until the duties from before it have lapsed, and demands merges within `time` after that.
    async fn demand_merges(&self, time: Duration, trouble: impl AsyncFn(Duration)) {
        trouble(15 * SECOND).await;
        let before = self.counter("archive_merges");
        trouble(time).await;
        assert!(self.counter("archive_merges") > before, "no node has merged any part");

        self.stop_steering();
        self.site().bucket.set_conditions(FAIR_WEATHER);
        let last = self.commit().await;
        self.until_archived(last).await;
        assert_eq!(self.restore(Target::Lsn(last)).await, Ok(last));
    }

    async fn commit_slowly(&self, time: Duration) {
        let end = self.sim.now() + time;
        while self.sim.now() < end {
            self.commit().await;
            self.wait(SECOND / 2).await;
        }
    }
}

#[test]
fn parts_are_merged_though_no_copy_packs_twice_running() {
    play_times(2, archived, async |stage| {
        // The first archiver's duty lapses during an outage.
        stage.site().bucket.set_conditions(DOWN);
        stage.commit_slowly(15 * SECOND).await;
        stage.rotate_archivers();
        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.demand_merges(120 * SECOND, async |time| stage.commit_slowly(time).await).await;
    });
}

#[test]
fn a_gap_gets_a_base_though_no_copy_packs_twice_running() {
    let holding_little = |plan: &mut Plan| {
        plan.archive =
            Some(ArchivePlan { little_held_bytes: Some(48 << 10), ..ArchivePlan::LASTING });
    };
    play_times(2, holding_little, async |stage| {
        stage.commit_slowly(2 * SECOND).await;
        stage.site().bucket.set_conditions(DOWN);
        stage.longest_commit(15 * SECOND).await;
        stage.rotate_archivers();
        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.commit_slowly(150 * SECOND).await;
        assert!(stage.counter("archive_gaps") > 0);
        let last = stage.commit().await;
        stage.until_archived(last).await;
        assert_eq!(stage.restore(Target::Lsn(last)).await, Ok(last));
    });
}

#[test]
fn parts_are_merged_though_each_leader_lasts_only_a_round_or_two() {
    play_times(2, archived, async |stage| {
        let failing_over = async |time: Duration| {
            let end = stage.sim.now() + time;
            while stage.sim.now() < end {
                let lsn = stage.commit().await;
                stage.until_archived(lsn).await;
                stage.restart(&[stage.writer().unwrap()]);
            }
        };
        stage.demand_merges(15 * SECOND, failing_over).await;
    });
}

/// The seed picks whether the store is slow, fails requests or loses them.
#[test]
fn parts_are_merged_in_a_poor_store() {
    let stores = [
        BucketConditions { longest_delay: SECOND, ..FAIR_WEATHER },
        BucketConditions { fail_chance: 0.05, ..FAIR_WEATHER },
        BucketConditions { loss_chance: 0.02, ..FAIR_WEATHER },
    ];
    play_times(3, archived, async |stage| {
        stage.site().bucket.set_conditions(stores[stage.plan.seed as usize]);
        stage.demand_merges(30 * SECOND, async |time| stage.commit_slowly(time).await).await;
    });
}
