//! What a group knows of one row: how far it has been read, and what the calls have done with it.

use super::{Access, Unavailable};
use crate::commit::RowKey;
use crate::transaction::rows::{Demand, Source};
use crate::tree::Hint;
use crate::{Columns, Purpose, RowLock, TreeId};

/// A range of one of the group's buffers, or no value at all.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Span {
    pub start: u32,
    pub length: u32,
}

impl Span {
    pub const NONE: Self = Self { start: 0, length: u32::MAX };

    #[inline]
    pub fn store(buffer: &mut Vec<u8>, bytes: Option<&[u8]>) -> Self {
        let Some(bytes) = bytes else { return Self::NONE };
        let start = buffer.len() as u32;
        buffer.extend_from_slice(bytes);
        Self { start, length: bytes.len() as u32 }
    }

    #[inline]
    pub fn of(self, buffer: &[u8]) -> Option<&[u8]> {
        self.is_some().then(|| &buffer[self.start as usize..][..self.length as usize])
    }

    #[inline]
    pub fn is_some(self) -> bool {
        self != Self::NONE
    }
}

/// How far a row has been read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    Named,
    Cold,
    /// There is a hint for a write, and the value is not known.
    Located,
    Read,
    Refused,
}

pub(super) struct Row {
    pub hash: u64,
    pub tree: TreeId,
    pub key: Span,
    pub purpose: Purpose,
    pub stage: Stage,
    /// Whether a call has found it cold.
    pub is_needed: bool,
    /// Whether it is cold, and a filter or a summary seems to have its key. Such a row is mostly a retry's, which
    /// stops at the first of them.
    pub is_repeat: bool,
    /// Whether a probe has been sent for it, and the group has not yet begun to wait for the answer.
    pub is_probed: bool,
    /// Whether the leaf itself must be read, since a blind write would not fit.
    pub needs_leaf: bool,
    /// Whether `committed` has changed since the row's amendments were made.
    pub is_stale: bool,
    pub hint: Hint,
    /// The row's value as of the group's snapshot, unless a later commit has written it. This and
    /// `source` mean something only at [`Stage::Read`].
    pub committed: Span,
    pub source: Source,
    /// The lock that the group has on it in the table.
    pub held: Option<RowLock>,
    /// Whether it has been brought up to date under a lock that keeps writers out.
    pub is_settled: bool,
    /// Whether another transaction has its lock, and the calls that want that are to try again soon.
    pub is_locked_out: bool,
    /// Its place among the group's `writes`, if it is written and those have been made.
    pub place: u32,
    pub used: Use,
}

/// What the calls so far have done with a row. Undoing a call puts an earlier copy back.
#[derive(Clone, Copy)]
pub(super) struct Use {
    /// The last value that was written, if `is_written`.
    pub value: Span,
    pub read: Columns,
    pub changed: Columns,
    pub lock: Option<RowLock>,
    /// The last call that wanted a lock on it, and whether an earlier one did too.
    pub locked_by: u32,
    pub is_shared: bool,
    /// The last call that wanted [`RowLock::Update`], and whether any call has written the row under its own such lock.
    pub update_locked_by: Option<u32>,
    pub is_key_updated: bool,
    /// Whether a call would have waited for another transaction's write of it, without locking it.
    pub awaits_writers: bool,
    pub rests_on: Reliance,
    pub is_written: bool,
    /// Whether it was written other than by an amendment.
    pub is_replaced: bool,
    pub is_deleted_once: bool,
    pub is_unchecked: bool,
}

/// How much of a row's committed version the calls' outcomes rest on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reliance {
    Nothing,
    Presence,
    Value,
}

impl Use {
    pub const NONE: Self = Self {
        value: Span::NONE,
        read: Columns::NONE,
        changed: Columns::NONE,
        lock: None,
        locked_by: 0,
        is_shared: false,
        update_locked_by: None,
        is_key_updated: false,
        awaits_writers: false,
        rests_on: Reliance::Nothing,
        is_written: false,
        is_replaced: false,
        is_deleted_once: false,
        is_unchecked: false,
    };

    #[inline]
    pub fn want_lock(&mut self, lock: RowLock, call: u32) {
        self.is_shared |= self.lock.is_some() && self.locked_by != call;
        (self.lock, self.locked_by) = (self.lock.max(Some(lock)), call);
        if lock == RowLock::Update {
            self.update_locked_by = Some(call);
        }
    }
}

impl Row {
    #[inline]
    pub fn key<'a>(&self, keys: &'a [u8]) -> RowKey<'a> {
        let key = &keys[self.key.start as usize..][..self.key.length as usize];
        RowKey { tree: self.tree, key, hash: self.hash }
    }

    #[inline]
    pub fn value(&self) -> Span {
        if self.used.is_written { self.used.value } else { self.committed }
    }

    /// Sends the row back to be read again if this write might split a leaf that has not been read.
    /// The wait is then the group's, and not the applier's.
    #[inline]
    pub fn check_room(&mut self, key: &[u8], value: Option<&[u8]>) -> Access<()> {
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
