//! Plans follow the tables' contents, with no `ANALYZE`, and statistics show as they do in PostgreSQL.

use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::{Node, until};

const SHOP: &str = "
    CREATE TABLE shopper (id int PRIMARY KEY, referrer int);
    CREATE TABLE purchase (id int PRIMARY KEY, shopper int, status text, day int, note text);
    CREATE INDEX ON purchase (shopper);
    CREATE INDEX ON purchase (status);
    CREATE INDEX ON purchase (day);
    INSERT INTO shopper SELECT g, g / 10 FROM generate_series(1, 2000) g";
const PURCHASES: &str = "
    INSERT INTO purchase SELECT g, 1 + g % 2000, CASE WHEN g % 1000 = 0 THEN 'failed' ELSE 'paid' END, g / 10,
      CASE WHEN g % 4 > 0 THEN 'note' END FROM generate_series(1, 20000) g";

async fn shop() -> (Node, Client) {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(SHOP).await.unwrap();
    client.batch_execute(PURCHASES).await.unwrap();
    (node, client)
}

async fn text(client: &Client, sql: &str) -> String {
    let line = |message: SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
    };
    client
        .simple_query(sql)
        .await
        .expect(sql)
        .into_iter()
        .filter_map(line)
        .collect::<Vec<_>>()
        .join("\n")
}

async fn plan(client: &Client, sql: &str) -> String {
    text(client, &format!("EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) {sql}")).await
}

async fn assert_first_scan(client: &Client, sql: &str, expected: &str) {
    let plan = plan(client, sql).await;
    assert!(plan.lines().find(|it| it.contains("Scan")).unwrap().contains(expected), "{plan}");
}

const COMMON: &str = "SELECT max(note) FROM purchase WHERE status = 'paid'";

#[tokio::test]
async fn an_index_serves_a_rare_value_and_not_a_common_one_on_replicas_too() {
    let (node, writer) = shop().await;
    let replica = node.replica();
    for client in [writer, replica.client().await] {
        assert_first_scan(&client, COMMON, "Seq Scan").await;
        assert_first_scan(&client, &COMMON.replace("paid", "failed"), "purchase_status_idx").await;
    }
}

#[tokio::test]
async fn a_prepared_statement_is_planned_for_its_values() {
    let (_node, client) = shop().await;
    let sql = "SELECT count(note) FROM purchase WHERE ($1::int IS NULL OR id = $1) AND status = $2";
    let (query, explain) = (
        client.prepare(sql).await.unwrap(),
        client.prepare(&format!("EXPLAIN {sql}")).await.unwrap(),
    );
    let cases = [
        (None, "paid", "Seq Scan", 15_000),
        (Some(7), "paid", "purchase_pkey", 1),
        (None, "failed", "purchase_status_idx", 0),
    ];
    for (id, status, scan, count) in cases.into_iter().cycle().take(30) {
        let plan = client.query(&explain, &[&id, &status]).await.unwrap();
        assert!(plan.iter().any(|line| line.get::<_, &str>(0).contains(scan)), "{id:?} {status}");
        assert_eq!(
            client.query_one(&query, &[&id, &status]).await.unwrap().get::<_, i64>(0),
            count
        );
    }
}

#[tokio::test]
async fn a_cached_plan_notices_that_its_table_has_grown() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(SHOP).await.unwrap();
    client.batch_execute("ANALYZE").await.unwrap();
    let explain = client
        .prepare(&format!(
            "EXPLAIN {}",
            COMMON.replace("status = 'paid'", "status = 'paid' AND day = 5")
        ))
        .await
        .unwrap();
    let plan = async || -> String {
        client.query(&explain, &[]).await.unwrap().iter().map(|it| it.get::<_, &str>(0)).collect()
    };
    assert!(!plan().await.contains("purchase_day_idx"));
    client.batch_execute(PURCHASES).await.unwrap();
    until(async || plan().await.contains("purchase_day_idx")).await;
}

#[tokio::test]
async fn a_table_that_the_transaction_has_filled_is_not_taken_for_empty() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(SHOP).await.unwrap();
    client.batch_execute(&format!("BEGIN; {PURCHASES}; ANALYZE")).await.unwrap();
    let sql =
        "SELECT p.note FROM shopper s JOIN purchase p ON p.shopper = s.id WHERE s.id IN (1, 2)";
    assert_first_scan(&client, sql, "shopper_pkey").await;
}

#[tokio::test]
async fn a_join_or_a_subquery_starts_from_its_selective_side() {
    let (_node, client) = shop().await;
    let join = "SELECT p.note FROM purchase p JOIN shopper s ON s.id = p.shopper WHERE status = 'paid' AND referrer = 3";
    assert_first_scan(&client, join, "on shopper").await;
    let outer = join
        .replace(
            "p.note FROM purchase p",
            "r.id FROM purchase p LEFT JOIN shopper r ON r.referrer = day",
        )
        .replace("AND referrer", "AND s.referrer");
    assert_first_scan(&client, &outer, "on shopper s").await;
    let exists = "SELECT * FROM shopper s WHERE EXISTS (SELECT FROM purchase WHERE shopper = s.id AND day = 9)";
    assert_first_scan(&client, exists, "purchase_day_idx").await;
    let steps = plan(&client, exists).await;
    assert!(steps.contains("Index Cond: (id = shopper)"), "{steps}");
    let reads_shoppers = |it: &&str| it.contains("on shopper") && !it.contains("never executed");
    let reads = Vec::from_iter(steps.lines().filter(reads_shoppers));
    assert!(matches!(reads[..], [only] if only.contains("rows=1 loops=10")), "{steps}");
    let among = "SELECT * FROM shopper WHERE id < 3 AND id IN (SELECT shopper FROM purchase)";
    assert!(plan(&client, among).await.contains("Semi Join"));
}

#[tokio::test]
async fn a_limit_follows_the_primary_key_only_if_its_rows_come_early() {
    let (_node, client) = shop().await;
    let page =
        |days| format!("SELECT id FROM purchase WHERE day BETWEEN {days} ORDER BY id LIMIT 5");
    assert_first_scan(&client, &page("0 AND 100"), "purchase_pkey").await;
    assert_first_scan(&client, &page("1800 AND 1900"), "purchase_day_idx").await;
}

#[tokio::test]
async fn a_subquery_that_no_index_serves_is_hashed_if_it_fits_in_memory() {
    let (_node, client) = shop().await;
    let sql = "SELECT sum((SELECT count(*) FROM shopper r WHERE r.referrer = s.id)) FROM shopper s WHERE id <= 300";
    for (memory, scans) in [("64MB", 3), ("64kB", 301)] {
        client.batch_execute(&format!("SET work_mem = '{memory}'")).await.unwrap();
        let plan = plan(&client, sql).await;
        let inner = plan.lines().find(|line| line.contains("on shopper r")).unwrap();
        assert!(inner.contains(&format!("loops={scans})")), "{plan}");
        assert_eq!(text(&client, sql).await, "1991");
    }
}

#[tokio::test]
async fn an_exists_within_a_subquery_starts_from_the_outermost_row() {
    let (_node, client) = shop().await;
    let sql = "SELECT sum((SELECT sum(r.id) FROM shopper r WHERE EXISTS (
        SELECT FROM purchase WHERE shopper = r.id AND day = s.id))) FROM shopper s WHERE id <= 3";
    let plan = plan(&client, sql).await;
    assert!(!plan.contains("Seq Scan"), "{plan}");
    assert_eq!(text(&client, sql).await, (11..=40).sum::<u32>().to_string());
}

#[tokio::test]
async fn an_in_within_a_subquery_keeps_its_rows_for_each_outermost_row_if_they_fit() {
    let (_node, client) = shop().await;
    let sql = "SELECT sum((SELECT count(*) FROM shopper r WHERE r.id <= 20 AND r.id NOT IN (
        SELECT id + s.id FROM purchase WHERE id > 5))) FROM shopper s WHERE id <= 2";
    for (memory, scans) in [("64MB", 6), ("64kB", 42)] {
        client.batch_execute(&format!("SET work_mem = '{memory}'")).await.unwrap();
        let plan = plan(&client, sql).await;
        let inner = plan.lines().find(|line| line.contains("on purchase")).unwrap();
        assert!(inner.contains(&format!("loops={scans})")), "{plan}");
        assert_eq!(text(&client, sql).await, "13");
    }
}

/// A volatile subquery is neither planned as another kind nor kept, so its answers are the oracle.
#[tokio::test]
async fn a_subquery_within_a_subquery_answers_as_if_it_ran_for_each_row() {
    let (_node, client) = shop().await;
    client.batch_execute("UPDATE purchase SET shopper = NULL WHERE id % 23 = 0").await.unwrap();
    for test in [
        "EXISTS (SELECT FROM $ AND shopper = r.id)",
        "EXISTS (SELECT FROM $ AND shopper = r.referrer)",
        "NOT EXISTS (SELECT FROM $ AND shopper = r.id)",
        "r.referrer IN (SELECT shopper FROM $)",
        "nullif(r.id, 70) NOT IN (SELECT shopper FROM $)",
        "((r.id, r.referrer) IN (SELECT shopper, day FROM $)) IS NULL",
        "r.id > ANY (SELECT shopper FROM $)",
        "(r.id < ALL (SELECT shopper FROM $)) IS NOT FALSE",
    ] {
        for rows in [
            "purchase WHERE day = s.id",
            "purchase WHERE day = nullif(s.id, 2) AND s.id <> 4",
            "(SELECT * FROM purchase WHERE day = s.id ORDER BY id LIMIT 4) p WHERE true",
            "own WHERE true",
        ] {
            let inner = format!(
                "(WITH own AS MATERIALIZED (SELECT * FROM purchase WHERE day = s.id)
                  SELECT sum(r.id) FROM shopper r WHERE r.id < 300 AND {test})"
            );
            for sql in [
                format!("SELECT {inner} FROM shopper s WHERE id <= 6 ORDER BY id"),
                format!("SELECT q.* FROM shopper s, LATERAL {inner} q WHERE id <= 6 ORDER BY id"),
            ] {
                let oracle = sql.replace('$', &format!("{rows} AND random() < 2"));
                let sql = sql.replace('$', rows);
                assert_eq!(text(&client, &sql).await, text(&client, &oracle).await, "{sql}");
            }
        }
    }
}

#[tokio::test]
async fn a_join_without_an_equality_keeps_its_lookups() {
    let (_node, client) = shop().await;
    let sql =
        "SELECT count(*) FROM purchase p JOIN shopper s ON s.id = p.day + 1 OR s.id = p.id + 1";
    let plan = plan(&client, sql).await;
    assert!(!plan.contains("Hash"), "{plan}");
}

#[tokio::test]
async fn grouping_sets_do_not_hold_their_input() {
    let (_node, client) = shop().await;
    let sql = "SELECT count(*) FROM generate_series(1, 9) g GROUP BY ROLLUP (g % 2, g % 3)";
    assert_first_scan(&client, sql, "Function Scan").await;
}

#[tokio::test]
async fn statistics_show_only_to_those_who_may_read_the_table() {
    let (_node, client) = shop().await;
    let sizes = "SELECT relname, reltuples, relpages > 1 FROM pg_class WHERE relname IN ('shopper', 'pg_stats') ORDER BY 1";
    assert_eq!(text(&client, sizes).await, "pg_stats|-1|f\nshopper|2000|t");
    client.batch_execute("ANALYZE purchase").await.unwrap();
    assert_eq!(
        text(&client, "SELECT reltuples FROM pg_class WHERE oid = 'purchase'::regclass").await,
        "20000"
    );
    let history = "SELECT analyze_count, last_analyze <= now() FROM pg_stat_user_tables WHERE relname = 'purchase'";
    assert_eq!(text(&client, history).await, "1|t");
    let columns = "SELECT attname, round(null_frac * 4), n_distinct, most_common_vals[1], cardinality(histogram_bounds)
                   FROM pg_stats WHERE tablename = 'purchase' AND attname IN ('id', 'note') ORDER BY 1";
    assert_eq!(text(&client, columns).await, "id|0|-1||101\nnote|1|1|note|");
    client.batch_execute("CREATE ROLE clerk; SET ROLE clerk").await.unwrap();
    assert_eq!(text(&client, columns).await, "");
}

#[tokio::test]
async fn no_estimate_or_rewrite_raises_an_error_that_a_condition_guards_against() {
    let (_node, client) = shop().await;
    for (condition, count) in [
        ("referrer <> 0 AND 9 / referrer = 9 OR id > 50 AND 9 / referrer = 9", "10"),
        ("CASE WHEN id > 0 THEN id < 4 ELSE 1 / (id - id) = 1 END", "3"),
        ("id BETWEEN 10 AND 12 AND 9 / referrer = 9", "3"),
        ("9 / referrer = 9 AND referrer > 0", "10"),
        (
            "id = 0 OR EXISTS (SELECT FROM shopper r WHERE r.referrer = s.id AND 9 / r.referrer = 9)",
            "1",
        ),
    ] {
        let sql = format!(
            "SELECT count(DISTINCT s.id) FROM (SELECT * FROM shopper s WHERE {condition}) s JOIN purchase p ON p.id = s.id"
        );
        assert_eq!(text(&client, &sql).await, count);
    }
}

#[tokio::test]
async fn a_condition_still_guards_once_its_index_is_not_worth_using() {
    let (_node, client) = shop().await;
    for guard in ["= 'paid'", "LIKE 'p%'", "= (SELECT 'paid')", "IN (SELECT 'paid')"] {
        let sql = format!(
            "SELECT count(note) FROM purchase WHERE 1000 / (id % 1000) > 0 AND status {guard}"
        );
        assert_eq!(text(&client, &sql).await, "15000");
        assert_first_scan(&client, &sql, "Seq Scan").await;
    }
}

async fn automatic_samples(client: &Client) -> u32 {
    text(client, "SELECT sum(autoanalyze_count) FROM pg_stat_user_tables").await.parse().unwrap()
}

/// A sample of a cold table takes many reads, and the request that takes it waits for them.
#[tokio::test]
async fn no_payment_or_lookup_of_farepath_takes_a_sample() {
    let node = Node::writer();
    let writer = node.client().await;
    writer.batch_execute(include_str!("../../../../workloads/farepath/schema.sql")).await.unwrap();
    let load = "INSERT INTO accounts SELECT g, 'rider', 100000 FROM generate_series(1, 9000) g;
        INSERT INTO fares SELECT g / 8, g % 8, 1, 1 FROM generate_series(1, 9000) g;
        INSERT INTO payments SELECT g, 1, 2, 3 FROM generate_series(1, 9000) g;
        INSERT INTO entries SELECT g % 50, g, 1 FROM generate_series(1, 9000) g";
    writer.batch_execute(load).await.unwrap();
    assert_eq!(text(&writer, "SELECT pay_ride(9001, 1, 2, 3, 500)").await, "t");
    let script = include_str!("../../../../workloads/farepath/lookup.pgbench");
    let script = [":rider", ":city", ":product", ":driver"]
        .into_iter()
        .fold(script.to_owned(), |script, variable| script.replace(variable, "2"));
    let replica = node.replica();
    for client in [writer, replica.client().await] {
        for lookup in script.lines().filter(|line| line.starts_with("SELECT")) {
            assert_ne!(text(&client, lookup).await, "");
        }
        assert_eq!(automatic_samples(&client).await, 0);
        text(&client, "SELECT count(*) FROM accounts JOIN entries ON account = id").await;
        assert_eq!(automatic_samples(&client).await, 2);
    }
}

#[tokio::test]
async fn tables_in_use_do_not_push_out_one_anothers_samples() {
    const TABLES: usize = 40;
    let node = Node::writer();
    let client = node.client().await;
    for at in 0..TABLES {
        let create = format!(
            "CREATE TABLE t{at} AS SELECT g, array_fill(1, '{{150}}') FROM generate_series(1, 2100) g;
             CREATE INDEX ON t{at} (g)"
        );
        client.batch_execute(&create).await.unwrap();
    }
    for at in 0..TABLES {
        assert_ne!(text(&client, &format!("SELECT * FROM t{at} WHERE g = 7")).await, "");
    }
    // The first tables keep their samples, and the last are planned without.
    let kept = "SELECT count(*) BETWEEN 24 AND 32, max(substr(relname, 2)::int) + 1 = count(*)
                FROM pg_stat_user_tables WHERE autoanalyze_count > 0";
    assert_eq!(text(&client, kept).await, "t|t");
}

#[tokio::test]
async fn a_long_pattern_or_list_is_not_tried_on_the_sample() {
    let (_node, client) = shop().await;
    let passes_all = async |condition: &str| {
        let sql = format!("EXPLAIN SELECT * FROM purchase WHERE day >= 0 AND status {condition}");
        text(&client, &sql).await.contains("rows=20000 ")
    };
    for condition in [
        "LIKE repeat('%', #)",
        "LIKE ANY (array_fill('%'::text, '{#}'))",
        "> ALL (array_fill('a'::text, '{#}'))",
    ] {
        assert!(passes_all(&condition.replace('#', "2")).await, "{condition}");
        assert!(!passes_all(&condition.replace('#', "999")).await, "{condition}");
    }
}
