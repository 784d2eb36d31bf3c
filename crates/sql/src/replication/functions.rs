//! The SQL functions for slots, and for positions in the log.

use std::sync::Arc;

use ledgerline_catalog::row_format::row_bytes;
use ledgerline_catalog::{EngineResult, OutputPlugin};
use ledgerline_value::{Field, PgLsn, Result, SqlError, Type, Value, bail, datetime, error};

use super::create::NewSlot;
use super::decoder::Decoder;
use super::plugin::{Messages, Options};
use super::slots::require_whole;
use crate::Context;
use crate::system_object::function::text;
use crate::system_object::{Function, builtins, row};

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Peek,
    Consume,
}

pub fn functions() -> Vec<Function> {
    use Reading::{Consume, Peek};
    let mut all = builtins! { |cx, args|
        Volatile "pg_current_wal_lsn" [()] -> PgLsn = writers_position(cx).await?;
        Volatile "pg_current_wal_insert_lsn" [()] -> PgLsn = writers_position(cx).await?;
        Volatile "pg_current_wal_flush_lsn" [()] -> PgLsn = writers_position(cx).await?;
        Volatile "pg_last_wal_receive_lsn" [()] -> PgLsn = replicas_position(cx).await?;
        Volatile "pg_last_wal_replay_lsn" [()] -> PgLsn = replicas_position(cx).await?;
        Volatile "pg_last_xact_replay_timestamp" [()] -> TimestampTz = replay_time(cx).await?;
        Volatile "pg_drop_replication_slot" [(Name)] -> Void =
            cx.drop_slot(text(&args[0])).await.map(|()| Value::VOID)?;
    };
    let create = builtins! { |cx, args|
        Volatile "pg_create_logical_replication_slot"
            [(Name, Name) (Name, Name, Bool) (Name, Name, Bool, Bool)] -> Record = create(cx, args).await?;
    };
    all.extend(create.into_iter().map(|function| function.set_of(slot_fields("lsn"))));
    let advance = builtins! { |cx, args|
        Volatile "pg_replication_slot_advance" [(Name, PgLsn)] -> Record = advance(cx, args).await?;
    };
    all.extend(advance.into_iter().map(|function| function.set_of(slot_fields("end_lsn"))));

    let textual = builtins! { |cx, args|
        Volatile "pg_logical_slot_get_changes" [(Name, PgLsn, Int4) (Name, PgLsn, Int4, Text)] -> Record =
            changes(cx, args, Consume, Type::Text).await?;
        Volatile "pg_logical_slot_peek_changes" [(Name, PgLsn, Int4) (Name, PgLsn, Int4, Text)] -> Record =
            changes(cx, args, Peek, Type::Text).await?;
    };
    let binary = builtins! { |cx, args|
        Volatile "pg_logical_slot_get_binary_changes" [(Name, PgLsn, Int4) (Name, PgLsn, Int4, Text)] -> Record =
            changes(cx, args, Consume, Type::Bytea).await?;
        Volatile "pg_logical_slot_peek_binary_changes" [(Name, PgLsn, Int4) (Name, PgLsn, Int4, Text)] -> Record =
            changes(cx, args, Peek, Type::Bytea).await?;
    };
    for (readers, data) in [(textual, Type::Text), (binary, Type::Bytea)] {
        for mut reader in readers {
            let signature = &mut reader.declaration.signature;
            signature.variadic = signature.params.last() == Some(&Type::Text);
            all.push(reader.taking_nulls().set_of(change_fields(data.clone())));
        }
    }
    all
}

fn slot_fields(position: &str) -> Arc<[Field]> {
    Arc::new([Field::new("slot_name", Type::Name), Field::new(position, Type::PgLsn)])
}

fn change_fields(data: Type) -> Arc<[Field]> {
    Arc::new([
        Field::new("lsn", Type::PgLsn),
        Field::new("xid", Type::Xid),
        Field::new("data", data),
    ])
}

fn lsn(value: &Value) -> Option<u64> {
    if let Value::Lsn(position) = value { Some(position.0) } else { None }
}

/// A durable position that includes every commit which this node has shown to anyone.
async fn position(cx: &mut Context) -> Result<u64> {
    let backend = cx.session.backend.clone();
    let snapshot = backend.interruptible(cx.txn.snapshot_at_batch()).await?.sql()?;
    let position = cx.txn.change_position(&snapshot).await.sql()?;
    backend.interruptible(cx.txn.ticket().for_durability().wait()).await?.sql()?;
    Ok(position)
}

async fn writers_position(cx: &mut Context) -> Result<PgLsn> {
    if cx.is_standby() {
        return Err(error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "recovery is in progress")
            .with_hint("On a replica, use pg_last_wal_replay_lsn()."));
    }
    position(cx).await.map(PgLsn)
}

async fn replicas_position(cx: &mut Context) -> Result<Option<PgLsn>> {
    Ok(if cx.is_standby() { Some(PgLsn(position(cx).await?)) } else { None })
}

async fn replay_time(cx: &mut Context) -> Result<Option<Value>> {
    let time = if cx.is_standby() { cx.txn.time_of_last_batch().await.sql()? } else { None };
    Ok(time.map(|micros| Value::TimestampTz(datetime::from_unix_micros(micros))))
}

async fn create(cx: &mut Context, args: &[Value]) -> Result<Value> {
    let is_set = |index: usize| args.get(index).is_some_and(Value::is_true);
    if is_set(3) {
        return Err(SqlError::unsupported("two-phase commit"));
    }
    let (name, plugin) = (text(&args[0]), text(&args[1]));
    let (position, _) = cx.create_slot(NewSlot { name, plugin, is_temporary: is_set(2) }).await?;
    Ok(Value::array([Value::record(slot_fields("lsn"), row![name, PgLsn(position)])]))
}

async fn advance(cx: &mut Context, args: &[Value]) -> Result<Value> {
    let (hold, slot) = cx.hold_slot(text(&args[0])).await?;
    let target = position(cx).await?.min(lsn(&args[1]).unwrap_or_default());
    if target < slot.confirmed {
        let [target, least] = [target, slot.confirmed].map(PgLsn);
        bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot advance replication slot to {target}, minimum is {least}"
        );
    }
    require_whole(&slot)?;
    cx.move_slot(hold, &slot, target)?;
    Ok(Value::array([Value::record(slot_fields("end_lsn"), row![slot.name, PgLsn(target)])]))
}

async fn changes(cx: &mut Context, args: &[Value], reading: Reading, data: Type) -> Result<Value> {
    let Some(name) = args[0].as_str() else {
        bail!(NULL_VALUE_NOT_ALLOWED, "slot name must not be null");
    };
    let (hold, slot) = cx.hold_slot(name).await?;
    let mut decoder = Decoder::new(cx, (hold.clone(), &slot), &options(&args[3..])?).await?;
    if slot.plugin == OutputPlugin::PgOutput && data == Type::Text {
        return Err(error!(
            FEATURE_NOT_SUPPORTED,
            "output plugin \"pgoutput\" produces binary output"
        )
        .with_hint("Use the function whose name ends in _binary_changes."));
    }
    decoder.stop_at = position(cx).await?.min(lsn(&args[1]).unwrap_or(u64::MAX));
    let most = args[2].as_int().filter(|&count| count > 0);
    decoder.messages_left = most.map_or(usize::MAX, |count| count as usize);

    let (fields, mut memory) = (change_fields(data.clone()), cx.account().charge());
    let (mut rows, mut bytes, mut messages, mut has_more) =
        (Vec::new(), 0, Messages::default(), true);
    while has_more {
        has_more = cx.session.backend.interruptible(decoder.next(&mut messages)).await??;
        for index in 0..messages.count() {
            let (position, message) = messages.get(index);
            let message = match data {
                Type::Text => Value::text(&*String::from_utf8_lossy(message)),
                _ => Value::Bytea(message.into()),
            };
            let row = row![PgLsn(position), messages.xid(index), message];
            bytes += 2 * size_of_val(&row[..]) + row_bytes(&row);
            rows.push(Value::record(fields.clone(), row));
        }
        memory.cover(bytes)?;
        cx.spend(messages.count()).await?;
    }
    if reading == Reading::Consume {
        cx.move_slot(hold, &slot, decoder.position)?;
    }
    Ok(Value::array(rows))
}

fn options(args: &[Value]) -> Result<Options> {
    let option =
        |pair: &[Value]| Some((pair[0].as_str()?.into(), Some(pair.get(1)?.as_str()?.into())));
    args.chunks(2).map(option).collect::<Option<_>>().ok_or_else(|| {
        error!(
            INVALID_PARAMETER_VALUE,
            "options must be pairs of a name and a value, without nulls"
        )
    })
}
