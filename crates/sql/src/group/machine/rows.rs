//! Storing one row in a group, with its index entries, its parents' locks and its captured change.

use ledgerline_catalog::ForeignKey;
use ledgerline_engine::{Columns, GroupRow, Purpose, RowLock, TreeId};
use ledgerline_planner::plan::Insert;
use ledgerline_planner::write_rules::{IndexRule, Target};
use ledgerline_value::Value;

use super::writes::Writing;
use super::{FAILS, Found, Halt, Machine, Mode, Outcome, Site, at_once};
use crate::exec::modify::foreign_key::{locate_parent, reference};
use crate::exec::modify::{Entry, change_of, columns_differ, index_entry, take_trigger_row};
use crate::group::Reason;
use crate::session::TreeEvent;

const CHANGES_KEY: Halt = Halt::Leave(Reason::KeyChange);

impl<'c> Machine<'c> {
    /// Runs the `BEFORE` triggers. Returns false if one skips the row.
    #[inline]
    pub(super) fn fire_before(
        &mut self,
        target: &Target,
        site: Site<'c, '_>,
        old: Option<&[Value]>,
        mut new: Option<&mut [Value]>,
    ) -> Outcome<bool> {
        for rule in &target.before_row {
            if self.applies((target, rule), [old, new.as_deref()])? {
                let Some(result) = self.fire(rule, site, [old, new.as_deref()])? else {
                    return Ok(false);
                };
                if let Some(new) = new.as_deref_mut() {
                    take_trigger_row(rule, &result, new)?;
                }
            }
        }
        Ok(true)
    }

    /// Returns the key of the row that `ON CONFLICT` meets, if any. `found` is what has the new one's own key.
    #[inline]
    pub(super) fn row_in_the_way(
        &mut self,
        target: &Target,
        insert: &Insert,
        (found, key): (Found, &[u8]),
        new: &[Value],
    ) -> Outcome<Option<Vec<u8>>> {
        let (arbiters, mut is_unknown) = (insert.arbiters_in(target), false);
        // The secondary arbiters come first, since a conflict there excuses a duplicate anywhere else.
        for index in target.indexes.iter().filter(|index| arbiters.contains(&index.tree)) {
            let mut entry = std::mem::take(&mut self.spare.entries[0]);
            if self.entry(index, Some(new), key, &mut entry)? == Entry::Unique {
                match self.find(index.tree, &entry, Purpose::Insert)? {
                    Found::Present(entry) => {
                        match insert.update {
                            Some(_) => self.group.lock(entry, RowLock::NoKeyUpdate)?,
                            None => self.group.await_writers(entry)?,
                        }
                        return Ok(self.group.get(entry)?.map(|(_, holder)| holder.to_vec()));
                    }
                    entry => is_unknown |= entry == Found::Unknown,
                }
            }
            self.spare.entries[0] = entry;
        }
        match found {
            Found::Present(_) if arbiters.contains(&target.layout.tree) && !is_unknown => {
                Ok(Some(key.to_vec()))
            }
            Found::Present(_) => Err(FAILS),
            Found::Absent(_) | Found::Unknown => Ok(None),
        }
    }

    /// Stores a new row, whose key is free. `row` is `None` if that is only a guess.
    #[inline]
    pub(super) fn store_new(
        &mut self,
        writing: &mut Writing<'c, '_>,
        target: &'c Target,
        (row, key): (Option<GroupRow>, &[u8]),
        new: &[Value],
    ) -> Outcome<()> {
        if let Some(row) = row {
            target.layout.encode_value(new, &mut self.spare.value)?;
            self.note_claimed_key(row);
            let stored = self.group.put(row, &self.spare.value);
            self.tolerate_cold(stored)?;
        }
        self.count(target.layout.tree, TreeEvent::Insert);
        if target.has_dependents() {
            self.propagate(writing, target, key, None, Some(new))?;
        }
        Ok(())
    }

    pub(super) fn store_changed(
        &mut self,
        writing: &mut Writing<'c, '_>,
        target: &'c Target,
        (row, key): (GroupRow, &[u8]),
        [old, new]: [&[Value]; 2],
        computed: Columns,
    ) -> Outcome<()> {
        if target.moves_rows && columns_differ(&target.layout.key, Some(old), Some(new)) {
            return Err(CHANGES_KEY);
        }
        target.layout.encode_value(new, &mut self.spare.value)?;
        let stored = self.group.update(row, &self.spare.value, computed);
        self.tolerate_cold(stored)?;
        self.propagate(writing, target, key, Some(old), Some(new))
    }

    pub(super) fn remove(
        &mut self,
        writing: &mut Writing<'c, '_>,
        target: &'c Target,
        (row, key): (GroupRow, &[u8]),
        old: &[Value],
    ) -> Outcome<()> {
        let deleted = self.group.delete(row);
        self.tolerate_cold(deleted)?;
        self.count(target.layout.tree, TreeEvent::Delete);
        self.propagate(writing, target, key, Some(old), None)
    }

    /// Follows up a row's write. Its stored value is still in the buffer.
    fn propagate(
        &mut self,
        writing: &mut Writing<'c, '_>,
        target: &'c Target,
        key: &[u8],
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Outcome<()> {
        let mut entries = std::mem::take(&mut self.spare.entries);
        if let Some(capture) = target.capture.as_ref().filter(|_| self.mode == Mode::Real) {
            let stored = new.map(|new| (new, (key, &self.spare.value[..])));
            let change =
                change_of((target, capture), old.map(|old| (old, key)), stored, &mut entries[0])?;
            self.group.record(&capture.description, change);
        }
        for index in &target.indexes {
            let [old_entry, new_entry] = &mut entries;
            let was = self.entry(index, old, key, old_entry)?;
            let is = self.entry(index, new, key, new_entry)?;
            if was == is && (is == Entry::Absent || old_entry == new_entry) {
                continue;
            } else if index.is_candidate_key && old.is_some() && new.is_some() {
                let row = self.group.row(target.layout.tree, key, Purpose::Read);
                self.note_guard(row, RowLock::Update);
                let upgraded = self.group.upgrade_to_key_update(row);
                self.tolerate_cold(upgraded)?;
            }
            self.write_entry(index.tree, (was, old_entry), None)?;
            self.write_entry(index.tree, (is, new_entry), Some(key))?;
        }
        self.spare.entries = entries;
        let has_lost_key = |child: &ForeignKey| columns_differ(&child.parent_columns, old, new);
        if old.is_some() && target.children.iter().any(has_lost_key) {
            return Err(CHANGES_KEY);
        }
        if let Some(row) = new {
            for parent in target.parents.iter().filter(|it| columns_differ(&it.columns, old, new)) {
                self.hold_parent(target, parent, row)?;
            }
        }
        for rule in &target.after_row {
            if self.applies((target, rule), [old, new])? {
                writing.after.push((rule, [old, new].map(|row| row.map(<[_]>::to_vec))));
            }
        }
        Ok(())
    }

    #[inline]
    fn entry(
        &mut self,
        index: &IndexRule,
        row: Option<&[Value]>,
        key: &[u8],
        out: &mut Vec<u8>,
    ) -> Outcome<Entry> {
        let Some(row) = row else { return Ok(Entry::Absent) };
        Ok(at_once(index_entry(index, &mut self.run(&[]), row, key, out))?)
    }

    /// Adds an entry for the row with the key `holder`, or without one removes the entry.
    fn write_entry(
        &mut self,
        tree: TreeId,
        (entry, key): (Entry, &[u8]),
        holder: Option<&[u8]>,
    ) -> Outcome<()> {
        let written = match entry {
            Entry::Absent => return Ok(()),
            Entry::Terms => unreachable!("no GIN index is compiled"),
            Entry::Plain => {
                self.spend()?;
                let row = self.group.row(tree, key, Purpose::UncheckedWrite);
                match self.mode {
                    Mode::Rehearsal => {
                        self.spare.rehearsed.push(row);
                        return Ok(());
                    }
                    Mode::Scouting => self.group.read_cached()?,
                    // A key with the time in it is new in each run. If only the check found its leaf cold, all would run again.
                    Mode::Real if self.group.has_found_cold_rows() => self.group.read_cached()?,
                    Mode::Real => {}
                }
                self.group.write_unlocked(row, holder.map(|_| &[][..]))
            }
            Entry::Unique => {
                let purpose = if holder.is_some() { Purpose::Insert } else { Purpose::Read };
                match (holder, self.find(tree, key, purpose)?) {
                    (_, Found::Unknown) => return Ok(()),
                    (Some(holder), Found::Absent(row)) => {
                        self.note_claimed_key(row);
                        self.group.put(row, holder)
                    }
                    (None, Found::Present(row)) => self.group.delete(row),
                    _ => return Err(FAILS),
                }
            }
        };
        self.tolerate_cold(written)
    }

    /// Takes `KEY SHARE` on a child's parent. A call whose parent is missing leaves, even if the key is
    /// deferred and a later step would add it.
    fn hold_parent(&mut self, child: &Target, key: &ForeignKey, row: &[Value]) -> Outcome<()> {
        let Some(values) = reference(self.cx, &child.relation, key, row)? else { return Ok(()) };
        let parent = self.cx.catalog.relation(key.parent).ok_or(FAILS)?;
        let ([rows, tree], bytes) = locate_parent(&self.cx.catalog, parent, key, &values)?;
        self.rehearsed_lock = Some(RowLock::KeyShare);
        let found = self.find(tree, &bytes, Purpose::Read);
        self.rehearsed_lock = None;
        let Found::Present(found) = found? else {
            // The parent may be cold, or a row that this call could not store.
            return if self.mode == Mode::Real { Err(FAILS) } else { Ok(()) };
        };
        if tree != rows {
            let holder = self.group.get(found)?.ok_or(FAILS)?.1.to_vec();
            let row = self.group.row(rows, &holder, Purpose::Read);
            self.lock_row(row, RowLock::KeyShare)?;
        }
        self.lock_row(found, RowLock::KeyShare)
    }
}
