//! What one batch costs the writer's shipping thread, by the size of the fleet. Only the leader's
//! own work is timed: no socket is opened, and nodes answer at once that they have all they were sent.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, Lsn, PageId, Record};
use ledgerline_protocol::commit::batching::Batch;
use ledgerline_protocol::commit::relay::FanOut;
use ledgerline_protocol::fleet::placement;
use ledgerline_protocol::leader::{Action, Leader};
use ledgerline_protocol::message::{
    Ack, AssignmentId, Boot, Progress, Reply, ReplyBody, Report, Request, RequestBody,
};
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::{BootNumber, Geometry, JournalPosition, NodeId, SegmentId, codec};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUPS: u32 = 400;
const BOOT: Boot =
    Boot { number: BootNumber(1), position: JournalPosition(0), author: BootNumber(0) };
/// 5 ms of Farepath at 60,000 payments a second.
const PACE: Duration = Duration::from_millis(5);
const RECORDS: u64 = 1200;
const RECORD: [u8; 34] = [0; 34];
const BATCHES: usize = 400;
/// Long enough for the leader to take its fleet for calm.
const WARM_UP: usize = 600;

fn main() {
    println!("               us for a batch         us for a tick            us for   for a batch");
    println!(
        "stripe  nodes  shipping  counting     usual  worst 5%  worst   a report  messages  bytes out  bytes in"
    );
    for stripe_groups in [4, GROUPS] {
        for nodes in [12, 24, 48, 99, 474, 999] {
            let mut writer = Writer::new(
                Geometry { stripe_groups, group_pages: 1 << 20, is_clone: false },
                nodes,
            );
            (0..WARM_UP).for_each(|_| _ = writer.two_batches());
            let costs: Vec<Cost> = (0..BATCHES).map(|_| writer.two_batches()).collect();
            let percentile = |percent: usize, of: &dyn Fn(&Cost) -> usize| {
                let mut values = Vec::from_iter(costs.iter().map(of));
                values.sort_unstable();
                values[(BATCHES - 1) * percent / 100]
            };
            let micros = |percent, work: Work| {
                percentile(percent, &|cost| cost.times[work as usize].as_micros() as usize)
            };
            let [shipping, counting] =
                [Work::Shipping, Work::Counting].map(|it| micros(50, it) / 2);
            let (tick, review) = (micros(50, Work::Tick), micros(95, Work::Tick));
            let plan = micros(100, Work::Tick);
            let report = micros(50, Work::Report);
            let messages = percentile(50, &|cost| cost.messages) / 2;
            let sent = percentile(50, &|cost| cost.sent) / 2;
            let received = percentile(50, &|cost| cost.received) / 2;
            println!(
                "{stripe_groups:6} {nodes:6} {shipping:9} {counting:9} {tick:9} {review:9} {plan:6} {report:10} \
                 {messages:9} {sent:10} {received:9}"
            );
        }
    }
}

#[derive(Clone, Copy)]
enum Work {
    Shipping,
    Counting,
    /// One tick in ten has a review of the fleet.
    Tick,
    /// What the leader's driver asks for five times a second.
    Report,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    times: [Duration; 4],
    messages: usize,
    sent: usize,
    received: usize,
}

struct Writer {
    now: Instant,
    leader: Leader,
    segments: BTreeMap<NodeId, Vec<SegmentId>>,
    tails: Option<Tails>,
    cost: Cost,
}

impl Writer {
    fn new(geometry: Geometry, nodes: u64) -> Self {
        let registration = |node: u64| Registration {
            id: NodeId(node.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            zone: (node % 3).to_string(),
            address: format!("10.0.{}.{}:7400", node / 250, node % 250),
            http_address: None,
            boot: BOOT.number,
            condemned: Vec::new(),
            draining: false,
            vouched_boot: None,
            vouched_store: None,
            lost_commits: None,
            old_metadata: None,
            accepted_tear: None,
            accepted_digest: 0,
            machine: Default::default(),
            applicant: None,
            archive: None,
            overruled_archive: None,
            room_bytes: 0,
        };
        let fleet = (0..nodes).map(|node| (node.to_string(), registration(node))).collect();
        let layout =
            placement::first_layout(geometry, GROUPS, &fleet).expect("there are three zones");
        let mut segments: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for member in layout.groups.iter().flatten() {
            segments.entry(member.voter.node).or_default().push(member.voter.id);
        }
        let (now, leader, history, marks, policy) = Default::default();
        let state = VolumeState {
            epoch: Epoch(1),
            leader,
            history,
            layout,
            marks,
            durable: Default::default(),
            cluster: None,
            inherited_layout: None,
            rebuilt_from: None,
            generation: Default::default(),
            former_voters: Default::default(),
            store_mark: None,
            sealed: false,
        };
        let leader = Leader::new(now, state, fleet, FanOut::Auto, policy, true);
        Self { now, leader, segments, tails: None, cost: Cost::default() }
    }

    /// And the one tick that falls among them.
    fn two_batches(&mut self) -> Cost {
        for _ in 0..2 {
            self.now = self.now + PACE;
            if let Some(tails) = &mut self.tails {
                let lsn = tails.lsn.next().max(Lsn::first(Epoch(1)));
                let record = |page| Record { page: PageId(page), change: &RECORD };
                let geometry = self.leader.state().layout.geometry;
                let batch =
                    Batch::new(geometry, tails, lsn, &Vec::from_iter((0..RECORDS).map(record)));
                self.timed(Work::Shipping, |leader, now| leader.append(now, batch));
            }
            self.exchange();
        }
        self.timed(Work::Tick, Leader::tick);
        self.timed(Work::Report, |leader, now| {
            let room = (leader.room_beside_standbys(now), leader.room_without_standbys(now));
            std::hint::black_box((leader.status(now), leader.room(now), room));
        });
        self.exchange();
        std::mem::take(&mut self.cost)
    }

    #[allow(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        reason = "this measures real time"
    )]
    fn timed(&mut self, kind: Work, work: impl FnOnce(&mut Leader, Instant)) {
        let started = std::time::Instant::now();
        work(&mut self.leader, self.now);
        self.cost.times[kind as usize] += started.elapsed();
    }

    fn exchange(&mut self) {
        self.timed(Work::Shipping, Leader::flush);
        while let Some(action) = self.leader.poll_action() {
            match action {
                Action::Send { frame, .. } => {
                    self.cost.messages += 1;
                    self.cost.sent += frame.len();
                    let Some(reply) = self.answer(&frame) else { continue };
                    let reply = codec::encode(&reply);
                    self.cost.received += reply.len();
                    self.timed(Work::Counting, |leader, now| {
                        leader.handle_reply(now, codec::decode(&reply).expect("it was encoded"));
                        leader.flush(now);
                    });
                }
                Action::Record(_) => self.leader.handle_recorded(self.now),
                Action::Open { cut } => self.tails = Some(cut),
                _ => {}
            }
        }
    }

    fn answer(&self, frame: &[u8]) -> Option<Reply> {
        let Request { to, view, body } = codec::decode(frame).expect("it was encoded");
        let complete = self.tails.as_ref().map_or(Lsn::ZERO, |tails| tails.lsn);
        let ack = |round| {
            let segments = self.segments[&to].iter().map(|&segment| Progress { segment, complete });
            let state = self.leader.state();
            let assignment =
                Some(AssignmentId { epoch: state.epoch, layout_version: state.layout.version });
            ReplyBody::Ack(Ack {
                boot: BOOT,
                round,
                assignment,
                segments: segments.collect(),
                ..Ack::default()
            })
        };
        let flatten = |reply: Reply| -> Vec<Bytes> {
            match reply.body {
                ReplyBody::Relayed(replies) => replies,
                _ => vec![codec::encode(&reply)],
            }
        };
        let body = match body {
            RequestBody::Relay(branches) => {
                let replies = branches.iter().filter_map(|branch| self.answer(&branch.frame));
                ReplyBody::Relayed(replies.flat_map(flatten).collect())
            }
            RequestBody::Append(append) => ack(append.round),
            RequestBody::Assign(_) => ack(0),
            RequestBody::Fence(fence) => ReplyBody::Report(Report {
                attempt: fence.attempt,
                boot: BOOT,
                ..Report::default()
            }),
            _ => return None,
        };
        Some(Reply { from: to, view, body })
    }
}
