//! Positions in the log, and the names of pages and groups.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Malformed;

/// One leader's term. Claimed in the metadata store, so no two leaders share one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u32);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PageId(pub u64);

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GroupId(pub u32);

/// Names one batch: (epoch, sequence). Ordered, and never used twice, even after a cut.
///
/// A batch has at most one record for a page, so a record needs no finer position.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub u64);

const SEQUENCE_BITS: u32 = 42;
/// Release 0.2.0 counted each epoch's batches from one. A drawn start is above all that it can have reached.
const LOWEST_DRAWN_SEQUENCE: u64 = 1 << 38;

impl Lsn {
    /// The position before every batch.
    pub const ZERO: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);

    /// The lowest LSN that a batch of `epoch` can have.
    pub fn first(epoch: Epoch) -> Self {
        assert!(u64::from(epoch.0) < 1 << (64 - SEQUENCE_BITS), "epochs are exhausted");
        Self(u64::from(epoch.0) << SEQUENCE_BITS | 1)
    }

    /// Where `epoch` starts if its claim has this nonce. Over a third of its sequence is left.
    pub fn drawn(epoch: Epoch, nonce: u64) -> Self {
        Self(Self::first(epoch).0 + LOWEST_DRAWN_SEQUENCE + nonce % (1 << (SEQUENCE_BITS - 1)))
    }

    /// Whether it is so far after `other`, in an epoch of one number, that each had its own drawn start.
    /// A thousand batches a second would take twelve days, and two starts are nearer once in a thousand times.
    pub fn is_far_beyond(self, other: Self) -> bool {
        self.epoch() == other.epoch() && self.0.saturating_sub(other.0) > 1 << 30
    }

    pub fn epoch(self) -> Epoch {
        Epoch((self.0 >> SEQUENCE_BITS) as u32)
    }

    pub fn sequence(self) -> u64 {
        self.0 & ((1 << SEQUENCE_BITS) - 1)
    }

    pub fn next(self) -> Self {
        let next = Self(self.0 + 1);
        assert_eq!(next.epoch(), self.epoch(), "the epoch's sequence is exhausted");
        next
    }
}

impl Epoch {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl GroupId {
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.epoch().0, self.sequence())
    }
}

impl fmt::Debug for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Lsn {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let (epoch, sequence) = text.split_once('/')?;
            let (epoch, sequence) = (epoch.parse::<u64>().ok()?, sequence.parse::<u64>().ok()?);
            let fits = epoch >> (64 - SEQUENCE_BITS) == 0 && sequence >> SEQUENCE_BITS == 0;
            fits.then_some(Self(epoch << SEQUENCE_BITS | sequence))
        };
        parse().ok_or(Malformed("LSN"))
    }
}
