//! Every statement sees the rows that its isolation level gives it, and no others.
//!
//! Each write returns the versions that it made, and each version carries its history, so the
//! versions of every row are known without a model of SQL. A run ends by reading both tables. The
//! same rule, applied to that read, says that each acknowledged write is there and no other.

use std::collections::BTreeMap;

use super::Violation;
use crate::action::{Effect, Predicate, Row, Table};
use crate::history::{History, Operation, Rounds};
use crate::schedule::Level;

struct Version<'a> {
    writer: &'a Operation<'a>,
    /// `None` if the writer deleted the row.
    row: Option<&'a Row>,
    /// How many versions came before it.
    depth: usize,
}

struct Checker<'a> {
    history: &'a History<'a>,
    /// The versions of each row, by its table and tag.
    versions: BTreeMap<(Table, i32), Vec<Version<'a>>>,
    /// Whether a foreign key may change and delete children unseen.
    cascades: bool,
}

pub fn check(history: &History) -> Option<Violation> {
    let mut versions: BTreeMap<_, Vec<Version>> = BTreeMap::new();
    for writer in &history.operations {
        for row in &writer.rows {
            let depth = row.history.matches('.').count();
            let (table, version) = match writer.action.effect {
                Effect::Writes(table, _) => (table, Version { writer, row: Some(row), depth }),
                Effect::Deletes(table, _) => {
                    (table, Version { writer, row: None, depth: depth + 1 })
                }
                _ => continue,
            };
            versions.entry((table, row.tag)).or_default().push(version);
        }
    }
    let cascades = history.operations.iter().any(|it| it.action.effect == Effect::Cascades);
    let checker = Checker { history, versions, cascades };
    let mut operations = history.operations.iter();
    checker
        .lost_update()
        .or_else(|| operations.find_map(|it| checker.operation(it, checker.snapshot(it))))
        .or_else(|| checker.overwritten_read())
}

impl<'a> Checker<'a> {
    /// Finds two acknowledged writes that each replaced the same version.
    fn lost_update(&self) -> Option<Violation> {
        self.versions.iter().find_map(|((table, tag), versions)| {
            let kept = versions.iter().filter(|it| self.history.is_acknowledged(it.writer));
            let mut depths: Vec<usize> = kept.map(|version| version.depth).collect();
            depths.sort_unstable();
            depths.windows(2).any(|pair| pair[0] == pair[1]).then(|| {
                let detail =
                    format!("only one write to replace each version of row {tag} in {table}");
                Violation::new("lost-update", detail)
            })
        })
    }

    /// Ledgerline promises more than a serial order: a SERIALIZABLE transaction that writes commits
    /// only if its reads still hold. That shows a missed conflict without the luck of a whole cycle.
    fn overwritten_read(&self) -> Option<Violation> {
        let has_written = |transaction| {
            let mut writers = self.versions.values().flatten().map(|version| version.writer);
            writers.any(|it| it.transaction == transaction && it.undone_at.is_none())
        };
        let stale = self.history.operations.iter().find_map(|reader| {
            let transaction = self.history.transaction(reader);
            let is_validated = transaction.level == Level::Serializable
                && self.history.is_acknowledged(reader)
                && has_written(reader.transaction);
            is_validated.then(|| self.operation(reader, transaction.ended))?
        })?;
        let detail = format!("40001, as by the commit it would get {}", stale.detail);
        Some(Violation::new("overwritten-read-committed", detail))
    }

    /// Checks the reader's rows against the tables as they were at some time within `when`.
    fn operation(&self, reader: &Operation, when: Rounds) -> Option<Violation> {
        let (table, predicate) = match reader.action.effect {
            Effect::Reads(table, predicate) | Effect::Writes(table, predicate) => {
                (table, predicate)
            }
            Effect::Deletes(table, predicate) => (table, predicate),
            Effect::Fetches(table) => (table, None),
            _ => return None,
        };
        let violation = |rule, what: String| {
            Some(Violation::new(rule, format!("{what} from: {}", reader.action.sql)))
        };
        for (at, row) in reader.rows.iter().enumerate() {
            if reader.rows[..at].iter().any(|other| other.tag == row.tag) {
                return violation("row-seen-twice", format!("only one {row}"));
            }
            if let Some(rule) = self.fault_in(reader, when, table, predicate, row) {
                return violation(rule, format!("no {row}"));
            }
        }
        let missed = self.missed_row(reader, when, table, predicate?)?;
        violation("row-missed", missed.to_string())
    }

    /// The rule that is broken by the reader's returning this row, if any.
    fn fault_in(
        &self,
        reader: &Operation,
        when: Rounds,
        table: Table,
        predicate: Option<Predicate>,
        row: &Row,
    ) -> Option<&'static str> {
        let is_write = matches!(reader.action.effect, Effect::Writes(..));
        let is_source = |version: &Version| match (version.row, row.history.rsplit_once('.')) {
            (Some(source), Some((before, _))) if is_write => source.history == before,
            (Some(source), _) if self.is_cascaded(table) => {
                *source == Row { reference: source.reference, ..row.clone() }
            }
            (source, _) => source == Some(row),
        };
        if is_write && row.history == reader.action.label.to_string() {
            return None;
        }
        let versions = self.versions.get(&(table, row.tag)).map_or(&[][..], Vec::as_slice);
        let Some(source) = versions.iter().find(|version| is_source(version)) else {
            return Some("row-never-existed");
        };
        let is_visible = if let Effect::Fetches(_) = reader.action.effect {
            self.history.may_see(reader, source.writer, reader.ran)
        } else {
            self.may_be_current(reader, when, source, versions)
                && !self.must_be_emptied(reader, when, table, source)
        };
        if !is_visible {
            return Some("row-not-visible");
        }
        let is_wanted = is_write || predicate.is_none_or(|predicate| predicate.matches(row));
        (!is_wanted).then_some("row-not-wanted")
    }

    /// Finds a row that the reader left out, though every version that it could see matches.
    fn missed_row(
        &self,
        reader: &Operation,
        when: Rounds,
        table: Table,
        predicate: Predicate,
    ) -> Option<&'a Row> {
        if self.is_cascaded(table) && predicate.reads_reference() {
            return None;
        }

        let rows = self.versions.range((table, i32::MIN)..=(table, i32::MAX));
        rows.into_iter().find_map(|(&(_, tag), versions)| {
            let known =
                versions.iter().rfind(|it| self.history.must_see(reader, it.writer, when))?;
            let mut current =
                versions.iter().filter(|it| self.may_be_current(reader, when, it, versions));
            let is_missed = !reader.rows.iter().any(|row| row.tag == tag)
                && current.all(|it| it.row.is_some_and(|row| predicate.matches(row)))
                && !self.may_be_removed(reader, when, table, known);
            known.row.filter(|_| is_missed)
        })
    }

    /// When the reader may have looked at the tables.
    fn snapshot(&self, reader: &Operation) -> Rounds {
        let transaction = self.history.transaction(reader);
        if transaction.level == Level::ReadCommitted {
            return reader.ran;
        }
        let mut own =
            self.history.operations.iter().filter(|it| it.transaction == reader.transaction);
        let first_query = own.find(|it| it.action.table().is_some()).unwrap_or(reader);
        Rounds { first: transaction.began, last: first_query.ran.last }
    }

    fn may_be_current(
        &self,
        reader: &Operation,
        when: Rounds,
        version: &Version,
        versions: &[Version],
    ) -> bool {
        let hides = |later: &Version| {
            let committed_together = later.writer.transaction == version.writer.transaction
                && self.history.may_see(reader, later.writer, when);
            committed_together || self.history.must_see(reader, later.writer, when)
        };
        self.history.may_see(reader, version.writer, when)
            && !versions.iter().any(|later| later.depth > version.depth && hides(later))
    }

    fn must_be_emptied(
        &self,
        reader: &Operation,
        when: Rounds,
        table: Table,
        version: &Version,
    ) -> bool {
        self.history.operations.iter().any(|it| {
            matches!(it.action.effect, Effect::Empties(tables) if tables.contains(&table))
                && self.history.must_see(it, version.writer, it.ran)
                && self.history.must_see(reader, it, when)
        })
    }

    /// Whether something that does not return its rows may have removed this one.
    fn may_be_removed(
        &self,
        reader: &Operation,
        when: Rounds,
        table: Table,
        version: &Version,
    ) -> bool {
        self.history.operations.iter().any(|it| {
            let removes = match it.action.effect {
                Effect::Empties(tables) => {
                    tables.contains(&table) && self.history.may_see(it, version.writer, it.ran)
                }
                Effect::Deletes(Table::Parent, _) => self.is_cascaded(table) && !it.rows.is_empty(),
                _ => false,
            };
            removes && self.history.may_see(reader, it, when)
        })
    }

    fn is_cascaded(&self, table: Table) -> bool {
        self.cascades && table == Table::Child
    }
}
