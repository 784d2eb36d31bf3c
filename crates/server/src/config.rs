//! What an operator decides about the port for clients.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::real::Current;
use ledgerline_sql::session::SUPERUSER_RESERVED_CONNECTIONS;

/// How one database node meets its clients.
#[derive(Clone)]
pub struct Config {
    pub listen: SocketAddr,
    pub tls: Option<Tls>,
    /// Checks the certificates of gateways. A node that has `tls` and not this takes no gateway.
    pub members: Option<Current<ledgerline_host::real::Tls>>,
    pub superuser: Superuser,
    pub site: ledgerline_log::site::Site,
    /// The directory of a cluster that is all on this machine, with its fingerprint. Subscriptions tell a copy by it.
    pub directory: Option<(String, Option<u64>)>,
    /// Without the cluster's metadata store, no session can move between this node and another.
    pub metadata: Option<Arc<dyn ledgerline_meta::Store>>,
    /// Each address of that store. A cluster that keeps none of its earlier ones is taken for a copy.
    pub metadata_addresses: Vec<String>,
    /// The superuser logs in with the password above, whichever the volume has. This is for a node
    /// that serves another cluster's archive.
    pub superuser_password_overrides: bool,
    /// While this is set the node is in a standby region, and the password overrides in the same way.
    pub follows_region: std::sync::Arc<std::sync::atomic::AtomicBool>,
    /// The time up to which such a node has every commit.
    pub region_as_of: Arc<std::sync::atomic::AtomicI64>,
    /// While this is set the region has stopped for another, and gateways send it no readers.
    pub has_region_stopped: Arc<std::sync::atomic::AtomicBool>,
    /// At most this many connections may be logged in. Beyond it, new ones get 53300. The last few
    /// are for superusers.
    pub max_connections: usize,
    /// At most this many sockets are open, with those of clients that are logging in or leaving.
    pub max_sockets: usize,
    /// How long a client has to begin, and then to log in. Its waits for a turn do not count.
    pub login_timeout: Duration,
    /// The most event loops to use. Each has a thread.
    pub threads: usize,
}

#[derive(Clone)]
pub struct Tls {
    pub certificate: Current<Certificate>,
    /// Refuse clients that do not ask for TLS.
    pub required: bool,
}

/// What the server presents to its clients.
pub struct Certificate {
    pub server: Arc<rustls::ServerConfig>,
    /// The certificate that `server` presents, for SCRAM's channel binding.
    pub pem: Vec<u8>,
}

/// The role that a new volume is given. After that its password counts only while the data is another cluster's.
#[derive(Clone)]
pub struct Superuser {
    pub name: String,
    pub password: Current<String>,
}

impl Config {
    pub(crate) fn provenance(&self) -> ledgerline_sql::session::Provenance {
        ledgerline_sql::session::Provenance {
            superuser: self.superuser.name.clone(),
            is_archive: self.superuser_password_overrides,
            follows_region: self.follows_region.clone(),
            region_as_of: self.region_as_of.clone(),
        }
    }

    pub fn new(listen: SocketAddr, superuser: Superuser) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            listen,
            tls: None,
            members: None,
            superuser,
            site: Default::default(),
            directory: None,
            metadata: None,
            metadata_addresses: Vec::new(),
            superuser_password_overrides: false,
            follows_region: Default::default(),
            region_as_of: Arc::new(i64::MIN.into()),
            has_region_stopped: Default::default(),
            max_connections: 10_000 + SUPERUSER_RESERVED_CONNECTIONS,
            max_sockets: usize::MAX,
            login_timeout: Duration::from_secs(10),
            threads: cores.min(6).max(cores / 2),
        }
    }

    /// Keeps within `sockets`. Some are left for logins, so that a client too many is told so.
    pub fn limit_sockets(&mut self, sockets: usize) {
        self.max_sockets = sockets;
        self.max_connections = self.max_connections.min(sockets - sockets / 8);
    }

    /// With this many connections, only a superuser can log in.
    pub fn connection_limit(&self) -> usize {
        self.max_connections.saturating_sub(SUPERUSER_RESERVED_CONNECTIONS)
    }
}
