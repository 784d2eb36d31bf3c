# U53: commands panicked on a closed pipe

## How it showed
`ledgerline up | head -1` ended in a panic, and so did any other command whose reader had gone, perhaps with its work
half done.

## Cause
The standard `println!` and `eprintln!` panic when a write fails.

## Fix
The program and the audit crate take their printing macros from `anstream`, which ignores a closed pipe. They are imported
once for each crate, so that new code cannot forget them. Restoring the default action of `SIGPIPE` would also have
ended a command in the middle of its work.

## Test
`commands_finish_although_nobody_reads_their_output`, in `crates/ledgerline/tests/cluster/commands.rs`.
