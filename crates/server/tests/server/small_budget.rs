//! With little memory, what can be shared or spilled gives its answer, and the rest is refused.

use tokio_postgres::Client;

use crate::node::{Node, ask, code};
use crate::raw::{Raw, message, query};

const BUDGET_BYTES: usize = 8 << 20;

async fn after(setup: &str) -> (Node, Client) {
    let node = Node::writer();
    let client = node.client().await;
    for statement in setup.split(";\n") {
        client.batch_execute(statement).await.unwrap();
    }
    node.engine.memory().set_limit(BUDGET_BYTES);
    (node, client)
}

fn each(count: usize, statement: &str) -> String {
    format!(
        "DO $$ BEGIN FOR i IN 0..{count} - 1 LOOP EXECUTE format('{statement}', i); END LOOP; END $$"
    )
}

fn partitioned() -> String {
    let parts = each(200, "CREATE TABLE t%s PARTITION OF t FOR VALUES IN (%1$s)");
    format!(
        "CREATE TABLE t (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
         {parts};
         INSERT INTO t SELECT i, i % 200 FROM generate_series(1, 400) i"
    )
}

#[tokio::test]
async fn partitions_share_their_conditions_and_their_list_of_keys() {
    let (_node, client) = after(&partitioned()).await;
    let pairs = Vec::from_iter((1..=300).map(|id| format!("({id},{})", id % 200))).join(",");
    let by_pairs = format!("SELECT count(*) FROM t WHERE (id, day) IN ({pairs})");
    assert_eq!(ask(&client, &by_pairs).await, "300");

    let first = |keys: &str, order: &str| {
        format!(
            "SELECT string_agg(id::text, ' ') FROM (SELECT id FROM t
             WHERE id = ANY (ARRAY(SELECT generate_series({keys}))) ORDER BY id {order} LIMIT 3) s"
        )
    };
    assert_eq!(ask(&client, &first("2, 20000", "ASC")).await, "2 3 4");
    assert_eq!(ask(&client, &first("-20000, 399", "DESC")).await, "399 398 397");
    // The array fits, and its keys do not.
    let long = "SELECT FROM t0 WHERE id = ANY (array_fill(1, ARRAY[270000]))";
    assert_eq!(code(client.batch_execute(long).await), "53200");
}

#[tokio::test]
async fn the_text_of_explain_is_charged() {
    let (_node, client) = after("CREATE TABLE t (x text)").await;
    let query =
        format!("SELECT v{} FROM (SELECT repeat('x', 100000) v FROM t) s", ", v".repeat(300));
    client.batch_execute(&format!("EXPLAIN {query}")).await.unwrap();
    for format in ["TEXT", "JSON"] {
        let verbose = format!("EXPLAIN (VERBOSE, FORMAT {format}) {query}");
        assert_eq!(code(client.batch_execute(&verbose).await), "53200");
    }
    let (branches, long) = (" UNION ALL TABLE t".repeat(100), "x".repeat(200_000));
    let filtered = format!("SELECT FROM (TABLE t{branches}) s WHERE x = '{long}'");
    client.batch_execute(&filtered).await.unwrap();
    assert_eq!(code(client.batch_execute(&format!("EXPLAIN {filtered}")).await), "53200");
}

#[tokio::test]
async fn the_rows_of_the_catalogs_views_are_charged() {
    let publications = each(300, "CREATE PUBLICATION p%s FOR TABLE t");
    let (_node, client) = after(&format!("{};\n{publications}", partitioned())).await;
    assert_eq!(ask(&client, "SELECT count(*) FROM pg_publication_rel").await, "300");
    assert_eq!(
        code(client.batch_execute("SELECT count(*) FROM pg_publication_tables").await),
        "53200"
    );
}

#[tokio::test]
async fn the_terms_of_all_of_a_gin_searchs_conditions_are_charged() {
    let (_node, client) = after(
        "CREATE TABLE t (id int PRIMARY KEY, a int[]);
         CREATE INDEX ON t USING gin (a);
         INSERT INTO t VALUES (1, '{100}')",
    )
    .await;
    let search = |conditions| {
        let copies = String::from_iter((1..conditions).map(|at| format!("w{at} int[] := w;")));
        let tests = String::from_iter((1..conditions).map(|at| format!(" AND a && w{at}")));
        format!(
            "DO 'DECLARE w int[] := ARRAY(SELECT generate_series(1, 20000)); {copies}
             BEGIN PERFORM FROM t WHERE a && w{tests} FOR SHARE; ASSERT found; END'"
        )
    };
    client.batch_execute(&search(2)).await.unwrap();
    assert_eq!(code(client.batch_execute(&search(30)).await), "53200");
}

/// The types `t0` to `t{depth}`, and a value of the last, whose text doubles with each level.
fn nested_quote(depth: usize) -> (String, String) {
    let (mut types, mut value) =
        ("CREATE TYPE t0 AS (a text)".to_owned(), "ROW('\"')::t0".to_owned());
    for level in 1..=depth {
        types += &format!("; CREATE TYPE t{level} AS (a t{})", level - 1);
        value = format!("ROW({value})::t{level}");
    }
    (types, value)
}

#[tokio::test]
async fn a_change_is_charged_while_its_text_is_being_made() {
    // The text has 6 MB, which would fit once it was finished.
    let (types, value) = nested_quote(20);
    let (_node, client) = after(&format!(
        "{types};
         CREATE TABLE deep (c t20);
         SELECT pg_create_logical_replication_slot('feed', 'test_decoding');
         INSERT INTO deep VALUES ({value})"
    ))
    .await;
    let read = "SELECT count(*) FROM pg_logical_slot_peek_changes('feed', null, null)";
    assert_eq!(code(client.batch_execute(read).await), "53200");
}

#[tokio::test]
async fn a_small_row_with_a_large_text_is_charged_when_it_is_decoded() {
    let (types, value) = nested_quote(17);
    let columns = String::from_iter((0..60).map(|at| format!(", c{at} t17")));
    let insert = |id| {
        format!(
            "INSERT INTO wide SELECT {id}{} FROM (SELECT {value} x OFFSET 0) s",
            ", x".repeat(60)
        )
    };
    let (node, client) = after(&format!(
        "{types};
         CREATE TABLE wide (id int PRIMARY KEY{columns});
         SELECT pg_create_logical_replication_slot('feed', 'test_decoding');
         {}",
        insert("1")
    ))
    .await;
    let read = "SELECT count(*) FROM pg_logical_slot_peek_changes('feed', null, null)";
    assert_eq!(code(client.batch_execute(read).await), "53200");
    let mut consumer =
        Raw::log_in_with(node.server.local_addr(), &[("replication", "database")]).await;
    consumer.send(&query("START_REPLICATION SLOT feed LOGICAL 0/0")).await;
    let refusal = loop {
        match consumer.next().await.unwrap() {
            (b'E', body) => break body,
            (_, body) => assert!(body.len() < BUDGET_BYTES),
        }
    };
    assert!(String::from_utf8_lossy(&refusal).contains("C53200"));
    assert_eq!(code(client.batch_execute(&insert("null")).await), "23502");
}

#[tokio::test]
async fn a_sort_with_more_runs_than_fit_merges_them_in_passes_and_keeps_ties_in_order() {
    let (node, client) = after("SET work_mem = '64kB'").await;
    node.engine.memory().set_limit(2 << 20);
    let misplaced = "SELECT count(*) || ' ' || count(*) FILTER (WHERE g <> (n - 1) % 1000 * 40 + (n - 1) / 1000)
        FROM (SELECT g, row_number() OVER () n FROM (
            SELECT g FROM generate_series(0, 39999) g ORDER BY g % 40, repeat('x', 1000 + 0 * g)) s) s";
    assert_eq!(ask(&client, misplaced).await, "40000 0");
}

#[tokio::test]
async fn groups_that_grow_after_their_first_row_spill() {
    let (node, client) = after("CREATE TABLE t AS SELECT generate_series(0, 23999) g").await;
    for aggregate in ["max(note)", "min(note)", "string_agg(note, ',')", "array_agg(note)"] {
        let query = format!(
            "SELECT count(*) || ' ' || sum(n) || ' ' || sum(hashtext(key || notes::text)) FROM (
             SELECT g % 6000 AS key, count(*) n, {aggregate} notes FROM (
                 SELECT g, CASE WHEN g >= 6000 THEN repeat(md5(g::text), 60) END note FROM t
                 WHERE g < 6000 OR g % 10 > 0) s GROUP BY 1) s"
        );
        node.engine.memory().set_limit(BUDGET_BYTES);
        let spilled = ask(&client, &query).await;
        node.engine.memory().set_limit(1 << 30);
        assert!(spilled.starts_with("6000 22200 "), "{aggregate}: {spilled}");
        assert_eq!(spilled, ask(&client, &query).await, "{aggregate}");
    }
}

#[tokio::test]
async fn an_exists_that_finds_far_more_rows_than_expected_spills() {
    let (_node, client) = after(
        "CREATE TABLE t (id int PRIMARY KEY, ride text, amount int);
         INSERT INTO t SELECT g, repeat(md5(g::text), 10), g FROM generate_series(1, 40000) g;
         ANALYZE t",
    )
    .await;
    let query = "SELECT count(*) FROM t a WHERE EXISTS (SELECT FROM t b WHERE b.ride = a.ride AND sign(b.amount) = 1)";
    assert_eq!(ask(&client, query).await, "40000");
}

#[tokio::test]
async fn the_rows_of_one_key_of_a_join_spill() {
    let (node, client) = after(
        "CREATE TABLE b AS SELECT g / 12000 + 1 AS key, g, repeat('x', 1000) pad
         FROM generate_series(1, 12010) g;
         SET work_mem = '64kB'",
    )
    .await;
    let left = "(VALUES (0, 2), (1, 2), (1, 3), (1, 11999), (1, 20000), (2, 5)) a (key, n)";
    let on = "a.key = b.key AND g % n = 0 AND length(pad) > -n";
    let pairs = "count(*) || ' ' || sum(n) || ' ' || sum(g)";
    for query in [
        format!("SELECT {pairs} FROM {left} LEFT JOIN b ON {on}"),
        format!("SELECT {pairs} FROM {left} FULL JOIN b ON {on}"),
        format!("SELECT sum(n) FROM {left} WHERE EXISTS (SELECT FROM b WHERE {on})"),
        format!("SELECT sum(n) FROM {left} WHERE NOT EXISTS (SELECT FROM b WHERE {on})"),
    ] {
        node.engine.memory().set_limit(BUDGET_BYTES);
        let spilled = ask(&client, &query).await;
        node.engine.memory().set_limit(1 << 30);
        assert_eq!(spilled, ask(&client, &query).await, "{query}");
    }
}

#[tokio::test]
async fn a_line_of_copy_is_charged_before_its_end_has_come() {
    let (node, _client) = after("CREATE TABLE t (note text)").await;
    let mut raw = node.raw().await;
    let pieces = message(b'd', &[b'x'; 1 << 16]).repeat(2 * (BUDGET_BYTES >> 16));
    let replies =
        raw.exchange(&[query("COPY t FROM STDIN"), pieces, message(b'f', b"enough\0")]).await;
    assert!(replies.ends_with("ERROR 53200, ready I"), "{replies}");
}

#[tokio::test]
async fn all_mentions_of_an_enum_share_its_labels() {
    let labels = Vec::from_iter((0..2000).map(|label| format!("'{label}'"))).join(",");
    let (_node, client) = after(&format!("CREATE TYPE e AS ENUM ({labels})")).await;
    assert_eq!(
        ask(&client, &format!("SELECT greatest('7'::e{})", ", '1'::e".repeat(200))).await,
        "7"
    );
}
