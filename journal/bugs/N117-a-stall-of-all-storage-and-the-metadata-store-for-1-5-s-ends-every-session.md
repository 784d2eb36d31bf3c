# N117: A stall of all storage and the metadata store for 1.5 s ends every session

Found by a model reading the project's records.

## How it showed
A stall of all storage and the metadata store for 1.5 s ends every session, even with no replica that could have taken over. Commits in flight get `08007`.
Recorded: `docs/sql-differences.md`, "Sessions and failovers".

## Cause
`watch_for_isolation` went by the silence of storage and the store alone, and never asked whether anybody could have succeeded the writer.

## Fix
The writer keeps its sessions while every other database node that it knows of, from the store or from a probe, still probes it (`volume/src/leading/isolation.rs`). None of them has then taken over. After 30 s it sends them away all the same, since a node may have been added that it cannot know of.

## Test
`a_writer_without_replicas_keeps_its_sessions_through_a_stall_of_storage_and_the_store` and `a_writer_keeps_its_sessions_through_a_stall_only_while_every_replica_follows_it`, in `crates/sim/tests/scenarios/failover.rs`.
