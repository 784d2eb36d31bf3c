//! Conditions that guard later ones where PostgreSQL's do not. The script `written_guards` has the others.

use crate::node::{Node, ask};

const TABLES: &str = "CREATE TABLE payment (id int PRIMARY KEY, method text, ref text);
    INSERT INTO payment VALUES (1, 'cheque', '7'), (2, 'card', 'x9');
    CREATE TABLE cheque (id int PRIMARY KEY, copy int); INSERT INTO cheque VALUES (7, 7);
    CREATE FUNCTION is_number(t text) RETURNS bool STABLE LANGUAGE sql AS $$ SELECT t ~ '^[0-9]+$' $$;
    CREATE FUNCTION is_cheque(t text) RETURNS bool LANGUAGE sql AS $$ SELECT t = 'cheque' $$";

#[tokio::test]
async fn each_kind_of_guard_holds_in_each_kind_of_join() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    for guard in ["method = 'cheque'", "is_number(ref)", "method = (SELECT 'cheque')"] {
        for test in ["c.id = ref::int", "c.copy = ref::int", "c.id <= ref::int"] {
            for (shape, count) in [
                ("JOIN cheque c ON ?", "1"),
                ("LEFT JOIN cheque c ON ? WHERE c.id IS NULL", "1"),
                ("WHERE EXISTS (SELECT FROM cheque c WHERE ?)", "1"),
                ("WHERE NOT EXISTS (SELECT FROM cheque c WHERE ?)", "1"),
                (", LATERAL (SELECT FROM cheque c WHERE ? LIMIT 1) found", "1"),
                ("FULL JOIN cheque c ON ?", "2"),
            ] {
                let rest = shape.replace('?', &format!("{guard} AND {test}"));
                assert_eq!(
                    ask(&client, &format!("SELECT count(*) FROM payment {rest}")).await,
                    count,
                    "{rest}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_guarded_condition_still_uses_its_index() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    client.batch_execute("CREATE INDEX by_lower ON payment (lower(ref))").await.unwrap();
    for rest in [
        "payment WHERE is_number(ref)",
        "payment WHERE is_cheque(method)",
        "(SELECT *, is_number(ref) AS ok FROM payment) p WHERE ok",
    ] {
        let plan =
            ask(&client, &format!("EXPLAIN SELECT id FROM {rest} AND lower(ref) = '7'")).await;
        assert!(plan.contains("by_lower") && plan.contains("Index Cond"), "{rest}\n{plan}");
    }
}

#[tokio::test]
async fn a_barrier_views_cast_meets_no_row_that_its_join_hides() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    let shown = "SELECT ref::int AS n FROM payment p JOIN cheque c ON c.copy = p.id + 6";
    for query in [
        shown.to_owned(),
        format!("{shown} UNION ALL SELECT 0"),
        format!("WITH w AS ({shown}) TABLE w"),
        format!("SELECT n FROM ({shown}) s GROUP BY n"),
    ] {
        let view = format!("CREATE OR REPLACE VIEW v WITH (security_barrier) AS {query}");
        client.batch_execute(&view).await.unwrap();
        assert_eq!(ask(&client, "SELECT n FROM v WHERE n = 7").await, "7", "{query}");
    }
}

#[tokio::test]
async fn a_condition_whose_operand_has_a_guard_is_still_tried_before_any_call() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    let is_large =
        "CREATE FUNCTION is_large(t text) RETURNS bool STABLE LANGUAGE sql AS 'SELECT t::int > 5'";
    client.batch_execute(is_large).await.unwrap();
    for shape in [
        "SELECT (SELECT count(*) FROM payment p WHERE ?) FROM cheque c",
        "SELECT count(p.id) FROM cheque c LEFT JOIN payment p ON ?",
    ] {
        let terms = "is_number(c.id::text) AND is_large(ref || c.id) AND length(ref) < c.id - 5";
        assert_eq!(ask(&client, &shape.replace('?', terms)).await, "1", "{shape}");
    }
}

#[tokio::test]
async fn a_guarded_condition_still_uses_a_partial_index_and_one_for_each_arm() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    let indexes = "CREATE INDEX by_lower ON payment (lower(ref));
        CREATE INDEX of_short ON payment (method) WHERE length(ref) = 1";
    client.batch_execute(indexes).await.unwrap();
    for rest in [
        "payment WHERE is_cheque(method)",
        "(SELECT *, is_number(ref) AS ok FROM payment) p WHERE ok",
    ] {
        for (condition, index) in [
            ("(lower(ref) = '7' OR id = 1)", "by_lower"),
            ("(id = 2 AND ref::int > 5 OR lower(ref) IN ('7', 'x9'))", "by_lower"),
            ("length(ref) = 1 AND method = 'cheque'", "of_short"),
        ] {
            let query = format!("SELECT count(*) FROM {rest} AND {condition}");
            let plan = ask(&client, &format!("EXPLAIN {query}")).await;
            assert!(plan.contains(index), "{query}\n{plan}");
            assert_eq!(ask(&client, &query).await, "1", "{query}");
        }
    }
}

#[tokio::test]
async fn a_function_may_write_before_a_volatile_condition_that_has_no_effect() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    let pay = "CREATE TABLE paid (id int); CREATE FUNCTION pay(n int) RETURNS bool LANGUAGE sql
        AS 'INSERT INTO paid VALUES (n) RETURNING true'; SET app.last = 2";
    client.batch_execute(pay).await.unwrap();
    for condition in [
        "id + floor(random()) < current_setting('app.last')::int",
        "id + floor(random()) < (SELECT 2)",
        "EXISTS (SELECT FROM cheque WHERE copy = p.id + 6 AND clock_timestamp() > 'epoch')",
    ] {
        let query = format!("SELECT id FROM payment p WHERE pay(id) AND {condition}");
        assert_eq!(ask(&client, &query).await, "1", "{query}");
        assert_eq!(ask(&client, "DELETE FROM paid RETURNING id").await, "1", "{query}");
    }
}

#[tokio::test]
async fn the_guard_of_a_key_does_not_fail_ahead_of_its_own_guard() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    for kind in ["LEFT", "FULL"] {
        for guard in ["ref::int > 5", "ref::int > (SELECT 5)"] {
            let query = format!(
                "SELECT count(c.id) FROM payment p {kind} JOIN cheque c
                 ON c.copy::text = ref AND {guard} AND c.id = p.id + 6"
            );
            assert_eq!(ask(&client, &query).await, "1", "{query}");
        }
    }
}

#[tokio::test]
async fn a_row_that_fails_one_arm_of_a_guarded_or_is_not_passed_over() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(TABLES).await.unwrap();
    let sql = "SELECT id FROM payment WHERE NOT is_cheque(method) AND (ref::int > 5 AND id = 1 OR id = 2)";
    assert_eq!(crate::node::code(client.simple_query(sql).await), "22P02");
}
