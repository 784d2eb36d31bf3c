//! The session's side of grouped calls: whether it may send one, and what it keeps of one.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_value::{Oid, datetime};

use super::{Block, Session, Statement};
use crate::group::{GroupCall, GroupCalls, Sent, compiled_for};
use crate::statement::plan_cache::statement::names_the_present;
use crate::statement::plan_cache::template::Occurrence;

/// Shows that [`Session::may_group`] has said yes. It holds until the session handles a message in the ordinary way,
/// or the node changes its role.
#[derive(Clone, Copy)]
pub struct MayGroup(());

impl Session {
    #[inline]
    pub fn group_calls(&self) -> GroupCalls {
        self.cx.session.settings.group_calls
    }

    /// The one test of whether a session may use groups: a request that begins now must do nothing but run its
    /// statement, rest on nothing that a group would ignore, and have nothing to tell the client but its result.
    pub fn may_group(&self) -> Option<MayGroup> {
        let state = &self.cx.session;
        let is_lost = |ticket: &ledgerline_engine::Ticket| matches!(ticket.check(), Some(Err(_)));
        let may_group = state.settings.for_groups.allows_groups()
            && self.block == Block::None
            && !self.in_transaction()
            && !self.cx.transaction.is_open
            && self.reported.is_current(&self.cx)
            && state.notices.is_empty()
            && state.temporaries.is_none()
            && state.listener.is_none()
            && !state.is_subscriber
            && !state.replication.takes_commands
            && !is_lost(&state.handed_over)
            && !is_lost(&state.owed.ticket)
            && !state.backend.client.holds_advisory_lock()
            && !state.backend.client.has_lost_session_lock()
            && !state.backend.is_terminated()
            && self.cx.check_region_lag().is_ok();
        may_group.then_some(MayGroup(()))
    }

    /// Gives the prepared statement `name`, if it can run in a group.
    pub fn group_call(&self, _: MayGroup, name: &str) -> Option<GroupCall> {
        self.as_group_call(&self.cx.session.prepared.get(name)?.statement)
    }

    /// Does the same for the text and the types of a Parse, or for a query string, which has no types.
    /// It finds only what this thread has compiled already, and changes nothing.
    pub fn group_text(&self, _: MayGroup, text: &str, types: &[Oid]) -> Option<GroupCall> {
        let declared = types.iter().map(|&oid| self.declared_type(oid).ok());
        let declared = declared.collect::<Option<Vec<_>>>()?;
        if let Some(statement) = Statement::cached(text, &declared) {
            return self.as_group_call(&statement);
        }
        let text = Arc::from(Some(text).filter(|text| !names_the_present(text))?);
        let [occurrence] = &Occurrence::all_in(&self.cx, &text, &declared)[..] else { return None };
        self.as_group_call(&occurrence.instantiate(&self.cx, &*occurrence.template()?)?)
    }

    /// How long a call may take, in its group and then in its reply's wait for storage.
    pub fn group_timeout(&self) -> Option<Duration> {
        self.cx.session.settings.statement_timeout
    }

    /// Call when a group has answered a call, before the session handles a later message. Of several
    /// such calls it needs only the last, and the last that was not [`Sent::Prepared`].
    pub fn note_grouped(&mut self, call: &GroupCall, sent: Sent) {
        let state = &mut self.cx.session;
        for (sequence, value) in state.backend.grouped_draws.lock().drain(..) {
            state.drawn.note(sequence, value);
        }
        if sent != Sent::Prepared {
            state.prepared.remove("");
        }
        // If the connection has no room for it, its next Bind is told that there is none.
        if sent == Sent::Parsed {
            self.keep_prepared("", call.statement.clone(), false).ok();
        }
        self.cx.session.has_seen_writer |= !self.cx.is_standby();
        self.show_grouped(call, false);
    }

    /// Shows a call in `pg_stat_activity`. One that is out in a group counts as an open transaction, which
    /// began no later than its `now()`: readers take the oldest such time as the one up to which all rows are in.
    pub(super) fn show_grouped(&mut self, call: &GroupCall, is_out: bool) {
        self.start_request();
        let (text, now) = (&call.statement.text, Some(self.cx.env.statement_time));
        let mut activity = self.cx.session.backend.activity.lock();
        (activity.state, activity.transaction_started) =
            if is_out { ("active", now) } else { ("idle", None) };
        (activity.state_changed, activity.has_failed) = (now, false);
        if is_out {
            activity.query_started = now;
        }
        if !self.text.as_ref().is_some_and(|known| Arc::ptr_eq(known, text)) {
            self.text = Some(text.clone()).filter(|text| text.len() <= super::MAX_IDLE_TEXT_BYTES);
            let start = || text[..text.floor_char_boundary(super::MAX_IDLE_TEXT_BYTES)].into();
            activity.query = Some(self.text.clone().unwrap_or_else(start));
        }
    }

    fn as_group_call(&self, statement: &Arc<Statement>) -> Option<GroupCall> {
        let cx = &self.cx;
        if !statement.is_bound() || !statement.is_current(cx) {
            return None;
        }
        let compiled = compiled_for(cx, statement)?;
        let settings = &cx.session.settings;
        let may_modify = || !settings.default_modes.read_only && !cx.cannot_write();
        let is_useful = || {
            settings.group_calls == GroupCalls::Always || !compiled.rests.is_resting(datetime::now)
        };
        (compiled.database == cx.session.tally.database
            && (!compiled.needs.modifies || may_modify())
            && is_useful())
        .then(|| GroupCall { statement: statement.clone(), compiled: compiled.clone() })
    }
}
