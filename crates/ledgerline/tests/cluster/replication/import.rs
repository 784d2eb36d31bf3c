//! `ledgerline import`, from a real PostgreSQL.

use std::cell::{Cell, RefCell};
use std::process::Stdio;

use futures::future::join_all;
use ledgerline_testbed::{Cluster, Postgres, connect, query, run, succeed, until, workload};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

use super::{assert_same_rows, until_caught_up, until_true};

const PAYERS: usize = 4;
const TABLES: [&str; 5] = ["accounts", "payments", "entries", "fares", "notes"];
const BESIDE_FAREPATH: &str = "
    INSERT INTO accounts SELECT g, 'city', 0 FROM generate_series(1, 50) g;
    INSERT INTO accounts SELECT 1000 + g, 'driver', 0 FROM generate_series(0, 199) g;
    INSERT INTO accounts SELECT 100000 + g, 'rider', 100000000 FROM generate_series(0, 49999) g;
    CREATE ROLE app LOGIN PASSWORD 'pin';
    ALTER ROLE app SET search_path = public, other;
    CREATE TABLE notes (id serial PRIMARY KEY, account bigint REFERENCES accounts);
    ALTER TABLE notes OWNER TO app;
    INSERT INTO notes (account) VALUES (1), (2);
    CREATE MATERIALIZED VIEW kinds AS SELECT DISTINCT kind FROM accounts";

pub(super) fn import(cluster: &Cluster, postgres: &Postgres, flags: &str) -> Command {
    let mut command = cluster.command(&format!("import --from {} {flags}", postgres.dsn));
    command.env("PGPASSWORD", "source-secret");
    command
}

fn payment(id: u64) -> String {
    format!(
        "SELECT pay_ride({id}, {}, {}, {}, 500)",
        100_000 + id * 7919 % 50_000,
        1000 + id % 200,
        1 + id % 50
    )
}

/// Runs a command that must fail, and returns all that it printed.
pub(super) async fn failure(mut command: Command) -> String {
    let output = run(&mut command).await;
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success(), "{printed}");
    printed
}

#[tokio::test]
async fn the_schema_is_the_sources_in_a_shell_that_is_set_up_for_another_server() {
    let (cluster, postgres, [ours, theirs]) = super::servers().await;
    query(&theirs, "CREATE FUNCTION fee() RETURNS int RETURN 20").await.unwrap();
    let shell = [("PGHOSTADDR", "no address"), ("PGSERVICE", "none"), ("PGOPTIONS", "-c no=such")];
    succeed(import(&cluster, &postgres, "").envs(shell)).await;
    assert_eq!(query(&ours, "SELECT fee()").await.unwrap(), "20");
}

#[tokio::test(flavor = "multi_thread")]
async fn farepath_moves_in_under_load_and_through_crashes_of_both_sides_and_can_go_back() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 2").await;
    let mut postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    let dsn = postgres.dsn.clone();
    let [schema, check] =
        ["schema.sql", "check.sql"].map(|it| std::fs::read_to_string(workload(it)).unwrap());
    query(&connect(&dsn).await.unwrap(), &(schema + BESIDE_FAREPATH)).await.unwrap();

    // The payers connect again whatever happens, so only the import can stop their writes.
    let (acknowledged, last_id, has_moved) =
        (RefCell::new(Vec::new()), Cell::new(0), Cell::new(false));
    let pay = async || {
        while !has_moved.get() {
            let client = until("the source answers", async || connect(&dsn).await.ok()).await;
            let ids = std::iter::repeat_with(|| last_id.replace(last_id.get() + 1) + 1);
            for id in ids {
                let Ok(_) = query(&client, &payment(id)).await else { break };
                acknowledged.borrow_mut().push(id.to_string());
            }
        }
    };
    let pay_more = async || {
        let goal = acknowledged.borrow().len() + 300;
        until("more is paid", async || (acknowledged.borrow().len() >= goal).then_some(())).await;
    };
    let kill_writer = async || {
        let status = cluster.until_status("there is a writer", |it| it.writable).await;
        cluster.kill(&[&status.writer().name]).await;
    };
    let move_in = async {
        pay_more().await;
        let fail_over_early = async {
            until_true(
                &cluster.writer().await,
                "SELECT count(*) > 0 FROM pg_replication_origin_status",
            )
            .await;
            kill_writer().await;
        };
        let mut start = import(&cluster, &postgres, "");
        tokio::join!(succeed(&mut start), fail_over_early);
        assert!(query(&cluster.writer().await, &check).await.unwrap().ends_with("|0|0|0"));
        kill_writer().await;
        pay_more().await;
        postgres.crash_and_restart().await;
        pay_more().await;
        // The command does not retry its first connection.
        cluster.writer().await;
        let printed = succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
        assert!(printed.contains("Both sides have the same"), "{printed}");
        println!("{printed}");
        has_moved.set(true);
    };
    tokio::join!(join_all((0..PAYERS).map(|_| pay())), move_in);

    let (writer, source) = (cluster.writer().await, connect(&dsn).await.unwrap());
    let ids = acknowledged.into_inner().join(",");
    let lost = format!("SELECT unnest('{{{ids}}}'::bigint[]) EXCEPT SELECT id FROM payments");
    assert_eq!(query(&writer, &lost).await.unwrap(), "");
    assert!(query(&writer, &check).await.unwrap().ends_with("|0|0|0"));
    assert_same_rows(&writer, &source, &TABLES).await;
    let role = "(SELECT a.rolpassword, rolconfig FROM pg_authid a JOIN pg_roles USING (rolname) WHERE rolname = 'app')";
    assert_same_rows(&writer, &source, &["kinds", role]).await;
    let left =
        "SELECT slot_name FROM pg_replication_slots UNION SELECT pubname FROM pg_publication";
    assert_eq!(query(&source, left).await.unwrap(), "");
    for name in ["db-1", "db-2", "db-3"] {
        assert!(!cluster.log(name).contains("source-secret"));
    }

    assert_eq!(
        query(&writer, "INSERT INTO notes (account) VALUES (3) RETURNING id").await.unwrap(),
        query(&source, "SELECT last_value + 1 FROM notes_id_seq").await.unwrap()
    );
    query(&writer, &payment(last_id.get() + 1)).await.unwrap();
    query(&source, "SET default_transaction_read_only = off").await.unwrap();
    let back = format!(
        "CREATE SUBSCRIPTION way_back CONNECTION '{}' PUBLICATION way_back
         WITH (create_slot = false, copy_data = false)",
        cluster.dsn
    );
    query(&source, &back).await.unwrap();
    until_caught_up(&writer).await;
    assert_same_rows(&writer, &source, &TABLES).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_lists_every_refusal_and_moves_nothing_while_the_sides_differ() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    let (writer, source) = (cluster.writer().await, connect(&postgres.dsn).await.unwrap());
    let schema =
        "CREATE TABLE good (id int PRIMARY KEY, note text); INSERT INTO good VALUES (1, 'a');
        CREATE TABLE places (id int PRIMARY KEY, at point);
        CREATE TABLE keyless (id int);
        CREATE TABLE derived (n int, id int GENERATED ALWAYS AS (-n) STORED PRIMARY KEY);
        CREATE RULE silent AS ON DELETE TO keyless DO ALSO NOTIFY gone";
    query(&source, schema).await.unwrap();
    let printed = failure(import(&cluster, &postgres, "")).await;
    for part in [
        "CREATE TABLE public.places",
        "public.keyless: the source",
        "CREATE RULE silent",
        "public.derived: its replica identity",
    ] {
        assert!(printed.contains(part), "{printed}");
    }
    query(&source, "DROP TABLE places, keyless, derived").await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--check")).await;
    assert_eq!(query(&writer, "SELECT to_regclass('good')").await.unwrap(), "");

    succeed(&mut import(&cluster, &postgres, "")).await;
    let later = "CREATE TABLE later (id int PRIMARY KEY)";
    query(&source, &format!("{later}; INSERT INTO later VALUES (1)")).await.unwrap();
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    assert!(printed.contains("the import lacks public.later"), "{printed}");
    query(&writer, &format!("{later}; UPDATE good SET note = 'b'")).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    for part in ["only the source has 1\ta", "only Ledgerline has 1\tb", "1 tables differ"] {
        assert!(printed.contains(part), "{printed}");
    }
    query(&source, "INSERT INTO good VALUES (2)").await.unwrap();
    until_true(&writer, "SELECT count(*) = 2 FROM good").await;
    succeed(&mut import(&cluster, &postgres, "--abort")).await;
    until_true(&source, "SELECT count(*) = 0 FROM pg_replication_slots").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finish_that_fails_or_is_interrupted_leaves_the_source_in_use_and_can_be_repeated() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start_with(&cluster.site, &["wal_level=logical"]).await;
    // The pause ends every session of the source.
    let on_source =
        async |sql: &str| query(&connect(&postgres.dsn).await.unwrap(), sql).await.unwrap();
    let (writer, holder) = (cluster.writer().await, cluster.writer().await);
    let write = "INSERT INTO outbox DEFAULT VALUES";
    on_source(
        "CREATE ROLE app LOGIN; CREATE MATERIALIZED VIEW one AS SELECT 1 AS n;
         CREATE TABLE outbox (id serial PRIMARY KEY, xact xid8 DEFAULT pg_current_xact_id())",
    )
    .await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    for (from, part) in [
        (postgres.create_database("other").await, "an import from another source"),
        (postgres.dsn.replace("ledgerline@", "app@"), "the login needs its rights"),
    ] {
        let printed = failure(cluster.command(&format!("import --from {from}"))).await;
        assert!(printed.contains(part), "{printed}");
    }

    // A missing sequence would be refused before the pause. This one refuses its value within it.
    query(&writer, "CREATE SEQUENCE late MINVALUE 2").await.unwrap();
    for (spoil, part, mend) in [
        ("SELECT lo_create(7)", "large objects", "SELECT lo_unlink(7)"),
        ("CREATE SEQUENCE late", "the source takes writes again", "DROP SEQUENCE late"),
    ] {
        on_source(spoil).await;
        let mut finish = import(&cluster, &postgres, "--finish");
        finish.args(["--accept-difference", "sequence public.late"]);
        let printed = failure(finish).await;
        assert!(printed.contains(part), "{printed}");
        on_source(&format!("{mend}; {write}")).await;
    }

    // The first lock holds the command before the pause, and the second within it.
    for (hold, waiter, signal, part) in [
        ("DROP MATERIALIZED VIEW one", "%REFRESH%", Signal::INT, "error: interrupted"),
        ("CREATE PUBLICATION way_back", "%way_back%", Signal::TERM, "writes again: interrupted"),
    ] {
        query(&holder, &format!("BEGIN; {hold}")).await.unwrap();
        let mut finish = import(&cluster, &postgres, "--finish --way-back");
        let mut child = finish.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let is_held = format!(
            "SELECT count(*) > 0 FROM pg_stat_activity
             WHERE wait_event_type = 'Lock' AND query LIKE '{waiter}'"
        );
        until_true(&writer, &is_held).await;
        kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
        until("the command ends", async || child.try_wait().unwrap()).await;
        let printed = String::from_utf8(child.wait_with_output().await.unwrap().stderr).unwrap();
        assert!(printed.contains(part), "{printed}");
        query(&holder, "ROLLBACK").await.unwrap();
        on_source(write).await;
        assert_eq!(on_source("SELECT max(datconnlimit) FROM pg_database").await, "-1");
    }

    succeed(&mut import(&cluster, &postgres, "--finish")).await;
    query(&writer, write).await.unwrap();
    let polled = "SELECT string_agg(id::text, ' ' ORDER BY xact) = '1 2 3 4 5' FROM outbox
        WHERE xact < pg_snapshot_xmin(pg_current_snapshot())";
    until_true(&writer, polled).await;
}
