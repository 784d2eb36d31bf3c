//! Telling whether two texts of SQL mean the same.
//!
//! After one migration on both sides, PostgreSQL shows a view's condition as `(n = ANY (ARRAY[1, 2]))`, and Ledgerline
//! as `n IN (1, 2)`. So the source is given each text in turn, in a temporary object that is rolled back, and its own two
//! spellings are compared. Reading a literal can run a domain's check, so that is done as the object's owner.

use ledgerline_source::{Connection, is_passing};
use ledgerline_value::builtin::quote_literal;

use super::super::sides::Side;

/// What comes before and after a text, in a statement that makes a temporary view or routine, and the owner's id.
pub type Frame = [String; 3];

/// Only some versions quote these, since they have become keywords.
const NEWER_KEYWORDS: &str =
    "json json_array json_arrayagg json_exists json_object json_objectagg json_query
    json_scalar json_serialize json_table json_value merge_action system_user";

const SHOW: &str = "SELECT pg_get_viewdef(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema()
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

fn unquoted(text: &str) -> String {
    let unquote = |text: String, word: &str| text.replace(&format!("\"{word}\""), word);
    NEWER_KEYWORDS.split_whitespace().fold(text.to_owned(), unquote)
}

/// The source spells its own spelling differently once more, as when it moves an array's cast to the elements.
async fn respelled(
    source: &mut Side,
    [before, after, owner]: &Frame,
    text: &str,
) -> anyhow::Result<Option<String>> {
    let create = format!("{before}{}{after}", text.trim_end().trim_end_matches(';'));
    match shown(source, owner, &create).await? {
        Some(routine) if routine.starts_with("CREATE") => shown(source, owner, &routine).await,
        Some(query) => shown(source, owner, &format!("CREATE TEMP VIEW probe AS {query}")).await,
        None => Ok(None),
    }
}

async fn shown(source: &mut Side, owner: &str, create: &str) -> anyhow::Result<Option<String>> {
    if !pg_query::split_with_parser(create).is_ok_and(|statements| statements.len() == 1) {
        return Ok(None);
    }
    // `SET ROLE` would not do, since the code that runs could reset it.
    let script = format!(
        "BEGIN; SET LOCAL check_function_bodies = off;
         CREATE FUNCTION pg_temp.ledgerline_as_owner(sql text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
             AS 'BEGIN EXECUTE sql; END';
         DO $$ BEGIN
             IF NOT has_database_privilege({owner}::oid, current_database(), 'TEMPORARY') THEN
                 EXECUTE format('GRANT TEMPORARY ON DATABASE %I TO %s', current_database(), {owner}::regrole);
             END IF;
             EXECUTE format('ALTER FUNCTION pg_temp.ledgerline_as_owner OWNER TO %s', {owner}::regrole);
         END $$;
         SELECT pg_temp.ledgerline_as_owner({}); {SHOW}",
        quote_literal(create)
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
