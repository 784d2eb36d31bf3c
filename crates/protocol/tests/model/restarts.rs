//! Local marks (R9): a disk that recovery takes for whole has all that it acknowledged.
//!
//! One disk runs on either of two machines, through kills at every step, power cuts, and old copies
//! of it and of the metadata. The shipped `LocalMark` and `Roster` judge it. What follows for a whole
//! group is checked in `rules/doubting.rs`.

use std::collections::BTreeMap;

use ledgerline_host::Instant;
use ledgerline_protocol::BootNumber;
use ledgerline_protocol::JournalPosition;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::fleet::roster::{Roster, Verdict};
use ledgerline_protocol::message::Boot;
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::trust::doubt::{LocalMark, Reach, Trust};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NOW: Instant = Instant::from_nanos(0);
const NODE: NodeId = NodeId(0);
const FRAMES: u8 = 2;
const SAFE: &str = "a whole disk has all that it owes";
const MARKED: &str = "a disk that fits its local mark has all that it owes";

#[derive(Clone, Copy)]
struct Scope {
    machines: usize,
    old_metadata: bool,
    starts: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    /// A bit for each frame that it holds. No two frames ever written have the same bit.
    frames: u8,
    admitted: Boot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    machine: usize,
    boot: Boot,
    mark: LocalMark,
    admitted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Metadata {
    boot: u64,
    mark: Mark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World {
    disk: Disk,
    copy: Option<Disk>,
    memories: [Option<LocalMark>; 2],
    process: Option<Process>,
    metadata: Metadata,
    metadata_copy: Option<Metadata>,
    /// The leader's own mark of the node, and whether it has recorded its cut.
    mark: Mark,
    open: bool,
    /// The frames that commits since the last cut rest on.
    owed: u8,
    written: u8,
    starts_left: u8,
    /// Nothing has happened to the node but kills, on a machine that keeps marks.
    only_killed: bool,
    /// What a recovering leader has just concluded.
    trust: Option<Trust>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Start { machine: usize },
    DieBeforeRegistering { machine: usize },
    DieAfterRegistering { machine: usize },
    DieWithoutAMark,
    Kill,
    CutPower { machine: usize },
    Sync,
    RaiseMark,
    Reply,
    CopyDisk,
    SwapDisks,
    CopyMetadata,
    RestoreMetadata,
    Record,
    Claim,
    Cut,
}

impl Disk {
    fn reach(self) -> Reach {
        let position = JournalPosition(self.frames.count_ones().into());
        Reach { author: self.admitted.author_at(position), position, orders: 0 }
    }
}

impl World {
    /// Numbers a boot and leaves its first mark, which comes before its registration.
    fn begin(&mut self, machine: usize) -> Option<LocalMark> {
        self.starts_left = self.starts_left.checked_sub(1).filter(|_| self.process.is_none())?;
        let Metadata { boot, mark } = self.metadata;
        let highest = boot.max(mark.boot.0).max(self.disk.admitted.number.0);
        // No two draws are alike, and a later one may be the higher or the lower.
        let random = [100, 10, 1000][usize::from(self.starts_left)];
        let last = self.memories[machine];
        let number = LocalMark::next_boot(last, BootNumber(highest), random);
        self.memories[machine] = Some(LocalMark::at_start(last, number, self.disk.reach()));
        self.only_killed &= machine == 0;
        self.memories[machine]
    }

    /// `None` if the leader does not believe the reply, which then changes nothing that matters here.
    fn reply(&mut self) -> Option<()> {
        let process = self.process.as_mut().filter(|it| it.mark.reach == self.disk.reach())?;
        let mut roster = Roster::new(NOW, &BTreeMap::from([(NODE, self.mark)]));
        if self.open {
            roster.start_vouching();
        }
        let verdict = roster.check(NOW, NODE, process.boot, process.mark.reach.position);
        (verdict == Verdict::Sound).then_some(())?;
        self.mark = roster.marks()[&NODE];
        (process.admitted, self.disk.admitted) = (true, process.boot);
        if self.open {
            self.owed |= self.disk.frames;
        } else {
            self.trust = Some(roster.trust(NODE, process.boot.number, process.mark.continuity));
        }
        Some(())
    }

    fn take(&mut self, step: Step) -> Option<()> {
        self.trust = None;
        match step {
            Step::Start { machine } => {
                let (mark, found) = (self.begin(machine)?, self.disk.reach());
                let boot =
                    Boot { number: mark.boot, position: found.position, author: found.author };
                self.metadata.boot = mark.boot.0;
                self.process = Some(Process { machine, boot, mark, admitted: false });
            }
            Step::DieBeforeRegistering { machine } => _ = self.begin(machine)?,
            Step::DieAfterRegistering { machine } => {
                self.metadata.boot = (self.begin(machine)?.boot).0
            }
            Step::DieWithoutAMark => {
                let memories = self.memories;
                self.metadata.boot = (self.begin(0)?.boot).0;
                (self.memories, self.only_killed) = (memories, false);
            }
            Step::Kill => self.process = None,
            Step::CutPower { machine } => {
                self.process = self.process.filter(|it| it.machine != machine);
                (self.memories[machine], self.only_killed) = (None, false);
            }
            Step::Sync => {
                self.process.filter(|it| it.admitted && self.written < FRAMES)?;
                self.disk.frames |= 1 << self.written;
                self.written += 1;
            }
            Step::RaiseMark => {
                let process = self.process.as_mut()?;
                process.mark.reach = self.disk.reach();
                self.memories[process.machine] = Some(process.mark);
            }
            Step::Reply => self.reply()?,
            Step::CopyDisk => self.copy = Some(self.disk),
            Step::SwapDisks => {
                let copy = self.copy.as_mut().filter(|_| self.process.is_none())?;
                std::mem::swap(copy, &mut self.disk);
                self.only_killed = false;
            }
            Step::CopyMetadata => self.metadata_copy = Some(self.metadata),
            Step::RestoreMetadata => {
                (self.metadata, self.only_killed) = (self.metadata_copy?, false);
                self.take(Step::Claim)?;
            }
            Step::Record => self.metadata.mark = self.mark,
            Step::Claim => (self.mark, self.open) = (self.metadata.mark, false),
            // All that was committed is then on four copies, and a restore from before is refused.
            Step::Cut if !self.open => {
                self.mark = Mark { checked: true, last_checked: None, ..self.mark };
                (self.open, self.owed) = (true, 0);
                (self.metadata.mark, self.metadata_copy) = (self.mark, None);
            }
            Step::Cut => return None,
        }
        Some(())
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let boot = Boot { number: BootNumber(1), ..Boot::default() };
        let disk = Disk { frames: 0, admitted: boot };
        let local = LocalMark::at_start(None, boot.number, disk.reach());
        let mark = Mark { boot: boot.number, checked: true, ..Mark::default() };
        vec![World {
            disk,
            copy: None,
            memories: [Some(local), None],
            process: Some(Process { machine: 0, boot, mark: local, admitted: true }),
            metadata: Metadata { boot: boot.number.0, mark },
            metadata_copy: None,
            mark,
            open: true,
            owed: 0,
            written: 0,
            starts_left: self.starts,
            only_killed: true,
            trust: None,
        }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([DieWithoutAMark, Kill, Sync, RaiseMark, Reply, CopyDisk, SwapDisks]);
        steps.extend([Record, Claim, Cut]);
        steps.extend((0..self.machines).flat_map(|machine| {
            let dies = [DieBeforeRegistering { machine }, DieAfterRegistering { machine }];
            [Start { machine }, CutPower { machine }].into_iter().chain(dies)
        }));
        steps.extend([CopyMetadata, RestoreMetadata].into_iter().filter(|_| self.old_metadata));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        next.take(step).map(|()| next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, world: &World| {
                world.trust != Some(Trust::Whole) || world.owed & !world.disk.frames == 0
            }),
            // With the disk and the metadata both put back, nothing shows a stay elsewhere.
            Property::always(MARKED, |scope: &Self, world: &World| {
                world.trust != Some(Trust::Restarted)
                    || world.owed & !world.disk.frames == 0
                    || scope.machines > 1 && scope.old_metadata
            }),
            Property::always("kills alone cause no doubt", |_, world: &World| {
                world.trust.is_none_or(|it| matches!(it, Trust::Whole | Trust::Restarted))
                    || !world.only_killed
            }),
            Property::sometimes("an old disk is noticed", |_, world: &World| {
                world.trust == Some(Trust::Old)
            }),
            Property::sometimes("a disk fits its mark after every start", |_, world: &World| {
                world.trust == Some(Trust::Restarted) && world.only_killed && world.starts_left == 0
            }),
        ]
    }
}

fn check(scope: Scope) {
    let checker = scope.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_no_discovery(SAFE);
    checker.assert_no_discovery(MARKED);
    checker.assert_properties();
}

#[test]
fn a_disk_that_is_taken_for_whole_is_so_wherever_it_has_run() {
    check(Scope { machines: 2, old_metadata: false, starts: 3 });
}

#[test]
fn a_disk_that_is_taken_for_whole_is_so_under_old_metadata() {
    check(Scope { machines: 1, old_metadata: true, starts: 2 });
}

#[test]
#[ignore = "takes minutes"]
fn a_disk_that_is_taken_for_whole_is_so_under_old_metadata_through_three_starts() {
    check(Scope { machines: 1, old_metadata: true, starts: 3 });
}

#[test]
fn a_disk_that_is_taken_for_whole_is_so_after_a_move_that_old_metadata_forgets() {
    check(Scope { machines: 2, old_metadata: true, starts: 2 });
}
