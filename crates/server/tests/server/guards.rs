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
