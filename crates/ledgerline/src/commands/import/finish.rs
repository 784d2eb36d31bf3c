//! `import --finish`. All that takes long is done first, so that the source's clients pause only for what
//! has changed since.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};

use super::interruptions::Interruptions;
use super::inventory::Inventory;
use super::record::{Destination, Pause};
use super::views::Views;
use super::way_back::{self, WayBack};
use super::{
    HALT, Import, RESUME, compare, definitions, locale, login, new_tables, pause, roles, schema,
    sequences,
};

/// The source is given back to its clients if the pause lasts this long.
const PAUSE_LIMIT: Duration = Duration::from_secs(60);

pub async fn run(import: &mut Import, keeps_way_back: bool) -> anyhow::Result<()> {
    schema::report(&login::problems(&mut import.source).await?)?;
    way_back::discard(import).await?;
    let way_back = if keeps_way_back { Some(WayBack::plan(import).await?) } else { None };
    let mut interruptions = Interruptions::watch()?;
    let (compared, views) = match interruptions.unless(prepare(import)).await {
        Ok(prepared) => prepared,
        Err(error) => return Err(resume_after(import, error).await),
    };

    let destination = Destination::of(&mut import.target).await?;
    let mut pause = Pause { destination, ..Pause::plan(&mut import.source).await? };
    let watches = new_tables::may_watch(&mut import.source).await?;
    if !watches && !keeps_way_back && !pause.had_moved {
        pause.barred_creators = new_tables::creators(&mut import.source).await?;
    }
    say!("Stopping the source's writes.");
    let paused = Instant::now();
    let work = hand_over(import, &pause, &compared, views, way_back.as_ref(), watches);
    let handed_over = tokio::select! {
        outcome = interruptions.unless(work) => outcome,
        () = tokio::time::sleep(PAUSE_LIMIT) => Err(anyhow!("the last changes took too long")),
    };
    if let Err(error) = handed_over {
        let still_closed = format!("{error:#}, and the source is still closed; repeat the command");
        if !pause.end(import).await.context(still_closed)? {
            return Err(error);
        }
        let error = error.context("the source takes writes again");
        return Err(resume_after(import, error).await);
    }
    let seconds = paused.elapsed().as_secs_f64();
    say!("Ledgerline has every commit, after a pause of {seconds:.2} s. Send the clients to it.");
    if let Some(way_back) = way_back {
        say!("The source can follow with: {}", way_back.subscription());
        say!("To fail back to it later, run import --return.");
    }
    import.clean_up().await.context("the move is done, but --abort must still tidy up")
}

/// Lets the subscription go on after a failure, and returns what to report.
async fn resume_after(import: &mut Import, error: anyhow::Error) -> anyhow::Error {
    match import.alter_subscription(RESUME).await {
        Ok(()) => error,
        Err(second) => second.context(format!("{error:#}, and the subscription may stand still")),
    }
}

/// Does all that needs no pause. Returns the tables that were found equal, and the views that were copied.
async fn prepare(import: &mut Import) -> anyhow::Result<(Inventory, Views)> {
    require_movable(import).await?;
    roles::list_missing_passwords(&mut import.source, &mut import.target).await?;
    import.alter_subscription(RESUME).await?;
    import.catch_up().await?;
    let inventory = Inventory::take(import).await?;
    definitions::require_same(import).await?;
    compare::run(import, &inventory.tables).await?;
    import.alter_subscription(RESUME).await?;
    let mut views = Views::default();
    views.copy(import).await?;
    // This reads whole tables, so it comes as late as it can without lengthening the pause.
    let Import { source, target, accepted_differences, .. } = import;
    schema::report(&locale::stored_searches(source, accepted_differences).await?)?;
    schema::list_replication(source, target).await?;
    import.catch_up().await?;
    Ok((inventory, views))
}

async fn require_movable(import: &mut Import) -> anyhow::Result<()> {
    let mut problems = schema::unpublishable(&mut import.source).await?;
    problems.extend(pause::unstoppable(&mut import.source).await?);
    let Import { source, target, accepted_locales, .. } = import;
    problems.extend(locale::problems(source, target, accepted_locales).await?);
    schema::report(&problems)
}

async fn hand_over(
    import: &mut Import,
    pause: &Pause,
    compared: &Inventory,
    mut views: Views,
    way_back: Option<&WayBack>,
    watches: bool,
) -> anyhow::Result<()> {
    pause.begin(import).await?;
    require_movable(import).await?;
    compared.require_unchanged(import).await?;
    definitions::require_same(import).await?;
    views.copy(import).await?;
    for script in sequences::positions(&mut import.source).await? {
        import.change_target(&script).await?;
    }
    // An outbox's poller has passed the source's ids, and would never see a row that has a lower one.
    let id = import.source.value("SELECT txid_current()").await?;
    import.change_target(&format!("SELECT ledgerline_skip_xact_ids('{id}')")).await?;
    // Dropping the subscription needs a new connection to the source, which may fail once the move is final.
    // It would then bring back whatever the source takes from Ledgerline, over newer rows.
    import.alter_subscription(HALT).await?;
    if let Some(way_back) = way_back {
        way_back.open(import).await?;
    }
    pause.make_final(import, watches).await
}
