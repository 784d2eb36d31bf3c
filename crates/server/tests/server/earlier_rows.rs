//! What release 0.2.0 stored about row values keeps its meaning, and its indexes follow their functions.

use crate::earlier_builds::{altered, problems, rewritten, until_sound};
use crate::node::{Node, ask, code};

/// `back` has the fields of `t` in the other order, and the definitions cast the one to the other.
async fn with_casts_to(back: &str) -> Node {
    let schema = format!(
        "CREATE TABLE t (a int, b int); CREATE {back};
         CREATE UNIQUE INDEX ON t (((ROW(a, b)::back).a));
         CREATE VIEW v AS SELECT (ROW(a, b)::back).a FROM t;
         CREATE FUNCTION f() RETURNS int8 BEGIN ATOMIC SELECT sum((ROW(a, b)::back).a) FROM t; END;
         INSERT INTO t VALUES (1, 2)"
    );
    rewritten(("ROW(a, b)", "t"), &schema).await
}

const PARTITIONED: &str = "TABLE back (b int, a int) PARTITION BY LIST (a)";

#[tokio::test]
async fn a_stored_cast_to_the_same_fields_in_another_order_still_goes_by_position() {
    for back in ["TYPE back AS (b int, a int)", "TABLE back (b int, a int)", PARTITIONED] {
        let node = with_casts_to(back).await;
        let client = node.client().await;
        assert_eq!(ask(&client, "SELECT a * 10 + f() FROM v").await, "22", "{back}");
        assert_eq!(code(client.batch_execute("INSERT INTO t VALUES (3, 2)").await), "23505");
    }
}

#[tokio::test]
async fn attaching_a_table_does_not_turn_a_stored_cast_round() {
    let node = with_casts_to(PARTITIONED).await;
    let (client, attach) = (node.client().await, "ALTER TABLE back ATTACH PARTITION t DEFAULT");
    let index = ask(&client, "SELECT indexname FROM pg_indexes WHERE tablename = 't'").await;
    for obstacle in [&format!("INDEX {index}"), "VIEW v", "FUNCTION f"] {
        assert_eq!(code(client.batch_execute(attach).await), "0A000", "{obstacle}");
        ask(&client, &format!("DROP {obstacle}")).await;
    }
    client.batch_execute(attach).await.unwrap();
}

#[tokio::test]
async fn a_detached_partitions_casts_go_by_name_and_are_named_since_no_dump_restores_them() {
    for columns in ["a int, b int", "b int, a int"] {
        let node = Node::writer();
        let client = node.client().await;
        let schema = format!(
            "CREATE TABLE top (a int, b int) PARTITION BY LIST (a);
             CREATE TABLE middle PARTITION OF top DEFAULT PARTITION BY LIST (a);
             CREATE TABLE t ({columns}); ALTER TABLE middle ATTACH PARTITION t DEFAULT;
             INSERT INTO top VALUES (1, 2);
             CREATE VIEW v AS SELECT (t::top).a * 10 + (coalesce(t, NULL)::top).a AS n FROM t;
             ALTER TABLE top DETACH PARTITION middle;
             ALTER TABLE t SET (fillfactor = 50); ALTER TABLE t RESET (fillfactor)"
        );
        client.batch_execute(&schema).await.unwrap();
        assert_eq!(ask(&client, "TABLE v").await, "11");
        assert_eq!(
            ask(&client, "SELECT count(reloptions) FROM pg_class WHERE relname = 't'").await,
            "0"
        );
        let found = problems(&node, "v").await;
        assert!(matches!(&found[..], [only] if only.contains("converts a row")), "{found:?}");
        client.batch_execute("ALTER TABLE top ATTACH PARTITION middle DEFAULT").await.unwrap();
        assert_eq!(ask(&client, "TABLE v").await, "11");
        assert_eq!(problems(&node, "v").await, [""; 0]);
    }
}

#[tokio::test]
async fn a_stored_body_may_still_assign_a_column_and_then_its_part() {
    let schema = "CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE TYPE pair AS (a positive, b int); CREATE TABLE t (p pair, spare pair);
        INSERT INTO t DEFAULT VALUES;
        CREATE PROCEDURE fill(n int) BEGIN ATOMIC UPDATE t SET spare = ROW(n, 0), p.b = 2; END";
    let node = rewritten(("spare", "p"), schema).await;
    let client = node.client().await;
    assert_eq!(ask(&client, "CALL fill(1); SELECT p FROM t").await, "(1,2)");
    assert_eq!(code(client.batch_execute("CALL fill(-1)").await), "23514");
    let new = "CREATE PROCEDURE again() BEGIN ATOMIC UPDATE t SET p = ROW(1, 0), p.b = 2; END";
    assert_eq!(code(client.batch_execute(new).await), "42601");
}

#[tokio::test]
async fn indexes_on_what_is_now_computed_otherwise_are_rebuilt() {
    let declarations = "CREATE TYPE inside AS (a int, b int); CREATE TYPE outside AS (i inside);
        CREATE TABLE top (a int, b int) PARTITION BY LIST (a);
        CREATE TABLE turned (b int, a int); ALTER TABLE top ATTACH PARTITION turned DEFAULT;
        CREATE FUNCTION nulls() RETURNS SETOF inside LANGUAGE sql AS 'SELECT NULL::inside';
        CREATE VIEW opening AS SELECT extract(epoch FROM make_timestamptz(2020, 1, 1, 0, 0, 0, '+0100')) AS at, 'earlier' AS note;
        CREATE FUNCTION step(numeric, int) RETURNS numeric LANGUAGE sql AS 'SELECT at + $2 FROM opening';
        CREATE AGGREGATE latest(int) (sfunc = step, stype = numeric);
        CREATE FUNCTION since(at timestamptz = make_timestamptz(2020, 1, 1, 0, 0, 0, '+0100'))
            RETURNS numeric LANGUAGE sql AS 'SELECT extract(epoch FROM at)';
        CREATE FUNCTION shown(int) RETURNS text LANGUAGE sql AS 'SELECT to_jsonb($1::text::xid8)::text'";
    for changed in [
        r#"jsonb_populate_record(ROW(ROW(n, n))::outside, '{"i": {"a": 0}}')"#,
        "extract(epoch FROM make_timestamptz(2020, 1, n, 0, 0, 0, '+0100'))",
        "ROW(n, 0)::turned::top",
        "ARRAY(SELECT nulls())",
        "SELECT at FROM opening",
        "SELECT latest(x) FROM (VALUES (n)) v (x)",
        "since()",
        "to_tsvector('russian', 'счёт')",
        "plainto_tsquery('russian', 'счёт')",
        "shown(n)",
    ] {
        // The suffix stands for the earlier release's other answer.
        let schema = format!(
            "{declarations}; CREATE TABLE t (n int); INSERT INTO t VALUES (1);
             CREATE FUNCTION far(n int) RETURNS text IMMUTABLE LANGUAGE plpgsql
                 AS $$ BEGIN RETURN ({changed})::text || 'earlier'; END $$;
             CREATE FUNCTION near(n int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT FAR(n)';
             CREATE UNIQUE INDEX ON t (near(n + 0 * length('earlier')))"
        );
        let node = rewritten(("earlier", ""), &schema).await;
        until_sound(&node, "t").await;
        let duplicate = node.client().await.batch_execute("INSERT INTO t VALUES (1)").await;
        assert_eq!(code(duplicate), "23505", "{changed}");
    }
}

#[tokio::test]
async fn a_concurrent_detach_keeps_casts_by_name() {
    let node = Node::writer();
    let client = node.client().await;
    let schema =
        "CREATE TABLE top (a int, b int) PARTITION BY LIST (a); CREATE TABLE t (b int, a int);
        ALTER TABLE top ATTACH PARTITION t FOR VALUES IN (1); INSERT INTO top VALUES (1, 2);
        CREATE VIEW v AS SELECT (t::top).a FROM t";
    client.batch_execute(schema).await.unwrap();
    client.batch_execute("ALTER TABLE top DETACH PARTITION t CONCURRENTLY").await.unwrap();
    assert_eq!(ask(&client, "TABLE v").await, "1");
}

#[tokio::test]
async fn a_former_ancestor_that_was_stored_as_an_option_keeps_casts_by_name() {
    let schema =
        "CREATE TABLE top (a int, b int) PARTITION BY LIST (a); CREATE TABLE t (b int, a int) WITH (fillfactor = 50);
        ALTER TABLE top ATTACH PARTITION t FOR VALUES IN (1); INSERT INTO top VALUES (1, 2);
        CREATE VIEW v AS SELECT (t::top).a FROM t; ALTER TABLE top DETACH PARTITION t";
    let node = altered(("", ""), schema, |table| {
        let ancestors = std::mem::take(&mut table.detached_from);
        table.options.extend(ancestors.iter().map(|oid| format!("detached_from={oid}")));
    });
    let node = node.await;
    let client = node.client().await;
    for change in ["", "COMMENT ON TABLE t IS 'saved again'"] {
        client.batch_execute(change).await.unwrap();
        assert_eq!(ask(&client, "TABLE v").await, "1");
        let options = "SELECT reloptions FROM pg_class WHERE relname = 't'";
        assert_eq!(ask(&client, options).await, "{fillfactor=50}");
    }
}
