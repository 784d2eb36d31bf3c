//! Why the archive could not do what was asked, sorted by what the caller does next.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The store failed several times, or refuses. The same call may succeed later.
    #[error("the archive cannot be reached: {0}")]
    Unavailable(String),
    /// The object is not there. If it was merged or has expired, a new catalog does without it.
    #[error("the archive's object {0} is missing")]
    Missing(String),
    /// The object, and what is wrong with it.
    #[error("the archive's object {0} is damaged: {1}")]
    Damaged(String, String),
    /// The operator has to give another key, or none.
    #[error("{0}")]
    Key(String),
    /// The archive does not hold what was asked for.
    #[error("{0}")]
    NotRestorable(String),
}

impl Error {
    /// Says whether one object is missing or damaged, which need not stop work on the others.
    pub(crate) fn is_of_an_object(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(..))
    }

    pub(crate) fn damaged(name: &str, why: impl ToString) -> Self {
        Self::Damaged(name.to_owned(), why.to_string())
    }
}
