//! A function that writes runs once for each row that passes all the conditions that do not depend on
//! it, or else its first write fails. `generated_calls.rs` tries many more joins.

use crate::node::Node;

/// Each bill has five lines and the payee 7, and the first is settled.
const SCHEMA: &str = "CREATE TABLE bill (id int PRIMARY KEY, payee int);
    INSERT INTO bill VALUES (1, 7), (2, 7), (3, 7);
    CREATE TABLE line (id int PRIMARY KEY, bill int);
    INSERT INTO line SELECT n, n % 3 + 1 FROM generate_series(1, 15) n;
    CREATE TABLE settled (id int); INSERT INTO settled VALUES (1);
    CREATE TABLE receipt (id int PRIMARY KEY); INSERT INTO receipt SELECT generate_series(1, 50);
    CREATE TABLE calls (id int);
    CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING id';
    CREATE FUNCTION is_due(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 = 2';
    CREATE FUNCTION looks_due(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 = 2'";
const UNSETTLED: &str = "NOT EXISTS (SELECT FROM settled WHERE settled.id = b.id)";
const REFUSED: &str = "0A000";

/// Each statement starts afresh. It must make calls with these arguments, or fail with this code.
async fn assert_calls(cases: &[(&str, &str)]) {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(SCHEMA).await.unwrap();
    for (sql, expected) in cases {
        let sql = sql.replace("UNSETTLED", UNSETTLED);
        let calls = "SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM calls";
        let outcome: String = match client.batch_execute(&format!("BEGIN; {sql}")).await {
            Ok(()) => client.query_one(calls, &[]).await.unwrap().get(0),
            Err(error) => error.code().unwrap().code().to_owned(),
        };
        assert_eq!(outcome, *expected, "{sql}");
        client.batch_execute("ROLLBACK").await.unwrap();
    }
}

#[tokio::test]
async fn a_guard_comes_first_wherever_it_is_written() {
    assert_calls(&[
        ("SELECT FROM bill WHERE pay(id) > 0 AND is_due(id)", "2"),
        ("SELECT FROM bill WHERE pay(id) > 0 AND id + random() > 3", "3"),
        ("SELECT FROM bill WHERE pay(id) > 0 AND id NOT IN (TABLE settled)", "2 3"),
        ("SELECT FROM bill WHERE looks_due(id) AND pay(id) > 0", "2"),
        ("SELECT FROM bill, pay(id) p WHERE p > 0 AND looks_due(id)", "2"),
        ("DELETE FROM bill WHERE pay(id) > 0 AND id <= (SELECT id FROM settled)", "1"),
        ("UPDATE bill SET payee = 0 WHERE id = 1 AND pay(id) > 0 AND is_due(id)", ""),
        ("SELECT FROM bill GROUP BY id HAVING pay(id) > 0 AND is_due(id)", "2"),
        ("SELECT sum(pay(id)) FROM bill GROUP BY id HAVING is_due(id)", "2"),
        ("SELECT sum(pay(id)) FROM bill GROUP BY ROLLUP (payee) HAVING (SELECT false)", ""),
        ("SELECT FROM (SELECT (SELECT id) n, pay(id) FROM bill) q WHERE (SELECT n) = 3", "3"),
        ("SELECT FROM (SELECT looks_due(id) due, pay(id) FROM bill) q WHERE due", "2"),
        ("SELECT FROM (SELECT pay(id), looks_due(id) due FROM bill) q WHERE due", "2"),
        ("SELECT FROM pay(1), settled WHERE settled.id = 2", ""),
        (
            "INSERT INTO bill TABLE bill ON CONFLICT (id) DO UPDATE SET payee = 0
                WHERE pay(bill.id) > 0 AND is_due(bill.id)",
            "2",
        ),
        (
            "MERGE INTO bill USING receipt r ON r.id = bill.id
                WHEN MATCHED AND pay(r.id) > 0 AND is_due(r.id) THEN DELETE",
            "2",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_join_does_not_repeat_a_call() {
    assert_calls(&[
        ("SELECT FROM bill b JOIN line l ON l.bill = b.id WHERE pay(b.id) > 0", "1 2 3"),
        ("SELECT FROM bill b JOIN line l ON l.bill = b.id AND pay(b.payee) > 0", "7 7 7"),
        ("SELECT FROM bill b, line l, pay(b.id) WHERE l.bill = b.id AND l.id > 13", "1 3"),
        (
            "UPDATE line l SET bill = 0 FROM bill b, pay(b.id) p WHERE l.bill = b.id AND l.id = p",
            "1 2 3",
        ),
        ("SELECT FROM bill b, pay(b.id), receipt WHERE UNSETTLED", "2 3"),
        ("SELECT FROM bill b, pay(b.id) p, receipt r WHERE r.id = p AND UNSETTLED", "2 3"),
        ("SELECT FROM bill b JOIN pay(b.id) p ON UNSETTLED JOIN receipt r ON r.id = p", "2 3"),
        (
            "SELECT FROM bill b, pay(b.id) p, receipt r, line l
                WHERE r.id = p AND l.bill = b.id AND UNSETTLED",
            "2 3",
        ),
        ("SELECT FROM (VALUES (7), (7)) v (n), line WHERE line.id < n AND pay(n) > 0", "7 7"),
        ("SELECT FROM unnest('{7,7}'::int[]) n, line, pay(n) WHERE line.id < n", "7 7"),
        ("SELECT FROM bill b JOIN line l ON l.bill = b.id LEFT JOIN pay(b.id) ON l.id > 13", "1 3"),
        ("SELECT FROM line l WHERE EXISTS (SELECT FROM (SELECT id, pay(id) FROM bill) q WHERE id = l.bill)", "1 2 3"),
        ("SELECT FROM line l LEFT JOIN pay(2) p ON p = l.bill", "2"),
        ("SELECT FROM bill b, pay(b.id) p, line l, pay(-p) WHERE l.bill = b.id", "-3 -2 -1 1 2 3"),
    ])
    .await;
}

#[tokio::test]
async fn a_join_guards_a_call() {
    assert_calls(&[
        ("SELECT FROM settled s, bill b WHERE b.id > s.id AND pay(b.id) > 0", "2 3"),
        ("SELECT FROM settled s, bill b, pay(b.id) WHERE b.id IN (s.id, s.id + 1)", "1 2"),
        ("SELECT FROM bill b, pay(b.id), settled s WHERE b.id = s.id AND pay(-b.id) < 0", "-1 1"),
        ("SELECT FROM (SELECT id, pay(id) FROM bill) q JOIN settled USING (id)", "1"),
        ("SELECT FROM bill b, pay(b.id) WHERE EXISTS (SELECT FROM settled WHERE id = b.id)", "1"),
    ])
    .await;
}

#[tokio::test]
async fn no_condition_crosses_a_limit() {
    let batch = "(SELECT id, pay(id) FROM bill ORDER BY id LIMIT 2";
    assert_calls(&[
        (&format!("SELECT FROM {batch} FOR UPDATE SKIP LOCKED) q WHERE id > 1"), "1 2"),
        (&format!("SELECT FROM {batch}) q JOIN settled USING (id)"), "1 2"),
        (
            &format!("SELECT FROM line l, LATERAL (SELECT FROM {batch}) q WHERE id = l.bill) m"),
            "1 2",
        ),
        (
            &format!("SELECT FROM line l WHERE EXISTS (SELECT FROM {batch}) q WHERE id = l.bill)"),
            "1 2",
        ),
        ("SELECT FROM (SELECT id, pay(id) FROM (TABLE bill LIMIT 2) few) q WHERE id > 1", "2"),
    ])
    .await;
}

#[tokio::test]
async fn a_correlated_with_query_runs_once_for_each_outer_row() {
    let sql = "SELECT (WITH paid AS (SELECT pay(b.payee) p)
        SELECT count(*) FROM line WHERE id > (SELECT p FROM paid)) FROM bill b";
    assert_calls(&[(sql, "7 7 7")]).await;
}

/// A function is volatile by default, so many that only read are planned as if they wrote.
#[tokio::test]
async fn a_volatile_call_leaves_a_join_its_indexes() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(SCHEMA).await.unwrap();
    for sql in [
        "SELECT FROM (TABLE bill UNION ALL TABLE bill) b, line l
            WHERE b.id = 1 AND l.id = b.payee AND looks_due(b.id)",
        "SELECT FROM bill b, pay(b.id) p, receipt r WHERE b.id < 3 AND r.id = p AND looks_due(r.id)",
    ] {
        let steps = client.query(&format!("EXPLAIN {sql}"), &[]).await.unwrap();
        let plan: Vec<String> = steps.iter().map(|row| row.get(0)).collect();
        let scans = |table| plan.iter().any(|it| it.contains(&format!("using {table}_pkey")));
        assert!(scans("bill") && (scans("line") || scans("receipt")), "{plan:#?}");
    }
}

#[tokio::test]
async fn a_filter_of_an_aggregate_is_tested_once() {
    assert_calls(&[
        ("SELECT sum(id + 1) FILTER (WHERE pay(id) > 0) FROM bill", "1 2 3"),
        ("SELECT sum(id + 1) FILTER (WHERE pay(id) > 0) OVER () FROM bill", "1 2 3"),
    ])
    .await;
}

const UNPROVABLE: &[&str] = &[
    "SELECT FROM bill WHERE pay(id) > 0 AND looks_due(id)",
    "SELECT FROM bill b LEFT JOIN line l ON l.bill = b.id AND pay(b.id) > 0",
    "SELECT FROM (SELECT id, pay(id) FROM bill) q FULL JOIN settled USING (id)",
    "SELECT FROM settled LEFT JOIN (SELECT id, pay(id) FROM bill) q USING (id)",
    "SELECT FROM (SELECT id, sum(pay(id)) FROM bill GROUP BY id) q JOIN settled USING (id)",
    "SELECT FROM (VALUES (1, pay(1)), (2, pay(2))) v (id) WHERE id = 1",
    "SELECT (SELECT p + l.id FROM (SELECT pay(id) p FROM settled) q) FROM line l",
    "SELECT FROM bill b, pay(b.id) p, receipt r WHERE r.id = p AND looks_due(r.id)",
    "SELECT FROM bill WHERE pay(id) > 0 FOR UPDATE SKIP LOCKED",
    "MERGE INTO bill USING settled s ON s.id = bill.id AND pay(s.id) > 0
        WHEN NOT MATCHED THEN INSERT VALUES (9)",
];

#[tokio::test]
async fn a_write_from_any_other_place_is_refused() {
    assert_calls(&UNPROVABLE.iter().map(|sql| (*sql, REFUSED)).collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn a_function_may_read_lock_and_draw_numbers_from_any_place() {
    let harmless = "CREATE SEQUENCE s; CREATE OR REPLACE FUNCTION pay(int) RETURNS int LANGUAGE sql AS
        $$SELECT nextval('s'), pg_advisory_xact_lock(1); SELECT id FROM receipt WHERE id = $1 FOR UPDATE$$";
    let all: Vec<_> = UNPROVABLE.iter().map(|sql| format!("{harmless}; {sql}")).collect();
    assert_calls(&all.iter().map(|sql| (&sql[..], "")).collect::<Vec<_>>()).await;
}

#[tokio::test]
async fn no_handler_and_no_other_function_hides_the_refusal() {
    let with = |body: &str| {
        format!(
            "CREATE FUNCTION f(n int) RETURNS bool {body};
            SELECT FROM bill WHERE f(id) AND looks_due(id)"
        )
    };
    let plpgsql = |steps: &str| with(&format!("LANGUAGE plpgsql AS $$BEGIN {steps}; END$$"));
    let handled = |name| format!("RETURN pay(n) > 0; EXCEPTION WHEN {name} THEN RETURN false");
    let outside = format!("DO $$BEGIN {}; EXCEPTION WHEN OTHERS THEN END$$", UNPROVABLE[0]);
    assert_calls(&[
        (&plpgsql(&handled("OTHERS")), REFUSED),
        (&plpgsql(&handled("feature_not_supported")), REFUSED),
        (&outside.replace("SELECT", "PERFORM"), REFUSED),
        (&plpgsql("EXECUTE 'TRUNCATE calls'; RETURN true"), REFUSED),
        (&with("LANGUAGE sql AS 'WITH w AS (DELETE FROM calls) SELECT true'"), REFUSED),
        (&with("STABLE LANGUAGE sql AS 'SELECT pay(n) > 0'"), REFUSED),
        (&format!("{}; SELECT pay(1)", with("LANGUAGE sql AS 'SELECT true'")), "1"),
    ])
    .await;
}

/// PostgreSQL's count is in each comment. Its manual allows both.
#[tokio::test]
async fn a_call_is_made_as_it_is_written() {
    let one = "CREATE FUNCTION one(int) RETURNS int LANGUAGE sql AS 'SELECT 1'";
    assert_calls(&[
        // None.
        (&format!("{one}; SELECT one(pay(1))"), "1"),
        // None in the first five executions.
        ("PREPARE s (bool) AS SELECT pay(1) > 0 AND $1; EXECUTE s (false)", "1"),
        // Two.
        ("SELECT (SELECT pay(1)) BETWEEN 0 AND 5", "1"),
        // Four.
        ("SELECT sum(pay(id)) OVER (ORDER BY id ROWS 1 PRECEDING) FROM bill", "1 2 3"),
        // One, if it reads the index.
        ("SELECT min(id) FROM bill WHERE pay(id) > 0", "1 2 3"),
    ])
    .await;
}

#[tokio::test]
async fn a_row_that_is_never_read_gets_no_call() {
    assert_calls(&[
        ("SELECT FROM bill b, pay(b.id) WHERE UNSETTLED LIMIT 1", "2"),
        ("SELECT FROM bill WHERE pay(id) > 0 ORDER BY id DESC LIMIT 2", "2 3"),
        ("WITH paid AS (SELECT pay(id) FROM bill) SELECT FROM paid LIMIT 1", "1"),
    ])
    .await;
}
