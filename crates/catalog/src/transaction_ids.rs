//! What the volume records of the transactions that have asked for ids.

use serde::{Deserialize, Serialize};

/// Which ids had ended when this was written. Of those, the ones that have a mark committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdHorizon {
    /// Nothing is known of the outcomes of lower ids.
    pub oldest: i64,
    /// The first id that had not been drawn.
    pub next: i64,
    /// The lower ids that had not ended, in rising order.
    pub open: Vec<i64>,
}
