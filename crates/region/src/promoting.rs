//! A standby's way to its promotion: its claim, the wait for the source's stop, and the record of the handover (R27).
//!
//! An archive that ends at a stop does not show that the source is still stopped: it may have been forced to write while
//! it could not reach that archive. So a promotion counts as lossless only within [`STOP_LEASE`] of a moment at which the
//! source was surely not writing again, and a source that cannot record its resumption waits for longer than that.
//!
//! Over a slow store no move would fit these limits, so they grow with its requests. The source's wait does not, so a blind
//! `--force` in the midst of such a move is fenced only once the source reaches its archive again.

use std::time::Duration;

use ledgerline_archive::Handover;
use ledgerline_host::Instant;
use ledgerline_protocol::archiving::Successor;
use tokio::sync::{mpsc, oneshot};

use crate::chain::Seen;
use crate::following::{Follower, SILENT_AFTER};
use crate::orders::Request;
use crate::reigning::unfenced;
use crate::term::Ended;
use crate::{Answer, Manner, Objection, Order};

pub(crate) const STOP_LEASE: Duration = Duration::from_secs(5);
/// A command that was killed is still carried out for this long. After that an operator may have decided otherwise.
const ORDER_LASTS: Duration = Duration::from_secs(10);
/// A source that runs sees a claim in one round of its archive, and has archived its stop in the next.
const STOP_GRACE: Duration = Duration::from_millis(2800);
/// A promotion waits this long for each step in the store, and for any further log.
const STORE_PATIENCE: Duration = Duration::from_millis(1500);
/// The record of a handover takes several requests in a row.
const RECORD_PATIENCE: Duration = Duration::from_secs(3);
/// A source that runs ends a round of its archive in this time, even if it is idle.
const SIGN_OF_LIFE_WITHIN: Duration = Duration::from_secs(6);
/// The limits above allow for a store whose requests take this long.
const USUAL_REQUEST: Duration = Duration::from_millis(125);
/// A standby takes over by this round after the stop. Each further one stretches the limits, up to a bound.
const USUAL_ROUNDS: u32 = 4;
const MOST_ROUNDS: u32 = 24;
const ORDER_POLL: Duration = Duration::from_millis(10);

/// How far this leader has come with a promotion. None of it outlasts the term, so no old claim promotes a standby.
#[derive(Default)]
pub(crate) struct Attempt {
    /// When an order last had the claim made.
    ordered_at: Option<Instant>,
    /// Just before this leader created the claim. The source can have stopped for it, and resumed, only since.
    claimed_at: Option<Instant>,
    /// The rounds that the stopped source has ended since the order, each of which should have let the standby take over.
    rounds_waited: u32,
}

/// An order that has the standby go on without its source's stop.
pub(crate) type Takeover = (Manner, oneshot::Sender<Answer>);

impl Follower<'_> {
    /// Stretches a limit by as much as the store has lately been slower than usual.
    fn paced(&self, limit: Duration) -> Duration {
        let quickest = self.request_times.lock().iter().min().copied().unwrap_or_default();
        // Listings do not show a store that is slow only now and then, or only for the source.
        let by_rounds = self.attempt.lock().rounds_waited.saturating_sub(USUAL_ROUNDS) + 1;
        limit.mul_f64(quickest.div_duration_f64(USUAL_REQUEST).max(by_rounds.into()))
    }

    /// Notes that the source's archive has a new end.
    pub fn note_round(&self) {
        if self.is_ordered() && self.upstream().is_handed_to(self.leader.cluster) {
            let mut attempt = self.attempt.lock();
            attempt.rounds_waited = MOST_ROUNDS.min(attempt.rounds_waited + 1);
        }
    }

    /// Whether the source has stopped for this standby, and cannot have taken a commit since.
    fn has_fresh_stop(&self) -> bool {
        let (reached, now) = (self.reached.lock(), self.leader.switch.host.now());
        let claimed_at = self.attempt.lock().claimed_at;
        let claimed_at = claimed_at.filter(|_| reached.upstream.has_stopped_on_request());
        let known_at =
            claimed_at.max(reached.source_ran_at.filter(|&at| at >= reached.advanced_at));
        reached.upstream.is_handed_to(self.leader.cluster)
            && reached.is_archived
            && known_at.is_some_and(|at| now.since(at) < self.paced(STOP_LEASE))
    }

    /// Whether the standby has been told to take over, and can do so with every commit.
    pub fn is_due(&self) -> bool {
        self.is_ordered() && self.has_fresh_stop()
    }

    fn is_ordered(&self) -> bool {
        let (ordered_at, now) = (self.attempt.lock().ordered_at, self.leader.switch.host.now());
        ordered_at.is_some_and(|at| now.since(at) < self.paced(ORDER_LASTS))
    }

    /// Answers orders, and returns once one has the standby go on without its source's stop.
    pub async fn await_takeover(
        &self,
        orders: &mut mpsc::Receiver<Request>,
    ) -> Result<Takeover, Ended> {
        loop {
            let (order, reply) = orders.recv().await.ok_or(Ended)?;
            let answer = match order {
                Order::Rejoin { url, .. } if url == self.upstream().source.url => Answer::Follows,
                Order::Rejoin { .. } => Answer::Refused("this cluster follows another URL".into()),
                Order::Promote(manner) => match self.weigh(manner).await {
                    Ok(()) => return Ok((manner, reply)),
                    Err(answer) => answer,
                },
            };
            _ = reply.send(answer);
        }
    }

    /// Claims the source, and returns once the standby may be promoted without its stop.
    async fn weigh(&self, manner: Manner) -> Result<(), Answer> {
        let host = &self.leader.switch.host;
        // A claim stops the source, so none is made by a standby that could not take over.
        self.check(manner, &[]).map_err(Answer::Refused)?;
        let mut outwaits = false;
        if !manner.is_forced() {
            let seen = self.within(RECORD_PATIENCE, self.read_chain()).await.map_err(unreadable)?;
            outwaits = seen.last_timeline.1.is_upgraded;
            self.check(manner, &seen.decided).map_err(Answer::Refused)?;
            self.check_predecessors().await?;
        }
        let is_silent = self.is_source_silent();
        match manner {
            Manner::Cautious => self.await_sign_of_life().await?,
            Manner::Planned if is_silent => {
                return Err(Answer::Wait(
                    "the standby is behind, or the source is not running".into(),
                ));
            }
            Manner::Planned | Manner::Disaster | Manner::Forced | Manner::Unfenced => {}
        }
        let claimed = self.claim(manner, outwaits).await;
        if matches!(manner, Manner::Cautious | Manner::Planned) {
            return Err(Answer::Wait(match claimed {
                Ok(()) if self.upstream().is_handed_to(self.leader.cluster) => {
                    "the source had stopped, and has yet to show that it has not resumed".into()
                }
                Ok(()) => "the source has been asked to stop".into(),
                Err(why) => format!("the source cannot be asked to stop: {why}"),
            }));
        }
        // If the source stops meanwhile, this is dropped, and the promotion loses nothing.
        if claimed.is_ok() && !is_silent {
            host.sleep(STOP_GRACE).await;
        }
        self.await_end_of_archive(manner).await
    }

    /// Refuses if the source has itself been replaced, in an earlier region's archive. Such archives may be gone for good.
    async fn check_predecessors(&self) -> Result<(), Answer> {
        let inherited = self.reached.lock().own.lineage.predecessors.clone();
        if !self.is_ordered()
            && let Some(rival) = self.leader.find_replacement(&inherited).await
        {
            return Err(Answer::Refused(format!(
                "the source has been replaced by cluster {:016x}, which may be taking commits. If \
                 that is gone for good, add --force",
                rival.cluster
            )));
        }
        Ok(())
    }

    /// Whether the standby has seen that another region has taken over from its source.
    fn knows_of_rival(&self) -> bool {
        let reached = self.reached.lock();
        let is_rival = |it: Successor| it.cluster != self.leader.cluster && it.has_taken_over();
        reached.is_source_replaced || reached.upstream.stopped_for.is_some_and(is_rival)
    }

    fn is_source_silent(&self) -> bool {
        let (switch, reached) = (&self.leader.switch, self.reached.lock());
        // The source's clock may be behind ours, and a new leader has yet to hear it twice.
        reached.archive_time.is_none_or(|time| switch.age_of(time) > self.paced(SILENT_AFTER))
            && reached
                .heard_at
                .is_none_or(|at| switch.host.now().since(at) > self.paced(SILENT_AFTER))
    }

    /// Refuses unless the source reaches its archive now. A claim that it found later would stop it with nobody to take over.
    async fn await_sign_of_life(&self) -> Result<(), Answer> {
        let host = &self.leader.switch.host;
        let asked_at = host.now();
        let mut aftermath = "";
        if self.is_ordered() {
            if !self.is_source_silent() {
                return Ok(());
            }
            aftermath = ". It has been asked to stop, so if it returns instead, run this again";
        } else {
            while host.now().since(asked_at) < self.paced(SIGN_OF_LIFE_WITHIN) {
                if self.reached.lock().former_end_at.is_some_and(|at| at >= asked_at) {
                    return Ok(());
                }
                host.sleep(ORDER_POLL).await;
            }
            if self.reached.lock().advanced_at > asked_at + SIGN_OF_LIFE_WITHIN / 2 {
                return Err(Answer::Wait("the standby is catching up".into()));
            }
        }
        Err(Answer::Refused(format!(
            "the source adds nothing to its archive, so it cannot show that it has stopped, and may \
             still be taking commits. If it is lost, keep clients away from it and add --accept-loss, \
             which gives up the commits that this region lacks{aftermath}"
        )))
    }

    async fn read_chain(&self) -> Result<Seen, String> {
        self.leader.chain_of(&self.upstream().source)?.read().await
    }

    /// A new claim gives a lease only if the source `outwaits` that when it resumes, which one of 0.3.0 does not.
    async fn claim(&self, manner: Manner, outwaits: bool) -> Result<(), String> {
        let (leader, upstream) = (self.leader, self.upstream());
        if !manner.is_forced() && !self.is_ordered() {
            if leader.log.room().for_growth == 0 {
                return Err("this region's storage is short of free space".into());
            }
            // An idle source gives a standby no other chance to find that it has lost its own quorum.
            self.record_position().map_err(|Ended| "the leader is changing")?;
            let durable = leader.switch.host.timeout(STORE_PATIENCE, leader.settle()).await;
            durable.and_then(Result::ok).ok_or("this region's storage takes no writes")?;
        }
        let began = leader.switch.host.now();
        if !self.is_ordered() {
            self.attempt.lock().rounds_waited = 0;
        }
        self.attempt.lock().ordered_at = Some(began);
        let put = leader.claim(&upstream.source, upstream.claim(leader.cluster));
        if self.within(STORE_PATIENCE, put).await? && outwaits {
            self.attempt.lock().claimed_at = Some(began);
        }
        Ok(())
    }

    async fn await_end_of_archive(&self, manner: Manner) -> Result<(), Answer> {
        let host = &self.leader.switch.host;
        let from = host.now();
        loop {
            self.check(manner, &[]).map_err(Answer::Refused)?;
            let (advanced_at, caught_up_at) = {
                let reached = self.reached.lock();
                (reached.advanced_at, reached.caught_up_at)
            };
            if caught_up_at.is_some_and(|at| at >= from) {
                return Ok(());
            }
            if host.now().since(advanced_at.max(from)) > self.paced(STORE_PATIENCE) {
                let why = "the standby has yet to read to the end of the source's archive; if that is \
                           lost, add --force";
                return if manner.is_forced() { Ok(()) } else { Err(Answer::Wait(why.into())) };
            }
            host.sleep(ORDER_POLL).await;
        }
    }

    /// Records that this standby takes over, and says whether it has every commit. It applies no log meanwhile.
    pub async fn take_over(&self, manner: Manner) -> Result<bool, Answer> {
        let (cluster, upstream) = (self.leader.cluster, self.upstream());
        let record = async {
            let seen = self.read_chain().await?;
            if let Err(refusal) = self.check(manner, &seen.decided) {
                self.attempt.lock().ordered_at = None;
                return Ok(Err(Answer::Refused(refusal)));
            }
            let own = Handover::Taken(upstream.takeover(cluster));
            if seen.decided.last() != Some(&own) && !seen.decide(own).await? {
                return Ok(Err(Answer::Wait("another region has just decided otherwise".into())));
            }
            Ok(Ok(!upstream.is_called_off(cluster, &seen.decided)))
        };
        let is_stop_in_force = match self.within(RECORD_PATIENCE, record).await {
            Ok(outcome) => outcome?,
            Err(_) if manner == Manner::Forced && self.knows_of_rival() => return Err(unfenced()),
            Err(_) if manner.is_forced() => false,
            Err(why) => return Err(unreadable(why)),
        };
        if manner.is_forced() {
            let mut own = self.reached.lock().own.clone();
            let is_outside = upstream.stopped_for.is_some_and(Successor::is_outsider);
            self.leader.renew_titles(&mut own, manner == Manner::Forced && is_outside).await?;
            self.reached.lock().own = own;
        }
        let is_lossless = is_stop_in_force && self.has_fresh_stop();
        if manner == Manner::Planned && !is_lossless {
            return Err(Answer::Wait("the source has yet to show that it has not resumed".into()));
        }
        Ok(is_lossless)
    }

    async fn within<T>(
        &self,
        patience: Duration,
        step: impl Future<Output = Result<T, String>>,
    ) -> Result<T, String> {
        let outcome = self.leader.switch.host.timeout(self.paced(patience), step).await;
        outcome.unwrap_or_else(|| Err("the archive does not answer".into()))
    }

    /// Fails with the reason to refuse a promotion, if there is one.
    fn check(&self, manner: Manner, decided: &[Handover]) -> Result<(), String> {
        let problem = self.leader.with_term(|term| term.progress.problem.clone()).ok().flatten();
        let why = match (self.upstream().objection(self.leader.cluster, manner, decided), problem) {
            (Some(Objection::Rival(other)), _) => format!(
                "the source has stopped for cluster {other:016x}, or been replaced by it, so that may \
                 be taking commits. If it is gone for good, add --force"
            ),
            (Some(Objection::SourceFollows), _) => {
                "the source is a standby itself, and nothing would stop the region that takes commits. \
                 Promote the source first. If both are gone for good, add --force"
                    .into()
            }
            (Some(Objection::CalledOff), _) => {
                "the move was called off by `promote --force` on the source. Run this again once the \
                 source takes commits. If it is lost, add --accept-loss"
                    .into()
            }
            (None, Some(problem)) if !manner.is_forced() => format!(
                "{problem}. With --force it is promoted as it is, without any later commit of the source"
            ),
            (None, _) => return Ok(()),
        };
        Err(why)
    }
}

fn unreadable(why: String) -> Answer {
    Answer::Wait(format!(
        "the handover cannot be recorded in the source's archive: {why}; if that is lost, add --force"
    ))
}
