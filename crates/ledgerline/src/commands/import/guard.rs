//! Triggers that keep all clients from writing to a closed source.
//!
//! No connection limit binds a superuser, and some drivers begin every transaction with `READ WRITE`.
//! A replication connection outlasts the pause with its settings, and can run SQL too.
//! The triggers refuse only while the database is closed, so any that outlast its opening do no harm.
//! They do not fire for the way back's subscriber.

use ledgerline_source::Connection;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::state;

use super::schema::RELATIONS;
use super::sides::Side;

/// The name of each trigger, and of their function's schema. `definitions.sql` has it too.
pub const NAME: &str = "ledgerline_closed";

/// No lock is awaited for longer, since the table's other users queue behind it, also once the command has ended.
const LOCK_WAIT_MS: u32 = 1000;

const IS_CLOSED: &str = "EXISTS (
    SELECT FROM pg_database d JOIN pg_db_role_setting ON setdatabase = d.oid AND setrole = 0
    WHERE datname = current_database() AND datconnlimit = 0
        AND 'default_transaction_read_only=on' = ANY (setconfig))";

/// Returns once every write that it would have refused has ended. With a way back it lets the operator's
/// session through, which turns the database's setting off in order to subscribe and to return.
pub async fn install(source: &mut Side, has_way_back: bool) -> anyhow::Result<()> {
    run_patiently(source, &one_by_one(&drops(), IS_CLOSED)).await?;
    let function = format!(
        "DROP SCHEMA IF EXISTS {NAME} CASCADE; CREATE SCHEMA {NAME};
         CREATE FUNCTION {NAME}.refuse() RETURNS trigger
         LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
         BEGIN
             -- A snapshot that lacks this guard may be from before the closing.
             IF EXISTS (SELECT FROM pg_namespace WHERE oid = to_regnamespace('{NAME}')) AND NOT {IS_CLOSED} THEN
                 RETURN NULL;
             ELSIF {has_way_back} AND (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) AND (
                 SELECT setting = 'off' AND source = 'session' FROM pg_settings
                 WHERE name = 'default_transaction_read_only')
             THEN
                 RETURN NULL;
             END IF;
             RAISE read_only_sql_transaction USING MESSAGE = 'the database is closed for its move to Ledgerline',
                 HINT = 'Write to Ledgerline, or open this database as import --finish has printed.';
         END $$"
    );
    source.execute_unless_interrupted(&function).await?;
    let creations = format!(
        "SELECT format('CREATE TRIGGER {NAME} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
             EXECUTE FUNCTION {NAME}.refuse()', name)
         FROM {RELATIONS} WHERE relkind IN ('r', 'p')
             AND c.oid NOT IN (SELECT tgrelid FROM pg_trigger WHERE tgfoid = '{NAME}.refuse()'::regprocedure)"
    );
    run_patiently(source, &one_by_one(&creations, IS_CLOSED)).await
}

/// Drops the triggers of a source that has been opened, or says that they stay. One that `was_closed` before
/// the pause looks no different now.
pub async fn remove(source: &mut Side, was_closed: bool) {
    let script = one_by_one(&drops(), &format!("{was_closed} OR NOT {IS_CLOSED}"));
    if let Err(error) = source.execute(&script).await {
        say!("The schema {NAME} stays, and stops no write to an open source: {error:#}");
    }
}

/// A query for the statements that drop the triggers, and last their schema.
fn drops() -> String {
    format!(
        "SELECT sql FROM (
             SELECT 1, format('DROP TRIGGER IF EXISTS %I ON %s', tgname, name)
             FROM {RELATIONS} JOIN pg_trigger ON tgrelid = c.oid JOIN pg_proc p ON p.oid = tgfoid
             WHERE pronamespace = to_regnamespace('{NAME}')
             UNION ALL SELECT 2, 'DROP SCHEMA {NAME} CASCADE' WHERE to_regnamespace('{NAME}') IS NOT NULL
         ) AS steps (place, sql) ORDER BY place"
    )
}

/// A statement that runs each of the query's `statements` in a transaction of its own, for as long as
/// `condition` holds. With one table's lock at a time, it neither deadlocks with clients nor runs out of locks.
fn one_by_one(statements: &str, condition: &str) -> String {
    let body = format!(
        "DECLARE it text; BEGIN
             FOR it IN {statements} LOOP
                 SET LOCAL lock_timeout = {LOCK_WAIT_MS}; SET LOCAL synchronous_commit = off;
                 -- This locks the schema. PostgreSQL would let a trigger be made while its function is dropped.
                 COMMENT ON SCHEMA {NAME} IS NULL;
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

/// Repeats `script` until it has had its locks.
async fn run_patiently(source: &mut Side, script: &str) -> anyhow::Result<()> {
    // A vacuum would give way too late, and one against wraparound not at all.
    let end_vacuums = "SELECT FROM pg_stat_activity WHERE CASE
        WHEN datname = current_database() AND backend_type = 'autovacuum worker'
        THEN pg_terminate_backend(pid) END";
    let work = async |source: &mut Connection| loop {
        source.execute(end_vacuums).await?;
        match source.execute(script).await {
            Err(error) if error.state == state::LOCK_NOT_AVAILABLE => {}
            outcome => return outcome,
        }
    };
    source.retry(work).await
}

/// The operator's statement that drops the triggers. It gives up rather than keep the source from opening.
pub fn removal() -> String {
    format!(
        "DO 'BEGIN SET LOCAL lock_timeout = {LOCK_WAIT_MS}; DROP SCHEMA IF EXISTS {NAME} CASCADE; \
         EXCEPTION WHEN OTHERS THEN RAISE WARNING ''the schema {NAME} stays: %'', SQLERRM; END'"
    )
}

/// Whether a statement of a dump makes one of the triggers.
pub fn is_made_by(statement: &str) -> bool {
    statement.ends_with(&format!(" \"{NAME}\".\"refuse\"()"))
}
