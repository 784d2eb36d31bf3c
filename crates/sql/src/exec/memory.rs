//! The memory that operators hold rows in.

use std::sync::atomic::{AtomicUsize, Ordering};

use ledgerline_value::{Result, error};

use crate::Context;

/// For all the queries of a process together, so that they cannot push it past its cache setting
/// plus a gigabyte. Past this an operator spills sooner or, if it cannot spill, fails its query.
const PROCESS_BYTES: usize = 640 << 20;
/// For one operator that cannot spill, so that the query that asks too much is the one that fails.
const OPERATOR_BYTES: usize = 384 << 20;
/// Every operator has this much without asking, so small queries share no counter and never fail.
const FREE_BYTES: usize = 64 << 10;
const GRANT_BYTES: usize = 256 << 10;

static GRANTED: AtomicUsize = AtomicUsize::new(0);

/// One operator's account.
pub struct Budget {
    work_mem: usize,
    used: usize,
    granted: usize,
}

impl Budget {
    pub fn new(cx: &Context) -> Budget {
        Budget { work_mem: cx.session.settings.work_mem_bytes, used: 0, granted: 0 }
    }

    /// Counts more bytes. False if it is time to spill.
    #[inline]
    pub fn admit(&mut self, bytes: usize) -> bool {
        self.used += bytes;
        self.used <= self.work_mem && self.is_covered()
    }

    /// Counts more bytes that cannot be spilled.
    #[inline]
    pub fn require(&mut self, bytes: usize) -> Result<()> {
        self.used += bytes;
        if self.is_covered() {
            return Ok(());
        }
        Err(error!(OUT_OF_MEMORY, "out of memory")
            .with_detail(format!("This query needs more than {} MB at once.", self.used >> 20)))
    }

    /// Forgets what was counted, and keeps the grant for the next lot.
    pub fn reset(&mut self) {
        self.used = 0;
    }

    #[inline]
    fn is_covered(&mut self) -> bool {
        self.used <= FREE_BYTES + self.granted || self.grow()
    }

    fn grow(&mut self) -> bool {
        let more = (self.used - self.granted).next_multiple_of(GRANT_BYTES);
        let add = |all: usize| Some(all + more).filter(|all| *all <= PROCESS_BYTES);
        let granted = self.used <= OPERATOR_BYTES
            && GRANTED.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).is_ok();
        self.granted += if granted { more } else { 0 };
        granted
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        if self.granted > 0 {
            GRANTED.fetch_sub(self.granted, Ordering::Relaxed);
        }
    }
}
