//! Times in which nothing was archived. They do not count towards the retention (R20), so a cluster
//! that has been stopped still has the history that it had then.

use std::time::Duration;

use crate::objects::BLANK;
use crate::{Archive, Error, names};

/// Each has its start and its end, in microseconds since 1970 by the writers' clocks. They may overlap.
pub(crate) struct Pauses(Vec<(i64, i64)>);

impl Archive {
    /// Records that no manifest is dated between these times. It must come before the manifest that ends the pause.
    pub async fn record_pause(&self, from: i64, until: i64) -> Result<(), Error> {
        self.put(&self.id().pause((from, until)), BLANK).await
    }

    /// Lists the pauses, given the time of the newest manifest. One that has yet to end, both by that and by
    /// this node's clock, was misdated. It is cut short, or nothing would expire until that date.
    pub(crate) async fn pauses(&self, newest: i64) -> Result<Pauses, Error> {
        let all = self.0.objects.list(&self.id().pauses()).await?;
        // This node may have been frozen during the listing, so its clock is read afterwards.
        let (present, mut pauses) = (newest.max(self.host().runtime.wall_micros()), Vec::new());
        for listed in all {
            let Some((from, until)) = names::parse_pause(&listed.name) else { continue };
            if until > present {
                self.record_pause(from.min(present), present).await?;
                self.0.objects.delete_all(vec![listed.name]).await?;
            }
            pauses.push((from.min(present), until.min(present)));
        }
        pauses.sort_unstable_by_key(|&(_, until)| until);
        Ok(Pauses(pauses))
    }

    /// Deletes the pauses that had ended by `time`.
    pub(crate) async fn collect_pauses(&self, pauses: &Pauses, time: i64) -> Result<(), Error> {
        let ended = pauses.0.iter().filter(|&&(_, until)| until <= time);
        self.0.objects.delete_all(ended.map(|&it| self.id().pause(it)).collect()).await
    }
}

impl Pauses {
    /// Returns the moment from which the volume had been archived for `length` by `time`.
    pub fn go_back(&self, mut time: i64, length: Duration) -> i64 {
        let mut left = i64::try_from(length.as_micros()).unwrap_or(i64::MAX);
        for &(from, until) in self.0.iter().rev() {
            let since = time.saturating_sub(until).max(0);
            if since > left {
                break;
            }
            (time, left) = (time.min(from), left - since);
        }
        time.saturating_sub(left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_are_passed_over_once_however_they_overlap() {
        let pauses = Pauses(vec![(10, 20), (50, 60), (40, 70), (40, 80), (95, 110)]);
        for (length, moment) in [(1, 94), (14, 81), (15, 40), (34, 21), (36, 9)] {
            assert_eq!(pauses.go_back(100, Duration::from_micros(length)), moment);
        }
    }
}
