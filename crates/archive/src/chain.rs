//! One group's layers, and what can be restored from them (R19).
//!
//! A *chain* is a base, or the empty volume, and then parts and runs whose stretches link up. It
//! gives the group as of any LSN from its base to its last slice, and beyond that for as long as a
//! manifest shows that the group had no further slice.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::archiving::ManifestId;

use crate::layer::{Kind, Layer, LayerId};
use crate::objects::side_by_side;
use crate::{Archive, Error, Manifests, names};

/// A live archive merges and deletes objects under its readers. A read that misses one lists its
/// group again, this many times at most.
pub(crate) const RELISTINGS: usize = 6;
/// About so many groups' layers fit in one page of a listing, once the archive has a week of log.
const GROUPS_PER_PAGE: usize = 16;

pub struct GroupLayers {
    pub(crate) group: GroupId,
    /// Every head that was listed, needless ones too, except those that are set apart as kept.
    pub(crate) listed: Vec<Layer>,
    /// The layers that have expired, and are there only for named snapshots. No window has them.
    pub(crate) kept: Vec<Layer>,
    /// The nonces of the layers that are noted as such, some of which may be gone.
    pub(crate) kept_notes: Vec<u64>,
    /// The parts and runs that no other contains, in order. So both their ends rise.
    pub(crate) log: Vec<Layer>,
    /// One for the empty volume and one for each base, in order.
    pub(crate) chains: Vec<Chain>,
    /// The nonces of the layers that are noted as damaged.
    pub(crate) damaged: Vec<u64>,
}

/// Whether chains may use the layers that are kept only for named snapshots.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kept {
    Apart,
    Included,
}

pub(crate) struct Chain {
    pub base: Option<Layer>,
    /// The last slice that the chain has.
    pub end: Lsn,
    /// The newest manifest at which that is the group's last slice.
    pub witness: Option<ManifestId>,
    /// From this LSN on it needs a layer that is noted as damaged.
    damaged_from: Option<Lsn>,
}

impl Chain {
    pub fn start(&self) -> Lsn {
        self.base.as_ref().map_or(Lsn::ZERO, |base| base.id.stretch.upto)
    }

    /// Returns the LSNs as of which the chain can give the group.
    pub fn span(&self) -> RangeInclusive<Lsn> {
        self.start()..=self.witness.map_or(self.end, |witness| witness.lsn.max(self.end))
    }

    /// Returns the part of its span that no known damage touches, which may be empty.
    pub fn sound_span(&self) -> RangeInclusive<Lsn> {
        self.damaged_from.map_or(self.span(), |from| self.start()..=Lsn(from.0 - 1))
    }
}

/// A layer, and the LSNs for which it is used. Neighbours may overlap, and a record counts once.
#[derive(Clone)]
pub(crate) struct Link {
    pub layer: Layer,
    pub after: Lsn,
    pub upto: Lsn,
}

impl Archive {
    /// Lists a group's layers, and adds its parts from manifests that were read before.
    pub async fn layers(
        &self,
        group: GroupId,
        manifests: &Manifests,
    ) -> Result<GroupLayers, Error> {
        Ok(self.layers_of(&[group], manifests).await?.pop().expect("one was asked for"))
    }

    /// Does so for several groups. Their folders are listed one by one only if that takes fewer requests
    /// than listing every group's.
    pub async fn layers_of(
        &self,
        groups: &[GroupId],
        manifests: &Manifests,
    ) -> Result<Vec<GroupLayers>, Error> {
        self.list_layers(groups, manifests, Kept::Apart).await
    }

    pub(crate) async fn list_layers(
        &self,
        groups: &[GroupId],
        manifests: &Manifests,
        kept: Kept,
    ) -> Result<Vec<GroupLayers>, Error> {
        let all_groups = manifests.newest().map_or(0, |newest| newest.tails.len());
        let folders = match groups.len() > all_groups.div_ceil(GROUPS_PER_PAGE) {
            true => vec![self.id().all_layers()],
            false => groups.iter().map(|&group| self.id().layers(group)).collect(),
        };
        let listed =
            side_by_side(folders.iter().map(|it| self.0.objects.list(it)).collect()).await?;
        let mut heads: BTreeMap<GroupId, Vec<Layer>> = BTreeMap::new();
        for head in listed.iter().flatten().filter_map(|it| names::parse_head(&it.name, it.bytes)) {
            heads.entry(head.id.stretch.group).or_default().push(head);
        }
        let names = listed.iter().flatten().map(|it| &it.name);
        let notes: Vec<_> = names.clone().filter_map(|it| names::parse_damage_note(it)).collect();
        let mut kept_notes: BTreeMap<GroupId, Vec<u64>> = BTreeMap::new();
        for (group, nonce) in names.filter_map(|name| names::parse_kept_note(name)) {
            kept_notes.entry(group).or_default().push(nonce);
        }
        let layers = |&group: &GroupId| {
            let damaged = notes.iter().filter(|it| it.0 == group).map(|it| it.1).collect();
            let parts = manifests.parts_of(group).map(|(lsn, part)| self.id().part(lsn, part));
            let kept_notes = kept_notes.remove(&group).unwrap_or_default();
            let is_apart = |it: &Layer| kept == Kept::Apart && kept_notes.contains(&it.id.nonce);
            let heads = heads.remove(&group).unwrap_or_default().into_iter();
            let (kept, listed) = heads.partition(is_apart);
            let layers = GroupLayers::new(group, listed, damaged, parts, manifests);
            GroupLayers { kept, kept_notes, ..layers }
        };
        Ok(groups.iter().map(layers).collect())
    }

    pub(crate) async fn relist(&self, group: GroupId, kept: Kept) -> Result<GroupLayers, Error> {
        let mut layers = self.list_layers(&[group], &self.manifests().await?, kept).await?;
        Ok(layers.pop().expect("one was asked for"))
    }
}

impl GroupLayers {
    fn new(
        group: GroupId,
        mut listed: Vec<Layer>,
        damaged: Vec<u64>,
        parts: impl Iterator<Item = Layer>,
        manifests: &Manifests,
    ) -> Self {
        listed.sort_by_key(|layer| layer.id.rank());
        let of_kind = |kind| listed.iter().filter(move |layer| layer.id.kind == kind);
        let lost: Vec<_> = of_kind(Kind::Lost).map(|layer| layer.id.stretch).collect();
        let runs = listed.iter().filter(|layer| matches!(layer.id.kind, Kind::Run { .. }));
        let mut log: Vec<Layer> =
            runs.cloned().chain(parts).filter(|layer| !lost.contains(&layer.id.stretch)).collect();
        log.sort_by_key(|layer| layer.id.rank());
        log.dedup_by(|later, kept| kept.id.contains(later.id));

        let mut bases: Vec<&Layer> = of_kind(Kind::Base).collect();
        bases.dedup_by_key(|base| base.id.stretch);
        let mut layers = Self {
            group,
            listed: Vec::new(),
            kept: Vec::new(),
            kept_notes: Vec::new(),
            log,
            chains: Vec::new(),
            damaged,
        };
        for base in [None].into_iter().chain(bases.into_iter().rev().cloned().map(Some)) {
            let mut chain = Chain { base, end: Lsn::ZERO, witness: None, damaged_from: None };
            let log = layers.log_from(chain.start());
            let bad = chain.base.iter().chain(log).find(|layer| layers.is_damaged(layer));
            chain.damaged_from = bad.map(|layer| match layer.id.kind {
                Kind::Base => chain.start(),
                _ => Lsn(layer.id.stretch.after.max(chain.start()).0 + 1),
            });
            chain.end = log.last().map_or(chain.start(), |layer| layer.id.stretch.upto);
            chain.witness = manifests.witness(group, chain.end);
            layers.chains.push(chain);
        }
        Self { listed, ..layers }
    }

    /// Returns the parts and runs that go on from the slice `start`, as far as they link up.
    pub(crate) fn log_from(&self, start: Lsn) -> &[Layer] {
        let later = &self.log[self.log.partition_point(|it| it.id.stretch.upto <= start)..];
        let mut end = start;
        let links_up = |layer: &&Layer| {
            layer.id.stretch.after <= std::mem::replace(&mut end, layer.id.stretch.upto)
        };
        &later[..later.iter().take_while(links_up).count()]
    }

    pub(crate) fn is_damaged(&self, layer: &Layer) -> bool {
        self.damaged.contains(&layer.id.nonce)
    }

    /// Returns the chain with the newest base that can give all of the group as of `lsn`.
    pub(crate) fn sound_chain_at(&self, lsn: Lsn) -> Option<&Chain> {
        self.chains.iter().rfind(|chain| chain.sound_span().contains(&lsn))
    }

    /// Returns the chain to read as of `lsn`. A damaged one is better than none.
    pub(crate) fn chain_at(&self, lsn: Lsn) -> Option<&Chain> {
        let any = || self.chains.iter().rfind(|chain| chain.span().contains(&lsn));
        self.sound_chain_at(lsn).or_else(any)
    }

    /// Returns the damaged base that a new one at the slice `upto` is to replace.
    pub fn damaged_base_at(&self, upto: Lsn) -> Option<LayerId> {
        let base = self.chains.iter().find(|chain| chain.start() == upto)?.base.as_ref()?;
        self.is_damaged(base).then_some(base.id)
    }

    /// Returns the layers that bring the chain's base to `lsn`, oldest first.
    pub(crate) fn links(&self, chain: &Chain, lsn: Lsn) -> Vec<Link> {
        links(Lsn::ZERO, chain.base.iter().chain(self.log_from(chain.start())), lsn)
    }

    /// Says whether readers use something else in place of this layer, and always will. The layer
    /// need not be finished.
    pub(crate) fn supersedes(&self, id: LayerId) -> bool {
        let outranks = |layer: &Layer| layer.id.rank() < id.rank();
        if id.kind == Kind::Base {
            let mut bases = self.chains.iter().filter_map(|chain| chain.base.as_ref());
            return bases.any(|base| base.id.stretch == id.stretch && outranks(base));
        }
        // A part does not count, since it can drop out of the line.
        let mut runs = self.log.iter().filter(|layer| layer.id.kind != Kind::Part);
        id.kind != Kind::Lost && runs.any(|run| run.id.contains(id) && outranks(run))
    }
}

/// Cuts layers that link up, from `after` on, down to what each adds until `lsn`.
pub(crate) fn links<'a>(
    mut after: Lsn,
    layers: impl Iterator<Item = &'a Layer>,
    lsn: Lsn,
) -> Vec<Link> {
    let link = |layer: &Layer| {
        let upto = layer.id.stretch.upto.min(lsn);
        let after = std::mem::replace(&mut after, upto);
        (after < upto).then(|| Link { layer: layer.clone(), after, upto })
    };
    layers.map_while(link).collect()
}
