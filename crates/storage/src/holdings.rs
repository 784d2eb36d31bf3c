//! How far a condemned disk's log goes, by whatever parts of it are whole (R9).
//!
//! The orders, the manifest and each frame of the journal have checksums of their own. So each part
//! that can be read is true, whatever has become of the others.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_host::Disk;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::metadata::VolumeState;
use ledgerline_protocol::{History, SegmentId};

use crate::format::files::{Identity, LoadError, read_small};
use crate::format::hard_state::HardState;
use crate::format::manifest::Manifest;
use crate::journal;

/// Some of a disk's log, from the beginning. The default is none of it.
#[derive(Default)]
pub struct Prefix {
    /// The disk's own.
    pub history: History,
    pub end: Lsn,
    /// The last slice of each group.
    pub tails: BTreeMap<GroupId, Lsn>,
}

pub struct Holdings {
    /// What the disk knows to be durable.
    pub durable: Prefix,
    /// With the batches after that. A client may have been told of them before the disk was.
    pub all: Prefix,
    /// The manifest says how far the layers go, or the writer that sent them still runs, and the orders
    /// show whose epochs they are of. The journal is no witness, as it may have lost its end.
    pub bounds_layers: bool,
    /// Nothing that could be read later has been overlooked, no lost frame can hide a loss, and the
    /// history covers every slice. An epoch's number alone may have been used twice (R13). True as well
    /// if no log is left at all.
    pub is_certain: bool,
}

/// One segment's slices, which may be found in any order.
#[derive(Default)]
struct Slices {
    last_durable: Lsn,
    above: BTreeSet<Lsn>,
}

impl Slices {
    fn settle(&mut self, durable: Lsn) {
        while let Some(&first) = self.above.first().filter(|&&first| first <= durable) {
            self.last_durable = self.last_durable.max(first);
            self.above.pop_first();
        }
    }
}

impl Holdings {
    pub async fn read(disk: &dyn Disk, identity: &Identity, volume: Option<&VolumeState>) -> Self {
        let mut has_failed = false;
        let mut note = |error| has_failed |= !matches!(error, LoadError::Damaged(_));
        let mut hard_state = HardState::default();
        for turn in 0..2 {
            match read_small::<HardState>(disk, &identity.hard_state_file(turn)).await {
                Ok(read) if read.generation >= hard_state.generation => hard_state = read,
                Ok(_) => {}
                Err(error) => note(error),
            }
        }
        let manifest = read_small::<Manifest>(disk, &identity.manifest_file()).await;
        let manifest = manifest.map_err(&mut note).ok();
        // If the newer orders are lost, the older may have an epoch's claim without its cut.
        let is_served = |cut: &Cut| {
            cut.epoch == hard_state.epoch && hard_state.claim() == Some(cut.nonce as u32)
        };
        let served = volume.and_then(|it| it.history.cuts().iter().copied().rfind(is_served));
        let history = hard_state.history;
        // The volume's history then says nothing of this disk's log.
        let is_outrun = volume.is_some_and(|it| it.history.has_outrun(history.length()));
        let last_cut = volume.filter(|_| !is_outrun).map_or(Lsn::ZERO, |it| it.history.last_cut());
        let flushed = manifest.as_ref().map_or(Lsn::ZERO, |it| it.durable);
        let mut told = history.last_cut().max(flushed);

        let mut segments = BTreeMap::<SegmentId, Slices>::new();
        for (segment, layers) in manifest.iter().flat_map(|it| &it.segments) {
            let upto = layers.iter().map(|layer| layer.info.upto).max();
            segments.entry(*segment).or_default().last_durable = upto.unwrap_or_default();
        }
        let (name, mut highest) = (identity.journal_file(), Lsn::ZERO);
        let visit = |segment, lsn: Lsn, durable: Lsn| {
            if history.is_annulled(lsn) {
                return;
            }
            highest = highest.max(lsn);
            if volume.is_none_or(|volume| !volume.history.is_annulled(lsn)) {
                let slices = segments.entry(segment).or_default();
                slices.above.insert(lsn);
                slices.settle(durable);
            }
        };
        let salvaged = match disk.open(&name).await {
            Ok(file) => journal::salvage(&*file, identity.id, identity.journal_block, visit).await,
            Err(error) => Err(error),
        };
        let salvaged = salvaged.map_err(|error| note(LoadError::of_file(&name, error)));
        let salvaged = salvaged.unwrap_or_default();
        let journaled = salvaged.durable;
        let names = disk.list().await.map_err(|error| note(error.into())).unwrap_or_default();
        let has_layers = names.iter().any(|name| identity.layer_file_number(name).is_some());
        told = told.max(journaled.unwrap_or_default());
        let end = told.max(highest);

        let groups: Vec<(SegmentId, GroupId)> = match &hard_state.assignment {
            Some(assign) => assign.segments.iter().map(|it| (it.segment, it.group)).collect(),
            None => (volume.iter().flat_map(|volume| volume.layout.iter()))
                .flat_map(|(group, members)| members.map(|member| (member.voter.id, group)))
                .collect(),
        };
        // The other copies cannot be asked about a segment whose group only the lost orders knew.
        let assigned = hard_state.assignment.iter().flat_map(|assign| &assign.segments);
        let assigned = BTreeSet::from_iter(assigned.map(|it| it.segment));
        let knows_layers = manifest.as_ref().is_some_and(|it| {
            it.hard_state <= hard_state.generation
                || it.segments.iter().all(|(id, layers)| layers.is_empty() || assigned.contains(id))
        });
        let mut durable = Prefix { history: history.clone(), end: told, tails: BTreeMap::new() };
        let mut all = Prefix { history, end, tails: BTreeMap::new() };
        for (segment, group) in groups {
            let Some(slices) = segments.get_mut(&segment) else { continue };
            slices.settle(told.max(last_cut));
            durable.tails.insert(group, slices.last_durable);
            let last = slices.above.last().copied().unwrap_or_default();
            all.tails.insert(group, last.max(slices.last_durable));
        }
        // Layers hold only what is durable, and only a later claim can go on without that.
        let is_same_writer = volume
            .is_some_and(|it| it.history == all.history && it.history.opener(it.epoch).is_some());
        let known_epoch = all.history.cuts().last().map(|cut| cut.epoch).unwrap_or_default();
        let is_covered = told.epoch() <= served.map_or(known_epoch, |cut| cut.epoch);
        let bounds_layers =
            !has_failed && !is_outrun && (knows_layers || is_same_writer) && is_covered;
        // Without the manifest, nothing shows that the journal has not lost its end.
        let is_all_read = knows_layers || journaled.is_some() && (is_same_writer || !has_layers);
        let is_empty = !has_layers && (salvaged.is_empty || !names.contains(&name));
        let is_certain =
            !has_failed && (is_empty || is_all_read && !is_outrun && end.epoch() <= known_epoch);
        // The fork stays in `all`, so that the files are set aside: another disk may have had such a batch.
        if let Some(volume) = volume.filter(|_| is_certain)
            && let Some(shortened) = all.history.without_unused_cut(end, &volume.history)
        {
            durable.history = shortened;
        }
        // A later claim may have gone on without the commits of those frames.
        let has_lost_frames = !is_same_writer && salvaged.has_lost_frames(manifest.as_ref());
        // A journal that has lost only its end shows no sign of that, so the cuts that it has missed decide.
        let missed = volume.map_or(&[][..], |volume| volume.history.since(all.history.length()));
        let hides_commits =
            !is_empty && (has_lost_frames || missed.iter().any(|cut| cut.is_unproven));
        Self { durable, all, bounds_layers, is_certain: is_certain && !hides_commits }
    }
}
