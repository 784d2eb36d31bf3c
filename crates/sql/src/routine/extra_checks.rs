//! Reports what PL/pgSQL's optional checks find, as an error or a warning as the session has asked.

use ledgerline_value::{Result, SqlError, error};

use crate::Context;
use crate::session::Severity;
use crate::settings::ExtraCheck;

pub(super) fn is_on(cx: &Context, check: ExtraCheck) -> bool {
    let settings = &cx.session.settings;
    settings.extra_errors.contains(check) || settings.extra_warnings.contains(check)
}

pub(super) fn report(cx: &mut Context, check: ExtraCheck, finding: SqlError) -> Result<()> {
    if cx.session.settings.extra_errors.contains(check) {
        return Err(finding);
    }
    if cx.session.settings.extra_warnings.contains(check) {
        cx.session.notice(Severity::Warning, finding);
    }
    Ok(())
}

/// Checks a row of `sources` columns that is assigned to `targets` variables or fields.
pub(super) fn check_widths(cx: &mut Context, sources: usize, targets: usize) -> Result<()> {
    let check = ExtraCheck::StrictMultiAssignment;
    if sources == targets || !is_on(cx, check) {
        return Ok(());
    }
    let finding = error!(
        DATATYPE_MISMATCH,
        "number of source and target fields in assignment does not match"
    );
    report(cx, check, finding.with_hint("Make sure the query returns the exact list of columns."))
}
