//! A log kept whole in memory, from which any page can be rebuilt the slow way.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_log::page::{Cell, Change, sample_change};
use ledgerline_log::{BatchHeader, Epoch, GroupId, Lsn, Page, PageId, Record, Slice};
use ledgerline_protocol::message::Shipment;
use ledgerline_simhost::Rng;

pub const GROUPS: u32 = 4;
pub const PAGES: u64 = 96;
/// Changes in every batch.
pub const HOT_PAGE: PageId = PageId(0);

pub struct Model {
    rng: Rng,
    pub batches: Vec<Batch>,
    /// Each new cell gets a random key, in place of a random value.
    pub has_keys: bool,
    /// While this is set, the hot page's records fit only [`inherited_page`], which the log does not have.
    pub lacks_image: bool,
    next: Lsn,
    pages: BTreeMap<PageId, Page>,
}

pub struct Batch {
    pub shipment: Shipment,
    changes: BTreeMap<PageId, Vec<u8>>,
}

impl Batch {
    pub fn lsn(&self) -> Lsn {
        self.shipment.header.lsn
    }
}

pub fn groups() -> impl Iterator<Item = GroupId> {
    (0..GROUPS).map(GroupId)
}

pub fn group_of(page: PageId) -> GroupId {
    GroupId((page.0 % u64::from(GROUPS)) as u32)
}

/// What a clone's parent has for the hot page.
pub fn inherited_page() -> Page {
    let mut page = Page::zeroed();
    page.apply(Lsn(1), &sample_change(true, &[7; 4096])).unwrap();
    page
}

impl Model {
    pub fn new(rng: Rng) -> Self {
        Self {
            rng,
            batches: Vec::new(),
            has_keys: false,
            lacks_image: false,
            next: Lsn::ZERO,
            pages: BTreeMap::new(),
        }
    }

    pub fn head(&self) -> Lsn {
        self.batches.last().map_or(Lsn::ZERO, Batch::lsn)
    }

    fn upto(&self, lsn: Lsn) -> &[Batch] {
        &self.batches[..self.batches.partition_point(|batch| batch.lsn() <= lsn)]
    }

    /// The group's last slice at or before `lsn`.
    pub fn tail(&self, group: GroupId, lsn: Lsn) -> Lsn {
        let touches = |batch: &&Batch| batch.changes.keys().any(|&page| group_of(page) == group);
        self.upto(lsn).iter().rev().find(touches).map_or(Lsn::ZERO, Batch::lsn)
    }

    pub fn page(&self, id: PageId, lsn: Lsn) -> Page {
        self.page_from(Page::zeroed(), id, lsn)
    }

    pub fn page_from(&self, mut page: Page, id: PageId, lsn: Lsn) -> Page {
        for batch in self.upto(lsn) {
            if let Some(change) = batch.changes.get(&id) {
                page.apply(batch.lsn(), change).unwrap();
            }
        }
        page
    }

    pub fn changed(&self, group: GroupId, after: Lsn, upto: Lsn) -> Vec<PageId> {
        let batches = self.upto(upto).iter().filter(|batch| batch.lsn() > after);
        let pages = batches.flat_map(|batch| batch.changes.keys().copied());
        pages.filter(|&page| group_of(page) == group).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Drops what follows `cut`, and goes on in `epoch`.
    pub fn open(&mut self, epoch: Epoch, cut: Lsn) {
        self.batches.truncate(self.upto(cut).len());
        self.pages = (0..PAGES).map(|page| (PageId(page), self.page(PageId(page), cut))).collect();
        self.next = Lsn::first(epoch);
    }

    /// Each record adds a cell, so a page shows any that is lost, doubled or out of order.
    pub fn extend(&mut self) -> Shipment {
        let lsn = self.next;
        let mut changes = BTreeMap::new();
        let others = self.rng.below(4);
        let pages: BTreeSet<_> = (0..others).map(|_| PageId(self.rng.range(1..PAGES))).collect();
        for id in pages.into_iter().chain([HOT_PAGE]) {
            let page = self.pages.entry(id).or_insert_with(Page::zeroed);
            let payload = self.rng.next_u64().to_le_bytes();
            let mut change = sample_change(page.used() > 7000, &payload[self.rng.below(8)..]);
            if self.has_keys {
                // Some records also take the last key out again.
                let removes = page.used() <= 7000 && !page.is_empty() && self.rng.chance(0.2);
                Change(&mut change).remove(0..1 + usize::from(removes));
                Change(&mut change).insert(0, [Cell::new(&payload, &[])].into_iter());
            }
            if id == HOT_PAGE && self.lacks_image {
                let at = self.rng.below(4000);
                change.clear();
                Change(&mut change).splice(0, at..at + payload.len(), &payload);
                // The page is then so full that its next ordinary record formats it.
                page.apply(lsn, &sample_change(true, &[0; 7500])).unwrap();
            }
            page.apply(lsn, &change).unwrap();
            changes.insert(id, change);
        }
        self.push(changes)
    }

    /// Replaces one of three wide cells of the hot page, which must have had no other changes.
    pub fn rewrite_hot_page(&mut self) -> Shipment {
        let mut change = Vec::new();
        if self.batches.is_empty() {
            Change(&mut change).format(1, 0);
        }
        let value: Vec<_> = (0..200).flat_map(|_| self.rng.next_u64().to_le_bytes()).collect();
        Change(&mut change).put(&[self.rng.below(3) as u8], &value);
        self.pages.entry(HOT_PAGE).or_insert_with(Page::zeroed).apply(self.next, &change).unwrap();
        self.push(BTreeMap::from([(HOT_PAGE, change)]))
    }

    /// Gives a page 1,600 bytes that do not compress.
    pub fn fill(&mut self, page: PageId) -> Shipment {
        let mut change = Vec::new();
        Change(&mut change).format(1, 0);
        let value: Vec<_> = (0..200).flat_map(|_| self.rng.next_u64().to_le_bytes()).collect();
        Change(&mut change).put(&[0], &value);
        self.pages.entry(page).or_insert_with(Page::zeroed).apply(self.next, &change).unwrap();
        self.push(BTreeMap::from([(page, change)]))
    }

    /// Adds `added` random keys to a leaf, after taking out its first `removed`, as a split does.
    pub fn edit_leaf(&mut self, id: PageId, removed: usize, added: usize) -> Shipment {
        let (page, mut change) = (self.pages.entry(id).or_insert_with(Page::zeroed), Vec::new());
        if page.is_empty() {
            Change(&mut change).format(1, 0);
        }
        Change(&mut change).remove(0..removed);
        for _ in 0..added {
            Change(&mut change).put(&self.rng.next_u64().to_be_bytes(), &[0; 16]);
        }
        page.apply(self.next, &change).unwrap();
        self.push(BTreeMap::from([(id, change)]))
    }

    /// Empties the pages, as the writer does those of a dropped table.
    pub fn free(&mut self, pages: impl Iterator<Item = PageId>) -> Shipment {
        let mut change = Vec::new();
        Change(&mut change).format(0, 0);
        let changes: BTreeMap<_, _> = pages.map(|page| (page, change.clone())).collect();
        for &id in changes.keys() {
            self.pages.entry(id).or_insert_with(Page::zeroed).apply(self.next, &change).unwrap();
        }
        self.push(changes)
    }

    fn push(&mut self, changes: BTreeMap<PageId, Vec<u8>>) -> Shipment {
        let lsn = self.next;
        let (mut slices, mut count) = (Vec::new(), 0);
        for group in groups() {
            let mut records = Vec::new();
            for (&page, change) in changes.iter().filter(|(page, _)| group_of(**page) == group) {
                Record { page, change }.encode(&mut records);
            }
            if !records.is_empty() {
                Slice { group, previous: self.tail(group, lsn), records: &records }
                    .encode(lsn, &mut slices);
                count += 1;
            }
        }
        let header = BatchHeader { lsn, previous: self.head(), groups: count };
        let shipment = Shipment { header, slices: slices.into() };
        self.batches.push(Batch { shipment: shipment.clone(), changes });
        self.next = lsn.next();
        shipment
    }
}
