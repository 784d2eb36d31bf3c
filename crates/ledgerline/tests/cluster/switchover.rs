//! A switchover gets there although something goes wrong for a moment on the way.

use std::time::Duration;

use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use ledgerline_testbed::{Cluster, Signal, complaint};

const SMALL: &str = "--storage-nodes 6 --replicas 1 --groups 8";

/// The names of the writer and of the replica.
async fn roles(cluster: &Cluster) -> (String, String) {
    let status = cluster.until_healthy().await;
    (status.writer().name.clone(), status.with_role("replica")[0].name.clone())
}

/// Runs `command` while `node` is paused for its first `millis`, and returns what it printed.
async fn run_during_pause(cluster: &Cluster, command: &str, node: &str, millis: u64) -> String {
    cluster.signal(node, Signal::STOP);
    let wake = async {
        sleep(Duration::from_millis(millis)).await;
        cluster.signal(node, Signal::CONT);
    };
    tokio::join!(cluster.run(command), wake).0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_switchover_outlasts_a_pause_of_either_node() {
    let cluster = Cluster::up(SMALL).await;
    // The writer misses the command's first look.
    let (writer, replica) = roles(&cluster).await;
    let command = format!("switchover --to {replica}");
    let said = run_during_pause(&cluster, &command, &writer, 1000).await;
    assert!(said.starts_with(&format!("{replica} is the writer")), "{said}");

    // The replica is away for longer than the writer waits for it.
    let (_, replica) = roles(&cluster).await;
    let command = format!("switchover --to {replica}");
    let said = run_during_pause(&cluster, &command, &replica, 4000).await;
    assert!(said.starts_with(&format!("{replica} is the writer")), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_switchover_outlasts_a_successor_that_cannot_claim_for_a_while() {
    let cluster = Cluster::up(SMALL).await;
    let proxies = cluster.behind_proxies().await;
    let before = cluster.until_healthy().await;
    let (epoch, replica) = (before.epoch, before.with_role("replica")[0].name.clone());
    proxies.cut_between(std::slice::from_ref(&replica), &["meta".to_owned()]);
    let heal = async {
        // The old writer takes the role back, unless it knew better than to give it up.
        let back = cluster.until_status("the role is back", |it| it.writable && it.epoch > epoch);
        timeout(Duration::from_secs(5), back).await.ok();
        proxies.heal();
    };
    let command = format!("switchover --to {replica}");
    let (said, ()) = tokio::join!(cluster.run(&command), heal);
    assert!(said.starts_with(&format!("{replica} is the writer")), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_during_the_first_look_counts_as_the_switchover() {
    let cluster = Cluster::up(SMALL).await;
    let status = cluster.until_healthy().await;
    let (writer, replica) = (status.writer(), &status.with_role("replica")[0].name);
    cluster.signal(replica, Signal::STOP);
    cluster.kill(&[&writer.name]).await;
    // The replica wakes once the command has called the dead writer, and that call is never answered.
    let listener = TcpListener::bind(&writer.address).await.unwrap();
    let wake = async {
        let call = listener.accept().await.unwrap();
        drop(listener);
        cluster.signal(replica, Signal::CONT);
        call
    };
    let (said, _call) = tokio::join!(cluster.run("switchover"), wake);
    assert!(said.starts_with(&format!("{replica} is the writer")), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_switchover_that_can_never_succeed_says_why() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    for (command, why) in [
        ("switchover", "no replica"),
        ("switchover --to db-9", "no node named db-9"),
        ("switchover --to store-a1", "not a database node"),
    ] {
        let said = complaint(&mut cluster.command(command)).await;
        assert!(said.contains(why), "{said}");
    }
}
