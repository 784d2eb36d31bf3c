//! Running many connections' calls as one transaction. This crate's README argues that it is right.
//!
//! A call is one statement that is a transaction of its own, such as `SELECT pay_ride($1, $2, …)`.
//! `compile/` decides what of it a group can run. `machine/` runs that against the engine's
//! [`Group`](ledgerline_engine::Group), and `runner.rs` takes a group from its calls to its commit.

mod calls;
mod clock;
mod compile;
mod intake;
mod limits;
mod machine;
mod reason;
mod registry;
mod rests;
mod runner;
#[cfg(test)]
mod tests;
mod turns;
mod wave;

use std::sync::Arc;

use ledgerline_catalog::{DatabaseId, Oid};
use ledgerline_planner::plan::Op;
use ledgerline_planner::{Body, ResultColumn};
use ledgerline_value as value;

pub(crate) use self::compile::{Compiled, is_repeatable, obstacle};
pub use self::intake::Intake;
pub(crate) use self::limits::{MAX_PASS, PassTimers};
pub(crate) use self::machine::MAX_WORK;
pub use self::reason::Cause;
pub(crate) use self::reason::Reason;
pub(crate) use self::registry::{Grouping, Registry, compiled_for};
pub use self::runner::GroupRunner;
use crate::session::{Statement, Tag};
pub use crate::settings::GroupCalls;

/// A client's statement that can run in a group. It is tied to the catalog, the role and the settings
/// of the session that gave it, and its calls leave their groups once that catalog is out of date.
#[derive(Clone)]
pub struct GroupCall {
    pub(crate) statement: Arc<Statement>,
    pub(crate) compiled: Arc<Compiled>,
}

impl GroupCall {
    /// The result's columns, if it has rows.
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.compiled.kind.columns()
    }

    /// A group has the calls of one database.
    pub fn database(&self) -> DatabaseId {
        self.compiled.database
    }

    /// Whether it may write or lock, and so needs the writer.
    pub fn modifies(&self) -> bool {
        self.compiled.needs.modifies
    }

    /// Whether groups have served it badly of late, so that only `always` should group it.
    #[inline]
    pub fn is_resting(&self) -> bool {
        self.compiled.rests.is_resting(value::datetime::now)
    }

    /// Whether it has the same effects however few of its rows the client fetches.
    pub fn may_be_cut_short(&self) -> bool {
        let compile::Entry::Plan(sql) = &self.compiled.entry else { return true };
        match sql.plan.body() {
            Body::Query(node) if self.modifies() => {
                matches!(&node.op, Op::Values(rows) if rows.len() == 1)
            }
            Body::Query(_) | Body::Write(_) => true,
        }
    }
}

/// How a client sent a call, which decides what becomes of its unnamed prepared statement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sent {
    /// By a Bind of a statement that was prepared earlier.
    Prepared,
    /// By a Parse of the unnamed statement, and a Bind of that.
    Parsed,
    /// As a query string.
    Query,
}

/// What has become of a call. Its connection's later calls in the group have fared no better.
pub enum Fate<'a> {
    Answered(Answer<'a>),
    /// It waits for [`GroupRunner::resume`].
    Parked,
    /// Nothing of it remains, and it must be run in the ordinary way.
    Left(Cause),
}

/// What a call gave in its group. It may be sent once the ticket of the wave that ran it is ready (R2).
pub struct Answer<'a> {
    pub columns: Option<&'a [ResultColumn]>,
    /// Each row's length, and then its bytes.
    rows: &'a [u8],
    pub tag: Tag,
    /// Whether its transaction has changed any row.
    pub has_written: bool,
}

impl<'a> Answer<'a> {
    /// Gives each row as [`crate::session::write_row`] has written it.
    #[inline]
    pub fn rows(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut rest = self.rows;
        std::iter::from_fn(move || {
            let (length, after) = rest.split_first_chunk()?;
            let (row, after) = after.split_at(u32::from_ne_bytes(*length) as usize);
            rest = after;
            Some(row)
        })
    }
}

/// The last value of each sequence, by its oid and lap, with the one that was drawn last at the end.
pub(crate) type Draws = Vec<((Oid, u32), i64)>;
