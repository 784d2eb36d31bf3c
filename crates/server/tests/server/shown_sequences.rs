//! A read-only snapshot never sees a sequence behind where it was in that snapshot, nor behind where it is.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::node::{Node, ask};

/// `±` is the sequence's direction.
const STEPS: [&str; 7] = [
    "INSERT INTO t DEFAULT VALUES",
    "INSERT INTO t SELECT FROM generate_series(1, 20)",
    "INSERT INTO t SELECT FROM generate_series(1, 100)",
    "DELETE FROM t; SELECT setval('ids', ±1, false)",
    "TRUNCATE t; ALTER SEQUENCE ids RESTART",
    "ALTER SEQUENCE ids CACHE 5",
    "BEGIN; ALTER SEQUENCE ids RESTART; SELECT nextval('ids'); ROLLBACK",
];
/// Each gives how many values the sequence has passed.
const READS: [&str; 3] = [
    "SELECT abs(last_value) - (NOT is_called)::int FROM ids",
    "SELECT coalesce(abs(last_value), 0) FROM pg_sequences",
    "SELECT coalesce(abs(pg_sequence_last_value('ids')), 0)",
];

#[tokio::test]
async fn a_dump_never_pairs_its_rows_with_an_earlier_position() {
    let node = Node::writer();
    let (writer, replica) = (node.client().await, node.replica());
    let dumps = [node.client().await, replica.client().await];
    for seed in 0..150 {
        let random = &mut StdRng::seed_from_u64(seed);
        let sign = ["+", "-"].choose(random).unwrap();
        let owner = ["NONE", "t.id"].choose(random).unwrap();
        let mut history = format!(
            "CREATE SEQUENCE ids INCREMENT {sign}1; CREATE TABLE t (id bigint DEFAULT nextval('ids'));
             ALTER SEQUENCE ids OWNED BY {owner}"
        );
        ask(&writer, &history).await;
        let (snapshot_at, mut then) = (random.random_range(1..4), 0);
        for at in 0..snapshot_at + 4 {
            if at == snapshot_at {
                then = ask(&writer, READS[0]).await.parse().unwrap();
                history += "; /* the snapshot */";
                for dump in &dumps {
                    ask(
                        dump,
                        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT FROM pg_class",
                    )
                    .await;
                }
                assert_eq!(ask(&dumps[0], READS[0]).await, then.to_string(), "{history}");
            }
            let step = STEPS.choose(random).unwrap().replace('±', sign);
            history += &format!("; {step}");
            ask(&writer, &step).await;
        }
        let now: i64 = ask(&writer, READS[0]).await.parse().unwrap();
        for (dump, place) in dumps.iter().zip(["writer", "replica"]) {
            for read in READS {
                let shown: i64 = ask(dump, read).await.parse().unwrap();
                let least = now.max(then);
                assert!(
                    (least..=least + 2048).contains(&shown),
                    "{history}: {place}: {read}: {shown}"
                );
            }
            ask(dump, "COMMIT").await;
        }
        ask(&writer, "DROP TABLE t; DROP SEQUENCE IF EXISTS ids").await;
    }
}
