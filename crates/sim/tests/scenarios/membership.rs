//! Changing who holds a group (R8).

use ledgerline_log::{Epoch, PAGE_SIZE};
use ledgerline_protocol::metadata::VOLUME_KEY;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::events::Moment;
use ledgerline_sim::plan::Plan;
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_volume::admin;

use crate::stage::{MILLISECOND, SECOND, Stage, play, play_times, six_nodes, spare_nodes};

fn twelve_groups(plan: &mut Plan) {
    (plan.groups, plan.nodes_by_zone) = (12, [3; 3]);
}

/// Drains a voter while peers cannot talk, and returns its learner, which therefore stays empty.
async fn empty_learner_for(stage: &Stage, voter: &Node) -> Node {
    stage.commit().await;
    stage.lose(|sent| sent.is_between_peers());
    admin::drain(&*stage.bystander, voter.name()).await.unwrap();
    stage.until("there is a learner", || !stage.learners().is_empty()).await;
    stage.wait(2 * SECOND).await;
    stage.learners().remove(0)
}

#[test]
fn an_empty_learner_has_no_vote_in_recovery() {
    play(spare_nodes, async |stage| {
        let voters = stage.voters(0);
        empty_learner_for(stage, &voters[0]).await;
        let acknowledged = stage.commit_without(&voters[4..]).await;
        // One that has the commit answers just long enough for a replica to claim.
        stage.writer().unwrap().kill();
        voters[1..4].iter().for_each(|node| node.pause());
        stage.events.next(Moment::Claims).await.unwrap();
        voters[0].pause();
        stage
            .always("nothing is cut", 10 * SECOND, || {
                stage.last_cut() < acknowledged && stage.writer().is_none()
            })
            .await;
        voters.iter().for_each(|node| node.resume());
        stage.heal_and_audit().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
pub fn an_unrecorded_learner_does_not_help_confirm_a_deposed_writer() {
    play(spare_nodes, async |stage| {
        let voters = stage.voters(0);
        let learner = empty_learner_for(stage, &voters[5]).await;
        let (old, stranded) = (stage.writer().unwrap(), stage.replicas().remove(0));
        stage.set_partition(
            &[&voters[..3], &[learner, old.clone(), stranded.clone()]].concat(),
            true,
        );
        stage.stop_steering();
        stage.declare_lost(&voters[0]).await;
        stage.until("a successor opens", || stage.writer().is_some_and(|new| new != old)).await;
        stage.commit().await;
        stage
            .always("neither serves", 5 * SECOND, || {
                !stage.serves(&old) && !stage.serves(&stranded)
            })
            .await;
    });
}

#[test]
fn a_metadata_write_that_arrives_after_later_ones_does_not_bring_back_its_voters() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        // Every other write is reported as timed out, and arrives long after its repeat.
        let mut writes = 0;
        *stage.write_fault.lock() = Some(Box::new(move |_, key| {
            writes += u32::from(key == VOLUME_KEY);
            (key == VOLUME_KEY && writes % 2 == 1).then_some(Unsure::ArrivesAfter(3 * SECOND))
        }));
        let leaving = [0, 2, 4].map(|index| stage.voters(0).remove(index));
        for node in &leaving {
            admin::drain(&*stage.bystander, node.name()).await.unwrap();
            stage.until("it is drained", || stage.segments_on(node) == 0).await;
        }
        *stage.write_fault.lock() = None;
        let acknowledged = stage.commit().await;
        stage.wait(4 * SECOND).await;
        assert_eq!(stage.epoch(), Epoch(1));
        stage.power_off(&[&leaving[..], &[stage.writer().unwrap()]].concat());
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
fn a_lost_zone_is_not_rebuilt_in_the_other_two() {
    let impatient = |plan: &mut Plan| {
        twelve_groups(plan);
        plan.repair.away_grace = SECOND;
    };
    play_times(2, impatient, async |stage| {
        stage.wipe(&stage.storage_in(2));
        stage.longest_commit(10 * SECOND).await;
        assert!(stage.learners().is_empty());
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_node_that_is_briefly_away_is_caught_up_and_one_that_stays_away_is_replaced() {
    play_times(2, twelve_groups, async |stage| {
        let (node, groups) =
            (stage.named("a1"), || stage.recorded().unwrap().layout.groups.clone());
        let before = groups();
        node.power_off();
        stage.longest_commit(5 * SECOND).await;
        stage.heal_and_audit().await;
        assert_eq!(groups(), before);

        node.power_off();
        stage.until("it is replaced", || stage.segments_on(&node) == 0).await;
        stage.demand_six_copies().await;
    });
}

#[test]
fn a_node_is_added_and_another_drained_while_commits_go_on() {
    play_times(3, twelve_groups, async |stage| {
        stage.commit_many(20).await;
        let (added, drained) = (stage.add(Kind::Storage, 0), stage.named("b1"));
        admin::drain(&*stage.bystander, drained.name()).await.unwrap();
        assert!(stage.longest_commit(6 * SECOND).await < 100 * MILLISECOND);
        assert_eq!((stage.segments_on(&added), stage.segments_on(&drained)), (6, 0));
        drained.power_off();
        stage.demand_six_copies().await;
    });
}

#[test]
fn repair_resumes_after_a_failover() {
    play(spare_nodes, async |stage| {
        let leaving = stage.voters(0).remove(0);
        let learner = empty_learner_for(stage, &leaving).await;
        stage.writer().unwrap().kill();
        stage.stop_steering();
        stage.until("the learner votes", || stage.voters(0).contains(&learner)).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_volume_that_outgrows_its_groups_gains_more() {
    play(
        |plan| plan.group_bytes = 8 * PAGE_SIZE as u64,
        async |stage| {
            for page in 0..100 {
                let lsn = stage.append([page]);
                stage.until("the batch is durable", || stage.is_kept(lsn)).await;
            }
            assert!(stage.recorded().unwrap().layout.groups.len() * 8 > 100);
            stage.writer().unwrap().kill();
            stage.heal_and_audit().await;
        },
    );
}

#[test]
fn a_node_that_stays_slow_is_drained() {
    let impatient = |plan: &mut Plan| {
        twelve_groups(plan);
        plan.repair.slow_grace = 2 * SECOND;
    };
    play_times(2, impatient, async |stage| {
        let slow = stage.named("a1");
        slow.drive()
            .change_conditions(|disk| disk.sync_latency = 100 * MILLISECOND..101 * MILLISECOND);
        stage.longest_commit(8 * SECOND).await;
        assert_eq!(stage.segments_on(&slow), 0);
    });
}

#[test]
fn a_machines_new_disk_is_not_placed_beside_its_old_one() {
    play(
        |plan| plan.group_bytes = 2 * PAGE_SIZE as u64,
        async |stage| {
            stage.commit().await;
            stage.wait(SECOND).await;
            let groups = stage.recorded().unwrap().layout.groups.len();
            stage.wipe(&stage.storage_in(0));
            stage.restart(&stage.nodes("a1"));
            stage.wait(SECOND).await;
            // New groups need two nodes in the zone, and find only one that answers.
            stage.append([11]);
            stage.wait(40 * SECOND).await;
            assert_eq!(stage.recorded().unwrap().layout.groups.len(), groups + 3);
            stage.heal_and_audit().await;
        },
    );
}

#[test]
pub fn an_operator_can_vouch_for_a_disk_that_restarted_during_recovery() {
    play(spare_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        let (voters, writer) = (stage.voters(0), stage.writer().unwrap());
        writer.kill();
        stage.wipe(&voters[..3]);
        stage.declare_lost(&voters[0]).await;
        for _ in 0..2 {
            voters[3].power_off();
            stage.restart(&voters[3..4]);
            stage.always("recovery waits", 5 * SECOND, || stage.writer().is_none()).await;
        }
        admin::vouch(&*stage.bystander, voters[3].name()).await.unwrap();
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
fn a_node_that_is_removed_and_at_once_started_again_is_used_again() {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        let node = stage.voters(0).remove(0);
        for _ in 0..3 {
            stage.boot(&node);
            stage.wait(SECOND).await;
        }
        admin::drain(&*stage.bystander, node.name()).await.unwrap();
        stage.until("it is drained", || stage.segments_on(&node) == 0).await;
        stage
            .until("its leaving is witnessed", || {
                stage.recorded().unwrap().former_voters.is_empty()
            })
            .await;
        node.kill();
        // Too quickly for the writer to see it gone, and so to forget which boot it last heard.
        admin::remove(&*stage.bystander, node.name()).await.unwrap();
        stage.boot(&node);

        admin::drain(&*stage.bystander, stage.voters(0)[0].name()).await.unwrap();
        stage.until("it holds a copy again", || stage.segments_on(&node) == 1).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn an_emptied_store_does_not_show_a_node_to_be_empty() {
    play(spare_nodes, async |stage| {
        let node = stage.voters(0)[0].clone();
        stage.power_off(&stage.all());
        stage.wipe(&stage.nodes("meta"));
        stage.referee().forget_metadata();
        stage.restart(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        let refusal = admin::segments_on(&*stage.bystander, node.name()).await.unwrap_err();
        assert!(refusal.to_string().contains("emptied"), "{refusal}");
    });
}

#[test]
fn a_node_that_returns_is_said_to_be_catching_up_until_it_has() {
    play(six_nodes, async |stage| {
        let away = stage.named("a1");
        let catching_up = || {
            let fleet = stage.writer().unwrap().status().unwrap().fleet.unwrap();
            Vec::from_iter(fleet.storage.into_iter().filter(|it| it.catching_up).map(|it| it.name))
        };
        away.power_off();
        stage.longest_commit(2 * SECOND).await;
        stage.lose(|sent| sent.is_between_peers());
        stage.boot(&away);
        stage.always("it is behind", 5 * SECOND, || catching_up() == ["a1"]).await;
        stage.stop_steering();
        stage.until("it has caught up", || catching_up().is_empty()).await;
    });
}

/// Zone c is away, so the move has four witnesses only with the node that leaves.
#[test]
fn a_node_is_not_removed_while_the_move_of_its_segments_needs_it_as_a_witness() {
    play(spare_nodes, async |stage| {
        let (store, node) = (&*stage.bystander, stage.voters(0).remove(0));
        stage.commit().await;
        stage.power_off(&stage.storage_in(2));
        stage.wait(2 * SECOND).await;
        let (world, leaving) = (std::sync::Arc::clone(stage), node.id());
        let generation = stage.recorded().unwrap().generation;
        stage.lose(move |sent| {
            sent.to == leaving && world.recorded().unwrap().generation != generation
        });
        admin::drain(store, node.name()).await.unwrap();
        stage.until("the move is recorded", || stage.segments_on(&node) == 0).await;
        node.power_off();

        let refusal = admin::Error::AwaitedAsWitness(node.name().to_owned());
        assert_eq!(admin::remove(store, node.name()).await, Err(refusal));
        stage.declare_lost(&node).await;
        stage.commit().await;
        stage.until("it is witnessed", || stage.recorded().unwrap().former_voters.is_empty()).await;
        admin::remove(store, node.name()).await.unwrap();
    });
}
