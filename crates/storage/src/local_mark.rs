//! Keeps the local mark in the machine's memory, so that the next process can tell whether the disk
//! still has all that this one acknowledged (R9).

use ledgerline_host::{Disk, Host, Memo};
use ledgerline_protocol::codec;
use ledgerline_protocol::doubt::{Continuity, LocalMark, Reach};
use ledgerline_protocol::trust::disk::{Memory, first_mark};

use crate::files::Identity;

pub struct Keeper {
    memo: Option<Box<dyn Memo>>,
    mark: LocalMark,
    /// The hypervisor's counter of snapshots loaded, as last read before this boot had a number.
    generation: Option<u64>,
}

/// The machine's memory while a boot is being numbered.
pub struct Beginning {
    memo: Option<Box<dyn Memo>>,
    last: Option<LocalMark>,
    /// This boot has written `last`.
    is_marked: bool,
    /// What the disk holds.
    found: Reach,
    generation: Option<u64>,
    /// `last` was written under another generation.
    is_from_snapshot: bool,
}

impl Beginning {
    pub fn read(disk: &dyn Disk, identity: &Identity, found: Reach) -> Self {
        let memo = disk.memo(&memo_name(identity)).inspect_err(warn).ok();
        let (last, noted) = memo.as_ref().and_then(|memo| decode(&memo.read()?)).unzip();
        let (noted, shown) = (noted.flatten(), disk.vm_generation());
        if let Some(value) = shown {
            tracing::info!("the hypervisor counts loads of snapshots; its counter is {value}");
        }
        // One failed read must not end the watch for a whole boot.
        let generation = shown.or(noted);
        let is_from_snapshot = noted.is_some() && noted != generation;
        Self { memo, last, is_marked: false, found, generation, is_from_snapshot }
    }

    /// A number above `highest`, which is marked before it is registered. A registration without its
    /// mark would look like a boot elsewhere, if the process died or the store's answer was lost.
    /// `random` is as for [`first_mark`].
    pub fn number(&mut self, highest: u64, random: Option<u64>) -> u64 {
        if let Some(mark) = self.last.filter(|mark| self.is_marked && mark.boot > highest) {
            return mark.boot;
        }
        let is_from_snapshot = std::mem::take(&mut self.is_from_snapshot);
        let memory = Memory { last: self.last, is_from_snapshot };
        let mark = first_mark(memory, self.found, highest, random);
        if mark.continuity == (Continuity { boots: 0, began_old: true }) {
            tracing::warn!(
                "the disk lacks something that it had synced on this machine; it has no vote in a \
                 recovery until a writer has checked it"
            );
        }
        // Nothing has been promised yet, and the next boot will see that this one left no mark.
        let bytes = encode(&mark, self.generation);
        self.memo.take_if(|memo| memo.write(&bytes).inspect_err(warn).is_err());
        (self.last, self.is_marked) = (Some(mark), true);
        mark.boot
    }

    /// The last number that was given out has been registered.
    pub fn registered(self) -> Keeper {
        let mark = self.last.filter(|_| self.is_marked).expect("the boot has a number");
        Keeper { memo: self.memo, mark, generation: self.generation }
    }
}

/// To be called before another disk stands in for this one, which may only be unmounted. The metadata may
/// forget that, so the machine must remember it, and speak for the disk no more.
pub fn interrupt(disk: &dyn Disk, identity: &Identity) {
    let Ok(memo) = disk.memo(&memo_name(identity)) else { return };
    if let Some((mark, generation)) = memo.read().and_then(|bytes| decode(&bytes)) {
        memo.write(&encode(&mark.interrupted(), generation)).inspect_err(warn).ok();
    }
}

fn memo_name(identity: &Identity) -> String {
    format!("{:016x}-{:016x}", identity.cluster, identity.id.0)
}

/// The generation follows the mark in the same memo, so that neither can vanish without the other.
fn encode(mark: &LocalMark, generation: Option<u64>) -> Vec<u8> {
    let mut bytes = Vec::from(codec::encode(mark));
    bytes.extend(generation.into_iter().flat_map(u64::to_le_bytes));
    bytes
}

fn decode(bytes: &[u8]) -> Option<(LocalMark, Option<u64>)> {
    if let Ok(mark) = codec::decode(bytes) {
        return Some((mark, None));
    }
    let (mark, generation) = bytes.split_last_chunk()?;
    Some((codec::decode(mark).ok()?, Some(u64::from_le_bytes(*generation))))
}

fn warn(error: &std::io::Error) {
    tracing::warn!("recovery will doubt this disk after any restart: no local mark: {error}");
}

impl Keeper {
    pub fn boot(&self) -> u64 {
        self.mark.boot
    }

    pub fn continuity(&self) -> Continuity {
        self.mark.continuity
    }

    /// Whether the machine has been loaded from a snapshot since this boot began. The boot may then have
    /// acknowledged more than it remembers.
    pub fn is_from_snapshot(&self, disk: &dyn Disk) -> bool {
        self.generation.is_some_and(|then| disk.vm_generation().is_some_and(|now| now != then))
    }

    /// To be called before any reply that speaks of `reach`. A mark that could not be raised would
    /// speak for an old copy of the disk, so a failure ends the process, as that of an fsync does.
    pub async fn raise(&mut self, host: &Host, reach: Reach) {
        if std::mem::replace(&mut self.mark.reach, reach) != reach
            && let Some(memo) = &self.memo
            && let Err(error) = memo.write(&encode(&self.mark, self.generation))
        {
            host.runtime.halt(&format!("cannot raise the local mark: {error}"));
            std::future::pending().await
        }
    }
}
