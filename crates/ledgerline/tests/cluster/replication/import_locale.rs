//! A source's locale is honoured, or its change is refused until the operator accepts it by name.

use ledgerline_testbed::{Cluster, Postgres, connect, query, succeed};

use super::import::failure;
use super::servers;

/// The locales that a database of Ledgerline's can have.
const TARGETS: [&str; 2] = ["C", "C.UTF-8"];
const SCHEMA: &str = "CREATE TABLE riders (email text PRIMARY KEY, code text COLLATE \"POSIX\");
    CREATE UNIQUE INDEX ON riders (lower(email));
    INSERT INTO riders VALUES ('Émile', 'Émile'), ('ann', 'ann'), ('Zoe', 'Zoe')";
const QUESTION: &str = "SELECT lower(email), email ILIKE 'é%', email ~ '^\\w+$', lower(code) FROM riders ORDER BY email";

/// Crosses each kind of source with each of the [`TARGETS`].
#[tokio::test(flavor = "multi_thread")]
async fn an_import_answers_as_its_source_or_is_refused_by_the_locales_name() {
    let (cluster, postgres, [first, _]) = servers().await;
    let sources = [
        ("LOCALE 'POSIX'", "C"),
        ("LOCALE 'C.UTF-8'", "C.UTF-8"),
        ("LC_COLLATE 'C' LC_CTYPE 'C.utf8'", "C.UTF-8"),
        ("LOCALE 'C.UTF-8' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'", ""),
    ];
    for (number, (options, same)) in sources.into_iter().enumerate() {
        let options = format!("TEMPLATE template0 {options}");
        let from = postgres.create_database_with(&format!("source{number}"), &options).await;
        query(&connect(&from).await.unwrap(), SCHEMA).await.unwrap();
        for (place, locale) in TARGETS.into_iter().enumerate() {
            let name = format!("target{number}{place}");
            let create = format!("CREATE DATABASE {name} TEMPLATE template0 LOCALE '{locale}'");
            query(&first, &create).await.unwrap();
            let call = |flags: &str| {
                cluster.command(&format!("import --from {from} --database {name} {flags}"))
            };
            if locale == same {
                succeed(&mut call("")).await;
                let to = format!("{}/{name}", cluster.dsn.rsplit_once('/').unwrap().0);
                let (ours, theirs) = (connect(&to).await.unwrap(), connect(&from).await.unwrap());
                let answer = query(&ours, QUESTION).await.unwrap();
                assert_eq!(answer, query(&theirs, QUESTION).await.unwrap(), "{options}");
                succeed(&mut call("--abort")).await;
                continue;
            }
            failure(call("--accept-locale-change other")).await;
            let printed = failure(call("--check")).await;
            let (_, flag) = printed.lines().next().unwrap().split_once(", add ").expect(&printed);
            succeed(&mut call(&format!("--check {flag}"))).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_columns_collation_is_dropped_only_by_name_and_an_acceptance_lasts_for_the_import() {
    let (cluster, postgres, [ours, _]) = servers().await;
    let from = postgres.create_database_with("shop", "TEMPLATE template0 LOCALE 'C.UTF-8'").await;
    let schema = "CREATE DOMAIN word AS text COLLATE \"de-x-icu\";
        CREATE TABLE t (name text COLLATE \"de-x-icu\" PRIMARY KEY, other word);
        CREATE INDEX ON t (other COLLATE \"de-x-icu\"); INSERT INTO t VALUES ('a'), ('B')";
    query(&connect(&from).await.unwrap(), schema).await.unwrap();
    let call = |flags: &str| cluster.command(&format!("import --from {from} {flags}"));
    let printed = failure(call("--check --accept-locale-change C.UTF-8")).await;
    assert!(printed.contains("de-x-icu"), "{printed}");
    succeed(&mut call("--accept-locale-change C.UTF-8 --accept-locale-change de-x-icu")).await;
    succeed(&mut call("--finish")).await;
    assert_eq!(query(&ours, "SELECT name FROM t ORDER BY 1").await.unwrap(), "B\na");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_in_english_keeps_its_answers_and_its_partitions() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0").await;
    let postgres = Postgres::start_knowing(&cluster.site, &["wal_level=logical"], &["en_US"]).await;
    let options = "TEMPLATE template0 LOCALE 'en_US.UTF-8'";
    let from = postgres.create_database_with("shop", options).await;
    query(&cluster.writer().await, &format!("CREATE DATABASE shop {options}")).await.unwrap();
    let partitions = "CREATE TABLE names (name text PRIMARY KEY) PARTITION BY RANGE (name);
        CREATE TABLE early PARTITION OF names FOR VALUES FROM ('a') TO ('M');
        CREATE TABLE late PARTITION OF names DEFAULT; INSERT INTO names SELECT email FROM riders";
    let theirs = connect(&from).await.unwrap();
    query(&theirs, &format!("{SCHEMA}; {partitions}")).await.unwrap();
    let call =
        |flags: &str| cluster.command(&format!("import --from {from} --database shop {flags}"));
    assert!(failure(call("")).await.contains("nearly the same order"));
    succeed(&mut call("--accept-locale-change en_US.UTF-8")).await;
    let changes = "INSERT INTO riders VALUES ('de Luca'), ('Dean'); UPDATE names SET name = 'Bob' WHERE name = 'Zoe';
        DELETE FROM riders WHERE email = 'ann'";
    query(&theirs, changes).await.unwrap();
    succeed(&mut call("--finish")).await;
    let ours = connect(&format!("{}/shop", cluster.dsn.rsplit_once('/').unwrap().0)).await.unwrap();
    let theirs = connect(&from).await.unwrap();
    for sql in [QUESTION, "SELECT tableoid::regclass, name FROM names ORDER BY name"] {
        assert_eq!(query(&ours, sql).await.unwrap(), query(&theirs, sql).await.unwrap());
    }
}
