# L14: a hangup during `--finish` leaves the source closed, and `--abort` does not open it

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "If it fails or is interrupted, it opens the source again". **Needs:** an ordinary fault.
**Shows:** The operator's ssh session ends during the pause (SIGHUP). The source stays read-only with `CONNECTION LIMIT 0`. `--abort` then succeeds, and the source's clients still get "too many connections" (2 of 2). **Control:** SIGINT.

## Cause
`Signals::watch` in `crates/ledgerline/src/node/mod.rs` takes only SIGINT and SIGTERM, and `Import::clean_up` does not look at the source's state.

## Fix
None yet.

## Test
`checks/known-bugs/L14-hangup-during-finish-leaves-the-source-closed.py`, which is expected to fail.
