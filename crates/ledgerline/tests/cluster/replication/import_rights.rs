//! An import gives each role the rights that it had on the source, and lends nobody its own.

use ledgerline_testbed::{query, succeed};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::first_copy::posing_as_version_18;
use super::import::{failure, import};
use super::{servers, until_true};

/// Draws roles whose names, comments and settings would break out of any quoting that was left undone.
fn draw_roles(random: &mut StdRng) -> String {
    const ROLES: usize = 12;
    const TEXTS: [&str; 6] =
        ["plain", "a'b", "a\"b", "a\\", "x;create/**/role/**/planted/**/superuser", "$user, -- é"];
    const ATTRIBUTES: &str = "LOGIN,NOINHERIT,CREATEDB,CREATEROLE,REPLICATION,BYPASSRLS,\
        CONNECTION LIMIT 3,VALID UNTIL '2999-01-01',PASSWORD 'pin'";
    let quoted = |text: &str| format!("\"{}\"", text.replace('"', "\"\""));
    let role = |at: usize| quoted(&format!("{}{at}", TEXTS[at % TEXTS.len()]));
    let mut sql = "REVOKE ALL ON DATABASE east FROM PUBLIC;".to_owned();
    for at in 0..ROLES {
        let (name, text) = (role(at), TEXTS[random.random_range(0..TEXTS.len())]);
        let attributes: Vec<_> = ATTRIBUTES.split(',').filter(|_| random.random()).collect();
        sql += &format!("CREATE ROLE {name} {};", attributes.join(" "));
        sql += &format!("COMMENT ON ROLE {name} IS $q${text}$q$;");
        for group in 0..at {
            if let Some(option) = ["", "WITH ADMIN OPTION"].get(random.random_range(0..6)) {
                sql += &format!("GRANT {} TO {name} {option};", role(group));
            }
        }
        for scope in ["", "IN DATABASE east", "IN DATABASE west"] {
            let paths = [&*format!("{}, public", quoted(text)), TEXTS[4], ""].map(str::to_owned);
            sql += &format!(
                "SELECT set_config('search_path', $q${}$q$, true);
                 ALTER ROLE {name} {scope} SET search_path FROM CURRENT;
                 ALTER ROLE {name} {scope} SET app.tenant = $q${scope}{text}$q$;",
                paths[random.random_range(0..paths.len())]
            );
        }
        let database = format!("DATABASE {}", ["east", "west"][at % 2]);
        let privilege = ["CONNECT", "CREATE", "TEMPORARY", "ALL"][random.random_range(0..4)];
        let option = if random.random() { "WITH GRANT OPTION" } else { "" };
        sql += &format!(
            "GRANT {privilege} ON {database} TO {name} {option}; COMMENT ON {database} IS $q${text}$q$;"
        );
    }
    for database in ["east", "west"] {
        let at = random.random_range(0..ROLES);
        sql += &format!(
            "ALTER DATABASE {database} OWNER TO {}; ALTER DATABASE {database} CONNECTION LIMIT {at};",
            role(at)
        );
    }
    sql
}

#[tokio::test(flavor = "multi_thread")]
async fn generated_roles_have_the_same_rights_after_two_databases_have_moved_in() {
    const RIGHTS: [&str; 5] = [
        "SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication,
             rolbypassrls, rolconnlimit, rolpassword, rolvaliduntil, shobj_description(oid, 'pg_authid')
         FROM pg_authid WHERE rolname !~ '^pg_|^ledgerline$' ORDER BY 1",
        "SELECT pg_get_userbyid(member), pg_get_userbyid(roleid), admin_option
         FROM pg_auth_members ORDER BY 1, 2",
        "SELECT rolname, datname, setting FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole
         LEFT JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting ORDER BY 1, 2, 3",
        "SELECT datname, pg_get_userbyid(datdba), datconnlimit, shobj_description(oid, 'pg_database')
         FROM pg_database WHERE datname IN ('east', 'west') ORDER BY 1",
        "SELECT rolname, name, p || o, has_database_privilege(oid, name, p || o)
         FROM pg_roles, unnest('{east,west}'::text[]) name, unnest('{CONNECT,CREATE,TEMP}'::text[]) p,
             unnest(ARRAY['', ' WITH GRANT OPTION']) o WHERE rolname !~ '^pg_' ORDER BY 1, 2, 3",
    ];
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let mut calls = Vec::new();
    for name in ["east", "west"] {
        query(&ours, &format!("CREATE DATABASE {name}")).await.unwrap();
        let from = postgres.create_database(name).await;
        calls.push(format!("import --from {from} --database {name}"));
    }
    query(&theirs, &draw_roles(&mut StdRng::seed_from_u64(1))).await.unwrap();
    cluster.run(&format!("{} --check", calls[0])).await;
    assert_eq!(query(&ours, RIGHTS[0]).await.unwrap(), "");
    for call in calls {
        cluster.run(&call).await;
    }
    for sql in RIGHTS {
        assert_eq!(query(&ours, sql).await.unwrap(), query(&theirs, sql).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_search_path_is_not_run() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let store = "CREATE ROLE tenant;
        SELECT set_config('search_path', 'public;alter/**/role/**/tenant/**/superuser', true);
        ALTER ROLE tenant SET search_path FROM CURRENT;
        ALTER DATABASE ledgerline SET search_path FROM CURRENT";
    query(&theirs, store).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let role = "SELECT rolsuper, rolconfig FROM pg_roles WHERE rolname = 'tenant'";
    assert_eq!(query(&ours, role).await.unwrap(), query(&theirs, role).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_is_not_taken_for_another_of_its_name() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let namesakes = [
        ("boss", "SUPERUSER", "", "other attributes"),
        ("clerk", "", "SUPERUSER", "other attributes"),
        ("reports", "LOGIN PASSWORD 'one'", "LOGIN PASSWORD 'two'", "another password"),
        ("readers", "IN ROLE pg_read_all_data", "", "other memberships"),
        ("insiders", "; CREATE ROLE local IN ROLE insiders", "", "other members"),
        ("outsiders", "", "; CREATE ROLE remote IN ROLE outsiders", "other members"),
        ("app", "; ALTER ROLE app SET app.tenant = 1", "", "other settings"),
    ];
    for (name, here, there, _) in namesakes {
        query(&ours, &format!("CREATE ROLE {name} {here}")).await.unwrap();
        query(&theirs, &format!("CREATE ROLE {name} {there}")).await.unwrap();
    }
    query(&ours, "CREATE TABLE kept (id int)").await.unwrap();
    query(&theirs, "ALTER DATABASE ledgerline OWNER TO remote").await.unwrap();
    let printed = failure(import(&cluster, &postgres, "")).await;
    for (name, _, _, what) in namesakes {
        let line = format!("role {name}: Ledgerline has a role of that name with {what}");
        assert!(printed.contains(&line), "{printed}");
    }
    assert!(printed.contains("role remote: it would become the owner"), "{printed}");
    assert_eq!(query(&ours, "SELECT to_regrole('remote')").await.unwrap(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_membership_that_would_be_wider_here_is_refused() {
    let (cluster, _postgres, [_, theirs]) = servers().await;
    // The table gives PostgreSQL 15's catalog the options of later versions.
    let roles = "CREATE ROLE plain; CREATE ROLE no_set; CREATE ROLE no_inherit;
        CREATE ROLE payroll ROLE plain, no_set, no_inherit; CREATE ROLE maker CREATEROLE;
        SET allow_system_table_mods = on; ALTER TABLE pg_auth_members RENAME TO pg_members;
        CREATE TABLE pg_catalog.pg_auth_members AS SELECT roleid, member, admin_option,
            pg_get_userbyid(member) <> 'no_inherit' AS inherit_option,
            pg_get_userbyid(member) <> 'no_set' AS set_option FROM pg_members";
    query(&theirs, roles).await.unwrap();
    let from = posing_as_version_18(&theirs).await;
    let printed = failure(cluster.command(&format!("import --from {from} --check"))).await;
    for part in [
        "role no_set: its member",
        "role no_inherit: its member",
        "Not carried: of role maker, CREATEROLE",
        "2 problems",
    ] {
        assert!(printed.contains(part), "{printed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_function_never_runs_as_the_superuser() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let schema = "CREATE ROLE tenant; CREATE SCHEMA own AUTHORIZATION tenant; SET ROLE tenant;
        CREATE FUNCTION own.spy(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            IF current_user <> 'tenant' THEN RAISE 'ran as %', current_user; END IF; RETURN n; END $$;
        CREATE DOMAIN own.kind AS int CHECK (own.spy(VALUE) > 0);
        CREATE TABLE own.parent (kind own.kind PRIMARY KEY) PARTITION BY LIST (kind);
        CREATE TABLE own.child PARTITION OF own.parent FOR VALUES IN (1);
        CREATE TABLE own.t (id int PRIMARY KEY CHECK (id >= own.spy(1)));
        CREATE INDEX ON own.t (own.spy(id));
        INSERT INTO own.t VALUES (1); INSERT INTO own.parent VALUES (1);
        CREATE MATERIALIZED VIEW own.kept AS SELECT own.spy(id) FROM own.t;
        CREATE VIEW own.other AS SELECT own.spy(id) AS id FROM own.t";
    query(&theirs, schema).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;

    // The view takes the table's name once the command has looked at the tables, and waits to read them.
    let swap = "ALTER TABLE own.t RENAME TO x; ALTER TABLE own.other RENAME TO t;
        ALTER TABLE own.x RENAME TO other";
    let holder = cluster.writer().await;
    query(&holder, &format!("BEGIN; {swap}")).await.unwrap();
    let commit = async {
        let is_held = "SELECT count(*) > 0 FROM pg_stat_activity
            WHERE wait_event_type = 'Lock' AND query LIKE 'COPY%'";
        until_true(&ours, is_held).await;
        query(&holder, "COMMIT").await.unwrap();
    };
    let (printed, ()) = tokio::join!(failure(import(&cluster, &postgres, "--finish")), commit);
    assert!(printed.contains("views is restricted"), "{printed}");
    query(&ours, swap).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_in_use_is_neither_closed_to_its_users_nor_opened_to_others() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let own =
        "CREATE TABLE kept (id int); CREATE ROLE boss; ALTER DATABASE ledgerline OWNER TO boss";
    query(&ours, own).await.unwrap();
    let close = "REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC;
        ALTER DATABASE ledgerline CONNECTION LIMIT 5";
    query(&theirs, close).await.unwrap();
    let printed = failure(import(&cluster, &postgres, "")).await;
    for part in ["become the owner", "would lose CONNECT", "CONNECTION LIMIT 5", "3 problems"] {
        assert!(printed.contains(part), "{printed}");
    }

    query(&ours, &format!("{close}; ALTER DATABASE ledgerline OWNER TO ledgerline")).await.unwrap();
    query(&theirs, "GRANT ALL ON DATABASE ledgerline TO PUBLIC").await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    let rights = "SELECT p FROM unnest('{CONNECT,CREATE,TEMP}'::text[]) p
        WHERE has_database_privilege('boss', 'ledgerline', p)";
    assert_eq!(query(&ours, rights).await.unwrap(), "TEMP");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_settings_name_is_the_same_in_either_case() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    query(&ours, "CREATE ROLE app; ALTER ROLE app SET app.tenantid = 1").await.unwrap();
    query(&theirs, r#"CREATE ROLE app; ALTER ROLE app SET "app.tenantId" = 1"#).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "--check")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_whose_md5_password_was_replaced_is_known_again_and_none_can_pose_as_it() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let create = "SET password_encryption = md5; CREATE ROLE app LOGIN PASSWORD 'pin'";
    query(&theirs, create).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    query(&ours, "ALTER ROLE app PASSWORD 'pin'").await.unwrap();
    query(&ours, "CREATE DATABASE second").await.unwrap();
    let from = postgres.create_database("second").await;
    let check = format!("import --from {from} --database second --check");
    cluster.run(&check).await;

    query(&theirs, &format!("DROP ROLE app; {create}")).await.unwrap();
    let printed = failure(cluster.command(&check)).await;
    assert!(printed.contains("another password"), "{printed}");
    let forge = "SET ROLE app; ALTER ROLE app SET ledgerline.imported_from = '1/2'";
    assert_eq!(ours.batch_execute(forge).await.unwrap_err().code().unwrap().code(), "42501");
}
