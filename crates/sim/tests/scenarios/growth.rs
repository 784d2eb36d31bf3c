//! The end of the recorded groups, while the metadata store is down: whoever needs more is refused, and nobody else waits.

use futures::future::join_all;
use ledgerline_engine::{Error, TreeId};
use ledgerline_sim::plan::Plan;

use crate::bulk::{noise, real_limits};
use crate::client::put;
use crate::room::{begin, delete, drop_tree, insert, new_tree};
use crate::stage::{SECOND, Stage, play_times};

fn small_groups(plan: &mut Plan) {
    real_limits(plan);
    plan.group_bytes = 1 << 18;
}

async fn answer<T>(stage: &Stage, commit: impl Future<Output = T>) -> T {
    stage.sim.timeout(20 * SECOND, commit).await.expect("commits wait for the store")
}

async fn lose_the_store(stage: &Stage) {
    stage.wait(2 * SECOND).await;
    stage.named("meta").kill();
    let is_known = || stage.writer().unwrap().status().unwrap().cannot_record();
    stage.until("the writer knows", is_known).await;
}

async fn demand_commits(stage: &Stage, tree: TreeId) {
    assert_eq!(answer(stage, delete(stage, tree, 0..1)).await, Ok(()));
}

#[test]
fn a_transaction_beyond_the_reserve_holds_no_other_commit_up_while_the_store_is_down() {
    play_times(2, small_groups, async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "small", "1").await.unwrap();
        stage.named("meta").kill();
        let value = noise(1, 12 << 20);
        let large = stage.sim.timeout(30 * SECOND, put(&writer, "large", &value));
        let small = async {
            stage.wait(SECOND / 2).await;
            stage.sim.timeout(20 * SECOND, put(&writer, "small", "2")).await
        };
        let (large, small) = futures::join!(large, small);
        assert!(small.is_some(), "a small commit waits for the store");
        assert_eq!(large.unwrap().err(), Some(Error::CannotGrow));
        stage.restart(&stage.nodes("meta"));
        stage.until("the store is back", || !writer.status().unwrap().cannot_record()).await;
        put(&writer, "large", &value).await.unwrap();
    });
}

#[test]
fn small_commits_that_outrun_the_reserve_are_refused_while_the_store_is_down() {
    play_times(1, small_groups, async |stage| {
        let (writer, value) = (stage.writer().unwrap(), noise(1, 32 << 10));
        stage.named("meta").kill();
        for key in 0.. {
            if answer(stage, put(&writer, &key.to_string(), &value)).await.is_err() {
                break;
            }
        }
    });
}

#[test]
fn commits_of_any_shape_that_together_outrun_the_groups_hold_no_other_up() {
    // Short rows, runs that are built ahead, and long values, in small commits and in large ones.
    for (rows, bytes) in
        [(1, 1000), (40, 1000), (300, 1000), (1500, 1000), (1, 40_000), (3, 800_000)]
    {
        play_times(1, small_groups, async |stage| {
            let trees = join_all((0..4).map(|_| new_tree(stage))).await;
            stage.wait(2 * SECOND).await;
            stage.named("meta").kill();
            let fill = async |&tree: &TreeId| {
                for first in (0..).step_by(rows as usize) {
                    if let Err(error) =
                        answer(stage, insert(stage, tree, first..first + rows, bytes)).await
                    {
                        return assert_eq!(error, Error::CannotGrow);
                    }
                }
            };
            join_all(trees.iter().map(fill)).await;
            demand_commits(stage, trees[0]).await;
        });
    }
}

#[test]
fn new_trees_that_outrun_the_groups_are_refused_and_only_after_rows_are() {
    play_times(1, small_groups, async |stage| {
        let tree = new_tree(stage).await;
        stage.named("meta").kill();
        for first in (0..).step_by(40) {
            if answer(stage, insert(stage, tree, first..first + 40, 1000)).await.is_err() {
                break;
            }
        }
        for made in 0.. {
            let mut transaction = begin(stage);
            let create = async {
                transaction.create_tree().await?;
                transaction.commit().await?.wait().await
            };
            if let Err(error) = answer(stage, create).await {
                assert!(error == Error::CannotGrow && made > 0);
                break;
            }
        }
        demand_commits(stage, tree).await;
    });
}

#[test]
fn a_load_takes_free_pages_while_the_store_is_down_whichever_writer_freed_them() {
    for (bytes, fails_over) in [(1000, false), (1000, true), (100_000, false), (100_000, true)] {
        play_times(1, small_groups, async |stage| {
            let (first, rows) = (new_tree(stage).await, (10 << 20) / bytes as u32);
            insert(stage, first, 0..rows, bytes).await.unwrap();
            let high = new_tree(stage).await;
            drop_tree(stage, first).await;
            stage.wait(3 * SECOND).await;
            if fails_over {
                stage.restart(&[stage.writer().unwrap()]);
                stage.until("every node serves", || stage.is_serving()).await;
            }
            insert(stage, high, 0..1, 8).await.unwrap();
            lose_the_store(stage).await;
            assert_eq!(insert(stage, high, 1..rows * 9 / 10, bytes).await, Ok(()));
        });
    }
}

#[test]
fn a_new_writer_knows_that_its_groups_are_nearly_full() {
    play_times(1, small_groups, async |stage| {
        let tree = new_tree(stage).await;
        insert(stage, tree, 0..10_000, 1000).await.unwrap();
        stage.restart(&[stage.writer().unwrap()]);
        stage.until("every node serves", || stage.is_serving()).await;
        stage.named("meta").kill();
        let outcome = answer(stage, insert(stage, tree, 10_000..10_001, 9 << 20)).await;
        assert_eq!(outcome, Err(Error::CannotGrow));
        demand_commits(stage, tree).await;
    });
}

#[test]
fn a_long_value_that_fits_no_gap_between_the_used_pages_waits_for_groups_by_itself() {
    play_times(1, small_groups, async |stage| {
        let tree = new_tree(stage).await;
        insert(stage, tree, 0..160, 100_000).await.unwrap();
        delete(stage, tree, (0..160).step_by(2)).await.unwrap();
        lose_the_store(stage).await;
        let outcome = answer(stage, insert(stage, tree, 200..201, 7 << 20)).await;
        assert_eq!(outcome, Err(Error::CannotGrow));
        demand_commits(stage, tree).await;

        stage.restart(&stage.nodes("meta"));
        stage
            .until("the store is back", || {
                !stage.writer().unwrap().status().unwrap().cannot_record()
            })
            .await;
        insert(stage, tree, 200..201, 7 << 20).await.unwrap();
    });
}
