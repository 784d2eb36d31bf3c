# W13505: after a refill of the store, two nodes gave out the same pids

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
The store was emptied while a replica restarted. The replica claimed the block that the writer was using.

## Cause
A new register counted claims from zero, and running nodes then adopted the lower count.

## Fix
A new register counts from a random number, and a running node raises a count that has fallen. Two nodes can still meet in one block, about once in a few thousand refills, or if one starts just as an old copy of the store is restored.

## Test
The finder's script passes now. The suites have no test for it.
