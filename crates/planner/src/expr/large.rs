//! Keeping a call on large values cancellable.
//!
//! A built-in function may take seconds over a value of many megabytes, often inside a library that
//! has no checkpoints. Such a call is made on another thread, which the session can stop waiting for.
//! So no function has to be careful about the size of its arguments.

use ledgerline_value::builtin::Builtin;
use ledgerline_value::panics::pure_in_background;
use ledgerline_value::{self as value, Result, Value, wire};

/// The slowest functions take some tens of nanoseconds for a byte, and the fastest take about as long
/// for this many as it takes to start a thread.
const LARGE_BYTES: usize = 512 << 10;

#[inline]
pub fn any_is_large(args: &[Value]) -> bool {
    args.iter().any(|arg| arg.exceeds(LARGE_BYTES))
}

#[inline]
pub(crate) fn is_large_call(function: &Builtin, args: &[Value]) -> bool {
    function.work.map_or_else(|| any_is_large(args), |work| work(args) > LARGE_BYTES)
}

/// Appends a value's text form, for a client.
#[inline]
pub fn write_text(env: &value::Context, value: &Value, out: &mut Vec<u8>) -> Result<()> {
    // Text is only copied, which another thread would not save.
    if value.as_str().is_some() || !value.exceeds(LARGE_BYTES) {
        wire::write_text(env, value, out);
        return Ok(());
    }
    let convert = |env: &_, args: &[Value]| {
        let mut text = Vec::new();
        wire::write_text(env, &args[0], &mut text);
        Ok(text)
    };
    out.append(&mut call_aside(env, std::slice::from_ref(value), convert)?);
    Ok(())
}

/// Runs `call` on copies of its arguments, which share their memory.
#[cold]
pub fn call_aside<T: Send + 'static>(
    env: &value::Context,
    args: &[Value],
    call: impl FnOnce(&value::Context, &[Value]) -> Result<T> + Clone + Send + 'static,
) -> Result<T> {
    let env = env.clone();
    let args = args.to_vec();
    pure_in_background(move || call(&env, &args))
}
