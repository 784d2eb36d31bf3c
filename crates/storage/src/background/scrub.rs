//! Reads every layer file from the medium, again and again, so that a bad block is mended while the
//! rest of its stripe is still sound.
//!
//! A pass takes the files that exist when it begins, in the order of their numbers. It is paced to
//! end within [`crate::Limits::scrub_period`], and its place is saved, so that a node which often
//! restarts still reaches its last file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Instant;
use serde::{Deserialize, Serialize};

use super::rescue;
use crate::format::files::{read_small, replace_small, synced};
use crate::format::parity::Stripe;
use crate::layer::{Layer, LayerFile, ReadFrom, Unsound};
use crate::store::Store;

/// Shorter rests are added up, since each costs a wake-up.
const LEAST_REST: Duration = Duration::from_millis(20);
/// The place is saved this many times in a period, which bounds the work that a restart repeats.
const SAVES_PER_PERIOD: u32 = 1440;

/// How far a pass has come. If it is lost, the pass starts again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScrubPlace {
    /// The next stripe to check.
    pub file: u64,
    pub stripe: u64,
    /// Files from this number on are left to the next pass. The pass is over once `file` reaches it.
    pub end_file: u64,
    /// This is what the pass had to read when it began, which sets its pace.
    pub bytes: u64,
}

struct Scrubber {
    store: Arc<Store>,
    place: ScrubPlace,
    /// This is when the place was last saved, or else when the pass began or resumed.
    saved: Instant,
    /// This is when the next stripe should be read, if the pass is to keep its pace.
    due: Instant,
    names_checked: Instant,
}

pub async fn run(store: Arc<Store>) {
    // The start may have found files that are cut short, or damage that an earlier boot recorded.
    store.segments().values().for_each(|segment| store.check_for_damage(segment));
    let place = read_small(&*store.disk, &store.identity.scrub_file()).await.unwrap_or_default();
    let now = store.host.now();
    let mut scrubber = Scrubber { store, place, saved: now, due: now, names_checked: now };
    while !scrubber.store.is_stopped() {
        scrubber.pass().await;
        scrubber.store.host.sleep(scrubber.store.limits.scrub_pause).await;
        scrubber.check_names().await;
    }
}

impl Scrubber {
    /// Finishes the pass that is under way, or else makes a whole one.
    async fn pass(&mut self) {
        if self.place.file >= self.place.end_file {
            let files = self.files();
            let end_file = files.last_key_value().map_or(0, |(last, _)| last + 1);
            let bytes = files.values().map(|file| file.bytes).sum();
            self.place = ScrubPlace { file: 0, stripe: 0, end_file, bytes };
        }
        let began = self.store.host.now();
        let resumed = self.place.file > 0;
        self.saved = began;
        self.due = began;
        // A pass takes hours, and must not keep removed files alive. So each is looked up in turn.
        while let Some(file) = self.next_file() {
            if file.number != self.place.file {
                self.place.file = file.number;
                self.place.stripe = 0;
            }
            self.scrub_file(&file).await;
            if self.store.is_stopped() {
                return;
            }
            self.place.file = file.number + 1;
            self.place.stripe = 0;
        }
        self.place.file = self.place.end_file;
        // A pass that was too short to be saved has no place on the disk to be cleared.
        if resumed || self.saved > began {
            self.save().await;
        }
        self.store.metrics.scrub_passes.inc();
    }

    fn files(&self) -> BTreeMap<u64, Arc<LayerFile>> {
        let layers = self.layers();
        layers.iter().map(|layer| (layer.file.number, layer.file.clone())).collect()
    }

    fn layers(&self) -> Vec<Arc<Layer>> {
        let segments = self.store.segments();
        segments.values().flat_map(|segment| segment.stack().layers().to_vec()).collect()
    }

    fn layers_in(&self, file: &LayerFile) -> Vec<Arc<Layer>> {
        self.layers().into_iter().filter(|layer| layer.file.number == file.number).collect()
    }

    fn next_file(&self) -> Option<Arc<LayerFile>> {
        let files = self.files();
        files.range(self.place.file..self.place.end_file).next().map(|(_, file)| file.clone())
    }

    async fn scrub_file(&mut self, file: &LayerFile) {
        let store = self.store.clone();
        while self.place.stripe < file.stripes() && !store.is_stopped() {
            let stripe = file.stripe(self.place.stripe);
            let outcome = file.check(stripe, ReadFrom::Medium).await;
            if self.layers_in(file).is_empty() {
                return;
            }
            match outcome {
                Ok(data) => _ = self.check_layers(file, stripe, &data).await,
                Err(Unsound::Unmendable(ranges)) => {
                    let mut layers = self.layers_in(file);
                    layers.retain(|layer| ranges.iter().any(|range| layer.overlaps(range)));
                    layers.iter().for_each(|layer| layer.mark_damaged());
                }
                Err(Unsound::NoRecord) => self.restore_record(file, stripe).await,
            }
            store.segments().values().for_each(|segment| store.check_for_damage(segment));
            self.place.stripe += 1;
            self.pace(stripe.length).await;
        }
    }

    /// Whether all that the layers have in the stripe passes their own checksums. Those that fail
    /// are marked as damaged.
    async fn check_layers(&self, file: &LayerFile, stripe: Stripe, data: &[u8]) -> bool {
        let range = stripe.offset()..stripe.offset() + data.len() as u64;
        let mut are_sound = true;
        for layer in self.layers_in(file) {
            if layer.overlaps(&range) {
                are_sound &= layer.check_bytes(range.start, data).await.is_ok();
            }
        }
        are_sound
    }

    /// A record vouches for its stripe from then on, so a stripe with a bad block gets none.
    async fn restore_record(&self, file: &LayerFile, stripe: Stripe) {
        let Store { host, disk, identity, .. } = &*self.store;
        // The cache may have sound bytes where the medium has not. The next pass then mends that.
        let (data, unreadable) = file.read_stripe(stripe, ReadFrom::Cache).await;
        // After an error the next pass tries again.
        if self.check_layers(file, stripe, &data).await
            && unreadable.is_empty()
            && file.restore_record(&**disk, identity, stripe, &data).await.is_ok()
        {
            synced(host, disk.sync_names().await).await;
        }
    }

    /// Rests for what is left of the time that `bytes` of this pass may take.
    async fn pace(&mut self, bytes: usize) {
        let store = self.store.clone();
        let host = &store.host;
        let limits = &store.limits;
        store.metrics.scrubbed_bytes.inc_by(bytes as u64);
        let needed = self.place.bytes as f64 / limits.scrub_period.as_secs_f64();
        let rate = needed.max(limits.least_scrub_bytes_per_second.max(1) as f64);
        let now = host.now();
        self.due = self.due + Duration::from_secs_f64(bytes as f64 / rate);
        // Before the rest, since that is where a restart will most likely come.
        if self.due.max(now).since(self.saved) >= limits.scrub_period / SAVES_PER_PERIOD {
            self.save().await;
        }
        if now.since(self.names_checked) >= limits.scrub_pause {
            self.check_names().await;
        }
        if self.due.since(now) >= LEAST_REST {
            host.runtime.sleep_until(self.due).await;
        }
    }

    async fn save(&mut self) {
        let Store { host, disk, identity, .. } = &*self.store;
        self.saved = host.now();
        // On a full disk the old place stands, which only repeats some work.
        if !self.store.is_stopped() {
            replace_small(host, &**disk, &identity.scrub_file(), &self.place).await.ok();
        }
    }

    async fn check_names(&mut self) {
        rescue::check_names(&self.store).await;
        self.names_checked = self.store.host.now();
    }
}
