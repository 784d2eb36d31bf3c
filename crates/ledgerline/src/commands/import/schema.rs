//! Finding all that keeps a source from being moved in, and copying its roles and its schema.
//!
//! No list of Ledgerline's features is kept here. Every statement of the schema is run, under a
//! savepoint, in a transaction that commits only if none has failed.

use std::process::Stdio;

use anyhow::{Context, ensure};
use ledgerline_source::{ConnInfo, Connection, is_passing};
use ledgerline_value::{SqlError, state};
use tokio::process::Command;

use super::Import;
use super::sides::Side;

/// The users' relations, as `c`, each with its quoted `name`.
pub const RELATIONS: &str = "(
    SELECT c.*, format('%I.%I', nspname, relname) AS name
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname !~ '^pg_' AND nspname <> 'information_schema') c";

/// So much of a refused statement is shown.
const SHOWN_LETTERS: usize = 100;

/// Returns each table that holds rows, the largest first, with the list of its columns.
pub async fn tables(source: &mut Side) -> anyhow::Result<Vec<[String; 2]>> {
    let sql = format!(
        "SELECT name, (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum)
             FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped)
         FROM {RELATIONS} WHERE relkind = 'r' ORDER BY relpages DESC, name"
    );
    source.query(&sql).await
}

/// Lists what logical replication would leave behind, or would break on the source.
pub async fn unpublishable(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let sql = format!(
        "SELECT 'wal_level: it must be logical' WHERE current_setting('wal_level') <> 'logical'
         UNION ALL SELECT 'large objects: they are not supported'
             WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
         UNION ALL SELECT name || ': an unlogged table cannot be published; use SET LOGGED'
             FROM {RELATIONS} WHERE relkind = 'r' AND relpersistence = 'u'
         UNION ALL SELECT name || ': the source would refuse its updates once it is published; '
                 'give it a primary key or REPLICA IDENTITY FULL'
             FROM {RELATIONS} WHERE relkind = 'r' AND relreplident <> 'f' AND NOT EXISTS (
                 SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND indisvalid
                     AND (indisprimary AND relreplident = 'd' OR indisreplident))
         UNION ALL SELECT name || ': its replica identity has the generated column '
                 || quote_ident(attname) || ', which is not published; give it another'
             FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid
             WHERE relkind = 'r' AND attgenerated <> '' AND (
                 relreplident = 'f' AND current_setting('server_version_num')::int >= 180000
                 OR EXISTS (SELECT FROM pg_index WHERE indexrelid = pg_get_replica_identity_index(c.oid)
                     AND attnum = ANY (indkey[0:indnkeyatts - 1])))"
    );
    source.column(&sql).await
}

pub fn report(problems: &[String]) -> anyhow::Result<()> {
    for problem in problems {
        println!("{problem}");
    }
    ensure!(problems.is_empty(), "{} problems keep the source from being imported", problems.len());
    Ok(())
}

pub async fn copy(import: &mut Import, only_checks: bool) -> anyhow::Result<()> {
    let subscription = import.create_subscription();
    let Import { source, target, .. } = import;
    let mut problems = unpublishable(source).await?;
    let mut statements = roles(source, target).await?;
    statements.extend(dump(&source.info).await?);
    let ending = match problems.is_empty() && !only_checks {
        true => format!("{subscription}; COMMIT"),
        false => "ROLLBACK".into(),
    };
    // The dump changes its session's settings.
    let mut restorer = target.another();
    problems.extend(restorer.retry(async |it| restore(it, &statements, &ending).await).await?);
    report(&problems)?;

    let collation = "SELECT datcollate FROM pg_database WHERE datname = current_database()";
    let collation = source.value(collation).await?;
    if !matches!(collation.split('.').next(), Some("C" | "POSIX")) {
        println!("The source sorts text as {collation} does. Ledgerline sorts it by its bytes.");
    }
    println!(
        "{}",
        if only_checks { "Nothing in the schema would be refused." } else { "Copied the schema." }
    );
    Ok(())
}

/// Returns the refusals. Only if there are none does it end with `ending`.
async fn restore(
    target: &mut Connection,
    statements: &[String],
    ending: &str,
) -> Result<Vec<String>, SqlError> {
    let mut refusals = Vec::new();
    target.execute("BEGIN; SAVEPOINT s").await?;
    for statement in statements {
        let Err(error) = target.query::<1>(&format!("{statement}\n; RELEASE s; SAVEPOINT s")).await
        else {
            continue;
        };
        if is_passing(&error) && error.state != state::OUT_OF_MEMORY {
            return Err(error);
        }
        target.execute("ROLLBACK TO s").await?;
        let lines = statement.lines().filter(|line| !line.starts_with("--"));
        let words = lines.flat_map(str::split_whitespace).take_while(|word| *word != "PASSWORD");
        let shown = words.collect::<Vec<_>>().join(" ");
        refusals.push(format!("{shown:.SHOWN_LETTERS$}: {}", error.message));
    }
    target.execute(if refusals.is_empty() { ending } else { "ROLLBACK" }).await?;
    Ok(refusals)
}

/// Returns the statements that make the roles which Ledgerline lacks, and the stored settings.
async fn roles(source: &mut Side, target: &mut Side) -> anyhow::Result<Vec<String>> {
    let known =
        target.value("SELECT quote_literal(array_agg(rolname)::text) FROM pg_roles").await?;
    let database = target.value("SELECT quote_literal(current_database())").await?;
    let new = format!(
        "WITH new AS (SELECT *, coalesce(rolpassword LIKE 'SCRAM-%', false) AS has_password
         FROM pg_authid WHERE rolname !~ '^pg_' AND rolname <> ALL ({known}))"
    );
    for role in source
        .column(&format!("{new} SELECT rolname FROM new WHERE rolcanlogin AND NOT has_password"))
        .await?
    {
        println!("Role {role} will need a password: the source shows none for SCRAM.");
    }
    let sql = format!(
        "{new} SELECT statement FROM (
         SELECT 1, concat_ws(' ', 'CREATE ROLE', quote_ident(rolname),
             CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN rolsuper THEN 'SUPERUSER' END,
             CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolcreatedb THEN 'CREATEDB' END,
             CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN rolreplication THEN 'REPLICATION' END,
             'CONNECTION LIMIT ' || nullif(rolconnlimit, -1),
             'VALID UNTIL ' || quote_literal(nullif(rolvaliduntil, 'infinity')),
             CASE WHEN has_password THEN 'PASSWORD ' || quote_literal(rolpassword) END) FROM new
         UNION ALL SELECT 2, format('GRANT %s TO %s', roleid::regrole, member::regrole)
                 || CASE WHEN admin_option THEN ' WITH ADMIN OPTION' ELSE '' END
             FROM pg_auth_members WHERE member IN (SELECT oid FROM new)
         UNION ALL SELECT CASE WHEN setdatabase = 0 THEN 3 ELSE 4 END, format('ALTER %s SET %s = %s',
                 CASE WHEN setrole = 0 THEN 'DATABASE ' || quote_ident({database}) ELSE 'ROLE ' || setrole::regrole END,
                 option_name,
                 CASE WHEN option_name = 'search_path' THEN replace(option_value, '\"\"', '''''')
                     ELSE quote_literal(option_value) END)
             FROM pg_db_role_setting, pg_options_to_table(setconfig)
             WHERE (setrole = 0 OR setrole IN (SELECT oid FROM new))
                 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
         ) AS steps (step, statement) ORDER BY step, statement"
    );
    source.column(&sql).await
}

async fn dump(source: &ConnInfo) -> anyhow::Result<Vec<String>> {
    let mut command = Command::new("pg_dump");
    command.args(["--schema-only", "--no-publications", "--no-subscriptions", "--no-tablespaces"]);
    // Any user can read a process's arguments.
    command.args([
        "--encoding=UTF8",
        "--no-password",
        &source.clone().without("password").reveal(),
    ]);
    command.envs(source.get("password").map(|password| ("PGPASSWORD", password)));
    let output = command.stdin(Stdio::null()).output().await;
    let output = output.context("cannot run pg_dump; Debian has it in postgresql-client")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    let script = String::from_utf8(output.stdout).context("the schema is not valid UTF-8")?;

    // Two lines are for psql. They share a random key, so nothing in the schema can look like them.
    let key = script.lines().find_map(|line| line.strip_prefix("\\restrict ")).unwrap_or_default();
    let script = script
        .replace(&format!("\\restrict {key}\n"), "")
        .replace(&format!("\\unrestrict {key}\n"), "");
    let statements =
        pg_query::split_with_parser(&script).context("pg_dump's output cannot be read")?;
    Ok(statements.into_iter().map(str::to_owned).collect())
}
