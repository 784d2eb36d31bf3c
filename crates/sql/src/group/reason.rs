//! Why a call leaves its group.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    Error,
    Row,
    Size,
    Replies,
    Space,
    Time,
    SlowCalls,
    Timeout,
    UnusedLock,
    Names,
    Step,
    KeyChange,
    Domain,
    Record,
    Merge,
    Parameter,
    Canceled,
    Follows,
    Catalog,
    TableLock,
    NotWriter,
    NewTerm,
    SlowStorage,
    Fetches,
    Contention,
    Overloaded,
    Engine,
    GivenUp,
    Bug,
}

/// What a call's leaving says of the calls that will come after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Calls like it may leave too. If they keep doing so, they had better not join groups.
    Call,
    /// Its connection's calls hold up the lane, and should stay out of groups at once.
    SlowCalls,
    /// The node is behind. That is when it can least afford to run calls one by one, so the next are grouped all the same.
    Backlog,
}

impl Reason {
    pub fn cause(self) -> Cause {
        match self {
            Reason::SlowCalls => Cause::SlowCalls,
            Reason::SlowStorage | Reason::Overloaded | Reason::GivenUp => Cause::Backlog,
            _ => Cause::Call,
        }
    }

    /// The words of `ledgerline_grouped_statements`.
    pub fn as_str(self) -> &'static str {
        match self {
            Reason::Error => "it failed",
            Reason::Row => "a row was locked, busy or too long",
            Reason::Size => "it had too many rows, or too long a value",
            Reason::Replies => "its connection had too many bytes of replies in the group",
            Reason::Space => "storage was short of free space",
            Reason::Time => "its group took too long",
            Reason::SlowCalls => "the calls before it in its pipeline were slow",
            Reason::Timeout => "its statement_timeout was about to run out",
            Reason::UnusedLock => "it locked rows that its query may not have come to",
            Reason::Names => "it looked up an object's name",
            Reason::Step => "it came to a step that a group cannot run",
            Reason::KeyChange => "it changed a primary key, or one that a foreign key refers to",
            Reason::Domain => {
                "a domain's check failed, or called a user's function or a volatile one"
            }
            Reason::Record => "a record had other fields than was expected",
            Reason::Merge => "it merged the rows of several partitions",
            Reason::Parameter => "a parameter was bad or long",
            Reason::Canceled => "it was canceled",
            Reason::Follows => "an earlier call of its connection left",
            Reason::Catalog => "the catalog had changed",
            Reason::TableLock => "a table was locked",
            Reason::NotWriter => "the node was not the writer",
            Reason::NewTerm => "the writer had changed",
            Reason::SlowStorage => "storage was slow",
            Reason::Fetches => "its rows took too many fetches",
            Reason::Contention => "its rows kept changing",
            Reason::Overloaded => "its commit would have had to wait for those in flight",
            Reason::Engine => "the node could not commit a group",
            Reason::GivenUp => "its group was given up",
            Reason::Bug => "it met an internal error",
        }
    }
}
