//! Telling a gateway a session's state, and making the session again from that on another node.
//!
//! The state is a set of parts, each under a key, so that only what has changed is sent. The
//! [ticket] is signed. The other parts are prepared statements and `currval`'s values,
//! which give no right that the session lacks.

use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_value::{Oid, Result, SqlError, Type, datetime, error};
use pg_query::NodeEnum;
use serde::{Deserialize, Serialize};

use super::requests::Prepared;
use super::ticket::{self, SessionTicket, TicketKey, encode};
use super::{Session, State, Statement};
use crate::Context;
use crate::settings::SettingsStamp;
use crate::statement::plan_cache::statement::inner;

const TICKET: &[u8] = b"t";
const SEQUENCES: &[u8] = b"q";
/// A statement's key is this and its name.
const STATEMENT: u8 = b's';

/// What a session's gateway has been told.
pub struct Told {
    user: String,
    /// This is derived at the login, so no later ticket outlives the password that was proved.
    key: Option<TicketKey>,
    ticket: Option<TicketStamp>,
    unnamed: Option<Arc<Statement>>,
    sequences: Vec<((Oid, u32), i64)>,
}

/// Tells whether a ticket has to be replaced.
struct TicketStamp {
    settings: SettingsStamp,
    roles_taken: usize,
    reports: u64,
    renew_at: i64,
}

#[derive(Serialize, Deserialize)]
struct MovedStatement<'a> {
    text: &'a str,
    /// If `PREPARE` made it, this is where that is in `text`.
    from_sql: Option<(usize, usize)>,
    created: i64,
    declared: Vec<Oid>,
    /// This is `None` if no other node could give the statement the same meaning.
    meaning: Option<Meaning>,
}

/// What a client relies on in a statement that it has prepared.
#[derive(PartialEq, Serialize, Deserialize)]
struct Meaning {
    param_types: Vec<Oid>,
    /// A hash of the columns' names and types.
    columns: u64,
    /// The time zone and the order of dates, if a literal depends on them.
    literals: Option<(String, bool)>,
}

/// Makes the error that ends a session which cannot follow its writer or leave its node.
pub fn cannot_move(reason: &str) -> SqlError {
    error!(ADMIN_SHUTDOWN, "terminating connection because its session cannot move to another node")
        .with_detail(format!("It cannot move because {reason}."))
        .with_hint("Connect again. Nothing that was sent since the last reply has run.")
}

impl Session {
    /// Call once the session has logged in or resumed. `bearer` names the gateway and the session.
    pub fn begin_telling(&mut self, bearer: &[u8]) -> Told {
        self.cx.session.prepared.start_counting_changes();
        Told {
            user: self.proven.as_ref().map(|role| role.name.clone()).unwrap_or_default(),
            key: (self.proven.take())
                .and_then(|role| TicketKey::derive(&self.cx.catalog, &role, bearer)),
            ticket: None,
            unnamed: self.cx.session.prepared.get("").map(|unnamed| unnamed.statement.clone()),
            sequences: self.cx.session.drawn.values().collect(),
        }
    }

    /// Says why a session that is between transactions cannot move, if it cannot.
    ///
    /// Every field is named here, so whoever adds one must say whether it moves, ties or is of no account.
    #[inline]
    pub fn tie(&self, told: &Told) -> Option<&'static str> {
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
            (told.key.is_none(), "the volume had no key for tickets when it logged in"),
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
                && datetime::now() < stamp.renew_at
        };
        if !told.ticket.as_ref().is_some_and(is_current) {
            tell(TICKET, self.issue_ticket(told).as_deref());
        }
        if !state.drawn.values().eq(told.sequences.iter().copied()) {
            told.sequences.clear();
            told.sequences.extend(state.drawn.values());
            tell(SEQUENCES, Some(&encode(&told.sequences)));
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

    #[cold]
    fn issue_ticket(&self, told: &mut Told) -> Option<Vec<u8>> {
        let (state, now) = (&self.cx.session, datetime::now());
        told.ticket = Some(TicketStamp {
            settings: state.settings.stamp(),
            roles_taken: state.roles_taken.len(),
            reports: self.reported.count,
            renew_at: now + ticket::LIFE / 3,
        });
        Some(told.key.as_ref()?.sign(&SessionTicket {
            user: told.user.clone(),
            database: self.cx.catalogs.database(),
            expires: now + ticket::LIFE,
            settings: state.settings.to_moved(),
            roles_taken: state.roles_taken.iter().map(|(&oid, &lap)| (oid, lap)).collect(),
            reported: self.reported.values.to_vec(),
        }))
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

    fn meaning(&self, statement: &Statement) -> Option<Meaning> {
        let env = &self.cx.env;
        let literals = match statement.moment() {
            Some(moment) if moment.reads_clock() || !moment.is_present(env) => return None,
            Some(_) => Some((env.time_zone.to_string(), env.day_first)),
            None => None,
        };
        let mut columns = xxhash_rust::xxh3::Xxh3Default::new();
        for column in statement.columns().unwrap_or_default() {
            columns.update(&encode(&(&column.name, column.ty.oid(), column.typmod)));
        }
        let param_types = statement.param_types.iter().map(Type::oid).collect();
        Some(Meaning { param_types, columns: columns.digest(), literals })
    }

    /// Logs in with the ticket among `parts`, as [`Session::log_in`] would with a password, and takes
    /// up the rest of the state. After an error the session must be dropped.
    pub async fn resume(&mut self, bearer: &[u8], parts: &[(&[u8], &[u8])]) -> Result<()> {
        let part = |wanted| parts.iter().find(|(key, _)| *key == wanted).map(|&(_, value)| value);
        let ticket = self.redeem(bearer, part(TICKET).unwrap_or_default()).await?;

        let account = self.cx.account().clone();
        let state = &mut self.cx.session;
        state.settings.take_moved(ticket.settings, || account.charge())?;
        state.roles_taken.extend(ticket.roles_taken);
        self.cx.confirm_same_roles()?;
        self.cx.apply_settings();
        for (told, value) in self.reported.values.iter_mut().zip(ticket.reported) {
            *told = value;
        }
        if let Some(sequences) = part(SEQUENCES) {
            self.cx.session.drawn = postcard::from_bytes::<Vec<_>>(sequences)
                .map_err(|_| cannot_move("its state is malformed"))?
                .into_iter()
                .collect();
        }

        self.cx.begin();
        self.cx.peek_at_catalog().await?;
        for (key, value) in parts {
            let Some(name) = key.strip_prefix(&[STATEMENT]) else { continue };
            let (Ok(name), Ok(moved)) = (str::from_utf8(name), postcard::from_bytes(value)) else {
                return Err(cannot_move("its state is malformed"));
            };
            // The unnamed statement has nearly always run already. A Bind for it would fail clearly.
            if self.prepare_again(name, &moved).await.is_none() && !name.is_empty() {
                let reason = format!("its prepared statement \"{name}\" would change its meaning");
                return Err(cannot_move(&reason));
            }
        }
        self.cx.roll_back();
        self.note_catalog_revealed();
        Ok(())
    }

    /// Checks a ticket against the newest roles, and logs in as its role.
    async fn redeem(&mut self, bearer: &[u8], signed: &[u8]) -> Result<SessionTicket> {
        let void = || cannot_move(ticket::VOID);
        let user = ticket::claimed_user(signed).ok_or_else(void)?;
        self.verifier(user).await?;
        let catalog = self.cx.catalog.clone();
        let role = catalog.role_named(user).ok_or_else(void)?;
        let key = TicketKey::derive(&catalog, role, bearer).ok_or_else(void)?;
        let ticket = key.open(signed, datetime::now()).map_err(cannot_move)?;
        let (session_role, chosen_role) = ticket.settings.roles();
        if chosen_role.is_some_and(|chosen| !catalog.is_member_of(session_role, chosen)) {
            return Err(void());
        }
        let database = catalog.databases().find(|database| database.id == ticket.database);
        let database = database.ok_or_else(|| cannot_move("its database has been dropped"))?;
        self.log_in(user, &database.name, &[]).await?;
        // The login has looked at the catalog again.
        if self.proven.as_deref() != Some(&**role) || self.cx.catalogs.database() != ticket.database
        {
            return Err(void());
        }
        Ok(ticket)
    }

    /// Gives `None` unless the statement has been kept, and means what it did.
    async fn prepare_again(&mut self, name: &str, moved: &MovedStatement<'_>) -> Option<()> {
        let meaning = moved.meaning.as_ref()?;
        // The types that were inferred at first are kept, whatever would be inferred now.
        for types in [&moved.declared, &meaning.param_types] {
            if let Some(statement) = self.compile_moved(moved, types).await
                && self.meaning(&statement).as_ref() == Some(meaning)
            {
                self.keep_prepared(name, statement, moved.from_sql.is_some()).ok()?;
                self.cx.session.prepared.get_mut(name)?.created = moved.created;
                return Some(());
            }
        }
        None
    }

    async fn compile_moved(
        &mut self,
        moved: &MovedStatement<'_>,
        types: &[Oid],
    ) -> Option<Arc<Statement>> {
        let declared = types.iter().map(|&oid| self.declared_type(oid)).collect::<Result<Vec<_>>>();
        let (declared, is_whole) = (declared.ok()?, moved.from_sql.is_none());
        let cached = Statement::cached(moved.text, &declared).filter(|_| is_whole);
        if let Some(cached) = cached.filter(|cached| cached.is_current(&self.cx)) {
            return Some(cached);
        }
        let range = moved.from_sql.map_or(0..moved.text.len(), |(start, end)| start..end);
        let mut statements = parse(moved.text.get(range.clone())?).ok()?;
        let tree = match statements.pop().map(|parsed| (parsed.node, parsed.footprint)) {
            _ if !statements.is_empty() => return None,
            tree if is_whole => tree,
            Some((NodeEnum::PrepareStmt(prepare), footprint)) => {
                Some((inner(&prepare.query).ok()?.clone(), footprint))
            }
            _ => return None,
        };
        let statement = self.compile((moved.text.into(), range), is_whole, tree, &declared).await;
        statement.inspect(Statement::share).ok()
    }
}
