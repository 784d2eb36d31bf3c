//! What a group needs to know of a plan.

use ledgerline_catalog::Oid;
use ledgerline_engine::LockMode;
use ledgerline_planner::Body;
use ledgerline_value::SqlError;

use super::Plan;

impl Plan {
    /// Returns the table locks to take, if those are all that `admit` asks of a plan which is current.
    /// Otherwise it says what stands in the way.
    pub(crate) fn locks_for_group(&self) -> Result<&[(Oid, LockMode)], SqlError> {
        let obstacle = match self {
            Plan { failure: Some(error), .. } => return Err(error.clone()),
            Plan { explain: Some(_), .. } => "EXPLAIN",
            Plan { secured_table: Some(_), .. } => "row security",
            _ if !self.writes.is_empty() => "a write in WITH",
            _ if !self.outdated.is_empty() => "an index that an upgrade has not checked yet",
            _ => return Ok(&self.locks),
        };
        Err(crate::group::obstacle(obstacle))
    }

    #[inline]
    pub(crate) fn body(&self) -> &Body {
        &self.body
    }
}
