//! Testing a row against its table's policies, where one that fails is an error.

use ledgerline_planner::write_rules::Target;
use ledgerline_value::{Result, Value, bail};

use crate::exec::Run;

/// The row that is tested, and the moment.
#[derive(Clone, Copy)]
pub enum Checked {
    New,
    /// The row in an upsert's way, before any of the statement's expressions sees it.
    Conflicting,
    /// The same row, once the upsert has decided to update it.
    Upserted,
    /// The row that a `MERGE` has decided to update or delete.
    Merged,
}

/// Fails with 42501 unless the policies allow the row, and with 55000 if a view hides it from an upsert.
#[inline]
pub async fn check_policies(
    target: &Target,
    run: &mut Run<'_>,
    checked: Checked,
    row: &[Value],
) -> Result<()> {
    let Some(policies) = &target.policies else { return Ok(()) };
    const USING: &str = " (USING expression)";
    let (checks, which, clause) = match checked {
        Checked::New => (&policies.new_row, "new", ""),
        Checked::Conflicting => (&policies.conflicting_row, "new", USING),
        Checked::Upserted => (&policies.old_row, "new", USING),
        Checked::Merged => (&policies.old_row, "target", USING),
    };
    for check in checks {
        if !run.passes(Some(&check.condition), row).await? {
            let name = check.name.as_ref().map(|it| format!(" \"{it}\"")).unwrap_or_default();
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "{which} row violates row-level security policy{name}{clause} for table \"{}\"",
                policies.table
            );
        }
    }
    for check in policies.shown_row.iter().filter(|_| matches!(checked, Checked::Conflicting)) {
        if !run.passes(Some(&check.condition), row).await? {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "conflicting row is not visible through view \"{}\"",
                check.name.as_deref().unwrap_or_default()
            );
        }
    }
    Ok(())
}
