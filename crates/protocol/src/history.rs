//! Where each past epoch was cut, which tells anyone whether a slice is live or annulled.

use ledgerline_log::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::codec::decode_only_if_sound;
use crate::{DurablePoint, Generation};

/// `epoch` opened on the log up to `at`. What earlier epochs wrote after `at` is annulled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub epoch: Epoch,
    pub at: Lsn,
    /// That of the epoch's claim. After a restore from old copies an epoch's number may be used
    /// again, and cut at the same point; this tells the two apart (R13).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub nonce: u64,
    /// That of `at`, as in [`DurablePoint`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub digest: u64,
}

/// Only ever extended, and only in the metadata store, so of two histories one is a prefix of the
/// other and their lengths compare them. An epoch that died in recovery has no entry, and no slices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct History(Vec<Cut>);

/// What a sender knows of epochs and cuts. Every message carries one (R5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    pub epoch: Epoch,
    pub history_len: u32,
    /// Part of the last cut's nonce. Histories of one length differ in it only after a restore from
    /// old copies, and their logs must then not be mixed (R13).
    pub lineage: u32,
    /// Part of the nonce of the epoch's claim, or zero if the sender does not know it. A metadata store
    /// that has been split can grant one epoch twice, and a node serves only one of the claims (R13).
    pub claim: u32,
    /// A holder's is the one that it has recorded, and a storage node's the one that it has stored (R13).
    #[serde(default)]
    pub generation: Generation,
}

impl View {
    pub fn forks_from(self, other: Self) -> bool {
        self.history_len == other.history_len && self.lineage != other.lineage
    }
}

decode_only_if_sound!(History);

impl History {
    fn is_sound(&self) -> bool {
        self.0.is_sorted_by(|a, b| a.epoch < b.epoch && a.at <= b.at)
            && self.0.iter().all(|cut| cut.at.epoch() < cut.epoch)
    }

    pub fn cuts(&self) -> &[Cut] {
        &self.0
    }

    pub fn view(&self, epoch: Epoch) -> View {
        let lineage = self.0.last().map_or(0, |cut| cut.nonce as u32);
        let claim = self.opener(epoch).unwrap_or(0);
        View { epoch, history_len: self.0.len() as u32, lineage, claim, ..View::default() }
    }

    /// The claim that made the last cut, if that is `epoch`'s, as in a [`View`].
    pub fn opener(&self, epoch: Epoch) -> Option<u32> {
        self.0.last().filter(|cut| cut.epoch == epoch).map(|cut| cut.nonce as u32)
    }

    /// Whether the view's last cut is not the one that this history has in its place.
    pub fn contradicts(&self, view: View) -> bool {
        let last = (view.history_len as usize).checked_sub(1).and_then(|index| self.0.get(index));
        last.is_some_and(|cut| cut.nonce as u32 != view.lineage)
    }

    /// The first cut of `other` that is not the one which this history has in its place. There is
    /// none unless old copies have been restored (R13).
    pub fn fork(&self, other: &Self) -> Option<Cut> {
        self.0.iter().zip(&other.0).find(|(own, theirs)| own != theirs).map(|(_, theirs)| *theirs)
    }

    pub fn last_cut(&self) -> Lsn {
        self.durable_point().lsn
    }

    /// A recorded cut is a durable point.
    pub fn durable_point(&self) -> DurablePoint {
        let point = |cut: &Cut| DurablePoint { lsn: cut.at, digest: cut.digest };
        self.0.last().map(point).unwrap_or_default()
    }

    pub fn is_annulled(&self, lsn: Lsn) -> bool {
        self.annulled_by(lsn).is_some()
    }

    pub fn annulled_by(&self, lsn: Lsn) -> Option<Cut> {
        let successor = self.0.partition_point(|cut| cut.epoch <= lsn.epoch());
        self.0.get(successor).copied().filter(|cut| lsn > cut.at)
    }

    pub fn push(&mut self, cut: Cut) {
        assert!(self.0.last().is_none_or(|last| last.epoch < cut.epoch && last.at <= cut.at));
        assert!(cut.at.epoch() < cut.epoch);
        self.0.push(cut);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_is_judged_by_the_first_cut_after_its_epoch() {
        let lsn = |text: &str| text.parse::<Lsn>().unwrap();
        let mut history = History::default();
        history.push(Cut { epoch: Epoch(1), at: Lsn::ZERO, nonce: 0, digest: 0 });
        history.push(Cut { epoch: Epoch(3), at: lsn("1/7"), nonce: 0, digest: 0 });
        history.push(Cut { epoch: Epoch(4), at: lsn("1/7"), nonce: 0, digest: 0 });
        history.push(Cut { epoch: Epoch(6), at: lsn("4/2"), nonce: 0, digest: 0 });
        for live in ["1/1", "1/7", "4/2", "6/1", "6/900"] {
            assert!(!history.is_annulled(lsn(live)), "{live}");
        }
        for annulled in ["1/8", "3/1", "4/3"] {
            assert!(history.is_annulled(lsn(annulled)), "{annulled}");
        }
    }
}
