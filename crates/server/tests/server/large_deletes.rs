//! Random deletes of many rows, which are locked in runs, on tables with each of the features that a delete must serve.

use rand::prelude::*;

use crate::node::{Node, ask};

const TABLES: [&str; 3] = [
    "CREATE TABLE t (id int PRIMARY KEY, n int)",
    "CREATE TABLE t (id int, n int)",
    "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
     CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (1200); CREATE TABLE high PARTITION OF t DEFAULT",
];
const ROWS: &str = "INSERT INTO t SELECT i, i FROM generate_series(1, 3000) i; CREATE TABLE notes (id int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO notes VALUES (OLD.id); RETURN OLD; END'";
/// Each has its DDL, and a query that must give as many rows as are left.
const FEATURES: [(&str, &str); 6] = [
    ("", "t"),
    ("", "t"),
    ("CREATE INDEX ON t (n)", "(SELECT n FROM t WHERE n > 0 ORDER BY n) s"),
    (
        "CREATE TRIGGER note BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION note()",
        "(SELECT generate_series(1, 3000) EXCEPT TABLE notes) s",
    ),
    (
        "CREATE TRIGGER note AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION note()",
        "(SELECT generate_series(1, 3000) EXCEPT TABLE notes) s",
    ),
    (
        "CREATE UNIQUE INDEX ON t (id); INSERT INTO notes SELECT id FROM t;
         ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE",
        "notes",
    ),
];

#[tokio::test]
async fn a_large_delete_removes_and_locks_exactly_its_rows() {
    let node = Node::writer();
    let (deleter, rival) = (node.client().await, node.client().await);
    for seed in 0..36 {
        let mut rng = StdRng::seed_from_u64(seed as u64);
        let (feature, witness) = FEATURES[seed / TABLES.len() % FEATURES.len()];
        let table = TABLES[seed % TABLES.len()];
        deleter.batch_execute(&format!("{table}; {ROWS}; {feature}")).await.unwrap();
        node.engine.set_spill_bytes(*[40_000, 1 << 28].choose(&mut rng).unwrap());
        let level = ["READ COMMITTED", "READ COMMITTED", "SERIALIZABLE"].choose(&mut rng).unwrap();
        deleter.batch_execute(&format!("BEGIN ISOLATION LEVEL {level}")).await.unwrap();

        let mut left: Vec<i32> = (1..=3000).collect();
        let summary = |ids: &[i32]| format!("{} {}", ids.len(), ids.iter().sum::<i32>());
        let summarize = "SELECT count(*) || ' ' || coalesce(sum(id), 0) FROM";
        for _ in 0..3 {
            let (low, step) = (rng.random_range(0..2500), rng.random_range(1..4));
            let high = low + rng.random_range(200..1200);
            // The join finds each row twice.
            let using = ["", "USING (VALUES (1), (2)) twice"].choose(&mut rng).unwrap();
            let delete = format!(
                "DELETE FROM t {using} WHERE id BETWEEN {low} AND {high} AND n % {step} = 0"
            );
            let mut kept = left.clone();
            kept.retain(|id| !(low..=high).contains(id) || id % step != 0);
            deleter.batch_execute("SAVEPOINT p").await.unwrap();
            let count = deleter.execute(&delete, &[]).await.unwrap();
            assert_eq!(count as usize, left.len() - kept.len(), "seed {seed}: {delete}");
            if rng.random_bool(0.3) {
                deleter.batch_execute("ROLLBACK TO p").await.unwrap();
            } else {
                left = kept;
            }
            let free = format!("{summarize} (SELECT id FROM t FOR KEY SHARE SKIP LOCKED) s");
            assert_eq!(ask(&rival, &free).await, summary(&left), "seed {seed}: {delete}");
        }
        deleter.batch_execute("COMMIT").await.unwrap();
        assert_eq!(ask(&rival, &format!("{summarize} t")).await, summary(&left), "seed {seed}");
        let witnessed = ask(&rival, &format!("SELECT count(*) FROM {witness}")).await;
        assert_eq!(witnessed, left.len().to_string(), "seed {seed}");
        deleter.batch_execute("DROP TABLE notes, t; DROP FUNCTION note").await.unwrap();
    }
}

#[tokio::test]
async fn a_large_delete_serves_a_key_that_its_own_statement_has_added() {
    let node = Node::writer();
    let client = node.client().await;
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 3000);
        CREATE TABLE child (id int PRIMARY KEY); INSERT INTO child TABLE t;
        CREATE FUNCTION add_key() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES t ON DELETE CASCADE NOT VALID; RETURN NULL; END';
        CREATE TRIGGER add_key BEFORE DELETE ON t EXECUTE FUNCTION add_key()";
    client.batch_execute(schema).await.unwrap();
    assert_eq!(client.execute("DELETE FROM t", &[]).await.unwrap(), 3000);
    assert_eq!(ask(&client, "SELECT count(*) FROM child").await, "0");
}
