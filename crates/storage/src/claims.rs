//! Shares the disk's free space among the copies under way.
//!
//! A copy gives back the room of the layers that it replaces only when it is whole. So copies that
//! do not fit together would all be refused by the disk, and all start again, for ever.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The bytes that copies have been promised. What they have written counts twice, which errs
/// towards waiting.
#[derive(Default)]
pub struct Claims(Arc<AtomicU64>);

/// Is kept until the copy has been installed or removed.
pub struct Claim {
    all: Arc<AtomicU64>,
    bytes: u64,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.0.load(SeqCst) == 0
    }

    /// Whether so much can be written for other ends, and take nothing from a copy.
    pub fn leave_room_for(&self, bytes: u64, free_bytes: u64) -> bool {
        let claimed = self.0.load(SeqCst);
        claimed == 0 || claimed.saturating_add(bytes) <= free_bytes
    }

    pub fn claim(&self, bytes: u64, free_bytes: u64) -> Option<Claim> {
        let add = |claimed: u64| claimed.checked_add(bytes).filter(|&sum| sum <= free_bytes);
        self.0.fetch_update(SeqCst, SeqCst, add).ok()?;
        Some(Claim { all: self.0.clone(), bytes })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.all.fetch_sub(self.bytes, SeqCst);
    }
}
