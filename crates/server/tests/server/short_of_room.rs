//! What clients may do while storage is nearly full.

use crate::node::Node;

#[tokio::test]
async fn a_small_insert_leaves_the_reserve_alone_while_standbys_cannot_be_dropped() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute("CREATE TABLE t AS SELECT 1 AS id").await.unwrap();
    node.volume.keep_standbys();
    node.volume.set_short_of_room(true);
    assert_eq!(crate::node::code(client.batch_execute("INSERT INTO t VALUES (2)").await), "53100");
    client.batch_execute("DELETE FROM t").await.unwrap();
}

#[tokio::test]
async fn nothing_may_grow_the_volume_and_everything_that_shrinks_it_works() {
    let node = Node::writer();
    let client = node.client().await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2);
                 CREATE TABLE u AS TABLE t; CREATE TABLE v AS TABLE t; CREATE INDEX i ON v (n)";
    client.batch_execute(setup).await.unwrap();

    node.volume.set_short_of_room(true);
    for grows in [
        "INSERT INTO t VALUES (3, 3)",
        "UPDATE t SET n = 0",
        "CREATE TABLE w AS TABLE t",
        "CREATE INDEX ON t (n)",
        "ALTER TABLE t ALTER n TYPE text",
    ] {
        let error = client.batch_execute(grows).await.expect_err(grows);
        assert_eq!(error.code().map(|code| code.code()), Some("53100"), "{grows}");
    }
    let shrinks =
        "SELECT * FROM t; DELETE FROM t WHERE id = 1; DROP INDEX i; TRUNCATE u; DROP TABLE v";
    client.batch_execute(shrinks).await.unwrap();

    node.volume.set_short_of_room(false);
    client.batch_execute("INSERT INTO t VALUES (3, 3)").await.unwrap();
}

#[tokio::test]
async fn no_way_of_updating_a_row_goes_into_the_reserve() {
    let node = Node::writer();
    let client = node.client().await;
    let setup = "CREATE TABLE t (id int PRIMARY KEY, sum bigint NOT NULL, n int);
        INSERT INTO t SELECT g, 0, 0 FROM generate_series(1, 3000) g;
        ALTER TABLE t ALTER sum SET (commutative = true)";
    client.batch_execute(setup).await.unwrap();
    node.volume.set_short_of_room(true);
    for set in ["sum = sum + 1", "n = n + 1"] {
        for rows in ["id = 1", "id IN (1, 2)", "id + 0 > 2990"] {
            let update = format!("UPDATE t SET {set} WHERE {rows}");
            assert_eq!(crate::node::code(client.batch_execute(&update).await), "53100", "{update}");
        }
        client.batch_execute(&format!("UPDATE t SET {set} WHERE id = 0")).await.unwrap();
    }
}
