# A time in a document or an array can be later than a pipelined call's `now()`

Found by a model that tried to break the fix of [W13900](W13900-a-repaired-update-came-after-its-next-calls-now.md).

## How it showed
As W13900, with the rival's time in `jsonb` (40 of 826 closings, and 9 of 565) or in a `timestamptz[]` (0 of 824, and 45 of 440).

## Cause
A repair looks only at the row's timestamp columns. Text and numbers can hold a time too.

## Verdict
Allowed, and not mended. The time is never before the call's message was received, which is how PostgreSQL's manual defines it, though PostgreSQL itself reads the clock later. The manual had said "any timestamp", and now says which.
To close it for every type, a repair would be refused whenever the rival had changed a column that the update does not add to, and a later call of the connection has its time. That was not tried.
