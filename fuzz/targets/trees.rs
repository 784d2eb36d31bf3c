//! The engine reads and writes trees in which some pages are well formed, and wrong.
#![no_main]

use std::collections::BTreeMap;
use std::ops::Bound::Unbounded;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use ledgerline_engine::{Config, Direction, Engine, Isolation, Result, TreeId};
use ledgerline_fuzz::edit::Edit;
use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::page::{Cell, Change};
use ledgerline_log::port::{Compute, Log, Pages, ReadError, Tails};
use ledgerline_log::{Epoch, Lsn, Page, PageId, ReadPoint, Record};
use ledgerline_simhost::Sim;
use libfuzzer_sys::fuzz_target;
use parking_lot::Mutex;

type Image = BTreeMap<PageId, Page>;

/// Three levels, large values, a counter, and a second tree.
static FIXTURE: LazyLock<(Image, TreeId)> = LazyLock::new(|| {
    let mut tree = TreeId::CATALOG;
    let image = run(Image::new(), Epoch(1), async |engine| {
        let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
        tree = transaction.create_tree().await.unwrap();
        for row in 0..90 {
            transaction.put(tree, &key(2 * row), &value(row)).await.unwrap();
        }
        transaction.put(TreeId::CATALOG, b"key", b"value").await.unwrap();
        transaction.commit().await.unwrap().wait().await.unwrap();
    });
    (image, tree)
});

fuzz_target!(|input: &[u8]| {
    let (mut image, tree) = FIXTURE.clone();
    for edit in Edit::list(input) {
        let index = usize::from(edit.subject) % image.len();
        _ = damage(image.values_mut().nth(index).unwrap(), edit);
    }
    run(image, Epoch(2), async |engine| {
        for step in 0..8 {
            _ = work(engine, tree, step).await;
        }
    });
});

fn key(row: u8) -> Vec<u8> {
    [&[7; 900][..], &[row]].concat()
}

fn value(row: u8) -> Vec<u8> {
    vec![row; if row % 40 == 3 { 20_000 } else { 100 }]
}

fn damage(page: &mut Page, edit: Edit) -> Option<()> {
    page.check().ok()?;
    let slot = usize::from(edit.turn).checked_rem(page.len())?;
    let cell = page.cell(slot);
    let (mut key, mut value, mut bytes) = (cell.key.to_vec(), cell.value.to_vec(), Vec::new());
    match edit.turns % 8 {
        0 => {
            let mut bytes = page.as_bytes()[..32].to_vec();
            edit.apply(&mut bytes);
            bytes.extend(&page.as_bytes()[32..]);
            *page = Page::from_bytes(&bytes).ok()?;
            return Some(());
        }
        1 => edit.apply(&mut key),
        2..=5 => edit.apply(&mut value),
        _ => {}
    }
    let mut change = Change(&mut bytes);
    change.remove(slot..slot + 1);
    if edit.turns % 8 != 6 {
        let external = cell.external != (edit.turns % 8 == 7);
        change.insert(slot, [Cell { key: &key, value: &value, external }].into_iter());
    }
    page.apply(page.lsn(), &bytes).ok()
}

async fn work(engine: &Arc<Engine>, tree: TreeId, step: u8) -> Result<()> {
    let mut transaction = engine.connect(0).begin(Isolation::ReadCommitted);
    let snapshot = transaction.statement()?;
    match step {
        0 | 1 => {
            let direction = if step == 0 { Direction::Forward } else { Direction::Backward };
            let mut cursor = transaction.scan(&snapshot, tree, Unbounded, Unbounded, direction);
            while cursor.next(&mut transaction).await?.is_some() {}
        }
        2 => {
            for row in (0..180).step_by(6) {
                _ = transaction.get(&snapshot, tree, &key(row)).await;
            }
            transaction.tree_size(tree).await?;
        }
        3 | 4 => {
            for row in (0..180).step_by(if step == 3 { 43 } else { 3 }) {
                transaction.put(tree, &key(row), &value(row)).await?;
            }
        }
        5 => {
            for row in 0..150 {
                transaction.delete(tree, &key(row)).await?;
            }
        }
        6 => transaction.drop_tree(tree).await?,
        _ => _ = transaction.create_tree().await?,
    }
    transaction.commit().await?.wait().await
}

fn run(image: Image, epoch: Epoch, script: impl AsyncFnOnce(&Arc<Engine>)) -> Image {
    let sim = Sim::new(1);
    let host = sim.machine("writer").start().host();
    let volume =
        Arc::new(Volume { host: host.clone(), image: image.into(), engine: <_>::default() });
    let engine = Engine::new(host, Config::with_cache(4 << 20), volume.clone());
    *volume.engine.lock() = Arc::downgrade(&engine);
    engine.skip(point(Lsn(Lsn::first(epoch).0 - 2)), None);
    engine.lead(volume.clone(), Lsn::first(epoch));
    engine.leased(Instant::from_nanos(u64::MAX - 1));
    sim.run(async {
        sim.timeout(Duration::from_secs(5), script(&engine)).await;
        // Dropped trees are freed in the background.
        sim.sleep(Duration::from_secs(2)).await;
    });
    engine.depose();
    sim.shut_down();
    std::mem::take(&mut volume.image.lock())
}

/// Keeps only the newest pages, which is enough for one client.
struct Volume {
    host: Host,
    image: Mutex<Image>,
    engine: Mutex<Weak<Engine>>,
}

fn point(lsn: Lsn) -> ReadPoint {
    ReadPoint(Arc::new(Tails { lsn, groups: Vec::new() }))
}

impl Log for Volume {
    fn append(&self, lsn: Lsn, records: &[Record<'_>]) -> ReadPoint {
        for Record { page, change } in records {
            _ = self.image.lock().entry(*page).or_insert_with(Page::zeroed).apply(lsn, change);
        }
        let engine = self.engine.lock().clone();
        self.host
            .spawn(async move { engine.upgrade().iter().for_each(|it| it.durable(point(lsn))) });
        point(lsn)
    }

    fn pace(&self) -> Duration {
        Duration::from_micros(200)
    }
}

impl Pages for Volume {
    fn read(&self, id: PageId, _: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let page = self.image.lock().get(&id).cloned().unwrap_or_else(Page::zeroed);
        Box::pin(async { Ok(page) })
    }
}
