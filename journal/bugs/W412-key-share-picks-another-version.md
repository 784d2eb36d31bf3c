# W412: `FOR KEY SHARE` can pick another version than PostgreSQL (not mended)

## How it showed
Both servers were given the same schedules, in which a row was written under `FOR UPDATE` after a reader's snapshot. They differed in three ways:

- If a further, plain update of the row was open, PostgreSQL waited and gave its result. Ledgerline gave the last committed version at once.
- If the row had had a plain update first, and the writer's lock and write were on two sides of a savepoint, PostgreSQL kept the snapshot's version.
  Ledgerline gave the newest, or `40001` above `READ COMMITTED`, as both do without the savepoint.
- Above `READ COMMITTED`, PostgreSQL refused a child of that row with `40001`. Ledgerline accepted it, since the parent still had its key.

## Cause
Ledgerline has one rule, that of [W335](W335-key-share-missed-a-writer-for-update.md), and foreign keys go by the key alone. PostgreSQL's answer
also depends on how it walks a row's chain of versions, and on whether a version's lockers are several subtransactions.

## Fix
None, and none was built. Each answer here is a committed version whose key the lock protects. To copy the second would give a row that was since closed under
`FOR UPDATE`, which is W335 again. To copy the third would refuse some 15 in 100 inserts of children under a busy parent, as PostgreSQL did in a trial, with no
orphan to prevent. The first needs a wait for a lock that is then not kept, which the lock table does not offer.

## Cost
None.

## Test
The schedules marked W412 in `crates/server/tests/schedules/key_changes.txt` have both answers.
