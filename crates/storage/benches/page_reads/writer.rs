//! Plays the writer of a volume that has one storage node.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledgerline_host::{Host, Link};
use ledgerline_log::{BatchHeader, Epoch, GroupId, Lsn, Page, PageId, Record, Slice};
use ledgerline_meta::Store;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::*;
use ledgerline_protocol::metadata::{Registration, STORAGE_PREFIX, VOLUME_KEY, VolumeState};
use ledgerline_protocol::{Geometry, History, Layout, SegmentId, codec};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use crate::leaves;

pub const NODE: &str = "store";
pub const GROUPS: usize = 8;
const EPOCH: Epoch = Epoch(1);
const MAX_BATCHES_IN_FLIGHT: usize = 4;
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// For a run that reads flat out.
const READS_IN_FLIGHT: usize = 256;

pub struct Writer {
    link: Link,
    replies: mpsc::UnboundedReceiver<Bytes>,
    node: Registration,
    history: History,
    /// As of the last batch that was sent, and of the last that was acknowledged.
    sent: State,
    durable: State,
    in_flight: VecDeque<Batch>,
    last_sent_at: Instant,
    complete: [Lsn; GROUPS],
    /// Each with the cells that its page must have had.
    reads: FxHashMap<u64, (PageId, u32, Instant)>,
    next_read: u64,
    waits: Waits,
}

#[derive(Clone)]
struct State {
    lsn: Lsn,
    /// Each group's last slice.
    tails: [Lsn; GROUPS],
    /// How many cells each leaf has ever had.
    counts: Vec<u32>,
}

struct Batch {
    lsn: Lsn,
    tails: [Lsn; GROUPS],
    counts: BTreeMap<PageId, u32>,
    sent_at: Instant,
}

#[derive(Default)]
pub struct Waits {
    pub reads: Vec<Duration>,
    pub batches: Vec<Duration>,
    pub refused: u64,
}

struct Unchecked {
    page: PageId,
    count: u32,
    packed: Bytes,
}

impl Unchecked {
    fn check(&self) {
        if !Page::unpack(&self.packed).is_ok_and(|it| leaves::is_right(self.page, self.count, &it))
        {
            eprintln!("page {} is wrong", self.page.0);
            std::process::exit(1);
        }
    }
}

fn group_of(page: PageId) -> usize {
    page.0 as usize % GROUPS
}

impl Writer {
    pub async fn open(host: &Host, meta: Arc<dyn Store>, pages: u64) -> Self {
        let key = format!("{STORAGE_PREFIX}{NODE}");
        let node: Registration = loop {
            if let Ok(Some(stored)) = ledgerline_meta::read(&*meta, &key).await {
                break stored.value;
            }
        };
        let mut history = History::default();
        history.push(Cut { epoch: EPOCH, at: Lsn::ZERO, ..Cut::default() });
        let geometry =
            Geometry { stripe_groups: GROUPS as u32, group_pages: 1 << 30, is_clone: false };
        let (nodes, groups, next_segment) = (BTreeMap::new(), Vec::new(), SegmentId(0));
        let volume = VolumeState {
            durable: Default::default(),
            cluster: None,
            inherited_layout: None,
            rebuilt_from: None,
            generation: Default::default(),
            former_voters: Default::default(),
            store_mark: None,
            sealed: false,
            epoch: EPOCH,
            leader: Default::default(),
            history: history.clone(),
            layout: Layout { geometry, version: 1, nodes, groups, next_segment },
            marks: BTreeMap::new(),
        };
        ledgerline_meta::update(&*meta, VOLUME_KEY, |_| Some(volume.clone())).await.unwrap();

        let (inbox, replies) = mpsc::unbounded_channel();
        let inbox = Arc::new(move |_: &Link, reply| _ = inbox.send(reply));
        let tails = [Lsn::ZERO; GROUPS];
        let state = State { lsn: Lsn::ZERO, tails, counts: vec![0; pages as usize] };
        let writer = Self {
            link: host.network.dial(&node.address, inbox),
            replies,
            node,
            history,
            sent: state.clone(),
            durable: state,
            in_flight: VecDeque::new(),
            last_sent_at: Instant::now(),
            complete: tails,
            reads: FxHashMap::default(),
            next_read: 0,
            waits: Waits::default(),
        };
        writer.assign(geometry);
        writer
    }

    fn assign(&self, geometry: Geometry) {
        let assigned = |it| Assigned {
            group: GroupId(it),
            segment: SegmentId(it),
            voting: true,
            is_standby: false,
            peers: vec![],
        };
        self.link.send(self.encode(RequestBody::Assign(Assign {
            names: Vec::new(),
            id: AssignmentId { epoch: EPOCH, layout_version: 1 },
            boot: self.node.boot,
            history: self.history.clone(),
            geometry,
            segments: (0..GROUPS as u32).map(assigned).collect(),
            addresses: Default::default(),
        })));
    }

    fn encode(&self, body: RequestBody) -> Bytes {
        codec::encode(&Request { to: self.node.id, view: self.history.view(EPOCH), body })
    }

    pub async fn load(&mut self) {
        const PAGES_PER_BATCH: usize = 256;
        let mut pages = (0..self.sent.counts.len() as u64).map(PageId).peekable();
        while pages.peek().is_some() || !self.in_flight.is_empty() {
            if self.may_ship() {
                let batch = pages.by_ref().take(PAGES_PER_BATCH);
                self.ship(batch.map(|page| (page, leaves::loaded(page))).collect());
            }
            self.take_replies().await;
        }
        self.take_waits();
    }

    pub fn may_ship(&self) -> bool {
        self.in_flight.len() < MAX_BATCHES_IN_FLIGHT
            && self.last_sent_at.elapsed() >= BATCH_INTERVAL
    }

    /// Sends one batch that adds a cell to each of `pages`.
    pub fn insert(&mut self, pages: impl Iterator<Item = PageId>) {
        let mut counts = BTreeMap::new();
        for page in pages {
            *counts.entry(page).or_insert(self.sent.counts[page.0 as usize]) += 1;
        }
        self.ship(counts);
    }

    fn ship(&mut self, counts: BTreeMap<PageId, u32>) {
        if counts.is_empty() {
            return;
        }
        let previous = self.sent.lsn;
        let lsn = if previous == Lsn::ZERO { Lsn::first(EPOCH) } else { previous.next() };
        let mut records = [const { Vec::new() }; GROUPS];
        for (&page, &count) in &counts {
            let before = std::mem::replace(&mut self.sent.counts[page.0 as usize], count);
            let change = &leaves::change(page, before, count);
            Record { page, change }.encode(&mut records[group_of(page)]);
        }
        let (mut slices, mut groups) = (Vec::new(), 0);
        for (group, records) in records.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            let previous = std::mem::replace(&mut self.sent.tails[group], lsn);
            Slice { group: GroupId(group as u32), previous, records }.encode(lsn, &mut slices);
            groups += 1;
        }
        let header = BatchHeader { lsn, previous, groups };
        // No read is of an older state than the oldest that is in flight, well within this.
        let floor = Lsn(self.durable.lsn.0.saturating_sub(1000));
        self.link.send(self.encode(RequestBody::Append(Append {
            round: 0,
            durable: self.durable.lsn,
            digest: 0,
            floor,
            gaps: Vec::new(),
            hears_you: true,
            ack_all: false,
            batches: vec![Shipment { header, slices: slices.into() }],
        })));
        (self.sent.lsn, self.last_sent_at) = (lsn, Instant::now());
        let (tails, sent_at) = (self.sent.tails, self.last_sent_at);
        self.in_flight.push_back(Batch { lsn, tails, counts, sent_at });
    }

    pub fn room_for_reads(&self) -> u64 {
        READS_IN_FLIGHT.saturating_sub(self.reads.len()) as u64
    }

    pub fn read(&mut self, pages: impl Iterator<Item = PageId>) {
        let (mut requests, now) = (Vec::new(), Instant::now());
        for page in pages {
            self.next_read += 1;
            let (id, group) = (self.next_read, group_of(page));
            self.reads.insert(id, (page, self.durable.counts[page.0 as usize], now));
            let (group, upto) = (GroupId(group as u32), self.durable.tails[group]);
            requests.push(self.encode(RequestBody::ReadPage(ReadPage { id, group, page, upto })));
        }
        self.link.send_all(&mut requests);
    }

    /// Waits up to a millisecond for some.
    pub async fn take_replies(&mut self) {
        let mut replies = Vec::new();
        let some = self.replies.recv_many(&mut replies, 64);
        tokio::time::timeout(Duration::from_millis(1), some).await.ok();
        let mut pages = Vec::new();
        for reply in replies {
            match codec::decode::<Reply>(&reply).unwrap().body {
                ReplyBody::Ack(ack) => self.take_ack(&ack),
                ReplyBody::Page { id, page } => pages.extend(self.take_page(id, page)),
                other => panic!("unexpected answer: {other:?}"),
            }
        }
        // Checking a page costs about as much as serving it, and would bound the rate here.
        if !pages.is_empty() {
            tokio::spawn(async move { pages.iter().for_each(Unchecked::check) });
        }
    }

    fn take_ack(&mut self, ack: &Ack) {
        for progress in &ack.segments {
            self.complete[progress.segment.0 as usize] = progress.complete;
        }
        let is_durable = |it: &mut Batch| it.tails.iter().zip(&self.complete).all(|(a, b)| a <= b);
        while let Some(batch) = self.in_flight.pop_front_if(is_durable) {
            (self.durable.lsn, self.durable.tails) = (batch.lsn, batch.tails);
            for (page, count) in batch.counts {
                self.durable.counts[page.0 as usize] = count;
            }
            self.waits.batches.push(batch.sent_at.elapsed());
        }
    }

    fn take_page(&mut self, id: u64, answer: Result<Bytes, Refusal>) -> Option<Unchecked> {
        let (page, count, asked_at) = self.reads.remove(&id).expect("one answer for each read");
        match answer {
            Ok(_) => self.waits.reads.push(asked_at.elapsed()),
            Err(_) => self.waits.refused += 1,
        }
        Some(Unchecked { page, count, packed: answer.ok()? })
    }

    pub fn take_waits(&mut self) -> Waits {
        std::mem::take(&mut self.waits)
    }
}
