//! Pages that are well formed, and wrong.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use ledgerline_engine::{Config, Engine, Error, Transaction, TreeId};
use ledgerline_host::{BoxFuture, Host, Instant};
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

/// The pages that are listed, each with its tree, its level and the values of its cells. The others are unwritten.
struct Listed(Vec<(u64, u64, u8, Vec<Vec<u8>>)>);

const SPACE_HEADER: u64 = 6;
const TORN: TreeId = TreeId(100);

impl Listed {
    /// A tree whose two leaves the bitmap has as free, as after a torn batch.
    fn with_free_leaves() -> Self {
        let mut bitmap = vec![0; 4096];
        bitmap[..16].fill(0xff);
        let children = [200u32, 201].map(|it| it.to_le_bytes().to_vec()).to_vec();
        let leaf = |id| (id, TORN.0, 0, Vec::new());
        Self(vec![(0, 0, 0, vec![bitmap]), (TORN.0, TORN.0, 1, children), leaf(200), leaf(201)])
    }
}

impl Pages for Listed {
    fn read(&self, id: PageId, _: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (mut page, mut change) = (Page::zeroed(), Vec::new());
        if let Some((_, tree, level, values)) = self.0.iter().find(|it| it.0 == id.0) {
            Change(&mut change).format(*tree, *level);
            for (slot, value) in values.iter().enumerate() {
                let key = (TORN.0 + slot as u64).to_be_bytes();
                Change(&mut change).insert(slot, [Cell::new(&key, value)].into_iter());
            }
            page.apply(Lsn(1), &change).unwrap();
        }
        Box::pin(async { Ok(page) })
    }
}

/// Has a writer and then its successor try `work` and commit it. Returns how many of them halt.
fn halts(pages: impl Pages + 'static, work: impl AsyncFn(&mut Transaction) -> bool) -> usize {
    let (sim, pages, log) = (Sim::new(1), Arc::new(pages), Arc::new(UnwrittenWithCells));
    let halts = |&(name, epoch): &(&str, Epoch)| {
        let machine = sim.machine(name);
        let engine = Engine::new(machine.start().host(), TINY_CACHE, pages.clone());
        engine.skip(log.append(Lsn(1), &[]), None);
        engine.lead(log.clone(), Lsn::first(epoch));
        sim.run(async {
            let attempt = async {
                let mut transaction = begin(&engine);
                // Either step may rightly be refused.
                if work(&mut transaction).await {
                    transaction.commit().await.ok();
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = attempt => {}
                () = sim.sleep(Duration::from_secs(1)) => {}
            }
        });
        machine.halted().is_some()
    };
    [("writer", Epoch(1)), ("successor", Epoch(2))].into_iter().filter(halts).count()
}

#[test]
fn a_commit_to_a_damaged_tree_halts_neither_the_writer_nor_its_successor() {
    let put = async |it: &mut Transaction| it.put(TreeId::CATALOG, b"b", b"").await.is_ok();
    assert_eq!(halts(UnwrittenWithCells, put), 0);
}

#[test]
fn a_dropped_tree_whose_pages_are_already_free_halts_no_writer() {
    const DOOMED: u64 = 2;
    let mut pages = Listed::with_free_leaves();
    pages.0.push((DOOMED, DOOMED, 0, vec![Vec::new()]));
    assert_eq!(halts(pages, async |_| false), 0);
}

#[test]
fn a_damaged_map_of_free_pages_halts_no_writer() {
    let pages = Listed(vec![(0, 0, 0, vec![vec![0; 7]])]);
    let create = async |it: &mut Transaction| {
        let tree = it.create_tree().await.unwrap();
        assert!(tree.0 as u32 > 32_768, "it has a page that the damaged map may have as used");
        true
    };
    assert_eq!(halts(pages, create), 0);
}

fn with_a_damaged_header() -> Listed {
    Listed(vec![(SPACE_HEADER, 0, 0, vec![vec![0; 7]])])
}

/// Known bug N153: by the time that the applier needs the count of trees, the work is ordered.
#[test]
#[should_panic(expected = "2 writers halted")]
fn a_damaged_header_of_the_maps_halts_no_writer() {
    let halted = halts(with_a_damaged_header(), async |it| it.create_tree().await.is_ok());
    assert!(halted == 0, "{halted} writers halted");
}

#[tokio::test]
async fn a_check_finds_a_page_that_is_listed_as_free() {
    let pages = Arc::new(Listed::with_free_leaves());
    let engine = Engine::new(ledgerline_host::real::host(None), TINY_CACHE, pages);
    engine.skip(UnwrittenWithCells.append(Lsn(1), &[]), None);
    engine.fresh(Instant::from_nanos(u64::MAX - 1));
    let mut transaction = begin(&engine);
    let snapshot = transaction.statement().unwrap();
    let stretch = transaction.check_pages(&snapshot, TORN, b"", 10).await.unwrap();
    assert!(stretch.bad_page.is_some_and(|it| it.id == PageId(200) && it.fault.contains("free")));
}

#[test]
fn a_writer_that_cannot_apply_ordered_work_stops_and_names_the_damage() {
    let (sim, log) = (Sim::new(1), Arc::new(UnwrittenWithCells));
    let (machine, pages) = (sim.machine("writer"), with_a_damaged_header());
    let engine = Engine::new(machine.start().host(), TINY_CACHE, Arc::new(pages));
    engine.skip(log.append(Lsn(1), &[]), None);
    engine.lead(log, Lsn::first(Epoch(1)));
    sim.run(async {
        let mut transaction = begin(&engine);
        tokio::select! {
            biased;
            created = transaction.create_tree() => assert!(created.is_err()),
            () = sim.sleep(Duration::from_secs(1)) => {}
        }
    });
    assert!(machine.halted().is_some_and(|reason| reason.contains("map of free pages")));
}

/// A root with the fences `h`, `p` and `x`, over four leaves. The second is out of order, and the
/// third has a key of the fourth's.
struct MisplacedKeys;

impl Pages for MisplacedKeys {
    fn read(&self, id: PageId, point: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        if id.0 == 0 {
            return Listed::with_free_leaves().read(id, point);
        }
        let children = [100u32, 101, 102, 103].map(u32::to_le_bytes);
        let keys: &[&[u8]] = match id.0 {
            1 => &[b"", b"h", b"p", b"x"],
            100 => &[b"a", b"b"],
            101 => &[b"k", b"i"],
            102 => &[b"q", b"y"],
            _ => &[b"z"],
        };
        let (mut page, mut change) = (Page::zeroed(), Vec::new());
        Change(&mut change).format(TreeId::CATALOG.0, (id.0 == 1).into());
        let cells = keys.iter().zip(&children).map(|(key, child)| Cell::new(key, child));
        Change(&mut change).insert(0, cells);
        page.apply(Lsn(1), &change).unwrap();
        Box::pin(async { Ok(page) })
    }
}

#[tokio::test]
async fn a_check_of_the_pages_names_each_that_is_out_of_order_and_goes_on() {
    let engine =
        Engine::new(ledgerline_host::real::host(None), TINY_CACHE, Arc::new(MisplacedKeys));
    engine.skip(ReadPoint(Arc::new(Tails { lsn: Lsn(1), groups: Vec::new() })), None);
    engine.fresh(Instant::from_nanos(u64::MAX - 1));
    let mut transaction = begin(&engine);
    let snapshot = transaction.latest().unwrap();
    let (mut next, mut stretches) = (Some(Vec::new()), Vec::new());
    while let Some(from) = next {
        let stretch =
            transaction.check_pages(&snapshot, TreeId::CATALOG, &from, 100).await.unwrap();
        stretches.push((String::from_utf8(from).unwrap(), stretch.bad_page.map(|page| page.id.0)));
        next = stretch.end;
    }
    let expected = [("", None), ("h", Some(101)), ("p", Some(102)), ("x", None)];
    assert_eq!(stretches, expected.map(|(from, page)| (from.to_owned(), page)));
}

/// An empty tree on pages 16 and 17, and a map of free pages that says it is newer than any record, and so takes
/// none. Each batch is durable at once, and goes nowhere.
struct MapFromTheFuture(Host, OnceLock<Weak<Engine>>);

const EMPTY_TREE: TreeId = TreeId(1 << 32 | 16);

impl Pages for MapFromTheFuture {
    fn read(&self, id: PageId, _: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (mut page, mut change) = (Page::zeroed(), Vec::new());
        if id.0 == 0 {
            let mut bits = [0; 4096];
            bits[..3].copy_from_slice(&[0xff, 0xff, 3]);
            Change(&mut change).format(0, 0);
            Change(&mut change).insert(0, [Cell::new(b"", &bits)].into_iter());
            page.apply(Lsn::first(Epoch(9)), &change).unwrap();
        } else if id.0 >= 16 {
            Change(&mut change).format(EMPTY_TREE.0, (id.0 == 16).into());
            if id.0 == 16 {
                Change(&mut change).insert(0, [Cell::new(b"", &[17, 0, 0, 0])].into_iter());
            }
            page.apply(Lsn(1), &change).unwrap();
        }
        Box::pin(async { Ok(page) })
    }
}

impl Log for MapFromTheFuture {
    fn append(&self, lsn: Lsn, _: &[Record<'_>]) -> ReadPoint {
        let point = move || ReadPoint(Arc::new(Tails { lsn, groups: Vec::new() }));
        if let Some(engine) = self.1.get().and_then(Weak::upgrade) {
            self.0.spawn(async move { engine.durable(point()) });
        }
        point()
    }

    fn pace(&self) -> Duration {
        Duration::ZERO
    }
}

#[test]
fn a_writer_whose_map_calls_a_freed_page_used_stops_and_says_why() {
    let sim = Sim::new(1);
    let machine = sim.machine("writer");
    let host = machine.start().host();
    let volume = Arc::new(MapFromTheFuture(host.clone(), OnceLock::new()));
    let engine = Engine::new(host, Config::with_cache(4 << 20), volume.clone());
    engine.skip(volume.append(Lsn(1), &[]), None);
    volume.1.get_or_init(|| Arc::downgrade(&engine));
    engine.lead(volume, Lsn::first(Epoch(1)));
    engine.leased(Instant::from_nanos(u64::MAX - 1));
    sim.run(async {
        let mut transaction = begin(&engine);
        transaction.drop_tree(EMPTY_TREE).await.unwrap();
        transaction.commit().await.unwrap();
        sim.sleep(Duration::from_secs(10)).await;
    });
    assert!(machine.halted().is_some_and(|reason| reason.contains("map of free pages")));
}
