//! Keeps the local mark in the machine's memory, so that the next process can tell whether the disk
//! still has all that this one acknowledged (R9).

use ledgerline_host::{Disk, Host, Memo};
use ledgerline_protocol::codec;
use ledgerline_protocol::doubt::{Continuity, LocalMark, Reach};

use crate::files::Identity;

pub struct Keeper {
    memo: Option<Box<dyn Memo>>,
    mark: LocalMark,
    generation: Option<Generation>,
}

/// The hypervisor's counter of snapshots loaded, as it was before this boot had a number.
struct Generation {
    value: u64,
    /// Has the value under which the local mark was written.
    memo: Option<Box<dyn Memo>>,
}

impl Generation {
    fn is_new(&self) -> bool {
        let noted = self.memo.as_ref().and_then(|memo| memo.read());
        noted.is_some_and(|noted| noted != self.value.to_le_bytes())
    }

    /// After an error the next boot doubts the disk once more, or knows no more than without a counter.
    fn note(&self) {
        if let Some(memo) = &self.memo {
            memo.write(&self.value.to_le_bytes()).ok();
        }
    }
}

/// The machine's memory while a boot is being numbered.
pub struct Beginning {
    memo: Option<Box<dyn Memo>>,
    last: Option<LocalMark>,
    /// This boot has written `last`.
    is_marked: bool,
    /// What the disk holds.
    found: Reach,
    generation: Option<Generation>,
}

impl Beginning {
    pub fn read(disk: &dyn Disk, identity: &Identity, found: Reach) -> Self {
        let name = format!("{:016x}-{:016x}", identity.cluster, identity.id.0);
        let memo = disk.memo(&name).inspect_err(warn).ok();
        let last = memo.as_ref().and_then(|memo| codec::decode(&memo.read()?).ok());
        let generation = disk.vm_generation().map(|value| {
            tracing::info!("the hypervisor counts loads of snapshots; its counter is {value}");
            Generation { value, memo: disk.memo(&format!("{name}-vm")).ok() }
        });
        Self { memo, last, is_marked: false, found, generation }
    }

    /// A number above `highest`, which is marked before it is registered. A registration without its
    /// mark would look like a boot elsewhere, if the process died or the store's answer was lost.
    pub fn number(&mut self, highest: u64, draw: impl FnOnce(Option<LocalMark>) -> u64) -> u64 {
        if let Some(mark) = self.last.filter(|mark| self.is_marked && mark.boot > highest) {
            return mark.boot;
        }
        // A mark from a snapshot may have missed boots and frames. It can still speak against the disk.
        let is_from_snapshot = self.generation.as_ref().is_some_and(Generation::is_new);
        let boot = draw(self.last.filter(|_| !is_from_snapshot));
        let mut mark = LocalMark::at_start(self.last, boot, self.found);
        if is_from_snapshot {
            mark.continuity.boots = 0;
            mark.continuity.began_old |= self.last.is_some_and(|it| it.continuity.began_old);
        }
        if mark.continuity == (Continuity { boots: 0, began_old: true }) {
            tracing::warn!(
                "the disk lacks something that it had synced on this machine; it has no vote in a \
                 recovery until a writer has checked it"
            );
        }
        // Nothing has been promised yet, and the next boot will see that this one left no mark.
        self.memo.take_if(|memo| memo.write(&codec::encode(&mark)).inspect_err(warn).is_err());
        // Only once the snapshot's mark is gone, or the next boot would believe that.
        if let Some(generation) = self.generation.as_ref().filter(|_| self.memo.is_some()) {
            generation.note();
        }
        (self.last, self.is_marked) = (Some(mark), true);
        mark.boot
    }

    /// The last number that was given out has been registered.
    pub fn registered(self) -> Keeper {
        let mark = self.last.filter(|_| self.is_marked).expect("the boot has a number");
        Keeper { memo: self.memo, mark, generation: self.generation }
    }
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
        let Some(generation) = &self.generation else { return false };
        disk.vm_generation().is_some_and(|now| now != generation.value)
    }

    /// To be called before any reply that speaks of `reach`. A mark that could not be raised would
    /// speak for an old copy of the disk, so a failure ends the process, as that of an fsync does.
    pub async fn raise(&mut self, host: &Host, reach: Reach) {
        if std::mem::replace(&mut self.mark.reach, reach) != reach
            && let Some(memo) = &self.memo
            && let Err(error) = memo.write(&codec::encode(&self.mark))
        {
            host.runtime.halt(&format!("cannot raise the local mark: {error}"));
            std::future::pending().await
        }
    }
}
