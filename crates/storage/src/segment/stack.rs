//! A segment's layers.

use std::sync::Arc;

use ledgerline_log::Lsn;
use ledgerline_protocol::PointSet;

use crate::layer::Layer;

/// A stack is a segment's layers, oldest first. Together they cover every slice up to the last
/// one's end, and each covers some that the others do not. Neighbours may overlap, since a peer's
/// layers end elsewhere than ours.
#[derive(Clone, Default)]
pub struct Stack(Vec<Arc<Layer>>);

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

    /// The points at which pages can be rebuilt (R6).
    pub fn readable(&self) -> PointSet {
        PointSet::without(self.0.iter().flat_map(|layer| layer.info.gaps()))
    }

    pub fn is_readable_at(&self, point: Lsn) -> bool {
        let mut folded_later = self.0.iter().filter(|layer| layer.info.folded > point);
        !folded_later.any(|layer| layer.info.gaps().any(|gap| gap.contains(&point)))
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

/// Returns how far layers that are sorted by their starts cover the log without a gap.
fn reach<'a>(layers: impl Iterator<Item = &'a Arc<Layer>>) -> Lsn {
    let extend = |end: Lsn, layer: &Arc<Layer>| {
        if layer.info.after <= end { end.max(layer.info.upto) } else { end }
    };
    layers.fold(Lsn::ZERO, extend)
}
