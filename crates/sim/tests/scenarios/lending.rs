//! Seats that are lent while a zone is out, each story beside the same one without lending.

use std::time::Duration;

use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;
use ledgerline_storage::Limits;

use crate::stage::{MILLISECOND, SECOND, Stage, play_times};
use crate::traffic::Traffic;

const GROUPS: u32 = 12;

/// Plays `script` with and without lending, once zone a is out and its standbys have caught up.
fn race(zone_size: usize, script: impl AsyncFn(&Stage, bool)) {
    race_after(zone_size, |node| node.power_off(), script);
}

fn race_after(zone_size: usize, stop: fn(&Node), script: impl AsyncFn(&Stage, bool)) {
    for lends in [false, true] {
        let fleet = |plan: &mut Plan| {
            (plan.nodes_by_zone, plan.groups) = ([zone_size; 3], GROUPS);
            plan.limits = Limits { journal_bytes: 16 << 20, ..Limits::default() };
            (plan.repair.away_grace, plan.repair.lends_seats) = (3 * SECOND, lends);
        };
        play_times(3, fleet, async |stage| {
            Traffic::over_all_groups(stage).run(stage, 2 * SECOND).await;
            stage.storage_in(0).iter().for_each(stop);
            let start = stage.sim.now();
            let is_ready = || match lends {
                true => lent_groups(stage) == GROUPS as usize,
                false => {
                    stage.writer().unwrap().status().unwrap().fleet.unwrap().standbys().ready
                        >= 2 * GROUPS
                }
            };
            stage.until("the standbys are ready", is_ready).await;
            println!("lends {lends}: ready after {:.2?}", stage.sim.now() - start);
            Traffic::over_all_groups(stage).run(stage, 2 * SECOND).await;
            script(stage, lends).await;
        });
    }
}

fn lent_groups(stage: &Stage) -> usize {
    let layout = &stage.recorded().unwrap().layout;
    layout.groups.iter().filter(|members| !layout.is_even(members)).count()
}

async fn time_to_commit(stage: &Stage) -> Duration {
    let start = stage.sim.now();
    stage.commit().await;
    stage.sim.now() - start
}

#[test]
fn no_commit_waits_for_one_slow_disk() {
    race(3, async |stage, lends| {
        let traffic = Traffic::over_all_groups(stage);
        let healthy = traffic.run(stage, 5 * SECOND).await.p99();
        stage
            .named("b1")
            .drive()
            .change_conditions(|disk| disk.sync_latency = 100 * MILLISECOND..101 * MILLISECOND);
        let first = traffic.run(stage, 5 * SECOND).await.p99();
        let later = traffic.run(stage, 5 * SECOND).await.p99();
        println!(
            "lends {lends}: p99 {healthy:.2?} before, {first:.2?} in the first 5 s, {later:.2?} later"
        );
        assert!(later < 10 * MILLISECOND && (!lends || first < 10 * MILLISECOND));
    });
}

#[test]
fn few_commits_wait_for_disks_that_stall_at_random() {
    race(6, async |stage, lends| {
        // In each tenth of a second, each disk has one chance in a hundred of stalling.
        let stalls = async {
            let mut rng = stage.sim.rng();
            for _ in 0..200 {
                for node in stage.of_kind(Kind::Storage) {
                    let usual = MILLISECOND / 5..2 * MILLISECOND;
                    let time =
                        if rng.chance(0.01) { 100 * MILLISECOND..101 * MILLISECOND } else { usual };
                    node.drive().change_conditions(|disk| disk.sync_latency = time);
                }
                stage.wait(100 * MILLISECOND).await;
            }
        };
        let (waits, ()) =
            futures::join!(Traffic::over_all_groups(stage).run(stage, 20 * SECOND), stalls);
        println!("lends {lends}: p99 {:.2?} with random stalls", waits.p99());
        assert_eq!(waits.p99() < 50 * MILLISECOND, lends);
    });
}

#[test]
fn the_loss_of_one_more_node_stops_nothing() {
    race(3, async |stage, lends| {
        stage.named("b1").power_off();
        let stop = time_to_commit(stage).await;
        println!("lends {lends}: a dead node stops commits for {stop:.2?}");
        assert_eq!(stop < 100 * MILLISECOND, lends);
        stage.heal_and_audit().await;
    });
}

/// The zone returns from a pause, so that no disk is doubted and only the layout decides.
#[test]
fn commits_resume_when_the_zone_returns_and_another_fails_at_any_moment() {
    for (gap, loses_writer) in
        [0, 150, 1500].into_iter().flat_map(|gap| [(gap, false), (gap, true)])
    {
        race_after(
            3,
            |node| node.pause(),
            async |stage, lends| {
                stage.storage_in(0).iter().for_each(|node| node.resume());
                stage.wait(gap * MILLISECOND).await;
                stage.power_off(&stage.storage_in(1));
                if loses_writer {
                    stage.writer().unwrap().kill();
                }
                let stop = time_to_commit(stage).await;
                println!(
                    "lends {lends}: gap {gap} ms, writer lost {loses_writer}: stop {stop:.2?}"
                );
                stage.heal_and_audit().await;
            },
        );
    }
}

/// This is what lending costs: four current copies in two zones are up, and nothing commits.
#[test]
fn lent_seats_stop_commits_if_the_zones_trade_places_while_the_store_is_down() {
    race(3, async |stage, lends| {
        let zone = stage.storage_in(0);
        stage.restart(&zone);
        // A node needs the store to start, so the zone starts while it is still cut off from the writer.
        let (net, writer) = (stage.sim.net(), stage.writer().unwrap());
        zone.iter().for_each(|node| net.cut(node.id(), writer.id()));
        stage.wait(SECOND).await;
        let store = stage.of_kind(Kind::Meta);
        store.iter().for_each(|node| node.pause());
        zone.iter().for_each(|node| net.mend(node.id(), writer.id()));
        Traffic::over_all_groups(stage).run(stage, 5 * SECOND).await;
        stage.power_off(&stage.storage_in(1));
        let lsn = stage.append(0..GROUPS.into());
        let commits = stage.within(30 * SECOND, || stage.is_kept(lsn)).await;
        println!("lends {lends}: commits without the store: {commits}");
        assert_eq!(commits, !lends);
        store.iter().for_each(|node| node.resume());
        println!("lends {lends}: {:.2?} after the store's return", time_to_commit(stage).await);
        stage.heal_and_audit().await;
    });
}
