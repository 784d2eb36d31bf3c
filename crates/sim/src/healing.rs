//! What is demanded once the faults are over: progress, six good copies, and all the data.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_host::{Inbox, Link};
use ledgerline_log::{Lsn, Page, PageId};
use ledgerline_protocol::message::{ReadPage, Reply, ReplyBody, Request, RequestBody};
use ledgerline_protocol::{NodeId, codec};
use ledgerline_volume::status::Role;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cluster::{Above, Kind, Node, World};
use crate::plan::Load;
use crate::workload::{COMMITS, Workloads};

/// Longer than every grace and timeout of the product put together.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// How many commits count as progress.
const PROGRESS: u64 = 5;
/// Pages read from each of their six copies.
const AUDITED_PAGES: usize = 48;
const AUDIT_ROUND: Duration = Duration::from_millis(100);

impl World {
    fn commits(&self) -> u64 {
        match self.plan.load {
            Load::Transactions { .. } => self.events.seen(COMMITS),
            Load::Pages(_) | Load::Scripted => self.referee().log.settled_batches() as u64,
        }
    }

    pub(crate) fn excuse(&self, nodes: &[Node]) {
        *self.excused.lock() = nodes.to_vec();
    }

    /// There is a writer, and every database node that runs would answer a query.
    pub fn is_serving(&self) -> bool {
        let expected = |node: &Node| !self.excused.lock().contains(node);
        let databases = self.of_kind(Kind::Database).into_iter().filter(expected);
        self.writer().as_ref().is_some_and(expected)
            && databases.filter_map(|node| node.status()).all(|status| status.serving)
    }

    pub async fn demand_progress(&self) {
        let serving = self.within(PATIENCE, || self.is_serving()).await;
        ensure!(serving, Progress, "not every node serves: {}", self.describe());
        let goal = self.commits() + PROGRESS;
        let committing =
            self.within(PATIENCE, || self.commits() >= goal && self.is_serving()).await;
        ensure!(committing, Progress, "commits have stopped: {}", self.describe());
    }

    /// Asks less than [`Self::demand_progress`]: a replica may be cut off from the writer.
    pub async fn demand_commits(&self) {
        let goal = self.commits() + PROGRESS;
        let committing = self.within(PATIENCE, || self.commits() >= goal).await;
        ensure!(committing, Progress, "commits have stopped: {}", self.describe());
    }

    /// Reads pages straight from each of their voters, until all six have given the right bytes.
    /// The load must have been stopped.
    pub async fn demand_six_copies(&self) {
        let mut rng = self.sim.rng();
        let mut pages: Vec<PageId> = self.referee().log.written_pages().collect();
        rng.shuffle(&mut pages);
        pages.truncate(AUDITED_PAGES.max(self.plan.groups as usize));
        let mut audit = Audit::default();
        let deadline = self.sim.now() + PATIENCE;
        loop {
            let complaint = self.missing_copy().or_else(|| audit.ask(self, &pages));
            let Some(complaint) = complaint else { return };
            ensure!(self.sim.now() < deadline, SixCopies, "{complaint}: {}", self.describe());
            self.sim.sleep(AUDIT_ROUND).await;
            audit.check_answers(self);
        }
    }

    /// Some voter that is not its node's present disk, or has not reached its group's last slice.
    pub fn missing_copy(&self) -> Option<String> {
        let referee = self.referee();
        let layout = &referee.recorded()?.layout;
        layout.iter().find_map(|(group, members)| {
            let tail = referee.log.tail_of(group, Lsn::MAX);
            if !layout.is_even(members) {
                return Some(format!("{group:?} has not taken its seats back"));
            }
            members.iter().find_map(|member| {
                let name = &layout.nodes[&member.voter.node].name;
                if referee.disks_of(name).last() != Some(&member.voter.node) {
                    return Some(format!(
                        "{group:?} has a voter on a disk that {name} no longer has"
                    ));
                }
                (referee.copies.complete(member.voter) < tail)
                    .then(|| format!("{name} lacks {tail} of {group:?}"))
            })
        })
    }

    /// Every database node reads all that the workloads stored.
    pub async fn demand_all_data(self: &Arc<Self>) {
        let readers = self.of_kind(Kind::Database).into_iter().filter_map(|node| {
            let database = node.database()?;
            let Above::Engine(engine) = database.above else { return None };
            let ((done, finished), world) = (oneshot::channel(), self.clone());
            database.host.spawn(async move {
                Workloads::read_everything(world, engine).await;
                _ = done.send(());
            });
            Some(finished)
        });
        let finished = self.sim.timeout(PATIENCE, join_all(readers)).await;
        ensure!(finished.is_some(), Progress, "reads do not finish: {}", self.describe());
    }

    /// What the nodes say of themselves.
    pub fn describe(&self) -> String {
        let describe = |node: Node| {
            let Some(status) = node.status() else {
                let why = node.halted().unwrap_or_else(|| "down".into());
                return (!node.is_running()).then(|| format!("{node:?}: {why}"));
            };
            let mut text = format!("{node:?}: {:?} in {:?}", status.role, status.epoch);
            if status.role == Role::Replica {
                text += &format!(", lag {:?}", status.lag);
            }
            let (step, blockage) =
                status.fleet.map_or((None, status.blockage), |it| (it.recovery_step, it.blockage));
            text.extend(step.map(|step| format!(", {step}")));
            text.extend(blockage.map(|blockage| format!(", {blockage}")));
            Some(text)
        };
        self.all().into_iter().filter_map(describe).take(20).collect::<Vec<_>>().join(" | ")
    }
}

#[derive(Default)]
struct Audit {
    links: BTreeMap<String, Link>,
    replies: Arc<Mutex<Vec<Reply>>>,
    /// The reads that were asked for, indexed by request id.
    asked: Vec<ReadPage>,
    /// The last word of each voter on each page.
    verdicts: BTreeMap<(NodeId, PageId), Result<(), String>>,
}

impl Audit {
    /// Asks for each copy that has not yet been seen, and describes one of them.
    fn ask(&mut self, world: &World, pages: &[PageId]) -> Option<String> {
        let (state, mut complaint) = (world.recorded()?, None);
        for &page in pages {
            let group = state.layout.geometry.group_of(page);
            let upto = world.referee().log.tail_of(group, Lsn::MAX);
            let read = ReadPage { id: self.asked.len() as u64, group, page, upto };
            self.asked.push(read);
            for to in state.layout.groups[group.index()].map(|member| member.voter.node) {
                let Err(why) = self.verdicts.entry((to, page)).or_insert(Err("silence".into()))
                else {
                    continue;
                };
                let node = &state.layout.nodes[&to];
                complaint = Some(format!(
                    "{} answers for {page:?} of {group:?} at {upto} with {why}",
                    node.name
                ));
                let link = self.links.entry(node.address.clone()).or_insert_with(|| {
                    let replies = self.replies.clone();
                    let inbox: Inbox = Arc::new(move |_, frame| {
                        replies.lock().extend(codec::decode::<Reply>(&frame))
                    });
                    world.bystander_host.network.dial(&node.address, inbox)
                });
                let view = state.history.view(state.epoch);
                link.send(codec::encode(&Request { to, view, body: RequestBody::ReadPage(read) }));
            }
        }
        complaint
    }

    fn check_answers(&mut self, world: &World) {
        for reply in std::mem::take(&mut *self.replies.lock()) {
            let ReplyBody::Page { id, page } = reply.body else { continue };
            let read = self.asked[id as usize];
            let verdict = page.map_err(|refusal| format!("{refusal:?}")).map(|bytes| {
                let page = Page::unpack(&bytes).expect("a node sends whole pages");
                world.referee().log.check_page(read.page, read.upto, &page);
                world.events.count("checked: pages on single copies");
            });
            self.verdicts.insert((reply.from, read.page), verdict);
        }
    }
}
