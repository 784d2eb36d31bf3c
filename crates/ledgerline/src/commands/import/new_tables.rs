//! Keeping the tables that a moved source gets later from taking writes.
//!
//! Migrations go on running on both sides, and a client that was left behind may write to a table that they add. An
//! event trigger gives each such table the guard's trigger. A login that may not make one has the roles that can still
//! connect make their tables without the right to write to them. That would stop the way back's subscriber too, which
//! writes as a table's owner, so it is done only if there is no way back.

use std::collections::BTreeMap;

use ledgerline_source::Connection;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::state;

use super::guard::{self, NAME};
use super::schema::RELATIONS;
use super::sides::Side;

const WRITES: &str = "INSERT, UPDATE, DELETE, TRUNCATE";
const CAN_ACT_FOR: &str = "NOT rolsuper AND pg_has_role(r.oid, 'USAGE')";

/// The statements that make the event trigger. Its function runs as the login, who can use the guard's schema.
pub fn watch() -> String {
    format!(
        "CREATE OR REPLACE FUNCTION {NAME}.guard_new_tables() RETURNS event_trigger
         LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
         DECLARE it text;
         BEGIN
             FOR it IN SELECT name FROM {RELATIONS} WHERE relkind IN ('r', 'p') AND {}
                 AND c.oid IN (SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass)
                 AND c.oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '{NAME}')
             LOOP
                 EXECUTE format('{}', it);
             END LOOP;
         END $$;
         DROP EVENT TRIGGER IF EXISTS {NAME};
         CREATE EVENT TRIGGER {NAME} ON ddl_command_end
             WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE SCHEMA')
             EXECUTE FUNCTION {NAME}.guard_new_tables()",
        guard::is_closed(),
        guard::create_trigger()
    )
}

/// Providers give this right in ways of their own, so it is tried.
pub async fn may_watch(source: &mut Side) -> anyhow::Result<bool> {
    let probe = "BEGIN; CREATE FUNCTION pg_temp.probe() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
        CREATE EVENT TRIGGER ledgerline_probe ON sql_drop EXECUTE FUNCTION pg_temp.probe()";
    let ask = async |source: &mut Connection| {
        let may = match source.execute(probe).await {
            Err(error) if error.state == state::INSUFFICIENT_PRIVILEGE => false,
            other => other.map(|()| true)?,
        };
        source.execute("ROLLBACK").await.map(|()| may)
    };
    source.retry(ask).await
}

/// By each role's quoted name, those of [`WRITES`] that it gets on the tables that it makes, as a list in SQL.
pub type Creators = BTreeMap<String, String>;

/// The roles for which the login can act, and which can write to the tables that they make.
pub async fn creators(source: &mut Side) -> anyhow::Result<Creators> {
    let mut creators = default_rights(source, CAN_ACT_FOR).await?;
    creators.retain(|_, rights| !rights.is_empty());
    Ok(creators)
}

/// Stands in for a lost note of [`creators`]. Ledgerline was given the same default privileges, and only it can tell
/// which rights [`bar`] took and which a role had given up.
pub async fn barred(source: &mut Side, target: Option<&mut Side>) -> anyhow::Result<Creators> {
    let mut barred = default_rights(source, CAN_ACT_FOR).await?;
    barred.retain(|_, rights| rights.is_empty());
    if barred.is_empty() {
        return Ok(barred);
    }
    say!(
        "If the source has got tables since the move, grant their owners the right to write to them."
    );
    let Some(target) = target else {
        let roles = Vec::from_iter(barred.into_keys()).join(", ");
        say!("Give that right back to {roles} with ALTER DEFAULT PRIVILEGES too.");
        return Ok(Creators::new());
    };
    let mut former = default_rights(target, "true").await?;
    former.retain(|role, rights| barred.contains_key(role) && !rights.is_empty());
    Ok(former)
}

async fn default_rights(side: &mut Side, condition: &str) -> anyhow::Result<Creators> {
    let sql = format!(
        "SELECT quote_ident(rolname), CASE WHEN d.oid IS NULL THEN '{WRITES}' ELSE (
                SELECT coalesce(string_agg(privilege_type, ', '), '') FROM aclexplode(nullif(defaclacl, '{{}}'))
                WHERE grantee = r.oid AND privilege_type = ANY (string_to_array('{WRITES}', ', '))) END
         FROM pg_roles r LEFT JOIN pg_default_acl d ON defaclrole = r.oid AND defaclnamespace = 0 AND defaclobjtype = 'r'
         WHERE rolname !~ '^pg_' AND {condition}"
    );
    Ok(side.query(&sql).await?.into_iter().map(|[role, rights]| (role, rights)).collect())
}

pub fn bar(creators: &Creators) -> String {
    let revoke = |role| {
        format!("ALTER DEFAULT PRIVILEGES FOR ROLE {role} REVOKE {WRITES} ON TABLES FROM {role};")
    };
    creators.keys().map(revoke).collect()
}

/// Undoes [`bar`], also for the tables and views that have been made since. Those are the ones whose owner lacks
/// every right to write, and which are newer than the guard. Without the guard they cannot be told.
pub fn unbar(creators: &Creators) -> String {
    let mut body = String::new();
    for (role, held) in creators {
        // The note is read from the source, so only known words of it are run.
        let rights =
            Vec::from_iter(WRITES.split(", ").filter(|right| held.contains(right))).join(", ");
        let role = quote_literal(role);
        body += &format!(
            "IF to_regrole({role}) IS NOT NULL THEN
                 EXECUTE format('ALTER DEFAULT PRIVILEGES FOR ROLE %1$s GRANT {rights} ON TABLES TO %1$s', {role});
                 FOR it IN SELECT name FROM {RELATIONS}
                     WHERE relkind IN ('r', 'p', 'v') AND relowner = to_regrole({role})
                         AND to_regnamespace('{NAME}') IS NOT NULL
                         AND NOT has_table_privilege(relowner, c.oid, '{WRITES}')
                         AND c.oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgname = '{NAME}')
                         AND (relkind <> 'v' OR c.oid > to_regnamespace('{NAME}')::oid)
                 LOOP
                     EXECUTE format('GRANT {rights} ON %s TO %s', it, {role});
                 END LOOP;
             END IF;"
        );
    }
    format!("DO {}", quote_literal(&format!("DECLARE it text; BEGIN {body} END")))
}
