//! Old copies that are written over a folder's files, which keep their inodes.

use ledgerline_testbed::{Cluster, query, succeed};
use tokio::process::Command;

#[tokio::test(flavor = "multi_thread")]
async fn files_that_are_overwritten_in_place_are_known_for_a_copy_and_no_others_are() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 4 --replicas 0").await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    let nodes = ["store-a1", "store-a2", "store-b1", "store-b2"];
    let notices =
        || nodes.map(|name| cluster.log(name).matches("the data folder is a copy").count());
    cluster.run("down").await;
    // The first leaves the time of the copying on the files, and the second sets their times back.
    for (name, flag) in [("store-a1", "-r"), ("store-a2", "-a")] {
        let (data, copy) = (cluster.data(name), cluster.dir.join(format!("copy-of-{name}")));
        succeed(Command::new("cp").arg("-a").args([&data, &copy])).await;
        succeed(Command::new("cp").arg(flag).args([&copy.join("."), &data])).await;
    }
    cluster.run("up --detach").await;
    cluster.until_healthy().await;

    cluster.kill(&["store-b2"]).await;
    cluster.wipe("store-b2").await;
    cluster.start(&["store-b2"]).await;
    cluster.until_healthy().await;
    cluster.run("down").await;
    cluster.run("up --detach").await;
    cluster.run("down").await;
    assert_eq!(notices(), [1, 1, 0, 0]);
}
