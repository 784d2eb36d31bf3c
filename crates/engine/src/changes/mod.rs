//! The change log: the rows that commits changed, in commit order, kept in the volume for consumers.
//!
//! A transaction records its changes (`transaction/changes.rs`), and its commit carries them. The
//! applier appends them to a built-in tree in the commit's own batch (`append.rs`), so a cut keeps
//! both or neither. The engine knows nothing of what rows mean: each comes with a [`Description`].
//!
//! A *position* is a batch's LSN plus the bytes of all changes up to it. So it rises with every
//! batch at no cost, and each change has one of its own. A short commit is padded to [`COMMIT_SPACING`].

mod append;
mod format;

pub(crate) use append::Appender;
pub use format::{
    COMMIT_SPACING, Change, ChangeBlock, ChangedCommit, Description, Overflow, Run, StoredRow,
    Truncation,
};
pub(crate) use format::{Recorded, block_key, decode_length};
