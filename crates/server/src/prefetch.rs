//! Prefetching a connection's state as it wakes.
//!
//! With hundreds of connections, each finds its state gone from the processor's caches at every
//! request. Asking for all of it at once overlaps those waits (`journal/cpu-per-payment.md`).

use ledgerline_log::prefetch::WorkingSet;
use ledgerline_sql::session::Session;

use crate::client::Client;
use crate::lanes::Caller;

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
    /// A reply is held for storage, so the next wake-up is probably only for sending that.
    expects_to_send: bool,
}

impl Prefetcher {
    /// Call when the connection finds no request to run.
    #[inline]
    pub fn before_wait(&mut self, session: &Session, client: &Client) {
        self.is_waiting = true;
        self.expects_to_send = client.has_held_reply();
        if self.waits.is_multiple_of(WAITS_BETWEEN_SURVEYS) {
            self.survey(session, client);
        }
        self.waits = self.waits.wrapping_add(1);
    }

    /// The same for a connection whose calls go to groups, which touch little of its session.
    #[inline]
    pub fn before_grouped_wait(&mut self, session: &Session, client: &Client, caller: &Caller) {
        let is_surveyed = self.waits.is_multiple_of(WAITS_BETWEEN_SURVEYS);
        self.before_wait(session, client);
        if is_surveyed {
            caller.add_working_set(&mut self.wire);
            session.add_grouped_working_set(&mut self.wire);
        }
        self.expects_to_send = true;
    }

    /// Call before looking for a request. It does nothing unless the connection has waited.
    #[inline]
    pub fn after_wait(&mut self) {
        if std::mem::take(&mut self.is_waiting) {
            self.wire.prefetch();
            if !self.expects_to_send {
                self.session.prefetch();
            }
        }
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
