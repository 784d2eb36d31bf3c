//! `pg_subscription`, `pg_subscription_rel` and the views of the workers.

use std::sync::atomic::Ordering::Relaxed;

use ledgerline_catalog::{Oid, Subscription};
use ledgerline_value::{PgLsn, Result, SqlError, Value};

use super::progress::Progress;
use super::worker::Status;
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

pub(crate) const PG_SUBSCRIPTION: Oid = 6100;

pub(crate) fn relations() -> Vec<SystemRelation> {
    let all = [
        SystemRelation::new(
            PG_SUBSCRIPTION,
            "pg_subscription",
            "oid oid, subdbid oid, subskiplsn pg_lsn, subname name, subowner oid, subenabled bool, \
             subbinary bool=f, substream bool=f, subtwophasestate char=d, subdisableonerr bool, \
             subconninfo text, subslotname name, subsynccommit text=on, subpublications _text",
            |cx| cx.catalog.subscriptions().map(|it| definition_row(cx, it)).collect(),
        ),
        SystemRelation::reading(
            6102,
            "pg_subscription_rel",
            "srsubid oid, srrelid oid, srsubstate char, srsublsn pg_lsn",
            |cx| Box::pin(table_rows(cx)),
        ),
        SystemRelation::new(
            12953,
            "pg_stat_subscription",
            "subid oid, subname name, pid int4, relid oid, received_lsn pg_lsn, \
             last_msg_send_time timestamptz=null, last_msg_receipt_time timestamptz, \
             latest_end_lsn pg_lsn, latest_end_time timestamptz, copied_rows int8",
            |cx| cx.catalog.subscriptions().flat_map(|it| worker_rows(cx, it)).collect(),
        ),
        SystemRelation::reading(
            12954,
            "pg_stat_subscription_stats",
            "subid oid, subname name, apply_error_count int8, sync_error_count int8, \
             stats_reset timestamptz=null, last_error text, restored bool",
            |cx| Box::pin(errors_rows(cx)),
        ),
        SystemRelation::reading(
            12955,
            "pg_replication_origin_status",
            "local_id oid, external_id text, remote_lsn pg_lsn, local_lsn pg_lsn=null",
            |cx| Box::pin(position_rows(cx)),
        )
        .for_superusers(),
    ];
    all.into_iter().map(SystemRelation::live).collect()
}

/// A connection string has a password, and an error may have the values of any table.
fn may_see_secrets(cx: &Context) -> bool {
    cx.catalog.is_superuser(cx.session.role())
}

fn definition_row(cx: &Context, it: &Subscription) -> Row {
    row![
        it.oid,
        cx.catalog.database_id().0,
        PgLsn(it.skipped.unwrap_or_default()),
        &*it.name,
        it.owner,
        it.is_enabled,
        it.disables_on_error,
        may_see_secrets(cx).then_some(&*it.connection.0),
        it.slot.as_deref(),
        Value::array(it.publications.iter().map(|name| Value::from(&**name))),
    ]
}

fn workers(cx: &Context, subscription: Oid) -> Vec<Status> {
    let run =
        cx.session.node.subscribers.0.lock().get(&subscription).and_then(|it| it.run.upgrade());
    run.map(|run| run.state.lock().workers.values().cloned().collect()).unwrap_or_default()
}

async fn table_rows(cx: &mut Context) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for subscription in cx.catalog.subscriptions().cloned().collect::<Vec<_>>() {
        let workers = workers(cx, subscription.oid);
        for (&oid, table) in &subscription.tables {
            let progress = Progress { subscription: subscription.oid, table: Some(oid) };
            let copied = progress.read(&mut cx.txn).await?.map(|it| PgLsn(it.position));
            let state = match copied {
                None if workers.iter().any(|worker| worker.table == Some(oid)) => "d",
                None if table.wants_copy => "i",
                _ => "r",
            };
            rows.push(row![subscription.oid, oid, state, copied]);
        }
    }
    Ok(rows)
}

async fn position_rows(cx: &mut Context) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for subscription in cx.catalog.subscriptions().map(|it| it.oid).collect::<Vec<_>>() {
        let stored = Progress { subscription, table: None }.read(&mut cx.txn).await?;
        rows.extend(
            stored.map(|it| row![subscription, format!("pg_{subscription}"), PgLsn(it.position)]),
        );
    }
    Ok(rows)
}

/// A subscription that has no worker has one row of nulls.
fn worker_rows(cx: &Context, subscription: &Subscription) -> Vec<Row> {
    let row = |status: Option<&Status>| {
        let (received, received_at) = status.and_then(|it| it.received).unzip();
        let (reported, reported_at) = status.and_then(|it| it.reported).unzip();
        row![
            subscription.oid,
            &*subscription.name,
            status.map(|it| it.backend.pid),
            status.and_then(|it| it.table),
            received.map(PgLsn),
            received_at.map(Value::TimestampTz),
            reported.map(PgLsn),
            reported_at.map(Value::TimestampTz),
            status.filter(|it| it.table.is_some()).map(|it| it.copied_rows.load(Relaxed)),
        ]
    };
    match &workers(cx, subscription.oid)[..] {
        [] => vec![row(None)],
        all => all.iter().map(Some).map(row).collect(),
    }
}

async fn errors_rows(cx: &mut Context) -> Result<Vec<Row>> {
    let (catalog, mut rows) = (cx.catalog.clone(), Vec::new());
    for subscription in catalog.subscriptions().collect::<Vec<_>>() {
        let is_restored = super::site::is_restored(cx, subscription).await?;
        let progress = Progress { subscription: subscription.oid, table: None };
        let stored = progress.read_error(&mut cx.txn).await?.filter(|_| !subscription.is_enabled);
        rows.push(errors_row(cx, subscription, stored, is_restored));
    }
    Ok(rows)
}

fn errors_row(
    cx: &Context,
    subscription: &Subscription,
    stored_error: Option<String>,
    is_restored: bool,
) -> Row {
    let histories = cx.session.node.subscribers.0.lock();
    let history = histories.get(&subscription.oid);
    let failure = history.and_then(|it| it.failure.as_ref());
    row![
        subscription.oid,
        &*subscription.name,
        history.map_or(0, |it| it.apply_errors),
        history.map_or(0, |it| it.copy_errors),
        failure.map(|it| spell_out(&it.error)).or(stored_error).filter(|_| may_see_secrets(cx)),
        is_restored,
    ]
}

pub(super) fn spell_out(error: &SqlError) -> String {
    let mut text = format!("{}: {}", error.state, error.message);
    for (label, part) in
        [("DETAIL", &error.detail), ("HINT", &error.hint), ("CONTEXT", &error.context)]
    {
        text.extend(part.as_ref().map(|part| format!("\n{label}: {part}")));
    }
    text
}
