//! What a node counts and logs of its sessions' work, and the views that show it.
//!
//! A statement counts in its own session's memory (`tally`). When it ends, that is added to the
//! totals of the thread that it ran on (`totals`). Only a reader brings the threads' totals together,
//! so no cache line moves between cores for a request. Nothing here is stored in the volume.

mod blockers;
mod groups;
mod locks;
mod log;
mod overview;
pub(crate) mod progress;
mod tally;
mod text;
mod totals;
mod views;

use ledgerline_value::panics::Mutex;

pub use self::blockers::{Blocker, Waiter};
pub(crate) use self::groups::{GroupTally, StatementTally, note_obstacle};
pub(crate) use self::locks::{awaited_locks, wait_event};
pub(crate) use self::log::{log_nested_change_of_rights, log_role_taken};
pub use self::overview::{Overview, TableSize, TopStatement};
pub(crate) use self::tally::{Tally, TreeEvent};
pub(crate) use self::text::{Label, for_log};
use crate::system_object::{Function, SystemRelation};

#[derive(Default)]
pub(crate) struct Monitor {
    counts: totals::Counts,
    failure_lines: log::Allowance,
    slow_lines: log::Allowance,
    /// As of the last sample, those with most waiters first.
    blockers: Mutex<Vec<Blocker>>,
    sizes: Mutex<overview::Sizes>,
}

pub(crate) fn relations() -> impl Iterator<Item = SystemRelation> {
    views::relations().into_iter().chain([locks::relation(), groups::relation()])
}

pub(crate) fn functions() -> impl Iterator<Item = Function> {
    views::functions().into_iter().chain(locks::functions())
}
