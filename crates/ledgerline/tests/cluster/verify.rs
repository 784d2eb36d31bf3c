//! `ledgerline verify`. The server's own tests cover each kind of damage.

use ledgerline_testbed::{Cluster, connect, ledgerline, query, run, succeed};

const SCHEMA: &str = "
    CREATE FUNCTION bucket(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 % 1000';
    CREATE TABLE owners (id int PRIMARY KEY);
    CREATE TABLE things (id int PRIMARY KEY, owner int REFERENCES owners, tag text UNIQUE, pad text);
    CREATE INDEX by_bucket ON things (bucket(id));
    INSERT INTO owners SELECT generate_series(0, 99);
    INSERT INTO things SELECT i, i % 100, md5(i::text), repeat('x', 200) FROM generate_series(1, 60000) i";

#[tokio::test]
async fn a_replica_checks_tables_that_are_being_changed_and_names_a_bad_row() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 1 --cache-mb 64").await;
    let writer = cluster.writer().await;
    query(&writer, SCHEMA).await.unwrap();
    query(&writer, "CREATE VIEW tags AS SELECT tag FROM things").await.unwrap();
    let status = cluster.until_healthy().await;
    let replica = status.with_role("replica")[0];

    let changes = async {
        for round in 0.. {
            let sql = format!(
                "UPDATE things SET id = -id, tag = md5(tag) WHERE owner = {} AND id % 7 = 0",
                round % 100
            );
            query(&writer, &sql).await.unwrap();
            if round == 5 {
                query(&writer, "REINDEX TABLE things").await.unwrap();
            }
        }
    };
    let mut verify = cluster.command("verify");
    let output =
        tokio::select! { output = run(&mut verify) => output, () = changes => unreachable!() };
    let (said, told) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && said.starts_with("No problems in 2 tables"), "{said}{told}");
    let address = told.lines().next().unwrap().strip_prefix("checking on ").unwrap();
    assert!(replica.dsn.as_ref().unwrap().contains(address), "{told}");

    // Replacing a function that an index rests on is the one way to damage a table by SQL.
    let lie =
        "INSERT INTO things VALUES (70001); CREATE OR REPLACE FUNCTION bucket(int) RETURNS int
        IMMUTABLE LANGUAGE sql AS 'SELECT CASE $1 WHEN 70001 THEN 0 ELSE $1 % 1000 END'";
    query(&writer, lie).await.unwrap();
    let on_writer =
        || ledgerline(&format!("verify --dsn {}", status.writer().dsn.as_ref().unwrap()));
    let output = run(&mut on_writer()).await;
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(
        String::from_utf8_lossy(&output.stdout),
        "public.things (id)=(70001): missing_entry: by_bucket: the index has no entry for the row\n\
         public.things (id)=(70001): wrong_entry: by_bucket: the index has an entry that differs from the row\n"
    );
    succeed(on_writer().args(["--table", "owners", "--table", "tags"])).await;
    let by_index = run(on_writer().args(["--table", "by_bucket"])).await;
    let told = String::from_utf8_lossy(&by_index.stderr);
    assert!(!by_index.status.success() && told.contains("is not a table"), "{told}");
    query(&writer, "ALTER INDEX by_bucket RENAME TO \"by\x1b[2J\nbucket\"").await.unwrap();
    let printed = String::from_utf8(run(&mut on_writer()).await.stdout).unwrap();
    assert!(printed.lines().count() == 2 && printed.contains(r"by\u{1b}[2J\nbucket"), "{printed}");
    query(&writer, "REINDEX TABLE things").await.unwrap();
    succeed(&mut on_writer()).await;
}

#[tokio::test]
async fn every_open_database_is_checked_whatever_its_owner_has_set_and_closed_ones_are_named() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0 --cache-mb 64").await;
    let writer = cluster.writer().await;
    for sql in [
        "CREATE ROLE tenant",
        "CREATE DATABASE rented OWNER tenant",
        "CREATE DATABASE shut ALLOW_CONNECTIONS false",
    ] {
        query(&writer, sql).await.unwrap();
    }
    let rented = connect(&format!("{}&dbname=rented", cluster.dsn)).await.unwrap();
    let script = "CREATE TABLE t AS SELECT 1; CREATE TYPE public.text AS ENUM ();
        ALTER DATABASE rented SET role = tenant;
        ALTER DATABASE rented SET search_path = public, pg_catalog";
    query(&rented, script).await.unwrap();
    let output = run(&mut cluster.command("verify")).await;
    let (said, told) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(said.starts_with("No problems in 1 tables"), "{said}{told}");
    assert_eq!(
        Vec::from_iter(told.lines().skip(1)),
        ["database shut is not checked, since it allows no connections"]
    );
}

#[tokio::test]
async fn a_partition_with_two_owners_is_checked_and_one_that_cannot_be_hides_no_other_table() {
    let cluster = Cluster::up("--storage-nodes 6 --groups 8 --replicas 0 --cache-mb 64").await;
    let writer = cluster.writer().await;
    let define = |test| {
        format!(
            "CREATE OR REPLACE FUNCTION is_sound(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN {test}; END'"
        )
    };
    let schema = "CREATE ROLE ann; CREATE ROLE bob;
        REVOKE ALL ON FUNCTION is_sound FROM PUBLIC; GRANT EXECUTE ON FUNCTION is_sound TO ann, bob;
        CREATE TABLE fares (id int CHECK (is_sound(id)), amount int) PARTITION BY LIST (id);
        CREATE TABLE fares_1 PARTITION OF fares (CHECK (is_sound(amount))) DEFAULT;
        ALTER TABLE fares OWNER TO ann; ALTER TABLE fares_1 OWNER TO bob;
        CREATE TABLE tips (id int CHECK (is_sound(id)));
        INSERT INTO fares VALUES (1, 1); INSERT INTO tips VALUES (1)";
    for sql in [&define(true), schema, &define(false)] {
        query(&writer, sql).await.unwrap();
    }
    let verify = async || {
        let output = run(&mut cluster.command("verify")).await;
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let said = verify().await;
    assert!(said.contains("fares_1_amount_check") && said.contains("tips_id_check"), "{said}");
    let named =
        String::from_utf8(run(&mut cluster.command("verify --table fares")).await.stdout).unwrap();
    assert!(named.contains("fares_1_amount_check") && !named.contains("tips"), "{named}");

    // The parent's owner gets no right from the partition's.
    query(&writer, "REVOKE ALL ON FUNCTION is_sound FROM ann").await.unwrap();
    let said = verify().await;
    assert!(
        said.contains("fares_1 could not be checked") && said.contains("tips_id_check"),
        "{said}"
    );
    query(&writer, "DROP TABLE tips").await.unwrap();
    assert!(!verify().await.contains("No problems"));
}
