//! How far one term's commits have come, and who is waiting for that.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::lingering::SLOWEST_STORAGE;
use super::{AtomicCommitNumber, CommitNumber};
use crate::{Error, Padded, Result, wait_until};

const WAIT_LISTS: usize = 16;
/// How many batches' times of becoming durable are kept, to time the waking of their replies.
const TIMED_BATCHES: usize = 256;

/// What an answer depends on: a commit that was read from the overlay, and a batch that was read
/// from pages.
#[derive(Clone, Copy, Default)]
pub(crate) struct Seen {
    pub commit: CommitNumber,
    pub lsn: Lsn,
}

impl Seen {
    #[inline]
    pub fn add(&mut self, other: Seen) {
        self.add_commit(other.commit);
        self.add_lsn(other.lsn);
    }

    #[inline]
    pub fn add_commit(&mut self, commit: CommitNumber) {
        self.commit = self.commit.max(commit);
    }

    #[inline]
    pub fn add_lsn(&mut self, lsn: Lsn) {
        self.lsn = self.lsn.max(lsn);
    }
}

/// Commits that become durable with one batch.
pub(super) struct Shipped {
    pub lsn: Lsn,
    pub last_commit: CommitNumber,
    /// The total weight of the term's commits up to `last_commit`.
    pub weight: u64,
    /// How many of their clients' transactions those commits stand for.
    pub transactions: u64,
}

/// What becomes of the reads that were unconfirmed when their term ended.
#[derive(Clone, Copy, Default)]
enum LastReads {
    #[default]
    Fail,
    /// The writer retired at this time, and one more confirmation is being asked for.
    Wait(Instant),
    Pass(Instant),
}

/// A waiter is woken by dropping its sender.
type WaitList = Mutex<Vec<(Seen, oneshot::Sender<()>)>>;

#[derive(Default)]
pub(crate) struct Progress {
    durable_lsn: AtomicU64,
    durable_commit: AtomicCommitNumber,
    durable_weight: AtomicU64,
    durable_transactions: AtomicU64,
    applied_commit: AtomicCommitNumber,
    /// The last commit whose wait for storage keeps a contended lock held.
    urgent_commit: AtomicCommitNumber,
    lease_end: AtomicU64,
    deposed: AtomicBool,
    last_reads: Mutex<LastReads>,
    shipped: Padded<Mutex<VecDeque<(Shipped, Instant)>>>,
    /// A moving average of the time from shipping a batch to its being durable, in microseconds.
    storage_wait: AtomicU64,
    /// The last commit of each recent batch, and when it became durable. Oldest first.
    durable_times: Mutex<VecDeque<(CommitNumber, Instant)>>,
    /// Replies wait here, so that a batch wakes only its own.
    wait_lists: [Padded<WaitList>; WAIT_LISTS],
    /// Every wait but that of a reply is on this. It is notified whenever anything above changes.
    pub changed: Notify,
}

impl Progress {
    pub fn new(cut: Lsn) -> Self {
        Self { durable_lsn: AtomicU64::new(cut.0), ..Self::default() }
    }

    #[inline]
    pub fn is_durable(&self, seen: Seen) -> bool {
        self.durable_commit() >= seen.commit && self.durable_lsn() >= seen.lsn
    }

    #[inline]
    pub fn durable_lsn(&self) -> Lsn {
        Lsn(self.durable_lsn.load(Acquire))
    }

    #[inline]
    pub fn durable_commit(&self) -> CommitNumber {
        self.durable_commit.load(Acquire)
    }

    #[inline]
    pub fn durable_weight(&self) -> u64 {
        self.durable_weight.load(Acquire)
    }

    pub(super) fn storage_wait(&self) -> Duration {
        Duration::from_micros(self.storage_wait.load(Acquire))
    }

    pub(super) fn durable_transactions(&self) -> u64 {
        self.durable_transactions.load(Acquire)
    }

    #[inline]
    pub fn is_deposed(&self) -> bool {
        self.deposed.load(Acquire)
    }

    #[inline]
    pub fn lease_end(&self) -> Instant {
        Instant::from_nanos(self.lease_end.load(Acquire))
    }

    /// Whether an urgent commit has yet to be taken by the applier, which alone may ask.
    pub(super) fn has_urgent_commit(&self) -> bool {
        self.urgent_commit.load(Acquire) > self.applied_commit.load(Acquire)
    }

    /// Asks for the commit's batch to be closed early. Returns whether the applier has to be woken
    /// for that.
    pub(super) fn make_urgent(&self, commit: CommitNumber) -> bool {
        let is_news = commit > self.applied_commit.load(Acquire)
            && self.urgent_commit.fetch_max(commit, Release) < commit;
        if is_news {
            self.changed.notify_waiters();
        }
        is_news
    }

    /// Waits for a condition on this struct, unless the term ends first.
    pub async fn until(&self, mut ready: impl FnMut() -> bool) -> Result<()> {
        wait_until(&self.changed, || match self.is_deposed() {
            true => Some(Err(Error::Deposed)),
            false => ready().then_some(Ok(())),
        })
        .await
    }

    pub fn applied_commit(&self) -> CommitNumber {
        self.applied_commit.load(Acquire)
    }

    pub async fn applied(&self, commit: CommitNumber) -> Result<()> {
        self.until(|| self.applied_commit() >= commit).await
    }

    /// Returns when `seen` is durable or the term has ended.
    pub async fn settled(&self, seen: Seen, stripe: usize) {
        let woken = {
            let mut list = self.wait_lists[stripe % WAIT_LISTS].lock();
            if self.is_durable(seen) || self.is_deposed() {
                return;
            }
            // While storage is away nothing else would clear out waits that were given up.
            if list.len() == list.capacity() {
                list.retain(|(_, sender)| !sender.is_closed());
            }
            let (sender, woken) = oneshot::channel();
            list.push((seen, sender));
            woken
        };
        _ = woken.await;
    }

    /// Notes which commits a batch holds. This must come before the batch is handed to the log,
    /// which may report it durable at once.
    pub(super) fn ship(&self, shipped: Shipped, now: Instant) {
        self.shipped.lock().push_back((shipped, now));
    }

    /// Takes the volume's new durable point, and releases the replies that waited for it.
    pub fn set_durable(&self, lsn: Lsn, now: Instant) {
        let mut shipped = self.shipped.lock();
        self.durable_lsn.fetch_max(lsn.0, Release);
        while let Some((batch, sent)) = shipped.front().filter(|it| it.0.lsn <= self.durable_lsn())
        {
            let wait = (self.storage_wait() * 15 + now.since(*sent).min(SLOWEST_STORAGE)) / 16;
            self.storage_wait.store(wait.as_micros() as u64, Release);
            self.note_durable_time(batch.last_commit, now);
            self.durable_weight.store(batch.weight, Release);
            self.durable_transactions.store(batch.transactions, Release);
            self.durable_commit.store(batch.last_commit, Release);
            shipped.pop_front();
        }
        drop(shipped);
        self.wake();
    }

    fn note_durable_time(&self, last_commit: CommitNumber, now: Instant) {
        let mut times = self.durable_times.lock();
        if times.len() == TIMED_BATCHES {
            times.pop_front();
        }
        times.push_back((last_commit, now));
    }

    /// When a commit became durable. For one of long ago, the answer is too late.
    pub fn durable_time(&self, commit: CommitNumber) -> Option<Instant> {
        let times = self.durable_times.lock();
        times.get(times.partition_point(|&(last, _)| last < commit)).map(|&(_, at)| at)
    }

    pub(super) fn set_applied(&self, commit: CommitNumber) {
        self.applied_commit.store(commit, Release);
        self.changed.notify_waiters();
    }

    pub fn set_lease(&self, end: Instant) {
        self.lease_end.store(end.as_nanos(), Release);
        self.changed.notify_waiters();
    }

    /// Comes before the term ends. The reads made until `now` then wait for `settle_last_reads`.
    pub fn spare_last_reads(&self, now: Instant) {
        *self.last_reads.lock() = LastReads::Wait(now);
    }

    pub fn settle_last_reads(&self, is_confirmed: bool) {
        let mut last_reads = self.last_reads.lock();
        *last_reads = match *last_reads {
            LastReads::Wait(retired) if is_confirmed => LastReads::Pass(retired),
            _ => LastReads::Fail,
        };
        drop(last_reads);
        self.changed.notify_waiters();
    }

    /// Whether a read of a term that is over may be answered. `None` until that is known.
    #[cold]
    pub fn is_last_read_confirmed(&self, read_at: Instant) -> Option<bool> {
        match *self.last_reads.lock() {
            LastReads::Wait(retired) if read_at <= retired => None,
            LastReads::Pass(retired) => Some(read_at <= retired),
            LastReads::Wait(_) | LastReads::Fail => Some(false),
        }
    }

    pub(super) fn set_deposed(&self) {
        self.lease_end.store(0, Release);
        self.deposed.store(true, Release);
        self.wake();
    }

    fn wake(&self) {
        let mut woken = Vec::new();
        // Waking takes a while, so the lists take turns at being first. In a fixed order some clients
        // would always be answered sooner than others, and would get more than their share.
        let (later, sooner) = self.wait_lists.split_at(self.durable_lsn().0 as usize % WAIT_LISTS);
        for list in sooner.iter().chain(later) {
            let settled = |(seen, _): &mut (Seen, _)| self.is_durable(*seen) || self.is_deposed();
            woken.extend(list.lock().extract_if(.., settled));
        }
        self.changed.notify_waiters();
    }
}
