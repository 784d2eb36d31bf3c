//! Replicas that pass the feed on to each other (P4).

use ledgerline_sim::cluster::Node;

use crate::stage::{MILLISECOND, Stage, play_times};

/// Commits for `seconds`, during which none of `well` may refuse a read.
async fn all_serve(stage: &Stage, well: &[Node], seconds: u32) {
    for _ in 0..seconds * 10 {
        stage.commit().await;
        stage
            .always("they serve", 100 * MILLISECOND, || well.iter().all(|it| stage.serves(it)))
            .await;
    }
}

/// Waits for the feed to go by neighbours, and gives the replicas that pass it on, and the rest.
async fn passers(stage: &Stage) -> (Vec<Node>, Vec<Node>) {
    let passed =
        |node: &Node| node.database().unwrap().host.metrics.counter("feed_passed_on", "").get();
    let replicas = stage.replicas();
    all_serve(stage, &replicas, 6).await;
    let before: Vec<u64> = replicas.iter().map(passed).collect();
    all_serve(stage, &replicas, 1).await;
    let mut before = before.into_iter();
    let split: (Vec<_>, _) = replicas.into_iter().partition(|it| Some(passed(it)) > before.next());
    assert!(!split.0.is_empty());
    split
}

#[test]
fn replicas_stay_fresh_when_those_that_feed_them_stop() {
    let stops: [fn(&Node); 2] = [|node| node.kill(), |node| node.pause()];
    for stop in stops {
        play_times(
            2,
            |plan| plan.databases = 10,
            async |stage| {
                let (passing, fed) = passers(stage).await;
                passing.iter().for_each(stop);
                all_serve(stage, &fed, 8).await;
            },
        );
    }
}

#[test]
fn replicas_stay_fresh_when_they_cannot_reach_each_other() {
    play_times(
        2,
        |plan| plan.databases = 10,
        async |stage| {
            passers(stage).await;
            let replicas = stage.replicas();
            for from in &replicas {
                replicas.iter().for_each(|to| stage.sim.net().cut(from.id(), to.id()));
            }
            all_serve(stage, &replicas, 12).await;
        },
    );
}
