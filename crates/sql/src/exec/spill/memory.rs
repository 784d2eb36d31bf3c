//! The memory that operators hold rows in.

use ledgerline_memory::Charge;
use ledgerline_value::{Result, error};

use crate::Context;

/// The most that one operator may hold, even if it cannot spill. With this bound, the query that
/// asks too much is the one that fails.
const OPERATOR_BYTES: usize = 384 << 20;
/// Every operator has this much without asking, so small queries keep no account and never fail.
const FREE_BYTES: usize = 64 << 10;

/// One operator's part of its session's memory.
pub struct Budget {
    work_mem: usize,
    used: usize,
    charge: Charge,
}

impl Budget {
    pub fn new(cx: &Context) -> Budget {
        let work_mem = cx.session.settings.work_mem_bytes.min(OPERATOR_BYTES);
        Budget { work_mem, used: 0, charge: cx.account().charge() }
    }

    /// Counts more bytes for an operator that can spill. Returns false if it should now do so,
    /// because it is past `work_mem` or memory is short.
    #[inline]
    pub fn admit(&mut self, bytes: usize) -> bool {
        self.used += bytes;
        self.used <= self.work_mem
            && self.charge.cover_if_plenty(self.used.saturating_sub(FREE_BYTES))
    }

    /// Like [`Budget::admit`] without the bound of `work_mem`, for bytes that are costly to spill.
    #[inline]
    pub fn stretch(&mut self, bytes: usize) -> bool {
        self.used += bytes;
        self.used <= OPERATOR_BYTES
            && self.charge.cover_if_plenty(self.used.saturating_sub(FREE_BYTES))
    }

    /// Gives back bytes that were counted.
    pub fn release(&mut self, bytes: usize) {
        self.used = self.used.saturating_sub(bytes);
        self.charge.shrink_to(self.used);
    }

    /// Counts more bytes that cannot be spilled, and fails if there is no memory for them.
    #[inline]
    pub fn require(&mut self, bytes: usize) -> Result<()> {
        self.used += bytes;
        if self.used > OPERATOR_BYTES {
            return Err(error!(OUT_OF_MEMORY, "out of memory").with_detail(format!(
                "This query needs more than {} MB at once.",
                self.used >> 20
            )));
        }
        Ok(self.charge.cover(self.used.saturating_sub(FREE_BYTES))?)
    }

    /// Sets the count back to zero, but keeps the memory charged, for the operator's next rows.
    pub fn reset(&mut self) {
        self.used = 0;
    }
}
