//! Finding all that keeps a source from being moved in, and copying its roles and its schema.
//!
//! No list of Ledgerline's features is kept here. Every statement of the schema is run, under a
//! savepoint, in a transaction that commits only if none has failed.

use std::collections::BTreeSet;
use std::process::Stdio;

use anyhow::{Context, bail, ensure};
use ledgerline_source::{ConnInfo, Connection, is_passing};
use ledgerline_value::builtin::{quote_ident, quote_literal};
use ledgerline_value::{SqlError, state};
use tokio::process::Command;

use super::definitions::{Definitions, Shared};
use super::record::Pause;
use super::sides::Side;
use super::{Import, SUBSCRIPTION, database, dialect, guard, locale, login, roles, way_back};

/// The users' relations, as `c`, each with its quoted `name`.
pub const RELATIONS: &str = "(
    SELECT c.*, nspname, format('%I.%I', nspname, relname) AS name
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname !~ '^pg_' AND nspname <> 'information_schema') c";

/// The condition that one of the [`RELATIONS`] is a table whose updates cannot be published.
pub const LACKS_REPLICA_IDENTITY: &str = "relkind = 'r' AND relreplident <> 'f' AND NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND indisvalid
        AND (indisprimary AND relreplident = 'd' OR indisreplident))";

/// So much of a refused statement is shown.
const SHOWN_LETTERS: usize = 100;
const DUMP_ATTEMPTS: usize = 5;

/// What is to be run on Ledgerline, and what is already known to stand in the way.
pub struct Script {
    pub statements: Vec<String>,
    pub problems: Vec<String>,
}

impl Script {
    /// `object` is what follows `COMMENT ON`.
    pub fn comment(&mut self, object: &str, text: &str) {
        if !text.is_empty() {
            self.statements.push(format!("COMMENT ON {object} IS {}", quote_literal(text)));
        }
    }

    /// `holder` is what follows `ALTER`.
    pub fn store_setting(&mut self, holder: &str, name: &str, value: &str) {
        let value = quote_literal(value);
        self.statements.push(match name {
            // `SET` would take the whole list for one schema's name.
            "search_path" => format!(
                "SELECT set_config('search_path', {value}, true);
                 ALTER {holder} SET search_path FROM CURRENT; RESET search_path"
            ),
            _ => format!("ALTER {holder} SET {} = {value}", quote_ident(name)),
        });
    }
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
             FROM {RELATIONS} WHERE {LACKS_REPLICA_IDENTITY}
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
    list(problems, "keep the source from being imported")
}

/// Prints the problems, and fails if there are any. `effect` says what they do.
pub fn list(problems: &[String], effect: &str) -> anyhow::Result<()> {
    for problem in problems {
        // It may quote a user's names and texts.
        say!("{}", problem.replace(char::is_control, " "));
    }
    ensure!(problems.is_empty(), "{} problems {effect}", problems.len());
    Ok(())
}

/// Returns the definitions that were copied.
pub async fn copy(import: &mut Import, only_checks: bool) -> anyhow::Result<Shared> {
    let subscription = import.create_subscription();
    let Import { source, target, accepted_locales, accepted_differences, .. } = import;
    // Without these rights, the dump itself would fail.
    report(&login::problems(source).await?)?;
    let mut script = Script { statements: Vec::new(), problems: unpublishable(source).await? };
    script.problems.extend(locale::problems(source, target, accepted_locales).await?);
    script.problems.extend(locale::stored_searches(source, accepted_differences).await?);
    if !Pause::stored_note(source).await?.is_none_or(|it| it.barred_creators.is_empty()) {
        script.problems.push("the source has moved, and its default privileges are the guard's; open it with --return first".into());
    }
    let leftover = guard::SEQUENCE_TRIGGERS;
    if source.exists(&format!("pg_namespace WHERE nspname = '{leftover}'")).await? {
        let remedy = format!("DROP SCHEMA {leftover} CASCADE");
        script.problems.push(format!("an earlier way back has left its triggers; run {remedy}"));
    }
    roles::plan(source, target, &mut script).await?;
    database::plan(import, &mut script).await?;
    let Script { mut statements, mut problems } = script;
    let (dumped, theirs) = dump_at_rest(import).await?;
    let Import { source, target, accepted_locales, accepted_differences, .. } = import;
    let mut changes = dialect::Changes::default();
    for statement in dumped {
        statements
            .extend(changes.apply(locale::without_collations(&statement, accepted_locales)?)?);
    }
    changes.report();
    statements.extend(dialect::partitions_identities(source).await?);
    list_replication(source, target).await?;
    let ending = match problems.is_empty() && !only_checks {
        true => format!("{subscription}; COMMIT"),
        false => "ROLLBACK".into(),
    };
    // The dump changes its session's settings.
    let mut restorer = target.another();
    // What is refused already would only be listed again as a difference.
    let original = problems.is_empty().then_some((&theirs, &*accepted_differences));
    let (shared, refusals) =
        restorer.retry(async |it| restore(it, &statements, original, &ending).await).await?;
    problems.extend(refusals);
    report(&problems)?;

    for obstacle in way_back::obstacles(source, target).await? {
        say!("{obstacle}");
    }
    say!(
        "{}",
        if only_checks { "Nothing in the schema would be refused." } else { "Copied the schema." }
    );
    Ok(shared)
}

/// Names the source's own publications, slots and subscriptions that Ledgerline lacks. Only their consumers' operator
/// knows which of them are to move.
pub async fn list_replication(source: &mut Side, target: &mut Side) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT kind || ' ' || name FROM (
             SELECT 'publication', pubname::text FROM pg_publication
             UNION ALL SELECT 'replication slot', slot_name::text FROM pg_replication_slots WHERE database = current_database()
             UNION ALL SELECT 'subscription', subname::text FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
                 WHERE datname = current_database()
         ) AS it (kind, name) WHERE name !~ '^{SUBSCRIPTION}' ORDER BY 1"
    );
    let ours = target.column(&sql).await?;
    for name in source.column(&sql).await?.iter().filter(|name| !ours.contains(name)) {
        say!(
            "Not carried: {}. If it is still needed, create it on Ledgerline before the clients come.",
            name.escape_debug()
        );
    }
    Ok(())
}

/// Dumps the schema until no definition has changed meanwhile, so that those which it returns are the dump's.
async fn dump_at_rest(import: &mut Import) -> anyhow::Result<(Vec<String>, Definitions)> {
    let mut before = Definitions::of_source(import).await?;
    for _ in 0..DUMP_ATTEMPTS {
        let statements = dump(&import.source.info).await?;
        let after = Definitions::of_source(import).await?;
        if before == after {
            return Ok((statements, before));
        }
        before = after;
    }
    bail!("the source's definitions keep changing; import once its migrations have ended")
}

/// Returns what was copied, and the refusals. Only if there are none does it end with `ending`.
/// The copy is compared with `original`, which comes with the differences that are accepted.
async fn restore(
    target: &mut Connection,
    statements: &[String],
    original: Option<(&Definitions, &BTreeSet<String>)>,
    ending: &str,
) -> Result<(Shared, Vec<String>), SqlError> {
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
        let shown = words.collect::<Vec<_>>().join(" ").replace('"', "");
        refusals.push(format!("{shown:.SHOWN_LETTERS$}: {}", error.message));
    }
    let mut shared = Shared::default();
    if let Some((theirs, accepted)) = original.filter(|_| refusals.is_empty()) {
        let copy = Definitions::of_ledgerline(target).await?;
        (shared, refusals) = theirs.compare_with_copy(&copy, accepted);
    }
    target.execute(if refusals.is_empty() { ending } else { "ROLLBACK" }).await?;
    Ok((shared, refusals))
}

async fn dump(source: &ConnInfo) -> anyhow::Result<Vec<String>> {
    let mut command = Command::new("pg_dump");
    command.args(["--schema-only", "--no-publications", "--no-subscriptions", "--no-tablespaces"]);
    // The grammar here reserves words that an older `pg_dump` leaves bare.
    command.arg("--quote-all-identifiers");
    command.arg(format!("--exclude-schema={}", guard::NAME));
    // Any user can read a process's arguments.
    command.args([
        "--encoding=UTF8",
        "--no-password",
        &source.clone().without("password").with_defaults().reveal(),
    ]);
    // Our own connection ignores these, so they could lead `pg_dump` to another server or role.
    for name in ["HOSTADDR", "SERVICE", "OPTIONS", "TARGETSESSIONATTRS", "LOADBALANCEHOSTS"] {
        command.env_remove(format!("PG{name}"));
    }
    command.envs(source.get("password").map(|password| ("PGPASSWORD", password)));
    let output = command.stdin(Stdio::null()).output().await;
    let output = output.context("cannot run pg_dump; Debian has it in postgresql-client")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    let script = String::from_utf8(output.stdout).context("the schema is not valid UTF-8")?;
    Ok(split(&script)?.into_iter().filter(|it| !guard::is_made_by(it)).collect())
}

fn split(script: &str) -> anyhow::Result<Vec<String>> {
    // A newer `pg_dump` begins and ends with a line for psql. The two share a random key, so nothing in
    // the schema can look like them.
    let first = script.lines().find(|line| !line.is_empty() && !line.starts_with("--"));
    let script = match first.and_then(|line| line.strip_prefix("\\restrict ")) {
        Some(key) => script
            .replace(&format!("\\restrict {key}\n"), "")
            .replace(&format!("\\unrestrict {key}\n"), ""),
        None => script.to_owned(),
    };
    let statements =
        pg_query::split_with_parser(&script).context("pg_dump's output cannot be read")?;
    Ok(statements.into_iter().map(str::to_owned).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_literal_that_looks_like_a_line_for_psql_stays_a_literal() {
        let comments =
            ["COMMENT ON TABLE a IS '\n\\restrict '", "COMMENT ON TABLE b IS '; DROP TABLE c --'"];
        assert_eq!(split(&(comments.join(";\n") + ";\n")).unwrap(), comments);
    }
}
