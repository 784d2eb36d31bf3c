# W9171: a probe that was sent early could fail a request after storage was back

Found by a model reading how [pipelined requests send for their rows](../cold-keys.md), before any release had that. It is fixed. It cost an error, and no data.

## How it shows
A connection probes the keys of its waiting requests. If storage is out for 15 s, those probes fail. Each request then failed with its probe's error, however well storage was by its turn.

## Cause
A probe's error was always taken for the statement's own, as it is when the statement sends the probe.

## Fix
A probe that was sent before its transaction began proves nothing if it has failed, and the leaf is read.

## Test
`a_probe_that_failed_before_its_transaction_began_does_not_fail_that` in `crates/engine/tests/engine/probes.rs`.
