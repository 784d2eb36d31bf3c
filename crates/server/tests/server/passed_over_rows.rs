//! Rule R2 after a write in a block: what the write left alone shows what it read.

use crate::held_replies::Stalled;
use crate::node::Node;
use crate::raw::query;

const TABLES: &str = "CREATE TABLE payouts (id int PRIMARY KEY, state text);
    INSERT INTO payouts SELECT id, 'due' FROM generate_series(1, 4) id;
    CREATE INDEX ON t (id) WHERE n < 0;
    CREATE TABLE requests (id int); CREATE TABLE approvals (id int);
    CREATE FUNCTION approve() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO approvals SELECT id FROM t WHERE n = 10; RETURN NEW; END $$;
    CREATE TRIGGER approve AFTER INSERT ON requests FOR EACH ROW EXECUTE FUNCTION approve()";

#[tokio::test]
async fn no_read_after_a_write_tells_of_a_commit_that_is_not_durable() {
    let writes = [
        "UPDATE payouts p SET state = 'paid' WHERE NOT EXISTS (SELECT FROM t WHERE t.id = p.id)",
        "DELETE FROM payouts WHERE id IN (SELECT id FROM t)",
        "INSERT INTO payouts SELECT n, 'new' FROM t WHERE id = 1",
        "MERGE INTO payouts p USING t ON t.id = p.id WHEN MATCHED THEN DELETE",
        "INSERT INTO requests VALUES (1)",
        "UPDATE t SET n = n - 11 WHERE id = 1",
    ];
    let reads = [
        "SELECT state FROM payouts WHERE id = 2",
        "SELECT state FROM payouts WHERE id = 3",
        "DELETE FROM payouts WHERE id = 10",
        "SELECT count(*) FROM approvals",
        "SELECT count(*) FROM t WHERE n < 0",
    ];
    let durable = Node::writer();
    let mut oracle = durable.raw().await;
    let first = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10), (2, 20)";
    oracle.query(&format!("{first}; {TABLES}")).await;
    for write in writes {
        let mut telling_reads = 0;
        for (read, was_early) in reads.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            oracle.query(&format!("BEGIN; {write}")).await;
            let without_commit = oracle.query(read).await;
            oracle.query("ROLLBACK").await;

            let mut stalled = Stalled::after(TABLES, 1).await;
            let set = "SET ledgerline.early_results =";
            stalled.clients[0].query(&format!("{set} {was_early}; BEGIN")).await;
            stalled.clients[0].query(&format!("{write}; {set} off")).await;
            let is_held = stalled.is_held(0, &query(read)).await;
            stalled.node.volume.set_stalled(false);
            if stalled.clients[0].replies().await != without_commit {
                assert!(is_held, "{write}; {read}");
                telling_reads += 1;
            }
        }
        assert!(telling_reads > 0, "{write}");
    }
}
