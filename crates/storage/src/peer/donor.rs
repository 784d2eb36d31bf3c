//! Gives layers to peers that are copying.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Instant, Link};
use ledgerline_log::{GroupId, Lsn};
use parking_lot::Mutex;

use super::{CopyStep, Offered, PeerReply, answer};
use crate::layer::{Boundaries, Layer};
use crate::queue::Queue;
use crate::store::{Known, Store};

/// A pin lives long enough for a copy's node to restart and go on. It keeps merged layers on the
/// disk, so it should not outlive a copy that has died by more.
const PIN_LIFE: Duration = Duration::from_secs(60);
/// A copy that has not read for this long no longer counts as load.
const ACTIVE_FOR: Duration = Duration::from_secs(1);
const MAX_PINS: usize = 1024;
const MAX_CHUNK_BYTES: u32 = 4 << 20;
pub const MAX_WAITING: usize = 1024;
/// Reads block their thread, and a disk gives its full rate only to several at once.
pub const MOST_THREADS: usize = 4;

pub struct Donation {
    pub link: Link,
    pub call: u64,
    pub step: CopyStep,
}

/// Holds what the donor's threads share: the layers that are being copied, by each copy's own
/// number.
#[derive(Default)]
pub struct Pins(Mutex<BTreeMap<u64, Pin>>);

struct Pin {
    group: GroupId,
    layers: Vec<Arc<Layer>>,
    used: Instant,
    /// This is false while the copy has only asked for an offer.
    was_read: bool,
}

pub async fn run(store: Arc<Store>, donations: Arc<Queue<Donation>>, pins: Arc<Pins>) {
    while !store.is_stopped() {
        // Wait for a request. While any pin is held, wake now and then to let unused ones expire.
        let idle = pins.0.lock().is_empty();
        let next = match idle {
            true => donations.pop().await,
            false => store.host.timeout(PIN_LIFE / 4, donations.pop()).await.flatten(),
        };
        let now = store.host.now();
        pins.release(|_, pin| now.since(pin.used) >= PIN_LIFE);
        let Some(Donation { link, call, step }) = next else { continue };
        // Serve the step. One that cannot be served is declined, and `Close` has no answer.
        let chunk = |bytes: Vec<u8>, boundaries| PeerReply::Chunk { call, bytes: bytes.into(), boundaries };
        let given = match step {
            CopyStep::Open { pin, group, after, until, .. } => {
                let offer = pins.open(&store, pin, group, (after, until));
                let Known { durable, digest, .. } = store.known();
                offer.map(|(layers, serving)| PeerReply::Offer {
                    call,
                    durable,
                    digest,
                    layers,
                    serving,
                })
            }
            CopyStep::Read { pin, file, offset, length } => match pins.find(now, pin, file, offset)
            {
                Some((group, layer)) => {
                    let bytes = read(&store, group, &layer, offset, length).await;
                    bytes.map(|(bytes, boundaries)| chunk(bytes, boundaries))
                }
                None => None,
            },
            CopyStep::Trial { length } => (length <= MAX_CHUNK_BYTES)
                .then(|| chunk(vec![0; length as usize], Boundaries::default())),
            CopyStep::Close { pin } => {
                pins.release(|&number, _| number == pin);
                continue;
            }
        };
        answer(&store, &link, &given.unwrap_or(PeerReply::Declined { call }));
    }
}

impl Pins {
    /// Returns the pin's sound layers, chosen now if it is new, and how many other copies are
    /// reading.
    fn open(
        &self,
        store: &Store,
        number: u64,
        group: GroupId,
        range: (Lsn, Lsn),
    ) -> Option<(Vec<Offered>, u32)> {
        let (mut pins, now) = (self.0.lock(), store.host.now());
        if !pins.contains_key(&number) && pins.len() < MAX_PINS {
            let layers = choose(store, group, range)?;
            pins.insert(number, Pin { group, layers, used: now, was_read: false });
        }
        let reading = |pin: &Pin| pin.was_read && now.since(pin.used) < ACTIVE_FOR;
        let serving = pins.iter().filter(|&(&other, pin)| other != number && reading(pin)).count();
        let pin = pins.get_mut(&number)?;
        pin.used = now;
        let sound = pin.layers.iter().take_while(|layer| !layer.is_damaged());
        let describe = |it: &Arc<Layer>| Offered {
            info: it.info.clone(),
            file: it.file.number,
            offset: it.offset,
        };
        Some((sound.map(describe).collect(), serving as u32))
    }

    /// Returns the pinned layer that has this byte of this file.
    fn find(
        &self,
        now: Instant,
        number: u64,
        file: u64,
        offset: u64,
    ) -> Option<(GroupId, Arc<Layer>)> {
        let mut pins = self.0.lock();
        let pin = pins.get_mut(&number)?;
        pin.used = now;
        pin.was_read = true;
        let byte = offset..offset.checked_add(1)?;
        let holds = |it: &&Arc<Layer>| it.file.number == file && it.overlaps(&byte);
        Some((pin.group, pin.layers.iter().find(holds)?.clone()))
    }

    fn release(&self, which: impl FnMut(&u64, &mut Pin) -> bool) {
        // Closing a removed file can take a while, so the pins are dropped after the lock.
        let released: Vec<_> = self.0.lock().extract_if(.., which).collect();
        drop(released);
    }
}

fn choose(store: &Store, group: GroupId, (after, until): (Lsn, Lsn)) -> Option<Vec<Arc<Layer>>> {
    let stack = store.segment(group)?.stack();
    let wanted = stack.layers().iter().filter(|it| it.info.upto > after && it.info.after < until);
    let sound: Vec<_> = wanted.take_while(|layer| !layer.is_damaged()).cloned().collect();
    (!sound.is_empty()).then_some(sound)
}

/// Gives only bytes that have just been checked. The copy would find a bad block too, but would
/// then ask this node again, which must learn that it has one.
async fn read(
    store: &Store,
    group: GroupId,
    layer: &Layer,
    offset: u64,
    length: u32,
) -> Option<(Vec<u8>, Boundaries)> {
    let end = offset.checked_add(length.into())?;
    if length > MAX_CHUNK_BYTES || end > layer.offset + layer.info.bytes {
        return None;
    }
    let Ok(bytes) = layer.read_sound_bytes(offset - layer.offset, length as usize).await else {
        store.check_for_damage(&*store.segment(group)?);
        return None;
    };
    store.metrics.donated_bytes.inc_by(length.into());
    Some(bytes)
}
