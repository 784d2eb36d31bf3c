# Q7: a `NOT MATERIALIZED` query gave wrong rows if a subquery read it too

## How it showed

"Entries above the next account's largest", over a `NOT MATERIALIZED` join, gave too many rows or too few.

## Cause

Each mention is planned with the same column ids. The condition with the subquery was moved into the first
mention, so the second ran inside the first one's look-up and overwrote its outer values.

## Fix

A condition that has a subquery stays above a query that is mentioned more than once. Mentions then only take
turns, and a look-up sets its values again each time that it resumes.

## Cost

Such a condition cannot use an index inside that query.

## Test

In `crates/server/tests/schedules/planning.txt`, which PostgreSQL plays too: "a NOT MATERIALIZED query is read
by a subquery too".
