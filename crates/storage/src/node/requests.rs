//! What the node does with each request, after first catching up with its sender's view (R5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use ledgerline_host::Link;
use ledgerline_log::{Epoch, Lsn, Slices};
use ledgerline_protocol::failover::STALL_NOTICE_LIFE;
use ledgerline_protocol::message::{
    Answer, Append, Ask, Assign, CatchUp, Description, Progress, Request,
};
use ledgerline_protocol::rollback::LostCommits;
use ledgerline_protocol::{DurablePoint, Generation, History};

use super::intake::Taken;
use super::{Ending, Node, OwedToHolder};

use crate::journal::Linked;
use crate::orders::Orders;
use crate::read::{self, Query};
use crate::segment::Segment;
use crate::stack::Stack;

/// How long slices wait for a flush to make room, before they are dropped and left to be fetched.
const ROOM_PATIENCE: Duration = Duration::from_millis(250);

impl Node {
    pub(super) async fn handle_request(&mut self, link: Link, request: Request) {
        let Request { view, body, .. } = request;
        let history = match &body {
            Ask::Describe => return self.describe(&link),
            Ask::Fence(fence) => Some(&fence.history),
            Ask::Assign(assign) => Some(&assign.history),
            Ask::Learn(history) => Some(history),
            _ => None,
        };
        // Only the holder is believed if its history forks from ours: a peer may be the one astray.
        let from_holder =
            matches!(body, Ask::Fence(_) | Ask::Assign(_)) && view.epoch >= self.orders.epoch;
        if history.is_some_and(|history| from_holder && self.is_contradicted_by(history)) {
            return;
        }
        // Our reply shows the holder the fork. A history would only be sent again and again.
        if view.forks_from(self.store.view()) {
            if history.is_none() {
                self.store.reply(&link, Answer::Behind);
            }
            return;
        }
        // Its metadata has missed a change of voters, so it must not even raise our epoch (R13).
        if body.is_holders() && self.orders.voters.refuses(view) {
            return self.store.reply(&link, Answer::Fenced);
        }
        // Whoever has claimed a later epoch knows all our cuts, unless its metadata is an old copy or
        // has been split off. It could recover nothing, and must not depose the writer (R13).
        let lacks_cuts = view.history_len < self.store.view().history_len;
        let epoch = if lacks_cuts { view.epoch.min(self.orders.epoch) } else { view.epoch };
        let claim = (body.is_holders() && !lacks_cuts).then_some(view.claim);
        if !self.learn(epoch, claim, history).await {
            return;
        }
        if view.history_len > self.store.view().history_len {
            return self.store.reply(&link, Answer::Behind);
        }
        let is_served = view.epoch == self.orders.epoch && self.orders.claim() == Some(view.claim);
        if body.is_holders() {
            if !is_served {
                return self.store.reply(&link, Answer::Fenced);
            }
            self.holder.link = Some(link.clone());
            self.witness(view.generation).await;
        }
        match body {
            Ask::Append(append) => self.append(append).await,
            Ask::Fence(fence) if self.is_outdated(view.epoch, fence.layout_version) => {}
            Ask::Assign(assign) if self.is_outdated(view.epoch, assign.id.layout_version) => {}
            Ask::Fence(fence) => self.holder.fence = Some((link, fence.attempt)),
            Ask::Assign(assign) => self.assign(assign).await,
            Ask::CatchUp(catch_up) => self.catch_up(catch_up),
            Ask::Condemn { boot } => {
                self.ending = (boot == self.boot.number).then_some(Ending::Condemned);
            }
            Ask::ReadPage(page) => read::enqueue(&self.store, Query::Page(link, page)),
            Ask::ListChanges(list) => read::enqueue(&self.store, Query::Changes(link, list)),
            Ask::Inquire { id } => {
                let (now, seen) = (self.store.host.now(), self.orders.revision());
                let silent_for = now.since(self.heard);
                let notice =
                    self.holder.stalled.filter(|(at, _)| now.since(*at) < STALL_NOTICE_LIFE);
                let stalled_for = notice.map_or(Duration::ZERO, |(_, time)| time);
                let answer = Answer::Hearing { id, silent_for, seen, stalled_for };
                self.store.reply(&link, answer);
            }
            Ask::Stalled(_) if !is_served => {}
            Ask::Stalled(time) => self.holder.stalled = Some((self.store.host.now(), time)),
            Ask::Peer(ask) => self.handle_peer_ask(link, view, &ask),
            Ask::Fetch { asker, groups } => self.handle_fetch(&link, asker, &groups),
            Ask::Deliver { source, slices } => self.handle_delivery(source, &slices),
            Ask::Learn(_) | Ask::Describe | Ask::Relay(_) => {}
        }
    }

    /// Whether the holder's layout is older than ours. Within one epoch that is a late message.
    fn is_outdated(&mut self, epoch: Epoch, layout_version: u64) -> bool {
        let outdated = layout_version < self.orders.layout_version();
        let assigned_earlier =
            self.orders.assignment.as_ref().is_some_and(|it| it.id.epoch < epoch);
        if outdated && assigned_earlier && !std::mem::replace(&mut self.holder.distrusted, true) {
            tracing::error!(
                "epoch {} was claimed on an old copy of the metadata; rebuild it from the disks",
                epoch.0
            );
        }
        outdated
    }

    /// Ends this boot if the volume's history leaves out some of what we know to be durable (R13).
    fn is_contradicted_by(&mut self, history: &History) -> bool {
        let (disk, durable) = (self.store.identity.id, self.store.known().durable);
        let lost = LostCommits::find(disk, durable, &self.orders.history, history);
        let is_news = |lost: &LostCommits| Some(lost.cut) != self.refuted;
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
        let is_unclaimed = epoch > self.orders.epoch
            || epoch == self.orders.epoch && self.orders.claim().is_none();
        let first_claim = claim.filter(|_| is_unclaimed).map(|claim| (epoch, claim));
        let ours = self.orders.history.cuts();
        let longer =
            history.filter(|it| it.cuts().len() > ours.len() && it.cuts().starts_with(ours));
        if longer.is_some_and(|history| self.is_contradicted_by(history)) {
            return false;
        }
        let epoch =
            longer.and_then(|it| it.cuts().last()).map_or(epoch, |cut| cut.epoch.max(epoch));
        let rises = epoch > self.orders.epoch;
        if !rises && longer.is_none() && first_claim.is_none() {
            return true;
        }
        let mut orders = self.orders.clone();
        orders.epoch = orders.epoch.max(epoch);
        orders.history = longer.cloned().unwrap_or(orders.history);
        orders.first_claim = first_claim.or(orders.first_claim);
        let is_overruled = self.orders.claim().is_some_and(|claim| orders.claim() != Some(claim));
        if !self.store_orders(orders).await {
            return false;
        }
        if rises || is_overruled {
            (self.holder, self.heard) = (OwedToHolder::default(), self.store.host.now());
        }
        if let Some(history) = longer {
            self.intake.annul(history);
            self.holes.forget();
            self.holder.wants_all = true;
        }
        let mut known = self.store.known.lock();
        (known.epoch, known.claim) = (self.orders.epoch, self.orders.claim());
        known.history = Arc::new(self.orders.history.clone());
        known.raise_durable(self.orders.history.durable_point());
        true
    }

    /// Stores a later generation, and only then shows it. If the disk refuses, the node goes on serving
    /// the holder, which does not count it as a witness.
    async fn witness(&mut self, voters: Generation) {
        if voters.number > self.orders.voters.number
            && self.store_orders(Orders { voters, ..self.orders.clone() }).await
        {
            self.store.known.lock().generation = voters;
        }
    }

    async fn store_orders(&mut self, mut orders: Orders) -> bool {
        let store = &*self.store;
        orders.generation += 1;
        match self.orders_files.write(&store.host, &orders).await {
            Ok(()) => self.orders = orders,
            Err(error) => {
                store.write_refused(&error);
                return false;
            }
        }
        store.orders_generation.store(self.orders.generation, SeqCst);
        true
    }

    /// The teller's history must be no longer than ours, or an annulled slice could pass for durable.
    pub(super) fn raise_durable(&self, durable: Lsn, digest: u64, floor: Lsn) -> Lsn {
        let mut known = self.store.known.lock();
        // A peer that has yet to learn of a cut which lost commits still calls them durable.
        if !known.history.is_annulled(durable) {
            known.raise_durable(DurablePoint { lsn: durable, digest });
        }
        known.floor = known.floor.max(floor.min(known.durable));
        known.durable
    }

    async fn append(&mut self, append: Append) {
        self.holder.round = self.holder.round.max(append.round);
        self.holder.wants_ack = true;
        self.holder.wants_all |= append.ack_all;
        if append.hears_you {
            self.heard = self.store.host.now();
        }
        self.raise_durable(append.durable, append.digest, append.floor);
        if !self.admitted {
            return;
        }
        self.wait_for_room(append.batches.iter().map(|batch| batch.slices.len()).sum()).await;
        for batch in &append.batches {
            let (lsn, header) = (batch.header.lsn, Some(batch.header));
            if lsn.epoch() > self.orders.epoch || self.orders.history.is_annulled(lsn) {
                continue;
            }
            let slices = || Slices::new(lsn, &batch.slices).map_while(Result::ok);
            slices().for_each(|slice| self.intake.expect(&slice));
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
        self.answer_holder().await;
        self.holder.wants_ack = true;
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
        (self.holder.wants_ack, self.holder.wants_all) = (true, true);
        let stored = self.orders.assignment.as_ref().map(|stored| stored.id);
        let stale = stored > Some(assign.id) || (self.admitted && stored == Some(assign.id));
        let groups: BTreeSet<_> = assign.segments.iter().map(|it| it.group).collect();
        let ids: BTreeSet<_> = assign.segments.iter().map(|it| it.segment).collect();
        let distinct = groups.len().min(ids.len()) == assign.segments.len();
        if assign.boot != self.boot.number || stale || !distinct {
            return;
        }
        let (assignment, admitted) = (Some(assign.clone()), self.boot);
        let orders = Orders { assignment, admitted, ..self.orders.clone() };
        if !self.store_orders(orders).await {
            return;
        }
        let old = self.store.segments();
        let mut segments = BTreeMap::new();
        for assigned in &assign.segments {
            let (group, id) = (assigned.group, assigned.segment);
            let kept = old.get(&group).filter(|segment| segment.id == id).cloned();
            segments
                .insert(group, kept.unwrap_or_else(|| Segment::new(id, group, Stack::default())));
        }
        self.store.metrics.segments.set(segments.len() as i64);
        *self.store.segments.lock() = Arc::new(segments);
        self.store.stacks_changed.notify_one();
        self.intake.follow_segments();
        self.holes.assign(&assign);
        self.admitted = true;
        self.store.is_admitted.store(true, Relaxed);
    }

    fn catch_up(&mut self, catch_up: CatchUp) {
        self.store.copy_bytes_per_second.store(catch_up.bytes_per_second, Relaxed);
        for (rank, want) in catch_up.wants.into_iter().enumerate() {
            match self.store.segment(want.group) {
                _ if !self.admitted || self.orders.history.is_annulled(want.upto) => {}
                // The acknowledgment must have been lost.
                Some(segment) if segment.complete() >= want.upto => self.holder.wants_all = true,
                _ => self.holes.want(rank, want),
            }
        }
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
            history: self.orders.history.clone(),
            generation: self.orders.voters,
            assignment: self.orders.assignment.clone(),
            segments: progress.collect(),
        };
        self.store.reply(link, Answer::Description(Box::new(description)));
    }
}
