//! The engine alone under a ledger's load, for profiling: no SQL, no sockets and no disks.
//!
//! `cargo bench -p ledgerline-engine --bench transfers -- ACCOUNTS FEE_ACCOUNTS THREADS CACHE_MB RATE GROUP`
//!
//! If `CACHE_MB` is not zero the ledger is aged: each account has leaves of its own, and the writer
//! starts cold with a cache of that size. The old entries are few and wide, so that the trees have a
//! large ledger's shape without its rows. A `RATE` of zero is flat out.
//!
//! If `GROUP` is not zero, so many transfers make one commit, flat out. They take no locks and may lose
//! each other's updates, so that the applier alone bounds the rate.

mod groups;
mod volume;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use ledgerline_engine::{
    Config, Engine, Isolation, KeyPrefetch, Result, RowLock, Transaction, TreeId, Wait,
};
use ledgerline_host::{Distribution, Host, Stage};
use ledgerline_log::Lsn;
use ledgerline_log::port::Compute;
use rand::prelude::*;
use volume::Volume;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Enough that the wait for the volume does not bound the rate.
const CLIENTS: u64 = 8192;
const LARGE_CACHE_MB: u64 = 16 << 10;
const PERIOD: Duration = Duration::from_secs(3);
const PERIODS: usize = 3;
/// So many entries of this size fill three leaves.
const OLD_ENTRIES: u64 = 24;
const OLD_ENTRY: [u8; 880] = [0; 880];
const ACCOUNTS_PER_LOAD: u64 = 2000;
const LOADERS: u64 = 8;

#[derive(Clone, Copy)]
struct Options {
    accounts: u64,
    fee_accounts: u64,
    cache_mb: u64,
    rate: u64,
    group: u64,
}

fn config(cache_mb: u64) -> Config {
    let cache = Config::with_cache((cache_mb as usize) << 20);
    Config { first_column: |key| (key.len() >= 8).then_some(8), ..cache }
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

/// Gives the accounts their old entries.
async fn age(engine: Arc<Engine>, entries: TreeId, accounts: std::ops::Range<u64>) -> Result<()> {
    let client = engine.connect(0);
    for first in accounts.clone().step_by(ACCOUNTS_PER_LOAD as usize) {
        let mut load = client.begin(Isolation::ReadCommitted);
        for account in first..accounts.end.min(first + ACCOUNTS_PER_LOAD) {
            for id in 0..OLD_ENTRIES {
                let key = [account, id].map(u64::to_be_bytes);
                load.insert(entries, key.as_flattened(), &OLD_ENTRY).await?;
            }
        }
        load.commit().await?.wait().await?;
    }
    Ok(())
}

/// The rider, the driver and the fee account of a transfer.
fn legs_of(number: u64, Options { accounts, fee_accounts, .. }: Options) -> [u64; 3] {
    let mut rng = SmallRng::seed_from_u64(number);
    let ranges = [accounts / 10..accounts, fee_accounts..accounts / 10, 0..fee_accounts];
    ranges.map(|range| rng.random_range(range))
}

fn noise_of(id: u64, legs: [u64; 3]) -> [[u8; 8]; 3] {
    [id.wrapping_mul(0x9e37_79b9_7f4a_7c15), legs[0] << 32 | legs[1], id].map(u64::to_le_bytes)
}

async fn transfer(it: &mut Transaction, trees: [TreeId; 3], id: u64, legs: [u64; 3]) -> Result<()> {
    let noise = noise_of(id, legs);
    let mut keys = Box::<KeyPrefetch>::default();
    keys.add_new(trees[1], &id.to_be_bytes());
    for account in legs {
        keys.add_new(trees[2], [account, id].map(u64::to_be_bytes).as_flattened());
        keys.add(trees[0], &account.to_be_bytes());
    }
    it.prefetch_keys(keys);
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

/// Makes transfers with rising ids until it is stopped.
async fn pay(engine: Arc<Engine>, trees: [TreeId; 3], options: Options, load: Arc<Load>) {
    let client = engine.connect(0);
    let mut transaction = client.begin(Isolation::ReadCommitted);
    while !load.is_stopped.load(Relaxed) {
        let number = load.started.fetch_add(1, Relaxed);
        if let Some(micros) = (number * 1_000_000).checked_div(options.rate) {
            tokio::time::sleep_until((load.began + Duration::from_micros(micros)).into()).await;
        }
        let legs = legs_of(number, options);
        transaction.restart(Isolation::ReadCommitted);
        let id = OLD_ENTRIES + number;
        transfer(&mut transaction, trees, id, legs).await.expect("nothing can fail");
    }
}

struct Load {
    began: Instant,
    started: AtomicU64,
    is_stopped: AtomicBool,
}

/// Processor time so far: of all threads but the volume's, of the applier, and of its workers.
fn processor_time() -> [f64; 3] {
    let mut seconds = [0.0; 3];
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let nanos: f64 =
            read("schedstat").split(' ').next().and_then(|n| n.parse().ok()).unwrap_or(0.0);
        let totals: &[usize] = match read("comm").trim() {
            "volume" => &[],
            "applier" => &[0, 1],
            "apply-worker" => &[0, 2],
            _ => &[0],
        };
        totals.iter().for_each(|&total| seconds[total] += nanos / 1e9);
    }
    seconds
}

/// Waits for one period, and prints what it took.
async fn report(engine: &Engine, host: &Host) {
    let stages =
        || [Stage::Planning, Stage::PageWait].map(|it| it.histogram(&host.metrics).distribution());
    let (before, time_before, stages_before) = (engine.stats(), processor_time(), stages());
    tokio::time::sleep(PERIOD).await;
    let (after, time_after, stages_after) = (engine.stats(), processor_time(), stages());
    let commits = (after.commits - before.commits) as f64;
    let [all, applier, workers] =
        [0, 1, 2].map(|at| (time_after[at] - time_before[at]) * 1e6 / commits);
    let [planning, page_wait] = [0, 1].map(|at| stages_after[at].since(&stages_before[at]));
    let millis = |stage: &Distribution, share| stage.quantile(share).unwrap_or(0.0) * 1e3;
    println!(
        "{:.0} a second in {} batches; each takes {all:.1} µs ({applier:.2} in the applier, \
         {workers:.2} in its workers), {:.0} bytes of changes, {:.3} misses and {:.3} unpackings; \
         planning {:.2} ms, p99 {:.2}; {:.1}% of the time waiting for pages",
        commits / PERIOD.as_secs_f64(),
        after.batches - before.batches,
        (after.log_bytes - before.log_bytes) as f64 / commits,
        (after.cache_misses - before.cache_misses) as f64 / commits,
        (after.cache_unpacks - before.cache_unpacks) as f64 / commits,
        millis(&planning, 0.5),
        millis(&planning, 0.99),
        page_wait.sum * 100.0 / PERIOD.as_secs_f64(),
    );
}

async fn run(options: Options) -> Result<()> {
    let Options { accounts, cache_mb, .. } = options;
    let (volume, began) = (Arc::new(Volume::default()), Instant::now());
    let mut host = ledgerline_host::real::host(None);
    let first_cache = config(if cache_mb == 0 { LARGE_CACHE_MB } else { cache_mb });
    let mut engine = volume.writer(host.clone(), first_cache, Lsn::ZERO);
    let trees = load(&engine, accounts).await?;
    if cache_mb > 0 {
        let share = |loader| loader * accounts / LOADERS..(loader + 1) * accounts / LOADERS;
        let loaders = (0..LOADERS).map(|it| tokio::spawn(age(engine.clone(), trees[2], share(it))));
        for loader in loaders.collect::<Vec<_>>() {
            loader.await.expect("a loader does not panic")?;
        }
        engine.drain().await;
        let cut = engine.retire().expect("all is durable").lsn();
        engine.depose();
        host.metrics = Default::default();
        engine = volume.writer(host.clone(), config(cache_mb), cut);
    }
    println!("loaded in {:.1?}", began.elapsed());

    let (started, is_stopped) = Default::default();
    let load = Arc::new(Load { began: Instant::now(), started, is_stopped });
    for _ in 0..CLIENTS / options.group.max(1) {
        match options.group {
            0 => tokio::spawn(pay(engine.clone(), trees, options, load.clone())),
            _ => tokio::spawn(groups::pay(engine.clone(), trees, options, load.clone())),
        };
    }
    for _ in 0..PERIODS {
        report(&engine, &host).await;
    }
    load.is_stopped.store(true, Relaxed);
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    // `cargo bench` adds a flag of its own to the arguments.
    let arguments: Vec<String> = std::env::args().filter(|it| it != "--bench").collect();
    let argument =
        |place: usize, default| arguments.get(place).map_or(Ok(default), |it| it.parse());
    let options = Options {
        accounts: argument(1, 40_000_000)?,
        fee_accounts: argument(2, 50)?,
        cache_mb: argument(4, 0)?,
        rate: argument(5, 0)?,
        group: argument(6, 0)?,
    };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(argument(3, 8)? as usize).enable_all().build()?;
    Ok(runtime.block_on(run(options))?)
}
