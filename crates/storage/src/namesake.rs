//! One name, one process (R16).
//!
//! A node that starts at another address than its name last had has either moved, or is a copy of a
//! node that still runs there. It asks. Silence proves nothing, as the original may be paused or cut
//! off, so a disk that has moved also never passes a verdict on its id.

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_host::Host;
use ledgerline_protocol::message::{Answer, Ask, Reply, Request};
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::{NodeId, codec};

use crate::{Config, StartError};

/// A node that has not heard the writer for this long is cut off, and may be replaced.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
const INQUIRE_EVERY: Duration = Duration::from_millis(200);

/// Where else the metadata store places this node's name.
pub struct Whereabouts {
    name: String,
    /// Each disk with its address. A copy may have replaced the registration, and not the layout.
    elsewhere: Vec<(NodeId, String)>,
}

impl Whereabouts {
    pub fn of(
        config: &Config,
        registered: Option<&Registration>,
        volume: Option<&VolumeState>,
    ) -> Self {
        let laid_out = volume.iter().flat_map(|volume| &volume.layout.nodes);
        let laid_out = laid_out.filter(|(_, node)| node.name == config.name);
        let all = laid_out.map(|(&id, node)| (id, node.address.clone()));
        let all = all.chain(registered.map(|entry| (entry.id, entry.address.clone())));
        let elsewhere = all.filter(|(_, address)| *address != config.advertise).collect();
        Self { name: config.name.clone(), elsewhere }
    }

    pub fn has_moved(&self, disk: NodeId) -> bool {
        self.elsewhere.iter().any(|(id, _)| *id == disk)
    }

    /// An empty disk may replace a node that runs on, but is cut off from the writer.
    pub async fn refuse_namesake(
        &self,
        host: &Host,
        cluster: u64,
        is_empty: bool,
    ) -> Result<(), StartError> {
        // Any disk describes itself, whichever was asked.
        let question = Request { to: NodeId(0), view: Default::default(), body: Ask::Describe };
        for address in BTreeSet::from_iter(self.elsewhere.iter().map(|(_, address)| address)) {
            let answer = host.ask_address(address, codec::encode(&question)).await;
            if let Some(Ok(Reply { from, body: Answer::Description(other), .. })) =
                answer.map(|frame| codec::decode(&frame))
                && (other.cluster, &other.name) == (cluster, &self.name)
                && (!is_empty || hears_writer(host, address, from).await)
            {
                return Err(StartError::Namesake { name: other.name, address: address.clone() });
            }
        }
        Ok(())
    }
}

/// Whether the node hears the writer after now, and before it counts as cut off.
async fn hears_writer(host: &Host, address: &str, disk: NodeId) -> bool {
    let question = Request { to: disk, view: Default::default(), body: Ask::Inquire { id: 0 } };
    let began = host.now();
    loop {
        host.sleep(INQUIRE_EVERY).await;
        let watched = host.now().since(began);
        let answer = host.ask_address(address, codec::encode(&question)).await;
        let Some(Ok(Reply { body: Answer::Hearing { silent_for, .. }, .. })) =
            answer.map(|frame| codec::decode(&frame))
        else {
            return false;
        };
        if silent_for < watched || watched >= CUT_OFF_AFTER {
            return silent_for < watched;
        }
    }
}
