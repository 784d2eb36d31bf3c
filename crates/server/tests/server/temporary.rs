//! Temporary objects leave the shared catalog alone. `schedules/temporary.txt` has their semantics.

use ledgerline_engine::{Isolation, TreeId};

use crate::node::{Node, code, until};

const CHURN: &str = "CREATE TYPE pg_temp.e AS ENUM ('x');
    CREATE TEMP TABLE mine (id serial PRIMARY KEY, kind e); CREATE INDEX ON mine (kind);
    CREATE FUNCTION pg_temp.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
    CREATE TRIGGER g BEFORE INSERT ON mine FOR EACH ROW EXECUTE FUNCTION pg_temp.f();
    CREATE TEMP VIEW v AS TABLE t; INSERT INTO mine DEFAULT VALUES; TRUNCATE mine";

fn catalog_version(node: &Node) -> u64 {
    node.engine.connect(0).begin(Isolation::ReadCommitted).latest().unwrap().catalog_version()
}

#[tokio::test]
async fn making_and_dropping_them_neither_writes_the_catalog_nor_waits_for_its_header() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute("CREATE TABLE t (a int)").await.unwrap();
    let mut holder = node.engine.connect(0).begin(Isolation::ReadCommitted);
    holder.put(TreeId::CATALOG, &[0], b"never committed").await.unwrap();
    let before = catalog_version(&node);
    for statements in [CHURN, "DISCARD TEMP", CHURN] {
        client.batch_execute(statements).await.unwrap();
    }
    assert_eq!(catalog_version(&node), before);
}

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
async fn a_session_can_use_more_oids_than_one_block_has() {
    let node = Node::writer();
    let client = node.client().await;
    let churn = "DO $$ BEGIN FOR i IN 1..3000 LOOP
        EXECUTE format('CREATE FUNCTION pg_temp.f() RETURNS int RETURN %s', i);
        ASSERT pg_temp.f() = i; DROP FUNCTION pg_temp.f; COMMIT;
    END LOOP; END $$";
    client.batch_execute(churn).await.unwrap();
}

/// DDL takes in the overlays that name its object. A session with no overlay of its own then has the
/// very catalog that the overlay's owner has, though names mean other things to it.
#[tokio::test]
async fn a_session_that_has_taken_in_anothers_overlay_shares_no_plan_that_it_affects() {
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

/// The owner's commit discards the overlay's earlier versions, one of which another session may be
/// about to ask for, having just taken its snapshot.
#[tokio::test]
async fn read_committed_is_not_failed_by_commits_to_an_overlay_that_it_has_taken_in() {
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
