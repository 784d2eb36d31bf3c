//! What is wrong, worst first, and what is being done about it. Nodes with the same trouble share
//! a line, so that a lost zone is one problem and not three hundred.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_log::Lsn;
use ledgerline_protocol::layout::{COPIES, READ_QUORUM, WRITE_QUORUM};
use ledgerline_protocol::metadata::{Registration, VolumeState};
use ledgerline_protocol::trust::rollback::{LostCommits, OldMetadata};
use ledgerline_volume::status::{
    Blockage, OldestSnapshot, Reason, Role, StorageState, StorageStatus,
};

use super::observation::Records;
use super::render::count;
use super::{DbReport, NodeRole, NodeView, Problem, Report, SlowPart, Slowness, Status, Trouble};
use crate::config::Cluster;

const NAMED_NODES: usize = 5;
/// Under load even a fresh snapshot has some log after it, which is not worth reporting.
const YOUNGEST_SNAPSHOT_SHOWN: Duration = Duration::from_secs(5);
/// A snapshot is shown once it holds back this much log, or a quarter of its limit if that is less.
const SHOWN_SNAPSHOT_BYTES: u64 = 256 << 20;

/// Holds what the nodes' reports say that [`Status`] does not show.
#[derive(Clone, Copy)]
pub(super) struct Findings<'a> {
    pub leader: Option<&'a DbReport>,
    pub blockage: Option<&'a Blockage>,
    pub old_metadata: Option<OldMetadata>,
    pub is_local: bool,
}

pub(super) fn problems(
    status: &Status,
    findings: Findings<'_>,
    records: Result<&Records, &String>,
) -> Vec<Problem> {
    if let Some(other) = &status.other_home {
        let remedy = "If this folder is a copy, see \"Copying a cluster\" in docs/operate/disks-and-machines.md.";
        return vec![problem(format!("The cluster in {other} runs at these addresses."), remedy)];
    }
    let is_anything_running = status.nodes.iter().any(|node| node.pid.is_some());
    if findings.is_local && !is_anything_running {
        return vec![problem("The cluster is stopped.", "`ledgerline up` starts it.")];
    }
    if let Err(error) = records
        && status.nodes.is_empty()
    {
        let what = "No node could be asked, since the metadata store lists them, so commits may be \
                    going on.";
        let remedy = "Bring the store back, or ask a node's own `/writer` or console meanwhile.";
        return vec![problem(format!("{what} {}", sentence(error)), remedy)];
    }
    if let Err(error) = records
        && !is_anything_running
    {
        let remedy = "If the cluster is running, check this machine's network and its secrets.";
        return vec![problem(format!("No node answers. {}", sentence(error)), remedy)];
    }
    let mut problems = Vec::from_iter(records.ok().and_then(|records| {
        let recorded = records.volume.as_ref().map_or(Lsn::ZERO, |it| it.durable.lsn);
        lost_commits(&records.storage, recorded)
    }));
    let reports_loss = |node: &NodeView| {
        records.ok().and_then(|it| it.storage.get(&node.name)?.unacknowledged_loss()).is_some()
    };
    problems.extend(records.ok().and_then(accepted_tear));
    if let Some(old) = findings.old_metadata {
        // Nothing will mend itself, so the usual explanations and their remedies would mislead.
        let remedy = "There can be no failover, repair or node start until an operator puts the \
                      current metadata back or empties the store. See \
                      OldMetadata in the runbook.";
        problems.push(problem(sentence(&old.to_string()), remedy));
        problems.extend(findings.leader.and_then(cannot_grow));
        return problems;
    }
    if !status.writable {
        problems.push(why_unwritable(status, findings, records.ok()));
    }
    if records.is_ok_and(|records| records.volume.is_none()) && status.epoch > 0 {
        let remedy = "A writer puts it back within seconds, or says in its log why it cannot. \
                      Until then there is no failover or repair. See MetadataLost in the runbook.";
        problems.push(problem("The metadata store has been emptied.", remedy));
    }
    if let Err(error) = records {
        let remedy = match status.writable {
            true if findings.leader.and_then(cannot_grow).is_some() => {
                "Restore it: the volume's growth, failover, repair and node starts wait for it."
            }
            true => "Commits and reads go on without it; failover, repair and node starts wait.",
            false => "Restore it: failover, repair and node starts wait for it.",
        };
        problems.push(problem(sentence(error), remedy));
    }
    if status.short_of_room {
        let remedy =
            "TRUNCATE and DROP still work, and a small DELETE may. See DiskFull in the runbook.";
        problems.push(problem("Inserts and updates are refused for lack of disk space.", remedy));
    }
    problems.extend(findings.leader.and_then(cannot_grow));
    problems.extend(short_groups(status));

    let mut alike = BTreeMap::<_, Vec<_>>::new();
    let is_unexplained = |node: &&NodeView| node.role != NodeRole::Meta && !reports_loss(node);
    for node in status.nodes.iter().filter(is_unexplained) {
        // Without a writer every replica is stale, which is not worth reporting.
        // Nor is it that a node cannot reach a store which we cannot reach either.
        let is_worth_reporting = |trouble: &Trouble| match trouble {
            Trouble::NoMetadata => records.is_ok(),
            // Each has a line of its own, with its sign.
            Trouble::Sick => false,
            _ => status.writable || *trouble < Trouble::Stale,
        };
        if let Some(trouble) = node.trouble.filter(is_worth_reporting) {
            alike.entry((trouble, node.role, node.slowness)).or_default().push(node);
        }
    }
    for ((trouble, role, slowness), nodes) in alike {
        let (state, remedy) = explain(trouble, role, slowness);
        problems.push(problem(format!("{state}: {}.", name_them(status, &nodes)), remedy));
    }
    problems
}

fn cannot_grow(leader: &DbReport) -> Option<Problem> {
    let is_full = leader.volume.fleet.as_ref()?.headroom_bytes == 0;
    (is_full && leader.volume.cannot_record()).then(|| {
        problem(
            "Inserts and updates are refused, as the volume cannot grow without the metadata store.",
            "They resume by themselves once it is back. See MetadataUnreachable in the runbook.",
        )
    })
}

pub(super) fn read_only_store(error: &str) -> Problem {
    problem(
        format!("The metadata store answers reads but takes no writes: {error}."),
        "Failover, repair and node starts wait for it. See MetadataUnreachable in the runbook.",
    )
}

/// Nodes that last started in another zone, or at another address, than the file gives them.
pub(super) fn misplaced(cluster: &Cluster, records: &Records) -> Option<Problem> {
    let listed = BTreeMap::from_iter(cluster.nodes.iter().map(|node| (&node.name, node)));
    let differences = records.known_nodes().into_iter().filter_map(|registered| {
        let (name, node) = listed.get_key_value(&registered.name)?;
        match (&registered.zone, &node.zone) {
            (Some(used), Some(listed)) if used != listed => {
                Some(format!("{name} is in zone {used}, not {listed}"))
            }
            _ => (registered.address != *node.advertised())
                .then(|| format!("{name} is at {}, not {}", registered.address, node.advertised())),
        }
    });
    let remedy = "Correct the file, or restart the node from it. A storage node changes zone only by \
                  being removed and added anew. If a copy of the node runs there, stop that first.";
    let differences = name_some(differences.collect())?;
    Some(problem(format!("Registered otherwise than the file says: {differences}."), remedy))
}

/// Names under which two disks answer the writer (R16). `disks` is sorted by name.
pub(super) fn namesakes(disks: &[StorageStatus]) -> Option<Problem> {
    let up = Vec::from_iter(disks.iter().filter(|disk| disk.state == StorageState::Up));
    let pairs =
        up.windows(2).filter(|it| it[0].name == it[1].name && it[0].address != it[1].address);
    let pairs =
        pairs.map(|it| format!("{} at {} and {}", it[0].name, it[0].address, it[1].address));
    let remedy = "The later one is given no segments. Stop one, and restart the other.";
    Some(problem(format!("Two nodes run under one name: {}.", name_some(pairs.collect())?), remedy))
}

/// Nodes that wait for their names on other machines (R16). One that was stopped leaves its application
/// behind, so none is shown while the name's owner is up.
pub(super) fn applicants(records: &Records, disks: &[StorageStatus]) -> Option<Problem> {
    let is_up = |name: &str| disks.iter().any(|it| it.name == name && it.state == StorageState::Up);
    let (names, places): (Vec<_>, Vec<_>) = (records.storage.iter())
        .filter_map(|(name, entry)| Some((name.as_str(), entry.waiting_applicant()?)))
        .filter(|(name, _)| !is_up(name))
        .map(|(name, applicant)| (name, format!("{name} at {}", applicant.address)))
        .unzip();
    Some(problem(
        format!("Started on another machine than its name belongs to: {}.", name_some(places)?),
        format!(
            "If that machine replaces the old one for good, run `ledgerline adopt {}`. If it is a \
             copy, stop it.",
            names.join(" ")
        ),
    ))
}

/// Such copies still vote, so they count among the six, but they cannot give every page.
pub(super) fn damaged_layers<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<Problem> {
    let nodes = reports.filter(|it| it.damaged_groups > 0);
    let nodes = nodes.map(|it| format!("{} on {}", count(it.damaged_groups, "group"), it.name));
    Some(problem(
        format!("Damaged copies await repair: {}.", name_some(nodes.collect())?),
        "They are fetched from other nodes, which may hold the only sound ones. Stop or replace no other node yet.",
    ))
}

/// Such a node may have no room for its repair, and never removes what could be the last copy of a commit.
pub(super) fn crowded_disks<'a>(
    reports: impl Iterator<Item = &'a Report>,
    nodes: &[NodeView],
) -> Option<Problem> {
    let needs_room = |node: &NodeView| {
        matches!(node.trouble, Some(Trouble::DiskFull | Trouble::NearlyFull | Trouble::DiskLost))
    };
    let crowded = reports.filter(|it| {
        it.set_aside_disks > 0 && nodes.iter().any(|node| node.name == it.name && needs_room(node))
    });
    let names = name_some(crowded.map(|it| it.name.clone()).collect())?;
    Some(problem(
        format!("A former disk's files take room that repair may need: {names}."),
        "If it stays short, move them to another disk. See \"A former disk is set aside\" in the runbook.",
    ))
}

/// A power cut can leave the same files as a loss does, and only an operator knows which it was.
pub(super) fn set_aside_disks<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<Problem> {
    let nodes = reports.filter(|it| it.set_aside_disks > 0);
    let names = name_some(nodes.map(|it| it.name.clone()).collect())?;
    Some(problem(
        format!(
            "COMMITS MAY HAVE BEEN LOST: a former disk's files may hold commits that the volume lacks: {names}."
        ),
        "Look at them if a copy was put back or `vouch` was used, or else delete them. See DiskSetAside in the runbook.",
    ))
}

/// The first few, unless there are none.
pub(super) fn name_some(mut all: Vec<String>) -> Option<String> {
    if all.len() > NAMED_NODES {
        let more = all.split_off(NAMED_NODES).len();
        all.push(format!("and {more} more"));
    }
    (!all.is_empty()).then(|| all.join("; "))
}

pub(super) fn old_snapshot(snapshot: &OldestSnapshot) -> Option<Problem> {
    let OldestSnapshot { node, age, held_bytes, limit_bytes, .. } = snapshot;
    if *age < YOUNGEST_SNAPSHOT_SHOWN || *held_bytes < SHOWN_SNAPSHOT_BYTES.min(limit_bytes / 4) {
        return None;
    }
    let (seconds, held_mb, limit_mb) = (age.as_secs(), held_bytes >> 20, limit_bytes >> 20);
    Some(problem(
        format!(
            "A snapshot on {node}, {seconds} s old, holds back {held_mb} MB of disk on every copy."
        ),
        format!("It is ended at {limit_mb} MB. `pg_stat_activity` on {node} shows whose it is."),
    ))
}

pub(super) fn stranger(name: &str) -> Problem {
    problem(
        format!("The node at {name}'s address belongs to another cluster."),
        "Restart it with this cluster's file, or give this cluster another machine.",
    )
}

pub(super) fn problem(what: impl Into<String>, remedy: impl Into<String>) -> Problem {
    Problem { what: what.into(), remedy: remedy.into() }
}

fn sentence(text: &str) -> String {
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).chain(['.']).collect()
}

/// `recorded` is the store's durable point.
fn lost_commits(storage: &BTreeMap<String, Registration>, recorded: Lsn) -> Option<Problem> {
    let losses: BTreeMap<&str, LostCommits> = (storage.iter())
        .filter_map(|(name, entry)| Some((name.as_str(), entry.unacknowledged_loss()?)))
        .collect();
    let worst = losses.values().max_by_key(|lost| lost.durable)?;
    // A node that has stopped cannot take its doubt back when the volume commits after the cut.
    let is_open = |lost: LostCommits| recorded.epoch() < lost.cut.epoch;
    if losses.keys().all(|&name| storage[name].disputed_loss().is_some_and(is_open)) {
        return Some(problem(
            format!("ACKNOWLEDGED COMMITS WERE LOST, unless the metadata is an old copy: {worst}."),
            "Too few storage nodes answer to show which. Start the others, or put the current \
             metadata back. See CommitsLost in the runbook.",
        ));
    }
    let names = Vec::from_iter(losses.keys().copied()).join(" ");
    Some(problem(
        format!("ACKNOWLEDGED COMMITS WERE LOST: {worst}."),
        format!(
            "The nodes that report it keep their disks as they are, and serve nothing. Follow \
             CommitsLost in the runbook, which ends with `ledgerline acknowledge-loss {names}`."
        ),
    ))
}

fn accepted_tear(records: &Records) -> Option<Problem> {
    let at = Registration::accepted_tear(records.storage.values())?.at;
    Some(problem(
        format!(
            "TRANSACTIONS MAY BE HALF APPLIED: an operator gave up part of the log up to {at}."
        ),
        "Dump what can be read, check it, and restore it into a new cluster. See \"A torn volume\" in docs/operate/disaster-recovery.md.",
    ))
}

fn mend_tear(at: Lsn, volume: Option<&VolumeState>) -> String {
    // A rebuild records the highest point that any one disk knew, and the rest may be whole without it.
    if volume.is_some_and(|it| it.rebuilt_from.is_some() && it.durable.lsn == at) {
        return format!(
            "If a disk that the metadata was rebuilt from has since been lost, the others may be \
             whole: rebuild it again, with that node in `--lost`. Only if none was, follow \"A torn \
             volume\" in docs/operate/disaster-recovery.md, which leads to `ledgerline accept-tear {at}`."
        );
    }
    format!(
        "Put the newer folders back. If there are none, follow \"A torn volume\" in docs/operate/disaster-recovery.md, \
         which leads to `ledgerline accept-tear {at}`."
    )
}

fn why_unwritable(status: &Status, findings: Findings<'_>, records: Option<&Records>) -> Problem {
    let databases = || status.nodes.iter().filter(|node| node.up && node.sql.is_some());
    // Several causes may hold at once. The first that does is the one reported.
    if let Some(blockage) = findings.blockage {
        let remedy = match blockage.reason {
            Reason::UnwitnessedMetadata => {
                "Start every storage node first. See RecoveryWaiting in the runbook."
            }
            Reason::GrowthNotRecorded => "It resumes by itself once the store answers.",
            Reason::AppliedCommitsMissing => {
                "It resumes if such a copy returns. Otherwise see RecoveryWaiting in the runbook."
            }
            Reason::DoubtfulDisks | Reason::OldDisks => {
                "It resumes if enough of them return with their disks. If a disk is dead, `ledgerline \
                 declare-lost NAME` can be enough if it is the only one. Otherwise it needs an operator: see \
                 RecoveryWaiting in the runbook."
            }
            Reason::FormerVotersMissing if !blockage.is_progressing => {
                "The silent nodes could be running on with a copy of the metadata, so new nodes alone do \
                 not help. See CommitsStalled in the runbook."
            }
            Reason::Torn(tear) => &mend_tear(tear.at, records.and_then(|it| it.volume.as_ref())),
            Reason::ArchiveAhead(end) => &format!(
                "Put the newer folders and metadata back, or make a new cluster from the archive with \
                 `ledgerline restore`. To go on WITHOUT those commits, run `ledgerline \
                 overrule-archive {}`.",
                end.lsn
            ),
            Reason::ArchiveSilent => "It goes on by itself once the store answers.",
            Reason::ArchiveUnknown(cut) => &format!(
                "Mount its folder on the storage machines, or mend their access to the store, and it \
                 goes on by itself. If it is a mounted directory that is new, or that an earlier release \
                 wrote, run `ledgerline init-archive`. To go on WITHOUT any later commits that the \
                 archive has, run `ledgerline overrule-archive {cut}`."
            ),
            _ => "It resumes by itself once they have enough copies.",
        };
        problem(sentence(&blockage.to_string()), remedy)
    } else if databases().next().is_none() {
        let remedy = if records.is_none() {
            "Start one. It takes over once the metadata store answers."
        } else if status.groups.by_copies.range(..READ_QUORUM as u8).next().is_some() {
            "Start one, and bring storage nodes back: it waits for three copies of every group."
        } else {
            "Start one, and it will take over."
        };
        problem("No database node answers.", remedy)
    } else if let Some(node) = databases().find(|node| node.trouble == Some(Trouble::Recovering)) {
        problem("There is no writer.", format!("{} is {}.", node.name, node.summary))
    } else if status.groups.by_copies.range(..WRITE_QUORUM as u8).next().is_some() {
        problem(
            "Some groups have fewer than four copies.",
            "Commits wait until nodes return, or repair makes a fourth.",
        )
    } else if let Some(writer) = findings.leader.filter(|leader| leader.is_stalled()) {
        let (name, seconds) = (&writer.volume.name, writer.oldest_commit.as_secs());
        let remedy = "Storage is not the cause. Look for a very large transaction; `ledgerline \
                      switchover` ends it. See CommitsStalled in the runbook.";
        problem(format!("A commit has waited {seconds} s inside {name}."), remedy)
    } else if let Some(writer) = findings.leader.filter(|it| it.login_failure.is_some()) {
        let what = format!("The writer, {}, does not let clients in.", writer.volume.name);
        problem(what, "`ledgerline switchover` replaces it.")
    } else if let Some(writer) = status.writer() {
        let remedy =
            "It serves again once four copies of a group answer, or else a replica takes over.";
        problem(format!("{} cannot confirm that it is still the writer.", writer.name), remedy)
    } else if records.is_some_and(|records| records.volume.is_none()) {
        let remedy = "A new one is made once all storage nodes have started, two or more in each of \
                      three zones. If there was one, use `ledgerline rebuild-metadata`.";
        problem("The metadata store holds no volume.", remedy)
    } else {
        problem("There is no writer.", "A replica takes over once it can claim the epoch.")
    }
}

fn short_groups(status: &Status) -> Option<Problem> {
    let short = || status.groups.by_copies.range(..COPIES as u8);
    let (&fewest, _) = short().next()?;
    let parts: Vec<_> = short()
        .map(|(copies, &groups)| format!("{} with {copies}", count(groups, "group")))
        .collect();
    let remedy = match &status.repair {
        Some(repair) => format!("Repairing: {}.", repair.summary),
        None if status.writer().is_none() => "Repair waits for a node to take over.".to_owned(),
        None if usize::from(fewest) < WRITE_QUORUM => {
            "Those under four are rebuilt first, where their zone has room.".to_owned()
        }
        None if usize::from(fewest) == WRITE_QUORUM => {
            "One more loss there stops commits until repair.".to_owned()
        }
        None => "Commits need four.".to_owned(),
    };
    Some(problem(format!("Short of six copies: {}.", parts.join(", ")), remedy))
}

fn explain_slowness(slowness: Option<Slowness>) -> (&'static str, &'static str) {
    let delays = "Commits wait for it until its seats have moved to a prompt node of its zone. \
                  See SlowVoters in the runbook.";
    match slowness.map(|slowness| (slowness.part, slowness.delays_commits)) {
        Some((SlowPart::Disk, true)) => ("Slow disk", delays),
        Some((SlowPart::LinkOrCpu, true)) => ("Slow link or CPU", delays),
        Some((SlowPart::LinkOrCpu, false)) => ("Slow link or CPU", "Commits do not wait for it."),
        Some((SlowPart::Disk, false)) | None => {
            ("Slow disk", "Commits do not wait for it. It is drained if its syncs stay over 20 ms.")
        }
    }
}

fn explain(
    trouble: Trouble,
    role: NodeRole,
    slowness: Option<Slowness>,
) -> (&'static str, &'static str) {
    let rebuilt =
        "Caught up on return, or rebuilt on other nodes of the zone after a grace period.";
    let rejoins = "A database node rejoins as a replica, with nothing to copy.";
    match (trouble, role) {
        (Trouble::Down, NodeRole::Storage) => ("Storage down", rebuilt),
        (Trouble::Silent, NodeRole::Storage) => ("Storage running but not answering", rebuilt),
        (Trouble::Down, _) => ("Database down", rejoins),
        (Trouble::Silent, _) => ("Database running but not answering", rejoins),
        (Trouble::CutOff, _) => ("Not heard by the writer", rebuilt),
        (Trouble::DiskFull, _) => {
            ("Disk full", "It acknowledges nothing until space is freed, then catches up.")
        }
        (Trouble::NearlyFull, _) => {
            ("Disk nearly full", "Grow it, add storage nodes to its zone, or drop some data.")
        }
        (Trouble::DiskLost, _) => {
            ("Disk found empty, old or damaged", "Its segments are being rebuilt from peers.")
        }
        (Trouble::CatchingUp, _) => {
            ("Catching up", "Some commits have fewer than six copies. Stop no other node yet.")
        }
        (Trouble::Slow, _) => explain_slowness(slowness),
        (Trouble::RefusingLogins, _) => {
            ("Logins fail", "The node's line says why. See LoginsFailing in the runbook.")
        }
        (Trouble::NoStorage, _) => {
            ("Cannot reach storage", "It sends new clients to the next host until it can.")
        }
        (Trouble::NoMetadata, _) => (
            "Cannot reach the metadata store",
            "A replica can neither take over nor find a new writer. A writer repairs nothing, and \
             hands over if it can.",
        ),
        (Trouble::Sick, _) => ("On a sick machine", "See NodeSick in the runbook."),
        (Trouble::Stale, _) => {
            ("Refusing reads", "A replica serves again once it is within 1 s of the writer.")
        }
        (Trouble::Recovering, _) => {
            ("Taking over", "It opens once every group has been fenced and copied.")
        }
    }
}

/// Whole zones by their names, and a few of the remaining nodes.
fn name_them(status: &Status, nodes: &[&NodeView]) -> String {
    let mut by_zone = BTreeMap::<_, Vec<_>>::new();
    nodes.iter().for_each(|node| by_zone.entry(&node.zone).or_default().push(*node));
    let (mut names, mut singles) = (Vec::new(), Vec::new());
    for (zone, nodes) in by_zone {
        let all = status
            .nodes
            .iter()
            .filter(|it| it.zone == *zone && it.role == NodeRole::Storage)
            .count();
        match zone {
            Some(zone) if nodes[0].role == NodeRole::Storage && nodes.len() == all => {
                names.push(format!("all of zone {zone} ({})", count(all, "node")));
            }
            _ => singles.extend(nodes.iter().map(|node| node.name.clone())),
        }
    }
    let more = singles.len().saturating_sub(NAMED_NODES);
    names.extend(singles.into_iter().take(NAMED_NODES));
    names.join(", ") + &if more > 0 { format!(" and {more} more") } else { String::new() }
}

pub(super) fn missing_store_members(databases: &[&DbReport]) -> Option<Problem> {
    let mut askers = BTreeMap::<&str, Vec<&str>>::new();
    for db in databases {
        for member in &db.missing_store_members {
            askers.entry(member).or_default().push(&db.volume.name);
        }
    }
    let members =
        askers.iter().map(|(member, names)| format!("{member}, asked by {}", names.join(", ")));
    Some(problem(
        format!("A member of etcd does not answer: {}.", name_some(members.collect())?),
        "Without most of them nothing can fail over. See MetadataMemberMissing in the runbook.",
    ))
}

pub(super) fn uncompacted_store(db: &DbReport) -> Option<Problem> {
    let error = db.compaction_error.as_ref()?;
    let what =
        format!("etcd is not being compacted ({error}). Once it is full, nothing can fail over.");
    Some(problem(what, "Turn its own compaction on. See MetadataFilling in the runbook."))
}

pub(super) fn sick_node(db: &DbReport) -> Option<Problem> {
    let what = format!("{} is {}.", db.volume.name, db.volume.sickness.as_ref()?);
    let remedy = match db.volume.role {
        Role::Replica => {
            "Load balancers send it no reads until it is well. See NodeSick in the runbook."
        }
        _ => {
            "It hands over as soon as a better replica can take over. See NodeSick in the runbook."
        }
    };
    Some(problem(what, remedy))
}

pub(super) fn small_cache(db: &DbReport) -> Option<Problem> {
    let (name, misses) = (&db.volume.name, db.inner_page_misses?);
    let what = format!(
        "{name} is slowed by a cache that is too small: it reads {misses} inner pages a second."
    );
    Some(problem(what, "Give it more memory, or raise cache_mb."))
}

pub(super) fn full_connections(db: &DbReport) -> Option<Problem> {
    let limit = db.connection_limit.filter(|&limit| db.connections >= limit)?;
    let what =
        format!("{} refuses new clients: its {limit} connections are in use.", db.volume.name);
    Some(problem(what, "End some sessions, or use a pool. See ConnectionsFull in the runbook."))
}

#[cfg(test)]
mod tests {
    use ledgerline_log::Epoch;
    use ledgerline_protocol::history::Cut;

    use super::*;

    #[test]
    fn a_loss_is_no_longer_in_doubt_once_a_commit_is_recorded_after_its_cut() {
        let entry = serde_json::json!({
            "id": 1, "zone": "a", "address": "", "boot": 1, "condemned": [], "draining": false
        });
        let mut entry: Registration = serde_json::from_value(entry).unwrap();
        let lsn = |text: &str| text.parse::<Lsn>().unwrap();
        let cut = Cut { epoch: Epoch(2), at: lsn("1/5"), ..Cut::default() };
        entry.lost_commits =
            Some(LostCommits { disk: entry.id, durable: lsn("3/2"), cut, acknowledged: false });
        entry.old_metadata =
            Some(OldMetadata { stored: Default::default(), seen: Default::default() });
        let storage = BTreeMap::from([("a1".to_owned(), entry)]);
        for (recorded, is_in_doubt) in [("1/5", true), ("2/1", false)] {
            let what = lost_commits(&storage, lsn(recorded)).unwrap().what;
            assert_eq!(what.contains("unless the metadata is an old copy"), is_in_doubt);
        }
    }
}
