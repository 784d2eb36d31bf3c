# W415: a foreign key in an old snapshot missed a write under `FOR UPDATE`

## How it showed
One transaction locked a parent `FOR UPDATE`, updated it and committed. Another, whose `REPEATABLE READ` snapshot was older, then inserted a child.
PostgreSQL refused that with `40001`, and Ledgerline accepted it. No orphan came of it. But an application that closes an account under `FOR UPDATE` relies on
that refusal, or a charge that saw the account open lands after it was closed. This was first listed as part of [W412](W412-key-share-picks-another-version.md).

## Cause
The check asked only whether the parent still had the key. PostgreSQL's check is a `FOR KEY SHARE`, which fails after any key update: a write under
`FOR UPDATE`, a change of any unique key, or an upsert that assigns one.

## Fix
Above `READ COMMITTED` the check consults the notes of [W335](W335-key-share-missed-a-writer-for-update.md) (`confirm_parent` in the engine's
`transaction/key_updates.rs`). If those are forgotten, it fails only if the parent has changed. A failure earns seniority, like other lost rows.
If the child refers to another key than the primary one, a writer that was still open was missed: see [W417](W417-child-of-a-unique-key-passes-for-update.md).

## Cost
Such inserts now need PostgreSQL's retries. In a short trial four clients updated ten parents, two of them under `FOR UPDATE`, and four inserted children at
`REPEATABLE READ`. Ledgerline refused 80 of 399 and PostgreSQL 214 of 1,218. With a savepoint around each statement it was 50 of 300, and 163 of 1,433.
Neither refused any at `READ COMMITTED`, or under plain updates. Where PostgreSQL overlooks the `FOR UPDATE` (W412), only Ledgerline refuses.
Each check above `READ COMMITTED` takes the notes' mutex, whose cost was not measured.

## Test
`a-foreign-key-minds-what-was-written-under-for-update` and the schedule after it, in `crates/server/tests/schedules/key_changes.txt`.
