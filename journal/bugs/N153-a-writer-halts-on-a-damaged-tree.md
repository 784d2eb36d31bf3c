# N153: A writer halts on a damaged tree

Found by a model reading the project's records.

## How it showed
A writer halts on a damaged tree to which it cannot apply a commit, and its successor can do the same. Recorded: `journal/fuzzing.md`, "Not mended"; W261.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
[The known issues](../../docs/known-issues.md) names it. It is expected to fail.
