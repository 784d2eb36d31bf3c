# `--accept-loss` still hung after a move with a way back

Found by a model that tried to break the fixes of `import`, before their release.

## How it showed
The writer took logins while its commits waited. The command hung in silence, with the source closed. Release 0.3.0 does so too.

## Cause
The command first asks whether Ledgerline still has the way back's slot, and a read of a slot in use waits for commits. [W13404's](W13404-accept-loss-hung-on-a-writer-that-cannot-commit.md) limit covered only the closing.

## Fix
That question has the same limit, after which Ledgerline counts as gone.

## Test
Only the finder's script, which repeats a loss of a zone, a node and the metadata store until a writer is left in that state. The suites have no test of it.
