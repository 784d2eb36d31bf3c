# C108: the shipped PgBouncer file turns JDBC away, and the shipped JDBC example retries for ever

Found by a model testing clients and drivers.

## How it showed
**Promise:** checks/PROMISES 96: "The shipped HAProxy and PgBouncer files lead to the writer". P172. **Needs:** plain use.
**Shows:** `examples/jdbc/Transfer.java`, with the driver that its README names (Debian's, 42.5.5), through PgBouncer 1.18 with `deploy/pgbouncer.ini`. Expected: a transfer. Got: "retrying: FATAL: unsupported startup parameter: extra_float_digits" until it was stopped after 20 s. 3 of 3. **Control:** the file has `ignore_startup_parameters = extra_float_digits`.

## Cause
`deploy/pgbouncer.ini` lacks that line.

## Fix
The file ignores that parameter.

## Test
`crates/ledgerline/tests/cluster/pgbouncer.rs`.
