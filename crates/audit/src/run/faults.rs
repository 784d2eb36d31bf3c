//! The faults. Each stays within what the promises cover: disks are lost only from a healthy
//! cluster, and at most those of a zone and one more node. Where commits are promised to go on
//! without the victims, the fault lasts until they do.

use std::io;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustix::process::Signal;

use super::cluster::{Role, ZONES};
use super::network::{Cut, Nodes};
use super::trial::Trial;
use crate::history::Event;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    KillWriter,
    PauseWriter,
    /// Cut the writer off, perhaps one way only, perhaps with a replica
    IsolateWriter,
    /// Stop the writer with SIGTERM, or ask it to hand over
    Switchover,
    /// Kill the writer, and then database nodes and storage nodes while recovery runs
    InterruptRecovery,
    /// Kill, pause or cut off a replica
    HurtReplica,
    /// Kill, pause or cut off a zone, with its database nodes
    HurtZone,
    /// Kill, pause or cut off the metadata store, and then perhaps the writer
    HurtMetadata,
    /// Kill, pause and partition nodes at random, and break all connections
    Chaos,
    KillEverything,
    /// Leave no group four copies (P2), and perhaps kill the writer too (P5)
    Blackout,
    /// P1: cut the writer, a zone and one more node off together, then kill them and wipe the disks
    LoseZoneAndNode,
    /// Give one node or a whole zone an old copy of its disk, and perhaps kill the writer
    OldDisks,
    /// Flip bits in one node's files, and perhaps kill the writer
    DamagedDisk,
}

impl Trial {
    pub(super) async fn inject(&mut self, fault: Fault) -> io::Result<()> {
        use Fault::*;
        if matches!(fault, LoseZoneAndNode | OldDisks | DamagedDisk) {
            self.until_healthy().await?;
        }
        let writer = Nodes::from([self.until_writer().await?]);
        let replicas = &self.cluster.select(|node| node.role == Role::Db) - &writer;
        let zone = self.random.random_range(0..ZONES.len());
        match fault {
            KillWriter => self.kill(&writer).await?,
            PauseWriter => self.pause(&writer),
            IsolateWriter => {
                // One replica must stay outside, to take over.
                let company = self.random.random_range(0..replicas.len().min(2));
                let side = &writer | &self.draw(&replicas, company);
                self.isolate(side);
            }
            Switchover => self.switch_over(&writer).await?,
            InterruptRecovery => return self.interrupt_recovery(&writer).await,
            HurtReplica => {
                let replica = self.draw(&replicas, 1);
                self.hurt(replica).await?;
            }
            HurtZone => self.hurt(self.cluster.select(|node| node.zone == Some(zone))).await?,
            HurtMetadata => return self.hurt_metadata(&writer).await,
            Chaos => return self.chaos().await,
            KillEverything => return self.kill(&self.cluster.select(|_| true)).await,
            Blackout => return self.blackout(zone, &writer).await,
            LoseZoneAndNode => return self.lose_zone_and_node(zone, &writer).await,
            OldDisks => return self.old_disks(zone, &writer).await,
            DamagedDisk => return self.damaged_disk(zone, &writer).await,
        }
        self.until_commits().await?;
        self.wait(500..3000).await;
        Ok(())
    }

    fn stores(&self, zone: usize) -> Nodes {
        self.cluster
            .select(|node| node.role == Role::Storage && node.zone == Some(zone % ZONES.len()))
    }

    fn draw(&mut self, from: &Nodes, count: usize) -> Nodes {
        from.iter().copied().choose_multiple(&mut self.random, count).into_iter().collect()
    }

    fn perhaps(&mut self, nodes: &Nodes) -> Nodes {
        if self.random.random() { nodes.clone() } else { Nodes::new() }
    }

    async fn kill(&mut self, nodes: &Nodes) -> io::Result<()> {
        self.note_crashes();
        self.note("kill", nodes);
        self.cluster.stop(nodes, Signal::KILL).await
    }

    fn pause(&mut self, nodes: &Nodes) {
        self.note("pause", nodes);
        self.cluster.signal(nodes, Signal::STOP);
    }

    fn isolate(&mut self, side: Nodes) {
        let cuts = [Cut::BothWays, Cut::BothWays, Cut::Mute, Cut::Deaf];
        let cut = *cuts.choose(&mut self.random).expect("there are some");
        self.partition(side, cut);
    }

    fn partition(&mut self, side: Nodes, cut: Cut) {
        self.note(&format!("partition {cut:?}"), &side);
        self.cluster.network.partition(side, cut);
    }

    async fn hurt(&mut self, nodes: Nodes) -> io::Result<()> {
        match self.random.random_range(0..4) {
            0 => self.kill(&nodes).await?,
            1 => self.pause(&nodes),
            _ => self.isolate(nodes),
        }
        // Longer than a replica may go on answering.
        self.wait(1500..2500).await;
        Ok(())
    }

    async fn switch_over(&mut self, writer: &Nodes) -> io::Result<()> {
        if self.random.random() {
            self.note("terminate", writer);
            return self.cluster.stop(writer, Signal::TERM).await;
        }
        self.note("switch over from", writer);
        self.cluster.tool(&["switchover"]).output().await.map(drop)
    }

    async fn interrupt_recovery(&mut self, writer: &Nodes) -> io::Result<()> {
        self.kill(writer).await?;
        let candidates = self.cluster.select(|node| matches!(node.role, Role::Db | Role::Storage));
        for _ in 0..4 {
            self.wait(100..900).await;
            let victims = self.draw(&candidates, candidates.len() / 3);
            self.kill(&victims).await?;
            self.heal()?;
        }
        Ok(())
    }

    async fn hurt_metadata(&mut self, writer: &Nodes) -> io::Result<()> {
        self.hurt(self.cluster.select(|node| node.zone.is_none())).await?;
        self.until_commits().await?;
        let victim = self.perhaps(writer);
        self.hurt(victim).await
    }

    async fn chaos(&mut self) -> io::Result<()> {
        let all = self.cluster.select(|_| true);
        for _ in 0..10 {
            let (few, half) = (self.draw(&all, 2), self.draw(&all, all.len() / 2));
            match self.random.random_range(0..5) {
                0 => self.kill(&few).await?,
                1 => self.pause(&few),
                2 => self.isolate(half),
                3 => {
                    self.note("break the connections of", &all);
                    self.cluster.network.reset();
                }
                _ => self.heal()?,
            }
            self.wait(50..1000).await;
        }
        Ok(())
    }

    /// One zone is left whole, and one node of another: three copies of a group at most. Then
    /// perhaps the writer dies, and that node with it.
    async fn blackout(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let spared = self.draw(&self.stores(zone + 1), 1);
        self.kill(&(&(&self.stores(zone) | &self.stores(zone + 1)) - &spared)).await?;
        let from = self.tape.now();
        self.wait(1500..2500).await;
        let victims = &self.perhaps(writer) | &self.perhaps(&spared);
        self.kill(&victims).await?;
        self.wait(1000..3000).await;
        self.tape.write(Event::Blackout { from, until: self.tape.now() });
        Ok(())
    }

    /// The partition leaves the last commits on the doomed disks alone, so any reply that did not
    /// wait for a fourth copy is found out.
    async fn lose_zone_and_node(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let disks = &self.stores(zone) | &self.draw(&self.stores(zone + 1), 1);
        self.partition(&disks | writer, Cut::BothWays);
        self.wait(0..700).await;
        self.kill(&(&disks | writer)).await?;
        self.cluster.network.reset();
        self.cluster.network.heal();
        self.note("wipe", &disks);
        for &at in &disks {
            self.cluster.wipe(at).await?;
        }
        // Either the empty disks come straight back, or a spare node has to take the fourth copy.
        if self.random.random() && self.stores(zone + 1).len() > 2 {
            self.until_commits().await?;
        }
        Ok(())
    }

    async fn old_disks(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let whole_zone = self.random.random();
        let disks = if whole_zone { self.stores(zone) } else { self.draw(&self.stores(zone), 1) };
        self.note("back up", &disks);
        for &at in &disks {
            self.cluster.back_up(at).await?;
        }
        // Two disks of a group that are younger than their marks are the design's stated limit.
        self.wait(if whole_zone { 4000..5000 } else { 0..2000 }).await;
        let victims = &disks | &self.perhaps(writer);
        self.kill(&victims).await?;
        self.note("restore", &disks);
        for &at in &disks {
            self.cluster.restore(at).await?;
        }
        Ok(())
    }

    async fn damaged_disk(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let disk = self.draw(&self.stores(zone), 1);
        let victims = &disk | &self.perhaps(writer);
        self.kill(&victims).await?;
        self.note("damage", &disk);
        disk.iter().try_for_each(|&at| self.cluster.damage(at, &mut self.random))
    }
}
