//! The state of continuous backup, as `status` and the console show it.

use std::time::Duration;

use ledgerline_protocol::archiving::{choose_archive, has_every_group};
use ledgerline_protocol::metadata::VolumeState;
use ledgerline_protocol::status::ArchiveStatus;
use serde::Serialize;

use super::observation::{Observation, Records};
use super::render::{count, size, span};
use super::{Problem, unix_ms};

/// The archive is meant to stay within this much of the last commit.
const MOST_LAG: Duration = Duration::from_secs(5);
/// A rolling restart has been abandoned once no storage node has started for this long.
const LONGEST_RESTART_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone, Serialize)]
pub struct Archive {
    /// The last batch that is in the archive.
    pub lsn: String,
    /// Commits that were acknowledged within this time may not be in it.
    pub lag_ms: u64,
    /// If not, the lag may be far greater than `lag_ms`.
    pub lag_is_known: bool,
    /// That batch cannot be restored until some groups have new bases.
    pub open_gap: bool,
    /// When the newest restorable window begins. It and the rest are as of the last survey.
    pub window_start_unix_ms: Option<u64>,
    pub windows: Option<u32>,
    pub stored_bytes: Option<u64>,
    pub summary: String,
}

impl From<&ArchiveStatus> for Archive {
    fn from(status: &ArchiveStatus) -> Self {
        let ArchiveStatus { archived, lag, has_open_gap, survey, .. } = *status;
        let start = survey.and_then(|it| u64::try_from(it.window_start? / 1000).ok());
        let lag_is_known = is_lag_known(status);
        let bound = if lag_is_known { "" } else { "at least " };
        let mut summary = format!("{bound}{:.1} s behind", lag.as_secs_f64());
        if has_open_gap {
            summary += ", and not restorable until it has new bases";
        } else if let Some((start, survey)) = start.zip(survey) {
            let back = span(unix_ms().saturating_sub(start) / 1000);
            summary += &format!(", restorable for the last {back}");
            if survey.windows > 1 {
                summary +=
                    &format!(" and in {}", count(survey.windows as usize - 1, "older window"));
            }
            summary += &format!(", {}", size(survey.stored_bytes));
        }
        Self {
            lsn: archived.to_string(),
            lag_ms: lag.as_millis() as u64,
            lag_is_known,
            open_gap: has_open_gap,
            window_start_unix_ms: start,
            windows: survey.map(|it| it.windows),
            stored_bytes: survey.map(|it| it.stored_bytes),
            summary,
        }
    }
}

/// Only the store knows how far earlier writers came. Until it answers, a new writer counts the lag
/// from its own start, which would make a failover look like the end of the store's outage.
fn is_lag_known(status: &ArchiveStatus) -> bool {
    status.published_as_of.is_some()
}

/// Returns the archive that the writer uses, and whether its nodes have a copy of every group.
fn in_use(records: &Records) -> Option<(u64, bool)> {
    let VolumeState { layout, .. } = records.volume.as_ref()?;
    let (archive, nodes) = choose_archive(layout, &records.storage)?;
    Some((archive, has_every_group(layout, &nodes)))
}

/// Says whether a change of `archive` has reached only some storage nodes, so that no archive has a copy of
/// every group. Only more restarts can end that.
pub(super) fn is_partly_set(records: &Records) -> bool {
    in_use(records).is_some_and(|(_, is_whole)| !is_whole)
}

/// Says whether a rolling restart is changing `archive`, and must go further before the new one can begin. The
/// old one may be lost, so the cluster has none by which to be judged.
pub(super) fn is_being_changed(records: &Records, seen: &[Observation]) -> bool {
    let node = |it: &Observation| {
        Some((records.storage.get(&it.known.name)?.archive, it.report.as_ref()?.uptime))
    };
    let working = in_use(records).and_then(|(archive, is_whole)| is_whole.then_some(archive));
    is_mid_change(&Vec::from_iter(seen.iter().filter_map(node)), working)
}

/// Takes each storage node's archive and uptime, and the archive in use if it has every group. The node that
/// started last has the new setting.
fn is_mid_change(nodes: &[(Option<u64>, Option<Duration>)], working: Option<u64>) -> bool {
    let newest = nodes.iter().filter_map(|&(archive, uptime)| Some((uptime?, archive))).min();
    newest.is_some_and(|(uptime, new)| {
        uptime < LONGEST_RESTART_PAUSE
            && nodes.iter().any(|it| it.0 != new)
            && working.is_none_or(|it| Some(it) != new)
    })
}

pub(super) fn partly_set() -> Problem {
    super::diagnose::problem(
        "Nothing is being backed up, as too few storage nodes have the same `archive`.",
        "Go on restarting them with the same settings, one at a time.",
    )
}

/// Names the storage nodes that have the archive's URL, and see another directory there than those that archive.
pub(super) fn unshared(records: &Records, seen: &[Observation]) -> Option<Problem> {
    let (archive, _) = in_use(records)?;
    let has_url = |name| records.storage.get(name).is_some_and(|it| it.archive == Some(archive));
    let reports = seen.iter().filter_map(|it| it.report.as_ref());
    let lacking = reports.filter(|report| report.lacks_archive && has_url(&report.name));
    let names = super::diagnose::name_some(lacking.map(|report| report.name.clone()).collect())?;
    Some(super::diagnose::problem(
        format!("Some storage nodes do not see the directory that the backup goes to: {names}."),
        "Mount it on every storage machine. If it was not mounted when it was initialized, the backup is \
         on one machine's own disk; see ArchiveBehind in the runbook.",
    ))
}

fn unsurveyed() -> Problem {
    super::diagnose::problem(
        "It is not yet known whether the archive can be restored.",
        "Storage is listing it. If this lasts, see ArchiveUpkeepFailing in the runbook.",
    )
}

pub(super) fn problems(status: &ArchiveStatus) -> Vec<Problem> {
    let mut problems = Vec::new();
    let behind = span(status.lag.as_secs());
    let state = match (status.lag > MOST_LAG, is_lag_known(status)) {
        (true, true) => Some(format!("The archive is {behind} behind")),
        (true, false) => Some(format!("The archive is at least {behind} behind")),
        (false, true) => status.problem.as_ref().map(|_| "Archiving is held up".to_owned()),
        (false, false) => {
            Some("The archive may be behind, as this writer has yet to add to it".to_owned())
        }
    };
    if let Some(state) = state {
        let cause = status.problem.as_ref().map(|it| format!(": {it}")).unwrap_or_default();
        problems.push(Problem {
            what: format!("{state}{cause}."),
            remedy:
                "Commits go on. Storage keeps the log for it until half of the disks' free room has \
                     gone, and at least `snapshot_log_mb`; beyond that it will have a gap."
                    .to_owned(),
        });
    }
    if status.has_open_gap {
        let waiting = status.survey.map(|it| it.groups_without_base).filter(|&groups| groups > 0);
        let groups = waiting.map_or("some groups".to_owned(), |it| count(it as usize, "group"));
        problems.push(Problem {
            what: format!(
                "The latest commits cannot be restored: the archive lacks a base for {groups}."
            ),
            remedy:
                "Storage is writing the bases. `ledgerline backups` shows what can be restored."
                    .to_owned(),
        });
    }
    if let Some(broken @ 1..) = status.survey.map(|survey| survey.broken_snapshots) {
        problems.push(Problem {
            what: format!("The archive has lost objects of {}.", count(broken as usize, "snapshot")),
            remedy: "`ledgerline backups --verify` names them. Restore the objects, or drop the snapshots."
                .to_owned(),
        });
    }
    // A new writer knows nothing of a gap that its predecessor showed.
    if problems.is_empty() && status.survey.is_none() {
        problems.push(unsurveyed());
    }
    problems
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_complete_or_abandoned_is_not_under_way() {
        let (new, old) = (Some(Duration::ZERO), Some(LONGEST_RESTART_PAUSE));
        assert!(is_mid_change(&[(Some(1), new), (None, old)], None));
        assert!(is_mid_change(&[(None, new), (Some(1), old)], None));
        assert!(is_mid_change(&[(Some(1), new), (Some(2), old)], Some(2)));
        assert!(!is_mid_change(&[(Some(1), old), (None, old)], None));
        assert!(!is_mid_change(&[(Some(1), new), (Some(1), old)], Some(1)));
    }

    #[test]
    fn the_new_archive_is_judged_as_soon_as_it_is_in_use() {
        let (new, old) = (Some(Duration::ZERO), Some(LONGEST_RESTART_PAUSE));
        assert!(!is_mid_change(&[(Some(1), new), (None, old)], Some(1)));
        assert!(!is_mid_change(&[(Some(1), new), (Some(2), old)], Some(1)));
    }

    #[test]
    fn an_archive_is_not_called_sound_until_it_has_been_surveyed() {
        let mut status = ArchiveStatus {
            archived: Default::default(),
            lag: Duration::ZERO,
            published_as_of: Some(1),
            has_open_gap: false,
            survey: None,
            problem: None,
        };
        assert_eq!(problems(&status).len(), 1);
        status.survey = Some(Default::default());
        assert!(problems(&status).is_empty());
    }
}
