//! Making a session, and the settings that its client is kept told of.

use std::net::SocketAddr;
use std::sync::Arc;

use ledgerline_catalog::{Database, Role};
use ledgerline_catalog::{DatabaseId, EngineResult, Privileges, ScramVerifier};
use ledgerline_engine::Isolation;
use ledgerline_log::Epoch;
use ledgerline_value::{Result, bail, datetime};
use ring::hmac;

use super::{Block, Session, Severity, SharedState, State};
use crate::Context;
use crate::settings::table::REPORTED;

#[derive(Default)]
pub(super) struct Reported {
    /// The settings' version, and whether this node was a standby.
    as_of: Option<(u64, bool)>,
    pub values: [Option<Box<str>>; REPORTED.len()],
    /// How many values have been reported.
    pub count: u64,
}

/// What a role's sessions in a database begin with. A later value overrides an earlier one.
pub(crate) fn stored_settings<'c>(
    database: &'c Database,
    role: &'c Role,
) -> impl Iterator<Item = &'c (String, String)> {
    let in_database = database.role_settings.get(&role.oid).into_iter().flatten();
    database.settings.iter().chain(&role.settings).chain(in_database)
}

/// Whether a stored setting is a time zone that only a machine's files had, as release 0.3.0 allowed.
pub(crate) fn is_unknown_zone((name, value): &(String, String)) -> bool {
    name.eq_ignore_ascii_case("TimeZone") && ledgerline_value::TimeZone::parse(value).is_err()
}

impl Session {
    /// It can do nothing, and takes no connection slot, until [`Session::log_in`].
    pub fn new(node: &Arc<SharedState>, address: Option<SocketAddr>) -> Session {
        Self::with_pid(node, None, address)
    }

    /// The same for a session that may have had a pid on another node.
    pub fn with_pid(
        node: &Arc<SharedState>,
        pid: Option<i32>,
        address: Option<SocketAddr>,
    ) -> Session {
        let backend = node.new_backend(pid, address);
        let txn = backend.client.begin(Isolation::ReadCommitted);
        Session {
            cx: Context::new(txn, State::new(node.clone(), backend)),
            block: Block::None,
            refusals: Default::default(),
            savepoints: Vec::new(),
            statements_run: 0,
            is_in_pipeline: false,
            reveals: super::Reveals::Nothing,
            revealed_catalog: 0,
            text: None,
            is_active: false,
            wait_ended_by: None,
            reported: Reported::default(),
            proven: None,
        }
    }

    /// `None` if the role does not exist or has no password. Fails with 57P03 on a node that
    /// cannot serve, which sends a client on to its next host.
    pub async fn verifier(&mut self, user: &str) -> Result<Option<ScramVerifier>> {
        self.catch_up_with_roles().await?;
        Ok(self.cx.catalog.role_named(user).and_then(|role| role.verifier.clone()))
    }

    pub(super) async fn catch_up_with_roles(&mut self) -> Result<()> {
        // A replica may not yet have a new password, or the revocation of an old one (R10).
        self.cx.txn.client().admit_requests().await;
        self.cx.session.node.engine.wait_until_readable().await.sql()?;
        self.cx.begin();
        let refreshed = self.cx.refresh_catalog().await;
        self.cx.roll_back();
        refreshed.map(drop)
    }

    /// Whether there is such a role. Call after [`Session::verifier`].
    pub fn knows_role(&self, name: &str) -> bool {
        self.cx.catalog.role_named(name).is_some()
    }

    /// What to show a stranger as the salt of a name that has no password. Call after [`Session::verifier`].
    pub fn decoy_salt(&self, user: &str) -> Option<[u8; 16]> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.cx.catalog.first_database().decoy_key?);
        hmac::sign(&key, user.as_bytes()).as_ref().first_chunk().copied()
    }

    /// Call once the client has proved that it is `user`.
    pub async fn log_in(
        &mut self,
        user: &str,
        database: &str,
        settings: &[(String, String)],
    ) -> Result<()> {
        // A client can take its time over the exchange, and the role may be locked meanwhile.
        let proven = self.cx.catalog.role_named(user).and_then(|role| role.verifier.clone());
        let is_changed = self.verifier(user).await? != proven;
        let valid_until = self.cx.catalog.role_named(user).and_then(|role| role.valid_until);
        // The end belongs to the stored password.
        let is_overridden = self.cx.session.node.archive_superuser().is_some_and(|it| it == user);
        let valid_until = valid_until.filter(|_| !is_overridden);
        if is_changed || valid_until.is_some_and(|until| until < datetime::now()) {
            bail!(INVALID_PASSWORD, "password authentication failed for user \"{user}\"");
        }
        self.cx.session.node.engine.confirm_readable().await.sql()?;
        self.proven = self.cx.catalog.role_named(user).cloned();
        let proven_role = self.proven.as_ref().map(|role| role.oid);
        let id = self.cx.catalog.find_database(database)?.id;
        let epoch = self.begin_entering(id).await?;
        let cx = &mut self.cx;
        let catalog = cx.catalog.clone();
        let Some(role) = proven_role.and_then(|oid| catalog.role(oid)).filter(|role| role.login)
        else {
            bail!(
                INVALID_AUTHORIZATION_SPECIFICATION,
                "role \"{user}\" is not permitted to log in"
            );
        };
        if catalog.database().name != database {
            bail!(INVALID_CATALOG_NAME, "database \"{database}\" has just been renamed");
        } else if catalog.database().refuses_connections {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "database \"{database}\" is not currently accepting connections"
            );
        }
        let database = catalog.database();
        catalog.require(role.oid, &**database, Privileges::CONNECT)?;
        if cx.session.replication.takes_commands {
            crate::replication::require_right(&catalog, role.oid)?;
        }
        cx.session.node.admit(&cx.session.backend, role, database)?;

        cx.session.login_role = role.oid;
        cx.note_role_taken(role.oid);
        cx.session.settings.set_roles(role.oid, None, false)?;
        // In another zone the session would store other times. A superuser gets in, to fix the setting.
        let is_zone = |name: &str| name.eq_ignore_ascii_case("TimeZone");
        if let Some(zone) = stored_settings(database, role).filter(|it| is_zone(&it.0)).last()
            && is_unknown_zone(zone)
            && !role.superuser
            && !settings.iter().any(|(name, _)| is_zone(name))
        {
            let error = ledgerline_value::error!(
                INVALID_PARAMETER_VALUE,
                "the stored time zone \"{}\" is not known",
                zone.1
            );
            return Err(error.with_hint("Set another with ALTER DATABASE or ALTER ROLE."));
        }
        for (name, value) in stored_settings(database, role) {
            if let Err(error) = cx.assign_setting(name, Some(value), false).await {
                cx.session.notice(Severity::Warning, error);
            }
        }
        for (name, value) in settings {
            cx.set_setting(name, Some(value), false).await?;
        }
        // It would hold only for the login's own transaction.
        if settings.iter().any(|(name, _)| name.eq_ignore_ascii_case("transaction_isolation"))
            && cx.transaction.modes.isolation != cx.session.settings.default_modes.isolation
        {
            return Err(crate::settings::isolation_set_too_late());
        }
        self.finish_entering(epoch).await?;
        self.cx.session.settings.finish_login();
        Ok(())
    }

    /// Begins a transaction that keeps a database from being dropped until others can see the session in it.
    pub(super) async fn begin_entering(&mut self, id: DatabaseId) -> Result<Option<Epoch>> {
        if id != DatabaseId::FIRST {
            // The reading must outlast a login that times out, or a large catalog would never be read.
            let node = self.cx.session.node.clone();
            tokio::spawn(async move { node.read_catalog(id).await }).await.ok();
        }
        self.enter_database(id);
        let cx = &mut self.cx;
        cx.begin();
        let epoch = cx.txn.epoch();
        cx.hold_database().await?;
        cx.peek_at_catalog().await?;
        cx.session.has_seen_writer = !cx.is_standby();
        Ok(epoch)
    }

    /// Ends that transaction, which began in `epoch`.
    pub(super) async fn finish_entering(&mut self, epoch: Option<Epoch>) -> Result<()> {
        let cx = &mut self.cx;
        cx.commit().await?;
        // A lock from before this node became the writer keeps nobody out.
        cx.begin();
        if cx.txn.epoch() != epoch {
            cx.hold_database().await?;
        }
        cx.roll_back();
        self.note_catalog_revealed();
        self.note_login();
        Ok(())
    }
}

impl Reported {
    /// Whether the client has been told all that it must be.
    pub fn is_current(&self, cx: &Context) -> bool {
        self.as_of == Some((cx.session.settings.version(), cx.is_standby()))
    }

    #[inline]
    pub fn update(&mut self, cx: &Context, mut report: impl FnMut(&str, &str)) {
        let now = Some((cx.session.settings.version(), cx.is_standby()));
        if std::mem::replace(&mut self.as_of, now) == now {
            return;
        }
        for (name, told) in REPORTED.into_iter().zip(&mut self.values) {
            let value = cx.setting(name).unwrap_or_default();
            if told.as_deref() != Some(&value) {
                report(name, &value);
                *told = Some(value.into());
                self.count += 1;
            }
        }
    }
}
