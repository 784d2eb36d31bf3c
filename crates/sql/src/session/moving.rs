//! Telling a gateway a session's [state](super::moved_state), from which another node can
//! [make the session again](super::resuming).

use std::sync::Arc;

use ledgerline_log::prefetch::WorkingSet;
use ledgerline_value::{Oid, SqlError, Type, error};

use super::moved_state::{
    Login, Meaning, MovedStatement, SEEN_AHEAD, SEQUENCES, STATEMENT, SessionTicket, TICKET, encode,
};
use super::requests::Prepared;
use super::{Session, State, Statement};
use crate::Context;
use crate::settings::SettingsStamp;
use crate::settings::table::REPORTED;

/// What a session's gateway has been told.
pub struct Told {
    /// This is taken at the login, so no later ticket outlives the password that was proved.
    login: Login,
    ticket: Option<TicketStamp>,
    unnamed: Option<Arc<Statement>>,
    sequences: Vec<((Oid, u32), i64)>,
    seen_ahead: Vec<u64>,
}

/// Tells whether a ticket has to be replaced.
struct TicketStamp {
    settings: SettingsStamp,
    roles_taken: usize,
    reports: u64,
}

impl Told {
    /// Has the ticket told again, so that it can be signed with a newer key.
    pub fn forget_ticket(&mut self) {
        self.ticket = None;
    }
}

/// Makes the error that ends a session which cannot follow its writer or leave its node.
pub fn cannot_move(reason: &str) -> SqlError {
    error!(ADMIN_SHUTDOWN, "terminating connection because its session cannot move to another node")
        .with_detail(format!("It cannot move because {reason}."))
        .with_hint("Connect again. Nothing that was sent since the last reply has run.")
}

impl Session {
    /// Call once the session has logged in or resumed.
    pub fn begin_telling(&mut self) -> Told {
        self.cx.session.prepared.start_counting_changes();
        Told {
            login: self.proven.take().as_deref().map(Login::of).unwrap_or_default(),
            seen_ahead: self.counters_seen_ahead(),
            ticket: None,
            unnamed: self.cx.session.prepared.get("").map(|unnamed| unnamed.statement.clone()),
            sequences: self.cx.session.drawn.values().collect(),
        }
    }

    /// Has the cancel that has been raised strike the request at hand, which it has overtaken on a link.
    pub fn keep_cancel(&mut self) {
        self.wait_ended_by = Some(super::Interrupt::Cancel);
    }

    /// Says why a session that is between transactions cannot move, if it cannot.
    ///
    /// Every field is named here, so whoever adds one must say whether it moves, ties or is of no account.
    #[inline]
    pub fn tie(&self) -> Option<&'static str> {
        let Session {
            cx,
            // This moves.
            reported: _,
            // These end with the transaction or the request.
            block: _,
            refusals: _,
            savepoints: _,
            statements_run: _,
            is_in_pipeline: _,
            reveals: _,
            text: _,
            is_active: _,
            wait_ended_by: _,
            // These concern one node, and the next has its own.
            revealed_catalog: _,
            proven: _,
        } = self;
        let Context {
            // These may tie it.
            session,
            env,
            exec,
            // These end with the transaction, or follow from the settings and the database.
            txn: _,
            calls: _,
            transaction: _,
            catalog: _,
            catalogs: _,
            path: _,
        } = cx;
        let State {
            // These may tie it.
            backend,
            portals,
            listener,
            replication,
            temporaries,
            // These move.
            settings: _,
            login_role: _,
            roles_taken: _,
            prepared: _,
            drawn: _,
            // These end with the transaction or the request.
            in_block: _,
            notices: _,
            notice_bytes: _,
            notice_memory: _,
            owed: _,
            reply_timeout: _,
            time_in_group: _,
            terminated: _,
            open: _,
            request: _,
            statement: _,
            // These concern one node, and the next has its own.
            node: _,
            roles_logged: _,
            tally: _,
            handed_over: _,
            earlier_replies: _,
            has_seen_writer: _,
            naming: _,
            written_path: _,
            // Only the node's own sessions have these.
            is_subscriber: _,
            excused_checks: _,
        } = session;
        let client = &backend.client;
        let ties = [
            (
                client.holds_advisory_lock() || client.has_lost_advisory_lock(),
                "it holds an advisory lock",
            ),
            (temporaries.is_some(), "it has made a temporary object"),
            (portals.has_named(), "it has an open cursor"),
            (listener.is_some(), "it listens for notifications"),
            (replication.is_in_use(), "it uses replication"),
            (env.is_seeded(), "it has called setseed()"),
            (exec.verifying.is_some(), "it is verifying a table"),
        ];
        ties.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }

    /// Gives `tell` each part of the state that has changed, or `None` for one that is gone. Call it
    /// only between transactions, and send the parts after the replies so far.
    #[inline]
    pub fn tell(&mut self, told: &mut Told, mut tell: impl FnMut(&[u8], Option<&[u8]>)) {
        let state = &self.cx.session;
        let is_current = |stamp: &TicketStamp| {
            state.settings.has_stamp(&stamp.settings)
                && stamp.roles_taken == state.roles_taken.len()
                && stamp.reports == self.reported.count
        };
        if !told.ticket.as_ref().is_some_and(is_current) {
            tell(TICKET, Some(&self.write_ticket(told)));
        }
        if !state.drawn.values().eq(told.sequences.iter().copied()) {
            told.sequences.clear();
            told.sequences.extend(state.drawn.values());
            tell(SEQUENCES, Some(&encode(&told.sequences)));
        }
        let seen_ahead = self.counters_seen_ahead();
        if seen_ahead != told.seen_ahead {
            told.seen_ahead = seen_ahead;
            tell(SEEN_AHEAD, Some(&encode(&told.seen_ahead)));
        }
        let unnamed = state.prepared.get("");
        let statement = unnamed.map(|unnamed| &unnamed.statement);
        if statement.map(Arc::as_ptr) != told.unnamed.as_ref().map(Arc::as_ptr) {
            told.unnamed = statement.cloned();
            tell(&[STATEMENT], unnamed.map(|unnamed| self.describe(unnamed)).as_deref());
        }
        if let Some(changes) = self.cx.session.prepared.take_changes() {
            let key = |name: &str| [&[STATEMENT], name.as_bytes()].concat();
            for name in &changes.removed {
                tell(&key(name), None);
            }
            for name in &changes.added {
                tell(&key(name), Some(&self.describe(&self.cx.session.prepared[name])));
            }
        }
    }

    /// Lists what [`Session::tell`] and [`Session::tie`] read if nothing has changed.
    pub fn add_told_working_set(&self, set: &mut WorkingSet) {
        let state = &self.cx.session;
        set.add(&self.reported.count);
        set.add(&self.cx.exec.verifying);
        set.add(&state.roles_taken);
        set.add(&state.drawn);
        set.add(&state.temporaries);
        set.add(&state.portals);
        set.add_start(&state.replication);
        state.prepared.add_working_set(set);
    }

    #[inline]
    fn counters_seen_ahead(&self) -> Vec<u64> {
        let mut ids =
            Vec::from_iter(self.backend().client.counters_seen_ahead().lock().iter().copied());
        ids.sort_unstable();
        ids
    }

    #[cold]
    fn write_ticket(&self, told: &mut Told) -> Vec<u8> {
        let state = &self.cx.session;
        told.ticket = Some(TicketStamp {
            settings: state.settings.stamp(),
            roles_taken: state.roles_taken.len(),
            reports: self.reported.count,
        });
        let reported = REPORTED.into_iter().zip(&self.reported.values);
        encode(&SessionTicket {
            login: told.login,
            database: self.cx.catalogs.database(),
            settings: state.settings.to_moved(),
            roles_taken: state.roles_taken.iter().map(|(&oid, &lap)| (oid, lap)).collect(),
            reported: reported
                .filter_map(|(name, value)| Some((name.into(), value.clone()?)))
                .collect(),
        })
    }

    fn describe(&self, Prepared { statement, from_sql, created, .. }: &Prepared) -> Vec<u8> {
        let range = &statement.label.range;
        encode(&MovedStatement {
            text: &statement.text,
            from_sql: from_sql.then_some((range.start, range.end)),
            created: *created,
            declared: statement
                .declared
                .iter()
                .map(|ty| ty.as_ref().map_or(0, Type::oid))
                .collect(),
            meaning: self.meaning(statement),
        })
    }

    pub(super) fn meaning(&self, statement: &Statement) -> Option<Meaning> {
        let env = &self.cx.env;
        let literals = match statement.moment() {
            _ if statement.has_renamed_labels(&self.cx) => return None,
            Some(moment) if moment.reads_clock() || !moment.is_present(env) => return None,
            Some(_) => Some((env.time_zone.to_string(), env.day_first)),
            // A template does not record whether the literals that it was given depend on these.
            None if statement.has_literals_read_as_in(&self.cx) => {
                Some((env.time_zone.to_string(), env.day_first))
            }
            None => None,
        };
        let mut columns = xxhash_rust::xxh3::Xxh3Default::new();
        for column in statement.columns().unwrap_or_default() {
            columns.update(&encode(&(&column.name, column.ty.oid(), column.typmod)));
        }
        let param_types = statement.param_types.iter().map(Type::oid).collect();
        Some(Meaning { param_types, columns: columns.digest(), literals })
    }
}
