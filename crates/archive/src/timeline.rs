//! Which timeline at a location is a live volume's own, and how it goes on with it or begins another.

use ledgerline_host::Host;
use ledgerline_protocol::archiving::{ArchiveProgress, Manifest};
use ledgerline_protocol::{Geometry, History};

use crate::objects::Objects;
use crate::term::{has_a_term, last_term};
use crate::volume::read_manifest;
use crate::{Archive, Error, Location, SiteId, Term, VolumeId, names, volumes};

/// A leader loses so many terms, or new timelines, to rivals before it reports a failure and is asked again.
const RACES: u32 = 8;

/// What a live volume knows of itself, by which its timeline is found.
#[derive(Clone, Copy, Debug)]
pub struct Owner {
    pub cluster: u64,
    pub site: SiteId,
    /// The timeline at this location that its metadata records, if any.
    pub timeline: Option<u32>,
    /// How far the metadata says that the archive has come, if it is a folder.
    pub progress: Option<ArchiveProgress>,
}

impl Owner {
    /// Lists the cluster's timelines, oldest first.
    async fn timelines(
        self,
        objects: &Objects,
        location: &Location,
    ) -> Result<Vec<VolumeId>, Error> {
        let mut ids = volumes(&objects.host, location).await?;
        ids.retain(|id| id.cluster == self.cluster);
        let Some(timeline) = self.timeline else { return Ok(ids) };
        let id = VolumeId { cluster: self.cluster, timeline };
        // The recorded one may have lost only its marker.
        if let Err(at) = ids.binary_search(&id)
            && has_a_term(objects, id).await?
        {
            ids.insert(at, id);
        }
        Ok(ids)
    }

    /// Fails unless the directory has the identity, or is the one that an earlier release recorded.
    async fn recognize(self, host: &Host, location: &Location) -> Result<(), Error> {
        match self.progress {
            Some(progress) if progress.first.is_some() && progress.has_published() => {
                location.adopt(host, self.cluster, self.progress).await
            }
            _ => location.check_identity(host, self.cluster).await,
        }
    }

    /// Fails if the folder is an older copy of the archive, which cannot say where that ends.
    async fn check_current(self, objects: &Objects, location: &Location) -> Result<(), Error> {
        let is_of_use = |progress: &ArchiveProgress| {
            Some(progress.timeline) == self.timeline && progress.has_published()
        };
        let Some(progress) = self.progress.filter(is_of_use) else {
            return Ok(());
        };
        if !has_reached(objects, self.cluster, progress).await? {
            let id = VolumeId { cluster: self.cluster, timeline: progress.timeline };
            return Err(Error::Absent(location.url.clone(), id));
        }
        Ok(())
    }

    /// Returns the recorded timeline, unless it is among these.
    fn absent_from(self, ids: &[VolumeId]) -> Option<VolumeId> {
        Some(VolumeId { cluster: self.cluster, timeline: self.timeline? })
            .filter(|id| !ids.contains(id))
    }

    /// Returns the newest timeline that no other site writes to. That may be later than the recorded
    /// one, if the metadata has been put back, but is never earlier.
    async fn choose(
        self,
        objects: &Objects,
        location: &Location,
        ids: &[VolumeId],
    ) -> Result<Option<VolumeId>, Error> {
        for &id in ids.iter().rev() {
            if Some(id.timeline) < self.timeline {
                break;
            }
            let (_, term) = last_term(objects, location.key.as_ref(), id).await?;
            match term {
                Some(term) if term.is_foreign_to(self.site, objects, id).await? => {}
                _ => return Ok(Some(id)),
            }
        }
        Ok(None)
    }
}

impl Archive {
    /// Returns the newest manifest that can be read, from the volume's own timeline or else from the
    /// last before it that has one. Recovery waits for this (R22), so it reads no other.
    pub async fn find_end(
        host: &Host,
        location: &Location,
        owner: Owner,
    ) -> Result<Option<(VolumeId, Manifest)>, Error> {
        // A mount can come or go at any time, so the identity must show both before and after.
        owner.recognize(host, location).await?;
        let end = Self::read_end(host, location, owner).await?;
        location.check_identity(host, owner.cluster).await?;
        Ok(end)
    }

    async fn read_end(
        host: &Host,
        location: &Location,
        owner: Owner,
    ) -> Result<Option<(VolumeId, Manifest)>, Error> {
        let objects = Objects::new(host, location.store.clone());
        let mut ids = owner.timelines(&objects, location).await?;
        if let Some(id) = owner.absent_from(&ids) {
            return Err(Error::Absent(location.url.clone(), id));
        }
        owner.check_current(&objects, location).await?;
        if ids.len() > 1 {
            // A copy that has no timeline yet is held against that of its original.
            let own = owner.choose(&objects, location, &ids).await?;
            let last = own.map(|id| id.timeline).or(owner.timeline).unwrap_or(u32::MAX);
            ids.retain(|id| id.timeline <= last);
        }
        for id in ids.into_iter().rev() {
            // With a wrong key, every manifest would pass for damaged.
            match Self::open(host, location, id).await {
                Ok(_) | Err(Error::Missing(_)) => {}
                Err(error) => return Err(error),
            }
            let mut listed = objects.list(&id.manifests()).await?;
            listed.retain(|it| names::parse_manifest(&it.name).is_some());
            for object in listed.iter().rev() {
                match read_manifest(&objects, location.key.as_ref(), &object.name).await {
                    Err(Error::Damaged(..)) => {}
                    outcome => return outcome.map(|manifest| Some((id, manifest))),
                }
            }
        }
        Ok(None)
    }

    /// Begins a term in the timeline that a live volume is to go on with, and returns its newest manifest.
    /// That is a new timeline if the volume has none, or if its own holds a log that the volume has gone
    /// on without, since the two must never be mixed (R13, R18).
    pub async fn resume(
        host: &Host,
        location: &Location,
        (owner, geometry): (Owner, Geometry),
        history: &History,
    ) -> Result<(Self, Option<Manifest>), Error> {
        owner.recognize(host, location).await?;
        let objects = Objects::new(host, location.store.clone());
        let ids = owner.timelines(&objects, location).await?;
        if let Some(id) = owner.absent_from(&ids).filter(|_| location.is_folder()) {
            return Err(Error::Absent(location.url.clone(), id));
        }
        let own = owner.choose(&objects, location, &ids).await?.map(|id| id.timeline);
        let last = ids.last().map(|id| id.timeline).max(owner.timeline).unwrap_or(0);
        for timeline in own.into_iter().chain(last.saturating_add(1)..=last.saturating_add(RACES)) {
            let id = VolumeId { cluster: owner.cluster, timeline };
            let found = match Self::open(host, location, id).await {
                Err(Error::Missing(_)) => Self::new(host, location, (id, geometry), None),
                opened => opened?,
            };
            if let Some(term) = found.begin_term(owner.site, history).await? {
                // The last writer may have published again before it saw the term.
                let newest = found.manifests().await?.newest().cloned();
                if goes_on_from(history, newest.as_ref())? {
                    let archive = Self::new(host, location, (id, geometry), Some(term));
                    // A new timeline's marker comes after its term, so nobody finds it without an owner.
                    archive.mend_marker().await?;
                    return Ok((archive, newest));
                }
            }
            tracing::error!(%id, "the volume does not go on from this timeline of its archive, and begins another");
        }
        Err(outraced())
    }

    /// Returns the nonce of the history's term, or `None` if the timeline is another history's.
    async fn begin_term(&self, site: SiteId, history: &History) -> Result<Option<u64>, Error> {
        let (objects, id) = (&self.0.objects, self.id());
        let (mut number, mut last) = last_term(objects, self.0.key.as_ref(), id).await?;
        for _ in 0..RACES {
            match &last {
                // The leader asks several nodes, and they all come to one term.
                Some(term) if term.history == *history => {
                    objects.put_blank_exclusively(&id.term_tag(number, term.nonce)).await?;
                    return Ok(Some(term.nonce));
                }
                Some(term) if term.is_foreign_to(site, objects, id).await? => return Ok(None),
                Some(term) if !history.extends(&term.history) => {
                    return check_not_deposed(history, &term.history).map(|()| None);
                }
                _ => {}
            }
            let manifests = self.manifests().await?;
            // Layers can have been mixed only while there was no term.
            let fork = match last {
                Some(_) => manifests.fork(),
                None => self.catalog().await?.fork().await?,
            };
            if !goes_on_from(history, manifests.newest())? || fork.is_some() {
                return Ok(None);
            }
            let offered = Term { history: history.clone(), site, nonce: self.host().random() };
            number = number.saturating_add(1);
            last = Some(self.offer_term(number, &offered).await?);
        }
        Err(outraced())
    }
}

/// Says whether the recorded timeline has the recorded manifest, or a later one.
pub(crate) async fn has_reached(
    objects: &Objects,
    cluster: u64,
    progress: ArchiveProgress,
) -> Result<bool, Error> {
    let id = VolumeId { cluster, timeline: progress.timeline };
    let listed = objects.list(&id.manifests()).await?;
    let last = listed.iter().filter_map(|object| names::parse_manifest(&object.name)).max();
    Ok(last >= Some(progress.reached))
}

fn goes_on_from(history: &History, newest: Option<&Manifest>) -> Result<bool, Error> {
    match newest.filter(|it| !history.continues(&it.history, it.id.lsn)) {
        Some(other) => check_not_deposed(history, &other.history).map(|()| false),
        None => Ok(true),
    }
}

/// A deposed leader finds its successor's history, which is no fork.
fn check_not_deposed(own: &History, found: &History) -> Result<(), Error> {
    match found.extends(own) || found.has_outrun(own.length()) {
        true => Err(Error::NotRestorable("a later leader writes to the archive".to_owned())),
        false => Ok(()),
    }
}

fn outraced() -> Error {
    Error::Unavailable("other writers keep taking it".to_owned())
}
