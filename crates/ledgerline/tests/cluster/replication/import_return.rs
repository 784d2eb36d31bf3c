//! `import --return`: what it refuses, and what it does when Ledgerline is gone or an earlier release closed the source.

use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed, until};

use super::import::{failure, import};
use super::import_finish::{STATE, on_source, until_held};
use super::{servers, until_caught_up, until_true};

const CLOSED: &str = "0|{default_transaction_read_only=on}";
const LEFTOVERS: &str =
    "SELECT tgname FROM pg_trigger UNION ALL SELECT subname FROM pg_subscription
    UNION ALL SELECT nspname FROM pg_namespace WHERE nspname ~ '^ledgerline'";

/// Runs `sql` on the closed source, as an operator would.
async fn as_operator(postgres: &Postgres, sql: &str) -> String {
    let theirs = connect(&postgres.dsn).await.unwrap();
    query(&theirs, "SET default_transaction_read_only = off").await.unwrap();
    query(&theirs, sql).await.unwrap()
}

/// Has the source follow with the statement that a call has `printed`.
pub(super) async fn follow(from: &str, to: &str, printed: &str) {
    let statement = &printed[printed.find("CREATE SUBSCRIPTION").expect(printed)..];
    let theirs = connect(from).await.unwrap();
    query(&theirs, "SET default_transaction_read_only = off").await.unwrap();
    if query(&theirs, "SHOW is_superuser").await.unwrap() == "on" {
        // PostgreSQL would wait five seconds before it starts each worker.
        query(&theirs, "ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'").await.unwrap();
        query(&theirs, "SELECT pg_reload_conf()").await.unwrap();
    }
    query(&theirs, &statement.lines().next().unwrap().replace('…', to)).await.unwrap();
}

pub(super) async fn move_in(cluster: &Cluster, postgres: &Postgres, schema: &str) {
    on_source(postgres, schema).await;
    succeed(&mut import(cluster, postgres, "")).await;
    let printed = succeed(&mut import(cluster, postgres, "--finish --way-back")).await;
    follow(&postgres.dsn, &cluster.dsn, &printed).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_lacks_anything_stays_closed_and_ledgerline_stays_in_use() {
    let (cluster, postgres, _) = servers().await;
    let schema =
        "CREATE TABLE t (id serial PRIMARY KEY); ALTER DATABASE ledgerline CONNECTION LIMIT 40";
    on_source(&postgres, schema).await;
    let refused = async |flags: &str, part: &str| {
        let printed = failure(import(&cluster, &postgres, flags)).await;
        assert!(printed.contains(part), "{part}: {printed}");
        printed
    };
    let on_ledgerline = async |sql: &str| query(&cluster.writer().await, sql).await.unwrap();
    let stays = async |part: &str| {
        let printed = refused("--return", part).await;
        assert_eq!(on_source(&postgres, STATE).await, CLOSED);
        on_ledgerline("INSERT INTO t DEFAULT VALUES").await;
        printed
    };
    refused("--return", "the source is open").await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    refused("--return", "an import is under way").await;
    succeed(&mut import(&cluster, &postgres, "--finish --way-back")).await;
    follow(&postgres.dsn, &cluster.dsn, &stays("does not follow Ledgerline yet").await).await;
    refused("--return --accept-loss", "leave out --accept-loss").await;
    refused("--return --database postgres", "check --database").await;

    let late = "CREATE TABLE late (id int PRIMARY KEY); CREATE SEQUENCE tickets";
    on_ledgerline(late).await;
    assert!(stays("public.late: only Ledgerline").await.contains("public.tickets"));
    as_operator(&postgres, late).await;
    on_ledgerline("INSERT INTO late VALUES (nextval('tickets'))").await;

    until_caught_up(&cluster.writer().await).await;
    on_ledgerline("ALTER TABLE t ADD fee int DEFAULT 7").await;
    refused("--return --skip-comparison", "public.t.fee: only Ledgerline").await;
    as_operator(&postgres, "ALTER TABLE t ADD fee numeric DEFAULT 7").await;
    refused("--return --skip-comparison", "it is integer on Ledgerline, and numeric on").await;
    as_operator(&postgres, "ALTER TABLE t DROP fee").await;
    on_ledgerline("ALTER TABLE t DROP fee").await;

    // Somebody else consumes a commit, of which PostgreSQL says nothing.
    until_caught_up(&cluster.writer().await).await;
    as_operator(&postgres, "ALTER SUBSCRIPTION way_back DISABLE").await;
    stays("is disabled").await;
    until_true(&cluster.writer().await, "SELECT NOT active FROM pg_replication_slots").await;
    on_ledgerline("SELECT pg_replication_slot_advance('way_back', pg_current_wal_lsn())").await;
    as_operator(&postgres, "ALTER SUBSCRIPTION way_back ENABLE").await;
    assert!(stays("public.t: only Ledgerline has 3").await.contains("takes writes again"));
    as_operator(&postgres, "SET session_replication_role = replica; INSERT INTO t VALUES (3)")
        .await;

    for _ in 0..2 {
        succeed(&mut import(&cluster, &postgres, "--return")).await;
    }
    refused("--abort", "Ledgerline stays closed").await;
    assert_eq!(on_source(&postgres, STATE).await, "40|");
    let next = "INSERT INTO t DEFAULT VALUES RETURNING id, nextval('tickets'), (TABLE late)";
    assert_eq!(on_source(&postgres, next).await, "5|2|1");
    assert_eq!(on_source(&postgres, LEFTOVERS).await, "");
    assert_eq!(on_ledgerline("SELECT slot_name FROM pg_replication_slots").await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_with_loss_closes_the_database_that_the_source_first_moved_to_and_opens_the_source()
 {
    let (cluster, postgres, [ours, _]) = servers().await;
    on_source(&postgres, "CREATE TABLE t (id int PRIMARY KEY)").await;
    query(&ours, "CREATE DATABASE second").await.unwrap();
    for flags in ["", "--finish", "--database second", "--database second --finish"] {
        succeed(&mut import(&cluster, &postgres, flags)).await;
    }
    let elsewhere = import(&cluster, &postgres, "--return --accept-loss --database second");
    assert!(failure(elsewhere).await.contains("check --database"));
    succeed(&mut import(&cluster, &postgres, "--return --accept-loss")).await;
    on_source(&postgres, "INSERT INTO t VALUES (1)").await;
    let refusal =
        cluster.writer().await.batch_execute("INSERT INTO t VALUES (2)").await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "25006");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_setting_that_a_dump_takes_from_a_closed_database_closes_no_other() {
    let (cluster, postgres, _) = servers().await;
    move_in(&cluster, &postgres, "CREATE TABLE t (id int PRIMARY KEY)").await;
    succeed(&mut import(&cluster, &postgres, "--return")).await;
    let ours = cluster.writer().await;
    let closing =
        "SELECT quote_literal(option_value) FROM pg_db_role_setting, pg_options_to_table(setconfig)
        WHERE option_name = 'ledgerline.closed_by'";
    let value = query(&ours, closing).await.unwrap();
    query(&ours, "CREATE DATABASE restored").await.unwrap();
    query(&ours, &format!("ALTER DATABASE restored SET ledgerline.closed_by TO {value}"))
        .await
        .unwrap();
    let restored = format!("{}/restored", cluster.dsn.rsplit_once('/').unwrap().0);
    query(&connect(&restored).await.unwrap(), "CREATE TABLE t ()").await.unwrap();
    assert!(query(&ours, "INSERT INTO t VALUES (1)").await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_was_overtaken_by_an_abort_does_not_open_the_source() {
    let (cluster, postgres, _) = servers().await;
    move_in(&cluster, &postgres, "CREATE TABLE t (id serial PRIMARY KEY)").await;
    let (holder, watcher) = (connect(&postgres.dsn).await.unwrap(), connect(&postgres.dsn).await);
    // This holds the call in its comparison.
    query(&holder, "BEGIN READ WRITE; LOCK t").await.unwrap();
    let overtake = async {
        until_held(&watcher.unwrap(), "COPY%").await;
        succeed(&mut import(&cluster, &postgres, "--abort")).await;
        query(&cluster.writer().await, "SELECT nextval('t_id_seq')").await.unwrap();
        query(&holder, "ROLLBACK").await.unwrap();
    };
    let (printed, ()) = tokio::join!(failure(import(&cluster, &postgres, "--return")), overtake);
    assert!(printed.contains("another call"), "{printed}");
    assert_eq!(on_source(&postgres, STATE).await, CLOSED);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_ledgerline_the_source_opens_only_if_the_loss_is_accepted() {
    let (cluster, postgres, _) = servers().await;
    let schema = "CREATE TABLE up (id serial PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE high PARTITION OF up FOR VALUES IN (3); CREATE TABLE low PARTITION OF up DEFAULT;
        CREATE TABLE down (id int GENERATED ALWAYS AS IDENTITY (INCREMENT -2) PRIMARY KEY);
        CREATE TABLE ahead (id serial PRIMARY KEY); INSERT INTO ahead VALUES (1); SELECT setval('ahead_id_seq', 9);
        CREATE TABLE first (id serial PRIMARY KEY); CREATE SEQUENCE tickets;
        ALTER DATABASE ledgerline CONNECTION LIMIT 40";
    move_in(&cluster, &postgres, schema).await;
    let ours = cluster.writer().await;
    let writes =
        "INSERT INTO up SELECT FROM generate_series(1, 3); INSERT INTO first DEFAULT VALUES;
        INSERT INTO down SELECT FROM generate_series(1, 3)";
    query(&ours, writes).await.unwrap();
    until_caught_up(&ours).await;
    cluster.run("down").await;

    failure(import(&cluster, &postgres, "--return")).await;
    assert_eq!(on_source(&postgres, STATE).await, CLOSED);
    let printed = succeed(&mut import(&cluster, &postgres, "--return --accept-loss")).await;
    for part in ["lacks whatever Ledgerline committed after", "public.tickets has come"] {
        assert!(printed.contains(part), "{part}: {printed}");
    }
    let draw = "SELECT nextval('up_id_seq'), nextval('down_id_seq'), nextval('ahead_id_seq'), nextval('first_id_seq')";
    assert_eq!(on_source(&postgres, draw).await, "4|-7|10|2");
    assert_eq!(on_source(&postgres, &format!("{STATE}; {LEFTOVERS}")).await, "40|");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_an_earlier_release_closed_returns_with_more_sequences_than_it_has_locks() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let settings = [
        "wal_level=logical",
        "max_locks_per_transaction=10",
        "max_connections=20",
        "shared_buffers=16MB",
    ];
    let postgres = Postgres::start_with(&cluster.site, &settings).await;
    let schema =
        "CREATE TABLE t (id serial PRIMARY KEY); ALTER DATABASE ledgerline CONNECTION LIMIT 40";
    move_in(&cluster, &postgres, schema).await;
    let sequences = "DO $$ BEGIN FOR n IN 1..1200 LOOP
        EXECUTE format('CREATE SEQUENCE s%s', n); IF n % 40 = 0 THEN COMMIT; END IF; END LOOP; END $$";
    as_operator(&postgres, sequences).await;
    let ours = cluster.writer().await;
    query(&ours, sequences).await.unwrap();
    let draw_all = "SELECT count(nextval('s' || n)) FROM generate_series(1, 1200) n";
    query(&ours, &format!("INSERT INTO t DEFAULT VALUES; {draw_all}")).await.unwrap();
    let theirs = connect(&postgres.dsn).await.unwrap();
    let at_once = query(&theirs, &format!("BEGIN READ WRITE; {draw_all}")).await.unwrap_err();
    assert_eq!(at_once.code().unwrap().code(), "53200");
    drop(theirs);

    // That release kept no note of the source's limit, and its triggers moved the sequences at the first insert.
    let earlier = "COMMENT ON FUNCTION ledgerline_closed.refuse() IS NULL;
        CREATE SCHEMA ledgerline_way_back; CREATE SEQUENCE ledgerline_way_back.written;
        CREATE FUNCTION ledgerline_way_back.before_insert() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN RAISE division_by_zero; END';
        CREATE TRIGGER ledgerline_way_back BEFORE INSERT ON t EXECUTE FUNCTION ledgerline_way_back.before_insert()";
    as_operator(&postgres, earlier).await;
    succeed(&mut import(&cluster, &postgres, "--return")).await;
    let next = "INSERT INTO t DEFAULT VALUES RETURNING id, nextval('s1'), nextval('s1200')";
    assert_eq!(on_source(&postgres, &format!("{next}; {STATE}; {LEFTOVERS}")).await, "2|2|2\n40|");
}

#[tokio::test(flavor = "multi_thread")]
async fn abort_drops_the_triggers_that_a_failed_finish_has_left() {
    let (cluster, postgres, [_, theirs]) = servers().await;
    query(&theirs, "CREATE TABLE t (id int PRIMARY KEY)").await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let left = "CREATE SCHEMA ledgerline_closed;
        CREATE FUNCTION ledgerline_closed.refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
        CREATE TRIGGER ledgerline_closed BEFORE INSERT ON t EXECUTE FUNCTION ledgerline_closed.refuse()";
    query(&theirs, left).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--abort")).await;
    assert_eq!(query(&theirs, LEFTOVERS).await.unwrap(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_superusers_client_that_comes_back_during_the_pause_does_not_hold_it_up() {
    let (cluster, postgres, _) = servers().await;
    on_source(&postgres, "CREATE TABLE t (id int PRIMARY KEY)").await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let watcher = connect(&postgres.create_database("other").await).await.unwrap();
    let hold_the_table = async {
        until_true(&watcher, "SELECT bool_or(datconnlimit = 0) FROM pg_database").await;
        loop {
            let client = until("it answers", async || connect(&postgres.dsn).await.ok()).await;
            query(&client, "BEGIN READ WRITE; DELETE FROM t; SELECT pg_sleep(600)").await.ok();
        }
    };
    let mut finish = import(&cluster, &postgres, "--finish");
    tokio::select! {
        _ = succeed(&mut finish) => {}
        () = hold_the_table => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_with_loss_closes_no_namesake_in_another_cluster() {
    let (cluster, postgres, _) = servers().await;
    for flags in ["", "--finish"] {
        succeed(&mut import(&cluster, &postgres, flags)).await;
    }
    let other = cluster.annex(1);
    let shape = "--storage-nodes 6 --groups 4 --replicas 0 --journal-mb 64 --cache-mb 64";
    other.run(&format!("up --detach --port {} {shape}", other.site.first_port)).await;
    let printed = succeed(&mut import(&other, &postgres, "--return --accept-loss")).await;
    assert!(printed.contains("Ledgerline was not closed"), "{printed}");
    query(&connect(&other.status().await.dsn).await.unwrap(), "CREATE TABLE t ()").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_with_loss_opens_the_source_though_ledgerline_cannot_be_closed() {
    let (cluster, postgres, [ours, _]) = servers().await;
    for flags in ["", "--finish"] {
        succeed(&mut import(&cluster, &postgres, flags)).await;
    }
    // The closing waits for this transaction.
    query(&ours, "BEGIN; ALTER DATABASE ledgerline SET search_path = public").await.unwrap();
    let printed = succeed(&mut import(&cluster, &postgres, "--return --accept-loss")).await;
    assert!(printed.contains("Ledgerline was not closed"), "{printed}");
    on_source(&postgres, "CREATE TABLE t ()").await;
}
