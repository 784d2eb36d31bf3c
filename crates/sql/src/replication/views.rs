//! `pg_replication_slots` and `pg_stat_replication`.

use ledgerline_catalog::predefined::READ_ALL_STATS;
use ledgerline_catalog::{EngineResult, SlotState};
use ledgerline_value::{PgLsn, Result, Value};

use super::lingering::lingers;
use super::slots::{self, Holder};
use super::upkeep::bound;
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

pub fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::reading(
            12950,
            "pg_replication_slots",
            "slot_name name, plugin name, slot_type text=logical, datoid oid, database name, \
             temporary bool, active bool, active_pid int4, xmin xid=null, catalog_xmin xid=null, \
             restart_lsn pg_lsn, confirmed_flush_lsn pg_lsn, wal_status text, safe_wal_size int8, \
             two_phase bool=f",
            |cx| Box::pin(slot_rows(cx)),
        )
        .live(),
        SystemRelation::new(
            12951,
            "pg_stat_replication",
            "pid int4, usesysid oid, usename name, application_name text, client_addr inet, \
             client_hostname text=null, client_port int4, backend_start timestamptz, \
             backend_xmin xid=null, state text, sent_lsn pg_lsn, write_lsn pg_lsn, \
             flush_lsn pg_lsn, replay_lsn pg_lsn, write_lag interval=null, \
             flush_lag interval=null, replay_lag interval=null, sync_priority int4=0, \
             sync_state text=async, reply_time timestamptz",
            |cx| {
                let holders = cx.session.node.slot_holders.all().into_iter();
                holders.filter_map(|holder| sender_row(cx, holder)).collect()
            },
        )
        .live(),
    ]
}

async fn slot_rows(cx: &mut Context) -> Result<Vec<Row>> {
    let (node, latest) = (cx.session.node.clone(), cx.txn.latest().sql()?);
    let mut rows = Vec::new();
    let slots = slots::read(&node, &mut cx.txn, &latest).await?;
    for mut slot in slots.into_iter().filter(|it| !lingers(it)) {
        slot.confirmed = cx.session.replication.moves.position_of(&slot);
        let holder = node.slot_holders.of(&slot);
        let reported = holder.and_then(|holder| holder.progress).map_or(0, |it| it.flushed);
        let is_whole = slot.state != SlotState::Lost;
        let mut room = None;
        if is_whole {
            let held = cx.txn.change_bytes_after(&latest, slot.confirmed).await.sql()?;
            room = Some(bound(&cx.catalog, &cx.txn, held) as i64 - held as i64);
        }
        rows.push(row![
            slot.name,
            slot.plugin.name(),
            slot.database.0,
            cx.catalog.database_with(slot.database).map(|it| &*it.name),
            slot.is_temporary,
            holder.is_some(),
            holder.map(|holder| holder.pid),
            is_whole.then_some(PgLsn(slot.confirmed)),
            (slot.state != SlotState::Creating).then_some(PgLsn(slot.confirmed.max(reported))),
            if is_whole { "reserved" } else { "lost" },
            room,
        ]);
    }
    Ok(rows)
}

fn sender_row(cx: &Context, holder: Holder) -> Option<Row> {
    let (progress, backend) = (holder.progress?, cx.session.node.backend(holder.pid)?);
    let activity = backend.activity.lock().clone();
    let user = cx.catalog.role_name(activity.role);
    let public = row![holder.pid, activity.role, user, activity.application.for_others()];
    let known = |position: u64| (position > 0).then_some(PgLsn(position));
    let mut private = row![
        backend.address.map(|address| Value::Inet(address.ip().into())),
        backend.address.map(|address| i32::from(address.port())),
        Value::TimestampTz(backend.started),
        if progress.is_caught_up { "streaming" } else { "catchup" },
        known(progress.sent),
        known(progress.written),
        known(progress.flushed),
        known(progress.applied),
        progress.replied.map(Value::TimestampTz),
    ];
    let may_see = |role| cx.catalog.acts_as(cx.session.role(), role);
    if !may_see(activity.role) && !may_see(READ_ALL_STATS) {
        private.fill(Value::Null);
    }
    Some([public, private].concat())
}
