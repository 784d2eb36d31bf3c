//! Times the link from a peer, so that the forecast of a copy does not go by the disk alone.
//!
//! Ordinary traffic cannot show what a link could carry. A trial fills it, so it asks for twice as much
//! each time and stops as soon as that takes a while. It touches no disk, and so needs no room.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;

use super::sources;
use crate::peer::{CopyStep, Peer, PeerReply};
use crate::store::{CopyError, Store};

const STEP_BYTES: u32 = 256 << 10;
const MOST_STEPS: u32 = 32;
const LONG_ENOUGH: Duration = Duration::from_millis(25);

/// Times the link from the first of `peers`, which are all the others of one group.
pub async fn run(store: Arc<Store>, peers: Vec<Peer>) {
    if let Ok(bytes_per_second) = measure(&store, &peers).await {
        store.link_trials.add(bytes_per_second);
    }
}

async fn measure(store: &Store, peers: &[Peer]) -> Result<u64, CopyError> {
    let source = peers.first().ok_or(CopyError::Failed)?;
    // Only while all six copies answer can commits do without the two whose link is full.
    try_join_all(peers.iter().map(|peer| fetch(store, peer, 0))).await?;
    let mut steps = 1;
    loop {
        let began = store.host.now();
        try_join_all((0..steps).map(|_| fetch(store, source, STEP_BYTES))).await?;
        let took = store.host.now().since(began);
        // The first step may have waited for a new connection's window to open.
        if steps == MOST_STEPS || steps > 1 && took >= LONG_ENOUGH {
            return Ok((f64::from(steps * STEP_BYTES) / took.as_secs_f64()) as u64);
        }
        steps *= 2;
    }
}

async fn fetch(store: &Store, peer: &Peer, length: u32) -> Result<(), CopyError> {
    match sources::call(store, peer, CopyStep::Trial { length }).await? {
        PeerReply::Chunk { bytes, .. } if bytes.len() == length as usize => Ok(()),
        _ => Err(CopyError::Failed),
    }
}
