//! What `ledgerline status --json` says. Tests wait on it, and faults are aimed by it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::Deserialize;

/// The default is the status of a cluster about which nothing is known.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Status {
    pub health: String,
    pub epoch: u64,
    pub writable: bool,
    pub dsn: String,
    #[serde(default)]
    pub gateway: Option<Gateway>,
    pub nodes: Vec<Node>,
    pub groups: Groups,
    pub problems: Vec<serde_json::Value>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Gateway {
    pub dsn: String,
    pub replicas_dsn: String,
    pub http: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub zone: Option<String>,
    pub up: bool,
    pub pid: Option<i32>,
    pub trouble: Option<String>,
    pub address: String,
    pub http: String,
    pub dsn: Option<String>,
    pub data_dir: Option<PathBuf>,
    pub segments: Option<u32>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Groups {
    pub total: u32,
    pub by_copies: BTreeMap<String, u32>,
}

impl Status {
    /// Every node is up, every replica is fresh, and every group has six copies.
    pub fn is_healthy(&self) -> bool {
        self.health == "healthy"
    }

    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).expect("no such node")
    }

    /// The problems and their remedies, as one text in which to search.
    pub fn complaints(&self) -> String {
        serde_json::to_string(&self.problems).unwrap()
    }

    /// All that is wrong is that this node has set a disk aside, and that is reported as a possible loss.
    pub fn only_alarms_of_former_disk(&self, node: &str) -> bool {
        let alarm = format!(
            "COMMITS MAY HAVE BEEN LOST: a former disk's files may hold commits that the volume \
             lacks: {node}."
        );
        self.health == "degraded" && self.problems.len() == 1 && self.complaints().contains(&alarm)
    }

    pub fn with_role(&self, role: &str) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.role == role).collect()
    }

    pub fn writer(&self) -> &Node {
        self.with_role("writer").first().expect("there is no writer")
    }
}
