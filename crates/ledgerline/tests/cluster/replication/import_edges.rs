//! Sources whose sequences, types or settings are easy for `import --finish` to get wrong.

use std::cell::Cell;

use ledgerline_testbed::{connect, query, succeed};

use super::import::{failure, import};
use super::import_finish::on_source;
use super::import_return::follow;
use super::{assert_same_rows, servers};

#[tokio::test(flavor = "multi_thread")]
async fn a_materialized_view_keeps_a_null_that_its_domain_forbids() {
    let (cluster, postgres, [ours, _]) = servers().await;
    let schema = "CREATE DOMAIN key AS int NOT NULL; CREATE TABLE t (id key PRIMARY KEY);
        CREATE MATERIALIZED VIEW m AS SELECT array_agg(id) FROM (SELECT) one LEFT JOIN t ON true";
    on_source(&postgres, schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
    assert_eq!(query(&ours, "TABLE m").await.unwrap(), "{NULL}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_only_database_moves_with_its_materialized_views() {
    let (cluster, postgres, [ours, _]) = servers().await;
    let schema = "CREATE MATERIALIZED VIEW one AS SELECT 1;
        ALTER DATABASE ledgerline SET default_transaction_read_only = on";
    on_source(&postgres, schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
    assert_eq!(query(&ours, "TABLE one").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_refuses_types_options_and_further_rules_that_only_the_source_has() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let schema = "CREATE TYPE state AS ENUM ('open'); CREATE TYPE pair AS (a int);
        CREATE DOMAIN cents AS int; CREATE DOMAIN code AS text; CREATE DOMAIN fee AS int;
        CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n < 100)); CREATE VIEW v AS TABLE t;
        CREATE UNIQUE INDEX once ON t (n) WHERE id > 0; CREATE UNIQUE INDEX ON t (abs(id))";
    query(&theirs, schema).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let changes = [
        ("ALTER VIEW v SET (security_invoker)", "view public.v: only the source"),
        ("ALTER TYPE state ADD VALUE 'paid'", "type public.state: only the source"),
        (
            "DROP TYPE pair; CREATE TYPE pair AS (a int, b int)",
            "column b of public.pair: only the source",
        ),
        ("ALTER DOMAIN cents ADD CHECK (VALUE > 0)", "on type public.cents: only the source"),
        ("ALTER DOMAIN code SET NOT NULL", "type public.code: only the source"),
        ("ALTER DOMAIN fee SET DEFAULT 1", "type public.fee: only the source"),
        ("ALTER TABLE t ADD CHECK (n > 0)", "constraint t_n_check1 on public.t: only the source"),
        ("CREATE UNIQUE INDEX ON t (abs(n))", "index public.t_abs_idx1: only the source"),
        (
            "DROP INDEX once; CREATE UNIQUE INDEX once ON t (n)",
            "index public.once: only Ledgerline has predicate",
        ),
    ];
    let script = changes.map(|(sql, _)| sql).join(";");
    query(&theirs, &script).await.unwrap();
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    for (_, part) in changes {
        assert!(printed.contains(part), "{part}: {printed}");
    }
    query(&ours, &script).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_superuser_who_asks_for_read_write_commits_nothing_that_the_move_lacks() {
    let (cluster, postgres, [ours, _]) = servers().await;
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY HASH (id);
        CREATE TABLE leaf PARTITION OF t FOR VALUES WITH (MODULUS 1, REMAINDER 0)";
    on_source(&postgres, schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let try_write = async |sql: &str| {
        let client = connect(&postgres.dsn).await.ok()?;
        query(&client, &format!("BEGIN READ WRITE; {sql}; COMMIT")).await.ok()
    };
    let has_moved = Cell::new(false);
    let load = async {
        for id in (1..).take_while(|_| !has_moved.get()) {
            try_write(&format!("INSERT INTO t VALUES ({id})")).await;
        }
    };
    let finish = async {
        succeed(&mut import(&cluster, &postgres, "--finish")).await;
        has_moved.set(true);
    };
    tokio::join!(load, finish);
    let unset = "SET default_transaction_read_only = off; INSERT INTO t VALUES (-1)";
    for sql in ["INSERT INTO leaf VALUES (0)", "DELETE FROM t", "TRUNCATE leaf", unset] {
        assert_eq!(try_write(sql).await, None, "{sql}");
    }
    // PostgreSQL stores a setting as it was spelled.
    for spelling in ["true", "1", "'ON'", "yes"] {
        let set =
            format!("ALTER DATABASE ledgerline SET default_transaction_read_only = {spelling}");
        try_write(&set).await.unwrap();
        assert_eq!(try_write("DELETE FROM t").await, None, "{spelling}");
    }
    assert_same_rows(&ours, &connect(&postgres.dsn).await.unwrap(), &["t"]).await;

    // Release 0.2.0 printed this, which leaves the triggers. They stop no write, and no later import.
    let open = "ALTER DATABASE ledgerline RESET default_transaction_read_only;
        ALTER DATABASE ledgerline CONNECTION LIMIT -1; INSERT INTO t VALUES (0)";
    try_write(open).await.unwrap();
    query(&ours, "DROP TABLE t").await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let triggers = "SELECT count(*) FROM pg_trigger";
    assert_eq!(query(&ours, triggers).await.unwrap(), "0");
    let printed = succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
    for sql in ["DELETE FROM t", unset] {
        assert_eq!(try_write(sql).await, None, "{sql}");
    }
    follow(&postgres.dsn, &cluster.dsn, &printed).await;
    succeed(&mut import(&cluster, &postgres, "--return")).await;
    assert_eq!(on_source(&postgres, &format!("DELETE FROM t; {triggers}")).await, "0");
}
