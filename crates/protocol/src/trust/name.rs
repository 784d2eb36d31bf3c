//! Whether a storage node that is starting may use its name (R16).
//!
//! A copy of a node can have every byte that the node has, and the node may be silent just then. So a name
//! is bound to something that a copy does not take along, the machine's id, and only an operator moves it.

use serde::{Deserialize, Serialize};

use crate::codec::is_default;
use crate::metadata::Registration;
use crate::{BootNumber, NodeId};

/// What stands for the fingerprint of a folder that has shown none.
pub const NO_FINGERPRINT: u64 = 0;

/// Digests of the ids that a machine shows. The default shows none, and binds no name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineId {
    /// From an operator. It overrules the others, so that a container can move between hosts.
    pub given: Option<u64>,
    /// From the firmware, so no copy of a disk has it.
    pub hardware: Option<u64>,
    /// From the operating system's installation.
    pub system: Option<u64>,
}

/// A node that waits for an operator to move a name to its machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Applicant {
    pub machine: MachineId,
    pub address: String,
}

/// What a copy of the folder's files does not take along, or not always (R16).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surroundings {
    /// The last that the folder showed. Unlike [`Folder::origin`], it outlasts an operator's word for a move.
    pub fingerprint: Option<u64>,
    /// That of the file with the disk's identity.
    pub serial: Option<u64>,
    /// The address of the metadata store, if that is one of the cluster's own nodes.
    pub own_store: Option<String>,
    /// Ignored. Stored values may have it.
    pub copied_after: Option<BootNumber>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub journal: Option<JournalBirth>,
}

/// The [`ledgerline_host::Birth`] of a disk's journal. A disk makes that file only once, and writes to
/// it with every commit, so even a tool that skips unchanged files replaces it in a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JournalBirth {
    pub disk: NodeId,
    pub fingerprint: Option<u64>,
    pub generation: Option<u64>,
}

/// What a data folder recorded at its last start, and what it shows now.
#[derive(Clone, Debug, Default)]
pub struct Folder {
    /// Its fingerprint then. An operator removes this to say that the folder has moved.
    pub origin: Option<u64>,
    pub before: Surroundings,
    pub now: Surroundings,
}

/// A process that answers under the name at another address.
#[derive(Clone, Debug)]
pub struct Namesake {
    pub address: String,
    /// It is known not to hear the writer.
    pub is_cut_off: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Facts<'a> {
    pub machine: MachineId,
    pub registered: Option<&'a Registration>,
    /// The folder holds no disk.
    pub is_empty: bool,
    pub namesakes: &'a [Namesake],
    /// If the disk was last known at another address: that address, and what its folder shows.
    pub moved: Option<(&'a str, &'a Folder)>,
    /// That address is of another host, and this machine's memory does not show that the disk has run here.
    pub is_on_new_host: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict<'a> {
    Own,
    /// The name is in use at this address.
    Running(&'a str),
    /// The name is bound to another machine, so the node waits for `adopt`.
    OtherMachine,
    /// The folder is, or may be, a copy of one that last ran at this address.
    Copied(&'a str),
}

pub fn judge(facts: Facts<'_>) -> Verdict<'_> {
    // An empty disk may replace a node that runs on, but is cut off from the writer.
    if let Some(it) = facts.namesakes.iter().find(|it| !(facts.is_empty && it.is_cut_off)) {
        return Verdict::Running(&it.address);
    }
    if facts.registered.is_some_and(|entry| !entry.machine.admits(facts.machine)) {
        return Verdict::OtherMachine;
    }
    let is_adopted = facts.registered.is_some_and(Registration::is_just_adopted);
    // A clone of a whole machine has its folder's fingerprint, and its installation's id too.
    let may_be_clone = facts.is_on_new_host
        && facts.registered.is_some_and(|entry| entry.machine.shares_only_an_image(facts.machine));
    match facts.moved {
        Some((address, folder)) if !is_adopted && folder.may_have_an_original(may_be_clone) => {
            Verdict::Copied(address)
        }
        _ => Verdict::Own,
    }
}

impl MachineId {
    /// Whether a name that is bound to this machine may be used on `other`. An id that only one of them
    /// shows is no evidence, and without any evidence an operator must decide.
    pub fn admits(self, other: Self) -> bool {
        let agree = |ours: Option<u64>, theirs| ours.zip(theirs).map(|(ours, it)| ours == it);
        let found = [agree(self.hardware, other.hardware), agree(self.system, other.system)];
        let are_found_alike = found.contains(&Some(true)) && !found.contains(&Some(false));
        self == Self::default() || agree(self.given, other.given).unwrap_or(are_found_alike)
    }

    /// Whether all that the two are known to share is an id which a clone of the system's disk takes along.
    fn shares_only_an_image(self, other: Self) -> bool {
        self.system.and(other.system).is_some()
            && self.hardware.and(other.hardware).is_none()
            && self.given.and(other.given).is_none()
    }

    /// Adds the ids that the same machine showed `earlier` and does not show now.
    pub fn or(self, earlier: Self) -> Self {
        Self {
            given: self.given.or(earlier.given),
            hardware: self.hardware.or(earlier.hardware),
            system: self.system.or(earlier.system),
        }
    }
}

impl Registration {
    /// The node that waits for `adopt`, or did when it last ran.
    pub fn waiting_applicant(&self) -> Option<&Applicant> {
        self.applicant.as_ref().filter(|it| it.machine != self.machine)
    }

    /// Whether `disk`, which has had this name, may stand in as a lost witness (R13). That another disk is
    /// registered shows it only if that one `answers`. In old metadata, `disk` may have returned since.
    pub fn has_lost(&self, disk: NodeId, answers: impl Fn(NodeId) -> bool) -> bool {
        self.condemned.contains(&disk)
            || self.id != disk && (answers(self.id) || self.condemned.contains(&self.id))
    }

    /// Whether others may count on it that `disk` never runs on `machine` again.
    pub fn has_written_off(&self, disk: NodeId, machine: MachineId) -> bool {
        self.condemned.contains(&disk) || !self.machine.admits(machine)
    }

    /// Moves the name to the applicant's machine, and gives the applicant.
    pub fn adopt(&mut self) -> Option<&Applicant> {
        let applicant = self.applicant.as_ref()?;
        self.machine = applicant.machine;
        Some(applicant)
    }

    /// Whether an operator has moved the name, and no node has started under it since.
    fn is_just_adopted(&self) -> bool {
        self.applicant.is_some() && self.waiting_applicant().is_none()
    }
}

impl Folder {
    /// Whether this is a copy that uses the same metadata store as the folder that it was made from.
    fn may_have_an_original(&self, may_be_clone: bool) -> bool {
        let Self { origin: Some(origin), before, now, .. } = self else { return false };
        let is_copy = match now.fingerprint {
            Some(fingerprint) if *origin != NO_FINGERPRINT => fingerprint != *origin,
            _ => differ(before.serial, now.serial),
        };
        let has_copied_store = now.own_store.is_some() && now.own_store != before.own_store;
        (is_copy || may_be_clone || self.is_journal_copied()) && !has_copied_store
    }

    /// What to record as the origin at this start.
    pub fn next_origin(&self) -> u64 {
        self.now.fingerprint.or(self.origin).unwrap_or(NO_FINGERPRINT)
    }

    /// What to record as the surroundings of `disk` at this start.
    pub fn next_surroundings(&self, disk: NodeId) -> Surroundings {
        let (before, mut next) = (&self.before, self.now.clone());
        next.fingerprint = next.fingerprint.or(before.fingerprint);
        let is_copy = differ(before.fingerprint, self.now.fingerprint) || self.is_journal_copied();
        if let Some(known) = before.journal.filter(|journal| journal.disk == disk && !is_copy) {
            // What this machine does not show, the next one may.
            let shown = next.journal.get_or_insert(known);
            shown.fingerprint = shown.fingerprint.or(known.fingerprint);
            shown.generation = shown.generation.or(known.generation);
        }
        next
    }

    /// A new disk in the same folder has a new journal, though nothing was copied.
    fn is_journal_copied(&self) -> bool {
        self.before.journal.zip(self.now.journal).is_some_and(|(before, now)| {
            // On some kernels a power cut garbles the time of birth of a file that Btrfs has just synced.
            let evidence =
                before.generation.zip(now.generation).or(before.fingerprint.zip(now.fingerprint));
            before.disk == now.disk && evidence.is_some_and(|(before, now)| before != now)
        })
    }
}

/// What was not shown both times is no evidence.
fn differ(before: Option<u64>, now: Option<u64>) -> bool {
    before.zip(now).is_some_and(|(before, now)| before != now)
}
