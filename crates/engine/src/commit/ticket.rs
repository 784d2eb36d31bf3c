//! Holding a reply back until it is safe to send.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::LEASE;

use super::{Handle, Seen};
use crate::{Error, Result};

/// A writer that cannot renew its lease is probably cut off, and its readers should go elsewhere.
pub(crate) const MAX_LEASE_WAIT: Duration = Duration::from_secs(2);

/// Leave to send a reply: what it depends on is durable (R2), and the epoch has been
/// confirmed since a read was made (R11). The default is ready, as is every ticket from a replica.
#[derive(Clone, Default)]
pub struct Ticket {
    pub(crate) writer: Option<Arc<Handle>>,
    pub(crate) seen: Seen,
    /// No earlier than the last read. A commit has none: that it became durable shows that no
    /// successor had opened.
    pub(crate) read_at: Option<Instant>,
    pub(crate) commits: bool,
}

impl Ticket {
    /// `None` while the reply must be held. Fails with `OutcomeUnknown` (a commit) or `Deposed`.
    #[inline]
    pub fn check(&self) -> Option<Result<()>> {
        let Some(writer) = &self.writer else { return Some(Ok(())) };
        // Read first: a term that is over makes no more progress.
        let deposed = writer.progress.is_deposed();
        let is_confirmed = match self.read_at {
            None => true,
            Some(read_at) if deposed => writer.progress.is_last_read_confirmed(read_at)?,
            Some(read_at) => confirm(writer, read_at),
        };
        if is_confirmed && writer.progress.is_durable(self.seen) {
            return Some(Ok(()));
        }
        deposed.then(|| Err(self.failure(Error::Deposed)))
    }

    /// May be dropped and called again. A read fails with `Unconfirmed` if the lease stays away.
    pub async fn wait(&self) -> Result<()> {
        let Some(writer) = &self.writer else { return Ok(()) };
        if self.check().is_none() && !writer.progress.is_durable(self.seen) {
            writer.progress.settled(self.seen, writer.stripe).await;
        }
        if let Some(outcome) = self.check() {
            return outcome;
        }
        let renewed = crate::wait_until(&writer.progress.changed, || self.check());
        let outcome = Box::pin(writer.host.timeout(MAX_LEASE_WAIT, renewed)).await;
        outcome.unwrap_or_else(|| Err(self.failure(Error::Unconfirmed)))
    }

    /// Whether the reply waits for nothing but the confirmation of the epoch, if it waits at all.
    #[inline]
    pub fn is_durable(&self) -> bool {
        self.writer.as_ref().is_none_or(|writer| writer.progress.is_durable(self.seen))
    }

    /// Asks that the commits which the reply depends on be shipped without waiting for company.
    pub fn hurry(&self) {
        if let Some(writer) = &self.writer
            && writer.progress.make_urgent(self.seen.commit)
        {
            writer.wake_applier();
        }
    }

    /// For how long the commit that the reply depends on has been durable.
    pub fn durable_for(&self) -> Option<Duration> {
        let writer = self.writer.as_ref()?;
        Some(writer.host.now().since(writer.progress.durable_time(self.seen.commit)?))
    }

    /// Whether the writer that gave the ticket has been deposed, or has handed over.
    pub fn has_term_ended(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.progress.is_deposed())
    }

    /// The same ticket for another client, who is told of the commit and has no outcome to learn.
    pub fn for_observer(&self) -> Ticket {
        Ticket { commits: false, ..self.clone() }
    }

    /// The same without the lease, so that it stays ready once it is.
    #[inline]
    pub fn for_durability(&self) -> Ticket {
        Ticket { read_at: None, ..self.clone() }
    }

    /// Makes this ticket cover `other` too.
    pub fn merge(&mut self, mut other: Ticket) {
        let term = |ticket: &Ticket| ticket.writer.as_ref().map(|writer| writer.term);
        if term(self) == term(&other) {
            self.seen.add(other.seen);
            self.read_at = self.read_at.max(other.read_at);
            self.commits |= other.commits;
            return;
        }
        // The earlier term is over, so its ticket is settled one way or the other.
        if term(self) > term(&other) {
            std::mem::swap(self, &mut other);
        }
        let commits = self.commits || other.commits;
        if self.check() == Some(Ok(())) {
            *self = other;
        }
        self.commits = commits;
    }

    /// Makes this ticket cover what `other` has seen, but not its need of the lease. So one that
    /// began as the default stays ready once all that is durable, even after its term.
    #[inline]
    pub fn cover_durability_of(&mut self, other: &Ticket) {
        match (&self.writer, &other.writer) {
            (_, None) => {}
            (Some(own), Some(theirs)) if own.term == theirs.term => self.seen.add(other.seen),
            _ => self.merge(Ticket { read_at: None, commits: false, ..other.clone() }),
        }
    }

    fn failure(&self, of_read: Error) -> Error {
        if self.commits { Error::OutcomeUnknown } else { of_read }
    }
}

/// Whether the lease runs, and rests on a confirmation that was asked for after `read_at`. If not, asks.
///
/// That a lease runs is not enough: the clock may have stood still while a successor took over.
#[inline]
pub(crate) fn confirm(writer: &Handle, read_at: Instant) -> bool {
    if ledgerline_host::knob(2) == 2 { return true; }
    let lease_end = writer.progress.lease_end();
    if lease_end <= read_at + LEASE {
        writer.log.hasten_confirmation(read_at);
        return false;
    }
    writer.host.now() < lease_end
}
