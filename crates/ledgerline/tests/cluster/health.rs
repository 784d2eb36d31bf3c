//! What operators and load balancers are told, held against what a client finds; and the troubles
//! that the cluster gets out of by itself.

use ledgerline_host::Stage;
use ledgerline_testbed::{
    Cluster, Node, Signal, Site, Status, complaint, connect, http, ledgerline, metric, query, run,
    succeed, until,
};
use tokio::time::timeout;
use tokio_postgres::error::{DbError, SqlState};

use ledgerline_testbed::PATIENCE;

const SMALL: &str = "--storage-nodes 6 --replicas 1 --groups 8";

async fn check(node: &Node, role: &str) -> u16 {
    http(&format!("{}{role}", node.http), &[]).await.0
}

async fn until_told(cluster: &Cluster, complaint: &str) -> Status {
    cluster.until_status(complaint, |status| status.complaints().contains(complaint)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_cannot_reach_storage_sends_clients_to_the_next_host() {
    let cluster = Cluster::up(SMALL).await;
    let proxies = cluster.behind_proxies().await;
    if cluster.until_healthy().await.writer().name != "db-2" {
        cluster.run("switchover --to db-2").await;
    }
    let replica = cluster.until_healthy().await.node("db-1").clone();
    proxies.cut_between(&["db-1".to_owned()], &cluster.names(|it| it.role == "storage").await);

    // A look that a busy writer misses says nothing of how the replica's trouble is rated.
    let told = cluster.until_status("the writer and the replica's trouble show", |status| {
        status.writable && status.complaints().contains("Cannot reach storage: db-1")
    });
    assert_eq!(told.await.health, "degraded");
    assert_eq!(check(&replica, "replica").await, 503);
    let refusal = until("a login fails", async || connect(replica.dsn.as_ref()?).await.err()).await;
    assert_eq!(refusal.code(), Some(&SqlState::CANNOT_CONNECT_NOW));
    // Every attempt must reach the writer, which may answer that its lease has lapsed.
    let answer = until("the writer has its lease", async || {
        let output = run(cluster.psql().args(["-c", "SELECT 1"])).await;
        Some(output).filter(|it| !String::from_utf8_lossy(&it.stderr).contains("still the writer"))
    });
    let answer = answer.await;
    assert!(answer.status.success() && answer.stdout == b"1\n", "{answer:?}");

    proxies.heal();
    cluster.until_healthy().await;
    let session = cluster.session(&replica).await;
    let is_lag = |error: &DbError| error.message().contains("behind the writer");
    let answer = until("the replica is fresh", async || match query(&session, "SELECT 1").await {
        Err(error) if error.as_db_error().is_some_and(is_lag) => None,
        answer => Some(answer.unwrap()),
    });
    assert_eq!(answer.await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stage_of_a_commit_is_timed() {
    let cluster = Cluster::up(SMALL).await;
    let status = cluster.until_healthy().await;
    let load = cluster.pay("--riders 2000").await;
    let (writer, store) = (status.writer(), status.node("store-a1"));
    let on_writer = Stage::ON_WRITER.map(|stage| (writer, stage));
    let on_storage = [(store, Stage::StorageQueue), (store, Stage::StorageFsync)];
    for (node, stage) in on_writer.into_iter().chain(on_storage) {
        let count = format!("commit_stage_seconds_count{{stage=\"{}\"}}", stage.name());
        until(&count, async || (metric(node, &count).await > 0.0).then_some(())).await;
    }
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wait_of_a_stalled_commit_is_shown_and_the_writer_does_not_call_itself_a_replica() {
    let cluster = Cluster::up(SMALL).await;
    let writer = cluster.until_healthy().await.writer().clone();
    let load = cluster.pay("--riders 2000").await;
    let paused = ["store-a1", "store-a2", "store-b1"];
    paused.iter().for_each(|name| cluster.signal(name, Signal::STOP));

    let has_aged = async || (metric(&writer, "oldest_commit_seconds").await > 2.0).then_some(());
    until("a commit has waited", has_aged).await;
    assert_eq!(check(&writer, "writer").await, 503);
    let refusal = connect(writer.dsn.as_ref().unwrap()).await.unwrap_err();
    let message = refusal.as_db_error().unwrap().message();
    assert!(message.contains("still the writer"), "{message}");

    paused.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    load.until_more(100).await;
    cluster.until_healthy().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_cannot_grow_refuses_inserts_and_goes_on_with_other_commits() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 1 --groups 4 --group-mb 4").await;
    let session = cluster.writer().await;
    query(&session, "CREATE TABLE t (id serial PRIMARY KEY, pad text)").await.unwrap();
    let writer = cluster.until_healthy().await.writer().clone();
    cluster.kill(&["meta"]).await;
    until_told(&cluster, "metadata store").await;
    // Until the writer knows, a quick load could use up so small a reserve.
    let knows = async || (metric(&writer, "metadata_reachable").await == 0.0).then_some(());
    until("the writer misses the store", knows).await;

    let insert = "INSERT INTO t (pad) SELECT repeat('x', 1500) FROM generate_series(1, 500)";
    let try_one = async || timeout(PATIENCE, query(&session, insert)).await.expect("it hangs");
    let refusal = until("a refusal", async || try_one().await.err()).await;
    assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_RESOURCES));
    until_told(&cluster, "the volume cannot grow").await;
    query(&session, "DELETE FROM t WHERE id = 1").await.unwrap();

    cluster.start(&["meta"]).await;
    until("inserts resume", async || query(&session, insert).await.ok()).await;
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_waits_behind_a_commit_is_told_when_the_writer_is_cut_off() {
    let cluster = Cluster::up(SMALL).await;
    let writer = cluster.until_healthy().await.writer().clone();
    let (payer, reader) = (cluster.writer().await, cluster.writer().await);
    query(&payer, "CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    cluster.kill(&["store-a1", "store-a2", "store-b1"]).await;

    let read_until_cut_off = async {
        let has_aged =
            async || (metric(&writer, "oldest_commit_seconds").await > 0.0).then_some(());
        until("the commit waits", has_aged).await;
        tokio::join!(query(&reader, "TABLE t"), cluster.kill(&["meta"])).0
    };
    let (commit, read) =
        tokio::join!(query(&payer, "INSERT INTO t VALUES (1)"), read_until_cut_off);
    assert_eq!(commit.unwrap_err().code(), Some(&SqlState::TRANSACTION_RESOLUTION_UNKNOWN));
    assert_eq!(read.unwrap_err().code(), Some(&SqlState::ADMIN_SHUTDOWN));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_is_cut_off_from_the_metadata_store_is_named_and_replaced() {
    let cluster = Cluster::up(SMALL).await;
    let proxies = cluster.behind_proxies().await;
    let writer = cluster.until_healthy().await.writer().name.clone();
    let load = cluster.pay("--riders 2000").await;
    proxies.cut_between(std::slice::from_ref(&writer), &["meta".to_owned()]);
    until_told(&cluster, &format!("Cannot reach the metadata store: {writer}")).await;
    cluster
        .until_status("it has handed over", |it| it.writable && it.writer().name != writer)
        .await;
    until_told(&cluster, &format!("Cannot reach the metadata store: {writer}")).await;
    load.until_more(100).await;
    proxies.heal();
    cluster.until_healthy().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_writer_puts_an_emptied_store_back_and_every_node_can_then_restart() {
    let cluster = Cluster::up(SMALL).await;
    let load = cluster.pay("--riders 2000").await;
    let before = cluster.until_healthy().await;
    cluster.wipe("meta").await;
    cluster.start(&["meta"]).await;
    let is_back = |it: &Status| it.health == "healthy" && it.epoch > before.epoch;
    cluster.until_status("the store is back", is_back).await;
    assert!(cluster.log(&before.writer().name).contains("has been emptied"));

    cluster.kill(&cluster.names(|_| true).await).await;
    cluster.run("up --detach").await;
    load.until_more(100).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_is_declared_lost_to_a_rebuild_that_has_no_file() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8").await;
    let meta = cluster.until_healthy().await.node("meta").address.clone();
    cluster.kill(&cluster.names(|_| true).await).await;
    std::fs::remove_dir_all(cluster.data("meta")).unwrap();
    cluster.start(&["meta"]).await;
    let rebuild = |lost: &str| {
        let mut command = ledgerline_testbed::ledgerline(&format!(
            "rebuild-metadata --meta {meta} --lost {lost} --secrets"
        ));
        command.arg(cluster.dir.join("secrets"));
        command.args(["store-a1", "store-a2", "store-b1"].map(|name| cluster.data(name)));
        command
    };
    assert!(complaint(&mut rebuild("store-b2,store-c1,store-c2")).await.contains("store-c1@ZONE"));
    ledgerline_testbed::succeed(&mut rebuild("store-b2,store-c1@c,store-c2@c")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_metadata_is_rebuilt_without_a_disk_that_is_declared_lost() {
    let cluster = Cluster::up("--groups 8").await;
    let load = cluster.pay("--riders 2000").await;
    cluster.kill(&cluster.names(|_| true).await).await;
    for name in ["meta", "store-a1"] {
        std::fs::remove_dir_all(cluster.data(name)).unwrap();
    }
    assert!(complaint(&mut cluster.command("rebuild-metadata")).await.contains("--lost"));
    cluster.run("rebuild-metadata --lost store-a1").await;
    cluster.run("up --detach").await;
    load.until_more(100).await;
    cluster.until_healthy().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_word_rebuilds_the_metadata_only_from_three_disks_of_each_group() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    query(&cluster.writer().await, "CREATE TABLE t AS SELECT 7").await.unwrap();
    cluster.kill(&cluster.names(|_| true).await).await;
    std::fs::remove_dir_all(cluster.data("meta")).unwrap();
    let names = ["store-a1", "store-a2", "store-b1", "store-b2", "store-c1", "store-c2"];
    let rebuild = |options: &str, disks: usize| {
        let mut command = cluster.command(&format!("rebuild-metadata {options}"));
        command.args(names[..disks].iter().map(|name| cluster.data(name)));
        command.args(names.iter().flat_map(|name| ["--lost", name]));
        command
    };
    assert!(complaint(&mut rebuild("--stopped-together", 6)).await.contains("--disks-suffice"));
    assert!(complaint(&mut rebuild("--disks-suffice", 2)).await.contains("fewer than three"));
    assert!(succeed(&mut rebuild("--disks-suffice", 6)).await.contains("rests on your word"));
    cluster.run("up --detach").await;
    assert_eq!(query(&cluster.writer().await, "TABLE t").await.unwrap(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_advice_fits_a_cluster_that_is_short_of_copies_or_stopped() {
    let cluster = Cluster::up(SMALL).await;
    let writer = cluster.until_healthy().await.writer().clone();
    let pid_file = cluster.dir.join(format!("run/{}.pid", writer.name));
    assert_eq!(std::fs::read_to_string(pid_file).unwrap().trim().parse().ok(), writer.pid);

    cluster.kill(&["db-1", "db-2", "store-a1", "store-a2", "store-b1", "store-b2"]).await;
    let advice = until_told(&cluster, "No database node answers").await.complaints();
    assert!(advice.contains("waits for three copies"), "{advice}");
    cluster.run("down").await;
    assert!(cluster.status().await.complaints().contains("The cluster is stopped"));
}

#[tokio::test]
async fn a_cluster_whose_nodes_cannot_be_listed_is_not_called_stopped() {
    let site = Site::reserve().await;
    let status = format!("status --etcd http://127.0.0.1:{} --insecure", site.spare_port(0));
    let said = succeed(&mut ledgerline(&status)).await;
    assert!(said.contains("commits may be going on") && !said.contains("stopped"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_with_few_file_descriptors_refuses_a_crowd_and_lets_its_operator_in() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 8 --threads 2").await;
    query(&cluster.writer().await, "CREATE ROLE app LOGIN PASSWORD 'secret'").await.unwrap();
    cluster.kill(&["db-1"]).await;
    let start = cluster.command("start db-1");
    let mut limited = tokio::process::Command::new("sh");
    limited.args(["-c", "ulimit -n 256 && exec \"$@\"", "sh"]).arg(start.as_std().get_program());
    limited.envs(start.as_std().get_envs().filter_map(|(name, value)| Some((name, value?))));
    succeed(limited.args(start.as_std().get_args())).await;
    let writer = cluster.until_healthy().await.writer().clone();

    let mut as_app: tokio_postgres::Config = writer.dsn.as_ref().unwrap().parse().unwrap();
    as_app.user("app").password("secret");
    let mut sessions = Vec::new();
    let refusal = loop {
        match timeout(PATIENCE, as_app.connect(tokio_postgres::NoTls)).await.expect("it hangs") {
            Ok(session) => sessions.push(session),
            Err(error) if error.code() == Some(&SqlState::CANNOT_CONNECT_NOW) => {}
            Err(error) => break error,
        }
    };
    assert_eq!(refusal.code(), Some(&SqlState::TOO_MANY_CONNECTIONS));
    let mut silent = Vec::new();
    for _ in 0..300 {
        let address = ("127.0.0.1", as_app.get_ports()[0]);
        silent.push(tokio::net::TcpStream::connect(address).await.unwrap());
    }
    let is_told = |it: &Status| it.writable && it.complaints().contains("db-1 refuses new clients");
    cluster.until_status("the crowd is reported", is_told).await;
    let end_them =
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'app'";
    let ended = query(&cluster.session(&writer).await, end_them).await.unwrap();
    assert_eq!(ended, sessions.len().to_string());
    cluster.until_healthy().await;
}
