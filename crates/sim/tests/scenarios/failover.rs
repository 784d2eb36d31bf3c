//! Who is the writer, and what replicas may show meanwhile (P3, P4).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{Error, Isolation, TreeId};
use ledgerline_host::Link;
use ledgerline_log::Epoch;
use ledgerline_log::port::ReadError;
use ledgerline_protocol::codec;
use ledgerline_protocol::reads::feed::{Call, Notice, Probe};
use ledgerline_sim::cluster::{Above, Kind, Node};
use ledgerline_sim::events::Moment;
use ledgerline_sim::wire::Message;
use ledgerline_volume::status::Reason;
use ledgerline_volume::status::Role;

use crate::client::{engine, get, idle_engines, put};
use crate::stage::{MILLISECOND, SECOND, Stage, play, play_times, six_nodes, spare_nodes};

async fn successor_of(stage: &Stage, old: &Node) -> Node {
    stage.until("a successor opens", || stage.writer().is_some_and(|new| new != *old)).await;
    stage.writer().unwrap()
}

#[test]
fn fifteen_rivals_end_with_one_writer_after_one_failover() {
    play_times(
        3,
        |plan| plan.databases = 16,
        async |stage| {
            stage.writer().unwrap().kill();
            stage.until("all serve", || stage.is_serving()).await;
            stage.always("the epoch stays", 5 * SECOND, || stage.epoch() == Epoch(2)).await;
        },
    );
}

#[test]
fn failover_keeps_to_its_budget_of_timeouts() {
    type Stop = fn(&Node);
    let (kill, pause): (Stop, Stop) = (|node| node.kill(), |node| node.pause());
    for (stop, budget) in [(kill, 200 * MILLISECOND), (pause, 1500 * MILLISECOND)] {
        play(six_nodes, async |stage| {
            let (old, start) = (stage.writer().unwrap(), stage.sim.now());
            stop(&old);
            successor_of(stage, &old).await;
            stage.commit().await;
            assert!(stage.sim.now() - start < budget);
        });
    }
}

#[test]
fn a_punctual_writer_that_falls_silent_is_replaced_within_a_second() {
    play(six_nodes, async |stage| {
        stage.wait(60 * SECOND).await;
        let (old, start) = (stage.writer().unwrap(), stage.sim.now());
        old.pause();
        successor_of(stage, &old).await;
        stage.commit().await;
        assert!(stage.sim.now() - start < SECOND, "{:?}", stage.sim.now() - start);
    });
}

#[test]
fn a_writer_that_is_often_a_little_late_may_be_silent_for_a_second() {
    play(six_nodes, async |stage| {
        let writer = stage.writer().unwrap();
        for millis in [250, 250, 1000] {
            stage.wait(40 * SECOND).await;
            writer.pause();
            stage.wait(millis * MILLISECOND).await;
            writer.resume();
        }
        stage.always("the writer stays", 3 * SECOND, || stage.epoch() == Epoch(1)).await;
    });
}

#[test]
fn a_writer_that_is_cut_off_either_way_is_replaced_within_the_budget_and_knows_it_is_alone() {
    for (mute, deaf) in [(true, true), (true, false), (false, true)] {
        play(six_nodes, async |stage| {
            let (old, start, net) = (stage.writer().unwrap(), stage.sim.now(), stage.sim.net());
            for other in stage.all().iter().filter(|node| **node != old) {
                mute.then(|| net.cut(old.id(), other.id()));
                deaf.then(|| net.cut(other.id(), old.id()));
            }
            successor_of(stage, &old).await;
            stage.commit().await;
            stage.until("it knows", || old.database().unwrap().volume.is_cut_off()).await;
            // Of the three seconds, clients need the rest to find the successor.
            assert!(stage.sim.now() - start < 2500 * MILLISECOND, "{:?}", stage.sim.now() - start);
        });
    }
}

#[test]
fn a_writer_that_was_cut_off_carries_on_if_nobody_could_take_over() {
    play(six_nodes, async |stage| {
        let writer = stage.writer().unwrap();
        let is_cut_off = || writer.database().unwrap().volume.is_cut_off();
        stage.named("meta").power_off();
        stage.always("storage vouches for it", 5 * SECOND, || !is_cut_off()).await;
        stage.set_partition(std::slice::from_ref(&writer), true);
        stage.until("it is cut off", is_cut_off).await;
        stage.set_partition(std::slice::from_ref(&writer), false);
        stage.until("it is in touch", || !is_cut_off()).await;
        stage.commit().await;
        assert_eq!(stage.epoch(), Epoch(1));
    });
}

#[test]
fn a_switchover_goes_to_the_named_replica_and_keeps_the_commits_in_flight() {
    play(six_nodes, async |stage| {
        let (old, chosen, start) =
            (stage.writer().unwrap(), stage.replicas().remove(1), stage.sim.now());
        let in_flight = stage.append([0, 1]);
        old.database().unwrap().volume.hand_over(Some(chosen.name().into())).await.unwrap();
        assert_eq!(successor_of(stage, &old).await, chosen);
        stage.commit().await;
        assert!(stage.is_kept(in_flight) && stage.sim.now() - start < 500 * MILLISECOND);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_switchover_to_a_replica_that_has_just_restarted_goes_to_its_new_process() {
    play(six_nodes, async |stage| {
        // The two processes rank alike, so which is listed first is a matter of chance.
        for _ in 0..8 {
            stage.wait(2 * SECOND).await;
            let (old, chosen) = (stage.writer().unwrap(), stage.replicas().remove(0));
            stage.restart(std::slice::from_ref(&chosen));
            stage.until("it follows again", || stage.serves(&chosen)).await;
            let start = stage.sim.now();
            old.database().unwrap().volume.hand_over(Some(chosen.name().into())).await.unwrap();
            assert_eq!(successor_of(stage, &old).await, chosen);
            assert!(stage.sim.now() - start < 500 * MILLISECOND);
        }
    });
}

#[test]
fn a_healthy_writer_is_not_deposed_by_a_replica_that_cannot_see_it() {
    play(six_nodes, async |stage| {
        let (writer, blind) = (stage.writer().unwrap(), stage.replicas().remove(0));
        stage.sim.net().cut(writer.id(), blind.id());
        stage.always("the epoch stays", 20 * SECOND, || stage.epoch() == Epoch(1)).await;
        assert!(!stage.serves(&blind));
    });
}

#[test]
fn a_writer_that_is_left_with_three_copies_is_replaced_by_a_replica_that_reaches_five() {
    for replicas_are_cut_off in [false, true] {
        play(six_nodes, async |stage| {
            let old = stage.writer().unwrap();
            stage.named("a1").power_off();
            stage.commit().await;
            let replicas = stage.replicas().into_iter().filter(|_| replicas_are_cut_off);
            for node in stage.storage_in(2).into_iter().chain(replicas) {
                stage.sim.net().cut(old.id(), node.id());
            }
            let replaced = || stage.writer().is_some_and(|new| new != old);
            assert!(stage.within(6 * SECOND, replaced).await, "{}", stage.describe());
            stage.commit().await;
            stage.always("the epoch stays", 20 * SECOND, || stage.epoch() == Epoch(2)).await;
        });
    }
}

#[test]
fn two_nodes_that_each_reach_three_copies_do_not_keep_out_one_that_reaches_six() {
    play(six_nodes, async |stage| {
        let (old, replicas, net) = (stage.writer().unwrap(), stage.replicas(), stage.sim.net());
        let (rival, sound) = (&replicas[0], &replicas[1]);
        stage.commit().await;
        stage.nodes("a1 b1 c1").iter().for_each(|node| net.cut(old.id(), node.id()));
        stage.nodes("a2 b2 c2").iter().for_each(|node| net.cut(rival.id(), node.id()));
        net.cut(old.id(), rival.id());
        // So that the rival is the first to claim.
        sound.pause();
        stage.until("the rival claims", || stage.epoch() > Epoch(1)).await;
        sound.resume();
        let leads = || stage.writer().as_ref() == Some(sound);
        assert!(stage.within(20 * SECOND, leads).await, "{}", stage.describe());
        stage.commit().await;
        stage.always("it stays the writer", 20 * SECOND, leads).await;
    });
}

/// The two see each other, so each finds the other stuck when the third does, and the third gives
/// them a start.
#[test]
fn two_nodes_that_each_reach_three_copies_do_not_keep_out_a_last_resort_that_reaches_six() {
    play(
        |plan| plan.last_resorts = 1,
        async |stage| {
            let (sound, net) = (stage.named("db1"), stage.sim.net());
            let follows = || stage.writer().is_some_and(|writer| writer != sound);
            stage.until("another node is the writer", follows).await;
            stage.commit().await;
            for (database, away) in [("db2", "a1 b1 c1"), ("db3", "a2 b2 c2")] {
                let database = stage.named(database);
                stage.nodes(away).iter().for_each(|node| net.cut(database.id(), node.id()));
            }
            let leads = || stage.writer().as_ref() == Some(&sound);
            assert!(
                stage.within(300 * SECOND, leads).await,
                "the node that reaches six copies is kept out: {}",
                stage.describe()
            );
        },
    );
}

#[test]
fn a_writer_with_five_copies_is_not_deposed_by_a_replica_that_sees_only_three_of_them() {
    play(six_nodes, async |stage| {
        let (writer, blind, net) =
            (stage.writer().unwrap(), stage.replicas().remove(0), stage.sim.net());
        stage.nodes("a1 a2").iter().for_each(|node| net.cut(blind.id(), node.id()));
        net.cut(writer.id(), stage.named("c1").id());
        net.cut(writer.id(), blind.id());
        stage.always("the epoch stays", 20 * SECOND, || stage.epoch() == Epoch(1)).await;
    });
}

#[test]
fn a_writer_with_three_copies_is_not_deposed_by_a_replica_that_has_no_more() {
    play(six_nodes, async |stage| {
        stage.power_off(&stage.nodes("a1 c1 c2"));
        stage.always("the epoch stays", 20 * SECOND, || stage.epoch() == Epoch(1)).await;
        stage.heal_and_audit().await;
        assert_eq!(stage.epoch(), Epoch(1));
    });
}

#[test]
fn a_woken_writer_acknowledges_nothing_reads_nothing_stale_and_rejoins() {
    play(idle_engines, async |stage| {
        let old = stage.writer().unwrap();
        put(&old, "key", "old").await.unwrap();
        old.pause();
        put(&successor_of(stage, &old).await, "key", "new").await.unwrap();
        old.resume();
        let (read, written) = futures::join!(get(&old, "key"), put(&old, "key", "late"));
        assert!(read.is_err() && written.is_err(), "{read:?} {written:?}");
        stage.until("it rejoins", || stage.is_serving()).await;
        assert_eq!(get(&old, "key").await.unwrap(), "new");
        assert_eq!(put(&old, "key", "later").await, Err(Error::ReadOnly));
    });
}

#[test]
fn a_replica_refuses_reads_just_after_a_pause() {
    play(idle_engines, async |stage| {
        let replica = stage.replicas().remove(0);
        replica.pause();
        put(&stage.writer().unwrap(), "key", "new").await.unwrap();
        stage.wait(1100 * MILLISECOND).await;
        replica.resume();
        assert!(
            matches!(get(&replica, "key").await, Err(Error::Stale { lag: Some(lag) }) if lag > SECOND)
        );
        stage.until("it serves again", || stage.serves(&replica)).await;
        assert_eq!(get(&replica, "key").await.unwrap(), "new");
    });
}

#[test]
fn a_replica_cut_off_together_with_a_deposed_writer_refuses_reads() {
    play(idle_engines, async |stage| {
        let (old, stranded) = (stage.writer().unwrap(), stage.replicas().remove(0));
        stage.set_partition(
            &[stage.storage_in(0), vec![old.clone(), stranded.clone()]].concat(),
            true,
        );
        put(&successor_of(stage, &old).await, "key", "new").await.unwrap();
        assert!(matches!(get(&stranded, "key").await, Err(Error::Stale { .. })));
        assert!(get(&old, "key").await.is_err());
    });
}

#[test]
fn a_promoted_replica_does_not_keep_a_cache_that_is_behind_the_cut() {
    play(idle_engines, async |stage| {
        let old = stage.writer().unwrap();
        put(&old, "seen", "1").await.unwrap();
        stage.wait(SECOND).await;
        for replica in stage.replicas() {
            assert_eq!(get(&replica, "seen").await.unwrap(), "1");
            stage.sim.net().cut(old.id(), replica.id());
        }
        put(&old, "missed", "2").await.unwrap();
        old.power_off();
        let new = successor_of(stage, &old).await;
        put(&new, "next", "3").await.unwrap();
        stage.until("all serve", || stage.is_serving()).await;
        for node in stage.of_kind(Kind::Database).iter().filter(|node| **node != old) {
            assert_eq!(get(node, "missed").await.unwrap(), "2");
        }
    });
}

#[test]
fn an_ordered_commit_is_never_refused_and_its_readers_rollback_waits_for_it() {
    play(idle_engines, async |stage| {
        let old = stage.writer().unwrap();
        put(&old, "key", "durable").await.unwrap();
        stage.set_partition(std::slice::from_ref(&old), true);
        let client = engine(&old).connect(0);
        let mut writing = client.begin(Isolation::ReadCommitted);
        writing.put(TreeId::CATALOG, b"key", b"ordered").await.unwrap();
        let commit = writing.commit().await.unwrap();
        client.cancel();

        let mut reading = engine(&old).connect(1).begin(Isolation::ReadCommitted);
        let snapshot = reading.statement().unwrap();
        let seen = reading.get(&snapshot, TreeId::CATALOG, b"key").await.unwrap();
        assert_eq!(seen.as_deref(), Some(&b"ordered"[..]));
        let rollback = reading.rollback();
        stage
            .always("both replies wait", 5 * SECOND, || {
                commit.check().or(rollback.check()).is_none()
            })
            .await;

        stage.set_partition(std::slice::from_ref(&old), false);
        assert_eq!(commit.wait().await, Err(Error::OutcomeUnknown));
        assert_eq!(rollback.wait().await, Err(Error::Deposed));
    });
}

#[test]
fn a_writer_that_was_taken_for_dead_answers_no_read_in_the_rest_of_its_lease() {
    play(
        |plan| {
            idle_engines(plan);
            plan.databases = 2;
        },
        async |stage| {
            // The replica decides to claim, and is held up until the writer is well again.
            let old = stage.writer().unwrap();
            put(&old, "key", "old").await.unwrap();
            old.pause();
            let claimant = stage.node(stage.events.next(Moment::Claims).await.unwrap());
            claimant.pause();
            old.resume();
            stage.wait(2 * SECOND).await;
            assert!(stage.serves(&old));
            stage.set_partition(std::slice::from_ref(&old), true);
            claimant.resume();
            stage.until("it claims", || stage.epoch() == Epoch(2)).await;
            put(&successor_of(stage, &old).await, "key", "new").await.unwrap();
            assert!(stage.serves(&old), "the old lease still runs");
            let mend = async {
                stage.wait(SECOND).await;
                assert!(!stage.serves(&old));
                stage.set_partition(std::slice::from_ref(&old), false);
            };
            let engine = crate::client::engine(&old);
            let login = async {
                _ = engine.confirm_readable().await;
                assert!(!stage.serves(&old), "it took a login as the writer");
            };
            let (read, (), ()) = futures::future::join3(get(&old, "key"), login, mend).await;
            assert!(read.is_err(), "{read:?}");
        },
    );
}

#[test]
fn a_writer_steps_down_for_a_claimant_that_died_before_fencing_it() {
    play(six_nodes, async |stage| {
        let old = stage.writer().unwrap();
        stage.lose(|sent| matches!(&sent.message, Message::ToStorage(request) if request.view.epoch == Epoch(2)));
        old.pause();
        stage.until("a replica claims", || stage.epoch() == Epoch(2)).await;
        stage.power_off(
            &stage
                .of_kind(Kind::Database)
                .into_iter()
                .filter(|node| *node != old)
                .collect::<Vec<_>>(),
        );
        old.resume();
        stage.until("it steps down", || old.status().unwrap().role != Role::Writer).await;
        stage.stop_steering();
        // Repair needs a leader that can record.
        stage.wipe(&stage.nodes("a1"));
        stage.heal_and_audit().await;
    });
}

#[test]
fn commits_and_replicas_go_on_while_the_metadata_store_is_down() {
    play(six_nodes, async |stage| {
        stage.named("meta").power_off();
        let (longest, ()) = futures::join!(
            stage.longest_commit(15 * SECOND),
            stage.always("all serve", 15 * SECOND, || stage.is_serving()),
        );
        assert!(longest < 20 * MILLISECOND);
    });
}

#[test]
fn a_stopped_replica_neither_slows_commits_nor_holds_the_floor_beyond_its_lease() {
    play_times(2, six_nodes, async |stage| {
        stage.commit().await;
        stage.wait(SECOND).await;
        let replica = stage.replicas().remove(0);
        let Above::Pages(client) = replica.database().unwrap().above else { unreachable!() };
        let point = client.point().unwrap();
        stage.longest_commit(15 * SECOND).await;
        assert!(client.read(0, point.clone()).await.is_ok(), "a live replica holds its snapshot");

        replica.pause();
        assert!(stage.longest_commit(Duration::from_secs(25)).await < 20 * MILLISECOND);
        replica.resume();
        assert_eq!(client.read(0, point).await.err(), Some(ReadError::TooOld));
    });
}

#[test]
fn a_deposed_writer_does_not_acknowledge_a_commit_that_changes_none_of_its_pages() {
    play(idle_engines, async |stage| {
        let (old, key) = (stage.writer().unwrap(), b"key");
        // Not in the catalog, whose every commit is logged.
        let mut creating = engine(&old).connect(0).begin(Isolation::ReadCommitted);
        let tree = creating.create_tree().await.unwrap();
        creating.commit().await.unwrap().wait().await.unwrap();
        let set = async |node: &Node, value: &[u8]| {
            let mut transaction = engine(node).connect(0).begin(Isolation::ReadCommitted);
            transaction.put(tree, key, value).await.unwrap();
            transaction.commit().await.unwrap()
        };
        set(&old, b"open").await.wait().await.unwrap();

        stage.set_partition(std::slice::from_ref(&old), true);
        set(&successor_of(stage, &old).await, b"frozen").await.wait().await.unwrap();
        let reopening = set(&old, b"open").await;
        stage.always("the reply waits", SECOND, || reopening.check().is_none()).await;
        stage.set_partition(std::slice::from_ref(&old), false);
        assert_eq!(reopening.wait().await, Err(Error::OutcomeUnknown));
    });
}

#[test]
fn a_replica_does_not_follow_another_volumes_writer_at_its_own_writers_address() {
    play_times(1, six_nodes, async |stage| {
        // To this writer, such a replica is one that expects another claim.
        let leader = stage.recorded().unwrap().leader.clone();
        for (claim, is_fed) in [(leader.nonce, true), (!leader.nonce, false)] {
            let (sender, mut notices) = tokio::sync::mpsc::unbounded_channel();
            let inbox = move |_: &Link, frame: Bytes| _ = sender.send(frame);
            let link = stage.bystander_host.network.dial(&leader.address, Arc::new(inbox));
            link.send(codec::encode(&Call::Probe(Probe {
                claim,
                reader: claim,
                ..Probe::default()
            })));
            let first: Notice = codec::decode(&notices.recv().await.unwrap()).unwrap();
            assert_eq!(first != Notice::NotLeader, is_fed);
        }
    });
}

/// No node reaches four copies. What the replica has over the writer is a disk with no vote.
#[test]
fn a_writer_that_cannot_reach_the_only_spare_disk_is_replaced_by_a_replica_that_can() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (writer, emptied) = (stage.writer().unwrap(), stage.named("b2"));
        stage.power_off(&stage.storage_in(0));
        stage.sim.net().cut(emptied.id(), writer.id());
        stage.wipe(std::slice::from_ref(&emptied));
        stage.boot(&emptied);
        stage.wait(2 * SECOND).await;
        let serves = stage.within(90 * SECOND, || stage.is_serving()).await;
        assert!(serves, "nobody repairs");
    });
}

#[test]
pub fn a_writer_that_is_making_a_fourth_copy_is_not_replaced_for_a_spare_that_it_cannot_reach() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        let [_, unreached] = [1, 1].map(|zone| stage.add(Kind::Storage, zone));
        stage.sim.net().cut(unreached.id(), writer.id());
        stage.power_off(&[stage.storage_in(0), stage.nodes("b2")].concat());
        stage.declare_lost(&stage.named("b2")).await;
        stage.lose(|sent| sent.is_between_peers());
        stage.always("the writer stays", 40 * SECOND, || stage.epoch() == epoch).await;
        stage.stop_steering();
        stage.commit().await;
        assert_eq!(stage.epoch(), epoch);
    });
}

/// The leader has its cut, and needs only the link. A successor would doubt the restarted disk.
#[test]
pub fn a_holder_that_cannot_reach_the_spare_is_not_replaced_by_one_that_would_need_an_operator() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        let (old, voters) = (stage.writer().unwrap(), stage.voters(0));
        let spare = stage.storage_in(1).into_iter().find(|it| !voters.contains(it)).unwrap();
        let databases = stage.of_kind(Kind::Database);
        databases.iter().for_each(|node| stage.sim.net().cut(spare.id(), node.id()));
        stage.power_off(&[stage.storage_in(0), vec![voters[2].clone(), old]].concat());
        stage.declare_lost(&voters[2]).await;
        let is_copying =
            || stage.blockage().is_some_and(|it| it.reason == Reason::CutShortOfCopies);
        stage.until("a successor has its cut", is_copying).await;
        let leader = stage.leader().unwrap();
        voters[4].kill();
        stage.boot(&voters[4]);
        stage.replicas().iter().for_each(|node| stage.sim.net().mend(spare.id(), node.id()));
        stage.wait(30 * SECOND).await;
        stage.sim.net().mend(spare.id(), leader.id());
        stage.commit().await;
    });
}

/// With two copies the writer may seat nobody (R8), though it has begun a fourth.
#[test]
pub fn a_writer_that_reaches_two_of_the_last_three_copies_is_replaced_by_a_replica_that_reaches_all()
 {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (writer, third) = (stage.writer().unwrap(), stage.named("b1"));
        stage.sim.net().cut(third.id(), writer.id());
        stage.sim.net().cut(writer.id(), third.id());
        stage.power_off(&stage.nodes("a1 a2 b2"));
        stage.declare_lost(&stage.named("b2")).await;
        stage.add(Kind::Storage, 0);
        let lsn = stage.append(0..3);
        let is_replaced = || stage.writer().is_some_and(|it| it != writer);
        let goes_on = stage.within(60 * SECOND, || stage.is_kept(lsn) || is_replaced()).await;
        assert!(goes_on, "nobody repairs");
        stage.commit().await;
    });
}

#[test]
pub fn nodes_that_each_reach_a_third_copy_of_their_own_do_not_oust_each_other_for_ever() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
        let databases = stage.of_kind(Kind::Database);
        for node in &databases {
            let unreached = stage.named(if *node == writer { "b1" } else { "b2" });
            stage.sim.net().cut(unreached.id(), node.id());
            stage.sim.net().cut(node.id(), unreached.id());
        }
        stage.power_off(&stage.storage_in(0));
        stage.declare_lost(&stage.named("a1")).await;
        stage.add(Kind::Storage, 0);
        stage.lose(|sent| sent.is_between_peers());
        stage.append(0..3);
        stage.wait(200 * SECOND).await;
        assert!(stage.epoch().0 - epoch.0 <= databases.len() as u32, "{:?}", stage.epoch());
        stage.stop_steering();
        stage.until("the fourth copy is made", || stage.blockage().is_none()).await;
        stage.commit().await;
    });
}

#[test]
fn a_writer_without_replicas_keeps_its_sessions_through_a_stall_of_storage_and_the_store() {
    let alone = |plan: &mut ledgerline_sim::plan::Plan| plan.databases = 1;
    play(alone, async |stage| {
        let volume = stage.writer().unwrap().database().unwrap().volume;
        let stalled = [stage.of_kind(Kind::Storage), stage.nodes("meta")].concat();
        stalled.iter().for_each(|node| node.pause());
        stage.always("it keeps its sessions", 5 * SECOND, || !volume.is_cut_off()).await;
    });
}

#[test]
fn a_writer_keeps_its_sessions_through_a_stall_only_while_every_replica_follows_it() {
    play(six_nodes, async |stage| {
        let volume = stage.writer().unwrap().database().unwrap().volume;
        stage.until("replicas follow", || volume.status().replicas.len() == 2).await;
        let replica = stage.replicas().remove(0);
        let stalled = [stage.of_kind(Kind::Storage), stage.nodes("meta")].concat();
        stalled.iter().for_each(|node| node.pause());
        stage.always("it keeps its sessions", 5 * SECOND, || !volume.is_cut_off()).await;
        stage.set_partition(&[replica], true);
        assert!(stage.within(SECOND, || volume.is_cut_off()).await);
    });
}
