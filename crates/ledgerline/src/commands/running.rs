//! Whether a node has a process, for the commands that need it to have none.
//!
//! Silence does not show that: the node may be paused, or be waiting in its start.

use std::io::ErrorKind;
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
    let own = node.address.to_string();
    has_process(metrics.unwrap_or(&own), &own).await
}

enum Port {
    /// The kernel accepts connections for a paused process.
    Held,
    /// It refuses them for a dead one. A proxy accepts them, but hangs up.
    Closed,
    /// It drops them once a paused process's queue is full, and so does a firewall or a dead machine.
    Silent,
}

async fn has_process(metrics: &str, own: &str) -> bool {
    for address in [metrics, own] {
        match probe(address).await {
            Port::Held => return true,
            Port::Closed => return false,
            Port::Silent => {}
        }
    }
    // Nothing can listen on port zero. A machine that says so is up, and would have refused a dead node's ports too.
    let Some((machine, _)) = own.rsplit_once(':') else { return false };
    let connect = timeout(LIMIT, TcpStream::connect(format!("{machine}:0"))).await;
    matches!(connect, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}

async fn probe(address: &str) -> Port {
    match timeout(LIMIT, TcpStream::connect(address)).await {
        Err(_) => Port::Silent,
        Ok(Ok(stream)) if timeout(LIMIT, stream.peek(&mut [0])).await.is_err() => Port::Held,
        Ok(_) => Port::Closed,
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    /// Returns the address of a port that accepts nothing, with all that keeps its queue full.
    async fn full_port() -> (String, impl Sized) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (listener, mut queue) = (socket.listen(1).unwrap(), Vec::new());
        let address = listener.local_addr().unwrap();
        while let Ok(stream) = timeout(LIMIT, TcpStream::connect(address)).await {
            queue.push(stream.unwrap());
        }
        (address.to_string(), (listener, queue))
    }

    #[tokio::test]
    async fn a_paused_process_is_found_although_its_queues_of_connections_are_full() {
        let (full, _queue) = full_port().await;
        let (listening, bound) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), TcpSocket::new_v4().unwrap());
        bound.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let [held, closed] =
            [listening.local_addr(), bound.local_addr()].map(|it| it.unwrap().to_string());
        let found = tokio::join!(
            has_process(&full, &held),
            has_process(&full, &full),
            has_process(&full, &closed)
        );
        assert_eq!(found, (true, true, false));
    }
}
