//! Moves one copy's bytes from its source into a file, through any interruptions.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use ledgerline_log::Lsn;
use ledgerline_protocol::DurablePoint;

use super::plan::{CopyPlan, bytes_of};
use super::{Copier, CopyError, CopyJob, budget, race, sources};
use crate::layer::{Arrival, Layer, Output};
use crate::peer::{CopyStep, Peer, PeerReply};

/// How soon a source that failed a step is asked again.
const REOPEN_AFTER: Duration = Duration::from_millis(100);
/// A source that is away for longer than this is being replaced itself.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// About how fast another source would send a layer again, if commits were waiting for it.
const URGENT_BYTES_PER_SECOND: f64 = 1e9;

pub struct Transfer<'a> {
    pub copier: &'a Copier,
    pub job: &'a CopyJob,
    /// Loses its last layers if the source no longer has them.
    pub plan: CopyPlan,
    pub output: Output<'a>,
    /// The time that went into fetching the layer that is not yet whole.
    pub invested: Duration,
    /// By their places in the plan, the layers of which this boot has fetched something.
    pub arrivals: BTreeMap<usize, Arrival>,
}

/// Why the bytes stopped coming.
enum Stop {
    Source(CopyError),
    /// Another peer would be much faster.
    Outrun,
    /// The segment is no longer this node's, or this boot is over.
    Needless,
    Disk(io::Error),
}

impl Transfer<'_> {
    /// Fetches as many whole layers as `source` will give, and makes them durable. `pinned` says
    /// whether it has only just offered them.
    pub async fn run(
        &mut self,
        source: Option<&Peer>,
        pinned: bool,
    ) -> Result<Vec<Arc<Layer>>, CopyError> {
        let outcome = match source {
            Some(source) => self.fetch_patiently(source, pinned).await,
            None => Err(Stop::Source(CopyError::Failed)),
        };
        let whole = self.plan.whole_layers(self.output.position());
        if matches!(outcome, Ok(()) | Err(Stop::Needless)) {
            self.copier.races.forget(self.job.segment.id);
        }
        match outcome {
            Err(Stop::Outrun) if whole == 0 => Err(CopyError::Failed),
            Err(Stop::Needless) => Err(CopyError::Failed),
            Err(Stop::Disk(error)) => Err(self.copier.refused(self.job, &error)),
            Err(Stop::Source(error)) if whole == 0 => Err(error),
            // Any source can go on from the end of a whole layer.
            Ok(()) | Err(Stop::Source(_) | Stop::Outrun) => self.finish(whole).await,
        }
    }

    /// No other peer has the bytes of a layer that is half fetched. So a source that fails is waited
    /// for about as long as it would take to start that layer again, and then given up.
    async fn fetch_patiently(&mut self, source: &Peer, mut pinned: bool) -> Result<(), Stop> {
        let host = &self.copier.store.host;
        let mut stalled = None;
        loop {
            let before = self.output.position();
            let error = match self.fetch(source, std::mem::take(&mut pinned)).await {
                Err(Stop::Source(error)) => error,
                outcome => return outcome,
            };
            let progressed = self.output.position() > before;
            let since = stalled.filter(|_| !progressed).unwrap_or(host.now());
            stalled = Some(since);
            // A step may fail only because the pin has expired, so progress earns another try.
            let hopeless = self.plan.locate(self.output.position()).is_none();
            if hopeless || (!progressed && host.now().since(since) >= self.patience()) {
                return Err(Stop::Source(error));
            }
            host.sleep(REOPEN_AFTER).await;
        }
    }

    fn patience(&self) -> Duration {
        let at_stake = self.plan.locate(self.output.position()).map_or(0, |(_, fetched)| fetched);
        if at_stake > 0 && self.job.others.iter().all(|peer| peer.link.is_broken()) {
            // Giving up would gain nothing.
            return LONGEST_WAIT;
        }
        let patience = self.invested.min(LONGEST_WAIT);
        if !self.job.segment.urgent.load(Relaxed) {
            return patience;
        }
        // The time invested may have been spent under the budget.
        patience.min(Duration::from_secs_f64(at_stake as f64 / URGENT_BYTES_PER_SECOND))
    }

    /// Pins the layers again, and cuts the plan short at the first that the source no longer has.
    async fn reopen(&mut self, source: &Peer) -> Result<(), Stop> {
        let whole = self.plan.whole_layers(self.output.position());
        let Some(next) = self.plan.layers.get(whole) else { return Ok(()) };
        let (pin, group) = (self.plan.pin, self.job.segment.group);
        let until = self.job.replaced.map_or(Lsn::MAX, |(_, until)| until);
        let DurablePoint { lsn: durable, digest } = self.copier.store.known().durable_point();
        let open = CopyStep::Open { pin, group, after: next.info.after, until, durable, digest };
        let offer = sources::ask_for_offer(&self.copier.store, source, open).await;
        let offered = offer.map_err(Stop::Source)?.layers;
        let kept = self.plan.layers[whole..].iter().take_while(|it| offered.contains(it)).count();
        self.plan.layers.truncate(whole + kept);
        if kept == 0 {
            return Err(Stop::Source(CopyError::Failed));
        }
        self.copier.store.metrics.copies_resumed.inc();
        Ok(())
    }

    /// Appends the rest of the plan's bytes.
    async fn fetch(&mut self, source: &Peer, pinned: bool) -> Result<(), Stop> {
        let (copier, segment) = (self.copier, &*self.job.segment);
        let store = &*copier.store;
        if !copier.is_ours(segment) {
            return Err(Stop::Needless);
        }
        if !pinned {
            self.reopen(source).await?;
        }
        let step_bytes = budget::step_bytes(store, self.plan.bytes());
        let (mut requested, mut asked) = (self.output.position(), FuturesOrdered::new());
        let mut last_chunk = store.host.now();
        let mut pace = race::Pace::new(last_chunk);
        loop {
            if let Some(rate) = pace.poll_review(store.host.now())
                && let left @ 1.. = self.plan.bytes().saturating_sub(self.output.position())
                && segment.urgent.load(Relaxed)
                && copier.is_outrun(self.job, left, rate).await
            {
                return Err(Stop::Outrun);
            }
            let window = budget::window(segment, copier.load.copies(), step_bytes);
            while asked.len() * step_bytes < window.min(step_bytes + pace.recent_bytes())
                && let Some((layer, fetched)) = self.plan.locate(requested)
            {
                let length = (layer.info.bytes - fetched).min(step_bytes as u64) as u32;
                let (pin, offset) = (self.plan.pin, layer.offset.saturating_add(fetched));
                let read = CopyStep::Read { pin, file: layer.file, offset, length };
                let ends_layer = fetched + u64::from(length) == layer.info.bytes;
                let chunk = sources::call(store, source, read);
                asked.push_back(chunk.map(move |answer| (answer, fetched, length, ends_layer)));
                requested += u64::from(length);
            }
            let began = store.host.now();
            let next = store.host.timeout(race::REVIEW_EVERY, asked.next()).await;
            pace.waited += store.host.now().since(began);
            let Some(next) = next else { continue };
            let Some((answer, offset, length, ends_layer)) = next else { return Ok(()) };
            let answer = answer.map_err(Stop::Source)?;
            pace.bytes += length as usize;
            // Each chunk is paid for as it arrives, so none waits for the budget of later ones.
            copier.budget.spend(store, segment, length as usize).await;
            if !copier.is_ours(segment) {
                return Err(Stop::Needless);
            }
            match answer {
                PeerReply::Chunk { bytes, boundaries, .. } if bytes.len() == length as usize => {
                    let layer = self.plan.whole_layers(self.output.position());
                    self.arrivals.entry(layer).or_default().add(offset, &bytes, &boundaries);
                    self.output.buffer().extend_from_slice(&bytes);
                }
                _ => return Err(Stop::Source(CopyError::Failed)),
            }
            store.copied_bytes.fetch_add(length.into(), Relaxed);
            self.output.spill().await.map_err(Stop::Disk)?;
            let now = store.host.now();
            let took = now.since(std::mem::replace(&mut last_chunk, now));
            if segment.urgent.load(Relaxed) {
                // Copies that run together each see only their share of the node's time.
                let copies = copier.load.copies().max(1) as u32;
                store.urgent_copies.add(length.into(), took / copies);
            }
            self.invested = if ends_layer { Duration::ZERO } else { self.invested + took };
        }
    }

    /// Ends the file after the plan's first `whole` layers, and reads them back. Otherwise one disk's
    /// bad block could be handed on until every copy had it. Commits do not wait for that if a layer was
    /// sound as it came: it is then as good as one that was flushed here.
    async fn finish(&mut self, whole: usize) -> Result<Vec<Arc<Layer>>, CopyError> {
        self.plan.layers.truncate(whole);
        if !self.copier.is_of_use(self.job, &self.plan.layers) {
            return Err(CopyError::Failed);
        }
        let finished = match self.output.truncate(bytes_of(&self.plan.layers)).await {
            Ok(()) => self.output.finish().await,
            Err(error) => Err(error),
        };
        let file = finished.map_err(|error| self.copier.refused(self.job, &error))?;
        let (mut layers, mut offset) = (Vec::new(), 0);
        for (place, offered) in self.plan.layers.iter().enumerate() {
            let layer = Layer::load(file.clone(), offset, offered.info.clone()).await;
            let step_bytes = self.copier.store.limits.step_bytes;
            let came_sound = self.arrivals.get(&place).is_some_and(|it| it.vouches_for(&layer));
            let is_excused = came_sound && self.job.segment.urgent.load(Relaxed);
            if layer.is_damaged()
                || (!is_excused && layer.verify(step_bytes, |_| async {}).await.is_err())
            {
                let group = self.job.segment.group.0;
                tracing::warn!("a layer of group {group} that a peer gave has a bad block");
                return Err(CopyError::Failed);
            }
            layers.push(Arc::new(layer));
            offset += offered.info.bytes;
        }
        Ok(layers)
    }
}
