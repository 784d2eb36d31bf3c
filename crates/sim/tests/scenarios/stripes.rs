//! Volumes that fill a few groups at a time: what a batch costs in a large fleet, and the faults that
//! meet its busy and its idle nodes.

use std::time::Duration;

use ledgerline_log::PAGE_SIZE;
use ledgerline_protocol::message::RequestBody;
use ledgerline_sim::cluster::{Kind, Node};
use ledgerline_sim::costs::Costs;
use ledgerline_sim::plan::Plan;
use ledgerline_storage::Limits;

use crate::stage::{MILLISECOND, SECOND, Stage, play_from_the_start, play_times};
use crate::standbys::standbys;

const STRIPE_GROUPS: u32 = 4;
const GROUP_PAGES: u64 = 100;
const STRIPE_PAGES: u64 = STRIPE_GROUPS as u64 * GROUP_PAGES;

/// [`Stage::commit`] touches the first stripe alone.
fn fleet(nodes_by_zone: [usize; 3], groups: u32) -> impl Fn(&mut Plan) {
    move |plan| {
        (plan.nodes_by_zone, plan.databases) = (nodes_by_zone, 2);
        (plan.groups, plan.stripe_groups) = (groups, Some(STRIPE_GROUPS));
        plan.group_bytes = GROUP_PAGES * PAGE_SIZE as u64;
    }
}

fn nodes_of_stripe(stage: &Stage, stripe: u32) -> Vec<Node> {
    let groups = stripe * STRIPE_GROUPS..(stripe + 1) * STRIPE_GROUPS;
    groups.flat_map(|group| stage.voters(group)).collect()
}

fn uses_relays(stage: &Stage) -> bool {
    stage.writer().and_then(|it| it.status()?.fleet).is_some_and(|fleet| fleet.relays)
}

/// All that the cluster does, heartbeats included, for each batch.
#[derive(Clone, Copy, Debug, Default)]
struct BatchCost {
    messages: f64,
    fsyncs: f64,
    p99: Duration,
}

/// Ships a batch of 300 pages every 3 ms, with the default stripes, on one-core machines of which
/// 1% have slow disks.
fn batch_cost(nodes_by_zone: [usize; 3]) -> BatchCost {
    const BATCHES: usize = 400;
    const INTERVAL: Duration = Duration::from_millis(3);
    let adjust = |plan: &mut Plan| {
        fleet(nodes_by_zone, 400)(plan);
        plan.stripe_groups = None;
        plan.limits = Limits { journal_bytes: 64 << 20, ..Limits::default() };
        plan.costs = Some(Costs { storage_nodes_per_core: 1, ..Costs::SMALL_MACHINES });
    };
    let cost = std::cell::Cell::default();
    play_times(1, adjust, async |stage| {
        let nodes = stage.of_kind(Kind::Storage);
        let slow = nodes.iter().skip(100).step_by(100).cloned().chain([stage.voters(0).remove(0)]);
        for node in slow {
            node.drive().change_conditions(|it| it.sync_latency = 50 * MILLISECOND..SECOND / 10);
        }
        stage.longest_commit(SECOND / 2).await;

        let counts = || {
            let fsyncs: u64 = nodes.iter().map(|node| node.drive().syncs()).sum();
            [stage.sim.net().messages(), fsyncs].map(|count| count as f64 / BATCHES as f64)
        };
        let (before, start) = (counts(), stage.sim.now());
        let (mut sent, mut waits) = (Vec::new(), Vec::new());
        while waits.len() < BATCHES {
            let now = stage.sim.now();
            if sent.len() < BATCHES && now >= start + INTERVAL * sent.len() as u32 {
                sent.push((stage.append(0..300), now));
            }
            let kept = sent[waits.len()..].iter().take_while(|(lsn, _)| stage.is_kept(*lsn));
            waits.extend(kept.map(|&(_, at)| now - at));
            stage.wait(MILLISECOND / 10).await;
        }
        waits.sort_unstable();
        let [messages, fsyncs] = [0, 1].map(|at| counts()[at] - before[at]);
        cost.set(BatchCost { messages, fsyncs, p99: waits[BATCHES * 99 / 100] });
    });
    println!("{nodes_by_zone:?}: {:.1?}", cost.get());
    cost.get()
}

#[test]
fn a_batch_costs_a_thousand_nodes_less_than_twice_what_it_costs_two_dozen() {
    let (small, large) = (batch_cost([8; 3]), batch_cost([334, 333, 333]));
    assert!(small.messages > 24.0 && small.fsyncs > 16.0, "the counts miss something");
    assert!(large.messages < 2.0 * small.messages);
    assert!(large.fsyncs < 2.0 * small.fsyncs);
    assert!(large.p99 < 2 * small.p99);
}

#[test]
fn batches_go_through_relays_only_while_they_are_wide() {
    play_times(2, fleet([20; 3], 40), async |stage| {
        for (stripes, wants_relays) in [(1, false), (3, true), (1, false)] {
            for _ in 0..60 {
                let pages =
                    (0..stripes).flat_map(|it| (0..4).map(move |at| it * STRIPE_PAGES + at));
                let lsn = stage.append(pages);
                stage.until("the batch is durable", || stage.is_kept(lsn)).await;
                stage.wait(50 * MILLISECOND).await;
            }
            assert_eq!(uses_relays(stage), wants_relays);
        }
        stage.demand_six_copies().await;
    });
}

#[test]
fn commits_go_on_through_relays_when_the_writer_reaches_no_busy_node_itself() {
    play_times(2, fleet([20; 3], 40), async |stage| {
        stage.commit().await;
        let writer = stage.await_writer().await.id();
        stage.lose(move |sent| {
            sent.from == writer && matches!(sent.ask(), Some(RequestBody::Append(_)))
        });
        stage.commit_many(20).await;
        let start = stage.sim.now();
        stage.commit_many(100).await;
        let mean = (stage.sim.now() - start) / 100;
        assert!(mean < 30 * MILLISECOND, "each commit waits {mean:?} to be resent");
        stage.heal_and_audit().await;
        stage.until("batches go directly again", || !uses_relays(stage)).await;
    });
}

#[test]
fn a_busy_disk_is_slow_only_beside_the_other_busy_ones() {
    let impatient = |plan: &mut Plan| {
        fleet([20; 3], 40)(plan);
        plan.repair.slow_grace = 3 * SECOND;
    };
    play_times(1, impatient, async |stage| {
        let slow_down = |node: &Node, time: Duration| {
            node.drive().change_conditions(|it| it.sync_latency = time..time + MILLISECOND);
        };
        let busy = nodes_of_stripe(stage, 0);
        for node in &busy {
            slow_down(node, 30 * MILLISECOND);
        }
        stage.longest_commit(10 * SECOND).await;
        assert!(nodes_of_stripe(stage, 0) == busy, "nodes were drained for their load");

        slow_down(&busy[0], 400 * MILLISECOND);
        stage.longest_commit(20 * SECOND).await;
        assert_eq!(stage.segments_on(&busy[0]), 0);
    });
}

#[test]
fn a_batch_that_begins_a_stripe_as_the_writer_dies_is_kept_or_cut_whole() {
    for reaches_new_stripe in [false, true] {
        play_times(2, fleet([20; 3], 40), async |stage| {
            let before = stage.commit().await;
            let (old, new) = (stage.voters(0), stage.voters(STRIPE_GROUPS));
            let reached = [&old[..], if reaches_new_stripe { &new[2..] } else { &[] }].concat();
            let sent = stage.crash_with(&[(&[0, STRIPE_PAGES], &reached)]).await;
            stage.wipe(&[stage.storage_in(0), vec![new[3].clone()]].concat());
            stage.commit().await;
            assert_eq!(stage.last_cut(), if reaches_new_stripe { sent[0] } else { before });
            let lsn = stage.append([0, STRIPE_PAGES]);
            stage.until("the new stripe takes commits", || stage.is_kept(lsn)).await;
            stage.heal_and_audit().await;
        });
    }
}

#[test]
fn a_new_volume_has_groups_that_fit_the_smallest_disk() {
    let by_default = |plan: &mut Plan| {
        (plan.nodes_by_zone, plan.groups, plan.stripe_groups) = ([9; 3], 40, None);
    };
    for (disk_bytes, stripe_groups) in [(8 << 30, 4), (1 << 30, 40)] {
        play_from_the_start(1, by_default, async |stage| {
            stage.storage_in(1)[0].drive().change_conditions(|it| it.capacity = Some(disk_bytes));
            stage.commit().await;
            let geometry = stage.recorded().unwrap().layout.geometry;
            let group_bytes = geometry.group_pages * PAGE_SIZE as u64;
            assert_eq!(geometry.stripe_groups, stripe_groups);
            match stripe_groups {
                4 => assert!((disk_bytes / 20..=disk_bytes / 16).contains(&group_bytes)),
                _ => assert_eq!(group_bytes, 10 << 30),
            }
        });
    }
}

#[test]
fn the_loss_of_the_writer_a_zone_and_a_busy_node_loses_nothing() {
    play_times(3, fleet([20; 3], 40), async |stage| {
        stage.commit_many(5).await;
        let (writer, last) = (stage.await_writer().await, stage.commit().await);
        writer.kill();
        stage.wipe(&[stage.storage_in(0), vec![stage.voters(1).remove(3)]].concat());
        stage.commit().await;
        assert!(stage.last_cut() >= last);
        stage.heal_and_audit().await;
    });
}

#[test]
fn a_zone_and_an_idle_node_stop_only_the_commits_that_need_them() {
    play_times(3, fleet([20; 3], 40), async |stage| {
        let idle = stage.voters(STRIPE_GROUPS).remove(3);
        assert!(!nodes_of_stripe(stage, 0).contains(&idle));
        stage.power_off(&[stage.storage_in(0), vec![idle]].concat());
        stage.commit_many(3).await;
        assert_eq!(stage.learners(), [], "those commits waited for no repair");

        let lsn = stage.append([STRIPE_PAGES]);
        stage.always("three copies are too few", SECOND, || !stage.is_kept(lsn)).await;
        stage.until("the group has a fourth copy", || stage.is_kept(lsn)).await;
        stage.heal_and_audit().await;
    });
}

#[test]
fn the_pause_between_an_idle_nodes_heartbeats_begins_no_copy_while_a_zone_is_out() {
    play_times(2, fleet([20; 3], 40), async |stage| {
        // Replicas do not sample this group, and no batch reaches it.
        for node in stage.voters(9) {
            node.drive().change_conditions(|it| it.sync_latency = SECOND / 10..SECOND / 8);
        }
        stage.power_off(&stage.storage_in(0));
        for _ in 0..10 {
            stage.commit().await;
            stage.always("there is no standby", SECOND, || standbys(stage).is_empty()).await;
        }
    });
}

#[test]
fn new_nodes_take_their_share_of_the_pages_and_no_more() {
    play_times(2, fleet([2; 3], 40), async |stage| {
        stage.commit_many(3).await;
        for zone in [0, 0, 1, 1, 2, 2] {
            stage.add(Kind::Storage, zone);
        }
        let is_even = || {
            let busy = nodes_of_stripe(stage, 0);
            stage.of_kind(Kind::Storage).iter().all(|node| {
                stage.segments_on(node) == 20 && busy.iter().filter(|it| *it == node).count() == 2
            })
        };
        stage.until("each node has two busy segments of its twenty", is_even).await;
        stage.heal_and_audit().await;
    });
}
