//! Random queries in the shapes that read only part of a table: lists of keys, skipping, first pages, sliding frames,
//! joins by a range, locking reads and look-ups in the catalog. Each meets every layout of the tables.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// What a plan shows if it takes one of the short cuts. A run that never meets one would prove nothing of it.
pub const MARKS: [&str; 5] =
    ["= BESIDE (", "Range Cond", "(EACH ", "Incremental Sort", "Run Condition"];

/// In these, `{x|y}` is a choice, and `{#}` an integer, which may be null or a parameter. `{#9}` is one below 9.
/// `{?}` is a condition on `m`, `{order}` a direction, `{lock}` a locking clause or none, and `{frame}` a window's frame.
/// `{rows a b}` is a condition that lists rows of values for those columns.
const SHAPES: &[&str] = &[
    "SELECT id FROM m WHERE {rows a b} AND {?} ORDER BY {a|b} {order}, b {order}, id {lock}",
    "SELECT id FROM m WHERE {rows k a|rows a k|rows k a b|rows b n|rows a s|rows k s} ORDER BY id {lock}",
    "SELECT id FROM m WHERE {rows k b} AND a = {#} ORDER BY k {order}, a, b {order}, id LIMIT {#9} {lock}",
    "SELECT count(*) FROM m WHERE {rows k a} AND b {<|>=} {#} AND {?}",
    "SELECT count(*) FROM m WHERE NOT {rows a b} OR {rows k a}",
    "SELECT m.id, o.id FROM m {|LEFT} JOIN m o ON (o.a, o.b) IN ((m.a, m.b), (m.b, m.k), ({#}, {#})) WHERE m.id < 30 ORDER BY 1, 2",
    "SELECT id FROM m WHERE k IN ({#4}, {#4}) AND a IN ({#}, {#}, {#}) AND {?} ORDER BY k {order}, a {order}, id {lock}",
    "SELECT id FROM m WHERE a = ANY (ARRAY[{#}, {#}]) AND b IN ({#}, {#}, {#}, {#}) AND k IN (0, {#4}) ORDER BY id",
    "SELECT id FROM m WHERE s {= 's7'|IN ('s1', 's22', NULL)|< 's10'|LIKE 's29%'|IS NULL} ORDER BY {k {order},|} id {lock}",
    "SELECT k, s FROM m WHERE s {= 's7'|IN ('s1', 's22')|>= 's98'} ORDER BY k {order}, s {order} LIMIT {#}",
    "SELECT r.k, since FROM r WHERE since {=|<} {#} ORDER BY r.k {order}, since",
    "SELECT id FROM m WHERE {?} ORDER BY {a|d|k|n} {order}, {b|s|n} {order}, id {order} LIMIT {#} OFFSET {0|{#}} {lock}",
    "SELECT id FROM m WHERE k = {#4} ORDER BY {k,|} a {order}, {s|b} {order}, id DESC LIMIT {#9} {lock}",
    "SELECT a, s FROM m ORDER BY a {order}, s {order} FETCH FIRST {1|7|300} ROWS WITH TIES",
    "SELECT m.id, o.id FROM m {|LEFT|FULL} JOIN m o ON o.a = m.id WHERE {?|true} ORDER BY m.id {order}, o.id {order} LIMIT {#}",
    "SELECT m.id, since FROM m {|LEFT} JOIN r ON r.k = m.k AND since = m.b ORDER BY m.d {order}, rate, m.id, since LIMIT {#} {|FOR UPDATE OF m}",
    "SELECT * FROM (SELECT id, 'x' t FROM m WHERE {?} UNION ALL SELECT a, s FROM m) u ORDER BY id {order}, t LIMIT {#}",
    "SELECT m.id, l.id FROM m LEFT JOIN LATERAL (SELECT id FROM m o WHERE o.k = m.k ORDER BY a {order}, s, id LIMIT 3) l ON true WHERE m.id < 9 ORDER BY 1, 2",
    "SELECT * FROM (SELECT id, row_number() OVER ({|PARTITION BY k} ORDER BY {d {order},|} id {order}) x FROM m WHERE {?}) w WHERE x {<|<=|=|>|BETWEEN 3 AND} {#} ORDER BY id",
    "SELECT * FROM (SELECT id, {rank|dense_rank}() OVER (ORDER BY a {order}) x, count(*) OVER ({|ORDER BY a}) FROM m) w WHERE {#} {>|>=|=} x ORDER BY id",
    "SELECT id, sum(b) OVER (ORDER BY a {order}) FROM m ORDER BY a {order}, id LIMIT {#}",
    "SELECT id, {sum|avg|count|var_pop|stddev}({n|b|id::int8}) {|FILTER (WHERE {?})} OVER ({|PARTITION BY k} {frame}) FROM m WHERE id < 200 ORDER BY id",
    // Whether `min` gives 1 or 1.0 depends on the order of peers, which is open. The next shape has that for a full order.
    "SELECT id, trim_scale({min|max}({n|b|id::int8}) {|FILTER (WHERE {?})} OVER ({|PARTITION BY k} {frame})) FROM m WHERE id < 200 ORDER BY id",
    "SELECT id, {min(s)|max(d)|bit_xor(a)|bool_and(a > b)|count(*)} OVER w, sum(n) OVER w, avg(n) OVER w, stddev(n) OVER w, max(n) OVER (ORDER BY id ROWS 7 PRECEDING) FROM m WHERE id < 300 AND {?} WINDOW w AS ({frame}) ORDER BY id",
    "SELECT id, {lag|lead}(s{|, {#}|, 300|, b - 20, 'x'}) OVER w, {rank()|sum(b)|last_value(n)} OVER w FROM m WINDOW w AS (ORDER BY a {order}, id {|ROWS {edges}}) LIMIT {#|258|700}",
    "SELECT d, {sum(n)|count(*)|max(b)} OVER (ORDER BY d {order} {GROUPS {edges}|RANGE BETWEEN '3 days' PRECEDING AND '{1|90} days' FOLLOWING}) FROM m WHERE d IS NOT NULL OR a < 3 LIMIT 950",
    "SELECT DISTINCT ON (a) a, id FROM m WHERE {?} ORDER BY a {order}, {s|b} {order}, id LIMIT {#9}",
    "SELECT k, variance(n), stddev_pop(b) FROM m WHERE {?} GROUP BY k ORDER BY k",
    "SELECT count(rate), sum(rate * id) FROM m {|LEFT} JOIN r ON r.k = m.k AND m.b >= since AND m.b {<|<=} until WHERE {?} AND id < {60|900}",
    "SELECT count(id), count(rate), sum(id * since) FROM m {|LEFT|RIGHT|FULL} JOIN r ON r.k = m.k AND until {>|>=} {a|n|a - {#4}} AND {b|a} {>|>=} since",
    "SELECT m.id, o.id FROM m {|LEFT} JOIN m o ON {|o.k = m.k AND} o.{d BETWEEN m.d - {#4} AND m.d|n > m.n AND o.s <= m.s|id BETWEEN m.a AND m.b} WHERE m.id < {3|40} ORDER BY 1, 2 LIMIT {5|900}",
    "SELECT id FROM m WHERE {(a, b)|(b, a)|(k, a)|(a, k)|(k, b)} {||NOT} IN (SELECT {k|since}, until FROM r WHERE rate = {#4} AND since < {#}) AND {?} ORDER BY {a {order},|} id {lock}",
    "SELECT count(*) FROM m WHERE id < 400 AND {|NOT} EXISTS (SELECT FROM r WHERE r.k = m.k AND m.a BETWEEN since AND until AND rate > {#4})",
    "SELECT id FROM m WHERE {a|b|k} = coalesce({#}, {a|b}) ORDER BY id {order} LIMIT 9",
    "UPDATE m SET n = n + 1 WHERE id {IN|= ANY} (SELECT id FROM m WHERE {?} ORDER BY {a|d} {order}, id LIMIT {#9} FOR UPDATE SKIP LOCKED) RETURNING id, n",
    "WITH c AS (SELECT id FROM m WHERE {?} ORDER BY d, s, id LIMIT 3 FOR UPDATE) UPDATE m SET n = -n FROM c WHERE c.id = m.id RETURNING m.id, n",
    "UPDATE m SET n = n - 1 WHERE {rows a b|rows k s} RETURNING id, n",
    "SELECT relkind, attname, attnotnull FROM pg_class c {|LEFT} JOIN pg_attribute ON attrelid = c.oid AND attnum > {#4} WHERE relname = {'m'|'r'|'r_key'|'none'|NULL} AND relnamespace = current_schema()::regnamespace ORDER BY 2",
    "SELECT attname, (SELECT typname FROM pg_type t WHERE t.oid = atttypid) FROM pg_attribute WHERE attrelid = {'m'|'r'|'r_key'}::regclass AND attnum > 0 ORDER BY 1",
];

const CONDITIONS: &str = "m.k = {#4}|m.k IS NULL|m.a {<|>|=} {#}|m.b > {#}|m.n > 0|m.s {<|>=} 's3'|m.d IS NOT NULL|m.id % 3 = 1|true";
const ORDERS: &str = "|DESC|NULLS FIRST|DESC NULLS LAST";
const LOCKS: &str = "||FOR UPDATE|FOR SHARE SKIP LOCKED";
const FRAMES: &str = "ORDER BY a {order}, id ROWS {edges}|ORDER BY a {order} {RANGE|GROUPS} {edges}\
    |ORDER BY d {order} RANGE BETWEEN '3 days' PRECEDING AND {CURRENT ROW|'1 day' PRECEDING|'2 days' FOLLOWING}";
const EDGES: &str = "BETWEEN {{0|1|9|70} PRECEDING AND {0|3} PRECEDING|{2|30} PRECEDING AND CURRENT ROW|{4|0} FOLLOWING AND {2|11} FOLLOWING\
    |{CURRENT ROW|5 PRECEDING} AND {UNBOUNDED|6} FOLLOWING} {|||EXCLUDE TIES}";

pub const LAYOUTS: u64 = 8;

/// Makes and fills the tables. The first four layouts are analysed, and so planned with statistics, and the rest are too small for that.
pub fn tables(layout: u64) -> String {
    let (key, partitioned, [up, down], partial) = match layout % 4 {
        0 | 3 => ("PRIMARY KEY", "", ["", ""], ""),
        1 => ("UNIQUE", "", ["NULLS FIRST", "DESC"], "WHERE n > 0"),
        _ => ("", "PARTITION BY RANGE (a, b)", ["DESC NULLS LAST", ""], ""),
    };
    let mut sql = format!(
        "CREATE TABLE m (id int NOT NULL {key}, k int, a int, b int, s text, n numeric, d date, tenant int) {partitioned};
         CREATE TABLE r (k int, since int, until int, rate numeric);"
    );
    if !partitioned.is_empty() {
        sql += "CREATE TABLE m1 PARTITION OF m FOR VALUES FROM (MINVALUE, MINVALUE) TO (9, 20);
                CREATE TABLE m2 PARTITION OF m FOR VALUES FROM (9, 20) TO (25, 3);
                CREATE TABLE m3 PARTITION OF m DEFAULT; CREATE INDEX ON m (id);";
    }
    sql += &format!(
        "CREATE INDEX ON m (a {down}, b {up}); CREATE INDEX ON m (k {up}, a {down}, b); CREATE INDEX ON m (k {down}, s {up});
         CREATE INDEX ON m (d {down}) {partial}; CREATE INDEX ON m (b, n) {partial}; CREATE UNIQUE INDEX r_key ON r (k {down}, since);
         INSERT INTO m SELECT g, nullif(g % 5, 4), nullif(g * 7 % 41, 13), nullif(g * 11 % 37, 5), 's' || nullif(g % 301, 8),
                nullif(g % 9, 7) * (ARRAY[1, 0.5, -0.25])[g % 3 + 1], date '2024-01-01' + nullif(g / 4, 6), g % 7 % 2
         FROM generate_series(1, 950) g;
         INSERT INTO r SELECT nullif(g % 4, 3), g / 4, nullif(g / 4 + g % 3, 8), g % 5 FROM generate_series(1, 600) g;"
    );
    if layout < 4 {
        sql += "ANALYZE m, r;";
    }
    if layout % 4 == 3 {
        sql += &format!(
            "CREATE ROLE tenant_{layout}; GRANT ALL ON m, r TO PUBLIC; GRANT USAGE ON SCHEMA stream_{layout} TO PUBLIC;
             ALTER TABLE m ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON m USING (tenant = current_setting('app.tenant')::int);
             SET app.tenant = 1; SET ROLE tenant_{layout};"
        );
    }
    sql
}

pub struct Query {
    pub sql: String,
    /// The values of its parameters, which are all integers.
    pub values: Vec<String>,
    pub is_ordered: bool,
}

pub fn query(rng: &mut SmallRng) -> Query {
    let shape = *SHAPES.choose(rng).expect("there are shapes");
    let mut writer = Writer { is_prepared: rng.random_ratio(1, 3), rng, values: Vec::new() };
    let sql = writer.expand(shape);
    let is_ordered = !["RETURNING", "WITH TIES", "LIMIT 950"].iter().any(|it| shape.contains(it));
    Query { sql, values: writer.values, is_ordered }
}

struct Writer<'r> {
    rng: &'r mut SmallRng,
    is_prepared: bool,
    values: Vec<String>,
}

/// Returns the positions of a character that are within no braces.
fn outside_braces(text: &str, wanted: char) -> Vec<usize> {
    let (mut depth, mut found) = (0, Vec::new());
    for (at, character) in text.char_indices() {
        if character == wanted && depth == 0 {
            found.push(at);
        }
        depth += i32::from(character == '{') - i32::from(character == '}');
    }
    found
}

impl Writer<'_> {
    fn expand(&mut self, text: &str) -> String {
        let Some((before, after)) = text.split_once('{') else { return text.into() };
        let end = outside_braces(after, '}')[0];
        let hole = self.choose(&after[..end]);
        format!("{before}{hole}{}", self.expand(&after[end + 1..]))
    }

    fn choose(&mut self, choices: &str) -> String {
        let bars = outside_braces(choices, '|');
        let at = self.rng.random_range(0..=bars.len());
        let start = at.checked_sub(1).map_or(0, |before| bars[before] + 1);
        match &choices[start..bars.get(at).copied().unwrap_or(choices.len())] {
            "?" => self.choose(CONDITIONS),
            "order" => self.choose(ORDERS),
            "lock" => self.choose(LOCKS),
            "frame" => self.choose(FRAMES),
            "edges" => self.choose(EDGES),
            choice if let Some(bound) = choice.strip_prefix('#') => {
                self.integer(bound.parse().unwrap_or(42))
            }
            choice if let Some(columns) = choice.strip_prefix("rows ") => self.rows(columns),
            choice => self.expand(choice),
        }
    }

    fn integer(&mut self, bound: u32) -> String {
        let value = match self.rng.random_ratio(1, 16) {
            true => "NULL::int".into(),
            false => self.rng.random_range(0..bound).to_string(),
        };
        if !self.is_prepared {
            return value;
        }
        self.values.push(value);
        format!("${}", self.values.len())
    }

    /// The lengths lie on both sides of that up to which an `OR` may be split.
    fn rows(&mut self, columns: &str) -> String {
        let length = *[1, 2, 5, 48, 49, 120].choose(self.rng).expect("there are lengths");
        let mut field = |column| match column {
            "k" => self.integer(5),
            "s" => format!("'s{}'", self.rng.random_range(0..301)),
            "n" => self.choose("1|1.0|0.50|-0.25|3|NULL::numeric"),
            _ => self.integer(42),
        };
        let mut row =
            || format!("({})", columns.split(' ').map(&mut field).collect::<Vec<_>>().join(", "));
        let rows: Vec<_> = (0..length).map(|_| row()).collect();
        format!("({}) IN ({})", columns.replace(' ', ", "), rows.join(", "))
    }
}
