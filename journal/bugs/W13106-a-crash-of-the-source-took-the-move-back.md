# A crash of the source took the move's last commit back

Found by a model testing clients and connectors.

## How it showed
The source had `synchronous_commit = off`, and crashed as `--finish` said to send the clients. The `--abort` that was to tidy up then opened it and dropped the way back, so both sides took payments.

## Cause
Some of the command's transactions asked for a durable commit, and the one that makes the move final did not.

## Fix
Every session of the command raises `synchronous_commit` from `off` to `local` as it connects. It does not wait for the source's own standbys, so a failover of the source to an asynchronous one in that moment can still lose the mark.

## Test
`a_move_is_durable_on_a_source_whose_commits_are_asynchronous`. It fails with the program of 0.3.0.
