//! The replica's role: follow the writer's feed, and take over if the writer is gone.

mod side_link;
mod subscribing;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::{Instant, Link, jitter};
use ledgerline_log::Epoch;
use ledgerline_meta as meta;
use ledgerline_protocol::message::{ReplyBody, RequestBody};
use ledgerline_protocol::metadata::{VOLUME_KEY, VolumeState};
use ledgerline_protocol::reads::confirmation::Answer;
use ledgerline_protocol::reads::feed::{Call, Map, MapVersion, Notice, Probe, ReplicaLocation};
use ledgerline_protocol::recovery::failover::{StallNotice, Suspicion};
use ledgerline_protocol::trust::dispute::{Dispute, Ruling, Sides};
use ledgerline_protocol::trust::rollback::{OldMetadata, Revision};
use ledgerline_protocol::{History, NodeId, codec};
use tokio::sync::mpsc;

use self::side_link::SideLink;
use self::subscribing::Loan;
use crate::asker::Asker;
use crate::claim::{Claim, ClaimId, Failure, Ground};
use crate::failed_writes::FailedWrites;
use crate::feed_inbox::Delivery;
use crate::leading::DRAIN_TIMEOUT;
use crate::node::{RoleState, VolumeNode};
use crate::replica::Replica;
use crate::{FanOut, claim, pacing, reach};

/// How often a replica probes the writer. With the writer's heartbeat, this makes a healthy replica
/// provably fresh to about 0.1 s.
const PROBE_EVERY: Duration = Duration::from_millis(50);
/// How often to read the metadata store while the writer is in doubt, at first and later on.
const LOOK_EVERY: Duration = Duration::from_millis(40);
const LOOK_AT_LEISURE: Duration = Duration::from_millis(300);
/// A store that takes longer is probably choosing a leader of its own.
const SLOW_LOOK: Duration = Duration::from_millis(250);
const HURRY_FOR: Duration = Duration::from_secs(3);
/// The pause after a claim that failed or was beaten. The next look should show who won.
const CLAIM_RETRY: Duration = Duration::from_millis(50);
/// The pause after a claim that the store did not answer at all. It must stay well within the start that
/// replicas of last resort give once the store is back.
const UNANSWERED_CLAIM_RETRY: Duration = Duration::from_millis(100);
/// The pause after a claim doubles with each further failure, up to this many in a row.
const MOST_FAILED_CLAIMS: u32 = 4;
/// No connection could be made over a link on which answers take longer.
const INQUIRY_TIMEOUT: Duration = ledgerline_host::HANDSHAKE_LIMIT;
/// A writer whose commits have waited longer is not making progress.
const STALL: Duration = Duration::from_millis(500);
/// The writer may have given up an offer that answers an older probe.
const OFFER_LIFE: Duration = Duration::from_millis(500);
/// How long a successor that has claimed lets the writer finish its commits, before fencing it anyway.
const RELEASE_TIMEOUT: Duration = DRAIN_TIMEOUT.saturating_add(Duration::from_millis(500));
/// A node that has refused an offer says for this long that it is unfit, so that another gets the next.
const UNFIT_FOR: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

enum Input {
    /// From the leader of this claim.
    Notice(ClaimId, Delivery),
    /// From the same, by the side link.
    NoticeAside(ClaimId, Notice),
    /// An answer that is known to hold.
    Confirmed(Answer),
    Looked {
        outcome: Result<Option<Box<VolumeState>>, meta::Error>,
        thoroughly: bool,
        /// What the fleet was known to have seen when the look began.
        seen: Revision,
    },
    Hearing {
        about: ClaimId,
        node: NodeId,
        asked: Instant,
        silent_for: Duration,
        seen: Revision,
        stall: StallNotice,
        has_hung_up: bool,
    },
    Claimed(Result<Box<Claim>, Failure>),
}

/// The epoch's leader, as far as we know.
struct KnownLeader {
    claim: ClaimId,
    /// It has finished its commits, and stopped.
    has_released: bool,
    link: Link,
    side_link: SideLink,
    asker: Arc<Asker>,
    place: Option<ReplicaLocation>,
    suspicion: Suspicion,
}

struct Follower<'a> {
    node: &'a Arc<VolumeNode>,
    replica: Box<Replica>,
    loan: Arc<Loan>,
    reader: u64,
    leader: Option<KnownLeader>,
    inputs: mpsc::UnboundedSender<Input>,
    /// When the read of the metadata store that is under way began. One such look, or one claim,
    /// runs at a time.
    looking_since: Option<Instant>,
    /// The last look failed, so the store counts as in trouble until another succeeds.
    has_look_failed: bool,
    /// The latest epoch that storage had named when the last look began.
    looked_for: Epoch,
    claiming: bool,
    /// The leader asked for the claim that is running or won, and stays our leader until that ends.
    is_successor: bool,
    /// A claim that has landed, and when.
    won: Option<(Box<Claim>, Instant)>,
    /// How many claims have failed since a writer last answered.
    failed_claims: u32,
    next_claim: Instant,
    /// When a look may next list the registrations too.
    next_list: Instant,
    /// The most that any storage node has said that it knows of the metadata.
    seen_by_fleet: Revision,
    /// A history in the store whose last cut the voters have shown to be abandoned.
    abandoned: Option<History>,
    has_new_evidence: bool,
    uneasy_since: Option<Instant>,
    next_look: Instant,
    next_complaint: Instant,
}

/// Follows until this node has claimed an epoch.
pub async fn follow(node: &Arc<VolumeNode>, replica: Box<Replica>) -> (Box<Replica>, Claim) {
    let (inputs, mut received) = mpsc::unbounded_channel();
    let mut follower = Follower {
        node,
        replica,
        loan: Arc::default(),
        reader: node.host.random(),
        leader: None,
        inputs,
        looking_since: None,
        has_look_failed: false,
        looked_for: Epoch::default(),
        claiming: false,
        is_successor: false,
        won: None,
        failed_claims: 0,
        next_claim: Instant::default(),
        next_list: Instant::default(),
        seen_by_fleet: node.status().old_metadata.map(|old| old.seen).unwrap_or_default(),
        abandoned: None,
        has_new_evidence: false,
        uneasy_since: None,
        next_look: Instant::default(),
        next_complaint: node.host.now() + HURRY_FOR,
    };
    let mut next_probe = node.host.now();
    loop {
        let now = node.host.now();
        if now >= next_probe {
            next_probe = now + PROBE_EVERY;
            follower.probe(now);
            follower.watch(now);
            if follower.has_new_evidence {
                follower.consider_claim(now);
            }
        }
        let asker = follower.leader.as_ref().map(|leader| leader.asker.clone());
        *follower.loan.lock() = Some(follower.replica);
        let input = tokio::select! {
            biased;
            input = received.recv() => input,
            Some(()) = async { asker?.run().await } => None,
            () = node.host.runtime.sleep_until(next_probe) => None,
        };
        follower.replica = follower.loan.lock().take().expect("a borrower leaves it in place");
        if let Some(input) = input {
            follower.handle(input).await;
        }
        if let Some(claim) = follower.poll_won(node.host.now()) {
            node.shared_status.lock().status.blockage = None;
            return (follower.replica, claim);
        }
        // Weighing the evidence reads every group, so it waits for the answers that have come.
        if follower.has_new_evidence && received.is_empty() {
            follower.consider_claim(node.host.now());
        }
    }
}

/// Whether our map has come as far as that of `writer`, and yet lacks the cut on which it opened.
fn is_foreign(ours: Option<Arc<Map>>, writer: ClaimId, theirs: MapVersion) -> bool {
    ours.is_some_and(|ours| ours.version().has_reached(theirs) && !has_cut_of(&ours, writer))
}

fn has_cut_of(map: &Map, writer: ClaimId) -> bool {
    map.history.cuts().iter().rev().any(|cut| cut.nonce == writer.nonce)
}

impl Follower<'_> {
    /// Takes in one notice from the leader, answer from storage, or result of a background task.
    async fn handle(&mut self, input: Input) {
        let now = self.node.host.now();
        match input {
            Input::Notice(from, delivery) => match delivery.notice {
                Ok(notice) => self.handle_notice(now, from, notice).await,
                Err(cause) => self.node.bad_frames.record::<Notice>(&cause),
            },
            Input::NoticeAside(from, notice) => self.handle_notice(now, from, notice).await,
            Input::Confirmed(answer) => self.replica.handle_confirmed(&answer),
            Input::Looked { outcome, thoroughly, seen } => {
                let asked = self.looking_since.take().unwrap_or(now);
                let took = now.since(asked);
                // A failed call is no measure of the store's load, and a failover may be waiting.
                let rest = if outcome.is_ok() { pacing::rest_after(took) } else { LOOK_AT_LEISURE };
                self.next_look = self.next_look.max(now + self.jitter(rest));
                let had_failed = std::mem::replace(&mut self.has_look_failed, outcome.is_err());
                if let Some(leader) = &mut self.leader
                    && (had_failed || outcome.is_err())
                {
                    leader.suspicion.handle_store_trouble(now);
                }
                match outcome {
                    Ok(_) if self.is_successor => {}
                    Ok(Some(state)) => {
                        if let Some(old) = self.find_abandoned_cut(&state).await {
                            return self.node.set_old_metadata(Some(old));
                        }
                        let known = self.old_metadata().map(|old| old.seen).unwrap_or_default();
                        let old = OldMetadata::find(seen.join(known), &state);
                        self.node.set_old_metadata(old);
                        self.handle_state(now, *state, thoroughly).await;
                    }
                    Ok(None) if self.node.reader.map().is_none() => {
                        let nodes = self.node.config.creation.storage_nodes;
                        self.complain(now, &format!("waiting for {nodes} storage nodes in three zones, to make the volume"));
                        self.claim(false);
                    }
                    Ok(None) => self.complain(now, "the metadata store has lost the volume"),
                    Err(error) => {
                        self.complain(now, &format!("cannot look for the writer: {error}"))
                    }
                }
            }
            Input::Hearing { about, node, asked, silent_for, seen, stall, has_hung_up } => {
                self.seen_by_fleet = self.seen_by_fleet.join(seen);
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.claim == about) {
                    let (asked, silent_for) =
                        leader.suspicion.allow_for_delay(now, node, asked, silent_for);
                    leader.suspicion.handle_hearing(node, asked, silent_for);
                    if seen.epoch == about.epoch {
                        leader.suspicion.handle_stall_notice(asked, stall);
                        if stall.is_link_late {
                            leader.suspicion.handle_late_link(node, asked);
                        }
                        if has_hung_up {
                            leader.suspicion.handle_hang_up(node, asked);
                        }
                    }
                    self.has_new_evidence = true;
                }
            }
            Input::Claimed(Ok(claim)) => {
                self.halt_if_contradicted(&claim.state.history).await;
                self.won = Some((claim, now));
                if self.is_successor {
                    self.probe(now);
                }
            }
            Input::Claimed(Err(failure)) => {
                (self.claiming, self.is_successor) = (false, false);
                let pause = if failure == Failure::Unanswered {
                    UNANSWERED_CLAIM_RETRY
                } else {
                    self.failed_claims = MOST_FAILED_CLAIMS.min(self.failed_claims + 1);
                    // Each such claim lists the registrations.
                    let pause = CLAIM_RETRY.max(pacing::list_pause(self.fleet_size()));
                    pause * (1 << (self.failed_claims - 1))
                };
                self.next_claim = now + self.jitter(pause);
                *self.node.role.lock() = RoleState::Following;
            }
        }
    }

    /// The claim, once it is time to recover. A successor does not fence a writer that is finishing
    /// its commits.
    fn poll_won(&mut self, now: Instant) -> Option<Claim> {
        let predecessor = self.leader.as_ref().filter(|_| self.is_successor);
        let handed_over = predecessor.is_some_and(|leader| leader.has_released);
        let is_finishing =
            !handed_over && predecessor.is_some_and(|leader| !leader.suspicion.is_suspect(now));
        let (claim, _) =
            self.won.take_if(|(_, since)| !is_finishing || now.since(*since) > RELEASE_TIMEOUT)?;
        Some(Claim { handed_over, ..*claim })
    }

    /// What a notice says of the log is true whoever sent it: only durable batches are ever sent,
    /// and they form one history.
    async fn handle_notice(&mut self, now: Instant, from: ClaimId, notice: Notice) {
        let leader = self.leader.as_mut().filter(|leader| leader.claim == from);
        match notice {
            Notice::Batches { batches, .. } => {
                if let Err(cause) = self.replica.follow_all(&batches) {
                    self.complain(now, &format!("the writer sent a {cause}"));
                }
            }
            Notice::Skip(to) if self.replica.freshness.is_ahead(to.lsn) => {
                let changed = self.replica.changes_until(to.clone()).await;
                self.replica.skip(to, changed.as_deref());
            }
            // The writer of another history sends no map to a replica whose own looks as late (R13).
            Notice::Fresh { map, .. } if is_foreign(self.node.reader.map(), from, map) => {}
            Notice::Fresh { reader, sent, durable, stalled_for, horizon, .. }
                if reader == self.reader =>
            {
                self.node.points.end_below(horizon);
                self.replica.freshness.handle_answer(now, sent, durable);
                (self.failed_claims, self.next_claim) = (0, now);
                if stalled_for < STALL {
                    self.replica.succession.handle_working_writer(now);
                }
                // We will write no more, and it is for the writer to say whether the store takes writes.
                self.node.shared_status.lock().failed_writes = FailedWrites::default();
                if let Some(leader) = leader {
                    leader.suspicion.handle_alive(now, stalled_for < STALL);
                    leader.asker.handle_probe_answer(now, sent);
                    leader.side_link.handle_probe_answer(now, sent);
                }
            }
            // The asker takes these.
            Notice::Answer(..) => {}
            Notice::Skip(_) | Notice::Fresh { .. } | Notice::Identity { .. } => {}
            Notice::Map(map) => {
                self.halt_if_contradicted(&map.history).await;
                self.node.reader.set_map(*map);
            }
            Notice::Offer { sent } => {
                if leader.is_some() && now.since(sent) < OFFER_LIFE {
                    self.claim(true);
                }
            }
            Notice::TakeOver { .. } => {
                if let Some(leader) = leader {
                    leader.has_released = true;
                    self.claim(true);
                }
            }
            Notice::Checkup(checkup) => self.node.examination.handle_checkup(now, *checkup),
            Notice::Recovering => {
                if let Some(leader) = leader {
                    leader.suspicion.handle_alive(now, false);
                }
            }
            Notice::NotLeader => {
                if let Some(leader) = leader {
                    leader.suspicion.handle_absent();
                }
                self.watch(now);
            }
        }
        self.replica.refresh();
    }

    /// Says whether the store is an old copy, whose history forks from ours by a cut that never served.
    async fn find_abandoned_cut(&mut self, state: &VolumeState) -> Option<OldMetadata> {
        let map = self.node.reader.map()?;
        let dispute = Dispute::find(&map.history, state)?;
        if self.abandoned.as_ref() != Some(&state.history) {
            // A storage node that has the store's cut does not answer one who has another.
            let (against, _) = reach::call_roll(self.node).await?;
            let entries = claim::read_registrations(&*self.node.meta).await.unwrap_or_default();
            if dispute.rule(&Sides { against, ..Sides::default() }, &entries) != Ruling::Abandoned {
                return None;
            }
            self.abandoned = Some(state.history.clone());
        }
        let old = dispute.objection();
        let known = self.old_metadata().map(|it| it.seen).unwrap_or_default();
        Some(OldMetadata { seen: old.seen.join(known).join(self.node.reader.revision()), ..old })
    }

    /// A replica is given only durable batches, so a history that annuls one has lost commits. One
    /// that forks from ours gives the same LSNs to other batches. The cache and the sessions have seen
    /// ours, and the process ends to be rid of them (R13).
    async fn halt_if_contradicted(&mut self, history: &History) {
        let applied = self.replica.freshness.applied().unwrap_or_default();
        let (map, none) = (self.node.reader.map(), History::default());
        let known = map.as_ref().map_or(&none, |map| &map.history);
        let is_unused = known.without_unused_cut(applied, history).is_some();
        let forked = known.fork(history).filter(|_| !is_unused);
        let why = if let Some(cut) = forked.or(history.annulled_by(applied)) {
            &format!(
                "ACKNOWLEDGED COMMITS WERE LOST: epoch {} went on from {}, which leaves out some of \
                 the log that this node has followed; see CommitsLost in the runbook",
                cut.epoch.0, cut.at
            )
        } else if is_unused {
            "this node has followed a cut that the volume lacks; start it again"
        } else if history.has_outrun(known.length()) {
            "this node has missed more failovers than the volume remembers; start it again"
        } else {
            return;
        };
        self.node.host.runtime.halt(why);
        std::future::pending().await
    }

    async fn handle_state(&mut self, now: Instant, state: VolumeState, readdressed: bool) {
        self.halt_if_contradicted(&state.history).await;
        let claim = ClaimId::of(&state);
        let VolumeState { epoch, leader, history, layout, former_voters, cluster, .. } = state;
        if let Some(known) = self.leader.as_mut().filter(|known| known.claim == claim) {
            known.suspicion.handle_former_voters(former_voters);
        }
        let map = Map { epoch, history, layout };
        // Only some looks follow nodes that have moved, and the others must not undo that.
        let known = self.node.reader.map();
        // An id that was read earlier may have been drawn in a store that had been emptied.
        if known.is_none() && cluster.is_some() {
            self.node.shared_status.lock().cluster = cluster;
        }
        if readdressed || known.is_none_or(|it| (it.epoch, it.version()) != (epoch, map.version()))
        {
            self.node.reader.set_map(map);
        }
        if self
            .leader
            .as_ref()
            .is_some_and(|leader| leader.claim == claim || leader.claim.epoch > epoch)
        {
            return;
        }
        let asker = self.subscribe(claim, &leader.address);
        let link = asker.link().clone();
        let suspicion = Suspicion::new(now, self.node.config.last_resort);
        let place = self.place(&leader.address);
        let side_link = SideLink::new(claim, leader.address.clone(), self.inputs.clone());
        self.leader = Some(KnownLeader {
            claim,
            has_released: false,
            link,
            side_link,
            asker,
            place,
            suspicion,
        });
        self.node.shared_status.lock().status.epoch = epoch;
        if leader.name != self.node.config.name {
            tracing::info!("following {} in epoch {}", leader.name, epoch.0);
        }
        self.probe(now);
    }

    /// Sharing the feed with neighbours spares the writer's network, at the price of a hop. On the
    /// writer's own machine there is nothing to spare.
    fn place(&self, writer: &str) -> Option<ReplicaLocation> {
        let config = &self.node.config;
        let machine = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
        let shares = match config.fan_out {
            FanOut::Auto | FanOut::RelaysAbove(_) => machine(&config.advertise) != machine(writer),
            FanOut::Direct => false,
            FanOut::Relays => true,
        };
        shares.then(|| ReplicaLocation {
            zone: config.zone.clone(),
            address: config.advertise.clone(),
        })
    }

    fn probe(&mut self, now: Instant) {
        let held = self.node.points.held();
        let Some(leader) = &mut self.leader else { return };
        let inbox = self.node.feed_inbox.lock().upgrade();
        if inbox.as_ref().is_some_and(|inbox| inbox.has_backlog()) {
            self.replica.freshness.handle_backlog(now);
        }
        let is_cold = !self.replica.compute.is_warm();
        leader.suspicion.set_cold(is_cold);
        let is_sick = self.node.examination.sickness(now).is_some();
        leader.suspicion.set_sick(is_sick);
        let probe = Probe {
            claim: leader.claim.nonce,
            reader: self.reader,
            name: self.node.config.name.clone(),
            last_resort: self.node.config.last_resort,
            unfit: !self.node.could_take_over(),
            is_cold,
            is_sick,
            vitals: self.node.examination.vitals(),
            passed_trial: self.node.examination.passed_trial(),
            has_claimed: self.won.is_some(),
            sent: now,
            applied: self.replica.freshness.applied(),
            received: inbox.and_then(|inbox| inbox.received()),
            floor: held.as_ref().map(|held| held.floor()),
            gaps: held.map_or_else(Vec::new, |held| held.gaps_above_floor().to_vec()),
            map: self.node.reader.map_version(),
            rewind: self.replica.freshness.poll_rewind(now),
            place: leader.place.clone(),
        };
        leader.side_link.repeat(self.node, now, &probe);
        leader.link.send(codec::encode(&Call::Probe(probe)));
        if leader.link.is_refused() {
            leader.suspicion.handle_refused();
        }
    }

    /// Looks for a newer writer, and asks the fleet about this one, while this one is in doubt.
    fn watch(&mut self, now: Instant) {
        let uneasy = self.leader.as_ref().is_none_or(|leader| leader.suspicion.is_uneasy(now))
            || self.old_metadata().is_some();
        self.uneasy_since = uneasy.then(|| self.uneasy_since.unwrap_or(now));
        // A look that has waited for the store's election is followed by a long rest. News of a successor ends
        // that, once for each epoch.
        let known = self.leader.as_ref().map(|leader| leader.claim.epoch.max(self.looked_for));
        let is_due = now >= self.next_look || known.is_some_and(|it| self.seen_by_fleet.epoch > it);
        // Read the metadata store: often at first, and later at leisure.
        if let Some(since) = self.uneasy_since.filter(|_| self.looking_since.is_none() && is_due) {
            let hurried = now.since(since) < HURRY_FOR;
            let pause = if hurried { LOOK_EVERY } else { LOOK_AT_LEISURE };
            self.next_look = now + self.jitter(pause.max(pacing::state_pause(self.fleet_size())));
            let thoroughly = !hurried && now >= self.next_list;
            if thoroughly {
                self.next_list = now + self.jitter(2 * pacing::list_pause(self.fleet_size()));
            }
            self.look(thoroughly);
        }

        // Ask storage nodes how long it is since they heard the leader.
        let (Some(leader), Some(map)) = (&mut self.leader, self.node.reader.map()) else { return };
        let own = self.node.shared_status.lock().recorded.epoch;
        leader.suspicion.handle_history(leader.claim.epoch, own, &map.history);
        let witnesses = leader.suspicion.poll_inquiry(now, &map.layout, self.node.host.random());
        if !witnesses.is_empty() {
            let (node, inputs, about) = (self.node.clone(), self.inputs.clone(), leader.claim);
            let mut question = node.reader.question();
            for witness in witnesses {
                node.reader.ask(&map, witness, RequestBody::inquire(question.id));
            }
            self.node.host.spawn(async move {
                let collect = async {
                    while let Some((
                        node,
                        ReplyBody::Hearing { silent_for, seen, stall, has_hung_up, .. },
                    )) = question.answers.recv().await
                    {
                        let _ = inputs.send(Input::Hearing {
                            about,
                            node,
                            asked: now,
                            silent_for,
                            seen,
                            stall,
                            has_hung_up,
                        });
                    }
                };
                node.host.timeout(INQUIRY_TIMEOUT, collect).await;
            });
        }
        // Report what keeps this node from taking over.
        let blockage = leader.suspicion.blockage(now, &map.layout);
        if let Some(blockage) = &blockage {
            self.complain(now, &format!("there is no writer: {blockage}"));
        }
        self.node.shared_status.lock().status.blockage = blockage;
    }

    /// Starts a read of the volume's state from the metadata store. `thoroughly` also finds storage
    /// nodes that have moved while there was no writer.
    fn look(&mut self, thoroughly: bool) {
        self.looking_since = Some(self.node.host.now());
        self.looked_for = self.seen_by_fleet.epoch;
        let (node, inputs, seen) = (self.node.clone(), self.inputs.clone(), self.seen_by_fleet);
        self.node.host.spawn(async move {
            let look = async {
                let Some(mut state) = meta::read::<VolumeState>(&*node.meta, VOLUME_KEY).await?
                else {
                    return Ok(None);
                };
                if thoroughly {
                    claim::readdress(
                        &mut state.value.layout,
                        &claim::read_registrations(&*node.meta).await?,
                    );
                }
                Ok(Some(Box::new(state.value)))
            };
            let _ = inputs.send(Input::Looked { outcome: look.await, thoroughly, seen });
        });
    }

    fn consider_claim(&mut self, now: Instant) {
        self.has_new_evidence = false;
        let (Some(leader), Some(map)) = (&mut self.leader, self.node.reader.map()) else { return };
        let is_look_slow = self.looking_since.is_some_and(|since| now.since(since) > SLOW_LOOK);
        if is_look_slow || self.has_look_failed {
            leader.suspicion.handle_store_trouble(now);
        }
        if leader.suspicion.should_claim(now, &map.layout) {
            self.claim(false);
        }
    }

    fn fleet_size(&self) -> usize {
        let expected = self.node.config.creation.storage_nodes;
        self.node.reader.map().map_or(expected, |map| map.layout.nodes.len())
    }

    fn jitter(&self, pause: Duration) -> Duration {
        jitter(pause, self.node.host.random())
    }

    fn old_metadata(&self) -> Option<OldMetadata> {
        self.node.shared_status.lock().status.old_metadata
    }

    /// Claims the epoch after the leader's, or makes the volume if there has been no leader.
    fn claim(&mut self, is_asked: bool) {
        let is_due = is_asked || self.node.host.now() >= self.next_claim;
        if !is_due || self.old_metadata().is_some() || std::mem::replace(&mut self.claiming, true) {
            return;
        }
        *self.node.role.lock() = RoleState::Claiming;
        self.is_successor = is_asked;
        let (node, inputs) = (self.node.clone(), self.inputs.clone());
        let suspected = self.leader.as_ref().map(|leader| leader.claim);
        // A writer that works must not be exchanged for one that cannot. One that is stuck may be
        // waiting for a fourth copy which only its successor could make or record.
        let suspicion = self.leader.as_ref().map(|leader| &leader.suspicion);
        let is_stuck = suspicion.is_some_and(|it| it.is_stuck(node.host.now()));
        let mut is_for_repair = !is_asked && suspicion.is_some_and(Suspicion::is_only_for_repair);
        let mut seen = self.seen_by_fleet.join(node.reader.revision());
        self.node.host.spawn(async move {
            let claim = async {
                // Only a claim on suspicion has just had answers from storage.
                if is_asked {
                    match reach::confirm_write_quorum(&node).await {
                        Some(seen_by_copies) => seen = seen.join(seen_by_copies),
                        None if is_stuck => is_for_repair = true,
                        None => {
                            node.shared_status.lock().unfit_until = node.host.now() + UNFIT_FOR;
                            return Err(Failure::Other);
                        }
                    }
                }
                if !is_for_repair {
                    return claim::claim(&node, suspected, seen, Ground::Need).await;
                }
                // This asks the whole fleet, so it is never repeated soon.
                let (answering, seen_by_fleet) =
                    reach::call_roll(&node).await.ok_or(Failure::Other)?;
                let (ground, seen) = (Ground::Repair { answering }, seen.join(seen_by_fleet));
                claim::claim(&node, suspected, seen, ground).await.map_err(|_| Failure::Other)
            };
            let _ = inputs.send(Input::Claimed(claim.await.map(Box::new)));
        });
    }

    fn complain(&mut self, now: Instant, text: &str) {
        if now >= self.next_complaint {
            self.next_complaint = now + COMPLAIN_EVERY;
            tracing::warn!("{text}");
        }
    }
}
