//! Groups: many short transactions, here named *calls*, that run one after another and commit as one.
//!
//! Most of a short transaction's cost is paid for each key and each commit, whatever the row. A group
//! finds the keys of all its calls together and without locks, and runs the calls against a private
//! table of those rows. It then checks that nobody has locked those rows, and that no commit has changed them.
//!
//! ```text
//! begin ─► row … ─► read_cached ─► the calls ─► check ─► Current ─► commit ─► end
//!                   read_needed ─►     ▲          ├────► Repairable ─► repair ─┘
//!                                      └──────────┴────► Stale ─► forget_calls
//! ```
//!
//! A group that commits equals its calls, run alone and in their order, at its place in the order of
//! commits. [`Group::commit`] makes sure of that itself, whatever its caller has done.

mod calls;
mod checking;
mod cold_rows;
mod committing;
mod forecast;
mod locking;
mod probing;
mod reading;
mod row;
mod turn;

use calls::{Amendment, Captured};
use hashbrown::HashTable;
use ledgerline_memory::Charge;
use row::{Reliance, Row, Span, Stage, Use};

use super::Transaction;
use super::rows::Source;
use crate::changes::Description;
use crate::commit::{RowKey, Writes};
use crate::tree::Hint;
use crate::{MAX_KEY_BYTES, Purpose, Result, Snapshot, TreeId};

pub use checking::Checked;
pub use cold_rows::Readiness;
pub use forecast::Foreseen;
pub(crate) use turn::Turns;

/// These bound a group's rows, and its keys, values and changes. A call that passes either is refused.
/// With at most two writes for each row, the overlay can link them all.
const MAX_ROWS: usize = 16 << 10;
const MAX_BYTES: usize = 4 << 20;
/// Larger buffers are not kept for the next group.
const MAX_IDLE_BYTES: usize = 1 << 20;

/// Names one row of a group, from [`Group::row`] until the next [`Group::begin`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupRow(u32);

/// Why a call cannot use a row. The call must be undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unavailable {
    /// The row has been named since the last [`Group::read_cached`].
    Unread,
    /// Its page is not cached, or it is a busy row that another transaction has locked. The next
    /// [`Group::read_needed`] will wait for it.
    Cold,
    /// Another transaction has locked it or keeps changing it, or it is too long, or the group is
    /// full. The call must run as a transaction of its own.
    Refused,
}

type Access<T> = std::result::Result<T, Unavailable>;

/// The rows of one group at a time. It keeps its buffers for the next.
///
/// The methods that take a [`Transaction`] must be given the one that [`Group::begin`] was. That
/// transaction holds the group's table locks and draws from its counters, and writes nothing itself.
#[derive(Default)]
pub struct Group {
    /// Every row that has been read is current as of this, or has been written by a later commit.
    snapshot: Option<Snapshot>,
    /// Whether rows are read exactly as of `snapshot`, and none may be locked or written.
    is_read_only: bool,
    /// How many strong locks on tables had been released before the first snapshot.
    strong_releases: u64,
    keys: Vec<u8>,
    values: Vec<u8>,
    rows: Vec<Row>,
    by_hash: HashTable<u32>,
    /// The rows that were named before the last read. The first `merged` are in order of tree and key,
    /// and so are those that each later read added.
    sorted: Vec<reading::Sorted>,
    merged: usize,
    /// The rows at [`Stage::Named`].
    named: Vec<u32>,
    descents: crate::tree::GroupDescents,
    probes: probing::RowProbes,
    cold: cold_rows::ColdRows,
    /// They keep the parents of the rows' uncached leaves cached, if the cache is short of inner pages.
    claims: Vec<crate::cache::Claim>,
    /// The running call's changes to `rows`, and the lengths of the two lists below when it began.
    undo: Vec<(u32, Use)>,
    call_start: (usize, usize),
    amendments: Vec<Amendment>,
    captured: Vec<Captured>,
    descriptions: Vec<Description>,
    /// How many of the calls that were kept have written, and whether the running one has.
    writing_calls: u32,
    call_writes: bool,
    /// What the last check found. Further work makes `Current` into `None` and the others into `Stale`,
    /// which only forgetting the calls ends.
    checked: Option<Checked>,
    /// How often the calls have been found stale since the last commit.
    failed_checks: u32,
    /// How often calls have waited for locks.
    lock_waits: u32,
    /// Counts the calls that have ended.
    call: u32,
    /// The rows that the calls lock, by whether they are to be locked in the table, as of the last check.
    wanted: locking::Wanted,
    /// The calls' writes as of the last check, and the rows whose value or hint has changed since.
    writes: Option<Writes>,
    changed: Vec<u32>,
    /// The rows that have a forecast.
    forecast: Vec<u32>,
    holdings: Option<turn::Holdings>,
    /// It is charged only once it has to wait, since a thread runs one group at a time.
    memory: Option<Charge>,
}

impl Group {
    /// Forgets the last group, and takes a snapshot. A read-only group works on replicas too, and is never stale.
    pub fn begin(&mut self, txn: &mut Transaction, is_read_only: bool) -> Result<()> {
        self.end(txn);
        if !is_read_only {
            txn.check_writable()?;
        }
        self.strong_releases = txn.client.engine().locks.count_strong_releases();
        self.snapshot = Some(txn.latest()?);
        self.is_read_only = is_read_only;
        Ok(())
    }

    /// Frees the group's locks, and drops what it has not committed. It must be called before the
    /// transaction ends.
    pub fn end(&mut self, _txn: &Transaction) {
        self.unlock();
        if self.bytes() > MAX_IDLE_BYTES {
            *self = Self::default();
        }
        (self.snapshot, self.memory) = (None, None);
        self.keys.clear();
        self.values.clear();
        self.rows.clear();
        self.by_hash.clear();
        self.sorted.clear();
        self.merged = 0;
        self.named.clear();
        (self.probes, self.cold, self.claims) = Default::default();
        self.descriptions.clear();
        (self.failed_checks, self.lock_waits, self.call) = (0, 0, 0);
        self.forget_calls();
    }

    /// Names a row, at any time. Naming is only a hint that a call may use it.
    #[inline]
    pub fn row(&mut self, tree: TreeId, key: &[u8], purpose: Purpose) -> GroupRow {
        let is_too_long = key.len() > MAX_KEY_BYTES;
        let key = &key[..key.len().min(MAX_KEY_BYTES + 1)];
        let hash = RowKey::new(tree, key).hash;
        let Self { rows, keys, by_hash, named, .. } = self;
        let is_same = |&at: &u32| {
            let row = &rows[at as usize];
            row.hash == hash && row.tree == tree && row.key(keys).key == key
        };
        if let Some(&at) = by_hash.find(hash, is_same) {
            let row = &mut rows[at as usize];
            if row.purpose == Purpose::UncheckedWrite && purpose != row.purpose {
                row.purpose = purpose;
                if row.stage == Stage::Located {
                    row.stage = Stage::Named;
                    named.push(at);
                }
            }
            return GroupRow(at);
        }
        let at = rows.len() as u32;
        let is_refused = is_too_long || rows.len() >= MAX_ROWS;
        rows.push(Row {
            hash,
            tree,
            key: Span::store(keys, Some(key)),
            purpose,
            stage: if is_refused { Stage::Refused } else { Stage::Named },
            is_needed: false,
            is_repeat: false,
            is_probed: false,
            needs_leaf: false,
            is_stale: false,
            hint: Hint::default(),
            committed: Span::NONE,
            forecast: Span::NONE,
            source: Source::Own,
            held: None,
            is_settled: false,
            is_locked_out: false,
            place: 0,
            used: Use::NONE,
        });
        by_hash.insert_unique(hash, at, |&other| rows[other as usize].hash);
        named.push(at);
        GroupRow(at)
    }

    #[inline]
    pub fn key(&self, row: GroupRow) -> &[u8] {
        self.rows[row.0 as usize].key(&self.keys).key
    }

    /// About how much memory it takes.
    fn bytes(&self) -> usize {
        self.keys.capacity() + self.values.capacity() + self.rows.capacity() * 2 * size_of::<Row>()
    }
}
