//! GIN indexes must give what a scan of the table gives, and be chosen where they help. The scripts `gin`
//! and `text_search` compare their answers with PostgreSQL's.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio_postgres::Client;

use crate::node::{Node, ask, code};
use crate::parallel::FORCE;

/// Functions that draw values from few parts, so that many conditions hold.
const SCHEMA: &str = r#"
    SELECT setseed(0.5);
    CREATE FUNCTION below(n int) RETURNS int LANGUAGE sql AS 'SELECT floor(random() * n)::int';
    CREATE FUNCTION word() RETURNS text LANGUAGE sql AS $$
        SELECT (ARRAY['a', 'ab', 'abc', 'b', 'c', '1', repeat('x', 96), repeat('x', 200)])[1 + below(8)] $$;
    CREATE FUNCTION list(most int) RETURNS int[] LANGUAGE sql AS
        'SELECT ARRAY(SELECT nullif(below(most * 2), 0) FROM generate_series(1, below(most)))';
    CREATE FUNCTION document(depth int) RETURNS jsonb LANGUAGE plpgsql AS $$ BEGIN
        CASE below(2 + 2 * depth)
        WHEN 0 THEN RETURN to_jsonb(word());
        WHEN 1 THEN RETURN (ARRAY['1', '1.0', '0', 'true', 'null', '""'])[1 + below(6)];
        WHEN 2, 4 THEN RETURN (SELECT coalesce(jsonb_agg(document(depth - 1)), '[]') FROM generate_series(1, below(4)));
        ELSE RETURN (SELECT coalesce(jsonb_object_agg(word(), document(depth - 1)), '{}') FROM generate_series(1, below(4)));
        END CASE; END $$;
    CREATE FUNCTION words() RETURNS tsvector LANGUAGE sql AS
        $$ SELECT to_tsvector('simple', string_agg(word(), ' ')) FROM generate_series(1, below(5)) $$;
    CREATE FUNCTION question(depth int) RETURNS tsquery LANGUAGE plpgsql AS $$ BEGIN
        CASE below(2 + 4 * least(depth, 1))
        WHEN 0 THEN RETURN word()::tsquery;
        WHEN 1 THEN RETURN (word() || ':*')::tsquery;
        WHEN 2 THEN RETURN !! question(depth - 1);
        WHEN 3 THEN RETURN question(depth - 1) && question(depth - 1);
        WHEN 4 THEN RETURN question(depth - 1) || question(depth - 1);
        ELSE RETURN question(depth - 1) <-> question(depth - 1);
        END CASE; END $$;"#;

const COLUMNS: &str = "id int, tags int[] DEFAULT list(5), doc jsonb DEFAULT document(2), \
    paths jsonb DEFAULT document(2), body tsvector DEFAULT words()";
const KEYS: &str = "USING gin (tags, doc, paths jsonb_path_ops, body)";

/// Each condition, with what draws its operand.
const CONDITIONS: [(&str, &str); 16] = [
    ("tags @> $1", "list(3)"),
    ("tags <@ $1", "list(40)"),
    ("$1 @> tags", "list(6)"),
    ("tags && $1", "list(40)"),
    ("tags = $1", "list(3)"),
    ("doc @> $1", "document(2)"),
    ("doc @> ANY ($1)", "ARRAY[document(1), NULL, document(1)]"),
    ("$1 <@ paths", "document(2)"),
    ("doc ? $1", "word()"),
    ("doc ?| $1", "ARRAY[word(), NULL, word()]"),
    ("doc ?& $1", "ARRAY[word(), NULL, word()]"),
    ("body @@ $1", "question(3)"),
    ("body @@ $1 = true", "question(1)"),
    ("id > 0 AND tags @> $1", "list(3)"),
    ("doc ? 'a' AND tags && $1", "list(6)"),
    ("doc ? 'a' OR tags @> $1", "list(3)"),
];

async fn sound(client: &Client) {
    let leaves = "SELECT oid FROM pg_class WHERE relname IN ('t', 't0', 't1') AND relkind = 'r'";
    let sql = format!("SELECT v.* FROM ({leaves}) leaf, ledgerline_verify(leaf.oid::regclass) v");
    assert_eq!(ask(client, &sql).await, "");
}

async fn index_agrees_with_table(client: &Client) {
    for (condition, draw) in CONDITIONS {
        let mut found = 0;
        for operand in
            ask(client, &format!("SELECT quote_literal({draw}) FROM generate_series(1, 12)"))
                .await
                .lines()
        {
            let condition = condition.replace("$1", operand);
            // A statement that locks rows has no statistics, and so takes any index that applies.
            let indexed = format!("SELECT id FROM t WHERE {condition} ORDER BY id + 0 FOR SHARE");
            let plan = ask(client, &format!("EXPLAIN {indexed}")).await;
            assert!(plan.contains("using terms"), "{indexed}: {plan}");
            let scanned =
                ask(client, &format!("SELECT id FROM t WHERE ({condition})::int = 1 ORDER BY id"))
                    .await;
            assert_eq!(ask(client, &indexed).await, scanned, "{condition}");
            found += scanned.len();
        }
        assert!(found > 0, "no row ever met {condition}");
    }
}

async fn follows_writes(node: Node, table: &str) {
    let client = node.client().await;
    let fill =
        format!("INSERT INTO t SELECT generate_series(1, 300); CREATE INDEX terms ON t {KEYS}");
    ask(&client, &format!("{SCHEMA} {table}; {fill}")).await;
    let writes = "BEGIN; INSERT INTO t SELECT generate_series(301, 400);
        UPDATE t SET tags = tags || below(9), doc = DEFAULT WHERE id % 3 = 0;
        SAVEPOINT s; DELETE FROM t WHERE tags && '{1,2}'; ROLLBACK TO s;
        UPDATE t SET id = id + 1001, body = DEFAULT WHERE tags @> '{3}';
        UPDATE t SET tags = NULL, paths = NULL WHERE id % 17 = 0;
        DELETE FROM t WHERE id % 7 = 0";
    ask(&client, writes).await;
    index_agrees_with_table(&client).await;
    ask(&client, "COMMIT").await;
    index_agrees_with_table(&client).await;
    sound(&client).await;
    let replica = node.replica();
    let divided = replica.client().await;
    ask(&divided, FORCE).await;
    sound(&divided).await;
}

#[tokio::test]
async fn an_index_follows_the_writes_to_its_table() {
    follows_writes(Node::writer(), &format!("CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id))")).await;
}

#[tokio::test]
async fn an_index_follows_spilled_writes_to_a_table_without_a_key() {
    let node = Node::writer();
    node.engine.set_spill_bytes(16 << 10);
    follows_writes(node, &format!("CREATE TABLE t ({COLUMNS})")).await;
}

#[tokio::test]
async fn an_index_follows_rows_between_partitions_with_workers_about() {
    let table = format!(
        "{FORCE}; CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id)) PARTITION BY HASH (id);
        CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE t1 (body tsvector, paths jsonb, doc jsonb, tags int[], id int NOT NULL);
        ALTER TABLE t ATTACH PARTITION t1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)"
    );
    follows_writes(Node::writer(), &table).await;
}

#[tokio::test]
async fn an_index_that_is_built_under_writes_is_whole() {
    for setting in ["", FORCE] {
        let node = Node::writer();
        let (builder, writer) = (node.client().await, node.client().await);
        let table = format!("CREATE TABLE t ({COLUMNS}, pad text, PRIMARY KEY (id))");
        let fill = "INSERT INTO t (id, pad) SELECT n, repeat('p', n % 2 * 9000) FROM generate_series(1, 1200) n";
        ask(&builder, &format!("{SCHEMA} {table}; {fill}; {setting}")).await;
        let is_built = AtomicBool::new(false);
        let build = async {
            ask(&builder, &format!("CREATE INDEX CONCURRENTLY terms ON t {KEYS}")).await;
            sound(&builder).await;
            ask(&builder, "REINDEX INDEX CONCURRENTLY terms").await;
            is_built.store(true, Ordering::Relaxed);
        };
        let write = async {
            for id in (0..).map(|n| n * 37 % 1200).take_while(|_| !is_built.load(Ordering::Relaxed))
            {
                let change = "tags = tags[2:] || below(9), doc = DEFAULT";
                let sign = if id % 5 == 0 { "-" } else { "" };
                ask(
                    &writer,
                    &format!("UPDATE t SET id = {sign}id, {change} WHERE id IN ({id}, -{id})"),
                )
                .await;
            }
        };
        tokio::join!(build, write);
        sound(&builder).await;
    }
}

#[tokio::test]
async fn a_rare_value_is_found_by_the_index_and_a_common_one_by_a_scan() {
    let node = Node::writer();
    let client = node.client().await;
    let schema = "CREATE TABLE t (id int PRIMARY KEY, doc jsonb, names varchar(9)[], note text);
        INSERT INTO t SELECT n, jsonb_build_object('n', n, 'all', 1, 'in', jsonb_build_array(n)),
            ARRAY['n' || n], 'paying w' || n FROM generate_series(1, 5000) n;
        CREATE INDEX by_doc ON t USING gin (doc);
        CREATE INDEX by_field ON t USING gin ((doc -> 'in'));
        CREATE INDEX by_name ON t USING gin (names) WHERE note IS NOT NULL;
        CREATE INDEX by_note ON t USING gin (to_tsvector('english', note))";
    ask(&client, schema).await;
    ask(&client, "ANALYZE t").await;
    ask(&client, "PREPARE doc AS SELECT id FROM t WHERE doc @> $1").await;
    ask(&client, "PREPARE note AS SELECT id FROM t WHERE to_tsvector('english', note) @@ websearch_to_tsquery('english', $1)").await;
    for (sql, index) in [
        (r#"SELECT id FROM t WHERE doc @> '{"n": 7, "all": 1}' ORDER BY id LIMIT 5"#, "by_doc"),
        (r#"EXECUTE doc('{"n": 7}')"#, "by_doc"),
        ("SELECT b.id FROM t a JOIN t b ON b.doc @> a.doc WHERE a.id = 7", "by_doc"),
        ("SELECT id FROM t WHERE doc -> 'in' @> '7'", "by_field"),
        (
            "SELECT id FROM t WHERE names && ARRAY['n7']::varchar(9)[] AND note IS NOT NULL",
            "by_name",
        ),
        ("EXECUTE note('pays w7')", "by_note"),
        (
            "SELECT id FROM t, to_tsquery('w7') q WHERE q @@ to_tsvector('english'::regconfig, note)",
            "by_note",
        ),
    ] {
        let plan = ask(&client, &format!("EXPLAIN {sql}")).await;
        assert!(plan.contains(index), "{sql}: {plan}");
        // Later runs use cached plans, in which literals have become parameters.
        let scans =
            format!("SELECT idx_scan FROM pg_stat_user_indexes WHERE indexrelname = '{index}'");
        let before: u64 = ask(&client, &scans).await.parse().unwrap();
        for _ in 0..12 {
            assert_eq!(ask(&client, sql).await, "7", "{sql}");
        }
        crate::node::until_answer(&client, &scans, &(before + 12).to_string()).await;
    }
    for condition in [r#"doc @> '{"all": 1}'"#, "names && '{n7}'"] {
        let plan = ask(&client, &format!("EXPLAIN SELECT id FROM t WHERE {condition}")).await;
        assert!(!plan.contains("using by_"), "{condition}: {plan}");
    }
}

#[tokio::test]
async fn serializable_transactions_conflict_by_the_terms_that_they_read() {
    let node = Node::writer();
    let (first, second) = (node.client().await, node.client().await);
    ask(
        &first,
        "CREATE TABLE t (id serial PRIMARY KEY, tags int[]); CREATE INDEX ON t USING gin (tags)",
    )
    .await;
    ask(&first, "INSERT INTO t (tags) SELECT ARRAY[n % 2] FROM generate_series(1, 100) n").await;
    let begin = "BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM t WHERE tags @> '{0,1}';
        INSERT INTO t (tags) VALUES ('{8}')";
    ask(&first, begin).await;
    ask(&second, "UPDATE t SET tags = tags || 9 WHERE id = 50").await;
    ask(&first, "COMMIT").await;
    for write in
        ["UPDATE t SET tags = '{0,1}' WHERE id = 51", "INSERT INTO t (tags) VALUES ('{1,0}')"]
    {
        ask(&second, "DELETE FROM t WHERE tags @> '{0,1}'").await;
        ask(&first, begin).await;
        ask(&second, write).await;
        assert_eq!(code(first.batch_execute("COMMIT").await), "40001", "{write}");
    }
}

#[tokio::test]
async fn what_is_not_built_is_refused() {
    let node = Node::writer();
    let client = node.client().await;
    ask(&client, "CREATE TABLE t (doc jsonb, note text)").await;
    for sql in [
        "CREATE INDEX ON t USING gin (note gin_hstore_ops)",
        "CREATE INDEX ON t USING gist (to_tsvector('english', note))",
        "CREATE TEXT SEARCH CONFIGURATION own (COPY = english)",
        "SELECT to_tsvector('hindi', note) FROM t",
        "SELECT ts_headline(doc, 'a'::tsquery) FROM t",
        "SELECT ts_debug(note) FROM t",
    ] {
        assert_eq!(code(client.batch_execute(sql).await), "0A000", "{sql}");
    }
}
