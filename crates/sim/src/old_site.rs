//! The last act of some runs that have an archive: the whole site is put back to a copy from while the
//! load ran. Nothing on its disks shows that, so only the archive can keep the volume shut (R22).

use std::sync::Arc;

use ledgerline_protocol::History;
use ledgerline_protocol::status::Reason;
use ledgerline_simhost::{DiskImage, Rng};

use crate::cluster::{Node, World};
use crate::healing::PATIENCE;

const CHANCE: f64 = 0.3;

/// Every disk of the site at one moment, the metadata store's too.
pub(crate) struct OldSite {
    disks: Vec<(Node, DiskImage)>,
    history: History,
}

impl OldSite {
    /// Sometimes copies the site, and then waits for commits that the copy lacks.
    pub async fn maybe_copy(world: &World, rng: &mut Rng) -> Option<Self> {
        if world.archive.is_none() || !rng.chance(CHANCE) {
            return None;
        }
        let history = world.recorded()?.history.clone();
        let disks = world.all().into_iter().map(|node| (node.clone(), node.drive().image()));
        let copy = Self { disks: disks.collect(), history };
        // Batches that were under way may be whole in the copy, though they were not yet durable.
        let last_begun = world.referee().log.last_begun();
        world.within(PATIENCE, || world.referee().log.head() > last_begun).await.then_some(copy)
    }

    /// Starts the site on the copy, once the archive has every commit. The referee is not told that
    /// commits are lost, so any cut is a violation.
    pub async fn demand_veto(self, world: &Arc<World>) {
        // The referee could not tell a cut that has been forgotten from one that was taken back.
        if world.recorded().is_none_or(|state| state.history != self.history) {
            return;
        }
        world.all().iter().for_each(|node| node.power_off());
        self.disks.iter().for_each(|(node, image)| node.drive().restore(image));
        world.referee().forget_metadata();
        self.disks.iter().for_each(|(node, _)| world.boot(node));
        let is_vetoed = || {
            let blockage = world.leader().and_then(|it| it.status()?.fleet?.blockage);
            blockage.is_some_and(|it| matches!(it.reason, Reason::ArchiveAhead(_)))
        };
        let is_vetoed = world.within(PATIENCE, is_vetoed).await;
        ensure!(is_vetoed, CutKeepsCommits, "the archive does not veto: {}", world.describe());
        world.events.count("checked: vetoes of the archive");
    }
}
