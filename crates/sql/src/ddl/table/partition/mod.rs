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

pub(in crate::ddl) use attach::{attach, attach_index, join, note_new_members, start_partition};
pub(in crate::ddl) use definition::{confirm_routable, key};
pub(in crate::ddl) use detach::detach;
pub(in crate::ddl) use inherit::pass_down;
pub(in crate::ddl) use rules::{
    check_index, check_own, check_rename, check_twins, partitions_to_alter, settle_new_indexes,
};
