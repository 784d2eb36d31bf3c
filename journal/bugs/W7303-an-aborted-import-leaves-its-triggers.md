# W7303: an aborted import leaves its triggers

Found by a model testing the second mends of imports.

## How it showed
A `--finish` failed within the pause. An ordinary client was back at once with a report of three seconds, and ten triggers stayed, as the command said. They were still there after `--abort` on the idle source.

## Cause
Since the fix of W6605, `remove` in `import/guard.rs` runs after the opening, and gives up at its first lock timeout. `--abort` calls it only if a pause is still recorded.

## Fix
`--abort` always drops the triggers of a source that is open.

## Test
`abort_drops_the_triggers_that_a_failed_finish_has_left`, in `crates/ledgerline/tests/cluster/replication/import_return.rs`.
