//! Gives back the room of dead layers on a disk that is short of it.
//!
//! A file goes only with its last layer, so what a copy or a merge has replaced may take room for
//! long. Merging the rest out of it needs room for all that lies above them in each segment. Moving
//! them as they are needs only their own.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::layer::{Layer, Output};
use crate::room::{Purpose, Reservation, Space};
use crate::segment::Segment;
use crate::store::{Additions, Store};

/// A file is usually rewritten only if at least this fraction of it is dead.
const DEAD_SHARE: u64 = 16;

/// Which files are worth rewriting.
#[derive(Clone, Copy)]
pub enum Worth {
    MuchDead,
    /// A merge of one segment among many leaves only a little of each file dead, yet all of that is
    /// needed for the next.
    AnyDead,
}

type Tenants = Vec<(Arc<Segment>, Arc<Layer>)>;

/// Rewrites one file without its dead layers. False if there is none that is worth it, and fits.
pub async fn repack_one(store: &Store, worth: Worth) -> io::Result<bool> {
    let space = store.space().await?;
    let Some(tenants) = choose(store, worth, space) else { return Ok(false) };
    let Ok(room) = store.room.reserve(moving(&tenants), space) else { return Ok(false) };
    rewrite(store, tenants, room, async { true }).await
}

/// Moves layers to a new file as they are. False if one of them has a bad block, or if
/// `may_install`, which is awaited once the file is whole, says no.
pub async fn rewrite(
    store: &Store,
    tenants: Tenants,
    room: Reservation,
    may_install: impl Future<Output = bool>,
) -> io::Result<bool> {
    let output = store.new_output(&store.metrics.merge_written, || true);
    let mut output = output.replacing(&room);
    match write(store, &mut output, &tenants).await {
        Ok(Some(additions)) if may_install.await => {
            store.install(additions, None).await.map(|()| true)
        }
        outcome => {
            output.discard().await;
            tenants.iter().for_each(|(segment, _)| store.check_for_damage(segment));
            outcome.map(|_| false)
        }
    }
}

/// The layers of the file that has the most dead bytes.
fn choose(store: &Store, worth: Worth, space: Space) -> Option<Tenants> {
    let with_gain = |tenants: Tenants| {
        let all = tenants[0].1.file.bytes;
        let dead = all.saturating_sub(live_bytes(&tenants));
        let tolerated = match worth {
            Worth::MuchDead => all / DEAD_SHARE,
            Worth::AnyDead => 0,
        };
        let fits = store.room.fits(moving(&tenants), space);
        let is_sound = tenants.iter().all(|(_, layer)| !layer.is_damaged());
        (dead > tolerated && fits && is_sound).then_some((dead, tenants))
    };
    let gains = tenants_by_file(store).into_values().filter_map(with_gain);
    gains.max_by_key(|(dead, _)| *dead).map(|(_, it)| it)
}

fn live_bytes(tenants: &Tenants) -> u64 {
    tenants.iter().map(|(_, layer)| layer.info.bytes).sum()
}

pub fn moving(tenants: &Tenants) -> Purpose {
    Purpose::Move { bytes: live_bytes(tenants) }
}

pub fn tenants_by_file(store: &Store) -> BTreeMap<u64, Tenants> {
    let mut files = BTreeMap::<u64, Tenants>::new();
    for segment in store.segments().values() {
        for layer in segment.stack().layers() {
            files.entry(layer.file.number).or_default().push((segment.clone(), layer.clone()));
        }
    }
    files
}

/// `None` if a layer has a bad block.
async fn write(
    store: &Store,
    output: &mut Output<'_>,
    tenants: &Tenants,
) -> io::Result<Option<Additions>> {
    let mut offsets = Vec::new();
    for (_, layer) in tenants {
        offsets.push(output.position());
        for start in (0..layer.info.bytes).step_by(store.limits.step_bytes) {
            let length = (layer.info.bytes - start).min(store.limits.step_bytes as u64);
            let Ok((bytes, _)) = layer.read_sound_bytes(start, length as usize).await else {
                return Ok(None);
            };
            output.buffer().extend(bytes);
            output.spill().await?;
        }
    }
    let file = output.finish().await?;
    // A segment may have several layers in the file, and must get them together.
    let mut additions = BTreeMap::new();
    for ((segment, layer), offset) in tenants.iter().zip(offsets) {
        let (_, layers) = additions.entry(segment.id).or_insert((segment.clone(), Vec::new()));
        layers.push(Arc::new(Layer::open(file.clone(), offset, layer.info.clone())));
    }
    Ok(Some(additions.into_values().collect()))
}
