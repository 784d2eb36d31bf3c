//! Copies a peer's layers, for a hole below what peers have in memory, in place of a damaged one, or in
//! place of larger ones on a disk that is too full to merge them.
//!
//! Only layers past our own are taken, so a node that was briefly away copies little, and a copy
//! that falls behind under load is followed by a shorter one. Nothing counts until it is synced and
//! the manifest names it, and the segment keeps its vote throughout (R5).
//!
//! Each copy has a thread of its own, so one that waits for its disk or its source holds up no other.

mod budget;
mod plan;
mod race;
mod sources;
mod transfer;
pub mod trial;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use budget::Budget;
use ledgerline_host::Priority;
use ledgerline_log::Lsn;
use ledgerline_protocol::NodeId;
pub use plan::{CopyPlan, Interrupted, find_interrupted};
use plan::{bytes_of, covered_from};
use race::Races;
use sources::{Drawing, Load, Offer};
use transfer::Transfer;

use super::{CopyStep, Offered, Peer};
use crate::layer::{Layer, Output};
use crate::queue::Queue;
use crate::room::{Purpose, Reservation, Shortage};
use crate::segment::Segment;
use crate::store::{CopyError, Event, Known, Store};

/// However small, a copy costs a new file, a manifest and several fsyncs. It pays the budget for
/// this many steps more, or hundreds of small ones would all go at once.
const OVERHEAD_STEPS: usize = 2;
/// A copy of this many stripes is worth asking every peer for an offer, and saving its plan.
const LARGE_STRIPES: u64 = 4;
/// How often interrupted copies are looked over, for any that no hole will ask for again.
const SWEEP_EVERY: Duration = Duration::from_secs(10);
/// How long a copy that has been taken up after a restart waits for its source.
const RESUMED_PATIENCE: Duration = Duration::from_secs(5);
/// How soon a copy that does not fit beside the others looks again.
const ROOM_RETRY: Duration = Duration::from_millis(20);

pub struct CopyJob {
    pub segment: Arc<Segment>,
    /// The peer to ask first.
    pub source: Peer,
    /// The group's other peers.
    pub others: Vec<Peer>,
    /// The range to replace, if this fills no hole.
    pub replaced: Option<(Lsn, Lsn)>,
    /// If the copy is only to make room, the most that it is worth taking.
    pub most_bytes: Option<u64>,
}

impl CopyJob {
    /// Layers are wanted for `after < lsn <= until`.
    fn range(&self) -> (Lsn, Lsn) {
        self.replaced.unwrap_or((self.segment.stack().upto(), Lsn::MAX))
    }

    /// Makes this peer the source. False if it is not one of the group's.
    fn turn_to(&mut self, peer: NodeId) -> bool {
        if let Some(other) = self.others.iter_mut().find(|other| other.id == peer) {
            std::mem::swap(other, &mut self.source);
        }
        self.source.id == peer
    }
}

/// What the copies under way share.
struct Copier {
    store: Arc<Store>,
    budget: Budget,
    load: Load,
    races: Races,
    finished: Queue<Finished>,
}

struct Finished {
    /// Its source is the one that the layers were asked of in the end.
    job: CopyJob,
    layers: Result<Vec<Arc<Layer>>, CopyError>,
    holdings: Holdings,
}

/// What a copy keeps until it has been installed, or has failed.
#[derive(Default)]
struct Holdings {
    /// The number of the file, if it has a saved plan.
    saved: Option<u64>,
    room: Option<Reservation>,
}

/// Runs the copier's task. It takes up the `interrupted` copies of an earlier boot as their holes
/// are found again. The journal's task bounds how many jobs run at once.
pub async fn run(store: Arc<Store>, jobs: Arc<Queue<CopyJob>>, mut interrupted: Vec<Interrupted>) {
    let budget = Budget::new(store.host.now());
    let (load, races, finished) = Default::default();
    let copier = Arc::new(Copier { store, budget, load, races, finished });
    let store = &*copier.store;
    let starting = async {
        while !store.is_stopped() {
            copier.sweep(&mut interrupted).await;
            let job = match interrupted.is_empty() {
                true => jobs.pop().await,
                false => store.host.timeout(SWEEP_EVERY, jobs.pop()).await.flatten(),
            };
            let Some(job) = job else { continue };
            let fills_hole =
                |it: &Interrupted| it.plan.segment == job.segment.id && job.replaced.is_none();
            let earlier = interrupted.iter().position(fills_hole).map(|at| interrupted.remove(at));
            store.spawn("copy", Priority::Foreground, copier.clone().copy(job, earlier));
        }
        copier.finished.close();
    };
    let installing = async {
        while let Some(first) = copier.finished.pop().await {
            let rest = std::iter::from_fn(|| copier.finished.try_pop());
            copier.install(std::iter::once(first).chain(rest).collect()).await;
        }
    };
    futures::join!(starting, installing);
}

impl Copier {
    async fn copy(self: Arc<Self>, mut job: CopyJob, earlier: Option<Interrupted>) {
        let mut holdings = Holdings::default();
        let layers = match earlier {
            Some(earlier) => self.resume(&mut job, earlier, &mut holdings).await,
            None => self.start(&mut job, &mut holdings).await,
        };
        self.finished.push(Finished { job, layers, holdings });
    }

    async fn start(
        &self,
        job: &mut CopyJob,
        holdings: &mut Holdings,
    ) -> Result<Vec<Arc<Layer>>, CopyError> {
        let store = &*self.store;
        self.budget.spend(store, &job.segment, OVERHEAD_STEPS * store.limits.step_bytes).await;
        let pin = store.host.random();
        let chosen = self.choose_offer(job, pin).await;
        let (Offer { source, layers, .. }, _drawing) =
            chosen.inspect_err(|_| sources::release(store, &job.source, pin))?;
        job.turn_to(source.id);
        let job = &*job;
        let output = self.output(job);
        let plan = CopyPlan { segment: job.segment.id, source: job.source.id, pin, layers };
        // Which layers are damaged is forgotten at a restart, so a repair would not be taken up.
        if job.replaced.is_none() && self.is_large(&plan.layers) {
            holdings.saved = plan.save(store, output.number()).await.ok().map(|()| output.number());
        }
        let transfer = Transfer {
            copier: self,
            job,
            plan,
            output,
            invested: Duration::ZERO,
            arrivals: BTreeMap::new(),
        };
        self.complete(transfer, Some(&job.source), true, holdings).await
    }

    async fn resume(
        &self,
        job: &mut CopyJob,
        Interrupted { number, plan }: Interrupted,
        holdings: &mut Holdings,
    ) -> Result<Vec<Arc<Layer>>, CopyError> {
        holdings.saved = Some(number);
        let source = job.turn_to(plan.source).then(|| job.source.clone());
        let (job, _drawing) = (&*job, self.load.draw_on(plan.source));
        let mut output = self.output(job);
        if output.take_over(number).await.is_err() {
            self.store.remove_layer_file(number).await;
            return Err(CopyError::Failed);
        }
        let transfer = Transfer {
            copier: self,
            job,
            plan,
            output,
            invested: RESUMED_PATIENCE,
            arrivals: BTreeMap::new(),
        };
        self.complete(transfer, source.as_ref(), false, holdings).await
    }

    fn output<'a>(&'a self, job: &'a CopyJob) -> Output<'a> {
        let urgent = || job.segment.urgent.load(Relaxed);
        self.store.new_output(&self.store.metrics.copy_written, urgent)
    }

    async fn complete(
        &self,
        mut transfer: Transfer<'_>,
        source: Option<&Peer>,
        mut pinned: bool,
        holdings: &mut Holdings,
    ) -> Result<Vec<Arc<Layer>>, CopyError> {
        let bytes = transfer.plan.bytes().saturating_sub(transfer.output.position());
        // The other copies may be installed with this one.
        let new_layers = (transfer.plan.layers.len() + self.store.limits.copies) as u64;
        let layers = loop {
            let space = self.store.space_or_plenty().await;
            let purpose = match transfer.job.segment.is_spare() {
                true => Purpose::Standby { bytes, new_layers },
                false => Purpose::Copy { bytes, new_layers },
            };
            match self.store.room.reserve(purpose, space) {
                Ok(reservation) => {
                    holdings.room = Some(reservation);
                    if self.is_large(&transfer.plan.layers) {
                        transfer.output.make_resumable();
                    }
                    break transfer.run(source, pinned).await;
                }
                Err(Shortage::Full) => {
                    break Err(self.refused(transfer.job, &std::io::ErrorKind::StorageFull.into()));
                }
                Err(Shortage::Reserved) => {}
            }
            // The source may forget the copy meanwhile.
            pinned = false;
            self.store.host.sleep(ROOM_RETRY).await;
        };
        if let Some(source) = source {
            sources::release(&self.store, source, transfer.plan.pin);
        }
        if layers.is_err() {
            transfer.output.discard().await;
        }
        layers
    }

    async fn choose_offer(
        &self,
        job: &CopyJob,
        pin: u64,
    ) -> Result<(Offer, Drawing<'_>), CopyError> {
        let store = &*self.store;
        let ((after, until), open) = (job.range(), self.open_step(job, pin));
        let winner = self.races.winner(job.segment.id);
        if let Some(peer) = job.others.iter().chain([&job.source]).find(|it| Some(it.id) == winner)
        {
            match sources::ask_for_offer(store, peer, open).await {
                Ok(offer) if self.is_of_use(job, &offer.layers) => {
                    return Ok(self.load.choose(offer, Vec::new()));
                }
                _ => self.races.forget(job.segment.id),
            }
            sources::release(store, peer, pin);
        }
        let first = sources::ask_for_offer(store, &job.source, open).await?;
        if !self.is_of_use(job, &first.layers) {
            return Err(CopyError::Failed);
        }
        if !self.is_large(&first.layers) {
            return Ok(self.load.choose(first, Vec::new()));
        }
        // A peer that is itself far behind has less to send only because it has less to give.
        let enough = first.layers[0].info.upto.min(until);
        let mut others = sources::survey(store, &job.others, open).await;
        others.retain(|offer| {
            let reach = covered_from(after, &offer.layers);
            self.is_of_use(job, &offer.layers) && reach >= Some(enough)
        });
        let (best, drawing) = self.load.choose(first, others);
        for loser in job.others.iter().chain([&job.source]).filter(|it| it.id != best.source.id) {
            sources::release(store, loser, pin);
        }
        Ok((best, drawing))
    }

    fn open_step(&self, job: &CopyJob, pin: u64) -> CopyStep {
        let ((after, until), Known { durable, digest, .. }) = (job.range(), self.store.known());
        CopyStep::Open { pin, group: job.segment.group, after, until, durable, digest }
    }

    fn is_large(&self, layers: &[Offered]) -> bool {
        bytes_of(layers) >= LARGE_STRIPES * self.store.identity.stripe.stripe_bytes()
    }

    /// Whether the layers are durable, and would take the segment further or replace what they should.
    fn is_of_use(&self, job: &CopyJob, layers: &[Offered]) -> bool {
        let known = self.store.known();
        let after = job.replaced.map_or_else(|| job.segment.stack().upto(), |(after, _)| after);
        let helps = |end| match job.replaced {
            Some((_, until)) => end >= until,
            None => end > job.segment.end(),
        };
        // A plan from an earlier boot may hold commits that the volume has lost since (R13).
        !layers.iter().any(|layer| known.history.is_annulled(layer.info.upto))
            && job.most_bytes.is_none_or(|most| bytes_of(layers) <= most)
            && covered_from(after, layers).is_some_and(|end| end <= known.durable && helps(end))
    }

    fn is_ours(&self, segment: &Segment) -> bool {
        let assigned = self.store.segment(segment.group).is_some_and(|it| it.id == segment.id);
        assigned && !self.store.is_stopped()
    }

    fn refused(&self, job: &CopyJob, error: &std::io::Error) -> CopyError {
        // One that is made because the disk counts as full must not be what keeps it so. Nor is
        // a disk full for having no room to spare.
        if job.most_bytes.is_none() && !job.segment.is_spare() {
            self.store.write_refused(error);
        }
        CopyError::Failed
    }

    /// Removes interrupted copies whose segments have gone, or have caught up by other means.
    async fn sweep(&self, interrupted: &mut Vec<Interrupted>) {
        let segments = self.store.segments();
        let is_needless = |Interrupted { plan, .. }: &mut Interrupted| {
            let end = plan.layers.last().map_or(Lsn::ZERO, |layer| layer.info.upto);
            !segments.values().any(|segment| segment.id == plan.segment && segment.end() < end)
        };
        for needless in interrupted.extract_if(.., is_needless).collect::<Vec<_>>() {
            self.store.remove_layer_file(needless.number).await;
            CopyPlan::remove(&self.store, needless.number).await;
        }
    }

    /// Copies that finish together share one write of the manifest.
    async fn install(&self, copies: Vec<Finished>) {
        let store = &*self.store;
        let additions: Vec<_> = (copies.iter())
            .filter_map(|copy| Some((copy.job.segment.clone(), copy.layers.clone().ok()?)))
            .collect();
        let installed = match additions.is_empty() {
            true => Ok(()),
            false => store.install(additions, None).await.map_err(|error| {
                store.write_refused(&error);
                CopyError::Failed
            }),
        };
        for Finished { job, layers, holdings } in copies {
            let outcome = layers.and(installed);
            store.metrics.copies.inc_by(outcome.is_ok().into());
            let (group, source) = (job.segment.group, job.source.id);
            store.events.push(Event::Copied { group, source, outcome });
            if let Some(number) = holdings.saved {
                CopyPlan::remove(store, number).await;
            }
        }
    }
}
