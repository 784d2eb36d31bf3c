# W2851: a stored body fails after the upgrade

A lead from a model testing backups and upgrades. It was in no release.

## How it showed
A `BEGIN ATOMIC` body of 0.2.0 that assigns a column and then its part got `42601`.

## Cause
The new refusal of such a statement applied to stored SQL too.

## Fix
Stored SQL may do it, and its domains are tested. A new body is refused, and so is a quoted one, which is bound anew as it runs.

## Test
`a_stored_body_may_still_assign_a_column_and_then_its_part`.
