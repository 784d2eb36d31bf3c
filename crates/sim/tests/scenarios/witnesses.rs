//! What a change of voters waits for, and what it does not (R13).

use std::time::Duration;

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::metadata::VOLUME_KEY;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_sim::wire::Message;
use ledgerline_simhost::Fate;
use ledgerline_volume::admin;
use ledgerline_volume::status::Reason;

use crate::stage::{
    MILLISECOND, SECOND, Stage, disjoint_groups, nine_nodes, play, play_from_the_start, play_times,
    six_nodes, spare_nodes,
};

const ZONE_AND_NODE: &str = "b1 c1 c2 c3";
/// Repair's grace, the copy, and a failover.
const REPAIR_TIME: Duration = Duration::from_secs(6);

/// On six nodes, the three that are left are just what a copy of the metadata could have too.
async fn lose_half_of_six_nodes(stage: &Stage, with_writer: bool) -> Lsn {
    let acknowledged = stage.commit().await;
    stage.power_off(&stage.nodes("b1 c1 c2"));
    if with_writer {
        stage.writer().unwrap().power_off();
    }
    stage.add(Kind::Storage, 1);
    let reason = || stage.blockage().map(|it| it.reason);
    stage.until("it says why it waits", || reason() == Some(Reason::FormerVotersMissing)).await;
    assert_eq!(stage.blockage().unwrap().nodes, ["b1", "c1", "c2"]);
    let generation = stage.recorded().unwrap().generation;
    let is_unchanged = || stage.recorded().unwrap().generation == generation;
    stage.always("no learner is seated", 30 * SECOND, is_unchanged).await;
    assert!(stage.blockage().unwrap().to_string().contains("declare-lost"));
    acknowledged
}

#[test]
fn three_of_six_voters_wait_for_a_fourth_with_its_disk_or_without_or_for_an_operator() {
    let remedies: [fn(&Stage, &Node); 2] = [
        |stage, node| stage.boot(node),
        |stage, node| {
            node.drive().wipe();
            stage.boot(node);
        },
    ];
    for with_writer in [false, true] {
        for remedy in remedies.map(Some).into_iter().chain([None]) {
            play_times(2, six_nodes, async |stage| {
                let acknowledged = lose_half_of_six_nodes(stage, with_writer).await;
                match remedy {
                    Some(remedy) => remedy(stage, &stage.named("c1")),
                    None => stage.declare_lost(&stage.named("c1")).await,
                }
                stage.commit().await;
                assert!(stage.is_kept(acknowledged));
                stage.heal_and_audit().await;
            });
        }
    }
}

/// Each of these takes away whoever has seen the store run, or makes it look restored.
#[test]
fn nine_nodes_repair_a_zone_and_a_node_unaided_whatever_befalls_the_store_and_the_databases() {
    for (store_is_off, databases_are_off) in [(0, 0), (2, 0), (2, 8), (15, 0), (2, 60)] {
        play_times(3, nine_nodes, async |stage| {
            let (acknowledged, databases) = (stage.commit().await, stage.of_kind(Kind::Database));
            stage.wait(2 * SECOND).await;
            stage.power_off(&[stage.nodes(ZONE_AND_NODE), stage.nodes("meta")].concat());
            stage.power_off(&databases);
            stage.wait(store_is_off * SECOND).await;
            stage.restart(&stage.nodes("meta"));
            stage.wait(databases_are_off * SECOND).await;
            stage.restart(&databases[..1]);
            stage.commit().await;
            assert_eq!(stage.last_cut(), acknowledged);
        });
    }
}

#[test]
fn a_silent_database_node_does_not_prolong_the_wait_after_a_zone_and_a_node() {
    for is_writer in [false, true] {
        play(nine_nodes, async |stage| {
            stage.commit().await;
            let silent = if is_writer { stage.writer() } else { stage.replicas().pop() }.unwrap();
            stage.power_off(&[stage.nodes(ZONE_AND_NODE), vec![silent]].concat());
            let began = stage.sim.now();
            stage.commit().await;
            assert!(stage.sim.now() - began < REPAIR_TIME, "{:?}", stage.sim.now() - began);
        });
    }
}

/// Whatever it was recording, and whether or not that lands.
#[test]
fn a_zone_and_a_node_are_repaired_whichever_write_the_leader_dies_in() {
    let fates = [Unsure::Lands, Unsure::ArrivesAfter(SECOND), Unsure::ArrivesAfter(8 * SECOND)];
    for (fatal, fate) in (1..=8).flat_map(|write| fates.map(|fate| (write, fate))) {
        play_times(1, nine_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            stage.power_off(&stage.nodes(ZONE_AND_NODE));
            stage.writer().unwrap().kill();
            let (mut writes, (reach, mut reached)) = (0, tokio::sync::mpsc::channel(1));
            *stage.write_fault.lock() = Some(Box::new(move |machine, key| {
                writes += usize::from(key == VOLUME_KEY);
                (key == VOLUME_KEY && writes == fatal).then(|| {
                    _ = reach.try_send(machine);
                    fate
                })
            }));
            if let Some(Some(leader)) = stage.sim.timeout(20 * SECOND, reached.recv()).await {
                stage.wait(5 * MILLISECOND).await;
                stage.node(leader).power_off();
            }
            *stage.write_fault.lock() = None;
            stage.restart(&[stage.of_kind(Kind::Database), stage.nodes("meta")].concat());
            stage.commit().await;
            assert!(stage.is_kept(acknowledged));
        });
    }
}

/// Once a change is witnessed its former voters are not needed, though other groups are still copying.
#[test]
fn a_group_that_has_been_repaired_survives_the_loss_of_another_node_with_the_writer() {
    play(nine_nodes, async |stage| {
        stage.commit().await;
        stage.power_off(&stage.nodes(ZONE_AND_NODE));
        let acknowledged = stage.commit().await;
        stage.wait(SECOND).await;
        assert!(stage.recorded().unwrap().former_voters.is_empty());
        stage.power_off(&[stage.named("a1"), stage.writer().unwrap()]);
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

/// Five replies made up for the two rebooted machines, and that stays so when two of the five fall silent.
#[test]
fn disks_that_were_doubtful_witness_the_changes_of_a_recovery_that_has_its_cut() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let kept = stage.crash_with(&[(&[0, 1, 2], &stage.nodes("c1"))]).await[0];
        stage.lose(|sent| sent.is_between_peers());
        stage.power_off(&stage.nodes("b1 b2"));
        stage.wipe(&stage.nodes("a1"));
        stage.restart(&stage.nodes("a1 b1 b2"));
        let reason = || stage.blockage().map(|it| it.reason);
        stage.until("a successor has its cut", || reason() == Some(Reason::CutShortOfCopies)).await;
        stage.power_off(&stage.nodes("a2 c2"));
        stage.wait(2 * SECOND).await;
        stage.stop_steering();
        stage.commit().await;
        assert_eq!(stage.last_cut(), kept);
    });
}

/// The writer still reaches four of the new voters, so nothing else speaks against it.
#[test]
fn a_writer_that_loses_its_links_to_witnesses_is_replaced_by_a_replica_that_has_them() {
    play(spare_nodes, async |stage| {
        let (acknowledged, writer) = (stage.commit().await, stage.writer().unwrap());
        let (voters, generation) = (stage.voters(0), stage.recorded().unwrap().generation);
        let (unreached, writer_id) = ([0, 2, 4].map(|seat| voters[seat].id()), writer.id());
        let mut is_cut = false;
        stage.lose(move |sent| {
            is_cut |= matches!(&sent.message, Message::ToStorage(it)
                if sent.from == writer_id && it.view.generation.number > generation.number);
            is_cut && sent.from == writer_id && unreached.contains(&sent.to)
        });
        admin::drain(&*stage.bystander, voters[0].name()).await.unwrap();
        stage.until("a replica takes over", || stage.writer().is_some_and(|it| it != writer)).await;
        stage.commit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
fn commits_on_new_seats_do_not_wait_for_the_store() {
    play(nine_nodes, async |stage| {
        stage.commit().await;
        let generation = stage.recorded().unwrap().generation;
        stage.power_off(&[stage.nodes(ZONE_AND_NODE), stage.replicas()].concat());
        let lsn = stage.append(0..3);
        let is_repaired = || stage.segments_on(&stage.named("b1")) == 0;
        while !is_repaired() {
            stage.wait(MILLISECOND / 10).await;
        }
        stage.wait(MILLISECOND / 2).await;
        stage.named("meta").power_off();
        assert_ne!(stage.recorded().unwrap().generation, generation);
        assert!(stage.within(SECOND, || stage.is_kept(lsn)).await);
    });
}

/// No voter changes, and every group keeps five copies.
#[test]
fn a_successor_that_has_just_started_commits_without_the_store() {
    play(disjoint_groups, async |stage| {
        stage.commit().await;
        stage.power_off(&[0, 1, 2].map(|group| stage.voters(group).remove(2 * group as usize)));
        let writer = stage.writer().unwrap();
        stage.restart(&stage.replicas());
        stage.wait(SECOND).await;
        writer.power_off();
        stage.until("there is a successor", || stage.writer().is_some_and(|it| it != writer)).await;
        stage.named("meta").power_off();
        let lsn = stage.append([0]);
        assert!(stage.within(SECOND, || stage.is_kept(lsn)).await, "commits wait for the store");
    });
}

/// Two groups lose three voters each, six seconds apart, and a replica is dead.
async fn lose_two_other_groups_in_turn(stage: &Stage) {
    stage.commit().await;
    stage.replicas()[0].power_off();
    stage.power_off(&stage.voters(1)[..3]);
    let (later, sim) = (stage.voters(2), stage.sim.clone());
    stage.sim.spawn(async move {
        sim.sleep(6 * SECOND).await;
        later[..3].iter().for_each(|node| node.power_off());
    });
}

#[test]
fn the_repair_of_other_groups_holds_no_commit_up() {
    play(disjoint_groups, async |stage| {
        lose_two_other_groups_in_turn(stage).await;
        let end = stage.sim.now() + 25 * SECOND;
        while stage.sim.now() < end {
            let lsn = stage.append([0]);
            assert!(stage.within(SECOND, || stage.is_kept(lsn)).await, "a commit waits");
            stage.wait(40 * MILLISECOND).await;
        }
    });
}

#[test]
fn a_commit_does_not_wait_for_later_changes_of_seats() {
    play(disjoint_groups, async |stage| {
        lose_two_other_groups_in_turn(stage).await;
        let lsn = stage.append([1]);
        assert!(stage.within(REPAIR_TIME, || stage.is_kept(lsn)).await);
    });
}

#[test]
fn a_dead_replica_holds_no_commit_up_while_a_zone_is_replaced() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        stage.replicas()[0].power_off();
        let lost = stage.voters(0)[..2].to_vec();
        stage.power_off(&lost);
        stage.add(Kind::Storage, 0);
        let longest = stage.longest_commit(45 * SECOND).await;
        assert!(lost.iter().all(|node| stage.segments_on(node) == 0));
        assert!(longest < SECOND, "a commit waited {longest:?}");
    });
}

/// A copy from before a failover stands in for the store, until the only replica has found it old. The
/// right store comes back just as the writer is lost with a zone and a node.
#[test]
fn three_copies_suffice_for_a_replica_that_has_seen_a_restore_undone() {
    play(nine_nodes, async |stage| {
        let (meta, epoch) = (stage.named("meta"), stage.epoch());
        let old_image = meta.drive().image();
        stage.restart(&[stage.writer().unwrap()]);
        stage.until("there is a failover", || stage.epoch() > epoch && stage.is_serving()).await;
        let kept = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let (writer, replica) = (stage.writer().unwrap(), stage.replicas().remove(0));
        stage.power_off(&[&stage.replicas()[1..], std::slice::from_ref(&meta)].concat());

        // A replica looks at the store only while it misses the writer.
        let feed = [writer.id(), replica.id()];
        stage.lose(move |sent| [sent.from, sent.to] == feed);
        let current_image = meta.drive().image();
        stage.referee().metadata_is_old = true;
        meta.drive().restore(&old_image);
        stage.boot(&meta);
        let finds_it_old = || replica.status().unwrap().old_metadata.is_some();
        stage.until("it sees the restore", finds_it_old).await;
        stage.power_off(&[stage.nodes(ZONE_AND_NODE), vec![writer, meta.clone()]].concat());
        stage.stop_steering();
        meta.drive().restore(&current_image);
        stage.boot(&meta);
        stage.commit().await;
        assert_eq!(stage.last_cut(), kept);
    });
}

/// Every answer of the store to a database node takes so long.
fn slow_the_store(stage: &Stage, delay: Duration) {
    let store = stage.named("meta").id();
    let databases = Vec::from_iter(stage.of_kind(Kind::Database).iter().map(|node| node.id()));
    stage.steer(move |sent| {
        let is_late = sent.from == store && databases.contains(&sent.to);
        if is_late { Fate::Delay(delay) } else { Fate::Pass }
    });
}

#[test]
fn a_volume_is_made_on_a_slow_store() {
    for delay in [1100, 1400, 1800] {
        play_from_the_start(3, six_nodes, async |stage| {
            slow_the_store(stage, delay * MILLISECOND);
            let opens = stage.within(120 * SECOND, || stage.writer().is_some()).await;
            assert!(opens && stage.epoch() == Epoch(1), "the maker does not open the volume");
        });
    }
}

#[test]
fn three_copies_suffice_for_a_new_process_on_a_slow_store() {
    play(nine_nodes, async |stage| {
        stage.commit().await;
        slow_the_store(stage, 1800 * MILLISECOND);
        stage.wait(20 * SECOND).await;
        stage.power_off(&stage.nodes(ZONE_AND_NODE));
        stage.restart(&stage.of_kind(Kind::Database));
        let opens = stage.within(300 * SECOND, || stage.writer().is_some()).await;
        assert!(opens, "no recovery ends");
    });
}

#[test]
fn a_failover_ends_on_a_very_slow_store() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        slow_the_store(stage, 3 * SECOND);
        stage.wait(20 * SECOND).await;
        stage.writer().unwrap().power_off();
        let opens = stage.within(300 * SECOND, || stage.writer().is_some()).await;
        assert!(opens, "no recovery ends");
    });
}

/// The new voters would do for a cut. But a rival on the former ones could be known to the silent nodes and
/// to the rebooted disk alone.
#[test]
fn a_rebooted_disk_is_not_the_third_witness_of_a_predecessors_change() {
    play(nine_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        stage.wait(2 * SECOND).await;
        let writer = stage.writer().unwrap();
        stage.power_off(&stage.nodes(ZONE_AND_NODE));
        let is_unwitnessed = || !stage.recorded().unwrap().former_voters.is_empty();
        while !is_unwitnessed() {
            stage.wait(MILLISECOND / 10).await;
        }
        stage.power_off(&[writer, stage.named("a1")]);
        stage.boot(&stage.named("a1"));
        stage.always("the change waits for its witnesses", 30 * SECOND, is_unwitnessed).await;
        stage.vouch(&stage.nodes("a1")).await;
        stage.commit().await;
        assert!(stage.is_kept(acknowledged));
    });
}

/// `declare-lost` cannot be undone, so it is advised only where nothing else would end the wait.
#[test]
fn no_operator_is_asked_for_while_a_zone_and_a_node_are_being_replaced_unaided() {
    play(nine_nodes, async |stage| {
        stage.commit_many(20).await;
        // The witnesses answer, but slowly.
        stage.sim.net().set_extra_latency(stage.named("a1").id(), 150 * MILLISECOND);
        stage.power_off(&stage.nodes(ZONE_AND_NODE));
        stage.writer().unwrap().power_off();
        let mut has_waited_for_witnesses = false;
        let has_opened = || {
            if let Some(blockage) = stage.blockage() {
                assert!(!blockage.to_string().contains("declare-lost"), "{blockage}");
                has_waited_for_witnesses |= blockage.reason == Reason::FormerVotersMissing;
            }
            stage.writer().is_some()
        };
        stage.until("a replica has taken over", has_opened).await;
        assert!(has_waited_for_witnesses);
    });
}
