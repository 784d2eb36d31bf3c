//! Random Unicode text in databases of each locale, through all that depends on what a letter is.

use ledgerline_testbed::{connect, succeed};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::process::Command;

use super::Servers;
use crate::tools::{assert_same, transcript};

const LOCALES: [(&str, &str); 3] =
    [("unicode", "LOCALE 'C.UTF-8'"), ("ascii", "LOCALE 'C'"), ("sorted", "LC_COLLATE 'C.UTF-8'")];
const CHARACTERS: &str = "aAiIkKsS1 _-éÉéÉßẞİıſ\u{212a}ǅǆΣσςЖжᾳ٣日\u{a0}\u{2003}€😀ȺⱥⅣ𐐀𐐨";
const PATTERNS: &str = r"\w \W \s \S+ \w+ \w{2,9} [[:alpha:]] [[:upper:]] [^[:lower:]] [[:punct:]] [à-ÿ] [^É] [А-Я]+ \y \m . (é|Σ)";
const ROUTINES: [&str; 5] = ["fold", "fold_name", "fold_unquoted", "fold_any", "fold_variables"];

/// The columns `plain`, `c` and `coded` hold the same text under three collations.
const SCHEMA: &str = r#"
CREATE DOMAIN code AS text COLLATE "C";
CREATE TYPE pair AS (plain text, c text COLLATE "C");
CREATE TABLE words (id int, plain text, c text COLLATE "C", coded code, named name, pair pair, list text[] COLLATE "C",
    folded text GENERATED ALWAYS AS (lower(plain) || upper(c)) STORED) PARTITION BY HASH (lower(plain));
CREATE TABLE words_0 PARTITION OF words FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE words_1 PARTITION OF words FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON words (lower(plain));
CREATE INDEX ON words (lower(plain COLLATE "C"));
CREATE INDEX ON words (lower(c)) WHERE plain ~ '^\w';
CREATE VIEW seen AS SELECT id, plain COLLATE "C" AS c, c COLLATE "default" AS plain, coded, named, pair, list FROM words;
CREATE TABLE riders (email text CHECK (email !~ '^[[:upper:]]{2}'), note text);
CREATE UNIQUE INDEX ON riders (lower(email));
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
    SELECT new.email AS plain, new.email COLLATE "C" AS c INTO r;
    new.note = upper(r.plain) || upper(r.c) || initcap(new.email); RETURN new; END $$;
CREATE TRIGGER note BEFORE INSERT ON riders FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
CREATE FUNCTION fold_name(n name) RETURNS text LANGUAGE sql AS 'SELECT lower(n) || fold(n)';
CREATE FUNCTION fold_unquoted(t text) RETURNS text RETURN lower(t);
CREATE FUNCTION fold_any(x anyelement) RETURNS text LANGUAGE sql AS 'SELECT lower(x::text)';
CREATE FUNCTION fold_variables(t text) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE own text = 'É'; coded code = 'É'; plain words.plain%TYPE = 'É'; c words.c%TYPE = 'É'; same c%TYPE = 'É'; r record; sent text;
    BEGIN SELECT t AS t INTO r; EXECUTE 'SELECT lower($1)' INTO sent USING t;
    RETURN concat(lower(t), lower(own), lower(coded), lower(plain), lower(c), lower(same), lower(r.t), sent, lower('É')); END $$;
CREATE PROCEDURE fold_in_place(INOUT t text) LANGUAGE plpgsql AS 'BEGIN t = lower(t); END';
CALL fold_in_place('É');
CALL fold_in_place('É'::name);
SELECT datcollate, datctype, current_setting('lc_collate'), current_setting('lc_ctype') FROM pg_database WHERE datname = current_database();
"#;

const MIGRATION: &str = r#"
SELECT * FROM riders ORDER BY email;
SELECT tableoid::regclass, id, folded, fold(plain) FROM words ORDER BY id;
CREATE TABLE copied AS SELECT id, plain, c, plain || coded AS joined FROM words;
SELECT upper(plain), upper(c), upper(joined) FROM copied ORDER BY id;
CREATE TABLE moved (a text COLLATE "C" CHECK (a !~ '^\w-'), b text COLLATE "C");
CREATE UNIQUE INDEX ON moved (lower(b));
INSERT INTO moved VALUES ('é-', 'é'), ('', 'É');
ALTER TABLE moved ALTER a TYPE text;
ALTER TABLE moved ALTER b TYPE text;
UPDATE seen SET id = id WHERE lower(c) <> lower(plain);
"#;

fn one_of<'a>(rng: &mut SmallRng, choices: &[&'a str]) -> &'a str {
    choices.choose(rng).expect("there are choices")
}

fn text(rng: &mut SmallRng, longest: usize) -> String {
    let characters: Vec<_> = CHARACTERS.chars().collect();
    (0..rng.random_range(1..=longest)).map(|_| characters.choose(rng).unwrap()).collect()
}

/// Draws an expression of text. It has no two `COLLATE`s that meet, since PostgreSQL refuses those.
fn operand(rng: &mut SmallRng, depth: u32) -> String {
    if depth == 0 {
        return one_of(rng, &["plain", "plain", "c", "coded", "named", "(pair).c", "(pair).plain"])
            .to_owned();
    }
    let inner = operand(rng, depth - 1);
    match rng.random_range(0..12) {
        0 => format!("({inner} COLLATE \"C\")"),
        1 => format!("({inner} COLLATE \"default\")"),
        2 => format!("({inner} || plain)"),
        3 => format!("coalesce(plain, {inner})"),
        4 => format!("(SELECT {inner})"),
        5 => format!("{inner}::{}", one_of(rng, &["varchar", "text", "code", "bytea::text"])),
        6 => format!("CASE {inner} WHEN '' THEN '' ELSE plain END"),
        7 => format!("(SELECT x FROM unnest(ARRAY[{inner}]) x)"),
        8 => format!("(SELECT max(x) FROM (VALUES ({inner}), (plain)) v (x))"),
        9 => format!("({inner} || '{}')", text(rng, 2)),
        10 => format!("{}({inner})", one_of(rng, &["lower", "upper", "initcap"])),
        _ => format!("nullif(plain, {inner} || 'x')"),
    }
}

fn call(rng: &mut SmallRng) -> String {
    let depth = rng.random_range(0..3);
    let (value, piece) = (operand(rng, depth), text(rng, 1));
    let pattern = one_of(rng, &PATTERNS.split(' ').chain([&*piece; 5]).collect::<Vec<_>>());
    match rng.random_range(0..14) {
        0..3 => format!("{}({value})", one_of(rng, &["lower", "upper", "initcap"])),
        11..14 => format!("{}({value})", one_of(rng, &ROUTINES)),
        3 => format!("{value} {} '%{piece}%'", one_of(rng, &["ILIKE", "NOT ILIKE"])),
        4 => format!(
            "{value} ILIKE ANY ({})",
            one_of(rng, &["list", "ARRAY['%é%', '%ж%']", "SELECT upper(plain)"])
        ),
        5 => format!("{value} {} '{pattern}'", one_of(rng, &["~", "~*", "!~*"])),
        6 | 7 => format!(
            "regexp_replace({value}, '{pattern}', '<\\&>', '{}')",
            one_of(rng, &["g", "gi"])
        ),
        8 => format!("regexp_split_to_array({value}, '{pattern}', 'i')"),
        9 => format!("{value} SIMILAR TO '%[[:upper:]]%', substring({value} FROM '{pattern}')"),
        _ => {
            format!("upper('{piece}'{})", one_of(rng, &["", " COLLATE \"C\"", "::name", "::code"]))
        }
    }
}

fn query(rng: &mut SmallRng) -> String {
    let source = one_of(
        rng,
        &[
            "words",
            "seen",
            "(SELECT * FROM words ORDER BY id LIMIT 99) s",
            "(SELECT id, c AS plain, plain AS c, coded, named, pair, list FROM words) s",
            "(SELECT * FROM seen UNION ALL SELECT id, plain, plain, plain, named, pair, list FROM seen WHERE false) s",
            "(WITH w AS MATERIALIZED (SELECT * FROM seen) SELECT * FROM w) s",
            "(SELECT id, plain COLLATE \"C\" AS c, plain, coded, named, pair, list FROM words GROUP BY id, words.plain, coded, named, pair, list) s",
            "words JOIN (SELECT id, plain FROM words) other USING (id, plain)",
            "words FULL JOIN (SELECT id, c AS plain FROM words) other USING (id, plain)",
        ],
    );
    let first = rng.random_range(0..50);
    format!(
        "SELECT {} FROM {source} WHERE id BETWEEN {first} AND {first} + 9 ORDER BY id;\n",
        call(rng)
    )
}

fn script(rng: &mut SmallRng) -> String {
    let mut script = SCHEMA.to_owned();
    for id in 0..60 {
        let (word, short) = (text(rng, 6), text(rng, 2));
        script += &format!(
            "INSERT INTO words SELECT {id}, w, w, w, w, (w, w)::pair, ARRAY[upper(w)] FROM (VALUES ('{word}')) v (w);
             INSERT INTO riders VALUES ('{short}');
             INSERT INTO riders VALUES (lower('{short}'));
             SELECT id FROM words WHERE lower(plain) = lower(upper('{word}')) ORDER BY id;
             SELECT id FROM words WHERE lower(plain COLLATE \"C\") = lower('{word}') ORDER BY id;
             SELECT id FROM words WHERE lower(c) = lower('{word}' COLLATE \"C\") AND plain ~ '^\\w' ORDER BY id;\n"
        );
    }
    script.extend((0..500).map(|_| query(rng)));
    script + MIGRATION
}

impl Servers {
    /// Returns the addresses of PostgreSQL's new database, and of ours.
    pub(super) async fn create_both(&self, name: &str, options: &str) -> [String; 2] {
        let ours = connect(&self.ours()).await.unwrap();
        ours.batch_execute(&format!("CREATE DATABASE {name} {options}")).await.unwrap();
        let theirs = self.postgres.create_database_with(name, options).await;
        let separator = if self.ours().contains('?') { '&' } else { '?' };
        [theirs, format!("{}{separator}dbname={name}", self.ours())]
    }

    /// Replaces PostgreSQL's database `name` with a dump of ours, and compares again.
    pub(super) async fn agree_after_a_dump(&self, name: &str, both: &[String; 2], sql: &str) {
        let dump = self.cluster.site.path("dump.sql");
        succeed(Command::new("pg_dump").args(["--create", "-O", &both[1], "-f"]).arg(&dump)).await;
        let first = format!("{}/postgres", both[0].rsplit_once('/').unwrap().0);
        let drop = format!("DROP DATABASE {name} WITH (FORCE)");
        connect(&first).await.unwrap().batch_execute(&drop).await.unwrap();
        succeed(&mut crate::tools::strict_psql(&first, &dump)).await;
        self.agree_on(both, sql).await;
    }

    pub(super) async fn agree_on(&self, [theirs, ours]: &[String; 2], sql: &str) {
        let script = self.cluster.site.path("locales.sql");
        std::fs::write(&script, sql).unwrap();
        let expected = succeed(&mut transcript(theirs, &script)).await;
        assert_same(&expected, &succeed(&mut transcript(ours, &script)).await);
    }
}

#[tokio::test]
async fn random_text_gets_postgresqls_answers_under_each_locale_and_collation() {
    let servers = Servers::start().await;
    let rng = &mut SmallRng::seed_from_u64(1);
    for (name, locale) in LOCALES {
        let both = servers.create_both(name, &format!("TEMPLATE template0 {locale}")).await;
        servers.agree_on(&both, &script(rng)).await;
    }
    // A copy has its template's locale, and so has a dump.
    let queries: String = (0..100).map(|_| query(rng)).collect();
    let copies = servers.create_both("copied", "TEMPLATE unicode").await;
    servers.agree_on(&copies, &queries).await;
    servers.agree_after_a_dump("copied", &copies, &queries).await;
}

/// PostgreSQL takes its tables from the system. If that knows a character of Unicode 15, it is newer than
/// ours, and so only the first scripts are compared.
#[tokio::test]
async fn every_character_has_postgresqls_cases_and_classes() {
    let servers = Servers::start().await;
    let both = servers.create_both("unicode", "TEMPLATE template0 LOCALE 'C.UTF-8'").await;
    let theirs = connect(&both[0]).await.unwrap();
    let is_newer: bool = theirs.query_one("SELECT chr(73476) ~ '\\w'", &[]).await.unwrap().get(0);
    let last = if is_newer { 0x24f } else { 0x323af };
    let mut sql = format!(
        "CREATE TABLE all_of AS SELECT n, chr(n) AS c FROM generate_series(1, {last}) n WHERE n NOT BETWEEN 55296 AND 57343;
         SELECT n, ascii(lower(c)), ascii(upper(c)) FROM all_of WHERE lower(c) <> upper(c) ORDER BY n;
         SELECT count(*), sum(n) FROM all_of WHERE initcap(c || 'a') LIKE '_a';\n"
    );
    for class in
        "alnum alpha blank cntrl digit graph lower print punct space upper word xdigit".split(' ')
    {
        sql += &format!(
            "SELECT '{class}', to_hex(min(n)), to_hex(max(n)) FROM (SELECT n, n - row_number() OVER (ORDER BY n) AS run
             FROM all_of WHERE c ~ '[[:{class}:]]') s GROUP BY run ORDER BY min(n);\n"
        );
    }
    servers.agree_on(&both, &sql).await;
}
