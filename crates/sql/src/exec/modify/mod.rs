//! A table's rows in its trees. Here a row is one value for each of the relation's columns, by
//! [`ledgerline_catalog::ColumnId`], with null for those that were dropped.

mod after;
mod arbiters;
mod bulk;
mod capture;
mod deferred;
pub mod foreign_key;
mod in_use;
pub(crate) mod index;
mod policy;
mod replicated;
mod row;
mod violation;

pub use self::index::backfill::Backfill;
pub use self::index::build::{build_index, index_needs_session, move_rows, prefill_index};
pub use self::index::entry_sums::EntrySums;
pub use self::index::faults::Faults;
pub use self::index::old_entry::EntriesByRow;
pub use after::AfterQueue;
pub use bulk::{
    RowEncoder, TableReader, TableWriter, confirm_unreferenced, spill_load, validate_foreign_key,
};
pub use capture::{change_of, record_truncation};
pub use deferred::{Deferred, DeferredMark};
pub use foreign_key::ActionPlans;
pub use in_use::{InUse, TablesInUse};
pub use policy::{Checked, check_policies};
pub use replicated::ReplicatedTable;
pub use row::{
    Conflict, Entry, ROW_IDS, Writing, can_insert_at_once, columns_differ, computed_columns,
    delete_row, encode_hidden_key, fire_before_row, fire_before_statement, index_entry,
    index_entry_at_once, insert_row, insert_row_at_once, may_change, move_row_out, next_row_id,
    prepare_row, prepare_row_at_once, queue_after_statement, route, row_of_entry, take_trigger_row,
    trigger_applies, update_row,
};
pub use violation::outside_view;
