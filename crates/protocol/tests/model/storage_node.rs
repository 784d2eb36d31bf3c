//! A storage node without I/O, for models that run whole leaders. Every batch is of the first group.

use ledgerline_log::{BatchHeader, Epoch, GroupId, Lsn};
use ledgerline_protocol::message::{
    Ack, Assign, AssignmentId, Boot, Fence, Progress, Reply, ReplyBody, Report, Request,
    RequestBody, SegmentReport,
};
use ledgerline_protocol::trust::disk::{Memory, first_mark};
use ledgerline_protocol::trust::doubt::{Continuity, LocalMark, Reach};
use ledgerline_protocol::{BootNumber, Generation, History, JournalPosition, SegmentId, View};

const WRITTEN: GroupId = GroupId(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    epoch: Epoch,
    history: History,
    generation: Generation,
    assignment: Option<AssignmentId>,
    segments: Vec<(GroupId, SegmentId)>,
    pub log: Vec<BatchHeader>,
    position: JournalPosition,
    author: BootNumber,
}

/// It is never told a durable point, as if each commit had been acknowledged only a moment ago.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StorageNode {
    pub disk: Disk,
    boot: Boot,
    continuity: Continuity,
    is_admitted: bool,
}

impl StorageNode {
    pub fn start(disk: Disk, number: BootNumber, continuity: Continuity) -> Self {
        let boot = Boot { number, position: disk.position, author: disk.author };
        Self { disk, boot, continuity, is_admitted: false }
    }

    pub fn local_mark(&self) -> LocalMark {
        let Disk { epoch, history, generation, position, author, .. } = &self.disk;
        let orders = u64::from(epoch.0) + history.cuts().len() as u64 + generation.number;
        let reach = Reach { author: *author, position: *position, orders };
        LocalMark { boot: self.boot.number, continuity: self.continuity, reach }
    }

    pub fn restart(self, memory: Memory) -> Self {
        let mark = first_mark(memory, self.local_mark().reach, self.boot.number, Some(0));
        Self::start(self.disk, mark.boot, mark.continuity)
    }

    /// `peers_batches` are those that it could fetch from the nodes that it reaches.
    pub fn handle(&mut self, request: Request, peers_batches: &[BatchHeader]) -> Option<Reply> {
        let from = request.to;
        let body = self.answer(request, peers_batches)?;
        let Disk { epoch, history, generation, .. } = &self.disk;
        // The nonce of each claim is its epoch.
        let view = View { claim: epoch.0, generation: *generation, ..history.view(*epoch) };
        Some(Reply { from, view, body })
    }

    fn answer(&mut self, request: Request, peers_batches: &[BatchHeader]) -> Option<ReplyBody> {
        let (Request { view, body, .. }, disk) = (request, &mut self.disk);
        let own = disk.history.view(disk.epoch);
        if view.forks_from(own) {
            return None;
        }
        let lacks_cuts = view.history_len < own.history_len;
        if view.epoch < disk.epoch || lacks_cuts || disk.generation.refuses(view) {
            return Some(ReplyBody::Fenced);
        }
        disk.epoch = view.epoch;
        if let RequestBody::Fence(Fence { history, .. })
        | RequestBody::Assign(Assign { history, .. })
        | RequestBody::Learn(history) = &body
        {
            history.cuts().starts_with(disk.history.cuts()).then_some(())?;
            disk.history = history.clone();
            disk.log.retain(|batch| !history.is_annulled(batch.lsn));
        } else if view.history_len > own.history_len {
            return Some(ReplyBody::Behind);
        }
        disk.generation = view.generation;
        match body {
            RequestBody::Fence(fence) => Some(self.report(fence.attempt)),
            RequestBody::Append(append) => {
                append.batches.iter().for_each(|batch| self.store(batch.header));
                Some(self.ack(append.round))
            }
            RequestBody::Assign(assign) if assign.boot == self.boot.number => {
                let segments =
                    Vec::from_iter(assign.segments.iter().map(|it| (it.group, it.segment)));
                if !segments.iter().any(|it| it.0 == WRITTEN && disk.segments.contains(it)) {
                    disk.log.clear();
                }
                (disk.assignment, disk.segments, self.is_admitted) =
                    (Some(assign.id), segments, true);
                Some(self.ack(0))
            }
            RequestBody::CatchUp(catch_up) => {
                let upto = catch_up.wants.iter().find(|want| want.group == WRITTEN)?.upto;
                peers_batches.iter().filter(|it| it.lsn <= upto).for_each(|&it| self.store(it));
                Some(self.ack(0))
            }
            _ => None,
        }
    }

    fn store(&mut self, batch: BatchHeader) {
        let disk = &mut self.disk;
        let has_segment = self.is_admitted && disk.segments.iter().any(|it| it.0 == WRITTEN);
        let is_next = batch.previous == disk.log.last().map_or(Lsn::ZERO, |last| last.lsn);
        if has_segment && is_next && !disk.history.is_annulled(batch.lsn) {
            disk.log.push(batch);
            (disk.position.0, disk.author) = (disk.position.0 + 1, self.boot.number);
        }
    }

    fn slices(&self, group: GroupId) -> Vec<Lsn> {
        self.disk.log.iter().filter(|_| group == WRITTEN).map(|batch| batch.lsn).collect()
    }

    fn ack(&self, round: u64) -> ReplyBody {
        let progress = |&(group, segment): &_| Progress {
            segment,
            complete: self.slices(group).pop().unwrap_or(Lsn::ZERO),
        };
        ReplyBody::Ack(Ack {
            boot: self.boot,
            position: self.disk.position,
            round,
            assignment: self.disk.assignment.filter(|_| self.is_admitted),
            segments: self.disk.segments.iter().map(progress).collect(),
            continuity: self.continuity,
            ..Ack::default()
        })
    }

    fn report(&self, attempt: u32) -> ReplyBody {
        let segment = |&(group, segment): &_| SegmentReport {
            segment,
            settled: Lsn::ZERO,
            above: self.slices(group),
        };
        ReplyBody::Report(Report {
            attempt,
            boot: self.boot,
            position: self.disk.position,
            assignment: self.disk.assignment,
            batches: self.disk.log.clone(),
            segments: self.disk.segments.iter().map(segment).collect(),
            continuity: self.continuity,
            ..Report::default()
        })
    }
}
