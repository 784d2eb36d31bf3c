//! `CREATE ROLE`, `ALTER ROLE`, `DROP ROLE`, and granting one role to another.

use std::sync::Arc;

use ledgerline_catalog::predefined::is_predefined;
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, Catalog, DATABASE_OWNER, Database, Membership, Object, Oid, Role,
    ScramVerifier,
};
use ledgerline_value::{Result, SqlError, Type, Value, bail, error, wire};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterRoleSetStmt, AlterRoleStmt, CreateRoleStmt, DefElem, DropRoleStmt, GrantRoleStmt,
    RoleStmtType,
};

use super::grant::invalid_grant;
use super::owner::item_of;
use crate::Context;
use crate::ddl::dependency::Item;
use crate::ddl::syntax::{
    apply_setting, argument, connection_limit, each, flag_option, options, refuse, required,
    text_option,
};

fn draft(cx: &Context, oid: Oid) -> Result<Role> {
    refuse_predefined(cx, oid)?;
    Ok(Role::clone(required(&cx.catalog.role(oid))?))
}

/// A superuser controls every role; a role with `CREATEROLE` controls those that are not superusers.
fn controls(cx: &Context, superuser: bool) -> bool {
    let current = cx.catalog.role(cx.path.role);
    current.is_some_and(|current| current.superuser || current.create_role && !superuser)
}

/// Whether it can become a superuser, or a replication role, which reads every change.
fn is_for_superusers(cx: &Context, role: Oid) -> bool {
    let mut replicators = cx.catalog.roles().filter(|it| it.replication);
    cx.catalog.leads_to_superuser(role)
        || replicators.any(|it| cx.catalog.is_member_of(role, it.oid))
}

fn refuse_predefined(cx: &Context, role: Oid) -> Result<()> {
    if is_predefined(role) {
        bail!(RESERVED_NAME, "role name \"{}\" is reserved", cx.catalog.role_name(role));
    }
    Ok(())
}

/// Requires that the current role may manage `role`. A member of a superuser role counts as a
/// superuser, since its password is a way to become one.
pub(in crate::ddl) fn require_control(cx: &Context, role: Oid) -> Result<()> {
    refuse_predefined(cx, role)?;
    if !controls(cx, is_for_superusers(cx, role)) {
        bail!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied to change role \"{}\"",
            cx.catalog.role_name(role)
        );
    }
    Ok(())
}

pub(in crate::ddl) fn check_new_name(cx: &Context, name: &str) -> Result<()> {
    if name.starts_with("pg_") || matches!(name, "public" | "none") {
        bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
    }
    if cx.catalog.role_named(name).is_some() {
        bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
    }
    Ok(())
}

pub(in crate::ddl) async fn create(cx: &mut Context, statement: &CreateRoleStmt) -> Result<()> {
    if !controls(cx, false) {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to create role");
    }
    cx.look_up(|cx| check_new_name(cx, &statement.role))?;
    let drawn = cx.draw_shared_oid().await?;
    let mut role = Role { lap: drawn.laps(), ..Role::new(drawn.oid(), &statement.role) };
    role.login = statement.stmt_type() == RoleStmtType::RolestmtUser;
    configure(cx, role, &options(&statement.options)?, true).await
}

pub(in crate::ddl) async fn alter(cx: &mut Context, statement: &AlterRoleStmt) -> Result<()> {
    let oid = cx.specified_role(required(&statement.role)?)?;
    let options = options(&statement.options)?;
    let sets_own_password =
        oid == cx.path.role && matches!(options[..], [only] if only.defname == "password");
    if !sets_own_password {
        require_control(cx, oid)?;
    }
    let role = draft(cx, oid)?;
    refuse_dumped_password(&role, &options)?;
    configure(cx, role, &options, statement.action >= 0).await
}

/// The first superuser keeps this cluster's password, as it does when a backup is restored. Another
/// cluster's would lock out the tools, and the rest of the dump. `pg_dumpall` is known by its stating
/// every attribute beside a verifier.
fn refuse_dumped_password(role: &Role, options: &[&DefElem]) -> Result<()> {
    const ATTRIBUTES: [&str; 7] = [
        "superuser",
        "inherit",
        "createrole",
        "createdb",
        "canlogin",
        "isreplication",
        "bypassrls",
    ];
    let given = |name: &str| options.iter().copied().find(|it| it.defname == name);
    let verifier = given("password").and_then(text_option).and_then(|it| ScramVerifier::parse(&it));
    if role.oid == BOOTSTRAP_SUPERUSER
        && verifier.is_some()
        && verifier != role.verifier
        && ATTRIBUTES.iter().all(|name| given(name).is_some())
    {
        let name = &role.name;
        return Err(error!(
            FEATURE_NOT_SUPPORTED,
            "role \"{name}\" does not take its password from a dump"
        )
        .with_detail("Ledgerline's own commands log in with the one in the cluster's secrets.")
        .with_hint(
            "Go on with the restore. To change the password, give ALTER ROLE no other option.",
        ));
    }
    Ok(())
}

/// Applies options to a role and saves it. Listed members are added if `adding`, or else removed.
async fn configure(
    cx: &mut Context,
    mut role: Role,
    options: &[&DefElem],
    adding: bool,
) -> Result<()> {
    // Set the attributes. Lists of members are put aside until the role has been saved.
    let mut lists = Vec::new();
    for option in options {
        match option.defname.as_str() {
            "superuser" if !may_set_superuser(cx, &role, option) => {
                bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to create or alter superusers")
            }
            "superuser" => role.superuser = flag_option(option),
            "inherit" => role.inherit = flag_option(option),
            "createrole" => role.create_role = flag_option(option),
            "createdb" => role.create_db = flag_option(option),
            "canlogin" => role.login = flag_option(option),
            "password" => role.verifier = verifier(cx, text_option(option)).await?,
            "isreplication" if !may_set_superuser(cx, &role, option) => {
                bail!(
                    INSUFFICIENT_PRIVILEGE,
                    "must be superuser to create or alter replication roles"
                )
            }
            "isreplication" => role.replication = flag_option(option),
            "bypassrls" if !may_set_superuser(cx, &role, option) => {
                bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to change bypassrls attribute")
            }
            "bypassrls" => role.bypass_row_security = flag_option(option),
            "connectionlimit" => role.connection_limit = connection_limit(option)?,
            "validUntil" => {
                let text = text_option(option).unwrap_or_default();
                let Value::TimestampTz(until) =
                    wire::parse_text(&cx.env, &Type::TimestampTz, &text)?
                else {
                    return Err(SqlError::internal("a timestamp was parsed as another type"));
                };
                role.valid_until = Some(until);
            }
            "addroleto" | "rolemembers" | "adminmembers" => lists.push(option),
            other => return Err(SqlError::unsupported(format_args!("role option {other}"))),
        }
    }
    if role.oid == BOOTSTRAP_SUPERUSER && !role.superuser {
        bail!(FEATURE_NOT_SUPPORTED, "the bootstrap user must remain a superuser");
    }
    let oid = role.oid;
    let administered = cx.catalog.role(oid).is_some_and(|old| old.can_administer());
    cx.save(role).await?;
    if administered {
        require_an_administrator(cx)?;
    }
    // Change the memberships that the lists name.
    for option in lists {
        let Some(NodeEnum::List(list)) = argument(option) else { continue };
        for spec in each!(list.items, RoleSpec) {
            let other = cx.specified_role(spec)?;
            match option.defname.as_str() {
                "addroleto" => add_member(cx, other, oid, false, cx.path.role).await?,
                name if adding => {
                    add_member(cx, oid, other, name == "adminmembers", cx.path.role).await?
                }
                _ => remove_member(cx, oid, other, false).await?,
            }
        }
    }
    Ok(())
}

/// PostgreSQL has a single-user mode to get back in by. Here the lock-out would be for good.
fn require_an_administrator(cx: &Context) -> Result<()> {
    if cx.catalog.roles().any(|role| role.can_administer()) {
        return Ok(());
    }
    Err(error!(FEATURE_NOT_SUPPORTED, "this would leave no superuser who can log in")
        .with_hint("First make another, with CREATE ROLE name SUPERUSER LOGIN PASSWORD '…'."))
}

/// Returns whether the current role may give this option, as a superuser always may. Other roles
/// may only spell out the default, `NOSUPERUSER`, for a role that they are creating.
fn may_set_superuser(cx: &Context, role: &Role, option: &DefElem) -> bool {
    let is_new = cx.catalog.role(role.oid).is_none();
    cx.catalog.is_superuser(cx.path.role) || is_new && !flag_option(option)
}

/// Returns what to store for `PASSWORD`, which is given either in clear or as a verifier already.
async fn verifier(cx: &mut Context, password: Option<String>) -> Result<Option<ScramVerifier>> {
    /// Testing a verifier takes time in proportion to its iterations, and cannot be cancelled.
    const MAX_ITERATIONS: u32 = 1_000_000;
    /// Preparing a password takes more than linear time, and each login copies a verifier's salt.
    const MAX_BYTES: usize = 4096;
    let Some(password) = password else { return Ok(None) };
    refuse(password.len() > MAX_BYTES, "a password or a verifier of over 4,096 bytes")?;
    let digest = password.strip_prefix("md5").filter(|digest| digest.len() == 32);
    refuse(digest.is_some_and(|d| d.bytes().all(|b| b.is_ascii_hexdigit())), "an MD5 password")?;
    let given = ScramVerifier::parse(&password);
    let is_costly = given.as_ref().is_some_and(|given| given.iterations > MAX_ITERATIONS);
    refuse(is_costly, "a password verifier of over a million iterations")?;

    // Clients refuse to send an empty password, so such a role would seem locked and be open.
    let unless_empty = move || match given {
        Some(given) => Some(given).filter(|given| !given.is_of("")),
        None if password.is_empty() => None,
        None => Some(ScramVerifier::from_password(&password, rand::random())),
    };
    let verifier = ledgerline_value::panics::spawn_pure(unless_empty).await;
    let verifier = verifier.map_err(|cause| SqlError::internal(cause.to_string()))?;
    if verifier.is_none() {
        cx.tell("empty string is not a valid password, clearing password");
    }
    Ok(verifier)
}

pub(in crate::ddl) async fn alter_settings(
    cx: &mut Context,
    statement: &AlterRoleSetStmt,
) -> Result<()> {
    let Some(spec) = &statement.role else { return Err(SqlError::unsupported("ALTER ROLE ALL")) };
    let mut role = draft(cx, cx.specified_role(spec)?)?;
    if role.oid != cx.path.role {
        require_control(cx, role.oid)?;
    }
    let set = required(&statement.setstmt)?;
    if statement.database.is_empty() {
        apply_setting(cx, &mut role.settings, set)?;
        return cx.save(role).await;
    }
    let mut database = Database::clone(cx.catalog.find_database(&statement.database)?);
    apply_setting(cx, database.role_settings.entry(role.oid).or_default(), set)?;
    database.role_settings.retain(|_, settings| !settings.is_empty());
    cx.save(database).await
}

pub(in crate::ddl) async fn drop(cx: &mut Context, statement: &DropRoleStmt) -> Result<()> {
    for spec in each!(statement.roles, RoleSpec) {
        let Some(oid) = cx.or_skip(statement.missing_ok, cx.specified_role(spec))? else {
            continue;
        };
        if is_predefined(oid) && controls(cx, false) {
            let name = cx.catalog.role_name(oid);
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop role {name} because it is required by the database system"
            );
        }
        require_control(cx, oid)?;
        if [cx.path.role, cx.session.settings.session_role, cx.session.login_role].contains(&oid) {
            bail!(OBJECT_IN_USE, "current user cannot be dropped");
        }
        // No session is ended for a statement that is already known to fail.
        let is_unused = check_unused(cx, &[], oid).is_ok();
        // Other databases' catalogs show all that names the role only once this claim is held.
        Box::pin(cx.claim_dropped_role(oid, is_unused)).await?;
        let others = cx.other_catalogs().await?;
        check_unused(cx, &others, oid)?;
        for database in cx.catalog.clone().databases() {
            if database.role_settings.contains_key(&oid) {
                let mut database = Database::clone(database);
                database.role_settings.remove(&oid);
                cx.save(database).await?;
            }
        }
        for other in cx.catalog.clone().roles() {
            if other.member_of.iter().any(|membership| membership.role == oid) {
                let mut other = Role::clone(other);
                other.member_of.retain(|membership| membership.role != oid);
                cx.save(other).await?;
            }
        }
        let administered = cx.catalog.role(oid).is_some_and(|old| old.can_administer());
        cx.erase(oid).await?;
        if administered {
            require_an_administrator(cx)?;
        }
    }
    Ok(())
}

fn check_unused(cx: &Context, others: &[Arc<Catalog>], role: Oid) -> Result<()> {
    let namer = cx.namer();
    let mut uses = Vec::new();
    for object in cx.catalog.objects() {
        let Some(secured) = object.secured() else { continue };
        if secured.owner() == role {
            uses.push(format!("owner of {}", item_of(object).describe(&namer)));
        } else if object.roles_in_grants().any(|grantee| grantee == role) {
            uses.push(format!("privileges for {}", item_of(object).describe(&namer)));
        } else if has_literal_of(object, role) {
            uses.push(format!("named by {}", item_of(object).describe(&namer)));
        }
    }
    for table in cx.catalog.relations() {
        for policy in table.policies().iter().filter(|it| it.roles.contains(&role)) {
            uses.push(format!(
                "target of {}",
                Item::Policy(table.oid, policy.oid).describe(&namer)
            ));
        }
    }
    for other in others {
        let count = other.own_objects().filter(|it| other.references(it).contains(&role)).count();
        let (plural, name) = (if count == 1 { "" } else { "s" }, &other.database().name);
        uses.extend((count > 0).then(|| format!("{count} object{plural} in database {name}")));
    }
    let mut defaults = cx.catalog.databases().flat_map(|it| &it.default_grants);
    if defaults.any(|d| d.role == role || d.grants.iter().any(|grant| grant.grantee == role)) {
        uses.push("default privileges on new objects".into());
    }
    if uses.is_empty() {
        return Ok(());
    }
    let name = cx.catalog.role_name(role);
    let message = "cannot be dropped because some objects depend on it";
    Err(error!(DEPENDENT_OBJECTS_STILL_EXIST, "role \"{name}\" {message}")
        .with_detail(uses.join("\n")))
}

/// Whether any of the object's stored SQL names the role as a `regrole`.
fn has_literal_of(object: &Object, role: Oid) -> bool {
    let body = if let Object::Function(it) = object { it.bound.as_ref() } else { None };
    body.is_some_and(|body| body.uses.contains(&role))
        || crate::ddl::definition::meaning::texts(object)
            .iter()
            .any(|text| text.stored.uses.contains(&role))
}

pub(in crate::ddl) async fn grant(cx: &mut Context, statement: &GrantRoleStmt) -> Result<()> {
    let grantor = match statement.grantor.as_ref().filter(|_| statement.is_grant) {
        Some(grantor) => cx.specified_role(grantor)?,
        None => cx.path.role,
    };
    if grantor != cx.path.role && !cx.catalog.is_superuser(cx.path.role) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to set grantor");
    }
    let mut admin = false;
    for option in options(&statement.opt)? {
        refuse(option.defname != "admin", "this option of GRANT")?;
        // `REVOKE ADMIN OPTION FOR` is parsed as setting the option to false.
        admin = flag_option(option) || !statement.is_grant;
    }
    for granted in each!(statement.granted_roles, AccessPriv) {
        let role = cx.find_role(&granted.priv_name)?;
        for spec in each!(statement.grantee_roles, RoleSpec) {
            let member = cx.specified_role(spec)?;
            match statement.is_grant {
                true => add_member(cx, role, member, admin, grantor).await?,
                false => remove_member(cx, role, member, admin).await?,
            }
        }
    }
    Ok(())
}

fn require_admin(cx: &Context, role: Oid) -> Result<()> {
    if role == DATABASE_OWNER {
        refuse_predefined(cx, role)?;
    }
    let catalog = &cx.catalog;
    let is_admin = catalog.has_admin_option(cx.path.role, role) && !catalog.is_superuser(role);
    if is_admin || controls(cx, is_for_superusers(cx, role)) {
        return Ok(());
    }
    bail!(INSUFFICIENT_PRIVILEGE, "must have admin option on role \"{}\"", catalog.role_name(role))
}

async fn add_member(
    cx: &mut Context,
    role: Oid,
    member: Oid,
    admin: bool,
    grantor: Oid,
) -> Result<()> {
    require_admin(cx, role)?;
    refuse(is_predefined(member), "making a predefined role a member of another")?;
    let mut member = draft(cx, member)?;
    let name = cx.catalog.role_name(role).to_owned();
    if cx.catalog.reaches(role, member.oid, false) {
        return Err(invalid_grant(format!(
            "role \"{name}\" is a member of role \"{}\"",
            member.name
        )));
    }
    match member.member_of.iter_mut().find(|membership| membership.role == role) {
        Some(membership) if admin && !membership.admin => membership.admin = true,
        Some(_) => {
            cx.tell(format!("role \"{}\" is already a member of role \"{name}\"", member.name))
        }
        None => member.member_of.push(Membership { role, grantor, admin }),
    }
    cx.save(member).await
}

async fn remove_member(cx: &mut Context, role: Oid, member: Oid, only_admin: bool) -> Result<()> {
    require_admin(cx, role)?;
    let mut member = draft(cx, member)?;
    let name = cx.catalog.role_name(role).to_owned();
    match member.member_of.iter().position(|membership| membership.role == role) {
        Some(at) if only_admin => member.member_of[at].admin = false,
        Some(at) => _ = member.member_of.remove(at),
        None => cx.warn(format!("role \"{}\" is not a member of role \"{name}\"", member.name)),
    }
    cx.save(member).await
}
