# L11: a subscription ignores the database's settings, so it stores wrong defaults and refuses good rows

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/sql.md, `ALTER DATABASE` works "as in PostgreSQL"; docs/replication.md, `--check` "lists what would be refused". **Needs:** plain use.
**Shows:** All databases have `timezone = 'America/New_York'`. The subscriber's own column with `DEFAULT localtimestamp` is stored five hours off. An evening's row that passes `CHECK (at::date = day)` for every client stops the subscription for good with `23514`. It stops an import too. PostgreSQL's subscriber gets both right (2 of 2). **Control:** the zone is UTC.

## Cause
`Worker::new` and `act_as` in `subscriber/worker.rs` use `Session::in_background`, which loads no stored setting.

## Fix
A worker begins with the settings that a login by the subscription's owner would get, from the same list. It takes only those that shape values, since a stored timeout, isolation level or read-only default would stop it. The stored `search_path` is left out for a role that is stronger than the database's owner, who could otherwise choose that role's functions.

A time zone that the source has only in `postgresql.conf` is still not imported.

## Test
`rows_are_computed_with_the_stored_settings_and_no_limit_for_clients_stops_them`, in `crates/server/tests/server/subscription_rules.rs`.
