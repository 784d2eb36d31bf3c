//! A stream of random statements: queries, writes, transaction control and changes of schema.

use rand::Rng;

use super::query::{COLUMNS, Kind, Queries, columns_of};

/// The first three tables have the same columns, and differ in how they can be searched.
pub const SCHEMA: &str = "
    CREATE TABLE t0 (id int PRIMARY KEY, a int, b bigint, n numeric(8, 2), s text, f boolean, d date);
    CREATE INDEX ON t0 (a);
    CREATE INDEX ON t0 (s DESC, b);
    CREATE INDEX ON t0 (d NULLS FIRST) WHERE f;
    CREATE TABLE t1 (id int UNIQUE NOT NULL, a int CHECK (a <> 7), b bigint DEFAULT 3, n numeric(8, 2),
                     s varchar(20), f boolean, d date);
    CREATE INDEX ON t1 (n, a DESC NULLS LAST);
    CREATE INDEX ON t1 (lower(s));
    CREATE TABLE t2 (id int UNIQUE, a smallint, b bigint, n numeric(8, 2), s text, f boolean, d date,
                     k int DEFAULT 1, PRIMARY KEY (k, id));
    CREATE INDEX ON t2 (b, a);
    CREATE TABLE t3 (id int PRIMARY KEY, a int REFERENCES t0 ON DELETE CASCADE ON UPDATE CASCADE,
                     b int REFERENCES t1 (id) ON DELETE SET NULL ON UPDATE CASCADE, u int UNIQUE);
    CREATE VIEW v AS SELECT id, a + 1 AS a, b, n, s, NOT f AS f, d FROM t0 WHERE id % 3 <> 0;";

const IDS: i32 = 16;

pub struct Statement {
    pub sql: String,
    /// Whether the order of the rows is part of the answer.
    pub ordered: bool,
}

fn unordered(sql: impl Into<String>) -> Statement {
    Statement { sql: sql.into(), ordered: false }
}

impl Queries {
    /// One statement, or the three that prepare, execute and forget it.
    pub fn statements(&mut self) -> Vec<Statement> {
        self.aliases = 0;
        match self.rng.random_range(0..40) {
            0 => {
                return vec![unordered(self.pick(
                    "BEGIN|BEGIN|COMMIT|COMMIT|ROLLBACK|SAVEPOINT p|SAVEPOINT p|ROLLBACK TO p",
                ))];
            }
            1 => return vec![unordered(format!("TABLE {}", self.pick("t0|t1|t2|t3")))],
            2 => return vec![unordered(self.schema_change())],
            3..12 => self.parameters = Some(vec![("int", "0".into())]),
            _ => {}
        }
        let statement = match self.rng.random_range(0..20) {
            0..3 => unordered(self.insert()),
            3 | 4 => unordered(self.change()),
            5 => unordered(self.change_of_keys()),
            _ => self.select(),
        };
        let Some(parameters) = self.parameters.take() else { return vec![statement] };
        let (types, values): (Vec<_>, Vec<_>) = parameters.into_iter().unzip();
        vec![
            unordered("DEALLOCATE PREPARE p"),
            unordered(format!("PREPARE p ({}) AS {}", types.join(", "), statement.sql)),
            Statement { sql: format!("EXECUTE p ({})", values.join(", ")), ..statement },
        ]
    }

    fn select(&mut self) -> Statement {
        let (kinds, depth) = (self.kinds(), self.rng.random_range(0..3));
        let query = self.query(&kinds, &[], depth);
        match self.chance(3) {
            true => Statement {
                sql: format!("{query} {}", self.order_and_limit(&kinds)),
                ordered: true,
            },
            false => unordered(query),
        }
    }

    fn schema_change(&mut self) -> String {
        let templates = "CREATE INDEX {i1|i2|i3} ON {t0|t1|t2} ({a|b|n|s|d|f|(a + b)} {|DESC|NULLS FIRST|DESC NULLS LAST}, {id|a|b|s} {|DESC}) {||WHERE a > 2|WHERE b IS NOT NULL};
            DROP INDEX {i1|i2|i3}; DROP INDEX {i1|i2|i3}; ALTER TABLE t3 ADD {x|y} int {|DEFAULT 4|NOT NULL DEFAULT 5};
            ALTER TABLE t3 DROP {x|y}; ALTER TABLE t2 ALTER b TYPE {int|bigint}; TRUNCATE {t2|t3}";
        self.expand(templates, Kind::Int, &[], 0)
    }

    /// Each writes one row with a unique key, or skips conflicts, so the order of rows is no matter.
    fn change_of_keys(&mut self) -> String {
        let templates = "UPDATE {t0|t1|t2|t3} SET id = abs({k}) + {0|8} WHERE id = {k} RETURNING id;
            INSERT INTO t3 (id, a, b, u) VALUES ({k}, {k}, {k}, {k}) {|ON CONFLICT DO NOTHING|ON CONFLICT (u) DO UPDATE SET a = excluded.a};
            UPDATE t3 SET {a|b|u} = {k} WHERE id = {k};
            INSERT INTO t2 SELECT * FROM {t0|t1|v} WHERE a < {k} ON CONFLICT DO NOTHING;
            WITH gone AS (DELETE FROM t2 WHERE a = {k} RETURNING id, b) UPDATE t0 SET b = gone.b FROM gone WHERE t0.id = gone.id";
        self.expand(templates, Kind::Int, &[], 0)
    }

    fn insert(&mut self) -> String {
        let (table, first) = (self.table(), self.rng.random_range(0..IDS));
        let conflict = self.pick(
            "||ON CONFLICT DO NOTHING|ON CONFLICT (id) DO UPDATE SET b = excluded.b, s = t.s|\
             ON CONFLICT (id) DO UPDATE SET n = excluded.n, f = NOT t.f WHERE t.b < excluded.b",
        );
        let rows = (first..first + self.rng.random_range(1..3)).map(|id| {
            let values: Vec<_> = COLUMNS[1..]
                .iter()
                .map(
                    |(_, kind)| {
                        if self.chance(12) { "DEFAULT".into() } else { self.constant(*kind) }
                    },
                )
                .collect();
            format!("({id}, {})", values.join(", "))
        });
        let rows = rows.collect::<Vec<_>>().join(", ");
        format!(
            "INSERT INTO {table} AS t (id, a, b, n, s, f, d) VALUES {rows} {conflict} {}",
            self.pick("|RETURNING *")
        )
    }

    /// An UPDATE or a DELETE. A joined row matches at most one other, and values stay small.
    fn change(&mut self) -> String {
        let (table, other, joins) = (self.table(), self.table(), self.chance(3));
        let scope = [columns_of("t"), if joins { columns_of("u") } else { Vec::new() }].concat();
        let link = if joins { "u.id = t.b" } else { "true" };
        let from = |keyword| if joins { format!("{keyword} {other} u") } else { String::new() };
        let tail = format!(
            "WHERE {link} AND {} {}",
            self.condition(&scope, 2),
            self.pick("|RETURNING t.*|RETURNING t.id, t.a + 1")
        );
        if self.chance(4) {
            return format!(
                "DELETE FROM {table} t {} {}",
                from("USING"),
                tail.replacen("WHERE", "WHERE t.id % 3 = 0 AND", 1)
            );
        }
        let changes = "a = {i} % 10; b = {i} % 10, f = {f}; n = {n} % 100; s = left({s}, 3), d = {k}; (a, b) = (t.b, t.a)";
        format!(
            "UPDATE {table} t SET {} {} {tail}",
            self.expand(changes, Kind::Date, &scope, 2),
            from("FROM")
        )
    }
}
