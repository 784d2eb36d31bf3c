//! `ledgerline import` through the strongest login of a managed PostgreSQL, which is no superuser.
//!
//! `PGBIN` and `PATH` choose another PostgreSQL.

use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed};
use tokio_postgres::Client;

use super::import::failure;
use super::servers;

/// The roles are modelled on Amazon RDS's. `master` is the customer's.
const PROVIDER: &str = "
    CREATE ROLE rdsadmin LOGIN SUPERUSER;
    ALTER ROLE rdsadmin SET default_transaction_read_only = off; ALTER ROLE rdsadmin SET exit_on_error = 0;
    CREATE ROLE rds_superuser; GRANT pg_monitor, pg_signal_backend, pg_checkpoint TO rds_superuser WITH ADMIN OPTION;
    CREATE ROLE master LOGIN CREATEDB CREATEROLE REPLICATION PASSWORD 'hidden' IN ROLE rds_superuser;
    DO $$ BEGIN IF to_regrole('pg_create_subscription') IS NOT NULL THEN
        GRANT pg_create_subscription, pg_use_reserved_connections TO rds_superuser;
    END IF; END $$";

/// Gives the server a provider's roles. Returns its version.
pub(super) async fn make_managed(superuser: &Client) -> u32 {
    query(superuser, PROVIDER).await.unwrap();
    query(superuser, "SHOW server_version_num").await.unwrap().parse::<u32>().unwrap() / 10_000
}

pub(super) fn as_role(dsn: &str, role: &str) -> String {
    dsn.replace("ledgerline@", &format!("{role}@"))
}

async fn managed_source() -> (Cluster, Postgres, String, u32) {
    let (cluster, postgres, [_, superuser]) = servers().await;
    let version = make_managed(&superuser).await;
    for sql in ["ALTER SYSTEM SET timezone = 'Asia/Tokyo'", "SELECT pg_reload_conf()"] {
        query(&superuser, sql).await.unwrap();
    }
    let dsn = postgres.create_database_with("shop", "OWNER master").await;
    (cluster, postgres, dsn, version)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_that_lacks_a_right_is_refused_before_anything_changes() {
    let (cluster, _postgres, dsn, _) = managed_source().await;
    let superuser = connect(&dsn).await.unwrap();
    let schema =
        "CREATE ROLE other; CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO master;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY";
    query(&superuser, schema).await.unwrap();
    let call = format!("import --from {}", as_role(&dsn, "master"));
    let state =
        "SELECT datacl, (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_trigger),
        (SELECT count(*) FROM pg_db_role_setting) FROM pg_database WHERE datname = 'shop'";
    for flags in ["", "--finish"] {
        for (spoil, part, fix) in [
            (
                "ALTER TABLE t OWNER TO other",
                "GRANT other TO master",
                "ALTER TABLE t OWNER TO master",
            ),
            (
                "ALTER TABLE t FORCE ROW LEVEL SECURITY",
                "hide rows",
                "ALTER TABLE t NO FORCE ROW LEVEL SECURITY",
            ),
            ("REVOKE TRIGGER ON t FROM master", "needs TRIGGER", "GRANT TRIGGER ON t TO master"),
            (
                "ALTER ROLE master NOREPLICATION",
                "cannot replicate",
                "ALTER ROLE master REPLICATION",
            ),
            (
                "REVOKE pg_signal_backend FROM rds_superuser",
                "GRANT pg_signal_backend",
                "GRANT pg_signal_backend TO rds_superuser WITH ADMIN OPTION",
            ),
        ] {
            let before = query(&superuser, &format!("{spoil}; {state}")).await.unwrap();
            let printed = failure(cluster.command(&format!("{call} {flags}"))).await;
            assert!(printed.contains(part), "{printed}");
            assert_eq!(query(&superuser, &format!("{fix}; {state}")).await.unwrap(), before);
        }
        cluster.run(&format!("{call} {flags}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_managed_source_is_closed_and_opened_again_and_what_is_not_carried_is_named() {
    let (cluster, _postgres, dsn, version) = managed_source().await;
    let from = as_role(&dsn, "master");
    let mut schema = "CREATE ROLE app LOGIN PASSWORD 'pin'; CREATE EXTENSION pgcrypto;
        GRANT CONNECT ON DATABASE shop TO app WITH GRANT OPTION;
        CREATE TABLE t (id serial PRIMARY KEY, note text, cents int); INSERT INTO t (cents) VALUES (5);
        ALTER TABLE t ALTER note SET STORAGE EXTERNAL, ALTER note SET COMPRESSION pglz, CLUSTER ON t_pkey;
        CREATE STATISTICS s ON id, cents FROM t; GRANT USAGE ON t_id_seq TO app;
        GRANT ALL ON t TO app; REVOKE DELETE, TRUNCATE ON t FROM app;"
        .to_owned();
    if version >= 18 {
        schema += "ALTER TABLE t ADD token uuid DEFAULT uuidv7(), ADD twice int GENERATED ALWAYS AS (cents * 2),
            ADD NOT NULL note NOT VALID; ALTER TABLE t RENAME cents TO amount;
            ALTER TABLE t ALTER amount SET NOT NULL; ALTER TABLE t RENAME amount TO cents;
            CREATE TABLE p (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY) PARTITION BY RANGE (id);
            CREATE TABLE leaf PARTITION OF p DEFAULT";
    }
    query(&connect(&from).await.unwrap(), &schema).await.unwrap();
    let call = format!("import --from {from}");
    let printed = succeed(&mut cluster.command(&call)).await;
    let mut parts = vec!["Role app will need a password", "STORAGE", "extended statistics"];
    if version >= 18 {
        parts.extend(["MAINTAIN", "virtual", "NOT VALID", "CREATEROLE", "pg_create_subscription"]);
    }
    assert!(parts.iter().all(|part| printed.contains(part)), "{printed}");
    let ours = cluster.writer().await;
    assert_eq!(query(&ours, "SHOW timezone").await.unwrap(), "Asia/Tokyo");
    let makes_roles = "SELECT rolcreaterole FROM pg_roles WHERE rolname = 'master'";
    assert_eq!(query(&ours, makes_roles).await.unwrap() == "t", version < 16);

    // The provider's session cannot be ended, and must neither hold the pause up nor write.
    let provider = connect(&as_role(&dsn, "rdsadmin")).await.unwrap();
    let rights = "SELECT unnest(datacl)::text FROM pg_database WHERE datname = 'shop' ORDER BY 1";
    let before = query(&provider, rights).await.unwrap();
    let write = "INSERT INTO t (note, cents) VALUES ('a', 1)";
    let app = connect(&as_role(&dsn, "app")).await.unwrap();
    query(&app, write).await.unwrap();
    if version < 16 {
        let printed = failure(cluster.command(&format!("{call} --finish --way-back"))).await;
        assert!(printed.contains("No --way-back for this login"), "{printed}");
        query(&app, write).await.unwrap();
    }
    let printed = succeed(&mut cluster.command(&format!("{call} --finish"))).await;
    assert!(printed.contains("Role app has no password"), "{printed}");
    assert!(query(&app, write).await.is_err() && connect(&as_role(&dsn, "app")).await.is_err());
    for client in [&provider, &connect(&from).await.unwrap()] {
        query(client, "SET default_transaction_read_only = off").await.unwrap();
        assert!(format!("{:?}", query(client, write).await.unwrap_err()).contains("is closed"));
    }
    let rows = "SET timezone = 'UTC'; SELECT * FROM t ORDER BY id";
    assert_eq!(query(&ours, rows).await.unwrap(), query(&provider, rows).await.unwrap());
    query(&ours, write).await.unwrap();
    if version >= 18 {
        query(&ours, "INSERT INTO leaf DEFAULT VALUES").await.unwrap();
    }
    assert_eq!(query(&ours, "INSERT INTO t (cents) VALUES (1)").await.is_err(), version >= 18);

    cluster.run(&format!("{call} --return --accept-loss")).await;
    assert_eq!(query(&provider, rights).await.unwrap(), before);
    query(&connect(&as_role(&dsn, "app")).await.unwrap(), write).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn letting_a_reader_into_a_moved_source_does_not_open_it() {
    let (cluster, _postgres, dsn, _) = managed_source().await;
    let from = as_role(&dsn, "master");
    let schema = "CREATE ROLE auditor LOGIN; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO auditor";
    query(&connect(&from).await.unwrap(), schema).await.unwrap();
    let call = format!("import --from {from}");
    cluster.run(&call).await;
    cluster.run(&format!("{call} --finish")).await;

    let owner = connect(&from).await.unwrap();
    query(&owner, "SET default_transaction_read_only = off").await.unwrap();
    query(&owner, "GRANT CONNECT ON DATABASE shop TO auditor").await.unwrap();
    let auditor = connect(&as_role(&dsn, "auditor")).await.unwrap();
    assert_eq!(query(&auditor, "SELECT count(*) FROM t").await.unwrap(), "0");
    let write = "INSERT INTO t VALUES (1)";
    assert!(format!("{:?}", query(&owner, write).await.unwrap_err()).contains("is closed"));

    cluster.run(&format!("{call} --return --accept-loss")).await;
    query(&connect(&from).await.unwrap(), write).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_moved_source_takes_no_write_to_a_later_table_even_if_it_was_read_only_before() {
    for (login, name) in [("master", "managed"), ("ledgerline", "unmanaged")] {
        let (cluster, postgres, [_, superuser]) = servers().await;
        if login == "master" {
            make_managed(&superuser).await;
        }
        let from =
            as_role(&postgres.create_database_with(name, &format!("OWNER {login}")).await, login);
        let write = async |sql: &str| {
            let outcome =
                query(&connect(&from).await.unwrap(), &format!("BEGIN READ WRITE; {sql}; COMMIT"))
                    .await;
            outcome.map_err(|error| error.code().unwrap().code().to_owned())
        };
        write("CREATE TABLE old (id int PRIMARY KEY)").await.unwrap();
        query(&cluster.writer().await, &format!("CREATE DATABASE {name}")).await.unwrap();
        let call = format!("import --from {from} --database {name}");
        cluster.run(&call).await;
        write(&format!("ALTER DATABASE {name} SET default_transaction_read_only = on"))
            .await
            .unwrap();
        cluster.run(&format!("{call} --finish")).await;
        let later = format!(
            "CREATE TABLE later (id int); GRANT CONNECT ON DATABASE {name} TO PUBLIC; ALTER DATABASE {name} CONNECTION LIMIT 9"
        );
        write(&later).await.unwrap();
        assert_eq!(write("INSERT INTO old VALUES (1)").await.unwrap_err(), "25006");
        let refusal = write("INSERT INTO later VALUES (1)").await.unwrap_err();
        assert_eq!(refusal, if login == "master" { "42501" } else { "25006" });

        cluster.run(&format!("{call} --return --accept-loss")).await;
        let all = "INSERT INTO old VALUES (1); INSERT INTO later VALUES (1); CREATE TABLE last (id int); DELETE FROM last";
        write(all).await.unwrap();
        let left = "SELECT 1 FROM pg_default_acl UNION SELECT 2 FROM pg_event_trigger";
        assert_eq!(write(left).await.unwrap(), "");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_are_shut_out_by_a_login_with_the_grant_option_and_let_in_without_the_guards_note()
{
    let (cluster, _postgres, dsn, _) = managed_source().await;
    let (from, app) = (as_role(&dsn, "master"), as_role(&dsn, "app"));
    let schema = "CREATE ROLE app LOGIN; CREATE ROLE shop_owner ROLE master; ALTER DATABASE shop OWNER TO shop_owner;
        GRANT ALL ON DATABASE shop TO master WITH GRANT OPTION";
    query(&connect(&dsn).await.unwrap(), schema).await.unwrap();
    let call = format!("import --from {from}");
    cluster.run(&call).await;
    cluster.run(&format!("{call} --finish")).await;
    assert!(connect(&app).await.is_err());
    let drop = "BEGIN READ WRITE; DROP SCHEMA ledgerline_closed CASCADE; COMMIT";
    query(&connect(&from).await.unwrap(), drop).await.unwrap();
    cluster.run(&format!("{call} --return --accept-loss")).await;
    connect(&app).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_gives_no_role_the_connect_that_it_has_lost_on_ledgerline() {
    let (cluster, _postgres, dsn, _) = managed_source().await;
    let from = as_role(&dsn, "master");
    let schema = "CREATE ROLE app LOGIN; CREATE ROLE contractor LOGIN;
        REVOKE CONNECT ON DATABASE shop FROM PUBLIC; GRANT CONNECT ON DATABASE shop TO app, contractor";
    query(&connect(&from).await.unwrap(), schema).await.unwrap();
    let call = format!("import --from {from}");
    cluster.run(&call).await;
    cluster.run(&format!("{call} --finish")).await;
    let revoke = "REVOKE CONNECT ON DATABASE ledgerline FROM contractor";
    query(&cluster.writer().await, revoke).await.unwrap();
    cluster.run(&format!("{call} --return --accept-loss")).await;
    connect(&as_role(&dsn, "app")).await.unwrap();
    assert!(connect(&as_role(&dsn, "contractor")).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_whose_password_is_hidden_is_not_taken_for_another_of_its_name() {
    let (cluster, postgres, dsn, _) = managed_source().await;
    let (superuser, create) =
        (connect(&dsn).await.unwrap(), "CREATE ROLE app LOGIN PASSWORD 'pin'");
    query(&superuser, create).await.unwrap();
    cluster.run(&format!("import --from {}", as_role(&dsn, "master"))).await;
    let ours = cluster.writer().await;
    query(&ours, "CREATE DATABASE second").await.unwrap();
    let from = as_role(&postgres.create_database_with("second", "OWNER master").await, "master");
    let check = format!("import --from {from} --database second --check");
    cluster.run(&check).await;

    // A role is known by its server and its id there, so this one is as another server's would be.
    query(&superuser, &format!("DROP ROLE app; {create}")).await.unwrap();
    let printed = failure(cluster.command(&check)).await;
    let remedy = printed[printed.find("ALTER ROLE app").expect(&printed)..].lines().next().unwrap();
    // Nor is it taken for a login of Ledgerline's own that has no password.
    query(&ours, "ALTER ROLE app RESET ledgerline.imported_from").await.unwrap();
    assert!(failure(cluster.command(&check)).await.contains(remedy));
    query(&ours, remedy).await.unwrap();
    cluster.run(&check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_gives_an_owner_only_the_rights_that_the_move_took() {
    let (cluster, _postgres, dsn, _) = managed_source().await;
    let (from, superuser) = (as_role(&dsn, "master"), connect(&dsn).await.unwrap());
    let append_only = "ALTER DEFAULT PRIVILEGES FOR ROLE master REVOKE UPDATE, DELETE, TRUNCATE ON TABLES FROM master";
    query(&superuser, append_only).await.unwrap();
    let defaults = "SELECT defaclacl::text FROM pg_default_acl";
    let before = query(&superuser, defaults).await.unwrap();
    let call = format!("import --from {from}");
    for (database, has_note) in [("first", true), ("second", false)] {
        query(&cluster.writer().await, &format!("CREATE DATABASE {database}")).await.unwrap();
        let call = format!("{call} --database {database}");
        cluster.run(&call).await;
        cluster.run(&format!("{call} --finish")).await;
        let change = match has_note {
            true => "CREATE TABLE entries (id int PRIMARY KEY)",
            false => "DROP SCHEMA ledgerline_closed CASCADE",
        };
        let change = format!("BEGIN READ WRITE; {change}; COMMIT");
        query(&connect(&from).await.unwrap(), &change).await.unwrap();
        cluster.run(&format!("{call} --return --accept-loss")).await;
        let owner = connect(&from).await.unwrap();
        assert_eq!(query(&owner, defaults).await.unwrap(), before, "{database}");
        if has_note {
            query(&owner, "INSERT INTO entries VALUES (1)").await.unwrap();
            let refusal = query(&owner, "DELETE FROM entries").await.unwrap_err();
            assert_eq!(refusal.code().unwrap().code(), "42501");
            query(&owner, "DROP TABLE entries").await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_of_a_role_that_the_login_cannot_become_is_compared_without_the_logins_rights() {
    let (cluster, _postgres, dsn, _) = managed_source().await;
    let theirs = connect(&dsn).await.unwrap();
    let schema = "CREATE ROLE analyst; SET ROLE master; CREATE SCHEMA reports; GRANT ALL ON SCHEMA reports TO analyst;
        CREATE FUNCTION reports.look(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN current_user <> 'master'; END $$;
        SET ROLE analyst; CREATE DOMAIN reports.watched AS int CHECK (reports.look(VALUE))";
    query(&theirs, schema).await.unwrap();
    let call = format!("import --from {}", as_role(&dsn, "master"));
    cluster.run(&call).await;
    // Under the login the literal breaks its check.
    let view = |last: u8| {
        format!(
            "SET ROLE analyst;
             CREATE OR REPLACE VIEW reports.v AS SELECT '{{1}}'::reports.watched[] AS list WHERE 1 IN (1, {last})"
        )
    };
    query(&cluster.writer().await, &view(2)).await.unwrap();
    query(&theirs, &view(3)).await.unwrap();
    let printed = failure(cluster.command(&format!("{call} --finish"))).await;
    assert!(printed.contains("view reports.v: "), "{printed}");
    query(&theirs, &view(2)).await.unwrap();
    cluster.run(&format!("{call} --finish")).await;
    let left = "SELECT count(*) FROM pg_roles WHERE rolname = 'ledgerline_probe'";
    assert_eq!(query(&connect(&dsn).await.unwrap(), left).await.unwrap(), "0");
}
