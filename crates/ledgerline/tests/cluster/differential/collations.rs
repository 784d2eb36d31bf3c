//! A collation, carried through every place that copies a type, and then used in every way.
//!
//! Each query passes a text through a few casts, routines, subqueries and rows, and then orders or folds it. Each
//! definition is changed from one collation to another, and must be refused or go on giving PostgreSQL's answers.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Servers;

const SCHEMA: &str = r#"
CREATE DOMAIN token AS text COLLATE "C";
CREATE DOMAIN loose AS text;
CREATE DOMAIN relaxed AS token COLLATE "default";
CREATE DOMAIN label AS name;
CREATE TABLE t (id int, plain text, c text COLLATE "C", coded token, named name, freed token COLLATE "default");
INSERT INTO t SELECT id, w, w, w, w, w FROM unnest('{a,B,b,A,Z,z,É,é}'::text[]) WITH ORDINALITY AS it (w, id);
CREATE FUNCTION same(a token) RETURNS token LANGUAGE plpgsql AS 'BEGIN RETURN a; END';
CREATE FUNCTION padded(a text, b token DEFAULT '') RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN a || b; END';
CREATE FUNCTION early(a token, b token DEFAULT 'b') RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN a < b; END';
CREATE FUNCTION early_text(a text, b token DEFAULT 'b') RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN a < b; END';
CREATE FUNCTION folded(a token DEFAULT 'É') RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN lower(a); END';
CREATE FUNCTION folded_sql(a token DEFAULT 'É') RETURNS text LANGUAGE sql AS 'SELECT lower(a) FROM t LIMIT 1';
CREATE PROCEDURE fold(INOUT a token) LANGUAGE plpgsql AS 'BEGIN a = lower(a); END';
CALL fold('É');
SELECT folded(), folded('É'), folded_sql(), folded_sql('É'), early('Z'), early('Z', 'a');
"#;
const COLUMNS: [&str; 6] = ["plain", "plain", "c", "coded", "named", "freed"];
/// Each has `#` for the value that it passes on. `(ROW(#)).f1` is not among them, since PostgreSQL gives that no collation.
const CARRIERS: [&str; 16] = [
    "(#)::token",
    "(#)::loose",
    "(#)::relaxed",
    "(#)::label",
    "(#)::text",
    "(#)::varchar(9)",
    r#"(# COLLATE "default")"#,
    r#"(# COLLATE "C")"#,
    "(# || '')",
    "same(#)",
    "padded(#)",
    "(SELECT #)",
    "(SELECT x FROM (VALUES (#)) v (x))",
    "(SELECT (s).x FROM (SELECT # AS x) s)",
    "(ARRAY[#])[1]",
    "coalesce(#, NULL)",
];
const USES: [&str; 8] = [
    "# < 'b'",
    "lower(#)",
    "early(#)",
    "early_text(#)",
    "folded(#)",
    "('b', 1) > (SELECT #, 0)",
    "(plain, 1) <= (SELECT upper(#), 1)",
    "rank() OVER (ORDER BY #)",
];
const DECLARATIONS: [&str; 5] =
    ["text", r#"text COLLATE "C""#, "token", r#"token COLLATE "default""#, "name"];

fn query(rng: &mut SmallRng) -> String {
    let mut value = (*COLUMNS.choose(rng).unwrap()).to_owned();
    for _ in 0..rng.random_range(0..4) {
        value = CARRIERS.choose(rng).unwrap().replace('#', &value);
    }
    format!("SELECT {} FROM t ORDER BY id;\n", USES.choose(rng).unwrap().replace('#', &value))
}

#[tokio::test]
async fn a_collation_is_carried_through_casts_routines_and_rows() {
    let servers = Servers::start_in("en_US").await;
    let rng = &mut SmallRng::seed_from_u64(1);
    let script = SCHEMA.to_owned() + &String::from_iter((0..1500).map(|_| query(rng)));
    servers.agree_on(&[servers.theirs(), servers.ours()], &script).await;
}

#[tokio::test]
async fn a_definition_keeps_its_collation_or_is_refused() {
    let servers = Servers::start_in("en_US").await;
    let mut script = SCHEMA.to_owned();
    for declaration in DECLARATIONS {
        let mut keys = vec!["code", r#"code COLLATE "C""#, r#"code COLLATE "default""#];
        keys.extend(declaration.starts_with("text").then_some("code text_pattern_ops"));
        for key in keys {
            script += &format!(
                "CREATE TABLE whole (code {declaration}) PARTITION BY RANGE ({key});
                 CREATE TABLE part PARTITION OF whole FOR VALUES FROM ('A') TO ('b');
                 ALTER TABLE whole DETACH PARTITION part CONCURRENTLY;\n"
            );
            for code in ["a", "B", "Z", "é"] {
                script += &format!("INSERT INTO part VALUES ('{code}');\n");
            }
            script += "DROP TABLE whole, part;\n";
        }
    }
    for (before, after) in [("plain", "c"), ("c", "plain"), ("coded", "freed"), ("freed", "coded")]
    {
        script += &format!(
            "CREATE VIEW v AS SELECT {before} AS x FROM t;
             CREATE OR REPLACE VIEW v AS SELECT {after} AS x FROM t;
             SELECT count(*) FROM v WHERE x < 'b';
             DROP VIEW v;
             WITH RECURSIVE r (x, n) AS (SELECT {before}::text, 1 FROM t UNION ALL SELECT {after}::text, n + 1 FROM t, r WHERE n < 2)
                 SELECT count(*) FROM r WHERE x < 'b';\n"
        );
    }
    script += r#"CREATE TABLE rider (email text); CREATE TABLE departed (was rider);
        ALTER TABLE rider ALTER email TYPE text COLLATE "C";
        SELECT lower((ROW('É')::rider).email);"#;
    servers.agree_on(&[servers.theirs(), servers.ours()], &script).await;
}
