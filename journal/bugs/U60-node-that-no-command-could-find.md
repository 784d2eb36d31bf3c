# U60: a killed command left a node that no command could find

## How it showed
A test of unlanded work, `a_restore_that_is_killed_goes_on_to_the_batch_that_it_began_with`, failed in CI, and then 3
times in 29 on a busy machine. Each failure left a metadata node running that had no file in `run/`. The next command
said "choose other ports with --port", and `down` did not stop the node. `up`, `start`, `add` and `demo` start nodes
with the same code.

## Cause
A node's process id can be written only after the process has begun. A command that was killed in between, or that could
not write the file, left the node running unrecorded. On a busy machine that gap is milliseconds long: of 143 kills
within 50 ms of the cluster's file appearing, 13 fell into it.

## Fix
A node that one of these commands starts does nothing until it reads a byte from a pipe, which the command writes once
the id is recorded. If the command ends first, the pipe closes, and the node exits before it has taken a port or a
folder.

## Test
`a_node_whose_process_could_not_be_recorded_does_not_run`, in `crates/ledgerline/tests/cluster/commands.rs`.
