//! The settings that exist, and the values that each accepts.

use super::group_calls::{self, InGroups};
use super::modes::IsolationLevel::{ReadCommitted, ReadUncommitted, RepeatableRead, Serializable};
use std::sync::LazyLock;

use ledgerline_value::text_search::Config;
use ledgerline_value::{Result, SqlError, TimeZone, bail, error, state};
use rustc_hash::FxHashMap;

pub struct Definition {
    /// As `SHOW` spells it; looked up without regard to case.
    pub name: &'static str,
    pub default: &'static str,
    pub kind: Kind,
    pub(super) in_groups: InGroups,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Bool,
    Integer(i64, i64),
    Milliseconds,
    /// The same, or -1.
    MillisecondsOrNever,
    Kilobytes,
    Megabytes,
    /// A size whose bare number counts pages of 8 kB.
    Pages,
    Choice(&'static [&'static str]),
    Text,
    /// Comma-separated identifiers.
    Names,
    TimeZone,
    TextSearchConfig,
    /// The style ISO, with the order MDY or DMY.
    DateStyle,
    /// Some of PL/pgSQL's optional checks.
    ExtraChecks,
    /// PostgreSQL has other values, which would change answers; we have only the default, under
    /// these other spellings too.
    Only(&'static [&'static str]),
    /// A fact about the server.
    Fixed,
}

/// A `DateStyle` that leaves the order of day and month as it is.
pub const ISO_STYLE: &str = "ISO";
/// A `DateStyle` that returns to the order which the session began with.
pub const RESET_STYLE: &str = "default";
pub const ISOLATION_LEVELS: &[&str] =
    &[ReadUncommitted.name(), ReadCommitted.name(), RepeatableRead.name(), Serializable.name()];
const MESSAGE_LEVELS: &[&str] = &[
    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning",
    "error",
];
const LOG_LEVELS: &[&str] = &[
    "debug5", "debug4", "debug3", "debug2", "debug1", "info", "notice", "warning", "error", "log",
    "fatal", "panic",
];
const TRUE: &[&str] = &["true", "yes", "1"];
const FALSE: &[&str] = &["false", "no", "0"];

macro_rules! definitions {
    ($($name:literal = $default:literal: $kind:expr, $in_groups:expr;)*) => {
        pub const DEFINITIONS: &[Definition] = {
            use InGroups::*;
            use Kind::*;
            &[$(Definition { name: $name, default: $default, kind: $kind, in_groups: $in_groups }),*]
        };
    };
}

// Planner and memory settings are accepted because tools send them; none can change an answer.
// Each line ends with what the setting means for grouped calls.
definitions! {
    "application_name" = "": Text, Unaffected;
    "array_nulls" = "on": Only(TRUE), Unaffected;
    "bytea_output" = "hex": Only(&[]), Unaffected;
    "check_function_bodies" = "on": Bool, Unaffected;
    "client_encoding" = "UTF8": Choice(&["UTF8", "SQL_ASCII"]), Unaffected;
    "client_min_messages" = "notice": Choice(MESSAGE_LEVELS), Unaffected;
    "data_checksums" = "on": Fixed, Unaffected;
    "data_directory_mode" = "0700": Fixed, Unaffected;
    "DateStyle" = "ISO, MDY": DateStyle, InScope;
    "deadlock_timeout" = "1s": Milliseconds, Unaffected;
    "default_table_access_method" = "heap": Only(&[]), Unaffected;
    "default_tablespace" = "": Only(&["pg_default"]), Unaffected;
    "default_text_search_config" = "pg_catalog.english": TextSearchConfig, InScope;
    "default_toast_compression" = "pglz": Choice(&["pglz", "lz4"]), Unaffected;
    "default_transaction_deferrable" = "off": Bool, Unaffected;
    "default_transaction_isolation" = "read committed": Choice(ISOLATION_LEVELS), RunsIf(|level| level != Serializable.name());
    "default_transaction_read_only" = "off": Bool, Honored;
    "default_with_oids" = "off": Only(FALSE), Unaffected;
    "effective_cache_size" = "4GB": Kilobytes, Unaffected;
    "enable_bitmapscan" = "on": Bool, Unaffected;
    "enable_hashagg" = "on": Bool, Unaffected;
    "enable_hashjoin" = "on": Bool, Unaffected;
    "enable_indexonlyscan" = "on": Bool, Unaffected;
    "enable_indexscan" = "on": Bool, Unaffected;
    "enable_mergejoin" = "on": Bool, Unaffected;
    "enable_nestloop" = "on": Bool, Unaffected;
    "enable_seqscan" = "on": Bool, Unaffected;
    "enable_sort" = "on": Bool, Unaffected;
    "escape_string_warning" = "on": Bool, Unaffected;
    "extra_float_digits" = "1": Only(&["2", "3"]), Unaffected;
    "fsync" = "on": Fixed, Unaffected;
    "idle_in_transaction_session_timeout" = "0": Milliseconds, Unaffected;
    "idle_session_timeout" = "0": Milliseconds, Honored;
    "in_hot_standby" = "off": Fixed, Unaffected;
    "integer_datetimes" = "on": Fixed, Unaffected;
    "IntervalStyle" = "postgres": Choice(&["postgres", "iso_8601"]), InScope;
    "is_superuser" = "off": Fixed, Unaffected;
    "jit" = "off": Bool, Unaffected;
    "lc_collate" = "C": Fixed, Unaffected;
    "lc_ctype" = "C": Fixed, Unaffected;
    "lc_messages" = "C": Text, Unaffected;
    "lc_monetary" = "C": Only(&["posix", "c.utf-8"]), Unaffected;
    "lc_numeric" = "C": Only(&["posix", "c.utf-8"]), Unaffected;
    "lc_time" = "C": Only(&["posix", "c.utf-8"]), Unaffected;
    "ledgerline.closed_by" = "": Text, Honored;
    "ledgerline.early_results" = "off": Bool, Unaffected;
    "ledgerline.epoch" = "": Fixed, Unaffected;
    "ledgerline.group_calls" = "under_load": Choice(group_calls::CHOICES), RunsIf(|mode| mode != "off");
    // Stored with a role whose password `import` could not bring, so that a later import knows the role.
    "ledgerline.imported_from" = "": Text, Unaffected;
    "ledgerline.log_min_rows_changed" = "1000": Integer(-1, i64::MAX), RunsIf(group_calls::logs_only_larger_writes);
    "ledgerline.lsn" = "0/0": Fixed, Unaffected;
    "ledgerline.max_region_lag" = "15s": Milliseconds, Honored;
    "ledgerline.min_lsn" = "0/0": Text, Unaffected;
    // A query that `REFRESH MATERIALIZED VIEW` runs in place of the view's, so that `import` can bring its rows.
    "ledgerline.refresh_query" = "": Text, Unaffected;
    "lock_timeout" = "0": Milliseconds, RunsIf(group_calls::is_long_timeout);
    "log_connections" = "on": Bool, Unaffected;
    // It says how long each session lasted. It is off since it doubles the lines of a client that has
    // no pool. Turn it on for an audit (journal/seeing-sessions.md).
    "log_disconnections" = "off": Bool, Unaffected;
    "log_lock_waits" = "on": Bool, Unaffected;
    "log_min_duration_statement" = "1s": MillisecondsOrNever, RunsIf(group_calls::logs_only_slower_statements);
    "log_min_error_statement" = "error": Choice(LOG_LEVELS), Unaffected;
    "log_min_messages" = "warning": Choice(LOG_LEVELS), Unaffected;
    "log_parameter_max_length" = "0": Only(&[]), Unaffected;
    "log_statement" = "ddl": Choice(&["none", "ddl", "mod", "all"]), RunsIf(|logged| matches!(logged, "none" | "ddl"));
    "maintenance_work_mem" = "64MB": Kilobytes, Unaffected;
    "max_connections" = "0": Fixed, Unaffected;
    "max_function_args" = "100": Fixed, Unaffected;
    "max_identifier_length" = "63": Fixed, Unaffected;
    "max_index_keys" = "32": Fixed, Unaffected;
    "max_parallel_maintenance_workers" = "64": Integer(0, 1024), Unaffected;
    "max_parallel_workers_per_gather" = "64": Integer(0, 1024), Unaffected;
    "max_prepared_transactions" = "0": Fixed, Unaffected;
    "max_replication_slots" = "64": Fixed, Unaffected;
    "max_slot_wal_keep_size" = "64GB": Megabytes, Unaffected;
    "max_wal_senders" = "64": Fixed, Unaffected;
    "min_parallel_table_scan_size" = "4MB": Pages, Unaffected;
    "password_encryption" = "scram-sha-256": Only(&[]), Unaffected;
    "pg_stat_statements.max" = "5000": Fixed, Unaffected;
    "pg_stat_statements.track" = "top": Only(&[]), Unaffected;
    "pg_stat_statements.track_planning" = "off": Only(FALSE), Unaffected;
    "plan_cache_mode" = "auto": Choice(&["auto", "force_generic_plan", "force_custom_plan"]), Unaffected;
    "plpgsql.check_asserts" = "on": Bool, InScope;
    "plpgsql.extra_errors" = "none": ExtraChecks, RunsIf(group_calls::names_no_check);
    "plpgsql.extra_warnings" = "none": ExtraChecks, RunsIf(group_calls::names_no_check);
    "plpgsql.print_strict_params" = "off": Bool, Unaffected;
    "plpgsql.variable_conflict" = "error": Only(&[]), Unaffected;
    "quote_all_identifiers" = "off": Only(FALSE), Unaffected;
    "restrict_nonsystem_relation_kind" = "": Text, RunsIf(str::is_empty);
    "role" = "none": Text, Honored;
    "row_security" = "on": Bool, Unaffected;
    "search_path" = "\"$user\", public": Names, Honored;
    "server_encoding" = "UTF8": Fixed, Unaffected;
    "server_version" = "15.0 (Ledgerline)": Fixed, Unaffected;
    "server_version_num" = "150000": Fixed, Unaffected;
    "session_authorization" = "": Text, Honored;
    "session_replication_role" = "origin": Only(&["local"]), Unaffected;
    "standard_conforming_strings" = "on": Only(TRUE), Unaffected;
    "statement_timeout" = "0": Milliseconds, RunsIf(group_calls::is_long_timeout);
    "superuser_reserved_connections" = "0": Fixed, Unaffected;
    "synchronize_seqscans" = "on": Bool, Unaffected;
    "synchronous_commit" = "on": Only(TRUE), Unaffected;
    "TimeZone" = "UTC": TimeZone, InScope;
    "track_activities" = "on": Only(TRUE), Unaffected;
    "track_counts" = "on": Only(TRUE), Unaffected;
    "track_functions" = "none": Only(&[]), Unaffected;
    "track_io_timing" = "off": Only(FALSE), Unaffected;
    "transaction_deferrable" = "off": Bool, Unaffected;
    "transaction_isolation" = "read committed": Choice(ISOLATION_LEVELS), Unaffected;
    "transaction_read_only" = "off": Bool, Unaffected;
    "transaction_timeout" = "0": Only(&[]), Unaffected;
    "transform_null_equals" = "off": Only(FALSE), Unaffected;
    "wal_level" = "logical": Fixed, Unaffected;
    "wal_sender_timeout" = "1min": Milliseconds, Unaffected;
    "work_mem" = "64MB": Kilobytes, Unaffected;
    "xmloption" = "content": Choice(&["content", "document"]), Unaffected;
}

/// It holds for the whole volume, so only `ALTER DATABASE` sets it.
pub const SLOT_BOUND: &str = "max_slot_wal_keep_size";

/// A database that has it takes no writes (`closed.rs`). Only `ALTER DATABASE` sets it.
pub const CLOSED_BY: &str = "ledgerline.closed_by";

pub const REFRESH_QUERY: &str = "ledgerline.refresh_query";

/// Whether only a superuser may change the setting with this [`Definition::name`], as in PostgreSQL.
pub fn is_for_superusers(name: &str) -> bool {
    name.trim_start_matches("ledgerline.").starts_with("log_")
        || name == "ledgerline.imported_from"
        || [
            CLOSED_BY,
            "deadlock_timeout",
            "lc_messages",
            REFRESH_QUERY,
            SLOT_BOUND,
            "session_replication_role",
        ]
        .contains(&name)
}

/// Whether a default or a check may give another result under it. The others limit or tune a session.
pub fn shapes_values(name: &str) -> bool {
    const KNOWN: [&str; 5] =
        ["DateStyle", "default_text_search_config", "IntervalStyle", "search_path", "TimeZone"];
    find(name).is_none_or(|it| KNOWN.contains(&it.name))
}

/// Sent to the client at login, and again whenever they change.
pub const REPORTED: [&str; 13] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "is_superuser",
    "server_encoding",
    "server_version",
    "session_authorization",
    "standard_conforming_strings",
    "TimeZone",
];

const TIME_UNITS: &[(&str, f64)] =
    &[("d", 86_400e3), ("h", 3_600e3), ("min", 60e3), ("s", 1e3), ("ms", 1.0), ("us", 1e-3)];
const MEMORY_UNITS: &[(&str, f64)] =
    &[("TB", 1_073_741_824.0), ("GB", 1_048_576.0), ("MB", 1024.0), ("kB", 1.0)];

pub fn find(name: &str) -> Option<&'static Definition> {
    static BY_NAME: LazyLock<FxHashMap<&str, &Definition>> =
        LazyLock::new(|| DEFINITIONS.iter().map(|it| (it.name, it)).collect());
    let in_other_case = || DEFINITIONS.iter().find(|it| it.name.eq_ignore_ascii_case(name));
    BY_NAME.get(name).copied().or_else(in_other_case)
}

/// A function's or a role's setting is written back as SQL, where its name must be nothing but a name.
pub fn check_custom_name(name: &str) -> Result<()> {
    let starts = |it: char| it.is_ascii_alphabetic() || it == '_' || !it.is_ascii();
    let continues = |it: char| starts(it) || it.is_ascii_digit() || it == '$';
    if !name.split('.').all(|part| part.starts_with(starts) && part.chars().all(continues)) {
        return Err(error!(INVALID_NAME, "invalid configuration parameter name \"{name}\"")
            .with_detail(
                "Custom parameter names must be two or more simple identifiers separated by dots.",
            ));
    }
    Ok(())
}

pub fn unrecognized(name: &str) -> SqlError {
    /// Every name in PostgreSQL 15's `pg_settings`.
    const THEIRS: &str = include_str!("postgresql_settings.txt");
    if THEIRS.split_whitespace().any(|known| known.eq_ignore_ascii_case(name)) {
        return SqlError::unsupported(format_args!("the setting \"{name}\""));
    }
    error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
}

impl Definition {
    /// Checks `value`, and gives it as `SHOW` would.
    pub fn normalize(&self, value: &str) -> Result<String> {
        let name = self.name;
        let invalid = || {
            error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"{name}\": \"{value}\"")
        };
        Ok(match self.kind {
            Kind::Bool => match parse_bool(value) {
                Some(flag) => on_off(flag).to_owned(),
                None => {
                    bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" requires a Boolean value")
                }
            },
            Kind::Integer(least, most) => {
                let number = value.trim().parse().ok().filter(|n| (least..=most).contains(n));
                number.ok_or_else(invalid)?.to_string()
            }
            Kind::MillisecondsOrNever if value.trim() == "-1" => "-1".to_owned(),
            Kind::Milliseconds | Kind::MillisecondsOrNever => {
                show_amount(milliseconds(value).ok_or_else(invalid)?, TIME_UNITS)
            }
            Kind::Kilobytes => show_amount(
                kilobytes(value).filter(|&n| n >= 64).ok_or_else(invalid)?,
                MEMORY_UNITS,
            ),
            Kind::Pages => {
                let scale = if value.contains(char::is_alphabetic) { 1 } else { 8 };
                show_amount(kilobytes(value).ok_or_else(invalid)? * scale, MEMORY_UNITS)
            }
            Kind::Megabytes => show_amount(
                megabytes(value).filter(|&n| n >= 1).ok_or_else(invalid)? << 10,
                MEMORY_UNITS,
            ),
            Kind::Choice(_) if name == "client_encoding" => {
                match value.replace(['-', '_', '\''], "").to_ascii_lowercase().as_str() {
                    "utf8" | "unicode" => "UTF8".to_owned(),
                    "sqlascii" => "SQL_ASCII".to_owned(),
                    _ => return Err(SqlError::unsupported(format!("client_encoding \"{value}\"")).with_hint("Use UTF8. For a file in another encoding, give COPY the option ENCODING.")),
                }
            }
            Kind::Choice(_)
                if name == "IntervalStyle"
                    && matches!(value, "sql_standard" | "postgres_verbose") =>
            {
                return Err(SqlError::unsupported(format!("{name} = \"{value}\"")));
            }
            Kind::Choice(choices) => {
                let choice = choices.iter().find(|choice| choice.eq_ignore_ascii_case(value));
                (*choice.ok_or_else(invalid)?).to_owned()
            }
            Kind::Text => value.to_owned(),
            Kind::TextSearchConfig => match Config::named(value) {
                Err(error) if error.state == state::UNDEFINED_OBJECT => return Err(invalid()),
                config => format!("pg_catalog.{}", config?.name()),
            },
            Kind::Names => split_names(value).map(|_| value.to_owned()).ok_or_else(invalid)?,
            Kind::ExtraChecks => {
                super::ExtraChecks::parse(value).map(|_| value.to_owned()).ok_or_else(invalid)?
            }
            Kind::TimeZone => TimeZone::parse(value)?.to_string(),
            Kind::DateStyle => {
                let (mut order, mut unordered) = (None, ISO_STYLE);
                for word in value.to_ascii_lowercase().split(',') {
                    let named = match word.trim() {
                        "iso" => continue,
                        "default" => {
                            unordered = RESET_STYLE;
                            continue;
                        }
                        "mdy" | "us" | "noneuro" | "noneuropean" => "MDY",
                        "dmy" | "euro" | "european" => "DMY",
                        _ => return Err(SqlError::unsupported(format!("{name} = \"{value}\""))),
                    };
                    if *order.get_or_insert(named) != named {
                        return Err(invalid());
                    }
                }
                order.map_or(unordered.to_owned(), |order| format!("ISO, {order}"))
            }
            Kind::Only(spellings) => {
                let plain = |text: &str| text.replace(' ', "").to_ascii_lowercase();
                if plain(value) != plain(self.default) && !spellings.contains(&&*plain(value)) {
                    return Err(SqlError::unsupported(format!("{name} = \"{value}\"")));
                }
                (if name == "extra_float_digits" { value } else { self.default }).to_owned()
            }
            Kind::Fixed => {
                bail!(CANT_CHANGE_RUNTIME_PARAM, "parameter \"{name}\" cannot be changed")
            }
        })
    }
}

pub fn on_off(flag: bool) -> &'static str {
    if flag { "on" } else { "off" }
}

pub fn parse_bool(value: &str) -> Option<bool> {
    match value.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Some(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Some(false),
        _ => None,
    }
}

pub fn milliseconds(value: &str) -> Option<u64> {
    amount(value, TIME_UNITS)
}

pub fn kilobytes(value: &str) -> Option<u64> {
    amount(value, MEMORY_UNITS)
}

/// Reads a size whose bare number counts megabytes.
pub fn megabytes(value: &str) -> Option<u64> {
    let has_unit = value.contains(char::is_alphabetic);
    kilobytes(value).map(|amount| if has_unit { amount >> 10 } else { amount })
}

fn amount(value: &str, units: &[(&str, f64)]) -> Option<u64> {
    let value = value.trim();
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let scale = if unit.is_empty() { 1.0 } else { units.iter().find(|u| u.0 == unit)?.1 };
    let amount = (number.trim().parse::<f64>().ok()? * scale).round();
    (0.0..=f64::from(i32::MAX)).contains(&amount).then_some(amount as u64)
}

/// Writes an amount in the largest unit that divides it, as `SHOW` does.
fn show_amount(amount: u64, units: &[(&str, f64)]) -> String {
    let whole = units.iter().find(|unit| amount > 0 && amount.is_multiple_of(unit.1 as u64));
    whole
        .map_or_else(|| "0".to_owned(), |(unit, scale)| format!("{}{unit}", amount / *scale as u64))
}

/// Splits a list of identifiers, folding those that are not quoted.
pub fn split_names(list: &str) -> Option<Vec<String>> {
    /// A session is charged for the text of a setting, and short names take many times as much.
    const MAX_NAMES: usize = 10_000;
    let mut names = Vec::new();
    let mut rest = list.trim();
    while !rest.is_empty() {
        let mut name = String::new();
        if rest.starts_with('"') {
            // Each turn takes one quoted run; two runs side by side enclose a doubled quote.
            while let Some(quoted) = rest.strip_prefix('"') {
                let (run, after) = quoted.split_once('"')?;
                name.push_str(run);
                name.extend(after.starts_with('"').then_some('"'));
                rest = after;
            }
        } else {
            let end =
                rest.find(|c: char| c == ',' || c.is_ascii_whitespace()).unwrap_or(rest.len());
            name = Some(rest[..end].to_ascii_lowercase()).filter(|name| !name.is_empty())?;
            rest = &rest[end..];
        }
        names.push(ledgerline_value::wire::cut_name(&name).to_owned());
        if names.len() > MAX_NAMES {
            return None;
        }
        rest = rest.trim_start();
        if !rest.is_empty() {
            rest = Some(rest.strip_prefix(',')?.trim_start()).filter(|rest| !rest.is_empty())?;
        }
    }
    Some(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_shown_in_the_largest_whole_unit() {
        let timeout = find("STATEMENT_TIMEOUT").unwrap();
        for (given, shown) in [("1500", "1500ms"), ("1.5 min", "90s"), ("0", "0"), ("24h", "1d")] {
            assert_eq!(timeout.normalize(given).unwrap(), shown);
        }
        assert!(timeout.normalize("-1").is_err() && timeout.normalize("1 week").is_err());
    }

    #[test]
    fn no_setting_turns_durability_off() {
        assert!(find("synchronous_commit").unwrap().normalize("off").is_err());
        assert!(find("fsync").unwrap().normalize("off").is_err());
    }

    #[test]
    fn name_lists_follow_identifier_rules() {
        assert_eq!(split_names(r#""$user", Public,"a""b""#).unwrap(), ["$user", "public", "a\"b"]);
        assert_eq!(split_names("a,,b"), None);
        let (long, cut) = ("é".repeat(40), "é".repeat(31));
        assert_eq!(split_names(&format!("a\n,{long}\t, b")).unwrap(), ["a", &cut, "b"]);
    }
}
