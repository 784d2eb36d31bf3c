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

/// In the first six, PostgreSQL 15 folds the casts, and reads another key or shows some row's value.
#[tokio::test]
async fn a_cast_of_a_key_reads_that_key() {
    for (output, keys, answer) in [
        (
            "s::text::varchar",
            "GROUPING SETS (s, s::text) HAVING GROUPING(s) = 1",
            "T, (a), SELECT 1",
        ),
        (
            "s::varchar::text",
            "GROUPING SETS (s, s::text) HAVING GROUPING(s) = 1",
            "T, (), SELECT 1",
        ),
        (
            "upper(s::varchar(9))",
            "CUBE (s::varchar(9), upper(s)) ORDER BY 1",
            "T, (A), (A), (), (), SELECT 4",
        ),
        ("s::text::varchar", "ROLLUP (s::text) ORDER BY 1", "T, (a), (), SELECT 2"),
        ("s::varchar(9)::varchar", "ROLLUP (s::varchar(9)) ORDER BY 1", "T, (a), (), SELECT 2"),
        (
            "s::text || 'x'",
            "CUBE (s::text, s::varchar::text) ORDER BY 1",
            "T, (ax), (ax), (), (), SELECT 4",
        ),
        ("1", "CUBE (s::text, s::varchar::text)", "T, (1), (1), (1), (1), SELECT 4"),
        ("s::text::varchar", "s::text", "T, (a), SELECT 1"),
        ("s::text::varchar", "s::text, ROLLUP (n)", "T, (a), (a), SELECT 2"),
        ("s::text::varchar", "ROLLUP (s) ORDER BY 1", "T, (a), (), SELECT 2"),
        ("s::text::varchar", "ROLLUP (1) ORDER BY 1", "T, (a), (), SELECT 2"),
        ("upper(s::text)", "ROLLUP (s::text) ORDER BY 1", "T, (A), (), SELECT 2"),
        ("max(s::text::varchar)", "ROLLUP (s::text)", "T, (a), (a), SELECT 2"),
        ("n::bigint::text", "ROLLUP (n::bigint) ORDER BY 1", "T, (1), (), SELECT 2"),
    ] {
        assert_answer(&format!("SELECT {output} FROM t GROUP BY {keys}"), answer).await;
    }
}

const VARCHAR_AND_TEXT: &str = "t JOIN (VALUES ('a'::text)) v (s) USING (s)";

#[tokio::test]
async fn an_ordinary_report_with_two_casts_is_not_refused() {
    let label =
        |key| format!("CASE GROUPING({key}) WHEN 0 THEN upper({key}) ELSE 'all' END AS label");
    for (from, key) in [(VARCHAR_AND_TEXT, "s"), ("t", "s::varchar(9)")] {
        let sql = format!("SELECT {} FROM {from} GROUP BY ROLLUP ({key}) ORDER BY 1", label(key));
        assert_answer(&sql, "T, (A), (all), SELECT 2").await;
    }
    let sql = format!("SELECT s FROM {VARCHAR_AND_TEXT} GROUP BY ROLLUP (s) HAVING s <> 'a'");
    assert_answer(&sql, "T, SELECT 0").await;
}

/// PostgreSQL folds the two implicit casts, and shows some row's value in the total.
#[tokio::test]
async fn a_total_has_null_for_a_key_that_is_cast_twice() {
    let sql = format!("SELECT upper(s) FROM {VARCHAR_AND_TEXT} GROUP BY ROLLUP (s) ORDER BY 1");
    assert_answer(&sql, "T, (A), (), SELECT 2").await;
}

/// PostgreSQL 15 makes `n <> 2` of it. Where `n` is no key, it computes that from some row.
#[tokio::test]
async fn a_negated_test_is_read_from_its_key_unless_its_columns_are_keys() {
    let guarded = "CASE GROUPING(n = 2) WHEN 0 THEN NOT n = 2 END";
    for (output, keys, answer) in [
        ("NOT n = 2", "ROLLUP (n = 2)", "T, (t), (), SELECT 2"),
        ("NOT n = 2", "CUBE (n = 2, n <> 2)", "T, (t), (t), (), (), SELECT 4"),
        ("NOT n = 2", "n, ROLLUP (n = 2)", "T, (t), (t), SELECT 2"),
        ("n IS NOT NULL", "ROLLUP (n, n IS NULL)", "T, (f), (t), (t), SELECT 3"),
        ("NOT n = 2", "ROLLUP (1)", "T, (t), (), SELECT 2"),
        ("NOT n = 2", "n = 2, ROLLUP (s)", "T, (t), (t), SELECT 2"),
        (guarded, "ROLLUP (n = 2)", "T, (t), (), SELECT 2"),
        ("NOT n = 2", "ROLLUP (n = 2) HAVING GROUPING(n = 2) = 0", "T, (t), SELECT 1"),
    ] {
        assert_answer(&format!("SELECT {output} FROM t GROUP BY {keys} ORDER BY 1"), answer).await;
    }
}

#[tokio::test]
async fn a_subquery_is_not_read_from_its_key_if_its_columns_are_keys() {
    let sql = "SELECT (SELECT n) + 1 FROM t GROUP BY ROLLUP (n, (SELECT n)) ORDER BY 1";
    assert_answer(sql, "T, (2), (2), (), SELECT 3").await;
}

#[tokio::test]
async fn distinct_on_sees_the_null_of_a_constant_key() {
    let sql = "SELECT DISTINCT ON (1) 'all' FROM t GROUP BY";
    assert_answer(&format!("{sql} ROLLUP (1)"), "T, (all), (), SELECT 2").await;
    assert_answer(&format!("{sql} 1, ROLLUP (n)"), "T, (all), SELECT 1").await;
}

/// A client that writes its parameters into the text sends such conditions (W551).
#[tokio::test]
async fn a_report_may_switch_its_keys_on_and_off() {
    let [s, c] = ["s", "c"].map(|it| format!("CASE WHEN false THEN {it}::text ELSE 'all' END"));
    for (outputs, keys, answer) in [
        (format!("{s}, {c}"), "ROLLUP (1, 2)".to_owned(), "((all,))"),
        (
            format!("coalesce({s}, 'total')"),
            format!("ROLLUP ({s})"),
            "T, ((all)), ((total)), SELECT 2",
        ),
        ("CASE WHEN true THEN n END, n".to_owned(), "ROLLUP (1, 2)".to_owned(), "((1,))"),
        ("s::text::varchar".to_owned(), "ROLLUP ((s, s::text))".to_owned(), "(())"),
    ] {
        let sql = format!("SELECT q FROM (SELECT {outputs} FROM t GROUP BY {keys}) q");
        assert_answer(&sql, answer).await;
    }
}

/// PostgreSQL makes `n <> 2` of it, which is no key, and reads some row.
#[tokio::test]
async fn a_total_has_null_for_a_key_that_could_be_simplified_away() {
    let sql = "SELECT (n = 2) = false FROM t GROUP BY ROLLUP (n = 2) ORDER BY 1";
    assert_answer(sql, "T, (t), (), SELECT 2").await;
}

/// The same holds for a `NOT`, which is refused only as a whole output.
#[tokio::test]
async fn a_total_has_null_for_a_key_that_is_negated_inside_an_output() {
    let sql = "SELECT (NOT n = 2)::int FROM t GROUP BY ROLLUP (n = 2) ORDER BY 1";
    assert_answer(sql, "T, (1), (), SELECT 2").await;
}

/// PostgreSQL makes `n <> 2` of it, and reads that key.
#[tokio::test]
async fn an_expression_reads_the_key_that_it_is_written_from() {
    let sql = "SELECT (n = 2) = false FROM t
        GROUP BY GROUPING SETS (n = 2, n <> 2) HAVING GROUPING(n = 2) = 1";
    assert_answer(sql, "T, (), SELECT 1").await;
}

/// In the first two, PostgreSQL 15 makes a constant of the key, and so never reads it.
#[tokio::test]
async fn a_total_has_null_for_a_coalesce_that_is_a_key() {
    for (output, key, answer) in [
        ("coalesce(1, n) + 1", "coalesce(1, n)", "T, (2), (), SELECT 2"),
        ("coalesce(NULL, 1, n) + 1", "coalesce(NULL, 1, n)", "T, (2), (), SELECT 2"),
        ("coalesce(1, n)", "coalesce(1, n)", "T, (1), (), SELECT 2"),
        ("coalesce(n, 1) + 1", "coalesce(n, 1)", "T, (2), (), SELECT 2"),
        ("coalesce(NULL, n) + 1", "coalesce(NULL, n)", "T, (2), (), SELECT 2"),
    ] {
        assert_answer(&format!("SELECT {output} FROM t GROUP BY ROLLUP ({key})"), answer).await;
    }
}

/// PostgreSQL makes a constant of the key, and so never reads it.
#[tokio::test]
async fn a_total_has_null_for_a_key_that_could_be_simplified_to_a_constant() {
    let sql = "SELECT (n = 1 OR true)::int + 1 FROM t GROUP BY ROLLUP (n = 1 OR true) ORDER BY 1";
    assert_answer(sql, "T, (2), (), SELECT 2").await;
}

/// PostgreSQL plans each copy of the subquery apart, and runs the second over some row.
#[tokio::test]
async fn a_total_has_null_for_a_subquery_that_is_a_key() {
    let sql = "SELECT (SELECT n) + 1 FROM t GROUP BY ROLLUP ((SELECT n)) ORDER BY 1";
    assert_answer(sql, "T, (2), (), SELECT 2").await;
}

/// PostgreSQL takes the key for the same in every row, though the total has a null.
#[tokio::test]
async fn distinct_sees_the_null_of_a_constant_key() {
    assert_answer("SELECT DISTINCT 1, count(*) FROM t GROUP BY ROLLUP (1)", "SELECT 2").await;
}

/// PostgreSQL does not sort by the key at all.
#[tokio::test]
async fn a_sort_sees_the_null_of_a_constant_key() {
    let sql = "SELECT 1 FROM t GROUP BY ROLLUP (1) ORDER BY 1 NULLS FIRST";
    assert_answer(sql, "T, (), (1), SELECT 2").await;
}

/// Nor does it for a window.
#[tokio::test]
async fn a_window_sees_the_null_of_a_constant_key() {
    let sql = "SELECT place FROM (SELECT 1 AS key, rank() OVER (ORDER BY 1 NULLS FIRST) AS place
        FROM t GROUP BY ROLLUP (1)) q WHERE key = 1";
    assert_answer(sql, "T, (2), SELECT 1").await;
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
async fn a_volatile_key_differs_by_its_inner_types() {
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

/// PostgreSQL may compute the two apart if they differ in a `COLLATE` or an idle cast.
#[tokio::test]
async fn a_volatile_key_is_its_argument_however_that_is_spelled() {
    for (argument, key) in [
        ("f()", r#"f() COLLATE "C""#),
        (r#"f() COLLATE "C""#, "f()"),
        (r#"upper(f() COLLATE "C")"#, "upper(f())"),
        (r#"f()::varchar COLLATE "C""#, r#"f()::varchar COLLATE "C""#),
        ("upper(f()::varchar)", "upper(f())"),
        ("f()", "f()::varchar::text"),
        ("upper(f()::varchar)", "pg_catalog.upper(CAST(public.f() AS character varying))"),
        ("f() || left('', generate_series)", "f() || left('', generate_series.generate_series)"),
        (r#"f() COLLATE "C""#, r#"(f() COLLATE "C")::text"#),
        ("f()::text", "f()"),
        ("f()", "f()::text"),
    ] {
        assert_calls(&format!("string_agg({argument}, '' ORDER BY {key})"), "123 in 3").await;
    }
    let sql = r#"SELECT string_agg(upper(s COLLATE "C"), '' ORDER BY upper(s::text)) FROM t"#;
    assert_answer(sql, "T, (A), SELECT 1").await;
}

#[tokio::test]
async fn a_volatile_key_reads_a_later_argument_or_an_earlier_key() {
    assert_calls(r#"string_agg(f() || '', f() ORDER BY f())"#, "14365 in 6").await;
    assert_calls("string_agg('x', '' ORDER BY f(), f() DESC)", "xxx in 3").await;
}

#[tokio::test]
async fn a_volatile_key_of_a_window_or_a_sort_is_computed_once() {
    for query in [
        "SELECT rank() OVER w, count(*) OVER w FROM t WINDOW w AS (ORDER BY nextval('q'))",
        "SELECT rank() OVER (ORDER BY nextval('q')), rank() OVER (PARTITION BY nextval('q')) FROM t",
        "SELECT nextval('q'), rank() OVER (ORDER BY nextval('q')) FROM t",
        "SELECT nextval('q') + 1, sum(nextval('q')) OVER (ORDER BY nextval('q')) FROM t",
    ] {
        assert_draws(query, 1).await;
    }
    let sql = "INSERT INTO t SELECT generate_series(2, 50);
        SELECT array_agg(r) = array_agg(r ORDER BY r)
        FROM (SELECT random() AS r FROM t ORDER BY 1 FOR UPDATE) q";
    assert_answer(sql, "T, (t), SELECT 1").await;
}

async fn assert_draws(query: &str, count: u32) {
    let sql = format!("CREATE SEQUENCE q; {query}; SELECT 'calls ' || currval('q')");
    assert_answer(&sql, &format!("(calls {count})")).await;
}

/// PostgreSQL computes them apart.
#[tokio::test]
async fn volatile_keys_that_differ_only_in_an_alias_or_a_collation_are_one() {
    let (a, b) = ("(SELECT nextval('q') AS a)", "(SELECT nextval('q') AS b)");
    let text = "nextval('q')::text";
    for query in [
        format!("SELECT {a} FROM t ORDER BY {b}"),
        format!("SELECT {a} FROM t GROUP BY {b}"),
        format!("SELECT {a}, rank() OVER (ORDER BY {b}) FROM t"),
        format!("SELECT {text}, rank() OVER (ORDER BY {text} COLLATE \"C\") FROM t"),
    ] {
        assert_draws(&query, 1).await;
    }
}

#[tokio::test]
async fn a_volatile_subquery_that_is_an_output_and_a_sort_key_runs_once() {
    assert_draws("SELECT (SELECT nextval('q')) FROM t ORDER BY (SELECT nextval('q'))", 1).await;
}

#[tokio::test]
async fn a_volatile_subquery_that_is_an_output_and_a_grouping_key_runs_once() {
    assert_draws("SELECT (SELECT nextval('q')) FROM t GROUP BY (SELECT nextval('q'))", 1).await;
}

#[tokio::test]
async fn a_volatile_string_that_orders_a_window_is_computed_once() {
    let query =
        "SELECT rank() OVER w, count(*) OVER w FROM t WINDOW w AS (ORDER BY nextval('q')::text)";
    assert_draws(query, 1).await;
}

#[tokio::test]
async fn a_volatile_key_of_a_locked_query_is_computed_once() {
    assert_draws("SELECT nextval('q') FROM t ORDER BY 1 FOR UPDATE", 1).await;
}

#[tokio::test]
async fn a_volatile_key_that_reads_a_locked_row_is_computed_once() {
    let sql = "CREATE SEQUENCE q; SELECT nextval('q') + n FROM t ORDER BY 1 FOR UPDATE";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

/// A statement that comes again may get a plan in which its literals are parameters (W552).
#[tokio::test]
async fn expressions_with_literals_are_still_alike_when_a_statement_is_repeated() {
    let node = Node::writer();
    let schema = "CREATE SEQUENCE q; CREATE TABLE t (n int); INSERT INTO t VALUES (1)";
    node.client().await.batch_execute(schema).await.unwrap();
    let mut raw = node.raw().await;
    for (value, sql) in [
        ("nextval('q') + #", "SELECT array_agg(@ ORDER BY @) FROM t"),
        ("(SELECT nextval('q') + #)", "SELECT array_agg(@ ORDER BY @) FROM t"),
        ("(SELECT nextval('q') + n + #)", "SELECT @ FROM t ORDER BY @"),
        ("nextval('q') + #", "SELECT @, rank() OVER (ORDER BY @) FROM t"),
    ] {
        for number in 0..8 {
            let sql = sql.replace('@', value).replace('#', &number.to_string());
            raw.query("SELECT setval('q', 1)").await;
            raw.query(&sql).await;
            let replies = raw.query("SELECT currval('q')").await;
            assert!(replies.contains("T, (2), SELECT 1"), "{sql}: {replies}");
        }
    }
    for number in 2..10 {
        let key = format!("(SELECT max(n) FROM t WHERE n < {number})");
        let sql = format!("SELECT {key} FROM t GROUP BY ROLLUP ({key}) HAVING count(*) > 0");
        let replies = raw.query(&sql).await;
        assert!(replies.contains("(1)") && replies.contains("()"), "{sql}: {replies}");
    }
}

/// Only the output that is the key, or a window's key, is null where a set leaves it out (W550).
#[tokio::test]
async fn a_constant_is_not_read_from_a_key() {
    for (outputs, rest, total) in [
        ("1, count(*) + 1, 1", "ROLLUP (1)", "(,2,1)"),
        ("1, count(*)", "ROLLUP (1) HAVING count(*) >= 1", "(,1)"),
        ("'x'::text, 'x'::text || s", "s, ROLLUP (1)", "(,xa)"),
        ("1 + 1, count(*) * (1 + 1)", "ROLLUP (1 + 1)", "(,2)"),
        ("date '2020-01-01', date '2020-01-01' + 1", "ROLLUP (1)", "(,2020-01-02)"),
        ("count(*), nullif(1, 1)", "ROLLUP (1 = 1) HAVING GROUPING(1 = 1) = 1", "(1,)"),
        ("1 = 1, CASE 1 WHEN 1 THEN 'y' END", "ROLLUP (1)", "(,y)"),
        ("1, rank() OVER (ORDER BY 1), lag(count(*), 1) OVER (ORDER BY 1)", "ROLLUP (1)", "(,2,1)"),
        ("(SELECT 1), (SELECT 1) + 1", "ROLLUP (1)", "(,2)"),
        (
            "count(*), nullif(1, 2)",
            "ROLLUP (CASE WHEN 1 = 2 THEN NULL ELSE 1 END)",
            "(1,1)), ((1,1)",
        ),
        ("current_date, current_date + 1", "ROLLUP (1)", "(,)"),
        ("tableoid::bigint, tableoid::bigint + 1", "ROLLUP (1)", "(,)"),
    ] {
        let sql = format!("SELECT q FROM (SELECT {outputs} FROM t GROUP BY {rest}) q");
        assert_answer(&sql, total).await;
    }
}

/// In the first three, PostgreSQL 15 reduces both keys to `n`, and then shows null or not by the order of the keys.
#[tokio::test]
async fn a_literal_null_does_not_make_one_key_of_two() {
    let case = "CASE WHEN n = NULL THEN NULL ELSE n END";
    for (output, keys, answer) in [
        ("nullif(n, NULL)", format!("ROLLUP ({case}), n"), "T, (1), (1), SELECT 2"),
        (
            "nullif(n, NULL)",
            "CUBE (CASE n WHEN NULL THEN 0 ELSE n END, n) ORDER BY 1".to_owned(),
            "T, (1), (1), (), (), SELECT 4",
        ),
        (
            "n + 1",
            "CUBE (nullif(n, NULL), n) ORDER BY 1".to_owned(),
            "T, (2), (2), (), (), SELECT 4",
        ),
        ("nullif(n, NULL)", "ROLLUP (n) ORDER BY 1".to_owned(), "T, (1), (), SELECT 2"),
        (case, "ROLLUP (1) ORDER BY 1".to_owned(), "T, (1), (), SELECT 2"),
    ] {
        assert_answer(&format!("SELECT {output} FROM t GROUP BY {keys}"), answer).await;
    }
}

#[tokio::test]
async fn a_copy_of_a_volatile_subquery_that_is_a_key_is_run_from_its_columns() {
    let sql =
        "SELECT b FROM (SELECT (SELECT n + 0 * random()) a, (SELECT n + 0 * random()) b FROM t
        GROUP BY n, ROLLUP (1)) q";
    assert_answer(sql, "T, (1), (1), SELECT 2").await;
}

/// PostgreSQL runs the second copy over some row.
#[tokio::test]
async fn a_total_has_null_for_a_volatile_subquery_that_is_a_key() {
    let key = "(SELECT n + 0 * random())";
    let sql = format!("SELECT {key} + 1 FROM t GROUP BY ROLLUP ({key}) ORDER BY 1");
    assert_answer(&sql, "T, (2), (), SELECT 2").await;
}

#[tokio::test]
async fn a_whole_row_must_be_a_key_or_have_its_primary_key_grouped() {
    let keyed = "CREATE TABLE k (id int PRIMARY KEY, x int); INSERT INTO k VALUES (1, 2)";
    for (sql, answer) in [
        ("SELECT wide FROM wide GROUP BY n", "ERROR 42803"),
        ("SELECT to_json(w.*) FROM t LEFT JOIN wide w ON true GROUP BY w.n", "ERROR 42803"),
        ("SELECT k::text FROM k GROUP BY ROLLUP (id, x)", "ERROR 42803"),
        ("SELECT k::text FROM k GROUP BY id", "SELECT 1"),
        ("SELECT wide::text FROM wide GROUP BY wide", "SELECT 1"),
        ("SELECT count(wide), ROW(n)::wide, ROW((wide).*)::wide FROM wide GROUP BY n", "SELECT 1"),
        ("SELECT j::text FROM (wide JOIN wide b USING (n)) j GROUP BY n", "SELECT 1"),
    ] {
        assert_answer(&format!("{keyed}; {sql}"), answer).await;
    }
}

#[tokio::test]
async fn a_field_of_a_missing_row_is_in_the_group_of_other_nulls() {
    for field in ["(w).n", "(w).*", "n(w)"] {
        let sql = format!(
            "INSERT INTO t VALUES (2); UPDATE wide SET n = NULL;
            SELECT {field} FROM t LEFT JOIN wide w ON t.n = 1 GROUP BY w.n"
        );
        assert_answer(&sql, "T, (), SELECT 1").await;
    }
}

/// Known bug W742.
#[tokio::test]
#[should_panic(expected = "ERROR 42803")]
async fn a_subquery_reads_a_whole_row_that_is_a_key() {
    assert_answer("SELECT (SELECT wide::text) AS x FROM wide GROUP BY wide", "SELECT 1").await;
}

/// Known bug W742.
#[tokio::test]
#[should_panic(expected = "ERROR 42803")]
async fn an_outer_joined_subquerys_row_is_converted_if_all_its_columns_are_keys() {
    let sql = "SELECT w::wide::text FROM t LEFT JOIN (SELECT n FROM wide) w ON true GROUP BY w.n";
    assert_answer(sql, "T, ((1)), SELECT 1").await;
}
