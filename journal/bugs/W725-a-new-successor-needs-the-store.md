# W725: a successor that has just started needs the store, though no seat has changed (open)

## How it showed
By script, in a review of [the wait for V2](V2-old-metadata-opens-the-volume.md#the-ten-seconds). Three of eighteen storage nodes were off, and every group had five copies. The replicas were restarted, and the writer was lost a second later.
The store was stopped once the successor had opened the volume. No commit was acknowledged in the hundred seconds that the script waited. With two silent nodes, or an older successor, the next commit took 3 ms.

With the store up, the wait is about eleven seconds. Three dead nodes that were replaced earlier, but never removed, cause it too, although every group has six copies.

## Cause
A successor that has known the seats for under ten seconds cannot tell whether its predecessor was waiting, or whom it had replaced. So it waits if a database node and any three storage nodes that could share a group are silent.
Since [W722](W722-a-commit-was-released-after-the-store-went-back.md), time ends that wait only if the store answers afterwards.

## Why it is left
This is a cost of those fixes, and loses nothing. To end the wait by time alone brings W722 back, and not to wait brings V2 back. A cure would record in the metadata when the voters last changed, which changes its format. No fix was built.

## Test
`a_successor_that_has_just_started_commits_without_the_store`, in `crates/sim/tests/scenarios/new_seats.rs`, is expected to fail. `a_successor_that_has_just_started_waits_no_longer_than_a_watch_lasts` bounds the wait while the store answers.
