# W2503: `import` takes the schema of another server

Found by a model testing backups and upgrades.

## How it showed
`import` and `--finish` succeeded. Ledgerline had the source's rows, but the other server's function, and no unique key. `--finish` does notice if the rows differ.

## Cause
`pg_dump` inherits libpq's variables (`ledgerline/src/commands/import/schema.rs`), which the command's own connection ignores. This is W1206's mistake. By reading, `PGSERVICE`, `PGPORT` and `PGDATABASE` do the same for whatever `--from` leaves out.

## Fix
None yet.

## Test
`checks/known-bugs/W2503-import-takes-the-schema-of-another-server.py`, which is expected to fail.
