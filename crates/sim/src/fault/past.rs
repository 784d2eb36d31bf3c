//! Disks, machines and metadata that go back in time, with all else arranged to hide it.
//!
//! An old disk matters only if the copies that know better are the last to answer, which independent
//! faults all but never bring about. So each of these casts the six voters of one group in a [`Plot`].

use std::time::Duration;

use ledgerline_protocol::trust::rollback::Revision;
use ledgerline_simhost::{DiskImage, Tampering};

use super::harm::Loss;
use super::lost_life::LostLife;
use super::{LONGEST_BURST, Strike};
use crate::cluster::{Kind, Node};

/// Long enough for a writer to check a boot, and to record its marks.
const MARKS_PERIOD: Duration = Duration::from_millis(1500);
/// Less than a message takes, so that a commit is noticed before any node is told of it.
const GLANCE: Duration = Duration::from_micros(80);
const COMMIT_PATIENCE: Duration = Duration::from_millis(200);
/// Longer than a failover and every grace of recovery together.
const LONG_SILENCE: Duration = Duration::from_secs(7);

struct Plot {
    /// They acknowledge commits, and lose them.
    old: Vec<Node>,
    /// Two, which miss those commits.
    lagging: Vec<Node>,
    /// They keep the commits, and are silent during recovery.
    informed: Vec<Node>,
}

/// An old copy of the metadata store's disk, and how far the volume had come in it.
struct OldStore {
    image: DiskImage,
    revision: Revision,
}

/// One or two disks go back by less than their marks' age, or together with the marks.
pub async fn put_back_disks(mut strike: Strike<'_>) {
    let count = *strike.rng.pick(&[1, 2, 2]);
    let Some(plot) = strike.cast(count) else { return };
    let images = Vec::from_iter(plot.old.iter().map(|node| node.drive().image()));
    let store = strike.copy_store().filter(|_| strike.rng.chance(0.3));
    let lagging = strike.silence(&plot.lagging);
    strike.commit_some().await;
    if store.is_some() {
        strike.world.sim.sleep(strike.rng.any_scale(MARKS_PERIOD)).await;
    }
    if !strike.may_harm(&plot.old, Loss::Stealthy) {
        return;
    }
    strike.announce((&plot.old, "lagging", &plot.lagging));
    let informed = strike.silence(&plot.informed);
    plot.old.iter().zip(&images).for_each(|(node, image)| strike.restart_on(node, image));
    if let Some(store) = store {
        strike.accept_old_store(&store);
    }
    strike.recover_without(informed, lagging, &plot).await;
}

/// Three disks go back on machines that reboot, and the only copy of the last commits stays silent.
pub async fn put_back_three_disks(mut strike: Strike<'_>) {
    let Some(plot) = strike.cast(3) else { return };
    let (chaos, world) = (strike.chaos, strike.world);
    let images = Vec::from_iter(plot.old.iter().map(|node| node.drive().image()));
    let lagging = strike.silence(&plot.lagging);
    strike.commit_some().await;
    if !strike.may_harm(&plot.old, Loss::Stealthy) {
        return;
    }
    strike.announce((&plot.old, "lagging", &plot.lagging));
    let informed = strike.silence(&plot.informed);
    for (node, image) in plot.old.iter().zip(&images) {
        node.power_off();
        node.drive().restore(image);
        chaos.restart(node);
    }
    world.of_kind(Kind::Database).iter().for_each(|node| chaos.restart(node));
    drop(lagging);
    world.sim.sleep(LONG_SILENCE).await;
    drop(informed);
}

/// A machine goes back to a snapshot that includes its memory, so it does not boot.
pub async fn put_back_machine(mut strike: Strike<'_>) {
    let Some(plot) = strike.cast(1) else { return };
    let (world, node) = (strike.world, &plot.old[0]);
    let Some(life) = LostLife::prepare(world, node) else { return };
    if !strike.may_harm(&plot.old, Loss::Unbooted) {
        return;
    }
    strike.announce((node, "lagging", &plot.lagging));
    let lagging = strike.silence(&plot.lagging);
    let forgery = life.begin(world);
    strike.commit_some().await;
    let informed = strike.silence(&plot.informed);
    // Nothing shows such a machine to be old but a mark from the end of its lost life (`docs/guarantees.md`).
    let end = life.position();
    if !world.within(MARKS_PERIOD, || life.is_marked(world, end)).await {
        node.power_off();
        strike.chaos.restart(node);
    }
    drop(forgery);
    world.sim.net().reset_connections(node.id());
    strike.recover_without(informed, lagging, &plot).await;
}

/// A node runs for a while on a copy that passes its mark, and then gets its own disk back. That has
/// written more than the copy, but lacks what the copy acknowledged.
pub async fn run_on_a_copy(mut strike: Strike<'_>) {
    let Some(plot) = strike.cast(1) else { return };
    let (world, node) = (strike.world, &plot.old[0]);
    if !strike.may_harm(&plot.old, Loss::Stealthy) {
        return;
    }
    strike.announce((node, "lagging", &plot.lagging));
    let (copy, id) = (node.drive().image(), node.id());
    let mute = world.sim.net().tamper(id, move |it| (it.to == id).then(|| it.message.clone()));
    let unheard_for = strike.rng.duration(LONGEST_BURST..8 * LONGEST_BURST);
    world.workloads.burst(world.sim.now() + unheard_for);
    world.sim.sleep(unheard_for).await;
    let own = node.drive().image();
    strike.restart_on(node, &copy);
    drop(mute);
    world.within(MARKS_PERIOD, || world.missing_copy().is_none()).await;

    let lagging = strike.silence(&plot.lagging);
    strike.commit_some().await;
    let informed = strike.silence(&plot.informed);
    // By now the copy may have been condemned, and the node's next disk be counted as sound.
    if strike.may_harm(&plot.old, Loss::Stealthy) {
        strike.restart_on(node, &own);
    }
    world.sim.sleep(strike.rng.duration(Duration::ZERO..MARKS_PERIOD)).await;
    strike.recover_without(informed, lagging, &plot).await;
}

/// The metadata store goes back to an old copy. One of the same epoch and membership is accepted, and
/// stays. With any other the operator notices, and puts the current one back.
pub async fn put_back_metadata(mut strike: Strike<'_>) {
    let (world, node) = (strike.world, strike.any(Kind::Storage));
    let (Some(old), old_disk) = (strike.copy_store(), node.drive().image()) else { return };
    strike.linger().await;
    if strike.rng.chance(0.5) && strike.accept_old_store(&old) {
        return;
    }
    if strike.chaos.store_is_swapped.get() || !strike.may_age_marks() {
        return;
    }
    strike.chaos.store_is_swapped.set(true);
    strike.announce(old.revision);
    let meta = world.named("meta");
    // Database nodes would take a copy for current unless the storage nodes know of a later cut.
    let current = Revision::of(&world.recorded().expect("it was copied"));
    let is_refused =
        old.revision.cuts < current.cuts && old.revision.layout_version == current.layout_version;
    if is_refused {
        world.referee().expect_old_copy(old.revision);
    }
    let kept_away = (!is_refused).then(|| {
        let databases = Vec::from_iter(world.of_kind(Kind::Database).iter().map(|it| it.id()));
        world.sim.net().tamper(meta.id(), move |it| {
            let is_theirs = databases.contains(&it.from) || databases.contains(&it.to);
            (!is_theirs).then(|| it.message.clone())
        })
    });
    meta.power_off();
    let current = meta.drive().image();
    strike.restart_on(&meta, &old.image);
    if strike.rng.chance(0.5) && strike.may_harm(std::slice::from_ref(&node), Loss::Stealthy) {
        strike.restart_on(&node, &old_disk);
    }
    strike.linger().await;
    strike.restart_on(&meta, &current);
    drop(kept_away);
    strike.chaos.store_is_swapped.set(false);
}

impl Strike<'_> {
    fn cast(&mut self, old: usize) -> Option<Plot> {
        let layout = &self.world.recorded()?.layout;
        let members = self.rng.pick(&layout.groups);
        let name = |disk| &layout.nodes[&disk].name;
        let mut voters = Vec::from(members.map(|member| self.world.named(name(member.voter.node))));
        self.rng.shuffle(&mut voters);
        let lagging = voters.split_off(4);
        let mut informed = voters.split_off(old);
        // The nodes of other groups know which point was durable, but not this group's part in it.
        if self.rng.chance(0.3) {
            informed = self.world.of_kind(Kind::Storage);
            informed.retain(|node| !voters.contains(node) && !lagging.contains(node));
        }
        Some(Plot { old: voters, lagging, informed })
    }

    /// Unlike a cut or a pause, this delivers nothing afterwards.
    fn silence(&self, nodes: &[Node]) -> Vec<Tampering> {
        nodes.iter().map(|node| self.world.sim.net().tamper(node.id(), |_| None)).collect()
    }

    /// Returns just as a batch becomes durable, if any does.
    async fn commit_some(&mut self) {
        let world = self.world;
        let settled = || world.referee().log.settled_batches();
        let goal = settled() + *self.rng.pick(&[1, 1, 2, 8]);
        let deadline = world.sim.now() + COMMIT_PATIENCE;
        world.workloads.burst(world.sim.now() + LONGEST_BURST);
        while settled() < goal && world.sim.now() < deadline {
            world.sim.sleep(GLANCE).await;
        }
    }

    /// With or without a boot of the machine, which may remember what the disk held.
    fn restart_on(&mut self, node: &Node, image: &DiskImage) {
        if self.rng.chance(0.7) {
            node.power_off()
        } else {
            node.kill()
        }
        node.drive().restore(image);
        self.chaos.restart(node);
    }

    /// Loses the writer, and often each replica that has seen the last commits. The lagging nodes
    /// return at once, and the informed ones later.
    async fn recover_without(
        &mut self,
        informed: Vec<Tampering>,
        lagging: Vec<Tampering>,
        plot: &Plot,
    ) {
        let mut restarted = match self.rng.chance(0.7) {
            true => self.world.of_kind(Kind::Database),
            false => vec![self.leader()],
        };
        if self.rng.chance(0.2) {
            restarted.extend_from_slice(&plot.lagging);
        }
        restarted.iter().for_each(|node| self.chaos.restart(node));
        drop(lagging);
        self.linger().await;
        drop(informed);
    }

    fn copy_store(&self) -> Option<OldStore> {
        let recorded = self.world.recorded().filter(|_| !self.chaos.store_is_swapped.get())?;
        let image = self.world.named("meta").drive().image();
        // With a write under way, the copy could be later than it is taken for.
        let revision = Revision::of(&recorded);
        self.world.referee().is_surely_at(revision).then_some(OldStore { image, revision })
    }

    /// Puts `old` back for good, if nothing but marks and registrations has changed since.
    fn accept_old_store(&mut self, old: &OldStore) -> bool {
        let is_alike = self.world.referee().is_surely_at(old.revision);
        if !is_alike || self.chaos.store_is_swapped.get() || !self.may_age_marks() {
            return false;
        }
        self.world.events.count("fault: old marks were put back for good");
        self.world.referee().forget_versions();
        self.restart_on(&self.world.named("meta"), &old.image);
        true
    }

    fn may_age_marks(&self) -> bool {
        self.chaos.harm.borrow_mut().allow_old_marks(self.world)
    }
}
