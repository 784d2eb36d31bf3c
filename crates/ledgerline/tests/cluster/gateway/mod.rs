//! Clients that come through `ledgerline gateway`.

mod access;
mod generated;
mod sessions;

use ledgerline_testbed::{Cluster, http};
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Config, Error, NoTls};

const SMALL: &str = "--gateway --storage-nodes 6 --groups 8";

/// A client, and the error with which the server ended its connection while no request was waiting.
struct Connection {
    client: Client,
    ending: JoinHandle<Result<(), Error>>,
}

impl Connection {
    async fn open(config: &Config) -> Result<Self, Error> {
        let (client, connection) = config.connect(NoTls).await?;
        Ok(Self { client, ending: tokio::spawn(connection) })
    }

    /// Closes the connection after a request has failed with `error`. Returns what the server said, if anything.
    async fn last_words(self, error: Error) -> Option<tokio_postgres::error::DbError> {
        drop(self.client);
        let ending = self.ending.await.unwrap().err();
        [Some(error), ending].iter().flatten().find_map(Error::as_db_error).cloned()
    }
}

async fn gateway_metric(cluster: &Cluster, name: &str) -> f64 {
    let (_, text) =
        http(&format!("{}metrics", cluster.status().await.gateway.unwrap().http), &[]).await;
    let value =
        text.lines().find_map(|line| line.strip_prefix(&format!("ledgerline_gateway_{name} ")));
    value.unwrap().parse().unwrap()
}
