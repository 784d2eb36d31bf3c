//! The boundary between the engine, which knows what pages mean, and the volume, which keeps them.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{BoxFuture, Host, Instant};

use crate::page::KeyHash;
use crate::{Epoch, GroupId, Lsn, Page, PageId, Record};

/// Bounds one batch's records, so that it fits one message. It also limits a transaction's size.
pub const MAX_BATCH_BYTES: usize = 48 << 20;

/// How long after asking for a confirmation the writer may answer reads. Failover takes at least
/// this long; a writer that is held up for longer makes its readers wait.
pub const LEASE: Duration = Duration::from_millis(500);

/// The volume as of the end of one batch. Storage keeps that state readable for as long as a clone
/// lives, within a limit (R6).
#[derive(Clone, Debug)]
pub struct ReadPoint(pub Arc<Tails>);

/// Each group's last slice at or before `lsn`.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Tails {
    pub lsn: Lsn,
    /// The last slices, indexed by group. Groups past the end have no slice yet.
    pub groups: Vec<Lsn>,
}

impl Tails {
    pub fn of(&self, group: GroupId) -> Lsn {
        self.groups.get(group.index()).copied().unwrap_or(Lsn::ZERO)
    }

    pub fn set(&mut self, group: GroupId, lsn: Lsn) {
        if self.groups.len() <= group.index() {
            self.groups.resize(group.index() + 1, Lsn::ZERO);
        }
        self.groups[group.index()] = lsn;
    }
}

impl ReadPoint {
    pub fn lsn(&self) -> Lsn {
        self.0.lsn
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The reader lost its lease on the floor. It needs a new snapshot.
    #[error("snapshot too old")]
    TooOld,
    /// No complete copy answered for many seconds. The same read may succeed later.
    #[error("no copy of group {} can be reached", .0.0)]
    Unavailable(GroupId),
    /// The read was dropped, because its recipient said that nobody waits for it.
    #[error("the read was abandoned")]
    Abandoned,
    /// A node that reads straight from an archive needs an object that is missing or damaged.
    #[error("page {} cannot be read from the archive", .0.0)]
    BadArchive(PageId),
    /// Such a node cannot read that archive at all. The same read may succeed later.
    #[error("the archive cannot be read")]
    NoArchive,
    /// Storage has the page's records, and they do not fit what it has of the page before them.
    #[error("page {} cannot be rebuilt from its records", .0.0)]
    Unbuildable(PageId),
}

/// A read that ends with a call, and so needs no task to wait for it.
pub struct PageRequest {
    pub page: PageId,
    pub at: ReadPoint,
    /// Ordered commits are waiting for the page, so it goes ahead of reads that are queued.
    pub is_urgent: bool,
    pub recipient: Box<dyn Recipient>,
}

pub trait Recipient: Send {
    /// Whether the page is still wanted. This is called under a lock, so it must take none.
    fn is_waiting(&self) -> bool;
    /// Runs on a task that serves other reads too, so it must not block. It may make further requests.
    fn receive(self: Box<Self>, outcome: Result<Page, ReadError>);
}

/// How far storage goes to answer a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeDepth {
    /// It reads the leaf unless a filter shows that the key is absent.
    Leaf,
    /// It may stop at the filter, so that the answer waits for no disk.
    Filter,
}

/// Why storage's filters do not show that a key is absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Doubt {
    /// The key is there, unless this is a false positive.
    FilterMatches,
    NoFilter,
}

/// The answer to a probe whose key may be there.
pub enum ProbeHit {
    Leaf(Page),
    /// Only for [`ProbeDepth::Filter`]. It shows nothing, so whoever needs the key must ask again.
    Maybe(Doubt),
}

/// The answers for the keys that may be there, each with that key's place among those asked for, in any order.
/// All the other keys are absent.
pub type ProbedPages = Vec<(usize, ProbeHit)>;

/// Page reads, for writer and replicas alike.
pub trait Pages: Send + Sync {
    /// The page as of `at`, which must be durable. A page never written is all zeros.
    fn read(&self, page: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>>;

    /// Reads a page as `read` does, unless it surely has no key with this hash (R14).
    fn probe(
        &self,
        page: PageId,
        key: KeyHash,
        at: ReadPoint,
    ) -> BoxFuture<'static, Result<Option<Page>, ReadError>> {
        let read = self.read(page, at);
        let may_hold =
            move |page: &Page| page.check().is_err() || page.key_hashes().any(|held| held == key);
        Box::pin(async move { Ok(Some(read.await?).filter(may_hold)) })
    }

    /// Makes a `probe` for each key, all side by side, and answers once for all of them.
    fn probe_all(
        &self,
        keys: Vec<(PageId, KeyHash)>,
        at: ReadPoint,
        _depth: ProbeDepth,
    ) -> BoxFuture<'static, Result<ProbedPages, ReadError>> {
        let probes = keys.into_iter().map(|(page, key)| self.probe(page, key, at.clone()));
        let answers = futures::future::try_join_all(probes);
        Box::pin(async move {
            let answers = answers.await?.into_iter().enumerate();
            Ok(answers.filter_map(|(place, page)| Some((place, ProbeHit::Leaf(page?)))).collect())
        })
    }

    /// Reads a page as `read` does, and gives it to the request's recipient. The recipient is
    /// called once, and never from inside this call.
    fn request(&self, host: &Host, request: PageRequest) {
        let read = self.read(request.page, request.at);
        host.spawn(async move { request.recipient.receive(read.await) });
    }

    /// Reads a page whose records lack an image, by applying them to `start`, its parent's page (R29).
    fn read_from(
        &self,
        page: PageId,
        _at: ReadPoint,
        _start: &Page,
    ) -> BoxFuture<'static, Result<Page, ReadError>> {
        Box::pin(async move { Err(ReadError::Unbuildable(page)) })
    }

    /// Fails unless the volume's own storage can rebuild the page. A clone asks nothing of its parent for this.
    fn check_stored(
        &self,
        page: PageId,
        at: ReadPoint,
    ) -> BoxFuture<'static, Result<(), ReadError>> {
        let read = self.read(page, at);
        Box::pin(async { read.await.map(drop) })
    }

    /// In a clone, a page with this LSN or an earlier one is its parent's, and storage lacks it (R29).
    /// Any other volume gives zero.
    fn inherited_upto(&self, _at: ReadPoint) -> BoxFuture<'static, Result<Lsn, ReadError>> {
        Box::pin(async { Ok(Lsn::ZERO) })
    }

    /// A request waits for [`Compute::fresh`] to name a time after `arrived`.
    fn hasten_freshness(&self, _arrived: Instant) {}
}

/// How many more bytes of log storage can take, and still be able to give room back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// For what grows the volume. This runs out first.
    pub for_growth: u64,
    /// For deletions and other small changes. A drop needs none.
    pub for_upkeep: u64,
}

impl Room {
    pub const UNLIMITED: Self = Self { for_growth: u64::MAX, for_upkeep: u64::MAX };
}

/// What a batch has to do with loads: rows that go into a new tree ahead of their commit. Their log is
/// the tree itself, so it counts against the limit on old snapshots only once the tree is freed (R6).
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Load {
    /// This fraction of the batch fills the tree.
    Fills {
        tree: u64,
        share: f64,
    },
    Freed {
        tree: u64,
    },
}

/// The most pages that may be promised to commits. Trees store page ids in 32 bits, so a volume ends at 32 TiB.
/// Its last 2 GiB are kept for deletions, and for work whose need is not foreseen.
pub const MAX_USABLE_PAGES: u64 = (1 << 32) - (2 << 30) / crate::PAGE_SIZE as u64;

/// The right to extend the log, for one epoch.
pub trait Log: Send + Sync {
    /// Ships a batch without waiting. `lsn` follows the last one given, and `records` has at least
    /// one record and at most one for a page. The engine bounds what is in flight (R3). After the
    /// epoch is lost, batches go nowhere. Never calls back into [`Compute`].
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint;
    /// Describes the batch that is about to be appended as `lsn`.
    fn note_loads(&self, _lsn: Lsn, _loads: &[Load]) {}
    /// The shortest interval between batches that this fleet takes well under sustained load.
    fn pace(&self) -> Duration;
    /// The size up to which storage is sure to take a batch. At most [`MAX_BATCH_BYTES`], and less
    /// on small journals, which hold four times this.
    fn batch_bytes(&self) -> usize {
        MAX_BATCH_BYTES
    }
    /// A reply waits for [`Compute::leased`] to tell of a confirmation that was asked for after `read_at`.
    fn hasten_confirmation(&self, _read_at: Instant) {}
    /// What storage can take beyond the batches that are durable. It falls before [`Compute::durable`] is called.
    fn room(&self) -> Room {
        Room::UNLIMITED
    }
    /// Tells storage that a write needs so many bytes for growth, which it lacks. Returns whether standbys are
    /// giving up their room, so that it is worth waiting.
    fn ask_for_room(&self, _bytes: u64) -> bool {
        false
    }
    /// Whether the volume has all but filled its groups, and cannot record more for now. A batch
    /// with a page beyond them would wait, and every later batch with it.
    fn has_outgrown_groups(&self) -> bool {
        false
    }
    /// Whether the highest page that this epoch has written is still far from the end of the groups.
    fn has_ample_headroom(&self) -> bool {
        true
    }
    /// How many of the volume's first pages may be promised to commits. The recorded groups hold a few
    /// more, for work whose need is not foreseen. It never falls.
    fn usable_pages(&self) -> u64 {
        u64::MAX
    }
    /// The usable pages never grow past this.
    fn most_usable_pages(&self) -> u64 {
        MAX_USABLE_PAGES
    }
    /// So many more may be promised to work that adds no rows, such as a deletion or a truncation.
    fn pages_for_upkeep(&self) -> u64 {
        0
    }
    /// Asks the volume to grow until so many pages are usable. Returns whether it can record groups.
    fn ask_for_pages(&self, _pages: u64) -> bool {
        false
    }
    /// The id of the cluster that stores the log. It tells a restored volume from its original.
    fn cluster(&self) -> Option<u64> {
        None
    }
    /// Whether this batch lies between the cut of one term and the start of the next.
    fn is_annulled(&self, _batch: Lsn) -> bool {
        false
    }
    /// Whether a term after `earlier`, up to `later`, opened on disks that may have been put back.
    fn may_have_gone_back(&self, _earlier: Epoch, _later: Epoch) -> bool {
        false
    }
    /// The last term that is known to have opened without commits that had been acknowledged.
    fn last_undoing(&self) -> Option<Epoch> {
        None
    }
}

/// What the volume tells the engine. Calls must not wait for I/O. They never overlap, except that
/// `leased` may come from another thread, during any call that does not change the role.
///
/// An engine starts with no read point. `skip` makes it a replica, `lead` makes that replica the
/// writer, `depose` returns it to the start, and `retire` makes it a replica again.
pub trait Compute: Send + Sync {
    /// Moves to `to` without its records: cached copies of `changed`, or of every page if that is
    /// `None`, are not good from there on.
    fn skip(&self, to: ReadPoint, changed: Option<&[PageId]>);
    /// Applies the next durable batch, which ends at `to`.
    fn follow(&self, to: ReadPoint, records: &[Record<'_>]);
    /// The current read point holds every commit acknowledged before `as_of` (R10).
    fn fresh(&self, as_of: Instant);
    /// Whether a replica's cache is ready for it to take over at full speed.
    fn is_warm(&self) -> bool {
        true
    }
    /// The current read point is the cut; the next batch is `first`.
    fn lead(&self, log: Arc<dyn Log>, first: Lsn);
    /// Every batch up to `point` is on four of six copies.
    fn durable(&self, point: ReadPoint);
    /// No successor had opened one [`LEASE`] before `until` (R11).
    fn leased(&self, until: Instant);
    /// Refuses new commits from now on. Resolves once all ordered ones are durable.
    fn drain(&self) -> BoxFuture<'static, ()>;
    /// Ends the epoch like `depose`. But if all that was ordered is durable, the engine stays at the
    /// last batch as a replica, with its cache, and returns that read point. The reads that it has
    /// made then wait for `settle_last_reads`, which must come before any `lead`.
    fn retire(&self) -> Option<ReadPoint>;
    /// Says whether the epoch was confirmed by a round that began after `retire`.
    fn settle_last_reads(&self, is_confirmed: bool);
    /// The epoch is over, and its lease with it. Commits that are not durable have an unknown
    /// outcome, and no cached page can be trusted.
    fn depose(&self);
}
