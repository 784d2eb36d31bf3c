# W13204: stopping the database nodes together left commits out of the backup

Found in 0.3.0 by a model that tested the operator's tools.

## How it showed
A writer and its replica got SIGTERM at nearly the same time, with an etcd that was 40 ms away. Both exited with 0 and no warning, and the archive lacked the last commits.

## Cause
The writer handed over, and left the archive to its successor. That one had its signal while its claim was on the way, and so exited as a replica, which has no duty to the archive. The writer gave it half a second, and then left too.

## Fix
A node that was the writer of an archived volume when it began to stop answers for its commits until a writer has opened. If that is itself, because the successor has gone, it waits for the archive. If none opens within 8 s, it warns.

## Cost
A stopping writer whose successor recovers slowly exits up to 8 s later. Its clients have been let go by then.

## Test
`a_writer_whose_successor_goes_as_soon_as_it_has_claimed_takes_over_again_for_the_archive` in `crates/sim/tests/scenarios/archive_maintenance.rs`. It calls a function that the old code lacks, so it was not seen to fail there.
The few lines in `node/db.rs` that call it were tried only by the finder's script.
