//! Faults that each lead the cluster to where one rule alone keeps a promise. Independent faults
//! almost never get there. Each is aimed by what the design says, and judged only by what clients see.

use std::io;

use ledgerline_audit::history::Event;

use super::trial::Trial;
use crate::network::{Nodes, between, one_way};
use crate::supervised::Role;

/// A successor's first commit has about a tenth of a second in which to meet an old lease.
const STRANDINGS: usize = 3;
const TURNS_TO_CLAIM: usize = 10;

impl Trial {
    /// R11. A busy writer that is cut off answers no read, since each has seen a commit that never
    /// becomes durable. An idle one is stopped by nothing but its lease. Broken connections make
    /// the replicas take it for dead, and replace it as soon as they ever do.
    pub(super) async fn strand_idle_writer(&mut self) -> io::Result<()> {
        for _ in 0..STRANDINGS {
            self.until_healthy().await?;
            let writer = Nodes::from([self.until_writer().await?]);
            self.note("lock the tables on", &writer);
            let _locks = self.until("locks", async || self.recorder.stop_writes().await).await?;
            self.wait(200..400).await;
            self.cut("cut off", &writer, between(&writer, &self.others(&writer)));
            self.cluster.network.sever();
            self.until_commits().await?;
            self.heal()?;
        }
        Ok(())
    }

    /// R2, R15: no commit rests on a lost one. Transactions begin on a writer whose last commits can
    /// no longer become durable, and ask to commit when that node has become the writer again.
    pub(super) async fn outstay_failover(&mut self) -> io::Result<()> {
        self.until_healthy().await?;
        let at = self.until_writer().await?;
        let writer = Nodes::from([at]);
        // A writer that could not reach the metadata store either would close its connections.
        let zones = &self.cluster.select(|node| node.zone.is_some()) - &writer;
        self.cut("cut off from all but the metadata store", &writer, between(&writer, &zones));
        self.wait(30..60).await;
        let open_transactions = self.recorder.hold_transactions_open(at);
        self.wait(300..400).await;
        self.until_commits().await?;
        self.heal()?;
        self.note("hand back to", &writer);
        let is_back = async || {
            let switchover = ["switchover", "--to", &self.cluster.nodes[at].name];
            self.cluster.tool(&switchover).output().await.ok()?;
            (self.cluster.writer().await == Some(at)).then_some(())
        };
        self.until("the old writer to write again", is_back).await?;
        open_transactions.commit().await;
        Ok(())
    }

    /// R7: fence before reading. The old writer comes back after the storage nodes have reported to
    /// its successor, and before the successor has heard them.
    pub(super) async fn race_the_fence(&mut self, writer: &Nodes) -> io::Result<()> {
        let stores = self.cluster.select(|node| node.role == Role::Storage);
        let metadata = self.cluster.select(|node| node.zone.is_none());
        let replicas = &self.cluster.select(|node| node.role == Role::Db) - writer;
        let from_peers = between(writer, &(&replicas | &metadata));
        let from_all = between(writer, &self.others(writer));
        let reports = one_way(&stores, &replicas);

        let claims = between(&replicas, &metadata);
        self.cut("cut off", writer, &from_all | &reports);
        self.wait(1200..1400).await;
        // A replica must hear the storage nodes to suspect the writer, and not hear them once it has
        // claimed. So the storage nodes and the metadata store take turns.
        for _ in 0..TURNS_TO_CLAIM {
            self.cut("hold back claims of", &replicas, &from_all | &claims);
            self.wait(120..180).await;
            self.cut("hold back reports to", &replicas, &from_all | &reports);
            self.wait(150..250).await;
            if self.cluster.is_recovering().await {
                break;
            }
        }
        self.cut("give storage back to", writer, &from_peers | &reports);
        self.wait(400..600).await;
        self.cut("let reports through to", &replicas, from_peers);
        self.until_commits().await
    }

    /// The cut, and R5. The last batches reach one node, which has only some of their groups if its
    /// zone has three nodes. Recovery first hears that node, and the second time does not.
    pub(super) async fn tear_last_batches(&mut self, zone: usize) -> io::Result<()> {
        for is_heard in [true, false] {
            self.tear(zone, is_heard).await?;
            self.commit_without(zone + 2).await?;
        }
        Ok(())
    }

    /// A node that keeps what was cut gives no wrong answer. It only stalls the commits that need it,
    /// until it copies from a peer. So here the wait is judged, as two zones are in touch.
    pub(super) async fn lean_on_torn_node(&mut self, zone: usize) -> io::Result<()> {
        self.tear(zone, false).await?;
        let from = self.history.now();
        self.commit_without(zone + 2).await?;
        self.history.write(Event::QuorumKept { from, until: self.history.now() });
        Ok(())
    }

    async fn tear(&mut self, zone: usize, is_heard: bool) -> io::Result<()> {
        self.until_healthy().await?;
        let writer = Nodes::from([self.until_writer().await?]);
        let node = self.draw(&self.stores(zone), 1);
        let side = &writer | &node;
        self.cut("cut off", &side, between(&side, &self.others(&side)));
        self.wait(50..150).await;
        self.kill(&writer).await?;
        self.cluster.network.sever();
        self.pause(&if is_heard { self.stores(zone + 1) } else { node });
        self.cluster.network.heal();
        self.until_commits().await?;
        self.heal()
    }

    /// No commit can then do without the torn node, which must have dropped what was cut.
    async fn commit_without(&mut self, zone: usize) -> io::Result<()> {
        self.pause(&self.stores(zone));
        self.until_commits().await?;
        self.heal()
    }

    /// R7: copy before recording. Recovery keeps batches that only one zone has, cannot copy them,
    /// and then that zone's disks are lost.
    pub(super) async fn lose_kept_batches(
        &mut self,
        zone: usize,
        writer: &Nodes,
    ) -> io::Result<()> {
        let [only, other, paused] = [0, 1, 2].map(|step| self.stores(zone + step));
        let side = &only | writer;
        self.cut("cut off", &side, between(&side, &self.others(&side)));
        self.wait(100..300).await;
        self.kill(writer).await?;
        self.cluster.network.sever();
        self.pause(&paused);
        self.cut("let no storage node copy from", &only, between(&only, &(&other | &paused)));
        self.wait(2000..2500).await;
        self.kill(&only).await?;
        self.cluster.network.sever();
        self.note("wipe", &only);
        for &at in &only {
            self.cluster.wipe(at).await?;
        }
        Ok(())
    }

    /// R8. A live writer is offered a zone of empty disks that can copy from nobody. Recovery is
    /// then offered only those, and a zone that missed the last commits.
    pub(super) async fn starve_learners(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let [behind, emptied, hidden] = [0, 1, 2].map(|step| self.stores(zone + step));
        let left_behind = between(&behind, &self.others(&behind));
        self.cut("cut off", &behind, left_behind.clone());
        self.until_commits().await?;
        self.kill(&emptied).await?;
        self.cut("wipe, start and starve", &emptied, &left_behind | &between(&emptied, &hidden));
        for &at in &emptied {
            self.cluster.wipe(at).await?;
            self.cluster.start(at)?;
        }
        self.wait(4500..5500).await;
        self.kill(&(&hidden | writer)).await?;
        self.offer_recovery(&Nodes::new()).await
    }

    /// R9's fourth reply. One disk loses the last commits before any mark shows that it had them.
    /// In some groups recovery is then offered only that disk, and a zone that missed them.
    pub(super) async fn roll_back_unseen(&mut self, zone: usize, writer: &Nodes) -> io::Result<()> {
        let [behind, mixed, hidden] = [0, 1, 2].map(|step| self.stores(zone + step));
        let disk = self.draw(&mixed, 1);
        let absent = self.draw(&(&mixed - &disk), 1);
        let marks = between(writer, &self.cluster.select(|node| node.zone.is_none()));
        self.cut(
            "stop marks, and cut off",
            &behind,
            &marks | &between(&behind, &self.others(&behind)),
        );
        self.wait(100..200).await;
        self.note("back up", &disk);
        for &at in &disk {
            self.cluster.back_up(at).await?;
        }
        self.until_commits().await?;
        self.kill(&(&(&mixed | &hidden) | writer)).await?;
        self.note("restore", &disk);
        for &at in &disk {
            self.cluster.restore(at).await?;
        }
        self.offer_recovery(&(&mixed - &absent)).await
    }

    /// Mends the network and starts `nodes`, which are too few for any commit.
    async fn offer_recovery(&mut self, nodes: &Nodes) -> io::Result<()> {
        let from = self.history.now();
        self.cluster.network.sever();
        self.cluster.network.heal();
        nodes.iter().try_for_each(|&at| self.cluster.start(at))?;
        self.wait(3000..4000).await;
        self.history.write(Event::Blackout { from, until: self.history.now() });
        Ok(())
    }
}
