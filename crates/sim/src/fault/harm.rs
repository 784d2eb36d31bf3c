//! Keeps the destruction of data within what is promised: a zone and one more node (P1). Beside a machine
//! that is put back with its memory, only one more disk may go back unseen (the limit of R9). A harmed disk
//! stops counting once its replacement is witnessed (R13), and its node has started on another: until then
//! it could be given new segments.

use std::collections::BTreeSet;

use ledgerline_protocol::NodeId;

use crate::cluster::{Node, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The node can tell.
    Evident,
    /// Anyone who knows its mark can tell.
    Marked,
    /// It may look like a disk that never had the data.
    Stealthy,
    /// It may not even look restarted, so nothing but its mark can tell.
    Unbooted,
}

/// Beside a machine that has not booted, and in the first editions always.
const MOST_STEALTHY: usize = 2;

#[derive(Default)]
pub struct Harm {
    done: Vec<(Node, NodeId, Loss)>,
    /// Old metadata has been put back, so no mark can be relied on.
    marks_are_old: bool,
    /// The node whose disk an operator is declaring sound, which must stay true until that has landed.
    pub vouching_for: Option<Node>,
}

impl Harm {
    /// Records the harm and returns true, if the promises allow it.
    pub fn allow(&mut self, world: &World, nodes: &[Node], loss: Loss) -> bool {
        let mut all = self.unrepaired(world);
        all.extend(nodes.iter().map(|node| (node.clone(), loss)));
        if !self.tolerates(world, nodes)
            || !can_be_noticed(world, &all, self.marks_are_old)
            || self.vouching_for.as_ref().is_some_and(|node| nodes.contains(node))
        {
            return false;
        }
        let referee = world.referee();
        for node in nodes {
            self.done.extend(
                referee.disks_of(node.name()).iter().map(|&disk| (node.clone(), disk, loss)),
            );
        }
        true
    }

    /// The same for an old copy of the metadata.
    pub fn allow_old_marks(&mut self, world: &World) -> bool {
        let is_allowed = can_be_noticed(world, &self.unrepaired(world), true);
        self.marks_are_old |= is_allowed;
        world.referee().metadata_is_old |= is_allowed;
        is_allowed
    }

    /// Whether `nodes` and those already harmed are within a zone and a node.
    pub fn tolerates(&self, world: &World, nodes: &[Node]) -> bool {
        let harmed = self.unrepaired(world).into_iter().map(|(node, _)| node);
        let all: BTreeSet<_> =
            harmed.chain(nodes.iter().cloned()).map(|node| (node.id(), node.zone())).collect();
        (0..3).any(|lost_zone| all.iter().filter(|(_, zone)| *zone != lost_zone).count() <= 1)
    }

    pub fn is_harmed(&self, world: &World, node: &Node) -> bool {
        self.unrepaired(world).iter().any(|(harmed, _)| harmed == node)
    }

    fn unrepaired(&self, world: &World) -> Vec<(Node, Loss)> {
        let referee = world.referee();
        let members = referee.possible_layouts().flat_map(|layout| layout.groups.iter().flatten());
        let placed = members.flat_map(|member| member.segments()).map(|segment| segment.node);
        let unwitnessed = referee.former_voters().filter(|_| !world.plan.is_strict);
        let placed: BTreeSet<NodeId> = placed.chain(unwitnessed).collect();
        let harmed = self.done.iter().filter(|(node, disk, _)| {
            placed.contains(disk) || referee.disks_of(node.name()).last() == Some(disk)
        });
        harmed.map(|(node, _, loss)| (node.clone(), *loss)).collect()
    }
}

fn can_be_noticed(world: &World, harm: &[(Node, Loss)], marks_are_old: bool) -> bool {
    let is_stealthy = |loss| match loss {
        Loss::Evident => false,
        Loss::Marked => marks_are_old,
        Loss::Stealthy | Loss::Unbooted => true,
    };
    let stealthy = harm.iter().filter(|(_, loss)| is_stealthy(*loss)).map(|(node, _)| node.id());
    let needs_marks = harm.iter().any(|(_, loss)| *loss == Loss::Unbooted);
    let is_limited = needs_marks || world.plan.edition < 3;
    (!is_limited || BTreeSet::from_iter(stealthy).len() <= MOST_STEALTHY)
        && !(needs_marks && marks_are_old)
}
