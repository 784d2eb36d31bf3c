//! Measures how one real storage node serves pages while its log goes on, with no cluster around it.
//!
//! It loads the node with leaves of random cells, and then sends single-cell inserts and page reads
//! at the given rates. Every page that comes back is checked. At the end it measures the disk's own
//! rate of random reads, on the same files.
//!
//! ```text
//! cargo run --release -p ledgerline-storage --example page_reads -- --dir /tmp/reads --direct
//! ```

mod leaves;
mod machine;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use ledgerline_host::real::{self, Folder};
use ledgerline_host::{Host, KernelCache};
use ledgerline_log::PageId;
use ledgerline_meta::embedded;
use ledgerline_simhost::Rng;
use ledgerline_storage::{Config, Limits};

use crate::machine::Usage;
use crate::writer::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    /// A new folder for the node's files
    #[arg(long)]
    dir: PathBuf,
    /// The node listens here, and its metadata store on the next port
    #[arg(long, default_value_t = 17500)]
    port: u16,
    /// Leaves that are loaded, at about 4.5 KB each
    #[arg(long, default_value_t = 200_000)]
    pages: u64,
    /// How many of them are read, and the inserts that those get a second
    #[arg(long, default_value_t = 77_000)]
    read_pages: u64,
    #[arg(long, default_value_t = 6_700)]
    read_page_inserts: u64,
    /// How many others get inserts and are never read, and their inserts a second
    #[arg(long, default_value_t = 100_000)]
    unread_pages: u64,
    #[arg(long, default_value_t = 150_000)]
    unread_page_inserts: u64,
    /// Mix the three kinds of page, where each would otherwise have a range of its own
    #[arg(long)]
    scatter: bool,
    /// Reads a second. Without it, as many as the node will serve
    #[arg(long)]
    reads: Option<u64>,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// The seconds between two lines of the report
    #[arg(long, default_value_t = 10)]
    every: u64,
    /// Read around the kernel's cache
    #[arg(long)]
    direct: bool,
    /// Drop the node's layer files from the kernel's cache each second
    #[arg(long)]
    drop_cache: bool,
    #[arg(long, default_value_t = 256)]
    cache_mb: usize,
    /// A smaller journal makes layers sooner, so that a short run has as many as a long one
    #[arg(long, default_value_t = 256)]
    journal_mb: u64,
    /// Only start the node on the folder of an earlier run, and say what that took
    #[arg(long)]
    restart: bool,
}

impl Options {
    fn limits(&self) -> Limits {
        let usual = Limits::default();
        Limits {
            journal_bytes: self.journal_mb << 20,
            flush_bytes: usual.flush_bytes / (usual.journal_bytes >> 20) * self.journal_mb,
            cache_bytes: self.cache_mb << 20,
            kernel_cache: if self.direct { KernelCache::Bypass } else { KernelCache::Use },
            ..usual
        }
    }

    /// The `rank`th page, counting those that are read first.
    fn page(&self, rank: u64) -> PageId {
        const PRIME: u64 = 2_147_483_647;
        PageId(if self.scatter { rank * PRIME % self.pages } else { rank })
    }
}

#[tokio::main(worker_threads = 6)]
async fn main() {
    let options = Options::parse();
    assert!(options.read_pages + options.unread_pages <= options.pages);
    assert!(options.restart == options.dir.exists(), "--dir must be new, unless with --restart");
    let folder = |name: &str| Arc::new(Folder::lock(&options.dir.join(name)).unwrap());
    let (host, node) = (real::host(None), real::host(None));
    let [address, meta_address] = [0, 1].map(|next| format!("127.0.0.1:{}", options.port + next));
    embedded::serve(&host, folder("meta"), &meta_address).unwrap();
    let meta = Arc::new(embedded::Client::new(&host, &meta_address));
    let config = Config {
        name: writer::NODE.into(),
        zone: "a".into(),
        listen: address.clone(),
        advertise: address,
        http_address: None,
        own_store: None,
        machine: Default::default(),
        limits: options.limits(),
    };
    let (disk, began) = (folder("node"), Instant::now());
    ledgerline_storage::start(node.clone(), disk.clone(), meta.clone(), config).await.unwrap();
    if options.restart {
        let held = machine::metric(&node, "storage_layer_file_bytes") / 1e6;
        let (took, memory) = (began.elapsed(), machine::resident_megabytes());
        return println!(
            "{held:.0} MB of layers: started in {took:.0?}, with {memory} MB of memory"
        );
    }

    let mut writer = Writer::open(&host, meta, options.pages).await;
    writer.load().await;
    until_merged(&node).await;
    if options.drop_cache {
        machine::keep_dropping_layers(options.dir.join("node"));
    }
    run(&options, &mut writer, &node).await;
    println!(
        "{:.0} MB of layers; cached {:.2} MB of index and {:.0} MB of records; {} MB of memory",
        machine::metric(&node, "storage_layer_file_bytes") / 1e6,
        machine::metric(&node, "storage_cached_index_bytes") / 1e6,
        machine::metric(&node, "storage_cached_record_bytes") / 1e6,
        machine::resident_megabytes(),
    );
    let rate = machine::random_read_rate(&host, &*disk).await;
    println!("the disk alone: {rate:.0} random reads of 4 KiB a second");
}

/// Waits a while for the merges that the load has left to do. An idle node takes a long one slowly.
async fn until_merged(node: &Host) {
    const MOST_SECONDS: usize = 15;
    let written = || machine::metric(node, "storage_written_bytes");
    for _ in 0..MOST_SECONDS {
        let before = written();
        node.sleep(Duration::from_secs(1)).await;
        if written() == before {
            break;
        }
    }
}

async fn run(options: &Options, writer: &mut Writer, node: &Host) {
    let (mut rng, began) = (Rng::new(1), Instant::now());
    let (mut done, mut before) = ([0; 3], Usage::now(node));
    let first_unread = options.read_pages;
    println!("{}", Usage::HEADINGS);
    for line in 1..=options.seconds / options.every {
        while began.elapsed() < Duration::from_secs(line * options.every) {
            let mut due = |kind: usize, rate: u64| {
                let total = (began.elapsed().as_secs_f64() * rate as f64) as u64;
                total - std::mem::replace(&mut done[kind], total)
            };
            if writer.may_ship() {
                let read = (0..due(0, options.read_page_inserts)).map(|_| 0..first_unread);
                let unread = first_unread..first_unread + options.unread_pages;
                let unread = (0..due(1, options.unread_page_inserts)).map(|_| unread.clone());
                writer.insert(read.chain(unread).map(|ranks| options.page(rng.range(ranks))));
            }
            let reads = options.reads.map_or(writer.room_for_reads(), |rate| due(2, rate));
            writer.read((0..reads).map(|_| options.page(rng.range(0..first_unread))));
            writer.take_replies().await;
        }
        let now = Usage::now(node);
        println!("{}", now.line_since(&before, writer.take_waits()));
        before = now;
    }
}
