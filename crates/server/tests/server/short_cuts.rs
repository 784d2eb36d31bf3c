//! Ordinary queries read only the rows that they need, and their plans tell nothing of hidden rows.

use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::Node;

const LEDGER: &str = "
    CREATE TABLE payment (id int PRIMARY KEY, tenant int, status text, made int, reference text, currency int);
    CREATE INDEX ON payment (status);
    CREATE INDEX ON payment (made);
    CREATE UNIQUE INDEX ON payment (tenant, reference);
    CREATE TABLE entry (id int PRIMARY KEY, payment int);
    CREATE INDEX ON entry (payment);
    CREATE TABLE rate (currency int, since int, until int, PRIMARY KEY (currency, since));
    INSERT INTO payment SELECT g, g % 3, CASE WHEN g % 5000 = 0 THEN 'failed' ELSE 'paid' END, g / 2, 'r' || g, g % 2
      FROM generate_series(1, 20000) g;
    INSERT INTO entry SELECT g, g / 2 FROM generate_series(1, 40000) g;
    INSERT INTO rate SELECT g % 2, g / 2 * 10, g / 2 * 10 + 10 FROM generate_series(0, 5999) g";
const POLICY: &str = "
    CREATE ROLE clerk; GRANT ALL ON payment TO clerk;
    ALTER TABLE payment ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON payment USING (tenant = current_setting('app.tenant')::int)";
const OLDEST: &str = "SELECT id FROM payment WHERE status = 'paid' ORDER BY made LIMIT 10";

async fn ledger() -> (Node, Client) {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(LEDGER).await.unwrap();
    (node, client)
}

async fn text(client: &Client, sql: &str) -> String {
    let line = |message: SimpleQueryMessage| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
    };
    let messages = client.simple_query(sql).await.expect(sql);
    messages.into_iter().filter_map(line).collect::<Vec<_>>().join("\n")
}

/// Counts the rows and index entries that a statement reads, with those that its filters drop.
async fn rows_read(client: &Client, sql: &str) -> u64 {
    let counted = async || -> u64 {
        let sql = "SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0)) FROM pg_stat_user_tables";
        text(client, sql).await.parse().unwrap()
    };
    let before = counted().await;
    text(client, sql).await;
    counted().await - before
}

async fn assert_reads(client: &Client, sql: &str, most: u64) {
    let read = rows_read(client, sql).await;
    let plan = text(client, &format!("EXPLAIN {sql}")).await;
    assert!((1..=most).contains(&read), "{read} rows for {sql:.200}\n{plan:.2000}");
}

#[tokio::test]
async fn a_locking_read_chooses_its_index_by_statistics() {
    let (_node, client) = ledger().await;
    let claim = format!("{OLDEST} FOR UPDATE SKIP LOCKED");
    for sql in [
        claim.clone(),
        claim.replace("paid", "failed"),
        format!("UPDATE payment SET currency = 0 WHERE id IN ({claim})"),
        format!("UPDATE payment SET currency = 0 WHERE id = ({})", claim.replace("10", "1")),
        format!("WITH c AS ({claim}) UPDATE payment p SET currency = 1 FROM c WHERE c.id = p.id"),
    ] {
        assert_reads(&client, &sql, 40).await;
    }
}

#[tokio::test]
async fn workers_claim_just_their_limit_in_order_though_ties_are_sorted_ahead() {
    let (node, first) = ledger().await;
    let claim = "SELECT id FROM payment WHERE status = 'paid' ORDER BY made, id DESC LIMIT 2 FOR UPDATE SKIP LOCKED";
    assert!(text(&first, &format!("EXPLAIN {claim}")).await.contains("Incremental Sort"));
    let (second, third) = (node.client().await, node.client().await);
    for (worker, jobs) in [(&first, "1\n3"), (&second, "2\n5"), (&third, "4\n7")] {
        assert_eq!(text(worker, &format!("BEGIN; {claim}")).await, jobs);
    }
}

#[tokio::test]
async fn a_row_that_changed_before_its_lock_is_tested_against_the_whole_list_of_keys() {
    let (node, client) = ledger().await;
    let other = node.client().await;
    other.batch_execute("BEGIN; UPDATE payment SET tenant = 2 WHERE id = 1").await.unwrap();
    let lock =
        "SELECT id FROM payment WHERE (tenant, reference) IN ((1, 'r1'), (2, 'r2')) FOR UPDATE";
    let watcher = node.client().await;
    let commit = async {
        crate::node::until_answer(&watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted", "1")
            .await;
        other.batch_execute("COMMIT").await.unwrap();
    };
    assert_eq!(tokio::join!(text(&client, lock), commit).0, "2");
}

#[tokio::test]
async fn a_composite_index_serves_lists_of_keys_and_its_second_key_alone() {
    let (_node, client) = ledger().await;
    for count in [2, 48, 49, 1000] {
        let pairs: Vec<_> = (1..=count).map(|id| format!("({}, 'r{id}')", id % 3)).collect();
        let condition = format!("(tenant, reference) IN ({})", pairs.join(", "));
        let subquery = format!(
            "(reference, tenant) IN (SELECT 'r' || g, g % 3 FROM generate_series(1, {count}) g)"
        );
        assert_reads(&client, &format!("SELECT * FROM payment WHERE {subquery} FOR UPDATE"), count)
            .await;
        assert_reads(
            &client,
            &format!("SELECT * FROM payment WHERE {condition} FOR UPDATE"),
            count,
        )
        .await;
        assert_reads(&client, &format!("UPDATE payment SET currency = 0 WHERE {condition}"), count)
            .await;
    }
    assert_reads(
        &client,
        "SELECT * FROM payment WHERE tenant IN (0, 1) AND reference IN ('r3', 'r4')",
        2,
    )
    .await;
    assert_reads(&client, "SELECT * FROM payment WHERE reference = 'r77'", 1).await;
    assert_reads(
        &client,
        "SELECT * FROM payment WHERE made = coalesce(77, made) ORDER BY id DESC LIMIT 5",
        2,
    )
    .await;
}

#[tokio::test]
async fn long_lists_are_not_multiplied() {
    let (_node, client) = ledger().await;
    let list = (0..100).map(|it| it.to_string()).collect::<Vec<_>>().join(", ");
    let sql =
        format!("EXPLAIN SELECT * FROM rate WHERE currency IN ({list}) AND since IN ({list})");
    let plan = text(&client, &sql).await;
    assert!(plan.matches("= ANY").count() == 1 && plan.contains("IN 100 values"), "{plan}");
}

#[tokio::test]
async fn a_first_page_reads_little_more_than_its_rows() {
    let (_node, client) = ledger().await;
    for (sql, most) in [
        ("SELECT id FROM payment ORDER BY made DESC, id LIMIT 25", 60),
        (
            "SELECT * FROM payment p LEFT JOIN entry e ON payment = p.id ORDER BY p.id DESC, e.id LIMIT 25",
            120,
        ),
        (
            "SELECT * FROM payment p JOIN entry e ON payment = p.id ORDER BY made, p.id, e.id DESC LIMIT 25",
            120,
        ),
        (
            "SELECT id, 'p' k FROM payment UNION ALL SELECT id, 'e' FROM entry ORDER BY id, k LIMIT 25",
            60,
        ),
        (
            "SELECT * FROM (SELECT row_number() OVER (ORDER BY made) n, * FROM payment) s WHERE n BETWEEN 26 AND 50",
            600,
        ),
        ("SELECT sum(currency) OVER (ORDER BY made) FROM payment LIMIT 25", 600),
        (
            "SELECT lead(id, 3) OVER w, avg(id) OVER (w ROWS 9 PRECEDING) FROM payment WINDOW w AS (ORDER BY made) LIMIT 25",
            600,
        ),
        ("SELECT DISTINCT ON (made) id FROM payment ORDER BY made DESC, reference LIMIT 25", 600),
    ] {
        assert_reads(&client, sql, most).await;
    }
}

#[tokio::test]
async fn a_join_by_a_range_tests_no_payment_against_all_rates() {
    let (_node, client) = ledger().await;
    let sql = "SELECT count(*) FROM payment p JOIN rate r ON r.currency = p.currency AND made >= since AND made < until";
    for sql in [sql.to_owned(), sql.replace("r.currency = p.currency AND", "")] {
        assert!(text(&client, &format!("EXPLAIN {sql}")).await.contains("Range Cond"), "{sql}");
        assert_reads(&client, &sql, 30_000).await;
    }
    // A user's volatile function rules statistics out. The join then keeps to its look-ups.
    client
        .batch_execute(
            "CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'",
        )
        .await
        .unwrap();
    let sql = sql.replace("count(*)", "count(*), one()");
    let plan = text(&client, &format!("EXPLAIN {sql} WHERE id < 600")).await;
    assert!(plan.contains("(since <= made)") && !plan.contains("Hash"), "{plan}");
}

#[tokio::test]
async fn an_end_of_a_range_fails_only_for_a_pair_that_passes_its_guard() {
    let (_node, client) = ledger().await;
    for condition in [
        "since <> made * 0 AND 1000 / since <= made AND made < until",
        "made <> since * 0 AND since <= 1000 / made AND made < until",
    ] {
        let sql = format!(
            "SELECT count(*) FROM payment JOIN rate ON {condition} WHERE id < 90 AND until < 900"
        );
        assert!(text(&client, &format!("EXPLAIN {sql}")).await.contains("Range Cond"), "{sql}");
        let guarded = format!("CASE WHEN {} END", condition.replacen(" AND ", " THEN ", 1));
        assert_eq!(
            text(&client, &sql).await,
            text(&client, &sql.replace(condition, &guarded)).await
        );
    }
}

/// If each frame were summed afresh, this would take five billion steps, and the tests' patience would end first.
#[tokio::test]
async fn a_sliding_frame_is_not_summed_afresh_for_each_row() {
    let node = Node::writer();
    let sql = "SELECT sum(s), sum(m) FROM (SELECT sum(g) OVER w s, min(g) OVER w m FROM generate_series(1, 100000) g
               WINDOW w AS (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)) w";
    let answer = tokio::time::timeout(crate::node::PATIENCE, async {
        text(&node.client().await, sql).await
    });
    assert_eq!(answer.await.unwrap(), "333338333350000|5000050000");
}

#[tokio::test]
async fn runs_with_a_common_value_do_not_decide_the_plan_for_a_rare_one() {
    let (_node, client) = ledger().await;
    client.batch_execute("PREPARE newest AS SELECT id FROM payment WHERE status = $1 ORDER BY made DESC LIMIT 10").await.unwrap();
    for mode in ["auto", "force_custom_plan"] {
        client.batch_execute(&format!("SET plan_cache_mode = {mode}")).await.unwrap();
        for _ in 0..40 {
            text(&client, "EXECUTE newest ('paid')").await;
        }
        assert_eq!(rows_read(&client, "EXECUTE newest ('failed')").await, 4);
    }
    client.batch_execute("SET plan_cache_mode = force_generic_plan").await.unwrap();
    assert_eq!(rows_read(&client, "EXECUTE newest ('failed')").await, 20000);
}

#[tokio::test]
async fn a_table_under_a_policy_has_the_statistics_of_its_visible_rows() {
    let (node, owner) = ledger().await;
    owner.batch_execute(POLICY).await.unwrap();
    let clerk = node.client().await;
    clerk.batch_execute("SET app.tenant = 1; SET ROLE clerk").await.unwrap();
    assert_reads(&clerk, OLDEST, 60).await;
    assert_reads(&clerk, &format!("{OLDEST} FOR UPDATE"), 60).await;
    assert_reads(&clerk, &OLDEST.replace("paid", "failed"), 4).await;
}

#[tokio::test]
async fn no_plan_tells_a_value_that_only_hidden_rows_have_from_one_that_none_has() {
    let (node, owner) = ledger().await;
    owner
        .batch_execute("UPDATE payment SET status = 'secret' WHERE tenant = 0; ANALYZE")
        .await
        .unwrap();
    owner.batch_execute(POLICY).await.unwrap();
    let view = "CREATE VIEW open WITH (security_barrier) AS SELECT * FROM payment WHERE tenant = 1; GRANT ALL ON open TO clerk";
    owner.batch_execute(view).await.unwrap();
    let clerk = node.client().await;
    clerk.batch_execute("SET ROLE clerk").await.unwrap();
    for query in [
        "SELECT * FROM payment WHERE status = '?'",
        "SELECT * FROM payment WHERE status = '?' ORDER BY made LIMIT 3 FOR UPDATE",
        "SELECT * FROM payment WHERE status || '' = '?' AND made > 5",
        "SELECT * FROM payment a JOIN payment b USING (made) WHERE a.status = '?'",
        "DELETE FROM payment WHERE status = '?'",
        "SELECT * FROM open WHERE status = '?' ORDER BY made LIMIT 3 FOR UPDATE",
    ] {
        // The tenant that may see the value comes first, so that its plans are the ones in the caches.
        for (tenant, may_tell) in [(0, query.contains(" payment ")), (1, false), (9, false)] {
            clerk.batch_execute(&format!("SET app.tenant = {tenant}")).await.unwrap();
            let plan = async |value| {
                text(&clerk, &format!("EXPLAIN {}", query.replace('?', value)))
                    .await
                    .replace(value, "?")
            };
            let (hidden, absent) = (plan("secret").await, plan("secreu").await);
            let may_tell = may_tell && !query.contains("||");
            assert_eq!(hidden != absent, may_tell, "tenant {tenant}: {query}\n{hidden}\n{absent}");
        }
    }
}

#[tokio::test]
async fn a_cached_plan_that_rests_on_one_tenants_rows_is_not_shown_to_another() {
    let (node, owner) = ledger().await;
    owner
        .batch_execute("UPDATE payment SET status = 'secret' WHERE tenant = 0; ANALYZE")
        .await
        .unwrap();
    owner.batch_execute(POLICY).await.unwrap();
    let clerk = node.client().await;
    clerk.batch_execute("SET ROLE clerk").await.unwrap();
    let explain =
        clerk.prepare("EXPLAIN SELECT * FROM payment WHERE status = 'secret'").await.unwrap();
    // A statement looks at its statistics in each of its first runs, so those prove nothing.
    for (tenant, scan) in [(0, "Seq Scan"), (1, "payment_status_idx")].into_iter().cycle().take(100)
    {
        clerk.batch_execute(&format!("SET app.tenant = {tenant}")).await.unwrap();
        let plan = clerk.query(&explain, &[]).await.unwrap();
        assert!(plan.iter().any(|line| line.get::<_, &str>(0).contains(scan)), "tenant {tenant}");
    }
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines: Vec<_> = text.lines().collect();
    lines.sort_unstable();
    lines
}

#[tokio::test]
async fn a_catalog_finds_by_a_key_just_the_rows_that_a_scan_finds() {
    let (_node, client) = ledger().await;
    let objects = "CREATE SCHEMA other; CREATE TABLE other.payment (id serial PRIMARY KEY CHECK (id > 0)) PARTITION BY HASH (id);
        CREATE TABLE part PARTITION OF other.payment FOR VALUES WITH (MODULUS 1, REMAINDER 0); CREATE TEMP TABLE entry (a int UNIQUE);
        CREATE TYPE mood AS ENUM ('a'); CREATE TYPE _pair AS (a int); CREATE DOMAIN other.mood AS int CHECK (VALUE > 0);
        CREATE VIEW v AS SELECT 1 a; CREATE MATERIALIZED VIEW mv AS SELECT 1 a; CREATE INDEX ON mv (a); ALTER TABLE rate RENAME TO rates;
        CREATE FUNCTION lower() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON rates FOR EACH ROW EXECUTE FUNCTION lower()";
    client.batch_execute(objects).await.unwrap();
    for (catalog, keys) in [
        ("information_schema.columns", "table_name"),
        ("information_schema.tables", "table_name"),
        ("pg_indexes", "tablename indexname"),
        ("pg_tables", "tablename"),
        ("pg_attribute", "attrelid"),
        ("pg_class", "oid relname"),
        ("pg_constraint", "conrelid"),
        ("pg_index", "indexrelid indrelid"),
        ("pg_proc", "oid proname"),
        ("pg_type", "oid typname"),
    ] {
        let all = text(&client, &format!("SELECT c::text FROM {catalog} c ORDER BY 1")).await;
        for key in keys.split(' ') {
            let find =
                |value: &str| format!("SELECT c::text FROM {catalog} c WHERE {key} = '{value}';");
            let values = text(&client, &format!("SELECT DISTINCT {key} FROM {catalog}")).await;
            let plan = text(&client, &format!("EXPLAIN {}", find("1"))).await;
            assert!(plan.contains(&format!("Index Cond: ({key} = ")), "{plan}");
            let found = text(&client, &values.lines().map(find).collect::<String>()).await;
            assert!(sorted(&found) == sorted(&all), "{catalog} by {key}");
            // Unlike a name, an oid is a key also when it comes from an outer row.
            if key.ends_with("id") {
                let sql = format!(
                    "SELECT found FROM (SELECT DISTINCT {key} k FROM {catalog}) keys,
                     LATERAL (SELECT c::text found FROM {catalog} c WHERE c.{key} = k OFFSET 0) c ORDER BY 1"
                );
                let plan = text(&client, &format!("EXPLAIN {sql}")).await;
                assert!(plan.contains(&format!("Index Cond: ({key} = ")), "{plan}");
                assert!(text(&client, &sql).await == all, "{sql}");
            }
        }
    }
}

#[tokio::test]
async fn a_loop_over_the_catalog_does_not_see_its_own_ddl() {
    let node = Node::writer();
    let client = node.client().await;
    let tables: String = (0..400).map(|at| format!("CREATE TABLE t{at} (a int);")).collect();
    client.batch_execute(&tables).await.unwrap();
    let sql = "DO $$ DECLARE r record; BEGIN
        FOR r IN SELECT relname, (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) n
                 FROM pg_class c WHERE relname ~ '^t[0-9]+$' LOOP
            ASSERT r.n = 1;
            ALTER TABLE t399 ADD IF NOT EXISTS b int;
        END LOOP; END $$";
    client.batch_execute(sql).await.unwrap();
}

#[tokio::test]
async fn an_earlier_condition_guards_the_key_of_a_catalog() {
    let (_node, client) = ledger().await;
    let sql = "SELECT (SELECT count(*) FROM pg_class WHERE relname = n AND oid = n::regclass)
               FROM (VALUES ('rate'), ('missing')) v (n)";
    assert_eq!(text(&client, sql).await, "1\n0");
    let error = client.simple_query(&sql.replace("relname = n AND", "")).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::UNDEFINED_TABLE));
}

#[tokio::test]
async fn a_catalog_is_not_computed_anew_for_each_outer_name() {
    let (_node, client) = ledger().await;
    let same_table = "c.table_schema = t.table_schema AND c.table_name = t.table_name";
    for sql in [
        format!(
            "SELECT (SELECT count(*) FROM information_schema.columns c WHERE {same_table})
             FROM information_schema.tables t"
        ),
        format!(
            "SELECT 1 FROM information_schema.tables t JOIN information_schema.columns c ON {same_table}"
        ),
        "SELECT (SELECT count(*) FROM pg_type WHERE typname = '_' || relname) FROM pg_class".into(),
    ] {
        let plan = text(&client, &format!("EXPLAIN {sql}")).await;
        assert!(plan.contains("Hash") && !plan.contains("Index Cond"), "{plan}");
    }
}

/// One transaction reads by a short cut, and the other writes a row that would have changed its answer.
#[tokio::test]
async fn no_short_cut_hides_write_skew() {
    let node = Node::writer();
    let (reader, writer) = (node.client().await, node.client().await);
    let tables = "CREATE TABLE t (id int PRIMARY KEY, k int, s int, x int, y int); CREATE TABLE other (a int);
        CREATE INDEX ON t (k, s); CREATE INDEX ON t (x, y);
        INSERT INTO t SELECT g, (g % 3 + 1) * 10, g * 2, g / 4, g % 4 * 2 FROM generate_series(1, 9000) g; ANALYZE t";
    reader.batch_execute(tables).await.unwrap();
    let mut cases = vec![
        (
            "BESIDE",
            "SELECT id FROM t WHERE (x, y) IN (VALUES (1, 3), (9999, 1))",
            "1, 1, 9999, 1".into(),
        ),
        ("ANY", "SELECT id FROM t WHERE x IN (1, 700) AND y IN (1, 3)", "1, 1, 700, 1".into()),
        ("Incremental", "SELECT id FROM t ORDER BY x, s DESC LIMIT 3", "1, 999, 0, 99".into()),
        (
            "Run Condition",
            "SELECT * FROM (SELECT id, rank() OVER (ORDER BY x) r FROM t) z WHERE r <= 4",
            "1, 1, 1, 99".to_string(),
        ),
    ];
    // The first key of the new row is one that the scan met, or lies before, between or after those.
    for k in ["5", "10", "15", "30", "35", "NULL"] {
        for read in
            ["SELECT id FROM t WHERE s = 501", "SELECT id FROM t WHERE s = 501 ORDER BY k DESC"]
        {
            cases.push(("EACH", read, format!("{k}, 501, NULL, NULL")));
        }
    }
    for (mark, read, row) in cases {
        let plan = text(&reader, &format!("EXPLAIN {read}")).await;
        assert!(plan.contains(mark), "{plan}");
        let begin = "BEGIN ISOLATION LEVEL SERIALIZABLE";
        text(&reader, &format!("{begin}; {read}; INSERT INTO other VALUES (1)")).await;
        let write = format!("{begin}; TABLE other; INSERT INTO t VALUES (0, {row}); COMMIT");
        let outcomes = [writer.batch_execute(&write).await, reader.batch_execute("COMMIT").await];
        let errors: Vec<_> = outcomes.iter().filter_map(|it| it.as_ref().err()?.code()).collect();
        assert_eq!(errors, [&SqlState::T_R_SERIALIZATION_FAILURE], "{read} against {row}");
        text(&writer, "ROLLBACK; DELETE FROM t WHERE id = 0").await;
    }
}
