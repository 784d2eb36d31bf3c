//! Parts that wait to be merged. Their manifests cannot go until they are, and every reader reads those.
//!
//! A group's parts are as a rule merged by the node that packs them, which may be restarted each time before it
//! gets to that. So the node that publishes has the last word. It merges whatever is overdue, and it publishes no
//! more log while the backlog is at its limit (R20).

use ledgerline_protocol::archiving::{Manifest, ManifestId, Part};

use crate::layer::{Kind, LayerId};
use crate::{Archive, Catalog, Error, Merge, Settings};

/// A part is overdue once it has waited for this share of the most that it may.
const OVERDUE_SHARE: usize = 3;

impl Catalog {
    fn is_unmerged(&self, part: &Part) -> bool {
        let id = LayerId { stretch: part.stretch, kind: Kind::Part, nonce: 0 };
        let Some(group) = self.groups.get(id.stretch.group.index()) else { return true };
        let is_lost = |it: LayerId| it.kind == Kind::Lost && it.stretch == id.stretch;
        !group.supersedes(id) && !group.listed.iter().any(|layer| is_lost(layer.id))
    }

    /// Counts the manifests of the line from the oldest that has a part which is still needed.
    pub fn unmerged_rounds(&self) -> usize {
        let is_settled =
            |manifest: &Manifest| !manifest.parts.iter().any(|it| self.is_unmerged(it));
        self.manifests.line.iter().skip_while(|manifest| is_settled(manifest)).count()
    }

    /// Returns the merges of parts, oldest first, for each group that has an overdue part.
    pub fn overdue_merges(&self, settings: &Settings) -> Vec<Vec<Merge>> {
        let (line, patience) =
            (&self.manifests.line, settings.tuning.most_unmerged_rounds / OVERDUE_SHARE);
        let old = line[..line.len().saturating_sub(patience)].iter().flat_map(|it| &it.parts);
        let mut is_overdue = vec![false; self.groups.len()];
        for part in old {
            if let Some(is_overdue) = is_overdue.get_mut(part.stretch.group.index()) {
                *is_overdue = *is_overdue || self.is_unmerged(part);
            }
        }
        let overdue = self.groups.iter().filter(|layers| is_overdue[layers.group.index()]);
        let of_parts = |merge: &Merge| merge.links[0].layer.id.kind == Kind::Part;
        overdue.map(|it| it.merges(settings).into_iter().filter(of_parts).collect()).collect()
    }
}

impl Archive {
    /// Fails if parts have waited for `most_rounds`. That costs no request unless so many manifests are `listed`.
    pub(crate) async fn check_backlog(
        &self,
        listed: &[ManifestId],
        most_rounds: usize,
    ) -> Result<(), Error> {
        if listed.chunk_by(|one, next| one.lsn == next.lsn).count() < most_rounds {
            return Ok(());
        }
        match self.catalog().await?.unmerged_rounds() {
            rounds if rounds >= most_rounds => Err(Error::Unmerged(rounds)),
            _ => Ok(()),
        }
    }

    /// Returns an input of the merge that the store does not give, though it gives other objects.
    pub async fn withheld_input(&self, merge: &Merge) -> Result<Option<LayerId>, Error> {
        let objects = &self.0.objects;
        for layer in merge.links.iter().map(|link| &link.layer) {
            if objects.get_range(&layer.object, layer.head.clone()).await.is_err() {
                return objects.get(&self.id().marker()).await.map(|_| Some(layer.id));
            }
        }
        Ok(None)
    }
}
