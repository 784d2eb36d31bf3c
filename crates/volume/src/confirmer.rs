//! The writer's driver for [`Confirmations`]. No thread is woken on a read's behalf: the one that made
//! the read, or that received a replica's question, sends the echoes, and the one that receives the fourth
//! answer releases the replies.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use ledgerline_host::{BadFrames, Counter, Host, Instant, Link};
use ledgerline_log::Lsn;
use ledgerline_protocol::reads::confirmation::{Answer, Confirmations, Panel, Question};
use ledgerline_protocol::reads::demand::Turn;
use ledgerline_protocol::reads::lease::LEASE;
use ledgerline_protocol::{Layout, codec};
use parking_lot::{Mutex, MutexGuard};

use crate::alarm::Alarm;
use crate::links::Links;

/// Sends replicas their answers.
type Answerer = Box<dyn Fn(Vec<Answer>) + Send + Sync>;

pub struct Confirmer {
    host: Host,
    state: Mutex<State>,
    lease: Mutex<Lease>,
    answer: Answerer,
    /// The writer's durable point. It rises before any client or replica can learn of the batch.
    durable: AtomicU64,
    /// The time of the latest read, which `state` is told of before each poll.
    latest_read: AtomicU64,
    /// As in `state`. A read before this time takes no lock, since the round's end will poll on its behalf.
    under_way_until: AtomicU64,
    alarm: Alarm,
    rounds: Counter,
    bad_frames: BadFrames,
}

struct State {
    confirmations: Confirmations,
    /// Echoes have connections of their own, so that none waits behind a batch.
    links: Links,
}

/// The end of the lease, which only rises, and who is told of it.
struct Lease {
    end: Instant,
    listener: Box<dyn Fn(Instant) + Send>,
}

impl Confirmer {
    pub fn new(host: &Host, cut: Lsn, answer: Answerer) -> Arc<Self> {
        Arc::new_cyclic(|confirmer: &Weak<Self>| {
            let confirmer = confirmer.clone();
            let inbox = move |_: &Link, frame: Bytes| {
                if let Some(confirmer) = confirmer.upgrade() {
                    confirmer.handle_frame(&frame);
                }
            };
            let links = Links::new(host.urgent(), Arc::new(inbox));
            Self {
                host: host.clone(),
                state: Mutex::new(State { confirmations: Confirmations::default(), links }),
                lease: Mutex::new(Lease { end: Instant::default(), listener: Box::new(|_| {}) }),
                answer,
                durable: AtomicU64::new(cut.0),
                latest_read: AtomicU64::new(0),
                under_way_until: AtomicU64::new(0),
                alarm: Alarm::default(),
                rounds: (host.metrics)
                    .counter("confirmation_rounds", "Rounds of echoes that reads have waited for"),
                bad_frames: BadFrames::new(host),
            }
        })
    }

    /// Begins the rounds that had to wait for their time.
    pub async fn run(&self) -> ! {
        loop {
            self.alarm.rung(&self.host).await;
            self.ask_if_due(self.state.lock());
        }
    }

    /// Tells `listener` of each later end of the lease. The last listener is not called once this returns.
    pub fn set_listener(&self, listener: impl Fn(Instant) + Send + 'static) {
        self.lease.lock().listener = Box::new(listener);
    }

    pub fn set_panel(&self, panel: Panel, layout: &Layout) {
        let State { confirmations, links } = &mut *self.state.lock();
        links.keep_only(layout, panel.nodes());
        confirmations.set_panel(panel);
    }

    pub fn set_durable(&self, lsn: Lsn) {
        self.durable.store(lsn.0, SeqCst);
    }

    /// Asks for a confirmation that begins after `read_at`.
    pub fn handle_read(&self, read_at: Instant) {
        let at = read_at.as_nanos();
        if self.latest_read.load(Relaxed) < at
            && self.latest_read.fetch_max(at, SeqCst) < at
            && self.under_way_until.load(SeqCst) <= at
        {
            self.ask_if_due(self.state.lock());
        }
    }

    /// Takes a replica's question. All that this writer acknowledged before that was sent is within the
    /// durable point now, so the replica need not wait for the batches that follow.
    pub fn handle_question(&self, reader: u64, sent: Instant, has_echoed: bool) {
        let durable = Lsn(self.durable.load(SeqCst));
        let question = Question { reader, sent, durable, has_echoed };
        let mut state = self.state.lock();
        match state.confirmations.handle_question(self.host.now(), question) {
            Some(answer) => {
                drop(state);
                (self.answer)(vec![answer]);
            }
            None => self.ask_if_due(state),
        }
    }

    /// Takes a lease that came of a heartbeat or a batch.
    pub fn handle_lease(&self, until: Instant) {
        let as_of = Instant::default() + until.since(Instant::default() + LEASE);
        let mut state = self.state.lock();
        state.confirmations.handle_confirmed(as_of);
        self.release(state, until);
    }

    fn handle_frame(&self, frame: &[u8]) {
        let Some(reply) = self.bad_frames.check(codec::decode(frame)) else { return };
        let mut state = self.state.lock();
        if let Some(as_of) = state.confirmations.handle_reply(&reply) {
            self.release(state, as_of + LEASE);
        }
    }

    /// Lets go all that waited for a confirmation, and then asks on behalf of what came too late for it.
    fn release(&self, mut state: MutexGuard<'_, State>, until: Instant) {
        let answers = state.confirmations.poll_answers();
        drop(state);
        let mut lease = self.lease.lock();
        if until > lease.end {
            lease.end = until;
            (lease.listener)(until);
        }
        drop(lease);
        if !answers.is_empty() {
            (self.answer)(answers);
        }
        self.ask_if_due(self.state.lock());
    }

    fn ask_if_due(&self, mut state: MutexGuard<'_, State>) {
        // Either this sees a read, or that read sees the zero and comes here itself.
        self.under_way_until.store(0, SeqCst);
        state.confirmations.handle_read(Instant::from_nanos(self.latest_read.load(SeqCst)));
        let now = self.host.now();
        let turn = state.confirmations.poll(now);
        self.under_way_until.store(state.confirmations.under_way_until().as_nanos(), SeqCst);
        match turn {
            Turn::Idle => {}
            Turn::Wait(until) => self.alarm.set(until),
            Turn::Ask => {
                let echoes = state.links.address(state.confirmations.panel().echoes(now));
                drop(state);
                self.rounds.inc();
                for (link, echo) in echoes {
                    link.send(echo);
                }
            }
        }
    }
}
