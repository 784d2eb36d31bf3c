# W13705: over a slow store, a planned move never ends

## How it showed
A model testing the record of handovers added 0.7 s to each request to the source's bucket. The claim stopped the source, and the standby never took over. Release 0.3.0 had moved in 16 s.

## Cause
The lease on a stop and the patience for each step were fixed, and shorter than the requests that had to fit in them.

## Fix
The standby times its listings, and stretches those limits by as much as the quickest of the last three exceeds 125 ms.
Listings do not show a store that is slow only now and then. So the limits also grow with each round that the stopped source ends in vain, from the fifth on.

A source that resumes without its archive still waits only 6 s. So over such a store the lease no longer covers a blind `--force` in the midst of a move. The source then stops once it reads the handover.

## Test
`a_planned_move_ends_over_a_slow_store`, in `crates/sim/tests/regions/handovers.rs`. Only the finder's script was seen to fail without the fix.
The test's first version kept the load on, and failed with the fix too: through that store the standby fell ever further behind. It also showed that `--planned` still claims a source that the standby can hear but not catch up with.
