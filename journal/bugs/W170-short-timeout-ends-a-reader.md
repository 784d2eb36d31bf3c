# W170: a short `statement_timeout` ended the connections of readers

## How it showed
With `statement_timeout = 1` on a busy machine, 25 of 30 connections to the writer ended within twenty look-ups of a row that nobody
wrote, with `canceled while waiting for storage`. Before the fix of [W31](W31-clock-that-stands-still.md) none did.

## Cause
A timeout that finds a reply held must end the connection, since later requests may have run. Only replies that rested on a recent commit
used to be held. W31 holds every read for a round trip, and so also the error of a statement that has timed out.

## Fix
A held reply that acknowledges no commit is given at least half a second, as it is after a cancel.

## Cost
While storage is away, a read with a shorter timeout waits for that half second.

## Test
`a_short_timeout_lets_a_read_wait_for_its_confirmation`, in `crates/server/tests/server/interrupts.rs`.
