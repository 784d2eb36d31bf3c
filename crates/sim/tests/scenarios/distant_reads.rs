//! Many busy replicas, far from storage, send echoes of their own (R10).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_engine::Error;
use ledgerline_protocol::message::RequestBody;
use ledgerline_sim::cluster::Node;
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::NetConditions;
use parking_lot::Mutex;

use crate::client::{get, idle_engines, put};
use crate::confirmations::is_echo;
use crate::stage::{MILLISECOND, Stage, disjoint_groups, play_times};

const NEAR_HOP: Duration = Duration::from_micros(200);
const FAR_HOP: Duration = Duration::from_micros(1500);
/// Each replica gets a read this often, whether or not its last has been answered.
const READ_EVERY: Duration = Duration::from_micros(500);

fn set_hop(stage: &Stage, hop: Duration) {
    let net = stage.sim.net();
    net.set_conditions(NetConditions { latency: hop..hop + hop / 10, ..net.conditions() });
}

/// Makes `reads` on each replica, and returns their mean wait.
async fn keep_busy(stage: &Stage, replicas: &[Node], reads: u32) -> Duration {
    let read = async |(replica, turn): (&Node, u32)| {
        stage.wait(turn * READ_EVERY).await;
        let start = stage.sim.now();
        assert_eq!(get(replica, "fare").await.as_deref(), Ok("1"));
        stage.sim.now() - start
    };
    let turns = replicas.iter().flat_map(|replica| (0..reads).map(move |turn| (replica, turn)));
    let waits = join_all(turns.map(read)).await;
    waits.iter().sum::<Duration>() / waits.len() as u32
}

/// Lets the writer learn how long a hop takes. Returns a read's hops, and the echoes that each storage node
/// then had from replicas in a tenth of a second.
async fn measure(stage: &Stage, hop: Duration, learning_reads: u32) -> (f64, Vec<u32>) {
    let (writer, replicas) = (stage.writer().unwrap().id(), stage.replicas());
    set_hop(stage, hop);
    let first = keep_busy(stage, &replicas, 120).await;
    println!("with hops of {hop:?} a read takes {first:?} at first");
    keep_busy(stage, &replicas, learning_reads).await;
    let count_echoes = async {
        let echoes = Arc::new(Mutex::new(BTreeMap::new()));
        // The replicas do not count as busy at once.
        stage.wait(50 * MILLISECOND).await;
        let counted = echoes.clone();
        stage.lose(move |sent| {
            if sent.from != writer && matches!(sent.ask(), Some(RequestBody::Echo(_))) {
                *counted.lock().entry(sent.to).or_insert(0) += 1;
            }
            false
        });
        stage.wait(100 * MILLISECOND).await;
        echoes.lock().values().copied().collect::<Vec<u32>>()
    };
    let (waited, echoes) = join(keep_busy(stage, &replicas, 400), count_echoes).await;
    println!("with hops of {hop:?} a read takes {waited:?}, and nodes had {echoes:?} echoes");
    (waited.div_duration_f64(hop), echoes)
}

fn with_databases(databases: usize) -> impl Fn(&mut Plan) {
    move |plan| {
        idle_engines(plan);
        disjoint_groups(plan);
        plan.databases = databases;
    }
}

#[test]
fn busy_replicas_wait_for_one_round_trip_while_storage_is_far_and_share_echoes_again_once_it_is_near()
 {
    play_times(1, with_databases(16), async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        let committer = writer.clone();
        let commit_on = async move { while put(&committer, "other", "1").await.is_ok() {} };
        writer.database().unwrap().host.spawn(commit_on);

        let (hops, echoes) = measure(stage, FAR_HOP, 1000).await;
        assert!(hops < 3.5, "a read takes {hops} hops");
        assert!(echoes.iter().sum::<u32>() <= 15 * 6 * 51, "a replica asks more than every 2 ms");
        assert_eq!(echoes.len(), 18, "the echoes are spread over all three groups");
        let (_, echoes) = measure(stage, NEAR_HOP, 2000).await;
        assert!(echoes.is_empty());
    });
}

#[test]
fn busy_replicas_far_from_storage_do_not_believe_a_deposed_writer() {
    play_times(2, with_databases(7), async |stage| {
        let writer = stage.writer().unwrap();
        put(&writer, "fare", "1").await.unwrap();
        let (_, echoes) = measure(stage, FAR_HOP, 1000).await;
        assert!(!echoes.is_empty());

        let misled = stage.replicas().split_off(2);
        let sleepers = || misled.iter().chain([&writer]);
        for node in sleepers() {
            stage.referee().stopped_clocks.insert(node.id());
            node.pause_with_clock();
        }
        let side: Vec<_> = sleepers().map(|node| node.id()).collect();
        stage.lose(move |it| side.contains(&it.from) != side.contains(&it.to) && !is_echo(it));
        stage.until("another node writes", || stage.writer().is_some_and(|it| it != writer)).await;
        put(&stage.writer().unwrap(), "fare", "2").await.unwrap();
        for node in sleepers() {
            node.resume();
        }
        for answer in join_all(misled.iter().map(|replica| get(replica, "fare"))).await {
            assert!(matches!(answer, Err(Error::Stale { .. })), "{answer:?}");
        }
    });
}

/// Commits fares for a while, and reads each on all replicas at once. Returns how many of the reads were served.
async fn read_each_commit(stage: &Stage, fare: &mut u32) -> usize {
    let mut served = 0;
    for _ in 0..120 {
        *fare += 1;
        let writer = stage.await_writer().await;
        if put(&writer, "fare", &fare.to_string()).await.is_ok() {
            let mut replicas = stage.replicas();
            replicas.retain(|replica| replica.database().is_some());
            let answers = join_all(replicas.iter().map(|replica| get(replica, "fare"))).await;
            for answer in answers.into_iter().flatten() {
                assert_eq!(answer, fare.to_string());
                served += 1;
            }
        }
    }
    served
}

#[test]
fn distant_replicas_miss_no_commit_while_voters_and_the_writer_are_replaced() {
    play_times(3, with_databases(7), async |stage| {
        set_hop(stage, FAR_HOP);
        let fare = &mut 0;
        assert_eq!(read_each_commit(stage, fare).await, 120 * 6);
        let of_each_group: Vec<_> = (0..3).map(|group| stage.voters(group).remove(0)).collect();
        stage.wipe(&of_each_group);
        stage.restart(&of_each_group);
        for _ in 0..3 {
            assert!(read_each_commit(stage, fare).await > 0);
        }
        let writer = stage.writer().unwrap();
        writer.power_off();
        stage.until("another node writes", || stage.writer().is_some_and(|it| it != writer)).await;
        assert!(read_each_commit(stage, fare).await > 0);
    });
}
