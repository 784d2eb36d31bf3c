//! How far the sequences move on in a region that begins to take commits without all those of a rival.
//!
//! Suppose that east was forced and skipped 30 million values, and west is now forced over it. West cannot work that number
//! out, since it rests on what east knew. So each region notes its history's total in the archives where it makes a handover.
//! West first catches up with that total, and then adds its own margins, which also allow for a rival that could note nothing.

use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_archive::Handover;

use crate::chain::{Chain, Seen};
use crate::handover::{drawn_in, margins};
use crate::term::Leader;
use crate::{Predecessor, Promotion, Standing};

const COUNT_PATIENCE: Duration = Duration::from_secs(3);

/// How far the sequences of a region that begins to take commits move on.
pub(crate) struct Skip {
    pub margins: usize,
    /// The values that they skip besides.
    pub besides: u64,
}

impl Skip {
    /// Returns all the values that a wide sequence skips.
    pub fn values(&self, margin: u64) -> u64 {
        self.besides.saturating_add(self.margins as u64 * margin)
    }
}

impl Leader {
    /// Returns how far the sequences must skip, for a promotion or else for a forced resumption, and notes that for its rivals.
    pub async fn plan_skip(&self, standing: &Standing, promotion: Option<&Promotion>) -> Skip {
        if promotion.is_some_and(|promotion| promotion.is_lossless) {
            return Skip { margins: 0, besides: 0 };
        }
        let read = async |chain: Option<Chain>| {
            self.switch.host.timeout(COUNT_PATIENCE, chain?.read()).await?.ok()
        };
        // Each archive in which this region has made a handover gives its margins, and says since when a rival may have drawn.
        let as_standby = async |predecessor: Predecessor| {
            let taken = predecessor.takeover.filter(|it| it.cluster == self.cluster)?.taken?;
            let seen = read(self.chain_of(&predecessor.source).ok()).await;
            let count = match &seen {
                Some(seen) => margins(Some((self.cluster, taken)), &seen.decided),
                // It allows for a source that has resumed, and so for one other standby.
                None => margins(None, &[]) + 1,
            };
            let parted_at = predecessor.as_of.or(standing.lineage.parted_at).filter(|_| count > 1);
            Some((count, parted_at, seen))
        };
        let as_source = async {
            if promotion.is_some() {
                return None;
            }
            let seen = read(self.own_chain()).await;
            let decided = seen.as_ref().map(|seen| &seen.decided[..]);
            let had_rival = decided.is_none_or(|it| it.iter().any(|it| it.successor().is_some()));
            let count = margins(None, decided.unwrap_or_default());
            Some((count, standing.lineage.parted_at.filter(|_| had_rival), seen))
        };
        let (others, own) =
            join(join_all(standing.predecessors().into_iter().map(as_standby)), as_source).await;
        let all = Vec::from_iter(others.into_iter().flatten().chain(own));
        let parted_at = all.iter().filter_map(|&(_, time, _)| time).min();
        let archives = || all.iter().filter_map(|(.., seen)| seen.as_ref());
        let most_noted = |is_own: bool| {
            let skips = archives().flat_map(|seen| &seen.skips);
            let chosen = skips.filter(|(cluster, _)| (*cluster == self.cluster) == is_own);
            chosen.map(|&(_, values)| values).fold(standing.lineage.skipped, u64::max)
        };
        let behind = most_noted(false) - standing.lineage.skipped;
        let drawn = parted_at.map_or(0, |time| drawn_in(self.switch.age_of(time)));
        let skip = Skip {
            margins: all.iter().map(|&(count, ..)| count).max().unwrap_or(1),
            besides: behind.saturating_add(drawn),
        };
        // An earlier leader of this region may have skipped what it noted, and failed before it could log that.
        let total = most_noted(true).saturating_add(skip.values(self.switch.surroundings.margin()));
        let note = async |seen: &Seen| {
            let put = seen.last_timeline.0.note_skip(self.cluster, total);
            if !matches!(self.switch.host.timeout(COUNT_PATIENCE, put).await, Some(Ok(()))) {
                tracing::warn!("an archive could not be told how far the sequences skip");
            }
        };
        join_all(archives().map(note)).await;
        skip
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
}
