//! The journal's task. It takes all that has queued, saves it with one fsync, and then answers.
//!
//! Everything that changes what the node has promised passes through here, one thing at a time:
//! epochs, history, assignments and slices. So an acknowledgment or a report can never straddle a
//! fence.

mod dispatcher;
mod exchange;
mod holes;
mod intake;
mod pulls;
mod queues;
mod requests;
mod stamps;
mod trials;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use holes::Holes;
use intake::Intake;
use ledgerline_host::{Instant, Link};
use ledgerline_log::{BatchHeader, Lsn};
use ledgerline_protocol::fleet::roster::SLOW_FSYNC;
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::{Ack, Boot, Health, ReplyBody, Report};
use ledgerline_protocol::recovery::failover::StallNotice;
use ledgerline_protocol::trust::rollback::LostCommits;
use ledgerline_protocol::{BootNumber, DurablePoint};
use stamps::StampSchedule;
use trials::TrialSchedule;

use crate::format::hard_state::{HardState, HardStateFiles};
use crate::journal::{Journal, NotSaved, Stamp};
use crate::local_mark;
use crate::store::{Event, Known, Store, WRITE_RETRY};

pub use dispatcher::Dispatcher;
pub use queues::Queues;

/// A frame is saved once it holds this share of the journal, however much more has queued.
const FRAMES_PER_JOURNAL: u64 = 32;
/// A disk that was slow when last used is timed with an empty frame this often. Otherwise a node
/// that is idle, or has been drained, would be taken for slow for ever.
const RETIME_EVERY: Duration = Duration::from_millis(500);

/// Says why a boot is over.
#[derive(Clone, Copy)]
pub enum Ending {
    /// The epoch's leader remembers more of the disk than it has (R9).
    Condemned,
    /// The leader has forgotten every cut that the disk knows. The next start judges the disk.
    Outrun,
    /// By a message's history, the volume has gone on without some of the disk's durable log (R13).
    /// The next boot checks that against the metadata store.
    Contradicted(LostCommits),
    /// The metadata store has forgotten this boot.
    Unregistered,
    /// The machine was loaded from a snapshot, so this boot may have forgotten what it acknowledged (R9).
    FromSnapshot,
    /// Another disk has taken the name on this machine, so this one may have been counted as lost (R13).
    Revoked,
}

pub struct StorageNode {
    pub store: Arc<Store>,
    pub queues: Queues,
    boot: Boot,
    local_mark: local_mark::Keeper,
    hard_state: HardState,
    hard_state_files: HardStateFiles,
    /// Until this boot has an assignment, its journal position does not move (R9).
    admitted: bool,
    ending: Option<Ending>,
    /// A cut that ended the last boot by contradicting the disk, and that the metadata store did not
    /// confirm, and when. Its sender or the store is astray, and it may be sent again and again (R13).
    pub(crate) refuted: Option<(Cut, Instant)>,
    intake: Intake,
    holes: Holes,
    trials: TrialSchedule,
    leader: OwedToLeader,
    heard: Instant,
    /// A flush is asked for when the journal holds this much. It is drawn again for each flush, so
    /// that nodes which get the same load do not all flush together.
    flush_at: u64,
    flush_asked: bool,
    fsync: Duration,
    last_save: Instant,
    /// These are the times at which the messages of slices were read, for those taken since the
    /// last try at saving.
    arrivals: Vec<Instant>,
    stamps: StampSchedule,
}

/// A new epoch starts afresh.
#[derive(Default)]
struct OwedToLeader {
    /// The one that its latest message came on.
    link: Option<Link>,
    round: u64,
    wants_ack: bool,
    wants_all: bool,
    /// The fence to answer.
    fence: Option<(Link, u32)>,
    /// When it last said that it is stalled, and for how long it had been.
    stalled: Option<(Instant, StallNotice)>,
    /// Its metadata is an old copy, and the log says so.
    distrusted: bool,
}

impl StorageNode {
    pub fn new(
        store: Arc<Store>,
        local_mark: local_mark::Keeper,
        hard_state: HardState,
        hard_state_files: HardStateFiles,
        journal: Journal,
        headers: BTreeMap<Lsn, BatchHeader>,
    ) -> Self {
        let (boot, position) = (local_mark.boot(), store.ring.lock().position());
        let queues = Queues::default();
        let peer_inbox = dispatcher::peer_inbox(&store, queues.calls.clone());
        Self {
            boot: Boot { number: boot, position, author: hard_state.admitted.author_at(position) },
            local_mark,
            hard_state,
            hard_state_files,
            admitted: false,
            ending: None,
            refuted: None,
            intake: Intake::new(store.clone(), journal, headers),
            holes: Holes::new(store.clone(), queues.clone(), peer_inbox),
            trials: TrialSchedule::new(store.host.now()),
            leader: OwedToLeader::default(),
            heard: store.host.now(),
            flush_at: draw_flush_size(&store),
            flush_asked: false,
            fsync: Duration::ZERO,
            last_save: store.host.now(),
            arrivals: Vec::new(),
            stamps: StampSchedule::new(
                store.host.now(),
                store.identity.id,
                store.known().durable_point(),
            ),
            store,
            queues,
        }
    }

    pub fn boot_number(&self) -> BootNumber {
        self.boot.number
    }

    /// Runs the journal's loop, and the storage node's group commit: it handles all that has
    /// queued, saves it with one fsync, and only then acknowledges (R1).
    pub async fn run(mut self) -> Ending {
        let frame_bytes = (self.store.identity.journal_bytes / FRAMES_PER_JOURNAL) as usize;
        loop {
            let mut next = self.wait().await;
            // New frames would make up for lost ones, and hide the loss from the leader.
            self.check_local_mark();
            if let Some(ending) = self.ending {
                return ending;
            }
            self.intake.measure_room();
            while let Some(event) = next {
                self.handle(event).await;
                if let Some(ending) = self.ending {
                    return ending;
                }
                let full = self.intake.journal.frame.len() >= frame_bytes;
                next = if full { None } else { self.store.events.try_pop() };
            }
            self.fill_holes();
            self.save().await;
            self.answer_leader().await;
            if let Some(ending) = self.ending {
                return ending;
            }
        }
    }

    fn check_local_mark(&mut self) {
        if self.ending.is_none() && self.local_mark.standing.is_from_snapshot(&*self.store.disk) {
            tracing::warn!("this machine was loaded from a snapshot; starting as after a reboot");
            self.ending = Some(Ending::FromSnapshot);
        }
        if self.ending.is_none() && self.local_mark.standing.is_revoked() {
            tracing::warn!("another disk has taken this node's name; starting as after a reboot");
            self.ending = Some(Ending::Revoked);
        }
    }

    async fn wait(&self) -> Option<Event> {
        let host = &self.store.host;
        let events = &self.store.events;
        let retry = self.intake.unsaved.then(|| host.now() + WRITE_RETRY);
        match [retry, self.holes.due().filter(|_| self.admitted)].into_iter().flatten().min() {
            Some(due) => host.timeout(due.since(host.now()), events.pop()).await.flatten(),
            None => events.pop().await,
        }
    }

    async fn handle(&mut self, event: Event) {
        match event {
            Event::Request { link, request, slices_read } => {
                self.arrivals.extend(slices_read);
                self.handle_request(link, request).await;
            }
            Event::Reply(reply) => self.handle_peer_reply(reply).await,
            Event::Copied { group, source, outcome } => {
                self.intake.resume(group);
                self.holes.copied(group, source, outcome);
            }
            Event::Damaged(group) => self.holes.damaged(group),
            Event::OrdersRemoved(turn) => {
                // After an error the next look at the folder brings us back here.
                self.hard_state_files.replace(&self.store, turn, &self.hard_state).await.ok();
            }
            Event::Unregistered => self.ending = Some(Ending::Unregistered),
        }
    }

    fn fill_holes(&mut self) {
        let now = self.store.host.now();
        if self.admitted && self.holes.due().is_some_and(|due| due <= now) {
            for group in self.holes.groups() {
                self.intake.resume(group);
            }
            self.holes.act(now);
        }
        if self.admitted && self.store.disk_full() {
            self.holes.shrink(now);
        }
        self.trials.start_if_due(now, &self.store, &mut self.holes);
    }

    /// Writes and syncs the journal's frame, if anything calls for that, and asks for a flush if
    /// the journal is filling up.
    async fn save(&mut self) {
        let store = &*self.store;
        let started = store.host.now();
        let idle = started.since(self.last_save) > RETIME_EVERY;
        // An empty frame is saved too, to time a slow disk again or to record the durable point.
        self.intake.unsaved |= idle && self.fsync > SLOW_FSYNC;
        self.intake.unsaved |= self.admitted
            && self.stamps.is_due(started, self.last_save, store.known().durable_point())
            && self.intake.measure_room() > 0;
        if self.intake.unsaved {
            let Known { durable, digest, floor, .. } = store.known();
            let (hard_state, manifest) = (self.hard_state.generation, store.manifest_generation());
            match self.intake.save(Stamp { durable, digest, floor, hard_state, manifest }).await {
                Ok(()) => {
                    self.last_save = store.host.now();
                    let point = DurablePoint { lsn: durable, digest };
                    self.stamps.handle_saved(self.last_save, point, !self.arrivals.is_empty());
                    let took = self.last_save.since(started);
                    store.metrics.fsync.observe(took);
                    for &read in &self.arrivals {
                        store.metrics.commit_queue.observe(started.since(read));
                        store.metrics.commit_fsync.observe(took);
                    }
                    // The fsync time is a moving average, which forgets faster after an idle spell.
                    let memory = if idle { 1 } else { 7 };
                    self.fsync = (self.fsync * memory + took) / (memory + 1);
                }
                Err(NotSaved::RingFull) => store.flush_wanted.notify_one(),
                Err(NotSaved::Refused(error)) => store.write_refused(&error),
            }
        }
        self.arrivals.clear();
        let used = store.ring.lock().used();
        store.metrics.journal_used_bytes.set(used as i64);
        if used >= self.flush_at {
            store.flush_wanted.notify_one();
            self.flush_asked = true;
        } else if std::mem::take(&mut self.flush_asked) {
            self.flush_at = draw_flush_size(store);
        }
    }

    async fn answer_leader(&mut self) {
        // A snapshot from after this look holds the requests too, so its answers are merely late.
        self.check_local_mark();
        if matches!(self.ending, Some(Ending::FromSnapshot | Ending::Revoked)) {
            return;
        }
        let store = &*self.store;
        let position = store.ring.lock().position();
        self.local_mark.raise(&store.host, self.hard_state.reach(position)).await;
        if let Some((link, attempt)) = self.leader.fence.take() {
            let (boot, Known { durable, digest, .. }) = (self.boot, store.known());
            let continuity = self.local_mark.continuity();
            let (segments, batches) = self.intake.report(durable);
            let assignment = self.hard_state.assignment.as_ref().map(|it| it.id);
            let report = Report {
                attempt,
                boot,
                position,
                durable,
                digest,
                assignment,
                batches,
                segments,
                continuity,
            };
            store.reply(&link, ReplyBody::Report(report));
        }
        let segments = self.intake.take_progress(std::mem::take(&mut self.leader.wants_all));
        if (std::mem::take(&mut self.leader.wants_ack) || !segments.is_empty())
            && let Some(link) = &self.leader.link
        {
            let assignment =
                self.hard_state.assignment.as_ref().filter(|_| self.admitted).map(|it| it.id);
            let (boot, round, health) = (self.boot, self.leader.round, self.health());
            let durable = store.known().durable;
            let continuity = self.local_mark.continuity();
            let ack =
                Ack { boot, position, round, durable, assignment, segments, health, continuity };
            store.reply(link, ReplyBody::Ack(ack));
        }
    }

    fn health(&self) -> Health {
        let store = &self.store;
        let disk_full = store.disk_full();
        store.metrics.disk_full.set(disk_full.into());
        let layers = store.room.layers();
        let link = store.link_trials.bytes_per_second().unwrap_or(u64::MAX);
        Health {
            fsync_micros: self.fsync.as_micros().try_into().unwrap_or(u32::MAX),
            disk_full,
            journal_bytes: store.identity.journal_bytes,
            stored_bytes: layers.file_bytes + self.intake.journal.file_bytes(),
            copied_bytes: store.copied_bytes.load(Relaxed),
            live_bytes: layers.live_bytes,
            held_bytes: store.held_bytes.load(Relaxed),
            copy_bytes_per_second: (store.urgent_copies.bytes_per_second())
                .or(store.layer_writes.bytes_per_second().map(|disk| disk.min(link)))
                .unwrap_or(0),
            short_of_room: store.is_short_of_room(),
            usable_bytes: store.room.usable_bytes(),
        }
    }
}

fn draw_flush_size(store: &Store) -> u64 {
    let usual = store.limits.flush_bytes.min(store.identity.journal_bytes / 3);
    usual * 3 / 4 + store.host.random() % (usual / 2 + 1)
}
