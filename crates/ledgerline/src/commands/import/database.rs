//! What a dump leaves out of the database itself: its owner, grants, limit, comment and settings.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use ledgerline_source::{Connection, Mode};
use ledgerline_value::builtin::quote_ident;

use super::login::{self, IS_SUPERUSER};
use super::schema::{RELATIONS, Script};
use super::sides::{Side, explain};

const CURRENT: &str = "pg_database WHERE datname = current_database()";

/// The settings that change what a statement stores or answers, each with the spellings of Ledgerline's default.
const MEANINGFUL_SETTINGS: [(&str, &[&str]); 11] = [
    ("array_nulls", &["on"]),
    ("bytea_output", &["hex"]),
    ("datestyle", &["iso, mdy"]),
    ("default_text_search_config", &["pg_catalog.english"]),
    ("default_transaction_isolation", &["read committed"]),
    ("extra_float_digits", &["1"]),
    ("intervalstyle", &["postgres"]),
    ("search_path", &["\"$user\", public"]),
    ("standard_conforming_strings", &["on"]),
    ("timezone", &["utc", "etc/utc", "gmt"]),
    ("transform_null_equals", &["off"]),
];

struct Database {
    name: String,
    owner: String,
    is_superusers: bool,
    /// False while it has the default grants.
    has_grants: bool,
    /// The privileges of `PUBLIC`.
    public: BTreeSet<String>,
    limit: Option<u32>,
    comment: String,
}

impl Database {
    async fn read(side: &mut Side) -> anyhow::Result<Database> {
        let sql = format!(
            "SELECT datname, pg_get_userbyid(datdba), (SELECT rolsuper FROM pg_roles r WHERE r.oid = datdba),
                 datacl IS NOT NULL, datconnlimit, shobj_description(oid, 'pg_database') FROM {CURRENT}"
        );
        let [name, owner, is_superusers, has_grants, limit, comment] =
            side.query(&sql).await?.pop().context("the database has been dropped")?;
        let public = "SELECT p FROM unnest(ARRAY['CONNECT', 'CREATE', 'TEMPORARY']) p
            WHERE has_database_privilege('public', current_database(), p)";
        Ok(Database {
            name,
            owner,
            is_superusers: is_superusers == "t",
            has_grants: has_grants == "t",
            public: side.column(public).await?.into_iter().collect(),
            limit: limit.parse().ok(),
            comment,
        })
    }

    /// Lists what those who already use `ours` would lose, if it became like this one.
    fn harms_to(&self, ours: &Database) -> Vec<String> {
        let (owner, mut harms) = (&self.owner, Vec::new());
        // A database's owner can drop whatever is in `public`.
        if *owner != ours.owner && !(self.is_superusers && ours.is_superusers) {
            harms.push(format!("role {owner}: it would become the owner of"));
        }
        let lost = ours.public.difference(&self.public);
        harms.extend(lost.map(|privilege| format!("PUBLIC: it would lose {privilege} on")));
        if let Some(limit) = self.limit.filter(|&it| ours.limit.is_none_or(|former| it < former)) {
            harms.push(format!("CONNECTION LIMIT {limit}: it would apply to"));
        }
        harms
    }
}

pub async fn plan(source: &mut Side, target: &mut Side, script: &mut Script) -> anyhow::Result<()> {
    let (theirs, ours) = (Database::read(source).await?, Database::read(target).await?);
    let settings = Settings::read(source, target).await?;
    if target.exists(RELATIONS).await? {
        let name = &ours.name;
        script.problems.extend(theirs.harms_to(&ours).iter().map(|harm| {
            format!(
                "{harm} database {name}, which is not empty; import into a new one, or make the two alike"
            )
        }));
        script.problems.extend(settings.changes_of_meaning().map(|(setting, value)| {
            format!(
                "{setting} = {value}: it would apply to database {name}, which is not empty; \
                 import into a new one, or make the two alike with ALTER DATABASE"
            )
        }));
    }
    let database = format!("DATABASE {}", quote_ident(&ours.name));
    let owner = quote_ident(&theirs.owner);
    script.statements.push(format!("ALTER {database} OWNER TO {owner}"));
    if theirs.has_grants {
        script.statements.push(format!("REVOKE ALL ON {database} FROM PUBLIC, {owner}"));
        // Here `PUBLIC` has other roles too, so what has been withheld from it stays so.
        for privilege in &theirs.public {
            if !ours.has_grants || ours.public.contains(privilege) {
                script.statements.push(format!("GRANT {privilege} ON {database} TO PUBLIC"));
            }
        }
        plan_grants(source, &database, script).await?;
    }
    if let Some(limit) = theirs.limit {
        script.statements.push(format!("ALTER {database} CONNECTION LIMIT {limit}"));
    }
    script.comment(&database, &theirs.comment);

    for [setting, value] in settings.theirs.values() {
        script.store_setting(&database, setting, value);
    }
    let operator = target.value("SELECT current_user").await?;
    let sql = format!(
        "SELECT rolname, option_name, option_value
         FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole, pg_options_to_table(setconfig)
         WHERE setdatabase = (SELECT oid FROM {CURRENT}) AND ({IS_SUPERUSER} OR NOT rolsuper)"
    );
    for [role, setting, value] in source.query(&sql).await? {
        if role != operator {
            let holder = format!("ROLE {} IN {database}", quote_ident(&role));
            script.store_setting(&holder, &setting, &value);
        }
    }
    Ok(())
}

/// The settings for all of a database's roles, by their names in lower case.
struct Settings {
    /// What Ledgerline's database is to store, each with its name as the source spells it.
    theirs: BTreeMap<String, [String; 2]>,
    /// What it has stored already.
    ours: BTreeMap<String, String>,
}

impl Settings {
    async fn read(source: &mut Side, target: &mut Side) -> anyhow::Result<Settings> {
        // What `ALTER ROLE ALL` has set comes first, as the database's own values override it.
        let stored = format!(
            "SELECT option_name, option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
             WHERE setdatabase IN (0, (SELECT oid FROM {CURRENT})) AND setrole = 0 ORDER BY setdatabase"
        );
        let ours = target.query(&stored).await?.into_iter();
        let ours: BTreeMap<_, _> = ours.map(|[name, value]| (name.to_lowercase(), value)).collect();
        // This session's own values hide some from `pg_settings`, which also lacks the custom ones.
        // Those of a library that is not loaded look custom, and Ledgerline has its own `pg_stat_statements`.
        let servers = "SELECT DISTINCT ON (name) name, setting
            FROM (SELECT lower(name), setting, seqno FROM pg_file_settings WHERE error IS NULL
                UNION ALL SELECT lower(name), setting, NULL FROM pg_settings WHERE source = 'command line'
            ) AS given (name, setting, place)
            WHERE name !~ '^pg_stat_statements[.]'
                AND name NOT IN (SELECT lower(name) FROM pg_settings WHERE name ~ '[.]')
            ORDER BY name, place DESC NULLS FIRST";
        let mut given = match login::is_superuser(source).await? {
            true => source.query(servers).await?,
            false => Settings::shown_to_a_client(source).await?,
        };
        given
            .retain(|[name, value]| !ours.contains_key(name) && changes_meaning(name, value, None));
        given.extend(source.query(&stored).await?);
        let theirs = given.into_iter().map(|[name, value]| (name.to_lowercase(), [name, value]));
        Ok(Settings { theirs: theirs.collect(), ours })
    }

    /// Returns the server's settings for a login that cannot read its files. It takes a session that sets nothing.
    async fn shown_to_a_client(source: &Side) -> anyhow::Result<Vec<[String; 2]>> {
        let names = MEANINGFUL_SETTINGS.map(|(name, _)| name).join(",");
        let sql = format!(
            "SELECT pg_catalog.lower(name), setting, source FROM pg_catalog.pg_settings
             WHERE pg_catalog.lower(name) OPERATOR(pg_catalog.=) ANY ('{{{names}}}')"
        );
        let info = source.info.clone().without("options");
        let mut plain = Connection::open(&info, Mode::Plain).await.map_err(explain)?;
        let mut given = Vec::new();
        for [name, value, origin] in plain.query(&sql).await.map_err(explain)? {
            match &*origin {
                "configuration file" | "command line" => given.push([name, value]),
                "user" | "database user" => {
                    say!("Not carried: the server's {name}, which the login's own setting hides.")
                }
                _ => {}
            }
        }
        say!("Not carried: custom settings in the server's files, which the login cannot read.");
        Ok(given)
    }

    /// Those by which the statements of the database's present clients would store or answer something else.
    fn changes_of_meaning(&self) -> impl Iterator<Item = (&String, &String)> {
        let theirs = self.theirs.iter().map(|(name, [_, value])| (name, value));
        theirs.filter(|(name, value)| changes_meaning(name, value, self.ours.get(*name)))
    }
}

/// Whether `value` makes a statement mean something else than `former` does, or than Ledgerline's default.
fn changes_meaning(name: &str, value: &str, former: Option<&String>) -> bool {
    let Some((_, defaults)) = MEANINGFUL_SETTINGS.iter().find(|(known, _)| *known == name) else {
        return name.contains('.') && former.is_none_or(|it| it != value);
    };
    let is_default = |value: &str| defaults.contains(&&*value.to_lowercase());
    match former.filter(|it| !is_default(it)) {
        Some(former) => !former.eq_ignore_ascii_case(value),
        None => !is_default(value),
    }
}

async fn plan_grants(source: &mut Side, database: &str, script: &mut Script) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT privilege_type, rolname, is_grantable
         FROM aclexplode((SELECT datacl FROM {CURRENT})) JOIN pg_roles r ON r.oid = grantee"
    );
    for [privilege, grantee, is_grantable] in source.query(&sql).await? {
        let grantee = quote_ident(&grantee);
        let option = if is_grantable == "t" { " WITH GRANT OPTION" } else { "" };
        script.statements.push(format!("GRANT {privilege} ON {database} TO {grantee}{option}"));
    }
    Ok(())
}
