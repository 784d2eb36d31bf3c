//! An operator's honest slips, which the tools must refuse or point out.

use tokio::process::Command;

use crate::harness::{Cluster, complaint, ledgerline, query, run, succeed};

const SMALL: &str = "--storage-nodes 6 --replicas 0 --groups 8";

#[tokio::test(flavor = "multi_thread")]
async fn commands_on_a_copied_folder_leave_the_original_alone() {
    let cluster = Cluster::up(SMALL).await;
    query(&cluster.writer().await, "CREATE TABLE t (n int)").await.unwrap();
    let before = cluster.until_healthy().await;
    let copy = cluster.site.path("copy");
    std::fs::create_dir(&copy).unwrap();
    let parts = ["cluster.toml", "secrets", "run"].map(|part| cluster.dir.join(part));
    succeed(Command::new("cp").arg("-a").args(parts).arg(&copy)).await;
    let on_copy = |arguments: &str| {
        let mut command = ledgerline(arguments);
        command.arg("--dir").arg(&copy);
        command
    };

    assert!(complaint(&mut on_copy("up --detach")).await.contains("Copying a cluster"));
    let dropped = run(on_copy("psql").args(["--", "-c", "DROP TABLE t"])).await;
    assert!(!dropped.status.success());
    assert!(complaint(&mut on_copy("vouch store-a1")).await.contains("runs at the addresses"));
    assert!(succeed(&mut on_copy("status")).await.contains("runs at these addresses"));
    succeed(&mut on_copy("down")).await;

    for node in cluster.status().await.nodes {
        assert_eq!(node.pid, before.node(&node.name).pid);
    }
    assert_eq!(query(&cluster.writer().await, "SELECT count(*) FROM t").await.unwrap(), "0");
}
