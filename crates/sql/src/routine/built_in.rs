//! The one trigger function that PostgreSQL has built in and that works without text search.

use ledgerline_catalog::built_in_oids::SUPPRESS_REDUNDANT_UPDATES_NAME;
use ledgerline_catalog::{Relation, Trigger};
use ledgerline_planner::Command;
use ledgerline_planner::expr::identical;
use ledgerline_value::{Result, Value, bail};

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
