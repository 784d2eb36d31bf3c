//! Random text in a database of `en_US.UTF-8`, through all that orders text or stores it in a key.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Servers;

const CHARACTERS: &str = "aaAAbBcdDeEéÉèzZñЖжα  --_.'@";

/// `plain`, `c`, `coded` and `named` hold the same text under other collations.
const SCHEMA: &str = r#"
CREATE DOMAIN code AS text COLLATE "C";
CREATE TABLE words (plain text PRIMARY KEY, id int UNIQUE, other varchar(20), padded char(9), c text COLLATE "C",
    coded code, named name, list text[], doc jsonb);
CREATE INDEX ON words (other DESC, id);
CREATE INDEX ON words (other text_pattern_ops);
CREATE INDEX ON words (padded);
CREATE INDEX ON words (c);
CREATE INDEX ON words (c COLLATE "default");
CREATE INDEX ON words (coded COLLATE "default");
CREATE INDEX ON words (plain COLLATE "C");
CREATE INDEX ON words (list);
CREATE INDEX ON words (doc);
CREATE INDEX ON words (lower(other)) WHERE plain > 'b';
CREATE TABLE ranged (LIKE words, PRIMARY KEY (plain), FOREIGN KEY (plain) REFERENCES words ON UPDATE CASCADE ON DELETE CASCADE)
    PARTITION BY RANGE (plain);
CREATE TABLE ranged_0 PARTITION OF ranged FOR VALUES FROM (MINVALUE) TO ('b');
CREATE TABLE ranged_rest PARTITION OF ranged DEFAULT;
CREATE TABLE ranged_1 (LIKE words INCLUDING INDEXES);
ALTER TABLE ranged ATTACH PARTITION ranged_1 FOR VALUES FROM ('b') TO ('E');
CREATE INDEX ON ranged (other);
CREATE TABLE listed (LIKE words) PARTITION BY LIST (left(plain, 1));
CREATE TABLE listed_0 PARTITION OF listed FOR VALUES IN ('a', 'Z', 'é');
CREATE TABLE listed_1 PARTITION OF listed DEFAULT PARTITION BY RANGE (c, other);
CREATE TABLE listed_10 PARTITION OF listed_1 FOR VALUES FROM ('B', 'b') TO ('b', 'B');
CREATE TABLE listed_11 PARTITION OF listed_1 DEFAULT;
CREATE TABLE tags (a text REFERENCES ranged ON UPDATE CASCADE ON DELETE CASCADE, b text CHECK (b <= 'Z'), n int, UNIQUE (b, a));
CREATE INDEX ON tags (a);
CREATE VIEW seen AS SELECT plain, id, other, padded, plain COLLATE "C" AS c, coded, named, list, doc FROM words;
CREATE FUNCTION precedes(a text, b text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN a < b; END';
"#;

const MIGRATIONS: [&str; 4] = [
    "ALTER TABLE tags ALTER b TYPE text COLLATE \"C\"; ALTER TABLE tags ALTER b TYPE varchar;",
    "DROP VIEW seen; ALTER TABLE words ALTER other TYPE varchar(20) COLLATE \"C\", ALTER c TYPE text;
     CREATE VIEW seen AS TABLE words; ANALYZE;",
    "DROP VIEW seen; ALTER TABLE words ALTER plain TYPE text COLLATE \"C\"; CREATE VIEW seen AS TABLE words;",
    "DROP VIEW seen; ALTER TABLE words ALTER plain TYPE text; CREATE VIEW seen AS TABLE words; VACUUM FULL words;",
];

/// It has more rows than a sort may hold, and than one worker reads.
const LARGE: &str = "
CREATE TABLE large AS SELECT a.plain || b.plain || n AS word FROM words a, words b, generate_series(1, 6) n
    WHERE a.plain !~ '[1$]' AND b.plain !~ '[1$]';
SET work_mem = '64kB';
SELECT md5(string_agg(word, '|')) FROM (SELECT word FROM large ORDER BY word DESC) s;
SELECT md5(string_agg(DISTINCT word, '|')), min(word), max(word), count(DISTINCT word) FROM large;
CREATE INDEX ON large (word);
SELECT md5(string_agg(word, '|')) FROM (SELECT word FROM large WHERE word > 'B' ORDER BY word) s;
";

fn one_of<'a>(rng: &mut SmallRng, choices: &[&'a str]) -> &'a str {
    choices.choose(rng).expect("there are choices")
}

/// A digit comes only last. glibc breaks a tie otherwise if punctuation stands between a digit and a letter.
fn literal(rng: &mut SmallRng) -> String {
    let characters: Vec<_> = CHARACTERS.chars().collect();
    let text: String =
        (0..rng.random_range(1..5)).map(|_| characters.choose(rng).unwrap()).collect();
    format!("'{}{}'", text.replace('\'', "''"), one_of(rng, &["", "", "", "1", "$"]))
}

fn operand(rng: &mut SmallRng) -> String {
    let column = one_of(
        rng,
        &["plain", "plain", "plain", "other", "other", "c", "coded", "named", "padded"],
    );
    match rng.random_range(0..10) {
        0 => format!("({column} COLLATE \"C\")"),
        1 => format!("({column} COLLATE \"default\")"),
        2 => format!("lower({column})"),
        _ => column.to_owned(),
    }
}

fn condition(rng: &mut SmallRng) -> String {
    let (value, first, second) = (operand(rng), literal(rng), literal(rng));
    let operator = one_of(rng, &["<", "<=", ">", ">="]);
    match rng.random_range(0..16) {
        0..3 => format!("{value} {operator} {first}"),
        3 => format!("{first} {operator} {value}"),
        4 => format!("{value} {} {first} AND {second}", one_of(rng, &["BETWEEN", "NOT BETWEEN"])),
        5 => format!("({value}, id) {operator} ({first}, 40)"),
        6 => format!("(id % 2, {value}, c) {operator} (1, {first}, {second})"),
        7 => format!("{value} LIKE '{}%'", one_of(rng, &["a", "A", "a-", "é", "Z", "b"])),
        8 => format!(
            "{value} {operator} {} (ARRAY[{first}, {second}])",
            one_of(rng, &["ANY", "ALL"])
        ),
        9 => format!("{value} {operator} ALL (SELECT b FROM tags WHERE n < 3)"),
        10 => format!("{value} IN (SELECT a FROM tags)"),
        11 => format!("list {operator} ARRAY[{first}]"),
        12 => format!("doc {operator} jsonb_build_object('k', {first})"),
        13 => format!("precedes({value}, {first})"),
        14 => format!("({value} < {first} OR {value} > {second} OR {value} = 'a')"),
        _ => "true".to_owned(),
    }
}

fn query(rng: &mut SmallRng) -> String {
    let source = one_of(rng, &["words", "words", "ranged", "listed", "seen"]);
    let rows = format!("{source} WHERE {}", condition(rng));
    let (value, other) = (operand(rng), literal(rng));
    let way = one_of(rng, &["", "", "DESC", "NULLS FIRST"]);
    let limit = one_of(rng, &["", "LIMIT 5", "OFFSET 3 LIMIT 9"]);
    match rng.random_range(0..16) {
        0..3 => format!("SELECT plain FROM {rows} ORDER BY {value} {way}, id {limit}"),
        3 => format!("SELECT {value} FROM {rows} ORDER BY 1 {way} {limit}"),
        4 => format!("SELECT min({value}::text), max({value}::text), min(list) FROM {rows}"),
        5 => format!("SELECT {}({}) FROM {rows}", one_of(rng, &["min", "max"]), one_of(rng, &["plain", "other", "c", "padded"])),
        6 => format!("SELECT DISTINCT {value} FROM {rows} ORDER BY 1 {way} {limit}"),
        7 => format!("SELECT {value}, count(*) FROM {rows} GROUP BY 1 ORDER BY 1 {way} {limit}"),
        8 => format!("SELECT array_agg(DISTINCT {value}), array_agg(id ORDER BY {value} {way}, id) FROM {rows}"),
        9 => format!(
            "SELECT id, rank() OVER w, min({value}::text) OVER (ORDER BY id ROWS 2 PRECEDING) FROM {rows}
             WINDOW w AS (ORDER BY {value} {way}) ORDER BY id"
        ),
        10 => format!("SELECT greatest({value}, {other}), least({value}, {other}, NULL),
                 width_bucket({value}::text, '{{a,B,c,Z}}') FROM {rows} ORDER BY id"),
        11 => format!(
            "SELECT id FROM {rows} ORDER BY {} {way}, id {limit}",
            one_of(rng, &["list", "doc", "(padded, list, doc)", "(named, coded)", "ARRAY[c]"])
        ),
        12 => format!("SELECT plain FROM {rows} UNION ALL SELECT a FROM tags ORDER BY 1 {way} {limit}"),
        13 => format!("SELECT plain, n FROM tags JOIN (SELECT * FROM {rows}) s ON a = plain ORDER BY plain {way}, n {limit}"),
        14 => format!("SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY {value}), mode() WITHIN GROUP (ORDER BY {value}) FROM {rows}"),
        _ => format!("SELECT DISTINCT ON ({value}) id FROM {rows} ORDER BY {value} {way}, id {limit}"),
    }
}

fn write(rng: &mut SmallRng, id: u32) -> String {
    let (word, other) = (literal(rng), literal(rng));
    match rng.random_range(0..12) {
        0 => format!("UPDATE words SET plain = {other} WHERE plain = (SELECT min(plain) FROM words WHERE plain > {word})"),
        1 => format!("DELETE FROM words WHERE plain = (SELECT max(plain) FROM words WHERE plain < {word})"),
        2 => format!("INSERT INTO tags VALUES ({word}, {other}, {id})"),
        3..6 => format!(
            "INSERT INTO tags SELECT plain, {other}, {id} % 9 FROM ranged WHERE plain >= {word} ORDER BY plain LIMIT 2
             ON CONFLICT (b, a) DO UPDATE SET n = tags.n + 1"
        ),
        _ => format!(
            "INSERT INTO words VALUES ({word}, {id}, nullif({other}, 'a'), {other}, {word}, {word}, {word},
                 ARRAY[{other}, {word}], jsonb_build_object('k', {other}));
             INSERT INTO ranged SELECT * FROM words WHERE plain = {word} RETURNING tableoid::regclass;
             INSERT INTO listed SELECT * FROM words WHERE id = {id} RETURNING tableoid::regclass"
        ),
    }
}

/// `ORDER_SEED` draws other text and queries.
#[tokio::test]
async fn random_text_has_postgresqls_order_in_every_path() {
    let servers = Servers::start_in("en_US").await;
    let seed = std::env::var("ORDER_SEED").map_or(1, |it| it.parse().unwrap());
    let rng = &mut SmallRng::seed_from_u64(seed);
    let both = [servers.theirs(), servers.ours()];
    let (mut script, mut ids) = (SCHEMA.to_owned(), 0..);
    for migration in MIGRATIONS.into_iter().chain([LARGE]) {
        script.extend(ids.by_ref().take(80).map(|id| write(rng, id) + ";\n"));
        script.extend((0..300).map(|_| query(rng) + ";\n"));
        script += migration;
    }
    servers.agree_on(&both, &script).await;
    servers.cluster.run("verify").await;
    let queries: String = (0..200).map(|_| query(rng) + ";\n").collect();
    servers.agree_after_a_dump("en_us", &both, &queries).await;
}

#[tokio::test]
async fn a_records_field_keeps_the_default_collation_against_its_type() {
    let servers = Servers::start_in("en_US").await;
    let script = r#"CREATE DOMAIN code AS text COLLATE "C";
        CREATE TABLE t (plain text, named name, declared name COLLATE "default", coded code);
        INSERT INTO t SELECT it, it, it, it FROM unnest('{a,B,b,A,Z}'::text[]) AS it;
        SELECT ROW(plain::name, 1) FROM t ORDER BY 1;
        SELECT ROW(declared, 1) FROM t ORDER BY 1;
        SELECT ROW(named, 1) FROM t ORDER BY 1;
        SELECT ROW(coded COLLATE "default", 1) FROM t ORDER BY 1;
        SELECT s FROM (SELECT named COLLATE "default" FROM t) s ORDER BY 1;
        SELECT count(*) FROM t WHERE ROW(declared)::record < ROW('B'::text::name)::record;"#;
    servers.agree_on(&[servers.theirs(), servers.ours()], script).await;
}
