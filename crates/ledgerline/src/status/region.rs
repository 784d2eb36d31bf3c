//! The status of a cluster that follows another region, has been promoted, or has stopped for another.

use ledgerline_log::Lsn;
use ledgerline_region::{self as region, Duty, MOST_LAG};
use serde::Serialize;

use super::{Health, NodeRole, Problem, Status};
use crate::config::archive::Moment;

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum RegionRole {
    Standby,
    Promoting,
    Primary,
    Stopped,
}

#[derive(Clone, Serialize)]
pub struct Region {
    pub role: RegionRole,
    pub summary: String,
    /// The archive that it follows, or last followed.
    pub source: Option<String>,
    /// The source's last batch that it has.
    pub source_lsn: Option<String>,
    /// It has every commit that had been acknowledged by then, by the clock of the region that took them.
    pub as_of: Option<Moment>,
    pub lag_ms: Option<u64>,
    /// After a promotion: whether the source had stopped first.
    pub lossless: Option<bool>,
    /// In a stopped region: the cluster that it stopped for, and the batches that the successor lacks.
    pub successor: Option<String>,
    pub only_here: Option<OnlyHere>,
}

#[derive(Clone, Serialize)]
pub struct OnlyHere {
    pub after_lsn: String,
    pub upto_lsn: String,
}

/// Completes the status of a cluster, which so far is that of its volume.
pub(super) fn describe(status: &mut Status, of_node: &region::Status) {
    let region = view(of_node);
    let problems = problems(of_node, &region);
    if !problems.is_empty() && status.health == Health::Healthy {
        status.health = Health::Degraded;
    }
    status.problems.splice(0..0, problems);
    if region.role != RegionRole::Primary {
        (status.writable, status.read_only) = (false, true);
        status.dsn = status.dsn.take().map(|dsn| dsn.replace("=read-write", "=any"));
        let kind = if region.role == RegionRole::Stopped { "stopped" } else { "standby" };
        status.headline = format!("{kind}, {}", status.headline.replacen("writer", "leader", 1));
        for node in status.nodes.iter_mut().filter(|node| node.role == NodeRole::Writer) {
            node.summary = node.summary.replacen("writer", "read-only leader", 1);
        }
    }
    status.region = Some(region);
}

fn view(status: &region::Status) -> Region {
    let (role, upstream, promotion) = match &status.duty {
        Duty::Follows(upstream) => (RegionRole::Standby, Some(upstream), None),
        Duty::Promotes(it) => {
            (RegionRole::Promoting, it.as_ref().map(|it| &it.upstream), it.as_ref())
        }
        Duty::Writes(it) => (RegionRole::Primary, it.as_ref().map(|it| &it.upstream), it.as_ref()),
        Duty::Stopped(_) => (RegionRole::Stopped, None, None),
    };
    let stop = if let Duty::Stopped(stop) = &status.duty { Some(stop) } else { None };
    let successor = stop.map(|stop| format!("{:016x}", stop.successor.cluster));
    let unshared = status.taken.zip(stop).filter(|(taken, stop)| *taken < stop.last);
    let as_of = upstream.and_then(|it| it.as_of).map(Moment);
    let summary = match (upstream, promotion, &successor) {
        (Some(upstream), None, _) => {
            let lag = status.lag.map(|lag| format!(", {:.1} s behind", lag.as_secs_f64()));
            let (url, lsn) = (&upstream.source.url, upstream.position.lsn);
            format!("follows {url}, at its LSN {lsn}{}", lag.unwrap_or_default())
        }
        (_, Some(promotion), _) => format!("promoted, {}", extent(promotion)),
        (_, _, Some(successor)) => format!("stopped for cluster {successor}"),
        _ => "resumed by force, after it had stopped for another region".to_owned(),
    };
    Region {
        role,
        summary,
        source: upstream.map(|it| it.source.url.clone()),
        source_lsn: upstream.map(|it| it.position.lsn.to_string()),
        as_of,
        lag_ms: status.lag.map(|lag| lag.as_millis() as u64),
        lossless: promotion.map(|it| it.is_lossless),
        successor,
        only_here: unshared.map(|(taken, stop): (Lsn, _)| OnlyHere {
            after_lsn: taken.to_string(),
            upto_lsn: stop.last.to_string(),
        }),
    }
}

/// Says how much of its source's history a promoted cluster has.
pub fn extent(promotion: &region::Promotion) -> String {
    let lsn = promotion.upstream.position.lsn;
    match (promotion.is_lossless, promotion.upstream.as_of) {
        (true, _) => format!("with every commit of the source, which stopped at its LSN {lsn}"),
        (false, Some(time)) => {
            format!("with the source's commits up to {} (its LSN {lsn})", Moment(time))
        }
        (false, None) => format!("with the source's commits up to its LSN {lsn}"),
    }
}

fn problems(status: &region::Status, region: &Region) -> Vec<Problem> {
    let problem = |what: String, remedy: &str| Problem { what, remedy: remedy.to_owned() };
    let mut found = Vec::new();
    if let Some(why) = &status.problem {
        let remedy = "It keeps trying. See RegionStuck in the runbook.";
        found.push(problem(format!("{}{}.", why[..1].to_uppercase(), &why[1..]), remedy));
    } else if let Duty::Follows(upstream) = &status.duty {
        let behind = status.lag.filter(|lag| *lag > MOST_LAG).map(|lag| super::span(lag.as_secs()));
        if let Some(stop) = upstream.stopped_for {
            found.push(problem(
                format!("The source has stopped for cluster {:016x}, so the standby gets no commits.", stop.cluster),
                "If that is this cluster, run `ledgerline promote`. Otherwise run `ledgerline rejoin` on the source.",
            ));
        }
        if behind.is_some() || status.is_too_old {
            found.push(problem(
                match behind {
                    Some(span) => format!("The standby is {span} behind, and refuses reads."),
                    None => "The standby cannot show that it is up to date, and refuses reads.".to_owned(),
                },
                "It is catching up, or the source or its backup has stopped. See RegionBehind in the runbook.",
            ));
        }
    }
    if let Some(why) = status.hold_problem.as_ref().filter(|_| status.problem.is_none()) {
        found.push(problem(
            format!("The standby cannot write to its source's archive: {why}."),
            "It cannot keep its log from expiring, nor stop the source when promoted. Let it put there.",
        ));
    }
    if let Some(successor) = &region.successor {
        let what =
            format!("This region has stopped writing, since cluster {successor} claimed it.");
        found.push(match (&region.only_here, status.taken) {
            (Some(OnlyHere { after_lsn, upto_lsn }), _) => problem(
                format!(
                    "{what} The commits after LSN {after_lsn}, up to {upto_lsn}, are only here."
                ),
                "Save them, and then restore a new standby. See RegionStopped in the runbook.",
            ),
            (None, Some(_)) => problem(
                format!("{what} That has every commit."),
                "Run `ledgerline rejoin` to follow it.",
            ),
            (None, None) if matches!(status.duty, Duty::Stopped(stop) if stop.successor.is_outsider()) => problem(
                format!("{what} That was forced to, and has none of the commits that were taken here."),
                "Save them, and then restore a new standby. See RegionStopped in the runbook.",
            ),
            (None, None) => problem(what, "That has yet to say how much of the log it has."),
        });
    }
    found
}

/// Whether the region has stopped, or is too far behind, so that no reader should be sent there.
pub fn is_out_of_date(status: Option<&region::Status>) -> bool {
    status.is_some_and(|it| it.is_too_old || matches!(it.duty, Duty::Stopped(_)))
}
