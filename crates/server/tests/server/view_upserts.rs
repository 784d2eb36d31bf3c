//! An upsert through any stack of views reaches the row in its way only if a query of the view shows it.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::{Node, ask, code};

const TABLES: [&str; 3] = [
    "",
    "PARTITION BY RANGE (id); CREATE TABLE p (secret int, tenant text, id int NOT NULL);
     ALTER TABLE v0 ATTACH PARTITION p DEFAULT",
    "; ALTER TABLE v0 ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON v0 USING (true)",
];
const FILTERS: [&str; 5] = [
    "true",
    "tenant = current_user",
    "secret < 5",
    "EXISTS (SELECT WHERE tenant = 'ann')",
    "is_small(secret)",
];
const OPTIONS: [&str; 5] = [
    "security_barrier = false",
    "security_barrier",
    "security_invoker",
    "check_option = local",
    "check_option = cascaded",
];

#[tokio::test]
async fn an_upsert_reaches_only_the_rows_that_its_view_shows() {
    let node = Node::writer();
    let client = node.client().await;
    let is_small = "CREATE FUNCTION is_small(n int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n < 5; END'";
    ask(&client, &format!("CREATE ROLE ann; {is_small}")).await;
    let (mut shown, mut hidden) = (0, 0);
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut schema = format!(
            "BEGIN; CREATE TABLE v0 (id int PRIMARY KEY, tenant text, secret int) {};
             INSERT INTO v0 VALUES (1, 'ann', 1), (2, 'bob', 2), (3, NULL, 3), (4, 'ann', 8);",
            TABLES.choose(random).unwrap()
        );
        let top = random.random_range(1..=3);
        for level in 1..=top {
            let (option, filter) =
                (OPTIONS.choose(random).unwrap(), FILTERS.choose(random).unwrap());
            let source = level - 1;
            schema += &format!(
                "CREATE VIEW v{level} WITH ({option}) AS SELECT tenant, secret, id FROM v{source} WHERE {filter};"
            );
        }
        schema +=
            "GRANT ALL ON ALL TABLES IN SCHEMA public TO ann; SET LOCAL ROLE ann; SAVEPOINT start";
        ask(&client, &schema).await;
        for id in 1..=4 {
            let upsert = format!(
                "INSERT INTO v{top} VALUES ('ann', 0, {id}) ON CONFLICT (id) DO UPDATE SET tenant = 'ann', secret = 0"
            );
            if ask(&client, &format!("SELECT id FROM v{top} WHERE id = {id}")).await.is_empty() {
                hidden += 1;
                let outcome = client.batch_execute(&upsert).await;
                assert!(outcome.is_err(), "{schema}; {upsert}");
                assert_eq!(code(outcome), "55000", "{schema}; {upsert}");
            } else {
                shown += 1;
                assert_eq!(
                    ask(&client, &format!("{upsert} RETURNING *")).await,
                    format!("ann|0|{id}")
                );
            }
            ask(&client, "ROLLBACK TO start").await;
        }
        let merge = format!("MERGE INTO v{top} USING (SELECT) s ON true WHEN MATCHED THEN DELETE");
        assert_eq!(code(client.batch_execute(&merge).await), "0A000");
        ask(&client, "ROLLBACK").await;
    }
    assert!(shown > 50 && hidden > 50, "{shown} rows were shown, and {hidden} hidden");
}
