//! DDL for partitioned tables.
//!
//! A partition is a whole table, with its own copy of each of its parent's columns, checks, indexes,
//! foreign keys and row triggers. `inherit.rs` makes the copies that are missing, whether the
//! partition is new or its parent has gained something. They are dropped as dependents of their
//! originals, and `rules.rs` refuses whatever else would make the two differ.

mod attach;
mod definition;
mod detach;
mod inherit;
mod rules;

pub(super) use attach::{attach, attach_index, join, note_new_members, start_partition};
pub(super) use definition::{confirm_routable, key};
pub(super) use detach::detach;
pub(super) use inherit::pass_down;
pub(super) use rules::{
    check_index, check_own, check_rename, check_twins, partitions_to_alter, settle_new_indexes,
};
