//! Prefetching a connection's state before its turn.
//!
//! With hundreds of connections, each finds its state gone from the processor's caches at every
//! request. So the loop asks for all of it at once, while the connection ahead is still to run
//! (`journal/writer-loops.md`).

use ledgerline_log::prefetch::WorkingSet;
use ledgerline_sql::session::Session;
use parking_lot::Mutex;

use crate::client::Client;

/// Buffers seldom move, so their addresses are noted anew only once in this many waits.
const WAITS_BETWEEN_SURVEYS: u32 = 16;

/// What one connection will touch when it next runs. It is shared with the connection's loop.
#[derive(Default)]
pub struct Prefetcher(Mutex<Sets>);

#[derive(Default)]
struct Sets {
    /// This is what it takes to reach the connection from its loop's queue.
    task: WorkingSet,
    /// This is that, and what it takes to send a reply or to read a request.
    wire: WorkingSet,
    /// This is what else it takes to run one.
    session: WorkingSet,
    waits: u32,
    /// This is set from [`Prefetcher::before_wait`] until the next [`Prefetcher::prefetch`].
    is_waiting: bool,
    /// A reply is held for storage, so the next wake-up is probably only for sending that.
    expects_to_send: bool,
}

impl Prefetcher {
    /// Call when the connection has become another task.
    pub fn set_task(&self, task: WorkingSet) {
        let mut sets = self.0.lock();
        (sets.task, sets.waits) = (task, 0);
    }

    /// Call when the connection finds no request to run.
    #[inline]
    pub fn before_wait(&self, session: &Session, client: &Client) {
        let mut sets = self.0.lock();
        sets.is_waiting = true;
        sets.expects_to_send = client.has_held_reply();
        if sets.waits.is_multiple_of(WAITS_BETWEEN_SURVEYS) {
            sets.survey(session, client);
        }
        sets.waits = sets.waits.wrapping_add(1);
    }

    /// Prefetches the lists of addresses that [`Prefetcher::prefetch`] reads.
    #[inline]
    pub fn prefetch_lists(&self) {
        if let Some(sets) = self.0.try_lock() {
            sets.wire.prefetch_list();
            sets.session.prefetch_list();
        }
    }

    /// Prefetches the connection's state, once after each wait for its client.
    #[inline]
    pub fn prefetch(&self) {
        let Some(mut sets) = self.0.try_lock() else { return };
        if std::mem::take(&mut sets.is_waiting) {
            sets.wire.prefetch();
            if !sets.expects_to_send {
                sets.session.prefetch();
            }
        }
    }
}

impl Sets {
    #[cold]
    fn survey(&mut self, session: &Session, client: &Client) {
        self.wire.clear();
        self.wire.add_all(&self.task);
        session.backend().add_working_set(&mut self.wire);
        client.add_working_set(&mut self.wire);
        self.session.clear();
        session.add_working_set(&mut self.session);
    }
}
