//! Grouping by casts and `USING` columns, where the answer is not PostgreSQL 15's.

use crate::node::Node;

async fn assert_answer(sql: &str, answer: &str) {
    let schema = "CREATE TABLE t (n int, s varchar(5), c char(2)); CREATE TABLE wide (n bigint);
        INSERT INTO t VALUES (1, 'a', 'b'); INSERT INTO wide VALUES (1)";
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    let replies = node.raw().await.query(sql).await;
    assert!(replies.contains(answer), "{sql}: {replies}");
}

#[tokio::test]
async fn a_using_column_and_its_cast_are_not_taken_for_one_key() {
    for side in ["t", "(SELECT n FROM t) t"] {
        for (keys, answer) in [
            ("CUBE (t.n::bigint, n)", "ERROR 0A000"),
            ("n, ROLLUP (t.n::bigint)", "ERROR 0A000"),
            ("CUBE (n + 1, t.n::bigint + 1)", "ERROR 0A000"),
            ("CUBE (n, n)", "SELECT 4"),
            ("CUBE (t.n, n)", "SELECT 4"),
            ("CUBE (t.n::bigint, t.n::bigint)", "SELECT 4"),
            ("t.n::bigint, n", "SELECT 1"),
        ] {
            let from = format!("{side} LEFT JOIN wide USING (n)");
            assert_answer(&format!("SELECT count(*) FROM {from} GROUP BY {keys}"), answer).await;
        }
    }
}

/// Known bug W465. PostgreSQL folds the casts, and so reads the key `s`.
#[tokio::test]
#[should_panic(expected = "T, (a), SELECT 1")]
async fn two_casts_that_undo_each_other_read_the_column() {
    let sql = "SELECT s::text::varchar FROM t
        GROUP BY GROUPING SETS (s, s::text) HAVING GROUPING(s) = 1";
    assert_answer(sql, "T, (), SELECT 1").await;
}

#[tokio::test]
async fn a_using_column_is_grouped_by_its_sources() {
    let (full, inner) = ("t FULL JOIN wide USING (n)", "t JOIN wide USING (n)");
    let converted = "t LEFT JOIN (VALUES (1.0)) v (n) USING (n)";
    let twice = "t FULL JOIN wide USING (n) FULL JOIN (VALUES (2)) v (n) USING (n)";
    for (output, from, keys, answer) in [
        ("n", full, "t.n, wide.n", "T, (1), SELECT 1"),
        ("(SELECT n + 1)", full, "t.n, wide.n", "T, (2), SELECT 1"),
        ("n", full, "ROLLUP (t.n, wide.n) ORDER BY 1", "T, (1), (1), (), SELECT 3"),
        ("coalesce(t.n, wide.n)", full, "n", "T, (1), SELECT 1"),
        ("n", twice, "t.n, wide.n, v.n ORDER BY 1", "T, (1), (2), SELECT 2"),
        ("n", converted, "t.n", "T, (1), SELECT 1"),
        ("n", full, "t.n", "ERROR 42803"),
        ("t.n", full, "n", "ERROR 42803"),
        ("t.n", inner, "wide.n", "ERROR 42803"),
        ("s", inner, "n", "ERROR 42803"),
        (
            "coalesce(t.n, wide.n)",
            full,
            "GROUPING SETS (n, (t.n, wide.n)) HAVING GROUPING(t.n) = 1",
            "T, (1), SELECT 1",
        ),
        (
            "d",
            "(VALUES (date '2020-01-01')) a (d) JOIN (VALUES (timestamp '2020-01-01')) b (d) USING (d)",
            "b.d",
            "T, (2020-01-01 00:00:00), SELECT 1",
        ),
        // PostgreSQL runs these four.
        ("(SELECT n)", full, "CUBE (n, t.n, wide.n)", "ERROR 0A000"),
        ("1", full, "CUBE (n, coalesce(t.n, wide.n))", "ERROR 0A000"),
        ("n", inner, "wide.n", "ERROR 0A000"),
        ("wide.n", inner, "n", "ERROR 0A000"),
    ] {
        assert_answer(&format!("SELECT {output} FROM {from} GROUP BY {keys}"), answer).await;
    }
}

#[tokio::test]
async fn a_distinct_aggregate_is_ordered_by_its_padded_argument() {
    let from = "(SELECT c FROM t UNION ALL VALUES ('a'::char(2)), ('b'), ('cc')) t";
    for (arguments, answer) in [
        ("c, '-' ORDER BY c", "T, (a-b-cc), SELECT 1"),
        ("c, '-' ORDER BY c DESC", "T, (cc-b-a), SELECT 1"),
        ("c::text, '-' ORDER BY c", "ERROR 42P10"),
    ] {
        assert_answer(&format!("SELECT string_agg(DISTINCT {arguments}) FROM {from}"), answer)
            .await;
    }
}

/// Each call gives another value, so a key that was computed apart would sort by something else (W520).
#[tokio::test]
async fn a_volatile_argument_is_its_own_sort_key() {
    let next = "nextval('q') % 3";
    for (call, answer) in [
        (format!("array_agg({next} ORDER BY {next})"), "{0,0,1,1,2,2}"),
        (format!("array_agg({next} ORDER BY {next} DESC) FILTER (WHERE true)"), "{2,2,1,1,0,0}"),
        (format!("array_agg(DISTINCT {next} ORDER BY {next})"), "{0,1,2}"),
        (format!("string_agg(DISTINCT ({next})::char(2), '' ORDER BY ({next})::char(2))"), "012"),
        (format!("percentile_cont(1) WITHIN GROUP (ORDER BY {next})"), "2"),
        (format!("percentile_disc(0) WITHIN GROUP (ORDER BY {next})"), "0"),
    ] {
        let sql =
            format!("CREATE SEQUENCE q; SELECT {call}, currval('q') FROM generate_series(1, 6)");
        assert_answer(&sql, &format!("({answer}")).await;
        assert_answer(&sql, "6), SELECT 1").await;
    }
}

/// As in PostgreSQL, even a cast that changes no value makes it another expression.
#[tokio::test]
async fn a_volatile_key_is_not_its_cast() {
    for call in ["array_agg(f()::bigint ORDER BY f())", "array_agg(f() ORDER BY f()::bigint)"] {
        let sql = format!(
            "CREATE SEQUENCE q;
            CREATE FUNCTION f() RETURNS int LANGUAGE sql AS $$ SELECT nextval('q')::int $$;
            SELECT {call}, currval('q') FROM generate_series(1, 3)"
        );
        assert_answer(&sql, "({1,3,5}").await;
    }
}

#[tokio::test]
async fn nullif_does_not_read_its_test_from_a_key() {
    for (call, test, answer) in [
        ("nullif(s, 'a')", "s = 'a'", "()"),
        ("nullif(n, 1)", "n = 1", "()"),
        ("nullif(1, n)", "1 = n", "()"),
        ("nullif(n, 2)", "n = 2", "(1)"),
        ("nullif(d, '2020-01-01')", "d = '2020-01-01'", "()"),
        ("nullif(n, 2)", "nullif(n, 2)", "()"),
    ] {
        let sql = format!(
            "SELECT {call} FROM t, (VALUES (date '2020-01-01')) v (d)
            GROUP BY n, s, d, ROLLUP ({test}) HAVING GROUPING({test}) = 1"
        );
        assert_answer(&sql, &format!("T, {answer}, SELECT 1")).await;
    }
}

/// `answer` has the aggregate's value over three rows, and then the number of calls of `f`.
async fn assert_calls(aggregate: &str, answer: &str) {
    let sql = format!(
        "CREATE SEQUENCE q;
        CREATE FUNCTION f() RETURNS text LANGUAGE sql AS $$ SELECT nextval('q')::text $$;
        SELECT {aggregate} || ' in ' || currval('q') FROM generate_series(1, 3)"
    );
    assert_answer(&sql, &format!("({answer})")).await;
}

#[tokio::test]
async fn a_volatile_subquery_that_is_argument_and_key_runs_once() {
    assert_calls("string_agg((SELECT f()), '' ORDER BY (SELECT f()))", "111 in 1").await;
    assert_calls("string_agg(DISTINCT (SELECT f()), '' ORDER BY (SELECT f()))", "1 in 1").await;
    assert_calls("mode() WITHIN GROUP (ORDER BY (SELECT f()) || 'x')", "1x in 1").await;
    assert_calls("string_agg((SELECT f()), '' ORDER BY (SELECT f() || ''))", "111 in 2").await;
}

#[tokio::test]
async fn a_volatile_key_differs_by_its_collation_and_its_inner_types() {
    assert_calls(r#"string_agg(f(), '' ORDER BY f() COLLATE "C")"#, "135 in 6").await;
    assert_calls(r#"string_agg(f() COLLATE "C", '' ORDER BY f())"#, "135 in 6").await;
    assert_calls(r#"string_agg(f() COLLATE "C", '' ORDER BY f() COLLATE "C")"#, "123 in 3").await;
    assert_calls(r#"mode() WITHIN GROUP (ORDER BY f() COLLATE "C")"#, "1 in 3").await;
    let (widened, plain) = ("length(f())::bigint::text", "length(f())::text");
    assert_calls(&format!("string_agg({widened}, '' ORDER BY {plain})"), "111 in 6").await;
}

#[tokio::test]
async fn a_subquery_does_not_read_a_tableoid_that_is_left_out() {
    for (output, keys, answer) in [
        // PostgreSQL has a null in the total.
        ("(SELECT tableoid > 0)", "ROLLUP (tableoid)", "ERROR 0A000"),
        ("(SELECT tableoid > 0)", "tableoid, ROLLUP (n)", "T, (t), (t), SELECT 2"),
        ("tableoid > 0", "ROLLUP (tableoid) ORDER BY 1", "T, (t), (), SELECT 2"),
    ] {
        assert_answer(&format!("SELECT {output} FROM t GROUP BY {keys}"), answer).await;
    }
}

/// Known bug W521. Nothing is left of the `COLLATE` once the expression is bound.
#[tokio::test]
#[should_panic(expected = "(123 in 3)")]
async fn a_volatile_key_differs_by_an_inner_collation() {
    assert_calls(r#"string_agg(upper(f() COLLATE "C"), '' ORDER BY upper(f()))"#, "135 in 6").await;
}

/// Known bug W521. The call converts it back, and neither cast has a node.
#[tokio::test]
#[should_panic(expected = "(123 in 3)")]
async fn a_volatile_key_differs_by_a_cast_that_is_undone() {
    assert_calls("string_agg(upper(f()::varchar), '' ORDER BY upper(f()))", "135 in 6").await;
}

/// Known bug W521. PostgreSQL shows no null either once the two keys change places.
#[tokio::test]
#[should_panic(expected = "T, (1), (1), SELECT 2")]
async fn a_nullif_reads_the_case_that_it_stands_for() {
    let sql = "SELECT nullif(n, NULL) FROM t
        GROUP BY ROLLUP (CASE WHEN n = NULL THEN NULL ELSE n END), n ORDER BY 1";
    assert_answer(sql, "T, (1), (), SELECT 2").await;
}
