//! What a storage node is told at start.

use std::time::Duration;

use ledgerline_host::KernelCache;
use ledgerline_protocol::trust::name::MachineId;

use crate::format::parity::StripeShape;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub zone: String,
    pub listen: String,
    /// This is where other nodes reach `listen`.
    pub advertise: String,
    /// The node's HTTP address is only recorded in its registration.
    pub http_address: Option<String>,
    /// The address of the metadata store, if that is one of the cluster's own nodes. A copy of the
    /// cluster has a copy of it at another address, and so cannot take the original's place (R16).
    pub own_store: Option<String>,
    /// The name is bound to this at its first start (R16).
    pub machine: MachineId,
    pub limits: Limits,
    /// With this, the node backs its groups up when the leader tells it to.
    pub archive: Option<ledgerline_archive::Settings>,
    /// Without this, the node cannot take part in a restore.
    pub origins: Option<std::sync::Arc<dyn crate::Origins>>,
}

/// Bounds on memory and disk. The default suits a node with 1 GB of memory.
#[derive(Clone, Debug)]
pub struct Limits {
    /// How many cuts a leader's history keeps.
    pub kept_cuts: usize,
    /// Size of the journal's ring, fixed when the disk is formatted. It also bounds the slices in
    /// memory, and must be well above what a writer may have in flight (R3).
    pub journal_bytes: u64,
    /// Frames start at multiples of this, so that no write touches a block of an earlier fsync.
    pub journal_block: u64,
    /// A flush starts when about this much of the journal is in use...
    pub flush_bytes: u64,
    /// ...or the last one is this old.
    pub flush_age: Duration,
    /// Requests waiting for the journal. More are dropped, and filled in later.
    pub queue_bytes: usize,
    /// Slices held behind holes.
    pub held_bytes: usize,
    /// A block of a layer, or a page of its index, is closed once it has this much.
    pub block_bytes: usize,
    /// A page's records are folded into its image once they take this much.
    pub fold_bytes: usize,
    /// A segment with more layers than about this has some merged, even if nobody reads it. Flushed
    /// layers are merged at about half this many, and merged ones again at three quarters.
    pub layers: usize,
    /// The least that is worth a merge, and a file and an fsync of its own.
    pub merge_bytes: u64,
    /// The unit of background reads and writes, and of what is sent to a peer.
    pub step_bytes: usize,
    /// A removed file is cut short by this much at a time.
    pub free_step_bytes: u64,
    /// This is what a flush or a merge may write, beside what it earns from the node's other work.
    pub least_background_bytes_per_second: u64,
    /// How layer files are cut up for their parity. It is fixed when the disk is formatted.
    pub stripe: StripeShape,
    /// A pass of the scrubber is paced to take this long, however much the node holds...
    pub scrub_period: Duration,
    /// ...or less, if that would be slower than this.
    pub least_scrub_bytes_per_second: u64,
    /// The rest between two passes of the scrubber.
    pub scrub_pause: Duration,
    /// How many copies and repairs run at once, unless they are urgent.
    pub copies: usize,
    /// Threads that serve page reads. As many make key filters.
    pub readers: usize,
    /// The cache has this many bytes for recent records of the pages that are read, and for layers'
    /// indexes. Those also get a thousandth of what the node holds.
    pub cache_bytes: usize,
    /// Key filters have this many bytes to themselves, before they take any of the cache.
    pub filter_bytes: usize,
    /// Key filters are made in bulk while more probes than this in half a second find none.
    pub unfiltered_probes: u64,
    /// This says whether layers are read through the kernel's cache. Nothing relies on it.
    pub kernel_cache: KernelCache,
}

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

impl Default for Limits {
    fn default() -> Self {
        Self {
            kept_cuts: ledgerline_protocol::history::KEPT_CUTS,
            journal_bytes: 256 * MIB,
            journal_block: 4 * KIB,
            flush_bytes: 80 * MIB,
            flush_age: Duration::from_secs(30),
            queue_bytes: 96 << 20,
            held_bytes: 32 << 20,
            block_bytes: 4 << 10,
            fold_bytes: 4 << 10,
            layers: 16,
            merge_bytes: 8 * MIB,
            step_bytes: 256 << 10,
            free_step_bytes: 2 * MIB,
            least_background_bytes_per_second: 8 * MIB,
            stripe: StripeShape::default(),
            scrub_period: Duration::from_secs(24 * 60 * 60),
            least_scrub_bytes_per_second: MIB,
            scrub_pause: Duration::from_secs(10),
            copies: 8,
            readers: 4,
            cache_bytes: 256 << 20,
            filter_bytes: 0,
            unfiltered_probes: 250,
            kernel_cache: KernelCache::Use,
        }
    }
}

impl Limits {
    /// The largest journal that a disk may be formatted with.
    pub const MAX_JOURNAL_BYTES: u64 = 1 << 31;

    /// Returns limits for tests, so small that a few hundred batches flush, merge, fold and force
    /// copies.
    pub fn tiny() -> Self {
        Self {
            kept_cuts: ledgerline_protocol::history::KEPT_CUTS,
            journal_bytes: MIB,
            journal_block: 512,
            flush_bytes: 16 * KIB,
            flush_age: Duration::from_millis(700),
            queue_bytes: 1 << 20,
            held_bytes: 64 << 10,
            block_bytes: 256,
            fold_bytes: 128,
            layers: 3,
            merge_bytes: 8 * KIB,
            step_bytes: 4 << 10,
            free_step_bytes: 4 * KIB,
            least_background_bytes_per_second: 512 * KIB,
            stripe: StripeShape { extent_bytes: 64, columns: 4, rows: 16 },
            scrub_period: Duration::from_secs(60),
            least_scrub_bytes_per_second: MIB,
            scrub_pause: Duration::from_secs(2),
            copies: 8,
            readers: 1,
            cache_bytes: 128 << 10,
            filter_bytes: 0,
            unfiltered_probes: 0,
            kernel_cache: KernelCache::Use,
        }
    }
}
