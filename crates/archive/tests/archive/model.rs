//! Plays the leader and the archivers by hand, and keeps every page that it has written.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_archive::{Archive, Key, Location, Owner, PackWriter, Settings, Target, Tuning};
use ledgerline_host::Host;
use ledgerline_log::clock::{CLOCK_PAGE, clock_change};
use ledgerline_log::page::sample_change;
use ledgerline_log::port::Tails;
use ledgerline_log::{Epoch, GroupId, Lsn, Page, PageId, items};
use ledgerline_protocol::archiving::{Manifest, ManifestId, Stretch};
use ledgerline_protocol::{Geometry, History};
use ledgerline_simhost::{Bucket, Sim};

pub const GEOMETRY: Geometry = Geometry { stripe_groups: 2, group_pages: 1 << 20, is_clone: false };
pub const GROUPS: [GroupId; 2] = [GroupId(0), GroupId(1)];
pub const BATCHES_PER_ROUND: u64 = 5;
const CLUSTER: u64 = 0xc1;
const PAGES: u64 = 24;
const YEAR_MICROS: i64 = 365 * 24 * 3600 * 1_000_000;
/// Each page is emptied after so many of its records, which keeps it from filling up.
const RECORDS_PER_FORMAT: u64 = 40;

pub fn lsn(batch: u64) -> Lsn {
    Lsn(Lsn::first(Epoch(1)).0 + batch - 1)
}

/// Returns the time of a batch. They are a second apart, and long ago.
pub fn time(batch: u64) -> i64 {
    batch as i64 * 1_000_000
}

/// Returns a batch's records, in page order. The pinned samples were made from these.
fn records(batch: u64) -> impl Iterator<Item = (PageId, Vec<u8>)> {
    (0..PAGES).filter_map(move |page| {
        let period = 1 + page % 4;
        let change = match PageId(page) {
            CLOCK_PAGE => clock_change(time(batch)),
            _ if !batch.is_multiple_of(period) => return None,
            _ => {
                let afresh = batch / period % RECORDS_PER_FORMAT == 1;
                sample_change(afresh, format!("page {page} in batch {batch}").as_bytes())
            }
        };
        Some((PageId(page), change))
    })
}

pub fn pages_at(batch: u64, group: GroupId) -> BTreeMap<PageId, Page> {
    let mut pages = BTreeMap::new();
    for batch in 1..=batch {
        for (id, change) in records(batch).filter(|(id, _)| GEOMETRY.group_of(*id) == group) {
            pages.entry(id).or_insert_with(Page::zeroed).apply(lsn(batch), &change).unwrap();
        }
    }
    pages
}

pub struct Model {
    pub host: Host,
    pub bucket: Bucket,
    pub settings: Settings,
    /// The last batch that has been published, and its manifest.
    pub batch: u64,
    /// The batches that were logged by a writer whose clock was a year behind.
    pub misdated: Range<u64>,
    pub previous: Option<ManifestId>,
}

pub fn run(seed: u64, key: Option<Key>, script: impl AsyncFnOnce(&mut Model)) {
    let sim = Sim::new(seed);
    let (process, bucket) = (sim.machine("node").start(), sim.bucket());
    let location = Location { url: String::new(), store: Arc::new(bucket.clone()), key };
    let tuning = Tuning { block_bytes: 256, object_bytes: 2048, ..Tuning::tiny() };
    let settings = Settings {
        location,
        site: Default::default(),
        retention: Duration::from_secs(3600),
        tuning,
    };
    sim.run(script(&mut Model {
        host: process.host(),
        bucket,
        settings,
        batch: 0,
        misdated: 0..0,
        previous: None,
    }));
}

impl Model {
    pub fn owner(&self) -> Owner {
        Owner { cluster: CLUSTER, site: self.settings.site.id(), timeline: None, progress: None }
    }

    /// Makes the archive one in a directory, and initializes that.
    pub async fn use_directory(&mut self) {
        self.settings.location.url = "file:///archive".to_owned();
        self.settings.location.initialize(&self.host, CLUSTER).await.unwrap();
    }

    /// Opens the archive afresh, with nothing cached.
    pub async fn archive(&self) -> Archive {
        let (location, history) = (&self.settings.location, &History::default());
        Archive::resume(&self.host, location, (self.owner(), GEOMETRY), history).await.unwrap().0
    }

    /// Packs the next `batches`, and returns their manifest without publishing it.
    pub async fn pack(&self, batches: u64) -> Manifest {
        let (after, upto) = (self.batch, self.batch + batches);
        let mut pack = PackWriter::new(&self.archive().await, lsn(upto), self.settings.tuning);
        let mut tails = Tails::default();
        for group in GROUPS {
            let start = if after == 0 { Lsn::ZERO } else { lsn(after) };
            let mut part = pack.begin_part(Stretch { group, after: start, upto: lsn(upto) });
            let mut sorted = BTreeMap::new();
            for batch in after + 1..=upto {
                let own = records(batch).filter(|(page, _)| GEOMETRY.group_of(*page) == group);
                sorted.extend(own.map(|(page, it)| (items::Key { page, lsn: lsn(batch) }, it)));
            }
            let images = pages_at(upto, group);
            for (key, change) in sorted {
                let is_misdated = |batch: &u64| key.page == CLOCK_PAGE && key.lsn == lsn(*batch);
                let misdated = self.misdated.clone().find(is_misdated);
                let change = misdated.map_or(change, |it| clock_change(time(it) - YEAR_MICROS));
                part.add_record(key, &change);
                if key == (items::Key { page: PageId(0), lsn: lsn(upto) }) {
                    part.add_image(key.page, &images[&key.page]);
                }
                part.spill().await.unwrap();
            }
            pack.add_part(part).await.unwrap();
            tails.set(group, lsn(upto));
        }
        Manifest {
            id: ManifestId { lsn: lsn(upto), epoch: Epoch(1), round: upto },
            previous: self.previous,
            history: History::default(),
            time: time(upto),
            tails: tails.groups,
            parts: pack.finish().await.unwrap().0,
            skipped: Vec::new(),
        }
    }

    pub async fn rounds(&mut self, count: usize) {
        for _ in 0..count {
            let manifest = self.pack(BATCHES_PER_ROUND).await;
            self.archive().await.publish(&manifest).await.unwrap();
            (self.batch, self.previous) = (self.batch + BATCHES_PER_ROUND, Some(manifest.id));
        }
    }

    /// Makes the merges that are due, each so many times over, as rival archivers would.
    pub async fn merge(&self, times: usize) {
        let archive = self.archive().await;
        let manifests = archive.manifests().await.unwrap();
        for group in GROUPS {
            for merge in archive.layers(group, &manifests).await.unwrap().merges(&self.settings) {
                for _ in 0..times {
                    archive.merge(&merge, self.settings.tuning).await.unwrap();
                }
            }
        }
    }

    pub async fn write_bases(&self) {
        for group in GROUPS {
            let mut base =
                self.archive().await.begin_base(group, lsn(self.batch), self.settings.tuning);
            for (id, page) in pages_at(self.batch, group) {
                base.add_image(id, &page);
                base.spill().await.unwrap();
            }
            base.commit().await.unwrap();
        }
    }

    pub async fn collect(&self) {
        let catalog = self.archive().await.catalog().await.unwrap();
        catalog.collect(self.settings.retention).await.unwrap();
    }

    pub fn count(&self, part: &str) -> usize {
        self.bucket.with_objects(|all| all.keys().filter(|name| name.contains(part)).count())
    }

    /// Restores each of these batches by its time, and reads every page both ways.
    pub async fn check(&self, batches: impl IntoIterator<Item = u64>) {
        let catalog = self.archive().await.catalog().await.unwrap();
        assert_eq!(catalog.verify(&|_, _| {}).await, []);
        for batch in batches {
            let snapshot = catalog.snapshot(Target::Time(time(batch))).await.unwrap();
            assert_eq!(snapshot.batch().lsn, lsn(batch));
            for group in GROUPS {
                let mut stream = snapshot.pages(group);
                for (id, page) in pages_at(batch, group) {
                    assert!(snapshot.page(id).await.unwrap() == page, "{id:?} in batch {batch}");
                    assert!(stream.next().await.unwrap() == Some((id, page)), "{id:?} in {batch}");
                }
                assert!(stream.next().await.unwrap().is_none());
            }
        }
    }
}
