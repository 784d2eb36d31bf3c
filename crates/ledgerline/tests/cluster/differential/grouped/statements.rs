//! Random reads and writes of single rows, as they stand alone or in a routine.

use super::schema::{Column, Schema, Table, names};
use super::values::{Dice, Kind};

/// The columns that every table has. A routine has a variable for each, such as `v_amount`.
pub const PAYLOAD: [(&str, Kind); 5] = [
    ("amount", Kind::Amount),
    ("code", Kind::Code),
    ("note", Kind::Note),
    ("price", Kind::Price),
    ("moment", Kind::Moment),
];

/// Writes the statements of one routine, or one lone statement, and adds parameters as it needs them.
pub struct Writer<'a> {
    pub schema: &'a Schema,
    pub dice: &'a mut Dice,
    pub parameters: Vec<Kind>,
    pub is_routine: bool,
}

impl<'a> Writer<'a> {
    pub fn table(&mut self) -> &'a Table {
        &self.schema.tables[self.dice.below(self.schema.tables.len())]
    }

    pub fn keyed_table(&mut self) -> &'a Table {
        loop {
            let table = self.table();
            if !table.key.is_empty() {
                return table;
            }
        }
    }

    pub fn parameter(&mut self, kind: Kind) -> String {
        let alike: Vec<usize> =
            (0..self.parameters.len()).filter(|&at| self.parameters[at] == kind).collect();
        if alike.len() >= 3 || (!alike.is_empty() && self.dice.chance(0.6)) {
            return format!("${}", self.dice.pick(&alike) + 1);
        }
        self.parameters.push(kind);
        format!("${}", self.parameters.len())
    }

    /// An expression that reads no column. None can fail by itself, since the servers differ in when they compute it.
    pub fn value(&mut self, kind: Kind) -> String {
        let variable = PAYLOAD.iter().find(|(_, it)| *it == kind).filter(|_| self.is_routine);
        match (kind, self.dice.below(12), variable) {
            (_, 0..=2, Some((name, _))) => format!("v_{name}"),
            // PostgreSQL reads a routine's literal once, in the time zone of that moment.
            (_, 3, _) if kind != Kind::Moment => kind.tame(self.dice).literal(),
            (Kind::Amount, 4, _) => format!("{} % 10", self.parameter(kind)),
            (Kind::Amount, 5, _) => format!("fee({})", self.parameter(kind)),
            (Kind::Code, 4, _) => format!("nullif({}, 3)", self.parameter(kind)),
            (Kind::Note, 4, _) if !self.dice.is_plain() => {
                self.dice.pick(&["current_user::text", "current_setting('app.label')"]).into()
            }
            (Kind::Note, 5, _) => format!("left({}::text, 10)", self.parameter(Kind::Moment)),
            (Kind::Moment, 4, _) => format!("date_trunc('day', {})", self.parameter(kind)),
            (Kind::IntKey, 4, _) => format!("({} + 1) % 5", self.parameter(kind)),
            (Kind::IntKey, 5, _) if self.is_routine => "v_code % 5".into(),
            (Kind::TextKey, 4, _) => format!("rtrim({})", self.parameter(kind)),
            _ => self.parameter(kind),
        }
    }

    /// A condition that at most one row meets.
    pub fn one_row(&mut self, table: &Table) -> String {
        self.one_row_as(table, "")
    }

    /// `alias` ends with its dot.
    pub fn one_row_as(&mut self, table: &Table, alias: &str) -> String {
        let mut parts: Vec<String> = if table.has_unique_code && self.dice.chance(0.15) {
            vec![format!("code = {}", self.value(Kind::Code))]
        } else {
            table.key.iter().map(|(name, kind)| format!("{name} = {}", self.value(*kind))).collect()
        };
        match self.dice.below(10) {
            0 => parts.push(format!("amount >= {}", self.value(Kind::Amount))),
            1 => parts.push(format!("note IS DISTINCT FROM {}", self.value(Kind::Note))),
            _ => {}
        }
        parts.iter().map(|part| format!("{alias}{part}")).collect::<Vec<_>>().join(" AND ")
    }

    /// Some columns of the row, and then `INTO` their variables if this is a routine.
    fn outputs(&mut self, table: &Table) -> String {
        let (mut columns, mut variables) = (Vec::new(), Vec::new());
        for (name, _) in PAYLOAD {
            if self.dice.chance(0.4) || (columns.is_empty() && name == "moment") {
                let shown = if name == "amount" {
                    self.dice.pick(&["amount", "amount", "amount / 2"])
                } else {
                    name
                };
                columns.push(shown);
                variables.push(format!("v_{name}"));
            }
        }
        if table.draws {
            columns.push("drawn");
            variables.push("v_drawn".into());
        }
        if !self.is_routine {
            return columns.join(", ");
        }
        let strict = if self.dice.chance(0.04) { "STRICT " } else { "" };
        format!("{} INTO {strict}{}", columns.join(", "), variables.join(", "))
    }

    fn returning(&mut self, table: &Table) -> String {
        if self.dice.chance(0.45) {
            format!(" RETURNING {}", self.outputs(table))
        } else {
            String::new()
        }
    }

    pub fn select(&mut self) -> String {
        let table = self.keyed_table();
        let locks = ["FOR UPDATE", "FOR UPDATE", "FOR NO KEY UPDATE", "FOR SHARE", "FOR KEY SHARE"];
        let lock = if self.dice.chance(0.25) { self.dice.pick(&locks) } else { "" };
        format!(
            "SELECT {} FROM {} WHERE {} {lock}",
            self.outputs(table),
            table.name,
            self.one_row(table)
        )
    }

    pub fn write(&mut self) -> String {
        match self.dice.below(12) {
            0..=3 => self.insert(),
            4..=8 => self.update(),
            9 | 10 => self.several_writes(),
            _ => self.delete(),
        }
    }

    fn insert(&mut self) -> String {
        let table = self.table();
        let mut columns: Vec<Column> = table.key.clone();
        for (name, kind) in PAYLOAD {
            if name == "amount" || self.dice.chance(0.5) {
                columns.push((name.to_owned(), kind));
            }
        }
        if let Some((_, references)) = table.parent.as_ref().filter(|_| self.dice.chance(0.8)) {
            columns.extend(references.iter().cloned());
        }
        let count = if self.dice.chance(0.08) { 2 } else { 1 };
        let mut row = || {
            columns.iter().map(|(_, kind)| self.stored_value(*kind)).collect::<Vec<_>>().join(", ")
        };
        let rows: Vec<String> = (0..count).map(|_| format!("({})", row())).collect();
        let target = if table.key.is_empty() || (table.has_unique_code && self.dice.chance(0.25)) {
            table.has_unique_code.then(|| "code".to_owned())
        } else {
            Some(names(&table.key))
        };
        let conflict = match (self.dice.below(10), target) {
            (0 | 1, _) => " ON CONFLICT DO NOTHING".to_owned(),
            (2, Some(target)) => format!(" ON CONFLICT ({target}) DO NOTHING"),
            (3..=8, Some(target)) => {
                let set = self.dice.pick(&[
                    "amount = t.amount + excluded.amount",
                    "amount = excluded.amount, note = excluded.note",
                    "code = excluded.code, price = excluded.price",
                ]);
                let only = if !table.takes_policies && self.dice.chance(0.5) {
                    " WHERE t.amount < excluded.amount"
                } else {
                    ""
                };
                format!(" ON CONFLICT ({target}) DO UPDATE SET {set}{only}")
            }
            _ => String::new(),
        };
        let (name, columns, rows) = (&table.name, names(&columns), rows.join(", "));
        format!(
            "INSERT INTO {name} AS t ({columns}) VALUES {rows}{conflict}{}",
            self.returning(table)
        )
    }

    fn update(&mut self) -> String {
        let table = self.keyed_table();
        let mut sets = Vec::new();
        if self.dice.chance(0.7) {
            sets.push(match self.dice.below(6) {
                0 => format!("amount = {}", self.value(Kind::Amount)),
                1 | 2 => format!("amount = amount - {}", self.value(Kind::Amount)),
                _ => format!("amount = amount + {}", self.stored_value(Kind::Amount)),
            });
        }
        if sets.is_empty() || self.dice.chance(0.3) {
            sets.push(match (self.dice.below(9), &table.parent) {
                (0, _) if !self.dice.is_plain() => {
                    let (name, kind) = self.dice.pick(&table.key);
                    format!("{name} = {}", self.value(kind))
                }
                (1 | 2, Some((_, references))) => {
                    let sets = references
                        .iter()
                        .map(|(name, kind)| format!("{name} = {}", self.value(*kind)));
                    sets.collect::<Vec<_>>().join(", ")
                }
                (3, _) => "price = DEFAULT, code = (code + 1) % 14".into(),
                (4, _) => format!("note = right(note || {}, 11)", self.value(Kind::Note)),
                _ => {
                    let (name, kind) = self.dice.pick(&PAYLOAD[1..]);
                    format!("{name} = {}", self.value(kind))
                }
            });
        }
        let through = if self.dice.chance(0.05) && !table.draws { "view_" } else { "" };
        let (name, sets) = (format!("{through}{}", table.name), sets.join(", "));
        format!("UPDATE {name} SET {sets} WHERE {}{}", self.one_row(table), self.returning(table))
    }

    fn delete(&mut self) -> String {
        let table = self.keyed_table();
        let refers = |child: &Table| {
            child
                .parent
                .as_ref()
                .is_some_and(|(parent, _)| self.schema.tables[*parent].name == table.name)
        };
        if self.dice.is_plain() && self.schema.tables.iter().any(refers) {
            return self.update();
        }
        format!("DELETE FROM {} WHERE {}{}", table.name, self.one_row(table), self.returning(table))
    }
}
