//! The machine itself: tokio, TCP and a folder of files.

pub mod client_socket;
mod current;
pub mod descriptors;
mod disk;
mod frame;
mod greeting;
mod lazy_runtime;
mod link;
mod listings;
mod memo;
mod mounts;
mod network;
mod object_file;
mod objects;
mod own_links;
mod pending;
mod processor;
mod random_reads;
mod revocations;
mod ring;
mod runtime;
mod tcp_info;
mod timer;
mod tls;
mod uncached;
mod urgent;
mod vmclock;

use std::sync::Arc;

pub use current::Current;
pub use disk::Folder;
pub use network::{TcpNetwork, bind};
pub use objects::{check_object_store_url, object_store};
pub use pending::{PendingConnections, PendingSlot};
pub use revocations::{Revocations, Serial};
pub use runtime::{HALT_TARGET, TokioRuntime, background_threads, strangers_thread};
pub use tls::{Credentials, GATEWAY_NAME, NODE_NAME, Tls, crypto_provider};

use crate::{Host, Metrics, Slack, Wire};

/// Returns a host on the current tokio runtime. With `tls`, it talks only to holders of a
/// certificate from the same authority.
pub fn host(tls: Option<Current<Tls>>) -> Host {
    let (metrics, wire) = (Metrics::default(), Wire::default());
    Host {
        runtime: Arc::new(TokioRuntime::current()),
        network: Arc::new(TcpNetwork::new(tls, &metrics, wire.clone())),
        wire,
        slack: Slack::default(),
        metrics,
    }
}
