# N142: Seed 9300492 fails, and is not in `crates/sim/seeds-that-failed.txt`

Found by a model reading the project's records.

## How it showed
Seed 9300492 fails, and is not in `crates/sim/seeds-that-failed.txt`, so CI does not see it. Neither is 9301281, which failed once and now passes without its fix, so that case is probably no longer drawn. The referee was loosened for W504 and W724; 139ab689 and 8d7e5afc would loosen it further, and were left out.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
[A stricter simulator](../stricter-simulator.md) has the verdict and the expected failures.
