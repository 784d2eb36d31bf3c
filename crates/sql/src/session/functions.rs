//! Built-in functions that read or steer sessions.

use std::time::Duration;

use ledgerline_catalog::EngineResult;
use ledgerline_engine::usage::WaitEvent;
use ledgerline_engine::{Error, LockMode, LockName, Wait};
use ledgerline_value::{Result, Value, bail, error, state};

use super::{Interrupt, Severity};
use crate::Context;
use crate::system_object::{Function, builtins};

/// Longer than any process lives, and short enough for a timer.
const MAX_SLEEP_SECONDS: f64 = 365.0 * 86_400.0;

#[derive(Clone, Copy)]
enum Span {
    Session,
    Transaction,
}

pub(crate) fn functions() -> Vec<Function> {
    use LockMode::{Exclusive, Share};
    use Span::{Session, Transaction};
    let mut all = builtins! { |cx, args|
        Stable "current_setting" [(Text) (Text, Bool)] -> Text = current_setting(cx, args).await?;
        Stable "pg_backend_pid" [()] -> Int4 = cx.session.backend.pid;
        Stable "pg_postmaster_start_time" [()] -> TimestampTz = Value::TimestampTz(cx.session.node.started);
        Volatile "pg_is_in_recovery" [()] -> Bool = cx.is_standby();
        Volatile "pg_cancel_backend" [(Int4)] -> Bool = signal(cx, &args[0], Interrupt::Cancel)?;
        Volatile "pg_terminate_backend" [(Int4)] -> Bool = signal(cx, &args[0], Interrupt::Terminate)?;
        Stable "inet_client_addr" [()] -> Inet = cx.session.backend.address.map(|it| Value::Inet(it.ip().into()));
        Stable "inet_client_port" [()] -> Int4 = cx.session.backend.address.map(|it| i32::from(it.port()));
        Stable "pg_trigger_depth" [()] -> Int4 = cx.calls.trigger_depth;
        Volatile "pg_sleep_for" [(Interval)] -> Void = sleep_for(cx, &args[0]).await?;
        Volatile "pg_sleep" [(Float8)] -> Void = sleep(cx, &args[0]).await?;

        Volatile "pg_advisory_lock" [(Int8) (Int4, Int4)] -> Void = lock(cx, args, Session, Exclusive).await?;
        Volatile "pg_advisory_lock_shared" [(Int8) (Int4, Int4)] -> Void = lock(cx, args, Session, Share).await?;
        Volatile "pg_advisory_xact_lock" [(Int8) (Int4, Int4)] -> Void = lock(cx, args, Transaction, Exclusive).await?;
        Volatile "pg_advisory_xact_lock_shared" [(Int8) (Int4, Int4)] -> Void =
            lock(cx, args, Transaction, Share).await?;
        Volatile "pg_try_advisory_lock" [(Int8) (Int4, Int4)] -> Bool =
            acquire(cx, args, Session, Exclusive, Wait::No).await?;
        Volatile "pg_try_advisory_lock_shared" [(Int8) (Int4, Int4)] -> Bool =
            acquire(cx, args, Session, Share, Wait::No).await?;
        Volatile "pg_try_advisory_xact_lock" [(Int8) (Int4, Int4)] -> Bool =
            acquire(cx, args, Transaction, Exclusive, Wait::No).await?;
        Volatile "pg_try_advisory_xact_lock_shared" [(Int8) (Int4, Int4)] -> Bool =
            acquire(cx, args, Transaction, Share, Wait::No).await?;
        Volatile "pg_advisory_unlock" [(Int8) (Int4, Int4)] -> Bool = unlock(cx, args, Exclusive);
        Volatile "pg_advisory_unlock_shared" [(Int8) (Int4, Int4)] -> Bool = unlock(cx, args, Share);
        Volatile "pg_advisory_unlock_all" [()] -> Void = {
            cx.session.backend.client.unlock_all_for_session();
            Value::VOID
        };
    };
    let lenient = builtins! { |cx, args|
        Volatile "set_config" [(Text, Text, Bool)] -> Text = set_config(cx, args).await?;
    };
    all.extend(lenient.into_iter().map(Function::taking_nulls));
    let export = builtins! { |cx, args|
        Volatile "pg_export_snapshot" [()] -> Text = cx.export_snapshot()?;
    };
    all.extend(export.into_iter().map(Function::taking_snapshot));
    all.extend(crate::monitor::functions());
    all.extend(crate::notify::functions());
    all.extend(crate::replication::functions());
    all.extend(super::transaction::transaction_ids::functions());
    all
}

async fn current_setting(cx: &mut Context, args: &[Value]) -> Result<Option<String>> {
    let missing_ok = args.get(1).is_some_and(Value::is_true);
    match cx.current_setting(args[0].as_str().unwrap_or_default()).await {
        Err(error) if missing_ok && error.state == state::UNDEFINED_OBJECT => Ok(None),
        value => value.map(Some),
    }
}

async fn set_config(cx: &mut Context, args: &[Value]) -> Result<String> {
    let Some(name) = args[0].as_str() else {
        bail!(NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    };
    cx.set_setting(name, args[1].as_str(), args[2].is_true()).await?;
    cx.setting(name)
}

fn signal(cx: &mut Context, pid: &Value, why: Interrupt) -> Result<bool> {
    let pid = pid.as_int().unwrap_or_default() as i32;
    let Some(backend) = cx.session.node.backend(pid) else {
        cx.session.notice(
            Severity::Warning,
            error!(WARNING, "PID {pid} is not a PostgreSQL backend process"),
        );
        return Ok(false);
    };
    cx.require_right_to_signal(&backend)?;
    backend.interrupt(why);
    let serial = backend.serial.load(std::sync::atomic::Ordering::Relaxed);
    if why == Interrupt::Terminate && serial != 0 {
        cx.session.terminated.push(serial);
    }
    cx.session.check_interrupt().map(|()| true)
}

impl Context {
    pub(crate) fn require_right_to_signal(&self, backend: &super::Backend) -> Result<()> {
        let theirs = backend.activity.lock().role;
        if !self.catalog.may_signal(self.session.role(), theirs) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be a member of the role whose session is being stopped"
            );
        }
        Ok(())
    }
}

async fn sleep(cx: &mut Context, seconds: &Value) -> Result<Value> {
    let seconds = seconds.as_float().filter(|seconds| *seconds > 0.0).unwrap_or(0.0);
    let nap = tokio::time::sleep(Duration::from_secs_f64(seconds.min(MAX_SLEEP_SECONDS)));
    cx.session.backend.interruptible(WaitEvent::Sleep.during(nap)).await.map(|()| Value::VOID)
}

async fn sleep_for(cx: &mut Context, interval: &Value) -> Result<Value> {
    let micros = if let Value::Interval(interval) = interval { interval.span() } else { 0 };
    sleep(cx, &Value::Float8(micros as f64 / 1e6)).await
}

/// One `bigint` and two `integer`s never name the same lock.
fn lock_name(args: &[Value]) -> LockName {
    let part = |value: &Value| value.as_int().unwrap_or_default() as u64;
    let key = match args {
        [high, low] => part(high) << 32 | u64::from(part(low) as u32),
        _ => part(&args[0]),
    };
    LockName::Advisory { space: args.len() as u8, key }
}

async fn lock(cx: &mut Context, args: &[Value], span: Span, mode: LockMode) -> Result<Value> {
    acquire(cx, args, span, mode, Wait::Block).await.map(|_| Value::VOID)
}

async fn acquire(
    cx: &mut Context,
    args: &[Value],
    span: Span,
    mode: LockMode,
    wait: Wait,
) -> Result<bool> {
    // Others can see the key, in `pg_locks` and by trying it (R2).
    let ticket = cx.ticket_for_others();
    cx.session.backend.interruptible(ticket.wait()).await?.sql()?;
    end_if_on_former_writer(cx)?;
    let taken = match span {
        Span::Session => {
            cx.forbid_repeating();
            cx.session.backend.client.lock_for_session(lock_name(args), mode, wait).await
        }
        Span::Transaction => cx.txn.lock(lock_name(args), mode, wait).await,
    };
    // The node may have stepped down since, and a wait may have ended for that very reason.
    end_if_on_former_writer(cx)?;
    if taken == Err(Error::LockNotAvailable) { Ok(false) } else { taken.sql().map(|()| true) }
}

/// Each node has advisory locks of its own. A client that has found the writer here would take this
/// node's lock for the one that the writer may be granting to another.
fn end_if_on_former_writer(cx: &Context) -> Result<()> {
    if !cx.is_on_former_writer() {
        return Ok(());
    }
    cx.session.backend.interrupt(Interrupt::Terminate);
    Err(error!(ADMIN_SHUTDOWN, "terminating connection because this node is no longer the writer")
        .with_detail("An advisory lock here would not keep out the writer's clients.")
        .with_hint("Connect again."))
}

fn unlock(cx: &mut Context, args: &[Value], mode: LockMode) -> bool {
    cx.forbid_repeating();
    let held = cx.session.backend.client.unlock_for_session(lock_name(args), mode);
    if !held {
        cx.session.notice(
            Severity::Warning,
            error!(WARNING, "you don't own a lock of type {mode:?}Lock"),
        );
    }
    held
}
