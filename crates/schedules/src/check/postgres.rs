//! PostgreSQL gives the same answers, up to the first difference that `docs/reference/sql-edge-cases.md` allows.

use anyhow::Result;

use super::{Verdict, Violation, may_be_in_cycle};
use crate::action::{Action, Effect, Right, Table};
use crate::history::{History, Operation, results_by_action};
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
        let differing = || pairs().filter(|&(at, answer)| !agree(&requests[at], answer));
        if let Some((at, answer)) = differing().next() {
            // An allowed difference, such as a failed commit, changes what its waiters answer too.
            verdict.divergence =
                differing().find_map(|(at, answer)| allowance(requests, history, at, answer));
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
    let own = history.transaction_of[at];
    let (sql, level) = (request.step.command.sql(), history.transactions[own].level);
    let began = history.transactions[own].began;
    let we_say = |code| request.answer.states().any(|state| state == code);
    let they_say = |code| theirs.states().any(|state| state == code);
    let waiters_in =
        |round| requests.iter().filter(|it| it.sent < round && round <= it.answered).count();
    let so_far = || requests.iter().filter(|it| it.sent <= request.answered);

    let they_complain_of = |text| theirs.error.iter().any(|it| it.message.contains(text));
    let actions = request.step.command.actions();

    let meanwhile = |is: fn(&Action) -> bool| others_committed(history, at, request).any(is);
    let latest = |is: fn(&Action) -> bool| last_committed(history, request, is);
    let has_run = |is: fn(&Action) -> bool| {
        history.operations.iter().any(|it| it.ran.first <= request.answered && is(it.action))
    };

    let build_unfinished = so_far().any(|it| {
        let unfinished = it.answer.error.is_some() || it.answered >= request.answered;
        unfinished && it.sent < request.sent && it.step.command.sql().contains(" concurrently ")
    });
    let is_new_owner = meanwhile(|it| it.sql.contains(" owner to "))
        && latest(is_about_membership).is_some_and(|it| matches!(it.effect, Effect::Grants(_)));
    let has_new_sequence = meanwhile(|it| it.sql.contains("create sequence "))
        && latest(|it| it.sql.contains(" sequence ")).is_some_and(|it| !it.sql.contains("drop "));
    // PostgreSQL acts on what it found in its catalog before a wait. Within a transaction it may not
    // notice a new function, sequence or owner, or a dropped type. With a plan that it has kept, it may
    // not notice a revoked right, and it takes its snapshot before it waits for the table's rewrite.
    let keeps_plan = sql.contains("execute ") || sql.contains(" from update_");
    // It takes no lock on a domain, and so adds a constraint to one that was dropped during its wait.
    let lost_domain = request.waited()
        && sql.contains("alter domain ")
        && we_say("42704")
        && meanwhile(|it| it.sql.starts_with("drop domain "));
    let met_old_catalog = they_say("XX000")
        || lost_domain
        || request.waited() && has_ddl(request) && (they_say("23505") || they_say("42710"))
        || (they_say("42883") || they_say("22023")) && meanwhile(Action::is_ddl)
        || they_say("42501") && has_ddl(request) && is_new_owner
        || they_say("42P01") && sql.contains("nextval") && has_new_sequence
        || keeps_plan && we_say("42501") && meanwhile(|it| matches!(it.effect, Effect::Revokes(_)))
        || keeps_plan && request.waited() && meanwhile(|it| it.effect == Effect::Rewrites);
    // PostgreSQL checks an unchanged reference at a row's second update in one transaction.
    let own_writes_of_children = history.operations.iter().filter(|it| {
        it.transaction == own
            && it.ran.first <= request.answered
            && matches!(it.action.effect, Effect::Writes(Table::Child, _))
    });
    let has_old_orphans = sql.contains("update")
        && own_writes_of_children.count() > 1
        && history.operations.iter().any(|it| {
            it.ran.first <= request.answered && it.action.sql.ends_with("references p not valid")
        });
    // A statement keeps the function that it began with, where PostgreSQL may change it midway.
    let function_changed =
        request.waited() && meanwhile(|it| it.effect == Effect::ReplacesFunction);
    // The two servers may have waited at different actions of one request. A wait that ended before
    // this transaction began, with the same answer from both, excuses nothing.
    let waited_elsewhere = so_far()
        .any(|it| it.waited() && it.answered >= began && it.step.command.actions().len() > 1);
    // The order of rows decides which of them a waiter has already locked or read.
    let never_waits = sql.contains(" skip locked") || sql.contains(" nowait");
    let depends_on_order = never_waits && waiters_in(request.sent) > 0
        || request.waited() && sql.contains(" key share");

    // Above READ COMMITTED, PostgreSQL refuses to add to a balance that has changed since the snapshot.
    let increments =
        request.step.command.actions().iter().any(|it| matches!(it.effect, Effect::Adds { .. }));

    let retypes = |columns: &[&str]| {
        columns.iter().any(|column| sql.contains(&format!(" alter {column} type ")))
    };
    // A change of type makes PostgreSQL check a deferred key at once, or forget to.
    let retypes_deferred_key = retypes(&["id", "ref"])
        && (they_say("23503") || we_say("55006"))
        && has_run(|it| it.sql.contains("references p deferrable"));
    let rebuilds_failed_index = retypes(&["k", "u", "id", "ref"])
        && build_unfinished
        && they_complain_of("could not create unique index");

    // Having waited for one row, PostgreSQL tests the next one's check on the version in its snapshot.
    let checked_old_balance = they_say("23514")
        && actions.iter().any(|it| matches!(it.effect, Effect::Adds { id: None, .. }))
        && request.waited()
        && meanwhile(|it| matches!(it.effect, Effect::Adds { .. }));
    // With a plan that it has kept, it takes its snapshot before a wait for a table. That excuses
    // other rows, which `rows.rs` has judged, and no error.
    let snapshot_before_wait = keeps_plan
        && request.waited()
        && request.answer.states().eq(theirs.states())
        && meanwhile(|it| it.is_ddl() || it.sql.starts_with("lock table"))
        && others_committed(history, at, request).any(|it| {
            matches!(it.effect, Effect::Writes(..) | Effect::Deletes(..))
                && actions.iter().any(|own| own.table() == it.table())
        });

    // A cursor keeps a whole partitioned table in use, and in PostgreSQL only the partitions that it reads.
    let has_cursor_on_partitions = has_run(|it| it.sql.contains(" partition by "))
        && history
            .operations
            .iter()
            .any(|it| it.transaction == own && it.action.effect == Effect::OpensCursor);
    let allowances = [
        ("deadlock", (we_say("40P01") || they_say("40P01")) && may_be_in_cycle(requests, request)),
        ("not supported", we_say("0A000")),
        ("our serialization failure", we_say("40001") && may_not_serialize(requests, history, at)),
        ("PostgreSQL's serialization failure", they_say("40001") && level == Level::Serializable),
        ("increments that commute", they_say("40001") && increments),
        ("a deferred key that is retyped", retypes_deferred_key),
        ("PostgreSQL's check of an old balance", checked_old_balance),
        ("PostgreSQL's snapshot before a wait", snapshot_before_wait),
        ("a table in use", they_say("55006") || we_say("55006") && sql.contains("reindex ")),
        ("a partitioned table in use", we_say("55006") && has_cursor_on_partitions),
        ("an index that is not built", we_say("23505") && build_unfinished),
        ("a failed index that is not rebuilt", rebuilds_failed_index),
        ("a foreign key that is not valid", they_say("23503") && has_old_orphans),
        ("PostgreSQL's outdated catalog", met_old_catalog),
        (
            "DDL after the snapshot",
            level != Level::ReadCommitted && is_redefined(history, at, request, theirs),
        ),
        ("two waiters", (began..=request.answered).any(|round| waiters_in(round) > 1)),
        ("a function replaced during a wait", function_changed),
        ("another wait", waited_elsewhere),
        ("the order of rows", depends_on_order),
    ];
    allowances.into_iter().find_map(|(reason, applies)| applies.then_some(reason))
}

/// Whether one of the cases of `40001` in `docs/reference/sql-edge-cases.md` can apply. Each needs a
/// commit after the snapshot.
fn may_not_serialize(requests: &[Request], history: &History, at: usize) -> bool {
    use Effect::*;
    let (request, own) = (&requests[at], history.transaction_of[at]);
    let (sql, transaction) = (request.step.command.sql(), &history.transactions[own]);
    let meanwhile = |is: fn(&Action) -> bool| others_committed(history, at, request).any(is);
    // A concurrent build commits its first steps, whether or not it ends well.
    let built = requests.iter().any(|it| {
        let overlaps = it.sent <= request.answered && transaction.began <= it.answered;
        overlaps && it.step.command.sql().contains(" concurrently ")
    });
    let redefined = built || meanwhile(Action::is_ddl);
    let written = meanwhile(|it| matches!(it.effect, Writes(..) | Deletes(..) | Adds { .. }));
    let rewrote = (history.operations.iter().filter(|it| it.transaction == own))
        .map(|it| it.action)
        .chain(request.step.command.actions())
        .any(|it| it.effect == Rewrites || it.sql.contains("reindex "));
    // It may lock a key that came after the snapshot, or take one that the snapshot gives another row.
    let by_key = ["insert ", "set id =", "set u =", "set k =", "where id =", "from update_"];
    let claims_key =
        by_key.iter().any(|it| sql.contains(it))
            && request.step.command.actions().iter().any(|it| {
                matches!(it.effect, Writes(..) | Deletes(..)) || it.sql.contains(" for ")
            });
    match transaction.level {
        Level::ReadCommitted => false,
        Level::RepeatableRead => redefined || written && (rewrote || claims_key),
        Level::Serializable => redefined || written,
    }
}

fn is_about_membership(action: &Action) -> bool {
    use {Effect::*, Right::MemberOfStaff};
    matches!(action.effect, Grants(MemberOfStaff) | Revokes(MemberOfStaff))
}

/// The last action of a kind that had been committed when a request was answered.
fn last_committed<'a>(
    history: &'a History,
    request: &Request,
    is: fn(&Action) -> bool,
) -> Option<&'a Action> {
    let ended = |it: &Operation| history.transaction(it).ended.last;
    (history.operations.iter())
        .filter(|it| is(it.action) && history.is_acknowledged(it) && ended(it) <= request.answered)
        .max_by_key(|it| (ended(it), it.position))
        .map(|it| it.action)
}

fn has_ddl(request: &Request) -> bool {
    request.step.command.actions().iter().any(|action| action.is_ddl())
}

/// PostgreSQL applies the latest definitions to an old snapshot. It shows it a rewritten table as
/// empty, or with the latest rows if it did the rewriting itself. Ledgerline shows it the tables as
/// they were. Other DDL may make a statement fail, or change what a view or `*` shows, but it does
/// not change the rows that a plain read or write returns.
fn is_redefined(history: &History, at: usize, request: &Request, theirs: &Answer) -> bool {
    use Effect::*;
    let depends_on_definitions = !request.answer.states().eq(theirs.states())
        || request.step.command.actions().iter().any(|action| action.effect == Shows);
    let mut own =
        history.operations.iter().filter(|it| it.transaction == history.transaction_of[at]);
    own.any(|it| it.action.effect == Rewrites)
        || others_committed(history, at, request).any(|it| match it.effect {
            Empties(_) | Cascades | Rewrites => true,
            Defines => depends_on_definitions,
            _ => false,
        })
}

/// What other transactions committed between the start of a request's transaction and its answer.
fn others_committed<'a>(
    history: &'a History,
    at: usize,
    request: &Request,
) -> impl Iterator<Item = &'a Action> {
    let own = history.transaction_of[at];
    let rounds = history.transactions[own].began..=request.answered;
    let committed = history.operations.iter().filter(move |it| {
        it.transaction != own
            && history.is_acknowledged(it)
            && rounds.contains(&history.transaction(it).ended.last)
    });
    committed.map(|it| it.action)
}
