//! Finding the definitions that were changed on the source alone.
//!
//! The two servers may print one expression differently, so each side's text is compared with its own
//! from when the import first saw it.

use std::collections::BTreeMap;

use super::Import;
use super::schema::RELATIONS;

/// For each of Ledgerline's definitions, a digest of the source's text, which is empty if that has none, and
/// one of Ledgerline's.
pub type Texts = BTreeMap<String, [String; 2]>;

pub async fn read(import: &mut Import) -> anyhow::Result<Texts> {
    let sql = format!(
        "WITH r AS (SELECT oid, relkind, nspname || '.' || relname AS name FROM {RELATIONS})
         SELECT object, left(md5(string_agg(coalesce(text, ''), ' ' ORDER BY text)), 16) FROM (
             SELECT format('policy %s on %s', polname, name),
                     format('%s, %s', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
                 FROM r JOIN pg_policy ON polrelid = r.oid
             UNION ALL SELECT format('column %s of %s', attname, name),
                     concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, attidentity,
                         pg_get_expr(adbin, adrelid))
                 FROM r JOIN pg_attribute ON attrelid = r.oid
                 LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
                 WHERE relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped
             UNION ALL SELECT format('constraint %s on %s', conname, name), pg_get_constraintdef(k.oid)
                 FROM r JOIN pg_constraint k ON conrelid = r.oid
             UNION ALL SELECT format('trigger %s on %s', tgname, name),
                     concat(tgenabled, pg_get_triggerdef(t.oid))
                 FROM r JOIN pg_trigger t ON tgrelid = r.oid WHERE NOT tgisinternal
             UNION ALL SELECT 'sequence ' || name, concat_ws(' ', seqincrement, seqmin, seqmax, seqcycle)
                 FROM r JOIN pg_sequence ON seqrelid = r.oid
             UNION ALL SELECT 'view ' || name, pg_get_viewdef(oid) FROM r WHERE relkind IN ('v', 'm')
             UNION ALL SELECT format('routine %s.%s', nspname, proname),
                     CASE WHEN prokind <> 'a' THEN pg_get_functiondef(p.oid) END
                 FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
                 WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
                     AND p.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
         ) AS texts (object, text) GROUP BY object"
    );
    let (theirs, ours) = tokio::try_join!(import.source.query(&sql), import.target.query(&sql))?;
    let mut texts: Texts =
        ours.into_iter().map(|[object, it]| (object, [String::new(), it])).collect();
    for [object, digest] in theirs {
        texts.entry(object).and_modify(|[theirs, _]| *theirs = digest);
    }
    Ok(texts)
}

pub fn differences(first: &Texts, now: &Texts) -> Vec<String> {
    let changed = now.iter().filter(|(object, [theirs, ours])| {
        theirs != ours && first.get(*object).is_some_and(|[a, b]| a != theirs && b == ours)
    });
    changed
        .map(|(it, _)| {
            format!("{it}: only the source has changed or dropped it; make the two alike")
        })
        .collect()
}
