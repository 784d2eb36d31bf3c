//! The volume as of the end of one batch: any one page by ranged reads, or a group's pages in order.

use std::sync::Arc;

use futures::{StreamExt, stream};
use ledgerline_log::items::Key;
use ledgerline_log::{GroupId, Lsn, Page, PageId};
use ledgerline_protocol::Geometry;
use parking_lot::Mutex;

use crate::chain::{Kept, Link, RELISTINGS};
use crate::layer::Entry;
use crate::merge::Merged;
use crate::objects::REQUESTS_AT_ONCE;
use crate::stored::Stored;
use crate::{Archive, Batch, Catalog, Error};

#[derive(Clone)]
pub struct Snapshot {
    archive: Archive,
    batch: Batch,
    /// The layers of each group, oldest first.
    groups: Arc<[Mutex<Arc<[Link]>>]>,
}

impl Catalog {
    /// Returns the layers that give a group as of `lsn`, which must be in a window.
    pub(crate) fn links_at(&self, group: GroupId, lsn: Lsn) -> Vec<Link> {
        let Some(layers) = self.groups.get(group.index()) else { return Vec::new() };
        layers.links(layers.chain_at(lsn).expect("a window is within every group's chains"), lsn)
    }
}

impl Snapshot {
    pub(crate) fn new(catalog: &Catalog, batch: Batch) -> Self {
        let links = |group| catalog.links_at(GroupId(group), batch.lsn);
        Self::of_links(
            &catalog.archive,
            batch,
            (0..catalog.groups.len() as u32).map(links).collect(),
        )
    }

    pub(crate) fn of_links(archive: &Archive, batch: Batch, groups: Vec<Vec<Link>>) -> Self {
        let groups = groups.into_iter().map(|links| Mutex::new(links.into())).collect();
        Self { archive: archive.clone(), batch, groups }
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Returns, for each group, an LSN between which and the batch it had no slice.
    pub(crate) fn group_ends(&self) -> Vec<Lsn> {
        self.groups.iter().map(|links| end_of(&links.lock())).collect()
    }

    pub fn batch(&self) -> Batch {
        self.batch
    }

    pub fn geometry(&self) -> Geometry {
        self.archive.geometry()
    }

    /// Returns the number of groups. No later group has a page.
    pub fn groups(&self) -> u32 {
        self.groups.len() as u32
    }

    /// Returns about how much [`Self::pages`] will fetch for a group.
    pub fn bytes(&self, group: GroupId) -> u64 {
        self.links(group).iter().map(|link| link.layer.bytes).sum()
    }

    /// Returns a page. One that was never written is all zeros.
    pub async fn page(&self, page: PageId) -> Result<Page, Error> {
        self.stored(page).await?.over(Page::zeroed())
    }

    pub(crate) async fn stored(&self, page: PageId) -> Result<Stored, Error> {
        let group = self.archive.geometry().group_of(page);
        let mut relistings = 0;
        loop {
            let links = self.links(group);
            match read_page(&self.archive, &links, page, REQUESTS_AT_ONCE).await {
                Err(error) => self.relist(group, &links, error, &mut relistings).await?,
                found => return found,
            }
        }
    }

    /// Returns all the pages that the group has.
    pub fn pages(&self, group: GroupId) -> GroupPages {
        let snapshot = self.clone();
        GroupPages { snapshot, group, open: None, last: None, fetched_before: 0 }
    }

    fn links(&self, group: GroupId) -> Arc<[Link]> {
        self.groups.get(group.index()).map(|links| links.lock().clone()).unwrap_or_default()
    }

    /// Finds other layers for a group, after an object of `used` was missed. It returns the error if
    /// that was not the work of a merge.
    async fn relist(
        &self,
        group: GroupId,
        used: &[Link],
        error: Error,
        relistings: &mut usize,
    ) -> Result<(), Error> {
        *relistings += 1;
        if !matches!(error, Error::Missing(_)) || *relistings > RELISTINGS {
            return Err(error);
        }
        let is_as_used = |links: &[Link]| {
            links.iter().map(|it| it.layer.id).eq(used.iter().map(|it| it.layer.id))
        };
        if !is_as_used(&self.links(group)) {
            return Ok(());
        }
        let layers = self.archive.relist(group, Kept::Included).await?;
        // The group had no slice between the old layers' end and the batch, whatever is listed now.
        let lsn = end_of(used);
        let links = layers.chain_at(lsn).map(|chain| layers.links(chain, lsn));
        *self.groups[group.index()].lock() =
            links.filter(|it| !is_as_used(it)).ok_or(error)?.into();
        Ok(())
    }
}

fn end_of(links: &[Link]) -> Lsn {
    links.last().map_or(Lsn::ZERO, |link| link.upto)
}

/// Asks the layers for the page from the newest down, `at_once` at a time, until one has a base.
pub(crate) async fn read_page(
    archive: &Archive,
    links: &[Link],
    id: PageId,
    at_once: usize,
) -> Result<Stored, Error> {
    let mut searches = Vec::new();
    for link in links.iter().rev() {
        let search = link.layer.find(archive, link.after, Key { page: id, lsn: link.upto });
        searches.push(async move { (link, search.await) });
    }
    let mut searches = stream::iter(searches).buffered(at_once);
    let mut found: Vec<(&Link, Entry)> = Vec::new();
    while found.last().is_none_or(|(_, oldest)| !oldest.is_base())
        && let Some((link, entries)) = searches.next().await
    {
        found.extend(entries?.into_iter().map(|entry| (link, entry)));
    }
    let mut page = Stored::unwritten();
    for (link, entry) in found.into_iter().rev() {
        page.add(archive, &link.layer.object, entry)?;
    }
    Ok(page)
}

/// A group's pages in order. It computes as it goes, so each should have a thread to itself.
pub struct GroupPages {
    snapshot: Snapshot,
    group: GroupId,
    open: Option<Merged>,
    /// The last page that was given, after which a scan of other layers can go on.
    last: Option<PageId>,
    fetched_before: u64,
}

impl GroupPages {
    pub async fn next(&mut self) -> Result<Option<(PageId, Page)>, Error> {
        let Some((id, stored)) = self.next_stored().await? else { return Ok(None) };
        Ok(Some((id, stored.over(Page::zeroed())?)))
    }

    pub(crate) async fn next_stored(&mut self) -> Result<Option<(PageId, Stored)>, Error> {
        let mut relistings = 0;
        loop {
            let links = match &self.open {
                Some(merged) => merged.links.clone(),
                None => self.snapshot.links(self.group),
            };
            match self.advance(&links).await {
                Err(error) => {
                    self.fetched_before = self.fetched_bytes();
                    self.open = None;
                    self.snapshot.relist(self.group, &links, error, &mut relistings).await?;
                }
                found => return found,
            }
        }
    }

    async fn advance(&mut self, links: &Arc<[Link]>) -> Result<Option<(PageId, Stored)>, Error> {
        let merged = match &mut self.open {
            Some(merged) => merged,
            unopened => unopened.insert(Merged::open(&self.snapshot.archive, links.clone()).await?),
        };
        while let Some((id, page)) = merged.next_page().await? {
            if Some(id) > self.last {
                self.last = Some(id);
                return Ok(Some((id, page)));
            }
        }
        Ok(None)
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.fetched_before.max(self.open.as_ref().map_or(0, Merged::fetched_bytes))
    }
}
