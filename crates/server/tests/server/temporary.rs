//! Temporary objects over a session's life. `schedules/temporary.txt` has their semantics.

use crate::node::{Node, code, until};

const CHURN: &str = "
    CREATE TEMP TABLE mine (id serial PRIMARY KEY, kind text); CREATE INDEX ON mine (kind);
    CREATE FUNCTION pg_temp.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
    CREATE TRIGGER g BEFORE INSERT ON mine FOR EACH ROW EXECUTE FUNCTION pg_temp.f();
    CREATE TEMP VIEW v AS TABLE t; INSERT INTO mine DEFAULT VALUES; TRUNCATE mine";

#[tokio::test]
async fn a_session_that_ends_gives_back_its_pages_and_holds_nothing_up() {
    let node = Node::writer();
    let (ending, other) = (node.client().await, node.client().await);
    let fill = "CREATE TEMP TABLE big AS SELECT md5(i::text) FROM generate_series(1, 50000) i";
    ending.batch_execute(&format!("CREATE TABLE t (a int); {CHURN}; {fill}")).await.unwrap();
    let filled = node.volume.pages_with_contents();
    drop(ending);
    until(async || node.volume.pages_with_contents() < filled / 4).await;
    other.batch_execute("DROP TABLE t").await.unwrap();
}

#[tokio::test]
async fn a_session_can_make_and_drop_thousands_of_temporary_functions() {
    let node = Node::writer();
    let client = node.client().await;
    let churn = "DO $$ BEGIN FOR i IN 1..3000 LOOP
        EXECUTE format('CREATE FUNCTION pg_temp.f() RETURNS int RETURN %s', i);
        ASSERT pg_temp.f() = i; DROP FUNCTION pg_temp.f; COMMIT;
    END LOOP; END $$";
    client.batch_execute(churn).await.unwrap();
}

#[tokio::test]
async fn a_session_whose_ddl_has_met_anothers_temporary_view_shares_no_plan_with_it() {
    let node = Node::writer();
    let (owner, other) = (node.client().await, node.client().await);
    let permanent = "CREATE TABLE base (); CREATE TABLE t AS SELECT 'permanent' AS kind";
    other.batch_execute(permanent).await.unwrap();
    let temporary =
        "CREATE TEMP VIEW v AS TABLE base; CREATE TEMP TABLE t AS SELECT 'temporary' AS kind";
    owner.batch_execute(temporary).await.unwrap();

    other.batch_execute("BEGIN; SAVEPOINT s").await.unwrap();
    assert_eq!(code(other.batch_execute("DROP TABLE base").await), "2BP01");
    other.batch_execute("ROLLBACK TO s; DROP TABLE IF EXISTS absent").await.unwrap();

    let (owner, other) = ((&owner, "temporary"), (&other, "permanent"));
    for (query, order) in [("TABLE t", [owner, other]), ("SELECT kind FROM t", [other, owner])] {
        for (client, expected) in order {
            let kind: String = client.query_one(query, &[]).await.unwrap().get(0);
            assert_eq!(kind, expected, "{query}");
        }
    }
}

#[tokio::test]
async fn read_committed_is_not_failed_by_another_sessions_temporary_ddl() {
    let node = Node::writer();
    let (owner, other) = (node.client().await, node.client().await);
    owner.batch_execute("CREATE TABLE base (); CREATE TEMP VIEW v AS TABLE base").await.unwrap();
    other.batch_execute("BEGIN; SAVEPOINT s").await.unwrap();
    assert_eq!(code(other.batch_execute("DROP TABLE base").await), "2BP01");
    other.batch_execute("ROLLBACK TO s").await.unwrap();

    let commits = async {
        for n in 0..300 {
            let both = format!("CREATE TABLE p{n} (); CREATE TEMP TABLE t{n} ()");
            owner.batch_execute(&both).await.unwrap();
        }
    };
    let statements = async {
        let many = "DO $$ BEGIN FOR i IN 1..100 LOOP DROP TABLE IF EXISTS absent; END LOOP; END $$";
        loop {
            other.batch_execute(many).await.unwrap();
        }
    };
    tokio::select! {
        () = commits => {}
        () = statements => {}
    }
}
