//! Transactions over ordered byte keys, kept in B+trees whose pages live in the volume.
#![allow(unused)]

mod error;

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

pub use error::{Error, Result};
use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::port::{Compute, Log, Pages};
use ledgerline_log::{Lsn, PageId, ReadPoint, Record};

pub const MAX_KEY_BYTES: usize = 2700;
pub const MAX_VALUE_BYTES: usize = 200 << 20;

/// A row's value. Short ones need no allocation.
pub type Blob = smallvec::SmallVec<[u8; 64]>;

/// Names a tree. Never used twice. To a snapshot from before its creation, a tree is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TreeId(pub u64);
impl TreeId {
    /// Exists, empty, in a new volume.
    pub const CATALOG: Self = Self(1);
}

#[derive(Clone, Debug)]
pub struct Config {
    pub cache_bytes: usize,
}
impl Default for Config {
    fn default() -> Self {
        Self { cache_bytes: 1 << 30 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Has no read point yet, or was deposed.
    Starting,
    Replica,
    Writer,
}

/// Counters run from the start of the process.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub commits: u64,
    pub batches: u64,
    pub log_bytes: u64,
    pub cache_misses: u64,
    pub cached_bytes: u64,
    pub lock_waits: u64,
    pub deadlocks: u64,
    pub refused_commits: u64,
    /// Ordered, and not yet durable.
    pub commits_in_flight: u64,
}

pub struct Engine;
impl Engine {
    pub fn new(host: Host, config: Config, pages: Arc<dyn Pages>) -> Arc<Self> {
        todo!()
    }
    /// One for each connection. `label` names it in [`Engine::locks`].
    pub fn connect(self: &Arc<Self>, label: i32) -> Client {
        todo!()
    }
    pub fn host(&self) -> &Host {
        todo!()
    }
    pub fn role(&self) -> Role {
        todo!()
    }
    /// How stale reads may be: zero on the writer, `None` if unknown.
    pub fn lag(&self) -> Option<Duration> {
        todo!()
    }
    /// Whether a statement would be served now.
    pub fn check_readable(&self) -> Result<()> {
        todo!()
    }
    /// The newest durable batch that reads here include.
    pub fn position(&self) -> Lsn {
        todo!()
    }
    /// Waits until reads include `lsn`; `Stale` after `limit`.
    pub async fn wait_for(&self, lsn: Lsn, limit: Duration) -> Result<()> {
        todo!()
    }
    pub fn stats(&self) -> Stats {
        todo!()
    }
    /// Named locks, and row locks that somebody waits for.
    pub fn locks(&self) -> Vec<LockInfo> {
        todo!()
    }
}
impl Compute for Engine {
    fn skip(&self, to: ReadPoint, changed: Option<&[PageId]>) {
        todo!()
    }
    fn follow(&self, to: ReadPoint, records: &[Record<'_>]) {
        todo!()
    }
    fn fresh(&self, as_of: Instant) {
        todo!()
    }
    fn lead(&self, log: Arc<dyn Log>, first: Lsn) {
        todo!()
    }
    fn durable(&self, point: ReadPoint) {
        todo!()
    }
    fn leased(&self, until: Instant) {
        todo!()
    }
    fn drain(&self) -> BoxFuture<'static, ()> {
        todo!()
    }
    fn depose(&self) {
        todo!()
    }
}

/// One connection, with one transaction at a time. Dropping it frees its session locks.
#[derive(Clone)]
pub struct Client;
impl Client {
    pub fn engine(&self) -> &Arc<Engine> {
        todo!()
    }
    /// Cheap, and takes no snapshot yet.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        todo!()
    }
    /// From any task, on a clone: lock waits, scans and long writes fail with `Cancelled` until
    /// `clear_cancel`.
    pub fn cancel(&self) {
        todo!()
    }
    pub fn clear_cancel(&self) {
        todo!()
    }
    pub fn set_lock_timeout(&self, limit: Option<Duration>) {
        todo!()
    }
    /// A position that covers all that this client has seen or committed.
    pub async fn position(&self) -> Result<Lsn> {
        todo!()
    }
    /// Held until unlocked as many times, whatever becomes of transactions.
    pub async fn lock_for_session(&self, name: LockName, mode: LockMode, wait: Wait) -> Result<()> {
        todo!()
    }
    /// False if it was not held.
    pub fn unlock_for_session(&self, name: LockName, mode: LockMode) -> bool {
        todo!()
    }
    pub fn unlock_all_for_session(&self) {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// PostgreSQL's table lock modes, with its conflicts. On tables the first three are nearly free.
/// Advisory locks use `Share` and `Exclusive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockMode {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowLock {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LockName {
    /// A table, or anything else that the catalog numbers.
    Object(u64),
    /// `space` tells the one-argument form from the two-argument form.
    Advisory { space: u8, key: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Block,
    /// Fails with `LockNotAvailable`, which harms nothing: SKIP LOCKED just goes on.
    No,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockInfo {
    /// `None` for a row.
    pub name: Option<LockName>,
    pub client: i32,
    pub mode: LockMode,
    pub granted: bool,
}

/// What one statement sees: others' commits up to a point, and its own transaction's earlier writes.
#[derive(Clone)]
pub struct Snapshot;
impl Snapshot {
    /// Two snapshots of one process with equal versions see the same committed catalog tree. A
    /// later state has a higher version.
    pub fn catalog_version(&self) -> u64 {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

#[derive(Clone, Copy, Debug)]
pub struct Savepoint;

/// The state of a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counter {
    pub last: i64,
    pub called: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TreeSize {
    pub rows: u64,
    pub pages: u64,
}

/// Dropping it rolls it back. Every future but `commit`'s may be dropped at any point.
pub struct Transaction;
impl Transaction {
    pub fn client(&self) -> &Client {
        todo!()
    }
    pub fn isolation(&self) -> Isolation {
        todo!()
    }
    /// Only before the first statement.
    pub fn set_isolation(&mut self, isolation: Isolation) {
        todo!()
    }
    /// `ReadOnly` unless the transaction began on the writer.
    pub fn check_writable(&self) -> Result<()> {
        todo!()
    }
    pub fn has_writes(&self) -> bool {
        todo!()
    }

    /// The snapshot for a new statement, nested or not. It sees this transaction's writes so far,
    /// and no later ones. Cheap. Take table locks first.
    pub fn statement(&mut self) -> Result<Snapshot> {
        todo!()
    }
    /// The newest commits at any isolation level: for foreign keys, the catalog and index builds.
    pub fn latest(&mut self) -> Result<Snapshot> {
        todo!()
    }

    pub async fn get(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        key: &[u8],
    ) -> Result<Option<Blob>> {
        todo!()
    }
    pub fn scan(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        low: Bound<&[u8]>,
        high: Bound<&[u8]>,
        direction: Direction,
    ) -> Cursor {
        todo!()
    }

    /// Locks a row and returns its newest value, own writes included; `None`, and no lock, if there
    /// is no such row. Above READ COMMITTED, fails if it changed since the snapshot. An UPDATE by
    /// primary key needs no `get` first.
    pub async fn lock_row(
        &mut self,
        tree: TreeId,
        key: &[u8],
        mode: RowLock,
        wait: Wait,
    ) -> Result<Option<Blob>> {
        todo!()
    }
    /// Whether this transaction wrote the key after `snapshot` was taken.
    pub fn wrote_since(&self, snapshot: &Snapshot, tree: TreeId, key: &[u8]) -> bool {
        todo!()
    }
    /// Inserts and returns `None`, or returns the value that is already there, unlocked. Waits for
    /// other writers of the key.
    pub async fn insert(&mut self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<Option<Blob>> {
        todo!()
    }
    /// Takes `NoKeyUpdate`, which is free just after `lock_row`.
    pub async fn put(&mut self, tree: TreeId, key: &[u8], value: &[u8]) -> Result<()> {
        todo!()
    }
    /// Takes `Update`.
    pub async fn delete(&mut self, tree: TreeId, key: &[u8]) -> Result<()> {
        todo!()
    }
    /// Puts or deletes a key that some other lock guards, such as an entry of a non-unique index.
    pub async fn write_unlocked(
        &mut self,
        tree: TreeId,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<()> {
        todo!()
    }

    /// Held to the end of the transaction. Works on replicas too.
    pub async fn lock(&mut self, name: LockName, mode: LockMode, wait: Wait) -> Result<()> {
        todo!()
    }

    /// Needs no release.
    pub fn savepoint(&mut self) -> Savepoint {
        todo!()
    }
    /// Undoes later writes and frees later locks. May be repeated.
    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        todo!()
    }

    /// TRUNCATE is `create_tree` and `drop_tree`.
    pub async fn create_tree(&mut self) -> Result<TreeId> {
        todo!()
    }
    /// The pages come back after the commit. The caller's locks must keep other writers out.
    pub async fn drop_tree(&mut self, tree: TreeId) -> Result<()> {
        todo!()
    }
    /// Call after each row of a bulk load. If `tree` was created since the last savepoint and much
    /// is buffered, moves its rows to unpublished pages, where no size limit applies; otherwise
    /// free. Snapshots that are already open must not read `tree` afterwards.
    pub async fn spill(&mut self, tree: TreeId) -> Result<()> {
        todo!()
    }
    /// A guess from one path through the tree.
    pub async fn tree_size(&mut self, tree: TreeId) -> Result<TreeSize> {
        todo!()
    }

    /// Steps a durable counter outside the transaction. `step` gets `None` for a counter never set,
    /// returns `None` when exhausted, and must be pure: it is also run ahead.
    pub async fn next_counter(
        &mut self,
        id: u64,
        step: impl Fn(Option<Counter>) -> Option<i64> + Send,
    ) -> Result<Option<i64>> {
        todo!()
    }
    /// Also call this when the counter's `step` changes.
    pub async fn set_counter(&mut self, id: u64, to: Counter) -> Result<()> {
        todo!()
    }
    pub async fn read_counter(&mut self, id: u64) -> Result<Option<Counter>> {
        todo!()
    }
    /// Takes effect at commit. The id must not be used again.
    pub async fn drop_counter(&mut self, id: u64) -> Result<()> {
        todo!()
    }

    /// Covers all that this transaction has seen so far. Rows and errors wait for it (R2).
    pub fn ticket(&self) -> Ticket {
        todo!()
    }
    /// Returns once ordered, with the locks released. An error means rolled back; its reply waits
    /// for a `ticket` taken before. Do not drop this future: use `Client::cancel`.
    pub async fn commit(self) -> Result<Ticket> {
        todo!()
    }
    pub fn rollback(self) -> Ticket {
        todo!()
    }
}

pub struct Cursor;
impl Cursor {
    /// The next key and value. Does not suspend, except between pages.
    pub async fn next(&mut self, transaction: &mut Transaction) -> Result<Option<(&[u8], &[u8])>> {
        todo!()
    }
}

/// Leave to send a reply (R2, R11). The default is ready.
#[derive(Clone, Default)]
pub struct Ticket;
impl Ticket {
    /// `None` while the reply must be held. Fails with `OutcomeUnknown` (a commit) or `Deposed`.
    pub fn check(&self) -> Option<Result<()>> {
        todo!()
    }
    /// May be dropped and called again.
    pub async fn wait(&self) -> Result<()> {
        todo!()
    }
    /// Makes this ticket cover `other` too.
    pub fn merge(&mut self, other: Ticket) {
        todo!()
    }
}

#[cfg(feature = "testing")]
pub mod testing {
    use super::*;
    /// A volume in memory. Needs a tokio runtime.
    pub struct MemoryVolume;
    impl MemoryVolume {
        pub fn new() -> Arc<Self> {
            todo!()
        }
        /// A ready writer, which deposes the one before it.
        pub fn writer(self: &Arc<Self>) -> Arc<Engine> {
            todo!()
        }
        /// A replica that has applied each commit by the time it is acknowledged.
        pub fn replica(self: &Arc<Self>) -> Arc<Engine> {
            todo!()
        }
    }
    /// A ready writer on a new volume.
    pub fn writer() -> Arc<Engine> {
        MemoryVolume::new().writer()
    }
}
