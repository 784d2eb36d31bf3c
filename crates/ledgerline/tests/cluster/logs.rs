//! A node does not depend on whoever reads its log.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;

use rustix::fs::OFlags;
use tokio::time::timeout;

use ledgerline_testbed::{Cluster, PATIENCE, connect, ledgerline, query, until};

/// Writes to a pipe until it takes nothing more.
fn fill(pipe: &OwnedFd) {
    let mut options = std::fs::File::options();
    options.write(true).custom_flags(OFlags::NONBLOCK.bits().cast_signed());
    let mut filler = options.open(format!("/proc/self/fd/{}", pipe.as_raw_fd())).unwrap();
    while filler.write(b"\n").is_ok() {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_whose_log_is_not_read_goes_on() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    cluster.kill(&["db-1"]).await;
    let (reader, writer) = std::io::pipe().unwrap();
    let writer = OwnedFd::from(writer);
    fill(&writer);
    let mut node = ledgerline("node db-1 --config");
    node.arg(cluster.dir.join("cluster.toml")).stderr(writer).kill_on_drop(true);
    let _node = node.spawn().unwrap();

    // Starting, losing a storage node and a failed login are all logged.
    let work = async {
        cluster.kill(&["store-a1"]).await;
        query(&cluster.writer().await, "CREATE TABLE t AS SELECT 1").await.unwrap();
        let guess = cluster.dsn.replace(&cluster.secret("password"), "guess");
        let is_refused = async || {
            let error = connect(&guess).await.err()?;
            (error.code()?.code() == "28P01").then_some(())
        };
        until("a wrong password is refused", is_refused).await;
    };
    timeout(PATIENCE, work).await.expect("the writer waits for its log");

    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    let read = move || lines.any(|line| line.contains("a login failed"));
    assert!(timeout(PATIENCE, tokio::task::spawn_blocking(read)).await.unwrap().unwrap());
}
