//! A database node for one test.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::Engine;
use ledgerline_engine::testing::MemoryVolume;
use ledgerline_server::{Config, Server, Superuser};
use tokio::process::Command;
use tokio_postgres::{Client, NoTls};

use crate::raw::Raw;

pub const USER: &str = "admin";
pub const PASSWORD: &str = "correct horse";
/// Only a broken server takes this long over anything here.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Node {
    pub volume: Arc<MemoryVolume>,
    pub engine: Arc<Engine>,
    pub server: Server,
}

impl Node {
    pub fn writer() -> Node {
        Node::writer_with(|_| {})
    }

    pub fn writer_with(configure: impl FnOnce(&mut Config)) -> Node {
        let volume = MemoryVolume::new();
        Node::start(volume.writer(), volume, configure)
    }

    pub fn replica(&self) -> Node {
        Node::start(self.volume.replica(), self.volume.clone(), |_| {})
    }

    /// Deposes this writer by a new one, whose cache is empty.
    pub fn successor(&self, config: ledgerline_engine::Config) -> Node {
        let engine = self.volume.replica_with(config);
        self.volume.promote(&engine);
        Node::start(engine, self.volume.clone(), |_| {})
    }

    pub fn start(
        engine: Arc<Engine>,
        volume: Arc<MemoryVolume>,
        configure: impl FnOnce(&mut Config),
    ) -> Node {
        engine.host().wire.raise_to(u16::MAX);
        Node::start_beside_last_release(engine, volume, configure)
    }

    /// Starts a node of a cluster whose rolling upgrade has not finished.
    pub fn start_beside_last_release(
        engine: Arc<Engine>,
        volume: Arc<MemoryVolume>,
        configure: impl FnOnce(&mut Config),
    ) -> Node {
        let superuser = Superuser { name: USER.into(), password: PASSWORD.to_owned().into() };
        // With one loop, a reply on one connection shows that the others have had their turn.
        let mut config =
            Config { threads: 1, ..Config::new(([127, 0, 0, 1], 0).into(), superuser) };
        configure(&mut config);
        Node { server: Server::start(engine.clone(), config).unwrap(), volume, engine }
    }

    pub fn port(&self) -> u16 {
        self.server.local_addr().port()
    }

    pub fn dsn(&self) -> String {
        format!(
            "host=127.0.0.1 port={} user={USER} password='{PASSWORD}' dbname=ledgerline",
            self.port()
        )
    }

    pub async fn client(&self) -> Client {
        connect(&self.dsn()).await.unwrap()
    }

    pub async fn raw(&self) -> Raw {
        Raw::log_in(self.server.local_addr()).await
    }

    pub async fn until_statements(&self, count: u64) {
        until(async || self.server.stats().statements >= count).await;
    }

    /// A parallel worker that its statement has given up keeps its charge until its thread next runs.
    pub async fn until_memory_used(&self, bytes: usize, after: &str) {
        let used = || self.engine.memory().used();
        let settled = async {
            while used() != bytes {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        let outcome = tokio::time::timeout(PATIENCE, settled).await;
        assert!(outcome.is_ok(), "{} bytes stay charged after {after}, not {bytes}", used());
    }
}

pub async fn connect(dsn: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(dsn, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// A script's rows, as `psql -At` would print them.
pub async fn ask(client: &Client, sql: &str) -> String {
    let replies = client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let rows = replies.iter().filter_map(|reply| {
        let tokio_postgres::SimpleQueryMessage::Row(row) = reply else { return None };
        Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or(""))).join("|"))
    });
    Vec::from_iter(rows).join("\n")
}

pub fn code<T>(result: Result<T, tokio_postgres::Error>) -> String {
    let error = result.err().expect("an error");
    error.code().map_or_else(|| format!("{error:?}"), |state| state.code().to_owned())
}

pub fn psql(dsn: &str) -> Command {
    let mut command = Command::new("psql");
    command
        .args(["--no-psqlrc", "--no-align", "--no-password", dsn])
        .env("PGCLIENTENCODING", "UTF8");
    command
}

pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let met = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(PATIENCE, met).await.expect("the condition never came to hold");
}

pub async fn until_answer(client: &Client, sql: &str, answer: &str) {
    until(async || ask(client, sql).await == answer).await;
}
