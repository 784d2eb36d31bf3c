//! One piece of SQL, with what the checks need to know about it.

use std::fmt;

use anyhow::{Context, Result, bail};

/// The columns of both tables, in the order in which every checked statement returns them.
pub const COLUMNS: &str = "tag, id, k, u, ref, history";
pub const DEFINITION: &str = "(id int primary key, tag int, k int, u int, ref int, history text)";
/// The table `b` has two balances, which start at the first of these and may not pass the second.
pub const OPENING_BALANCE: i32 = 10;
pub const MOST_BALANCE: i32 = 20;
/// Everything in this schema is dropped before each schedule.
pub const SCHEMA: &str = "schedules";
/// Has no rights but those that a schedule grants it.
pub const USER: &str = "schedule_user";
/// Has every right on both tables.
pub const STAFF: &str = "schedule_staff";

/// A foreign key, if there is one, goes from the child's `ref` to the parent's `id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    Parent,
    Child,
}

impl Table {
    pub const BOTH: [Table; 2] = [Table::Parent, Table::Child];
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if *self == Table::Parent { "p" } else { "c" })
    }
}

/// One version of a row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    /// Identifies the row through changes of its key. No other row ever has the same tag.
    pub tag: i32,
    pub id: i32,
    pub k: Option<i32>,
    pub u: Option<i32>,
    pub reference: Option<i32>,
    /// The labels of the writes that made this version, oldest first, with dots between them.
    pub history: String,
}

impl Row {
    /// Reads `COLUMNS`, separated by commas.
    pub fn parse(text: &str) -> Result<Row> {
        let [tag, id, k, u, reference, history] = text.split(',').collect::<Vec<_>>()[..] else {
            bail!("({text}) has the wrong number of columns");
        };
        Ok(Row {
            tag: tag.parse().with_context(|| format!("({text}) has no tag"))?,
            id: id.parse().with_context(|| format!("({text}) has no key"))?,
            k: k.parse().ok(),
            u: u.parse().ok(),
            reference: reference.parse().ok(),
            history: history.to_owned(),
        })
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [k, u, reference] = [self.k, self.u, self.reference].map(literal);
        write!(f, "({}, {}, {k}, {u}, {reference}, '{}')", self.tag, self.id, self.history)
    }
}

pub fn literal(value: Option<i32>) -> String {
    value.map_or("null".into(), |value| value.to_string())
}

/// A `WHERE` clause that the checks can evaluate too.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Predicate {
    All,
    Tag(i32),
    Id(i32),
    IdFrom(i32),
    K(i32),
    KFrom(i32),
    U(i32),
    UFrom(i32),
    Ref(i32),
    RefFrom(i32),
    /// Suits the partial index.
    KOneAndUFrom(i32),
    /// Suits the index on an expression.
    SumFrom(i32),
    /// Suits the GIN index, as a union of two terms.
    Overlaps(i32, i32),
    /// The same, as an intersection.
    Contains(i32, i32),
}

impl Predicate {
    pub fn matches(self, row: &Row) -> bool {
        let has = |n| [row.k, row.u].contains(&Some(n));
        match self {
            Predicate::All => true,
            Predicate::Tag(n) => row.tag == n,
            Predicate::Id(n) => row.id == n,
            Predicate::IdFrom(n) => row.id >= n,
            Predicate::K(n) => row.k == Some(n),
            Predicate::KFrom(n) => row.k >= Some(n),
            Predicate::U(n) => row.u == Some(n),
            Predicate::UFrom(n) => row.u >= Some(n),
            Predicate::Ref(n) => row.reference == Some(n),
            Predicate::RefFrom(n) => row.reference >= Some(n),
            Predicate::KOneAndUFrom(n) => row.k == Some(1) && row.u >= Some(n),
            Predicate::SumFrom(n) => row.k.zip(row.u).is_some_and(|(k, u)| k + u >= n),
            Predicate::Overlaps(a, b) => has(a) || has(b),
            Predicate::Contains(a, b) => has(a) && has(b),
        }
    }

    pub fn reads_reference(self) -> bool {
        matches!(self, Predicate::Ref(_) | Predicate::RefFrom(_))
    }
}

/// Includes the keyword, and a space before it.
impl fmt::Display for Predicate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Predicate::All => Ok(()),
            Predicate::Tag(n) => write!(f, " where tag = {n}"),
            Predicate::Id(n) => write!(f, " where id = {n}"),
            Predicate::IdFrom(n) => write!(f, " where id >= {n}"),
            Predicate::K(n) => write!(f, " where k = {n}"),
            Predicate::KFrom(n) => write!(f, " where k >= {n}"),
            Predicate::U(n) => write!(f, " where u = {n}"),
            Predicate::UFrom(n) => write!(f, " where u >= {n}"),
            Predicate::Ref(n) => write!(f, " where ref = {n}"),
            Predicate::RefFrom(n) => write!(f, " where ref >= {n}"),
            Predicate::KOneAndUFrom(n) => write!(f, " where k = 1 and u >= {n}"),
            Predicate::SumFrom(n) => write!(f, " where k + u >= {n}"),
            Predicate::Overlaps(a, b) => write!(f, " where array[k, u] && '{{{a},{b}}}'"),
            Predicate::Contains(a, b) => write!(f, " where array[k, u] @> '{{{a},{b}}}'"),
        }
    }
}

/// A way for `USER` to have the use of a table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Right {
    On(Table),
    MemberOfStaff,
}

/// What an action does to the two tables. Where there is a predicate, the action must reach every
/// row that matches it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// Returns rows as they are.
    Reads(Table, Option<Predicate>),
    OpensCursor,
    /// Returns rows as they were at some earlier time.
    Fetches(Table),
    /// Returns the versions that it made.
    Writes(Table, Option<Predicate>),
    /// Returns the versions that it removed.
    Deletes(Table, Option<Predicate>),
    /// Removes every row of these tables.
    Empties(&'static [Table]),
    /// Adds a foreign key that changes or deletes children, which no statement then returns.
    Cascades,

    /// Adds to one balance, or to all.
    Adds {
        id: Option<i32>,
        amount: i32,
    },
    /// Returns some balances, each after its id.
    ShowsBalances,

    /// Changes a column in a way for which PostgreSQL copies the table.
    Rewrites,
    Grants(Right),
    Revokes(Right),
    /// Changes what a trigger does, at once, in transactions that are under way.
    ReplacesFunction,
    /// Changes a definition in some other way.
    Defines,
    /// Returns rows that only PostgreSQL or a serial replay can judge.
    Shows,
    Nothing,
}

#[derive(Clone, Debug)]
pub struct Action {
    /// Unique in its schedule.
    pub label: i32,
    /// If the action returns rows, exactly one of these statements does.
    pub sql: String,
    pub effect: Effect,
    /// Whether it runs as `USER`, and not as the superuser.
    pub restricted: bool,
    /// False if a serial replay leaves it out, because no later success depends on it.
    pub replayed: bool,
}

impl Action {
    pub fn returns_rows(&self) -> bool {
        use Effect::*;
        matches!(
            self.effect,
            Reads(..) | Fetches(_) | Writes(..) | Deletes(..) | Shows | ShowsBalances
        )
    }

    pub fn is_ddl(&self) -> bool {
        use Effect::*;
        !self.returns_rows() && !matches!(self.effect, Nothing | OpensCursor | Adds { .. })
    }

    pub fn uses_balances(&self) -> bool {
        matches!(self.effect, Effect::Adds { .. } | Effect::ShowsBalances)
    }

    /// The table whose rows the action asks for.
    pub fn table(&self) -> Option<Table> {
        match self.effect {
            Effect::Reads(table, _) | Effect::Writes(table, _) | Effect::Deletes(table, _) => {
                Some(table)
            }
            _ => None,
        }
    }

    pub fn not_replayed(self) -> Action {
        Action { replayed: false, ..self }
    }
}
