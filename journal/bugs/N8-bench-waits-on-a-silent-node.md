# N8: `bench` waited for ever on a silent node

## How it showed
Look-ups stopped for good when their replica was paused, or was cut off and then lost its power, although another
replica served. By reading, payers could wait in the same way for a writer whose machine lost its power and then became
the writer again.

## Cause
A connection had no timeout and no keep-alive. Payers left a host only when another became the writer, and look-ups only
on an error.

## Fix
A look-up connection that has been owed an answer for three to six seconds moves to the next replica. Every connection
of `bench` and of the audit also has TCP keep-alives, and ends when its peer's kernel has not answered for ten seconds.
Payers still never leave a writer merely for being slow.

## Test
`the_load_generator_leaves_a_replica_that_falls_silent`, in `crates/ledgerline/tests/cluster/commands.rs`. The
keep-alives have no test, since that needs a machine that vanishes.
