//! The states, the steps between them, and what must hold in each.

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::layout::WRITE_QUORUM;
use stateright::{Model, Property};

use crate::decisions;

pub const MAX_GROUPS: usize = 2;
pub const MAX_HOLDERS: usize = 3;
/// A recovery is shown no more than this: one over its quorum. More can only show it more slices.
/// With old disks it may need them all.
const MAX_REPORTS: usize = 4;

/// A batch, by its place in [`World::log`] counting from 1; 0 is before every batch. Along one
/// chain of slices these rise as the LSNs do.
pub type BatchNo = u8;
/// A last slice for each group.
pub type Points = [BatchNo; MAX_GROUPS];

#[derive(Clone, Copy, Default)]
pub struct Scope {
    pub groups: usize,
    /// The groups, as bits, that each batch of the first writer touches.
    pub first_batches: &'static [u8],
    pub recoveries: usize,
    pub successors_write: bool,
    pub replacement: bool,
    /// Whether one node may be told a durable point, which a recovery then starts from.
    pub tells: bool,
    /// So many nodes may go back to how they began. No mark shows it: the marks are as old, whether
    /// because none was recorded since, or because the metadata has gone back too.
    pub old_disks: usize,
    /// They go back with their memory instead, and do not boot. Their marks are then current.
    pub with_memory: bool,
    /// There are more old disks than any rule allows for, so commits may be lost, but only whole.
    pub may_lose: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    pub lsn: Lsn,
    pub previous: BatchNo,
    pub groups: u8,
    /// Each group's last slice before this batch.
    pub links: Points,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    Staying,
    Leaving,
    Learner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Past {
    /// It has run all along, or an operator has truthfully vouched for it.
    Whole,
    BootedOnOldDisk,
    /// With the complete points that its mark stands for.
    PutBackWithMemory(Points),
}

/// Holds one segment of every group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub part: Part,
    epoch: u8,
    history_len: u8,
    complete: Points,
    told: BatchNo,
    pub past: Past,
    /// What each leader has been acknowledged. It hears at once, which is the worst case, as it
    /// may still act as late as it likes.
    pub acknowledged: [Points; MAX_HOLDERS],
    /// What each leader was sent in answer to its fence: complete points, and the durable point.
    pub reported: [Option<(Points, BatchNo)>; MAX_HOLDERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Fencing,
    Copying { cut: BatchNo },
    Open { durable: BatchNo },
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    NotBegun,
    /// Counting both sets, since `target` was durable.
    Joint {
        target: BatchNo,
    },
    /// Sent to the metadata store, with no answer yet.
    Proposed {
        target: BatchNo,
        landed: bool,
    },
    Done,
}

/// The leader at index `i` has epoch `i + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leader {
    pub history_len: u8,
    pub phase: Phase,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub groups: usize,
    pub log: Vec<Batch>,
    /// Sorted: nodes that play the same part are interchangeable.
    pub nodes: Vec<Node>,
    pub leaders: Vec<Leader>,
    /// The metadata store: each cut with its leader, and whether the learner is promoted.
    cuts: Vec<(u8, BatchNo)>,
    swapped: bool,
    wrong_tails: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Claim,
    /// A fence, or a heartbeat.
    Contact {
        leader: usize,
        node: usize,
    },
    Ship {
        batch: BatchNo,
        group: usize,
        node: usize,
    },
    Pull {
        group: usize,
        node: usize,
        peer: usize,
    },
    Tell {
        leader: usize,
        node: usize,
    },
    PutBack {
        node: usize,
    },
    Acknowledge {
        leader: usize,
    },
    Cut {
        leader: usize,
    },
    RecordCut {
        leader: usize,
    },
    AdvanceChange {
        leader: usize,
    },
}

impl World {
    pub fn batch(&self, number: BatchNo) -> Option<&Batch> {
        self.log.get(usize::from(number).checked_sub(1)?)
    }

    pub fn lsn(&self, number: BatchNo) -> Lsn {
        self.batch(number).map_or(Lsn::ZERO, |batch| batch.lsn)
    }

    /// Each group's last slice as of the end of a batch.
    pub fn tails(&self, number: BatchNo) -> Points {
        let tail = |batch: &Batch, group: usize| {
            if batch.groups >> group & 1 == 1 { number } else { batch.links[group] }
        };
        self.batch(number)
            .map_or([0; MAX_GROUPS], |batch| std::array::from_fn(|group| tail(batch, group)))
    }

    /// A group's slices from `last` backwards.
    pub fn chain(&self, group: usize, last: BatchNo) -> impl Iterator<Item = BatchNo> {
        std::iter::successors(Some(last), move |&slice| Some(self.batch(slice)?.links[group]))
    }

    pub fn history(&self, len: u8) -> History {
        let mut history = History::default();
        for &(leader, cut) in &self.cuts[..usize::from(len)] {
            history.push(Cut {
                epoch: Epoch(u32::from(leader) + 1),
                at: self.lsn(cut),
                nonce: 0,
                digest: 0,
                is_torn: false,
                is_unproven: false,
                undoes_commits: false,
                number: 0,
            });
        }
        history
    }

    fn write(&mut self, leader: usize, mut previous: BatchNo, batches: &[u8]) {
        let mut lsn = Lsn::first(Epoch(leader as u32 + 1));
        for &groups in batches {
            self.log.push(Batch { lsn, previous, groups, links: self.tails(previous) });
            (previous, lsn) = (self.log.len() as BatchNo, lsn.next());
        }
    }

    /// R5: takes a later epoch and history, and drops what that annuls.
    fn learn(&mut self, node: usize, epoch: u8, history_len: u8) {
        let mut it = self.nodes[node];
        it.epoch = it.epoch.max(epoch);
        if history_len > it.history_len {
            it.history_len = history_len;
            let history = self.history(history_len);
            for (group, complete) in it.complete.iter_mut().enumerate() {
                *complete = self
                    .chain(group, *complete)
                    .find(|&slice| !history.is_annulled(self.lsn(slice)))
                    .unwrap();
            }
        }
        self.nodes[node] = it;
    }

    /// Whether the node takes a message from the leader.
    fn hears(&mut self, leader: usize, node: usize) -> bool {
        self.learn(node, leader as u8 + 1, self.leaders[leader].history_len);
        self.nodes[node].epoch == leader as u8 + 1
    }

    fn is_latest(&self, leader: usize) -> bool {
        leader + 1 == self.leaders.len()
    }

    fn take(&mut self, scope: &Scope, step: Step) -> Option<()> {
        match step {
            Step::Claim => {
                let change = if self.swapped { Change::Done } else { Change::NotBegun };
                self.leaders.push(Leader {
                    history_len: self.cuts.len() as u8,
                    phase: Phase::Fencing,
                    change,
                });
            }
            Step::Contact { leader, node } => {
                let reports =
                    self.nodes.iter().filter(|node| node.reported[leader].is_some()).count();
                if self.hears(leader, node) && (reports < MAX_REPORTS || scope.old_disks > 0) {
                    let node = &mut self.nodes[node];
                    node.reported[leader].get_or_insert((node.complete, node.told));
                }
            }
            Step::Ship { batch, group, node } => {
                let slice = *self.batch(batch).filter(|slice| slice.groups >> group & 1 == 1)?;
                let heard = self.hears(slice.lsn.epoch().0 as usize - 1, node);
                let complete = &mut self.nodes[node].complete[group];
                (heard && *complete == slice.links[group]).then(|| *complete = batch)?;
            }
            Step::Pull { group, node, peer } => {
                self.learn(node, self.nodes[peer].epoch, self.nodes[peer].history_len);
                self.learn(peer, self.nodes[node].epoch, self.nodes[node].history_len);
                let have = self.nodes[node].complete[group];
                let next = self
                    .chain(group, self.nodes[peer].complete[group])
                    .take_while(|&slice| slice > have)
                    .last()?;
                (self.batch(next)?.links[group] == have)
                    .then(|| self.nodes[node].complete[group] = next)?;
            }
            Step::Tell { leader, node } => {
                let Phase::Open { durable } = self.leaders[leader].phase else { return None };
                self.hears(leader, node)
                    .then(|| self.nodes[node].told = self.nodes[node].told.max(durable))?;
            }
            Step::PutBack { node } => {
                let (epoch, it) = (self.leaders.len() as u8, &mut self.nodes[node]);
                // Only what comes before a claim can be in the marks that it reads.
                (it.past == Past::Whole
                    && it.complete != [0; MAX_GROUPS]
                    && (epoch == 1 || !scope.with_memory))
                    .then_some(())?;
                it.past = match scope.with_memory {
                    true => Past::PutBackWithMemory(it.complete),
                    false => Past::BootedOnOldDisk,
                };
                // A node reads the epoch when it starts.
                (it.epoch, it.history_len) = (epoch, 1);
                (it.complete, it.told, it.reported) = Default::default();
            }
            Step::Acknowledge { leader } => {
                self.leaders[leader].phase =
                    Phase::Open { durable: decisions::next_durable(self, leader)? };
            }
            Step::Cut { leader } => {
                let tails = decisions::cut(self, leader)?;
                let cut =
                    (0..=self.log.len() as BatchNo).find(|&batch| self.lsn(batch) == tails.lsn)?;
                self.wrong_tails |= tails != decisions::tails(self, cut);
                self.leaders[leader].phase = Phase::Copying { cut };
            }
            Step::RecordCut { leader } => {
                let Phase::Copying { cut } = self.leaders[leader].phase else { return None };
                let writing = matches!(self.leaders[leader].change, Change::Proposed { .. });
                (self.is_latest(leader) && !writing && decisions::may_record(self, leader, cut))
                    .then_some(())?;
                self.cuts.push((leader as u8, cut));
                self.leaders[leader].history_len += 1;
                self.leaders[leader].phase = Phase::Open { durable: cut };
                if scope.successors_write {
                    self.write(leader, cut, &[(1 << self.groups) - 1]);
                }
            }
            Step::AdvanceChange { leader } => {
                self.leaders[leader].change = self.next_change(leader)?
            }
        }
        self.settle(scope);
        Some(())
    }

    /// Delivers acknowledgments, and erases whatever can no longer bear on a decision, so that
    /// states that differ only in that are one.
    fn settle(&mut self, scope: &Scope) {
        for index in 0..self.leaders.len() {
            // A recovery that has lost its epoch can record nothing.
            if !self.is_latest(index) && !matches!(self.leaders[index].phase, Phase::Open { .. }) {
                self.leaders[index] =
                    Leader { phase: Phase::Lost, change: Change::Done, ..self.leaders[index] };
            }
            let leader = self.leaders[index];
            let counting = match leader.phase {
                Phase::Fencing | Phase::Lost => false,
                Phase::Copying { .. } => true,
                Phase::Open { durable } => {
                    self.next_batch(index, durable).is_some()
                        || scope.replacement && self.is_latest(index)
                }
            };
            for node in &mut self.nodes {
                let known = &mut node.acknowledged[index];
                if !counting {
                    *known = [0; MAX_GROUPS];
                } else if (node.epoch, node.history_len) == (index as u8 + 1, leader.history_len) {
                    *known = std::array::from_fn(|group| known[group].max(node.complete[group]));
                }
                node.reported[index] =
                    node.reported[index].filter(|_| leader.phase == Phase::Fencing);
            }
        }
        self.nodes.sort_unstable();
    }

    /// The leader's own batch that follows `after`.
    pub fn next_batch(&self, leader: usize, after: BatchNo) -> Option<(BatchNo, &Batch)> {
        (1..)
            .zip(&self.log)
            .find(|(_, it)| it.previous == after && it.lsn.epoch().0 as usize == leader + 1)
    }

    fn next_change(&mut self, leader: usize) -> Option<Change> {
        let (Phase::Copying { cut: reached } | Phase::Open { durable: reached }) =
            self.leaders[leader].phase
        else {
            return None;
        };
        match self.leaders[leader].change {
            Change::NotBegun => Some(Change::Joint { target: reached }),
            Change::Joint { target } => decisions::may_swap(self, leader)
                .then_some(Change::Proposed { target, landed: false }),
            Change::Proposed { target, landed: false } if self.is_latest(leader) => {
                self.swapped = true;
                Some(Change::Proposed { target, landed: true })
            }
            Change::Proposed { landed: true, .. } => Some(Change::Done),
            Change::Proposed { .. } | Change::Done => None,
        }
    }

    /// Every point that has been acknowledged to clients, or recorded as a cut.
    fn promised(&self) -> impl Iterator<Item = BatchNo> {
        self.leaders.iter().filter_map(|leader| match leader.phase {
            Phase::Open { durable } => Some(durable),
            _ => None,
        })
    }

    fn copies(&self, batch: BatchNo, group: usize) -> usize {
        let absent = if self.swapped { Part::Leaving } else { Part::Learner };
        let tail = self.tails(batch)[group];
        let holds = |node: &&Node| {
            node.part != absent
                && self.chain(group, node.complete[group]).any(|slice| slice == tail)
        };
        self.nodes.iter().filter(holds).count()
    }

    fn is_annulled(&self, batch: BatchNo) -> bool {
        self.history(self.cuts.len() as u8).is_annulled(self.lsn(batch))
    }
}

impl Model for Scope {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut parts = vec![Part::Staying; 5];
        parts.extend(if self.replacement {
            &[Part::Leaving, Part::Learner][..]
        } else {
            &[Part::Staying]
        });
        let (acknowledged, reported) = Default::default();
        let node = |part| Node {
            part,
            epoch: 1,
            history_len: 1,
            complete: [0; MAX_GROUPS],
            told: 0,
            past: Past::Whole,
            acknowledged,
            reported,
        };
        let mut world = World {
            groups: self.groups,
            log: Vec::new(),
            nodes: parts.into_iter().map(node).collect(),
            leaders: vec![Leader {
                history_len: 1,
                phase: Phase::Open { durable: 0 },
                change: Change::NotBegun,
            }],
            cuts: vec![(0, 0)],
            swapped: false,
            wrong_tails: false,
        };
        world.write(0, 0, self.first_batches);
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let distinct = || {
            (0..world.nodes.len())
                .filter(|&node| node == 0 || world.nodes[node] != world.nodes[node - 1])
        };
        let untold = world.nodes.iter().all(|node| node.told == 0);
        steps.extend((world.leaders.len() <= self.recoveries).then_some(Step::Claim));
        let old_disks = world.nodes.iter().filter(|node| node.past != Past::Whole).count();
        if old_disks < self.old_disks && world.cuts.len() == 1 {
            steps.extend(distinct().map(|node| Step::PutBack { node }));
        }
        for leader in 0..world.leaders.len() {
            steps.extend([
                Step::Acknowledge { leader },
                Step::Cut { leader },
                Step::RecordCut { leader },
            ]);
            steps.extend(self.replacement.then_some(Step::AdvanceChange { leader }));
            steps.extend(distinct().map(|node| Step::Contact { leader, node }));
            steps.extend(
                distinct().filter(|_| self.tells && untold).map(|node| Step::Tell { leader, node }),
            );
        }
        for (node, group) in
            distinct().flat_map(|node| (0..self.groups).map(move |group| (node, group)))
        {
            steps.extend((1..=world.log.len() as BatchNo).map(|batch| Step::Ship {
                batch,
                group,
                node,
            }));
            let ahead = |&peer: &usize| {
                world.nodes[peer].complete[group] > world.nodes[node].complete[group]
            };
            steps.extend(distinct().filter(ahead).map(|peer| Step::Pull { group, node, peer }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step).map(|()| next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "P3: nothing acknowledged is ever cut",
                |scope: &Self, world: &World| {
                    scope.may_lose || world.promised().all(|batch| !world.is_annulled(batch))
                },
            ),
            Property::always(
                "P1, P2: all that is promised is on four recorded voters",
                |scope: &Self, world: &World| {
                    let needed = WRITE_QUORUM - scope.old_disks;
                    world.promised().all(|batch| {
                        (0..world.groups).all(|group| world.copies(batch, group) >= needed)
                    })
                },
            ),
            Property::always("R6: a cut names each group's true last slice", |_, world: &World| {
                !world.wrong_tails
            }),
            Property::sometimes("a batch on disk is cut off", |_, world: &World| {
                world.nodes.iter().any(|node| world.is_annulled(node.complete[0]))
            }),
            Property::sometimes("an unacknowledged batch is kept", |_, world: &World| {
                world.leaders[0].phase == Phase::Open { durable: 0 }
                    && world.cuts.last().is_some_and(|cut| cut.1 > 0)
            }),
            Property::sometimes("every recovery opens", |scope: &Self, world: &World| {
                world.cuts.len() > scope.recoveries && world.swapped == scope.replacement
            }),
        ]
    }
}
