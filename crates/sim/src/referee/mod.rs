//! The all-seeing checker. It watches from outside the product: at the boundary between engine and
//! volume ([`ports`]), at the metadata store ([`metadata`]), and on the wire.

mod copies;
pub mod disks;
mod log;
pub mod metadata;
pub mod ports;
pub(crate) mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::{Epoch, Lsn};
use ledgerline_meta::Version;
use ledgerline_protocol::layout::Segment;
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::trust::rollback::Revision;
use ledgerline_protocol::{Layout, NodeId};
use ledgerline_simhost::MachineId;

pub use self::copies::Copies;
pub use self::log::LogModel;

#[derive(Default)]
pub struct Referee {
    pub log: LogModel,
    pub copies: Copies,
    /// Machines on which bits have been flipped, so that their disks may lack what they once synced.
    pub damaged: BTreeSet<MachineId>,
    /// Machines whose clocks have stood still. What they reckon by them, of leases and of freshness,
    /// says nothing about true time. Their clients' replies are judged as ever.
    pub stopped_clocks: BTreeSet<MachineId>,
    /// A script has put back an old copy of the metadata, so nodes may raise the alarm.
    pub metadata_is_old: bool,
    /// As in the plan.
    pub is_strict: bool,
    /// A script has put back old disks too, and commits were lost.
    commits_are_lost: bool,
    recorded: Option<(Version, Arc<VolumeState>)>,
    /// The store has gone back to an old copy, and counts its versions again.
    versions_repeat: bool,
    old_copies: Vec<OldCopy>,
    /// The first value that each claimant sent, which is its claim, and any that it sent in place of that.
    claims: BTreeMap<u64, Vec<Arc<VolumeState>>>,
    /// Writes that may have replaced `recorded`, or may yet.
    proposed: Vec<Arc<VolumeState>>,
    /// Every disk that has registered, under its node's name, oldest first.
    disks: BTreeMap<String, Vec<NodeId>>,
    /// When each epoch opened.
    opened: BTreeMap<Epoch, Duration>,
}

/// A copy of the metadata that database nodes were left to refuse.
struct OldCopy {
    revision: Revision,
    voters: Vec<Segment>,
    /// The claims of its next epoch that had been sent before it was put back. No node can call them back.
    claims: Vec<Arc<VolumeState>>,
}

fn voters(layout: &Layout) -> Vec<Segment> {
    layout.groups.iter().flatten().map(|member| member.voter).collect()
}

impl Referee {
    /// The latest that any node has been told by the metadata store.
    pub fn recorded(&self) -> Option<&Arc<VolumeState>> {
        self.recorded.as_ref().map(|(_, state)| state)
    }

    /// Lists each layout that a recovery could find.
    pub fn possible_layouts(&self) -> impl Iterator<Item = &Layout> {
        self.recorded().into_iter().chain(&self.proposed).map(|state| &state.layout)
    }

    /// The disks that a recovery could find listed as former voters.
    pub fn former_voters(&self) -> impl Iterator<Item = NodeId> {
        let states = self.recorded().into_iter().chain(&self.proposed);
        states.flat_map(|state| &state.former_voters).flatten().copied()
    }

    /// Forgets the recorded metadata, because the store has been wiped, and so counts its versions
    /// from the start.
    pub fn forget_metadata(&mut self) {
        (self.recorded, self.proposed) = (None, Vec::new());
        self.metadata_is_old = true;
    }

    /// Whether the store is at `revision`, with no write on its way that would move it on.
    pub fn is_surely_at(&self, revision: Revision) -> bool {
        let mut possible = self.recorded().into_iter().chain(&self.proposed);
        possible.all(|state| Revision::of(state) == revision)
    }

    /// For an old copy of the store that is at the same revision.
    pub fn forget_versions(&mut self) {
        self.versions_repeat = true;
        if let Some((version, _)) = &mut self.recorded {
            *version = Version(0);
        }
    }

    /// For a copy from before the last cut that stands in for the store for a while. Its leader may not
    /// yet know that it is deposed, and write its marks or name a learner there. It must have the present layout.
    pub fn expect_old_copy(&mut self, revision: Revision) {
        let layout = &self.recorded().expect("it was copied").layout;
        assert_eq!(layout.version, revision.layout_version);
        let sent = self.claims.values().flatten();
        let claims = sent.filter(|it| it.epoch == revision.epoch.next()).cloned().collect();
        self.old_copies.push(OldCopy { revision, voters: voters(layout), claims });
    }

    /// Versions rise by random steps, so a write to an old copy can look like the latest.
    fn is_of_old_copy(&self, state: &VolumeState) -> bool {
        let found = Revision::of(state);
        let goes_on_from = |OldCopy { revision: copy, voters: its_voters, .. }: &OldCopy| {
            (found.epoch, found.cuts) == (copy.epoch, copy.cuts)
                && found.layout_version >= copy.layout_version
                && voters(&state.layout) == *its_voters
        };
        let was_on_its_way = |copy: &OldCopy| {
            found.cuts == copy.revision.cuts && copy.claims.iter().any(|claim| **claim == *state)
        };
        self.recorded().is_some_and(|known| {
            let is_of =
                |copy| known.epoch > state.epoch && goes_on_from(copy) || was_on_its_way(copy);
            self.old_copies.iter().any(is_of) && known.history.extends(&state.history)
        })
    }

    /// Notes that old copies have been put back, of the metadata and of enough disks that the next
    /// cut will be `kept`.
    pub fn lose_commits_after(&mut self, kept: Lsn) {
        self.forget_metadata();
        self.log.unsettle_after(kept);
        self.expect_reports_of_loss();
    }

    /// For a script that shows some node all the signs of a loss.
    pub fn expect_reports_of_loss(&mut self) {
        self.commits_are_lost = true;
    }

    /// Notes that the whole site has been put back, so that epochs' numbers will be used again.
    pub fn forget_epochs(&mut self) {
        self.opened.clear();
    }

    /// Whether the run is excused for what a forgotten cut costs, as a strict one never is.
    pub fn has_forgotten_cuts(&self) -> bool {
        !self.is_strict && self.recorded().is_some_and(|state| state.history.has_outrun(1))
    }

    pub fn disks_of(&self, name: &str) -> &[NodeId] {
        self.disks.get(name).map_or(&[], Vec::as_slice)
    }

    fn handle_registration(&mut self, name: &str, entry: &Registration) {
        if let Some(lost) = entry.lost_commits {
            ensure!(self.commits_are_lost, NoFalseAlarm, "{name} says that {lost}");
        }
        if let Some(old) = entry.old_metadata {
            ensure!(self.metadata_is_old, NoFalseAlarm, "{name} says that {old}");
        }
        let disk = entry.id;
        let disks = self.disks.entry(name.to_owned()).or_default();
        disks.retain(|&known| known != disk);
        disks.push(disk);
    }

    /// A write of `next` over the version `expected` is about to be sent.
    fn handle_proposal(&mut self, expected: Option<Version>, next: VolumeState) {
        copies::check_zones(&next.layout);
        if self.recorded().is_none_or(|it| it.epoch < next.epoch)
            || !self.claims.contains_key(&next.leader.nonce)
        {
            self.claims.entry(next.leader.nonce).or_default().push(Arc::new(next.clone()));
        }
        if expected != self.recorded.as_ref().map(|(version, _)| *version) {
            return;
        }
        if let Some(before) = self.recorded() {
            let new = next.history.cuts();
            let old = before.history.since(next.history.length() - new.len() as u32);
            ensure!(new.starts_with(old), OneHistory, "the history {old:?} became {new:?}");
            if new.len() > old.len() {
                let cut = self.log.tails_at(next.history.last_cut());
                if let Some(short) = self.copies.shortfall(&next.layout, cut.iter()) {
                    violation!(
                        CopiedBeforeRecorded,
                        "the cut {}: {short}",
                        next.history.last_cut()
                    );
                }
            }
            let changed = (next.layout.iter().zip(&before.layout.groups))
                .filter(|((_, new), old)| {
                    new.map(|member| member.voter) != old.map(|member| member.voter)
                })
                .map(|((group, _), _)| (group, self.log.tail_of(group, Lsn::MAX)));
            if before.rebuilt_from.is_some() {
                // No set has four copies yet, as the seats of lost disks were given empty segments.
                for (group, tail) in changed {
                    let old = before.layout.groups[group.index()];
                    for (new, old) in next.layout.groups[group.index()].iter().zip(old) {
                        let is_ready =
                            new.voter == old.voter || self.copies.complete(new.voter) >= tail;
                        ensure!(is_ready, LearnerCaughtUp, "{:?} lacks {tail}", new.voter);
                    }
                }
            } else if let Some(short) = self.copies.shortfall(&next.layout, changed) {
                violation!(LearnerCaughtUp, "in the new set of voters, {short}");
            }
        }
        if !self.proposed.iter().any(|known| **known == next) {
            self.proposed.push(Arc::new(next));
        }
    }

    fn may_be_news(&self, version: Version) -> bool {
        self.versions_repeat || self.recorded.as_ref().is_none_or(|(known, _)| version > *known)
    }

    fn handle_recorded(&mut self, version: Version, state: VolumeState) {
        if let Some((known_version, known)) =
            self.recorded.as_ref().filter(|_| self.versions_repeat)
        {
            let (known, found) = (Revision::of(known), Revision::of(&state));
            if known.join(found) == known && (found != known || version <= *known_version) {
                return;
            }
        }
        if self.is_of_old_copy(&state) {
            return;
        }
        self.log.handle_history(&state.history);
        self.recorded = Some((version, Arc::new(state)));
        self.proposed.clear();
    }

    /// A writer has been told that all up to `lsn` is durable, and may now acknowledge it.
    fn handle_durable(&mut self, now: Duration, lsn: Lsn) {
        for (batch, groups) in self.log.unsettled_up_to(lsn) {
            for layout in self.possible_layouts() {
                let slices = groups.iter().map(|&group| (group, batch));
                if let Some(short) = self.copies.shortfall(layout, slices) {
                    violation!(FourCopies, "{batch} was called durable, but {short}");
                }
            }
        }
        self.log.acknowledge(now, lsn);
    }

    fn handle_open(&mut self, now: Duration, epoch: Epoch) {
        self.opened.insert(epoch, now);
    }

    /// The writer of `epoch` has been told that it may answer the reads that it made before `asked`.
    fn check_confirmation(&self, epoch: Epoch, asked: Duration) {
        for (later, opened) in self.opened.range(epoch.next()..) {
            ensure!(
                asked <= *opened,
                OneWriter,
                "{epoch:?} was confirmed as of {asked:?}, and {later:?} opened at {opened:?}"
            );
        }
    }
}
