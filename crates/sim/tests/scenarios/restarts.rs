//! A leader doubts restarted voters (R9), and yet ordinary restarts need no operator.

use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::plan::Plan;

use crate::stage::{MILLISECOND, SECOND, Stage, nine_nodes, play_times, six_nodes};

const FLEETS: [fn(&mut Plan); 2] = [six_nodes, nine_nodes];
const STOPS: [fn(&Node); 2] = [|node| node.kill(), |node| node.power_off()];

/// Plays `script` on each fleet, with each way to stop a node.
fn play_each(script: impl AsyncFn(&Stage, fn(&Node))) {
    for (fleet, stop) in FLEETS.into_iter().flat_map(|fleet| STOPS.map(|stop| (fleet, stop))) {
        play_times(2, fleet, async |stage| script(stage, stop).await);
    }
}

fn is_checked_anew(stage: &Stage, node: &Node) -> impl Fn() -> bool {
    let disk = stage.disk_of(node);
    let mark = move || stage.recorded().unwrap().marks[&disk];
    let before = mark().boot;
    move || mark().boot > before && mark().checked
}

#[test]
fn a_rolling_restart_needs_no_operator_without_a_zone_and_the_metadata_store() {
    for is_store_away in [false, true] {
        play_each(async |stage, stop| {
            let (writer, meta) = (stage.writer().unwrap(), stage.named("meta"));
            stage.power_off(&stage.storage_in(2));
            if is_store_away {
                stage.power_off(&stage.replicas());
                stage.sim.net().cut(writer.id(), meta.id());
            }
            for node in [stage.storage_in(0), stage.storage_in(1)].concat() {
                stop(&node);
                stage.boot(&node);
                stage.commit().await;
            }
        });
    }
}

#[test]
fn a_zone_and_a_node_need_no_operator_whichever_returns() {
    for (returning, is_writer_lost) in
        ["b1", "c1 c2", "b1 c1 c2"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        play_each(async |stage, stop| {
            let acknowledged = stage.commit().await;
            [stage.storage_in(2), stage.nodes("b1")].concat().iter().for_each(stop);
            if is_writer_lost {
                stage.writer().unwrap().kill();
            }
            stage.wait(SECOND).await;
            stage.restart(&stage.nodes(returning));
            stage.commit().await;
            assert!(stage.is_kept(acknowledged));
        });
    }
}

#[test]
fn a_node_that_returns_empty_ends_the_wait_after_a_zone_and_a_node() {
    play_each(async |stage, stop| {
        let restarted = stage.named("a1");
        let is_checked = is_checked_anew(stage, &restarted);
        stop(&restarted);
        stage.boot(&restarted);
        stage.until("its boot is checked", is_checked).await;
        stage.power_off(&stage.storage_in(2));
        stage.wipe(&stage.nodes("b1"));
        stage.writer().unwrap().kill();
        stage.restart(&stage.nodes("b1"));
        stage.commit().await;
    });
}

/// The node is lost for good at some moment of its check, and the doubt of it must not outlast it.
#[test]
fn a_node_that_dies_again_as_it_restarts_holds_up_no_repair() {
    for life in (0..400).step_by(25) {
        play_times(1, nine_nodes, async |stage| {
            let node = stage.named("b1");
            stage.power_off(&stage.nodes("b1 c1 c2 c3"));
            stage.boot(&node);
            stage.wait(life * MILLISECOND).await;
            node.power_off();
            stage.commit().await;
        });
    }
}

#[test]
fn a_node_that_keeps_restarting_does_not_keep_another_in_doubt() {
    play_each(async |stage, stop| {
        let (restarted, crashing) = (stage.named("a1"), stage.named("b1"));
        stage.power_off(&stage.nodes("c1"));
        stop(&restarted);
        stop(&crashing);
        stage.boot(&restarted);
        let waiting = stage.append(0..3);
        for _ in 0..100 {
            stage.boot(&crashing);
            stage.wait(60 * MILLISECOND).await;
            stop(&crashing);
        }
        assert!(stage.is_kept(waiting));
    });
}

/// After a reboot, the missing disk may be the only one that knows of a successor.
#[test]
fn a_writer_outlives_a_restart_of_all_storage_with_one_emptied_disk() {
    for (stop, is_reboot) in STOPS.into_iter().zip([false, true]) {
        for fleet in FLEETS {
            play_times(2, fleet, async |stage| {
                let (storage, epoch) = (stage.of_kind(Kind::Storage), stage.epoch());
                storage.iter().for_each(stop);
                stage.wipe(&stage.nodes("b1"));
                stage.restart(&storage);
                if is_reboot {
                    stage.declare_former_lost(&stage.nodes("b1")).await;
                }
                stage.commit().await;
                assert_eq!(stage.epoch(), epoch);
            });
        }
    }
}

#[test]
fn a_writer_outlives_a_restart_of_every_storage_process_while_a_zone_is_out() {
    for fleet in FLEETS {
        play_times(2, fleet, async |stage| {
            let rest = [stage.storage_in(0), stage.storage_in(1)].concat();
            stage.power_off(&stage.storage_in(2));
            rest.iter().for_each(|node| node.kill());
            stage.restart(&rest);
            stage.commit().await;
        });
    }
}

/// Until the record says so, a successor would need a fourth vote (P1).
#[test]
fn a_boot_is_recorded_as_checked_soon_after_it_counts() {
    for delay in (0..100).step_by(10) {
        play_times(2, six_nodes, async |stage| {
            let node = stage.named("a1");
            let is_checked = is_checked_anew(stage, &node);
            stage.power_off(&stage.nodes("a1 c1 c2"));
            stage.named("b1").pause();
            stage.boot(&node);
            stage.wait((500 + delay) * MILLISECOND).await;
            stage.named("b1").resume();
            stage.commit().await;
            assert!(stage.within(300 * MILLISECOND, is_checked).await);
        });
    }
}

/// The price of the doubt. The writer would see the same if the rebooted disks had forgotten a successor.
#[test]
fn reboots_together_wait_for_the_silent_nodes_or_an_operator() {
    for (silent, rebooted) in [("c1 c2", "a1 a2"), ("c1", "a1 a2 b1")] {
        for is_vouched_for in [false, true] {
            play_times(2, six_nodes, async |stage| {
                let rebooted = stage.nodes(rebooted);
                stage.power_off(&[stage.nodes(silent), rebooted.clone()].concat());
                stage.restart(&rebooted);
                let waiting = stage.append(0..3);
                stage.always("the commit waits", 10 * SECOND, || !stage.is_kept(waiting)).await;
                if is_vouched_for {
                    stage.vouch(&rebooted).await;
                } else {
                    stage.restart(&stage.nodes(silent));
                }
                stage.until("it is durable", || stage.is_kept(waiting)).await;
            });
        }
    }
}
