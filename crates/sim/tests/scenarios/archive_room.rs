//! The disks' room decides how much log is held for a late archive (R21).

use ledgerline_archive::Target;
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::cluster::Kind;
use ledgerline_sim::plan::Plan;

use crate::archive::{DOWN, archived};
use crate::stage::{SECOND, Stage, play_times};

fn small_limit(plan: &mut Plan) {
    archived(plan);
    plan.snapshot_log_bytes = 48 << 10;
}

fn set_capacity(stage: &Stage, bytes: u64) {
    for node in stage.of_kind(Kind::Storage) {
        node.drive().change_conditions(|disk| disk.capacity = Some(bytes));
    }
}

/// Whether storage gets round to folding is chance, so this looks at what it is allowed to fold.
#[test]
fn an_outage_leaves_no_gap_while_the_disks_have_room() {
    play_times(2, small_limit, async |stage| {
        let fleet = || stage.writer().unwrap().status().unwrap().fleet.unwrap();
        set_capacity(stage, 1 << 30);
        stage.wait(10 * SECOND).await;
        stage.until_archived(stage.commit().await).await;
        stage.site().bucket.set_conditions(DOWN);
        let held = stage.commit().await;
        stage.longest_commit(15 * SECOND).await;
        assert!(fleet().floor < held);
        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.demand_whole_archive().await;
        assert_eq!(stage.restore(Target::Lsn(held)).await, Ok(held));

        // The same log is given up once half of the room has gone, long before a write is refused.
        stage.site().bucket.set_conditions(DOWN);
        let held = stage.commit().await;
        stage.longest_commit(15 * SECOND).await;
        set_capacity(stage, 400 << 20);
        stage.longest_commit(10 * SECOND).await;
        assert!(fleet().floor > held && !fleet().short_of_room);
    });
}

/// A known limit: no commit waits for the archive, so in the end the disks cannot keep its log (N133).
#[test]
#[should_panic(expected = "the log is given up")]
fn an_outage_that_outlasts_the_room_leaves_no_gap() {
    play_times(1, small_limit, async |stage| {
        set_capacity(stage, 1 << 30);
        stage.wait(10 * SECOND).await;
        stage.site().bucket.set_conditions(DOWN);
        let held = stage.commit().await;
        stage.longest_commit(15 * SECOND).await;
        set_capacity(stage, 400 << 20);
        stage.longest_commit(10 * SECOND).await;
        let floor = stage.writer().unwrap().status().unwrap().fleet.unwrap().floor;
        assert!(floor < held, "the log is given up");
    });
}
