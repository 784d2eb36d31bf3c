//! Wherever a row meets a declared row type it arrives whole, or the statement fails. Only PL/pgSQL's
//! assignment to a whole row variable cuts or pads it, as in PostgreSQL.

use crate::node::{Node, ask, code};

/// Each gives the row `@` to the type `pair`, or to two outputs, and shows the result, by a definition
/// and a query.
const PLACES: [(&str, &str); 20] = [
    ("", "SELECT @::pair"),
    ("", "SELECT (ARRAY[@]::pair[])[1]"),
    ("", "INSERT INTO kept VALUES (@) RETURNING p"),
    ("", "INSERT INTO kept SELECT @ RETURNING p"),
    ("FUNCTION f(pair) RETURNS pair LANGUAGE sql AS 'SELECT $1'", "SELECT f(@)"),
    ("FUNCTION f() RETURNS pair LANGUAGE sql AS 'SELECT @'", "SELECT f()"),
    ("FUNCTION f() RETURNS pair RETURN @", "SELECT f()"),
    ("FUNCTION f() RETURNS SETOF pair LANGUAGE sql AS 'SELECT @ FROM one'", "SELECT f FROM f() f"),
    (
        "FUNCTION f() RETURNS SETOF pair LANGUAGE sql AS 'SELECT @ FROM one FOR UPDATE'",
        "SELECT f()",
    ),
    ("FUNCTION f() RETURNS pair LANGUAGE sql AS 'UPDATE one SET n = 1 RETURNING @'", "SELECT f()"),
    ("FUNCTION f(OUT a int, OUT b int) LANGUAGE sql AS 'SELECT @'", "SELECT (a, b) FROM f()"),
    (
        "FUNCTION f() RETURNS TABLE (a int, b int) LANGUAGE sql AS 'SELECT @'",
        "SELECT (a, b) FROM f()",
    ),
    ("FUNCTION f() RETURNS trip LANGUAGE sql AS 'SELECT 0, @'", "SELECT p FROM f()"),
    ("FUNCTION f() RETURNS trip LANGUAGE sql AS 'SELECT ROW(0, @)'", "SELECT p FROM f()"),
    ("FUNCTION f() RETURNS pair[] LANGUAGE sql AS 'SELECT ARRAY[@]'", "SELECT (f())[1]"),
    ("PROCEDURE f(OUT p pair) LANGUAGE sql AS 'SELECT @'", "CALL f(NULL)"),
    ("FUNCTION f() RETURNS pair LANGUAGE plpgsql AS 'BEGIN RETURN @; END'", "SELECT f()"),
    (
        "FUNCTION f() RETURNS pair LANGUAGE plpgsql AS 'DECLARE t trip; BEGIN t.p = @; RETURN t.p; END'",
        "SELECT f()",
    ),
    (
        "FUNCTION f() RETURNS pair LANGUAGE plpgsql AS 'DECLARE t trip; BEGIN SELECT 0, @ INTO t; RETURN t.p; END'",
        "SELECT f()",
    ),
    (
        "FUNCTION f() RETURNS pair LANGUAGE plpgsql AS 'DECLARE a pair[]; BEGIN a[1] = @; RETURN a[1]; END'",
        "SELECT f()",
    ),
];
const SCHEMA: &str = "CREATE TYPE pair AS (a int, b int); CREATE TYPE trip AS (id int, p pair);
    CREATE TABLE kept (p pair); CREATE TABLE one AS SELECT 1 AS n;
    CREATE FUNCTION untyped(width int) RETURNS record LANGUAGE plpgsql
        AS 'BEGIN RETURN CASE width WHEN 1 THEN ROW(1) WHEN 2 THEN ROW(1, 2) ELSE ROW(1, 2, 3) END; END'";

#[tokio::test]
async fn a_row_of_another_width_is_refused_wherever_it_meets_a_row_type() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, SCHEMA).await;
    for (definition, query) in PLACES {
        let create = if definition.is_empty() { "" } else { "CREATE" };
        for width in 1..=3 {
            let written = format!("ROW({})", ["1", "2", "3"][..width].join(", "));
            for row in [written, format!("untyped({width})")] {
                let script = format!("BEGIN; {create} {definition}; {query}").replace('@', &row);
                if width == 2 {
                    assert_eq!(ask(&client, &script).await, "(1,2)", "{script}");
                } else {
                    let outcome = client.batch_execute(&script).await;
                    assert!(outcome.is_err(), "{script}");
                    assert!(code(outcome).starts_with("42"), "{script}");
                }
                ask(&client, "ROLLBACK").await;
            }
        }
    }
}

#[tokio::test]
async fn only_a_whole_variable_takes_any_row_and_outputs_round_no_field() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, SCHEMA).await;
    let poured = "CREATE FUNCTION poured(width int) RETURNS pair LANGUAGE plpgsql
        AS 'DECLARE p pair; BEGIN p = untyped(width); RETURN p; END'; SELECT poured(1), poured(3)";
    assert_eq!(ask(&client, poured).await, "(1,)|(1,2)");
    let cast = "CREATE FUNCTION cast_row() RETURNS pair LANGUAGE sql AS $$SELECT (1.6, '2')$$; SELECT cast_row()";
    assert_eq!(ask(&client, cast).await, "(2,2)");
    for (script, state) in [
        ("CREATE FUNCTION f() RETURNS pair LANGUAGE sql AS 'SELECT (1, 2, 3)'", "42846"),
        (
            "CREATE FUNCTION f() RETURNS pair LANGUAGE sql AS 'SELECT (1, true)'; SELECT f()",
            "42846",
        ),
        (
            "CREATE FUNCTION f(OUT a int, OUT b int) LANGUAGE sql AS 'SELECT (1.6, 2)'; SELECT * FROM f()",
            "42804",
        ),
    ] {
        assert_eq!(code(client.batch_execute(script).await), state, "{script}");
    }
}

#[tokio::test]
async fn outputs_take_a_field_of_another_type_if_it_reads_the_same() {
    let node = Node::writer();
    let script =
        "CREATE FUNCTION totals(OUT trips int, OUT fares bigint, OUT city text) LANGUAGE sql
            AS $$SELECT ROW(count(*), sum(n::bigint), 'Oslo'::name) FROM generate_series(1, 3) n$$;
        SELECT totals()";
    assert_eq!(ask(&node.client().await, script).await, "(3,6,Oslo)");
}
