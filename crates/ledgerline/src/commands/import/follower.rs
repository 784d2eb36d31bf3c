//! The source's subscription to Ledgerline, and waiting until it has brought every commit.
//!
//! A slot's position alone proves little. PostgreSQL confirms the changes of a table that its subscription lacks
//! without applying them, and another consumer may have read the slot. So the source must also list every table,
//! and must itself have heard of the position.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ledgerline_value::PgLsn;
use ledgerline_value::builtin::{quote_ident, quote_literal};

use super::inventory::qualified;
use super::schema::RELATIONS;
use super::sides::Side;
use super::way_back::NAME;
use super::{CAUGHT_UP, ERROR_PATIENCE, POLL, REPORT_EVERY, schema};

/// The subscription's comment once the source has been opened. Only tidying is left then.
const RETURNED: &str = "ledgerline import --return has opened this database";
/// PostgreSQL replaces a worker that fails, so one that has lasted this long is making progress.
const STEADY: Duration = Duration::from_secs(2);

pub struct Follower {
    oid: String,
    /// Quoted.
    name: String,
    /// The name of its slot on Ledgerline.
    pub slot: String,
    pub has_returned: bool,
}

/// How far the source has come.
struct Progress {
    /// The position that the slot's consumer has stored durably.
    confirmed: PgLsn,
    tables_to_copy: u32,
    /// The processes that should now be working. It is empty if there are none.
    workers: String,
    /// The last position that the source's worker has heard of, if that is one of this volume's.
    heard: Option<PgLsn>,
}

impl Follower {
    pub async fn find(source: &mut Side) -> anyhow::Result<Option<Follower>> {
        let sql = format!(
            "SELECT s.oid, subname, subslotname, obj_description(s.oid, 'pg_subscription')
             FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid
             WHERE datname = current_database() AND '{NAME}' = ANY (subpublications)"
        );
        Ok(source.query(&sql).await?.pop().map(|[oid, name, slot, comment]| Follower {
            oid,
            name: quote_ident(&name),
            slot,
            has_returned: comment == RETURNED,
        }))
    }

    /// Says so if the login cannot alter the subscription.
    pub async fn foreign_owner(&self, source: &mut Side) -> anyhow::Result<Option<String>> {
        let sql = format!(
            "SELECT format('subscription %I: the login needs the rights of its owner %s', subname, subowner::regrole)
             FROM pg_subscription WHERE oid = {} AND NOT pg_has_role(subowner, 'USAGE')",
            self.oid
        );
        Ok(source.column(&sql).await?.pop())
    }

    /// Fails unless the source has all of Ledgerline's tables, columns and sequences, and no other tables.
    /// Then it subscribes to the tables that are new.
    pub async fn cover_all(&self, source: &mut Side, target: &mut Side) -> anyhow::Result<()> {
        // This fails first if the two sides are no pair.
        self.progress(source, target).await?;
        let relations = async |side: &mut Side, condition: &str| {
            let sql = format!("SELECT nspname, relname FROM {RELATIONS} WHERE {condition}");
            let rows = side.query(&sql).await?;
            let names = rows.iter().map(|[schema, name]| qualified(schema, name));
            anyhow::Ok(names.collect::<BTreeSet<_>>())
        };
        let stateful = "relkind IN ('r', 'S')";
        let published = format!(
            "relkind = 'r' AND (nspname, relname) IN
                 (SELECT schemaname, tablename FROM pg_publication_tables WHERE pubname = '{NAME}')"
        );
        let (ours, theirs) =
            (relations(target, stateful).await?, relations(source, stateful).await?);
        let (published, tables) =
            (relations(target, &published).await?, relations(source, "relkind = 'r'").await?);
        let mut problems = Vec::new();
        for name in ours.difference(&theirs) {
            problems.push(format!("{name}: only Ledgerline has it; make the two alike"));
        }
        for name in tables.difference(&published) {
            problems
                .push(format!("{name}: Ledgerline publishes no such table; make the two alike"));
        }
        // A new column or a change of type alters every row, and no stream carries that.
        let columns = async |side: &mut Side| {
            let sql = format!(
                "SELECT nspname, relname, attname, format_type(atttypid, atttypmod)
                 FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid
                 WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped"
            );
            let rows = side.query(&sql).await?.into_iter();
            let entry = |[schema, table, name, ty]: [String; 4]| {
                ((qualified(&schema, &table), quote_ident(&name)), ty)
            };
            anyhow::Ok(BTreeMap::from_iter(rows.map(entry)))
        };
        let their_columns = columns(source).await?;
        for (column @ (table, name), ours) in &columns(target).await? {
            let difference = match their_columns.get(column) {
                None if tables.contains(table) => "only Ledgerline has it".to_owned(),
                Some(theirs) if theirs != ours => {
                    format!("it is {ours} on Ledgerline, and {theirs} on the source")
                }
                _ => continue,
            };
            problems.push(format!("{table}.{name}: {difference}; make the two alike"));
        }
        schema::list(&problems, "keep the source from taking over")?;

        let unlisted = format!(
            "{RELATIONS} WHERE relkind = 'r'
                 AND c.oid NOT IN (SELECT srrelid FROM pg_subscription_rel WHERE srsubid = {})",
            self.oid
        );
        if source.exists(&unlisted).await? {
            source
                .execute(&format!("ALTER SUBSCRIPTION {} REFRESH PUBLICATION", self.name))
                .await?;
        }
        Ok(())
    }

    /// Returns once the source is only just behind, or has stopped gaining.
    pub async fn catch_up(&self, source: &mut Side, target: &mut Side) -> anyhow::Result<()> {
        let mut last_round = Duration::MAX;
        loop {
            let started = Instant::now();
            self.take_all_commits(source, target).await?;
            let round = started.elapsed();
            if round <= CAUGHT_UP || round >= last_round {
                return Ok(());
            }
            last_round = round;
        }
    }

    /// Returns once the source durably has all that Ledgerline committed before the call.
    pub async fn take_all_commits(
        &self,
        source: &mut Side,
        target: &mut Side,
    ) -> anyhow::Result<()> {
        let goal = PgLsn::parse(&target.value("SELECT pg_current_wal_lsn()").await?)?;
        let (mut reported, mut worked, mut workers_since) =
            (Instant::now(), Instant::now(), Instant::now());
        let mut last = self.progress(source, target).await?;
        while last.tables_to_copy > 0 || last.confirmed < goal || last.heard < Some(goal) {
            tokio::time::sleep(POLL).await;
            let now = self.progress(source, target).await?;
            if now.workers.is_empty() || now.workers != last.workers {
                workers_since = Instant::now();
            }
            if workers_since.elapsed() >= STEADY || now.tables_to_copy < last.tables_to_copy {
                worked = Instant::now();
            }
            ensure!(
                worked.elapsed() <= ERROR_PATIENCE,
                "the source lacks some commits, and its subscription {} brings none; its log says why",
                self.name
            );
            if reported.elapsed() >= REPORT_EVERY {
                let Progress { confirmed, tables_to_copy, .. } = now;
                let report = format!(
                    "The source is at {confirmed} of {goal}, and has {tables_to_copy} tables to copy"
                );
                writeln!(std::io::stderr(), "{report}").ok();
                reported = Instant::now();
            }
            last = now;
        }
        Ok(())
    }

    async fn progress(&self, source: &mut Side, target: &mut Side) -> anyhow::Result<Progress> {
        let Follower { oid, name, slot, .. } = self;
        let sql = format!(
            "SELECT subenabled, waiting,
                 (SELECT min(pid) FROM pg_stat_subscription WHERE subid = s.oid AND (relid IS NULL) = (waiting = 0)),
                 (SELECT max(received_lsn::text) FROM pg_stat_subscription WHERE subid = s.oid AND relid IS NULL)
             FROM pg_subscription s, (
                 SELECT count(*) FROM pg_subscription_rel WHERE srsubid = {oid} AND srsubstate <> 'r') AS t (waiting)
             WHERE s.oid = {oid}"
        );
        let row = source.query(&sql).await?.pop();
        let [is_enabled, waiting, mut workers, heard] =
            row.with_context(|| format!("the source's subscription {name} has been dropped"))?;
        ensure!(is_enabled == "t", "the source's subscription {name} is disabled; enable it");

        let sql = format!(
            "SELECT wal_status, active, confirmed_flush_lsn, pg_current_wal_lsn() FROM pg_replication_slots
             WHERE slot_name = {} AND database = current_database()",
            quote_literal(slot)
        );
        let row = target.query::<4>(&sql).await?.pop().filter(|[status, ..]| status != "lost");
        let Some([_, is_active, confirmed, newest]) = row else {
            bail!(
                "this database of Ledgerline's has no usable slot {slot}, which the source follows; \
                 check --database. If the slot is lost, only --accept-loss can open the source"
            );
        };
        let newest = PgLsn::parse(&newest)?;
        let heard = PgLsn::parse(&heard).ok();
        // Such a worker follows another cluster, however steady it is.
        if is_active != "t" || heard > Some(newest) {
            workers.clear();
        }
        Ok(Progress {
            confirmed: PgLsn::parse(&confirmed)?,
            tables_to_copy: waiting.parse()?,
            workers,
            heard: heard.filter(|&heard| heard <= newest),
        })
    }

    /// Returns once no more changes can arrive, and says what the source is known to lack.
    pub async fn stop(&self, source: &mut Side) -> anyhow::Result<()> {
        let Follower { oid, name, .. } = self;
        source.execute(&format!("ALTER SUBSCRIPTION {name} DISABLE")).await?;
        let workers = format!("pg_stat_subscription WHERE subid = {oid} AND pid IS NOT NULL");
        while source.exists(&workers).await? {
            tokio::time::sleep(POLL).await;
        }
        let sql = format!(
            "SELECT remote_lsn FROM pg_replication_origin_status
             WHERE external_id = 'pg_{oid}' AND remote_lsn > '0/0'"
        );
        let may_read = "SELECT has_table_privilege('pg_replication_origin_status', 'SELECT')
            AND has_function_privilege('pg_show_replication_origin_status()', 'EXECUTE')";
        let position = match &*source.value(may_read).await? {
            "t" => source.column(&sql).await?.pop(),
            _ => Some("the last change that it got, whose position this login cannot read".into()),
        };
        match position {
            Some(position) => {
                say!("The source lacks whatever Ledgerline committed after {position}.")
            }
            None => say!("The source lacks whatever Ledgerline committed since the move."),
        }
        let sql = format!(
            "SELECT name FROM {RELATIONS} WHERE relkind = 'r' AND c.oid NOT IN
                 (SELECT srrelid FROM pg_subscription_rel WHERE srsubid = {oid} AND srsubstate = 'r')"
        );
        for table in source.column(&sql).await? {
            say!("It has not followed {table}, which may lack all its changes.");
        }
        Ok(())
    }

    /// The statements that end the following, in the transaction that opens the source.
    pub fn mark_returned(&self) -> String {
        let name = &self.name;
        format!("ALTER SUBSCRIPTION {name} DISABLE; COMMENT ON SUBSCRIPTION {name} IS '{RETURNED}'")
    }

    /// Drops the subscription, and leaves its slot alone.
    pub async fn forget(&self, source: &mut Side) -> anyhow::Result<()> {
        let name = &self.name;
        let drop =
            format!("ALTER SUBSCRIPTION {name} SET (slot_name = NONE); DROP SUBSCRIPTION {name}");
        source.execute(&drop).await
    }
}
