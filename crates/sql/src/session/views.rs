//! The system views that show sessions: `pg_stat_activity` and its kin.

use ledgerline_catalog::predefined::READ_ALL_STATS;
use ledgerline_value::{ObjectNames, Type, Value};

use super::Backend;
use crate::Context;
use crate::monitor;
use crate::settings::table;
use crate::settings::table::{DEFINITIONS, Definition, Kind};
use crate::system_object::{SystemRelation, row};

pub(crate) fn relations() -> Vec<SystemRelation> {
    let own = [
        SystemRelation::new(
            12900,
            "pg_stat_activity",
            "datid oid, datname name, pid int4, leader_pid int4=null, usesysid oid, usename name, \
             application_name text, client_addr inet, client_hostname text=null, client_port int4, \
             backend_start timestamptz, xact_start timestamptz, query_start timestamptz, \
             state_change timestamptz, wait_event_type text, wait_event text, state text, \
             backend_xid xid, backend_xmin xid=null, query_id int8=null, query text, \
             backend_type text=client backend",
            |cx| {
                let locks = monitor::awaited_locks(cx);
                let backends = cx.session.node.backends();
                backends
                    .iter()
                    .filter_map(|it| activity(cx, it, locks.get(&it.pid).copied()))
                    .collect()
            },
        )
        .live(),
        SystemRelation::new(
            12902,
            "pg_settings",
            "name text, setting text, unit text, category text=null, short_desc text=, \
             extra_desc text=null, context text, vartype text, source text, min_val text=null, \
             max_val text=null, enumvals _text=null, boot_val text, reset_val text=null, \
             sourcefile text=null, sourceline int4=null, pending_restart bool=f",
            |cx| DEFINITIONS.iter().map(|definition| setting(cx, definition)).collect(),
        ),
        SystemRelation::new(
            12903,
            "pg_prepared_statements",
            "name text, statement text, prepare_time timestamptz, parameter_types _regtype, \
             from_sql bool, generic_plans int8=null, custom_plans int8=null",
            prepared_statements,
        ),
        SystemRelation::new(
            12904,
            "pg_cursors",
            "name text, statement text, is_holdable bool, is_binary bool, is_scrollable bool, \
             creation_time timestamptz",
            |cx| {
                let rows = cx.session.portals.named().map(|(name, portal)| {
                    let cursor = portal.cursor;
                    let text = portal.statement.as_ref().map(|it| &*it.text);
                    row![
                        &**name,
                        text,
                        cursor.hold,
                        cursor.binary,
                        cursor.scroll,
                        Value::TimestampTz(cursor.created)
                    ]
                });
                rows.collect()
            },
        ),
    ];
    own.into_iter().chain(monitor::relations()).collect()
}

/// `None` for a client that has not logged in.
fn activity(cx: &Context, backend: &Backend, awaited_lock: Option<&str>) -> Option<Vec<Value>> {
    let activity = backend.activity.lock().clone();
    let user = cx.catalog.role(activity.role)?;
    let database = cx.catalog.database_with(activity.database).map(|it| &*it.name);
    let is_own = backend.pid == cx.session.backend.pid;
    let name = &activity.application;
    let application = if is_own { &name.newest } else { name.for_others() };
    let public =
        row![activity.database.0, database, backend.pid, user.oid, &*user.name, application];
    let lock_wait = awaited_lock.map(|lock| ("Lock", lock));
    let (wait_type, wait) = lock_wait.or(monitor::wait_event(backend, activity.state)).unzip();
    let time = |micros: Option<i64>| micros.map(Value::TimestampTz);
    let (viewer, query) = (cx.session.role(), activity.query.as_deref().unwrap_or_default());
    // A role that monitors must not learn the password of a subscription's source.
    let has_word =
        |word: &[u8]| query.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word));
    let has_secret = !cx.catalog.acts_as(viewer, user.oid)
        && has_word(b"subscription")
        && has_word(b"connection");
    let mut private = row![
        backend.address.map(|address| Value::Inet(address.ip().into())),
        backend.address.map(|address| i32::from(address.port())),
        time(Some(backend.started)),
        time(activity.transaction_started),
        time(activity.query_started),
        time(activity.state_changed),
        wait_type,
        wait,
        activity.state,
        cx.session.node.open_ids.xid_of(backend.pid),
        if has_secret { monitor::for_log(query) } else { query.to_owned() },
    ];
    if !cx.catalog.acts_as(viewer, user.oid) && !cx.catalog.acts_as(viewer, READ_ALL_STATS) {
        private = vec![Value::Null; private.len() - 1];
        private.push(Value::text("<insufficient privilege>"));
    }
    Some([public, private].concat())
}

fn setting(cx: &Context, definition: &Definition) -> Vec<Value> {
    let shown = cx.setting(definition.name).unwrap_or_default();
    let (unit, vartype) = match definition.kind {
        Kind::Bool => (None, "bool"),
        Kind::Integer(..) => (None, "integer"),
        Kind::Milliseconds | Kind::MillisecondsOrNever => (Some("ms"), "integer"),
        Kind::Kilobytes => (Some("kB"), "integer"),
        Kind::Megabytes => (Some("MB"), "integer"),
        Kind::Choice(_) => (None, "enum"),
        Kind::Fixed if matches!(definition.default, "on" | "off") => (None, "bool"),
        Kind::Fixed if definition.default.parse::<u32>().is_ok() => (None, "integer"),
        _ => (None, "string"),
    };
    let bare = |text: &str| {
        let amount = match definition.kind {
            Kind::Megabytes => table::megabytes(text),
            _ => unit.and(table::milliseconds(text).or(table::kilobytes(text))),
        };
        amount.map_or_else(|| text.to_owned(), |amount| amount.to_string())
    };
    let context = match definition.kind {
        Kind::Fixed => "internal",
        _ if table::is_for_superusers(definition.name) => "superuser",
        _ => "user",
    };
    let source = if shown == definition.default { "default" } else { "session" };
    row![definition.name, bare(&shown), unit, context, vartype, source, bare(definition.default)]
}

fn prepared_statements(cx: &Context) -> Vec<Vec<Value>> {
    let namer = cx.namer();
    let regtype = |ty: &Type| {
        Value::Reg(ty.oid(), namer.name_of(&Type::RegType, ty.oid()).unwrap_or_default().into())
    };
    let named = cx.session.prepared.iter().filter(|(name, _)| !name.is_empty());
    let rows = named.map(|(name, prepared)| {
        let statement = &prepared.statement;
        let created = Value::TimestampTz(prepared.created);
        let types = Value::array(statement.param_types.iter().map(regtype));
        row![&**name, &*statement.text, created, types, prepared.from_sql]
    });
    rows.collect()
}
