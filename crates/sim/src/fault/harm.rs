//! Keeps the destruction of data within what is promised: a zone and one more node (P1), of which
//! only one disk is rolled back by less than its mark's age (the stated limit of R9). A harmed disk
//! stops counting once it holds no segment and its node has started on another: until then it could
//! be given new segments.

use std::collections::BTreeSet;

use ledgerline_protocol::NodeId;

use crate::cluster::{Node, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// The node, or anyone who knows its mark, can tell.
    Evident,
    /// It may look like a disk that never had the data.
    Stealthy,
}

#[derive(Default)]
pub struct Harm(Vec<(Node, NodeId, Loss)>);

impl Harm {
    /// Records the harm and returns true, if the promises allow it.
    pub fn allow(&mut self, world: &World, nodes: &[Node], loss: Loss) -> bool {
        let unrepaired = self.unrepaired(world);
        let stealthy_elsewhere =
            unrepaired.iter().any(|(node, loss)| *loss == Loss::Stealthy && !nodes.contains(node));
        if !self.tolerates(world, nodes) || loss == Loss::Stealthy && stealthy_elsewhere {
            return false;
        }
        let referee = world.referee();
        for node in nodes {
            self.0.extend(
                referee.disks_of(node.name()).iter().map(|&disk| (node.clone(), disk, loss)),
            );
        }
        true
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
        let placed: BTreeSet<NodeId> =
            members.flat_map(|member| member.segments()).map(|segment| segment.node).collect();
        let harmed = self.0.iter().filter(|(node, disk, _)| {
            placed.contains(disk) || referee.disks_of(node.name()).last() == Some(disk)
        });
        harmed.map(|(node, _, loss)| (node.clone(), *loss)).collect()
    }
}
