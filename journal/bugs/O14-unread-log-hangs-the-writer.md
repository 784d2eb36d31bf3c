# O14: a writer whose log was not read hung its clients

## How it showed
The writer's standard error was a full pipe. When a storage node died, commits stopped. A replica took over, but the old
writer never learnt of it, and its clients got no answer.

## Cause
Each thread wrote its own lines, so the thread that ships commits waited for the pipe.

## Fix
One thread writes the log (`ledgerline/src/log_queue.rs`). Whoever logs a line waits until it is written, as before, unless
the present write has taken 50 ms. Lines then gather up to 1 MB, and later ones are dropped and counted in
`ledgerline_log_lines_dropped_total`. `status` and the console still show the latest, which they take from memory.

A node that halts, panics or fails to start waits at most 5 s for its log to take the reason, and then ends anyway.

## Cost
One more thread, and a hand-over for each line. Lines can be lost while nobody reads them.

## Test
`a_writer_whose_log_is_not_read_goes_on`, in `crates/ledgerline/tests/cluster/logs.rs`, and the test of the bound in
`log_queue.rs`.
