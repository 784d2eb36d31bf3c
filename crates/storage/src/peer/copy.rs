//! Copies a peer's layers, for a hole below what peers have in memory or in place of a damaged one.
//!
//! Only layers past our own are taken, so a node that was briefly away copies little, and a copy
//! that falls behind under load is followed by a shorter one. Nothing counts until every block has
//! been checked and the manifest names it, and the segment keeps its vote throughout (R5).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use ledgerline_host::Instant;
use ledgerline_log::Lsn;
use parking_lot::Mutex;

use super::{CopyStep, Peer, PeerAnswer, PeerAsk};
use crate::layer::{Layer, LayerInfo, Output};
use crate::node::Event;
use crate::segment::Segment;
use crate::store::Store;

/// The waits for the tries of one step. Then the source counts as silent, and another is taken.
const PATIENCE: [Duration; 4] = [
    Duration::from_millis(150),
    Duration::from_millis(300),
    Duration::from_millis(600),
    Duration::from_millis(1500),
];
/// How often a copy that is over the budget looks again. The budget saves up no more than twice this.
const BUDGET_TICK: Duration = Duration::from_millis(20);
/// Steps asked for ahead, so that one large segment is not copied at one step a round trip. The
/// bytes are bounded too, since many copies can share a source's link.
const WINDOW_STEPS: usize = 8;
const WINDOW_BYTES: usize = 1 << 20;
/// Copies that commits wait for share this many windows. So one that runs alone has as much on its
/// way as it writes between two fsyncs, and the network is not idle while the disk works.
const URGENT_WINDOWS: usize = 8;
/// Each step also costs a read here and a write there, in turn, so a large copy takes larger ones.
const MOST_STEPS: u64 = 512;
/// However small, a copy costs a new file, a manifest and several fsyncs. It pays the budget for
/// this many steps more, or hundreds of small ones would all go at once.
const OVERHEAD_STEPS: usize = 2;

pub struct CopyJob {
    pub segment: Arc<Segment>,
    pub source: Peer,
    /// The range to replace, if this is a repair.
    pub damaged: Option<(Lsn, Lsn)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyError {
    /// The source's other copies should go elsewhere too.
    Silent,
    /// Try again, from another source.
    Failed,
}

/// What the copies under way share.
struct Budget {
    /// Bytes that copies which are not urgent may still fetch, as of a moment.
    balance: Mutex<(f64, Instant)>,
    copies: AtomicUsize,
}

impl Budget {
    /// The bytes that one copy may have asked for ahead.
    fn window(&self, segment: &Segment, step_bytes: usize) -> usize {
        let shared = if segment.urgent.load(Relaxed) { URGENT_WINDOWS } else { 1 };
        let windows = (shared / self.copies.load(Relaxed).max(1)).max(1);
        windows * WINDOW_BYTES.min(WINDOW_STEPS * step_bytes)
    }

    async fn spend(&self, store: &Store, segment: &Segment, bytes: usize) {
        while !segment.urgent.load(Relaxed) && !self.try_spend(store, bytes) && !store.is_stopped()
        {
            store.host.sleep(BUDGET_TICK).await;
        }
    }

    fn try_spend(&self, store: &Store, bytes: usize) -> bool {
        let (now, rate) = (store.host.now(), store.copy_bytes_per_second.load(Relaxed) as f64);
        let (balance, since) = &mut *self.balance.lock();
        let most = rate * 2.0 * BUDGET_TICK.as_secs_f64();
        *balance = (*balance + rate * now.since(*since).as_secs_f64()).min(most);
        *since = now;
        let allowed = *balance > 0.0;
        if allowed {
            *balance -= bytes as f64;
        }
        allowed
    }
}

/// The journal's task bounds how many jobs run at once.
pub async fn run(store: Arc<Store>) {
    let budget =
        Budget { balance: Mutex::new((0.0, store.host.now())), copies: AtomicUsize::new(0) };
    let (store, budget) = (&*store, &budget);
    let finished = crate::queue::Queue::default();
    let fetching = async {
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                job = store.copy_jobs.pop() => match job {
                    Some(job) => running.push(async move { (fetch(store, budget, &job).await, job) }),
                    None => return finished.close(),
                },
                Some(done) = running.next() => {
                    finished.push(done);
                    while let Some(Some(done)) = running.next().now_or_never() {
                        finished.push(done);
                    }
                }
            }
        }
    };
    let installing = async {
        while let Some(first) = finished.pop().await {
            install(
                store,
                std::iter::once(first).chain(std::iter::from_fn(|| finished.try_pop())).collect(),
            )
            .await;
        }
    };
    futures::join!(fetching, installing);
}

type Fetched = Result<Vec<Arc<Layer>>, CopyError>;

/// Copies that finish together share one write of the manifest.
async fn install(store: &Store, copies: Vec<(Fetched, CopyJob)>) {
    let additions: Vec<_> = (copies.iter())
        .filter_map(|(layers, job)| Some((job.segment.clone(), layers.clone().ok()?)))
        .collect();
    let installed = match additions.is_empty() {
        true => Ok(()),
        false => store.install(additions, None).await.map_err(|error| refused(store, &error)),
    };
    for (fetched, job) in copies {
        let outcome = fetched.and(installed);
        store.metrics.copies.inc_by(outcome.is_ok().into());
        store.events.push(Event::Copied {
            group: job.segment.group,
            source: job.source.id,
            outcome,
        });
    }
}

fn refused(store: &Store, error: &std::io::Error) -> CopyError {
    store.write_refused(error);
    CopyError::Failed
}

async fn fetch(store: &Store, budget: &Budget, job: &CopyJob) -> Fetched {
    budget.spend(store, &job.segment, OVERHEAD_STEPS * store.limits.step_bytes).await;
    let pin = store.host.random();
    let urgent = || job.segment.urgent.load(Relaxed);
    let mut output = Output::new(store, &store.metrics.copy_written, urgent);
    budget.copies.fetch_add(1, Relaxed);
    let fetched = fetch_pinned(store, budget, job, pin, &mut output).await;
    budget.copies.fetch_sub(1, Relaxed);
    job.source.ask(store, &PeerAsk::Copy { call: 0, step: CopyStep::Close { pin } });
    if fetched.is_err() {
        output.discard().await;
    }
    fetched
}

async fn fetch_pinned(
    store: &Store,
    budget: &Budget,
    job: &CopyJob,
    pin: u64,
    output: &mut Output<'_>,
) -> Fetched {
    let (after, until) = job.damaged.unwrap_or((job.segment.stack().upto(), Lsn::MAX));
    let open = CopyStep::Open { pin, group: job.segment.group, after, until };
    let PeerAnswer::Offer { layers: offered, .. } = call(store, &job.source, open).await? else {
        return Err(CopyError::Failed);
    };
    let helps = |end| if job.damaged.is_some() { end >= until } else { end > job.segment.end() };
    if !covered_from(after, &offered).is_some_and(|end| end <= store.known().durable && helps(end))
    {
        return Err(CopyError::Failed);
    }

    let total: u64 = offered.iter().fold(0, |total, info| total.saturating_add(info.bytes));
    let step_bytes =
        store.limits.step_bytes.max((total / MOST_STEPS).min(WINDOW_BYTES as u64 / 2) as usize);
    let (mut layer, mut offset, mut asked) = (0, 0, FuturesOrdered::new());
    loop {
        while asked.len() * step_bytes < budget.window(&job.segment, step_bytes)
            && let Some(info) = offered.get(layer as usize)
        {
            let length = (info.bytes - offset).min(step_bytes as u64) as u32;
            budget.spend(store, &job.segment, length as usize).await;
            let chunk = call(store, &job.source, CopyStep::Read { pin, layer, offset, length });
            asked.push_back(chunk.map(move |answer| (answer, length)));
            offset += u64::from(length);
            if offset == info.bytes {
                (layer, offset) = (layer + 1, 0);
            }
        }
        let Some((answer, length)) = asked.next().await else { break };
        let still_ours = store.segment(job.segment.group).is_some_and(|it| it.id == job.segment.id);
        match answer? {
            PeerAnswer::Chunk { bytes, .. } if bytes.len() == length as usize && still_ours => {
                output.buffer().extend_from_slice(&bytes);
            }
            _ => return Err(CopyError::Failed),
        }
        store.copied_bytes.fetch_add(length.into(), Relaxed);
        output.spill().await.map_err(|error| refused(store, &error))?;
    }

    let file = output.finish().await.map_err(|error| refused(store, &error))?;
    let (mut layers, mut offset) = (Vec::new(), 0);
    for info in offered {
        let layer = Layer::load(file.clone(), offset, info).await;
        layer.verify(step_bytes, |_| async {}).await.map_err(|_| CopyError::Failed)?;
        layers.push(Arc::new(layer));
        offset += info.bytes;
    }
    Ok(layers)
}

/// Where the layers end, if they leave no gap after `start`.
fn covered_from(start: Lsn, layers: &[LayerInfo]) -> Option<Lsn> {
    layers.iter().try_fold(start, |end, layer| {
        (layer.after <= end && end < layer.upto && layer.folded <= layer.upto).then_some(layer.upto)
    })
}

async fn call(store: &Store, source: &Peer, step: CopyStep) -> Result<PeerAnswer, CopyError> {
    let call = store.host.random();
    let (_open, mut answer) = store.calls.open(call);
    for patience in PATIENCE {
        if store.is_stopped() || source.link.is_broken() {
            break;
        }
        source.ask(store, &PeerAsk::Copy { call, step });
        if let Some(Ok(answer)) = store.host.timeout(patience, &mut answer).await {
            return Ok(answer);
        }
    }
    Err(CopyError::Silent)
}
