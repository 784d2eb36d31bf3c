//! When a writer whose epoch nobody confirms should send its clients away.
//!
//! Such a writer can neither commit nor read, so most clients gain by leaving only if there is another
//! writer to find. Those that listen or hold an advisory lock must go as soon as there may be one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::leader::TICK;
use ledgerline_protocol::reads::feed::Probe;

/// A writer that has heard from neither storage nor the metadata store for this long is about to
/// have a successor, if any node can become one, and nobody will be able to tell it so.
const CUT_OFF_AFTER: Duration = Duration::from_millis(1500);
/// A replica that has not probed for this long may have taken over.
const FOLLOWS_WITHIN: Duration = Duration::from_millis(500);
/// After this long, a node that this writer has never heard of may have been started.
const STRANGER_AFTER: Duration = Duration::from_secs(30);

/// Its times count ticks, so they leave this process's own pauses out.
#[derive(Default)]
pub struct Isolation {
    now: Duration,
    /// When storage or the metadata store last said that the epoch is still ours.
    confirmed: Duration,
    /// When each replica last showed that it follows this writer.
    followed: BTreeMap<String, Duration>,
}

impl Isolation {
    pub fn tick(&mut self) {
        self.now += TICK;
    }

    pub fn handle_confirmation(&mut self) {
        self.confirmed = self.now;
    }

    pub fn handle_probe(&mut self, probe: &Probe) {
        if !probe.has_claimed {
            self.followed.insert(probe.name.clone(), self.now);
        }
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.now - self.confirmed >= CUT_OFF_AFTER
    }

    /// `registered` names the other database nodes, as the metadata store last listed them.
    pub fn is_cut_off(&self, registered: &BTreeSet<String>) -> bool {
        let follows =
            |name| self.followed.get(name).is_some_and(|&at| self.now - at < FOLLOWS_WITHIN);
        // One that followed until lately may have registered after that list was read.
        let recent = self.followed.iter().filter(|(_, at)| **at + STRANGER_AFTER > self.confirmed);
        let mut rivals = registered.iter().chain(recent.map(|(name, _)| name));
        let unconfirmed_for = self.now - self.confirmed;
        unconfirmed_for >= STRANGER_AFTER || self.is_unconfirmed() && !rivals.all(follows)
    }
}
