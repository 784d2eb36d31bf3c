//! A replication slot, as it is stored. Slots change with every report of their consumers, so they
//! are no objects of the catalog, and have a tree of their own.

use ledgerline_log::Epoch;
use serde::{Deserialize, Serialize};

use crate::Captured;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slot {
    /// Drawn at random. It tells the slot from an earlier one of its name.
    pub id: u64,
    pub name: String,
    /// It has this database's changes alone.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub database: crate::DatabaseId,
    pub plugin: OutputPlugin,
    pub is_temporary: bool,
    pub state: SlotState,
    /// Its consumer needs no commit that this position includes.
    pub confirmed: u64,
    /// The id of the cluster that made it. A volume that is restored from a backup has another.
    pub cluster: Option<u64>,
    /// Whether its client has dropped it, and may not have heard so (`sql/src/replication/lingering.rs`).
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub is_dropped: bool,
    /// No stream has sent a position of a later term than this. Catalog 9 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_term: Option<Epoch>,
    /// The last term that had undone commits when it was made. A later such term loses it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made_after: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotState {
    /// It ends with the request that is making it, unless that succeeds.
    Creating,
    Ready,
    /// It held back too much, or its volume was restored. The changes that it needs are not kept.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputPlugin {
    PgOutput,
    TestDecoding,
}

impl OutputPlugin {
    pub fn named(name: &str) -> Option<OutputPlugin> {
        [Self::PgOutput, Self::TestDecoding].into_iter().find(|it| it.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::PgOutput => "pgoutput",
            Self::TestDecoding => "test_decoding",
        }
    }

    pub fn needs(self) -> Captured {
        match self {
            Self::PgOutput => Captured::PublishedTables,
            Self::TestDecoding => Captured::AllTables,
        }
    }
}
