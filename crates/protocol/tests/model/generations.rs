//! Changes of voters, on a metadata store that is restored or cloned at any step (R13).
//!
//! A claim may be made on any value that was ever written, with an epoch above all others, and every
//! write lands, as if each holder had a clone of its own. Each step reaches just the nodes that it needs,
//! since a node that hears more only refuses more. No node checks a layout's version or a durable point.

use std::collections::BTreeMap;

use ledgerline_host::Instant;
use ledgerline_protocol::layout::{COPIES, READ_QUORUM, Seat, Segment, WRITE_QUORUM};
use ledgerline_protocol::message::Report;
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::quorum::Quorum;
use ledgerline_protocol::recovery::{Facts, Recovery};
use ledgerline_protocol::roster::Roster;
use ledgerline_protocol::trust::generation::{Testimony, Voters, Witnesses};
use ledgerline_protocol::{Generation, Geometry, History, Layout, NodeId, SegmentId, View};
use stateright::{Checker, HasDiscoveries, Model, Property};

const ONE_HISTORY: &str = "P1, P3: every commit follows all that were acknowledged before it";
const AFTER_ANY_GRACE: Instant = Instant::from_nanos(60_000_000_000);
/// Two groups that share no node, and six spares for the first.
const NODES: usize = 3 * COPIES;
const SPARES: Nodes = 0b111111 << (2 * COPIES);
/// The voters of one group that a step may reach: none, either half, either half and one more, or five.
const SIDES: [Nodes; 7] = [0, 0b000111, 0b111000, 0b001111, 0b111100, 0b111110, 0b011111];
/// The seats of the first group that a change gives to spares.
const CHANGES: [Nodes; 3] = [0b000111, 0b111000, 0b001000];

/// A set of nodes, or of seats, as bits.
type Nodes = u32;

/// A rule that is left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutant {
    NodesRefuseNobody,
    NoNonce,
    SuccessorIgnoresFormerVoters,
    GrowthIsNotWitnessed,
    ThreeWitnessesSuffice,
    OneGroupSuffices,
}

#[derive(Clone, Copy, Default)]
struct Scope {
    groups: usize,
    holders: usize,
    /// There are two changes of voters at most. If this is set, each holder makes just one, and
    /// commits only to the first group.
    one_change_each: bool,
    /// The volume may gain the second group.
    grows: bool,
    /// These nodes may come back with an empty disk, and these with the disk that they began with.
    emptied: Nodes,
    put_back: Nodes,
    mutant: Option<Mutant>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    epoch: u8,
    /// The holders whose cuts it knows, as bits.
    cuts: u8,
    generation: Generation,
    /// The first commit. A second one ends the run, rightly or wrongly.
    has_commit: bool,
    is_gone: bool,
    is_old: bool,
}

/// The volume's value in a metadata store.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Value {
    cuts: u8,
    groups: Vec<[u8; COPIES]>,
    generation: Generation,
    former: Voters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Copying,
    Open,
}

/// The holder at index `i` has epoch `i`, and its claim has the nonce `i + 1`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Holder {
    value: Value,
    witnesses: Witnesses,
    phase: Phase,
    has_commit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; NODES],
    /// All that was ever written, while another claim may come.
    values: Vec<Value>,
    holders: Vec<Holder>,
    changes: usize,
    /// The group of the first commit.
    commit: Option<usize>,
    /// Whether the second commit followed the first.
    outcome: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    ClaimAndFence { value: usize, side: Nodes },
    Seat { holder: usize, seats: Nodes },
    Grow { holder: usize },
    Witness { holder: usize, side: Nodes },
    RecordCut { holder: usize, side: Nodes },
    Commit { holder: usize, group: usize, side: Nodes },
    Empty { node: usize },
    PutBack { node: usize },
}

fn members(set: Nodes) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

fn set_of(group: &[u8; COPIES]) -> Nodes {
    group.iter().map(|node| 1 << node).sum()
}

fn first_voters(group: usize) -> [u8; COPIES] {
    std::array::from_fn(|seat| (group * COPIES + seat) as u8)
}

fn layout(groups: &[[u8; COPIES]]) -> Layout {
    let seat = |node: u8| Seat {
        voter: Segment { id: SegmentId(node.into()), node: NodeId(node.into()) },
        newcomer: None,
    };
    Layout {
        geometry: Geometry { stripe_groups: 1, group_pages: 1 },
        version: 0,
        nodes: BTreeMap::new(),
        groups: groups.iter().map(|group| group.map(seat)).collect(),
        next_segment: SegmentId(0),
    }
}

impl World {
    /// Has the nodes of `side` serve the holder, or fails if one of them refuses.
    fn reach(&mut self, scope: &Scope, holder: usize, side: Nodes) -> Option<()> {
        let Value { cuts, mut generation, .. } = self.holders[holder].value;
        if scope.mutant == Some(Mutant::NoNonce) {
            generation.claim = if generation.number > 0 { u32::MAX } else { 0 };
        }
        let view = View { claim: holder as u32 + 1, generation, ..View::default() };
        for node in members(side) {
            let node = &mut self.nodes[node];
            let refuses = node.generation.refuses(view);
            let is_heeded = scope.mutant != Some(Mutant::NodesRefuseNobody);
            let is_fenced = node.epoch > holder as u8 || node.cuts & !cuts != 0;
            (!node.is_gone && !is_fenced && !(refuses && is_heeded)).then_some(())?;
            (node.epoch, node.cuts, node.generation) = (holder as u8, cuts, generation);
        }
        Some(())
    }

    /// Whether the shipped recovery makes a cut from the reports of `side`.
    fn suffices(&self, groups: &[[u8; COPIES]], side: Nodes) -> bool {
        let (layout, history, quorum) = (layout(groups), History::default(), Quorum::default());
        let mark = |(id, node): (u64, &Node)| {
            (NodeId(id), Mark { checked: !node.is_old, ..Mark::default() })
        };
        let roster = Roster::new(Instant::default(), &(0..).zip(&self.nodes).map(mark).collect());
        let facts = Facts { layout: &layout, history: &history, roster: &roster, quorum: &quorum };
        let mut recovery = Recovery::new(Instant::default(), true);
        members(side).for_each(|it| recovery.handle_report(NodeId(it as u64), Report::default()));
        recovery.advance(Instant::default(), facts);
        if recovery.cut().is_none() {
            recovery.advance(AFTER_ANY_GRACE, facts);
        }
        recovery.cut().is_some()
    }

    fn record(&mut self, holder: usize, value: Value) {
        if !self.values.contains(&value) {
            self.values.push(value.clone());
        }
        self.holders[holder].value = value;
    }

    fn change_voters(&mut self, holder: usize, groups: Vec<[u8; COPIES]>) {
        let Holder { value, witnesses, .. } = &mut self.holders[holder];
        let (generation, former) =
            witnesses.propose(holder as u32 + 1, &layout(&value.groups), &layout(&groups));
        *witnesses = Witnesses::new(generation, former.clone());
        let next = Value { cuts: value.cuts, groups, generation, former };
        self.record(holder, next);
        self.changes += 1;
    }

    fn witness(&mut self, scope: &Scope, holder: usize, side: Nodes) -> Option<()> {
        self.reach(scope, holder, side)?;
        let (nodes, Holder { value, witnesses, .. }) = (&self.nodes, &mut self.holders[holder]);
        members(side).for_each(|it| witnesses.handle_reply(NodeId(it as u64), 0, value.generation));
        witnesses.advance(|id, boot| match nodes[id.0 as usize] {
            Node { is_gone: true, .. } => Testimony::Gone,
            _ if boot.is_none() => Testimony::Silent,
            Node { is_old: true, .. } => Testimony::Doubtful,
            _ => Testimony::Proven,
        });
        let heard =
            |group: &[NodeId; COPIES]| group.iter().filter(|it| side >> it.0 & 1 == 1).count();
        let is_settled = match scope.mutant {
            Some(Mutant::ThreeWitnessesSuffice) => value.former.iter().all(|it| heard(it) >= 3),
            Some(Mutant::OneGroupSuffices) => value.former.iter().any(|it| heard(it) >= 4),
            _ => witnesses.is_settled(),
        };
        is_settled.then_some(())?;
        *witnesses = Witnesses::new(value.generation, Voters::new());
        let next = Value { former: Voters::new(), ..value.clone() };
        self.record(holder, next);
        Some(())
    }

    /// Gives the nodes of `side` the first commit, if the holder has it and they vote in its group.
    fn copy(&mut self, holder: usize, side: Nodes) {
        let Holder { value, has_commit, .. } = &self.holders[holder];
        let group = self.commit.filter(|_| *has_commit).and_then(|it| value.groups.get(it));
        members(group.map_or(0, set_of) & side).for_each(|it| self.nodes[it].has_commit = true);
    }

    fn take(&mut self, scope: &Scope, step: Step) -> Option<()> {
        match step {
            Step::ClaimAndFence { value, side } => {
                let value = self.values[value].clone();
                let former = match scope.mutant {
                    Some(Mutant::SuccessorIgnoresFormerVoters) => Voters::new(),
                    _ => value.former.clone(),
                };
                let witnesses = Witnesses::new(value.generation, former);
                self.suffices(&value.groups, side).then_some(())?;
                let has_commit = members(side).any(|it| self.nodes[it].has_commit);
                self.holders.push(Holder { value, witnesses, phase: Phase::Copying, has_commit });
                self.reach(scope, self.holders.len() - 1, side)?;
            }
            Step::Seat { holder, seats } => {
                let mut groups = self.holders[holder].value.groups.clone();
                let spares = 2 * COPIES + COPIES / 2 * self.changes;
                members(seats).zip(spares..).for_each(|(seat, it)| groups[0][seat] = it as u8);
                let newcomers = set_of(&groups[0]) & !set_of(&self.holders[holder].value.groups[0]);
                self.reach(scope, holder, newcomers)?;
                self.change_voters(holder, groups);
                self.copy(holder, newcomers);
            }
            Step::Grow { holder } => {
                let value = self.holders[holder].value.clone();
                let groups = vec![value.groups[0], first_voters(1)];
                match scope.mutant {
                    Some(Mutant::GrowthIsNotWitnessed) => {
                        self.record(holder, Value { groups, ..value })
                    }
                    _ => self.change_voters(holder, groups),
                }
            }
            Step::Witness { holder, side } => self.witness(scope, holder, side)?,
            Step::RecordCut { holder, side } => {
                self.reach(scope, holder, side)?;
                self.copy(holder, side);
                let value = self.holders[holder].value.clone();
                self.record(holder, Value { cuts: value.cuts | 1 << holder, ..value });
                self.holders[holder].phase = Phase::Open;
            }
            Step::Commit { holder, group, side } => {
                self.reach(scope, holder, side)?;
                if self.commit.is_some() {
                    self.outcome = Some(self.holders[holder].has_commit);
                } else {
                    (self.commit, self.holders[holder].has_commit) = (Some(group), true);
                    self.copy(holder, side);
                }
            }
            Step::Empty { node } => self.nodes[node] = Node { is_gone: true, ..Node::default() },
            // It reads the epoch when it starts, so no holder that is running counts on it.
            Step::PutBack { node } => {
                let epoch = self.holders.len() as u8;
                self.nodes[node] = Node { epoch, is_old: true, ..Node::default() };
            }
        }
        // So that states which differ only in what can no longer matter are one.
        self.values.sort_by_key(|it| {
            (it.cuts, it.generation.number, it.generation.claim, it.former.len())
        });
        if self.holders.len() == scope.holders {
            self.values.clear();
        }
        Some(())
    }
}

/// Each way to pick a side of every group, of which `is_wanted` takes the size.
fn sides(groups: &[[u8; COPIES]], is_wanted: impl Fn(usize) -> bool) -> Vec<Nodes> {
    groups.iter().fold(vec![0], |picked, group| {
        let wanted = SIDES.into_iter().filter(|side| is_wanted(side.count_ones() as usize));
        let own = wanted.map(|seats| members(seats).map(|seat| 1 << group[seat]).sum::<Nodes>());
        own.flat_map(|own| picked.iter().map(move |side| side | own)).collect()
    })
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (groups, generation) =
            ((0..self.groups).map(first_voters).collect(), Generation::default());
        let value = Value { cuts: 0, groups, generation, former: Voters::new() };
        let (witnesses, phase) = (Witnesses::default(), Phase::Open);
        let holders = vec![Holder { value: value.clone(), witnesses, phase, has_commit: false }];
        let nodes = [Node::default(); NODES];
        vec![World { nodes, values: vec![value], holders, changes: 0, commit: None, outcome: None }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.outcome.is_some() {
            return;
        }
        let has_old_disk = world.nodes.iter().any(|node| node.is_old);
        for (value, Value { groups, .. }) in world.values.iter().enumerate() {
            let sides = sides(groups, |size| size == READ_QUORUM || has_old_disk && size > 0);
            steps.extend(sides.into_iter().map(|side| Step::ClaimAndFence { value, side }));
        }
        let is_sound = |&node: &usize| !world.nodes[node].is_gone && !world.nodes[node].is_old;
        steps.extend(members(self.emptied).filter(is_sound).map(|node| Step::Empty { node }));
        steps.extend(members(self.put_back).filter(is_sound).map(|node| Step::PutBack { node }));
        let most = if has_old_disk { COPIES } else { WRITE_QUORUM };
        for (holder, Holder { value, witnesses, phase, .. }) in world.holders.iter().enumerate() {
            if !witnesses.is_settled() {
                let former = Vec::from_iter(value.former.iter().map(|it| it.map(|id| id.0 as u8)));
                let sides = sides(&former, |size| size <= most);
                steps.extend(sides.into_iter().map(|side| Step::Witness { holder, side }));
            } else {
                let has_had_its_turn =
                    self.one_change_each && value.generation.claim == holder as u32 + 1;
                if world.changes < 2 && !has_had_its_turn {
                    // The two halves mirror each other, so the first change need take only one.
                    let changes = &CHANGES
                        [..if self.one_change_each { 1 + world.changes } else { CHANGES.len() }];
                    steps.extend(changes.iter().map(|&seats| Step::Seat { holder, seats }));
                    let may_grow = self.grows && value.groups.len() == 1 && *phase == Phase::Open;
                    steps.extend(may_grow.then_some(Step::Grow { holder }));
                }
                let quorums = |groups| sides(groups, |size| size == WRITE_QUORUM).into_iter();
                if *phase == Phase::Copying {
                    steps.extend(
                        quorums(&value.groups).map(|side| Step::RecordCut { holder, side }),
                    );
                    continue;
                }
                let written = if self.one_change_each { 1 } else { value.groups.len() };
                for (group, voters) in value.groups.chunks(1).enumerate().take(written) {
                    steps.extend(quorums(voters).map(|side| Step::Commit { holder, group, side }));
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |_, world: &World| world.outcome != Some(false)),
            Property::sometimes("a successor keeps a commit on new voters", |_, world: &World| {
                let is_successor = |it: &Holder| it.phase == Phase::Open && it.has_commit;
                world.outcome == Some(true)
                    && members(SPARES).any(|node| world.nodes[node].has_commit)
                    && world.holders[1..].iter().any(is_successor)
            }),
        ]
    }
}

fn explore(scope: Scope) -> impl Checker<Scope> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = scope.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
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

#[test]
fn the_two_halves_of_one_group_never_both_go_on() {
    let scope = Scope { groups: 1, holders: 3, ..Scope::default() };
    check(scope, &[Mutant::ThreeWitnessesSuffice, Mutant::SuccessorIgnoresFormerVoters]);
}

#[test]
fn another_groups_voters_refuse_the_metadata_from_before_a_change() {
    let scope = Scope { groups: 2, holders: 2, ..Scope::default() };
    check(scope, &[Mutant::NodesRefuseNobody]);
}

#[test]
fn of_two_changes_that_copies_of_the_metadata_number_alike_only_one_counts() {
    check(
        Scope { groups: 2, holders: 3, one_change_each: true, ..Scope::default() },
        &[Mutant::NoNonce, Mutant::OneGroupSuffices],
    );
}

#[test]
fn the_metadata_from_before_the_volume_grew_is_refused() {
    let scope = Scope { groups: 1, holders: 2, grows: true, ..Scope::default() };
    check(scope, &[Mutant::GrowthIsNotWitnessed]);
}

#[test]
fn emptied_disks_stand_in_for_witnesses() {
    for groups in [1, 2] {
        let holders = 4 - groups;
        check(
            Scope { groups, holders, one_change_each: true, emptied: 0b001100, ..Scope::default() },
            &[],
        );
    }
}

#[test]
fn two_witnesses_on_old_disks_confirm_no_old_metadata() {
    check(
        Scope {
            groups: 1,
            holders: 3,
            one_change_each: true,
            put_back: 0b001100,
            ..Scope::default()
        },
        &[],
    );
}
