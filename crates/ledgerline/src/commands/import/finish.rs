//! `import --finish`. All that takes long is done first, so that the source's clients pause only for its
//! last transactions and its sequences.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};

use super::inventory::Inventory;
use super::schema::{self, RELATIONS};
use super::{Import, compare, way_back};
use crate::node::Signals;

/// The source is given back to its clients if the pause lasts this long.
const PAUSE_LIMIT: Duration = Duration::from_secs(60);

const RESUME: &str = "SET (stop_lsn = NONE)";

pub async fn run(import: &mut Import, keeps_way_back: bool) -> anyhow::Result<()> {
    let way_back = if keeps_way_back { Some(way_back::choose_slot(import).await?) } else { None };
    let way_back = way_back.as_deref();
    let mut signals = Signals::watch()?;
    let compared = match unless_signalled(&mut signals, prepare(import)).await {
        Ok(compared) => compared,
        Err(error) => {
            let resumed = import.alter_subscription(RESUME).await;
            resumed.context(format!("{error:#}, and the subscription may stand still"))?;
            return Err(error);
        }
    };

    let sql = "SELECT 'ALTER DATABASE ' || quote_ident(datname), datconnlimit
        FROM pg_database WHERE datname = current_database()";
    let [alter, limit] =
        import.source.query(sql).await?.pop().context("the source has no database")?;
    // A client can override the setting, and a superuser the limit, so both are used.
    let close =
        format!("{alter} SET default_transaction_read_only = on; {alter} CONNECTION LIMIT 0");
    let limit = if limit == "0" { "-1" } else { &limit };
    let reopen =
        format!("{alter} RESET default_transaction_read_only; {alter} CONNECTION LIMIT {limit}");
    println!("Stopping the source's writes. To undo that: BEGIN READ WRITE; {reopen}; COMMIT");

    let paused = Instant::now();
    let handed_over = tokio::select! {
        outcome = unless_signalled(&mut signals, hand_over(import, &close, &compared, way_back)) => outcome,
        () = tokio::time::sleep(PAUSE_LIMIT) => Err(anyhow!("the last changes took too long")),
    };
    if let Err(error) = handed_over {
        import
            .source
            .execute(&reopen)
            .await
            .context(format!("{error:#}, and the source is still closed"))?;
        return Err(error.context("the source takes writes again"));
    }
    let seconds = paused.elapsed().as_secs_f64();
    println!(
        "Ledgerline has every commit, after a pause of {seconds:.2} s. Send the clients to it."
    );
    if let Some(slot) = way_back {
        way_back::explain(slot);
    }
    import.clean_up().await.context("the move is done, but --abort must still tidy up")
}

async fn unless_signalled<T>(
    signals: &mut Signals,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        _ = signals.next() => Err(anyhow!("interrupted")),
        outcome = work => outcome,
    }
}

/// Does all that needs no pause, and returns the tables that were found equal.
async fn prepare(import: &mut Import) -> anyhow::Result<Inventory> {
    schema::report(&schema::unpublishable(&mut import.source).await?)?;
    import.alter_subscription(RESUME).await?;
    import.catch_up().await?;
    let inventory = Inventory::take(import).await?;
    compare::run(import, &inventory.tables).await?;
    import.alter_subscription(RESUME).await?;
    refresh_views(import).await?;
    import.catch_up().await?;
    Ok(inventory)
}

/// Replication brings no materialized view's rows. One view may read another, so this goes round until
/// all are filled.
async fn refresh_views(import: &mut Import) -> anyhow::Result<()> {
    let sql =
        format!("SELECT name FROM {RELATIONS} WHERE relkind = 'm' AND relispopulated ORDER BY oid");
    let mut waiting = import.source.column(&sql).await?;
    while !waiting.is_empty() {
        let (count, mut failure) = (waiting.len(), Ok(()));
        for name in std::mem::take(&mut waiting) {
            // Its query runs as its owner, so it may read views.
            let refresh = format!(
                "SET LOCAL search_path = public; SET LOCAL restrict_nonsystem_relation_kind = '';
                 REFRESH MATERIALIZED VIEW {name}"
            );
            if let Err(error) = import.target.execute(&refresh).await {
                failure = Err(error.context(name.clone()));
                waiting.push(name);
            }
        }
        if waiting.len() == count {
            return failure;
        }
    }
    Ok(())
}

async fn hand_over(
    import: &mut Import,
    close: &str,
    compared: &Inventory,
    way_back: Option<&str>,
) -> anyhow::Result<()> {
    import.source.execute(close).await?;
    let closed = import.source.value("SELECT clock_timestamp()").await?;
    // A role that may not see a session's start may not end it either, and so fails here.
    let end_sessions = format!(
        "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
         WHERE datname = current_database() AND pid <> pg_backend_pid() AND usesysid IS NOT NULL
             AND coalesce(backend_type = 'client backend' AND backend_start <= '{closed}', true)"
    );
    // Its commit flushes the log, which may hold asynchronous commits.
    let mark = "SET LOCAL synchronous_commit = local; SELECT pg_logical_emit_message(true, 'ledgerline', '')";
    // A session that was just starting may show only later, so they are looked for again at the end.
    let mut has_all = false;
    loop {
        if import.source.value(&end_sessions).await? != "0" {
            has_all = false;
            tokio::time::sleep(super::POLL).await;
        } else if has_all {
            break;
        } else {
            // This comes before the mark, which is then after the commit of any that has gone.
            let prepared = "pg_prepared_xacts WHERE database = current_database()";
            ensure!(!import.source.exists(prepared).await?, "the source has prepared transactions");
            let end = import.source.value(mark).await?;
            import.reach(&end).await?;
            has_all = true;
        }
    }
    schema::report(&schema::unpublishable(&mut import.source).await?)?;
    compared.require_unchanged(import).await?;
    copy_sequences(import).await?;
    // An outbox's poller has passed the source's ids, and would never see a row that has a lower one.
    let id = import.source.value("SELECT txid_current()").await?;
    import.target.value(&format!("SELECT ledgerline_skip_xact_ids('{id}')")).await?;
    match way_back {
        Some(slot) => way_back::open(import, slot).await,
        None => Ok(()),
    }
}

async fn copy_sequences(import: &mut Import) -> anyhow::Result<()> {
    let sql = format!(
        "SELECT format('SELECT %L, last_value, is_called::text FROM %s;', quote_literal(name), name)
         FROM {RELATIONS} WHERE relkind = 'S'"
    );
    let read = import.source.column(&sql).await?.concat();
    let set = |[name, last, is_called]: [String; 3]| {
        format!("SELECT setval({name}, '{last}', {is_called});")
    };
    let script: String = import.source.query(&read).await?.into_iter().map(set).collect();
    import.target.column(&script).await.map(drop)
}
