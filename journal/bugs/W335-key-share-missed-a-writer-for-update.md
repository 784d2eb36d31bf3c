# W335: `FOR KEY SHARE` missed what a writer did under `FOR UPDATE`

## How it showed
At `READ COMMITTED`, one client locked an account `FOR UPDATE`, marked it closed and committed. Another's query for open accounts `FOR KEY SHARE`,
which had its snapshot by then but had not reached that row, still gave it. PostgreSQL leaves it out. Above that level PostgreSQL fails with `40001`, and we gave the row.

## Cause
After the first fix of [W333](W333-key-share-showed-half-a-transfer.md) the query kept the snapshot's version unless it had waited. PostgreSQL asks instead whether
the row has had a *key update*: a write under the one lock that conflicts with `FOR KEY SHARE`. A commit here did not record that.

## Fix
A commit notes its key updates in the writer's memory (`commit/key_updates.rs`). A write counts only if it came after the lock, or itself changed a unique value.
The notes are made after the commit is visible but before its locks are released. A reader asks only while it holds `KEY SHARE`, which those locks keep out,
so it cannot come in between. A new writer needs none of the old one's notes, since no transaction outlives a failover. Foreign keys never ask.

After a key update the query gives and tests the newest version, even if a plain update made that, as PostgreSQL does. Above `READ COMMITTED` it fails with `40001`.

## Cost
The notes take up to some 9 MB, and a commit that has any takes one more mutex. At least the last 200,000 are kept. A query that needs an older one, for a row
that has changed, fails with `40001`.

## Test
`key-share-tests-what-a-writer-left-under-for-update` and the schedules after it, in `crates/server/tests/schedules/key_changes.txt`, and
`a_forgotten_key_update_is_never_denied` in the module of the notes.
