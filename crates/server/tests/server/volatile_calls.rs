//! How often a function that draws from a sequence is called, and in what order. PostgreSQL's manual
//! leaves that open. The answer is PostgreSQL 15's, or a refusal, unless a test's comment gives another.

use crate::node::Node;

async fn assert_answer(sql: &str, answer: &str) {
    let schema = "CREATE SEQUENCE s;
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
        CREATE TABLE chain (id int DEFAULT nextval('s'), previous smallint);
        CREATE FUNCTION newest() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN lastval(); END'";
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    let replies = node.raw().await.query(sql).await;
    assert!(replies.contains(answer), "{sql}: {replies}");
}

#[tokio::test]
async fn an_output_that_is_written_like_a_sort_key_reads_that() {
    let sql =
        "SELECT (a = b)::text FROM (SELECT nextval('s') a, nextval('s') b FROM t ORDER BY 1) q";
    assert_answer(sql, "T, (true), (true), SELECT 2").await;
}

#[tokio::test]
async fn an_unread_outer_column_does_not_make_a_limited_subquery_run_again() {
    let sql = "SELECT (SELECT nextval('s') FROM (SELECT t.id) unread LIMIT 1) FROM t ORDER BY id";
    assert_answer(sql, "T, (1), (1), SELECT 2").await;
}

/// PostgreSQL makes it once more at the end of each set, and gives 5.
#[tokio::test]
async fn a_call_beside_sets_is_made_once_for_each_row() {
    let sql = "CREATE TABLE u AS SELECT nextval('s'), generate_series(1, generate_series(1, 2));
        SELECT currval('s')";
    assert_answer(sql, "T, (3), SELECT 1").await;
}

#[tokio::test]
async fn a_call_that_is_added_to_a_null_column_is_not_made() {
    let sql = "SELECT coalesce(n + nextval('s'), nextval('s')) FROM (SELECT NULL::int n) q";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
async fn two_new_columns_are_not_filled_from_one_sequence() {
    let sql = "ALTER TABLE t ADD a int DEFAULT nextval('s'), ADD b int DEFAULT nextval('s');
        SELECT b FROM t";
    assert_answer(sql, "ERROR 0A000").await;
    assert_answer(&format!("DELETE FROM t WHERE id = 1; {sql}"), "T, (2), SELECT 1").await;
    let sql = "ALTER TABLE t ADD a serial, ADD b serial; SELECT b FROM t ORDER BY id";
    assert_answer(sql, "T, (1), (2), SELECT 2").await;
}

#[tokio::test]
async fn a_stable_output_of_a_subquery_is_computed_after_the_default() {
    let sql = "SELECT nextval('s');
        INSERT INTO chain (previous) SELECT * FROM (SELECT newest()) q RETURNING previous";
    assert_answer(sql, "T, (2), INSERT 0 1").await;
}

#[tokio::test]
async fn a_stable_output_is_computed_before_the_sort() {
    let sql =
        "INSERT INTO chain SELECT nextval('s'), newest() FROM t ORDER BY 1 RETURNING previous";
    assert_answer(sql, "T, (1), (2), INSERT 0 2").await;
}

#[tokio::test]
async fn an_overridden_value_is_computed() {
    let sql = "CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY);
        INSERT INTO u OVERRIDING USER VALUE SELECT nextval('s'); SELECT nextval('s')";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
async fn a_default_is_drawn_before_a_later_value_is_converted() {
    let sql = "DO 'BEGIN INSERT INTO chain (previous) SELECT 99999 + nextval(''s'');
        EXCEPTION WHEN numeric_value_out_of_range THEN NULL; END'; SELECT currval('s')";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
async fn an_overridden_call_in_a_list_of_rows_is_refused() {
    let insert = "CREATE TABLE u (id int GENERATED ALWAYS AS IDENTITY);
        INSERT INTO u OVERRIDING USER VALUE VALUES (nextval('s'))";
    assert_answer(&format!("{insert}, (0)"), "ERROR 0A000").await;
    assert_answer(&insert.replace("VALUES (", "SELECT (SELECT "), "ERROR 0A000").await;
    assert_answer(&format!("{insert}; SELECT nextval('s')"), "T, (1), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (1), (1), SELECT 2`.
#[tokio::test]
async fn an_unread_outer_column_in_with_makes_a_subquery_run_again() {
    let sql = "SELECT (WITH u AS (SELECT t.id) SELECT nextval('s') FROM u) FROM t ORDER BY id";
    assert_answer(sql, "T, (1), (2), SELECT 2").await;
}

/// PostgreSQL 15 gives `T, (1), SELECT 1`.
#[tokio::test]
async fn a_call_that_is_added_to_a_null_parameter_is_made() {
    let sql =
        "PREPARE p (int) AS SELECT coalesce($1 + nextval('s'), nextval('s')); EXECUTE p (NULL)";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (2), (4), SELECT 2`.
#[tokio::test]
async fn two_new_columns_are_filled_one_after_the_other() {
    let sql =
        "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN nextval(''s''); END';
        ALTER TABLE t ADD a int DEFAULT f(), ADD b int DEFAULT f(); SELECT b FROM t ORDER BY id";
    assert_answer(sql, "T, (3), (4), SELECT 2").await;
}

/// PostgreSQL 15 gives `T, (2), SELECT 1`.
#[tokio::test]
async fn a_stable_output_of_with_is_computed_before_the_default_of_an_insert_in_with() {
    let sql = "DO 'BEGIN PERFORM nextval(''s''); END'; WITH q AS (SELECT newest()),
        w AS (INSERT INTO chain (previous) SELECT * FROM q RETURNING previous) SELECT * FROM w";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (2), INSERT 0 1`.
#[tokio::test]
async fn a_stable_output_of_a_subquery_is_computed_before_the_outer_calls() {
    let sql = "SELECT nextval('s');
        INSERT INTO chain SELECT nextval('s'), z FROM (SELECT newest() z) q RETURNING previous";
    assert_answer(sql, "T, (1), INSERT 0 1").await;
}

#[tokio::test]
async fn a_locked_query_computes_a_stable_output_before_its_sort() {
    let sql = "SELECT z FROM (SELECT nextval('s'), newest() z FROM t ORDER BY 1 FOR UPDATE) q";
    assert_answer(sql, "T, (1), (2), SELECT 2").await;
}

#[tokio::test]
async fn offset_keeps_the_calls_in_the_order_of_the_select_list() {
    let sql = "SELECT nextval('s');
        SELECT a * 10 + c FROM (SELECT newest() a, nextval('s'), newest() c FROM t OFFSET 1) q";
    assert_answer(sql, "T, (23), SELECT 1").await;
}

#[tokio::test]
async fn grouping_keys_are_computed_in_the_order_of_the_select_list() {
    let sql = "SELECT a FROM (SELECT nextval('s') a, -nextval('s') GROUP BY 2, 1) q";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

/// PostgreSQL's plan is generic by then, and a function's always is.
#[tokio::test]
async fn a_call_that_is_added_to_a_null_is_made_by_a_generic_plan() {
    let value = "coalesce($1 + nextval('s'), nextval('s'))";
    let runs = "EXECUTE p (1);".repeat(5);
    let sql = format!("PREPARE p (int) AS SELECT {value}; {runs} EXECUTE p (NULL)");
    assert_answer(&sql, "T, (7), SELECT 1").await;
    let sql = format!(
        "CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN {value}; END$$;
        SELECT f(NULL)"
    );
    assert_answer(&sql, "T, (2), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (2), SELECT 1`.
#[tokio::test]
async fn a_volatile_output_is_not_computed_for_a_row_that_is_skipped_as_locked() {
    let node = Node::writer();
    let holder = node.client().await;
    let schema = "CREATE SEQUENCE s; CREATE TABLE t (id int); INSERT INTO t VALUES (1), (2)";
    holder.batch_execute(schema).await.unwrap();
    holder.batch_execute("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE").await.unwrap();
    let sql = "SELECT nextval('s') FROM t ORDER BY id FOR UPDATE SKIP LOCKED";
    let replies = node.raw().await.query(sql).await;
    assert!(replies.contains("T, (1), SELECT 1"), "{replies}");
}

#[tokio::test]
async fn a_sorted_cursor_runs_a_volatile_subquery_only_for_the_rows_fetched() {
    let sql = "CREATE FUNCTION pay(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN nextval('s'); END$$;
        DECLARE c CURSOR FOR SELECT (SELECT pay(id)) FROM t ORDER BY -id;
        FETCH 1 FROM c; SELECT 'calls: ' || currval('s')";
    assert_answer(sql, "(calls: 1)").await;
}

/// PostgreSQL 15 gives `T, (4), (2), SELECT 2`.
#[tokio::test]
async fn a_volatile_subquery_is_run_after_the_sort() {
    let sql = "SELECT (SELECT nextval('s') + id) FROM t ORDER BY -id";
    assert_answer(sql, "T, (3), (3), SELECT 2").await;
}

/// PostgreSQL 15 gives `T, (2), (3), SELECT 2`.
#[tokio::test]
async fn a_volatile_subquery_that_reads_no_row_is_run_after_the_sort() {
    let sql = "SELECT a FROM (SELECT nextval('s') a, (SELECT nextval('s')) b FROM t ORDER BY -id) q
        WHERE (b > 0 OR random() < 2)";
    assert_answer(sql, "T, (1), (3), SELECT 2").await;
}

#[tokio::test]
async fn a_filter_on_a_locked_querys_volatile_key_takes_no_row_from_another_call() {
    let sql = "CREATE SEQUENCE k; SELECT b FROM
        (SELECT nextval('k') + id a, nextval('s') b FROM t ORDER BY 1 FOR UPDATE) q WHERE a > 2";
    assert_answer(sql, "T, (2), SELECT 1").await;
    let sql =
        "CREATE SEQUENCE k; SELECT b FROM (SELECT nextval('k') a, nextval('k') c, nextval('s') b
        FROM t ORDER BY 1 FOR UPDATE) q WHERE c > 1";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (2), SELECT 1`.
#[tokio::test]
async fn a_filter_on_a_volatile_key_guards_another_call() {
    let sql = "CREATE SEQUENCE k; SELECT b FROM
        (SELECT nextval('k') + id a, nextval('s') b FROM t ORDER BY 1) q WHERE a > 2";
    assert_answer(sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
async fn a_filter_outside_a_limit_takes_no_row_from_a_call() {
    let sql = "CREATE FUNCTION twice(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 2; END';
        CREATE FUNCTION pay(int) RETURNS void LANGUAGE sql AS 'INSERT INTO chain (id) VALUES ($1)';
        SELECT * FROM (SELECT twice(id) k, pay(id) FROM t ORDER BY id LIMIT 2) q WHERE k > 2;
        SELECT 'paid: ' || count(*) FROM chain";
    assert_answer(sql, "(paid: 2)").await;
}

#[tokio::test]
async fn a_filter_on_a_locked_and_limited_querys_volatile_key_takes_no_row_from_another_call() {
    let sql = "CREATE SEQUENCE k; SELECT b FROM (SELECT nextval('k') + id a, nextval('s') b
        FROM t ORDER BY 1 LIMIT 2 FOR UPDATE) q WHERE a > 2";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
async fn a_filter_still_guards_a_call_whose_limit_is_a_deeper_subquerys() {
    let sql = "CREATE FUNCTION twice(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 2; END';
        CREATE FUNCTION pay(int) RETURNS void LANGUAGE sql AS 'INSERT INTO chain (id) VALUES ($1)';
        SELECT * FROM (SELECT twice(id) k, pay(id) FROM (SELECT id FROM t LIMIT 2) few) q WHERE k > 2;
        SELECT 'paid: ' || count(*) FROM chain";
    assert_answer(sql, "(paid: 1)").await;
}

#[tokio::test]
async fn a_filter_on_a_plain_column_outside_a_limit_takes_no_row_from_a_call() {
    let sql = "SELECT b FROM (SELECT id, nextval('s') b FROM t ORDER BY id LIMIT 2) q WHERE id > 1";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
async fn a_lateral_filter_does_not_repeat_the_calls_beside_a_limit() {
    let sql =
        "CREATE FUNCTION same(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN nextval('s'); END$$;
        SELECT * FROM t u, LATERAL (SELECT * FROM
            (SELECT same(id) k, pay(id) FROM t ORDER BY id LIMIT 2) q WHERE k = u.id) x;
        SELECT lastval()";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
async fn a_filter_on_a_volatile_key_takes_no_row_from_a_call_if_the_lock_is_on_a_limited_subquery()
{
    let sql = "CREATE SEQUENCE k; SELECT b FROM (SELECT nextval('k') + id a, nextval('s') b
        FROM (SELECT id FROM t LIMIT 2) few ORDER BY 1 LIMIT 2 FOR UPDATE) q WHERE a > 2";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (1), SELECT 1`.
#[tokio::test]
async fn a_filter_on_a_deeper_locked_querys_volatile_key_spares_no_draw() {
    let sql = "CREATE SEQUENCE k; SELECT b FROM (SELECT a, nextval('s') b
        FROM (SELECT nextval('k') + id a FROM t ORDER BY 1 FOR UPDATE) locked) q WHERE a > 2";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (4), SELECT 1`.
#[tokio::test]
async fn a_filter_with_a_subquery_does_not_narrow_an_inner_lock() {
    let node = Node::writer();
    let holder = node.client().await;
    let schema = "CREATE TABLE t (id int); INSERT INTO t VALUES (1), (2);
        CREATE FUNCTION twice(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 2; END'";
    holder.batch_execute(schema).await.unwrap();
    holder.batch_execute("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE").await.unwrap();
    let sql = "SELECT * FROM (SELECT twice(id) m FROM t FOR UPDATE NOWAIT) q WHERE m IN (SELECT 4)";
    let replies = node.raw().await.query(sql).await;
    assert!(replies.contains("ERROR 55P03"), "{replies}");
}

/// PostgreSQL 15 gives `T, (1), (2), SELECT 2`.
#[tokio::test]
async fn a_sort_key_that_reads_no_column_is_computed_before_the_outputs() {
    let sql = "SELECT nextval('s');
        SELECT z FROM (SELECT newest() z, nextval('s') FROM t ORDER BY 1) q";
    assert_answer(sql, "T, (1), (1), SELECT 2").await;
}

/// PostgreSQL 15 gives `T, (1), SELECT 1`.
#[tokio::test]
async fn an_exists_under_or_that_searches_by_a_plain_column_draws_for_each_row() {
    let sql = "SELECT count(*) FROM generate_series(1, 600) n WHERE n < 0 OR EXISTS (
        SELECT FROM (SELECT id, nextval('s') FROM t WHERE id = 1) d WHERE d.id = n - n + 1);
        SELECT lastval()";
    assert_answer(sql, "T, (600), SELECT 1").await;
}

#[tokio::test]
async fn an_exists_stops_its_volatile_subquery_at_the_first_match() {
    let sql = "SELECT n FROM generate_series(2, 3) n WHERE EXISTS (
        SELECT FROM (SELECT nextval('s') AS id FROM generate_series(1, 50)) d WHERE d.id < n);
        SELECT lastval()";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
async fn a_lateral_call_is_made_once_for_an_input_with_many_rows_to_write() {
    let sql =
        "INSERT INTO chain SELECT n, n % 2 + 1 FROM generate_series(1, 60) n; ANALYZE chain, t;
        CREATE FUNCTION draw(int) RETURNS SETOF int LANGUAGE sql AS $$SELECT nextval('s')::int$$;
        DELETE FROM chain USING t, draw(t.id) drawn
            WHERE drawn = chain.id AND chain.previous = t.id AND chain.id > 0;
        SELECT lastval()";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (1), SELECT 1`.
#[tokio::test]
async fn a_lateral_subquery_draws_even_if_there_is_nothing_to_write() {
    let sql = "INSERT INTO chain SELECT n, 1 FROM generate_series(1, 60) n; ANALYZE chain, t;
        DELETE FROM chain USING t, LATERAL (SELECT t.id + 0 * nextval('s') AS id) found
            WHERE found.id = chain.id AND chain.previous = 2;
        SELECT nextval('s')";
    assert_answer(sql, "T, (3), SELECT 1").await;
}

#[tokio::test]
async fn a_lateral_call_is_spared_the_rows_that_the_written_table_excludes() {
    let sql = "DELETE FROM chain USING t, LATERAL (SELECT t.id + 0 * nextval('s') AS id) found
        WHERE found.id = chain.id AND chain.previous = t.id AND chain.previous = 1;
        SELECT lastval()";
    let sql = format!("INSERT INTO chain VALUES (1, 1), (2, 2); {sql}");
    assert_answer(&sql, "T, (1), SELECT 1").await;
}

#[tokio::test]
async fn an_exists_that_is_searched_by_a_plain_column_spares_the_other_rows() {
    let schema = "CREATE FUNCTION checked(n int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN ASSERT n = 1; RETURN n; END';
        CREATE TABLE u AS SELECT n, n % 2 AS tenant FROM generate_series(1, 9) n;
        CREATE VIEW v AS SELECT id, checked(id) FROM t";
    let exists = "EXISTS (SELECT FROM v WHERE id = tenant AND checked = n)";
    assert_answer(&format!("{schema}; DELETE FROM u WHERE tenant = 1 AND {exists}"), "DELETE 1")
        .await;
}

#[tokio::test]
async fn a_write_may_search_an_exists_under_or_by_a_volatile_output_and_a_plain_column() {
    let sql = "DELETE FROM t WHERE id < 0 OR EXISTS (SELECT FROM
        (SELECT id, id + 0 * nextval('s') AS n FROM t) d WHERE d.id = t.id AND d.n = t.id)";
    assert_answer(sql, "DELETE 2").await;
}

/// PostgreSQL 15 gives `T, (1), SELECT 1`.
#[tokio::test]
async fn an_exists_that_searches_by_a_plain_column_too_draws_for_each_row() {
    let sql = "SELECT count(*) FROM generate_series(600, 1, -1) n WHERE EXISTS (
        SELECT FROM (SELECT id, nextval('s') FROM t WHERE id = 1) d
        WHERE d.id = n - n + 1 AND d.nextval = n)";
    assert_answer(sql, "T, (0), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (2), SELECT 1`.
#[tokio::test]
async fn a_volatile_condition_of_a_subquery_inside_exists_is_tested_for_each_row() {
    let sql = "SELECT n FROM generate_series(1, 600) n WHERE EXISTS (
        SELECT FROM (SELECT id FROM t WHERE nextval('s') > 0) d WHERE d.id = n % 2 + 1);
        SELECT lastval()";
    assert_answer(sql, "T, (600), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (1), SELECT 1`.
#[tokio::test]
async fn two_like_sets_are_two_calls_beside_a_set_that_is_no_whole_output() {
    let sql =
        "CREATE TABLE u AS SELECT unnest(ARRAY[nextval('s')]) a, unnest(ARRAY[nextval('s')]) b,
        -generate_series(1, 1) c; SELECT currval('s')";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

/// PostgreSQL 15 gives `T, (1), SELECT 1`.
#[tokio::test]
async fn two_like_sets_are_two_calls_beside_a_collate() {
    let sql =
        "CREATE TABLE u AS SELECT -unnest(ARRAY[nextval('s')]) a, -unnest(ARRAY[nextval('s')]) b,
        'a' COLLATE \"C\" < 'b' c; SELECT currval('s')";
    assert_answer(sql, "T, (2), SELECT 1").await;
}

#[tokio::test]
async fn between_refuses_a_set() {
    assert_answer("SELECT (generate_series(1, 1) BETWEEN 1 AND 2)::text", "42804").await;
}
