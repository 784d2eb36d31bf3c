//! What `status` says of the certificates that the nodes use.

use super::diagnose::{name_some, problem};
use super::render::count;
use super::{Problem, Report, span};
use crate::config::certificates::State;

const DAY_SECONDS: u64 = 24 * 3600;
/// The alert `CertificateExpiring` has the same limit.
const WARN_AHEAD_SECONDS: u64 = 30 * DAY_SECONDS;

fn states<'a>(
    reports: impl Iterator<Item = &'a Report>,
) -> impl Iterator<Item = (String, &'a State)> {
    reports.filter_map(|it| Some((it.name.clone(), it.certificates.as_ref()?)))
}

pub(super) fn refused<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<Problem> {
    let refusals = states(reports).filter_map(|(name, it)| Some((name, it.refusal.as_ref()?)));
    let (names, reasons): (Vec<_>, Vec<_>) = refusals.unzip();
    let (first, why) = (names.first()?.clone(), reasons.first()?);
    Some(problem(
        format!("New certificates are refused: {}. On {first}, {why}.", name_some(names)?),
        "The old ones stay in use, but a restart may fail. See CertificateRefused in the runbook.",
    ))
}

pub(super) fn expiring<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<Problem> {
    let left = states(reports).map(|(name, it)| (name, it.seconds_left.max(0) as u64));
    let (names, left): (Vec<_>, Vec<_>) = left.filter(|it| it.1 < WARN_AHEAD_SECONDS).unzip();
    let when = match left.into_iter().min()? {
        0 => "has expired".to_owned(),
        left @ ..DAY_SECONDS => format!("expires in {}", span(left)),
        left => format!("expires in {}", count((left / DAY_SECONDS) as usize, "day")),
    };
    Some(problem(
        format!("A certificate {when}: {}.", name_some(names)?),
        "No new connection works without one. See CertificateExpiring in the runbook.",
    ))
}
