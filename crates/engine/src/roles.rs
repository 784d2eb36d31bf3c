//! What the volume tells the engine: following the log, taking over, and being deposed.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};

use ledgerline_host::{BoxFuture, Instant};
use ledgerline_log::port::{Compute, Log};
use ledgerline_log::{Lsn, PageId, ReadPoint, Record};

use crate::Engine;
use crate::cache::Base;
use crate::commit::{CommitNumber, Writer};
use crate::engine::NEVER;
use crate::tree::CATALOG_STAMP;
use crate::view::{State, View};

/// A cache this many pages over its bound is worth waking an idle applier for.
const NOTABLE_EXCESS: usize = 1024;

impl Compute for Engine {
    fn skip(&self, to: ReadPoint, changed: Option<&[PageId]>) {
        let old = self.views.current();
        let cache = &old.base.cache;
        match changed.filter(|_| !cache.is_closed() && to.lsn() >= old.base.lsn()) {
            Some(changed) => {
                cache.set_durable(to.clone());
                changed.iter().for_each(|&page| cache.forget(page));
                self.publish_replica(&old, old.base.advance(to), changed.contains(&CATALOG_STAMP));
            }
            None => {
                cache.close();
                self.publish_replica(&old, Base::new(self.new_cache(to.clone()), to), true);
            }
        }
    }

    fn follow(&self, to: ReadPoint, records: &[Record<'_>]) {
        let old = self.views.current();
        let cache = &old.base.cache;
        cache.set_durable(to.clone());
        cache.follow(to.lsn(), records);
        let changes_catalog = records.iter().any(|record| record.page == CATALOG_STAMP);
        self.publish_replica(&old, old.base.advance(to), changes_catalog);
    }

    fn fresh(&self, as_of: Instant) {
        let known = self.fresh_as_of.load(Relaxed);
        if known == NEVER || known < as_of.as_nanos() {
            self.fresh_as_of.store(as_of.as_nanos(), Release);
            self.refreshed.notify_waiters();
        }
    }

    fn is_warm(&self) -> bool {
        self.views.current().base.cache.is_warm()
    }

    fn lead(&self, log: Arc<dyn Log>, first: Lsn) {
        Writer::start(self, self.terms.fetch_add(1, Relaxed) + 1, log, first);
        self.refreshed.notify_waiters();
        self.views.release_old();
    }

    fn durable(&self, point: ReadPoint) {
        let view = self.views.current();
        let State::Writer(writer) = &view.state else { return };
        let lsn = point.lsn();
        let cache = &view.base.cache;
        if lsn > cache.durable() {
            cache.set_durable(point);
            self.high_water.fetch_max(lsn.0, Relaxed);
            writer.progress.set_durable(lsn, self.host.now());
            self.moved.notify_waiters();
            if cache.excess() > NOTABLE_EXCESS {
                writer.wake_applier();
            }
        }
    }

    fn leased(&self, until: Instant) {
        if let State::Writer(writer) = &self.views.current().state {
            writer.progress.set_lease(until);
        }
    }

    fn drain(&self) -> BoxFuture<'static, ()> {
        match &self.views.current().state {
            State::Writer(writer) => {
                writer.return_unused_steps();
                Box::pin(writer.clone().drain())
            }
            _ => Box::pin(async {}),
        }
    }

    fn retire(&self) -> Option<ReadPoint> {
        let drained = match &self.views.current().state {
            State::Writer(writer) => writer.drained().map(|base| (writer.clone(), base)),
            _ => None,
        };
        let Some((writer, base)) = drained else {
            self.depose();
            return None;
        };
        writer.progress.spare_last_reads(self.host.now());
        *self.retired.lock() = Some(writer);
        self.end_term();
        let point = base.point.clone();
        self.publish_replica(&self.views.current(), base, true);
        Some(point)
    }

    fn settle_last_reads(&self, is_confirmed: bool) {
        if let Some(writer) = self.retired.lock().take() {
            writer.progress.settle_last_reads(is_confirmed);
        }
    }

    fn depose(&self) {
        self.end_term();
        let old = self.views.current();
        let base = Base::nowhere(old.base.cache.clone());
        self.publish(State::Starting, base, old.catalog_version + 1);
        old.base.cache.close();
    }
}

impl Engine {
    fn end_term(&self) {
        if let State::Writer(writer) = &self.views.current().state {
            writer.depose();
            self.locks.revoke_session_locks();
        }
        self.fresh_as_of.store(NEVER, Release);
    }

    fn publish_replica(&self, old: &View, base: Arc<Base>, changes_catalog: bool) {
        let behind = self.high_water.fetch_max(base.lsn().0, Relaxed) > base.lsn().0;
        let state = if behind { State::Starting } else { State::Replica };
        self.publish(state, base, old.catalog_version + u64::from(changes_catalog));
    }

    fn publish(&self, state: State, base: Arc<Base>, catalog_version: u64) {
        let view = View {
            state,
            base,
            chunks: Vec::new(),
            unsettled: Arc::default(),
            catalog_version,
            catalog_commit: CommitNumber::ZERO,
        };
        self.views.publish(view);
        self.views.release_old();
        self.moved.notify_waiters();
    }
}
