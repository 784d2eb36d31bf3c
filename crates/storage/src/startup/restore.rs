//! Fills a new disk from an archive, before the node listens. `ledgerline_protocol::origin` has the
//! steps of a restore, of which this is the third.
//!
//! Each segment becomes one layer of page images. The layers are installed as any others are, so after
//! a crash the manifest says which segments are done.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join_all, select};
use ledgerline_archive::{self as archive, Ancestry, Location};
use ledgerline_host::Priority;
use ledgerline_log::{GroupId, Lsn, Page, PageId};
use ledgerline_meta as meta;
use ledgerline_protocol::History;
use ledgerline_protocol::fleet::assignment::Assignments;
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_protocol::origin::{
    FETCHED_PREFIX, Fetched, Origin, RESTORE_KEY, RestorePlan, Standing,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Process, StartError, load};
use crate::format::files::Identity;
use crate::format::hard_state::HardState;
use crate::layer::changes::Version;
use crate::layer::{Builder, Draft, Output, Totals};
use crate::segment::Segment;
use crate::store::Store;

/// Each thread rebuilds one group's pages at a time, and holds a few megabytes of each of that group's
/// layers. It has one request under way, so there are more threads than cores.
const MAX_THREADS: usize = 16;
const THREADS_PER_CORE: usize = 4;
/// Small segments share a file until it has this many steps, since each file costs five fsyncs.
const STEPS_PER_FILE: u64 = 64;
/// How often a node looks for its part in the plan, and reports its progress. A larger fleet does so
/// less often, to spare the metadata store.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const REPORT_PAUSE_PER_NODE: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(3);

/// Turns an origin's URL and key file into a store and a key, which only the real machine can do.
pub trait Origins: fmt::Debug + Send + Sync {
    fn locate(&self, origin: &Origin) -> Result<Location, String>;
}

/// The pages with which the volume begins.
enum Contents {
    Archived(Ancestry),
    /// A clone's, in order. Its storage never reads its parent's archive.
    Few(Vec<(PageId, Page)>),
}

impl Contents {
    fn archived(&self) -> Option<&Ancestry> {
        if let Self::Archived(ancestry) = self { Some(ancestry) } else { None }
    }

    fn bytes(&self, group: GroupId) -> u64 {
        self.archived().map_or(0, |ancestry| ancestry.bytes(group))
    }
}

/// What the threads of one attempt share.
struct Fetch {
    store: Arc<Store>,
    origin: Origin,
    contents: Contents,
    /// The segments that no thread has taken. A failure empties this, which stops the others.
    waiting: Mutex<Vec<Arc<Segment>>>,
    done_bytes: AtomicU64,
}

impl Process {
    /// Does this disk's part of a restore, if one is under way, and says whether there was one. Once
    /// the volume exists there is nothing to do: a disk that is not whole catches up from its peers.
    pub(super) async fn restore(&self, identity: &Identity) -> Result<bool, StartError> {
        let mut last_standing = None;
        while let Some(plan) =
            self.ask(|| meta::read::<RestorePlan>(&*self.meta, RESTORE_KEY)).await?
            && self.ask(|| async { Ok(self.meta.get(VOLUME_KEY).await?) }).await?.is_none()
        {
            let RestorePlan { origin, state } = plan.value;
            let Some(state) = state.filter(|it| it.layout.nodes.contains_key(&identity.id)) else {
                self.host.sleep(LOOK_EVERY).await;
                continue;
            };
            let mut report = Fetched {
                disk: identity.id,
                done_bytes: 0,
                all_bytes: 0,
                standing: Standing::Fetching,
                filled: BTreeSet::new(),
            };
            let outcome = self.fetch(identity, &origin, &state, &mut report).await;
            report.standing = outcome.err().unwrap_or(Standing::Finished);
            self.ask(|| self.report(&report)).await?;
            match &report.standing {
                Standing::Retrying(why) | Standing::Failed(why) => {
                    if last_standing.as_ref() != Some(&report.standing) {
                        tracing::warn!("cannot restore yet, and will keep trying: {why}");
                    }
                    last_standing = Some(report.standing);
                    self.host.sleep(RETRY_AFTER).await;
                }
                Standing::Fetching | Standing::Finished => {
                    tracing::info!("restored its segments as of {}", origin.lsn);
                    return Ok(true);
                }
            }
        }
        Ok(last_standing.is_some())
    }

    async fn report(&self, report: &Fetched) -> Result<(), meta::Error> {
        let key = format!("{FETCHED_PREFIX}{}", self.config.name);
        meta::update(&*self.meta, &key, |_| Some(report.clone())).await.map(drop)
    }

    /// Makes one attempt at all the segments that the disk lacks.
    async fn fetch(
        &self,
        identity: &Identity,
        origin: &Origin,
        state: &VolumeState,
        report: &mut Fetched,
    ) -> Result<(), Standing> {
        // Find out what is left to fetch.
        let store = self.assign(identity, state).await?;
        let contents = self.open(origin).await?;
        let segments = store.segments();
        let weigh = |segment: &Arc<Segment>| contents.bytes(segment.group);
        let is_missing = |segment: &&Arc<Segment>| segment.stack().layers().is_empty();
        let waiting: Vec<_> = segments.values().filter(is_missing).cloned().collect();
        report.all_bytes = segments.values().map(weigh).sum();
        let done_bytes = AtomicU64::new(report.all_bytes - waiting.iter().map(weigh).sum::<u64>());
        let (origin, waiting) = (origin.clone(), Mutex::new(waiting));
        let fetch = Arc::new(Fetch { store, origin, contents, waiting, done_bytes });

        // Start the threads, and report until they have all ended.
        let start_thread = |_| {
            let (shared, (done, outcome)) = (fetch.clone(), oneshot::channel());
            let work = async move { drop(done.send(shared.work().await)) };
            fetch.store.spawn("restore", Priority::Foreground, work);
            outcome
        };
        let threads = MAX_THREADS.min(THREADS_PER_CORE * self.host.runtime.cores());
        let mut ended = join_all((0..threads).map(start_thread).collect::<Vec<_>>());
        let pause = REPORT_PAUSE_PER_NODE * state.layout.nodes.len() as u32;
        let mut holding = match fetch.contents.archived() {
            Some(ancestry) => Box::pin(ancestry.keep_holding()).left_future(),
            None => std::future::pending().right_future(),
        };
        let outcomes = loop {
            report.done_bytes = fetch.done_bytes.load(Relaxed);
            self.report(report).await.ok();
            let rest = select(&mut holding, self.host.sleep(pause));
            if let Either::Left((outcomes, _)) = select(&mut ended, rest).await {
                break outcomes;
            }
        };
        report.done_bytes = fetch.done_bytes.load(Relaxed);
        outcomes.into_iter().try_for_each(|outcome| outcome.map_err(failed)?)?;
        report.filled = segments.values().filter(|it| !is_missing(it)).map(|it| it.group).collect();
        Ok(())
    }

    /// Stores the assignment that the plan gives this disk, so that its segments' layers are kept
    /// across a restart, and opens the disk. The first leader's assignment is a later one.
    async fn assign(
        &self,
        identity: &Identity,
        state: &VolumeState,
    ) -> Result<Arc<Store>, Standing> {
        let (disk, no_history) = (&*self.disk, History::default());
        let mut loaded = load(disk, identity, &no_history).await.map_err(failed)?;
        if loaded.hard_state.assignment.is_none() {
            let hard_state = HardState {
                generation: loaded.hard_state.generation + 1,
                epoch: state.epoch,
                history: state.history.clone(),
                assignment: Assignments::of(state, identity.id),
                ..loaded.hard_state.clone()
            };
            loaded.hard_state_files.write(&self.host, &hard_state).await.map_err(failed)?;
            loaded = load(disk, identity, &no_history).await.map_err(failed)?;
        }
        if loaded.hard_state.history != state.history {
            return Err(failed("the disk holds part of another restore; empty its folder"));
        }
        Ok(self.open_store(identity.clone(), &loaded).await.map_err(failed)?.0)
    }

    async fn open(&self, origin: &Origin) -> Result<Contents, Standing> {
        if origin.clone.is_some() {
            return archive::first_pages_of_clone(origin).map(Contents::Few).map_err(failed);
        }
        let origins = self.config.origins.as_ref();
        let origins = origins.ok_or_else(|| failed("it cannot reach archives"))?;
        let locate = |origin: &Origin| origins.locate(origin);
        let opened = Ancestry::open(&self.host, &locate, origin).await;
        opened.map(Contents::Archived).map_err(archive_failed)
    }
}

impl Fetch {
    async fn work(&self) -> Result<(), Standing> {
        while !self.waiting.lock().is_empty() {
            let mut output = self.store.new_output(&self.store.metrics.copy_written, || true);
            if let Err(failure) = self.fill(&mut output).await {
                self.waiting.lock().clear();
                output.discard().await;
                return Err(failure);
            }
        }
        Ok(())
    }

    /// Writes and installs one file of segments.
    async fn fill(&self, output: &mut Output<'_>) -> Result<(), Standing> {
        let enough = STEPS_PER_FILE * self.store.limits.step_bytes as u64;
        let next = || self.waiting.lock().pop();
        let mut drafts = Vec::new();
        while output.position() < enough
            && let Some(segment) = next()
        {
            let draft = self.write_layer(&segment, output).await?;
            drafts.extend(draft.map(|draft| (segment, draft)));
        }
        if drafts.is_empty() {
            return Ok(());
        }
        let file = output.finish().await.map_err(disk_failed)?;
        let layers =
            drafts.into_iter().map(|(it, draft)| (it, vec![draft.into_layer(file.clone())]));
        self.store.install(layers.collect(), None).await.map_err(disk_failed)
    }

    /// Returns `None` for a group without pages, which has had no slice.
    async fn write_layer(
        &self,
        segment: &Segment,
        output: &mut Output<'_>,
    ) -> Result<Option<Draft>, Standing> {
        let mut builder = Builder::new(output, self.store.host.random());
        let expected_bytes = self.contents.bytes(segment.group);
        let (mut counted, mut is_empty) = (0, true);
        let mut count_upto = |bytes: u64| {
            let more = bytes.min(expected_bytes).saturating_sub(counted);
            counted += more;
            self.done_bytes.fetch_add(more, Relaxed);
        };
        let mut add = |builder: &mut Builder<'_, '_>, id, page: Page| {
            let image = builder.seal_image(&Version { lsn: page.lsn(), page });
            builder.add_image(id, &image);
            is_empty = false;
        };
        match &self.contents {
            Contents::Archived(ancestry) => {
                let mut pages = ancestry.pages(segment.group);
                while let Some((id, page)) = pages.next().await.map_err(archive_failed)? {
                    add(&mut builder, id, page);
                    builder.spill().await.map_err(disk_failed)?;
                    count_upto(pages.fetched_bytes());
                }
            }
            Contents::Few(pages) => {
                let geometry = self.origin.geometry;
                for (id, page) in pages.iter().filter(|it| geometry.group_of(it.0) == segment.group)
                {
                    add(&mut builder, *id, page.clone());
                }
            }
        }
        count_upto(expected_bytes);
        // The origin's batch stands in for the group's last slice, on every copy alike.
        let lsn = self.origin.lsn;
        let totals = Totals { folded: lsn, ..Totals::default() };
        Ok((!is_empty).then(|| builder.finish((Lsn::ZERO, lsn), totals)))
    }
}

fn failed(why: impl ToString) -> Standing {
    Standing::Failed(why.to_string())
}

fn disk_failed(error: std::io::Error) -> Standing {
    failed(format!("its disk refuses a write: {error}"))
}

fn archive_failed(error: archive::Error) -> Standing {
    match error {
        archive::Error::Unavailable(_) => Standing::Retrying(error.to_string()),
        _ => failed(error),
    }
}
