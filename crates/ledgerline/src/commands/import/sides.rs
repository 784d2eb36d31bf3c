//! A session on the source or on Ledgerline that outlasts a failover.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use ledgerline_source::{ConnInfo, Connection, Mode, Row, is_passing};
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::{SqlError, error};

/// Longer than a failover or a restart takes.
const RETRY_FOR: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// While an answer is overdue, Ledgerline is asked this often whether its writer has been replaced.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The source has ended a session that held a lock for too long, as while Ledgerline was failing over.
const ENDED_AS_STALLED: &str = "25P03";
/// It rises with each new writer. PostgreSQL has none.
const EPOCH: &str = "SELECT current_setting('ledgerline.epoch', true)";

pub struct Side {
    name: &'static str,
    pub info: ConnInfo,
    /// On Ledgerline, the cluster's id, if its metadata store answered.
    pub cluster: Option<u64>,
    /// With the epoch of the writer that it leads to.
    connection: Option<(Connection, Option<u64>)>,
}

impl Side {
    /// Does not retry, so that a wrong address or password is reported at once.
    pub async fn open(name: &'static str, info: ConnInfo) -> anyhow::Result<Side> {
        let connection = connect_in_epoch(&info).await.map_err(explain).context(name)?;
        Ok(Side { name, info, cluster: None, connection: Some(connection) })
    }

    pub fn another(&self) -> Side {
        Side { name: self.name, info: self.info.clone(), cluster: self.cluster, connection: None }
    }

    /// Runs `work`, and again on a new connection for as long as it fails in a way that should pass.
    pub async fn retry<T>(
        &mut self,
        mut work: impl AsyncFnMut(&mut Connection) -> Result<T, SqlError>,
    ) -> anyhow::Result<T> {
        let mut failing_since = None;
        loop {
            let attempt = async {
                let (mut connection, epoch) = match self.connection.take() {
                    Some(kept) => kept,
                    None => connect_in_epoch(&self.info).await?,
                };
                let outcome = tokio::select! {
                    biased;
                    outcome = work(&mut connection) => outcome?,
                    error = until_replaced(&self.info, epoch) => return Err(error),
                };
                self.connection = Some((connection, epoch));
                Ok(outcome)
            };
            match attempt.await {
                Err(error)
                    if (is_passing(&error) || error.state.as_str() == ENDED_AS_STALLED)
                        && failing_since.get_or_insert_with(Instant::now).elapsed() < RETRY_FOR =>
                {
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                outcome => return outcome.map_err(explain).context(self.name),
            }
        }
    }

    /// `sql` must be safe to run twice.
    pub async fn query<const WIDTH: usize>(
        &mut self,
        sql: &str,
    ) -> anyhow::Result<Vec<Row<WIDTH>>> {
        self.retry(async |connection| connection.query(sql).await).await
    }

    pub async fn execute(&mut self, sql: &str) -> anyhow::Result<()> {
        self.query::<0>(sql).await.map(drop)
    }

    pub async fn column(&mut self, sql: &str) -> anyhow::Result<Vec<String>> {
        Ok(self.query::<1>(sql).await?.into_flattened())
    }

    pub async fn value(&mut self, sql: &str) -> anyhow::Result<String> {
        self.column(sql).await?.pop().with_context(|| format!("{} has no row for {sql}", self.name))
    }

    /// `rows` is what follows `FROM`.
    pub async fn exists(&mut self, rows: &str) -> anyhow::Result<bool> {
        Ok(self.value(&format!("SELECT EXISTS (SELECT FROM {rows})")).await? == "t")
    }
}

async fn connect_in_epoch(info: &ConnInfo) -> Result<(Connection, Option<u64>), SqlError> {
    let mut connection = connect(info).await?;
    let [epoch] = connection.query_one(EPOCH).await?;
    Ok((connection, epoch.parse().ok()))
}

/// Returns once a writer of a later epoch answers. One that has frozen closes no connection, and a deadline would
/// also end the statements that rightly take long.
async fn until_replaced(info: &ConnInfo, epoch: Option<u64>) -> SqlError {
    if epoch.is_none() {
        return std::future::pending().await;
    }
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let look = tokio::time::timeout(RETRY_FOR, connect_in_epoch(info)).await;
        if matches!(look, Ok(Ok((_, newest))) if newest > epoch) {
            return error!(CONNECTION_FAILURE, "the writer has been replaced");
        }
    }
}

/// A statement that fails with `message` unless `condition` holds.
pub fn assertion(condition: &str, message: &str) -> String {
    let message = quote_literal(message);
    let body =
        format!("BEGIN IF NOT ({condition}) THEN RAISE USING MESSAGE = {message}; END IF; END");
    format!("DO {}", quote_literal(&body))
}

pub async fn connect(info: &ConnInfo) -> Result<Connection, SqlError> {
    let mut connection = Connection::open(info, Mode::Sql).await?;
    // `--finish` makes the source read-only, and must still be able to tidy it or undo that.
    connection.execute("SET default_transaction_read_only = off").await?;
    // Clients are sent to the other side on the strength of a commit here, so no crash may take one back.
    let durably = "DO $$ BEGIN IF current_setting('synchronous_commit') = 'off' THEN
        SET synchronous_commit = local; END IF; END $$";
    connection.execute(durably).await?;
    Ok(connection)
}

pub fn explain(error: SqlError) -> anyhow::Error {
    let parts = [Some(&error.message), error.detail.as_ref(), error.hint.as_ref()];
    let sentences: Vec<_> =
        parts.into_iter().flatten().map(|it| it.trim_end_matches('.')).collect();
    anyhow!(sentences.join(". "))
}
