//! Transactions over ordered byte keys, kept in B+trees whose pages live in the volume.
//!
//! Start at [`Engine`], [`Client`] and [`Transaction`].
//!
#![doc = include_str!("../README.md")]
// The simulator runs this crate, so nothing in it may reach around `Host` (clippy.toml).
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod cache;
mod changes;
mod client;
mod columns;
mod commit;
mod counters;
mod engine;
mod error;
mod escrow;
mod lock;
mod roles;
mod spill;
mod spin;
mod stages;
#[cfg(feature = "testing")]
pub mod testing;
mod transaction;
mod tree;
pub mod usage;
mod view;

pub use changes::{
    COMMIT_SPACING, Change, ChangeBlock, ChangedCommit, Description, Overflow, Run, StoredRow,
    Truncation,
};
pub use client::{Client, FAILOVER_WAIT};
pub use columns::Columns;
pub use commit::Ticket;
pub use engine::{Config, Engine, Role, Stats};
pub use error::{Error, Result};
pub use escrow::{Amount, Increment, Incremented, MAX_UNITS, RowFormat};
pub use lock::{LockInfo, LockMode, LockName, LockWait, RowLock, Wait};
pub use transaction::{
    Checked, Counter, Cursor, Followed, Foreseen, ForkReads, Group, GroupRow, Increments,
    Isolation, Loader, Readiness, Savepoint, StepMark, Transaction, Unavailable,
};
pub use tree::{
    BadPage, Direction, FirstColumn, KeyPrefetch, MAX_KEY_BYTES, MAX_VALUE_BYTES, Purpose, Stretch,
    Stride, TreeId, TreeSize, maps_space, spread,
};
pub use view::Snapshot;

/// A row's value. Short ones need no allocation.
pub type Blob = smallvec::SmallVec<[u8; 64]>;

type Key = smallvec::SmallVec<[u8; 24]>;

/// Keeps a value that many cores write off its neighbours' cache lines.
#[derive(Default)]
#[repr(align(64))]
struct Padded<T>(T);

impl<T> std::ops::Deref for Padded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Waits until `ready` gives an answer. Whatever changes that answer must notify all of `signal`'s
/// waiters afterwards.
async fn wait_until<T>(signal: &tokio::sync::Notify, mut ready: impl FnMut() -> Option<T>) -> T {
    loop {
        let notified = signal.notified();
        if let Some(answer) = ready() {
            return answer;
        }
        notified.await;
    }
}
