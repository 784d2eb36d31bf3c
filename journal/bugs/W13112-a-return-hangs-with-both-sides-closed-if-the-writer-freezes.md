# `import --return` hangs with both sides closed if the writer freezes

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 39, 113 and 209. The call opens the source, or lets Ledgerline take writes again.
- **Steps:** the writer is paused just after the call has closed the database. A replica takes over.
- **Seen:** 150 s later the call still waits without a word, and both sides refuse writes with `25006`.
- **Control:** the writer is killed, and the call ends after a pause of about a second. **How often:** 3 of 3.
- **Cause:** `Side::retry` in `import/sides.rs` has no deadline for a query, and `fail_back::run` has no limit on its pause, as `--finish` has. By reading, a machine that vanishes with a query unacknowledged costs 15 minutes in the same way.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13112-a-return-hangs-with-both-sides-closed-if-the-writer-freezes.py) is expected to fail.
