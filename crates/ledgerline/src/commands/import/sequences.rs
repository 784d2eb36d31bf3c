//! Sequences, which no stream carries in either direction.

use ledgerline_value::builtin::quote_literal;

use super::Import;
use super::schema::RELATIONS;
use super::sides::Side;

/// The source's schema for what keeps its sequences ahead of the rows that the way back brings.
pub const SCHEMA: &str = "ledgerline_way_back";

/// So many of a column's [`strays`] are kept, the farthest first.
const STRAYS: usize = 1000;

/// Each column of numbers that draws from a sequence which never cycles, as `a`, with that sequence.
/// A partition draws from those of its ancestors.
const DRAWING: &str = "(
        SELECT DISTINCT coalesce(relid::oid, root) AS leaf, attname AS drawer, seqrelid FROM (
            SELECT adrelid, adnum, refobjid FROM pg_attrdef d JOIN pg_depend ON objid = d.oid
                WHERE classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass
                    AND pg_get_expr(adbin, adrelid) ~ '^\\(*nextval\\(''([^'']|''{2})*''::regclass\\)[a-z:) ]*$'
            UNION SELECT refobjid, refobjsubid, objid FROM pg_depend
                WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i')
        ) AS uses (root, place, seqrelid)
        JOIN pg_attribute ON attrelid = root AND attnum = place
        LEFT JOIN LATERAL pg_partition_tree(root) ON true
    ) AS drawing JOIN pg_sequence USING (seqrelid)
    JOIN pg_class t ON t.oid = leaf AND t.relkind IN ('r', 'p') AND t.relpersistence = 'p' AND NOT seqcycle
    JOIN pg_attribute a ON attrelid = leaf AND attname = drawer
    JOIN pg_type y ON y.oid = atttypid AND typoutput::text ~ '^(int[248]out|numeric_out)$'";

/// Gives Ledgerline's sequences the values of the source's.
pub async fn copy(import: &mut Import) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT format('SELECT %L, last_value, is_called::text FROM %s;', quote_literal(name), name)
         FROM {RELATIONS} WHERE relkind = 'S'"
    );
    let read = import.source.column(&sql).await?.concat();
    let set = |[name, last, is_called]: [String; 3]| {
        format!("SELECT setval({name}, '{last}', {is_called});")
    };
    let script: String = import.source.query(&read).await?.into_iter().map(set).collect();
    import.target.column(&script).await.map(drop)
}

/// Returns a query for the values that rows have although their sequence has not reached them, such as a
/// house account's. An update makes such a row look new.
pub async fn strays(source: &mut Side) -> anyhow::Result<String> {
    // A value is read through its text, as any cast could be its owner's code.
    let sql = format!(
        "SELECT format('SELECT DISTINCT %s, value FROM
                 (SELECT nullif(concat(%I), '''')::numeric FROM ONLY %s) AS t (value)
                 WHERE sign(value - (SELECT last_value FROM %s)) = %s ORDER BY 2 %s LIMIT {STRAYS};',
             seqrelid, attname, leaf::regclass, seqrelid::regclass, sign(seqincrement),
             CASE WHEN seqincrement > 0 THEN 'DESC' END)
         FROM {DRAWING}"
    );
    let read = source.column(&sql).await?.concat();
    let rows = quote_literal(&serde_json::to_string(&source.query::<2>(&read).await?)?);
    Ok(format!("SELECT (it ->> 0)::oid, (it ->> 1)::numeric FROM json_array_elements({rows}) it"))
}

/// Has the source move its sequences past the way back's rows, before it next draws from them.
pub async fn follow_rows(source: &mut Side, strays: &str) -> anyhow::Result<()> {
    let script = format!(
        "{}; CREATE SCHEMA {SCHEMA};
         CREATE MATERIALIZED VIEW {SCHEMA}.strays (seqrelid, value) AS {strays};
         CREATE FUNCTION {SCHEMA}.columns()
             RETURNS TABLE (leaf oid, has_rows bool, attname name, atttypid oid, seqrelid oid) LANGUAGE sql
             AS $$ SELECT leaf, t.relkind = 'r', attname, atttypid, seqrelid FROM {DRAWING} $$;
         {}; {}",
        stop_following(),
        include_str!("way_back.sql"),
        include_str!("sequences.sql")
    );
    source.execute_unless_interrupted(&script).await
}

/// The statement that checks the source's subscription and sets its sequences, if [`follow_rows`] has been done by then.
/// Until it has, the database's owner can make a schema of that name.
pub fn catch_up() -> String {
    format!(
        "SET LOCAL search_path = pg_catalog; DO 'BEGIN IF (SELECT rolsuper FROM pg_roles r \
         JOIN pg_namespace ON nspowner = r.oid WHERE nspname = ''{SCHEMA}'') \
         THEN PERFORM {SCHEMA}.require_followed(); PERFORM {SCHEMA}.set_sequences(); END IF; END'"
    )
}

/// The statement that undoes [`follow_rows`].
pub fn stop_following() -> String {
    format!("DROP SCHEMA IF EXISTS {SCHEMA} CASCADE")
}

/// Lists the sequences whose values no column shows.
pub async fn unfollowed(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let sql = format!(
        "SELECT name FROM {RELATIONS}
         WHERE relkind = 'S' AND oid NOT IN (SELECT seqrelid FROM {DRAWING}) ORDER BY name"
    );
    source.column(&sql).await
}
