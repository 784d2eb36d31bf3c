//! A table's rows in its trees. Here a row is one value for each of the relation's columns, by
//! [`crate::catalog::ColumnId`], with null for those that were dropped.

mod after;
mod backfill;
mod bulk;
mod commutative;
mod deferred;
mod foreign_key;
mod in_use;
mod layout;
mod long_key;
mod target;
pub(crate) mod verify;
mod violation;
mod write;

pub use after::AfterQueue;
pub use backfill::backfill_index;
pub use bulk::{TableReader, TableWriter, build_index, validate_foreign_key};
pub use commutative::{CommutativeColumn, CommutativeFormat, integer_range};
pub use deferred::{Deferred, DeferredMark};
pub use foreign_key::ActionPlans;
pub use in_use::{InUse, TablesInUse};
pub use layout::{Decoder, Layout};
pub use target::{Target, affected_generated};
pub use write::{Conflict, Writing};
