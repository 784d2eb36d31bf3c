# Q22: a condition that stacks arrays lost its rows in a `WITH` query or a `UNION ALL`

## How it showed

`3 = ANY (ARRAY[a, b])`, of two arrays, was true on a table and false through a `WITH` query.

## Cause

Moving the condition into the query renamed its columns and dropped their types. `ARRAY[…]` reads those types
to tell whether it stacks arrays or lists values.

## Fix

A renamed column keeps its type.

## Test

In `crates/server/tests/schedules/planning.txt`, which PostgreSQL plays too: "a condition that stacks arrays
is moved into a WITH query or a UNION ALL".
