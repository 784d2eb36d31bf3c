//! A trial of other rules for R9, chosen by `RULE`. It is for the simulator alone.
//!
//! `five` does not wait for a silent node. `recovery` believes three restarted disks that nothing contradicts.
//! `all` does so under a live writer too. `clock` asks today's votes only of the clock page's group, and `count` is
//! that without a list of groups in the header. A thread's tables stand in for the new fields.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use ledgerline_host::Instant;
use ledgerline_log::{GroupId, Lsn};

pub static RULE: LazyLock<String> = LazyLock::new(|| std::env::var("RULE").unwrap_or_default());
/// With `EMPTY` set, an empty folder answers for no disk, and no folder is known for a copy.
pub static EMPTY: LazyLock<bool> = LazyLock::new(|| std::env::var("EMPTY").is_ok());

thread_local! {
    /// By durable point: the point that the store then had, and since when it had lacked a later one.
    static TOLD: RefCell<BTreeMap<Lsn, (Lsn, Instant, Instant)>> = RefCell::default();
    pub static GROUPS: RefCell<BTreeMap<Lsn, Vec<GroupId>>> = RefCell::default();
    /// A script has sent a batch without the clock page, as the engine never does.
    pub static LACKS_CLOCK: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
    pub static CLOCK_GROUP: std::cell::Cell<GroupId> = const { std::cell::Cell::new(GroupId(0)) };
}

pub fn note_batch(lsn: Lsn, groups: Vec<GroupId>) {
    LACKS_CLOCK.set(LACKS_CLOCK.get() || !groups.contains(&CLOCK_GROUP.get()));
    GROUPS.with_borrow_mut(|it| it.insert(lsn, groups));
}

pub fn goes_by_clock() -> bool {
    matches!(RULE.as_str(), "clock" | "count") && !LACKS_CLOCK.get()
}

pub fn note_durable(lsn: Lsn, recorded: Lsn, now: Instant) {
    TOLD.with_borrow_mut(|told| {
        let first = told.range(Lsn(recorded.0 + 1)..lsn.max(Lsn(recorded.0 + 1))).next();
        let since = first.map_or(now, |(_, it)| it.2);
        told.insert(lsn, (recorded, since, now));
    });
}

/// Whether a node that was told of `lsn` shows that the store's marks are old, or were not being kept.
pub fn shows_stale_marks(lsn: Lsn, recorded: Lsn) -> bool {
    let told = TOLD.with_borrow(|told| told.get(&lsn).copied()).filter(|_| lsn > recorded);
    told.is_some_and(|(then, since, at)| then > recorded || at.since(since) > Duration::from_secs(2))
}
