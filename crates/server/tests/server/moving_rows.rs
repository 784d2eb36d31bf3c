//! Updates at READ COMMITTED, while other sessions keep changing the rows' primary keys.

use futures::future::join_all;

use crate::node::Node;

const ROWS: i64 = 4;
const ROUNDS: i64 = 300;
const COUNTERS: i64 = 4;

#[tokio::test(flavor = "multi_thread")]
async fn no_update_is_lost_while_rows_take_each_others_keys() {
    let node = Node::writer_with(|config| config.threads = 4);
    let admin = node.client().await;
    let set_up = format!(
        "CREATE TABLE list (pos int PRIMARY KEY, name bigint, n bigint);
         INSERT INTO list SELECT i, i, 0 FROM generate_series(0, {ROWS} - 1) i"
    );
    admin.batch_execute(&set_up).await.unwrap();

    // Every row moves twice in each round, and ends at its neighbour's key.
    let rotate =
        format!("UPDATE list SET pos = pos + {ROWS}; UPDATE list SET pos = (pos + 1) % {ROWS}");
    let mover = async {
        for _ in 0..ROUNDS {
            admin.batch_execute(&rotate).await.unwrap();
        }
    };
    // Each of these locks one row at a time, so none can be part of a deadlock.
    let counter = async |first: i64| {
        let client = node.client().await;
        let add = client.prepare("UPDATE list SET n = n + 1 WHERE name = $1").await.unwrap();
        for round in 0..ROUNDS {
            assert_eq!(client.execute(&add, &[&((first + round) % ROWS)]).await.unwrap(), 1);
        }
    };
    tokio::join!(mover, join_all((0..COUNTERS).map(counter)));

    let counts = admin.query("SELECT n FROM list", &[]).await.unwrap();
    let counts: Vec<i64> = counts.iter().map(|row| row.get(0)).collect();
    assert_eq!(counts, [COUNTERS * ROUNDS / ROWS; ROWS as usize]);
}
