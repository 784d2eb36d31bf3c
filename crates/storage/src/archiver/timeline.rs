//! Finds the volume's timeline, keeps the metadata's record of it, and opens it in the leader's term.

use std::time::Duration;

use ledgerline_archive::{Archive, Error, Owner, VolumeId};
use ledgerline_log::Epoch;
use ledgerline_meta as meta;
use ledgerline_protocol::archiving::{
    ArchiveOutcome, ArchiveProgress, Manifest, ManifestId, Successor,
};
use ledgerline_protocol::metadata::{
    ARCHIVE_PROGRESS_PREFIX, TIMELINE_PREFIX, VOLUME_KEY, VolumeState,
};
use ledgerline_protocol::{Geometry, History};

use super::Archiver;

/// A round waits only this long for the metadata store, since backups go on without it.
const RECORD_PATIENCE: Duration = Duration::from_millis(500);

impl Archiver {
    fn key(&self, prefix: &str) -> String {
        format!("{prefix}{:016x}", self.settings.location.fingerprint())
    }

    async fn owner(&self) -> Result<Owner, Error> {
        let recorded = meta::read::<u32>(&*self.meta, &self.key(TIMELINE_PREFIX)).await;
        let timeline = recorded.map_err(without_record)?.map(|it| it.value);
        let mut progress = None;
        if self.settings.location.is_folder() {
            let recorded = meta::read(&*self.meta, &self.key(ARCHIVE_PROGRESS_PREFIX)).await;
            progress = recorded.map_err(without_record)?.map(|it| it.value);
        }
        let (cluster, site) = (self.store.identity.cluster, self.settings.site.id());
        Ok(Owner { cluster, site, timeline, progress })
    }

    fn follows_recorded_round(&self, manifest: &Manifest) -> bool {
        let ManifestId { epoch, round, .. } = manifest.id;
        self.duties.lock().recorded_round == Some((epoch, round.wrapping_sub(1)))
    }

    /// Records a manifest that has been published to a folder, unless the round before went there too. After a
    /// failure the next round tries again.
    pub(super) async fn record_progress(&self, archive: &Archive, manifest: &Manifest) {
        if !self.settings.location.is_folder() {
            return;
        }
        let ManifestId { epoch, round, .. } = manifest.id;
        if !self.follows_recorded_round(manifest) {
            let key = self.key(ARCHIVE_PROGRESS_PREFIX);
            let timeline = archive.id().timeline;
            let advance = |recorded| Some(ArchiveProgress::with(recorded, timeline, manifest.id));
            let update = meta::update(&*self.meta, &key, advance);
            let Some(Ok(_)) = self.store.host.timeout(RECORD_PATIENCE, update).await else {
                return;
            };
        }
        self.duties.lock().recorded_round = Some((epoch, round));
    }

    pub(super) async fn find_end(&self) -> Result<ArchiveOutcome, Error> {
        let (host, owner) = (&self.store.host, self.owner().await?);
        let location = &self.settings.location;
        let claims =
            ledgerline_archive::successors(host, location, (owner.cluster, owner.timeline));
        let (newest, claims) =
            futures::future::try_join(Archive::find_end(host, location, owner), claims).await?;
        let newest = newest.map(|(id, it)| (id.timeline, without_parts(it)));
        // A later timeline than the volume's own is that of a copy, whose standbys are its own affair.
        let own = owner.timeline.max(newest.as_ref().map(|(timeline, _)| *timeline));
        let claims =
            claims.into_iter().filter(|(timeline, _)| own.is_none_or(|own| *timeline <= own));
        let mut successors = Vec::new();
        Successor::merge(&mut successors, claims.flat_map(|(_, claims)| claims));
        Ok(match successors.is_empty() {
            true => ArchiveOutcome::End(newest),
            false => ArchiveOutcome::ClaimedEnd { newest, successors },
        })
    }

    pub(super) async fn resume(
        &self,
        geometry: Geometry,
        history: &History,
    ) -> Result<ArchiveOutcome, Error> {
        let (host, owner) = (&self.store.host, self.owner().await?);
        // A node may remember more cuts than its leader. All that are asked must choose one timeline.
        let mut history = history.clone();
        let volume =
            meta::read::<VolumeState>(&*self.meta, VOLUME_KEY).await.map_err(without_record)?;
        let recorded_cuts = volume.map_or(0, |it| it.value.history.cuts().len());
        history.forget_old(self.store.limits.kept_cuts.max(recorded_cuts), []);
        let (archive, newest) =
            Archive::resume(host, &self.settings.location, (owner, geometry), &history).await?;
        let timeline = archive.id().timeline;
        if owner.timeline != Some(timeline) {
            let raise = |recorded| (recorded < Some(timeline)).then_some(timeline);
            meta::update(&*self.meta, &self.key(TIMELINE_PREFIX), raise)
                .await
                .map_err(without_record)?;
            if let Some(left) = owner.timeline {
                tracing::error!(
                    "the backup leaves timeline {left}, and begins again in {timeline}"
                );
                self.store.metrics.archive_gaps.inc();
            }
        }
        Ok(ArchiveOutcome::Resumed {
            timeline,
            term: archive.term(),
            newest: newest.map(without_parts),
        })
    }

    /// Returns the archive that an order is for, and makes it the one that this node keeps up.
    pub(super) async fn archive(
        &self,
        epoch: Epoch,
        timeline: u32,
        term: Option<u64>,
    ) -> Result<Archive, Error> {
        let id = VolumeId { cluster: self.store.identity.cluster, timeline };
        let is_meant = |it: &Archive| (it.id(), it.term()) == (id, term);
        if let Some(archive) = self.duties.lock().archive.clone().filter(is_meant) {
            return Ok(archive);
        }
        let (host, location) = (&self.store.host, &self.settings.location);
        let archive = match Archive::open_in_term(host, location, id, term).await {
            Err(Error::Missing(_)) if term.is_some() => return Err(Error::Displaced(id)),
            opened => opened?,
        };
        let mut duties = self.duties.lock();
        (duties.archive, duties.epoch) = (Some(archive.clone()), epoch);
        (duties.published, duties.survey, duties.noted_site) = (None, None, None);
        duties.recorded_round = None;
        Ok(archive)
    }

    /// Says whether upkeep may build on manifests that it has just read, of which this is the newest.
    /// One from before the term may have landed too late for the leader to have seen it (R18).
    pub(super) async fn may_build_on(
        &self,
        archive: &Archive,
        newest: &Manifest,
    ) -> Result<bool, Error> {
        archive.check_term().await?;
        Ok(archive.term().is_none() || newest.id.epoch == self.duties.lock().epoch)
    }
}

fn without_parts(manifest: Manifest) -> Manifest {
    Manifest { parts: Vec::new(), ..manifest }
}

fn without_record(error: meta::Error) -> Error {
    Error::Unavailable(format!("its timeline is recorded in the metadata, and {error}"))
}
