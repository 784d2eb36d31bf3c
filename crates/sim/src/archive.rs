//! The archive of a run, and the checks on it. An operator restores to random moments all through
//! the run, and each restore is held against the referee's own copy of the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_archive::{
    Archive, Catalog, Error, Key, Location, Settings, Snapshot, Target, Tuning, Window,
};
use ledgerline_log::{GroupId, Lsn, PageId};
use ledgerline_protocol::status::ArchiveStatus;
use ledgerline_simhost::{Bucket, BucketConditions, Rng, Sim, WALL_START};

use crate::cluster::{Node, World};
use crate::healing::PATIENCE;
use crate::mount::{Mount, MountPoints};
use crate::plan::ArchivePlan;

pub const FAIR_WEATHER: BucketConditions = BucketConditions {
    longest_delay: Duration::from_millis(20),
    fail_chance: 0.0,
    loss_chance: 0.0,
    down: false,
};
const LONGEST_PAUSE_BETWEEN_RESTORES: Duration = Duration::from_secs(2);
/// Each restore reads so many single pages, and so many whole groups.
const PAGES_PER_RESTORE: usize = 6;
const GROUPS_PER_RESTORE: usize = 2;
/// At the end, a run restores to this many random moments.
const LAST_RESTORES: usize = 6;
/// An archive at rest has no more manifests than this: one for each second of two surveys, and those
/// that end windows.
const MOST_MANIFESTS: usize = 24;

pub struct Site {
    pub bucket: Bucket,
    pub plan: ArchivePlan,
    is_on: AtomicBool,
    bare: MountPoints,
}

impl Site {
    pub(crate) fn new(sim: &Sim, plan: ArchivePlan) -> Self {
        let bucket = sim.bucket();
        bucket.set_conditions(FAIR_WEATHER);
        Self {
            bucket,
            plan,
            is_on: AtomicBool::new(!plan.begins_late),
            bare: MountPoints::default(),
        }
    }

    /// Shows the node `bare` in place of the archive.
    pub fn unmount(&self, node: &Node, bare: &Bucket) {
        self.bare.lock().insert(node.configured_name(), bare.clone());
    }

    pub fn mount_everywhere(&self) {
        self.bare.lock().clear();
    }

    /// Gives the archive to every node that starts from now on.
    pub fn switch_on(&self) {
        self.is_on.store(true, Relaxed);
    }

    pub fn location(&self) -> Location {
        let key = self.plan.is_encrypted.then(|| Key::new([7; 32]));
        let url = if self.plan.is_folder { "file:///archive" } else { "sim://bucket" };
        Location { url: url.to_owned(), store: Arc::new(self.bucket.clone()), key }
    }

    pub(crate) fn settings(&self, node: &Node) -> Option<Settings> {
        let (machine, server) = (node.configured_name(), self.bucket.clone());
        let store = Arc::new(Mount { machine, server, bare: self.bare.clone() });
        let (location, retention) = (Location { store, ..self.location() }, self.plan.retention);
        let mut tuning = if self.plan.is_full_size { Tuning::default() } else { Tuning::tiny() };
        if let Some(rounds) = self.plan.most_unmerged_rounds {
            tuning.most_unmerged_rounds = rounds;
        }
        self.is_on.load(Relaxed).then_some(Settings {
            location,
            site: Default::default(),
            retention,
            tuning,
        })
    }

    /// Counts the objects whose names have this in them.
    pub fn count(&self, part: &str) -> usize {
        self.bucket.with_objects(|all| all.keys().filter(|name| name.contains(part)).count())
    }

    fn may_have_gaps(&self) -> bool {
        self.plan.begins_late || self.plan.little_held_bytes.is_some()
    }

    fn expires(&self) -> bool {
        self.plan.retention < ArchivePlan::LASTING.retention
    }
}

impl World {
    pub fn site(&self) -> &Site {
        self.archive.as_ref().expect("the plan has an archive")
    }

    pub fn archive_status(&self) -> Option<ArchiveStatus> {
        self.writer()?.status()?.fleet?.archive
    }

    /// Lists the newest timeline of the archive, as an operator would.
    pub async fn catalog(&self) -> Result<Catalog, Error> {
        let (host, location) = (&self.bystander_host, &self.site().location());
        let newest = ledgerline_archive::volumes(host, location).await?.pop();
        let id = newest.ok_or(Error::Unavailable("the archive has not begun".to_owned()))?;
        Archive::open(host, location, id).await?.catalog().await
    }

    /// Restores to random moments for ever.
    pub(crate) async fn keep_checking_archive(&self) {
        let Some(site) = &self.archive else { return std::future::pending().await };
        let mut rng = self.sim.rng();
        loop {
            self.sim.sleep(rng.duration(Duration::ZERO..LONGEST_PAUSE_BETWEEN_RESTORES)).await;
            match self.restore_somewhere(&mut rng).await {
                Ok(()) => {}
                Err(Error::Unavailable(_)) => _ = self.events.count("restore: the store was away"),
                Err(Error::Missing(_)) if site.expires() => {
                    self.events.count("restore: it expired");
                }
                Err(error) => violation!(ArchiveKeeps, "{error}"),
            }
        }
    }

    /// Checks the windows, and restores to a batch or a time within one.
    async fn restore_somewhere(&self, rng: &mut Rng) -> Result<(), Error> {
        let began = self.sim.now();
        let archived = self.archive_status().map_or(Lsn::ZERO, |status| status.archived);
        let catalog = self.catalog().await?;
        let windows = catalog.windows().await?;
        self.check_windows(&windows, archived, began);
        if windows.is_empty() {
            return Ok(());
        }
        let Window { first, last } = *rng.pick(&windows);
        let target = match first.time.zip(last.time).filter(|_| self.clocks_are_true()) {
            Some((from, to)) if rng.chance(0.5) => {
                Target::Time(from + rng.range(0..(to - from) as u64 + 1) as i64)
            }
            _ => {
                let referee = self.referee();
                let batches = referee.log.settled().iter().copied();
                let batches: Vec<_> =
                    batches.filter(|it| (first.lsn..=last.lsn).contains(it)).collect();
                Target::Lsn(*rng.pick(&batches))
            }
        };
        let snapshot = catalog.snapshot(target).await?;
        self.check_target(target, &snapshot);
        // A reader that takes its time meets merges and collection.
        self.sim.sleep(rng.any_scale(Duration::from_secs(4))).await;
        let pages: Vec<PageId> = self.referee().log.written_pages().collect();
        for _ in 0..PAGES_PER_RESTORE {
            let id = *rng.pick(&pages);
            self.check_restored_page(id, snapshot.batch().lsn, &snapshot.page(id).await?);
        }
        for _ in 0..GROUPS_PER_RESTORE {
            let group = GroupId(rng.below(snapshot.groups() as usize) as u32);
            self.check_restored_group(&snapshot, group).await?;
        }
        self.events.count("checked: restores");
        Ok(())
    }

    fn clocks_are_true(&self) -> bool {
        self.events.seen("fault: jump_wall_clock") == 0
    }

    /// `archived` is what the writer called archived at the time `began`, before the listing.
    fn check_windows(&self, windows: &[Window], archived: Lsn, began: Duration) {
        let (site, referee) = (self.site(), self.referee());
        for lsn in windows.iter().flat_map(|window| [window.first.lsn, window.last.lsn]) {
            ensure!(
                referee.log.is_settled(lsn),
                ArchiveIsPrefix,
                "a window ends at the lost {lsn}"
            );
        }
        // A listing that takes longer than the retention can see any part of an expiry.
        let took = self.sim.now() - began;
        let is_sure = !site.expires() || (self.clocks_are_true() && took < site.plan.retention / 2);
        // An archive that has missed every kept cut begins a new timeline.
        if site.may_have_gaps() || referee.has_forgotten_cuts() || archived == Lsn::ZERO || !is_sure
        {
            return;
        }
        let horizon = self.sim.now().saturating_sub(site.plan.retention);
        let owed = referee.log.last_logged_by(WALL_START + horizon.as_micros() as i64);
        let owed =
            owed.or(referee.log.settled().first().copied()).unwrap_or_default().min(archived);
        ensure!(
            windows.iter().any(|window| window.first.lsn <= owed && archived <= window.last.lsn),
            ArchiveKeeps,
            "{owed} to {archived} should be restorable, but the windows are {windows:?}"
        );
    }

    fn check_target(&self, target: Target, snapshot: &Snapshot) {
        let (batch, referee) = (snapshot.batch(), self.referee());
        let is_right = match target {
            Target::Lsn(lsn) => batch.lsn == lsn,
            Target::Latest => batch.lsn == referee.log.head(),
            Target::Time(time) => {
                let moment = Duration::from_micros((time - WALL_START) as u64);
                let owed = referee.log.acknowledged_before(moment);
                !self.clocks_are_true() || (batch.time <= Some(time) && batch.lsn >= owed)
            }
        };
        let is_right = is_right && referee.log.is_settled(batch.lsn);
        ensure!(is_right, ArchiveIsPrefix, "{target:?} was taken to mean {batch:?}");
    }

    fn check_restored_page(&self, id: PageId, lsn: Lsn, page: &ledgerline_log::Page) {
        if let Some(complaint) = self.referee().log.fault_of_page(id, lsn, page) {
            violation!(ArchiveIsPrefix, "in the archive, {complaint}");
        }
        self.events.count("checked: restored pages");
    }

    async fn check_restored_group(&self, snapshot: &Snapshot, group: GroupId) -> Result<(), Error> {
        let (lsn, mut pages, mut given) = (snapshot.batch().lsn, snapshot.pages(group), Vec::new());
        while let Some((id, page)) = pages.next().await? {
            self.check_restored_page(id, lsn, &page);
            given.push(id);
        }
        let geometry = snapshot.geometry();
        let referee = self.referee();
        let written =
            referee.log.pages_written_by(lsn).filter(|&id| geometry.group_of(id) == group);
        ensure!(
            written.eq(given),
            ArchiveIsPrefix,
            "{group:?} at {lsn} has the wrong set of pages"
        );
        Ok(())
    }

    /// Checks every page of every group.
    pub async fn check_restore(&self, snapshot: &Snapshot) -> Result<(), Error> {
        let groups = self.recorded().expect("there is a volume").layout.groups.len() as u32;
        let checks = (0..groups).map(|group| self.check_restored_group(snapshot, GroupId(group)));
        futures::future::try_join_all(checks).await.map(drop)
    }

    /// Demands that the archive catches up, closes its gaps, collects what it does not need, and gives
    /// back the whole volume. The load must have been stopped, and the store be well.
    pub async fn demand_whole_archive(&self) {
        let Some(site) = &self.archive else { return };
        let deadline = self.sim.now() + PATIENCE;
        while let Some(complaint) = self.archive_shortfall().await {
            let status = self.archive_status();
            ensure!(self.sim.now() < deadline, ArchiveKeeps, "{complaint}; {status:?}");
            self.sim.sleep(Duration::from_secs(1)).await;
        }
        let mut rng = self.sim.rng();
        for _ in 0..LAST_RESTORES {
            match self.restore_somewhere(&mut rng).await {
                Err(Error::Missing(_)) if site.expires() => {}
                outcome => outcome.unwrap_or_else(|error| violation!(ArchiveKeeps, "{error}")),
            }
        }
    }

    async fn archive_shortfall(&self) -> Option<String> {
        let (site, head) = (self.site(), self.referee().log.head());
        if !self.archive_status().is_some_and(|it| it.archived == head && !it.has_open_gap) {
            return Some(format!("the writer does not call {head} archived"));
        }
        let (manifests, packs) = (site.count("/manifests/"), site.count("/packs/"));
        if manifests > MOST_MANIFESTS || packs > MOST_MANIFESTS * self.plan.storage_nodes() {
            return Some(format!("{manifests} manifests and {packs} packs are left"));
        }
        let restore = async {
            let catalog = self.catalog().await?;
            let snapshot = catalog.snapshot(Target::Latest).await?;
            if self.referee().log.head() == head {
                self.check_target(Target::Latest, &snapshot);
            }
            self.check_restore(&snapshot).await?;
            catalog.verify(&|_, _| {}).await.pop().map_or(Ok(()), Err)
        };
        restore.await.err().map(|error| error.to_string())
    }
}
