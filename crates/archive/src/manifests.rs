//! The manifests that are in the archive, and which of them name parts that count.
//!
//! A deposed leader's manifest can land at any time. What it says of the groups' tails is true for
//! ever, but its packs may have been collected. So parts are taken only from the *line*: the newest
//! manifest, the one that it names as previous, and so on (R20).

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::archiving::{Manifest, ManifestId, Part};

use crate::objects::side_by_side;
use crate::{Archive, Error, names};

/// The listing is made again this many times if its newest manifest is gone before it is read.
const LISTINGS: usize = 3;
/// Only so many of the newest are read, which bounds a node's memory. That is an hour's worth, where a
/// few minutes' is usual. A part that no run has taken in by then becomes a gap, so a node that cannot
/// see to merges soon stops packing.
const MOST_MANIFESTS: usize = 3600;

#[derive(Default)]
pub struct Manifests {
    pub(crate) listed: Vec<ManifestId>,
    /// Those that were read: the line, and the last one for each LSN.
    pub(crate) read: BTreeMap<ManifestId, Arc<Manifest>>,
    /// The line, oldest first.
    pub(crate) line: Vec<Arc<Manifest>>,
    pub(crate) damaged: BTreeMap<ManifestId, Error>,
}

impl Manifests {
    /// Returns the newest manifest that can be read.
    pub fn newest(&self) -> Option<&Manifest> {
        self.line.last().map(|it| &**it)
    }

    /// Returns a group's parts in the line, oldest first, each with its manifest's LSN.
    pub(crate) fn parts_of(&self, group: GroupId) -> impl Iterator<Item = (Lsn, &Part)> {
        self.line.iter().filter_map(move |manifest| {
            let at = manifest.parts.binary_search_by_key(&group, |it| it.stretch.group).ok()?;
            Some((manifest.id.lsn, &manifest.parts[at]))
        })
    }

    fn has_tried(&self, id: ManifestId) -> bool {
        self.read.contains_key(&id) || self.damaged.contains_key(&id)
    }

    /// Returns the newest manifest at which this slice is still the group's last.
    pub(crate) fn witness(&self, group: GroupId, slice: Lsn) -> Option<ManifestId> {
        self.read.values().rfind(|it| it.tail_of(group) == slice).map(|it| it.id)
    }
}

impl Archive {
    /// Lists and reads the manifests. Whoever also lists layers must do so afterwards: a manifest is
    /// deleted only once runs have replaced its parts, so in that order nothing is missed.
    pub async fn manifests(&self) -> Result<Manifests, Error> {
        let mut found = Manifests::default();
        for _ in 0..LISTINGS {
            found.listed = self.list_manifests().await?;
            let by_lsn = found.listed.chunk_by(|one, next| one.lsn == next.lsn);
            // Of those with one LSN, the first has the parts and the last has the latest time.
            let newest = by_lsn.rev().take(MOST_MANIFESTS);
            let wanted = newest.flat_map(|same| [same[0], same[same.len() - 1]]).collect();
            self.fetch(wanted, &mut found).await?;
            if found.listed.last().is_none_or(|id| found.has_tried(*id)) {
                break;
            }
        }
        if let Some(&id) = found.listed.last().filter(|id| !found.has_tried(**id)) {
            let name = self.id().manifest(id);
            return Err(Error::Unavailable(format!("{name} is listed, but cannot be found")));
        }
        let mut next = found.read.last_key_value().map(|(&id, _)| id);
        while let Some(id) = next.filter(|_| found.line.len() < MOST_MANIFESTS) {
            self.fetch(vec![id], &mut found).await?;
            let Some(manifest) = found.read.get(&id) else { break };
            next = manifest.previous.filter(|&previous| previous < id);
            found.line.push(manifest.clone());
        }
        found.line.reverse();
        *self.0.manifests.lock() = found.read.clone();
        Ok(found)
    }

    /// Returns the manifests' names, oldest first.
    pub(crate) async fn list_manifests(&self) -> Result<Vec<ManifestId>, Error> {
        let listed = self.0.objects.list(&self.id().manifests()).await?;
        Ok(listed.iter().filter_map(|it| names::parse_manifest(&it.name)).collect())
    }

    /// Reads those of these manifests that have not been tried yet. A missing one has been collected.
    async fn fetch(&self, mut ids: Vec<ManifestId>, found: &mut Manifests) -> Result<(), Error> {
        ids.dedup();
        ids.retain(|&id| !found.has_tried(id));
        let listed = &found.listed;
        let fetch = |id: ManifestId| async move {
            let cached = self.0.manifests.lock().get(&id).cloned();
            match cached.filter(|_| listed.binary_search(&id).is_ok()) {
                Some(manifest) => Ok((id, Ok(manifest))),
                None => match self.read_manifest(id).await {
                    Err(error @ Error::Unavailable(_)) => Err(error),
                    outcome => Ok((id, outcome.map(Arc::new))),
                },
            }
        };
        for (id, outcome) in side_by_side(ids.into_iter().map(fetch).collect()).await? {
            match outcome {
                Ok(manifest) => _ = found.read.insert(id, manifest),
                Err(Error::Missing(_)) => {}
                Err(error) => _ = found.damaged.insert(id, error),
            }
        }
        Ok(())
    }
}
