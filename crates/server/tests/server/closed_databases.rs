//! A database that `ledgerline.closed_by` has closed takes no write from any session.

use crate::node::{Node, ask, code};

const WRITES: [&str; 11] = [
    "INSERT INTO t VALUES (2)",
    "BEGIN READ WRITE; UPDATE t SET id = 3",
    "WITH gone AS (DELETE FROM t RETURNING id) TABLE gone",
    "SELECT add()",
    "COPY t FROM STDIN",
    "TRUNCATE t",
    "SELECT nextval('s')",
    "SELECT setval('s', 9)",
    "ALTER SEQUENCE s RESTART",
    "CREATE TABLE u AS TABLE t",
    "DROP TABLE t",
];

#[tokio::test]
async fn a_closed_database_refuses_every_write_of_older_sessions_and_on_the_next_writer() {
    let node = Node::writer();
    let operator = node.client().await;
    let schema = "CREATE TABLE t (id int); INSERT INTO t VALUES (1); CREATE SEQUENCE s;
        CREATE FUNCTION add() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (4); END';
        CREATE ROLE owner; ALTER DATABASE ledgerline OWNER TO owner";
    ask(&operator, schema).await;
    let mut older = Vec::new();
    for _ in WRITES {
        let client = node.client().await;
        ask(&client, "BEGIN; INSERT INTO t VALUES (2); SELECT add(); ROLLBACK").await;
        older.push(client);
    }
    ask(&operator, "ALTER DATABASE ledgerline SET ledgerline.closed_by = 'a test'").await;
    for (client, sql) in older.iter().zip(WRITES) {
        assert_eq!(code(client.batch_execute(sql).await), "25006", "{sql}");
    }
    assert_eq!(code(operator.batch_execute("SET ledgerline.closed_by = ''").await), "55P02");
    ask(&operator, "SET ROLE owner; ALTER DATABASE ledgerline RESET ALL").await;
    let reopen = "ALTER DATABASE ledgerline RESET ledgerline.closed_by";
    assert_eq!(code(operator.batch_execute(reopen).await), "42501");

    let node = node.successor(ledgerline_server::engine_config(64 << 20));
    for sql in WRITES {
        assert_eq!(code(node.client().await.batch_execute(sql).await), "25006", "{sql}");
    }
    let client = node.client().await;
    assert_eq!(ask(&client, "TABLE t").await, "1");
    ask(&client, "ALTER ROLE owner PASSWORD 'rotated'").await;
    let shared =
        "ALTER ROLE owner RENAME TO former; ALTER DATABASE ledgerline OWNER TO CURRENT_USER;
        REVOKE CONNECT ON DATABASE ledgerline FROM former; COMMENT ON ROLE former IS 'gone'";
    ask(&client, shared).await;
    for sql in [
        "ALTER TABLE t RENAME TO u",
        "ALTER SCHEMA public OWNER TO former",
        "GRANT ALL ON t TO former",
    ] {
        assert_eq!(code(client.batch_execute(sql).await), "25006", "{sql}");
    }
    ask(&node.client().await, reopen).await;
    assert_eq!(ask(&client, "INSERT INTO t VALUES (nextval('s')) RETURNING id").await, "1");
}
