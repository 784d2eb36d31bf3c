//! What a dump leaves out of the database itself: its owner, grants, limit, comment and settings.

use anyhow::Context;
use ledgerline_value::builtin::quote_ident;

use super::schema::{RELATIONS, Script};
use super::sides::Side;

const CURRENT: &str = "pg_database WHERE datname = current_database()";

pub async fn plan(source: &mut Side, target: &mut Side, script: &mut Script) -> anyhow::Result<()> {
    let sql = format!("SELECT datname, pg_get_userbyid(datdba), current_user FROM {CURRENT}");
    let [name, former_owner, operator] =
        target.query(&sql).await?.pop().context("Ledgerline has no database")?;
    let database = format!("DATABASE {}", quote_ident(&name));
    let sql = format!(
        "SELECT pg_get_userbyid(datdba), (SELECT rolsuper FROM pg_roles r WHERE r.oid = datdba),
             datacl IS NOT NULL, datconnlimit, shobj_description(oid, 'pg_database') FROM {CURRENT}"
    );
    let [owner, is_superuser, has_grants, limit, comment] =
        source.query(&sql).await?.pop().context("the source has no database")?;

    // A database's owner can drop whatever is in `public`.
    if owner != former_owner && is_superuser != "t" && target.exists(RELATIONS).await? {
        script.problems.push(format!(
            "role {owner}: it would become the owner of database {name}, which is not empty; \
             import into a new one"
        ));
    }
    let owner = quote_ident(&owner);
    script.statements.push(format!("ALTER {database} OWNER TO {owner}"));
    if has_grants == "t" {
        script.statements.push(format!("REVOKE ALL ON {database} FROM PUBLIC, {owner}"));
        plan_grants(source, &database, script).await?;
    }
    if let Ok(limit) = limit.parse::<u32>() {
        script.statements.push(format!("ALTER {database} CONNECTION LIMIT {limit}"));
    }
    script.comment(&database, &comment);

    // What `ALTER ROLE ALL` has set comes first, as the database's own values override it.
    let sql = format!(
        "SELECT rolname, option_name, option_value
         FROM pg_db_role_setting LEFT JOIN pg_roles r ON r.oid = setrole, pg_options_to_table(setconfig)
         WHERE setdatabase = (SELECT oid FROM {CURRENT}) OR setdatabase = 0 AND setrole = 0
         ORDER BY setdatabase"
    );
    for [role, setting, value] in source.query(&sql).await? {
        if role.is_empty() {
            script.store_setting(&database, &setting, &value);
        } else if role != operator {
            let holder = format!("ROLE {} IN {database}", quote_ident(&role));
            script.store_setting(&holder, &setting, &value);
        }
    }
    Ok(())
}

async fn plan_grants(source: &mut Side, database: &str, script: &mut Script) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT privilege_type, rolname, is_grantable
         FROM aclexplode((SELECT datacl FROM {CURRENT})) LEFT JOIN pg_roles r ON r.oid = grantee"
    );
    for [privilege, grantee, is_grantable] in source.query(&sql).await? {
        let grantee = if grantee.is_empty() { "PUBLIC".into() } else { quote_ident(&grantee) };
        let option = if is_grantable == "t" { " WITH GRANT OPTION" } else { "" };
        script.statements.push(format!("GRANT {privilege} ON {database} TO {grantee}{option}"));
    }
    Ok(())
}
