//! What an operator does to a running cluster.

use std::process::Stdio;

use ledgerline_testbed::{
    Cluster, Signal, Site, complaint, connect, http, ledgerline, metric, query, succeed, until,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_under_load_loses_nothing() {
    let cluster = Cluster::up("").await;
    let load = cluster.pay("--pipeline 4").await;
    for name in cluster.names(|_| true).await {
        let before = cluster.until_healthy().await;
        cluster.signal(&name, Signal::TERM);
        cluster.until_gone(&name).await;
        if before.writer().name == name {
            assert!(cluster.log(&name).contains("hand"), "the writer did not hand over");
        }
        load.until_more(200).await;
        cluster.start(&[&name]).await;
    }
    cluster.until_healthy().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_switchover_moves_the_writer_and_the_health_checks_follow() {
    let cluster = Cluster::up("").await;
    let load = cluster.pay("").await;
    let before = cluster.until_healthy().await;
    let (old, new) = (before.writer(), before.with_role("replica")[1]);
    let checks = async |url: &str| {
        (http(&format!("{url}writer"), &[]).await.0, http(&format!("{url}replica"), &[]).await.0)
    };
    for (writer, replica) in [(old, new), (new, old)] {
        cluster.run(&format!("switchover --to {}", writer.name)).await;
        let settled = async || {
            (checks(&writer.http).await, checks(&replica.http).await) == ((200, 503), (503, 200))
        };
        until("the checks agree", async || settled().await.then_some(())).await;
        load.until_more(200).await;
        assert!(metric(writer, "commits_total").await > 0.0);
    }
    assert!(cluster.status().await.epoch > before.epoch);
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_waits_for_a_node_or_a_store_that_is_slow_to_answer() {
    let cluster = Cluster::up("--storage-nodes 9 --replicas 0 --groups 8").await;
    for (slow, drained) in [("store-a3", "store-a1"), ("meta", "store-b1")] {
        cluster.until_healthy().await;
        cluster.signal(slow, Signal::STOP);
        let wake = async {
            // Each of these looks waits for the paused node as long as one of the command's does.
            for _ in 0..4 {
                assert!(!cluster.status().await.node(slow).up);
            }
            cluster.signal(slow, Signal::CONT);
        };
        let drain = format!("drain {drained} --no-wait");
        tokio::join!(cluster.run(&drain), wake);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_are_added_drained_and_removed_under_load() {
    let mut cluster = Cluster::up("--storage-nodes 6 --replicas 0 --groups 40").await;
    assert!(complaint(&mut cluster.command("drain store-a1")).await.contains("add one first"));
    assert_eq!(cluster.run("add replica").await, "db-2\n");
    cluster.dsn = cluster.until_healthy().await.dsn;
    let load = cluster.pay("").await;
    assert_eq!(cluster.run("add storage --zone a").await, "store-a3\n");
    cluster.run("remove store-a1").await;
    cluster.run("remove db-1").await;
    let status = cluster.until_healthy().await;
    assert_eq!((status.writer().name.as_str(), status.nodes.len()), ("db-2", 8));
    assert_eq!(status.node("store-a3").segments, Some(40));
    // The console's node read the file while that still listed the two.
    let api = format!("{}api/status", status.writer().http);
    let bearer = format!("Authorization: Bearer {}", cluster.secret("console-token"));
    until("the console agrees", async || {
        let page = ledgerline_testbed::http(&api, &["-H", &bearer]).await.1;
        let shown: serde_json::Value = serde_json::from_str(&page).ok()?;
        (shown["health"] == "healthy" && shown["nodes"].as_array()?.len() == 8).then_some(())
    })
    .await;
    load.until_more(200).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_says_what_is_wrong_and_down_ends_paused_processes() {
    let cluster = Cluster::up("").await;
    cluster.kill(&["store-c1", "store-c2", "store-c3"]).await;
    // A node that is too busy to answer one look is shown as down too.
    let text = until("every other node answers", async || {
        Some(cluster.run("status").await)
            .filter(|it| it.contains("6 of 9 storage nodes, 400 groups"))
    })
    .await;
    assert!(
        text.contains("all of zone c (3 nodes)") && text.contains("400 groups with 4"),
        "{text}"
    );

    let everyone = cluster.names(|node| node.pid.is_some()).await;
    everyone.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    let status = cluster.status().await;
    assert!(!status.writable && status.nodes.iter().all(|node| !node.up));
    assert!(status.node("store-a1").pid.is_some() && status.node("store-c1").pid.is_none());

    cluster.run("down").await;
    assert!(cluster.status().await.nodes.iter().all(|node| node.pid.is_none()));
    cluster.run("up --detach").await;
    cluster.until_healthy().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_started_on_an_empty_folder_is_rebuilt() {
    let cluster = Cluster::up("--groups 40").await;
    let load = cluster.pay("").await;
    cluster.wipe("store-b2").await;
    cluster.start(&["store-b2"]).await;
    cluster
        .until_status("the node holds segments again", |status| {
            status.health == "healthy" && status.node("store-b2").segments > Some(0)
        })
        .await;
    assert!(cluster.status().await.node("store-b2").data_dir.as_ref().unwrap().exists());
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_can_be_started_node_by_node_from_addresses_and_paths() {
    let site = Site::reserve().await;
    let secrets = site.path("secrets");
    succeed(ledgerline("certs --out").arg(&secrets)).await;
    let address = |node: u16| format!("127.0.0.1:{}", site.first_port + 2 * node);
    let folder = |name: &str| site.path(name).display().to_string();
    let meta = format!("--meta {}", address(0));
    let mut lines = vec![format!(
        "db --name db --zone x --groups 10 --listen {} --sql {} {meta}",
        address(1),
        address(2)
    )];
    for (node, zone) in (3..).zip(["x", "x", "y", "y", "z", "z"]) {
        let (listen, data) = (address(node), folder(&node.to_string()));
        lines.push(format!("storage --name s{node} --zone {zone} --listen {listen} --data {data} --journal-mb 64 {meta}"));
    }
    lines.push(format!("meta --listen {} --data {}", address(0), folder("meta")));
    let start = |line: &String| {
        ledgerline(line)
            .env("LEDGERLINE_SECRETS", &secrets)
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    };
    let _nodes: Vec<_> = lines.iter().map(start).collect();

    let dsn = until("the cluster is healthy", async || {
        let json =
            succeed(ledgerline(&format!("status --json {meta} --secrets")).arg(&secrets)).await;
        let status: serde_json::Value = serde_json::from_str(&json).unwrap();
        (status["health"] == "healthy").then(|| status["dsn"].as_str().unwrap().to_owned())
    })
    .await;
    let client = connect(&dsn).await.unwrap();
    assert_eq!(
        query(&client, "CREATE TABLE t (id int); INSERT INTO t VALUES (7) RETURNING id")
            .await
            .unwrap(),
        "7"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_metadata_is_rebuilt_from_the_fleet_or_the_reason_is_given() {
    let cluster = Cluster::up("--groups 40").await;
    let load = cluster.pay("").await;
    cluster.run("switchover").await;
    load.until_more(500).await;
    cluster.wipe("meta").await;
    assert!(complaint(&mut cluster.command("rebuild-metadata")).await.contains("is running"));
    cluster.kill(&cluster.names(|node| node.pid.is_some()).await).await;
    assert!(complaint(&mut cluster.command("rebuild-metadata nowhere")).await.contains("nowhere"));

    // As on separate machines: one file from each node.
    let mut files = Vec::new();
    for name in cluster.names(|node| node.role == "storage").await {
        files.push(cluster.site.path(&name));
        let json = succeed(ledgerline("inspect --json").arg(cluster.data(&name))).await;
        std::fs::write(cluster.site.path(&name), json).unwrap();
    }
    let refusal = complaint(cluster.command("rebuild-metadata").args(&files[1..])).await;
    assert!(
        refusal.contains("cannot be rebuilt safely") && refusal.contains("is missing"),
        "{refusal}"
    );
    succeed(cluster.command("rebuild-metadata").args(&files)).await;
    // Again, from the folders: a rebuild that was interrupted can be repeated.
    cluster.run("rebuild-metadata").await;

    cluster.run("up --detach").await;
    load.until_more(500).await;
    cluster.until_healthy().await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_metric_in_the_alert_rules_exists_and_logs_are_quiet() {
    let cluster = Cluster::up("").await;
    cluster.pay("").await.finish().await;
    let mut scraped = String::new();
    for node in cluster.until_healthy().await.nodes {
        scraped += &http(&format!("{}metrics", node.http), &[]).await.1;
        let log = cluster.log(&node.name);
        assert!(!log.contains("ERROR"), "{log}");
    }
    let rules = include_str!("../../../../deploy/alerts.yml");
    let words = rules.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("ledgerline_")) {
        // A counter is declared without the suffix that its samples have.
        let declared = match name.strip_suffix("_total") {
            Some(counter) => format!("# TYPE {counter} counter"),
            None => format!("# TYPE {name} "),
        };
        assert!(scraped.contains(&declared), "no node has {name}");
        assert!(!scraped.contains(&format!("# TYPE {name} counter")), "{name} needs its _total");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_of_another_format_is_refused_by_name_and_left_as_it_is() {
    let cluster = Cluster::up("--replicas 0 --groups 40").await;
    cluster.kill(&["store-a1"]).await;
    // A length, the format, the value, and a checksum of those two.
    let path = cluster.data("store-a1").join("identity");
    let sound = std::fs::read(&path).unwrap();
    let body = [&[99], &sound[5..sound.len() - 4]].concat();
    let foreign = [&sound[..4], &body, &crc32c::crc32c(&body).to_le_bytes()].concat();
    std::fs::write(&path, &foreign).unwrap();

    let refusal = complaint(&mut cluster.command("start store-a1")).await;
    assert!(refusal.contains("has disk format 99"), "{refusal}");
    assert_eq!(std::fs::read(&path).unwrap(), foreign);
    std::fs::write(&path, sound).unwrap();
    cluster.start(&["store-a1"]).await;
    cluster.until_healthy().await;
}
