//! A role's open change of itself does not hold up its revocation.

use futures::future::join_all;

use crate::node::{Node, PASSWORD, USER, ask, code, connect};

const ROLES: &str = "CREATE ROLE payers; CREATE ROLE team IN ROLE payers;
    CREATE USER clerk PASSWORD '?' CREATEDB IN ROLE team; GRANT payers TO clerk WITH ADMIN OPTION";

/// Has the clerk leave `hold` open, and returns the node with the clerk's and a superuser's connections.
async fn held(hold: &str) -> (Node, [tokio_postgres::Client; 2]) {
    let node = Node::writer();
    let admin = node.client().await;
    ask(&admin, &ROLES.replace('?', PASSWORD)).await;
    let clerk = connect(&node.dsn().replace(&format!("user={USER}"), "user=clerk")).await.unwrap();
    ask(&clerk, &format!("BEGIN; {hold}")).await;
    (node, [clerk, admin])
}

#[tokio::test]
async fn a_revocation_ends_the_roles_session_that_is_in_its_way() {
    let holds = [
        "ALTER ROLE clerk SET work_mem = '8MB'",
        "ALTER ROLE clerk PASSWORD 'mine'",
        "REVOKE payers FROM clerk",
    ];
    let revocations = [
        "REVOKE team FROM clerk",
        "REVOKE ADMIN OPTION FOR payers FROM clerk",
        "ALTER ROLE clerk NOLOGIN",
        "ALTER ROLE clerk NOCREATEDB",
        "ALTER ROLE clerk PASSWORD 'new'",
        "ALTER ROLE clerk VALID UNTIL '2000-01-01'",
        "ALTER ROLE clerk CONNECTION LIMIT 0",
    ];
    let crossed =
        holds.into_iter().flat_map(|hold| revocations.map(|revocation| (hold, revocation)));
    let others = [
        ("SET ROLE team; ALTER ROLE team SET work_mem = '8MB'", "REVOKE payers FROM team"),
        (
            "ALTER ROLE clerk IN DATABASE ledgerline SET work_mem = '8MB'",
            "REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC",
        ),
    ];
    join_all(crossed.chain(others).map(async |(hold, revocation)| {
        let (_node, [clerk, admin]) = held(hold).await;
        ask(&admin, &format!("SET lock_timeout = '60s'; {revocation}")).await;
        assert!(clerk.batch_execute("COMMIT").await.is_err(), "{hold}; {revocation}");
    }))
    .await;
}

#[tokio::test]
async fn a_grant_to_another_role_does_not_hold_up_that_roles_revocation() {
    let revocations = [
        "ALTER ROLE teller NOLOGIN",
        "ALTER ROLE teller PASSWORD 'new'",
        "REVOKE staff FROM teller",
        "DROP ROLE teller",
    ];
    join_all(revocations.map(async |revocation| {
        let (_node, [clerk, admin]) = held("SELECT").await;
        ask(&admin, "CREATE ROLE staff; CREATE USER teller PASSWORD 'old' IN ROLE staff").await;
        ask(&clerk, "GRANT payers TO teller").await;
        ask(&admin, &format!("SET lock_timeout = '60s'; {revocation}")).await;
        assert!(clerk.batch_execute("COMMIT").await.is_err(), "{revocation}");
    }))
    .await;
}

#[tokio::test]
async fn other_changes_and_other_roles_sessions_are_waited_for() {
    let (node, [clerk, admin]) = held("ALTER ROLE clerk SET work_mem = '8MB'").await;
    let (colleague, other) = (node.client().await, node.client().await);
    ask(&colleague, "BEGIN; ALTER ROLE team SET work_mem = '8MB'").await;
    let (widened, revoked) = tokio::join!(
        admin.batch_execute("SET lock_timeout = '1s'; ALTER ROLE clerk CREATEROLE"),
        other.batch_execute("SET lock_timeout = '1s'; REVOKE payers FROM team"),
    );
    assert_eq!([code(widened), code(revoked)], ["55P03"; 2]);
    ask(&clerk, "COMMIT").await;
    ask(&colleague, "COMMIT").await;
}

#[tokio::test]
async fn dropping_a_role_ends_its_session_that_is_in_the_way() {
    let holds = [
        "ALTER ROLE clerk PASSWORD 'mine'",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO team",
    ];
    join_all(holds.map(async |hold| {
        let (_node, [clerk, admin]) = held(hold).await;
        ask(&admin, "SET lock_timeout = '60s'; DROP ROLE clerk").await;
        assert!(clerk.batch_execute("COMMIT").await.is_err(), "{hold}");
    }))
    .await;
}

/// Each case is what the role `rival` is given, what the clerk leaves open, and what the rival then runs.
#[tokio::test]
async fn a_role_ends_no_session_that_it_could_not_signal_or_that_loses_nothing() {
    let own = "ALTER ROLE clerk SET work_mem = '8MB'";
    let of_team = "SET ROLE team; ALTER ROLE team SET work_mem = '8MB'";
    let cases = [
        ("GRANT team TO rival", of_team, "SET ROLE team; ALTER ROLE team PASSWORD 'new'"),
        ("ALTER ROLE rival CREATEROLE", of_team, "ALTER ROLE team PASSWORD 'new'"),
        ("GRANT team TO rival WITH ADMIN OPTION", own, "REVOKE team FROM clerk"),
        (
            "GRANT rival TO clerk; ALTER ROLE clerk CREATEROLE",
            "ALTER ROLE rival NOLOGIN",
            "ALTER ROLE rival PASSWORD 'new'",
        ),
        (
            "ALTER DATABASE ledgerline OWNER TO rival",
            "ALTER ROLE clerk IN DATABASE ledgerline SET work_mem = '8MB'",
            "REVOKE TEMP ON DATABASE ledgerline FROM PUBLIC",
        ),
        ("ALTER ROLE rival CREATEROLE; CREATE SCHEMA AUTHORIZATION clerk", own, "DROP ROLE clerk"),
    ];
    join_all(cases.map(async |(given, hold, attempt)| {
        let (node, [clerk, admin]) = held("COMMIT").await;
        let roles =
            format!("CREATE USER rival PASSWORD '{PASSWORD}'; ALTER ROLE team PASSWORD 'old'");
        ask(&admin, &format!("{roles}; {given}")).await;
        let rival =
            connect(&node.dsn().replace(&format!("user={USER}"), "user=rival")).await.unwrap();
        ask(&clerk, &format!("BEGIN; {hold}")).await;
        let outcome = rival.batch_execute(&format!("SET lock_timeout = '2s'; {attempt}")).await;
        assert_eq!(code(outcome), "55P03", "{given}; {attempt}");
        ask(&clerk, "COMMIT").await;
    }))
    .await;
}
