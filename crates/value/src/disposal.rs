//! Freeing a value of millions of parts without making a cancel wait for it.
//!
//! That takes hundreds of milliseconds, and a `Drop` cannot be unwound. So a long list is freed a
//! piece at a time, and once its session is asked to stop, the rest goes to another thread.

use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

use crate::interrupt::is_requested;

/// A list with no more parts than this is freed in one go.
const PIECE: usize = 256;
/// Bounds the lists that wait for the other thread, since they are no longer charged to anyone. Any
/// more are freed in place.
const MAX_WAITING: usize = 16;

/// If there is no thread to be had, nothing can be sent.
static DISPOSAL: LazyLock<SyncSender<Box<dyn Send>>> = LazyLock::new(|| {
    let (sender, lists) = sync_channel(MAX_WAITING);
    let thread = std::thread::Builder::new().name("sql-free".into());
    _ = thread
        .stack_size(crate::stack::STACK_BYTES)
        .spawn(move || lists.into_iter().for_each(drop));
    sender
});

/// Call from the `Drop` of whatever has a list whose length a client decides.
#[inline]
pub(crate) fn free<T: Send + 'static>(parts: &mut Vec<T>) {
    if parts.len() > PIECE {
        free_in_pieces(parts);
    }
}

fn free_in_pieces<T: Send + 'static>(parts: &mut Vec<T>) {
    while parts.len() > PIECE {
        if is_requested() {
            _ = DISPOSAL.try_send(Box::new(std::mem::take(parts)));
            return;
        }
        parts.truncate(parts.len() - PIECE);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicU8;
    use std::sync::mpsc::{Sender, channel};
    use std::thread::{self, ThreadId};

    use super::*;
    use crate::interrupt::Watch;

    struct Witness(Sender<ThreadId>);

    impl Drop for Witness {
        fn drop(&mut self) {
            _ = self.0.send(thread::current().id());
        }
    }

    #[test]
    fn only_a_session_that_must_stop_leaves_the_freeing_to_another_thread() {
        for must_stop in [false, true] {
            let (sender, freed_on) = channel();
            let mut parts: Vec<_> = (0..4 * PIECE).map(|_| Witness(sender.clone())).collect();
            Watch::new(Arc::new(AtomicU8::new(must_stop.into()))).during(|| free(&mut parts));
            drop((parts, sender));
            let is_elsewhere = |id| id != thread::current().id();
            assert!(freed_on.iter().map(is_elsewhere).eq([must_stop; 4 * PIECE]));
        }
    }
}
