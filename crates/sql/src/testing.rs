//! Bugs on demand, for the tests of what a panic does.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_value::interrupt::in_background;
use ledgerline_value::panics::{Mutex, pure, spawn_pure};
use ledgerline_value::stack::STACK_BYTES;
use ledgerline_value::{Result, SqlError, Value};

use crate::system_object::{Function, builtins};

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// Adds the function `panic_in(place)`. Call it before the process runs any SQL.
pub fn enable_panics() {
    IS_ENABLED.store(true, Relaxed);
}

pub(crate) fn functions() -> Vec<Function> {
    let mut all = builtins! { |cx, args|
        Volatile "panic_in" [(Text)] -> Void = panic_in(args[0].as_str().unwrap_or("")).await?;
    };
    all.retain(|_| IS_ENABLED.load(Relaxed));
    all
}

async fn panic_in(place: &str) -> Result<Value> {
    // This one raises its panic at a line of its own, and not at its caller's.
    let library = || _ = bytes::Bytes::new().split_to(1);
    // The request has been suspended and polled again by the time that it fails.
    tokio::task::yield_now().await;
    match place {
        "a pure library call" => pure(|| {
            library();
            Ok(())
        })?,
        "a call in the background" => pure(|| {
            in_background(STACK_BYTES, library);
            Ok(())
        })?,
        "the engine in the background" => {
            in_background(STACK_BYTES, ledgerline_engine::testing::break_invariant);
        }
        "a blocking call" => {
            spawn_pure(library).await.map_err(|it| SqlError::internal(it.to_string()))?
        }
        "another library call" => library(),
        "the engine" => pure(|| {
            ledgerline_engine::testing::break_invariant();
            Ok(())
        })?,
        "shared state" => {
            let shared = Mutex::new(());
            let _held = shared.lock();
            panic!("a bug under a mutex");
        }
        "another task" => _ = tokio::spawn(async { panic!("a bug in a task") }).await,
        "another thread" => _ = std::thread::spawn(|| panic!("a bug in a thread")).join(),
        _ => panic!("a bug in {place}"),
    }
    Ok(Value::Null)
}
