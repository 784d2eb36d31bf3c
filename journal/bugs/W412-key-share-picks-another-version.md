# W412: `FOR KEY SHARE` heeds a `FOR UPDATE` that PostgreSQL can overlook

## How it showed
After a reader's snapshot a row had a plain update, and then a write under `FOR UPDATE` whose lock and write were on two sides of a savepoint. PostgreSQL's
`FOR KEY SHARE` kept the snapshot's version. Ledgerline gave the newest, or `40001` above `READ COMMITTED`, as both do without the savepoint.
Two other differences that were listed here are mended: [W415](W415-foreign-key-missed-a-writer-for-update.md) and [W416](W416-key-share-passed-an-open-update.md).

## Cause
Ledgerline has one rule, that of [W335](W335-key-share-missed-a-writer-for-update.md). PostgreSQL seems to have two. For the snapshot's own version it reads a flag,
which `FOR UPDATE` sets. For a later version whose `xmax` is a multixact it goes by each member's mode, and finds a lock that has ended and a plain update.
That is an inference from its design, and these runs on PostgreSQL 15 agree with it. In each, the last writer takes `FOR UPDATE` and updates the row.

| Since the snapshot | PostgreSQL gives |
|---|---|
| That writer alone, with a savepoint | The newest version |
| An update that changes nothing, then that writer with a savepoint | The snapshot's |
| A plain update, then that writer, which first takes `FOR KEY SHARE` | The newest |
| The same, and a bystander takes `FOR KEY SHARE` beside it and rolls back | The snapshot's |

So its answer turns on how a version's lockers happen to be stored. It changes with an update that changes nothing, or with a reader that rolled back.

## Fix
None. The same answer would need a record of every version's lockers, those that rolled back included. It was not built: it would give a row as open that
was since closed under `FOR UPDATE`, which is W335 again.

A refusal was built and tried. At `READ COMMITTED`, `FOR KEY SHARE` failed with `40001` if the row had had a key update, and at least two commits had written it since the
snapshot. That turned both schedules below into refusals. But it met ordinary work. Four clients updated ten rows, two of them under `FOR UPDATE` with a savepoint around
each statement, as ORMs do, while four read the rows `FOR KEY SHARE`. It refused 11 of 141 reads, where PostgreSQL refused none of 3,421, and Ledgerline without it none
of 121. Asking for a savepoint as well would spare none of those, and would miss the bystander. So it was dropped.

## Cost
None.

## Test
The schedules marked W412 in `crates/server/tests/schedules/key_changes.txt` have both answers.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
