//! A folder that is not mounted is never taken for an empty archive (R18, R22).

use ledgerline_archive::volumes;
use ledgerline_protocol::metadata::{ARCHIVE_PROGRESS_PREFIX, TIMELINE_PREFIX};
use ledgerline_sim::cluster::Kind;
use ledgerline_sim::plan::{ArchivePlan, Plan};
use ledgerline_simhost::Bucket;

use crate::stage::{SECOND, Stage, play, play_times};

const FOLDER: ArchivePlan = ArchivePlan { is_folder: true, ..ArchivePlan::LASTING };

fn in_a_folder(plan: &mut Plan) {
    plan.archive = Some(FOLDER);
}

fn names_in(bucket: &Bucket) -> Vec<String> {
    bucket.with_objects(|all| all.keys().cloned().collect())
}

impl Stage {
    async fn switch_on_and_initialize(&self) {
        let cluster = self.recorded().unwrap().cluster.unwrap();
        self.site().location().initialize(&self.bystander_host, cluster).await.unwrap();
        self.site().switch_on();
    }

    fn unmount_everywhere(&self) -> Bucket {
        let bare = self.sim.bucket();
        self.of_kind(Kind::Storage).iter().for_each(|node| self.site().unmount(node, &bare));
        bare
    }
}

#[test]
fn a_site_that_is_put_back_and_starts_before_its_mount_is_vetoed() {
    play_times(2, in_a_folder, async |stage| {
        let (copy, last) = stage.outrun_a_copy(0).await;
        let bare = stage.unmount_everywhere();
        stage.start_site_on(&copy);
        stage.always("recovery waits", 30 * SECOND, || stage.writer().is_none()).await;
        stage.site().mount_everywhere();
        assert_eq!(stage.await_veto().await.lsn, last);
        assert_eq!(names_in(&bare), [""; 0]);
    });
}

#[test]
fn one_machine_that_has_the_mount_is_enough_for_a_veto() {
    // A copy from before the archive began has no record of it.
    for begins_late in [false, true] {
        let plan = |plan: &mut Plan| plan.archive = Some(ArchivePlan { begins_late, ..FOLDER });
        play_times(1, plan, async |stage| {
            let copy = stage.copy_site().await;
            stage.switch_on_and_initialize().await;
            stage.heal_and_audit().await;
            let last = stage.commit().await;
            stage.until_archived(last).await;
            for mounted in stage.of_kind(Kind::Storage) {
                stage.power_off(&stage.all());
                stage.unmount_everywhere();
                stage.site().unmount(&mounted, &stage.site().bucket);
                stage.start_site_on(&copy);
                assert_eq!(stage.await_veto().await.lsn, last);
            }
        });
    }
}

#[test]
fn mounts_that_come_and_go_among_restarts_cost_the_archive_nothing() {
    play(in_a_folder, async |stage| {
        let (mut rng, bare) = (stage.sim.rng(), stage.sim.bucket());
        let storage = stage.of_kind(Kind::Storage);
        stage.until_archived(stage.commit().await).await;
        for _ in 0..6 {
            // A mount goes while no request is under way, as a busy one cannot be unmounted.
            let share = *rng.pick(&[0.2, 0.6, 1.0]);
            let lacking = Vec::from_iter(storage.iter().filter(|_| rng.chance(share)).cloned());
            stage.power_off(&lacking);
            lacking.iter().for_each(|node| stage.site().unmount(node, &bare));
            stage.heal_and_audit().await;
            if rng.chance(0.5) {
                stage.wait(2 * SECOND).await;
                stage.restart(&[stage.writer().unwrap()]);
            }
            stage.commit().await;
            stage.longest_commit(rng.duration(SECOND..6 * SECOND)).await;
            stage.site().mount_everywhere();
            stage.longest_commit(rng.duration(SECOND..3 * SECOND)).await;
        }
        assert_eq!(names_in(&bare), [""; 0]);
        stage.demand_whole_archive().await;
        assert_eq!(
            volumes(&stage.bystander_host, &stage.site().location()).await.unwrap().len(),
            1
        );
    });
}

#[test]
fn a_volume_with_no_record_of_its_archive_does_not_move_it_to_one_machines_mount_point() {
    play_times(2, in_a_folder, async |stage| {
        for node in stage.storage_in(0) {
            stage.until_archived(stage.commit().await).await;
            stage.power_off(&stage.of_kind(Kind::Storage));
            for (key, stored) in stage.bystander.list(TIMELINE_PREFIX).await.unwrap() {
                _ = stage.bystander.delete_if(&key, stored.version).await.unwrap();
            }
            stage.site().unmount(&node, &stage.sim.bucket());
            stage.restart(&stage.all());
            let last = stage.commit().await;
            stage.until_archived(last).await;
            assert!(stage.catalog().await.unwrap().newest().unwrap().lsn >= last);
            stage.site().mount_everywhere();
        }
    });
}

#[test]
fn a_folder_that_goes_under_running_nodes_shows_as_lag_and_is_named() {
    play_times(2, in_a_folder, async |stage| {
        stage.until_archived(stage.commit().await).await;
        stage.wait(10 * SECOND).await;
        stage.unmount_everywhere();
        let unarchived = stage.commit().await;
        stage.longest_commit(20 * SECOND).await;
        let status = stage.archive_status().unwrap();
        assert!(status.archived < unarchived && status.lag > 15 * SECOND, "{status:?}");
        assert!(status.problem.as_ref().is_some_and(|it| it.contains("mount")), "{status:?}");
        stage.site().mount_everywhere();
        stage.demand_whole_archive().await;
    });
}

/// Starts the site before its mount and with no record of its archive, as after an upgrade or a rebuild.
/// The mount point has what an earlier release left there, which ends where the archive does.
async fn begin_again_in_the_mount_point(stage: &Stage) -> Bucket {
    stage.until_archived(stage.commit().await).await;
    stage.power_off(&stage.of_kind(Kind::Storage));
    for prefix in [TIMELINE_PREFIX, ARCHIVE_PROGRESS_PREFIX] {
        for (key, stored) in stage.bystander.list(prefix).await.unwrap() {
            _ = stage.bystander.delete_if(&key, stored.version).await.unwrap();
        }
    }
    let bare = stage.unmount_everywhere();
    let mut leftovers = stage.site().bucket.with_objects(|all| all.clone());
    leftovers.retain(|name, _| !name.starts_with("identities/"));
    bare.with_objects(|all| all.clone_from(&leftovers));
    stage.restart(&stage.all());
    stage.always("recovery waits", 30 * SECOND, || stage.writer().is_none()).await;
    assert!(bare.with_objects(|all| *all == leftovers), "the mount point is written to");
    bare
}

#[test]
fn an_archive_without_terms_is_continued_though_the_first_start_came_before_its_mount() {
    play_times(2, in_a_folder, async |stage| {
        begin_again_in_the_mount_point(stage).await;
        stage.site().bucket.with_objects(|all| all.retain(|name, _| !name.contains("/terms/")));
        stage.site().mount_everywhere();
        let last = stage.commit().await;
        stage.until_archived(last).await;
        assert!(stage.catalog().await.unwrap().newest().unwrap().lsn >= last);
    });
}

#[test]
fn what_was_left_in_the_mount_point_does_not_lift_the_veto() {
    play_times(2, in_a_folder, async |stage| {
        let bare = begin_again_in_the_mount_point(stage).await;
        stage.site().mount_everywhere();
        stage.until_archived(stage.commit().await).await;
        let (copy, last) = stage.outrun_a_copy(0).await;
        stage.of_kind(Kind::Storage).iter().for_each(|node| stage.site().unmount(node, &bare));
        stage.start_site_on(&copy);
        stage.always("recovery waits", 30 * SECOND, || stage.writer().is_none()).await;
        stage.site().mount_everywhere();
        assert_eq!(stage.await_veto().await.lsn, last);
    });
}

#[test]
fn the_lag_outlasts_its_writer_and_ends_with_the_outage() {
    play_times(2, in_a_folder, async |stage| {
        let lag = || stage.archive_status().map(|it| it.lag).unwrap_or_default();
        for outage in [40 * SECOND, 20 * SECOND] {
            stage.until_archived(stage.commit().await).await;
            stage.wait(2 * SECOND).await;
            stage.unmount_everywhere();
            stage.commit().await;
            stage.wait(outage).await;
            stage.restart(&stage.of_kind(Kind::Database));
            stage.commit().await;
            let is_whole = || (outage..outage + 15 * SECOND).contains(&lag());
            assert!(stage.within(2 * SECOND, is_whole).await, "{:?}", lag());
            stage.site().mount_everywhere();
        }
    });
}

/// The copy's registrations name no archive, as after a rebuild of the metadata.
#[test]
fn a_node_that_starts_during_recovery_is_asked_for_the_archive_before_its_disk_counts() {
    let plan = |plan: &mut Plan| plan.archive = Some(ArchivePlan { begins_late: true, ..FOLDER });
    play_times(4, plan, async |stage| {
        let (copy, storage) = (stage.copy_site().await, stage.of_kind(Kind::Storage));
        stage.switch_on_and_initialize().await;
        stage.heal_and_audit().await;
        let last = stage.commit().await;
        stage.until_archived(last).await;
        stage.start_site_on(&copy);
        stage.power_off(&storage);
        stage.wait(stage.sim.rng().duration(5 * SECOND..6 * SECOND)).await;
        stage.restart(&storage);
        assert_eq!(stage.await_veto().await.lsn, last);
    });
}

#[test]
fn the_archive_answers_for_a_site_that_first_started_before_its_mount() {
    play_times(2, in_a_folder, async |stage| {
        begin_again_in_the_mount_point(stage).await;
        stage.power_off(&stage.all());
        for node in stage.of_kind(Kind::Storage) {
            node.drive().restore_memos(Default::default());
        }
        stage.site().mount_everywhere();
        stage.restart(&stage.all());
        stage.until_archived(stage.commit().await).await;
    });
}
