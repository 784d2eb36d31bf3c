//! One picture from many reports, any of which may be missing or out of date.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::fleet::outlook;
use ledgerline_protocol::metadata::Registration;
use ledgerline_protocol::origin::Origin;
use ledgerline_volume::status::{FleetStatus, Role as VolumeRole, StorageState, StorageStatus};

use super::observation::{Observation, Records};
use super::render::{count, size};
use super::{
    DbReport, Event, Groups, Health, KEPT_SECONDS, NodeRole, NodeView, Second, SlowPart, Slowness,
    Status, Trouble, diagnose, sessions,
};
use crate::config::secrets::{DATABASE, SUPERUSER};
use crate::config::{Address, Cluster, Role};

const SHOWN_EVENTS: usize = 50;
const PROBES_ANSWERED: Duration = Duration::from_millis(300);

pub(super) fn status(
    cluster: &Cluster,
    mut seen: Vec<Observation>,
    records: Result<Records, String>,
    password: Option<&str>,
) -> Status {
    let is_stranger =
        |report: &mut super::Report| records.as_ref().is_ok_and(|it| it.disowns(report));
    let mut strangers = Vec::new();
    for it in &mut seen {
        let stranger = it.report.take_if(is_stranger).or(it.other_node.take_if(is_stranger));
        if stranger.is_some() {
            strangers.push(it.known.name.clone());
        }
        // No `dsn` may lead there, or a client would commit into the other cluster.
        if stranger.is_some() || it.other_home.is_some() {
            it.known.sql = None;
        }
    }
    // Placement goes by the zone that a node registered, whatever the file says now.
    for Observation { known, .. } in &mut seen {
        if let Some(entry) = records.as_ref().ok().and_then(|it| it.storage.get(&known.name)) {
            known.zone = Some(entry.zone.clone());
        }
    }
    // Shorter names first puts db-2 before db-10.
    seen.sort_by_key(|Observation { known, .. }| {
        let zone = known.zone.clone().filter(|_| known.role == Role::Storage);
        (known.role as u8, zone, known.name.len(), known.name.clone())
    });
    let databases: Vec<&DbReport> =
        seen.iter().filter_map(|it| it.report.as_ref()?.db.as_ref()).collect();
    let recorded = records.as_ref().ok().and_then(|records| records.volume.as_ref());
    let epochs = databases.iter().map(|db| db.volume.epoch).chain(recorded.map(|it| it.epoch));
    let epoch = epochs.max().unwrap_or_default();
    // A deposed writer may not know it yet.
    let leader = databases
        .iter()
        .copied()
        .find(|db| db.volume.role != VolumeRole::Replica && db.volume.epoch == epoch);
    let fleet = leader.and_then(|db| db.volume.fleet.as_ref());

    let nodes = views(&seen, leader, records.as_ref().ok(), password);
    let copies = copies(fleet, records.as_ref().ok(), &nodes);
    let mut by_copies = BTreeMap::new();
    copies.iter().for_each(|&copies| *by_copies.entry(copies).or_default() += 1);
    let total = if copies.is_empty() { cluster.groups.unwrap_or(0) as usize } else { copies.len() };

    let is_unlisted = seen.is_empty() && records.is_err();
    let is_stopped = |it: &Observation| it.is_local && it.pid.is_none();
    let may_be_writer =
        |it: &Observation| it.known.role == Role::Db && it.report.is_none() && !is_stopped(it);

    let archive = fleet.and_then(|fleet| fleet.archive.as_ref());
    let mut status = Status {
        health: Health::Unavailable,
        headline: String::new(),
        epoch: epoch.0.into(),
        // The writer may not yet have missed a node that we found gone.
        writable: leader.is_some_and(DbReport::leads)
            && fleet.is_none_or(|fleet| fleet.can_commit_with(&copies)),
        writable_is_known: leader.is_some() || !(is_unlisted || seen.iter().any(may_be_writer)),
        read_only: cluster.read_only,
        oldest_commit_ms: leader.map_or(0, |db| db.oldest_commit.as_millis() as u64),
        dsn: dsn(nodes.iter().filter_map(|node| node.sql.as_ref()), password)
            .map(|dsn| dsn + "?target_session_attrs=read-write"),
        gateway: cluster.gateway.as_ref().map(|gateway| {
            let [writer, replicas, http] = gateway.addresses();
            let dsn = |address| dsn([address].into_iter(), password).unwrap_or_default();
            let http = http.http_url(cluster.uses_tls() && !http.is_loopback());
            super::GatewayView { dsn: dsn(&writer), replicas_dsn: dsn(&replicas), http, pid: None }
        }),
        problems: Vec::new(),
        nodes,
        groups: Groups { total, by_copies, copies: Some(copies) },
        repair: leader.and_then(|db| db.repair.clone()),
        standbys: fleet.map(|fleet| fleet.standbys()).unwrap_or_default(),
        zone_and_node: fleet.map(|fleet| outlook::after_zone_and_node(&fleet.storage).into()),
        short_of_room: fleet.is_some_and(|fleet| fleet.short_of_room),
        archive: archive.map(Into::into),
        region: None,
        parent: None,
        events: events(&seen),
        stages: (databases.iter().map(|db| &db.stages).find(|stages| !stages.is_empty()))
            .cloned()
            .unwrap_or_default(),
        traffic: latest_traffic(databases.iter().flat_map(|db| db.traffic.clone()).collect()),
        blockers: sessions::blockers(&databases),
        statements: sessions::top_statements(&databases),
        tables: leader
            .and_then(|db| Some(db.overview.as_ref()?.tables.clone()))
            .unwrap_or_default(),
        other_home: seen.iter().find_map(|it| it.other_home.clone()),
        held_up_by: fleet.and_then(|fleet| Some(fleet.blockage.as_ref()?.reason)),
        old_metadata: None,
        disks: fleet.map(|fleet| fleet.storage.clone()),
    };
    if let Some(origin) = cluster.origin.as_ref().filter(|_| cluster.read_only) {
        return read_only(status, origin);
    }
    let blockage = match leader {
        Some(_) => fleet.filter(|fleet| !fleet.early).and_then(|fleet| fleet.blockage.as_ref()),
        None => databases.iter().find_map(|db| db.volume.blockage.as_ref()),
    };
    let registrations = records.iter().flat_map(|records| records.storage.values());
    let old_metadata = (databases.iter().map(|db| db.volume.old_metadata))
        .chain(registrations.filter(|it| it.disputed_loss().is_none()).map(|it| it.old_metadata))
        .find_map(|old| old);
    // A node's refusal stays in its registration until it starts again, which a dead one never does.
    let writer = leader.filter(|db| db.volume.role == VolumeRole::Writer);
    let cuts = recorded.map_or(0, |volume| volume.history.length());
    let standing = old_metadata.filter(|old| old.stored.cuts >= cuts);
    status.old_metadata = writer.map_or(standing, |db| db.volume.old_metadata);
    let is_local = !seen.is_empty() && seen.iter().all(|it| it.is_local);
    let findings = diagnose::Findings { leader, blockage, old_metadata, is_local };
    status.problems = diagnose::problems(&status, findings, records.as_ref());
    let reports = seen.iter().filter_map(|it| it.report.as_ref());
    status.problems.extend(diagnose::set_aside_disks(reports.clone()));
    status.problems.extend(status.blockers.iter().filter_map(sessions::stall));
    status.problems.extend(databases.iter().filter_map(|db| diagnose::sick_node(db)));
    status.problems.extend(diagnose::damaged_layers(reports.clone()));
    status.problems.extend(super::certificates::refused(reports.clone()));
    status.problems.extend(diagnose::crowded_disks(reports.clone(), &status.nodes));
    let write_error = databases.iter().find_map(|db| db.volume.metadata_write_error.as_deref());
    status.problems.extend(write_error.filter(|_| records.is_ok()).map(diagnose::read_only_store));
    status.problems.extend(diagnose::missing_store_members(&databases));
    status.problems.extend(databases.iter().find_map(|db| diagnose::uncompacted_store(db)));
    status.problems.extend(databases.iter().filter_map(|db| diagnose::full_connections(db)));
    if status.other_home.is_none() && status.nodes.iter().any(|node| node.pid.is_some()) {
        status.problems.extend(records.iter().flat_map(|it| diagnose::misplaced(cluster, it)));
    }
    status.problems.extend(fleet.and_then(|fleet| diagnose::namesakes(&fleet.storage)));
    let disks = fleet.map_or(&[][..], |fleet| &fleet.storage);
    status.problems.extend(records.iter().flat_map(|it| diagnose::applicants(it, disks)));
    let snapshots = databases.iter().filter_map(|db| db.volume.oldest_snapshot.as_ref());
    status.problems.extend(snapshots.filter_map(diagnose::old_snapshot));
    status.problems.extend(strangers.iter().map(|name| diagnose::stranger(name)));
    let mut of_archive = match archive {
        Some(_) if records.as_ref().is_ok_and(super::archive::is_partly_set) => {
            vec![super::archive::partly_set()]
        }
        _ => archive.map(super::archive::problems).unwrap_or_default(),
    };
    if archive.is_some() && of_archive.is_empty() {
        of_archive.extend(records.iter().flat_map(|it| super::archive::unshared(it, &seen)));
    }
    if !records.as_ref().is_ok_and(|it| super::archive::is_being_changed(it, &seen)) {
        status.problems.append(&mut of_archive);
    }
    if status.writable {
        status.health = if status.problems.is_empty() { Health::Healthy } else { Health::Degraded };
    }
    // A small cache costs only time, and a certificate works until its end, so the cluster still
    // counts as healthy.
    status.problems.extend(super::certificates::expiring(reports));
    status.problems.extend(databases.iter().filter_map(|db| diagnose::small_cache(db)));
    status.problems.append(&mut of_archive);
    status.headline = match is_unlisted {
        true => "no node could be asked".to_owned(),
        false => headline(&status),
    };
    super::clone::describe(&mut status, databases.iter().copied());
    let of_region = leader.into_iter().chain(databases).find_map(|db| db.region.as_ref());
    if let Some(region) = of_region {
        super::region::describe(&mut status, region);
    }
    status
}

/// Completes the status of a node on an archive, which has no writer, storage or metadata to miss.
fn read_only(mut status: Status, origin: &Origin) -> Status {
    status.headline = format!("read-only, on LSN {} of {}", origin.lsn, origin.url);
    let serving = status.nodes.iter().find(|node| node.trouble.is_none());
    status.health = if serving.is_some() { Health::Healthy } else { Health::Unavailable };
    status.dsn = status.nodes.first().and_then(|node| node.dsn.clone());
    status
}

fn views(
    seen: &[Observation],
    leader: Option<&DbReport>,
    records: Option<&Records>,
    password: Option<&str>,
) -> Vec<NodeView> {
    let mut disks = BTreeMap::<&str, Vec<&StorageStatus>>::new();
    for disk in leader.iter().flat_map(|db| &db.volume.fleet).flat_map(|fleet| &fleet.storage) {
        disks.entry(&disk.name).or_default().push(disk);
    }
    let view = |it: &Observation| {
        let mut view = NodeView::new(it, password);
        if let Some(db) = it.report.as_ref().and_then(|report| report.db.as_ref()) {
            view.describe_db(db, leader);
        }
        if let Some(disks) = disks.get(&*view.name) {
            view.describe_storage(disks, records.and_then(|it| it.storage.get(&view.name)));
        }
        if let Some(report) = it.report.as_ref().filter(|report| report.set_aside_disks > 0) {
            view.summary +=
                &format!(", {} set aside", count(report.set_aside_disks, "former disk"));
        }
        view
    };
    seen.iter().map(view).collect()
}

fn dsn<'a>(addresses: impl Iterator<Item = &'a Address>, password: Option<&str>) -> Option<String> {
    let hosts = addresses.map(Address::to_string).collect::<Vec<_>>().join(",");
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    let password =
        password.map(|text| format!(":{}", text.bytes().map(escape).collect::<String>()));
    let password = password.unwrap_or_default();
    (!hosts.is_empty()).then(|| format!("postgresql://{SUPERUSER}{password}@{hosts}/{DATABASE}"))
}

/// Counts the copies of each group. The leader knows which disks may vote, but may not yet have
/// noticed a node that we found gone.
fn copies(fleet: Option<&FleetStatus>, records: Option<&Records>, nodes: &[NodeView]) -> Vec<u8> {
    let up: BTreeSet<_> = nodes.iter().filter(|node| node.up).map(|node| &node.name).collect();
    let reached = records.and_then(|records| {
        let answering = records.storage.iter().filter(|(name, _)| up.contains(name));
        let answering: BTreeSet<_> = answering.map(|(_, entry)| entry.id).collect();
        let groups = records.volume.as_ref()?.layout.groups.iter();
        Some(groups.map(move |known_nodes| {
            known_nodes.iter().filter(|it| answering.contains(&it.voter.node)).count() as u8
        }))
    });
    let unnoticed = |disk: &StorageStatus| {
        let registered = records.and_then(|records| records.storage.get(&disk.name));
        disk.state == StorageState::Up
            && (!up.contains(&disk.name) || is_replaced(disk, registered))
    };
    match (fleet.filter(|fleet| !fleet.early), reached) {
        (Some(fleet), Some(reached)) if fleet.storage.iter().any(unnoticed) => {
            fleet.copies.iter().zip(reached).map(|(&heard, reached)| heard.min(reached)).collect()
        }
        (Some(fleet), _) => fleet.copies.clone(),
        (None, reached) => reached.into_iter().flatten().collect(),
    }
}

/// Whether another disk has started at this one's address. One that started elsewhere may be a twin.
fn is_replaced(disk: &StorageStatus, registered: Option<&Registration>) -> bool {
    registered.is_some_and(|entry| entry.id != disk.id && entry.address == disk.address)
}

fn events(seen: &[Observation]) -> Vec<Event> {
    // Storage nodes are many, and the writer already says what matters of them.
    let reports = seen.iter().filter_map(|it| it.report.as_ref());
    let notable = reports.flat_map(|report| {
        report.events.iter().filter(|event| event.warning || report.db.is_some())
    });
    // A warning that a whole fleet gives would push all else out, so it is shown once.
    let mut events = Vec::new();
    let mut alike = BTreeMap::<&str, (&Event, BTreeSet<&str>)>::new();
    for event in notable {
        if !event.warning {
            events.push(event.clone());
            continue;
        }
        let (latest, nodes) = alike.entry(&event.text).or_insert((event, BTreeSet::new()));
        *latest = event.max(latest);
        nodes.insert(&event.node);
    }
    events.extend(alike.into_values().map(|(latest, nodes)| match nodes.len() {
        1 => latest.clone(),
        many => Event { node: count(many, "node"), ..latest.clone() },
    }));
    latest_events(events)
}

fn latest_events(mut events: Vec<Event>) -> Vec<Event> {
    events.sort();
    events.dedup();
    events.split_off(events.len().saturating_sub(SHOWN_EVENTS))
}

/// Keeps the latest seconds of traffic, with one entry for each. Each second is told by whichever
/// node was the writer then.
fn latest_traffic(mut seconds: Vec<Second>) -> Vec<Second> {
    seconds.sort_by_key(|second| (second.unix, std::cmp::Reverse(second.commits)));
    seconds.dedup_by_key(|second| second.unix);
    seconds.split_off(seconds.len().saturating_sub(KEPT_SECONDS))
}

/// Carries the history of an earlier status over into `status`. A node's history dies with it, just
/// when it is most wanted, so a watcher keeps what it has seen.
pub(super) fn remember(status: &mut Status, mut earlier: Status) {
    earlier.events.append(&mut status.events);
    earlier.traffic.append(&mut status.traffic);
    status.events = latest_events(earlier.events);
    status.traffic = latest_traffic(earlier.traffic);
}

fn headline(status: &Status) -> String {
    let tally = |role, name| {
        let nodes = || status.nodes.iter().filter(move |node| node.role == role);
        let (up, all) = (nodes().filter(|node| node.up).count(), nodes().count());
        if up == all { count(all, name) } else { format!("{up} of {}", count(all, name)) }
    };
    format!(
        "{}, epoch {}, {}, {}, {}",
        status.writer().map_or("no writer".to_owned(), |writer| format!("writer {}", writer.name)),
        status.epoch,
        tally(NodeRole::Replica, "replica"),
        tally(NodeRole::Storage, "storage node"),
        count(status.groups.total, "group"),
    )
}

impl NodeView {
    fn new(Observation { known, report, pid, .. }: &Observation, password: Option<&str>) -> Self {
        let (trouble, summary) = match (report, pid) {
            (Some(_), _) => (None, "up"),
            (None, Some(_)) => (Some(Trouble::Silent), "not answering"),
            (None, None) => (Some(Trouble::Down), "down"),
        };
        Self {
            name: known.name.clone(),
            role: match known.role {
                Role::Db => NodeRole::Replica,
                Role::Storage => NodeRole::Storage,
                Role::Meta => NodeRole::Meta,
            },
            zone: known.zone.clone(),
            up: report.is_some(),
            pid: *pid,
            release: report.as_ref().map(|it| it.release.clone()),
            trouble,
            slowness: None,
            summary: summary.to_owned(),
            address: known.address.clone(),
            http: known.http.clone(),
            sql: known.sql.clone(),
            dsn: dsn(known.sql.iter(), password),
            lag_ms: None,
            warming: false,
            sign: None,
            data_dir: known.data.as_ref().map(|path| path.display().to_string()),
            segments: None,
            stored_bytes: None,
            draining: false,
        }
    }

    fn describe_db(&mut self, db: &DbReport, leader: Option<&DbReport>) {
        let holds_epoch = leader.is_some_and(|leader| leader.volume.name == self.name);
        let connections = count(db.connections as usize, "connection");
        let mut followers = leader.iter().flat_map(|leader| &leader.volume.replicas);
        let applied =
            followers.find(|replica| replica.name == self.name).map(|replica| replica.lag);
        // A replica's own figure is mostly the age of its last probe, until probes stop being answered.
        let lag = db.volume.lag.map(|own| applied.filter(|_| own < PROBES_ANSWERED).unwrap_or(own));
        self.warming = db.warming;
        self.lag_ms = lag.map(|lag| lag.as_millis() as u64);
        (self.trouble, self.summary) = match (holds_epoch, db.volume.role, self.lag_ms) {
            (true, VolumeRole::Writer, _) => {
                self.role = NodeRole::Writer;
                (None, format!("writer, {connections}"))
            }
            (true, ..) => {
                let step =
                    db.volume.fleet.as_ref().and_then(|fleet| fleet.recovery_step.as_deref());
                (Some(Trouble::Recovering), format!("taking over: {}", step.unwrap_or("claiming")))
            }
            (false, _, Some(lag)) if db.is_fresh_replica() => {
                let cache = if db.warming { ", warming its cache" } else { "" };
                (None, format!("replica, lag {lag} ms, {connections}{cache}"))
            }
            (false, _, Some(lag)) => {
                (Some(Trouble::Stale), format!("refusing reads, lag {lag} ms"))
            }
            (false, _, None) => match leader {
                Some(leader) => {
                    (Some(Trouble::Stale), format!("waiting for {}", leader.volume.name))
                }
                None => (Some(Trouble::Stale), "looking for the writer".to_owned()),
            },
        };
        // A replica learns from the metadata store who the writer is.
        let is_seeking_writer = !holds_epoch && lag.is_none();
        // Each of these explains more than that the node refuses reads.
        if let Some(failure) = &db.login_failure {
            self.trouble = Some(Trouble::RefusingLogins);
            self.summary = format!("logins fail: {failure}");
        } else if db.volume.storage_unreachable
            && db.volume.lag.is_some_and(|lag| lag < PROBES_ANSWERED)
        {
            self.trouble = Some(Trouble::NoStorage);
            self.summary = "refusing logins, reaches no storage".to_owned();
        } else if db.volume.metadata_unreachable && (self.trouble.is_none() || is_seeking_writer) {
            self.trouble = Some(Trouble::NoMetadata);
        }
        if let Some(sickness) = &db.volume.sickness {
            self.sign = Some(sickness.sign);
            self.trouble.get_or_insert(Trouble::Sick);
            self.summary += &format!("; {sickness}");
        }
    }

    /// A node has two disks on record while the segments of a lost one are being replaced.
    ///
    /// The writer takes a second to miss a process, so it may still speak of the one before `registered`.
    fn describe_storage(&mut self, disks: &[&StorageStatus], registered: Option<&Registration>) {
        let Some(disk) = disks.iter().min_by_key(|disk| disk.state == StorageState::DiskLost)
        else {
            return;
        };
        let is_gone = |disk: &StorageStatus| {
            disk.state == StorageState::DiskLost || is_replaced(disk, registered)
        };
        let lost = disks.iter().any(|disk| is_gone(disk) && disk.segments > 0);
        let restarted = registered.zip(disk.boot).is_some_and(|(entry, heard)| entry.boot > heard);
        self.segments = Some(disk.segments);
        self.stored_bytes = Some(disk.health.stored_bytes);
        self.draining = disk.draining;
        if !self.up {
            return;
        }
        let (trouble, note) = match disk.state {
            StorageState::DiskFull => (Some(Trouble::DiskFull), "disk full, "),
            _ if lost => (Some(Trouble::DiskLost), "data lost, "),
            StorageState::Away { .. } => (Some(Trouble::CutOff), "not heard by the writer, "),
            _ if restarted || disk.catching_up => (Some(Trouble::CatchingUp), ""),
            _ if disk.health.short_of_room => (Some(Trouble::NearlyFull), "disk nearly full, "),
            _ if disk.slow || disk.lateness.is_some() => (Some(Trouble::Slow), "slow, "),
            _ if disk.draining => (None, "draining, "),
            _ => (None, ""),
        };
        self.trouble = trouble;
        self.slowness = (trouble == Some(Trouble::Slow)).then(|| Slowness {
            part: if disk.is_disk_slow() { SlowPart::Disk } else { SlowPart::LinkOrCpu },
            delays_commits: disk.delays_commits(),
        });
        self.summary = format!("{note}{}, ", count(disk.segments as usize, "segment"));
        if disk.standbys > 0 {
            self.summary += &format!("{}, ", count(disk.standbys as usize, "standby"));
        }
        self.summary += &match (disk.learners, disk.segments_behind) {
            (0, 0) => format!(
                "{}, fsync {:.1} ms",
                size(disk.health.stored_bytes),
                f64::from(disk.health.fsync_micros) / 1e3
            ),
            (0, behind) => format!("{behind} catching up"),
            (arriving, _) => format!("{arriving} arriving"),
        };
        if let Some(lateness) = disk.lateness {
            let [takes, usual] = [lateness.takes, lateness.usual].map(|it| it.as_secs_f64() * 1e3);
            self.summary += &format!(", acknowledges in {takes:.1} ms (others in {usual:.1})");
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{BootNumber, NodeId};

    use super::super::Report;
    use super::super::observation::KnownNode;
    use super::*;

    fn disk() -> StorageStatus {
        StorageStatus {
            id: NodeId(1),
            name: "store-a1".to_owned(),
            zone: "a".to_owned(),
            address: String::new(),
            state: StorageState::Up,
            slow: false,
            lateness: None,
            draining: false,
            segments: 4,
            segments_behind: 0,
            catching_up: false,
            boot: Some(BootNumber(1)),
            learners: 0,
            standbys: 0,
            standbys_behind: 0,
            filled: 0,
            without_standby: 0,
            health: Default::default(),
        }
    }

    /// Of a node that answers, and has registered `id` and `boot`.
    fn trouble(disk: StorageStatus, id: u64, boot: u64) -> Option<Trouble> {
        describe(disk, id, boot).1.trouble
    }

    fn describe(disk: StorageStatus, id: u64, boot: u64) -> (Report, NodeView) {
        let (name, address) = (disk.name.clone(), Address::loopback(1));
        let registered = serde_json::json!({
            "id": id, "zone": "a", "address": "", "boot": boot, "condemned": [], "draining": false
        });
        let report = Report {
            name: name.clone(),
            pid: 1,
            release: String::new(),
            wire_version: 0,
            uptime: None,
            home: None,
            certificates: None,
            events: vec![],
            db: None,
            damaged_groups: 0,
            set_aside_disks: 0,
            disks_cluster: None,
            lacks_archive: false,
        };
        let role = Role::Storage;
        let known =
            KnownNode { name, role, zone: None, address, sql: None, http: None, data: None };
        let seen = Observation {
            known,
            report: Some(report),
            pid: None,
            is_local: true,
            other_home: None,
            other_node: None,
        };
        let mut view = NodeView::new(&seen, None);
        view.describe_storage(&[&disk], Some(&serde_json::from_value(registered).unwrap()));
        (seen.report.unwrap(), view)
    }

    #[test]
    fn files_that_are_set_aside_are_said_to_take_room_only_on_a_node_that_needs_room() {
        let is_told = |state, set_aside_disks| {
            let (report, view) = describe(StorageStatus { state, ..disk() }, 1, 1);
            let report = Report { set_aside_disks, ..report };
            diagnose::crowded_disks([&report].into_iter(), &[view]).is_some()
        };
        assert!(is_told(StorageState::DiskFull, 1) && is_told(StorageState::DiskLost, 1));
        assert!(!is_told(StorageState::DiskFull, 0) && !is_told(StorageState::Up, 1));
    }

    #[test]
    fn a_node_is_well_only_if_the_writer_knows_its_disk_and_boot_and_it_has_caught_up() {
        assert!(trouble(disk(), 1, 1).is_none());
        assert!(trouble(disk(), 2, 2) == Some(Trouble::DiskLost));
        assert!(trouble(disk(), 1, 2) == Some(Trouble::CatchingUp));
        let behind = StorageStatus { catching_up: true, ..disk() };
        assert!(trouble(behind, 1, 1) == Some(Trouble::CatchingUp));
    }

    #[test]
    fn a_late_node_is_blamed_on_its_disk_only_if_its_syncs_explain_the_delay() {
        use std::time::Duration;

        use ledgerline_protocol::status::Lateness;

        for (fsync_micros, echo_millis, part) in [
            (15_000, 1, SlowPart::Disk),
            (400, 24, SlowPart::LinkOrCpu),
            (15_000, 12, SlowPart::LinkOrCpu),
        ] {
            for delays_commits in [false, true] {
                let (takes, usual) = (Duration::from_millis(25), Duration::from_millis(1));
                let mut late = disk();
                let echo = Some(Duration::from_millis(echo_millis));
                late.lateness = Some(Lateness { takes, usual, echo, delays_commits });
                late.health.fsync_micros = fsync_micros;
                let view = describe(late, 1, 1).1;
                assert_eq!(view.slowness, Some(Slowness { part, delays_commits }));
                assert!(view.summary.ends_with("acknowledges in 25.0 ms (others in 1.0)"));
            }
        }
    }

    #[test]
    fn a_holder_that_has_only_just_begun_is_not_asked_how_many_copies_there_are() {
        let fleet = |early| FleetStatus {
            recovery_step: Some("fencing".to_owned()),
            durable: Default::default(),
            floor: Default::default(),
            relays: false,
            early,
            archive: None,
            copies: vec![0],
            storage: Vec::new(),
            blockage: None,
            headroom_bytes: 0,
            empty_groups: Vec::new(),
            short_of_room: false,
        };
        assert_eq!(copies(Some(&fleet(false)), None, &[]), [0]);
        assert!(copies(Some(&fleet(true)), None, &[]).is_empty());
    }
}
