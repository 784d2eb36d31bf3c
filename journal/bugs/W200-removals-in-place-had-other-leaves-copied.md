# W200: on nearly full disks, a transaction that deleted and updated was refused though it fitted

## How it showed
With 8 MB of room, one transaction deleted every other row of a small tree and shortened 2,000 scattered rows of a larger one.
It was refused with `53100`. Before the fix of [W130](W130-deletions-did-not-lead-out-of-full-disks.md) it had committed.

## Cause
That fix gave leaves that only lose rows a larger share of the batch, but their records still counted against the small share of
all other leaves. Once they had overrun it, every later leaf with a new value was copied, however small its change.

## Fix
The records that are kept under the larger share no longer count against the smaller one.

## Cost
One commit's records may take seven twenty-fourths of a batch in place of a quarter. That is within the third that a round has for them.

## Test
`removals_in_place_do_not_cause_the_other_leaves_of_their_commit_to_be_copied`, in `crates/engine/tests/engine/room.rs`.
