//! Finding the session that a request to cancel means.
//!
//! A client keeps the key that its first node gave it. The gateway passes the cancel on with the key of
//! the session's present node, over that session's own link, so it cannot reach another node.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;

use ledgerline_link::CancelKey;
use parking_lot::Mutex;

#[derive(Default)]
pub struct Cancels(Mutex<HashMap<CancelKey, (Arc<AtomicBool>, Waker)>>);

/// Lets a session be found until it is dropped.
pub struct Registration<'a> {
    cancels: &'a Cancels,
    key: CancelKey,
    is_raised: Arc<AtomicBool>,
}

impl Cancels {
    /// Gives `None` if two nodes have drawn the same pid and secret.
    pub fn register(&self, key: CancelKey, waker: &Waker) -> Option<Registration<'_>> {
        let mut sessions = self.0.lock();
        let Entry::Vacant(entry) = sessions.entry(key) else { return None };
        let (is_raised, _) = entry.insert((Arc::default(), waker.clone()));
        Some(Registration { cancels: self, key, is_raised: is_raised.clone() })
    }

    pub fn raise(&self, key: CancelKey) {
        if let Some((is_raised, waker)) = self.0.lock().get(&key) {
            is_raised.store(true, Ordering::SeqCst);
            waker.wake_by_ref();
        }
    }
}

impl Registration<'_> {
    /// Says whether a cancel has come since the last call.
    #[inline]
    pub fn take(&self) -> bool {
        self.is_raised.load(Ordering::SeqCst) && self.is_raised.swap(false, Ordering::SeqCst)
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.cancels.0.lock().remove(&self.key);
    }
}
