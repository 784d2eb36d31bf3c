//! What a storage node exports. Write amplification is the sum of `storage_written_bytes` over
//! `storage_record_bytes`. Disk reads a page are `storage_disk_reads{for="pages"}` over the count of
//! `storage_read_seconds`.

use ledgerline_host::{Counter, Gauge, Histogram, Stage};

/// These labels name what can call for a merge, in the order of the variants of
/// `background::plan::Reason`.
const MERGE_REASONS: [&str; 7] = ["shape", "file", "floor", "reads", "space", "reserve", "rows"];

pub struct Metrics {
    pub slices: Counter,
    pub record_bytes: Counter,
    pub dropped: Counter,
    pub annulled: Counter,
    pub pulled: Counter,
    pub fsync: Histogram,
    pub commit_queue: Histogram,
    pub commit_fsync: Histogram,
    pub journal_written: Counter,
    pub flush_written: Counter,
    pub merge_written: Counter,
    pub copy_written: Counter,
    pub manifest_written: Counter,
    pub filter_written: Counter,
    pub pages_folded: Counter,
    /// The bytes that merges made are counted by the merge's reason, and by whether it rewrote the
    /// bottom layer.
    pub merged_bytes: [[Counter; 2]; MERGE_REASONS.len()],
    pub short_merges: Counter,
    pub long_merges: Counter,
    pub long_merges_running: Gauge,
    pub copies: Counter,
    pub copies_resumed: Counter,
    pub donated_bytes: Counter,
    pub reads: Histogram,
    pub reads_refused: Counter,
    pub reads_shed: Counter,
    pub probes_by_filter: Counter,
    pub probes_by_page: Counter,
    /// Of the probes that read their page, these found no filter, and these were misled by one. The
    /// rest found their key.
    pub unfiltered_probes: Counter,
    pub false_positives: Counter,
    pub filters_made_ahead: Counter,
    pub filters_loaded: Counter,
    pub blocks_read: Counter,
    pub preloaded_layers: Counter,
    pub freed_bytes: Counter,
    pub page_disk_reads: Counter,
    pub page_disk_bytes: Counter,
    pub background_disk_reads: Counter,
    pub background_disk_bytes: Counter,
    pub cached_index_bytes: Gauge,
    pub cached_record_bytes: Gauge,
    pub cached_filter_bytes: Gauge,
    pub tail_memory_bytes: Gauge,
    pub scrubbed_bytes: Counter,
    pub scrub_passes: Counter,
    pub mended_blocks: Counter,
    pub bad_layers: Counter,
    pub condemned: Counter,
    pub torn_tails: Counter,
    pub archive_bases: Counter,
    pub archive_merges: Counter,
    pub archive_gaps: Counter,
    pub archive_failed_upkeep: Counter,
    pub segments: Gauge,
    pub holes: Gauge,
    pub damaged_segments: Gauge,
    pub set_aside_disks: Gauge,
    pub layers: Gauge,
    pub layer_file_bytes: Gauge,
    pub live_bytes: Gauge,
    pub held_bytes: Gauge,
    pub reserve_bytes: Gauge,
    pub journal_used_bytes: Gauge,
    pub disk_full: Gauge,
}

impl Metrics {
    pub fn new(all: &ledgerline_host::Metrics) -> Self {
        // Each of these closures registers one series of a metric that has labels.
        let written = |by| {
            all.counter_with("storage_written_bytes", "Bytes written to the disk", &[("by", by)])
        };
        let disk_reads = |purpose| {
            let help = "Reads of layers that the node's own cache did not spare";
            all.counter_with("storage_disk_reads", help, &[("for", purpose)])
        };
        let disk_bytes = |purpose| {
            all.counter_with(
                "storage_disk_read_bytes",
                "Bytes of layers read from the disk",
                &[("for", purpose)],
            )
        };
        let merges = |size| all.counter_with("storage_merges", "Merges made", &[("size", size)]);
        let probes = |by| all.counter_with("storage_probes", "Probes answered", &[("by", by)]);
        let merged = |reason, layers| {
            let labels = [("reason", reason), ("layers", layers)];
            all.counter_with("storage_merged_bytes", "Bytes of layers that merges made", &labels)
        };
        Self {
            slices: all.counter("storage_slices", "Slices journaled"),
            record_bytes: all.counter("storage_record_bytes", "Bytes of records journaled"),
            dropped: all.counter("storage_dropped", "Requests and slices dropped for lack of room"),
            annulled: all.counter("storage_annulled_tails", "Segments that lost slices to a cut"),
            pulled: all.counter("storage_pulled_slices", "Slices received from peers"),
            fsync: all.histogram("storage_fsync_seconds", "Write and fsync of a journal frame"),
            commit_queue: Stage::StorageQueue.histogram(all),
            commit_fsync: Stage::StorageFsync.histogram(all),
            journal_written: written("journal"),
            flush_written: written("flush"),
            merge_written: written("merge"),
            copy_written: written("copy"),
            manifest_written: written("manifest"),
            filter_written: written("filters"),
            pages_folded: all.counter("storage_pages_folded", "Page images made from records"),
            merged_bytes: MERGE_REASONS.map(|reason| ["upper", "all"].map(|it| merged(reason, it))),
            short_merges: merges("short"),
            long_merges: merges("long"),
            long_merges_running: all.gauge("storage_long_merges", "Long merges under way"),
            copies: all.counter("storage_copies", "Copies of a peer's layers that were installed"),
            copies_resumed: all
                .counter("storage_copies_resumed", "Times that a copy went on after a break"),
            donated_bytes: all.counter("storage_donated_bytes", "Bytes of layers sent to peers"),
            reads: all.histogram("storage_read_seconds", "Time to rebuild a page"),
            reads_refused: all.counter("storage_reads_refused", "Page reads refused"),
            reads_shed: all.counter("storage_reads_shed", "Reads refused as too many or too late"),
            probes_by_filter: probes("filter"),
            probes_by_page: probes("page"),
            unfiltered_probes: all
                .counter("storage_unfiltered_probes", "Probes that read a page that had no filter"),
            false_positives: all.counter(
                "storage_false_positives",
                "Probes that read a page whose filter wrongly said that it may have the key",
            ),
            filters_made_ahead: all
                .counter("storage_filters_made_ahead", "Key filters made before their first probe"),
            filters_loaded: all.counter("storage_filters_loaded", "Key filters read from the disk"),
            page_disk_reads: disk_reads("pages"),
            page_disk_bytes: disk_bytes("pages"),
            background_disk_reads: disk_reads("background"),
            background_disk_bytes: disk_bytes("background"),
            cached_index_bytes: all.gauge("storage_cached_index_bytes", "Index pages in memory"),
            cached_record_bytes: all
                .gauge("storage_cached_record_bytes", "Records of layers in memory"),
            cached_filter_bytes: all.gauge("storage_cached_filter_bytes", "Key filters in memory"),
            blocks_read: all.counter("storage_blocks_read", "Blocks opened to rebuild pages"),
            preloaded_layers: all.counter(
                "storage_preloaded_layers",
                "Layers whose records were cached in one pass",
            ),
            freed_bytes: all.counter(
                "storage_gradually_freed_bytes",
                "Bytes of removed files that were given back in steps",
            ),
            tail_memory_bytes: all.gauge(
                "storage_tail_memory_bytes",
                "Memory for the slices that are not yet in layers, and for their index",
            ),
            scrubbed_bytes: all.counter("storage_scrubbed_bytes", "Bytes checked by the scrubber"),
            scrub_passes: all.counter("storage_scrub_passes", "Passes that the scrubber finished"),
            mended_blocks: all.counter("storage_mended_blocks", "Bad blocks rebuilt from parity"),
            bad_layers: all.counter("storage_bad_layers", "Layers too damaged to be mended here"),
            condemned: all.counter("storage_condemned", "Disks given up as old or damaged"),
            torn_tails: all.counter("storage_torn_tails", "Starts that dropped a torn frame"),
            archive_bases: all.counter("archive_bases", "Bases written to the archive"),
            archive_merges: all.counter("archive_merges", "Merges of the archive's layers"),
            archive_gaps: all
                .counter("archive_gaps", "Stretches of a group's log that the archive lacks"),
            archive_failed_upkeep: all
                .counter("archive_failed_upkeep", "Merges, bases and surveys that failed"),
            segments: all.gauge("storage_segments", "Segments held"),
            damaged_segments: damaged_segments(all),
            set_aside_disks: set_aside_disks(all),
            holes: all.gauge("storage_holes", "Segments that are behind or being repaired"),
            layers: all.gauge("storage_layers", "Layers of all segments"),
            layer_file_bytes: all.gauge("storage_layer_file_bytes", "Size of the layer files"),
            live_bytes: all.gauge("storage_live_bytes", "Size of the layers that are in use"),
            held_bytes: all
                .gauge("storage_held_bytes", "Old versions that the layers keep for readers"),
            reserve_bytes: all.gauge("storage_reserve_bytes", "Free space that the node needs"),
            journal_used_bytes: all.gauge("storage_journal_used_bytes", "Journal not yet flushed"),
            disk_full: all.gauge("storage_disk_full", "1 while the disk refuses writes"),
        }
    }
}

/// Apart from [`Metrics`], because a node in quarantine has no store.
pub fn quarantined(all: &ledgerline_host::Metrics) -> Gauge {
    all.gauge("storage_quarantined", "1 while the disk holds commits that the volume has lost")
}

/// The node's process reads this too, for its answer to `status`.
pub fn damaged_segments(all: &ledgerline_host::Metrics) -> Gauge {
    all.gauge("storage_damaged_segments", "Segments with a layer that only a peer can replace")
}

/// As is this.
pub fn set_aside_disks(all: &ledgerline_host::Metrics) -> Gauge {
    all.gauge("storage_set_aside_disks", "Former disks whose files may hold what the volume lacks")
}
