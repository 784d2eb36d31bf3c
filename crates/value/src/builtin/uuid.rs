//! The UUIDs of PostgreSQL 18, which its tables have as defaults.

use std::sync::atomic::Ordering::Relaxed;

use super::Registry;
use crate::{Context, Value};

/// The microseconds from 1970, where a UUID's time starts, to 2000, where a timestamp's does.
const UNIX_TO_POSTGRES_US: i64 = 946_684_800_000_000;
/// Version 7 has twelve bits for the fraction of a millisecond.
const STEPS_PER_MS: u64 = 1 << 12;

pub(super) fn register(r: &mut Registry) {
    r.scalar("gen_random_uuid,uuidv4() uuid", |cx, _| Ok(with_version((cx.entropy)(), 4)))
        .volatile();
    r.scalar("uuidv7() uuid", |cx, _| Ok(ordered_by_time(cx))).volatile();
}

fn with_version(bits: u128, version: u8) -> Value {
    let mut bytes = bits.to_be_bytes();
    bytes[6] = bytes[6] & 0x0f | version << 4;
    // This is the variant of RFC 9562.
    bytes[8] = bytes[8] & 0x3f | 0x80;
    Value::Uuid(bytes)
}

/// As in PostgreSQL, each of a session's is greater than its last, also if the clock stands still or goes back.
fn ordered_by_time(cx: &Context) -> Value {
    let micros = ((cx.clock)() + UNIX_TO_POSTGRES_US).max(0) as u64;
    let now = micros / 1000 * STEPS_PER_MS + micros % 1000 * STEPS_PER_MS / 1000;
    cx.next_uuid_step.fetch_max(now, Relaxed);
    let step = cx.next_uuid_step.fetch_add(1, Relaxed);
    let time = ((step / STEPS_PER_MS) << 16) | (step % STEPS_PER_MS);
    with_version(u128::from(time) << 64 | u128::from((cx.entropy)() as u64), 7)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_7_starts_with_the_time_and_rises_while_the_clock_stands_still() {
        let mut cx = Context::new();
        // This is the time of the example in RFC 9562.
        cx.clock = || 1_645_557_742_000_000 - UNIX_TO_POSTGRES_US;
        let drawn: Vec<_> = (0..10_000).map(|_| ordered_by_time(&cx)).collect();
        assert!(drawn.is_sorted_by(|a, b| a < b));
        let Value::Uuid(first) = drawn[0] else { panic!("it is no UUID") };
        assert_eq!(first[..8], [0x01, 0x7f, 0x22, 0xe2, 0x79, 0xb0, 0x70, 0x00]);
        assert_eq!(first[8] >> 6, 2);
    }
}
