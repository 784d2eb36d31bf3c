//! What an operator decides about the port for clients.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// How one database node meets its clients.
#[derive(Clone)]
pub struct Config {
    pub listen: SocketAddr,
    pub tls: Option<Tls>,
    pub superuser: Superuser,
    /// The superuser logs in with the password above, whichever the volume has. This is for a node
    /// that serves another cluster's archive.
    pub superuser_password_overrides: bool,
    /// At most this many connections may be logged in. Beyond it, new ones get 53300.
    pub max_connections: usize,
    /// How long a client has from being accepted to the end of its authentication.
    pub login_timeout: Duration,
    /// The most event loops to use. Each has a thread.
    pub threads: usize,
}

#[derive(Clone)]
pub struct Tls {
    pub server: Arc<rustls::ServerConfig>,
    /// The certificate that `server` presents, in PEM, for SCRAM's channel binding.
    pub certificate_pem: Vec<u8>,
    /// Refuse clients that do not ask for TLS.
    pub required: bool,
}

/// The role that a new volume is given. Once the volume has it, this is not looked at again.
#[derive(Clone)]
pub struct Superuser {
    pub name: String,
    pub password: String,
}

impl Config {
    pub fn new(listen: SocketAddr, superuser: Superuser) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            listen,
            tls: None,
            superuser,
            superuser_password_overrides: false,
            max_connections: 10_000,
            login_timeout: Duration::from_secs(10),
            threads: cores.min(4).max(cores / 2),
        }
    }
}
