//! What a session keeps up while a group runs its calls in its stead.

use ledgerline_engine::Ticket;
use ledgerline_log::prefetch::WorkingSet;
use tokio::time::Instant;

use super::{Clearance, Interrupt, Session};
use crate::group::GroupCall;

impl Session {
    /// Lists the little of the session that a grouped call touches, so that the connection can prefetch it.
    pub fn add_grouped_working_set(&self, set: &mut WorkingSet) {
        let state = &self.cx.session;
        set.add(&state.backend);
        set.add(&state.handed_over);
        set.add(&state.earlier_replies);
        set.add(&state.settings.statement_timeout);
        set.add(&self.cx.env.statement_time);
        set.add(&self.text);
        set.add(&self.wait_ended_by);
    }

    /// Call as calls go to a group. It discards a cancel that came while the session was idle, and gives
    /// the ticket of the session's earlier commits. The calls must not run if that has failed (R2).
    #[inline]
    pub fn begin_grouped(&mut self, first: &GroupCall) -> Ticket {
        self.show_grouped(first, true);
        let state = &mut self.cx.session;
        if self.wait_ended_by.is_none() {
            state.backend.forget_cancel();
        }
        if state.handed_over.check() == Some(Ok(())) {
            state.handed_over = Ticket::default();
        }
        state.handed_over.clone()
    }

    /// Gives what the replies of calls that a group has answered must wait for (R2). `ticket` is the
    /// group's, and their `statement_timeout` counts from `began`.
    #[inline]
    pub fn clear_grouped(&mut self, ticket: Ticket, has_commit: bool, began: Instant) -> Clearance {
        let state = &mut self.cx.session;
        state.earlier_replies.cover_durability_of(&ticket);
        if has_commit {
            state.handed_over = ticket.for_durability();
        }
        Clearance {
            ticket: if has_commit { ticket } else { ticket.for_observer() },
            has_commit,
            follows_commit: has_commit,
            deadline: state.settings.statement_timeout.map(|limit| began + limit),
            is_canceled: false,
        }
    }

    /// Call when the next request is one that has left its group. A cancel that came meanwhile was for it, and
    /// the time since it `began` to wait for its rows counts against its `statement_timeout`.
    pub fn resume_ungrouped(&mut self, began: Instant) {
        self.cx.session.time_in_group = began.elapsed();
        // A gateway may take the request elsewhere, so it need not run here.
        let mut activity = self.cx.session.backend.activity.lock();
        (activity.state, activity.transaction_started) = ("idle", None);
        drop(activity);
        if self.backend().check_interrupt().is_err() {
            self.wait_ended_by = Some(Interrupt::Cancel);
        }
    }
}
