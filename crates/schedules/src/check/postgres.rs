//! PostgreSQL gives the same answers, up to the first difference that `docs/sql.md` allows.

use anyhow::Result;

use super::{Verdict, Violation};
use crate::action::Effect;
use crate::history::{History, results_by_action};
use crate::run::{Answer, Request, Runner};
use crate::schedule::Level;

/// Sends PostgreSQL the requests in the order in which the subject got them.
pub async fn compare(
    postgres: &mut Runner,
    requests: &[Request],
    history: &History<'_>,
    verdict: &mut Verdict,
) -> Result<Option<Violation>> {
    postgres.reset().await?;
    for (round, request) in requests.iter().enumerate() {
        if request.sent != round {
            verdict.divergence = Some("deadlock");
            return Ok(None);
        }
        let mut theirs = postgres.round(&request.step).await?;
        theirs.sort_by_key(|(session, _)| *session);
        let mut ours: Vec<usize> =
            (0..=round).filter(|&at| requests[at].answered == round).collect();
        ours.sort_by_key(|&at| requests[at].step.session);
        if !ours.iter().map(|&at| requests[at].step.session).eq(theirs.iter().map(|it| it.0)) {
            verdict.divergence = Some("another wait");
            return Ok(None);
        }
        let pairs = || ours.iter().zip(&theirs).map(|(&at, (_, answer))| (at, answer));
        let mut differing = pairs().filter(|&(at, answer)| !agree(&requests[at], answer));
        if let Some((at, answer)) = differing.next() {
            verdict.divergence =
                pairs().find_map(|(at, answer)| allowance(requests, history, at, answer));
            let detail = format!("{answer} from: {}", requests[at].step.command.sql());
            let violation = Violation::new("differs-from-postgresql", detail);
            return Ok(verdict.divergence.is_none().then_some(violation));
        }
        verdict.agreed += ours.len();
    }
    Ok(None)
}

/// Of a statement's two faults either may be reported, so all that are about rows count as one.
fn agree(request: &Request, theirs: &Answer) -> bool {
    let ours = &request.answer;
    let class = |state: &str| if state.starts_with("23") { "23".into() } else { state.to_owned() };
    if let (Some(ours), Some(theirs)) = (&ours.error, &theirs.error) {
        return class(&ours.code) == class(&theirs.code);
    }
    let outline = |answer: &Answer| {
        let caught: Vec<_> = answer.caught().map(|(block, state)| (block, class(state))).collect();
        let results = results_by_action(&request.step.command, answer).into_iter();
        (answer.error.is_some(), caught, results.map(|(_, rows)| rows).collect::<Vec<_>>())
    };
    outline(ours) == outline(theirs)
}

/// The reason why the answers to a request may differ, if there is one.
fn allowance(
    requests: &[Request],
    history: &History,
    at: usize,
    theirs: &Answer,
) -> Option<&'static str> {
    let request = &requests[at];
    let transaction = &history.transactions[history.transaction_of[at]];
    let we_say = |code| request.answer.states().any(|state| state == code);
    let they_say = |code| theirs.states().any(|state| state == code);
    if we_say("40P01") || they_say("40P01") {
        return Some("deadlock");
    }
    if we_say("0A000") {
        return Some("not supported");
    }
    if we_say("40001") && transaction.level != Level::ReadCommitted {
        return Some("our serialization failure");
    }
    if they_say("40001") && transaction.level == Level::Serializable {
        return Some("PostgreSQL's serialization failure");
    }
    // Two transactions that create the same object meet in a unique index of PostgreSQL's catalog.
    let ddl_waited = request.sent < request.answered
        && request.step.command.actions().iter().any(|action| action.is_ddl());
    if they_say("XX000") || ddl_waited && they_say("23505") {
        return Some("PostgreSQL's concurrent change to its catalog");
    }
    // PostgreSQL applies the latest definitions to an old snapshot, and shows it a rewritten table
    // as empty. Ledgerline shows it the tables as they were.
    let changed_under_snapshot = history.operations.iter().any(|it| {
        use Effect::*;
        let other = history.transaction(it);
        matches!(it.action.effect, Empties(_) | Cascades | Rewrites(_) | Defines)
            && other.session != transaction.session
            && other.committed
            && (transaction.began..=request.answered).contains(&other.ended.last)
    });
    if transaction.level != Level::ReadCommitted && changed_under_snapshot {
        return Some("DDL after the snapshot");
    }
    // Which of two waiters goes first is not defined.
    let waiting_in =
        |round| requests.iter().filter(move |it| it.sent < round && round <= it.answered);
    if (0..=request.answered).any(|round| waiting_in(round).count() > 1) {
        return Some("two waiters");
    }
    None
}
