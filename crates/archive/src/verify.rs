//! Proves that the windows can be restored, by reading every block and applying every record.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_log::{GroupId, Lsn};

use crate::chain::{Kept, Link, RELISTINGS};
use crate::layer::{Kind, Layer};
use crate::merge::Merged;
use crate::{Catalog, Error, GroupLayers, GroupPages, Target};

/// So many chains are read side by side, to hide the store's latency.
const CHAINS_AT_ONCE: usize = 16;

/// A chain's base, and the LSN up to which that chain is the one to use.
#[derive(Clone, Copy)]
struct Leg {
    group: GroupId,
    start: Lsn,
    end: Lsn,
}

impl Catalog {
    /// Returns all that is wrong with the archive. `progress` is told how many bytes have been read,
    /// and of how many.
    pub async fn verify(&self, progress: &(dyn Fn(u64, u64) + Sync)) -> Vec<Error> {
        let mut errors: Vec<Error> = self.manifests.damaged.values().cloned().collect();
        errors.extend(self.check_one_history(Lsn::MAX).await.err());
        // This is listed after the layers, so it covers whatever had expired from those.
        let extent =
            self.archive.recorded_extent().await.map_err(|it| errors.push(it)).unwrap_or_default();
        let horizon = extent.horizon().unwrap_or(Lsn::MAX);
        errors.extend(self.groups.iter().flat_map(|layers| losses(layers, horizon)));
        errors.extend(self.check_windows(extent.starts).await.err());
        errors.extend(self.snapshot(Target::Latest).await.err().filter(|it| !errors.contains(it)));

        let legs: Vec<_> = self.groups.iter().flat_map(legs).collect();
        let all = legs.iter().flat_map(|(_, links)| links).map(|link| link.layer.bytes).sum();
        let done = AtomicU64::new(0);
        let count = |bytes: u64| progress((done.fetch_add(bytes, Relaxed) + bytes).min(all), all);
        let mut checks = Vec::new();
        for (leg, links) in legs {
            checks.push(self.verify_leg(leg, links, &count));
        }
        let mut outcomes = stream::iter(checks).buffer_unordered(CHAINS_AT_ONCE);
        while let Some(outcome) = outcomes.next().await {
            errors.extend(outcome.err().filter(|error| !errors.contains(error)));
        }
        progress(all, all);
        errors
    }

    /// Returns all that is wrong with the named snapshots. It rebuilds every page of those that no window has.
    pub async fn verify_named_snapshots(&self) -> Result<Vec<Error>, Error> {
        let (archive, spans) = (&self.archive, self.spans());
        let (mut rebuilt, mut errors) = (Vec::new(), Vec::new());
        for named in archive.named_snapshots().await? {
            let is_due = !spans.iter().any(|span| span.contains(&named.lsn))
                && !rebuilt.contains(&named.lsn);
            rebuilt.push(named.lsn);
            let check = async {
                archive.snapshot_record(&named).await?;
                if !is_due {
                    return Ok(());
                }
                let snapshot = archive.snapshot_at(named.lsn).await?;
                let rebuild = |mut pages: GroupPages| async move {
                    while pages.next_stored().await?.is_some() {}
                    Ok(())
                };
                let groups = (0..snapshot.groups()).map(|it| rebuild(snapshot.pages(GroupId(it))));
                let groups = Vec::from_iter(groups);
                stream::iter(groups).buffer_unordered(CHAINS_AT_ONCE).try_collect().await
            };
            if let Err(error) = check.await
                && archive.named_snapshots().await?.contains(&named)
            {
                errors.push(error);
            }
        }
        Ok(errors)
    }

    /// Fails if one of the windows that began at `starts` has lost its bases. Its log cannot show that,
    /// as a gap may also have lasted until the next.
    async fn check_windows(&self, mut starts: Vec<Lsn>) -> Result<(), Error> {
        let lacks = |catalog: &Self, lsn: &Lsn| !catalog.spans().iter().any(|it| it.contains(lsn));
        starts.retain(|start| lacks(self, start));
        if starts.is_empty() {
            return Ok(());
        }
        // The window may have begun since the layers were listed, or have expired.
        let later = self.archive.catalog().await?;
        let horizon = self.archive.recorded_extent().await?.horizon().unwrap_or_default();
        match starts.into_iter().find(|start| *start > horizon && lacks(&later, start)) {
            Some(start) => Err(Error::Missing(format!("with a base for the window from {start}"))),
            None => Ok(()),
        }
    }

    async fn verify_leg(
        &self,
        leg: Leg,
        mut links: Vec<Link>,
        count: &(dyn Fn(u64) + Sync),
    ) -> Result<(), Error> {
        let mut relistings = 0;
        loop {
            let error = match self.read_all(links.as_slice().into(), count).await {
                Err(error @ Error::Missing(_)) if relistings < RELISTINGS => error,
                outcome => return outcome,
            };
            relistings += 1;
            let layers = self.archive.relist(leg.group, Kept::Apart).await?;
            let chain =
                layers.chains.iter().find(|it| it.start() == leg.start && it.end >= leg.end);
            let Some(chain) = chain else {
                // Expiry takes a chain away only when there is a later base.
                let has_expired = layers.chains.iter().any(|it| it.start() >= leg.end);
                return if has_expired { Ok(()) } else { Err(error) };
            };
            links = layers.links(chain, leg.end);
        }
    }

    async fn read_all(
        &self,
        links: Arc<[Link]>,
        count: &(dyn Fn(u64) + Sync),
    ) -> Result<(), Error> {
        let mut merged = Merged::open(&self.archive, links).await?;
        let mut counted = 0;
        while merged.next_page().await?.is_some() {
            let fetched = merged.fetched_bytes();
            if fetched > counted {
                count(fetched - std::mem::replace(&mut counted, fetched));
            }
        }
        Ok(())
    }
}

/// Cuts a group's chains where the next base takes over, so that little is read twice.
fn legs(layers: &GroupLayers) -> Vec<(Leg, Vec<Link>)> {
    let next_starts = layers.chains.iter().skip(1).map(|chain| chain.start()).chain([Lsn::MAX]);
    let legs = layers.chains.iter().zip(next_starts).map(|(chain, next_start)| {
        let leg = Leg { group: layers.group, start: chain.start(), end: chain.end.min(next_start) };
        (leg, layers.links(chain, leg.end))
    });
    legs.filter(|(_, links)| !links.is_empty()).collect()
}

/// Finds the gaps that are due to lost objects, and not to log that was folded before it was archived.
/// Only what is before `horizon` may have expired.
fn losses(layers: &GroupLayers, horizon: Lsn) -> Vec<Error> {
    let group = layers.group.0;
    let of_kind = |kind| layers.listed.iter().filter(move |layer| layer.id.kind == kind);
    let is_unexplained = |end: &Lsn| {
        let is_skipped =
            |layer: &Layer| (layer.id.stretch.after..layer.id.stretch.upto).contains(end);
        let has_later_log = layers.log.last().is_some_and(|last| last.id.stretch.upto > *end);
        let was_archived = !of_kind(Kind::Skipped).any(is_skipped);
        match *end {
            // The horizon could be restored when it was recorded, if only from a base.
            Lsn::ZERO => {
                layers.chains.get(1).is_some_and(|oldest| oldest.start() > horizon)
                    && (was_archived || layers.chain_at(horizon).is_none())
            }
            _ => has_later_log && was_archived,
        }
    };
    let mut ends: Vec<Lsn> = layers.chains.iter().map(|it| it.end).filter(is_unexplained).collect();
    ends.extend(of_kind(Kind::Lost).map(|layer| layer.id.stretch.after));
    ends.sort_unstable();
    ends.dedup();
    let describe = |end| Error::Missing(format!("with the log of group {group} after {end}"));
    ends.into_iter().map(describe).collect()
}
