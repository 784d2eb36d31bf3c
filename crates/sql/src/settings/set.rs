//! `SET`, `RESET` and `SHOW`, with the settings that are more than a stored value.

use std::time::Duration;

use ledgerline_catalog::EngineResult;
use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::ResultColumn;
use ledgerline_value::text_search::Config;
use ledgerline_value::{Result, SqlError, Type, Value, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{DefElem, Node, VariableSetKind, VariableSetStmt, a_const::Val};

use super::table;
use super::table::{DEFINITIONS, Kind, on_off};
use crate::Context;
use crate::session::Severity;
use crate::statement::plan_cache::statement::column;
use crate::statement::scalar::Scalar;

/// How long `SET ledgerline.min_lsn` waits for its position. A replica that lags by more than this
/// refuses reads anyway.
const MIN_LSN_WAIT: Duration = Duration::from_secs(1);

impl Context {
    pub(crate) async fn set(&mut self, set: &VariableSetStmt) -> Result<&'static str> {
        let name = set.name.as_str();
        if !self.session.in_block
            && self.session.request.call_depth == 0
            && (set.is_local || matches!(name, "TRANSACTION" | "TRANSACTION SNAPSHOT"))
        {
            let what = if set.is_local { "LOCAL" } else { "TRANSACTION" };
            let warning = error!(
                NO_ACTIVE_SQL_TRANSACTION,
                "SET {what} can only be used in transaction blocks"
            );
            self.session.notice(Severity::Warning, warning);
        }
        match set.kind() {
            VariableSetKind::VarSetValue => {
                let value = match &set.args[..] {
                    [offset @ Node { node: Some(NodeEnum::TypeCast(_)) }] => {
                        self.hours_of(offset)?
                    }
                    arguments => joined(name, arguments)?,
                };
                self.set_setting(name, Some(&value), set.is_local).await?
            }
            VariableSetKind::VarSetCurrent => {
                self.set_setting(name, Some(&self.setting(name)?), set.is_local).await?
            }
            VariableSetKind::VarSetDefault | VariableSetKind::VarReset => {
                self.set_setting(name, None, set.is_local).await?
            }
            VariableSetKind::VarResetAll => self.session.settings.reset_all()?,
            _ if name == "TRANSACTION" => self.set_modes(&set.args)?,
            _ if name == "TRANSACTION SNAPSHOT" && !set.is_local => {
                self.import_snapshot(&joined(name, &set.args)?)?
            }
            _ if name == "SESSION CHARACTERISTICS" => {
                for (name, value) in modes(&set.args) {
                    self.set_setting(&format!("default_{name}"), Some(&value), set.is_local)
                        .await?;
                }
            }
            _ => return Err(SqlError::unsupported(format!("SET {name}"))),
        }
        self.apply_settings();
        let resets = matches!(set.kind(), VariableSetKind::VarReset | VariableSetKind::VarResetAll);
        Ok(if resets { "RESET" } else { "SET" })
    }

    /// Evaluates the interval in `SET TIME ZONE INTERVAL …`, and gives it as a number of hours.
    fn hours_of(&self, interval: &Node) -> Result<String> {
        let offset = Scalar::compile_for_table(self, interval, None, "SET")?.eval_now(self, &[]);
        match offset.transpose()? {
            Some(Value::Interval(it)) if it.months == 0 && it.days == 0 => {
                Ok((it.micros as f64 / 3600e6).to_string())
            }
            _ => {
                bail!(INVALID_PARAMETER_VALUE, "a time zone's interval cannot have days or months")
            }
        }
    }

    /// Fails if only a superuser may change this setting, and the current role is not one.
    pub(crate) fn require_settable(&self, name: &str) -> Result<()> {
        let is_guarded = table::find(name).is_some_and(|it| table::is_for_superusers(it.name));
        if is_guarded && !self.catalog.is_superuser(self.session.role()) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{name}\"");
        }
        Ok(())
    }

    /// Changes a setting if the current role may, or resets it if `value` is `None`. With `local`,
    /// the change lasts only for the transaction.
    pub(crate) async fn set_setting(
        &mut self,
        name: &str,
        value: Option<&str>,
        local: bool,
    ) -> Result<()> {
        self.require_settable(name)?;
        if [table::SLOT_BOUND, table::CLOSED_BY].iter().any(|it| name.eq_ignore_ascii_case(it)) {
            return Err(error!(
                CANT_CHANGE_RUNTIME_PARAM,
                "parameter \"{name}\" cannot be changed now"
            )
            .with_hint("Set it with ALTER DATABASE."));
        }
        self.assign_setting(name, value, local).await
    }

    /// Changes a setting without checking the role, for a value that passed
    /// [`Context::require_settable`] when it was stored.
    pub(crate) async fn assign_setting(
        &mut self,
        name: &str,
        value: Option<&str>,
        local: bool,
    ) -> Result<()> {
        match (table::find(name).map_or(name, |known| known.name), value) {
            (
                name @ ("transaction_isolation"
                | "transaction_read_only"
                | "transaction_deferrable"),
                _,
            ) => {
                let default = self.setting(&format!("default_{name}"))?;
                self.set_mode(name, value.unwrap_or(&default))?;
            }
            (name @ ("role" | "session_authorization"), _) => {
                self.set_role(name, value, local).await?
            }
            ("ledgerline.min_lsn", Some(lsn)) => {
                self.reach(lsn).await?;
                self.session.settings.set(name, value, local)?;
            }
            _ => self.session.settings.set(name, value, local)?,
        }
        self.apply_settings();
        Ok(())
    }

    /// Waits until this node's reads include a position that the client brought from another.
    async fn reach(&mut self, position: &str) -> Result<()> {
        let Ok(lsn) = position.parse() else {
            bail!(
                INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"ledgerline.min_lsn\": \"{position}\""
            );
        };
        if self.transaction.has_queried
            && self.txn.isolation() != ledgerline_engine::Isolation::ReadCommitted
        {
            bail!(ACTIVE_SQL_TRANSACTION, "SET ledgerline.min_lsn must be called before any query");
        }
        // A standby's own LSNs are above its source's, so one of those would pass at once.
        if self.session.node.provenance.get().is_some_and(|it| it.is_standby()) {
            bail!(FEATURE_NOT_SUPPORTED, "ledgerline.min_lsn cannot be used in a standby region");
        }
        let engine = &self.session.node.engine;
        self.session.backend.interruptible(engine.wait_for(lsn, MIN_LSN_WAIT)).await?.map_err(
            |_| {
                error!(
                    CANNOT_CONNECT_NOW,
                    "this node is at {}, and has not reached {lsn}",
                    engine.position()
                )
                .with_hint("Retry, or connect to another node.")
            },
        )
    }

    async fn set_role(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        if self.session.request.definer.is_some() {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "cannot set parameter \"{name}\" within security-definer function"
            );
        }
        if !local {
            self.session.settings.note_plain_set(name)?;
        }
        let login = self.session.login_role;
        let session = self.session.settings.session_role;
        let settings = &mut self.session.settings;
        let wanted = match (name, value) {
            ("role", None) => return settings.set_role(settings.role_at_login(), local),
            ("role", Some("none")) => return settings.set_role(None, local),
            (_, None) => return settings.set_roles(login, settings.role_at_login(), local),
            (_, Some(wanted)) => wanted,
        };
        self.peek_at_catalog().await?;
        let Some(role) = self.catalog.role_named(wanted).map(|role| role.oid) else {
            bail!(INVALID_PARAMETER_VALUE, "role \"{wanted}\" does not exist");
        };
        match name {
            "role" if self.catalog.is_member_of(session, role) => {
                self.note_role_taken(role);
                crate::monitor::log_role_taken(self, role);
                self.session.settings.set_role(Some(role), local)
            }
            "role" => bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set role \"{wanted}\""),
            _ if role == login || self.catalog.is_superuser(login) => {
                self.note_role_taken(role);
                crate::monitor::log_role_taken(self, role);
                self.session.settings.set_roles(role, None, local)
            }
            _ => bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to set session authorization \"{wanted}\""
            ),
        }
    }

    pub(crate) fn set_modes(&mut self, options: &[Node]) -> Result<()> {
        modes(options).try_for_each(|(name, value)| self.set_mode(name, &value))
    }

    fn set_mode(&mut self, name: &str, value: &str) -> Result<()> {
        let definition = table::find(name).ok_or_else(|| table::unrecognized(name))?;
        let old = self.transaction.modes;
        let mut new = self.transaction.modes;
        new.set(name, &definition.normalize(value)?);
        if self.transaction.has_queried && new.isolation != old.isolation {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query"
            );
        } else if self.transaction.has_queried && old.read_only && !new.read_only {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "transaction read-write mode must be set before any query"
            );
        } else if self.transaction.has_savepoint && new.isolation != old.isolation {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction"
            );
        } else if self.transaction.has_savepoint && old.read_only && !new.read_only {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "cannot set transaction read-write mode inside a read-only transaction"
            );
        } else if new.isolation != old.isolation {
            self.txn.set_isolation(new.isolation.in_engine());
        }
        self.transaction.modes = new;
        Ok(())
    }

    /// Brings up to date all that is derived from settings.
    #[inline]
    pub(crate) fn apply_settings(&mut self) {
        if self.exec.applied_settings != self.session.settings.version() {
            self.apply_changed_settings();
        }
    }

    fn apply_changed_settings(&mut self) {
        let session = &mut self.session;
        self.exec.applied_settings = session.settings.version();
        self.env.time_zone = session.settings.time_zone.clone();
        self.env.iso_intervals = session.settings.get("IntervalStyle") == Some("iso_8601");
        self.env.day_first = session.settings.get("DateStyle") == Some("ISO, DMY");
        let config = session.settings.get("default_text_search_config");
        self.env.text_search = config.and_then(|name| Config::named(name).ok()).unwrap_or_default();
        session.backend.client.set_lock_timeout(session.settings.lock_timeout);
        self.txn.set_early_results(session.settings.is_on("ledgerline.early_results"));
        let logs_waits = session.settings.is_on("log_lock_waits");
        let patience = session.settings.get("deadlock_timeout").filter(|_| logs_waits);
        session.backend.activity.lock().logs_waits_after =
            patience.and_then(table::milliseconds).map(Duration::from_millis);
        let application = session.settings.get("application_name").unwrap_or_default();
        if application != session.backend.activity.lock().application.newest {
            let (name, ticket) = (application.to_owned(), self.ticket_for_others());
            self.session.backend.activity.lock().application.set(name, ticket);
        }
        self.resolve_path();
    }

    pub(crate) fn is_standby(&self) -> bool {
        !self.session.node.engine.is_writer()
    }

    /// Whether the session is on a replica, or has come to a gateway's address for replicas.
    pub(crate) fn cannot_write(&self) -> bool {
        self.is_standby() || self.session.backend.client.is_read_only()
    }

    /// Whether the client may take this node for the writer, which it no longer is.
    pub(crate) fn is_on_former_writer(&self) -> bool {
        self.session.has_seen_writer
            && self.is_standby()
            && !self.session.backend.client.is_read_only()
    }

    /// Whether `error` ends the session because it is on a former writer. One whose code would have the
    /// client retry on this connection is replaced.
    pub(crate) fn sends_client_to_writer(&self, error: &mut ledgerline_value::SqlError) -> bool {
        use ledgerline_value::state::{CANNOT_CONNECT_NOW, IO_ERROR, READ_ONLY_SQL_TRANSACTION};
        if !self.is_on_former_writer() {
            return false;
        }
        // Such a node fails a statement before it knows whether that writes.
        let is_stranded = self.session.node.is_stranded.load(std::sync::atomic::Ordering::Relaxed);
        if is_stranded && [CANNOT_CONNECT_NOW, IO_ERROR].contains(&error.state) {
            *error = error!(
                ADMIN_SHUTDOWN,
                "terminating connection because this node is no longer the writer"
            )
            .with_detail(error.message.clone())
            .with_hint("Connect again.");
            return true;
        }
        error.state == READ_ONLY_SQL_TRANSACTION
    }

    /// A setting's value as `SHOW` gives it. Some are not stored, but computed from the session or
    /// the node.
    pub(crate) fn setting(&self, name: &str) -> Result<String> {
        let session = &self.session;
        let settings = &self.session.settings;
        let role_name = |oid| self.catalog.role(oid).map_or("", |role| &role.name);
        let value = match table::find(name).map_or(name, |known| known.name) {
            "transaction_isolation" => self.transaction.modes.isolation.name(),
            "transaction_read_only" => {
                on_off(self.transaction.modes.read_only || self.cannot_write())
            }
            "transaction_deferrable" => on_off(self.transaction.modes.deferrable),
            "lc_collate" => self.catalog.database().collate.name(),
            "lc_ctype" => self.catalog.database().ctype.name(),
            "in_hot_standby" => on_off(self.cannot_write()),
            "is_superuser" => {
                on_off(self.catalog.is_superuser(settings.role.unwrap_or(settings.session_role)))
            }
            "role" => settings.role.map_or("none", role_name),
            "session_authorization" => role_name(settings.session_role),
            "max_connections" => return Ok(session.node.max_connections.to_string()),
            "superuser_reserved_connections" => {
                return Ok(crate::session::SUPERUSER_RESERVED_CONNECTIONS.to_string());
            }
            "ledgerline.epoch" => {
                return Ok(self.txn.epoch().map(|epoch| epoch.0.to_string()).unwrap_or_default());
            }
            "ledgerline.lsn" => return Ok(session.node.engine.position().to_string()),
            _ => settings
                .get(name)
                .or_else(|| settings.was_made(name).then_some(""))
                .ok_or_else(|| table::unrecognized(name))?,
        };
        Ok(value.to_owned())
    }

    /// Like [`Context::setting`], but for `ledgerline.lsn` it waits until the position covers all
    /// that this client has done.
    pub(crate) async fn current_setting(&mut self, name: &str) -> Result<String> {
        if !name.eq_ignore_ascii_case("ledgerline.lsn") {
            return self.setting(name);
        }
        let backend = &self.session.backend;
        Ok(backend.interruptible(backend.client.position()).await?.sql()?.to_string())
    }

    pub(crate) async fn show(&mut self, name: &str) -> Result<Rows> {
        let mut rows = Rows::default();
        if name != "all" {
            rows.push([Value::text(self.current_setting(name).await?)]);
            return Ok(rows);
        }
        for known in DEFINITIONS {
            rows.push([known.name, &self.setting(known.name)?, ""].map(Value::text));
        }
        Ok(rows)
    }
}

pub(crate) fn show_columns(name: &str) -> Vec<ResultColumn> {
    let names = match name {
        "all" => &["name", "setting", "description"][..],
        _ => &[table::find(name).map_or(name, |known| known.name)],
    };
    names.iter().map(|name| column(name, &Type::Text)).collect()
}

fn modes(options: &[Node]) -> impl Iterator<Item = (&str, String)> {
    options.iter().filter_map(|option| match &option.node {
        Some(NodeEnum::DefElem(option)) => Some((option.defname.as_str(), option_text(option)?)),
        _ => None,
    })
}

/// Joins the arguments of a `SET` into one value, and quotes those that are names where they need
/// it.
pub(crate) fn joined(name: &str, arguments: &[Node]) -> Result<String> {
    let kind = table::find(name).map(|known| known.kind);
    let is_names = matches!(kind, Some(Kind::Names));
    let is_list = is_names
        || matches!(kind, Some(Kind::ExtraChecks))
        || name.eq_ignore_ascii_case("datestyle");
    if arguments.len() > 1 && !is_list {
        bail!(INVALID_PARAMETER_VALUE, "SET {name} takes only one argument");
    }
    let text = |argument| {
        let text = node_text(argument)
            .ok_or_else(|| SqlError::unsupported(format!("this value for {name}")))?;
        let plain = text.bytes().all(|b| b.is_ascii_lowercase() || b.is_ascii_digit() || b == b'_');
        Ok(if is_names && (!plain || text.is_empty()) {
            format!("\"{}\"", text.replace('"', "\"\""))
        } else {
            text
        })
    };
    Ok(arguments.iter().map(text).collect::<Result<Vec<_>>>()?.join(", "))
}

pub(crate) fn option_text(option: &DefElem) -> Option<String> {
    node_text(option.arg.as_deref()?)
}

/// The text of a constant or a name.
pub(crate) fn node_text(node: &Node) -> Option<String> {
    Some(match node.node.as_ref()? {
        NodeEnum::String(string) => string.sval.clone(),
        NodeEnum::Integer(integer) => integer.ival.to_string(),
        NodeEnum::Boolean(flag) => flag.boolval.to_string(),
        NodeEnum::AConst(constant) => match constant.val.as_ref()? {
            Val::Sval(string) => string.sval.clone(),
            Val::Ival(integer) => integer.ival.to_string(),
            Val::Fval(number) => number.fval.clone(),
            _ => return None,
        },
        _ => return None,
    })
}
