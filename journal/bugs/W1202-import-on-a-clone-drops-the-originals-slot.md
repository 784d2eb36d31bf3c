# W1202: `import` on a restored copy claims the original's slot, and its advice then drops it

Found by a model testing the operator's tools.

## How it showed
**Promise:** P212, P227. **Needs:** an operator's step: a rehearsal on a clone during an import.
**Shows:** `import` on the clone fails with "keeps trying until you use --abort". `--abort` there waits, and at the original's next switchover drops the source's slot. The original's subscription stops for good with `42704`, so all must be copied again (2 of 2). **Control:** `--abort` alone, which is refused.

## Cause
`Import::subscribe` (`ledgerline/src/commands/import/mod.rs`) always runs `ALTER SUBSCRIPTION … ENABLE`. `alter` (`sql/src/ddl/subscription.rs`) takes that for the operator's word that no other cluster reads the slot, and stores the new cluster's id.

## Fix
None yet.

## Test
`checks/known-bugs/W1202-import-on-a-clone-drops-the-originals-slot.py`, which is expected to fail.
