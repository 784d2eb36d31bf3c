//! One name, one process (R16).
//!
//! A database node of a copied cluster would otherwise follow the original's writer, and might take
//! over from it. Its clients would then change the original's data.

use std::sync::Arc;

use ledgerline_meta as meta;
use ledgerline_protocol::codec;
use ledgerline_protocol::metadata::{CLUSTER_KEY, DATABASE_PREFIX, DatabaseNode};
use ledgerline_protocol::reads::feed::{Call, Notice};

use crate::node::{META_RETRY, VolumeNode};
use crate::reach::check_store;

/// Ends the process if another answers under its name, at the address that is registered for that.
pub async fn refuse(node: &Arc<VolumeNode>) {
    let mut backoff = META_RETRY;
    let namesake = loop {
        match find(node).await {
            Ok(found) => break found,
            Err(_) => node.host.sleep(backoff.pause(node.host.random())).await,
        }
    };
    if let Some(address) = namesake {
        node.host.runtime.halt_for_good(&format!(
            "{} is already running at {address}, so this is a copy of it; see \"Copying a \
             cluster\" in docs/operate/disks-and-machines.md",
            node.config.name
        ));
        return std::future::pending().await;
    }
    node.shared_status.lock().owns_name = true;
    // Registers now, and not only at the next look at the store.
    let registering = node.clone();
    node.host.spawn(async move { drop(check_store(&registering).await) });
}

async fn find(node: &VolumeNode) -> Result<Option<String>, meta::Error> {
    let key = format!("{DATABASE_PREFIX}{}", node.config.name);
    let registered = meta::read::<DatabaseNode>(&*node.meta, &key).await?;
    let Some(address) = registered.map(|it| it.value.address) else { return Ok(None) };
    if address == node.config.advertise {
        return Ok(None);
    }
    let ours = meta::read::<u64>(&*node.meta, CLUSTER_KEY).await?.map(|it| it.value);
    let answer = node.host.ask_address(&address, codec::encode(&Call::Identify)).await;
    let is_namesake = matches!(
        answer.map(|frame| codec::decode(&frame)),
        Some(Ok(Notice::Identity { name, cluster })) if name == node.config.name && cluster == ours
    );
    Ok(is_namesake.then_some(address))
}
