//! What the node does with each request, after first catching up with its sender's view (R5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use ledgerline_host::Link;
use ledgerline_log::{Epoch, Lsn, Slices};
use ledgerline_protocol::archiving::{ArchiveOrder, ArchiveTask};
use ledgerline_protocol::message::{
    Append, Assign, CatchUp, Description, Progress, ReplyBody, Request, RequestBody,
};
use ledgerline_protocol::recovery::failover::STALL_NOTICE_LIFE;
use ledgerline_protocol::trust::rollback::LostCommits;
use ledgerline_protocol::{DurablePoint, Generation, History};

use super::intake::Taken;
use super::{Ending, OwedToLeader, StorageNode};
use crate::archiver::Order;
use crate::format::hard_state::HardState;
use crate::journal::Linked;
use crate::read;
use crate::read::Query;
use crate::segment::Segment;
use crate::segment::stack::Stack;
use crate::store::Known;

/// How long slices wait for a flush to make room, before they are dropped and left to be fetched.
const ROOM_PATIENCE: Duration = Duration::from_millis(250);
/// Bounds the orders that wait for the archiver. The leader repeats one that is dropped.
const MAX_ARCHIVE_ORDERS: usize = 64;
/// The store that refuted a cut may have been an old copy, so a leader that insists has it asked again.
const REFUTATION_LIFE: Duration = Duration::from_secs(20);

impl StorageNode {
    /// Handles one request on the journal's task. The sender's view is reconciled with ours first,
    /// so that nothing is done for a deposed leader or under a history that we lack.
    pub(super) async fn handle_request(&mut self, link: Link, request: Request) {
        let Request { view, body, .. } = request;
        let history = match &body {
            RequestBody::Describe => return self.describe(&link),
            RequestBody::Fence(fence) => Some(&fence.history),
            RequestBody::Assign(assign) => Some(&assign.history),
            RequestBody::Learn(history) => Some(history),
            _ => None,
        };
        // Only the leader is believed if its history forks from ours: a peer may be the one astray.
        let from_leader = matches!(body, RequestBody::Fence(_) | RequestBody::Assign(_))
            && view.epoch >= self.hard_state.epoch;
        if history.is_some_and(|history| from_leader && self.is_contradicted_by(history)) {
            return;
        }
        if history.is_some_and(|it| it.has_outrun(self.hard_state.history.length())) {
            self.ending = self.ending.or(from_leader.then_some(Ending::Outrun));
            return;
        }
        // Our reply shows the leader the fork. A history would only be sent again and again.
        if view.forks_from(self.store.view()) {
            if history.is_none() {
                self.store.reply(&link, ReplyBody::Behind);
            }
            return;
        }
        // Its metadata has missed a change of voters, so it must not even raise our epoch (R13).
        if body.is_leaders() && self.hard_state.voters.refuses(view) {
            return self.store.reply(&link, ReplyBody::Fenced);
        }
        // Whoever has claimed a later epoch knows all our cuts, unless its metadata is an old copy or
        // has been split off. It could recover nothing, and must not depose the writer (R13).
        let lacks_cuts = view.history_len < self.store.view().history_len;
        let epoch = if lacks_cuts { view.epoch.min(self.hard_state.epoch) } else { view.epoch };
        let claim = (body.is_leaders() && !lacks_cuts).then_some(view.claim);
        if !self.learn(epoch, claim, history).await {
            return;
        }
        if view.history_len > self.store.view().history_len {
            return self.store.reply(&link, ReplyBody::Behind);
        }
        let is_served =
            view.epoch == self.hard_state.epoch && self.hard_state.claim() == Some(view.claim);
        if body.is_leaders() {
            if !is_served {
                return self.store.reply(&link, ReplyBody::Fenced);
            }
            self.leader.link = Some(link.clone());
            self.witness(view.generation).await;
        }
        match body {
            RequestBody::Append(append) => self.append(append).await,
            RequestBody::Fence(fence) if self.is_outdated(view.epoch, fence.layout_version) => {}
            RequestBody::Assign(assign)
                if self.is_outdated(view.epoch, assign.id.layout_version) => {}
            RequestBody::Fence(fence) => self.leader.fence = Some((link, fence.attempt)),
            RequestBody::Assign(assign) => self.assign(assign).await,
            RequestBody::CatchUp(catch_up) => self.catch_up(catch_up),
            RequestBody::Archive(order) => self.order_archiving(link, *order),
            RequestBody::Condemn { boot } => {
                self.ending = (boot == self.boot.number).then_some(Ending::Condemned);
            }
            RequestBody::ReadPage(page) => {
                read::enqueue(&self.store, &self.queues.queries, Query::Page(link, page))
            }
            RequestBody::Unused => {}
            RequestBody::Probes(mut probes) => {
                read::answer_probes_at_once(&self.store, &link, &mut probes);
                for (page, key) in probes {
                    read::enqueue(
                        &self.store,
                        &self.queues.queries,
                        Query::Probe(link.clone(), page, key),
                    );
                }
            }
            RequestBody::FilterProbes(mut probes) => {
                read::answer_filter_probes(&self.store, &link, &mut probes);
                for (page, key) in probes {
                    let query = Query::Probe(link.clone(), page, key);
                    read::enqueue(&self.store, &self.queues.queries, query);
                }
            }
            RequestBody::ReadPageFrom { read, start } => {
                read::enqueue(&self.store, &self.queues.queries, Query::PageFrom(link, read, start))
            }
            RequestBody::ListChanges(list) => {
                read::enqueue(&self.store, &self.queues.queries, Query::Changes(link, list))
            }
            RequestBody::Inquire { id, .. } => {
                let (now, seen) = (self.store.host.now(), self.hard_state.revision());
                let silent_for = now.since(self.heard);
                let notice =
                    self.leader.stalled.filter(|(at, _)| now.since(*at) < STALL_NOTICE_LIFE);
                let stall = notice.map(|(_, notice)| notice).unwrap_or_default();
                let has_hung_up = self.leader.link.as_ref().is_some_and(|link| link.is_broken());
                let answer = ReplyBody::Hearing { id, silent_for, seen, stall, has_hung_up };
                self.store.reply(&link, answer);
            }
            RequestBody::Stalled(_) if !is_served => {}
            RequestBody::Stalled(it) => self.leader.stalled = Some((self.store.host.now(), it)),
            RequestBody::Peer(ask) => self.handle_peer_ask(link, view, &ask),
            RequestBody::Fetch { asker, groups } => self.handle_fetch(&link, asker, &groups),
            RequestBody::Deliver { source, slices } => self.handle_delivery(source, &slices),
            RequestBody::Learn(_) | RequestBody::Describe => {}
            // The dispatcher deals with these.
            RequestBody::Relay(_) | RequestBody::Echo(_) => {}
        }
    }

    /// Says whether the leader's layout is older than ours. Within one epoch that is a late
    /// message.
    fn is_outdated(&mut self, epoch: Epoch, layout_version: u64) -> bool {
        let outdated = layout_version < self.hard_state.layout_version();
        let assigned_earlier =
            self.hard_state.assignment.as_ref().is_some_and(|it| it.id.epoch < epoch);
        if outdated && assigned_earlier && !std::mem::replace(&mut self.leader.distrusted, true) {
            tracing::error!(
                "epoch {} was claimed on an old copy of the metadata; rebuild it from the disks",
                epoch.0
            );
        }
        outdated
    }

    /// Ends this boot if the volume's history leaves out some of what we know to be durable (R13).
    fn is_contradicted_by(&mut self, history: &History) -> bool {
        let disk = self.store.identity.id;
        let durable = self.store.known().durable;
        let lost = LostCommits::find(disk, durable, &self.hard_state.history, history);
        let refuted = self.refuted.filter(|(_, at)| self.store.host.now() < *at + REFUTATION_LIFE);
        let is_news = |lost: &LostCommits| refuted.is_none_or(|(cut, _)| cut != lost.cut);
        self.ending = lost.filter(is_news).map(Ending::Contradicted).or(self.ending);
        lost.is_some()
    }

    /// Stores a newer epoch, its first claim and a longer history, and only then acts on them. False if
    /// the disk refused or contradicts them, in which case the message that brought them must be dropped.
    pub(super) async fn learn(
        &mut self,
        epoch: Epoch,
        claim: Option<u32>,
        history: Option<&History>,
    ) -> bool {
        let is_unclaimed = epoch > self.hard_state.epoch
            || epoch == self.hard_state.epoch && self.hard_state.claim().is_none();
        let first_claim = claim.filter(|_| is_unclaimed).map(|claim| (epoch, claim));
        let ours = &self.hard_state.history;
        let longer = history.filter(|it| it.length() > ours.length() && it.extends(ours));
        if longer.is_some_and(|history| self.is_contradicted_by(history)) {
            return false;
        }
        let epoch =
            longer.and_then(|it| it.cuts().last()).map_or(epoch, |cut| cut.epoch.max(epoch));
        let rises = epoch > self.hard_state.epoch;
        if !rises && longer.is_none() && first_claim.is_none() {
            return true;
        }
        // A frame's highest LSN shows whether it has annulled slices only if no frame spans a cut.
        if longer.is_some() && self.intake.unsaved {
            self.save().await;
        }
        let mut hard_state = self.hard_state.clone();
        hard_state.epoch = hard_state.epoch.max(epoch);
        if let Some(longer) = longer {
            hard_state.history.catch_up(longer);
            // A restart replays the journal, and must still know which of its slices to leave out.
            if !self.intake.unsaved {
                let ring = self.store.ring.lock();
                hard_state.history.forget_old(longer.cuts().len(), ring.highest_lsns());
            }
        }
        hard_state.first_claim = first_claim.or(hard_state.first_claim);
        let is_overruled =
            self.hard_state.claim().is_some_and(|claim| hard_state.claim() != Some(claim));
        if !self.store_hard_state(hard_state).await {
            return false;
        }
        if rises || is_overruled {
            self.leader = OwedToLeader::default();
            self.heard = self.store.host.now();
            self.store.was_led.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        if let Some(history) = longer {
            self.intake.annul(history);
            self.holes.forget();
            self.leader.wants_all = true;
        }
        let mut known = self.store.known.lock();
        (known.epoch, known.claim) = (self.hard_state.epoch, self.hard_state.claim());
        known.history = Arc::new(self.hard_state.history.clone());
        known.raise_durable(self.hard_state.history.durable_point());
        true
    }

    /// Stores a later generation, and only then shows it. If the disk refuses, the node goes on serving
    /// the leader, which does not count it as a witness.
    async fn witness(&mut self, voters: Generation) {
        if voters.number > self.hard_state.voters.number
            && self.store_hard_state(HardState { voters, ..self.hard_state.clone() }).await
        {
            self.store.known.lock().generation = voters;
        }
    }

    async fn store_hard_state(&mut self, mut hard_state: HardState) -> bool {
        let store = &*self.store;
        hard_state.generation += 1;
        match self.hard_state_files.write(&store.host, &hard_state).await {
            Ok(()) => self.hard_state = hard_state,
            Err(error) => {
                store.write_refused(&error);
                return false;
            }
        }
        store.orders_generation.store(self.hard_state.generation, SeqCst);
        true
    }

    /// Raises the durable point and the floor that this node knows. The teller's history must be no
    /// longer than ours, or an annulled slice could pass for durable.
    pub(super) fn raise_durable(&self, durable: Lsn, digest: u64, floor: Lsn) -> Lsn {
        let mut known = self.store.known.lock();
        // A peer that has yet to learn of a cut which lost commits still calls them durable.
        if !known.history.is_annulled(durable) {
            known.raise_durable(DurablePoint { lsn: durable, digest });
        }
        known.floor = known.floor.max(floor.min(known.durable));
        known.durable
    }

    /// Takes in the leader's durable point and floor, and gives each slice to its segment.
    async fn append(&mut self, append: Append) {
        self.leader.round = self.leader.round.max(append.round);
        self.leader.wants_ack = true;
        self.leader.wants_all |= append.ack_all;
        if append.hears_you {
            self.heard = self.store.host.now();
            self.store.was_led.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        self.raise_durable(append.durable, append.digest, append.floor);
        if !append.gaps.is_empty() {
            self.store.learn_gaps(append.gaps);
        }
        if !self.admitted {
            return;
        }
        self.wait_for_room(append.batches.iter().map(|batch| batch.slices.len()).sum()).await;
        for batch in &append.batches {
            let lsn = batch.header.lsn;
            let header = Some(batch.header);
            if lsn.epoch() > self.hard_state.epoch || self.hard_state.history.is_annulled(lsn) {
                continue;
            }
            let slices = || Slices::new(lsn, &batch.slices).map_while(Result::ok);
            slices().for_each(|slice| self.intake.prefetch(&slice));
            for slice in slices() {
                let linked =
                    Linked { lsn, previous: slice.previous, header, records: slice.records };
                if self.intake.take(slice.group, &linked) == Taken::Behind {
                    self.holes.gap(slice.group, lsn);
                }
            }
        }
    }

    /// Slows a burst to the pace of the flusher, which is cheaper than dropping and fetching it.
    async fn wait_for_room(&mut self, bytes: usize) {
        if bytes == 0 || self.intake.measure_room() > 2 * bytes {
            return;
        }
        self.save().await;
        self.answer_leader().await;
        self.leader.wants_ack = true;
        let store = self.store.clone();
        let known = store.known();
        let flush_would_help = || {
            let ring = store.ring.lock();
            ring.needs_before(ring.first_unsettled(|lsn| known.is_settled(lsn)))
        };
        let deadline = store.host.now() + ROOM_PATIENCE;
        while self.intake.measure_room() <= 2 * bytes && !store.disk_full() && flush_would_help() {
            store.flush_wanted.notify_one();
            let left = deadline.since(store.host.now());
            if store.host.timeout(left, store.journal_freed.notified()).await.is_none() {
                break;
            }
        }
    }

    async fn assign(&mut self, assign: Assign) {
        self.leader.wants_ack = true;
        self.leader.wants_all = true;
        let stored = self.hard_state.assignment.as_ref().map(|stored| stored.id);
        let stale = stored > Some(assign.id) || (self.admitted && stored == Some(assign.id));
        let groups: BTreeSet<_> = assign.segments.iter().map(|it| it.group).collect();
        let ids: BTreeSet<_> = assign.segments.iter().map(|it| it.segment).collect();
        let distinct = groups.len().min(ids.len()) == assign.segments.len();
        if assign.boot != self.boot.number || stale || !distinct {
            return;
        }
        let (assignment, admitted) = (Some(assign.clone()), self.boot);
        let hard_state = HardState { assignment, admitted, ..self.hard_state.clone() };
        if !self.store_hard_state(hard_state).await {
            return;
        }
        let old = self.store.segments();
        let mut segments = BTreeMap::new();
        for assigned in &assign.segments {
            let group = assigned.group;
            let id = assigned.segment;
            let kept = old.get(&group).filter(|segment| segment.id == id).cloned();
            let segment = kept.unwrap_or_else(|| Segment::new(id, group, Stack::default()));
            segment.is_standby.store(assigned.is_standby, Relaxed);
            segments.insert(group, segment);
        }
        self.store.metrics.segments.set(segments.len() as i64);
        *self.store.segments.lock() = Arc::new(segments);
        self.store.stacks_changed.notify_one();
        self.intake.follow_segments();
        self.holes.assign(&assign);
        self.store.stripe_groups.store(assign.geometry.stripe_groups, Relaxed);
        self.admitted = true;
        self.store.is_admitted.store(true, Relaxed);
    }

    fn catch_up(&mut self, catch_up: CatchUp) {
        self.store.copy_bytes_per_second.store(catch_up.bytes_per_second, Relaxed);
        for (rank, want) in catch_up.wants.into_iter().enumerate() {
            match self.store.segment(want.group) {
                _ if !self.admitted || self.hard_state.history.is_annulled(want.upto) => {}
                // The acknowledgment must have been lost.
                Some(segment) if segment.complete() >= want.upto => self.leader.wants_all = true,
                _ => self.holes.want(rank, want),
            }
        }
    }

    fn order_archiving(&self, link: Link, order: ArchiveOrder) {
        let assignment = self.hard_state.assignment.as_ref().filter(|_| self.admitted);
        let geometry = assignment.map(|it| it.geometry);
        // Only the question that comes before the cut needs nothing of this node's disk.
        if geometry.is_none() && order.task != ArchiveTask::FindEnd {
            return;
        }
        if let ArchiveTask::Pack { durable, .. } = order.task {
            self.raise_durable(durable.lsn, durable.digest, Lsn::ZERO);
        }
        let Known { epoch, history, .. } = self.store.known();
        let order = Order { link, epoch, history, geometry, order };
        self.queues.archive_orders.offer(order, 1, MAX_ARCHIVE_ORDERS).ok();
    }

    fn describe(&self, link: &Link) {
        let identity = &self.store.identity;
        let segments = self.store.segments();
        // A peer may erase its own copy on this word, so it stops short of any damage.
        let progress = segments.values().map(|it| {
            let sound = it.stack().damaged().map_or(Lsn::MAX, |layer| layer.info.after);
            Progress { segment: it.id, complete: it.complete().min(sound) }
        });
        let description = Description {
            cluster: identity.cluster,
            name: identity.name.clone(),
            zone: identity.zone.clone(),
            history: self.hard_state.history.clone(),
            generation: self.hard_state.voters,
            assignment: self.hard_state.assignment.clone(),
            segments: progress.collect(),
        };
        self.store.reply(link, ReplyBody::Description(Box::new(description)));
    }
}
