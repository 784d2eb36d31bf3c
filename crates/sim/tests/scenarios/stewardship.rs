//! What a writer does unasked: growing early, handing over, and putting lost metadata back.

use ledgerline_log::PAGE_SIZE;
use ledgerline_meta as meta;
use ledgerline_protocol::metadata::{CLUSTER_KEY, VOLUME_KEY};
use ledgerline_protocol::status::Reason;
use ledgerline_sim::cluster::{Above, Kind, Node};
use ledgerline_sim::events::Moment;
use ledgerline_sim::plan::Plan;
use ledgerline_sim::referee::metadata::Unsure;
use ledgerline_volume::admin;

use crate::recovery::witnesses;
use crate::stage::{
    MILLISECOND, SECOND, Stage, play, play_from_the_start, play_times, six_nodes, spare_nodes,
};

fn cut_between(stage: &Stage, node: &Node, others: &[Node]) {
    for other in others {
        stage.sim.net().cut(node.id(), other.id());
        stage.sim.net().cut(other.id(), node.id());
    }
}

pub fn empty_the_store(stage: &Stage) {
    stage.wipe(&stage.nodes("meta"));
    stage.referee().forget_metadata();
    stage.restart(&stage.nodes("meta"));
}

#[test]
fn a_volume_grows_by_several_stripes_without_the_metadata_store_and_then_says_why_it_waits() {
    const STRIPE_PAGES: u64 = 3 * 8;
    let small_groups = |plan: &mut Plan| plan.group_bytes = 8 * PAGE_SIZE as u64;
    play(small_groups, async |stage| {
        stage.named("meta").kill();
        for page in 0..4 * STRIPE_PAGES {
            let lsn = stage.append([page]);
            assert!(stage.within(SECOND, || stage.is_kept(lsn)).await, "page {page} waits");
        }
        let lsn = stage.append([6 * STRIPE_PAGES]);
        let reason = || stage.blockage().map(|blockage| blockage.reason);
        stage.until("it says why", || reason() == Some(Reason::GrowthNotRecorded)).await;
        stage.restart(&stage.nodes("meta"));
        stage.until("the commit goes through", || stage.is_kept(lsn)).await;
    });
}

#[test]
fn a_volume_without_headroom_refuses_writes_when_the_store_is_away_and_not_when_it_is_slow() {
    let small_groups = |plan: &mut Plan| plan.group_bytes = 8 * PAGE_SIZE as u64;
    play(small_groups, async |stage| {
        let (meta, writer) = (stage.named("meta"), stage.writer().unwrap());
        let Above::Pages(client) = writer.database().unwrap().above else {
            panic!("not a scripted plan")
        };
        meta.pause();
        stage.append([8 * stage.recorded().unwrap().layout.groups.len() as u64 - 1]);
        stage.always("writes are admitted", 2 * SECOND, || !client.has_outgrown_groups()).await;
        assert!(stage.within(5 * SECOND, || client.has_outgrown_groups()).await);
        meta.resume();
        assert!(stage.within(SECOND, || !client.has_outgrown_groups()).await);
    });
}

#[test]
fn a_writer_that_is_cut_off_from_the_metadata_store_hands_over_so_that_repair_goes_on() {
    play(spare_nodes, async |stage| {
        let (writer, lost) = (stage.writer().unwrap(), stage.voters(0)[0].clone());
        cut_between(stage, &writer, &stage.nodes("meta"));
        lost.power_off();
        let replaced = || stage.writer().is_some_and(|it| it != writer);
        assert!(stage.within(15 * SECOND, replaced).await);
        stage.until("the lost node is replaced", || stage.segments_on(&lost) == 0).await;
        stage.commit().await;
    });
}

#[test]
fn a_failover_does_not_make_sound_copies_look_lost() {
    play(six_nodes, async |stage| {
        let (old, replicas) = (stage.writer().unwrap(), stage.replicas());
        old.kill();
        let has_taken_over = || {
            let fleets = replicas.iter().filter_map(|node| node.status()?.fleet);
            for fleet in fleets {
                assert!(fleet.copies.iter().all(|&copies| copies == 6), "{:?}", fleet.copies);
                assert_eq!(fleet.blockage, None);
            }
            stage.writer().is_some()
        };
        stage.until("a replica has taken over", has_taken_over).await;
    });
}

#[test]
fn nobody_hands_over_when_the_metadata_store_fails_and_returns_for_all() {
    play(six_nodes, async |stage| {
        let (meta, epoch) = (stage.named("meta"), stage.epoch());
        for seconds in [2, 5, 20] {
            meta.pause();
            assert!(stage.longest_commit(seconds * SECOND).await < 100 * MILLISECOND);
            meta.resume();
            assert!(stage.longest_commit(8 * SECOND).await < 100 * MILLISECOND);
        }
        assert_eq!(stage.epoch(), epoch);
    });
}

#[test]
fn a_writer_of_last_resort_hands_over_once_but_not_to_a_node_that_could_not_take_over() {
    let one_large_node = |plan: &mut Plan| plan.last_resorts = 2;
    play_from_the_start(3, one_large_node, async |stage| {
        let large = stage.named("db3");
        large.kill();
        stage.commit().await;
        let (epoch, meta) = (stage.epoch(), stage.named("meta"));
        stage.sim.net().cut(large.id(), meta.id());
        stage.boot(&large);
        stage.always("the small node writes on", 20 * SECOND, || stage.epoch() == epoch).await;

        stage.sim.net().mend(large.id(), meta.id());
        assert!(stage.within(10 * SECOND, || stage.writer().as_ref() == Some(&large)).await);
        stage.always("it stays", 20 * SECOND, || stage.epoch() == epoch.next()).await;
    });
}

#[test]
fn a_replica_that_cannot_reach_storage_does_not_claim_to_serve() {
    play(six_nodes, async |stage| {
        let replica = stage.replicas().remove(0);
        cut_between(stage, &replica, &stage.of_kind(Kind::Storage));
        assert!(stage.within(3 * SECOND, || !stage.serves(&replica)).await);
    });
}

#[test]
pub fn the_writer_puts_an_emptied_store_back_and_the_volume_then_survives_a_zone_and_a_node() {
    play(spare_nodes, async |stage| {
        let (acknowledged, voters) = (stage.commit().await, stage.voters(0));
        stage.wipe(&voters[..1]);
        empty_the_store(stage);
        assert!(stage.within(5 * SECOND, || stage.recorded().is_some()).await);
        assert!(stage.within(3 * SECOND, || stage.writer().is_some()).await);
        assert!(stage.last_cut() >= acknowledged);
        stage.commit().await;
        stage.wait(2 * SECOND).await;

        stage.restart(&[stage.writer().unwrap()]);
        stage.wipe(&stage.storage_in(1));
        stage.declare_lost(&voters[0]).await;
        stage.commit().await;
        stage.restart(&stage.storage_in(2));
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_writer_that_has_only_just_made_the_volume_puts_an_emptied_store_back() {
    play_from_the_start(6, six_nodes, async |stage| {
        // The database nodes first look at the store before it has the cluster's id.
        stage.power_off(&stage.of_kind(Kind::Storage));
        stage.wait(50 * MILLISECOND).await;
        stage.restart(&stage.of_kind(Kind::Storage));
        stage.await_writer().await;
        empty_the_store(stage);
        stage.until("the store is put back", || stage.recorded().is_some()).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_writer_may_die_at_any_write_that_puts_the_store_back() {
    let registrations = ["a1", "a2", "b1", "b2", "c1", "c2"].map(|name| format!("storage/{name}"));
    let rest = [VOLUME_KEY, CLUSTER_KEY];
    let keys = registrations.into_iter().chain(rest.map(String::from));
    for (fatal, disk_is_replaced) in keys.flat_map(|key| [(key.clone(), false), (key, true)]) {
        play_times(1, six_nodes, async |stage| {
            let acknowledged = stage.commit().await;
            stage.wait(2 * SECOND).await;
            let (fatal, (reach, mut reached)) = (fatal.clone(), tokio::sync::mpsc::channel(1));
            *stage.write_fault.lock() = Some(Box::new(move |_, key| {
                (key == fatal).then(|| {
                    _ = reach.try_send(());
                    Unsure::ArrivesAfter(3600 * SECOND)
                })
            }));
            empty_the_store(stage);
            reached.recv().await;
            // No node that has read the cluster's id is left to remember it.
            stage.power_off(&stage.of_kind(Kind::Database));
            *stage.write_fault.lock() = None;

            let is_rebuilt = stage.recorded().is_none();
            if is_rebuilt {
                stage.restart(&stage.of_kind(Kind::Database));
                stage.always("no new volume", 5 * SECOND, || stage.recorded().is_none()).await;
                stage.power_off(&stage.of_kind(Kind::Database));
                stage.power_off(&stage.of_kind(Kind::Storage));
                let witnesses = witnesses(stage).await;
                admin::rebuild_metadata(&*stage.bystander, &witnesses, &[], &Default::default())
                    .await
                    .unwrap();
            }
            if disk_is_replaced {
                stage.wipe(&stage.nodes("a1"));
                stage.restart(&stage.nodes("a1"));
                stage.wait(SECOND).await;
            }
            if disk_is_replaced && is_rebuilt {
                // Every machine has rebooted, so recovery waits for the former disk.
                stage.restart(&Vec::from_iter(
                    stage.all().into_iter().filter(|node| !node.is_running()),
                ));
                stage.declare_former_lost(&stage.nodes("a1")).await;
            }
            stage.heal_and_audit().await;
            stage.restart(&stage.of_kind(Kind::Storage));
            stage.commit().await;
            assert!(stage.last_cut() >= acknowledged);
        });
    }
}

#[test]
fn a_store_that_bears_another_clusters_id_is_left_alone_until_it_is_emptied_again() {
    play(six_nodes, async |stage| {
        let writer = stage.writer().unwrap();
        writer.pause();
        empty_the_store(stage);
        meta::update(&*stage.bystander, CLUSTER_KEY, |_| Some(7u64)).await.unwrap();
        writer.resume();
        stage.always("it is left alone", 10 * SECOND, || stage.recorded().is_none()).await;
        assert!(writer.status().unwrap().metadata_lost);
        empty_the_store(stage);
        stage.commit().await;
    });
}

#[test]
fn a_deposed_writer_that_wakes_does_not_put_its_metadata_into_an_emptied_store() {
    play(six_nodes, async |stage| {
        let deposed = stage.writer().unwrap();
        deposed.pause();
        cut_between(stage, &deposed, &stage.of_kind(Kind::Storage));
        stage.until("it has a successor", || stage.writer().is_some_and(|it| it != deposed)).await;
        let (acknowledged, successor) = (stage.commit().await, stage.writer().unwrap());
        let others = stage.replicas().into_iter().filter(|node| *node != deposed);
        let others: Vec<_> = others.chain([successor]).collect();
        others.iter().for_each(|node| node.pause());
        empty_the_store(stage);
        deposed.resume();
        stage.wait(5 * SECOND).await;
        assert!(meta::read::<u64>(&*stage.bystander, CLUSTER_KEY).await.unwrap().is_none());

        others.iter().for_each(|node| node.resume());
        stage.commit().await;
        assert!(stage.last_cut() >= acknowledged);
    });
}

#[test]
fn a_store_that_takes_no_writes_is_reported_by_the_writer_and_by_whoever_cannot_succeed_it() {
    let error_of = |node: &Node| node.status().and_then(|status| status.metadata_write_error);
    // A store refuses all writes when it is full, and only the volume's when that is too large.
    for refuses_all in [true, false] {
        play(six_nodes, async |stage| {
            let (writer, epoch) = (stage.writer().unwrap(), stage.epoch());
            *stage.write_fault.lock() = Some(Box::new(move |_, key| {
                (refuses_all || key == VOLUME_KEY).then_some(Unsure::ArrivesAfter(3600 * SECOND))
            }));
            if !refuses_all {
                stage.commit().await;
            }
            assert!(stage.within(12 * SECOND, || error_of(&writer).is_some()).await);
            assert!(stage.longest_commit(20 * SECOND).await < 100 * MILLISECOND);
            assert!(error_of(&writer).is_some() && stage.epoch() == epoch);

            writer.kill();
            let is_explained = || stage.replicas().iter().all(|node| error_of(node).is_some());
            assert!(stage.within(10 * SECOND, is_explained).await);
            *stage.write_fault.lock() = None;
            stage.heal_and_audit().await;
            assert!(stage.of_kind(Kind::Database).iter().all(|node| error_of(node).is_none()));
        });
    }
}

#[test]
fn a_volume_without_headroom_refuses_writes_when_the_store_is_old_or_another_clusters() {
    let small_groups = |plan: &mut Plan| plan.group_bytes = 8 * PAGE_SIZE as u64;
    for is_old in [true, false] {
        play(small_groups, async |stage| {
            let meta = stage.named("meta");
            let old_image = meta.drive().image();
            stage.writer().unwrap().kill();
            stage.commit().await;
            let writer = stage.writer().unwrap();
            let last_page = 8 * stage.recorded().unwrap().layout.groups.len() as u64 - 1;
            meta.power_off();
            let lsn = stage.append_on(&writer, [last_page]);
            stage.until("it is committed", || stage.is_kept(lsn)).await;
            writer.pause();
            if is_old {
                meta.drive().restore(&old_image);
                stage.referee().metadata_is_old = true;
                stage.boot(&meta);
            } else {
                empty_the_store(stage);
                meta::update(&*stage.bystander, CLUSTER_KEY, |_| Some(7u64)).await.unwrap();
            }
            writer.resume();
            let Above::Pages(client) = writer.database().unwrap().above else {
                panic!("not a scripted plan")
            };
            stage.wait(8 * SECOND).await;
            assert!(client.has_outgrown_groups());
        });
    }
}

#[test]
fn a_hand_over_that_worked_does_not_delay_the_next() {
    play_times(2, six_nodes, async |stage| {
        let (writer, meta) = (stage.writer().unwrap(), stage.named("meta"));
        for _ in 0..4 {
            stage.sim.net().cut(writer.id(), meta.id());
            let replaced = || stage.writer().is_some_and(|it| it != writer);
            assert!(stage.within(15 * SECOND, replaced).await);
            stage.sim.net().mend(writer.id(), meta.id());
            stage.wait(3 * SECOND).await;
            let successor = stage.writer().unwrap().database().unwrap().volume;
            successor.hand_over(Some(writer.name().into())).await.unwrap();
            assert_eq!(stage.await_writer().await, writer);
        }
    });
}

#[test]
fn a_replica_that_started_on_a_store_with_another_id_takes_the_one_of_its_volume() {
    play(six_nodes, async |stage| {
        let (writer, replica) = (stage.writer().unwrap(), stage.replicas().remove(0));
        replica.kill();
        writer.pause();
        empty_the_store(stage);
        meta::update(&*stage.bystander, CLUSTER_KEY, |_| Some(7u64)).await.unwrap();
        writer.resume();
        stage.boot(&replica);
        let id_of = |node: &Node| node.database()?.volume.cluster();
        stage.until("it has read the id", || id_of(&replica) == Some(7)).await;
        empty_the_store(stage);
        stage.until("it has the volume's", || id_of(&replica) == id_of(&writer)).await;
        stage.until("it misses nothing", || !replica.status().unwrap().metadata_lost).await;
    });
}

#[test]
fn only_groups_with_pages_need_their_copies_for_the_writer_to_count_as_writable() {
    play(crate::stage::disjoint_groups, async |stage| {
        let lsn = stage.append([0]);
        stage.until("it is committed", || stage.is_kept(lsn)).await;
        let writer = stage.writer().unwrap();
        let fleet = || writer.status().unwrap().fleet.unwrap();
        let (used, unused) = (stage.voters(0), stage.voters(1));
        stage.named("meta").power_off();
        stage.power_off(&unused);
        stage.until("they are missed", || fleet().copies[1] == 0).await;
        assert!(fleet().can_commit_with(&fleet().copies));
        stage.power_off(&used[..3]);
        stage.until("it counts as short", || !fleet().can_commit_with(&fleet().copies)).await;
    });
}

#[test]
fn nodes_that_were_down_when_the_store_was_emptied_can_start_beside_a_writer_with_three_copies() {
    play(six_nodes, async |stage| {
        let (acknowledged, away) = (stage.commit().await, stage.nodes("a1 a2 b1"));
        away.iter().for_each(|node| node.kill());
        empty_the_store(stage);
        assert!(stage.within(15 * SECOND, || stage.recorded().is_some()).await);
        stage.wait(SECOND).await;
        stage.restart(&away);
        stage.commit().await;
        assert!(stage.is_kept(acknowledged));
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_deposed_writer_that_hears_two_copies_leaves_an_emptied_store_to_its_successor() {
    play(six_nodes, async |stage| {
        let deposed = stage.writer().unwrap();
        let (near, others) = (stage.storage_in(0), stage.replicas());
        let far = [stage.storage_in(1), stage.storage_in(2), others.clone()].concat();
        for node in near.iter().chain([&deposed]) {
            cut_between(stage, node, &far);
        }
        stage.until("it has a successor", || stage.writer().is_some_and(|it| it != deposed)).await;
        others.iter().for_each(|node| node.pause());
        empty_the_store(stage);
        stage.always("it stays empty", 20 * SECOND, || stage.recorded().is_none()).await;
        others.iter().for_each(|node| node.resume());
        stage.commit().await;
    });
}

/// Splits the storage nodes three to three, with the store on the replicas' side. Gives the writer's side.
async fn split_until_a_claim(stage: &Stage) -> Vec<Node> {
    let (epoch, near) =
        (stage.epoch(), [vec![stage.writer().unwrap()], stage.nodes("a1 a2 b1")].concat());
    stage.set_partition(&near, true);
    stage.until("a replica has claimed", || stage.epoch() > epoch).await;
    stage.wait(2 * SECOND).await;
    near
}

fn let_reach_the_store(stage: &Stage, node: &Node) {
    let meta = stage.named("meta");
    stage.sim.net().mend(node.id(), meta.id());
    stage.sim.net().mend(meta.id(), node.id());
}

#[test]
fn a_claimant_puts_an_emptied_store_back_before_the_writer_whose_epoch_it_has_ended() {
    play(six_nodes, async |stage| {
        let acknowledged = stage.commit().await;
        let near = split_until_a_claim(stage).await;
        let epoch = stage.epoch();
        empty_the_store(stage);
        let_reach_the_store(stage, &near[0]);
        stage.until("the store is put back", || stage.recorded().is_some()).await;
        assert!(stage.epoch() >= epoch, "the store is an old copy");
        stage.set_partition(&near, false);
        stage.commit().await;
        assert!(stage.is_kept(acknowledged));
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_successor_puts_back_a_store_that_is_emptied_between_its_claim_and_its_cut() {
    // After the longer outage it has given its claim up.
    for outage in [100 * MILLISECOND, 30 * SECOND] {
        play(six_nodes, async |stage| {
            let (acknowledged, database) =
                (stage.commit().await, stage.writer().unwrap().database().unwrap());
            database.host.spawn(async move { _ = database.volume.hand_over(None).await });
            stage.events.next(Moment::Fences).await.unwrap();
            // The referee must not take the old store's last answers for the new one's.
            stage.named("meta").power_off();
            stage.wait(outage).await;
            empty_the_store(stage);
            stage.until("the store is put back", || stage.recorded().is_some()).await;
            stage.commit().await;
            assert!(stage.is_kept(acknowledged));
            stage.heal_and_audit().await;
        });
    }
}

/// A known limit (W5201): only the claimant knew what the store held.
#[test]
#[should_panic(expected = "the store is an old copy")]
fn a_writer_with_three_copies_makes_no_old_copy_of_a_store_whose_claimant_has_died() {
    play(six_nodes, async |stage| {
        stage.commit().await;
        let near = split_until_a_claim(stage).await;
        let epoch = stage.epoch();
        stage.power_off(&Vec::from_iter(
            stage.of_kind(Kind::Database).into_iter().filter(|it| *it != near[0]),
        ));
        empty_the_store(stage);
        let_reach_the_store(stage, &near[0]);
        stage.until("the store is put back", || stage.recorded().is_some()).await;
        assert!(stage.epoch() >= epoch, "the store is an old copy");
    });
}
