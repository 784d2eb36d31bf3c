//! Page reads against made-up storage nodes, each of which serves its queue at a fixed pace.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::page::KeyHash;
use ledgerline_log::port::{
    Doubt, PageRequest, ProbeDepth, ProbeHit, ProbedPages, ReadError, Recipient, Tails,
};
use ledgerline_log::{Epoch, GroupId, Lsn, Page, PageId, ReadPoint};
use ledgerline_protocol::message::{ReadPage, Refusal};
use ledgerline_protocol::reads::feed::Map;
use ledgerline_protocol::reads::{
    Actions, Fetched, Finished, MAX_OUTSTANDING, MAX_OUTSTANDING_PROBES, ProbedKey, Prober, Reads,
    Wanted,
};
use ledgerline_protocol::{History, NodeId};

use crate::{at, layout};

const GROUPS: u32 = 8;
const STEP: Duration = Duration::from_micros(100);
const MILLISECOND: Duration = Duration::from_millis(1);
/// The nodes in the reader's zone.
const NEAR: [NodeId; 2] = [NodeId(0), NodeId(3)];

struct Client(Arc<AtomicBool>);

impl Recipient for Client {
    fn is_waiting(&self) -> bool {
        self.0.load(Relaxed)
    }

    fn receive(self: Box<Self>, _: Result<Page, ReadError>) {}
}

impl Prober for Client {
    fn is_waiting(&self) -> bool {
        self.0.load(Relaxed)
    }

    fn receive(self: Box<Self>, _: Result<ProbedPages, ReadError>) {}
}

#[derive(Default)]
struct Node {
    /// The requests, each with its key if it is a probe.
    queue: VecDeque<(ReadPage, Option<ProbedKey>)>,
    /// When it began on the head of its queue.
    busy_since: Instant,
    service_time: Duration,
    refusal: Option<Refusal>,
}

struct Fleet {
    reads: Reads,
    now: Instant,
    slack: Duration,
    /// When the scheduler asked to be polled.
    next_poll: Option<Instant>,
    nodes: BTreeMap<NodeId, Node>,
    sent: Vec<(Instant, NodeId, PageId)>,
    finished: Vec<Finished>,
    pages: u64,
}

impl Fleet {
    fn new(service_time: Duration) -> Self {
        Self::seen_from("zone-0", service_time)
    }

    fn seen_from(zone: &str, service_time: Duration) -> Self {
        let layout = layout(6, GROUPS);
        let node = |&id| (id, Node { service_time, ..Node::default() });
        let nodes = layout.nodes.keys().map(node).collect();
        let mut reads = Reads::new(zone.to_owned(), 0);
        let map = Map { epoch: Epoch::default(), history: History::default(), layout };
        reads.handle_map(Arc::new(map));
        let (sent, finished) = Default::default();
        Self {
            reads,
            now: at(0),
            slack: Duration::ZERO,
            next_poll: None,
            nodes,
            sent,
            finished,
            pages: 0,
        }
    }

    /// Gives the page, and the flag that says whether its reader is still waiting.
    fn begin(&mut self, is_urgent: bool) -> (PageId, Arc<AtomicBool>) {
        self.pages += 1;
        let (page, is_waiting) = (PageId(self.pages % 8000), Arc::new(AtomicBool::new(true)));
        let at = ReadPoint(Arc::new(Tails { lsn: Lsn(1), groups: vec![Lsn(1); GROUPS as usize] }));
        let recipient = Box::new(Client(is_waiting.clone()));
        self.reads
            .handle_request(self.now, Wanted::Page(PageRequest { page, at, is_urgent, recipient }));
        (page, is_waiting)
    }

    fn begin_probe(&mut self) {
        self.begin_probe_of(ProbeDepth::Leaf);
    }

    fn begin_probe_of(&mut self, depth: ProbeDepth) {
        self.begin_probes(1, depth);
    }

    /// Begins one request for so many probes, each of the page after the last.
    fn begin_probes(&mut self, count: u64, depth: ProbeDepth) {
        let keys = (1..=count).map(|it| (PageId((self.pages + it) % 8000), KeyHash(1))).collect();
        self.pages += count;
        let prober = Box::new(Client(Arc::new(true.into())));
        let at = ReadPoint(Arc::new(Tails { lsn: Lsn(1), groups: vec![Lsn(1); GROUPS as usize] }));
        self.reads.handle_request(self.now, Wanted::Probes { keys, depth, at, prober });
    }

    /// Keeps `clients` reads pending.
    fn run(&mut self, clients: usize, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            while self.reads.pending() < clients {
                self.begin(false);
            }
            if self.reads.has_queued() || self.next_poll.is_some_and(|due| due <= self.now) {
                self.poll();
            }
            self.now = self.now + STEP;
            self.serve();
        }
    }

    fn poll(&mut self) {
        let mut actions = Actions::default();
        self.next_poll = self.reads.poll(self.now, self.slack, &mut actions);
        self.finished.append(&mut actions.finished);
        for (to, read, key) in actions.sends {
            let node = self.nodes.get_mut(&to).unwrap();
            if node.queue.is_empty() {
                node.busy_since = self.now;
            }
            node.queue.push_back((read, key));
            self.sent.push((self.now, to, read.page));
        }
    }

    fn serve(&mut self) {
        for (&id, node) in &mut self.nodes {
            if self.now.since(node.busy_since) >= node.service_time
                && let Some((read, key)) = node.queue.pop_front()
            {
                node.busy_since = self.now;
                let fetched = key.map_or(Fetched::Page(Page::zeroed()), |_| Fetched::Absent);
                let answer = node.refusal.map_or(Ok(fetched), Err);
                self.finished.extend(self.reads.handle_answer(self.now, id, read.id, answer));
            }
        }
    }

    fn set_service_time(&mut self, nodes: &[NodeId], time: Duration) {
        for node in nodes {
            self.nodes.get_mut(node).unwrap().service_time = time;
        }
    }

    fn refuse_all(&mut self, refusal: Refusal) {
        for node in self.nodes.values_mut() {
            node.refusal = Some(refusal);
        }
    }

    fn longest_wait(&self) -> Duration {
        self.finished.iter().map(|read| read.waited).max().unwrap()
    }
}

#[test]
fn a_light_load_reads_each_group_from_one_near_copy() {
    let mut fleet = Fleet::new(STEP);
    fleet.run(4, 1000 * MILLISECOND);
    let group = |page: PageId| page.0 % u64::from(GROUPS);
    let used: BTreeSet<_> = fleet.sent.iter().map(|&(_, node, page)| (group(page), node)).collect();
    assert_eq!(used.len(), GROUPS as usize);
    assert!(used.iter().all(|(_, node)| NEAR.contains(node)));
}

#[test]
fn a_heavy_load_spills_each_group_to_one_far_copy() {
    let mut fleet = Fleet::new(MILLISECOND);
    fleet.run(120, 1000 * MILLISECOND);
    let mut far = BTreeMap::<u64, BTreeSet<NodeId>>::new();
    let later_half = &fleet.sent[fleet.sent.len() / 2..];
    for &(_, node, page) in later_half.iter().filter(|(_, node, _)| !NEAR.contains(node)) {
        far.entry(page.0 % u64::from(GROUPS)).or_default().insert(node);
    }
    assert!(!far.is_empty() && far.values().all(|nodes| nodes.len() == 1), "{far:?}");
}

#[test]
fn an_overload_uses_every_copy_and_wastes_few_requests() {
    for service_time in [MILLISECOND, 10 * MILLISECOND] {
        let mut fleet = Fleet::new(service_time);
        fleet.run(3000, 3000 * service_time);
        let capacity = 6 * 3000;
        assert!(fleet.finished.iter().all(|read| read.outcome.is_ok()));
        assert!(fleet.finished.len() > capacity * 93 / 100, "{}", fleet.finished.len());
        assert!(fleet.nodes.values().all(|node| node.queue.len() <= MAX_OUTSTANDING));
    }
}

#[test]
fn paused_nodes_cost_a_read_only_milliseconds_and_are_used_again_afterwards() {
    for clients in [1, 20] {
        let mut fleet = Fleet::new(STEP);
        fleet.run(clients, 100 * MILLISECOND);
        fleet.set_service_time(&NEAR, Duration::MAX);
        fleet.run(clients, 5000 * MILLISECOND);
        assert!(fleet.longest_wait() < 15 * MILLISECOND, "{:?}", fleet.longest_wait());

        fleet.set_service_time(&NEAR, STEP);
        fleet.run(clients, 1000 * MILLISECOND);
        assert!(fleet.sent.iter().rev().take(100).all(|(_, node, _)| NEAR.contains(node)));
    }
}

#[test]
fn a_node_that_is_always_slow_gets_few_reads() {
    let mut fleet = Fleet::new(STEP);
    fleet.set_service_time(&NEAR[..1], 50 * MILLISECOND);
    fleet.run(2, 5000 * MILLISECOND);
    let slow = fleet.sent.iter().filter(|(_, node, _)| *node == NEAR[0]).count();
    assert!(slow * 100 < fleet.sent.len(), "{slow} of {}", fleet.sent.len());
    assert!(fleet.longest_wait() < 10 * MILLISECOND, "{:?}", fleet.longest_wait());
}

#[test]
fn a_queued_read_is_passed_by_an_urgent_one_and_dropped_if_nobody_waits() {
    let mut fleet = Fleet::new(MILLISECOND);
    fleet.run(1000, 100 * MILLISECOND);
    let [(ordinary, _), (abandoned, is_waiting), (urgent, _)] =
        [false, false, true].map(|is_urgent| fleet.begin(is_urgent));
    is_waiting.store(false, Relaxed);
    fleet.run(0, 1000 * MILLISECOND);

    let turn = |page| fleet.sent.iter().position(|sent| sent.2 == page);
    assert!(turn(urgent).unwrap() + 100 < turn(ordinary).unwrap());
    assert_eq!(turn(abandoned), None);
    assert_eq!(fleet.reads.pending(), 0);
}

#[test]
fn refused_reads_back_off_at_different_times_and_fail_in_the_end() {
    let mut fleet = Fleet::new(STEP);
    fleet.refuse_all(Refusal::TryAnother);
    for _ in 0..10 {
        fleet.begin(false);
    }
    fleet.run(0, 16_000 * MILLISECOND);
    let is_unavailable = |read: &Finished| matches!(read.outcome, Err(ReadError::Unavailable(_)));
    assert_eq!(fleet.finished.iter().filter(|read| is_unavailable(read)).count(), 10);
    assert!(fleet.sent.len() < 10 * 6 * 100, "{}", fleet.sent.len());
    let last_tries: BTreeMap<_, _> = fleet.sent.iter().map(|&(at, _, page)| (page, at)).collect();
    let (first, last) = (last_tries.values().min().unwrap(), last_tries.values().max().unwrap());
    assert!(last.since(*first) > 50 * MILLISECOND);
}

#[test]
fn a_read_is_too_old_only_once_every_copy_has_been_asked() {
    let mut fleet = Fleet::new(STEP);
    fleet.refuse_all(Refusal::TooOld);
    fleet.begin(false);
    fleet.run(0, 10 * MILLISECOND);
    fleet.nodes.get_mut(&NodeId(5)).unwrap().refusal = None;
    fleet.begin(false);
    fleet.run(0, 10 * MILLISECOND);
    let errors: Vec<_> = fleet.finished.iter().map(|read| read.outcome.as_ref().err()).collect();
    assert_eq!(errors, [Some(&ReadError::TooOld), None]);
}

#[test]
fn a_page_is_given_up_as_unbuildable_only_if_no_copy_can_build_it() {
    let mut fleet = Fleet::new(STEP);
    fleet.refuse_all(Refusal::Unbuildable);
    let (page, _) = fleet.begin(false);
    fleet.run(0, 10 * MILLISECOND);
    fleet.nodes.get_mut(&NodeId(5)).unwrap().refusal = None;
    fleet.begin(false);
    fleet.run(0, 10 * MILLISECOND);
    let errors: Vec<_> = fleet.finished.iter().map(|read| read.outcome.as_ref().err()).collect();
    assert_eq!(errors, [Some(&ReadError::Unbuildable(page)), None]);
}

/// Gives the node that each group's probe goes to.
fn probe_each_group(fleet: &mut Fleet) -> Vec<NodeId> {
    fleet.sent.clear();
    (0..GROUPS).for_each(|_| fleet.begin_probe());
    fleet.poll();
    Vec::from_iter(fleet.sent.iter().map(|&(_, node, _)| node))
}

#[test]
fn a_groups_probes_go_to_the_same_copy_from_every_zone() {
    let homes = ["zone-0", "zone-1", "zone-2"]
        .map(|zone| probe_each_group(&mut Fleet::seen_from(zone, STEP)));
    assert!(homes.iter().all(|it| *it == homes[0]));
    assert!(BTreeSet::from_iter(&homes[0]).len() > NEAR.len());
}

#[test]
fn probes_wait_for_a_full_home_until_it_is_silent_and_hold_up_no_others() {
    let homes = probe_each_group(&mut Fleet::new(STEP));
    let mut fleet = Fleet::new(STEP);
    fleet.nodes.get_mut(&homes[0]).unwrap().service_time = Duration::MAX;
    for _ in 0..MAX_OUTSTANDING_PROBES + 10 {
        fleet.pages = 0;
        fleet.begin_probe();
    }
    fleet.poll();
    assert_eq!(fleet.sent.len(), MAX_OUTSTANDING_PROBES);
    assert!(fleet.sent.iter().all(|&(_, node, _)| node == homes[0]));

    fleet.pages = 0;
    let others = Vec::from_iter(homes.iter().copied().filter(|&home| home != homes[0]));
    assert_eq!(probe_each_group(&mut fleet), others);
    fleet.run(0, 500 * MILLISECOND);
    assert_eq!(fleet.reads.pending(), 0);
    assert!(fleet.finished.iter().all(|probe| probe.outcome.is_ok()));
}

#[test]
fn probes_return_at_once_to_a_copy_that_was_silent_for_a_moment() {
    let homes = probe_each_group(&mut Fleet::new(STEP));
    let mut fleet = Fleet::new(STEP);
    fleet.nodes.get_mut(&homes[0]).unwrap().service_time = Duration::MAX;
    assert_eq!(probe_each_group(&mut fleet), homes);
    fleet.run(0, 8 * MILLISECOND);
    assert_eq!(fleet.finished.len(), GROUPS as usize, "another copy has answered");

    fleet.nodes.get_mut(&homes[0]).unwrap().service_time = STEP;
    fleet.run(0, 2 * MILLISECOND);
    assert_eq!(probe_each_group(&mut fleet), homes);
}

#[test]
fn probes_do_not_wait_behind_page_reads() {
    let mut fleet = Fleet::new(Duration::MAX);
    (0..1000).for_each(|_| _ = fleet.begin(false));
    fleet.poll();
    fleet.sent.clear();
    (0..10).for_each(|_| fleet.begin_probe());
    fleet.poll();
    assert_eq!(fleet.sent.len(), 10);
}

#[test]
fn probes_of_filters_leave_in_rounds_as_long_as_the_slack_allows() {
    let rounds_in_a_second = |slack| {
        let mut fleet = Fleet { slack, ..Fleet::new(Duration::ZERO) };
        for _ in 0..10_000 {
            (0..GROUPS).for_each(|_| fleet.begin_probe_of(ProbeDepth::Filter));
            if fleet.reads.has_queued() || fleet.next_poll.is_some_and(|due| due <= fleet.now) {
                fleet.poll();
            }
            while fleet.nodes.values().any(|node| !node.queue.is_empty()) {
                fleet.serve();
            }
            fleet.now = fleet.now + STEP;
        }
        fleet.run(0, 3 * MILLISECOND);
        assert_eq!(fleet.reads.pending(), 0);
        assert!(fleet.longest_wait() <= slack + MILLISECOND, "{:?}", fleet.longest_wait());
        BTreeSet::from_iter(fleet.sent.iter().map(|&(at, ..)| at)).len()
    };
    assert_eq!(rounds_in_a_second(Duration::ZERO), 10_000);
    assert_eq!(rounds_in_a_second(MILLISECOND / 2), 2001);
    assert!(rounds_in_a_second(100 * MILLISECOND) <= 1001);
}

#[test]
fn no_round_holds_up_a_read_that_may_need_the_disk_or_a_probe_after_a_pause() {
    let mut fleet = Fleet { slack: 3 * MILLISECOND, ..Fleet::new(STEP) };
    let sends = |fleet: &mut Fleet, begin: fn(&mut Fleet)| {
        fleet.sent.clear();
        begin(fleet);
        fleet.poll();
        fleet.sent.len()
    };
    let probe_filter = |fleet: &mut Fleet| fleet.begin_probe_of(ProbeDepth::Filter);
    assert_eq!(sends(&mut fleet, probe_filter), 1);
    assert_eq!(sends(&mut fleet, probe_filter), 0);
    assert_eq!(sends(&mut fleet, Fleet::begin_probe), 1);
    assert_eq!(sends(&mut fleet, |fleet| _ = fleet.begin(false)), 1);
    fleet.run(0, 10 * MILLISECOND);
    assert_eq!(sends(&mut fleet, probe_filter), 1);
}

#[test]
fn a_request_ends_only_with_its_last_probe_and_each_hit_keeps_its_place() {
    let mut fleet = Fleet::new(STEP);
    (0..3).for_each(|_| fleet.begin_probes(4, ProbeDepth::Filter));
    fleet.poll();
    // The middle request has the ids from 5 to 8. Answers may come twice, and from any copy.
    let mut answer = |id, fetched| fleet.reads.handle_answer(at(0), NodeId(0), id, Ok(fetched));
    assert!(answer(8, Fetched::Maybe(Doubt::NoFilter)).is_none());
    assert!(answer(5, Fetched::Page(Page::zeroed())).is_none());
    for id in [8, 5, 7, 7, 4, 9, 0, 13, u64::MAX] {
        assert!(answer(id, Fetched::Absent).is_none());
    }
    let hits = answer(6, Fetched::Absent).unwrap().outcome.unwrap();
    assert!(matches!(hits[..], [(3, ProbeHit::Maybe(_)), (0, ProbeHit::Leaf(_))]));
    assert!(answer(6, Fetched::Absent).is_none());
    assert_eq!(fleet.reads.pending(), 6);
}

#[test]
fn a_probe_that_fails_never_passes_for_an_absent_key() {
    let unavailable = ReadError::Unavailable(GroupId(3));
    for (refusal, error) in
        [(Refusal::TooOld, ReadError::TooOld), (Refusal::TryAnother, unavailable)]
    {
        let mut fleet = Fleet::new(STEP);
        fleet.refuse_all(refusal);
        fleet.begin_probes(3, ProbeDepth::Leaf);
        fleet.poll();
        for id in [1, 2] {
            assert!(fleet.reads.handle_answer(at(0), NodeId(0), id, Ok(Fetched::Absent)).is_none());
        }
        fleet.run(0, 16_000 * MILLISECOND);
        let errors = fleet.finished.iter().map(|request| request.outcome.as_ref().err());
        assert_eq!(Vec::from_iter(errors), [Some(&error)]);
        assert_eq!(fleet.reads.pending(), 0);
    }
}

#[test]
fn page_reads_go_to_the_homes_only_while_the_node_mostly_probes() {
    let mut fleet = Fleet::new(STEP);
    let homes = probe_each_group(&mut fleet);
    let read_each_group = |fleet: &mut Fleet| {
        fleet.run(0, 100 * MILLISECOND);
        (fleet.pages, fleet.sent) = (0, Vec::new());
        (0..GROUPS).for_each(|_| _ = fleet.begin(false));
        fleet.poll();
        Vec::from_iter(fleet.sent.iter().map(|&(_, node, _)| node))
    };
    (0..200).for_each(|_| fleet.begin_probe());
    assert_eq!(read_each_group(&mut fleet), homes);
    fleet.run(4, 100 * MILLISECOND);
    assert!(read_each_group(&mut fleet).iter().all(|node| NEAR.contains(node)));
}

#[test]
fn questions_are_spaced_further_while_their_answers_are_slow() {
    use ledgerline_protocol::reads::demand::{Demand, Turn};

    let questions_in_a_second = |delay: Duration| {
        let (mut demand, mut now) = (Demand::default(), at(1));
        let (mut under_way, mut questions) = (VecDeque::new(), 0);
        for _ in 0..10_000 {
            demand.handle_read(now);
            now = now + STEP;
            if let Some(asked) = under_way.pop_front_if(|asked| *asked + delay <= now) {
                demand.handle_answer(asked);
            }
            if demand.poll(now, now) == Turn::Ask {
                under_way.push_back(now);
                questions += 1;
            }
        }
        questions
    };
    let counts = [4, 14, 500].map(|millis| questions_in_a_second(millis * MILLISECOND));
    let [quick, slow, stalled] = counts;
    assert!(quick >= 490 && (200..300).contains(&slow) && stalled >= 160, "{counts:?}");
}

/// Sends 240,000 probes a second, which the nodes answer together once they are `delay` old. Counts those
/// that went elsewhere than to their homes.
fn count_strays(
    fleet: &mut Fleet,
    duration: Duration,
    delay: impl Fn(NodeId) -> Duration,
) -> usize {
    const PER_STEP: u32 = 3 * GROUPS;
    let homes = probe_each_group(&mut Fleet::new(STEP));
    let (end, sent_before) = (fleet.now + duration, fleet.sent.len());
    while fleet.now < end {
        (0..PER_STEP).for_each(|_| fleet.begin_probe());
        fleet.poll();
        fleet.now = fleet.now + STEP;
        for (&id, node) in &mut fleet.nodes {
            let began = |read: &ReadPage| at(0) + STEP * ((read.id - 1) as u32 / PER_STEP);
            let is_due = |(read, _): &mut (ReadPage, _)| fleet.now.since(began(read)) >= delay(id);
            while let Some((read, _)) = node.queue.pop_front_if(is_due) {
                fleet.reads.handle_answer(fleet.now, id, read.id, Ok(Fetched::Absent));
            }
        }
    }
    let home_of = |page: PageId| homes[(page.0 + u64::from(GROUPS) - 1) as usize % homes.len()];
    fleet.sent[sent_before..].iter().filter(|&&(_, node, page)| node != home_of(page)).count()
}

#[test]
fn a_busy_writers_probes_stay_with_homes_that_stall_for_moments() {
    let homes = probe_each_group(&mut Fleet::new(STEP));
    let (mut fleet, mut strays) = (Fleet::new(STEP), 0);
    for &stalled in homes.iter().cycle().take(20) {
        let delay = |node| if node == stalled { Duration::MAX } else { STEP };
        strays += count_strays(&mut fleet, 15 * MILLISECOND, delay);
        strays += count_strays(&mut fleet, 15 * MILLISECOND, |_| STEP);
    }
    assert!(strays * 200 < fleet.sent.len(), "{strays} of {}", fleet.sent.len());
}

#[test]
fn probes_leave_a_home_that_stays_silent_or_slow_and_return_with_its_first_prompt_answers() {
    let home = probe_each_group(&mut Fleet::new(STEP))[0];
    for slowness in [Duration::MAX, 200 * MILLISECOND, 40 * MILLISECOND] {
        let mut fleet = Fleet::new(STEP);
        let delay = |node| if node == home { slowness } else { STEP };
        count_strays(&mut fleet, 100 * MILLISECOND, delay);
        let sent_before = fleet.sent.len();
        count_strays(&mut fleet, 1200 * MILLISECOND, delay);
        let at_home = fleet.sent[sent_before..].iter().filter(|&&(_, node, _)| node == home);
        assert!(at_home.count() < 100, "at {slowness:?}");

        count_strays(&mut fleet, MILLISECOND, |_| STEP);
        assert_eq!(count_strays(&mut fleet, 10 * MILLISECOND, |_| STEP), 0);
    }
}
