//! Farepath, followed by Debezium's embedded engine.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

use ledgerline_testbed::{Cluster, query, until};
use tokio::process::Command;

use super::until_true;

#[tokio::test(flavor = "multi_thread")]
async fn debezium_misses_no_payment_between_its_snapshot_and_its_stream_or_across_writers() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let jars = root.join("../../target/debezium");
    assert!(jars.exists(), "Debezium is not installed; run scripts/setup.sh test");
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    let load = cluster.pay("--riders 2000 --rate 100").await;

    // Debezium takes one address, so the writer's role goes away and comes back.
    let login: tokio_postgres::Config =
        cluster.status().await.writer().dsn.as_ref().unwrap().parse().unwrap();
    let file = cluster.dir.join("payments.txt");
    let mut java = Command::new("java");
    java.arg("-cp").arg(jars.join("*")).arg(root.join("tests/tools/Payments.java"));
    java.args([
        "database.hostname=127.0.0.1",
        "database.user=ledgerline",
        "database.dbname=ledgerline",
    ]);
    java.arg(format!("database.port={}", login.get_ports()[0]));
    java.arg(format!(
        "database.password={}",
        String::from_utf8_lossy(login.get_password().unwrap())
    ));
    let mut engine = java.stdout(File::create(&file).unwrap()).kill_on_drop(true).spawn().unwrap();
    let mut until_all_heard = async || {
        let all = query(&cluster.writer().await, r#"SELECT '{"id":' || id || '}' FROM payments"#)
            .await
            .unwrap();
        until("Debezium has every payment", async || {
            assert!(engine.try_wait().unwrap().is_none(), "Debezium has given up");
            let heard = std::fs::read_to_string(&file).unwrap();
            let heard: BTreeSet<_> = heard.lines().collect();
            all.lines().all(|key| heard.contains(key)).then_some(())
        })
        .await;
    };
    until_all_heard().await;
    until_true(&cluster.writer().await, "SELECT count(*) = 1 FROM pg_stat_replication").await;
    load.until_more(100).await;
    until_all_heard().await;
    for _ in 0..2 {
        cluster.run("switchover").await;
        load.until_more(100).await;
    }
    load.finish().await;
    until_all_heard().await;
}
