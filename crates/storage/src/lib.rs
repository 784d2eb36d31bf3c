//! The storage node.

mod config;

use std::sync::Arc;

pub use config::{Config, Limits};
use ledgerline_host::{Disk, Host};

/// Why a node will not run. Each needs an operator.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use the data folder: {0}")]
    Disk(#[from] std::io::Error),
}

/// Starts a node, which then runs for the life of the process. Resolves once it listens.
pub async fn start(
    _host: Host,
    _disk: Arc<dyn Disk>,
    _meta: Arc<dyn ledgerline_meta::Store>,
    _config: Config,
) -> Result<(), StartError> {
    todo!()
}
