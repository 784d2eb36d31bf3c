//! A machine's disk, and the faults that it can have.

mod content;
mod mount;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_host::Disk;
use parking_lot::Mutex;

use self::content::{Content, Inode};
use crate::Rng;
use crate::executor::{Executor, TaskSet};

#[derive(Clone, Debug)]
pub struct DiskConditions {
    /// The time that any operation but a sync takes.
    pub latency: Range<Duration>,
    pub sync_latency: Range<Duration>,
    /// Files can neither be made nor grow.
    pub full: bool,
    /// The files cannot grow beyond this many bytes together.
    pub capacity: Option<u64>,
    /// Whether an overwrite needs free room too, as on Btrfs and ZFS.
    pub copy_on_write: bool,
    /// While this is set, every sync of a file fails.
    pub failed_sync: Option<FailedSync>,
    /// The folder's. Two drives with the same one are clones of one device.
    pub fingerprint: Option<u64>,
    /// That of every file.
    pub serial: Option<u64>,
    /// Whether files show a time of birth.
    pub shows_births: bool,
    /// Is added to every file's time of birth.
    pub birth_error: u64,
    /// What the hypervisor shows, if anything.
    pub vm_generation: Option<u64>,
    /// Whether files show their inodes' generations.
    pub shows_generations: bool,
}

/// What reads see after a failed sync. Either way only part of the writes reached the disk, and a
/// later sync does not try the rest again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailedSync {
    /// What is on the disk, as on Btrfs.
    DropsCache,
    /// All that was written, until the power goes, as on ext4 and XFS.
    KeepsCache,
}

impl Default for DiskConditions {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(5)..Duration::from_micros(60),
            sync_latency: Duration::from_micros(200)..Duration::from_millis(2),
            full: false,
            capacity: None,
            copy_on_write: false,
            failed_sync: None,
            fingerprint: None,
            serial: None,
            shows_births: false,
            birth_error: 0,
            vm_generation: None,
            shows_generations: false,
        }
    }
}

/// What had been synced to a disk at one moment.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, Content>);

impl DiskImage {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub fn read(&self, name: &str) -> Option<Vec<u8>> {
        self.0.get(name).map(Content::to_vec)
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().map(|content| content.size).sum()
    }
}

#[derive(Clone)]
pub struct Drive {
    executor: Arc<Executor>,
    state: Arc<Mutex<State>>,
}

type Names = BTreeMap<String, Arc<Mutex<Inode>>>;

struct State {
    rng: Rng,
    conditions: DiskConditions,
    names: Names,
    durable_names: Names,
    unsynced_names: VecDeque<NameChange>,
    /// Changes of names ever made, so that a sync covers only those made before it began.
    name_changes: u64,
    /// Syncs of files ever made.
    syncs: u64,
    /// Removed files that are being freed in steps. Each takes room while its handle is open.
    claimed: Vec<Weak<Claim>>,
    /// In the machine's memory, so no image has them.
    memos: BTreeMap<String, Vec<u8>>,
    /// The drive whose `memos` hold the shared ones, if it is another.
    neighbour: Option<Drive>,
}

/// Belongs to one handle, and so ends with it, although the file may still have a durable name.
struct Claim(Arc<Mutex<Inode>>);

/// A creation, a removal or a rename. Each is atomic.
struct NameChange {
    unlink: Option<String>,
    link: Option<(String, Arc<Mutex<Inode>>)>,
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.unlink {
            names.remove(name);
        }
        if let Some((name, inode)) = &self.link {
            names.insert(name.clone(), inode.clone());
        }
    }
}

impl Drive {
    pub(crate) fn new(executor: Arc<Executor>, rng: Rng) -> Self {
        let state = State {
            rng,
            conditions: DiskConditions::default(),
            names: Names::new(),
            durable_names: Names::new(),
            unsynced_names: VecDeque::new(),
            name_changes: 0,
            syncs: 0,
            claimed: Vec::new(),
            memos: BTreeMap::new(),
            neighbour: None,
        };
        Self { executor, state: Arc::new(Mutex::new(state)) }
    }

    pub(crate) fn mount(&self, process: Arc<TaskSet>) -> Arc<dyn Disk> {
        Arc::new(mount::Mount { drive: self.clone(), process })
    }

    pub fn change_conditions(&self, change: impl FnOnce(&mut DiskConditions)) {
        change(&mut self.state.lock().conditions);
    }

    /// How often a file has been synced.
    pub fn syncs(&self) -> u64 {
        self.state.lock().syncs
    }

    /// The least that a power cut would leave.
    pub fn image(&self) -> DiskImage {
        let state = self.state.lock();
        let files = state.durable_names.iter();
        DiskImage(files.map(|(name, inode)| (name.clone(), inode.lock().durable.clone())).collect())
    }

    /// Puts `image` in place of everything. No process may be running.
    pub fn restore(&self, image: &DiskImage) {
        let file = |content: &Content| Arc::new(Mutex::new(Inode::holding(content.clone())));
        let mut state = self.state.lock();
        state.names = image.0.iter().map(|(name, content)| (name.clone(), file(content))).collect();
        state.durable_names = state.names.clone();
        state.unsynced_names.clear();
    }

    /// What a snapshot of the machine has besides the image.
    pub fn memos(&self) -> BTreeMap<String, Vec<u8>> {
        self.state.lock().memos.clone()
    }

    pub fn restore_memos(&self, memos: BTreeMap<String, Vec<u8>>) {
        self.state.lock().memos = memos;
    }

    /// Makes this a second folder on the machine of `other`, as far as their shared memos show.
    pub fn share_memory_of(&self, other: &Self) {
        self.state.lock().neighbour = Some(other.clone());
    }

    /// Puts a copy in the place of a file, which [`Drive::restore`] does not: that is a snapshot of the
    /// device. No process may be running.
    pub fn replace_by_copy(&self, name: &str) {
        self.state.lock().names[name].lock().be_born_again();
    }

    pub fn wipe(&self) {
        self.restore(&DiskImage::default());
    }

    /// The files' names and sizes, as a process would see them.
    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.state.lock();
        state.names.iter().map(|(name, inode)| (name.clone(), inode.lock().cached.size)).collect()
    }

    pub fn flip_bit(&self, name: &str, offset: u64, bit: u8) {
        let state = self.state.lock();
        let mut inode = state.names[name].lock();
        inode.cached.flip_bit(offset, bit);
        inode.durable.flip_bit(offset, bit);
    }

    /// Flips one synced bit in some file whose name is `eligible`, and says where.
    pub fn flip_some_bit(&self, eligible: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        let mut guard = self.state.lock();
        let State { rng, names, .. } = &mut *guard;
        let files: Vec<_> = names.iter().filter(|(name, _)| eligible(name)).collect();
        let &(name, inode) = files.get(rng.below(files.len()))?;
        let offset = inode.lock().durable.pick_offset(rng)?;
        let (name, bit) = (name.clone(), rng.below(8) as u8);
        drop(guard);
        self.flip_bit(&name, offset, bit);
        Some((name, offset))
    }

    pub(crate) fn lose_power(&self) {
        self.state.lock().memos.clear();
        let State { rng, names, durable_names, unsynced_names, .. } = &mut *self.state.lock();
        // A journalling file system keeps a prefix of the changes; POSIX allows any subset.
        let prefix = rng.below(unsynced_names.len() + 1);
        let keep_chance = *rng.pick(&[0.5, 1.0]);
        for change in unsynced_names.drain(..).take(prefix) {
            if rng.chance(keep_chance) {
                change.apply(durable_names);
            }
        }
        *names = durable_names.clone();
        for inode in names.values() {
            let mut inode = inode.lock();
            inode.write_back_partly(rng);
            inode.drop_cache();
        }
    }
}

impl State {
    fn change_names(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced_names.push_back(change);
        self.name_changes += 1;
    }

    fn sync_names(&mut self, changes: u64) {
        let later = (self.name_changes - changes) as usize;
        let covered = self.unsynced_names.len().saturating_sub(later);
        for change in self.unsynced_names.drain(..covered) {
            change.apply(&mut self.durable_names);
        }
    }
}
