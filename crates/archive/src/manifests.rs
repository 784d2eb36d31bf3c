//! The manifests that are in the archive, and which of them name parts that count.
//!
//! A deposed leader's manifest can land at any time. What it says of the groups' tails is true for
//! ever, but its packs may have been collected. So parts are taken only from the *line*: the newest
//! manifest, the one that it names as previous, and so on (R20).

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::archiving::{Manifest, ManifestId, Part, Stretch};

use crate::layer::Kind;
use crate::objects::side_by_side;
use crate::{Archive, Error, names};

/// The listing is made again this many times if its newest manifest is gone before it is read.
const LISTINGS: usize = 3;
/// So many of the newest are read: an hour's worth, where a few minutes' is usual. Older ones are read only while
/// they may name a part that no run has, so a store that refuses to delete does not fill a reader's memory.
const USUAL_MANIFESTS: usize = 3600;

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

    /// Names those to read for the newest `rounds` LSNs. Of those with one LSN, the first has the parts and the
    /// last has the latest time.
    fn newest_names(&self, rounds: usize) -> Vec<ManifestId> {
        let by_lsn = self.listed.chunk_by(|one, next| one.lsn == next.lsn);
        by_lsn.rev().take(rounds).flat_map(|same| [same[0], same[same.len() - 1]]).collect()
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
            self.fetch(found.newest_names(USUAL_MANIFESTS), &mut found).await?;
            if found.listed.last().is_none_or(|id| found.has_tried(*id)) {
                break;
            }
        }
        if let Some(&id) = found.listed.last().filter(|id| !found.has_tried(**id)) {
            let name = self.id().manifest(id);
            return Err(Error::Unavailable(format!("{name} is listed, but cannot be found")));
        }
        let mut next = found.read.last_key_value().map(|(&id, _)| id);
        while let Some(id) = next {
            self.fetch(vec![id], &mut found).await?;
            let Some(manifest) = found.read.get(&id).cloned() else { break };
            let depth = found.line.len();
            if depth > 0 && depth.is_multiple_of(USUAL_MANIFESTS) {
                if self.has_runs_for(&manifest).await? {
                    break;
                }
                self.fetch(found.newest_names(depth + USUAL_MANIFESTS), &mut found).await?;
            }
            next = manifest.previous.filter(|&previous| previous < id);
            found.line.push(manifest);
        }
        found.line.reverse();
        *self.0.manifests.lock() = found.read.clone();
        Ok(found)
    }

    /// Says whether each group's last slice at this manifest has been merged. Parts are merged oldest first, so
    /// nobody then needs the parts of this manifest or of an earlier one.
    async fn has_runs_for(&self, manifest: &Manifest) -> Result<bool, Error> {
        let listed = self.0.objects.list(&self.id().all_layers()).await?;
        let heads = listed.iter().filter_map(|it| names::parse_head(&it.name, it.bytes));
        let mut unmerged = manifest.tails.clone();
        for head in heads.filter(|head| matches!(head.id.kind, Kind::Run { .. } | Kind::Lost)) {
            let Stretch { group, after, upto } = head.id.stretch;
            if let Some(tail) = unmerged.get_mut(group.index())
                && after < *tail
                && *tail <= upto
            {
                *tail = Lsn::ZERO;
            }
        }
        Ok(unmerged.iter().all(|&tail| tail == Lsn::ZERO))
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
