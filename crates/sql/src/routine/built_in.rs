//! The one trigger function that PostgreSQL has built in and that works without text search.

use ledgerline_value::{Result, Value, bail};

use crate::Command;
use crate::catalog::{Oid, Relation, Trigger};
use crate::expr::identical;

/// PostgreSQL's oid for it, which is what a [`Trigger`] stores.
pub(crate) const SUPPRESS_REDUNDANT_UPDATES: Oid = 1291;
pub(crate) const SUPPRESS_REDUNDANT_UPDATES_NAME: &str = "suppress_redundant_updates_trigger";

/// Returns the new row, or `None` to skip an update that would store the same values again.
pub(super) fn suppress_redundant_update(
    table: &Relation,
    trigger: &Trigger,
    event: Command,
    rows: [Option<&[Value]>; 2],
) -> Result<Option<Vec<Value>>> {
    let ([Some(old), Some(new)], Command::Update, true) = (rows, event, trigger.before) else {
        bail!(
            TRIGGER_PROTOCOL_VIOLATED,
            "{SUPPRESS_REDUNDANT_UPDATES_NAME}: must be called before update, for each row"
        );
    };
    let is_redundant = table.live_columns().all(|(id, _)| identical(&old[id], &new[id]));
    Ok((!is_redundant).then(|| new.to_vec()))
}
