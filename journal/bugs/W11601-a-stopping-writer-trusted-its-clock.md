# W11601: a stopping writer did not wait for the archive after its clock had stepped back

Found in 0.3.0 by a model that tested the program's assumptions about its machines.

## How it showed
The clock was set back by 5 s, 19 payments were made, and the writer got SIGTERM. The archive had none of them, and the log had no warning.

## Cause
`flush_archive` compared the date of the last manifest with the time of the stop. After the step, an old manifest was dated in the future.

## Fix
It waits until the archive has the engine's last durable batch. It still waits for a manifest that is dated after the stop, so that `--to-time` can name that moment, but that can only make it wait longer, and never makes it fail.

## Test
`a_flush_waits_for_the_last_batch_whatever_the_clock_says` in `crates/sim/tests/scenarios/archive_maintenance.rs`.
It fails with the fix taken out.
