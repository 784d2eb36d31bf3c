//! Random tables, and the changes that are made to them while calls run.

use rand::seq::SliceRandom;

use super::several;
use super::values::{Dice, KEYS, Kind};

/// Each table's sequence starts a million further on. No other number in a history comes near, so a reply's drawn values can be told.
pub const FIRST_DRAWN: i64 = 7_000_000_000;

const COMMON: &str = "
    CREATE SCHEMA s; CREATE SCHEMA other; GRANT USAGE ON SCHEMA s, other TO PUBLIC;
    CREATE DOMAIN cents AS bigint CHECK (VALUE >= -40);
    CREATE TABLE fired (name text, event text, amount bigint);
    CREATE FUNCTION fee(bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 10';
    CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO s.fired VALUES (TG_NAME, TG_OP, coalesce(NEW.amount, OLD.amount)); RETURN NULL; END';
    CREATE TABLE totals (id int PRIMARY KEY, total bigint NOT NULL); INSERT INTO totals VALUES (0, 0);
    CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE s.totals SET total = total + coalesce(NEW.amount % 10, 0) WHERE id = 0; RETURN NULL; END';
    CREATE FUNCTION consult() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN SELECT total % 100 INTO NEW.price FROM s.totals WHERE id = 0; RETURN NEW; END';
    CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN IF NEW.amount = 7 THEN RETURN NULL; END IF; NEW.price := NEW.amount % 9; RETURN NEW; END'";
pub const CLEAR: &str = "DROP PUBLICATION IF EXISTS p; DROP SCHEMA IF EXISTS s, other CASCADE";

pub type Column = (String, Kind);

pub struct Table {
    pub name: String,
    /// Empty if the table draws its key from a sequence, and so is only added to.
    pub key: Vec<Column>,
    /// The earlier table that it refers to, by columns named `p0`, `p1`.
    pub parent: Option<(usize, Vec<Column>)>,
    pub has_unique_code: bool,
    /// Whether it has the column `drawn`.
    pub draws: bool,
    /// Under a policy, an upsert whose `WHERE` is false can fail here and not in PostgreSQL, so a table has one or the other.
    pub takes_policies: bool,
    is_partitioned: bool,
}

pub struct Schema {
    pub tables: Vec<Table>,
    /// Each is sent by itself.
    pub definitions: Vec<String>,
}

pub fn names(columns: &[Column]) -> String {
    columns.iter().map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(", ")
}

impl Table {
    /// Whether its reference is to its parent's primary key, and not to the unique code.
    pub fn refers_to_key(&self) -> bool {
        self.parent.as_ref().is_some_and(|(_, columns)| columns[0].1 != Kind::Code)
    }
}

impl Schema {
    pub fn new(dice: &mut Dice) -> Schema {
        let mut schema = Schema { tables: Vec::new(), definitions: vec![COMMON.to_owned()] };
        for _ in 0..2 + dice.below(3) {
            schema.add_table(dice);
        }
        schema.definitions.push("GRANT ALL ON ALL TABLES IN SCHEMA s, other TO ann, bob".into());
        schema.definitions.push("GRANT ALL ON ALL SEQUENCES IN SCHEMA s TO ann, bob".into());
        for _ in 0..dice.below(3) {
            let rights = schema.change_rights(dice);
            schema.definitions.push(rights);
        }
        schema
    }

    fn add_table(&mut self, dice: &mut Dice) {
        use Kind::{BigKey, IntKey, NumericKey, TextKey, UuidKey};
        let number = self.tables.len();
        let shapes: [&[Kind]; 10] = [
            &[IntKey],
            &[IntKey],
            &[BigKey],
            &[TextKey],
            &[UuidKey],
            &[NumericKey],
            &[IntKey, TextKey],
            &[TextKey, BigKey],
            &[UuidKey, IntKey],
            if number > 0 { &[] } else { &[BigKey] },
        ];
        let named = |prefix: &str, kinds: Vec<Kind>| -> Vec<Column> {
            kinds
                .into_iter()
                .enumerate()
                .map(|(at, kind)| (format!("{prefix}{at}"), kind))
                .collect()
        };
        let key = named("k", dice.pick(&shapes).to_vec());
        let parent = (number > 0 && dice.chance(0.6)).then(|| dice.below(number));
        let parent = parent.filter(|&parent| !self.tables[parent].key.is_empty()).map(|parent| {
            (parent, named("p", self.tables[parent].key.iter().map(|(_, kind)| *kind).collect()))
        });
        let parent = parent.map(|(parent, columns)| {
            match self.tables[parent].has_unique_code && dice.chance(0.4) {
                true => (parent, named("p", vec![Kind::Code])),
                false => (parent, columns),
            }
        });
        let is_partitioned = !key.is_empty() && dice.chance(0.2);
        let table = Table {
            name: format!("t{number}"),
            has_unique_code: !is_partitioned && dice.chance(0.4),
            draws: key.is_empty() || (!is_partitioned && dice.chance(0.1)),
            takes_policies: dice.chance(0.5),
            key,
            parent,
            is_partitioned,
        };
        self.create(&table, dice);
        self.fill(&table, dice);
        self.adorn(&table, dice);
        self.tables.push(table);
    }

    fn create(&mut self, table: &Table, dice: &mut Dice) {
        let Table { name, key, .. } = table;
        let references = table.parent.iter().flat_map(|(_, columns)| columns);
        let mut columns: Vec<String> = key
            .iter()
            .chain(references)
            .map(|(name, kind)| format!("{name} {}", kind.sql_type()))
            .collect();
        let choices: [&[&str]; 6] = [
            &[
                "amount bigint NOT NULL DEFAULT 0",
                "amount bigint NOT NULL DEFAULT 3 CHECK (amount >= -25)",
                "amount bigint CHECK (amount BETWEEN -30 AND 200)",
                "amount cents NOT NULL DEFAULT 1",
                "amount int",
            ],
            &["code int", "code int", "code smallint"],
            &[
                "note text",
                "note text DEFAULT 'none'",
                "note varchar(12)",
                if dice.is_odd() {
                    "note text DEFAULT current_user"
                } else {
                    "note text NOT NULL DEFAULT ''"
                },
            ],
            &[
                "price numeric(8, 2)",
                "price numeric DEFAULT 0.10",
                "price numeric(8, 2) NOT NULL DEFAULT 1",
            ],
            &["moment timestamptz"],
            &["gone text"],
        ];
        columns.extend(choices.map(|choice| dice.pick(choice).to_owned()));
        if dice.chance(0.2) {
            columns.push("third bigint GENERATED ALWAYS AS (amount / 3) STORED".into());
        }
        if dice.chance(0.4) {
            // Such rows fill several pages, which split, and leave the cache.
            columns.push("pad text DEFAULT rpad('', 1000, 'p') || rpad('', 500, 'q')".into());
        }
        if table.draws {
            let start = FIRST_DRAWN + self.tables.len() as i64 * 1_000_000;
            if dice.chance(0.5) {
                columns.push(format!("drawn bigint GENERATED ALWAYS AS IDENTITY (START {start})"));
            } else {
                self.definitions.push(format!("CREATE SEQUENCE {name}_numbers START {start}"));
                columns.push(format!("drawn bigint NOT NULL DEFAULT nextval('{name}_numbers')"));
            }
        }
        columns.shuffle(&mut dice.rng);
        let columns = columns.join(", ");
        let primary = if key.is_empty() { "drawn".to_owned() } else { names(key) };
        let mut sql = format!("CREATE TABLE {name} ({columns}, PRIMARY KEY ({primary}))");
        if table.is_partitioned {
            let literal = |number| format!("'{}'", key[0].1.key(number));
            let (method, bounds) = match dice.below(3) {
                0 => (
                    "HASH",
                    [0, 1].map(|it| format!("FOR VALUES WITH (MODULUS 2, REMAINDER {it})")),
                ),
                1 => (
                    "LIST",
                    [format!("FOR VALUES IN ({}, {})", literal(1), literal(3)), "DEFAULT".into()],
                ),
                // No partition takes the last key.
                _ => (
                    "RANGE",
                    [0, 2].map(|it| {
                        format!("FOR VALUES FROM ({}) TO ({})", literal(it), literal(it + 2))
                    }),
                ),
            };
            sql += &format!(" PARTITION BY {method} (k0); ALTER TABLE {name} DROP gone");
            for (at, bound) in bounds.iter().enumerate() {
                sql += &format!("; CREATE TABLE {name}_{at} PARTITION OF {name} {bound}");
            }
        } else {
            sql += &format!("; ALTER TABLE {name} DROP gone");
        }
        if table.has_unique_code {
            sql += &format!("; ALTER TABLE {name} ADD UNIQUE (code)");
        }
        if let Some((parent, columns)) = &table.parent {
            let mut action =
                || dice.pick(&["NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "SET NULL"]);
            let (columns, update, delete) = (names(columns), action(), action());
            let referred = if table.refers_to_key() { "" } else { " (code)" };
            sql += &format!(
                "; ALTER TABLE {name} ADD FOREIGN KEY ({columns}) REFERENCES t{parent}{referred} ON UPDATE {update} ON DELETE {delete}"
            );
            if dice.is_odd() {
                sql += " DEFERRABLE INITIALLY DEFERRED";
            }
        }
        self.definitions.push(sql);
    }

    fn fill(&mut self, table: &Table, dice: &mut Dice) {
        if table.key.is_empty() {
            return;
        }
        let mut rows = Vec::new();
        for first in 0..KEYS - 1 {
            let parts = if table.key.len() == 1 { 1 } else { KEYS - 1 };
            for second in 0..parts {
                let numbers = table.key.iter().zip([first, second]);
                let key: Vec<_> =
                    numbers.map(|((_, kind), it)| format!("'{}'", kind.key(it))).collect();
                rows.push(format!("({}, {}, {})", key.join(", "), dice.below(40), rows.len() * 2));
            }
        }
        let (name, key, rows) = (&table.name, names(&table.key), rows.join(", "));
        self.definitions.push(format!("INSERT INTO {name} ({key}, amount, code) VALUES {rows}"));
    }

    fn adorn(&mut self, table: &Table, dice: &mut Dice) {
        let name = &table.name;
        for _ in 0..dice.below(3) {
            self.definitions.push(index(table, dice));
        }
        if dice.chance(0.2) {
            self.definitions.push(trigger(name, dice));
        }
        if !table.key.is_empty() {
            self.definitions.push(several::helpers(table, dice));
            self.definitions.push(format!(
                "CREATE VIEW view_{name} AS SELECT * FROM {name} WHERE code IS DISTINCT FROM 4"
            ));
        }
        if table.takes_policies && dice.is_odd() {
            self.definitions.push(policy(name, dice));
        }
        if dice.chance(0.15) {
            // A row that is older than a column has its default.
            self.definitions.push(format!("ALTER TABLE {name} ADD later int NOT NULL DEFAULT 5"));
        }
        if !table.draws && dice.chance(0.15) {
            // Sessions whose path begins with `other` mean this table by the same name.
            self.definitions.push(format!("CREATE TABLE other.{name} (LIKE {name} INCLUDING ALL)"));
        }
    }

    /// Ledgerline's own option, which changes no result of calls that run one after another.
    pub fn commutative_columns(&self, dice: &mut Dice) -> Vec<String> {
        let chosen = self.tables.iter().filter(|_| dice.chance(0.25));
        chosen
            .map(|it| format!("ALTER TABLE {} ALTER amount SET (commutative = true)", it.name))
            .collect()
    }

    /// Publishes some tables or all, and `always` among them.
    pub fn publication(&self, always: &[&str], dice: &mut Dice) -> String {
        let mut sql = String::new();
        let mut published = always.to_vec();
        for table in &self.tables {
            if published.is_empty() || dice.chance(0.7) {
                published.push(&table.name);
            }
            if !table.is_partitioned && dice.chance(0.4) {
                sql += &format!("ALTER TABLE {} REPLICA IDENTITY FULL; ", table.name);
            }
        }
        sql + &format!("CREATE PUBLICATION p FOR TABLE {}", published.join(", "))
    }

    fn change_rights(&self, dice: &mut Dice) -> String {
        let name = &self.tables[dice.below(self.tables.len())].name;
        match dice.below(5) {
            0 | 1 => format!("GRANT ALL ON s.{name} TO bob"),
            2 => format!(
                "REVOKE UPDATE ON s.{name} FROM bob; GRANT UPDATE (amount) ON s.{name} TO bob"
            ),
            _ => format!(
                "REVOKE {} ON s.{name} FROM bob",
                dice.pick(&["INSERT", "UPDATE", "DELETE", "SELECT"])
            ),
        }
    }

    /// A statement that calls must obey from then on. It may fail, as when the rows do not fit it.
    pub fn change(&self, dice: &mut Dice) -> String {
        let table = &self.tables[dice.below(self.tables.len())];
        let name = format!("s.{}", table.name);
        match dice.below(14) {
            0 | 1 => self.change_rights(dice),
            2 | 3 => index(table, dice),
            4 => format!("DROP INDEX IF EXISTS {name}_i{}", dice.below(4)),
            5 => format!("ALTER TABLE {name} ADD CONSTRAINT even CHECK (code % 4 <> 1) NOT VALID"),
            6 => format!("ALTER TABLE {name} DROP CONSTRAINT IF EXISTS even"),
            7 => format!("ALTER TABLE {name} ALTER price SET DEFAULT {}", dice.below(9)),
            8 => {
                format!("ALTER TABLE {name} ADD IF NOT EXISTS later int DEFAULT {}", dice.below(9))
            }
            9 => format!("ALTER TABLE {name} DROP IF EXISTS later"),
            10 if dice.chance(0.5) => trigger(&name, dice),
            10 => format!(
                "DROP TRIGGER IF EXISTS watch ON {name}; ALTER TABLE {name} DISABLE ROW LEVEL SECURITY"
            ),
            11 if table.takes_policies && dice.is_odd() => policy(&name, dice),
            11 => "ALTER DOMAIN s.cents DROP CONSTRAINT IF EXISTS lucky".into(),
            12 => {
                "ALTER DOMAIN s.cents ADD CONSTRAINT lucky CHECK (VALUE % 5 <> 3) NOT VALID".into()
            }
            _ => format!("TRUNCATE {name} CASCADE"),
        }
    }

    /// A query for each table's rows, as text.
    pub fn contents(&self) -> Vec<String> {
        let names = self.tables.iter().map(|table| table.name.as_str()).chain(["fired", "totals"]);
        let mut names: Vec<String> = names.map(|name| format!("s.{name}")).collect();
        let copies =
            self.definitions.iter().filter_map(|sql| sql.strip_prefix("CREATE TABLE other."));
        names.extend(copies.map(|rest| format!("other.{}", rest.split(' ').next().unwrap())));
        names
            .iter()
            .map(|name| format!("SELECT tableoid::regclass || ' ' || to_jsonb(t) FROM {name} t"))
            .collect()
    }
}

fn index(table: &Table, dice: &mut Dice) -> String {
    let mut forms = vec![
        ("", "(amount)"),
        ("", "(code, amount DESC)"),
        ("", "(price) INCLUDE (code)"),
        ("", "(moment) WHERE amount > 10"),
        ("", "(lower(left(note, 5)))"),
        ("", "((amount % 7)) WHERE code IS NOT NULL"),
    ];
    if table.parent.is_some() {
        forms.extend([("", "(p0)"), ("", "(p0, moment DESC)")]);
    }
    if !table.is_partitioned {
        forms.extend([
            ("UNIQUE", "(amount) WHERE amount > 40"),
            ("UNIQUE", "(upper(left(note, 3)), code)"),
            ("UNIQUE", "(moment, code) NULLS NOT DISTINCT"),
        ]);
    }
    let ((unique, form), name) = (dice.pick(&forms), &table.name);
    format!("CREATE {unique} INDEX IF NOT EXISTS {name}_i{} ON s.{name} {form}", dice.below(4))
}

fn trigger(table: &str, dice: &mut Dice) -> String {
    let (when, function) = dice.pick(&[
        ("BEFORE INSERT OR UPDATE", "adjust"),
        ("AFTER INSERT OR UPDATE OR DELETE", "remember"),
        ("AFTER UPDATE OF amount", "remember"),
        ("AFTER INSERT OR UPDATE", "add_up"),
        ("BEFORE UPDATE", "consult"),
    ]);
    format!(
        "CREATE OR REPLACE TRIGGER watch {when} ON {table} FOR EACH ROW EXECUTE FUNCTION s.{function}()"
    )
}

fn policy(table: &str, dice: &mut Dice) -> String {
    let test = dice.pick(&[
        "code IS NULL OR code % 3 <> 0",
        "current_user = 'ann' OR amount < 20",
        "amount % 4 <> length(current_setting('app.label'))",
    ]);
    format!(
        "ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS few ON {table}; CREATE POLICY few ON {table} USING ({test})"
    )
}
