# W2503: `import` takes the schema of another server

Found by a model testing backups and upgrades.

## How it showed
`import` and `--finish` succeeded. Ledgerline had the source's rows, but the other server's function, and no unique key. `--finish` does notice if the rows differ.

## Cause
`pg_dump` inherits libpq's variables (`ledgerline/src/commands/import/schema.rs`), which the command's own connection ignores. This is W1206's mistake. By reading, `PGSERVICE`, `PGPORT` and `PGDATABASE` do the same for whatever `--from` leaves out.

## Fix
`pg_dump` is given the port and the database that the command's own connection uses, and none of the variables that choose another address, host or role.
Those for TLS stay, as a user may need them to tell `pg_dump` of an authority.

## Test
`the_schema_is_the_sources_in_a_shell_that_is_set_up_for_another_server`. It does not cover `PGPORT` or `PGDATABASE`.
