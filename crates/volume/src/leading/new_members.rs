//! Withholding commits after a change of seats, until no watch could excuse the metadata from before it (R13).
//!
//! A database node that is cut off just before the change keeps its watch for a while, and with it three
//! former voters could open an old copy of the store. So no later batch of that group, nor any behind it,
//! is reported durable until one of these holds:
//! no three former voters are left that have missed the change; every registered database node has
//! shown that it has the new map; or any watch that has missed the change has lapsed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_meta as meta;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::batching::Batch;
use ledgerline_protocol::feed::Probe;
use ledgerline_protocol::metadata::{DATABASE_PREFIX, DatabaseNode};

use super::{Input, LeaderDriver};
use crate::provenance::LONGEST_GAP;

/// The margin is for a watcher whose clock runs slower than ours.
const OUTLASTS_A_WATCH: Duration = LONGEST_GAP.saturating_add(Duration::from_millis(500));
/// A shorter wait is not worth a line in the log.
const REPORT_AFTER: Duration = Duration::from_secs(1);

/// A change of seats that commits wait for.
pub struct NewSeats {
    layout_version: u64,
    /// The change was recorded no later than this.
    since: Instant,
    /// Batches up to this one had their four copies on the seats from before it.
    exempt: Lsn,
    /// For each group that it may have changed, the storage nodes that may have missed it, of which three
    /// could have been that group's voters. `None` stands for every group.
    former_voters: BTreeMap<Option<GroupId>, Vec<NodeId>>,
    /// The database nodes that have not shown the new map. `None` until the store has listed them.
    watchers: Option<BTreeSet<String>>,
    is_reported: bool,
}

impl NewSeats {
    fn holds_back(&self, batch: &Batch) -> bool {
        let is_changed = |group| self.former_voters.contains_key(&group);
        batch.header.lsn > self.exempt
            && (is_changed(None) || batch.slices().any(|(group, _)| is_changed(Some(group))))
    }
}

impl LeaderDriver<'_> {
    /// The oldest batch that has its four copies, unless it must wait.
    pub(super) fn poll_released(&mut self) -> Option<Batch> {
        let oldest = self.withheld.front()?;
        if self.new_seats.iter().any(|it| it.holds_back(oldest)) {
            return None;
        }
        self.withheld.pop_front()
    }

    /// A predecessor may have been waiting, and has left no word of whom it replaced.
    pub(super) fn inherit_seats(&mut self, known_since: Instant) {
        let state = self.leader.state();
        if state.epoch.0 > 1 && self.node.host.now().since(known_since) < OUTLASTS_A_WATCH {
            let everyone = state.layout.nodes.keys().copied().collect();
            self.await_new_seats(known_since, [(None, everyone)].into());
        }
    }

    /// For the recorded layout. A database node that registers after the list is made finds that layout.
    pub(super) fn await_new_seats(
        &mut self,
        since: Instant,
        former_voters: BTreeMap<Option<GroupId>, Vec<NodeId>>,
    ) {
        let layout_version = self.leader.state().layout.version;
        let (watchers, is_reported) = (None, false);
        self.new_seats.push(NewSeats {
            layout_version,
            since,
            exempt: self.withheld.back().map_or(Lsn::ZERO, |batch| batch.header.lsn),
            former_voters,
            watchers,
            is_reported,
        });
        let (node, inputs) = (self.node.clone(), self.inputs.clone());
        self.node.host.spawn(async move {
            let listed = meta::read_all::<DatabaseNode>(&*node.meta, DATABASE_PREFIX).await;
            let mut names = BTreeSet::from_iter(listed.into_iter().flatten().map(|(name, _)| name));
            // A list without us has failed, or is that of an emptied store.
            if names.remove(&node.config.name) {
                let _ = inputs.send(Input::Watchers { layout_version, names }).await;
            }
        });
    }

    pub(super) fn handle_watchers(&mut self, layout_version: u64, names: BTreeSet<String>) {
        if let Some(it) = self.new_seats.iter_mut().find(|it| it.layout_version == layout_version) {
            it.watchers = Some(names);
        }
    }

    /// A watch leaves out the layouts of unfinished recoveries, so only a map with our cut counts.
    pub(super) fn note_map_of(&mut self, probe: &Probe) {
        let cuts = self.leader.state().history.cuts().len();
        if !self.leader.is_open() || probe.map.history_len as usize != cuts {
            return;
        }
        for it in self.new_seats.iter_mut().filter(|it| it.layout_version <= probe.map.layout) {
            if let Some(watchers) = &mut it.watchers {
                watchers.remove(&probe.name);
            }
        }
    }

    /// The store was current when it was `asked`. Time alone proves nothing: had the store gone back
    /// meanwhile, looks at the old copy would have kept a watch from lapsing.
    pub(super) fn outlast_watches(&mut self, asked: Instant) {
        self.new_seats.retain(|it| asked.since(it.since) < OUTLASTS_A_WATCH);
    }

    /// Forgets the changes that commits need no longer wait for.
    pub(super) fn review_new_seats(&mut self) {
        if self.new_seats.is_empty() {
            return;
        }
        let now = self.node.host.now();
        self.new_seats.retain_mut(|it| {
            let version = it.layout_version;
            it.former_voters.retain(|_, nodes| self.leader.could_outvote(now, nodes, version));
            !it.former_voters.is_empty()
                && it.watchers.as_ref().is_none_or(|names| !names.is_empty())
        });
        if let Some(it) = self.new_seats.last_mut().filter(|_| !self.withheld.is_empty())
            && now.since(it.since) >= REPORT_AFTER
            && !std::mem::replace(&mut it.is_reported, true)
        {
            tracing::info!(
                "commits wait for about ten seconds, as a database node and three storage nodes \
                 may have missed a change of seats"
            );
        }
    }
}
