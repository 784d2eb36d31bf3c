//! The Grafana dashboard, and the stock postgres_exporter.

use std::path::Path;
use std::process::Stdio;

use ledgerline_testbed::{Cluster, http, query, until};
use serde_json::Value;
use tokio::process::Command;

const SMALL: &str = "--storage-nodes 6 --replicas 1 --groups 8";

#[tokio::test(flavor = "multi_thread")]
async fn every_series_and_label_on_the_dashboard_is_served() {
    let cluster = Cluster::up(SMALL).await;
    let mut scraped = String::new();
    for node in cluster.until_healthy().await.nodes {
        scraped += &http(&format!("{}metrics", node.http), &[]).await.1;
    }
    let dashboard = include_str!("../../../../deploy/grafana.json");
    let dashboard: Value = serde_json::from_str(dashboard).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let expression = target["expr"].as_str().unwrap();
            let mut words = expression.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
            let name = words.find(|word| word.starts_with("ledgerline_")).expect(expression);
            assert!(!words.any(|word| word.starts_with("ledgerline_")), "{expression}");
            let sample = scraped.lines().find(|line| line.split([' ', '{']).next() == Some(name));
            let sample = sample.unwrap_or_else(|| panic!("no node has {name}"));
            // Prometheus adds the instance.
            let legend = target["legendFormat"].as_str().unwrap_or_default();
            let labels = legend.split("{{").filter_map(|part| Some(part.split_once("}}")?.0));
            for label in labels.filter(|label| *label != "instance") {
                assert!(sample.contains(&format!("{label}=")), "{sample} has no {label}");
            }
        }
    }
}

/// The page is generated from the source, so this finds a way of registering that its script misses.
#[tokio::test(flavor = "multi_thread")]
async fn every_metric_that_is_served_is_in_the_manual() {
    let manual = include_str!("../../../../docs/reference/metrics.md");
    let cluster = Cluster::up(SMALL).await;
    for node in cluster.until_healthy().await.nodes {
        let scraped = http(&format!("{}metrics", node.http), &[]).await.1;
        let types: Vec<_> =
            scraped.lines().filter_map(|line| line.strip_prefix("# TYPE ")).collect();
        assert!(!types.is_empty(), "{} serves no metrics", node.name);
        for (name, kind) in types.iter().filter_map(|line| line.split_once(' ')) {
            let suffix = if kind == "counter" { "_total" } else { "" };
            let row = format!("| `{name}{suffix}` | {kind} |");
            assert!(manual.contains(&row), "{} serves {row}, which the manual lacks", node.name);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_exporter_scrapes_a_writer_and_a_replica_without_an_error() {
    let cluster = Cluster::up(SMALL).await;
    let script = "CREATE ROLE exporter LOGIN PASSWORD 'x' IN ROLE pg_monitor;
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 77)";
    let client = cluster.writer().await;
    query(&client, script).await.unwrap();
    query(&client, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')").await.unwrap();
    let status = cluster.until_healthy().await;
    for (node, place) in [(status.writer(), 7), (status.with_role("replica")[0], 8)] {
        let port =
            node.dsn.as_ref().unwrap().parse::<tokio_postgres::Config>().unwrap().get_ports()[0];
        let address = format!("127.0.0.1:{}", cluster.site.spare_port(place));
        let program =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/exporter/postgres_exporter");
        let mut exporter = Command::new(program)
            .env(
                "DATA_SOURCE_NAME",
                format!("postgresql://exporter:x@127.0.0.1:{port}/ledgerline?sslmode=disable"),
            )
            .args(["--web.listen-address", &address, "--collector.stat_statements"])
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .expect("postgres_exporter is not installed; run scripts/setup.sh test");
        let scrape = async || {
            let (code, text) = http(&format!("http://{address}/metrics"), &[]).await;
            (code != 0).then_some(text)
        };
        let scraped = until("the exporter answers", scrape).await;
        exporter.start_kill().unwrap();
        let log = String::from_utf8(exporter.wait_with_output().await.unwrap().stderr).unwrap();
        assert!(!log.contains("level=ERROR"), "{log}");

        let values = |name: &str| {
            let samples =
                scraped.lines().filter(|line| line.split([' ', '{']).next() == Some(name));
            Vec::from_iter(samples.map(|line| line.rsplit_once(' ').unwrap().1))
        };
        assert_eq!(
            [values("pg_up"), values("pg_exporter_last_scrape_error")],
            [["1"], ["0"]],
            "{log}"
        );
        assert!(!values("pg_scrape_collector_success").contains(&"0"), "{log}");
        assert_eq!(values("pg_wal_size_bytes"), ["0"]);
        let inserted = if node.role == "writer" { "77" } else { "0" };
        assert_eq!(values("pg_stat_user_tables_n_tup_ins"), [inserted]);
        assert!(values("pg_stat_database_tup_inserted").contains(&inserted), "{scraped}");
    }
}
