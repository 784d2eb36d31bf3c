//! Deletes what has been replaced or has expired (R20).
//!
//! An object is deleted only because of another that was seen in the store, and that every reader
//! prefers to it. That stays true however old the listing is, and a listing that misses something
//! only deletes less. So collectors need not know of each other, and may be paused at any point.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::ManifestId;

use crate::hold::HOLD_LASTS;
use crate::layer::{Kind, LayerId};
use crate::named::Needs;
use crate::objects::{BLANK, side_by_side};
use crate::{Archive, Catalog, Error, GroupLayers, names};

/// What collection has recorded as restorable, by which a loss is told from expiry and from a gap.
#[derive(Default)]
pub(crate) struct Extent {
    /// How far expiry has come. The last counts.
    horizons: Vec<(Lsn, u64)>,
    /// Where the windows after gaps began.
    pub starts: Vec<Lsn>,
}

impl Extent {
    pub fn horizon(&self) -> Option<Lsn> {
        self.horizons.last().map(|&(lsn, _)| lsn)
    }
}

impl Archive {
    pub(crate) async fn recorded_extent(&self) -> Result<Extent, Error> {
        let listed = self.0.objects.list(&self.id().horizons()).await?;
        Ok(Extent {
            horizons: listed.iter().filter_map(|it| names::parse_horizon(&it.name)).collect(),
            starts: listed.iter().filter_map(|it| names::parse_window_start(&it.name)).collect(),
        })
    }
}

impl Catalog {
    /// Deletes all that is not needed to restore any batch of the last `retention`, or a named snapshot.
    pub async fn collect(&self, retention: Duration) -> Result<(), Error> {
        let mut named = Vec::new();
        let outcome = self.horizon(retention, &mut named).await;
        // Without the clock page or the holds nothing expires, but what has been replaced can still go.
        let horizon = outcome.clone().unwrap_or(Lsn::ZERO);
        self.record_horizon(horizon).await?;
        // Whoever makes a snapshot after this listing will find that horizon. A batch that passes from one
        // name to another may be missed by one listing, but not by both (R29).
        if horizon > Lsn::ZERO || self.groups.iter().any(|group| !group.kept_notes.is_empty()) {
            named.extend(self.archive.kept_batches().await?);
        }
        self.archive.collect_terms().await?;
        self.collect_manifests(horizon).await?;
        let swept = self.archive.host().random() as usize % self.groups.len().max(1);
        let groups = self.groups.iter().enumerate();
        side_by_side(
            groups
                .map(|(at, it)| self.collect_layers(it, (horizon, &named), at == swept))
                .collect(),
        )
        .await?;
        // A writer deletes its own feed, unless it dies first. In a folder those may be another user's.
        if let Some(newest) = self.newest().filter(|_| self.archive.was_ever_followed()) {
            self.archive.trim_feed(newest.lsn).await.ok();
        }
        outcome.err().filter(|error| !error.is_of_an_object()).map_or(Ok(()), Err)
    }

    /// Records how far expiry is about to come, so that a loss at the old end is not taken for it. The
    /// record is made anew each time, or whatever deletes old objects would take it first.
    async fn record_horizon(&self, horizon: Lsn) -> Result<(), Error> {
        let (archive, earlier) = (&self.archive, self.archive.recorded_extent().await?);
        let starts = Vec::from_iter(self.spans().iter().map(|span| *span.start()));
        let Some(reached) = earlier.horizon().or(starts.first().copied()) else { return Ok(()) };
        let seconds = u64::try_from(archive.host().runtime.wall_micros() / 1_000_000).unwrap_or(0);
        let record = (horizon.max(reached), seconds);
        archive.put(&archive.id().horizon(record), BLANK).await?;
        for start in starts.into_iter().filter(|it| *it > record.0 && !earlier.starts.contains(it))
        {
            archive.put(&archive.id().window_start(start), BLANK).await?;
        }
        let replaced = earlier.horizons.into_iter().filter(|&it| it < record);
        let expired = earlier.starts.into_iter().filter(|&it| it <= record.0);
        let mut needless = Vec::from_iter(replaced.map(|it| archive.id().horizon(it)));
        needless.extend(expired.map(|it| archive.id().window_start(it)));
        archive.0.objects.delete_all(needless).await
    }

    /// Returns the oldest batch that must stay restorable. It is one that can be restored now, so the
    /// last base never goes. It has to be older than the retention by the writers' clocks and also by
    /// storage's. So one clock that is wrong, or was for a while, expires nothing early.
    /// The batches of named snapshots, which it finds among the holds, are added to `named`.
    async fn horizon(&self, retention: Duration, named: &mut Vec<Lsn>) -> Result<Lsn, Error> {
        let Some(newest) = self.manifests.newest() else { return Ok(Lsn::ZERO) };
        let now = self.archive.host().runtime.wall_micros();
        let pauses = self.archive.pauses(newest.time).await?;
        let owed_from = pauses.go_back(newest.time.min(now), retention);
        let held_from = pauses.go_back(newest.time.min(now), HOLD_LASTS);
        self.archive.collect_pauses(&pauses, owed_from.min(held_from)).await?;
        let logged = self.last_restorable_by(owed_from).await?.map_or(Lsn::ZERO, |batch| batch.lsn);
        let old = logged.min(self.last_stored_by(pauses.go_back(now, retention)));
        let spans = self.spans();
        // This comes last, to leave a new reader the least time in which it goes unseen.
        let mut held = self.archive.held_since(held_from, named).await?;
        held.retain(|lsn| spans.iter().any(|span| span.contains(lsn)));
        let old = held.into_iter().fold(old, Lsn::min);
        let span = self.sound_spans().into_iter().rfind(|span| *span.start() <= old);
        Ok(span.map_or(Lsn::ZERO, |span| old.min(*span.end())))
    }

    /// Returns the last slice that is in a layer which was written before `time`.
    fn last_stored_by(&self, time: i64) -> Lsn {
        let seconds = u64::try_from(time / 1_000_000).unwrap_or(0);
        let layers = self.groups.iter().flat_map(|group| &group.listed);
        let old = layers.filter(|layer| layer.made_seconds < seconds);
        old.map(|layer| layer.id.stretch.upto).max().unwrap_or_default()
    }

    /// Deletes the manifests whose parts are all in runs, and then their packs.
    async fn collect_manifests(&self, horizon: Lsn) -> Result<(), Error> {
        let (objects, volume) = (&self.archive.0.objects, self.archive.id());
        let Some(settled) = self.last_settled_manifest() else { return Ok(()) };
        // A manifest that shows where a window ends is needed for as long as that window is.
        let witnesses: BTreeSet<_> = self.groups.iter().flat_map(|it| self.witnesses(it)).collect();
        let is_kept =
            |id: &ManifestId| *id >= settled || (id.lsn >= horizon && witnesses.contains(id));
        let needless = self.manifests.listed.iter().filter(|id| !is_kept(id));
        objects.delete_all(needless.map(|&id| volume.manifest(id)).collect()).await?;

        let kept: BTreeSet<Lsn> =
            self.manifests.listed.iter().filter(|id| is_kept(id)).map(|id| id.lsn).collect();
        let is_needless = |lsn: Lsn| lsn < settled.lsn && !kept.contains(&lsn);
        let mut packs: Vec<_> =
            objects.list(&volume.packs()).await?.into_iter().map(|it| it.name).collect();
        packs.retain(|name| names::parse_pack(name).is_some_and(is_needless));
        objects.delete_all(packs).await
    }

    /// Returns the manifests that show where a group's chains end, or will once they have a base.
    fn witnesses(&self, group: &GroupLayers) -> Vec<ManifestId> {
        let linked = group.log.chunk_by(|one, next| next.id.stretch.after <= one.id.stretch.upto);
        let ends = linked.map(|layers| layers[layers.len() - 1].id.stretch.upto);
        let of_log = ends.filter_map(|end| self.manifests.witness(group.group, end));
        of_log.chain(group.chains.iter().filter_map(|chain| chain.witness)).collect()
    }

    /// Returns the newest manifest of the line up to which no part is needed any more.
    fn last_settled_manifest(&self) -> Option<ManifestId> {
        let line = &self.manifests.line;
        line[..line.len() - self.unmerged_rounds()].last().map(|manifest| manifest.id)
    }

    /// Deletes a group's needless layers. Heads go first, so that no layer is ever seen with only
    /// some of its pieces. Pieces that have no head are judged as if they had, since it may yet come.
    /// Those are rare and cost a listing to find, so they are looked for only if the group `is_swept`.
    async fn collect_layers(
        &self,
        group: &GroupLayers,
        (horizon, named): (Lsn, &[Lsn]),
        is_swept: bool,
    ) -> Result<(), Error> {
        let (objects, volume) = (&self.archive.0.objects, self.archive.id());
        let oldest_base = group.chain_at(horizon).map_or(Lsn::ZERO, |chain| chain.start());
        // A part that a manifest still names would be wanted again if the run that has it went.
        let oldest_part = self.manifests.parts_of(group.group).next();
        let oldest_log =
            oldest_part.map_or(Lsn::MAX, |(_, part)| part.stretch.after).min(oldest_base);
        let has_expired = |id: LayerId| match id.kind {
            _ if group.kept_notes.contains(&id.nonce) => true,
            Kind::Base => id.stretch.upto < oldest_base,
            _ => id.stretch.upto <= oldest_log,
        };
        let needs = Needs::of(group, named);
        let is_needless = |id| group.supersedes(id) || has_expired(id) && !needs.include(id);
        // A note takes a layer out of the windows as its deletion would.
        for layer in group.listed.iter().filter(|it| has_expired(it.id) && !is_needless(it.id)) {
            self.archive.put(&volume.kept_note(group.group, layer.id.nonce), BLANK).await?;
        }
        let all = group.listed.iter().chain(&group.kept);
        let heads = all.clone().filter(|layer| is_needless(layer.id));
        let has_pieces = heads.clone().any(|layer| layer.bytes > layer.head.end);
        objects.delete_all(heads.map(|layer| layer.object.to_string()).collect()).await?;
        let is_gone = |nonce: &&u64| all.clone().all(|layer| layer.id.nonce != **nonce);
        let damage_notes =
            group.damaged.iter().filter(is_gone).map(|&it| volume.damage_note(group.group, it));
        let kept_notes =
            group.kept_notes.iter().filter(is_gone).map(|&it| volume.kept_note(group.group, it));
        objects.delete_all(damage_notes.chain(kept_notes).collect()).await?;
        if !has_pieces && !is_swept {
            return Ok(());
        }
        let pieces = objects.list(&volume.pieces(group.group)).await?;
        let mut pieces: Vec<_> = pieces.into_iter().map(|it| it.name).collect();
        pieces.retain(|name| names::parse_piece(group.group, name).is_some_and(is_needless));
        objects.delete_all(pieces).await
    }
}
