//! Repairs that need not wait for witnesses (R13).

use ledgerline_sim::plan::Plan;

use crate::stage::{SECOND, disjoint_groups, nine_nodes, play_times};

#[test]
fn a_group_with_two_voters_holds_up_no_other_groups_repair() {
    play_times(2, disjoint_groups, async |stage| {
        stage.commit_many(20).await;
        let (short, other) = (stage.voters(0), stage.voters(1));
        [&short[..4], &other[..3]].concat().iter().for_each(|node| node.kill());
        let lsn = stage.append([1]);
        stage.until("the other group commits", || stage.is_kept(lsn)).await;
        stage.always("the short one waits", 5 * SECOND, || stage.voters(0) == short).await;
        stage.writer().unwrap().kill();
        stage.heal_and_audit().await;
    });
}

#[test]
fn nine_nodes_outlive_a_zone_and_a_node_while_segments_still_spread_back() {
    for groups in [3, 100] {
        let adjust = |plan: &mut Plan| {
            nine_nodes(plan);
            (plan.groups, plan.repair.away_grace) = (groups, 2 * SECOND);
            plan.limits.journal_bytes *= 16;
        };
        play_times(1, adjust, async |stage| {
            stage.commit_many(3).await;
            for (turn, node) in stage.nodes("a1 a2").iter().enumerate() {
                stage.stop_steering();
                node.kill();
                let is_repaired = || stage.segments_on(node) == 0 && stage.learners().is_empty();
                stage.until("it is replaced", is_repaired).await;
                stage.lose(|sent| sent.is_between_peers());
                stage.boot(node);
                stage.wait(4 * SECOND).await;
                let recorded = stage.recorded().unwrap().layout.groups.len() as u32;
                assert!(recorded <= 2 * groups, "{recorded} groups in turn {turn}");
            }
            stage.power_off(&[stage.storage_in(2), stage.nodes("a3")].concat());
            stage.wait(SECOND).await;
            stage.stop_steering();
            stage.commit().await;
        });
    }
}

#[test]
fn nine_nodes_outlive_a_zone_and_a_node_however_few_groups_the_volume_began_with() {
    for groups in [1, 2] {
        let adjust = |plan: &mut Plan| (plan.groups, plan.nodes_by_zone) = (groups, [3; 3]);
        for lost in ["a1", "a2", "a3"] {
            play_times(1, adjust, async |stage| {
                stage.longest_commit(3 * SECOND).await;
                stage.power_off(&[stage.storage_in(2), stage.nodes(lost)].concat());
                stage.writer().unwrap().kill();
                stage.commit().await;
                stage.heal_and_audit().await;
            });
        }
    }
}
