//! Telling whether two texts of SQL mean the same.
//!
//! After one migration on both sides, PostgreSQL shows a view's condition as `(n = ANY (ARRAY[1, 2]))`, and Ledgerline
//! as `n IN (1, 2)`. So the source is given each text in turn, in a temporary object that is rolled back, and its own two
//! spellings are compared. Reading a literal can run a domain's check, so that is done as the object's owner.

use ledgerline_source::{Connection, is_passing};
use ledgerline_value::builtin::quote_literal;
use serde::Deserialize;

use super::super::sides::Side;

/// What makes a temporary view, routine or index of a text.
#[derive(Deserialize, PartialEq)]
pub struct Frame {
    before: String,
    after: String,
    /// The id of the object's owner.
    owner: String,
    /// For an index, the statement that makes its table.
    #[serde(default)]
    table: String,
}

/// Only some versions quote these, since they have become keywords.
const NEWER_KEYWORDS: &str =
    "json json_array json_arrayagg json_exists json_object json_objectagg json_query
    json_scalar json_serialize json_table json_value merge_action system_user";

const SHOW: &str = "SELECT pg_get_viewdef(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'v'
    UNION ALL SELECT substring(pg_get_indexdef(oid) FROM ' USING (.*)') FROM pg_class
        WHERE relnamespace = pg_my_temp_schema() AND relkind = 'i'
    UNION ALL SELECT regexp_replace(pg_get_functiondef(oid), 'pg_temp_[0-9]+', 'pg_temp') FROM pg_proc
        WHERE pronamespace = pg_my_temp_schema() AND proname <> 'ledgerline_as_owner'";

/// A text that the source cannot read means something else.
pub async fn mean_the_same(
    source: &mut Side,
    frame: Option<&Frame>,
    theirs: &str,
    ours: &str,
) -> anyhow::Result<bool> {
    if unquoted(theirs) == unquoted(ours) {
        return Ok(true);
    }
    let Some(frame) = frame else { return Ok(false) };
    let Some(ours) = respelled(source, frame, ours).await? else { return Ok(false) };
    Ok(respelled(source, frame, theirs).await? == Some(ours))
}

/// It goes by tokens, since the same letters in a literal are data.
fn unquoted(text: &str) -> String {
    let mut plain = text.to_owned();
    let tokens = pg_query::scan(text).map(|scanned| scanned.tokens).unwrap_or_default();
    for token in tokens.iter().rev() {
        let place = token.start as usize..token.end as usize;
        let name = text.get(place.clone()).and_then(|it| it.strip_prefix('"')?.strip_suffix('"'));
        if let Some(word) = NEWER_KEYWORDS.split_whitespace().find(|word| Some(*word) == name) {
            plain.replace_range(place, word);
        }
    }
    plain
}

/// The source spells its own spelling differently once more, as when it moves an array's cast to the elements.
async fn respelled(source: &mut Side, frame: &Frame, text: &str) -> anyhow::Result<Option<String>> {
    let framed = |text: &str| {
        format!("{}{}{}", frame.before, text.trim_end().trim_end_matches(';'), frame.after)
    };
    let again = match shown(source, frame, &framed(text)).await? {
        Some(keys) if !frame.table.is_empty() => framed(&keys),
        Some(routine) if routine.starts_with("CREATE") => routine,
        Some(query) => format!("CREATE TEMP VIEW probe AS {query}"),
        None => return Ok(None),
    };
    shown(source, frame, &again).await
}

async fn shown(source: &mut Side, frame: &Frame, create: &str) -> anyhow::Result<Option<String>> {
    let Frame { owner, table, .. } = frame;
    if !pg_query::split_with_parser(create).is_ok_and(|statements| statements.len() == 1) {
        return Ok(None);
    }
    // `SET ROLE` would not do, since the code that runs could reset it. An owner whom the login cannot become
    // is stood in for by a new role, which may only look up names where the owner may.
    let script = format!(
        "BEGIN; SET LOCAL check_function_bodies = off;
         CREATE FUNCTION pg_temp.ledgerline_as_owner(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             AS 'BEGIN EXECUTE sql; END';
         DO $$ DECLARE maker regrole := {owner}::oid; place regnamespace; BEGIN
             IF NOT pg_has_role(maker::oid,
                 CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END)
             THEN
                 CREATE ROLE ledgerline_probe ROLE CURRENT_USER;
                 maker := to_regrole('ledgerline_probe');
                 FOR place IN SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_'
                     AND has_schema_privilege({owner}::oid, oid, 'USAGE') AND has_schema_privilege(oid, 'USAGE WITH GRANT OPTION')
                 LOOP
                     EXECUTE format('GRANT USAGE ON SCHEMA %s TO %s', place, maker);
                 END LOOP;
             END IF;
             IF NOT has_database_privilege(maker::oid, current_database(), 'TEMPORARY') THEN
                 EXECUTE format('GRANT TEMPORARY ON DATABASE %I TO %s', current_database(), maker);
             END IF;
             EXECUTE format('ALTER FUNCTION pg_temp.ledgerline_as_owner OWNER TO %s', maker);
         END $$;
         SELECT pg_temp.ledgerline_as_owner({}); {SHOW}",
        quote_literal(&format!("{table}{create}"))
    );
    let ask = async |source: &mut Connection| {
        let shown = match source.query::<1>(&script).await {
            Ok(rows) => rows.into_flattened().into_iter().nth(1),
            Err(error) if is_passing(&error) => return Err(error),
            Err(_) => None,
        };
        source.execute("ROLLBACK").await.map(|()| shown)
    };
    source.retry(ask).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keyword_loses_its_quotes_only_as_a_name() {
        let text = r#"'é' || "json" || '"json"' || "it's" || t."system_user" || $$"json"$$"#;
        let plain = r#"'é' || json || '"json"' || "it's" || t.system_user || $$"json"$$"#;
        assert_eq!(unquoted(text), plain);
    }
}
