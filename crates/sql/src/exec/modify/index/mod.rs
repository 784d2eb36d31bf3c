//! Keeping a table's indexes equal to its rows, and building new ones.

pub(super) mod backfill;
pub(super) mod build;
pub(super) mod entry_sums;
pub(super) mod faults;
pub(super) mod gin;
pub(super) mod old_entry;
