//! The changes in the fleet that an operator should hear of.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_protocol::NodeId;
use ledgerline_protocol::status::{FleetStatus, StorageState, StorageStatus};

/// An ordinary recovery is over sooner, and says nothing of what it waited for.
const QUIET_FOR: Duration = Duration::from_secs(1);
const REPEAT_EVERY: Duration = Duration::from_secs(10);

/// What was last said.
#[derive(Default)]
pub struct News {
    conditions: BTreeMap<NodeId, &'static str>,
    newcomers: u32,
    blocked: Option<Blocked>,
}

struct Blocked {
    next_word: Instant,
    announced: bool,
}

impl News {
    pub fn since_last(&mut self, now: Instant, fleet: &FleetStatus) -> Vec<String> {
        let mut news = self.node_news(fleet);
        let newcomers = fleet.storage.iter().map(|node| node.newcomers).sum();
        match (std::mem::replace(&mut self.newcomers, newcomers), newcomers) {
            (0, 1..) => news.push(format!("building {newcomers} new segments")),
            (1.., 0) => news.push("no more segments are being built".to_owned()),
            _ => {}
        }
        if let Some(blockage) = &fleet.blockage {
            let blocked = self
                .blocked
                .get_or_insert(Blocked { next_word: now + QUIET_FOR, announced: false });
            if now >= blocked.next_word {
                *blocked = Blocked { next_word: now + REPEAT_EVERY, announced: true };
                news.push(blockage.to_string());
            }
        } else if self.blocked.take().is_some_and(|blocked| blocked.announced) {
            news.push("every group has copies enough again".to_owned());
        }
        news
    }

    /// One line for each kind of change, however many nodes it befell.
    fn node_news(&mut self, fleet: &FleetStatus) -> Vec<String> {
        const WELL: &str = "well again";
        let condition = |node: &StorageStatus| match node.state {
            StorageState::Away { silent_for } if silent_for >= QUIET_FOR => "not answering",
            StorageState::DiskFull => "out of disk space",
            StorageState::DiskLost => "disk lost",
            _ if node.health.short_of_room => "nearly out of disk space",
            _ if node.draining => "being drained",
            _ if node.slow => "slow to fsync",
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
