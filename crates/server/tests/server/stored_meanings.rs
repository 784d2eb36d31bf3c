//! A stored call keeps its overload, and a stored row its fields, through DDL and through a dump.

use crate::node::{Node, ask, code};
use crate::user_types::restored;

/// Each kind of stored SQL, with `CALL` where it calls a function on the text `x`.
const CALLERS: &str = "
    CREATE DOMAIN guarded AS int DEFAULT CONSTANT CHECK (CONSTANT = 1);
    CREATE TABLE t (x text, g int GENERATED ALWAYS AS (CALL) STORED, d int DEFAULT CONSTANT,
        e guarded, fired int, CHECK (CALL = 1));
    CREATE UNIQUE INDEX ON t (x) WHERE CALL = 2;
    CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.fired = 1; RETURN NEW; END';
    CREATE TRIGGER fire BEFORE INSERT ON t FOR EACH ROW WHEN (CONSTANT = 1) EXECUTE FUNCTION fire();
    INSERT INTO t (x) VALUES ('EUR');
    CREATE VIEW v AS SELECT CALL AS n FROM t;
    CREATE MATERIALIZED VIEW m AS SELECT CALL AS n FROM t;
    CREATE FUNCTION returned(x text) RETURNS int RETURN CALL;
    CREATE FUNCTION atomic(x text) RETURNS int BEGIN ATOMIC SELECT 0; SELECT CALL; END;
    CREATE FUNCTION defaulted(n int DEFAULT CONSTANT) RETURNS int RETURN n;
    CREATE POLICY p ON t USING (CALL = 1);
    ALTER TABLE t ENABLE ROW LEVEL SECURITY";

const TYPES: &str = "CREATE DOMAIN code AS varchar(3); CREATE TYPE pair AS (c varchar(3), n int);
    CREATE TYPE twin AS (c text, n int)";

fn overload(name: &str, parameter: &str, result: i32) -> String {
    format!(
        "CREATE FUNCTION {name}({parameter}, unused int DEFAULT 0) RETURNS int IMMUTABLE
             LANGUAGE plpgsql AS 'BEGIN RETURN {result}; END'"
    )
}

#[tokio::test]
async fn a_dump_keeps_each_call_from_an_overload_that_was_added_later() {
    for (parameter, argument, later) in
        [("code", "x", "text"), ("code[]", "ARRAY[x]", "text[]"), ("pair", "ROW(x, 1)", "twin")]
    {
        let node = Node::writer();
        let client = node.client().await;
        let call = format!("fee({argument})");
        let constant = call.replace('x', "lower('EUR')");
        let callers = CALLERS.replace("CALL", &call).replace("CONSTANT", &constant);
        let (first, second) = (overload("fee", parameter, 1), overload("fee", later, 2));
        ask(&client, &format!("{TYPES}; {first}; {callers}; {second}")).await;
        // The cast that is shown is not one that cuts a string short here.
        assert_eq!(code(client.batch_execute("SELECT returned('EURO')").await), "22001");

        let copy = restored(&node).await;
        let questions = "
            SELECT v.n, m.n, returned('EUR'), atomic('EUR'), defaulted() FROM v, m;
            INSERT INTO t (x) VALUES ('EUR') RETURNING g, d, e, fired;
            SET ROLE pg_read_all_data; SELECT count(*) FROM t";
        let answers = ask(&copy.client().await, questions).await;
        assert_eq!(answers, "1|1|1|1|1\n1|1|1|1\n2", "{parameter}");
    }
}

#[tokio::test]
async fn a_function_cannot_take_a_stored_call_by_a_new_name() {
    for caller in [
        "CREATE VIEW v AS SELECT CALLS",
        "CREATE TABLE t (n int DEFAULT CALLS)",
        "CREATE TABLE t (n int CHECK (n = CALLS))",
        "CREATE TABLE t (n int); CREATE POLICY p ON t USING (n = CALLS)",
        "CREATE FUNCTION f() RETURNS int RETURN CALLS",
    ] {
        let node = Node::writer();
        let client = node.client().await;
        let caller = caller.replace("CALLS", "fee(lower('EUR')) + levy(lower('EUR'))");
        let (fee, levy) = (overload("fee", "code", 1), overload("levy", "text", 2));
        ask(&client, &format!("{TYPES}; {fee}; {levy}; {caller}")).await;
        let renamed = client.batch_execute("ALTER FUNCTION levy RENAME TO fee").await;
        assert_eq!(code(renamed), "0A000", "{caller}");
    }
}

#[tokio::test]
async fn fields_cannot_be_replaced_under_stored_sql_that_lists_them() {
    let holders = [
        "CREATE VIEW v AS SELECT p FROM t; ALTER VIEW v ALTER p SET DEFAULT VALUE",
        "CREATE FUNCTION f(p c DEFAULT VALUE) RETURNS c LANGUAGE sql AS 'SELECT p'",
        "CREATE VIEW v AS SELECT to_jsonb(VALUE::c)",
        "CREATE TABLE u (p c DEFAULT coalesce(ROW(1, 200), NULL))",
        "CREATE VIEW v AS SELECT same(VALUE)::text",
        "CREATE FUNCTION f() RETURNS text RETURN same(VALUE)::text",
        "CREATE TABLE u (j jsonb DEFAULT to_jsonb(VALUE::c))",
    ];
    let node = Node::writer();
    let client = node.client().await;
    let schema = "CREATE TYPE c AS (fee int, amount int); CREATE TABLE t (p c);
        CREATE FUNCTION same(p c) RETURNS c LANGUAGE sql AS 'SELECT p';
        CREATE VIEW no_rows AS SELECT '{}'::c[]";
    ask(&client, schema).await;
    for change in [
        "DROP ATTRIBUTE fee, ADD ATTRIBUTE tip int",
        "DROP ATTRIBUTE amount, ADD ATTRIBUTE amount int",
    ] {
        let alter = format!("ALTER TYPE c {change}");
        for holder in holders
            .iter()
            .flat_map(|it| ["ROW(1, 200)", "'(1,200)'"].map(|value| it.replace("VALUE", value)))
        {
            ask(&client, &format!("BEGIN; {holder}")).await;
            let altered = client.batch_execute(&alter).await;
            assert!(altered.is_err(), "{holder}; {alter}");
            assert_eq!(code(altered), "0A000", "{holder}; {alter}");
            ask(&client, "ROLLBACK").await;
        }
        ask(&client, &format!("BEGIN; {alter}; ROLLBACK")).await;
    }
}

#[tokio::test]
async fn a_field_that_a_partition_key_names_keeps_its_name() {
    let node = Node::writer();
    let client = node.client().await;
    let schema =
        "CREATE TYPE c AS (a int, b int); CREATE TABLE t (p c) PARTITION BY LIST (((p).a))";
    ask(&client, schema).await;
    assert_eq!(code(client.batch_execute("ALTER TYPE c RENAME ATTRIBUTE a TO z").await), "0A000");
    ask(&client, "ALTER TYPE c RENAME ATTRIBUTE b TO z").await;
}

#[tokio::test]
async fn a_new_table_is_not_kept_if_its_query_alters_one_of_its_types() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE DOMAIN d AS int; CREATE TYPE c AS (a d, b text)").await;
    for change in ["ALTER TYPE c DROP ATTRIBUTE a", "ALTER DOMAIN d ADD CHECK (VALUE > 5)"] {
        let script = format!(
            "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN {change}; RETURN 1; END';
             CREATE TABLE t AS SELECT ARRAY[ROW(1, 'x')::c] AS items, f()"
        );
        assert_eq!(code(client.batch_execute(&script).await), "0A000", "{change}");
    }
}

#[tokio::test]
async fn a_dump_casts_a_distinct_aggregates_sort_key_with_its_argument() {
    let node = Node::writer();
    let schema = "CREATE TABLE t AS VALUES ('b'), ('a'), ('b');
        CREATE FUNCTION step(text, code) RETURNS text RETURN concat($1, $2, '.');
        CREATE AGGREGATE list(code) (sfunc = step, stype = text);
        CREATE VIEW v AS SELECT list(DISTINCT column1 ORDER BY column1) FROM t;
        CREATE AGGREGATE list(text) (sfunc = textcat, stype = text)";
    ask(&node.client().await, &format!("{TYPES}; {schema}")).await;
    assert_eq!(ask(&restored(&node).await.client().await, "TABLE v").await, "a.b.");
}

#[tokio::test]
async fn a_querys_record_is_not_reordered_to_fit_a_row_type() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE transfers AS SELECT 1 AS src, 2 AS dst").await;
    let cast = |columns: &str| {
        format!(
            "DO 'DECLARE r record; BEGIN SELECT {columns} INTO r FROM transfers; PERFORM r::transfers; END'"
        )
    };
    ask(&client, &cast("src, dst")).await;
    assert_eq!(code(client.batch_execute(&cast("dst, src")).await), "42846");
}
