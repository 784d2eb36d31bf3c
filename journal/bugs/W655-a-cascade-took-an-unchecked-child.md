# W655: a cascade took a child that its own statement had just inserted

## How it showed
A statement inserted an entry in `WITH`, and then deleted the entry's account, under `ON DELETE CASCADE`. It reported success, and the entry was gone. PostgreSQL 15 fails with `23503`.
An `ON UPDATE` action changed such an entry in the same way.

## Cause
A new child's parent is looked for at once, and nothing is queued if it is there. PostgreSQL queues that check, which then comes before the action and finds no parent.

## Fix
If a statement has several writes, and one may set off the action of a foreign key, that key's checks are always queued. That includes the keys further down a chain of actions,
which the first form of this fix overlooked. A key without an action needs no such care, since the parent's own check fails.

## Cost
Only such statements queue more checks than before. That was not measured.

## Test
`crates/server/tests/scripts/removed_parents.sql` has PostgreSQL 15's output, which the old code does not give.
