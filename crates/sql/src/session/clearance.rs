//! Deciding what the replies that have been written down must wait for (R2).

use ledgerline_engine::Ticket;

use super::timeout::ReplyTimeout;
use super::{Block, Clearance, Session};
use crate::Context;

/// How much some replies tell the client of what the open transaction has read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reveals {
    Nothing,
    /// A query's or a write's rows, or that there were none. The engine knows what those rest on.
    Rows,
    /// Anything else, such as an error, a notice or a setting, may come from any earlier read.
    Anything,
}

impl Session {
    /// Gives what the replies written since the last call must wait for: the transactions that have
    /// ended since, and as much of the open transaction's reads as those replies reveal.
    #[inline]
    pub fn take_clearance(&mut self) -> Clearance {
        let mut clearance = std::mem::take(&mut self.cx.session.owed);
        if clearance.has_commit {
            self.cx.session.handed_over = clearance.ticket.for_durability();
        }
        match std::mem::replace(&mut self.reveals, Reveals::Nothing) {
            _ if !self.cx.transaction.is_open => {}
            Reveals::Nothing => {}
            Reveals::Rows if self.block == Block::Open => {
                clearance.ticket.merge(self.cx.txn.ticket_for_rows());
            }
            Reveals::Rows | Reveals::Anything => clearance.ticket.merge(self.cx.txn.ticket()),
        }
        self.cx.session.earlier_replies.cover_durability_of(&clearance.ticket);
        clearance.follows_commit = self.cx.session.backend.has_committed();
        clearance.deadline =
            self.cx.session.reply_timeout.as_mut().map(ReplyTimeout::next_deadline);
        clearance
    }

    /// Records that a reply which is being written tells the client at least this much.
    #[inline]
    pub(super) fn reveal(&mut self, what: Reveals) {
        self.reveals = self.reveals.max(what);
    }

    /// Makes the next clearance cover the catalog, unless an earlier one has. Even a reply which
    /// only says that a statement compiled shows that its tables exist.
    pub(super) fn note_catalog_revealed(&mut self) {
        let generation = self.cx.catalog.generation();
        if std::mem::replace(&mut self.revealed_catalog, generation) != generation {
            self.reveal(Reveals::Anything);
        }
    }

    /// Call for a write that changed rows and returns only its command tag, such as `UPDATE 1`.
    ///
    /// Inside a block that tag promises nothing until the commit is acknowledged, so it is sent at
    /// once, which is R2's exception. With early results, later rows need not wait for what the write
    /// read either, provided that it went nowhere but into the transaction's own writes.
    #[inline]
    pub(super) fn note_bare_tag(&mut self) {
        if self.block != Block::Open {
            return;
        }
        // A reply that has not taken its ticket yet needs the reads so far.
        let is_contained = self.reveals == Reveals::Nothing
            && !self.cx.session.statement.had_side_effects
            && !self.cx.env.is_seeded();
        if is_contained { self.cx.txn.defer_reads() } else { self.cx.txn.keep_reads() }
    }
}

impl Context {
    /// Covers all that a value in this session may have been made from. Other sessions' replies do
    /// not wait for that, so they must not be able to see the value before this is ready.
    pub(crate) fn ticket_for_others(&mut self) -> Ticket {
        let mut ticket = self.session.earlier_replies.clone();
        ticket.cover_durability_of(&self.session.owed.ticket);
        if self.transaction.is_open {
            ticket.cover_durability_of(&self.txn.ticket());
        }
        ticket
    }
}
