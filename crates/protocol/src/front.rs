//! THROWAWAY: for counting only. It has no recovery, and replicas cannot read with it.
//!
//! With `FRONT_MS` set, a batch goes whole to the clock page's group, and commits when four copies of that hold it.
//! Its other slices wait, and each node is sent its share once in that many milliseconds.

use std::sync::LazyLock;
use std::time::Duration;

use ledgerline_log::clock::CLOCK_PAGE;
use ledgerline_log::page::{Cell, Change};
use ledgerline_log::Record;

use crate::Geometry;

fn setting(name: &str) -> Option<Duration> {
    std::env::var(name).ok()?.parse().ok().map(Duration::from_millis)
}

pub static EVERY: LazyLock<Option<Duration>> = LazyLock::new(|| setting("FRONT_MS"));
pub static PACE: LazyLock<Option<Duration>> = LazyLock::new(|| setting("FRONT_PACE_MS"));

/// The clock's record, preceded by operations that carry the other groups' records and leave no trace.
pub fn wrap(geometry: Geometry, records: &[Record<'_>]) -> Vec<u8> {
    let (front, mut payload, mut change) = (geometry.group_of(CLOCK_PAGE), Vec::new(), Vec::new());
    for record in records.iter().filter(|it| geometry.group_of(it.page) != front) {
        record.encode(&mut payload);
    }
    for chunk in payload.chunks(2000) {
        Change(&mut change).format(0, 0);
        Change(&mut change).insert(0, [Cell::new(&[], chunk)].into_iter());
    }
    change.extend(records.iter().find(|it| it.page == CLOCK_PAGE).expect("the clock").change);
    change
}
