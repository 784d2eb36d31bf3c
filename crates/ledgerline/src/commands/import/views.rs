//! Copying the rows of materialized views, which no stream brings. Their queries would give today's rows,
//! and not those of the last refresh.

use std::collections::BTreeMap;

use anyhow::Context;
use ledgerline_source::Connection;
use ledgerline_value::SqlError;
use ledgerline_value::builtin::{quote_ident, quote_literal};

use super::Import;
use super::schema::RELATIONS;
use super::sides::connect;
use super::turn::Turn;

/// For each view that has been copied, a digest of the rows that it was given. `None` if it is not populated.
#[derive(Default)]
pub struct Views(BTreeMap<String, Option<String>>);

impl Views {
    /// Copies each view that the source has changed since the last call.
    pub async fn copy(&mut self, import: &mut Import) -> anyhow::Result<()> {
        let Import { source, target, turn, .. } = import;
        let sql = format!(
            "SELECT name, relispopulated FROM {RELATIONS} WHERE relkind = 'm' ORDER BY oid"
        );
        for [name, is_populated] in source.query(&sql).await? {
            let digest = if is_populated == "t" {
                if let Some(Some(copied)) = self.0.get(&name)
                    && source.value(&digest_of(&name)).await? == *copied
                {
                    continue;
                }
                let copy = async |from: &mut Connection| {
                    copy_rows(&name, *turn, from, connect(&target.info).await?).await
                };
                Some(source.retry(copy).await.context(format!("{name} cannot be copied"))?)
            } else {
                let empty = format!("REFRESH MATERIALIZED VIEW {name} WITH NO DATA");
                target.execute(&turn.guard(&empty)).await?;
                None
            };
            self.0.insert(name, digest);
        }
        Ok(())
    }
}

fn digest_of(view: &str) -> String {
    format!("SELECT sum(hashtextextended(format('%s', ROW(v.*)), 0)) FROM {view} v")
}

/// The rows wait as text, so that no user's code runs before the refresh, which acts as the view's owner.
async fn copy_rows(
    view: &str,
    turn: Turn,
    from: &mut Connection,
    mut to: Connection,
) -> Result<String, SqlError> {
    let sql = format!(
        "WITH RECURSIVE a AS (
             SELECT attnum, attname, atttypid, atttypmod, '' AS brackets, 0 AS depth FROM pg_attribute
             WHERE attrelid = {}::regclass AND attnum > 0
             UNION ALL SELECT attnum, attname, d.typbasetype, d.typtypmod,
                 CASE d.oid WHEN atttypid THEN brackets ELSE '[]' END, depth + 1
             FROM a JOIN pg_type d ON d.typtype = 'd'
                 AND (d.oid = atttypid OR d.typarray = atttypid AND d.typcategory <> 'A'))
         SELECT DISTINCT ON (attnum) attname, format_type(atttypid, atttypmod) || brackets
         FROM a ORDER BY attnum, depth DESC",
        quote_literal(view)
    );
    let columns = to.query::<2>(&sql).await?;
    let list = |item: fn(String, &str) -> String| {
        columns.iter().map(|[name, ty]| item(quote_ident(name), ty)).collect::<Vec<_>>().join(", ")
    };
    let query = format!("SELECT {} FROM pg_temp.copied", list(|name, ty| format!("{name}::{ty}")));
    let prepare = format!(
        "CREATE TEMPORARY TABLE copied ({}); SET ledgerline.refresh_query = {}",
        list(|name, _| name + " text"),
        quote_literal(&query)
    );
    to.execute(&prepare).await?;

    from.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
    let [digest] = from.query_one(&digest_of(view)).await?;
    from.start_copy(&format!("COPY (SELECT {} FROM {view}) TO STDOUT", list(|name, _| name)))
        .await?;
    to.copy_from("COPY pg_temp.copied FROM STDIN", from).await?;
    from.execute("COMMIT").await?;
    let refresh = format!(
        "SET search_path = public; SET restrict_nonsystem_relation_kind = '';
         REFRESH MATERIALIZED VIEW {view}"
    );
    to.execute(&turn.guard(&refresh)).await.map(|()| digest)
}
