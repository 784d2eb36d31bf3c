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
    let mut wrong = Vec::new();
    for (sql, expected) in cases {
        let sql = sql.replace("UNSETTLED", UNSETTLED);
        let calls = "SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM calls";
        let outcome: String = match client.batch_execute(&format!("BEGIN; {sql}")).await {
            Ok(()) => client.query_one(calls, &[]).await.unwrap().get(0),
            Err(error) => error.code().unwrap().code().to_owned(),
        };
        if outcome != *expected {
            wrong.push(format!("{sql} gave {outcome:?}, not {expected:?}"));
        }
        // A refused statement must leave nothing, even for a client that commits.
        client.batch_execute(if outcome == REFUSED { "COMMIT" } else { "ROLLBACK" }).await.unwrap();
        assert_eq!(client.query_one(calls, &[]).await.unwrap().get::<_, &str>(0), "", "{sql}");
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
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
        (
            "SELECT FROM bill b FULL JOIN line l ON l.bill = b.id AND looks_due(l.id) IS NOT NULL
                WHERE pay(b.id) > 0",
            REFUSED,
        ),
        ("SELECT FROM line l LEFT JOIN pay(2) p ON p = l.bill", "2"),
        ("SELECT FROM bill b, pay(b.id) p, line l, pay(-p) WHERE l.bill = b.id", "-3 -2 -1 1 2 3"),
    ])
    .await;
}

/// Bills 2 and 3 are not settled, and each needs its own call.
#[tokio::test]
async fn rows_that_lack_a_partner_do_not_share_a_call() {
    let (left, call) = ("bill b LEFT JOIN settled s ON s.id = b.id", "pay(coalesce(s.id, 0))");
    let lines = "JOIN line l ON l.bill = b.id";
    assert_calls(&[
        (&format!("SELECT FROM {left}, LATERAL (SELECT coalesce(s.id, pay(0))) q"), REFUSED),
        (&format!("SELECT FROM {left} {lines} WHERE {call} >= 0"), REFUSED),
        (&format!("SELECT FROM settled s FULL JOIN bill b USING (id) {lines}, {call}"), REFUSED),
        (
            &format!(
                "SELECT FROM {left} {lines} LEFT JOIN receipt r ON r.id = s.id,
                pay(coalesce(r.id, 0))"
            ),
            REFUSED,
        ),
        (
            &format!(
                "SELECT FROM bill b CROSS JOIN pay(-b.id) p {lines}
                LEFT JOIN settled s ON s.id = -p, {call}"
            ),
            REFUSED,
        ),
        (&format!("SELECT FROM bill b LEFT JOIN settled s ON s.id = 9, {call}"), REFUSED),
        (
            &format!(
                "SELECT FROM bill b LEFT JOIN (SELECT id, looks_due(id) FROM settled) s USING (id)
                {lines}, {call}"
            ),
            REFUSED,
        ),
        (
            &format!(
                "SELECT FROM line l LEFT JOIN settled s ON s.id = l.bill AND l.id < 7,
            {call} WHERE l.bill = 1"
            ),
            REFUSED,
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_call_may_read_a_nullable_side_with_the_rows_that_sought_it() {
    let lines = "JOIN line l ON l.bill = b.id";
    let (left, call) =
        ("bill b LEFT JOIN settled s ON s.id = b.id", "pay(coalesce(s.id, b.payee))");
    assert_calls(&[
        (&format!("SELECT FROM {left}, {call}"), "1 7 7"),
        (&format!("SELECT FROM {left} {lines} WHERE {call} > 0"), "1 7 7"),
        (
            &format!("SELECT FROM {left} {lines}, pay(coalesce(s.id, -l.id)) WHERE l.id < 4"),
            "-2 -1 1",
        ),
        ("SELECT FROM (SELECT id, generate_series(1, 2) FROM settled) q WHERE pay(id) > 0", "1 1"),
    ])
    .await;
}

#[tokio::test]
async fn a_subquery_that_is_lateral_only_in_its_outputs_has_rows_for_each_outer_row() {
    let from = |output| format!("FROM bill b, LATERAL (SELECT id, {output} FROM settled) q");
    assert_calls(&[
        (&format!("SELECT {}, pay(q.id)", from("looks_due(b.id)")), "1 1 1"),
        (&format!("SELECT {}, pay(q.id) WHERE q.id <= b.id", from("looks_due(b.id)")), "1 1 1"),
        (&format!("SELECT {}, pay(q.id) WHERE q.id <= b.id", from("b.payee + 1")), "1 1 1"),
    ])
    .await;
}

#[tokio::test]
async fn rows_for_which_a_call_may_not_write_still_draw_their_own_values() {
    let draws = |from| {
        format!(
            "CREATE SEQUENCE numbers;
            CREATE FUNCTION draw(int) RETURNS bigint LANGUAGE sql AS $$SELECT nextval('numbers')$$;
            INSERT INTO calls SELECT drawn FROM {from}, draw(q.id) drawn"
        )
    };
    assert_calls(&[
        (&draws("bill b LEFT JOIN settled q ON q.id = b.id"), "1 2 3"),
        (&draws("bill b FULL JOIN settled q ON q.id = b.id"), "1 2 3"),
        (&draws("(SELECT 5 id, looks_due(id) FROM bill) q"), "1 2 3"),
    ])
    .await;
}

/// Bill 1 has two of these lines, and bill 2 has one.
#[tokio::test]
async fn a_lateral_call_is_made_for_each_row_of_the_subquery_that_it_reads() {
    let join = "FROM bill b JOIN line l ON l.bill = b.id AND l.id IN (1, 3, 6)";
    let (plain, looked_up) = (format!("SELECT b.id {join}"), "looks_due(l.id) IS NOT NULL");
    assert_calls(&[
        (&format!("SELECT FROM ({plain}) q, pay(q.id)"), "1 1 2"),
        (&format!("SELECT FROM ({plain} WHERE l.id > 0) q, LATERAL (SELECT pay(q.id)) p"), "1 1 2"),
        (&format!("SELECT FROM ({plain} WHERE {looked_up}) q, pay(q.id)"), "1 1 2"),
        (&format!("SELECT FROM (SELECT -b.id n, {looked_up} {join}) q, pay(n)"), "-2 -1 -1"),
        (&format!("SELECT FROM (SELECT -b.id n {join}) q, abs(n) m, pay(m)"), "1 1 2"),
        (
            &format!("WITH q AS ({plain}) SELECT FROM q, receipt r, pay(q.id) WHERE r.id > q.id"),
            "1 1 2",
        ),
        (&format!("CREATE VIEW v AS {plain}; SELECT FROM v, pay(id)"), "1 1 2"),
        ("SELECT FROM (SELECT id FROM settled, generate_series(1, 2)) q, pay(id)", "1 1"),
        ("SELECT FROM (SELECT id, generate_series(1, 2) FROM settled) q, pay(id)", "1 1"),
        // A condition reads through the subquery to its tables, as in PostgreSQL.
        (&format!("SELECT FROM ({plain}) q WHERE pay(q.id) > 0"), "1 2"),
    ])
    .await;
}

#[tokio::test]
async fn a_call_in_a_lateral_subquery_is_made_for_each_outer_row() {
    let lateral = |subquery| format!("SELECT FROM bill b, LATERAL ({subquery}) q");
    assert_calls(&[
        (&lateral("SELECT FROM receipt r WHERE r.id = b.payee AND pay(r.id) > 0"), "7 7 7"),
        (&lateral("SELECT FROM receipt r, pay(r.id) WHERE r.id = b.payee"), "7 7 7"),
        (&lateral("SELECT pay(b.id) WHERE b.id > 1"), "2 3"),
    ])
    .await;
}

#[tokio::test]
async fn a_call_that_reads_only_a_constant_of_a_subquery_may_not_write() {
    let fees = "(SELECT 5 fee, looks_due(id) FROM bill) q";
    assert_calls(&[
        (&format!("SELECT FROM {fees}, pay(fee)"), REFUSED),
        (&format!("SELECT FROM {fees} WHERE pay(fee) > 0"), REFUSED),
        (
            &format!(
                "SELECT FROM {fees} LEFT JOIN settled s ON s.id = fee, pay(coalesce(s.id, 0))"
            ),
            REFUSED,
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_constant_beside_a_column_does_not_repeat_a_call() {
    let join = "FROM bill b JOIN line l ON l.bill = b.id";
    let call = "WHERE pay(id + fee) > 0";
    assert_calls(&[
        (&format!("SELECT FROM (SELECT b.id, 5 fee {join}) q {call}"), REFUSED),
        (&format!("SELECT FROM (SELECT b.id, 5 fee, looks_due(b.id) {join}) q {call}"), REFUSED),
        (
            &format!("SELECT FROM (SELECT b.id, 5 fee {join} AND l.id < 5) q, pay(id + fee)"),
            "6 7 7 8",
        ),
        // A whole row also reads the constant that marks its side as present.
        (
            "SELECT FROM settled LEFT JOIN (bill b JOIN line l ON l.bill = b.id) ON true
                WHERE pay((to_json(b) ->> 'id')::int) > 0",
            REFUSED,
        ),
    ])
    .await;
}

/// Bills 1, 2 and 3 have one, two and one of these lines, and each line has its own fee.
#[tokio::test]
async fn rows_of_a_lateral_subquery_do_not_share_a_call_through_a_constant() {
    let lines = "FROM line l WHERE l.bill = b.id AND l.id < 5";
    let fees = format!("bill b CROSS JOIN LATERAL (SELECT 5 fee, looks_due(l.id) {lines}) q");
    assert_calls(&[
        (&format!("SELECT FROM {fees} WHERE pay(b.id + fee) > 0"), REFUSED),
        (
            &format!(
                "SELECT (SELECT count(*) FROM (SELECT 5 fee, looks_due(l.id) {lines}) q
                    WHERE pay(b.id + fee) > 0) FROM bill b"
            ),
            REFUSED,
        ),
        (
            &format!(
                "SELECT FROM {fees} LEFT JOIN settled s ON s.id = b.id + fee, pay(coalesce(s.id, 0))"
            ),
            REFUSED,
        ),
        (
            "SELECT FROM (SELECT 5 fee, looks_due(id) FROM bill) a,
                LATERAL (SELECT 6 tax, looks_due(fee) FROM settled) q WHERE pay(tax) > 0",
            REFUSED,
        ),
        (&format!("SELECT FROM {fees} WHERE pay(fee) > 0"), REFUSED),
        (&format!("SELECT FROM {fees}, pay(b.id + fee)"), "6 7 7 8"),
        (
            "SELECT FROM bill b, LATERAL (SELECT 5 fee, looks_due(b.id)) q WHERE pay(b.id + fee) > 0",
            "6 7 8",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_call_behind_outer_joins_may_write_if_its_rows_fix_them_all() {
    let chain = |length: usize, call: &str| {
        let join = |n| format!("LEFT JOIN receipt r{n} ON r{n}.id = r{}.id ", n - 1);
        let joins: String = (1..=length).map(join).collect();
        format!("FROM bill r0 {joins} JOIN line l ON l.bill = r0.id WHERE {call}(r{length}.id)")
    };
    assert_calls(&[
        (&format!("SELECT {} > 0", chain(64, "pay").replace("pay(", "pay(r0.id + ")), "2 4 6"),
        (&format!("SELECT {} > 0", chain(64, "pay")), REFUSED),
        (&format!("INSERT INTO calls SELECT l.id {}", chain(64, "looks_due")), "1 4 7 10 13"),
    ])
    .await;
}

#[tokio::test]
async fn a_call_for_a_row_that_is_found_through_a_missing_partner_may_not_write() {
    assert_calls(&[(
        "SELECT FROM bill b LEFT JOIN settled s ON s.id = b.id
            LEFT JOIN receipt r ON r.id = coalesce(s.id, 7) WHERE r.id > 0 AND pay(r.id) > 0",
        REFUSED,
    )])
    .await;
}

#[tokio::test]
async fn a_missing_partner_is_not_taken_for_one_whose_keys_are_null() {
    let nulls = "(SELECT nullif(payee, 7) n FROM bill GROUP BY 1)";
    assert_calls(&[
        (
            &format!(
                "SELECT FROM {nulls} a FULL JOIN {nulls} b ON a.n = b.n, line,
                pay(coalesce(a.n, b.n, 0)) WHERE line.id > coalesce(a.n, 0)"
            ),
            "0 0",
        ),
        (
            "SELECT FROM (SELECT 7 n FROM (SELECT 1) a FULL JOIN (SELECT 1) b ON false
                UNION ALL SELECT 8) q JOIN line ON line.id < n, pay(n)",
            "7 7 8",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_key_may_be_set_from_calls_that_are_made_once() {
    assert_calls(&[
        (
            "WITH paid AS (SELECT id, pay(id) + 10 AS n FROM bill)
            UPDATE bill SET id = (SELECT n FROM paid WHERE paid.id = bill.id)",
            "1 2 3",
        ),
        ("UPDATE bill SET id = (SELECT pay(9)) + (SELECT id)", "9"),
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
        "SELECT FROM line l JOIN (SELECT id, bool_or(looks_due(id)) FROM bill GROUP BY id) g
            ON g.id = l.bill WHERE l.id = 5",
        "SELECT FROM bill b, pay(b.id) p, receipt r WHERE b.id < 3 AND r.id = p AND looks_due(r.id)",
    ] {
        let steps = client.query(&format!("EXPLAIN {sql}"), &[]).await.unwrap();
        let plan: Vec<String> = steps.iter().map(|row| row.get(0)).collect();
        let scans = |table| plan.iter().any(|it| it.contains(&format!("using {table}_pkey")));
        let ranges = plan.iter().filter(|it| it.contains("Index Cond")).count();
        assert!(ranges >= 2, "{plan:#?}");
        assert!(scans("bill") && (scans("line") || scans("receipt")), "{plan:#?}");
    }
}

/// PostgreSQL makes the call again for each comparison.
#[tokio::test]
async fn the_subject_of_several_comparisons_is_computed_once() {
    assert_calls(&[
        ("SELECT FROM bill WHERE pay(id) BETWEEN 1 AND 2", "1 2 3"),
        ("SELECT pay(id) NOT BETWEEN SYMMETRIC 2 AND 1 FROM bill", "1 2 3"),
        ("SELECT pay(-id) FROM bill WHERE pay(id) IN (payee, 2)", "-2 1 2 3"),
        ("SELECT pay(-id) FROM bill WHERE ('7', pay(id)) IN ((payee, 9), (payee, 2))", "-2 1 2 3"),
    ])
    .await;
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
        ("UPDATE bill SET id = (SELECT pay(9)) WHERE id = 1", "9"),
        // A key's new value is computed once more beforehand, to choose the lock.
        (
            "CREATE FUNCTION f(n int) RETURNS int STABLE LANGUAGE sql AS 'SELECT pay(n)';
            UPDATE bill SET id = f(id) + 10",
            REFUSED,
        ),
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
