//! Finds the traces of two histories in one timeline, which may have been written without terms.
//!
//! A manifest names its history. A layer does not, but each batch has its time on the clock page, so two
//! layers of different histories disagree wherever they overlap. Collection removes both traces in the end.

use ledgerline_log::Lsn;
use ledgerline_log::clock::CLOCK_PAGE;
use ledgerline_log::items::Key;

use crate::layer::{Kind, Layer};
use crate::objects::side_by_side;
use crate::{Catalog, Error, Manifests};

impl Manifests {
    /// Returns the last LSN that all the manifests' logs share, if some is not part of the newest's.
    pub(crate) fn fork(&self) -> Option<Lsn> {
        let own = &self.newest()?.history;
        let strangers = self.read.values().filter(|it| !it.is_in_log_of(own));
        let forks = strangers.map(|it| {
            let cuts = [own.fork(&it.history), it.history.fork(own), own.annulled_by(it.id.lsn)];
            cuts.into_iter().flatten().map(|cut| cut.at).min().unwrap_or_default()
        });
        forks.min()
    }
}

/// Fails if `lsn` is after the fork.
pub(crate) fn check_before(fork: Option<Lsn>, lsn: Lsn) -> Result<(), Error> {
    fork.filter(|&fork| fork < lsn).map_or(Ok(()), |fork| Err(Error::Mixed(fork)))
}

impl Catalog {
    /// Fails if anything shows that the log up to `lsn` may be of two histories. It reads a block of
    /// each layer that overlaps another.
    pub async fn check_one_history(&self, lsn: Lsn) -> Result<(), Error> {
        check_before(self.fork().await?, lsn)
    }

    pub(crate) async fn fork(&self) -> Result<Option<Lsn>, Error> {
        let (id, group) = (self.archive.id(), self.archive.geometry().group_of(CLOCK_PAGE));
        let Some(clock) = self.groups.get(group.index()) else { return Ok(self.manifests.fork()) };
        let mut layers = clock.listed.clone();
        layers.retain(|it| matches!(it.id.kind, Kind::Run { .. }));
        layers.extend(self.manifests.parts_of(group).map(|(lsn, part)| id.part(lsn, part)));
        layers.sort_by_key(|layer| layer.id.rank());

        // Each layer is held against the one before it that reaches furthest.
        let (mut comparisons, mut furthest) = (Vec::new(), None::<&Layer>);
        for layer in &layers {
            let overlapped = furthest.filter(|it| layer.id.stretch.after < it.id.stretch.upto);
            comparisons.extend(overlapped.map(|earlier| self.compare(earlier, layer)));
            furthest = furthest.filter(|it| it.id.contains(layer.id)).or(Some(layer));
        }
        let forks = side_by_side(comparisons).await?;
        Ok(forks.into_iter().flatten().chain(self.manifests.fork()).min())
    }

    /// Returns an LSN before the overlap of two layers, if they disagree on its last batch.
    async fn compare(&self, earlier: &Layer, later: &Layer) -> Result<Option<Lsn>, Error> {
        let after = later.id.stretch.after;
        let key = Key { page: CLOCK_PAGE, lsn: earlier.id.stretch.upto.min(later.id.stretch.upto) };
        let [one, other] = [earlier, later].map(|layer| layer.find(&self.archive, after, key));
        let (one, other) = match futures::future::try_join(one, other).await {
            // It has been collected since it was listed, or whoever needs it will report it.
            Err(error) if error.is_of_an_object() => return Ok(None),
            found => found?,
        };
        let agree = match (one.first(), other.first()) {
            (Some(a), Some(b)) => {
                a.key == b.key && (a.is_image != b.is_image || a.bytes == b.bytes)
            }
            (a, b) => a.is_none() && b.is_none(),
        };
        // Histories part only at a cut.
        let cuts = self.manifests.newest().map_or(&[][..], |newest| newest.history.cuts());
        let fork = cuts.iter().map(|cut| cut.at).rfind(|&at| at <= after).unwrap_or_default();
        Ok((!agree).then_some(fork))
    }
}
