//! Decides when a group's layers are merged, and when it gets a new base.
//!
//! Merges keep a chain short, and rewrite each record once for every level. A base is written when
//! the log since the last one is as large as that, so bases at most double what is written, and a
//! restore reads about twice the volume at most.

use std::sync::Arc;

use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Manifest;

use crate::chain::{Link, links};
use crate::layer::{Kind, Layer};
use crate::{GroupLayers, Settings, Tuning};

/// So many runs of one level make one of the next.
const FAN_IN: usize = 8;
/// Bounds the memory of a merge of parts, of which there are many after upkeep has been held up. It is
/// more than the longest period of upkeep brings.
pub(crate) const MOST_PARTS: usize = 192;
/// A run expires only when all of it has, so none spans more than this share of the retention.
const RUNS_PER_RETENTION: u32 = 4;

/// Layers that link up, and are to become one run.
pub struct Merge {
    pub(crate) links: Arc<[Link]>,
    pub(crate) level: u8,
}

impl Merge {
    fn new(inputs: &[Layer], level: u8) -> Self {
        Self { links: links(inputs[0].id.stretch.after, inputs.iter(), Lsn::MAX).into(), level }
    }

    /// Says whether the merge is paced, and waits its turn among bases. That can take hours, so one of
    /// parts never is: it has to keep up with the log, or the archive stops taking more.
    pub fn is_long(&self, tuning: &Tuning) -> bool {
        let bytes: u64 = self.links.iter().map(|link| link.layer.bytes).sum();
        self.links[0].layer.id.kind != Kind::Part && bytes > tuning.long_merge_bytes
    }
}

impl GroupLayers {
    /// Returns the merges that are due. They have no input in common.
    pub fn merges(&self, settings: &Settings) -> Vec<Merge> {
        let Settings { retention, tuning, .. } = settings;
        let belong_together = |one: &Layer, next: &Layer| {
            one.id.kind == next.id.kind && next.id.stretch.after <= one.id.stretch.upto
        };
        let mut merges = Vec::new();
        for alike in self.log.chunk_by(belong_together) {
            let Kind::Run { level } = alike[0].id.kind else {
                merges.extend(alike.chunks(MOST_PARTS).map(|parts| Merge::new(parts, 1)));
                continue;
            };
            let span = (FAN_IN as u32).checked_pow(level.into());
            let span = span.and_then(|periods| tuning.upkeep_period.checked_mul(periods));
            if span.is_some_and(|span| span <= *retention / RUNS_PER_RETENTION) {
                let fits = |runs: &&[Layer]| bytes_of(runs) <= tuning.largest_run_bytes;
                let full = alike.chunks_exact(FAN_IN).filter(fits);
                merges.extend(full.map(|runs| Merge::new(runs, level + 1)));
            }
        }
        merges
    }

    /// Says whether the group cannot be restored as of `newest`, the LSN of the newest manifest.
    pub fn lacks_base(&self, newest: Lsn) -> bool {
        self.sound_chain_at(newest).is_none()
    }

    /// Says whether a base at the slice `upto` would be newer than any sound one, and begin a chain that
    /// reaches the newest manifest.
    pub fn gains_by_base(&self, upto: Lsn, newest: &Manifest) -> bool {
        let end = self.log_from(upto).last().map_or(upto, |layer| layer.id.stretch.upto);
        let mut sound = self.chains.iter().filter(|chain| !chain.sound_span().is_empty());
        sound.all(|chain| chain.start() < upto) && end >= newest.tail_of(self.group)
    }

    /// Says whether a new base is due: to close a gap, to shorten a restore, or to let old log expire.
    pub fn wants_base(&self, newest: Lsn, settings: &Settings, wall_micros: i64) -> bool {
        let Some(chain) = self.sound_chain_at(newest) else { return true };
        let log = self.log_from(chain.start());
        // Some of the first run may be from before the base, and nothing says how much.
        let straddles = |layer: &&Layer| layer.id.stretch.after < chain.start();
        let log_bytes = bytes_of(&log[log.iter().take_while(straddles).count()..]);
        let base_bytes = chain.base.as_ref().map_or(0, |base| base.bytes);
        let oldest_run = log.iter().find(|layer| layer.id.kind != Kind::Part);
        let made_seconds = chain.base.as_ref().or(oldest_run).map(|layer| layer.made_seconds);
        let now_seconds = u64::try_from(wall_micros / 1_000_000).unwrap_or(0);
        let is_old = |made: u64| now_seconds.saturating_sub(made) > settings.retention.as_secs();
        log_bytes > base_bytes.max(settings.tuning.least_base_log_bytes)
            || (!log.is_empty() && made_seconds.is_some_and(is_old))
    }
}

fn bytes_of(layers: &[Layer]) -> u64 {
    layers.iter().map(|layer| layer.bytes).sum()
}
