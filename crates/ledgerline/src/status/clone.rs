//! The status of a volume that shares pages with its parent.

use ledgerline_protocol::origin::Origin;
use ledgerline_region::ArchivedPages;
use serde::{Deserialize, Serialize};

use super::{DbReport, Health, Problem, Status};
use crate::config::archive::Moment;

/// What one database node knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    origin: Origin,
    /// Why its last read from the parent failed.
    problem: Option<String>,
}

impl Report {
    pub fn of(parent: &ArchivedPages) -> Self {
        Self { origin: parent.origin().clone(), problem: parent.problem() }
    }
}

#[derive(Clone, Serialize)]
pub struct Parent {
    pub url: String,
    pub volume: String,
    /// The parent's last batch that the clone has.
    pub lsn: String,
    pub time: Option<Moment>,
    /// The snapshot that keeps that batch.
    pub snapshot: String,
}

impl Parent {
    pub fn summary(&self) -> String {
        let moment = self.time.map_or_else(|| format!("LSN {}", self.lsn), |time| time.to_string());
        format!("of {} at {moment}, which snapshot {} keeps", self.url, self.snapshot)
    }
}

pub(super) fn describe<'a>(status: &mut Status, nodes: impl Iterator<Item = &'a DbReport>) {
    for node in nodes {
        let Some(Report { origin, problem }) = &node.parent else { continue };
        status.parent = origin.clone.as_ref().map(|sharing| Parent {
            url: origin.url.clone(),
            volume: origin.volume.clone(),
            lsn: origin.lsn.to_string(),
            time: sharing.time.map(Moment),
            snapshot: sharing.snapshot.clone(),
        });
        let Some(why) = problem else { continue };
        if status.health == Health::Healthy {
            status.health = Health::Degraded;
        }
        status.problems.push(Problem {
            what: format!("{} could not read from the clone's parent: {why}.", node.volume.name),
            remedy: "Pages that the clone has not changed are only there. See the clones guide."
                .to_owned(),
        });
    }
}
