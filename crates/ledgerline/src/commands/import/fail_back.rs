//! `import --return`: failing back to the source, which has followed Ledgerline since `--finish --way-back`.
//!
//! The two sides must never take writes together, and the source must not open without a commit of Ledgerline's.
//! So the steps are to close Ledgerline, wait for the last commits, compare the rows, copy the sequences, and only then
//! open the source. That last transaction is the point of no return. Before it, every step can be repeated or undone.
//!
//! Either side is opened only under one lock on the source, and only once the other has been found closed under it.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ledgerline_source::Connection;
use tokio::time::timeout;

use super::admission::Admission;
use super::closing::{self, Closing};
use super::follower::Follower;
use super::interruptions::Interruptions;
use super::record::{Destination, ENDS_IF_STALLED, Pause};
use super::schema::RELATIONS;
use super::sides::Side;
use super::way_back::{self, WayBack};
use super::{SUBSCRIPTION, compare, guard, inventory, login, new_tables, pause, schema, sequences};

/// `--accept-loss` goes on without Ledgerline if asking or closing that takes this long.
const PATIENCE: Duration = Duration::from_secs(10);

const BEGIN_UNDER_LOCK: &str =
    "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL synchronous_commit = local;
    SELECT FROM pg_advisory_xact_lock(hashtextextended('ledgerline import --return', 0))";

pub async fn run(source: &mut Side, target: &mut Side, compares: bool) -> anyhow::Result<()> {
    let import = format!(
        "pg_subscription JOIN pg_database d ON d.oid = subdbid
         WHERE subname = '{SUBSCRIPTION}' AND datname = current_database()"
    );
    ensure!(
        !target.exists(&import).await?,
        "an import is under way; end it with --finish or --abort"
    );
    let (follower, slot) = (Follower::find(source).await?, way_back::slot(target).await?);
    let is_closed = closing::read(target).await?.is_some();
    let has_returned = match &follower {
        Some(follower) => follower.has_returned,
        None => slot.is_none(),
    };
    if has_returned && is_closed && !has_yet_to_open(source).await? {
        say!("This source is open already, and an earlier --return has closed Ledgerline.");
        return tidy(source, target, follower.as_ref()).await;
    }
    ensure!(
        has_yet_to_open(source).await?,
        "the source is open, so it may have commits that Ledgerline lacks; --return is for one that --finish has closed"
    );
    let follower = match (follower, slot) {
        (Some(follower), _) => follower,
        (None, Some(slot)) => bail!(
            "the source does not follow Ledgerline yet. Run this there, and then repeat the command: {}",
            WayBack::through(source, slot).await?.subscription()
        ),
        (None, None) => bail!(
            "this database has no way back; check --database. \
             --accept-loss opens the source without the commits since the move"
        ),
    };

    // Whatever can fail or take long is tried first, while Ledgerline is still in use.
    require_rights(source, Some(&follower)).await?;
    let former = Pause::stored(source, Some(target)).await?;
    require_no_subscription(target).await?;
    follower.cover_all(source, target).await?;
    follower.catch_up(source, target).await?;

    let mut interruptions = Interruptions::watch()?;
    let (closing, paused) = (Closing::new(Destination::of(target).await?), Instant::now());
    say!("Stopping Ledgerline's writes.");
    let work = hand_back(source, target, &follower, &closing, &former, compares);
    if let Err(error) = interruptions.unless(work).await {
        let still_closed = format!(
            "{error:#}, and Ledgerline may still be closed; repeat the command, or use --abort to stay"
        );
        let is_open = reopen(source, target, &closing).await.context(still_closed)?;
        return Err(error.context(match is_open {
            true => "Ledgerline takes writes again",
            false => "Ledgerline stays closed; repeat the command",
        }));
    }
    let seconds = paused.elapsed().as_secs_f64();
    say!("The source has every commit, after a pause of {seconds:.2} s. Send the clients to it.");
    let tidied = async {
        list_what_stays_behind(source).await?;
        tidy(source, target, Some(&follower)).await
    };
    interruptions
        .unless(tidied)
        .await
        .context("the source is open, but repeat the command to tidy up")
}

/// Fails unless the login can take every step, so that none is refused with both sides closed.
async fn require_rights(source: &mut Side, follower: Option<&Follower>) -> anyhow::Result<()> {
    let mut problems = login::problems(source).await?;
    problems.extend(login::unsettable_sequences(source).await?);
    if let Some(follower) = follower {
        problems.extend(follower.foreign_owner(source).await?);
    }
    schema::list(&problems, "keep the source from taking over")
}

async fn hand_back(
    source: &mut Side,
    target: &mut Side,
    follower: &Follower,
    closing: &Closing,
    former: &Pause,
    compares: bool,
) -> anyhow::Result<()> {
    closing.begin(target).await?;
    require_no_subscription(target).await?;
    follower.cover_all(source, target).await?;
    follower.take_all_commits(source, target).await?;
    if compares {
        // PostgreSQL's subscriber passes over an update whose row it lacks, and over all that its slot has passed.
        let tables = inventory::all_tables(target).await?;
        compare::at_rest(source, target, &tables).await?;
    }
    guard::remove_sequence_triggers(source).await?;
    for script in sequences::positions(target).await? {
        commit_while_closed(source, target, closing, &script).await?;
    }
    let open = opening(source, Some(target), former, Some(follower)).await?;
    commit_while_closed(source, target, closing, &open).await
}

/// Runs `script` on the source, unless `closing` has ended. A call that was overtaken could otherwise set
/// a sequence back, or open a source that lacks the later commits.
async fn commit_while_closed(
    source: &mut Side,
    target: &mut Side,
    closing: &Closing,
    script: &str,
) -> anyhow::Result<()> {
    let script = format!("{script}; COMMIT");
    let work = async |source: &mut Connection| {
        source.execute(&format!("{BEGIN_UNDER_LOCK}; {ENDS_IF_STALLED}")).await?;
        let standing = closing.require_standing(target).await;
        source.query::<1>(if standing.is_ok() { &script } else { "ROLLBACK" }).await?;
        Ok(standing)
    };
    source.retry(work).await?
}

/// A subscription's worker is no client, so the closing does not stop it.
async fn require_no_subscription(target: &mut Side) -> anyhow::Result<()> {
    let sql = "SELECT subname FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
        WHERE subenabled AND datname = current_database()";
    match target.column(sql).await?.pop() {
        Some(name) => bail!("subscription {name} would go on writing to Ledgerline; disable it"),
        None => Ok(()),
    }
}

/// The statements that open the source.
async fn opening(
    source: &mut Side,
    target: Option<&mut Side>,
    former: &Pause,
    follower: Option<&Follower>,
) -> anyhow::Result<String> {
    let mut former = former.clone();
    if let Some((admission, target)) = former.admission.as_mut().zip(target) {
        admission.keep_only(&Admission::read(target).await?);
    }
    let undo = former.undo(&pause::alter_database(source).await?);
    let unbar = new_tables::unbar(&former.barred_creators);
    Ok(format!("{unbar}; {undo}; {}", follower.map(Follower::mark_returned).unwrap_or_default()))
}

/// Whether the source is still as `--finish` has left it.
async fn has_yet_to_open(source: &mut Side) -> anyhow::Result<bool> {
    let has_returned = Follower::find(source).await?.is_some_and(|it| it.has_returned);
    Ok(!has_returned && source.value(&format!("SELECT {}", guard::is_closed())).await? == "t")
}

/// Ends `closing` unless the source has been opened. Says whether Ledgerline takes writes.
async fn reopen(source: &mut Side, target: &mut Side, closing: &Closing) -> anyhow::Result<bool> {
    let mut holder = source.another();
    // The lock also outwaits an opening whose reply never came.
    let work = async |holder: &mut Connection| {
        holder.execute(BEGIN_UNDER_LOCK).await?;
        let outcome = match has_yet_to_open(source).await {
            Ok(true) => closing.end(target).await,
            other => other,
        };
        holder.execute("COMMIT").await.map(|()| outcome)
    };
    holder.retry(work).await?
}

/// `--abort`, after a `--return` that was killed.
pub async fn abort(source: &mut Side, target: &mut Side) -> anyhow::Result<()> {
    let closing = closing::read(target).await?.context("no import is under way")?;
    let slots = (Follower::find(source).await?.map(|it| it.slot), way_back::slot(target).await?);
    let follows = slots.0.is_some() && slots.0 == slots.1;
    ensure!(
        follows && reopen(source, target, &closing).await?,
        "this source is open or does not follow the database, so Ledgerline stays closed"
    );
    say!("An unfinished --return had closed Ledgerline. It takes writes again.");
    Ok(())
}

/// `--return --accept-loss`. `target` is `None` if Ledgerline does not answer.
pub async fn without_ledgerline(
    source: &mut Side,
    mut target: Option<&mut Side>,
) -> anyhow::Result<()> {
    let (follower, mut has_closed) = (Follower::find(source).await?, false);
    if has_yet_to_open(source).await? {
        // A read of a slot waits for commits, so a cluster that cannot commit does not answer.
        if let Some(asked) = &mut target {
            match timeout(PATIENCE, way_back::slot(asked)).await {
                Ok(slot) => ensure!(
                    slot?.is_none(),
                    "Ledgerline answers and has kept every change, so leave out --accept-loss; \
                     to give those changes up, drop the slot first"
                ),
                Err(_) => target = None,
            }
        }
        require_rights(source, follower.as_ref()).await?;
        let former = Pause::stored(source, target.as_deref_mut()).await?;
        // Only the database that the source is known to have moved to is closed.
        let cluster = former.destination.map(|it| it.cluster);
        let mut target = target.filter(|target| cluster.is_some() && target.cluster == cluster);
        if let Some(target) = &mut target {
            ensure!(
                Destination::of(target).await? == former.destination,
                "the source has moved to another database of this cluster; check --database"
            );
        }
        match &follower {
            Some(follower) => follower.stop(source).await?,
            None => say!("The source lacks whatever Ledgerline committed since the move."),
        }
        guard::remove_sequence_triggers(source).await?;
        sequences::move_past_rows(source).await?;
        say!(
            "A value that Ledgerline drew from a sequence may be given again, unless a row has it."
        );
        for name in sequences::without_column(source).await? {
            say!("No column shows how far {name} has come. Set it yourself.");
        }
        let open = opening(source, target.as_deref_mut(), &former, follower.as_ref()).await?;
        let closing = Closing::new(former.destination);
        if let Some(target) = &mut target {
            // A cluster that lets clients in, and cannot commit, is the very case for this option.
            has_closed = matches!(timeout(PATIENCE, closing.begin(target)).await, Ok(Ok(())));
        }
        match target.filter(|_| has_closed) {
            Some(target) => commit_while_closed(source, target, &closing, &open)
                .await
                .context("both sides may be closed; repeat the command")?,
            None => source.execute(&format!("{BEGIN_UNDER_LOCK}; {open}; COMMIT")).await?,
        }
        list_what_stays_behind(source).await?;
    }
    if has_closed {
        say!("The source is open, and Ledgerline's database takes no more writes.");
    } else {
        say!("The source is open. Ledgerline was not closed, so keep all clients away from it.");
    }
    guard::remove(source, false).await;
    match follower {
        Some(follower) => follower.forget(source).await,
        None => Ok(()),
    }
}

async fn list_what_stays_behind(source: &mut Side) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT name || ' has its rows from before the move. Refresh it.' FROM {RELATIONS} WHERE relkind = 'm'
         UNION ALL SELECT format('%s.%I has Ledgerline''s transaction ids, and the source''s next ones are lower.',
                 name, attname)
             FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid WHERE relkind = 'r' AND atttypid::regtype::text = 'xid8'"
    );
    for line in source.column(&sql).await? {
        say!("{line}");
    }
    Ok(())
}

/// The subscription goes last, since it tells a later call that the source has been opened.
async fn tidy(
    source: &mut Side,
    target: &mut Side,
    follower: Option<&Follower>,
) -> anyhow::Result<()> {
    guard::remove(source, false).await;
    if let Some(follower) = follower {
        target.column(&way_back::drop_slot(&follower.slot)).await?;
        follower.forget(source).await?;
    }
    Ok(())
}
