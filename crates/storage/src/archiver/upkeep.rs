//! The archive's upkeep: merges and bases for this node's groups, and the survey and collection of
//! the whole archive on the node that publishes. Each pass starts from a listing, so two nodes that
//! do the same work only waste some.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_archive::{
    Archive, Catalog, Error, GroupLayers, LayerId, Manifests, Merge, MergeError,
};
use ledgerline_host::{Backoff, Instant, jitter};
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::archiving::Manifest;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Archiver;
use super::scan::{self, ScanError};
use super::snapshot::Snapshot;

/// A pass that leaves something pressing undone is repeated after this long, and then ever less often.
const FIRST_RETRY: Duration = Duration::from_millis(400);
/// So many groups are seen to side by side, to hide the store's latency.
const GROUPS_AT_ONCE: usize = 4;
/// An input that was listed afresh, and yet could not be read, in so many merges is given up, once
/// they span a whole period. Retries come quickly, and a store may miss an object for a moment.
const FAILURES_BEFORE_LOST: u32 = 3;
/// A group that had nothing to do, and has had no slice since, is left alone for so many periods, or
/// for this share of the retention if that is less. Then its base may be due, so that old log can expire.
const PERIODS_PER_IDLE_LOOK: u32 = 64;
const IDLE_LOOKS_PER_RETENTION: u32 = 4;
const PERIODS_PER_SURVEY: u32 = 2;
/// All six copies of a group, one after another, then pack for only so long without a merge.
const MOST_UNREAD_PERIODS: u32 = 3;

/// What a task remembers of a group from one pass to the next. All of it may be forgotten.
#[derive(Default)]
struct Notes {
    /// The input that the last merges failed on, how many did, and when the first did.
    bad_input: Option<(LayerId, u32, Instant)>,
    /// The group's last slice and the time, if there was nothing to do then.
    settled: Option<(Lsn, Instant)>,
}

type Notebook = Mutex<BTreeMap<GroupId, Notes>>;

impl Archiver {
    pub(super) async fn keep_up(self: Arc<Self>) {
        let period = self.settings.tuning.upkeep_period;
        let (notebook, surveyors) = (Notebook::default(), Notebook::default());
        futures::join!(
            self.repeat(period, &self.upkeep_wanted, || self.tend_groups(&notebook)),
            self.repeat(period * PERIODS_PER_SURVEY, &self.survey_wanted, || self
                .survey(&surveyors)),
        );
    }

    /// Runs `pass` about once in a period, and sooner if it is wanted or says that it is not done.
    async fn repeat<Pass: Future<Output = Result<bool, Error>>>(
        &self,
        period: Duration,
        wanted: &Notify,
        pass: impl Fn() -> Pass,
    ) {
        let host = &self.store.host;
        let mut retries = Backoff::new(FIRST_RETRY.min(period), period);
        let mut pause = period;
        loop {
            if host.timeout(pause, wanted.notified()).await.is_some() {
                // What called for the pass shows in the archive once its round has been published.
                host.sleep(FIRST_RETRY).await;
                retries.reset();
            }
            let is_done = pass().await.unwrap_or_else(|error| self.report(&error));
            pause =
                if is_done { jitter(period, host.random()) } else { retries.pause(host.random()) };
        }
    }

    /// Counts and logs a failure, and returns that the work is not done.
    pub(super) fn report(&self, error: &Error) -> bool {
        // Every failover ends a term, and the next order brings the new one.
        if matches!(error, Error::Displaced(_)) {
            return false;
        }
        self.store.metrics.archive_failed_upkeep.inc();
        tracing::warn!("the archive's upkeep will be tried again, since {error}");
        false
    }

    /// Makes the short merges that are due, and queues the long jobs. Says whether every group can
    /// be restored.
    async fn tend_groups(&self, notebook: &Notebook) -> Result<bool, Error> {
        let Some((archive, kept)) = self.kept_groups() else { return Ok(true) };
        let groups = self.unsettled(kept, notebook);
        if groups.is_empty() {
            return Ok(true);
        }
        let manifests = self.read_manifests(&archive).await?;
        let Some(newest) = manifests.newest() else { return Ok(false) };
        let listed = archive.layers_of(&groups, &manifests).await?;
        if !self.may_build_on(&archive, newest).await? {
            return Ok(false);
        }
        let mut passes = Vec::new();
        for (group, layers) in groups.iter().zip(listed) {
            passes.push(self.tend(&archive, newest, (*group, layers), notebook));
        }
        let mut outcomes = stream::iter(passes).buffer_unordered(GROUPS_AT_ONCE);
        let mut is_done = true;
        while let Some(outcome) = outcomes.next().await {
            is_done &= match outcome {
                Err(error @ Error::Unavailable(_)) => return Err(error),
                outcome => outcome.unwrap_or_else(|error| self.report(&error)),
            };
        }
        Ok(is_done)
    }

    /// Returns the groups that may need something. An idle cluster has none, and asks nothing of the store.
    fn unsettled(&self, kept: BTreeMap<GroupId, Lsn>, notebook: &Notebook) -> Vec<GroupId> {
        let (now, mut notebook) = (self.store.host.now(), notebook.lock());
        let rest = (self.settings.tuning.upkeep_period * PERIODS_PER_IDLE_LOOK)
            .min(self.settings.retention / IDLE_LOOKS_PER_RETENTION);
        let mut times = kept.keys().filter_map(|group| notebook.get(group)?.settled);
        // They are all looked at together, since one listing then does for many.
        let is_look_due = times.any(|(_, at)| now.since(at) > rest);
        if std::mem::take(&mut self.duties.lock().has_gap) || is_look_due {
            notebook.values_mut().for_each(|notes| notes.settled = None);
        }
        let settled_at = |group| Some(notebook.get(&group)?.settled?.0);
        let unsettled = kept.into_iter().filter(|&(group, tail)| settled_at(group) != Some(tail));
        unsettled.map(|(group, _)| group).collect()
    }

    async fn read_manifests(&self, archive: &Archive) -> Result<Manifests, Error> {
        let manifests = archive.manifests().await?;
        self.duties.lock().unread_since = None;
        Ok(manifests)
    }

    /// Fails if this node has long been packing what it could not read back. It could not merge
    /// those parts. This way another copy takes over, or storage keeps the log.
    pub(super) async fn check_upkeep(&self, archive: &Archive) -> Result<(), Error> {
        let now = self.store.host.now();
        let since = *self.duties.lock().unread_since.get_or_insert(now);
        if now.since(since) > self.settings.tuning.upkeep_period * MOST_UNREAD_PERIODS {
            self.read_manifests(archive).await?;
        }
        Ok(())
    }

    async fn tend(
        &self,
        archive: &Archive,
        newest: &Manifest,
        (group, layers): (GroupId, GroupLayers),
        notebook: &Notebook,
    ) -> Result<bool, Error> {
        let (host, tail) = (&self.store.host, newest.tail_of(group));
        let (long, short): (Vec<_>, Vec<_>) = (layers.merges(&self.settings).into_iter())
            .partition(|merge| merge.is_long(&self.settings.tuning));
        let has_long_job = !long.is_empty()
            || layers.wants_base(newest.id.lsn, &self.settings, host.runtime.wall_micros());
        if has_long_job {
            self.queue_long_job(group);
        }
        notebook.lock().entry(group).or_default().settled =
            (!has_long_job && short.is_empty()).then(|| (tail, host.now()));
        for merge in &short {
            self.merge(archive, merge, notebook).await?;
        }
        Ok(!layers.lacks_base(newest.id.lsn))
    }

    async fn merge(
        &self,
        archive: &Archive,
        merge: &Merge,
        notebook: &Notebook,
    ) -> Result<(), Error> {
        let Err(MergeError { error, input }) = archive.merge(merge, self.settings.tuning).await
        else {
            self.store.metrics.archive_merges.inc();
            return Ok(());
        };
        if let Some(input) = input {
            self.note_bad_input(archive, (input, &error), notebook).await?;
        }
        Err(error)
    }

    /// An input that stays unreadable would keep every later manifest from being collected. So it is
    /// declared lost in the end, and the gap that this shows calls for a new base.
    async fn note_bad_input(
        &self,
        archive: &Archive,
        (input, error): (LayerId, &Error),
        notebook: &Notebook,
    ) -> Result<(), Error> {
        let (now, group) = (self.store.host.now(), input.stretch.group);
        let (_, failures, since) = {
            let mut notebook = notebook.lock();
            let bad_input = &mut notebook.entry(group).or_default().bad_input;
            let (_, before, since) =
                bad_input.filter(|it| it.0 == input).unwrap_or((input, 0, now));
            *bad_input.insert((input, before + 1, since))
        };
        if failures >= FAILURES_BEFORE_LOST
            && now.since(since) >= self.settings.tuning.upkeep_period
        {
            tracing::error!("the archive has a gap in group {}, since {error}", group.0);
            archive.declare_lost(input, self.settings.tuning).await?;
            self.store.metrics.archive_gaps.inc();
        }
        Ok(())
    }

    fn queue_long_job(&self, group: GroupId) {
        let queued = &mut self.duties.lock().queued;
        if !queued.contains(&group) {
            queued.push(group);
            self.long_jobs.push(group);
        }
    }

    pub(super) async fn do_long_jobs(self: Arc<Self>) {
        let notebook = Notebook::default();
        while let Some(group) = self.long_jobs.pop().await {
            if let Some((archive, _)) =
                self.kept_groups().filter(|(_, kept)| kept.contains_key(&group))
                && let Err(error) = self.do_long_job(&archive, group, &notebook).await
            {
                self.report(&error);
            }
            self.duties.lock().queued.retain(|&queued| queued != group);
        }
    }

    /// Looks again at what a group needs, since it may have waited long, and does that.
    async fn do_long_job(
        &self,
        archive: &Archive,
        group: GroupId,
        notebook: &Notebook,
    ) -> Result<(), Error> {
        let store = &*self.store;
        // The snapshot comes first. What it has folded was then under the floor, and so within the
        // manifests that are read next, unless the archive is too far behind to hold the floor.
        let Some(segment) = store.segment(group) else { return Ok(()) };
        let snapshot = Snapshot::take(store, segment, Lsn::ZERO);
        let manifests = archive.manifests().await?;
        let Some(newest) = manifests.newest() else { return Ok(()) };
        let layers = archive.layers(group, &manifests).await?;
        if !self.may_build_on(archive, newest).await? {
            return Ok(());
        }
        let upto = snapshot.upto.min(newest.tail_of(group));
        if layers.wants_base(newest.id.lsn, &self.settings, store.host.runtime.wall_micros())
            && layers.gains_by_base(upto, newest)
            && snapshot.folded <= upto
        {
            let mut base = archive.begin_base(group, upto, self.settings.tuning);
            if let Some(damaged) = layers.damaged_base_at(upto) {
                base.outrank(damaged);
            }
            match scan::write_images(store, &snapshot, upto, &mut base).await {
                Ok(()) => {
                    base.commit().await.map(|()| _ = self.store.metrics.archive_bases.inc())?
                }
                Err(ScanError::Unreadable) => store.check_for_damage(&snapshot.segment),
                Err(ScanError::Archive(error)) => return Err(error),
            }
            return Ok(());
        }
        drop(snapshot);
        match layers.merges(&self.settings).iter().find(|it| it.is_long(&self.settings.tuning)) {
            Some(merge) => self.merge(archive, merge, notebook).await,
            None => Ok(()),
        }
    }

    /// Sums up the archive and collects it, if this is the node that publishes. Says whether all of
    /// the volume can be restored.
    async fn survey(&self, notebook: &Notebook) -> Result<bool, Error> {
        let Some(archive) = self.published_archive() else { return Ok(true) };
        if archive.mend_marker().await? {
            tracing::error!(
                "something else deletes from the archive, or damages it; its marker has been put back"
            );
            self.store.metrics.archive_gaps.inc();
        }
        let catalog = Arc::new(archive.catalog().await?);
        // The survey itself may fail on a layer, until the scrubber has noted that.
        self.duties.lock().unscrubbed = Some((archive.id(), catalog.clone()));
        let survey = catalog.survey().await?;
        let Some(newest) = catalog.manifests().newest() else { return Ok(false) };
        if !self.may_build_on(&archive, newest).await? {
            return Ok(false);
        }
        self.duties.lock().survey = Some(survey);
        catalog.collect(self.settings.retention).await?;
        let has_merged = self.merge_overdue(&archive, &catalog, notebook).await?;
        Ok(survey.groups_without_base == 0 && !has_merged)
    }

    /// Merges the parts that their groups' own archivers have neglected, and says whether there were any.
    async fn merge_overdue(
        &self,
        archive: &Archive,
        catalog: &Catalog,
        notebook: &Notebook,
    ) -> Result<bool, Error> {
        let mut overdue = catalog.overdue_merges(&self.settings);
        if overdue.is_empty() {
            return Ok(false);
        }
        let rounds = catalog.unmerged_rounds();
        tracing::warn!(
            "the archive's last {rounds} rounds have yet to be merged, so this node does that"
        );
        // While the backlog is at its limit, the leader asks one node after another.
        let first = self.store.host.random() as usize % overdue.len();
        overdue.rotate_left(first);
        let is_at_limit = rounds >= self.settings.tuning.most_unmerged_rounds;
        let merge_all = |merges: Vec<Merge>| async move {
            for merge in &merges {
                let outcome = self.merge(archive, merge, notebook).await;
                // One pack that the store withholds must not end the backups for good.
                if is_at_limit
                    && let Err(error @ Error::Unavailable(_)) = &outcome
                    && let Some(input) = archive.withheld_input(merge).await?
                {
                    self.note_bad_input(archive, (input, error), notebook).await?;
                }
                outcome?;
            }
            Ok(())
        };
        let passes = Vec::from_iter(overdue.into_iter().map(merge_all));
        let mut outcomes = stream::iter(passes).buffer_unordered(GROUPS_AT_ONCE);
        while let Some(outcome) = outcomes.next().await {
            if let Err(error) = outcome {
                self.report(&error);
                // In an outage the other groups would fail too, each after many attempts.
                archive.check_term().await?;
            }
        }
        Ok(true)
    }
}
