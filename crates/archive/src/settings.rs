//! Where an archive is, and how it is kept.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::ObjectStore;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Key, Site};

pub const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 24 * 60 * 60);

#[derive(Clone)]
pub struct Location {
    pub url: String,
    pub store: Arc<dyn ObjectStore>,
    pub key: Option<Key>,
}

impl Location {
    /// A folder that is not mounted looks like an empty one. A bucket is there, or gives an error.
    pub fn is_folder(&self) -> bool {
        self.url.starts_with("file://")
    }

    /// Returns a number that is the same on nodes which have the same URL and key.
    pub fn fingerprint(&self) -> u64 {
        let key = self.key.as_ref().map_or(0, Key::fingerprint);
        xxh3_64_with_seed(self.url.trim_end_matches('/').as_bytes(), key)
    }
}

impl fmt::Debug for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub location: Location,
    pub site: Site,
    /// Every batch of this much of the past stays restorable.
    pub retention: Duration,
    pub tuning: Tuning,
}

/// The sizes and rates of what is written. A reader needs none of them.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A block is closed once it has this much. A page read fetches one from each layer.
    pub block_bytes: usize,
    /// An object is closed once it has this much, since it is put from memory in one request.
    pub object_bytes: usize,
    /// The pieces of runs and bases are so many times larger, since no round waits for those.
    pub run_piece_factor: usize,
    /// A page is given an image for about every so many bytes of its records.
    pub records_per_image_bytes: u64,
    /// Parts are merged this often, and needless objects deleted half as often. Each merge costs
    /// its group four requests in all, and each part that waits for one costs a reader a request.
    pub upkeep_period: Duration,
    /// No more log is published while a part has waited for so many rounds. This bounds a reader's memory, and
    /// is less than the 3,600 manifests that release 0.3.0 reads.
    pub most_unmerged_rounds: usize,
    /// A group gets a new base when its log since the last has outgrown both that and this.
    pub least_base_log_bytes: u64,
    /// A merge of runs with more than this is a long one, which holds up no short ones.
    pub long_merge_bytes: u64,
    /// Runs are not merged beyond this size.
    pub largest_run_bytes: u64,
    /// A node writes bases and long merges no faster than this.
    pub long_job_bytes_per_second: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            block_bytes: 32 << 10,
            object_bytes: 8 << 20,
            run_piece_factor: 3,
            records_per_image_bytes: 64 << 10,
            upkeep_period: Duration::from_secs(160),
            most_unmerged_rounds: 2400,
            least_base_log_bytes: 16 << 20,
            long_merge_bytes: 32 << 20,
            largest_run_bytes: 1 << 30,
            long_job_bytes_per_second: 48 << 20,
        }
    }
}

impl Tuning {
    /// Returns sizes for tests, so small that a few seconds of log make pieces, merges and bases.
    pub fn tiny() -> Self {
        Self {
            block_bytes: 512,
            object_bytes: 8 << 10,
            run_piece_factor: 1,
            records_per_image_bytes: 4 << 10,
            upkeep_period: Duration::from_millis(1200),
            most_unmerged_rounds: 2400,
            least_base_log_bytes: 16 << 10,
            long_merge_bytes: 32 << 10,
            largest_run_bytes: 4 << 20,
            long_job_bytes_per_second: 4 << 20,
        }
    }
}
