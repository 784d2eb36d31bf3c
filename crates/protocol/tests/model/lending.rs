//! Lending a zone's two seats to the other zones and taking them back, one or both at a time (R8).
//!
//! The shipped `Quorum` and `Changes` decide. Any node may stop for good, and so may the metadata store, since
//! no step is forced. In every state, each zone is lost in turn together with each node.

use std::collections::BTreeMap;

use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::commit::quorum::Quorum;
use ledgerline_protocol::fleet::membership::Changes;
use ledgerline_protocol::layout::{COPIES, Member, Node, Segment, WRITE_QUORUM};
use ledgerline_protocol::message::Progress;
use ledgerline_protocol::trust::generation::{Testimony, Voters, missing_witnesses};
use ledgerline_protocol::{Geometry, Layout, NodeId, SegmentId};
use stateright::{Checker, Model, Property};

const GROUP: GroupId = GroupId(0);
const BATCHES: u8 = 2;
/// The nodes are `a1 a2 b1 b2 c1 c2 b3 c3`. The last two take the seats of the first two.
const ZONE_OF: [u8; 8] = [0, 0, 1, 1, 2, 2, 1, 2];

const SURVIVES: &str = "P1: a commit outlives any zone and any node, on a recorded voter";
const IS_FOUND: &str = "P3: any three recorded voters have every commit";
const NEEDS_STORE: &str = "without the store, two whole zones that are up cannot commit";

/// Which of zone a's two seats are meant, as bits.
type Seats = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Change {
    None,
    Joint { seats: Seats, target: u8 },
    Proposed { seats: Seats, target: u8, has_landed: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct World {
    complete: [u8; 8],
    durable: u8,
    /// The lent seats in the layout that the writer counts by.
    lent: Seats,
    change: Change,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Store(usize),
    Acknowledge,
    Begin(Seats),
    Advance,
    /// The change is given up, or a successor goes on from what the store has.
    Forget,
}

#[derive(Clone, Copy)]
struct Scope {
    /// The shipped code is told that each node has a zone of its own, and so counts any four.
    hides_zones: bool,
}

fn voters(lent: Seats) -> [usize; COPIES] {
    std::array::from_fn(|seat| if seat < 2 && lent >> seat & 1 == 1 { COPIES + seat } else { seat })
}

fn segment(node: usize) -> Segment {
    Segment { id: SegmentId(node as u32), node: NodeId(node as u64) }
}

fn tails(batch: u8) -> Tails {
    Tails { lsn: Lsn(batch.into()), groups: vec![Lsn(batch.into())] }
}

impl World {
    fn recorded(&self) -> Seats {
        match self.change {
            Change::Proposed { seats, has_landed: true, .. } => self.lent ^ seats,
            _ => self.lent,
        }
    }

    fn holders(&self) -> impl Iterator<Item = usize> {
        voters(self.recorded()).into_iter().filter(|&node| self.complete[node] >= self.durable)
    }
}

impl Scope {
    /// Returns the writer's count, and whether it would record its change.
    fn mind(&self, world: &World) -> (Quorum, bool) {
        let (seats, target) = match world.change {
            Change::None => (0, 0),
            Change::Joint { seats, target } | Change::Proposed { seats, target, .. } => {
                (seats, target)
            }
        };
        let (old, new) = (voters(world.lent), voters(world.lent ^ seats));
        let member = |seat: usize| Member {
            learner: (new[seat] != old[seat]).then(|| segment(new[seat])),
            ..Member::new(segment(old[seat]))
        };
        let node = |node: usize| {
            let zone = if self.hides_zones { node as u8 } else { ZONE_OF[node] }.to_string();
            (
                segment(node).node,
                Node { name: String::new(), zone, address: String::new(), lane: 0 },
            )
        };
        let mut layout = Layout {
            geometry: Geometry { stripe_groups: 1, group_pages: 1 },
            version: 0,
            nodes: BTreeMap::from_iter((0..ZONE_OF.len()).map(node)),
            groups: vec![std::array::from_fn(member)],
            next_segment: SegmentId(0),
        };
        let mut quorum = Quorum::default();
        quorum.set_layout(&layout);
        for (node, &complete) in world.complete.iter().enumerate() {
            let Segment { id, node } = segment(node);
            quorum.handle_progress(node, Progress { segment: id, complete: Lsn(complete.into()) });
        }
        let now = Instant::default();
        Changes::default().advance(
            now,
            &mut layout,
            &mut quorum,
            &tails(target),
            &tails(0),
            |_| false,
        );
        (quorum, layout.groups[0].map(|member| member.voter) == new.map(segment))
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { complete: [0; 8], durable: 0, lent: 0, change: Change::None }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend((0..ZONE_OF.len()).map(Step::Store).chain((1..4).map(Step::Begin)));
        steps.extend([Step::Acknowledge, Step::Advance, Step::Forget]);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        match (step, world.change) {
            (Step::Store(node), _) => next.complete[node] = BATCHES.min(world.complete[node] + 1),
            (Step::Acknowledge, _) => {
                next.durable +=
                    u8::from(self.mind(world).0.holds(GROUP, Lsn(u64::from(world.durable) + 1)));
            }
            (Step::Begin(seats), Change::None) => {
                next.change = Change::Joint { seats, target: world.durable }
            }
            (Step::Advance, Change::Joint { seats, target }) if self.mind(world).1 => {
                next.change = Change::Proposed { seats, target, has_landed: false };
            }
            (Step::Advance, Change::Proposed { seats, target, .. }) => {
                next.change = Change::Proposed { seats, target, has_landed: true };
            }
            (Step::Forget, _) => (next.lent, next.change) = (world.recorded(), Change::None),
            _ => return None,
        }
        // The two nodes that always vote in a zone are interchangeable.
        next.complete[2..4].sort_unstable();
        next.complete[4..6].sort_unstable();
        Some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVES, |_, world: &World| {
                (0..3).all(|zone| world.holders().filter(|&node| ZONE_OF[node] != zone).count() > 1)
            }),
            Property::always(IS_FOUND, |_, world: &World| world.holders().count() >= WRITE_QUORUM),
            Property::sometimes("seats return to nodes that are behind", |_, world: &World| {
                let is_back = world.lent == 0b11 && world.recorded() == 0;
                is_back && world.durable == BATCHES && world.complete[..2] == [0, 0]
            }),
            // This is the price of lending. With two voters in each zone, it cannot happen.
            Property::sometimes(NEEDS_STORE, |scope: &Self, world: &World| {
                let complete = ZONE_OF.map(|zone| if zone == 1 { 0 } else { BATCHES });
                !scope.mind(&World { complete, ..*world }).0.holds(GROUP, Lsn(BATCHES.into()))
            }),
        ]
    }
}

#[test]
fn lent_seats_lose_no_commit_at_any_step_but_taking_them_back_needs_the_store() {
    let checker = Scope { hides_zones: false }.checker().spawn_bfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
    println!("{NEEDS_STORE}: {:?}", checker.discovery(NEEDS_STORE).unwrap().into_actions());
}

#[test]
fn counting_any_four_lets_a_zone_and_a_node_destroy_a_commit() {
    let checker = Scope { hides_zones: true }.checker().spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(SURVIVES).into_actions());
    checker.assert_no_discovery(IS_FOUND);
}

#[test]
fn seats_can_return_after_another_zone_fails_only_if_some_group_has_lent_none() {
    let group = |lent| voters(lent).map(|node| segment(node).node);
    for lost in [1, 2] {
        let testimony = |node: NodeId| match ZONE_OF[node.0 as usize] == lost {
            true => Testimony::Silent,
            false => Testimony::Proven,
        };
        assert!(missing_witnesses(&Voters::from([group(0b11)]), testimony).is_some());
        assert!(missing_witnesses(&Voters::from([group(0b11), group(0)]), testimony).is_none());
    }
}
