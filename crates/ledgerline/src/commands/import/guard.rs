//! Triggers that keep all clients from writing to a closed source.
//!
//! No connection limit binds a superuser, and some drivers begin every transaction with `READ WRITE`.
//! A replication connection outlasts the pause with its settings, and can run SQL too.
//! The triggers refuse only while the database is closed, so any that outlast its opening do no harm.
//! They do not fire for the way back's subscriber.

use ledgerline_value::builtin::quote_literal;

use super::schema::RELATIONS;
use super::sides::Side;

/// The name of each trigger, and of their function's schema. `definitions.sql` has it too.
pub const NAME: &str = "ledgerline_closed";

/// Returns once every write that it would have refused has ended. With a way back it lets the operator's
/// session through, which turns the database's setting off in order to subscribe and to return.
pub async fn install(source: &mut Side, has_way_back: bool) -> anyhow::Result<()> {
    let each_table = quote_literal(&format!(
        "DECLARE it text; BEGIN
             FOR it IN SELECT name FROM {RELATIONS} WHERE relkind IN ('r', 'p') LOOP
                 EXECUTE format('CREATE TRIGGER {NAME} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                     EXECUTE FUNCTION {NAME}.refuse()', it);
             END LOOP;
         END"
    ));
    // A vacuum against wraparound would not give way to the triggers' locks.
    let script = format!(
        "SELECT FROM pg_stat_activity WHERE CASE
             WHEN datname = current_database() AND backend_type = 'autovacuum worker'
             THEN pg_terminate_backend(pid) END;
         DROP SCHEMA IF EXISTS {NAME} CASCADE; CREATE SCHEMA {NAME};
         CREATE FUNCTION {NAME}.refuse() RETURNS trigger
         LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
         BEGIN
             -- A snapshot that lacks the guard may be from before the closing.
             IF EXISTS (SELECT FROM pg_namespace WHERE nspname = '{NAME}') AND NOT EXISTS (
                 SELECT FROM pg_database d JOIN pg_db_role_setting ON setdatabase = d.oid AND setrole = 0
                 WHERE datname = current_database() AND datconnlimit = 0
                     AND 'default_transaction_read_only=on' = ANY (setconfig))
             THEN
                 RETURN NULL;
             ELSIF {has_way_back} AND (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) AND (
                 SELECT setting = 'off' AND source = 'session' FROM pg_settings
                 WHERE name = 'default_transaction_read_only')
             THEN
                 RETURN NULL;
             END IF;
             RAISE read_only_sql_transaction USING MESSAGE = 'the database is closed for its move to Ledgerline',
                 HINT = 'Write to Ledgerline, or open this database as import --finish has printed.';
         END $$;
         DO {each_table}"
    );
    source.execute_unless_interrupted(&script).await
}

/// The statement that drops the triggers. It gives up rather than keep the source from opening.
pub fn removal() -> String {
    format!(
        "DO 'BEGIN SET LOCAL lock_timeout = 1000; DROP SCHEMA IF EXISTS {NAME} CASCADE; \
         EXCEPTION WHEN OTHERS THEN RAISE WARNING ''the schema {NAME} stays: %'', SQLERRM; END'"
    )
}

/// Whether a statement of a dump makes one of the triggers.
pub fn is_made_by(statement: &str) -> bool {
    statement.ends_with(&format!(" \"{NAME}\".\"refuse\"()"))
}
