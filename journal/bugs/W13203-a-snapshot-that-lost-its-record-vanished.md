# W13203: a snapshot whose record was lost vanished in silence

Found in 0.3.0 by a model that tested the operator's tools.

## How it showed
The one object that records a clone's snapshot was deleted. `backups --verify` passed, and the next collection deleted the clone's pages.

## Cause
Only records counted as snapshots, though a drop removes the confirmation first, so that a confirmation alone proves a loss.

## Fix
A confirmation alone counts too. It keeps the layers, `snapshot list` shows the loss, `backups --verify` fails, and `snapshot drop` removes it. Once the record has been restored, all is as before.

Beside that, `keep_as` dropped its snapshot after any failure of its second check, even a failed listing, though another call might have confirmed it. It now does so only when it is refused.

## Test
`a_snapshot_that_has_lost_its_record_is_reported_and_keeps_its_layers` in `crates/archive/tests/archive/named.rs`.
It fails with the fix taken out.
