//! What `import --finish` brings besides the tables' rows, and what it leaves behind however it ends.

use std::process::Stdio;

use ledgerline_source::{ConnInfo, Connection, Mode};
use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed, until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio_postgres::Client;

use super::import::{failure, import};
use super::{assert_same_rows, servers, until_true};

pub(super) const STATE: &str = "SELECT datconnlimit, setconfig FROM pg_database d
    LEFT JOIN pg_db_role_setting ON setdatabase = d.oid WHERE datname = current_database()";

/// The pause ends every session of the source, so each call has its own.
pub(super) async fn on_source(postgres: &Postgres, sql: &str) -> String {
    query(&connect(&postgres.dsn).await.unwrap(), sql).await.unwrap()
}

pub(super) async fn until_held(side: &Client, pattern: &str) {
    let is_held = format!(
        "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '{pattern}'"
    );
    until_true(side, &is_held).await;
}

/// `hangups` is an option of `env`, since a test may itself run under `nohup`.
fn start_finish(cluster: &Cluster, postgres: &Postgres, hangups: &str) -> Child {
    let finish = import(cluster, postgres, "--finish --way-back").into_std();
    let mut command = Command::new("env");
    command
        .arg(format!("--{hangups}-signal=HUP"))
        .arg(finish.get_program())
        .args(finish.get_args());
    command.envs(finish.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.current_dir(finish.get_current_dir().unwrap_or(".".as_ref()));
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    // Nobody reads what it prints, as when its terminal has gone.
    child.stdout.take();
    child
}

fn despite_event_trigger(mut call: Command, name: &str) -> Command {
    for object in [format!("event trigger {name}"), format!("routine pg_catalog.{name}()")] {
        call.args(["--accept-difference", &object]);
    }
    call
}

fn send(child: &Child, signal: Signal) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_source_is_as_it_was_after_a_hangup_or_after_a_kill_and_an_abort() {
    let (cluster, postgres, [ours, _]) = servers().await;
    on_source(&postgres, "CREATE SEQUENCE s; ALTER DATABASE ledgerline CONNECTION LIMIT 40").await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let holder = cluster.writer().await;
    query(&holder, "BEGIN; ALTER SEQUENCE s RESTART").await.unwrap();
    let watcher = connect(&postgres.create_database("other").await).await.unwrap();
    for signal in [Signal::HUP, Signal::QUIT, Signal::KILL] {
        let mut child = start_finish(&cluster, &postgres, "default");
        until_true(&watcher, "SELECT bool_or(datconnlimit = 0) FROM pg_database").await;
        send(&child, signal);
        until("the command ends", async || child.try_wait().unwrap()).await;
        if signal == Signal::KILL {
            succeed(&mut import(&cluster, &postgres, "--abort")).await;
        }
        assert_eq!(on_source(&postgres, STATE).await, "40|", "{signal:?}");
    }
    assert_eq!(query(&ours, "SELECT subname FROM pg_subscription").await.unwrap(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn abort_drops_the_way_back_of_a_finish_that_failed_and_keeps_that_of_one_that_moved() {
    const WAY_BACK: &str =
        "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication";
    let (cluster, postgres, [ours, _]) = servers().await;
    // This fails the command's last step in the pause.
    let refuse =
        "CREATE FUNCTION pg_catalog.refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            ASSERT current_query() !~ 'has_moved.:true'; END $$;
        CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION refuse()";
    succeed(&mut import(&cluster, &postgres, "")).await;
    on_source(&postgres, refuse).await;
    failure(despite_event_trigger(import(&cluster, &postgres, "--finish --way-back"), "refuse"))
        .await;
    assert_eq!(query(&ours, WAY_BACK).await.unwrap(), "way_back\nway_back");
    succeed(&mut import(&cluster, &postgres, "--abort")).await;
    assert_eq!(query(&ours, WAY_BACK).await.unwrap(), "");

    on_source(&postgres, "DROP FUNCTION refuse CASCADE; CREATE SEQUENCE s").await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let holder = cluster.writer().await;
    query(&holder, "BEGIN; ALTER SEQUENCE s RESTART").await.unwrap();
    let mut child = start_finish(&cluster, &postgres, "ignore");
    until_held(&ours, "%setval%").await;
    send(&child, Signal::HUP);
    // It is held before its last step, so that it can be killed between the move and the tidying.
    let theirs = connect(&postgres.dsn).await.unwrap();
    let lock = "SELECT pg_advisory_lock(hashtextextended(pubname, 0)) FROM pg_publication";
    query(&theirs, lock).await.unwrap();
    query(&holder, "ROLLBACK").await.unwrap();
    until_held(&theirs, "%pg_advisory_xact_lock%").await;
    query(&holder, "BEGIN; ALTER SUBSCRIPTION ledgerline_import DISABLE").await.unwrap();
    drop(theirs);
    until_held(&ours, "DROP SUBSCRIPTION%").await;
    child.kill().await.unwrap();
    let end = "SELECT count(pg_terminate_backend(pid)) = 0 FROM pg_stat_activity
        WHERE query LIKE 'DROP SUBSCRIPTION%'";
    until_true(&ours, end).await;
    query(&holder, "ROLLBACK").await.unwrap();
    // The subscription has outlived the move, and must not bring back what the way back writes on the source.
    let is_halted = "SELECT last_error LIKE '%stop_lsn%' FROM pg_stat_subscription_stats";
    until_true(&ours, is_halted).await;
    let printed = succeed(&mut import(&cluster, &postgres, "--abort")).await;
    assert!(printed.contains("has moved the database"), "{printed}");
    assert_eq!(query(&ours, WAY_BACK).await.unwrap(), "way_back\nway_back");
    assert_eq!(on_source(&postgres, STATE).await, "0|{default_transaction_read_only=on}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_is_durable_on_a_source_whose_commits_are_asynchronous() {
    let (cluster, postgres, _) = servers().await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let watch =
        "CREATE FUNCTION pg_catalog.watch() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            ASSERT current_query() !~ 'has_moved' OR current_query() !~ 'COMMENT ON PUBLICATION'
                OR current_setting('synchronous_commit') <> 'off'; END $$;
        CREATE EVENT TRIGGER watch ON ddl_command_start EXECUTE FUNCTION watch();
        ALTER ROLE CURRENT_USER SET synchronous_commit = off";
    on_source(&postgres, watch).await;
    succeed(&mut despite_event_trigger(import(&cluster, &postgres, "--finish"), "watch")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finish_that_wakes_after_another_has_moved_the_database_changes_nothing() {
    let (cluster, postgres, [ours, _]) = servers().await;
    // Sequences are set in several scripts, and the first call is held in the first of them.
    let each = |sql: &str| String::from_iter((0..60).map(|n| sql.replace('#', &n.to_string())));
    on_source(&postgres, &each("CREATE SEQUENCE s#;")).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let holder = cluster.writer().await;
    query(&holder, &format!("BEGIN; {}", each("ALTER SEQUENCE s# RESTART;"))).await.unwrap();
    let mut first = start_finish(&cluster, &postgres, "default");
    until_held(&ours, "%setval%").await;
    send(&first, Signal::STOP);
    query(&holder, "ROLLBACK").await.unwrap();

    succeed(&mut import(&cluster, &postgres, "--finish")).await;
    query(&ours, &each("SELECT nextval('s#');")).await.unwrap();
    send(&first, Signal::CONT);
    assert!(!first.wait().await.unwrap().success());
    let repeated =
        "SELECT count(*) FROM pg_class WHERE CASE relkind WHEN 'S' THEN nextval(oid) <> 2 END";
    assert_eq!(query(&ours, repeated).await.unwrap(), "0");
    assert_eq!(query(&ours, "SELECT pubname FROM pg_publication").await.unwrap(), "");
    assert_eq!(on_source(&postgres, STATE).await, "0|{default_transaction_read_only=on}");
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_refuses_whatever_was_changed_on_the_source_alone() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let schema = "CREATE ROLE app LOGIN; CREATE ROLE gone; CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff;
        CREATE ROLE barred LOGIN; CREATE ROLE rotated PASSWORD 'old'; CREATE ROLE tenant;
        CREATE TABLE t (id int PRIMARY KEY, n int); GRANT SELECT, UPDATE (n) ON t TO app;
        CREATE POLICY own ON t TO app USING (true); CREATE FUNCTION f() RETURNS int RETURN 1;
        CREATE POLICY other ON t USING (n > 0); CREATE VIEW leak AS TABLE t;
        CREATE TABLE bills (month bigint PRIMARY KEY) PARTITION BY RANGE (month);
        CREATE TABLE first PARTITION OF bills FOR VALUES FROM (-1) TO (4)";
    query(&theirs, schema).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let changes = [
        ("DROP ROLE gone", "role gone: the source has dropped"),
        ("CREATE ROLE late", "role late: only the source"),
        ("ALTER ROLE barred NOLOGIN", "role barred: in Ledgerline it has other attributes"),
        ("REVOKE staff FROM clerk", "role clerk: in Ledgerline it has other memberships"),
        (
            "ALTER ROLE rotated PASSWORD 'new'",
            "role rotated: in Ledgerline it has another password",
        ),
        ("ALTER ROLE tenant IN DATABASE ledgerline SET app.id = 2", "role tenant: in Ledgerline"),
        ("REVOKE SELECT ON t FROM app", "public.t: only Ledgerline has SELECT for app"),
        ("REVOKE UPDATE (n) ON t FROM app", "only Ledgerline has UPDATE on column n for app"),
        (
            "REVOKE ALL ON FUNCTION f FROM PUBLIC",
            "public.f(): only Ledgerline has EXECUTE for PUBLIC",
        ),
        (
            "GRANT CREATE ON SCHEMA public TO app",
            "schema public: only the source has CREATE for app",
        ),
        ("ALTER TABLE bills OWNER TO app", "public.bills: only the source has ownership for app"),
        ("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app", "SELECT on its new objects"),
        ("ALTER TABLE t ENABLE ROW LEVEL SECURITY", "only the source has relrowsecurity"),
        ("DROP POLICY own ON t", "only Ledgerline has the permissive policy own"),
        ("ALTER TABLE t ADD UNIQUE (n)", "constraint t_n_key on public.t: only the source"),
        (
            "ALTER POLICY other ON t USING (n > 1)",
            "policy other on public.t: only the source has USING",
        ),
        (
            "ALTER TABLE t ALTER n SET DEFAULT 1",
            "column n of public.t: only the source has default",
        ),
        (
            "CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2",
            "routine public.f(): only the source",
        ),
        ("DROP VIEW leak", "view public.leak: only the source has dropped"),
        ("CREATE UNIQUE INDEX ON t (id, n)", "index public.t_id_n_idx: only the source"),
        ("CREATE VIEW v AS TABLE t", "public.v: only the source has it"),
        (
            "ALTER TABLE bills DETACH PARTITION first;
             ALTER TABLE bills ATTACH PARTITION first FOR VALUES FROM (-1) TO (7)",
            "public.first: only the source has bound",
        ),
    ];
    let script = changes.map(|(sql, _)| sql).join(";");
    query(&theirs, &script).await.unwrap();
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    for (_, part) in changes {
        assert!(printed.contains(part), "{part}: {printed}");
    }
    let verifier = "SELECT rolpassword FROM pg_authid WHERE rolname = 'rotated'";
    let alike = format!(
        "{script}; ALTER ROLE rotated PASSWORD '{}'",
        query(&theirs, verifier).await.unwrap()
    );
    let harmless = "ALTER ROLE app PASSWORD 'given'; ALTER ROLE app SET work_mem = '1MB';
        CREATE ROLE local IN ROLE staff; GRANT ALL ON t TO local; CREATE INDEX ON t (n);
        CREATE TABLE own (id int); GRANT ALL ON own TO app";
    query(&ours, &format!("{alike}; {harmless}")).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn views_and_rights_are_those_that_the_source_had_in_the_pause() {
    let (cluster, postgres, [ours, _]) = servers().await;
    let schema = "CREATE ROLE app; CREATE DOMAIN cents AS numeric(9, 2);
        CREATE TABLE t (id int PRIMARY KEY, n cents, \"system_user\" char(3)[], note json);
        INSERT INTO t VALUES (1, 100, '{a,NULL}', '\"\\t\"'), (2, NULL, NULL, NULL);
        CREATE MATERIALIZED VIEW stale AS TABLE t; ALTER MATERIALIZED VIEW stale OWNER TO app;
        CREATE MATERIALIZED VIEW fresh AS SELECT id, n FROM t; CREATE UNIQUE INDEX ON fresh (id);
        CREATE MATERIALIZED VIEW emptied AS TABLE t; CREATE MATERIALIZED VIEW last AS SELECT random();
        UPDATE t SET n = 7; ALTER DOMAIN cents ADD CHECK (VALUE < 9) NOT VALID";
    on_source(&postgres, schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let holder = cluster.writer().await;
    let before_pause = async |sql: &str| {
        until_held(&ours, "%REFRESH%").await;
        on_source(&postgres, sql).await;
        query(&holder, "ROLLBACK").await.unwrap();
    };
    let (hold, grant) = ("BEGIN; DROP MATERIALIZED VIEW last", "GRANT SELECT ON t TO app");
    query(&holder, hold).await.unwrap();
    let (printed, ()) =
        tokio::join!(failure(import(&cluster, &postgres, "--finish")), before_pause(grant));
    assert!(printed.contains("SELECT for app") && printed.contains("writes again"), "{printed}");

    query(&ours, grant).await.unwrap();
    query(&holder, hold).await.unwrap();
    let refresh = "REFRESH MATERIALIZED VIEW CONCURRENTLY fresh; REFRESH MATERIALIZED VIEW emptied WITH NO DATA";
    let mut finish = import(&cluster, &postgres, "--finish");
    tokio::join!(succeed(&mut finish), before_pause(refresh));
    let populated = "(SELECT relname, relispopulated FROM pg_class WHERE relkind = 'm')";
    let theirs = connect(&postgres.dsn).await.unwrap();
    assert_same_rows(&ours, &theirs, &["stale", "fresh", "last", populated]).await;
    let refreshed = query(&ours, "REFRESH MATERIALIZED VIEW stale; SELECT max(n) FROM stale");
    assert_eq!(refreshed.await.unwrap(), "7.00");
    query(&ours, "SET ROLE app; SET ledgerline.refresh_query = 'SELECT 1'").await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_refuses_a_source_that_would_go_on_writing() {
    let (cluster, postgres, [_, theirs]) = servers().await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let writers = format!(
        "CREATE SUBSCRIPTION feed CONNECTION '{}' PUBLICATION p WITH (connect = false);
         ALTER SUBSCRIPTION feed ENABLE; ALTER ROLE ledgerline SET default_transaction_read_only = no",
        postgres.dsn
    );
    query(&theirs, &writers).await.unwrap();
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    for writer in ["subscription feed", "role ledgerline"] {
        assert!(printed.contains(&format!("{writer}: it would go on writing")), "{printed}");
    }
    query(&theirs, "ALTER SUBSCRIPTION feed DISABLE; ALTER ROLE ledgerline RESET ALL")
        .await
        .unwrap();
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_way_back_that_the_source_could_not_follow_is_refused_before_the_move() {
    let (cluster, postgres, _) = servers().await;
    let from = postgres.create_database_with("old", "TEMPLATE template0 ENCODING 'LATIN1'").await;
    let schema = "CREATE TABLE plain (body json); CREATE TABLE nested (bodies json[]);
        CREATE TABLE fine (body jsonb); CREATE TABLE keyed (id int PRIMARY KEY, body json);
        CREATE DOMAIN cents AS int; ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID;";
    let full = ["plain", "nested", "fine", "keyed"]
        .map(|it| format!("ALTER TABLE {it} REPLICA IDENTITY FULL;"));
    query(&connect(&from).await.unwrap(), &(schema.to_owned() + &full.concat())).await.unwrap();
    let call = |flags: &str| cluster.command(&format!("import --from {from} {flags}"));
    assert!(failure(call("--check")).await.contains("add --accept-locale-change LATIN1"));
    let checked = succeed(&mut call("--check --accept-locale-change LATIN1")).await;
    succeed(&mut call("--accept-locale-change LATIN1")).await;
    let refused = failure(call("--finish --way-back")).await;
    for part in ["encoding LATIN1", "public.plain", "public.nested", "domain public.cents"] {
        assert!(checked.contains(part) && refused.contains(part), "{checked}{refused}");
    }
    assert!(refused.contains("4 problems") && !refused.contains("Stopping"), "{refused}");
    succeed(&mut call("--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ddl_in_the_documented_order_lets_an_import_finish() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    query(&theirs, "CREATE TABLE t (id int PRIMARY KEY, old int)").await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    query(&ours, "ALTER TABLE t ADD added int").await.unwrap();
    query(&theirs, "INSERT INTO t VALUES (0); ALTER TABLE t ADD added int").await.unwrap();
    for (id, change) in [(1, "DROP old"), (2, "RENAME added TO n"), (3, "RENAME TO u")] {
        query(&theirs, &format!("INSERT INTO t VALUES ({id})")).await.unwrap();
        let table = if id == 3 { "u" } else { "t" };
        let change = format!("ALTER TABLE t {change}");
        query(&theirs, &format!("{change}; INSERT INTO {table} VALUES (-{id})")).await.unwrap();
        until_true(&ours, &format!("SELECT max(id) = {id} FROM t")).await;
        query(&ours, &change).await.unwrap();
    }
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
    assert_eq!(query(&ours, "SELECT count(*) FROM u").await.unwrap(), "7");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_the_source_empties_during_the_comparison_is_compared_again() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    query(&theirs, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await.unwrap();
    // These come first, and are as many as are compared at once.
    let others: Vec<_> = (0..8).map(|it| format!("a{it}")).collect();
    for table in &others {
        query(&theirs, &format!("CREATE TABLE {table} (id int PRIMARY KEY)")).await.unwrap();
    }
    succeed(&mut import(&cluster, &postgres, "")).await;
    let holder = cluster.writer().await;
    query(&holder, &format!("BEGIN; LOCK {}", others.join(", "))).await.unwrap();
    let empty = async {
        until_held(&ours, "COPY%").await;
        query(&theirs, "TRUNCATE t; INSERT INTO t VALUES (2)").await.unwrap();
        query(&holder, "ROLLBACK").await.unwrap();
    };
    let mut finish = import(&cluster, &postgres, "--finish");
    let (printed, ()) = tokio::join!(succeed(&mut finish), empty);
    assert!(printed.contains("compared again"), "{printed}");
    assert_eq!(query(&ours, "TABLE t").await.unwrap(), "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_pause_holds_no_table_while_it_waits_for_another_and_leaves_no_wait_behind() {
    let (cluster, postgres, _) = servers().await;
    let schema = "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY);
        CREATE TABLE c (id int PRIMARY KEY)";
    on_source(&postgres, schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    let watcher = connect(&postgres.create_database("other").await).await.unwrap();
    // The pause does not end a sender's transaction.
    let info = ConnInfo::parse(&postgres.dsn).unwrap();
    let mut sender = Connection::open(&info, Mode::Replication).await.unwrap();
    sender.execute("BEGIN; DELETE FROM public.b").await.unwrap();
    let mut child = start_finish(&cluster, &postgres, "default");
    let locks = "FROM pg_locks WHERE mode = 'ShareRowExclusiveLock'";
    until_true(&watcher, &format!("SELECT count(*) = 1 AND NOT bool_or(granted) {locks}")).await;
    send(&child, Signal::INT);
    until("the command ends", async || child.try_wait().unwrap()).await;
    until_true(&watcher, &format!("SELECT count(*) = 0 {locks}")).await;
    on_source(&postgres, "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)").await;
    sender.execute("ROLLBACK").await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finish_drops_more_triggers_than_the_source_has_locks() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let settings = [
        "wal_level=logical",
        "max_locks_per_transaction=10",
        "max_connections=20",
        "shared_buffers=16MB",
    ];
    let postgres = Postgres::start_with(&cluster.site, &settings).await;
    let schema = "CREATE SEQUENCE s; DO $$ BEGIN FOR n IN 0..19 LOOP
        EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', n); END LOOP; END $$";
    on_source(&postgres, schema).await;
    succeed(&mut import(&cluster, &postgres, "")).await;
    // These stand for what an earlier pause has left on as many tables.
    let left = "CREATE SCHEMA ledgerline_closed;
        CREATE FUNCTION ledgerline_closed.refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
        DO $$ BEGIN FOR n IN 1..1200 LOOP
            EXECUTE format('CREATE TRIGGER left%s BEFORE INSERT ON t%s EXECUTE FUNCTION ledgerline_closed.refuse();
                ALTER TABLE t%2$s DISABLE TRIGGER left%1$s', n, n % 20);
        END LOOP; END $$";
    on_source(&postgres, left).await;
    let at_once = "DROP SCHEMA ledgerline_closed CASCADE";
    let refusal = query(&connect(&postgres.dsn).await.unwrap(), at_once).await.unwrap_err();
    assert_eq!(refusal.code().unwrap().code(), "53200");
    // It refuses its value within the pause.
    let ours = cluster.writer().await;
    query(&ours, "ALTER SEQUENCE s MINVALUE 2 START 2 RESTART").await.unwrap();
    let mut finish = import(&cluster, &postgres, "--finish");
    finish.args(["--accept-difference", "sequence public.s"]);
    let printed = failure(finish).await;
    assert!(printed.contains("out of bounds") && printed.contains("writes again"), "{printed}");
    assert_eq!(on_source(&postgres, "SELECT count(*) FROM pg_trigger").await, "0");
}
