//! What an archive holds, as found by listing it: the manifests, and every group's layers.

use std::ops::RangeInclusive;

use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::archiving::Survey;
use ledgerline_protocol::layout::MAX_GROUPS;
use parking_lot::Mutex;

use crate::chain::Chain;
use crate::{Archive, Batch, Error, GroupLayers, Manifests};

pub struct Catalog {
    pub(crate) archive: Archive,
    pub(crate) manifests: Manifests,
    /// Every group that the newest manifest knows of, in order.
    pub(crate) groups: Vec<GroupLayers>,
    /// A later listing of the clock page's group, if the first has gone stale.
    pub(crate) relisted_clock: Mutex<Option<GroupLayers>>,
}

impl Archive {
    /// Lists the archive. It takes a request for each thousand layers and for each manifest that has
    /// yet to be collected, and reads no layer.
    pub async fn catalog(&self) -> Result<Catalog, Error> {
        let manifests = self.manifests().await?;
        let count = manifests.newest().map_or(0, |it| it.tails.len().min(MAX_GROUPS as usize));
        let groups = Vec::from_iter((0..count as u32).map(GroupId));
        let groups = self.layers_of(&groups, &manifests).await?;
        Ok(Catalog { archive: self.clone(), manifests, groups, relisted_clock: Mutex::default() })
    }
}

impl Catalog {
    /// Returns the LSN of the newest manifest, and the time up to which that has every acknowledged
    /// commit. If the last window ends before it, there is a gap which a base has yet to close.
    pub fn newest(&self) -> Option<Batch> {
        self.manifests.newest().map(|it| Batch { lsn: it.id.lsn, time: Some(it.time) })
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn manifests(&self) -> &Manifests {
        &self.manifests
    }

    /// Returns about how much the archive holds.
    pub fn stored_bytes(&self) -> u64 {
        let heads = self.groups.iter().flat_map(|group| group.listed.iter().chain(&group.kept));
        let parts = self.manifests.line.iter().flat_map(|manifest| &manifest.parts);
        heads
            .map(|layer| layer.bytes)
            .chain(parts.map(|part| part.length))
            .fold(0, u64::saturating_add)
    }

    /// Returns the ranges of LSNs as of which every group can be given, in order (R19).
    pub fn spans(&self) -> Vec<RangeInclusive<Lsn>> {
        self.common_spans(Chain::span)
    }

    /// Returns the parts of those ranges that no known damage touches.
    pub(crate) fn sound_spans(&self) -> Vec<RangeInclusive<Lsn>> {
        self.common_spans(Chain::sound_span)
    }

    fn common_spans(&self, span_of: fn(&Chain) -> RangeInclusive<Lsn>) -> Vec<RangeInclusive<Lsn>> {
        let Some(newest) = self.newest() else { return Vec::new() };
        let mut common = vec![Lsn::ZERO..=newest.lsn];
        for group in &self.groups {
            let mut own: Vec<_> =
                group.chains.iter().map(span_of).filter(|span| !span.is_empty()).collect();
            own.dedup_by(|later, kept| {
                let overlaps = later.start() <= kept.end();
                if overlaps {
                    *kept = *kept.start()..=*kept.end().max(later.end());
                }
                overlaps
            });
            let pairs = common.iter().flat_map(|one| own.iter().map(move |other| (one, other)));
            let shared = pairs.map(|(a, b)| *a.start().max(b.start())..=*a.end().min(b.end()));
            common = shared.filter(|span| !span.is_empty()).collect();
        }
        // The volume before its first batch is nothing that anyone could want back.
        common.retain(|span| *span.end() > Lsn::ZERO);
        common
    }

    /// Returns the groups that cannot be given as of `lsn`.
    pub(crate) fn groups_lacking(&self, lsn: Lsn) -> impl Iterator<Item = GroupId> {
        self.groups.iter().filter(move |it| it.lacks_base(lsn)).map(|it| it.group)
    }

    /// Sums the archive up for the leader's status.
    pub async fn survey(&self) -> Result<Survey, Error> {
        let upto = self.newest().map_or(Lsn::ZERO, |newest| newest.lsn);
        let spans = self.sound_spans();
        let window_start = match spans.last() {
            Some(span) => match self.window(span).await {
                Err(error) if error.is_of_an_object() => None,
                window => window?.first.time,
            },
            None => None,
        };
        Ok(Survey {
            upto,
            groups_without_base: self.groups_lacking(upto).count() as u32,
            windows: spans.len() as u32,
            window_start,
            stored_bytes: self.stored_bytes(),
            // An archive whose holds cannot be listed can still be restored, and collection reports that.
            broken_snapshots: self.broken_snapshots().await.map_or(0, |all| all.len() as u32),
        })
    }
}
