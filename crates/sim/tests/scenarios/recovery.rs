//! Finding the cut (P1, P3, P5), and the traps of `journal/recovery-protocol.md` that lie in it.

use ledgerline_log::Epoch;
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_protocol::recovery::rebuild::{LostNode, Unsafe, Witness, rebuild};
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::events::Moment;
use ledgerline_sim::plan::Plan;
use ledgerline_sim::rebuilding::testimony;
use ledgerline_sim::wire::Message;
use ledgerline_volume::status::{Reason, Role};
use ledgerline_volume::{FanOut, admin};

use crate::stage::{MILLISECOND, SECOND, Stage, disjoint_groups, play, six_nodes, spare_nodes};

#[test]
fn a_crash_with_records_on_six_four_and_two_copies_is_cut_at_the_first_gap() {
    for the_two_answer in [false, true] {
        play(disjoint_groups, async |stage| {
            let [first, second, third] = [0, 1, 2].map(|group| stage.voters(group));
            let batches = stage
                .crash_with(&[
                    (&[0], &first),
                    (&[1], &second[..4]),
                    (&[2], &third[..2]),
                    // The second group never gets its slice of this one.
                    (&[0, 1], &first),
                    (&[0], &first),
                ])
                .await;
            // Either way every set of three that can answer gives the same cut.
            stage.power_off(if the_two_answer { &third[4..] } else { &third[..2] });
            stage.await_writer().await;
            assert_eq!(stage.last_cut(), batches[if the_two_answer { 2 } else { 1 }]);
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn an_idle_group_does_not_stop_the_cut_and_a_lost_slice_does() {
    play(disjoint_groups, async |stage| {
        let first = stage.voters(0);
        let batches = stage.crash_with(&[(&[0], &first), (&[0, 1], &first)]).await;
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), batches[0]);
        stage.heal_and_audit().await;
    });
}

#[test]
fn the_batch_after_a_wholly_lost_one_is_not_taken_for_the_next() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        stage.crash_with(&[(&[0], &[]), (&[1], &stage.voters(1))]).await;
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), acknowledged);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_batch_on_a_node_that_its_peers_cannot_reach_does_not_keep_the_volume_closed() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        let stranded = stage.crash_with(&[(&[0, 1, 2], &stage.nodes("a1"))]).await;
        // Without these reports, each leader's first cut rests on that of a1.
        let late: Vec<_> = stage.nodes("b2 c1 c2").iter().map(|node| node.id()).collect();
        stage.lose(move |sent| match sent.answer() {
            Some(ReplyBody::Report(report)) => late.contains(&sent.from) && report.attempt == 0,
            _ => sent.is_between_peers(),
        });
        stage.await_writer().await;
        assert!(stage.is_kept(acknowledged) && !stage.is_kept(stranded[0]));
        stage.heal_and_audit().await;
    });
}

/// The batch may have been acknowledged, for all that four reports can show, so it may not be cut.
#[test]
fn four_nodes_open_the_volume_although_three_cannot_copy_from_the_fourth() {
    for batches in [1, 12] {
        play(six_nodes, async |stage| {
            stage.commit().await;
            let source = stage.nodes("a1");
            let stranded = stage.crash_with(&vec![(&[0, 1, 2][..], &source[..]); batches]).await;
            stage.power_off(&stage.nodes("c1 c2"));
            for peer in stage.nodes("a2 b1 b2") {
                stage.sim.net().cut(peer.id(), source[0].id());
                stage.sim.net().cut(source[0].id(), peer.id());
            }
            stage.commit().await;
            assert!(stranded.iter().all(|&lsn| stage.is_kept(lsn)));
            stage.set_partition(&source, false);
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn recovery_can_die_at_every_step() {
    use Moment::{AsksToCatchUp, Claims, Fences, Opens, RecordsCut, Reports, TalksToPeer};
    for step in [Claims, Fences, Reports, AsksToCatchUp, TalksToPeer, RecordsCut, Opens] {
        play(six_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            // Three copies, of which any three replies have one: kept, but only after copying.
            stage.crash_with(&[(&[0, 1, 2], &stage.nodes("a1 a2 b1"))]).await;
            stage.power_off(&stage.nodes("c2"));
            let actor = stage.sim.timeout(10 * SECOND, stage.events.next(step)).await;
            let actor = stage.node(actor.expect("recovery takes that step").unwrap());
            // From just before the step takes effect to just after.
            stage.wait(MILLISECOND * stage.plan.seed as u32).await;
            if step == Claims { actor } else { stage.leader().unwrap() }.power_off();
            stage.heal_and_audit().await;
            assert!(stage.last_cut() >= acknowledged);
        });
    }
}

#[test]
fn a_segment_that_returns_after_several_epochs_drops_its_annulled_records() {
    play(six_nodes, async |stage| {
        let absent = stage.nodes("a1");
        let disk = stage.disk_of(&absent[0]);
        stage.commit().await;
        let annulled = stage.crash_with(&[(&[0, 1, 2], &absent), (&[0], &absent)]).await;
        stage.power_off(&absent);
        for _ in 0..3 {
            stage.commit().await;
            stage.restart(&[stage.writer().unwrap()]);
        }
        stage.heal_and_audit().await;
        assert!(stage.epoch() >= Epoch(5) && !stage.is_kept(annulled[0]));
        assert_eq!(stage.disk_of(&absent[0]), disk, "it was caught up, not replaced");
    });
}

#[test]
fn recovery_waits_with_two_copies_and_says_so_and_cuts_with_three() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit_without(&stage.nodes("c1 c2")).await;
        stage.writer().unwrap().kill();
        stage.stop_steering();
        stage.nodes("a1 a2 b1 b2").iter().for_each(|node| node.pause());
        stage.always("there is no writer", 20 * SECOND, || stage.writer().is_none()).await;
        let blockage = stage.blockage().unwrap();
        assert_eq!((blockage.reason, blockage.groups.len()), (Reason::TooFewReplies, 3));
        assert_eq!(blockage.nodes, ["a1", "a2", "b1", "b2"]);

        stage.named("b1").resume();
        let copying = || stage.blockage().is_some_and(|it| it.reason == Reason::CutShortOfCopies);
        stage.until("the cut is found, and waits for a fourth copy", copying).await;
        stage.named("a1").resume();
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), acknowledged);
    });
}

#[test]
fn a_node_fenced_before_the_cut_exists_does_not_fold_what_the_cut_annuls() {
    play(six_nodes, async |stage| {
        let node = stage.named("a1");
        stage.commit().await;
        let annulled = stage.crash_with(&[(&[0, 1, 2], &stage.nodes("a1"))]).await;
        // It is fenced, and sent the new epoch's durable points, but never the history.
        let id = node.id();
        stage.lose(move |sent| match (sent.ask(), sent.answer()) {
            (Some(RequestBody::Learn(_) | RequestBody::Assign(_)), _) => sent.to == id,
            (_, Some(ReplyBody::Report(_))) => sent.from == id,
            _ => sent.is_between_peers(),
        });
        stage.longest_commit(15 * SECOND).await;
        assert!(!stage.is_kept(annulled[0]) && stage.counter("storage_pages_folded") > 0);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_fenced_node_does_not_acknowledge_to_the_old_writer_through_a_relay() {
    let relays = |plan: &mut Plan| {
        (plan.groups, plan.nodes_by_zone, plan.fan_out) = (1, [8; 3], FanOut::Relays)
    };
    play(relays, async |stage| {
        let old = stage.await_writer().await;
        old.pause();
        // Only voters learn of the new epoch, so the relays among the rest still serve the old one.
        let voters: Vec<_> = stage.voters(0).iter().map(|node| node.id()).collect();
        let (old_id, meta) = (old.id(), stage.named("meta").id());
        stage.lose(move |sent| match &sent.message {
            Message::ToStorage(request) if sent.from != old_id => {
                request.view.epoch > Epoch(1) && !voters.contains(&sent.to)
            }
            _ => sent.from == old_id && sent.to == meta,
        });
        stage.until("a successor opens", || stage.writer().is_some_and(|new| new != old)).await;
        stage.commit().await;
        let late = stage.append_on(&old, [0]);
        old.resume();
        stage
            .until("the old writer steps down", || old.status().unwrap().role == Role::Replica)
            .await;
        assert!(!stage.is_kept(late));
        stage.heal_and_audit().await;
    });
}

/// Leaves a recovery copying a cut whose last batch is on `a1` alone, with peers unable to talk.
async fn strand_the_cut_on_one_copy(stage: &Stage) {
    stage.crash_with(&[(&[0, 1, 2], &stage.nodes("a1"))]).await;
    let late: Vec<_> = stage.nodes("b2 c1 c2").iter().map(|node| node.id()).collect();
    stage.lose(move |sent| {
        sent.is_between_peers()
            || late.contains(&sent.from) && matches!(sent.answer(), Some(ReplyBody::Report(_)))
    });
    let copying = || stage.blockage().is_some_and(|it| it.reason == Reason::CutShortOfCopies);
    stage.until("recovery is copying", copying).await;
}

#[test]
fn a_cut_that_was_never_recorded_is_not_trusted_by_the_next_recovery() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        strand_the_cut_on_one_copy(stage).await;
        stage.wait(SECOND).await;
        stage.power_off(&[stage.leader().unwrap(), stage.named("a1")]);
        stage.stop_steering();
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), acknowledged);
        stage.heal_and_audit().await;
    });
}

#[test]
fn recovery_starts_over_when_the_only_copy_of_a_kept_batch_dies() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        strand_the_cut_on_one_copy(stage).await;
        stage.wipe(&stage.nodes("a1"));
        stage.stop_steering();
        stage.await_writer().await;
        assert_eq!(stage.last_cut(), acknowledged);
        assert!(stage.events.seen("fencing afresh") > 0);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_hole_below_what_every_peer_has_folded_is_filled_by_a_copy() {
    play(six_nodes, async |stage| {
        let away = stage.named("a1");
        let disk = stage.disk_of(&away);
        stage.commit_many(3).await;
        away.power_off();
        stage.longest_commit(15 * SECOND).await;
        assert!(stage.counter("storage_pages_folded") > 0);
        stage.heal_and_audit().await;
        assert!(stage.counter("storage_copies") > 0);
        assert_eq!(stage.disk_of(&away), disk);
    });
}

pub async fn witnesses(stage: &Stage) -> Vec<Witness> {
    let mut witnesses = Vec::new();
    for node in stage.of_kind(Kind::Storage) {
        let disk = ledgerline_storage::inspect(&*node.start().disk(), true).await.unwrap();
        witnesses.push(testimony(&disk));
        node.kill();
    }
    witnesses
}

#[test]
fn lost_metadata_is_rebuilt_from_the_disks_without_losing_a_commit() {
    play(disjoint_groups, async |stage| {
        stage.commit().await;
        stage.restart(&[stage.writer().unwrap()]);
        let acknowledged = stage.commit_without(&stage.storage_in(2)).await;
        stage.append(0..3);
        stage.wait(MILLISECOND).await;
        stage.power_off(&stage.all());
        stage.wipe(&stage.nodes("meta"));
        stage.referee().forget_metadata();

        let witnesses = witnesses(stage).await;
        stage.restart(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        admin::rebuild_metadata(&*stage.bystander, &witnesses, &[], &Default::default())
            .await
            .unwrap();
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged && stage.counter("storage_condemned") == 0);
    });
}

#[test]
fn a_rebuilt_volume_waits_for_commits_that_only_one_of_the_disks_knew_of() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.wait(SECOND).await;
        let restored = stage.nodes("b1 b2 c2");
        let images: Vec<_> = restored.iter().map(|node| node.drive().image()).collect();
        stage.power_off(&stage.storage_in(0));
        let acknowledged = stage.commit().await;
        stage.commit().await;
        stage.power_off(&stage.all());
        restored.iter().zip(&images).for_each(|(node, image)| node.drive().restore(image));
        stage.wipe(&stage.nodes("meta"));
        stage.referee().forget_metadata();

        let witnesses = witnesses(stage).await;
        stage.restart(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        admin::rebuild_metadata(&*stage.bystander, &witnesses, &[], &Default::default())
            .await
            .unwrap();
        let current = stage.named("c1");
        stage.restart(&stage.all().into_iter().filter(|it| *it != current).collect::<Vec<_>>());
        stage.always("the volume stays closed", 10 * SECOND, || stage.writer().is_none()).await;
        stage.heal_and_audit().await;
        assert!(stage.is_kept(acknowledged));
    });
}

#[test]
fn rebuilt_metadata_leads_nobody_to_the_addresses_on_the_disks() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        stage.power_off(&stage.all());
        stage.wipe(&stage.nodes("meta"));
        stage.referee().forget_metadata();

        let witnesses = witnesses(stage).await;
        stage.restart(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        let configured = [("a1".to_owned(), "a1:7".to_owned())].into();
        let rebuilt = admin::rebuild_metadata(&*stage.bystander, &witnesses, &[], &configured);
        for node in rebuilt.await.unwrap().layout.nodes.values() {
            assert_ne!(node.address, stage.named(&node.name).address());
            assert_eq!(node.address == "a1:7", node.name == "a1");
        }
        stage.heal_and_audit().await;
    });
}

#[test]
fn lost_metadata_is_rebuilt_without_the_disks_of_a_zone_and_a_node() {
    play(spare_nodes, async |stage| {
        let voters = stage.voters(0);
        stage.commit().await;
        // Of the three disks that will be left, only one has this commit.
        let acknowledged = stage.commit_without(&voters[4..]).await;
        stage.power_off(&stage.all());
        stage.stop_steering();
        stage.wipe(&stage.nodes("meta"));
        stage.referee().forget_metadata();

        let all = witnesses(stage).await;
        let without = |lost: &[Node]| {
            let is_left =
                |it: &&Witness| lost.iter().all(|node| node.name() != it.description.name);
            let describe = |node: &Node| LostNode {
                name: node.name().to_owned(),
                zone: ledgerline_sim::cluster::ZONES[node.zone()].to_owned(),
                address: node.address(),
            };
            (
                Vec::from_iter(all.iter().filter(is_left).cloned()),
                Vec::from_iter(lost.iter().map(describe)),
            )
        };
        let (left, lost) = without(&voters[..4]);
        assert!(matches!(rebuild(&left, &lost), Err(Unsafe::TooManyLost(_))));
        let (left, lost) = without(&[&stage.storage_in(0), &voters[2..3]].concat());
        assert!(matches!(rebuild(&left, &[]), Err(Unsafe::Missing(_))));

        stage.restart(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        admin::rebuild_metadata(&*stage.bystander, &left, &lost, &Default::default())
            .await
            .unwrap();
        let is_left = |node: &Node| lost.iter().all(|it| it.name != node.name());
        stage.restart(&Vec::from_iter(stage.all().into_iter().filter(is_left)));
        let reason = || stage.blockage().map(|blockage| blockage.reason);
        stage.until("it asks for a fourth copy", || reason() == Some(Reason::DoubtfulDisks)).await;
        for node in &voters[3..] {
            admin::vouch(&*stage.bystander, node.name()).await.unwrap();
        }
        stage.commit().await;
        assert!(stage.last_cut() >= acknowledged);

        // A disk that was declared lost and returns is not believed.
        let returning = stage.disk_of(&voters[0]);
        stage.heal_and_audit().await;
        assert_ne!(stage.disk_of(&voters[0]), returning);
    });
}

#[test]
fn metadata_lost_during_a_repair_is_rebuilt_and_a_learner_that_holds_more_than_the_voters_is_seated()
 {
    play(spare_nodes, async |stage| {
        stage.commit().await;
        admin::drain(&*stage.bystander, stage.voters(0)[0].name()).await.unwrap();
        let has_learner = || {
            let layout = stage.recorded().unwrap().layout.clone();
            layout.groups.iter().flatten().any(|member| member.learner.is_some())
        };
        stage.until("a learner is recorded", has_learner).await;
        stage.wait(10 * MILLISECOND).await;
        stage.power_off(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        let acknowledged = stage.commit().await;
        stage.wait(SECOND).await;
        stage.power_off(&stage.all());
        stage.wipe(&stage.nodes("meta"));
        stage.referee().forget_metadata();

        let witnesses = witnesses(stage).await;
        let mut ahead = witnesses.clone();
        for Witness { description, complete, .. } in &mut ahead {
            for it in
                description.assignment.iter().flat_map(|it| &it.segments).filter(|it| !it.voting)
            {
                complete.insert(it.segment, acknowledged.next());
            }
        }
        let points = ahead.iter().flat_map(|it| &it.complete);
        let (&fullest, _) = points.max_by_key(|(_, complete)| **complete).unwrap();
        let members = rebuild(&ahead, &[]).unwrap().state.layout.groups[0];
        assert!(members.iter().any(|index| index.voter.id == fullest));

        stage.restart(&stage.nodes("meta"));
        stage.wait(SECOND).await;
        admin::rebuild_metadata(&*stage.bystander, &witnesses, &[], &Default::default())
            .await
            .unwrap();
        stage.heal_and_audit().await;
        assert!(stage.last_cut() >= acknowledged && stage.counter("storage_condemned") == 0);
    });
}

#[test]
fn metadata_restored_from_before_a_change_of_membership_is_not_recovered_from() {
    for storage_restarts in [false, true] {
        play(spare_nodes, async |stage| {
            stage.commit().await;
            let (meta, voters) = (stage.named("meta"), stage.voters(0));
            let (backup, moved) = (meta.drive().image(), [0, 2].map(|index| voters[index].clone()));
            for node in &moved {
                admin::drain(&*stage.bystander, node.name()).await.unwrap();
                stage.until("it is drained", || stage.segments_on(node) == 0).await;
            }
            stage.wait(SECOND).await;
            let cuts = stage.recorded().unwrap().history.clone();
            stage.commit_without(&voters[4..5]).await;

            // The old layout has three voters left: two that gave their copies up, and one behind.
            let absent = [1, 3, 5].map(|index| voters[index].clone());
            stage.power_off(&[&absent[..], &stage.of_kind(Kind::Database)].concat());
            stage.stop_steering();
            meta.power_off();
            meta.drive().restore(&backup);
            stage.referee().forget_metadata();
            stage.restart(&[vec![meta], stage.of_kind(Kind::Database)].concat());
            if storage_restarts {
                stage.restart(&moved);
            }
            let uncut = || stage.recorded().is_none_or(|state| state.history == cuts);
            stage.always("no cut is made", 10 * SECOND, uncut).await;
            assert!(moved.iter().all(|node| node.halted().is_some() == storage_restarts));
        });
    }
}

#[test]
fn a_cut_is_recorded_with_its_digest() {
    play(six_nodes, async |stage| {
        let last = stage.commit().await;
        let epoch = stage.epoch();
        stage.writer().unwrap().kill();
        stage
            .until("there is a successor", || stage.epoch() > epoch && stage.writer().is_some())
            .await;
        let point = stage.recorded().unwrap().history.durable_point();
        assert_eq!((point.lsn, point.digest), (last, last.0 * u64::from(stage.plan.groups)));
    });
}
