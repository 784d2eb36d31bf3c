//! Changes of voters, on a metadata store that is restored or cloned at any step (R13).
//!
//! A claim may be made on any value that was ever written, with an epoch above all others, and every
//! write lands, as if each leader had a clone of its own. Each step reaches just the nodes that it needs,
//! since a node that hears more only refuses more. No node checks a layout's version or a durable point.

use std::collections::BTreeMap;

use ledgerline_host::Instant;
use ledgerline_protocol::BootNumber;
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::roster::Roster;
use ledgerline_protocol::layout::{COPIES, Member, READ_QUORUM, Segment, WRITE_QUORUM};
use ledgerline_protocol::message::Report;
use ledgerline_protocol::metadata::Mark;
use ledgerline_protocol::recovery::{Facts, Recovery};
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
/// The members of the first group that a change gives to spares.
const CHANGES: [Nodes; 3] = [0b000111, 0b111000, 0b001000];

/// A set of nodes, or of a group's members, as bits.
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
    leaders: usize,
    /// There are two changes of voters at most. If this is set, each leader makes just one, and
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
    /// The leaders whose cuts it knows, as bits.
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

/// The leader at index `i` has epoch `i`, and its claim has the nonce `i + 1`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Leader {
    value: Value,
    witnesses: Witnesses,
    /// The groups from before its own change, while that lacks its witnesses.
    counted_too: Vec<[u8; COPIES]>,
    phase: Phase,
    has_commit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; NODES],
    /// All that was ever written, while another claim may come.
    values: Vec<Value>,
    leaders: Vec<Leader>,
    changes: usize,
    /// The group of the first commit.
    commit: Option<usize>,
    /// Whether the second commit followed the first.
    outcome: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    ClaimAndFence { value: usize, side: Nodes },
    Replace { leader: usize, members: Nodes },
    Grow { leader: usize },
    Witness { leader: usize, side: Nodes },
    RecordCut { leader: usize, side: Nodes },
    Commit { leader: usize, group: usize, side: Nodes },
    Empty { node: usize },
    PutBack { node: usize },
}

fn bits(set: Nodes) -> impl Iterator<Item = usize> {
    (0..NODES).filter(move |node| set >> node & 1 == 1)
}

fn set_of(group: &[u8; COPIES]) -> Nodes {
    group.iter().map(|node| 1 << node).sum()
}

fn first_voters(group: usize) -> [u8; COPIES] {
    std::array::from_fn(|member| (group * COPIES + member) as u8)
}

fn layout(groups: &[[u8; COPIES]]) -> Layout {
    let member = |node: u8| Member {
        voter: Segment { id: SegmentId(node.into()), node: NodeId(node.into()) },
        learner: None,
        standby: None,
    };
    Layout {
        geometry: Geometry { stripe_groups: 1, group_pages: 1, is_clone: false },
        version: 0,
        nodes: BTreeMap::new(),
        groups: groups.iter().map(|group| group.map(member)).collect(),
        next_segment: SegmentId(0),
    }
}

impl World {
    /// Has the nodes of `side` serve the leader, or fails if one of them refuses.
    fn reach(&mut self, scope: &Scope, leader: usize, side: Nodes) -> Option<()> {
        let Value { cuts, mut generation, .. } = self.leaders[leader].value;
        if scope.mutant == Some(Mutant::NoNonce) {
            generation.claim = if generation.number > 0 { u32::MAX } else { 0 };
        }
        let view = View { claim: leader as u32 + 1, generation, ..View::default() };
        for node in bits(side) {
            let node = &mut self.nodes[node];
            let refuses = node.generation.refuses(view);
            let is_heeded = scope.mutant != Some(Mutant::NodesRefuseNobody);
            let is_fenced = node.epoch > leader as u8 || node.cuts & !cuts != 0;
            if node.is_gone || is_fenced || refuses && is_heeded {
                return None;
            }
            (node.epoch, node.cuts, node.generation) = (leader as u8, cuts, generation);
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
        bits(side).for_each(|it| recovery.handle_report(NodeId(it as u64), Report::default()));
        recovery.advance(Instant::default(), facts);
        if recovery.cut().is_none() {
            recovery.advance(AFTER_ANY_GRACE, facts);
        }
        recovery.cut().is_some()
    }

    fn record(&mut self, leader: usize, value: Value) {
        if !self.values.contains(&value) {
            self.values.push(value.clone());
        }
        self.leaders[leader].value = value;
    }

    fn change_voters(&mut self, leader: usize, groups: Vec<[u8; COPIES]>) {
        let Leader { value, witnesses, counted_too, .. } = &mut self.leaders[leader];
        *counted_too = value.groups.clone();
        let (generation, former) =
            witnesses.propose(leader as u32 + 1, &layout(&value.groups), &layout(&groups));
        *witnesses = Witnesses::new(generation, former.clone());
        let next = Value { cuts: value.cuts, groups, generation, former };
        self.record(leader, next);
        self.changes += 1;
    }

    fn witness(&mut self, scope: &Scope, leader: usize, side: Nodes) -> Option<()> {
        self.reach(scope, leader, side)?;
        let (nodes, Leader { value, witnesses, phase, .. }) =
            (&self.nodes, &mut self.leaders[leader]);
        bits(side).for_each(|it| {
            witnesses.handle_reply(NodeId(it as u64), BootNumber(0), value.generation)
        });
        let is_inherited = value.generation.claim != leader as u32 + 1;
        let missing =
            witnesses.missing(*phase == Phase::Open, |id, boot| match nodes[id.0 as usize] {
                Node { is_gone: true, .. } => Testimony::Gone,
                _ if boot.is_none() => Testimony::Silent,
                Node { is_old: true, .. } if is_inherited => Testimony::Doubtful,
                _ => Testimony::Proven,
            });
        if missing.is_none() {
            witnesses.settle();
        }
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
        self.record(leader, next);
        self.leaders[leader].counted_too.clear();
        Some(())
    }

    /// Gives the nodes of `side` the first commit, if the leader has it and they vote in its group.
    fn copy(&mut self, leader: usize, side: Nodes) {
        let Leader { value, has_commit, .. } = &self.leaders[leader];
        let group = self.commit.filter(|_| *has_commit).and_then(|it| value.groups.get(it));
        bits(group.map_or(0, set_of) & side).for_each(|it| self.nodes[it].has_commit = true);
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
                let has_commit = bits(side).any(|it| self.nodes[it].has_commit);
                self.leaders.push(Leader {
                    value,
                    witnesses,
                    counted_too: Vec::new(),
                    phase: Phase::Copying,
                    has_commit,
                });
                self.reach(scope, self.leaders.len() - 1, side)?;
            }
            Step::Replace { leader, members } => {
                let mut groups = self.leaders[leader].value.groups.clone();
                let spares = 2 * COPIES + COPIES / 2 * self.changes;
                bits(members).zip(spares..).for_each(|(member, it)| groups[0][member] = it as u8);
                let learners = set_of(&groups[0]) & !set_of(&self.leaders[leader].value.groups[0]);
                self.reach(scope, leader, learners)?;
                self.change_voters(leader, groups);
                self.copy(leader, learners);
            }
            Step::Grow { leader } => {
                let value = self.leaders[leader].value.clone();
                let groups = vec![value.groups[0], first_voters(1)];
                match scope.mutant {
                    Some(Mutant::GrowthIsNotWitnessed) => {
                        self.record(leader, Value { groups, ..value })
                    }
                    _ => self.change_voters(leader, groups),
                }
            }
            Step::Witness { leader, side } => self.witness(scope, leader, side)?,
            Step::RecordCut { leader, side } => {
                self.reach(scope, leader, side)?;
                self.copy(leader, side);
                let value = self.leaders[leader].value.clone();
                self.record(leader, Value { cuts: value.cuts | 1 << leader, ..value });
                self.leaders[leader].phase = Phase::Open;
            }
            Step::Commit { leader, group, side } => {
                self.reach(scope, leader, side)?;
                if self.commit.is_some() {
                    self.outcome = Some(self.leaders[leader].has_commit);
                } else {
                    (self.commit, self.leaders[leader].has_commit) = (Some(group), true);
                    bits(side).for_each(|it| self.nodes[it].has_commit = true);
                }
            }
            Step::Empty { node } => self.nodes[node] = Node { is_gone: true, ..Node::default() },
            // It reads the epoch when it starts, so no leader that is running counts on it.
            Step::PutBack { node } => {
                let epoch = self.leaders.len() as u8;
                self.nodes[node] = Node { epoch, is_old: true, ..Node::default() };
            }
        }
        // So that states which differ only in what can no longer matter are one.
        self.values.sort_by_key(|it| {
            (it.cuts, it.generation.number, it.generation.claim, it.former.len())
        });
        if self.leaders.len() == scope.leaders {
            self.values.clear();
        }
        Some(())
    }
}

/// Each way to pick a side of every group, of which `is_wanted` takes the size.
fn sides(groups: &[[u8; COPIES]], is_wanted: impl Fn(usize) -> bool) -> Vec<Nodes> {
    groups.iter().fold(vec![0], |picked, group| {
        let wanted = SIDES.into_iter().filter(|side| is_wanted(side.count_ones() as usize));
        let own =
            wanted.map(|members| bits(members).map(|member| 1 << group[member]).sum::<Nodes>());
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
        let leaders = vec![Leader {
            value: value.clone(),
            witnesses,
            counted_too: Vec::new(),
            phase,
            has_commit: false,
        }];
        let nodes = [Node::default(); NODES];
        vec![World { nodes, values: vec![value], leaders, changes: 0, commit: None, outcome: None }]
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
        steps.extend(bits(self.emptied).filter(is_sound).map(|node| Step::Empty { node }));
        steps.extend(bits(self.put_back).filter(is_sound).map(|node| Step::PutBack { node }));
        let most = if has_old_disk { COPIES } else { WRITE_QUORUM };
        for (leader, Leader { value, witnesses, counted_too, phase, .. }) in
            world.leaders.iter().enumerate()
        {
            let quorums = |groups| sides(groups, |size| size == WRITE_QUORUM).into_iter();
            if !witnesses.is_settled() {
                let former = Vec::from_iter(value.former.iter().map(|it| it.map(|id| id.0 as u8)));
                let sides = sides(&former, |size| size <= most);
                steps.extend(sides.into_iter().map(|side| Step::Witness { leader, side }));
                if *phase == Phase::Open {
                    for old in quorums(&counted_too[..1]) {
                        let both = quorums(&value.groups[..1]).map(|new| old | new);
                        steps.extend(both.map(|side| Step::Commit { leader, group: 0, side }));
                    }
                }
            } else {
                let has_had_its_turn =
                    self.one_change_each && value.generation.claim == leader as u32 + 1;
                if world.changes < 2 && !has_had_its_turn {
                    // The two halves mirror each other, so the first change need take only one.
                    let changes = &CHANGES
                        [..if self.one_change_each { 1 + world.changes } else { CHANGES.len() }];
                    steps.extend(changes.iter().map(|&members| Step::Replace { leader, members }));
                    let may_grow = self.grows && value.groups.len() == 1 && *phase == Phase::Open;
                    steps.extend(may_grow.then_some(Step::Grow { leader }));
                }
                if *phase == Phase::Copying {
                    steps.extend(
                        quorums(&value.groups).map(|side| Step::RecordCut { leader, side }),
                    );
                    continue;
                }
                let written = if self.one_change_each { 1 } else { value.groups.len() };
                for (group, voters) in value.groups.chunks(1).enumerate().take(written) {
                    steps.extend(quorums(voters).map(|side| Step::Commit { leader, group, side }));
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
                let is_successor = |it: &Leader| it.phase == Phase::Open && it.has_commit;
                world.outcome == Some(true)
                    && bits(SPARES).any(|node| world.nodes[node].has_commit)
                    && world.leaders[1..].iter().any(is_successor)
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
    let scope = Scope { groups: 1, leaders: 3, ..Scope::default() };
    check(scope, &[Mutant::ThreeWitnessesSuffice, Mutant::SuccessorIgnoresFormerVoters]);
}

#[test]
fn another_groups_voters_refuse_the_metadata_from_before_a_change() {
    let scope = Scope { groups: 2, leaders: 2, ..Scope::default() };
    check(scope, &[Mutant::NodesRefuseNobody]);
}

#[test]
fn of_two_changes_that_copies_of_the_metadata_number_alike_only_one_counts() {
    check(
        Scope { groups: 2, leaders: 3, one_change_each: true, ..Scope::default() },
        &[Mutant::NoNonce, Mutant::OneGroupSuffices],
    );
}

#[test]
fn the_metadata_from_before_the_volume_grew_is_refused() {
    let scope = Scope { groups: 1, leaders: 2, grows: true, ..Scope::default() };
    check(scope, &[Mutant::GrowthIsNotWitnessed]);
}

#[test]
fn a_writers_change_needs_only_one_group_though_a_witness_is_put_back() {
    let scope = Scope { groups: 2, leaders: 2, one_change_each: true, ..Scope::default() };
    check(Scope { put_back: 0b001000, ..scope }, &[]);
}

#[test]
fn emptied_disks_stand_in_for_witnesses() {
    for groups in [1, 2] {
        let leaders = 4 - groups;
        check(
            Scope { groups, leaders, one_change_each: true, emptied: 0b001100, ..Scope::default() },
            &[],
        );
    }
}

#[test]
fn two_witnesses_on_old_disks_confirm_no_old_metadata() {
    check(
        Scope {
            groups: 1,
            leaders: 3,
            one_change_each: true,
            put_back: 0b001100,
            ..Scope::default()
        },
        &[],
    );
}
