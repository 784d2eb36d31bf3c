//! What one copy fetches, and the file in which a large one keeps that across a restart.

use std::io;

use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::{NodeId, SegmentId};
use serde::{Deserialize, Serialize};

use super::team::Terms;
use crate::format::files::{LoadError, read_small, replace_small, synced};
use crate::layer::Joined;
use crate::peer::Offered;
use crate::store::Store;

/// A copy of one source's layers. Its file holds these one after another, so its length says how far
/// it has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CopyPlan {
    pub segment: SegmentId,
    pub source: NodeId,
    /// While the source remembers this pin, it keeps the layers even if it has merged them away.
    pub pin: u64,
    pub layers: Vec<Offered>,
}

impl CopyPlan {
    pub fn bytes(&self) -> u64 {
        bytes_of(&self.layers)
    }

    /// Returns how many layers are whole in the first `bytes` of the file.
    pub fn whole_layers(&self, bytes: u64) -> usize {
        (1..=self.layers.len())
            .take_while(|&count| bytes_of(&self.layers[..count]) <= bytes)
            .count()
    }

    /// Returns the layer that holds the file's byte at `position`, and where in that layer it is.
    pub fn locate(&self, position: u64) -> Option<(Offered, u64)> {
        let before = self.whole_layers(position);
        Some((*self.layers.get(before)?, position - bytes_of(&self.layers[..before])))
    }
}

/// A copy by pages, as far as its file is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PagesPlan {
    pub segment: SegmentId,
    /// While a source remembers this pin, it can give pages as of `upto` whatever it has folded
    /// since.
    pub pin: u64,
    /// The layer will cover the slices in `after < lsn <= upto`.
    pub after: Lsn,
    pub upto: Lsn,
    pub piece_bytes: u32,
    pub joined: Joined,
}

impl PagesPlan {
    pub(super) fn terms(&self, group: GroupId) -> Terms {
        Terms { pin: self.pin, group, after: self.after, piece_bytes: self.piece_bytes }
    }
}

pub enum Plan {
    Layers(CopyPlan),
    Pages(PagesPlan),
}

impl Plan {
    pub fn segment(&self) -> SegmentId {
        match self {
            Self::Layers(plan) => plan.segment,
            Self::Pages(plan) => plan.segment,
        }
    }

    /// Returns where the segment's layers will end once the copy is installed.
    pub fn upto(&self) -> Lsn {
        match self {
            Self::Layers(plan) => plan.layers.last().map_or(Lsn::ZERO, |layer| layer.info.upto),
            Self::Pages(plan) => plan.upto,
        }
    }

    /// Reads a plan of either kind. Each kind refuses the other's fields, so a file reads as only
    /// one of them.
    async fn read(store: &Store, name: &str) -> Result<Self, LoadError> {
        match read_small(&*store.disk, name).await {
            Ok(plan) => Ok(Self::Layers(plan)),
            Err(_) => read_small(&*store.disk, name).await.map(Self::Pages),
        }
    }
}

/// Saves a plan of either kind, so that a restart keeps layer file `number` and goes on with it.
pub async fn save(store: &Store, number: u64, plan: &(impl Serialize + Sync)) -> io::Result<()> {
    let name = store.identity.copy_file(number);
    replace_small(&store.host, &*store.disk, &name, plan).await.map(drop)
}

/// Removes a copy's plan. If that fails, the plan is removed at the next start.
pub async fn remove(store: &Store, number: u64) {
    store.disk.remove(&store.identity.copy_file(number)).await.ok();
}

pub fn bytes_of(layers: &[Offered]) -> u64 {
    layers.iter().fold(0, |total, layer| total.saturating_add(layer.info.bytes))
}

/// Returns where the layers end, if they leave no gap after `start`.
pub fn covered_from(start: Lsn, layers: &[Offered]) -> Option<Lsn> {
    layers.iter().map(|layer| layer.info).try_fold(start, |end, info| {
        (info.after <= end && info.after < info.upto && info.folded <= info.upto)
            .then_some(end.max(info.upto))
    })
}

/// A copy that an earlier boot did not finish.
pub struct Interrupted {
    /// The number of the layer file that the copy was filling.
    pub number: u64,
    pub plan: Plan,
}

/// Reads the saved plans, and removes those that are damaged or finished. Only at start.
pub async fn find_interrupted(store: &Store) -> Result<Vec<Interrupted>, LoadError> {
    let mut interrupted = Vec::new();
    let mut removed = false;
    for name in store.disk.list().await? {
        let Some(number) = store.identity.copy_file_number(&name) else { continue };
        let is_draft = name != store.identity.copy_file(number);
        match Plan::read(store, &name).await {
            Ok(plan) if !is_draft && !store.is_installed(number).await => {
                interrupted.push(Interrupted { number, plan });
            }
            _ => {
                store.disk.remove(&name).await?;
                removed = true;
            }
        }
    }
    if removed {
        // A plan that a crash brought back could be taken to describe a later file of its number.
        synced(&store.host, store.disk.sync_names().await).await;
    }
    Ok(interrupted)
}
