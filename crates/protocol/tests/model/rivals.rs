//! Two whole leaders, each on a copy of the metadata, and disks that are put back between them (R9, R13).
//!
//! The shipped `Leader` makes every decision. In one step it has a *turn*: it reaches some nodes, and no
//! others, for long enough to do all that they allow. It appends one batch in all.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, Lsn, PageId, Record};
use ledgerline_protocol::commit::batching::Batch;
use ledgerline_protocol::commit::relay::FanOut;
use ledgerline_protocol::fleet::repair::RepairPolicy;
use ledgerline_protocol::leader::{Action, Leader};
use ledgerline_protocol::metadata::{Claimant, Registration, VolumeState};
use ledgerline_protocol::trust::disk::{Memory, REVOKED};
use ledgerline_protocol::trust::doubt::Continuity;
use ledgerline_protocol::{BootNumber, codec};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::fleet::{layout, new_volume, registrations};
use crate::storage_node::{Disk, StorageNode};

const ONE_HISTORY: &str = "P1, P3: no leader opens or reads without a commit of the other's";
/// A turn outlasts every grace of recovery and repair.
const TICK: Duration = Duration::from_millis(200);
const TICKS_IN_A_TURN: usize = 40;
/// The leader on the metadata that nodes read when they start, and the one on the other copy.
const FIRST: usize = 0;
const SUCCESSOR: usize = 1;
/// The spare that is the empty folder of a replaced node, and runs until that node's disk returns.
const STAND_IN: usize = 8;

/// A set of nodes, as bits. Node `i` is in zone `i % 3`.
type Nodes = u16;

fn bits(set: Nodes) -> impl Iterator<Item = usize> {
    (0..Nodes::BITS as usize).filter(move |node| set >> node & 1 == 1)
}

/// How a disk comes back that knows nothing of the successor. The shipped `first_mark` judges each.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    Rebooted,
    /// Only the process restarts, and finds the local mark that the last one left.
    Overwritten,
    /// A copy in another folder of the machine has served the successor.
    AfterItsCopy,
    /// An empty folder of the machine had taken the node's name, so the successor counts it as lost.
    AfterReplacement,
    /// The same, but on an operator's word while the node was stopped, so its machine knows nothing.
    AfterWord,
}

/// A rule that is left out, by keeping from it what it would go by.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    RestartsAreNotDoubted,
    FoldersShareNoMemo,
}

#[derive(Clone, Copy)]
struct Scope {
    voters: u64,
    spares: u64,
    groups: u32,
    /// For each leader, the nodes that it may reach in one turn, and how many turns it has.
    sides: [&'static [Nodes]; 2],
    turns: [usize; 2],
    /// The first leader is no writer that still runs, but a new claimant, whose epoch is the highest.
    is_claimed_anew: bool,
    /// Each of these may be put back once, to how the first leader last left it.
    put_back: &'static [(usize, Return)],
    mutant: Option<Mutant>,
}

/// A leader, and what it has told its clients.
#[derive(Clone)]
struct Database {
    leader: Leader,
    /// Its clock stands still between its turns.
    now: Instant,
    /// The cut, until a batch follows it.
    tails: Option<Tails>,
    shown: Shown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shown {
    cut: Option<Lsn>,
    commit: Option<Lsn>,
    /// A read that began in its last turn was answered (R11).
    has_read: bool,
    has_ended: bool,
}

/// All that a leader meets in one turn.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Turn {
    /// An index into `Turns::databases`.
    database: usize,
    nodes: BTreeMap<usize, StorageNode>,
    writes: bool,
}

/// A leader cannot be hashed, but follows from its turns. So each is run once, and its result numbered.
#[derive(Default)]
struct Turns {
    databases: Vec<Arc<Database>>,
    results: HashMap<Turn, Turn>,
}

struct Rivals {
    scope: Scope,
    start: World,
    turns: Mutex<Turns>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    nodes: Vec<StorageNode>,
    /// Of the nodes that may still be put back.
    copies: BTreeMap<usize, StorageNode>,
    databases: [usize; 2],
    shown: [Shown; 2],
    turns_left: [usize; 2],
    has_stale_read: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Turn { leader: usize, side: Nodes, writes: bool },
    PutBack { node: usize, how: Return },
}

impl Scope {
    fn replaced(&self) -> Option<usize> {
        let is_replaced = |how| matches!(how, Return::AfterReplacement | Return::AfterWord);
        self.put_back.iter().find(|it| is_replaced(it.1)).map(|it| it.0)
    }

    fn bring_back(&self, latest: &StorageNode, copy: StorageNode, how: Return) -> StorageNode {
        let (last, latest_boot) = match how {
            Return::Rebooted => (None, REVOKED),
            Return::Overwritten => (Some(latest.local_mark()), latest.local_mark().boot),
            Return::AfterItsCopy => (Some(copy.local_mark()), BootNumber(100)),
            Return::AfterReplacement => (Some(copy.local_mark()), REVOKED),
            Return::AfterWord => (Some(copy.local_mark()), copy.local_mark().boot),
        };
        let memory = Memory { last, latest_boot, is_from_snapshot: false };
        match self.mutant {
            None => copy.restart(memory),
            Some(Mutant::RestartsAreNotDoubted) => copy,
            Some(Mutant::FoldersShareNoMemo) => {
                copy.restart(Memory { latest_boot: BootNumber(1), ..memory })
            }
        }
    }
}

impl Database {
    fn claim(mut state: VolumeState, epoch: u32, fleet: BTreeMap<String, Registration>) -> Self {
        state.epoch = Epoch(epoch);
        state.leader = Claimant { nonce: epoch.into(), ..Claimant::default() };
        let (now, away_grace) = (Instant::default(), Duration::from_secs(2));
        let policy = RepairPolicy { away_grace, ..RepairPolicy::default() };
        let leader = Leader::new(now, state, fleet, FanOut::Direct, policy, false);
        Self { leader, now, tails: None, shown: Shown::default() }
    }

    /// The turn ends early with a change of voters, so that its witnesses may be other nodes.
    fn take_turn(&mut self, nodes: &mut BTreeMap<usize, StorageNode>, writes: bool) {
        let earlier_round = self.leader.latest_round();
        self.shown.has_read = false;
        for _ in 0..TICKS_IN_A_TURN {
            self.now = self.now + TICK;
            if let Some(tails) = self.tails.take_if(|_| writes) {
                self.append(tails);
            }
            self.leader.tick(self.now);
            let batches = Vec::from_iter(nodes.values().flat_map(|it| it.disk.log.clone()));
            while let Some(action) = self.leader.poll_action() {
                match action {
                    Action::Send { to, frame } | Action::SendAside { to, frame } => {
                        let Some(node) = nodes.get_mut(&(to.0 as usize)) else { continue };
                        if let Some(reply) = node.handle(codec::decode(&frame).unwrap(), &batches) {
                            self.leader.handle_reply(self.now, reply);
                            self.leader.flush(self.now);
                        }
                    }
                    Action::Record(next) => {
                        let changes_voters = next.generation != self.leader.state().generation;
                        self.leader.handle_recorded(self.now);
                        if changes_voters {
                            return;
                        }
                    }
                    Action::Open { cut } => {
                        (self.shown.cut, self.tails) = (Some(cut.lsn), Some(cut))
                    }
                    Action::Durable(batch) => self.shown.commit = Some(batch.header.lsn),
                    Action::Confirmed { round, .. } => self.shown.has_read |= round > earlier_round,
                    Action::Deposed | Action::Refuted(_) | Action::Rivalled => {
                        self.shown.has_ended = true;
                        return;
                    }
                    Action::Adopted => {}
                }
            }
        }
    }

    fn append(&mut self, mut tails: Tails) {
        let VolumeState { epoch, layout, .. } = self.leader.state();
        let record = Record { page: PageId(0), change: &[0] };
        let batch = Batch::new(layout.geometry, &mut tails, Lsn::first(*epoch), &[record]);
        self.leader.append(self.now, batch);
    }
}

impl Rivals {
    /// A writer has opened the volume, and the successor has claimed it on a copy of the metadata.
    fn new(scope: Scope) -> Self {
        let start = |node| {
            (
                node as usize,
                StorageNode::start(Disk::default(), BootNumber(1), Continuity::default()),
            )
        };
        let mut nodes = BTreeMap::from_iter((0..scope.voters + scope.spares).map(start));
        let mut volume = new_volume(layout(scope.voters, scope.groups));
        // Smaller groups would make the volume grow at once.
        volume.layout.geometry.group_pages = 1 << 20;
        let mut first = Database::claim(volume, 1, registrations(scope.voters));
        while !first.shown.has_read {
            first.take_turn(&mut nodes, false);
        }
        let (copy, mut fleet) = (first.leader.state().clone(), registrations(nodes.len() as u64));
        if scope.is_claimed_anew {
            first = Database::claim(copy.clone(), 3, fleet.clone());
        } else {
            first.leader.handle_registrations(fleet.clone());
        }
        if let Some(node) = scope.replaced() {
            let stand_in = fleet.remove(&format!("store-{STAND_IN}")).unwrap();
            fleet.insert(format!("store-{node}"), stand_in);
        }
        let successor = Database::claim(copy, 2, fleet);
        let start = World {
            copies: scope.put_back.iter().map(|(node, _)| (*node, nodes[node].clone())).collect(),
            nodes: nodes.into_values().collect(),
            databases: [FIRST, SUCCESSOR],
            shown: [first.shown, successor.shown],
            turns_left: scope.turns,
            has_stale_read: false,
        };
        let databases = vec![Arc::new(first), Arc::new(successor)];
        Self { scope, start, turns: Mutex::new(Turns { databases, ..Turns::default() }) }
    }

    fn result_of(&self, turn: Turn) -> (Turn, Shown) {
        let mut turns = self.turns.lock().unwrap();
        if !turns.results.contains_key(&turn) {
            let before = turns.databases[turn.database].clone();
            drop(turns);
            let (mut after, mut nodes) = (Database::clone(&before), turn.nodes.clone());
            after.take_turn(&mut nodes, turn.writes);
            turns = self.turns.lock().unwrap();
            let database = turns.databases.len();
            turns.databases.push(Arc::new(after));
            turns.results.entry(turn.clone()).or_insert(Turn {
                database,
                nodes,
                writes: turn.writes,
            });
        }
        let result = turns.results[&turn].clone();
        let shown = turns.databases[result.database].shown;
        (result, shown)
    }
}

impl World {
    /// Whether the leader has opened the volume without a commit that the other has acknowledged.
    fn lacks_a_commit(&self, leader: usize) -> bool {
        let (own, other) = (self.shown[leader], self.shown[1 - leader]);
        own.cut.zip(other.commit).is_some_and(|(cut, commit)| cut != commit)
    }
}

impl Model for Rivals {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![self.start.clone()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for leader in [FIRST, SUCCESSOR] {
            if world.turns_left[leader] > 0 && !world.shown[leader].has_ended {
                for &side in self.scope.sides[leader] {
                    steps.push(Step::Turn { leader, side, writes: true });
                    let may_idle = leader == FIRST && world.databases[FIRST] == FIRST;
                    steps.extend(may_idle.then_some(Step::Turn { leader, side, writes: false }));
                }
            }
        }
        let copied = self.scope.put_back.iter().filter(|(node, _)| world.copies.contains_key(node));
        steps.extend(copied.map(|&(node, how)| Step::PutBack { node, how }));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Turn { leader, side, writes } => {
                let is_absent = |node| world.copies.contains_key(&node);
                let runs = |&node: &usize| match self.scope.replaced() {
                    Some(replaced) if node == replaced => !is_absent(replaced),
                    Some(replaced) if node == STAND_IN => {
                        leader == SUCCESSOR && is_absent(replaced)
                    }
                    _ => true,
                };
                let nodes =
                    bits(side).filter(runs).map(|node| (node, world.nodes[node].clone())).collect();
                let (result, shown) =
                    self.result_of(Turn { database: world.databases[leader], nodes, writes });
                (next.databases[leader], next.shown[leader]) = (result.database, shown);
                next.turns_left[leader] -= 1;
                next.has_stale_read |= shown.has_read && next.lacks_a_commit(leader);
                for (index, node) in result.nodes {
                    if let Some(copy) = next.copies.get_mut(&index).filter(|_| leader == FIRST) {
                        *copy = node.clone();
                    }
                    next.nodes[index] = node;
                }
            }
            Step::PutBack { node, how } => {
                let copy = next.copies.remove(&node)?;
                next.nodes[node] = self.scope.bring_back(&world.nodes[node], copy, how);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |model: &Self, world: &World| {
                // A new claimant comes after the successor, if it has that one's commit or there is none.
                let is_superseded = model.scope.is_claimed_anew && !world.lacks_a_commit(FIRST);
                (is_superseded || !world.lacks_a_commit(SUCCESSOR)) && !world.has_stale_read
            }),
            Property::sometimes("the first leader commits", |_, world: &World| {
                world.shown[FIRST].commit.is_some()
            }),
            Property::sometimes("the successor commits", |_, world: &World| {
                world.shown[SUCCESSOR].commit.is_some()
            }),
        ]
    }
}

fn explore(scope: Scope) -> impl Checker<Rivals> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = Rivals::new(scope).checker().threads(threads);
    let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let turns = checker.model().turns.lock().unwrap().results.len();
    println!("{} distinct states, from {turns} turns", checker.unique_state_count());
    checker
}

/// Checks the shipped rules, and that each of the `mutants` loses a commit in the same scope.
fn check(scope: Scope, mutants: &[Mutant]) {
    explore(scope).assert_properties();
    for &mutant in mutants {
        let loss = explore(Scope { mutant: Some(mutant), ..scope }).discovery(ONE_HISTORY);
        let steps = loss.unwrap_or_else(|| panic!("{mutant:?} loses no commit")).into_actions();
        println!("{mutant:?} loses a commit by {steps:?}");
    }
}

/// Nodes 0 and 1 tend to stay with the first leader, and 4 and 5 with the successor.
const ONE_GROUP: Scope = Scope {
    voters: 6,
    spares: 0,
    groups: 1,
    sides: [
        &[0b001111, 0b010111, 0b011111, 0b111111],
        &[0b001100, 0b110100, 0b110000, 0b111100, 0b111110],
    ],
    turns: [2, 2],
    is_claimed_anew: false,
    put_back: &[(2, Return::Rebooted), (3, Return::Rebooted)],
    mutant: None,
};

/// They may be put back at any step, even between their own reports and those of the others.
#[test]
fn two_old_disks_serve_only_one_of_two_leaders() {
    for is_claimed_anew in [false, true] {
        check(Scope { is_claimed_anew, ..ONE_GROUP }, &[Mutant::RestartsAreNotDoubted]);
    }
}

#[test]
fn a_folder_that_its_copy_has_stood_in_for_serves_no_deposed_writer() {
    let put_back = &[(2, Return::AfterItsCopy), (3, Return::Rebooted), (3, Return::Overwritten)];
    check(Scope { put_back, turns: [2, 1], ..ONE_GROUP }, &[Mutant::FoldersShareNoMemo]);
}

#[test]
fn new_voters_clear_no_doubt_of_the_witnesses_to_their_own_promotion() {
    let sides: [&[_]; 2] = [&[0b111001111, 0b111000111], &[0b111100]];
    check(Scope { spares: 3, sides, turns: [3, 1], ..ONE_GROUP }, &[Mutant::RestartsAreNotDoubted]);
}

const REPLACED: Scope = Scope {
    spares: 3,
    sides: [&[0b001111, 0b011111, 0b111001111], &[0b111000, 0b111111000]],
    turns: [2, 3],
    put_back: &[(2, Return::AfterReplacement), (3, Return::Rebooted)],
    ..ONE_GROUP
};

#[test]
fn a_disk_that_an_empty_folder_has_replaced_confirms_no_old_metadata() {
    check(REPLACED, &[Mutant::FoldersShareNoMemo]);
    // A new claimant does not need the memo, as the next test shows.
    check(Scope { is_claimed_anew: true, ..REPLACED }, &[Mutant::RestartsAreNotDoubted]);
}

#[test]
fn a_disk_that_was_written_off_while_stopped_gives_a_new_claimant_no_cut_on_old_metadata() {
    let put_back = &[(2, Return::AfterWord), (3, Return::Rebooted)];
    check(Scope { is_claimed_anew: true, put_back, ..REPLACED }, &[Mutant::RestartsAreNotDoubted]);
}

/// The successor hears the empty folder alone, and by its clock that still answers in its next turn.
#[test]
fn a_disk_that_returns_while_a_successors_clock_stands_still_is_not_taken_for_lost() {
    check(Scope { sides: [REPLACED.sides[FIRST], &[1 << STAND_IN, 0b111111000]], ..REPLACED }, &[]);
}
