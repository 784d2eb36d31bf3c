//! What evaluation may know of the world outside its arguments.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub use crate::datetime::TimeZone;
use crate::holdings::Holdings;
use crate::{Oid, Result, Type};

/// The catalog's side of `regclass` and its kin.
pub trait ObjectNames: Send + Sync {
    /// Returns how the object is shown, or `None` if there is none with this OID.
    fn name_of(&self, kind: &Type, oid: Oid) -> Option<String>;
    /// `name` is as the user wrote it, so it may be quoted and qualified. It is never a number.
    fn oid_of(&self, kind: &Type, name: &str) -> Result<Oid>;
    /// For the names in stored SQL, whose schemas its author was allowed to use.
    fn for_stored_sql(&self) -> Arc<dyn ObjectNames>;
}

/// A session keeps one and updates its fields. Times are as in [`crate::Value::TimestampTz`].
#[derive(Clone)]
pub struct Context {
    pub time_zone: TimeZone,
    /// Whether `IntervalStyle` is `iso_8601`.
    pub iso_intervals: bool,
    /// Whether `DateStyle` has the order `DMY`.
    pub day_first: bool,
    /// The value of `default_text_search_config`.
    pub text_search: crate::text_search::Config,
    pub transaction_time: i64,
    pub statement_time: i64,
    /// The present, for `clock_timestamp()`.
    pub clock: fn() -> i64,
    /// Unpredictable bits, for `gen_random_uuid()`.
    pub entropy: fn() -> u128,
    pub names: Option<Arc<dyn ObjectNames>>,
    /// The large values that have been computed; clones share it.
    pub holdings: Arc<Holdings>,
    /// The state behind `random()` and `setseed()`; clones share it.
    random: Arc<AtomicU64>,
    is_seeded: Arc<AtomicBool>,
    /// The least time that the next `uuidv7()` may have; clones share it.
    pub(crate) next_uuid_step: Arc<AtomicU64>,
}

impl Context {
    /// Makes a context in UTC, with the system's clock and entropy.
    pub fn new() -> Context {
        let now = crate::datetime::now();
        Context {
            time_zone: TimeZone::UTC,
            iso_intervals: false,
            day_first: false,
            text_search: Default::default(),
            transaction_time: now,
            statement_time: now,
            clock: crate::datetime::now,
            entropy: rand::random,
            names: None,
            holdings: Arc::default(),
            random: Arc::new(AtomicU64::new(rand::random())),
            is_seeded: Arc::default(),
            next_uuid_step: Arc::default(),
        }
    }

    /// Takes every field that comes from a setting. It names the others, so that a new field must be sorted here.
    pub fn take_settings_of(&mut self, other: &Context) {
        let Context {
            time_zone,
            iso_intervals,
            day_first,
            text_search,
            transaction_time: _,
            statement_time: _,
            clock: _,
            entropy: _,
            names: _,
            holdings: _,
            random: _,
            is_seeded: _,
            next_uuid_step: _,
        } = other;
        self.time_zone = time_zone.clone();
        (self.iso_intervals, self.day_first) = (*iso_intervals, *day_first);
        self.text_search = *text_search;
    }

    pub fn set_seed(&self, seed: u64) {
        self.random.store(seed, Ordering::Relaxed);
        self.is_seeded.store(true, Ordering::Relaxed);
    }

    /// Whether `random()` follows from a value that the session chose.
    #[inline]
    pub fn is_seeded(&self) -> bool {
        self.is_seeded.load(Ordering::Relaxed)
    }

    /// Returns a random number that is uniform in [0, 1).
    pub fn random(&self) -> f64 {
        use rand::{Rng, SeedableRng};
        let step = self.random.fetch_add(1, Ordering::Relaxed);
        rand::rngs::SmallRng::seed_from_u64(step).random()
    }
}

impl Default for Context {
    fn default() -> Context {
        Context::new()
    }
}
