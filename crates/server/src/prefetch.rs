//! Prefetching a connection's state as it wakes.
//!
//! With hundreds of connections, each finds its state gone from the processor's caches at every
//! request. Asking for all of it at once overlaps those waits (`journal/cpu-per-payment.md`).

use ledgerline_log::prefetch::WorkingSet;
use ledgerline_sql::session::Session;

use crate::client::Client;

/// Buffers seldom move, so their addresses are noted anew only once in this many waits.
const WAITS_BETWEEN_SURVEYS: u32 = 16;

#[derive(Default)]
pub struct Prefetcher {
    /// This is what it takes to send a reply, or to read a request.
    wire: WorkingSet,
    /// This is what else it takes to run one.
    session: WorkingSet,
    waits: u32,
    /// This is set from [`Prefetcher::before_wait`] until the next [`Prefetcher::after_wait`].
    is_waiting: bool,
    /// The next wake-up probably runs a request. It does not if a reply is held for storage, or on a
    /// replica, where a request first waits for the writer.
    expects_to_run: bool,
}

impl Prefetcher {
    /// Call when the connection finds no request to run.
    #[inline]
    pub fn before_wait(&mut self, session: &Session, client: &Client) {
        self.is_waiting = true;
        self.expects_to_run =
            !client.has_held_reply() && (ledgerline_host::race::knob('p') == 0 || session.backend().client.engine().is_writer());
        if self.waits.is_multiple_of(WAITS_BETWEEN_SURVEYS) {
            self.survey(session, client);
        }
        self.waits = self.waits.wrapping_add(1);
    }

    /// Call before looking for a request. It does nothing unless the connection has waited.
    #[inline]
    pub fn after_wait(&mut self) {
        if std::mem::take(&mut self.is_waiting) {
            self.wire.prefetch();
            if self.expects_to_run {
                self.session.prefetch();
            }
        }
    }

    /// Call on a replica, once a request has waited for the writer.
    pub fn after_admission(&self) {
        if ledgerline_host::race::knob('p') == 0 { return; }
        self.session.prefetch();
        self.wire.prefetch();
    }

    #[cold]
    fn survey(&mut self, session: &Session, client: &Client) {
        self.wire.clear();
        session.backend().add_working_set(&mut self.wire);
        client.add_working_set(&mut self.wire);
        self.session.clear();
        session.add_working_set(&mut self.session);
    }
}
