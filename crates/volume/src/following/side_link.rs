//! A second connection to the writer, for while the first is full of the feed.
//!
//! On a writer's narrow link the feed can fall seconds behind. An offer to take over, which would cure
//! that, must not wait behind it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Instant, Link};
use ledgerline_protocol::codec;
use ledgerline_protocol::reads::feed::{Call, Notice, Probe};
use tokio::sync::mpsc;

use super::{Input, OFFER_LIFE};
use crate::claim::ClaimId;
use crate::node::VolumeNode;

/// The link is kept for this long after a late answer.
const KEPT_FOR: Duration = Duration::from_secs(5);

pub(super) struct SideLink {
    claim: ClaimId,
    address: String,
    inputs: mpsc::UnboundedSender<Input>,
    wanted_until: Instant,
    link: Option<Link>,
}

impl SideLink {
    pub fn new(claim: ClaimId, address: String, inputs: mpsc::UnboundedSender<Input>) -> Self {
        Self { claim, address, inputs, wanted_until: Instant::default(), link: None }
    }

    pub fn handle_probe_answer(&mut self, now: Instant, sent: Instant) {
        if now.since(sent) > OFFER_LIFE / 2 {
            self.wanted_until = now + KEPT_FOR;
        }
    }

    /// Sends the probe this way too, if answers have lately been late.
    pub fn repeat(&mut self, node: &VolumeNode, now: Instant, probe: &Probe) {
        if now >= self.wanted_until {
            self.link = None;
            return;
        }
        let link = self.link.get_or_insert_with(|| {
            let (claim, inputs) = (self.claim, self.inputs.clone());
            let inbox = move |_: &Link, frame: Bytes| {
                if let Ok(notice @ (Notice::Offer { .. } | Notice::Checkup(_))) =
                    codec::decode(&frame)
                {
                    let _ = inputs.send(Input::NoticeAside(claim, notice));
                }
            };
            node.host.network.dial(&self.address, Arc::new(inbox))
        });
        link.send(codec::encode(&Call::ProbeAside(probe.clone())));
    }
}
