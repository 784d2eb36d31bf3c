//! A durable point, with what it takes to know its slices again (R17).

use ledgerline_log::Lsn;
use ledgerline_log::port::Tails;
use serde::{Deserialize, Serialize};

/// Later points compare greater, and of two at one LSN the one that has a digest does.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct DurablePoint {
    pub lsn: Lsn,
    /// The sum of the groups' last slices at `lsn`, or zero if unknown, as in a restore's cut. A disk
    /// can lack slices but never have others, so tails that fall short have a smaller sum.
    pub digest: u64,
}

impl DurablePoint {
    pub fn of(tails: &Tails) -> Self {
        let digest = tails.groups.iter().fold(0, |sum: u64, tail| sum.wrapping_add(tail.0));
        Self { lsn: tails.lsn, digest }
    }

    /// A group's last slice goes from `old` to `new`.
    pub fn move_tail(&mut self, old: Lsn, new: Lsn) {
        self.digest = self.digest.wrapping_sub(old.0).wrapping_add(new.0);
    }

    /// Whether `tails` are not this point's, as far as can be told.
    pub fn contradicts(self, tails: &Tails) -> bool {
        self.digest != 0 && self != Self::of(tails)
    }
}
