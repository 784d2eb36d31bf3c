//! For how long something that was compiled may be used.

use ledgerline_catalog::Dependencies;
use ledgerline_value::Result;

use crate::Context;

/// All that a compilation depended on. Its result is good in any session for which this holds.
#[derive(Debug)]
pub(crate) struct Validity {
    naming: u64,
    dependencies: Dependencies,
}

impl Validity {
    #[inline]
    pub fn holds_for(&self, cx: &Context) -> bool {
        self.naming == cx.naming() && self.holds_in_catalog_of(cx)
    }

    /// Whether the catalog's objects that it depended on are unchanged. Unlike
    /// [`Validity::holds_for`], this does not compare the role and the settings.
    #[inline]
    pub fn holds_in_catalog_of(&self, cx: &Context) -> bool {
        self.dependencies.hold_in(&cx.catalog, &cx.path)
    }
}

impl Context {
    /// Runs `compile`, and tells for how long its result may be kept.
    pub(crate) fn compiling<T>(
        &self,
        compile: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Validity)> {
        let (compiled, dependencies) = Dependencies::record(&self.catalog, &self.path, || {
            // The binder refuses these labels, and must stop doing so when they commit.
            if !self.exec.new_labels.is_empty() {
                Dependencies::note_everything();
            }
            compile()
        })?;
        Ok((compiled, Validity { naming: self.naming(), dependencies }))
    }
}
