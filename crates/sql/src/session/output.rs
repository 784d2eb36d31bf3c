//! What a session needs from the connection that it serves.

use std::fmt;

use ledgerline_engine::Ticket;
use ledgerline_memory::meter::Filling;
use ledgerline_planner::{Command, ResultColumn};
use ledgerline_value::{self as value, Result, Value, error, wire};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::Notice;

/// Where a session writes its replies. Writing only buffers them: they may leave once the
/// connection has a [`Clearance`] for them, and that clearance's ticket is ready (R2).
pub trait Output: Send {
    fn describe(&mut self, columns: &[ResultColumn], formats: &Formats);
    fn row(
        &mut self,
        env: &value::Context,
        columns: &[ResultColumn],
        formats: &Formats,
        row: &[Value],
    ) -> Result<()>;
    fn complete(&mut self, tag: &Tag);
    fn notice(&mut self, notice: &Notice);
    fn notification(&mut self, sender: i32, channel: &str, payload: &str);

    /// Whether enough is written down that it should be released before more is.
    fn is_full(&self) -> bool;
    /// Hands over all that is written down, then waits until there is room for more.
    fn release(&mut self, clearance: Clearance) -> impl Future<Output = Result<()>> + Send;

    fn start_copy(&mut self, from_client: bool, binary: bool, columns: usize);
    /// Starts a `COPY` in both directions, as a replication stream is.
    fn start_copy_both(&mut self);
    fn copy_out(&mut self, data: &[u8]) -> Result<()>;
    fn end_copy_out(&mut self);
    /// Appends the client's next piece of data; false once it has sent all.
    fn copy_in(&mut self, data: &mut Vec<u8>) -> impl Future<Output = Result<bool>> + Send;
}

/// What a run of replies must wait for before it may be sent to the client.
#[derive(Default)]
pub struct Clearance {
    pub ticket: Ticket,
    /// Whether `ticket` is that of a commit, which no earlier clearance has.
    pub has_commit: bool,
    /// Whether their request has ordered a commit. If they then cannot be sent, the only error that
    /// may take their place is that the outcome is unknown.
    pub follows_commit: bool,
    /// When their statement's timeout ends the wait.
    pub deadline: Option<Instant>,
    /// Whether a cancel or a timeout has ended their statement, so that the client waits no longer.
    pub is_canceled: bool,
}

/// Which values are in binary. As on the wire, no flag means all text, one flag applies to all, and
/// otherwise there is one for each value.
#[derive(Clone, Debug, Default)]
pub struct Formats(pub SmallVec<[bool; 16]>);

/// How a statement ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Tag {
    /// There was no statement.
    Empty,
    /// The portal gave as many rows as were asked for.
    Suspended,
    Counted(&'static str, u64),
    Plain(&'static str),
    Other(String),
}

impl Formats {
    #[inline]
    pub fn is_binary(&self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()).is_some_and(|binary| *binary)
    }

    pub(crate) fn suits(&self, count: usize) -> bool {
        self.0.len() <= 1 || self.0.len() == count
    }
}

pub(crate) fn verb(command: Command) -> &'static str {
    match command {
        Command::Select => "SELECT",
        Command::Insert => "INSERT",
        Command::Update => "UPDATE",
        Command::Delete => "DELETE",
        Command::Merge => "MERGE",
        Command::Truncate => "TRUNCATE",
        Command::Explain => "EXPLAIN",
    }
}

impl Tag {
    pub(crate) fn of(command: Command, count: u64) -> Tag {
        match command {
            Command::Explain => Tag::Plain("EXPLAIN"),
            Command::Insert => Tag::Counted("INSERT 0", count),
            other => Tag::Counted(verb(other), count),
        }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Tag::Empty | Tag::Suspended => Ok(()),
            Tag::Counted(verb, count) => write!(f, "{verb} {count}"),
            Tag::Plain(tag) => f.write_str(tag),
            Tag::Other(tag) => f.write_str(tag),
        }
    }
}

/// Appends a row as the body of a `DataRow` message.
pub fn write_row(
    body: &mut Vec<u8>,
    env: &value::Context,
    columns: &[ResultColumn],
    formats: &Formats,
    row: &[Value],
) -> Result<()> {
    /// A row may have this many bytes, as in PostgreSQL. The limit keeps a message's length within
    /// its 31 bits.
    const MAX_ROW_BYTES: usize = 1 << 30;
    let (row_start, mut memory) = (body.len(), Filling::default());
    body.extend((row.len() as u16).to_be_bytes());
    for (index, (value, column)) in row.iter().zip(columns).enumerate() {
        body.extend((-1i32).to_be_bytes());
        let start = body.len();
        match value {
            Value::Null => continue,
            _ if formats.is_binary(index) => wire::write_binary(&column.ty, value, body)?,
            _ => wire::write_result(env, value, body)?,
        }
        if body.len() - row_start > MAX_ROW_BYTES {
            return Err(error!(PROGRAM_LIMIT_EXCEEDED, "a result row exceeds 1 GB"));
        }
        // Columns may share one large value, so the row can be far larger written out.
        memory.cover(body.len() - row_start)?;
        let length = (body.len() - start) as u32;
        body[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}
