//! Disks that are slow, full, failing, damaged, empty or old.

use std::slice;
use std::time::Duration;

use ledgerline_simhost::{DiskConditions, DiskImage, FailedSync};

use super::harm::Loss;
use super::{LONGEST_BURST, Strike};
use crate::cluster::{Kind, Node};

/// Several rows of a stripe, at the size that simulated nodes use.
const WIDE_DAMAGE_BYTES: u64 = 1024;

pub async fn slow(mut strike: Strike<'_>) {
    let longest = Duration::from_millis(*strike.rng.pick(&[20, 200, 3000]));
    strike
        .afflict(|disk| {
            (disk.latency.end, disk.sync_latency) = (longest / 50, longest / 2..longest)
        })
        .await;
}

pub async fn fill(mut strike: Strike<'_>) {
    let copy_on_write = strike.rng.chance(0.5);
    strike.afflict(|disk| (disk.full, disk.copy_on_write) = (true, copy_on_write)).await;
}

pub async fn fail_fsync(mut strike: Strike<'_>) {
    let failure = *strike.rng.pick(&[FailedSync::DropsCache, FailedSync::KeepsCache]);
    strike.afflict(|disk| disk.failed_sync = Some(failure)).await;
}

pub async fn flip_bits(mut strike: Strike<'_>) {
    let node = strike.any(Kind::Storage);
    // Damage to the journal's last frame cannot be told from a torn write.
    let loss = *strike.rng.pick(&[Loss::Evident, Loss::Stealthy]);
    if strike.may_harm(slice::from_ref(&node), loss) {
        strike.world.referee().damaged.insert(node.id());
        let eligible = |name: &str| loss == Loss::Stealthy || !name.contains("journal");
        let flips =
            (0..1 << strike.rng.below(4)).filter_map(|_| node.drive().flip_some_bit(eligible));
        let flips: Vec<_> = flips.collect();
        // Parity mends a single bit, so only wider damage makes a node ask its peers.
        for (name, offset) in flips.iter().filter(|(name, _)| name.contains("layers")) {
            if strike.rng.chance(0.5) {
                let size = node.drive().files().into_iter().find(|it| it.0 == *name).map(|it| it.1);
                let run = offset + 1..size.unwrap_or(0).min(offset + WIDE_DAMAGE_BYTES);
                run.step_by(61).for_each(|offset| node.drive().flip_bit(name, offset, 0));
            }
        }
        strike.announce((&node, flips));
        if strike.rng.chance(0.3) {
            strike.take_down(&[node], |node| node.power_off()).await;
        }
    }
}

pub async fn wipe(mut strike: Strike<'_>) {
    let node = strike.any(Kind::Storage);
    strike.replace_disks(&[node], &DiskImage::default(), Loss::Evident).await;
}

pub async fn lose_zone_and_node(mut strike: Strike<'_>) {
    let mut nodes = strike.world.storage_in(strike.rng.below(3));
    let extra = strike.any(Kind::Storage);
    if !nodes.contains(&extra) && strike.rng.chance(0.7) {
        nodes.push(extra);
    }
    if strike.may_harm(&nodes, Loss::Evident) {
        if strike.rng.chance(0.5) {
            nodes.push(strike.leader());
        }
        strike.take_down(&nodes, |node| put_in(node, &DiskImage::default())).await;
    }
}

pub async fn roll_back(mut strike: Strike<'_>) {
    let node = strike.any(Kind::Storage);
    let (image, taken) = (node.drive().image(), strike.world.sim.now());
    strike.linger().await;
    let loss = {
        let referee = strike.world.referee();
        let lacks_mark = |disk| {
            let mark = referee.recorded()?.marks.get(disk)?;
            Some(mark.position >= referee.copies.position_after(*disk, taken)?)
        };
        let disks = referee.disks_of(node.name());
        if disks.iter().all(|disk| lacks_mark(disk) == Some(true)) {
            Loss::Marked
        } else {
            Loss::Stealthy
        }
    };
    let mut nodes = vec![node];
    if strike.may_harm(&nodes, loss) {
        if strike.rng.chance(0.4) {
            nodes.push(strike.leader());
        }
        strike.take_down(&nodes, |node| put_in(node, &image)).await;
    }
}

/// One zone misses the last commits, one node then loses them, the writer dies, and the copies that
/// have them are the last to answer.
pub async fn hide_the_last_commits(mut strike: Strike<'_>) {
    let (world, node) = (strike.world, strike.any(Kind::Storage));
    let lagging = world.storage_in((node.zone() + 1) % 3);
    let informed: Vec<Node> = world
        .of_kind(Kind::Storage)
        .into_iter()
        .filter(|it| *it != node && !lagging.contains(it))
        .collect();
    let (image, loss) = match strike.rng.chance(0.7) {
        true => (node.drive().image(), Loss::Stealthy),
        false => (DiskImage::default(), Loss::Evident),
    };
    lagging.iter().for_each(|node| node.pause());
    world.workloads.burst(world.sim.now() + LONGEST_BURST);
    world.sim.sleep(LONGEST_BURST).await;
    if strike.may_harm(slice::from_ref(&node), loss) {
        strike.announce(&node);
        informed.iter().for_each(|node| node.pause());
        put_in(&node, &image);
        for node in [&[node, strike.leader()], &lagging[..]].concat() {
            strike.chaos.restart(&node);
        }
        strike.linger().await;
    }
    informed.iter().chain(&lagging).for_each(|node| node.resume());
}

/// The node runs on an empty disk for a while, and then gets its own back.
pub async fn swap_and_put_back(mut strike: Strike<'_>) {
    let node = [strike.any(Kind::Storage)];
    if strike.may_harm(&node, Loss::Evident) {
        node[0].power_off();
        let own = node[0].drive().image();
        strike.take_down(&node, |node| node.drive().wipe()).await;
        strike.linger().await;
        strike.replace_disks(&node, &own, Loss::Stealthy).await;
    }
}

fn put_in(node: &Node, image: &DiskImage) {
    node.power_off();
    node.drive().restore(image);
}

impl Strike<'_> {
    async fn replace_disks(&mut self, nodes: &[Node], image: &DiskImage, loss: Loss) {
        if self.may_harm(nodes, loss) {
            self.take_down(nodes, |node| put_in(node, image)).await;
        }
    }

    /// Changes the conditions of some disks. It is for faults that lose nothing that was synced,
    /// and so may strike any number of them.
    async fn afflict(&mut self, change: impl Fn(&mut DiskConditions)) {
        let nodes = match self.rng.below(8) {
            0 => vec![self.any(Kind::Meta)],
            1..4 => self.some(self.world.of_kind(Kind::Storage)),
            _ => vec![self.any(Kind::Storage)],
        };
        self.announce(&nodes);
        nodes.iter().for_each(|node| node.drive().change_conditions(&change));
        self.linger().await;
        let mend = |disk: &mut DiskConditions| *disk = DiskConditions::default();
        nodes.iter().for_each(|node| node.drive().change_conditions(mend));
    }
}
