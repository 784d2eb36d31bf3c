//! Gives layers to peers that are copying them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Instant, Link};
use ledgerline_log::{GroupId, Lsn};

use super::{CopyStep, PeerAnswer, answer};
use crate::layer::Layer;
use crate::store::Store;

/// A pin keeps merged layers on the disk, so it does not long outlive a copy that has died.
const PIN_LIFE: Duration = Duration::from_secs(10);
const MAX_PINS: usize = 1024;
const MAX_CHUNK_BYTES: u32 = 4 << 20;
pub const MAX_WAITING: usize = 1024;

pub struct Donation {
    pub link: Link,
    pub call: u64,
    pub step: CopyStep,
}

struct Pin {
    group: GroupId,
    layers: Vec<Arc<Layer>>,
    used: Instant,
}

pub async fn run(store: Arc<Store>) {
    let mut pins = BTreeMap::<u64, Pin>::new();
    while !store.is_stopped() {
        let next = match pins.is_empty() {
            true => store.donations.pop().await,
            false => store.host.timeout(PIN_LIFE, store.donations.pop()).await.flatten(),
        };
        let now = store.host.now();
        pins.retain(|_, pin| now.since(pin.used) < PIN_LIFE);
        let Some(Donation { link, call, step }) = next else { continue };
        let given = match step {
            CopyStep::Open { pin, group, after, until } => {
                if !pins.contains_key(&pin) && pins.len() < MAX_PINS {
                    let layers = choose(&store, group, after, until);
                    pins.extend(layers.map(|layers| (pin, Pin { group, layers, used: now })));
                }
                pins.get(&pin).map(|pin| PeerAnswer::Offer {
                    call,
                    durable: store.known().durable,
                    layers: pin.layers.iter().map(|layer| layer.info).collect(),
                })
            }
            CopyStep::Read { pin, layer, offset, length } => match pins.get_mut(&pin) {
                Some(pin) => {
                    pin.used = now;
                    let bytes = read(&store, pin, layer, offset, length).await;
                    bytes.map(|bytes| PeerAnswer::Chunk { call, bytes: bytes.into() })
                }
                None => None,
            },
            CopyStep::Close { pin } => {
                pins.remove(&pin);
                continue;
            }
        };
        answer(&store, &link, &given.unwrap_or(PeerAnswer::Declined { call }));
    }
}

fn choose(store: &Store, group: GroupId, after: Lsn, until: Lsn) -> Option<Vec<Arc<Layer>>> {
    let stack = store.segment(group)?.stack();
    let wanted = stack.layers().iter().filter(|it| it.info.upto > after && it.info.after < until);
    let sound: Vec<_> = wanted.take_while(|layer| !layer.is_damaged()).cloned().collect();
    (!sound.is_empty()).then_some(sound)
}

async fn read(store: &Store, pin: &Pin, layer: u32, offset: u64, length: u32) -> Option<Vec<u8>> {
    let layer = pin.layers.get(layer as usize)?;
    if length > MAX_CHUNK_BYTES || offset.checked_add(length.into())? > layer.info.bytes {
        return None;
    }
    let mut bytes = Vec::new();
    let start = layer.offset + offset;
    let read = match layer.file.read_checked(start..start + u64::from(length), &mut bytes).await {
        Ok(()) => Ok(()),
        Err(_) => layer.read(offset, length as usize, &mut bytes).await,
    };
    if read.is_err() {
        store.check_for_damage(&*store.segment(pin.group)?);
        return None;
    }
    Some(bytes)
}
