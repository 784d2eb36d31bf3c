//! The volume's ports, as the engines see them on a leader whose own engine is a replica.

use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_engine::Engine;
use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::{Load, Log, PageRequest, Pages, ReadError, Room};
use ledgerline_log::{Epoch, Lsn, Page, PageId, ReadPoint, Record};
use parking_lot::RwLock;

use crate::inheriting::VolumePages;
use crate::switch::Switch;

/// Present while this node holds the epoch, and its engine follows the batches that it appends.
#[derive(Clone)]
pub(crate) struct Relay {
    pub log: Arc<dyn Log>,
    /// The writer that prepares a promoted volume.
    pub private: Option<Arc<Engine>>,
}

pub(crate) struct StandbyPages {
    pub inner: VolumePages,
    pub relay: RwLock<Option<Relay>>,
}

#[deny(clippy::missing_trait_methods)]
impl Pages for StandbyPages {
    fn read(&self, page: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        self.inner.read(page, at)
    }

    fn probe(
        &self,
        page: PageId,
        key: KeyHash,
        at: ReadPoint,
    ) -> BoxFuture<'static, Result<Option<Page>, ReadError>> {
        self.inner.probe(page, key, at)
    }

    fn probe_all(
        &self,
        keys: Vec<(PageId, KeyHash)>,
        at: ReadPoint,
        depth: ledgerline_log::port::ProbeDepth,
    ) -> BoxFuture<'static, Result<ledgerline_log::port::ProbedPages, ReadError>> {
        self.inner.probe_all(keys, at, depth)
    }

    fn request(&self, host: &Host, request: PageRequest) {
        self.inner.request(host, request);
    }

    fn check_stored(
        &self,
        page: PageId,
        at: ReadPoint,
    ) -> BoxFuture<'static, Result<(), ReadError>> {
        self.inner.check_stored(page, at)
    }

    fn read_from(
        &self,
        page: PageId,
        at: ReadPoint,
        start: &Page,
    ) -> BoxFuture<'static, Result<Page, ReadError>> {
        self.inner.read_from(page, at, start)
    }

    fn inherited_upto(&self, at: ReadPoint) -> BoxFuture<'static, Result<Lsn, ReadError>> {
        self.inner.inherited_upto(at)
    }

    /// A leader has no writer to ask, and is fresh by a confirmation of its own epoch (R11).
    fn hasten_freshness(&self, arrived: Instant) {
        let log = self.relay.read().as_ref().map(|relay| relay.log.clone());
        match log {
            Some(log) => log.hasten_confirmation(arrived),
            None => self.inner.hasten_freshness(arrived),
        }
    }
}

/// The private writer's log. The node's own engine follows its batches, and so keeps its cache.
pub(crate) struct PrivateLog {
    pub inner: Arc<dyn Log>,
    pub switch: Weak<Switch>,
    pub term: u64,
}

#[deny(clippy::missing_trait_methods)]
impl Log for PrivateLog {
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint {
        let Some(switch) = self.switch.upgrade() else { return self.inner.append(lsn, records) };
        let mut encoded = Vec::new();
        records.iter().for_each(|record| record.encode(&mut encoded));
        // The lock keeps the batch from being reported durable before it is listed.
        let mut state = switch.state.lock();
        let point = self.inner.append(lsn, records);
        if let Some(term) = state.term.as_mut().filter(|term| term.id == self.term) {
            term.note_appended(point.clone(), encoded);
        }
        point
    }

    fn note_loads(&self, lsn: Lsn, loads: &[Load]) {
        self.inner.note_loads(lsn, loads);
    }

    fn pace(&self) -> Duration {
        self.inner.pace()
    }

    fn batch_bytes(&self) -> usize {
        self.inner.batch_bytes()
    }

    fn hasten_confirmation(&self, read_at: Instant) {
        self.inner.hasten_confirmation(read_at);
    }

    fn room(&self) -> Room {
        self.inner.room()
    }

    fn ask_for_room(&self, bytes: u64) -> bool {
        self.inner.ask_for_room(bytes)
    }

    fn has_outgrown_groups(&self) -> bool {
        self.inner.has_outgrown_groups()
    }

    fn has_ample_headroom(&self) -> bool {
        self.inner.has_ample_headroom()
    }

    fn usable_pages(&self) -> u64 {
        self.inner.usable_pages()
    }

    fn most_usable_pages(&self) -> u64 {
        self.inner.most_usable_pages()
    }

    fn pages_for_upkeep(&self) -> u64 {
        self.inner.pages_for_upkeep()
    }

    fn ask_for_pages(&self, pages: u64) -> bool {
        self.inner.ask_for_pages(pages)
    }

    fn cluster(&self) -> Option<u64> {
        self.inner.cluster()
    }

    fn is_annulled(&self, batch: Lsn) -> bool {
        self.inner.is_annulled(batch)
    }

    fn may_have_gone_back(&self, earlier: Epoch, later: Epoch) -> bool {
        self.inner.may_have_gone_back(earlier, later)
    }

    fn last_undoing(&self) -> Option<Epoch> {
        self.inner.last_undoing()
    }
}
