//! The engine alone under a ledger's load, for profiling: no SQL, no sockets, and a log that only
//! calls each batch durable a little later.
//!
//! `cargo run --release -p ledgerline-engine --example transfers -- ACCOUNTS FEE_ACCOUNTS THREADS`

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_engine::{Config, Engine, Isolation, Result, RowLock, Transaction, TreeId, Wait};
use ledgerline_host::{BoxFuture, Instant};
use ledgerline_log::port::{Compute, Log, Pages, ReadError, Tails};
use ledgerline_log::{Epoch, Lsn, Page, PageId, ReadPoint, Record};
use rand::prelude::*;
use tokio::sync::mpsc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLIENTS: u64 = 1024;
const LATENCY: Duration = Duration::from_millis(2);
const RUN: Duration = Duration::from_secs(8);

/// The cache holds everything, so only pages that were never written are read.
struct Empty;

impl Pages for Empty {
    fn read(&self, _: PageId, _: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        Box::pin(async { Ok(Page::zeroed()) })
    }
}

struct Discard(mpsc::UnboundedSender<(std::time::Instant, ReadPoint)>);

impl Log for Discard {
    fn append(&self, lsn: Lsn, _: &[Record<'_>]) -> ReadPoint {
        let point = ReadPoint(Arc::new(Tails { lsn, groups: Vec::new() }));
        _ = self.0.send((std::time::Instant::now() + LATENCY, point.clone()));
        point
    }

    fn pace(&self) -> Duration {
        Duration::from_millis(1)
    }
}

fn start() -> Arc<Engine> {
    let config = Config::with_cache(16 << 30);
    let engine = Engine::new(ledgerline_host::real::host(None), config, Arc::new(Empty));
    let (sender, mut batches) = mpsc::unbounded_channel();
    engine.skip(ReadPoint(Arc::default()), None);
    engine.lead(Arc::new(Discard(sender)), Lsn::first(Epoch(1)));
    engine.leased(Instant::from_nanos(u64::MAX));
    let writer = engine.clone();
    std::thread::spawn(move || {
        while let Some((due, point)) = batches.blocking_recv() {
            std::thread::sleep(due.saturating_duration_since(std::time::Instant::now()));
            writer.durable(point);
        }
    });
    engine
}

async fn load(engine: &Arc<Engine>, accounts: u64) -> Result<[TreeId; 3]> {
    let client = engine.connect(0);
    let mut setup = client.begin(Isolation::ReadCommitted);
    let trees =
        [setup.create_tree().await?, setup.create_tree().await?, setup.create_tree().await?];
    setup.commit().await?;
    for first in (0..accounts).step_by(1 << 20) {
        let mut load = client.begin(Isolation::ReadCommitted);
        for account in first..accounts.min(first + (1 << 20)) {
            load.insert(trees[0], &account.to_be_bytes(), b"an account\0\0\0\0").await?;
        }
        load.commit().await?.wait().await?;
    }
    Ok(trees)
}

async fn transfer(it: &mut Transaction, trees: [TreeId; 3], id: u64, legs: [u64; 3]) -> Result<()> {
    let noise = [id.wrapping_mul(0x9e37_79b9_7f4a_7c15), legs[0] << 32 | legs[1], id];
    let noise = noise.map(u64::to_le_bytes);
    it.insert(trees[1], &id.to_be_bytes(), &noise.as_flattened()[..20]).await?;
    for account in legs {
        let key = [account, id].map(u64::to_be_bytes);
        it.insert(trees[2], key.as_flattened(), &noise[0][5..]).await?;
    }
    for key in legs.map(u64::to_be_bytes) {
        it.statement()?;
        let row = it.lock_row(trees[0], &key, RowLock::NoKeyUpdate, Wait::Block).await?;
        let mut row = row.expect("every account was loaded");
        let balance = row.last_chunk_mut().expect("a row ends with its balance");
        *balance = u32::from_le_bytes(*balance).wrapping_add(999).to_le_bytes();
        it.put(trees[0], &key, &row).await?;
    }
    it.commit_in_place().await?.wait().await
}

/// Processor time so far, of the process and of its applier.
fn processor_time() -> [f64; 2] {
    let mut seconds = [0.0; 2];
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let nanos: f64 =
            read("schedstat").split(' ').next().and_then(|n| n.parse().ok()).unwrap_or(0.0);
        seconds[0] += nanos / 1e9;
        seconds[1] += if read("comm").trim() == "applier" { nanos / 1e9 } else { 0.0 };
    }
    seconds
}

async fn run(accounts: u64, fee_accounts: u64) -> Result<()> {
    let (engine, started) = (start(), std::time::Instant::now());
    let trees = load(&engine, accounts).await?;
    println!(
        "loaded in {:.1?}, the applier taking {:.1} s",
        started.elapsed(),
        processor_time()[1]
    );

    let (before, time_before) = (engine.stats(), processor_time());
    let stop = Arc::new(AtomicBool::new(false));
    for number in 0..CLIENTS {
        let (client, stop, mut rng) =
            (engine.connect(0), stop.clone(), SmallRng::seed_from_u64(number));
        tokio::spawn(async move {
            let mut transaction = client.begin(Isolation::ReadCommitted);
            for id in (number..).step_by(CLIENTS as usize).take_while(|_| !stop.load(Relaxed)) {
                let ranges =
                    [accounts / 10..accounts, fee_accounts..accounts / 10, 0..fee_accounts];
                let legs = ranges.map(|range| rng.random_range(range));
                transaction.restart(Isolation::ReadCommitted);
                transfer(&mut transaction, trees, id, legs).await.expect("nothing can fail");
            }
        });
    }
    tokio::time::sleep(RUN).await;
    let (after, time_after) = (engine.stats(), processor_time());
    stop.store(true, Relaxed);
    let commits = (after.commits - before.commits) as f64;
    println!(
        "{:.0} a second; each takes {:.1} µs ({:.2} in the applier), {:.0} bytes of changes, \
         {:.0} of pages and {:.3} lock waits",
        commits / RUN.as_secs_f64(),
        (time_after[0] - time_before[0]) * 1e6 / commits,
        (time_after[1] - time_before[1]) * 1e6 / commits,
        (after.log_bytes - before.log_bytes) as f64 / commits,
        (after.cached_bytes - before.cached_bytes) as f64 / commits,
        (after.lock_waits - before.lock_waits) as f64 / commits,
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument =
        |place, default| std::env::args().nth(place).map_or(Ok(default), |it| it.parse());
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(argument(3, 8)? as usize).enable_all().build()?;
    Ok(runtime.block_on(run(argument(1, 40_000_000)?, argument(2, 50)?))?)
}
