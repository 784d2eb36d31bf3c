//! What a region that takes commits, or is forced to again, does about the records of handovers (R27).
//!
//! A promoted region watches its former source's archive, where a later record would replace it. A region that writes
//! again after a stop says so in its own archive. No commit waits for either. `handover.rs` has the rules.

use std::convert::Infallible;
use std::time::Duration;

use ledgerline_archive::Handover;
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;

use crate::chain::Chain;
use crate::handover::margins;
use crate::past::last_promotion;
use crate::promoting::STOP_LEASE;
use crate::term::{Leader, RETRY_AFTER};
use crate::{Answer, Promotion, Source, Standing, Title, must_outwait};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The former source's archive may be gone for good, so a look that failed is repeated less often.
const AFTER_FAILURE: Duration = Duration::from_secs(3);
/// A region that has been down waits this long for its first look, before it takes commits.
const FIRST_LOOK_PATIENCE: Duration = Duration::from_secs(3);
const COUNT_PATIENCE: Duration = Duration::from_secs(3);
/// In this time a standby's lease on a stop ends, and one that has taken over, and still runs, looks again.
const OUTWAIT: Duration = STOP_LEASE.saturating_add(Duration::from_secs(1));

impl Leader {
    /// Returns the region that has replaced this one while it was down, if the former source's archive says so in time.
    pub async fn find_replacement(&self, promotion: Option<&Promotion>) -> Option<Successor> {
        let promotion = promotion?;
        let look = async {
            self.check_title(&mut self.chain_of(&promotion.upstream.source)?, promotion).await
        };
        self.switch.host.timeout(FIRST_LOOK_PATIENCE, look).await?.ok()?
    }

    /// Keeps the promotion on record in the former source's archive, and returns once a later record replaces it.
    pub async fn await_replacement(&self, promotion: Option<&Promotion>) -> Successor {
        let Some(promotion) = promotion else { return std::future::pending().await };
        loop {
            match self.watch_title(promotion).await {
                Ok(replacement) => return replacement,
                Err(why) => tracing::debug!("the former source's archive cannot be read: {why}"),
            }
            self.switch.host.sleep(AFTER_FAILURE).await;
        }
    }

    async fn watch_title(&self, promotion: &Promotion) -> Result<Successor, String> {
        let (mut chain, mut has_told) = (self.chain_of(&promotion.upstream.source)?, false);
        loop {
            if let Some(replacement) = self.check_title(&mut chain, promotion).await? {
                return Ok(replacement);
            }
            // The claim also reaches a source that reads no handovers.
            let Promotion { upstream, .. } = promotion;
            has_told = has_told
                || self.claim(&upstream.source, upstream.takeover(self.cluster)).await.is_ok();
            self.switch.host.sleep(LOOK_EVERY).await;
        }
    }

    pub fn chain_of(&self, source: &Source) -> Result<Chain, String> {
        let (location, id) = self.locate(source)?;
        Ok(Chain::new(&self.switch.host, location, id.cluster))
    }

    fn own_chain(&self) -> Option<Chain> {
        Some(Chain::new(&self.switch.host, self.switch.surroundings.own_archive()?, self.cluster))
    }

    async fn check_title(
        &self,
        chain: &mut Chain,
        promotion: &Promotion,
    ) -> Result<Option<Successor>, String> {
        loop {
            let seen = chain.read().await?;
            match promotion.title((self.cluster, chain.cluster), &seen.decided) {
                Title::Holds => return Ok(None),
                Title::Lost(cluster) => return Ok(Some(Successor::outsider(cluster))),
                Title::Unrecorded => {
                    let own = Handover::Taken(promotion.upstream.takeover(self.cluster));
                    if !seen.decide(own).await? {
                        self.switch.host.sleep(RETRY_AFTER).await;
                    }
                }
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

    /// Returns how many margins the sequences must skip, for a promotion or else for a forced resumption.
    pub async fn count_margins(&self, promotion: Option<&Promotion>) -> usize {
        let read = async {
            let mut chain = match promotion {
                Some(promotion) => self.chain_of(&promotion.upstream.source).ok()?,
                None => self.own_chain()?,
            };
            Some(chain.read().await.ok()?.decided)
        };
        if promotion.is_some_and(|promotion| promotion.is_lossless) {
            return 0;
        }
        let decided = self.switch.host.timeout(COUNT_PATIENCE, read).await.flatten();
        let standby = promotion.map(|promotion| (self.cluster, promotion.upstream.position.lsn));
        margins(standby, &decided.unwrap_or_default())
    }

    /// Takes over anew from the former source, for a region that was replaced there and is forced to write again.
    /// Only a record in that archive stops its rival. `None` means that it could make none.
    pub async fn retake(&self) -> Option<Promotion> {
        let record = async {
            let catalog = self.open_own_archive().await.ok()?.catalog().await.ok()?;
            let mut promotion = last_promotion(&catalog, |_| true).await.ok()??;
            // The former source has answered the first claim.
            (promotion.upstream.since, promotion.is_lossless) =
                (promotion.upstream.since.next(), false);
            let seen = self.chain_of(&promotion.upstream.source).ok()?.read().await.ok()?;
            let own = Handover::Taken(promotion.upstream.takeover(self.cluster));
            seen.decide(own).await.ok()?.then_some(promotion)
        };
        self.switch.host.timeout(OUTWAIT, record).await.flatten()
    }

    /// Calls the handover off, for a stopped volume that is forced to write again.
    pub async fn call_off(&self, standing: &mut Standing, position: Lsn) -> Result<(), Answer> {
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
        let before = match host.timeout(OUTWAIT, record).await {
            Some((before, true)) => Some(before),
            Some((_, false)) => {
                return Err(Answer::Refused(
                    "a standby has taken over just now, so it is not gone; run `rejoin` to follow it"
                        .into(),
                ));
            }
            None => {
                tracing::warn!("the archive cannot be told yet that this region takes commits");
                None
            }
        };
        if must_outwait(before.as_deref()) {
            let recorded_at = if before.is_some() { host.now() } else { began };
            host.runtime.sleep_until(recorded_at + OUTWAIT).await;
        }
        standing.overrule(&self.switch.volume.successors(), &before.unwrap_or_default());
        Ok(())
    }
}
