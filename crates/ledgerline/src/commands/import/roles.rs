//! Giving each of the source's roles the rights that it had there, and no others.
//!
//! Both sides' roles are read as data, by the same queries, and every name and value is quoted here.
//! `pg_dumpall` would not serve: its script takes over any role of the same name.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_value::builtin::{quote_ident, quote_literal};

use super::login::{self, IS_SUPERUSER};
use super::schema::Script;
use super::settings;
use super::sides::Side;

/// The first `server_version_num` in which a membership has options of its own, and `CREATEROLE` gives
/// power only over the roles that its holder administers.
const OPTIONS_SINCE: u32 = 160_000;

/// The setting that keeps [`Role::origin`]. Only a superuser can store it.
const ORIGIN: &str = "ledgerline.imported_from";

const UNKNOWN_PASSWORD: &str = "another password, as far as can be told";

/// By their names.
type Roles = BTreeMap<String, Role>;

#[derive(Clone)]
struct Role {
    is_superuser: bool,
    can_log_in: bool,
    /// As `CREATE ROLE` takes them.
    attributes: String,
    /// Empty unless it is for SCRAM. Its salt is random, so only copies of one role have the same.
    verifier: String,
    /// The source's system and its id for the role, if its password cannot be copied: it is for MD5, or hidden.
    origin: Option<String>,
    comment: String,
    /// Each with whether it has the admin option.
    member_of: BTreeMap<String, bool>,
    members: BTreeSet<String>,
    /// Those for all databases.
    settings: BTreeMap<String, String>,
    /// What the server shows of it, and the fields above lack.
    left_out: Vec<String>,
}

pub async fn plan(source: &mut Side, target: &mut Side, script: &mut Script) -> anyhow::Result<()> {
    let (mut theirs, ours) = (read(source).await?, read(target).await?);
    let uncopied = match login::is_superuser(source).await? {
        true => "pg_authid WHERE rolpassword LIKE 'md5%'",
        false => "pg_roles WHERE rolcanlogin",
    };
    let origins = format!(
        "SELECT rolname, system_identifier || '/' || oid FROM pg_control_system(), {uncopied}"
    );
    for [name, origin] in source.query(&origins).await? {
        theirs.entry(name).and_modify(|role| role.origin = Some(origin));
    }
    leave_out_what_ledgerline_lacks(&mut theirs, target, |what| say!("Not carried: {what}."))
        .await?;
    script.problems.extend(inexpressible(source).await?);
    let mut grants = Vec::new();
    for (name, role) in &theirs {
        let quoted = quote_ident(name);
        match ours.get(name).map(|namesake| role.difference(namesake)) {
            None => role.create(&quoted, script),
            Some(None) => {}
            Some(Some(UNKNOWN_PASSWORD)) => {
                let change = match &role.origin {
                    Some(origin) => format!("SET {ORIGIN} = {}", quote_literal(origin)),
                    None => format!("RESET {ORIGIN}"),
                };
                script.problems.push(format!(
                    "role {quoted}: Ledgerline has a role of that name with {UNKNOWN_PASSWORD}; rename either, \
                     or if they are the same, run ALTER ROLE {quoted} {change}"
                ));
            }
            Some(Some(what)) => script.problems.push(format!(
                "role {quoted}: Ledgerline has a role of that name with {what}; \
                 rename either, or make them alike"
            )),
        }
        for (group, &is_admin) in &role.member_of {
            let option = if is_admin { " WITH ADMIN OPTION" } else { "" };
            grants.push(format!("GRANT {} TO {quoted}{option}", quote_ident(group)));
        }
    }
    script.statements.extend(grants);
    Ok(())
}

/// Takes from the source's roles the rights that Ledgerline could give only together with others, or not at all.
/// A managed server's own roles have such rights, and its customer cannot revoke them.
async fn leave_out_what_ledgerline_lacks(
    roles: &mut Roles,
    target: &mut Side,
    tell: impl Fn(String),
) -> anyhow::Result<()> {
    let known = names(target).await?;
    for (name, role) in roles {
        let name = quote_ident(name);
        role.member_of.retain(|group, _| {
            let is_missing = group.starts_with("pg_") && !known.contains(group);
            if is_missing {
                tell(format!("the membership of {name} in {group}, which Ledgerline lacks"));
            }
            !is_missing
        });
        for what in role.left_out.drain(..) {
            tell(format!("of role {name}, {what}"));
        }
    }
    Ok(())
}

/// Names the source's logins that could not log in to Ledgerline.
pub async fn list_missing_passwords(source: &mut Side, target: &mut Side) -> anyhow::Result<()> {
    let logins = format!(
        "SELECT rolname FROM pg_roles WHERE rolcanlogin AND ({IS_SUPERUSER} OR NOT rolsuper)"
    );
    let logins = source.column(&logins).await?;
    let sql = "SELECT rolname FROM pg_authid WHERE rolpassword IS NULL ORDER BY rolname";
    for name in target.column(sql).await?.iter().filter(|name| logins.contains(name)) {
        say!("Role {} has no password in Ledgerline yet, so it cannot log in.", quote_ident(name));
    }
    Ok(())
}

pub async fn names(side: &mut Side) -> anyhow::Result<Vec<String>> {
    side.column("SELECT rolname FROM pg_roles").await
}

/// Lists how the `imported` roles have come to differ between the sides.
pub async fn differences(
    source: &mut Side,
    target: &mut Side,
    imported: &BTreeSet<String>,
) -> anyhow::Result<Vec<String>> {
    let (mut theirs, ours) = tokio::try_join!(read_in_database(source), read_in_database(target))?;
    leave_out_what_ledgerline_lacks(&mut theirs, target, drop).await?;
    let difference = |name: &String| match (theirs.get(name), ours.get(name)) {
        (None, None) => None,
        (Some(_), None) => Some("only the source has it".to_owned()),
        (None, Some(_)) => Some("the source has dropped or renamed it".to_owned()),
        (Some(theirs), Some(ours)) => {
            // Each member answers for its own memberships, and a role that came with no password needed one.
            let verifier = if theirs.verifier.is_empty() { "" } else { &ours.verifier }.to_owned();
            let (members, origin) = (theirs.members.clone(), theirs.origin.clone());
            let ours = Role { members, verifier, origin, ..ours.clone() };
            theirs.difference(&ours).map(|what| format!("in Ledgerline it has {what}"))
        }
    };
    let line = |name: &String| {
        Some(format!("role {}: {}; make the two alike", quote_ident(name), difference(name)?))
    };
    Ok(imported.iter().filter_map(line).collect())
}

/// Gives each role the settings that it has in this database, and of those only the ones that can change an answer.
/// The rest may be tuned for either server.
async fn read_in_database(side: &mut Side) -> anyhow::Result<Roles> {
    let mut roles = read(side).await?;
    let sql = "SELECT pg_get_userbyid(setrole), lower(option_name), option_value
         FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, pg_options_to_table(setconfig)
         WHERE datname = current_database() AND setrole <> 0";
    for [role, name, value] in side.query(sql).await? {
        if let Some(role) = roles.get_mut(&role) {
            role.settings.insert(name, value);
        }
    }
    for role in roles.values_mut() {
        role.settings.retain(|name, value| {
            *value = settings::plain(name, value);
            settings::matters(name)
        });
    }
    Ok(roles)
}

impl Role {
    /// Says why Ledgerline's role `ours` cannot stand for this one. If it does, whoever can act as either
    /// gets the rights of both.
    fn difference(&self, ours: &Role) -> Option<&'static str> {
        // A group may have gained members since an earlier import, if something shows that it is that group.
        let is_recognised = !ours.members.is_empty() || !ours.verifier.is_empty();
        let has_same_members = match is_recognised {
            true => ours.members.is_subset(&self.members),
            false => self.members.is_empty(),
        };
        let is_copy = self.origin.is_some() && self.origin == ours.origin;
        let differences = [
            (self.attributes != ours.attributes, "other attributes"),
            (
                self.verifier != ours.verifier && !is_copy,
                "another password verifier (pg_authid.rolpassword)",
            ),
            // A managed server hides every verifier, so its login would look like any that has no password.
            (self.verifier.is_empty() && self.origin != ours.origin, UNKNOWN_PASSWORD),
            (self.member_of != ours.member_of, "other memberships"),
            (!has_same_members, "other members"),
            (self.settings != ours.settings, "other settings"),
        ];
        let (_, what) = differences.into_iter().find(|(differs, _)| *differs)?;
        // A superuser has no right left to gain.
        (!(self.is_superuser && ours.is_superuser)).then_some(what)
    }

    fn create(&self, quoted: &str, script: &mut Script) {
        let role = format!("ROLE {quoted}");
        let password =
            if self.verifier.is_empty() { "NULL".into() } else { quote_literal(&self.verifier) };
        if self.can_log_in && self.verifier.is_empty() {
            say!("Role {quoted} will need a password: the source shows none for SCRAM.");
        }
        script.statements.push(format!("CREATE {role} {} PASSWORD {password}", self.attributes));
        script.comment(&role, &self.comment);
        if let Some(origin) = &self.origin {
            script.store_setting(&role, ORIGIN, origin);
        }
        for (name, value) in &self.settings {
            script.store_setting(&role, name, value);
        }
    }
}

/// Leaves the predefined roles out.
async fn read(side: &mut Side) -> anyhow::Result<Roles> {
    // Only a superuser can read the verifiers.
    let sees_all = login::is_superuser(side).await?;
    let catalog = if sees_all { "pg_authid" } else { "pg_roles" };
    let has_options = side.value("SHOW server_version_num").await?.parse::<u32>()? >= OPTIONS_SINCE;
    let would_gain = format!("({has_options} AND rolcreaterole AND NOT rolsuper)");
    let attributes = format!("SELECT rolname, rolsuper, rolcanlogin, concat_ws(' ',
             CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN rolsuper THEN 'SUPERUSER' END,
             CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolcreatedb THEN 'CREATEDB' END,
             CASE WHEN rolcreaterole AND NOT {would_gain} THEN 'CREATEROLE' END,
             CASE WHEN rolreplication THEN 'REPLICATION' END,
             CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, 'CONNECTION LIMIT ' || nullif(rolconnlimit, -1),
             'VALID UNTIL ' || quote_literal(nullif(rolvaliduntil, 'infinity')::text)),
             CASE WHEN rolpassword LIKE 'SCRAM-%' THEN rolpassword END, shobj_description(oid, 'pg_authid'),
             CASE WHEN {would_gain} THEN 'CREATEROLE, which would give it power over every role but superusers' END
         FROM {catalog} WHERE rolname !~ '^pg_'");
    let mut roles = Roles::new();
    for [name, superuser, login, attributes, verifier, comment, left_out] in
        side.query(&attributes).await?
    {
        let (member_of, members, settings) = Default::default();
        let (is_superuser, can_log_in) = (superuser == "t", login == "t");
        let role = Role {
            is_superuser,
            can_log_in,
            attributes,
            verifier,
            origin: None,
            comment,
            member_of,
            members,
            settings,
            left_out: Vec::from_iter(Some(left_out).filter(|it| !it.is_empty())),
        };
        roles.insert(name, role);
    }
    // Whoever creates a role becomes such a member of it, who can only administer it.
    let gives_rights = if has_options { "bool_or(set_option OR inherit_option)" } else { "true" };
    let memberships = format!(
        "SELECT pg_get_userbyid(member), pg_get_userbyid(roleid), bool_or(admin_option), {gives_rights}
         FROM pg_auth_members GROUP BY member, roleid"
    );
    for [member, group, is_admin, gives_rights] in side.query(&memberships).await? {
        if gives_rights != "t" {
            let what = format!("its membership in {} without SET or INHERIT", quote_ident(&group));
            roles.entry(member).and_modify(|role| role.left_out.push(what));
            continue;
        }
        if let Some(role) = roles.get_mut(&member) {
            role.member_of.insert(group.clone(), is_admin == "t");
        }
        if let Some(role) = roles.get_mut(&group) {
            role.members.insert(member);
        }
    }
    let settings = "SELECT pg_get_userbyid(setrole), lower(option_name), option_value
         FROM pg_db_role_setting, pg_options_to_table(setconfig) WHERE setdatabase = 0 AND setrole <> 0";
    for [role, name, value] in side.query(settings).await? {
        match roles.get_mut(&role) {
            // These are the provider's, and tune its own sessions.
            Some(role) if role.is_superuser && !sees_all => {}
            Some(role) if name == ORIGIN => role.origin = Some(value),
            Some(role) => _ = role.settings.insert(name, value),
            None => {}
        }
    }
    Ok(roles)
}

/// Lists the rights that would be others in Ledgerline, whose roles are those of PostgreSQL 15.
async fn inexpressible(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let mut sql = "SELECT format('role %s: a predefined role cannot be a member of %s',
             member::regrole, roleid::regrole)
         FROM pg_auth_members WHERE pg_get_userbyid(member) ~ '^pg_' AND NOT (
             pg_get_userbyid(member) = 'pg_monitor' AND pg_get_userbyid(roleid)
                 IN ('pg_read_all_settings', 'pg_read_all_stats', 'pg_stat_scan_tables'))"
        .to_owned();
    if source.value("SHOW server_version_num").await?.parse::<u32>()? >= OPTIONS_SINCE {
        sql += "
         UNION ALL SELECT format('role %s: its membership in %s can only be WITH INHERIT %s, SET TRUE; '
                 'grant it so, or revoke it', member::regrole, roleid::regrole, upper(rolinherit::text))
             FROM pg_auth_members JOIN pg_roles r ON r.oid = member GROUP BY member, roleid, rolinherit
             HAVING bool_or(set_option OR inherit_option)
                 AND (NOT bool_or(set_option) OR bool_or(inherit_option) <> rolinherit)";
    }
    source.column(&sql).await
}
