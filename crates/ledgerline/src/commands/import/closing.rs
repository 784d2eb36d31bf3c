//! Closing Ledgerline's database to writes while the source takes over.
//!
//! The closing is a setting of the database, so it outlasts failovers and the command. Its value names the call that
//! made it. A call opens the source only while its own closing stands, since otherwise writes may have got in.

use anyhow::{bail, ensure};
use ledgerline_source::Connection;

use super::POLL;
use super::pause::alter_database;
use super::record::Destination;
use super::sides::Side;

const SETTING: &str = "ledgerline.closed_by";

/// One call's closing.
pub struct Closing(String);

impl Closing {
    /// It names the `database`, so that another which is restored from its dump is not closed.
    pub fn new(database: Option<Destination>) -> Closing {
        let of = database.map(|it| format!(" in database {}/{}", it.cluster, it.database));
        Closing(format!("import --return {:08x}{}", rand::random::<u32>(), of.unwrap_or_default()))
    }

    /// Returns once no transaction can commit a write any more.
    pub async fn begin(&self, target: &mut Side) -> anyhow::Result<()> {
        // An older release would store the setting as a custom one, and go on taking writes.
        ensure!(
            target.exists(&format!("pg_settings WHERE name = '{SETTING}'")).await?,
            "the writer is of an older release; finish the upgrade first"
        );
        let close = format!("{} SET {SETTING} = '{}'", alter_database(target).await?, self.0);
        target.execute(&close).await?;
        self.require_standing(target).await?;

        // A stream writes nothing, and the source needs its own.
        let others = "SELECT pid FROM pg_stat_activity WHERE datname = current_database()
            AND pid <> pg_backend_pid() AND pid NOT IN (SELECT pid FROM pg_stat_replication)";
        // A session's number means nothing on another node, so after a failover this starts again.
        let end_sessions = async |writer: &mut Connection| {
            let earlier = writer.query::<1>(others).await?.into_flattened().join(",");
            let end = format!(
                "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE pid = ANY ('{{{earlier}}}')"
            );
            while writer.query_one(&end).await? != ["0"] {
                tokio::time::sleep(POLL).await;
            }
            Ok(())
        };
        target.retry(end_sessions).await
    }

    pub async fn require_standing(&self, target: &mut Side) -> anyhow::Result<()> {
        match read(target).await? {
            Some(standing) if standing.0 == self.0 => Ok(()),
            _ => bail!("another call has closed or opened Ledgerline's database meanwhile"),
        }
    }

    /// Opens the database, unless another call has closed it since. Says whether it is open.
    pub async fn end(&self, target: &mut Side) -> anyhow::Result<bool> {
        if read(target).await?.is_some_and(|standing| standing.0 != self.0) {
            return Ok(false);
        }
        let open = format!("{} RESET {SETTING}", alter_database(target).await?);
        target.execute(&open).await?;
        Ok(true)
    }
}

/// Returns the closing that stands, if one does.
pub async fn read(target: &mut Side) -> anyhow::Result<Option<Closing>> {
    let sql = format!(
        "SELECT option_value
         FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, pg_options_to_table(setconfig)
         WHERE datname = current_database() AND setrole = 0 AND option_name = '{SETTING}' AND option_value <> ''"
    );
    Ok(target.column(&sql).await?.pop().map(Closing))
}
