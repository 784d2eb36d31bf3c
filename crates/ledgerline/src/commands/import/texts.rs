//! Finding the definitions that were changed on the source alone.
//!
//! The two servers may print one expression differently, so each side's text is compared with its own
//! from when the two were last taken to be alike.

use std::collections::BTreeMap;

use super::Import;
use super::schema::RELATIONS;
use super::sides::Side;

/// For each of Ledgerline's definitions, a digest of the source's text, which is empty if that has none, and
/// one of Ledgerline's.
pub type Texts = BTreeMap<String, [String; 2]>;

/// One side's digest of each of its definitions.
pub type Digests = BTreeMap<String, String>;

pub async fn digests(side: &mut Side) -> anyhow::Result<Digests> {
    let sql = format!(
        "WITH r AS (SELECT oid, relkind, reloptions, nspname || '.' || relname AS name FROM {RELATIONS}),
         types AS (
             SELECT t.oid, typtype, typnotnull, typdefault, format_type(typbasetype, typtypmod) AS base,
                 format('type %s.%s', nspname, typname) AS object
             FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
             WHERE nspname !~ '^pg_' AND nspname <> 'information_schema')
         SELECT object, left(md5(string_agg(coalesce(text, ''), ' ' ORDER BY text)), 16) FROM (
             SELECT format('policy %s on %s', polname, name),
                     format('%s, %s', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
                 FROM r JOIN pg_policy ON polrelid = r.oid
             UNION ALL SELECT format('column %s of %s', attname, name),
                     concat_ws(' ', format_type(atttypid, atttypmod), attnotnull, attidentity,
                         pg_get_expr(adbin, adrelid))
                 FROM r JOIN pg_attribute ON attrelid = r.oid
                 LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
                 WHERE relkind IN ('r', 'p', 'c') AND attnum > 0 AND NOT attisdropped
             UNION ALL SELECT format('constraint %s on %s', conname, name), pg_get_constraintdef(k.oid)
                 FROM r JOIN pg_constraint k ON conrelid = r.oid
             UNION ALL SELECT format('trigger %s on %s', tgname, name),
                     concat(tgenabled, pg_get_triggerdef(t.oid))
                 FROM r JOIN pg_trigger t ON tgrelid = r.oid WHERE NOT tgisinternal
             UNION ALL SELECT 'sequence ' || name, concat_ws(' ', seqincrement, seqmin, seqmax, seqcycle)
                 FROM r JOIN pg_sequence ON seqrelid = r.oid
             UNION ALL SELECT 'view ' || name, pg_get_viewdef(oid) FROM r WHERE relkind IN ('v', 'm')
             UNION ALL SELECT 'view ' || name, unnest(reloptions) FROM r WHERE relkind = 'v'
             UNION ALL SELECT 'view ' || name, concat_ws(' ', adnum, pg_get_expr(adbin, adrelid))
                 FROM r JOIN pg_attrdef ON adrelid = r.oid WHERE relkind = 'v'
             UNION ALL SELECT 'index ' || name, pg_get_indexdef(indexrelid)
                 FROM r JOIN pg_index ON indexrelid = r.oid WHERE indisunique AND NOT indisprimary
             UNION ALL SELECT object, string_agg(quote_literal(enumlabel::text), ' ' ORDER BY enumsortorder)
                 FROM types JOIN pg_enum ON enumtypid = types.oid GROUP BY object
             UNION ALL SELECT object, concat_ws(' ', base, typnotnull, typdefault)
                 FROM types WHERE typtype = 'd'
             UNION ALL SELECT object, pg_get_constraintdef(k.oid)
                 FROM types JOIN pg_constraint k ON contypid = types.oid
             UNION ALL SELECT 'type ' || name, attname::text FROM r JOIN pg_attribute ON attrelid = r.oid
                 WHERE relkind = 'c' AND NOT attisdropped
             UNION ALL SELECT format('routine %s.%s', nspname, proname),
                     CASE WHEN prokind <> 'a' THEN pg_get_functiondef(p.oid) ELSE (
                         SELECT concat_ws(' ', aggtransfn, aggfinalfn, aggcombinefn,
                             format_type(aggtranstype, NULL), quote_nullable(agginitval))
                         FROM pg_aggregate WHERE aggfnoid::oid = p.oid) END
                 FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
                 WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
                     AND p.oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
         ) AS texts (object, text) GROUP BY object"
    );
    Ok(side.query(&sql).await?.into_iter().map(|[object, digest]| (object, digest)).collect())
}

pub async fn read(import: &mut Import) -> anyhow::Result<Texts> {
    let (theirs, ours) =
        tokio::try_join!(digests(&mut import.source), digests(&mut import.target))?;
    Ok(paired(&theirs, ours))
}

pub fn paired(theirs: &Digests, ours: Digests) -> Texts {
    let pair = |(object, ours): (String, String)| {
        let theirs = theirs.get(&object).cloned().unwrap_or_default();
        (object, [theirs, ours])
    };
    ours.into_iter().map(pair).collect()
}

/// Takes the definitions for alike that are new on both sides, or that both have changed.
pub fn renew(first: &mut Texts, now: &Texts) {
    for (object, digests @ [theirs, ours]) in now.iter().filter(|(_, [it, _])| !it.is_empty()) {
        if theirs == ours || first.get(object).is_none_or(|[a, b]| a != theirs && b != ours) {
            first.insert(object.clone(), digests.clone());
        }
    }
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
