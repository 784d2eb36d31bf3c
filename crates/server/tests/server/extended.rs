//! The extended protocol: portals, pipelines, binary values, COPY, and plans that go stale.

use std::pin::pin;

use futures::TryStreamExt;
use tokio_postgres::binary_copy::{BinaryCopyInWriter, BinaryCopyOutStream};
use tokio_postgres::types::Type;

use crate::node::{Node, code};
use crate::raw::{bind, execute, message, parse, query, run, sync};

#[tokio::test]
async fn an_error_skips_to_the_sync_and_undoes_the_pipeline_before_it() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (id int PRIMARY KEY)").await;
    let insert = || run("INSERT INTO t VALUES (1)");
    let replies =
        raw.exchange(&[insert(), insert(), run("SELECT 1"), query("SELECT 2"), sync()]).await;
    assert_eq!(replies, "1, 2, INSERT 0 1, 1, 2, ERROR 23505, ready I");
    assert_eq!(raw.query("SELECT count(*) FROM t").await, "T, (0), SELECT 1, ready I");
}

#[tokio::test]
async fn a_parameter_inside_an_argument_of_a_call_has_its_type_inferred() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE PROCEDURE p(a int[], b int, OUT c int) LANGUAGE sql AS 'SELECT a[2] * b'")
        .await;
    let call = parse("", "CALL p(ARRAY[$1, $2]::int[], $3 + 1, $4)");
    let messages = [call, bind("", "", &["1", "2", "3", "0"]), execute("", 0), sync()];
    assert_eq!(raw.exchange(&messages).await, "1, 2, (8), CALL, ready I");
}

#[tokio::test]
async fn a_portal_gives_its_rows_in_turns_until_its_transaction_ends() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("BEGIN").await;
    let open = [
        parse("s", "SELECT generate_series(1, $1::int)"),
        bind("p", "s", &["5"]),
        execute("p", 2),
        sync(),
    ];
    assert_eq!(raw.exchange(&open).await, "1, 2, (1), (2), s, ready T");
    assert_eq!(raw.query("FETCH p").await, "T, (3), FETCH 1, ready T");
    assert_eq!(
        raw.exchange(&[execute("p", 9), execute("p", 9), sync()]).await,
        "(4), (5), SELECT 2, SELECT 0, ready T"
    );
    raw.query("COMMIT").await;
    assert_eq!(raw.exchange(&[execute("p", 0), sync()]).await, "ERROR 34000, ready I");
}

#[tokio::test]
async fn a_named_portal_reads_as_of_its_bind_and_does_nothing_until_it_is_run() {
    let node = Node::writer();
    let (mut raw, mut other) = (node.raw().await, node.raw().await);
    raw.query("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE SEQUENCE s").await;
    raw.query("INSERT INTO t VALUES (1, 10), (2, 20)").await;
    raw.query("BEGIN").await;
    for (portal, text) in [
        ("all", "SELECT sum(n) FROM t"),
        ("one", "SELECT n FROM t WHERE id = 1"),
        ("draws", "SELECT nextval('s')"),
        ("locks", "SELECT n FROM t WHERE id = 2 FOR UPDATE"),
        ("writes", "WITH d AS (DELETE FROM t RETURNING n) SELECT sum(n) FROM d"),
    ] {
        let replies = raw.exchange(&[parse("", text), bind(portal, "", &[]), sync()]).await;
        assert_eq!(replies, "1, 2, ready T");
    }
    raw.query("UPDATE t SET n = 11 WHERE id = 1").await;
    other.query("SELECT nextval('s') FROM t WHERE id = 2 FOR UPDATE NOWAIT").await;
    other.query("UPDATE t SET n = 22 WHERE id = 2").await;
    for (portal, value) in [("all", 30), ("one", 10), ("draws", 2), ("locks", 22), ("writes", 33)] {
        let replies = raw.exchange(&[execute(portal, 0), sync()]).await;
        assert_eq!(replies, format!("({value}), SELECT 1, ready T"), "{portal}");
    }
}

#[tokio::test]
async fn the_unnamed_portal_reads_as_of_its_bind_too() {
    let node = Node::writer();
    let (mut raw, mut other) = (node.raw().await, node.raw().await);
    raw.query("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 10)").await;
    let add = "UPDATE t SET n = n + 1";
    raw.exchange(&[parse("read", "SELECT n FROM t WHERE id = 1"), parse("add", add), sync()]).await;
    let (read, run) = (|| bind("", "read", &[]), || execute("", 0));

    let own_write = [read(), bind("p", "add", &[]), execute("p", 0), run(), sync()];
    assert_eq!(raw.exchange(&own_write).await, "2, 2, UPDATE 1, (10), SELECT 1, ready I");

    raw.send(&[read(), message(b'H', &[])].concat()).await;
    assert_eq!(raw.reply().await, "2");
    other.query(add).await;
    assert_eq!(raw.exchange(&[run(), sync()]).await, "(11), SELECT 1, ready I");

    raw.query("BEGIN").await;
    assert_eq!(raw.exchange(&[read(), sync()]).await, "2, ready T");
    other.query(add).await;
    assert_eq!(raw.exchange(&[run(), sync()]).await, "(12), SELECT 1, ready T");

    raw.exchange(&[read(), message(b'Q', b"\0")]).await;
    other.query(add).await;
    assert_eq!(raw.exchange(&[run(), sync()]).await, "(13), SELECT 1, ready T");

    // One that is never run does not keep later statements from its table.
    assert_eq!(raw.exchange(&[read(), sync()]).await, "2, ready T");
    assert_eq!(raw.query("TRUNCATE t").await, "TRUNCATE TABLE, ready T");

    raw.query("SET TRANSACTION READ ONLY").await;
    let locks = [parse("", "SELECT n FROM t FOR UPDATE"), bind("", "", &[]), sync()];
    assert_eq!(raw.exchange(&locks).await, "1, 2, ERROR 25006, ready E");
}

#[tokio::test]
async fn a_bound_write_does_not_follow_the_search_path_to_another_table() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (n int); CREATE SCHEMA other; CREATE TABLE other.t (n int)").await;
    for (path, outcome) in
        [("public, other", "INSERT 0 1, ready T"), ("other", "ERROR 0A000, ready E")]
    {
        raw.query("BEGIN").await;
        raw.exchange(&[parse("", "INSERT INTO t VALUES (1)"), bind("p", "", &[]), sync()]).await;
        raw.query(&format!("SET LOCAL search_path = {path}")).await;
        assert_eq!(raw.exchange(&[execute("p", 0), sync()]).await, outcome);
        raw.query("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_bound_statement_keeps_its_functions_and_types_or_is_refused() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query(
        "CREATE TABLE t (n int); CREATE SCHEMA other;
         CREATE FUNCTION fee() RETURNS int RETURN 1; CREATE FUNCTION other.fee() RETURNS int RETURN 2;
         CREATE SEQUENCE s; CREATE SEQUENCE other.s;
         CREATE TYPE e AS ENUM ('a'); CREATE TYPE other.e AS ENUM ('b', 'a')",
    )
    .await;
    let insert = |value| (format!("INSERT INTO t VALUES ({value})"), "INSERT 0 1");
    for (sql, tag) in [
        insert("fee()"),
        insert("public.fee() + other.fee() + fee()"),
        insert("nextval('s')"),
        insert("nextval(('{s}'::regclass[])[1])"),
        insert("cardinality(enum_range(NULL::e))"),
        insert("cardinality(enum_range(e('a')))"),
        insert("(SELECT cardinality(enum_range(x)) FROM json_to_record('{}') AS r (x e))"),
        ("DECLARE c CURSOR FOR SELECT fee()".into(), "DECLARE CURSOR"),
        ("CREATE TABLE public.copy AS SELECT fee()".into(), "SELECT 1"),
        ("SELECT fee() INTO public.copy".into(), "SELECT 1"),
    ] {
        let harmless = if tag == "SELECT 1" { "public" } else { "public, other" };
        for (path, outcome) in
            [(harmless, &*format!("{tag}, ready T")), ("other, public", "ERROR 0A000, ready E")]
        {
            raw.query("BEGIN").await;
            let bound = raw.exchange(&[parse("", &sql), bind("p", "", &[]), sync()]).await;
            assert_eq!(bound, "1, 2, ready T", "{sql}");
            raw.query(&format!("SET LOCAL search_path = {path}")).await;
            assert_eq!(raw.exchange(&[execute("p", 0), sync()]).await, outcome, "{sql}");
            raw.query("ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn a_bound_write_does_not_turn_to_what_its_session_has_made_since() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (n int); CREATE FUNCTION fee() RETURNS int RETURN 1").await;
    raw.query("CREATE SCHEMA other; SET search_path = other, public").await;
    for (ddl, outcome) in [
        ("CREATE TABLE other.unrelated (n int)", "INSERT 0 1, ready T"),
        ("CREATE TABLE other.t (n int)", "ERROR 0A000, ready E"),
        ("CREATE FUNCTION other.fee() RETURNS int RETURN 2", "ERROR 0A000, ready E"),
    ] {
        raw.query("BEGIN").await;
        raw.exchange(&[parse("", "INSERT INTO t VALUES (fee())"), bind("p", "", &[]), sync()])
            .await;
        raw.query(ddl).await;
        assert_eq!(raw.exchange(&[execute("p", 0), sync()]).await, outcome, "{ddl}");
        raw.query("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_bound_create_table_as_does_not_turn_to_what_its_session_has_made_since() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t AS SELECT 1; CREATE SCHEMA other; SET search_path = other, public")
        .await;
    for sql in ["CREATE TABLE copy AS TABLE t", "SELECT * INTO copy FROM t"] {
        let (bound, hide) = ([parse("", sql), bind("p", "", &[])].concat(), "CREATE TABLE t ()");
        raw.query("BEGIN").await;
        let replies = raw.exchange(&[bound.clone(), run(hide), execute("p", 0), sync()]).await;
        assert_eq!(replies, "1, 2, 1, 2, CREATE TABLE, ERROR 0A000, ready E", "{sql}");

        raw.query("ROLLBACK; BEGIN").await;
        let replies = raw.exchange(&[run(hide), bound, execute("p", 0), sync()]).await;
        assert_eq!(replies, "1, 2, CREATE TABLE, 1, 2, SELECT 0, ready T", "{sql}");
        raw.query("ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_portal_calls_functions_only_for_the_rows_that_it_gives() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE SEQUENCE s; BEGIN").await;
    let draws = "WITH x AS (SELECT nextval('s') FROM generate_series(1, 9)) SELECT * FROM x";
    let open = [parse("s", draws), bind("p", "s", &[]), execute("p", 2), sync()];
    assert_eq!(raw.exchange(&open).await, "1, 2, (1), (2), s, ready T");
    assert_eq!(raw.query("SELECT nextval('s')").await, "T, (3), SELECT 1, ready T");
    assert_eq!(raw.exchange(&[execute("p", 1), sync()]).await, "(4), s, ready T");
}

#[tokio::test]
async fn a_paused_function_does_not_outlive_the_savepoint_in_which_it_was_called() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let body = "SELECT nextval('s') FROM generate_series(1, 9)";
    raw.query("CREATE SEQUENCE s").await;
    raw.query(&format!("CREATE FUNCTION f() RETURNS SETOF bigint LANGUAGE sql AS $${body}$$"))
        .await;
    raw.query("BEGIN; DECLARE early CURSOR FOR SELECT f(); DECLARE late CURSOR FOR SELECT f()")
        .await;
    raw.query("FETCH early; SAVEPOINT p; FETCH early; FETCH late; ROLLBACK TO p").await;
    assert_eq!(raw.query("FETCH early").await, "T, (4), FETCH 1, ready T");
    assert_eq!(raw.query("FETCH late").await, "T, ERROR 0A000, ready E");
}

#[tokio::test]
async fn mistakes_in_well_formed_messages_leave_the_connection_open() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.exchange(&[parse("s", "SELECT $1::int"), sync()]).await;
    for (mistake, state) in [
        (parse("s", "SELECT 1"), "42P05"),
        (parse("", "SELECT 1; SELECT 2"), "42601"),
        (bind("", "absent", &[]), "26000"),
        (bind("", "s", &[]), "08P01"),
        (bind("", "s", &["one"]), "22P02"),
        (message(b'P', b"\0SELECT '\xff'\0\0\0"), "22021"),
        (message(b'D', b"Pabsent\0"), "34000"),
    ] {
        assert_eq!(raw.exchange(&[mistake, sync()]).await, format!("ERROR {state}, ready I"));
    }
    assert_eq!(
        raw.exchange(&[run(""), message(b'C', b"Sabsent\0"), sync()]).await,
        "1, 2, I, 3, ready I"
    );
}

#[tokio::test]
async fn a_changed_result_type_names_the_routine_that_makes_drivers_prepare_again() {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute("CREATE TABLE t (v varchar(5), n numeric(5, 2))").await.unwrap();
    for change in ["ADD m int", "ALTER v TYPE varchar(9)", "ALTER n TYPE numeric(9, 2)"] {
        let select = client.prepare("SELECT * FROM t").await.unwrap();
        client.batch_execute(&format!("ALTER TABLE t {change}")).await.unwrap();
        let error = client.query(&select, &[]).await.unwrap_err();
        let error = error.as_db_error().unwrap();
        assert_eq!(
            (error.code().code(), error.routine()),
            ("0A000", Some("RevalidateCachedQuery"))
        );
    }
}

#[tokio::test]
async fn a_prepared_statement_follows_another_sessions_ddl() {
    let node = Node::writer();
    let (client, other) = (node.client().await, node.client().await);
    other.batch_execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1)").await.unwrap();
    let select = client.prepare("SELECT * FROM t WHERE n > $1").await.unwrap();
    other
        .batch_execute("DROP TABLE t; CREATE TABLE t (n int); INSERT INTO t VALUES (2)")
        .await
        .unwrap();
    assert_eq!(client.query_one(&select, &[&0]).await.unwrap().get::<_, i32>(0), 2);
    other.batch_execute("ALTER TABLE t ADD m int").await.unwrap();
    assert_eq!(code(client.query(&select, &[&0]).await), "0A000");
    assert_eq!(client.query_one("SELECT * FROM t WHERE n > $1", &[&0]).await.unwrap().len(), 2);
}

#[tokio::test]
async fn sessions_share_no_plan_across_roles_paths_or_time_zones() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE ROLE guest; CREATE SCHEMA s; CREATE TABLE t AS SELECT 1 n; CREATE TABLE s.t AS SELECT 2 n").await;
    let text = "SELECT n + extract(epoch FROM '1970-01-01 00:00'::timestamptz)::int FROM t";
    for (setting, expected) in [
        ("RESET ALL", "(1)"),
        ("SET search_path = s", "(2)"),
        ("SET TIME ZONE 'Europe/Paris'", "(-3599)"),
        ("SET ROLE guest", "ERROR 42501"),
    ] {
        let mut raw = node.raw().await;
        raw.query(setting).await;
        assert!(raw.exchange(&[run(text), sync()]).await.contains(expected), "{setting}");
    }
}

#[tokio::test]
async fn calls_and_cursors_take_parameters() {
    let node = Node::writer();
    let client = node.client().await;
    let create =
        "CREATE PROCEDURE twice(INOUT n bigint) LANGUAGE plpgsql AS 'BEGIN n := n * 2; END'";
    client.batch_execute(create).await.unwrap();
    assert_eq!(client.query_one("CALL twice($1)", &[&21i64]).await.unwrap().get::<_, i64>("n"), 42);
    client
        .execute("DECLARE c CURSOR WITH HOLD FOR SELECT $1::text AS word", &[&"kept"])
        .await
        .unwrap();
    assert_eq!(client.query_one("FETCH c", &[]).await.unwrap().get::<_, &str>("word"), "kept");
}

#[tokio::test]
async fn binary_copy_goes_in_and_comes_out() {
    const ROWS: i64 = 20_000;
    let node = Node::writer();
    let (client, types) = (node.client().await, [Type::INT8, Type::TEXT]);
    let word = |id: i64| (id % 3 > 0).then(|| format!("word\t{id}"));
    client.batch_execute("CREATE TABLE t (id bigint PRIMARY KEY, word text)").await.unwrap();
    let mut writer = pin!(BinaryCopyInWriter::new(
        client.copy_in("COPY t FROM STDIN BINARY").await.unwrap(),
        &types
    ));
    for id in 0..ROWS {
        writer.as_mut().write(&[&id, &word(id)]).await.unwrap();
    }
    assert_eq!(writer.finish().await.unwrap(), ROWS as u64);
    let rows =
        BinaryCopyOutStream::new(client.copy_out("COPY t TO STDOUT BINARY").await.unwrap(), &types);
    let rows: Vec<(i64, Option<String>)> =
        rows.map_ok(|row| (row.get(0), row.get(1))).try_collect().await.unwrap();
    assert!(rows.into_iter().eq((0..ROWS).map(|id| (id, word(id)))));
}

#[tokio::test]
async fn a_failed_copy_leaves_nothing_and_the_rest_of_its_data_is_ignored() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (id int)").await;
    let (start, data) =
        (|| query("COPY t FROM STDIN"), |text: &str| message(b'd', text.as_bytes()));
    assert_eq!(
        raw.exchange(&[start(), data("1\n"), message(b'f', b"no\0")]).await,
        "G, ERROR 57014, ready I"
    );
    let bad = [start(), data("1\nx\n"), data("3\n"), message(b'c', &[])];
    assert_eq!(raw.exchange(&bad).await, "G, ERROR 22P02, ready I");
    assert_eq!(raw.query("SELECT count(*) FROM t").await, "T, (0), SELECT 1, ready I");
}

#[tokio::test]
async fn each_call_in_a_pipeline_may_commit() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query(
        "CREATE TABLE t (id int);
        CREATE PROCEDURE p(n int) LANGUAGE plpgsql AS
            'BEGIN INSERT INTO t VALUES (n); COMMIT; INSERT INTO t VALUES (10 * n); END'",
    )
    .await;
    let replies = raw.exchange(&[run("CALL p(1)"), run("CALL p(2)"), sync()]).await;
    assert_eq!(replies, "1, 2, CALL, 1, 2, CALL, ready I");
    assert_eq!(raw.query("SELECT sum(id) FROM t").await, "T, (33), SELECT 1, ready I");

    // A query that is suspended cannot outlive its transaction.
    let suspended = [parse("", "TABLE t"), bind("open", "", &[]), execute("open", 1)].concat();
    let replies = raw.exchange(&[suspended, run("CALL p(3)"), sync()]).await;
    assert_eq!(replies, "1, 2, (1), s, 1, 2, ERROR 2D000, ready I");
}

/// The replies to a pipeline in which `other` runs while `bound` is in the portal `p`.
async fn run_past_a_portal(bound: &str, other: &str, last: Vec<u8>) -> String {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (id int); CREATE TABLE u (id int)").await;
    raw.exchange(&[parse("", bound), bind("p", "", &[]), run(other), last, sync()]).await
}

#[tokio::test]
async fn a_bound_write_ends_with_its_transaction() {
    for (other, tag) in [
        ("DO 'BEGIN COMMIT; END'", "DO"),
        ("DO 'BEGIN ROLLBACK; END'", "DO"),
        ("CREATE INDEX CONCURRENTLY ON u (id)", "CREATE INDEX"),
    ] {
        let replies = run_past_a_portal("INSERT INTO t VALUES (1)", other, execute("p", 0)).await;
        assert_eq!(replies, format!("1, 2, 1, 2, {tag}, ERROR 34000, ready I"), "{other}");
    }
    let replies =
        run_past_a_portal("INSERT INTO t VALUES (1)", "DO 'BEGIN END'", execute("p", 0)).await;
    assert_eq!(replies, "1, 2, 1, 2, DO, INSERT 0 1, ready I");
}

#[tokio::test]
async fn a_query_that_is_only_bound_ends_with_a_statement_that_commits() {
    for (other, tag) in [
        ("VACUUM u", "VACUUM"),
        ("CREATE INDEX CONCURRENTLY ON u (id)", "CREATE INDEX"),
        ("DO 'BEGIN COMMIT; END'", "DO"),
        ("DO 'BEGIN ROLLBACK; END'", "DO"),
    ] {
        let replies = run_past_a_portal("TABLE t", other, execute("p", 0)).await;
        assert_eq!(replies, format!("1, 2, 1, 2, {tag}, ERROR 34000, ready I"), "{other}");
    }
    let replies = run_past_a_portal("TABLE t", "DO 'BEGIN END'", execute("p", 0)).await;
    assert_eq!(replies, "1, 2, 1, 2, DO, SELECT 0, ready I");
    let replies = run_past_a_portal("TABLE t", "CREATE INDEX CONCURRENTLY ON t (id)", vec![]).await;
    assert_eq!(replies, "1, 2, 1, 2, ERROR 55006, ready I");
}

#[tokio::test]
async fn a_bound_statement_ends_when_an_index_is_dropped_concurrently() {
    for bound in ["TABLE t", "INSERT INTO t VALUES (1)", "TABLE u"] {
        let node = Node::writer();
        let mut raw = node.raw().await;
        raw.query("CREATE TABLE t (id int); CREATE TABLE u (id int); CREATE INDEX i ON u (id)")
            .await;
        let (bind, drop) = (bind("p", "", &[]), run("DROP INDEX CONCURRENTLY i"));
        let replies = raw.exchange(&[parse("", bound), bind, drop, execute("p", 0), sync()]).await;
        assert_eq!(replies, "1, 2, 1, 2, DROP INDEX, ERROR 34000, ready I", "{bound}");
    }
}

#[tokio::test]
async fn a_bound_query_keeps_a_vacuum_out_once_it_is_executed() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    let bound = [parse("", "VALUES (1), (2)"), bind("p", "", &[])].concat();
    for (rows, given) in [(0, "(1), (2), SELECT 2"), (1, "(1), s")] {
        let replies =
            raw.exchange(&[bound.clone(), execute("p", rows), run("VACUUM"), sync()]).await;
        assert_eq!(replies, format!("1, 2, {given}, 1, 2, ERROR 25001, ready I"));
    }
}

#[tokio::test]
async fn a_pipeline_is_no_block_for_a_lock() {
    let replies = run_past_a_portal("TABLE t", "LOCK u", vec![]).await;
    assert_eq!(replies, "1, 2, 1, 2, ERROR 25P01, ready I");
    let replies = run_past_a_portal("TABLE t", "TABLE u", run("LOCK u")).await;
    assert_eq!(replies, "1, 2, 1, 2, SELECT 0, 1, 2, ERROR 25P01, ready I");
    let replies = run_past_a_portal("TABLE t", "DO 'BEGIN LOCK u; END'", vec![]).await;
    assert_eq!(replies, "1, 2, 1, 2, DO, ready I");
}

#[tokio::test]
async fn a_pipeline_is_a_block_for_a_discard() {
    let replies = run_past_a_portal("TABLE t", "TABLE u", run("DISCARD ALL")).await;
    assert_eq!(replies, "1, 2, 1, 2, SELECT 0, 1, 2, ERROR 25001, ready I");
}

#[tokio::test]
async fn a_discard_may_follow_what_postgresql_has_committed() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (id int)").await;
    for earlier in [
        &[""][..],
        &["DISCARD ALL"],
        &["DROP INDEX CONCURRENTLY IF EXISTS missing"],
        &["TABLE t", "COMMIT"],
        &["BEGIN", "TABLE t", "ROLLBACK"],
    ] {
        let mut messages: Vec<_> = earlier.iter().map(|text| run(text)).collect();
        messages.extend([run("DISCARD ALL"), sync()]);
        let replies = raw.exchange(&messages).await;
        assert!(replies.ends_with("DISCARD ALL, ready I"), "{earlier:?}: {replies}");
        // A Sync ends the pipeline, so this does not count against the next.
        raw.exchange(&[run("TABLE t"), sync()]).await;
    }
}

#[tokio::test]
async fn a_bound_write_ends_at_a_vacuum() {
    let replies = run_past_a_portal("INSERT INTO t VALUES (1)", "VACUUM u", execute("p", 0)).await;
    assert_eq!(replies, "1, 2, 1, 2, VACUUM, ERROR 34000, ready I");
}

#[tokio::test]
async fn a_routine_keeps_a_held_cursor_by_its_commit_and_ends_it_by_its_rollback() {
    for (query, body, expected) in [
        ("SELECT 1", "COMMIT", "DO, 1, 2, (1), FETCH 1"),
        ("TABLE u", "INSERT INTO u VALUES (1); COMMIT; TRUNCATE u; ROLLBACK", "DO, 1, 2, FETCH 0"),
        ("SELECT 1", "ROLLBACK", "DO, 1, 2, ERROR 34000"),
        ("SELECT 1 / count(*) FROM u", "COMMIT", "ERROR 22012"),
    ] {
        let declare = format!("DECLARE c CURSOR WITH HOLD FOR {query}");
        let rest = [run(&format!("DO 'BEGIN {body}; END'")), run("FETCH c")].concat();
        let replies = run_past_a_portal("TABLE t", &declare, rest).await;
        assert_eq!(replies, format!("1, 2, 1, 2, DECLARE CURSOR, 1, 2, {expected}, ready I"));
    }
}
