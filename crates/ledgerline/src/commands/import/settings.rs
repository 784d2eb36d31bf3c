//! The settings under which the source's statements run, which Ledgerline's database must have too.
//!
//! Under `lc_numeric = 'de_DE'`, `to_number('1.234,50', '9G999D99')` is 1234.50, and under `C` it is 1.23. So every
//! setting that a session could have counts, but for [`HARMLESS`]. The values are those that a new session really gets,
//! since the server's files may have been edited since it read them, and say nothing of its defaults.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use ledgerline_source::{Connection, Mode, is_passing};
use ledgerline_value::SqlError;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::state::{FEATURE_NOT_SUPPORTED, UNDEFINED_OBJECT};

use super::sides::{Side, explain};
use super::{Import, login};

/// These change no answer. A star stands for any ending without a dot, since a name with one is an application's own.
const HARMLESS: [&str; 6] = [
    // Plans.
    "constraint_exclusion cpu_* cursor_tuple_fraction default_statistics_target effective_* enable_* force_parallel_mode
     from_collapse_limit geqo* jit* join_collapse_limit min_parallel_* parallel_* plan_cache_mode random_page_cost
     recursive_worktable_factor seq_page_cost synchronize_seqscans",
    // Limits of memory and time.
    "client_connection_check_interval deadlock_timeout gin_pending_list_limit hash_mem_multiplier idle_* io_* lock_timeout
     logical_decoding_work_mem maintenance_* max_* statement_timeout tcp_* temp_* transaction_timeout work_mem",
    // Storage and its maintenance. Every commit of Ledgerline's is durable.
    "allow_in_place_tablespaces backend_flush_after commit_delay commit_siblings default_table_access_method
     default_tablespace default_toast_compression file_copy_method ignore_checksum_failure synchronous_commit vacuum_* wal_*
     zero_damaged_pages",
    // Logs, messages and statistics.
    "application_name backtrace_functions client_min_messages compute_query_id debug_* escape_string_warning
     icu_validation_level lc_messages log_* md5_password_warnings pg_stat_statements.* plpgsql.extra_warnings
     stats_fetch_consistency trace_* track_* update_process_title",
    // The server's libraries and administration.
    "allow_system_table_mods createrole_self_grant dynamic_library_path event_triggers exit_on_error extension_*
     ledgerline.* lo_compat_privileges local_preload_libraries output_plugin_libraries password_encryption
     scram_iterations session_preload_libraries",
    // Each client or transaction has its own.
    "client_encoding transaction_deferrable transaction_isolation transaction_read_only",
];

/// The pause changes it, and notes how it was.
const READ_ONLY: &str = "default_transaction_read_only";

/// Ledgerline formats as `C` does. A locale counts as that if it gives the same text for its setting's expression.
const LOCALE_PROBES: [(&str, &str); 3] = [
    ("lc_monetary", "to_char(1, 'L9')"),
    ("lc_numeric", "to_char(-1234.5, 'S9G999D9') || to_char(1, 'S9')"),
    (
        "lc_time",
        "(SELECT string_agg(to_char(date '2001-01-01' + 32 * n, 'TMMonth TMMon TMDay TMDy'), '')
          FROM generate_series(0, 11) n)",
    ),
];

/// What is stored for all of the database's roles. The database's own values come last, as they override the others.
const STORED: &str = "SELECT lower(option_name), option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND setrole = 0
    ORDER BY setdatabase";

/// By their names, in lower case.
pub type Values = BTreeMap<String, String>;

/// The source's settings as they were last read. That takes a new connection, which the pause had better do without.
#[derive(Default)]
pub struct LastRead {
    /// When the server had loaded its files, and what it had stored.
    version: (String, Values),
    values: Values,
}

/// Whether a statement may store or answer something else under another value.
pub fn matters(name: &str) -> bool {
    let mut patterns = HARMLESS.iter().flat_map(|list| list.split_whitespace());
    !patterns.any(|pattern| match pattern.strip_suffix('*') {
        Some(start) => name.strip_prefix(start).is_some_and(|ending| !ending.contains('.')),
        None => name == pattern,
    })
}

/// The name by which the operator accepts a difference.
pub fn object(name: &str) -> String {
    format!("setting {name}")
}

/// Gives one spelling to the values that mean the same.
pub fn plain(name: &str, value: &str) -> String {
    let lower = value.to_lowercase();
    let has = |words: &[&'static str]| words.iter().copied().find(|word| lower.contains(word));
    match (name, &*lower) {
        ("role", _) => value.into(),
        ("search_path", _) => {
            // Every second piece is a quoted name.
            let pieces = value.split('"').enumerate().map(|(place, piece)| match place % 2 {
                0 => piece.replace(", ", ","),
                _ => piece.to_owned(),
            });
            Vec::from_iter(pieces).join("\"")
        }
        _ if name.contains('.') && !name.starts_with("plpgsql.") => value.into(),
        ("datestyle", _) => {
            let order = match has(&["noneuro", "euro", "dmy", "ymd"]) {
                Some("euro" | "dmy") => "DMY",
                Some("ymd") => "YMD",
                _ => "MDY",
            };
            format!("{}, {order}", has(&["sql", "postgres", "german"]).unwrap_or("ISO"))
        }
        ("default_text_search_config", _) => lower.trim_start_matches("pg_catalog.").into(),
        ("extra_float_digits", "1" | "2" | "3") => "1".into(),
        ("timezone", "etc/utc" | "gmt") => "utc".into(),
        (_, "true" | "yes") => "on".into(),
        (_, "false" | "no") => "off".into(),
        _ => lower,
    }
}

pub async fn stored(side: &mut Side) -> anyhow::Result<Values> {
    Ok(values(side.query(STORED).await?))
}

fn values(rows: Vec<[String; 2]>) -> Values {
    rows.into_iter().map(|[name, value]| (name, value)).collect()
}

/// Returns the settings that matter, as a new session of Ledgerline's database has them.
pub async fn of_ledgerline(target: &mut Connection) -> Result<Values, SqlError> {
    let sql = format!("SELECT lower(name), boot_val FROM pg_settings; {STORED}");
    let mut ours = values(target.query(&sql).await?);
    ours.retain(|name, _| matters(name) && name != READ_ONLY);
    Ok(ours)
}

/// Returns the settings that matter, as a new session of the source has them. One that Ledgerline lacks is left out
/// while it has PostgreSQL's default.
pub async fn of_source(import: &mut Import) -> anyhow::Result<Values> {
    let mut stored = stored(&mut import.source).await?;
    stored.retain(|name, _| matters(name) && name != READ_ONLY);
    let version = (import.source.value("SELECT pg_conf_load_time()").await?, stored);
    if import.settings.version != version {
        let known = import.target.column("SELECT lower(name) FROM pg_settings").await?;
        let mut values = in_use(&mut import.source, &version.1, &known).await?;
        simplify_locales(&mut import.source, &mut values, &import.accepted_locales).await?;
        import.settings = LastRead { version, values };
    }
    Ok(import.settings.values.clone())
}

/// Says why Ledgerline cannot have this value, if it is one that sessions could have and Ledgerline does not support.
pub async fn refusal(target: &mut Side, name: &str, value: &str) -> anyhow::Result<Option<String>> {
    let set = format!(
        "BEGIN; SELECT set_config({}, {}, true)",
        quote_literal(name),
        quote_literal(value)
    );
    let ask = async |target: &mut Connection| {
        let refusal = match target.query::<1>(&set).await {
            Err(error) if is_passing(&error) => return Err(error),
            Err(error) if [FEATURE_NOT_SUPPORTED, UNDEFINED_OBJECT].contains(&error.state) => {
                Some(format!("the source has {value}, and in Ledgerline {}", error.message))
            }
            _ => None,
        };
        target.execute("ROLLBACK").await.map(|()| refusal)
    };
    target.retry(ask).await
}

async fn in_use(source: &mut Side, stored: &Values, known: &[String]) -> anyhow::Result<Values> {
    let is_superuser = login::is_superuser(source).await?;
    let files = match is_superuser {
        true => values(
            source.query("SELECT lower(name), setting FROM pg_file_settings WHERE error IS NULL ORDER BY seqno").await?,
        ),
        false => {
            say!("Not carried: custom settings in the server's files, which the login cannot read.");
            Values::new()
        }
    };
    // The other contexts are the server's own affairs. So are the settings of a library that the database does not use.
    // `pg_settings` lacks the custom ones, and has PL/pgSQL's only once that has run.
    let custom = files.keys().filter(|name| name.contains('.')).map(|name| quote_literal(name));
    let sql = format!(
        "DO 'BEGIN END';
         SELECT pg_catalog.lower(name), setting, boot_val, context, source FROM pg_catalog.pg_settings;
         SELECT name, pg_catalog.current_setting(name, true), NULL, 'custom', NULL
             FROM pg_catalog.unnest(ARRAY[{}]::pg_catalog.text[]) name
             WHERE pg_catalog.current_setting(name, true) IS NOT NULL",
        custom.collect::<Vec<_>>().join(", ")
    );
    let info = source.info.clone().without("options");
    let mut session = Connection::open(&info, Mode::Plain).await.map_err(explain)?;
    let rows = session.query::<5>(&sql).await.map_err(explain)?;
    let extensions = source.column("SELECT extname FROM pg_extension").await?;
    let own = "SELECT lower(option_name) FROM pg_db_role_setting, pg_options_to_table(setconfig)
        WHERE setrole = (SELECT oid FROM pg_roles WHERE rolname = session_user)
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))";
    let own = source.column(own).await?;

    let (mut theirs, mut seen) = (stored.clone(), BTreeSet::new());
    for [name, mut value, default, context, origin] in rows {
        let is_used =
            name.split_once('.').is_none_or(|(of, _)| extensions.iter().any(|it| it == of));
        let is_sessions =
            context == "custom" || is_used && matches!(&*context, "user" | "superuser");
        if !seen.insert(name.clone()) || !is_sessions || !matters(&name) || name == READ_ONLY {
            continue;
        }
        if own.contains(&name) {
            if stored.contains_key(&name) {
                continue;
            } else if !is_superuser {
                say!("Not carried: the server's {name}, which the login's own setting hides.");
                continue;
            }
            require_loaded_files(source, &name).await?;
            match files.get(&name) {
                Some(given) => value.clone_from(given),
                None if context == "custom" => continue,
                None => value.clone_from(&default),
            }
        }
        let is_default = origin == "default"
            || value == default
            || (&*name, &*value) == ("timezone_abbreviations", "Default");
        if context == "custom" || known.contains(&name) || !is_default {
            theirs.insert(name, value);
        }
    }
    Ok(theirs)
}

/// The files can stand for a hidden value only if the server has read them as they are.
async fn require_loaded_files(source: &mut Side, hidden: &str) -> anyhow::Result<()> {
    let newer =
        "(SELECT sourcefile FROM pg_file_settings UNION SELECT current_setting('config_file')
            UNION SELECT 'postgresql.auto.conf') AS files (name), pg_stat_file(name, true)
        WHERE modification > pg_conf_load_time()";
    ensure!(
        !source.exists(newer).await?,
        "the login's own {hidden} hides the server's, whose files have changed since it read them; \
         reload the source, or reset the login's setting"
    );
    Ok(())
}

/// Puts `C` for each locale that formats as that does, or whose change the operator has accepted.
async fn simplify_locales(
    source: &mut Side,
    theirs: &mut Values,
    accepted: &BTreeSet<String>,
) -> anyhow::Result<()> {
    for (name, probe) in LOCALE_PROBES {
        let Some(value) = theirs.get_mut(name).filter(|it| *it != "C") else { continue };
        let under =
            |locale: &str| format!("SET LOCAL {name} = {}; SELECT {probe}", quote_literal(locale));
        let texts = source.column(&format!("{}; {}", under(value), under("C"))).await?;
        if texts[0] == texts[1] {
            *value = "C".into();
        } else if name != "lc_numeric" && accepted.contains(value) {
            // These change only words and symbols, where `lc_numeric` changes amounts.
            say!("Not carried: {name} = {value}, so to_char writes as in the locale C.");
            *value = "C".into();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_matters_unless_it_is_listed() {
        for name in ["lc_numeric", "timezone_abbreviations", "app.tenant", "of_a_later_version"] {
            assert!(matters(name), "{name}");
        }
        for name in ["work_mem", "enable_seqscan", "pg_stat_statements.max"] {
            assert!(!matters(name), "{name}");
        }
    }

    #[test]
    fn an_applications_setting_matters_whatever_it_begins_with() {
        let patterns = HARMLESS.iter().flat_map(|list| list.split_whitespace());
        for pattern in patterns.filter(|pattern| !pattern.contains('.')) {
            let name = format!("{}.cents", pattern.replace('*', "fare"));
            assert!(matters(&name), "{name}");
        }
    }

    #[test]
    fn only_the_spaces_between_a_paths_names_are_ignored() {
        let path = |value| plain("search_path", value);
        assert_eq!(path(r#""$user", public"#), path(r#""$user",public"#));
        assert_ne!(path(r#""a, b""#), path(r#""a,b""#));
    }
}
