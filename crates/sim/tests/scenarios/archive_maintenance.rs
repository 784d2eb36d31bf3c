//! Whichever copies pack a group, some node merges its parts and gives it a base after a gap.
//!
//! While a part is not merged, every reader has to read its manifest and all the later ones.

use std::time::Duration;

use ledgerline_archive::Target;
use ledgerline_protocol::archiving::ArchiveTask;
use ledgerline_protocol::message::RequestBody;
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::cluster::Kind;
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

/// Group 1 is written, and the others never are. Each run of the cluster is far shorter than the period of upkeep.
#[test]
fn parts_are_merged_at_each_start_though_some_groups_are_unwritten() {
    let full_size = |plan: &mut Plan| {
        plan.archive = Some(ArchivePlan { is_full_size: true, ..ArchivePlan::LASTING });
    };
    play_times(2, full_size, async |stage| {
        for _ in 0..4 {
            stage.restart(&stage.all());
            stage.await_writer().await;
            let runs = stage.site().count("/layers/");
            for _ in 0..8 {
                stage.append([1]);
                stage.wait(SECOND / 2).await;
            }
            assert!(stage.site().count("/layers/") > runs, "nothing was merged");
        }
    });
}

/// No storage node lives to pack twice, or to begin its upkeep after it has published.
#[test]
fn the_backlog_is_bounded_though_storage_restarts_after_every_round() {
    let most = 90;
    let limited = |plan: &mut Plan| {
        plan.archive =
            Some(ArchivePlan { most_unmerged_rounds: Some(most), ..ArchivePlan::LASTING });
    };
    play_times(1, limited, async |stage| {
        let mut batches = Vec::new();
        for _ in 0..most + 20 {
            batches.push(stage.commit().await);
            stage.until_archived(batches[batches.len() - 1]).await;
            stage.restart(&stage.of_kind(Kind::Storage));
            let rounds = stage.catalog().await.unwrap().unmerged_rounds();
            assert!(rounds <= most, "{rounds} rounds are not merged");
        }
        for lsn in batches.into_iter().step_by(13) {
            assert_eq!(stage.restore(Target::Lsn(lsn)).await, Ok(lsn));
        }
    });
}

#[test]
fn the_present_has_every_commit_from_before_the_call_however_slow_the_store() {
    play_times(3, archived, async |stage| {
        let archive = stage.catalog().await.unwrap().archive().clone();
        let mut rng = stage.sim.rng();
        for _ in 0..12 {
            let longest_delay = rng.any_scale(SECOND / 2);
            stage.site().bucket.set_conditions(BucketConditions { longest_delay, ..FAIR_WEATHER });
            stage.commit().await;
            stage.wait(rng.any_scale(6 * SECOND)).await;
            let last = stage.commit().await;
            assert!(archive.await_present(60 * SECOND).await.unwrap() >= Some(last));
        }
        stage.power_off(&stage.all());
        assert_eq!(archive.await_present(20 * SECOND).await, Ok(None));
    });
}

#[test]
fn a_flush_waits_for_the_last_batch_whatever_the_clock_says() {
    play_times(2, archived, async |stage| {
        let writer = stage.await_writer().await;
        for step_seconds in [-60, 60] {
            stage.until_archived(stage.commit().await).await;
            stage.wait(5 * SECOND).await;
            writer.jump_wall_clock(step_seconds * 1_000_000);
            let last = stage.commit().await;
            let volume = writer.database().unwrap().volume;
            assert_eq!(volume.flush_archive(last, 8 * SECOND).await, Ok(()));
            assert!(stage.archive_status().unwrap().archived >= last);
        }
    });
}

#[test]
fn a_writer_whose_successor_goes_as_soon_as_it_has_claimed_takes_over_again_for_the_archive() {
    play_times(3, archived, async |stage| {
        let (writer, replicas) = (stage.await_writer().await, stage.replicas());
        let (last, volume) = (stage.commit().await, writer.database().unwrap().volume);
        let successors = Vec::from_iter(replicas.iter().map(|replica| replica.id()));
        stage.lose(move |sent| {
            matches!(sent.ask(), Some(RequestBody::Fence(_))) && successors.contains(&sent.from)
        });
        volume.hand_over(None).await.unwrap();
        stage.power_off(&replicas);
        assert_eq!(volume.await_writer(8 * SECOND).await, Ok(()));
        assert_eq!(volume.flush_archive(last, 8 * SECOND).await, Ok(()));
        assert_eq!(stage.restore(Target::Latest).await, Ok(last));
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
