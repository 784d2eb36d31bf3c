# W577: a slow store uses a holder's watch up (partly open)

## How it showed
By script, in a review of W574 to W576. Every answer of the store to a database node was delayed, and nothing was put back. Each case ran twice for 300 s, at delays of up to 3 s.
The table gives the longest delay at which both runs opened the volume.

| | Before W574 to W576 | With them | Now |
|---|---|---|---|
| A new volume | 1.8 s | 1.25 s | 1.8 s |
| A failover with three copies | 1.8 s | 1.4 s | 1.4 s |
| Three copies and a `vouch` | 3 s | 1.8 s | 1.8 s |
| A failover with six copies | 1.8 s | 1.8 s | 1.8 s |
| A restart of every database node | 1.6 s | 1.6 s | 1.6 s |

## Cause
A holder without a lease writes nothing once ten seconds have passed between two of its looks at the store (R13).
The maker of a volume began its watch before it marked the store, which takes about eight calls.
And every holder makes its other calls between its looks, one after another. Since W576 the look's own time counts too, and since W574 a `vouch` is read by those calls.

## Fix
The maker begins its watch after the mark, just before it writes the volume. A pause from then on still ends the watch.

## A hole beside that fix
A review found that the maker began its watch again at each attempt to write the volume. Its first write landed late, and it was paused while it marked the store for a second.
Another node took over, replaced three nodes and committed, and the store was put back to the maker's first write. The maker woke, began a new watch, took that write for its claim, and had a lease without those commits.
Only a pause in one read could do that before the fix, and a pause anywhere in the mark after it.

A claim now begins the watch once, before its first write of the volume. That only lets it lapse sooner.
`old_metadata_is_refused_by_a_node_that_was_paused_in_its_second_attempt_to_make_the_volume` failed before, as the referee saw the second lease.

## What is open
The other two rows are the price of W574 and W576, which stay, since they prevent lost commits.
The likely cure is a second task of the holder, which does nothing but look whenever the watch is three seconds old. In a trial it brought both rows back to where they were. It has had no review.
Such a look must also end the epoch if it finds a successor.

## Test
`a_volume_is_made_on_a_slow_store` fails without the fix, and `three_copies_suffice_on_a_slow_store` is expected to fail. Both are in `crates/sim/tests/scenarios/watches.rs`.
