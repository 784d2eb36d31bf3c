//! Random queries in the shapes that the planner rewrites, over tables of very different sizes, so that
//! statistics lead it to each of its choices.

use rand::seq::IndexedRandom;

use super::query::{Kind, Queries, columns_of};

/// In these, `p`, `q` and `r` are tables. `<p>` is one's name and alias, `<p.>` one of its integer
/// columns, and `<?pq>` a condition on those tables. `<?>` reads no table, and `<k>` is an integer.
const SHAPES: &[&str] = &[
    "SELECT p.id FROM <p> WHERE (<k> IS NULL OR <p.> = <k>) AND (<?> OR <?p>)",
    "SELECT p.id FROM <p> WHERE NOT (<?p> OR NOT (<?> AND <?p>) AND <?p>)",
    "SELECT p.id FROM <p> WHERE <?p> ORDER BY <p.> <|DESC>, p.id LIMIT 7",
    "SELECT count(*), sum(q.id) FROM <p>, <q> WHERE p.a = q.b AND <?p> AND <?q> OR <?pq> AND p.a = q.b",
    "SELECT count(*), sum(q.id) FROM <p>, <q> WHERE <p.> = <q.> AND (<?p> AND <?q> OR <?q> AND <?p>)",
    "SELECT count(*), sum(q.id) FROM <p> <|LEFT> JOIN <q> ON q.id = p.a OR q.id = p.b WHERE <?p>",
    "SELECT count(*), sum(p.id) FROM <p> LEFT JOIN <q> ON <q.> = <p.|q.b> AND <?pq> WHERE <?p>",
    "SELECT count(*), sum(r.id) FROM <p> <|LEFT|RIGHT> JOIN <q> ON <p.> = q.id AND <?q> <|LEFT> JOIN <r> ON <q.> = r.id WHERE <?p> AND (<?qr> OR <?r>)",
    "SELECT count(q.s), sum(r.id) FROM <p> LEFT JOIN <q> ON <p.> = <q.> AND <?pq> JOIN <r> ON <p.> = r.id WHERE <?r> AND <?q|?p>",
    "SELECT count(*), sum(r.id) FROM <p>, <q>, <r> WHERE p.id = q.a AND q.a = r.id AND <?p> AND <?r>",
    "SELECT p.id, q.id FROM <p> <|LEFT> JOIN <q> ON <p.> = <q.> WHERE <?q> ORDER BY p.id <|DESC>, q.id LIMIT 9",
    "SELECT p.id, q.a FROM <p> <|LEFT> JOIN <q> ON <p.> = q.id AND <?q> ORDER BY <p.> <|DESC>, p.id LIMIT 9",
    "SELECT p.id, count(q.id) FROM <p> <|LEFT> JOIN <q> ON p.id = <q.> GROUP BY 1 ORDER BY 1 <|DESC> LIMIT 5",
    "SELECT p.id FROM <p> WHERE <?p> <AND|AND NOT|OR|OR NOT> EXISTS (SELECT FROM <q> WHERE <q.> = <p.> AND <?q>)",
    "SELECT p.id FROM <p> WHERE <?p> <AND|OR> EXISTS (SELECT FROM <q> WHERE <?pq> AND <q.> = <p.> AND q.s = p.s)",
    "SELECT p.id FROM <p> WHERE <?p> <AND|AND|OR> <p.> <|NOT> IN (SELECT <q.> FROM <q> WHERE <?q>)",
    "SELECT p.id FROM <p> WHERE p.id < 9 AND <p.> <|NOT> IN (SELECT <q.> FROM <q> GROUP BY 1 ORDER BY 1 <|LIMIT 5>)",
    "SELECT p.id FROM <p> WHERE <?p> AND (<p.>, <p.>) <|NOT> IN (SELECT <q.>, <q.> FROM <q> WHERE <?q>)",
    "SELECT count(*) FROM <p> <|LEFT> JOIN <q> ON <p.> = q.id WHERE EXISTS (SELECT FROM <r> WHERE <r.> = <q.> AND <?r>)",
    "SELECT p.id, <p.> IN (SELECT <q.> FROM <q> WHERE <q.> = <p.> AND <?q>) FROM <p> WHERE <?p>",
    "SELECT p.id, (SELECT <count(*)|sum(q.n)|min(q.s)> FROM <q> WHERE <?q> AND <q.> <|+ 1> = <p.> AND <?pq>) FROM <p>",
    "SELECT p.id, (SELECT count(*) FROM <q> JOIN <r> ON <q.> = <r.> WHERE q.id = <p.> AND <?r>) FROM <p> WHERE <?p>",
    "SELECT p.id, l.id FROM <p> LEFT JOIN LATERAL (SELECT q.id FROM <q> WHERE <q.> = <p.> ORDER BY q.id <|DESC> LIMIT 2) l ON true WHERE <?p>",
    "WITH w AS MATERIALIZED (SELECT * FROM <q> WHERE <?q>) SELECT p.id, (SELECT max(q.id) FROM w q WHERE <q.> = <p.>) FROM <p>",
    "UPDATE <p> SET f = NOT f WHERE <p.> IN (SELECT <q.> FROM <q> WHERE <?q>) AND <?p> RETURNING p.id, p.f",
    "UPDATE <p> SET n = (SELECT count(*) FROM <q> WHERE <q.> = <p.> AND q.n < 2) WHERE <?p> RETURNING p.id, p.n",
];

/// Fills the tables of [`super::statement::SCHEMA`]. Some values are common, most are rare, and each
/// column has nulls.
pub fn contents(stream: u64) -> String {
    let fill = |table: u64| {
        let rows = [1100, 200, 25][((table + stream) % 3) as usize];
        format!(
            "INSERT INTO t{table} (id, a, b, n, s, f, d)
             SELECT g, nullif(CASE WHEN g % 9 = 0 THEN 1 ELSE g * 31 % 97 END, 7), nullif(g * 17 % 301, 34),
                    nullif(g % 7, 5) / 2.0, (ARRAY['a', 'ab', 'b', 'B', 'abc'])[g % 6], nullif(g % 3, 2) = 0,
                    date '2024-01-01' + nullif(g / 8, 2)
             FROM generate_series(1, {rows}) g;"
        )
    };
    (0..3).map(fill).collect()
}

impl Queries {
    /// One statement, or those that prepare it, execute it and forget it.
    pub fn rewritten(&mut self) -> Vec<String> {
        self.parameters = self.chance(3).then(Vec::new);
        let mut rest = *SHAPES.choose(&mut self.rng).expect("there are shapes");
        let mut sql = String::new();
        while let Some((before, after)) = rest.split_once('<') {
            sql += before;
            // An operator has a space after it.
            if after.starts_with(' ') {
                (sql, rest) = (sql + "<", after);
                continue;
            }
            let (hole, after) = after.split_once('>').expect("a closed hole");
            (sql, rest) = (sql + &self.filled(hole), after);
        }
        sql += rest;
        let (types, values): (Vec<_>, Vec<_>) =
            self.parameters.take().into_iter().flatten().unzip();
        if types.is_empty() {
            return vec![sql];
        }
        let prepare = format!("PREPARE s ({}) AS {sql}", types.join(", "));
        let execute = format!("EXECUTE s ({}) /* {sql} */", values.join(", "));
        vec![prepare, execute, "DEALLOCATE s".into()]
    }

    fn filled(&mut self, hole: &str) -> String {
        match self.pick(hole) {
            "k" => self.constant(Kind::Int),
            alias @ ("p" | "q" | "r") => format!("{} {alias}", self.table()),
            column @ ("p." | "q." | "r.") => format!("{column}{}", self.pick("id|a|b")),
            words => match words.strip_prefix('?') {
                Some(aliases) => {
                    let scope: Vec<_> =
                        aliases.chars().flat_map(|it| columns_of(&it.to_string())).collect();
                    self.condition(&scope, 1)
                }
                None => words.into(),
            },
        }
    }
}
