# M3: a statement that was parsed behind a migration kept the old types

## How it showed

A driver sent Parse, Bind and Execute while a migration held the table. Behind a change from `date` to `timestamp`,
`12:00` was stored as `00:00`. Behind any `ADD COLUMN`, `SELECT *` failed with 0A000, though the client had
prepared nothing.

## Cause

Parse took no lock. It inferred the types of parameters and columns from the old catalog, Bind read the values as
those types, and only Execute waited. The statement was then compiled again with the types that it had.

## Fix

Parse and `PREPARE` now take the statement's table locks, as PostgreSQL's do, and compile it again if they waited
(`Session::settle`). Locks do not keep DDL out on a replica, nor off functions. So if the types of an unnamed
statement change within the transaction that parsed it, it fails with 40001, which clients retry.

## Cost

Parse now waits for DDL, and holds its tables' locks until its transaction ends. A statement that is parsed and run
notes its locks twice.

## Test

`a_statement_that_is_parsed_behind_a_migration_takes_the_new_types` and
`an_unnamed_statement_whose_types_change_on_a_replica_can_be_retried`, in
`crates/server/tests/server/stale_catalogs.rs`.
