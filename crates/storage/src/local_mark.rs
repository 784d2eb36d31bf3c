//! Keeps the local mark in the machine's memory, so that the next process can tell whether the disk
//! still has all that this one acknowledged (R9).
//!
//! The mark is its folder's own. A second memo, which the whole machine shares, names the disk's latest
//! boot. Through it a process in any folder revokes the mark, even while the mark's own process runs.

use std::sync::Arc;

use ledgerline_host::{Disk, Host, Memo};
use ledgerline_protocol::trust::disk::{Memory, REVOKED, first_mark};
use ledgerline_protocol::trust::doubt::{Continuity, LocalMark, Reach};
use ledgerline_protocol::{BootNumber, NodeId, codec};

use crate::Config;
use crate::format::files::Identity;

pub struct Keeper {
    memo: Option<Box<dyn Memo>>,
    mark: LocalMark,
    pub standing: Arc<Standing>,
}

/// Says whether this boot may still answer the leader. Any thread may ask.
pub struct Standing {
    latest_boot: LatestBoot,
    /// The hypervisor's counter of snapshots loaded, as last read before this boot had a number.
    generation: Option<u64>,
}

/// The machine's memory while a boot is being numbered.
pub struct Beginning {
    memo: Option<Box<dyn Memo>>,
    latest_boot: LatestBoot,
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
    pub fn read(disk: &dyn Disk, config: &Config, identity: &Identity, found: Reach) -> Self {
        let memo = disk.memo(&memo_name(identity)).inspect_err(warn).ok();
        let (last, noted) = memo.as_ref().and_then(|memo| decode(&memo.read()?)).unzip();
        let (noted, shown) = (noted.flatten(), disk.vm_generation());
        if let Some(value) = shown {
            tracing::info!("the hypervisor counts loads of snapshots; its counter is {value}");
        }
        // One failed read must not end the watch for a whole boot.
        let generation = shown.or(noted);
        let is_from_snapshot = noted.is_some() && noted != generation;
        let latest_boot = LatestBoot::open(disk, config, identity.cluster, identity.id);
        Self { memo, latest_boot, last, is_marked: false, found, generation, is_from_snapshot }
    }

    /// A number above `highest`, which is marked before it is registered. A registration without its
    /// mark would look like a boot elsewhere, if the process died or the store's answer was lost.
    /// `random` is as for [`first_mark`].
    pub fn number(&mut self, highest: BootNumber, random: Option<u64>) -> BootNumber {
        if let Some(mark) = self.last.filter(|mark| self.is_marked && mark.boot > highest) {
            return mark.boot;
        }
        let is_from_snapshot = std::mem::take(&mut self.is_from_snapshot);
        let latest_boot = self.latest_boot.read().unwrap_or(REVOKED);
        let memory = Memory { last: self.last, is_from_snapshot, latest_boot };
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
        self.latest_boot.write(mark.boot);
        (self.last, self.is_marked) = (Some(mark), true);
        mark.boot
    }

    /// The last number that was given out has been registered.
    pub fn registered(self) -> Keeper {
        let mark = self.last.filter(|_| self.is_marked).expect("the boot has a number");
        let standing = Standing { latest_boot: self.latest_boot, generation: self.generation };
        Keeper { memo: self.memo, mark, standing: Arc::new(standing) }
    }
}

struct LatestBoot(Option<Box<dyn Memo>>);

impl LatestBoot {
    /// A copy of a cluster that has its own store is another cluster, though it has the same ids.
    fn open(disk: &dyn Disk, config: &Config, cluster: u64, id: NodeId) -> Self {
        let store = crc32c::crc32c(config.own_store.as_deref().unwrap_or_default().as_bytes());
        Self(disk.shared_memo(&format!("{cluster:016x}-{:016x}-{store:08x}", id.0)).ok())
    }

    fn read(&self) -> Option<BootNumber> {
        Some(BootNumber(u64::from_le_bytes(self.0.as_ref()?.read()?.try_into().ok()?)))
    }

    fn write(&self, boot: BootNumber) {
        if let Some(memo) = &self.0 {
            memo.write(&boot.0.to_le_bytes()).inspect_err(warn).ok();
        }
    }
}

/// To be called before the metadata says that disk `id` is condemned or replaced. It may only be unmounted,
/// or be in another folder.
pub fn revoke(disk: &dyn Disk, config: &Config, cluster: u64, id: NodeId) {
    LatestBoot::open(disk, config, cluster, id).write(REVOKED);
}

/// Whether disk `id` has run on this machine since that was last started.
pub fn is_remembered(disk: &dyn Disk, config: &Config, cluster: u64, id: NodeId) -> bool {
    LatestBoot::open(disk, config, cluster, id).read().is_some()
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

impl Standing {
    /// Whether the machine has been loaded from a snapshot since this boot began. The boot may then have
    /// acknowledged more than it remembers.
    pub fn is_from_snapshot(&self, disk: &dyn Disk) -> bool {
        self.generation.is_some_and(|then| disk.vm_generation().is_some_and(|now| now != then))
    }

    /// Whether another process of this machine has put a disk in this one's place.
    pub fn is_revoked(&self) -> bool {
        self.latest_boot.read() == Some(REVOKED)
    }
}

impl Keeper {
    pub fn boot(&self) -> BootNumber {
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
            && let Err(error) = memo.write(&encode(&self.mark, self.standing.generation))
        {
            host.runtime.halt(&format!("cannot raise the local mark: {error}"));
            std::future::pending().await
        }
    }
}
