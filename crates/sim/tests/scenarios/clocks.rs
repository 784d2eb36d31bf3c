//! Machines whose clocks stand still while they are paused (R10, R11).

use std::slice;

use ledgerline_engine::Error;
use ledgerline_sim::cluster::Node;
use ledgerline_sim::events::Moment;

use crate::client::{engine, get, idle_engines, put};
use crate::stage::{MILLISECOND, SECOND, Stage, play};

/// Has `node` sleep through a change of the fare from 1 to 2, and wake cut off from everyone.
async fn sleep_through_a_change(stage: &Stage, node: &Node) {
    put(&stage.writer().unwrap(), "fare", "1").await.unwrap();
    stage.wait(SECOND).await;
    assert_eq!(get(node, "fare").await.as_deref(), Ok("1"));
    stage.referee().stopped_clocks.insert(node.id());
    node.pause_with_clock();
    stage.set_partition(slice::from_ref(node), true);
    stage.until("another node writes", || stage.writer().is_some_and(|it| it != *node)).await;
    put(&stage.writer().unwrap(), "fare", "2").await.unwrap();
    stage.wait(5 * SECOND).await;
    node.resume();
}

#[test]
fn a_deposed_writer_whose_clock_stood_still_answers_no_read() {
    play(idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        sleep_through_a_change(stage, &writer).await;
        assert_eq!(get(&writer, "fare").await, Err(Error::Unconfirmed));
    });
}

#[test]
fn a_replica_whose_clock_stood_still_answers_no_stale_read() {
    play(idle_engines, async |stage| {
        let replica = stage.replicas().remove(0);
        sleep_through_a_change(stage, &replica).await;
        let answer = get(&replica, "fare").await;
        assert!(matches!(answer, Err(Error::Stale { .. })), "{answer:?}");
    });
}

#[test]
fn a_read_waits_for_a_round_trip_and_not_for_a_heartbeat() {
    for fan_out in [ledgerline_volume::FanOut::Direct, ledgerline_volume::FanOut::Relays] {
        let adjust = |plan: &mut _| {
            idle_engines(plan);
            plan.fan_out = fan_out;
        };
        play(adjust, async |stage| {
            put(&stage.writer().unwrap(), "fare", "1").await.unwrap();
            stage.power_off(&stage.storage_in(0));
            stage.wait(3 * SECOND).await;
            for node in [stage.writer().unwrap(), stage.replicas().remove(0)] {
                let start = stage.sim.now();
                for _ in 0..100 {
                    assert_eq!(get(&node, "fare").await.as_deref(), Ok("1"));
                }
                let mean = (stage.sim.now() - start) / 100;
                assert!(mean < 5 * MILLISECOND, "a read on {node:?} takes {mean:?}");
            }
        });
    }
}

#[test]
fn a_hand_over_answers_the_reads_that_wait_for_their_confirmation() {
    play(idle_engines, async |stage| {
        put(&stage.writer().unwrap(), "fare", "1").await.unwrap();
        for _ in 0..5 {
            stage.wait(SECOND).await;
            let writer = stage.writer().unwrap();
            let (engine, volume) = (engine(&writer), writer.database().unwrap().volume);
            let read_on = async {
                while engine.is_writer() {
                    assert_eq!(get(&writer, "fare").await.as_deref(), Ok("1"));
                }
            };
            futures::join!(volume.hand_over(None), read_on).0.unwrap();
        }
    });
}

#[test]
fn a_hand_over_answers_no_read_that_it_cannot_confirm() {
    play(idle_engines, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        stage.wait(SECOND).await;
        let database = writer.database().unwrap();
        database.host.spawn(async move { _ = database.volume.hand_over(None).await });
        stage.events.next(Moment::Claims).await.unwrap();
        for zone in 0..2 {
            stage.power_off(&stage.storage_in(zone));
        }
        assert_eq!(get(&writer, "fare").await, Err(Error::Deposed));
    });
}
