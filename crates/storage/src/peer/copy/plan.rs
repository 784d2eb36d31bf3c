//! What one copy fetches, and the file in which a large one keeps that across a restart.

use std::io;

use ledgerline_log::Lsn;
use ledgerline_protocol::{NodeId, SegmentId};
use serde::{Deserialize, Serialize};

use crate::format::files::{LoadError, read_small, replace_small, synced};
use crate::peer::Offered;
use crate::store::Store;

/// The copy's file holds these layers one after another, so its length says how far it has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CopyPlan {
    pub segment: SegmentId,
    pub source: NodeId,
    /// While the source remembers this, it keeps the layers even if it has merged them away.
    pub pin: u64,
    pub layers: Vec<Offered>,
}

impl CopyPlan {
    pub fn bytes(&self) -> u64 {
        bytes_of(&self.layers)
    }

    /// How many layers are whole in the first `bytes` of the file.
    pub fn whole_layers(&self, bytes: u64) -> usize {
        (1..=self.layers.len())
            .take_while(|&count| bytes_of(&self.layers[..count]) <= bytes)
            .count()
    }

    /// The layer that holds the file's byte at `position`, and where in that layer it is.
    pub fn locate(&self, position: u64) -> Option<(&Offered, u64)> {
        let before = self.whole_layers(position);
        Some((self.layers.get(before)?, position - bytes_of(&self.layers[..before])))
    }

    /// Has a restart keep layer file `number`, and go on with it.
    pub async fn save(&self, store: &Store, number: u64) -> io::Result<()> {
        let name = store.identity.copy_file(number);
        replace_small(&store.host, &*store.disk, &name, self).await.map(drop)
    }

    /// A plan that stays is removed at the next start.
    pub async fn remove(store: &Store, number: u64) {
        store.disk.remove(&store.identity.copy_file(number)).await.ok();
    }
}

pub fn bytes_of(layers: &[Offered]) -> u64 {
    layers.iter().fold(0, |total, layer| total.saturating_add(layer.info.bytes))
}

/// Where the layers end, if they leave no gap after `start`.
pub fn covered_from(start: Lsn, layers: &[Offered]) -> Option<Lsn> {
    layers.iter().map(|layer| &layer.info).try_fold(start, |end, info| {
        (info.after <= end && info.after < info.upto && info.folded <= info.upto)
            .then_some(end.max(info.upto))
    })
}

/// A copy that an earlier boot did not finish.
pub struct Interrupted {
    /// Of its layer file.
    pub number: u64,
    pub plan: CopyPlan,
}

/// Reads the saved plans, and removes those that are damaged or finished. Only at start.
pub async fn find_interrupted(store: &Store) -> Result<Vec<Interrupted>, LoadError> {
    let (mut interrupted, mut removed) = (Vec::new(), false);
    for name in store.disk.list().await? {
        let Some(number) = store.identity.copy_file_number(&name) else { continue };
        let is_draft = name != store.identity.copy_file(number);
        match read_small(&*store.disk, &name).await {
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
