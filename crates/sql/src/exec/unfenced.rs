//! Failing a statement whose function would write for the wrong rows (`plan/fence.rs`).

use ledgerline_catalog::Function;
use ledgerline_planner::expr::Expr;
use ledgerline_value::{Result, SqlError, Volatility, error};

use super::Run;
use crate::Context;
use crate::context::{CallState, ExecState};

impl CallState {
    /// Gives the value of `is_unfenced` to put back when the call returns.
    #[inline]
    pub(super) fn enter_call(&mut self, is_fenced: bool) -> bool {
        let was_unfenced = self.is_unfenced;
        self.is_unfenced |= !is_fenced;
        was_unfenced
    }
}

impl Context {
    /// Call before each statement that changes rows or the catalog.
    #[inline]
    pub(crate) fn admit_write(&mut self) -> Result<()> {
        self.exec.writes += 1;
        if self.calls.is_unfenced { Err(refusal()) } else { Ok(()) }
    }
}

impl Run<'_> {
    /// [`CallState::enter_call`] for a call of a user's function.
    #[inline]
    pub(super) fn enter_routine(&mut self, function: &Function, call: &Expr) -> bool {
        // A forecast reaches a volatile function only in a `WITH` query or a subquery that runs once.
        let is_repeated = self.state.is_forecasting && function.volatility != Volatility::Volatile;
        self.cx.calls.enter_call(call.is_fenced && !is_repeated)
    }
}

#[cold]
fn refusal() -> SqlError {
    let mut error = error!(
        FEATURE_NOT_SUPPORTED,
        "a function cannot write from this place in a query"
    )
    .with_detail("It could be called twice for a row, or for a row that another condition drops.")
    .with_hint(
        "Pick the rows in a WITH query, and call the function in the select list that reads it. \
         Declare the functions that only read STABLE.",
    );
    // A handler would carry on as if the function had had nothing to write.
    error.escapes_handlers = true;
    error
}

/// Notices when a function has written for rows that are not yet locked. If one of those then turns out
/// to have changed, the write may have been wrong, and testing the row again could repeat it.
#[derive(Clone, Copy)]
pub(super) struct EarlyWrites {
    /// Whether the rows are found through calls at all.
    is_possible: bool,
    pub has_happened: bool,
}

impl EarlyWrites {
    pub fn new(is_possible: bool) -> EarlyWrites {
        EarlyWrites { is_possible, has_happened: false }
    }

    /// `before` is what [`ExecState::writes`] was before a row was looked for.
    #[inline]
    pub fn note(&mut self, before: u64, state: &ExecState) {
        self.has_happened |= self.is_possible && before != state.writes;
    }

    /// Call when another transaction has changed or deleted a row since the snapshot.
    pub fn allow_change(self) -> Result<()> {
        match self.has_happened {
            true => {
                Err(ledgerline_catalog::engine_error(ledgerline_engine::Error::ConcurrentUpdate))
            }
            false => Ok(()),
        }
    }
}
