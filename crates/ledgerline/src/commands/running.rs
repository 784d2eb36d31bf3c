//! Whether a node has a process, for the commands that need it to have none.
//!
//! Silence does not show that: the node may be paused, or be waiting in its start.

use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::status::{NodeView, Observer};

const LIMIT: Duration = Duration::from_secs(2);

/// False also for a node on a machine that cannot be reached.
pub async fn is_running(observer: &Observer, node: &NodeView) -> bool {
    if node.pid.is_some() || observer.dir.is_some() {
        return node.pid.is_some();
    }
    is_listening(observer, node).await
}

/// Asks now, whatever `node` says of its process.
pub async fn is_listening(observer: &Observer, node: &NodeView) -> bool {
    // The address may have passed to another node.
    if let Some(report) = observer.report(&node.address, false).await {
        return report.name == node.name && !observer.caller.is_stranger(&report);
    }
    // A node serves its metrics from before it judges its disk.
    let metrics = node.http.as_deref().and_then(|url| url.split('/').nth(2));
    is_held(metrics.unwrap_or(&node.address.to_string())).await
}

/// The kernel accepts connections for a paused process. A proxy accepts them for a dead one, but hangs up.
async fn is_held(address: &str) -> bool {
    let Ok(Ok(stream)) = timeout(LIMIT, TcpStream::connect(address)).await else { return false };
    timeout(LIMIT, stream.peek(&mut [0])).await.is_err()
}
