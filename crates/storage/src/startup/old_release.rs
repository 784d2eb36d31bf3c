//! Keeping out of a cluster that still runs release 0.1.0.
//!
//! Its nodes refuse this release's registration, and with it all the others. They could then neither
//! fail over nor start.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_host::Host;
use ledgerline_protocol::metadata::VolumeState;

use super::StartError;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// The wait ends sooner if nothing listens at any of the addresses.
const LOOKS: u32 = 100;
/// A thousand nodes may start at once, and cannot each dial all the others.
const MOST_ASKED: usize = 12;

/// Fails if release 0.1.0 wrote `volume`, and is found running on a node that it names.
pub(super) async fn refuse(host: &Host, volume: Option<&VolumeState>) -> Result<(), StartError> {
    let Some(volume) = volume.filter(|it| it.store_mark.is_some()) else { return Ok(()) };
    let storage = volume.layout.nodes.values().map(|node| &node.address).take(MOST_ASKED);
    greet(host, storage.chain([&volume.leader.address]).collect()).await
}

async fn greet(host: &Host, addresses: BTreeSet<&String>) -> Result<(), StartError> {
    let dial = |address: &str| host.network.dial(address, std::sync::Arc::new(|_: &_, _| {}));
    let links = Vec::from_iter(addresses.into_iter().map(|address| (address, dial(address))));
    for _ in 0..LOOKS {
        host.sleep(LOOK_EVERY).await;
        // In this order, since a link is marked as outdated before it breaks.
        let is_settled = links.iter().all(|(_, link)| link.is_broken());
        if let Some((address, _)) = links.iter().find(|(_, link)| link.is_outdated()) {
            return Err(StartError::OldRelease((*address).clone()));
        } else if is_settled {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[tokio::test]
    async fn a_storage_node_does_not_register_while_the_first_release_still_runs() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (old, stopped) = (listener.local_addr().unwrap().to_string(), "127.0.0.1:0".to_owned());
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                _ = socket.write_all(b"LDGRL\x09\0\0");
                _ = socket.read_to_end(&mut Vec::new());
            }
        });
        let host = ledgerline_host::real::host(None);
        greet(&host, [&stopped].into()).await.unwrap();
        // On a busy machine the greeting may come too late.
        for _ in 0..30 {
            if greet(&host, [&stopped, &old].into()).await.is_err() {
                return;
            }
        }
        panic!("the old node is never found");
    }
}
