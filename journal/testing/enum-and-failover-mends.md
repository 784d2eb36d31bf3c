# The mends of W5000 to W5003, W5101 and W5102

## Finds
[W5400](../bugs/W5400-a-new-label-stops-payments-behind-a-staging-table.md) (hang): `ADD VALUE` holds its tables while it waits for the type.

## What held
- 30 schedules of `ADD VALUE` or a concurrent detach, beside cascades, triggers, routines and `REPEATABLE READ`: no `XX001`, and every slot could be read.
- 212 random series of `DISABLE TRIGGER ALL`, `ENABLE TRIGGER ALL`, detaches and attaches enforced keys as PostgreSQL does.
- 12 sessions in a stall of 4 s: the five that were ended during a commit got `08007`, and those with no lock and no channel went on.

## Leads
Each of the first four was seen once, with no control.
- A transaction that adds labels to two enums holds the first one's tables while it waits for the second's. Payments wait, and it gets `40P01`.
- Beside overlapping transactions of 2.5 s, `ADD VALUE` took 12 s and held up a payment for 2 s. Such moments now have no bound.
- An uncommitted `ADD VALUE` holds up a `CREATE TABLE` or `ADD COLUMN` that uses the type.
- A holder of `pg_advisory_xact_lock` whose `COMMIT` was waiting was not ended in the stall. Its lock may have been freed by then.
- The mend of W5100 was only read. No failover was run.
