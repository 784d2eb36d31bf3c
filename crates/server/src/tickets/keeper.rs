//! The task that reads the [`Register`], and writes this node's changes to it.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use ledgerline_log::site::SiteId;
use ledgerline_meta::{self as meta, Store, Versioned};
use ledgerline_protocol::metadata::CLUSTER_KEY;
use ledgerline_sql::session::Interrupt;
use tokio::time::{Instant, sleep, timeout};

use super::register::{REGISTER_KEY, Register};
use crate::Shared;

/// Every session gets a new ticket in each period, and so a ticket lasts at least one and at most three.
const PERIOD: Duration = Duration::from_secs(1800);
/// The register is read this often unasked. Ends that nobody waits for are written no more often.
const READ_EVERY: Duration = Duration::from_secs(1);
/// They wait this much longer for each range in the register, which bounds the bytes written in a second.
const PAUSE_PER_RANGE: Duration = Duration::from_millis(1);
const RETRY_EVERY: Duration = Duration::from_millis(100);

struct Keeper<'a> {
    shared: &'a Shared,
    store: &'a dyn Store,
    has_joined: bool,
    /// The store has gone back, and the node takes no ticket until it has dropped the store's keys.
    must_void: bool,
    /// The version that the node goes by.
    version: Option<meta::Version>,
    /// The present period, and when this node first saw it.
    period: (u64, Instant),
    written_at: Instant,
}

pub async fn keep(shared: Arc<Shared>) {
    let (tickets, now) = (&shared.tickets, Instant::now());
    let Some(store) = shared.config.metadata.as_deref() else {
        // No other node can know this one's tickets, or that they have been revoked.
        let mut register = Register::default();
        register.join(None, &[]);
        return tickets.go_alone(&register);
    };
    let mut keeper = Keeper {
        shared: &shared,
        store,
        has_joined: false,
        must_void: false,
        version: None,
        period: (0, now),
        written_at: now,
    };
    let mut has_complained = false;
    loop {
        let (began, outcome) = (Instant::now(), keeper.make_round().await);
        tickets.rounds.send_modify(|rounds| {
            rounds.failing_since = outcome.is_err().then(|| rounds.failing_since.unwrap_or(began));
        });
        match outcome {
            Ok(()) => drop(timeout(READ_EVERY, tickets.wake_keeper.notified()).await),
            Err(error) => {
                if matches!(error, meta::Error::Malformed { .. }) && !has_complained {
                    tracing::error!(%error, "gateways' sessions cannot move to this node");
                    has_complained = true;
                }
                sleep(RETRY_EVERY).await;
            }
        }
    }
}

impl Keeper<'_> {
    async fn make_round(&mut self) -> Result<(), meta::Error> {
        let tickets = &self.shared.tickets;
        let round = tickets.last_asked.load(SeqCst);
        let stored = meta::read::<Register>(self.store, REGISTER_KEY).await?;
        let changed = stored.as_ref().filter(|stored| Some(stored.version) != self.version);
        self.must_void |=
            changed.is_some_and(|stored| tickets.known.read().is_ahead_of(&stored.value));
        // A node that has yet to add its own key would sign with one that a copy's original may have.
        if let Some(stored) = stored.as_ref().filter(|_| self.has_joined && !self.must_void) {
            self.publish(stored);
            tickets.rounds.send_modify(|rounds| rounds.read = round);
        }
        let known = tickets.known.read().clone();
        let pause = READ_EVERY + PAUSE_PER_RANGE * known.ended.len() as u32;
        let is_awaited = tickets.last_awaited.load(SeqCst) > tickets.rounds.borrow().written;
        let has_ends = !tickets.unrecorded.lock().is_empty()
            && (is_awaited || self.written_at.elapsed() >= pause);
        let is_due = stored.is_none() || !self.has_joined || self.period.1.elapsed() >= PERIOD;
        if has_ends || is_due || self.must_void || self.shared.node.pids.wants_block() {
            self.write(round).await?;
        } else if is_awaited {
            tickets.rounds.send_modify(|rounds| rounds.written = round);
        }
        Ok(())
    }

    /// Makes every change that is due, in one write.
    async fn write(&mut self, round: u64) -> Result<(), meta::Error> {
        let Shared { tickets, node, config, .. } = self.shared;
        // Nothing is written to a store that is new, or has been emptied and not yet rebuilt.
        let Some(Versioned { value: cluster, .. }) = meta::read(self.store, CLUSTER_KEY).await?
        else {
            return Err(meta::Unavailable("it has no cluster".into()).into());
        };
        let (ends, wants_block) = (tickets.unrecorded.lock().clone(), node.pids.wants_block());
        let fingerprint = |address: &String| SiteId::new(&[], address.as_bytes()).metadata;
        let places = Vec::from_iter(config.metadata_addresses.iter().map(fingerprint));
        let known = tickets.known.read().clone();
        let change = |stored: Option<Register>| {
            let mut register = stored.unwrap_or_else(Register::for_empty_store);
            if known.is_ahead_of(&register) {
                register.void_tickets(known.period);
            }
            if !self.has_joined || register.cluster != Some(cluster) {
                register.join(Some(cluster), &places);
            } else if register.period == self.period.0 && self.period.1.elapsed() >= PERIOD {
                register.begin_period();
            } else if wants_block {
                // A store that forgets this claim then lacks a key too, even if another has taken its number.
                register.add_key();
            }
            // A store that has been rebuilt has forgotten the blocks that running nodes draw from.
            register.pid_claims =
                register.pid_claims.max(known.pid_claims) + u64::from(wants_block);
            register.record_ends(&ends);
            Some(register)
        };
        let Some(written) = meta::update(self.store, REGISTER_KEY, change).await? else {
            return Ok(());
        };
        (self.has_joined, self.must_void, self.written_at) = (true, false, Instant::now());
        self.publish(&written);
        if wants_block {
            node.pids.add_block(written.value.pid_claims - 1, rand::random());
        }
        let mut unrecorded = tickets.unrecorded.lock();
        ends.into_iter().for_each(|range| unrecorded.remove(range));
        tickets.rounds.send_modify(|rounds| (rounds.read, rounds.written) = (round, round));
        Ok(())
    }

    fn publish(&mut self, Versioned { value: register, version }: &Versioned<Register>) {
        if self.version.replace(*version) == Some(*version) {
            return;
        } else if register.period != self.period.0 {
            self.period = (register.period, Instant::now());
        }
        let former = self.shared.tickets.known.read().clone();
        // The keys are dropped all at once if the store has gone back, when it may have given this node's block twice.
        if !former.keys.is_empty() && !former.keys.iter().any(|key| register.keys.contains(key)) {
            self.shared.node.pids.leave_blocks();
            self.shared.tickets.wake_keeper.notify_one();
        }
        let known = self.shared.tickets.learn(register);
        // A session may have come here while its last node was ending it.
        for backend in self.shared.node.backends() {
            if known.ended.contains(&backend.serial.load(Relaxed)) {
                backend.interrupt(Interrupt::Terminate);
            }
        }
    }
}
