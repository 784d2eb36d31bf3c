//! Whether a claimant may ask for an operator's word because the metadata store has restarted (R13).
//!
//! It may only if the store did restart, no leader has watched it since, and the claimant has kept no
//! watch of its own. All limits here leave the product a margin.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_log::Epoch;
use ledgerline_simhost::MachineId;

/// Half of what the product allows.
const LONGEST_GAP: Duration = Duration::from_secs(5);
/// A leader has had its chance to confirm the store after so many looks, with no failed call between.
const LOOKS_TO_CONFIRM: u32 = 4;
/// Reads that are closer together may be those of one look.
const LOOKS_APART: Duration = Duration::from_millis(450);

#[derive(Default)]
pub struct Watches {
    store_starts: u32,
    /// The last start of the store that was its first, or that a leader has watched.
    watched_start: u32,
    nodes: BTreeMap<MachineId, Watcher>,
    in_doubt: BTreeSet<(MachineId, Epoch)>,
}

#[derive(Default)]
struct Watcher {
    watched_until: Option<Duration>,
    /// Until then it may find that a clock has leapt, and give its watch up.
    unsettled_until: Duration,
    /// As a watching leader, since the store last started.
    looks: u32,
    next_look: Duration,
    /// When it last asked for the store's confirmation with no watch, and `watched_start` then.
    inquiry: Option<(Duration, u32)>,
}

impl Watcher {
    fn is_watching(&self, now: Duration) -> bool {
        self.watched_until.is_some_and(|until| now < until + LONGEST_GAP)
    }
}

impl Watches {
    pub fn may_doubt(&self, machine: MachineId, epoch: Epoch) -> bool {
        self.in_doubt.contains(&(machine, epoch))
    }

    pub fn handle_store_start(&mut self) {
        self.store_starts += 1;
        self.watched_start = self.watched_start.max(1);
        self.nodes.values_mut().for_each(|node| node.looks = 0);
    }

    pub fn handle_database_start(&mut self, machine: MachineId) {
        self.nodes.remove(&machine);
    }

    /// A wall clock that the node reads has been set forward, or its own stopped clock runs again.
    pub fn handle_clock_leap(&mut self, machine: MachineId, now: Duration) {
        let node = self.nodes.entry(machine).or_default();
        (node.watched_until, node.unsettled_until) = (None, now + LONGEST_GAP);
    }

    /// The node has had a lease at that time, or has heard a writer that had one.
    pub fn handle_writer(&mut self, machine: MachineId, at: Duration) {
        let node = self.nodes.entry(machine).or_default();
        node.watched_until =
            node.watched_until.max(Some(at).filter(|&at| at >= node.unsettled_until));
    }

    /// The node has read the volume's current value.
    pub fn handle_look(&mut self, machine: MachineId, now: Duration, is_holder: bool) {
        let node = self.nodes.entry(machine).or_default();
        let is_watching = node.is_watching(now);
        node.watched_until = is_watching.then_some(now);
        if !is_watching || !is_holder {
            node.looks = 0;
        } else if now >= node.next_look {
            (node.looks, node.next_look) = (node.looks + 1, now + LOOKS_APART);
        }
        if node.looks >= LOOKS_TO_CONFIRM {
            self.watched_start = self.store_starts;
        }
    }

    pub fn handle_failed_call(&mut self, machine: MachineId) {
        self.nodes.entry(machine).or_default().looks = 0;
    }

    pub fn handle_inquiry(&mut self, machine: MachineId, now: Duration) {
        let node = self.nodes.entry(machine).or_default();
        node.inquiry = (!node.is_watching(now)).then_some((now, self.watched_start));
    }

    /// The node is about to write the volume's value, perhaps to claim `epoch`.
    pub fn handle_proposal(&mut self, machine: MachineId, epoch: Epoch) {
        let node = self.nodes.entry(machine).or_default();
        match node.inquiry.take() {
            Some((at, start)) if start == self.store_starts => self.handle_writer(machine, at),
            Some(_) => {
                node.watched_until = None;
                self.in_doubt.insert((machine, epoch));
            }
            None => {}
        }
    }
}
