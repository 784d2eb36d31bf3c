# O15: two untruths of `status` and `/writer`

## How it showed
`status --meta ADDRESS` with the wrong secrets said that a running cluster was stopped. An idle writer with three copies
of most groups answered 200 on `/writer`, while `status` said that it was not writable.

## Cause
The first has the cause, the fix and the test of [U55](U55-status-without-etcd.md). As for the second, only `status`
counted the copies; the writer's own check waited for a commit to stall.

## Fix
The writer's own check counts the copies too.

## Test
`an_idle_writer_that_is_short_of_copies_fails_its_health_check` in the cluster suite's `slips.rs`.
