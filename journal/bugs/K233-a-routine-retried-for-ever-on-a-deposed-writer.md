# K233: a routine that retries on `serialization_failure` could spin for ever

Noted as a lead by a model that tested failovers with a recorded workload.

## How it showed
It was read in the code. A loop that catches `40001` and tries again would never end once its writer was deposed.

Our first test, with one handler, ended on the old code too: the handler's first step refreshed the catalog, and failed outside the block. It takes a second handler around that to spin, which it then did until its timeout of 60 s.

## Cause
The loss of the writer has that code, so that clients retry. A handler inside the transaction caught it too, and the transaction is bound to the lost term.

## Fix
That error escapes all handlers. The client gets it, with the same code.

## Test
`a_routine_that_retries_conflicts_ends_once_its_writer_is_deposed`, in `crates/server/tests/server/routine_corners.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
