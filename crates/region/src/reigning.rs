//! What a region that takes commits, or is forced to again, does about the records of handovers (R27).
//!
//! A promoted region watches its predecessors' archives, where a later record would replace it. A region that writes
//! again after a stop says so in its own archive. No commit waits for either. `handover.rs` and `lineage.rs` have the rules.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join, join_all, select_all};
use ledgerline_archive::Handover;
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;

use crate::chain::{Chain, Seen};
use crate::handover::{drawn_in, margins};
use crate::past::last_standing;
use crate::promoting::STOP_LEASE;
use crate::term::{Leader, RETRY_AFTER};
use crate::{Answer, Manner, Predecessor, Promotion, Source, Standing, Stop, Title, must_outwait};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A predecessor's archive may be gone for good, so a look that failed is repeated less often.
const AFTER_FAILURE: Duration = Duration::from_secs(3);
/// A region that has been down waits this long for its first look, before it takes commits.
const FIRST_LOOK_PATIENCE: Duration = Duration::from_secs(3);
const COUNT_PATIENCE: Duration = Duration::from_secs(3);
const RENEW_PATIENCE: Duration = Duration::from_secs(6);
/// In this time a standby's lease on a stop ends, and one that has taken over, and still runs, looks again.
const OUTWAIT: Duration = STOP_LEASE.saturating_add(Duration::from_secs(1));

/// How far the sequences of a region that begins to take commits move on.
pub(crate) struct Skip {
    pub margins: usize,
    /// The values that they skip besides.
    pub besides: u64,
}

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

    fn own_chain(&self) -> Option<Chain> {
        Some(Chain::new(&self.switch.host, self.switch.surroundings.own_archive()?, self.cluster))
    }

    async fn check_title(&self, watch: &mut Watch<'_>) -> Result<Option<Successor>, String> {
        loop {
            match (watch.look().await?, watch.predecessor.takeover) {
                ((Title::Lost(cluster), _), _) => return Ok(Some(Successor::outsider(cluster))),
                ((Title::Unrecorded, seen), Some(takeover)) => {
                    if !seen.decide(Handover::Taken(takeover)).await? {
                        self.switch.host.sleep(RETRY_AFTER).await;
                    }
                }
                _ => return Ok(None),
            }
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

    /// Returns how far the sequences must skip, for a promotion or else for a forced resumption.
    pub async fn plan_skip(&self, standing: &Standing, promotion: Option<&Promotion>) -> Skip {
        if promotion.is_some_and(|promotion| promotion.is_lossless) {
            return Skip { margins: 0, besides: 0 };
        }
        let read = async |chain: Option<Chain>| {
            Some(self.switch.host.timeout(COUNT_PATIENCE, chain?.read()).await?.ok()?.decided)
        };
        // Each archive in which this region has made a handover gives its margins, and says since when a rival may have drawn.
        let as_standby = async |predecessor: Predecessor| {
            let taken = predecessor.takeover.filter(|it| it.cluster == self.cluster)?.taken?;
            let count = match read(self.chain_of(&predecessor.source).ok()).await {
                Some(decided) => margins(Some((self.cluster, taken)), &decided),
                // It allows for a source that has resumed, and so for one other standby.
                None => margins(None, &[]) + 1,
            };
            Some((count, predecessor.as_of.or(standing.lineage.parted_at).filter(|_| count > 1)))
        };
        let as_source = async {
            if promotion.is_some() {
                return None;
            }
            let decided = read(self.own_chain()).await;
            let had_rival =
                decided.as_ref().is_none_or(|it| it.iter().any(|it| it.successor().is_some()));
            let count = margins(None, &decided.unwrap_or_default());
            Some((count, standing.lineage.parted_at.filter(|_| had_rival)))
        };
        let (others, own) =
            join(join_all(standing.predecessors().into_iter().map(as_standby)), as_source).await;
        let all = Vec::from_iter(others.into_iter().flatten().chain(own));
        let parted_at = all.iter().filter_map(|&(_, time)| time).min();
        Skip {
            margins: all.iter().map(|&(count, _)| count).max().unwrap_or(1),
            besides: parted_at.map_or(0, |time| drawn_in(self.switch.age_of(time))),
        }
    }

    /// Repeats the takeover's record for each margin that a failover may make this region skip again, so that a rival counts it.
    pub async fn record_repeated_skip(&self, promotion: &Promotion, margins: usize) {
        let own = Handover::Taken(promotion.upstream.takeover(self.cluster));
        let record = async {
            let mut chain = self.chain_of(&promotion.upstream.source).ok()?;
            for _ in 0..margins {
                let seen =
                    chain.read().await.ok().filter(|seen| seen.decided.last() == Some(&own))?;
                seen.decide(own).await.ok()?;
            }
            Some(())
        };
        self.switch.host.timeout(COUNT_PATIENCE, record).await;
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
        let (archive, handovers) = &seen.last_timeline;
        // A predecessor that may run release 0.3.0 resumes without a handover, so its log is read whenever that has grown.
        if title == Title::Holds && !handovers.is_upgraded {
            let manifests = archive.manifests().await.map_err(|error| error.to_string())?;
            let end = manifests.newest().map(|manifest| manifest.id.lsn);
            if end > self.read_upto {
                let theirs = last_standing(archive).await.map_err(|error| error.to_string())?;
                if theirs.is_some_and(|theirs| self.predecessor.is_overruled_by(&theirs)) {
                    return Ok((Title::Lost(self.chain.cluster), seen));
                }
                self.read_upto = end;
            }
        }
        Ok((title, seen))
    }
}
