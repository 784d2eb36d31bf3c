# L1: after a failover of its source, a subscription skipped commits

A model testing import and subscriptions found it in 0.2.0.

## How it showed
A lagging standby was promoted, and committed ten charges at positions that the subscription had passed. Once its log was longer than the old one, the subscription went on without them, and with no error.

## Cause
Only the system's id and a position were stored. The error that the log ended too early was tried again until it stopped being true.

## Fix
The subscription [proves that the log is the one that it has read](../source-continuity.md), which also gives the costs. Its kin are covered there: a disk that is put back on the same timeline, and a first copy that reaches another server than the stream.

## Test
`a_standby_that_was_behind_when_it_was_promoted_is_refused` and the three tests beside it, in `crates/ledgerline/tests/cluster/replication/forks.rs`.
