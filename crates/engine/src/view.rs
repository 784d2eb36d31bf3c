//! The newest state of the database, and snapshots of it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;

use crate::cache::Base;
use crate::commit::{Chunk, CommitNumber, Overlay, RowKey, Unsettled, Writer, Written};
use crate::{Padded, Result};

/// Threads are spread over this many reference counts. Every statement takes and drops a reference
/// to the view, and a count that two threads share moves between their cores each time.
const STRIPES: usize = 32;

static NEXT_STRIPE: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static STRIPE: usize = NEXT_STRIPE.fetch_add(1, Relaxed) % STRIPES;
}

#[derive(Clone)]
pub(crate) enum State {
    /// The node has no read point, or one behind what this process has already shown.
    Starting,
    Replica,
    Writer(Arc<Writer>),
}

/// Pages as of a batch and, on the writer, the commits since. Replaced about twice a batch.
#[derive(Clone)]
pub(crate) struct View {
    pub state: State,
    pub base: Arc<Base>,
    pub chunks: Vec<Arc<Chunk>>,
    /// The commits in `base` that a crash might take back.
    pub unsettled: Arc<Unsettled>,
    pub catalog_version: u64,
    /// The commit that made that version, if it is of this term.
    pub catalog_commit: CommitNumber,
}

impl View {
    /// Returns every commit that was ordered while this was the newest view.
    #[inline]
    pub fn overlay(&self) -> Overlay<'_> {
        Overlay { chunks: &self.chunks, visible: self.chunks.last().map_or(0, |chunk| chunk.len()) }
    }

    /// Returns the key's newest write in the overlay.
    #[inline]
    pub fn newest_write(&self, row: RowKey<'_>) -> Result<Option<Written<'_>>> {
        let mut newest_first = self.chunks.iter().rev();
        newest_first.find_map(|chunk| chunk.find_newest(row).transpose()).transpose()
    }
}

/// One stripe's reference to a view.
pub(crate) struct Local {
    serial: u64,
    view: Arc<View>,
}

impl std::ops::Deref for Local {
    type Target = View;

    #[inline]
    fn deref(&self) -> &View {
        &self.view
    }
}

pub(crate) struct Views {
    current: Mutex<Arc<View>>,
    /// Counts views. Changes only under the lock on `current`.
    serial: Padded<AtomicU64>,
    /// Whether the current view is a writer's. Every request asks, so it is written only when it
    /// changes.
    is_writer: Padded<AtomicBool>,
    stripes: [Padded<Mutex<Option<Arc<Local>>>>; STRIPES],
    /// The view that the engine started with, which holds nothing.
    blank: Arc<View>,
}

impl Views {
    pub fn new(view: View) -> Self {
        let blank = Arc::new(view);
        let current = Mutex::new(blank.clone());
        let (serial, is_writer, stripes) = Default::default();
        Self { current, serial, is_writer, stripes, blank }
    }

    /// Returns an empty view for an idle transaction to hold. It never counts as current.
    pub fn blank(&self) -> Arc<Local> {
        Arc::new(Local { serial: u64::MAX, view: self.blank.clone() })
    }

    pub fn current(&self) -> Arc<View> {
        self.current.lock().clone()
    }

    #[inline]
    pub fn is_writer(&self) -> bool {
        self.is_writer.load(Acquire)
    }

    pub fn publish(&self, view: View) {
        let is_writer = matches!(view.state, State::Writer(_));
        let view = Arc::new(view);
        let mut current = self.current.lock();
        if self.is_writer() != is_writer {
            self.is_writer.store(is_writer, Release);
        }
        let _old = std::mem::replace(&mut *current, view);
        self.serial.fetch_add(1, Release);
        drop(current);
    }

    /// Keeps idle stripes from holding storage's floor down.
    pub fn release_old(&self) {
        for stripe in &self.stripes {
            let _old = stripe.lock().take_if(|local| !self.is_current(local));
        }
    }

    #[inline]
    pub fn is_current(&self, local: &Local) -> bool {
        local.serial == self.serial.load(Acquire)
    }

    /// Returns the current view, by this thread's reference.
    pub fn local(&self) -> Arc<Local> {
        let mut stripe = self.stripes[STRIPE.with(|stripe| *stripe)].lock();
        if let Some(local) = stripe.as_ref().filter(|local| self.is_current(local)) {
            return local.clone();
        }
        let local = {
            let current = self.current.lock();
            Local { serial: self.serial.load(Acquire), view: current.clone() }
        };
        stripe.insert(Arc::new(local)).clone()
    }
}

/// What one statement sees: others' commits up to a point, and its own transaction's earlier writes.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) view: Arc<Local>,
    /// How many commits of the view's last chunk.
    pub(crate) visible: usize,
    /// Own writes with lower stamps are in.
    pub(crate) stamp: u32,
    /// Whether this is the one snapshot of a transaction above READ COMMITTED.
    pub(crate) fixed: bool,
    pub(crate) newest_catalog_version: u64,
}

impl Snapshot {
    /// Returns the version of the snapshot's catalog. Two snapshots of one process with equal
    /// versions see the same committed catalog tree. A later state has a higher version.
    pub fn catalog_version(&self) -> u64 {
        self.view.catalog_version
    }

    /// Returns the catalog's version when the statement began. Only above READ COMMITTED can that
    /// be later than the version in the snapshot.
    pub fn newest_catalog_version(&self) -> u64 {
        self.newest_catalog_version
    }

    /// Returns a snapshot that sees the same commits as this one, and none of its transaction's
    /// writes.
    pub fn without_own_writes(&self) -> Snapshot {
        Snapshot { stamp: 0, ..self.clone() }
    }

    /// Returns the last batch in its pages. On the writer, a later one may already be durable.
    pub fn batch(&self) -> ledgerline_log::Lsn {
        self.view.base.lsn()
    }

    /// Two snapshots of one process that have the same identity see the same commits.
    pub fn identity(&self) -> Option<(u64, usize)> {
        (self.view.serial != u64::MAX).then_some((self.view.serial, self.visible))
    }

    /// Returns a snapshot of its pages alone, unless those lack its version of the catalog.
    pub(crate) fn without_overlay(&self) -> Option<Snapshot> {
        let next = self.view.chunks.first().filter(|it| it.first > self.view.catalog_commit)?;
        let view = Arc::new(View { chunks: vec![next.clone()], ..View::clone(&self.view) });
        let view = Arc::new(Local { serial: u64::MAX, view });
        Some(Snapshot { view, visible: 0, stamp: 0, ..*self })
    }

    #[inline]
    pub(crate) fn overlay(&self) -> Overlay<'_> {
        Overlay { chunks: &self.view.chunks, visible: self.visible }
    }
}
