//! One client's connection to one node. It never moves to another node by itself, so a deposed
//! writer or a stale replica goes on being asked.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::Shared;
use super::tables::Rows;
use crate::client::{Connection, Error, ServerError};
use crate::history::{Call, Outcome};

const CONNECT_LIMIT: Duration = Duration::from_secs(2);

pub enum Failure {
    Error(ServerError),
    /// The connection broke, or the client's patience ran out and it hung up.
    Silence,
}

impl Failure {
    /// An answer that cannot be read is recorded as an error that no promise allows.
    pub fn garbled(what: impl std::fmt::Debug) -> Self {
        Self::Error(ServerError { code: "garbled".into(), message: format!("{what:?}") })
    }

    /// What it means for a transaction, by whether the commit had been asked for.
    pub fn outcome(self, committing: bool) -> Outcome {
        match self {
            Self::Error(error) => Outcome::Error(error),
            Self::Silence if committing => Outcome::Silence,
            Self::Silence => Outcome::Abandoned,
        }
    }
}

pub struct Link {
    shared: Arc<Shared>,
    node: usize,
    patience: Duration,
    /// Sent first on each new connection.
    pub greeting: Option<&'static str>,
    connection: Option<Connection>,
    number: u64,
}

impl Link {
    pub fn to_each_node(shared: &Arc<Shared>, patience: Duration) -> Vec<Self> {
        let link = |node| Self {
            shared: shared.clone(),
            node,
            patience,
            greeting: None,
            connection: None,
            number: 0,
        };
        (0..shared.target.addresses.len()).map(link).collect()
    }

    /// Connects if need be, and starts the clock of a call.
    pub async fn begin(&mut self) -> Option<Call> {
        if self.connection.is_none() {
            let target = &self.shared.target;
            let opening = Connection::open(target, &target.addresses[self.node]);
            self.connection = Some(timeout(CONNECT_LIMIT, opening).await.ok()?.ok()?);
            self.number = self.shared.history.unique();
            if let Some(greeting) = self.greeting {
                self.query(greeting).await.ok();
            }
        }
        let (id, sent) = (self.shared.history.unique(), self.shared.history.now());
        Some(Call { id, node: self.node, connection: self.number, sent, done: sent })
    }

    pub fn end(&self, call: Call) -> Call {
        Call { done: self.shared.history.now(), ..call }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_some()
    }

    pub async fn query(&mut self, sql: &str) -> Result<Rows, Failure> {
        let connection = self.connection.as_mut().ok_or(Failure::Silence)?;
        let failure = match timeout(self.patience, connection.query(sql)).await {
            Ok(Ok(rows)) => return Ok(rows),
            Ok(Err(Error::Server(error))) => return Err(Failure::Error(error)),
            Ok(Err(Error::Protocol)) => Failure::garbled(sql),
            _ => Failure::Silence,
        };
        self.connection = None;
        Err(failure)
    }

    /// Leaves no transaction open, if need be by hanging up.
    pub async fn roll_back(&mut self) {
        if self.query("ROLLBACK").await.is_err() {
            self.connection = None;
        }
    }

    /// The epoch of a transaction that has written. Other servers have none.
    pub async fn epoch(&mut self) -> Result<Option<u64>, Failure> {
        if !self.shared.has_positions {
            return Ok(None);
        }
        let rows = self.query("SHOW ledgerline.epoch").await?;
        let epoch = rows.iter().flatten().next().and_then(|epoch| epoch.parse().ok());
        epoch.map(Some).ok_or_else(|| Failure::garbled(rows))
    }

    /// The connection's `ledgerline.lsn`. Other servers have none.
    pub async fn position(&mut self) -> Result<Option<String>, Failure> {
        if !self.shared.has_positions {
            return Ok(None);
        }
        Ok(self.query("SHOW ledgerline.lsn").await?.into_iter().flatten().next())
    }
}
