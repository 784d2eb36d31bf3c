//! A volume that begins as a batch of an archive: what the metadata store holds during a restore.
//!
//! 1. The command records the [`RestorePlan`], in a store that is empty. From then on no database
//!    node makes an empty volume there.
//! 2. Once the storage nodes have registered, it adds the volume's first state to the plan.
//! 3. Each node fetches its own segments, as of the origin's batch, and reports in a [`Fetched`].
//! 4. When at least four copies of every group are whole, the command records that state as the
//!    volume's. Its one cut is the origin's batch, and nobody holds its epoch.
//!
//! An ordinary recovery then opens the volume. Any three copies of a group include a whole one, so it
//! takes no unfinished segment for an empty group (P3). The cluster's id, the disks and the segments
//! are all new, so nothing that the new volume says can be taken for the old one's.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_log::{GroupId, Lsn};
use serde::{Deserialize, Serialize};

use crate::fleet::placement;
use crate::history::Cut;
use crate::layout::WRITE_QUORUM;
use crate::metadata::{Claimant, Mark, Registration, VolumeState};
use crate::{DurablePoint, Geometry, History, NodeId};

/// The key of the [`RestorePlan`], which is there only until the volume has opened.
pub const RESTORE_KEY: &str = "restore";
/// A storage node's [`Fetched`] is under this and its name.
pub const FETCHED_PREFIX: &str = "fetched/";

/// One batch of one volume's archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Origin {
    pub url: String,
    /// Where each node finds the archive's key. The key itself is never in the metadata store.
    pub key_file: Option<String>,
    pub volume: String,
    /// The target in the operator's terms, by which a rerun is told from another request.
    pub asked: String,
    pub lsn: Lsn,
    /// How many groups the volume had.
    pub groups: u32,
    pub geometry: Geometry,
    /// The new volume is a standby region, which goes on applying the archive's log (R26).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub follows: bool,
    /// The new volume fetches nothing, and shares the batch's pages until it changes them (R29).
    #[serde(default, skip_serializing_if = "crate::codec::is_default")]
    pub clone: Option<Sharing>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sharing {
    /// The name under which the batch is kept, as is that of each ancestor in its own archive.
    pub snapshot: String,
    /// When the batch was logged, in microseconds since 1970.
    pub time: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestorePlan {
    pub origin: Origin,
    /// What the volume's state will be. It is absent until the storage nodes have registered.
    pub state: Option<VolumeState>,
}

/// How far one disk has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fetched {
    pub disk: NodeId,
    /// These two count bytes of the archive.
    pub done_bytes: u64,
    pub all_bytes: u64,
    pub standing: Standing,
    /// The groups in which its segments have pages. This is complete once it has finished.
    pub filled: BTreeSet<GroupId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Fetching,
    /// The object store does not answer, for this reason.
    Retrying(String),
    /// An operator is needed. The node tries again now and then all the same.
    Failed(String),
    /// All its segments are on its disk, and synced.
    Finished,
}

impl Origin {
    pub fn is_same_batch(&self, other: &Self) -> bool {
        (&self.url, &self.volume, self.lsn) == (&other.url, &other.volume, other.lsn)
    }

    /// Whether a volume's history begins with this batch.
    pub fn is_start_of(&self, state: &VolumeState) -> bool {
        state.history.cuts().first().is_some_and(|cut| cut.at == self.lsn)
    }

    fn first_state(
        &self,
        registrations: &BTreeMap<String, Registration>,
        nonce: u64,
    ) -> Option<VolumeState> {
        // A volume that is restored from a clone's archive is whole.
        let geometry = Geometry { is_clone: self.clone.is_some(), ..self.geometry };
        let layout = placement::first_layout(geometry, self.groups, registrations)?;
        // The pages bear LSNs up to the origin's, and all new ones must be later.
        let epoch = self.lsn.epoch().next();
        let mut history = History::default();
        history.push(Cut { epoch, at: self.lsn, nonce, ..Cut::default() });
        Some(VolumeState {
            epoch,
            leader: Claimant::default(),
            history,
            layout,
            marks: BTreeMap::new(),
            durable: DurablePoint::default(),
            cluster: None,
            inherited_layout: None,
            rebuilt_from: None,
            generation: Default::default(),
            former_voters: Default::default(),
            store_mark: None,
            sealed: false,
        })
    }

    /// The batch with its digest (R17). It stands in for the last slice of each group that has
    /// pages, so `reports` must include a finished copy of every group.
    pub fn durable_point<'a>(&self, reports: impl Iterator<Item = &'a Fetched>) -> DurablePoint {
        let finished = reports.filter(|it| it.is_finished());
        let filled: BTreeSet<_> = finished.flat_map(|it| &it.filled).collect();
        DurablePoint { lsn: self.lsn, digest: self.lsn.0.wrapping_mul(filled.len() as u64) }
    }
}

impl RestorePlan {
    /// Returns the plan with its segments on the disks that are registered now, or `None` if that
    /// changes nothing or cannot be done. A new disk takes the place of its node's old one, since
    /// nothing has been promised yet.
    pub fn laid_out(
        &self,
        registrations: &BTreeMap<String, Registration>,
        nonce: u64,
    ) -> Option<Self> {
        let Some(mut state) = self.state.clone() else {
            let state = Some(self.origin.first_state(registrations, nonce)?);
            return Some(Self { origin: self.origin.clone(), state });
        };
        let layout = &mut state.layout;
        let (old, new) = layout.nodes.iter().find_map(|(&id, node)| {
            let new = registrations.get(&node.name)?.id;
            (!layout.nodes.contains_key(&new)).then_some((id, new))
        })?;
        let node = layout.nodes.remove(&old)?;
        layout.nodes.insert(new, node);
        for member in layout.groups.iter_mut().flatten().filter(|it| it.voter.node == old) {
            member.voter.node = new;
        }
        Some(Self { origin: self.origin.clone(), state: Some(state) })
    }
}

impl Fetched {
    pub fn is_finished(&self) -> bool {
        self.standing == Standing::Finished
    }

    /// The first marks of the disks that have finished. A boot from before the volume exists can have lost
    /// no commit, so it counts as checked, and recovery does not wait for a straggler (R9).
    pub fn marks<'a>(
        reports: impl Iterator<Item = &'a Self>,
        registrations: &BTreeMap<String, Registration>,
    ) -> BTreeMap<NodeId, Mark> {
        let whole: BTreeSet<_> = reports.filter(|it| it.is_finished()).map(|it| it.disk).collect();
        let entries = registrations.values().filter(|entry| whole.contains(&entry.id));
        entries
            .map(|it| (it.id, Mark { boot: it.boot, checked: true, ..Mark::default() }))
            .collect()
    }

    /// Whether the disks that have finished hold four copies of every group.
    pub fn suffice<'a>(state: &VolumeState, reports: impl Iterator<Item = &'a Self>) -> bool {
        let whole: BTreeSet<_> = reports.filter(|it| it.is_finished()).map(|it| it.disk).collect();
        state.layout.groups.iter().all(|members| {
            members.iter().filter(|it| whole.contains(&it.voter.node)).count() >= WRITE_QUORUM
        })
    }
}
