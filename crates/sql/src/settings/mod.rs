//! A session's settings. They change with its transactions, and roll back with them.

mod extra_checks;
mod group_calls;
mod logging;
mod modes;
mod moving;
mod parallel;
pub(crate) mod set;
pub mod table;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_catalog::Oid;
use ledgerline_log::prefetch::WorkingSet;
use ledgerline_memory::Charge;
use ledgerline_value::{Result, TimeZone, bail};

pub use self::extra_checks::{ExtraCheck, ExtraChecks};
pub use self::group_calls::GroupCalls;
pub use self::logging::{Logged, Logging};
pub use self::modes::Modes;
pub(crate) use self::moving::{MovedSettings, SettingsStamp};
use crate::session::Severity;

/// Bounds the memory that a client can take with settings of its own invention.
const MAX_CUSTOM_SETTINGS: usize = 1000;
/// Bounds a custom setting's name, which outlasts every rollback and so cannot be left to a charge.
const MAX_CUSTOM_NAME_BYTES: usize = 1024;
/// Roughly what a string takes in a list or a map, beyond its text.
const ENTRY_BYTES: usize = 64;

/// One version of every setting. Those that each statement reads also have a field, ready parsed.
#[derive(Clone)]
pub struct Values {
    /// The text of the settings that have been given a value. A known one is under the table's
    /// spelling of its name, and a custom one in lower case.
    text: BTreeMap<String, String>,
    pub search_path: Vec<String>,
    pub time_zone: TimeZone,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub idle_session_timeout: Option<Duration>,
    pub max_region_lag: Option<Duration>,
    pub work_mem_bytes: usize,
    pub parallel: parallel::Parallel,
    pub least_severity: Severity,
    pub logging: Logging,
    pub group_calls: GroupCalls,
    pub(crate) for_groups: group_calls::ForGroups,
    pub default_modes: Modes,
    pub extra_errors: ExtraChecks,
    pub extra_warnings: ExtraChecks,
    /// `pg_dump` asks for this, so that a table which is swapped for a view cannot run code as it.
    pub restricts_views: bool,
    /// `row_security`. `pg_dump` turns it off, to get an error instead of a part of a table.
    applies_policies: bool,
    /// `session_user`.
    pub session_role: Oid,
    /// What `SET ROLE` chose.
    pub role: Option<Oid>,
    /// The [`Settings::version`] at each setting's last plain `SET`, by the same names as `text`.
    set_at: BTreeMap<String, u64>,
    /// The [`Settings::version`] at the last `RESET ALL`.
    reset_at: u64,
    /// Each savepoint may keep a version of its own, so each is charged for.
    memory: Charge,
}

/// The settings at one moment, to go back to.
#[derive(Clone)]
pub struct Mark {
    current: Arc<Values>,
    /// `current` without the effects of `SET LOCAL`.
    lasting: Arc<Values>,
}

pub struct Settings {
    now: Mark,
    /// The settings as the transaction found them, for a rollback. It is `None` until it changes
    /// one.
    before: Option<Mark>,
    /// What `RESET` returns to.
    at_login: Arc<Values>,
    /// Counts changes, so that whatever is derived from settings knows when to look again.
    version: u64,
    /// The names of all the custom settings that have ever been set. As in PostgreSQL, one whose
    /// value has been rolled back still exists, and is empty.
    custom: BTreeSet<String>,
}

impl Values {
    /// `None` if there is no such setting.
    pub fn get(&self, name: &str) -> Option<&str> {
        match table::find(name) {
            Some(known) => Some(self.text.get(known.name).map_or(known.default, String::as_str)),
            None => self.text.get(&name.to_ascii_lowercase()).map(String::as_str),
        }
    }

    pub fn is_on(&self, name: &str) -> bool {
        self.get(name) == Some("on")
    }

    /// Call before running a statement that the policies of `table` limit.
    pub fn admit_policies(&self, table: &str) -> Result<()> {
        if !self.applies_policies {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "query would be affected by row-level security policy for table \"{table}\""
            );
        }
        Ok(())
    }

    fn recharge(&mut self) -> Result<()> {
        let names = self.text.keys().chain(self.set_at.keys());
        let texts = names.chain(self.text.values()).chain(&self.search_path);
        let bytes = size_of::<Values>() + texts.map(|it| it.len() + ENTRY_BYTES).sum::<usize>();
        self.memory.shrink_to(bytes);
        Ok(self.memory.cover(bytes)?)
    }

    /// Stores a value that has already been normalized, and updates the field that is parsed from
    /// it.
    fn store(&mut self, name: &str, value: &str) -> Result<()> {
        let timeout = || table::milliseconds(value).filter(|&ms| ms > 0).map(Duration::from_millis);
        match name {
            "search_path" => self.search_path = table::split_names(value).unwrap_or_default(),
            "TimeZone" => self.time_zone = TimeZone::parse(value)?,
            "statement_timeout" => self.statement_timeout = timeout(),
            "lock_timeout" => self.lock_timeout = timeout(),
            "idle_in_transaction_session_timeout" => self.idle_in_transaction_timeout = timeout(),
            "ledgerline.max_region_lag" => self.max_region_lag = timeout(),
            "idle_session_timeout" => self.idle_session_timeout = timeout(),
            "work_mem" => {
                self.work_mem_bytes = table::kilobytes(value).unwrap_or(0) as usize * 1024
            }
            "plpgsql.extra_errors" => {
                self.extra_errors = ExtraChecks::parse(value).unwrap_or_default()
            }
            "plpgsql.extra_warnings" => {
                self.extra_warnings = ExtraChecks::parse(value).unwrap_or_default()
            }
            "restrict_nonsystem_relation_kind" => {
                let kinds = table::split_names(value).unwrap_or_default();
                self.restricts_views = kinds.iter().any(|kind| kind.eq_ignore_ascii_case("view"));
            }
            group_calls::NAME => self.group_calls = GroupCalls::parse(value),
            "row_security" => self.applies_policies = value == "on",
            "client_min_messages" => self.least_severity = Severity::from_level(value),
            "default_transaction_isolation" => {
                self.default_modes.set("transaction_isolation", value)
            }
            "default_transaction_read_only" => self.default_modes.read_only = value == "on",
            "default_transaction_deferrable" => self.default_modes.deferrable = value == "on",
            _ => {
                self.parallel.store(name, value);
                self.logging.store(name, value);
            }
        }
        let old = self.text.insert(name.to_owned(), value.to_owned());
        if let Some(known) = table::find(name) {
            self.for_groups.note_change(known, old.as_deref().unwrap_or(known.default), value);
        }
        Ok(())
    }
}

/// For `transaction_isolation` among the settings of a login, a role, a database or a function.
pub(crate) fn isolation_set_too_late() -> ledgerline_value::SqlError {
    let message = "SET TRANSACTION ISOLATION LEVEL must be called before any query";
    ledgerline_value::error!(ACTIVE_SQL_TRANSACTION, "{message}")
        .with_hint("Set default_transaction_isolation instead.")
}

impl Settings {
    pub fn add_working_set(&self, set: &mut WorkingSet) {
        set.add::<Values>(self);
    }

    pub(crate) fn new(memory: Charge) -> Settings {
        let mut values = Values {
            text: BTreeMap::new(),
            group_calls: GroupCalls::default(),
            for_groups: Default::default(),
            search_path: vec!["$user".to_owned(), "public".to_owned()],
            time_zone: TimeZone::UTC,
            statement_timeout: None,
            lock_timeout: None,
            idle_in_transaction_timeout: None,
            idle_session_timeout: None,
            max_region_lag: Some(Duration::from_secs(15)),
            work_mem_bytes: 64 << 20,
            parallel: Default::default(),
            least_severity: Severity::Notice,
            logging: Logging::default(),
            default_modes: Modes::default(),
            extra_errors: ExtraChecks::default(),
            extra_warnings: ExtraChecks::default(),
            restricts_views: false,
            applies_policies: true,
            session_role: ledgerline_catalog::PUBLIC,
            role: None,
            set_at: BTreeMap::new(),
            reset_at: 0,
            memory,
        };
        if let Ok(Some(mode)) = &*group_calls::FROM_ENVIRONMENT {
            values.store(group_calls::NAME, mode).expect("only a time zone can be refused");
        }
        let values = Arc::new(values);
        let now = Mark { current: values.clone(), lasting: values.clone() };
        Settings { now, before: None, at_login: values, version: 0, custom: BTreeSet::new() }
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Checks and stores a setting's value, or with `None` returns it to its value at login.
    pub(crate) fn set(&mut self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let reset = || self.at_login.get(name).unwrap_or_default().to_owned();
        let (name, value) = match table::find(name) {
            Some(known) => {
                let mut value = known.normalize(value.unwrap_or(&reset()))?;
                if matches!(known.kind, table::Kind::DateStyle) {
                    if value == table::ISO_STYLE {
                        value = self.get(known.name).unwrap_or_default().to_owned();
                    } else if value == table::RESET_STYLE {
                        value = reset();
                    }
                }
                (known.name.to_owned(), value)
            }
            None if name.contains('.') && !name.starts_with("ledgerline.") => {
                if self.custom.len() >= MAX_CUSTOM_SETTINGS && !self.was_made(name) {
                    bail!(PROGRAM_LIMIT_EXCEEDED, "too many custom settings");
                } else if name.len() > MAX_CUSTOM_NAME_BYTES {
                    bail!(PROGRAM_LIMIT_EXCEEDED, "the name of a setting is too long");
                }
                let value = value.map_or_else(reset, str::to_owned);
                self.custom.insert(name.to_ascii_lowercase());
                (name.to_ascii_lowercase(), value)
            }
            None => return Err(table::unrecognized(name)),
        };
        self.change(local, |values| values.store(&name, &value))?;
        if local { Ok(()) } else { self.note_plain_set(&name) }
    }

    /// Records a `SET` without `LOCAL`, which a function's `SET` clause must not undo.
    pub(crate) fn note_plain_set(&mut self, name: &str) -> Result<()> {
        let version = self.version + 1;
        self.change(false, |values| {
            values.set_at.insert(name.to_owned(), version);
            Ok(())
        })
    }

    pub(crate) fn was_made(&self, name: &str) -> bool {
        self.custom.contains(&name.to_ascii_lowercase())
    }

    pub(crate) fn set_roles(&mut self, session: Oid, role: Option<Oid>, local: bool) -> Result<()> {
        self.change(local, |values| {
            values.session_role = session;
            values.role = role;
            Ok(())
        })
    }

    /// Changes only the current role. It leaves `session_user` alone, so that a `SET LOCAL` of that
    /// still ends at the commit.
    pub(crate) fn set_role(&mut self, role: Option<Oid>, local: bool) -> Result<()> {
        self.change(local, |values| {
            values.role = role;
            Ok(())
        })
    }

    /// What `RESET ROLE` returns to: the role that `ALTER ROLE … SET role` or the client chose.
    pub(crate) fn role_at_login(&self) -> Option<Oid> {
        self.at_login.role
    }

    /// Runs `RESET ALL`, which as in PostgreSQL leaves the roles alone.
    pub(crate) fn reset_all(&mut self) -> Result<()> {
        let at_login = self.at_login.clone();
        let reset_at = self.version + 1;
        self.change(false, |values| {
            let Values { session_role, role, .. } = *values;
            let set_at = std::mem::take(&mut values.set_at);
            *values = Values { session_role, role, set_at, reset_at, ..(*at_login).clone() };
            Ok(())
        })
    }

    fn change(&mut self, local: bool, change: impl Fn(&mut Values) -> Result<()>) -> Result<()> {
        self.before.get_or_insert_with(|| self.now.clone());
        self.version += 1;
        let apply = |values: &mut Arc<Values>| {
            let values = Arc::make_mut(values);
            change(values).and_then(|()| values.recharge())
        };
        apply(&mut self.now.current)?;
        if local { Ok(()) } else { apply(&mut self.now.lasting) }
    }

    pub(crate) fn finish_login(&mut self) {
        self.commit();
        self.at_login = self.now.current.clone();
    }

    pub fn mark(&self) -> Mark {
        self.now.clone()
    }

    pub fn return_to(&mut self, mark: Mark) {
        if !Arc::ptr_eq(&mark.current, &self.now.current) {
            self.now = mark;
            self.version += 1;
        }
    }

    /// Ends the effect of a function's `SET` clauses. As in PostgreSQL, a setting that the body gave
    /// a plain `SET` is left as the body left it.
    pub(crate) fn restore<'a>(
        &mut self,
        mark: &Mark,
        names: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        let outer = &mark.current;
        for name in names {
            let name = match table::find(name) {
                Some(known) => Cow::Borrowed(known.name),
                None => Cow::Owned(name.to_ascii_lowercase()),
            };
            match &*name {
                name if self.set_at.get(name) != outer.set_at.get(name) => {}
                "role" | "session_authorization" => {
                    self.set_roles(outer.session_role, outer.role, true)?
                }
                _ if self.reset_at != outer.reset_at => {}
                name => self.set(name, outer.get(name), true)?,
            }
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn commit(&mut self) {
        if self.before.take().is_some() {
            self.now.current = self.now.lasting.clone();
            self.version += 1;
        }
    }

    pub(crate) fn roll_back(&mut self) {
        if let Some(before) = self.before.take() {
            self.return_to(before);
        }
    }
}

impl Deref for Settings {
    type Target = Values;

    #[inline]
    fn deref(&self) -> &Values {
        &self.now.current
    }
}
