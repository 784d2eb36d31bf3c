//! Shares the disk's free space among the copies under way, and among the merges.
//!
//! A copy gives back the room of the layers that it replaces only when it is whole. So copies that
//! do not fit together would all be refused by the disk, and all start again, for ever.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The bytes that have been promised. What they have written counts twice, which errs
/// towards waiting.
#[derive(Default)]
pub struct Claims(Arc<AtomicU64>);

/// Is kept until the copy or merge has been installed or removed.
pub struct Claim {
    all: Arc<AtomicU64>,
    bytes: u64,
}

impl Claims {
    pub fn is_empty(&self) -> bool {
        self.0.load(SeqCst) == 0
    }

    pub fn bytes(&self) -> u64 {
        self.0.load(SeqCst)
    }

    /// A claim to nothing, which may grow whatever is free.
    pub fn open(&self) -> Claim {
        Claim { all: self.0.clone(), bytes: 0 }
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

impl Claim {
    pub fn grow(&mut self, bytes: u64) {
        self.all.fetch_add(bytes, SeqCst);
        self.bytes += bytes;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.all.fetch_sub(self.bytes, SeqCst);
    }
}
