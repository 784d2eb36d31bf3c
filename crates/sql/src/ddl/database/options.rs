//! The options of `CREATE DATABASE` and `ALTER DATABASE`.

use ledgerline_catalog::{Database, View};
use ledgerline_value::{Result, SqlError, bail, error};
use pg_query::protobuf::{DefElem, Node};

use crate::Context;
use crate::ddl::syntax::{connection_limit, options, text_option};

/// These all sort text by its code points, as every database here does.
const LOCALES: [&str; 4] = ["c", "posix", "cutf8", "pgcutf8"];

/// Applies `CREATE DATABASE`'s options, and returns the name of the template.
pub(super) fn for_new(cx: &Context, database: &mut Database, list: &[Node]) -> Result<String> {
    let mut template = "template1".to_owned();
    for option in options(list)? {
        let value = text_option(option);
        match (option.defname.as_str(), value) {
            ("owner" | "template", None) => {}
            ("owner", Some(name)) => {
                database.owner = cx.find_role(&name)?;
                if !cx.catalog.is_member_of(cx.path.role, database.owner) {
                    bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{name}\"");
                }
            }
            ("template", Some(name)) => template = name,
            ("encoding", _) => require_one_of(option, &["utf8", "unicode", "6"])?,
            ("locale" | "lc_collate" | "lc_ctype" | "builtin_locale", _) => {
                require_one_of(option, &LOCALES)?
            }
            ("locale_provider", _) => require_one_of(option, &["libc", "builtin"])?,
            ("tablespace", _) => require_one_of(option, &["pgdefault"])?,
            // Both give the same copy.
            ("strategy", _) => require_one_of(option, &["wallog", "filecopy"])?,
            ("icu_locale" | "icu_rules" | "collation_version" | "oid" | "location", _) => {
                require_one_of(option, &[])?
            }
            _ => apply(database, option)?,
        }
    }
    Ok(template)
}

pub(super) fn for_existing(database: &mut Database, list: &[Node]) -> Result<()> {
    for option in options(list)? {
        match option.defname.as_str() {
            "tablespace" => require_one_of(option, &["pgdefault"])?,
            _ => apply(database, option)?,
        }
    }
    Ok(())
}

fn apply(database: &mut Database, option: &DefElem) -> Result<()> {
    let name = option.defname.as_str();
    let flag = |default| {
        let parsed = text_option(option).map_or(Some(default), |text| View::parse_flag(&text));
        parsed.ok_or_else(|| error!(SYNTAX_ERROR, "{name} requires a Boolean value"))
    };
    match name {
        "is_template" => database.is_template = flag(false)?,
        "allow_connections" => database.refuses_connections = !flag(true)?,
        "connection_limit" => database.connection_limit = connection_limit(option)?,
        _ => {
            return Err(
                error!(SYNTAX_ERROR, "option \"{name}\" not recognized").at(option.location)
            );
        }
    }
    Ok(())
}

/// Compares without case or punctuation. `DEFAULT` always passes.
fn require_one_of(option: &DefElem, allowed: &[&str]) -> Result<()> {
    let Some(value) = text_option(option) else { return Ok(()) };
    let plain: String = value.chars().filter(char::is_ascii_alphanumeric).collect();
    if allowed.iter().any(|it| it.eq_ignore_ascii_case(&plain)) {
        return Ok(());
    }
    let name = option.defname.to_uppercase();
    Err(SqlError::unsupported(format_args!("a database with {name} \"{value}\""))
        .with_hint("Every database has the encoding UTF8 and the locale C. Leave the option out."))
}
