//! Groups: many short transactions, here named *calls*, that run one after another and commit as one.
//!
//! Most of a short transaction's cost is paid for each key and each commit, whatever the row. A group
//! finds the keys of all its calls together and without locks, and runs the calls against a private
//! table of those rows. It then locks each row once, and checks that no commit has changed it.
//!
//! ```text
//! begin ─► row … ─► read_cached ─► the calls ─► check ─► Current ─► commit ─► end
//!                   read_needed ─►     ▲          ├────► Repairable ─► repair ─┘
//!                                      └──────────┴────► Stale ─► forget_calls
//! ```
//!
//! A group that commits equals its calls, run alone and in their order, at its place in the order of
//! commits. [`Group::commit`] makes sure of that itself, whatever its caller has done.

mod checking;
mod committing;
mod probing;
mod reading;
mod turn;

use std::sync::Arc;

use hashbrown::HashTable;
use ledgerline_memory::Charge;

use super::Transaction;
use super::rows::{Demand, Source};
use crate::changes::{Change, Description, StoredRow};
use crate::commit::RowKey;
use crate::tree::{External, Hint};
use crate::{Columns, MAX_KEY_BYTES, Purpose, Result, RowLock, Snapshot, TreeId};

pub use checking::Checked;
pub(crate) use turn::Turns;

/// These bound a group's rows, and its keys, values and changes. A call that passes either is refused.
/// With at most two writes for each row, the overlay can link them all.
const MAX_ROWS: usize = 16 << 10;
const MAX_BYTES: usize = 4 << 20;
/// Larger buffers are not kept for the next group.
const MAX_IDLE_BYTES: usize = 1 << 20;

/// Names one row of a group, from [`Group::row`] until the next [`Group::begin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupRow(u32);

/// Why a call cannot use a row. The call must be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unavailable {
    /// The row has been named since the last [`Group::read_cached`].
    Unread,
    /// Its page is not cached, or it is a busy row that another transaction has locked. The next
    /// [`Group::read_needed`] will wait for it.
    Cold,
    /// Another transaction has locked it or keeps changing it, or it is too long, or the group is
    /// full. The call must run as a transaction of its own.
    Refused,
}

type Access<T> = std::result::Result<T, Unavailable>;

/// A range of one of the group's buffers, or no value at all.
#[derive(Clone, Copy, PartialEq)]
struct Span {
    start: u32,
    length: u32,
}

impl Span {
    const NONE: Self = Self { start: 0, length: u32::MAX };

    #[inline]
    fn store(buffer: &mut Vec<u8>, bytes: Option<&[u8]>) -> Self {
        let Some(bytes) = bytes else { return Self::NONE };
        let start = buffer.len() as u32;
        buffer.extend_from_slice(bytes);
        Self { start, length: bytes.len() as u32 }
    }

    #[inline]
    fn of(self, buffer: &[u8]) -> Option<&[u8]> {
        self.is_some().then(|| &buffer[self.start as usize..][..self.length as usize])
    }

    #[inline]
    fn is_some(self) -> bool {
        self != Self::NONE
    }
}

/// How far a row has been read.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Named,
    Cold,
    /// There is a hint for a write, and the value is not known.
    Located,
    Read,
    Refused,
}

struct Row {
    hash: u64,
    tree: TreeId,
    key: Span,
    purpose: Purpose,
    stage: Stage,
    /// Whether a call has found it cold.
    is_needed: bool,
    /// Whether it is cold, and seems to be for a retry's insert which no call will come to.
    is_repeat: bool,
    /// Whether the leaf itself must be read, since a blind write would not fit.
    needs_leaf: bool,
    /// Whether `committed` has changed since the row's amendments were made.
    is_stale: bool,
    hint: Hint,
    /// The row's value as of the group's snapshot, unless a later commit has written it. This and
    /// `source` mean something only at [`Stage::Read`].
    committed: Span,
    source: Source,
    /// The lock that the group has on it.
    held: Option<RowLock>,
    /// Whether it has been brought up to date under a lock that keeps writers out.
    is_settled: bool,
    /// Whether another transaction has its lock, and the calls that want that are to try again soon.
    is_locked_out: bool,
    used: Use,
}

/// What the calls so far have done with a row. Undoing a call puts an earlier copy back.
#[derive(Clone, Copy)]
struct Use {
    /// The last value that was written, if `is_written`.
    value: Span,
    read: Columns,
    changed: Columns,
    lock: Option<RowLock>,
    /// The last call that wanted a lock on it, and whether an earlier one did too.
    locked_by: u32,
    is_shared: bool,
    rests_on: Reliance,
    is_written: bool,
    /// Whether it was written other than by an amendment.
    is_replaced: bool,
    is_deleted_once: bool,
    is_unchecked: bool,
}

/// How much of a row's committed version the calls' outcomes rest on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reliance {
    Nothing,
    Presence,
    Value,
}

impl Use {
    const NONE: Self = Self {
        value: Span::NONE,
        read: Columns::NONE,
        changed: Columns::NONE,
        lock: None,
        locked_by: 0,
        is_shared: false,
        rests_on: Reliance::Nothing,
        is_written: false,
        is_replaced: false,
        is_deleted_once: false,
        is_unchecked: false,
    };

    #[inline]
    fn want_lock(&mut self, lock: RowLock, call: u32) {
        self.is_shared |= self.lock.is_some() && self.locked_by != call;
        (self.lock, self.locked_by) = (self.lock.max(Some(lock)), call);
    }
}

impl Row {
    #[inline]
    fn key<'a>(&self, keys: &'a [u8]) -> RowKey<'a> {
        let key = &keys[self.key.start as usize..][..self.key.length as usize];
        RowKey { tree: self.tree, key, hash: self.hash }
    }

    #[inline]
    fn value(&self) -> Span {
        if self.used.is_written { self.used.value } else { self.committed }
    }

    /// Sends the row back to be read again if this write might split a leaf that has not been read.
    /// The wait is then the group's, and not the applier's.
    #[inline]
    fn check_room(&mut self, key: &[u8], value: Option<&[u8]>) -> Access<()> {
        if self.hint.is_blind() {
            let mut demand = Demand::default();
            demand.add(key, value);
            if !demand.is_met_by(self.hint) {
                (self.needs_leaf, self.is_needed) = (true, true);
                return Err(Unavailable::Cold);
            }
        }
        Ok(())
    }
}

/// An update whose call uses the row's old value only to compute the new one.
struct Amendment {
    row: u32,
    note: u64,
    /// Its place among the captured changes.
    change: Option<u32>,
}

/// A change for the change log. The keys are in `values` too.
struct Captured {
    description: u32,
    kind: ChangeKind,
    old: [Span; 2],
    new: [Span; 2],
    /// Whether it is the last change of its call.
    ends_call: bool,
}

#[derive(Clone, Copy)]
enum ChangeKind {
    Insert,
    Update,
    Delete,
}

/// The rows of one group at a time. It keeps its buffers for the next.
///
/// The methods that take a [`Transaction`] must be given the one that [`Group::begin`] was. That
/// transaction holds the group's table locks and draws from its counters, and writes nothing itself.
#[derive(Default)]
pub struct Group {
    /// Every row that has been read is current as of this, or has been written by a later commit.
    snapshot: Option<Snapshot>,
    /// Whether rows are read exactly as of `snapshot`, and none may be locked or written.
    is_read_only: bool,
    keys: Vec<u8>,
    values: Vec<u8>,
    rows: Vec<Row>,
    by_hash: HashTable<u32>,
    /// The rows that were named before the last read. The first `merged` are in order of tree and key,
    /// and so are those that each later read added.
    sorted: Vec<reading::Sorted>,
    merged: usize,
    /// The rows at [`Stage::Named`].
    named: Vec<u32>,
    descents: crate::tree::GroupDescents,
    probes: probing::RowProbes,
    /// The running call's changes to `rows`, and the lengths of the two lists below when it began.
    undo: Vec<(u32, Use)>,
    call_start: (usize, usize),
    amendments: Vec<Amendment>,
    captured: Vec<Captured>,
    descriptions: Vec<Description>,
    /// How many of the calls that were kept have written, and whether the running one has.
    writing_calls: u32,
    call_writes: bool,
    /// What the last check found. Further work makes `Current` into `None` and the others into `Stale`,
    /// which only forgetting the calls ends.
    checked: Option<Checked>,
    /// How often the calls have been found stale since the last commit.
    failed_checks: u32,
    /// How often calls have waited for locks.
    lock_waits: u32,
    /// Counts the calls that have ended.
    call: u32,
    holdings: Option<turn::Holdings>,
    /// It is charged only once it has to wait, since a thread runs one group at a time.
    memory: Option<Charge>,
}

impl Group {
    /// Forgets the last group, and takes a snapshot. Take table locks first. A read-only group works on
    /// replicas too, and is never stale.
    pub fn begin(&mut self, txn: &mut Transaction, is_read_only: bool) -> Result<()> {
        self.end(txn);
        if !is_read_only {
            txn.check_writable()?;
        }
        self.snapshot = Some(txn.latest()?);
        self.is_read_only = is_read_only;
        Ok(())
    }

    /// Frees the group's locks, and drops what it has not committed. It must be called before the
    /// transaction ends.
    pub fn end(&mut self, _txn: &Transaction) {
        self.unlock();
        if self.bytes() > MAX_IDLE_BYTES {
            *self = Self::default();
        }
        (self.snapshot, self.memory) = (None, None);
        self.keys.clear();
        self.values.clear();
        self.rows.clear();
        self.by_hash.clear();
        self.sorted.clear();
        self.merged = 0;
        self.named.clear();
        self.probes = Default::default();
        self.descriptions.clear();
        (self.failed_checks, self.lock_waits, self.call) = (0, 0, 0);
        self.forget_calls();
    }

    /// Names a row, at any time. Naming is only a hint that a call may use it.
    #[inline]
    pub fn row(&mut self, tree: TreeId, key: &[u8], purpose: Purpose) -> GroupRow {
        let is_too_long = key.len() > MAX_KEY_BYTES;
        let key = &key[..key.len().min(MAX_KEY_BYTES + 1)];
        let hash = RowKey::new(tree, key).hash;
        let Self { rows, keys, by_hash, named, .. } = self;
        let is_same = |&at: &u32| {
            let row = &rows[at as usize];
            row.hash == hash && row.tree == tree && row.key(keys).key == key
        };
        if let Some(&at) = by_hash.find(hash, is_same) {
            let row = &mut rows[at as usize];
            if row.purpose == Purpose::UncheckedWrite && purpose != row.purpose {
                row.purpose = purpose;
                if row.stage == Stage::Located {
                    row.stage = Stage::Named;
                    named.push(at);
                }
            }
            return GroupRow(at);
        }
        let at = rows.len() as u32;
        let is_refused = is_too_long || rows.len() >= MAX_ROWS;
        rows.push(Row {
            hash,
            tree,
            key: Span::store(keys, Some(key)),
            purpose,
            stage: if is_refused { Stage::Refused } else { Stage::Named },
            is_needed: false,
            is_repeat: false,
            needs_leaf: false,
            is_stale: false,
            hint: Hint::default(),
            committed: Span::NONE,
            source: Source::Own,
            held: None,
            is_settled: false,
            is_locked_out: false,
            used: Use::NONE,
        });
        by_hash.insert_unique(hash, at, |&other| rows[other as usize].hash);
        named.push(at);
        GroupRow(at)
    }

    #[inline]
    pub fn key(&self, row: GroupRow) -> &[u8] {
        self.rows[row.0 as usize].key(&self.keys).key
    }

    /// Has the next [`Group::read_needed`] fetch the row if it is cold, though no call has come to it yet.
    /// This passes over the inserts that seem to belong to a retry.
    #[inline]
    pub fn need(&mut self, row: GroupRow) {
        let row = &mut self.rows[row.0 as usize];
        row.is_needed |= row.stage == Stage::Cold && !row.is_repeat;
    }

    /// Returns the row's value as the calls so far have left it, without resting the call on it. It
    /// serves only to guess at other keys.
    #[inline]
    pub fn guess(&self, row: GroupRow) -> Option<StoredRow<'_>> {
        let row = Some(&self.rows[row.0 as usize]).filter(|row| row.stage == Stage::Read)?;
        Some((row.key(&self.keys).key, row.value().of(&self.values)?))
    }

    /// Returns the row's key and value as the calls so far have left it, or `None` if there is no row.
    #[inline]
    pub fn get(&mut self, row: GroupRow) -> Access<Option<StoredRow<'_>>> {
        self.get_columns(row, Columns::ALL)
    }

    /// The same for a caller that will use only `columns`, as in [`Transaction::get_columns`].
    #[inline]
    pub fn get_columns(
        &mut self,
        row: GroupRow,
        columns: Columns,
    ) -> Access<Option<StoredRow<'_>>> {
        self.rely_on(row, Reliance::Value, columns)
    }

    /// Whether there is such a row. The call stays right if others update it.
    #[inline]
    pub fn exists(&mut self, row: GroupRow) -> Access<bool> {
        Ok(self.rely_on(row, Reliance::Presence, Columns::NONE)?.is_some())
    }

    /// Reads a row whose value will go nowhere but into [`Group::amend`].
    #[inline]
    pub fn get_to_amend(&mut self, row: GroupRow) -> Access<Option<StoredRow<'_>>> {
        self.rely_on(row, Reliance::Presence, Columns::ALL)
    }

    /// Has the commit made under this lock on the row, whether or not the row exists. A write takes its
    /// own lock. One that follows [`RowLock::Update`] counts as a key update.
    #[inline]
    pub fn lock(&mut self, row: GroupRow, lock: RowLock) -> Access<()> {
        if self.is_read_only || self.rows[row.0 as usize].stage == Stage::Refused {
            return Err(Unavailable::Refused);
        } else if self.rows[row.0 as usize].is_locked_out {
            return Err(Unavailable::Cold);
        }
        let lock = if lock == RowLock::Increment { RowLock::NoKeyUpdate } else { lock };
        let call = self.call;
        self.change_use(row).want_lock(lock, call);
        Ok(())
    }

    /// Whether no other transaction can take this lock before the group commits: an earlier check has taken it,
    /// or the row exists only in the group.
    #[inline]
    pub fn has_locked(&self, row: GroupRow, lock: RowLock) -> bool {
        let row = &self.rows[row.0 as usize];
        row.held >= Some(lock) || row.stage == Stage::Read && !row.committed.is_some()
    }

    /// Inserts or replaces a row that has been read.
    #[inline]
    pub fn put(&mut self, row: GroupRow, value: &[u8]) -> Access<()> {
        self.update(row, value, Columns::ALL)
    }

    /// The same, where only the `assigned` columns may differ, as in [`Transaction::update`].
    #[inline]
    pub fn update(&mut self, row: GroupRow, value: &[u8], assigned: Columns) -> Access<()> {
        self.check_read(row)?;
        self.write(row, Some(value), assigned, Some(RowLock::NoKeyUpdate))?.is_replaced = true;
        Ok(())
    }

    /// Deletes a row that has been read.
    #[inline]
    pub fn delete(&mut self, row: GroupRow) -> Access<()> {
        self.check_read(row)?;
        let used = self.write(row, None, Columns::ALL, Some(RowLock::Update))?;
        (used.is_replaced, used.is_deleted_once) = (true, true);
        Ok(())
    }

    /// Puts or deletes a key that another row's lock guards, as [`Transaction::write_unlocked`] does.
    /// The key need not have been read.
    #[inline]
    pub fn write_unlocked(&mut self, row: GroupRow, value: Option<&[u8]>) -> Access<()> {
        if matches!(self.rows[row.0 as usize].stage, Stage::Cold | Stage::Refused) {
            self.check_read(row)?;
        }
        let used = self.write(row, value, Columns::ALL, None)?;
        (used.is_replaced, used.is_unchecked) = (true, true);
        Ok(())
    }

    /// Updates a row that [`Group::get_to_amend`] has found. If others update the row meanwhile, as they
    /// do a fee account, [`Group::repair`] asks for the value again by `note`, and no call is run again.
    /// With `capture` the update is recorded for the change log, with the old row if the flag is set.
    #[inline]
    pub fn amend(
        &mut self,
        row: GroupRow,
        note: u64,
        (value, assigned): (&[u8], Columns),
        capture: Option<(&Description, bool)>,
    ) -> Access<()> {
        self.check_read(row)?;
        let old = self.rows[row.0 as usize].value();
        let new = self.write(row, Some(value), assigned, Some(RowLock::NoKeyUpdate))?.value;
        let change = capture.map(|(description, has_old)| {
            let key = self.rows[row.0 as usize].key(&self.keys).key;
            let key = Span::store(&mut self.values, Some(key));
            let old = if has_old { [key, old] } else { [Span::NONE; 2] };
            self.capture(description, ChangeKind::Update, old, [key, new]);
            self.captured.len() as u32 - 1
        });
        self.amendments.push(Amendment { row: row.0, note, change });
        Ok(())
    }

    /// Adds a change to the running call's transaction in the change log. It must not be a truncation.
    pub fn record(&mut self, description: &Description, change: Change<'_>) {
        let (kind, old, new) = match change {
            Change::Insert(new) => (ChangeKind::Insert, None, Some(new)),
            Change::Update { old, new } => (ChangeKind::Update, old, Some(new)),
            Change::Delete(old) => (ChangeKind::Delete, old, None),
            Change::Truncate(_) => unreachable!("no call empties a table"),
        };
        let [old, new] = [old, new].map(|row: Option<StoredRow<'_>>| {
            let (key, value) = row.unzip();
            [key, value].map(|bytes| Span::store(&mut self.values, bytes))
        });
        self.capture(description, kind, old, new);
    }

    /// Ends the running call, and either keeps what it did or undoes it. Nothing rests on the reads of a
    /// call that is undone, so its client must not be told what it found.
    #[inline]
    pub fn end_call(&mut self, keep: bool) {
        let (amendments, captured) = self.call_start;
        if keep {
            self.writing_calls += u32::from(self.call_writes);
            if let Some(last) = self.captured[captured..].last_mut() {
                last.ends_call = true;
            }
            self.undo.clear();
        } else {
            while let Some((at, used)) = self.undo.pop() {
                self.rows[at as usize].used = used;
            }
            self.amendments.truncate(amendments);
            self.captured.truncate(captured);
        }
        self.call_start = (self.amendments.len(), self.captured.len());
        self.call_writes = false;
        self.call += 1;
    }

    /// Undoes all the calls since the last commit, so that they can run again. The rows stay read.
    pub fn forget_calls(&mut self) {
        for row in &mut self.rows {
            (row.used, row.is_stale) = (Use::NONE, false);
        }
        self.undo.clear();
        self.amendments.clear();
        self.captured.clear();
        (self.call_start, self.writing_calls, self.call_writes) = ((0, 0), 0, false);
        self.checked = None;
    }

    /// About how much memory it takes.
    fn bytes(&self) -> usize {
        self.keys.capacity() + self.values.capacity() + self.rows.capacity() * 2 * size_of::<Row>()
    }

    #[inline]
    fn check_read(&mut self, row: GroupRow) -> Access<()> {
        let found = &mut self.rows[row.0 as usize];
        match found.stage {
            Stage::Read => Ok(()),
            Stage::Refused => Err(Unavailable::Refused),
            stage => {
                if found.purpose == Purpose::UncheckedWrite && stage != Stage::Cold {
                    found.purpose = Purpose::Read;
                }
                if stage == Stage::Located {
                    found.stage = Stage::Named;
                    self.named.push(row.0);
                }
                found.is_needed |= stage == Stage::Cold;
                Err(if stage == Stage::Cold { Unavailable::Cold } else { Unavailable::Unread })
            }
        }
    }

    #[inline]
    fn rely_on(
        &mut self,
        row: GroupRow,
        reliance: Reliance,
        columns: Columns,
    ) -> Access<Option<StoredRow<'_>>> {
        self.check_read(row)?;
        let used = self.change_use(row);
        used.rests_on = used.rests_on.max(reliance);
        used.read = used.read.union(columns);
        let row = &self.rows[row.0 as usize];
        Ok(row.value().of(&self.values).map(|value| (row.key(&self.keys).key, value)))
    }

    #[inline]
    fn write(
        &mut self,
        row: GroupRow,
        value: Option<&[u8]>,
        assigned: Columns,
        lock: Option<RowLock>,
    ) -> Access<&mut Use> {
        let found = &mut self.rows[row.0 as usize];
        let key = found.key(&self.keys).key;
        // Amendments that are repaired in the group's turn may take it somewhat past the bound.
        if self.is_read_only
            || self.values.len() + self.keys.len() > MAX_BYTES
            || value.is_some_and(|value| External::is_needed(key, value))
        {
            return Err(Unavailable::Refused);
        }
        if found.is_locked_out {
            return Err(Unavailable::Cold);
        }
        found.check_room(key, value)?;
        let call = self.call;
        let value = Span::store(&mut self.values, value);
        self.call_writes = true;
        let used = self.change_use(row);
        (used.value, used.is_written) = (value, true);
        used.changed = used.changed.union(assigned);
        if let Some(lock) = lock {
            used.want_lock(lock, call);
        }
        Ok(used)
    }

    #[inline]
    fn change_use(&mut self, row: GroupRow) -> &mut Use {
        let used = &mut self.rows[row.0 as usize].used;
        self.undo.push((row.0, *used));
        if let Some(checked) = self.checked {
            self.checked = (checked != Checked::Current).then_some(Checked::Stale);
        }
        used
    }

    fn capture(&mut self, of: &Description, kind: ChangeKind, old: [Span; 2], new: [Span; 2]) {
        let known = self.descriptions.iter().rposition(|known| Arc::ptr_eq(known, of));
        let description = known.unwrap_or_else(|| {
            self.descriptions.push(of.clone());
            self.descriptions.len() - 1
        }) as u32;
        self.captured.push(Captured { description, kind, old, new, ends_call: false });
    }
}
