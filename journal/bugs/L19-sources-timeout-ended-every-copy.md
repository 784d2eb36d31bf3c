# L19: the source's `transaction_timeout` kept a first copy from ever ending

A model testing import and subscriptions found it in 0.2.0.

## How it showed
A table whose copy took longer than PostgreSQL 18's `transaction_timeout` was begun again and again.

## Cause
A session on the source turned off only the two older timeouts.

## Fix
It also turns off `transaction_timeout`, `idle_session_timeout` and `lock_timeout`. The first two are set through `pg_settings`, since an older server refuses a login that names them. That costs each connection one query.

## Test
`a_copy_outlasts_the_sources_timeouts`, in `crates/ledgerline/tests/cluster/replication/first_copy.rs`, covers `lock_timeout`. The suite's PostgreSQL 15 has no `transaction_timeout`, which only the finder's script shows.
