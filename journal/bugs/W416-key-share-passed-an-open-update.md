# W416: after a key update, `FOR KEY SHARE` did not wait for an open update

## How it showed
At `READ COMMITTED` a row was written under `FOR UPDATE` after a reader's snapshot, and a further, plain update of it was open. PostgreSQL waited and gave that
update's result. Ledgerline gave the last committed version at once. This was first listed as part of [W412](W412-key-share-picks-another-version.md).

## Cause
After a key update PostgreSQL looks for the row's last version, and waits for whoever is writing one, whatever the lock's mode. It holds no lock on the row
meanwhile. Ledgerline waited only for what conflicts with `KeyShare`.

## Fix
If the row has had a key update since the snapshot, the reader first takes `Share` and gives it up again (`follow_and_share_key` in the engine's
`transaction/key_updates.rs`). It takes `KeyShare` only then, so that the writer can still delete the row or change its key.

## Cost
The lock table does not tell an update from a mere `FOR NO KEY UPDATE`, so the reader waits for that too, and could be in a deadlock that PostgreSQL is spared.
For the same reason `NOWAIT` and `SKIP LOCKED` fail with `40001` on such a row. For an instant the reader's `Share` can turn away another's `FOR NO KEY UPDATE NOWAIT`
or `SKIP LOCKED`. Each row of a `FOR KEY SHARE` takes the notes' mutex, whose cost was not measured. The check of a new child's parent does none of this.

## Test
`key-share-waits-for-an-open-update-after-a-key-update` and the two schedules after it, in `crates/server/tests/schedules/key_changes.txt`.
