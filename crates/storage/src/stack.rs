//! A segment's layers, and how a page is rebuilt from them.

use std::sync::Arc;

use ledgerline_log::{Lsn, PageId};

use crate::changes::{Changes, Version};
use crate::layer::{Layer, Scratch};

/// Oldest first. Together they cover every slice up to the last one's end, and each covers some
/// that the others do not. Neighbours may overlap, since a peer's layers end elsewhere than ours.
#[derive(Clone, Default)]
pub struct Stack(Vec<Arc<Layer>>);

/// A layer is damaged, or a record does not fit its page.
#[derive(Clone, Copy, Debug)]
pub struct Unreadable;

impl Stack {
    pub fn layers(&self) -> &[Arc<Layer>] {
        &self.0
    }

    pub fn upto(&self) -> Lsn {
        self.0.last().map_or(Lsn::ZERO, |layer| layer.info.upto)
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|layer| layer.info.bytes).sum()
    }

    pub fn folded(&self) -> Lsn {
        self.0.iter().map(|layer| layer.info.folded).max().unwrap_or_default()
    }

    pub fn damaged(&self) -> Option<&Arc<Layer>> {
        self.0.iter().find(|layer| layer.is_damaged())
    }

    /// These layers and `new`, less those that the rest make needless: the damaged go first, and
    /// then the old. `None` if they leave a gap.
    ///
    /// Any layer is as good as any other for the range that it covers. So flushes, merges and
    /// copies of one segment can finish in any order, without knowing of each other.
    pub fn with(&self, new: &[Arc<Layer>]) -> Option<Self> {
        let mut layers = [&self.0, new].concat();
        let mut candidates = layers.clone();
        candidates.sort_by_key(|layer| !layer.is_damaged());
        layers.sort_by_key(|layer| layer.info.after);
        let end = layers.iter().map(|layer| layer.info.upto).max().unwrap_or_default();
        if reach(layers.iter()) != end {
            return None;
        }
        for candidate in &candidates {
            let others = |layer: &&Arc<Layer>| !Arc::ptr_eq(layer, candidate);
            if reach(layers.iter().filter(others)) == end {
                layers.retain(|layer| others(&layer));
            }
        }
        Some(Self(layers))
    }
}

/// How far layers that are sorted by their starts cover the log without a gap.
fn reach<'a>(layers: impl Iterator<Item = &'a Arc<Layer>>) -> Lsn {
    let extend = |end: Lsn, layer: &Arc<Layer>| {
        if layer.info.after <= end { end.max(layer.info.upto) } else { end }
    };
    layers.fold(Lsn::ZERO, extend)
}

#[derive(Default)]
pub struct Rebuilder {
    pub scratch: Scratch,
    changes: Changes,
}

impl Rebuilder {
    /// The page with all that `layers` hold up to `upto`, which must not be before their fold
    /// point, and how many bytes of records that took. `known` is an earlier version, if one is at hand.
    pub async fn rebuild(
        &mut self,
        layers: &[Arc<Layer>],
        page: PageId,
        upto: Lsn,
        known: Option<Version>,
    ) -> Result<(Version, usize), Unreadable> {
        let image = layers
            .iter()
            .filter_map(|layer| Some((layer, layer.find_image(page, upto)?)))
            .max_by_key(|(_, entry)| entry.key)
            .filter(|(_, entry)| known.as_ref().is_none_or(|known| known.lsn < entry.key.lsn));
        let mut version = match image {
            Some((layer, entry)) => {
                let page = layer.read_image(entry, &mut self.scratch).await;
                Version { page: page.map_err(|_| Unreadable)?, lsn: entry.key.lsn }
            }
            None => known.unwrap_or_else(Version::unwritten),
        };
        self.changes.clear();
        let range = (version.lsn, upto);
        for layer in layers.iter().filter(|it| it.info.upto > range.0 && it.info.after < upto) {
            if layer.is_damaged() {
                return Err(Unreadable);
            }
            let read = layer.read_records(page, range, &mut self.scratch, &mut self.changes).await;
            read.map_err(|_| Unreadable)?;
        }
        let applied = version.advance(&self.changes, self.changes.len()).map_err(|_| Unreadable)?;
        Ok((version, applied))
    }
}
