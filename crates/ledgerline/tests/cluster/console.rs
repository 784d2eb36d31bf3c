//! The console in a real browser, and the demo behind it.

use std::process::Stdio;

use ledgerline_testbed::{Cluster, Site, http, ledgerline, metric, query, succeed, until};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

/// The page as Chromium has it once its scripts have run.
async fn render(site: &Site, url: &str) -> String {
    let mut chromium = Command::new("chromium");
    chromium.args([
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--no-proxy-server",
        "--incognito",
    ]);
    chromium.args([
        "--disable-background-networking",
        "--virtual-time-budget=900",
        "--dump-dom",
        url,
    ]);
    succeed(chromium.arg(format!("--user-data-dir={}", site.path("chromium").display()))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_console_asks_for_its_token_and_then_draws_the_cluster() {
    let cluster = Cluster::up("").await;
    let url = cluster.status().await.with_role("replica")[0].http.clone();
    let locked = render(&cluster.site, &url).await;
    assert!(locked.contains(">locked<") && !locked.contains("store-a1"), "{locked}");

    cluster.kill(&["store-c1", "store-c2", "store-c3"]).await;
    let url = format!("{url}#token={}", cluster.secret("console-token"));
    let drawn =
        async || Some(render(&cluster.site, &url).await).filter(|page| page.contains(">degraded<"));
    let page = until("the console shows the loss", drawn).await;
    assert_eq!(page.matches("class=\"copies-4\" title=\"group").count(), 400);
    for expected in ["Zone a", "store-b2", "all of zone c", "replica, lag", "<path"] {
        assert!(page.contains(expected), "no {expected} in {page}");
    }
    assert!(!page.contains("://"), "the page refers to another host");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_transaction_that_stops_payments_is_named_until_it_is_ended() {
    let cluster = Cluster::up("--storage-nodes 6 --replicas 1 --groups 8").await;
    let load = cluster.pay("").await;
    let (idle, operator) = (cluster.writer().await, cluster.writer().await);
    let pid =
        query(&idle, "SELECT pg_backend_pid(); COMMENT ON TABLE fares IS 'private'").await.unwrap();
    let hold =
        r#"SELECT 'private' AS "<img src=x>" FROM accounts WHERE kind = 'city' LIMIT 1 FOR UPDATE"#;
    query(&idle, "BEGIN").await.unwrap();
    query(&idle, hold).await.unwrap();

    let remedy = format!("SELECT pg_terminate_backend({pid})");
    let status =
        cluster.until_status("it names the blocker", |it| it.complaints().contains(&remedy)).await;
    assert!(status.writable && !status.is_healthy());
    assert!(
        status.complaints().contains("FROM accounts WHERE kind = $2"),
        "{}",
        status.complaints()
    );
    assert!(metric(status.writer(), "stalled_sessions").await >= 3.0);

    let url = &status.with_role("replica")[0].http;
    let url = format!("{url}#token={}", cluster.secret("console-token"));
    let parts =
        [&*remedy, "for a row of accounts", "Commits a second", "pay_ride(", "public.entries"];
    let is_in_order = |page: &String| {
        parts.iter().try_fold(&**page, |rest, part| Some(rest.split_once(part)?.1)).is_some()
    };
    let drawn = async || Some(render(&cluster.site, &url).await).filter(is_in_order);
    let page = until("the console leads with the blocker", drawn).await;
    assert!(page.contains(">SELECT $1 AS \"&lt;img src=x&gt;\" FROM accounts"), "{page}");
    assert!(!page.contains("private"), "{page}");

    query(&operator, &remedy).await.unwrap();
    cluster.until_healthy().await;
    load.until_more(100).await;
    let log = cluster.log(&status.writer().name);
    assert!(log.contains(&format!("blocker={pid} blocker_state=\"idle in transaction\"")), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_demo_keeps_its_ledger_true_while_things_are_killed() {
    let site = Site::reserve().await;
    let dir = site.path("cluster");
    let flags = format!(
        "demo --riders 5000 --rate 300 --journal-mb 64 --threads 2 --console-port {}",
        site.first_port
    );
    let mut demo = ledgerline(&flags)
        .arg("--dir")
        .arg(&dir)
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let cluster = Cluster::adopt(dir, site);
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    let link = loop {
        if let Some(link) =
            lines.next_line().await.unwrap().expect("the demo ended").strip_prefix("Open ")
        {
            break link.to_owned();
        }
    };
    let (url, token) = link.split_once("#token=").unwrap();
    let bearer = format!("Authorization: Bearer {token}");
    let press = async |button: &str| {
        http(&format!("{url}api/{button}"), &["-X", "POST", "-H", &bearer]).await.0
    };
    assert_eq!(http(&format!("{url}api/kill/all"), &["-X", "POST"]).await.0, 401);

    let epoch = cluster.until_healthy().await.epoch;
    assert_eq!((press("kill/writer").await, press("kill/c").await), (204, 204));
    cluster.until_status("another writer has opened", |it| it.writable && it.epoch > epoch).await;
    press("start/all").await;
    cluster.until_healthy().await;

    let ledger = async || {
        let page = http(&format!("{url}api/status"), &["-H", &bearer]).await.1;
        serde_json::from_str::<serde_json::Value>(&page).unwrap()["demo"]["ledger"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let earlier = ledger().await;
    let later = until("the ledger is checked again", async || {
        Some(ledger().await).filter(|it| *it != earlier)
    })
    .await;
    assert!(later.starts_with("ledger true"), "{later}");
    assert!(render(&cluster.site, &link).await.contains("ledger true"));
}
