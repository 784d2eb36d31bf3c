//! What a group needs to know of a plan.

use ledgerline_catalog::Oid;
use ledgerline_engine::LockMode;
use ledgerline_planner::Body;
use ledgerline_value::Result;

use super::Plan;

impl Plan {
    /// Succeeds if its [table locks](Plan::locks) are all that `admit` asks of a plan which is current. Otherwise it says
    /// what stands in the way. It names each field, so a new one does not compile until it is judged here.
    pub(crate) fn admit_to_groups(&self) -> Result<()> {
        let Plan {
            failure,
            explain,
            secured_table,
            writes,
            outdated,
            // The group's compiler judges these, or its machine follows them.
            command: _,
            param_types: _,
            columns: _,
            locks: _,
            modifies: _,
            body: _,
            reads_catalog: _,
            // A group compares the catalog's generation itself.
            generation: _,
            path: _,
            // These concern DDL, SERIALIZABLE, and sessions that restrict views, none of which uses groups.
            uses: _,
            definitions: _,
            resolved: _,
            references: _,
            choices: _,
            tables: _,
            spares_its_table: _,
            runs_routines: _,
            reads_views: _,
            // These only save time or memory.
            footprint: _,
            needs_snapshot: _,
            tuning: _,
            key_templates: _,
            range_starts: _,
        } = self;
        let obstacle = match failure {
            Some(error) => return Err(error.clone()),
            None if explain.is_some() => "EXPLAIN",
            None if secured_table.is_some() => "row security",
            None if !writes.is_empty() => "a write in WITH",
            None if !outdated.is_empty() => "an index that an upgrade has not checked yet",
            None => return Ok(()),
        };
        Err(crate::group::obstacle(obstacle))
    }

    #[inline]
    pub(crate) fn locks(&self) -> &[(Oid, LockMode)] {
        &self.locks
    }

    #[inline]
    pub(crate) fn body(&self) -> &Body {
        &self.body
    }
}
