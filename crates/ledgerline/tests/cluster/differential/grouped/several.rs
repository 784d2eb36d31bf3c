//! Random statements that use several rows or call other routines. A group has no snapshots, so these show whether each
//! part of a statement sees only the writes that it should.

use super::schema::{Table, names};
use super::statements::Writer;
use super::values::{Dice, Kind};

/// Functions that read and add to the amount of one of the table's rows.
pub fn helpers(table: &Table, dice: &mut Dice) -> String {
    let name = &table.name;
    let types = table.key.iter().map(|(_, kind)| kind.sql_type()).collect::<Vec<_>>().join(", ");
    let matches: Vec<String> =
        (0..table.key.len()).map(|at| format!("k{at} = ${}", at + 1)).collect();
    let (row, added) = (matches.join(" AND "), table.key.len() + 1);
    let mut define = |head: String, sql: String| match dice.below(2) {
        0 => format!("CREATE FUNCTION {head} LANGUAGE sql AS '{sql}'"),
        _ => format!(
            "CREATE FUNCTION {head} LANGUAGE plpgsql AS 'DECLARE found_amount bigint; BEGIN {sql} INTO found_amount; RETURN found_amount; END'"
        ),
    };
    let read = format!("SELECT amount::bigint FROM {name} WHERE {row}");
    let add = format!(
        "UPDATE {name} SET amount = amount + ${added} WHERE {row} RETURNING amount::bigint"
    );
    [
        define(format!("stable_{name}({types}) RETURNS bigint STABLE"), read.clone()),
        define(format!("volatile_{name}({types}) RETURNS bigint"), read),
        define(format!("add_{name}({types}, bigint) RETURNS bigint"), add),
    ]
    .join(";\n")
}

impl Writer<'_> {
    fn key_values(&mut self, table: &Table) -> String {
        table.key.iter().map(|(_, kind)| self.value(*kind)).collect::<Vec<_>>().join(", ")
    }

    fn read_amount(&mut self, table: &Table) -> String {
        match self.dice.below(4) {
            0 => format!("stable_{}({})", table.name, self.key_values(table)),
            1 => format!("volatile_{}({})", table.name, self.key_values(table)),
            _ => format!("(SELECT amount FROM {} WHERE {})", table.name, self.one_row(table)),
        }
    }

    fn add_amount(&mut self, table: &Table) -> String {
        format!("add_{}({}, {})", table.name, self.key_values(table), self.value(Kind::Amount))
    }

    /// A value to store, which may be read from a table.
    pub fn stored_value(&mut self, kind: Kind) -> String {
        if kind != Kind::Amount || !self.dice.chance(0.12) {
            return self.value(kind);
        }
        let table = self.keyed_table();
        format!("coalesce({}, 2) % 20", self.read_amount(table))
    }

    /// A condition that a few rows meet, by a list of keys.
    fn listed_rows(&mut self, table: &Table) -> String {
        let (first, list) = (table.key[0].1, self.dice.pick(&["IN (…)", "= ANY (ARRAY[…])"]));
        let mut parts = vec![format!(
            "k0 {}",
            list.replace('…', &[(); 3].map(|()| self.value(first)).join(", "))
        )];
        parts.extend(
            table.key[1..].iter().map(|(name, kind)| format!("{name} = {}", self.value(*kind))),
        );
        parts.join(" AND ")
    }

    /// A query of one snapshot, with one column.
    pub fn several_reads(&mut self) -> String {
        let (table, other) = (self.keyed_table(), self.keyed_table());
        let (name, join) = (&table.name, self.dice.pick(&["JOIN", "LEFT JOIN"]));
        match &table.parent {
            Some((parent, references)) if table.refers_to_key() => {
                let on: Vec<String> =
                    (0..references.len()).map(|at| format!("p.k{at} = c.p{at}")).collect();
                let (on, row) = (on.join(" AND "), self.one_row_as(table, "c."));
                format!(
                    "SELECT c.amount / 2 + p.amount / 2 FROM {name} c {join} t{parent} p ON {on} WHERE {row}"
                )
            }
            _ => format!(
                "SELECT a.amount / 2 - b.amount / 2 FROM {name} a {join} {} b ON {} WHERE {}",
                other.name,
                self.one_row_as(other, "b."),
                self.one_row_as(table, "a.")
            ),
        }
    }

    pub fn several_writes(&mut self) -> String {
        let (table, other) = (self.keyed_table(), self.keyed_table());
        let (name, source) = (&table.name, &other.name);
        match self.dice.below(5) {
            // A unique index on the amount would make the order of the rows matter.
            0 | 1 => format!(
                "UPDATE {name} SET price = {} WHERE {}",
                self.value(Kind::Price),
                self.listed_rows(table)
            ),
            2 => format!(
                "UPDATE {name} t SET amount = t.amount + o.amount % 5 FROM {source} o WHERE {} AND {}",
                self.one_row_as(table, "t."),
                self.one_row_as(other, "o.")
            ),
            3 => format!(
                "INSERT INTO {name} ({}, amount, moment) SELECT {}, amount % 9, moment FROM {source} WHERE {} ON CONFLICT DO NOTHING",
                names(&table.key),
                self.key_values(table),
                self.one_row(other)
            ),
            _ => format!(
                "DELETE FROM {name} t USING {source} o WHERE {} AND {} AND o.amount > t.amount",
                self.one_row_as(table, "t."),
                self.one_row_as(other, "o.")
            ),
        }
    }

    /// A routine's step that loops, or calls other routines.
    pub fn compound_step(&mut self) -> String {
        let table = self.keyed_table();
        match self.dice.below(8) {
            0 => format!("PERFORM {}", self.add_amount(table)),
            1 => format!("v_amount := {}", self.add_amount(table)),
            2 => format!(
                "SELECT {}, {} % 14 INTO v_amount, v_code",
                self.add_amount(table),
                self.read_amount(table)
            ),
            3 => format!("v_amount := {}", self.read_amount(table)),
            4 => format!("{} INTO v_amount", self.several_reads()),
            // The loop's rows are those of its snapshot, whatever its body writes.
            5 => format!(
                "FOR v_row IN SELECT amount FROM {} WHERE {} LOOP v_count := coalesce(v_count, 0) + coalesce(v_row.amount % 50, 1000); PERFORM add_{0}({}, 1); END LOOP",
                table.name,
                self.listed_rows(table),
                self.key_values(table)
            ),
            6 => format!(
                "FOREACH v_code IN ARRAY ARRAY[{}, 5, 9] LOOP {}; EXIT WHEN NOT FOUND; END LOOP",
                self.parameter(Kind::Code),
                self.write()
            ),
            _ => format!(
                "FOR turn IN 1..3 LOOP CONTINUE WHEN turn = v_code; {}; END LOOP",
                self.write()
            ),
        }
    }
}
