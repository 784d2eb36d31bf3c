# N105: A reply can rest on a commit that is not durable

Found by a model reading the project's records.

## How it showed
A reply can rest on a commit that is not durable. A write may pass over a row because of an undurable commit to another row. Its count, and the row that it passed over, are shown at once, and a failover can then take that commit back.
Recorded: `journal/tracing-a-read.md` ("One such hint … remains"). `docs/promises.md` excepts only the bare tag. Cure: none.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N105-reply-rests-on-a-commit-that-is-taken-back.py`, which is expected to fail.
