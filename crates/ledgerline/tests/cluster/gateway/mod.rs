//! Clients that come through `ledgerline gateway`.

mod access;
mod generated;
mod holds;
mod moves;
mod sessions;
mod tickets;

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use ledgerline_testbed::{Cluster, http};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::task::JoinHandle;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, Error, NoTls};

const SMALL: &str = "--gateway --storage-nodes 6 --groups 8";

/// A client, and the error with which the server ended its connection while no request was waiting.
struct Connection {
    client: Client,
    ending: JoinHandle<Result<(), Error>>,
    port: u16,
    tail: Arc<Tail>,
}

/// The last bytes that a connection has received. The driver discards the reply to a dropped statement's
/// Close, even if that is the error which ends the connection.
#[derive(Default)]
struct Tail(Mutex<Vec<u8>>);

struct Tapped(OwnedReadHalf, Arc<Tail>);

impl Tail {
    const BYTES: usize = 1024;

    fn fatal_state(&self) -> Option<SqlState> {
        let tail = String::from_utf8_lossy(&self.0.lock()).into_owned();
        let (_, fields) = tail.rsplit_once("SFATAL\0VFATAL\0C")?;
        fields.ends_with("\0\0").then(|| SqlState::from_code(&fields[..5]))
    }
}

impl AsyncRead for Tapped {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let had = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(task, buffer))?;
        let mut tail = self.1.0.lock();
        tail.extend(&buffer.filled()[had..]);
        let excess = tail.len().saturating_sub(Tail::BYTES);
        tail.drain(..excess);
        Poll::Ready(Ok(()))
    }
}

impl Connection {
    async fn open(config: &Config) -> io::Result<Self> {
        Self::log_in(config, TcpStream::connect(("127.0.0.1", config.get_ports()[0])).await?).await
    }

    async fn log_in(config: &Config, socket: TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let ((reader, writer), tail) = (socket.into_split(), Arc::<Tail>::default());
        let stream = tokio::io::join(Tapped(reader, tail.clone()), writer);
        let (client, connection) =
            config.connect_raw(stream, NoTls).await.map_err(io::Error::other)?;
        Ok(Self { client, ending: tokio::spawn(connection), port: config.get_ports()[0], tail })
    }

    async fn cancel(&self) {
        if let Ok(socket) = TcpStream::connect(("127.0.0.1", self.port)).await {
            self.client.cancel_token().cancel_query_raw(socket, NoTls).await.ok();
        }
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
