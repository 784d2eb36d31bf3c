//! What the volume records of the indexes whose entries release 0.2.0 may have computed.

use ledgerline_engine::{Snapshot, Transaction, TreeId};
use ledgerline_log::Epoch;
use ledgerline_value::Result;
use serde::{Deserialize, Serialize};

use crate::EngineResult;
use crate::encoding::{decode, encode};

/// The indexes, by their trees, that may differ from their tables as this release computes them.
///
/// Release 0.2.0 ignores this record, and may be the writer again during an upgrade. So the record holds
/// only until another epoch has written a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Doubts {
    /// `None` on a volume that this release has made, which no earlier one writes. It then holds for good.
    pub epoch: Option<Epoch>,
    pub trees: Vec<u64>,
    /// Those of `trees` whose tables have duplicates, or rows that the index now refuses.
    pub failed: Vec<u64>,
}

impl Doubts {
    /// Its key among the slots.
    pub const KEY: &[u8] = &[0, 1];

    pub fn none(epoch: Option<Epoch>) -> Doubts {
        Doubts { epoch, trees: Vec::new(), failed: Vec::new() }
    }

    /// Returns the record, unless a writer that may have ignored it has come since.
    pub async fn read(txn: &mut Transaction, snapshot: &Snapshot) -> Result<Option<Doubts>> {
        let stored = txn.get(snapshot, TreeId::SLOTS, Self::KEY).await.sql()?;
        let record: Option<Doubts> = stored.as_deref().map(decode).transpose()?;
        let epochs = [txn.epoch(), txn.previous_epoch(), Some(snapshot.batch().epoch())];
        Ok(record.filter(|it| it.epoch.is_none() || epochs.contains(&it.epoch)))
    }

    pub async fn write(&self, txn: &mut Transaction) -> Result<()> {
        txn.put(TreeId::SLOTS, Self::KEY, &encode(self)).await.sql()
    }
}
