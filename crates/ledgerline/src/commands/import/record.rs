//! What one call of the command leaves for the next, as the comment of the source's publication.
//!
//! It changes in the transaction that closes or opens the source, so it is true however a call ends.

use std::collections::BTreeSet;

use anyhow::Context;
use ledgerline_source::Connection;
use ledgerline_value::builtin::quote_literal;
use serde::{Deserialize, Serialize};

use super::Import;
use super::admission::Admission;
use super::definitions::Shared;
use super::sides::{Side, assertion};
use super::turn::OVERTAKEN;

/// A call that stalls while it holds a lock would keep every later one waiting, perhaps with the source closed.
pub const ENDS_IF_STALLED: &str = "SET LOCAL idle_in_transaction_session_timeout = '5s'";

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// Set for as long as the source is closed. It comes first, for [`Pause::stands`].
    pub pause: Option<Pause>,
    /// Every role that the source has had during the import. Nothing else tells one that it has dropped
    /// from one of Ledgerline's own.
    pub roles: BTreeSet<String>,
    #[serde(rename = "texts")]
    pub shared: Shared,
    /// The locales and collations whose change the operator has accepted.
    #[serde(default)]
    pub accepted_locales: BTreeSet<String>,
    /// The objects and settings that may differ.
    #[serde(default)]
    pub accepted_differences: BTreeSet<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pause {
    /// Tells one call of `--finish` from another.
    pub id: u32,
    /// The database's `CONNECTION LIMIT` and its own `default_transaction_read_only`, from before.
    pub limit: i32,
    pub was_read_only: bool,
    /// Set if the source is closed by revoking `CONNECT`, and not by the limit.
    #[serde(default)]
    pub admission: Option<Admission>,
    /// Whether it looked closed already. An earlier release did not note this.
    #[serde(default)]
    pub looked_closed: bool,
    /// Whether an earlier move had closed it, whose guard must outlast this pause.
    #[serde(default)]
    pub had_moved: bool,
    /// The roles that get no right to write to their new tables once the source has moved, with the rights that they got.
    #[serde(default)]
    pub barred_creators: super::new_tables::Creators,
    /// Release 0.3.0 did not note it.
    #[serde(default)]
    pub destination: Option<Destination>,
    /// Whether clients may have been sent to Ledgerline, so that only an operator may open the source.
    pub has_moved: bool,
}

/// A database of Ledgerline's. Its name would not do, since every cluster and every restored copy may have that.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    pub cluster: u64,
    pub database: u32,
}

impl Destination {
    pub async fn of(target: &mut Side) -> anyhow::Result<Option<Destination>> {
        let sql = "SELECT oid FROM pg_database WHERE datname = current_database()";
        let database = target.value(sql).await?.parse()?;
        Ok(target.cluster.map(|cluster| Destination { cluster, database }))
    }
}

impl Record {
    /// `None` if the source lacks the publication.
    pub async fn read(import: &mut Import) -> anyhow::Result<Option<Record>> {
        import.source.column(&select(&import.slot)).await?.pop().map(parse).transpose()
    }

    /// Drops the publication, unless the source is closed and has not moved.
    pub async fn erase_unless_paused(import: &mut Import) -> anyhow::Result<()> {
        let slot = &import.slot;
        let is_settled = format!(
            "coalesce(nullif(({}), '')::jsonb #>> '{{pause,has_moved}}', 'true') = 'true'",
            select(slot)
        );
        let erase = format!(
            "SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
             DO 'BEGIN PERFORM pg_advisory_xact_lock(hashtextextended(''{slot}'', 0)); END';
             {}; DROP PUBLICATION IF EXISTS {slot}",
            assertion(&is_settled, OVERTAKEN)
        );
        import.source.execute(&erase).await
    }

    /// Stores the record as `change` leaves it, together with the effect of the statements that it returns.
    /// After a lost reply, `change` is called again on its own result.
    pub async fn change(
        import: &mut Import,
        change: impl Fn(&mut Record) -> anyhow::Result<String>,
    ) -> anyhow::Result<()> {
        let slot = &import.slot;
        let begin = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; {ENDS_IF_STALLED};
             SELECT pg_advisory_xact_lock(hashtextextended('{slot}', 0)); {}",
            select(slot)
        );
        let plan = |comment| {
            let mut record = parse(comment)?;
            let statements = change(&mut record)?;
            let comment = quote_literal(&serde_json::to_string(&record)?);
            anyhow::Ok(format!("{statements}; COMMENT ON PUBLICATION {slot} IS {comment}; COMMIT"))
        };
        let work = async |source: &mut Connection| {
            let [comment] = source.query_one(&begin).await?;
            let sql = plan(comment);
            source.execute(sql.as_deref().unwrap_or("ROLLBACK")).await?;
            Ok(sql.map(drop))
        };
        import.source.retry(work).await?
    }
}

impl Pause {
    /// The condition, on the source, that this is still the pause of the import with this `slot`. It is tested for
    /// each table, so it reads only the start of the record, which grows with the schema.
    pub fn stands(&self, slot: &str) -> String {
        let start = format!(r#"{{"pause":{{"id":{},"#, self.id);
        format!(
            "EXISTS (SELECT FROM pg_publication p JOIN pg_description ON objoid = p.oid AND classoid = p.tableoid
                 WHERE pubname = '{slot}' AND substr(description, 1, {}) = '{start}')",
            start.len()
        )
    }
}

fn select(publication: &str) -> String {
    format!(
        "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = '{publication}'"
    )
}

fn parse(comment: String) -> anyhow::Result<Record> {
    if comment.is_empty() {
        return Ok(Record::default());
    }
    serde_json::from_str(&comment)
        .context("the import's publication has a foreign comment; remove that")
}
