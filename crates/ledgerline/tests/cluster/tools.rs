//! Stock PostgreSQL tools and ORMs. Each does the same to a cluster and to a real PostgreSQL
//! server, and must print the same.

use std::path::{Path, PathBuf};

use ledgerline_testbed::{Cluster, Postgres, query, succeed, until};
use tokio::process::Command;

struct Pair {
    cluster: Cluster,
    postgres: Postgres,
}

impl Pair {
    async fn start() -> Self {
        let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
        Self { postgres: Postgres::start(&cluster.site).await, cluster }
    }

    async fn with_shop() -> Self {
        let pair = Self::start().await;
        pair.agree(|dsn| strict_psql(dsn, &file("shop.sql"))).await;
        pair
    }

    async fn agree(&self, command: impl Fn(&str) -> Command) {
        let expected = succeed(&mut command(&self.postgres.dsn)).await;
        assert_same(&expected, &succeed(&mut command(&self.cluster.dsn)).await);
    }
}

pub fn assert_same(expected: &str, actual: &str) {
    let changes = similar::TextDiff::from_lines(expected, actual);
    assert!(expected == actual, "\n{}", changes.unified_diff().header("PostgreSQL", "Ledgerline"));
}

pub fn file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/tools").join(name)
}

/// Echoes each statement with its rows, its tag or its SQLSTATE.
pub fn transcript(dsn: &str, script: &Path) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", "psql -XaA -v VERBOSITY=sqlstate \"$0\" <\"$1\" 2>&1", dsn]).arg(script);
    shell.env("PGOPTIONS", "-c client_min_messages=error");
    shell
}

pub fn strict_psql(dsn: &str, script: &Path) -> Command {
    let mut psql = Command::new("psql");
    psql.args(["-Xq", "-v", "ON_ERROR_STOP=1", dsn, "-f"]).arg(script);
    psql
}

pub fn python(script: &str, dsn: &str) -> Command {
    let venv = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/python");
    assert!(venv.exists(), "Python's packages are not installed; run scripts/setup.sh test");
    let mut python = Command::new(venv.join("bin/python"));
    python.arg("-B").arg(file(script)).arg(dsn);
    python
}

async fn script_agrees(name: &str) {
    Pair::start().await.agree(|dsn| transcript(dsn, &file(name))).await;
}

#[tokio::test]
async fn tables_are_created_altered_and_dropped_as_in_postgresql() {
    script_agrees("schema/tables.sql").await;
}

#[tokio::test]
async fn indexes_and_foreign_keys_behave_as_in_postgresql() {
    script_agrees("schema/keys.sql").await;
}

#[tokio::test]
async fn sequences_and_enums_behave_as_in_postgresql() {
    script_agrees("schema/sequences.sql").await;
}

#[tokio::test]
async fn views_functions_and_triggers_outlive_renames_as_in_postgresql() {
    script_agrees("schema/dependencies.sql").await;
}

#[tokio::test]
async fn roles_are_allowed_and_refused_as_in_postgresql() {
    script_agrees("schema/privileges.sql").await;
}

#[tokio::test]
async fn psql_describes_a_schema() {
    let pair = Pair::with_shop().await;
    pair.agree(|dsn| strict_psql(dsn, &file("describe.sql"))).await;
    let databases = succeed(pair.cluster.psql().args(["-c", "\\l"])).await;
    assert!(databases.starts_with("ledgerline|ledgerline|UTF8|C|C|"), "{databases}");
}

#[tokio::test]
async fn django_migrates_and_its_orm_gets_the_same_answers() {
    Pair::start().await.agree(|dsn| python("django_project.py", dsn)).await;
}

#[tokio::test]
async fn sqlalchemy_reflects_a_schema_and_uses_it() {
    Pair::with_shop().await.agree(|dsn| python("reflect.py", dsn)).await;
}

#[tokio::test]
async fn alembic_migrates_and_then_finds_nothing_to_change() {
    Pair::start().await.agree(|dsn| python("alembic_migration.py", dsn)).await;
}

#[tokio::test]
async fn active_record_migrates_queries_and_dumps_its_schema() {
    let ruby = |dsn: &str| {
        let mut ruby = Command::new("ruby");
        ruby.arg(file("active_record.rb")).arg(dsn);
        ruby
    };
    Pair::start().await.agree(ruby).await;
}

#[tokio::test]
async fn information_schema_shows_each_role_what_postgresql_does() {
    let unaligned = |dsn: &str| {
        let mut psql = strict_psql(dsn, &file("information_schema.sql"));
        psql.arg("-aA");
        psql
    };
    Pair::with_shop().await.agree(unaligned).await;
}

#[tokio::test]
async fn a_replica_has_the_writers_information_schema() {
    const VIEWS: &str =
        "SELECT format('SELECT it::text FROM information_schema.%I it ORDER BY 1', relname)
        FROM pg_class WHERE relnamespace = 'information_schema'::regnamespace AND relacl IS NOT NULL";
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1").await;
    succeed(&mut strict_psql(&cluster.dsn, &file("shop.sql"))).await;
    let status = cluster.until_healthy().await;
    let writer = cluster.writer().await;
    let replica = cluster.session(status.with_role("replica")[0]).await;
    for client in [&writer, &replica] {
        until("it has the role", async || query(client, "SET ROLE clerk").await.ok()).await;
    }
    for sql in query(&writer, VIEWS).await.unwrap().lines() {
        let expected = query(&writer, sql).await.unwrap();
        until(sql, async || query(&replica, sql).await.ok().filter(|it| *it == expected)).await;
    }
}

/// Java, with the JDBC driver and the jars in `more`.
pub fn java(more: &str) -> Command {
    let mut java = Command::new("java");
    java.args(["-cp", &format!("/usr/share/java/postgresql.jar:{more}")]);
    java
}

#[tokio::test]
async fn every_method_of_jdbcs_metadata_gives_the_same() {
    let metadata = |dsn: &str| {
        let mut java = java("");
        java.arg(file("Metadata.java")).arg(dsn);
        java
    };
    Pair::with_shop().await.agree(metadata).await;
}

/// Liquibase's snapshot, less the lines that name the server, and views' texts, which are as written.
async fn liquibase_snapshot(dsn: &str) -> String {
    let jars = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/liquibase");
    assert!(jars.exists(), "Liquibase is not installed; run scripts/setup.sh test");
    let login: tokio_postgres::Config = dsn.parse().unwrap();
    let mut liquibase = java(jars.join("*").to_str().unwrap());
    liquibase.arg("liquibase.integration.commandline.LiquibaseCommandLine");
    liquibase.args(["--analytics-enabled=false", "snapshot", "--schemas=public,audit"]);
    liquibase.arg(format!("--url=jdbc:postgresql://127.0.0.1:{}/ledgerline", login.get_ports()[0]));
    let password = String::from_utf8_lossy(login.get_password().unwrap_or(b"unused"));
    liquibase.args(["--username=ledgerline", &format!("--password={password}")]);

    let text = succeed(&mut liquibase).await;
    let indent = |line: &str| line.len() - line.trim_start().len();
    let (mut lines, mut kept) = (text.lines().peekable(), String::new());
    while let Some(line) = lines.next() {
        if line.trim_start().starts_with("definition: SELECT") {
            while lines.next_if(|next| indent(next) > indent(line)).is_some() {}
        } else if !line.starts_with("Database ") {
            kept += &format!("{line}\n");
        }
    }
    kept
}

#[tokio::test]
async fn liquibase_takes_the_same_snapshot() {
    let pair = Pair::with_shop().await;
    let expected = liquibase_snapshot(&pair.postgres.dsn).await;
    assert!(expected.contains("invoices_customer_fkey"), "{expected}");
    assert_same(&expected, &liquibase_snapshot(&pair.cluster.dsn).await);
}

/// A dump, less the lines that differ between any two runs or servers.
async fn dump(dsn: &str, flags: &[&str]) -> String {
    let text = succeed(Command::new("pg_dump").args(flags).arg(dsn)).await;
    let varies = |line: &&str| {
        ["\\restrict ", "\\unrestrict ", "-- Dumped "].iter().any(|start| line.starts_with(start))
    };
    text.lines().filter(|line| !varies(line)).map(|line| format!("{line}\n")).collect()
}

impl Pair {
    async fn copy(&self, from: &str, to: &str) {
        let path = self.cluster.site.path("dump.sql");
        std::fs::write(&path, dump(from, &[]).await).unwrap();
        succeed(&mut strict_psql(to, &path)).await;
    }
}

#[tokio::test]
async fn a_dump_keeps_a_column_commutative() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let create = "CREATE TABLE t (n int); ALTER TABLE t ALTER n SET (commutative = true)";
    succeed(cluster.psql().args(["-c", create])).await;
    let (path, first) = (cluster.site.path("dump.sql"), dump(&cluster.dsn, &[]).await);
    assert!(first.contains("ALTER COLUMN n SET (commutative=true)"), "{first}");
    std::fs::write(&path, &first).unwrap();
    succeed(cluster.psql().args(["-c", "DROP TABLE t"])).await;
    succeed(&mut strict_psql(&cluster.dsn, &path)).await;
    assert_same(&first, &dump(&cluster.dsn, &[]).await);
}

#[tokio::test]
async fn a_dump_restores_bound_bodies_that_upsert() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let create = "CREATE TABLE t (id int PRIMARY KEY);
        CREATE PROCEDURE named() BEGIN ATOMIC
            INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING; END;
        CREATE PROCEDURE inferred() BEGIN ATOMIC
            INSERT INTO t VALUES (1) ON CONFLICT (id) DO NOTHING; END";
    succeed(cluster.psql().args(["-c", create])).await;
    let path = cluster.site.path("dump.sql");
    std::fs::write(&path, dump(&cluster.dsn, &[]).await).unwrap();
    succeed(cluster.psql().args(["-c", "DROP TABLE t CASCADE"])).await;
    succeed(&mut strict_psql(&cluster.dsn, &path)).await;
    succeed(cluster.psql().args(["-c", "CALL named(); CALL inferred()"])).await;
}

#[tokio::test]
async fn a_dump_goes_in_and_comes_back_out_with_equal_contents() {
    let pair = Pair::start().await;
    let (original, cluster) = (&pair.postgres.dsn, &pair.cluster.dsn);
    succeed(&mut strict_psql(original, &file("shop.sql"))).await;
    succeed(pair.cluster.psql().args(["-c", "CREATE ROLE clerk"])).await;
    pair.copy(original, cluster).await;
    let back = pair.postgres.create_database("back").await;
    pair.copy(cluster, &back).await;

    // PostgreSQL respells some expressions when it reads its own dump, so that is the one to match.
    let direct = pair.postgres.create_database("direct").await;
    pair.copy(original, &direct).await;
    assert_same(&dump(&direct, &["--schema-only"]).await, &dump(&back, &["--schema-only"]).await);
    let contents = async |dsn| succeed(&mut transcript(dsn, &file("contents.sql"))).await;
    let expected = contents(original).await;
    assert_same(&expected, &contents(cluster).await);
    assert_same(&expected, &contents(&back).await);
}

#[tokio::test]
async fn views_rules_and_aggregates_go_in_and_come_back_out_of_a_dump() {
    let pair = Pair::start().await;
    let (original, cluster) = (&pair.postgres.dsn, &pair.cluster.dsn);
    succeed(&mut strict_psql(original, &file("views_and_aggregates.sql"))).await;
    pair.copy(original, cluster).await;
    let back = pair.postgres.create_database("back").await;
    pair.copy(cluster, &back).await;
    assert_same(&dump(original, &[]).await, &dump(&back, &[]).await);

    let script = pair.cluster.site.path("use.sql");
    let uses = "INSERT INTO small VALUES (3); INSERT INTO summary VALUES (4); DELETE FROM entries; TABLE summary;";
    std::fs::write(&script, uses).unwrap();
    pair.agree(|dsn| transcript(dsn, &script)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_go_in_and_come_back_out_of_a_dump() {
    let pair = Pair::start().await;
    let (original, cluster) = (&pair.postgres.dsn, &pair.cluster.dsn);
    succeed(&mut strict_psql(original, &file("partitions.sql"))).await;
    pair.copy(original, cluster).await;
    let back = pair.postgres.create_database("back").await;
    pair.copy(cluster, &back).await;
    assert_same(&dump(original, &[]).await, &dump(&back, &[]).await);

    let script = pair.cluster.site.path("describe.sql");
    std::fs::write(&script, "\\d+ payments\n\\d+ february\n\\d refunds\n\\d notes\n\\dP\n")
        .unwrap();
    pair.agree(|dsn| transcript(dsn, &script)).await;
}

#[tokio::test]
async fn gin_indexes_and_text_search_go_in_and_come_back_out_of_a_dump() {
    let pair = Pair::start().await;
    let (original, cluster) = (&pair.postgres.dsn, &pair.cluster.dsn);
    succeed(&mut strict_psql(original, &file("search.sql"))).await;
    pair.copy(original, cluster).await;
    let back = pair.postgres.create_database("back").await;
    pair.copy(cluster, &back).await;
    assert_same(&dump(original, &[]).await, &dump(&back, &[]).await);

    let script = pair.cluster.site.path("describe.sql");
    std::fs::write(&script, "\\d notes\n\\d by_two\n\\d events_rest\nTABLE refunds;\n").unwrap();
    pair.agree(|dsn| transcript(dsn, &script)).await;
}
