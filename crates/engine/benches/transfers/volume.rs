//! A volume that costs little processor time and memory. It keeps each page's records, calls each
//! batch durable a little later, and answers each read a little later.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ledgerline_engine::{Config, Engine};
use ledgerline_host::{BoxFuture, Host};
use ledgerline_log::port::{Compute, Log, Pages, ReadError, Tails};
use ledgerline_log::{Epoch, Lsn, Page, PageId, ReadPoint, Record, Records, Slices, varint};
use ledgerline_protocol::Geometry;
use ledgerline_protocol::commit::batching::Batch;
use parking_lot::Mutex;
use tokio::sync::mpsc;

const LATENCY: Duration = Duration::from_millis(2);
const GEOMETRY: Geometry = Geometry { stripe_groups: 400, group_pages: 1 << 17, is_clone: false };
const PACE: Duration = Duration::from_millis(1);

/// Each page's records, as their LSNs and changes.
#[derive(Default)]
pub struct Volume(Mutex<Vec<Vec<u8>>>);

/// A batch on its way to the volume, with the time at which it is to be durable.
type Sent = (Instant, ReadPoint, Batch);

struct Sender(mpsc::UnboundedSender<Sent>, Mutex<Tails>);

fn point(lsn: Lsn) -> ReadPoint {
    ReadPoint(Arc::new(Tails { lsn, groups: Vec::new() }))
}

impl Volume {
    /// Starts a writer with an empty cache, which takes over after the batch `cut`.
    pub fn writer(self: &Arc<Self>, host: Host, config: Config, cut: Lsn) -> Arc<Engine> {
        let engine = Engine::new(host, config, self.clone());
        let (sender, batches) = mpsc::unbounded_channel();
        engine.skip(point(cut), None);
        engine.lead(
            Arc::new(Sender(sender, Mutex::new(Tails { lsn: cut, groups: Vec::new() }))),
            Lsn::first(Epoch::next(cut.epoch())),
        );
        engine.leased(ledgerline_host::Instant::from_nanos(u64::MAX));
        let (volume, writer) = (self.clone(), Arc::downgrade(&engine));
        let thread = std::thread::Builder::new().name("volume".to_owned());
        thread.spawn(move || volume.store(batches, &writer)).expect("a thread can be started");
        engine
    }

    fn store(&self, mut batches: mpsc::UnboundedReceiver<Sent>, writer: &Weak<Engine>) {
        while let Some((due, point, batch)) = batches.blocking_recv() {
            let mut pages = self.0.lock();
            let encoded = batch.whole().slices;
            let slices = Slices::new(point.lsn(), &encoded).flatten();
            for Record { page, change } in slices.flat_map(|it| Records(it.records)).flatten() {
                let length = pages.len().max(page.0 as usize + 1);
                pages.resize_with(length, Vec::new);
                let records = &mut pages[page.0 as usize];
                varint::put(records, point.lsn().0);
                varint::put_bytes(records, change);
            }
            drop(pages);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let Some(writer) = writer.upgrade() else { return };
            writer.durable(point);
        }
    }
}

impl Pages for Volume {
    fn read(&self, id: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let records = self.0.lock().get(id.0 as usize).cloned().unwrap_or_default();
        Box::pin(async move {
            tokio::time::sleep(LATENCY / 2).await;
            let (mut page, mut records) = (Page::zeroed(), &records[..]);
            while let Some(lsn) = varint::take(&mut records).ok().filter(|&lsn| lsn <= at.lsn().0) {
                let change = varint::take_bytes(&mut records).expect("it was stored whole");
                page.apply(Lsn(lsn), change).expect("the writer's records are sound");
            }
            Ok(page)
        })
    }
}

impl Log for Sender {
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint {
        let batch = Batch::new(GEOMETRY, &mut self.1.lock(), lsn, records);
        _ = self.0.send((Instant::now() + LATENCY, point(lsn), batch));
        point(lsn)
    }

    fn pace(&self) -> Duration {
        PACE
    }
}
