//! A restored volume is a cluster of its own.

use ledgerline_testbed::{Cluster, ledgerline, query, run, until};

use crate::backups::{archived, until_archived};

const SMALL: &str = "--storage-nodes 6 --replicas 0";

#[tokio::test(flavor = "multi_thread")]
async fn commands_do_not_take_the_old_clusters_writer_for_the_restored_ones() {
    let (old, url, _) = archived(&format!("{SMALL} --groups 4 --no-tls")).await;
    let client = old.writer().await;
    query(&client, "CREATE TABLE t ()").await.unwrap();
    until_archived(&client, &format!("--from {url}")).await;
    let new = old.annex(1).restore_from(&format!("--from {url} {SMALL} --no-tls")).await;

    // The old cluster's writer moves to the address of the new one's.
    let file = |cluster: &Cluster| cluster.dir.join("cluster.toml");
    let read = |cluster| std::fs::read_to_string(file(cluster)).unwrap();
    let address = |cluster| {
        let text = read(cluster);
        let node = text.split("[[node]]").find(|it| it.contains("\"db-1\"")).unwrap();
        node.lines().find(|line| line.starts_with("listen")).unwrap().to_owned()
    };
    old.kill(&["db-1"]).await;
    new.kill(&["db-1"]).await;
    std::fs::write(file(&old), read(&old).replace(&address(&old), &address(&new))).unwrap();
    old.start(&["db-1"]).await;
    old.until_healthy().await;

    // A copy of the file names no folder by which the nodes could be told apart.
    let elsewhere = new.dir.join("fleet.toml");
    std::fs::copy(file(&new), &elsewhere).unwrap();
    let call = async |what: &str| run(ledgerline(what).arg("--config").arg(&elsewhere)).await;
    until("status names the stranger, and psql does not go to it", async || {
        let (status, psql) = (call("status").await.stdout, call("psql").await.stderr);
        let (status, psql) = (String::from_utf8_lossy(&status), String::from_utf8_lossy(&psql));
        (status.contains("belongs to another cluster") && psql.contains("no database node"))
            .then_some(())
    })
    .await;
}
