//! Where rows went when their primary key was changed.
//!
//! At READ COMMITTED a statement that waited for a row's lock goes on with the row's newest version.
//! A row is known only by its key, so without this note a changed key would look like a deletion,
//! and the waiting update would be lost in silence.
//!
//! A note is written, and removed by a plain delete, only under the old key's lock. So whenever a
//! key that had a row has none, the note for it, or the lack of one, is from whoever removed it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ledgerline_engine::{Blob, Error, RowLock, Snapshot, TreeId, Wait};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Context;

/// Bounds the notes' memory. The oldest are forgotten first.
const MAX_BYTES: usize = 16 << 20;
/// For this long after a table's note was forgotten, a row that is missing from it is a
/// serialization failure, since it may have moved.
const DOUBT: Duration = Duration::from_secs(600);
/// No row moves more often than this during one wait, unless the notes form a ring.
const MAX_HOPS: usize = 1000;

type Place = (TreeId, Box<[u8]>);

/// One for each node.
#[derive(Default)]
pub struct Moves {
    /// Spares deletes the mutex where no key is ever changed.
    any: AtomicBool,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    to: FxHashMap<Place, Box<[u8]>>,
    /// With the bytes that each was counted as.
    oldest_first: VecDeque<(Place, usize)>,
    bytes: usize,
    forgotten: FxHashMap<TreeId, Instant>,
}

impl Moves {
    pub(super) fn moved(&self, tree: TreeId, from: &[u8], to: &[u8]) {
        self.any.store(true, Ordering::Release);
        let (mut notes, bytes) = (self.notes.lock(), 2 * from.len() + to.len() + 128);
        notes.to.insert((tree, from.into()), to.into());
        notes.oldest_first.push_back(((tree, from.into()), bytes));
        notes.bytes += bytes;
        while notes.bytes > MAX_BYTES
            && let Some((place, bytes)) = notes.oldest_first.pop_front()
        {
            notes.bytes -= bytes;
            if notes.to.remove(&place).is_some() {
                notes.forgotten.retain(|_, when| when.elapsed() < DOUBT);
                notes.forgotten.insert(place.0, Instant::now());
            }
        }
    }

    #[inline]
    pub(super) fn deleted(&self, tree: TreeId, key: &[u8]) {
        if self.any.load(Ordering::Acquire) {
            self.notes.lock().to.remove(&(tree, key.into()));
        }
    }

    fn destination(&self, tree: TreeId, key: &[u8]) -> Result<Option<Box<[u8]>>, Error> {
        let notes = self.notes.lock();
        match (notes.to.get(&(tree, key.into())), notes.forgotten.get(&tree)) {
            (None, Some(when)) if when.elapsed() < DOUBT => Err(Error::ConcurrentUpdate),
            (to, _) => Ok(to.cloned()),
        }
    }
}

/// Locks the newest version of a row that `snapshot` had at `key`, and leaves its key there.
pub async fn lock_newest(
    cx: &mut Context,
    snapshot: &Snapshot,
    tree: TreeId,
    key: &mut Vec<u8>,
    mode: RowLock,
    wait: Wait,
) -> Result<Option<Blob>, Error> {
    for hop in 0..MAX_HOPS {
        // A row may well move to a key that another has left since the snapshot.
        let seen = (hop == 0).then_some(snapshot);
        if let Some(value) = cx.txn.lock_row_of(seen, tree, key, mode, wait).await? {
            return Ok(Some(value));
        }
        match cx.session.node.moves.destination(tree, key)? {
            Some(to) => *key = to.into(),
            None => return Ok(None),
        }
    }
    Err(Error::ConcurrentUpdate)
}
