//! Carries out the leader's orders: to find the archive's end, to pack slices, or to publish a manifest.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_archive::{Archive, Error, PackWriter};
use ledgerline_host::Link;
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::archiving::{
    ArchiveOrder, ArchiveOutcome, ArchiveTask, Manifest, Stretch,
};
use ledgerline_protocol::message::ReplyBody;
use ledgerline_protocol::{Geometry, History};

use super::Archiver;
use super::scan::{self, ScanError};
use super::snapshot::Snapshot;
use crate::queue::Queue;

/// A durable slice may be on only four copies, so this one is given a moment to get it.
const SLICE_PATIENCE: Duration = Duration::from_millis(400);
const SLICE_POLL: Duration = Duration::from_millis(5);
const LOOK_FOR_CLAIMS_EVERY: Duration = Duration::from_secs(1);
/// Bounds the calls under way. One that is left out is taken up when the leader repeats it.
const MOST_CALLS: usize = 8;

/// An order, with what the journal's task knew when it found the sender to be the leader.
pub struct Order {
    pub link: Link,
    pub epoch: Epoch,
    pub history: Arc<History>,
    /// A node that has not been admitted has none.
    pub geometry: Option<Geometry>,
    pub order: ArchiveOrder,
}

impl Archiver {
    /// Takes orders until the boot ends. A call is carried out once, and answered each time it comes.
    pub(super) async fn serve(self: Arc<Self>, orders: Arc<Queue<Order>>) {
        let mut round = (Epoch::default(), 0);
        let mut calls: BTreeMap<u64, Option<ArchiveOutcome>> = BTreeMap::new();
        let mut running = FuturesUnordered::new();
        let answer = |link: &Link, call, outcome| {
            self.store.reply(link, ReplyBody::Archived { call, outcome: Box::new(outcome) });
        };
        loop {
            let order = tokio::select! {
                biased;
                Some((link, call, outcome)) = running.next() => {
                    answer(&link, call, ArchiveOutcome::clone(&outcome));
                    // The leader never repeats a call that failed, and may make any number of them.
                    calls.retain(|_, it| !matches!(it, Some(ArchiveOutcome::Failed(_))));
                    calls.insert(call, Some(outcome));
                    continue;
                }
                order = orders.pop() => order,
            };
            let Some(order) = order else { break };
            let (its_round, call) = ((order.epoch, order.order.round), order.order.call);
            if its_round > round {
                round = its_round;
                calls.clear();
                running.clear();
            }
            match calls.get(&call) {
                _ if its_round < round => {}
                Some(Some(outcome)) => answer(&order.link, call, outcome.clone()),
                None if running.len() < MOST_CALLS => {
                    calls.insert(call, None);
                    running.push(self.carry_out(order));
                }
                _ => {}
            }
        }
    }

    async fn carry_out(&self, order: Order) -> (Link, u64, ArchiveOutcome) {
        let failed = |error: Error| {
            tracing::debug!("an order to archive has failed: {error}");
            let why = format!("{}: {error}", self.store.identity.name);
            match error {
                Error::Displaced(_) => {
                    // The store may no longer have what was surveyed.
                    self.duties.lock().survey = None;
                    ArchiveOutcome::Displaced(why)
                }
                _ => ArchiveOutcome::Failed(why),
            }
        };
        let outcome = self.attempt(&order).await.unwrap_or_else(failed);
        (order.link, order.order.call, outcome)
    }

    async fn attempt(&self, order: &Order) -> Result<ArchiveOutcome, Error> {
        match &order.order.task {
            ArchiveTask::FindEnd => self.find_end().await,
            ArchiveTask::Resume => {
                let geometry = order.geometry.expect("only an admitted node is passed this order");
                self.resume(geometry, &order.history).await
            }
            ArchiveTask::Pack { timeline, term, durable, stretches, has_gap } => {
                self.hear_of_gap(*has_gap);
                let archive = self.archive(order.epoch, *timeline, *term).await?;
                tokio::select! {
                    biased;
                    outcome = self.pack(archive.clone(), durable.lsn, stretches) => outcome,
                    never = self.keep_reporting_claims(&archive, order) => match never {},
                }
            }
            ArchiveTask::Publish { timeline, term, manifest, paused_since } => {
                let archive = self.archive(order.epoch, *timeline, *term).await?;
                if let Some(since) = *paused_since {
                    archive.record_pause(since, manifest.time).await?;
                }
                self.publish(archive, manifest).await
            }
        }
    }

    /// A round that packs a backlog can take hours, and the leader must not wait for its end to hear of a claim.
    async fn keep_reporting_claims(&self, archive: &Archive, order: &Order) -> Infallible {
        loop {
            self.store.host.sleep(LOOK_FOR_CLAIMS_EVERY).await;
            if self.store.host.wire.is_at_least(13)
                && let Ok(claims) = archive.list_successors().await
                && !claims.is_empty()
            {
                let outcome = Box::new(ArchiveOutcome::ClaimsSoFar(claims));
                self.store
                    .reply(&order.link, ReplyBody::Archived { call: order.order.call, outcome });
            }
        }
    }

    fn hear_of_gap(&self, is_open: bool) {
        let mut duties = self.duties.lock();
        if is_open && !duties.is_gap_open {
            self.upkeep_wanted.notify_one();
        }
        (duties.has_gap, duties.is_gap_open) = (duties.has_gap || is_open, is_open);
    }

    async fn pack(
        &self,
        archive: Archive,
        durable: Lsn,
        stretches: &[Stretch],
    ) -> Result<ArchiveOutcome, Error> {
        let (store, tuning) = (&*self.store, self.settings.tuning);
        if stretches.iter().any(|it| it.after < it.upto) {
            self.check_upkeep(&archive).await?;
        }
        let mut pack = PackWriter::new(&archive, durable, tuning);
        let deadline = store.host.now() + SLICE_PATIENCE;
        for &stretch in stretches.iter().filter(|it| it.after < it.upto && it.upto <= durable) {
            let Some(segment) = store.segment(stretch.group) else { continue };
            while segment.complete() < stretch.upto && store.host.now() < deadline {
                store.host.sleep(SLICE_POLL).await;
            }
            // A snapshot has only what this node knows to be durable, so nothing annulled (R18).
            let snapshot = Snapshot::take(store, segment, stretch.after);
            if snapshot.folded > stretch.after {
                pack.skip(stretch);
            } else if snapshot.upto >= stretch.upto {
                let mut part = pack.begin_part(stretch);
                let limits = (stretch.upto, tuning.records_per_image_bytes);
                match scan::write_records(store, &snapshot, limits, &mut part).await {
                    Ok(()) => pack.add_part(part).await?,
                    Err(ScanError::Unreadable) => store.check_for_damage(&snapshot.segment),
                    Err(ScanError::Archive(error)) => return Err(error),
                }
            }
        }
        let (parts, folded) = pack.finish().await?;
        self.store.metrics.archive_gaps.inc_by(folded.len() as u64);

        let now = store.host.now();
        let mut duties = self.duties.lock();
        let kept_before = duties.groups.len();
        duties.handle_packed(now, stretches);
        // Nothing says when a group that is new to this node was last seen to.
        if duties.groups.len() > kept_before || !folded.is_empty() {
            self.upkeep_wanted.notify_one();
        }
        Ok(ArchiveOutcome::Packed { parts, folded })
    }

    async fn publish(
        &self,
        archive: Archive,
        manifest: &Manifest,
    ) -> Result<ArchiveOutcome, Error> {
        let site = self.settings.site.id();
        if self.duties.lock().noted_site != Some(site) {
            archive.note_site(site).await?;
        }
        let most_unmerged = self.settings.tuning.most_unmerged_rounds;
        let outcome = archive.publish_unless_behind(manifest, most_unmerged).await;
        if matches!(outcome, Err(Error::Unmerged(_))) {
            // The survey makes the merges that this round waits for.
            let mut duties = self.duties.lock();
            (duties.published, duties.survey) = (Some(self.store.host.now()), None);
            self.survey_wanted.notify_one();
        }
        outcome?;
        self.record_progress(&archive, manifest).await;
        // The round counts all the same, and the next looks again.
        let successors = archive.seen_successors(manifest.time).await.unwrap_or_default();
        let mut duties = self.duties.lock();
        duties.noted_site = Some(site);
        let last = duties.published.replace(self.store.host.now());
        if !last.is_some_and(|last| self.is_current(last)) {
            duties.survey = None;
        }
        if duties.survey.is_none() || !manifest.parts.is_empty() {
            duties.busy_at = self.store.host.now();
        }
        if duties.survey.is_none() || !manifest.skipped.is_empty() {
            self.survey_wanted.notify_one();
        }
        Ok(ArchiveOutcome::Published {
            survey: duties.survey,
            successors,
            is_followed: archive.is_followed(manifest.time),
        })
    }
}
