//! Running many connections' calls as one transaction. This crate's README argues that it is right.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::DatabaseId;
use ledgerline_engine::Ticket;
use ledgerline_planner::ResultColumn;
use ledgerline_value::{self as value, Oid, Value};

use crate::session::{Backend, Formats, Session, SharedState, Statement, Tag};
pub use crate::settings::GroupCalls;

/// A client's statement that can run in a group. It is tied to the catalog, the role and the settings
/// of the session that gave it, and its calls leave their groups once that catalog is out of date.
#[derive(Clone)]
pub struct GroupCall {
    statement: Arc<Statement>,
    database: DatabaseId,
}

impl GroupCall {
    /// The result's columns, if it has rows.
    pub fn columns(&self) -> Option<&[ResultColumn]> {
        self.statement.columns()
    }

    /// A group has the calls of one database.
    pub fn database(&self) -> DatabaseId {
        self.database
    }

    /// Whether it may write or lock, and so needs the writer.
    pub fn modifies(&self) -> bool {
        true
    }

    pub fn is_same_as(&self, other: &GroupCall) -> bool {
        Arc::ptr_eq(&self.statement, &other.statement)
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

impl Session {
    #[inline]
    pub fn group_calls(&self) -> GroupCalls {
        self.cx.session.settings.group_calls
    }

    /// Gives the prepared statement `name`, if it can run in a group now. The answer holds until the
    /// session handles a message in the ordinary way.
    pub fn group_call(&mut self, _name: &str) -> Option<GroupCall> {
        None
    }

    /// Does the same for the text and the types of a Parse, or for a query string, which has no types.
    /// It finds only what this thread has compiled already, and changes nothing.
    pub fn group_text(&mut self, _text: &str, _types: &[Oid]) -> Option<GroupCall> {
        None
    }

    /// How long a call's reply may wait for storage.
    pub fn group_timeout(&self) -> Option<Duration> {
        self.cx.session.settings.statement_timeout
    }

    /// Call when a group has answered a call, before the session handles a later message. Of several
    /// such calls it needs only the last, and the last that was not [`Sent::Prepared`].
    pub fn note_grouped(&mut self, _call: &GroupCall, _sent: Sent) {}
}

/// What a call gave in its group. It may be sent once the group's ticket is ready (R2).
pub struct Answer<'a> {
    /// For writing the values as text.
    pub env: &'a value::Context,
    pub columns: Option<&'a [ResultColumn]>,
    values: &'a [Value],
    pub tag: Tag,
}

impl<'a> Answer<'a> {
    pub fn rows(&self) -> impl Iterator<Item = &'a [Value]> + use<'a> {
        self.values.chunks_exact(self.columns.map_or(1, <[_]>::len))
    }
}

/// Runs one group after another.
pub struct GroupRunner {
    calls: usize,
}

impl GroupRunner {
    pub fn new(_node: &Arc<SharedState>) -> GroupRunner {
        GroupRunner { calls: 0 }
    }

    /// Starts the next group.
    pub fn clear(&mut self) {
        self.calls = 0;
    }

    /// Adds a call, and returns its number, which counts from zero. One connection's calls must be added in
    /// their order. A call leaves if its parameters or formats are wrong, or if the first is of another database.
    pub fn add(
        &mut self,
        _call: &GroupCall,
        _caller: &Arc<Backend>,
        _params: &[Option<&[u8]>],
        [_param_formats, _result_formats]: [&Formats; 2],
    ) -> usize {
        self.calls += 1;
        self.calls - 1
    }

    /// Runs the calls, and orders their commit. It cannot fail: a call that has any trouble leaves.
    pub async fn run(&mut self) -> Ticket {
        Ticket::default()
    }

    /// `None` if the call has left the group, as have its connection's later calls. Nothing of them remains,
    /// and they must be run in the ordinary way.
    pub fn answer(&self, _number: usize) -> Option<Answer<'_>> {
        None
    }
}
