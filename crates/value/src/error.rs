//! The error that a SQL client sees.

use std::fmt;
use std::ops::{Deref, DerefMut};

use ledgerline_memory::Exhausted;

use crate::state;

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// A five-character SQLSTATE. The constants are in [`crate::state`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SqlState(pub(crate) [u8; 5]);

impl SqlState {
    pub fn parse(code: &str) -> Option<SqlState> {
        let code: [u8; 5] = code.as_bytes().try_into().ok()?;
        code.iter().all(|c| c.is_ascii_digit() || c.is_ascii_uppercase()).then_some(SqlState(code))
    }

    /// Returns the state that PL/pgSQL calls `name`, such as `unique_violation`.
    pub fn from_condition_name(name: &str) -> Option<SqlState> {
        state::NAMED.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|&(_, s)| s)
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).expect("a SQLSTATE is ASCII")
    }

    /// Whether the error speaks of the moment and not of the request, so that another try may succeed: a
    /// conflict, a shortage, an interruption, a fault of storage, or a snapshot that is too old.
    pub fn is_passing(self) -> bool {
        matches!(&self.0[..2], b"40" | b"53" | b"57" | b"58" | b"72")
    }

    /// Whether this is `other`, or `other` names this one's whole class (it ends in `000`).
    pub fn is_within(self, other: SqlState) -> bool {
        self == other || (other.0[2..] == *b"000" && self.0[..2] == other.0[..2])
    }
}

impl fmt::Display for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for SqlState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

/// An error as a client will see it. It is one pointer wide, so that `Result<Value>` stays small,
/// and dereferences to its [`ErrorFields`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErrorFields {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// A byte offset into the statement's text, from 0. The wire wants characters, from 1.
    pub position: Option<u32>,
    /// The call stack, innermost first, one frame a line.
    pub context: Option<String>,
    pub schema: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    pub data_type: Option<String>,
    /// The function of PostgreSQL's that raises this error, where drivers act on its name.
    pub routine: Option<&'static str>,
    /// Whether no `EXCEPTION` block may catch it.
    pub escapes_handlers: bool,
    /// Set on the few errors that the server itself acts on. A client never sees it.
    pub reason: Option<Reason>,
}

/// Tells an error from others with the same SQLSTATE, and from one that a routine raises in its words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// No index matches an upsert's `ON CONFLICT`.
    NoArbiter,
    /// A `WITH` query reads another of its list that is not bound yet.
    UnboundWithQuery,
    /// An immutable function has reached a `NULLIF` of two kinds of date or timestamp.
    MixedNullIf,
    /// A routine wrote the message, which may therefore hold any value.
    Raised,
}

impl SqlError {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> SqlError {
        SqlError(Box::new(ErrorFields {
            state,
            message: message.into(),
            detail: None,
            hint: None,
            position: None,
            context: None,
            schema: None,
            table: None,
            column: None,
            constraint: None,
            data_type: None,
            routine: None,
            escapes_handlers: false,
            reason: None,
        }))
    }

    /// Makes the error 0A000, with the message "`feature` is not supported".
    #[cold]
    pub fn unsupported(feature: impl fmt::Display) -> SqlError {
        SqlError::new(state::FEATURE_NOT_SUPPORTED, format!("{feature} is not supported"))
    }

    #[cold]
    pub fn internal(message: impl Into<String>) -> SqlError {
        SqlError::new(state::INTERNAL_ERROR, message)
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> SqlError {
        self.detail = Some(detail.into());
        self
    }

    pub fn with_hint(mut self, hint: impl Into<String>) -> SqlError {
        self.hint = Some(hint.into());
        self
    }

    pub fn with_reason(mut self, reason: Reason) -> SqlError {
        self.reason = Some(reason);
        self
    }

    /// Points at the parser's `location`, unless that is unknown (negative) or one is set already.
    pub fn at(mut self, location: i32) -> SqlError {
        self.position = self.position.or(u32::try_from(location).ok());
        self
    }

    /// Adds an outer frame to the call stack.
    pub fn with_context(mut self, frame: impl Into<String>) -> SqlError {
        let frame = frame.into();
        self.context = Some(match self.context.take() {
            Some(inner) => format!("{inner}\n{frame}"),
            None => frame,
        });
        self
    }

    pub fn with_table(mut self, schema: impl Into<String>, table: impl Into<String>) -> SqlError {
        self.schema = Some(schema.into());
        self.table = Some(table.into());
        self
    }

    pub fn with_column(mut self, column: impl Into<String>) -> SqlError {
        self.column = Some(column.into());
        self
    }

    pub fn with_constraint(mut self, constraint: impl Into<String>) -> SqlError {
        self.constraint = Some(constraint.into());
        self
    }
}

impl ErrorFields {
    /// Returns roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        let ErrorFields {
            state: _,
            message,
            position: _,
            routine: _,
            escapes_handlers: _,
            reason: _,
            detail,
            hint,
            context,
            schema,
            table,
            column,
            constraint,
            data_type,
        } = self;
        let texts = [detail, hint, context, schema, table, column, constraint, data_type]
            .into_iter()
            .flatten();
        size_of::<ErrorFields>() + message.len() + texts.map(String::len).sum::<usize>()
    }
}

impl From<Exhausted> for SqlError {
    #[cold]
    fn from(Exhausted { limit_bytes }: Exhausted) -> SqlError {
        let megabytes = limit_bytes >> 20;
        SqlError::new(state::OUT_OF_MEMORY, "out of memory")
            .with_detail(format!("This node's {megabytes} MB of memory for clients are used up."))
            .with_hint("Do less at once, or retry when other sessions have finished.")
    }
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for SqlError {}

/// `error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")` makes a [`SqlError`].
#[macro_export]
macro_rules! error {
    ($state:ident, $($message:tt)+) => {
        $crate::SqlError::new($crate::state::$state, format!($($message)+))
    };
}

/// Returns early with an [`error!`].
#[macro_export]
macro_rules! bail {
    ($state:ident, $($message:tt)+) => {
        return Err($crate::error!($state, $($message)+))
    };
}
