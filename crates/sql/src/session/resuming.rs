//! Making a session again from the [state](super::moved_state) that it had on another node.
//!
//! This is no second login. `VALID UNTIL` and `CONNECTION LIMIT` concern only new sessions, as in PostgreSQL.
//! But a session between two nodes is in no `pg_stat_activity`, so whoever locks a role out and then ends its
//! sessions would miss it. It is therefore refused if its role has changed, or may no longer connect.

use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{EngineResult, Privileges};
use ledgerline_value::{Oid, Result, SqlError, error, state};
use pg_query::NodeEnum;

use super::moved_state::{
    Login, MovedStatement, SEEN_AHEAD, SEQUENCES, STATEMENT, SessionTicket, decode,
};
use super::{Session, Statement, cannot_move};
use crate::settings::table::REPORTED;
use crate::statement::plan_cache::statement::inner;

const ROLE_HAS_CHANGED: &str = "its password or its role has changed";
const DROPPED: &str = "its database has been dropped";

/// Why a node does not take a session up, by what its gateway does next.
#[derive(Debug)]
pub enum Refusal {
    /// The gateway tries again, here or on another node.
    Passing(SqlError),
    /// The session ends. The text completes "it cannot move because …".
    Lasting(String),
}

impl From<SqlError> for Refusal {
    fn from(error: SqlError) -> Self {
        match error.state {
            state::DATABASE_DROPPED => DROPPED.into(),
            code if code.is_passing() => Self::Passing(error),
            _ => Self::Lasting(format!(
                "its next node failed with {}: {}",
                error.state, error.message
            )),
        }
    }
}

impl From<&str> for Refusal {
    fn from(reason: &str) -> Self {
        Self::Lasting(reason.into())
    }
}

impl Refusal {
    /// Gives the error for the gateway, which tries again after 57P03 and after nothing else.
    pub fn into_error(self) -> SqlError {
        match self {
            Self::Passing(cause) => {
                error!(CANNOT_CONNECT_NOW, "a session cannot move here just now ({})", cause.state)
            }
            Self::Lasting(reason) => cannot_move(&reason),
        }
    }
}

impl Session {
    /// Takes up a session from its `ticket`, whose signature must have been checked, and from the other
    /// `parts` of its state. Nothing that its client is then told has to wait. After an error the session
    /// must be dropped.
    pub async fn resume(&mut self, ticket: &[u8], parts: &[(&[u8], &[u8])]) -> Result<(), Refusal> {
        self.redeem(decode(ticket)?).await?;
        self.cx.begin();
        self.cx.peek_at_catalog().await?;
        for &(key, value) in parts {
            match key {
                SEQUENCES => self.cx.session.drawn = decode::<Vec<_>>(value)?.into_iter().collect(),
                SEEN_AHEAD => {
                    let ids: Vec<u64> = decode(value)?;
                    self.backend().client.counters_seen_ahead().lock().extend(ids);
                }
                [STATEMENT, name @ ..] => {
                    let name = str::from_utf8(name).or(Err("its state is malformed"))?;
                    // The unnamed statement has nearly always run already. A Bind for it would fail clearly.
                    if !self.prepare_again(name, &decode(value)?).await? && !name.is_empty() {
                        let reason =
                            format!("its prepared statement \"{name}\" would change its meaning");
                        return Err(Refusal::Lasting(reason));
                    }
                }
                _ => {}
            }
        }
        self.cx.roll_back();
        self.note_catalog_revealed();
        // If this wait failed in the outbox, it would end the session as if a transaction had been lost.
        let clearance = self.take_clearance();
        Ok(self.backend().interruptible(clearance.ticket.wait()).await?.sql()?)
    }

    /// Checks a ticket against the newest roles, and gives the session its database, roles and settings.
    async fn redeem(&mut self, mut ticket: SessionTicket) -> Result<(), Refusal> {
        self.catch_up_with_roles().await?;
        self.cx.session.node.engine.confirm_readable().await.sql()?;
        self.cx.catalog.database_with(ticket.database).ok_or(DROPPED)?;
        let epoch = self.begin_entering(ticket.database).await?;
        let (catalog, cx) = (self.cx.catalog.clone(), &mut self.cx);
        let role = catalog.role(ticket.login.role).filter(|role| Login::of(role) == ticket.login);
        let (role, database) = (role.ok_or(ROLE_HAS_CHANGED)?, catalog.database());
        let (session_role, chosen_role) = ticket.settings.roles();
        let is_another = |(&oid, &lap)| catalog.role(oid).is_some_and(|role| role.lap != lap);
        if chosen_role.is_some_and(|chosen| !catalog.is_member_of(session_role, chosen))
            || ticket.roles_taken.iter().any(is_another)
        {
            return Err(ROLE_HAS_CHANGED.into());
        } else if database.refuses_connections
            || catalog.require(role.oid, &**database, Privileges::CONNECT).is_err()
        {
            return Err("its role may no longer connect to its database".into());
        }
        cx.session.node.take_in(&cx.session.backend, role, database)?;
        (cx.session.login_role, self.proven) = (role.oid, Some(role.clone()));
        cx.session.roles_taken.extend(ticket.roles_taken);
        let account = cx.account().clone();
        cx.session.settings.take_moved(ticket.settings, || account.charge())?;
        cx.apply_settings();
        self.reported.values = REPORTED.map(|name| ticket.reported.remove(name));
        Ok(self.finish_entering(epoch).await?)
    }

    /// Says whether the statement has been kept, and means what it did. It fails only if another try may not.
    async fn prepare_again(&mut self, name: &str, moved: &MovedStatement<'_>) -> Result<bool> {
        let Some(meaning) = &moved.meaning else { return Ok(false) };
        // The types that were inferred at first are kept, whatever would be inferred now.
        for types in [&moved.declared, &meaning.param_types] {
            match self.compile_moved(moved, types).await {
                Ok(Some(statement))
                    if self.meaning(&statement).is_some_and(|now| now.keeps(meaning)) =>
                {
                    self.keep_prepared(name, statement, moved.from_sql.is_some())?;
                    let kept = self.cx.session.prepared.get_mut(name);
                    return Ok(kept.map(|kept| kept.created = moved.created).is_some());
                }
                Err(error) if error.state.is_passing() => return Err(error),
                Ok(_) | Err(_) => {}
            }
        }
        Ok(false)
    }

    /// Gives `None` if the text is not that of one statement which could have been prepared so.
    async fn compile_moved(
        &mut self,
        moved: &MovedStatement<'_>,
        types: &[Oid],
    ) -> Result<Option<Arc<Statement>>> {
        let declared = types.iter().map(|&oid| self.declared_type(oid)).collect::<Result<Vec<_>>>();
        let (declared, is_whole) = (declared?, moved.from_sql.is_none());
        let cached = Statement::cached(moved.text, &declared).filter(|_| is_whole);
        if let Some(cached) = cached.filter(|cached| cached.is_current(&self.cx)) {
            return Ok(Some(cached));
        }
        let range = moved.from_sql.map_or(0..moved.text.len(), |(start, end)| start..end);
        let Some(text) = moved.text.get(range.clone()) else { return Ok(None) };
        let mut statements = parse(text)?;
        let tree = match statements.pop().map(|parsed| (parsed.node, parsed.footprint)) {
            _ if !statements.is_empty() => return Ok(None),
            tree if is_whole => tree,
            Some((NodeEnum::PrepareStmt(prepare), footprint)) => {
                Some((inner(&prepare.query)?.clone(), footprint))
            }
            _ => return Ok(None),
        };
        let statement = self.compile((moved.text.into(), range), is_whole, tree, &declared).await?;
        statement.share();
        Ok(Some(statement))
    }
}
