# W8050: the change log could get new blocks before earlier releases were shut out

Found by a model testing the gate for upgrades. It was found by reading, and no run met the moment.

## How it would show
A stopped cluster starts on this release, takes a commit that a slot streams, and dies before the first migration commits. The old release is then started again. It opens the volume, and misreads that commit's block.

## Cause
Two things raced on a new writer: the record of wire 12, which turns the new blocks on, and the first migration, which raises the catalog's version. Only the second shuts an old release out, since its `raise_to` takes a later wire version for its own.

## Fix
The writer records the wire version only once it has seen every migration durable. Waiting for the first alone would need a second signal, and would gain only the time of the indexes' check.

A restore of an old archive still has wire 12 from its birth, and so has that moment at its first start. Nothing has been promised about starting an old release on such a cluster.

## Test
`a_node_says_that_it_has_migrated_only_once_earlier_releases_are_shut_out` in `crates/server/tests/server/migrations.rs` covers the signal. No test holds a real writer in that moment.
