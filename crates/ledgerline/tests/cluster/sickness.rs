//! A database node on a sick machine, as operators and load balancers see it.

use std::time::Duration;

use ledgerline_testbed::{Cluster, Signal, Status, http, until};
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn a_starved_replica_is_named_and_leaves_service_until_it_is_well() {
    let cluster = Cluster::up("--replicas 2 --storage-nodes 6 --groups 8").await;
    let status = cluster.until_healthy().await;
    let sick = status.with_role("replica")[0];
    let (check, metrics) = (format!("{}replica", sick.http), format!("{}metrics", sick.http));
    let sign = format!("{} is starved of CPU", sick.name);
    let starve = async {
        loop {
            cluster.signal(&sick.name, Signal::STOP);
            sleep(Duration::from_millis(90)).await;
            cluster.signal(&sick.name, Signal::CONT);
            sleep(Duration::from_millis(10)).await;
        }
    };
    let notice = async {
        let is_named = |status: &Status| {
            status.complaints().contains(&sign)
                && status.node(&sick.name).trouble.as_deref() == Some("sick")
        };
        cluster.until_status("status names it", is_named).await;
        let is_refusal = |(code, text): &(u16, String)| *code == 503 && text.contains(&sign);
        until("its check fails", async || Some(http(&check, &[]).await).filter(is_refusal)).await;
        let is_alarm = |text: &String| text.contains("ledgerline_sick_starved 1");
        until("it alarms", async || Some(http(&metrics, &[]).await.1).filter(is_alarm)).await;
    };
    tokio::select! {
        () = starve => {}
        () = notice => {}
    }
    cluster.signal(&sick.name, Signal::CONT);
    cluster.until_healthy().await;
    until("its check passes", async || (http(&check, &[]).await.0 == 200).then_some(())).await;
}
