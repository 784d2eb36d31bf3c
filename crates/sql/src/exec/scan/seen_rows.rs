//! Keeping a scan from giving a row twice, through an index in which rows may have left entries behind.
//!
//! Under an index on `f(a) WHERE f(a) > 0`, a row that is deleted after `f` was replaced keeps its entry.
//! A new row with the same primary key then has two. So a scan of such an index remembers its rows' keys.

use std::collections::BTreeSet;

use crate::Context;
use crate::exec::spill::memory::Budget;

/// What remembering a row takes, beside its key.
const ROW_BYTES: usize = 48;

pub(super) struct SeenRows {
    keys: BTreeSet<Box<[u8]>>,
    memory: Budget,
}

impl SeenRows {
    pub fn new(cx: &Context) -> SeenRows {
        SeenRows { keys: BTreeSet::new(), memory: Budget::new(cx) }
    }

    /// Notes a row, and tells whether it was noted before. Most such indexes are sound, so a scan that has
    /// no more memory goes on without noting further rows, and does not fail.
    pub fn repeats(&mut self, row_key: &[u8]) -> bool {
        if self.keys.contains(row_key) {
            return true;
        }
        let bytes = ROW_BYTES + row_key.len();
        if self.memory.stretch(bytes) {
            self.keys.insert(row_key.into());
        } else {
            self.memory.release(bytes);
        }
        false
    }
}
