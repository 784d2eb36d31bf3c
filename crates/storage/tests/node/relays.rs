//! Passing appends on, and acknowledgments back.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_host::Link;
use ledgerline_protocol::codec;
use ledgerline_protocol::message::{Branch, Reply, ReplyBody, RequestBody};

use crate::fleet::simulate;

#[test]
fn nested_relays_bring_back_each_nodes_own_acknowledgment_though_one_node_is_dead() {
    simulate(1, 6, async |fleet| {
        let heard: Vec<_> =
            fleet.nodes.iter().map(|it| (it.registration.id, it.heard.clone())).collect();
        let inbox = move |_: &Link, bytes: Bytes| {
            let ReplyBody::Relayed(replies) = codec::decode::<Reply>(&bytes).unwrap().body else {
                panic!("a relay said something of its own");
            };
            for reply in replies.iter().map(|bytes| codec::decode::<Reply>(bytes).unwrap()) {
                assert!(matches!(reply.body, ReplyBody::Ack(_)));
                heard.iter().find(|(id, _)| *id == reply.from).unwrap().1.lock().take(reply);
            }
        };
        let link = fleet.host.network.dial(&fleet.nodes[0].registration.address, Arc::new(inbox));
        fleet.machines[5].power_off();
        for _ in 0..20 {
            let batch = fleet.model.extend();
            let branch = |node: usize, ask| Branch {
                address: fleet.nodes[node].registration.address.clone(),
                frame: codec::encode(&fleet.request(node, ask)),
            };
            let leaf = |node| branch(node, fleet.append(vec![batch.clone()]));
            let inner = branch(2, RequestBody::Relay(vec![leaf(2), leaf(3), leaf(4), leaf(5)]));
            link.send(branch(0, RequestBody::Relay(vec![leaf(0), leaf(1), inner])).frame);
            let all = || (0..5).all(|node| fleet.has(node, batch.header.lsn)).then_some(());
            fleet.until("five acknowledgments", || {}, all).await;
        }
    });
}
