//! The changes in the fleet that an operator should hear of.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::status::{ArchiveStatus, FleetStatus, StorageState, StorageStatus};

/// An ordinary recovery is over sooner, and says nothing of what it waited for.
const QUIET_FOR: Duration = Duration::from_secs(1);
const REPEAT_EVERY: Duration = Duration::from_secs(10);

/// Remembers what was last reported, so that only changes are.
#[derive(Default)]
pub struct FleetEvents {
    conditions: BTreeMap<NodeId, &'static str>,
    learners: u32,
    standbys: u32,
    blocked: Option<Blocked>,
    archive_is_held_up: bool,
    archive_has_gap: bool,
}

struct Blocked {
    next_word: Instant,
    announced: bool,
}

impl FleetEvents {
    pub fn since_last(&mut self, now: Instant, fleet: &FleetStatus) -> Vec<String> {
        let mut events = self.node_events(fleet);
        let learners = fleet.storage.iter().map(|node| node.learners).sum();
        match (std::mem::replace(&mut self.learners, learners), learners) {
            (0, 1..) => events.push(format!("building {learners} new segments")),
            (1.., 0) => events.push("no more segments are being built".to_owned()),
            _ => {}
        }
        let standbys = fleet.standbys().total;
        match (std::mem::replace(&mut self.standbys, standbys), standbys) {
            (0, 1..) => events.push(format!("keeping {standbys} standbys")),
            (1.., 0) => events.push("no more standbys are kept".to_owned()),
            _ => {}
        }
        if let Some(blockage) = &fleet.blockage {
            let blocked = self
                .blocked
                .get_or_insert(Blocked { next_word: now + QUIET_FOR, announced: false });
            if now >= blocked.next_word {
                *blocked = Blocked { next_word: now + REPEAT_EVERY, announced: true };
                events.push(blockage.to_string());
            }
        } else if self.blocked.take().is_some_and(|blocked| blocked.announced) {
            events.push("every group has copies enough again".to_owned());
        }
        events.extend(fleet.archive.iter().flat_map(|archive| self.archive_events(archive)));
        events
    }

    fn archive_events(&mut self, archive: &ArchiveStatus) -> Vec<String> {
        let mut events = Vec::new();
        let was_held_up =
            std::mem::replace(&mut self.archive_is_held_up, archive.problem.is_some());
        match (was_held_up, &archive.problem) {
            (false, Some(problem)) => events.push(format!("archiving is held up: {problem}")),
            (true, None) => events.push("archiving goes on".to_owned()),
            _ => {}
        }
        let had_gap = std::mem::replace(&mut self.archive_has_gap, archive.has_open_gap);
        match (had_gap, archive.has_open_gap) {
            (false, true) => events.push("the archive needs new bases to be restorable".to_owned()),
            (true, false) => events.push("the archive has a new restorable window".to_owned()),
            _ => {}
        }
        events
    }

    /// Describes the changes in the nodes' conditions, with one line for each kind of change,
    /// however many nodes it befell.
    fn node_events(&mut self, fleet: &FleetStatus) -> Vec<String> {
        const WELL: &str = "well again";
        let condition = |node: &StorageStatus| match node.state {
            StorageState::Away { silent_for } if silent_for >= QUIET_FOR => "not answering",
            StorageState::DiskFull if node.is_out_of_room() => "out of disk space",
            StorageState::DiskFull => "failing to write",
            StorageState::DiskLost => "disk lost",
            _ if node.health.short_of_room => "nearly out of disk space",
            _ if node.draining => "being drained",
            _ if node.is_disk_slow() && node.delays_commits() => "slow to fsync, delaying commits",
            _ if node.delays_commits() => "slow to answer, delaying commits",
            _ if node.is_disk_slow() => "slow to fsync",
            _ if node.lateness.is_some() => "slow to answer",
            _ => WELL,
        };
        let mut changes: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
        let before = std::mem::take(&mut self.conditions);
        for node in &fleet.storage {
            if before.get(&node.id).copied().unwrap_or(WELL) != condition(node) {
                changes.entry(condition(node)).or_default().push(&node.name);
            }
            self.conditions.insert(node.id, condition(node));
        }
        let line = |(condition, names): (&str, Vec<&str>)| match names.len() {
            ..=6 => format!("{}: {condition}", names.join(", ")),
            many => format!("{} and {} more nodes: {condition}", names[0], many - 1),
        };
        changes.into_iter().map(line).collect()
    }
}
