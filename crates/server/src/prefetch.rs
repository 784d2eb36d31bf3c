//! Prefetching a connection's state before it runs.
//!
//! With hundreds of connections, each finds its state gone from the processor's caches at every
//! request. Asking for all of it at once overlaps those waits (`journal/cpu-per-payment.md`). A task could
//! ask only after several waits for its own outer layers. So it posts the addresses as a [`Footprint`], and
//! its loop asks for them while the task ahead of it runs.

use ledgerline_log::prefetch::{PostedSet, WorkingSet};
use ledgerline_sql::session::Session;

use crate::carried::Carried;
use crate::client::Client;
use crate::lanes::Caller;

/// Buffers seldom move after the first requests, so their addresses are noted anew only once in this many waits.
const WAITS_BETWEEN_SURVEYS: u32 = 64;

/// What a connection's task touches each time that it runs.
#[derive(Default)]
pub struct Footprint {
    /// This is what leads from the task to its requests. It never moves.
    pub frame: PostedSet<8>,
    /// This is what it takes to send a reply, to read a request, and to pass one to a group.
    wire: PostedSet<40>,
}

impl Footprint {
    #[inline]
    pub fn prefetch(&self) {
        self.frame.prefetch();
        self.wire.prefetch();
    }
}

pub struct Prefetcher<'a> {
    footprint: &'a Footprint,
    /// This is what else it takes to run a request.
    session: WorkingSet,
    waits: u32,
    /// The connection waits, and will probably run a request itself when it is next woken.
    expects_to_run: bool,
}

/// The parts of a connection that waits.
pub struct Waiting<'a> {
    pub session: &'a Session,
    pub client: &'a Client<'a>,
    /// This is given if its calls go to groups, which touch little of its session.
    pub caller: Option<&'a Caller>,
    pub carried: Option<&'a Carried>,
}

impl<'a> Prefetcher<'a> {
    pub fn new(footprint: &'a Footprint) -> Self {
        let (session, waits, expects_to_run) = Default::default();
        Self { footprint, session, waits, expects_to_run }
    }

    /// Call when the connection finds no request to run.
    #[inline]
    pub fn before_wait(&mut self, waiting: Waiting) {
        // If a reply is held for storage, the next wake-up is probably only for sending that.
        self.expects_to_run = waiting.caller.is_none() && !waiting.client.has_held_reply();
        let is_new = self.waits < WAITS_BETWEEN_SURVEYS && self.waits.is_power_of_two();
        if is_new || self.waits.is_multiple_of(WAITS_BETWEEN_SURVEYS) {
            self.survey(waiting);
        }
        self.waits = self.waits.wrapping_add(1);
    }

    /// Call before looking for a request. It does nothing unless the connection has waited.
    #[inline]
    pub fn after_wait(&mut self) {
        if std::mem::take(&mut self.expects_to_run) {
            self.session.prefetch();
        }
    }

    #[cold]
    fn survey(&mut self, Waiting { session, client, caller, carried }: Waiting) {
        let mut wire = WorkingSet::default();
        wire.add(self);
        session.backend().add_working_set(&mut wire);
        session.add_waiting_working_set(&mut wire);
        client.add_working_set(&mut wire);
        if let Some(carried) = carried {
            carried.add_working_set(session, &mut wire);
        }
        if let Some(caller) = caller {
            caller.add_working_set(&mut wire);
            session.add_grouped_working_set(&mut wire);
        }
        self.footprint.wire.post(wire);
        self.session.clear();
        session.add_working_set(&mut self.session);
    }
}
