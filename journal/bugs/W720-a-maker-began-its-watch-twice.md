# W720: the maker of a volume began its watch again at each attempt

## How it showed
By script, in a review of [W577](W577-a-slow-store-uses-the-watch-up.md). The maker's first write of the volume landed late, and it was paused while it marked the store for a second attempt.
Another node took over, replaced three nodes and committed, and the store was put back to the maker's first write. The maker woke, took that write for its claim, and had a lease without those commits.

## Cause
Each attempt began a new watch, which hid the pause. Only a pause in one read could do that before the fix of W577, and a pause anywhere in the mark after it.

## Fix
A claim begins the watch once, before its first write of the volume. That only lets it lapse sooner.

## Test
`old_metadata_is_refused_by_a_node_that_was_paused_in_its_second_attempt_to_make_the_volume`, in `crates/sim/tests/scenarios/watches.rs`, failed before, as the referee saw the second lease.
