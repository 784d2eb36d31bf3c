//! SQL that an earlier build stored keeps the meaning that its indexes and rows were made by, or fails
//! with an error. `ledgerline_verify` names it either way.

use std::sync::Arc;

use ledgerline_catalog::encoding::encode;
use ledgerline_catalog::{
    Catalog, CatalogCache, Function, KeySource, Object, RelationKind, migrations,
};
use ledgerline_engine::testing::MemoryVolume;
use ledgerline_engine::{Engine, Isolation, TreeId};

use crate::node::{Node, ask, until};

/// Earlier builds implied this cast in `nullif(d, at)`.
const CAST: &str = "::timestamp";

const INSERT: &str = "INSERT INTO t VALUES ('2020-01-05', NULL, '2020-01-01')";

/// A server on `schema` as an earlier build would have stored it without its casts.
async fn upgraded(schema: &str) -> Node {
    rewritten((CAST, ""), schema).await
}

/// The same, with indexes that the migration has let pass, as it does those of an empty table.
async fn upgraded_with_current_indexes(schema: &str) -> Node {
    let mark = |table: &mut ledgerline_catalog::Table| {
        table.indexes.iter_mut().for_each(ledgerline_catalog::Index::mark_current);
    };
    let (engine, volume) = unserved((CAST, ""), schema, mark).await;
    let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
    migrations::record(&mut transaction, migrations::MIGRATIONS).await.unwrap();
    transaction.commit().await.unwrap().wait().await.unwrap();
    Node::start(engine, volume, |_| {})
}

/// A server on `schema`, with `part` replaced in each of its definitions behind SQL's back.
pub async fn rewritten((part, by): (&str, &str), schema: &str) -> Node {
    altered((part, by), schema, |_| {}).await
}

/// The same, and each table is changed by `alter`.
pub async fn altered(
    edit: (&str, &str),
    schema: &str,
    alter: fn(&mut ledgerline_catalog::Table),
) -> Node {
    let (engine, volume) = unserved(edit, schema, alter).await;
    Node::start(engine, volume, |_| {})
}

/// The same, before its server starts.
pub async fn unserved(
    (part, by): (&str, &str),
    schema: &str,
    alter: fn(&mut ledgerline_catalog::Table),
) -> (Arc<Engine>, Arc<MemoryVolume>) {
    let node = Node::writer();
    node.client().await.batch_execute(schema).await.unwrap();
    let Node { engine, volume, server } = node;
    drop(server);
    let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
    let mut catalog = Arc::<Catalog>::default();
    CatalogCache::new(ledgerline_sql::system_catalog())
        .refresh(&mut transaction, &mut catalog)
        .await
        .unwrap();
    for function in catalog.functions().filter(|it| it.body.contains(part)) {
        let function = Function { body: function.body.replace(part, by), ..(**function).clone() };
        let key = function.oid.to_be_bytes();
        let value = encode(&Object::Function(Arc::new(function)));
        transaction.put(TreeId::CATALOG, &key, &value).await.unwrap();
    }
    for relation in catalog.user_relations() {
        let (mut relation, mut texts) = (relation.as_ref().clone(), Vec::new());
        texts.extend(
            relation.columns.iter_mut().flat_map(|it| &mut it.default).map(|it| &mut it.sql),
        );
        match &mut relation.kind {
            RelationKind::View(view) => texts.extend([&mut view.query.sql, &mut view.original]),
            RelationKind::Table(table) => {
                table.indexes.iter_mut().for_each(|index| index.functions_version = 0);
                alter(table);
                texts.extend(table.checks.iter_mut().map(|check| &mut check.expression.sql));
                for key in table.indexes.iter_mut().flat_map(|index| &mut index.keys) {
                    if let KeySource::Expression(stored) = &mut key.source {
                        texts.push(&mut stored.sql);
                    }
                }
            }
            _ => {}
        }
        // A call of `age_of` has its cast in the function's body.
        for text in texts.into_iter().filter(|text| !text.contains("age_of(")) {
            assert!(text.contains(part), "{text}");
            *text = text.replace(part, by);
        }
        let key = relation.oid.to_be_bytes();
        let value = encode(&Object::Relation(Arc::new(relation)));
        transaction.put(TreeId::CATALOG, &key, &value).await.unwrap();
    }
    migrations::set_earlier_format(&mut transaction).await;
    transaction.commit().await.unwrap().wait().await.unwrap();
    (engine, volume)
}

#[tokio::test]
async fn a_stored_nullif_of_a_date_is_still_a_timestamp() {
    let node = upgraded(
        "CREATE TABLE t (id int PRIMARY KEY, d date, at timestamp, since date,
             CHECK (extract(hour FROM nullif(d::timestamp, at)) = 0));
         CREATE UNIQUE INDEX ON t (nullif(d::timestamp, at));
         CREATE UNIQUE INDEX ON t ((nullif(d::timestamp, at) - since));
         CREATE UNIQUE INDEX ON t (date_trunc('month', nullif(d::timestamp, at)));
         CREATE VIEW ages AS SELECT nullif(d::timestamp, at) - since AS age FROM t;
         INSERT INTO t VALUES (1, '2020-01-05', NULL, '2020-01-01')",
    )
    .await;
    let mut raw = node.raw().await;
    for (sql, answer) in [
        ("SELECT count(*) FROM pg_indexes WHERE indexdef LIKE '%d::%'", "T, (0), SELECT 1"),
        ("SET TimeZone = 'Asia/Tokyo'", "SET"),
        ("INSERT INTO t VALUES (2, '2020-02-05', NULL, '2020-02-01')", "ERROR 23505"),
        ("INSERT INTO t VALUES (2, '2020-01-06', NULL, '2020-01-01')", "ERROR 23505"),
        ("INSERT INTO t VALUES (2, '2020-02-06', NULL, '2020-02-01')", "INSERT 0 1"),
        ("ALTER TABLE t RENAME d TO due", "ALTER TABLE"),
        ("SELECT max(age) FROM ages", "T, (5 days), SELECT 1"),
    ] {
        let replies = raw.query(sql).await;
        assert!(replies.contains(answer), "{sql}: {replies}");
    }
    // The rows and entries are sound, so only the definitions are named.
    for (relation, count) in [("t", 4), ("ages", 1)] {
        let problems = problems(&node, relation).await;
        assert_eq!(problems.len(), count, "{problems:?}");
        let is_named =
            |it: &String| it.starts_with("bad_definition") && it.contains("operand cast");
        assert!(problems.iter().all(is_named), "{problems:?}");
    }
}

/// What `ledgerline_verify` finds, which one step over the whole relation must find too.
pub async fn problems(node: &Node, relation: &str) -> Vec<String> {
    let client = node.client().await;
    let find = async |call: String| -> Vec<String> {
        let sql =
            format!("SELECT concat_ws(': ', kind, object, detail) FROM {call} WHERE kind <> ''");
        client.query(&sql, &[]).await.unwrap().iter().map(|row| row.get(0)).collect()
    };
    let whole = find(format!("ledgerline_verify('{relation}')")).await;
    assert_eq!(find(format!("ledgerline_verify_step('{relation}', '', 1000)")).await, whole);
    whole
}

/// Waits for a new writer to rebuild a table's indexes, during which two checks need not agree.
pub async fn until_sound(node: &Node, table: &str) {
    let (client, sql) = (node.client().await, format!("SELECT FROM ledgerline_verify('{table}')"));
    let rebuilt = async { while !client.query(&sql, &[]).await.unwrap().is_empty() {} };
    tokio::time::timeout(std::time::Duration::from_secs(120), rebuilt).await.unwrap();
    assert!(problems(node, table).await.is_empty());
}

#[tokio::test]
async fn a_stored_view_that_is_not_valid_fails_and_is_named_until_it_is_replaced() {
    for (query, part, state) in [
        (
            "SELECT (coalesce(a, 7) BETWEEN 1 AND 2)::text AS x FROM t",
            ("COALESCE(", "generate_series("),
            "42804",
        ),
        ("SELECT t::text AS x FROM t GROUP BY a, b, t", ("a, b, t", "a, b"), "42803"),
    ] {
        let view = format!("CREATE OR REPLACE VIEW v AS {query}");
        let node = rewritten(part, &format!("CREATE TABLE t (a int, b int); {view}")).await;
        let mut raw = node.raw().await;
        assert_eq!(raw.query("SELECT * FROM v").await, format!("ERROR {state}, ready I"));
        let found = problems(&node, "v").await;
        let start = "bad_definition: view public.v: it cannot be read";
        assert!(matches!(&found[..], [only] if only.starts_with(start)), "{found:?}");

        assert_eq!(raw.query("ALTER TABLE t ADD c int").await, "ALTER TABLE, ready I");
        assert_eq!(raw.query(&view).await, "CREATE VIEW, ready I");
        assert_eq!(problems(&node, "v").await, [""; 0]);
    }
}

#[tokio::test]
async fn a_view_of_whole_rows_grouped_by_their_key_is_read_after_its_table_changes() {
    let node = Node::writer();
    let client = node.client().await;
    let schema = "CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 2);
        CREATE VIEW v AS SELECT t::text AS x FROM t GROUP BY id, a";
    for change in [schema, "ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME a TO b"] {
        client.batch_execute(change).await.unwrap();
        let row = client.query_one("SELECT x FROM v", &[]).await.unwrap();
        assert_eq!(row.get::<_, &str>(0), "(1,2)", "{change}");
        assert_eq!(problems(&node, "v").await, [""; 0]);
    }
}

#[tokio::test]
async fn an_index_on_a_function_with_such_a_nullif_admits_no_duplicate() {
    for body in [
        "LANGUAGE sql AS 'SELECT (nullif(d::timestamp, at) - since)::text'",
        "LANGUAGE plpgsql AS 'BEGIN RETURN nullif(d::timestamp, at) - since; END'",
    ] {
        let function = format!(
            "FUNCTION age_of(d date, at timestamp, since date) RETURNS text IMMUTABLE {body}"
        );
        let node = upgraded_with_current_indexes(&format!(
            "CREATE {function}; CREATE TABLE t (d date, at timestamp, since date);
             CREATE UNIQUE INDEX ON t (age_of(d, at, since)); {INSERT}"
        ))
        .await;
        let mut raw = node.raw().await;
        assert_eq!(raw.query(INSERT).await, "ERROR 0A000, ready I", "{body}");
        let replaced = raw.query(&format!("CREATE OR REPLACE {function}")).await;
        assert_eq!(replaced, "CREATE FUNCTION, ready I");
        assert_eq!(raw.query(INSERT).await, "ERROR 23505, ready I", "{body}");
    }
}

#[tokio::test]
async fn an_index_that_reaches_such_a_nullif_indirectly_admits_no_duplicate() {
    for body in [
        "EXECUTE 'SELECT nullif($1::timestamp, $2) - $3' INTO age USING d, at, since",
        "age := since_then(d, at, since)",
        "BEGIN age := nullif(d::timestamp, at) - since; EXCEPTION WHEN OTHERS THEN END",
        "BEGIN age := since_then(d, at, since); EXCEPTION WHEN feature_not_supported THEN END",
    ] {
        let functions = format!(
            "CREATE OR REPLACE FUNCTION since_then(d date, at timestamp, since date) RETURNS text
                 LANGUAGE plpgsql AS 'BEGIN RETURN nullif(d::timestamp, at) - since; END';
             CREATE OR REPLACE FUNCTION age_of(d date, at timestamp, since date) RETURNS text
                 IMMUTABLE LANGUAGE plpgsql AS $$ DECLARE age text; BEGIN {body}; RETURN age; END $$"
        );
        let node = upgraded_with_current_indexes(&format!(
            "{functions}; CREATE TABLE t (d date, at timestamp, since date);
             CREATE UNIQUE INDEX ON t (age_of(d, at, since)); {INSERT}"
        ))
        .await;
        let mut raw = node.raw().await;
        // By itself it has PostgreSQL's answer, and what is compiled for that does not serve the index.
        let alone = "SELECT since_then(d, at, since) FROM t";
        let caught = format!("DO $$ BEGIN {INSERT}; EXCEPTION WHEN OTHERS THEN END $$");
        for (sql, answer) in [
            (alone, "T, (4), SELECT 1"),
            (INSERT, "ERROR 0A000"),
            (&caught, "DO"),
            (alone, "T, (4), SELECT 1"),
            (&functions, "CREATE FUNCTION, CREATE FUNCTION"),
            (INSERT, "ERROR 23505"),
            ("SELECT count(*) FROM ledgerline_verify('t')", "T, (0), SELECT 1"),
        ] {
            assert_eq!(raw.query(sql).await, format!("{answer}, ready I"), "{body}: {sql}");
        }
    }
}

#[tokio::test]
async fn a_routines_own_error_in_the_words_of_that_refusal_is_caught() {
    let node = Node::writer();
    let sql = "CREATE FUNCTION f() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            RAISE feature_not_supported USING MESSAGE =
                'a NULLIF of two kinds of date or timestamp in an immutable function is not supported';
            EXCEPTION WHEN OTHERS THEN RETURN 1; END $$;
        SELECT f()";
    assert_eq!(node.raw().await.query(sql).await, "CREATE FUNCTION, T, (1), SELECT 1, ready I");
}

#[tokio::test]
async fn a_nullif_that_would_change_its_type_is_not_stored() {
    let node = Node::writer();
    let mut raw = node.raw().await;
    raw.query("CREATE TABLE t (d date, at timestamp)").await;
    for sql in [
        "CREATE INDEX ON t (nullif(d, at))",
        "CREATE VIEW v AS SELECT nullif(at, now()) FROM t",
        "CREATE MATERIALIZED VIEW v AS SELECT nullif(d, at) FROM t",
        "ALTER TABLE t ADD CHECK (nullif(d, at) IS NULL)",
        "ALTER TABLE t ADD g date GENERATED ALWAYS AS (nullif(d, at)) STORED",
        "ALTER TABLE t ALTER d SET DEFAULT nullif(current_date, now())",
        "CREATE FUNCTION f(d date) RETURNS text RETURN nullif(d, now())::text",
    ] {
        assert_eq!(raw.query(sql).await, "ERROR 0A000, ready I", "{sql}");
    }
    let kept = "CREATE VIEW v AS SELECT nullif(at, d) AS a, nullif(d, 'infinity') AS b FROM t";
    assert_eq!(raw.query(kept).await, "CREATE VIEW, ready I");
}

#[tokio::test]
async fn a_view_keeps_its_columns_when_a_system_relation_gains_some() {
    const COLUMNS: [&str; 3] = ["routine_name", "data_type", "routine_definition"];
    let node = Node::writer();
    let schema = "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE TABLE t AS SELECT 'f'::name AS wanted;
        CREATE VIEW v AS SELECT * FROM information_schema.routines, t WHERE routine_name = wanted";
    node.client().await.batch_execute(schema).await.unwrap();

    // Store the view as a build would have whose `routines` had only those columns.
    let mut transaction = node.engine.connect(0).begin(Isolation::ReadCommitted);
    let mut catalog = Arc::<Catalog>::default();
    let cache = CatalogCache::new(ledgerline_sql::system_catalog());
    cache.refresh(&mut transaction, &mut catalog).await.unwrap();
    let mut view = catalog.user_relations().find(|it| it.name == "v").unwrap().as_ref().clone();
    view.columns.retain(|it| it.name == "wanted" || COLUMNS.contains(&it.name.as_str()));
    let source = &mut view.definition_mut().unwrap().sources[0];
    source.columns = COLUMNS.map(String::from).into_iter().enumerate().collect();
    source.read = (0..COLUMNS.len()).collect();
    let key = view.oid.to_be_bytes();
    transaction.put(TreeId::CATALOG, &key, &encode(&Object::from(view))).await.unwrap();
    transaction.commit().await.unwrap().wait().await.unwrap();
    let Node { engine, volume, server } = node;
    drop(server);

    let node = Node::start(engine, volume, |_| {});
    let client = node.client().await;
    for change in ["", "COMMENT ON VIEW v IS 'saved again'", "ALTER TABLE t RENAME TO u"] {
        client.batch_execute(change).await.unwrap();
        let row = client.query_one("SELECT v::text FROM v", &[]).await.unwrap();
        assert_eq!(row.get::<_, &str>(0), r#"(f,integer,"SELECT 1",f)"#, "{change}");
    }
}

#[tokio::test]
async fn a_default_that_each_session_reads_in_its_own_zone_is_named_until_it_is_set_again() {
    let schema = "CREATE TYPE term AS (starts timestamptz, n int);
        CREATE TABLE t (p term DEFAULT ROW('2030-01-01 00:00+09', 1))";
    let node = rewritten(("+09", ""), schema).await;
    let found = problems(&node, "t").await;
    assert!(matches!(&found[..], [only] if only.contains("set it again")), "{found:?}");
    let mend = "ALTER TABLE t ALTER p SET DEFAULT ROW('2030-01-01 00:00', 1)";
    node.client().await.batch_execute(mend).await.unwrap();
    assert_eq!(problems(&node, "t").await, [""; 0]);
}

#[tokio::test]
async fn such_a_generated_column_is_named_until_it_is_added_again() {
    let column = "p term GENERATED ALWAYS AS (ROW('2030-01-01 00:00+09', 1)) STORED";
    let schema =
        format!("CREATE TYPE term AS (starts timestamptz, n int); CREATE TABLE t ({column})");
    let node = rewritten(("+09", ""), &schema).await;
    let found = problems(&node, "t").await;
    assert!(matches!(&found[..], [only] if only.contains("drop the column")), "{found:?}");
    ask(&node.client().await, &format!("ALTER TABLE t DROP p; ALTER TABLE t ADD {column}")).await;
    assert_eq!(problems(&node, "t").await, [""; 0]);
}

#[tokio::test]
async fn constraints_and_triggers_that_are_now_refused_are_named() {
    let schema = "CREATE TABLE t (a int, b int, UNIQUE (a, b), FOREIGN KEY (a, b) REFERENCES t (a, b),
            g int GENERATED ALWAYS AS (a) STORED);
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER late AFTER UPDATE ON t FOR EACH ROW WHEN (NEW.g > 0) EXECUTE FUNCTION pass()";
    let node = altered(("", ""), schema, |table| {
        table.triggers[0].before = true;
        table.indexes[0].keys[1] = table.indexes[0].keys[0].clone();
        table.foreign_keys[0].name = table.indexes[0].name.clone();
    });
    let found = problems(&node.await, "t").await;
    for (words, count) in [("NEW generated", 1), ("a column twice", 2), ("rename one", 1)] {
        assert_eq!(found.iter().filter(|it| it.contains(words)).count(), count, "{found:?}");
    }
}

#[tokio::test]
async fn a_stored_cast_of_a_whole_row_to_an_unrelated_type_still_goes_by_position() {
    let schema = "CREATE TABLE pair (x int, y int);
        ALTER TABLE pair ADD CHECK (x::text <> 'ROW(a, b)');
        CREATE TABLE t (a int, b int);
        CREATE UNIQUE INDEX ON t (((ROW(a, b)::pair).y));
        CREATE VIEW v AS SELECT (ROW(a, b)::pair).y FROM t;
        INSERT INTO t VALUES (1, 2)";
    let node = rewritten(("ROW(a, b)", "t"), schema).await;
    let asked = "INSERT INTO t VALUES (3, 2), (3, 4) ON CONFLICT DO NOTHING; SELECT sum(y) FROM v";
    assert_eq!(crate::node::ask(&node.client().await, asked).await, "6");
    for relation in ["t", "v"] {
        let found = problems(&node, relation).await;
        assert!(matches!(&found[..], [only] if only.contains("converts a row")), "{found:?}");
    }
}

/// Known bug W2504.
#[tokio::test]
#[should_panic(expected = "cannot cast type")]
async fn the_dump_of_such_a_cast_restores() {
    let schema = "CREATE TABLE pair (x int, y int); CREATE TABLE t (a int, b int);
        CREATE VIEW v AS SELECT (ROW(a, b)::pair).y FROM t";
    let node = rewritten(("ROW(a, b)", "t"), schema).await;
    let client = node.client().await;
    let shown = ask(&client, "SELECT pg_get_viewdef('v')").await;
    ask(&client, &format!("CREATE VIEW restored AS {shown}")).await;
}

/// Its entries hold the ids as numbers, and its function now makes strings of them.
const INDEX_ON_JSON_OF_IDS: &str = "
    CREATE FUNCTION j(x xid8) RETURNS jsonb IMMUTABLE LANGUAGE sql AS 'SELECT to_jsonb(x::text::int8)';
    CREATE TABLE t (id int PRIMARY KEY, x xid8);
    CREATE UNIQUE INDEX ON t (j(x::text::int8::text::xid8));
    INSERT INTO t VALUES (1, '5')";

#[tokio::test]
async fn an_index_on_the_json_of_a_transaction_id_is_not_read_and_is_rebuilt() {
    let node = rewritten(("::text::int8", ""), INDEX_ON_JSON_OF_IDS).await;
    let mut raw = node.raw().await;
    let found = raw.query("SELECT id FROM t WHERE j(x::text::xid8) = j('5')").await;
    assert!(found.contains("(1)"), "{found}");
    until_sound(&node, "t").await;
    let duplicate = raw.query("INSERT INTO t VALUES (2, '5')").await;
    assert!(duplicate.contains("ERROR 23505"), "{duplicate}");
}

#[tokio::test]
async fn a_stored_subquerys_star_gives_it_no_name() {
    let schema = "CREATE TABLE pay (id int, cents int); INSERT INTO pay VALUES (1, 10), (2, 30);
        CREATE TABLE fee AS SELECT 7 AS cents;
        CREATE VIEW v AS SELECT id, (SELECT * FROM fee) AS other FROM pay ORDER BY cents DESC, id LIMIT 1";
    let node = rewritten((" AS other", ""), schema).await;
    assert_eq!(node.raw().await.query("SELECT id FROM v").await, "T, (2), SELECT 1, ready I");
}

#[tokio::test]
async fn a_stored_subquery_that_has_no_name_is_shown_with_none() {
    let query = "SELECT to_jsonb(s)::text AS json FROM (SELECT (SELECT * FROM fee) AS other) s";
    let schema = format!(
        "CREATE TABLE fee AS SELECT 7 AS cents; CREATE VIEW v AS {query};
         CREATE FUNCTION f() RETURNS text BEGIN ATOMIC {query}; END"
    );
    let node = rewritten((" AS other", ""), &schema).await;
    let (client, unnamed) = (node.client().await, r#"{"?column?": 7}"#);
    assert_eq!(ask(&client, &ask(&client, "SELECT pg_get_viewdef('v')").await).await, unnamed);
    ask(&client, &ask(&client, "SELECT pg_get_functiondef('f'::regproc)").await).await;
    assert_eq!(ask(&client, "SELECT f()").await, unnamed);
}

#[tokio::test]
async fn stored_grouping_sets_may_match_a_key_without_its_collate() {
    for query in [
        r#"SELECT lower(a) FROM t GROUP BY ROLLUP (lower(a) COLLATE "C")"#,
        r#"SELECT a FROM t GROUP BY ROLLUP (a COLLATE "C") HAVING grouping(a) >= 0"#,
        r#"SELECT DISTINCT a FROM t GROUP BY ROLLUP (a) ORDER BY a COLLATE "C""#,
        r#"WITH w AS (TABLE t) SELECT lower(a) FROM w WHERE a <> 'y' GROUP BY ROLLUP (lower(a) COLLATE "C")"#,
    ] {
        let node = Node::writer();
        let client = node.client().await;
        ask(
            &client,
            &format!("CREATE TABLE t AS SELECT 'x'::text AS a; CREATE VIEW v (a) AS {query}"),
        )
        .await;
        for source in ["v".to_owned(), format!("({query})")] {
            let listed = format!("SELECT array_agg(a ORDER BY a)::text FROM {source} s (a)");
            assert_eq!(ask(&client, &listed).await, "{x,NULL}", "{query}");
        }
        assert_eq!(problems(&node, "v").await, [""; 0]);
    }
}

#[tokio::test]
async fn a_bound_body_keeps_the_columns_that_a_system_relation_had() {
    for (relation, columns) in [
        (
            "information_schema.routines",
            "specific_catalog, specific_schema, specific_name, routine_catalog, routine_schema, routine_name,
             routine_type, data_type, routine_definition, external_language, security_type",
        ),
        (
            "pg_stat_subscription_stats",
            "subid, subname, apply_error_count, sync_error_count, stats_reset, last_error",
        ),
    ] {
        let schema = format!(
            "CREATE TABLE seen AS SELECT {columns} FROM {relation} LIMIT 0; CREATE TABLE earlier (LIKE seen);
             CREATE PROCEDURE note() BEGIN ATOMIC INSERT INTO seen SELECT * FROM earlier; END;
             CREATE FUNCTION listed() RETURNS SETOF seen BEGIN ATOMIC SELECT e.* FROM earlier e; END"
        );
        let node = rewritten(("public.earlier", relation), &schema).await;
        let client = node.client().await;
        until(async || client.batch_execute("CALL note()").await.is_ok()).await;
        let expected = ask(&client, &format!("SELECT {columns} FROM {relation}")).await;
        assert_eq!(ask(&client, "TABLE seen").await, expected);
        assert_eq!(ask(&client, "SELECT * FROM listed()").await, expected);
    }
}

#[tokio::test]
async fn a_view_keeps_the_type_that_a_system_relations_column_had() {
    let schema = "CREATE VIEW tested AS SELECT subname FROM pg_subscription WHERE length(subskiplsn::text) > 3;
        CREATE VIEW shown AS SELECT s.subskiplsn::text FROM pg_catalog.pg_subscription s";
    let node = rewritten(("::text", ""), schema).await;
    let client = node.client().await;
    until(async || client.batch_execute("TABLE tested").await.is_ok()).await;
    assert_eq!(ask(&client, "SELECT count(length(subskiplsn)) FROM shown").await, "0");
    for view in ["tested", "shown"] {
        assert_eq!(problems(&node, view).await, [""; 0]);
    }
}

#[tokio::test]
async fn a_check_that_calls_a_function_with_a_bare_time_is_named() {
    let schema = "CREATE FUNCTION opening() RETURNS timestamptz IMMUTABLE RETURN '2020-01-01 00:00+00'::timestamptz;
        CREATE TABLE t (at timestamptz CHECK (at > opening() OR at = '2020-01-01 00:00+00'::timestamptz))";
    let node = rewritten(("+00'::timestamptz", "'"), schema).await;
    let found = problems(&node, "t").await;
    assert!(found.iter().any(|it| it.contains("it calls public.opening,")), "{found:?}");
}

#[tokio::test]
async fn a_view_whose_column_lost_its_collation_is_named_until_it_is_replaced() {
    const VIEW: &str = r#"CREATE OR REPLACE VIEW v AS SELECT 'É' COLLATE "C" AS a"#;
    let node = Node::writer();
    ask(&node.client().await, VIEW).await;
    let mut transaction = node.engine.connect(0).begin(Isolation::ReadCommitted);
    let cache = CatalogCache::new(ledgerline_sql::system_catalog());
    let catalog = cache.newest(&mut transaction).await.unwrap();
    let mut view = catalog.user_relations().find(|it| it.name == "v").unwrap().as_ref().clone();
    view.columns[0].collation = None;
    let mut database = ledgerline_catalog::Database::clone(catalog.database());
    database.ctype = ledgerline_value::Locale::CUtf8;
    for object in [Object::from(view), database.into()] {
        let key = object.oid().to_be_bytes();
        transaction.put(TreeId::CATALOG, &key, &encode(&object)).await.unwrap();
    }
    migrations::set_last_releases_format(&mut transaction).await;
    transaction.commit().await.unwrap().wait().await.unwrap();

    let found = problems(&node, "v").await;
    assert!(matches!(&found[..], [only] if only.contains("another collation")), "{found:?}");
    let client = node.client().await;
    ask(&client, VIEW).await;
    assert_eq!(ask(&client, "SELECT lower(a) FROM v").await, "É");
    assert_eq!(problems(&node, "v").await, [""; 0]);
}
