//! Keeps the local mark in the machine's memory, so that the next process can tell whether the disk
//! still has all that this one acknowledged (R9).

use ledgerline_host::{Disk, Host, Memo};
use ledgerline_protocol::codec;
use ledgerline_protocol::doubt::{Continuity, LocalMark, Reach};

use crate::files::Identity;

pub struct Keeper {
    memo: Option<Box<dyn Memo>>,
    mark: LocalMark,
}

/// The machine's memory while a boot is being numbered.
pub struct Beginning {
    memo: Option<Box<dyn Memo>>,
    last: Option<LocalMark>,
    /// This boot has written `last`.
    is_marked: bool,
    /// What the disk holds.
    found: Reach,
}

impl Beginning {
    pub fn read(disk: &dyn Disk, identity: &Identity, found: Reach) -> Self {
        let name = format!("{:016x}-{:016x}", identity.cluster, identity.id.0);
        let memo = disk.memo(&name).inspect_err(warn).ok();
        let last = memo.as_ref().and_then(|memo| codec::decode(&memo.read()?).ok());
        Self { memo, last, is_marked: false, found }
    }

    /// A number above `highest`, which is marked before it is registered. A registration without its
    /// mark would look like a boot elsewhere, if the process died or the store's answer was lost.
    pub fn number(&mut self, highest: u64, draw: impl FnOnce(Option<LocalMark>) -> u64) -> u64 {
        if let Some(mark) = self.last.filter(|mark| self.is_marked && mark.boot > highest) {
            return mark.boot;
        }
        let mark = LocalMark::at_start(self.last, draw(self.last), self.found);
        if mark.continuity == (Continuity { boots: 0, began_old: true }) {
            tracing::warn!(
                "the disk lacks something that it had synced on this machine; it has no vote in a \
                 recovery until a writer has checked it"
            );
        }
        // Nothing has been promised yet, and the next boot will see that this one left no mark.
        self.memo.take_if(|memo| memo.write(&codec::encode(&mark)).inspect_err(warn).is_err());
        (self.last, self.is_marked) = (Some(mark), true);
        mark.boot
    }

    /// The last number that was given out has been registered.
    pub fn registered(self) -> Keeper {
        let mark = self.last.filter(|_| self.is_marked).expect("the boot has a number");
        Keeper { memo: self.memo, mark }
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
