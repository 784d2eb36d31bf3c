//! No statement ends the process, however long its lists are and however many views it stacks.
//!
//! Each case must succeed or fail as an ordinary statement. A stack overflow, or an allocation that
//! cannot be met, takes the whole test binary with it; the case that did it is the last one printed.

use crate::node::{Node, code};

const LONG: usize = 100_000;
/// For the lists whose items are compared with one another, which takes time but no depth.
const SHORTER: usize = 5_000;

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, n int, a int[], j jsonb, s text);
    CREATE INDEX ON t (n);
    INSERT INTO t VALUES (1, 1, '{1}', '{}', 's');
    CREATE TYPE pair AS (x int, y int);
    CREATE FUNCTION paired(a int, b int) RETURNS pair LANGUAGE sql AS 'SELECT a, b';";

/// `«item»` stands for that item `count` times over, with each `#` in it replaced by its number
/// from 1, and each `@` by the number before.
fn expand(template: &str, count: usize) -> String {
    let mut text = String::new();
    for (at, part) in template.split(['«', '»']).enumerate() {
        if at % 2 == 0 {
            text.push_str(part);
            continue;
        }
        for number in 1..=count {
            let item = part.replace('#', &number.to_string());
            text.push_str(&item.replace('@', &(number - 1).to_string()));
        }
    }
    text
}

/// Gives each case's SQLSTATE, or `ok`. Every other case is run through `EXECUTE`, which leaves it
/// deeper in the stack.
async fn outcomes(cases: impl IntoIterator<Item = (&str, usize)>) -> Vec<String> {
    let node = Node::writer();
    let client = node.client().await;
    client.batch_execute(SCHEMA).await.unwrap();
    let wide = expand("CREATE TABLE wide (c0 int«, c# int DEFAULT #»)", 1500);
    client.batch_execute(&wide).await.unwrap();
    let mut outcomes = Vec::new();
    for (template, count) in cases {
        eprintln!("{count} of: {}", template.chars().take(100).collect::<String>());
        let mut text = expand(template, count);
        if outcomes.len() % 2 == 1 {
            text = format!("DO $outer$ BEGIN EXECUTE $inner${text}$inner$; END $outer$");
        }
        client.batch_execute("BEGIN").await.unwrap();
        let result = client.batch_execute(&text).await;
        let outcome = if result.is_ok() { "ok".to_owned() } else { code(result) };
        assert!(outcome == "ok" || outcome.len() == 5 && outcome != "XX000", "{outcome}");
        client.batch_execute("ROLLBACK").await.unwrap();
        outcomes.push(outcome);
    }
    outcomes
}

async fn survives(count: usize, templates: &[&str]) {
    outcomes(templates.iter().map(|template| (*template, count))).await;
}

#[tokio::test]
async fn lists_that_were_bound_as_chains_get_postgresqls_answer() {
    let cases = [
        ("DO $$ BEGIN EXECUTE 'SELECT (null::jsonb)' || repeat('[0]', 200000); END $$", 0),
        ("UPDATE t SET n = 1«, a[1] = 1»", 1600),
        ("UPDATE t SET n = 1«, a[1] = 1»", LONG),
        ("SELECT ROW(1«, 1»)", LONG),
        ("SELECT FROM t GROUP BY ROLLUP (n«, n»)", LONG),
        ("SELECT FROM t ORDER BY n«, n + #»", LONG),
    ];
    assert_eq!(outcomes(cases).await, ["ok", "ok", "54011", "54011", "54001", "54011"]);
}

#[tokio::test]
async fn long_lists_in_expressions() {
    survives(
        LONG,
        &[
            "SELECT j«[0]», a«[1]» FROM t",
            "SELECT a«[1:1]» FROM t",
            "SELECT (t)«.n» FROM t",
            "SELECT t«.n» FROM t",
            "SELECT 1«::int»",
            "SELECT 1::int«[]»",
            "SELECT 1::numeric(1«, 1»)",
            "SELECT true« IS NULL»",
            "SELECT «NOT »true",
            "SELECT s« COLLATE \"C\"» FROM t",
            "SELECT now()« AT TIME ZONE 'UTC'»",
            "SELECT n = 0« AND n = #» FROM t",
            "SELECT n = 0« OR n = #» FROM t",
            "SELECT n IN (0«, #») FROM t",
            "SELECT n IN (0«, n») FROM t",
            "SELECT (n, id) IN ((0, 0)«, (#, #)») FROM t",
            "SELECT ARRAY[n«, n»] IN (a«, a») FROM t",
            "SELECT CASE n« WHEN # THEN #» END FROM t",
            "SELECT coalesce(n«, #»), greatest(n«, #») FROM t",
            "SELECT ARRAY[[1]«, [#]»]",
            "SELECT concat(VARIADIC ARRAY[1«, #»])",
            "SELECT concat(1«, #»)",
            "SELECT (1«, 1») < (1«, 1»)",
            "SELECT sum(n ORDER BY n«, n») FROM t",
            "SELECT grouping(n«, n») FROM t GROUP BY n",
            "SELECT 'a'«\n'a'»",
            "SELECT ARRAY[wide«, wide»] FROM wide",
            "SELECT ROW(wide.*«, wide.*») FROM wide",
            "SELECT (json_populate_record(null::wide, to_json(ARRAY[random()«, 1»]))).*",
            "SELECT '«{»'::int[]",
            "SELECT '«[»'::jsonb",
            "SELECT '«[»'::json",
            "SELECT '«(»'::pair",
            "SELECT jsonb_set('{}', '{a«,a»}', '1')",
            "SELECT 'a' ~ '«(»a«)»'",
            "SELECT 'a' ~ 'a«*»'",
            "SELECT substring('a' FROM '(a)«|a»')",
            "SELECT 'a' SIMILAR TO '«(»a«)»'",
            "SELECT '«a»' LIKE '«%a»'",
            "SELECT '«_»int'::regtype",
            "SELECT 'int«[]»'::regtype",
            "SELECT 'a«.a»'::regclass",
        ],
    )
    .await;
}

#[tokio::test]
async fn long_lists_in_queries() {
    survives(
        LONG,
        &[
            "SELECT 1«, 1»",
            "SELECT FROM t«, t t#»",
            "SELECT FROM t« CROSS JOIN t t#»",
            "SELECT FROM t JOIN t u USING (n«, n»)",
            "SELECT 1« UNION SELECT 1»",
            "SELECT FROM t u (c«, c#»)",
            "VALUES (1)«, (#)»",
            "VALUES (1«, 1»)",
            "WITH c0 AS (SELECT 1)«, c# AS (TABLE c@)» TABLE c0",
            "SELECT FROM t WHERE n = 0« OR n = #»",
            "SELECT FROM t WHERE n > 0« AND n <> #»",
            "SELECT FROM t WHERE true« AND (n = 1 OR id = #)»",
            "SELECT FROM t WHERE id IN (0«, #»)",
            "SELECT FROM t WHERE true« AND EXISTS (SELECT WHERE n = 1)»",
            "SELECT FROM t, t u WHERE true« AND t.n = u.n»",
            "SELECT FROM t ORDER BY n«, n»",
            "SELECT DISTINCT ON (n«, n») n FROM t",
            "SELECT FROM t GROUP BY n«, n»",
            "SELECT FROM t GROUP BY n«, n + #»",
            "SELECT FROM t GROUP BY CUBE (n«, n»)",
            "SELECT FROM t GROUP BY GROUPING SETS (n«, n»)",
            "SELECT FROM t GROUP BY CUBE (n, n, n, n, n, n, n, n, n, n, n, (n«, n»))",
            "SELECT rank() OVER (PARTITION BY n«, n») FROM t",
            "SELECT FROM ROWS FROM (abs(1)«, abs(1)»)",
            "SELECT FROM unnest('{1}'::int[]«, '{1}'::int[]»)",
            "SELECT FROM json_to_record('{}') r (c int«, c# int»)",
            "SELECT FROM t FOR UPDATE OF t«, t»",
            "SELECT FROM t« FOR UPDATE»",
            "EXPLAIN (COSTS«, COSTS») SELECT",
        ],
    )
    .await;
    survives(
        SHORTER,
        &[
            "SELECT FROM t GROUP BY GROUPING SETS (n«, CUBE (n, n, n, n, n, n, n, n, n, n, n, n)»)",
            "SELECT FROM t WINDOW w AS (PARTITION BY n«, n»)«, w# AS (w)»",
            "SELECT ARRAY[0«, rank() OVER (ORDER BY n + #)»] FROM t",
            "SELECT ARRAY[0«, sum(n + #)»] FROM t",
            "SELECT ARRAY[0«, generate_series(#, #)»]",
            "SELECT ARRAY[0«, (SELECT #)»]",
            "MERGE INTO t USING t u ON true« WHEN MATCHED AND t.n = -# THEN DELETE»",
        ],
    )
    .await;
}

#[tokio::test]
async fn long_lists_in_writes_definitions_and_routines() {
    survives(LONG, &[
        "INSERT INTO t (id«, n») VALUES (2)",
        "INSERT INTO wide (c0) VALUES (0)«, (#)»",
        "INSERT INTO t VALUES (1) ON CONFLICT (id«, id») DO NOTHING",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1«, j[0] = '1'»",
        "UPDATE t SET j«[0]» = '1'",
        "UPDATE t SET a«[1]» = 1",
        "UPDATE t SET (n«, n») = (1«, 1»)",
        "UPDATE t SET (n«, n») /* hidden */ = (SELECT 1«, 1»)",
        "DELETE FROM t RETURNING 1«, 1»",
                "MERGE INTO t USING t u ON true WHEN MATCHED THEN UPDATE SET n = 1«, a[1] = 1»",
        "COPY t (n«, n») TO STDOUT",
        "CREATE TABLE u (c int«, c# int»)",
        "CREATE TYPE u AS (c int«, c# int»)",
        "CREATE INDEX ON t (n«, n»)",
        "CREATE INDEX ON t ((j«[0]»))",
        "ALTER TABLE t ADD CHECK (n IN (1«, #»))",
        "CREATE VIEW v AS SELECT j«[0]» FROM t",
        "DROP TABLE t«, t»",
        "TRUNCATE t«, t»",
        "LOCK t«, t»",
        "GRANT SELECT«, SELECT» ON t TO PUBLIC",
        "SET search_path = public«, s#»",
        "PREPARE p (int«, int») AS SELECT 1",
        "CREATE FUNCTION f(int«, int») RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "DO $$ BEGIN «NULL; » END $$",
        "DO $$ BEGIN IF false THEN « ELSIF false THEN » END IF; END $$",
        "DO $$ BEGIN CASE 0 « WHEN 1 THEN » ELSE END CASE; END $$",
        "DO $$ BEGIN CASE 0 WHEN 0«, #» THEN END CASE; END $$",
        "DO $$ BEGIN EXCEPTION WHEN others« OR others» THEN END $$",
        "DO $$ DECLARE j jsonb; BEGIN j«[0]» := '1'; END $$",
        "DO $$ DECLARE r pair; BEGIN r«.x» := 1; END $$",
        "DO $$ BEGIN EXECUTE 'SELECT 1' USING 1«, 1»; END $$",
        "DO $$ BEGIN «IF true THEN » «END IF; » END $$",
        "DO $$ BEGIN «LOOP » «END LOOP; » END $$",
        "CREATE TABLE chain (id int PRIMARY KEY, up int UNIQUE REFERENCES chain ON DELETE CASCADE);
         INSERT INTO chain VALUES (0, NULL)«, (#, @)»; DELETE FROM chain WHERE id = 0",
    ])
    .await;
}

#[tokio::test]
async fn short_texts_that_multiply() {
    survives(45, &[
        "«UPDATE t SET (n, s) = (WITH c AS (»SELECT«) SELECT 1, 's')»",
        "SELECT «ROW((paired((»ROW(1, 1)«).f1, 1)).*)»",
        "SELECT «(»true« BETWEEN true AND true)»",
        "WITH c0 (r) AS (SELECT 1)«, c# (r) AS (SELECT ROW(r, r) FROM c@)» SELECT DISTINCT r FROM c45",
        "WITH c0 AS (SELECT 1)«, c# AS NOT MATERIALIZED (TABLE c@ UNION ALL TABLE c@)» TABLE c45",
    ])
    .await;
}

#[tokio::test]
async fn sizes_that_a_client_picks() {
    survives(
        0,
        &[
            "SELECT repeat('ab', 2000000000)",
            "SELECT lpad('a', 2000000000)",
            "SELECT format('%2000000000s', 'a')",
            "SELECT format('%*s', -2000000000, 'a')",
            "SELECT array_fill(1, ARRAY[2000000000, 2000000000])",
            "SELECT '[1:2000000000]={1}'::int[]",
            "SELECT round(1.0, 2000000000), 1e131071 ^ 1e9",
            "SELECT 'a'::char(2000000000)",
            "SELECT regexp_replace(repeat('a', 100000), 'a', repeat('b', 100000), 'g')",
            "SELECT replace(repeat('a', 1000000), 'a', repeat('b', 1000000))",
            "SELECT 'a' ~ '((((a{255}){255}){255}){255})'",
            "SELECT ntile(2000000000) OVER (), lag(n, 2000000000) OVER () FROM t",
            "SELECT sum(n) OVER (ROWS 9223372036854775807 PRECEDING) FROM t",
            "SELECT FROM t ORDER BY s LIMIT 9223372036854775807 OFFSET 9223372036854775807",
            "UPDATE t SET a[2000000000] = 1",
            "UPDATE t SET a[-2000000000:2000000000] = '{1}'",
            "UPDATE t SET j['a'][2000000000] = '1'",
            "DECLARE c SCROLL CURSOR FOR TABLE t; FETCH 2000000000 c; FETCH BACKWARD 2000000000 c",
            "CREATE SEQUENCE q CACHE 9223372036854775807; SELECT nextval('q')",
            "PREPARE p AS SELECT $2000000000",
        ],
    )
    .await;
}

#[tokio::test]
async fn deep_queries_stacked_as_views_and_ctes() {
    let layers = [
        format!("SELECT (SELECT x FROM c@){} x", " + 1".repeat(400)),
        format!("SELECT x FROM c@{}", " UNION SELECT 1".repeat(400)),
        format!("SELECT {}x{} x FROM c@", "generate_series(1, ".repeat(200), ")".repeat(200)),
        format!("SELECT {}x{} x FROM c@", "ROW(".repeat(200), ")".repeat(200)),
        format!("SELECT {}x FROM c@{} x", "(SELECT ".repeat(100), ")".repeat(100)),
        format!("SELECT x FROM c@ WHERE true{}", " AND EXISTS (SELECT WHERE x = 1)".repeat(200)),
    ];
    for layer in layers {
        let ctes = format!("WITH c0 AS (SELECT 1 x)«, c# AS ({layer})» TABLE c450");
        // Each view is replaced while the one beneath it is still shallow, from the top down.
        let views = format!(
            "CREATE VIEW v0 AS SELECT 1 x; «CREATE VIEW v# AS SELECT 1 x;»
             «CREATE OR REPLACE VIEW v@ AS {};» TABLE v0",
            layer.replace("c@", "v#")
        );
        outcomes([(ctes.as_str(), 450), (views.as_str(), 30)]).await;
    }
}

#[tokio::test]
async fn the_deepest_trees_can_be_used_at_every_depth_of_a_recursion() {
    let recursion = |statement: &str| {
        format!(
            "CREATE FUNCTION f(k int) RETURNS int LANGUAGE plpgsql AS
             $$ BEGIN {statement}; RETURN f(k + 1); END $$; SELECT f(0)"
        )
    };
    let sum = recursion("PERFORM «abs(»k«)»");
    let chain = recursion("UPDATE t SET n = 1«, a[1] = (SELECT k)»");
    let inside = recursion(
        "WITH c0 AS (SELECT f(k + 1))«, c# AS (TABLE c@ LIMIT 1)» SELECT * INTO k FROM c450",
    );
    let trigger = "CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql AS
                   'BEGIN INSERT INTO t VALUES (new.id + 1); RETURN new; END';
                   CREATE TRIGGER again AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION again();
                   INSERT INTO t VALUES (2)";
    let cases = [(sum.as_str(), 400), (&chain, 1600), (&inside, 450), (trigger, 0)];
    assert_eq!(outcomes(cases).await, ["54001"; 4]);
}
