//! What must hold after every schedule.

mod balances;
mod notifications;
mod postgres;
mod rights;
mod rows;
mod serial;
mod tables;

use anyhow::Result;

use crate::history::History;
use crate::run::{Request, Runner, transcript};
use crate::schedule::Step;

pub struct Violation {
    /// Names the rule that was broken. Shrinking keeps to schedules that break the same one.
    pub rule: &'static str,
    pub detail: String,
}

impl Violation {
    fn new(rule: &'static str, detail: String) -> Violation {
        Violation { rule, detail }
    }
}

#[derive(Default)]
pub struct Verdict {
    pub violation: Option<Violation>,
    pub requests: Vec<Request>,
    pub replayed_serially: bool,
    /// How many requests got the same answer from PostgreSQL.
    pub agreed: usize,
    /// Why the comparison with PostgreSQL ended early, if for a reason that is allowed.
    pub divergence: Option<&'static str>,
}

impl Verdict {
    /// The violation and the schedule that led to it.
    pub fn report(&self) -> String {
        let Some(Violation { rule, detail }) = &self.violation else {
            return transcript(&self.requests);
        };
        format!("{rule}\n{}# Expected {detail}\n", transcript(&self.requests))
    }
}

/// Runs a schedule and checks it. An error means that a server hung or went away.
pub async fn judge(
    steps: &[Step],
    subject: &mut Runner,
    postgres: Option<&mut Runner>,
) -> Result<Verdict> {
    let mut requests = subject.run(steps).await?;
    let ending = tables::inspect(subject, &mut requests).await?;
    let heard = subject.take_notifications().await?;
    let mut verdict = Verdict::default();
    verdict.violation = match History::new(&requests) {
        Err(error) => Some(Violation::new("malformed-row", error.to_string())),
        Ok(history) => 'checks: {
            let found = internal_error(&requests)
                .or_else(|| false_deadlock(&requests))
                .or_else(|| rights::check(&history))
                .or_else(|| rows::check(&history))
                .or_else(|| balances::check(&history))
                .or_else(|| notifications::check(&history, &heard));
            if found.is_some() {
                break 'checks found;
            }
            if let Some(found) = tables::check(subject, &ending).await? {
                break 'checks Some(found);
            }
            verdict.replayed_serially = serial::applies(&history);
            if verdict.replayed_serially
                && let Some(found) = serial::check(subject, &history).await?
            {
                break 'checks Some(found);
            }
            match postgres {
                Some(postgres) => {
                    postgres::compare(postgres, &requests, &history, &mut verdict).await?
                }
                None => None,
            }
        }
    };
    verdict.requests = requests;
    Ok(verdict)
}

fn internal_error(requests: &[Request]) -> Option<Violation> {
    let failed =
        requests.iter().find(|it| it.answer.states().any(|state| state.starts_with("XX")))?;
    Some(Violation::new("internal-error", format!("no {}", failed.answer)))
}

fn false_deadlock(requests: &[Request]) -> Option<Violation> {
    let is_victim = |it: &&Request| it.answer.states().any(|state| state == "40P01");
    let alone = requests.iter().filter(is_victim).find(|it| !may_be_in_cycle(requests, it))?;
    let detail = format!("no deadlock, as nobody else waited: {}", alone.step.command.sql());
    Some(Violation::new("false-deadlock", detail))
}

/// A cycle needs another session that waits while this request does. A run does not record who
/// holds a row, so it cannot show more.
fn may_be_in_cycle(requests: &[Request], request: &Request) -> bool {
    requests.iter().any(|other| {
        // The request that closes a cycle may be answered in the round in which it was sent.
        let waited = other.waited() || other.sent == request.answered;
        let overlaps = other.sent <= request.answered && request.sent <= other.answered;
        other.step.session != request.step.session && waited && overlaps
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schedule::Command;

    fn request(session: usize, sent: usize, answered: usize) -> Request {
        let step = Step { session, command: Command::Commit };
        Request { step, sent, answered, answer: Default::default() }
    }

    #[test]
    fn a_deadlock_needs_a_second_waiter() {
        let victim = request(0, 3, 6);
        for (sent, answered, may) in [(1, 2, false), (4, 4, false), (4, 6, true), (6, 6, true)] {
            let requests = [victim.clone(), request(1, sent, answered)];
            assert_eq!(may_be_in_cycle(&requests, &victim), may, "{sent} to {answered}");
        }
    }
}
