//! When a writer that works should nonetheless hand over.
//!
//! No promise rests on this: a needless handover costs a pause, never a commit, and one that the
//! successor cannot claim costs nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;

use crate::sickness::comparison::Verdict;
use crate::status::{NodeStatus, ReplicaStatus};

/// How long a replica must have been the better node. Nodes notice a store that fails or returns for
/// all of them within about three seconds of each other, and that must not look like a difference.
const EVIDENCE: Duration = Duration::from_secs(5);
/// The wait doubles with each handover, in case the successor keeps failing and the epoch comes back.
const MOST_EVIDENCE: Duration = Duration::from_secs(600);
/// A replica that is further behind is struggling, and would make a poor writer.
const MOST_LAG: Duration = Duration::from_millis(500);
/// A sick writer hands over at once, the first time. If the role comes back, it keeps it for this long, and
/// then for twice as long each time, so that two sick nodes do not pass it to and fro.
const LEAST_SICK_TERM: Duration = Duration::from_secs(10);
/// A successor that has lasted this long was a cure.
const CURED_AFTER: Duration = Duration::from_secs(60);

/// Decides when a writer should hand over. A node keeps it across its epochs.
#[derive(Clone, Debug)]
pub struct Succession {
    /// Each replica that is better than this writer, and since when it has been without a break.
    better_since: BTreeMap<String, Instant>,
    evidence: Duration,
    polled: Instant,
    handed_over: Instant,
    /// For how long this node must have been a sick writer before it hands over for that.
    sick_term: Duration,
    sick_since: Option<Instant>,
}

impl Default for Succession {
    fn default() -> Self {
        let never = Instant::default();
        Self {
            better_since: BTreeMap::new(),
            evidence: EVIDENCE,
            polled: never,
            handed_over: never,
            sick_term: Duration::ZERO,
            sick_since: None,
        }
    }
}

impl Succession {
    /// Another node is the writer, and commits. A successor that has lasted is not one that keeps failing.
    pub fn handle_working_writer(&mut self, now: Instant) {
        if now.since(self.polled) >= EVIDENCE {
            self.evidence = EVIDENCE;
        }
        if now.since(self.polled) >= CURED_AFTER {
            self.sick_term = Duration::ZERO;
        }
        self.sick_since = None;
    }

    /// The epoch has come back from a writer that worked until it handed over.
    pub fn handle_hand_back(&mut self) {
        self.evidence = EVIDENCE;
    }

    /// The replica to hand over to now, and why. The writer calls this several times a second.
    pub fn poll(
        &mut self,
        now: Instant,
        writer: &NodeStatus,
        verdict: Option<&Verdict>,
    ) -> Option<(String, String)> {
        // Time in which we were paused, or were not the writer, is no evidence.
        if now.since(std::mem::replace(&mut self.polled, now)) > Duration::from_secs(1) {
            self.better_since.clear();
        }
        if now.since(self.handed_over) > 2 * MOST_EVIDENCE {
            (self.evidence, self.sick_term) = (EVIDENCE, Duration::ZERO);
        }
        if let Some(choice) = self.poll_sickness(now, writer, verdict) {
            return Some(choice);
        }
        let better = || writer.replicas.iter().filter(|replica| is_better(replica, writer));
        self.better_since.retain(|name, _| better().any(|replica| replica.name == *name));
        let mut successor = None;
        for replica in better() {
            let since = *self.better_since.entry(replica.name.clone()).or_insert(now);
            if now.since(since) >= self.evidence {
                successor.get_or_insert(&replica.name);
            }
        }
        let successor = successor?.clone();
        self.better_since.clear();
        self.evidence = MOST_EVIDENCE.min(self.evidence * 2);
        self.handed_over = now;
        let why = match writer.metadata_unreachable {
            true => "this node cannot reach the metadata store",
            false => "this node is a writer of last resort",
        };
        Some((successor, why.to_owned()))
    }

    fn poll_sickness(
        &mut self,
        now: Instant,
        writer: &NodeStatus,
        verdict: Option<&Verdict>,
    ) -> Option<(String, String)> {
        let Verdict { sickness, better } = verdict?;
        let since = *self.sick_since.get_or_insert(now);
        // A replica's lag is no argument against it here, as a sick writer feeds it late.
        let mut fit = writer.replicas.iter().filter(|replica| can_take_over(replica, writer));
        let successor = fit.find(|replica| better.contains(&replica.name))?;
        if now.since(since) < self.sick_term {
            return None;
        }
        self.sick_term = (self.sick_term * 2).clamp(LEAST_SICK_TERM, MOST_EVIDENCE);
        (self.sick_since, self.handed_over) = (None, now);
        Some((successor.name.clone(), format!("this node is {sickness}")))
    }
}

fn can_take_over(replica: &ReplicaStatus, writer: &NodeStatus) -> bool {
    // Nobody can claim an epoch in a store that is old or empty.
    !replica.unfit && !writer.has_unsound_store()
}

fn is_better(replica: &ReplicaStatus, writer: &NodeStatus) -> bool {
    let is_larger =
        writer.last_resort && !replica.last_resort && !replica.is_sick && writer.serving;
    can_take_over(replica, writer)
        && replica.lag < MOST_LAG
        && (writer.metadata_unreachable || is_larger)
}
