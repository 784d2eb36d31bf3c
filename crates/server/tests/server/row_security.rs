//! What row security does beyond PostgreSQL's answers, which the scripts and schedules compare.

use tokio_postgres::Client;

use crate::node::{Node, ask, code};

/// Returns a session that sees only the even ids.
async fn tenant(node: &Node) -> Client {
    let client = node.client().await;
    let script = "CREATE ROLE app;
        CREATE TABLE t (id int PRIMARY KEY, tenant int, email text, balance int CHECK (balance >= 0));
        ALTER TABLE t ALTER balance SET (commutative = true);
        INSERT INTO t SELECT g, g % 2, 'u' || g, 10 FROM generate_series(1, 100) g;
        CREATE INDEX by_email ON t (email); CREATE INDEX by_lower ON t (lower(email));
        GRANT ALL ON t TO app;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING (tenant = current_setting('app.tenant')::int);
        SET app.tenant = 0; SET ROLE app";
    client.batch_execute(script).await.unwrap();
    client
}

#[tokio::test]
async fn a_look_up_under_a_policy_uses_its_index() {
    let node = Node::writer();
    let client = tenant(&node).await;
    for (sql, index) in [
        ("SELECT * FROM t WHERE id = 2", "t_pkey"),
        ("SELECT * FROM t WHERE id IN (2, 3)", "t_pkey"),
        ("SELECT * FROM t WHERE id = ANY ('{2,3}')", "t_pkey"),
        ("SELECT * FROM t WHERE id = current_setting('app.tenant')::int + 2 FOR UPDATE", "t_pkey"),
        ("SELECT * FROM (VALUES (1), (2)) v(k) JOIN t ON id = k + 1", "t_pkey"),
        ("SELECT * FROM t WHERE email LIKE 'u2%'", "by_email"),
        ("SELECT * FROM t WHERE lower(email) = 'u2'", "by_lower"),
        ("UPDATE t SET email = '' WHERE id = abs(2)", "t_pkey"),
        ("DELETE FROM t WHERE email = lower('U2')", "by_email"),
        ("MERGE INTO t USING (VALUES (2)) v(k) ON id = k WHEN MATCHED THEN DELETE", "t_pkey"),
    ] {
        let plan = ask(&client, &format!("EXPLAIN {sql}")).await;
        assert!(plan.contains(index) && plan.contains("Index Cond"), "{sql}\n{plan}");
    }
    let plan = ask(&client, "EXPLAIN SELECT max(id) FROM t").await;
    assert!(plan.contains("Limit") && plan.contains("Backward"), "{plan}");
    assert_eq!(ask(&client, "SELECT min(id), max(id) FROM t WHERE id < 100").await, "2|98");
}

#[tokio::test]
async fn explain_does_not_tell_a_hidden_row_from_a_missing_one() {
    let node = Node::writer();
    let client = tenant(&node).await;
    for sql in [
        "SELECT * FROM t WHERE email = 'u?'",
        "SELECT count(*) FROM t WHERE lower(email) = 'u?'",
        "SELECT * FROM t a JOIN t b ON b.id = a.id WHERE a.id = ?",
        "SELECT (SELECT email FROM t WHERE id = g) FROM generate_series(?, ?) g",
        "UPDATE t SET balance = 1 WHERE id = ?",
        "DELETE FROM t WHERE email = 'u?'",
    ] {
        let explain = async |id: &str| {
            let sql = sql.replace('?', id);
            let sql = format!("EXPLAIN (ANALYZE, TIMING false, SUMMARY false) {sql}");
            ask(&client, &sql).await.replace(id, "?")
        };
        assert_eq!(explain("73").await, explain("7373").await);
    }
}

#[tokio::test]
async fn no_error_depends_on_a_hidden_row() {
    let node = Node::writer();
    let client = tenant(&node).await;
    let probe = "SELECT id FROM t WHERE id = 3 AND (email = 'u3' AND 1 / $1 = 1 OR balance < 0)";
    assert!(client.query(probe, &[&0]).await.unwrap().is_empty());
    for condition in ["t.email::int = 0", "t.email = 'u3'", "t.email = 'other'"] {
        let upsert = "INSERT INTO t VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET balance = 0";
        assert_eq!(
            code(client.batch_execute(&format!("{upsert} WHERE {condition}")).await),
            "42501"
        );
    }
}

#[tokio::test]
async fn increments_obey_policies_and_still_do_not_queue() {
    let node = Node::writer();
    let (first, second) = (tenant(&node).await, node.client().await);
    let add = "UPDATE t SET balance = balance + 5 WHERE id = $1";
    ask(&first, "BEGIN").await;
    ask(&second, "SET app.tenant = 0; SET ROLE app").await;
    for client in [&first, &second] {
        assert_eq!(client.execute(add, &[&2]).await.unwrap(), 1);
        assert_eq!(client.execute(add, &[&3]).await.unwrap(), 0);
    }
    ask(&first, "COMMIT; RESET ROLE").await;
    ask(&first, "CREATE POLICY cap ON t AS RESTRICTIVE WITH CHECK (balance <= 20)").await;
    assert_eq!(code(second.execute(add, &[&2]).await), "42501");
    assert_eq!(ask(&first, "SELECT balance FROM t WHERE id IN (2, 3)").await, "20\n10");
}

#[tokio::test]
async fn sessions_that_share_a_plan_each_see_their_own_rows() {
    let node = Node::writer();
    let (even, odd, owner) = (tenant(&node).await, node.client().await, node.client().await);
    ask(&odd, "SET app.tenant = 1; SET ROLE app").await;
    for _ in 0..3 {
        for (client, ids) in [(&owner, "1\n2"), (&even, "2"), (&odd, "1")] {
            assert_eq!(ask(client, "SELECT id FROM t WHERE id < 3").await, ids);
        }
    }
}

#[tokio::test]
async fn a_role_cannot_take_itself_off_a_policy() {
    let node = Node::writer();
    let client = tenant(&node).await;
    ask(&node.client().await, "CREATE POLICY r ON t AS RESTRICTIVE TO app USING (false)").await;
    assert_eq!(code(client.batch_execute("DROP OWNED BY app").await), "42501");
}

#[tokio::test]
async fn a_rename_that_a_policy_cannot_follow_is_refused() {
    let node = Node::writer();
    let client = node.client().await;
    let script =
        "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int, e e); CREATE TABLE m (k int);
        CREATE POLICY label ON t USING (e = 'a');
        CREATE POLICY p ON t USING (id IN (SELECT k FROM m a JOIN m b USING (k)))";
    ask(&client, script).await;
    assert_eq!(code(client.batch_execute("ALTER TYPE e RENAME VALUE 'a' TO 'b'").await), "0A000");
    assert_eq!(code(client.batch_execute("ALTER TABLE m RENAME k TO j").await), "0A000");
}

#[tokio::test]
async fn a_write_through_a_roles_own_view_tests_nothing_that_the_role_may_not_read() {
    let node = Node::writer();
    let client = tenant(&node).await;
    let script = "RESET ROLE; CREATE POLICY any_row ON t FOR DELETE USING (true); SET ROLE app;
        CREATE TEMP VIEW probe AS SELECT id, balance FROM t WHERE id = 1 AND email::int = 1;
        CREATE TEMP VIEW above AS SELECT * FROM probe";
    client.batch_execute(script).await.unwrap();
    assert_eq!(client.execute("DELETE FROM probe", &[]).await.unwrap(), 0);

    client.batch_execute("RESET ROLE; REVOKE SELECT ON t FROM app; SET ROLE app").await.unwrap();
    for sql in ["DELETE FROM probe", "UPDATE above SET balance = 1"] {
        let error = client.batch_execute(sql).await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "42501", "{sql}");
    }
}

#[tokio::test]
async fn a_keys_action_quotes_no_row_that_its_caller_cannot_read() {
    let node = Node::writer();
    let client = node.client().await;
    let script = "CREATE ROLE app;
        CREATE TABLE plans (id int PRIMARY KEY); INSERT INTO plans VALUES (1); GRANT ALL ON plans TO app;
        CREATE TABLE accounts (id int PRIMARY KEY REFERENCES plans ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE cards (account int NOT NULL CHECK (account < 9)
            REFERENCES accounts ON DELETE SET NULL ON UPDATE CASCADE, number text);
        INSERT INTO accounts VALUES (1); INSERT INTO cards VALUES (1, '4111')";
    client.batch_execute(script).await.unwrap();
    let read = "RESET ROLE; GRANT SELECT ON cards TO app; SET ROLE app";
    let hide = "RESET ROLE; ALTER TABLE cards ENABLE ROW LEVEL SECURITY; SET ROLE app";
    for (step, is_quoted) in
        [("SET ROLE app", false), (read, true), (hide, false), ("RESET ROLE", true)]
    {
        client.batch_execute(step).await.unwrap();
        for sql in ["DELETE FROM plans", "UPDATE plans SET id = 9"] {
            let error = client.batch_execute(sql).await.unwrap_err();
            let detail = error.as_db_error().unwrap().detail().unwrap_or_default();
            assert_eq!(detail.contains("4111"), is_quoted, "{step}: {sql}: {error:?}");
        }
    }
}
