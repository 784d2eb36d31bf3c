//! The storage node's part in continuous backup. It carries out the leader's orders, and keeps up the
//! archive of the groups that they name.
//!
//! Nothing here is on the commit path, and nothing is kept on disk. A node that restarts, or that
//! takes a group over, finds all that it needs in the archive, the metadata and its own segments.

mod orders;
mod scan;
mod scrub;
mod snapshot;
mod timeline;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_archive::{Archive, Catalog, Settings, SiteId, VolumeId};
use ledgerline_host::{Instant, Priority};
use ledgerline_log::{Epoch, GroupId, Lsn};
use ledgerline_meta as meta;
use ledgerline_protocol::archiving::{Stretch, Survey};
pub use orders::Order;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::queue::Queue;
use crate::store::Store;

/// A duty lapses if no order has named it for this long, since another node will have it by then.
const DUTY_LAPSES_AFTER: Duration = Duration::from_secs(10);
/// A node that has packed a group in so many rounds, and never twice running, maintains it all the same.
/// Otherwise six copies that take turns would leave its parts unmerged until they were overdue.
const MOST_LONE_PACKS: u32 = 8;

/// What the archiver's tasks share.
struct Archiver {
    store: Arc<Store>,
    meta: Arc<dyn meta::Store>,
    settings: Settings,
    duties: Mutex<Duties>,
    /// The orders have brought something that upkeep should not wait a whole period for.
    upkeep_wanted: Notify,
    survey_wanted: Notify,
    /// The groups that need a base or a long merge. Each is listed once at most.
    long_jobs: Queue<GroupId>,
}

#[derive(Default)]
struct Duties {
    /// The archive that the last order was for, and the epoch of its leader.
    archive: Option<Archive>,
    epoch: Epoch,
    /// The groups whose maintenance falls to this node: when it last packed each, and up to which slice.
    groups: BTreeMap<GroupId, (Instant, Lsn)>,
    /// What this node has packed of each group, whether or not it maintains it.
    packed: BTreeMap<GroupId, Packed>,
    /// An order has told of a gap since upkeep last looked at every group.
    has_gap: bool,
    /// The last order told of one.
    is_gap_open: bool,
    /// When an order last had this node publish.
    published: Option<Instant>,
    /// When it last published new log, or began to publish.
    busy_at: Instant,
    /// When this node first packed after it last read the manifests.
    unread_since: Option<Instant>,
    survey: Option<Survey>,
    /// The site that this node has last noted in the term.
    noted_site: Option<SiteId>,
    /// The last of an unbroken run of rounds that this node has published, if the metadata has one of them.
    recorded_round: Option<(Epoch, u64)>,
    /// What the last survey listed, until the scrubber has taken it.
    unscrubbed: Option<(VolumeId, Arc<Catalog>)>,
    /// The groups that are in `long_jobs`, or whose job is under way.
    queued: Vec<GroupId>,
}

#[derive(Default)]
struct Packed {
    /// The last slice of the last stretch.
    upto: Lsn,
    /// How many stretches the node has packed since it last maintained the group.
    lone_packs: u32,
}

impl Duties {
    /// Notes that this node has packed these stretches, and takes on the maintenance of each group
    /// whose previous stretch it packed too, or that had none and so may need a base at once.
    ///
    /// When the store pauses, the leader asks all six copies for the same round, one after another.
    /// Only one is asked for the next, so the other five do not repeat its merges. If the
    /// leader goes on changing archivers, [`MOST_LONE_PACKS`] bounds how long the group is neglected.
    fn handle_packed(&mut self, now: Instant, stretches: &[Stretch]) {
        for stretch in stretches {
            let packed = self.packed.entry(stretch.group).or_default();
            let previous = std::mem::replace(&mut packed.upto, stretch.upto);
            // An order that is repeated after a failure counts once.
            packed.lone_packs += u32::from(previous != stretch.upto);
            if previous == stretch.after
                || packed.lone_packs >= MOST_LONE_PACKS
                || self.groups.contains_key(&stretch.group)
            {
                packed.lone_packs = 0;
                self.groups.insert(stretch.group, (now, stretch.upto));
            }
        }
    }
}

pub fn spawn(
    store: &Arc<Store>,
    meta: &Arc<dyn meta::Store>,
    settings: &Settings,
    orders: Arc<Queue<Order>>,
) {
    let archiver = Arc::new(Archiver {
        store: store.clone(),
        meta: meta.clone(),
        settings: settings.clone(),
        duties: Mutex::default(),
        upkeep_wanted: Notify::new(),
        survey_wanted: Notify::new(),
        long_jobs: Queue::default(),
    });
    // The lag has a limit, so the orders do not yield to a busy node's other work.
    store.spawn("archiver", Priority::Foreground, archiver.clone().serve(orders));
    store.spawn("archive-upkeep", Priority::Background, archiver.clone().keep_up());
    store.spawn("archive-scrub", Priority::Background, archiver.clone().scrub());
    store.spawn("archive-bases", Priority::Background, archiver.do_long_jobs());
}

impl Archiver {
    fn is_current(&self, named: Instant) -> bool {
        self.store.host.now().since(named) < DUTY_LAPSES_AFTER
    }

    /// Returns the archive, if this is the node that publishes to it.
    fn published_archive(&self) -> Option<Archive> {
        let duties = self.duties.lock();
        duties.archive.clone().filter(|_| duties.published.is_some_and(|at| self.is_current(at)))
    }

    /// Returns the archive, and the groups whose upkeep falls to this node, with their last slices.
    fn kept_groups(&self) -> Option<(Archive, BTreeMap<GroupId, Lsn>)> {
        let mut duties = self.duties.lock();
        duties.groups.retain(|_, (named, _)| self.is_current(*named));
        if let Some(archive) = duties.archive.as_ref().filter(|_| duties.groups.is_empty()) {
            // Another node merges the packs that this one has put.
            archive.clear_cache();
        }
        let groups = BTreeMap::from_iter(duties.groups.iter().map(|(&it, &(_, tail))| (it, tail)));
        duties.archive.clone().filter(|_| !groups.is_empty()).zip(Some(groups))
    }
}
