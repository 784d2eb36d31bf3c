# D10: the last boot's tasks wrote beside the next boot

## How it showed
In the simulator, a node was sent a history that the metadata did not confirm, so it started again on the same
files. At its next start a layer file was missing, and the sound disk was condemned.

## Cause
Ending a boot only set a flag. A flush or a merge that was under way went on, so two boots replaced the manifest,
removed each other's files and used the same file numbers.

## Fix
Every task of a boot is started through `Store::spawn`. `Store::stop` ends each where it next waits, and resolves only
when all have gone. The files are then as the death of the process would have left them.

## Test
`a_history_that_was_never_recorded_costs_no_disk_that_is_flushing_or_merging`, in `crates/storage/tests/node/fuzz.rs`.
