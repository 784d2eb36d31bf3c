//! What a dump leaves out of the database itself: its owner, grants, limit, comment and settings.

use std::collections::BTreeSet;

use anyhow::Context;
use ledgerline_value::builtin::quote_ident;

use super::login::IS_SUPERUSER;
use super::schema::{RELATIONS, Script};
use super::sides::Side;
use super::{Import, definitions, settings};

const CURRENT: &str = "pg_database WHERE datname = current_database()";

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

pub async fn plan(import: &mut Import, script: &mut Script) -> anyhow::Result<()> {
    let in_use = settings::of_source(import).await?;
    let Import { source, target, accepted_differences, .. } = import;
    let (theirs, ours) = (Database::read(source).await?, Database::read(target).await?);
    let is_in_use = target.exists(RELATIONS).await?;
    if is_in_use {
        let name = &ours.name;
        script.problems.extend(theirs.harms_to(&ours).iter().map(|harm| {
            format!(
                "{harm} database {name}, which is not empty; import into a new one, or make the two alike"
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

    let (stored, kept) = (settings::stored(source).await?, settings::stored(target).await?);
    let former = target.retry(settings::of_ledgerline).await?;
    let mut wanted = stored.clone();
    wanted.extend(in_use.clone());
    for (setting, value) in &wanted {
        let object = settings::object(setting);
        let is_same = |it: &String| settings::plain(setting, it) == settings::plain(setting, value);
        let changes_meaning =
            in_use.contains_key(setting) && !former.get(setting).is_some_and(is_same);
        // A value that Ledgerline has stored outranks that of the source's server, but not that of its database.
        let is_needed =
            stored.contains_key(setting) || changes_meaning && !kept.contains_key(setting);
        if !is_needed || accepted_differences.contains(&object) {
            continue;
        }
        if changes_meaning && is_in_use {
            script.problems.push(format!(
                "{setting} = {value}: it would apply to database {}, which is not empty; \
                 import into a new one, or make the two alike with ALTER DATABASE",
                ours.name
            ));
        }
        match settings::refusal(target, setting, value).await? {
            Some(why) => {
                script.problems.push(definitions::problem(&object, &why, "change it on the source"))
            }
            None => script.store_setting(&database, setting, value),
        }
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
