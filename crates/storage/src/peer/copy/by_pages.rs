//! Copies one segment from all its sources at once, each giving some ranges of its pages.
//!
//! The pieces are joined into a single layer. Any source can give any piece, so one that is slow is
//! asked for fewer, and one that dies costs only what it had been asked for.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use ledgerline_host::{Instant, Priority};
use ledgerline_log::{Lsn, PageId};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::plan::{self, PagesPlan};
use super::team::{Team, Terms, reaches};
use super::{Copier, CopyError, CopyJob, RESUMED_PATIENCE, budget, sources};
use crate::layer::{ALL_PAGES, CheckedPiece, Joiner, Layer, Output};
use crate::peer::{PagesOffer, Peer};
use crate::store::Store;

/// A copy saves its progress about this many times, which bounds what a restart fetches again.
const CHECKPOINTS: u64 = 32;
/// How often a piece that has no source looks for one.
const RETRY_EVERY: Duration = Duration::from_millis(50);

type Copied = Result<Vec<Arc<Layer>>, CopyError>;

impl Copier {
    /// Copies a segment by pages, from several sources at once. Gives `None` if fewer than two
    /// sources have an LSN in common that is at least `enough`. `expected_bytes` is what the best
    /// of them has in its layers.
    pub(super) async fn start_by_pages(
        &self,
        job: &CopyJob,
        (enough, expected_bytes): (Lsn, u64),
        saved: &mut Option<u64>,
    ) -> Option<Copied> {
        let store = &*self.store;
        let peers = job.peers();
        let terms = Terms {
            pin: store.host.random(),
            group: job.segment.group,
            after: job.segment.stack().upto(),
            piece_bytes: budget::step_bytes(store, expected_bytes) as u32,
        };
        let offers = terms.survey(store, &peers).await;
        let upto = common_end(&offers, |lsn| lsn >= enough && self.would_advance(job, lsn));
        let mut copied = None;
        if let Some(upto) = upto {
            let mut joiner = Joiner::new(store.host.random());
            let Terms { pin, after, piece_bytes, .. } = terms;
            let segment = job.segment.id;
            let joined = joiner.checkpoint(0);
            let plan = PagesPlan { segment, pin, after, upto, piece_bytes, joined };
            let output = self.output(job);
            *saved = Some(output.number());
            let copy = PageCopy::new(self, job, (plan, joiner), output, Duration::ZERO);
            copied = Some(copy.run(&peers, &offers).await);
        }
        release_all(store, &peers, terms.pin);
        copied
    }

    /// Goes on with the layer file of this number, which an earlier boot was filling.
    pub(super) async fn resume_by_pages(
        &self,
        job: &CopyJob,
        number: u64,
        plan: PagesPlan,
    ) -> Copied {
        let store = &*self.store;
        let peers = job.peers();
        let pin = plan.pin;
        let (mut output, _drawing) = (self.output(job), self.load.draw_on(job.source.id));
        let is_kept = plan.after <= job.segment.stack().upto()
            && output.take_over(number).await.is_ok()
            && output.position() >= plan.joined.bytes
            && output.truncate(plan.joined.bytes).await.is_ok();
        let copied = match Joiner::resume(&plan.joined) {
            Ok(joiner) if is_kept => {
                store.metrics.copies_resumed.inc();
                let offers = plan.terms(job.segment.group).survey(store, &peers).await;
                let copy = PageCopy::new(self, job, (plan, joiner), output, RESUMED_PATIENCE);
                copy.run(&peers, &offers).await
            }
            _ => {
                store.remove_layer_file(number).await;
                Err(CopyError::Failed)
            }
        };
        release_all(store, &peers, pin);
        copied
    }

    /// Says whether a layer that ends at `upto` would be durable, and take the segment further.
    fn would_advance(&self, job: &CopyJob, upto: Lsn) -> bool {
        let known = self.store.known();
        // A plan from an earlier boot may hold commits that the volume has lost since (R13).
        upto > job.segment.end() && upto <= known.durable && !known.history.is_annulled(upto)
    }
}

/// Returns the latest of the offers' ends that the most of them can give, if that is at least two.
pub(super) fn common_end(
    offers: &[(usize, PagesOffer)],
    is_of_use: impl Fn(Lsn) -> bool,
) -> Option<Lsn> {
    let ends = offers.iter().map(|(_, offer)| offer.upto).filter(|&end| is_of_use(end));
    let sources = |end| offers.iter().filter(|(_, offer)| reaches(offer, end)).count();
    ends.map(|end| (sources(end), end)).max().filter(|&(count, _)| count >= 2).map(|it| it.1)
}

pub(super) fn release_all(store: &Store, peers: &[Peer], pin: u64) {
    for peer in peers {
        sources::release(store, peer, pin);
    }
}

struct PageCopy<'a> {
    copier: &'a Copier,
    job: &'a CopyJob,
    /// The copy's plan, as of its last checkpoint.
    plan: PagesPlan,
    /// How much of the file was durable then.
    checkpointed: u64,
    joiner: Joiner,
    output: Output<'a>,
    /// Resolves when the last checkpoint has been saved, or has failed to be.
    saving: Option<oneshot::Receiver<()>>,
    /// The time that has gone into the copy so far.
    invested: Duration,
}

impl<'a> PageCopy<'a> {
    fn new(
        copier: &'a Copier,
        job: &'a CopyJob,
        (plan, joiner): (PagesPlan, Joiner),
        mut output: Output<'a>,
        invested: Duration,
    ) -> Self {
        output.make_resumable(copier.load.copies());
        let checkpointed = plan.joined.bytes;
        Self { copier, job, plan, checkpointed, joiner, output, saving: None, invested }
    }

    async fn run(mut self, peers: &[Peer], offers: &[(usize, PagesOffer)]) -> Copied {
        let copier = self.copier;
        let upto = self.plan.upto;
        let terms = self.plan.terms(self.job.segment.group);
        let team = Team::new(&copier.store, (terms, upto), peers, offers);
        // Any source's offer says well enough where the bytes lie, and the smallest says it best.
        let guide = offers.iter().map(|(_, offer)| offer).min_by_key(|offer| offer.bytes);
        let fetched = tokio::select! {
            biased;
            fetched = self.fetch(&team, guide) => fetched,
            () = team.recruit() => unreachable!("recruiting never ends"),
        };
        // The plan's file is removed when the copy ends, and must not be written after that.
        if let Some(saving) = self.saving.take() {
            saving.await.ok();
        }

        let Self { job, plan, joiner, mut output, .. } = self;
        let finished = match fetched {
            Ok(()) if copier.would_advance(job, upto) => {
                let draft = joiner.finish((plan.after, upto), &mut output);
                let file = output.finish().await.map_err(|error| copier.refused(&error));
                file.map(|file| vec![draft.into_layer(file)])
            }
            _ => Err(CopyError::Failed),
        };
        if finished.is_err() {
            output.discard().await;
        } else {
            copier.store.metrics.copies_by_pages.inc();
        }
        finished
    }

    /// Appends pieces until the last page has come.
    async fn fetch(
        &mut self,
        team: &Team<'_>,
        guide: Option<&PagesOffer>,
    ) -> Result<(), CopyError> {
        let copier = self.copier;
        let segment = &*self.job.segment;
        let store = &*copier.store;
        let starts = guide.map_or(&[][..], |offer| &offer.starts);
        let checkpoint_bytes = guide.map_or(u64::MAX, |offer| offer.bytes / CHECKPOINTS);
        let piece_bytes = self.plan.piece_bytes as usize;

        let deadline = Mutex::new(store.host.now() + self.patience());
        let ask = |pages| fetch_patiently(store, team, pages, &deadline);
        let mut wanted = ranges(self.joiner.next_page(), starts);
        let mut asked = FuturesOrdered::new();
        let mut last_piece = store.host.now();
        loop {
            // Keep as many pieces in flight as the window allows.
            let window = budget::window(segment, copier.load.copies(), piece_bytes);
            while asked.len() * piece_bytes < window
                && let Some(pages) = wanted.next()
            {
                asked.push_back(ask(pages));
            }
            // Take the next piece in page order, and charge it to the budget for copies.
            let Some(answer) = asked.next().await else { return Ok(()) };
            let (piece, last_asked) = answer.ok_or(CopyError::Failed)?;
            let bytes = piece.piece.blocks.len();
            copier.budget.spend(store, segment, bytes).await;
            if !copier.is_ours(segment) {
                return Err(CopyError::Failed);
            }
            // Join the piece to the layer. If its source cut it short, ask for the rest first.
            self.joiner.append(&piece, &mut self.output);
            if piece.piece.last_page < last_asked {
                asked.push_front(ask(self.joiner.next_page()..=last_asked));
            }
            self.output.spill().await.map_err(|error| copier.refused(&error))?;
            self.checkpoint(checkpoint_bytes);

            // Record the progress, which also extends the deadline.
            let now = store.host.now();
            let took = now.since(std::mem::replace(&mut last_piece, now));
            copier.count_fetched(segment, bytes as u64, took);
            self.invested += took;
            *deadline.lock() = now + self.patience();
        }
    }

    fn patience(&self) -> Duration {
        budget::patience(&self.job.segment, self.invested, self.output.position())
    }

    /// Saves the plan once `every` more bytes are durable. Another thread does that, so that the pieces
    /// keep coming.
    fn checkpoint(&mut self, every: u64) {
        let is_saving = (self.saving.as_mut())
            .is_some_and(|it| it.try_recv() == Err(oneshot::error::TryRecvError::Empty));
        if is_saving {
            return;
        }
        self.saving = None;
        let durable = self.output.resumable_bytes();
        if durable <= self.checkpointed.saturating_add(every) {
            return;
        }
        self.checkpointed = durable;
        self.plan.joined = self.joiner.checkpoint(durable);
        let store = self.copier.store.clone();
        let plan = self.plan.clone();
        let number = self.output.number();
        let (done, saving) = oneshot::channel();
        let save = async move {
            // If the disk refuses, the last checkpoint still stands.
            plan::save(&store, number, &plan).await.ok();
            done.send(()).ok();
        };
        let runtime = &self.copier.store.host.runtime;
        runtime.spawn_dedicated("copy-plan", Priority::Foreground, Box::pin(save));
        self.saving = Some(saving);
    }
}

/// Gives the piece with the last page that was asked for, or `None` if it has no source once the
/// deadline has passed.
async fn fetch_patiently(
    store: &Store,
    team: &Team<'_>,
    pages: RangeInclusive<PageId>,
    deadline: &Mutex<Instant>,
) -> Option<(CheckedPiece, PageId)> {
    loop {
        if let Some(piece) = team.fetch(&pages).await {
            return Some((piece, *pages.end()));
        }
        if store.is_stopped() || store.host.now() >= *deadline.lock() {
            return None;
        }
        store.host.sleep(RETRY_EVERY).await;
    }
}

/// Cuts the pages from `first` on into adjoining ranges. Starts that are out of order are skipped.
pub(super) fn ranges(
    first: PageId,
    starts: &[PageId],
) -> impl Iterator<Item = RangeInclusive<PageId>> {
    let mut starts = starts.iter().copied();
    let mut next = Some(first);
    std::iter::from_fn(move || {
        let first = next?;
        next = starts.find(|&start| start > first);
        Some(first..=next.map_or(*ALL_PAGES.end(), |start| PageId(start.0 - 1)))
    })
}
