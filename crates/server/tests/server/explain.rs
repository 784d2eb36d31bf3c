//! The options and formats of `EXPLAIN`.

use crate::node::{Node, ask, code};

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, filler text);
    INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(1, 5000) g";

/// The values at these paths in a plan, which must be JSON.
async fn values(client: &tokio_postgres::Client, explain: &str, paths: &[&str]) -> Vec<String> {
    let plan = ask(client, explain).await;
    let mut found = Vec::new();
    for path in paths {
        found.push(ask(client, &format!("SELECT $j${plan}$j$::jsonb #>> '{{0,{path}}}'")).await);
    }
    found
}

#[tokio::test]
async fn buffers_are_read_once_and_then_hit_and_a_spill_shows() {
    let first = Node::writer();
    ask(&first.client().await, TABLE).await;
    let node = first.successor(ledgerline_server::engine_config(64 << 20));
    let client = node.client().await;
    let blocks = async |query: &str| {
        let explain = format!("EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) {query}");
        let paths =
            ["Plan,Shared Hit Blocks", "Plan,Shared Read Blocks", "Plan,Temp Written Blocks"];
        Vec::from_iter(
            values(&client, &explain, &paths).await.iter().map(|it| it.parse::<u64>().unwrap()),
        )
    };
    // The rows fill over 300 pages. Some may have been read to plan by.
    let (cold, warm) = (blocks("TABLE t").await, blocks("TABLE t").await);
    assert!(cold[0] + cold[1] > 300 && cold[1] > 0 && cold[2] == 0, "{cold:?}");
    assert!(warm[0] > 300 && warm[1] == 0, "{warm:?}");
    ask(&client, "SET work_mem = '64kB'").await;
    let sort = "SELECT * FROM t ORDER BY filler, id % 7";
    assert!(blocks(sort).await[2] > 300);
    let text = ask(&client, &format!("EXPLAIN (ANALYZE, BUFFERS, WAL, SETTINGS) {sort}")).await;
    for part in
        ["Buffers: shared hit=", ", temp written=", "Settings: work_mem = '64kB'\nPlanning Time: "]
    {
        assert!(text.contains(part), "{text}");
    }
}

#[tokio::test]
async fn every_format_takes_every_option() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, TABLE).await;
    let explain = |format: &str| {
        format!(
            "EXPLAIN (ANALYZE, VERBOSE, COSTS, SETTINGS, BUFFERS, WAL, TIMING, SUMMARY, FORMAT {format})
             WITH gone AS (DELETE FROM t WHERE id < 0 RETURNING id) UPDATE t SET filler = '' WHERE id < 3 RETURNING id"
        )
    };
    let paths = [
        "Plan,Node Type",
        "Plan,Actual Rows",
        "Plan,WAL Bytes",
        "Settings",
        "Plan,Plans,-1,Node Type",
    ];
    assert_eq!(
        values(&client, &explain("JSON"), &paths).await,
        ["Update", "2", "0", "{}", "Delete"]
    );
    let xml = ask(&client, &explain("XML")).await;
    assert!(
        xml.contains("id &lt; 3") && xml.ends_with("</Execution-Time>\n  </Query>\n</explain>"),
        "{xml}"
    );
    let yaml = ask(&client, &explain("YAML")).await;
    assert!(yaml.starts_with("- Plan: \n    Node Type: \"Update\"\n"), "{yaml}");

    for (options, state) in [
        ("WAL", "22023"),
        ("TIMING", "22023"),
        ("FORMAT csv", "22023"),
        ("COSTS 0.5", "42601"),
        ("x", "42601"),
    ] {
        assert_eq!(code(client.batch_execute(&format!("EXPLAIN ({options}) SELECT")).await), state);
    }
    for subject in ["DECLARE c CURSOR FOR", "CREATE TABLE u AS", "CREATE MATERIALIZED VIEW u AS"] {
        assert!(ask(&client, &format!("EXPLAIN {subject} TABLE t")).await.contains("Scan on t"));
    }
    assert_eq!(
        code(client.batch_execute("EXPLAIN ANALYZE CREATE TABLE u AS TABLE t").await),
        "0A000"
    );
}

#[tokio::test]
async fn each_session_has_its_own_prepared_statement_explained() {
    let node = Node::writer();
    let (one, other) = (node.client().await, node.client().await);
    ask(&one, TABLE).await;
    ask(&one, "PREPARE p(int) AS DELETE FROM t WHERE id <= $1").await;
    ask(&other, "PREPARE p(int) AS SELECT $1").await;
    let explain = "EXPLAIN (COSTS OFF) EXECUTE p(3 + 4)";
    for _ in 0..3 {
        assert!(ask(&one, explain).await.starts_with("Delete on t"));
        assert_eq!(
            other.query_one(explain, &[]).await.unwrap().get::<_, &str>("QUERY PLAN"),
            "Result"
        );
    }
    assert_eq!(ask(&one, "SELECT min(id) FROM t").await, "1");
    assert!(ask(&one, "EXPLAIN ANALYZE EXECUTE p(7)").await.contains("rows=7 loops=1"));
    assert_eq!(ask(&one, "SELECT min(id) FROM t").await, "8");
    for (sql, state) in [
        ("EXPLAIN EXECUTE q", "26000"),
        ("EXPLAIN EXECUTE p", "42601"),
        ("DO $$ BEGIN EXECUTE 'EXPLAIN EXECUTE p(1)'; END $$", "0A000"),
        ("BEGIN READ ONLY; EXPLAIN ANALYZE EXECUTE p(9)", "25006"),
    ] {
        assert_eq!(code(one.batch_execute(sql).await), state, "{sql}");
    }
}
