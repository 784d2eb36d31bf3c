//! What the source's login must be allowed to do, if it is no superuser.
//!
//! A managed PostgreSQL keeps its superusers to itself. Its customer's strongest login owns the database, can act
//! for the tables' owners, and may replicate. Each step lists what that login lacks before it changes anything.

use ledgerline_source::{Connection, Mode};
use ledgerline_value::state;

use super::schema::RELATIONS;
use super::sides::{Side, explain};

pub const IS_SUPERUSER: &str = "current_setting('is_superuser')::bool";

pub async fn is_superuser(side: &mut Side) -> anyhow::Result<bool> {
    Ok(side.value(&format!("SELECT {IS_SUPERUSER}")).await? == "t")
}

/// Lists what the login lacks to publish and read every table, and to close and open the source.
pub async fn problems(source: &mut Side) -> anyhow::Result<Vec<String>> {
    if is_superuser(source).await? {
        return Ok(Vec::new());
    }
    let sql = format!(
        "WITH here AS (SELECT * FROM pg_database WHERE datname = current_database()),
         needed (role, purpose) AS (
             SELECT datdba, 'close and open the database' FROM here
             UNION SELECT relowner, 'publish its tables' FROM {RELATIONS} WHERE relkind IN ('r', 'p')
             UNION SELECT 'pg_read_all_stats'::regrole, 'see the sessions that --finish must end'
             UNION SELECT 'pg_signal_backend'::regrole, 'end sessions')
         SELECT format('role %1$s: the login needs its rights to %2$s; run GRANT %1$s TO %3$I',
                 role::regrole, purpose, current_user)
             FROM needed WHERE NOT pg_has_role(role, 'USAGE')
         UNION ALL SELECT format('%s: the login needs %s on it', name, privilege)
             FROM {RELATIONS} JOIN (VALUES ('SELECT', 'rpmS'), ('TRIGGER', 'rp')) AS p (privilege, kinds)
                 ON strpos(kinds, relkind::text) > 0
             WHERE NOT has_table_privilege(c.oid, privilege)
         UNION ALL SELECT DISTINCT format('schema %I: the login needs USAGE on it', nspname)
             FROM {RELATIONS} WHERE NOT has_schema_privilege(relnamespace, 'USAGE')
         UNION ALL SELECT name || ': its policies hide rows from the login; '
                 'give that BYPASSRLS, or use NO FORCE ROW LEVEL SECURITY'
             FROM {RELATIONS} WHERE relkind IN ('r', 'p') AND row_security_active(c.oid)
         UNION ALL SELECT format('the database: its owner needs %s on it', privilege)
             FROM here, unnest(ARRAY['CONNECT', 'CREATE']) AS privilege
             WHERE NOT has_database_privilege(datdba, oid, privilege)
         UNION ALL SELECT format('role %s: only the database''s owner may have granted CONNECT; revoke its grants',
                 grantor::regrole)
             FROM here, aclexplode(datacl) WHERE privilege_type = 'CONNECT' AND grantor <> datdba"
    );
    let mut problems = source.column(&sql).await?;
    // Providers give this right in ways of their own, so it is tried.
    if let Err(error) = Connection::open(&source.info, Mode::Replication).await {
        problems.push(format!(
            "the login cannot replicate; give it REPLICATION, or the provider's role for that: {}",
            explain(error)
        ));
    }
    Ok(problems)
}

pub async fn unsettable_sequences(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let sql = format!(
        "SELECT name || ': the login needs UPDATE on it' FROM {RELATIONS}
         WHERE relkind = 'S' AND NOT has_table_privilege(c.oid, 'UPDATE')"
    );
    source.column(&sql).await
}

/// Lists what the login lacks to make the source follow Ledgerline. With `writes_as_itself`, its subscription
/// does not act for the tables' owners.
pub async fn way_back_obstacles(
    source: &mut Side,
    writes_as_itself: bool,
) -> anyhow::Result<Vec<String>> {
    if is_superuser(source).await? {
        return Ok(Vec::new());
    }
    let sql = format!(
        "SELECT format('%s: the login needs %s on it', name, privilege)
             FROM {RELATIONS}, unnest('{{INSERT,UPDATE,DELETE,TRUNCATE}}'::text[]) AS privilege
             WHERE relkind = 'r' AND {writes_as_itself} AND NOT has_table_privilege(c.oid, privilege)
         UNION ALL SELECT DISTINCT format('role %s: the login must be able to SET ROLE to it', relowner::regrole)
             FROM {RELATIONS} WHERE relkind = 'r' AND NOT {writes_as_itself} AND NOT pg_has_role(relowner,
                 CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END)"
    );
    let mut obstacles = source.column(&sql).await?;
    obstacles.extend(unsettable_sequences(source).await?);
    // Some providers allow this before PostgreSQL 16 did. The statement connects to nothing.
    let probe = "BEGIN; CREATE SUBSCRIPTION ledgerline_probe CONNECTION 'password=none' PUBLICATION none_yet
        WITH (connect = false)";
    let ask = async |source: &mut Connection| {
        let refusal = match source.execute(probe).await {
            Err(error) if error.state == state::INSUFFICIENT_PRIVILEGE => {
                Some(error.message.clone())
            }
            other => other.map(|()| None)?,
        };
        source.execute("ROLLBACK").await.map(|()| refusal)
    };
    if let Some(refusal) = source.retry(ask).await? {
        obstacles.push(format!(
            "this login: {refusal}; from PostgreSQL 16 on, grant it pg_create_subscription"
        ));
    }
    Ok(obstacles)
}
