# W122: only eight of many long searches could be cancelled

## How it showed
64 sessions each searched 6 MB for a slow regular expression, and all were cancelled. 55 still ran 40 s later. The cure
for X15 had brought this in, and no release had it.

## Cause
A cancel leaves such a search to run on by itself, and the number of those is bounded. X15 applied the bound at the
cancel, and not at the start of the call as before. All but the first eight thus waited for searches that had meanwhile
been given the lowest priority.

## Fix
A call that began while there was room can always be left (`value/src/interrupt.rs`).

## Cost
As before X15, each session can leave one thread beyond the eight, and a call that begins while eight are left over
cannot be cancelled until one of them ends.

## Test
`any_number_of_calls_that_run_at_once_can_be_cancelled`, in `crates/value/src/interrupt.rs`.
