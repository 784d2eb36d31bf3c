//! The door that PostgreSQL clients come through: sockets, login and the wire protocol.

mod config;
mod stats;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

pub use config::{Config, Superuser, Tls};
use ledgerline_engine::Engine;
pub use stats::{Stats, WAIT_BOUNDS_MICROS};

/// A listening server, on threads of its own.
pub struct Server {}

impl Server {
    /// Binds and starts to serve. Fails at once if the address is taken.
    pub fn start(_engine: Arc<Engine>, _config: Config) -> io::Result<Self> {
        todo!()
    }

    pub fn local_addr(&self) -> SocketAddr {
        todo!()
    }

    pub fn stats(&self) -> Stats {
        todo!()
    }

    /// Stops accepting, sends the replies already earned, and closes every connection.
    pub async fn shutdown(&self) {
        todo!()
    }
}
