//! The reads that have begun and not ended.
//!
//! A *request* is a page's read, or all the probes of one group of calls. Each probe is a read with an id of its
//! own, since each goes to its own copy. But they share one entry here, one read point and one recipient, who is
//! told when the last has been answered. So a probe costs no allocation, lock or wake-up.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::{Doubt, PageRequest, ProbeDepth, ProbeHit, ProbedPages, ReadError};
use ledgerline_log::{Lsn, Page, PageId, ReadPoint};

/// Whoever waits for the answers to some probes. The methods are as those of a page's `Recipient`.
pub trait Prober: Send {
    fn is_waiting(&self) -> bool;
    fn receive(self: Box<Self>, outcome: Result<ProbedPages, ReadError>);
}

pub type ProbedKey = (KeyHash, ProbeDepth);

pub enum Wanted {
    Page(PageRequest),
    /// There is at least one key.
    Probes {
        keys: Vec<(PageId, KeyHash)>,
        depth: ProbeDepth,
        at: ReadPoint,
        prober: Box<dyn Prober>,
    },
}

impl Wanted {
    /// How many reads the request makes.
    pub fn reads(&self) -> usize {
        match self {
            Self::Page(_) => 1,
            Self::Probes { keys, .. } => keys.len(),
        }
    }

    pub(super) fn at(&self) -> &ReadPoint {
        let (Self::Page(PageRequest { at, .. }) | Self::Probes { at, .. }) = self;
        at
    }

    pub(super) fn is_waiting(&self) -> bool {
        match self {
            Self::Page(request) => request.recipient.is_waiting(),
            Self::Probes { prober, .. } => prober.is_waiting(),
        }
    }
}

/// What a copy has answered. Only a probe ever ends with `Absent` or `Maybe`.
pub enum Fetched {
    Page(Page),
    Absent,
    Maybe(Doubt),
}

/// A request that has ended. The driver tells its recipient, outside any lock.
pub struct Finished {
    pub request: Wanted,
    /// A page is the only hit of its request.
    pub outcome: Result<ProbedPages, ReadError>,
    pub waited: Duration,
}

impl Finished {
    pub fn deliver(self) {
        let only_page = |mut hits: ProbedPages| match hits.pop() {
            Some((_, ProbeHit::Leaf(page))) => page,
            _ => unreachable!("a read of a page ends only with a page"),
        };
        match self.request {
            Wanted::Page(request) => request.recipient.receive(self.outcome.map(only_page)),
            Wanted::Probes { prober, .. } => prober.receive(self.outcome),
        }
    }
}

/// One page's read, or one probe, and how far it has got.
pub(super) struct Read {
    pub page: PageId,
    pub key: Option<ProbedKey>,
    /// The group's last slice at the read point. Zero until the read is first sent.
    pub upto: Lsn,
    /// A bit for each of the group's copies that has been asked since the last backoff.
    pub asked: u8,
    pub backoffs: u32,
    /// The read has been queued again because its last request is late.
    pub is_late: bool,
    /// Some copy has folded past the read point.
    pub too_old: bool,
    /// How many of the copies in `asked` have said that the page cannot be rebuilt.
    pub unbuildable: u8,
}

impl Read {
    fn new(page: PageId, key: Option<ProbedKey>) -> Self {
        let (asked, backoffs, is_late, too_old, unbuildable) = Default::default();
        Self { page, key, upto: Lsn::ZERO, asked, backoffs, is_late, too_old, unbuildable }
    }
}

pub(super) struct Request {
    pub wanted: Wanted,
    pub began: Instant,
}

struct Entry {
    request: Request,
    /// In the order of their ids. One that has been answered is `None`.
    reads: Vec<Option<Read>>,
    /// How many have not. A key that is not among `hits` counts as absent, so nothing but an error may be
    /// delivered while there are any (R14).
    unanswered: usize,
    hits: ProbedPages,
}

impl Entry {
    /// The place of the read `id`, if that is one of this entry's, whose last has `last_id`.
    fn place(&self, last_id: u64, id: u64) -> Option<usize> {
        (self.reads.len() - 1).checked_sub(usize::try_from(last_id - id).ok()?)
    }

    fn finish(self, now: Instant, error: Option<ReadError>) -> Finished {
        assert!(error.is_some() || self.unanswered == 0);
        let Request { wanted, began } = self.request;
        let outcome = error.map_or(Ok(self.hits), Err);
        Finished { request: wanted, outcome, waited: now.since(began) }
    }
}

pub(super) struct Pending {
    /// By the id of each one's last read.
    entries: BTreeMap<u64, Entry>,
    last_id: u64,
    /// The sum of the entries' `unanswered`.
    reads: usize,
}

impl Pending {
    pub fn new(last_id: u64) -> Self {
        Self { entries: BTreeMap::new(), last_id, reads: 0 }
    }

    pub fn reads(&self) -> usize {
        self.reads
    }

    /// Gives the ids of the request's reads.
    pub fn begin(&mut self, now: Instant, wanted: Wanted) -> std::ops::Range<u64> {
        let reads: Vec<_> = match &wanted {
            Wanted::Page(request) => vec![Some(Read::new(request.page, None))],
            Wanted::Probes { keys, depth, .. } => {
                keys.iter().map(|&(page, key)| Some(Read::new(page, Some((key, *depth))))).collect()
            }
        };
        let (first_id, unanswered) = (self.last_id + 1, reads.len());
        assert!(unanswered > 0, "a request without reads would never end");
        self.last_id += unanswered as u64;
        self.reads += unanswered;
        let request = Request { wanted, began: now };
        self.entries.insert(self.last_id, Entry { request, reads, unanswered, hits: Vec::new() });
        first_id..self.last_id + 1
    }

    /// Finds a read that has not ended.
    pub fn get_mut(&mut self, id: u64) -> Option<(&Request, &mut Read)> {
        let (&last_id, entry) = self.entries.range_mut(id..).next()?;
        let place = entry.place(last_id, id)?;
        Some((&entry.request, entry.reads[place].as_mut()?))
    }

    /// Ends a read. Its request ends with the last of them, or with the first that fails.
    pub fn end(
        &mut self,
        now: Instant,
        id: u64,
        outcome: Result<Fetched, ReadError>,
    ) -> Option<Finished> {
        let (&last_id, entry) = self.entries.range_mut(id..).next()?;
        let place = entry.place(last_id, id)?;
        entry.reads[place].take()?;
        entry.unanswered -= 1;
        self.reads -= 1;
        let error = outcome.as_ref().err().copied();
        match outcome {
            Ok(Fetched::Page(page)) => entry.hits.push((place, ProbeHit::Leaf(page))),
            Ok(Fetched::Maybe(doubt)) => entry.hits.push((place, ProbeHit::Maybe(doubt))),
            Ok(Fetched::Absent) | Err(_) => {}
        }
        if entry.unanswered > 0 && error.is_none() {
            return None;
        }
        self.reads -= entry.unanswered;
        Some(self.entries.remove(&last_id)?.finish(now, error))
    }

    /// Ends each request for which `failure` gives an error. That is shown the first of its unanswered reads.
    pub fn fail_if(
        &mut self,
        now: Instant,
        failure: impl Fn(&Request, &Read) -> Option<ReadError>,
        finished: &mut Vec<Finished>,
    ) {
        let error_of =
            |entry: &Entry| failure(&entry.request, entry.reads.iter().flatten().next()?);
        let failed = self.entries.iter().filter_map(|(&id, entry)| Some((id, error_of(entry)?)));
        for (last_id, error) in Vec::from_iter(failed) {
            let entry = self.entries.remove(&last_id).expect("it has just been found");
            self.reads -= entry.unanswered;
            finished.push(entry.finish(now, Some(error)));
        }
    }
}
