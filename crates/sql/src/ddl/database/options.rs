//! The options of `CREATE DATABASE` and `ALTER DATABASE`.

use ledgerline_catalog::{Database, DatabaseId, View};
use ledgerline_value::{Locale, Result, SqlError, bail, error};
use pg_query::protobuf::{DefElem, Node};

use crate::Context;
use crate::ddl::syntax::{connection_limit, options, text_option};

/// The locales that `CREATE DATABASE` names. One that it leaves out is the template's.
#[derive(Default)]
pub(super) struct Locales {
    both: Option<Locale>,
    collate: Option<Locale>,
    ctype: Option<Locale>,
    builtin: Option<Locale>,
    has_builtin_provider: bool,
}

impl Locales {
    /// Only `template0` may be copied into another locale, since any other may have indexes.
    pub fn apply(&self, database: &mut Database, template: &Database) -> Result<()> {
        database.collate = self.collate.or(self.both).unwrap_or(template.collate);
        database.ctype = self.ctype.or(self.both).unwrap_or(template.ctype);
        if database.collate.has_own_order() && database.ctype == Locale::C {
            let what = format!("LC_COLLATE {} with LC_CTYPE C", database.collate.name());
            return Err(SqlError::unsupported(what).with_hint("Name the locale with LOCALE."));
        }
        // The built-in provider's C.UTF-8 has other classes of characters than libc's.
        let is_all_c = database.ctype == Locale::C
            && self.builtin.or(self.both).is_none_or(|it| it == Locale::C);
        if (self.has_builtin_provider || self.builtin.is_some()) && !is_all_c {
            return Err(SqlError::unsupported("a locale other than C with the provider builtin")
                .with_hint(LOCALE_HINT));
        }
        for (what, new, old) in [
            ("collation", database.collate, template.collate),
            ("LC_CTYPE", database.ctype, template.ctype),
        ] {
            if new != old && template.id != DatabaseId::TEMPLATE0 {
                let (new, old) = (new.name(), old.name());
                return Err(error!(
                    INVALID_PARAMETER_VALUE,
                    "new {what} ({new}) is incompatible with the {what} of the template database ({old})"
                )
                .with_hint(format!("Use the same {what} as in the template database, or use template0 as template.")));
            }
        }
        Ok(())
    }
}

const LOCALE_HINT: &str = "A database has the encoding UTF8, and the locale C, C.UTF-8, en_US.UTF-8, en_GB.UTF-8, \
     de_DE.UTF-8 or fr_FR.UTF-8 of the provider libc.";

/// Returns `None` for `DEFAULT`.
fn locale(option: &DefElem) -> Result<Option<Locale>> {
    let find = |name: String| Locale::named(&name).ok_or_else(|| refused(option, &name));
    text_option(option).map(find).transpose()
}

/// Applies `CREATE DATABASE`'s options, and returns the name of the template, and the locales.
pub(super) fn for_new(
    cx: &Context,
    database: &mut Database,
    list: &[Node],
) -> Result<(String, Locales)> {
    let mut locales = Locales::default();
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
            ("locale", _) => locales.both = locale(option)?,
            ("lc_collate", _) => locales.collate = locale(option)?,
            ("lc_ctype", _) => locales.ctype = locale(option)?,
            ("builtin_locale", _) => locales.builtin = locale(option)?,
            ("locale_provider", Some(name)) if name.eq_ignore_ascii_case("builtin") => {
                locales.has_builtin_provider = true
            }
            ("locale_provider", _) => require_one_of(option, &["libc"])?,
            ("tablespace", _) => require_one_of(option, &["pgdefault"])?,
            // Both give the same copy.
            ("strategy", _) => require_one_of(option, &["wallog", "filecopy"])?,
            ("icu_locale" | "icu_rules" | "collation_version" | "oid" | "location", _) => {
                require_one_of(option, &[])?
            }
            _ => apply(database, option)?,
        }
    }
    Ok((template, locales))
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
    Err(refused(option, &value))
}

fn refused(option: &DefElem, value: &str) -> SqlError {
    let name = option.defname.to_uppercase();
    SqlError::unsupported(format_args!("a database with {name} \"{value}\"")).with_hint(LOCALE_HINT)
}
