//! Starting a local cluster's gateway.

use std::path::Path;
use std::time::Instant;

use anyhow::ensure;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::{EXIT_LIMIT, POLL_INTERVAL, START_WATCH, all_gone, lock};
use crate::config::Cluster;
use crate::config::certificates::gateway as certificate;
use crate::config::gateway::LOCAL_NAME;
use crate::config::secrets;
use crate::process::{Process, State, exit_reason};

/// Starts the gateway, if the cluster has one that is not running, and returns once it takes clients.
pub async fn start(dir: &Path, cluster: &Cluster) -> anyhow::Result<()> {
    let Some(gateway) = &cluster.gateway else { return Ok(()) };
    let locked = lock(dir)?;
    if let Some(process) = Process::find(dir, LOCAL_NAME) {
        // A SIGKILL sent just before this command may not have shown yet.
        all_gone(&[process], 10 * POLL_INTERVAL).await;
        if process.state() == State::Running {
            return Ok(());
        }
        ensure!(all_gone(&[process], EXIT_LIMIT).await, "process {} will not end", process.pid);
    }
    for address in gateway.addresses() {
        ledgerline_host::real::bind(&address.to_string())?;
    }
    if let Some((own, secrets)) = cluster.gateway_secrets().zip(cluster.secrets.as_ref())
        && !certificate::exists(&own)
    {
        secrets::create_for_gateway(secrets, &own, &[], None)?;
    }
    let (process, since) = (Process::spawn(dir, LOCAL_NAME)?, Instant::now());
    drop(locked);
    // It opens the port for metrics last.
    let [.., last] = gateway.addresses();
    while TcpStream::connect(last.to_string()).await.is_err() && since.elapsed() < START_WATCH {
        ensure!(process.state() == State::Running, exit_reason(dir, LOCAL_NAME));
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
