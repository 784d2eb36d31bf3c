//! Sequences, which no stream carries in either direction. Their positions are copied while both sides stand still.

use ledgerline_value::builtin::quote_literal;

use super::schema::RELATIONS;
use super::sides::Side;

/// A transaction locks each sequence that it uses, and PostgreSQL has room for few locks.
const SEQUENCES_AT_ONCE: usize = 50;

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
    JOIN pg_class t ON t.oid = leaf AND t.relkind = 'r' AND t.relpersistence = 'p' AND NOT seqcycle
    JOIN pg_attribute a ON attrelid = leaf AND attname = drawer
    JOIN pg_type y ON y.oid = atttypid AND typoutput::text ~ '^(int[248]out|numeric_out)$'";

/// Returns scripts that give the other side's sequences the positions of this side's. Each is for one transaction.
pub async fn positions(side: &mut Side) -> anyhow::Result<Vec<String>> {
    let names = side.column(&format!("SELECT name FROM {RELATIONS} WHERE relkind = 'S'")).await?;
    let read = |name: &String| {
        format!("SELECT {}, last_value, is_called::text FROM {name};", quote_literal(name))
    };
    let set = |[name, last, is_called]: [String; 3]| {
        format!("SELECT setval({}, '{last}', {is_called});", quote_literal(&name))
    };
    let mut scripts = Vec::new();
    for names in names.chunks(SEQUENCES_AT_ONCE) {
        let rows = side.query(&String::from_iter(names.iter().map(read))).await?;
        scripts.push(rows.into_iter().map(set).collect());
    }
    Ok(scripts)
}

/// Moves each of the source's sequences forward to the farthest value in its columns, and says which have moved.
/// This is all that can be known of their positions once Ledgerline is gone.
pub async fn move_past_rows(source: &mut Side) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT format('SELECT %1$L, setval(%1$L, farthest) FROM %1$s AS s,
                 (SELECT %2$s(%3$s(t.%4$I)::numeric)::bigint FROM ONLY %5$s AS t WHERE t.%4$I BETWEEN %6$s AND %7$s)
                     AS m (farthest)
                 WHERE farthest %8$s s.last_value OR farthest = s.last_value AND NOT s.is_called',
             seqrelid::regclass, rounding, extreme, attname, leaf::regclass, seqmin, seqmax, beyond)
         FROM {DRAWING}
         JOIN (VALUES (1, 'ceil', 'max', '>'), (-1, 'floor', 'min', '<')) AS d (direction, rounding, extreme, beyond)
             ON direction = sign(seqincrement)"
    );
    for statement in source.column(&sql).await? {
        let durably = format!("SET LOCAL synchronous_commit = local; {statement}");
        for [name, value] in source.query(&durably).await? {
            say!("Moved {name} to {value}, which a row has.");
        }
    }
    Ok(())
}

/// Lists the sequences whose values no column shows.
pub async fn without_column(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let sql = format!(
        "SELECT name FROM {RELATIONS}
         WHERE relkind = 'S' AND oid NOT IN (SELECT seqrelid FROM {DRAWING}) ORDER BY name"
    );
    source.column(&sql).await
}
