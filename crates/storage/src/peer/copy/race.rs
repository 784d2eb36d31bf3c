//! Leaves a slow source for a faster one, when commits wait for the copy.
//!
//! A rate alone cannot tell a slow source from our own slow link. So while the copy goes on, the other
//! peers are asked for one chunk each. A copy never goes back to a source that it has left, so it ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_protocol::{NodeId, SegmentId};
use parking_lot::Mutex;

use super::plan::bytes_of;
use super::sources::{self, Offer};
use super::{Copier, CopyJob};
use crate::peer::{CopyStep, PeerReply};

/// How often a copy's rate is judged.
pub const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A source that gives this node so much is kept, since one chunk is too little to time a faster one.
const AMPLE_BYTES_PER_SECOND: f64 = 32e6;
/// Another source must promise to be this many times sooner, since a half-fetched layer is lost.
const LEAST_GAIN: f64 = 4.0;
const LONGEST_SAMPLE: Duration = Duration::from_millis(250);
/// Samples must not crowd out the copies, so a peer that was no faster is not tried again for this long.
const SAMPLE_AGAIN: Duration = Duration::from_secs(5);

/// How fast one copy's source has been since the last review.
pub struct Pace {
    since: Instant,
    pub bytes: usize,
    /// How much of that time went into waiting for the source, and not for our own disk or budget.
    pub waited: Duration,
    bytes_before: usize,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { since: now, bytes: 0, waited: Duration::ZERO, bytes_before: 0 }
    }

    /// About what comes between two reviews. More would queue on a slow link until it was asked for again.
    pub fn recent_bytes(&self) -> usize {
        self.bytes.max(self.bytes_before)
    }

    /// Gives the bytes a second, if a review is due and the source is what holds the copy up.
    pub fn poll_review(&mut self, now: Instant) -> Option<f64> {
        let elapsed = Some(now.since(self.since)).filter(|&it| it >= REVIEW_EVERY)?;
        let Self { bytes, waited, .. } = *self;
        *self = Self { bytes_before: bytes, ..Self::new(now) };
        (waited > elapsed / 2).then(|| bytes as f64 / elapsed.as_secs_f64())
    }
}

#[derive(Default)]
pub struct Races {
    /// The segments whose copies have changed source, and have yet to end.
    switches: Mutex<BTreeMap<SegmentId, Switch>>,
    /// When each peer may next be sampled. It is held during a race, so that samples do not slow each other.
    next_samples: tokio::sync::Mutex<BTreeMap<NodeId, Instant>>,
}

struct Switch {
    left: BTreeSet<NodeId>,
    winner: NodeId,
}

impl Races {
    /// The source to which the segment's next copy should turn.
    pub fn winner(&self, segment: SegmentId) -> Option<NodeId> {
        self.switches.lock().get(&segment).map(|switch| switch.winner)
    }

    pub fn forget(&self, segment: SegmentId) {
        self.switches.lock().remove(&segment);
    }

    fn has_left(&self, segment: SegmentId, peer: NodeId) -> bool {
        self.switches.lock().get(&segment).is_some_and(|switch| switch.left.contains(&peer))
    }

    fn switch(&self, job: &CopyJob, winner: NodeId) {
        let mut switches = self.switches.lock();
        let mut left = switches.remove(&job.segment.id).map(|it| it.left).unwrap_or_default();
        left.insert(job.source.id);
        switches.insert(job.segment.id, Switch { left, winner });
    }
}

impl Copier {
    /// Whether another peer would give all its layers much sooner than the job's source gives `bytes_left`.
    pub(super) async fn is_outrun(&self, job: &CopyJob, bytes_left: u64, rate: f64) -> bool {
        if (bytes_left as f64) < rate * REVIEW_EVERY.as_secs_f64() {
            return false;
        }
        // The source's other copies would follow this one, and share the new source as they do the old.
        let rate = rate * f64::from(self.load.copies_from(job.source.id));
        let seconds_left = bytes_left as f64 / rate.max(1.0);
        if rate >= AMPLE_BYTES_PER_SECOND {
            return false;
        }
        let (store, mut next_samples) = (&*self.store, self.races.next_samples.lock().await);
        next_samples.retain(|_, at| *at > store.host.now());
        let mut rivals = job.others.clone();
        rivals.retain(|it| {
            !next_samples.contains_key(&it.id) && !self.races.has_left(job.segment.id, it.id)
        });
        let (pin, mut winner) = (store.host.random(), None);
        let mut offers = sources::survey(store, &rivals, self.open_step(job, pin)).await;
        offers.retain(|offer| self.is_of_use(job, &offer.layers));
        for offer in offers {
            if self.would_end_within(&offer, pin, seconds_left / LEAST_GAIN).await {
                winner = Some(offer.source.id);
                break;
            }
            next_samples.insert(offer.source.id, store.host.now() + SAMPLE_AGAIN);
        }
        rivals.iter().for_each(|rival| sources::release(store, rival, pin));
        let Some(winner) = winner else { return false };
        tracing::info!("the copy of group {} turns to a faster source", job.segment.group.0);
        self.races.switch(job, winner);
        true
    }

    /// Judges by the time that the offer's first chunk takes.
    async fn would_end_within(&self, offer: &Offer, pin: u64, seconds: f64) -> bool {
        let store = &*self.store;
        let Some(layer) = offer.layers.iter().max_by_key(|it| it.info.bytes) else { return false };
        let length = layer.info.bytes.min(store.limits.step_bytes as u64) as u32;
        let share = f64::from(length) / bytes_of(&offer.layers).max(1) as f64;
        let limit = Duration::from_secs_f64((seconds * share).min(LONGEST_SAMPLE.as_secs_f64()));
        let read = CopyStep::Read { pin, file: layer.file, offset: layer.offset, length };
        let answer = store.host.timeout(limit, sources::call(store, &offer.source, read)).await;
        matches!(answer, Some(Ok(PeerReply::Chunk { .. })))
    }
}
