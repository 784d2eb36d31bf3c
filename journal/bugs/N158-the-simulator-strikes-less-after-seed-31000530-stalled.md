# N158: The simulator strikes less after seed 31000530 stalled

Found by a model reading the project's records.

## How it showed
The simulator strikes less after seed 31000530 stalled. A zone and a node were lost before an earlier repair had its witnesses, and `fault/harm.rs` no longer draws that (fd93aae7). The wait remains, in `docs/promises.md`. Random seeds never draw the open part of V3, and about 19% of them need `vouch`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
[A stricter simulator](../stricter-simulator.md) has the verdict and the expected failures.
