//! Where each past epoch was cut, which tells anyone whether a slice is live or annulled.

use ledgerline_log::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::codec::decode_only_if_sound;
use crate::{DurablePoint, Generation};

/// The volume forgets all cuts but this many, so that no number of failovers makes the next one slow.
pub const KEPT_CUTS: usize = 1000;
/// While a voter is away it keeps up to this many times as many, since that disk would otherwise be condemned.
pub const KEPT_FOR_ABSENT_VOTERS: usize = 4;

/// The start of one epoch. `epoch` opened on the log up to `at`. What earlier epochs wrote after
/// `at` is annulled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    pub epoch: Epoch,
    pub at: Lsn,
    /// The nonce of the epoch's claim. After a restore from old copies an epoch's number may be
    /// used again, and cut at the same point; this tells the two apart (R13).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub nonce: u64,
    /// That of `at`, as in [`DurablePoint`].
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub digest: u64,
    /// The log up to `at` lacks slices that were durable, and an operator has accepted that (R17).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_torn: bool,
    /// Recovery counted on disks that could not show that they had lost nothing. Only such a cut can lack
    /// a commit, so only a condemned disk that has missed one may have had the last copy (R9).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub is_unproven: bool,
    /// The archive had commits that the log up to `at` lacks, and an operator has given them up (R22).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub undoes_commits: bool,
    /// Its place among all the volume's cuts, from one. [`History::push`] sets it, but leaves it alone
    /// while no cut can have been forgotten.
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub number: u32,
}

impl Cut {
    /// The epoch's first batch. A site that is put back uses epochs again and cannot know it. So each
    /// starts at random, and a position that a consumer was sent in the lost one is in no later log (R23).
    fn first_batch(self) -> Lsn {
        match self.at {
            // An empty volume has no consumer.
            Lsn::ZERO => Lsn::first(self.epoch),
            _ => Lsn::drawn(self.epoch, self.nonce),
        }
    }
}

/// The cuts of past epochs. A history is only ever extended, and only in the metadata store, so
/// of two histories one is a prefix of the other and their lengths compare them. An epoch that died
/// in recovery has no entry, and no slices.
///
/// The earliest cuts may be forgotten, and still count in the length. A cut has its claim's nonce, so
/// two histories that agree in one cut agree in all before it. Two that keep none in common cannot be
/// compared, and nothing that was written under the shorter may be used: see [`History::has_outrun`].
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
    /// A leader's is the one that it has recorded, and a storage node's the one that it has stored (R13).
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
            && self.0.iter().all(|cut| cut.at.epoch() < cut.epoch && cut.number < u32::MAX)
    }

    /// The cuts that are kept.
    pub fn cuts(&self) -> &[Cut] {
        &self.0
    }

    /// How many cuts there have been, with those that are forgotten.
    pub fn length(&self) -> u32 {
        self.0.last().map_or(0, |cut| cut.number.max(self.0.len() as u32))
    }

    fn forgotten(&self) -> u32 {
        self.length() - self.0.len() as u32
    }

    /// The kept cuts that a history of this `length` lacks.
    pub fn since(&self, length: u32) -> &[Cut] {
        self.0.get(length.saturating_sub(self.forgotten()) as usize..).unwrap_or_default()
    }

    /// Whether every cut of a history of this `length` is forgotten. Nothing then shows whether its
    /// log is part of ours, nor which of its last slices were annulled. An empty one has no log.
    pub fn has_outrun(&self, length: u32) -> bool {
        (1..=self.forgotten()).contains(&length)
    }

    /// Whether this history is known to begin with all of `earlier`.
    pub fn extends(&self, earlier: &Self) -> bool {
        self.length() >= earlier.length()
            && !self.has_outrun(earlier.length())
            && self.fork(earlier).is_none()
    }

    /// Adds the further cuts of `later`, if it extends this history. None is forgotten.
    pub fn catch_up(&mut self, later: &Self) {
        if later.extends(self) {
            self.0.extend_from_slice(later.since(self.length()));
        }
    }

    /// Forgets all but the last `kept` cuts, but none that annuls any of `in_use`.
    pub fn forget_old(&mut self, kept: usize, in_use: impl IntoIterator<Item = Lsn>) {
        // Only the last cut's number says how many are forgotten.
        if self.0.len() > kept && self.0.last().is_some_and(|cut| cut.number > 0) {
            let annulled = in_use.into_iter().filter(|&lsn| self.is_annulled(lsn));
            let needed = annulled.map(|lsn| self.count_until(lsn.epoch()));
            let old = needed.fold(self.0.len() - kept, usize::min);
            self.0.drain(..old);
        }
    }

    /// Whether both are known to have the same cuts up to that which opened `epoch`.
    pub fn agrees_until(&self, other: &Self, epoch: Epoch) -> bool {
        let opener = |it: &Self| it.0[..it.count_until(epoch)].last().copied();
        let has_forgotten_it = |it: &Self| opener(it).is_none() && it.forgotten() > 0;
        match has_forgotten_it(self) || has_forgotten_it(other) {
            true => self.beside(other).next().is_some_and(|(own, theirs)| own == theirs),
            false => opener(self) == opener(other),
        }
    }

    /// Pairs the cuts in the places for which both keep one.
    fn beside<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a Cut, &'a Cut)> {
        self.since(other.forgotten()).iter().zip(other.since(self.forgotten()))
    }

    fn count_until(&self, epoch: Epoch) -> usize {
        self.0.partition_point(|cut| cut.epoch <= epoch)
    }

    pub fn view(&self, epoch: Epoch) -> View {
        let lineage = self.0.last().map_or(0, |cut| cut.nonce as u32);
        let claim = self.opener(epoch).unwrap_or(0);
        View { epoch, history_len: self.length(), lineage, claim, ..View::default() }
    }

    /// The claim that made the last cut, if that is `epoch`'s, as in a [`View`].
    pub fn opener(&self, epoch: Epoch) -> Option<u32> {
        self.0.last().filter(|cut| cut.epoch == epoch).map(|cut| cut.nonce as u32)
    }

    /// Whether the view's last cut is not the one that this history has in its place.
    pub fn contradicts(&self, view: View) -> bool {
        let last = view
            .history_len
            .checked_sub(self.forgotten() + 1)
            .and_then(|it| self.0.get(it as usize));
        last.is_some_and(|cut| cut.nonce as u32 != view.lineage)
    }

    /// The first cut of `other` that is not the one which this history has in its place. There is
    /// none unless old copies have been restored (R13).
    pub fn fork(&self, other: &Self) -> Option<Cut> {
        self.beside(other).find(|(own, theirs)| own != theirs).map(|(_, theirs)| *theirs)
    }

    /// Our last cut, if `other` has all those before it, and one of a later epoch in its place.
    pub fn last_cut_superseded_by(&self, other: &Self) -> Option<Cut> {
        let (own, theirs) = self.beside(other).find(|(own, theirs)| own != theirs)?;
        (Some(own) == self.0.last() && own.epoch < theirs.epoch).then_some(*own)
    }

    /// This history without a last cut that `volume` has superseded, if the log under it, which goes up to
    /// `end`, has no batch of that cut's epoch. Such a fork is no sign of a commit.
    pub fn without_unused_cut(&self, end: Lsn, volume: &Self) -> Option<Self> {
        let cut = self.last_cut_superseded_by(volume)?;
        (end.epoch() < cut.epoch).then(|| Self(self.0[..self.0.len() - 1].to_vec()))
    }

    /// Whether `cut` is known to be none of ours, not even a forgotten one.
    pub fn lacks(&self, cut: Cut) -> bool {
        !self.0.contains(&cut) && (self.forgotten() == 0 || self.count_until(cut.epoch) > 0)
    }

    pub fn last_cut(&self) -> Lsn {
        self.durable_point().lsn
    }

    /// Returns the last recorded cut, which is a durable point.
    pub fn durable_point(&self) -> DurablePoint {
        let point = |cut: &Cut| DurablePoint { lsn: cut.at, digest: cut.digest };
        self.0.last().map(point).unwrap_or_default()
    }

    /// Whether the log is sure to begin with what it was up to `lsn` under the `earlier` history. A
    /// torn cut does not say which slices it lacks, so any of those may be among them.
    pub fn continues(&self, earlier: &Self, lsn: Lsn) -> bool {
        self.extends(earlier)
            && self.since(earlier.length()).iter().all(|cut| !cut.is_torn)
            && !self.is_annulled(lsn)
    }

    /// What a forgotten cut annulled may pass for live. What is live never passes for annulled.
    pub fn is_annulled(&self, lsn: Lsn) -> bool {
        self.annulled_by(lsn).is_some()
    }

    /// The first batch of the epoch that the last cut opened.
    pub fn first_batch(&self) -> Lsn {
        self.0.last().expect("an open epoch has a cut").first_batch()
    }

    /// Whether `lsn` is below the start of its epoch. The one just before the first batch stands for that start.
    pub fn is_skipped(&self, lsn: Lsn) -> bool {
        let (earlier, later) = self.0.split_at(self.count_until(lsn.epoch()));
        earlier.last().map(|cut| cut.first_batch()).is_some_and(|first| {
            // An epoch of release 0.2.0 skipped nothing, and ended below that batch.
            lsn.0 + 1 < first.0 && later.first().is_none_or(|end| end.at >= first)
        })
    }

    pub fn annulled_by(&self, lsn: Lsn) -> Option<Cut> {
        self.0.get(self.count_until(lsn.epoch())).copied().filter(|cut| lsn > cut.at)
    }

    pub fn push(&mut self, cut: Cut) {
        self.push_keeping(cut, KEPT_CUTS);
    }

    /// Adds a cut to a history of which `kept` cuts are to be kept. It forgets none itself.
    pub fn push_keeping(&mut self, cut: Cut, kept: usize) {
        assert!(self.0.last().is_none_or(|last| last.epoch < cut.epoch && last.at <= cut.at));
        assert!(cut.at.epoch() < cut.epoch);
        let number = if self.length() < kept as u32 { cut.number } else { self.length() + 1 };
        self.0.push(Cut { number, ..cut });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_epoch_with_a_drawn_start_skips_positions() {
        let mut history = History::default();
        let mut open = |epoch, at| {
            history.push(Cut { epoch: Epoch(epoch), at, nonce: 77, ..Cut::default() });
            history.first_batch()
        };
        let first = open(1, Lsn::ZERO);
        open(2, first);
        let counted_from_one = Lsn::first(Epoch(2));
        let past = open(3, counted_from_one);
        let current = open(4, past);
        assert!(!history.is_skipped(first) && !history.is_skipped(counted_from_one));
        for start in [past, current] {
            let skipped = [0, 1, 2].map(|below| history.is_skipped(Lsn(start.0 - below)));
            assert_eq!(skipped, [false, false, true]);
        }
    }

    const KEPT: u32 = KEPT_CUTS as u32;

    /// Each epoch keeps one batch. The claims from the cut `fork` on are rivals'.
    fn history(length: u32, fork: u32) -> History {
        let mut history = History::default();
        for number in 1..=length {
            let (epoch, at) = (Epoch(number + 1), Lsn::first(Epoch(number)));
            history.push(Cut { epoch, at, nonce: (number >= fork).into(), ..Cut::default() });
        }
        history
    }

    fn pruned(mut history: History) -> History {
        history.forget_old(KEPT_CUTS, []);
        history
    }

    #[test]
    fn pruned_histories_compare_as_whole_ones_do_or_are_known_not_to_compare() {
        let lengths = [0, 1, 5, KEPT, KEPT + 1, KEPT + 4, KEPT + 5, 2 * KEPT + 4, 3 * KEPT];
        let pairs = lengths.iter().flat_map(|&own| lengths.map(|other| (own, other)));
        for ((own, other), fork) in pairs.flat_map(|it| [3, KEPT + 2, u32::MAX].map(|at| (it, at)))
        {
            let (whole, rival) = (history(own, u32::MAX), history(other, fork));
            let (ours, theirs) = (pruned(whole.clone()), pruned(rival.clone()));
            assert!(ours.length() == own && ours.cuts().len() <= KEPT_CUTS);
            let overlaps = !ours.has_outrun(other) && !theirs.has_outrun(own);
            let is_prefix = whole.cuts().starts_with(rival.cuts());
            assert_eq!(ours.extends(&theirs), overlaps && is_prefix);
            assert_eq!(ours.fork(&theirs).is_some(), overlaps && fork <= own.min(other));
            let is_contradicted = ours.contradicts(theirs.view(Epoch(1)));
            assert_eq!(is_contradicted, overlaps && other <= own && !is_prefix);
            for epoch in lengths.map(|number| Epoch(number + 1)) {
                let until = |it: &History| it.0[..it.count_until(epoch)].to_vec();
                let (agrees, is_same) =
                    (ours.agrees_until(&theirs, epoch), until(&whole) == until(&rival));
                assert!(is_same || !agrees);
                let shares_a_cut = other > 0 && overlaps && is_prefix;
                assert!(agrees || !is_same || !shares_a_cut);
            }
        }
    }

    #[test]
    fn a_cut_is_kept_while_a_slice_that_it_annuls_is_in_use() {
        let (mut own, annulled) = (history(500, u32::MAX), "7/2".parse().unwrap());
        own.catch_up(&pruned(history(KEPT + 400, u32::MAX)));
        own.forget_old(KEPT_CUTS, [annulled]);
        assert!(own.is_annulled(annulled) && own.length() == KEPT + 400);
        assert_eq!(pruned(own), pruned(history(KEPT + 400, u32::MAX)));
    }

    #[test]
    fn a_long_history_without_numbers_keeps_its_length() {
        let cuts = history(KEPT + 200, u32::MAX).0.into_iter().map(|cut| Cut { number: 0, ..cut });
        let stored = History(cuts.collect());
        assert_eq!(pruned(stored.clone()), stored);
    }

    #[test]
    fn a_slice_is_judged_by_the_first_cut_after_its_epoch() {
        let lsn = |text: &str| text.parse::<Lsn>().unwrap();
        let mut history = History::default();
        history.push(Cut { epoch: Epoch(1), at: Lsn::ZERO, ..Cut::default() });
        history.push(Cut { epoch: Epoch(3), at: lsn("1/7"), ..Cut::default() });
        history.push(Cut { epoch: Epoch(4), at: lsn("1/7"), ..Cut::default() });
        history.push(Cut { epoch: Epoch(6), at: lsn("4/2"), ..Cut::default() });
        for live in ["1/1", "1/7", "4/2", "6/1", "6/900"] {
            assert!(!history.is_annulled(lsn(live)), "{live}");
        }
        for annulled in ["1/8", "3/1", "4/3"] {
            assert!(history.is_annulled(lsn(annulled)), "{annulled}");
        }
    }
}
