//! The routines that a thread keeps compiled, and the bounds on their memory.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use ledgerline_catalog::{Oid, is_temporary};
use ledgerline_memory::meter::Footprint;
use rustc_hash::FxHashMap;

use super::compiled::Routine;
use crate::Context;
use crate::statement::Validity;

/// With [`MAX_BYTES`], bounds each thread's cache. [`Cache::make_room`] enforces both.
const MAX_ROUTINES: usize = 512;
const MAX_BYTES: usize = 32 << 20;
/// A session can go on running a routine that the cache has dropped. So beyond this much, the parts
/// of a routine stay charged to the sessions that compiled them.
const FREE_BYTES_PER_ROUTINE: usize = 512 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    function: Oid,
    /// A trigger's function is compiled for each table, whose row type `new` and `old` then have.
    table: Option<Oid>,
    naming: u64,
    /// Set for a session that the shared compilation did not fit, as its temporary tables differ.
    temporary_schema: Option<Oid>,
}

#[derive(Default)]
struct Cache {
    routines: FxHashMap<Key, (Arc<Routine>, Validity)>,
    /// An upper bound on the memory compiled for `routines`. Only [`Cache::make_room`] lowers it.
    bytes: usize,
}

thread_local! {
    // Kept by thread so that reference counts, here and in the plans, stay in one core's cache.
    static CACHE: RefCell<Cache> = RefCell::default();
}

/// How much of the cache one routine takes. It grows as each statement is first run.
#[derive(Default)]
pub struct CacheShare {
    is_cached: AtomicBool,
    bytes: AtomicUsize,
}

/// The key that all sessions share, and the one for this session alone.
fn keys(cx: &Context, function: Oid, table: Option<Oid>) -> (Key, Key) {
    let shared = Key { function, table, naming: cx.naming(), temporary_schema: None };
    (shared, Key { temporary_schema: cx.path.temporary, ..shared })
}

#[inline]
pub(super) fn get(cx: &Context, function: Oid, table: Option<Oid>) -> Option<Arc<Routine>> {
    let (shared, private) = keys(cx, function, table);
    CACHE.with_borrow(|Cache { routines, .. }| {
        let (routine, validity) = routines.get(&private).or_else(|| routines.get(&shared))?;
        let is_outdated = routine.program.namespace.is_outdated.load(Relaxed);
        (!is_outdated && validity.holds_for(cx)).then(|| routine.clone())
    })
}

pub(super) fn insert(
    cx: &Context,
    function: Oid,
    table: Option<Oid>,
    routine: &Arc<Routine>,
    validity: Validity,
) {
    let (shared, private) = keys(cx, function, table);
    CACHE.with_borrow_mut(|cache| {
        let was_unfit =
            cache.routines.contains_key(&private) || cache.routines.remove(&shared).is_some();
        cache.make_room();
        cache
            .routines
            .insert(if was_unfit { private } else { shared }, (routine.clone(), validity));
    });
    let share = &routine.program.namespace.cache_share;
    share.is_cached.store(true, Relaxed);
    share.add(&routine.footprint);
}

impl Cache {
    /// If the cache is full, drops the routines that involve temporary objects, which come and go
    /// and must not push out those that every session calls. If that frees too little, it drops
    /// all.
    fn make_room(&mut self) {
        if self.routines.len() < MAX_ROUTINES && self.bytes <= MAX_BYTES {
            return;
        }
        self.routines.retain(|key, _| {
            let mut named = key.table.into_iter().chain([key.function]);
            key.temporary_schema.is_none() && !named.any(is_temporary)
        });
        let shares = self.routines.values().map(|(it, _)| &it.program.namespace.cache_share);
        self.bytes = shares.map(|share| share.bytes.load(Relaxed)).sum();
        if self.routines.len() >= MAX_ROUTINES * 3 / 4 || self.bytes >= MAX_BYTES * 3 / 4 {
            *self = Cache::default();
        }
    }
}

impl CacheShare {
    /// Takes note of a part of the routine that has just been compiled.
    pub(super) fn add(&self, part: &Footprint) {
        if !self.is_cached.load(Relaxed) {
            return;
        }
        if self.bytes.fetch_add(part.bytes(), Relaxed) + part.bytes() <= FREE_BYTES_PER_ROUTINE {
            part.release();
        }
        CACHE.with_borrow_mut(|cache| {
            cache.bytes += part.bytes();
            if cache.bytes > MAX_BYTES {
                cache.make_room();
            }
        });
    }
}
