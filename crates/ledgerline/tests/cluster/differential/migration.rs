//! Draws schema changes that store SQL, or that touch what stored SQL uses.
//!
//! The few names collide on purpose: two schemas have namesake tables and functions, and a column may be
//! named like a table. So SQL that is kept by its spelling soon means something else.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

pub const SCHEMAS: [&str; 2] = ["live", "archive"];
const RELATIONS: [&str; 6] = ["t", "u", "v", "w", "f", "\"Order\""];
const COLUMNS: [&str; 7] = ["x", "y", "z", "t", "u", "f", "\"user\""];
const FUNCTIONS: [&str; 3] = ["f", "g", "abs"];
const TYPES: [&str; 4] = ["int", "bigint", "numeric", "numeric(12,1)"];
const PATHS: [&str; 4] = ["live", "archive", "live, archive", "archive, live, pg_catalog"];

/// A table or a view. Its names are quoted where they need it.
pub struct Relation {
    pub schema: String,
    pub name: String,
    pub is_table: bool,
    pub columns: Vec<String>,
    /// The columns that are not generated.
    pub writable: Vec<String>,
}

impl Relation {
    pub fn full_name(&self) -> String {
        format!("{}.{}", self.schema, self.name)
    }
}

/// What every chain starts from.
pub fn first_schema() -> String {
    let one = |(schema, n): (&str, u32)| {
        format!(
            "CREATE SCHEMA {schema};
             CREATE TABLE {schema}.t (x int, y numeric, z bigint);
             CREATE TABLE {schema}.u (x bigint, t int);
             INSERT INTO {schema}.t VALUES (1, {n}.5, 3), (2, 1, {n}), ({n}, NULL, 2);
             INSERT INTO {schema}.u VALUES (1, {n}), ({n}, 2);
             CREATE FUNCTION {schema}.f(numeric) RETURNS numeric IMMUTABLE RETURN $1 + {n};
             CREATE FUNCTION {schema}.g(bigint) RETURNS bigint IMMUTABLE RETURN $1 - {n};"
        )
    };
    SCHEMAS.into_iter().zip([4, 7]).map(one).collect()
}

pub struct Migrations<'a> {
    pub rng: &'a mut SmallRng,
    pub relations: &'a [Relation],
}

impl<'a> Migrations<'a> {
    pub fn statement(&mut self) -> String {
        let tables: Vec<_> = self.relations.iter().filter(|it| it.is_table).collect();
        let Some(&table) = tables.choose(self.rng) else {
            return format!("CREATE TABLE {} (x int, y numeric)", self.new_name());
        };
        match self.rng.random_range(0..10) {
            0..=2 => format!("CREATE VIEW {} AS {}", self.new_name(), self.query()),
            3..=5 => self.table_definition(table),
            6..=8 => self.change(table),
            _ => self.function_or_path(),
        }
    }

    /// Stores an expression with a table.
    fn table_definition(&mut self, table: &Relation) -> String {
        let (name, column) = (table.full_name(), self.column(table));
        let (expression, constant) = (self.expression(&table.writable, 2), self.expression(&[], 1));
        let (new, ty) = (self.pick(&COLUMNS), self.pick(&TYPES));
        match self.rng.random_range(0..6) {
            0 => format!("ALTER TABLE {name} ADD CHECK ({expression} < 12) NOT VALID"),
            1 => format!("ALTER TABLE {name} ADD CHECK ({expression} < 40)"),
            2 => format!("ALTER TABLE {name} ALTER {column} SET DEFAULT {constant}"),
            3 => format!("ALTER TABLE {name} ADD {new} {ty} DEFAULT {constant}"),
            4 => format!(
                "ALTER TABLE {name} ADD {new} {ty} GENERATED ALWAYS AS ({expression}) STORED"
            ),
            _ => format!("CREATE UNIQUE INDEX ON {name} (({expression})) WHERE {column} > 0"),
        }
    }

    /// Changes something that stored SQL may use.
    fn change(&mut self, table: &Relation) -> String {
        let any = self.relation();
        let (name, column) = (table.full_name(), self.column(table));
        let (other, its_column) = (any.full_name(), self.column(any));
        let (new, ty) = (self.pick(&COLUMNS), self.pick(&TYPES));
        let cascade = self.pick(&["", " CASCADE"]);
        match self.rng.random_range(0..12) {
            0..=2 => format!("ALTER TABLE {other} RENAME {its_column} TO {new}"),
            3..=4 => format!("ALTER TABLE {other} RENAME TO {}", self.pick(&RELATIONS)),
            5..=6 => format!("ALTER TABLE {other} SET SCHEMA {}", self.pick(&SCHEMAS)),
            7..=8 => format!("ALTER TABLE {name} ADD {new} {ty}"),
            9 => format!("ALTER TABLE {name} DROP {column}{cascade}"),
            10 => format!("ALTER TABLE {name} ALTER {column} TYPE {ty}"),
            _ => format!("CREATE TABLE {} AS {}", self.new_name(), self.query()),
        }
    }

    fn function_or_path(&mut self) -> String {
        let (schema, name) = (self.pick(&SCHEMAS), self.pick(&FUNCTIONS));
        let ty = self.pick(&["int", "bigint", "numeric"]);
        let function = format!("{schema}.{name}({ty})");
        match self.rng.random_range(0..7) {
            0..=2 => {
                let n = self.rng.random_range(1..9);
                format!("CREATE FUNCTION {function} RETURNS {ty} IMMUTABLE RETURN $1 + {n}")
            }
            3 => format!("ALTER FUNCTION {function} RENAME TO {}", self.pick(&FUNCTIONS)),
            4 => format!("ALTER FUNCTION {function} SET SCHEMA {}", self.pick(&SCHEMAS)),
            _ => format!("SET search_path = {}", self.pick(&PATHS)),
        }
    }

    fn query(&mut self) -> String {
        let (left, right) = (self.relation(), self.relation());
        let (one, other) = (left.full_name(), right.full_name());
        let qualified = |by: &str, relation: &Relation| -> Vec<_> {
            relation.columns.iter().map(|column| format!("{by}.{column}")).collect()
        };
        let alias = self.pick(&COLUMNS);
        let (a, b) = (self.column(left), self.column(right));
        let bare = self.expression(&left.columns, 2);
        let both = [qualified(&one, left), qualified(&other, right)].concat();
        let mixed = self.expression(&both, 2);
        // In a subquery a bare name may reach out, until the inner relation gains that column.
        let reaching = self.expression(&[&left.columns[..], &right.columns[..]].concat(), 1);
        match self.rng.random_range(0..10) {
            0 => format!("SELECT * FROM {}", left.name),
            1 => format!("SELECT {bare} AS {alias}, {a} FROM {one}"),
            2 => format!(
                "SELECT {mixed} AS {alias} FROM {one}, {other} WHERE {one}.{a} <= {other}.{b}"
            ),
            3 => format!("SELECT * FROM {one} NATURAL FULL JOIN {other}"),
            4 => format!("SELECT {a}, {mixed} AS {alias} FROM {one} LEFT JOIN {other} USING ({a})"),
            5 => {
                format!("SELECT (SELECT max({reaching} + {b}) FROM {other}) AS {alias} FROM {one}")
            }
            6 => format!("SELECT {a} AS {alias}, sum({bare}) FROM {one} GROUP BY {a}"),
            7 => format!("SELECT -{a} AS {alias} FROM {one} ORDER BY {alias}, 1 LIMIT 2"),
            8 => {
                let name = self.pick(&RELATIONS);
                format!(
                    "WITH {name} AS (SELECT {bare} AS {alias} FROM {one}) \
                     SELECT {alias} FROM {name} UNION ALL SELECT {b} FROM {other}"
                )
            }
            _ => {
                let name = self.pick(&RELATIONS);
                format!("SELECT {name}.*, {other}.{b} AS last FROM {one} {name} ({alias}), {other}")
            }
        }
    }

    fn expression(&mut self, columns: &[String], depth: u32) -> String {
        if depth == 0 {
            let column = columns.choose(self.rng).filter(|_| self.rng.random_bool(0.85));
            return column.cloned().unwrap_or_else(|| self.pick(&["1", "2", "2.5", "-3"]).into());
        }
        let (a, b) = (self.expression(columns, depth - 1), self.expression(columns, 0));
        match self.rng.random_range(0..9) {
            0 => format!("({a} - {b})"),
            1 => format!("({a} / 2)"),
            2 => format!("coalesce({a}, {b})"),
            3 => format!("CASE WHEN {b} IN (1, 2) THEN {a} ELSE 0 END"),
            4 => format!("({a})::{}", self.pick(&TYPES)),
            5 => format!("{}({a})", self.pick(&FUNCTIONS)),
            6 => format!("{}.f({a})", self.pick(&SCHEMAS)),
            _ => a,
        }
    }

    fn new_name(&mut self) -> String {
        format!("{}.{}", self.pick(&SCHEMAS), self.pick(&RELATIONS))
    }

    fn relation(&mut self) -> &'a Relation {
        self.relations.choose(self.rng).expect("there is a table")
    }

    fn column(&mut self, of: &Relation) -> String {
        of.columns.choose(self.rng).map_or("x", String::as_str).into()
    }

    fn pick(&mut self, from: &[&'static str]) -> &'static str {
        from.choose(self.rng).expect("a choice")
    }
}
