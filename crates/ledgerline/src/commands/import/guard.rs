//! Triggers that keep all clients from writing to a closed source.
//!
//! No connection limit binds a superuser, and some drivers begin every transaction with `READ WRITE`.
//! A replication connection outlasts the pause with its settings, and can run SQL too.
//! The triggers refuse only while the database is closed, so any that outlast its opening do no harm.
//! They do not fire for the way back's subscriber.

use anyhow::ensure;
use ledgerline_source::Connection;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::state;

use super::login::IS_SUPERUSER;
use super::record::{Pause, Record};
use super::schema::RELATIONS;
use super::sides::{Side, assertion};
use super::turn::OVERTAKEN;
use super::{Import, admission};

/// The name of each trigger, and of their function's schema. The queries in `definitions/` have it too.
pub const NAME: &str = "ledgerline_closed";

/// The schema of the triggers that [`remove_sequence_triggers`] drops.
pub const SEQUENCE_TRIGGERS: &str = "ledgerline_way_back";

/// A function in that schema. While it exists, the source is closed for as long as it is read-only, whoever may connect.
const READ_ONLY_MARK: &str = "is_closed_while_read_only";

/// No lock is awaited for longer, since the table's other users queue behind it, also once the command has ended.
const LOCK_WAIT_MS: u32 = 1000;

/// The condition that the database `d` admits only superusers, or only those and its owners.
pub fn admits_nobody() -> String {
    format!("(datconnlimit = 0 OR NOT EXISTS (SELECT FROM {}))", admission::GRANTS)
}

/// The condition that the source is as a pause leaves it.
pub fn is_closed() -> String {
    format!(
        "EXISTS (SELECT FROM pg_database d JOIN pg_db_role_setting ON setdatabase = d.oid AND setrole = 0
         WHERE datname = current_database() AND EXISTS (SELECT FROM pg_options_to_table(setconfig)
                 WHERE CASE option_name WHEN 'default_transaction_read_only' THEN option_value::bool END)
             AND ({} OR EXISTS (SELECT FROM pg_proc
                 WHERE proname = '{READ_ONLY_MARK}' AND pronamespace = to_regnamespace('{NAME}'))))",
        admits_nobody()
    )
}

/// The condition that the login may end the session of a row of `pg_stat_activity`. Only a superuser can end
/// a superuser's, which on a managed server is the provider's. The triggers refuse its writes all the same.
pub fn may_end() -> String {
    format!("({IS_SUPERUSER} OR usesysid NOT IN (SELECT oid FROM pg_roles WHERE rolsuper))")
}

/// The statement, for the transaction that opens the source, after which its grants and limit alone say if it is closed.
pub fn unmark() -> String {
    format!("DROP FUNCTION IF EXISTS {NAME}.{READ_ONLY_MARK}()")
}

/// A statement that fails unless the source is closed, and every table has its trigger.
pub fn require_whole() -> String {
    let unguarded = format!(
        "SELECT FROM {RELATIONS} WHERE relkind IN ('r', 'p') AND c.oid NOT IN (
             SELECT tgrelid FROM pg_trigger WHERE tgname = '{NAME}' AND tgenabled = 'O')"
    );
    let is_whole = format!(
        "{} AND NOT EXISTS ({unguarded})
         AND EXISTS (SELECT FROM pg_database d WHERE datname = current_database() AND {})",
        is_closed(),
        admits_nobody()
    );
    assertion(&is_whole, "somebody has opened the source, or one of its tables, during the pause")
}

/// Returns once every write that it would have refused has ended. It keeps `note` for as long as the triggers.
/// Each step is taken only while `pause` stands, since a call that was overtaken would undo a later one's guard.
pub async fn install(import: &mut Import, pause: &Pause, note: &str) -> anyhow::Result<()> {
    let is_closed = is_closed();
    let is_ours = format!("{} AND {is_closed}", pause.stands(&import.slot));
    // An earlier move's guard stays whole, so that the source is never without one.
    if !pause.had_moved {
        run_patiently(&mut import.source, &one_by_one(NAME, &drops(NAME), &is_ours), &is_ours)
            .await?;
    }
    let note = quote_literal(note);
    let function = format!(
        "CREATE SCHEMA IF NOT EXISTS {NAME};
         CREATE OR REPLACE FUNCTION {NAME}.{READ_ONLY_MARK}() RETURNS bool LANGUAGE sql AS 'SELECT true';
         CREATE OR REPLACE FUNCTION {NAME}.refuse() RETURNS trigger
         LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
         BEGIN
             -- A snapshot that lacks this guard may be from before the closing.
             IF EXISTS (SELECT FROM pg_namespace WHERE oid = to_regnamespace('{NAME}')) AND NOT {is_closed} THEN
                 RETURN NULL;
             END IF;
             RAISE read_only_sql_transaction USING MESSAGE = 'the database is closed for its move to Ledgerline',
                 HINT = 'Write to Ledgerline, or fail back with ledgerline import --return.';
         END $$;
         COMMENT ON FUNCTION {NAME}.refuse() IS {note}"
    );
    // Whoever owns the schema can drop the guard, so one that another role has made since is not used.
    let is_trusted = format!(
        "(SELECT pg_has_role(nspowner, datdba, 'USAGE') FROM pg_namespace, pg_database
          WHERE nspname = '{NAME}' AND datname = current_database())"
    );
    let trusted = assertion(&is_trusted, &format!("another role owns the schema {NAME}; drop it"));
    let create = |record: &mut Record| {
        ensure!(record.pause.as_ref().is_some_and(|it| it.id == pause.id), OVERTAKEN);
        Ok(format!("{function}; {trusted}"))
    };
    Record::change(import, create).await?;
    let creations = format!(
        "SELECT format('{}', name)
         FROM {RELATIONS} WHERE relkind IN ('r', 'p')
             AND c.oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgfoid = '{NAME}.refuse()'::regprocedure)",
        create_trigger()
    );
    run_patiently(&mut import.source, &one_by_one(NAME, &creations, &is_ours), &is_ours).await
}

/// The statement that guards the table `%s`.
pub fn create_trigger() -> String {
    format!(
        "CREATE TRIGGER {NAME} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s EXECUTE FUNCTION {NAME}.refuse()"
    )
}

/// Returns what [`install`] was given, or else nothing. Only a function counts whose owner could open the database.
pub async fn note(source: &mut Side) -> anyhow::Result<String> {
    let sql = format!(
        "SELECT max(obj_description(p.oid, 'pg_proc')) FROM pg_proc p, pg_database
         WHERE datname = current_database() AND pg_has_role(proowner, datdba, 'USAGE')
             AND pronamespace = to_regnamespace('{NAME}')"
    );
    source.value(&sql).await
}

/// Drops the triggers that an earlier release left with its way back. They would move sequences at the first insert.
pub async fn remove_sequence_triggers(source: &mut Side) -> anyhow::Result<()> {
    let script = one_by_one(SEQUENCE_TRIGGERS, &drops(SEQUENCE_TRIGGERS), "true");
    run_patiently(source, &script, &is_closed()).await
}

/// Drops the triggers of a source that has been opened, or says that they stay. One that `was_closed` before
/// the pause looks no different now.
pub async fn remove(source: &mut Side, was_closed: bool) {
    let script = one_by_one(NAME, &drops(NAME), &format!("{was_closed} OR NOT {}", is_closed()));
    if let Err(error) = source.execute(&script).await {
        say!("The schema {NAME} stays, and stops no write to an open source: {error:#}");
    }
}

/// A query for the statements that drop the triggers whose functions are in `schema`, and last that.
fn drops(schema: &str) -> String {
    format!(
        "SELECT sql FROM (
             SELECT 1, format('DROP TRIGGER IF EXISTS %I ON %s', tgname, name)
             FROM {RELATIONS} JOIN pg_trigger ON tgrelid = c.oid JOIN pg_proc p ON p.oid = tgfoid
             WHERE pronamespace = to_regnamespace('{schema}')
             UNION ALL SELECT 2, 'DROP SCHEMA {schema} CASCADE' WHERE to_regnamespace('{schema}') IS NOT NULL
         ) AS steps (place, sql) ORDER BY place"
    )
}

/// A statement that runs each of the query's `statements` in a transaction of its own, for as long as
/// `condition` holds. With one table's lock at a time, it neither deadlocks with clients nor runs out of locks.
fn one_by_one(schema: &str, statements: &str, condition: &str) -> String {
    let body = format!(
        "DECLARE it text; BEGIN
             FOR it IN {statements} LOOP
                 -- A login that cannot end a vacuum waits until that gives way.
                 PERFORM set_config('lock_timeout', ({LOCK_WAIT_MS} + CASE WHEN {IS_SUPERUSER} THEN 0
                     ELSE 1000 * extract(epoch FROM current_setting('deadlock_timeout')::interval) END)::int::text, true);
                 SET LOCAL synchronous_commit = off;
                 -- This locks the schema. PostgreSQL would let a trigger be made while its function is dropped.
                 COMMENT ON SCHEMA {schema} IS NULL;
                 IF NOT ({condition}) THEN
                     RAISE 'somebody else has opened or closed the database';
                 END IF;
                 EXECUTE it;
                 COMMIT;
             END LOOP;
             -- This commit flushes the others.
             SET LOCAL synchronous_commit = local;
             PERFORM pg_logical_emit_message(true, 'ledgerline', '');
         END"
    );
    format!("DO {}", quote_literal(&body))
}

/// Repeats `script` until it has had its locks. It ends the clients that are in its way while `may_end_clients` holds.
async fn run_patiently(
    source: &mut Side,
    script: &str,
    may_end_clients: &str,
) -> anyhow::Result<()> {
    // A vacuum would give way too late, and one against wraparound not at all.
    let end_vacuums = format!(
        "SELECT FROM pg_stat_activity WHERE CASE
         WHEN datname = current_database() AND backend_type = 'autovacuum worker' AND {IS_SUPERUSER}
         THEN pg_terminate_backend(pid) END"
    );
    // The pause has ended every client once. Those of superusers can come back, and between them hold a table for ever.
    let end_clients = format!(
        "SELECT FROM pg_stat_activity WHERE CASE
         WHEN datname = current_database() AND backend_type = 'client backend' AND pid <> pg_backend_pid()
             AND xact_start IS NOT NULL AND {} AND {may_end_clients}
         THEN pg_terminate_backend(pid) END",
        may_end()
    );
    let work = async |source: &mut Connection| loop {
        source.execute(&end_vacuums).await?;
        match source.execute(script).await {
            Err(error) if error.state == state::LOCK_NOT_AVAILABLE => {
                source.execute(&end_clients).await?
            }
            outcome => return outcome,
        }
    };
    source.retry(work).await
}

/// Whether a statement of a dump makes one of the triggers, or the event trigger that adds them.
pub fn is_made_by(statement: &str) -> bool {
    let mut lines = statement.lines().filter(|line| !line.is_empty() && !line.starts_with("--"));
    let first = lines.next().unwrap_or_default();
    let is_about = |verb| first.starts_with(&format!("{verb} EVENT TRIGGER \"{NAME}\" "));
    statement.ends_with(&format!(" \"{NAME}\".\"refuse\"()"))
        || is_about("CREATE")
        || is_about("ALTER")
}
