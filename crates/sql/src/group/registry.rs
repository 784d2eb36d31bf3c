//! Compiling a statement for groups once, for all the sessions that have it.

use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};

use futures::FutureExt;
use ledgerline_catalog::{DatabaseId, Oid};
use ledgerline_value::Type;
use ledgerline_value::panics::{Mutex, Panic, contain};
use rustc_hash::FxHashMap;

use super::Compiled;
use crate::Context;
use crate::session::{Scope, Statement};

/// Beyond so many statements, each thread compiles its own.
const MAX_SHARED: usize = 1024;

/// What a statement has been compiled to, which is `None` if no call of it can run in a group.
pub(crate) type Grouping = Arc<OnceLock<Option<Arc<Compiled>>>>;

type Key = (DatabaseId, Scope, Arc<str>, Vec<Oid>);

/// Threads cache their statements apart. But a group has the calls of many, and one copy of what they run
/// stays in the processor's cache.
#[derive(Default)]
pub(crate) struct Registry(Mutex<FxHashMap<Key, Weak<Compiled>>>);

/// `statement` must be current.
#[inline]
pub(crate) fn compiled_for<'s>(
    cx: &Context,
    statement: &'s Statement,
) -> Option<&'s Arc<Compiled>> {
    if statement.grouping.get().is_none() {
        find_or_compile(cx, statement);
    }
    statement.grouping.get()?.as_ref()
}

#[cold]
fn find_or_compile(cx: &Context, statement: &Statement) {
    let shared = &cx.session.node.grouped_statements.0;
    let key = statement.follows_from_text().then(|| {
        let types = statement.param_types.iter().map(Type::oid).collect();
        (cx.session.tally.database, cx.scope(), statement.text.clone(), types)
    });
    if let Some(known) = key.as_ref().and_then(|key| shared.lock().get(key)?.upgrade()) {
        statement.grouping.get_or_init(|| Some(known));
        return;
    }
    let compiled = match contained(|| Compiled::new(cx, statement)) {
        Ok(compiled) => compiled,
        Err(panic) => Err(super::obstacle(format!("an internal error at {}", panic.location))),
    };
    let obstacle = match &compiled {
        Err(error) if is_passing(error) => return,
        Err(error) => Some(error.message.as_str()),
        Ok(compiled) => compiled.first_obstacle.as_deref(),
    };
    crate::monitor::note_obstacle(cx, &statement.label, obstacle);
    let compiled = compiled.ok().map(Arc::new);
    if let Some((key, compiled)) = key.zip(compiled.as_ref()) {
        let mut shared = shared.lock();
        if shared.len() >= MAX_SHARED {
            shared.retain(|_, known| known.strong_count() > 0);
        }
        if shared.len() < MAX_SHARED {
            shared.insert(key, Arc::downgrade(compiled));
        }
    }
    statement.grouping.get_or_init(|| compiled);
}

/// Runs `work` so that a bug in it does not stop the process.
pub(super) fn contained<T>(work: impl FnOnce() -> T) -> Result<T, Box<Panic>> {
    contain(pin!(async { work() })).now_or_never().expect("it never waits")
}

/// Whether compiling may go otherwise the next time.
pub(super) fn is_passing(error: &ledgerline_value::SqlError) -> bool {
    error.state.is_passing()
}
