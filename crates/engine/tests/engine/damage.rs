//! Pages that are well formed, and wrong.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{Engine, Error, TreeId};
use ledgerline_host::{BoxFuture, Instant};
use ledgerline_log::page::{Cell, Change};
use ledgerline_log::port::{Compute, Log, Pages, ReadError, Tails};
use ledgerline_log::{Epoch, Lsn, Page, PageId, ReadPoint, Record};
use ledgerline_simhost::Sim;

use crate::{TINY_CACHE, all_rows, begin};

/// A root whose keys are all the same, over an empty leaf.
struct RepeatedKeys;

impl Pages for RepeatedKeys {
    fn read(&self, id: PageId, _: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (mut page, mut change, is_root) = (Page::zeroed(), Vec::new(), id.0 == 1);
        Change(&mut change).format(TreeId::CATALOG.0, is_root.into());
        if is_root {
            Change(&mut change).insert(0, [Cell::new(b"m", &[100, 0, 0, 0]); 6].into_iter());
        }
        page.apply(Lsn(1), &change).unwrap();
        Box::pin(async { Ok(page) })
    }
}

#[tokio::test]
async fn a_scan_over_keys_that_are_out_of_order_fails_and_does_not_go_round_for_ever() {
    let engine = Engine::new(ledgerline_host::real::host(None), TINY_CACHE, Arc::new(RepeatedKeys));
    engine.skip(ReadPoint(Arc::new(Tails { lsn: Lsn(1), groups: Vec::new() })), None);
    engine.fresh(Instant::from_nanos(u64::MAX - 1));
    let rows = all_rows(&mut begin(&engine), TreeId::CATALOG).await;
    assert!(matches!(rows, Err(Error::Corrupt(_))), "{rows:?}");
}

/// Every page says that it has never been written, and has a cell. Batches go nowhere.
struct UnwrittenWithCells;

impl Pages for UnwrittenWithCells {
    fn read(&self, _: PageId, _: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (mut page, mut change) = (Page::zeroed(), Vec::new());
        Change(&mut change).insert(0, [Cell::new(b"a", b"")].into_iter());
        page.apply(Lsn::ZERO, &change).unwrap();
        Box::pin(async { Ok(page) })
    }
}

impl Log for UnwrittenWithCells {
    fn append(&self, lsn: Lsn, _: &[Record<'_>]) -> ReadPoint {
        ReadPoint(Arc::new(Tails { lsn, groups: Vec::new() }))
    }

    fn pace(&self) -> Duration {
        Duration::ZERO
    }
}

#[test]
fn a_writer_whose_record_does_not_fit_a_damaged_page_stops_and_names_it() {
    let (sim, volume) = (Sim::new(1), Arc::new(UnwrittenWithCells));
    let machine = sim.machine("writer");
    let engine = Engine::new(machine.start().host(), TINY_CACHE, volume.clone());
    engine.skip(volume.append(Lsn(1), &[]), None);
    engine.lead(volume, Lsn::first(Epoch(1)));
    sim.run(async {
        let mut transaction = begin(&engine);
        transaction.put(TreeId::CATALOG, b"b", b"").await.unwrap();
        transaction.commit().await.unwrap();
        sim.sleep(Duration::from_secs(1)).await;
    });
    assert!(machine.halted().is_some_and(|reason| reason.contains("page 1")));
}
