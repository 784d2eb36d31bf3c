# L11: a subscription ignores the database's settings, so it stores wrong defaults and refuses good rows

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/sql.md, `ALTER DATABASE` works "as in PostgreSQL"; docs/replication.md, `--check` "lists what would be refused". **Needs:** plain use.
**Shows:** All databases have `timezone = 'America/New_York'`. The subscriber's own column with `DEFAULT localtimestamp` is stored five hours off. An evening's row that passes `CHECK (at::date = day)` for every client stops the subscription for good with `23514`. It stops an import too. PostgreSQL's subscriber gets both right (2 of 2). **Control:** the zone is UTC.

## Cause
`Worker::new` and `act_as` in `subscriber/worker.rs` use `Session::in_background`, which loads no stored setting.

## Fix
None yet.

## Test
`checks/known-bugs/L11-subscription-ignores-the-databases-settings.py`, which is expected to fail.
