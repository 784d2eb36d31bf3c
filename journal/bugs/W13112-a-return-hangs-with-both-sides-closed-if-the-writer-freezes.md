# `import --return` hangs with both sides closed if the writer freezes

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 39, 113 and 209. The call opens the source, or lets Ledgerline take writes again.
- **Steps:** the writer is paused just after the call has closed the database. A replica takes over.
- **Seen:** 150 s later the call still waits without a word, and both sides refuse writes with `25006`.
- **Control:** the writer is killed, and the call ends after a pause of about a second. **How often:** 3 of 3.
- **Cause:** `Side::retry` in `import/sides.rs` has no deadline for a query, and `fail_back::run` has no limit on its pause, as `--finish` has. By reading, a machine that vanishes with a query unacknowledged costs 15 minutes in the same way.

## Fix
Each session notes its writer's epoch. While an answer is overdue, a new connection asks every 2 s for the present one, and a higher epoch counts as a lost connection. A deadline was rejected, since reading a large table rightly takes long. Each new connection may wait out its timeout at the frozen node first, so the pause can take a minute.

## Test
`a_return_goes_on_with_the_successor_of_a_writer_that_has_frozen` in `crates/ledgerline/tests/cluster/replication/import_steps.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
