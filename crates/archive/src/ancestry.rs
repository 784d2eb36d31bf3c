//! A volume's pages as of one batch, together with those that it has inherited if it is a clone (R29).
//!
//! A clone stores only the pages that it has changed, and one that names its parent. So does its archive.
//! A page that reads as never written is therefore looked for in the parent, then in that one's, and so on.

use ledgerline_host::Host;
use ledgerline_log::clock::{CLOCK_PAGE, clock_change};
use ledgerline_log::page::{Cell, Change};
use ledgerline_log::{GroupId, Malformed, Page, PageId};
use ledgerline_protocol::codec;
use ledgerline_protocol::origin::Origin;

use crate::stored::Stored;
use crate::{Archive, Error, GroupPages, Location, Snapshot};

/// One of the engine's reserved pages. It is in a clone's first layer, and never in any log.
pub const PARENT_PAGE: PageId = PageId(10);
const KEY: &[u8] = b"parent";
/// Bounds the archives that one read may ask in turn.
pub const MOST_ANCESTORS: usize = 8;

/// Opens the store that an origin names, and reads its key.
pub type Locate<'a> = &'a (dyn Fn(&Origin) -> Result<Location, String> + Sync);

/// Returns the origin of the clone that has this page, or `None` if the volume is no clone.
pub fn parent_of(page: &Page) -> Result<Option<Origin>, Malformed> {
    page.check()?;
    if page.len() != 1 || page.cell(0).key != KEY {
        return Ok(None);
    }
    let origin = codec::read_tagged(page.cell(0).value);
    origin.map(Some).map_err(|_| Malformed("record of a clone's parent"))
}

/// Returns all the pages with which a clone's storage begins, in order. It fails if the origin is too long.
pub fn first_pages_of_clone(origin: &Origin) -> Result<Vec<(PageId, Page)>, Malformed> {
    let (mut value, mut record) = (Vec::new(), Vec::new());
    codec::write_tagged(&mut value, origin);
    Change(&mut record).format(0, 0);
    Change(&mut record).insert(0, [Cell::new(KEY, &value)].into_iter());
    // With the clock, the clone's own archive can date its first batch.
    let clock = origin.clone.as_ref().and_then(|it| it.time).map(clock_change);
    let changes = clock.map(|it| (CLOCK_PAGE, it)).into_iter().chain([(PARENT_PAGE, record)]);
    let page_of = |(id, change): (PageId, Vec<u8>)| {
        let mut page = Page::zeroed();
        page.apply(origin.lsn, &change).map(|()| (id, page))
    };
    changes.map(page_of).collect()
}

/// The volume, and then each of its ancestors.
pub struct Ancestry(Vec<(Origin, Snapshot)>);

impl Ancestry {
    pub async fn open(host: &Host, locate: Locate<'_>, origin: &Origin) -> Result<Self, Error> {
        let snapshot = open_batch(host, locate, origin).await?;
        Self::above(host, locate, origin.clone(), snapshot).await
    }

    /// Adds its ancestors to a volume that is open already.
    pub async fn above(
        host: &Host,
        locate: Locate<'_>,
        origin: Origin,
        snapshot: Snapshot,
    ) -> Result<Self, Error> {
        let mut generations = vec![(origin, snapshot)];
        while let Some((child, snapshot)) = generations.last()
            && let Some(parent) = parent_of(&snapshot.page(PARENT_PAGE).await?)
                .map_err(|why| Error::NotRestorable(format!("volume {}: {why}", child.volume)))?
        {
            let cannot = |why: String| {
                let (volume, url) = (&child.volume, &parent.url);
                Error::NotRestorable(format!("volume {volume} is a clone from {url}, and {why}"))
            };
            if generations.len() > MOST_ANCESTORS {
                return Err(cannot(format!("has more than {MOST_ANCESTORS} ancestors")));
            }
            let snapshot = match open_batch(host, locate, &parent).await {
                Err(error @ Error::Unavailable(_)) => return Err(error),
                outcome => outcome.map_err(|error| cannot(error.to_string()))?,
            };
            generations.push((parent, snapshot));
        }
        Ok(Self(generations))
    }

    pub fn generations(&self) -> &[(Origin, Snapshot)] {
        &self.0
    }

    fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.0.iter().map(|(_, snapshot)| snapshot)
    }

    /// Holds each generation's batch for as long as this is polled, since their snapshots may be dropped meanwhile.
    pub fn keep_holding(&self) -> impl Future<Output = ()> + use<> {
        let holding =
            futures::future::join_all(self.snapshots().cloned().map(Snapshot::keep_holding));
        async { _ = holding.await }
    }

    /// Fails if some generation's nodes would delete what a clone needs.
    pub async fn check_snapshots_are_kept(&self) -> Result<(), Error> {
        for snapshot in self.snapshots() {
            snapshot.archive().check_holds_are_kept().await?;
        }
        Ok(())
    }

    /// Keeps each generation's batch in its archive, so that a new clone outlives the clones that it is from.
    pub async fn keep_as(&self, name: &str, note: &str) -> Result<(), Error> {
        for snapshot in self.snapshots() {
            snapshot.keep_as(name, note).await?;
        }
        Ok(())
    }

    /// Fails if an archive is not there at all, as when its directory is not mounted.
    pub async fn check_present(&self) -> Result<(), Error> {
        for archive in self.snapshots().map(Snapshot::archive) {
            archive.0.objects.get(&archive.id().marker()).await?;
        }
        Ok(())
    }

    /// Returns the number of groups. No later group has a page.
    pub fn groups(&self) -> u32 {
        self.snapshots().map(Snapshot::groups).max().unwrap_or(0)
    }

    /// Returns about how much [`Self::pages`] will fetch for a group.
    pub fn bytes(&self, group: GroupId) -> u64 {
        self.snapshots().map(|snapshot| snapshot.bytes(group)).sum()
    }

    /// Returns a page. One that no generation has written is all zeros.
    pub async fn page(&self, id: PageId) -> Result<Page, Error> {
        let mut found = Vec::new();
        for snapshot in self.snapshots() {
            found.push(snapshot.stored(id).await?);
            if matches!(found.last(), Some(Stored::Whole(_))) {
                break;
            }
        }
        found.into_iter().try_rfold(Page::zeroed(), |start, stored| stored.over(start))
    }

    /// Returns the pages that the group would have if the volume were no clone.
    pub fn pages(&self, group: GroupId) -> WholePages {
        let scan = |snapshot: &Snapshot| Scan { pages: snapshot.pages(group), next: Next::Unread };
        WholePages(self.snapshots().map(scan).collect())
    }
}

async fn open_batch(host: &Host, locate: Locate<'_>, origin: &Origin) -> Result<Snapshot, Error> {
    let volume = origin.volume.parse();
    let volume = volume.map_err(|_| Error::NotRestorable("the origin names no volume".into()))?;
    let archive = Archive::open(host, &locate(origin).map_err(Error::Key)?, volume).await?;
    archive.snapshot_at(origin.lsn).await
}

/// A group's pages in order, each from the latest generation that has it.
pub struct WholePages(Vec<Scan>);

struct Scan {
    pages: GroupPages,
    next: Next,
}

enum Next {
    Unread,
    Page(PageId, Stored),
    End,
}

impl Next {
    fn id(&self) -> Option<PageId> {
        if let Self::Page(id, _) = self { Some(*id) } else { None }
    }
}

impl WholePages {
    pub async fn next(&mut self) -> Result<Option<(PageId, Page)>, Error> {
        for scan in &mut self.0 {
            while matches!(scan.next, Next::Unread) {
                scan.next = match scan.pages.next_stored().await? {
                    Some((PARENT_PAGE, Stored::Whole(page))) if parent_of(&page) != Ok(None) => {
                        Next::Unread
                    }
                    Some((id, page)) => Next::Page(id, page),
                    None => Next::End,
                };
            }
        }
        let Some(lowest) = self.0.iter().filter_map(|scan| scan.next.id()).min() else {
            return Ok(None);
        };
        let mut page = Page::zeroed();
        for scan in self.0.iter_mut().rev().filter(|scan| scan.next.id() == Some(lowest)) {
            if let Next::Page(_, stored) = std::mem::replace(&mut scan.next, Next::Unread) {
                page = stored.over(page)?;
            }
        }
        Ok(Some((lowest, page)))
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.0.iter().map(|scan| scan.pages.fetched_bytes()).sum()
    }
}
