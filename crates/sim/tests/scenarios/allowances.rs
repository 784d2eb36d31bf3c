//! What the random seeds are excused unless their plan is strict. Each story passes as the seeds would
//! play it, and is expected to fail as a strict one would.

use ledgerline_protocol::history::{KEPT_CUTS, KEPT_FOR_ABSENT_VOTERS};
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::plan::Plan;
use ledgerline_sim::wire::Message;

use crate::archive::{DOWN, archived};
use crate::stage::{SECOND, Stage, play_times, spare_nodes};

const FEW_CUTS: usize = 2;

async fn fail_over_past(stage: &Stage, cuts: usize) {
    for _ in 0..=cuts {
        stage.restart(&[stage.writer().unwrap()]);
        stage.commit().await;
        stage.wait(2 * SECOND).await;
    }
}

fn lose_a_zone_as_another_returns_from_failovers(kept_cuts: usize, missed: usize) {
    let adjust = |plan: &mut Plan| plan.kept_cuts = kept_cuts;
    play_times(2, adjust, async |stage| {
        stage.commit().await;
        stage.storage_in(0).iter().for_each(|node| node.kill());
        fail_over_past(stage, missed).await;
        stage.power_off(&stage.storage_in(1));
        stage.restart(&stage.storage_in(0));
        let lsn = stage.append(0..3);
        stage.until("commits go on without a zone", || stage.is_kept(lsn)).await;
    });
}

#[test]
fn a_zone_that_has_missed_some_cuts_stands_in_for_a_lost_one() {
    lose_a_zone_as_another_returns_from_failovers(KEPT_CUTS, FEW_CUTS);
}

#[test]
fn more_cuts_are_kept_for_a_zone_that_is_away() {
    lose_a_zone_as_another_returns_from_failovers(FEW_CUTS, FEW_CUTS);
}

/// A known limit: its disks are condemned, which leaves two copies (N141).
#[test]
#[should_panic(expected = "never happened: commits go on without a zone")]
fn a_zone_that_has_missed_every_kept_cut_stands_in_for_a_lost_one() {
    lose_a_zone_as_another_returns_from_failovers(FEW_CUTS, FEW_CUTS * KEPT_FOR_ABSENT_VOTERS);
}

fn keep_the_archive_away_through_failovers(kept_cuts: usize) {
    let adjust = |plan: &mut Plan| {
        archived(plan);
        (plan.kept_cuts, plan.is_strict) = (kept_cuts, true);
    };
    play_times(2, adjust, async |stage| {
        // Storage folds these, so that a new timeline could not have them again.
        stage.commit_many(300).await;
        stage.until_archived(stage.commit().await).await;
        stage.wait(30 * SECOND).await;
        stage.site().bucket.set_conditions(DOWN);
        fail_over_past(stage, FEW_CUTS).await;
        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.demand_whole_archive().await;
    });
}

#[test]
fn an_archive_that_has_missed_some_cuts_keeps_its_whole_retention() {
    keep_the_archive_away_through_failovers(KEPT_CUTS);
}

/// A known limit: it begins a new timeline (N141).
#[test]
#[should_panic(expected = "should be restorable")]
fn an_archive_that_has_missed_every_kept_cut_keeps_its_whole_retention() {
    keep_the_archive_away_through_failovers(FEW_CUTS);
}

/// A voter is replaced. Then the writer and a zone are lost, and another voter starts on an empty disk.
fn lose_a_zone_and_a_node_after_a_repair(is_witnessed: bool) {
    play_times(2, spare_nodes, async |stage| {
        let (acknowledged, voters) = (stage.commit().await, stage.voters(0));
        let (writer, generation) = (stage.writer().unwrap(), stage.recorded().unwrap().generation);
        if !is_witnessed {
            stage.lose(move |sent| {
                matches!(&sent.message, Message::ToStorage(it) if it.view.generation.number > generation.number)
            });
        }
        voters[0].power_off();
        stage.until("it is replaced", || stage.segments_on(&voters[0]) == 0).await;
        let has_witnesses = || stage.recorded().unwrap().former_voters.is_empty();
        stage.until("the repair has come that far", || has_witnesses() == is_witnessed).await;

        stage.power_off(&[stage.storage_in(1), vec![writer]].concat());
        stage.wipe(&voters[4..5]);
        stage.restart(&voters[4..5]);
        stage.stop_steering();
        stage.until("the volume opens on three copies", || stage.writer().is_some()).await;
        assert_eq!(stage.last_cut(), acknowledged);
        stage.commit().await;
    });
}

#[test]
fn a_zone_and_a_node_may_be_lost_once_a_repair_is_witnessed() {
    lose_a_zone_and_a_node_after_a_repair(true);
}

/// A known limit: a rival on a copy of the store could have the silent voters (N158).
#[test]
#[should_panic(expected = "never happened: the volume opens on three copies")]
fn a_zone_and_a_node_may_be_lost_once_a_repair_is_recorded() {
    lose_a_zone_and_a_node_after_a_repair(false);
}
