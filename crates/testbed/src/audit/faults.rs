//! The faults. Each stays within what the promises cover: disks are lost only from a healthy
//! cluster, and at most those of a zone and one more node. Where commits are promised to go on
//! without the victims, the fault lasts until they do.

use std::io;
use std::time::Duration;

use ledgerline_audit::client::Error;
use ledgerline_audit::history::Event;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustix::process::Signal;
use tokio::time::timeout;

use super::neighbours::Neighbour;
use super::trial::Trial;
use crate::network::{Cuts, Nodes, between, one_way};
use crate::program::try_run;
use crate::supervised::{Role, ZONES};

const LONGEST_NEIGHBOUR_WORK: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    KillWriter,
    PauseWriter,
    /// Cut the writer off, perhaps one way only, perhaps with a replica
    IsolateWriter,
    /// Let the writer reach only storage, pause it until it has a successor, and wake it
    SplitBrain,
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
    /// P5, P6: offer recovery only a zone that missed the last commits, and a zone of empty disks
    HideLastCommits,
    /// Give one node or a whole zone an old copy of its disk, and perhaps kill the writer
    OldDisks,
    /// Flip bits in one node's files, and perhaps kill the writer
    DamagedDisk,
    /// Start to drain a storage node, and hurt the writer and another node while segments move
    InterruptDrain,
    /// R11: stop all writes, cut the writer off so that it seems dead, and go on reading from it
    StrandIdleWriter,
    /// R7: give storage back to the old writer while its successor's reports are on their way
    RaceTheFence,
    /// Let the last batches reach one storage node only, and kill the writer
    TearLastBatches,
    /// The same, unheard by recovery. Commits that then need that node must not stall
    LeanOnTornNode,
    /// R7: let recovery keep batches that one zone has, stop their copying, and wipe that zone
    LoseKeptBatches,
    /// R8: let empty disks copy from nobody, then offer recovery those and a zone that is behind
    #[value(alias = "starve-newcomers")]
    StarveLearners,
    /// R9: offer recovery a disk that is rolled back within its mark, and a zone that is behind
    RollBackUnseen,
    /// R2, R15: keep transactions open on a writer that loses its last commits, until it writes again
    OutstayFailover,
    /// Cut the writer off from the metadata store alone, until it has handed over
    CutWriterFromMetadata,
    /// Restart a replica that cannot reach storage, until `status` shows it
    CutReplicaFromStorage,
    /// Empty the metadata store, and kill the writer once it has put it back
    EmptyMetadata,
    /// Restart a replica as a last resort, and make it the writer until it has handed back
    LastResortWriter,
    /// A client inserts a gigabyte between existing keys, in one statement
    LargeInsert,
    /// A client builds an index on millions of rows, and updates them all in one statement
    LargeUpdate,
    /// A client makes thousands of tables, and drops their schema
    DropSchema,
    /// A client's statement computes until its timeout
    LongComputation,
    /// A client's statements spend their time in the planner
    LongPlanning,
    /// A client asks for a large result, and never reads it
    NeverRead,
    /// A thousand sessions make temporary tables and functions
    TemporaryObjects,
    /// A client's statement takes memory until it is refused
    ExhaustMemory,
}

impl Fault {
    /// Whether a healthy cluster keeps its quorums, so that commits may pause only for a failover.
    pub(super) fn keeps_quorum(self) -> bool {
        use Fault::*;
        matches!(self, KillWriter | PauseWriter | IsolateWriter | SplitBrain | Switchover)
            || matches!(self, HurtReplica | HurtZone)
            || matches!(self, CutWriterFromMetadata | CutReplicaFromStorage | EmptyMetadata)
            || matches!(self, LastResortWriter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cut {
    BothWays,
    /// The side hears the others, and is not heard.
    Mute,
    Deaf,
}

impl Trial {
    pub(super) async fn inject(&mut self, fault: Fault) -> io::Result<()> {
        use Fault::*;
        if matches!(fault, LoseZoneAndNode | HideLastCommits | OldDisks | DamagedDisk)
            || matches!(fault, LoseKeptBatches | StarveLearners | RollBackUnseen)
            || matches!(fault, CutWriterFromMetadata | CutReplicaFromStorage | EmptyMetadata)
            || matches!(fault, LastResortWriter)
        {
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
            SplitBrain => self.split_brain(&writer).await?,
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
            HideLastCommits => return self.hide_last_commits(zone, &writer).await,
            OldDisks => return self.old_disks(zone, &writer).await,
            DamagedDisk => return self.damaged_disk(zone, &writer).await,
            InterruptDrain => return self.interrupt_drain(zone, &writer).await,
            StrandIdleWriter => return self.strand_idle_writer().await,
            RaceTheFence => return self.race_the_fence(&writer).await,
            TearLastBatches => return self.tear_last_batches(zone).await,
            LeanOnTornNode => return self.lean_on_torn_node(zone).await,
            LoseKeptBatches => return self.lose_kept_batches(zone, &writer).await,
            StarveLearners => return self.starve_learners(zone, &writer).await,
            RollBackUnseen => return self.roll_back_unseen(zone, &writer).await,
            OutstayFailover => self.outstay_failover().await?,
            CutWriterFromMetadata => self.cut_writer_from_metadata(&writer).await?,
            CutReplicaFromStorage => self.cut_replica_from_storage(&replicas).await?,
            EmptyMetadata => self.empty_metadata().await?,
            LastResortWriter => self.last_resort_writer(&replicas).await?,
            LargeInsert => self.beside(async |it| it.insert_between_keys().await).await?,
            LargeUpdate => self.beside(async |it| it.update_every_row().await).await?,
            DropSchema => self.beside(async |it| it.drop_large_schema().await).await?,
            LongComputation => self.beside(async |it| it.compute().await).await?,
            LongPlanning => self.beside(async |it| it.plan().await).await?,
            NeverRead => self.beside(async |it| it.never_read().await).await?,
            TemporaryObjects => self.beside(async |it| it.make_temporary_objects().await).await?,
            ExhaustMemory => self.beside(async |it| it.exhaust_memory().await).await?,
        }
        self.until_commits().await?;
        self.wait(500..3000).await;
        Ok(())
    }

    pub(super) fn stores(&self, zone: usize) -> Nodes {
        self.cluster
            .select(|node| node.role == Role::Storage && node.zone == Some(zone % ZONES.len()))
    }

    pub(super) fn others(&self, side: &Nodes) -> Nodes {
        &self.cluster.select(|_| true) - side
    }

    pub(super) fn draw(&mut self, from: &Nodes, count: usize) -> Nodes {
        from.iter().copied().choose_multiple(&mut self.random, count).into_iter().collect()
    }

    fn perhaps(&mut self, nodes: &Nodes) -> Nodes {
        if self.random.random() { nodes.clone() } else { Nodes::new() }
    }

    pub(super) async fn kill(&mut self, nodes: &Nodes) -> io::Result<()> {
        self.note_crashes();
        self.note("kill", nodes);
        self.cluster.stop(nodes, Signal::KILL).await
    }

    pub(super) fn pause(&mut self, nodes: &Nodes) {
        self.note("pause", nodes);
        self.cluster.signal(nodes, Signal::STOP);
    }

    fn isolate(&mut self, side: Nodes) {
        let cuts = [Cut::BothWays, Cut::BothWays, Cut::Mute, Cut::Deaf];
        let cut = *cuts.choose(&mut self.random).expect("there are some");
        self.partition(&side, &self.others(&side), cut);
    }

    /// Nodes that are in neither set reach both.
    fn partition(&mut self, side: &Nodes, others: &Nodes, cut: Cut) {
        let cuts = match cut {
            Cut::BothWays => between(side, others),
            Cut::Mute => one_way(side, others),
            Cut::Deaf => one_way(others, side),
        };
        self.cut(&format!("partition {cut:?}, from {} others:", others.len()), side, cuts);
    }

    /// Replaces the last partition.
    pub(super) fn cut(&mut self, verb: &str, nodes: &Nodes, cuts: Cuts) {
        self.note(verb, nodes);
        self.cluster.network.partition(cuts);
    }

    /// The old writer can learn of its successor only from storage nodes, and only by trying them.
    async fn split_brain(&mut self, writer: &Nodes) -> io::Result<()> {
        let others = &self.cluster.select(|node| node.role != Role::Storage) - writer;
        self.partition(writer, &others, Cut::BothWays);
        self.wait(1500..2500).await;
        self.pause(writer);
        self.wait(500..1000).await;
        self.until_commits().await?;
        self.note("wake", writer);
        self.cluster.signal(writer, Signal::CONT);
        self.wait(1500..2500).await;
        Ok(())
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

    async fn cut_writer_from_metadata(&mut self, writer: &Nodes) -> io::Result<()> {
        self.partition(writer, &self.cluster.select(|node| node.zone.is_none()), Cut::BothWays);
        let successor = async || self.cluster.writer().await.filter(|at| !writer.contains(at));
        self.until("a handover", successor).await.map(drop)
    }

    async fn cut_replica_from_storage(&mut self, replicas: &Nodes) -> io::Result<()> {
        let replica = self.draw(replicas, 1);
        self.kill(&replica).await?;
        let storage = self.cluster.select(|node| node.role == Role::Storage);
        self.partition(&replica, &storage, Cut::BothWays);
        replica.iter().try_for_each(|&at| self.cluster.start(at))?;
        let shown = async || self.cluster.has_trouble("no_storage").await.then_some(());
        self.until("`status` to show the replica", shown).await
    }

    async fn empty_metadata(&mut self) -> io::Result<()> {
        let store = self.cluster.select(|node| node.zone.is_none());
        let epoch = self.cluster.status().await.epoch;
        self.kill(&store).await?;
        self.note("wipe and start", &store);
        for &at in &store {
            self.cluster.wipe(at).await?;
            self.cluster.start(at)?;
        }
        let is_back = async || {
            let status = self.cluster.status().await;
            (status.is_healthy() && status.epoch > epoch).then_some(())
        };
        self.until("the metadata to be put back", is_back).await?;
        self.until_commits().await?;
        let writer = Nodes::from([self.until_writer().await?]);
        self.kill(&writer).await
    }

    async fn last_resort_writer(&mut self, replicas: &Nodes) -> io::Result<()> {
        let small = self.draw(replicas, 1);
        let at = *small.first().expect("there is a replica");
        self.kill(&small).await?;
        self.note("start as a last resort", &small);
        self.cluster.start_as_last_resort(at)?;
        self.until_healthy().await?;
        self.note("switch over to", &small);
        let mut switchover =
            self.cluster.tool(&["switchover", "--to", &self.cluster.nodes[at].name]);
        try_run(&mut switchover).await?;
        let successor = async || self.cluster.writer().await.filter(|&writer| writer != at);
        self.until("a handover", successor).await?;
        // It is started again as an ordinary node.
        self.kill(&small).await
    }

    /// Has a neighbour work on a healthy cluster's writer, and marks that time in the record.
    async fn beside(
        &self,
        work: impl AsyncFnOnce(&Neighbour<'_>) -> Result<(), Error>,
    ) -> io::Result<()> {
        self.until_healthy().await?;
        let address = self.cluster.nodes[self.until_writer().await?].sql_address();
        let neighbour =
            Neighbour { target: &self.target, address, percent: self.neighbour_percent };
        let from = self.history.now();
        let outcome = timeout(LONGEST_NEIGHBOUR_WORK, work(&neighbour)).await;
        // What the work leaves behind, such as pages to free, must not stop the commits either.
        let commits = self.until_commits().await;
        self.history.write(Event::Neighbour { from, until: self.history.now() });
        let outcome = outcome.map_err(|_| io::Error::other("the neighbour's work never ended"))?;
        outcome
            .map_err(|error| io::Error::other(format!("the neighbour's work failed: {error}")))?;
        commits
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
        let from = self.history.now();
        self.wait(1500..2500).await;
        let victims = &self.perhaps(writer) | &self.perhaps(&spared);
        self.kill(&victims).await?;
        self.wait(1000..3000).await;
        self.history.write(Event::Blackout { from, until: self.history.now() });
        Ok(())
    }

    /// The partition leaves the last commits on the doomed disks alone, so any reply that did not
    /// wait for a fourth copy is found out.
    async fn lose_zone_and_node(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let disks = &self.stores(zone) | &self.draw(&self.stores(zone + 1), 1);
        let doomed = &disks | writer;
        self.partition(&doomed, &self.others(&doomed), Cut::BothWays);
        self.wait(0..700).await;
        self.kill(&doomed).await?;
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

    async fn hide_last_commits(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let [behind, emptied, hidden] = [0, 1, 2].map(|step| self.stores(zone + step));
        self.partition(&behind, &self.others(&behind), Cut::BothWays);
        self.until_commits().await?;
        self.kill(&(&(&emptied | &hidden) | writer)).await?;
        let from = self.history.now();
        self.cluster.network.reset();
        self.cluster.network.heal();
        self.note("wipe and start", &emptied);
        for &at in &emptied {
            self.cluster.wipe(at).await?;
            self.cluster.start(at)?;
        }
        self.wait(4000..6000).await;
        self.history.write(Event::Blackout { from, until: self.history.now() });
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

    /// In a zone of two nodes the drain is refused, or has nowhere to go.
    async fn interrupt_drain(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let drained = self.draw(&self.stores(zone), 1);
        self.note("drain", &drained);
        let name: String = drained.iter().map(|&at| &*self.cluster.nodes[at].name).collect();
        self.cluster.tool(&["drain", &name, "--no-wait"]).output().await?;
        self.wait(0..1500).await;
        let victims = writer | &self.draw(&self.stores(zone), 1);
        self.hurt(victims).await?;
        self.until_commits().await?;
        self.cluster.tool(&["drain", &name, "--cancel"]).output().await.map(drop)
    }

    async fn damaged_disk(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let disk = self.draw(&self.stores(zone), 1);
        let victims = &disk | &self.perhaps(writer);
        self.kill(&victims).await?;
        self.note("damage", &disk);
        self.damaged.extend(&disk);
        disk.iter().try_for_each(|&at| self.cluster.damage(at, &mut self.random))
    }
}
