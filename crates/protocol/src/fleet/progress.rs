//! Noticing that a node answers the leader and yet cannot catch up, as when it cannot dial its peers.
//!
//! A wrong verdict costs only a copy, since seats change by R8 whatever the reason.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::Lsn;

use crate::SegmentId;
use crate::commit::quorum::Quorum;

/// For how long a node that has been told its sources may gain nothing. It doubles with each verdict, or
/// spares that are all slow to start would take each other's place for ever.
const PATIENCE: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 4;
/// A node that was stuck gets no new segment for this many times its patience.
const AVOIDED_FOR_PATIENCES: u32 = 3;
const VERDICTS_KEPT_FOR: Duration = Duration::from_secs(600);
/// A copy is synced and read back before it counts, which shows as no progress: 20 MB a second.
const CHECK_NANOS_PER_BYTE: u64 = 50;

/// One node's progress in catching up. It is judged as a whole, since its segments wait for each other.
#[derive(Clone, Debug, Default)]
pub struct CatchUpProgress {
    /// The segments that were last told to catch up, with their complete points then.
    behind: BTreeMap<SegmentId, Lsn>,
    copied_bytes: u64,
    /// How much of that has come since some segment last advanced, and in the stretch before.
    unchecked_bytes: [u64; 2],
    moved: Instant,
    is_stuck: bool,
    verdicts: u32,
    last_stuck: Option<Instant>,
}

impl CatchUpProgress {
    /// Takes the segments that are now told to catch up. Returns true if the node has just been found stuck.
    pub fn review(
        &mut self,
        now: Instant,
        behind: &[SegmentId],
        quorum: &Quorum,
        copied_bytes: u64,
    ) -> bool {
        if self.last_stuck.take_if(|at| now.since(*at) > VERDICTS_KEPT_FOR).is_some() {
            self.verdicts = 0;
        }
        let has_advanced = self.behind.iter().any(|(&id, &before)| quorum.complete(id) > before);
        let is_new_task = !behind.iter().any(|id| self.behind.contains_key(id));
        let copied = copied_bytes.saturating_sub(self.copied_bytes);
        self.copied_bytes = copied_bytes;
        self.behind = behind.iter().map(|&id| (id, quorum.complete(id))).collect();

        let [latest, earlier] = self.unchecked_bytes;
        self.unchecked_bytes = match (is_new_task, has_advanced) {
            (true, _) => [0, 0],
            (false, true) => [0, latest.saturating_add(copied)],
            (false, false) => [latest.saturating_add(copied), earlier],
        };
        if has_advanced || is_new_task || copied > 0 {
            (self.moved, self.is_stuck) = (now, false);
        }
        let unchecked = self.unchecked_bytes[0].saturating_add(self.unchecked_bytes[1]);
        let checking = Duration::from_nanos(unchecked.saturating_mul(CHECK_NANOS_PER_BYTE));
        let is_news = !self.is_stuck && now.since(self.moved) > self.patience() + checking;
        self.is_stuck |= is_news;
        self.verdicts += u32::from(is_news);
        if self.is_stuck {
            self.last_stuck = Some(now);
        }
        is_news
    }

    /// Begins the wait anew, as the leader could not have seen any progress until now.
    pub fn excuse(&mut self, now: Instant) {
        if !self.is_stuck {
            self.moved = now;
        }
    }

    /// For how long the segment has gained nothing, if it is behind and its node is stuck.
    pub fn stuck_for(&self, now: Instant, segment: SegmentId) -> Option<Duration> {
        (self.is_stuck && self.behind.contains_key(&segment)).then(|| now.since(self.moved))
    }

    pub fn was_stuck_lately(&self, now: Instant) -> bool {
        self.last_stuck.is_some_and(|at| now.since(at) < self.patience() * AVOIDED_FOR_PATIENCES)
    }

    fn patience(&self) -> Duration {
        PATIENCE * (1 << self.verdicts.min(MOST_DOUBLINGS))
    }
}
