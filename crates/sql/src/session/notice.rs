//! Messages for the client that do not end the statement.

use ledgerline_value::SqlError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Debug,
    Log,
    Notice,
    Warning,
    /// Always sent, whatever `client_min_messages` says.
    Info,
}

#[derive(Clone, Debug)]
pub struct Notice {
    pub severity: Severity,
    pub fields: SqlError,
}

impl Severity {
    /// The least that a value of `client_min_messages` lets through.
    pub(crate) fn from_level(level: &str) -> Severity {
        match level {
            "error" => Severity::Info,
            "warning" => Severity::Warning,
            "notice" | "info" => Severity::Notice,
            "log" => Severity::Log,
            _ => Severity::Debug,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Severity::Debug => "DEBUG",
            Severity::Log => "LOG",
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
            Severity::Info => "INFO",
        }
    }
}
