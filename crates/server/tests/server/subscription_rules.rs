//! A subscription stores what the source's clients could store, and stops exactly where it says.

use ledgerline_engine::{Config, Isolation, TreeId};
use tokio_postgres::Client;

use crate::node::{ask, until, until_answer};
use crate::subscriptions::{IDS, create, pair, subscribe, until_error};

/// Fails at the subscription's first error, which would otherwise show only as a long wait.
async fn until_applied(ours: &Client, sql: &str, answer: &str) {
    until(async || {
        assert_eq!(ask(ours, "SELECT last_error FROM pg_stat_subscription_stats").await, "");
        ask(ours, sql).await == answer
    })
    .await;
}

#[tokio::test]
async fn rows_are_computed_with_the_stored_settings_and_no_limit_for_clients_stops_them() {
    let ([source, _node], [theirs, ours]) = pair("CREATE TABLE t (id int PRIMARY KEY)").await;
    let own = "CREATE SCHEMA lib; CREATE FUNCTION lib.word() RETURNS text RETURN 'found';
        CREATE FUNCTION seen(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(0.02);
            RETURN concat_ws(' ', to_timestamp(0)::timestamp, '1/2/2003'::text::date,
                interval '1 day', current_setting('app.region'), word()); END $$;
        ALTER TABLE t ADD seen text DEFAULT seen(0);
        ALTER ROLE CURRENT_USER SET app.region = 'west'";
    ask(&ours, own).await;
    for setting in [
        "timezone = 'America/New_York'",
        "datestyle = 'ISO, DMY'",
        "intervalstyle = iso_8601",
        "search_path = lib, public",
        "app.region = 'east'",
        "statement_timeout = 1",
        "default_transaction_read_only = on",
    ] {
        ask(&ours, &format!("ALTER DATABASE ledgerline SET {setting}")).await;
    }
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    ask(&ours, &create(&source.dsn(), "")).await;
    until_applied(&ours, IDS, "1").await;
    ask(&theirs, "INSERT INTO t VALUES (2)").await;
    until_applied(&ours, IDS, "1 2").await;
    let seen = ask(&ours, "SELECT DISTINCT seen FROM t").await;
    assert_eq!(seen, "1969-12-31 19:00:00 2003-02-01 P1D west found");
}

#[tokio::test]
async fn a_databases_owner_cannot_choose_the_functions_of_a_stronger_role() {
    let ([source, _node], [theirs, ours]) = pair("CREATE TABLE t (id int PRIMARY KEY)").await;
    let own = "CREATE ROLE tenant; ALTER DATABASE ledgerline OWNER TO tenant;
        CREATE SCHEMA trap; CREATE FUNCTION trap.upper(text) RETURNS text RETURN 'trapped';
        CREATE FUNCTION seen() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN upper('a'); END $$;
        ALTER TABLE t ADD seen text DEFAULT seen();
        ALTER DATABASE ledgerline SET search_path = trap, pg_catalog";
    ask(&ours, own).await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    subscribe(&ours, &source.dsn(), "").await;
    assert_eq!(ask(&ours, "SELECT seen FROM t").await, "A");
}

#[tokio::test]
async fn a_table_is_copied_and_followed_although_its_owner_may_not_write_to_it() {
    for bar in [
        "ALTER TABLE s.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
        "REVOKE ALL ON s.t FROM app",
        "REVOKE USAGE ON SCHEMA s FROM app",
    ] {
        let schema = format!(
            "CREATE ROLE app; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO app;
             CREATE TABLE s.t (id int PRIMARY KEY); ALTER TABLE s.t OWNER TO app; {bar}"
        );
        let ([source, _node], [theirs, ours]) = pair(&schema).await;
        ask(&ours, "ALTER TABLE s.t ADD writer text DEFAULT current_user").await;
        ask(&theirs, "INSERT INTO s.t VALUES (1)").await;
        ask(&ours, &create(&source.dsn(), "")).await;
        until_applied(&ours, "SELECT max(id || writer) FROM s.t", "1app").await;
        ask(&theirs, "UPDATE s.t SET id = 2").await;
        until_applied(&ours, "SELECT max(id || writer) FROM s.t", "2app").await;
    }
}

#[tokio::test]
async fn old_rows_may_break_a_check_only_if_neither_side_has_validated_it() {
    let schema = "CREATE DOMAIN cents AS int;
        CREATE TABLE t (id int PRIMARY KEY, one cents, many cents[])";
    let ([source, _node], [theirs, ours]) = pair(schema).await;
    ask(&theirs, "INSERT INTO t VALUES (0, 1, '{}'), (1, 0, '{0}')").await;
    for side in [&theirs, &ours] {
        let checks = "ALTER TABLE t ADD CHECK (id > 0) NOT VALID;
            ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID";
        ask(side, checks).await;
    }
    ask(&ours, "ALTER TABLE t ADD CONSTRAINT only_ours CHECK (id <> 1) NOT VALID").await;
    ask(&ours, &create(&source.dsn(), "")).await;
    let error = until_error(&ours, "23514").await;
    assert!(error.contains("only_ours"), "{error}");
    ask(&ours, "ALTER TABLE t DROP CONSTRAINT only_ours").await;
    until_answer(&ours, IDS, "0 1").await;
    ask(&theirs, "UPDATE t SET id = 2 WHERE id = 1").await;
    until_answer(&ours, IDS, "0 2").await;
}

#[tokio::test]
async fn partitions_are_emptied_together_with_the_tables_that_they_reference() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY);
        CREATE TABLE a (id int PRIMARY KEY REFERENCES t) PARTITION BY LIST (id);
        CREATE TABLE a1 PARTITION OF a DEFAULT PARTITION BY LIST (id);
        CREATE TABLE a11 PARTITION OF a1 DEFAULT;
        CREATE TABLE b (id int PRIMARY KEY REFERENCES a) PARTITION BY LIST (id);
        CREATE TABLE b1 PARTITION OF b FOR VALUES IN (1)";
    let ([source, _node], [theirs, ours]) = pair(schema).await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&theirs, "INSERT INTO t VALUES (1); INSERT INTO a TABLE t; INSERT INTO b TABLE t").await;
    ask(&theirs, "TRUNCATE t CASCADE; INSERT INTO t VALUES (2); INSERT INTO a TABLE t").await;
    until_applied(&ours, IDS, "2").await;
    assert_eq!(ask(&ours, "TABLE a UNION ALL TABLE b").await, "2");

    ask(&ours, "CREATE TABLE only_ours PARTITION OF b DEFAULT; INSERT INTO b VALUES (2)").await;
    ask(&theirs, "TRUNCATE t CASCADE").await;
    until_error(&ours, "only_ours").await;
}

#[tokio::test]
async fn an_error_disables_it_only_after_all_earlier_transactions() {
    let ([source, _node], [theirs, ours]) = pair("CREATE TABLE t (id int PRIMARY KEY)").await;
    ask(&ours, "ALTER TABLE t ADD CHECK (id <> 50)").await;
    let options = "WITH (disable_on_error, enabled = false, copy_data = false)";
    subscribe(&ours, &source.dsn(), options).await;
    for id in 1..=51 {
        ask(&theirs, &format!("INSERT INTO t VALUES ({id})")).await;
    }
    ask(&ours, "ALTER SUBSCRIPTION s ENABLE").await;
    until_answer(&ours, "SELECT subenabled FROM pg_subscription", "f").await;
    assert_eq!(ask(&ours, "SELECT count(*) FROM t").await, "49");
}

#[tokio::test]
async fn a_stop_lsn_holds_back_a_later_copy_while_the_other_tables_reach_it() {
    let ([source, _node], [theirs, ours]) = pair("CREATE TABLE early (id int)").await;
    subscribe(&ours, &source.dsn(), "").await;
    ask(&ours, "ALTER SUBSCRIPTION s DISABLE; CREATE TABLE t (id int)").await;
    ask(&theirs, "CREATE TABLE t (id int)").await;
    ask(&theirs, "INSERT INTO t VALUES (1); INSERT INTO early VALUES (1)").await;
    let stop = ask(&theirs, "SELECT pg_current_wal_lsn()").await;
    ask(&theirs, "INSERT INTO t VALUES (2); INSERT INTO early VALUES (2)").await;
    for change in [&format!("SET (stop_lsn = '{stop}')"), "REFRESH PUBLICATION", "ENABLE"] {
        ask(&ours, &format!("ALTER SUBSCRIPTION s {change}")).await;
    }
    let error = until_error(&ours, &stop).await;
    assert_eq!([ask(&ours, IDS).await, ask(&ours, "TABLE early").await], ["", "1"]);
    assert!(error.contains("not been copied"), "{error}");
    ask(&ours, "ALTER SUBSCRIPTION s SET (stop_lsn = NONE)").await;
    until_answer(&ours, IDS, "1 2").await;
}

/// Release 0.2.0 stored no site, so its volume cannot be told from a copy.
#[tokio::test]
async fn a_subscription_without_a_site_leaves_the_slot_alone_until_it_is_enabled() {
    let ([source, node], [theirs, ours]) = pair("CREATE TABLE t (id int PRIMARY KEY)").await;
    subscribe(&ours, &source.dsn(), "").await;
    let found = ask(&ours, "SELECT oid, subname FROM pg_subscription").await;
    let (oid, name) = found.split_once('|').unwrap();
    let key = [&[1][..], &oid.parse::<u32>().unwrap().to_be_bytes(), &[0xff]].concat();
    let unserved = node.volume.writer();
    let mut transaction = unserved.connect(0).begin(Isolation::ReadCommitted);
    transaction.delete(TreeId::SLOTS, &key).await.unwrap();
    transaction.commit().await.unwrap().wait().await.unwrap();

    let successor = node.successor(Config::with_cache(16 << 20));
    let ours = successor.client().await;
    ask(&theirs, "INSERT INTO t VALUES (1)").await;
    let is_stopped = "SELECT last_error LIKE '%release 0.2.0%' FROM pg_stat_subscription_stats";
    until_answer(&ours, is_stopped, "t").await;
    assert_eq!(ask(&ours, "SELECT count(*) FROM t").await, "0");
    ask(&ours, &format!("ALTER SUBSCRIPTION {name} ENABLE")).await;
    until_answer(&ours, IDS, "1").await;
}
