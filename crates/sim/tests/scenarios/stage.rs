//! The verbs of the scripts.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_log::{Epoch, GroupId, Lsn};
use ledgerline_protocol::NodeId;
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_sim::cluster::{Above, Cluster, Kind, Node, World};
use ledgerline_sim::healing::PATIENCE;
use ledgerline_sim::plan::Plan;
use ledgerline_sim::wire::Sent;
use ledgerline_simhost::Fate;
use ledgerline_volume::admin;
use ledgerline_volume::status::Blockage;

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
/// Each script is played with this many different timings.
const TIMINGS: u64 = 6;

thread_local! {
    /// A whole simulation runs on its test's thread.
    static WITHHELD: Cell<Option<Help>> = const { Cell::new(None) };
}

/// What an operator does in a script.
#[derive(Clone, Copy, PartialEq)]
pub enum Help {
    Vouch,
    DeclareLost,
    ReplaceDisk,
}

pub struct Stage(Cluster);

/// Runs another test with an operator who never gives this help.
pub fn without(help: Help, test: fn()) {
    WITHHELD.set(Some(help));
    let outcome = std::panic::catch_unwind(test);
    WITHHELD.set(None);
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

/// Plays `script` on clusters that have just opened. Set `SIM_LOG` to a level to watch.
pub fn play(adjust: impl Fn(&mut Plan), script: impl AsyncFn(&Stage)) {
    play_times(TIMINGS, adjust, script);
}

pub fn play_times(timings: u64, adjust: impl Fn(&mut Plan), script: impl AsyncFn(&Stage)) {
    play_from_the_start(timings, adjust, async |stage| {
        stage.until("the cluster opens", || stage.is_serving()).await;
        // Until every node's mark is recorded.
        stage.wait(2 * SECOND).await;
        script(stage).await;
    });
}

/// The script begins before any node has done anything.
pub fn play_from_the_start(timings: u64, adjust: impl Fn(&mut Plan), script: impl AsyncFn(&Stage)) {
    for seed in 0..timings {
        println!("timing {seed}");
        let mut plan = Plan::scripted(seed);
        adjust(&mut plan);
        let shown = std::env::var("SIM_LOG").ok().and_then(|level| level.parse().ok());
        let stage = Stage(Cluster::start(plan, shown));
        stage.sim.run(script(&stage));
    }
}

/// Six nodes, which each hold all three groups. Page `n` is in group `n % 3`.
pub fn six_nodes(_: &mut Plan) {}

/// One group, and a spare node in each zone.
pub fn spare_nodes(plan: &mut Plan) {
    (plan.groups, plan.nodes_by_zone) = (1, [3; 3]);
    // Otherwise the volume would gain two more.
    plan.repair.tie_grace = Duration::MAX;
}

/// Three groups, of which each node is in two. One of them keeps four voters without a zone and a node.
pub fn nine_nodes(plan: &mut Plan) {
    plan.nodes_by_zone = [3; 3];
}

/// Three groups that share no node.
pub fn disjoint_groups(plan: &mut Plan) {
    plan.nodes_by_zone = [6; 3];
}

impl Deref for Stage {
    type Target = Arc<World>;

    fn deref(&self) -> &Arc<World> {
        &self.0
    }
}

impl Stage {
    pub async fn wait(&self, time: Duration) {
        self.sim.sleep(time).await;
    }

    pub async fn until(&self, what: &str, condition: impl FnMut() -> bool) {
        assert!(
            self.within(PATIENCE, condition).await,
            "never happened: {what}; {}",
            self.describe()
        );
    }

    pub async fn always(&self, what: &str, time: Duration, mut condition: impl FnMut() -> bool) {
        assert!(
            !self.within(time, || !condition()).await,
            "stopped being true: {what}; {}",
            self.describe()
        );
    }

    pub fn nodes(&self, names: &str) -> Vec<Node> {
        names.split(' ').map(|name| self.named(name)).collect()
    }

    /// Zone by zone.
    pub fn voters(&self, group: u32) -> Vec<Node> {
        let layout = &self.recorded().unwrap().layout;
        let members = layout.groups[GroupId(group).index()];
        members.iter().map(|member| self.named(&layout.nodes[&member.voter.node].name)).collect()
    }

    pub fn learners(&self) -> Vec<Node> {
        let layout = &self.recorded().unwrap().layout;
        let learners = layout.groups.iter().flatten().filter_map(|member| member.learner);
        learners.map(|segment| self.named(&layout.nodes[&segment.node].name)).collect()
    }

    pub fn segments_on(&self, node: &Node) -> usize {
        let groups = 0..self.recorded().unwrap().layout.groups.len() as u32;
        groups.filter(|&group| self.voters(group).contains(node)).count()
    }

    pub fn disk_of(&self, node: &Node) -> NodeId {
        *self.referee().disks_of(node.name()).last().unwrap()
    }

    pub fn replicas(&self) -> Vec<Node> {
        let leader = self.leader();
        self.of_kind(Kind::Database)
            .into_iter()
            .filter(|node| Some(node) != leader.as_ref())
            .collect()
    }

    pub fn epoch(&self) -> Epoch {
        self.recorded().unwrap().epoch
    }

    pub fn last_cut(&self) -> Lsn {
        self.recorded().unwrap().history.last_cut()
    }

    pub fn is_kept(&self, lsn: Lsn) -> bool {
        self.referee().log.is_settled(lsn)
    }

    pub fn serves(&self, node: &Node) -> bool {
        node.status().is_some_and(|status| status.serving)
    }

    /// What the leader, or else a replica that would take over, says that it waits for.
    pub fn blockage(&self) -> Option<Blockage> {
        let statuses = self.of_kind(Kind::Database).into_iter().filter_map(|node| node.status());
        statuses
            .filter_map(|status| status.fleet.map_or(status.blockage, |fleet| fleet.blockage))
            .next()
    }

    pub async fn await_writer(&self) -> Node {
        self.until("there is a writer", || self.writer().is_some()).await;
        self.writer().unwrap()
    }

    /// Has `node`, which must believe itself the writer, ship a batch.
    pub fn append_on(&self, node: &Node, pages: impl IntoIterator<Item = u64>) -> Lsn {
        let Above::Pages(client) = node.database().unwrap().above else {
            panic!("not a scripted plan")
        };
        client.append(pages, 200).expect("the node is a writer")
    }

    pub fn append(&self, pages: impl IntoIterator<Item = u64>) -> Lsn {
        self.append_on(&self.writer().expect("there is a writer"), pages)
    }

    /// A batch that touches every group, once it is acknowledged.
    pub async fn commit(&self) -> Lsn {
        self.await_writer().await;
        let lsn = self.append(0..self.plan.groups.into());
        self.until("the batch is durable", || self.is_kept(lsn)).await;
        lsn
    }

    pub async fn commit_many(&self, batches: usize) {
        for _ in 0..batches {
            self.commit().await;
        }
    }

    /// Commits one batch after another for `time`, and returns the longest wait.
    pub async fn longest_commit(&self, time: Duration) -> Duration {
        let (end, mut longest) = (self.sim.now() + time, Duration::ZERO);
        while self.sim.now() < end {
            let start = self.sim.now();
            self.commit().await;
            longest = longest.max(self.sim.now() - start);
            self.wait(40 * MILLISECOND).await;
        }
        longest
    }

    /// Ships batches, each to just some nodes, with no acknowledgment reaching the writer; and
    /// then kills the writer. No node fills a hole before that.
    pub async fn crash_with(&self, batches: &[(&[u64], &[Node])]) -> Vec<Lsn> {
        let writer = self.await_writer().await;
        let mut reach = BTreeMap::new();
        for (pages, nodes) in batches {
            let lsn = self.append(pages.iter().copied());
            reach.insert(lsn, nodes.iter().map(|node| node.id()).collect::<Vec<_>>());
            let reach = reach.clone();
            self.lose(move |sent| {
                let strays = |lsn| reach.get(&lsn).is_some_and(|nodes| !nodes.contains(&sent.to));
                carried(sent).any(strays)
                    || sent.is_between_peers()
                    || matches!(sent.answer(), Some(ReplyBody::Ack(_)))
            });
            self.wait(5 * MILLISECOND).await;
        }
        writer.kill();
        self.stop_steering();
        reach.into_keys().collect()
    }

    /// An acknowledged batch that `missing` do not get, now or from peers, until steering stops.
    pub async fn commit_without(&self, missing: &[Node]) -> Lsn {
        let missing: Vec<_> = missing.iter().map(|node| node.id()).collect();
        self.lose(move |sent| {
            sent.is_between_peers() || missing.contains(&sent.to) && carried(sent).count() > 0
        });
        self.commit().await
    }

    pub fn lose(&self, mut lost: impl FnMut(&Sent) -> bool + Send + 'static) {
        self.steer(move |sent| if lost(sent) { Fate::Lose } else { Fate::Pass });
    }

    pub fn power_off(&self, nodes: &[Node]) {
        nodes.iter().for_each(|node| node.power_off());
    }

    pub fn wipe(&self, nodes: &[Node]) {
        self.power_off(nodes);
        nodes.iter().for_each(|node| node.drive().wipe());
    }

    pub fn restart(&self, nodes: &[Node]) {
        nodes.iter().for_each(|node| self.boot(node));
    }

    fn gets(&self, help: Help) -> bool {
        WITHHELD.get() != Some(help)
    }

    /// Starts every node, and those of `dead` on the empty disks that an operator has given them. The
    /// operator declares the dead disks lost once recovery asks for that.
    pub async fn restart_with_dead_disks(&self, dead: &[Node]) {
        self.wipe(dead);
        let starts = |node: &Node| self.gets(Help::ReplaceDisk) || !dead.contains(node);
        self.restart(&Vec::from_iter(self.all().into_iter().filter(starts)));
        if self.gets(Help::ReplaceDisk) {
            self.declare_former_lost(dead).await;
        }
    }

    /// Gives an operator's word for the disks that these nodes have left, once recovery asks for it.
    pub async fn declare_former_lost(&self, nodes: &[Node]) {
        for name in nodes.iter().map(|node| node.name()) {
            let emptied =
                || self.blockage().and_then(|blockage| blockage.doubt).map(|doubt| doubt.emptied);
            let is_asked = || emptied().is_some_and(|names| names.contains(&name.to_owned()));
            self.until("recovery asks for declare-lost", is_asked).await;
            let disks = admin::former_disks(&*self.bystander, name).await.unwrap();
            admin::declare_former_lost(&*self.bystander, name, &disks).await.unwrap();
        }
    }

    /// Gives an operator's word for these nodes' disks, once recovery asks for it.
    pub async fn vouch(&self, nodes: &[Node]) {
        if !self.gets(Help::Vouch) {
            return;
        }
        let doubted =
            || self.blockage().and_then(|it| it.doubt).map(|it| [it.doubtful, it.old].concat());
        let is_asked = || {
            doubted()
                .is_some_and(|names| nodes.iter().all(|it| names.contains(&it.name().to_owned())))
        };
        self.until("recovery asks for an operator", is_asked).await;
        for node in nodes {
            admin::vouch(&*self.bystander, node.name()).await.unwrap();
        }
    }

    /// Gives an operator's word that the node's disk will never run again.
    pub async fn declare_lost(&self, node: &Node) {
        if !self.gets(Help::DeclareLost) {
            return;
        }
        while let Err(admin::Error::Meta(_)) =
            admin::declare_lost(&*self.bystander, node.name()).await
        {}
    }

    /// Cuts `side` off from every other node, or mends that.
    pub fn set_partition(&self, side: &[Node], parted: bool) {
        let net = self.sim.net();
        for outside in self.all().iter().filter(|node| !side.contains(node)) {
            for (from, to) in side.iter().flat_map(|inside| [(inside, outside), (outside, inside)])
            {
                if parted { net.cut(from.id(), to.id()) } else { net.mend(from.id(), to.id()) }
            }
        }
    }

    /// Starts whatever is down, commits, and demands six right copies of every page.
    pub async fn heal_and_audit(&self) {
        self.stop_steering();
        self.all().iter().filter(|node| !node.is_running()).for_each(|node| self.boot(node));
        self.until("every node serves", || self.is_serving()).await;
        self.commit().await;
        self.demand_six_copies().await;
    }
}

/// The batches that a message has slices of.
pub fn carried(sent: &Sent) -> impl Iterator<Item = Lsn> {
    let batches = match sent.ask() {
        Some(RequestBody::Append(append)) => &append.batches[..],
        _ => &[],
    };
    batches.iter().map(|batch| batch.header.lsn)
}
