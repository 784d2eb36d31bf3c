//! The writer's comparison of every database node's vitals, its own among them.
//!
//! Three nodes that all wait 60% of the time share a crowded host, and none of them is sick. If one waits
//! 90% and another 3%, the first is sick. A writer whose link is full at 20 Mbit/s is sick only once a
//! replica has sent twice as fast, as the replica's link may be no wider.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::{Backoff, Instant};

use super::{Checkup, Sickness, Sign, TRIAL_TIME, Task, Trial, Vitals};
use crate::reads::feed::Probe;
use crate::status::{NodeStatus, ReplicaStatus};

/// A node is clearly better if it waits or queues for no more than this fraction of the other's time.
const TIME_FACTOR: u32 = 4;
/// Losses are few, and so vary more by chance.
const LOSS_FACTOR: u32 = 8;
/// A node that has sent fewer packets may have lost none by luck.
const CONVINCING_PACKETS: u64 = 300;
/// A trial asks for this many times what the writer gets.
const TRIAL_FACTOR: u32 = 2;
/// An idle writer gets little because it wants little, so a trial asks for at least this much.
const LEAST_TRIAL_MILLICORES: u32 = 500;
const LEAST_TRIAL_BYTES: u64 = 1 << 20;
/// The time for a trial, and for the messages before and after it.
const TRIAL_LIFE: Duration = Duration::from_millis(1500);
/// The pauses between one replica's trials, which under a lasting overload all fail.
const RETRIALS: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(600));
/// Those pauses begin anew once the writer has shown no sign for this long.
const WELL_FOR: Duration = Duration::from_secs(60);
/// Vitals that came longer ago are not compared.
const VITALS_LIFE: Duration = Duration::from_secs(1);
/// Bounds for how long a replica that has gone is remembered.
const FORGET_AFTER: Duration = Duration::from_secs(600);
/// A link's sign is not believed for this long after a large commit, which may have caused it.
const AFTER_BULK: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
struct Peer {
    vitals: Vitals,
    heard: Instant,
    /// It has passed a trial for this sign, which the writer has shown ever since.
    proven_for: Option<Sign>,
    next_trial: Instant,
    retrials: Backoff,
}

#[derive(Clone, Debug)]
struct OpenTrial {
    replica: String,
    sign: Sign,
    trial: Trial,
    began: Instant,
}

/// One epoch's comparison.
#[derive(Clone, Debug, Default)]
pub struct Comparison {
    own: Option<Vitals>,
    peers: BTreeMap<String, Peer>,
    /// Only one replica is tried at a time, so that the others go on serving undisturbed.
    trial: Option<OpenTrial>,
    last_sign: Instant,
    last_bulk: Option<Instant>,
}

/// The finding that the writer is sick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub sickness: Sickness,
    /// The replicas that have proved themselves better.
    pub better: Vec<String>,
}

impl Comparison {
    /// Takes a replica's probe, and gives what there is to tell it, if anything.
    pub fn handle_probe(&mut self, now: Instant, probe: &Probe) -> Option<Checkup> {
        let vitals = probe.vitals.as_ref()?;
        let peer = self.peers.entry(probe.name.clone()).or_insert_with(|| Peer {
            vitals: Vitals::default(),
            heard: now,
            proven_for: None,
            next_trial: now,
            retrials: RETRIALS,
        });
        (peer.vitals, peer.heard) = (vitals.clone(), now);
        let is_ours = |open: &OpenTrial| open.replica == probe.name;
        let has_passed = |open: &OpenTrial| probe.passed_trial == Some(open.trial.id);
        if let Some(open) = self.trial.take_if(|open| is_ours(open) && has_passed(open)) {
            peer.proven_for = Some(open.sign);
        }
        let checkup = Checkup {
            sickness: self.judge_replica(now, vitals),
            trial: self.trial.as_ref().filter(|open| is_ours(open)).map(|open| open.trial),
        };
        (checkup != Checkup::default()).then_some(checkup)
    }

    /// Notes that a large commit is on its way to storage.
    pub fn handle_bulk(&mut self, now: Instant) {
        self.last_bulk = Some(now);
    }

    /// Judges the writer, and begins a trial if one is due. The writer calls this several times a second.
    pub fn poll(&mut self, now: Instant, writer: &NodeStatus) -> Option<Verdict> {
        self.own.clone_from(&writer.vitals);
        self.peers.retain(|_, peer| now.since(peer.heard) < FORGET_AFTER);
        let own = writer.vitals.as_ref()?;
        let follows_bulk = self.last_bulk.is_some_and(|at| now.since(at) < AFTER_BULK);
        let shows = |sign| own.signs.contains(&sign) && (sign == Sign::Starved || !follows_bulk);
        if !own.signs.is_empty() {
            self.last_sign = now;
        }
        for peer in self.peers.values_mut() {
            peer.proven_for = peer.proven_for.filter(|&sign| shows(sign));
            if now.since(self.last_sign) > WELL_FOR {
                (peer.retrials, peer.next_trial) = (RETRIALS, now);
            }
        }
        self.trial.take_if(|open| now.since(open.began) > TRIAL_LIFE);

        // A node of last resort would hand the role straight back.
        let is_large_enough = |replica: &&ReplicaStatus| writer.last_resort || !replica.last_resort;
        let (mut verdict, mut untried, mut has_fit_successor) = (None::<Verdict>, None, false);
        for replica in writer.replicas.iter().filter(is_large_enough) {
            let Some(peer) = self.peers.get(&replica.name) else { continue };
            let is_better =
                |&sign: &Sign| shows(sign) && is_clearly_better(&peer.vitals, own, sign);
            if let Some(sign) = peer.proven_for.filter(is_better) {
                let sickness = Sickness { sign, vitals: own.clone() };
                let found = verdict.get_or_insert(Verdict { sickness, better: Vec::new() });
                found.better.push(replica.name.clone());
                has_fit_successor |= !replica.unfit;
            } else if let Some(sign) = Sign::ALL.into_iter().find(is_better)
                && now >= peer.next_trial
            {
                untried.get_or_insert((&replica.name, sign));
            }
        }
        if let Some((name, sign)) = untried.filter(|_| self.trial.is_none() && !has_fit_successor) {
            let peer = self.peers.get_mut(name).expect("it was found above");
            peer.next_trial = now + peer.retrials.pause(now.as_nanos());
            let trial = Trial { id: now.as_nanos(), task: task_for(sign, own) };
            self.trial = Some(OpenTrial { replica: name.clone(), sign, trial, began: now });
        }
        verdict
    }

    /// No trial is needed, as the writer's own work is the proof of what a well machine can do.
    fn judge_replica(&self, now: Instant, vitals: &Vitals) -> Option<Sickness> {
        let recent = || self.peers.values().filter(|peer| now.since(peer.heard) < VITALS_LIFE);
        let others = || recent().map(|peer| &peer.vitals).chain(&self.own);
        let is_convincing = |other: &Vitals, sign| match sign {
            Sign::Starved => true,
            Sign::NarrowLink => other.bytes_per_second / 2 >= vitals.bytes_per_second,
            Sign::LossyLink => other.sent_packets >= CONVINCING_PACKETS,
        };
        let is_outdone = |sign: &Sign| {
            others()
                .any(|other| is_clearly_better(other, vitals, *sign) && is_convincing(other, *sign))
        };
        let sign = vitals.signs.iter().copied().find(is_outdone)?;
        Some(Sickness { sign, vitals: vitals.clone() })
    }
}

/// Whether `other` is far from `sign`, and has no trouble that `sick` is free of.
fn is_clearly_better(other: &Vitals, sick: &Vitals, sign: Sign) -> bool {
    let is_far = match sign {
        Sign::Starved => other.waiting_percent <= sick.waiting_percent / TIME_FACTOR,
        Sign::NarrowLink => other.queueing <= sick.queueing / TIME_FACTOR,
        Sign::LossyLink => other.resent_permille <= sick.resent_permille / LOSS_FACTOR,
    };
    is_far && other.signs.iter().all(|its| *its != sign && sick.signs.contains(its))
}

fn task_for(sign: Sign, writer: &Vitals) -> Task {
    let rate = writer.bytes_per_second * u64::from(TRIAL_FACTOR);
    let bytes = LEAST_TRIAL_BYTES.max((rate as f64 * TRIAL_TIME.as_secs_f64()) as u64);
    match sign {
        Sign::Starved => Task::Compute {
            millicores: LEAST_TRIAL_MILLICORES.max(writer.used_millicores * TRIAL_FACTOR),
        },
        Sign::NarrowLink => Task::Send { bytes, most_resent_permille: 1000 },
        Sign::LossyLink => {
            Task::Send { bytes, most_resent_permille: writer.resent_permille / LOSS_FACTOR }
        }
    }
}
