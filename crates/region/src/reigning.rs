//! What a region that takes commits, or is forced to again, does about the records of handovers (R27).
//!
//! A promoted region watches its predecessors' archives, where a later record would replace it. A region that writes
//! again after a stop says so in its own archive. No commit waits for either. `handover.rs` and `lineage.rs` have the rules.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, select_all};
use ledgerline_archive::{Error, Handover};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;

use crate::chain::{Chain, Seen};
use crate::past::standing_at;
use crate::promoting::STOP_LEASE;
use crate::term::{Leader, RETRY_AFTER};
use crate::{Answer, Manner, Predecessor, Source, Standing, Stop, Title, must_outwait};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A predecessor's archive may be gone for good, so a look that failed is repeated less often.
const AFTER_FAILURE: Duration = Duration::from_secs(3);
/// A region that has been down waits this long for its first look, before it takes commits.
const FIRST_LOOK_PATIENCE: Duration = Duration::from_secs(3);
const RENEW_PATIENCE: Duration = Duration::from_secs(6);
/// In this time a standby's lease on a stop ends, and one that has taken over, and still runs, looks again.
const OUTWAIT: Duration = STOP_LEASE.saturating_add(Duration::from_secs(1));

/// One predecessor's archive, while it is watched.
struct Watch<'a> {
    predecessor: &'a Predecessor,
    chain: Chain,
    /// Up to this batch, its log shows no resumption.
    read_upto: Option<Lsn>,
}

pub(crate) fn unfenced() -> Answer {
    Answer::Refused(
        "another region has taken over, and the archive in which it would read that it must stop is \
         out of this region's reach. So both would take commits. Bring the archive back, or, if that \
         region is gone for good, run `promote --force --accept-loss`"
            .into(),
    )
}

impl Leader {
    /// Returns the region that takes commits in place of these predecessors' successors, if an archive says so in time.
    pub async fn find_replacement(&self, predecessors: &[Predecessor]) -> Option<Successor> {
        let look = async |predecessor| {
            let check = async { self.check_title(&mut self.watch(predecessor)?).await };
            self.switch.host.timeout(FIRST_LOOK_PATIENCE, check).await?.ok()?
        };
        let taken = predecessors.iter().filter(|it| it.takeover.is_some());
        join_all(taken.map(look)).await.into_iter().flatten().next()
    }

    /// Keeps each takeover on record in its predecessor's archive, and returns once a later record replaces one.
    pub async fn await_replacement(&self, predecessors: &[Predecessor]) -> Successor {
        if predecessors.is_empty() {
            return std::future::pending().await;
        }
        select_all(predecessors.iter().map(|it| Box::pin(self.await_loss_of_title(it)))).await.0
    }

    async fn await_loss_of_title(&self, predecessor: &Predecessor) -> Successor {
        let mut has_complained = false;
        loop {
            match self.watch_title(predecessor).await {
                Ok(replacement) => return replacement,
                Err(why) if !std::mem::replace(&mut has_complained, true) => tracing::warn!(
                    "{} cannot be read, so until it can, `promote --force` there does not stop this region: {why}",
                    predecessor.source.url
                ),
                Err(_) => {}
            }
            self.switch.host.sleep(AFTER_FAILURE).await;
        }
    }

    async fn watch_title(&self, predecessor: &Predecessor) -> Result<Successor, String> {
        let (mut watch, mut untold) = (self.watch(predecessor)?, predecessor.takeover);
        loop {
            if let Some(replacement) = self.check_title(&mut watch).await? {
                return Ok(replacement);
            }
            // The claim also reaches a source that reads no handovers.
            if let Some(takeover) = untold
                && self.claim(&predecessor.source, takeover).await.is_ok()
            {
                untold = None;
            }
            self.switch.host.sleep(LOOK_EVERY).await;
        }
    }

    fn watch<'a>(&self, predecessor: &'a Predecessor) -> Result<Watch<'a>, String> {
        let read_upto = predecessor.takeover.and_then(|takeover| takeover.taken);
        Ok(Watch { predecessor, chain: self.chain_of(&predecessor.source)?, read_upto })
    }

    pub fn chain_of(&self, source: &Source) -> Result<Chain, String> {
        let (location, id) = self.locate(source)?;
        Ok(Chain::new(&self.switch.host, location, id.cluster))
    }

    pub fn own_chain(&self) -> Option<Chain> {
        Some(Chain::new(&self.switch.host, self.switch.surroundings.own_archive()?, self.cluster))
    }

    async fn check_title(&self, watch: &mut Watch<'_>) -> Result<Option<Successor>, String> {
        loop {
            match (watch.look().await?, watch.predecessor.takeover) {
                ((Title::Lost(cluster), _), _) => return Ok(Some(Successor::outsider(cluster))),
                ((Title::Unrecorded, seen), Some(takeover)) => {
                    let earlier = self.find_earlier_resumption(watch, &seen).await?;
                    let next =
                        earlier.map_or(Handover::Taken(takeover), |after| Handover::Kept { after });
                    if !seen.decide(next).await? {
                        self.switch.host.sleep(RETRY_AFTER).await;
                    }
                }
                _ => return Ok(None),
            }
        }
    }

    /// Returns a resumption that was ordered while both regions ran release 0.3.0, in which it stopped nobody.
    /// It is recorded before the takeover, so that it does not pass for a later order.
    async fn find_earlier_resumption(
        &self,
        watch: &mut Watch<'_>,
        seen: &Seen,
    ) -> Result<Option<Lsn>, String> {
        // A promotion by this release has either recorded its takeover, or skipped values.
        if self.own_standing(&self.switch.state.lock()).lineage.skipped > 0 {
            return Ok(None);
        }
        match watch.find_resumption(seen).await {
            Err(error @ Error::Unavailable(_)) => Err(error.to_string()),
            // Damage must not keep the takeover from its record.
            outcome => Ok(outcome.ok().flatten()),
        }
    }

    /// Records that the volume takes commits, if its archive still names a region that it has since replaced.
    pub async fn record_return(&self, standing: &Standing) -> Infallible {
        let position = self.switch.engine.position();
        while !standing.answered.is_empty() && self.switch.surroundings.own_archive().is_some() {
            let record = async {
                let seen = self.own_chain()?.read().await.ok()?;
                match standing.owed(position, seen.decided.last().copied()) {
                    Some(owed) => seen.decide(owed).await.ok(),
                    None => Some(true),
                }
            };
            if record.await == Some(true) {
                break;
            }
            self.switch.host.sleep(AFTER_FAILURE).await;
        }
        std::future::pending().await
    }

    /// Takes over anew from each predecessor in whose archive this region has been replaced, and says whether there was one.
    ///
    /// An archive that cannot be reached is left as it is, and the region stops if that later shows a rival.
    /// With `has_rival` it is known that one does, so this refuses unless it has made a record, or has read them all.
    pub async fn renew_titles(
        &self,
        standing: &mut Standing,
        has_rival: bool,
    ) -> Result<bool, Answer> {
        let position = self.switch.engine.position();
        let renew = async |predecessor: &mut Predecessor| {
            let mut renewed = predecessor.clone();
            renewed.renew(self.cluster, position);
            let record = async {
                let mut watch = self.watch(predecessor).ok()?;
                loop {
                    if let Ok((title, seen)) = watch.look().await {
                        if !matches!(title, Title::Lost(_)) {
                            return Some(false);
                        } else if seen.decide(Handover::Taken(renewed.takeover?)).await == Ok(true)
                        {
                            return Some(true);
                        }
                    }
                    self.switch.host.sleep(RETRY_AFTER).await;
                }
            };
            let is_renewed = self.switch.host.timeout(RENEW_PATIENCE, record).await.flatten();
            if is_renewed == Some(true) || predecessor.takeover.is_none() {
                *predecessor = renewed;
            }
            is_renewed
        };
        let mut predecessors = standing.lineage.predecessors.clone();
        let outcomes = join_all(predecessors.iter_mut().map(renew)).await;
        let has_renewed = outcomes.contains(&Some(true));
        if has_rival && !has_renewed && outcomes.contains(&None) {
            return Err(unfenced());
        }
        standing.lineage.predecessors = predecessors;
        Ok(has_renewed)
    }

    /// Calls the handover off, for a stopped volume that is forced to write again.
    pub async fn call_off(
        &self,
        standing: &mut Standing,
        stop: Stop,
        manner: Manner,
    ) -> Result<(), Answer> {
        let position = self.switch.engine.position();
        let host = &self.switch.host;
        let record = async {
            loop {
                if let Some(mut chain) = self.own_chain()
                    && let Ok(seen) = chain.read().await
                    && let Ok(is_last) = seen.decide(Handover::Kept { after: position }).await
                    && let Ok(now) = chain.read().await
                {
                    return (now.decided, is_last);
                }
                host.sleep(RETRY_AFTER).await;
            }
        };
        let began = host.now();
        let must_fence = manner == Manner::Forced;
        let has_taken_over =
            |claim: &Successor| claim.covers(stop.successor) && claim.taken.is_some();
        let is_succeeded =
            || self.switch.volume.successors().iter().chain([&stop.successor]).any(has_taken_over);
        let before = match host.timeout(OUTWAIT, record).await {
            Some((before, true)) => Some(before),
            Some((_, false)) => {
                return Err(Answer::Refused(
                    "a standby has taken over just now, so it is not gone; run `rejoin` to follow it"
                        .into(),
                ));
            }
            None if must_fence && !stop.successor.is_outsider() && is_succeeded() => {
                return Err(unfenced());
            }
            None => {
                tracing::warn!("the archive cannot be told yet that this region takes commits");
                None
            }
        };
        let recorded_at = if before.is_some() { host.now() } else { began };
        if self.renew_titles(standing, must_fence && stop.successor.is_outsider()).await? {
            // The rival looks once in this time, and then finishes the commits that it has under way.
            host.sleep(2 * LOOK_EVERY).await;
        }
        if must_outwait(before.as_deref()) {
            host.runtime.sleep_until(recorded_at + OUTWAIT).await;
        }
        standing.overrule(&self.switch.volume.successors(), &before.unwrap_or_default());
        Ok(())
    }
}

impl Watch<'_> {
    async fn look(&mut self) -> Result<(Title, Seen), String> {
        let seen = self.chain.read().await?;
        let title = self.predecessor.title(&seen.decided);
        if title == Title::Holds
            && self.find_resumption(&seen).await.map_err(|error| error.to_string())?.is_some()
        {
            return Ok((Title::Lost(self.chain.cluster), seen));
        }
        Ok((title, seen))
    }

    /// Returns the batch in which the predecessor has resumed in spite of the takeover, unless a handover stands for that.
    /// One that runs release 0.3.0 makes none, so its log is read whenever that has grown.
    async fn find_resumption(&mut self, seen: &Seen) -> Result<Option<Lsn>, Error> {
        let (archive, handovers) = &seen.last_timeline;
        if handovers.is_upgraded {
            return Ok(None);
        }
        let end = archive.manifests().await?.newest().map(|manifest| manifest.id.lsn);
        if end > self.read_upto {
            if let Some((theirs, at)) = standing_at(archive, None).await?
                && self.predecessor.is_overruled_by(&theirs)
                && !seen.decided.contains(&Handover::Kept { after: at })
            {
                return Ok(Some(at));
            }
            self.read_upto = end;
        }
        Ok(None)
    }
}
