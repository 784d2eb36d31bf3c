//! Drawn changes to either side of an import, each of which `--finish` must name until the other side has it too.
//!
//! `PGBIN` and `PATH` choose another PostgreSQL, and `IMPORT_SEEDS` how many times the sides are drawn.

use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::import::{failure, import};
use super::{servers, until_true};

/// Each line has what the schema needs, a change, and the object that it changes. `{t}` is a table of the line's own,
/// and `{db}` the database. A change that begins with `+` adds an object, which Ledgerline alone may do.
const CHANGES: &str = r#"
    | ALTER TABLE {t} ALTER s TYPE varchar(9) COLLATE "C" | column s of public.{t}
    | ALTER TABLE {t} ALTER s TYPE varchar(20) | column s of public.{t}
    | ALTER TABLE {t} ALTER n SET NOT NULL | column n of public.{t}
    | ALTER TABLE {t} ALTER n SET DEFAULT 0 | column n of public.{t}
    | ALTER TABLE {t} ALTER id ADD GENERATED ALWAYS AS IDENTITY | column id of public.{t}
    | ALTER TABLE {t} DROP n, ADD n int | column n of public.{t}
    ALTER TABLE {t} ADD g int GENERATED ALWAYS AS (n * 2) STORED | ALTER TABLE {t} ALTER g DROP EXPRESSION | column g of public.{t}
    | ALTER TABLE {t} ENABLE ROW LEVEL SECURITY | table public.{t}
    | +CREATE RULE kept AS ON DELETE TO {t} DO INSTEAD NOTHING | rule kept on public.{t}
    CREATE RULE r AS ON DELETE TO {t} DO INSTEAD NOTHING | ALTER TABLE {t} DISABLE RULE r | rule r on public.{t}
    CREATE RULE r AS ON UPDATE TO {t} DO INSTEAD NOTHING | DROP RULE r ON {t} | rule r on public.{t}
    | +ALTER TABLE {t} ADD CONSTRAINT c CHECK (s IN ('a', 'b')) | constraint c on public.{t}
    ALTER TABLE {t} ADD CONSTRAINT c CHECK (n > 0) NOT VALID | ALTER TABLE {t} VALIDATE CONSTRAINT c | constraint c on public.{t}
    ALTER TABLE {t} ADD CONSTRAINT c CHECK (s IN ('a', 'b')) | ALTER TABLE {t} DROP CONSTRAINT c | constraint c on public.{t}
    ALTER TABLE {t} ADD CONSTRAINT k FOREIGN KEY (n) REFERENCES {t} | ALTER TABLE {t} DROP CONSTRAINT k, ADD CONSTRAINT k FOREIGN KEY (n) REFERENCES {t} ON DELETE CASCADE | constraint k on public.{t}
    CREATE UNIQUE INDEX {t}_i ON {t} (n) | DROP INDEX {t}_i; CREATE UNIQUE INDEX {t}_i ON {t} (n) WHERE s IN ('a', 'b') | index public.{t}_i
    CREATE UNIQUE INDEX {t}_i ON {t} (n) | DROP INDEX {t}_i; CREATE UNIQUE INDEX {t}_i ON {t} (n) NULLS NOT DISTINCT | index public.{t}_i
    CREATE UNIQUE INDEX {t}_i ON {t} (split_part(s, ' WHERE ', 2)) | DROP INDEX {t}_i; CREATE UNIQUE INDEX {t}_i ON {t} (split_part(s, ' WHERE ', 1)) | index public.{t}_i
    ALTER TABLE {t} ADD at timestamptz | +CREATE UNIQUE INDEX {t}_i ON {t} (trim(s) DESC, ((at AT TIME ZONE 'UTC')::date)) WITH (fillfactor = 70) WHERE n > 0 | index public.{t}_i
    | +ALTER TABLE {t} ADD tip numeric(8, 2) DEFAULT NULL, ADD note varchar(80) DEFAULT NULL | column tip of public.{t}
    ALTER TABLE {t} ALTER s SET DEFAULT 'json' | ALTER TABLE {t} ALTER s SET DEFAULT '"json"' | column s of public.{t}
    ALTER DATABASE {db} SET max_fare.cents = 1 | ALTER DATABASE {db} SET max_fare.cents = 2 | setting max_fare.cents
    CREATE TRIGGER g BEFORE UPDATE ON {t} FOR EACH ROW EXECUTE FUNCTION pass() | ALTER TABLE {t} DISABLE TRIGGER g | trigger g on public.{t}
    CREATE TRIGGER g BEFORE UPDATE ON {t} FOR EACH ROW EXECUTE FUNCTION pass() | CREATE OR REPLACE TRIGGER g BEFORE UPDATE ON {t} FOR EACH ROW WHEN (old.s IN ('a', 'b')) EXECUTE FUNCTION pass() | trigger g on public.{t}
    CREATE POLICY p ON {t} USING (n > 0) | ALTER POLICY p ON {t} USING (n BETWEEN 1 AND 5 AND s = current_user) | policy p on public.{t}
    CREATE VIEW {t}_v AS SELECT id FROM {t} | CREATE OR REPLACE VIEW {t}_v AS SELECT id FROM {t} WHERE s IN ('a', 'b') | view public.{t}_v
    CREATE VIEW {t}_v AS TABLE {t} | ALTER VIEW {t}_v SET (check_option = local) | view public.{t}_v
    CREATE SEQUENCE {t}_s | ALTER SEQUENCE {t}_s CYCLE | sequence public.{t}_s
    CREATE SEQUENCE {t}_s | ALTER SEQUENCE {t}_s OWNED BY {t}.n | sequence public.{t}_s
    CREATE TYPE {t}_e AS ENUM ('a', 'c') | ALTER TYPE {t}_e ADD VALUE 'b' BEFORE 'c' | type public.{t}_e
    CREATE DOMAIN {t}_d AS text | DROP DOMAIN {t}_d; CREATE DOMAIN {t}_d AS text COLLATE "C" | type public.{t}_d
    CREATE DOMAIN {t}_d AS int | +ALTER DOMAIN {t}_d ADD CONSTRAINT c CHECK (VALUE IN (1, 2)) | constraint c on type public.{t}_d
    CREATE FUNCTION {t}_f(a int) RETURNS int RETURN a | CREATE OR REPLACE FUNCTION {t}_f(a int) RETURNS int RETURN a + 1.5 | routine public.{t}_f(integer)
    CREATE FUNCTION {t}_f(a text) RETURNS text RETURN a | CREATE OR REPLACE FUNCTION {t}_f(a text = concat('x', 1)) RETURNS text RETURN a | routine public.{t}_f(text)
    CREATE FUNCTION {t}_f() RETURNS int RETURN 1 | ALTER FUNCTION {t}_f STRICT SECURITY DEFINER SET timezone = 'Asia/Tokyo' | routine public.{t}_f()
    | +CREATE EXTENSION pgcrypto | extension pgcrypto
    | ALTER DATABASE {db} SET timezone = 'Asia/Tokyo' | setting timezone
    | ALTER DATABASE {db} SET datestyle = 'dmy' | setting datestyle
    ALTER DATABASE {db} SET app.fee = 1 | ALTER DATABASE {db} RESET app.fee | setting app.fee
    CREATE ROLE {db}_r | ALTER ROLE {db}_r SET default_transaction_isolation = serializable | role {db}_r
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_change_to_either_side_is_named_until_the_other_has_it_too() {
    let (cluster, postgres, [first, _]) = servers().await;
    for seed in 0..std::env::var("IMPORT_SEEDS").map_or(2, |it| it.parse().unwrap()) {
        let name = format!("drawn{seed}");
        let from = postgres.create_database(&name).await;
        query(&first, &format!("CREATE DATABASE {name}")).await.unwrap();
        let to = format!("{}/{name}", cluster.dsn.rsplit_once('/').unwrap().0);
        let sides = [connect(&from).await.unwrap(), connect(&to).await.unwrap()];
        let pass =
            "CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'";
        query(&sides[0], pass).await.unwrap();

        // Two seeds share a draw and swap its sides, so each change comes first on each.
        let (mut random, mut changes) = (StdRng::seed_from_u64(seed / 2), Vec::new());
        for (number, line) in CHANGES.trim().lines().enumerate() {
            let line =
                format!(" {line}").replace("{t}", &format!("t{number}")).replace("{db}", &name);
            let [needs, change, object] =
                Vec::from_iter(line.split(" | ").map(|it| it.trim().to_owned()))
                    .try_into()
                    .unwrap();
            let table = format!("CREATE TABLE t{number} (id int PRIMARY KEY, n int, s varchar(9))");
            query(&sides[0], &format!("{table}; {needs}")).await.unwrap();
            let side =
                usize::from(random.random::<bool>() ^ (seed % 2 == 1) && !change.starts_with('+'));
            changes.push((side, change.trim_start_matches('+').to_owned(), object));
        }
        let call = |flags: &str| {
            cluster.command(&format!("import --from {from} --database {name} {flags}"))
        };
        succeed(&mut call("")).await;
        for (side, change, _) in &changes {
            query(&sides[*side], change).await.expect(change);
        }
        // A repeated import must not take the changes for granted.
        succeed(&mut call("")).await;
        let printed = failure(call("--finish")).await;
        for (side, change, object) in &changes {
            assert!(printed.contains(&format!("{object}: ")), "{change} on side {side}: {printed}");
            query(&sides[1 - side], change).await.expect(change);
        }
        succeed(&mut call("--finish")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_differs_on_both_sides_or_is_in_no_compared_catalog_is_refused_until_it_is_accepted() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let schema = r#"CREATE VIEW fee AS SELECT 1 AS cents; CREATE TABLE t (id int PRIMARY KEY, s text COLLATE "C")"#;
    query(&theirs, schema).await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    query(&ours, "CREATE OR REPLACE VIEW fee AS SELECT 2 AS cents").await.unwrap();
    let changes = "CREATE OR REPLACE VIEW fee AS SELECT 3 AS cents; CREATE CAST (date AS int) WITHOUT FUNCTION;
        ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple;
        ALTER DATABASE ledgerline SET timezone_abbreviations = 'India'";
    query(&theirs, changes).await.unwrap();
    let namesake = r#"CREATE COLLATION public."C" FROM "POSIX"; ALTER TABLE t ALTER s TYPE text COLLATE public."C""#;
    query(&theirs, namesake).await.unwrap();
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    let mut accepting = import(&cluster, &postgres, "--finish");
    for object in [
        "view public.fee",
        "column s of public.t",
        "cast from date to integer",
        "the change to text search configuration english",
        "setting timezone_abbreviations",
    ] {
        assert!(printed.contains(&format!("--accept-difference '{object}'")), "{printed}");
        accepting.args(["--accept-difference", object]);
    }
    succeed(&mut accepting).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn comparing_two_spellings_runs_a_tenants_code_only_as_the_tenant() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let schema = "CREATE ROLE tenant; GRANT CREATE ON SCHEMA public TO tenant; SET ROLE tenant;
        CREATE FUNCTION look(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN current_user = 'tenant'; END $$;
        CREATE DOMAIN watched AS int CHECK (public.look(VALUE))";
    query(&theirs, &format!("REVOKE TEMPORARY ON DATABASE ledgerline FROM PUBLIC; {schema}"))
        .await
        .unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    // Under any other role the literal breaks its check, and the two views would count as different.
    let view =
        "SET ROLE tenant; CREATE VIEW v AS SELECT '{1}'::watched[] AS list WHERE 1 IN (1, 2)";
    for side in [&theirs, &ours] {
        query(side, view).await.unwrap();
    }
    succeed(&mut import(&cluster, &postgres, "--finish")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_settings_are_those_that_the_source_uses_and_a_locale_that_formats_otherwise_is_refused()
 {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres =
        Postgres::start_knowing(&cluster.site, &["wal_level=logical"], &["en_US", "de_DE"]).await;
    let theirs = connect(&postgres.dsn).await.unwrap();
    let set = async |name: &str, value: &str| {
        query(&theirs, &format!("ALTER SYSTEM SET {name} = '{value}'")).await.unwrap();
        query(&theirs, "SELECT pg_reload_conf()").await.unwrap();
        until_true(&theirs, &format!("SELECT current_setting('{name}') = '{value}'")).await;
    };
    set("lc_numeric", "de_DE.UTF-8").await;
    let printed = failure(import(&cluster, &postgres, "--accept-locale-change de_DE.UTF-8")).await;
    assert!(printed.contains("setting lc_numeric"), "{printed}");
    set("lc_numeric", "en_US.UTF-8").await;
    set("lc_time", "en_US.UTF-8").await;
    // The server has not read this.
    query(&theirs, "ALTER SYSTEM SET timezone = 'Asia/Tokyo'").await.unwrap();
    succeed(&mut import(&cluster, &postgres, "")).await;
    assert_eq!(query(&cluster.writer().await, "SHOW timezone").await.unwrap(), "UTC");
    set("timezone", "Asia/Tokyo").await;
    assert!(failure(import(&cluster, &postgres, "--finish")).await.contains("setting timezone"));
}

#[tokio::test(flavor = "multi_thread")]
async fn words_that_searches_would_miss_are_refused_and_what_stays_behind_is_named() {
    let (cluster, postgres, [ours, theirs]) = servers().await;
    let schema = "CREATE DOMAIN words AS tsvector; CREATE TABLE places (id int PRIMARY KEY, name words);
        INSERT INTO places VALUES (1, to_tsvector('Main Street')); CREATE PUBLICATION events FOR TABLE places";
    query(&theirs, schema).await.unwrap();
    query(&ours, "CREATE TABLE carts (item text)").await.unwrap();
    let printed = succeed(&mut import(&cluster, &postgres, "")).await;
    assert!(printed.contains("Not carried: publication events"), "{printed}");
    let printed = failure(import(&cluster, &postgres, "--finish --way-back")).await;
    assert!(printed.contains("No --way-back for public.carts"), "{printed}");
    query(&theirs, "INSERT INTO places VALUES (2, to_tsvector('Ölweg'))").await.unwrap();
    let printed = failure(import(&cluster, &postgres, "--finish")).await;
    assert!(printed.contains("text search: public.places.name"), "{printed}");
}
