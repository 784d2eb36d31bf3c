//! A new fleet is filled from an archive while its machines lose power and disks, and the store fails.
//!
//! The referee follows one volume from its start, so the new fleet has a world of its own, and what it
//! serves is held against pages that the referee has checked in the old one.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_archive::{Location, Target};
use ledgerline_host::{BoxFuture, Instant};
use ledgerline_log::port::{Compute, Log};
use ledgerline_log::{GroupId, Lsn, Page, PageId, ReadPoint, Record};
use ledgerline_meta::embedded;
use ledgerline_protocol::origin::Origin;
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::plan::{ArchivePlan, Plan};
use ledgerline_simhost::{BucketConditions, Machine, Sim};
use ledgerline_storage::{Limits, Origins, StartError};
use ledgerline_volume::origin::{self, Error, Stage};
use ledgerline_volume::{Creation, FanOut, Volume};
use parking_lot::Mutex;

use crate::stage::{MILLISECOND, SECOND, play_times};

const META: &str = "meta:1";
const SEEDS: u64 = 40;

/// An archive, a batch from its middle, and every page as of that batch.
struct Backup {
    objects: BTreeMap<String, Bytes>,
    location: Location,
    origin: Origin,
    pages: Vec<(PageId, Page)>,
}

fn back_up() -> Backup {
    let backup = RefCell::new(None);
    let archived = |plan: &mut Plan| (plan.groups, plan.archive) = (12, Some(ArchivePlan::LASTING));
    play_times(1, archived, async |stage| {
        let mut batches = Vec::new();
        for round in 0..60 {
            // The last group is left without a page.
            batches.push(stage.append((round * 9..round * 9 + 40).filter(|page| page % 12 != 11)));
            stage.wait(100 * MILLISECOND).await;
        }
        let last = stage.commit().await;
        let is_archived = || stage.archive_status().is_some_and(|it| it.archived >= last);
        stage.until("all is archived", is_archived).await;
        stage.power_off(&stage.all());

        let (lsn, location) = (batches[40], stage.site().location());
        let snapshot = stage.catalog().await.unwrap().snapshot(Target::Lsn(lsn)).await.unwrap();
        stage.check_restore(&snapshot).await.unwrap();
        let mut pages = Vec::new();
        for mut group in (0..snapshot.groups()).map(|group| snapshot.pages(GroupId(group))) {
            while let Some(page) = group.next().await.unwrap() {
                pages.push(page);
            }
        }
        let volumes = ledgerline_archive::volumes(&stage.bystander_host, &location).await.unwrap();
        let origin = Origin {
            url: location.url.clone(),
            key_file: None,
            volume: volumes[0].to_string(),
            asked: lsn.to_string(),
            lsn,
            groups: snapshot.groups(),
            geometry: stage.recorded().unwrap().layout.geometry,
            follows: false,
            clone: None,
        };
        let objects = stage.site().bucket.with_objects(|all| all.clone());
        backup.replace(Some(Backup { objects, location, origin, pages }));
    });
    backup.into_inner().unwrap()
}

#[derive(Debug)]
struct OneArchive(Location);

impl Origins for OneArchive {
    fn locate(&self, _: &Origin) -> Result<Location, String> {
        Ok(self.0.clone())
    }
}

/// Stands in for the engine, and only notes where the volume opens.
#[derive(Default)]
struct Opening {
    point: Mutex<Option<ReadPoint>>,
    first: Mutex<Option<Lsn>>,
}

impl Compute for Opening {
    fn skip(&self, to: ReadPoint, _: Option<&[PageId]>) {
        *self.point.lock() = Some(to);
    }
    fn lead(&self, _: Arc<dyn Log>, first: Lsn) {
        *self.first.lock() = Some(first);
    }
    fn follow(&self, _: ReadPoint, _: &[Record<'_>]) {}
    fn fresh(&self, _: Instant) {}
    fn durable(&self, _: ReadPoint) {}
    fn leased(&self, _: Instant) {}
    fn drain(&self) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
    fn retire(&self) -> Option<ReadPoint> {
        None
    }
    fn settle_last_reads(&self, _: bool) {}
    fn depose(&self) {}
}

fn boot(machine: &Machine, location: &Location) {
    let (process, name) = (machine.start(), machine.name());
    let (host, disk) = (process.host(), process.disk());
    if name == "meta" {
        return embedded::serve(&host, disk, META).unwrap();
    }
    let config = ledgerline_storage::Config {
        machine: Default::default(),
        name: name.to_owned(),
        zone: name[..1].to_owned(),
        listen: format!("{name}:1"),
        advertise: format!("{name}:1"),
        http_address: None,
        own_store: None,
        limits: Limits::tiny(),
        archive: None,
        origins: Some(Arc::new(OneArchive(location.clone()))),
    };
    let store = Arc::new(embedded::Client::new(&host, META));
    process.host().spawn(async move {
        match ledgerline_storage::start(host, disk, store, config).await {
            // The node's registration says so, which fails a restore.
            Err(StartError::OldMetadata(_)) => {}
            started => _ = started.unwrap(),
        }
    });
}

/// Starts a database node, which would make an empty volume as soon as it could.
fn start_database(machine: &Machine) -> (Volume, Arc<Opening>) {
    let host = machine.start().host();
    let config = ledgerline_volume::Config {
        name: "db".to_owned(),
        zone: "a".to_owned(),
        listen: "db:1".to_owned(),
        advertise: "db:1".to_owned(),
        sql_address: String::new(),
        http_address: None,
        last_resort: false,
        creation: Creation {
            groups: 3,
            stripe_groups: None,
            group_bytes: Some(1 << 30),
            storage_nodes: 6,
        },
        listed_storage: Vec::new(),
        fan_out: FanOut::Auto,
        repair: Default::default(),
        cache_bytes: usize::MAX,
        snapshot_log_bytes: u64::MAX,
        archive_share_of_room: 0.0,
        kept_cuts: ledgerline_protocol::history::KEPT_CUTS,
    };
    let volume = Volume::new(host.clone(), Arc::new(embedded::Client::new(&host, META)), config);
    let opening = Arc::new(Opening::default());
    volume.start(opening.clone()).unwrap();
    (volume, opening)
}

/// Gives one node its own way to the archive, which is closed for the first `outage`.
fn reach_archive(sim: &Sim, backup: &Backup, outage: Duration) -> Location {
    let bucket = sim.bucket();
    bucket.with_objects(|all| *all = backup.objects.clone());
    bucket.set_conditions(BucketConditions { down: true, ..FAIR_WEATHER });
    let (mended, outage) = (bucket.clone(), sim.sleep(outage));
    sim.spawn(async move {
        outage.await;
        mended.set_conditions(BucketConditions {
            fail_chance: 0.1,
            loss_chance: 0.01,
            ..FAIR_WEATHER
        });
    });
    Location { store: Arc::new(bucket), ..backup.location.clone() }
}

/// Returns whether the volume was recorded while some node had fetched nothing.
async fn restore_under_faults(sim: &Sim, backup: &Backup) -> bool {
    let mut rng = sim.rng();
    let names = ["a1", "a2", "a3", "b1", "b2", "c1", "c2"].map(str::to_owned);
    let mut nodes = names.each_ref().map(|name| {
        let outage =
            if rng.chance(0.5) { rng.duration(SECOND..100 * SECOND) } else { Duration::ZERO };
        (sim.machine(name), reach_archive(sim, backup, outage), outage)
    });
    let meta = (sim.machine("meta"), backup.location.clone(), Duration::ZERO);
    let host = sim.machine("operator").start().host();
    let store = embedded::Client::new(&host, META);
    boot(&meta.0, &meta.1);
    let (volume, opening) = start_database(&sim.machine("db"));
    while origin::begin(&store, &backup.origin).await.is_err() {}
    nodes.iter().for_each(|(machine, location, _)| boot(machine, location));

    // Most runs have a command that waits for no straggler.
    let (impatient, mut faults) = (rng.chance(0.75), 12);
    loop {
        assert!(sim.now() < 600 * SECOND, "the restore does not end");
        match origin::advance((&host, &store), (&backup.origin, &names), impatient, rng.next_u64())
            .await
        {
            Ok(Stage::Recorded) => break,
            Ok(_) | Err(Error::Meta(_)) => {}
            Err(error) => panic!("{error}"),
        }
        sim.sleep(rng.any_scale(2 * SECOND)).await;
        if faults > 0 {
            faults -= 1;
            let (victim, location, _) = if rng.chance(0.1) { &meta } else { rng.pick(&nodes) };
            victim.power_off();
            if victim.name() != "meta" && rng.chance(0.2) {
                victim.drive().wipe();
            }
            boot(victim, location);
        }
    }

    // Those that have fetched least come back first, so that recovery hears from them.
    nodes.iter().for_each(|(machine, ..)| machine.power_off());
    nodes.sort_by_key(|&(.., outage)| Reverse(outage));
    let had_stragglers = sim.now() < nodes[0].2;
    for (machine, location, _) in &nodes {
        boot(machine, location);
        sim.sleep(3 * SECOND).await;
    }
    while opening.first.lock().is_none() {
        assert!(sim.now() < 900 * SECOND, "the volume does not open");
        sim.sleep(100 * MILLISECOND).await;
    }
    let point = opening.point.lock().clone().unwrap();
    assert_eq!(point.lsn(), backup.origin.lsn);
    assert!(opening.first.lock().unwrap().epoch() > point.lsn().epoch());
    for (id, page) in &backup.pages {
        assert!(volume.pages().read(*id, point.clone()).await.unwrap() == *page, "{id:?}");
    }
    assert!(volume.pages().read(PageId(11), point).await.unwrap() == Page::zeroed());
    had_stragglers
}

/// The zone's nodes register, but never reach the archive, and then stay off.
#[test]
fn a_restore_that_goes_on_without_a_zone_opens_with_no_operators_word() {
    let (backup, sim) = (back_up(), Sim::new(0));
    sim.run(async {
        let names = ["a1", "a2", "b1", "b2", "c1", "c2"].map(str::to_owned);
        let host = sim.machine("operator").start().host();
        let store = embedded::Client::new(&host, META);
        boot(&sim.machine("meta"), &backup.location);
        let (_volume, opening) = start_database(&sim.machine("db"));
        while origin::begin(&store, &backup.origin).await.is_err() {}
        let machines = names.each_ref().map(|name| sim.machine(name));
        for machine in &machines {
            let outage =
                if machine.name().starts_with('c') { 900 * SECOND } else { Duration::ZERO };
            boot(machine, &reach_archive(&sim, &backup, outage));
        }
        sim.sleep(5 * SECOND).await;
        machines[4..].iter().for_each(Machine::power_off);
        while origin::advance((&host, &store), (&backup.origin, &names), true, 1).await
            != Ok(Stage::Recorded)
        {
            assert!(sim.now() < 300 * SECOND, "the restore does not end");
            sim.sleep(SECOND).await;
        }
        while opening.first.lock().is_none() {
            assert!(sim.now() < 600 * SECOND, "the volume does not open");
            sim.sleep(100 * MILLISECOND).await;
        }
        assert_eq!(opening.point.lock().clone().unwrap().lsn(), backup.origin.lsn);
    });
    sim.shut_down();
}

/// The guide's remedy for a store that has merely been used is to empty the folders.
#[test]
fn a_restore_tells_a_cluster_with_a_volume_from_nodes_that_started_too_soon() {
    let (backup, sim) = (back_up(), Sim::new(0));
    sim.run(async {
        let store = embedded::Client::new(&sim.machine("operator").start().host(), META);
        let machines = ["meta", "a1", "a2", "b1", "b2", "c1", "c2"].map(|name| sim.machine(name));
        let refusal = async || {
            sim.sleep(20 * SECOND).await;
            origin::begin(&store, &backup.origin).await.unwrap_err()
        };
        machines.iter().for_each(|machine| boot(machine, &backup.location));
        assert_eq!(refusal().await, Error::NotEmpty);

        let (copy, database) = (machines[0].drive().image(), sim.machine("db"));
        let _volume = start_database(&database);
        assert_eq!(refusal().await, Error::HasVolume);

        machines.iter().chain([&database]).for_each(Machine::power_off);
        machines[0].drive().restore(&copy);
        machines.iter().for_each(|machine| boot(machine, &backup.location));
        assert!(matches!(refusal().await, Error::OldMetadata(_)));
    });
    sim.shut_down();
}

#[test]
fn a_restore_that_is_hit_at_any_step_opens_on_exactly_its_batch() {
    let backup = back_up();
    let with_stragglers = (0..SEEDS).filter(|&seed| {
        println!("seed {seed}");
        let sim = Sim::new(seed);
        let had_stragglers = sim.run(restore_under_faults(&sim, &backup));
        sim.shut_down();
        had_stragglers
    });
    assert!(with_stragglers.count() > 0);
}

#[test]
fn metadata_from_any_step_of_a_restore_is_reported_as_old_once_the_volume_has_opened() {
    let backup = back_up();
    // Before the layout, while the nodes fetch, and when they have.
    for copied_after in [None, Some(SECOND), Some(100 * SECOND)] {
        let sim = Sim::new(0);
        sim.run(async {
            let names = ["a1", "a2", "b1", "b2", "c1", "c2"].map(str::to_owned);
            let host = sim.machine("operator").start().host();
            let store = embedded::Client::new(&host, META);
            let (meta, location) = (sim.machine("meta"), reach_archive(&sim, &backup, 9 * SECOND));
            let advance =
                async || origin::advance((&host, &store), (&backup.origin, &names), false, 1).await;
            boot(&meta, &location);
            while origin::begin(&store, &backup.origin).await.is_err() {}
            let machines = names.each_ref().map(|name| sim.machine(name));
            machines.iter().for_each(|machine| boot(machine, &location));
            sim.sleep(5 * SECOND).await;
            if let Some(time) = copied_after {
                advance().await.unwrap();
                sim.sleep(time).await;
            }
            let copy = meta.drive().image();
            let database = sim.machine("db");
            let (_volume, opening) = start_database(&database);
            while opening.first.lock().is_none() {
                assert!(sim.now() < 600 * SECOND, "the volume does not open");
                advance().await.unwrap();
                sim.sleep(SECOND).await;
            }
            sim.sleep(SECOND).await;

            machines.iter().chain([&meta, &database]).for_each(Machine::power_off);
            meta.drive().restore(&copy);
            machines.iter().chain([&meta]).for_each(|machine| boot(machine, &location));
            let (volume, _) = start_database(&database);
            sim.sleep(20 * SECOND).await;
            let refusal = advance().await.unwrap_err().to_string();
            assert!(refusal.contains("is an old copy"), "{refusal}");
            assert!(volume.status().old_metadata.is_some());
        });
        sim.shut_down();
    }
}

#[test]
fn a_restore_does_not_count_on_disks_that_were_emptied_after_they_had_finished() {
    let (backup, sim) = (back_up(), Sim::new(0));
    sim.run(async {
        let names = ["a1", "a2", "b1", "b2", "c1", "c2"].map(str::to_owned);
        let host = sim.machine("operator").start().host();
        let store = embedded::Client::new(&host, META);
        let advance = async || {
            origin::advance((&host, &store), (&backup.origin, &names), true, 1).await.unwrap()
        };
        boot(&sim.machine("meta"), &backup.location);
        while origin::begin(&store, &backup.origin).await.is_err() {}
        let machines = names.each_ref().map(|name| sim.machine(name));
        machines
            .iter()
            .for_each(|machine| boot(machine, &reach_archive(&sim, &backup, 9 * SECOND)));
        sim.sleep(5 * SECOND).await;
        advance().await;
        sim.sleep(100 * SECOND).await;
        machines.iter().for_each(Machine::power_off);
        machines[..4].iter().for_each(|machine| machine.drive().wipe());
        assert_ne!(advance().await, Stage::Recorded);

        machines.iter().for_each(|machine| boot(machine, &reach_archive(&sim, &backup, SECOND)));
        let (volume, opening) = start_database(&sim.machine("db"));
        while opening.first.lock().is_none() {
            assert!(sim.now() < 600 * SECOND, "the volume does not open");
            advance().await;
            sim.sleep(SECOND).await;
        }
        let point = opening.point.lock().clone().unwrap();
        for (id, page) in &backup.pages {
            assert!(volume.pages().read(*id, point.clone()).await.unwrap() == *page, "{id:?}");
        }
    });
    sim.shut_down();
}
