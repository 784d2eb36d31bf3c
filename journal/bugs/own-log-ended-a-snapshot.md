# A statement's own log ended its snapshot, and a restore lost primary keys

## How it showed
`CREATE TABLE AS`, `ADD PRIMARY KEY` and rewrites failed with `72000` once they had logged `snapshot_log_mb`. `psql -f` of a dump still exited with 0.

## Cause
All log counted against every snapshot, that of the statement's own spills too.

## Fix
See [own-log.md](../own-log.md).

## Test
`crates/ledgerline/tests/cluster/loads.rs`.
