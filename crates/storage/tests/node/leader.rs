//! Plays the epoch's leader by hand. Every node holds every group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Host, Link};
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::Doubt;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, GroupId, Lsn, Page, PageId};
use ledgerline_meta::Store;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::*;
use ledgerline_protocol::metadata::{Mark, Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::{
    DurablePoint, Generation, Geometry, History, Layout, NodeId, PointSet, SegmentId, View, codec,
};
use ledgerline_simhost::Rng;
use parking_lot::Mutex;

use crate::model::{GROUPS, Model, PAGES, group_of, groups};

const GEOMETRY: Geometry =
    Geometry { stripe_groups: GROUPS, group_pages: 1 << 20, is_clone: false };
/// Only so that a test which will never pass ends.
const PATIENCE: Duration = Duration::from_secs(60);
pub const TICK: Duration = Duration::from_millis(1);

pub struct Leader {
    pub host: Host,
    pub meta: Arc<dyn Store>,
    pub nodes: Vec<Contact>,
    pub model: Model,
    pub epoch: Epoch,
    pub history: History,
    pub generation: Generation,
    pub durable: Lsn,
    pub floor: Lsn,
    pub gaps: Vec<std::ops::Range<Lsn>>,
    pub marks: BTreeMap<NodeId, Mark>,
    pub copy_budget: u64,
    /// Numbers assignments and questions.
    serial: u64,
}

pub struct Contact {
    pub registration: Registration,
    pub link: Link,
    pub heard: Arc<Mutex<Heard>>,
}

#[derive(Default)]
pub struct Heard {
    pub complete: BTreeMap<SegmentId, Lsn>,
    pub ack: Ack,
    pub view: View,
    /// Everything but acknowledgments.
    pub others: Vec<Reply>,
}

impl Heard {
    pub fn take(&mut self, reply: Reply) {
        let ReplyBody::Ack(ack) = reply.body else { return self.others.push(reply) };
        if reply.view.history_len > self.view.history_len {
            self.complete.clear();
        } else if reply.view.history_len < self.view.history_len {
            return;
        }
        for Progress { segment, complete } in &ack.segments {
            let known = self.complete.entry(*segment).or_default();
            *known = (*known).max(*complete);
        }
        (self.ack, self.view) = (ack, reply.view);
    }
}

pub fn node_name(node: usize) -> String {
    format!("store-{node}")
}

pub fn segment_of(node: usize, group: GroupId) -> SegmentId {
    SegmentId(node as u32 * GROUPS + group.0)
}

impl Leader {
    /// Opens epoch 1 on nodes that have registered.
    pub async fn open(host: Host, meta: Arc<dyn Store>, nodes: usize, rng: Rng) -> Self {
        let mut leader = Self {
            host,
            meta,
            nodes: Vec::new(),
            model: Model::new(rng),
            epoch: Epoch(1),
            history: History::default(),
            generation: Generation::default(),
            durable: Lsn::ZERO,
            floor: Lsn::ZERO,
            gaps: Vec::new(),
            marks: BTreeMap::new(),
            copy_budget: 64 << 20,
            serial: 0,
        };
        leader.cut(Lsn::ZERO).await;
        for node in 0..nodes {
            let contact = leader.contact(node).await;
            leader.nodes.push(contact);
        }
        for node in 0..nodes {
            leader.assign(node).await;
        }
        leader
    }

    pub async fn registration(&self, node: usize) -> Registration {
        let key = format!("{STORAGE_PREFIX}{}", node_name(node));
        loop {
            if let Ok(Some(stored)) = ledgerline_meta::read(&*self.meta, &key).await {
                return stored.value;
            }
            self.host.sleep(TICK).await;
        }
    }

    async fn contact(&self, node: usize) -> Contact {
        let registration = self.registration(node).await;
        let heard = Arc::<Mutex<Heard>>::default();
        let inbox = heard.clone();
        let inbox = move |_: &Link, bytes: Bytes| inbox.lock().take(codec::decode(&bytes).unwrap());
        let link = self.host.network.dial(&registration.address, Arc::new(inbox));
        Contact { registration, link, heard }
    }

    /// Forgets what the node's earlier boots said.
    pub async fn meet_again(&mut self, node: usize) {
        self.nodes[node] = self.contact(node).await;
    }

    pub fn id(&self, node: usize) -> NodeId {
        self.nodes[node].registration.id
    }

    pub async fn record(&self) {
        let layout = Layout {
            geometry: GEOMETRY,
            // A real leader records a layout before it assigns from it.
            version: u32::MAX.into(),
            nodes: BTreeMap::new(),
            groups: Vec::new(),
            next_segment: SegmentId(0),
        };
        let (epoch, history, marks) = (self.epoch, self.history.clone(), self.marks.clone());
        let state = VolumeState {
            epoch,
            leader: Default::default(),
            history,
            layout,
            marks,
            durable: Default::default(),
            cluster: None,
            inherited_layout: None,
            rebuilt_from: None,
            generation: self.generation,
            former_voters: Default::default(),
            store_mark: None,
            sealed: false,
        };
        while ledgerline_meta::update(&*self.meta, VOLUME_KEY, |_| Some(state.clone()))
            .await
            .is_err()
        {
            self.host.sleep(TICK).await;
        }
    }

    pub async fn record_mark(&mut self, node: usize) {
        let Ack { boot, position, .. } = self.last_ack(node);
        let author = boot.author_at(position);
        let mark = Mark { position, boot: boot.number, checked: true, author, ..Mark::default() };
        self.marks.insert(self.id(node), mark);
        self.record().await;
    }

    pub async fn claim(&mut self) {
        self.epoch = self.epoch.next();
        self.record().await;
    }

    /// Records the cut, and tells no node.
    pub async fn cut(&mut self, at: Lsn) {
        self.history.push(Cut { epoch: self.epoch, at, ..Cut::default() });
        self.model.open(self.epoch, at);
        self.durable = at;
        self.record().await;
    }

    pub fn request(&self, node: usize, body: RequestBody) -> Request {
        Request { to: self.id(node), view: self.history.view(self.epoch), body }
    }

    pub fn send(&self, node: usize, body: RequestBody) {
        self.nodes[node].link.send(codec::encode(&self.request(node, body)));
    }

    /// Waits for `check` to give something, calling `remind` now and then.
    pub async fn until<T>(
        &self,
        what: &str,
        remind: impl Fn(),
        check: impl Fn() -> Option<T>,
    ) -> T {
        let started = self.host.now();
        for tick in 0.. {
            if tick % 50 == 0 {
                remind();
            }
            if let Some(found) = check() {
                return found;
            }
            assert!(self.host.now().since(started) < PATIENCE, "waited in vain: {what}");
            self.host.sleep(TICK).await;
        }
        unreachable!()
    }

    /// Repeats a request until `pick` takes an answer.
    pub async fn call<T>(
        &self,
        node: usize,
        request: Request,
        pick: impl Fn(&ReplyBody) -> Option<T>,
    ) -> T {
        let Contact { link, heard, .. } = &self.nodes[node];
        heard.lock().others.clear();
        let send = || _ = link.send(codec::encode(&request));
        self.until("an answer", send, || heard.lock().others.iter().find_map(|it| pick(&it.body)))
            .await
    }

    pub fn assignment(&mut self, node: usize) -> Assign {
        self.serial += 1;
        let others: Vec<_> = (0..self.nodes.len()).filter(|&other| other != node).collect();
        let peers: Vec<_> = others.iter().map(|&other| self.id(other)).collect();
        let assigned = |group| Assigned {
            group,
            segment: segment_of(node, group),
            voting: true,
            is_standby: false,
            peers: peers.clone(),
        };
        let address = |&it: &usize| (self.id(it), self.nodes[it].registration.address.clone());
        Assign {
            id: AssignmentId { epoch: self.epoch, layout_version: self.serial },
            boot: self.nodes[node].registration.boot,
            history: self.history.clone(),
            geometry: GEOMETRY,
            segments: groups().map(assigned).collect(),
            addresses: others.iter().map(address).collect(),
            names: Vec::new(),
        }
    }

    pub async fn assign(&mut self, node: usize) {
        let assign = self.assignment(node);
        self.impose(node, assign).await;
    }

    pub async fn impose(&self, node: usize, assign: Assign) {
        let taken = || (self.last_ack(node).assignment == Some(assign.id)).then_some(());
        self.until("an assignment", || self.send(node, RequestBody::Assign(assign.clone())), taken)
            .await;
    }

    pub fn durable_point(&self) -> DurablePoint {
        let groups = groups().map(|group| self.model.tail(group, self.durable)).collect();
        DurablePoint::of(&Tails { lsn: self.durable, groups })
    }

    pub fn append(&self, batches: Vec<Shipment>) -> RequestBody {
        let (durable, floor, ack_all) = (self.durable, self.floor, batches.is_empty());
        let digest = self.durable_point().digest;
        RequestBody::Append(Append {
            round: 0,
            durable,
            digest,
            floor,
            gaps: self.gaps.clone(),
            hears_you: true,
            ack_all,
            batches,
        })
    }

    pub fn last_ack(&self, node: usize) -> Ack {
        self.nodes[node].heard.lock().ack.clone()
    }

    /// An acknowledgment of every segment, made after all that has been sent so far.
    pub async fn fresh_ack(&mut self, node: usize) -> Ack {
        self.serial += 1;
        let RequestBody::Append(heartbeat) = self.append(Vec::new()) else { unreachable!() };
        let heartbeat = RequestBody::Append(Append { round: self.serial, ..heartbeat });
        let answered = || Some(self.last_ack(node)).filter(|ack| ack.round == self.serial);
        self.until("a heartbeat's answer", || self.send(node, heartbeat.clone()), answered).await
    }

    /// Whether the node has acknowledged every slice up to `lsn`.
    pub fn has(&self, node: usize, lsn: Lsn) -> bool {
        let heard = self.nodes[node].heard.lock();
        let complete = |group| heard.complete.get(&segment_of(node, group)).copied();
        heard.view.history_len == self.history.view(self.epoch).history_len
            && groups()
                .all(|group| complete(group).unwrap_or_default() >= self.model.tail(group, lsn))
    }

    pub async fn until_it_has(&self, node: usize, lsn: Lsn) {
        let heartbeat = || self.send(node, self.append(Vec::new()));
        self.until("an acknowledgment", heartbeat, || self.has(node, lsn).then_some(())).await;
    }

    /// Sends new batches to `nodes` and waits for them, but does not call them durable.
    pub async fn ship(&mut self, count: usize, nodes: &[usize]) {
        for _ in 0..count {
            let batch = self.model.extend();
            for &node in nodes {
                self.send(node, self.append(vec![batch.clone()]));
            }
            for &node in nodes {
                let resend = || {
                    if !self.has(node, batch.header.lsn) {
                        self.send(node, self.append(vec![batch.clone()]));
                    }
                };
                self.host.sleep(TICK).await;
                self.until("a batch", resend, || self.has(node, batch.header.lsn).then_some(()))
                    .await;
            }
        }
    }

    /// Makes new batches durable, and leaves the floor where it is.
    pub async fn commit(&mut self, count: usize, nodes: &[usize]) {
        for _ in 0..count {
            self.ship(1, nodes).await;
            self.durable = self.model.head();
        }
    }

    /// Makes new batches durable, with the floor close behind.
    pub async fn churn(&mut self, count: usize, nodes: &[usize]) {
        for _ in 0..count {
            self.floor = self.durable;
            self.commit(1, nodes).await;
        }
    }

    /// Gives up every point before the durable one, but for `pins`, which are in order.
    pub fn keep_only(&mut self, pins: &[Lsn]) {
        let needed = PointSet::of_points(pins.iter().copied().chain([self.durable]));
        (self.floor, self.gaps) = (needed.floor(), needed.gaps_above_floor().to_vec());
    }

    pub fn catch_up(&self, node: usize, upto: Lsn, urgent: bool) {
        let want =
            |group| Want { group, upto: self.model.tail(group, upto), urgent, sources: Vec::new() };
        let wants = groups().map(want).collect();
        self.send(
            node,
            RequestBody::CatchUp(CatchUp { bytes_per_second: self.copy_budget, wants }),
        );
    }

    pub async fn until_caught_up(&self, node: usize, urgent: bool) {
        let head = self.model.head();
        let remind = || {
            self.send(node, RequestBody::Learn(self.history.clone()));
            self.send(node, self.append(Vec::new()));
            self.catch_up(node, head, urgent);
        };
        self.until("catching up", remind, || self.has(node, head).then_some(())).await;
    }

    pub async fn fence(&mut self, node: usize) -> Report {
        self.serial += 1;
        let attempt = self.serial as u32;
        let fence = self.request(
            node,
            RequestBody::Fence(Fence {
                attempt,
                history: self.history.clone(),
                layout_version: self.serial,
            }),
        );
        let pick = |answer: &ReplyBody| match answer {
            ReplyBody::Report(report) if report.attempt == attempt => Some(report.clone()),
            _ => None,
        };
        self.call(node, fence, pick).await
    }

    /// Reads a page, and fails the test if it gets a wrong one.
    pub async fn read(&mut self, node: usize, page: PageId, at: Lsn) -> Result<(), Refusal> {
        self.serial += 1;
        let group = group_of(page);
        let read = ReadPage { id: self.serial, group, page, upto: self.model.tail(group, at) };
        let pick = |answer: &ReplyBody| match answer {
            ReplyBody::Page { id, page } if *id == read.id => Some(page.clone()),
            ReplyBody::Behind => Some(Err(Refusal::TryAnother)),
            _ => None,
        };
        let bytes = self.call(node, self.request(node, RequestBody::ReadPage(read)), pick).await?;
        assert!(
            Page::unpack(&bytes).unwrap() == self.model.page(page, at),
            "{page:?} at {at} is wrong"
        );
        Ok(())
    }

    /// Asks only the filter for a key. Gives `None` if that shows the key to be absent.
    pub async fn probe_filter(&mut self, (page, key): (PageId, KeyHash), at: Lsn) -> Option<Doubt> {
        self.serial += 1;
        let group = group_of(page);
        let read = ReadPage { id: self.serial, group, page, upto: self.model.tail(group, at) };
        let pick = |answer: &ReplyBody| match answer {
            ReplyBody::Filtered { absent, doubts } => {
                let doubt = doubts.iter().find(|(id, _)| *id == read.id).map(|(_, doubt)| *doubt);
                (absent.contains(&read.id) != doubt.is_some()).then_some(Ok::<_, Refusal>(doubt))
            }
            _ => None,
        };
        let body = RequestBody::FilterProbes(vec![(read, key)]);
        self.call(0, self.request(0, body), pick).await.unwrap()
    }

    /// Probes for a key, and fails the test unless the answer is right.
    pub async fn probe(
        &mut self,
        node: usize,
        (page, key): (PageId, KeyHash),
        at: Lsn,
    ) -> Result<bool, Refusal> {
        self.serial += 1;
        let group = group_of(page);
        let read = ReadPage { id: self.serial, group, page, upto: self.model.tail(group, at) };
        let pick = |answer: &ReplyBody| match answer {
            ReplyBody::Absent(ids) if ids.contains(&read.id) => Some(Ok((false, None))),
            ReplyBody::Page { id, page } if *id == read.id => {
                Some(page.clone().map(|it| (true, Some(it))))
            }
            ReplyBody::Behind => Some(Err(Refusal::TryAnother)),
            _ => None,
        };
        let body = RequestBody::Probes(vec![(read, key)]);
        let (holds, bytes) = self.call(node, self.request(node, body), pick).await?;
        let expected = self.model.page(page, at);
        assert_eq!(holds, expected.key_hashes().any(|held| held == key), "{page:?} at {at}");
        assert!(
            bytes.is_none_or(|it| Page::unpack(&it).unwrap() == expected),
            "{page:?} at {at} is wrong"
        );
        Ok(holds)
    }

    pub async fn check_pages(&mut self, node: usize, at: Lsn) {
        for page in (0..PAGES).map(PageId) {
            assert_eq!(self.read(node, page, at).await, Ok(()), "{page:?} at {at}");
        }
    }

    /// Like [`Self::check_pages`], but waits for repairs.
    pub async fn until_pages_are_served(&mut self, node: usize) {
        self.until_pages_are_served_at(node, self.durable).await;
    }

    pub async fn until_pages_are_served_at(&mut self, node: usize, at: Lsn) {
        let started = self.host.now();
        for page in (0..PAGES).map(PageId) {
            while self.read(node, page, at).await.is_err() {
                assert!(self.host.now().since(started) < PATIENCE, "{page:?} is never served");
                self.host.sleep(20 * TICK).await;
            }
        }
    }
}
