//! A transaction's characteristics, as in `BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY`.

use ledgerline_engine::Isolation;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Modes {
    pub isolation: IsolationLevel,
    pub read_only: bool,
    pub deferrable: bool,
}

/// The level that the client asked for. `READ UNCOMMITTED` is shown as such, but runs as `READ COMMITTED`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IsolationLevel {
    ReadUncommitted,
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

impl IsolationLevel {
    pub const fn name(self) -> &'static str {
        match self {
            Self::ReadUncommitted => "read uncommitted",
            Self::ReadCommitted => "read committed",
            Self::RepeatableRead => "repeatable read",
            Self::Serializable => "serializable",
        }
    }

    fn named(name: &str) -> Option<Self> {
        [Self::ReadUncommitted, Self::ReadCommitted, Self::RepeatableRead, Self::Serializable]
            .into_iter()
            .find(|level| level.name() == name)
    }

    pub(crate) fn in_engine(self) -> Isolation {
        match self {
            Self::ReadUncommitted | Self::ReadCommitted => Isolation::ReadCommitted,
            Self::RepeatableRead => Isolation::RepeatableRead,
            Self::Serializable => Isolation::Serializable,
        }
    }
}

impl Modes {
    /// `name` is one of the three `transaction_…` settings, and `value` has been normalized.
    pub fn set(&mut self, name: &str, value: &str) {
        match name {
            "transaction_read_only" => self.read_only = value == "on",
            "transaction_deferrable" => self.deferrable = value == "on",
            _ => self.isolation = IsolationLevel::named(value).unwrap_or(self.isolation),
        }
    }
}
