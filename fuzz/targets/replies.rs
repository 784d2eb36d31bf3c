//! Any series of replies and probes to an epoch's leader, among honest answers that carry it through
//! recovery, commits and repair.
#![no_main]

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_fuzz::plausible::Plausible;
use ledgerline_host::Instant;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, Lsn, PageId, Record};
use ledgerline_protocol::commit::batching::{Batch};
use ledgerline_protocol::reads::feed::{Feed, MapVersion};
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::leader::{Action, Leader};
use ledgerline_protocol::message::{Ack, Boot, Progress, Reply, ReplyBody, Report};
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::commit::relay::{FanOut};
use ledgerline_protocol::fleet::repair::{RepairPolicy};
use ledgerline_protocol::{BootNumber, Geometry, History, JournalPosition, NodeId};
use ledgerline_protocol::fleet::{placement};
use libfuzzer_sys::fuzz_target;

const NODES: u64 = 8;
const EPOCH: Epoch = Epoch(2);
const GEOMETRY: Geometry = Geometry { stripe_groups: 2, group_pages: 16 };
const BOOT: Boot =
    Boot { number: BootNumber(1), position: JournalPosition(0), author: BootNumber::ZERO };

struct Writer {
    now: Instant,
    leader: Leader,
    /// Once it is open: the feed, the durable point and the last batch.
    open: Option<(Feed, Tails, Tails)>,
}

fuzz_target!(|input: &[u8]| {
    let nodes: Vec<_> = (0..NODES).map(NodeId).collect();
    let source = &mut Plausible::new(input, nodes.clone(), Lsn::first(EPOCH));
    let mut writer = Writer::new(source.draw.among(&[FanOut::Direct, FanOut::Relays]));
    while !source.draw.is_empty() {
        let (from, view) = (source.draw.among(&nodes), writer.leader.view());
        match source.draw.byte() {
            ..48 => nodes.iter().for_each(|&node| writer.answer_honestly(node)),
            48..64 => writer.answer_honestly(from),
            64..96 => {
                writer.hear(source.make().map(|it| Reply { from, view, body: ReplyBody::Ack(it) }))
            }
            96..128 => writer.hear(source.make().map(|it| Reply {
                from,
                view,
                body: ReplyBody::Report(it),
            })),
            128..144 => writer.hear(source.make().map(|body| Reply { from, view, body })),
            144..148 => writer.hear(source.make()),
            148..160 => writer.probe(source),
            160..192 => writer.commit(PageId(source.draw.below(32) as u64)),
            _ => {
                writer.now =
                    writer.now + Duration::from_millis(source.draw.among(&[10, 100, 450, 5000]));
                writer.leader.tick(writer.now);
                writer.leader.status(writer.now);
            }
        }
        if !writer.act() {
            break;
        }
    }
});

impl Writer {
    fn new(fan_out: FanOut) -> Self {
        let registration = |node: u64| Registration {
            id: NodeId(node),
            zone: (node % 3).to_string(),
            address: node.to_string(),
            http_address: None,
            boot: BOOT.number,
            condemned: Vec::new(),
            draining: false,
            vouched_boot: None,
            vouched_store: None,
            lost_commits: Default::default(),
            old_metadata: Default::default(),
            accepted_tear: None,
            accepted_digest: 0,
            machine: Default::default(),
            applicant: None,
            archive: None,
            overruled_archive: Default::default(),
        };
        let fleet: BTreeMap<_, _> =
            (0..NODES).map(|it| (it.to_string(), registration(it))).collect();
        let (layout, mut history) =
            (placement::first_layout(GEOMETRY, 2, &fleet).unwrap(), History::default());
        history.push(Cut { epoch: Epoch(1), at: Lsn::ZERO, ..Cut::default() });
        let (now, leader, marks) = Default::default();
        let state = VolumeState {
            epoch: EPOCH,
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
        let policy = RepairPolicy { away_grace: Duration::from_secs(1), ..Default::default() };
        Self { now, leader: Leader::new(now, state, fleet, fan_out, policy, true), open: None }
    }

    fn hear(&mut self, reply: Option<Reply>) {
        if let Some(reply) = reply {
            self.leader.handle_reply(self.now, reply);
        }
    }

    /// As a node would that has everything.
    fn answer_honestly(&mut self, from: NodeId) {
        let (view, round) = (self.leader.view(), self.leader.latest_round());
        let mut segments = Vec::new();
        for (group, members) in self.leader.state().layout.iter() {
            let complete = self.open.as_ref().map_or(Lsn::ZERO, |(_, _, last)| last.of(group));
            let own =
                members.iter().flat_map(|member| member.segments()).filter(|it| it.node == from);
            segments.extend(own.map(|it| Progress { segment: it.id, complete }));
        }
        let report = ReplyBody::Report(Report { boot: BOOT, ..Report::default() });
        for body in [report, ReplyBody::Ack(Ack { boot: BOOT, round, segments, ..Ack::default() })]
        {
            self.hear(Some(Reply { from, view, body }));
        }
    }

    fn commit(&mut self, page: PageId) {
        let Some((_, _, last)) = &mut self.open else { return };
        let lsn = if last.lsn.epoch() == EPOCH { last.lsn.next() } else { Lsn::first(EPOCH) };
        let batch = Batch::new(GEOMETRY, last, lsn, &[Record { page, change: &[0] }]);
        self.leader.append(self.now, batch);
    }

    fn probe(&mut self, source: &mut Plausible) {
        let (Some((feed, durable, _)), Some(probe)) = (&mut self.open, source.make()) else {
            return;
        };
        feed.handle_probe(self.now, probe, self.leader.latest_round());
        feed.publish(self.now, durable, |_| true, |_, _| true);
        feed.replicas(self.now, Duration::from_secs(1));
        self.leader.set_floor(feed.floor(self.now));
    }

    /// False once it is deposed.
    fn act(&mut self) -> bool {
        self.leader.flush(self.now);
        while let Some(action) = self.leader.poll_action() {
            match (action, &mut self.open) {
                (Action::Deposed | Action::Refuted(_), _) => return false,
                (Action::Record(state), _) => {
                    let encoded = ledgerline_protocol::codec::encode_metadata(&state);
                    let read: Result<VolumeState, _> =
                        ledgerline_protocol::codec::decode_metadata(&encoded);
                    assert!(read.is_ok(), "no successor could read what it records");
                    self.leader.handle_recorded(self.now);
                }
                (Action::Open { cut }, _) => {
                    self.open = Some((Feed::new(self.now, cut.lsn), cut.clone(), cut));
                }
                (Action::Durable(batch), Some((feed, durable, _))) => {
                    durable.lsn = batch.header.lsn;
                    feed.push(self.now, batch.whole());
                }
                (Action::Confirmed { round, .. }, Some((feed, ..))) => {
                    feed.handle_confirmed(round, Duration::ZERO, Lsn::ZERO, MapVersion::default());
                }
                _ => {}
            }
        }
        true
    }
}
