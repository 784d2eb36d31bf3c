# W1209: a restored volume has fewer groups than the original

Found by a model testing the operator's tools.

## How it showed
**Promise:** P214. **Needs:** plain use: a volume that has grown. **Shows:** 24 of 32 (3 of 3). Only empty groups should be concerned. **Control:** no growth under the load.

## Cause
`Snapshot::groups` (`archive/src/snapshot.rs`) counts the groups that the archive knows, which seem to end at the last that was written to.

## Fix
None yet.

## Test
`checks/known-bugs/W1209-a-restored-volume-has-fewer-groups.py`, which is expected to fail.
