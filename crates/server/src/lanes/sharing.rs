//! Which loop runs a lane's group.
//!
//! All the sessions of a gateway's link are on one loop, and two links may carry a whole node's load. Taking a call
//! in and answering it is a small part of its cost. So a loop that has far more than its share of the calls keeps
//! that part, and gives whole groups to the loop that has had least to do.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Running a call costs about so many times as much as taking it in and answering it.
const RUN_WEIGHT: usize = 5;
/// A group stays with its connections unless their loop has done this fraction more than another...
const TOLERATED_DIVISOR: usize = 4;
/// ...and has run so many more calls besides. Loops that share the connections evenly differ by less.
const TOLERATED_CALLS: usize = 64;

/// What one loop has done for calls since the last review.
#[derive(Default)]
pub struct Work(AtomicUsize);

impl Work {
    pub fn reset(&self) {
        self.0.store(0, Relaxed);
    }

    /// Counts a group of so many `calls` from this loop's connections. Gives the place among `loops` of the loop
    /// that is to run it, or `None` if this one is.
    pub fn share<'a>(&self, calls: usize, loops: impl Iterator<Item = &'a Work>) -> Option<usize> {
        let own = self.0.fetch_add(calls, Relaxed);
        let done = loops.enumerate().map(|(place, work)| (work.0.load(Relaxed), place, work));
        let helper = done.min_by_key(|&(done, ..)| done).filter(|&(least, ..)| {
            own > least + least / TOLERATED_DIVISOR + TOLERATED_CALLS * RUN_WEIGHT
        });
        let runner = helper.map_or(self, |(.., work)| work);
        runner.0.fetch_add(calls * RUN_WEIGHT, Relaxed);
        helper.map(|(_, place, _)| place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives how many of 120 groups each of four loops runs, if they come from `homes` in turn.
    fn groups_run(homes: &[usize]) -> [usize; 4] {
        let (loops, mut run) = (<[Work; 4]>::default(), [0; 4]);
        for &home in homes.iter().cycle().take(120) {
            run[loops[home].share(40, loops.iter()).unwrap_or(home)] += 1;
        }
        run
    }

    #[test]
    fn loops_with_like_loads_keep_their_groups() {
        assert_eq!(groups_run(&[0, 1, 2, 3]), [30; 4]);
        assert_eq!(groups_run(&[0, 0, 1, 1, 2, 2, 3, 3]), [30; 4]);
    }

    #[test]
    fn no_loop_runs_much_more_than_its_share_however_few_have_the_connections() {
        for homes in [&[0][..], &[0, 1], &[0, 1, 2], &[0, 1, 2, 3, 0, 1]] {
            let run = groups_run(homes);
            assert!(run.iter().all(|&groups| groups <= 36), "{homes:?}: {run:?}");
        }
    }
}
