//! The keys and their values, and the answer to each request. No I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::message::{Answer, Ask, CallId};
use crate::{Version, Versioned};

/// For each key, how many writes are remembered in order to answer their repeats.
const REMEMBERED_WRITES: usize = 32;

/// A key's last write. Deleted keys keep theirs, which is affordable because keys name nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub key: String,
    pub version: Version,
    pub value: Option<Bytes>,
}

#[derive(Default)]
pub struct Table {
    rows: BTreeMap<String, Row>,
    unsaved: BTreeSet<String>,
}

#[derive(Default)]
struct Row {
    /// The version is zero if the key has never been written.
    version: u64,
    value: Option<Bytes>,
    /// The latest writes, newest first.
    writes: VecDeque<Write>,
}

struct Write {
    id: CallId,
    replaced: Version,
}

impl Table {
    /// Later entries replace earlier ones.
    pub fn from_entries(entries: Vec<Entry>) -> Self {
        let row = |Entry { key, version, value }| {
            (key, Row { version: version.0, value, writes: VecDeque::new() })
        };
        let mut table = Self::default();
        table.rows.extend(entries.into_iter().map(row));
        table
    }

    /// Answers one call. The answer may be sent only after all that is unsaved has been saved.
    pub fn answer(&mut self, id: CallId, ask: Ask) -> Answer {
        match ask {
            Ask::Get { key } => Answer::Value(self.rows.get(&key).and_then(Row::versioned)),
            Ask::List { prefix } => Answer::Values(
                (self.rows.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded)))
                    .take_while(|(key, _)| key.starts_with(&prefix))
                    .filter_map(|(key, row)| Some((key.clone(), row.versioned()?)))
                    .collect(),
            ),
            Ask::Inspect { key } => {
                let row = self.rows.get(&key);
                Answer::Inspected {
                    last_write: Version(row.map_or(0, |row| row.version)),
                    present: row.is_some_and(|row| row.value.is_some()),
                }
            }
            Ask::Write { key, replaces, value } => self.write(id, key, replaces, value),
        }
    }

    pub fn take_unsaved(&mut self) -> Vec<Entry> {
        let keys = std::mem::take(&mut self.unsaved);
        keys.iter().map(|key| self.rows[key].entry(key)).collect()
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.rows.iter().map(|(key, row)| row.entry(key)).collect()
    }

    fn write(
        &mut self,
        id: CallId,
        key: String,
        replaces: Version,
        value: Option<Bytes>,
    ) -> Answer {
        let row = self.rows.entry(key.clone()).or_default();
        if row.version == replaces.0 {
            row.version = next_version(replaces, id).0;
            row.value = value;
            row.writes.truncate(REMEMBERED_WRITES - 1);
            row.writes.push_front(Write { id, replaced: replaces });
            self.unsaved.insert(key);
        }
        match row.writes.iter().find(|write| write.replaced == replaces) {
            Some(write) if write.id == id => Answer::Written(next_version(replaces, id)),
            Some(_) => Answer::Beaten,
            None => Answer::Forgotten,
        }
    }
}

/// Chooses the version that follows `replaced`. A call's id is random, so a store that has lost
/// writes does not come to their versions again. Steps of 32 bits last for 270 years at one write a
/// second.
fn next_version(replaced: Version, id: CallId) -> Version {
    Version(replaced.0 + 1 + (id.0 >> 32))
}

impl Row {
    fn versioned(&self) -> Option<Versioned> {
        Some(Versioned { value: self.value.clone()?, version: Version(self.version) })
    }

    fn entry(&self, key: &str) -> Entry {
        Entry { key: key.to_owned(), version: Version(self.version), value: self.value.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(table: &mut Table, id: u64, replaces: u64, value: Option<&'static str>) -> Answer {
        let (key, replaces, value) = ("key".into(), Version(replaces), value.map(Bytes::from));
        table.answer(CallId(id), Ask::Write { key, replaces, value })
    }

    #[test]
    fn a_repeated_creation_keeps_its_answer_and_does_not_revive_a_deleted_key() {
        let mut table = Table::default();
        assert_eq!(write(&mut table, 1, 0, Some("first")), Answer::Written(Version(1)));
        assert_eq!(write(&mut table, 2, 0, Some("rival")), Answer::Beaten);
        assert_eq!(write(&mut table, 3, 1, None), Answer::Written(Version(2)));
        assert_eq!(write(&mut table, 1, 0, Some("first")), Answer::Written(Version(1)));
        assert_eq!(write(&mut table, 2, 0, Some("rival")), Answer::Beaten);
        assert_eq!(table.answer(CallId(4), Ask::Get { key: "key".into() }), Answer::Value(None));
    }

    #[test]
    fn a_write_that_landed_before_a_restart_is_never_called_a_conflict() {
        let mut table = Table::default();
        write(&mut table, 1, 0, Some("first"));
        let mut table = Table::from_entries(table.entries());
        assert_eq!(write(&mut table, 1, 0, Some("first")), Answer::Forgotten);
    }
}
