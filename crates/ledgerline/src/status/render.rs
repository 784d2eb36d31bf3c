//! `ledgerline status` for people: one screen, whatever the size of the fleet.

use std::collections::BTreeMap;

use super::{Health, NodeRole, NodeView, Status, unix_ms};

/// A larger fleet gets a line for each zone; its troubled nodes are named among the problems.
const MAX_LISTED_STORAGE: usize = 18;
const SHOWN_EVENTS: usize = 5;

impl Status {
    pub fn render(&self, every_node: bool) -> String {
        let health = match self.health {
            Health::Healthy => "HEALTHY",
            Health::Degraded => "DEGRADED",
            Health::Unavailable => "UNAVAILABLE",
        };
        let problems = self.problems.iter().map(|it| format!("! {}\n  {}", it.what, it.remedy));
        let events =
            self.events[self.events.len().saturating_sub(SHOWN_EVENTS)..].iter().map(|event| {
                let age = span(unix_ms().saturating_sub(event.unix_ms) / 1000);
                [format!("{age} ago"), event.node.clone(), event.text.clone()]
            });
        let sections = [
            vec![format!("{health}  {}", self.headline)],
            problems.collect(),
            table(self.figures()),
            table(self.node_rows(every_node)),
            table(events.collect()),
        ];
        let sections =
            sections.iter().filter(|lines| !lines.is_empty()).map(|lines| lines.join("\n"));
        sections.collect::<Vec<_>>().join("\n\n")
    }

    fn figures(&self) -> Vec<[String; 2]> {
        let mut rows = Vec::new();
        if let Some(second) = self.traffic.last().filter(|_| self.writable) {
            let waits = second.p50_ms.zip(second.p99_ms);
            let waits = waits
                .map(|(p50, p99)| format!(", durable after {p50:.1} ms (p50), {p99:.1} ms (p99)"));
            rows.push([
                "commits".to_owned(),
                format!("{}/s{}", second.commits, waits.unwrap_or_default()),
            ]);
        }
        let by_copies = self.groups.by_copies.iter().rev();
        let groups: Vec<_> =
            by_copies.map(|(copies, groups)| format!("{groups} with {copies} copies")).collect();
        rows.extend((!groups.is_empty()).then(|| ["groups".to_owned(), groups.join(", ")]));
        rows.extend(self.repair.iter().map(|repair| ["repair".to_owned(), repair.summary.clone()]));
        rows.extend(self.region.iter().map(|it| ["region".to_owned(), it.summary.clone()]));
        rows.extend(self.parent.iter().map(|it| ["clone".to_owned(), it.summary()]));
        rows.extend(self.archive.iter().map(|it| ["backup".to_owned(), it.summary.clone()]));
        if self.standbys.total > 0 {
            let summary = format!("{} of {} ready", self.standbys.ready, self.standbys.total);
            rows.push(["standbys".to_owned(), summary]);
        }
        let outlook = self.zone_and_node.iter().filter(|_| self.writable);
        rows.extend(outlook.map(|outlook| ["outlook".to_owned(), outlook.summary.clone()]));
        rows
    }

    fn node_rows(&self, every_node: bool) -> Vec<[String; 4]> {
        let storage = self.nodes.iter().filter(|node| node.role == NodeRole::Storage).count();
        let mut zones = BTreeMap::<String, Vec<&NodeView>>::new();
        let mut rows = vec![["NODE", "ZONE", "ADDRESS", "STATE"].map(str::to_owned)];
        for node in &self.nodes {
            let zone = node.zone.clone().unwrap_or_else(|| "-".to_owned());
            if node.role == NodeRole::Storage && storage > MAX_LISTED_STORAGE && !every_node {
                zones.entry(zone).or_default().push(node);
            } else {
                let address = node.sql.as_ref().unwrap_or(&node.address).to_string();
                rows.push([node.name.clone(), zone, address, node.summary.clone()]);
            }
        }
        for (zone, nodes) in zones {
            let state = format!(
                "{} of {} up, {} segments, {}",
                nodes.iter().filter(|node| node.up).count(),
                nodes.len(),
                nodes.iter().filter_map(|node| node.segments).sum::<u32>(),
                size(nodes.iter().filter_map(|node| node.stored_bytes).sum()),
            );
            rows.push(["storage".to_owned(), zone, "(see --all)".to_owned(), state]);
        }
        rows
    }
}

fn table<const N: usize>(rows: Vec<[String; N]>) -> Vec<String> {
    let widths: [usize; N] =
        std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}

pub(super) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn size(bytes: u64) -> String {
    match bytes as f64 {
        bytes @ ..1e9 => format!("{:.0} MB", bytes / 1e6),
        bytes @ ..1e12 => format!("{:.1} GB", bytes / 1e9),
        bytes => format!("{:.2} TB", bytes / 1e12),
    }
}

pub fn span(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        _ => format!("{} h", seconds / 3600),
    }
}
