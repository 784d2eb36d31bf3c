//! What a table has computed through a row type stays true when the type's fields change.
//!
//! Each case draws a row type, a route to it, a rule that stores a result, and a change. The model is a
//! table with the same rows and no rule, whose answers are computed afresh.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::node::{Node, ask, code, until_answer};

const FUNCTIONS: &str = "CREATE TYPE wrapper AS (inside amount);
    CREATE FUNCTION quoted(numeric) RETURNS amount IMMUTABLE LANGUAGE sql AS 'SELECT $1, 0';
    CREATE FUNCTION held(numeric) RETURNS amount IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE a amount; BEGIN a.value = $1; RETURN a; END';
    CREATE FUNCTION value_of(amount) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1.value';
    CREATE FUNCTION bound(numeric) RETURNS numeric IMMUTABLE RETURN value_of(quoted($1));
    CREATE FUNCTION deep(numeric) RETURNS numeric IMMUTABLE RETURN bound($1)";
const ROUTES: [&str; 6] = [
    "(ROW(n, 0)::amount).value",
    "((ROW(ROW(n, 0))::wrapper).inside).value",
    "(quoted(n)).value",
    "(held(n)).value",
    "value_of(ROW(n, 0))",
    "deep(n)",
];
/// `$` stands for the route.
const RULES: [&str; 9] = [
    "CREATE TABLE t (id int PRIMARY KEY, n numeric); CREATE INDEX ON t (($))",
    "CREATE TABLE t (id int, n numeric); CREATE UNIQUE INDEX ON t (($))",
    "CREATE TABLE t (id int, n numeric); CREATE INDEX ON t (id) WHERE $ > 1",
    "CREATE TABLE t (id int, n numeric); CREATE INDEX ON t USING gin ((ARRAY[$]))",
    "CREATE TABLE t (id int, n numeric) PARTITION BY LIST (id); CREATE TABLE p PARTITION OF t DEFAULT;
     CREATE INDEX ON t (($))",
    "CREATE TABLE t (id int, n numeric CHECK ($ > 0))",
    "CREATE TABLE t (id int, n numeric, g numeric GENERATED ALWAYS AS ($) STORED)",
    "CREATE TABLE t (id int, n numeric) PARTITION BY RANGE (($));
     CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (2); CREATE TABLE high PARTITION OF t DEFAULT",
    "CREATE DOMAIN positive AS numeric CHECK (# > 0); CREATE TABLE t (id int, n positive)",
];
const TYPES: [&str; 5] = ["numeric(9, 0)", "numeric(9, 1)", "numeric(12, 3)", "numeric", "int"];

#[tokio::test]
async fn a_change_of_a_field_renews_what_was_computed_with_it_or_is_refused() {
    let node = Node::writer();
    let client = node.client().await;
    let (mut accepted, mut refused) = (0, 0);
    for seed in 0..120 {
        let random = &mut StdRng::seed_from_u64(seed);
        let kinds = [
            ("TYPE amount AS", "TYPE amount ALTER ATTRIBUTE"),
            ("TABLE amount", "TABLE amount ALTER"),
        ];
        let (create, alter) = kinds.choose(random).unwrap();
        let (route, rule) = (ROUTES.choose(random).unwrap(), RULES.choose(random).unwrap());
        let in_domain = route.replace("(n", "(VALUE");
        let schema = format!(
            "CREATE SCHEMA s{seed}; SET search_path = s{seed}; CREATE {create} (value numeric(9, 2), other int);
             {FUNCTIONS}; {}; INSERT INTO t SELECT id, id * 0.311 FROM generate_series(1, 300) id;
             CREATE TABLE model AS SELECT id, n::numeric FROM t; ANALYZE t",
            rule.replace('$', route).replace('#', &in_domain)
        );
        if let Err(error) = client.batch_execute(&schema).await {
            assert!(rule.contains("BY RANGE"), "{schema}: {error:?}");
            continue;
        }
        let change = format!("ALTER {alter} value TYPE {}", TYPES.choose(random).unwrap());
        let case = format!("{route}; {rule}; {change}");
        match client.batch_execute(&change).await {
            Ok(()) => accepted += 1,
            failed => {
                assert_eq!(code(failed), "0A000", "{case}");
                refused += 1;
            }
        }
        let mut conditions = vec![format!("{route} > 1 AND id = 4"), format!("{route} < 2")];
        for key in
            ask(&client, &format!("SELECT {route} FROM model WHERE id IN (5, 77)")).await.lines()
        {
            conditions.push(format!("{route} = {key}"));
            conditions.push(format!("ARRAY[{route}] @> '{{{key}}}'"));
        }
        for condition in conditions {
            let rows = |table| format!("SELECT id FROM {table} WHERE {condition} ORDER BY id");
            assert_eq!(
                ask(&client, &rows("t")).await,
                ask(&client, &rows("model")).await,
                "{case}"
            );
        }
        for (part, broken) in [
            ("> 0", format!("SELECT id FROM t WHERE NOT {route} > 0")),
            ("GENERATED", format!("SELECT id FROM t WHERE g <> {route}")),
            ("UNIQUE", format!("SELECT count(*) FROM model GROUP BY {route} HAVING count(*) > 1")),
            ("", "SELECT * FROM ledgerline_verify('t')".to_owned()),
        ] {
            if rule.contains(part) {
                assert_eq!(ask(&client, &broken).await, "", "{case}");
            }
        }
    }
    assert!(accepted >= 20 && refused >= 20, "{accepted} were accepted, and {refused} refused");
}

#[tokio::test]
async fn a_new_field_renews_an_index_that_tests_the_whole_row() {
    let node = Node::writer();
    let script = format!(
        "CREATE TYPE amount AS (value numeric);
         CREATE FUNCTION held(numeric) RETURNS amount IMMUTABLE LANGUAGE plpgsql
            AS 'DECLARE a amount; BEGIN a.value = $1; RETURN a; END';
         CREATE TABLE t (n numeric); INSERT INTO t VALUES (1); CREATE UNIQUE INDEX ON t (n) WHERE {0};
         ALTER TYPE amount ADD ATTRIBUTE other int; SELECT n FROM t WHERE n = 1 AND {0}",
        "(held(n) IS NOT NULL) = false"
    );
    assert_eq!(ask(&node.client().await, &script).await, "1");
}

#[tokio::test]
async fn a_change_of_a_field_waits_for_an_index_that_reaches_it_through_functions() {
    let node = Node::writer();
    let (builder, changer) = (node.client().await, node.client().await);
    let table = "CREATE TABLE t (n numeric); INSERT INTO t VALUES (1.444)";
    ask(
        &builder,
        &format!("CREATE TYPE amount AS (value numeric(9, 2), other int); {FUNCTIONS}; {table}"),
    )
    .await;
    ask(&builder, "BEGIN; CREATE UNIQUE INDEX ON t (deep(n))").await;
    tokio::join!(ask(&changer, "ALTER TYPE amount ALTER ATTRIBUTE value TYPE numeric"), async {
        until_answer(&builder, "SELECT count(*) FROM pg_locks WHERE NOT granted", "1").await;
        ask(&builder, "COMMIT").await
    });
    assert_eq!(code(builder.batch_execute("INSERT INTO t VALUES (1.444)").await), "23505");
}

#[tokio::test]
async fn a_change_that_leaves_every_stored_result_true_is_accepted() {
    let node = Node::writer();
    let client = node.client().await;
    let rules = [
        "CREATE TABLE t (n numeric, g numeric GENERATED ALWAYS AS ($) STORED)",
        "CREATE TABLE t (n numeric, g numeric GENERATED ALWAYS AS ($) STORED) PARTITION BY LIST (n);
         CREATE TABLE p PARTITION OF t DEFAULT",
        "CREATE DOMAIN positive AS numeric CHECK (# > 0); CREATE TABLE t (n positive)",
    ];
    for (route, rule) in ROUTES.into_iter().flat_map(|route| rules.map(|rule| (route, rule))) {
        let rule = rule.replace('$', route).replace('#', &route.replace("(n", "(VALUE"));
        let script = format!(
            "BEGIN; CREATE TABLE amount (value numeric(9, 2), other int); {FUNCTIONS}; {rule};
             INSERT INTO t VALUES (0.311); ALTER TABLE amount ALTER other TYPE bigint;
             ALTER TABLE amount ALTER value TYPE numeric(12, 2)"
        );
        ask(&client, &script).await;
        let rounded = client.batch_execute("ALTER TABLE amount ALTER value TYPE int").await;
        assert_eq!(code(rounded), "0A000", "{rule}");
        ask(&client, "ROLLBACK").await;
    }
}
