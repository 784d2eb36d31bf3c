//! Gives layers, or pieces cut from them, to peers that are copying.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Instant, Link};
use ledgerline_log::{GroupId, Lsn, PageId};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::snapshot::Snapshot;
use super::{CopyStep, Offered, PagesOffer, PeerReply, answer};
use crate::layer::{Layer, Piece, Unsound};
use crate::queue::Queue;
use crate::store::Store;

/// A pin lives long enough for a copy's node to restart and go on. It keeps merged layers on the
/// disk, so it should not outlive a copy that has died by more.
const PIN_LIFE: Duration = Duration::from_secs(60);
/// A copy that has not read for this long no longer counts as load.
const ACTIVE_FOR: Duration = Duration::from_secs(1);
const MAX_PINS: usize = 1024;
const MAX_CHUNK_BYTES: u32 = 4 << 20;
/// Only a page with this much of unfolded records makes such a piece. It would not get through a
/// link's queue, so its copy has to take the layers' bytes.
const MAX_PIECE_BYTES: usize = 12 << 20;
/// Each snapshot has a copy of a tail, of up to about 10 MB.
const MAX_SNAPSHOTS: usize = 64;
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
    /// A pin has layers if it is for a copy of their bytes, and otherwise a snapshot.
    layers: Vec<Arc<Pinned>>,
    snapshot: Option<Arc<Snapshot>>,
    used: Instant,
    /// This is false while the copy has only asked for an offer.
    was_read: bool,
}

struct Pinned {
    layer: Arc<Layer>,
    /// This says whether the layer's own checksums hold. It is found out only if the parity file is
    /// damaged.
    verified: OnceCell<bool>,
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
        let given = match step {
            CopyStep::Open { pin, group, after, until } => {
                let offer = pins.open(&store, pin, group, (after, until));
                let durable = store.known().durable;
                offer.map(|(layers, serving)| PeerReply::Offer { call, durable, layers, serving })
            }
            CopyStep::Read { pin, file, offset, length } => match pins.find(now, pin, file, offset)
            {
                Some((group, pinned)) => {
                    let bytes = read(&store, group, &pinned, offset, length).await;
                    bytes.map(|bytes| PeerReply::Chunk { call, bytes: bytes.into() })
                }
                None => None,
            },
            CopyStep::OpenPages { pin, group, after, piece_bytes } => {
                let offer = pins.open_pages(&store, pin, group, after, piece_bytes).await;
                let durable = store.known().durable;
                offer.map(|offer| PeerReply::PagesOffer { call, durable, offer })
            }
            CopyStep::ReadPages { pin, after, upto, first, last } => {
                let piece = pins.read_pages(&store, pin, (after, upto), first..=last).await;
                piece.map(|piece| PeerReply::Piece { call, piece })
            }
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
            pins.insert(number, Pin { group, layers, snapshot: None, used: now, was_read: false });
        }
        let reading = |pin: &Pin| pin.was_read && now.since(pin.used) < ACTIVE_FOR;
        let serving = pins.iter().filter(|&(&other, pin)| other != number && reading(pin)).count();
        let pin = pins.get_mut(&number)?;
        pin.used = now;
        let sound = pin.layers.iter().map(|it| &it.layer).take_while(|layer| !layer.is_damaged());
        let describe =
            |it: &Arc<Layer>| Offered { info: it.info, file: it.file.number, offset: it.offset };
        Some((sound.map(describe).collect(), serving as u32))
    }

    /// Returns what the pin's snapshot can give. That is taken now, if the pin is new or has met
    /// damage.
    async fn open_pages(
        &self,
        store: &Store,
        number: u64,
        group: GroupId,
        after: Lsn,
        piece_bytes: u32,
    ) -> Option<PagesOffer> {
        let snapshot = match self.snapshot(store, number).filter(|it| !it.is_damaged()) {
            Some(snapshot) => snapshot,
            None => {
                let snapshots = self.0.lock().values().filter(|it| it.snapshot.is_some()).count();
                let segment = store.segment(group).filter(|_| snapshots < MAX_SNAPSHOTS)?;
                let piece_bytes =
                    (piece_bytes.min(MAX_CHUNK_BYTES) as usize).max(store.limits.step_bytes);
                let snapshot = Arc::new(Snapshot::take(store, segment, after, piece_bytes));
                if snapshot.is_damaged() {
                    return None;
                }
                let layers = Vec::new();
                let used = store.host.now();
                let snapshot_pin = Some(snapshot.clone());
                let pin = Pin { group, layers, snapshot: snapshot_pin, used, was_read: false };
                let replaced = self.0.lock().insert(number, pin);
                drop(replaced);
                snapshot
            }
        };
        let offer = snapshot.offer(store).await;
        offer.inspect_err(|_| store.check_for_damage(&snapshot.segment)).ok()
    }

    async fn read_pages(
        &self,
        store: &Store,
        number: u64,
        range: (Lsn, Lsn),
        pages: RangeInclusive<PageId>,
    ) -> Option<Piece> {
        let snapshot = self.snapshot(store, number).filter(|it| it.can_give(range))?;
        let piece = snapshot.piece(store, pages, range.1).await;
        let piece = piece.inspect_err(|_| store.check_for_damage(&snapshot.segment)).ok()?;
        store.metrics.donated_bytes.inc_by(piece.blocks.len() as u64);
        (piece.blocks.len() <= MAX_PIECE_BYTES).then_some(piece)
    }

    fn snapshot(&self, store: &Store, number: u64) -> Option<Arc<Snapshot>> {
        let mut pins = self.0.lock();
        let pin = pins.get_mut(&number)?;
        pin.used = store.host.now();
        pin.was_read = true;
        pin.snapshot.clone()
    }

    /// Returns the pinned layer that has this byte of this file.
    fn find(
        &self,
        now: Instant,
        number: u64,
        file: u64,
        offset: u64,
    ) -> Option<(GroupId, Arc<Pinned>)> {
        let mut pins = self.0.lock();
        let pin = pins.get_mut(&number)?;
        pin.used = now;
        pin.was_read = true;
        let byte = offset..offset.checked_add(1)?;
        let holds = |it: &&Arc<Pinned>| it.layer.file.number == file && it.layer.overlaps(&byte);
        Some((pin.group, pin.layers.iter().find(holds)?.clone()))
    }

    fn release(&self, which: impl FnMut(&u64, &mut Pin) -> bool) {
        // Closing a removed file can take a while, so the pins are dropped after the lock.
        let released: Vec<_> = self.0.lock().extract_if(.., which).collect();
        drop(released);
    }
}

fn choose(store: &Store, group: GroupId, (after, until): (Lsn, Lsn)) -> Option<Vec<Arc<Pinned>>> {
    let stack = store.segment(group)?.stack();
    let wanted = stack.layers().iter().filter(|it| it.info.upto > after && it.info.after < until);
    let pin =
        |layer: &Arc<Layer>| Arc::new(Pinned { layer: layer.clone(), verified: OnceCell::new() });
    let sound: Vec<_> = wanted.take_while(|layer| !layer.is_damaged()).map(pin).collect();
    (!sound.is_empty()).then_some(sound)
}

/// Gives only bytes that have just been checked, since the copy does not check them again.
async fn read(
    store: &Store,
    group: GroupId,
    pinned: &Pinned,
    offset: u64,
    length: u32,
) -> Option<Vec<u8>> {
    let layer = &*pinned.layer;
    let end = offset.checked_add(length.into())?;
    if length > MAX_CHUNK_BYTES || end > layer.offset + layer.info.bytes {
        return None;
    }
    let mut bytes = Vec::new();
    let sound = match layer.file.read_checked(offset..end, &mut bytes).await {
        Ok(()) => true,
        Err(Unsound::Unmendable(_)) => false,
        Err(Unsound::NoRecord) => {
            let verify = async || layer.verify(store.limits.step_bytes, |_| async {}).await.is_ok();
            *pinned.verified.get_or_init(verify).await
                && layer.read(offset - layer.offset, length as usize, &mut bytes).await.is_ok()
        }
    };
    if !sound {
        layer.mark_damaged();
        store.check_for_damage(&*store.segment(group)?);
        return None;
    }
    store.metrics.donated_bytes.inc_by(length.into());
    Some(bytes)
}
