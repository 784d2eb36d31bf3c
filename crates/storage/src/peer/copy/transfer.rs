//! Moves one copy's bytes from its source into a file, through any interruptions.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use ledgerline_host::Backoff;
use ledgerline_log::Lsn;

use super::plan::{CopyPlan, bytes_of};
use super::{Copier, CopyError, CopyJob, budget, sources};
use crate::layer::{Layer, Output};
use crate::peer::{CopyStep, Peer, PeerReply};

/// How soon a source that failed a step is asked again.
const REOPENINGS: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));

pub struct Transfer<'a> {
    pub copier: &'a Copier,
    pub job: &'a CopyJob,
    /// Loses its last layers if the source no longer has them.
    pub plan: CopyPlan,
    pub output: Output<'a>,
    /// The time that went into fetching the layer that is not yet whole.
    pub invested: Duration,
}

/// Says why the bytes stopped coming.
enum Stop {
    Source(CopyError),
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
        match outcome {
            Err(Stop::Needless) => Err(CopyError::Failed),
            Err(Stop::Disk(error)) => Err(self.copier.refused(&error)),
            Err(Stop::Source(error)) if whole == 0 => Err(error),
            // Any source can go on from the end of a whole layer.
            Ok(()) | Err(Stop::Source(_)) => self.finish(whole).await,
        }
    }

    /// Fetches layers from `source`, and tries again after a failure. No other peer has the bytes
    /// of a layer that is half fetched. So a source that fails is waited for about as long as it
    /// would take to start that layer again, and then given up.
    async fn fetch_patiently(&mut self, source: &Peer, mut pinned: bool) -> Result<(), Stop> {
        let host = &self.copier.store.host;
        let (mut stalled, mut backoff) = (None, REOPENINGS);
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
            if progressed {
                backoff.reset();
            }
            host.sleep(backoff.pause(host.random())).await;
        }
    }

    fn patience(&self) -> Duration {
        let at_stake = self.plan.locate(self.output.position()).map_or(0, |(_, fetched)| fetched);
        if at_stake > 0 && self.job.others.iter().all(|peer| peer.link.is_broken()) {
            // Giving up would gain nothing.
            return budget::LONGEST_WAIT;
        }
        budget::patience(&self.job.segment, self.invested, at_stake)
    }

    /// Pins the layers again, and cuts the plan short at the first that the source no longer has.
    async fn reopen(&mut self, source: &Peer) -> Result<(), Stop> {
        let whole = self.plan.whole_layers(self.output.position());
        let Some(next) = self.plan.layers.get(whole) else { return Ok(()) };
        let pin = self.plan.pin;
        let group = self.job.segment.group;
        let until = self.job.damaged.map_or(Lsn::MAX, |(_, until)| until);
        let open = CopyStep::Open { pin, group, after: next.info.after, until };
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

    /// Appends the rest of the plan's bytes. The source has checked each chunk against its file's
    /// checksums, and the link checks each message, so nothing has to be read back.
    async fn fetch(&mut self, source: &Peer, pinned: bool) -> Result<(), Stop> {
        let copier = self.copier;
        let segment = &*self.job.segment;
        let store = &*copier.store;
        if !copier.is_ours(segment) {
            return Err(Stop::Needless);
        }
        if !pinned {
            self.reopen(source).await?;
        }
        let step_bytes = budget::step_bytes(store, self.plan.bytes());
        let mut requested = self.output.position();
        let mut asked = FuturesOrdered::new();
        let mut last_chunk = store.host.now();
        loop {
            while asked.len() * step_bytes
                < budget::window(segment, copier.load.copies(), step_bytes)
                && let Some((layer, fetched)) = self.plan.locate(requested)
            {
                let length = (layer.info.bytes - fetched).min(step_bytes as u64) as u32;
                let pin = self.plan.pin;
                let offset = layer.offset.saturating_add(fetched);
                let read = CopyStep::Read { pin, file: layer.file, offset, length };
                let ends_layer = fetched + u64::from(length) == layer.info.bytes;
                let chunk = sources::call(store, source, read);
                asked.push_back(chunk.map(move |answer| (answer, length, ends_layer)));
                requested += u64::from(length);
            }
            let Some((answer, length, ends_layer)) = asked.next().await else { return Ok(()) };
            let answer = answer.map_err(Stop::Source)?;
            // Each chunk is paid for as it arrives, so none waits for the budget of later ones.
            copier.budget.spend(store, segment, length as usize).await;
            if !copier.is_ours(segment) {
                return Err(Stop::Needless);
            }
            match answer {
                PeerReply::Chunk { bytes, .. } if bytes.len() == length as usize => {
                    self.output.buffer().extend_from_slice(&bytes);
                }
                _ => return Err(Stop::Source(CopyError::Failed)),
            }
            self.output.spill().await.map_err(Stop::Disk)?;
            let now = store.host.now();
            let took = now.since(std::mem::replace(&mut last_chunk, now));
            copier.count_fetched(segment, length.into(), took);
            self.invested = if ends_layer { Duration::ZERO } else { self.invested + took };
        }
    }

    /// Ends the file after the plan's first `whole` layers.
    async fn finish(&mut self, whole: usize) -> Result<Vec<Arc<Layer>>, CopyError> {
        self.plan.layers.truncate(whole);
        if !self.copier.is_of_use(self.job, &self.plan.layers) {
            return Err(CopyError::Failed);
        }
        let finished = match self.output.truncate(bytes_of(&self.plan.layers)).await {
            Ok(()) => self.output.finish().await,
            Err(error) => Err(error),
        };
        let file = finished.map_err(|error| self.copier.refused(&error))?;
        let mut layers = Vec::new();
        let mut offset = 0;
        for offered in &self.plan.layers {
            let layer = Layer::load(file.clone(), offset, offered.info).await;
            if layer.is_damaged() {
                return Err(CopyError::Failed);
            }
            layers.push(Arc::new(layer));
            offset += offered.info.bytes;
        }
        Ok(layers)
    }
}
