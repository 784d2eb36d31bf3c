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

/// What the last boot on this machine left, before this one has its number.
pub struct Remembered {
    memo: Option<Box<dyn Memo>>,
    pub last: Option<LocalMark>,
}

impl Remembered {
    pub fn read(disk: &dyn Disk, identity: &Identity) -> Self {
        let name = format!("{:016x}-{:016x}", identity.cluster, identity.id.0);
        let memo = disk.memo(&name).inspect_err(warn).ok();
        let last = memo.as_ref().and_then(|memo| codec::decode(&memo.read()?).ok());
        Self { memo, last }
    }
}

fn warn(error: &std::io::Error) {
    tracing::warn!("recovery will doubt this disk after any restart: no local mark: {error}");
}

impl Keeper {
    /// `found` is what the disk holds at the start of this boot.
    pub fn new(Remembered { memo, last }: Remembered, boot: u64, found: Reach) -> Self {
        let mark = LocalMark::at_start(last, boot, found);
        if mark.continuity == (Continuity { boots: 0, began_old: true }) {
            tracing::warn!(
                "the disk lacks something that it had synced on this machine; it has no vote in a \
                 recovery until a writer has checked it"
            );
        }
        // Nothing has been promised yet, and the next boot will see that this one left no mark.
        let memo = memo.filter(|memo| memo.write(&codec::encode(&mark)).inspect_err(warn).is_ok());
        Self { memo, mark }
    }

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
